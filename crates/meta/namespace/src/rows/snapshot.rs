//! A snapshot: the rows at one position, with a small lock-free cache that all transactions on that position share.
//!
//! Nearly every path begins with the same few folders, and reading a row from the store takes locks that all threads
//! would then fight over. So a snapshot keeps the first rows that paths lead through. They never change, and reading
//! them here writes no memory.

use std::hash::BuildHasher;
use std::sync::{Arc, OnceLock};

use pactfs_store::Store;
use pactfs_types::batch::RowValue;
use pactfs_types::file_ranges::FileRanges;
use pactfs_types::{InodeId, Position};
use rustc_hash::FxBuildHasher;
use serde::de::DeserializeOwned;

use crate::rows::key::{Key, Table};
use crate::rows::view::{ReadView, decode};

const SLOTS: usize = 64;
/// How many slots a row may be in.
const PROBES: usize = 2;

pub struct Snapshot {
    pub(super) store: Store,
    position: Position,
    /// The only files whose extents it has, if it is narrow.
    kept_files: Option<FileRanges>,
    /// Whether it has no rows at all but those of that one file.
    is_of_one_file: bool,
    path_rows: [OnceLock<Box<(Key, RowValue)>>; SLOTS],
}

impl Snapshot {
    /// Unless `position` stays pinned while this is read, rows may be missing. Those that are found are always right.
    pub fn new(store: Store, position: Position) -> Arc<Self> {
        Self::keeping(store, position, None)
    }

    pub fn keeping(store: Store, position: Position, kept_files: Option<FileRanges>) -> Arc<Self> {
        Arc::new(Self {
            store,
            position,
            kept_files,
            is_of_one_file: false,
            path_rows: [const { OnceLock::new() }; SLOTS],
        })
    }

    /// What a file pin keeps: the rows whose [`Key::open_file`] is `file`. Only a handle reaches them.
    pub fn of_file(store: Store, position: Position, file: InodeId) -> Arc<Self> {
        let (kept_files, path_rows) = (Some(FileRanges::covering([file])), [const { OnceLock::new() }; SLOTS]);
        Arc::new(Self { store, position, kept_files, is_of_one_file: true, path_rows })
    }

    pub(crate) fn is_of_one_file(&self) -> bool {
        self.is_of_one_file
    }

    pub fn kept_files(&self) -> Option<&FileRanges> {
        self.kept_files.as_ref()
    }

    /// Whether its readers can be shown the row with this key.
    pub fn needs_row(&self, key: &[u8]) -> bool {
        let key = Key::from_bytes(key);
        !key.is_in(Table::Extent) || self.kept_files().is_none_or(|files| files.contains(key.parts().take()))
    }

    /// The same store at another position.
    pub(crate) fn at(&self, position: Position, kept_files: Option<FileRanges>) -> Arc<Self> {
        Self::keeping(self.store.clone(), position, kept_files)
    }

    pub fn position(&self) -> Position {
        self.position
    }

    pub fn view(&self) -> ReadView<'_> {
        ReadView::at(&self.store, self.position)
    }

    /// What is decided now, which nothing pins.
    pub(crate) fn newest(&self) -> ReadView<'_> {
        ReadView::newest(&self.store)
    }

    /// A versioned row that many others are likely to read too.
    pub(crate) fn get_cached<T: DeserializeOwned>(&self, key: &Key) -> Option<T> {
        let first = FxBuildHasher.hash_one(&key[..]) as usize % (SLOTS - PROBES + 1);
        let mut slots = self.path_rows[first..][..PROBES].iter();
        let slot = slots.find(|slot| slot.get().is_none_or(|row| row.0 == *key));
        if let Some(row) = slot.and_then(OnceLock::get).filter(|row| row.0 == *key) {
            return Some(decode(&row.1));
        }
        let value = self.view().row(key)?.value;
        let decoded = decode(&value);
        _ = slot.map(|slot| slot.set(Box::new((key.clone(), value))));
        Some(decoded)
    }
}
