//! The work of a commit that can be done before the sequencer, on any thread.
//!
//! There is one sequencer, so its time is the cluster's limit. Three kinds of work need not take it:
//!
//! - **Building.** Nobody else can read or write the rows of a new inode or a new block, so they are built and encoded here. This is
//!   the only code that builds them. If they turn out not to fit, as when folders are merged, the sequencer runs it again itself.
//! - **Validating.** The reads are checked against what is decided, so that the sequencer looks only at later writes.
//! - **Prefetching.** Rows that the sequencer will need are read from the store, which may mean the disk.
//!
//! The sequencer still has the last word on conflicts, receipts and quotas.

use std::collections::{BTreeMap, BTreeSet};

use pactfs_types::batch::RowValue;
use pactfs_types::config::COPIES_MIN;
use pactfs_types::op::Kind;
use pactfs_types::{BlockId, Error, InodeId, Position, Result};

use crate::rows::eras::Shape;
use crate::rows::extents::{ExtentRow, FileExtent};
use crate::rows::homes::home_key;
use crate::rows::key::{Key, Table};
use crate::rows::latest::DecidedRows;
use crate::rows::quotas::Tally;
use crate::rows::view::{ReadView, decode};
use crate::rows::{DirEntry, Inode, InodeActivity, size_key};
use crate::sequencer::authors::Authors;
use crate::sequencer::blocks::{Block, NewBlock, References};
use crate::sequencer::compaction::weight_of;
use crate::sequencer::prepared::{BuiltRows, Prepared, RowSettings};
use crate::transaction::{Merge, Transaction};

/// More would push each other out of the sequencer's cache.
const PREFETCHED_ROWS_MAX: usize = 256;
/// No snapshot from before a file's commit has the file, so its first extents can be older than every snapshot. They then need
/// not know their batch.
const BEFORE_ALL_SNAPSHOTS: Position = Position(0);

impl Transaction {
    /// Does what it can of its commit, which will be given `blocks`. This lasts until its next step, and changes no outcome.
    pub fn prepare(&mut self, decided: &DecidedRows, blocks: &[NewBlock], now_ns: i64) {
        let (at, merge) = (decided.store.applied(), Merge::default());
        // That is so in all but the moments after an upgrade from the first formats.
        let settings =
            RowSettings { has_birthplaces: true, tally: Tally::All, coded_bytes_min: decided.coded_bytes_min };
        let built = self.build_rows(&merge, blocks, settings, now_ns).ok();
        let new_blocks = blocks.iter().map(|block| Block::key(BlockId { txn: self.id(), index: block.index }));
        let homes = self.shifts(&merge).map(|(file, folder, _)| home_key(file, folder));
        // A folder's activity is in the sequencer's cache whenever the folder is busy enough to matter.
        let older = self.writes.touches.iter().filter(|(inode, touch)| touch.kind != Kind::Dir && !self.made(**inode));
        let activities = older.map(|(&file, _)| InodeActivity::key(file));
        let edited = self.edited_files().flat_map(|file| [Inode::key(file), size_key(file)]);
        let keys = new_blocks.chain(homes).chain(activities).chain(edited).take(PREFETCHED_ROWS_MAX);
        // A row that batches in flight have written is in the sequencer's memory, and what is found here would be stale.
        let keys = keys.filter(|key| decided.recent.latest_possible(key) <= at);
        let prefetched = keys.map(|key| (key.clone(), ReadView::at(&decided.store, at).row(&key))).collect();
        let read_slots = self.validate_ahead(decided, at);
        self.prepared = Some(Box::new(Prepared { built, at, prefetched, read_slots }));
    }

    pub fn is_prepared(&self) -> bool {
        self.prepared.is_some()
    }

    /// Frees the memory that [`Self::prepare`] took.
    pub fn unprepare(&mut self) {
        self.prepared = None;
    }

    /// The indexes of [`Self::blocks_named`], at once if it has been prepared with just those.
    pub fn block_indexes(&self) -> Vec<u32> {
        match self.prepared.as_ref().and_then(|prepared| prepared.built.as_ref()) {
            Some(built) => built.blocks.iter().map(|block| block.index).collect(),
            None => self.blocks_named().iter().map(|named| named.index).collect(),
        }
    }

    pub(crate) fn build_rows(
        &self,
        merge: &Merge,
        blocks: &[NewBlock],
        settings: RowSettings,
        now_ns: i64,
    ) -> Result<BuiltRows> {
        let (mut rows, mut references) = (self.own_rows(merge, settings), References::default());
        let authored = self.authored_rows(merge, &rows);
        let is_rule = |key: &Key| [Table::NamedPin, Table::Quota, Table::Tree].iter().any(|&table| key.is_in(table));
        let changes_rules = rows.iter().any(|(key, _)| is_rule(key));
        let by_index = BTreeMap::from_iter(blocks.iter().map(|block| (block.index, block)));
        by_index.values().for_each(|block| references.admit(BlockId { txn: self.id(), index: block.index }, block));
        let (mut files, mut unfinished) = (BTreeMap::new(), BTreeSet::new());
        for (file, content) in self.contents() {
            let patch = content.patch();
            // The extents of a loan may be staged, which decides the keys of the file's other extents too.
            if !self.made(merge.inode(file)) || !patch.loans().is_empty() {
                unfinished.extend(content.may_survive().map(|extent| extent.block));
                continue;
            }
            let ((copies, coding), shape, mut fragments) = (self.storage_of(file), Shape::of(patch.size_over(0)), 0);
            for extent in patch.extents() {
                self.check_is_stored(extent, &by_index)?;
                let row = ExtentRow { extent, copies, version: BEFORE_ALL_SNAPSHOTS, coding };
                references.count_live(file, row.block_use(), 1);
                rows.push((ExtentRow::key(file, &shape, extent.end()), Some(row.encoded())));
                fragments += weight_of(&extent, coding, settings.coded_bytes_min);
            }
            rows.extend((shape.size > 0).then(|| (size_key(file), Some(RowValue::encoding(&shape)))));
            files.insert(file, fragments);
        }
        let finished_blocks = references.finish_new(|id| !unfinished.contains(&id), now_ns, settings.coded_bytes_min);
        for (id, block) in &finished_blocks {
            Block::write_rows(*id, None, Some(block), None, |key, value| rows.push((key, value)));
        }
        let (blocks, charges) = (blocks.to_vec(), self.charges_for_new(merge, settings.tally));
        Ok(BuiltRows { settings, blocks, rows, files, finished_blocks, references, charges, authored, changes_rules })
    }

    /// The transaction's own rows, in which each new file is given its birthplace. Names sort before inodes.
    fn own_rows(&self, merge: &Merge, settings: RowSettings) -> Vec<(Key, Option<RowValue>)> {
        let (mut rows, mut birthplaces) = (Vec::from_iter(self.rows(merge)), BTreeMap::new());
        for (key, value) in rows.iter_mut().filter(|_| settings.has_birthplaces) {
            let Some(row) = value else { continue };
            if let Some(folder) = DirEntry::folder(key) {
                let DirEntry { inode, kind } = decode(row);
                birthplaces.extend((kind != Kind::Dir && self.made(inode)).then(|| (Inode::key(inode), folder)));
            } else if let born_in @ Some(_) = birthplaces.remove(key) {
                *row = Inode { born_in, ..decode(row) }.encoded();
            }
        }
        rows
    }

    fn authored_rows(&self, merge: &Merge, own_rows: &[(Key, Option<RowValue>)]) -> Vec<u64> {
        // Nobody can have read the rows of a new inode. But a rival's merge may meet a name in a new folder.
        let is_new = |key: &Key| key.is_in(Table::Inode) && self.made(key.parts().take::<InodeId>());
        let rows = own_rows.iter().filter(|(key, _)| !is_new(key)).map(|(key, _)| Authors::hash(key));
        let changed = self.touches(merge).filter(|(inode, touch)| touch.can_spoil_a_read() && !self.made(*inode));
        rows.chain(changed.map(|(inode, _)| Authors::hash(&InodeActivity::key(inode)))).collect()
    }

    /// No extent may point at bytes that are not stored. This checks those that lie in the transaction's own `blocks`.
    pub(crate) fn check_is_stored(&self, extent: FileExtent, blocks: &BTreeMap<u32, &NewBlock>) -> Result<()> {
        let block = extent.block;
        match blocks.get(&block.index).filter(|new| new.copies.len() >= COPIES_MIN.into()) {
            _ if block.txn != self.id() => Ok(()),
            Some(new) if extent.block_offset + extent.bytes <= new.bytes => Ok(()),
            Some(_) => Err(Error::invalid(format!("a write names bytes past the end of block {block}"))),
            None => Err(Error::invalid(format!("block {block} lacks receipts from {COPIES_MIN} datanodes"))),
        }
    }
}
