//! How long a worker has been silent, and how long is too long.
//!
//! Silence is counted in the board's ticks, never read from a clock. Ticks wait in the same queues as the messages that
//! they judge, so a scheduler that is paused, starved or out of touch counts little or nothing against its workers.

use std::time::Duration;

use super::board::TICK;
use crate::protocol::{GIVE_UP_AFTER, SILENCE_MAX};

/// Heartbeats come from a thread of their own, and so vouch for a worker only while the rest of it still polls.
const UNPOLLED_MAX: Duration = Duration::from_secs(10);
/// A silence is suspicious once it is this many times the longest that has lately proved harmless.
const MARGIN: u32 = 4;
/// Patience is halved in about a second. So even at its most, a worker that freezes is suspected within about two.
const DECAY_PER_TICK: f32 = 0.965;
const PATIENCE_MAX: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct Pulse {
    silence: Duration,
    unpolled: Duration,
}

/// What all workers' pulses have taught. Under a load that starves them, late ones keep speaking and so keep raising it.
/// Frozen ones, however many, say nothing.
#[derive(Default)]
pub(super) struct Patience(Duration);

impl Pulse {
    pub fn tick(&mut self) {
        self.silence += TICK;
        self.unpolled += TICK;
    }

    pub fn note_word(&mut self, patience: &mut Patience) {
        patience.0 = patience.0.max(PATIENCE_MAX.min(std::mem::take(&mut self.silence) * MARGIN));
    }

    pub fn note_poll(&mut self) {
        self.unpolled = Duration::ZERO;
    }

    pub fn is_wedged(&self) -> bool {
        self.unpolled > UNPOLLED_MAX
    }

    pub fn is_suspicious(&self, patience: &Patience) -> bool {
        self.silence > patience.0.max(SILENCE_MAX)
    }

    pub fn is_gone(&self) -> bool {
        self.silence > GIVE_UP_AFTER
    }
}

impl Patience {
    pub fn tick(&mut self) {
        self.0 = self.0.mul_f32(DECAY_PER_TICK);
    }
}
