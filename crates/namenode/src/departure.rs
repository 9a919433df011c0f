//! When the open batch leaves for the members.
//!
//! Only so many batches may be in flight, and members vote for all that shared an fsync at once. So places come free in
//! bursts, and what one round carries is set by how those places are filled. Batches should be small: callers that
//! travel together come back together, and then sequencing, writing and applying never overlap. But when a queue has
//! formed, small ones would take all the places and leave most of it behind. So each takes its share of the queue.

use crate::Config;

/// How much an open batch must hold to leave, as things stand.
#[derive(Clone, Copy)]
pub(crate) struct Departure {
    changes: usize,
    bytes: usize,
}

impl Departure {
    /// `waiting` counts the changes of the open batch and those that are queued behind it.
    pub fn plan(config: &Config, waiting: usize, in_flight: usize) -> Self {
        match config.batches_in_flight_max.saturating_sub(in_flight) {
            0 => Self { changes: usize::MAX, bytes: usize::MAX },
            places => Self { changes: waiting.div_ceil(places).max(config.batch_changes), bytes: config.batch_bytes },
        }
    }

    pub fn is_due(self, changes: usize, bytes: usize) -> bool {
        changes >= self.changes || bytes >= self.bytes
    }
}

#[cfg(test)]
mod tests {
    use pactfs_types::ticket::Key;

    use super::*;

    /// The batches that leave when all places come free at once, each as its number of changes.
    fn one_round(mut waiting: usize, change_bytes: usize) -> Vec<usize> {
        let config = Config::new(Default::default(), Key([0; 32]), Default::default());
        let mut batches = Vec::new();
        loop {
            let departure = Departure::plan(&config, waiting, batches.len());
            let Some(changes) = (1..=waiting).find(|&changes| departure.is_due(changes, changes * change_bytes)) else {
                return batches;
            };
            batches.push(changes);
            waiting -= changes;
        }
    }

    #[test]
    fn a_short_queue_leaves_in_small_batches() {
        assert_eq!(one_round(100, 500), [32; 3]);
    }

    #[test]
    fn a_long_queue_leaves_whole() {
        assert_eq!(one_round(2048, 500), [128; 16]);
    }

    #[test]
    fn a_batch_that_few_changes_have_filled_takes_any_free_place() {
        assert_eq!(one_round(2048, 256 << 10), [4; 16]);
    }
}
