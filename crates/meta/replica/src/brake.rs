//! Slows applying to the pace of the store's flush, before the store's memory is full.
//!
//! Stopping only at the limit would stop for as long as the flush in progress takes, which on a large store is seconds.
//! Instead each batch earns a pause once half of the limit is used, and a longer one the fuller the store is. Under a
//! steady overload that settles at about four fifths.

use std::time::Duration;

/// At the limit, applying is this many times slower than flushing.
const SLOWDOWN_MAX: f64 = 4.0;
/// One flush that met a stalled disk must not stall commits afterwards.
const PAUSE_MAX: Duration = Duration::from_millis(200);

#[derive(Default)]
pub struct WriteThrottle {
    flush_seconds_per_byte: f64,
}

impl WriteThrottle {
    pub fn note_flush(&mut self, bytes: u64, took: Duration) {
        self.flush_seconds_per_byte = took.as_secs_f64() / bytes.max(1) as f64;
    }

    /// The pause for adding `bytes` to a store that then holds `unflushed_bytes` of its `limit`.
    pub fn pause(&self, bytes: u64, unflushed_bytes: u64, limit: u64) -> Duration {
        let pressure = (2.0 * unflushed_bytes as f64 / limit as f64 - 1.0).clamp(0.0, 1.0);
        Duration::from_secs_f64(bytes as f64 * self.flush_seconds_per_byte * pressure * SLOWDOWN_MAX).min(PAUSE_MAX)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LIMIT: u64 = 512 << 20;
    const BATCH_BYTES: u64 = 1 << 20;

    /// Batches come without end, and the flush takes all that there is, each time slower or faster than the last.
    #[test]
    fn an_endless_overload_never_reaches_the_limit() {
        let (mut brake, mut flushing) = (WriteThrottle::default(), 64 << 20);
        brake.note_flush(flushing, Duration::from_secs(1));
        for bytes_per_second in [50e6, 70e6, 40e6, 60e6].repeat(10) {
            let (took, mut spent, mut added) =
                (Duration::from_secs_f64(flushing as f64 / bytes_per_second), Duration::ZERO, 0);
            while spent < took {
                added += BATCH_BYTES;
                assert!(flushing + added <= LIMIT);
                spent += Duration::from_millis(1) + brake.pause(BATCH_BYTES, flushing + added, LIMIT);
            }
            brake.note_flush(flushing, took);
            flushing = added;
        }
    }

    #[test]
    fn a_store_that_keeps_up_is_never_slowed() {
        let mut brake = WriteThrottle::default();
        brake.note_flush(1, Duration::from_secs(60));
        assert_eq!(brake.pause(BATCH_BYTES, LIMIT / 2, LIMIT), Duration::ZERO);
    }
}
