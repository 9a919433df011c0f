//! Group commit. A lane writes all the parts that have queued up, and then makes them durable together.
//!
//! All parts of a block go through one lane, and one thread at a time runs it. So a repeated part, the end of an
//! upload and its abandonment never race, and nothing is ever written to a place that has been released.

use std::collections::{BTreeMap, VecDeque};

use futures::channel::oneshot;
use pactfs_host::Instant;
use pactfs_types::BlockId;
use pactfs_types::datanode::{Refusal, SMALL_BLOCK_BYTES_MAX};
use parking_lot::Mutex;

use super::group::{GroupWriter, KeepRequest, PutOutcome, Taken};
use super::group_size::GroupSizer;
use super::part::{BlockPart, WholeBlock};
use super::partial::{PartialCopy, RUN_PARTS};
use super::record::{CopyRecord, PAGE_BYTES, pages_of};
use super::segments::{LANES, Segments};
use super::volume::{Volume, warn_if_unfreed};
use crate::config::Tunables;
use crate::vitals::{DiskWork, VitalsMeter};

/// A lane's whole queue, if its parts are full.
const FOLLOWERS_SOUGHT_MAX: usize = 512;

pub enum LaneRequest {
    Put(BlockPart, oneshot::Sender<PutOutcome>),
    Keep(KeepRequest),
}

#[derive(Default)]
pub struct WriteLane {
    queue: Mutex<PartQueue>,
    /// Locked while a group is written.
    uploads: Mutex<BTreeMap<BlockId, PartialCopy>>,
}

#[derive(Default)]
struct PartQueue {
    parts: VecDeque<LaneRequest>,
    bytes: u64,
    running: bool,
    sizer: GroupSizer,
    /// When the last group was begun.
    moved_at: Instant,
    /// How many puts of each block await their answers.
    awaited: BTreeMap<BlockId, u32>,
}

/// Counts a put as waiting until it is dropped. The lane cannot do that, since it answers before it is done with a group.
pub struct WaitingPut<'a> {
    lane: &'a WriteLane,
    block: BlockId,
}

impl Drop for WaitingPut<'_> {
    fn drop(&mut self) {
        let awaited = &mut self.lane.queue.lock().awaited;
        let puts = awaited.get_mut(&self.block).expect("it was counted when it came");
        *puts -= 1;
        if *puts == 0 {
            awaited.remove(&self.block);
        }
    }
}

pub fn lane_of(&WholeBlock { block, bytes, .. }: &WholeBlock) -> usize {
    if bytes <= SMALL_BLOCK_BYTES_MAX { 0 } else { lane_of_large(block) }
}

pub fn lane_of_large(block: BlockId) -> usize {
    1 + (block.txn.session.0 ^ block.txn.seq ^ u64::from(block.index)) as usize % (LANES - 1)
}

impl WriteLane {
    /// Queues a request, and says whether the caller must now [`WriteLane::run`] the lane.
    pub fn submit(&self, request: LaneRequest, queue_bytes_max: u64) -> Result<bool, Refusal> {
        let mut queue = self.queue.lock();
        if queue.bytes >= queue_bytes_max {
            return Err(Refusal::Busy);
        }
        queue.bytes += cost(&request);
        queue.parts.push_back(request);
        Ok(!std::mem::replace(&mut queue.running, true))
    }

    /// Takes up an unfinished copy that recovery has found, unless it has found another of that block.
    pub fn adopt(&self, volume: &Volume, record: CopyRecord) -> std::io::Result<()> {
        let (block, file) = (record.copy.block, volume.segments.reopen(record.place.segment)?);
        let mut index = volume.index.lock();
        if index.get(block).is_none() && index.begin_upload(block, record.place.size, None).is_ok() {
            index.note_place(block, record.place);
            index.note_kept(block);
            index.touch_upload(block, volume.host.now());
            drop(index);
            self.uploads.lock().insert(block, PartialCopy::recovered(record, file));
        } else {
            drop(index);
            Segments::forget_unfinished(&*file, &record.place);
            warn_if_unfreed(volume.segments.release(&[record.place]));
        }
        Ok(())
    }

    pub fn count_waiting(&self, block: BlockId) -> WaitingPut<'_> {
        *self.queue.lock().awaited.entry(block).or_default() += 1;
        WaitingPut { lane: self, block }
    }

    pub fn queued(&self) -> usize {
        self.queue.lock().parts.len()
    }

    /// When the last group was begun, if a put of `block` waits in it or behind it.
    pub fn moved_at(&self, block: BlockId) -> Option<Instant> {
        let queue = self.queue.lock();
        queue.awaited.contains_key(&block).then_some(queue.moved_at)
    }

    /// Writes groups until the queue is empty.
    pub fn run(&self, volume: &Volume, meter: &VitalsMeter, lane: usize) {
        while let Some(group) = self.next_group(volume.host.now()) {
            let writer = GroupWriter { volume, lane, uploads: &mut self.uploads.lock() };
            meter.time(&volume.host, || self.write_group(writer, group));
        }
    }

    fn write_group(&self, mut writer: GroupWriter<'_>, group: Vec<LaneRequest>) -> DiskWork {
        let (mut waiting, mut to_keep, mut growing, mut bytes) = (Vec::new(), Vec::new(), Vec::new(), 0);
        for request in group {
            let cost = cost(&request);
            match request {
                LaneRequest::Keep(keep) => to_keep.push(keep),
                LaneRequest::Put(part, answer) if part.is_withdrawn() => _ = answer.send(Err(Refusal::Busy)),
                LaneRequest::Put(part, answer) => {
                    bytes += cost;
                    match writer.take(&part) {
                        Ok(Taken::Whole) => waiting.push((part.whole.block, answer)),
                        Ok(Taken::Answer(stored)) => {
                            growing.push(part.whole.block);
                            _ = answer.send(Ok(stored));
                        }
                        Err(refusal) => _ = answer.send(Err(refusal)),
                    }
                }
            }
        }
        let is_synced = !waiting.is_empty() || to_keep.iter().any(|keep| writer.must_sync_for(keep));
        let began = writer.volume.host.now();
        writer.commit(waiting);
        writer.keep(to_keep);
        if is_synced && bytes > 0 {
            self.queue.lock().sizer.note(bytes, writer.volume.host.now() - began);
        }
        growing.into_iter().for_each(|block| writer.write_back(block));
        DiskWork { bytes, is_synced }
    }

    /// Gives up the uploads whose writers have fallen silent, or have been aborted.
    pub fn abandon_idle(&self, volume: &Volume, lane: usize, tunables: &Tunables) {
        let mut writer = GroupWriter { volume, lane, uploads: &mut self.uploads.lock() };
        let now = volume.host.now();
        let is_idle = |&block: &BlockId| {
            let upload = volume.index.lock().upload(block).expect("the index has every upload");
            let idle_max = if upload.is_kept { tunables.kept_idle_max } else { tunables.upload_idle_max };
            upload.is_revoked || now - upload.touched_at > idle_max
        };
        for block in Vec::from_iter(writer.uploads.keys().copied().filter(is_idle)) {
            tracing::debug!(%block, "abandoned an upload");
            writer.abandon(block);
        }
    }

    fn next_group(&self, now: Instant) -> Option<Vec<LaneRequest>> {
        let queue = &mut *self.queue.lock();
        queue.moved_at = now;
        let (mut group, mut bytes) = (Vec::new(), 0);
        while bytes < queue.sizer.group_bytes()
            && let Some(request) = queue.parts.pop_front()
        {
            let (first, followers) = (group.len(), queue.take_followers(&request));
            group.push(request);
            group.extend(followers);
            bytes += group[first..].iter().map(cost).sum::<u64>();
        }
        queue.bytes -= bytes;
        queue.running = !group.is_empty();
        queue.running.then_some(group)
    }
}

impl PartQueue {
    /// Takes the parts that continue this one on the disk, if they are among the next few. The page cache does not gather those that
    /// bypass it, so without this a hard disk that several writers share would seek for each.
    fn take_followers(&mut self, request: &LaneRequest) -> Vec<LaneRequest> {
        let LaneRequest::Put(first @ BlockPart { bypasses_cache: true, .. }, _) = request else { return Vec::new() };
        let take = |number| {
            let is_it = |other: &LaneRequest| matches!(other, LaneRequest::Put(it, _) if (it.whole.block, it.number()) == (first.whole.block, number));
            self.parts.remove(self.parts.iter().take(FOLLOWERS_SOUGHT_MAX).position(is_it)?)
        };
        (first.number() + 1..first.number() + RUN_PARTS).map_while(take).collect()
    }
}

fn cost(request: &LaneRequest) -> u64 {
    match request {
        LaneRequest::Put(part, _) => u64::from(pages_of(part.chunks.table())) * PAGE_BYTES,
        LaneRequest::Keep(_) => PAGE_BYTES,
    }
}
