//! Reservations, which keep narrow tasks from starving a wide one.
//!
//! Slots come free one at a time, so a task of many cores, much memory or two GPUs would never find room. When it is a job's turn
//! and its task fits nowhere, it reserves the worker that is closest to having enough. The reservation takes up room, and
//! counts in the job's share, as the attempt would. It lasts only until the worker frees a slot or the next tick, and is
//! then made again if it is still that job's turn. So it never outlives its reason, and a job holds no more than its share.
//!
//! Scripts reserve in the same way, and [`super::backfilling`] uses the room meanwhile.

use pactfs_job_api::{Counted, Resources};
use pactfs_types::NodeName;
use rustc_hash::FxHashSet;

use super::Board;
use super::bid::Bid;
use super::eligibility::Eligibility;
use super::reservations::WorkerReservations;
use crate::policy::shares::Claimant;
use crate::progress::JobProgress;
use crate::progress::queue::Next;

impl Board {
    pub(super) fn is_wide(needs: Resources, counted: &Counted) -> bool {
        needs != Resources::ONE_CORE || counted.iter().map(|(_, count)| count).sum::<u32>() > 1
    }

    pub(super) fn bid_to_reserve(&self, job: &JobProgress, next: Next, eligibility: &Eligibility) -> Option<Bid> {
        let (id, needs, counted) = (job.job.id, eligibility.needs, eligibility.counted);
        let is_like_its_peers = needs == job.job.spec.needs(next.stage());
        let has_rivals = || !is_like_its_peers || self.shares.claims().nth(1).is_some();
        // If there is room, it has been declined for the sake of the crew.
        let has_room = || self.vacancies.admitting_with(needs, counted).any(|name| eligibility.allows(name));
        if !Self::is_wide(needs, counted) || !has_rivals() || has_room() {
            return None;
        }
        let suits = |name: NodeName| {
            let worker = &self.fleet.workers[&name];
            // Where the job runs already, the end of that attempt will make room, and others may use the rest meanwhile.
            let is_own = |attempt| self.live.get(attempt).is_some_and(|live| live.attempt.job == id && live.needs_slot);
            let own = || worker.attempts.iter().filter(|&attempt| is_own(attempt));
            // Unless that rest would hold another, which a lower priority could keep from it for ever.
            let claims_the_rest = || {
                let (all_needs, mut all_counted) = (own().fold(needs, |sum, _| sum + needs), counted.clone());
                own().for_each(|_| all_counted += counted);
                worker.capacity.holds(all_needs) && worker.counted.holds(&all_counted)
            };
            self.reservations.on(name).is_none()
                && worker.could_run(needs, counted)
                && eligibility.tolerates(name)
                && eligibility.is_quick_enough(name)
                && (!is_like_its_peers
                    || own().next().is_none()
                    || (self.shares.has_many_priorities() && claims_the_rest()))
        };
        Some(Bid::Reserve {
            claimant: id.into(),
            next: Some(next),
            worker: self.vacancies.closest(needs, counted, suits)?,
            needs,
        })
    }

    pub(super) fn reserve(&mut self, id: Claimant, next: Option<Next>, worker: NodeName, needs: Resources) {
        let counted = match id {
            Claimant::Job(job) => {
                self.jobs[&job].job.spec.counted(next.expect("a job reserves for a task").stage()).clone()
            }
            Claimant::Scripts(line) => self.scripts.lines.all[&line].shape.counted.clone(),
        };
        self.reservations.by_worker.insert(worker, (id, next, needs, counted));
        *self.reservations.by_claimant.entry(id).or_default() += 1;
        *self.reservations.by_task.entry((id, next)).or_default() += 1;
        self.shares.reserve(id, needs);
        self.note_change_of(id);
        self.changed_workers.push(worker);
    }

    /// A worker has freed a slot, so whoever reserved it must ask again.
    ///
    /// A line then gives up all of its reservations, or the others would count against it and it could lose the best. So
    /// does a line whose script would fit there now.
    pub(super) fn review_reservations(&mut self, freed: NodeName) {
        self.lift_cap_holds();
        if !self.scripts.lines.all.is_empty() {
            let (all, worker) = (&self.reservations.by_worker, &self.fleet.workers[&freed]);
            let concerned = all.iter().filter(|&(&name, &(claimant, _, needs, _))| {
                claimant.job().is_none() && (name == freed || (worker.capacity - worker.held).holds(needs))
            });
            let lines = FxHashSet::from_iter(concerned.map(|(_, &(claimant, ..))| claimant));
            let theirs = all.iter().filter(|(_, (claimant, ..))| lines.contains(claimant)).map(|(&name, _)| name);
            Vec::from_iter(theirs).into_iter().for_each(|name| self.lift_reservation(name));
        }
        self.lift_reservation(freed);
    }

    fn lift_reservation(&mut self, worker: NodeName) {
        let Some((id, next, needs, _)) = self.reservations.by_worker.remove(&worker) else { return };
        self.reservations.by_claimant.entry(id).and_modify(|count| *count -= 1);
        self.reservations.by_task.entry((id, next)).and_modify(|count| *count -= 1);
        self.shares.unreserve(id, needs);
        self.note_change_of(id);
        self.changed_workers.push(worker);
    }

    fn note_change_of(&mut self, claimant: Claimant) {
        match claimant {
            Claimant::Job(id) => self.changed_jobs.push(id),
            Claimant::Scripts(line) => _ = self.scripts.lines.changed.insert(line),
        }
    }

    pub(super) fn lift_all_reservations(&mut self) {
        Vec::from_iter(self.reservations.by_worker.keys().copied())
            .into_iter()
            .for_each(|it| self.lift_reservation(it));
        self.lift_cap_holds();
        self.reservations = WorkerReservations::default();
    }
}
