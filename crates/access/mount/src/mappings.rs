//! A lease is not given away while a writable mapping may take stores, since a store cannot be refused.
//!
//! Programs that take turns by locks need no lease between their turns, since each lock brings their mappings up to date. So a
//! mapping gives way if its descriptor has asked for a lock and none is held here, or if another client holds one.
//!
//! A descriptor may also be mapped while it has no lease, because it has given way or because its `open` met a lock. Its pages were
//! dropped then, so its first touch asks us for one. That waits for the lease, and fails if the file has changed since the node was
//! read, which its program gets as `SIGBUS`.

use std::sync::Arc;

use pactfs_types::open_files::{Lock, LockKind};

use crate::door::Errand;
use crate::fault::Result;
use crate::nodes::Node;
use crate::open_file::OpenFile;
use crate::opener::{Opener, Stance};
use crate::processes::{inspect, process_of, with_heirs};
use crate::state::State;
use crate::tenants::Grip;
use crate::tree::Tree;

fn may_store_unlocked(file: &Opener) -> bool {
    file.may_store() && !file.appends && file.stance != Stance::Locking
}

impl State {
    fn may_be_mapped_late(&self) -> bool {
        self.has_given_way && !self.is_secured && !self.is_private && self.files.iter().any(may_store_unlocked)
    }
}

impl Tree {
    /// For a node whose lease another wants. Returns false if it must keep that.
    pub async fn vacate_mappings(&self, node: &Arc<Node>) -> bool {
        let is_locked = node.shared.locks.table.lock().has_exclusive();
        let mut storers = {
            let state = node.state.lock();
            if state.is_secured { state.files.clone() } else { Vec::new() }
        };
        storers.retain(|it| may_store_unlocked(it) || (it.may_store() && is_locked));
        let Some(grip) = storers.first().map(|it| &it.grip) else { return true };
        if self.is_mapped(node, &storers).await && !is_locked_elsewhere(grip).await {
            return false;
        } else if !storers.iter().any(may_store_unlocked) {
            return true;
        }
        node.state.lock().has_given_way = true;
        self.door.visit(node, Errand::Purge).await.is_ok()
    }

    /// A page that was read without the lease could be mapped and stored to with no request. So such pages are dropped whenever a
    /// mapping is likely to follow: after an `open` for writing, and at a question about the size.
    pub async fn drop_unleased_pages(&self, node: &Node) {
        if !node.state.lock().may_be_mapped_late() {
            return;
        }
        let _purging = node.purging.lock().await;
        if std::mem::take(&mut node.state.lock().has_new_pages) && self.door.visit(node, Errand::Purge).await.is_err() {
            node.state.lock().has_new_pages = true;
        }
    }

    /// The same, unless the thread's process has opened no descriptor that it could map so.
    pub async fn drop_unleased_pages_for(&self, node: &Node, thread: u32) {
        if !node.state.lock().may_be_mapped_late() {
            return;
        }
        let process = process_of(thread);
        if node.state.lock().files.iter().any(|it| it.process == process && may_store_unlocked(it)) {
            self.drop_unleased_pages(node).await;
        }
    }

    /// In doubt it is. One that is read-only counts, since `mprotect` can change that.
    async fn is_mapped(&self, node: &Node, storers: &[Opener]) -> bool {
        let Some(mut openers) = storers.iter().map(|it| it.process).collect::<Option<Vec<_>>>() else { return true };
        openers.dedup();
        let shown = self.door.kernel_file(node.inode);
        inspect(move || openers.into_iter().flat_map(with_heirs).any(|it| shown.may_be_mapped_by(it, false))).await
            != Some(false)
    }

    /// Call this before a read, which may be for a page that is about to be stored to.
    pub async fn secure_if_mapped(self: &Arc<Self>, file: &OpenFile, thread: u32) -> Result<()> {
        if self.is_mapped_late(file, thread).await {
            self.secure_for_mapping(file).await?;
            file.node.state.lock().has_given_way = false;
        }
        let state = &mut *file.node.state.lock();
        (state.is_unread, state.has_new_pages) = (false, true);
        Ok(())
    }

    /// Whether a read by this thread may be for a mapping that was made while its descriptor had no lease.
    async fn is_mapped_late(&self, file: &OpenFile, thread: u32) -> bool {
        let may_be = {
            let state = file.node.state.lock();
            let is_unlocked = |it: &Opener| it.handle == file.handle && may_store_unlocked(it);
            state.has_given_way && state.files.iter().any(is_unlocked)
        };
        // A read does not say whether it is for a mapping. SQLite reads with no lock beside another connection's read-only one.
        let takes_turns = |version: &Arc<Node>| {
            version.state.lock().files.iter().any(|it| it.process == file.process && it.stance == Stance::Locking)
        };
        let writable = may_be && self.versions_of(&file.node).iter().any(takes_turns);
        let shown = may_be.then(|| self.door.kernel_file(file.node.inode));
        if let Some(shown) = shown {
            inspect(move || shown.may_be_mapped_by(thread, writable)).await != Some(false)
        } else {
            false
        }
    }

    /// With the lease and the file's turn. A node that has shown none of its bytes takes the newest, as if its `open` had waited
    /// until now. The size must be the same, since the door cannot change that beneath a page fault.
    pub async fn renew_if_unread(&self, file: &OpenFile) -> Result<()> {
        let is_unread = |state: &State| {
            let is_untouched = state.is_unread && state.edited_at == 0 && state.changed_at == 0;
            let is_plain = !state.is_diverged && state.shifting_to.is_none();
            is_untouched && is_plain && state.files.iter().all(|it| it.handle == file.handle && it.has_met_a_lock)
        };
        if is_unread(&file.node.state.lock()) {
            let newest = self.pin(&file.grip).await?;
            let state = &mut *file.node.state.lock();
            if is_unread(state) && newest.stat.size == state.stat.size {
                state.move_to(newest);
                (state.shifting_to, state.changed_at) = (None, self.tick());
            }
        }
        Ok(())
    }
}

async fn is_locked_elsewhere(Grip { tenant, path }: &Grip) -> bool {
    let Some(client) = &tenant.client else { return false };
    let Ok(holder) = client.lock_holder().await else { return false };
    let test = |kind| holder.test_lock(path, Lock { kind, range: 0..u64::MAX, is_exclusive: true });
    matches!(tokio::join!(test(LockKind::Flock), test(LockKind::Fcntl)), (Ok(Some(_)), _) | (_, Ok(Some(_))))
}
