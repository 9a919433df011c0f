//! An adaptive failure detector for workers: it measures how long each has been silent, and learns how long is too
//! long.
//!
//! A silence is suspicious once it is longer than the configured timeout, and than about four times the longest that has
//! lately proved harmless. So if an overloaded worker speaks after 2 s, all workers are allowed 7 s, and that decays
//! again within a few seconds.
//!
//! Silence is counted in the board's ticks, and never read from a clock. Ticks wait in the same queues as the messages
//! that they judge, so a scheduler that is paused, overloaded or out of touch counts little or nothing against its
//! workers.

use std::time::Duration;

use pactfs_job_api::protocol::SchedulerTimeouts;

use crate::clock::TICK;

/// A busy worker's heartbeats come from a thread of their own, and so vouch for it only while the rest of it still reports.
const UNREPORTED_MAX: Duration = Duration::from_secs(10);
/// A silence is suspicious once it is this many times the longest that has lately proved harmless.
const MARGIN: u32 = 4;
/// The learnt limit is halved in about a second. So even from its most, a worker that freezes is suspected within about
/// two.
const DECAY_PER_TICK: f32 = 0.965;
const PATIENCE_MAX: Duration = Duration::from_secs(10);

/// How long one worker has been silent, and how long ago it last sent a report.
#[derive(Default)]
pub(crate) struct Liveness {
    silence: Duration,
    unreported: Duration,
}

/// How long any worker may be silent, as configured and as learnt. Under overload, late workers keep speaking and so
/// keep raising it. Frozen ones, however many, say nothing and so do not.
#[derive(Default)]
pub(crate) struct SilenceLimits {
    timeouts: SchedulerTimeouts,
    learnt: Duration,
}

impl Liveness {
    pub fn tick(&mut self) {
        self.silence += TICK;
        self.unreported += TICK;
    }

    pub fn note_word(&mut self, limits: &mut SilenceLimits) {
        // Punctual heartbeats must not raise it above the configured timeout.
        let harmless = std::mem::take(&mut self.silence).saturating_sub(limits.timeouts.heartbeat_gap() / 2);
        limits.learnt = limits.learnt.max(PATIENCE_MAX.min(harmless * MARGIN));
    }

    pub fn note_report(&mut self) {
        self.unreported = Duration::ZERO;
    }

    pub fn is_wedged(&self) -> bool {
        self.unreported > UNREPORTED_MAX
    }

    pub fn is_suspicious(&self, limits: &SilenceLimits) -> bool {
        self.silence > limits.learnt.max(limits.timeouts.worker_silence)
    }

    pub fn is_gone(&self, limits: &SilenceLimits) -> bool {
        self.silence > limits.timeouts.worker_grace
    }
}

impl SilenceLimits {
    pub fn new(timeouts: SchedulerTimeouts) -> Self {
        Self { timeouts, learnt: Duration::ZERO }
    }

    pub fn tick(&mut self) {
        self.learnt = self.learnt.mul_f32(DECAY_PER_TICK);
    }
}
