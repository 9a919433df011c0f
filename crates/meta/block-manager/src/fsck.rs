//! A full scrub on demand: every live datanode reads all its copies, and then the intact copies of each block are
//! counted.
//!
//! It is an inventory pass that also reads, so what it finds is repaired as any loss is. Its figures are of a moving
//! filesystem, not of one snapshot.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::channel::oneshot;
use pactfs_host::{Instant, Task};
use pactfs_types::block_manager::Fsck;
use pactfs_types::coordinator::Refusal;
use pactfs_types::{BlockId, NodeName};
use parking_lot::Mutex;
use tokio::sync::watch;

use crate::context::ReignContext;
use crate::inventory::Inventories;
use crate::reclaimer::Reclaimer;
use crate::registry::{DatanodeState, Registry};

/// How long a request waits for the end before it answers with the figures so far.
const WAIT: Duration = Duration::from_secs(1);
/// A run that nobody has asked after for this long gives way to a new one.
const ABANDONED_AFTER: Duration = Duration::from_secs(5);
const MISSING_NAMED_MAX: usize = 100;
/// How often the datanodes' progress is looked at, for each tick.
const LOOKS_PER_TICK: u32 = 5;

/// Only one fsck runs at a time.
struct FsckRun {
    id: u64,
    last_asked: Instant,
    /// Whether its caller has had the final figures.
    delivered: bool,
    figures: watch::Receiver<Fsck>,
    ended: Ended,
    _task: Task,
}

/// Resolves when a run has finished, or has given way.
type Ended = futures::future::Shared<oneshot::Receiver<()>>;

pub struct FsckRunner {
    context: Arc<ReignContext>,
    registry: Arc<Registry>,
    reclaimer: Arc<Reclaimer>,
    inventories: Arc<Inventories>,
    current: Mutex<Option<FsckRun>>,
}

impl FsckRunner {
    pub fn new(
        context: &Arc<ReignContext>,
        registry: &Arc<Registry>,
        reclaimer: &Arc<Reclaimer>,
        inventories: &Arc<Inventories>,
    ) -> Arc<Self> {
        Arc::new(Self {
            context: context.clone(),
            registry: registry.clone(),
            reclaimer: reclaimer.clone(),
            inventories: inventories.clone(),
            current: Mutex::default(),
        })
    }

    pub async fn fsck(self: &Arc<Self>, id: u64) -> Result<Fsck, Refusal> {
        let (figures, ended) = self.join_or_start_fsck(id)?;
        _ = self.context.host.timeout(WAIT, ended).await;
        let figures = figures.borrow().clone();
        if let Some(run) = self.current.lock().as_mut().filter(|run| run.id == id) {
            run.delivered = figures.finished;
        }
        Ok(figures)
    }

    fn join_or_start_fsck(self: &Arc<Self>, id: u64) -> Result<(watch::Receiver<Fsck>, Ended), Refusal> {
        let (now, mut current) = (self.context.host.now(), self.current.lock());
        let run = match &mut *current {
            Some(run) if run.id == id => run,
            Some(run) if !run.delivered && now - run.last_asked < ABANDONED_AFTER => {
                return Err(Refusal::Busy("another fsck is running".to_owned()));
            }
            _ => {
                let ((progress, figures), (running, ended)) = (watch::channel(Fsck::default()), oneshot::channel());
                let task = self.context.host.spawn(self.clone().run_fsck(progress).map(|()| drop(running)));
                current.insert(FsckRun {
                    id,
                    last_asked: now,
                    delivered: false,
                    figures,
                    ended: ended.shared(),
                    _task: task,
                })
            }
        };
        run.last_asked = now;
        Ok((run.figures.clone(), run.ended.clone()))
    }

    async fn run_fsck(self: Arc<Self>, progress: watch::Sender<Fsck>) {
        let read = self.read_every_copy(&progress).await;
        self.count_copies(read, &progress).await;
        self.check_extents(&progress).await;
        progress
            .send_modify(|figures| (figures.files, figures.finished) = (self.context.view().counters().files, true));
    }

    /// Counts the intact copies that each block has on the datanodes that were `read`.
    async fn count_copies(self: &Arc<Self>, read: BTreeSet<NodeName>, progress: &watch::Sender<Fsck>) {
        let (page, mut after) = (self.context.config.page, None);
        loop {
            let this = self.clone();
            let blocks: Vec<_> =
                self.context.host.blocking(move || this.context.view().blocks(after).take(page).collect()).await;
            progress.send_modify(|figures| {
                let bad_copies = self.reclaimer.bad_copies();
                for (id, block) in &blocks {
                    figures.blocks += 1;
                    match bad_copies.intact(*id, &block.copies).iter().filter(|name| read.contains(name)).count() {
                        0 => note_missing(figures, *id),
                        copies => figures.under_replicated_blocks += u64::from(copies < block.wanted.into()),
                    }
                }
            });
            let Some(&(last, _)) = blocks.get(page - 1) else { return };
            after = Some(last);
        }
    }

    /// Counts as missing any block that an extent names and no row accounts for. Only a bug could leave one.
    async fn check_extents(self: &Arc<Self>, progress: &watch::Sender<Fsck>) {
        let (page, mut after) = (self.context.config.page, None);
        loop {
            let this = self.clone();
            let mut check = self.context.host.blocking(move || this.context.view().check_extents(after, page)).await;
            if !check.dangling.is_empty() {
                // The rows were changing as they were read. In the sequencer they hold still.
                let Ok(sure) =
                    self.context.sequence(self, move |_, draft| draft.view().check_extents(after, page)).await
                else {
                    self.context.tick().await;
                    continue;
                };
                check = sure;
            }
            progress.send_modify(|figures| check.dangling.iter().for_each(|(_, it)| note_missing(figures, it.block)));
            let Some(next) = check.next else { return };
            after = Some(next);
        }
    }

    /// Returns the datanodes that are live at the end.
    async fn read_every_copy(&self, progress: &watch::Sender<Fsck>) -> BTreeSet<NodeName> {
        // Each is about to be read again, and one that failed for a passing reason then counts as intact.
        self.reclaimer.forget_corrupt();
        let mut started = BTreeSet::new();
        loop {
            {
                let registry = self.registry.read();
                let (live, down): (Vec<&DatanodeState>, _) = registry.all().partition(|datanode| datanode.is_live());
                let (found, all_read) = self.inventories.read_all(&live, &mut started);
                progress.send_replace(Fsck {
                    copies_read: found.copies_read,
                    corrupt_copies: found.corrupt_copies,
                    orphan_bytes: found.unlisted_bytes,
                    datanodes_unread: down.iter().map(|datanode| datanode.name).collect(),
                    ..Fsck::default()
                });
                // One that was read, and has restarted since, may have come back empty.
                if all_read && live.iter().all(|datanode| datanode.is_accounted_for()) {
                    return live.iter().map(|datanode| datanode.name).collect();
                }
            }
            self.context.host.sleep(self.context.config.tick / LOOKS_PER_TICK).await;
        }
    }
}

fn note_missing(figures: &mut Fsck, block: BlockId) {
    figures.missing_blocks += 1;
    if figures.missing.len() < MISSING_NAMED_MAX {
        figures.missing.push(block);
    }
}
