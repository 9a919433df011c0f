//! A retry budget: one token bucket for all that a client sends beyond its first tries.
//!
//! Resends, hedged calls and new connections are each a cure for one slow or lost peer. When every peer is slow they
//! only add to the load, and can keep up an overload whose cause has passed. So they share a budget that answers
//! refill. A client that gets no answers has just a trickle, however many calls it has waiting.

use std::sync::Arc;

use pactfs_host::{Host, Instant};
use parking_lot::Mutex;

use crate::backoff;

/// Enough for all that a busy client has in flight to one peer when that fails.
const TOKENS_MAX: f64 = 256.0;
const TOKENS_PER_SECOND: f64 = 20.0;
const TOKENS_PER_ANSWER: f64 = 0.1;
/// More than it cost, so that those who waited out an outage all follow within a few round trips.
const TOKENS_PER_ANSWERED_RESEND: f64 = 2.0;

#[derive(Clone)]
pub struct RetryBudget {
    host: Host,
    bucket: Arc<Mutex<Bucket>>,
}

struct Bucket {
    tokens: f64,
    filled_at: Instant,
}

impl Bucket {
    fn add(&mut self, tokens: f64) {
        self.tokens = (self.tokens + tokens).min(TOKENS_MAX);
    }

    fn take_above(&mut self, kept: f64, now: Instant) -> bool {
        let idle = now - std::mem::replace(&mut self.filled_at, now);
        self.add(idle.as_secs_f64() * TOKENS_PER_SECOND);
        let has_one = self.tokens >= kept + 1.0;
        self.tokens -= f64::from(u8::from(has_one));
        has_one
    }
}

impl RetryBudget {
    pub fn new(host: &Host) -> Self {
        Self { host: host.clone(), bucket: Arc::new(Mutex::new(Bucket { tokens: TOKENS_MAX, filled_at: host.now() })) }
    }

    /// Takes a token for something that no caller waits for. That leaves half of the budget alone.
    pub fn try_spend_spare(&self) -> bool {
        self.bucket.lock().take_above(TOKENS_MAX / 2.0, self.host.now())
    }

    /// Waits for a token, and takes it.
    pub async fn spend(&self) {
        let mut failed = 4;
        while !self.bucket.lock().take_above(0.0, self.host.now()) {
            self.host.sleep(backoff::pause(&self.host, failed)).await;
            failed += 1;
        }
    }

    pub fn note_answer(&self) {
        self.bucket.lock().add(TOKENS_PER_ANSWER);
    }

    pub fn note_answered_resend(&self) {
        self.bucket.lock().add(TOKENS_PER_ANSWERED_RESEND);
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn a_client_that_gets_no_answers_has_only_a_trickle() {
        let mut bucket = Bucket { tokens: TOKENS_MAX, filled_at: Instant::default() };
        let mut taken =
            |kept, second| (0..1000).filter(|_| bucket.take_above(kept, Instant(Duration::from_secs(second)))).count();
        assert_eq!(
            [taken(128.0, 0), taken(0.0, 0), taken(128.0, 1), taken(0.0, 2), taken(0.0, 999)],
            [128, 128, 0, 40, 256]
        );
    }
}
