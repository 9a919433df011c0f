//! What a transaction has done to one file's bytes.
//!
//! Writes, appends and truncates read nothing: at commit they apply to the file as it then is. So they are kept as a
//! list of edits, beside the patch that those come to on the snapshot's file. The patch serves the transaction's own
//! reads, and its commit too, unless an append has to move because the file's size has changed.
//!
//! A large copy does not hold its original's extents. It has a [`Loan`] of them, beneath its own.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::iter;
use std::ops::Bound::{Excluded, Unbounded};
use std::ops::Range;

use pactfs_types::InodeId;
use pactfs_types::op::FILE_BYTES_MAX;

use crate::extents::Extent;

#[derive(Clone, Copy, Debug)]
pub(super) enum Edit {
    Write(Extent),
    /// The extent's own offset is ignored.
    Append(Extent),
    Truncate(u64),
    /// Only for a new file that has just been given its size.
    Borrow(Loan),
}

/// The first bytes of a file of the snapshot, which show wherever the borrower has written none.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Loan {
    pub lender: InodeId,
    pub until: u64,
}

/// An edit would reach past [`FILE_BYTES_MAX`].
#[derive(Debug)]
pub(crate) struct TooLarge;

/// The sum of some edits to a base file of a given size.
#[derive(Clone, Debug)]
pub(crate) struct Patch {
    base_size: u64,
    size: u64,
    /// Keyed by their ends.
    extents: BTreeMap<u64, Extent>,
    /// The least size that the file was truncated to. None of the base shows from there on.
    cut: Option<u64>,
    /// The furthest end of a write at a stated offset.
    written_to: u64,
    /// Whether some extent is where it is because of `base_size`.
    floats: bool,
    loan: Option<Loan>,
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
            extents: BTreeMap::new(),
            cut: None,
            written_to: 0,
            floats: false,
            loan: None,
        }
    }

    fn replay(base_size: u64, edits: &[Edit]) -> Result<Self, TooLarge> {
        let mut patch = Self::new(base_size);
        edits.iter().try_for_each(|&edit| patch.apply(edit))?;
        Ok(patch)
    }

    pub(super) fn size(&self) -> u64 {
        self.size
    }

    /// The ranges of a file of `base_size` that this overwrites or cuts off, in order and apart.
    pub fn hides(&self, base_size: u64) -> Vec<Range<u64>> {
        let kept = self.cut.map_or(base_size, |cut| cut.min(base_size));
        let overwritten = self.extents().map(|extent| extent.offset..extent.end().min(kept));
        let mut ranges: Vec<Range<u64>> = Vec::new();
        for range in overwritten.chain(iter::once(kept..base_size)).filter(|range| !range.is_empty()) {
            match ranges.last_mut() {
                Some(last) if last.end == range.start => last.end = range.end,
                _ => ranges.push(range),
            }
        }
        ranges
    }

    pub fn cut(&self) -> Option<u64> {
        self.cut
    }

    /// The size that this leaves of a file of `base_size`, which must be the patch's own if it floats.
    pub fn size_over(&self, base_size: u64) -> u64 {
        if self.floats || self.cut.is_some() { self.size } else { base_size.max(self.written_to) }
    }

    pub fn extents(&self) -> impl Iterator<Item = Extent> {
        self.extents.values().copied()
    }

    pub fn loan(&self) -> Option<Loan> {
        self.loan
    }

    /// The parts of `beneath` that none of its own extents cover.
    pub fn showing(&self, beneath: Extent) -> impl Iterator<Item = Extent> {
        let covers = move || self.meeting(beneath.offset..beneath.end());
        let starts = iter::once(0).chain(covers().map(|cover| cover.end()));
        let ends = covers().map(|cover| cover.offset).chain([u64::MAX]);
        starts.zip(ends).filter_map(move |(start, end)| beneath.cut_to(start..end))
    }

    /// The extents that meet `range`, uncut.
    pub fn meeting(&self, range: Range<u64>) -> impl Iterator<Item = Extent> {
        let later = self.extents.range((Excluded(range.start), Unbounded)).map(|(_, &extent)| extent);
        later.take_while(move |extent| extent.offset < range.end)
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
    fn apply(&mut self, edit: Edit) -> Result<(), TooLarge> {
        match edit {
            Edit::Write(extent) => {
                self.place(extent)?;
                self.written_to = self.written_to.max(extent.end());
            }
            Edit::Append(extent) => {
                self.place(Extent { offset: self.size, ..extent })?;
                self.floats |= self.cut.is_none();
            }
            Edit::Truncate(size) if size > FILE_BYTES_MAX => return Err(TooLarge),
            Edit::Truncate(size) => {
                self.punch(size..u64::MAX);
                self.size = size;
                self.cut = Some(self.cut.map_or(size, |cut| cut.min(size)));
                self.floats &= size > 0;
                self.loan = self.loan.map(|loan| Loan { until: loan.until.min(size), ..loan });
            }
            Edit::Borrow(loan) => self.loan = Some(loan),
        }
        Ok(())
    }

    fn place(&mut self, extent: Extent) -> Result<(), TooLarge> {
        if extent.offset > FILE_BYTES_MAX - u64::from(extent.bytes) {
            return Err(TooLarge);
        }
        self.punch(extent.offset..extent.end());
        self.size = self.size.max(extent.end());
        let mut placed = extent;
        if let Some(mut before) = self.extents.get(&extent.offset).copied()
            && before.absorb(&extent)
        {
            self.extents.remove(&extent.offset);
            placed = before;
        }
        self.extents.insert(placed.end(), placed);
        Ok(())
    }

    fn punch(&mut self, range: Range<u64>) {
        for extent in self.meeting(range.clone()).collect::<Vec<_>>() {
            self.extents.remove(&extent.end());
            let remnants = [0..range.start, range.end..u64::MAX].into_iter().filter_map(|side| extent.cut_to(side));
            self.extents.extend(remnants.map(|remnant| (remnant.end(), remnant)));
        }
    }
}

pub(crate) struct Content {
    edits: Vec<Edit>,
    patch: Patch,
}

impl Content {
    pub(super) fn new(snapshot_size: u64) -> Self {
        Self { edits: Vec::new(), patch: Patch::new(snapshot_size) }
    }

    pub fn patch(&self) -> &Patch {
        &self.patch
    }

    pub(super) fn edit_count(&self) -> usize {
        self.edits.len()
    }

    pub(super) fn edit(&mut self, edit: Edit) -> Result<(), TooLarge> {
        self.patch.apply(edit)?;
        self.edits.push(edit);
        Ok(())
    }

    pub(super) fn roll_back(&mut self, edit_count: usize) {
        self.edits.truncate(edit_count);
        self.patch = Patch::replay(self.patch.base_size, &self.edits).expect("these edits applied before");
    }

    /// The patch for a file that has `size` now.
    pub fn patch_over(&self, size: u64) -> Result<Cow<'_, Patch>, TooLarge> {
        if self.patch.floats && size != self.patch.base_size {
            Patch::replay(size, &self.edits).map(Cow::Owned)
        } else {
            Ok(Cow::Borrowed(&self.patch))
        }
    }

    /// Every extent of which some part may be committed. An append that is overwritten now may not be once it moves.
    pub fn may_survive(&self) -> impl Iterator<Item = Extent> {
        let (fixed, floating) = if self.patch.floats { (None, &self.edits[..]) } else { (Some(&self.patch), &[][..]) };
        fixed.into_iter().flat_map(Patch::extents).chain(floating.iter().filter_map(|edit| match *edit {
            Edit::Write(extent) | Edit::Append(extent) => Some(extent),
            Edit::Truncate(_) | Edit::Borrow(_) => None,
        }))
    }
}
