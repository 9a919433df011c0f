//! Where each batch of the log is on disk: what replaying every splice comes to.

use std::collections::VecDeque;

use pactfs_commit::{Epoch, Mark, Splice};
use pactfs_types::Position;

use super::record::RecordAddress;

#[derive(Default)]
pub struct LogIndex {
    pub log_epoch: Epoch,
    pub decided: Position,
    /// The batch before `entries`.
    base: Mark,
    entries: VecDeque<(Epoch, RecordAddress)>,
    /// The newest record is always kept, for its log epoch.
    newest_record: RecordAddress,
}

impl LogIndex {
    pub fn first_position(&self) -> Position {
        self.base.position
    }

    pub fn length(&self) -> Position {
        Position(self.base.position.0 + self.entries.len() as u64)
    }

    pub fn mark_at(&self, position: Position) -> Option<Mark> {
        match position.0.checked_sub(self.base.position.0)? {
            0 => Some(self.base),
            count => {
                let (born, _) = *self.entries.get(count as usize - 1)?;
                Some(Mark { position, born, ..self.base.next(self.entries[0].0) })
            }
        }
    }

    pub fn holds(&self, mark: Mark) -> bool {
        self.mark_at(mark.position) == Some(mark)
    }

    /// The places of the batches that follow `position`.
    pub fn places_after(&self, position: Position) -> impl Iterator<Item = RecordAddress> {
        let skipped = position.0.saturating_sub(self.base.position.0) as usize;
        self.entries.range(skipped.min(self.entries.len())..).map(|(_, place)| *place)
    }

    pub fn start_afresh(&mut self, base: Mark) {
        (self.base, self.decided) = (base, base.position);
        self.entries.clear();
    }

    /// A splice that does not join on follows a gap: trimmed segments, a checkpoint, or damage.
    pub fn splice(&mut self, place: RecordAddress, Splice { log_epoch, tail, .. }: &Splice) {
        if !self.holds(tail.after) {
            self.start_afresh(tail.after);
        }
        self.entries.truncate((tail.after.position.0 - self.base.position.0) as usize);
        self.entries.extend(tail.entries.iter().map(|entry| (entry.born, place)));
        (self.log_epoch, self.newest_record) = (*log_epoch, place);
    }

    /// The oldest segment that is needed for the batches after `position`.
    pub fn first_segment_needed(&self, position: Position) -> u64 {
        self.places_after(position).next().unwrap_or(self.newest_record).segment
    }

    /// The last record in `segment` that the log rests on.
    pub fn last_record_in(&self, segment: u64) -> Option<RecordAddress> {
        let through = self.entries.partition_point(|(_, place)| place.segment <= segment);
        let last = through.checked_sub(1).map(|nth| self.entries[nth].1);
        [Some(self.newest_record), last].into_iter().flatten().find(|place| place.segment == segment)
    }

    pub fn forget_segment(&mut self, segment: u64) {
        while let Some((born, _)) = self.entries.front().filter(|(_, place)| place.segment <= segment) {
            self.base = self.base.next(*born);
            self.entries.pop_front();
        }
    }
}
