//! Placement constraints: what a task's next attempt needs, and on which workers it may run, given how its earlier
//! attempts ended.

use std::collections::BTreeSet;
use std::time::Duration;

use pactfs_job_api::job::TaskId;
use pactfs_job_api::{Counted, Resources};
use pactfs_types::NodeName;

use super::Board;
use crate::clock::TICK;
use crate::policy::retries::WORKERS_RISKED_MAX;
use crate::progress::queue::Next;
use crate::progress::{JobProgress, TaskState};

/// A task that may kill workers fails if none of those that it is confined to has come back in this time.
const CONFINEMENT_WAIT_MAX: Duration = Duration::from_secs(30);

pub(super) struct Eligibility<'a> {
    pub needs: Resources,
    pub counted: &'a Counted,
    /// Whether its queue may hold that much more.
    pub is_within_cap: bool,
    /// Whether it is brief enough to run in a lent slot.
    pub may_borrow: bool,
    /// It is not to start on a worker whose attempts take this many times as long as elsewhere.
    pub pace_max: f64,
    /// Unless that worker is idle and due for a trial.
    pub may_be_trial: bool,
    board: &'a Board,
    job: &'a JobProgress,
    /// Unless nothing has happened to it yet.
    task: Option<&'a TaskState>,
    aversion_max: Aversion,
    /// If it may endanger no more workers than it has.
    confined_to: Option<Vec<NodeName>>,
    /// If its queue has `hosts`.
    queues_workers: Option<&'a BTreeSet<NodeName>>,
}

/// A retry waits for the least objectionable kind of worker that there is, busy or not. Otherwise a worker that fails
/// every task at once would take all retries, being the only one with room.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Aversion {
    None,
    JobFailsThere,
    TaskFailedThere,
}

impl Board {
    pub(super) fn eligibility<'a>(&'a self, job: &'a JobProgress, next: Next) -> Eligibility<'a> {
        let (needs, task) = match next {
            Next::Fresh(stage) => (job.job.spec.needs(stage), None),
            Next::Again(task) => (self.allowance(job, task), job.known_task(task)),
        };
        let (counted, is_within_cap) =
            (job.job.spec.counted(next.stage()), self.shares.is_within_cap(job.job.id, needs));
        let mut eligibility = Eligibility {
            needs,
            counted,
            is_within_cap,
            may_borrow: needs.cores == 1 && job.pace(next.stage()).is_brief(),
            pace_max: f64::INFINITY,
            may_be_trial: false,
            board: self,
            job,
            task,
            aversion_max: Aversion::TaskFailedThere,
            confined_to: None,
            queues_workers: self.shares.workers_for(job.job.id),
        };
        let Some(task) = task else { return eligibility };
        let confined_to = self.confinement(task);
        if !task.history.is_empty() {
            let is_permitted = |name| confined_to.as_ref().is_none_or(|workers| workers.contains(&name));
            let able =
                self.fleet.working().filter(|worker| worker.could_run(needs, counted) && is_permitted(worker.name()));
            for worker in able.filter(|worker| self.shares.may_use(job.job.spec.queue(), worker.name())) {
                eligibility.aversion_max = eligibility.aversion_max.min(eligibility.aversion(worker.name()));
                if eligibility.aversion_max == Aversion::None {
                    break;
                }
            }
        }
        Eligibility { confined_to, ..eligibility }
    }

    /// The only workers that a task may use, once it has endangered too many.
    fn confinement(&self, task: &TaskState) -> Option<Vec<NodeName>> {
        // A task that freezes its workers gets a stand-in long before they are given up.
        let mut risked = task.history.lost_workers();
        risked.extend(task.doubted.iter().map(|attempt| self.live[attempt].worker));
        risked.sort_unstable();
        risked.dedup();
        Some(risked).filter(|risked| risked.len() >= WORKERS_RISKED_MAX)
    }

    /// What the spec asks, or more memory if the task has run out, up to the most that a worker has on which it may run.
    pub(super) fn allowance(&self, job: &JobProgress, task: TaskId) -> Resources {
        let (asked, counted) = (job.job.spec.needs(task.stage), job.job.spec.counted(task.stage));
        let Some(task) = job.known_task(task).filter(|task| task.history.memory_bytes > 0) else { return asked };
        let confined_to = self.confinement(task);
        let is_permitted = |name| confined_to.as_ref().is_none_or(|workers| workers.contains(&name));
        let able = self.fleet.workers.values().filter(|it| it.fits(asked, counted) && is_permitted(it.name()));
        let able = able.filter(|worker| self.shares.may_use(job.job.spec.queue(), worker.name()));
        let most = able.map(|worker| worker.capacity.memory_bytes).max().unwrap_or_default();
        asked.max(Resources { cores: 1, memory_bytes: task.history.memory_bytes.min(most) })
    }

    /// Fails the tasks whose lost workers stay away, rather than let them try the rest of the cluster.
    pub(super) fn review_confined_tasks(&mut self) {
        let mut hopeless = Vec::new();
        for (&id, job) in &mut self.jobs {
            let is_enrolled = |worker: &NodeName| self.fleet.workers.contains_key(worker);
            hopeless.extend(job.wait_for_lost_workers(TICK, CONFINEMENT_WAIT_MAX, is_enrolled).map(|task| (id, task)));
        }
        for (id, task) in hopeless {
            self.change_job(id, |job| {
                job.stop_waiting(task);
                let verdict = job.task(task).history.verdict_on_lost_workers();
                job.fail_task(task, &verdict)
            });
        }
    }
}

impl Eligibility<'_> {
    /// Whether it may start there now, given the cores and the memory.
    pub fn allows(&self, name: NodeName) -> bool {
        let vacancies = &self.board.vacancies;
        self.is_within_cap
            && vacancies.has_free(name, self.counted)
            && (self.may_borrow || !vacancies.of(name).is_some_and(|vacancy| vacancy.is_lent))
            && self.tolerates(name)
            && self.is_quick_enough(name)
    }

    pub fn is_quick_enough(&self, name: NodeName) -> bool {
        let worker = &self.board.fleet.workers[&name];
        worker.speed.pace() < self.pace_max
            || (self.may_be_trial
                && worker.attempts.is_empty()
                && worker.speed.is_due_for_trial(self.board.now.instant))
    }

    /// Whether nothing that has happened keeps it from that worker.
    pub fn tolerates(&self, name: NodeName) -> bool {
        !self.job.exclusions.is_resting(name, self.board.now.instant)
            && self.queues_workers.is_none_or(|workers| workers.contains(&name))
            && self.aversion(name) <= self.aversion_max
            && self.confined_to.as_ref().is_none_or(|workers| workers.contains(&name))
            && !(self.task.is_some_and(|task| task.history.may_kill_workers()) && self.has_other_jobs_killer(name))
    }

    fn aversion(&self, name: NodeName) -> Aversion {
        match self.task {
            Some(task) if task.history.shuns(name) => Aversion::TaskFailedThere,
            Some(_) if self.job.exclusions.has_strikes(name) => Aversion::JobFailsThere,
            _ => Aversion::None,
        }
    }

    /// Tasks that have lost their workers together are parted, so that only the guilty one loses any more.
    fn has_other_jobs_killer(&self, name: NodeName) -> bool {
        let attempts = self.board.fleet.workers[&name].attempts.iter().map(|id| self.board.live[id].attempt);
        attempts.filter(|attempt| attempt.job != self.job.job.id).any(|attempt| {
            self.board.jobs[&attempt.job].known_task(attempt.task).is_some_and(|task| task.history.may_kill_workers())
        })
    }
}
