//! What became of the files that named snapshots still show: tombstones.
//!
//! A named snapshot gives a user a file only if they could read it then, and can now or could just before it was
//! removed. `transaction/hindsight.rs` checks that. The newest rows tell [where a file is](crate::homes), but not who could
//! reach a name that is gone, so while any such snapshot exists, removing a name leaves a [`Fate`]. It is forgotten once
//! no snapshot shows the file. The pins of jobs need none.

use std::collections::BTreeSet;

use pactfs_types::op::{Kind, NamedSnapshot};
use pactfs_types::{InodeId, Position};
use serde::{Deserialize, Serialize};

use crate::chores::Chore;
use crate::key::{Key, Table};
use crate::rows::Inode;
use crate::sequencer::Draft;
use crate::transaction::Transaction;
use crate::view::View;

/// More kinds of closed folder than this on one path count as one that is closed to all.
const GATES_MAX: usize = 32;

/// When a name was removed: the batch, and a number that orders the removals in it.
pub(crate) type Moment = (Position, u64);

/// The removal of a name, or of the tree that held it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Loss {
    pub at: Moment,
    pub way: Way,
}

/// What a transaction does to the fate of an inode.
pub(crate) enum Turn {
    /// A name is removed, which this way led to from the root.
    Removed(Way),
    /// A name in `folder` is removed, which counted as removed already: `top` above it is only kept. The way is from there.
    WentWith { top: InodeId, way: Way, folder: InodeId },
    /// A folder that was kept is brought back.
    Revived,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Fate {
    /// The latest, in whatever order upkeep has taken trees apart.
    pub loss: Loss,
    /// The file has lost one of several names. Where others keep theirs must not stop its owner from restoring it.
    pub is_left_to_owner: bool,
    /// Its row, once it has been taken apart.
    pub remains: Option<Inode>,
}

impl<'a> View<'a> {
    pub(crate) fn fate(self, inode: InodeId) -> Option<Fate> {
        self.get(&Fate::key(inode))
    }

    /// If a file goes with one tree, those of its names there that were open to others than the one in its fate.
    pub(crate) fn further_losses(self, file: InodeId) -> impl Iterator<Item = Loss> + 'a {
        self.scan(Key::new(Table::Fate).with(file).all_after(Some(InodeId::ROOT))).map(|(_, loss)| loss)
    }
}

impl Fate {
    pub fn key(inode: InodeId) -> Key {
        Key::new(Table::Fate).with((inode, InodeId::ROOT))
    }
}

/// The folders on a path that not everyone could search, as they were then.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Way {
    pub gates: Vec<Inode>,
}

impl Way {
    pub fn pass(&mut self, folder: Inode) {
        if self.gates.len() == GATES_MAX {
            self.gates = vec![Inode { mode: 0, ..folder }];
        } else if folder.mode & 0o111 != 0o111 && !self.has_gate_like(&folder) {
            self.gates.push(folder);
        }
    }

    fn has_gate_like(&self, folder: &Inode) -> bool {
        self.gates
            .iter()
            .any(|gate| (gate.mode, &gate.owner, &gate.group) == (folder.mode, &folder.owner, &folder.group))
    }

    fn is_as_open_as(&self, other: &Self) -> bool {
        self.gates.iter().all(|gate| other.has_gate_like(gate))
    }
}

/// The named snapshots that are not jobs' pins, as the sequencer keeps them in memory.
#[derive(Default)]
pub(crate) struct Audience {
    snapshots: BTreeSet<(Position, String)>,
    sweep: Sweep,
    /// How many removals it has witnessed in this reign.
    removals: u64,
}

/// Whether a chore is looking for fates to forget. One at a time is enough, however many snapshots are deleted.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Sweep {
    /// An earlier reign may have left one that had to run again.
    #[default]
    Unknown,
    Idle,
    Running,
    MustRunAgain,
}

impl Audience {
    pub fn of(view: View<'_>) -> Self {
        let mut audience = Self::default();
        view.named_pins().for_each(|pin| audience.add(pin));
        audience
    }

    pub fn add(&mut self, pin: NamedSnapshot) {
        self.snapshots.extend(pin.only_for.is_none().then_some((pin.position, pin.name)));
    }

    pub fn is_empty(&self) -> bool {
        self.snapshots.is_empty()
    }
}

impl Draft {
    /// Call this before the rest of `transaction` is applied. Losses count only if `are_witnessed`.
    pub(crate) fn turn_fates(&mut self, transaction: &Transaction, are_witnessed: bool) {
        for (inode, turn) in transaction.writes.turns.iter().filter(|(inode, _)| !transaction.discarded(*inode)) {
            let (loss, folder) = match turn {
                Turn::Revived => {
                    if self.view().fate(*inode).is_some() {
                        self.remove(Fate::key(*inode));
                    }
                    continue;
                }
                _ if !are_witnessed => continue,
                Turn::Removed(way) => {
                    self.audience.removals += 1;
                    (Loss { at: (self.position(), self.audience.removals), way: way.clone() }, None)
                }
                Turn::WentWith { top, way, folder } => {
                    let Some(Fate { mut loss, .. }) = self.view().fate(*top) else { continue };
                    way.gates.iter().for_each(|gate| loss.way.pass(gate.clone()));
                    (loss, Some(*folder))
                }
            };
            self.meet_fate(*inode, loss, folder, self.keeps_a_name(transaction, *inode));
        }
    }

    /// `folder` held the name, if it went with a tree. `has_others` is whether any entry still names the inode.
    pub(crate) fn meet_fate(&mut self, inode: InodeId, mut loss: Loss, folder: Option<InodeId>, has_others: bool) {
        let old = self.view().fate(inode);
        let is_left_to_owner = has_others || old.is_some();
        if let Some(Fate { loss: old, .. }) = old.filter(|old| old.loss.at >= loss.at) {
            let opens_more = old.at == loss.at && !old.way.is_as_open_as(&loss.way);
            if let Some(folder) = folder.filter(|_| opens_more && self.is_shown(inode, self.position())) {
                self.set(Key::new(Table::Fate).with((inode, folder)), &loss);
            }
            loss = old;
        }
        self.set(Fate::key(inode), &Fate { loss, is_left_to_owner, remains: None });
    }

    /// A named snapshot is gone.
    pub(crate) fn dismiss(&mut self, pin: NamedSnapshot) {
        let was_listed = self.audience.snapshots.remove(&(pin.position, pin.name));
        if was_listed && self.view().rows(Key::new(Table::Fate).all()).next().is_some() {
            if matches!(self.audience.sweep, Sweep::Idle | Sweep::Unknown) {
                self.queue_chore(&Chore::ForgetFates { after: None });
                self.audience.sweep = Sweep::Running;
            } else {
                self.audience.sweep = Sweep::MustRunAgain;
            }
        }
    }

    /// That of each name in a folder that is being taken apart.
    pub(crate) fn loss_of_contents(&self, folder: InodeId) -> Option<Loss> {
        let mut loss = self.view().fate(folder)?.loss;
        loss.way.pass(self.view().get(&Inode::key(folder))?);
        Some(loss)
    }

    /// Call this before an inode's row is removed.
    pub(crate) fn seal_fate(&mut self, id: InodeId) {
        let Some(fate) = self.view().fate(id) else { return };
        if self.is_shown(id, self.position()) {
            self.set(Fate::key(id), &Fate { remains: self.view().get(&Inode::key(id)), ..fate });
        } else {
            self.remove(Fate::key(id));
        }
    }

    pub(crate) fn forget_fates(&mut self, after: Option<(InodeId, InodeId)>, budget: usize) -> (usize, Option<Chore>) {
        let fates: Vec<_> = self.view().rows(Key::new(Table::Fate).all_after(after)).take(budget).collect();
        for (key, row) in &fates {
            let id = key.parts().take();
            // What is in a removed folder gets its fate from the folder's.
            let has_heirs = self.view().get::<Inode>(&Inode::key(id)).is_some_and(|inode| inode.kind == Kind::Dir);
            if !has_heirs && !self.is_shown(id, row.written) {
                self.remove(key.clone());
            }
        }
        let after = fates.get(budget - 1).map(|(last, _)| last.parts().take());
        if after.is_none() {
            self.audience.sweep = match self.audience.sweep {
                Sweep::MustRunAgain | Sweep::Unknown => Sweep::Running,
                Sweep::Running | Sweep::Idle => Sweep::Idle,
            };
        }
        (
            fates.len(),
            (after.is_some() || self.audience.sweep == Sweep::Running).then_some(Chore::ForgetFates { after }),
        )
    }

    /// Whether a snapshot from before `until` shows an inode that lived that long. If any does, the last one does.
    fn is_shown(&self, id: InodeId, until: Position) -> bool {
        let last = self.audience.snapshots.range(..(until, String::new())).next_back();
        last.is_some_and(|&(position, _)| View::at(&self.store, position).row(&Inode::key(id)).is_some())
    }
}
