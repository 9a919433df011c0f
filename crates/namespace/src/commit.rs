//! Committing a transaction into the open batch: first everything that can fail, and then writes that cannot.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::iter;
use std::ops::Range;

use pactfs_types::config::{BLOCK_BYTES_MIN, COPIES_MIN};
use pactfs_types::op::Kind;
use pactfs_types::{BlockId, Error, InodeId, Result};

use crate::blocks::{NewBlock, References};
use crate::chores::Chore;
use crate::extents::ExtentRow;
use crate::key::{Key, Table};
use crate::rows::{Activity, Entry, Inode, add, size_key};
use crate::sequencer::Draft;
use crate::transaction::{Content, Patch, Touch, Transaction};

/// The list of them is one answer, and every pin slows pruning.
const NAMED_PINS_MAX: u64 = 20_000;
/// A file is queued for compaction each time it gains this many fragments.
const FRAGMENTS_MAX: u32 = 32;

/// A file's edits, worked out against its newest size.
struct FileChange<'t> {
    old_size: u64,
    patch: Cow<'t, Patch>,
}

impl Draft {
    /// Commits a transaction, unless something that it read has changed. If this fails it has written nothing.
    ///
    /// `blocks` must include those that [`Transaction::blocks_named`] lists; the copies of any that turn out unused
    /// are doomed. The caller has checked their receipts, and that the transaction is open and has never committed.
    pub fn commit(&mut self, transaction: &Transaction, blocks: &[NewBlock]) -> Result<()> {
        if transaction.has_writes() {
            transaction.validate(self)?;
        }
        let blocks: BTreeMap<u32, &NewBlock> = blocks.iter().map(|block| (block.index, block)).collect();
        let mut files = BTreeMap::new();
        for (file, content) in transaction.contents() {
            files.insert(file, self.prepare_file(transaction, file, content, &blocks)?);
        }
        let named_pins = self.count_named_pins(transaction)?;

        if let Some(count) = named_pins {
            self.counters.named_pins = count;
            self.named_pin_changes += 1;
        }
        for (key, value) in &transaction.writes.rows.rows {
            self.write(key.clone(), value.clone());
        }
        let mut references = References::default();
        for block in blocks.values() {
            references.admit(BlockId { txn: transaction.id(), index: block.index }, block);
        }
        for (&inode, touch) in transaction.writes.touches.iter().filter(|(inode, _)| !transaction.discarded(**inode)) {
            let fragments = files.get(&inode).map_or(0, |change| self.apply_file(inode, change, &mut references));
            self.merge_activity(inode, touch, fragments, transaction.made(inode));
        }
        for file in self.settle(references) {
            self.queue_fragmented(file);
        }
        Ok(())
    }

    fn prepare_file<'t>(
        &self,
        transaction: &Transaction,
        file: InodeId,
        content: &'t Content,
        blocks: &BTreeMap<u32, &NewBlock>,
    ) -> Result<FileChange<'t>> {
        let id = transaction.id();
        let old_size = if transaction.made(file) { 0 } else { self.view().size(file) };
        let patch = content.patch_over(old_size).map_err(|_| {
            Error::conflict(format!("a file grew too large for what transaction {id} appends; nothing was changed"))
        })?;
        for extent in patch.extents() {
            let block = extent.block;
            if block.txn != id {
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
        Ok(FileChange { old_size, patch })
    }

    /// How many there will be, if the transaction changes any.
    fn count_named_pins(&self, transaction: &Transaction) -> Result<Option<u64>> {
        let changes = transaction.writes.rows.rows.range(Key::new(Table::NamedPin).all());
        let growth = changes.map(|(key, pin)| i64::from(pin.is_some()) - i64::from(self.view().row(key).is_some()));
        match growth.reduce(|sum, change| sum + change).map(|growth| add(self.counters.named_pins, growth)) {
            Some(count) if count > NAMED_PINS_MAX => {
                Err(Error::no_space(format!("there are {NAMED_PINS_MAX} named snapshots already; delete some")))
            }
            count => Ok(count),
        }
    }

    /// Returns how many fragments it made.
    fn apply_file(&mut self, file: InodeId, change: &FileChange<'_>, references: &mut References) -> u32 {
        let FileChange { old_size, patch } = change;
        let kept = patch.cut().map_or(*old_size, |cut| cut.min(*old_size));
        let mut holes: Vec<Range<u64>> = Vec::new();
        let overwritten = patch.extents().map(|extent| extent.offset..extent.end().min(kept));
        for range in overwritten.chain(iter::once(kept..*old_size)) {
            match holes.last_mut() {
                _ if range.is_empty() => {}
                Some(last) if last.end == range.start => last.end = range.end,
                _ => holes.push(range),
            }
        }
        let mut fragments = holes.into_iter().map(|hole| self.punch(file, hole, references)).sum();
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
        // A change to a folder's names replaces all that its row holds, so the hottest rows are never read.
        let replaced = is_new || (touch.kind == Kind::Dir && touch.changed);
        let mut activity = if replaced { Activity::default() } else { self.view().activity(inode) };
        activity.links = add(activity.links, touch.links);
        if activity.links == 0 {
            return self.discard(Entry { inode, kind: touch.kind });
        }
        // Nobody can have read what this batch makes, so it needs no record of when it changed.
        if touch.changed && !is_new {
            (activity.changed, activity.mtime_ns) = (self.position(), Some(self.now_ns));
        }
        activity.mtime_ns = touch.mtime_ns.or(activity.mtime_ns);
        activity.fragments += fragments;
        if activity.fragments >= FRAGMENTS_MAX {
            activity.fragments = 0;
            self.queue_fragmented(inode);
        }
        if touch.recopy && !is_new {
            self.queue_chore(&Chore::Recopy { file: inode, offset: 0 });
        }
        if !is_new || activity.links > 1 || activity.mtime_ns.is_some() {
            self.set(Activity::key(inode), &activity);
        }
    }
}
