//! A run of applied batches, in memory. One thread applies while any number read.
//!
//! Point reads, by far the most common, touch one of many hash shards and so rarely meet the writer or each other.
//! Scans and the index of superseded versions need order, and get it from two lists of keys alone.
//! A batch is in all three before [`Layer::position`] admits to it.

use std::hash::BuildHasher;
use std::sync::atomic::{AtomicU64, Ordering};

use pactfs_types::Position;
use pactfs_types::batch::{Batch, Mutation};
use parking_lot::RwLock;
use rustc_hash::{FxBuildHasher, FxHashMap};

use crate::changes::{RowChanges, RowWrite};
use crate::holders::KeyIndex;
use crate::span::KeyRange;
use crate::version::{KEY_BYTES_MAX, Key, Value};

const SHARDS: usize = 64;
const PUTS_PER_LOCK: usize = 256;
/// Roughly what a mutation costs in memory besides its key and value.
const MUTATION_OVERHEAD_BYTES: usize = 256;

/// Aligned so that no two locks share a cache line.
#[derive(Default)]
#[repr(align(128))]
struct Shard(RwLock<FxHashMap<Key, RowChanges>>);

pub(crate) struct Layer {
    shards: Box<[Shard]>,
    /// The keys that have a version in this layer. Rows that came and went are not here, so they cost a scan nothing.
    holders: KeyIndex,
    /// Every `Put` that may have superseded a version, in order.
    puts: RwLock<Vec<(Position, Key)>>,
    position: AtomicU64,
    bytes: AtomicU64,
}

impl Layer {
    /// An empty layer for the batches after `position`.
    pub fn after(position: Position) -> Self {
        Self {
            shards: (0..SHARDS).map(|_| Shard::default()).collect(),
            holders: KeyIndex::new(),
            puts: RwLock::default(),
            position: AtomicU64::new(position.0),
            bytes: AtomicU64::new(0),
        }
    }

    /// The last batch applied.
    pub fn position(&self) -> Position {
        Position(self.position.load(Ordering::Acquire))
    }

    /// Zero only if no batch has been applied.
    pub fn bytes(&self) -> u64 {
        self.bytes.load(Ordering::Relaxed)
    }

    pub fn apply(&self, position: Position, batch: &Batch) {
        let mut bytes = MUTATION_OVERHEAD_BYTES;
        let mut puts = Vec::new();
        for mutation in &batch.mutations {
            let (Mutation::Put { key, .. } | Mutation::Set { key, .. } | Mutation::Forget { key, .. }) = mutation;
            assert!(key.len() <= KEY_BYTES_MAX, "batch {position} has a key of {} bytes", key.len());
            let mut shard = self.shard(key).write();
            let changes = shard.entry(key.clone()).or_default();
            let held = !changes.versions().is_empty();
            let mut write = |write, value: &Option<Value>| {
                bytes += value.as_ref().map_or(0, |value| value.len());
                if changes.write(position, write, value.as_ref()) {
                    puts.push(key);
                }
            };
            match mutation {
                Mutation::Put { value, .. } => write(RowWrite::Put, value),
                Mutation::Set { value, .. } => write(RowWrite::Set, value),
                Mutation::Forget { from, .. } => changes.forget(*from),
            }
            if held == changes.versions().is_empty() {
                self.holders.note(key, !held);
            }
            bytes += key.len() + MUTATION_OVERHEAD_BYTES;
        }
        puts.sort_unstable();
        self.puts.write().extend(puts.into_iter().map(|key| (position, key.clone())));
        self.bytes.fetch_add(bytes as u64, Ordering::Relaxed);
        self.position.store(position.0, Ordering::Release);
    }

    /// Looks at a row's changes, if it has any. `apply` may be waiting, so `look` must be brief.
    pub fn with<T>(&self, key: &[u8], look: impl FnOnce(&RowChanges) -> T) -> Option<T> {
        self.shard(key).read().get(key).map(look)
    }

    /// Shows every changed row of a frozen layer, in the order of their keys.
    pub fn with_all<T>(&self, look: impl FnOnce(&[(Key, &RowChanges)]) -> T) -> T {
        let shards: Vec<_> = self.shards.iter().map(|shard| shard.0.read()).collect();
        // Sorting copies of the keys, side by side, spares a cache miss for each comparison.
        let mut rows: Vec<_> =
            shards.iter().flat_map(|shard| shard.iter()).map(|(key, changes)| (key.clone(), changes)).collect();
        rows.sort_unstable_by(|a, b| a.0.cmp(&b.0));
        look(&rows)
    }

    /// The keys in `span` that have a version here. The caller expects to want about `wanted` of them.
    pub fn holders(&self, span: KeyRange, wanted: usize) -> impl Iterator<Item = Key> {
        self.holders.scan(span, wanted)
    }

    /// The `Put`s that may have superseded a version, in order, beginning after the given one.
    pub fn puts(&self, after: Option<(Position, &[u8])>) -> impl Iterator<Item = (Position, Key)> {
        let mut next = self.puts.read().partition_point(|(position, key)| Some((*position, &key[..])) <= after);
        let chunks = std::iter::from_fn(move || {
            let puts: Vec<_> = self.puts.read()[next..].iter().take(PUTS_PER_LOCK).cloned().collect();
            next += puts.len();
            (!puts.is_empty()).then_some(puts)
        });
        chunks.flatten()
    }

    fn shard(&self, key: &[u8]) -> &RwLock<FxHashMap<Key, RowChanges>> {
        // The map itself uses the hash's lowest and highest bits.
        &self.shards[(FxBuildHasher.hash_one(key) >> 40) as usize % SHARDS].0
    }
}
