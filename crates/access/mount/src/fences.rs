//! Fencing: a process that works under an exclusive lock makes its changes in the session that holds the lock.
//!
//! A lock often guards more than its own file. SQLite commits by removing its journal, and a program whose mount had been
//! paused past its session would remove the journal of the lock's next holder. So such a program's changes fail, until it
//! has given up the lock that it believes it has. `lock_users` says who works under a lock.

use std::sync::atomic::{AtomicU64, Ordering};

use pactfs_client::LockHolder;
use pactfs_types::InodeId;
use parking_lot::Mutex;

use crate::lock_table::Owner;

#[derive(Default)]
pub struct Fences {
    /// The oldest comes first. No later one's session ends before its.
    all: Mutex<Vec<Fence>>,
    changes: AtomicU64,
}

#[derive(Clone)]
pub struct Fence {
    pub file: InodeId,
    pub owner: Owner,
    /// The one that asked for the lock, and the one that opened the file.
    pub processes: [u32; 2],
    pub holder: LockHolder,
}

impl Fences {
    /// One that is there already stays, even if its session has ended.
    pub fn add(&self, fence: Fence) {
        let mut all = self.all.lock();
        if !all.iter().any(|other| (other.file, other.owner) == (fence.file, fence.owner)) {
            all.push(fence);
            self.changes.fetch_add(1, Ordering::SeqCst);
        }
    }

    pub fn remove(&self, file: InodeId, owner: Owner) {
        let mut all = self.all.lock();
        if let Some(place) = all.iter().position(|fence| (fence.file, fence.owner) == (file, owner)) {
            all.remove(place);
            self.changes.fetch_add(1, Ordering::SeqCst);
        }
    }

    pub fn changes(&self) -> u64 {
        self.changes.load(Ordering::SeqCst)
    }

    pub fn of_tenant(&self, tenant: usize) -> Vec<Fence> {
        self.all.lock().iter().filter(|fence| fence.owner.tenant == tenant).cloned().collect()
    }
}
