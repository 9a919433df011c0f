//! Deduplication: the answers to the latest requests that changed anything, by their nonces.

use std::collections::VecDeque;

use rustc_hash::FxHashMap;

/// Half a day's, at a million scripts a day.
const ANSWERS_MAX: usize = 500_000;

#[derive(Default)]
pub(super) struct Answers {
    /// The oldest first.
    pub in_order: VecDeque<(u64, u64)>,
    by_nonce: FxHashMap<u64, u64>,
}

impl Answers {
    pub fn get(&self, nonce: u64) -> Option<u64> {
        self.by_nonce.get(&nonce).copied()
    }

    /// An action on many scripts is logged in parts, one after another, whose counts add up.
    pub fn add(&mut self, nonce: u64, answer: u64) {
        let answer = answer + self.in_order.pop_back_if(|(last, _)| *last == nonce).map_or(0, |(_, count)| count);
        if self.in_order.len() == ANSWERS_MAX
            && let Some((oldest, _)) = self.in_order.pop_front()
        {
            self.by_nonce.remove(&oldest);
        }
        self.in_order.push_back((nonce, answer));
        self.by_nonce.insert(nonce, answer);
    }
}
