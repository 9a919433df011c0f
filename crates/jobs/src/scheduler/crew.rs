//! The workers that run one job's tasks.
//!
//! Each reduce calls every worker that ran one of its job's maps. If all jobs spread over all workers, every worker
//! needs a connection to every other, and any lost worker or link sets back every job. So a job that shuffles keeps to
//! a *crew*, which grows only with the job's share of the slots, and only while that would end its stage much sooner.

use std::time::Duration;

use pactfs_types::NodeName;
use rustc_hash::FxHashSet;

use super::shares::Rank;

/// Any job may have this many, so on a small cluster crews change nothing.
pub(super) const SIZE_GRANTED: usize = 32;
/// A stage that will end this soon leaves other workers idle rather than recruit them.
pub(super) const WAIT_MAX: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Crew {
    pub members: FxHashSet<NodeName>,
}

/// A job recruits a worker that others want only once they have a quarter more slots than it has. That is all that
/// crews take from fairness.
pub(super) fn goes_before_recruiter(rival: Rank, recruiter: Rank) -> bool {
    (u64::from(rival.slots) + 1) * 4 < (u64::from(recruiter.slots) + 1) * 5
}
