//! Outlier detection among workers: which are alive but sick.
//!
//! A symptom makes a worker sick only while few others show it. If many do, the cause is the load, the filesystem or a
//! job, and taking work from them would help nobody.

use std::sync::Arc;
use std::time::Duration;

use pactfs_host::Instant;
use pactfs_job_api::WorkerSickness;
use pactfs_types::Backoff;

const REST_BACKOFF: Backoff = Backoff { first: Duration::from_millis(100), max: Duration::from_secs(10) };
/// A worker whose rests have grown this long is named as failing.
const FAILING_REST_MIN: Duration = Duration::from_secs(1);
/// A symptom is forgotten if nothing confirms it for this long, since a sick worker may get no work to disprove it with.
const MEMORY: Duration = Duration::from_secs(60);
const DISK_WAIT_HUNG: Duration = Duration::from_secs(3);
/// A tenth of that, so that a hung disk is ten times slower than those that count as well.
const DISK_WAIT_NOTABLE: Duration = Duration::from_millis(300);
/// Each slow attempt adds one to a worker's streak, and each of ordinary speed halves it. One that has been found sick stays
/// so until nothing is left, since tasks vary, and one at a time may be quick where many are not.
const SLOW_STREAK_SICK: u32 = 5;
const SLOW_STREAK_NOTABLE: u32 = 2;

/// Exponential back-off for a worker, during which it gets no tasks. Each rest doubles the next, and each commit halves
/// it.
#[derive(Clone, Copy, Default)]
pub(crate) struct Rest {
    until: Instant,
    length: Duration,
}

#[derive(Clone, Default)]
pub(crate) struct WorkerHealth {
    pub sickness: Option<WorkerSickness>,
    /// How long its scratch disk has kept a small write waiting.
    pub disk_wait: Duration,
    /// For all jobs. So a broken worker neither spins, nor draws all the work by being the first to have room.
    pub rest: Rest,
    /// A worker that cannot run scripts may still run tasks.
    pub rest_from_scripts: Rest,
    /// Whose attempt last met trouble there, if none has committed since.
    troubled_user: Option<Arc<str>>,
    slow_streak: u32,
    slow_until: Instant,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Severity {
    None,
    Notable,
    Sick,
}

/// The worst first.
const SICKNESSES: [WorkerSickness; 3] = [WorkerSickness::DiskHangs, WorkerSickness::Failing, WorkerSickness::Slow];

/// How many workers show each symptom.
#[derive(Default)]
pub(crate) struct SymptomCounts {
    workers: usize,
    showing: [usize; SICKNESSES.len()],
}

impl Rest {
    pub fn begin(&mut self, now: Instant) {
        // One fault often ends all of a worker's attempts.
        if self.is_over(now) {
            self.length = REST_BACKOFF.after(self.length);
            self.until = now + self.length;
        }
    }

    pub fn is_over(&self, now: Instant) -> bool {
        now >= self.until
    }

    pub fn note_commit(&mut self) {
        self.length /= 2;
    }
}

impl WorkerHealth {
    /// One user's trouble may be that user's own doing, so it takes a second to rest a worker for everybody.
    pub fn note_trouble(&mut self, user: &str, now: Instant) {
        if self.troubled_user.replace(user.into()).is_some_and(|former| *former != *user) {
            self.rest.begin(now);
        }
    }

    pub fn note_commit(&mut self) {
        self.troubled_user = None;
        self.rest.note_commit();
    }

    /// An attempt has ended that took `time`, which is or is not far longer than its peers took.
    pub fn note_time(&mut self, time: Duration, is_slow: bool, now: Instant) {
        if is_slow {
            self.slow_streak = (self.slow_streak + 1).min(SLOW_STREAK_SICK);
            self.slow_until = now + MEMORY.max(time.saturating_mul(2));
        } else {
            self.slow_streak /= 2;
        }
    }

    pub fn has_slow_streak(&self) -> bool {
        self.slow_streak > SLOW_STREAK_NOTABLE
    }

    pub fn diagnose(&mut self, census: &SymptomCounts, now: Instant) {
        let is_outlier = |index: usize, sickness: WorkerSickness| {
            let is_shared = census.showing[index] > 1 && census.showing[index] * 3 > census.workers;
            let lacks_peers = sickness == WorkerSickness::Slow && census.workers == 1;
            self.severity(sickness, now) == Severity::Sick && !is_shared && !lacks_peers
        };
        self.sickness = SICKNESSES.into_iter().enumerate().find(|&(index, it)| is_outlier(index, it)).map(|it| it.1);
    }

    fn severity(&self, sickness: WorkerSickness, now: Instant) -> Severity {
        let (notable, sick) = match sickness {
            WorkerSickness::DiskHangs => (self.disk_wait >= DISK_WAIT_NOTABLE, self.disk_wait >= DISK_WAIT_HUNG),
            WorkerSickness::Failing if self.troubled_user.is_some() && now < self.rest.until + MEMORY => {
                (true, self.rest.length >= FAILING_REST_MIN)
            }
            WorkerSickness::Slow if now < self.slow_until => {
                let sick_from = if self.sickness == Some(sickness) { 1 } else { SLOW_STREAK_SICK };
                (self.slow_streak >= SLOW_STREAK_NOTABLE, self.slow_streak >= sick_from)
            }
            WorkerSickness::Failing | WorkerSickness::Slow => (false, false),
        };
        match (notable, sick) {
            (_, true) => Severity::Sick,
            (true, false) => Severity::Notable,
            (false, false) => Severity::None,
        }
    }
}

impl SymptomCounts {
    pub fn count(&mut self, health: &WorkerHealth, now: Instant) {
        self.workers += 1;
        for (showing, sickness) in self.showing.iter_mut().zip(SICKNESSES) {
            *showing += usize::from(health.severity(sickness, now) >= Severity::Notable);
        }
    }
}
