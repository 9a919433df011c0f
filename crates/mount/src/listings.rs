//! Open folders, and the names that each has read so far.

use fuser::asynchronous::DirEntListBuilder;
use fuser::{FileHandle, FileType, INodeNo};
use pactfs_types::op::Entry;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use crate::attributes::file_type;
use crate::fault::Result;
use crate::nodes::usual_number;
use crate::tree::{HIDDEN_PREFIX, Tree};

/// A folder is taken out of the table for each request, of which the kernel sends one at a time.
#[derive(Default)]
pub struct Listings(Mutex<FxHashMap<FileHandle, OpenFolder>>);

#[derive(Default)]
struct OpenFolder {
    entries: Vec<Entry>,
    is_complete: bool,
}

impl Listings {
    /// Adds names from `offset` on, until `reply` is full. At 0 the folder is read afresh.
    pub async fn read(
        &self,
        tree: &Tree,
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
    async fn read(&mut self, tree: &Tree, folder: INodeNo, offset: u64, reply: &mut DirEntListBuilder) -> Result<()> {
        let dots = [(".", folder), ("..", tree.nodes.lock().folder_of(folder))];
        for place in offset as usize.. {
            while !self.is_complete && place >= dots.len() + self.entries.len() {
                let page = tree.list(folder, self.entries.last().map(|last| last.name.clone())).await?;
                self.entries.extend(page.entries);
                self.is_complete = !page.more;
            }
            let (name, number, kind) = match place.checked_sub(dots.len()).map(|index| self.entries.get(index)) {
                None => (dots[place].0, dots[place].1, FileType::Directory),
                Some(Some(entry)) if tree.is_transaction() && entry.name.starts_with(HIDDEN_PREFIX) => continue,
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
