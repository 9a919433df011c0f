//! A cache of who last changed each row, so that the message of a conflict can name the other writer.
//!
//! This is a cache of two generations, in the sequencer's memory. It forgets old changes, and all of them at a
//! failover. Only messages depend on it.

use std::hash::BuildHasher;
use std::sync::Arc;

use pactfs_types::{TaskLabel, User, Writer};
use rustc_hash::{FxBuildHasher, FxHashMap};

use crate::rows::key::Key;

/// At least this many of the last rows to be changed are remembered.
const GENERATION_ROWS: usize = 100_000;

#[derive(Default)]
pub(crate) struct Authors {
    /// By the hash of the row's key.
    young: FxHashMap<u64, Arc<Writer>>,
    old: FxHashMap<u64, Arc<Writer>>,
    last: Option<Arc<Writer>>,
}

impl Authors {
    /// Commits in a row by one writer share it.
    pub fn writer(&mut self, user: &User, task: Option<&TaskLabel>) -> Arc<Writer> {
        self.last.take_if(|last| last.user != user.name || last.task.as_ref() != task);
        self.last.get_or_insert_with(|| Arc::new(Writer { user: user.name.clone(), task: task.cloned() })).clone()
    }

    pub fn hash(key: &Key) -> u64 {
        FxBuildHasher.hash_one(&key[..])
    }

    pub fn note(&mut self, hash: u64, writer: &Arc<Writer>) {
        if self.young.len() == GENERATION_ROWS {
            std::mem::swap(&mut self.young, &mut self.old);
            self.young.clear();
        }
        self.young.insert(hash, writer.clone());
    }

    /// For a row that background work removes, which is not its last writer's doing.
    pub fn forget(&mut self, key: &Key) {
        let hash = Self::hash(key);
        self.young.remove(&hash);
        self.old.remove(&hash);
    }

    /// As much as `asker` may know of the row's last writer.
    pub fn of(&self, key: &Key, asker: &User) -> Option<Writer> {
        let hash = Self::hash(key);
        let Writer { user, task } = &**self.young.get(&hash).or_else(|| self.old.get(&hash))?;
        Some(Writer { user: user.clone(), task: task.clone().filter(|_| asker.superuser || asker.name == *user) })
    }
}
