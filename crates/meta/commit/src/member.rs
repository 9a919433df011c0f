//! Two-phase commit, on the participant's side: a namenode's log, and its votes.
//!
//! Writes to the disk are pipelined, so a member tracks two logs. `log` is what the disk will hold when the pending
//! writes are done, and `stored` is what it holds now. Votes, replies to SEAL and batches for the store all come from
//! `stored`, so nothing is promised before it is durable. If the disk fills, `log` falls back to `stored`.
//!
//! A view change chooses a log by its [rank](Standing::rank), so catching up must never make a log rank higher than it
//! deserves. It therefore adds only decided batches, removes only batches that a decided one contradicts, and never
//! raises the log epoch. If the result is not a prefix of that epoch's log, then a later view has been active, and
//! every group holds a log that outranks this one.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use pactfs_types::{NodeName, Position};

use crate::acceptor::Acceptor;
use crate::context::MachineContext;
use crate::log::MemoryLog;
use crate::log::Past;
use crate::message::Damage;
use crate::message::{DiskReport, Fitness, SealReply};
use crate::outliers::Peak;
use crate::{Effect, Epoch, LogEntry, LogWrite, Mark, Message, Splice, Standing, Tail, View};

/// A sick disk is quick now and then, so one quick write does not show that it has recovered.
const QUICK_WRITES_OF_A_MENDED_DISK: u32 = 3;

/// What a namenode finds on its disk. Its store has applied everything before `undecided`.
#[derive(Clone, Debug, Default)]
pub struct Recovered {
    pub promise: Epoch,
    pub log_epoch: Epoch,
    pub undecided: Tail,
    /// How far it had got before it set a damaged store or log aside.
    pub set_aside: Past,
}

pub struct Member {
    log: MemoryLog,
    stored: MemoryLog,
    /// Not yet durable, and when each was begun.
    writes: VecDeque<(LogWrite, Duration)>,
    write_time: Peak,
    /// When the last slow write ended, until enough quick ones have followed it.
    slow_write_ended: Option<Duration>,
    quick_writes_in_a_row: u32,
    tried_disk_at: Duration,
    /// The highest promise that is durable or among `writes`.
    promise_written: Epoch,
    /// The view that was installed on this incarnation as a member, for as long as `log` is a prefix of its log.
    seat: Option<Seat>,
    /// The proposer of our promise, and its log, until `writes` have drained and we can reply.
    owes_reply: Option<(NodeName, Standing)>,
    is_full: bool,
    /// For a checkpoint, though the log may have some.
    pub lacks_room: bool,
    is_importing: bool,
    set_aside: Past,
    pub damage: Option<Damage>,
    /// Our last decided batch when a source said that it had another in its place.
    pub apart_at: Option<Mark>,
}

#[derive(Clone, Copy)]
struct Seat {
    epoch: Epoch,
    coordinator: NodeName,
    /// We vote no more, but what we did vote for may still be decided, and a coordinator must then read it.
    has_voted_no: bool,
}

impl Member {
    pub fn new(stored: Recovered) -> Self {
        let log = MemoryLog::new(stored.log_epoch, stored.undecided);
        Self {
            stored: log.clone(),
            log,
            writes: VecDeque::new(),
            write_time: Peak::default(),
            slow_write_ended: None,
            quick_writes_in_a_row: 0,
            tried_disk_at: Duration::ZERO,
            promise_written: stored.promise,
            seat: None,
            owes_reply: None,
            is_full: false,
            lacks_room: false,
            is_importing: false,
            set_aside: stored.set_aside,
            damage: None,
            apart_at: None,
        }
    }

    pub fn stored(&self) -> &MemoryLog {
        &self.stored
    }

    pub fn past(&self) -> Past {
        Past::from(self.stored.standing().decided).and(self.set_aside)
    }

    pub fn is_apart(&self) -> bool {
        self.apart_at == Some(self.stored.standing().decided)
    }

    pub fn fitness(&self) -> Fitness {
        match (self.is_full || self.lacks_room, self.is_importing) {
            (true, _) => Fitness::Full,
            (_, true) => Fitness::Importing,
            _ => Fitness::Fit,
        }
    }

    pub fn report(&self, cx: &MachineContext) -> DiskReport {
        let busy_for = self.writes.front().map_or(Duration::ZERO, |(_, began)| cx.since(*began));
        let write_time = self.write_time.get(cx).max(busy_for);
        let (standing, past, fitness) = (self.stored.standing(), self.past(), self.fitness());
        DiskReport { standing, past, is_apart: self.is_apart(), fitness, damage: self.damage, busy_for, write_time }
    }

    /// Writes what the disk already holds, to see how long that takes.
    pub fn try_disk(&mut self, cx: &mut MachineContext) {
        if self.writes.is_empty() && cx.since(self.tried_disk_at) >= cx.settings.lag_grace {
            self.tried_disk_at = cx.now;
            self.write(LogWrite::Promise(self.promise_written), cx);
        }
    }

    /// `write_time` fades while we write nothing, which does not show that a slow disk has recovered.
    pub fn retry_slow_disk(&mut self, cx: &mut MachineContext) {
        if self.slow_write_ended.is_some_and(|ended| cx.since(ended) >= 2 * cx.settings.stall) {
            self.try_disk(cx);
        }
    }

    /// The coordinator that we would vote for.
    pub fn follows(&self, promise: Epoch) -> Option<NodeName> {
        self.seat_for(promise, promise).map(|seat| seat.coordinator)
    }

    /// We vote only as the incarnation on which the view was installed, and only until we seal for a later one.
    fn seat_for(&self, epoch: Epoch, promise: Epoch) -> Option<Seat> {
        self.seat.filter(|seat| seat.epoch == epoch && promise == epoch && !seat.has_voted_no)
    }

    pub fn prepare(
        &mut self,
        from: NodeName,
        position: Position,
        entry: LogEntry,
        promise: Epoch,
        cx: &mut MachineContext,
    ) {
        let epoch = entry.born;
        if self.seat_for(epoch, promise).is_none() {
            cx.send(from, Message::No { epoch });
        } else if position == self.log.length().next() {
            let tail = Tail { after: self.log.standing().last, entries: vec![entry] };
            self.splice(Splice { log_epoch: epoch, tail, decided: self.log.decided() }, cx);
        } else if position <= self.stored.length() {
            self.vote(promise, cx);
        } else if position > self.log.length() {
            cx.send(from, Message::Gap { epoch });
        }
    }

    fn vote(&self, promise: Epoch, cx: &mut MachineContext) {
        if let Some(Seat { epoch, coordinator, .. }) = self.seat_for(self.stored.log_epoch(), promise) {
            cx.send(coordinator, Message::Yes { epoch, through: self.stored.length() });
        }
    }

    pub fn commit(&mut self, epoch: Epoch, through: Position, cx: &mut MachineContext) {
        if self.seat.is_some_and(|seat| seat.epoch == epoch) && self.stored.log_epoch() == epoch {
            self.decide(through, cx);
        }
    }

    /// `through` must be decided in `stored`, and lie in what that shares with `log`.
    fn decide(&mut self, through: Position, cx: &mut MachineContext) {
        let through = through.min(self.stored.length());
        let apply = |position, batch: &Bytes| cx.effects.push(Effect::Apply { position, batch: batch.clone() });
        self.stored.decide(through, cx.settings.recent_bytes, apply);
        self.log.decide(through, 0, |_, _| {});
    }

    /// Replies once the promise that `acceptor` has just made, and every batch that we might vote for, is durable.
    pub fn seal(&mut self, proposer: NodeName, theirs: Standing, acceptor: &Acceptor, cx: &mut MachineContext) {
        if acceptor.promise() > self.promise_written {
            self.promise_written = acceptor.promise();
            self.write(LogWrite::Promise(acceptor.promise()), cx);
        }
        self.owes_reply = Some((proposer, theirs));
        self.reply_to_seal(acceptor, cx);
    }

    fn reply_to_seal(&mut self, acceptor: &Acceptor, cx: &mut MachineContext) {
        let Some((proposer, theirs)) = self.owes_reply.take_if(|_| self.writes.is_empty()) else { return };
        let disk = self.report(cx);
        let tail = if disk.standing.rank() > theirs.rank() { self.stored.tail_for(&theirs) } else { None };
        let reply = Box::new(SealReply { history: acceptor.history().clone(), disk: Some(disk), tail });
        cx.send(proposer, Message::Sealed { epoch: acceptor.promise(), reply });
    }

    /// Begins to replace the log and log epoch in one write, or returns false if it cannot.
    pub fn install(&mut self, view: &View, tail: &Tail, cx: &mut MachineContext) -> bool {
        let Some(tail) = self.log.missing_part(tail).filter(|_| self.fitness().can_write()) else {
            return false;
        };
        self.seat = Some(Seat { epoch: view.epoch, coordinator: view.coordinator, has_voted_no: false });
        self.splice(Splice { log_epoch: view.epoch, tail, decided: self.log.decided() }, cx);
        true
    }

    fn splice(&mut self, splice: Splice, cx: &mut MachineContext) {
        self.log.splice(splice.log_epoch, &splice.tail);
        self.log.decide(splice.decided, 0, |_, _| {});
        self.write(LogWrite::Splice(splice), cx);
    }

    fn write(&mut self, write: LogWrite, cx: &mut MachineContext) {
        self.writes.push_back((write.clone(), cx.now));
        cx.effects.push(Effect::Write(write));
    }

    pub fn written(&mut self, count: usize, acceptor: &Acceptor, cx: &mut MachineContext) {
        let log_epoch = self.stored.log_epoch();
        for _ in 0..count {
            let (write, began) = self.writes.pop_front().expect("only a write that was begun can end");
            self.write_time.note(cx.since(began), cx);
            if cx.since(began) > cx.settings.stall / 2 {
                (self.slow_write_ended, self.quick_writes_in_a_row) = (Some(cx.now), 0);
            } else if self.slow_write_ended.is_some() {
                self.quick_writes_in_a_row += 1;
                self.slow_write_ended.take_if(|_| self.quick_writes_in_a_row >= QUICK_WRITES_OF_A_MENDED_DISK);
            }
            if let LogWrite::Splice(splice) = write {
                self.stored.splice(splice.log_epoch, &splice.tail);
                self.decide(splice.decided, cx);
            }
        }
        match self.seat {
            Some(Seat { epoch, coordinator, .. }) if epoch != log_epoch && epoch == self.stored.log_epoch() => {
                cx.send(coordinator, Message::Accepted { epoch });
            }
            _ => self.vote(acceptor.promise(), cx),
        }
        self.reply_to_seal(acceptor, cx);
    }

    pub fn disk_full(&mut self, cx: &mut MachineContext) {
        self.is_full = true;
        self.log = self.stored.clone();
        if let Some(seat) = &mut self.seat {
            seat.has_voted_no = true;
            cx.send(seat.coordinator, Message::No { epoch: seat.epoch });
        }
        if std::mem::take(&mut self.writes).iter().any(|(write, _)| matches!(write, LogWrite::Promise(_))) {
            self.write(LogWrite::Promise(self.promise_written), cx);
        }
    }

    pub fn disk_freed(&mut self) {
        self.is_full = false;
    }

    /// Catch-up takes one step at a time, each from a log that is at rest.
    pub fn can_catch_up(&self) -> bool {
        self.is_at_rest() && self.fitness().can_write()
    }

    /// A trial of the disk does not stir the log.
    pub fn is_at_rest(&self) -> bool {
        let is_trial = |(write, _): &(LogWrite, _)| matches!(write, LogWrite::Promise(_)) && self.owes_reply.is_none();
        self.writes.iter().all(is_trial) && !self.is_importing
    }

    /// Adds batches that are known to be decided.
    pub fn learn(&mut self, decided: &Tail, cx: &mut MachineContext) {
        let Some(tail) = self.log.missing_part(decided) else { return };
        let decided = decided.last().position;
        if tail.entries.is_empty() {
            self.decide(decided, cx);
        } else {
            // They may be a later view's, and we must never repeat a yes for them in ours.
            self.seat = None;
            self.splice(Splice { log_epoch: self.log.log_epoch(), tail, decided }, cx);
        }
    }

    pub fn begin_import(&mut self) {
        self.seat = None;
        self.is_importing = true;
    }

    /// The store now stands at `mark`, or with `None` is as it was. Batches that follow `mark` keep our votes.
    pub fn end_import(&mut self, mark: Option<Mark>) {
        self.is_importing = false;
        let Some(mark) = mark else { return };
        self.damage.take_if(|damage| *damage == Damage::Store);
        // A store that was given up, or had lost its log, may have gone back.
        self.set_aside = self.past();
        if self.stored.holds(mark) && mark.position >= self.stored.decided() {
            self.stored.decide(mark.position, 0, |_, _| {});
        } else {
            self.stored = MemoryLog::new(self.stored.log_epoch(), Tail { after: mark, entries: Vec::new() });
        }
        self.log = self.stored.clone();
    }
}
