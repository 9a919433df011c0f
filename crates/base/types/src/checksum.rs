//! End-to-end checksums of blocks. The writer makes them, datanodes store them, and the reader checks them.
//!
//! A block is cut into chunks, each stored compressed or as it is. Sums are of the stored bytes, so a datanode need
//! not decompress to check them. Offsets and sizes are of the bytes as the user wrote them, unless called `stored`.
//!
//! Each chunk's sum also covers the block's id and the chunk's place, so intact bytes from the wrong place fail too.
//!
//! Those sums are CRCs, which find accidents. A writer can give any two texts the same CRC, so whether two copies hold
//! the same bytes is told by a [`BlockSum`], which is cryptographic. docs/internals/block-sums.md has the argument.

use std::fmt;
use std::ops::Range;

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

use crate::BlockId;

/// The bytes under one sum, and so the least that a read fetches.
pub const CHUNK_BYTES: u32 = 32 << 10;

/// How one chunk is stored.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Chunk {
    /// Fewer than the chunk has if it is compressed, and never more.
    pub stored_bytes: u32,
    pub sum: u32,
}

impl Chunk {
    /// `place` counts chunks from the start of the block.
    pub fn of(block: BlockId, place: u32, stored: &[u8]) -> Self {
        let mut sum = crc32fast::Hasher::new();
        let words = [block.txn.session.0, block.txn.seq, block.index.into(), place.into()];
        sum.update(words.map(u64::to_le_bytes).as_flattened());
        sum.update(stored);
        Self { stored_bytes: stored.len() as u32, sum: sum.finalize() }
    }
}

/// Whether `table` has an entry for each chunk in `range` of `block`, and `stored` is exactly what they describe.
pub fn matches(block: BlockId, range: Range<u32>, table: &[Chunk], mut stored: &[u8]) -> bool {
    let places = range.start / CHUNK_BYTES..;
    let is_intact = |(chunk, place): (&Chunk, u32)| {
        stored.split_off(..chunk.stored_bytes as usize).is_some_and(|bytes| Chunk::of(block, place, bytes) == *chunk)
    };
    fits(range, table) && table.iter().zip(places).all(is_intact) && stored.is_empty()
}

/// Whether `table` has an entry of a possible length for each chunk in `range`.
pub fn fits(range: Range<u32>, table: &[Chunk]) -> bool {
    let lengths = chunk_lengths(range);
    lengths.len() == table.len() && lengths.zip(table).all(|(bytes, chunk)| (1..=bytes).contains(&chunk.stored_bytes))
}

/// The length of each chunk in `range`, which is of whole chunks.
pub fn chunk_lengths(range: Range<u32>) -> impl ExactSizeIterator<Item = u32> {
    range.clone().step_by(CHUNK_BYTES as usize).map(move |start| CHUNK_BYTES.min(range.end - start))
}

pub fn stored_bytes(table: &[Chunk]) -> usize {
    table.iter().map(|chunk| chunk.stored_bytes as usize).sum()
}

/// How a [`BlockSum`] is made.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum SumKind {
    /// A BLAKE3 hash of the bytes, which anybody can make. It costs as much as encrypting them twice.
    #[default]
    Plain,
    /// Since format 8. A hash of the chunks' tables, which anybody can make, and a tag of the bytes, which only datanodes can.
    Keyed,
}

impl SumKind {
    /// The sum of one whole part, without any tag. `stored` is the bytes of the chunks that `table` describes, end to end.
    pub fn part_sum(self, table: &[Chunk], stored: &[u8]) -> PartSum {
        match self {
            Self::Plain => PartSum::of(table, stored),
            Self::Keyed => PartSum::of(table, &[]).with_tag([0; _]),
        }
    }

    /// The sum of a block, without any tag.
    pub fn block_sum(self, parts: impl IntoIterator<Item = PartSum>) -> BlockSum {
        match self {
            Self::Plain => BlockSum::of(parts),
            Self::Keyed => BlockSum::of(parts.into_iter().map(|part| part.with_tag([0; _]))).with_tag([0; _]),
        }
    }
}

/// The sum of one part of a block. Parts reach a datanode in any order, so each is summed alone.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct PartSum(pub [u8; blake3::OUT_LEN]);

impl PartSum {
    /// A [plain](SumKind::Plain) one.
    pub fn of(table: &[Chunk], stored: &[u8]) -> Self {
        // The bytes come first, since only an input that is aligned is hashed at full speed.
        let mut hash = blake3::Hasher::new();
        hash.update(stored);
        let words = table.iter().flat_map(|chunk| [chunk.stored_bytes, chunk.sum]).chain([table.len() as u32]);
        hash.update(&Vec::from_iter(words.flat_map(u32::to_le_bytes)));
        Self(hash.finalize().into())
    }

    /// Puts a tag in place of its second half.
    pub fn with_tag(mut self, tag: [u8; 16]) -> Self {
        self.0[16..].copy_from_slice(&tag);
        self
    }
}

/// The checksum of a whole block.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct BlockSum(pub [u8; Self::BYTES], pub SumKind);

impl BlockSum {
    /// All that a datanode's table of copies has room for. Finding two blocks with one plain sum takes about 2^76 hashes.
    pub const BYTES: usize = 19;
    const TAG_BYTES: usize = 12;
    const TAG_AT: usize = Self::BYTES - Self::TAG_BYTES;

    /// A [plain](SumKind::Plain) one: the start of the BLAKE3 hash of its parts' sums.
    pub fn of(parts: impl IntoIterator<Item = PartSum>) -> Self {
        let mut hash = blake3::Hasher::new();
        parts.into_iter().for_each(|part| _ = hash.update(&part.0));
        Self(*hash.finalize().as_bytes().first_chunk().expect("a hash has 32 bytes"), SumKind::Plain)
    }

    pub fn kind(self) -> SumKind {
        self.1
    }

    /// A [keyed](SumKind::Keyed) one, with this tag in place of its last bytes.
    pub fn with_tag(mut self, tag: [u8; Self::TAG_BYTES]) -> Self {
        self.0[Self::TAG_AT..].copy_from_slice(&tag);
        Self(self.0, SumKind::Keyed)
    }

    /// Whether they are equal but for their tags. That finds accidents. Only `==` finds a writer who cheats.
    pub fn agrees_with(self, other: Self) -> bool {
        let untagged = |sum: Self| if sum.kind() == SumKind::Keyed { sum.with_tag([0; _]) } else { sum };
        untagged(self) == untagged(other)
    }
}

/// As a string of bytes, which is one value in a request's ration of them. A keyed one has a byte more.
impl Serialize for BlockSum {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut bytes = [1; Self::BYTES + 1];
        bytes[..Self::BYTES].copy_from_slice(&self.0);
        serializer.serialize_bytes(&bytes[..Self::BYTES + usize::from(self.kind() == SumKind::Keyed)])
    }
}

impl<'de> Deserialize<'de> for BlockSum {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_bytes(Self::default())
    }
}

impl de::Visitor<'_> for BlockSum {
    type Value = Self;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a block's checksum")
    }

    /// One of another length is cut or padded. Like any other wrong sum, it then matches no block.
    fn visit_bytes<E>(mut self, bytes: &[u8]) -> Result<Self, E> {
        self.0.iter_mut().zip(bytes).for_each(|(ours, byte)| *ours = *byte);
        Ok(Self(self.0, if bytes.len() > Self::BYTES { SumKind::Keyed } else { SumKind::Plain }))
    }
}

/// The whole chunks that hold `range` of a block of `block_bytes`.
pub fn whole_chunks(range: Range<u32>, block_bytes: u32) -> Range<u32> {
    range.start - range.start % CHUNK_BYTES..range.end.next_multiple_of(CHUNK_BYTES).min(block_bytes)
}
