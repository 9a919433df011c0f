//! Speculative execution: when a slow attempt gets a duplicate.
//!
//! Elapsed time alone cannot tell a stuck task from a long one. So an attempt is judged against its finished peers, in
//! proportion to its [`TaskSize`], and workers also report whether its processes are *asleep*. A sleeper's duplicate costs no
//! more CPU than the task should be using, so it starts early. A busy attempt's duplicate doubles the cost, so it needs
//! a slot that nobody wants, and one of these reasons:
//!
//! - **Its expected end**, as in the LATE scheduler, is well after that of a duplicate. That is judged by its worker's pace, and once
//!   it has had the usual time, by its progress: the CPU time and the bytes that it has used, beside what its peers needed.
//! - It is among its stage's last, and a little late. These *backup tasks*, as in MapReduce, run on a cluster that has become idle,
//!   so they are usually far quicker than their peers were.
//! - It has taken three times as long as its peers, and so may be stuck in a loop.
//!
//! For example, a stage's finished tasks took 10 s and wrote 200 MB. An attempt that has written 50 MB after 10 s is expected to need
//! 30 s more, and gets a duplicate. One that has written 300 MB after 15 s is only large, and gets none.

use std::time::Duration;

use crate::fleet::speed::Lateness;

const ASLEEP_AMONG_PEERS_MIN: Duration = Duration::from_millis(200);
/// A stage's last tasks hold up its job, and leave slots that nobody wants.
const ASLEEP_WITH_SLOTS_TO_SPARE_MIN: Duration = Duration::from_millis(100);
const ASLEEP_ALONE_MIN: Duration = Duration::from_millis(600);
const BUSY_MIN: Duration = Duration::from_millis(1500);
/// A busy attempt is overdue after this many times its expected time.
const BUSY_FACTOR: f64 = 3.0;
/// It must also be this much later than the peer that had most work, which shows how much the tasks vary.
const BEYOND_LARGEST: f64 = 1.5;
/// A duplicate that is started for its expected end must save this much, and this part of a task's usual time.
const EXPECTED_GAIN_MIN: Duration = Duration::from_millis(500);
const EXPECTED_GAIN_SHARE: f64 = 0.25;
/// Progress is not always even, so it can show an attempt to be only this many times later than its time does.
const FORESIGHT_MAX: f64 = 4.0;
/// Bytes show progress only in a stage whose tasks move this many.
const PROGRESS_BYTES_MIN: f64 = 8e6;
/// The last tenth of a stage gets backup tasks once this many of its tasks have finished, or the last fifth if they are far from done.
const BACKUP_COMMITS_MIN: u32 = 10;
/// That is after this many times the usual time, or sooner on a slow worker, but not before the least time.
const BACKUP_FACTOR: f64 = 1.25;
const BACKUP_MIN: Duration = Duration::from_millis(300);
/// Nothing is expected of an attempt until this many of its peers have finished.
const PEERS_MIN: u32 = 3;
const RECENT_WEIGHT: f64 = 0.125;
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
    pub cpu_ms: u64,
}

/// What a stage's commits have shown, as far as this scheduler has seen them.
#[derive(Default)]
pub(crate) struct StagePace {
    commits: u32,
    /// These four are sums.
    seconds: f64,
    planned_bytes: f64,
    moved_bytes: f64,
    cpu_seconds: f64,
    /// The largest ratio of a task's work to what its bytes suggested. Time would not do, since a slow worker raises that.
    largest: f64,
    /// Over its last few commits, to which a slowdown of the stage shows sooner than to the whole cluster.
    recent: Slowdown,
}

/// How much longer than expected the attempts of the whole cluster, or of one stage, have lately taken.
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
        if let Some(expected) = self.expected_seconds(size).filter(|_| self.commits >= PEERS_MIN) {
            self.largest = self.largest.max(self.explained_seconds(expected, size) / expected);
            self.recent.note_with(RECENT_WEIGHT, time.as_secs_f64() / expected);
        }
        self.cpu_seconds += size.cpu_ms as f64 / 1e3;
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
        self.commits >= BACKUP_COMMITS_MIN
    }

    /// A task that is smaller than its peers is not expected to be quicker, since their time may all be overhead.
    fn expected_seconds(&self, size: TaskSize) -> Option<f64> {
        let commits = Some(f64::from(self.commits)).filter(|&commits| commits > 0.0)?;
        let by_plan = size.planned_bytes as f64 / (self.planned_bytes / commits).max(1.0);
        let by_progress = size.moved_bytes as f64 / (self.moved_bytes / commits).max(MOVED_BYTES_NOISE);
        Some((self.seconds / commits).max(0.001) * by_plan.max(by_progress).max(1.0))
    }

    /// The time that this much CPU takes in this stage, and the part of its tasks' time in which they do not compute.
    fn computing(&self, size: TaskSize) -> (f64, f64) {
        let cores_used = self.cpu_seconds / self.seconds.max(0.001);
        (size.cpu_ms as f64 / 1e3 / cores_used.max(1.0), 1.0 - cores_used.min(1.0))
    }

    /// What is `expected` for its bytes, and more if it has computed for longer than that allows.
    fn explained_seconds(&self, expected: f64, size: TaskSize) -> f64 {
        let (computing, waiting_share) = self.computing(size);
        expected.max(computing + waiting_share * expected)
    }

    /// The ratio of `time` to what was expected, once a few peers have finished.
    pub fn ratio_to_expected(&self, time: Duration, size: TaskSize) -> Option<f64> {
        self.expected_seconds(size).filter(|_| self.commits >= PEERS_MIN).map(|expected| time.as_secs_f64() / expected)
    }

    /// That of an attempt which has taken `time` in all.
    pub fn lateness(&self, time: Duration, size: TaskSize, slowdown: f64) -> Option<Lateness> {
        let expected = self.expected_seconds(size).filter(|_| self.commits >= PEERS_MIN)?;
        let noise = SLOW_BY_MIN.as_secs_f64();
        let ratio = |usual: f64| (time.as_secs_f64() + noise) / (usual * slowdown + noise);
        let unexplained = ratio(self.explained_seconds(expected, size));
        Some(Lateness { whole: ratio(expected), unexplained, usual_seconds: expected })
    }

    /// That of a running attempt by its expected end, once it has had the usual time.
    pub fn lateness_so_far(&self, attempt: &StragglerCandidate, slowdown: f64) -> Option<Lateness> {
        self.lateness(Duration::from_secs_f64(self.seconds_by_progress(attempt, slowdown)?), attempt.size, slowdown)
    }

    /// How long an attempt that has had the usual time will take in all, if it goes on at its rate so far.
    fn seconds_by_progress(&self, attempt: &StragglerCandidate, slowdown: f64) -> Option<f64> {
        let (elapsed, size) = (attempt.elapsed.as_secs_f64(), attempt.size);
        let expected = self.expected_seconds(size).filter(|expected| elapsed >= expected * slowdown)?;
        let (computing, waiting_share) = self.computing(size);
        let moving = match self.moved_bytes >= PROGRESS_BYTES_MIN * f64::from(self.commits) {
            true => size.moved_bytes as f64 * self.seconds / self.moved_bytes,
            false => expected,
        };
        let part_done = (computing + waiting_share * moving) / expected;
        Some(elapsed / part_done.clamp(1.0 / FORESIGHT_MAX, 1.0))
    }

    /// Whether it is to get a duplicate, and if so how many more seconds it is expected to take. `tasks` is the size of the stage.
    pub fn overdue(
        &self,
        attempt: &StragglerCandidate,
        tasks_done: u32,
        tasks: u32,
        slowdown: f64,
        slots_to_spare: bool,
    ) -> Option<f64> {
        let StragglerCandidate { elapsed, asleep_for, size, workers_pace } = *attempt;
        let (seconds, slowdown) = (elapsed.as_secs_f64(), slowdown.max(self.recent.factor()));
        let Some(expected) = self.expected_seconds(size) else {
            // An hour's work is not duplicated for a minute's wait.
            return (asleep_for? > (elapsed / 2).max(ASLEEP_ALONE_MIN)).then_some(seconds);
        };
        let usual = self.explained_seconds(expected, size) * slowdown;
        // The first to finish are the easiest, and say little of the rest.
        let shows_progress = asleep_for.is_none() && self.commits >= PEERS_MIN && tasks_done >= tasks / 4;
        let by_progress = self.seconds_by_progress(attempt, slowdown).filter(|_| shows_progress);
        let remaining = by_progress.unwrap_or_default().max(usual * workers_pace) - seconds;
        let gains = remaining - usual > EXPECTED_GAIN_MIN.as_secs_f64().max(usual * EXPECTED_GAIN_SHARE);
        let last_tasks = tasks.div_ceil(if remaining > usual * EXPECTED_GAIN_SHARE { 5 } else { 10 });
        let is_last = self.gets_backups() && tasks.saturating_sub(tasks_done) <= last_tasks;
        let is_late = elapsed > BACKUP_MIN && seconds * workers_pace > usual * BACKUP_FACTOR;
        let is_after = |least: Duration, factor: f64| elapsed > least && seconds > expected * slowdown * factor;
        let is_stuck = match asleep_for {
            Some(_) if slots_to_spare => is_after(ASLEEP_WITH_SLOTS_TO_SPARE_MIN, 2.0),
            Some(_) => is_after(ASLEEP_AMONG_PEERS_MIN, 2.0),
            None if tasks_done < tasks / 2 || !slots_to_spare => false,
            None => is_after(BUSY_MIN, BUSY_FACTOR.max(self.largest * BEYOND_LARGEST)),
        };
        // An attempt that has outlived all expectations will probably be late by as much again.
        (is_stuck || (slots_to_spare && (gains || (is_last && is_late)))).then_some(remaining.max(seconds - usual))
    }

    /// Whether its mean is a fair measure, beside this many attempts that run. The first to finish are the easiest.
    pub fn is_settled(&self, live_attempts: u32) -> bool {
        self.commits >= live_attempts
    }

    /// The most attempts at one task at once. Until a peer has finished, a duplicate that is slow too proves nothing.
    pub fn attempts_max(&self) -> usize {
        if self.commits > 0 { 3 } else { 2 }
    }

    /// The most duplicates that a job with this many live attempts may have among them. Useful duplicates end soon and
    /// make room for more; if all of a job's tasks just wait for something, few are run twice.
    pub fn duplicates_max(&self, live_attempts: u32) -> u32 {
        let backups = if self.gets_backups() { self.commits / 10 } else { 0 };
        DUPLICATES_GRANTED.max(if self.commits > 0 { live_attempts / 10 } else { 0 }).max(backups)
    }
}

impl Slowdown {
    /// One straggler must not move it much, so each lateness counts for little and only up to a point.
    pub fn note(&mut self, lateness: f64) {
        self.note_with(1.0 / 32.0, lateness);
    }

    fn note_with(&mut self, weight: f64, lateness: f64) {
        self.0 += (lateness.min(10.0) - self.0) * weight;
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
