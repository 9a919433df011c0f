//! The client against servers that misbehave as a test tells them to, in ways that real ones cannot be made to on
//! demand.

mod joining;
mod long_reads;
mod reading;
mod resuming;
mod retrying;
mod side_reading;
mod stage;
mod writing;

use bytes::Bytes;
use pactfs_types::FsPath;

fn path(text: &str) -> FsPath {
    text.parse().unwrap()
}

/// Bytes that compress to about half.
fn text(bytes: usize) -> Bytes {
    noise(bytes).iter().map(|byte| b'a' + byte % 16).collect()
}

/// Bytes with no short period, so that any which are misplaced show.
fn noise(bytes: usize) -> Bytes {
    (0..bytes as u64).map(|at| (at.wrapping_mul(at).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 56) as u8).collect()
}
