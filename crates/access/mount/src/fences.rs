//! Fencing: a process that holds an exclusive lock changes names in the session that holds the lock.
//!
//! A lock often guards more than its own file. SQLite commits by removing its journal, and a program whose mount had been
//! paused past its session would remove the journal of the lock's next holder. So such a program's changes fail, until it
//! has given up the lock that it believes it has.

use std::collections::BTreeMap;

use pactfs_client::LockHolder;
use pactfs_types::InodeId;
use parking_lot::Mutex;

use crate::lock_table::Owner;
use crate::processes::is_thread_of;

/// By tenant and process. The oldest lock of each comes first.
#[derive(Default)]
pub struct Fences(Mutex<BTreeMap<(usize, u32), Vec<Fence>>>);

struct Fence {
    file: InodeId,
    owner: Owner,
    holder: LockHolder,
}

impl Fences {
    /// One that is there already stays, even if its session has ended.
    pub fn add(&self, file: InodeId, owner: Owner, process: u32, holder: LockHolder) {
        let mut processes = self.0.lock();
        let fences = processes.entry((owner.tenant, process)).or_default();
        if !fences.iter().any(|fence| (fence.file, fence.owner) == (file, owner)) {
            fences.push(Fence { file, owner, holder });
        }
    }

    pub fn remove(&self, file: InodeId, owner: Owner) {
        self.0.lock().retain(|_, fences| {
            fences.retain(|fence| (fence.file, fence.owner) != (file, owner));
            !fences.is_empty()
        });
    }

    /// The session of the oldest exclusive lock that the thread's process holds. No later one ends before it.
    pub fn of_thread(&self, tenant: usize, thread: u32) -> Option<LockHolder> {
        let processes = self.0.lock();
        let mut own = processes.range((tenant, 0)..=(tenant, u32::MAX));
        own.find(|((_, process), _)| is_thread_of(*process, thread)).map(|(_, fences)| fences[0].holder.clone())
    }
}
