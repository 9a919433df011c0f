//! The write phase of optimistic concurrency control: committing a transaction into the open batch.
//!
//! [`Draft::commit`] validates the transaction, works out what its edits do to the newest version of each file, checks
//! the quotas, and writes the resulting rows. If any of that fails, the batch is left as it was.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use pactfs_types::config::{BLOCK_BYTES_MIN, COPIES_MIN};
use pactfs_types::op::Kind;
use pactfs_types::{BlockId, Error, InodeId, Result};

use crate::limits::{COMMIT_BYTES_MAX, too_large};
use crate::rows::extents::{ExtentRow, StoredExtent};
use crate::rows::key::{Key, Table};
use crate::rows::quotas::subject_of;
use crate::rows::tombstones::Tombstone;
use crate::rows::{DirEntry, Inode, InodeActivity, add, size_key};
use crate::sequencer::Draft;
use crate::sequencer::balances::Charges;
use crate::sequencer::blocks::{NewBlock, References};
use crate::sequencer::deferred_work::DeferredWork;
use crate::transaction::{FileEdits, Merge, Patch, Touch, Transaction};

/// A file is queued for compaction each time it gains this many fragments.
const FRAGMENTS_MAX: u32 = 32;
/// The most extents that one commit may overwrite or truncate away. Every other commit waits for that work.
const EXTENTS_REPLACED_MAX: usize = 200_000;

/// A transaction's own blocks, by index.
type NewBlocks<'b> = BTreeMap<u32, &'b NewBlock>;

/// A file's edits, worked out against its newest rows.
struct FileChange<'t> {
    old_size: u64,
    patch: Cow<'t, Patch>,
    /// The ranges whose old bytes go, and the extents that meet them.
    holes: Vec<Range<u64>>,
    replaced: Vec<StoredExtent>,
}

impl Draft {
    /// Commits a transaction, unless something that it read has changed. If this fails the batch is as it was.
    ///
    /// `blocks` must include those that [`Transaction::blocks_named`] lists; the copies of any that turn out unused
    /// are doomed. The caller has checked their receipts, and that the transaction is open and has never committed.
    pub fn commit(&mut self, transaction: &Transaction, blocks: &[NewBlock]) -> Result<()> {
        let merge = if transaction.has_writes() { transaction.validate(self)? } else { Merge::default() };
        self.check_last_links(transaction)?;
        let blocks: NewBlocks<'_> = blocks.iter().map(|block| (block.index, block)).collect();
        let mut files = BTreeMap::new();
        let mut allowance = EXTENTS_REPLACED_MAX;
        for (file, content) in transaction.contents() {
            let change = self.prepare_file(transaction, file, content, allowance)?;
            self.check_blocks(transaction, &change.patch, &blocks)?;
            allowance -= change.replaced.len();
            files.insert(file, change);
        }
        let charges = self.charges(transaction, &merge, &files);
        // A scheduler must be able to seal and retire any job. It makes one as its clerk, who is not exempt.
        if !transaction.user().is_node() {
            self.check_quotas(&charges)?;
        }
        let pins = self.pin_changes(transaction)?;
        let keeps_tombstones = !self.named_snapshots.is_empty() || !pins.made.is_empty();

        let apply = |draft: &mut Self| {
            draft.apply(transaction, &merge, &files, &blocks);
            if keeps_tombstones {
                transaction
                    .tombstones(&merge)
                    .for_each(|(inode, tombstone)| draft.set(Tombstone::key(inode), &tombstone));
            }
        };
        if !self.change_within(COMMIT_BYTES_MAX.saturating_sub(charges.bytes()), apply) {
            return Err(Error::no_space(too_large(transaction.id())));
        }
        self.charge(charges);
        let quotas = transaction.writes.rows.rows.range(Key::new(Table::Quota).all());
        quotas.for_each(|(key, _)| self.note_quota_changed(&subject_of(key)));
        self.note_author(transaction, &merge);
        files.into_iter().for_each(|(file, change)| self.overwrites.note(self.position(), file, change.holes));
        self.note_pin_changes(pins);
        Ok(())
    }

    fn apply(
        &mut self,
        transaction: &Transaction,
        merge: &Merge,
        files: &BTreeMap<InodeId, FileChange<'_>>,
        blocks: &NewBlocks<'_>,
    ) {
        for (key, value) in transaction.rows(merge) {
            self.write(key, value);
        }
        transaction.regraded(merge).for_each(|(folder, before)| self.narrow_removers(folder, before));
        let mut references = References::default();
        for block in blocks.values() {
            references.admit(BlockId { txn: transaction.id(), index: block.index }, block);
        }
        for (inode, touch) in transaction.touches(merge) {
            let fragments = files.get(&inode).map_or(0, |change| self.apply_file(inode, change, &mut references));
            self.merge_activity(inode, &touch, fragments, transaction.made(inode));
        }
        for file in self.settle(references) {
            self.queue_fragmented(file);
        }
    }

    /// What the commit does to the usage of each user and group.
    fn charges(&self, transaction: &Transaction, merge: &Merge, files: &BTreeMap<InodeId, FileChange<'_>>) -> Charges {
        let mut charges = Charges::default();
        let new_size = |inode| files.get(&inode).map(|change| change.patch.size_over(change.old_size));
        let loses_last_name = |inode| {
            let links = transaction.writes.touches.get(&inode).map_or(0, |touch| touch.links);
            links < 0 && add(self.view().activity(inode).links, links) == 0
        };
        for (inode, row) in transaction.inodes_written(merge) {
            let is_new = transaction.made(inode);
            if !is_new {
                self.refund(inode, &mut charges);
            }
            if !loses_last_name(inode) {
                let size = new_size(inode).unwrap_or_else(|| if is_new { 0 } else { self.view().size(inode) });
                charges.add(row, 1, size.into());
            }
        }
        for &inode in transaction.writes.touches.keys().filter(|&&inode| !transaction.made(inode)) {
            let growth = new_size(inode).map_or(0, |size| i128::from(size) - i128::from(files[&inode].old_size));
            let is_discarded = loses_last_name(inode);
            if (growth == 0 && !is_discarded) || transaction.writes.rows.rows.contains_key(&Inode::key(inode)) {
                continue;
            }
            if is_discarded {
                self.refund(inode, &mut charges);
            } else {
                let row = self.view().get(&Inode::key(inode)).expect("validation found a path to the file");
                charges.add(row, 0, growth);
            }
        }
        charges
    }

    fn note_author(&mut self, transaction: &Transaction, merge: &Merge) {
        let writer = Arc::new(transaction.writer());
        // Nobody can have read the rows of a new inode. But a rival's merge may meet a name in a new folder.
        let is_new = |key: &Key| key.is_in(Table::Inode) && transaction.made(key.parts().take());
        let rows = transaction.rows(merge).map(|(key, _)| key).filter(|key| !is_new(key));
        let changed = transaction.touches(merge).filter(|(inode, touch)| touch.changed && !transaction.made(*inode));
        rows.chain(changed.map(|(inode, _)| InodeActivity::key(inode)))
            .for_each(|key| self.authors.note(&key, &writer));
    }

    fn prepare_file<'t>(
        &self,
        transaction: &Transaction,
        file: InodeId,
        content: &'t FileEdits,
        allowance: usize,
    ) -> Result<FileChange<'t>> {
        let id = transaction.id();
        let old_size = if transaction.made(file) { 0 } else { self.view().size(file) };
        let patch = content.patch_over(old_size).map_err(|_| {
            Error::conflict(format!("a file grew too large for what transaction {id} appends; nothing was changed"))
        })?;
        let holes = patch.hides(old_size);
        let mut replaced: Vec<StoredExtent> = Vec::new();
        for stored in holes.iter().flat_map(|hole| self.newest_extents(file, hole.clone())) {
            if replaced.last().is_none_or(|last| last.row != stored.row) {
                replaced.push(stored);
            }
            if replaced.len() > allowance {
                return Err(Error::no_space(format!(
                    "transaction {id} overwrites or truncates more than {EXTENTS_REPLACED_MAX} extents; \
                     remove the file instead, or change it in several transactions"
                )));
            }
        }
        Ok(FileChange { old_size, patch, holes, replaced })
    }

    fn check_last_links(&self, transaction: &Transaction) -> Result<()> {
        let mut doomed = transaction.writes.touches.iter().filter(|(_, touch)| touch.expects_no_links);
        if doomed.any(|(&inode, touch)| add(self.view().activity(inode).links, touch.links) > 0) {
            let id = transaction.id();
            return Err(Error::exists(format!("a file that transaction {id} removes has another link")));
        }
        Ok(())
    }

    /// No extent may point at bytes that are not stored.
    fn check_blocks(&self, transaction: &Transaction, patch: &Patch, blocks: &NewBlocks<'_>) -> Result<()> {
        for extent in patch.extents() {
            let block = extent.block;
            if block.txn != transaction.id() {
                // A clone. Its pin has kept the block, but data must not rest on that alone.
                self.view().block(block).ok_or_else(|| transaction.snapshot_lost())?;
                continue;
            }
            match blocks.get(&block.index) {
                Some(new) if new.copies.len() >= COPIES_MIN.into() => {
                    if extent.block_offset + extent.bytes > new.bytes {
                        return Err(Error::invalid(format!("a write names bytes past the end of block {block}")));
                    }
                }
                _ => return Err(Error::invalid(format!("block {block} lacks receipts from {COPIES_MIN} datanodes"))),
            }
        }
        Ok(())
    }

    /// Returns how many fragments it made.
    fn apply_file(&mut self, file: InodeId, change: &FileChange<'_>, references: &mut References) -> u32 {
        let FileChange { old_size, patch, holes, replaced } = change;
        let mut fragments = self.punch(file, replaced, holes, references);
        let inode: Inode = self.view().get(&Inode::key(file)).expect("validation found a path to the file");
        for extent in patch.extents() {
            self.add_extent(file, ExtentRow { extent, copies: inode.copies, version: self.position() }, references);
            fragments += u32::from(extent.bytes < BLOCK_BYTES_MIN);
        }
        match patch.size_over(*old_size) {
            size if size == *old_size => {}
            0 => self.remove(size_key(file)),
            size => self.set(size_key(file), &size),
        }
        fragments
    }

    fn merge_activity(&mut self, inode: InodeId, touch: &Touch, fragments: u32, is_new: bool) {
        self.counters.files += u64::from(is_new && touch.kind == Kind::File);
        // A change to a folder's names replaces all that its row holds, even a set atime, so the hottest rows are never read.
        let replaced = is_new || (touch.kind == Kind::Dir && touch.changed);
        let mut activity = if replaced { InodeActivity::default() } else { self.view().activity(inode) };
        activity.links = add(activity.links, touch.links);
        if activity.links == 0 {
            return self.discard(DirEntry { inode, kind: touch.kind });
        }
        if !is_new {
            self.keep_past_activity(inode);
        }
        // Nobody can have read what this batch makes, so it needs no record of when it changed.
        if touch.changed && !is_new {
            (activity.changed, activity.mtime_ns) = (self.position(), Some(self.now_ns));
        }
        activity.mtime_ns = touch.mtime_ns.or(activity.mtime_ns);
        activity.atime_ns = touch.atime_ns.or(activity.atime_ns);
        if let Some(ctime_ns) = touch.ctime_ns.or((!is_new).then_some(self.now_ns)) {
            activity.set_ctime(ctime_ns);
        }
        activity.fragments += fragments;
        if activity.fragments >= FRAGMENTS_MAX {
            activity.fragments = 0;
            self.queue_fragmented(inode);
        }
        if touch.recopy && !is_new {
            self.defer(&DeferredWork::Recopy { file: inode, offset: 0 });
        }
        if !is_new || (InodeActivity { fragments: 0, ..activity }) != InodeActivity::default() {
            self.set(InodeActivity::key(inode), &activity);
        }
    }
}
