//! Handling workers' status reports: what each change in an attempt's state, and each way of ending, means for its
//! task, its job and its worker. A worker that enrols again may repeat itself.

use std::time::Duration;

use pactfs_job_api::job::AttemptId;
use pactfs_job_api::protocol::{
    Attempt, AttemptProgress, AttemptVerdict, Ending, Enrolment, News, Order, Orders, Update,
};
use pactfs_job_api::{AttemptOutcome, Interruption, Rival, Stage};
use pactfs_types::NodeName;

use super::Board;
use super::live::{AttemptFate, ReportedWork};
use crate::progress::doubt::line_of;
use crate::progress::{JobPhase, JobProgress};

/// Tasks that run for longer cannot end faster than the coordinator commits, and may spend long in uploading.
const SHORT_TASK_MAX: Duration = Duration::from_secs(10);
/// A task that waits behind one this brief gets its slot before its worker would return it.
const BRIEF_TASK_MAX: Duration = Duration::from_millis(300);

impl Board {
    /// Takes one message of a worker's, which has had `received` of ours. Returns nothing if its enrolment has ended.
    pub fn note_report(&mut self, enrolment: Enrolment, received: u64, news: News) -> Option<()> {
        let (name, worker) = (enrolment.worker, self.fleet.enrolled(enrolment)?);
        worker.liveness.note_report();
        worker.outbox.note_received(received);
        worker.health.disk_wait = news.disk_wait;
        for (id, ago) in news.starts {
            if let Some(live) = self.live.get_mut(&id).filter(|live| live.worker == name && !live.started) {
                (live.started, live.since) =
                    (true, live.assigned + (self.now.instant - live.assigned).saturating_sub(ago));
            }
        }
        self.note_updates(name, news.updates);
        self.note_log_tails(name, news.log_tails);
        if !news.scripts.is_empty() {
            self.note_script_updates(name, news.scripts);
        }
        Some(())
    }

    /// The worker's next message, if it has orders, or `must_answer`, or has sent a heartbeat and is owed a confirmation. The outer
    /// option is empty if its enrolment has ended.
    pub fn take_orders(
        &mut self,
        enrolment: Enrolment,
        must_answer: bool,
        is_heartbeat: bool,
    ) -> Option<Option<Orders>> {
        let outbox = &mut self.fleet.enrolled(enrolment)?.outbox;
        if !(outbox.has_orders() || must_answer || (is_heartbeat && outbox.owes_confirmation())) {
            return Some(None);
        }
        let ((orders, confirmed), wants_slots) = (outbox.take(), self.shares.claims().next().is_some());
        Some(Some(Orders { backup: self.take_backup(enrolment.worker), confirmed, wants_slots, orders }))
    }

    pub fn note_updates(&mut self, worker: NodeName, updates: Vec<Update>) {
        self.trust(worker);
        for update in updates {
            if !update.progress.is_final() || self.worker(worker).outbox.note_end(update.attempt.id) {
                self.update(worker, update);
            }
        }
    }

    fn update(&mut self, worker: NodeName, Update { attempt, progress }: Update) {
        let Attempt { id, job, task, .. } = attempt;
        if !self.live.contains_key(&id) {
            self.remind(worker, job);
            // After a takeover a job may be found finished before its last attempts are heard of.
            let completes_timeline = self.awaits_workers()
                && matches!(&progress, AttemptProgress::Ended(ending) if matches!(ending.verdict, AttemptVerdict::Committed(_)));
            let wants = |job: &JobProgress| {
                (job.phase != JobPhase::Ending || completes_timeline) && job.job.generation == attempt.generation
            };
            if self.jobs.get(&job).is_some_and(|job| wants(job) && job.may_have(task)) {
                self.open(attempt, worker);
            } else {
                if let AttemptProgress::Ended(ending) = &progress {
                    self.note_late_ending(attempt, worker, ending);
                }
                return self.worker(worker).order(Order::Stop(id));
            }
        }
        let (now, live) = (self.now.instant, self.live.get_mut(&id).expect("just opened"));
        if live.worker != worker || (live.attempt.job, live.attempt.task) != (job, task) {
            return;
        }
        match progress {
            AttemptProgress::Waiting => {}
            AttemptProgress::Running { moved_bytes, cpu_ms, .. } | AttemptProgress::Lending { moved_bytes, cpu_ms } => {
                let asleep = matches!(progress, AttemptProgress::Running { asleep: true, .. });
                if !std::mem::replace(&mut live.started, true) {
                    live.since = now;
                }
                live.work = ReportedWork { moved_bytes, cpu_ms, after: now - live.since };
                live.asleep_since = asleep.then(|| live.asleep_since.unwrap_or(now));
                self.set_lending(id, matches!(progress, AttemptProgress::Lending { .. }));
            }
            AttemptProgress::Committing | AttemptProgress::Uploading { .. } => {
                if let AttemptProgress::Uploading { moved_bytes, cpu_ms } = progress {
                    live.work = ReportedWork { moved_bytes, cpu_ms, after: now - live.since };
                }
                live.asleep_since = None;
                if now - live.since < SHORT_TASK_MAX && !std::mem::replace(&mut live.crowds_coordinator, true) {
                    self.congestion.note_committing();
                }
                self.note_exit(id);
            }
            AttemptProgress::Returned => {
                self.withdraw(id);
                self.worker(worker).note_return();
            }
            AttemptProgress::Ended(ending) => self.end(attempt, worker, &ending),
        }
        self.stop_needless(job, task);
        self.change_job(job, |job| job.retry(task).or_else(|| job.advance()));
    }

    fn end(&mut self, Attempt { id, job, task, number, .. }: Attempt, worker: NodeName, ending: &Ending) {
        let has_run = !ending.duration.is_zero();
        let fate = match &ending.verdict {
            AttemptVerdict::Committed(win) => match self.job(job).outcome_of(task, number, win) {
                AttemptOutcome::Superseded => AttemptFate::new(AttemptOutcome::Superseded, "another attempt won"),
                outcome => AttemptFate::new(outcome, ""),
            },
            AttemptVerdict::Recomputed(_) => AttemptFate::new(AttemptOutcome::Recomputed, ""),
            AttemptVerdict::Stopped if self.live[&id].preempted_by.is_some() => {
                AttemptFate::preempted(self.live[&id].preempted_by.as_deref().unwrap_or_default())
            }
            AttemptVerdict::Stopped if self.live[&id].called_off => {
                AttemptFate::new(AttemptOutcome::Superseded, "it stood in for an attempt whose worker spoke again")
            }
            AttemptVerdict::Stopped if !self.job(job).is_done(task) => {
                AttemptFate::interrupted(Interruption::Shuffle, "its input was lost")
            }
            // If nobody knows who won, it was most likely a task of the same job that committed meanwhile.
            AttemptVerdict::Conflicted(Rival::Unknown, why)
                if self.jobs[&job].last_commit >= Some(self.live[&id].assigned) =>
            {
                AttemptFate::conflicted(Rival::OwnJob, why)
            }
            AttemptVerdict::Interrupted(why)
                if has_run && self.job(job).task(task).history.brings_trouble_to(worker) =>
            {
                AttemptFate::new(AttemptOutcome::Failed, why)
            }
            verdict => AttemptFate::of_loser(verdict),
        };
        self.learn_from(id, ending);
        self.note_exit(id);
        self.close(id, fate, Some(ending));
        match &ending.verdict {
            AttemptVerdict::Committed(win) | AttemptVerdict::Recomputed(win) => {
                let (addr, progress) = (self.worker(worker).addr.clone(), self.job(job));
                let was_lost = task.stage == Stage::Map && progress.runs.is_lost(task.index);
                progress.note_held_win(task, win, worker, &addr);
                if was_lost {
                    let is_recomputation = matches!(ending.verdict, AttemptVerdict::Recomputed(_));
                    self.change_job(job, |job| job.note_made_again(task.index, is_recomputation));
                }
            }
            AttemptVerdict::Beaten(win) => {
                self.job(job).note_found_win(task, win);
                // One that is still on the board keeps its running log, and gets its line when it is closed.
                let line = line_of(task, win).filter(|(winner, _)| !self.live.contains_key(winner));
                self.job(job).note_winner(line);
            }
            AttemptVerdict::Hopeless(why) => self.change_job(job, |job| job.fail_task(task, why)),
            AttemptVerdict::Starved(_) => self.give_up_route_tree(job, worker),
            AttemptVerdict::Mismatched(_) => self.change_job(job, |job| job.note_failed_recomputation(task.index)),
            _ => {}
        }
        let now = self.now.instant;
        self.job(job).deduce_winner(task, now);
    }

    fn note_exit(&mut self, id: AttemptId) {
        let (live, now) = (&self.live[&id], self.now.instant);
        if live.needs_slot {
            let job = &self.jobs[&live.attempt.job];
            // Near the end of a stage, a task that waited on this worker might have started sooner on another.
            let is_brief =
                live.started && now - live.since <= BRIEF_TASK_MAX && job.waiting_count() >= job.live_attempts;
            self.worker(live.worker).note_exit(is_brief);
            self.release_slot(id);
        }
    }
}
