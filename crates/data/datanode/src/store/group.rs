//! What a lane does with one group of requests: it writes their parts, and then syncs the copies that are whole or to be
//! kept.

use std::collections::BTreeMap;

use futures::channel::oneshot;
use pactfs_types::BlockId;
use pactfs_types::block_manager::StoredCopy;
use pactfs_types::datanode::{PART_BYTES, PartSet, Refusal};

use super::index::{Condition, other_content};
use super::part::{BlockPart, WholeBlock, wrong_checksum};
use super::partial::PartialCopy;
use super::record::{CopySize, pages_of};
use super::segments::Segments;
use super::volume::{Volume, warn_if_unfreed};

/// Every writer may have this many uploads, whatever the others have. One byte keeps an upload open.
const UPLOADS_ASSURED: usize = 64;

/// The copy, if the part's block is now whole and durable.
pub type PutOutcome = Result<Option<StoredCopy>, Refusal>;

/// A wish that some parts of a copy be durable.
pub struct KeepRequest {
    pub block: BlockId,
    pub parts: PartSet,
    /// Is told which of them are lacking.
    pub answer: oneshot::Sender<Result<PartSet, Refusal>>,
}

pub enum Taken {
    /// There is nothing to wait for.
    Answer(Option<StoredCopy>),
    /// The block is all written, and awaits the group's fsync.
    Whole,
}

pub struct GroupWriter<'a> {
    pub volume: &'a Volume,
    pub lane: usize,
    pub uploads: &'a mut BTreeMap<BlockId, PartialCopy>,
}

impl GroupWriter<'_> {
    pub fn take(&mut self, part: &BlockPart) -> Result<Taken, Refusal> {
        let (block, volume) = (part.whole.block, self.volume);
        if !self.uploads.contains_key(&block)
            && let Some(stored) = self.begin(part)?
        {
            return Ok(Taken::Answer(Some(stored)));
        }
        let upload = self.touch(block).expect("the upload has begun");
        if upload.admit(part)? {
            let written = promise_room(volume, upload, part)
                .and_then(|()| upload.write(part).map_err(|error| volume.refuse_write(error)));
            let is_wrong = upload.is_wrong(&volume.tag_key);
            // The parts that were kept may be the last that there are.
            if is_wrong || (written.is_err() && !self.is_kept(block)) {
                self.abandon(block);
            }
            written?;
            if is_wrong {
                return Err(wrong_checksum(block));
            }
        }
        Ok(if self.uploads[&block].is_whole() { Taken::Whole } else { Taken::Answer(None) })
    }

    fn touch(&mut self, block: BlockId) -> Option<&mut PartialCopy> {
        let upload = self.uploads.get_mut(&block)?;
        upload.read_once(&self.volume.tag_key);
        // The parts that an earlier process wrote count from when they are found.
        let found = upload.pages_written.saturating_sub(upload.place.size.pages);
        upload.place.size.pages += found;
        let mut index = self.volume.index.lock();
        index.uploads_bytes += CopySize { pages: found, ..upload.place.size }.footprint();
        index.touch_upload(block, self.volume.host.now());
        Some(upload)
    }

    fn is_kept(&self, block: BlockId) -> bool {
        self.volume.index.lock().upload(block).is_some_and(|upload| upload.is_kept)
    }

    /// Begins an upload, unless the store has the block already.
    fn begin(&mut self, part: &BlockPart) -> Result<Option<StoredCopy>, Refusal> {
        let (whole @ WholeBlock { block, bytes, checksum, fragment }, size) = (part.whole, CopySize::to_hold(part));
        let disk_free_bytes = self.volume.measure_free_bytes();
        let mut index = self.volume.index.lock();
        if let Some(held) = index.get(block) {
            let same = (held.stored.bytes, held.stored.fragment) == (bytes, fragment)
                && checksum.is_none_or(|checksum| checksum.agrees_with(held.stored.checksum))
                && part.copied_from.is_none_or(|checksum| checksum == held.stored.checksum);
            match held.condition {
                Condition::Doomed => return Err(Refusal::Busy),
                _ if !same && !part.is_open_ended => return Err(other_content(block)),
                Condition::Corrupt if part.copied_from.is_some() => {}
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

        let (place, file) = self.volume.segments.reserve(self.lane, size, part.is_open_ended).map_err(|error| {
            self.volume.index.lock().end_upload(block, size);
            self.volume.refuse_write(error)
        })?;
        self.volume.index.lock().note_place(block, place);
        self.uploads.insert(block, PartialCopy::new(whole, part.is_open_ended, part.kind, place, file));
        Ok(None)
    }

    pub fn abandon(&mut self, block: BlockId) {
        let upload = self.uploads.remove(&block).expect("only an upload is abandoned");
        self.volume.index.lock().end_upload(block, upload.place.size);
        forget_unfinished(&upload);
        warn_if_unfreed(self.volume.segments.release(&[upload.place]));
    }

    pub fn commit(&mut self, waiting: Vec<(BlockId, oneshot::Sender<PutOutcome>)>) {
        let finished = Vec::from_iter(waiting.iter().filter_map(|(block, _)| self.uploads.remove(block)));
        let Volume { host, tag_key, .. } = self.volume;
        let record = |upload: &PartialCopy| (upload.record(host.random() as u32, tag_key), upload.file.clone());
        let mut copies: Vec<_> = finished.iter().map(record).collect();
        copies.sort_unstable_by_key(|(record, _)| record.place);
        finished.iter().for_each(|upload| warn_if_unfreed(upload.give_back_rest()));
        // After a failed fsync nobody hears anything before the process halts.
        self.volume.or_halt("make copies durable", Segments::commit(&copies));
        finished.iter().for_each(forget_unfinished);

        let mut index = self.volume.index.lock();
        finished.iter().for_each(|upload| index.end_upload(upload.unfinished_record().copy.block, upload.place.size));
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

    /// Whether all of its parts are here, and some are not yet known to be durable.
    pub fn must_sync_for(&mut self, &KeepRequest { block, parts, .. }: &KeepRequest) -> bool {
        self.touch(block).is_some_and(|upload| {
            upload.is_streamed && parts.without(upload.parts).is_empty() && !parts.without(upload.parts_kept).is_empty()
        })
    }

    pub fn keep(&mut self, requests: Vec<KeepRequest>) {
        let mut copies = Vec::new();
        for request in &requests {
            if self.must_sync_for(request) {
                let upload = self.uploads.get_mut(&request.block).expect("it has just been found");
                upload.parts_kept = upload.parts;
                copies.push((upload.unfinished_record(), upload.file.clone()));
            }
        }
        copies.sort_unstable_by_key(|(record, _)| record.place);
        self.volume.or_halt("make parts durable", Segments::keep(&copies));
        copies.iter().for_each(|(record, _)| self.volume.index.lock().note_kept(record.copy.block));
        for KeepRequest { block, parts, answer } in requests {
            let lacking = self.lacking(block, parts);
            if lacking == Ok(PartSet::default()) {
                self.volume.index.lock().note_vouched(block, parts.numbers().count() as u32);
            }
            _ = answer.send(lacking);
        }
    }

    fn lacking(&self, block: BlockId, parts: PartSet) -> Result<PartSet, Refusal> {
        let Some(upload) = self.uploads.get(&block) else {
            let held = self.volume.index.lock().get(block);
            return held.map_or(Ok(parts), |held| held.vouch().map(|_| PartSet::default()));
        };
        // One that began with its end known has no slot to be kept in. It will soon be whole.
        Some(parts.without(upload.parts))
            .filter(|lacking| upload.is_streamed || !lacking.is_empty())
            .ok_or(Refusal::Busy)
    }

    /// No promise needs this. But left to pile up, the parts of big blocks reach the disk in one burst, and every
    /// other fsync on it, a namenode's included, waits behind them.
    pub fn write_back(&mut self, block: BlockId) {
        // An error that is given here may not be given again by the fsync.
        self.volume.or_halt("write a part", self.uploads.get_mut(&block).map_or(Ok(()), PartialCopy::write_back));
    }
}

/// Thousands of streams may be open, and most will end well short of a block.
fn promise_room(volume: &Volume, upload: &mut PartialCopy, part: &BlockPart) -> Result<(), Refusal> {
    if upload.is_streamed {
        let more = CopySize { pages: pages_of(part.chunks.table()), ..upload.place.size };
        let mut index = volume.index.lock();
        if more.footprint() > volume.last_known_room(&index) {
            return Err(Refusal::Full);
        }
        index.uploads_bytes += more.footprint();
        upload.place.size.pages += more.pages;
    }
    Ok(())
}

fn forget_unfinished(upload: &PartialCopy) {
    if upload.is_streamed {
        Segments::forget_unfinished(&*upload.file, &upload.place);
    }
}
