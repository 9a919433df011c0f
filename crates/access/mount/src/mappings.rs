//! A lease is not given away while a writable mapping may take stores, since a store cannot be refused.
//!
//! Programs that take turns by locks need no lease between their turns, since each lock brings their mappings up to date. So a
//! mapping gives way if its descriptor has asked for a lock and none is held here, or if another client holds one.
//!
//! A descriptor may also be mapped after it has given way. Its pages were dropped then, so its first touch asks us for one. That
//! waits for the lease, and fails if the file has changed, which its program gets as `SIGBUS`.
//!
//! A search of `/proc` can miss a mapping that is made while it runs. So the search that counts begins after the pages have been
//! dropped. A mapping is then either older, and found, or tells of itself by its first touch.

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
    /// The tick of the last open or page fault whose mapping would keep the lease. A handle is the tick of its open.
    pub fn last_sign_of_mapping(&self) -> Option<u64> {
        let storers = self.files.iter().filter(|it| self.is_secured && may_store_unlocked(it));
        storers.map(|it| it.handle.0.max(self.mapped_at)).max()
    }

    fn may_be_mapped_late(&self) -> bool {
        let is_unleased = !self.is_secured || self.is_giving_way;
        self.has_given_way && is_unleased && !self.is_private && self.files.iter().any(may_store_unlocked)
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
        let is_mapped = self.is_mapped(node, &storers).await;
        if is_mapped && !is_locked_elsewhere(grip).await {
            return false;
        } else if !storers.iter().any(may_store_unlocked) {
            return true;
        }
        let purge = async || {
            node.state.lock().has_given_way = true;
            self.door.visit(node, Errand::Purge).await.is_ok()
        };
        if is_mapped {
            return purge().await;
        }
        node.state.lock().is_giving_way = true;
        let is_free = purge().await && !self.is_mapped(node, &storers).await && purge().await;
        node.state.lock().is_giving_way = false;
        is_free
    }

    /// A page that was read without the lease could be mapped and stored to with no request. So such pages are dropped when a
    /// process that could map them asks for the size, as most do first.
    pub async fn drop_unleased_pages_for(&self, node: &Node, thread: u32) {
        if !node.state.lock().may_be_mapped_late() {
            return;
        }
        let process = process_of(thread);
        if !node.state.lock().files.iter().any(|it| it.process == process && may_store_unlocked(it)) {
            return;
        }
        let _purging = node.purging.lock().await;
        if std::mem::take(&mut node.state.lock().has_new_pages) && self.door.visit(node, Errand::Purge).await.is_err() {
            node.state.lock().has_new_pages = true;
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
            file.node.state.lock().mapped_at = self.tick();
            self.secure(file).await?;
            file.node.state.lock().has_given_way = false;
        }
        file.node.state.lock().has_new_pages = true;
        Ok(())
    }

    /// Whether a read by this thread may be for a mapping that was made after its descriptor gave way.
    async fn is_mapped_late(&self, file: &OpenFile, thread: u32) -> bool {
        let may_be = {
            let state = file.node.state.lock();
            let is_unlocked = |it: &Opener| it.handle == file.handle && may_store_unlocked(it);
            state.has_given_way && state.files.iter().any(is_unlocked)
        };
        let shown = may_be.then(|| self.door.kernel_file(file.node.inode));
        if let Some(shown) = shown {
            inspect(move || shown.may_be_mapped_by(thread, true)).await != Some(false)
        } else {
            false
        }
    }
}

async fn is_locked_elsewhere(Grip { tenant, path }: &Grip) -> bool {
    let Some(client) = &tenant.client else { return false };
    let Ok(holder) = client.lock_holder().await else { return false };
    let test = |kind| holder.test_lock(path, Lock { kind, range: 0..u64::MAX, is_exclusive: true });
    matches!(tokio::join!(test(LockKind::Flock), test(LockKind::Fcntl)), (Ok(Some(_)), _) | (_, Ok(Some(_))))
}
