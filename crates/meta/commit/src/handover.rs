//! Leader handover in a partial partition, where the datanodes can reach another namenode but not the coordinator.
//!
//! The coordinator's peers still hear it and its commits still succeed, so the failure detector sees nothing wrong. But
//! no block could be written. So namenodes tell each other how many datanodes call them, and a coordinator that hears
//! from far fewer than a peer stands down.
//!
//! If only some are cut off, the rest do not call the peers, and so those counts cannot tell which namenode is better. It then
//! takes the slower count of all datanodes that can reach each, more patience, and a long rest before the next time.

use std::time::Duration;

/// A cut that parts only some datanodes from the coordinator must last this long, with no break. A peer's reach may count
/// datanodes that have died, for a little less.
pub const PARTIAL_CUT_PATIENCE: Duration = Duration::from_secs(17);
/// A namenode gives way for that only once in this time, so a link that flaps cannot keep the office going round.
pub const PARTIAL_CUT_REST: Duration = Duration::from_secs(600);

#[derive(Default)]
pub struct Handover {
    pub datanodes: u32,
    pub datanodes_in_reach: u32,
    pub cut_off_for: Duration,
    pub partly_cut_off_for: Duration,
    pub rests_until: Duration,
}

/// How many datanodes, of so many, are worth a failover.
pub fn worthwhile(datanodes: u32) -> u32 {
    (datanodes / 32).max(2)
}
