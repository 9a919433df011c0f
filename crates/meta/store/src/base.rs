//! The versions in the engine as of one flush.
//!
//! A base never changes. Each has its own cache, so there is nothing to invalidate and no race with a flush to get
//! wrong; the price is that a hot row is read from the engine once after each flush.

use std::io;
use std::sync::Arc;

use pactfs_types::Position;
use quick_cache::sync::{Cache, DefaultLifecycle};
use quick_cache::{OptionsBuilder, Weighter};
use rustc_hash::FxBuildHasher;

use crate::changes::RowChanges;
use crate::engine::{self, EngineSnapshot, EngineWrite, FencedPack};
use crate::layer::Layer;
use crate::span::KeyRange;
use crate::version::{Key, RowVersion};
use crate::{Origin, header, layout, parallel};

const CACHE_BYTES: u64 = 128 << 20;
const CACHE_SHARDS: usize = 64;
const CACHED_ROW_OVERHEAD_BYTES: usize = 160;
/// A scan that has stepped over this many versions of one row seeks past the rest.
const STEPS_BEFORE_SEEK: usize = 16;
/// A flush's threads take this many rows at a time.
const ROWS_PER_JOB: usize = 4096;
/// After this many new rows in a row, a flush asks where the next old one is, and looks for none before it.
const NEW_ROWS_BEFORE_SEEK: usize = 8;

pub(crate) struct Base {
    snapshot: Arc<dyn EngineSnapshot>,
    position: Position,
    /// Current versions, and rows known to have none.
    cache: Cache<Key, Option<RowVersion>, RowBytes, FxBuildHasher>,
}

impl Base {
    pub fn new(snapshot: Arc<dyn EngineSnapshot>, position: Position) -> Self {
        let rows = CACHE_BYTES as usize / CACHED_ROW_OVERHEAD_BYTES;
        let options = OptionsBuilder::new()
            .shards(CACHE_SHARDS)
            .weight_capacity(CACHE_BYTES)
            .estimated_items_capacity(rows)
            .build();
        let options = options.expect("the cache's options are constants");
        Self {
            snapshot,
            position,
            cache: Cache::with_options(options, RowBytes, FxBuildHasher, DefaultLifecycle::default()),
        }
    }

    /// Learns the position, and the origin, from the snapshot itself.
    pub fn open(snapshot: Arc<dyn EngineSnapshot>) -> io::Result<(Self, Origin)> {
        let header = snapshot.get(header::HEADER_KEY)?.map(|header| header::decode_header(&header));
        let (position, origin) = header.transpose()?.unwrap_or_default();
        Ok((Self::new(snapshot, position), origin))
    }

    pub fn snapshot(&self) -> &Arc<dyn EngineSnapshot> {
        &self.snapshot
    }

    pub fn reusable_bytes(&self) -> u64 {
        self.snapshot.reusable_bytes()
    }

    /// `None` unless all is in packs.
    pub fn packs(&self, after: &[u8], bytes: usize) -> Option<Vec<FencedPack>> {
        self.snapshot.is_packed().then(|| self.or_stop(self.snapshot.packs(after, bytes)))
    }

    pub fn position(&self) -> Position {
        self.position
    }

    pub fn current(&self, key: &[u8]) -> Option<RowVersion> {
        self.cache.get(key).unwrap_or_else(|| {
            let current = self.read(&layout::current_key(key));
            self.cache.insert(Key::from_slice(key), current.clone());
            current
        })
    }

    /// The version that a snapshot sees, given the row's current one.
    pub fn visible(&self, key: &[u8], at: Position, current: Option<RowVersion>) -> Option<RowVersion> {
        current.filter(|version| version.is_visible(at)).or_else(|| {
            let (_, version) =
                self.has_history_for(at).then(|| self.versions(layout::history_before(key, at)).next())??;
            version.is_visible(at).then_some(version)
        })
    }

    /// Every superseded version here ended at or before our position, so later snapshots see none of them.
    pub fn has_history_for(&self, at: Position) -> bool {
        at < self.position
    }

    pub fn current_rows(&self, span: &KeyRange) -> impl Iterator<Item = (Key, RowVersion)> + use<'_> {
        self.versions(layout::current_span(span)).map(|(stored, version)| (layout::row_of_current(&stored), version))
    }

    /// The keys in `span` that have a superseded version, each once.
    pub fn keys_with_history(&self, mut span: KeyRange) -> impl Iterator<Item = Key> {
        let seek = |span: &KeyRange| {
            self.versions(layout::history_span(span)).map(|(stored, _)| layout::row_of_history(&stored))
        };
        let mut keys = seek(&span);
        let mut last: Option<Key> = None;
        std::iter::from_fn(move || {
            for step in 1.. {
                let key = keys.next()?;
                if last.as_ref() != Some(&key) {
                    last = Some(key);
                    break;
                }
                if step == STEPS_BEFORE_SEEK {
                    span.pass(&key);
                    keys = seek(&span);
                }
            }
            last.clone()
        })
    }

    pub fn superseded(
        &self,
        after: Option<(Position, &[u8])>,
        until_at_most: Position,
    ) -> impl Iterator<Item = (Key, RowVersion)> {
        let span = layout::index_span(after, until_at_most.min(self.position));
        self.versions(span).map(|(stored, version)| (layout::row_of_index(&stored), version))
    }

    /// The edits that bring the engine from this base to the end of the frozen layer just above it.
    pub fn edits_for(&self, layer: &Layer, origin: Origin) -> Vec<EngineWrite> {
        let mut parts = layer.with_all(|rows| {
            let jobs = rows.chunks(ROWS_PER_JOB).enumerate();
            parallel::map(parallel::threads_for(rows.len()), jobs, |(nth, rows)| (nth, self.edits_for_rows(rows)))
        });
        parts.sort_unstable_by_key(|(nth, _)| *nth);
        layout::join(layout::header_edit(layer.position(), origin), parts.into_iter().map(|(_, edits)| edits).collect())
    }

    /// Both the rows and their edits are in order.
    fn edits_for_rows(&self, rows: &[(Key, &RowChanges)]) -> Vec<EngineWrite> {
        let mut edits = Vec::with_capacity(rows.len());
        for ((key, changes), ended) in rows.iter().zip(self.ended_by(rows)) {
            if let Some(ended) = ended {
                if !changes.versions().last().is_some_and(RowVersion::is_current) {
                    layout::remove(key, &ended, &mut edits);
                }
                if let Some(superseded) = changes.lift(ended) {
                    layout::insert(key, &superseded, &mut edits);
                }
            }
            for forgotten in changes.forgotten_below().filter_map(|from| self.read(&layout::history_key(key, from))) {
                layout::remove(key, &forgotten, &mut edits);
            }
            for version in changes.versions() {
                layout::insert(key, version, &mut edits);
            }
        }
        edits.sort_by(|a, b| a.key.cmp(&b.key));
        edits
    }

    /// For each row, the current version that its changes end.
    fn ended_by(&self, rows: &[(Key, &RowChanges)]) -> impl Iterator<Item = Option<RowVersion>> {
        let (mut new_rows, mut gap_end) = (0, 0);
        rows.iter().enumerate().map(move |(index, (key, changes))| {
            if index < gap_end || !changes.is_written() {
                return None;
            }
            let ended = self.read(&layout::current_key(key));
            new_rows = if ended.is_none() { new_rows + 1 } else { 0 };
            if new_rows == NEW_ROWS_BEFORE_SEEK {
                let next = self.current_rows(&KeyRange::new::<Key>(key..)).next();
                gap_end = next.map_or(rows.len(), |(next, _)| rows.partition_point(|(key, _)| *key < next));
                new_rows = 0;
            }
            ended
        })
    }

    fn read(&self, stored: &[u8]) -> Option<RowVersion> {
        self.or_stop(self.snapshot.get(stored)).map(|value| self.or_stop(layout::decode_version(&value)))
    }

    fn versions(&self, span: KeyRange) -> impl Iterator<Item = (Key, RowVersion)> + use<'_> {
        (!span.is_empty()).then(|| self.snapshot.scan(span)).into_iter().flatten().map(|entry| {
            let (stored, value) = self.or_stop(entry);
            (stored, self.or_stop(layout::decode_version(&value)))
        })
    }

    fn or_stop<T>(&self, result: io::Result<T>) -> T {
        result.unwrap_or_else(|error| engine::stop(&*self.snapshot, &error))
    }
}

#[derive(Clone)]
struct RowBytes;

impl Weighter<Key, Option<RowVersion>> for RowBytes {
    fn weight(&self, key: &Key, version: &Option<RowVersion>) -> u64 {
        (CACHED_ROW_OVERHEAD_BYTES + key.len() + version.as_ref().map_or(0, |version| version.value.len())) as u64
    }
}
