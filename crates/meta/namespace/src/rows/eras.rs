//! Which rows hold a file's extents, so that one small row can drop or adopt any number of them.
//!
//! An extent's key has an *era*, and the row of a file's size says which era counts for the extents that end in each
//! stretch of it. Nearly every file has only era 0. A truncation that would cut off too many extents for one commit
//! begins a new era there instead, and deferred work drops what no longer counts. A [large copy](crate::staging) does the reverse.
//!
//! A file without that row has no extents. So a reader that finds it pruned finds nothing, rather than a past era's.

use std::iter;
use std::ops::Range;

use pactfs_store::Row;
use pactfs_types::format::Since;
use pactfs_types::{InodeId, Position};
use serde::{Deserialize, Serialize};

use crate::rows::patch_log::PatchLog;
use crate::rows::size_key;
use crate::rows::view::{ReadView, decode};

/// Every read of the file decodes them all. Only a truncation further out than all the others adds to them.
pub(crate) const ERAS_MAX: usize = 64;

/// So many may begin because their commit has cut much from other files. Each further one takes a long cut of its own, or a
/// user could cheaply make many files that are all slow to search.
pub(crate) const CHEAP_ERAS_MAX: usize = 2;

/// The row of a file's size.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Shape {
    pub size: u64,
    /// Each era after 0, with the offset beyond which its extents end. Both ascend.
    eras: Vec<(u64, u64)>,
    #[serde(with = "Since::<8>")]
    pub log: Option<PatchLog>,
}

/// The extents of one era that end beyond `after`, and no further than `until`.
#[derive(Clone, Copy)]
pub(crate) struct Stretch {
    pub era: u64,
    pub after: u64,
    pub until: u64,
}

impl Shape {
    pub fn of(size: u64) -> Self {
        Self { size, ..Self::default() }
    }

    pub fn all_in(era: u64) -> Self {
        Self { size: 0, eras: vec![(era, 0)], log: None }
    }

    pub fn with_log(self, log: PatchLog) -> Self {
        Self { log: Some(log), ..self }
    }

    /// The numbers of the file's patches.
    pub fn patches(&self) -> Range<u64> {
        self.log.map_or(0..0, |log| log.numbers())
    }

    pub fn has_patches(&self) -> bool {
        !self.patches().is_empty()
    }

    /// The last batch that changed the size in this row.
    pub fn resized(row: &Row) -> Position {
        decode::<Self>(&row.value).log.map_or(row.written, |log| log.resized)
    }

    pub fn era_of(&self, end: u64) -> u64 {
        self.eras.iter().rfind(|&&(_, after)| after < end).map_or(0, |&(era, _)| era)
    }

    /// Where the extents are that end beyond `offset`.
    pub fn stretches(self, offset: u64) -> impl Iterator<Item = Stretch> {
        let mut eras = iter::once((0, 0)).chain(self.eras).peekable();
        let all = iter::from_fn(move || {
            let (era, after) = eras.next()?;
            Some(Stretch { era, after: after.max(offset), until: eras.peek().map_or(u64::MAX, |&(_, next)| next) })
        });
        all.filter(|stretch| stretch.after < stretch.until)
    }

    /// Has a new era count for the extents that end beyond `offset`, from the batch at `position` on.
    pub fn begin_era(&mut self, Position(position): Position, offset: u64) {
        // A number is never used again for one file, and an abandoned staging has taken an earlier position.
        let era = self.eras.last().map_or(position, |&(last, _)| position.max(last + 1));
        self.eras.retain(|&(_, after)| after < offset);
        self.eras.push((era, offset));
    }

    /// How many a cut at `offset` would leave, besides era 0 and its own.
    pub fn eras_before(&self, offset: u64) -> usize {
        self.eras.partition_point(|&(_, after)| after < offset)
    }
}

impl ReadView<'_> {
    pub(crate) fn shape(self, file: InodeId) -> Option<Shape> {
        self.get(&size_key(file))
    }
}
