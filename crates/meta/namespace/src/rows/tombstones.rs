//! Tombstones and forwarding addresses, which record what became of the files that named snapshots still show.
//!
//! A named snapshot gives a user a file only if they could read it then, and can now or could just before it was
//! removed. `transaction/hindsight.rs` checks that. The newest rows cannot tell where a file has gone or who could read
//! it last, so while any such snapshot exists, moving or removing a name leaves a [`Tombstone`]. It is forgotten once no
//! snapshot shows the file. The pins of jobs need none.
//!
//! An inode's times and count of links keep no history, since they are the hottest fields. For named snapshots they are
//! copied on write instead: the first change after a snapshot leaves the old ones behind, beside the inode's tombstone.

use std::collections::BTreeSet;

use pactfs_types::op::{BACKUP_SNAPSHOT_PREFIX, NamedSnapshot};
use pactfs_types::{InodeId, Position};
use serde::{Deserialize, Serialize};

use crate::rows::key::{Key, Table};
use crate::rows::view::ReadView;
use crate::rows::{Inode, InodeActivity};

/// More kinds of closed folder than this on one path count as one that is closed to all.
const GATES_MAX: usize = 32;

/// The last thing that happened to one of an inode's names.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Tombstone {
    /// A file was given a name in this folder. A folder's own row says where it is.
    Named(InodeId),
    Removed(GuardedPath),
    /// It has been taken apart, and this was its row.
    Dismantled(GuardedPath, Inode),
}

impl Tombstone {
    pub fn key(inode: InodeId) -> Key {
        Key::new(Table::Tombstone).with(inode)
    }
}

/// The key of an inode's activity as it was until the batch at `until`.
pub(crate) fn past_activity_key(inode: InodeId, until: Position) -> Key {
    Tombstone::key(inode).with(until.0)
}

impl ReadView<'_> {
    /// An inode's activity as a named snapshot at `position` had it, if it has changed since.
    pub(crate) fn past_activity(self, inode: InodeId, position: Position) -> Option<InodeActivity> {
        self.scan(Tombstone::key(inode).all_after(Some(position.0))).next().map(|(_, activity)| activity)
    }
}

/// The folders on a path that not everyone could search, as they were then.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct GuardedPath {
    pub gates: Vec<Inode>,
}

impl GuardedPath {
    pub fn pass(&mut self, folder: Inode) {
        let is_alike =
            |gate: &Inode| (gate.mode, &gate.owner, &gate.group) == (folder.mode, &folder.owner, &folder.group);
        if self.gates.len() == GATES_MAX {
            self.gates = vec![Inode { mode: 0, ..folder }];
        } else if folder.mode & 0o111 != 0o111 && !self.gates.iter().any(is_alike) {
            self.gates.push(folder);
        }
    }
}

/// The named snapshots that are not jobs' pins, as the sequencer keeps them in memory.
#[derive(Default)]
pub(crate) struct NamedSnapshots {
    pub snapshots: BTreeSet<(Position, String)>,
    pub sweep: TombstoneSweep,
}

/// Whether deferred work is looking for tombstones to forget. One at a time is enough, however many snapshots are deleted.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) enum TombstoneSweep {
    #[default]
    Idle,
    Running,
    MustRunAgain,
}

impl NamedSnapshots {
    pub fn of(view: ReadView<'_>) -> Self {
        let mut named_snapshots = Self::default();
        view.named_pins().for_each(|pin| named_snapshots.add(pin));
        named_snapshots
    }

    pub fn add(&mut self, pin: NamedSnapshot) {
        if pin.only_for.is_none() || pin.name.starts_with(BACKUP_SNAPSHOT_PREFIX) {
            self.snapshots.insert((pin.position, pin.name));
        }
    }

    pub fn is_empty(&self) -> bool {
        self.snapshots.is_empty()
    }
}
