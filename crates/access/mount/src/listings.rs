//! Open folders, and the names that each has read.

use std::sync::Arc;

use fuser::{Errno, FileHandle, FileType, INodeNo};
use pactfs_types::op::Entry;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use crate::attributes::file_type;
use crate::fault::{FuseError, Result};
use crate::nodes::{Node, usual_number};
use crate::tenants::Tenant;
use crate::tree::Tree;

#[derive(Default)]
pub struct Listings(Mutex<FxHashMap<FileHandle, OpenFolder>>);

#[derive(Clone)]
pub struct OpenFolder {
    pub tenant: Arc<Tenant>,
    pub node: Arc<Node>,
    /// All of one snapshot, from when the first is needed.
    entries: Option<Arc<Vec<Entry>>>,
}

pub struct Listed<'a> {
    pub name: &'a str,
    pub number: INodeNo,
    pub kind: FileType,
    /// The offset of the one after it.
    pub next: u64,
}

impl Listings {
    pub fn open(&self, handle: FileHandle, tenant: Arc<Tenant>, node: Arc<Node>) {
        self.0.lock().insert(handle, OpenFolder { tenant, node, entries: None });
    }

    /// At offset 0 the folder is read afresh. The kernel sends one such request at a time.
    pub async fn read(&self, tree: &Tree, handle: FileHandle, offset: u64) -> Result<OpenFolder> {
        let mut folder = self.0.lock().get(&handle).cloned().ok_or(FuseError(Errno::EBADF))?;
        if offset == 0 || folder.entries.is_none() {
            folder.entries = Some(Arc::new(tree.recall_or_list(&folder.tenant, &folder.node).await?));
            self.0.lock().insert(handle, folder.clone());
        }
        Ok(folder)
    }

    pub fn close(&self, handle: FileHandle) {
        self.0.lock().remove(&handle);
    }
}

impl OpenFolder {
    pub fn from(&self, offset: u64) -> impl Iterator<Item = Listed<'_>> {
        let above = self.node.names().first().map_or(INodeNo::ROOT, |link| usual_number(link.folder.inode));
        let dots = [(".", usual_number(self.node.inode)), ("..", above)];
        (offset as usize..).map_while(move |place| {
            let next = place as u64 + 1;
            if let Some(&(name, number)) = dots.get(place) {
                return Some(Listed { name, number, kind: FileType::Directory, next });
            }
            let entry = self.entries.as_ref()?.get(place - dots.len())?;
            Some(Listed { name: &entry.name, number: usual_number(entry.inode), kind: file_type(entry.kind), next })
        })
    }
}
