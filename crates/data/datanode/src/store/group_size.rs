//! Adaptive batch sizing for group commit: how much a lane gives the disk at once.
//!
//! A disk serves its queue in order, so every other fsync on it, a namenode's included, waits for the groups that are
//! being written. A group must be large enough to be worth an fsync, and no larger. A slow or shared disk is kept just
//! as busy by small groups, while the rest waits in our own queues, where it holds nobody up. So the size of a group is
//! chosen by how long it will take.

use std::time::Duration;

use pactfs_types::datanode::PART_BYTES;

const GROUP_BYTES_MIN: u64 = PART_BYTES as u64 / 2;
/// The first of a group waits for the last, however fast the disk.
const GROUP_BYTES_MAX: u64 = 8 << 20;
const GROUP_TIME: Duration = Duration::from_millis(20);
/// Where any fsync is slow, as on a spinning disk, a group may take this many times the quickest.
const QUICKEST_GROUPS: u32 = 4;

pub struct GroupSizer {
    group_bytes: u64,
    quickest: Duration,
}

impl Default for GroupSizer {
    fn default() -> Self {
        Self { group_bytes: GROUP_BYTES_MIN, quickest: Duration::MAX }
    }
}

impl GroupSizer {
    /// A group ends with the part that takes it to this size.
    pub fn group_bytes(&self) -> u64 {
        self.group_bytes
    }

    /// Learns from a group that has been synced.
    pub fn note(&mut self, bytes: u64, took: Duration) {
        self.quickest = self.quickest.min(took);
        let allowed = GROUP_TIME.max(self.quickest * QUICKEST_GROUPS);
        let fitting = (bytes as f64 * allowed.div_duration_f64(took)) as u64;
        // Others may be about to fill the disk's queue too, so one quick group earns only a doubling.
        self.group_bytes = fitting.min(2 * bytes).clamp(GROUP_BYTES_MIN, GROUP_BYTES_MAX);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Where the size settles on a disk with this cost for each fsync, and this rate for the lane.
    fn settle(sizer: &mut GroupSizer, fsync_ms: u64, mb_per_second: u64) -> u64 {
        for _ in 0..10 {
            let bytes = sizer.group_bytes();
            sizer.note(bytes, Duration::from_millis(fsync_ms) + Duration::from_micros(bytes / mb_per_second));
        }
        sizer.group_bytes()
    }

    #[test]
    fn groups_shrink_while_the_disk_is_crowded_and_grow_again() {
        let mut sizer = GroupSizer::default();
        assert_eq!(settle(&mut sizer, 1, 1000), GROUP_BYTES_MAX);
        assert_eq!(settle(&mut sizer, 1, 20), GROUP_BYTES_MIN);
        assert_eq!(settle(&mut sizer, 1, 1000), GROUP_BYTES_MAX);
    }

    #[test]
    fn a_spinning_disk_gets_groups_that_are_worth_their_seeks() {
        assert!(settle(&mut GroupSizer::default(), 25, 75) > GROUP_BYTES_MAX / 2);
    }
}
