//! `flock` and `fcntl` locks. They are kept by inode, since the kernel would give one lock on each version of a file.
//!
//! We settle matters among this mount's owners, and the coordinator among sessions, each of which holds the union of its
//! owners' locks. What was written under a lock commits before that is released, and whoever gets a lock is
//! [brought up to date](Tree::catch_up). A transaction's locks reach only as far as its mount.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use fuser::{Errno, LockOwner};
use pactfs_types::ErrorKind;
use pactfs_types::open_files::{Lock, LockKind};
use tokio::time::{Instant, sleep, timeout};

use crate::call::Call;
use crate::fault::{FuseError, Result};
use crate::fences::Fence;
use crate::lock_table::{Owner, Taking};
use crate::moving::SQLITE_LOCK_BYTES;
use crate::nodes::Node;
use crate::open_file::OpenFile;
use crate::reloading::Obstacle;
use crate::tenants::Grip;
use crate::tree::{Tree, describe};
use crate::wal::{CONNECTED_BYTE, database_of};

pub const WHOLE_FILE: Range<u64> = 0..u64::MAX;
/// Between tries for a lock, if nothing tells us when to try. It doubles each time.
const TRY_GAPS: Range<Duration> = Duration::from_millis(2)..Duration::from_millis(100);
/// The kernel tells a mount that a `flock` has ended only after `close` has returned. So even a caller that will not wait
/// tries for this long.
const RELEASE_TIME: Duration = Duration::from_millis(20);

/// What a caller asks about.
pub struct Locking<'a> {
    pub file: &'a OpenFile,
    pub owner: LockOwner,
    pub kind: LockKind,
    pub range: Range<u64>,
}

impl Locking<'_> {
    fn owner(&self) -> Owner {
        Owner { kind: self.kind, number: self.owner.0, tenant: self.file.grip.tenant.number }
    }

    fn lock(&self, is_exclusive: bool) -> Lock {
        Lock { kind: self.kind, range: self.range.clone(), is_exclusive }
    }

    /// Whether its owner has a lock in its range, and if so whether that is exclusive.
    fn held(&self) -> Option<bool> {
        self.file.node.shared.locks.table.lock().held(self.owner(), &self.range)
    }

    /// Whether its owner had all this already. `kept` is what `acquire` gave.
    fn adds_nothing(&self, is_exclusive: bool, kept: &[Lock]) -> bool {
        let had = kept.iter().filter(|it| it.is_exclusive == is_exclusive).map(|it| it.range.end - it.range.start);
        had.sum::<u64>() == self.range.end - self.range.start
    }
}

impl Tree {
    /// A lock that would be in the way, with its process if that is on this machine.
    pub async fn test_lock(&self, asked: &Locking<'_>, is_exclusive: bool) -> Result<Option<(Lock, u32)>> {
        let (Grip { tenant, path }, locks) = (&asked.file.grip, &asked.file.node.shared.locks);
        let local = locks.table.lock().in_the_way(asked.owner(), &asked.lock(is_exclusive));
        let Some(client) = tenant.client.as_ref().filter(|_| local.is_none()) else { return Ok(local) };
        let holder = if let Some(holder) = locks.holder(tenant) { holder } else { client.lock_holder().await? };
        Ok(holder.test_lock(path, asked.lock(is_exclusive)).await?.map(|lock| (lock, 0)))
    }

    pub async fn lock(
        self: &Arc<Self>,
        request: &Call,
        asked: &Locking<'_>,
        is_exclusive: bool,
        process: u32,
        waits: bool,
    ) -> Result<()> {
        let (locks, covered) = (&asked.file.node.shared.locks, (asked.kind == LockKind::Fcntl).then_some(process));
        let (node, taking) = (&asked.file.node, Taking { process, thread: request.thread, tick: self.tick() });
        self.check_not_ended()?;
        if covered.is_some() {
            self.note_inherited_readers(node, process).await?;
            locks.table.lock().uncover_flocks(process);
        }
        let was_live = node.state.lock().is_live();
        self.enlist_lockers(asked.file, covered);
        if was_live && !node.state.lock().is_live() && !node.state.lock().has_layers() {
            // Its open took the lease, for which the lock's holder may be waiting.
            node.state.lock().note_idle();
            self.lease_news.notify_one();
        }
        if !waits && locks.table.lock().held(asked.owner(), &WHOLE_FILE).is_none() {
            asked.file.queue_for_refused_lock(request).await;
        }
        match (asked.held(), is_exclusive) {
            (Some(true), false) => self.commit_under_lock(asked, true).await?,
            // Linux ends a shared `flock` before it gives the exclusive one, and this descriptor can overwrite nothing.
            (Some(false), true) if covered.is_none() && !asked.file.writes_in_place() => {
                locks.table.lock().uncover(asked.owner())
            }
            _ => {}
        }
        let database = database_of(node, &asked.range).filter(|_| asked.held().is_none() && !self.is_transaction);
        let connects = database.is_some() && asked.range.start == CONNECTED_BYTE;
        loop {
            if connects && locks.table.lock().processes_at(CONNECTED_BYTE).is_empty() {
                self.acquire(request, asked, true, taking, waits).await?;
            }
            let mut kept = self.acquire(request, asked, is_exclusive, taking, waits).await?;
            let mut caught_up = self.catch_up(asked.file, covered, &[asked.owner()], false).await;
            if matches!(caught_up, Ok(None)) {
                caught_up = self.follow_other_files(asked.file, process).await.map(|()| None);
            }
            if let Some(database) = &database {
                kept.clear();
                caught_up = self.admit_to_database(database, node, process, connects).await.and(caught_up);
            }
            let obstacle = match caught_up.transpose() {
                None => break,
                Some(Ok(_)) if asked.adds_nothing(is_exclusive, &kept) => break,
                Some(obstacle) => obstacle,
            };
            self.reduce(asked, &kept).await;
            self.outwait(request, asked, obstacle?, waits).await?;
        }
        // What its last holder has committed must show, whatever this machine's clock has done.
        asked.file.grip.tenant.files.renew_leases_before_use();
        // HDF5 takes a file's size and then tries its lock, and overwrites a file that was empty. It has missed a writer, as
        // it would have found out a moment earlier.
        if asked.file.has_missed_a_size() && !waits && asked.kind == LockKind::Flock {
            return self.unlock(asked).await.and(Err(FuseError(Errno::EAGAIN)));
        }
        match locks.holder(&asked.file.grip.tenant).filter(|_| is_exclusive) {
            Some(holder) => {
                let processes = [process, asked.file.process.unwrap_or(process)];
                self.fences.add(Fence { file: node.inode, owner: asked.owner(), processes, holder });
            }
            None => self.lift_fence(asked),
        }
        self.check_not_ended()
    }

    async fn outwait(&self, request: &Call, asked: &Locking<'_>, obstacle: Obstacle, waits: bool) -> Result<()> {
        let (node, is_own) = (&obstacle.node, obstacle.owners.contains(&asked.owner()));
        let freed = async {
            loop {
                let freed = node.shared.locks.freed.notified();
                if !node.relied_on().iter().any(|(owner, _)| obstacle.owners.contains(owner)) {
                    break;
                }
                freed.await;
            }
        };
        if !waits && !is_own {
            return Err(FuseError(Errno::EAGAIN));
        } else if !is_own && request.interruptible(timeout(self.timeout, freed)).await?.is_ok() {
            return Ok(());
        }
        tracing::warn!(
            "a lock on {} is refused, since another client has changed what an earlier lock guards; \
             release the earlier lock, and read the file again",
            describe(node)
        );
        Err(FuseError::STALE)
    }

    /// Gives what the owner would keep of the range if the lock were taken back.
    async fn acquire(
        self: &Arc<Self>,
        request: &Call,
        asked: &Locking<'_>,
        is_exclusive: bool,
        taking: Taking,
        waits: bool,
    ) -> Result<Vec<Lock>> {
        let (locks, began, mut gap) = (&asked.file.node.shared.locks, Instant::now(), TRY_GAPS.start);
        let is_new = asked.file.node.shared.locks.table.lock().taking(asked.owner()).is_none();
        let queue = (waits && is_exclusive && is_new).then(|| locks.queue_for(asked.kind, &asked.range));
        let _first = if let Some(queue) = &queue { Some(request.interruptible(queue.lock()).await?) } else { None };
        loop {
            locks.releasing.closed().await;
            let freed = locks.freed.notified();
            let kept = locks.table.lock().kept_without(asked.owner(), &asked.lock(is_exclusive));
            let Some(is_local) = self.try_lock(asked, is_exclusive, taking, waits).await? else {
                asked.file.note_grant(&asked.lock(is_exclusive));
                return Ok(kept);
            };
            if asked.kind == LockKind::Flock && asked.held().is_some() {
                // As on Linux, or two who both convert a shared lock would wait for each other.
                self.unlock(asked).await?;
            } else if !waits && (is_local || asked.kind == LockKind::Fcntl || began.elapsed() >= RELEASE_TIME) {
                if !is_local {
                    asked.file.note_refusal(asked.lock(is_exclusive));
                }
                return Err(FuseError(Errno::EAGAIN));
            } else if waits
                && !is_local
                && request.interruptible(await_turn(asked.file, asked.lock(is_exclusive))).await?.is_some()
            {
                // So that a waiter which the coordinator keeps calling in vain does not spin.
                sleep(TRY_GAPS.start.min(gap - TRY_GAPS.start)).await;
            } else if waits {
                _ = request.interruptible(timeout(gap, freed)).await?;
            } else {
                sleep(gap).await;
            }
            gap = TRY_GAPS.end.min(2 * gap);
        }
    }

    fn lift_fence(&self, asked: &Locking<'_>) {
        let node = &asked.file.node;
        if node.shared.locks.table.lock().held(asked.owner(), &WHOLE_FILE) != Some(true) {
            self.fences.remove(node.inode, asked.owner());
        }
    }

    /// If it is refused: whether that is for a lock of this mount.
    async fn try_lock(
        self: &Arc<Self>,
        asked: &Locking<'_>,
        is_exclusive: bool,
        taking: Taking,
        waits: bool,
    ) -> Result<Option<bool>> {
        let (node, grip, tenant) = (&asked.file.node, &asked.file.grip, &asked.file.grip.tenant);
        let locks = &node.shared.locks;
        let _changing = locks.changing.lock().await;
        let mut table = locks.table.lock().clone();
        if table.in_the_way(asked.owner(), &asked.lock(is_exclusive)).is_some() {
            return Ok(Some(true));
        }
        let before = table.union(tenant.number);
        table.set(asked.owner(), taking, asked.range.clone(), is_exclusive);
        if let Some(client) = &tenant.client {
            let holder = if let Some(holder) = locks.holder(tenant) { holder } else { client.lock_holder().await? };
            match holder.set_locks(&grip.path, table.union(tenant.number), waits).await {
                Ok(Some(_)) => return Ok(Some(false)),
                Ok(None) => _ = locks.holders.lock().insert(tenant.number, holder),
                Err(error) if error.kind == ErrorKind::Expired && holder.has_expired().await => {
                    if before.is_empty() {
                        locks.holders.lock().remove(&tenant.number);
                        return Ok(Some(false));
                    }
                    self.lose_locks(node, tenant.number);
                    return Err(FuseError(Errno::ENOLCK));
                }
                Err(error) => {
                    tracing::warn!("cannot lock {}: {error}", describe(node));
                    // It may have been given all the same.
                    locks.holders.lock().insert(tenant.number, holder);
                    self.report_locks_later(node, grip);
                    return Err(FuseError(Errno::ENOLCK));
                }
            }
        }
        locks.table.lock().set(asked.owner(), taking, asked.range.clone(), is_exclusive);
        locks.freed.notify_waiters();
        Ok(None)
    }

    /// Commits what the lock's users have written, and with `whole_file` all that anybody has to the locked file.
    async fn commit_under_lock(self: &Arc<Self>, asked: &Locking<'_>, whole_file: bool) -> Result<()> {
        let taking = asked.file.node.shared.locks.table.lock().taking(asked.owner());
        let own = if whole_file { self.commit_versions(&asked.file.node).await } else { Ok(()) };
        let Some(taking) = taking.filter(|_| !self.is_transaction) else { return own };
        let others = self.commit_users_writes(asked.file, taking, whole_file).await;
        // SQLite has committed by now, and must not hear otherwise.
        let holds = |range| asked.file.node.shared.locks.table.lock().held(asked.owner(), &range).is_some();
        let Range { start, end } = SQLITE_LOCK_BYTES;
        let is_of_database = holds(start..end) && !holds(0..start) && !holds(end..u64::MAX);
        let is_sqlites = is_of_database || database_of(&asked.file.node, &asked.range).is_some();
        if is_sqlites { own } else { own.and(others) }
    }

    async fn commit_versions(self: &Arc<Self>, node: &Node) -> Result<()> {
        for version in self.versions_of(node) {
            let is_written = {
                let state = version.state.lock();
                state.loss.is_none() && (state.is_dirty() || state.may_have_stores())
            };
            if is_written {
                self.collect(&version).await?;
            }
        }
        Ok(())
    }

    /// It is released even if this fails, which means that what was written under it has not committed.
    pub async fn unlock(self: &Arc<Self>, asked: &Locking<'_>) -> Result<()> {
        let committed = self.release_range(asked).await;
        self.lift_fence(asked);
        committed
    }

    async fn release_range(self: &Arc<Self>, asked: &Locking<'_>) -> Result<()> {
        let node = &asked.file.node;
        let check_no_loss = || {
            let state = node.state.lock();
            let own = state.files.iter().find(|it| it.handle == asked.file.handle).and_then(|it| it.loss);
            state.loss.or(own).filter(|_| asked.file.access.write).map_or(Ok(()), Err)
        };
        // Its owner may believe that it holds a lock which was lost, with all that was written under it.
        let Some(was_exclusive) = asked.held() else { return check_no_loss() };
        let mut committed = Ok(());
        if !self.is_transaction {
            let whole_file = was_exclusive || node.state.lock().is_dirty();
            committed = self.commit_under_lock(asked, whole_file).await;
            if whole_file {
                // They must not commit once another may have had the lock.
                if committed.is_err() {
                    self.lose_dirty(node);
                }
                node.state.lock().note_idle();
                committed = committed.and(check_no_loss());
            }
            committed = committed.and(self.check_not_ended());
        }
        self.reduce(asked, &[]).await;
        committed
    }

    /// Leaves the owner nothing of the range but `kept`.
    async fn reduce(self: &Arc<Self>, asked: &Locking<'_>, kept: &[Lock]) {
        let (node, locks) = (&asked.file.node, &asked.file.node.shared.locks);
        let _changing = locks.changing.lock().await;
        locks.table.lock().reduce(asked.owner(), asked.range.clone(), kept);
        if !self.report_locks(node, &asked.file.grip).await {
            self.report_locks_later(node, &asked.file.grip);
        }
        locks.freed.notify_waiters();
    }

    fn lose_dirty(&self, node: &Node) {
        for version in self.versions_of(node) {
            if version.state.lock().is_dirty() {
                self.lose(&version, FuseError::IO);
            }
        }
    }

    /// Has the coordinator release what the table no longer has. Call this while `changing`. False if that must be done again.
    async fn report_locks(&self, node: &Node, Grip { tenant, path }: &Grip) -> bool {
        let locks = &node.shared.locks;
        let Some(holder) = locks.holder(tenant) else { return true };
        let union = locks.table.lock().union(tenant.number);
        let is_last = union.is_empty();
        match holder.set_locks(path, union, false).await {
            Ok(_) if is_last => _ = locks.holders.lock().remove(&tenant.number),
            Ok(_) => {}
            Err(error) if error.kind == ErrorKind::Unavailable => return false,
            Err(_) if is_last => _ = locks.holders.lock().remove(&tenant.number),
            Err(error) if error.kind == ErrorKind::Expired => self.lose_locks(node, tenant.number),
            // There would be too many ranges. More stays locked than is asked, until the next change.
            Err(error) => tracing::warn!("cannot unlock a part of {}: {error}", describe(node)),
        }
        true
    }

    fn report_locks_later(self: &Arc<Self>, node: &Arc<Node>, grip: &Grip) {
        let (tree, node, grip) = (Arc::downgrade(self), node.clone(), grip.clone());
        // Or a newer node of the file would begin with a table of its own.
        self.nodes.lock().keep(node.number);
        tokio::spawn(async move {
            loop {
                sleep(TRY_GAPS.end).await;
                let (tree, _changing) = (tree.upgrade()?, node.shared.locks.changing.lock().await);
                if tree.report_locks(&node, &grip).await {
                    tree.give_back(&node);
                    return Some(());
                }
            }
        });
    }

    /// Finds the tenants whose locks on the file have ended unnoticed. It fails if `file`'s own is among them.
    pub async fn notice_lost_locks(&self, file: &OpenFile) -> Result<()> {
        let holders = file.node.shared.locks.holders.lock().clone();
        for (tenant, holder) in holders {
            if holder.has_expired().await {
                self.lose_locks(&file.node, tenant);
                if tenant == file.grip.tenant.number {
                    return Err(FuseError(Errno::ENOLCK));
                }
            }
        }
        Ok(())
    }

    /// The session that held a tenant's locks has ended, so others may have had them. Its open files can be written no more.
    pub fn lose_locks(&self, node: &Node, tenant: usize) {
        tracing::warn!("the locks on {} were lost with the mount's session", describe(node));
        for version in self.versions_of(node) {
            let is_affected = {
                let state = version.state.lock();
                state.is_dirty() || state.files.iter().any(|it| it.access.write && it.grip.tenant.number == tenant)
            };
            if is_affected {
                self.lose(&version, FuseError::IO);
            }
        }
        let locks = &node.shared.locks;
        locks.table.lock().remove_tenant(tenant);
        locks.holders.lock().remove(&tenant);
        locks.freed.notify_waiters();
    }
}

/// Waits a little in the coordinator's queue for another mount's lock, if it can. Gives whether its turn has come.
pub async fn await_turn(file: &OpenFile, lock: Lock) -> Option<bool> {
    let (Grip { tenant, path }, locks) = (&file.grip, &file.node.shared.locks);
    let client = tenant.client.as_ref()?;
    let holder = if let Some(holder) = locks.holder(tenant) { holder } else { client.lock_holder().await.ok()? };
    holder.await_turn(path, lock).await.ok()
}
