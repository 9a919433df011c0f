//! The operations on a file's bytes. The namespace never sees bytes, only which ranges of which blocks hold them.

use std::ops::Range;

use pactfs_types::config::BLOCK_BYTES_MAX;
use pactfs_types::coordinator::SIDE_READ_BYTES_MAX;
use pactfs_types::file_map::{MAP_EXTENTS_MAX, MapWanted, SMALL_BITMAP_BYTES_PER_EXTENT};
use pactfs_types::op::{
    self, BaseLayout, FILE_BYTES_MAX, FileMap, Located, LocatedBlock, PAGE_MAX, Piece, ReadVersion, WriteAt,
};
use pactfs_types::open_files::FileVersion;
use pactfs_types::ticket::BaseId;
use pactfs_types::{BlockId, Error, FsPath, InodeId, Result, TxnId};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use super::Transaction;
use super::content::{FileEdit, Loan, Patch, SizeNeed};
use super::resolve::{READ, WRITE};
use crate::rows::base::{FileBase, PatchedPages};
use crate::rows::eras::Shape;
use crate::rows::extents::FileExtent;
use crate::rows::view::decode;
use crate::rows::{DirEntry, Inode, size_key};

/// More than any transaction can hold, so this only bounds the work that is done before one is refused.
const CLONED_EXTENTS_MAX: usize = 1 << 20;

/// The extents of a range of a file as a transaction sees it, from its start up to `end`.
pub(super) struct ExtentPage {
    extents: Vec<FileExtent>,
    end: u64,
    end_of_file: bool,
}

impl ExtentPage {
    /// Adds an extent if there is room, and otherwise ends the page before it.
    fn add(&mut self, extent: FileExtent) -> bool {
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
    pub(super) fn write(&mut self, path: &FsPath, at: WriteAt, pieces: &[Piece]) -> Result<()> {
        let file = self.open_to_write(path, pieces.len())?;
        self.lay_pieces(file, path, at, pieces)
    }

    pub(super) fn write_scattered(&mut self, path: &FsPath, writes: &[(u64, Piece)]) -> Result<()> {
        let file = self.open_to_write(path, writes.len())?;
        writes.iter().try_for_each(|&(offset, piece)| self.lay_pieces(file, path, WriteAt::Offset(offset), &[piece]))
    }

    fn open_to_write(&mut self, path: &FsPath, pieces: usize) -> Result<InodeId> {
        let (file, inode) = self.open_file(path, WRITE)?;
        self.spend(pieces)?;
        if pieces > 0 {
            self.disarm(file, inode);
        }
        Ok(file)
    }

    /// For [`Located::is_writable`]. `path` has just been read, so this adds nothing to the read set.
    fn is_writable(&mut self, path: &FsPath, file: InodeId, inode: &Inode) -> bool {
        let is_query = self.id == TxnId::default();
        !is_query && self.may(inode, WRITE) && self.held.guard(file).is_none() && self.open_file(path, WRITE).is_ok()
    }

    fn lay_pieces(&mut self, file: InodeId, path: &FsPath, mut at: WriteAt, pieces: &[Piece]) -> Result<()> {
        for piece in pieces.iter().filter(|piece| piece.bytes > 0) {
            if piece.offset.saturating_add(piece.bytes) > BLOCK_BYTES_MAX {
                return Err(Error::invalid(format!("a write to {path} names bytes past the end of the largest block")));
            }
            let block = BlockId { txn: self.id, index: piece.block_index };
            let extent = |offset| FileExtent { offset, bytes: piece.bytes, block, block_offset: piece.offset };
            match &mut at {
                WriteAt::Offset(offset) => {
                    self.edit(file, FileEdit::Write(extent(*offset)), path)?;
                    *offset += u64::from(piece.bytes);
                }
                WriteAt::End => self.edit(file, FileEdit::Append(extent(0)), path)?,
            }
        }
        Ok(())
    }

    pub(super) fn edit_at(&mut self, path: &FsPath, edit: FileEdit) -> Result<()> {
        let (file, inode) = self.open_file(path, WRITE)?;
        self.disarm(file, inode);
        self.edit(file, edit, path)
    }

    /// Call this before changing a file's bytes, or its owner's rights would go to another user's program.
    pub(super) fn disarm(&mut self, file: InodeId, inode: Inode) {
        let mode = inode.mode_without_set_id();
        if mode != inode.mode && !self.owns(&inode) {
            self.put_inode(file, &Inode { mode, ..inode });
        }
    }

    pub(super) fn edit(&mut self, file: InodeId, edit: FileEdit, path: &FsPath) -> Result<()> {
        self.check_unguarded(file, edit, path)?;
        self.expect_snapshots_bytes(DirEntry { inode: file, kind: op::Kind::File });
        let (made, is_mounts) = (self.made(file), self.open_files.own == Some(file));
        let snapshot_size = || if made { 0 } else { self.snapshot.view().size(file) };
        if self.writes.edit(file, edit, snapshot_size).is_ok() {
            self.writes
                .contents
                .get_mut(&file)
                .filter(|_| !is_mounts)
                .into_iter()
                .for_each(|it| it.note_commands_edit());
            return self.check_size();
        }
        if matches!(edit, FileEdit::Append(_)) {
            // The refusal tells the caller something about the size.
            self.read_size(file);
            self.parents.blind_files.remove(&file);
        }
        Err(Error::invalid(format!("{path} would reach past {FILE_BYTES_MAX} bytes, the most that a file can hold")))
    }

    /// What of the snapshot shows through this transaction's writes to a file.
    fn beneath(&self, file: InodeId) -> SmallVec<[Loan; 1]> {
        match self.writes.contents.get(&file).map(|content| content.patch()) {
            Some(patch) if self.made(file) => patch.loans().into(),
            None if self.made(file) => SmallVec::new(),
            patch => [Loan { lender: file, start: 0, until: patch.and_then(Patch::cut).unwrap_or(u64::MAX) }].into(),
        }
    }

    fn extents_lent(&self, loan: Loan) -> usize {
        self.snapshot.view().extents(loan.lender, loan.lent_in(0..u64::MAX)).count()
    }

    /// For [`Op::AppendClone`](op::Op::AppendClone).
    pub(super) fn append_clone(&mut self, from: &FsPath, to: &FsPath) -> Result<()> {
        let (lender, file) = (self.open_file(from, READ)?.0, self.open_file(to, WRITE)?.0);
        if !self.made(file) || self.made(lender) || self.writes.contents.contains_key(&lender) {
            return Err(Error::invalid(format!("{to} must be new, and {from} as the transaction has found it")));
        }
        self.check_kept(lender, from)?;
        let start = self.read_size(file);
        let loan = Loan { lender, start, until: start.saturating_add(self.read_size(lender)) };
        self.reads.whole(lender);
        self.writes.borrowed += self.extents_lent(loan);
        [FileEdit::Truncate(loan.until), FileEdit::Borrow(loan)]
            .into_iter()
            .try_for_each(|edit| self.edit(file, edit, to))
    }

    /// The edits that would give an empty file the same bytes.
    pub(super) fn edits_that_make(&mut self, original: InodeId, from: &FsPath) -> Result<Vec<FileEdit>> {
        self.check_kept(original, from)?;
        let size = self.read_size(original);
        let loans =
            Vec::from_iter(self.beneath(original).into_iter().map(|it| Loan { until: it.until.min(size), ..it }));
        let count = loans.iter().map(|&loan| self.extents_lent(loan)).sum::<usize>();
        if count > self.unborrowed_extents_max {
            loans.iter().for_each(|loan| self.reads.whole(loan.lender));
            self.writes.borrowed += count;
            let own = self.writes.contents.get(&original).into_iter().flat_map(|it| it.patch().edits_over_loan());
            let borrowing = loans.into_iter().map(FileEdit::Borrow);
            return Ok([FileEdit::Truncate(size)].into_iter().chain(borrowing).chain(own).collect());
        }
        let (mut edits, mut offset, mut stored_to) = (Vec::new(), 0, 0);
        while offset < size {
            let page = self.read_page(original, offset..size);
            stored_to = page.extents.last().map_or(stored_to, |last| last.end());
            edits.extend(page.extents.into_iter().map(FileEdit::Write));
            if edits.len() > CLONED_EXTENTS_MAX {
                return Err(Error::invalid(format!(
                    "a file of {from} is in too many pieces to be cloned; copy its bytes"
                )));
            }
            offset = page.end;
        }
        edits.extend((stored_to < size).then_some(FileEdit::Truncate(size)));
        Ok(edits)
    }

    pub(super) fn clone_range(
        &mut self,
        from: &FsPath,
        version: Option<FileVersion>,
        range: Range<u64>,
        to: &FsPath,
        offset: u64,
    ) -> Result<()> {
        let (original, _) = self.open_file(from, READ)?;
        let page = self.read_to_clone(from, original, version, range.clone())?;
        self.lay_page(page, range.start, to, offset)
    }

    pub(super) fn read_to_clone(
        &mut self,
        from: &FsPath,
        original: InodeId,
        version: Option<FileVersion>,
        range: Range<u64>,
    ) -> Result<ExtentPage> {
        self.expect_version(from, original, version)?;
        self.check_kept(original, from)?;
        let page = self.read_page(original, range.clone());
        self.spend(page.extents.len())?;
        if page.end < range.end && !page.end_of_file {
            return Err(Error::invalid(format!("that range of {from} is in too many pieces to be cloned at once")));
        }
        Ok(page)
    }

    /// Shares the blocks of a page that begins at `start` with the file `to`, from `offset` on.
    pub(super) fn lay_page(&mut self, page: ExtentPage, start: u64, to: &FsPath, offset: u64) -> Result<()> {
        let (file, inode) = self.open_file(to, WRITE)?;
        if page.end == start {
            return Ok(());
        }
        let end = offset.saturating_add(page.end - start);
        self.disarm(file, inode);
        self.edit(file, FileEdit::Extend(end), to)?;
        self.edit(file, FileEdit::Punch { start: offset, end }, to)?;
        let moved = |extent: FileExtent| FileExtent { offset: extent.offset - start + offset, ..extent };
        page.extents.into_iter().try_for_each(|extent| self.edit(file, FileEdit::Write(moved(extent)), to))
    }

    /// A side read found all of each range in the snapshot's extents, so we need not look for them again. A client that
    /// says so falsely only makes its own commit conflict.
    pub(super) fn has_read(&mut self, path: &FsPath, ranges: &[Range<u64>]) -> Result<()> {
        let (file, _) = self.open_file(path, READ)?;
        let is_short =
            |range: &Range<u64>| range.end.checked_sub(range.start).is_some_and(|it| it <= SIDE_READ_BYTES_MAX);
        if ranges.len() > PAGE_MAX as usize || !ranges.iter().all(is_short) {
            return Err(Error::invalid(format!("no side reads of {path} can have been so long, or so many")));
        }
        self.spend(ranges.len())?;
        ranges.iter().for_each(|range| self.reads.range(file, range.clone(), |part| part.end - part.start));
        Ok(())
    }

    pub(super) fn map(&mut self, path: &FsPath, wanted: MapWanted) -> Result<Option<FileMap>> {
        let ((file, _), snapshot) = (self.open_file(path, READ)?, self.snapshot.clone());
        self.check_kept(file, path)?;
        let Some(FileBase { id, size, bitmap_bytes, .. }) = snapshot.view().base(file) else { return Ok(None) };
        let (base, mut layout) = (BaseId { file, changed: id }, None);
        let (most, must_be_small) = (wanted.extents_max.min(MAP_EXTENTS_MAX) as usize, wanted.from.is_none());
        if must_be_small && bitmap_bytes > most * SMALL_BITMAP_BYTES_PER_EXTENT {
            return Ok(None);
        }
        if wanted.known != Some(base) {
            let from = wanted.from.unwrap_or(0).min(FILE_BYTES_MAX);
            let mut extents = Vec::from_iter(snapshot.view().base_extents(file, from..FILE_BYTES_MAX).take(most + 1));
            self.spend(extents.len())?;
            let left_out = (extents.len() > most).then(|| extents.remove(most));
            if must_be_small && left_out.is_some() {
                return Ok(None);
            }
            let start = extents.first().map_or(from, |first| from.min(first.offset));
            let window = start..left_out.map_or(FILE_BYTES_MAX, |next| next.offset);
            let (extents, blocks) = self.locate_extents(extents)?;
            layout = Some(BaseLayout { window, extents, blocks, proof_macs: Vec::new() });
        }
        Ok(snapshot.view().patched_pages(file).map(|PatchedPages { page_bytes, bits }| FileMap {
            base,
            size,
            page_bytes,
            patched: bits.into(),
            layout,
            terms: None,
            ticket_macs: Vec::new(),
        }))
    }

    pub(super) fn locate(&mut self, path: &FsPath, offset: u64, length: u64) -> Result<Located> {
        let (file, inode) = self.open_file(path, READ)?;
        let is_writable = length <= SIDE_READ_BYTES_MAX && self.is_writable(path, file, &inode);
        self.check_kept(file, path)?;
        let (range, edits) = (offset..offset.saturating_add(length), self.held.version_at(path));
        let page = self.as_of(file, edits, |this| this.read_page(file, range));
        // To find the end of the file is to read what would follow it.
        let read = offset..page.end.saturating_add(page.end_of_file.into());
        let version = self.writes.contents.get(&file).map_or(ReadVersion::unedited(file), |it| it.version(file, read));
        let (extents, blocks) = self.locate_extents(page.extents)?;
        Ok(Located {
            end: page.end,
            end_of_file: page.end_of_file,
            extents,
            blocks,
            version,
            is_writable,
            holders: vec![],
        })
    }

    fn locate_extents(&self, found: Vec<FileExtent>) -> Result<(Vec<op::Extent>, Vec<LocatedBlock>)> {
        let (mut extents, mut blocks, mut indexes) = (Vec::new(), Vec::new(), FxHashMap::default());
        for FileExtent { offset, bytes, block, block_offset } in found {
            let index = *indexes.entry(block).or_insert(blocks.len());
            if index == blocks.len() {
                blocks.push(self.locate_block(block)?);
            }
            extents.push(op::Extent { file_offset: offset, bytes, block: index as u32, block_offset });
        }
        Ok((extents, blocks))
    }

    /// In a narrow snapshot, any other file's extents may have gone, and would be taken for holes.
    fn check_kept(&self, file: InodeId, path: &FsPath) -> Result<()> {
        if self.snapshot.kept_files().is_some_and(|files| !files.contains(file)) {
            return Err(Error::invalid(format!(
                "this snapshot keeps only its job's input, and not the bytes of {path}"
            )));
        }
        Ok(())
    }

    fn locate_block(&self, id: BlockId) -> Result<LocatedBlock> {
        let mut located = LocatedBlock {
            id,
            bytes: 0,
            datanodes: Default::default(),
            nonces: Default::default(),
            down: Vec::new(),
            unlisted: Vec::new(),
            tickets: Vec::new(),
            fragments: Vec::new(),
        };
        if id.txn != self.id {
            let block = self.view().block(id).ok_or_else(|| self.snapshot_lost())?;
            located.bytes = block.bytes;
            located.datanodes.extend(block.copies.iter().map(|&(datanode, _)| datanode));
            located.fragments.extend(block.readable_fragments().iter().map(|it| (it.number, it.datanode)));
            located.datanodes.extend(located.fragments.iter().map(|&(_, datanode)| datanode));
            located.nonces.extend(block.pieces().take(located.datanodes.len()).map(|(_, nonce)| nonce));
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
    fn read_page(&mut self, file: InodeId, range: Range<u64>) -> ExtentPage {
        if range.is_empty() {
            return ExtentPage { extents: Vec::new(), end: range.start, end_of_file: false };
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
        let loans = self.beneath(file);
        let within = range.start..patch.size().clamp(range.start, range.end);
        let mut page = ExtentPage { extents: Vec::new(), end: within.end, end_of_file: patch.size() < range.end };
        let own_extents = patch.meeting(within.clone()).filter_map(|extent| extent.cut_to(within.clone()));
        let mut gap_start = within.start;
        for own in own_extents.map(Some).chain([None]) {
            let gap = gap_start..own.map_or(within.end, |own| own.offset);
            let parts = patch.unpunched(gap).flat_map(|part| {
                let later = &loans[loans.partition_point(|loan| loan.until <= part.start)..];
                later
                    .iter()
                    .take_while(move |loan| loan.start < part.end)
                    .map(move |&loan| (loan, part.start..part.end))
            });
            for (loan, part) in parts {
                if part.start.max(loan.start) >= page.end {
                    break;
                }
                let extents_in = |range: Range<u64>| snapshot.extents(loan.lender, range);
                let bytes_of = |extent: FileExtent| u64::from(extent.bytes);
                let shown = extents_in(loan.lent_in(part.clone())).take_while(|&extent| page.add(loan.shift(extent)));
                let stored_bytes = shown.map(bytes_of).sum();
                let read = loan.lent_in(part.start..part.end.min(page.end));
                self.reads.range(loan.lender, read.clone(), |new| {
                    if new == read { stored_bytes } else { extents_in(new).map(bytes_of).sum() }
                });
            }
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
