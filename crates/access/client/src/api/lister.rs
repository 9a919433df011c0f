//! Listing many folders with few requests, so that a tree walk takes a round trip for each level and not for each folder.

use pactfs_types::op::{Answer, Detail, Entry, Listing, Op, PAGE_MAX};
use pactfs_types::{ErrorKind, FsPath, Result};

use crate::api::files::{Files, shortly_before};
use crate::link::errors::unexpected;

const FOLDERS_AT_ONCE: usize = 512;
/// The folders of one request share this many entries.
const ENTRIES_AT_ONCE: usize = 4 * PAGE_MAX as usize;

/// The folders that a walk has yet to list. Each has a tag of the caller's.
pub struct Lister<T> {
    detail: Detail,
    start: String,
    /// Each with the name after which its next page begins.
    unlisted: Vec<(FsPath, T, Option<String>)>,
}

/// One page of one folder.
pub struct ListedPage<T> {
    pub folder: FsPath,
    pub tag: T,
    pub entries: Result<Vec<Entry>>,
}

impl<T: Clone> Lister<T> {
    pub fn new(detail: Detail) -> Self {
        Self::starting("", detail)
    }

    /// A lister that reads only the names which begin with `start`.
    pub fn starting(start: &str, detail: Detail) -> Self {
        Self { detail, start: start.to_owned(), unlisted: Vec::new() }
    }

    pub fn push(&mut self, folder: FsPath, tag: T) {
        self.unlisted.push((folder, tag, shortly_before(&self.start)));
    }

    pub fn is_empty(&self) -> bool {
        self.unlisted.is_empty()
    }

    /// Reads a page of each of the folders that were pushed last. A folder with further pages stays to be listed.
    pub async fn next_pages(&mut self, files: &Files) -> Result<Vec<ListedPage<T>>> {
        let batch = self.unlisted.split_off(self.unlisted.len().saturating_sub(FOLDERS_AT_ONCE));
        if batch.is_empty() {
            return Ok(Vec::new());
        }
        let (limit, detail) = (PAGE_MAX.min((ENTRIES_AT_ONCE / batch.len()) as u32), self.detail);
        let list = |(path, _, after): &(FsPath, T, Option<String>)| {
            vec![Op::List { path: path.clone(), after: after.clone(), limit, detail }]
        };
        let results = files.run_steps(batch.iter().map(list).collect()).await?;
        let mut pages = Vec::with_capacity(batch.len());
        for ((folder, tag, after), result) in batch.into_iter().zip(results) {
            let listing = match result.map(|mut answers| answers.pop()) {
                Ok(Some(Answer::Listing(listing))) => Ok(listing),
                Ok(_) => Err(unexpected()),
                // Long notes or links may have filled the answer.
                Err(error) if error.kind == ErrorKind::Invalid => files.list_page(&folder, after, detail).await,
                Err(error) => Err(error),
            };
            let entries = listing.map(|Listing { mut entries, more }| {
                let is_before_end = |last: &&Entry| last.name < self.start || last.name.starts_with(&self.start);
                if let Some(last) = entries.last().filter(|_| more).filter(is_before_end) {
                    self.unlisted.push((folder.clone(), tag.clone(), Some(last.name.clone())));
                }
                entries.retain(|entry| entry.name.starts_with(&self.start));
                entries
            });
            pages.push(ListedPage { folder, tag, entries });
        }
        Ok(pages)
    }
}
