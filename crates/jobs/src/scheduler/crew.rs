//! The workers that run one job's tasks.
//!
//! Each reduce calls every worker that ran one of its job's maps. If all jobs spread over all workers, every worker
//! needs a connection to every other, and any lost worker or link sets back every job. So a job that shuffles keeps to
//! a *crew*, which grows only with the job's share of the slots, and only while that would end its stage much sooner.

use std::time::Duration;

use pactfs_types::NodeName;
use rustc_hash::FxHashSet;

use super::progress::Share;

/// Any job may have this many, so on a small cluster crews change nothing.
pub(super) const SIZE_GRANTED: usize = 32;
/// A stage that will end this soon leaves other workers idle rather than recruit them.
const WAIT_MAX: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Crew {
    pub members: FxHashSet<NodeName>,
}

/// Where a job's next task may go.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Place {
    Anywhere,
    InCrew,
    /// To a recruit, since the crew has no room.
    Outside,
}

impl Crew {
    /// `time_left` is how long the stage would take with the slots that the job has.
    pub fn place(&self, mut with_room: impl Iterator<Item = NodeName>, time_left: Duration) -> Option<Place> {
        if self.members.len() < SIZE_GRANTED {
            Some(Place::Anywhere)
        } else if with_room.any(|worker| self.members.contains(&worker)) {
            Some(Place::InCrew)
        } else {
            (time_left > WAIT_MAX).then_some(Place::Outside)
        }
    }
}

impl Place {
    /// A job recruits a worker that others want only once they have a quarter more slots than it has. That is all that
    /// crews take from fairness.
    pub fn weigh(self, share: Share) -> Share {
        Share { slots: (share.slots + 1) * if self == Self::Outside { 5 } else { 4 }, ..share }
    }
}
