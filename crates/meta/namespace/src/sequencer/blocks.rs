//! Reference counting for committed blocks: a block's row, the indexes that follow from that row, and its removal.
//!
//! A block's row counts the *versions* of extents and patches that refer to it, superseded ones included. A version is forgotten only
//! when no pin can see it, so a count of zero means that no file, snapshot, reader or open clone can reach the block.
//! The batch that brings the count to zero removes the row and dooms the copies; nothing refers to the block again.
//!
//! Every change to a block's row goes through [`Block::write_rows`] and [`Draft::count_block`], which keep indexes and counters in step.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use pactfs_store::Row;
use pactfs_types::batch::RowValue;
use pactfs_types::checksum::BlockSum;
use pactfs_types::coding::{Coding, DATA_FRAGMENTS, FRAGMENTS, FragmentSet};
use pactfs_types::config::{COPIES_MAX, COPIES_MIN};
use pactfs_types::format::Since;
use pactfs_types::{BlockId, CopyId, InodeId, NodeName, Position};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::rows::coding::{BlockCoding, ListedFragment};
use crate::rows::extents::BlockUse;
use crate::rows::key::{Key, Table};
use crate::rows::view::{ReadView, decode};
use crate::rows::{add, format_for};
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
    #[serde(with = "Since::<4>")]
    pub(crate) coding: BlockCoding,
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
        self.pieces().any(|piece| piece == (datanode, nonce))
    }

    /// The total length of the newest extents that refer to this block. Clones count again.
    pub(crate) fn live_bytes(&self) -> u64 {
        self.live_bytes
    }

    /// Whether files use some of the block, but less than half.
    pub(crate) fn is_sparse(&self) -> bool {
        self.live_bytes > 0 && self.wasted_bytes() > self.live_bytes && self.wasted_bytes() >= WASTED_BYTES_MIN
    }

    pub(crate) fn wasted_bytes(&self) -> u64 {
        u64::from(self.bytes).saturating_sub(self.live_bytes)
    }

    /// Whether some of its bytes are certain to be used twice, as by a file and its clone.
    pub(crate) fn is_shared(&self) -> bool {
        self.live_bytes > self.bytes.into()
    }

    /// Its copies and its fragments, each as a datanode and a nonce.
    pub fn pieces(&self) -> impl Iterator<Item = (NodeName, u32)> + Clone {
        self.copies.iter().copied().chain(self.fragments().iter().map(|it| (it.datanode, it.nonce)))
    }

    pub fn holders(&self) -> impl Iterator<Item = NodeName> + Clone {
        self.pieces().map(|(datanode, _)| datanode)
    }

    pub fn fragments(&self) -> &[ListedFragment] {
        &self.coding.fragments
    }

    /// Those that readers are told of. Unproved ones are only a last resort.
    pub fn readable_fragments(&self) -> &[ListedFragment] {
        if self.is_coded() || self.copies.len() < COPIES_MIN.into() { self.fragments() } else { &[] }
    }

    /// Whether its fragments have been proved. It may have copies too, for a while.
    pub fn is_coded(&self) -> bool {
        self.coding.is_proved
    }

    pub fn is_in_copies_alone(&self) -> bool {
        !self.is_coded() && self.fragments().is_empty()
    }

    /// Whether it is coded, and its files want that.
    pub fn stays_coded(&self) -> bool {
        self.is_coded() && self.coding.wish.is_some()
    }

    /// If it awaits coding, the second from which that may begin. One that is mostly waste is left for compaction.
    pub fn coding_due_s(&self) -> Option<u64> {
        self.coding.wish.filter(|_| !self.is_coded() && !self.is_sparse()).map(|wish| wish.due_s())
    }

    /// About the size of its piece on this datanode, before compression.
    pub fn bytes_on(&self, datanode: NodeName) -> u32 {
        let is_fragment = self.fragments().iter().any(|it| it.datanode == datanode);
        if is_fragment { self.bytes.div_ceil(DATA_FRAGMENTS.into()) } else { self.bytes }
    }

    /// How many datanodes must be lost for the block to be, if it has only the pieces that `counts`. So it is 0 for a block that
    /// cannot be read, 3 for three copies, and 5 for all twelve fragments. Every judgement of a block's safety comes from here.
    pub fn redundancy(&self, counts: impl Fn(NodeName, u32) -> bool) -> u8 {
        let (copies, numbers) = self.count_pieces(counts);
        let of_fragments = numbers.saturating_sub(DATA_FRAGMENTS - 1);
        if self.is_coded() { copies.saturating_add(of_fragments) } else { copies.max(of_fragments.min(1)) }
    }

    /// Whether the pieces that `counts` are fewer than it wants.
    pub fn is_short_with(&self, counts: impl Fn(NodeName, u32) -> bool) -> bool {
        let (copies, numbers) = self.count_pieces(counts);
        if self.stays_coded() { numbers < FRAGMENTS } else { copies < self.wanted }
    }

    pub fn is_short(&self) -> bool {
        self.is_short_with(|_, _| true)
    }

    /// Its copies, and its distinct fragment numbers.
    fn count_pieces(&self, counts: impl Fn(NodeName, u32) -> bool) -> (u8, u8) {
        let copies = self.copies.iter().filter(|&&(datanode, nonce)| counts(datanode, nonce)).count();
        let numbers = self.fragments().iter().filter(|it| counts(it.datanode, it.nonce)).map(|it| it.number);
        (copies as u8, FragmentSet::from_iter(numbers).count())
    }

    pub(crate) fn unlist(&mut self, datanode: NodeName) {
        self.copies.retain(|(listed, _)| *listed != datanode);
        self.coding.fragments.retain(|listed| listed.datanode != datanode);
    }

    /// The row that brings this block to the block manager's attention, if it needs any.
    pub(crate) fn uneven_key(&self, id: BlockId) -> Option<Key> {
        if self.is_short() {
            return Some(Key::new(Table::Short).with(self.redundancy(|_, _| true)).with(id));
        }
        let wanted = if self.stays_coded() { FRAGMENTS } else { self.wanted };
        let has_surplus = self.pieces().count() > wanted.into() || self.is_coded() != self.stays_coded();
        has_surplus.then(|| Key::new(Table::Surplus).with(id))
    }

    pub(crate) fn uncoded_key(&self, id: BlockId) -> Option<Key> {
        self.coding_due_s().map(|due_s| Key::new(Table::Uncoded).with(due_s).with(id))
    }

    /// Gives `write` the changes to a block's row and to its indexes. If it was short and still is, `short_since` says since when.
    pub(crate) fn write_rows(
        id: BlockId,
        old: Option<&Self>,
        new: Option<&Self>,
        short_since: Option<Position>,
        mut write: impl FnMut(Key, Option<RowValue>),
    ) {
        let lacks = |block: Option<&Self>, &(datanode, nonce): &_| !block.is_some_and(|it| it.lists(datanode, nonce));
        for (datanode, _) in old.into_iter().flat_map(Self::pieces).filter(|piece| lacks(new, piece)) {
            write(held_key(datanode, id), None);
        }
        for (datanode, nonce) in new.into_iter().flat_map(Self::pieces).filter(|piece| lacks(old, piece)) {
            write(held_key(datanode, id), Some(RowValue::encoding(&nonce)));
        }
        let [was_uneven, is_uneven] = [old, new].map(|block| block?.uneven_key(id));
        if was_uneven != is_uneven {
            was_uneven.into_iter().for_each(|key| write(key, None));
            is_uneven.into_iter().for_each(|key| write(key, Some(RowValue::encoding(&short_since))));
        }
        let [was_queued, is_queued] = [old, new].map(|block| block?.uncoded_key(id));
        if was_queued != is_queued {
            was_queued.into_iter().for_each(|key| write(key, None));
            is_queued.into_iter().for_each(|key| write(key, Some(RowValue::encoding(&()))));
        }
        if old.is_some_and(Self::is_coded) && !new.is_some_and(Self::is_coded) {
            write(sums_key(id), None);
        }
        let encoded =
            |block: &Self| format_for(block.coding != BlockCoding::default()).apply(|| RowValue::encoding(block));
        write(Self::key(id), new.map(encoded));
    }
}

pub(crate) fn sums_key(block: BlockId) -> Key {
    Key::new(Table::FragmentSums).with(block)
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

    /// Blocks with fewer pieces than wanted, each after its [redundancy](Block::redundancy), and with the position at which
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
        let listed = old.pieces().find(|(listed, _)| *listed == datanode);
        match listed {
            Some((_, nonce)) if nonce != copy.nonce => Adoption::OtherListed { nonce },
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

    /// It lasts until a file uses the block again.
    pub fn set_wanted_of_unused(&mut self, id: BlockId, wanted: u8) {
        if let Some(old) = self.view().block(id).filter(|block| block.live_references() == 0) {
            self.replace_block(id, Some(&old), Some(&Block { wanted, ..old.clone() }));
        }
    }

    /// Stops listing a copy that is lost or out of reach, without ordering it deleted. Returns whether it was listed.
    pub fn drop_copy(&mut self, datanode: NodeName, copy: CopyId) -> bool {
        let Some(old) = self.view().block(copy.block).filter(|block| block.lists(datanode, copy.nonce)) else {
            return false;
        };
        let mut new = old.clone();
        new.unlist(datanode);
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
        for (id, mut change) in references.0 {
            let is_new = change.new.is_some();
            let mut block =
                change.new.take().or_else(|| self.view().block(id)).expect("a block outlives its references");
            let old = (!is_new).then(|| block.clone());
            change.apply_to(&mut block, self.now_ns, self.coded_bytes_min);
            if block.live_references() + block.superseded > 0 {
                wasteful.extend(change.file.filter(|_| block.is_sparse()));
                self.replace_block(id, old.as_ref(), Some(&block));
                continue;
            }
            self.replace_block(id, old.as_ref(), None);
            for (datanode, nonce) in block.pieces() {
                let copy = CopyId { block: id, nonce };
                if !is_new || !self.view().is_doomed(datanode, copy) {
                    self.doom_new(datanode, copy, block.bytes_on(datanode));
                }
            }
        }
        wasteful
    }

    pub(crate) fn edit_block(&mut self, id: BlockId, edit: impl FnOnce(&mut Block)) {
        let Some(old) = self.view().block(id) else { return };
        let mut new = old.clone();
        edit(&mut new);
        self.replace_block(id, Some(&old), Some(&new));
    }

    fn replace_block(&mut self, id: BlockId, old: Option<&Block>, new: Option<&Block>) {
        if old == new {
            return;
        }
        // A block that gains one copy of several must not pass for one that has only just fallen short.
        let was_short = old.filter(|old| old.is_short() && new.is_some_and(Block::is_short));
        let since = was_short.and_then(|old| self.view().row(&old.uneven_key(id)?));
        Block::write_rows(id, old, new, since.as_ref().map(uneven_since), |key, value| self.write(key, value));
        self.count_block(id, old, new);
    }

    /// The rest of a change to a block, whose rows have been written.
    pub(crate) fn count_block(&mut self, id: BlockId, old: Option<&Block>, new: Option<&Block>) {
        if let Some(new) = new.filter(|new| !new.is_coded())
            && old.is_none_or(|old| old.copies != new.copies || old.is_coded())
            && !(self.is_spread)(id, &new.copies)
            && self.view().row(&Key::new(Table::AllSpread)).is_some()
        {
            self.remove(Key::new(Table::AllSpread));
        }
        for (block, sign) in [(old, -1), (new, 1)] {
            let Some(block) = block else { continue };
            let count = |total: &mut u64, amount: i64| *total = add(*total, sign * amount);
            let totals = &mut self.counters;
            count(&mut totals.blocks, 1);
            count(&mut totals.under_replicated_blocks, block.is_short().into());
            count(&mut totals.coded_blocks, block.is_coded().into());
            count(&mut totals.blocks_awaiting_coding, block.coding_due_s().is_some().into());
            count(
                if block.live_bytes > 0 { &mut totals.live_bytes } else { &mut totals.pinned_bytes },
                block.bytes.into(),
            );
        }
    }
}

/// The changes that one operation makes to blocks' counts.
#[derive(Clone, Default)]
pub(crate) struct References(BTreeMap<BlockId, ReferenceChange>);

#[derive(Clone, Default)]
struct ReferenceChange {
    /// The row to start from, for a block that has none yet.
    new: Option<Block>,
    /// One of the files whose extents changed.
    file: Option<InodeId>,
    live: [i64; SETTINGS],
    live_bytes: i64,
    superseded: i64,
    policies: BTreeMap<Coding, i64>,
}

impl ReferenceChange {
    fn apply_to(&self, block: &mut Block, now_ns: i64, coded_bytes_min: u32) {
        block.live = std::array::from_fn(|setting| add(block.live[setting], self.live[setting]));
        block.live_bytes = add(block.live_bytes, self.live_bytes);
        block.superseded = add(block.superseded, self.superseded);
        if let Some(setting) = block.live.iter().rposition(|&count| count > 0) {
            block.wanted = COPIES_MIN + setting as u8;
        }
        self.policies.iter().for_each(|(&policy, &extents)| block.coding.count(policy, extents));
        let now_s = u64::try_from(now_ns / 1_000_000_000).unwrap_or(0);
        block.coding.reconsider(block.live_references(), block.bytes >= coded_bytes_min, now_s);
    }
}

impl References {
    /// The blocks that have not been admitted, and so must have rows already.
    pub fn older_blocks(&self) -> impl Iterator<Item = BlockId> {
        self.0.iter().filter(|(_, change)| change.new.is_none()).map(|(&id, _)| id)
    }

    /// Takes out the new blocks whose counts are `complete`, as their rows will be. One that is unused or mostly waste stays,
    /// since [`Draft::settle`] has more to do for it.
    pub fn finish_new(
        &mut self,
        complete: impl Fn(BlockId) -> bool,
        now_ns: i64,
        coded_bytes_min: u32,
    ) -> Vec<(BlockId, Block)> {
        let mut finished = Vec::new();
        self.0.retain(|&id, change| {
            let Some(mut block) = change.new.clone().filter(|_| complete(id)) else { return true };
            change.apply_to(&mut block, now_ns, coded_bytes_min);
            let stays = block.live_references() == 0 || block.is_sparse();
            finished.extend((!stays).then_some((id, block)));
            stays
        });
        finished
    }

    /// Brings in a block. If nothing turns out to refer to it, its copies are doomed at once.
    pub fn admit(&mut self, id: BlockId, new: &NewBlock) {
        let (bytes, checksum, copies) = (new.bytes, new.checksum, new.copies.clone());
        let block = Block {
            bytes,
            checksum,
            wanted: COPIES_MIN,
            copies,
            live: [0; _],
            live_bytes: 0,
            superseded: 0,
            coding: BlockCoding::default(),
        };
        self.0.entry(id).or_default().new = Some(block);
    }

    pub fn count_live(&mut self, file: InodeId, used: BlockUse, sign: i64) {
        let change = self.0.entry(used.furthest.block).or_default();
        change.file = Some(file);
        change.live[usize::from(used.copies - COPIES_MIN)] += sign;
        change.live_bytes += sign * used.bytes as i64;
        if used.coding != Coding::None {
            *change.policies.entry(used.coding).or_default() += sign;
        }
    }

    pub fn count_superseded(&mut self, block: BlockId, sign: i64) {
        self.0.entry(block).or_default().superseded += sign;
    }
}
