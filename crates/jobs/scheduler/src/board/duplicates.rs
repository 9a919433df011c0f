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
use crate::policy::stragglers::StragglerCandidate;
use crate::progress::JobPhase;
use crate::progress::queue::Next;

/// More attempts than this are searched less often, so that the search costs the same on a cluster of any size.
const ATTEMPTS_PER_TICK: usize = 4096;

impl Board {
    pub(super) fn duplicate_stragglers(&mut self) {
        self.ticks_since_review += 1;
        if self.ticks_since_review * ATTEMPTS_PER_TICK < self.live.len() {
            return;
        }
        self.ticks_since_review = 0;
        let slots_to_spare = self.has_slots_to_spare();
        let mut overdue = Vec::from_iter(self.live.values().filter(|live| self.is_overdue(live, slots_to_spare)));
        // If much of the cluster is late, or waits for the coordinator, more attempts would only add to the cause.
        let busy = overdue.iter().filter(|live| live.asleep_since.is_none()).count();
        if self.congestion.is_congested() || (busy > 3 && busy > self.fleet.total().cores as usize / 2) {
            overdue.retain(|live| live.asleep_since.is_some());
        }
        let mut overdue = Vec::from_iter(overdue.iter().map(|live| (live.since, live.attempt.job, live.attempt.task)));
        overdue.sort_unstable();
        for (_, id, task) in overdue {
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

    fn is_overdue(&self, live: &Live, slots_to_spare: bool) -> bool {
        let (now, job, task) = (self.now.instant, &self.jobs[&live.attempt.job], live.attempt.task);
        if !job.job.spec.duplicates || live.doubted || job.phase != JobPhase::Running(task.stage) || !job.may_have(task)
        {
            return false;
        }
        // It will most likely be late, and to wait for the proof would hold up its job for three times a task's length.
        if slots_to_spare && self.fleet.workers[&live.worker].is_slow() {
            return true;
        }
        let asleep_for = live.asleep_since.map(|since| now - since);
        let workers_pace = if slots_to_spare { self.fleet.workers[&live.worker].health.pace(now) } else { 1.0 };
        let candidate = StragglerCandidate {
            elapsed: now - live.since,
            asleep_for,
            size: job.size(task, live.moved_bytes),
            workers_pace,
        };
        let (tasks_done, tasks) = job.tasks_done_of(task.stage);
        job.pace(task.stage).is_overdue(&candidate, tasks_done, tasks, self.slowdown.factor(), slots_to_spare)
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
            || !rivals().all(|rival| !rival.told_to_stop && self.is_overdue(rival, self.has_slots_to_spare()))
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
            let mut free =
                self.vacancies.admitting(needs).take_while(|name| !has_first_attempts_waiting && holds(name));
            let is_well = |name: NodeName| !self.fleet.workers[&name].health.lags(self.now.instant);
            free.find(|&name| is_rivals(name) == beside_rival && is_well(name) && eligibility.allows(name))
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
