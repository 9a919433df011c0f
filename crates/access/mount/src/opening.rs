//! Opening and closing files.
//!
//! `open` checks rights once, and gets a [`Grip`] by which the file is reached from then on. A node's first reader also pins
//! its version, in the same request. So whoever changes or removes the file, its readers read on.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Instant;

use fuser::{Errno, FileHandle};
use pactfs_client::Files;
use pactfs_types::op::{Answer, IfExists, Kind, Op, Rights, Step, held_path};
use pactfs_types::open_files::{Guard, OpenAccess};
use pactfs_types::{FsPath, InodeId};

use crate::attributes::NewMode;
use crate::base::Base;
use crate::door::DOOR_TIME_MAX;
use crate::fault::{FuseError, Result};
use crate::moving::Occasion;
use crate::names::Made;
use crate::nodes::{Link, Node};
use crate::open_file::OpenFile;
use crate::opener::{Opener, Opening};
use crate::paths::lock_paths;
use crate::processes::inspect;
use crate::stats::{last_stat, stat_op};
use crate::tenants::{Grip, Tenant};
use crate::threads::Reservation;
use crate::tree::{Tree, answers_of, known_paths};

const WRITTEN_BEHIND_BYTES_MAX: u64 = 256 << 10;

/// Opening.
impl Tree {
    /// `retry` is what [`Threads::end_path`](crate::threads::Threads::end_path) gave.
    pub async fn open(
        self: &Arc<Self>,
        tenant: &Arc<Tenant>,
        node: &Arc<Node>,
        opening: Opening,
        retry: Option<Option<Reservation>>,
    ) -> Result<Arc<OpenFile>> {
        if retry.is_none() && self.belongs_on_another_node(tenant, node, opening).await {
            return Err(FuseError::STALE);
        }
        if opening.access.read {
            if !opening.access.write {
                self.losses.check_may_read(node, opening.process)?;
            }
            drop(node.purging.lock().await);
        }
        let shifting = if opening.access.write { Some(node.shifting.lock().await) } else { None };
        let file = self.open_and_secure(tenant, node, opening, retry).await?;
        drop(shifting);
        if let Err(fault) = self.catch_up_at_open(&file).await {
            return self.abandon(&file, fault).await;
        }
        let base = node.state.lock().base.clone();
        if let Some(base) = base.filter(|_| file.access.read) {
            self.spare_base(&file, &base).await;
        }
        Ok(file)
    }

    /// As `open`, but it never waits for the door.
    pub async fn open_and_secure(
        self: &Arc<Self>,
        tenant: &Arc<Tenant>,
        node: &Arc<Node>,
        opening: Opening,
        retry: Option<Option<Reservation>>,
    ) -> Result<Arc<OpenFile>> {
        if node.state.lock().stat.kind != Kind::File {
            return Err(FuseError(Errno::EACCES));
        }
        // There is no third try. A first one leaves an outdated node to its readers.
        let may_move = opening.access.write && !self.is_transaction && (retry.is_some() || node.takes_new_writers());
        let is_retry = retry.is_some();
        let is_ours = |it: &Reservation| (it.node, it.tenant) == (node.number, tenant.number);
        let file = self.attach(tenant, node, opening, retry.map(|it| it.filter(is_ours)), may_move).await?;
        match self.secure_at_open(&file, may_move).await {
            // If the file has been replaced meanwhile, the writes hear of it.
            Err(FuseError::STALE) if is_retry && (!file.access.read || node.state.lock().base.is_some()) => {}
            Err(fault) => return self.abandon(&file, fault).await,
            Ok(()) => {}
        }
        Ok(file)
    }

    async fn secure_at_open(self: &Arc<Self>, file: &OpenFile, may_move: bool) -> Result<()> {
        let (node, occasion) = (&file.node, Occasion::Open { may_move });
        match file.guard() {
            None => return self.secure_appends_for_reader(file).await,
            Some(Guard::Appending) if self.is_transaction => drop(self.set_guard(file, Guard::Appending).await?),
            Some(_) if self.is_transaction || !file.appends => drop(self.secure(file, occasion).await?),
            // So the kernel has the true end before the first append, as it mostly has for a shell's `>>`.
            Some(_) if node.state.lock().shows_appends() => drop(self.secure(file, occasion).await?),
            // An append needs no lease, but its descriptor is to show all that has committed.
            Some(_) if may_move && node.state.lock().is_retired => drop(self.make_newest(file, occasion, false).await?),
            Some(_) => {}
        }
        node.reloading.closed().await;
        file.note_size_at_open();
        Ok(())
    }

    /// A new reader is shown its node's uncommitted appends, so no other client's may come before them. If one has, it is stale.
    async fn secure_appends_for_reader(self: &Arc<Self>, reader: &OpenFile) -> Result<()> {
        let node = &reader.node;
        // Meanwhile it has seen nothing, so nobody need wait for it, and nothing can mislead it.
        let is_in_doubt = || {
            let state = &mut *node.state.lock();
            let is_unleased = state.is_dirty() && !state.is_secured && !state.has_writes_in_place();
            let is_in_doubt = state.sound_size.is_some() || is_unleased;
            let own = state.files.iter_mut().filter(|it| it.handle == reader.handle);
            own.for_each(|it| (it.is_waiting_to_read, it.is_misled) = (is_in_doubt, false));
            is_in_doubt
        };
        if self.is_transaction || !is_in_doubt() {
            return Ok(());
        }
        let appender = node.state.lock().leasing_writer();
        match appender.and_then(|handle| self.file(handle).ok()) {
            Some(appender) => _ = self.secure(&appender, Occasion::Open { may_move: false }).await,
            None => _ = self.commit(node).await,
        }
        if is_in_doubt() { Err(FuseError::STALE) } else { Ok(()) }
    }

    /// If so the open is told that it is stale, and its next lookup gives it the right one.
    async fn belongs_on_another_node(self: &Arc<Self>, tenant: &Tenant, node: &Node, opening: Opening) -> bool {
        if opening.access.write && self.is_left_to_revoked_users(tenant, node).await {
            let state = &mut *node.state.lock();
            (state.is_retired, state.is_shunned) = (true, true);
            return true;
        }
        if opening.access.write {
            self.revive_log(node).await;
        }
        if !opening.access.write && node.state.lock().is_live_without_lease() {
            // Its writer's open may be about to take the lease.
            _ = tokio::time::timeout(DOOR_TIME_MAX, node.shifting.lock()).await;
        }
        let is_misplaced = match opening.access.write {
            _ if self.is_transaction => false,
            true if node.state.lock().shares_pages() => true,
            true => !node.takes_new_writers() && self.nodes.lock().writers_node(node.inode).is_some(),
            // Its reads would recall the lease, and show others' rewrites.
            false => node.state.lock().is_live_without_lease(),
        };
        is_misplaced || (!opening.appends && !node.takes_new_writers() && self.commit_other_nodes(node).await)
    }

    /// Every store to a node is refused while a revoked user could have made it. So newcomers are better off with another.
    async fn is_left_to_revoked_users(&self, newcomer: &Tenant, node: &Node) -> bool {
        let mut writers = node.state.lock().files.clone();
        writers.retain(|it| it.access.write);
        if !writers.iter().any(Opener::may_store) || writers.iter().any(|it| it.grip.tenant.number == newcomer.number) {
            return false;
        }
        for writer in writers {
            if self.tenants.check_not_revoked(&writer.grip.tenant).await.is_ok() {
                return false;
            }
        }
        true
    }

    /// What this mount has appended through another node is not in this one until it has committed. Returns whether any has.
    async fn commit_other_nodes(self: &Arc<Self>, node: &Node) -> bool {
        let mut has_committed = false;
        for other in self.versions_of(node).iter().filter(|other| other.number != node.number) {
            let is_due = other.state.lock().is_dirty();
            has_committed |= is_due && !node.state.lock().is_secured && self.flush(other, None).await.is_ok();
        }
        has_committed
    }

    /// If it `may_move` the node on, it is attached even to an outdated one.
    pub async fn attach(
        &self,
        tenant: &Arc<Tenant>,
        node: &Arc<Node>,
        opening: Opening,
        retry: Option<Option<Reservation>>,
        may_move: bool,
    ) -> Result<Arc<OpenFile>> {
        let access = opening.access;
        loop {
            let pins = access.read && node.state.lock().reader().is_none();
            let _turn = if pins { Some(node.shared.turn.lock().await) } else { None };
            let opened = self.open_version(tenant, node, opening, pins, retry.as_ref()).await;
            let may_share = !access.write && opening.may_pass_through && self.may_share(node);
            let mut state = node.state.lock();
            let (grip, pinned) = match opened {
                Err(FuseError::STALE) if !access.read => {
                    (state.reopen_removed_log(tenant).ok_or(FuseError::STALE)?, None)
                }
                opened => opened.map(|(grip, found)| (grip, pins.then(|| Arc::new(found))))?,
            };
            let version = |base: &Option<Arc<Base>>| base.as_ref().map(|base| base.stat.file_version());
            if pins && version(&state.base) == version(&pinned) {
                // The same bytes, by a handle that may read them.
                state.base = pinned;
            } else if pinned.as_ref().is_some_and(|pinned| state.is_version_of(&pinned.stat)) {
                (state.base, state.spill) = (pinned, None);
            } else if pins && state.reader().is_none() {
                state.is_retired |= may_move || !state.has_layers();
                if !may_move {
                    return Err(FuseError::STALE);
                }
                // The move gives it a base.
                (state.base, state.is_secured) = (None, false);
            } else if access.read && state.reader().is_none() {
                // Its last reader has just left.
                continue;
            }
            if access.read && !may_move && retry.is_none() && (state.sound_size.is_some() || state.base.is_none()) {
                return Err(FuseError::STALE);
            }
            if state.files.is_empty() {
                self.choose_pages(node, &mut state, may_share);
            } else if state.shares_pages() && (access.write || !opening.may_pass_through) {
                return Err(FuseError::STALE);
            }
            let file = OpenFile::new(self.opener(grip, opening, false), node.clone(), state.resizings);
            state.files.push(file.opener.clone());
            state.looked_up = Instant::now();
            if access.write {
                state.promised_until = state.looked_up;
            }
            drop(state);
            self.register(&file);
            return Ok(file);
        }
    }

    /// The lookup found the node's version, so the call may have that even if it has been replaced since.
    /// The base is good only if this `pins`.
    async fn open_version(
        &self,
        tenant: &Arc<Tenant>,
        node: &Node,
        opening: Opening,
        pins: bool,
        retry: Option<&Option<Reservation>>,
    ) -> Result<(Grip, Base)> {
        let access = opening.access;
        if !access.write
            && retry.is_none()
            && let Some(opened) = self.open_from_memory(tenant, node).await?
        {
            return Ok(opened);
        }
        let asked_at = self.tick();
        let newest = if pins && !self.is_transaction {
            self.open_newest_pinned(tenant, node, access).await
        } else {
            let step = |path: &FsPath| [self.open_step(path, access), vec![stat_op(path)]].concat();
            self.run_on(&tenant.files, tenant, node, step).await.and_then(|(_, answered)| {
                let answers = answers_of(answered)?;
                let grip = self.grip_from(tenant, node.inode, &answers)?;
                Ok((grip.clone(), self.unpinned_base(&grip, last_stat(answers)?)))
            })
        };
        let own = {
            let state = &mut *node.state.lock();
            match &newest {
                Ok((_, found)) => {
                    state.learn(&found.stat, asked_at);
                    if !pins || state.is_version_of(&found.stat) {
                        return newest;
                    }
                }
                Err(FuseError::STALE) => {}
                Err(_) => return newest,
            }
            state.base.clone().filter(|base| base.tenant.number == tenant.number)
        };
        match (retry.and_then(Option::as_ref), own) {
            _ if self.is_transaction => newest,
            (Some(Reservation { files, path, .. }), _) if pins => {
                self.open_pinned(files, tenant, node, path, access).await
            }
            (Some(Reservation { files, path, .. }), _) => {
                let step = [self.open_step(path, access), vec![stat_op(path)]].concat();
                let answers = files.run(step).await.map_err(FuseError::of_known_file)?;
                let grip = self.grip_from(tenant, node.inode, &answers)?;
                Ok((grip.clone(), self.unpinned_base(&grip, last_stat(answers)?)))
            }
            // Only our memory may have that version by now, and its tenant has been let read it.
            (None, Some(own)) if own.whole.is_some() && !own.is_pinned() && !access.write => {
                Ok((Grip { tenant: tenant.clone(), path: own.path.clone() }, own.by_handle(own.path.clone())))
            }
            (None, Some(own)) => {
                let answers = own.run(self.open_step(&own.path, access)).await.map_err(FuseError::of_known_file)?;
                let grip = self.grip_from(tenant, node.inode, &answers)?;
                Ok((grip.clone(), own.by_handle(grip.path)))
            }
            (None, None) => newest,
        }
    }

    /// By a handle that the tenant has of the node, or else by its names.
    async fn open_newest_pinned(&self, tenant: &Arc<Tenant>, node: &Node, access: OpenAccess) -> Result<(Grip, Base)> {
        let is_tenants = |file: &&Opener| file.grip.tenant.number == tenant.number;
        let handle = node.state.lock().files.iter().find(is_tenants).map(|file| file.grip.path.clone());
        if let Some(handle) = handle {
            return self.open_pinned(&tenant.files, tenant, node, &handle, access).await;
        }
        let _paths = lock_paths(&[node], &[]).await;
        for path in known_paths(node) {
            match self.open_pinned(&tenant.files, tenant, node, &path, access).await {
                Err(FuseError::STALE) => {}
                opened => return opened,
            }
        }
        Err(FuseError::STALE)
    }

    async fn open_pinned(
        &self,
        files: &Files,
        tenant: &Arc<Tenant>,
        node: &Node,
        path: &FsPath,
        access: OpenAccess,
    ) -> Result<(Grip, Base)> {
        let pinned = files.open_pinned(path, node.inode, access, &self.changed_files).await;
        let base = Base::pinned(tenant, pinned.map_err(FuseError::of_known_file)?);
        Ok((Grip { tenant: tenant.clone(), path: base.path.clone() }, base))
    }

    fn open_step(&self, path: &FsPath, access: OpenAccess) -> Step {
        let rights = Rights { read: access.read, write: access.write, ..Rights::default() };
        vec![Op::CheckRights { path: path.clone(), rights }, self.open_op(path, access, false)]
    }

    fn open_op(&self, path: &FsPath, access: OpenAccess, leases: bool) -> Op {
        let path = path.clone();
        if self.is_transaction { Op::Hold { path } } else { Op::Open { path, access, leases } }
    }

    fn grip_from(&self, tenant: &Arc<Tenant>, inode: InodeId, answers: &[Answer]) -> Result<Grip> {
        let handle = answers.iter().find_map(|it| if let Answer::Path(path) = it { Some(path.clone()) } else { None });
        let path = if self.is_transaction { held_path(inode) } else { handle.ok_or(FuseError::IO)? };
        Ok(Grip { tenant: tenant.clone(), path })
    }

    /// For an open file that is about to lose its last name, with its turn. It can then still be opened through `/proc`.
    pub async fn pin_for_good(&self, node: &Node) -> Result<()> {
        let grip = {
            let state = node.state.lock();
            state.reader().or_else(|| state.files.first().map(|file| file.grip.clone()))
        };
        let Some(grip) = grip else { return Ok(()) };
        match self.pin(&grip).await {
            Ok(base) => {
                let state = &mut *node.state.lock();
                if state.is_version_of(&base.stat) {
                    (state.base, state.spill) = (Some(Arc::new(base)), None);
                }
                Ok(())
            }
            Err(FuseError::STALE | FuseError(Errno::EACCES)) => Ok(()),
            Err(fault) => Err(fault),
        }
    }

    /// Fails as existing if the name is taken. `maker` is the tenant, within its caller's fence.
    pub async fn create(
        &self,
        tenant: &Arc<Tenant>,
        maker: &Tenant,
        link: &Link,
        mode: NewMode,
        opening: Opening,
    ) -> Result<Arc<OpenFile>> {
        let (access, guard) = (opening.access, opening.guard());
        let create = |path| Op::Create { path, if_exists: IfExists::Refuse, mode: Some(mode.mode) };
        let open = |path: &FsPath| -> Step {
            let guard = (self.is_transaction && access.write).then(|| Op::Guard { path: path.clone(), guard });
            [self.open_op(path, access, access.write && !opening.appends)].into_iter().chain(guard).collect()
        };
        let Made { node, stat, answers } = self.make(maker, link, (Kind::File, mode), create, open).await?;
        let grip = answers.and_then(|answers| self.grip_from(tenant, node.inode, &answers).ok());
        let has_gone = grip.is_none();
        if self.is_transaction {
            self.written.note_made(node.inode);
        }
        let grip = grip.unwrap_or_else(|| Grip { tenant: tenant.clone(), path: held_path(node.inode) });
        let file = OpenFile::new(self.opener(grip, opening, true), node.clone(), 0);
        // Nothing is read from an empty base, so that needs no pin.
        let base = match stat.size {
            _ if !access.read => Ok(None),
            0 => Ok(Some(self.unpinned_base(&file.grip, stat))),
            _ => self.pin(&file.grip).await.map(Some),
        };
        {
            let state = &mut *node.state.lock();
            state.files.push(file.opener.clone());
            if let Ok(Some(base)) = base.map(|base| base.filter(|base| state.is_version_of(&base.stat))) {
                state.base.get_or_insert(Arc::new(base));
            }
            if has_gone {
                state.diverge();
                state.loss = Some(FuseError::STALE);
            }
        }
        self.register(&file);
        if !has_gone {
            self.note_new_files_lease(&file);
        }
        Ok(file)
    }

    fn opener(&self, grip: Grip, Opening { access, appends, process, .. }: Opening, is_maker: bool) -> Opener {
        let handle = FileHandle(self.tick());
        Opener {
            handle,
            grip,
            access,
            appends,
            is_maker,
            process,
            heirs: Vec::new(),
            takes_locks: false,
            is_misled: false,
            loss: None,
            is_alerted: false,
            is_waiting_to_read: false,
            missed_end: None,
            has_missed_a_change: false,
        }
    }

    fn register(&self, file: &Arc<OpenFile>) {
        if file.appends && !self.is_transaction {
            self.door.introduce();
        }
        self.open_files.lock().insert(file.handle, file.clone());
        if self.active.lock().insert(file.node.number, file.node.clone()).is_none() {
            self.nodes.lock().keep(file.node.number);
        }
        // Its watch may have fired before the node had the pin. One that has no pin gets it if it stays open.
        if file.node.state.lock().base.as_ref().is_some_and(|base| base.is_pinned()) {
            self.look_again_if_due(&file.node);
        }
    }

    pub fn file(&self, handle: FileHandle) -> Result<Arc<OpenFile>> {
        self.open_files.lock().get(&handle).cloned().ok_or(FuseError(Errno::EBADF))
    }
}

/// Closing.
impl Tree {
    /// The kernel does not wait for us to release a handle. So call this in the order of its requests, and then `release`.
    pub fn detach(&self, handle: FileHandle) -> Result<Arc<OpenFile>> {
        let file = self.open_files.lock().remove(&handle).ok_or(FuseError(Errno::EBADF))?;
        let mut state = file.node.state.lock();
        let is_reading = |it: &Opener| it.handle == handle && !it.access.write && !it.is_waiting_to_read;
        if !self.is_transaction && state.files.iter().any(is_reading) {
            state.shown_through = state.layers().last().map_or(0, |layer| layer.number);
        }
        state.files.retain(|other| other.handle != handle);
        if file.access.write && !state.has_writers() {
            state.seal();
            state.note_idle();
        }
        drop(state);
        self.closed.notify_waiters();
        Ok(file)
    }

    /// A transaction's small new files are left to the upkeep, so that many share a request. Its commands settle them first,
    /// and it does not commit if one is lost.
    pub fn is_written_behind(&self, file: &OpenFile) -> bool {
        self.writes_behind.load(Ordering::Relaxed)
            && file.is_maker
            && file.node.state.lock().stat.size <= WRITTEN_BEHIND_BYTES_MAX
    }

    /// For a `close`. A shell's `>` empties a file, copies the descriptor and closes the first, all before anything is written.
    /// The truncation then waits for the writes, for as long as the opener has a descriptor.
    pub async fn awaits_first_write(&self, file: &OpenFile) -> bool {
        let is_only_emptied = file.node.state.lock().is_only_emptied();
        let writers_of = |node: &Arc<Node>| node.state.lock().files.iter().filter(|it| it.access.write).count();
        let Some(opener) = file.process.filter(|_| is_only_emptied && !self.is_transaction) else { return false };
        let shown = self.door.kernel_file(file.node.inode);
        self.versions_of(&file.node).iter().map(writers_of).sum::<usize>() == 1
            && inspect(move || shown.descriptors_in(opener).iter().any(|it| it.access().1)).await == Some(true)
    }

    /// Undoes an open that the kernel has yet to hear of, and fails with `fault`.
    pub async fn abandon<T>(self: &Arc<Self>, file: &OpenFile, fault: FuseError) -> Result<T> {
        self.detach(file.handle)?;
        self.release(file).await;
        Err(fault)
    }

    /// Pages of a mapping are written after the last close, so there may be layers to commit even now.
    pub async fn release(self: &Arc<Self>, file: &OpenFile) {
        let node = &file.node;
        if file.access.write {
            if file.has_failed_to_close() && node.state.lock().has_writers() {
                self.withdraw_closed(file);
            }
            let is_given_up = {
                let state = node.state.lock();
                let is_told = state.is_told || file.has_failed_to_close();
                state.setback.filter(|_| state.is_dirty() && is_told && !state.has_writers())
            };
            match is_given_up {
                // Its program has heard that they failed, and may have done something else about it.
                Some((_, fault)) => {
                    self.lose(node, fault);
                    node.given_up.notify_waiters();
                    drop(node.shared.turn.lock().await);
                }
                None if self.is_written_behind(file) => {}
                None if node.state.lock().is_dirty() => _ = self.commit(node).await,
                None => {}
            }
            self.lease_news.notify_one();
            self.look_again_if_due(node);
        }
        self.tidy(node);
    }

    /// Lets go of what a node no longer needs.
    pub fn tidy(&self, node: &Node) {
        let mut active = self.active.lock();
        let mut state = node.state.lock();
        if state.reader().is_none() && (state.files.is_empty() || !state.is_private) {
            (state.base, state.spill) = (None, None);
        }
        if state.files.is_empty() && !state.is_dirty() {
            if state.has_layers() {
                state.diverge();
            }
            (state.sealed, state.open, state.shared_pages) = Default::default();
            drop(state);
            if active.remove(&node.number).is_some() {
                self.give_back(node);
            }
        }
    }
}
