//! What each kind of claimant has waiting, in the terms that preemption and the reasons for waiting need.

use pactfs_job_api::{Counted, Resources};
use pactfs_types::NodeName;

use super::Board;
use crate::policy::shares::Claimant;
use crate::progress::queue::Next;
use crate::progress::{JobPhase, JobProgress};
use crate::scripts::lines::LineId;

/// Tasks that could start now, and all need the same.
pub(super) struct Demand<'a> {
    pub needs: Resources,
    pub counted: &'a Counted,
    pub count: u32,
    /// Whether they would take room on that worker.
    pub suits: Box<dyn Fn(NodeName) -> bool + 'a>,
}

impl Board {
    /// How many tasks it has yet to start.
    pub fn waiting_count(&self, claimant: Claimant) -> u32 {
        match claimant {
            Claimant::Job(id) => self.jobs[&id].waiting_count(),
            Claimant::Scripts(line) => self.scripts.lines.all[&line].ready.len() as u32,
        }
    }

    /// What its next task needs.
    pub(super) fn next_needs(&self, claimant: Claimant) -> Option<(Resources, &Counted)> {
        match claimant {
            Claimant::Job(id) => {
                let JobProgress { job, phase: JobPhase::Running(stage), .. } = &self.jobs[&id] else { return None };
                Some((job.spec.needs(*stage), job.spec.counted(*stage)))
            }
            Claimant::Scripts(line) => Some((self.head(line)?.1, &self.scripts.lines.all[&line].shape.counted)),
        }
    }

    /// Whether it would start nothing now, whatever room there were.
    pub(super) fn is_put_off(&self, claimant: Claimant) -> bool {
        match claimant {
            Claimant::Job(id) => {
                let job = &self.jobs[&id];
                !job.can_afford_conflicts() || job.next_tasks(self.now.instant).next().is_none()
            }
            Claimant::Scripts(_) => false,
        }
    }

    /// What it may preempt for, in the order in which that would start.
    pub(super) fn demands(&self, claimant: Claimant) -> Vec<Demand<'_>> {
        match claimant {
            Claimant::Job(id) => {
                let job = &self.jobs[&id];
                job.next_tasks(self.now.instant).filter_map(|next| self.demand_of_job(job, next)).collect()
            }
            Claimant::Scripts(line) => self.demand_of_line(line).into_iter().collect(),
        }
    }

    fn demand_of_line(&self, line: LineId) -> Option<Demand<'_>> {
        let (needs, counted) = self.next_needs(line.into())?;
        Some(Demand { needs, counted, count: self.waiting_count(line.into()), suits: Box::new(self.suits_line(line)?) })
    }

    /// A stand-in is worth nobody's work, since the attempt that it stands in for may be well.
    fn demand_of_job<'a>(&'a self, job: &'a JobProgress, next: Next) -> Option<Demand<'a>> {
        if matches!(next, Next::Again(task) if job.known_task(task).is_some_and(|task| !task.doubted.is_empty())) {
            return None;
        }
        let eligibility = self.eligibility(job, next);
        let (needs, counted) = (eligibility.needs, eligibility.counted);
        let may_recruit = !job.keeps_to_crew() || self.may_recruit(job, needs);
        let suits = move |name| eligibility.tolerates(name) && (may_recruit || job.crew.members.contains(&name));
        Some(Demand { needs, counted, count: job.count_of(next), suits: Box::new(suits) })
    }
}
