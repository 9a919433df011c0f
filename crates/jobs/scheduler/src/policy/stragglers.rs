//! Speculative execution: when a slow attempt gets a duplicate.
//!
//! Elapsed time alone cannot tell a stuck task from a long one. So an attempt is judged against its finished peers, in
//! proportion to its [`TaskSize`], and workers also report whether its processes are *asleep*. A sleeper's duplicate costs no
//! more CPU than the task should be using, so it starts early. A busy attempt's duplicate doubles the cost, so it needs
//! strong evidence, and a slot that nobody wants.
//!
//! For example, a stage's finished tasks took 10 s on average. An attempt of the same size that is asleep is overdue
//! after 20 s. One that is busy is overdue after 30 s at the earliest, and only if half of the stage is done and a slot
//! is free.
//!
//! On a worker whose attempts have lately been slow there is no need to wait for the proof. As in the LATE scheduler, an attempt
//! there is overdue at once if a duplicate in a free slot is expected to end well before it.
//!
//! The last attempts of a large stage of short tasks get *backup tasks*, as in MapReduce: a duplicate as soon as they are a little
//! late. It costs little, and runs on a cluster that has become idle, so it is usually far quicker than its peers were.

use std::time::Duration;

const ASLEEP_AMONG_PEERS_MIN: Duration = Duration::from_millis(200);
/// A stage's last tasks hold up its job, and leave slots that nobody wants.
const ASLEEP_WITH_SLOTS_TO_SPARE_MIN: Duration = Duration::from_millis(100);
const ASLEEP_ALONE_MIN: Duration = Duration::from_millis(600);
const BUSY_MIN: Duration = Duration::from_millis(1500);
/// A busy attempt is overdue after this many times its expected time.
const BUSY_FACTOR: f64 = 3.0;
/// It must also be this much later than any peer that went on to commit, which shows how much the tasks vary.
const BEYOND_SLOWEST: f64 = 1.5;
/// A duplicate that is started for its expected end must save this much, and half of a task's usual time.
const EXPECTED_GAIN_MIN: Duration = Duration::from_millis(500);
/// The last tenth of a stage gets backup tasks once this many of its tasks have finished, if they usually take no longer than this.
const BACKUP_COMMITS_MIN: u32 = 10;
const BACKUP_USUAL_MAX: Duration = Duration::from_secs(2);
/// That is after this many times the usual time, or sooner on a slow worker, but not before the least time.
const BACKUP_FACTOR: f64 = 1.25;
const BACKUP_MIN: Duration = Duration::from_millis(300);
/// A task may borrow a slot if this many of its stage have finished, and took no longer than this on average.
const BRIEF_COMMITS_MIN: u32 = 3;
const BRIEF_MAX: Duration = Duration::from_secs(1);
/// So many duplicates are allowed to any job, and no more until one of its stage's tasks has finished.
const DUPLICATES_GRANTED: u32 = 3;
/// Merely starting programs moves this much.
const MOVED_BYTES_NOISE: f64 = 1e6;
/// A delay shorter than this says nothing of a worker.
const SLOW_BY_MIN: Duration = Duration::from_millis(100);

/// How much work a task is. The bytes that it has read and written so far tell a large task from a stuck one even if
/// the plan could not, as when its input is only a sample's name.
#[derive(Clone, Copy, Default)]
pub(crate) struct TaskSize {
    pub planned_bytes: u64,
    pub moved_bytes: u64,
}

/// What a stage's commits have shown, as far as this scheduler has seen them.
#[derive(Default)]
pub(crate) struct StagePace {
    commits: u32,
    /// These three are sums.
    seconds: f64,
    planned_bytes: f64,
    moved_bytes: f64,
    /// The largest ratio of time taken to time expected.
    slowest: f64,
}

/// How much longer than expected the whole cluster's attempts have lately taken.
#[derive(Default)]
pub(crate) struct Slowdown(f64);

/// A live attempt, as it is judged.
pub(crate) struct StragglerCandidate {
    pub elapsed: Duration,
    pub asleep_for: Option<Duration>,
    pub size: TaskSize,
    /// How many times as long as elsewhere attempts take on its worker.
    pub workers_pace: f64,
}

impl StagePace {
    pub fn note_commit(&mut self, time: Duration, size: TaskSize) {
        self.slowest = self.slowest.max(self.lateness(time, size).unwrap_or_default());
        self.commits += 1;
        self.seconds += time.as_secs_f64();
        self.planned_bytes += size.planned_bytes as f64;
        self.moved_bytes += size.moved_bytes as f64;
    }

    pub fn mean_time(&self) -> Option<Duration> {
        Duration::try_from_secs_f64(self.seconds / f64::from(self.commits)).ok()
    }

    /// Whether the stage's next task can be expected to give a slot back in a moment.
    pub fn is_brief(&self) -> bool {
        self.commits >= BRIEF_COMMITS_MIN && self.mean_time().is_some_and(|mean| mean <= BRIEF_MAX)
    }

    fn gets_backups(&self) -> bool {
        self.commits >= BACKUP_COMMITS_MIN && self.mean_time().is_some_and(|mean| mean <= BACKUP_USUAL_MAX)
    }

    /// A task that is smaller than its peers is not expected to be quicker, since their time may all be overhead.
    fn expected_seconds(&self, size: TaskSize) -> Option<f64> {
        let commits = Some(f64::from(self.commits)).filter(|&commits| commits > 0.0)?;
        let by_plan = size.planned_bytes as f64 / (self.planned_bytes / commits).max(1.0);
        let by_progress = size.moved_bytes as f64 / (self.moved_bytes / commits).max(MOVED_BYTES_NOISE);
        Some((self.seconds / commits).max(0.001) * by_plan.max(by_progress).max(1.0))
    }

    /// The ratio of `time` to what was expected, once a few peers have finished.
    pub fn lateness(&self, time: Duration, size: TaskSize) -> Option<f64> {
        self.expected_seconds(size).filter(|_| self.commits >= 3).map(|expected| time.as_secs_f64() / expected)
    }

    /// `tasks` is the size of the stage.
    pub fn is_overdue(
        &self,
        attempt: &StragglerCandidate,
        tasks_done: u32,
        tasks: u32,
        slowdown: f64,
        slots_to_spare: bool,
    ) -> bool {
        let StragglerCandidate { elapsed, asleep_for, size, workers_pace } = *attempt;
        let Some(expected) = self.expected_seconds(size) else {
            // An hour's work is not duplicated for a minute's wait.
            return asleep_for.is_some_and(|asleep_for| asleep_for > (elapsed / 2).max(ASLEEP_ALONE_MIN));
        };
        let usual = expected * slowdown;
        let gain = usual * workers_pace - elapsed.as_secs_f64() - usual;
        if slots_to_spare && gain > EXPECTED_GAIN_MIN.as_secs_f64().max(usual / 2.0) {
            return true;
        }
        let is_last = slots_to_spare && self.gets_backups() && tasks.saturating_sub(tasks_done) <= tasks.div_ceil(10);
        let is_late = elapsed > BACKUP_MIN && elapsed.as_secs_f64() * workers_pace.max(1.0) > usual * BACKUP_FACTOR;
        if is_last && is_late && usual <= BACKUP_USUAL_MAX.as_secs_f64() {
            return true;
        }
        let (factor, least) = match asleep_for {
            Some(_) if slots_to_spare => (2.0, ASLEEP_WITH_SLOTS_TO_SPARE_MIN),
            Some(_) => (2.0, ASLEEP_AMONG_PEERS_MIN),
            // The first to finish are the easiest, and say little of the rest.
            None if tasks_done < tasks / 2 || !slots_to_spare => return false,
            None => (BUSY_FACTOR.max(self.slowest * BEYOND_SLOWEST), BUSY_MIN),
        };
        elapsed > least && elapsed.as_secs_f64() > usual * factor
    }

    /// The most attempts at one task at once. Until a peer has finished, a duplicate that is slow too proves nothing.
    pub fn attempts_max(&self) -> usize {
        if self.commits > 0 { 3 } else { 2 }
    }

    /// The most duplicates that a job with this many live attempts may have among them. Useful duplicates end soon and
    /// make room for more; if all of a job's tasks just wait for something, few are run twice.
    pub fn duplicates_max(&self, live_attempts: u32) -> u32 {
        let backups = if self.gets_backups() { self.commits / 20 } else { 0 };
        DUPLICATES_GRANTED.max(if self.commits > 0 { live_attempts / 10 } else { 0 }).max(backups)
    }
}

impl Slowdown {
    /// One straggler must not move it much, so each lateness counts for little and only up to a point.
    pub fn note(&mut self, lateness: f64) {
        self.0 += (lateness.min(10.0) - self.0) / 32.0;
    }

    /// It is halved in about a quarter of a minute.
    pub fn tick(&mut self) {
        self.0 *= 0.9975;
    }

    /// By which expectations are stretched. Less than double is ordinary noise.
    pub fn factor(&self) -> f64 {
        if self.0 > 2.0 { self.0 } else { 1.0 }
    }

    /// Whether an attempt that was this late speaks against its worker or for it. One that was late but brief does neither.
    pub fn accuses(&self, lateness: f64, time: Duration) -> Option<bool> {
        let is_late = lateness > BUSY_FACTOR * self.factor();
        (!is_late || time > SLOW_BY_MIN).then_some(is_late)
    }
}
