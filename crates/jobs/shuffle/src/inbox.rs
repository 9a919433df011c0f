//! What holders have [pushed](crate::pushing) to this worker for the reduces of one job, until those take it.
//!
//! Pieces are keyed by their partition and their run's fingerprint, so none is ever stale. They are kept only in memory, and a
//! push for which there is no room is refused.

use std::sync::Arc;

use bytes::Bytes;
use pactfs_job_api::runs::RunId;
use pactfs_records::Partition;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::cut::{Cut, CutList, RunSegment, length};

#[derive(Default)]
pub(crate) struct Inbox(Mutex<FxHashMap<Partition, Vec<Delivery>>>);

/// One partition's share of one push.
struct Delivery {
    runs: Arc<[RunId]>,
    cut: Cut,
    /// For the whole push, whose pieces share one buffer.
    budget: Arc<OwnedSemaphorePermit>,
}

/// One partition's lines in each of the runs that were pushed. They count against the budget until this is dropped.
#[derive(Default)]
pub(crate) struct PushedPieces {
    pub lines: FxHashMap<RunId, Bytes>,
    _budgets: Vec<Arc<OwnedSemaphorePermit>>,
}

impl Inbox {
    /// Keeps a cut of `runs` for each of `partitions`. `memory` has a permit for each byte.
    pub fn accept(
        &self,
        memory: &Arc<Semaphore>,
        runs: Arc<[RunId]>,
        partitions: Vec<Partition>,
        (list, body): (CutList, Bytes),
    ) -> Result<(), String> {
        let segments: usize = list.iter().flatten().map(Vec::len).sum();
        let bytes =
            body.len() + size_of_val(&*runs) + segments * size_of::<RunSegment>() + list.len() * size_of::<Delivery>();
        let budget = u32::try_from(bytes).ok().and_then(|bytes| memory.clone().try_acquire_many_owned(bytes).ok());
        let budget = Arc::new(budget.ok_or("it has no room")?);
        let is_whole = |cut: &Cut| cut.is_enclosed() && cut.segments.iter().all(|it| (it.run as usize) < runs.len());
        let cuts: Option<Vec<Cut>> = Cut::unpack(list, body)?.into_iter().map(|cut| cut.filter(is_whole)).collect();
        let cuts = cuts.filter(|cuts| cuts.len() == partitions.len()).ok_or("a push lacks some of its bytes")?;
        let mut deliveries = self.0.lock();
        for (partition, cut) in partitions.into_iter().zip(cuts) {
            deliveries.entry(partition).or_default().push(Delivery { runs: runs.clone(), cut, budget: budget.clone() });
        }
        Ok(())
    }

    /// Hands over all that has come for a partition. A later attempt at its reduce fetches that again.
    pub fn take(&self, partition: &Partition) -> PushedPieces {
        let (deliveries, mut pushed) = (self.0.lock().remove(partition), PushedPieces::default());
        for Delivery { runs, cut: Cut { segments, mut enclosed }, budget } in deliveries.into_iter().flatten() {
            pushed.lines.extend(runs.iter().map(|&run| (run, Bytes::new())));
            let piece = |it: RunSegment| (runs[it.run as usize], enclosed.split_to(length(&it.bytes) as usize));
            pushed.lines.extend(segments.into_iter().map(piece));
            pushed._budgets.push(budget);
        }
        pushed
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::cut::SegmentSource;

    #[test]
    fn pushes_take_no_more_than_their_memory_and_give_it_back_once_they_are_merged() {
        let (inbox, memory) = (Inbox::default(), Arc::new(Semaphore::new(2500)));
        let (partition, run) = (Partition::Hash { number: 3 }, |map| RunId { map, bytes: 1000, fingerprint: 7 });
        let push = |map, source| {
            let cut = (vec![Some(vec![RunSegment { run: 1, bytes: 0..1000, source }])], vec![b'x'; 1000].into());
            inbox.accept(&memory, [run(map), run(map + 1)].into(), vec![partition.clone()], cut)
        };
        assert!(push(0, SegmentSource::Holder).is_err());
        assert_eq!([0, 2, 4].map(|map| push(map, SegmentSource::Enclosed).is_ok()), [true, true, false]);
        assert!(inbox.take(&Partition::Hash { number: 2 }).lines.is_empty());
        let pushed = inbox.take(&partition);
        let bytes = [0, 1, 2, 3, 4].map(|map| pushed.lines.get(&run(map)).map(Bytes::len));
        assert_eq!(bytes, [Some(0), Some(1000), Some(0), Some(1000), None]);
        assert!(push(4, SegmentSource::Enclosed).is_err());
        drop(pushed);
        assert_eq!(memory.available_permits(), 2500);
    }
}
