//! What we hold to keep other writers off a file: its lease, or in a transaction a guard. `leases` takes and returns those.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Instant;

use pactfs_types::coordinator::FileLease;
use pactfs_types::open_files::Guard;

use crate::tenants::Tenant;

pub struct Tenure {
    pub tenant: Arc<Tenant>,
    pub hold: Hold,
    pub taken: Instant,
    /// Whether there is reason to ask how it stands, though it is not known to be recalled.
    pub is_in_question: bool,
    /// Until when it is kept though nothing needs it.
    pub kept_until: Instant,
    /// For each open that was stale and has yet to try again: until when it is kept for that.
    pub retries_due: VecDeque<Instant>,
    pub is_recalled: bool,
    /// When it was last found to be unwanted, or to be kept for more than an open.
    pub justified_at: Instant,
    pub emptying: Emptying,
}

impl Tenure {
    pub fn awaits_retry(&mut self) -> bool {
        self.retries_due.retain(|until| *until > Instant::now());
        !self.retries_due.is_empty()
    }
}

#[derive(Clone, Copy, PartialEq)]
pub enum Hold {
    Lease(FileLease),
    Guard(Guard),
}

/// How far we have come in collecting the stores that idle mappings may have, before the lease is given up.
#[derive(Clone, Copy, PartialEq)]
pub enum Emptying {
    NotBegun,
    UnderWay,
    /// It says nothing of the files that were opened or mapped after this tick.
    Done {
        begun_at: u64,
    },
}
