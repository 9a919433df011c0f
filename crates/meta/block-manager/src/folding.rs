//! Deciding when each file's patches are folded into its extents, and taking its fold through its steps.
//!
//! Folding changes a file's base, so readers must then fetch its map again. A file is therefore folded only once it has been left
//! alone and the sequencer has time, or once its patches are old, or when they are so many or so large that it is urgent.
//! This pass is apart from compaction, which may take hours, and it needs no datanode: a gathering that fails or is late is done
//! without, and the rounds go on beside a file that is slow.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use futures::stream::{self, StreamExt};
use pactfs_host::Task;
use pactfs_namespace::{FoldStep, Gathering, PatchedFile};
use pactfs_types::{InodeId, Position};
use parking_lot::Mutex;
use tokio::sync::{Semaphore, SetOnce};

use crate::compaction::{BUSY_SHARE, Compactor};

const FILES_AT_ONCE: usize = 8;
/// So many more may be under way, which have taken longer than the gap between two rounds.
const SLOW_FILES_MAX: usize = 8;
/// Patches that have outlasted this many rounds are folded whatever else goes on.
const PATIENT_ROUNDS: usize = 12;

/// The folds that have begun. They may outlast their round.
struct UnderWay {
    folds: Mutex<BTreeMap<InodeId, BegunFold>>,
    room: Arc<Semaphore>,
}

struct BegunFold {
    ended: Arc<SetOnce<()>>,
    _task: Task,
}

impl Compactor {
    pub async fn fold_forever(self: Arc<Self>) {
        let room = Arc::new(Semaphore::new(FILES_AT_ONCE + SLOW_FILES_MAX));
        let under_way = &UnderWay { folds: Mutex::default(), room };
        let (context, gap) = (&self.context, self.context.config.compaction_gap);
        let mut rounds = VecDeque::from([Position(0); PATIENT_ROUNDS]);
        loop {
            let (before_the_gap, sequenced) = (context.store.applied(), context.coordinator.sequencing_time());
            rounds.push_back(before_the_gap);
            let long_ago = rounds.pop_front().expect("one was just added");
            context.host.sleep(gap).await;
            let is_busy = context.coordinator.sequencing_time() - sequenced > gap.mul_f64(BUSY_SHARE);
            if self.may_rewrite() {
                self.fold_queued(under_way, if is_busy { Position(0) } else { before_the_gap }, long_ago).await;
            }
        }
    }

    async fn fold_queued(self: &Arc<Self>, under_way: &UnderWay, quiet_since: Position, long_ago: Position) {
        let (page, mut after) = (self.context.config.page, None);
        loop {
            let this = self.clone();
            let list = move || Vec::from_iter(this.context.view().patched_files(after).take(page));
            let mut files = self.context.host.blocking(list).await;
            after = files.get(page - 1).map(|last| last.file);
            files.retain(|file| file.is_urgent || file.oldest <= long_ago || file.newest <= quiet_since);
            files.sort_by_key(|file| !file.is_urgent);
            // One that is urgent has a round's time for the transactions that are older than its patches to end.
            let may_wait = |file: &PatchedFile| !file.is_folding || !(file.is_urgent || file.oldest <= long_ago);
            let fold = |file| self.start_fold(under_way, file, may_wait(&file));
            stream::iter(files).for_each_concurrent(FILES_AT_ONCE, fold).await;
            if after.is_none() {
                break;
            }
        }
    }

    /// Returns when the fold has ended, or has turned out to be slow.
    async fn start_fold(self: &Arc<Self>, under_way: &UnderWay, file: PatchedFile, may_wait: bool) {
        under_way.folds.lock().retain(|_, fold| !fold.ended.initialized());
        if under_way.folds.lock().contains_key(&file.file) {
            return;
        }
        let (room, ended) = (under_way.room.clone().acquire_owned().await, Arc::new(SetOnce::new()));
        let (this, end) = (self.clone(), ended.clone());
        let task = self.context.host.spawn(async move {
            this.fold_file(file, may_wait).await;
            drop(room);
            _ = end.set(());
        });
        under_way.folds.lock().insert(file.file, BegunFold { ended: ended.clone(), _task: task });
        _ = self.context.host.timeout(self.context.config.compaction_gap, ended.wait()).await;
    }

    /// If a step fails, a later round goes on from there.
    async fn fold_file(self: &Arc<Self>, PatchedFile { file, .. }: PatchedFile, may_wait: bool) {
        let (context, rows) = (&self.context, self.context.config.page);
        let Ok(Some(fold)) = context.sequence(self, move |_, draft| draft.begin_fold(file)).await else { return };
        let mut gathering = None;
        if fold.writes >= rows as u64 {
            // Gathering merges versions, which an open transaction must not be able to tell apart.
            let oldest_snapshot = context.coordinator.oldest_snapshot();
            if fold.newest <= oldest_snapshot {
                let this = self.clone();
                let holes = context.host.blocking(move || this.context.view().holes_policy(file, || oldest_snapshot));
                gathering = Some(Gathering { block_bytes: context.layout.block_bytes, holes: holes.await });
            } else if may_wait {
                return;
            }
        }
        loop {
            let this = self.clone();
            let plan = context.host.blocking(move || this.context.view().plan_fold(file, rows, gathering));
            let has_room = |step: &FoldStep| context.coordinator.admit_growth(&|pinned| step.growth_bytes(pinned));
            let Some(step) = plan.await.filter(has_room) else { return };
            let is_last = step.is_last();
            if let Some(run) = step.gathered().cloned() {
                // A repair can keep the datanodes busy for hours, and commits may be waiting for this pass.
                let deadline = context.host.now() + context.config.fetch_timeout;
                let is_stored =
                    self.rewrite(run, deadline, move |draft, _, txn, block| draft.fold(&step, Some((txn, block))));
                gathering = if is_stored.await { gathering } else { None };
            } else if context.sequence(self, move |_, draft| draft.fold(&step, None)).await.ok() != Some(true)
                || is_last
            {
                return;
            }
        }
    }
}
