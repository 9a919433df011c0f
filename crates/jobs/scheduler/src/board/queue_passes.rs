//! What is on its way into each queue.

use std::sync::Arc;

use rustc_hash::FxHashMap;

/// Keep it until the work that it was given for is on the board, or has been refused.
#[derive(Clone, Default)]
pub(crate) struct QueuePass(pub(super) Arc<()>);

#[derive(Default)]
pub(crate) struct QueueDoor {
    /// By queue: the pass of which the others are clones.
    pub(super) passes: FxHashMap<String, QueuePass>,
    /// The queue whose removal is being recorded.
    pub closed: Option<String>,
}
