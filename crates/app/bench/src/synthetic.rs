//! Seeded synthetic data, and how much of it `--scale` asks for.

use rand::rngs::SmallRng;
use rand::{RngCore, SeedableRng};

/// Bytes that no codec can shrink.
pub fn noise(seed: u64, bytes: usize) -> Vec<u8> {
    let mut noise = vec![0; bytes];
    SmallRng::seed_from_u64(seed).fill_bytes(&mut noise);
    noise
}

pub fn scaled(count: usize, scale: f64) -> usize {
    (count as f64 * scale).round().max(1.0) as usize
}
