//! Congestion control for commits: an attempt starts only if its commit will have a place.
//!
//! A slot is free as soon as its command exits. So if tasks end faster than the coordinator commits them, more slots only
//! make a longer queue there, in which everybody's requests wait. By Little's law the wait is the number of attempts that
//! are committing over the rate of commits. While it is too long, the number of attempts that a worker may have open
//! shrinks, and afterwards it grows again.

use std::time::Duration;

use crate::clock::TICK;

const COMMIT_WAIT_MAX: Duration = Duration::from_millis(150);
/// So few commits cannot congest a coordinator. If they are slow, it would only do less with fewer.
const COMMITTING_MIN: usize = 512;
/// These three factors are applied once in each tick.
const SHRINKING: f32 = 0.9;
const GROWTH: f32 = 1.05;
const RATE_DECAY: f32 = 0.8;

pub(crate) struct Congestion {
    open_max: f32,
    commits_this_tick: u32,
    commits_per_tick: f32,
    /// As counted at the last tick, and estimated since.
    committing: usize,
}

impl Default for Congestion {
    fn default() -> Self {
        Self { open_max: f32::INFINITY, commits_this_tick: 0, commits_per_tick: 0.0, committing: 0 }
    }
}

impl Congestion {
    pub fn note_committing(&mut self) {
        self.committing += 1;
    }

    pub fn note_commit(&mut self) {
        self.committing = self.committing.saturating_sub(1);
        self.commits_this_tick += 1;
    }

    pub fn tick(&mut self, committing: usize, open_per_worker: f32) {
        let commits = std::mem::take(&mut self.commits_this_tick) as f32;
        self.commits_per_tick = self.commits_per_tick * RATE_DECAY + commits * (1.0 - RATE_DECAY);
        self.committing = committing;
        self.open_max = match self.is_congested() {
            true => (self.open_max.min(open_per_worker) * SHRINKING).max(1.0),
            false => self.open_max * GROWTH,
        };
    }

    /// The most attempts that one worker may hold, those that are committing included.
    pub fn open_max(&self) -> usize {
        self.open_max as usize
    }

    pub fn is_congested(&self) -> bool {
        self.committing > self.places()
    }

    /// Whether nothing is to start at all. When thousands of tasks end together, the next tick would come too late.
    pub fn is_jammed(&self) -> bool {
        self.committing > 2 * self.places()
    }

    fn places(&self) -> usize {
        COMMITTING_MIN.max((self.commits_per_tick * COMMIT_WAIT_MAX.div_duration_f32(TICK)) as usize)
    }
}
