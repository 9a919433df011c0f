//! Ranges of files, and the limits on how much of them is read in one round.

use bytes::Bytes;
use pactfs_types::FsPath;
use pactfs_types::op::{FILE_BYTES_MAX, Op, ReadVersion, Step};
use serde::{Deserialize, Serialize};

/// A length that reaches the end of any file.
pub const TO_THE_END: u64 = u64::MAX;

/// A range of one file to read.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileRange {
    pub path: FsPath,
    pub offset: u64,
    /// Cut short at the end of the file.
    pub length: u64,
}

/// The most bytes and ranges that are located and fetched together.
pub const ROUND_BYTES_MAX: u64 = 64 << 20;
pub const ROUND_RANGES_MAX: usize = 1024;

/// The start of a range, or all of it.
#[derive(Default)]
pub struct Portion {
    pub parts: Vec<Bytes>,
    pub finished: bool,
    /// `None` if nothing was read.
    pub version: Option<ReadVersion>,
}

pub fn concatenate(mut parts: Vec<Bytes>) -> Bytes {
    if parts.len() == 1 { parts.swap_remove(0) } else { parts.concat().into() }
}

pub fn locate_step(FileRange { path, offset, length }: FileRange) -> Step {
    vec![Op::Locate { path, offset, length }]
}

pub fn cut_to(range: &FileRange, bytes_max: u64) -> FileRange {
    FileRange { length: within_limits(range).min(bytes_max), ..range.clone() }
}

pub fn within_limits(range: &FileRange) -> u64 {
    range.length.min(FILE_BYTES_MAX.saturating_sub(range.offset))
}
