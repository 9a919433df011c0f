//! What we hold to keep other writers off a file: its lease, or in a transaction a guard. `leases` takes and returns those.

use std::sync::Arc;
use std::time::Instant;

use pactfs_types::Position;
use pactfs_types::coordinator::{FileLease, Occupant};
use pactfs_types::open_files::Guard;

use crate::tenants::Tenant;

pub struct Tenure {
    pub tenant: Arc<Tenant>,
    pub hold: Hold,
    pub taken: Instant,
    /// Whether there is reason to ask how it stands, though it is not known to be recalled.
    pub is_in_question: bool,
    /// Since when another client has wanted it.
    pub recalled_at: Option<Instant>,
    /// Whether it is on its way back. No node is secured under it any more.
    pub is_leaving: bool,
    /// Whether a task is having the file's nodes give way.
    pub is_vacating: bool,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Hold {
    Lease(FileLease),
    Guard(Guard),
}

/// A mount's wait for a lease, which spans many requests and which all its waiters share.
#[derive(Default)]
pub struct Queueing {
    pub place: Option<u64>,
    /// What tells the last holder that we have heard of from others.
    holder: Option<Option<Position>>,
    changed_hands_at: Option<Instant>,
}

impl Queueing {
    pub fn note(&mut self, occupant: &Occupant, goes_on: bool) {
        self.place = goes_on.then_some(occupant.place);
        if self.holder.replace(occupant.since).is_some_and(|before| before != occupant.since) {
            self.changed_hands_at = Some(Instant::now());
        }
    }

    /// For a wait that `began` then.
    pub fn stalled_since(&self, began: Instant) -> Instant {
        self.changed_hands_at.map_or(began, |at| at.max(began))
    }
}
