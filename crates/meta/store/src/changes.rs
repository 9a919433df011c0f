//! What one layer's batches did to one row.
//!
//! They were applied without reading what lies *below* (older layers and the base), so their effect on the versions
//! there is kept as an instruction, which [`RowChanges::lift`] carries out whenever such a version is read or flushed.
//! The outcome never depends on where one layer ends and the next begins: that is why replicas agree however they flush.

use std::collections::BTreeMap;

use pactfs_types::Position;
use smallvec::SmallVec;

use crate::version::{RowVersion, Value, VersionEnd};

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum RowWrite {
    Put,
    Set,
}

#[derive(Default)]
pub(crate) struct RowChanges {
    /// The write that ended the version that is current below, if there is such a version.
    first_write: Option<(Position, RowWrite)>,
    /// The versions written in this layer and not yet forgotten, oldest first.
    versions: SmallVec<[RowVersion; 1]>,
    /// Versions below that a `Forget` named, each with whether it came after `first_write`.
    /// One that came before cannot have meant the version that was still current.
    forgotten: BTreeMap<Position, bool>,
}

impl RowChanges {
    /// Returns whether this may have superseded a version.
    pub fn write(&mut self, position: Position, write: RowWrite, value: Option<&Value>) -> bool {
        let mut ended_one = self.first_write.is_none();
        self.first_write.get_or_insert((position, write));
        if let Some(current) = self.versions.last_mut().filter(|version| version.is_current()) {
            if write == RowWrite::Set || current.from == position {
                self.versions.pop();
            } else {
                current.end = VersionEnd::Until(position);
                ended_one = true;
            }
        }
        let end = if write == RowWrite::Put { VersionEnd::Open } else { VersionEnd::Timeless };
        self.versions.extend(value.map(|value| RowVersion { from: position, end, value: value.clone() }));
        ended_one && write == RowWrite::Put
    }

    /// Naming a version that is current, or does not exist, does nothing.
    pub fn forget(&mut self, from: Position) {
        if self.first_write.is_none_or(|(first, _)| from < first) {
            self.forgotten.insert(from, self.first_write.is_some());
        } else if let Ok(index) = self.versions.binary_search_by_key(&from, |version| version.from)
            && !self.versions[index].is_current()
        {
            self.versions.remove(index);
        }
    }

    pub fn is_written(&self) -> bool {
        self.first_write.is_some()
    }

    pub fn versions(&self) -> &[RowVersion] {
        &self.versions
    }

    pub fn forgotten_below(&self) -> impl Iterator<Item = Position> {
        self.forgotten.keys().copied()
    }

    /// The version that a snapshot sees, or `None` if that depends on what is below.
    pub fn settle(&self, at: Position) -> Option<Option<RowVersion>> {
        let begun = self.versions.partition_point(|version| version.from <= at);
        let candidates = self.versions.last().into_iter().chain(self.versions[..begun].last());
        let visible = candidates.into_iter().find(|version| version.is_visible(at));
        (visible.is_some() || self.first_write.is_some_and(|(first, _)| first <= at)).then(|| visible.cloned())
    }

    /// Whether the `Put` at `position` superseded whichever version is current below.
    pub fn superseded_below(&self, position: Position) -> bool {
        self.first_write == Some((position, RowWrite::Put))
    }

    /// This layer's own version that was superseded at `until`.
    pub fn ended_at(&self, until: Position) -> Option<RowVersion> {
        let begun = self.versions.partition_point(|version| version.from < until);
        self.versions[..begun].last().filter(|version| version.end == VersionEnd::Until(until)).cloned()
    }

    /// What these changes leave of a version from below.
    pub fn lift(&self, mut version: RowVersion) -> Option<RowVersion> {
        let forgotten = self.forgotten.get(&version.from);
        if !version.is_current() {
            return forgotten.is_none().then_some(version);
        }
        match self.first_write {
            None => Some(version),
            Some((position, RowWrite::Put)) if forgotten != Some(&true) => {
                version.end = VersionEnd::Until(position);
                Some(version)
            }
            Some(_) => None,
        }
    }
}
