//! The in-memory index from blocks to their copies on this disk. Nothing here waits for the disk.

use std::collections::BTreeMap;
use std::ops::{Bound, RangeInclusive};

use pactfs_host::Instant;
use pactfs_types::block_manager::StoredCopy;
use pactfs_types::checksum::{BlockSum, CHUNK_BYTES};
use pactfs_types::coding::Fragment;
use pactfs_types::datanode::Refusal;
use pactfs_types::ticket::Bearer;
use pactfs_types::{BlockId, CopyId};

use super::record::{Allocation, CopyRecord, CopySize};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Condition {
    Good,
    /// A read has failed. Its other chunks are still served, as they may be the last.
    Corrupt,
    /// It is about to be deleted, and counts as gone.
    Doomed,
}

/// A copy that the store holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct HeldCopy {
    pub stored: StoredCopy,
    pub condition: Condition,
}

/// What has happened in the store that the coordinator has yet to be told.
#[derive(Debug, Default)]
pub struct StoreEvents {
    pub stored: Vec<CopyId>,
    pub corrupt: Vec<CopyId>,
}

/// A [`CopyRecord`] without its block's id, since there may be a million.
#[derive(Clone, Copy)]
struct IndexEntry {
    nonce: u32,
    checksum: BlockSum,
    place: Allocation,
    fragment: Option<Fragment>,
    condition: Condition,
    /// Whether this process has written its bytes, or read them all.
    is_seen: bool,
}

impl IndexEntry {
    fn record(&self, block: BlockId) -> CopyRecord {
        CopyRecord {
            copy: CopyId { block, nonce: self.nonce },
            checksum: self.checksum,
            place: self.place,
            fragment: self.fragment,
        }
    }

    fn uncompressed_bytes(&self) -> u64 {
        self.fragment.map_or(self.place.size.bytes, |fragment| fragment.rows() * CHUNK_BYTES).into()
    }

    fn held(&self, block: BlockId) -> HeldCopy {
        HeldCopy { stored: self.record(block).stored(), condition: self.condition }
    }
}

#[derive(Clone, Copy, Default)]
pub struct UploadEntry {
    writer: Option<Bearer>,
    /// When it was last heard of.
    pub touched_at: Instant,
    /// Its transaction has ended.
    pub is_revoked: bool,
    /// Set once it has one.
    pub place: Option<Allocation>,
    /// Its writer may be counting on it for parts that it has freed.
    pub is_kept: bool,
    /// How many of its first parts this process has told the writer are durable.
    pub parts_vouched: u32,
}

/// A block has one copy or one upload at most, but for an upload that is to replace a corrupt copy. Any other copy leaves
/// only when it is durably forgotten, so the disk has no second slot for its block either.
#[derive(Default)]
pub struct CopyIndex {
    copies: BTreeMap<BlockId, IndexEntry>,
    uploads: BTreeMap<BlockId, UploadEntry>,
    /// Doomed copies that no deletion has taken up yet.
    pub doomed: Vec<CopyRecord>,
    pub events: StoreEvents,
    /// The footprints of all copies.
    pub copies_bytes: u64,
    /// The sizes of their blocks.
    pub uncompressed_bytes: u64,
    /// The footprints that uploads may have when they are whole.
    pub uploads_bytes: u64,
}

impl CopyIndex {
    pub fn get(&self, block: BlockId) -> Option<HeldCopy> {
        self.copies.get(&block).map(|entry| entry.held(block))
    }

    pub fn readable(&self, block: BlockId) -> Option<CopyRecord> {
        self.copies.get(&block).filter(|entry| entry.condition != Condition::Doomed).map(|entry| entry.record(block))
    }

    /// The copy of `block`, if it is taken to be good on the word of an earlier process.
    pub fn unseen(&self, block: BlockId) -> Option<CopyId> {
        let entry = self.copies.get(&block).filter(|entry| !entry.is_seen && entry.condition == Condition::Good)?;
        Some(entry.record(block).copy)
    }

    pub fn after(&self, after: Option<BlockId>) -> impl Iterator<Item = HeldCopy> {
        let start = after.map_or(Bound::Unbounded, Bound::Excluded);
        self.copies.range((start, Bound::Unbounded)).map(|(block, entry)| entry.held(*block))
    }

    pub fn last_block(&self) -> Option<BlockId> {
        self.copies.last_key_value().map(|(block, _)| *block)
    }

    pub fn uploads(&self) -> usize {
        self.uploads.len()
    }

    pub fn uploads_of(&self, writer: Option<Bearer>) -> usize {
        self.uploads.values().filter(|upload| upload.writer == writer).count()
    }

    pub fn is_uploading(&self, block: BlockId) -> bool {
        self.uploads.contains_key(&block)
    }

    pub fn touch_upload(&mut self, block: BlockId, now: Instant) {
        self.uploads.entry(block).and_modify(|upload| upload.touched_at = now);
    }

    pub fn upload(&self, block: BlockId) -> Option<UploadEntry> {
        self.uploads.get(&block).copied()
    }

    pub fn uploads_where(&self, holds: impl Fn(&UploadEntry) -> bool) -> Vec<(BlockId, u32)> {
        self.uploads.iter().filter(|(_, it)| holds(it)).map(|(&block, it)| (block, it.parts_vouched)).collect()
    }

    pub fn note_place(&mut self, block: BlockId, place: Allocation) {
        self.uploads.entry(block).and_modify(|upload| upload.place = Some(place));
    }

    pub fn note_kept(&mut self, block: BlockId) {
        self.uploads.entry(block).and_modify(|upload| upload.is_kept = true);
    }

    pub fn note_vouched(&mut self, block: BlockId, parts: u32) {
        self.uploads.entry(block).and_modify(|upload| upload.parts_vouched = upload.parts_vouched.max(parts));
    }

    pub fn revoke_uploads(&mut self, blocks: RangeInclusive<BlockId>) {
        self.uploads.range_mut(blocks).for_each(|(_, upload)| upload.is_revoked = true);
    }

    pub fn insert(&mut self, CopyRecord { copy, checksum, place, fragment }: CopyRecord) {
        let entry =
            IndexEntry { nonce: copy.nonce, checksum, place, fragment, condition: Condition::Good, is_seen: false };
        self.copies_bytes += place.size.footprint();
        self.uncompressed_bytes += entry.uncompressed_bytes();
        if let Some(twin) = self.copies.insert(copy.block, entry) {
            self.uncount(twin);
        }
    }

    /// Claims a block of which the store holds no good copy.
    pub fn begin_upload(&mut self, block: BlockId, size: CopySize, writer: Option<Bearer>) -> Result<(), Refusal> {
        if self.is_uploading(block) {
            return Err(other_content(block));
        }
        self.uploads.insert(block, UploadEntry { writer, ..UploadEntry::default() });
        self.uploads_bytes += size.footprint();
        Ok(())
    }

    pub fn end_upload(&mut self, block: BlockId, size: CopySize) {
        assert!(self.uploads.remove(&block).is_some(), "block {block} was not being uploaded");
        self.uploads_bytes -= size.footprint();
    }

    /// Notes how a read of `copy` went. If it has been doomed meanwhile, the read may have met its hole.
    pub fn judge(&mut self, copy: CopyId, intact: bool) -> Result<(), Refusal> {
        let entry = self.undoomed(copy).ok_or(Refusal::NoCopy)?;
        entry.is_seen |= intact;
        let condition = if intact { Condition::Good } else { Condition::Corrupt };
        if std::mem::replace(&mut entry.condition, condition) == Condition::Good && !intact {
            self.events.corrupt.push(copy);
        }
        if intact { Ok(()) } else { Err(Refusal::Corrupt) }
    }

    pub fn doom(&mut self, copy: CopyId) {
        if let Some(entry) = self.undoomed(copy) {
            entry.condition = Condition::Doomed;
            let record = entry.record(copy.block);
            self.doomed.push(record);
        }
    }

    pub fn remove(&mut self, record: &CopyRecord) {
        // Unless it has been replaced.
        if self.copies.get(&record.copy.block).is_some_and(|entry| entry.place == record.place) {
            self.copies.remove(&record.copy.block).into_iter().for_each(|entry| self.uncount(entry));
        }
    }

    fn uncount(&mut self, entry: IndexEntry) {
        self.copies_bytes -= entry.place.size.footprint();
        self.uncompressed_bytes -= entry.uncompressed_bytes();
    }

    fn undoomed(&mut self, copy: CopyId) -> Option<&mut IndexEntry> {
        let entry = self.copies.get_mut(&copy.block)?;
        (entry.nonce == copy.nonce && entry.condition != Condition::Doomed).then_some(entry)
    }
}

impl HeldCopy {
    /// The copy, if the datanode may give its word for it.
    pub fn vouch(self) -> Result<StoredCopy, Refusal> {
        match self.condition {
            Condition::Good => Ok(self.stored),
            Condition::Corrupt => Err(Refusal::Corrupt),
            Condition::Doomed => Err(Refusal::NoCopy),
        }
    }
}

pub fn other_content(block: BlockId) -> Refusal {
    Refusal::Invalid(format!("block {block} has other content already, and a block is written only once"))
}
