//! Open folders, and the names that each has read.

use std::sync::Arc;

use fuser::asynchronous::DirEntListBuilder;
use fuser::{Errno, FileHandle, FileType, INodeNo};
use pactfs_types::op::Entry;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use crate::attributes::file_type;
use crate::fault::{FuseError, Result};
use crate::nodes::{Node, usual_number};
use crate::tenants::Tenant;
use crate::tree::Tree;

/// A folder is taken out of the table for each request, of which the kernel sends one at a time.
#[derive(Default)]
pub struct Listings(Mutex<FxHashMap<FileHandle, OpenFolder>>);

struct OpenFolder {
    tenant: Arc<Tenant>,
    node: Arc<Node>,
    /// All of one snapshot, from when the first is needed.
    entries: Option<Vec<Entry>>,
}

impl Listings {
    pub fn open(&self, handle: FileHandle, tenant: Arc<Tenant>, node: Arc<Node>) {
        self.0.lock().insert(handle, OpenFolder { tenant, node, entries: None });
    }

    /// Adds names from `offset` on, until `reply` is full. At 0 the folder is read afresh.
    pub async fn read(
        &self,
        tree: &Tree,
        handle: FileHandle,
        offset: u64,
        reply: &mut DirEntListBuilder,
    ) -> Result<()> {
        let mut folder = self.0.lock().remove(&handle).ok_or(FuseError(Errno::EBADF))?;
        folder.entries.take_if(|_| offset == 0);
        let read = folder.read(tree, offset, reply).await;
        // Even after a failure, or a second try would count its way into a newer listing, and skip or repeat names.
        self.0.lock().insert(handle, folder);
        read
    }

    pub fn close(&self, handle: FileHandle) {
        self.0.lock().remove(&handle);
    }
}

impl OpenFolder {
    async fn read(&mut self, tree: &Tree, offset: u64, reply: &mut DirEntListBuilder) -> Result<()> {
        let above = self.node.names().first().map_or(INodeNo::ROOT, |link| usual_number(link.folder.inode));
        let dots = [(".", usual_number(self.node.inode)), ("..", above)];
        for place in offset as usize.. {
            if self.entries.is_none() && place >= dots.len() {
                self.entries = Some(tree.recall_or_list(&self.tenant, &self.node).await?);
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
