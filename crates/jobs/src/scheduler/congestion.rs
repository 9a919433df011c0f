//! Congestion control for commits: an attempt starts only if its commit will have a place.
//!
//! A slot is free as soon as its command exits. So if tasks end faster than the coordinator commits them, more slots only
//! make a longer queue there, in which everybody's requests wait. By Little's law the wait is the number of attempts that
//! are committing over the rate of commits. While it is too long, the number of attempts that a worker may have open
//! shrinks, and afterwards it grows again.

use std::time::Duration;

use super::board::TICK;

const COMMIT_WAIT_MAX: Duration = Duration::from_millis(150);
/// So few commits cannot congest a coordinator. If they are slow, it would only do less with fewer.
const COMMITTING_MIN: usize = 512;
/// Each is per tick.
const SHRINKING: f32 = 0.9;
const GROWTH: f32 = 1.05;
const RATE_DECAY: f32 = 0.8;

pub(super) struct Congestion {
    open_max: f32,
    commits_this_tick: u32,
    commits_per_tick: f32,
    congested: bool,
}

impl Default for Congestion {
    fn default() -> Self {
        Self { open_max: f32::INFINITY, commits_this_tick: 0, commits_per_tick: 0.0, congested: false }
    }
}

impl Congestion {
    pub fn note_commit(&mut self) {
        self.commits_this_tick += 1;
    }

    pub fn tick(&mut self, committing: usize, open_per_worker: f32) {
        let commits = std::mem::take(&mut self.commits_this_tick) as f32;
        self.commits_per_tick = self.commits_per_tick * RATE_DECAY + commits * (1.0 - RATE_DECAY);
        let places = self.commits_per_tick * COMMIT_WAIT_MAX.div_duration_f32(TICK);
        self.congested = committing > COMMITTING_MIN.max(places as usize);
        self.open_max = match self.congested {
            true => (self.open_max.min(open_per_worker) * SHRINKING).max(1.0),
            false => self.open_max * GROWTH,
        };
    }

    /// The most attempts that one worker may hold, those that are committing included.
    pub fn open_max(&self) -> usize {
        self.open_max as usize
    }

    pub fn is_congested(&self) -> bool {
        self.congested
    }
}
