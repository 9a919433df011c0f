//! Reference counting for committed blocks: a block's row, the indexes that follow from that row, and its removal.
//!
//! A block's row counts the extent *versions* that refer to it, superseded ones included. A version is forgotten only
//! when no pin can see it, so a count of zero means that no file, snapshot, reader or open clone can reach the block.
//! The batch that brings the count to zero removes the row and dooms the copies; nothing refers to the block again.
//!
//! Every change to a block's row goes through `Draft::replace_block`, which keeps indexes and counters in step.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use pactfs_store::Row;
use pactfs_types::checksum::BlockSum;
use pactfs_types::config::{COPIES_MAX, COPIES_MIN};
use pactfs_types::{BlockId, CopyId, InodeId, NodeName, Position};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::rows::add;
use crate::rows::extents::ExtentRow;
use crate::rows::key::{Key, Table};
use crate::rows::view::{ReadView, decode};
use crate::sequencer::Draft;

/// Each copy's datanode and nonce. No datanode appears twice.
pub type Copies = SmallVec<[(NodeName, u32); 3]>;

/// How many settings of "copies wanted" there are.
const SETTINGS: usize = (COPIES_MAX - COPIES_MIN + 1) as usize;
/// A block that wastes less than this is not worth rewriting.
const WASTED_BYTES_MIN: u64 = 32 << 10;

/// A block that a transaction stored, as its receipts describe it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct NewBlock {
    pub index: u32,
    pub bytes: u32,
    pub checksum: BlockSum,
    pub copies: Copies,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Block {
    pub bytes: u32,
    pub checksum: BlockSum,
    /// The most copies that any file using the block wants; once none uses it, what the last one wanted.
    pub wanted: u8,
    pub copies: Copies,
    /// Newest extents that refer to the block, by the copies that their files want. Clones may differ in that.
    live: [u64; SETTINGS],
    live_bytes: u64,
    superseded: u64,
}

impl Block {
    pub(crate) fn key(id: BlockId) -> Key {
        Key::new(Table::Block).with(id)
    }

    /// The newest extents that refer to this block.
    pub fn live_references(&self) -> u64 {
        self.live.iter().sum()
    }

    /// The superseded extents that do, and are not yet forgotten.
    pub fn superseded_references(&self) -> u64 {
        self.superseded
    }

    pub fn lists(&self, datanode: NodeName, nonce: u32) -> bool {
        self.copies.contains(&(datanode, nonce))
    }

    /// The total length of the newest extents that refer to this block. Clones count again.
    pub(crate) fn live_bytes(&self) -> u64 {
        self.live_bytes
    }

    /// Whether files use some of the block, but less than half.
    pub(crate) fn is_sparse(&self) -> bool {
        let wasted = u64::from(self.bytes).saturating_sub(self.live_bytes);
        self.live_bytes > 0 && wasted > self.live_bytes && wasted >= WASTED_BYTES_MIN
    }

    pub fn is_short(&self) -> bool {
        self.copies.len() < self.wanted.into()
    }

    /// The row that brings this block to the block manager's attention, if it needs any.
    pub(crate) fn uneven_key(&self, id: BlockId) -> Option<Key> {
        if self.is_short() {
            Some(Key::new(Table::Short).with(self.copies.len() as u8).with(id))
        } else {
            (self.copies.len() > self.wanted.into()).then(|| Key::new(Table::Surplus).with(id))
        }
    }
}

pub(crate) fn held_key(datanode: NodeName, block: BlockId) -> Key {
    Key::new(Table::Held).with(datanode).with(block)
}

fn uneven_since(row: &Row) -> Position {
    decode::<Option<Position>>(&row.value).unwrap_or(row.written)
}

fn doomed_key(datanode: NodeName, copy: CopyId) -> Key {
    Key::new(Table::Doomed).with(datanode).with(copy)
}

/// Each scan is lazy, and continues `after` the last item of the page before.
impl<'a> ReadView<'a> {
    pub fn block(self, id: BlockId) -> Option<Block> {
        self.get(&Block::key(id))
    }

    pub fn blocks(self, after: Option<BlockId>) -> impl Iterator<Item = (BlockId, Block)> + 'a {
        self.scan(Key::new(Table::Block).all_after(after)).map(|(key, block)| (key.parts().take(), block))
    }

    /// The copies that blocks list on a datanode, in order of block.
    pub fn copies_on(self, datanode: NodeName, after: Option<BlockId>) -> impl Iterator<Item = CopyId> + 'a {
        self.scan(Key::new(Table::Held).with(datanode).all_after(after))
            .map(|(key, nonce)| CopyId { block: key.parts().skip::<NodeName>().take(), nonce })
    }

    pub fn is_doomed(self, datanode: NodeName, copy: CopyId) -> bool {
        self.row(&doomed_key(datanode, copy)).is_some()
    }

    pub fn doomed_on(self, datanode: NodeName, after: Option<CopyId>) -> impl Iterator<Item = CopyId> + 'a {
        self.rows(Key::new(Table::Doomed).with(datanode).all_after(after))
            .map(|(key, _)| key.parts().skip::<NodeName>().take())
    }

    /// Blocks with fewer copies than wanted, each after the number that it has left, and with the position at which
    /// it fell short. The most endangered come first.
    pub fn short_blocks(
        self,
        copies_left: Range<u8>,
        after: Option<(u8, BlockId)>,
    ) -> impl Iterator<Item = ((u8, BlockId), Position)> + 'a {
        let [first, end] = [copies_left.start, copies_left.end].map(|copies| Key::new(Table::Short).with(copies));
        let start = Key::new(Table::Short).all_after(after).start.max(first);
        self.rows(start..end).map(|(key, row)| (key.parts().take(), uneven_since(&row)))
    }

    /// Blocks with more copies than wanted.
    pub fn surplus_blocks(self, after: Option<BlockId>) -> impl Iterator<Item = BlockId> + 'a {
        self.rows(Key::new(Table::Surplus).all_after(after)).map(|(key, _)| key.parts().take())
    }
}

/// What became of an attempt to list a copy.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Adoption {
    /// The block lists the copy, and may have before.
    Listed,
    NoSuchBlock,
    /// The copy is to be deleted, and nothing may bring it back.
    Doomed,
    /// The block lists another copy on that datanode.
    OtherListed {
        nonce: u32,
    },
}

impl Draft {
    pub fn add_copy(&mut self, datanode: NodeName, copy: CopyId) -> Adoption {
        let Some(old) = self.view().block(copy.block) else { return Adoption::NoSuchBlock };
        match old.copies.iter().find(|(listed, _)| *listed == datanode) {
            Some(&(_, nonce)) if nonce != copy.nonce => Adoption::OtherListed { nonce },
            Some(_) => Adoption::Listed,
            None if self.view().is_doomed(datanode, copy) => Adoption::Doomed,
            None => {
                let mut new = old.clone();
                new.copies.push((datanode, copy.nonce));
                self.replace_block(copy.block, Some(&old), Some(&new));
                Adoption::Listed
            }
        }
    }

    /// Stops listing a copy that is lost or out of reach, without ordering it deleted. Returns whether it was listed.
    pub fn drop_copy(&mut self, datanode: NodeName, copy: CopyId) -> bool {
        let Some(old) = self.view().block(copy.block).filter(|block| block.lists(datanode, copy.nonce)) else {
            return false;
        };
        let mut new = old.clone();
        new.copies.retain(|(listed, _)| *listed != datanode);
        self.replace_block(copy.block, Some(&old), Some(&new));
        true
    }

    /// Orders a copy deleted, and stops listing it if its block does. The caller makes sure that enough are left.
    pub fn doom_copy(&mut self, datanode: NodeName, copy: CopyId, bytes: u32) {
        self.drop_copy(datanode, copy);
        if !self.view().is_doomed(datanode, copy) {
            self.doom_new(datanode, copy, bytes);
        }
    }

    /// The datanode has deleted the copy, or is gone for good.
    pub fn clear_doomed(&mut self, datanode: NodeName, copy: CopyId) {
        let key = doomed_key(datanode, copy);
        if let Some(bytes) = self.view().get::<u32>(&key) {
            self.counters.doomed_bytes -= u64::from(bytes);
            self.remove(key);
        }
    }

    /// Dooms a copy that is not doomed yet, as none is that a block lists.
    fn doom_new(&mut self, datanode: NodeName, copy: CopyId, bytes: u32) {
        self.counters.doomed_bytes += u64::from(bytes);
        self.set(doomed_key(datanode, copy), &bytes);
    }

    /// Applies one operation's changes to the counts. Only their sum matters, so a block whose extent is merely split
    /// or moved never passes through zero. Returns the files that left a block mostly waste.
    pub(crate) fn settle(&mut self, references: References) -> BTreeSet<InodeId> {
        let mut wasteful = BTreeSet::new();
        for (id, change) in references.0 {
            let is_new = change.new.is_some();
            let mut block = change.new.or_else(|| self.view().block(id)).expect("a block outlives its references");
            let old = (!is_new).then(|| block.clone());
            block.live = std::array::from_fn(|setting| add(block.live[setting], change.live[setting]));
            block.live_bytes = add(block.live_bytes, change.live_bytes);
            block.superseded = add(block.superseded, change.superseded);
            if let Some(setting) = block.live.iter().rposition(|&count| count > 0) {
                block.wanted = COPIES_MIN + setting as u8;
            }
            if block.live_references() + block.superseded > 0 {
                wasteful.extend(change.file.filter(|_| block.is_sparse()));
                self.replace_block(id, old.as_ref(), Some(&block));
                continue;
            }
            self.replace_block(id, old.as_ref(), None);
            for (datanode, nonce) in block.copies {
                let copy = CopyId { block: id, nonce };
                if !is_new || !self.view().is_doomed(datanode, copy) {
                    self.doom_new(datanode, copy, block.bytes);
                }
            }
        }
        wasteful
    }

    fn replace_block(&mut self, id: BlockId, old: Option<&Block>, new: Option<&Block>) {
        if old == new {
            return;
        }
        let (old_copies, new_copies) = (old.map_or(&[][..], |b| &b.copies), new.map_or(&[][..], |b| &b.copies));
        for &(datanode, _) in old_copies.iter().filter(|copy| !new_copies.contains(copy)) {
            self.remove(held_key(datanode, id));
        }
        for &(datanode, nonce) in new_copies.iter().filter(|copy| !old_copies.contains(copy)) {
            self.set(held_key(datanode, id), &nonce);
        }
        let [was_uneven, is_uneven] = [old, new].map(|block| block?.uneven_key(id));
        if was_uneven != is_uneven {
            // A block that gains one copy of several must not pass for one that has only just fallen short.
            let stays_short = [old, new].iter().all(|block| block.is_some_and(Block::is_short));
            let since = was_uneven.as_ref().filter(|_| stays_short).and_then(|key| self.view().row(key));
            was_uneven.into_iter().for_each(|key| self.remove(key));
            is_uneven.into_iter().for_each(|key| self.set(key, &since.as_ref().map(uneven_since)));
        }
        for (block, sign) in [(old, -1), (new, 1)] {
            let Some(block) = block else { continue };
            let count = |total: &mut u64, amount: i64| *total = add(*total, sign * amount);
            let totals = &mut self.counters;
            count(&mut totals.blocks, 1);
            count(&mut totals.under_replicated_blocks, block.is_short().into());
            count(
                if block.live_bytes > 0 { &mut totals.live_bytes } else { &mut totals.pinned_bytes },
                block.bytes.into(),
            );
        }
        match new {
            Some(block) => self.set(Block::key(id), block),
            None => self.remove(Block::key(id)),
        }
    }
}

/// The changes that one operation makes to blocks' counts.
#[derive(Default)]
pub(crate) struct References(BTreeMap<BlockId, ReferenceChange>);

#[derive(Default)]
struct ReferenceChange {
    /// The row to start from, for a block that has none yet.
    new: Option<Block>,
    /// One of the files whose extents changed.
    file: Option<InodeId>,
    live: [i64; SETTINGS],
    live_bytes: i64,
    superseded: i64,
}

impl References {
    /// Brings in a block. If nothing turns out to refer to it, its copies are doomed at once.
    pub fn admit(&mut self, id: BlockId, new: &NewBlock) {
        let (bytes, checksum, copies) = (new.bytes, new.checksum, new.copies.clone());
        let block = Block { bytes, checksum, wanted: COPIES_MIN, copies, live: [0; _], live_bytes: 0, superseded: 0 };
        self.0.entry(id).or_default().new = Some(block);
    }

    pub fn count_live(&mut self, file: InodeId, row: &ExtentRow, sign: i64) {
        let change = self.0.entry(row.extent.block).or_default();
        change.file = Some(file);
        change.live[usize::from(row.copies - COPIES_MIN)] += sign;
        change.live_bytes += sign * i64::from(row.extent.bytes);
    }

    pub fn count_superseded(&mut self, block: BlockId, sign: i64) {
        self.0.entry(block).or_default().superseded += sign;
    }
}
