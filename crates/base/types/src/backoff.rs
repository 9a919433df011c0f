//! Truncated exponential back-off: a delay that doubles with each failure, up to a limit.

use std::time::Duration;

/// A schedule of delays. From 10 ms to at most 50 ms, they are 10, 20, 40, 50, 50 and so on.
#[derive(Clone, Copy, Debug)]
pub struct Backoff {
    pub first: Duration,
    pub max: Duration,
}

impl Backoff {
    /// The first delay, doubled so many times.
    pub fn delay(self, doublings: u32) -> Duration {
        self.first.saturating_mul(2u32.saturating_pow(doublings)).min(self.max)
    }

    /// The delay that follows `previous`, which is zero if there has been none.
    pub fn after(self, previous: Duration) -> Duration {
        previous.saturating_mul(2).clamp(self.first, self.max)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn delays_double_up_to_the_limit() {
        let backoff = Backoff { first: Duration::from_millis(10), max: Duration::from_millis(50) };
        assert_eq!([0, 1, 2, 3, u32::MAX].map(|doublings| backoff.delay(doublings).as_millis()), [10, 20, 40, 50, 50]);
        let after = |ms| backoff.after(Duration::from_millis(ms)).as_millis();
        assert_eq!([0, 10, 20, 40, 50].map(after), [10, 20, 40, 50, 50]);
    }
}
