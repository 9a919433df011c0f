//! Leader handover in a partial partition, where the datanodes can reach another namenode but not the coordinator.
//!
//! The coordinator's peers still hear it and its commits still succeed, so the failure detector sees nothing wrong. But
//! no block could be written. So namenodes tell each other how many datanodes call them, and a coordinator that hears
//! from far fewer than a peer stands down.

use std::time::Duration;

#[derive(Default)]
pub struct Handover {
    pub datanodes: u32,
    pub cut_off_for: Duration,
}
