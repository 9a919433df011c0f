//! The table at the head of a segment, which has a slot for each copy.
//!
//! ```text
//!  0        8     16      20      24          28      32     36        38      40    44         63      64
//!  │session │ seq │ index │ nonce │ inner crc │ bytes │ page │ version │ pages │ crc │ checksum │ mark  │
//! ```
//!
//! Numbers are little-endian. The CRC covers what comes before it, and the slot's own segment and number. A slot
//! that fails it is empty, so a flipped bit or a torn write costs one copy at most. It has the same place in every
//! version, so that each can tell another's slot from an empty one. The inner CRC brings the checksum under it.
//!
//! The mark is set once the copy's bytes are known to be durable. It lies outside the CRC because no fsync covers it
//! when the receipt is given: however that write is torn, the slot stays good.
//!
//! An unfinished copy that is to outlive a restart has a slot of version 4, which says only whose it is and where. That
//! lies just before the slot that the copy will have, so that a crash while the copy is being finished leaves one of them.
//!
//! If the block's sum is keyed, those versions are 5 and 6 in place of 3 and 4.
//!
//! A fragment's slot has version 256 plus its number. Its checksum is its own, and `bytes` is its block's size.

use std::io;

use pactfs_types::checksum::{BlockSum, SumKind};
use pactfs_types::coding::Fragment;
use pactfs_types::{BlockId, CopyId, SessionId, TxnId};

use super::record::{Allocation, CopyRecord, CopySize};

pub const SLOTS: u32 = 1024;
pub const SLOT_BYTES: usize = 64;
pub const TABLE_BYTES: usize = SLOTS as usize * SLOT_BYTES;
pub const EMPTY: [u8; SLOT_BYTES] = [0; SLOT_BYTES];
/// Eight bits away from an unset mark.
pub const MARK: u8 = 0xff;

const VERSION: u16 = 3;
/// Since format 3.
const UNFINISHED_VERSION: u16 = 4;
/// Since format 8.
const KEYED_VERSION: u16 = 5;
const KEYED_UNFINISHED_VERSION: u16 = 6;
/// Since format 4.
const FIRST_FRAGMENT_VERSION: u16 = 0x100;
const CRC_AT: usize = 40;
const CHECKSUM_AT: usize = 44;
const MARK_AT: usize = SLOT_BYTES - 1;

pub struct SegmentSlot {
    pub record: CopyRecord,
    pub marked: bool,
    pub is_unfinished: bool,
}

pub fn offset(place: &Allocation) -> u64 {
    u64::from(place.slot) * SLOT_BYTES as u64
}

pub fn mark_offset(place: &Allocation) -> u64 {
    offset(place) + MARK_AT as u64
}

/// An unmarked slot.
pub fn encode(record: &CopyRecord) -> [u8; SLOT_BYTES] {
    let version = if record.checksum.kind() == SumKind::Keyed { KEYED_VERSION } else { VERSION };
    let version = record.fragment.map_or(version, |fragment| FIRST_FRAGMENT_VERSION + u16::from(fragment.number));
    encode_as(version, record.place.slot, record)
}

/// Where the slot lies that `place` has while its copy is unfinished.
pub fn unfinished_offset(place: &Allocation) -> u64 {
    offset(place) - SLOT_BYTES as u64
}

pub fn encode_unfinished(record: &CopyRecord) -> [u8; SLOT_BYTES] {
    let version = if record.checksum.kind() == SumKind::Keyed { KEYED_UNFINISHED_VERSION } else { UNFINISHED_VERSION };
    encode_as(version, record.place.slot - 1, record)
}

fn encode_as(version: u16, number: u32, record: &CopyRecord) -> [u8; SLOT_BYTES] {
    let &CopyRecord { copy: CopyId { block, nonce }, checksum, place, fragment } = record;
    let bytes = fragment.map_or(place.size.bytes, |fragment| fragment.block_bytes);
    let mut slot = EMPTY;
    slot[..8].copy_from_slice(&block.txn.session.0.to_le_bytes());
    slot[8..16].copy_from_slice(&block.txn.seq.to_le_bytes());
    let version_and_pages = u32::from(version) | u32::from(place.size.pages) << 16;
    let words = [block.index, nonce, crc32fast::hash(&checksum.0), bytes, place.page, version_and_pages];
    slot[16..CRC_AT].copy_from_slice(words.map(u32::to_le_bytes).as_flattened());
    slot[CHECKSUM_AT..MARK_AT].copy_from_slice(&checksum.0);
    let crc = crc(place.segment, number, &slot);
    slot[CRC_AT..][..4].copy_from_slice(&crc.to_le_bytes());
    slot
}

/// Fails on a slot of another version, whose space must not be taken for free.
pub fn decode(segment: u32, number: u32, slot: &[u8; SLOT_BYTES]) -> io::Result<Option<SegmentSlot>> {
    let word = |at: usize| u32::from_le_bytes(*slot[at..].first_chunk().expect("within the slot"));
    let long = |at: usize| u64::from(word(at)) | u64::from(word(at + 4)) << 32;
    if *slot == EMPTY || word(CRC_AT) != crc(segment, number, slot) {
        return Ok(None);
    }
    let (version, pages) = (word(36) as u16, (word(36) >> 16) as u16);
    let is_unfinished = matches!(version, UNFINISHED_VERSION | KEYED_UNFINISHED_VERSION);
    let kind =
        if matches!(version, KEYED_VERSION | KEYED_UNFINISHED_VERSION) { SumKind::Keyed } else { SumKind::Plain };
    let fragment_number = version.checked_sub(FIRST_FRAGMENT_VERSION).and_then(|number| number.try_into().ok());
    let fragment = fragment_number.map(|number| Fragment { number, block_bytes: word(28) }).filter(|it| it.is_valid());
    if !matches!(version, VERSION | KEYED_VERSION) && !is_unfinished && fragment.is_none() {
        let why = format!("segment {segment} has format {version}, not {VERSION}; run the pactfs that wrote it");
        return Err(io::Error::other(why));
    }
    let checksum = BlockSum(*slot[CHECKSUM_AT..MARK_AT].first_chunk().expect("a slot has room for it"), kind);
    if word(24) != crc32fast::hash(&checksum.0) {
        return Ok(None);
    }
    let block = BlockId { txn: TxnId { session: SessionId(long(0)), seq: long(8) }, index: word(16) };
    let place = Allocation {
        segment,
        slot: number + u32::from(is_unfinished),
        page: word(32),
        size: CopySize { bytes: fragment.map_or(word(28), Fragment::nominal_bytes), pages },
    };
    let record = CopyRecord { copy: CopyId { block, nonce: word(20) }, checksum, place, fragment };
    Ok(Some(SegmentSlot { record, marked: slot[MARK_AT] == MARK, is_unfinished }))
}

fn crc(segment: u32, number: u32, slot: &[u8; SLOT_BYTES]) -> u32 {
    let mut crc = crc32fast::Hasher::new();
    crc.update([segment, number].map(u32::to_le_bytes).as_flattened());
    crc.update(&slot[..CRC_AT]);
    crc.finalize()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_slot_of_another_format_is_refused_and_not_taken_for_free() {
        let mut slot = EMPTY;
        slot[36..38].copy_from_slice(&(VERSION - 1).to_le_bytes());
        let crc = crc(3, 0, &slot);
        slot[CRC_AT..][..4].copy_from_slice(&crc.to_le_bytes());
        assert!(decode(3, 0, &slot).err().unwrap().to_string().contains("run the pactfs that wrote it"));
    }
}
