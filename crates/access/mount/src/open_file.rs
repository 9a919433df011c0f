//! An open file: what the kernel's handle stands for.

use std::ops::Deref;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};
use std::time::Instant;

use fuser::LockOwner;
use pactfs_client::LockHolder;
use pactfs_types::open_files::{FileVersion, Lock};
use parking_lot::Mutex;

use crate::base::Base;
use crate::fault::Result;
use crate::nodes::{Link, Node};
use crate::opener::Opener;
use crate::read_ahead::ReadAhead;

pub struct OpenFile {
    pub opener: Opener,
    pub node: Arc<Node>,
    pub opened_as: Option<Link>,
    /// With the base that it reads.
    pub read_ahead: Mutex<(Weak<Base>, ReadAhead)>,
    /// The last version whose base was another user's, and the same in its own user's session if that could still be had.
    pub spare_base: Mutex<Option<(FileVersion, Option<Arc<Base>>)>>,
    /// The fence of the thread that last wrote, with that thread and the fences' count of changes.
    pub fence: Mutex<((u32, u64), Option<LockHolder>)>,
    /// The node's count of them when this was opened, until it has been asked about.
    resizings: Mutex<Option<u64>>,
    /// Whether a `close` has failed to commit its writes.
    has_failed_to_close: AtomicBool,
    /// Whether its next write may go on with the frame that ends a transaction in [SQLite's log](crate::wal).
    pub has_begun_last_frame: AtomicBool,
    pub refusals: Mutex<Refusals>,
    /// Those that have taken `fcntl` locks through it. One of them may be the open file itself, which no flush names.
    lock_owners: Mutex<Vec<LockOwner>>,
}

/// For [SQLite's retries](crate::retried_locks).
#[derive(Default)]
pub struct Refusals {
    /// The last lock that was refused for another mount's.
    pub last: Option<(Lock, Instant)>,
    /// The version at which a wait has been given up.
    pub stalled_at: Option<FileVersion>,
}

impl Deref for OpenFile {
    type Target = Opener;

    fn deref(&self) -> &Opener {
        &self.opener
    }
}

impl OpenFile {
    pub fn new(opener: Opener, node: Arc<Node>, resizings: u64) -> Arc<Self> {
        let opened_as = node.names().into_iter().next();
        let (read_ahead, fence, has_failed_to_close, lock_owners) = Default::default();
        Arc::new(Self {
            opener,
            node,
            opened_as,
            read_ahead,
            fence,
            spare_base: Mutex::default(),
            resizings: Some(resizings).into(),
            has_failed_to_close,
            has_begun_last_frame: AtomicBool::new(false),
            refusals: Mutex::default(),
            lock_owners,
        })
    }

    /// Whether another client has changed its size since it was opened. Only the first call can find that.
    pub fn has_missed_a_size(&self) -> bool {
        let at_open = self.resizings.lock().take();
        at_open.is_some_and(|at_open| at_open != self.node.state.lock().resizings)
    }

    /// It has missed nothing by the moves that its node has made during the open.
    pub fn note_size_at_open(&self) {
        let resizings = {
            let state = &mut *self.node.state.lock();
            let own = state.files.iter_mut().filter(|it| it.handle == self.handle);
            own.for_each(|it| (it.missed_end, it.has_missed_a_change) = (None, false));
            state.resizings
        };
        *self.resizings.lock() = Some(resizings);
    }

    pub fn was_opened_as(&self, link: &Link) -> bool {
        self.opened_as.as_ref().is_some_and(|own| own.is(link))
    }

    /// For what ails this file alone, and not its node.
    pub fn check_may_write(&self) -> Result<()> {
        match self.node.state.lock().files.iter().find(|it| it.handle == self.handle) {
            Some(Opener { loss: Some(fault), .. }) => Err(*fault),
            _ => Ok(()),
        }
    }

    pub fn has_failed_to_close(&self) -> bool {
        self.has_failed_to_close.load(Ordering::Relaxed)
    }

    pub fn note_failed_close(&self) {
        self.has_failed_to_close.store(true, Ordering::Relaxed);
    }

    pub fn note_lock_owner(&self, owner: LockOwner) {
        let mut owners = self.lock_owners.lock();
        if !owners.contains(&owner) {
            owners.push(owner);
        }
    }

    /// A process's locks end when it closes any descriptor of the file.
    pub fn forget_lock_owner(&self, owner: LockOwner) {
        self.lock_owners.lock().retain(|other| *other != owner);
    }

    /// Those that are left when it is released.
    pub fn lock_owners(&self) -> Vec<LockOwner> {
        self.lock_owners.lock().clone()
    }
}
