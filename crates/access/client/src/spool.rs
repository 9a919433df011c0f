//! Spooling, so that a listing of any length takes bounded memory: its first pages stay in memory, and the rest go to a
//! nameless file in `$TMPDIR`.
//!
//! A listing that is fetched whole is of one snapshot, and yet holds none open while a slow reader goes through it.

use std::fs::File;
use std::hash::{DefaultHasher, Hasher};
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use pactfs_types::{Error, Formats, Result};
use serde::Serialize;
use serde::de::DeserializeOwned;

const HELD_ITEMS_MAX: usize = 100_000;

/// Keeps the pages of one listing.
#[derive(Default)]
pub struct Spool {
    items: usize,
    file: Option<Arc<File>>,
    file_bytes: u64,
}

/// A page that a [`Spool`] has kept. It outlives the spool.
pub struct SpooledPage<T>(Place<T>);

enum Place<T> {
    Memory(Arc<Vec<T>>),
    File { file: Arc<File>, offset: u64, bytes: usize, checksum: u64 },
}

/// A write that the disk loses later reads as zeros, with no error, and those would pass for an empty page.
fn checksum_of(encoded: &[u8]) -> u64 {
    let mut hasher = DefaultHasher::new();
    hasher.write(encoded);
    hasher.finish()
}

impl Spool {
    /// If `$TMPDIR` cannot take the page, it stays in memory.
    pub fn keep<T: Serialize>(&mut self, page: Vec<T>) -> SpooledPage<T> {
        self.items += page.len();
        let spilled = self.is_long().then(|| self.spill(&page)).flatten();
        SpooledPage(spilled.unwrap_or_else(|| Place::Memory(Arc::new(page))))
    }

    /// Whether it has been given more than it holds in memory.
    pub fn is_long(&self) -> bool {
        self.items > HELD_ITEMS_MAX
    }

    fn spill<T: Serialize>(&mut self, page: &[T]) -> Option<Place<T>> {
        self.file = self.file.take().or_else(|| tempfile::tempfile().ok().map(Arc::new));
        let (file, offset, encoded) = (self.file.clone()?, self.file_bytes, Formats::KNOWN.newest.encode(page));
        file.write_all_at(&encoded, offset).ok()?;
        self.file_bytes += encoded.len() as u64;
        Some(Place::File { file, offset, bytes: encoded.len(), checksum: checksum_of(&encoded) })
    }
}

impl<T: DeserializeOwned + Clone> SpooledPage<T> {
    /// The page as it was given.
    pub fn load(&self) -> Result<Arc<Vec<T>>> {
        let (file, offset, checksum, mut encoded) = match &self.0 {
            Place::Memory(page) => return Ok(page.clone()),
            Place::File { file, offset, bytes, checksum } => (file, *offset, *checksum, vec![0; *bytes]),
        };
        let lost = |why: String| Error::unavailable(format!("cannot read a listing back from $TMPDIR: {why}"));
        file.read_exact_at(&mut encoded, offset).map_err(|error| lost(error.to_string()))?;
        let page = (checksum_of(&encoded) == checksum).then(|| Formats::KNOWN.newest.decode(&encoded).ok()).flatten();
        page.map(Arc::new).ok_or_else(|| lost("it is damaged".into()))
    }

    /// Its items, or else one error.
    pub fn items(&self) -> impl Iterator<Item = Result<T>> + use<T> {
        let loaded = self.load();
        let (error, page) = (loaded.as_ref().err().cloned(), loaded.unwrap_or_default());
        Arc::unwrap_or_clone(page).into_iter().map(Ok).chain(error.map(Err))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn later_pages_leave_memory_and_all_come_back() {
        let (mut spool, numbers) = (Spool::default(), Vec::from_iter(0..3 * HELD_ITEMS_MAX));
        let pages = Vec::from_iter(numbers.chunks(HELD_ITEMS_MAX / 2).map(|page| spool.keep(page.to_vec())));
        assert_eq!(pages.iter().filter(|page| matches!(page.0, Place::Memory(_))).count(), 2);
        assert!(pages.iter().flat_map(SpooledPage::items).map(Result::unwrap).eq(numbers));
    }

    #[test]
    fn a_page_that_the_disk_has_lost_is_an_error_and_not_an_empty_page() {
        let mut spool = Spool::default();
        let page = spool.keep(Vec::from_iter(0..=HELD_ITEMS_MAX));
        spool.file.unwrap().write_all_at(&vec![0; spool.file_bytes as usize], 0).unwrap();
        assert!(page.load().unwrap_err().message.contains("damaged"));
    }
}
