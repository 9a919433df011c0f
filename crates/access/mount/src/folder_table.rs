//! The open folders that may have a `flock`. `folder_locks` takes and releases those.

use std::sync::Arc;

use fuser::FileHandle;
use pactfs_types::InodeId;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use crate::nodes::Node;
use crate::open_file::OpenFile;
use crate::tenants::Tenant;

/// By folder and tenant.
#[derive(Default)]
pub struct FolderTable(Mutex<FxHashMap<(InodeId, usize), Arc<OpenFolder>>>);

pub struct OpenFolder {
    pub inode: InodeId,
    pub tenant: Arc<Tenant>,
    /// Each with its node, and the process that opened it.
    pub handles: Mutex<FxHashMap<FileHandle, (Arc<Node>, u32)>>,
    pub held: tokio::sync::Mutex<Option<HeldLock>>,
}

/// The cluster's lock, which stands for the kernel's.
pub struct HeldLock {
    pub file: Arc<OpenFile>,
    /// One that has the kernel's.
    pub process: u32,
    pub is_exclusive: bool,
}

impl FolderTable {
    pub fn open(&self, handle: FileHandle, tenant: &Arc<Tenant>, node: &Arc<Node>, process: u32) {
        let (mut folders, (handles, held)) = (self.0.lock(), Default::default());
        let new = OpenFolder { inode: node.inode, tenant: tenant.clone(), handles, held };
        let folder = folders.entry((node.inode, tenant.number)).or_insert_with(|| Arc::new(new));
        folder.handles.lock().insert(handle, (node.clone(), process));
    }

    pub fn close(&self, handle: FileHandle) {
        self.0.lock().values().for_each(|folder| _ = folder.handles.lock().remove(&handle));
    }

    /// It forgets those that are neither open nor locked.
    pub fn all(&self) -> Vec<Arc<OpenFolder>> {
        let mut folders = self.0.lock();
        folders.retain(|_, it| !it.handles.lock().is_empty() || !it.held.try_lock().is_ok_and(|held| held.is_none()));
        folders.values().cloned().collect()
    }
}
