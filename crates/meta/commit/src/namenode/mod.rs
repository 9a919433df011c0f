//! A namenode's whole part in the protocol, as one state machine.
//!
//! A namenode has several roles at once: it is always an acceptor and a potential member, and at times a proposer or
//! the coordinator. This file routes each event to the right role. The rules themselves are in the roles' own modules.

mod advice;
pub(crate) mod damage;
pub(crate) mod declaration;
mod election;
pub(crate) mod founding;
pub(crate) mod past;
mod self_checks;

use std::collections::BTreeMap;
use std::fmt::Display;
use std::time::Duration;

use bytes::Bytes;
use pactfs_types::{Incarnation, NodeName, Position};

pub use self::advice::ReplicaStatus;
use crate::acceptor::{Acceptor, Install};
use crate::context::MachineContext;
use crate::coordinator::CommitCoordinator;
use crate::detector::{Detector, Heard};
use crate::handover::Handover;
use crate::log::Past;
use crate::log::weight;
use crate::member::Member;
use crate::member_reads::MemberReads;
use crate::message::Damage;
use crate::message::{DiskReport, Fitness, PeerReport, ProbeReply};
use crate::proposer::Election;
use crate::rejoin_backoff::RejoinBackoff;
use crate::starvation::Starvation;
use crate::{
    BATCH_BYTES_MAX, Effect, Epoch, Event, LogEntry, Mark, Message, Names, Process, Recovered, Settings, Standing,
    Tail, View,
};

const STAND_DOWN_TIME: Duration = Duration::from_secs(3);

/// A disk that has been at one write for this long is no place to fetch from.
const HUNG_TIME: Duration = Duration::from_secs(3);

/// An operator's word that a namenode is lost. See [`declaration`].
struct Declaration {
    lost: NodeName,
    /// Every other namenode.
    witnesses: Vec<Process>,
}

/// Whether each datanode's disk belongs to a filesystem.
#[derive(Default)]
struct Founding(BTreeMap<NodeName, bool>);

pub struct NamenodeMachine {
    cx: MachineContext,
    acceptor: Acceptor,
    member: Member,
    /// For the last view that was installed on us, if another coordinates it.
    member_reads: Option<MemberReads>,
    coordinator: Option<CommitCoordinator>,
    election: Election,
    detector: Detector,
    rejoin_backoff: RejoinBackoff,
    declaration: Option<Declaration>,
    /// Namenodes that hold another filesystem, and when each last spoke.
    strangers: BTreeMap<NodeName, (Past, Duration)>,
    /// Our filesystem came from a backup, and an operator has given up the one before it.
    is_restored: bool,
    founding: Founding,
    failed_source: Option<NodeName>,
    handover: Handover,
    starvation: Starvation,
    stands_down_until: Duration,
    learned_bytes: u64,
}

impl NamenodeMachine {
    pub fn new(me: Process, names: Names, settings: Settings, stored: Recovered) -> Self {
        let cx = MachineContext::new(me, names, settings);
        Self {
            acceptor: Acceptor::new(stored.promise.max(stored.log_epoch)),
            member: Member::new(stored),
            member_reads: None,
            coordinator: None,
            election: Election::default(),
            detector: Detector::new(&cx),
            rejoin_backoff: RejoinBackoff::default(),
            declaration: None,
            strangers: BTreeMap::new(),
            is_restored: false,
            founding: Founding::default(),
            failed_source: None,
            handover: Handover::default(),
            starvation: Starvation::default(),
            stands_down_until: Duration::ZERO,
            learned_bytes: 0,
            cx,
        }
    }

    pub fn step(&mut self, event: Event) {
        match event {
            Event::Tick { now, wall_clock } => {
                let passed = self.cx.tick(now, wall_clock);
                self.detector.expire(&self.cx);
                self.compare_disks();
                self.check_own_links();
                self.check_reach(passed);
                self.check_starvation(passed);
                self.tick_coordinator(passed);
                self.member_reads.iter_mut().for_each(|reads| reads.tick(self.acceptor.promise(), &mut self.cx));
                self.review();
            }
            Event::Connected(name) | Event::Disconnected(name) => {
                self.detector.set_connected(name, matches!(event, Event::Connected(_)));
                self.retry_soon();
                self.review();
            }
            Event::Received { from, message } if self.is_from_stranger(from.name, &message) => {
                self.declare_if_given_up(from.name, &message);
            }
            Event::Received { from, message } => {
                self.detector.note_message(from, &message, &self.cx);
                self.receive(from, message);
            }
            Event::Written(count) => self.member.written(count, &self.acceptor, &mut self.cx),
            Event::DiskFull => self.member.disk_full(&mut self.cx),
            Event::DiskFreed => self.member.disk_freed(),
        }
        self.receive_from_self();
    }

    pub fn names(&self) -> &Names {
        &self.cx.names
    }

    /// Takes a later list of namenodes. A proposal that was made under the last one is given up.
    pub fn set_names(&mut self, names: Names) {
        self.declaration.take_if(|_| names.namenodes != self.cx.names.namenodes);
        self.cx.names = names;
        self.detector.follow_names(&self.cx);
        self.election.round = None;
    }

    fn tick_coordinator(&mut self, passed: Duration) {
        let Some(joiners) = self.coordinator.as_ref().map(|it| self.planner(Some(it.view())).joiners()) else { return };
        let (promise, write_time) = (self.acceptor.promise(), self.usual_write_time());
        let Self { coordinator: Some(coordinator), detector, rejoin_backoff, cx, .. } = self else { return };
        coordinator.yield_to(joiners, passed, promise, cx);
        coordinator.tick(passed, promise, cx);
        for (name, sickness) in coordinator.sick_members(write_time, passed, promise, detector, cx) {
            rejoin_backoff.found_sick(name, sickness, cx);
        }
    }

    /// What the calls so far have asked for, in order.
    pub fn take_effects(&mut self) -> Vec<Effect> {
        std::mem::take(&mut self.cx.effects)
    }

    /// Commits `batch` at this reign's next position. Outside a reign it is dropped.
    pub fn append(&mut self, batch: Bytes) {
        assert!(batch.len() <= BATCH_BYTES_MAX, "a batch of {} bytes is too large to send", batch.len());
        if let Some(coordinator) = &mut self.coordinator {
            coordinator.append(batch, self.acceptor.promise(), &mut self.cx);
            self.receive_from_self();
        }
    }

    /// A read has arrived. Returns the round whose [`Effect::Confirmed`] lets it be answered, or `None` outside a reign.
    pub fn read(&mut self) -> Option<u64> {
        let round = self.coordinator.as_mut()?.read(self.acceptor.promise(), &mut self.cx);
        self.receive_from_self();
        Some(round)
    }

    /// From now on in this reign, the other members may answer reads. Our store has applied `applied`.
    pub fn let_members_read(&mut self, applied: Position) {
        if let Some(coordinator) = &mut self.coordinator {
            coordinator.set_readable(applied, &mut self.cx);
            self.receive_from_self();
        }
    }

    /// Our store has applied the batches up to this one.
    pub fn note_applied(&mut self, applied: Position) {
        if self.coordinator.as_ref().is_some_and(CommitCoordinator::lets_members_read) {
            self.let_members_read(applied);
        }
    }

    /// The view in which we may answer reads as a member, and the last batch that they may show.
    pub fn readable_as_member(&self) -> Option<(Epoch, Position)> {
        let (promise, reads) = (self.acceptor.promise(), self.member_reads.as_ref()?);
        let coordinator = self.member.follows(promise).filter(|_| reads.view().epoch == promise)?;
        // Safety does not rest on this. Without that coordinator, reads would only wait in vain.
        self.detector.reach(coordinator).filter(|heard| heard.report.promise <= promise)?;
        Some((promise, reads.readable()?))
    }

    /// A read has arrived at a member. Returns the round whose [`Effect::ConfirmedAsMember`] it must wait for, and the
    /// batch that its answer must include.
    pub fn read_as_member(&mut self) -> Option<(u64, Position)> {
        self.readable_as_member()?;
        let round = self.member_reads.as_mut()?.arrive(self.acceptor.promise(), &mut self.cx);
        self.receive_from_self();
        Some((round, self.member.stored().length()))
    }

    pub fn is_member(&self) -> bool {
        self.member.follows(self.acceptor.promise()).is_some()
    }

    /// Whether its log holds nothing, and never has.
    pub fn is_blank(&self) -> bool {
        self.member.stored().standing() == Standing::default()
    }

    pub fn hears(&self, name: NodeName) -> bool {
        self.detector.heard().any(|heard| heard.process.name == name)
    }

    /// Whether it also hears us.
    pub fn reaches(&self, name: NodeName) -> bool {
        self.detector.reach(name).is_some()
    }

    /// Whom to ask for decided batches, and the log to ask with, if we are behind and free to catch up.
    pub fn catch_up_source(&self) -> Option<(NodeName, Standing)> {
        self.member.can_catch_up().then(|| self.source_given_room())?
    }

    /// The same, even if the disk is full.
    pub fn source_given_room(&self) -> Option<(NodeName, Standing)> {
        let promise = self.acceptor.promise();
        let follows = self.member.follows(promise).and_then(|name| self.detector.reach(name));
        // If we missed the SEAL that evicted us, our coordinator still leads, but in a later view.
        let leads_us = |report: &PeerReport| report.is_leading && report.promise <= promise;
        let is_in_view = self.coordinator.is_some() || follows.is_some_and(|heard| leads_us(&heard.report));
        if is_in_view || self.election.proposing().is_some() || !self.member.is_at_rest() {
            return None;
        }
        let ours = self.member.stored().standing();
        // The same one each time, so that its connection lasts; and not the coordinator, which has most to do.
        let fittest = |(heard, disk): &(&Heard, DiskReport)| {
            let is_willing = self.failed_source != Some(heard.process.name);
            (
                disk.busy_for < HUNG_TIME,
                is_willing,
                disk.damage.is_none(),
                disk.standing.log_epoch,
                !heard.report.is_leading,
            )
        };
        let sound = self.sources_for(ours).filter(|(heard, _)| self.needs_checkpoint_from(heard.process.name));
        let source = sound.max_by_key(fittest).or_else(|| self.sources_ahead_of(ours).max_by_key(fittest));
        source.map(|(heard, _)| (heard.process.name, ours))
    }

    /// Whether our store is damaged, and that of `source` is not.
    pub fn needs_checkpoint_from(&self, source: NodeName) -> bool {
        let theirs = self.detector.reach(source).and_then(|heard| heard.report.disk);
        self.damage() == Some(Damage::Store) && theirs.is_some_and(|disk| disk.damage != Some(Damage::Store))
    }

    /// Another is tried next, if there is one.
    pub fn note_failed_source(&mut self, source: NodeName) {
        self.failed_source = Some(source);
    }

    /// Whether to give up waiting for `source`, because its disk hangs and another could serve.
    pub fn should_leave_source(&self, source: NodeName) -> bool {
        let theirs = self.detector.reach(source).and_then(|heard| heard.report.disk);
        theirs.is_some_and(|disk| disk.busy_for >= HUNG_TIME)
            && self
                .catch_up_source()
                .and_then(|(other, _)| self.detector.reach(other)?.report.disk)
                .is_some_and(|disk| disk.busy_for < HUNG_TIME)
    }

    fn sources_for(&self, ours: Standing) -> impl Iterator<Item = (&Heard, DiskReport)> {
        let peers = self.detector.reachable().filter_map(|heard| Some((heard, heard.report.disk?)));
        peers.filter(move |(_, DiskReport { standing: theirs, past, .. })| {
            self.may_copy(*past)
                && ours.may_catch_up_to(theirs.decided)
                && theirs.last.position >= ours.decided.position
        })
    }

    fn sources_ahead_of(&self, ours: Standing) -> impl Iterator<Item = (&Heard, DiskReport)> {
        self.sources_for(ours).filter(move |(_, DiskReport { standing: theirs, .. })| {
            // With a later log epoch and no more decided, it may be that our store has lost its log.
            theirs.decided.position > ours.decided.position
                || (theirs.log_epoch > ours.log_epoch && theirs.decided != ours.decided)
        })
    }

    /// How far each other namenode's log was decided when it last said. `None` for one that this process never heard.
    pub fn others_decided(&self) -> impl Iterator<Item = Option<Position>> {
        let others = self.cx.names.namenodes.iter().filter(|name| **name != self.cx.me.name);
        others.map(|name| self.detector.last_decided_by(*name))
    }

    fn is_catching_up_from(&self, asked_with: &Standing) -> bool {
        self.catch_up_source().is_some_and(|(_, ours)| ours == *asked_with)
    }

    /// Takes decided batches that were fetched, unless things have moved on since.
    pub fn learn(&mut self, asked_with: &Standing, decided: &Tail) {
        if self.is_catching_up_from(asked_with) {
            self.learned_bytes += decided.entries.iter().map(|entry| weight(&entry.batch) as u64).sum::<u64>();
            self.member.learn(decided, &mut self.cx);
        }
    }

    /// Whether a fetched checkpoint may replace the store. If so nothing more is applied until [`Self::end_import`].
    pub fn begin_import(&mut self, asked_with: &Standing) -> bool {
        let may_begin = self.is_catching_up_from(asked_with);
        if may_begin {
            self.member.begin_import();
        }
        may_begin
    }

    /// Whether the store may be emptied, to make room for a checkpoint. If so it is as after [`Self::begin_import`] and
    /// [`Self::begin_lacking_room`].
    pub fn begin_emptying(&mut self, asked_with: &Standing) -> bool {
        let may_begin = self.is_outlived() && self.source_given_room().is_some_and(|(_, ours)| ours == *asked_with);
        if may_begin {
            self.member.begin_import();
            self.member.lacks_room = true;
        }
        may_begin
    }

    /// A checkpoint does not fit. Returns whether the disk now counts as full, until [`Self::end_lacking_room`].
    pub fn begin_lacking_room(&mut self, asked_with: &Standing) -> bool {
        self.member.lacks_room = self.is_catching_up_from(asked_with);
        self.member.lacks_room
    }

    pub fn end_lacking_room(&mut self) {
        self.member.lacks_room = false;
    }

    /// The store now stands at `mark`, or with `None` is as it was.
    pub fn end_import(&mut self, mark: Option<Mark>) {
        self.member.end_import(mark);
    }

    /// How much of the log has been handed over to be applied.
    pub fn decided(&self) -> Position {
        self.member.stored().decided()
    }

    /// Asks to be neither coordinator nor member for a while, if the others can do without us.
    fn stand_down(&mut self, why: impl Display) {
        if self.cx.now >= self.stands_down_until {
            tracing::warn!("this namenode is standing down: {why}");
        }
        self.stands_down_until = self.cx.now + STAND_DOWN_TIME;
    }

    fn fitness(&self) -> Fitness {
        match self.member.fitness() {
            Fitness::Fit if self.cx.now < self.stands_down_until || self.must_leave_for_repair() => Fitness::Slow,
            Fitness::Fit if !self.rejoin_backoff.admits(self.cx.me.name, Default::default(), &self.cx) => Fitness::Slow,
            // A coordinator that is being retired serves until another has taken over.
            Fitness::Fit if !self.cx.names.may_be_member(self.cx.me.name) => Fitness::Slow,
            fitness => fitness,
        }
    }

    fn report(&self) -> PeerReport {
        PeerReport {
            promise: self.acceptor.promise(),
            is_leading: self.is_leading(),
            serving: self.serving().cloned(),
            disk: Some(DiskReport { fitness: self.fitness(), ..self.member.report(&self.cx) }),
            declared_lost: self.declared_lost(),
            learned_bytes: self.learned_bytes,
            stuttering: self.detector.doubted(&self.cx),
            datanodes_in_touch: self.handover.datanodes,
            datanodes_in_reach: self.handover.datanodes_in_reach,
            starvation: self.starvation.share,
        }
    }

    /// Acts on whatever has changed about who is here. Commits and reads never come this way.
    fn review(&mut self) {
        if self.is_superseded() {
            self.step_down();
        }
        self.run_election();
        let report = self.report();
        if self.detector.beat(&report, &mut self.cx)
            && let Some(coordinator) = &self.coordinator
        {
            coordinator.announce(&mut self.cx);
        }
    }

    /// Whether another proposer has installed a later log somewhere.
    fn is_superseded(&self) -> bool {
        let Some(ours) = self.coordinator.as_ref().map(|coordinator| coordinator.view().epoch) else { return false };
        let mut log_epochs = self.detector.heard().filter_map(|heard| Some(heard.report.disk?.standing.log_epoch));
        log_epochs.any(|theirs| theirs > ours && theirs.proposer != ours.proposer)
    }

    fn receive_from_self(&mut self) {
        while let Some(message) = self.cx.to_self.pop_front() {
            self.receive(self.cx.me, message);
        }
    }

    fn receive(&mut self, from: Process, message: Message) {
        let (promise, cx) = (self.acceptor.promise(), &mut self.cx);
        match (message, &mut self.coordinator) {
            (Message::Prepare { epoch, position, batch, decided }, _) => {
                self.member.commit(epoch, decided, cx);
                self.member.prepare(from.name, position, LogEntry { born: epoch, batch }, promise, cx);
            }
            (Message::Commit { epoch, through, readable }, _) => {
                self.member.commit(epoch, through, cx);
                self.member_reads.iter_mut().for_each(|reads| reads.hear_readable(epoch, readable));
            }
            (Message::Confirm { epoch, round }, _) => self.acceptor.confirm(from.name, epoch, round, cx),
            (Message::Yes { epoch, through }, Some(coordinator)) => {
                coordinator.hear_yes(from, epoch, through, promise, cx);
            }
            (Message::Gap { epoch }, Some(coordinator)) => coordinator.hear_gap(from.name, epoch, promise, cx),
            (Message::Confirmed { epoch, round }, Some(coordinator)) => {
                coordinator.hear_confirmed(from, epoch, round, promise, cx);
            }
            (Message::Confirmed { epoch, round }, None) => {
                self.member_reads.iter_mut().for_each(|reads| reads.hear_confirmed(from, epoch, round, promise, cx));
            }
            (Message::HeardActive { epoch }, Some(coordinator)) => {
                coordinator.hear_active_acknowledged(from.name, epoch)
            }
            (message, _) => {
                self.receive_about_views(from, message);
                self.review();
            }
        }
    }

    fn receive_about_views(&mut self, from: Process, message: Message) {
        let Some(message) = message.heard_under(self.cx.names.version) else { return };
        match message {
            Message::Heartbeat { sequence, hears_you, report, .. } => {
                let fitness =
                    |detector: &Detector| Some(detector.reach(from.name)?.report.disk.map(|disk| disk.fitness));
                let before = fitness(&self.detector);
                self.detector.hear(from, sequence, hears_you, *report, &self.cx);
                if fitness(&self.detector) != before {
                    self.retry_soon();
                }
            }
            Message::Probe { attempt } => {
                let answer =
                    || Box::new(ProbeReply { history: self.acceptor.history().clone(), report: self.report() });
                let answer = (!self.detector.refuses_probe(from.name, self.is_leading())).then(answer);
                self.cx.send(from.name, Message::Probed { attempt, answer });
            }
            Message::Seal { epoch, standing } => {
                let is_news = epoch > self.acceptor.promise();
                if self.acceptor.seal(from.name, epoch, &mut self.cx) {
                    if is_news && from != self.cx.me {
                        self.give_way();
                    }
                    self.member.seal(from.name, standing, &self.acceptor, &mut self.cx);
                }
            }
            Message::Install { view, to, tail } => self.accept(&view, to, tail),
            Message::Active { view } => {
                self.declaration.take_if(|declaration| view.member_names().contains(&declaration.lost));
                self.acceptor.hear_active(*view, &mut self.cx);
            }
            Message::Probed { attempt, answer } => self.hear_probed(from, attempt, answer),
            Message::Sealed { epoch, reply } => self.hear_sealed(from, epoch, *reply),
            Message::Accepted { epoch } => self.hear_accepted(from, epoch),
            Message::Refused { promise } => self.hear_refused(promise),
            Message::No { epoch } => self.hear_no(epoch),
            // Late answers to a reign that is over.
            _ => {}
        }
    }

    fn accept(&mut self, view: &View, to: Incarnation, tail: Option<Tail>) {
        let (epoch, is_member) = (view.epoch, view.members.contains(&self.cx.me));
        match self.acceptor.judge_install(view, to, &mut self.cx) {
            Install::Refused => return,
            Install::First if is_member && !tail.is_some_and(|tail| self.member.install(view, &tail, &mut self.cx)) => {
                return self.cx.send(view.coordinator, Message::No { epoch });
            }
            Install::First => {
                self.acceptor.accept(view);
                let follows = is_member && view.coordinator != self.cx.me.name;
                self.member_reads = follows.then(|| MemberReads::new(view.clone()));
            }
            // Its disk filled, and that news was lost.
            Install::Repeated if is_member && self.member.follows(epoch).is_none() => {
                return self.cx.send(view.coordinator, Message::No { epoch });
            }
            Install::Repeated => {}
        }
        // A member whose new log is not yet durable acknowledges when it is.
        if !is_member || self.member.stored().log_epoch() == epoch {
            self.cx.send(view.coordinator, Message::Accepted { epoch });
        }
    }
}
