//! Accounting for live attempts. From when an attempt is opened until it is closed into the job's timeline, it is
//! counted against its worker, its task, its job and its user. Only this module changes those counts, so they stay in
//! step.

use std::time::Duration;

use pactfs_job_api::job::{AttemptId, JobId, TaskId};
use pactfs_job_api::protocol::{Attempt, AttemptVerdict, Ending, KeptLine, Order};
use pactfs_job_api::{AttemptOutcome, AttemptReport, kept_logs};
use pactfs_types::NodeName;

use super::Board;
use super::live::{AttemptFate, Live, ReportedWork};

impl Board {
    pub fn running_attempts(&self, job: JobId) -> impl Iterator<Item = (AttemptId, AttemptReport)> {
        let attempts = self.live.values().filter(move |live| live.attempt.job == job);
        attempts.map(|live| (live.attempt.id, self.report_running(live)))
    }

    pub(super) fn report_running(&self, live: &Live) -> AttemptReport {
        self.report(live, AttemptFate::new(AttemptOutcome::Running, ""), None)
    }

    pub(super) fn open(&mut self, attempt: Attempt, name: NodeName) {
        let (now, is_on_slow_worker) = (self.now.instant, self.fleet.workers[&name].lags());
        let (now_ms, job) = (self.now.wall_ms, self.job(attempt.job));
        let queued = if attempt.duplicate { Duration::ZERO } else { job.time_queued(attempt.task, now) };
        job.stop_waiting(attempt.task);
        job.note_number(attempt.task, attempt.number);
        job.task(attempt.task).live.push(attempt.id);
        job.note_start(now_ms);
        job.live_attempts += 1;
        job.live_on_slow_workers += u32::from(is_on_slow_worker);
        job.live_duplicates += u32::from(attempt.duplicate);
        job.crew.members.insert(name);
        let counted = job.job.spec.counted(attempt.task.stage).clone();
        self.shares.take(attempt.job, attempt.allowance, attempt.spare);
        let live = Live {
            attempt,
            worker: name,
            counted,
            since: now,
            assigned: now,
            queued,
            started: false,
            work: ReportedWork::default(),
            is_on_slow_worker,
            is_sampled: false,
            held_up_before: self.held_up,
            crowds_coordinator: false,
            asleep_since: None,
            needs_slot: true,
            is_lending: false,
            told_to_stop: false,
            is_recalled: false,
            doubted: false,
            called_off: false,
            preempted_by: None,
            waiting_for: None,
        };
        let worker = self.worker(name);
        worker.attempts.insert(attempt.id);
        worker.held = worker.held + live.footprint();
        worker.held_counted += &live.counted;
        self.live.insert(attempt.id, live);
    }

    pub(super) fn set_lending(&mut self, id: AttemptId, is_lending: bool) {
        let live = self.live.get_mut(&id).expect("live");
        let (name, is_lending) = (live.worker, is_lending && live.needs_slot);
        if std::mem::replace(&mut live.is_lending, is_lending) != is_lending {
            let worker = self.worker(name);
            worker.lent_slots = if is_lending { worker.lent_slots + 1 } else { worker.lent_slots - 1 };
        }
    }

    pub(super) fn release_slot(&mut self, id: AttemptId) {
        self.set_lending(id, false);
        let live = self.live.get_mut(&id).expect("live");
        if !std::mem::take(&mut live.needs_slot) {
            return;
        }
        let (Attempt { job, allowance, spare, .. }, name, footprint) = (live.attempt, live.worker, live.footprint());
        let (counted, was_preempted) = (std::mem::take(&mut live.counted), live.preempted_by.is_some());
        if !live.doubted {
            self.shares.give_back(job, allowance, spare, self.now.instant);
        }
        let worker = self.worker(name);
        (worker.held, worker.committing) = (worker.held - footprint, worker.committing + 1);
        worker.held_counted -= &counted;
        self.review_reservations(name);
        if was_preempted {
            self.note_evicted(name);
        }
    }

    /// A doubted attempt stays on the board, but neither holds its task nor uses up its owners' shares.
    pub(super) fn set_doubted(&mut self, id: AttemptId, doubted: bool) {
        let live = self.live.get_mut(&id).expect("live");
        if std::mem::replace(&mut live.doubted, doubted) == doubted {
            return;
        }
        let Attempt { job, task, allowance, spare, .. } = live.attempt;
        match (live.needs_slot, doubted) {
            (true, true) => self.shares.give_back(job, allowance, spare, self.now.instant),
            (true, false) => self.shares.take(job, allowance, spare),
            (false, _) => {}
        }
        let job = self.job(job);
        job.doubted_attempts = if doubted { job.doubted_attempts + 1 } else { job.doubted_attempts - 1 };
        let task = job.task(task);
        let (from, to) =
            if doubted { (&mut task.live, &mut task.doubted) } else { (&mut task.doubted, &mut task.live) };
        from.retain(|&other| other != id);
        to.push(id);
    }

    /// The attempt never ran, and leaves no trace.
    pub(super) fn withdraw(&mut self, id: AttemptId) {
        let Attempt { job, task, number, .. } = self.take(id).attempt;
        self.job(job).return_number(task, number);
    }

    fn take(&mut self, id: AttemptId) -> Live {
        self.set_doubted(id, false);
        self.release_slot(id);
        let live = self.live.remove(&id).expect("live");
        let worker = self.worker(live.worker);
        worker.attempts.remove(&id);
        worker.committing -= 1;
        let job = self.job(live.attempt.job);
        job.task(live.attempt.task).live.retain(|other| *other != id);
        job.live_attempts -= 1;
        job.live_on_slow_workers -= u32::from(live.is_on_slow_worker);
        job.live_duplicates -= u32::from(live.attempt.duplicate);
        live
    }

    pub(super) fn close(&mut self, id: AttemptId, fate: AttemptFate, ending: Option<&Ending>) {
        let live = self.take(id);
        let report = self.report(&live, fate, ending);
        if ending.is_some() {
            self.back_up(KeptLine { job: live.attempt.job, id, report: report.clone() });
        }
        let (now, job) = (self.now.instant, self.job(live.attempt.job));
        job.record(id, report, now);
    }

    /// Whether a worker that is well may be about to report the commit of a task that is known to have won.
    pub fn awaits_winner(&self, id: JobId) -> bool {
        let mut attempts = self.live.values().filter(|live| live.attempt.job == id && !live.doubted);
        self.jobs
            .get(&id)
            .is_some_and(|job| job.live_attempts > 0 && attempts.any(|live| job.is_unclaimed(live.attempt.task)))
    }

    pub(super) fn stop(&mut self, id: AttemptId) {
        let live = self.live.get_mut(&id).expect("live");
        if !std::mem::replace(&mut live.told_to_stop, true) {
            let worker = live.worker;
            self.worker(worker).order(Order::Stop(id));
        }
    }

    /// Stops an attempt unless it has started, which only its worker knows in time.
    pub(super) fn recall(&mut self, id: AttemptId) {
        let live = self.live.get_mut(&id).expect("live");
        if !live.told_to_stop && !std::mem::replace(&mut live.is_recalled, true) {
            let worker = live.worker;
            self.worker(worker).order(Order::Recall(id));
        }
    }

    /// Stops a task's attempts, if it needs none.
    pub(super) fn stop_needless(&mut self, job: JobId, task: TaskId) {
        if self.job(job).is_done(task) {
            let task = self.job(job).task(task);
            [&task.live[..], &task.doubted].concat().into_iter().for_each(|loser| self.stop(loser));
        }
    }

    fn report(&self, live: &Live, fate: AttemptFate, ending: Option<&Ending>) -> AttemptReport {
        let duration = ending.map_or(self.now.instant - live.since, |ending| ending.duration);
        let queued_ms = (live.queued + (live.since - live.assigned)).as_millis() as u64;
        AttemptReport { queued_ms, ..line_for(live.attempt, live.worker, fate, ending, (duration, self.now.wall_ms)) }
    }
}

pub(super) fn line_for(
    attempt: Attempt,
    worker: NodeName,
    fate: AttemptFate,
    ending: Option<&Ending>,
    (duration, ended_ms): (Duration, u64),
) -> AttemptReport {
    let duration_ms = duration.as_millis() as u64;
    let usage = ending.map(|ending| ending.usage).unwrap_or_default();
    let (input_bytes, output_bytes) = match ending.map(|ending| &ending.verdict) {
        Some(AttemptVerdict::Committed(win)) => (win.input_bytes, win.output_bytes),
        _ => (0, 0),
    };
    AttemptReport {
        stage: attempt.task.stage,
        task: attempt.task.index,
        attempt: attempt.number,
        worker,
        duplicate: attempt.duplicate,
        local: attempt.local,
        started_ms: ended_ms.saturating_sub(duration_ms),
        duration_ms,
        commit_ms: ending.and_then(|ending| ending.committing).map(|time| time.as_millis() as u64),
        waits: ending.map(|ending| ending.waits).unwrap_or_default(),
        queued_ms: 0,
        cores: attempt.allowance.cores,
        memory_bytes: attempt.allowance.memory_bytes,
        cpu_ms: usage.cpu_ms,
        peak_memory_bytes: usage.peak_memory_bytes,
        moved_bytes: usage.moved_bytes,
        input_bytes,
        output_bytes,
        outcome: fate.outcome,
        cause: fate.cause,
        rival: fate.rival,
        reason: fate.reason,
        preempted: fate.preempted,
        log: ending.filter(|it| it.has_log).map(|_| kept_logs::folder_name(attempt.task, attempt.id)),
        stderr: ending.map(|ending| ending.stderr.clone()).unwrap_or_default(),
        stderr_lines: ending.map_or(0, |ending| ending.stderr_lines),
    }
}
