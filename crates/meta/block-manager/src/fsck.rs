//! fsck: has every live datanode read all its copies, and then counts what each block is left with.
//!
//! It is an inventory pass that reads, so what it finds is repaired as any loss is. Its figures are of a moving
//! filesystem, not of one snapshot.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::channel::oneshot;
use pactfs_host::{Instant, Task};
use pactfs_namespace::{Block, PathSearch, ReadView};
use pactfs_types::block_manager::{Fsck, POLL_WAIT};
use pactfs_types::coordinator::Refusal;
use pactfs_types::{BlockId, CopyId, InodeId, NodeName};
use parking_lot::Mutex;
use tokio::sync::watch;

use crate::bad_copies::BadCopies;
use crate::context::Context;
use crate::inventory::{Inventories, ReadTotals};
use crate::registry::{Datanode, Registry};
use crate::spread::{confinement, could_be_wider};

/// A run that nobody has asked after for this long gives way to a new one.
const ABANDONED_AFTER: Duration = Duration::from_secs(5);
/// A disk that takes so long over one read is given up. While nobody writes, it has no peers to be compared with.
const READ_TIME_MAX: Duration = Duration::from_secs(20);
const MISSING_NAMED_MAX: usize = 100;
const DAMAGED_FILES_MAX: usize = 200_000;
/// Their paths must fit in one answer.
const DAMAGED_PATH_BYTES_MAX: usize = 32 << 20;
/// How often the datanodes' progress is looked at, for each tick.
const LOOKS_PER_TICK: u32 = 5;

/// One runs at a time.
struct Run {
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

pub struct Checker {
    context: Arc<Context>,
    registry: Arc<Registry>,
    bad_copies: Arc<BadCopies>,
    inventories: Arc<Inventories>,
    current: Mutex<Option<Run>>,
}

impl Checker {
    pub fn new(
        context: &Arc<Context>,
        registry: &Arc<Registry>,
        bad_copies: &Arc<BadCopies>,
        inventories: &Arc<Inventories>,
    ) -> Arc<Self> {
        Arc::new(Self {
            context: context.clone(),
            registry: registry.clone(),
            bad_copies: bad_copies.clone(),
            inventories: inventories.clone(),
            current: Mutex::default(),
        })
    }

    pub async fn poll(self: &Arc<Self>, id: u64) -> Result<Fsck, Refusal> {
        let (figures, ended) = self.join_or_start(id)?;
        _ = self.context.host.timeout(POLL_WAIT, ended).await;
        let figures = figures.borrow().clone();
        if let Some(run) = self.current.lock().as_mut().filter(|run| run.id == id) {
            run.delivered = figures.finished;
        }
        Ok(figures)
    }

    fn join_or_start(self: &Arc<Self>, id: u64) -> Result<(watch::Receiver<Fsck>, Ended), Refusal> {
        let (now, mut current) = (self.context.host.now(), self.current.lock());
        let run = match &mut *current {
            Some(run) if run.id == id => run,
            Some(run) if !run.delivered && now - run.last_asked < ABANDONED_AFTER => {
                return Err(Refusal::Busy("another fsck is running".to_owned()));
            }
            _ => {
                let ((progress, figures), (running, ended)) = (watch::channel(Fsck::default()), oneshot::channel());
                let task = self.context.host.spawn(self.clone().run(progress).map(|()| drop(running)));
                current.insert(Run {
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

    async fn run(self: Arc<Self>, progress: watch::Sender<Fsck>) {
        let read = self.read_every_copy(&progress).await;
        self.count_copies(&read, &progress).await;
        let damaged = self.check_extents(Arc::new(read.clone()), &progress).await;
        if progress.borrow().corrupt_copies > 0 {
            self.await_discards(&read).await;
            // The last of them may not be decided yet.
            _ = self.context.sequence(&self, |_, _| ()).await;
        }
        self.name_damaged(damaged, &progress).await;
        progress
            .send_modify(|figures| (figures.files, figures.finished) = (self.context.view().counters().files, true));
    }

    /// Counts the intact copies that each block has on the datanodes that were `read`.
    async fn count_copies(self: &Arc<Self>, read: &BTreeSet<NodeName>, progress: &watch::Sender<Fsck>) {
        let (page, mut after) = (self.context.config.page, None);
        loop {
            let this = self.clone();
            let blocks: Vec<_> =
                self.context.host.blocking(move || this.context.view().blocks(after).take(page).collect()).await;
            progress.send_modify(|figures| {
                let registry = self.registry.read();
                for (id, block) in &blocks {
                    figures.blocks += 1;
                    figures.unspread_blocks += u64::from(confinement(&registry, &block.copies).is_some());
                    let was_read = |name| read.contains(&name);
                    if self.bad_copies.redundancy(*id, block, was_read) == 0 {
                        note_missing(figures, *id);
                    } else if self.bad_copies.is_short(*id, block, was_read) || could_be_wider(&registry, block) {
                        figures.under_replicated_blocks += 1;
                    }
                }
            });
            let Some(&(last, _)) = blocks.get(page - 1) else { return };
            after = Some(last);
        }
    }

    /// Waits for the corrupt copies to go whose blocks have better ones, so that the next run does not find them again.
    /// It gives up once one of them takes too long.
    async fn await_discards(&self, read: &BTreeSet<NodeName>) {
        let mut next = self.bad_copies.next_rotten(None);
        while let Some(rotten @ (CopyId { block, .. }, _)) = next {
            let is_due_to_go = || {
                let is_readable = |row: Block| self.bad_copies.redundancy(block, &row, |it| read.contains(&it)) > 0;
                self.bad_copies.is_rotten(rotten) && self.context.view().block(block).is_some_and(is_readable)
            };
            let deadline = self.context.host.now() + READ_TIME_MAX;
            while is_due_to_go() {
                if self.context.host.now() >= deadline {
                    return;
                }
                self.context.host.sleep(self.context.config.tick / LOOKS_PER_TICK).await;
            }
            next = self.bad_copies.next_rotten(Some(rotten));
        }
    }

    /// Returns the files that use a missing block. It also counts as missing any block that an extent names and no row accounts
    /// for. Only a bug could leave one.
    async fn check_extents(
        self: &Arc<Self>,
        read: Arc<BTreeSet<NodeName>>,
        progress: &watch::Sender<Fsck>,
    ) -> BTreeSet<InodeId> {
        let (page, mut after, mut damaged) = (self.context.config.page, None, BTreeSet::new());
        let has_missing = progress.borrow().missing_blocks > 0;
        loop {
            let (this, read) = (self.clone(), read.clone());
            let check = move |this: &Self, view: ReadView| {
                let is_missing = |id, block: &Block| {
                    has_missing && this.bad_copies.redundancy(id, block, |it| read.contains(&it)) == 0
                };
                view.check_extents(after, page, is_missing)
            };
            let check_again = check.clone();
            let mut audit = self.context.host.blocking(move || check(&this, this.context.view())).await;
            if !audit.dangling.is_empty() {
                // The rows were changing as they were read. In the sequencer they hold still.
                let Ok(sure) = self.context.sequence(self, move |this, draft| check_again(this, draft.view())).await
                else {
                    self.context.tick().await;
                    continue;
                };
                audit = sure;
            }
            progress.send_modify(|figures| {
                audit.dangling.iter().for_each(|(_, it)| note_missing(figures, it.block));
                for file in audit.damaged {
                    if damaged.len() < DAMAGED_FILES_MAX {
                        damaged.insert(file);
                    } else {
                        figures.has_more_damaged_files |= !damaged.contains(&file);
                    }
                }
            });
            let Some(next) = audit.next else { return damaged };
            after = Some(next);
        }
    }

    async fn name_damaged(self: &Arc<Self>, files: BTreeSet<InodeId>, progress: &watch::Sender<Fsck>) {
        let mut search = PathSearch::of(files);
        while !search.is_done() {
            let this = self.clone();
            let step = move || {
                search.step(this.context.view(), this.context.config.page);
                search
            };
            search = self.context.host.blocking(step).await;
        }
        let (mut paths, mut bytes) = (Vec::new(), 0);
        for path in search.paths() {
            bytes += path.len();
            if bytes > DAMAGED_PATH_BYTES_MAX {
                break;
            }
            paths.push(path);
        }
        paths.sort_unstable();
        progress.send_modify(|figures| {
            figures.has_more_damaged_files |= bytes > DAMAGED_PATH_BYTES_MAX;
            figures.damaged_files = paths;
        });
    }

    /// Returns the datanodes that are live at the end, less those whose disks hang.
    async fn read_every_copy(&self, progress: &watch::Sender<Fsck>) -> BTreeSet<NodeName> {
        let mut started = BTreeSet::new();
        loop {
            {
                let registry = self.registry.read();
                let hangs = |it: &Datanode| it.hangs() || it.gauges.vitals.checking_for > READ_TIME_MAX;
                let (live, down): (Vec<&Datanode>, _) = registry.all().partition(|it| it.is_live() && !hangs(it));
                for datanode in live.iter().filter(|datanode| started.insert(datanode.name)) {
                    self.inventories.start_reading(datanode.name);
                }
                let readings = BTreeMap::from_iter(started.iter().map(|&name| (name, self.inventories.reading(name))));
                let total = |of: fn(ReadTotals) -> u64| {
                    readings.values().fold(0, |sum: u64, &(totals, _)| sum.saturating_add(of(totals)))
                };
                progress.send_replace(Fsck {
                    copies_read: total(|totals| totals.copies_read),
                    corrupt_copies: total(|totals| totals.corrupt_copies),
                    orphan_bytes: total(|totals| totals.unlisted_bytes),
                    datanodes_unread: down.iter().map(|datanode| datanode.name).collect(),
                    ..Fsck::default()
                });
                // One that was read, and has restarted since, may have come back empty.
                if live.iter().all(|datanode| !readings[&datanode.name].1 && datanode.is_accounted_for()) {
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
