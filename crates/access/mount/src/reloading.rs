//! A lock reloads the nodes that it covers, as on NFS, because whoever takes one means to see what its last holder wrote.
//! The other descriptors of such a node share its pages, and so come along.

use std::sync::{Arc, LazyLock};

use pactfs_types::ErrorKind;
use pactfs_types::op::Stat;

use crate::door::{DOOR_TIME_MAX, Errand};
use crate::fault::{FuseError, Result};
use crate::lock_table::Owner;
use crate::moving::{Moved, Occasion};
use crate::nodes::Node;
use crate::open_file::OpenFile;
use crate::opener::Opener;
use crate::processes::lineage;
use crate::stats::{last_stat, stat_op};
use crate::tree::Tree;

const ASKED_AT_ONCE_MAX: usize = 256;

/// The owners of earlier locks, which guard what a reload of the node would change.
pub struct Obstacle {
    pub node: Arc<Node>,
    pub owners: Vec<Owner>,
}

impl Tree {
    /// The open files that a lock covers, which are lockers from now on. `file` comes last. An `fcntl` lock belongs to a
    /// `process`, and covers all its readers: a second SQLite connection reads under the first one's lock.
    pub fn enlist_lockers(&self, file: &OpenFile, process: Option<u32>) -> Vec<Arc<OpenFile>> {
        let mut handles = Vec::new();
        for version in self.versions_of(&file.node) {
            for other in &mut version.state.lock().files {
                if other.handle == file.handle || process.is_some_and(|process| other.is_reader_in(process)) {
                    (other.takes_locks, other.is_misled) = (true, false);
                    handles.extend((version.number != file.node.number).then_some(other.handle));
                }
            }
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
        for file in self.enlist_lockers(file, process) {
            let _shifting = file.node.shifting.lock().await;
            match self.reload(&file).await? {
                Some(_) if is_new && file.handle != locker => {}
                Some(obstacle) => return Ok(Some(obstacle)),
                None => {
                    let mut table = file.node.shared.locks.table.lock();
                    owners.iter().for_each(|&owner| table.cover(owner, file.handle));
                }
            }
        }
        Ok(None)
    }

    /// A lock may guard other files than its own. Those that its process reads get what has been appended to them, which changes no
    /// byte that they have. One that can be written in place is left alone, since it is live, or has locks of its own.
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
                self.catch_up_for_stat(&file.node, &stat).await;
                file.node.reloading.closed().await;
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
                    self.reload(file).await?;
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
                state.break_off();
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

    /// Call this with the node's `shifting`.
    async fn reload(self: &Arc<Self>, file: &OpenFile) -> Result<Option<Obstacle>> {
        let node = &file.node;
        node.reloading.closed().await;
        let is_continued = {
            let _turn = node.shared.turn.lock().await;
            let asked_at = self.tick();
            let stat = file.grip.tenant.files.lstat(&file.grip.path).await;
            let state = &mut *node.state.lock();
            match stat {
                Ok(stat) if !state.is_version_of(&stat) => {
                    state.is_secured = false;
                    state.is_continued_by(&stat)
                }
                Ok(stat) => {
                    state.learn(&stat, asked_at);
                    return Ok(None);
                }
                Err(error) if error.kind == ErrorKind::NotFound => {
                    state.asked_at = self.tick();
                    state.note_gone();
                    return Ok(None);
                }
                Err(error) => return Err(error.into()),
            }
        };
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
        self.collect_other_nodes(node).await;
        if is_continued && self.grow_for_lock(node).await? {
            return Ok(None);
        }
        let needs_kernels_lock = node.state.lock().needs_kernels_lock_to_move();
        let held = if needs_kernels_lock { self.door.hold(node, self.timeout).await.ok() } else { None };
        match self.move_on(file, held, Occasion::Lock, false).await {
            Ok(Moved::HeldBack(owners)) => return Ok(Some(Obstacle { node: node.clone(), owners })),
            Ok(Moved::Done(shedding)) => drop(shedding),
            Err(FuseError::STALE) if has_gone(file).await => node.state.lock().note_gone(),
            Err(fault) => return Err(fault),
        }
        node.reloading.closed().await;
        node.state.lock().check_no_loss().map(|()| None)
    }

    /// A node that has only missed appends keeps its pages. Returns false if it must move on in the usual way.
    async fn grow_for_lock(&self, node: &Node) -> Result<bool> {
        let Some(reader) =
            Some(node.state.lock()).filter(|it| it.leasing_writer().is_none()).and_then(|it| it.reader())
        else {
            return Ok(false);
        };
        let Ok(newest) = self.pin(&reader).await else { return Ok(false) };
        let version = newest.stat.file_version();
        if !node.owners_disturbed_by(&newest).await?.is_empty() || self.grow_to(node, newest, true).await.is_none() {
            return Ok(false);
        }
        let has_grown = Some(node.state.lock()).is_some_and(|it| it.version == version && !it.is_diverged);
        if has_grown {
            self.make_current(node);
        }
        Ok(has_grown)
    }

    /// Commits the writes and stores that the file has had through its other nodes.
    async fn collect_other_nodes(self: &Arc<Self>, node: &Node) {
        for other in self.versions_of(node).into_iter().filter(|other| other.number != node.number) {
            let (is_due, may_have_stores) = {
                let state = other.state.lock();
                (state.is_secured || state.is_dirty(), state.may_have_stores())
            };
            if is_due && may_have_stores {
                _ = tokio::time::timeout(DOOR_TIME_MAX, self.door.visit(&other, Errand::Collect)).await;
            }
            if is_due && self.await_seal(&other, None, DOOR_TIME_MAX).await {
                _ = self.commit(&other).await;
            }
        }
    }
}

async fn has_gone(file: &OpenFile) -> bool {
    file.grip.tenant.files.lstat(&file.grip.path).await.is_err_and(|error| error.kind == ErrorKind::NotFound)
}
