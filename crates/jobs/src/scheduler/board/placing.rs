//! Which task goes to which worker: fair shares, then crews, then nearness to the input; and duplicates for stragglers.

use pactfs_types::NodeName;

use super::Board;
use super::attempts::Live;
use crate::Stage;
use crate::job::{AttemptId, JobId, TaskId};
use crate::protocol::{Assignment, Attempt, Order};
use crate::scheduler::crew::Place;
use crate::scheduler::fleet::{Worker, least_loaded};
use crate::scheduler::progress::{JobProgress, Phase};
use crate::scheduler::stragglers;

impl Board {
    /// Gives one task to a worker: of the user with the fewest slots, and of that user's job with the fewest,
    /// unless one has runs to recompute.
    pub(super) fn assign_one(&mut self) -> Option<()> {
        let now = self.now.instant;
        let in_grace = self.grace.lasts(now);
        let wants = |job: &JobProgress| job.has_waiting_tasks() && !(job.inherited && in_grace);
        self.jobs.values().find(|job| wants(job))?;
        let mut welcome = Some(self.fleet.with_room(now)).filter(|workers| !workers.is_empty())?;
        let wanting = self.jobs.values().filter(|job| wants(job));
        let claims: Vec<_> = wanting.filter_map(|job| Some((job, job.place(&welcome, now)?))).collect();
        let (neediest, _) = claims.iter().min_by_key(|(job, place)| place.weigh(self.users[&job.job.user.name]))?;
        let of_user = claims.iter().filter(|(job, _)| job.job.user.name == neediest.job.user.name);
        let &(job, place) = of_user.min_by_key(|(job, place)| (job.runs.lost().is_empty(), place.weigh(job.share)))?;
        welcome.retain(|worker| place != Place::InCrew || job.crew.members.contains(&worker.name()));

        let id = job.job.id;
        let job = self.jobs.get_mut(&id)?;
        let best = |suits: &dyn Fn(&Worker) -> bool| least_loaded(welcome.iter().copied().filter(|it| suits(it)));
        let roomiest = best(&|_| true)?;
        let task = job.next_task(&roomiest.host)?;
        let better = match job.task(task).last_failure.as_ref().map(|(worker, _)| *worker) {
            Some(failed_on) => best(&|worker| worker.name() != failed_on),
            None if job.is_local(task, &roomiest.host) => None,
            None => best(&|worker| worker.has_free_slot(now) && job.is_local(task, &worker.host)),
        };
        self.assign(id, task, better.unwrap_or(roomiest).name(), false);
        Some(())
    }

    pub(super) fn duplicate_stragglers(&mut self) {
        let now = self.now.instant;
        // Free slots are filled before a step ends, so one that is still free is wanted by nobody.
        let has_spare_slots = |board: &Self| board.fleet.workers.values().any(|worker| worker.has_free_slot(now));
        let spare = has_spare_slots(self);
        let overdue = self.live.values().filter(|live| self.is_overdue(live, spare));
        let mut overdue: Vec<_> = overdue.map(|live| (live.since, live.attempt.job, live.attempt.task)).collect();
        overdue.sort_unstable();
        for (_, id, task) in overdue {
            let job = self.job(id);
            let (typical, failures_max) = (job.typical_time(task.stage), job.job.spec.max_attempts as usize);
            if job.live_duplicates >= stragglers::duplicates_max(job.live_attempts)
                || job.task(task).live.len() >= stragglers::attempts_max(typical)
                || job.task(task).failures.len() >= failures_max
                || job.is_done(task)
            {
                continue;
            }
            let (rivals, spare) = (job.task(task).live.clone(), has_spare_slots(self));
            if rivals.iter().all(|rival| self.is_overdue(&self.live[rival], spare)) {
                // The fault may be the worker's, so another is preferred.
                let is_other = |worker: &Worker| rivals.iter().all(|rival| self.live[rival].worker != worker.name());
                let worker = least_loaded(self.fleet.with_room(now).into_iter().filter(|worker| is_other(worker)))
                    .or_else(|| least_loaded(self.fleet.trusted()));
                self.assign(id, task, worker.expect("an overdue attempt has a trusted worker").name(), true);
            }
        }
    }

    fn is_overdue(&self, live: &Live, slots_to_spare: bool) -> bool {
        let (now, job, stage) = (self.now.instant, &self.jobs[&live.attempt.job], live.attempt.task.stage);
        let asleep_for = live.asleep_since.map(|since| now - since);
        job.job.spec.duplicates
            && !live.doubted
            && job.phase == Phase::Running(stage)
            && job.may_have(live.attempt.task)
            && stragglers::is_overdue(now - live.since, asleep_for, job.typical_time(stage), slots_to_spare)
    }

    fn assign(&mut self, id: JobId, task: TaskId, name: NodeName, duplicate: bool) {
        self.serial += 1;
        let job = self.jobs.get_mut(&id).expect("the caller found it");
        let worker = self.fleet.workers.get_mut(&name).expect("the caller found it");
        let (number, local) = (job.next_number(task), job.is_local(task, &worker.host));
        let (shuffle, allowance) = (job.job.shuffle, job.job.spec.needs(task.stage));
        let attempt = Attempt {
            id: AttemptId(self.term, self.serial),
            job: id,
            shuffle,
            task,
            number,
            duplicate,
            local,
            allowance,
        };
        worker.teach(&job.job);
        worker.order(Order::Run(Assignment {
            attempt,
            input: job.input(task),
            maybe_won: number > 0 || job.inherited,
            recomputation: job.runs.recomputation(task.index).filter(|_| task.stage == Stage::Map),
        }));
        let maps_to_save = job.maps_to_save();
        self.open(attempt, name);
        if task.stage == Stage::Reduce {
            self.order_saving(id, maps_to_save);
        }
    }
}
