//! Job affinity: a job keeps to a subset of the workers, its *crew*, which limits the fan-out of its shuffle.
//!
//! Each reduce calls every worker that ran one of its job's maps. If all jobs spread over all workers, every worker
//! needs a connection to every other, and any lost worker or link sets back every job. So a job that shuffles keeps to
//! a *crew*, which grows only with the job's share of the slots, and only while that would end its stage much sooner.
//!
//! But the reduces last until the fullest holder has sent all its runs. So a worker that is *laden* with far more than
//! its share of them is the last choice for further maps, and other jobs get its slots in exchange for theirs.

use std::time::Duration;

use pactfs_job_api::Stage;
use pactfs_types::NodeName;
use rustc_hash::{FxHashMap, FxHashSet};

use super::shares::ShareRank;

/// Any job may have this many, so on a small cluster crews change nothing.
pub(crate) const SIZE_GRANTED: usize = 32;
/// Any holder sends this much in a moment.
pub(crate) const LADEN_BYTES_MIN: u64 = 16 << 20;

/// A stage that will end this soon leaves other workers idle rather than recruit them. A recruit for a map costs every reduce
/// a call. One for a reduce costs only its own handshakes.
pub(crate) fn wait_max(stage: Stage) -> Duration {
    Duration::from_millis(if stage == Stage::Reduce { 40 } else { 250 })
}

#[derive(Default)]
pub(crate) struct Crew {
    pub members: FxHashSet<NodeName>,
    made_bytes: FxHashMap<NodeName, u64>,
    all_made_bytes: u64,
    is_heavy: bool,
}

impl Crew {
    pub fn note_run(&mut self, holder: NodeName, bytes: u64) {
        let made_bytes = self.made_bytes.entry(holder).or_default();
        *made_bytes = made_bytes.saturating_add(bytes);
        self.all_made_bytes = self.all_made_bytes.saturating_add(bytes);
        self.is_heavy |= *made_bytes > LADEN_BYTES_MIN;
    }

    /// Whether the shuffle will wait for bytes more than for connections, so that more workers are welcome.
    pub fn is_heavy(&self) -> bool {
        self.is_heavy
    }

    /// `share` is the worker's part of the cluster's cores. So laden workers never have half of those.
    pub fn is_laden(&self, worker: NodeName, share: f64) -> bool {
        let bytes_max = LADEN_BYTES_MIN.max((2.0 * share * self.all_made_bytes as f64) as u64);
        self.made_bytes.get(&worker).is_some_and(|&bytes| bytes > bytes_max)
    }
}

/// How well a worker suits a job's shuffle, best first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum CrewFit {
    /// Or the job keeps to no crew.
    Member,
    Recruit,
    Laden,
}

impl CrewFit {
    /// A job takes a recruit that suits others better only once they have a quarter more slots than it has, and a laden
    /// worker only once they have half as many again. That is all that crews take from fairness.
    pub fn gives_way(self, ours: ShareRank, rival: ShareRank) -> bool {
        let quarters = match self {
            Self::Member => 4,
            Self::Recruit => 5,
            Self::Laden => 6,
        };
        (u64::from(rival.slots) + 1) * 4 < (u64::from(ours.slots) + 1) * quarters
    }
}
