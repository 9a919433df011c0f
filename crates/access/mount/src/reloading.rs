//! A lock reloads the nodes that it covers, as on NFS, because whoever takes one means to see what its last holder wrote.
//! It may not while a reader [holds](crate::holding) the version.
//!
//! Nor may it change what an earlier lock still guards, since that lock's owner relies on what it has read. The check of the
//! version at its commit is then all that keeps it from undoing the write of a client that ignores locks, as transactions do.
//! A lock on some of the file's bytes guards those.

use std::ops::Range;
use std::sync::{Arc, LazyLock};

use bytes::Bytes;
use pactfs_types::ErrorKind;
use pactfs_types::op::Stat;

use crate::base::Base;
use crate::door::{DOOR_TIME_MAX, Errand};
use crate::fault::{FuseError, Result};
use crate::following::new_bytes;
use crate::lock_table::Owner;
use crate::nodes::Node;
use crate::open_file::OpenFile;
use crate::opener::{Opener, Stance};
use crate::processes::lineage;
use crate::read_ahead::ReadSource;
use crate::stats::{last_stat, stat_op};
use crate::tree::{Tree, describe};

const RELOADS_MAX: usize = 32;
const ASKED_AT_ONCE_MAX: usize = 256;
/// A longer range is taken to have changed.
const COMPARED_BYTES_MAX: u64 = 64 << 20;
/// SQLite locks these bytes for the whole database, however long that is.
pub const SQLITE_LOCK_BYTES: Range<u64> = 1 << 30..(1 << 30) + 512;

/// What keeps a node from being reloaded.
pub enum Obstacle {
    /// A reader holds its version.
    Reader(Arc<Node>),
    /// These owners' locks guard what would change.
    Locks(Arc<Node>, Vec<Owner>),
}

enum Reload {
    Done,
    /// A program of this mount has written meanwhile, without the lock.
    Overtaken,
    HeldBack(Obstacle),
}

impl Node {
    pub fn relied_on(&self) -> Vec<(Owner, Range<u64>)> {
        let files = Vec::from_iter(self.state.lock().files.iter().map(|file| file.handle));
        self.shared.locks.table.lock().relied_on(&files)
    }

    /// The owners whose locks guard something in which `newest` differs.
    async fn owners_disturbed_by(&self, newest: &Base) -> Result<Vec<Owner>> {
        let own = {
            let state = self.state.lock();
            // As on a disk, where the programs of one machine see each other's writes.
            let is_ours = !state.is_diverged && state.own_successor == newest.stat.file_version();
            let reads_alike = state.reader().is_none() || state.is_continued_by(&newest.stat);
            if is_ours || (reads_alike && !state.files.iter().any(|file| file.writes_in_place())) {
                return Ok(Vec::new());
            }
            state.base.clone().filter(|base| state.reader().is_some() && state.is_version_of(&base.stat))
        };
        let mut disturbed = Vec::new();
        for (owner, range) in self.relied_on() {
            let is_of_bytes = |_: &&Arc<Base>| {
                range.end - range.start <= COMPARED_BYTES_MAX && !SQLITE_LOCK_BYTES.contains(&range.start)
            };
            match own.as_ref().filter(is_of_bytes) {
                Some(own) if own.read(range.clone()).await? == newest.read(range).await? => {}
                _ => disturbed.push(owner),
            }
        }
        Ok(disturbed)
    }
}

impl Tree {
    /// The open files that a lock covers, which are lockers from now on. `file` comes last. An `fcntl` lock belongs to a
    /// `process`, and covers all its readers: a second SQLite connection reads under the first one's lock.
    pub fn enlist_lockers(&self, file: &OpenFile, process: Option<u32>) -> Vec<Arc<OpenFile>> {
        let (mut handles, mut frees) = (Vec::new(), false);
        for version in self.versions_of(&file.node) {
            for other in &mut version.state.lock().files {
                if other.handle == file.handle || process.is_some_and(|process| other.is_reader_in(process)) {
                    frees |= std::mem::replace(&mut other.stance, Stance::Locking) == Stance::Holding;
                    handles.extend((version.number != file.node.number).then_some(other.handle));
                }
            }
        }
        if frees {
            self.holding.changed.notify_waiters();
        }
        let mut covered = Vec::from_iter(handles.into_iter().chain([file.handle]).flat_map(|it| self.file(it)));
        covered.dedup_by_key(|it| it.node.number);
        // One that has lost writes cannot be reloaded beside its writers, and its program may have opened the file again for that reason.
        covered.retain(|it| it.handle == file.handle || it.node.state.lock().loss.is_none());
        covered
    }

    /// For locks that `owners` have just taken, or for a file that their process has opened, in which case it `is_new`.
    pub async fn catch_up(
        self: &Arc<Self>,
        file: &OpenFile,
        process: Option<u32>,
        owners: &[Owner],
        is_new: bool,
    ) -> Result<Option<Obstacle>> {
        if self.is_transaction || file.node.state.lock().is_private {
            return Ok(None);
        }
        let locker = file.handle;
        'covered: for file in self.enlist_lockers(file, process) {
            let _shifting = file.node.shifting.lock().await;
            for _ in 0..RELOADS_MAX {
                match self.reload(&file, file.handle == locker).await? {
                    Reload::HeldBack(Obstacle::Locks(..)) if is_new && file.handle != locker => continue 'covered,
                    Reload::HeldBack(obstacle) => return Ok(Some(obstacle)),
                    // To one who only appends, another's write without the lock is as if it came a moment later.
                    Reload::Overtaken if !file.appends || file.access.read => {}
                    Reload::Overtaken | Reload::Done => {
                        let mut table = file.node.shared.locks.table.lock();
                        owners.iter().for_each(|&owner| table.cover(owner, file.handle));
                        continue 'covered;
                    }
                }
            }
            return Err(FuseError::STALE);
        }
        Ok(None)
    }

    /// A lock may guard other files than its own. Those that its process reads get what has been appended to them, which changes no
    /// byte that they have. One that can be written in place is left alone, since its writes will be refused if it is outdated.
    pub async fn follow_other_files(self: &Arc<Self>, locked: &OpenFile, process: u32) -> Result<()> {
        let (tenant, users) = (&locked.grip.tenant, LazyLock::new(|| lineage(process)));
        let is_users = |it: &&Opener| {
            let is_related = |opener| Some(opener) == locked.process || users.contains(&opener);
            it.access.read && it.grip.tenant.number == tenant.number && it.process.is_some_and(is_related)
        };
        let others = self.active_nodes().into_iter().filter(|it| it.inode != locked.node.inode && !self.is_transaction);
        let handles = Vec::from_iter(others.filter_map(|node| {
            let state = node.state.lock();
            let is_live = state.stat.links > 0 && state.loss.is_none();
            let may_follow = is_live && !state.files.iter().any(Opener::writes_in_place);
            Some(state.files.iter().filter(|_| may_follow).find(is_users)?.handle)
        }));
        for files in Vec::from_iter(handles.into_iter().flat_map(|it| self.file(it))).chunks(ASKED_AT_ONCE_MAX) {
            let (asked_at, steps) = (self.tick(), files.iter().map(|it| vec![stat_op(&it.grip.path)]).collect());
            for (file, answers) in files.iter().zip(tenant.files.run_steps(steps).await?) {
                let Ok(Ok(stat)) = answers.map(last_stat) else { continue };
                self.break_off_if_displaced(&file.node, &stat).await;
                if let Some(following) = self.learn_and_follow(&file.node, &stat, asked_at) {
                    _ = following.await;
                }
                let is_ledger = {
                    let state = file.node.state.lock();
                    // A reload would first commit its appends, which can wait or fail for reasons that are not the lock's.
                    let is_behind = !state.is_version_of(&stat) && !state.is_dirty();
                    is_behind && state.may_have_stores() && state.is_continued_by(&stat)
                };
                if is_ledger {
                    let _shifting = file.node.shifting.lock().await;
                    self.reload(file, false).await?;
                }
            }
        }
        Ok(())
    }

    /// A node with uncommitted appends cannot follow others'. Its readers would be told so at the commit, and are told now instead.
    async fn break_off_if_displaced(self: &Arc<Self>, node: &Arc<Node>, newest: &Stat) {
        if !node.state.lock().is_displaced_by(newest) {
            return;
        }
        // They may have come first after all, by a commit that is under way.
        _ = tokio::time::timeout(DOOR_TIME_MAX, node.shared.turn.lock()).await;
        let has_misled_readers = {
            let state = &mut *node.state.lock();
            if state.is_displaced_by(newest) {
                state.diverge_at(state.settled_size);
                state.is_broken_off = true;
            }
            state.has_misled_readers()
        };
        if has_misled_readers {
            self.purge(node).await;
        }
    }

    /// A new reader must find no page of a version that is being left, and is covered by its process's `fcntl` locks.
    pub async fn catch_up_at_open(self: &Arc<Self>, file: &OpenFile) -> Result<()> {
        if !file.access.read {
            return Ok(());
        }
        file.node.reloading.closed().await;
        let owners = file.process.map_or(Vec::new(), |it| file.node.shared.locks.table.lock().fcntl_owners(it));
        if !owners.is_empty() && self.catch_up(file, file.process, &owners, true).await?.is_some() {
            return Err(FuseError::STALE);
        }
        Ok(())
    }

    /// Lookups give the node of the file that `has_asked` for the lock.
    async fn reload(self: &Arc<Self>, file: &OpenFile, has_asked: bool) -> Result<Reload> {
        let node = &file.node;
        {
            let _turn = node.shared.turn.lock().await;
            let asked_at = self.tick();
            let stat = file.grip.tenant.files.lstat(&file.grip.path).await;
            let state = &mut *node.state.lock();
            match stat {
                Ok(stat) if !state.is_version_of(&stat) => {}
                Ok(stat) => {
                    state.learn(&stat, asked_at);
                    return Ok(Reload::Done);
                }
                Err(error) if error.kind == ErrorKind::NotFound => {
                    state.asked_at = self.tick();
                    state.note_gone();
                    return Ok(Reload::Done);
                }
                Err(error) => return Err(error.into()),
            }
        }
        self.notice_lost_locks(file).await?;
        let (is_lost, has_writers) = {
            let state = node.state.lock();
            (state.loss.is_some(), state.has_writers())
        };
        if !is_lost || file.access.write {
            // What was written in place before the lock was taken is lost, and its node with it.
            self.collect(node).await?;
        } else if has_writers {
            return Err(FuseError::STALE);
        } else {
            self.losses.outlive(node);
        }
        self.relieve_siblings(node, |_| true).await;
        let (errand, _reloading) = {
            let _turn = node.shared.turn.lock().await;
            let (reader, end) = {
                let state = node.state.lock();
                (state.reader(), state.stat.size)
            };
            let newest = match self.pin(reader.as_ref().unwrap_or(&file.grip)).await {
                Err(FuseError::STALE) => {
                    node.state.lock().note_gone();
                    return Ok(Reload::Done);
                }
                pinned => pinned?,
            };
            let disturbed = node.owners_disturbed_by(&newest).await?;
            if !disturbed.is_empty() {
                return Ok(Reload::HeldBack(Obstacle::Locks(node.clone(), disturbed)));
            }
            let (rest, last) = if reader.is_some() { new_bytes(&newest, end).await? } else { (Bytes::new(), 0) };
            let mut state = node.state.lock();
            if (state.has_layers() && !is_lost) || state.stat.size != end {
                return Ok(Reload::Overtaken);
            }
            let drops_pages = reader.is_none() || !state.is_continued_by(&newest.stat);
            if drops_pages && end > 0 && state.version_holder().is_some() {
                return Ok(Reload::HeldBack(Obstacle::Reader(node.clone())));
            }
            let (reloading, size) = (node.reloading.subscribe(), newest.stat.size);
            if is_lost {
                (state.loss, state.doubt, state.setback, state.sealed, state.open) = Default::default();
            }
            state.move_to(newest);
            (state.is_secured, state.changed_at) = (false, self.tick());
            state.is_retired = true;
            (Errand::Move { end, rest, size, last, drops_pages }, reloading)
        };
        let moved = self.door.visit(node, errand).await;
        // An append has come first, and the door's write has been refused.
        if node.state.lock().shifting_to.take().is_none() {
            _ = self.door.visit(node, Errand::Purge).await;
            return Ok(Reload::Overtaken);
        }
        moved.map_err(|error| {
            tracing::warn!("cannot bring {} up to date for its lock: {error}", describe(node));
            self.lose(node, FuseError::IO);
            FuseError::IO
        })?;
        // Until now it had the old size, so a `stat` by name was not to find it.
        let _turn = node.shared.turn.lock().await;
        // Nor does it take the place of one that is in use under a lock, whose pages later programs may have to share.
        let is_in_use = |other: &Arc<Node>| !other.relied_on().is_empty() && !other.state.lock().is_retired;
        if has_asked && !self.versions_of(node).iter().any(is_in_use) && !node.state.lock().is_diverged {
            self.make_current(node);
        }
        Ok(Reload::Done)
    }
}
