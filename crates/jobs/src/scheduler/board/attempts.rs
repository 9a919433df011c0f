//! The bookkeeping of live attempts: each counts with its worker, its task, its job and its user, from when it is opened
//! until it is closed into the timeline.

use pactfs_host::Instant;
use pactfs_types::NodeName;

use super::Board;
use crate::job::{AttemptId, JobId, TaskId};
use crate::protocol::{Attempt, Ending, Order, Verdict};
use crate::scheduler::progress::Share;
use crate::{AttemptOutcome, AttemptReport, Interruption};

pub(super) struct Live {
    pub attempt: Attempt,
    pub worker: NodeName,
    /// When it got its slot, or else when it was assigned.
    pub since: Instant,
    pub started: bool,
    pub asleep_since: Option<Instant>,
    /// Whether it counts in its worker's load and, unless it is doubted, in its owners' shares.
    pub needs_slot: bool,
    pub told_to_stop: bool,
    /// Its worker is suspect.
    pub doubted: bool,
    /// It stood in for a doubted attempt, and has been stopped since that one is well.
    pub called_off: bool,
}

/// What the timeline says became of an attempt.
pub(super) struct Fate {
    outcome: AttemptOutcome,
    cause: Option<Interruption>,
    reason: String,
}

impl Fate {
    pub fn new(outcome: AttemptOutcome, reason: &str) -> Self {
        Self { outcome, cause: None, reason: reason.to_owned() }
    }

    pub fn out_of_memory(reason: &str) -> Self {
        Self { cause: Some(Interruption::Memory), ..Self::new(AttemptOutcome::Failed, reason) }
    }

    pub fn interrupted(cause: Interruption, reason: &str) -> Self {
        Self { cause: Some(cause), ..Self::new(AttemptOutcome::Interrupted, reason) }
    }
}

impl Board {
    pub fn running_attempts(&self, job: JobId) -> impl Iterator<Item = (AttemptId, AttemptReport)> {
        let attempts = self.live.values().filter(move |live| live.attempt.job == job);
        attempts.map(|live| (live.attempt.id, self.report(live, Fate::new(AttemptOutcome::Running, ""), None)))
    }

    pub(super) fn open(&mut self, attempt: Attempt, name: NodeName) {
        let job = self.jobs.get_mut(&attempt.job).expect("the caller found it");
        job.stop_waiting(attempt.task);
        job.note_number(attempt.task, attempt.number);
        job.task(attempt.task).live.push(attempt.id);
        job.live_attempts += 1;
        job.live_duplicates += u32::from(attempt.duplicate);
        for share in [&mut job.share, self.users.get_mut(&job.job.user.name).expect("admitted with the job")] {
            *share = Share { slots: share.slots + 1, last_served: self.serial };
        }
        job.crew.members.insert(name);
        let worker = self.worker(name);
        worker.attempts.insert(attempt.id);
        worker.load += 1;
        let since = self.now.instant;
        let live = Live {
            attempt,
            worker: name,
            since,
            started: false,
            asleep_since: None,
            needs_slot: true,
            told_to_stop: false,
            doubted: false,
            called_off: false,
        };
        self.live.insert(attempt.id, live);
    }

    /// The attempt must not be doubted.
    pub(super) fn release_slot(&mut self, id: AttemptId) {
        let live = self.live.get_mut(&id).expect("live");
        if std::mem::take(&mut live.needs_slot) {
            let (worker, job) = (live.worker, live.attempt.job);
            self.worker(worker).load -= 1;
            self.add_to_shares(job, -1);
        }
    }

    /// A doubted attempt stays on the board, but neither holds its task nor uses up its owners' shares.
    pub(super) fn set_doubted(&mut self, id: AttemptId, doubted: bool) {
        let live = self.live.get_mut(&id).expect("live");
        if std::mem::replace(&mut live.doubted, doubted) == doubted {
            return;
        }
        let (Attempt { job, task, .. }, slots) = (live.attempt, i32::from(live.needs_slot));
        self.add_to_shares(job, if doubted { -slots } else { slots });
        let task = self.job(job).task(task);
        let (from, to) =
            if doubted { (&mut task.live, &mut task.doubted) } else { (&mut task.doubted, &mut task.live) };
        from.retain(|&other| other != id);
        to.push(id);
    }

    fn add_to_shares(&mut self, job: JobId, slots: i32) {
        let job = self.jobs.get_mut(&job).expect("a job outlasts its attempts");
        for share in [&mut job.share, self.users.get_mut(&job.job.user.name).expect("admitted with the job")] {
            share.slots = share.slots.checked_add_signed(slots).expect("only counted slots are taken off");
        }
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
        self.worker(live.worker).attempts.remove(&id);
        let job = self.job(live.attempt.job);
        job.task(live.attempt.task).live.retain(|other| *other != id);
        job.live_attempts -= 1;
        job.live_duplicates -= u32::from(live.attempt.duplicate);
        live
    }

    pub(super) fn close(&mut self, id: AttemptId, fate: Fate, ending: Option<&Ending>) {
        let live = self.take(id);
        let report = self.report(&live, fate, ending);
        let (now, job) = (self.now.instant, self.job(live.attempt.job));
        job.last_ending = now;
        job.record(id, report);
    }

    pub(super) fn stop(&mut self, id: AttemptId) {
        let live = self.live.get_mut(&id).expect("live");
        if !std::mem::replace(&mut live.told_to_stop, true) {
            let worker = live.worker;
            self.worker(worker).order(Order::Stop(id));
        }
    }

    /// Stops a task's attempts, if it needs none.
    pub(super) fn stop_needless(&mut self, job: JobId, task: TaskId) {
        if self.job(job).is_done(task) {
            let task = self.job(job).task(task);
            [&task.live[..], &task.doubted].concat().into_iter().for_each(|loser| self.stop(loser));
        }
    }

    fn report(&self, live: &Live, fate: Fate, ending: Option<&Ending>) -> AttemptReport {
        let duration_ms = ending.map_or(self.now.instant - live.since, |ending| ending.duration).as_millis() as u64;
        let usage = ending.map(|ending| ending.usage).unwrap_or_default();
        let (input_bytes, output_bytes) = match ending.map(|ending| &ending.verdict) {
            Some(Verdict::Committed(win)) => (win.input_bytes, win.output_bytes),
            _ => (0, 0),
        };
        AttemptReport {
            stage: live.attempt.task.stage,
            task: live.attempt.task.index,
            attempt: live.attempt.number,
            worker: live.worker,
            duplicate: live.attempt.duplicate,
            local: live.attempt.local,
            started_ms: self.now.wall_ms.saturating_sub(duration_ms),
            duration_ms,
            queued_ms: 0,
            cores: live.attempt.allowance.cores,
            memory_bytes: live.attempt.allowance.memory_bytes,
            cpu_ms: usage.cpu_ms,
            peak_memory_bytes: usage.peak_memory_bytes,
            input_bytes,
            output_bytes,
            outcome: fate.outcome,
            cause: fate.cause,
            reason: fate.reason,
            stderr: ending.map(|ending| ending.stderr.clone()).unwrap_or_default(),
        }
    }
}
