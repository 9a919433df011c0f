//! The plan of a push-based shuffle, by which a large job's runs begin to cross the network while its other maps still run.
//!
//! The scheduler guesses the partitions, and gives each reduce a *home*: the worker on which it will most likely run. Holders
//! then push each partition of their runs to its home. The plan is only a hint. A reduce uses what was pushed only if it is of
//! the partition and of the run that the seal names, and fetches the rest.

use std::ops::Range;
use std::sync::Arc;

use pactfs_records::Partition;
use pactfs_types::NodeName;
use serde::{Deserialize, Serialize};

const PUSHERS_PER_HOME_MAX: usize = 4;

#[derive(Debug, Serialize, Deserialize)]
pub struct PushPlan {
    /// The keys of each reduce, in the order of the reduces.
    pub partitions: Arc<[Partition]>,
    pub homes: Vec<Home>,
    /// A holder gathers runs until it has about this much for each home.
    pub push_bytes_min: u64,
    /// The size of its encoding.
    pub about_bytes: usize,
}

impl PushPlan {
    /// The most holders that are told of it. A home can refuse a push only once that is in its memory, and all of them may push
    /// to one home at once. So each keeps its pushes within this share of a home's room.
    pub fn pushers_max(&self) -> usize {
        PUSHERS_PER_HOME_MAX * self.homes.len()
    }
}

/// A worker, and the reduces that are meant to run there.
#[derive(Debug, Serialize, Deserialize)]
pub struct Home {
    pub name: NodeName,
    pub addr: Arc<str>,
    pub reduces: Range<usize>,
}
