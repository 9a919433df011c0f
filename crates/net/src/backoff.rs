//! Exponential back-off with full jitter, so that callers who failed together do not come back together.

use std::time::Duration;

use pactfs_host::Host;

const PAUSE_MAX: Duration = Duration::from_millis(200);

/// A pause of random length, whose limit doubles from a millisecond with each try that has `failed`.
pub fn pause(host: &Host, failed: u32) -> Duration {
    let limit = Duration::from_millis(1 << failed.min(16)).min(PAUSE_MAX);
    Duration::from_micros(host.random() % limit.as_micros() as u64)
}
