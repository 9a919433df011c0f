//! The operations on a file's bytes. The namespace never sees bytes, only which ranges of which blocks hold them.

use std::ops::Range;

use pactfs_types::config::BLOCK_BYTES_MAX;
use pactfs_types::coordinator::SIDE_READ_BYTES_MAX;
use pactfs_types::op::{self, FILE_BYTES_MAX, Located, LocatedBlock, PAGE_MAX, Piece, WriteAt};
use pactfs_types::{BlockId, Error, FsPath, InodeId, Result};
use rustc_hash::FxHashMap;

use super::Transaction;
use super::content::{Edit, Loan, Patch, SizeNeed};
use super::resolve::{READ, WRITE};
use crate::eras::Shape;
use crate::extents::Extent;
use crate::rows::size_key;
use crate::view::decode;

/// The extents of a range of a file as a transaction sees it, from its start up to `end`.
pub(super) struct Page {
    extents: Vec<Extent>,
    end: u64,
    end_of_file: bool,
}

impl Page {
    /// Adds an extent if there is room, and otherwise ends the page before it.
    fn add(&mut self, extent: Extent) -> bool {
        let fits = self.extents.len() < PAGE_MAX as usize;
        if !fits {
            (self.end, self.end_of_file) = (extent.offset, false);
        } else if !self.extents.last_mut().is_some_and(|last| last.absorb(&extent)) {
            self.extents.push(extent);
        }
        fits
    }
}

impl Transaction {
    pub(super) fn write(&mut self, path: &FsPath, mut at: WriteAt, pieces: &[Piece]) -> Result<()> {
        let file = self.open_file(path, WRITE)?;
        self.spend(pieces.len())?;
        for piece in pieces.iter().filter(|piece| piece.bytes > 0) {
            if piece.offset.saturating_add(piece.bytes) > BLOCK_BYTES_MAX {
                return Err(Error::invalid(format!("a write to {path} names bytes past the end of the largest block")));
            }
            let block = BlockId { txn: self.id, index: piece.block_index };
            let extent = |offset| Extent { offset, bytes: piece.bytes, block, block_offset: piece.offset };
            match &mut at {
                WriteAt::Offset(offset) => {
                    self.edit(file, Edit::Write(extent(*offset)), path)?;
                    *offset += u64::from(piece.bytes);
                }
                WriteAt::End => self.edit(file, Edit::Append(extent(0)), path)?,
            }
        }
        Ok(())
    }

    pub(super) fn truncate(&mut self, path: &FsPath, size: u64) -> Result<()> {
        let file = self.open_file(path, WRITE)?;
        self.edit(file, Edit::Truncate(size), path)
    }

    pub(super) fn edit(&mut self, file: InodeId, edit: Edit, path: &FsPath) -> Result<()> {
        let made = self.made(file);
        let snapshot_size = || if made { 0 } else { self.snapshot.view().size(file) };
        if self.writes.edit(file, edit, snapshot_size).is_ok() {
            return self.check_size();
        }
        if matches!(edit, Edit::Append(_)) {
            // The refusal tells the caller something about the size.
            self.read_size(file);
        }
        Err(Error::invalid(format!("{path} would reach past {FILE_BYTES_MAX} bytes, the most that a file can hold")))
    }

    pub(super) fn clone_bytes(&mut self, original: InodeId, copy: InodeId, from: &FsPath) -> Result<()> {
        let size = self.read_size(original);
        let beneath = self.beneath(original);
        let loan = Loan { until: beneath.until.min(size), ..beneath };
        let count = self.snapshot.view().extents(loan.lender, 0..loan.until).count();
        if count > self.unborrowed_extents_max {
            let own = self.writes.contents.get(&original).map(|content| Vec::from_iter(content.patch().extents()));
            self.reads.whole(loan.lender);
            self.writes.borrowed += count;
            let edits = [Edit::Truncate(size), Edit::Borrow(loan)].into_iter();
            return edits
                .chain(own.into_iter().flatten().map(Edit::Write))
                .try_for_each(|it| self.edit(copy, it, from));
        }
        let mut offset = 0;
        let mut stored_to = 0;
        while offset < size {
            let page = self.read_page(original, offset..size);
            for extent in page.extents {
                self.edit(copy, Edit::Write(extent), from)?;
                stored_to = extent.end();
            }
            offset = page.end;
        }
        if stored_to < size { self.edit(copy, Edit::Truncate(size), from) } else { Ok(()) }
    }

    /// What of the snapshot shows through this transaction's writes to a file.
    fn beneath(&self, file: InodeId) -> Loan {
        let patch = self.writes.contents.get(&file).map(|content| content.patch());
        let until = if self.made(file) { 0 } else { patch.and_then(Patch::cut).unwrap_or(u64::MAX) };
        patch.and_then(Patch::loan).unwrap_or(Loan { lender: file, until })
    }

    /// A side read found all of the range in the snapshot's extents, so we need not look for them again. A client that
    /// says so falsely only makes its own commit conflict.
    pub(super) fn has_read(&mut self, path: &FsPath, offset: u64, length: u64) -> Result<()> {
        let file = self.open_file(path, READ)?;
        let end = offset.checked_add(length).filter(|_| length <= SIDE_READ_BYTES_MAX);
        let end = end.ok_or_else(|| Error::invalid(format!("no side read of {path} can have been so long")))?;
        self.reads.range(file, offset..end, |part| part.end - part.start);
        Ok(())
    }

    pub fn locate(&mut self, path: &FsPath, offset: u64, length: u64) -> Result<Located> {
        let file = self.open_file(path, READ)?;
        let page = self.read_page(file, offset..offset.saturating_add(length));
        let mut located = Located { end: page.end, end_of_file: page.end_of_file, extents: vec![], blocks: vec![] };
        let mut indexes = FxHashMap::default();
        for Extent { offset, bytes, block, block_offset } in page.extents {
            let index = *indexes.entry(block).or_insert(located.blocks.len());
            if index == located.blocks.len() {
                located.blocks.push(self.locate_block(block)?);
            }
            located.extents.push(op::Extent { file_offset: offset, bytes, block: index as u32, block_offset });
        }
        Ok(located)
    }

    fn locate_block(&self, id: BlockId) -> Result<LocatedBlock> {
        let mut located =
            LocatedBlock { id, bytes: 0, datanodes: Default::default(), unlisted: Vec::new(), tickets: Vec::new() };
        if id.txn != self.id {
            let block = self.view().block(id).ok_or_else(|| self.snapshot_lost())?;
            located.bytes = block.bytes;
            located.datanodes.extend(block.copies.iter().map(|&(datanode, _)| datanode));
        }
        Ok(located)
    }

    pub(super) fn read_size(&mut self, file: InodeId) -> u64 {
        match self.writes.contents.get(&file).map(|content| content.patch()) {
            Some(patch) => {
                let size = patch.size();
                self.rely_on(file, patch.need_of_size());
                size
            }
            None if self.made(file) => 0,
            None => self.read_bytes(size_key(file)).map_or(0, |row| decode::<Shape>(&row).size),
        }
    }

    fn rely_on(&mut self, file: InodeId, need: SizeNeed) {
        match need {
            _ if self.made(file) => {}
            SizeNeed::Nothing => {}
            SizeNeed::AtLeast(size) => self.reads.size_at_least(file, size),
            SizeNeed::Unchanged => drop(self.read_bytes(size_key(file))),
        }
    }

    /// Reads as much of the start of `range` as fits in a page. Only what shows through this transaction's own writes
    /// counts as read.
    fn read_page(&mut self, file: InodeId, range: Range<u64>) -> Page {
        if range.is_empty() {
            return Page { extents: Vec::new(), end: range.start, end_of_file: false };
        }
        let snapshot = self.snapshot.view();
        let unedited;
        let patch = match self.writes.contents.get(&file) {
            Some(content) => content.patch(),
            None => {
                unedited = Patch::new(snapshot.size(file));
                &unedited
            }
        };
        let Loan { lender, until: shown_to } = self.beneath(file);
        let within = range.start..patch.size().clamp(range.start, range.end);
        let mut page = Page { extents: Vec::new(), end: within.end, end_of_file: patch.size() < range.end };
        let own_extents = patch.meeting(within.clone()).filter_map(|extent| extent.cut_to(within.clone()));
        let mut gap_start = within.start;
        for own in own_extents.map(Some).chain([None]) {
            let gap = gap_start..own.map_or(within.end, |own| own.offset).min(shown_to);
            let shown = snapshot.extents(lender, gap.clone()).filter_map(|extent| extent.cut_to(gap.clone()));
            let stored_bytes = shown.take_while(|&extent| page.add(extent)).map(|extent| u64::from(extent.bytes)).sum();
            let read = gap.start..gap.end.min(page.end);
            self.reads.range(lender, read.clone(), |part| {
                let extents =
                    || snapshot.extents(lender, part.clone()).filter_map(|extent| extent.cut_to(part.clone()));
                if part == read { stored_bytes } else { extents().map(|extent| u64::from(extent.bytes)).sum() }
            });
            match own {
                Some(own) if page.end == within.end && page.add(own) => gap_start = own.end(),
                _ => break,
            }
        }
        let need = patch.need_of_read_to(if page.end_of_file { range.end } else { page.end });
        self.rely_on(file, need);
        page
    }
}
