//! The replicated log, as far as it is kept in memory: its undecided batches, and the latest decided ones.
//!
//! The specification sends whole logs. The code sends only tails, so it needs *log matching* to find where two logs
//! agree. Each batch records the epoch in which it was first prepared. An epoch has one coordinator and one installed
//! log, so two logs that have a batch of the same epoch at the same position (the same [`Mark`]) are equal up to there.
//!
//! A decided batch is never removed from a log's end. Older ones than those kept here are on the disk or in the store,
//! from where a namenode that is catching up fetches them.

use std::collections::VecDeque;

use bytes::Bytes;
use pactfs_types::Position;
use serde::{Deserialize, Serialize};

use crate::Epoch;

pub const BATCH_BYTES_MAX: usize = 32 << 20;
/// A tail travels in one frame.
const TAIL_BYTES_MAX: usize = 56 << 20;
/// Charged for each batch, so that a bound on bytes also bounds their number.
const ENTRY_OVERHEAD_BYTES: usize = 1 << 10;

/// Names a batch, and with it all the log before. The default is the start of every log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mark {
    pub position: Position,
    pub born: Epoch,
    /// The epoch in which the log's first batch was born. It tells one filesystem from another.
    pub origin: Epoch,
}

impl Mark {
    /// The mark of a batch that follows this one.
    pub fn next(self, born: Epoch) -> Self {
        let origin = if self.origin == Epoch::default() { born } else { self.origin };
        Self { position: Position(self.position.0.saturating_add(1)), born, origin }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogEntry {
    pub born: Epoch,
    pub batch: Bytes,
}

/// What a batch counts for against a bound on memory.
pub fn weight(batch: &Bytes) -> usize {
    batch.len() + ENTRY_OVERHEAD_BYTES
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tail {
    pub after: Mark,
    pub entries: Vec<LogEntry>,
}

impl Tail {
    /// `after`, and then the mark of each entry.
    pub fn marks(&self) -> impl Iterator<Item = Mark> + use<'_> {
        let mut entries = self.entries.iter();
        std::iter::successors(Some(self.after), move |mark| Some(mark.next(entries.next()?.born)))
    }

    pub fn last(&self) -> Mark {
        self.marks().last().unwrap_or(self.after)
    }
}

/// The one way in which a log changes: it now ends with `tail`, in place of whatever followed `tail.after`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Splice {
    pub log_epoch: Epoch,
    pub tail: Tail,
    /// At least this much of the resulting log is decided.
    pub decided: Position,
}

/// What others need to know of a log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Standing {
    /// The view under which the log was installed. Catch-up never raises it.
    pub log_epoch: Epoch,
    pub decided: Mark,
    pub last: Mark,
}

impl Standing {
    /// A longer log from an earlier view loses: what it has over the other was aborted.
    pub fn rank(&self) -> (Epoch, Position) {
        (self.log_epoch, self.last.position)
    }

    /// Whether this log may be caught up to `decided`. A store whose own log was lost stands at a mark that no log
    /// holds, so taking it would cut the batches that follow, voted for or not. Only a log that never voted may.
    /// And only such a store may be taken back to an earlier position.
    pub fn may_catch_up_to(&self, decided: Mark) -> bool {
        let has_log = decided.born != Epoch::default() || decided.position == Position(0);
        (has_log || self.log_epoch == Epoch::default())
            && (decided.position >= self.decided.position || self.decided.born == Epoch::default())
            && !Past::from(self.decided).is_foreign_to(decided.into())
    }
}

#[derive(Clone, Debug)]
pub struct MemoryLog {
    log_epoch: Epoch,
    /// The batch before `entries`. It is decided.
    base: Mark,
    entries: VecDeque<LogEntry>,
    decided: Position,
    /// The weight of the decided `entries`.
    recent_bytes: usize,
}

impl MemoryLog {
    pub fn new(log_epoch: Epoch, undecided: Tail) -> Self {
        let Tail { after: base, entries } = undecided;
        Self { log_epoch, base, entries: entries.into(), decided: base.position, recent_bytes: 0 }
    }

    pub fn log_epoch(&self) -> Epoch {
        self.log_epoch
    }

    pub fn length(&self) -> Position {
        Position(self.base.position.0 + self.entries.len() as u64)
    }

    pub fn decided(&self) -> Position {
        self.decided
    }

    pub fn standing(&self) -> Standing {
        let mark = |position| self.mark_at(position).expect("a log holds its own ends");
        Standing { log_epoch: self.log_epoch, decided: mark(self.decided), last: mark(self.length()) }
    }

    fn mark_at(&self, position: Position) -> Option<Mark> {
        match position.0.checked_sub(self.base.position.0)? {
            0 => Some(self.base),
            count => {
                let born = self.entries.get(count as usize - 1)?.born;
                Some(Mark { position, born, ..self.base.next(self.entries[0].born) })
            }
        }
    }

    pub fn holds(&self, mark: Mark) -> bool {
        self.mark_at(mark.position) == Some(mark)
    }

    fn count_through(&self, position: Position) -> usize {
        (position.0 - self.base.position.0) as usize
    }

    /// A place where `other` is known to agree with this log.
    fn shared_with(&self, other: &Standing) -> Option<Mark> {
        [other.last, other.decided].into_iter().find(|mark| self.holds(*mark))
    }

    /// The weight of the decided batches that `other` lacks, unless it lacks more than are here.
    pub fn recent_bytes_missing_from(&self, other: &Standing) -> Option<usize> {
        let decided = self.count_through(self.decided);
        let shared = self.count_through(self.shared_with(other)?.position).min(decided);
        Some(self.entries.range(shared..decided).map(|entry| weight(&entry.batch)).sum())
    }

    /// What turns `other` into this log, unless it must catch up first.
    pub fn tail_for(&self, other: &Standing) -> Option<Tail> {
        let after = self.shared_with(other)?;
        let entries = self.entries.range(self.count_through(after.position)..);
        let bytes: usize = entries.clone().map(|entry| weight(&entry.batch)).sum();
        (bytes <= TAIL_BYTES_MAX).then(|| Tail { after, entries: entries.cloned().collect() })
    }

    /// The part of `tail` that this log lacks, unless it does not join on, or would cut a decided batch.
    pub fn missing_part(&self, tail: &Tail) -> Option<Tail> {
        let (held, after) = tail.marks().enumerate().filter(|(_, mark)| self.holds(*mark)).last()?;
        (after.position >= self.decided).then(|| Tail { after, entries: tail.entries[held..].to_vec() })
    }

    pub fn splice(&mut self, log_epoch: Epoch, tail: &Tail) {
        assert!(self.holds(tail.after) && tail.after.position >= self.decided, "a splice must join on, undecided");
        self.entries.truncate(self.count_through(tail.after.position));
        self.entries.extend(tail.entries.iter().cloned());
        self.log_epoch = log_epoch;
    }

    /// Passes each newly decided batch to `each`, and forgets old ones beyond `recent_bytes_max`.
    pub fn decide(&mut self, through: Position, recent_bytes_max: usize, mut each: impl FnMut(Position, &Bytes)) {
        while self.decided < through.min(self.length()) {
            let batch = &self.entries[self.count_through(self.decided)].batch;
            self.decided = self.decided.next();
            self.recent_bytes += weight(batch);
            each(self.decided, batch);
        }
        while self.recent_bytes > recent_bytes_max {
            let oldest = self.entries.pop_front().expect("recent bytes belong to entries");
            self.recent_bytes -= weight(&oldest.batch);
            self.base = self.base.next(oldest.born);
        }
    }
}

/// A filesystem, and how many of its batches are known to be decided.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Past {
    /// See [`Mark::origin`]. The default if it is not known.
    pub origin: Epoch,
    pub position: Position,
}

impl From<Mark> for Past {
    fn from(Mark { origin, position, .. }: Mark) -> Self {
        Self { origin, position }
    }
}

impl Past {
    pub fn is_foreign_to(self, other: Self) -> bool {
        self.origin != other.origin && ![self.origin, other.origin].contains(&Epoch::default())
    }

    pub fn is_within(self, other: Self) -> bool {
        !self.is_foreign_to(other) && self.position <= other.position
    }

    pub fn and(self, other: Self) -> Self {
        let origin = if self.origin == Epoch::default() { other.origin } else { self.origin };
        Self { origin, position: self.position.max(other.position) }
    }
}
