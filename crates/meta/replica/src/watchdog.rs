//! A watchdog for the store's disk. A store that hangs makes no vote late, so no other namenode can tell.

use std::time::Duration;

use pactfs_commit::Settings;
use pactfs_store::Store;

use crate::Config;
use crate::brake::pressure;

/// A call hangs once it has taken this many times what counts as a stalled write of the log.
const HUNG_STALLS: u32 = 4;

/// It counts in ticks, so that a pause of the whole process accuses no disk.
#[derive(Default)]
pub struct Watchdog {
    read: OldestCall,
    write: OldestCall,
}

/// Its number, and for how long it has been the oldest.
#[derive(Default)]
struct OldestCall(Option<(u64, Duration)>);

impl OldestCall {
    fn age(&mut self, oldest: Option<u64>, tick: Duration) -> Duration {
        let age = |call| self.0.filter(|(was, _)| *was == call).map_or(tick, |(_, age)| age + tick);
        self.0 = oldest.map(|call| (call, age(call)));
        self.0.map_or(Duration::ZERO, |(_, age)| age)
    }
}

impl Watchdog {
    /// What hangs, if anything does that clients would wait for.
    pub fn tick(&mut self, store: &Store, config: &Config) -> Option<&'static str> {
        let Settings { tick, stall, .. } = config.settings;
        let (read, write) = (self.read.age(store.oldest_read(), tick), self.write.age(store.oldest_write(), tick));
        let hung = stall.saturating_mul(HUNG_STALLS);
        // A flush holds nobody up until the brake acts, and stops everybody at the limit.
        let patience = match pressure(store.unflushed_bytes(), config.unflushed_bytes_max) {
            0.0 => Duration::MAX,
            1.0 => stall,
            _ => hung,
        };
        (read > hung).then_some("read").or((write > patience).then_some("flush"))
    }
}
