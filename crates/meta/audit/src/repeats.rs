//! A direct-mapped cache of what has been recorded lately, so that a million reads of one file are not a million records.
//! It takes no lock. What it forgets is merely recorded again.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

const SLOTS: usize = 1 << 16;
const PERIOD_MS: u64 = 60_000;

pub(crate) struct RecentRecords {
    /// Without it, a user could find a path whose reads pass for repeats of another's.
    secret: u64,
    hashes: Box<[AtomicU64]>,
}

impl RecentRecords {
    pub fn new(secret: u64) -> Self {
        Self { secret, hashes: (0..SLOTS).map(|_| AtomicU64::new(0)).collect() }
    }

    /// Notes `what`, and says whether it had been noted in this minute already.
    pub fn note(&self, what: impl Hash, now_ms: u64) -> bool {
        let mut hasher = DefaultHasher::new();
        (self.secret, now_ms / PERIOD_MS, what).hash(&mut hasher);
        let hash = hasher.finish();
        let slot = &self.hashes[hash as usize % SLOTS];
        // Looking first leaves the cache line shared between the threads that meet repeats.
        slot.load(Relaxed) == hash || slot.swap(hash, Relaxed) == hash
    }
}
