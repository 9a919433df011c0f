//! Task placement by resource offers: fair shares decide which job goes next, and then packing by cores and memory, the
//! job's crew and data locality decide the worker.
//!
//! The workers' free room is offered to jobs in the order of their shares. Each job answers with a [`Bid`] to start a
//! task or to reserve a worker, or it declines. So a slot that comes free is usually taken by the first job that is
//! asked, whatever the size of the cluster.

use pactfs_job_api::job::{AttemptId, JobId, TaskId};
use pactfs_job_api::protocol::{Assignment, Attempt, Order};
use pactfs_job_api::{Resources, Stage};
use pactfs_types::NodeName;

use super::Board;
use super::bid::Bid;
use super::eligibility::Eligibility;
use crate::fleet::speed::LAGGING_PACE_MIN;
use crate::policy::crew::CrewFit;
use crate::policy::shares::{Claimant, SlotClaim, Urgency};
use crate::progress::JobProgress;
use crate::progress::queue::Next;

/// How many jobs are asked whether they can use a worker in their crew, before a needier one recruits it.
const LOOK_AHEAD_MAX: usize = 64;

/// Why an attempt is made, and whether it gets one of its worker's slots.
#[derive(Clone, Copy, Default)]
pub(super) struct AttemptRole {
    pub duplicate: bool,
    pub spare: bool,
}

impl Board {
    /// Starts tasks until no job can use what room is left.
    pub(super) fn fill_room(&mut self) {
        let mut declined = Vec::new();
        self.update_indexes();
        if self.congestion.is_jammed() {
            return;
        }
        let has_room = |board: &Self| board.vacancies.count() > 0 || !board.scripts.backfill.gaps.is_empty();
        while self.vacancies.any_unoffered() || (self.reconsider && has_room(self)) {
            let known = declined.len();
            let chosen = self.choose(&mut declined);
            // Room only shrinks from here on, so they need not be asked again.
            declined[known..].iter().for_each(|&id| _ = self.shares.set_want(id, None));
            match chosen {
                Some(Bid::Start { job, task, worker, .. }) => self.assign(job, task, worker, AttemptRole::default()),
                Some(Bid::StartScript { line, script, worker }) => self.start_script(line, script, worker),
                Some(Bid::Reserve { claimant, next, worker, needs }) => self.reserve(claimant, next, worker, needs),
                Some(Bid::ReserveForScript { line, closest }) => self.reserve_for_script(line, closest),
                Some(Bid::HoldCap { claimant, cap }) => self.hold_cap(claimant, cap),
                None => {
                    self.vacancies.note_all_declined();
                    break;
                }
            }
            self.update_indexes();
        }
        declined.into_iter().for_each(|id| _ = self.shares.set_want(id, self.want(id)));
        self.reconsider = false;
    }

    /// Brings `vacancies` and the order of jobs up to date with the workers and jobs that may have changed.
    pub(super) fn update_indexes(&mut self) {
        // While a task waited on one worker, a slot on another could go to a lower priority.
        if self.may_hold_ahead == self.shares.has_many_priorities() {
            self.may_hold_ahead = !self.shares.has_many_priorities();
            self.changed_workers.extend(self.fleet.workers.keys());
        }
        while let Some(name) = self.changed_workers.pop() {
            let worker = self.fleet.workers.get(&name);
            let (reserved, open_max) = (self.reservations.on(name), self.congestion.open_max());
            self.vacancies.set_counted(name, worker.and_then(|it| it.free_counted(self.reservations.counted_on(name))));
            self.vacancies.set(
                name,
                worker.and_then(|worker| worker.vacancy(reserved, open_max, self.may_hold_ahead, self.now.instant)),
            );
            self.update_gap(name);
        }
        self.update_lines();
        while let Some(id) = self.changed_jobs.pop() {
            if let Some(job) = self.jobs.get_mut(&id) {
                job.note_time(self.now.instant);
                self.shares.set_leading(id.into(), job.is_leading());
                self.reconsider |= self.shares.set_want(id, self.want_of_job(id));
            }
        }
    }

    fn want(&self, claimant: Claimant) -> Option<Urgency> {
        match claimant {
            Claimant::Job(id) => self.want_of_job(id),
            Claimant::Scripts(line) => self.want_of_line(line),
        }
    }

    fn want_of_job(&self, id: JobId) -> Option<Urgency> {
        let job = &self.jobs[&id];
        let awaits_workers = job.inherited && self.awaits_workers();
        let wants = job.waiting_count() > self.reservations.count(id) && job.can_afford_conflicts() && !awaits_workers;
        wants.then(|| if job.runs.lost().is_empty() { Urgency::Ordinary } else { Urgency::Urgent })
    }

    /// The bid of the neediest job that makes one. It adds the jobs before it to `declined`.
    fn choose(&self, declined: &mut Vec<Claimant>) -> Option<Bid> {
        let mut claims = self.shares.claims();
        let (neediest, bid) = claims.find_map(|claim| {
            let bid = self.bid(claim.claimant);
            declined.extend(bid.is_none().then_some(claim.claimant));
            Some((claim, bid?))
        })?;
        let fit = bid.fit();
        let gives_way = |rival: &SlotClaim| match rival.user == neediest.user {
            true => fit.gives_way(neediest.rank, rival.rank),
            false => fit.gives_way(neediest.user_rank, rival.user_rank),
        };
        let peers = claims.take_while(|rival| rival.queue == neediest.queue);
        let rivals = peers.take(if fit == CrewFit::Member { 0 } else { LOOK_AHEAD_MAX }).filter(gives_way);
        rivals.filter_map(|rival| self.bid(rival.claimant)).find(|bid| bid.fit() < fit).or(Some(bid))
    }

    fn bid(&self, claimant: Claimant) -> Option<Bid> {
        match claimant {
            Claimant::Job(id) => self.bid_of_job(id).or_else(|| self.bid_to_hold_cap(claimant)),
            Claimant::Scripts(line) => self.bid_of_line(line),
        }
    }

    pub(super) fn bid_of_job(&self, id: JobId) -> Option<Bid> {
        let job = &self.jobs[&id];
        job.next_tasks(self.now.instant).filter(|&next| !self.reservations.cover(job, next)).find_map(|next| {
            let mut eligibility = Some(self.eligibility(job, next)).filter(|it| it.is_within_cap)?;
            eligibility.pace_max = LAGGING_PACE_MIN;
            self.bid_to_start(job, next, &eligibility).or_else(|| {
                // A retry may have no choice of worker.
                let may_wait = matches!(next, Next::Fresh(_))
                    && !self.fleet.is_out_of_patience(self.now.instant - job.last_ending.max(job.queue_filled()));
                eligibility.pace_max = if may_wait { job.pace_max() } else { f64::INFINITY };
                // A reduce's input may have been pushed to another worker.
                eligibility.may_be_trial = job.job.spec.duplicates && next.stage() == Stage::Map;
                self.bid_to_start(job, next, &eligibility).or_else(|| self.bid_to_reserve(job, next, &eligibility))
            })
        })
    }

    fn bid_to_start(&self, job: &JobProgress, next: Next, eligibility: &Eligibility) -> Option<Bid> {
        let (needs, members) = (eligibility.needs, &job.crew.members);
        let is_light = |name| next.stage() != Stage::Map || !self.is_laden(job, name);
        let eligible =
            || self.vacancies.admitting_with(needs, eligibility.counted).filter(|&name| eligibility.allows(name));
        let (roomiest, fit) = if !job.keeps_to_crew() {
            (eligible().next()?, CrewFit::Member)
        } else if let Some(member) = self.roomiest_member(job, eligibility, is_light) {
            (member, CrewFit::Member)
        } else if self.may_recruit(job, needs) {
            let light = eligible().take(LOOK_AHEAD_MAX).find(|&name| is_light(name));
            light.map(|name| (name, CrewFit::Recruit)).or_else(|| Some((eligible().next()?, CrewFit::Laden)))?
        } else {
            return None;
        };
        let in_crew = job.keeps_to_crew() && fit == CrewFit::Member;
        let place = self.fleet.workers[&roomiest].place(next.stage());
        let task = job.pick(next, place)?;
        let mut worker = roomiest;
        if !job.is_local(task, place) {
            let near = job.places(task).iter().flat_map(|place| self.fleet.at(place));
            let near = near.filter_map(|name| Some((self.vacancies.of(name).filter(|it| it.holds(needs))?, name)));
            let near = near.filter(|(_, name)| (!in_crew || members.contains(name)) && eligibility.allows(*name));
            worker = near.filter(|&(_, name)| is_light(name)).max().map_or(roomiest, |(_, name)| name);
        }
        Some(Bid::Start { job: job.job.id, task, worker, fit })
    }

    pub(super) fn may_recruit(&self, job: &JobProgress, needs: Resources) -> bool {
        job.crew.is_heavy() || job.may_recruit(self.shares.held(job.job.id).cores / needs.cores, self.now.instant)
    }

    fn is_laden(&self, job: &JobProgress, name: NodeName) -> bool {
        let share = || f64::from(self.fleet.workers[&name].capacity.cores) / f64::from(self.cores_at_tick);
        job.keeps_to_crew() && job.crew.is_laden(name, share())
    }

    /// It searches the crew or the vacancies, whichever are fewer.
    fn roomiest_member(
        &self,
        job: &JobProgress,
        eligibility: &Eligibility,
        suits: impl Fn(NodeName) -> bool,
    ) -> Option<NodeName> {
        let allows = |name| suits(name) && eligibility.allows(name);
        let (needs, members) = (eligibility.needs, &job.crew.members);
        if self.vacancies.count() <= members.len() {
            return self.vacancies.admitting(needs).find(|name| members.contains(name) && allows(*name));
        }
        let vacant = members.iter().filter_map(|&name| Some((self.vacancies.of(name)?, name)));
        vacant.filter(|&(vacancy, name)| vacancy.admits(needs) && allows(name)).max().map(|(_, name)| name)
    }

    pub(super) fn assign(
        &mut self,
        id: JobId,
        task: TaskId,
        name: NodeName,
        AttemptRole { duplicate, spare }: AttemptRole,
    ) {
        self.serial += 1;
        let allowance = self.allowance(&self.jobs[&id], task);
        self.remind(name, id);
        if task.stage == Stage::Reduce {
            self.send_routes(id, name);
        }
        let job = self.jobs.get_mut(&id).expect("the caller found it");
        let worker = self.fleet.workers.get_mut(&name).expect("the caller found it");
        let (number, generation) = (job.next_number(task), job.job.generation);
        let local = task.stage == Stage::Map && job.is_local(task, &worker.host);
        let attempt_id = AttemptId(self.term, self.serial);
        let attempt = Attempt { id: attempt_id, job: id, generation, task, number, duplicate, spare, local, allowance };
        worker.order(Order::Run(Assignment {
            attempt,
            input: job.input(task),
            maybe_won: number > 0 || job.inherited,
            may_borrow: allowance.cores == 1 && job.pace(task.stage).is_brief(),
            run: job.run_policy(task),
        }));
        self.open(attempt, name);
    }
}
