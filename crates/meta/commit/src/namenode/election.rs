//! Leader election: when a namenode proposes a view, and how it drives the [view change](crate::proposer) to its end.
//!
//! A coordinator proposes as soon as its view is broken or could be better. Any other namenode proposes once it hears
//! nobody leading, after giving those before it a turn. A coordinator that cannot mend its view keeps it, and so may
//! still serve reads, but says that it is not leading, so that others may try.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use pactfs_types::NodeName;

use crate::coordinator::{Breakage, CommitCoordinator};
use crate::message::{Fitness, PeerReport, ProbeReply, SealReply};
use crate::objection;
use crate::outliers::{Slowness, stall_limit};
use crate::plan::ViewPlanner;
use crate::proposer::{Installing, Probing, Proposal, ProposalPhase, Sealing};
use crate::view::newest_active;
use crate::{Effect, Epoch, NamenodeMachine, Process, Standing, View, cover};

impl NamenodeMachine {
    fn is_broken(&self, coordinator: &CommitCoordinator) -> bool {
        self.breakage(coordinator).is_some()
    }

    fn breakage(&self, coordinator: &CommitCoordinator) -> Option<Breakage> {
        coordinator.breakage(self.acceptor.promise(), &self.detector, &self.cx)
    }

    fn reason_to_propose(&self) -> String {
        match self.coordinator.as_ref().map(|coordinator| self.breakage(coordinator)) {
            Some(Some(breakage)) => breakage.to_string(),
            Some(None) => "the view could be better".into(),
            None => "nobody leads".into(),
        }
    }

    /// The view that we coordinate, if it can commit or we have yet to fail at mending it.
    pub fn serving(&self) -> Option<&View> {
        let coordinator = self.coordinator.as_ref()?;
        let may_mend = self.election.failures == 0 && self.fitness().can_write();
        (may_mend || !self.is_broken(coordinator)).then(|| coordinator.view())
    }

    pub(super) fn is_leading(&self) -> bool {
        self.election.proposing().is_some() || (self.serving().is_some() && self.fitness() == Fitness::Fit)
    }

    /// Takes whatever step the election is ready for.
    pub(super) fn run_election(&mut self) {
        let is_working = self.coordinator.as_ref().is_some_and(|coordinator| !self.is_broken(coordinator));
        if self.detector.hears_a_leader() || !self.fitness().can_write() {
            self.election.stood_by_at = self.cx.now;
        }
        if is_working || (self.coordinator.is_none() && self.detector.hears_a_leader()) {
            (self.election.failures, self.election.timeouts) = (0, 0);
        }
        if self.election.round.is_none() && self.cx.now >= self.election.not_before && self.wants_view(is_working) {
            self.election.attempts += 1;
            self.election.attempt_began = self.cx.now;
            self.enter(ProposalPhase::Probing(Probing { attempt: self.election.attempts, answers: BTreeMap::new() }));
        }
        if let Some(round) = self.election.round.take()
            && let Err(why) = self.advance(round)
        {
            self.fail(why);
        }
    }

    fn wants_view(&self, is_working: bool) -> bool {
        match (&self.coordinator, self.fitness()) {
            _ if !self.cx.names.may_be_member(self.cx.me.name) => false,
            (_, Fitness::Full | Fitness::Importing) => false,
            (Some(coordinator), Fitness::Fit) if is_working => {
                let peers: Vec<_> = self.detector.reachable().map(|heard| (heard.process, &heard.report)).collect();
                let plan = self.planner(Some(coordinator.view())).plan(&peers);
                plan.is_some_and(|plan| plan.improves_on(coordinator.view(), &self.detector, &self.cx))
            }
            (Some(_), Fitness::Fit) => self.is_leading() || !self.detector.hears_a_leader(),
            _ if is_working || self.detector.hears_a_leader() || self.has_missed_batches() => false,
            _ => self.cx.since(self.election.stood_by_at) >= self.cx.settings.stagger * self.place_in_line(),
        }
    }

    /// Whether a view has decided batches without us, which we can fetch. That comes first, and proposing interrupts it.
    fn has_missed_batches(&self) -> bool {
        let ours = self.member.stored().standing();
        let mut sources = self.sources_ahead_of(ours).map(|(_, disk)| disk.standing);
        // No view has installed a backup that was just loaded.
        let is_later = |theirs: &Standing| theirs.log_epoch > ours.log_epoch || ours == Standing::default();
        sources.any(|theirs| is_later(&theirs) && theirs.decided.position > ours.last.position)
    }

    /// How many namenodes should try before us. Lengths change too fast for all to agree on them, so they do not count.
    fn place_in_line(&self) -> u32 {
        let order = |process: Process, report: &PeerReport| {
            let disk = report.disk.filter(|disk| disk.fitness.can_write())?;
            let is_cut_off =
                (self.is_cut_off(report.datanodes_in_touch), self.has_less_reach(report.datanodes_in_reach));
            Some((disk.fitness != Fitness::Fit, is_cut_off, Reverse(disk.standing.log_epoch), process.name))
        };
        let ours = order(self.cx.me, &self.report());
        let theirs = self.detector.reachable().filter_map(|heard| order(heard.process, &heard.report));
        theirs.filter(|theirs| Some(*theirs) < ours).count() as u32
    }

    pub(super) fn planner<'a>(&'a self, current: Option<&'a View>) -> ViewPlanner<'a> {
        let Self { rejoin_backoff, detector, cx, .. } = self;
        let stall_limit = stall_limit(self.usual_write_time(), cx);
        ViewPlanner { current, log: self.member.stored(), rejoin_backoff, detector, stall_limit, cx }
    }

    fn enter(&mut self, phase: ProposalPhase) {
        phase.ask(&mut self.cx);
        let awaiting = (phase.awaited().len(), self.cx.now);
        self.election.round = Some(Proposal { phase, awaiting, asked_at: self.cx.now });
    }

    /// Moves `round` to its next phase, or puts it back to wait, or says why it has failed.
    fn advance(&mut self, mut round: Proposal) -> Result<(), &'static str> {
        let awaited = round.phase.awaited();
        if awaited.len() < round.awaiting.0 {
            round.awaiting = (awaited.len(), self.cx.now);
        }
        let waited = self.cx.since(round.awaiting.1);
        let declared_lost = self.declared_lost_for(round.phase.repliers());
        match round.phase {
            ProposalPhase::Probing(probing) if waited >= self.patience_with(&probing) => {
                return self.seal_if_promising(&probing);
            }
            ProposalPhase::Sealing(mut sealing)
                if awaited.is_empty() && sealing.is_covered(declared_lost, &self.cx) =>
            {
                sealing.leave_out(|name| self.is_shunned(name), declared_lost, &self.cx);
                return self.install(&sealing);
            }
            ProposalPhase::Sealing(sealing) if awaited.is_empty() && sealing.has_heard_all(&self.detector) => {
                return Err("those who sealed do not cover the last view");
            }
            ProposalPhase::Installing(installing) if awaited.is_empty() => {
                self.activate(installing);
                return Ok(());
            }
            _ => {}
        }
        if awaited.iter().any(|process| *process != self.cx.me && self.detector.absence_of(*process).is_some()) {
            return Err("a process that it needs has gone");
        }
        // While the disks that we cannot do without are busy, starting again would only give them more to write.
        let laggards = round.phase.laggards();
        let awaits_disks = laggards.is_empty() && awaited.iter().any(|it| self.cx.names.namenodes.contains(&it.name));
        if awaits_disks && self.can_do_without_stalled(&awaited) {
            return Err("a disk that it waits for has stalled, and another namenode is here");
        }
        let settings = &self.cx.settings;
        let patience =
            if laggards.is_empty() { settings.round_timeout } else { stall_limit(self.usual_write_time(), &self.cx) };
        let patience = patience.saturating_mul(1 << self.election.timeouts.min(4));
        if waited > if awaits_disks { settings.vote_timeout } else { patience } {
            self.election.timeouts += 1;
            tracing::warn!(?awaited, ?waited, "a change of view has timed out");
            laggards.into_iter().for_each(|name| self.rejoin_backoff.found_sick(name, Slowness::Stalled, &self.cx));
            return Err("it timed out");
        }
        if self.cx.since(round.asked_at) >= self.cx.settings.resend {
            round.asked_at = self.cx.now;
            round.phase.ask(&mut self.cx);
        }
        self.election.round = Some(round);
        Ok(())
    }

    /// Whether one of `awaited` has a stalled disk, and a new plan would have none such.
    fn can_do_without_stalled(&self, awaited: &[Process]) -> bool {
        let planner = self.planner(self.acceptor.history().active.as_ref());
        let is_stalled = |process: &Process| {
            let disk = self.detector.reach(process.name).and_then(|heard| heard.report.disk);
            disk.is_some_and(|disk| disk.busy_for > planner.stall_limit)
        };
        let peers: Vec<_> = self.detector.reachable().map(|heard| (heard.process, &heard.report)).collect();
        awaited.iter().any(is_stalled) && planner.plan(&peers).is_some_and(|plan| !plan.members.iter().any(is_stalled))
    }

    /// A namenode that we would rather do without, and so should not wait for.
    fn is_shunned(&self, name: NodeName) -> bool {
        let Some(heard) = self.detector.reach(name) else { return false };
        heard.report.disk.is_some_and(|disk| !self.planner(None).is_welcome(heard.process, &disk))
    }

    /// How long to wait for the rest of the answers to a PROBE.
    fn patience_with(&self, probing: &Probing) -> Duration {
        let reachable = self.detector.reachable().map(|heard| heard.process.name);
        let patience = |name| match self.is_shunned(name) && self.election.failures == 0 {
            true => self.cx.settings.heartbeat,
            false => self.cx.settings.silence,
        };
        reachable.filter(|name| !probing.answers.contains_key(name)).map(patience).max().unwrap_or_default()
    }

    /// Sealing stops the last view for good, so we do it only if the answers would pass step 2.
    fn seal_if_promising(&mut self, probing: &Probing) -> Result<(), &'static str> {
        let answers = probing.answers.values();
        // A leader answers us if it thinks that we lead too. Were we to seal, the two might trade places for ever.
        if !self.is_leading() && answers.clone().any(|(_, answer)| answer.report.is_leading) {
            return Err("another leads");
        }
        self.election.has_heard_of_a_view = answers.clone().any(|(_, answer)| answer.history.active.is_some());
        let theirs = answers.clone().map(|(process, answer)| (process.name, &answer.history, answer.report.disk));
        let objectors =
            objection::objectors(theirs.chain([(self.cx.me.name, self.acceptor.history(), self.report().disk)]));
        if objectors.contains(&self.cx.me.name) {
            return Err("the best log lacks commits that are known of");
        }
        let answers = answers.filter(|(process, _)| !objectors.contains(&process.name));
        let mut disks = answers.clone().filter_map(|(_, answer)| answer.report.disk).chain(self.report().disk);
        if disks.all(|disk| disk.standing == Standing::default()) && self.objection_to_founding().is_some() {
            return Err("the datanodes have not said that this is a first start");
        }
        let histories = answers.clone().map(|(process, answer)| (*process, &answer.history));
        let group: Vec<_> = histories.chain([(self.cx.me, self.acceptor.history())]).collect();
        let declared_lost = self.declared_lost_for(group.iter().map(|(process, _)| *process));
        if !cover::may_go_on(&group, &self.cx.names, declared_lost) {
            return Err("those who answer do not cover the last view");
        }
        let mut peers: Vec<_> = answers.map(|(process, answer)| (*process, &answer.report)).collect();
        // A namenode that answers but cannot be reached would fail the round, after the seal had stopped commits.
        peers.retain(|(process, report)| report.disk.is_none() || self.detector.absence_of(*process).is_none());
        let current = newest_active(group.iter().map(|(_, history)| *history));
        let plan = self.planner(current).plan(&peers).ok_or("too few namenodes can write and have caught up")?;
        let working = self.coordinator.as_ref().filter(|coordinator| !self.is_broken(coordinator));
        if working.is_some_and(|coordinator| !plan.improves_on(coordinator.view(), &self.detector, &self.cx)) {
            return Err("the view is as good as it can be");
        }
        let promises = peers.iter().map(|(_, report)| report.promise);
        let known = [self.acceptor.promise(), self.detector.highest_promise(), self.election.highest_refusal];
        let highest = promises.chain(known).max().unwrap_or_default();
        let clock_ms = self.cx.wall_clock.as_millis() as u64;
        let counter = highest.counter.saturating_add(1).max(clock_ms);
        let epoch = Epoch { counter, proposer: self.cx.me.incarnation };
        tracing::info!(%epoch, because = self.reason_to_propose(), "proposing a view");
        let standing = self.member.stored().standing();
        self.enter(ProposalPhase::Sealing(Sealing { epoch, plan, standing, replies: BTreeMap::new() }));
        Ok(())
    }

    fn install(&mut self, sealing: &Sealing) -> Result<(), &'static str> {
        let installing =
            sealing.choose(self.member.stored(), &self.cx).inspect_err(|_| self.step_down_if_behind(sealing))?;
        // No reign lasts through a break, since another may have come and gone meanwhile.
        if installing.succeeds.is_none()
            || self.coordinator.as_ref().is_some_and(|coordinator| !coordinator.can_continue_from(&installing.best))
        {
            self.step_down();
        }
        self.enter(ProposalPhase::Installing(installing));
        Ok(())
    }

    /// A coordinator cannot catch up, since its store must hold nothing but its own reign.
    fn step_down_if_behind(&mut self, sealing: &Sealing) {
        let mut disks = sealing.replies.values().filter_map(|(_, reply)| reply.disk);
        if disks.any(|disk| disk.standing.rank() > self.member.stored().standing().rank()) {
            self.step_down();
        }
    }

    /// Step 5. Only now is all of the installed log committed, and every earlier batch outside it aborted.
    fn activate(&mut self, Installing { view, group, best, succeeds, .. }: Installing) {
        let (members, arbiter) = (view.member_names(), view.arbiter.map(|arbiter| arbiter.name));
        tracing::info!(epoch = %view.epoch, ?members, ?arbiter, position = %best.last.position, "a view is active");
        let former = self.acceptor.history().active.iter().flat_map(View::member_names);
        former.filter(|name| !members.contains(name)).for_each(|name| self.rejoin_backoff.evicted(name, &self.cx));
        members.iter().for_each(|name| self.rejoin_backoff.admitted(*name));
        (self.election.failures, self.election.timeouts) = (0, 0);

        self.member.commit(view.epoch, best.last.position, &mut self.cx);
        let before = self.coordinator.take();
        let is_takeover = before.is_none();
        let coordinator = CommitCoordinator::new(view, group, best.last, before, &mut self.cx);
        if is_takeover {
            let follows_a_break = succeeds.is_none_or(|epoch| best.last.born < epoch);
            self.cx.effects.push(Effect::Lead {
                reign: coordinator.reign(),
                position: best.last.position,
                follows_a_break,
            });
        }
        self.coordinator = Some(coordinator);
    }

    fn fail(&mut self, why: &str) {
        let election = &mut self.election;
        tracing::debug!(failures = election.failures, "no view formed, because {why}");
        election.round = None;
        election.failures = election.failures.saturating_add(1);
        // Rivals have different incarnations, so they fall out of step.
        let jitter = self.cx.me.incarnation.0.wrapping_mul(election.attempts | 1).rotate_left(election.attempts as u32);
        let delay = self.cx.settings.tick.saturating_mul(election.failures).min(self.cx.settings.resend);
        election.not_before = self.cx.now + delay * (8 + jitter as u32 % 8) / 12;
    }

    pub(super) fn step_down(&mut self) {
        if let Some(coordinator) = self.coordinator.take() {
            tracing::info!(reign = %coordinator.reign(), "no longer the coordinator");
            self.cx.effects.push(Effect::Deposed);
        }
    }

    /// We have sealed for another's proposal.
    pub(super) fn give_way(&mut self) {
        self.step_down();
        self.election.round = None;
        self.election.stood_by_at = self.cx.now;
        // Its heartbeat, saying that it leads, may be a little behind its SEAL.
        self.election.not_before = self.cx.now + self.cx.settings.stagger;
    }

    /// A process has come, gone or changed, so what failed before may work now.
    pub(super) fn retry_soon(&mut self) {
        self.election.not_before = self.election.not_before.min(self.cx.now + self.cx.settings.tick);
    }

    pub(super) fn hear_probed(&mut self, from: Process, attempt: u64, answer: Option<Box<ProbeReply>>) {
        match (self.election.phase(), answer) {
            (Some(ProposalPhase::Probing(probing)), Some(answer)) if probing.attempt == attempt => {
                probing.answers.insert(from.name, (from, *answer));
            }
            (Some(ProposalPhase::Probing(probing)), None) if probing.attempt == attempt => self.fail("another leads"),
            _ => {}
        }
    }

    pub(super) fn hear_sealed(&mut self, from: Process, epoch: Epoch, reply: SealReply) {
        if let Some(ProposalPhase::Sealing(sealing)) = self.election.phase()
            && sealing.epoch == epoch
        {
            sealing.replies.insert(from.name, (from, reply));
        }
    }

    pub(super) fn hear_accepted(&mut self, from: Process, epoch: Epoch) {
        if let Some(ProposalPhase::Installing(installing)) = self.election.phase()
            && installing.view.epoch == epoch
        {
            installing.awaited.remove(&from.name);
        }
    }

    pub(super) fn hear_refused(&mut self, promise: Epoch) {
        self.election.highest_refusal = self.election.highest_refusal.max(promise);
        if self.election.proposing().is_some_and(|epoch| epoch < promise) {
            self.fail("a later epoch has been promised");
        }
    }

    pub(super) fn hear_no(&mut self, epoch: Epoch) {
        if self.election.proposing() == Some(epoch) {
            self.fail("a member cannot install the log");
        } else if let Some(coordinator) = &mut self.coordinator {
            coordinator.hear_no(epoch);
        }
    }
}
