//! A cache of the last path that a transaction followed, so that the next need not walk from the root again.
//!
//! A task's operations mostly name files of one deep folder. The rows on the way there are in the read set already, and
//! only the transaction's own writes can change what they say.

use pactfs_types::{FsPath, InodeId};

use crate::rows::DirEntry;
use crate::rows::key::{Key, Table};

/// Every write is compared with each step.
const STEPS_MAX: usize = 16;

/// From the root down, by no link: the key of each name, and the folder that has it. The user may look up each name.
#[derive(Default)]
pub(super) struct Trail(Vec<(Key, InodeId)>);

impl Trail {
    /// The folders that `path` is known to lead through, not counting the root and its last name.
    pub fn along(&self, path: &FsPath) -> impl Iterator<Item = InodeId> {
        let mut on_the_way = path.names();
        on_the_way.next_back();
        let shared = self.0.iter().zip(on_the_way).take_while(|((key, _), name)| DirEntry::name(key) == *name);
        shared.map(|((_, folder), _)| *folder)
    }

    /// A walk has entered `folder`, after the first `steps` of this trail.
    pub fn enter(&mut self, steps: usize, name: Key, folder: InodeId) {
        if steps <= self.0.len() && steps < STEPS_MAX {
            self.0.truncate(steps);
            self.0.push((name, folder));
        }
    }

    /// The transaction changes this row.
    pub fn cut_at(&mut self, key: &Key) {
        let inode: Option<InodeId> = key.is_in(Table::Inode).then(|| key.parts().take());
        if inode == Some(InodeId::ROOT) || self.0.iter().any(|(name, folder)| name == key || inode == Some(*folder)) {
            self.0.clear();
        }
    }
}
