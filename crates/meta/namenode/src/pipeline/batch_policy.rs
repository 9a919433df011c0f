//! The batch policy of group commit: how large the open batch must be before it is sent to the members.
//!
//! A batch needs one of a fixed number of *permits* to be in flight. Members vote at once for all batches that shared
//! an fsync, so permits come free in bursts, and the throughput depends on how they are then used.
//!
//! Batches should be small, because callers that are answered together send their next requests together, and then
//! sequencing, writing and applying never overlap. But when a queue has formed, small batches would use up the permits
//! and leave most of it waiting. So each batch takes an equal share of the queue: with 16 free permits, 100 waiting
//! changes leave in batches of 32, which is the least, and 2,048 in batches of 128.
//!
//! A few large batches use up all the permits. A member whose store is too far behind stops voting, and is then taken for
//! sick. So we never run further ahead of our own store than a member may be behind, and commits wait here instead.

use crate::Config;

/// How much an open batch must hold to leave, as things stand.
#[derive(Clone, Copy)]
pub(crate) struct BatchPolicy {
    changes: usize,
    bytes: usize,
    /// Whether it leaves with less, if no more is queued.
    pub is_eager: bool,
}

impl BatchPolicy {
    /// `waiting` counts the changes of the open batch and those that are queued behind it.
    pub fn plan(config: &Config, waiting: usize, in_flight: usize, in_flight_bytes: usize) -> Self {
        let permits = config.batches_in_flight_max.saturating_sub(in_flight);
        if permits == 0 || in_flight_bytes > config.replica.unapplied_bytes_max {
            return Self { changes: usize::MAX, bytes: usize::MAX, is_eager: false };
        }
        Self {
            changes: waiting.div_ceil(permits).max(config.batch_changes),
            bytes: config.batch_bytes,
            is_eager: in_flight < config.batches_in_flight_eager,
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

    /// The batches that leave when all permits come free at once, each as its number of changes.
    fn one_round(mut waiting: usize, change_bytes: usize) -> Vec<usize> {
        let config = Config::new(Default::default(), Key([0; 32]), Default::default());
        let mut batches = Vec::new();
        loop {
            let policy =
                BatchPolicy::plan(&config, waiting, batches.len(), batches.iter().sum::<usize>() * change_bytes);
            let Some(changes) = (1..=waiting).find(|&changes| policy.is_due(changes, changes * change_bytes)) else {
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
    fn a_batch_that_few_changes_have_filled_takes_any_free_permit() {
        assert_eq!(one_round(2048, 256 << 10), [4; 16]);
    }

    #[test]
    fn large_batches_use_up_the_permits_sooner() {
        assert_eq!(one_round(300, 5 << 20), [1; 4]);
        assert_eq!(one_round(300, 24 << 20), [1]);
    }
}
