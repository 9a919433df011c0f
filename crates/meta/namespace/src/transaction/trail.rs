//! A cache of the last path that a transaction followed, so that the next need not walk from the root again.
//!
//! A task's operations mostly name files of one deep folder. The rows on the way there are in the read set already, and
//! only the transaction's own writes can change what they say. But a job's record tells names that were looked at from those that
//! were only written through, so an operation that looks does not skip the latter.

use pactfs_types::{FsPath, InodeId};

use crate::rows::DirEntry;
use crate::rows::key::{Key, Table};

/// Every write is compared with each step.
const STEPS_MAX: usize = 16;

/// From the root down, by no link. The user may look up each name.
#[derive(Default)]
pub(super) struct Trail(Vec<TrailStep>);

pub(super) struct TrailStep {
    pub name: Key,
    pub folder: InodeId,
    pub is_looked_at: bool,
}

impl Trail {
    /// The folders that `path` is known to lead through, not counting the root and its last name.
    pub fn along(&self, path: &FsPath, is_looking: bool) -> impl Iterator<Item = InodeId> {
        let mut on_the_way = path.names();
        on_the_way.next_back();
        let known = self.0.iter().take_while(move |step| step.is_looked_at || !is_looking);
        known
            .zip(on_the_way)
            .take_while(|(step, name)| DirEntry::name(&step.name) == *name)
            .map(|(step, _)| step.folder)
    }

    /// A walk has taken `step`, after the first `steps` of this trail.
    pub fn enter(&mut self, steps: usize, step: TrailStep) {
        if steps <= self.0.len() && steps < STEPS_MAX {
            self.0.truncate(steps);
            self.0.push(step);
        }
    }

    /// The transaction changes this row.
    pub fn cut_at(&mut self, key: &Key) {
        let inode: Option<InodeId> = key.is_in(Table::Inode).then(|| key.parts().take());
        if inode == Some(InodeId::ROOT) || self.0.iter().any(|step| step.name == *key || inode == Some(step.folder)) {
            self.0.clear();
        }
    }
}
