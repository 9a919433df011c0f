//! Job affinity: a job keeps to a subset of the workers, its *crew*, which limits the fan-out of its shuffle.
//!
//! Each reduce calls every worker that ran one of its job's maps. If all jobs spread over all workers, every worker
//! needs a connection to every other, and any lost worker or link sets back every job. So a job that shuffles keeps to
//! a *crew*, which grows only with the job's share of the slots, and only while that would end its stage much sooner.

use std::time::Duration;

use pactfs_types::NodeName;
use rustc_hash::FxHashSet;

use super::shares::ShareRank;

/// Any job may have this many, so on a small cluster crews change nothing.
pub(crate) const SIZE_GRANTED: usize = 32;
/// A stage that will end this soon leaves other workers idle rather than recruit them.
pub(crate) const WAIT_MAX: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Crew {
    pub members: FxHashSet<NodeName>,
}

/// A job recruits a worker that others want only once they have a quarter more slots than it has. That is all that
/// crews take from fairness.
pub(crate) fn goes_before_recruiter(rival: ShareRank, recruiter: ShareRank) -> bool {
    (u64::from(rival.slots) + 1) * 4 < (u64::from(recruiter.slots) + 1) * 5
}
