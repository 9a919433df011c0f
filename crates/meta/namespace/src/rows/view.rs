//! Read views: the store at one position, overlaid with changes that it does not hold yet.
//!
//! The same code thus reads a snapshot, a transaction's own writes over its snapshot, and the sequencer's batches in
//! flight over the newest rows.

use std::collections::{BTreeMap, btree_map};
use std::iter::Peekable;
use std::ops::Range;
use std::sync::Arc;
use std::vec;

use pactfs_store::{Row, Store};
use pactfs_types::batch::{RowKey, RowValue};
use pactfs_types::{Formats, Position};
use serde::de::DeserializeOwned;

use crate::rows::key::Key;
use crate::rows::patch_index::PatchIndex;
use crate::rows::recent_writes::RecentWrites;
use crate::rows::row_cache::RowCache;

/// Changes that the store does not hold. `None` removes a row.
pub(crate) struct Overlay {
    pub position: Position,
    pub rows: BTreeMap<Key, Option<RowValue>>,
}

/// For each write to a layer in turn, the change that it replaced there, if any.
pub(crate) type Undo = Vec<(Key, Option<Option<RowValue>>)>;

impl Overlay {
    pub fn new(position: Position) -> Self {
        Self { position, rows: BTreeMap::new() }
    }

    pub fn restore(&mut self, undo: Undo) {
        for (key, before) in undo.into_iter().rev() {
            set(&mut self.rows, key, before);
        }
    }
}

/// Inserts or removes, and returns what was there.
pub(crate) fn set<K: Ord, V>(map: &mut BTreeMap<K, V>, key: K, value: Option<V>) -> Option<V> {
    match value {
        Some(value) => map.insert(key, value),
        None => map.remove(&key),
    }
}

/// What speeds up the sequencer's reads.
pub(crate) struct Shortcuts {
    /// Tells which layers cannot hold a key.
    pub recent: RecentWrites,
    pub rows: RowCache,
    /// It may have patches that are never decided, and so cannot be the store's.
    pub patches: PatchIndex,
}

#[derive(Clone, Copy)]
pub struct ReadView<'a> {
    store: &'a Store,
    at: Position,
    /// Oldest first.
    layers: &'a [Overlay],
    shortcuts: Option<&'a Shortcuts>,
}

impl<'a> ReadView<'a> {
    /// What is decided. Batches go on arriving, so two reads may see different positions.
    pub fn newest(store: &'a Store) -> Self {
        Self::at(store, Position::NEWEST)
    }

    /// A snapshot, which the caller keeps pinned. Rows without history show their newest value.
    pub fn at(store: &'a Store, at: Position) -> Self {
        Self { store, at, layers: &[], shortcuts: None }
    }

    pub(crate) fn under(self, layers: &'a [Overlay]) -> Self {
        Self { layers, ..self }
    }

    pub(crate) fn guided_by(self, shortcuts: &'a Shortcuts) -> Self {
        Self { shortcuts: Some(shortcuts), ..self }
    }

    /// The store's rows at one position, which no later batch changes. Nothing pins it, so rows may go missing.
    pub(crate) fn steady(self) -> Self {
        Self::at(self.store, self.at.min(self.store.applied()))
    }

    pub(crate) fn position(self) -> Position {
        self.at
    }

    pub(crate) fn own_index(self) -> Option<&'a PatchIndex> {
        self.shortcuts.map(|shortcuts| &shortcuts.patches)
    }

    /// The index of decided patches that all readers of this store share.
    pub(crate) fn shared_index(self) -> Arc<PatchIndex> {
        self.store.derived()
    }

    pub fn row(self, key: &Key) -> Option<Row> {
        match self.shortcuts {
            Some(Shortcuts { recent, rows, .. }) => {
                rows.get_or_read(key, || self.read(key, recent.latest_possible(key)))
            }
            None => self.read(key, Position::NEWEST),
        }
    }

    /// No layer after `latest` has the key.
    fn read(self, key: &Key, latest: Position) -> Option<Row> {
        for layer in self.layers.iter().rev().skip_while(|layer| layer.position > latest) {
            if let Some(value) = layer.rows.get(key) {
                return value.clone().map(|value| Row { written: layer.position, value });
            }
        }
        self.store.get(key, self.at)
    }

    pub fn get<T: DeserializeOwned>(self, key: &Key) -> Option<T> {
        self.row(key).map(|row| decode(&row.value))
    }

    /// The rows in a range, in order. They are fetched as the iterator is advanced.
    pub fn rows(self, range: Range<Key>) -> Rows<'a> {
        self.rows_expecting(FIRST_PAGE_ROWS, range)
    }

    /// The same, for a caller that will most likely want only so many.
    pub(crate) fn rows_expecting(self, limit: usize, range: Range<Key>) -> Rows<'a> {
        let layers = self.layers.iter().filter(|_| !range.is_empty());
        Rows {
            layers: layers.map(|layer| (layer.position, layer.rows.range(range.clone()).peekable())).collect(),
            stored: StoredRows { view: self, range, page: Vec::new().into_iter(), limit }.peekable(),
        }
    }

    pub fn scan<T: DeserializeOwned>(self, range: Range<Key>) -> impl Iterator<Item = (Key, T)> + use<'a, T> {
        self.rows(range).map(|(key, row)| (key, decode(&row.value)))
    }
}

/// A row does not say which format wrote it. Later ones only add to its end, so it is too short for any after its own.
pub(crate) fn decode<T: DeserializeOwned>(value: &[u8]) -> T {
    let mut formats = Formats::KNOWN.newest_first();
    formats.find_map(|format| format.decode_row(value).ok()).expect("a row holds what its table says")
}

/// Most scans want a row or two, so pages start small and grow.
const FIRST_PAGE_ROWS: usize = 4;
const PAGE_ROWS_MAX: usize = 1024;

struct StoredRows<'a> {
    view: ReadView<'a>,
    /// What has not been fetched.
    range: Range<Key>,
    page: vec::IntoIter<(RowKey, Row)>,
    limit: usize,
}

impl Iterator for StoredRows<'_> {
    type Item = (Key, Row);

    fn next(&mut self) -> Option<Self::Item> {
        if self.page.as_slice().is_empty() && !self.range.is_empty() {
            let page = self.view.store.scan(&self.range.start[..]..&self.range.end[..], self.view.at, self.limit);
            self.range.start = match page.get(self.limit - 1) {
                Some((last, _)) => Key::from_bytes(last).successor(),
                None => self.range.end.clone(),
            };
            self.page = page.into_iter();
            self.limit = (self.limit * 4).min(PAGE_ROWS_MAX);
        }
        self.page.next().map(|(key, row)| (key.into(), row))
    }
}

type OverlayRange<'a> = Peekable<btree_map::Range<'a, Key, Option<RowValue>>>;

/// Merges the store's rows with the layers', of which the newest wins.
pub struct Rows<'a> {
    stored: Peekable<StoredRows<'a>>,
    layers: Vec<(Position, OverlayRange<'a>)>,
}

impl Iterator for Rows<'_> {
    type Item = (Key, Row);

    fn next(&mut self) -> Option<Self::Item> {
        loop {
            let Some(key) = self.layers.iter_mut().filter_map(|(_, changes)| Some(changes.peek()?.0)).min() else {
                return self.stored.next();
            };
            if let Some(earlier) = self.stored.next_if(|(stored, _)| stored < key) {
                return Some(earlier);
            }
            self.stored.next_if(|(stored, _)| stored == key);
            let mut newest = None;
            for (position, changes) in &mut self.layers {
                if let Some((_, value)) = changes.next_if(|(changed, _)| *changed == key) {
                    newest = value.clone().map(|value| Row { written: *position, value });
                }
            }
            if let Some(row) = newest {
                return Some((key.clone(), row));
            }
        }
    }
}
