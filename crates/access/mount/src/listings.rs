//! Open folders, and the names that each has read.

use fuser::asynchronous::DirEntListBuilder;
use fuser::{FileHandle, FileType, INodeNo};
use pactfs_types::op::Entry;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use crate::attributes::file_type;
use crate::fault::Result;
use crate::nodes::usual_number;
use crate::tree::MountedTree;

/// A folder is taken out of the table for each request, of which the kernel sends one at a time.
#[derive(Default)]
pub struct Listings(Mutex<FxHashMap<FileHandle, OpenFolder>>);

#[derive(Default)]
struct OpenFolder {
    /// All of one snapshot, from when the first is needed.
    entries: Option<Vec<Entry>>,
}

impl Listings {
    /// Adds names from `offset` on, until `reply` is full. At 0 the folder is read afresh.
    pub async fn read(
        &self,
        tree: &MountedTree,
        number: INodeNo,
        handle: FileHandle,
        offset: u64,
        reply: &mut DirEntListBuilder,
    ) -> Result<()> {
        let mut folder = self.0.lock().remove(&handle).filter(|_| offset > 0).unwrap_or_default();
        let read = folder.read(tree, number, offset, reply).await;
        // Even after a failure, or a second try would count its way into a newer listing, and skip or repeat names.
        self.0.lock().insert(handle, folder);
        read
    }

    pub fn close(&self, handle: FileHandle) {
        self.0.lock().remove(&handle);
    }
}

impl OpenFolder {
    async fn read(
        &mut self,
        tree: &MountedTree,
        folder: INodeNo,
        offset: u64,
        reply: &mut DirEntListBuilder,
    ) -> Result<()> {
        let dots = [(".", folder), ("..", tree.nodes.lock().folder_of(folder))];
        for place in offset as usize.. {
            if self.entries.is_none() && place >= dots.len() {
                self.entries = Some(tree.list(folder).await?);
            }
            let (name, number, kind) =
                match place.checked_sub(dots.len()).map(|index| self.entries.as_ref()?.get(index)) {
                    None => (dots[place].0, dots[place].1, FileType::Directory),
                    Some(Some(entry)) => (entry.name.as_str(), usual_number(entry.inode), file_type(entry.kind)),
                    Some(None) => break,
                };
            if reply.add(place as u64 + 1, name, number, kind).is_err() {
                break;
            }
        }
        Ok(())
    }
}
