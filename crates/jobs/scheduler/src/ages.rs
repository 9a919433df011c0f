//! Ages by a monotonic clock, for the data that jobs keep for a time: replaced outputs, and failed jobs' work.
//!
//! Their dates are by some scheduler's wall clock, which may jump or be wrong. So such a thing goes only if schedulers have also
//! known it for its whole time. That count never runs fast. From format 7 it is saved at each pruning, for the next scheduler to go on with.

use std::collections::BTreeMap;
use std::time::Duration;

use pactfs_host::Instant;
use pactfs_types::used_rows::digest;
use serde::Serialize;

/// So many fit in a note. The youngest are left out, and are counted afresh after a takeover.
const SAVED_MAX: usize = 8192;

/// The digest of each thing, with its age in milliseconds.
type SavedAges = Vec<(u64, u64)>;

#[derive(Default)]
pub(crate) struct Ages {
    by_digest: BTreeMap<u64, Age>,
    /// Nothing until it has been read.
    pub saved: Option<SavedAges>,
}

struct Age {
    age: Duration,
    seen: Instant,
}

impl Ages {
    /// For how long `thing` has been known. The count begins at the first call.
    pub fn see(&mut self, thing: &impl Serialize, now: Instant) -> Duration {
        let known = self.by_digest.entry(digest(thing)).or_insert(Age { age: Duration::ZERO, seen: now });
        *known = Age { age: known.age + (now - known.seen), seen: now };
        known.age
    }

    /// Call it after a search of all things that began then.
    pub fn forget_unseen(&mut self, since: Instant) {
        self.by_digest.retain(|_, known| known.seen >= since);
    }

    pub fn load(&mut self, saved: SavedAges, now: Instant) {
        let resumed = |&(digest, age_ms): &(u64, u64)| (digest, Age { age: Duration::from_millis(age_ms), seen: now });
        self.by_digest.extend(saved.iter().map(resumed));
        self.saved = Some(saved);
    }

    pub fn to_save(&self, now: Instant) -> SavedAges {
        let age_ms = |known: &Age| (known.age + (now - known.seen)).as_millis() as u64;
        let mut all = Vec::from_iter(self.by_digest.iter().map(|(&digest, known)| (digest, age_ms(known))));
        all.sort_by_key(|&(_, age_ms)| std::cmp::Reverse(age_ms));
        all.truncate(SAVED_MAX);
        all
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_next_scheduler_goes_on_counting_without_the_time_in_between() {
        let (mut first, mut next, hours) = (Ages::default(), Ages::default(), |n: u64| Duration::from_secs(n * 3600));
        let at = |hour| Instant::default() + hours(hour);
        first.see(&"gone", at(0));
        first.see(&"kept", at(1));
        assert_eq!(first.see(&"kept", at(3)), hours(2));
        first.forget_unseen(at(3));
        next.load(first.to_save(at(4)), at(100));
        assert_eq!(["kept", "gone"].map(|thing| next.see(&thing, at(101))), [hours(4), hours(0)]);
    }
}
