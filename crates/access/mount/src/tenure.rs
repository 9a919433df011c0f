//! What we hold to keep other writers off a file: its lease, or in a transaction a guard. `leases` takes and returns those.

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
