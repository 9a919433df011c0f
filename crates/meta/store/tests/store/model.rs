//! What the store should do, told with two plain maps.

use std::collections::BTreeMap;

use pactfs_store::{Row, Superseded};
use pactfs_types::Position;
use pactfs_types::batch::RowKey;
use pactfs_types::batch::{Batch, Mutation};

#[derive(Default)]
pub struct Model {
    /// With whether `Set` wrote it.
    current: BTreeMap<RowKey, (Row, bool)>,
    superseded: BTreeMap<(Position, RowKey), Superseded>,
}

impl Model {
    pub fn after(batches: &[Batch]) -> Self {
        let mut model = Self::default();
        for (position, batch) in (1..).map(Position).zip(batches) {
            batch.mutations.iter().cloned().for_each(|mutation| model.apply(position, mutation));
        }
        model
    }

    fn apply(&mut self, position: Position, mutation: Mutation) {
        let (key, value, is_set) = match mutation {
            Mutation::Put { key, value } => (key, value, false),
            Mutation::Set { key, value } => (key, value, true),
            Mutation::Forget { key, from } => {
                return self.superseded.retain(|_, old| (&old.key, old.from) != (&key, from));
            }
        };
        if let Some((row, _)) = self.current.remove(&key).filter(|(row, _)| !is_set && row.written < position) {
            let old = Superseded { key: key.clone(), from: row.written, until: position, value: row.value };
            self.superseded.insert((position, key.clone()), old);
        }
        self.current.extend(value.map(|value| (key, (Row { written: position, value }, is_set))));
    }

    pub fn rows(&self, at: Position) -> BTreeMap<RowKey, Row> {
        let current = self.current.iter().filter(|(_, (row, is_set))| *is_set || row.written <= at);
        let old = self.superseded.values().filter(|old| (old.from..old.until).contains(&at));
        let old = old.map(|old| (old.key.clone(), Row { written: old.from, value: old.value.clone() }));
        current.map(|(key, (row, _))| (key.clone(), row.clone())).chain(old).collect()
    }

    pub fn superseded(&self) -> impl Iterator<Item = &Superseded> {
        self.superseded.values()
    }
}
