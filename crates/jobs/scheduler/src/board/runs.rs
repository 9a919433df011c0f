//! Recovery of map output across the cluster: having runs saved, doing without those of a silent or lost holder, and
//! counting them again when the holder returns.

use std::sync::Arc;

use pactfs_job_api::Stage;
use pactfs_job_api::job::{JobId, TaskId};
use pactfs_job_api::protocol::{HeldRuns, Order};
use pactfs_job_api::runs::{Generation, Routes, RunId, Saving};
use pactfs_types::NodeName;
use rustc_hash::FxHashSet;

use super::Board;
use super::live::Live;
use crate::map_output_tracker::SavingNeed;
use crate::progress::{JobPhase, JobProgress};

/// How many saved runs without a holder are given to one worker at a time.
const ADOPTED_AT_ONCE: usize = 64;

impl Board {
    /// A reduce waits until these maps' runs, or all, are saved.
    pub fn want_saved(&mut self, id: JobId, generation: Generation, maps: Option<&[u32]>) -> Saving {
        self.set_aside_doubted_runs(|job| job.job.id == id);
        match self.jobs.get_mut(&id).filter(|job| job.job.generation == generation) {
            Some(job) if job.phase == JobPhase::Planning => Saving::UnderWay,
            Some(job) if job.phase != JobPhase::Ending => {
                let saving = job.runs.saving(maps);
                job.reduces_need_runs_saved |= maps.is_none();
                let need = maps.map(|_| SavingNeed::Detour).or_else(|| job.need_to_save_all(self.now.instant));
                if let Some(need) = need {
                    self.order_saving(id, maps, need);
                }
                saving
            }
            _ => Saving::Lost,
        }
    }

    pub(super) fn save_runs_at_risk(&mut self) {
        let now = self.now.instant;
        let due = Vec::from_iter(self.jobs.iter_mut().filter_map(|(&id, job)| Some((id, job.need_to_save_all(now)?))));
        due.into_iter().for_each(|(job, need)| self.order_saving(job, None, need));
        let dear = Vec::from_iter(self.jobs.iter_mut().filter_map(|(&id, job)| Some((id, job.dear_runs_due(now)?))));
        dear.into_iter().for_each(|(job, maps)| self.tell_holders_to_save(job, Some(&maps), SavingNeed::Precaution));
    }

    /// It does nothing before the seal, when no reduce needs them.
    pub(super) fn order_saving(&mut self, job: JobId, maps: Option<&[u32]>, need: SavingNeed) {
        if self.jobs[&job].runs.is_sealed() {
            self.tell_holders_to_save(job, maps, need);
        }
    }

    fn tell_holders_to_save(&mut self, job: JobId, maps: Option<&[u32]>, need: SavingNeed) {
        let (now, are_sealed) = (self.now.instant, self.jobs[&job].runs.is_sealed());
        for (holder, runs) in self.job(job).runs.begin_saving(maps, need, now) {
            self.worker(holder).order(Order::Save { job, runs, are_sealed });
        }
    }

    /// Only a holder's own word, or its silence, loses its runs. That others cannot reach it does not.
    pub fn note_saving(
        &mut self,
        id: JobId,
        generation: Generation,
        holder: NodeName,
        saved: Result<Vec<RunId>, String>,
    ) {
        let Some(job) = self.jobs.get_mut(&id).filter(|job| job.job.generation == generation) else { return };
        match saved {
            Ok(runs) => job.note_saved(holder, &runs),
            Err(why) => {
                tracing::warn!(job = job.job.spec.name, %holder, why, "a holder cannot save its runs");
                job.runs.note_failed_saving(holder, why.starts_with(Saving::NO_ROOM), self.now.instant);
            }
        }
        self.review_runs(id);
    }

    /// For a reduce that is about to be handed out. A worker gets the routes once, however many reduces it runs.
    pub(super) fn send_routes(&mut self, id: JobId, name: NodeName) {
        let (routes, bytes_sent_max) = (self.routes(id), self.route_bytes_sent);
        if self.worker(name).note_routes(id, Arc::downgrade(&routes)) {
            let parent = self.job(id).route_tree.add(name, &routes, bytes_sent_max);
            let parent = parent.and_then(|parent| self.fleet.workers.get(&parent)).filter(|it| it.is_working());
            let order = match parent {
                Some(parent) => Order::FetchRoutes { job: id, id: routes.id, from: parent.addr.clone() },
                None => Order::Route(id, routes),
            };
            self.worker(name).order(order);
        }
    }

    /// A reduce on that worker has lacked its input, and perhaps its routes.
    pub(super) fn give_up_route_tree(&mut self, id: JobId, name: NodeName) {
        self.job(id).route_tree.is_given_up = true;
        self.worker(name).forget_routes(id);
    }

    /// Saved runs that have lost their holder get another first: one of the
    /// job's own if they are enough, since reduces call those anyway.
    fn routes(&mut self, id: JobId) -> Arc<Routes> {
        let orphans = self.jobs[&id].runs.orphans();
        if !orphans.is_empty() {
            let is_working = |name: &NodeName| self.fleet.workers[name].is_working();
            let mut adopters = Vec::from_iter(self.jobs[&id].runs.holders().filter(is_working));
            if adopters.len() < orphans.len().div_ceil(ADOPTED_AT_ONCE) {
                adopters = self.fleet.working().map(|worker| worker.name()).collect();
            }
            let turns = adopters.iter().cycle().skip(self.serial as usize % adopters.len());
            for (runs, &adopter) in orphans.chunks(ADOPTED_AT_ONCE).zip(turns) {
                self.remind(adopter, id);
                let addr = self.worker(adopter).addr.clone();
                runs.iter().for_each(|(map, win)| self.job(id).runs.note_copy(*map, win, adopter, &addr));
            }
        }
        self.job(id).runs.routes()
    }

    /// Believes that `holder` has these runs, and returns their jobs.
    pub(super) fn credit(&mut self, holder: NodeName, held_runs: HeldRuns) -> Vec<JobId> {
        let (addr, mut concerned) = (self.worker(holder).addr.clone(), Vec::new());
        for (id, runs) in held_runs {
            self.remind(holder, id);
            if !self.jobs.contains_key(&id) {
                continue;
            }
            for (map, win) in runs.into_iter().map(|(map, win)| (TaskId::map(map), win)) {
                if self.job(id).may_have(map) {
                    self.job(id).note_held_win(map, &win, holder, &addr);
                    self.stop_needless(id, map);
                }
            }
            concerned.push(id);
        }
        concerned
    }

    /// Returns the jobs whose runs it held.
    pub(super) fn strike_off(&mut self, holder: NodeName) -> Vec<JobId> {
        self.jobs.iter_mut().filter_map(|(&id, job)| job.runs.strike_off(holder).map(|_| id)).collect()
    }

    /// A job goes on hoping for a suspect's runs for as long as it has other maps to hand out, or all of its reduces
    /// have their input.
    pub(super) fn do_without_doubted_runs(&mut self) {
        let starving = FxHashSet::from_iter(self.live.values().filter(lacks_input).map(|live| live.attempt.job));
        self.set_aside_doubted_runs(|job| match job.phase {
            JobPhase::Running(Stage::Map) => !job.has_undoubted_tasks_waiting(),
            JobPhase::Sealing => true,
            JobPhase::Running(Stage::Reduce) => job.has_waiting_tasks() || starving.contains(&job.job.id),
            JobPhase::Planning | JobPhase::Running(Stage::Setup) | JobPhase::Ending => false,
        });
    }

    /// Has these jobs take the runs of suspects for lost, until their holders speak again.
    fn set_aside_doubted_runs(&mut self, needs_them: impl Fn(&JobProgress) -> bool) {
        let (mut suspects, mut concerned) = (Vec::from_iter(self.fleet.suspects_mut()), Vec::new());
        for (&id, job) in self.jobs.iter_mut().filter(|(_, job)| needs_them(job)) {
            for (holder, set_aside) in &mut suspects {
                if let Some(runs) = job.runs.strike_off(*holder) {
                    set_aside.push((id, runs));
                    concerned.push(id);
                }
            }
        }
        concerned.dedup();
        concerned.into_iter().for_each(|job| self.review_runs(job));
    }

    pub(super) fn review_runs(&mut self, id: JobId) {
        if !self.jobs[&id].runs.lost().is_empty() {
            // They may be waiting for a paused holder, in the place of the recomputations.
            let waiting = self.live.values().filter(|live| live.attempt.job == id && lacks_input(live));
            let waiting = Vec::from_iter(waiting.map(|live| live.attempt.id));
            waiting.into_iter().for_each(|reduce| self.recall(reduce));
        }
        self.change_job(id, JobProgress::review_runs);
    }

    /// Makes sure that a worker that may hold a job's runs hears of its end.
    pub(super) fn remind(&mut self, worker: NodeName, id: JobId) {
        match self.jobs.get(&id).map(|job| job.job.clone()) {
            Some(job) => self.worker(worker).teach(&job),
            None => self.worker(worker).order(Order::Forget(id)),
        }
    }
}

fn lacks_input(live: &&Live) -> bool {
    live.attempt.task.stage == Stage::Reduce && !live.started && !live.doubted
}
