//! Hierarchical locking of paths. A request names things by path, so the folders on that must not be moved beneath it by this mount.
//!
//! A move can wait for long, as for the count of a large tree. It holds up only the requests whose paths lead through what it moves.

use std::collections::BTreeMap;
use std::sync::Arc;

use tokio::sync::{OwnedRwLockReadGuard, OwnedRwLockWriteGuard, RwLock};

use crate::nodes::Node;

#[derive(Default)]
pub struct PathLocks {
    used: Vec<OwnedRwLockReadGuard<()>>,
    moved: Vec<OwnedRwLockWriteGuard<()>>,
}

/// Keeps the paths of the `used` nodes as they are, and keeps everybody else off those of the `moved` ones.
pub async fn lock_paths(used: &[&Node], moved: &[&Node]) -> PathLocks {
    loop {
        let (wanted, mut locks) = (locks_above(used, moved), PathLocks::default());
        // Everybody takes them in the order of their numbers.
        for (&number, lock) in &wanted {
            match moved.iter().any(|node| node.number.0 == number) {
                true => locks.moved.push(lock.clone().write_owned().await),
                false => locks.used.push(lock.clone().read_owned().await),
            }
        }
        if locks_above(used, moved).keys().all(|number| wanted.contains_key(number)) {
            return locks;
        }
    }
}

/// Those of the nodes, and of every folder above them.
fn locks_above(used: &[&Node], moved: &[&Node]) -> BTreeMap<u64, Arc<RwLock<()>>> {
    let nodes = || used.iter().chain(moved);
    let mut locks = BTreeMap::from_iter(nodes().map(|node| (node.number.0, node.moving.clone())));
    let mut links = Vec::from_iter(nodes().flat_map(|node| node.names()));
    while let Some(link) = links.pop() {
        if locks.insert(link.folder.number.0, link.folder.moving.clone()).is_none() {
            links.extend(link.folder.names());
        }
    }
    locks
}
