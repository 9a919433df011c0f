//! The sizes of the file's pages and of their checksums.

pub(super) const PAGE: u64 = 4096;
pub(super) const SUM_BYTES: usize = 4;
/// As many as one page has checksums for.
pub(super) const PAGES_PER_STRIPE: u64 = PAGE / SUM_BYTES as u64;

pub(super) type Sum = [u8; SUM_BYTES];
