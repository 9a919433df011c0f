//! Full jitter on top of an exponential [`Backoff`], so that callers who failed together do not come back together.

use std::time::Duration;

use pactfs_host::Host;
use pactfs_types::Backoff;

const LIMITS: Backoff = Backoff { first: Duration::from_millis(1), max: Duration::from_millis(200) };

/// A pause of random length, whose limit doubles from a millisecond with each try that has `failed`.
pub fn pause(host: &Host, failed: u32) -> Duration {
    Duration::from_micros(host.random() % LIMITS.delay(failed).as_micros() as u64)
}
