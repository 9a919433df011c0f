//! Blind writes to a file's bytes: the edits that a transaction has made to one file.
//!
//! Writes, appends, holes and changes of size read nothing: at commit they apply to the file as it then is. So they are
//! kept as a list of edits, beside the patch that those come to on the snapshot's file. The patch serves the
//! transaction's own reads, and its commit too, unless an append has to move because the file's size has changed.
//!
//! A large copy does not hold its original's extents. It has a [`Loan`] of them, beneath its own, or one for each of several originals.

use std::borrow::Cow;
use std::ops::Range;
use std::{iter, mem};

use pactfs_types::InodeId;
use pactfs_types::op::{FILE_BYTES_MAX, ReadVersion};
use rangemap::{RangeMap, RangeSet};

use super::packed::{ExtentMap, PackedExtent};
use crate::rows::extents::FileExtent;

#[derive(Clone, Copy, Debug)]
pub(super) enum FileEdit {
    Write(FileExtent),
    /// The extent's own offset is ignored.
    Append(FileExtent),
    Truncate(u64),
    /// Only for a new file that has just been given its size, and after its other loans.
    Borrow(Loan),
    /// To at least this size.
    Extend(u64),
    Punch {
        start: u64,
        end: u64,
    },
}

/// The first bytes of a file of the snapshot, which show from `start` on wherever the borrower has written none.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Loan {
    pub lender: InodeId,
    /// These are offsets in the borrower.
    pub start: u64,
    pub until: u64,
}

impl Loan {
    /// What of the lender shows in a range of the borrower.
    pub fn lent_in(self, range: Range<u64>) -> Range<u64> {
        range.start.max(self.start) - self.start..range.end.min(self.until).saturating_sub(self.start)
    }

    /// Where one of the lender's extents shows.
    pub fn shift(self, extent: FileExtent) -> FileExtent {
        FileExtent { offset: extent.offset + self.start, ..extent }
    }
}

/// An edit would reach past [`FILE_BYTES_MAX`].
#[derive(Debug)]
pub(crate) struct TooLarge;

/// The sum of some edits to a base file of a given size.
#[derive(Clone, Debug)]
pub(crate) struct Patch {
    base_size: u64,
    size: u64,
    extents: ExtentMap,
    /// The least size that the file was truncated to. None of the base shows from there on.
    cut: Option<u64>,
    /// Where holes were punched. None of the base shows there either.
    punched: RangeSet<u64>,
    /// The furthest end of a write at a stated offset, or of an extension.
    written_to: u64,
    /// Whether some extent is where it is because of `base_size`.
    floats: bool,
    /// In order, and apart.
    loans: Vec<Loan>,
}

/// What must still be true of a file's size at commit, for a read to have been right.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum SizeNeed {
    Nothing,
    AtLeast(u64),
    Unchanged,
}

impl Patch {
    pub(super) fn new(base_size: u64) -> Self {
        Self {
            base_size,
            size: base_size,
            extents: ExtentMap::default(),
            cut: None,
            punched: RangeSet::new(),
            written_to: 0,
            floats: false,
            loans: Vec::new(),
        }
    }

    fn replay(base_size: u64, mut edits: impl Iterator<Item = FileEdit>) -> Result<Self, TooLarge> {
        let mut patch = Self::new(base_size);
        edits.try_for_each(|edit| patch.apply(edit))?;
        Ok(patch)
    }

    pub(super) fn size(&self) -> u64 {
        self.size
    }

    /// The ranges of a file of `base_size` that this overwrites or cuts off, in order and apart.
    pub fn hides(&self, base_size: u64) -> Vec<Range<u64>> {
        let kept = self.cut.map_or(base_size, |cut| cut.min(base_size));
        let overwritten = self.extents().map(|extent| extent.offset..extent.end()).chain(self.punched.iter().cloned());
        let mut hidden = Vec::from_iter(overwritten.map(|range| range.start..range.end.min(kept)));
        hidden.push(kept..base_size);
        hidden.retain(|range| !range.is_empty());
        hidden.sort_unstable_by_key(|range| range.start);
        hidden.dedup_by(|next, last| {
            let joins = next.start <= last.end;
            if joins {
                last.end = last.end.max(next.end);
            }
            joins
        });
        hidden
    }

    /// Whether this overwrites or punches at least `count` separate ranges of a file of `base_size`.
    pub fn overwrites_ranges(&self, base_size: u64, count: usize) -> bool {
        let (kept, mut reached) = (self.cut.map_or(base_size, |cut| cut.min(base_size)), None);
        let overwriting = self.extents().take_while(|extent| extent.offset < kept);
        let starts = overwriting.filter(|extent| reached.replace(extent.end()) != Some(extent.offset)).map(drop);
        starts.chain(self.punched.iter().take_while(|hole| hole.start < kept).map(drop)).take(count).count() == count
    }

    /// The parts of a file of `base_size` that this leaves as holes, in order and apart.
    pub fn holes_over(&self, base_size: u64) -> Vec<Range<u64>> {
        let hidden = if self.punches() || self.cut.is_some() { self.hides(base_size) } else { Vec::new() };
        let gaps = hidden.into_iter().flat_map(|range| {
            let written = self.meeting(range.clone()).map(|extent| extent.offset..extent.end());
            let mut start = range.start;
            written.chain(iter::once(range.end..range.end)).map(move |it| mem::replace(&mut start, it.end)..it.start)
        });
        gaps.filter(|gap| !gap.is_empty()).collect()
    }

    /// Whether this leaves all the bytes of a file of `base_size` as they are.
    pub fn only_appends_to(&self, base_size: u64) -> bool {
        self.cut.is_none_or(|cut| cut >= base_size) && !self.overwrites_ranges(base_size, 1)
    }

    /// The parts of `range` in which no hole was punched.
    pub(super) fn unpunched(&self, range: Range<u64>) -> impl Iterator<Item = Range<u64>> {
        let holes = (!range.is_empty()).then(|| self.punched.overlapping(range.clone())).into_iter().flatten();
        let mut start = range.start;
        let gaps = holes.cloned().chain(iter::once(range.end..range.end));
        gaps.map(move |hole| mem::replace(&mut start, hole.end)..hole.start).filter(|gap| !gap.is_empty())
    }

    pub fn punches(&self) -> bool {
        !self.punched.is_empty()
    }

    pub fn cut(&self) -> Option<u64> {
        self.cut
    }

    /// The size that this leaves of a file of `base_size`, which must be the patch's own if it floats.
    pub fn size_over(&self, base_size: u64) -> u64 {
        if self.floats || self.cut.is_some() { self.size } else { base_size.max(self.written_to) }
    }

    pub fn extents(&self) -> impl Iterator<Item = FileExtent> {
        self.extents.ending_after(0)
    }

    pub fn loans(&self) -> &[Loan] {
        &self.loans
    }

    /// The parts of `beneath` that none of its own extents cover, and in which no hole was punched.
    pub fn showing(&self, beneath: FileExtent) -> impl Iterator<Item = FileExtent> {
        let covers = move || self.meeting(beneath.offset..beneath.end());
        let starts = iter::once(0).chain(covers().map(|cover| cover.end()));
        let ends = covers().map(|cover| cover.offset).chain([u64::MAX]);
        let uncovered = starts.zip(ends).filter_map(move |(start, end)| beneath.cut_to(start..end));
        uncovered.flat_map(|part| self.unpunched(part.offset..part.end()).filter_map(move |range| part.cut_to(range)))
    }

    /// The edits that lay this over a loan of its base.
    pub(super) fn edits_over_loan(&self) -> impl Iterator<Item = FileEdit> {
        let holes = self.punched.iter().map(|hole| FileEdit::Punch { start: hole.start, end: hole.end });
        holes.chain(self.extents().map(FileEdit::Write))
    }

    /// The extents that meet `range`, uncut.
    pub fn meeting(&self, range: Range<u64>) -> impl Iterator<Item = FileExtent> {
        self.extents.ending_after(range.start).take_while(move |extent| extent.offset < range.end)
    }

    /// What a read that asked for the bytes up to `end` relies on.
    pub(super) fn need_of_read_to(&self, end: u64) -> SizeNeed {
        if !self.floats && (self.cut.is_some() || end <= self.written_to) {
            SizeNeed::Nothing
        } else if end <= self.base_size {
            // The read neither met the end of the file nor an append, and will not while the file is this long.
            SizeNeed::AtLeast(end)
        } else {
            SizeNeed::Unchanged
        }
    }

    pub(super) fn need_of_size(&self) -> SizeNeed {
        if self.cut.is_some() { SizeNeed::Nothing } else { SizeNeed::Unchanged }
    }

    /// Changes nothing if it fails.
    fn apply(&mut self, edit: FileEdit) -> Result<(), TooLarge> {
        match edit {
            FileEdit::Write(extent) => {
                self.place(extent)?;
                self.written_to = self.written_to.max(extent.end());
            }
            FileEdit::Append(extent) => {
                self.place(FileExtent { offset: self.size, ..extent })?;
                self.floats |= self.cut.is_none();
            }
            FileEdit::Truncate(size) | FileEdit::Extend(size) if size > FILE_BYTES_MAX => return Err(TooLarge),
            FileEdit::Extend(size) => (self.size, self.written_to) = (self.size.max(size), self.written_to.max(size)),
            FileEdit::Punch { start, end } if start >= end => {}
            FileEdit::Punch { start, end } => {
                self.punch(start..end);
                self.punched.insert(start..end);
            }
            FileEdit::Truncate(size) => {
                self.punch(size..u64::MAX);
                self.size = size;
                self.cut = Some(self.cut.map_or(size, |cut| cut.min(size)));
                self.floats &= size > 0;
                while self.loans.pop_if(|loan| loan.start > size).is_some() {}
                self.loans.last_mut().into_iter().for_each(|loan| loan.until = loan.until.min(size));
            }
            FileEdit::Borrow(loan) => {
                if loan.start < loan.until {
                    self.punched.remove(loan.start..loan.until);
                }
                self.loans.push(loan);
            }
        }
        Ok(())
    }

    fn place(&mut self, extent: FileExtent) -> Result<(), TooLarge> {
        if extent.offset > FILE_BYTES_MAX - u64::from(extent.bytes) {
            return Err(TooLarge);
        }
        self.punch(extent.offset..extent.end());
        self.size = self.size.max(extent.end());
        let mut placed = extent;
        if let Some(mut before) = self.extents.ending_at(extent.offset)
            && before.absorb(&extent)
        {
            self.extents.remove(extent.offset);
            placed = before;
        }
        self.extents.insert(placed);
        Ok(())
    }

    fn punch(&mut self, range: Range<u64>) {
        for extent in self.meeting(range.clone()).collect::<Vec<_>>() {
            self.extents.remove(extent.end());
            let remnants = [0..range.start, range.end..u64::MAX].into_iter().filter_map(|side| extent.cut_to(side));
            remnants.for_each(|remnant| self.extents.insert(remnant));
        }
    }
}

/// An edit in half the memory. Nearly all are writes.
#[derive(Clone, Copy)]
enum KeptEdit {
    Write {
        end: u64,
        extent: PackedExtent,
    },
    /// A place in [`FileEdits::others`].
    Other(u32),
}

pub(crate) struct FileEdits {
    edits: Vec<KeptEdit>,
    others: Vec<FileEdit>,
    patch: Patch,
    /// For the bytes that edits have overwritten or cut off, the number of the last to do so, from 1.
    rewrites: RangeMap<u64, u32>,
    /// The places in `edits` of those that no mount has made.
    pub(super) by_commands: Vec<u32>,
}

impl FileEdits {
    pub(super) fn new(snapshot_size: u64) -> Self {
        Self {
            edits: Vec::new(),
            others: Vec::new(),
            patch: Patch::new(snapshot_size),
            rewrites: RangeMap::new(),
            by_commands: Vec::new(),
        }
    }

    pub fn patch(&self) -> &Patch {
        &self.patch
    }

    fn edits(&self) -> impl Iterator<Item = FileEdit> {
        self.edits.iter().map(|&edit| match edit {
            KeptEdit::Write { end, extent } => FileEdit::Write(self.patch.extents.unpack(end, extent)),
            KeptEdit::Other(place) => self.others[place as usize],
        })
    }

    pub(super) fn edit_count(&self) -> usize {
        self.edits.len()
    }

    pub(super) fn edit(&mut self, edit: FileEdit) -> Result<(), TooLarge> {
        let size = self.patch.size;
        self.patch.apply(edit)?;
        self.edits.push(match edit {
            FileEdit::Write(extent) => KeptEdit::Write { end: extent.end(), extent: self.patch.extents.pack(extent) },
            other => {
                self.others.push(other);
                KeptEdit::Other(self.others.len() as u32 - 1)
            }
        });
        let rewritten = match edit {
            FileEdit::Write(extent) => extent.offset..extent.end().min(size),
            FileEdit::Punch { start, end } => start..end.min(size),
            // What is written there afterwards does not continue the older bytes either.
            FileEdit::Truncate(cut) if cut < size => cut..u64::MAX,
            FileEdit::Truncate(_) | FileEdit::Append(_) | FileEdit::Borrow(_) | FileEdit::Extend(_) => 0..0,
        };
        if !rewritten.is_empty() {
            self.rewrites.insert(rewritten, self.edits.len() as u32);
        }
        Ok(())
    }

    pub(super) fn roll_back(&mut self, edit_count: usize) {
        *self = self.first(edit_count);
    }

    fn first(&self, edit_count: usize) -> Self {
        let by_commands = self.by_commands.iter().copied().take_while(|&place| (place as usize) < edit_count).collect();
        let mut first = Self { by_commands, ..Self::new(self.patch.base_size) };
        self.edits().take(edit_count).for_each(|edit| first.edit(edit).expect("these edits applied before"));
        first
    }

    /// This applies to the last edit.
    pub(super) fn note_commands_edit(&mut self) {
        self.by_commands.push(self.edits.len() as u32 - 1);
    }

    /// They are numbered from 0. `None` if that one has not been made.
    pub(super) fn before_commands_edit(&self, number: u32) -> Option<Self> {
        Some(self.first(*self.by_commands.get(number as usize)? as usize))
    }

    /// What a read of `range` finds.
    pub(super) fn version(&self, inode: InodeId, range: Range<u64>) -> ReadVersion {
        let last_rewrite = self.rewrites.overlapping(range).map(|(_, &number)| number).max().unwrap_or(0);
        ReadVersion { inode, edits: self.edits.len() as u32, last_rewrite }
    }

    /// The patch for a file that has `size` now.
    pub fn patch_over(&self, size: u64) -> Result<Cow<'_, Patch>, TooLarge> {
        if self.patch.floats && size != self.patch.base_size {
            Patch::replay(size, self.edits()).map(Cow::Owned)
        } else {
            Ok(Cow::Borrowed(&self.patch))
        }
    }

    /// Every extent of which some part may be committed. An append that is overwritten now may not be once it moves.
    pub fn may_survive(&self) -> impl Iterator<Item = FileExtent> {
        let (fixed, floating) = if self.patch.floats { (None, Some(self.edits())) } else { (Some(&self.patch), None) };
        fixed.into_iter().flat_map(Patch::extents).chain(floating.into_iter().flatten().filter_map(|edit| match edit {
            FileEdit::Write(extent) | FileEdit::Append(extent) => Some(extent),
            FileEdit::Truncate(_) | FileEdit::Borrow(_) | FileEdit::Extend(_) | FileEdit::Punch { .. } => None,
        }))
    }
}
