//! When a slow attempt gets a duplicate.
//!
//! Elapsed time alone cannot tell a stuck task from a long one before its peers have finished, and says little soon
//! after. So workers also report whether an attempt's processes are *asleep*. A sleeper's duplicate costs no more CPU than
//! the task should be using, so it starts early. A busy attempt's duplicate doubles the cost, so it needs the evidence
//! of finished peers, and a slot that nobody wants.

use std::time::Duration;

const ASLEEP_AMONG_PEERS_MIN: Duration = Duration::from_millis(200);
/// A stage's last tasks hold up its job, and leave slots that nobody wants.
const ASLEEP_WITH_SLOTS_TO_SPARE_MIN: Duration = Duration::from_millis(100);
const ASLEEP_ALONE_MIN: Duration = Duration::from_millis(600);
const BUSY_MIN: Duration = Duration::from_millis(1500);

/// `typical` is the mean time of the stage's committed attempts, if there are any.
pub(super) fn is_overdue(
    elapsed: Duration,
    asleep_for: Option<Duration>,
    typical: Option<Duration>,
    slots_to_spare: bool,
) -> bool {
    match (asleep_for, typical) {
        (Some(_), Some(typical)) if slots_to_spare => elapsed > (typical * 2).max(ASLEEP_WITH_SLOTS_TO_SPARE_MIN),
        (Some(_), Some(typical)) => elapsed > (typical * 2).max(ASLEEP_AMONG_PEERS_MIN),
        // An hour's work is not duplicated for a minute's wait.
        (Some(asleep_for), None) => asleep_for > (elapsed / 2).max(ASLEEP_ALONE_MIN),
        (None, Some(typical)) => slots_to_spare && elapsed > (typical * 3).max(BUSY_MIN),
        (None, None) => false,
    }
}

/// The most attempts at one task at once. Until a peer has finished, a duplicate that is slow too proves nothing.
pub(super) fn attempts_max(typical: Option<Duration>) -> usize {
    if typical.is_some() { 3 } else { 2 }
}

/// The most duplicates that a job with this many live attempts may have among them. Useful duplicates end soon and make
/// room for more; if all of a job's tasks just wait for something, few are run twice.
pub(super) fn duplicates_max(live_attempts: u32) -> u32 {
    (live_attempts / 10).max(3)
}
