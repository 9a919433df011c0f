//! Holding a file's lease for as long as the kernel has pages of it that programs may store to.
//!
//! A store of the value that a byte already has leaves no trace. That is harmless only if the page was up to date, so:
//!
//! **While a file can be mapped for writing, its pages are served only under its lease. Before that is returned they are all
//! gone, and their stores have committed.** No other client changes the file in between. If the lease was broken first, or
//! could not be had, a page that comes back is *in doubt*: its differences commit as ever, and the program is told.
//!
//! One task, the [`Tenant`], goes round the [phases](Phase) for each such file. Giving a lease up must wait for nothing
//! that may wait for another mount, or two mounts could wait for each other:
//!
//! | what could hold it up | rule |
//! |---|---|
//! | Dropping a page waits for the read that is filling it, which may be waiting for the next lease. | Only the gaps between unanswered fills are dropped. Those fills are made again under the next lease. |
//! | Dropping a page waits for its write-back, which waits for the node's lock. | A write-back is then answered as soon as it is in that lock's queue. |
//! | A commit waits for a rename here, which waits for a commit to a file that another mount has leased. | Renames and removals [make way](Tree::with_priority), and let go of the file that is to lose its name. |
//! | Unanswered fills count against the kernel's limit on requests, as write-backs do. | That limit is as high as it can be. |

use std::collections::BTreeMap;
use std::ops::Range;
use std::pin::pin;
use std::sync::{Arc, Weak};
use std::time::Duration;

use pactfs_client::Client;
use pactfs_types::coordinator::{FileLease, Standing};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use crate::fault::{FuseError, Result};
use crate::file::{FINDINGS_MAX, STAT_TIME};
use crate::nodes::Node;
use crate::page_cache::PageCache;
use crate::transfers::Transfers;
use crate::tree::MountedTree;

/// How long a recalled lease is kept for the fills that it was taken for. It doubles each time that it is not enough.
const GRACE_TIMES: Range<Duration> = Duration::from_millis(200)..Duration::from_secs(8);

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Phase {
    /// There is no tenant. Fills are served if nobody can map the file for writing.
    #[default]
    Vacant,
    /// Fills wait, while the pages are dropped and the lease changes hands.
    Shut,
    Open,
}

/// What the kernel's pages were served under.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Cover {
    /// There are none that can be stored to, or nobody else can reach the file.
    #[default]
    Needless,
    Lease(FileLease),
    Lacking,
}

#[derive(Default)]
struct Terms {
    phase: Phase,
    /// Counts changes of phase.
    round: u64,
    cover: Cover,
    /// Those that have not been cleared to be answered, by number. The kernel keeps their pages locked and empty.
    fills: BTreeMap<u64, Range<u64>>,
    fills_begun: u64,
    write_backs: u64,
    /// How many of those had committed before the lease was last found to stand.
    vouched: u64,
    doubts: u64,
    /// Whether there has been a doubt since the pages were last dropped.
    is_void: bool,
}

impl Terms {
    fn enter(&mut self, phase: Phase) {
        (self.phase, self.round) = (phase, self.round + 1);
    }

    fn doubt(&mut self) {
        (self.doubts, self.vouched) = (self.doubts + 1, self.write_backs);
        self.is_void = self.cover != Cover::Needless;
    }

    /// The first stretch of the file, from `start` on, that no fill has.
    fn gap_from(&self, mut start: u64) -> Range<u64> {
        while let Some(fill) = self.fills.values().find(|fill| fill.contains(&start)) {
            start = fill.end;
        }
        start..self.fills.values().map(|fill| fill.start).filter(|&next| next > start).min().unwrap_or(u64::MAX)
    }
}

#[derive(Default)]
pub struct Tenure(watch::Sender<Terms>);

impl Tenure {
    pub fn begin_fill(&self, pages: Range<u64>) -> Fill<'_> {
        let number = self.change(|terms| {
            terms.fills_begun += 1;
            terms.fills.insert(terms.fills_begun, pages);
            terms.fills_begun
        });
        Fill { tenure: self, number, round: 0, has_waited: false }
    }

    /// Call this once it is in the queue for the node's lock. `is_cropped` if the kernel left out bytes that the file has.
    pub fn note_write_back(&self, is_cropped: bool) {
        self.change(|terms| match terms.cover {
            Cover::Needless => {}
            Cover::Lease(_) if !is_cropped => terms.write_backs += 1,
            Cover::Lease(_) | Cover::Lacking => terms.doubt(),
        });
    }

    pub async fn is_shut(&self) {
        self.until(|terms| terms.phase == Phase::Shut).await;
    }

    /// If so, another's commit has outdated no page, or the tenant is about to hear of it.
    pub fn is_leased(&self) -> bool {
        matches!(self.0.borrow().cover, Cover::Lease(_))
    }

    /// How often a store may have been missed.
    pub fn doubts(&self) -> u64 {
        self.0.borrow().doubts
    }

    /// Makes [`Self::doubts`] count all write-backs so far, which `settle` commits. Whoever then stores again does so to new pages.
    pub async fn vouch(&self, client: &Client, settle: impl Future<Output = Result<()>>) -> Result<()> {
        let unvouched = self.unvouched();
        settle.await?;
        if let Some((lease, write_backs)) = unvouched {
            self.check(client, lease, write_backs).await?;
        }
        self.until(|terms| !terms.is_void).await;
        Ok(())
    }

    fn unvouched(&self) -> Option<(FileLease, u64)> {
        let terms = self.0.borrow();
        match terms.cover {
            Cover::Lease(lease) if terms.vouched < terms.write_backs => Some((lease, terms.write_backs)),
            _ => None,
        }
    }

    /// So many `write_backs` have been settled.
    async fn check(&self, client: &Client, lease: FileLease, write_backs: u64) -> Result<Standing> {
        let standing = client.check_lease(lease).await?;
        self.change(|terms| match standing {
            // The tenant settles a lease's account before it returns it.
            _ if terms.cover != Cover::Lease(lease) || terms.vouched >= write_backs => {}
            Standing::Held | Standing::Recalled => terms.vouched = write_backs,
            Standing::Ended => terms.doubt(),
        });
        Ok(standing)
    }

    fn change<T>(&self, change: impl FnOnce(&mut Terms) -> T) -> T {
        let mut result = None;
        self.0.send_modify(|terms| result = Some(change(terms)));
        result.expect("it has run")
    }

    async fn until(&self, holds: impl FnMut(&Terms) -> bool) {
        _ = self.0.subscribe().wait_for(holds).await;
    }
}

/// A read that fills pages, until it may be answered.
pub struct Fill<'a> {
    tenure: &'a Tenure,
    number: u64,
    round: u64,
    pub has_waited: bool,
}

impl Fill<'_> {
    /// Waits until its bytes may be read. If it returns false, the caller must start a [`Tenant`] and ask again.
    pub async fn is_admitted(&mut self, needs_lease: impl Fn() -> bool) -> bool {
        loop {
            let phase = self.tenure.change(|terms| {
                self.round = terms.round;
                if terms.phase == Phase::Vacant && needs_lease() {
                    terms.enter(Phase::Shut);
                    return None;
                }
                Some(terms.phase)
            });
            if phase != Some(Phase::Shut) {
                return phase.is_some();
            }
            self.has_waited = true;
            self.tenure.until(|terms| terms.phase != Phase::Shut).await;
        }
    }

    /// Whether what was read since it was admitted may be served. If so, it must be without delay.
    pub fn clear(&mut self) -> bool {
        let is_clear =
            self.tenure.change(|terms| terms.round == self.round && terms.fills.remove(&self.number).is_some());
        self.has_waited |= !is_clear;
        is_clear
    }
}

impl Drop for Fill<'_> {
    fn drop(&mut self) {
        self.tenure.change(|terms| terms.fills.remove(&self.number));
    }
}

pub struct Tenant {
    pub node: Arc<Node>,
    pub client: Client,
    pub tree: Arc<MountedTree>,
    pub page_cache: Arc<PageCache>,
    pub transfers: Weak<Transfers>,
}

impl Tenant {
    /// `counted` is dropped when it ends. Until then the file keeps its node, or a second tenant could share its lease.
    pub fn start(self, counted: watch::Receiver<()>) {
        self.tree.nodes.lock().keep(self.node.number);
        tokio::spawn(async move {
            self.run().await;
            self.tree.give_back(&self.node);
            drop(counted);
        });
    }

    async fn run(&self) {
        let (tenure, mut grace) = (&self.node.tenure, GRACE_TIMES.start);
        if self.node.pages.may_have_pages() {
            self.drop_pages().await;
        }
        loop {
            let cover = self.take().await;
            tenure.change(|terms| terms.cover = cover);
            {
                let (mut serving, mut keeping) = (pin!(self.serve(cover)), pin!(self.keep(cover)));
                let has_served = tokio::select! {
                    () = &mut serving => { keeping.await; true }
                    () = &mut keeping => timeout(grace, serving).await.is_ok(),
                };
                grace = if has_served { GRACE_TIMES.start } else { GRACE_TIMES.end.min(2 * grace) };
            }
            self.give_up(cover).await;
            let is_done = tenure.change(|terms| {
                let is_done = terms.fills.is_empty() || !self.is_needed();
                if is_done {
                    terms.enter(Phase::Vacant);
                }
                is_done
            });
            if is_done {
                return;
            }
        }
    }

    fn is_needed(&self) -> bool {
        self.tree.needs_lease(&self.node) && self.transfers.strong_count() > 0
    }

    /// It holds no lock while it waits, so a rename may come in between.
    async fn take(&self) -> Cover {
        for _ in 0..FINDINGS_MAX {
            let taken = match self.tree.shared_path(&self.node).await {
                Ok(None) => return Cover::Needless,
                Ok(Some(path)) => {
                    self.client.take_lease(&path, self.node.inode).await.map_err(FuseError::of_known_file)
                }
                Err(fault) => Err(fault),
            };
            match taken {
                Ok(lease) => return Cover::Lease(lease),
                Err(FuseError::STALE) if self.tree.learn_newest(&self.node).await.is_ok() => {}
                Err(_) => break,
            }
        }
        Cover::Lacking
    }

    /// Answers the fills that are waiting, and gives their programs a moment to use the pages.
    async fn serve(&self, cover: Cover) {
        let tenure = &self.node.tenure;
        if let Cover::Lease(_) = cover {
            match self.tree.learn_newest(&self.node).await {
                Ok(()) => self.page_cache.grow_before_fills(&self.node).await,
                Err(_) => tenure.change(|terms| terms.cover = Cover::Lacking),
            }
        }
        let last = tenure.change(|terms| {
            terms.enter(Phase::Open);
            terms.fills_begun
        });
        tenure.until(|terms| terms.fills.range(..=last).next().is_none()).await;
        sleep(STAT_TIME / 4).await;
    }

    /// Returns when the pages must go.
    async fn keep(&self, cover: Cover) {
        let polling = async {
            while let Some(gap) = self.transfers.upgrade().map(|transfers| transfers.poll_gap()) {
                sleep(gap).await;
                let check = async |lease| self.node.tenure.check(&self.client, lease, self.settled()).await;
                if !self.is_needed()
                    || matches!(cover, Cover::Lease(lease) if check(lease).await.is_ok_and(|it| it != Standing::Held))
                {
                    return;
                }
            }
        };
        tokio::select! {
            () = polling => {}
            () = self.node.tenure.until(|terms| terms.is_void) => {}
        }
    }

    /// How many write-backs are known to have been settled, as they are in time even if nobody syncs.
    fn settled(&self) -> u64 {
        let write_backs = self.node.tenure.0.borrow().write_backs;
        if self.node.state.try_lock().is_ok_and(|state| !state.has_stores()) { write_backs } else { 0 }
    }

    async fn give_up(&self, cover: Cover) {
        let tenure = &self.node.tenure;
        tenure.change(|terms| terms.enter(Phase::Shut));
        let emptying = async {
            self.drop_pages().await;
            let unvouched = tenure.unvouched()?;
            // Not even a mount that is ending lets another in first. If this fails, the writers hear of their loss.
            let state = &mut *self.node.state.lock().await;
            if state.has_stores() {
                _ = self.tree.settle(&self.node, state).await;
            }
            Some(unvouched)
        };
        if let Some((lease, write_backs)) = self.tree.with_priority(emptying).await {
            _ = tenure.check(&self.client, lease, write_backs).await;
        }
        let had_doubts = tenure.change(|terms| {
            if terms.vouched < terms.write_backs {
                terms.doubt();
            }
            terms.cover = Cover::Needless;
            std::mem::take(&mut terms.is_void)
        });
        if had_doubts && let Ok(path) = self.tree.nodes.lock().path(self.node.number) {
            tracing::warn!("a mapping of {path} was stored to while others could write there; a store may be lost");
        }
        if let Cover::Lease(lease) = cover {
            // Failing this, the coordinator breaks it when somebody has waited.
            _ = self.client.return_lease(lease).await;
        }
    }

    /// A fill shows that the page which was there has been written back and has gone. A thread that meets one is left to wait.
    async fn drop_pages(&self) {
        let (tenure, mut start) = (&self.node.tenure, 0);
        while start < u64::MAX {
            let gap = tenure.0.borrow().gap_from(start);
            let bytes = if gap.end == u64::MAX { 0 } else { gap.end - gap.start };
            let is_met = |terms: &Terms| terms.fills.values().any(|fill| fill.start < gap.end && gap.start < fill.end);
            tokio::select! {
                () = self.page_cache.drop_pages(&self.node, gap.start, bytes) => start = gap.end,
                () = tenure.until(is_met) => {}
            }
        }
        self.node.pages.note_dropped();
    }
}
