//! Holding the reader of a named snapshot to today's permissions as well as to that day's.
//!
//! Otherwise a snapshot would keep a file open to everybody who could once read it. Each name on a path must therefore
//! still be within the user's reach, wherever it has been moved, and each inode must still allow what is asked of it. For
//! what has been removed, the moment before counts as now. [`Fate`]s record what the newest rows no longer show.
//!
//! A transaction on a named snapshot cannot write, so these reads of the newest rows need no validation.

use pactfs_store::Store;
use pactfs_types::{Error, FsPath, InodeId, Result};

use super::Transaction;
use super::resolve::{NAMES_FOLLOWED_MAX, READ, SEARCH};
use crate::fates::{Fate, Way};
use crate::key::Key;
use crate::rows::{Entry, Inode};

/// Each look takes far less time than a batch does, so this many in a row hardly ever meet one.
const LOOKS_MAX: usize = 64;

/// Of one name. Among a file's names the greatest counts, so one that was removed opens nothing that lives on closed.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Reach {
    OpenUntilRemoved,
    Closed,
    Open,
}

impl Transaction {
    /// Makes this refuse whatever has been closed to its user since its snapshot.
    #[must_use]
    pub fn with_hindsight(self, hindsight: bool) -> Self {
        Self { hindsight, ..self }
    }

    /// Checks an inode's own permissions.
    pub(super) fn require_still(&self, id: InodeId, access: u16, path: &FsPath) -> Result<()> {
        if !self.hindsight {
            return Ok(());
        }
        let inode = look_steadily(self.snapshot.store(), || Ok(self.last_row(id)))?;
        self.judge(id, inode.map(|inode| self.may(&inode, access)), path)
    }

    /// Checks the folders that lead to `entry`, which the snapshot has under `name` in a folder that has been checked.
    pub(super) fn require_still_in_reach(&mut self, name: &Key, entry: Entry, path: &FsPath) -> Result<()> {
        if !self.hindsight || self.snapshot.newest().get(name) == Some(entry) {
            return Ok(());
        }
        self.require_reachable_now(entry, path)
    }

    /// Checks all the folders that lead to `entry` now.
    pub(super) fn require_reachable_now(&mut self, entry: Entry, path: &FsPath) -> Result<()> {
        if !self.hindsight {
            return Ok(());
        }
        let in_reach = look_steadily(self.snapshot.clone().store(), || self.is_in_reach(entry.inode))?;
        self.judge(entry.inode, in_reach, path)
    }

    /// Both checks, for an entry of a listing.
    pub(super) fn may_still_read(&mut self, folder: InodeId, name: &str, entry: Entry, path: &FsPath) -> bool {
        self.require_still(entry.inode, READ, path).is_ok()
            && self.require_still_in_reach(&Entry::key(folder, name), entry, path).is_ok()
    }

    fn is_in_reach(&mut self, id: InodeId) -> Result<Option<bool>> {
        let row = self.snapshot.newest().fate(id);
        let is_left_to_owner = row.as_ref().is_some_and(|row| row.is_left_to_owner);
        if is_left_to_owner && self.last_row(id).is_some_and(|inode| self.owns(&inode)) {
            return Ok(Some(true));
        }
        let reach = match row.map(|row| row.fate) {
            Some(Fate::Named(names)) => {
                let each = names.iter().map(|&(folder, _)| self.reach_within(folder));
                each.collect::<Result<Vec<_>>>()?.into_iter().max().flatten()
            }
            Some(Fate::Removed(way) | Fate::Dismantled(way, _)) => Some(self.reach_by(&way)),
            None => match self.snapshot.newest().get::<Inode>(&Inode::key(id)).and_then(|inode| inode.parent) {
                Some(parent) => self.reach_within(parent)?,
                None => None,
            },
        };
        Ok(reach.map(|reach| reach != Reach::Closed))
    }

    /// Climbs from a folder to the root, or to the top of the tree that it was removed with.
    fn reach_within(&mut self, mut folder: InodeId) -> Result<Option<Reach>> {
        for _ in 0..NAMES_FOLLOWED_MAX {
            self.spend(1)?;
            let Some(inode) = self.last_row(folder) else { break };
            if !self.may(&inode, SEARCH) {
                return Ok(Some(Reach::Closed));
            }
            let now = self.snapshot.newest();
            folder = match (now.fate(folder).map(|row| row.fate), inode.parent) {
                (Some(Fate::Removed(way) | Fate::Dismantled(way, _)), _) => return Ok(Some(self.reach_by(&way))),
                (_, Some(parent)) => parent,
                (_, None) => return Ok(Some(Reach::Open)),
            };
        }
        Ok(None)
    }

    fn reach_by(&self, way: &Way) -> Reach {
        if way.gates.iter().all(|gate| self.may(gate, SEARCH)) { Reach::OpenUntilRemoved } else { Reach::Closed }
    }

    fn last_row(&self, id: InodeId) -> Option<Inode> {
        let now = self.snapshot.newest();
        now.get(&Inode::key(id)).or_else(|| match now.fate(id)?.fate {
            Fate::Dismantled(_, inode) => Some(inode),
            Fate::Named(_) | Fate::Removed(_) => None,
        })
    }

    /// Nothing is known of what was removed while the snapshot was being made. Then only its owner may have it.
    fn judge(&self, id: InodeId, allowed: Option<bool>, path: &FsPath) -> Result<()> {
        let owned_it = || self.view().get(&Inode::key(id)).is_some_and(|then| self.owns(&then));
        if allowed.unwrap_or_else(owned_it) {
            return Ok(());
        }
        Err(Error::denied(format!("{path} has been closed to {} since the snapshot was made", self.user.name)))
    }
}

/// The rows of a batch appear one by one, so an inode may be gone before its fate is there. Finding nothing therefore
/// counts only if no batch was applied meanwhile.
fn look_steadily<T>(store: &Store, mut look: impl FnMut() -> Result<Option<T>>) -> Result<Option<T>> {
    for _ in 0..LOOKS_MAX {
        let before = store.applied();
        if let Some(found) = look()? {
            return Ok(Some(found));
        }
        store.finish_applying();
        if store.applied() == before {
            break;
        }
    }
    Ok(None)
}
