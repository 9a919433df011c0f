//! Per-job exclusion of workers, with back-off: a job avoids the workers on which its attempts keep failing.
//!
//! A worker may be wrong for one job alone, as when it lacks a program. It fails that job's tasks at once, so it always
//! has room, and would draw them all. A job may also be wrong for every worker, and that must cost other jobs nothing.
//! So a job's failures *rest* a worker, which is to give it no tasks for a while, for that job only.

use pactfs_host::Instant;
use pactfs_types::NodeName;
use rustc_hash::FxHashMap;

use crate::fleet::health::Rest;

/// So many failures in a row are more than bad luck.
const STRIKES_TO_REST: u32 = 3;

/// It has entries only for workers on which something went wrong.
#[derive(Default)]
pub(crate) struct Exclusions(FxHashMap<NodeName, Exclusion>);

#[derive(Default)]
struct Exclusion {
    /// Attempts that failed or met trouble there, since one last committed.
    strikes: u32,
    rest: Rest,
}

impl Exclusions {
    /// `workers` is how many there are. If tasks fail on all of them, the job is at fault, and resting would only delay its end.
    pub fn note_failure(&mut self, worker: NodeName, workers: usize, now: Instant) {
        self.0.entry(worker).or_default().strikes += 1;
        let fails_everywhere = || self.0.values().filter(|standing| standing.strikes > 0).count() >= workers;
        if self.0[&worker].strikes >= STRIKES_TO_REST && !fails_everywhere() {
            self.0.entry(worker).or_default().rest.begin(now);
        }
    }

    pub fn note_trouble(&mut self, worker: NodeName, now: Instant) {
        let standing = self.0.entry(worker).or_default();
        standing.strikes += 1;
        standing.rest.begin(now);
    }

    pub fn note_commit(&mut self, worker: NodeName) {
        if let Some(standing) = self.0.get_mut(&worker) {
            standing.strikes = 0;
            standing.rest.note_commit();
        }
    }

    pub fn has_strikes(&self, worker: NodeName) -> bool {
        self.0.get(&worker).is_some_and(|standing| standing.strikes > 0)
    }

    pub fn is_resting(&self, worker: NodeName, now: Instant) -> bool {
        self.0.get(&worker).is_some_and(|standing| !standing.rest.is_over(now))
    }
}
