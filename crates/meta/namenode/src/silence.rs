//! A lease's timer that lasts through failovers: how long a client has been silent, under all coordinators.
//!
//! It is counted in rounds of upkeep, so time that the coordinator spent paused, or that had none, is not held against the
//! client. A successor counts on from what the session's row says. Writing that in every round would cost too much, so it begins
//! only once the client is late, or has not been heard in this reign. A series of failovers thus forgets a quarter of the lease
//! once, and then less than a round each.

use std::time::Duration;

/// Into how many rounds a lease is divided.
pub(crate) const LEASE_ROUNDS: u32 = 40;
/// A client that renews on time is never silent for longer.
pub(crate) const QUARTER_ROUNDS: u32 = LEASE_ROUNDS / 4;
/// A successor always allows the rest, for the client to find it.
const INHERITED_ROUNDS_MAX: u32 = LEASE_ROUNDS - LEASE_ROUNDS / 10;

#[derive(Default)]
pub(crate) struct Silence {
    in_this_reign: Duration,
    /// What earlier reigns had counted, unless this one has heard the client.
    inherited_rounds: Option<u32>,
}

impl Silence {
    pub fn inherit(rounds: u32) -> Self {
        Self { in_this_reign: Duration::ZERO, inherited_rounds: Some(rounds) }
    }

    /// Says whether it is now too long.
    pub fn add(&mut self, time: Duration, lease: Duration) -> bool {
        self.in_this_reign += time;
        self.total(lease) > lease
    }

    fn total(&self, lease: Duration) -> Duration {
        self.in_this_reign + lease / LEASE_ROUNDS * self.inherited_rounds.unwrap_or(0)
    }

    /// What a successor is to count on from.
    pub fn rounds_to_record(&self, lease: Duration) -> u32 {
        let rounds = (self.total(lease).as_nanos() / (lease / LEASE_ROUNDS).as_nanos().max(1)) as u32;
        if rounds < QUARTER_ROUNDS && self.inherited_rounds.is_none() { 0 } else { rounds.min(INHERITED_ROUNDS_MAX) }
    }
}
