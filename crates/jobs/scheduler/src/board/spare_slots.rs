//! Oversubscription: attempts that run beyond a worker's slots, so that nobody waits an hour for the first one.
//!
//! Fair shares take effect only as slots come free, and with long tasks none may for hours. Rather than kill or pause a
//! task, a worker runs one more beside them. It counts against the worker, so the next slot to come free there is not
//! filled. Memory is never oversubscribed.

use std::time::Duration;

use pactfs_job_api::job::JobId;
use pactfs_types::NodeName;

use super::Board;
use super::bid::Bid;
use super::placing::AttemptRole;
use crate::fleet::EnrolledWorker;
use crate::progress::queue::Next;

/// Among short tasks a slot comes free sooner than this, and none is added.
const WAIT_MIN: Duration = Duration::from_millis(500);
const PER_USER_MAX: u32 = 4;
/// A wider task would slow its neighbours too much, and makes a reservation instead.
const CORES_MAX: u32 = 2;
/// A worker runs one spare attempt at a time, unless that one turns out to be long too.
const LONG: Duration = Duration::from_secs(2);

impl Board {
    pub(super) fn fill_spare_slots(&mut self) {
        let now = self.now.instant;
        let mut claimants = Vec::new();
        // A spare attempt delays the next one on its worker, which must not be one of a higher priority.
        for claim in self.shares.claims().take_while(|claim| Some(claim.priority) >= self.top_priority) {
            let Some(id) = claim.claimant.job() else { continue };
            let user = self.shares.user(claim.user);
            let has_nothing = user.in_slots == 0 && now - user.last_in_slot >= WAIT_MIN;
            if user.in_spare_slots < PER_USER_MAX && (has_nothing || self.vacancies.count() > 0) {
                let job = &self.jobs[&id];
                let is_small = |next: Next| job.job.spec.needs(next.stage()).cores <= CORES_MAX;
                // The only room may be on workers where a task has failed, and it is not to go back there.
                let is_stranded = |next| self.vacancies.count() > 0 && job.failed_at_least(next, WAIT_MIN * 2, now);
                let next = job.next_tasks(now).find(|&next| (has_nothing && is_small(next)) || is_stranded(next));
                claimants.extend(next.map(|next| (id, next)));
            }
        }
        if claimants.is_empty() {
            return;
        }
        let mut hosts =
            Vec::from_iter(self.fleet.healthy(now).filter(|it| self.has_spare_slot(it)).map(EnrolledWorker::name));
        hosts.sort_by_cached_key(|name| self.fleet.workers[name].attempts_per_slot());
        claimants.into_iter().for_each(|(id, next)| _ = self.start_in_spare_slot(id, next, &mut hosts));
    }

    fn has_spare_slot(&self, worker: &EnrolledWorker) -> bool {
        let mut attempts = worker.attempts.iter().map(|id| &self.live[id]);
        !attempts
            .any(|it| it.attempt.spare && !it.attempt.duplicate && it.needs_slot && self.now.instant - it.since < LONG)
    }

    fn start_in_spare_slot(&mut self, id: JobId, next: Next, hosts: &mut Vec<NodeName>) -> Option<()> {
        let job = &self.jobs[&id];
        let has_enough = self.shares.user(&job.job.user.name).in_spare_slots >= PER_USER_MAX;
        let has_ordinary_slot =
            || !self.congestion.is_jammed() && matches!(self.bid_of_job(id), Some(Bid::Start { .. }));
        if hosts.is_empty() || has_enough || has_ordinary_slot() {
            return None;
        }
        let mut eligibility = self.eligibility(job, next);
        // It needs no slot, so it does not matter whether the worker has lent any.
        eligibility.may_borrow = true;
        let suits = |name: &NodeName| {
            self.fleet.workers[name].can_stretch_to(eligibility.needs, eligibility.counted) && eligibility.allows(*name)
        };
        let worker = hosts.remove(hosts.iter().position(suits)?);
        let task = job.pick(next, self.fleet.workers[&worker].place(next.stage()))?;
        self.assign(id, task, worker, AttemptRole { duplicate: false, spare: true });
        self.update_indexes();
        Some(())
    }
}
