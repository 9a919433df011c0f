//! Starting the [push-based shuffle](crate::policy::pushing) of jobs that are large enough, and telling their holders of it.

use std::sync::Arc;

use pactfs_job_api::Stage;
use pactfs_job_api::job::Job;
use pactfs_job_api::protocol::Order;
use pactfs_job_api::win::Win;
use pactfs_records::Partition;

use super::Board;
use crate::fleet::EnrolledWorker;
use crate::policy::{pushing, slow_workers};
use crate::progress::{JobPhase, JobProgress};

/// The most bytes of plans that are sent in one tick, so that they do not hold up orders.
const PLAN_BYTES_PER_TICK: usize = 2 << 20;

impl Board {
    /// The jobs whose partitions are now to be guessed, each with the wins of its maps so far. That takes too long for the board.
    pub fn take_jobs_to_push(&mut self) -> Vec<(Arc<Job>, Vec<Arc<Win>>)> {
        let push_bytes_min = self.push_bytes_min;
        // Workers may hold pushes by an earlier scheduler's plan, and a second plan would only take more of their memory.
        let is_due = |job: &&mut JobProgress| {
            let Some(reduce) = job.job.spec.reduce.as_ref().filter(|_| is_mapping(job)) else { return false };
            let (done, maps) = job.tasks_done_of(Stage::Map);
            let bytes = (job.counters.shuffle_bytes / u64::from(done.max(1))).saturating_mul(maps.into());
            !(job.pushing.is_decided || job.inherited)
                && pushing::knows_enough(reduce.partitioning(), done, maps)
                && pushing::pays(job.crew.members.len(), reduce.tasks as usize, bytes, push_bytes_min)
        };
        let take = |job: &mut JobProgress| {
            job.pushing.is_decided = true;
            let wins = (0..job.tasks_done_of(Stage::Map).1).filter_map(|map| job.runs.win(map).cloned());
            (job.job.clone(), wins.collect())
        };
        self.jobs.values_mut().filter(is_due).map(take).collect()
    }

    /// The homes are the workers of the job's crew, which know the job already. One that lags gets fewer reduces, or none.
    pub fn begin_pushing(&mut self, guessed_for: &Job, partitions: Arc<[Partition]>) {
        let is_same = |job: &&mut JobProgress| job.job.generation == guessed_for.generation && is_mapping(job);
        let Some(job) = self.jobs.get_mut(&guessed_for.id).filter(is_same) else { return };
        let (needs, counted) = (job.job.spec.needs(Stage::Reduce), job.job.spec.counted(Stage::Reduce));
        let able = self.fleet.working().filter(|it| it.could_run(needs, counted) && it.health.sickness.is_none());
        let crew = Vec::from_iter(able.filter(|worker| job.crew.members.contains(&worker.name())));
        let slots = |worker: &EnrolledWorker| worker.capacity.cores / needs.cores;
        let quick_slots = crew.iter().filter(|it| !it.lags()).map(|it| slots(it)).sum();
        let weight = |it: &EnrolledWorker| {
            f64::from(slots(it)) * slow_workers::share(it.speed.pace(), partitions.len(), quick_slots)
        };
        let homes = Vec::from_iter(crew.into_iter().map(|it| (it.name(), it.addr.clone(), weight(it))));
        job.pushing.plan = Some(Arc::new(pushing::plan(partitions, &homes, self.push_bytes_min)));
        self.send_push_plans();
    }

    pub(super) fn send_push_plans(&mut self) {
        let mut bytes = 0;
        for (&id, job) in self.jobs.iter_mut().filter(|(_, job)| is_mapping(job)) {
            let Some(plan) = &job.pushing.plan else { continue };
            for holder in job.runs.holders() {
                if bytes < PLAN_BYTES_PER_TICK
                    && job.pushing.told.len() < plan.pushers_max()
                    && let Some(worker) = self.fleet.workers.get_mut(&holder)
                    && job.pushing.told.insert(holder)
                {
                    bytes += plan.about_bytes;
                    worker.order(Order::Push(id, plan.clone()));
                }
            }
        }
    }
}

fn is_mapping(job: &JobProgress) -> bool {
    job.phase == JobPhase::Running(Stage::Map) && !job.runs.is_sealed()
}
