//! A node that is only read follows others' appends, which change no byte that it has. It grows through the door, so the kernel
//! is never surprised. One that [has writers](crate::live) but not the lease moves on instead. Nothing is polled: the pin of its
//! base is also a watch, which the coordinator fires at the file's next change.
//!
//! The kernel puts an append of this mount's at the end that it knows. If that has no lease and another's commits first, the node has
//! bytes where the file has not, and its readers may have seen them. They cannot go on from there, so once it commits they get `ESTALE`.

use std::sync::atomic::Ordering;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use bytes::Bytes;
use fuser::FileHandle;
use futures::future::join_all;
use pactfs_client::PinnedVersion;
use pactfs_types::ErrorKind;
use pactfs_types::file_pins::OPENS_MAX;
use pactfs_types::op::Stat;
use rustc_hash::FxHashMap;
use tokio::task::JoinHandle;

use crate::base::Base;
use crate::door::{DOOR_TIME_MAX, Errand};
use crate::fault::{FuseError, Result};
use crate::layer::LAYER_BYTES_MAX;
use crate::moving::{AskingSize, Occasion};
use crate::nodes::Node;
use crate::processes::process_of;
use crate::read_ahead::ReadSource;
use crate::state::State;
use crate::tenants::Grip;
use crate::tree::Tree;

/// The least time between two looks at a file that keeps changing.
const LOOK_GAP: Duration = Duration::from_millis(20);
/// How soon the task that follows ends after its mount.
const IDLE_LOOK_GAP: Duration = Duration::from_secs(5);
const ONE_STEP_BYTES_MAX: u64 = LAYER_BYTES_MAX as u64;
/// How long an append that must land elsewhere waits for its node's readers to finish.
const READING_TIME_MAX: Duration = Duration::from_secs(3);
const GROWTH_LOOK_GAP: Duration = Duration::from_millis(1);

/// A question about the newest version of a node's file, by the rights of one of its readers.
struct Look {
    node: Arc<Node>,
    base: Arc<Base>,
    grip: Grip,
}

impl State {
    fn is_free_to_follow(&self) -> bool {
        !self.has_writers() && self.is_at_rest()
    }

    /// The open file by which it moves on when the file changes, for as long as it lacks the lease.
    fn watching_writer(&self) -> Option<FileHandle> {
        self.leasing_writer().filter(|_| !self.is_secured && self.is_at_rest())
    }

    pub fn is_at_rest(&self) -> bool {
        !self.shares_pages()
            && !self.has_layers()
            && self.shifting_to.is_none()
            && !self.is_shedding
            && self.loss.is_none()
    }

    /// A lock lets it grow even if it could be written in place.
    fn may_grow_to(&self, newest: &Stat, is_for_lock: bool) -> bool {
        let is_free = self.is_free_to_follow() || (is_for_lock && self.is_at_rest());
        is_free && newest.file_version() != self.version && self.is_continued_by(newest)
    }

    fn may_follow(&self, newest: &Stat) -> bool {
        self.may_grow_to(newest, false)
    }

    /// A look is due if the node could follow a change, and no watch would tell us of one.
    fn look_due(&self, node: &Arc<Node>) -> Option<Look> {
        let is_left_behind =
            |base: &Base| base.is_rewritten.load(Ordering::Relaxed) && !self.is_live() && !self.owes_a_move;
        let base = self.base.as_ref().filter(|it| !it.is_watched() && !is_left_behind(it))?;
        let follows = (self.is_free_to_follow() && !self.is_diverged) || self.watching_writer().is_some();
        let grip = self.reader().filter(|_| follows && self.stat.links > 0 && !self.is_private)?;
        Some(Look { node: node.clone(), base: base.clone(), grip })
    }

    pub fn is_continued_by(&self, newest: &Stat) -> bool {
        // Our own appends may lie in the spill.
        let base = self.base.as_ref().filter(|_| !self.is_diverged && newest.size >= self.settled_size);
        base.is_some_and(|base| newest.continues(&base.stat))
    }

    pub fn is_about_to_break_off(&self) -> bool {
        self.sound_size.is_some() && !self.is_broken_off
    }

    pub fn check_not_misled(&self, handle: FileHandle) -> Result<()> {
        if self.files.iter().any(|it| it.handle == handle && it.is_misled) { Err(FuseError::STALE) } else { Ok(()) }
    }

    pub fn has_misled_readers(&self) -> bool {
        self.is_broken_off && self.reader().is_some()
    }
}

impl Node {
    /// For a question about its size, by a handle or else by a thread. A reader that does not append must not take that for the file's end.
    pub fn check_may_be_followed(&self, handle: Option<FileHandle>, thread: u32) -> Result<()> {
        if let Some(handle) = handle {
            self.state.lock().check_not_misled(handle)?;
        }
        if !self.state.lock().has_misled_readers() {
            return Ok(());
        }
        let (process, state) = (process_of(thread), self.state.lock());
        let own = state.files.iter().filter(|it| handle.map_or(it.process == process, |handle| it.handle == handle));
        if own.map(|it| it.appends || !it.access.read).max() == Some(false) { Err(FuseError::STALE) } else { Ok(()) }
    }

    /// Its size, once the door has finished giving the kernel another. Until then a mapping of the new size would have pages
    /// that the kernel takes to lie beyond the end. The wait is bounded, since a seek has the lock that the door needs.
    /// By then the old last page is whole, so the kernel may have the full size from us.
    /// `asker` is a thread that may be in such a seek.
    pub async fn size_when_grown(&self, shedding_time: Duration, asker: Option<u32>) -> u64 {
        let began = Instant::now();
        if !self.reloading.is_closed() {
            let _asking = asker.map(|thread| AskingSize::begin(self, thread));
            _ = tokio::time::timeout(shedding_time, self.reloading.closed()).await;
        }
        loop {
            {
                let state = &mut *self.state.lock();
                let Some(size) = state.shifting_to.filter(|_| state.is_being_resized) else {
                    return state.told_size.unwrap_or(state.stat.size);
                };
                if began.elapsed() > DOOR_TIME_MAX {
                    state.shift_size(size);
                    return state.stat.size;
                }
            }
            tokio::time::sleep(GROWTH_LOOK_GAP).await;
        }
    }
}

impl Tree {
    /// Looks at the open files that have changed, for as long as an everyday mount runs. The kernel sends no request for a
    /// `sendfile` or a page fault past the size that it knows.
    pub async fn follow_changes(this: Weak<Self>) -> Option<()> {
        let changed = this.upgrade()?.changed_files.clone();
        loop {
            let Ok(files) = tokio::time::timeout(IDLE_LOOK_GAP, changed.take()).await else {
                this.upgrade()?;
                continue;
            };
            let (this, next_round) = (this.upgrade()?, tokio::time::sleep(LOOK_GAP));
            let mut by_tenant = FxHashMap::<usize, Vec<Look>>::default();
            for node in files.into_iter().flat_map(|file| this.nodes.lock().of_inode(file)) {
                let look = node.state.lock().look_due(&node).filter(|_| node.shifting.try_lock().is_ok());
                look.into_iter().for_each(|look| by_tenant.entry(look.grip.tenant.number).or_default().push(look));
            }
            join_all(by_tenant.values().map(|looks| this.look_for_tenant(looks))).await;
            drop((this, by_tenant));
            next_round.await;
        }
    }

    /// The upkeep calls this for every open node, so a look that has failed or come too early is only put off.
    pub fn look_again_if_due(&self, node: &Arc<Node>) {
        if !self.is_transaction && node.state.lock().look_due(node).is_some() {
            self.changed_files.add(node.inode);
        }
    }

    async fn look_for_tenant(self: &Arc<Self>, looks: &[Look]) {
        for looks in looks.chunks(OPENS_MAX) {
            let (asked_at, handles) = (self.tick(), looks.iter().map(|look| look.grip.path.clone()).collect());
            match looks[0].grip.tenant.files.pin_newest(handles, &self.changed_files).await {
                Ok(pinned) => looks.iter().zip(pinned).for_each(|(look, it)| self.take_look(look, it, asked_at)),
                Err(error) => return looks.iter().for_each(|look| self.take_look(look, Err(error.clone()), asked_at)),
            }
        }
    }

    /// The node follows the newest version, or takes its watch if the bytes are the same.
    fn take_look(self: &Arc<Self>, look: &Look, newest: pactfs_types::Result<PinnedVersion>, asked_at: u64) {
        let (Look { node, base, grip }, state) = (look, &mut *look.node.state.lock());
        match newest.map(|pinned| Base::pinned(&grip.tenant, pinned)) {
            Ok(_) if !state.base.as_ref().is_some_and(|own| Arc::ptr_eq(own, base)) => {}
            Ok(_) if !state.is_free_to_follow() && state.watching_writer().is_none() => {}
            Ok(newest) => {
                state.learn(&newest.stat, asked_at);
                if state.is_version_of(&newest.stat) {
                    (state.base, state.spill) = (Some(Arc::new(newest.with_bytes_of(base))), None);
                } else if state.may_follow(&newest.stat) {
                    let (tree, node, grip) = (self.clone(), node.clone(), grip.clone());
                    tokio::spawn(async move { tree.follow(&node, &grip, Some(newest)).await });
                } else if state.owes_a_move && !state.has_writers() {
                    tokio::spawn(self.clone().catch_up_with_own_mount(node.clone()));
                } else if let Some(writer) = state.watching_writer()
                    && !state.is_kept_for_readers_from(&newest.stat)
                {
                    tokio::spawn(self.clone().move_unasked(writer));
                } else if !newest.stat.continues(&base.stat) {
                    base.is_rewritten.store(true, Ordering::Relaxed);
                }
            }
            Err(error) if error.kind == ErrorKind::NotFound => state.note_gone(),
            // Later opens must not go by its handles.
            Err(error) if error.is_void_handle() => (state.is_retired, state.is_shunned) = (true, true),
            // A user who has been revoked must not ask for the others.
            Err(error) if error.kind == ErrorKind::Denied => {
                state.files.sort_by_key(|file| file.grip.tenant.number == grip.tenant.number);
            }
            Err(_) => {}
        }
    }

    /// If it fails the upkeep looks again.
    async fn move_unasked(self: Arc<Self>, writer: FileHandle) -> Option<()> {
        let writer = self.file(writer).ok()?;
        let shifting = writer.node.shifting.try_lock().ok()?;
        drop(self.make_newest(&writer, Occasion::Stat, false).await.ok()?);
        writer.node.reloading.closed().await;
        drop(shifting);
        self.look_again_if_due(&writer.node);
        None
    }

    /// Gives a task that ends when the node has what `stat` shows to have been appended, if it is to have that.
    pub fn learn_and_follow(
        self: &Arc<Self>,
        node: &Arc<Node>,
        stat: &Stat,
        asked_at: u64,
    ) -> Option<JoinHandle<Option<()>>> {
        let state = &mut *node.state.lock();
        state.learn(stat, asked_at);
        let is_due = !self.is_transaction && (state.may_follow(stat) || state.shifting_to.is_some());
        let (tree, node, grip) = (self.clone(), node.clone(), state.reader().filter(|_| is_due)?);
        Some(tokio::spawn(async move { tree.follow(&node, &grip, None).await }))
    }

    /// `pinned` is the newest version, if that has just been pinned.
    pub async fn follow(&self, node: &Arc<Node>, grip: &Grip, pinned: Option<Base>) -> Option<()> {
        let shifting = node.shifting.lock().await;
        let newest = if let Some(pinned) = pinned { pinned } else { self.pin(grip).await.ok()? };
        self.grow_to(node, newest, false).await?;
        drop(shifting);
        self.look_again_if_due(node);
        None
    }

    /// Call this with the node's `shifting`. Gives `None` if it has not tried.
    pub async fn grow_to(&self, node: &Node, newest: Base, is_for_lock: bool) -> Option<()> {
        let end = node.state.lock().stat.size;
        node.state.lock().may_grow_to(&newest.stat, is_for_lock).then_some(())?;
        let ((rest, last), size) = (new_bytes(&newest, end).await.ok()?, newest.size());
        let readers = Vec::from_iter(node.state.lock().files.iter().filter(|it| it.access.read).map(|it| it.handle));
        for reader in readers.into_iter().flat_map(|handle| self.file(handle)) {
            self.spare_base(&reader, &newest).await;
        }
        let moves = {
            let _turn = node.shared.turn.lock().await;
            let state = &mut *node.state.lock();
            if !state.may_grow_to(&newest.stat, is_for_lock) || state.stat.size != end {
                return None;
            }
            state.begin_growth(newest, self.tick());
            state.moves
        };
        let grown = self.door.visit(node, Errand::Grow { end, rest, size, last }).await;
        if grown.is_err() && Some(node.state.lock()).is_some_and(|it| it.is_diverged || it.moves != moves) {
            // An append or a move has come first, and the door's bytes lie in the last page, beyond the end.
            _ = self.door.visit(node, Errand::Purge).await;
        }
        let state = &mut *node.state.lock();
        match grown.map_err(|error| error.kind()) {
            _ if state.is_diverged || state.moves != moves || state.shifting_to == Some(state.stat.size) => {}
            Ok(()) => {}
            // It is being run, and keeps the bytes that it had.
            Err(std::io::ErrorKind::ExecutableFileBusy) => state.diverge(),
            Err(_) => {
                state.diverge_at(state.stat.size);
                state.is_broken_off = true;
            }
        }
        state.shifting_to = None;
        Some(())
    }

    /// Call this before a commit. One who only reads the file through is given time to finish, as if it had come a moment earlier.
    pub async fn break_off_if_unsound(&self, node: &Node) {
        let has_readers = || {
            let state = node.state.lock();
            state.is_about_to_break_off() && state.files.iter().any(|it| !it.access.write && !it.is_waiting_to_read)
        };
        let began = Instant::now();
        while has_readers() && began.elapsed() < READING_TIME_MAX {
            tokio::time::sleep(GROWTH_LOOK_GAP).await;
        }
        let state = &mut *node.state.lock();
        state.is_broken_off = state.sound_size.is_some();
    }

    /// Whether the process reads a version that `newest` has rewritten, or one that follows no more, and has yet to be told so.
    ///
    /// `tail -F` looks for a smaller size in its descriptor, which keeps its version, and for another inode number under the
    /// name, which has none. But it also starts afresh if it once cannot open the name.
    pub fn alerts_follower(&self, newest: &Node, process: u32) -> bool {
        let (rewritten, mut alerts) = (newest.state.lock().stat.rewritten, false);
        for older in self.versions_of(newest).iter().filter(|other| other.number != newest.number) {
            let state = &mut *older.state.lock();
            if state.is_diverged || state.base.as_ref().is_some_and(|base| base.stat.changed < rewritten) {
                for file in state.files.iter_mut().filter(|it| it.is_reader_in(process) && !it.access.write) {
                    alerts |= !std::mem::replace(&mut file.is_alerted, true);
                }
            }
        }
        alerts
    }
}

/// What the door first writes at the old `end`. The kernel takes a size once for each write, so that is all that is new, unless
/// it is too much to fetch unasked. Then it is the rest of the last page, which the kernel has padded with zeros, and the door
/// also needs the new last byte.
async fn new_bytes(newest: &Base, end: u64) -> Result<(Bytes, u8)> {
    let is_small = newest.size().saturating_sub(end) <= ONE_STEP_BYTES_MAX;
    let until = if is_small { newest.size() } else { end.next_multiple_of(rustix::param::page_size() as u64) };
    let rest = if end < until { newest.read(end..until).await? } else { Bytes::new() };
    let last = if is_small { Some(0) } else { newest.read(newest.size() - 1..newest.size()).await?.first().copied() };
    Some(rest).filter(|rest| rest.len() as u64 == until.saturating_sub(end)).zip(last).ok_or(FuseError::IO)
}
