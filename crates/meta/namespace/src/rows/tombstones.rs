//! What became of the files that named snapshots still show: tombstones.
//!
//! A named snapshot gives a user a file only if they could read it then, and can now or could just before it was
//! removed. `transaction/present_rights.rs` checks that. The newest rows tell [where a file is](super::homes), but not who could
//! reach a name that is gone, so while any such snapshot exists, removing a name leaves a [`Tombstone`]. It is forgotten once
//! no snapshot shows the file. The pins of jobs need none.

use std::collections::{BTreeMap, BTreeSet};

use pactfs_types::acl::Acls;
use pactfs_types::batch::RowValue;
use pactfs_types::op::NamedSnapshot;
use pactfs_types::{Format, InodeId, Position};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::rows::Inode;
use crate::rows::key::{Key, Table};
use crate::rows::view::ReadView;

/// More kinds of closed folder than this on one path count as one that is closed to all.
const GATES_MAX: usize = 32;
/// So do gates whose ACLs take more than this. Every removed name repeats them.
const GATES_ACL_BYTES_MAX: usize = 16 << 10;

/// When a name was removed: the batch, and a number that orders the removals in it.
pub(crate) type Moment = (Position, u64);

/// The removal of a name, or of the tree that held it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Loss {
    pub at: Moment,
    pub way: GuardedPath,
}

/// What a transaction does to the fate of an inode.
pub(crate) enum Turn {
    /// A name is removed, which this way led to from the root.
    Removed(GuardedPath),
    /// A name in `folder` is removed, which counted as removed already: `top` above it is only kept. The way is from there.
    WentWith { top: InodeId, way: GuardedPath, folder: InodeId },
    /// A folder that was kept is brought back.
    Revived,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Tombstone {
    /// The latest, in whatever order upkeep has taken trees apart.
    pub loss: Loss,
    /// The file has lost one of several names. Where others keep theirs must not stop its owner from restoring it.
    pub is_left_to_owner: bool,
    /// Its row, once it has been taken apart. Only rights are read from it, so a link's target is left out.
    pub remains: Option<Inode>,
}

/// These rows have inodes in their middle, so they stay in the first format, without what later ones add to an inode's end.
/// If any of the inodes has an ACL, the ACLs of all follow the row.
pub(crate) trait HoldsInodes: Serialize + DeserializeOwned {
    fn inodes(&mut self) -> impl Iterator<Item = &mut Inode>;

    fn encoded(mut self) -> RowValue {
        let acls = Vec::from_iter(self.inodes().map(|inode| inode.acls.clone()));
        Format::FIRST.apply(|| match acls.iter().all(Acls::is_none) {
            true => RowValue::encoding(&self),
            false => RowValue::encoding(&(self, acls)),
        })
    }

    fn decode(value: &[u8]) -> Self {
        let decoded = Format::FIRST.decode(value).or_else(|_| Format::FIRST.decode(value).map(|row| (row, Vec::new())));
        let (mut row, acls): (Self, Vec<Acls>) = decoded.expect("a row holds what its table says");
        row.inodes().zip(acls).for_each(|(inode, acls)| inode.acls = acls);
        row
    }
}

impl HoldsInodes for Loss {
    fn inodes(&mut self) -> impl Iterator<Item = &mut Inode> {
        self.way.gates.iter_mut()
    }
}

impl HoldsInodes for Tombstone {
    fn inodes(&mut self) -> impl Iterator<Item = &mut Inode> {
        self.loss.inodes().chain(&mut self.remains)
    }
}

impl<'a> ReadView<'a> {
    pub(crate) fn tombstone(self, inode: InodeId) -> Option<Tombstone> {
        self.row(&Tombstone::key(inode)).map(|row| Tombstone::decode(&row.value))
    }

    /// If a file goes with one tree, those of its names there that were open to others than the one in its fate.
    pub(crate) fn further_losses(self, file: InodeId) -> impl Iterator<Item = Loss> + 'a {
        self.rows(Key::new(Table::Tombstone).with(file).all_after(Some(InodeId::ROOT)))
            .map(|(_, row)| Loss::decode(&row.value))
    }
}

impl Tombstone {
    pub fn key(inode: InodeId) -> Key {
        Key::new(Table::Tombstone).with((inode, InodeId::ROOT))
    }
}

/// The folders on a path that not everyone could search, as they were then.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct GuardedPath {
    pub gates: Vec<Inode>,
}

impl GuardedPath {
    pub fn pass(&mut self, folder: Inode) {
        // A default ACL lets nobody in.
        let acls =
            if folder.acls.is_none() { Acls::NONE } else { Acls::new(Some(folder.acls.access(folder.mode)), None) };
        let folder = Inode { acls, ..folder };
        if self.gates.len() == GATES_MAX || self.acl_bytes() > GATES_ACL_BYTES_MAX {
            self.gates = vec![Inode { mode: 0, acls: Acls::NONE, ..folder }];
        } else if folder.plain_mode() & 0o111 != 0o111 && !self.has_gate_like(&folder) {
            self.gates.push(folder);
        }
    }

    pub fn acl_bytes(&self) -> usize {
        self.gates.iter().map(|gate| gate.acls.bytes()).sum()
    }

    fn has_gate_like(&self, folder: &Inode) -> bool {
        self.gates.iter().any(|gate| gate.permissions() == folder.permissions())
    }

    pub fn is_as_open_as(&self, other: &Self) -> bool {
        self.gates.iter().all(|gate| other.has_gate_like(gate))
    }
}

/// The named snapshots that are not jobs' pins, as the sequencer keeps them in memory.
#[derive(Default)]
pub(crate) struct NamedSnapshots {
    pub snapshots: BTreeSet<(Position, String)>,
    /// How many of them each user has.
    pub by_owner: BTreeMap<String, u64>,
    pub sweep: TombstoneSweep,
    /// How many removals it has witnessed in this reign.
    pub removals: u64,
}

/// Whether deferred work is looking for tombstones to forget. One at a time is enough, however many snapshots are deleted.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) enum TombstoneSweep {
    #[default]
    Unknown,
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
        if pin.only_for.is_none() && self.snapshots.insert((pin.position, pin.name)) {
            *self.by_owner.entry(pin.owner).or_default() += 1;
        }
    }

    /// Returns whether it was one of them.
    pub fn remove(&mut self, pin: NamedSnapshot) -> bool {
        let was_listed = self.snapshots.remove(&(pin.position, pin.name));
        self.by_owner.entry(pin.owner).and_modify(|count| *count = count.saturating_sub(was_listed.into()));
        was_listed
    }

    pub fn is_empty(&self) -> bool {
        self.snapshots.is_empty()
    }
}
