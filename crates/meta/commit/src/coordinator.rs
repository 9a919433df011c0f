//! Pipelined two-phase commit: the coordinator's side, in one active view.
//!
//! The coordinator sends PREPARE with a batch to every member, itself included. Each appends the batch to its log,
//! syncs, and votes YES. The batch is *decided* once every member has voted. Many batches may be in flight, and a vote
//! counts for all earlier positions too.
//!
//! # Example
//!
//! The members are `a`, `b` and `c`. Batches up to 40 are decided, and 41, 42 and 43 have been prepared.
//!
//! | event | votes of `a`, `b`, `c` | decided |
//! |---|---|---|
//! | `a` and `b` sync all three batches at once | 43, 43, 40 | 40 |
//! | `c` syncs the first two | 43, 43, 42 | 42, and COMMIT tells the members to apply them |
//! | `c` dies | 43, 43, 42 | 42; batch 43 is *in doubt* |
//!
//! Unlike classic two-phase commit, the coordinator logs no decision and never aborts a batch. A [view
//! change](crate::proposer) settles what is in doubt from the members' logs, so the loss of the coordinator blocks
//! nobody. Here the new view of `a` and `b` commits batch 43, because their logs hold it.
//!
//! A *reign* is one process's unbroken time as coordinator. It continues through a view change that the same process
//! leads, if every prepared batch survives that. Callers then notice only a delay.

use std::collections::{BTreeMap, VecDeque};
use std::fmt;
use std::time::Duration;

use bytes::Bytes;
use pactfs_types::{NodeName, Position, Reign};

use crate::context::MachineContext;
use crate::detector::Detector;
use crate::log::weight;
use crate::outliers::{Chase, Lag, Peak, Slowness, stall_limit};
use crate::reads::ReadConfirmer;
use crate::yielding::Yielding;
use crate::{Effect, Epoch, MEMBERS_MIN, Mark, Message, Process, Standing, View};

pub struct CommitCoordinator {
    reign: Reign,
    view: View,
    voters: Vec<Voter>,
    /// Those of the view's group that have not acknowledged ACTIVE.
    unaware: Vec<NodeName>,
    decided: Position,
    /// How far our store has applied, once we serve clients. See [`crate::member_reads`].
    readable: Option<Position>,
    /// When a batch was last decided, or prepared with none in flight.
    progressed_at: Duration,
    /// The batches after `decided` that have been prepared, and the mark of the last one that was.
    in_flight: VecDeque<Bytes>,
    in_flight_bytes: usize,
    prepared: Mark,
    /// Appended, and when. They wait for room in flight, for a joiner, or for the next view.
    waiting: VecDeque<(Bytes, Duration)>,
    yielding: Yielding,
    /// How long batches have lately taken to reach two members.
    pace_time: (Chase, Peak),
    has_heard_no: bool,
    reads: ReadConfirmer,
    votes_awaited: BTreeMap<NodeName, Duration>,
}

struct Voter {
    process: Process,
    voted: Position,
    /// When to repeat the last batch, and how many times in a row we have.
    resend_at: Duration,
    resends: u32,
    /// Until then, the gaps that it reports are taken for the one that we have filled.
    refill_at: Duration,
    lag: Lag,
}

impl CommitCoordinator {
    /// `view` has just become active, with a log that ends at `last`. It continues the reign of `before`, if any.
    pub fn new(view: View, group: Vec<NodeName>, last: Mark, before: Option<Self>, cx: &mut MachineContext) -> Self {
        let readable = before.as_ref().and_then(|before| before.readable);
        let (reign, waiting, reads, votes_awaited) = match before {
            Some(before) => (before.reign, before.waiting, before.reads, before.votes_awaited),
            None => (Reign(view.epoch.counter), VecDeque::new(), ReadConfirmer::default(), BTreeMap::new()),
        };
        let voter = |&process| Voter {
            process,
            voted: last.position,
            resend_at: cx.now,
            resends: 0,
            refill_at: cx.now,
            lag: Lag::default(),
        };
        let mut coordinator = Self {
            reign,
            voters: view.members.iter().map(voter).collect(),
            view,
            unaware: group,
            decided: last.position,
            readable,
            progressed_at: cx.now,
            in_flight: VecDeque::new(),
            in_flight_bytes: 0,
            prepared: last,
            waiting,
            yielding: Yielding::default(),
            pace_time: Default::default(),
            has_heard_no: false,
            reads,
            votes_awaited,
        };
        coordinator.announce(cx);
        coordinator.prepare_waiting(coordinator.view.epoch, cx);
        coordinator.reads.enter(&coordinator.view, cx);
        coordinator
    }

    pub fn reign(&self) -> Reign {
        self.reign
    }

    pub fn view(&self) -> &View {
        &self.view
    }

    pub fn in_doubt_batches(&self) -> u64 {
        self.in_flight.len() as u64
    }

    pub fn votes_awaited(&self) -> BTreeMap<NodeName, Duration> {
        self.votes_awaited.clone()
    }

    /// Whether the reign can go on from this log: it ends with our last batch, and nobody else has led since.
    pub fn can_continue_from(&self, best: &Standing) -> bool {
        best.last == self.prepared && best.log_epoch.proposer == self.view.epoch.proposer
    }

    pub fn append(&mut self, batch: Bytes, promise: Epoch, cx: &mut MachineContext) {
        self.waiting.push_back((batch, cx.now));
        self.prepare_waiting(promise, cx);
    }

    fn prepare_waiting(&mut self, promise: Epoch, cx: &mut MachineContext) {
        let epoch = self.view.epoch;
        while let Some((batch, appended_at)) =
            self.waiting.front().filter(|_| promise == epoch && !self.has_heard_no).cloned()
        {
            if self.in_flight.is_empty() {
                self.progressed_at = cx.now;
            } else if self.in_flight_bytes + weight(&batch) > cx.settings.in_flight_bytes {
                return;
            }
            if !self.yielding.lets_through(weight(&batch), appended_at, cx) {
                return;
            }
            let position = self.prepared.position.next();
            for voter in &mut self.voters {
                if voter.voted == self.prepared.position {
                    voter.resend_at = cx.now + cx.settings.resend;
                }
                let prepare = Message::Prepare { epoch, position, batch: batch.clone(), decided: self.decided };
                cx.send(voter.process.name, prepare);
            }
            self.prepared = self.prepared.next(epoch);
            self.in_flight_bytes += weight(&batch);
            self.in_flight.extend(self.waiting.pop_front().map(|(batch, _)| batch));
        }
    }

    pub fn hear_yes(
        &mut self,
        from: Process,
        epoch: Epoch,
        through: Position,
        promise: Epoch,
        cx: &mut MachineContext,
    ) {
        let is_news = |voter: &&mut Voter| voter.process.name == from.name && voter.voted < through;
        let is_ours = epoch == self.view.epoch && through <= self.prepared.position;
        let Some(voter) = self.voters.iter_mut().find(is_news).filter(|_| is_ours) else { return };
        voter.voted = through;
        (voter.resend_at, voter.resends) = (cx.now + cx.settings.resend, 0);
        self.decide(cx);
        self.prepare_waiting(promise, cx);
    }

    /// A batch is decided when every member has voted for it.
    fn decide(&mut self, cx: &mut MachineContext) {
        let through = self.voters.iter().map(|voter| voter.voted).min().expect("a view has members");
        if through > self.decided {
            let decided = self.in_flight.drain(..(through.0 - self.decided.0) as usize);
            self.in_flight_bytes -= decided.map(|batch| weight(&batch)).sum::<usize>();
            (self.decided, self.progressed_at) = (through, cx.now);
            // The others are told when our store has applied these, so that one message can bring both pieces of news.
            if self.readable.is_some() { cx.send(cx.me.name, self.commit()) } else { self.send_commit(cx) }
        }
    }

    fn commit(&self) -> Message {
        Message::Commit { epoch: self.view.epoch, through: self.decided, readable: self.readable }
    }

    fn send_commit(&self, cx: &mut MachineContext) {
        for member in &self.view.members {
            cx.send(member.name, self.commit());
        }
    }

    pub fn lets_members_read(&self) -> bool {
        self.readable.is_some()
    }

    /// Our store has applied `position`, so the members may show it too.
    pub fn set_readable(&mut self, position: Position, cx: &mut MachineContext) {
        self.readable = Some(position);
        self.send_commit(cx);
    }

    /// What is in flight is now in doubt. It is never aborted inside its view: a view change settles it.
    pub fn hear_no(&mut self, epoch: Epoch) {
        self.has_heard_no |= epoch == self.view.epoch;
    }

    pub fn is_view_known_to_all(&self) -> bool {
        self.unaware.is_empty()
    }

    pub fn hear_active_acknowledged(&mut self, from: NodeName, epoch: Epoch) {
        self.unaware.retain(|name| *name != from || epoch != self.view.epoch);
    }

    /// Repeats what may have been lost of ACTIVE and COMMIT.
    pub fn announce(&self, cx: &mut MachineContext) {
        for name in &self.unaware {
            cx.send(*name, Message::Active { view: Box::new(self.view.clone()) });
        }
        self.send_commit(cx);
    }

    pub fn read(&mut self, promise: Epoch, cx: &mut MachineContext) -> u64 {
        self.reads.arrive(&self.view, promise, cx)
    }

    pub fn hear_confirmed(&mut self, from: Process, epoch: Epoch, round: u64, promise: Epoch, cx: &mut MachineContext) {
        if epoch == self.view.epoch && self.reads.hear(from, round, &self.view, promise, cx) {
            cx.effects.push(Effect::Confirmed { round });
        }
    }

    /// `joiners` are the namenodes that lack nothing but batches to be members, and how much each has learned.
    pub fn yield_to(
        &mut self,
        joiners: Vec<(Process, u64)>,
        passed: Duration,
        promise: Epoch,
        cx: &mut MachineContext,
    ) {
        self.yielding.tick(joiners, passed, cx);
        self.prepare_waiting(promise, cx);
    }

    pub fn tick(&mut self, passed: Duration, promise: Epoch, cx: &mut MachineContext) {
        self.reads.tick(&self.view, promise, cx);
        if promise != self.view.epoch || self.has_heard_no {
            return;
        }
        self.resend(cx);
        for voter in self.voters.iter().filter(|voter| voter.voted < self.prepared.position) {
            *self.votes_awaited.entry(voter.process.name).or_default() += passed;
        }
    }

    /// The members that have just fallen too far behind their peers, whose disks take `write_time`.
    pub fn sick_members(
        &mut self,
        write_time: Duration,
        passed: Duration,
        promise: Epoch,
        detector: &Detector,
        cx: &MachineContext,
    ) -> Vec<(NodeName, Slowness)> {
        if promise != self.view.epoch || self.has_heard_no {
            return Vec::new();
        }
        let mut votes: Vec<_> = self.voters.iter().map(|voter| voter.voted).collect();
        votes.sort_unstable();
        let pace = votes[votes.len() - MEMBERS_MIN];
        let (chase, pace_time) = &mut self.pace_time;
        pace_time.note(chase.delay(pace, self.prepared.position, cx), cx);
        let limit = stall_limit(write_time.max(pace_time.get(cx)), cx);
        let judge = |Voter { process, voted, lag, .. }: &mut Voter| {
            // One that has been paused is about to be evicted for its silence, and may come straight back.
            let limit = if detector.is_falling_silent(process.name, cx) { Duration::MAX } else { limit };
            let sickness = lag.judge(*voted, pace, limit, passed, cx)?;
            tracing::warn!(name = %process.name, ?sickness, %voted, %pace, "a name-replica lags behind the others");
            Some((process.name, sickness))
        };
        self.voters.iter_mut().filter_map(judge).collect()
    }

    /// A missing vote more often means a slow disk or link than a lost message, and sending everything again would slow
    /// those further. So only the last batch is repeated, ever more rarely. A member that lacks others will say so.
    fn resend(&mut self, cx: &mut MachineContext) {
        let (epoch, position, decided) = (self.view.epoch, self.prepared.position, self.decided);
        let Some(last) = self.in_flight.back() else { return };
        for voter in &mut self.voters {
            if voter.voted < position && cx.now >= voter.resend_at {
                voter.resends = (voter.resends + 1).min(4);
                voter.resend_at = cx.now + cx.settings.resend * voter.resends;
                cx.send(voter.process.name, Message::Prepare { epoch, position, batch: last.clone(), decided });
            }
        }
    }

    /// Sends again all that the member has not voted for. It reports one loss for each batch that followed.
    pub fn hear_gap(&mut self, from: NodeName, epoch: Epoch, promise: Epoch, cx: &mut MachineContext) {
        let is_news = |voter: &&mut Voter| voter.process.name == from && cx.now >= voter.refill_at;
        let is_ours = epoch == self.view.epoch && promise == epoch && !self.has_heard_no;
        let Some(voter) = self.voters.iter_mut().find(is_news).filter(|_| is_ours) else { return };
        voter.refill_at = cx.now + cx.settings.resend;
        let in_flight = (self.decided.0 + 1..).map(Position).zip(&self.in_flight);
        for (position, batch) in in_flight.filter(|(position, _)| *position > voter.voted) {
            cx.send(from, Message::Prepare { epoch, position, batch: batch.clone(), decided: self.decided });
        }
    }

    /// Why this view cannot commit as things stand, if it cannot.
    pub fn breakage(&self, promise: Epoch, detector: &Detector, cx: &MachineContext) -> Option<Breakage> {
        let absence = |member: &Process| {
            let has_moved_on = || detector.reach(member.name).is_some_and(|heard| heard.report.promise > promise);
            let how = detector.absence_of(*member).or_else(|| has_moved_on().then_some("has sealed for another"))?;
            Some(Breakage::Member { name: member.name, how })
        };
        let waited = if self.in_flight.is_empty() { Duration::ZERO } else { cx.since(self.progressed_at) };
        (self.view.members.iter().filter(|member| **member != cx.me).find_map(absence))
            .or(self.has_heard_no.then_some(Breakage::VotedNo))
            .or((waited > cx.settings.vote_timeout).then_some(Breakage::TimedOut(waited)))
            .or((promise != self.view.epoch).then_some(Breakage::Sealed))
    }
}

pub enum Breakage {
    Member { name: NodeName, how: &'static str },
    VotedNo,
    TimedOut(Duration),
    Sealed,
}

impl fmt::Display for Breakage {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Member { name, how } => write!(out, "{name} {how}"),
            Self::VotedNo => write!(out, "a member has voted no"),
            Self::TimedOut(waited) => write!(out, "nothing has been decided for {waited:?}"),
            Self::Sealed => write!(out, "an attempt to change the view has failed"),
        }
    }
}
