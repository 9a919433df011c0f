//! The kernel's pages of a [live](crate::live) node: when it may have them, and how they are taken away.
//!
//! A store to a mapped page sends no request, and cannot be refused. So a live node has pages only while its mount holds the
//! file's lease. A `READ` waits for the lease, and all pages are written back and dropped before that is returned.
//!
//! The kernel keeps a page locked until its `READ` is answered, and the door's purge waits at each locked page, in ascending
//! order. So a `READ` that we hold can stop the purge. We then answer the highest, which the purge cannot have passed, and
//! afterwards check that its pages have gone. `FUSE_NOTIFY_INVAL_INODE` could skip such pages, but a process that is killed
//! during that call waits for its own answer for good.

use std::io;
use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use tokio::sync::oneshot;
use tokio::time::{sleep, timeout};

use crate::door::Errand;
use crate::fault::{FuseError, Result};
use crate::moving::Occasion;
use crate::nodes::Node;
use crate::open_file::OpenFile;
use crate::processes::uninterruptible_sleep_of;
use crate::state::State;
use crate::tree::Tree;

/// How long a purge may seem to stand still before a held `READ` is answered. It doubles with each round, since on a busy machine
/// the purge may only have been slow.
const STALL_TIMES: Range<Duration> = Duration::from_millis(2)..Duration::from_millis(64);
const LOOK_GAP: Duration = Duration::from_millis(1);
/// A purge is taken to wait for a write's own page once it has slept through so many such times, between which every other
/// request for the node's pages has been answered.
const SLEEP_LOOKS: (usize, Duration) = (5, Duration::from_millis(50));
const SIZE_LOOK_GAPS: Range<Duration> = Duration::from_millis(1)..Duration::from_millis(100);

/// While it lasts a node gets no page.
pub struct Emptied<'n>(&'n Node);

impl Drop for Emptied<'_> {
    fn drop(&mut self) {
        self.0.state.lock().pages.droppers -= 1;
    }
}

/// While it lasts a request counts as [under way](crate::page_notes::Pages::under_way).
pub struct Paging(Arc<Node>, u64);

impl Drop for Paging {
    fn drop(&mut self) {
        self.0.state.lock().pages.under_way.remove(&self.1);
    }
}

impl State {
    /// Takes a `READ` that need not wait.
    fn admit_read(&mut self, range: &Range<u64>, goes_unleased: bool) -> bool {
        let is_admitted = self.pages.droppers == 0 && (self.is_secured || !self.is_live() || goes_unleased);
        if is_admitted {
            self.pages.note_read(range.clone());
            self.note_used();
            self.files.iter_mut().for_each(|it| it.has_missed_a_change = false);
        }
        is_admitted
    }
}

impl Tree {
    /// Keep it until the `READ` or write-back has been answered.
    pub fn begin_paging(&self, node: &Arc<Node>) -> Paging {
        let tick = self.tick();
        node.state.lock().pages.under_way.insert(tick);
        Paging(node.clone(), tick)
    }

    /// For a `write` that has yet to be answered: drops every page that could show outdated bytes once it is.
    ///
    /// If the kernel lacked the write's last page, the write keeps that locked, and nobody can read it. The purge then stops
    /// there, having passed the write's other pages. So we wait until it ends or is seen to sleep, however slow the machine is.
    pub async fn purge_for_write(&self, node: &Node) {
        let number = self.tick();
        let is_needless = async {
            while node.state.lock().has_outdated_pages_to_show() {
                sleep(LOOK_GAP).await;
            }
        };
        let is_stopped = async {
            while !self.waits_for_a_write(node, number).await {
                sleep(LOOK_GAP).await;
            }
        };
        tokio::select! {
            Ok(()) = self.door.purge_as(node, number) => {}
            () = is_needless => {}
            _ = timeout(self.timeout, is_stopped) => {}
        }
    }

    async fn waits_for_a_write(&self, node: &Node, purge: u64) -> bool {
        let sleep_now = || uninterruptible_sleep_of(self.door.purger(purge)?);
        let Some(first) = sleep_now() else { return false };
        for _ in 0..SLEEP_LOOKS.0 {
            let now = self.tick();
            while node.state.lock().pages.under_way.first().is_some_and(|&tick| tick < now) {
                sleep(LOOK_GAP).await;
            }
            sleep(SLEEP_LOOKS.1).await;
            if sleep_now() != Some(first) {
                return false;
            }
        }
        true
    }

    /// Call this before a `READ` is answered. One that `is_direct` fills no page.
    ///
    /// Whoever sees a new version's bytes may go on past the old end, where the kernel asks nothing, and drops a store. So the
    /// kernel gets the size first, unless it has old pages to drop, which waits for this very `READ`.
    pub async fn await_right_to_read(
        self: &Arc<Self>,
        file: &OpenFile,
        range: Range<u64>,
        is_direct: bool,
    ) -> Result<()> {
        let node = &file.node;
        self.await_admission(node, range, is_direct).await?;
        let awaits_size = || {
            let state = node.state.lock();
            state.has_grown && state.pages.fresh.is_none() && state.is_live()
        };
        let began = Instant::now();
        while awaits_size() && began.elapsed() < self.timeout / 4 {
            sleep(LOOK_GAP).await;
        }
        Ok(())
    }

    async fn await_admission(self: &Arc<Self>, node: &Arc<Node>, range: Range<u64>, is_direct: bool) -> Result<()> {
        let (key, answer) = {
            let state = &mut *node.state.lock();
            if !is_direct {
                state.pages.note_missing(range.clone());
            }
            if state.admit_read(&range, self.is_transaction) {
                return Ok(());
            }
            let (key, (sender, answer)) = ((range.start, self.tick()), oneshot::channel());
            if !is_direct {
                state.pages.held.insert(key, (range.end, sender));
            }
            (key, answer)
        };
        let admitted = tokio::select! {
            biased;
            Ok(()) = answer => {
                node.state.lock().pages.note_read(range.clone());
                Ok(())
            }
            admitted = self.secure_for_read(node, &range) => admitted,
        };
        node.state.lock().pages.held.remove(&key);
        admitted
    }

    /// It may be dropped at any time.
    async fn secure_for_read(self: &Arc<Self>, node: &Arc<Node>, range: &Range<u64>) -> Result<()> {
        let mut goes_unleased = false;
        while !node.state.lock().admit_read(range, goes_unleased) {
            let writer = node.state.lock().live_writer().filter(|_| !goes_unleased);
            let Some(writer) = writer.filter(|_| !node.state.lock().is_secured).and_then(|it| self.file(it).ok())
            else {
                sleep(LOOK_GAP).await;
                continue;
            };
            let tree = self.clone();
            let secured =
                tokio::spawn(async move { tree.secure(&writer, Occasion::Read).await.map(|it| it.is_secured) });
            match secured.await.unwrap_or(Err(FuseError::IO)) {
                Ok(is_secured) => goes_unleased = !is_secured,
                // It stays with its version, and a store to that will be refused. Its writer may also have been revoked.
                Err(FuseError::STALE | FuseError(fuser::Errno::EACCES)) => goes_unleased = true,
                Err(_) if node.state.lock().loss.is_some() => {}
                Err(fault) => return Err(fault),
            }
        }
        Ok(())
    }

    /// Has the kernel write back and drop all pages of a secured node. Call this with the kernel's lock on it, since a `write`
    /// makes pages unasked.
    pub async fn drop_pages<'n>(&self, node: &'n Node) -> io::Result<Emptied<'n>> {
        node.state.lock().pages.droppers += 1;
        let (emptied, began, mut stall_time) = (Emptied(node), Instant::now(), STALL_TIMES.start);
        while began.elapsed() < self.timeout / 4 {
            node.state.lock().pages.answered.clear();
            let mut purge = pin!(self.door.visit(node, Errand::Purge));
            loop {
                match timeout(stall_time, &mut purge).await {
                    Ok(purged) => break purged?,
                    Err(_) => node.state.lock().pages.answer_highest(),
                }
            }
            if self.have_answered_pages_gone(node, stall_time).await? {
                let pages = &mut node.state.lock().pages;
                (pages.are_cached, pages.are_read) = (false, false);
                return Ok(emptied);
            }
            stall_time = STALL_TIMES.end.min(2 * stall_time);
        }
        Err(io::Error::other("its programs read pages as fast as they are dropped"))
    }

    /// Has the kernel ask for a node's size until it has that, or a smaller one if that `may_be_less`. It ignores an answer that
    /// another has overtaken, or that comes during a write.
    pub async fn await_kernels_size(&self, node: &Node, may_be_less: bool) -> io::Result<()> {
        let (began, mut gap, size) = (Instant::now(), SIZE_LOOK_GAPS.start, || node.state.lock().stat.size);
        loop {
            let (before, known) = (size(), Arc::new(AtomicU64::default()));
            // The visit that gives it a new size then waits for the last pages, which a `READ` of our caller's may have locked.
            let errand = Errand::AskSize(known.clone(), node.sizing.clone());
            if let Ok(asked) = timeout(8 * gap, self.door.visit(node, errand)).await {
                let (known, after) = (asked.map(|()| known.load(Ordering::SeqCst))?, size());
                if known <= before.max(after) && (may_be_less || known >= before.min(after)) {
                    return Ok(());
                }
            }
            if began.elapsed() > self.timeout || node.state.lock().loss.is_some() {
                return Err(io::ErrorKind::TimedOut.into());
            }
            sleep(gap).await;
            gap = SIZE_LOOK_GAPS.end.min(2 * gap);
        }
    }

    /// The door asks the kernel to read them ahead, and a `READ` then comes for each that it lacks.
    async fn have_answered_pages_gone(&self, node: &Node, patience: Duration) -> io::Result<bool> {
        let unproved = || {
            let state = &mut *node.state.lock();
            let end = state.stat.size.next_multiple_of(rustix::param::page_size() as u64);
            state.pages.note_missing(end..u64::MAX);
            Vec::from_iter(state.pages.answered.iter().cloned())
        };
        let ranges = unproved();
        if !ranges.is_empty() {
            self.door.visit(node, Errand::ReadAhead(ranges)).await?;
        }
        let began = Instant::now();
        while !unproved().is_empty() && began.elapsed() < patience {
            sleep(LOOK_GAP).await;
        }
        Ok(unproved().is_empty())
    }
}
