//! Worker membership, with a two-stage failure detector: a silent worker is first suspected, which can be undone, and
//! only later given up.
//!
//! Silence cannot tell a frozen worker from an overloaded one. So a silent worker is *suspect*: it gets no new work,
//! and its attempts and runs are *doubted*. A job that has nothing else to hand out starts *stand-ins* for them, which
//! race for the same "won" records. If the suspect speaks again, all that it holds counts as before, and the stand-ins
//! are stopped. A worker whose scratch disk hangs is suspect in the same way, until the disk answers.
//!
//! For example, a worker that is an hour into a task pauses for five seconds. After a second or two it is suspected,
//! and a stand-in starts elsewhere. Then it speaks again, and a second later the stand-in is stopped. The mistake has
//! cost a few seconds of one slot, and not the hour.
//!
//! A worker is *given up*, and its attempts are interrupted, only when its process has ended or after a very long
//! silence. If it had said that it was stopping, or was drained, its end is not held against its tasks. One that has
//! restarted keeps the attempts that it still lists.

use std::time::Duration;

use pactfs_job_api::job::AttemptId;
use pactfs_job_api::protocol::{Attempt, Enrol, Enrolment};
use pactfs_job_api::{AttemptOutcome, Interruption};
use pactfs_types::NodeName;

use super::Board;
use super::live::AttemptFate;
use crate::fleet::EnrolledWorker;
use crate::progress::doubt::WORKER_STOPPED;

/// Stand-ins run on for this long after a suspect has spoken, since it may yet find that its transactions have expired.
const PROBATION: Duration = Duration::from_secs(1);

impl Board {
    pub fn enrol(&mut self, enrol: Enrol) -> Enrolment {
        let name = enrol.worker;
        if let Some(&EnrolledWorker { enrolment, enrol_id, .. }) = self.fleet.workers.get(&name) {
            if enrol_id.process != enrol.enrol_id.process {
                self.note_restart(enrolment, &enrol);
            } else if enrol_id.number >= enrol.enrol_id.number {
                // A repeat, which does not know of the attempts that have been handed out since.
                return enrolment;
            }
        } else {
            self.grace.note_arrival(self.now.instant);
        }
        // Its next heartbeat will say whether it is still sick.
        self.fleet.workers.entry(name).and_modify(|former| former.health.sickness = None);
        self.trust(name);
        self.serial += 1;
        let enrolment = Enrolment { worker: name, term: self.term, number: self.serial };
        let mut worker = EnrolledWorker::new(enrolment, &enrol);
        if let Some(former) = self.fleet.workers.remove(&name) {
            (worker.held, worker.committing, worker.health) = (former.held, former.committing, former.health);
            (worker.held_counted, worker.victims) = (former.held_counted, former.victims);
            (worker.lent_slots, worker.speed) = (former.lent_slots, former.speed);
            worker.attempts = former.attempts;
            let listed = enrol.held.iter().map(|update| update.attempt.id);
            worker.outbox.heard_ends = listed.filter(|id| former.outbox.heard_ends.contains(id)).collect();
            former.outbox.close();
            (worker.is_stopping, worker.has_inherited) = (former.is_stopping, former.has_inherited);
        }
        let mut undelivered = worker.attempts.clone();
        self.fleet.add(worker);
        self.shares.note_worker(name, &enrol.host);
        self.changed_workers.push(name);
        self.shares.set_total(self.fleet.total());
        let concerned = [self.strike_off(name), self.credit(name, enrol.held_runs)].concat();
        concerned.into_iter().for_each(|job| self.review_runs(job));
        for update in &enrol.held {
            undelivered.remove(&update.attempt.id);
            self.remind(name, update.attempt.job);
            // The order may have been lost with the former enrolment.
            let Some(live) = self.live.get_mut(&update.attempt.id) else { continue };
            match (std::mem::take(&mut live.told_to_stop), std::mem::take(&mut live.is_recalled)) {
                (true, _) => self.stop(update.attempt.id),
                (false, true) => self.recall(update.attempt.id),
                (false, false) => {}
            }
        }
        self.reconcile_scripts(name);
        self.restore_lines(name, enrol.lines);
        self.note_updates(name, enrol.held);
        for id in undelivered {
            let Attempt { job, task, .. } = self.live[&id].attempt;
            self.withdraw(id);
            self.change_job(job, |job| job.retry(task));
        }
        enrolment
    }

    /// The worker, if this is still its enrolment.
    pub fn hear_from(&mut self, enrolment: Enrolment) -> Option<&mut EnrolledWorker> {
        self.fleet.enrolled(enrolment)?;
        self.trust(enrolment.worker);
        self.fleet.enrolled(enrolment)
    }

    pub fn hear_heartbeat(&mut self, name: NodeName) {
        if self.fleet.workers.get(&name).is_some_and(|worker| !worker.liveness.is_wedged()) {
            self.trust(name);
        }
    }

    pub fn note_disk_wait(&mut self, name: NodeName, wait: Duration) {
        self.fleet.workers.entry(name).and_modify(|worker| worker.health.disk_wait = wait);
    }

    /// If it is alive after all it will enrol again, and its attempts may still win.
    pub fn give_up(&mut self, enrolment: Enrolment) {
        let Some(worker) = self.fleet.enrolled(enrolment) else { return };
        tracing::info!(worker = %enrolment.worker, attempts = worker.attempts.len(), "lost a worker");
        worker.outbox.close();
        worker.attempts.clone().into_iter().for_each(|id| self.lose(id));
        self.miss_scripts_of(enrolment.worker);
        self.fleet.workers.remove(&enrolment.worker);
        self.changed_workers.push(enrolment.worker);
        self.leave_crews(enrolment.worker);
        self.strike_off(enrolment.worker).into_iter().for_each(|job| self.review_runs(job));
    }

    fn note_restart(&mut self, former: Enrolment, Enrol { held: kept, scripts, .. }: &Enrol) {
        if kept.is_empty() && scripts.as_ref().is_none_or(Vec::is_empty) {
            return self.give_up(former);
        }
        let mut lost = self.worker(former.worker).attempts.clone();
        kept.iter().for_each(|update| _ = lost.remove(&update.attempt.id));
        lost.into_iter().for_each(|id| self.lose(id));
        let worker = self.worker(former.worker);
        (worker.is_stopping, worker.has_inherited) = (false, true);
    }

    /// The attempt has gone with its worker.
    fn lose(&mut self, id: AttemptId) {
        let Attempt { job, task, .. } = self.live[&id].attempt;
        let fate = match self.fleet.workers[&self.live[&id].worker].is_leaving() {
            true => AttemptFate::new(AttemptOutcome::Interrupted, WORKER_STOPPED),
            false => AttemptFate::interrupted(Interruption::WorkerLost, "its worker was lost"),
        };
        self.close(id, fate, None);
        self.change_job(job, |job| job.retry(task));
    }

    pub(super) fn review_silent_workers(&mut self) {
        self.fleet.gone().into_iter().for_each(|enrolment| self.give_up(enrolment));
        self.fleet.newly_suspect().into_iter().for_each(|name| self.suspect(name));
        if self.fleet.suspects_mut().next().is_some() {
            self.do_without_doubted_runs();
        }
        while let Some(&(_, id)) = self.reprieved.front().filter(|(due, _)| *due <= self.now.instant) {
            self.reprieved.pop_front();
            self.call_off_stand_ins(id);
        }
    }

    fn suspect(&mut self, name: NodeName) {
        let worker = self.worker(name);
        tracing::info!(worker = %name, attempts = worker.attempts.len(), "suspecting a silent worker or disk");
        worker.suspicion = Some(Vec::new());
        for id in worker.attempts.clone() {
            let Attempt { job, task, .. } = self.live[&id].attempt;
            self.set_doubted(id, true);
            self.change_job(job, |job| job.retry(task));
        }
        self.leave_crews(name);
    }

    /// It has spoken.
    pub(super) fn trust(&mut self, name: NodeName) {
        let Some(set_aside) = self.fleet.note_word(name) else { return };
        tracing::info!(worker = %name, "a suspect has spoken again");
        for id in self.worker(name).attempts.clone() {
            let Attempt { job, task, .. } = self.live[&id].attempt;
            self.set_doubted(id, false);
            self.job(job).stop_waiting(task);
            self.reprieved.push_back((self.now.instant + PROBATION, id));
        }
        self.credit(name, set_aside).into_iter().for_each(|job| self.review_runs(job));
    }

    fn call_off_stand_ins(&mut self, id: AttemptId) {
        let Some(original) = self.live.get(&id).filter(|live| !live.doubted && !live.told_to_stop) else { return };
        let Attempt { job, task, .. } = original.attempt;
        for rival in self.job(job).task(task).live.clone() {
            let live = self.live.get_mut(&rival).expect("live");
            // One that is committing is about to end the race.
            if rival > id && !live.attempt.duplicate && live.needs_slot {
                live.called_off = true;
                self.stop(rival);
            }
        }
    }

    fn leave_crews(&mut self, name: NodeName) {
        self.jobs.values_mut().for_each(|job| _ = job.crew.members.remove(&name));
    }
}
