//! Erasure coding's vocabulary: a file's policy, how a block is cut into fragments, and the orders that make them.
//!
//! A block's chunks are dealt into eight *data fragments*, each a run of them exactly as stored. The chunks at the same place in
//! each run are a *row*, and four *parity fragments* have a chunk for each row. Any eight fragments give the block back. With
//! 30 chunks, a run has four:
//!
//! ```text
//!  fragment   0    1   ...   7  │  8   ...  11
//!  row 0      0    4        28  │ 32        44
//!  row 1      1    5        29  │ 33        45      Each number is a chunk's place, which its checksum covers.
//!  row 2      2    6            │ 34        46      So no fragment's bytes can pass for another's.
//!  row 3      3    7            │ 35        47
//! ```
//!
//! Each fragment ends in one more chunk, its *label*, which says what it is.

use std::fmt;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::checksum::{BlockSum, CHUNK_BYTES};
use crate::config::BLOCK_BYTES_MAX;
use crate::{BlockId, NodeName};

pub const DATA_FRAGMENTS: u8 = 8;
pub const PARITY_FRAGMENTS: u8 = 4;
pub const FRAGMENTS: u8 = DATA_FRAGMENTS + PARITY_FRAGMENTS;

/// Something for each fragment of a block, by number.
pub type PerFragment<T> = [T; FRAGMENTS as usize];

/// Since format 4. How a file wants its large blocks kept.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Coding {
    // Coding halves the raw bytes of three copies. It is off by default because it needs fifteen datanodes in six racks, and makes
    // each repair read eight times what it writes. Turn it on for large files that are kept long. See journal/erasure-coding.md.
    /// In whole copies.
    #[default]
    None,
    /// In fragments, once a block has had this policy for so many seconds.
    EightPlusFour { after_s: u32 },
}

impl Coding {
    #[must_use]
    pub fn or(self, other: Self) -> Self {
        if self == Self::None { other } else { self }
    }

    pub fn after_s(self) -> Option<u32> {
        match self {
            Self::None => None,
            Self::EightPlusFour { after_s } => Some(after_s),
        }
    }
}

impl fmt::Display for Coding {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(if *self == Self::None { "none" } else { "8+4" })
    }
}

/// Since format 4. Which fragment of how large a block, from which all of its shape follows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fragment {
    pub number: u8,
    pub block_bytes: u32,
}

impl Fragment {
    /// The data fragment that has the byte at `offset`.
    pub fn holding(offset: u32, block_bytes: u32) -> Self {
        Self { number: (offset / CHUNK_BYTES / rows_of(block_bytes)) as u8, block_bytes }
    }

    /// Check this of any that a peer has sent.
    pub fn is_valid(self) -> bool {
        self.number < FRAGMENTS && (1..=BLOCK_BYTES_MAX).contains(&self.block_bytes)
    }

    /// The place of its first chunk.
    pub fn first_place(self) -> u32 {
        u32::from(self.number) * rows_of(self.block_bytes)
    }

    /// In how many rows it has a chunk. Its label comes next. The last data fragments may have few, or none.
    pub fn rows(self) -> u32 {
        let (rows, chunks) = (rows_of(self.block_bytes), self.block_bytes.div_ceil(CHUNK_BYTES));
        if self.number < DATA_FRAGMENTS { rows.min(chunks.saturating_sub(self.first_place())) } else { rows }
    }

    /// Those of `rows` in which it has a chunk.
    pub fn rows_among(self, rows: &Range<u32>) -> Range<u32> {
        rows.start.min(self.rows())..rows.end.min(self.rows())
    }

    /// Its size if each chunk were full, its label included. A datanode stores it as it would a block of this size.
    pub fn nominal_bytes(self) -> u32 {
        (self.rows() + 1) * CHUNK_BYTES
    }

    /// The bytes of the block that it has. Parity has none.
    pub fn data_range(self) -> Range<u32> {
        let offset = |place: u32| self.block_bytes.min(place * CHUNK_BYTES);
        offset(self.first_place())..offset(self.first_place() + self.rows())
    }
}

pub fn rows_of(block_bytes: u32) -> u32 {
    block_bytes.div_ceil(CHUNK_BYTES * u32::from(DATA_FRAGMENTS))
}

/// A range of a block, cut wherever a data fragment ends.
pub fn cut_at_fragments(range: Range<u32>, block_bytes: u32) -> impl Iterator<Item = (Fragment, Range<u32>)> {
    (0..DATA_FRAGMENTS).filter_map(move |number| {
        let fragment = Fragment { number, block_bytes };
        let Range { start, end } = fragment.data_range();
        Some((fragment, start.max(range.start)..end.min(range.end))).filter(|(_, part)| !part.is_empty())
    })
}

/// Fragment numbers. One that is added twice counts once.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct FragmentSet(u16);

impl FragmentSet {
    pub fn contains(self, number: u8) -> bool {
        self.0 >> number & 1 != 0
    }

    pub fn count(self) -> u8 {
        self.0.count_ones() as u8
    }

    /// In rising order.
    pub fn numbers(self) -> impl Iterator<Item = u8> {
        (0..FRAGMENTS).filter(move |&number| self.contains(number))
    }
}

impl FromIterator<u8> for FragmentSet {
    fn from_iter<I: IntoIterator<Item = u8>>(numbers: I) -> Self {
        Self(numbers.into_iter().fold(0, |set, number| set | 1 << number))
    }
}

/// Since format 4. Where a fragment can be read.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FragmentSource {
    pub number: u8,
    pub datanode: NodeName,
    pub addr: String,
    /// It is corrupt somewhere, or its datanode is down or sick, so it is read only if the others are not enough.
    pub is_doubtful: bool,
}

/// Since format 4. Work on the fragments of one block. It ends in a [`CodingNews`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CodingOrder {
    /// Random, so that no news of another order can pass for this one's.
    pub id: u64,
    pub block: BlockId,
    pub block_bytes: u32,
    pub checksum: BlockSum,
    pub sources: Vec<FragmentSource>,
    pub work: CodingWork,
}

/// Since format 4.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum CodingWork {
    /// Sends each target its fragment. One that a source has is copied. The others are encoded from the whole block, which is
    /// the datanode's own copy if it has one, and else is read from eight sources.
    Make(Vec<FragmentTarget>),
    /// Reads the twelve sources from their disks, and makes sure that they are the block.
    Prove,
}

/// Since format 4.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FragmentTarget {
    pub number: u8,
    pub datanode: NodeName,
    pub addr: String,
    /// The one that was recorded when the block's fragments were proved, if they have been.
    pub checksum: Option<BlockSum>,
}

/// Since format 4. A fragment as its datanode has described it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoredFragment {
    pub number: u8,
    pub datanode: NodeName,
    pub nonce: u32,
    pub checksum: BlockSum,
}

/// Since format 4.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CodingNews {
    pub id: u64,
    pub block: BlockId,
    pub progress: CodingProgress,
}

/// Since format 4.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CodingProgress {
    Running,
    Failed,
    /// Each target also reports its own, and only that lists it.
    Made(Vec<StoredFragment>),
    /// In order of number.
    Proved(Vec<StoredFragment>),
    /// The data fragments are the block, and this is not what encoding them gives.
    Disproved(StoredFragment),
}
