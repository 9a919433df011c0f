//! The ready queue of a job's running stage. [`super::queueing`] fills it and chooses from it.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use pactfs_host::Instant;
use pactfs_job_api::Stage;
use pactfs_job_api::job::TaskId;
use rustc_hash::FxHashMap;

/// A task's size and its index.
pub(super) type LargestFirst = (Reverse<u64>, u32);

#[derive(Default)]
pub(super) struct TaskQueue {
    pub fresh: BTreeSet<LargestFirst>,
    /// Those of `fresh` that have their input at each [place](crate::fleet::EnrolledWorker::place).
    pub by_place: FxHashMap<Arc<str>, BTreeSet<LargestFirst>>,
    /// By when each is due.
    pub retries: BTreeSet<(Instant, u32)>,
    /// Tasks whose only attempts are on suspect workers. They go last, since those may yet speak.
    pub doubted: BTreeSet<u32>,
    /// Those of `retries` that may run only on workers that they have lost, with how long all of those have been away.
    pub confined: BTreeMap<u32, Duration>,
    pub filled: Option<Instant>,
}

/// Something that a job could start.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Next {
    /// Any task that has not run. They all need the same, so which it is can depend on the worker.
    Fresh(Stage),
    Again(TaskId),
}

impl Next {
    pub fn stage(self) -> Stage {
        match self {
            Self::Fresh(stage) | Self::Again(TaskId { stage, .. }) => stage,
        }
    }
}
