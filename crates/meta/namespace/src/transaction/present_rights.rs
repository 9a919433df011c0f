//! Access control for named snapshots: the reader must pass today's permissions as well as those of the snapshot's day.
//!
//! Otherwise a snapshot would keep a file open to everybody who could once read it. Each name on a path must therefore
//! still be within the user's reach, wherever it has been moved, and each inode must still allow what is asked of it. For
//! what has been removed, the moment before counts as now. [Tombstones](crate::rows::tombstones) record what the newest rows lack.
//!
//! A file is judged by the names that have lasted longest, and one of those that is open is enough. So removing an open name
//! does not reopen a file that lives on in a closed folder.
//!
//! The present is a second snapshot, which is renewed for each request. A transaction on a named snapshot cannot write, so
//! what it reads there needs no validation.

use std::sync::Arc;

use pactfs_types::{Error, FsPath, InodeId, Result};
use rustc_hash::FxHashMap;

use super::Transaction;
use super::resolve::{READ, SEARCH};
use crate::rows::homes::home_key;
use crate::rows::key::Key;
use crate::rows::snapshot::Snapshot;
use crate::rows::tombstones::{Loss, Moment};
use crate::rows::view::ReadView;
use crate::rows::{DirEntry, Inode};

/// How long a name has lasted.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Life {
    /// It was removed before the snapshot, or while that was being made. Or it only keeps what a task has removed.
    Unrecorded,
    Until(Moment),
    Ongoing,
}

/// What one name allows. Among a file's names the greatest counts.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct ReadFrom {
    life: Life,
    is_open: bool,
}

/// Climbs through one view, and remembers the folders that it has passed.
struct Climber<'a> {
    view: ReadView<'a>,
    known: FxHashMap<InodeId, ReadFrom>,
}

impl<'a> Climber<'a> {
    fn new(view: ReadView<'a>) -> Self {
        Self { view, known: FxHashMap::from_iter(view.keep().map(|keep| (keep, UNKNOWN))) }
    }
}

const OPEN: ReadFrom = ReadFrom { life: Life::Ongoing, is_open: true };
const CLOSED: ReadFrom = ReadFrom { life: Life::Ongoing, is_open: false };
const UNKNOWN: ReadFrom = ReadFrom { life: Life::Unrecorded, is_open: false };

fn last_row(now: ReadView<'_>, id: InodeId) -> Option<Inode> {
    now.get(&Inode::key(id)).or_else(|| now.tombstone(id)?.remains)
}

impl Transaction {
    /// Makes this refuse whatever has been closed to its user since its snapshot.
    #[must_use]
    pub fn rechecking_rights(self, rechecks_rights: bool) -> Self {
        Self { rechecks_rights, ..self }
    }

    pub fn rechecks_rights(&self) -> bool {
        self.rechecks_rights
    }

    /// If it rechecks rights, call this before the steps of each request, and keep `present` pinned while they run.
    pub fn judge_by(&mut self, present: Arc<Snapshot>) {
        self.present = Some(present);
    }

    fn present(&self) -> Option<Arc<Snapshot>> {
        self.rechecks_rights
            .then(|| self.present.clone().expect("a reader whose rights are rechecked is given a present"))
    }

    /// Checks an inode's own permissions.
    pub(super) fn require_still(&self, id: InodeId, access: u16, path: &FsPath) -> Result<()> {
        let Some(present) = self.present() else { return Ok(()) };
        self.judge(id, last_row(present.view(), id).map(|inode| self.may(&inode, access)), path)
    }

    /// Checks the folders that lead to `entry`, which the snapshot has under `name` in a folder that has been checked.
    pub(super) fn require_still_in_reach(&mut self, name: &Key, entry: DirEntry, path: &FsPath) -> Result<()> {
        let Some(present) = self.present() else { return Ok(()) };
        let now = present.view();
        // The name may be in a removed tree, which matters only if the file has had another.
        if now.get(name) == Some(entry) {
            let folder = name.parts().take();
            let is_only_name = now.activity(entry.inode).links == 1 && now.tombstone(entry.inode).is_none();
            if is_only_name || self.reach_within(&mut Climber::new(now), folder)? == OPEN {
                return Ok(());
            }
        }
        self.require_reachable_now(entry, path)
    }

    /// Checks all the folders that lead to `entry` now.
    pub(super) fn require_reachable_now(&mut self, entry: DirEntry, path: &FsPath) -> Result<()> {
        let Some(present) = self.present().filter(|_| entry.inode != InodeId::ROOT) else { return Ok(()) };
        let in_reach = self.is_in_reach(present.view(), entry.inode)?;
        self.judge(entry.inode, in_reach, path)
    }

    /// Both checks, for an entry of a listing.
    pub(super) fn may_still_read(&mut self, folder: InodeId, name: &str, entry: DirEntry, path: &FsPath) -> bool {
        self.require_still(entry.inode, READ, path).is_ok()
            && self.require_still_in_reach(&DirEntry::key(folder, name), entry, path).is_ok()
    }

    fn is_in_reach(&mut self, now: ReadView<'_>, id: InodeId) -> Result<Option<bool>> {
        let (tombstone, inode, entries) = (now.tombstone(id), last_row(now, id), now.activity(id).links);
        let is_owner = inode.as_ref().is_some_and(|inode| self.owns(inode));
        if is_owner && tombstone.as_ref().is_some_and(|tombstone| tombstone.is_left_to_owner) {
            return Ok(Some(true));
        }
        let snapshot = self.snapshot.clone();
        let (mut today, mut that_day) = (Climber::new(now), Climber::new(snapshot.view()));
        let mut best = tombstone.as_ref().map_or(UNKNOWN, |tombstone| self.reach_until(&tombstone.loss));
        for loss in now.further_losses(id) {
            self.spend(1)?;
            best = best.max(self.reach_until(&loss));
        }
        if let Some(parent) = inode.and_then(|inode| inode.parent).filter(|_| tombstone.is_none() && entries > 0) {
            best = self.reach_within(&mut today, parent)?;
        }
        for (folder, _) in now.homes(id) {
            let reach = self.reach_within(&mut today, folder)?;
            // Upkeep will leave the file to its owner when it comes to this name.
            if reach == OPEN || (is_owner && entries > 1 && reach.life != Life::Ongoing) {
                return Ok(Some(true));
            }
            // A name that was out of reach all along has closed nothing.
            let is_old = now.row(&home_key(id, folder)).is_some_and(|row| row.written <= snapshot.position());
            if !(reach == CLOSED && is_old && self.reach_within(&mut that_day, folder)? == CLOSED) {
                best = best.max(reach);
            }
        }
        Ok((best.life != Life::Unrecorded).then_some(best.is_open))
    }

    /// Climbs from a folder to the root, or to the top of the tree that it was removed with.
    fn reach_within(&mut self, Climber { view, known }: &mut Climber<'_>, mut folder: InodeId) -> Result<ReadFrom> {
        let mut climbed = Vec::new();
        let mut reach = loop {
            self.spend(1)?;
            if let Some(&reach) = known.get(&folder) {
                break reach;
            }
            let inode: Inode = view.get(&Inode::key(folder)).ok_or_else(|| self.snapshot_lost())?;
            climbed.push((folder, self.may(&inode, SEARCH)));
            if let Some(tombstone) = view.tombstone(folder) {
                break self.reach_until(&tombstone.loss);
            } else if view.activity(folder).links == 0 {
                break UNKNOWN;
            }
            let Some(parent) = inode.parent else { break OPEN };
            folder = parent;
        };
        for (folder, is_open) in climbed.into_iter().rev() {
            reach.is_open &= is_open;
            known.insert(folder, reach);
        }
        Ok(reach)
    }

    fn reach_until(&self, Loss { at, way }: &Loss) -> ReadFrom {
        if at.0 > self.snapshot() {
            ReadFrom { life: Life::Until(*at), is_open: way.gates.iter().all(|gate| self.may(gate, SEARCH)) }
        } else {
            UNKNOWN
        }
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
