//! A node that is only read follows others' appends, which change no byte that it has. It grows through the door, so the
//! kernel is never surprised.

use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use bytes::Bytes;
use fuser::INodeNo;
use futures::future::join_all;
use pactfs_types::ErrorKind;
use pactfs_types::op::{Stat, StepResult};
use rustc_hash::FxHashMap;
use tokio::task::JoinHandle;

use crate::door::{DOOR_TIME_MAX, Errand};
use crate::fault::{FuseError, Result};
use crate::nodes::Node;
use crate::read_ahead::ReadSource;
use crate::state::{Base, State};
use crate::stats::{last_stat, stat_op};
use crate::tenants::Grip;
use crate::tree::Tree;

pub const POLL_GAP: Duration = Duration::from_millis(20);
/// With more files than this to poll, each is polled less often.
const POLLS_AT_ONCE_MAX: usize = 64;
const ONE_STEP_BYTES_MAX: u64 = 1 << 20;
const GROWTH_LOOK_GAP: Duration = Duration::from_millis(1);

impl State {
    fn may_follow(&self, newest: &Stat) -> bool {
        let is_plain = !self.has_writers() && !self.has_layers() && self.shifting_to.is_none();
        is_plain && newest.file_version() != self.version && self.is_continued_by(newest)
    }

    pub fn is_continued_by(&self, newest: &Stat) -> bool {
        let base = self.base.as_ref().filter(|base| self.spill.is_none() && self.is_version_of(&base.stat));
        base.is_some_and(|base| newest.continues(&base.stat))
    }
}

impl Node {
    /// Its size, once the door is not halfway to another. The wait is bounded, since a seek has the lock that the door needs.
    pub async fn size_when_grown(&self) -> u64 {
        let began = Instant::now();
        loop {
            {
                let state = self.state.lock();
                if state.shifting_to.is_none() || !state.is_half_grown || began.elapsed() > DOOR_TIME_MAX {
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
        let results: Vec<StepResult> = nodes[0].1.tenant.files.run_steps(steps).await.unwrap_or_default();
        for ((node, _), result) in nodes.into_iter().zip(results) {
            match result.map(last_stat) {
                Ok(Ok(stat)) if node.shifting.try_lock().is_ok() => _ = self.learn_and_follow(&node, &stat, asked_at),
                Err(error) if error.kind == ErrorKind::NotFound => node.state.lock().note_gone(),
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
        let (rest, size) = (first_write(&newest, end).await.ok()?, newest.size());
        {
            let _turn = node.shared.turn.lock().await;
            let state = &mut *node.state.lock();
            if !state.may_follow(&newest.stat) || state.stat.size != end {
                return None;
            }
            state.is_retired = true;
            state.move_to(newest);
        }
        let grown = self.door.visit(node.number, Errand::Move { end, rest, size, drops_pages: false }).await;
        let state = &mut *node.state.lock();
        // As when it is being run. It keeps the bytes that it had.
        if grown.is_err() && state.shifting_to != Some(state.stat.size) {
            state.diverge();
        }
        state.shifting_to = None;
        None
    }

    /// Whether the process reads a version that `newest` has rewritten, and has yet to be told so.
    ///
    /// `tail -F` looks for a smaller size in its descriptor, which keeps its version, and for another inode number under the
    /// name, which has none. But it also starts afresh if it once cannot open the name.
    pub fn alerts_follower(&self, newest: &Node, process: u32) -> bool {
        let (rewritten, mut alerts) = (newest.state.lock().stat.rewritten, false);
        for older in self.versions_of(newest).iter().filter(|other| other.number != newest.number) {
            let state = &mut *older.state.lock();
            if state.base.as_ref().is_some_and(|base| base.stat.changed < rewritten) {
                for file in state.files.iter_mut().filter(|it| it.is_reader_in(process) && !it.access.write) {
                    alerts |= !std::mem::replace(&mut file.is_alerted, true);
                }
            }
        }
        alerts
    }
}

/// What the door first writes at the old `end`. The kernel takes a size once for each write, so that is all that is new, unless
/// it is too much to fetch unasked. Then it is the rest of the last page, which the kernel has padded with zeros.
pub async fn first_write(newest: &Base, end: u64) -> Result<Bytes> {
    let is_small = newest.size().saturating_sub(end) <= ONE_STEP_BYTES_MAX;
    let until = if is_small { newest.size() } else { end.next_multiple_of(rustix::param::page_size() as u64) };
    let rest = if end < until { newest.read(end..until).await? } else { Bytes::new() };
    if rest.len() as u64 == until.saturating_sub(end) { Ok(rest) } else { Err(FuseError::IO) }
}
