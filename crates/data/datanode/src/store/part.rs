//! A part of a block on its way in. Whoever has a [`BlockPart`] knows that it fits its block and matches its sums.

use bytes::Bytes;
use pactfs_compression::StoredChunks;
use pactfs_net::Caller;
use pactfs_types::BlockId;
use pactfs_types::checksum::{BlockSum, CHUNK_BYTES, Chunk, PartSum, SumKind};
use pactfs_types::coding::Fragment;
use pactfs_types::config::BLOCK_BYTES_MAX;
use pactfs_types::datanode::{PART_BYTES, Refusal};
use pactfs_types::ticket::Bearer;

use super::tags::TagKey;

/// The block that a part belongs to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct WholeBlock {
    pub block: BlockId,
    pub bytes: u32,
    /// Unknown while compaction gathers a block, or a writer is still filling it.
    pub checksum: Option<BlockSum>,
    /// If only this fragment of it is to be stored. `bytes` and `checksum` are then the fragment's own.
    pub fragment: Option<Fragment>,
}

#[derive(Clone, Debug)]
pub struct BlockPart {
    pub(super) whole: WholeBlock,
    /// If so, `whole` has only the most bytes that the block may come to.
    pub(super) is_open_ended: bool,
    pub(super) chunks: StoredChunks,
    pub(super) kind: SumKind,
    /// The store adds the tag.
    pub(super) sum: PartSum,
    /// Set if datanodes have made it from copies or fragments of a block with just this checksum. No writer can set it.
    pub(super) copied_from: Option<BlockSum>,
    pub(super) bypasses_cache: bool,
    /// None for a repair or a compaction.
    pub(super) writer: Option<Bearer>,
    sender: Option<Caller>,
}

impl BlockPart {
    pub fn new(whole: WholeBlock, offset: u32, table: Vec<Chunk>, body: Bytes) -> Result<Self, Refusal> {
        let kind = whole.checksum.filter(|_| whole.fragment.is_none()).map_or(SumKind::Plain, BlockSum::kind);
        Self::checked(whole, kind, offset, table, body)
    }

    fn checked(whole: WholeBlock, kind: SumKind, offset: u32, table: Vec<Chunk>, body: Bytes) -> Result<Self, Refusal> {
        let WholeBlock { block, bytes, checksum, fragment } = whole;
        if !(1..=BLOCK_BYTES_MAX).contains(&bytes) {
            return Err(Refusal::Invalid(format!("a block has 1 to {BLOCK_BYTES_MAX} bytes, not {bytes}")));
        }
        if offset >= bytes || !offset.is_multiple_of(PART_BYTES) {
            return Err(Refusal::Invalid(format!("no part of a block of {bytes} bytes starts at {offset}")));
        }
        let start = origin(fragment) + offset;
        let Some(chunks) = StoredChunks::verified(block, start..start + whole.part_bytes(offset), table, body) else {
            return Err(Refusal::Invalid(format!("the part of block {block} does not match the sums sent with it")));
        };
        // Parity and labels are not compressed, whatever their length.
        if fragment.is_none() && !chunks.fills_range() {
            return Err(Refusal::Invalid(format!("the part of block {block} has a chunk of the wrong length")));
        }
        let sum = chunks.part_sum(kind);
        if bytes <= PART_BYTES && checksum.is_some_and(|checksum| !checksum.agrees_with(kind.block_sum([sum]))) {
            return Err(wrong_checksum(block));
        }
        Ok(Self {
            whole,
            is_open_ended: false,
            chunks,
            kind,
            sum,
            copied_from: None,
            bypasses_cache: false,
            writer: None,
            sender: None,
        })
    }

    /// As [`BlockPart::new`], for a block that goes on beyond this part, up to `bytes_max`.
    pub fn of_unfinished(
        block: BlockId,
        bytes_max: u32,
        kind: SumKind,
        offset: u32,
        table: Vec<Chunk>,
        body: Bytes,
    ) -> Result<Self, Refusal> {
        if offset.saturating_add(PART_BYTES) >= bytes_max {
            return Err(Refusal::Invalid(format!("the last part of block {block} must bring the block's checksum")));
        }
        let whole = WholeBlock { block, bytes: bytes_max, checksum: None, fragment: None };
        Ok(Self { is_open_ended: true, ..Self::checked(whole, kind, offset, table, body)? })
    }

    pub fn stored_bytes(&self) -> usize {
        self.chunks.body().len()
    }

    /// As [`BlockPart::new`], for chunks that are to be stored just as they are.
    pub fn of(whole: WholeBlock, chunks: &StoredChunks) -> Result<Self, Refusal> {
        Self::new(whole, chunks.range().start, chunks.table().to_vec(), chunks.body().clone())
    }

    /// Its upload then counts against `writer`.
    pub fn written_by(self, writer: Bearer) -> Self {
        Self { writer: Some(writer), ..self }
    }

    /// The part is then left unwritten if `sender` withdraws it in time. A sender that only hangs up may have committed
    /// on two other copies, and this one would then have to be made by a repair.
    pub fn sent_by(self, sender: Caller) -> Self {
        Self { sender: Some(sender), ..self }
    }

    /// Says that it comes from copies or fragments that have the block's checksum, if that is known. A copy that is made only of
    /// such parts takes over that checksum's tag. If the store holds a corrupt copy, the new one is begun beside it.
    pub fn copied(self) -> Self {
        Self { copied_from: self.whole.checksum, ..self }
    }

    /// It is then written straight to the disk, where that can be done.
    pub fn bypassing_cache(self, bypasses_cache: bool) -> Self {
        Self { bypasses_cache, ..self }
    }

    pub(super) fn tagged(self, key: &TagKey) -> Self {
        let sum = key.tag_part(self.kind, self.sum, self.whole.block, self.chunks.table(), self.chunks.body());
        Self { sum, ..self }
    }

    pub(super) fn is_withdrawn(&self) -> bool {
        self.sender.as_ref().is_some_and(Caller::has_withdrawn)
    }

    pub(super) fn offset(&self) -> u32 {
        self.chunks.range().start - origin(self.whole.fragment)
    }

    pub(super) fn number(&self) -> u32 {
        self.offset() / PART_BYTES
    }
}

impl WholeBlock {
    /// Whether they are equal but for their checksums' tags, which a writer does not know.
    pub(super) fn agrees_with(self, other: Self) -> bool {
        let sums_agree = self.checksum.zip(other.checksum).is_some_and(|(ours, theirs)| ours.agrees_with(theirs));
        self == other || (sums_agree && self == Self { checksum: self.checksum, ..other })
    }

    /// The size of the part at `offset`.
    pub fn part_bytes(&self, offset: u32) -> u32 {
        PART_BYTES.min(self.bytes - offset)
    }
}

/// The offset from which the checksums of a copy's chunks count their places.
pub(super) fn origin(fragment: Option<Fragment>) -> u32 {
    fragment.map_or(0, |fragment| fragment.first_place() * CHUNK_BYTES)
}

pub(super) fn wrong_checksum(block: BlockId) -> Refusal {
    Refusal::Invalid(format!("the bytes of block {block} do not match its checksum"))
}
