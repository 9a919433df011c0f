//! The retry policy: what a task's earlier attempts mean for its next one, and when there is to be none.
//!
//! | an attempt | the next one | the task fails after |
//! |---|---|---|
//! | failed | goes to another worker, with twice the memory if it ran out | `max_attempts` |
//! | met trouble on its worker | goes to another worker. Trouble that follows a task is its own failure | |
//! | lost its worker | keeps to the same three workers, since it may be what kills them | 10, or if none comes back |
//! | lost a conflict to a writer outside its job | | 20 |
//! | lost a conflict within its job | waits for the job's budget of conflicts: see `progress::queue` | never |
//! | found the datanodes full, perhaps by its own doing | waits twice as long each time | 9, which takes over four minutes |
//! | was interrupted in any way | waits ever longer | 100, which takes an hour or more |
//!
//! The last two limits stand for a length of time, so they count [`Tries`]: attempts that ran side by side are one.
//!
//! All of it is worked out from the job's timeline, so a scheduler's successor knows it too.

use std::time::Duration;

use pactfs_job_api::job::AttemptId;
use pactfs_job_api::{AttemptOutcome, AttemptReport, Interruption, Rival};
use pactfs_types::NodeName;

/// Trouble counts as a failure once the task has met it this often on other workers, or this often in all.
const TROUBLES_ELSEWHERE_EXCUSED: usize = 2;
const TROUBLES_EXCUSED: usize = 16;
/// How many different workers may die or freeze under one task.
pub(crate) const WORKERS_RISKED_MAX: usize = 3;
/// From this many lost workers on, a task is suspected of killing them.
const LOSSES_SUSPICIOUS: usize = 2;
/// The most stderr that a failed job's error quotes. That is stored even when the namenodes are down to their reserve.
const QUOTED_BYTES_MAX: usize = 2 << 10;
const LOSSES_MAX: usize = 10;
/// When several workers die together, this keeps a task from being sent from one to the next before that is known.
const WAIT_AFTER_LOSSES: Duration = Duration::from_secs(1);
const OUTSIDE_CONFLICTS_MAX: usize = 20;
const SHORTAGES_MAX: usize = 9;
const WAIT_AFTER_SHORTAGE: Duration = Duration::from_secs(1);
const INTERRUPTIONS_MAX: usize = 100;
const INTERRUPTIONS_WITHOUT_WAIT: usize = 5;
/// The wait grows with the square of the count, so it is always short beside the time that the trouble has lasted.
const WAIT_STEP: Duration = Duration::from_millis(15);
/// A task that had no limit may have been killed for others' use of memory, so its own peak is no guide.
const MEMORY_AFTER_KILL_MIN: u64 = 1 << 30;

/// A task's unsuccessful attempts since it last committed.
#[derive(Default)]
pub(crate) struct RetryHistory {
    list: Vec<PastAttempt>,
    /// The memory that the task has been found to need, or 0.
    pub memory_bytes: u64,
}

struct PastAttempt {
    attempt: AttemptId,
    worker: NodeName,
    kind: RetryCause,
    of_duplicate: bool,
    started_ms: u64,
    ended_ms: u64,
    /// Kept only for the last of each kind. It reads on from "the attempt".
    reason: String,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum RetryCause {
    Failure,
    Trouble,
    WorkerLost,
    OutsideConflict,
    Shortage,
    Other,
}

/// Setbacks that followed one another, each after the wait that the one before had called for. One whose attempt was
/// already running by then is not counted, and calls for no wait, so duplicates neither hasten a task's end nor put it off.
#[derive(Default)]
struct Tries {
    count: usize,
    /// After the end of the latest attempt.
    wait_left: Duration,
}

impl Tries {
    /// `wait` is what follows so many tries.
    fn among<'a>(history: impl Iterator<Item = &'a PastAttempt>, wait: fn(usize) -> Duration) -> Self {
        let mut history = Vec::from_iter(history);
        history.sort_by_key(|past| past.ended_ms);
        let (mut tries, mut counted) = (Self::default(), None::<&PastAttempt>);
        for past in history {
            // An attempt begins either before a wait or after it. Its start is known only roughly.
            let ran_beside = |last: &&PastAttempt| {
                (last.of_duplicate || past.of_duplicate)
                    && past.started_ms < last.ended_ms.saturating_add(wait(tries.count).as_millis() as u64 / 2)
            };
            let beside = counted.filter(ran_beside);
            tries.count += usize::from(beside.is_none());
            let last = beside.unwrap_or(past);
            tries.wait_left = wait(tries.count).saturating_sub(Duration::from_millis(past.ended_ms - last.ended_ms));
            counted = Some(last);
        }
        tries
    }
}

impl RetryHistory {
    pub fn note(&mut self, attempt: AttemptId, report: &AttemptReport) {
        // A worker that was given up may speak again, and tell what really became of its attempt.
        self.list.retain(|earlier| earlier.attempt != attempt);
        let kind = match (report.outcome, report.cause, report.rival) {
            (AttemptOutcome::Committed | AttemptOutcome::Recomputed, ..) => return self.list = Vec::new(),
            (AttemptOutcome::Running | AttemptOutcome::Superseded, ..) | (.., Some(Rival::OwnJob)) => return,
            (AttemptOutcome::Failed, ..) => RetryCause::Failure,
            (_, Some(Interruption::Worker), _) => RetryCause::Trouble,
            (_, Some(Interruption::WorkerLost), _) => RetryCause::WorkerLost,
            (_, Some(Interruption::NoRoom), _) => RetryCause::Shortage,
            (.., Some(Rival::Outsider)) => RetryCause::OutsideConflict,
            _ => RetryCause::Other,
        };
        if report.cause == Some(Interruption::Memory) {
            let doubled = match report.memory_bytes {
                0 => report.peak_memory_bytes.saturating_mul(2).max(MEMORY_AFTER_KILL_MIN),
                allowed => allowed.saturating_mul(2),
            };
            self.memory_bytes = self.memory_bytes.max(doubled);
        }
        self.list.iter_mut().filter(|earlier| earlier.kind == kind).for_each(|earlier| earlier.reason = String::new());
        let reason = match last_lines(&report.stderr) {
            stderr if kind == RetryCause::Failure && !stderr.is_empty() => {
                format!("{}; its stderr ended:\n{stderr}", report.reason)
            }
            _ => report.reason.clone(),
        };
        let &AttemptReport { worker, duplicate: of_duplicate, started_ms, duration_ms, .. } = report;
        let ended_ms = started_ms.saturating_add(duration_ms);
        self.list.push(PastAttempt { attempt, worker, kind, of_duplicate, started_ms, ended_ms, reason });
    }

    /// For a task that has been given up, since a job may keep going through very many.
    pub fn forget_reasons(&mut self) {
        self.list.iter_mut().for_each(|past| past.reason = String::new());
    }

    pub fn is_empty(&self) -> bool {
        self.list.is_empty()
    }

    /// Why the task is to get no more attempts, reading on from its name.
    pub fn final_verdict(&self, failures_max: u32) -> Option<String> {
        let reached = |kind, limit: usize| self.of(kind).nth(limit - 1).and(self.of(kind).last());
        if let Some(PastAttempt { reason, .. }) = reached(RetryCause::Failure, failures_max as usize) {
            let times = if failures_max == 1 { "once".to_owned() } else { format!("{failures_max} times") };
            return Some(format!("failed {times}; the last attempt {reason}"));
        }
        if let Some(PastAttempt { reason, .. }) = reached(RetryCause::OutsideConflict, OUTSIDE_CONFLICTS_MAX) {
            return Some(format!(
                "lost {OUTSIDE_CONFLICTS_MAX} conflicts to writers outside its job; the last attempt {reason}. If it only \
                 reads there, set `data = true` and read through $PACTFS_DATA, which never conflicts; and leave its \
                 results in its working folder, named in `outputs`"
            ));
        }
        // If only duplicates met the shortage, and the attempt that outlasted them has ended otherwise, it may be long over.
        let is_short = self.list.iter().max_by_key(|it| it.ended_ms).is_some_and(|it| it.kind == RetryCause::Shortage);
        let has_had_enough = self.shortages().count >= SHORTAGES_MAX + usize::from(!is_short);
        if let Some(PastAttempt { reason, .. }) = self.of(RetryCause::Shortage).last().filter(|_| has_had_enough) {
            return Some(format!("found no room {SHORTAGES_MAX} times; the last attempt {reason}"));
        }
        if reached(RetryCause::WorkerLost, LOSSES_MAX).is_some() {
            return Some(self.verdict_on_lost_workers());
        }
        let last = self.list.last().filter(|_| self.interruptions().count >= INTERRUPTIONS_MAX)?;
        Some(format!("was interrupted {INTERRUPTIONS_MAX} times; the last attempt {}", last.reason))
    }

    pub fn verdict_on_lost_workers(&self) -> String {
        let names = Vec::from_iter(self.lost_workers().iter().map(NodeName::to_string)).join(", ");
        format!(
            "was running on each of {names} when that worker died or froze, {} times in all, and may be the cause. See \
             their logs; if it exhausts their memory, set `memory`",
            self.of(RetryCause::WorkerLost).count()
        )
    }

    /// How long after the last attempt's end the next may start.
    pub fn backoff(&self) -> Duration {
        match self.list.last().map(|last| last.kind) {
            Some(RetryCause::WorkerLost) if self.may_kill_workers() => WAIT_AFTER_LOSSES,
            Some(RetryCause::Shortage) => self.shortages().wait_left,
            Some(RetryCause::Trouble | RetryCause::Other) => self.interruptions().wait_left,
            _ => Duration::ZERO,
        }
    }

    /// Whether it has failed or met trouble there.
    pub fn shuns(&self, worker: NodeName) -> bool {
        self.list.iter().any(|it| it.worker == worker && matches!(it.kind, RetryCause::Failure | RetryCause::Trouble))
    }

    pub fn shuns_any(&self) -> bool {
        self.list.iter().any(|past| self.shuns(past.worker))
    }

    /// Whether further trouble on this worker is the task's own doing.
    pub fn brings_trouble_to(&self, worker: NodeName) -> bool {
        let elsewhere = self.of(RetryCause::Trouble).filter(|trouble| trouble.worker != worker).count();
        let has_failed = self.of(RetryCause::Failure).next().is_some();
        elsewhere >= if has_failed { 1 } else { TROUBLES_ELSEWHERE_EXCUSED }
            || self.of(RetryCause::Trouble).count() >= TROUBLES_EXCUSED
    }

    pub fn may_kill_workers(&self) -> bool {
        self.of(RetryCause::WorkerLost).count() >= LOSSES_SUSPICIOUS
    }

    /// The workers that were lost while they ran the task, each listed once.
    pub fn lost_workers(&self) -> Vec<NodeName> {
        let mut workers = Vec::from_iter(self.of(RetryCause::WorkerLost).map(|loss| loss.worker));
        workers.sort_unstable();
        workers.dedup();
        workers
    }

    fn shortages(&self) -> Tries {
        let wait =
            |count| if count < SHORTAGES_MAX { WAIT_AFTER_SHORTAGE * (1u32 << (count - 1)) } else { Duration::ZERO };
        Tries::among(self.of(RetryCause::Shortage), wait)
    }

    fn interruptions(&self) -> Tries {
        let wait = |count: usize| WAIT_STEP * count.saturating_sub(INTERRUPTIONS_WITHOUT_WAIT).pow(2) as u32;
        Tries::among(self.list.iter().filter(|past| past.kind != RetryCause::Failure), wait)
    }

    fn of(&self, kind: RetryCause) -> impl Iterator<Item = &PastAttempt> {
        self.list.iter().filter(move |past| past.kind == kind)
    }
}

fn last_lines(text: &str) -> &str {
    let text = text.trim_end();
    let text = (text.len().saturating_sub(QUOTED_BYTES_MAX)..).find_map(|start| text.get(start..)).unwrap_or_default();
    text.rmatch_indices('\n').nth(19).map_or(text, |(newline, _)| &text[newline + 1..])
}
