//! A run's seeded random number generator, and its only source of chance. It is SplitMix64, written out here so that
//! upgrading a library cannot change what a seed does.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

/// Clones draw from the same sequence.
#[derive(Clone)]
pub struct Dice(Arc<AtomicU64>);

impl Dice {
    pub fn new(seed: u64) -> Self {
        Self(Arc::new(mix(seed).into()))
    }

    pub fn roll(&self) -> u64 {
        let state = self.0.load(Relaxed).wrapping_add(0x9e37_79b9_7f4a_7c15);
        self.0.store(state, Relaxed);
        mix(state)
    }

    pub fn below(&self, limit: usize) -> usize {
        ((u128::from(self.roll()) * limit as u128) >> 64) as usize
    }

    pub fn within(&self, range: RangeInclusive<u64>) -> u64 {
        range.start() + self.below((range.end() - range.start() + 1) as usize) as u64
    }

    pub fn percent(&self, chance: usize) -> bool {
        chance > 0 && self.below(100) < chance
    }

    pub fn pick<T: Clone>(&self, choices: &[T]) -> T {
        choices[self.below(choices.len())].clone()
    }

    /// Every order of magnitude in the range is about as likely.
    pub fn spread(&self, range: RangeInclusive<u64>) -> u64 {
        let (low, high) = range.into_inner();
        let magnitude = self.within(low.ilog2().into()..=high.ilog2().into());
        self.within(low.max(1 << magnitude)..=high.min((2 << magnitude) - 1))
    }

    /// A time that is [spread](Self::spread) over so many milliseconds.
    pub fn millis(&self, range: RangeInclusive<u64>) -> Duration {
        Duration::from_micros(self.spread(range.start() * 1000..=range.end() * 1000))
    }
}

pub fn mix(mut word: u64) -> u64 {
    word = (word ^ (word >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    word = (word ^ (word >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    word ^ (word >> 31)
}
