//! The folders that a transaction's mount has made, and the names that it has put in them.
//!
//! The kernel looks every name up before it makes a file. Nobody else can have put that name in such a folder, so the answer takes
//! no request. That holds only until a command joins the transaction.

use pactfs_types::InodeId;
use parking_lot::Mutex;
use rustc_hash::{FxHashMap, FxHashSet};

use crate::nodes::Link;

const OWNER_MAY_SEARCH: u16 = 0o100;

/// It has `None` unless it is in use. Names are never taken out.
#[derive(Default)]
pub struct OwnFolders(Mutex<Option<FxHashMap<InodeId, FxHashSet<String>>>>);

impl OwnFolders {
    pub fn begin(&self) {
        *self.0.lock() = Some(FxHashMap::default());
    }

    pub fn end(&self) {
        *self.0.lock() = None;
    }

    /// Call this before the kernel hears of the folder.
    pub fn note_made(&self, folder: InodeId) {
        self.0.lock().iter_mut().for_each(|folders| _ = folders.insert(folder, FxHashSet::default()));
    }

    /// A lookup must be refused below a folder that cannot be searched, which only the cluster does.
    pub fn note_folders_mode(&self, mode: u16) {
        if mode & OWNER_MAY_SEARCH == 0 {
            self.end();
        }
    }

    /// Call this before the request that may make the name.
    pub fn note_name(&self, link: &Link) {
        if let Some(names) = self.0.lock().as_mut().and_then(|folders| folders.get_mut(&link.folder.inode)) {
            names.insert(link.name.clone());
        }
    }

    pub fn lacks(&self, link: &Link) -> bool {
        let folders = self.0.lock();
        let names = folders.as_ref().and_then(|folders| folders.get(&link.folder.inode));
        names.is_some_and(|names| !names.contains(&link.name))
    }
}
