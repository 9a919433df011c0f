//! A step on its way from the caller to its transaction, with the bytes of its small writes still beside it.

use bytes::Bytes;
use pactfs_types::op::Step;

/// The most bytes of small writes that one change keeps until it is applied.
pub const HELD_BYTES_MAX: usize = 4 << 20;

/// A step, some of whose writes have their bytes in no block yet.
#[derive(Default)]
pub struct PendingStep {
    pub ops: Step,
    /// The bytes of those writes, each with its index in `ops`, in order.
    pub small_writes: Vec<(usize, Bytes)>,
}

impl From<Step> for PendingStep {
    fn from(ops: Step) -> Self {
        Self { ops, small_writes: Vec::new() }
    }
}
