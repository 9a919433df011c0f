//! The results that wait for their batches to be decided.
//!
//! The thread that applies a batch releases them. Going through the sequencer would cost a lone commit another change of
//! threads, and under load would take time from the one thread that all commits must pass.

use std::collections::VecDeque;

use pactfs_types::Position;
use parking_lot::Mutex;

/// Hands a change's result to whoever submitted it. Dropping it instead tells them that we were deposed.
pub(super) type Release = Box<dyn FnOnce() + Send>;

#[derive(Default)]
pub(super) struct HeldResults(Mutex<VecDeque<(Position, Vec<Release>)>>);

impl HeldResults {
    pub fn hold(&self, until: Position, releases: Vec<Release>) {
        self.0.lock().push_back((until, releases));
    }

    pub fn release_through(&self, decided: Position) {
        let mut held = self.0.lock();
        let batches = held.partition_point(|(position, _)| *position <= decided);
        let due = Vec::from_iter(held.drain(..batches));
        drop(held);
        due.into_iter().flat_map(|(_, releases)| releases).for_each(|release| release());
    }
}
