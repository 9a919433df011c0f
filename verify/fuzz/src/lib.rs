//! Structure-aware fuzzing: hostile input for tests.
//!
//! Random bytes rarely get past a decoder's first field. So [`Fuzzer::invent`] builds a well-formed value of any type
//! that can be deserialized, full of extreme numbers and awkward names, and [`Fuzzer::damage`] spoils good bytes a little.
//! A new message or field is fuzzed without anyone writing a generator for it.
//!
//! `PACTFS_FUZZ=N` makes every test run N times as long, and `PACTFS_FUZZ_SEED` picks other inputs.

#![forbid(unsafe_code)]

mod invent;

use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use serde::de::DeserializeOwned;

pub struct Fuzzer {
    pub rng: SmallRng,
}

/// The rounds of a test that ordinarily has `usual`.
pub fn rounds(usual: u64) -> std::ops::Range<u64> {
    0..usual * setting("PACTFS_FUZZ").unwrap_or(1)
}

fn setting(name: &str) -> Option<u64> {
    Some(std::env::var(name).ok()?.parse().unwrap_or_else(|_| panic!("{name} must be a number")))
}

impl Default for Fuzzer {
    fn default() -> Self {
        Self { rng: SmallRng::seed_from_u64(setting("PACTFS_FUZZ_SEED").unwrap_or(0)) }
    }
}

impl Fuzzer {
    pub fn invent<T: DeserializeOwned>(&mut self) -> T {
        // A type may refuse what it is offered, as a path refuses `..`.
        (0..100_000).find_map(|_| T::deserialize(&mut *self).ok()).expect("some value is acceptable")
    }

    pub fn one_in(&mut self, times: u32) -> bool {
        self.rng.random_ratio(1, times)
    }

    pub fn pick<T: Clone>(&mut self, choices: &[T]) -> T {
        choices.choose(&mut self.rng).expect("there is a choice").clone()
    }

    /// A number of at most `bits` bits: small, or next to a power of two, or anything.
    pub fn number(&mut self, bits: u32) -> u64 {
        let number = match self.rng.random_range(0..8) {
            0..4 => self.rng.random_range(0..4),
            4 => u64::MAX >> self.rng.random_range(0..2),
            5 => (1u64 << self.rng.random_range(0..bits)).wrapping_add_signed(self.rng.random_range(-2..2)),
            6 => (1u64 << (bits - 1)).wrapping_add_signed(self.rng.random_range(-3..2)),
            _ => self.rng.random(),
        };
        number & (u64::MAX >> (64 - bits))
    }

    /// Flips, overwrites, repeats or cuts a few stretches.
    pub fn damage(&mut self, bytes: &[u8]) -> Vec<u8> {
        let mut bytes = bytes.to_vec();
        for _ in 0..self.rng.random_range(1..4) {
            let start = self.rng.random_range(0..=bytes.len());
            let stretch = start..bytes.len().min(start + self.pick(&[1, 2, 4, 9, 4096]));
            match self.rng.random_range(0..7) {
                0 => bytes[stretch].iter_mut().take(1).for_each(|byte| *byte ^= 1 << self.rng.random_range(0..8)),
                1 => bytes[stretch].fill(self.pick(&[0, b'\n', b'9', 0x7f, 0xff])),
                2 | 3 => self.rng.fill(&mut bytes[stretch]),
                4 => drop(bytes.splice(start..start, bytes[stretch].to_vec())),
                5 => drop(bytes.drain(stretch)),
                _ => bytes.truncate(start),
            }
        }
        bytes
    }
}
