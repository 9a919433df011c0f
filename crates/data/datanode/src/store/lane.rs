//! Group commit. A lane writes all the parts that have queued up, and then makes them durable together.
//!
//! All parts of a block go through one lane, and one thread at a time runs it. So a repeated part, the end of an
//! upload and its abandonment never race, and nothing is ever written to a place that has been released.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures::channel::oneshot;
use pactfs_host::{File, Instant};
use pactfs_types::block_manager::StoredCopy;
use pactfs_types::checksum::{BlockSum, PartSum};
use pactfs_types::datanode::{PART_BYTES, Refusal, SMALL_BLOCK_BYTES_MAX};
use pactfs_types::{BlockId, CopyId};
use parking_lot::Mutex;

use super::group_size::GroupSizer;
use super::index::{Condition, other_content};
use super::part::{BlockPart, WholeBlock, wrong_checksum};
use super::record::{Allocation, CopyRecord, CopySize, PAGE_BYTES, pages_of};
use super::segments::{LANES, Segments};
use super::volume::{Volume, warn_if_unfreed};
use crate::vitals::VitalsMeter;

/// Every writer may have this many uploads, whatever the others have. One byte keeps an upload open.
const UPLOADS_ASSURED: usize = 64;

/// The copy, if the part's block is now whole and durable.
pub type PutOutcome = Result<Option<StoredCopy>, Refusal>;

#[derive(Default)]
pub struct WriteLane {
    queue: Mutex<PartQueue>,
    /// Locked while a group is written.
    uploads: Mutex<BTreeMap<BlockId, PartialCopy>>,
}

#[derive(Default)]
struct PartQueue {
    parts: VecDeque<(BlockPart, oneshot::Sender<PutOutcome>)>,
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

struct PartialCopy {
    whole: WholeBlock,
    place: Allocation,
    file: Arc<dyn File>,
    sums: Vec<PartSum>,
    pages_written: u16,
    /// A bit for each part that has yet to come.
    parts_missing: u64,
    unflushed: bool,
}

enum Taken {
    /// There is nothing to wait for.
    Answer(Option<StoredCopy>),
    /// The block is all written, and awaits the group's fsync.
    Whole,
}

pub fn lane_of(&WholeBlock { block, bytes, .. }: &WholeBlock) -> usize {
    let spread = block.txn.session.0 ^ block.txn.seq ^ u64::from(block.index);
    if bytes <= SMALL_BLOCK_BYTES_MAX { 0 } else { 1 + spread as usize % (LANES - 1) }
}

impl WriteLane {
    /// Queues a part, and says whether the caller must now [`WriteLane::run`] the lane.
    pub fn submit(
        &self,
        part: BlockPart,
        answer: oneshot::Sender<PutOutcome>,
        queue_bytes_max: u64,
    ) -> Result<bool, Refusal> {
        let mut queue = self.queue.lock();
        if queue.bytes >= queue_bytes_max {
            return Err(Refusal::Busy);
        }
        queue.bytes += cost(&part);
        queue.parts.push_back((part, answer));
        Ok(!std::mem::replace(&mut queue.running, true))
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
            let bytes = group.iter().map(|(part, _)| cost(part)).sum();
            meter.time(&volume.host, bytes, || self.write_group(volume, lane, group, bytes));
        }
    }

    fn write_group(
        &self,
        volume: &Volume,
        lane: usize,
        group: Vec<(BlockPart, oneshot::Sender<PutOutcome>)>,
        bytes: u64,
    ) {
        let mut writer = GroupWriter { volume, lane, uploads: &mut self.uploads.lock() };
        let mut waiting = Vec::new();
        for (part, answer) in group {
            match if part.is_withdrawn() { Err(Refusal::Busy) } else { writer.take(&part) } {
                Ok(Taken::Whole) => waiting.push((part.whole.block, answer)),
                Ok(Taken::Answer(stored)) => _ = answer.send(Ok(stored)),
                Err(refusal) => _ = answer.send(Err(refusal)),
            }
        }
        let began = writer.uploads.values().any(|upload| upload.unflushed).then(|| volume.host.now());
        writer.commit(waiting);
        writer.flush_parts();
        if let Some(began) = began {
            self.queue.lock().sizer.note(bytes, volume.host.now() - began);
        }
    }

    pub fn abandon_idle(&self, volume: &Volume, lane: usize, idle_max: Duration) {
        let mut writer = GroupWriter { volume, lane, uploads: &mut self.uploads.lock() };
        let now = volume.host.now();
        let is_idle = |&block: &BlockId| now - volume.index.lock().upload_touched_at(block) > idle_max;
        for block in Vec::from_iter(writer.uploads.keys().copied().filter(is_idle)) {
            tracing::debug!(%block, "abandoned an upload");
            writer.abandon(block);
        }
    }

    fn next_group(&self, now: Instant) -> Option<Vec<(BlockPart, oneshot::Sender<PutOutcome>)>> {
        let queue = &mut *self.queue.lock();
        queue.moved_at = now;
        let (mut group, mut bytes) = (Vec::new(), 0);
        while bytes < queue.sizer.group_bytes()
            && let Some((part, answer)) = queue.parts.pop_front()
        {
            bytes += cost(&part);
            group.push((part, answer));
        }
        queue.bytes -= bytes;
        queue.running = !group.is_empty();
        queue.running.then_some(group)
    }
}

fn cost(part: &BlockPart) -> u64 {
    u64::from(pages_of(part)) * PAGE_BYTES
}

struct GroupWriter<'a> {
    volume: &'a Volume,
    lane: usize,
    uploads: &'a mut BTreeMap<BlockId, PartialCopy>,
}

impl GroupWriter<'_> {
    fn take(&mut self, part: &BlockPart) -> Result<Taken, Refusal> {
        let block = part.whole.block;
        if !self.uploads.contains_key(&block)
            && let Some(stored) = self.begin(part)?
        {
            return Ok(Taken::Answer(Some(stored)));
        }
        let upload = self.uploads.get_mut(&block).expect("the upload has begun");
        self.volume.index.lock().touch_upload(block, self.volume.host.now());
        if upload.is_new(part)?
            && let Err(refusal) = upload.write(part, |error| self.volume.refuse_write(error))
        {
            self.abandon(block);
            return Err(refusal);
        }
        Ok(if upload.parts_missing == 0 { Taken::Whole } else { Taken::Answer(None) })
    }

    /// Begins an upload, unless the store has the block already.
    fn begin(&mut self, part: &BlockPart) -> Result<Option<StoredCopy>, Refusal> {
        let (whole @ WholeBlock { block, bytes, checksum }, size) = (part.whole, CopySize::to_hold(part));
        let disk_free_bytes = self.volume.measure_free_bytes();
        let mut index = self.volume.index.lock();
        if let Some(held) = index.get(block) {
            let same = held.stored.bytes == bytes && checksum.is_none_or(|checksum| checksum == held.stored.checksum);
            match held.condition {
                Condition::Doomed => return Err(Refusal::Busy),
                _ if !same => return Err(other_content(block)),
                Condition::Corrupt if part.replaces_rot => {}
                _ => return held.vouch().map(Some),
            }
        }
        if size.footprint() > self.volume.room(&index, disk_free_bytes) {
            return Err(Refusal::Full);
        }
        let is_crowded = index.uploads() >= self.volume.uploads_max && bytes > PART_BYTES;
        if is_crowded && index.uploads_of(part.writer) >= UPLOADS_ASSURED {
            return Err(Refusal::Busy);
        }
        index.begin_upload(block, size, part.writer)?;
        drop(index);

        let (place, file) = self.volume.segments.reserve(self.lane, size).map_err(|error| {
            self.volume.index.lock().end_upload(block, size);
            self.volume.refuse_write(error)
        })?;
        let sums = vec![PartSum::default(); bytes.div_ceil(PART_BYTES) as usize];
        let parts_missing = u64::MAX >> (u64::BITS - bytes.div_ceil(PART_BYTES));
        let upload = PartialCopy { whole, place, file, sums, pages_written: 0, parts_missing, unflushed: false };
        self.uploads.insert(block, upload);
        Ok(None)
    }

    fn abandon(&mut self, block: BlockId) {
        let upload = self.uploads.remove(&block).expect("only an upload is abandoned");
        self.volume.index.lock().end_upload(block, upload.place.size);
        warn_if_unfreed(self.volume.segments.release(&[upload.place]));
    }

    fn commit(&mut self, waiting: Vec<(BlockId, oneshot::Sender<PutOutcome>)>) {
        let mut reserved = Vec::new();
        let finish = |(block, _): &(BlockId, _)| {
            let PartialCopy { mut place, file, sums, pages_written, .. } = self.uploads.remove(block)?;
            reserved.push((*block, place.size));
            place.size.pages = pages_written;
            let copy = CopyId { block: *block, nonce: self.volume.host.random() as u32 };
            Some((CopyRecord { copy, checksum: BlockSum::of(sums), place }, file))
        };
        let mut copies: Vec<_> = waiting.iter().filter_map(finish).collect();
        copies.sort_unstable_by_key(|(record, _)| record.place);
        // After a failed fsync nobody hears anything before the process halts.
        self.volume.or_halt("make copies durable", Segments::commit(&copies));

        let mut index = self.volume.index.lock();
        reserved.into_iter().for_each(|(block, size)| index.end_upload(block, size));
        for (record, _) in &copies {
            // A crash before the old copy is forgotten leaves both. The new one lies later, so recovery takes that.
            if let Some(replaced) = index.get(record.copy.block) {
                index.doom(replaced.stored.copy);
            }
            index.insert(*record);
            index.judge(record.copy, true).expect("it has just been inserted");
            index.events.stored.push(record.copy);
        }
        let stored = |(block, answer)| (index.get(block).map(|held| held.stored), answer);
        let answers: Vec<_> = waiting.into_iter().map(stored).collect();
        drop(index);
        answers.into_iter().for_each(|(stored, answer)| _ = answer.send(Ok(stored)));
    }

    /// No promise needs this. But left to pile up, the parts of big blocks reach the disk in one burst, and every
    /// other fsync on it, a namenode's included, waits behind them.
    fn flush_parts(&mut self) {
        let mut flushed = None;
        for upload in self.uploads.values_mut() {
            if std::mem::take(&mut upload.unflushed)
                && flushed.replace(upload.place.segment) != Some(upload.place.segment)
            {
                self.volume.or_halt("write a part", upload.file.sync());
            }
        }
    }
}

impl PartialCopy {
    /// Whether this part has yet to be written. A repeat must be the same as the first.
    fn is_new(&self, part: &BlockPart) -> Result<bool, Refusal> {
        let missing = self.parts_missing & bit(part) != 0;
        if part.whole == self.whole && (missing || self.sums[number(part)] == part.sum) {
            Ok(missing)
        } else {
            Err(other_content(part.whole.block))
        }
    }

    fn write(&mut self, part: &BlockPart, refuse: impl Fn(io::Error) -> Refusal) -> Result<(), Refusal> {
        self.place.write(&*self.file, part).map_err(refuse)?;
        self.sums[number(part)] = part.sum;
        self.pages_written += pages_of(part);
        self.parts_missing &= !bit(part);
        self.unflushed = true;
        let is_wrong = |checksum| checksum != BlockSum::of(self.sums.iter().copied());
        if self.parts_missing == 0 && self.whole.checksum.is_some_and(is_wrong) {
            return Err(wrong_checksum(self.whole.block));
        }
        Ok(())
    }
}

fn bit(part: &BlockPart) -> u64 {
    const { assert!(pactfs_types::config::BLOCK_BYTES_MAX / PART_BYTES <= u64::BITS) };
    1 << number(part)
}

fn number(part: &BlockPart) -> usize {
    (part.offset() / PART_BYTES) as usize
}
