//! Speculative execution: starting a duplicate of each attempt that [`stragglers`](crate::policy::stragglers) finds overdue. A
//! *sleeper* is an attempt whose processes have all but stopped using the CPU.
//!
//! A duplicate never takes a slot that a first attempt of its own job wants. A sleeper leaves its cores idle, so its
//! duplicate can do without a slot. A busy attempt's gets only one that no job wants.

use pactfs_job_api::Resources;
use pactfs_job_api::job::{JobId, TaskId};
use pactfs_types::NodeName;

use super::Board;
use super::live::Live;
use super::placing::AttemptRole;
use crate::progress::JobPhase;
use crate::progress::queue::Next;

/// More attempts than this are searched less often, so that the search costs the same on a cluster of any size.
const ATTEMPTS_PER_TICK: usize = 4096;
/// A duplicate goes to the quickest of this many free workers.
const WORKERS_COMPARED_MAX: usize = 64;

impl Board {
    pub(super) fn duplicate_stragglers(&mut self) {
        self.ticks_since_review += 1;
        if self.ticks_since_review * ATTEMPTS_PER_TICK < self.live.len() {
            return;
        }
        self.ticks_since_review = 0;
        let slots_to_spare = self.has_slots_to_spare();
        let overdue = self.live.values().filter_map(|live| Some((self.overdue(live, slots_to_spare)?, live)));
        let mut overdue = Vec::from_iter(overdue);
        // If much of the cluster is late, or waits for the coordinator, more attempts would only add to the cause.
        let busy = overdue.iter().filter(|(_, live)| live.asleep_since.is_none()).count();
        if self.congestion.is_congested() || (busy > 3 && busy > self.fleet.total().cores as usize / 2) {
            overdue.retain(|(_, live)| live.asleep_since.is_some());
        }
        overdue
            .sort_unstable_by(|(a, first), (b, second)| b.total_cmp(a).then(first.attempt.id.cmp(&second.attempt.id)));
        for (id, task) in Vec::from_iter(overdue.iter().map(|(_, live)| (live.attempt.job, live.attempt.task))) {
            if let Some((worker, spare)) = self.place_duplicate(id, task) {
                self.assign(id, task, worker, AttemptRole { duplicate: true, spare });
                self.update_indexes();
            }
        }
    }

    /// Call it after `fill_room`, so that a slot which is free is wanted by nobody.
    fn has_slots_to_spare(&self) -> bool {
        let roomiest = self.vacancies.admitting(Resources::ONE_CORE).next().and_then(|name| self.vacancies.of(name));
        roomiest.is_some_and(|vacancy| vacancy.holds(Resources::ONE_CORE))
    }

    /// Whether it is to get a duplicate, and if so how many more seconds it is expected to take.
    fn overdue(&self, live: &Live, slots_to_spare: bool) -> Option<f64> {
        if live.doubted || !(slots_to_spare || live.asleep_since.is_some()) {
            return None;
        }
        let (job, task) = (&self.jobs[&live.attempt.job], live.attempt.task);
        if !job.job.spec.duplicates || job.phase != JobPhase::Running(task.stage) || !job.may_have(task) {
            return None;
        }
        // It will most likely be late, and to wait for the proof would hold up its job for three times a task's length.
        if slots_to_spare && self.fleet.workers[&live.worker].is_slow() {
            return Some(f64::INFINITY);
        }
        let (tasks_done, tasks) = job.tasks_done_of(task.stage);
        job.pace(task.stage).overdue(&self.candidate(live), tasks_done, tasks, self.slowdown.factor(), slots_to_spare)
    }

    /// The worker, and whether the duplicate is to run beyond its slots.
    fn place_duplicate(&self, id: JobId, task_id: TaskId) -> Option<(NodeName, bool)> {
        let job = &self.jobs[&id];
        let (pace, task) = (job.pace(task_id.stage), job.known_task(task_id)?);
        let rivals = || task.live.iter().map(|rival| &self.live[rival]);
        if job.live_duplicates >= pace.duplicates_max(job.live_attempts)
            || self.now.instant < task.due
            || task.live.len() >= pace.attempts_max()
            || task.history.may_kill_workers()
            || task.history.final_verdict(job.job.spec.max_attempts).is_some()
            || !job.can_afford_conflicts()
            || !rivals().all(|rival| !rival.told_to_stop && self.overdue(rival, self.has_slots_to_spare()).is_some())
        {
            return None;
        }
        let mut eligibility = self.eligibility(job, Next::Again(task_id));
        // It gets a free slot or none, so it does not matter whether a worker has lent any.
        eligibility.may_borrow = true;
        let (needs, has_first_attempts_waiting) = (eligibility.needs, job.has_undoubted_tasks_waiting());
        // The fault may be the worker's, so another is preferred.
        let is_rivals = |name: NodeName| rivals().any(|rival| rival.worker == name);
        let in_free_slot = |beside_rival: bool| {
            let holds = |name: &NodeName| self.vacancies.of(*name).is_some_and(|vacancy| vacancy.holds(needs));
            let suits = |&name: &NodeName| {
                is_rivals(name) == beside_rival && !self.fleet.workers[&name].lags() && eligibility.allows(name)
            };
            let pace = |name: &NodeName| self.fleet.workers[name].speed.pace();
            let quicker = |a: &NodeName, b: &NodeName| pace(a).total_cmp(&pace(b));
            let near = job.places(task_id).iter().flat_map(|place| self.fleet.at(place)).filter(holds).filter(suits);
            let any = self.vacancies.admitting(needs).take_while(holds).filter(suits).take(WORKERS_COMPARED_MAX);
            (!has_first_attempts_waiting).then(|| near.min_by(quicker).or_else(|| any.min_by(quicker)))?
        };
        if let Some(worker) = in_free_slot(false) {
            return Some((worker, false));
        }
        if rivals().any(|rival| rival.asleep_since.is_none()) {
            return in_free_slot(true).map(|worker| (worker, false));
        }
        if has_first_attempts_waiting && needs.memory_bytes > 0 {
            return None;
        }
        let able = self
            .fleet
            .healthy(self.now.instant)
            .filter(|it| it.has_memory_for(needs, eligibility.counted) && eligibility.allows(it.name()));
        able.min_by_key(|worker| (is_rivals(worker.name()), worker.attempts_per_slot()))
            .map(|worker| (worker.name(), true))
    }
}
