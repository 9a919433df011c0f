//! fsck: has every live datanode read all its copies, or those of some files, and then counts what each block is left with.
//!
//! It is an inventory pass that reads, so what it finds is repaired as any loss is. Its figures are of a moving
//! filesystem, not of one snapshot.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::channel::oneshot;
use pactfs_host::{Host, Instant, Task};
use pactfs_namespace::{Block, PathSearch, ReadView, TreeWalk};
use pactfs_types::block_manager::{Fsck, POLL_WAIT};
use pactfs_types::coordinator::Refusal;
use pactfs_types::{BlockId, CopyId, Error, FsPath, InodeId, NodeName};
use parking_lot::Mutex;
use tokio::sync::watch;

use crate::bad_copies::BadCopies;
use crate::context::Context;
use crate::inventory::{Inventories, ReadTotals};
use crate::registry::{Datanode, Registry};
use crate::spread::{confinement_of, could_be_wider};

/// A run that nobody has asked after for this long gives way to a new one.
const ABANDONED_AFTER: Duration = Duration::from_secs(5);
/// And after this long it stops by itself.
const STOPPED_AFTER: Duration = Duration::from_secs(60);
/// How many pages of a tree are read at once. It must be enough to keep all disks busy.
const TREE_PAGES: usize = 128;
/// A disk that takes so long over one read is given up. While nobody writes, it has no peers to be compared with.
const READ_TIME_MAX: Duration = Duration::from_secs(20);
/// A step that took longer than this was most likely paused.
const REST_MAX: Duration = Duration::from_secs(1);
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

    pub async fn poll(self: &Arc<Self>, id: u64, path: Option<&FsPath>) -> Result<Fsck, Refusal> {
        let (figures, ended) = self.join_or_start(id, path)?;
        _ = self.context.host.timeout(POLL_WAIT, ended).await;
        let figures = figures.borrow().clone();
        if let Some(run) = self.current.lock().as_mut().filter(|run| run.id == id) {
            run.delivered = figures.finished;
        }
        Ok(figures)
    }

    fn join_or_start(
        self: &Arc<Self>,
        id: u64,
        path: Option<&FsPath>,
    ) -> Result<(watch::Receiver<Fsck>, Ended), Refusal> {
        let (now, mut current) = (self.context.host.now(), self.current.lock());
        let run = match &mut *current {
            Some(run) if run.id == id => run,
            Some(run) if !run.delivered && now - run.last_asked < ABANDONED_AFTER => {
                return Err(Refusal::Busy("another fsck is running".to_owned()));
            }
            _ => {
                let ((progress, figures), (running, ended)) = (watch::channel(Fsck::default()), oneshot::channel());
                let tree = path.map(|path| {
                    let why = || Error::not_found(format!("there is no file or folder {path}; fsck follows no link"));
                    TreeWalk::of(self.context.view(), path).ok_or_else(why)
                });
                let task =
                    self.context.host.spawn(self.clone().run(tree.transpose()?, progress).map(|()| drop(running)));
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

    async fn run(self: Arc<Self>, tree: Option<TreeWalk>, progress: watch::Sender<Fsck>) {
        self.inventories.stop_reading();
        let checking = async {
            match tree {
                Some(tree) => self.check_tree(tree, &progress).await,
                None => self.check_all(&progress).await,
            }
        };
        tokio::select! {
            biased;
            files = checking => progress.send_modify(|figures| (figures.files, figures.finished) = (files, true)),
            () = self.stop_once_abandoned() => {}
        }
    }

    async fn stop_once_abandoned(&self) {
        loop {
            self.context.host.sleep(ABANDONED_AFTER).await;
            let mut current = self.current.lock();
            if current.take_if(|run| self.context.host.now() - run.last_asked > STOPPED_AFTER).is_some() {
                return self.inventories.stop_reading();
            }
        }
    }

    async fn read_rows<T: Send + 'static>(&self, read: impl FnOnce() -> T + Send + 'static) -> T {
        work_and_rest(&self.context.host, read).await
    }

    /// Returns the number of files.
    async fn check_all(self: &Arc<Self>, progress: &watch::Sender<Fsck>) -> u64 {
        let count = |read| async move {
            self.count_copies(&read, progress).await;
            self.check_extents(Arc::new(read), progress).await
        };
        let (read, damaged) = self.read_and_count(progress, |name| self.inventories.start_reading(name), count).await;
        if progress.borrow().corrupt_copies > 0 {
            self.await_discards(&read).await;
            // The last of them may not be decided yet.
            _ = self.context.sequence(self, |_, _| ()).await;
        }
        self.name_damaged(damaged, progress).await;
        self.context.view().counters().files
    }

    /// The same for some files. It goes in waves, and a block that comes in several is read and counted in each.
    async fn check_tree(self: &Arc<Self>, mut tree: TreeWalk, progress: &watch::Sender<Fsck>) -> u64 {
        let mut damaged = BTreeSet::new();
        while !tree.is_done() {
            let this = self.clone();
            let (files, rest) = self.read_rows(move || (this.choose_wave(&mut tree), tree)).await;
            let count = |read| {
                let (this, files, figures) = (self.clone(), files.clone(), progress.clone());
                self.read_rows(move || this.count_wave(files, &read, &figures))
            };
            let (_, found) = self.read_and_count(progress, |_| (), count).await;
            damaged.extend(found.into_iter().take(DAMAGED_FILES_MAX + 1 - damaged.len()));
            tree = rest;
        }
        progress.send_modify(|figures| figures.has_more_damaged_files = damaged.len() > DAMAGED_FILES_MAX);
        list_damaged(damaged.into_iter(), progress);
        tree.files
    }

    /// Returns the datanodes that were read, and what `count` makes of them. One that comes up during the count may be given
    /// new blocks, which would pass for missing. So it is read too, and the count is made again: at most once for each datanode.
    async fn read_and_count<F: Future>(
        &self,
        progress: &watch::Sender<Fsck>,
        begin: impl Fn(NodeName),
        count: impl Fn(BTreeSet<NodeName>) -> F,
    ) -> (BTreeSet<NodeName>, F::Output) {
        let (mut started, mut read) = (BTreeSet::new(), BTreeSet::new());
        loop {
            read.extend(self.await_reading(progress, &mut started, &begin).await);
            let uncounted = progress.borrow().clone();
            let found = count(read.clone()).await;
            if self.registry.read().all().all(|it| read.contains(&it.name) || !can_be_read(it)) {
                return (read, found);
            }
            progress.send_replace(uncounted);
        }
    }

    fn choose_wave(&self, tree: &mut TreeWalk) -> Vec<(String, Vec<BlockId>)> {
        let files = tree.step(self.context.view(), self.context.config.page * TREE_PAGES);
        for &block in BTreeSet::from_iter(files.iter().flat_map(|(_, blocks)| blocks)) {
            for (name, nonce) in self.context.view().block(block).iter().flat_map(Block::pieces) {
                self.inventories.choose(name, CopyId { block, nonce });
            }
        }
        files
    }

    /// Returns those of the files that are damaged.
    fn count_wave(
        &self,
        files: Vec<(String, Vec<BlockId>)>,
        read: &BTreeSet<NodeName>,
        progress: &watch::Sender<Fsck>,
    ) -> Vec<String> {
        let mut figures = progress.borrow().clone();
        let mut missing = BTreeSet::from_iter(files.iter().flat_map(|(_, blocks)| blocks).copied());
        missing.retain(|&id| {
            self.context.view().block(id).is_some_and(|block| !self.count(&mut figures, id, &block, read))
        });
        progress.send_replace(figures);
        files.into_iter().filter(|(_, blocks)| blocks.iter().any(|id| missing.contains(id))).map(|it| it.0).collect()
    }

    /// Returns whether the block can be had from the datanodes that were `read`.
    fn count(&self, figures: &mut Fsck, id: BlockId, block: &Block, read: &BTreeSet<NodeName>) -> bool {
        let (registry, was_read) = (self.registry.read(), |name| read.contains(&name));
        figures.blocks += 1;
        figures.unspread_blocks += u64::from(confinement_of(&registry, block).is_some());
        let is_readable = self.bad_copies.redundancy(id, block, was_read) > 0;
        if !is_readable {
            note_missing(figures, id);
        } else if self.bad_copies.is_short(id, block, was_read) || could_be_wider(&registry, block) {
            figures.under_replicated_blocks += 1;
        }
        is_readable
    }

    /// Counts the intact copies that each block has on the datanodes that were `read`.
    async fn count_copies(self: &Arc<Self>, read: &BTreeSet<NodeName>, progress: &watch::Sender<Fsck>) {
        let (page, mut after) = (self.context.config.page, None);
        loop {
            let this = self.clone();
            let blocks: Vec<_> = self.read_rows(move || this.context.view().blocks(after).take(page).collect()).await;
            progress
                .send_modify(|figures| blocks.iter().for_each(|(id, block)| _ = self.count(figures, *id, block, read)));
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
            let mut audit = self.read_rows(move || check(&this, this.context.view())).await;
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
            search = self.read_rows(step).await;
        }
        list_damaged(search.paths(), progress);
    }

    /// Calls `begin` for each live datanode that has not `started`. Returns those that are live at the end, less those whose disks hang.
    async fn await_reading(
        &self,
        progress: &watch::Sender<Fsck>,
        started: &mut BTreeSet<NodeName>,
        begin: impl Fn(NodeName),
    ) -> BTreeSet<NodeName> {
        loop {
            {
                let registry = self.registry.read();
                let (live, down): (Vec<&Datanode>, _) = registry.all().partition(|it| can_be_read(it));
                for datanode in live.iter().filter(|datanode| started.insert(datanode.name)) {
                    begin(datanode.name);
                }
                let readings = BTreeMap::from_iter(started.iter().map(|&name| (name, self.inventories.reading(name))));
                let total = |of: fn(ReadTotals) -> u64| {
                    readings.values().fold(0, |sum: u64, &(totals, _)| sum.saturating_add(of(totals)))
                };
                progress.send_modify(|figures| {
                    figures.copies_read = total(|totals| totals.copies_read);
                    figures.corrupt_copies = total(|totals| totals.corrupt_copies);
                    figures.orphan_bytes = total(|totals| totals.unlisted_bytes);
                    figures.datanodes_unread = down.iter().map(|datanode| datanode.name).collect();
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

fn can_be_read(datanode: &Datanode) -> bool {
    datanode.is_live() && !datanode.hangs() && datanode.gauges.vitals.checking_for <= READ_TIME_MAX
}

/// Rests for as long as the work took. So a walk has the namenode's disk for half the time at most, and slows when that is busy.
async fn work_and_rest<T: Send + 'static>(host: &Host, work: impl FnOnce() -> T + Send + 'static) -> T {
    let began = host.now();
    let result = host.blocking(work).await;
    host.sleep((host.now() - began).min(REST_MAX)).await;
    result
}

fn note_missing(figures: &mut Fsck, block: BlockId) {
    figures.missing_blocks += 1;
    if figures.missing.len() < MISSING_NAMED_MAX {
        figures.missing.push(block);
    }
}

fn list_damaged(found: impl Iterator<Item = String>, progress: &watch::Sender<Fsck>) {
    let (mut paths, mut bytes) = (Vec::new(), 0);
    for path in found {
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

#[cfg(test)]
mod tests {
    use super::*;

    /// Load can only lengthen the time, so this lower bound is sure.
    #[tokio::test]
    async fn a_walk_rests_for_as_long_as_each_step_took() {
        const STEP: Duration = Duration::from_millis(20);
        let host = Host::current();
        let began = host.now();
        work_and_rest(&host, || std::thread::sleep(STEP)).await;
        assert!(host.now() - began >= 2 * STEP);
    }
}
