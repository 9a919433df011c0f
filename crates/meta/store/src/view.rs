//! Reading through the layers and the base as if they were one.
//!
//! A view's parts cover the positions without gap or overlap. Freezing and flushing make a new view rather than change
//! this one, so a reader that holds it is undisturbed; only the newest layer may still be taking batches.

use std::any::Any;
use std::iter::Peekable;
use std::sync::{Arc, OnceLock};

use pactfs_types::Position;

use crate::base::Base;
use crate::layer::Layer;
use crate::span::KeyRange;
use crate::version::{Key, RowVersion, Superseded};

pub(crate) struct LayerStack {
    pub base: Arc<Base>,
    /// Oldest first.
    pub layers: Vec<Arc<Layer>>,
    /// See [`Store::derived`](crate::Store::derived).
    pub derived: Arc<OnceLock<Arc<dyn Any + Send + Sync>>>,
}

impl LayerStack {
    /// The same history in other parts.
    pub fn regrouped(&self, base: Arc<Base>, layers: Vec<Arc<Layer>>) -> Self {
        Self { base, layers, derived: self.derived.clone() }
    }

    pub fn position(&self) -> Position {
        self.layers.last().map_or(self.base.position(), |layer| layer.position())
    }

    pub fn get(&self, key: &[u8], at: Position) -> Option<RowVersion> {
        self.resolve(&self.layers, key, at, || self.base.current(key))
    }

    /// The rows that a snapshot sees in `span`. The caller expects to want about `wanted` of them.
    pub fn scan(&self, span: KeyRange, at: Position, wanted: usize) -> impl Iterator<Item = (Key, RowVersion)> {
        let mut keys: Vec<Box<dyn Iterator<Item = Key>>> = Vec::new();
        for layer in &self.layers {
            keys.push(Box::new(layer.holders(span.clone(), wanted)));
        }
        if self.base.has_history_for(at) {
            keys.push(Box::new(self.base.keys_with_history(span.clone())));
        }
        let mut keys: Vec<Peekable<_>> = keys.into_iter().map(Iterator::peekable).collect();
        let mut current_rows = self.base.current_rows(&span).peekable();
        std::iter::from_fn(move || {
            loop {
                let heads = keys.iter_mut().filter_map(Peekable::peek).chain(current_rows.peek().map(|(key, _)| key));
                let key = heads.min()?.clone();
                for source in &mut keys {
                    source.next_if_eq(&key);
                }
                let current = current_rows.next_if(|(next, _)| *next == key).map(|(_, version)| version);
                if let Some(version) = self.resolve(&self.layers, &key, at, || current) {
                    return Some((key, version));
                }
            }
        })
    }

    /// Each part holds the versions that were superseded during its positions, so they follow each other in order.
    pub fn superseded(
        &self,
        after: Option<(Position, &[u8])>,
        until_at_most: Position,
    ) -> impl Iterator<Item = Superseded> {
        let until_at_most = until_at_most.min(self.position());
        let flushed =
            self.base.superseded(after, until_at_most).filter_map(|(key, version)| lift(&self.layers, &key, version));
        let in_memory = self.layers.iter().enumerate().flat_map(move |(depth, layer)| {
            let puts = layer.puts(after).take_while(move |(until, _)| *until <= until_at_most);
            puts.filter_map(move |(until, key)| self.superseded_by(depth, until, &key))
        });
        flushed.chain(in_memory)
    }

    /// The version that a `Put` in the layer at `depth` superseded, if there was one and it is not forgotten.
    fn superseded_by(&self, depth: usize, until: Position, key: &[u8]) -> Option<Superseded> {
        let (below, own) =
            self.layers[depth].with(key, |changes| (changes.superseded_below(until), changes.ended_at(until)))?;
        if below {
            let version = self.resolve(&self.layers[..depth], key, Position::NEWEST, || self.base.current(key))?;
            lift(&self.layers[depth..], key, version)
        } else {
            lift(&self.layers[depth + 1..], key, own?)
        }
    }

    /// The version that a snapshot sees in `layers` and the base. `current` fetches the base's current version.
    fn resolve(
        &self,
        layers: &[Arc<Layer>],
        key: &[u8],
        at: Position,
        current: impl FnOnce() -> Option<RowVersion>,
    ) -> Option<RowVersion> {
        let Some((top, below)) = layers.split_last() else { return self.base.visible(key, at, current()) };
        match top.with(key, |changes| changes.settle(at)) {
            None => self.resolve(below, key, at, current),
            Some(Some(settled)) => settled,
            Some(None) => {
                let older = self.resolve(below, key, at, current);
                // No lock was held while reading below, so a batch may have settled the matter since.
                top.with(key, |changes| {
                    changes.settle(at).unwrap_or_else(|| changes.lift(older?).filter(|version| version.is_visible(at)))
                })?
            }
        }
    }
}

/// What `layers` leave of a version from below them, if it is superseded by then.
fn lift(layers: &[Arc<Layer>], key: &[u8], mut version: RowVersion) -> Option<Superseded> {
    for layer in layers {
        if let Some(lifted) = layer.with(key, |changes| changes.lift(version.clone())) {
            version = lifted?;
        }
    }
    version.into_superseded(key)
}
