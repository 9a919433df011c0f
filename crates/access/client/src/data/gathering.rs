//! One memory budget for all of a client's streams, and the parts that each has gathered for its next stretch.
//!
//! A long stretch is good for a disk, so a stream gathers parts before it sends them. But a program may write a thousand
//! files in turn. So when gathered parts fill half the budget, the stream that has most sends them early. The other half
//! is then free or on its way, so a writer that waits for memory never waits for another writer.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::channel::{mpsc, oneshot};
use pactfs_compression::StoredChunks;
use pactfs_types::BlockId;
use pactfs_types::checksum::PartSum;
use parking_lot::Mutex;
use tokio::sync::Semaphore;

use super::budgets::MemoryPermit;
use crate::config::Options;

pub struct StreamBudget {
    parts: Arc<Semaphore>,
    stretch_parts: usize,
    lagging_parts_max: usize,
    gathered_max: usize,
    table: Mutex<GatheringTable>,
}

#[derive(Default)]
struct GatheringTable {
    blocks: BTreeMap<BlockId, (Vec<GatheredPart>, mpsc::UnboundedSender<GatheredStretch>)>,
    gathered: usize,
}

/// What one part takes.
pub struct PartRoom {
    pub window: StreamWindow,
    /// Until it is safe on two disks.
    pub in_window: MemoryPermit,
    /// Until it is freed, which a slow third copy may put off.
    pub in_budget: MemoryPermit,
}

pub struct GatheredPart {
    pub compressed: oneshot::Receiver<(PartSum, StoredChunks)>,
    pub room: PartRoom,
}

pub struct GatheredStretch {
    pub parts: Vec<GatheredPart>,
    pub ends_block: bool,
}

/// Bounds the parts of one stream, whichever of its blocks they are in.
#[derive(Clone)]
pub struct StreamWindow {
    not_safe: Arc<Semaphore>,
    /// Those that are safe, and are kept for a last copy.
    lagging: Arc<Semaphore>,
}

/// What the parts of a stretch take of their stream's window. A block that is not streamed takes nothing.
#[derive(Default)]
pub struct StretchShare {
    window: Option<StreamWindow>,
    in_window: Vec<MemoryPermit>,
}

impl StretchShare {
    /// Takes a part's share of the window, and gives its share of the client's budget.
    pub fn add(&mut self, PartRoom { window, in_window, in_budget }: PartRoom) -> MemoryPermit {
        self.window = Some(window);
        self.in_window.push(in_window);
        in_budget
    }

    /// Waits for room among the stream's lagging parts, and then lets its writer go on.
    pub async fn into_lagging(self) -> Option<MemoryPermit> {
        self.window.clone()?.lagging.acquire_many_owned(self.in_window.len() as u32).await.ok()
    }
}

/// A block that takes more parts. Dropping it drops those that have not been sent.
pub struct FillingBlock {
    budget: Arc<StreamBudget>,
    id: BlockId,
}

impl StreamBudget {
    pub fn new(options: &Options) -> Arc<Self> {
        Arc::new(Self {
            parts: Arc::new(Semaphore::new(options.stream_parts_max as usize)),
            stretch_parts: options.stretch_parts as usize,
            lagging_parts_max: options.lagging_parts_max.max(options.stretch_parts) as usize,
            gathered_max: options.stream_parts_max as usize / 2,
            table: Mutex::default(),
        })
    }

    pub fn new_window(&self) -> StreamWindow {
        let [not_safe, lagging] = [2 * self.stretch_parts, self.lagging_parts_max].map(Semaphore::new).map(Arc::new);
        StreamWindow { not_safe, lagging }
    }

    pub async fn room(&self, window: &StreamWindow) -> PartRoom {
        let take = async |from: &Arc<Semaphore>| from.clone().acquire_owned().await.expect("budgets are never closed");
        PartRoom { window: window.clone(), in_window: take(&window.not_safe).await, in_budget: take(&self.parts).await }
    }

    /// The budget bounds what the receiver may have queued.
    pub fn begin_block(self: &Arc<Self>, id: BlockId) -> (FillingBlock, mpsc::UnboundedReceiver<GatheredStretch>) {
        let (sender, stretches) = mpsc::unbounded();
        self.table.lock().blocks.insert(id, (Vec::new(), sender));
        (FillingBlock { budget: self.clone(), id }, stretches)
    }
}

impl FillingBlock {
    pub fn add(&self, part: GatheredPart, ends_block: bool) {
        let table = &mut *self.budget.table.lock();
        let (parts, _) = table.blocks.get_mut(&self.id).expect("a block is listed while it fills");
        parts.push(part);
        table.gathered += 1;
        if ends_block || parts.len() >= self.budget.stretch_parts {
            table.send(self.id, ends_block);
        } else if table.gathered > self.budget.gathered_max {
            let fullest = table.blocks.iter().max_by_key(|(_, (parts, _))| parts.len()).map_or(self.id, |(&id, _)| id);
            table.send(fullest, false);
        }
    }
}

impl Drop for FillingBlock {
    fn drop(&mut self) {
        let table = &mut *self.budget.table.lock();
        table.gathered -= table.blocks.remove(&self.id).map_or(0, |(parts, _)| parts.len());
    }
}

impl GatheringTable {
    fn send(&mut self, id: BlockId, ends_block: bool) {
        let (parts, sender) = self.blocks.get_mut(&id).expect("a block is listed while it fills");
        self.gathered -= parts.len();
        // If the upload has failed, so has the transaction.
        _ = sender.unbounded_send(GatheredStretch { parts: std::mem::take(parts), ends_block });
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn a_thousand_streams_that_are_written_in_turn_stay_within_the_budget_and_never_wait_for_one_another() {
        let budget = StreamBudget::new(&Options::default());
        let begin = |index| (budget.begin_block(BlockId { txn: Default::default(), index }), budget.new_window());
        let (mut streams, mut sent) = (Vec::from_iter((0..1000).map(begin)), 0);
        for turn in 0..5000 {
            let ((block, _), window) = &streams[turn % 1000];
            let room = budget.room(window).now_or_never().expect("all that was sent has been freed");
            block.add(GatheredPart { compressed: oneshot::channel().1, room }, false);
            for ((_, stretches), _) in &mut streams {
                sent += stretches.try_recv().map_or(0, |stretch| stretch.parts.len());
            }
        }
        assert!((5000 - 256..5000).contains(&sent), "{sent}");
        drop(streams);
        assert_eq!((budget.table.lock().gathered, budget.parts.available_permits()), (0, 512));
    }
}
