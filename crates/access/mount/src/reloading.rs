//! A lock reloads the nodes that it covers, as on NFS, because whoever takes one means to see what its last holder wrote.
//! It may not while a reader [holds](crate::holding) the version.

use std::sync::Arc;

use bytes::Bytes;
use pactfs_types::ErrorKind;

use crate::door::Errand;
use crate::fault::{FuseError, Result};
use crate::following::first_write;
use crate::nodes::Node;
use crate::open_file::OpenFile;
use crate::opener::Stance;
use crate::tree::{Tree, describe};

const RELOADS_MAX: usize = 32;

enum Reload {
    Done,
    /// A program of this mount has written meanwhile, without the lock.
    Overtaken,
    /// A reader holds the version.
    HeldBack,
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

    /// For a lock that has just been taken. Gives the node whose version a reader holds, if there is one in the way.
    pub async fn catch_up(self: &Arc<Self>, file: &OpenFile, process: Option<u32>) -> Result<Option<Arc<Node>>> {
        if self.is_transaction || file.node.state.lock().is_private {
            return Ok(None);
        }
        let locker = file.handle;
        'covered: for file in self.enlist_lockers(file, process) {
            let _shifting = file.node.shifting.lock().await;
            for _ in 0..RELOADS_MAX {
                match self.reload(&file, file.handle == locker).await? {
                    Reload::HeldBack => return Ok(Some(file.node.clone())),
                    // To one who only appends, another's write without the lock is as if it came a moment later.
                    Reload::Overtaken if !file.appends || file.access.read => {}
                    Reload::Overtaken | Reload::Done => continue 'covered,
                }
            }
            return Err(FuseError::STALE);
        }
        Ok(None)
    }

    /// A new reader must find no page of a version that is being left, and is covered by its process's `fcntl` locks.
    pub async fn catch_up_at_open(self: &Arc<Self>, file: &OpenFile) -> Result<()> {
        if !file.access.read {
            return Ok(());
        }
        file.node.reloading.closed().await;
        let locker = file.process.filter(|&process| file.node.shared.locks.table.lock().has_fcntl_lock(process));
        if locker.is_some() && self.catch_up(file, locker).await?.is_some() {
            return Err(FuseError::STALE);
        }
        Ok(())
    }

    /// Lookups give the node of the file that `has_asked` for the lock.
    async fn reload(self: &Arc<Self>, file: &OpenFile, has_asked: bool) -> Result<Reload> {
        let node = &file.node;
        {
            let _turn = node.shared.turn.lock().await;
            match file.grip.tenant.files.lstat(&file.grip.path).await {
                Ok(stat) if !node.state.lock().is_version_of(&stat) => {}
                Ok(_) => return Ok(Reload::Done),
                Err(error) if error.kind == ErrorKind::NotFound => return Ok(Reload::Done),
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
        }
        self.relieve_siblings(node, |_| true).await;
        let (errand, _reloading) = {
            let _turn = node.shared.turn.lock().await;
            let (reader, end) = {
                let state = node.state.lock();
                (state.reader(), state.stat.size)
            };
            let newest = match self.pin(reader.as_ref().unwrap_or(&file.grip)).await {
                Err(FuseError::STALE) => return Ok(Reload::Done),
                pinned => pinned?,
            };
            let rest = if reader.is_some() { first_write(&newest, end).await? } else { Bytes::new() };
            let mut state = node.state.lock();
            if (state.has_layers() && !is_lost) || state.stat.size != end {
                return Ok(Reload::Overtaken);
            }
            let drops_pages = reader.is_none() || !state.is_continued_by(&newest.stat);
            if drops_pages && end > 0 && state.version_holder().is_some() {
                return Ok(Reload::HeldBack);
            }
            let (reloading, size) = (node.reloading.subscribe(), newest.stat.size);
            if is_lost {
                (state.loss, state.doubt, state.setback, state.sealed, state.open) = Default::default();
            }
            state.move_to(newest);
            (state.is_secured, state.changed_at) = (false, self.tick());
            state.is_retired = true;
            (Errand::Move { end, rest, size, drops_pages }, reloading)
        };
        let moved = self.door.visit(node.number, errand).await;
        // An append has come first, and the door's write has been refused.
        if node.state.lock().shifting_to.take().is_none() {
            _ = self.door.visit(node.number, Errand::Purge).await;
            return Ok(Reload::Overtaken);
        }
        moved.map_err(|error| {
            tracing::warn!("cannot bring {} up to date for its lock: {error}", describe(node));
            self.lose(node, FuseError::IO);
            FuseError::IO
        })?;
        // Until now it had the old size, so a `stat` by name was not to find it.
        let _turn = node.shared.turn.lock().await;
        if has_asked && !node.state.lock().is_diverged {
            self.make_current(node);
        }
        Ok(Reload::Done)
    }
}
