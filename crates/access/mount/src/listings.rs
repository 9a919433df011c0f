//! Open folders, and the names that each has read.

use std::sync::Arc;

use fuser::{Errno, FileHandle, FileType, INodeNo};
use pactfs_types::op::Entry;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use crate::attributes::file_type;
use crate::fault::{FuseError, Result};
use crate::long_listing::LongListing;
use crate::nodes::{Node, usual_number};
use crate::tenants::Tenant;
use crate::tree::Tree;

/// `.` and `..` come first.
const DOTS: usize = 2;

#[derive(Default)]
pub struct Listings(Mutex<FxHashMap<FileHandle, OpenFolder>>);

#[derive(Clone)]
pub struct OpenFolder {
    pub tenant: Arc<Tenant>,
    pub node: Arc<Node>,
    /// All of one snapshot, from when the first is needed.
    entries: Option<Arc<LongListing>>,
    /// The page that is being read, after the number of entries before it.
    page: (usize, Arc<Vec<Entry>>),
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
        self.0.lock().insert(handle, OpenFolder { tenant, node, entries: None, page: Default::default() });
    }

    /// At offset 0 the folder is read afresh. The kernel sends one such request at a time.
    pub async fn read(&self, tree: &Tree, handle: FileHandle, offset: u64) -> Result<OpenFolder> {
        let mut folder = self.0.lock().get(&handle).cloned().ok_or(FuseError(Errno::EBADF))?;
        if offset == 0 || folder.entries.is_none() {
            folder.entries = Some(Arc::new(tree.list(&folder.tenant, &folder.node).await?));
            folder.page = Default::default();
        }
        let (index, (before, page)) = ((offset as usize).saturating_sub(DOTS), &folder.page);
        if let Some(entries) = folder.entries.as_ref().filter(|_| !(*before..before + page.len()).contains(&index)) {
            folder.page = entries.page_at(index)?;
            self.0.lock().insert(handle, folder.clone());
        }
        Ok(folder)
    }

    pub fn close(&self, handle: FileHandle) {
        self.0.lock().remove(&handle);
    }
}

impl OpenFolder {
    /// As far as the end of a page.
    pub fn from(&self, offset: u64) -> impl Iterator<Item = Listed<'_>> {
        let above = self.node.names().first().map_or(INodeNo::ROOT, |link| usual_number(link.folder.inode));
        let dots = [(".", usual_number(self.node.inode)), ("..", above)];
        (offset as usize..).map_while(move |place| {
            let next = place as u64 + 1;
            if let Some(&(name, number)) = dots.get(place) {
                return Some(Listed { name, number, kind: FileType::Directory, next });
            }
            let entry = self.page.1.get(place - DOTS - self.page.0)?;
            Some(Listed { name: &entry.name, number: usual_number(entry.inode), kind: file_type(entry.kind), next })
        })
    }
}
