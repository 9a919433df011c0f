//! A file's base and its patched pages, for a reader that keeps a map of the base and so needs no namenode for most reads.
//!
//! All of this is safe on a snapshot that is not pinned. Pruning can take an answer away, but cannot make it wrong.

use std::ops::Range;

use pactfs_types::{Format, InodeId, Position};

use crate::rows::eras::Shape;
use crate::rows::extents::FileExtent;
use crate::rows::size_key;
use crate::rows::view::{ReadView, decode};

const PAGE_BYTES_MIN: u64 = 4 << 10;
/// A larger file has larger pages, so that its bitmap has at most 32 KiB.
const PAGES_MAX: u64 = 1 << 18;

/// The extents that lie beneath a file's [patches](super::patches).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FileBase {
    /// Two snapshots that give the same id for a file have the same extents for it. A patch does not change the id.
    pub id: Position,
    /// The size of the file, which a patch can change.
    pub size: u64,
    pub has_patches: bool,
    /// The size of its [`PatchedPages`].
    pub bitmap_bytes: usize,
}

/// The pages of a file in which a patch may have changed something.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PatchedPages {
    /// A power of two.
    pub page_bytes: u64,
    /// Page `n` is bit `n % 8` of byte `n / 8`. Pages beyond these are clean, as far as the file reaches.
    pub bits: Vec<u8>,
}

impl<'a> ReadView<'a> {
    /// `None` if the file has no row for its size, or if format 8 was not in force.
    pub fn base(self, file: InodeId) -> Option<FileBase> {
        let row = self.row(&size_key(file)).filter(|_| self.had_format(Format(8), self.position()))?;
        let shape: Shape = decode(&row.value);
        let id = shape.log.map_or(row.written, |log| log.base);
        Some(FileBase { id, size: shape.size, has_patches: shape.has_patches(), bitmap_bytes: pages_of(&shape).1 })
    }

    /// The extents of the base that meet `range`, in order and uncut.
    pub fn base_extents(self, file: InodeId, range: Range<u64>) -> impl Iterator<Item = FileExtent> + 'a {
        self.stored_extents(file, range).map(|stored| stored.row.extent)
    }

    pub fn patched_pages(self, file: InodeId) -> Option<PatchedPages> {
        let shape = self.shape(file)?;
        let (page_bytes, bitmap_bytes) = pages_of(&shape);
        let mut bits = vec![0; bitmap_bytes];
        self.patches(file, shape.patches())?.mark_pages(page_bytes, &mut bits);
        Some(PatchedPages { page_bytes, bits })
    }
}

/// The bytes of one of a file's pages, and of its bitmap.
fn pages_of(shape: &Shape) -> (u64, usize) {
    let page_bytes = shape.size.div_ceil(PAGES_MAX).next_power_of_two().max(PAGE_BYTES_MIN);
    (page_bytes, if shape.has_patches() { shape.size.div_ceil(page_bytes * 8) as usize } else { 0 })
}
