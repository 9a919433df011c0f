//! Estimating how quick each worker is, from how its attempts compare with their peers in all jobs.
//!
//! A worker's *pace* is how many times as long as elsewhere an attempt takes there. It is a weighted median over its latest
//! attempts, so long tasks count for more than brief ones, and one odd task for nothing. Time that an attempt's size or its use of
//! the CPU explains is not held against its worker, unless five in a row are late, as they are on a slow processor.
//!
//! A slow worker may be given no work, and so no chance to show that it has recovered. So evidence expires, and once it has aged
//! the worker is due for a *trial*: one task, which gets a duplicate if the worker is still slow.

use std::collections::VecDeque;
use std::time::Duration;

use pactfs_host::Instant;
use pactfs_job_api::job::AttemptId;

/// A worker of this pace *lags*, and is the last choice for any task.
pub(crate) const LAGGING_PACE_MIN: f64 = 1.5;
const PACE_MAX: f64 = 20.0;
/// It keeps this many samples, or two for each slot if that is more. An older one stays until the newer ones weigh twice as much.
const SAMPLES_MIN: usize = 5;
const SAMPLES_MAX: usize = 64;
/// A sample lasts this many times as long as its attempt took, within these bounds, but always twice as long.
const MEMORY_FACTOR: u32 = 100;
const MEMORY_MIN: Duration = Duration::from_secs(20);
const MEMORY_MAX: Duration = Duration::from_secs(900);
/// A trial is due once the newest sample has used up this part of its life.
const TRIAL_SHARE: u32 = 10;

/// How many times as long as its peers an attempt takes.
#[derive(Clone, Copy)]
pub(crate) struct Lateness {
    /// For its bytes.
    pub whole: f64,
    /// For its use of the CPU too.
    pub unexplained: f64,
    pub usual_seconds: f64,
}

pub(crate) struct Speed {
    /// Oldest first.
    samples: VecDeque<Sample>,
    samples_min: usize,
    estimate: f64,
    /// The estimate that counts as ordinary in this cluster.
    baseline: f64,
}

struct Sample {
    attempt: AttemptId,
    lateness: Lateness,
    taken: Instant,
    life: Duration,
}

impl Speed {
    pub fn new(slots: u32) -> Self {
        let samples_min = (2 * slots as usize).clamp(SAMPLES_MIN, SAMPLES_MAX);
        Self { samples: VecDeque::new(), samples_min, estimate: 1.0, baseline: 1.0 }
    }

    pub fn pace(&self) -> f64 {
        self.estimate / self.baseline
    }

    pub fn lags(&self) -> bool {
        self.pace() >= LAGGING_PACE_MIN
    }

    pub fn is_due_for_trial(&self, now: Instant) -> bool {
        let is_stale = |newest: &Sample| now - newest.taken >= newest.life / TRIAL_SHARE;
        self.samples.back().is_none_or(|newest| is_stale(newest) || newest.lateness.whole < LAGGING_PACE_MIN)
    }

    /// How long tasks may shun it while none of their peers ends. Its samples say little of tasks that are far longer than theirs.
    pub fn patience(&self) -> Duration {
        let patience = |it: &Sample| {
            (it.life / TRIAL_SHARE)
                .max(Duration::try_from_secs_f64(2.0 * it.lateness.usual_seconds).unwrap_or_default())
        };
        self.samples.iter().filter(|_| self.lags()).map(patience).max().unwrap_or_default()
    }

    /// Takes what is known of an attempt after `time`. Unless it `is_new`, that only corrects its sample, if that is still kept.
    pub fn note(&mut self, attempt: AttemptId, is_new: bool, lateness: Lateness, time: Duration, now: Instant) {
        let life = time.saturating_mul(MEMORY_FACTOR).clamp(MEMORY_MIN, MEMORY_MAX).max(time.saturating_mul(2));
        let sample = Sample { attempt, lateness, taken: now, life };
        if is_new {
            self.samples.push_back(sample);
            while self.samples.len() > SAMPLES_MAX || (self.samples.len() > self.samples_min && self.outweighs_oldest())
            {
                self.samples.pop_front();
            }
        } else if let Some(former) = self.samples.iter_mut().find(|former| former.attempt == attempt) {
            *former = sample;
        }
        self.estimate_afresh();
    }

    fn outweighs_oldest(&self) -> bool {
        let mut weights = self.samples.iter().map(|sample| sample.lateness.usual_seconds);
        weights.next() <= Some(weights.sum::<f64>() / 2.0)
    }

    fn estimate_afresh(&mut self) {
        let mut ranked = Vec::from_iter(self.samples.iter().map(|sample| sample.lateness));
        let in_a_row =
            ranked.last_chunk::<SAMPLES_MIN>().map(|last| last.iter().fold(PACE_MAX, |least, it| it.whole.min(least)));
        // No sample weighs more than the next heaviest, so it takes two to accuse a worker.
        let two_largest = |(first, second): (f64, f64), it: &Lateness| {
            (first.max(it.usual_seconds), second.max(first.min(it.usual_seconds)))
        };
        let (_, weight_max) = ranked.iter().fold((0.0, 0.0), two_largest);
        let weight = |it: &Lateness| it.usual_seconds.min(weight_max);
        ranked.sort_unstable_by(|a, b| a.unexplained.total_cmp(&b.unexplained));
        let mut weight_left = ranked.iter().map(weight).sum::<f64>() / 2.0;
        let median = ranked.iter().find(|it| {
            weight_left -= weight(it);
            weight_left <= 0.0
        });
        let median = median.filter(|_| ranked.len() > 1).map_or(1.0, |it| it.unexplained);
        self.estimate = median.max(in_a_row.unwrap_or(0.0)).min(PACE_MAX);
    }

    /// Drops old samples, and sets the baseline: a lag that more than a third of the workers share is blamed on none.
    pub fn review<'a>(all: impl Iterator<Item = &'a mut Self>, now: Instant) {
        let mut all = Vec::from_iter(all);
        for speed in &mut all {
            let kept = speed.samples.len();
            speed.samples.retain(|sample| now - sample.taken < sample.life);
            if speed.samples.len() < kept {
                speed.estimate_afresh();
            }
        }
        let Some(last) = all.len().checked_sub(1) else { return };
        let shared = all.select_nth_unstable_by(last * 2 / 3, |a, b| a.estimate.total_cmp(&b.estimate)).1.estimate;
        all.into_iter().for_each(|speed| speed.baseline = if shared >= LAGGING_PACE_MIN { shared } else { 1.0 });
    }
}
