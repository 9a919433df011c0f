//! The recovery grace period: after a takeover, workers get some time to say what they are running before it is given
//! to others.
//!
//! A new scheduler does not know how many to expect. So it waits for as long as they keep coming, and the more slowly
//! they come, the longer it waits for the next.

use std::time::Duration;

use pactfs_host::Instant;

const GRACE_MIN: Duration = Duration::from_millis(500);
const GRACE_MAX: Duration = Duration::from_secs(10);
/// The grace is this many times as long as the workers have so far taken.
const MARGIN: u32 = 3;

#[derive(Default)]
pub(crate) struct Grace {
    first_arrival: Option<Instant>,
    ends: Instant,
}

impl Grace {
    pub fn note_arrival(&mut self, now: Instant) {
        if self.lasts(now) {
            let first = *self.first_arrival.get_or_insert(now);
            self.ends = first + ((now - first) * MARGIN).clamp(GRACE_MIN, GRACE_MAX);
        }
    }

    pub fn lasts(&self, now: Instant) -> bool {
        self.first_arrival.is_none() || now < self.ends
    }
}
