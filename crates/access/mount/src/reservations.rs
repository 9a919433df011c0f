//! Following a path that others keep changing.
//!
//! The kernel looks up one name at a time, and opens in a further request. A folder or the file may go in between. Told
//! that it is stale, the kernel starts again, but only once. So that second try must not fail: each of its lookups takes a
//! snapshot, in which the next can go on if the folder has moved, and the last opens the file on the thread's behalf, which
//! keeps it whatever becomes of its name. Doing so for every lookup would cost a transaction for each.
//!
//! A path that starts in a folder which has moved is stale on its second try too, and then the folder is found by its number.

use std::sync::{Arc, Weak};
use std::time::Duration;

use fuser::{Errno, INodeNo};
use pactfs_types::op::{Kind, Stat};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::task::spawn_blocking;

use crate::calls::Call;
use crate::fault::{FuseError, Result};
use crate::file::OpenFile;
use crate::nodes::{Name, Node};
use crate::tree::{MountedTree, Pinned};

/// The second open never comes if the name has gone altogether, or the thread has.
const RETRY_TIME_MAX: Duration = Duration::from_secs(60);

/// The threads that are on their second try, by the kernel's numbers for them.
#[derive(Default)]
pub struct OpenReservations(Mutex<FxHashMap<u32, SecondTry>>);

#[derive(Default)]
struct SecondTry {
    begun_at: u64,
    /// Those that it has passed through, each with the call that did. Some calls end with no request, as `O_PATH` does.
    folders: FxHashMap<INodeNo, (Pinned, Option<Call>)>,
    /// Its last lookup, if that failed. The kernel repeats it if it had remembered the name, and otherwise the call is over.
    failure: Option<(Name, FuseError)>,
    reservation: Option<OpenReservation>,
}

/// Keeps a file open until it is dropped.
pub struct OpenReservation {
    tree: Weak<MountedTree>,
    file: Arc<OpenFile>,
}

impl OpenReservations {
    /// Passes on a result. If that is stale, the thread's second try begins.
    pub fn note<T>(self: &Arc<Self>, tree: &MountedTree, thread: u32, result: Result<T>) -> Result<T> {
        if matches!(result, Err(FuseError::STALE)) {
            let (reservations, begun_at) = (Arc::downgrade(self), tree.tick());
            self.0.lock().insert(thread, SecondTry { begun_at, ..SecondTry::default() });
            tokio::spawn(async move {
                tokio::time::sleep(RETRY_TIME_MAX).await;
                reservations.upgrade().inspect(|all| all.0.lock().retain(|_, retry| retry.begun_at != begun_at))
            });
        }
        result
    }

    /// As [`MountedTree::look_up`], but reserves what it finds if the thread is on its second try.
    pub async fn look_up(
        self: &Arc<Self>,
        tree: &Arc<MountedTree>,
        thread: u32,
        name: &Name,
    ) -> Result<(Arc<Node>, Stat)> {
        let is_second_try = self.0.lock().contains_key(&thread);
        if !is_second_try {
            match self.note(tree, thread, tree.look_up(name).await) {
                // If only the file has gone, the kernel can keep its second try for later.
                Err(FuseError::STALE) => {}
                found => return found,
            }
        }
        let recall = |retry: &mut SecondTry| (retry.folders.get(&name.folder).cloned(), retry.failure.take());
        let (passed, failure) = self.0.lock().get_mut(&thread).map(recall).unwrap_or_default();
        let call = spawn_blocking(move || Call::of(thread)).await.unwrap_or_default();
        let passed = passed.filter(|(_, passed_by)| *passed_by == call).map(|(folder, _)| folder);
        let found = match (tree.pin(name, None).await, passed) {
            (Err(FuseError::STALE), Some(folder)) => tree.pin(name, Some(&folder)).await,
            (Err(FuseError::STALE), None) if is_second_try => pin_in_moved_folder(tree, name).await,
            (found, _) => found,
        };
        let (node, mut stat, pinned) = found.map_err(|fault| match failure {
            Some((failed, earlier)) if failed == *name && fault == FuseError::STALE => earlier,
            _ => self.note_failure(thread, name, fault),
        })?;
        // A transaction has no snapshot but its own, in which folders move.
        if stat.kind == Kind::Dir && !tree.is_transaction() {
            self.0.lock().entry(thread).and_modify(|retry| _ = retry.folders.insert(node.number, (pinned, call)));
        } else if stat.kind == Kind::File {
            let file;
            (file, stat) = tree.reserve(&node, pinned, stat).await.inspect_err(|_| tree.give_back(&node))?;
            let reservation = Some(OpenReservation { tree: Arc::downgrade(tree), file: Arc::new(file) });
            self.0.lock().entry(thread).and_modify(|retry| retry.reservation = reservation);
        }
        Ok((node, stat))
    }

    /// The thread's next lookup may belong to a later call, which must not be answered from this one's snapshots.
    fn note_failure(&self, thread: u32, name: &Name, fault: FuseError) -> FuseError {
        if let Some(retry) = self.0.lock().get_mut(&thread) {
            (retry.folders, retry.failure) = (FxHashMap::default(), Some((name.clone(), fault)));
        }
        fault
    }

    /// For a request that comes only at the end of a path.
    pub fn end(&self, thread: u32) {
        self.0.lock().remove(&thread);
    }

    /// Ends a thread's second try, if it is on one.
    pub fn claim(&self, thread: u32, node: &Node) -> Option<OpenReservation> {
        self.0.lock().remove(&thread)?.reservation.filter(|reserved| reserved.file.node.inode == node.inode)
    }
}

async fn pin_in_moved_folder(tree: &MountedTree, name: &Name) -> Result<(Arc<Node>, Stat, Pinned)> {
    match tree.pin(name, Some(&tree.follow(name.folder).await?)).await {
        // For a name that it remembers the kernel asks twice in each try, so this is still its first. The path may lead
        // through another folder by now, which has the name.
        Err(FuseError(Errno::ENOENT)) if tree.nodes.lock().has_seen(name) => Err(FuseError::STALE),
        found => found,
    }
}

impl Drop for OpenReservation {
    fn drop(&mut self) {
        // With no runtime the mount has ended, and has closed every file.
        if let Some((tree, runtime)) = self.tree.upgrade().zip(tokio::runtime::Handle::try_current().ok()) {
            let file = self.file.clone();
            runtime.spawn(async move { tree.release(&file).await });
        }
    }
}
