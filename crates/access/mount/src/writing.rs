//! Taking edits into layers, within one bound on memory for all files.
//!
//! The kernel splits a write at pages, and sends an `FSYNC` only between two. So appends are sealed only then, or when
//! [something else](crate::appends) shows that their call has returned. Otherwise another mount's could land in the middle of one.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use bytes::Bytes;
use fuser::Errno;
use pactfs_client::LockHolder;
use pactfs_types::op::{AttributeChange, FILE_BYTES_MAX};

use crate::attributes::now_ns;
use crate::door::{DOOR_TIME_MAX, Errand};
use crate::fault::{FuseError, Result};
use crate::layer::{LAYER_BYTES_MAX, Layer};
use crate::live::Secured;
use crate::moving::Occasion;
use crate::nodes::Node;
use crate::open_file::OpenFile;
use crate::opener::Opener;
use crate::processes::writes_made_by;
use crate::state::State;
use crate::tree::{Tree, describe};

/// The bound for all layers together. Each that is being sent takes as much again.
const BUFFERS_BYTES_MAX: usize = 256 << 20;
/// From here on the mount makes room.
const PRESSED_BYTES: usize = BUFFERS_BYTES_MAX / 4 * 3;
/// The bound for one file. Its writers wait while it has more.
const SEALED_MAX: usize = 2;
const SEAL_LOOK_GAP: Duration = Duration::from_millis(1);
/// Between tries to park layers on a disk that has had no room.
const PARKING_GAP: Duration = Duration::from_secs(1);
const ROOM_LOOK_GAP: Duration = Duration::from_millis(2);

pub enum Edit {
    /// By a system call. It `appends` if its descriptor has `O_APPEND`.
    Write {
        offset: u64,
        data: Bytes,
        appends: bool,
        thread: u32,
    },
    /// Pages that were stored to through a mapping.
    WriteBack {
        offset: u64,
        data: Bytes,
    },
    Truncate(u64),
    Extend(u64),
    Punch(Range<u64>),
}

/// Who makes an edit, and the session of the lock under which they work.
#[derive(Clone, Copy)]
struct Author<'a> {
    file: &'a Opener,
    fence: Option<&'a LockHolder>,
}

impl Tree {
    /// Edits are taken in the order in which these futures are first polled.
    pub async fn edit(self: &Arc<Self>, file: &OpenFile, edit: Edit) -> Result<()> {
        let written = if let Edit::Write { offset, data, .. } = &edit { Some((*offset, data.clone())) } else { None };
        let (appends, mut secured) = (matches!(edit, Edit::Write { appends: true, .. }), Secured::default());
        let (had_misled_readers, old_size) = {
            let state = file.node.state.lock();
            (state.has_misled_readers(), state.stat.size)
        };
        let mut edited = self.edit_in_order(file, edit, &mut secured).await;
        let has_moved = std::mem::take(&mut secured).shedding.is_some();
        // So that its program reads back the new version, and nobody reads an append where the kernel has wrongly put it.
        if (has_moved || appends) && file.node.state.lock().has_outdated_pages_to_show() {
            Box::pin(self.purge_for_write(&file.node)).await;
        }
        if let (Ok(()), Some((offset, data))) = (edited, &written) {
            edited = self.commit_if_last_frame(file, *offset, data).await;
            let grown_bytes = (offset + data.len() as u64).saturating_sub(old_size);
            if edited.is_ok() && grown_bytes > 0 {
                edited = self.commit_if_over_quota(file, grown_bytes).await;
            }
        }
        if written.is_some()
            && (edited.is_err() || (!had_misled_readers && file.node.state.lock().has_misled_readers()))
        {
            self.purge(&file.node).await;
        }
        edited
    }

    /// The kernel copies a write into its pages before it asks us, and leaves it there if we refuse. If the write has the lock
    /// of its last page, nobody reads that page, and the door ends only after our answer.
    pub async fn purge(self: &Arc<Self>, node: &Arc<Node>) {
        let has_readers = {
            let state = &mut *node.state.lock();
            state.has_refused_bytes = true;
            state.reader().is_some()
        };
        let (tree, node) = (self.clone(), node.clone());
        let purging = tokio::spawn(async move {
            let _purging = node.purging.lock().await;
            if std::mem::take(&mut node.state.lock().has_refused_bytes) {
                let has_failed = tree.door.visit(&node, Errand::Purge).await.is_err();
                node.state.lock().is_retired |= has_failed;
            }
        });
        if has_readers {
            _ = tokio::time::timeout(DOOR_TIME_MAX, purging).await;
        }
    }

    async fn edit_in_order(self: &Arc<Self>, file: &OpenFile, edit: Edit, secured: &mut Secured) -> Result<()> {
        let node = &file.node;
        let moves =
            Some(node.state.lock()).filter(|it| !it.pages.may_be_outdated(&edit.overwritten())).map(|it| it.moves);
        let kernels_ends = node.state.lock().kernels_ends();
        let _order = node.order.lock().await;
        if let Edit::WriteBack { .. } = edit {
            // Its program has gone on, so it is taken come what may. Its commit finds out if the node is out of date.
            self.note_edited(node);
            _ = self.wait_for_room(node).await;
            let allowed = self.check_other_storers(file).await;
            let fence = self.fence_of_opener(file).await;
            let taken = allowed.and_then(|()| self.take(file, edit, fence, moves));
            return taken.inspect_err(|&fault| self.lose(node, fault));
        }
        self.check_may_edit(file, edit.overwritten()).await?;
        let fence = match &edit {
            Edit::Write { offset, data, appends: true, thread } => {
                self.admit_append(node, *thread, *offset..offset + data.len() as u64).await?;
                self.fence_of_writer(file, *thread).await
            }
            Edit::Write { thread, .. } => {
                let fence = self.fence_of_writer(file, *thread).await;
                if let Some(fence) = fence.as_ref().filter(|_| node.state.lock().open.is_none())
                    && fence.has_expired().await
                {
                    tracing::warn!("{} may not be written by a program that has lost its lock", describe(node));
                    return Err(FuseError::IO);
                }
                self.wait_for_room(node).await.map(|()| fence)?
            }
            _ => {
                self.wait_for_room(node).await?;
                self.fence_of_opener(file).await
            }
        };
        let thread = if let Edit::Write { thread, .. } = edit { Some(thread) } else { None };
        let needs_no_lease = || {
            let state = node.state.lock();
            let meets_growth = state.shifting_to.is_some() && matches!(edit, Edit::Write { appends: true, .. });
            state.loss.is_some() || edit.appends_to(&state) || edit.appends_to_earlier_version(&state) || meets_growth
        };
        let is_append = matches!(edit, Edit::Write { appends: true, .. });
        let has_begun = |state: &State| state.open.is_some() || state.is_secured || state.is_private;
        // An append that others are shown takes the lease too, or it could land elsewhere.
        let is_shown = || {
            let state = node.state.lock();
            is_append && !self.is_transaction && state.leasing_writer().is_some() && state.open.is_none()
        };
        let mut _succession = None;
        if !is_shown() && needs_no_lease() {
            _succession = self.succeed_other_nodes(node, thread, has_begun).await?;
        }
        // A reader may have come meanwhile.
        if is_shown() {
            _succession = None;
            match self.secure(file, Occasion::Append).await {
                Err(FuseError::STALE) => {}
                result => *secured = result?,
            }
            if needs_no_lease() {
                _succession = self.succeed_other_nodes(node, thread, has_begun).await?;
            }
        }
        if !needs_no_lease() {
            _succession = None;
            *secured = self.secure(file, Occasion::Edit).await?;
            if thread.is_some() && !is_append {
                self.check_overwrites_nothing_unseen(file, edit.overwritten(), kernels_ends).await?;
            }
        }
        self.take(file, edit, fence, moves)
    }

    /// Call this before any edit that a system call asks for.
    pub async fn check_may_edit(self: &Arc<Self>, file: &OpenFile, overwritten: Range<u64>) -> Result<()> {
        file.check_may_write()?;
        self.note_edited(&file.node);
        if let Some(name) = file.opened_as.as_ref().filter(|_| overwritten.contains(&0)) {
            self.commit_checkpoint(name).await?;
        }
        // Its commit would be refused, and that could cost the others their writes.
        let is_anothers = |it: &Opener| it.access.write && it.grip.tenant.number != file.grip.tenant.number;
        if file.node.state.lock().files.iter().any(is_anothers) {
            self.tenants.refuse_if_revoked(&file.grip.tenant).await?;
        }
        Ok(())
    }

    fn note_edited(&self, node: &Node) {
        if self.is_transaction {
            self.written.note_edited(node.inode, Some(now_ns()));
        }
    }

    /// As `wait_for_room`, but it tears no append. It also seals a full layer between two.
    async fn admit_append(self: &Arc<Self>, node: &Arc<Node>, thread: u32, range: Range<u64>) -> Result<()> {
        let watch = || {
            let number = writes_made_by(thread);
            let state = &mut *node.state.lock();
            state.watch_call(thread, number, range.clone()) || state.is_call_too_long()
        };
        let is_watching = node.state.lock().is_watching_calls();
        let may_part = is_watching.then(watch);
        let is_full = || node.state.lock().open.as_ref().is_some_and(Layer::is_full);
        if may_part == Some(true) {
            node.state.lock().call = None;
            if is_full() {
                node.state.lock().seal();
                self.drain_soon(node, false);
            }
        } else if node.state.lock().call.is_some_and(|call| call.is_excused) {
            return Ok(());
        }
        let Err(fault) = self.wait_for_room(node).await else { return Ok(()) };
        if may_part.unwrap_or_else(watch) {
            // So that the next request is known to be a first, too.
            node.state.lock().seal();
            return Err(fault);
        }
        node.state.lock().call.as_mut().map(|call| call.is_excused = true).ok_or(fault)
    }

    /// The kernel writes a page back through any descriptor that maps it, whoever has stored to it.
    async fn check_other_storers(&self, file: &OpenFile) -> Result<()> {
        let may_store =
            |it: &&Opener| it.access.read && it.access.write && it.grip.tenant.number != file.grip.tenant.number;
        let others =
            Vec::from_iter(file.node.state.lock().files.iter().filter(may_store).map(|it| it.grip.tenant.clone()));
        for tenant in others {
            self.tenants.check_not_revoked(&tenant).await?;
        }
        Ok(())
    }

    /// For a caller that may hold a lock which the door needs. Returns false if the open layer is still open after `time`.
    pub async fn await_seal(self: &Arc<Self>, node: &Arc<Node>, thread: Option<u32>, time: Duration) -> bool {
        let open_layer = || node.state.lock().open.as_ref().map(|layer| layer.number);
        let Some(open) = open_layer() else { return true };
        let (tree, sealed, began) = (self.clone(), node.clone(), Instant::now());
        tokio::spawn(async move { tree.seal_between_writes(&sealed, thread).await });
        while open_layer() == Some(open) && began.elapsed() < time {
            tokio::time::sleep(SEAL_LOOK_GAP).await;
        }
        open_layer() != Some(open)
    }

    /// `moves` is the node's count of them when the edit came, unless its pages may have been of an earlier version by then.
    fn take(
        self: &Arc<Self>,
        file: &OpenFile,
        mut edit: Edit,
        fence: Option<LockHolder>,
        moves: Option<u64>,
    ) -> Result<()> {
        let mut guard = file.node.state.lock();
        let state = &mut *guard;
        state.is_told |= state.loss.is_some() && !matches!(edit, Edit::WriteBack { .. });
        state.check_no_loss()?;
        self.check_not_ended()?;
        if self.is_ending.load(Ordering::SeqCst) && edit.appends_to(state) && !state.may_be_within_append() {
            return Err(FuseError(Errno::ENOTCONN));
        }
        let is_displaced = edit.appends_to_earlier_version(state) && state.shifting_to.is_none();
        let is_in_place = match edit {
            Edit::Write { offset, appends: true, .. } if state.shifting_to.is_some() => {
                state.make_way_for_append(offset)
            }
            _ if state.shifting_to.is_some() => false,
            Edit::WriteBack { .. } => moves == Some(state.moves),
            _ => !is_displaced || state.is_shedding,
        };
        if !is_in_place {
            return Err(FuseError::STALE);
        }
        state.told_size = state.told_size.and_then(|told| edit.kernels_size_after(told));
        if let Edit::Write { offset, data, .. } = &mut edit
            && is_displaced
        {
            // The kernel keeps no page that it has only partly written, unless it had that already.
            if state.pages.are_read || state.pages.fresh.is_some() || data.len() >= rustix::param::page_size() {
                state.pages.note_outdated_from(state.stat.size.min(*offset));
            }
            (*offset, state.displaced_appends) = (state.stat.size, state.displaced_appends + 1);
        }
        let appends = edit.appends_to(state);
        let sealed = state.sealed.len();
        let by = Author { file, fence: fence.as_ref().filter(|_| !state.is_log) };
        match edit {
            Edit::Write { offset, data, .. } if offset > FILE_BYTES_MAX - data.len() as u64 => {
                return Err(FuseError(Errno::EFBIG));
            }
            Edit::Write { offset, data, thread, .. } => {
                // It has the file's lock, which a truncation keeps until it has been applied.
                // A move's does not.
                (state.last_writer, state.cut_at) = (thread, state.cut_at.filter(|&at| at == state.moved_at));
                self.write(by, state, offset, data, appends);
            }
            Edit::WriteBack { offset, mut data } => {
                data.truncate(usize::try_from(state.stat.size.saturating_sub(offset)).unwrap_or(usize::MAX));
                self.write(by, state, offset, data, false);
            }
            Edit::Truncate(size) => {
                state.files.iter_mut().for_each(|it| (it.missed_end, it.has_missed_a_change) = (None, false));
                state.cut_at = (size < state.stat.size).then(|| self.tick()).or(state.cut_at);
                self.change_layer(by, state, false, |layer| layer.truncate(size));
            }
            // A layer must make a new version, since its node will take itself for that.
            Edit::Punch(range) if range.start >= state.stat.size => {}
            Edit::Extend(size) if size <= state.stat.size => {}
            Edit::Extend(size) => self.change_layer(by, state, false, |layer| layer.extend(size)),
            Edit::Punch(range) => self.change_layer(by, state, false, |layer| layer.punch(range)),
        }
        let is_due = state.sealed.len() > sealed || state.open.as_ref().is_some_and(Layer::is_full);
        drop(guard);
        if is_due {
            self.drain_soon(&file.node, false);
        }
        Ok(())
    }

    fn write(&self, by: Author<'_>, state: &mut State, mut offset: u64, mut data: Bytes, appends: bool) {
        while !data.is_empty() {
            self.change_layer(by, state, appends, |layer| {
                let room = if appends { usize::MAX } else { LAYER_BYTES_MAX.saturating_sub(layer.written_bytes) };
                let part = data.split_to(data.len().min(room.max(1)));
                let end = offset + part.len() as u64;
                layer.write(std::mem::replace(&mut offset, end), part);
            });
        }
    }

    fn change_layer(&self, by: Author<'_>, state: &mut State, appends: bool, change: impl FnOnce(&mut Layer)) {
        // Each user's writes commit with that user's rights.
        if state.open.as_ref().is_some_and(|layer| layer.author.tenant.number != by.file.grip.tenant.number) {
            state.seal();
        }
        let (size, time_ns) = (state.stat.size, now_ns());
        let layer =
            state.open.get_or_insert_with(|| Layer::new(self.tick(), by.file.grip.clone(), size, &self.buffers));
        if layer.fence.is_none() {
            layer.fence = by.fence.cloned();
        }
        change(layer);
        if appends {
            layer.note_append(by.file.handle, size..layer.size);
        }
        layer.only_appends &= appends;
        (layer.ends_in_append, layer.has_chosen_time) = (appends, false);
        layer.times = AttributeChange { atime_ns: layer.times.atime_ns, ..AttributeChange::written_at(time_ns) };
        let size = layer.size;
        if layer.is_full() && !appends {
            state.seal();
        }
        state.edited_at = self.tick();
        state.note_written(size, time_ns, appends);
    }

    async fn wait_for_room(self: &Arc<Self>, node: &Arc<Node>) -> Result<()> {
        let oldest = {
            let state = node.state.lock();
            state.sealed.front().filter(|_| state.sealed.len() > SEALED_MAX && state.loss.is_none()).map(|it| it.number)
        };
        if let Some(oldest) = oldest {
            self.commit_through(node, oldest).await?;
        }
        if self.buffers.bytes() <= PRESSED_BYTES || (self.is_transaction && self.park_layers().await) {
            return Ok(());
        }
        let began = Instant::now();
        // Appends that are still to be sealed may be waiting for this very call to return, so only sealed layers are awaited.
        while self.make_room() && self.buffers.bytes() > BUFFERS_BYTES_MAX {
            // A transaction's owner decides how long to wait, and ends it if that is too long.
            if began.elapsed() > self.timeout && !self.is_transaction {
                tracing::warn!(
                    "a write is refused, since earlier ones have filled the mount's buffers and do not commit"
                );
                return Err(FuseError::IO);
            }
            tokio::time::sleep(ROOM_LOOK_GAP).await;
        }
        Ok(())
    }

    /// Moves the bytes of all open layers to the local disk, unless one is large enough to send. Returns whether that has made room.
    async fn park_layers(&self) -> bool {
        let mut refused_at = self.parking.turn.lock().await;
        if self.buffers.bytes() <= PRESSED_BYTES || refused_at.is_some_and(|at| at.elapsed() < PARKING_GAP) {
            return self.buffers.bytes() <= PRESSED_BYTES;
        }
        let nodes = self.active_nodes();
        let sizes =
            Vec::from_iter(nodes.iter().filter_map(|it| it.state.lock().open.as_ref().map(Layer::bytes_in_memory)));
        if sizes.iter().sum::<usize>() <= BUFFERS_BYTES_MAX / 2 || sizes.iter().any(|&it| it >= LAYER_BYTES_MAX / 4) {
            return false;
        }
        let writes_of =
            |node: &Arc<Node>| node.state.lock().open.as_mut().map(Layer::writes_in_memory).unwrap_or_default();
        let writes = Vec::from_iter(nodes.iter().map(writes_of));
        let Some(parked) = self.parking.park(writes.iter().flatten().map(|(_, data)| data.clone()).collect()).await
        else {
            *refused_at = Some(Instant::now());
            return false;
        };
        let mut parked = parked.into_iter();
        for (node, writes) in nodes.iter().zip(writes) {
            let state = &mut *node.state.lock();
            for ((offset, data), parked) in writes.into_iter().zip(&mut parked) {
                state.open.iter_mut().for_each(|layer| layer.park(offset, &data, parked.clone()));
            }
        }
        true
    }

    /// Has the largest open layer commit, if those hold half the buffers. Returns whether any layer is on its way.
    fn make_room(self: &Arc<Self>) -> bool {
        let (mut open_bytes, mut largest, mut has_sealed) = (0, None, false);
        for node in self.active_nodes() {
            let state = node.state.lock();
            let open = state.open.as_ref().filter(|_| state.loss.is_none());
            let (bytes, in_memory) = open.map_or((0, 0), |layer| (layer.written_bytes, layer.bytes_in_memory()));
            (open_bytes, has_sealed) =
                (open_bytes + in_memory, has_sealed || (!state.sealed.is_empty() && state.loss.is_none()));
            if !state.is_draining && largest.as_ref().is_none_or(|(most, _)| bytes > *most) {
                largest = Some((bytes, node.clone()));
            }
        }
        if let Some((_, node)) = largest.filter(|_| open_bytes > BUFFERS_BYTES_MAX / 2) {
            let mut state = node.state.lock();
            if state.open.as_ref().is_some_and(|layer| !layer.ends_in_append) {
                state.seal();
                has_sealed = true;
            }
            drop(state);
            self.drain_soon(&node, true);
        }
        has_sealed
    }

    /// Commits a node's sealed layers in the background, and its open one if that is full or `all` is set.
    pub fn drain_soon(self: &Arc<Self>, node: &Arc<Node>, mut all: bool) {
        if std::mem::replace(&mut node.state.lock().is_draining, true) {
            return;
        }
        let (tree, node) = (self.clone(), node.clone());
        tokio::spawn(async move {
            loop {
                let is_due = std::mem::take(&mut all) || node.state.lock().open.as_ref().is_some_and(Layer::is_full);
                let sealed = if is_due { tree.seal_between_writes(&node, None).await } else { Ok(()) };
                let has_failed = tree.commit(&node).await.and(sealed).is_err();
                let state = &mut *node.state.lock();
                if has_failed || (state.sealed.is_empty() && !state.open.as_ref().is_some_and(Layer::is_full)) {
                    state.is_draining = false;
                    break;
                }
            }
            tree.tidy(&node);
        });
    }

    /// It may wait for the door. `thread` is one that is known to be in no write.
    pub async fn seal_between_writes(&self, node: &Node, thread: Option<u32>) -> Result<()> {
        let open = {
            let state = &mut *node.state.lock();
            let is_between = thread.is_some_and(|thread| thread != 0 && thread == state.last_writer);
            match &state.open {
                Some(layer) if state.may_be_within_append() && !is_between => layer.number,
                _ => {
                    state.seal();
                    return Ok(());
                }
            }
        };
        match self.door.visit(node, Errand::Collect).await {
            Err(error) if node.state.lock().open.as_ref().is_some_and(|layer| layer.number == open) => {
                tracing::warn!("cannot tell whether an append to {} is under way: {error}", describe(node));
                Err(FuseError::IO)
            }
            _ => Ok(()),
        }
    }

    /// Commits all that has been written to a node. It may wait for the door.
    pub async fn flush(self: &Arc<Self>, node: &Arc<Node>, thread: Option<u32>) -> Result<()> {
        if node.state.lock().is_private {
            return node.state.lock().check_no_loss();
        }
        let sealed = self.seal_between_writes(node, thread).await;
        self.commit(node).await.and(sealed)
    }

    /// Commits what has been written to the file through its other nodes. The caller may have the kernel's lock on this one.
    pub async fn commit_all_nodes(self: &Arc<Self>, node: &Node, thread: Option<u32>) -> Result<()> {
        for other in self.versions_of(node).iter().filter(|it| it.number != node.number && it.state.lock().is_dirty()) {
            let is_sealed = self.await_seal(other, thread, self.timeout / 4).await;
            self.commit(other).await.and(if is_sealed { Ok(()) } else { Err(FuseError::IO) })?;
        }
        Ok(())
    }

    /// As `flush`, but first has the kernel write back what was stored through mappings.
    pub async fn collect(self: &Arc<Self>, node: &Arc<Node>) -> Result<()> {
        let collected = self.collect_stores(node).await;
        self.flush(node, None).await.and(collected)
    }

    /// Takes into layers what was stored through mappings.
    pub async fn collect_stores(&self, node: &Node) -> Result<()> {
        let may_have_stores = || node.state.lock().may_have_stores();
        if may_have_stores()
            && let Err(error) = self.door.visit(node, Errand::Collect).await
            && may_have_stores()
        {
            node.state.lock().check_no_loss()?;
            tracing::warn!("cannot collect the stores to {}: {error}", describe(node));
            return Err(FuseError::IO);
        }
        Ok(())
    }
}

impl Edit {
    fn overwritten(&self) -> Range<u64> {
        match self {
            Self::Write { appends: true, .. } | Self::Extend(_) => 0..0,
            Self::Write { offset, data, .. } | Self::WriteBack { offset, data } => *offset..offset + data.len() as u64,
            Self::Truncate(size) => *size..u64::MAX,
            Self::Punch(range) => range.clone(),
        }
    }

    /// `None` if the kernel takes that from our answer.
    fn kernels_size_after(&self, before: u64) -> Option<u64> {
        match self {
            Self::Write { offset, data, .. } => Some(before.max(offset + data.len() as u64)),
            Self::Extend(size) => Some(before.max(*size)),
            Self::WriteBack { .. } | Self::Punch(_) => Some(before),
            Self::Truncate(_) => None,
        }
    }

    /// Whether the kernel has picked its offset before it had the size to which the node has moved.
    fn appends_to_earlier_version(&self, state: &State) -> bool {
        let Self::Write { offset, appends: true, .. } = *self else { return false };
        offset != state.stat.size && (state.is_shedding || state.old_end == Some(offset))
    }

    fn appends_to(&self, state: &State) -> bool {
        matches!(self, Self::Write { offset, appends: true, .. } if *offset == state.stat.size)
    }
}
