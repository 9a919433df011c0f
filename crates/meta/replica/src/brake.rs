//! Slows applying to the pace of the store's flush, before the store's memory is full.
//!
//! Stopping only at the limit would stop for as long as the flush in progress takes, which on a large store is seconds.
//! Instead each batch earns a pause once a quarter of the limit is used, and a longer one the fuller the store is. Under a
//! steady overload that settles at about two fifths. The rest is for a flush that is far slower than expected, as the first
//! after a start may be, and for the batches that a new coordinator applies with no pause.

use std::time::Duration;

use pactfs_host::Instant;

/// At the limit, applying is this many times slower than flushing.
const SLOWDOWN_MAX: f64 = 12.0;
/// One flush that met a stalled disk must not stall commits afterwards.
const PAUSE_MAX: Duration = Duration::from_millis(200);
/// A flush that is this many times slower than the last has more than a slow disk behind it.
const HUNG_SLOWDOWN: f64 = 4.0;

/// How hard the brake acts: from 0, up to a quarter of the limit, to 1 at the limit.
pub fn pressure(unflushed_bytes: u64, limit: u64) -> f64 {
    ((4.0 * unflushed_bytes as f64 / limit as f64 - 1.0) / 3.0).clamp(0.0, 1.0)
}

#[derive(Default)]
pub struct WriteThrottle {
    /// Of the last flush.
    flush_seconds_per_byte: f64,
    /// The size of the flush in progress, and when it began.
    flushing: Option<(u64, Instant)>,
}

impl WriteThrottle {
    pub fn begin_flush(&mut self, bytes: u64, now: Instant) {
        self.flushing = Some((bytes, now));
    }

    pub fn end_flush(&mut self, has_succeeded: bool, now: Instant) {
        if has_succeeded && self.flushing.is_some() {
            self.flush_seconds_per_byte = self.seconds_per_byte_so_far(now);
        }
        self.flushing = None;
    }

    fn seconds_per_byte_so_far(&self, now: Instant) -> f64 {
        self.flushing.map_or(0.0, |(bytes, began)| (now - began).as_secs_f64() / bytes.max(1) as f64)
    }

    /// Whether the flush in progress has outlasted `patience`, and is far slower than the last.
    pub fn has_hung(&self, patience: Duration, now: Instant) -> bool {
        self.flushing.is_some_and(|(_, began)| now - began > patience)
            && self.seconds_per_byte_so_far(now) > HUNG_SLOWDOWN * self.flush_seconds_per_byte
    }

    /// The pause for adding `bytes` to a store that then holds `unflushed_bytes` of its `limit`.
    pub fn pause(&self, bytes: u64, unflushed_bytes: u64, limit: u64, now: Instant) -> Duration {
        let pressure = pressure(unflushed_bytes, limit);
        let seconds_per_byte = self.flush_seconds_per_byte.max(self.seconds_per_byte_so_far(now));
        Duration::from_secs_f64(bytes as f64 * seconds_per_byte * pressure * SLOWDOWN_MAX).min(PAUSE_MAX)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LIMIT: u64 = 1 << 30;
    const BATCH_BYTES: u64 = 1 << 20;

    /// Batches come without end during one flush. Returns the bytes that they add.
    fn overload(brake: &mut WriteThrottle, now: &mut Instant, flushing: u64, bytes_per_second: f64) -> u64 {
        let (end, mut added) = (*now + Duration::from_secs_f64(flushing as f64 / bytes_per_second), 0);
        brake.begin_flush(flushing, *now);
        while *now < end {
            added += BATCH_BYTES;
            *now = *now + Duration::from_millis(1) + brake.pause(BATCH_BYTES, flushing + added, LIMIT, *now);
        }
        brake.end_flush(true, end);
        added
    }

    /// The flush takes all that there is, each time slower or faster than the last.
    #[test]
    fn an_endless_overload_never_uses_half_of_the_limit() {
        let (mut brake, mut now, mut flushing) = (WriteThrottle::default(), Instant(Duration::from_secs(1)), 64 << 20);
        brake.begin_flush(flushing, Instant(Duration::ZERO));
        brake.end_flush(true, now);
        for bytes_per_second in [50e6, 70e6, 40e6, 60e6].repeat(10) {
            let added = overload(&mut brake, &mut now, flushing, bytes_per_second);
            assert!(flushing + added <= LIMIT / 2);
            flushing = added;
        }
    }

    /// As after a start, when the store is not cached and has a replayed log to flush.
    #[test]
    fn a_slow_first_flush_never_reaches_the_limit() {
        let (mut brake, mut now, mut flushing) = (WriteThrottle::default(), Instant(Duration::ZERO), 400 << 20);
        for bytes_per_second in [10e6, 15e6, 30e6, 60e6] {
            let added = overload(&mut brake, &mut now, flushing, bytes_per_second);
            assert!(flushing + added <= LIMIT, "{} and {} MiB", flushing >> 20, added >> 20);
            flushing = added;
        }
    }

    #[test]
    fn a_flush_has_hung_only_if_it_is_both_long_and_unusually_slow() {
        let at = |seconds| Instant(Duration::from_secs(seconds));
        for (usual, sound, hung) in [(1, 59, 61), (100, 399, 401)] {
            let mut brake = WriteThrottle::default();
            brake.begin_flush(LIMIT / 4, at(0));
            brake.end_flush(true, at(usual));
            brake.begin_flush(LIMIT / 4, at(usual));
            let verdicts = [sound, hung].map(|lasted| brake.has_hung(Duration::from_secs(60), at(usual + lasted)));
            assert_eq!(verdicts, [false, true]);
        }
    }

    #[test]
    fn a_store_that_keeps_up_is_never_slowed() {
        let (mut brake, now) = (WriteThrottle::default(), Instant(Duration::from_secs(60)));
        brake.begin_flush(1, Instant(Duration::ZERO));
        assert_eq!(brake.pause(BATCH_BYTES, LIMIT / 4, LIMIT, now), Duration::ZERO);
        brake.end_flush(true, now);
        assert_eq!(brake.pause(BATCH_BYTES, LIMIT / 4, LIMIT, now), Duration::ZERO);
    }
}
