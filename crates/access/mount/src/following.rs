//! A node that is only read, or appended to, follows others' appends, which change no byte that it has. It grows through the
//! door, so the kernel is never surprised.
//!
//! The kernel puts an append of this mount's at the end that it knows. If another's commits first, the node has bytes where the
//! file has not, and its readers may have seen them. They cannot go on from there, so once it commits they get `ESTALE`.

use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use bytes::Bytes;
use fuser::{FileHandle, INodeNo};
use futures::future::join_all;
use pactfs_types::ErrorKind;
use pactfs_types::op::{Stat, StepResult};
use rustc_hash::FxHashMap;
use tokio::task::JoinHandle;

use crate::door::{DOOR_TIME_MAX, Errand};
use crate::fault::{FuseError, Result};
use crate::layer::LAYER_BYTES_MAX;
use crate::nodes::Node;
use crate::processes::process_of;
use crate::read_ahead::ReadSource;
use crate::state::{Base, State};
use crate::stats::{last_stat, stat_op};
use crate::tenants::Grip;
use crate::tree::Tree;

pub const POLL_GAP: Duration = Duration::from_millis(20);
/// With more files than this to poll, each is polled less often.
const POLLS_AT_ONCE_MAX: usize = 64;
const ONE_STEP_BYTES_MAX: u64 = LAYER_BYTES_MAX as u64;
/// How long an append that must land elsewhere waits for its node's readers to finish.
const READING_TIME_MAX: Duration = Duration::from_secs(3);
const GROWTH_LOOK_GAP: Duration = Duration::from_millis(1);

impl State {
    fn may_follow(&self, newest: &Stat) -> bool {
        let only_appends = self.files.iter().all(|it| !it.access.write || (it.appends && !it.access.read));
        let is_plain = only_appends && !self.has_layers() && self.shifting_to.is_none();
        is_plain && newest.file_version() != self.version && self.is_continued_by(newest)
    }

    pub fn is_continued_by(&self, newest: &Stat) -> bool {
        // Our own appends may lie in the spill.
        let base = self.base.as_ref().filter(|_| !self.is_diverged && newest.size >= self.settled_size);
        base.is_some_and(|base| newest.continues(&base.stat))
    }

    pub fn is_about_to_break_off(&self) -> bool {
        self.sound_size.is_some() && !self.is_broken_off
    }

    pub fn has_misled_readers(&self) -> bool {
        self.is_broken_off && self.reader().is_some()
    }
}

impl Node {
    /// For a question about its size, by a handle or else by a thread. A reader that does not append must not take that for the file's end.
    pub fn check_may_be_followed(&self, handle: Option<FileHandle>, thread: u32) -> Result<()> {
        if !self.state.lock().has_misled_readers() {
            return Ok(());
        }
        let (process, state) = (process_of(thread), self.state.lock());
        let own = state.files.iter().filter(|it| handle.map_or(it.process == process, |handle| it.handle == handle));
        if own.map(|it| it.appends || !it.access.read).max() == Some(false) { Err(FuseError::STALE) } else { Ok(()) }
    }

    /// Its size, once the door is not halfway to another. The wait is bounded, since a seek has the lock that the door needs.
    /// By then the old last page is whole, so the kernel may have the full size from us.
    pub async fn size_when_grown(&self) -> u64 {
        let began = Instant::now();
        loop {
            {
                let state = &mut *self.state.lock();
                let Some(size) = state.shifting_to.filter(|_| state.is_half_grown) else { return state.stat.size };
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
    /// Asks about the files that are open for reading, for as long as an everyday mount runs. The kernel sends no request for
    /// a `sendfile` or a page fault past the size that it knows.
    pub async fn poll(this: Weak<Self>) -> Option<()> {
        let mut due = Vec::<INodeNo>::new();
        loop {
            tokio::time::sleep(POLL_GAP).await;
            let this = this.upgrade()?;
            if due.is_empty() {
                due.extend(this.active.lock().keys());
            }
            let mut asked = FxHashMap::<usize, Vec<(Arc<Node>, Grip)>>::default();
            let watched = std::iter::from_fn(|| due.pop()).filter_map(|number| {
                let node = this.node(number).ok()?;
                let state = node.state.lock();
                let grip =
                    state.reader().filter(|_| state.stat.links > 0 && state.refreshed.elapsed() >= POLL_GAP / 2)?;
                Some((node.clone(), grip))
            });
            watched.take(POLLS_AT_ONCE_MAX).for_each(|it| asked.entry(it.1.tenant.number).or_default().push(it));
            join_all(asked.into_values().map(|nodes| this.poll_for_tenant(nodes))).await;
        }
    }

    async fn poll_for_tenant(self: &Arc<Self>, nodes: Vec<(Arc<Node>, Grip)>) {
        let (asked_at, steps) = (self.tick(), nodes.iter().map(|(_, grip)| vec![stat_op(&grip.path)]).collect());
        let results = nodes[0].1.tenant.files.run_steps(steps).await;
        let results: Vec<StepResult> = results.unwrap_or_else(|error| vec![Err(error); nodes.len()]);
        for ((node, grip), result) in nodes.into_iter().zip(results) {
            match result.map(last_stat) {
                Ok(Ok(stat)) if node.shifting.try_lock().is_ok() => _ = self.learn_and_follow(&node, &stat, asked_at),
                Err(error) if error.kind == ErrorKind::NotFound => node.state.lock().note_gone(),
                // A user who has been revoked must not ask for the others.
                Err(error) if error.kind == ErrorKind::Denied => {
                    node.state.lock().files.sort_by_key(|file| file.grip.tenant.number == grip.tenant.number);
                }
                _ => {}
            }
        }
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
        Some(tokio::spawn(async move { tree.follow(&node, &grip).await }))
    }

    async fn follow(&self, node: &Node, grip: &Grip) -> Option<()> {
        let _shifting = node.shifting.lock().await;
        let (newest, end) = (self.pin(grip).await.ok()?, node.state.lock().stat.size);
        node.state.lock().may_follow(&newest.stat).then_some(())?;
        let ((rest, last), size) = (new_bytes(&newest, end).await.ok()?, newest.size());
        {
            let _turn = node.shared.turn.lock().await;
            let state = &mut *node.state.lock();
            if !state.may_follow(&newest.stat) || state.stat.size != end {
                return None;
            }
            state.is_retired = true;
            state.move_to(newest);
        }
        let grown = self.door.visit(node, Errand::Move { end, rest, size, last, drops_pages: false }).await;
        let state = &mut *node.state.lock();
        match grown.map_err(|error| error.kind()) {
            _ if state.is_diverged || state.shifting_to == Some(state.stat.size) => {}
            Ok(()) => {}
            // It is being run, and keeps the bytes that it had.
            Err(std::io::ErrorKind::ExecutableFileBusy) => state.diverge(),
            Err(_) => {
                state.diverge_at(state.stat.size);
                state.is_broken_off = true;
            }
        }
        state.shifting_to = None;
        None
    }

    /// Call this before a commit. One who only reads the file through is given time to finish, as if it had come a moment earlier.
    pub async fn break_off_if_unsound(&self, node: &Node) {
        let has_readers = || {
            let state = node.state.lock();
            state.is_about_to_break_off() && state.files.iter().any(|it| !it.access.write)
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
pub async fn new_bytes(newest: &Base, end: u64) -> Result<(Bytes, u8)> {
    let is_small = newest.size().saturating_sub(end) <= ONE_STEP_BYTES_MAX;
    let until = if is_small { newest.size() } else { end.next_multiple_of(rustix::param::page_size() as u64) };
    let rest = if end < until { newest.read(end..until).await? } else { Bytes::new() };
    let last = if is_small { Some(0) } else { newest.read(newest.size() - 1..newest.size()).await?.first().copied() };
    Some(rest).filter(|rest| rest.len() as u64 == until.saturating_sub(end)).zip(last).ok_or(FuseError::IO)
}
