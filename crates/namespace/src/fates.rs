//! What became of the files that named snapshots still show: forwarding addresses and tombstones.
//!
//! A named snapshot gives a user a file only if they could read it then, and can now or could just before it was
//! removed. `transaction/hindsight.rs` checks that. The newest rows cannot tell where a file has gone or who could read
//! it last, so while any such snapshot exists, moving or removing a name leaves a [`Fate`]. It is forgotten once no
//! snapshot shows the file. The pins of jobs need none.

use std::collections::BTreeSet;

use pactfs_types::op::{Kind, NamedSnapshot};
use pactfs_types::{InodeId, Position};
use serde::{Deserialize, Serialize};

use crate::chores::Chore;
use crate::key::{Key, Table};
use crate::rows::{Entry, Inode};
use crate::sequencer::Draft;
use crate::view::{View, decode};

/// More kinds of closed folder than this on one path count as one that is closed to all.
const GATES_MAX: usize = 32;
/// Older ones are forgotten.
const NAMES_MAX: usize = 8;

/// Where an inode is, as far as the changes to its names tell.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Fate {
    /// The names that a file has been given and still has, each with its folder. If there are none, we do not know where
    /// its others are. A folder's own row says where it is.
    Named(Vec<(InodeId, String)>),
    Removed(Way),
    /// It has been taken apart, and this was its row.
    Dismantled(Way, Inode),
}

#[derive(Serialize, Deserialize)]
pub(crate) struct FateRow {
    pub fate: Fate,
    /// The file has lost one of several names. Where others keep theirs must not stop its owner from restoring it.
    pub is_left_to_owner: bool,
}

impl View<'_> {
    pub(crate) fn fate(self, inode: InodeId) -> Option<FateRow> {
        self.get(&Fate::key(inode))
    }
}

impl Fate {
    pub fn key(inode: InodeId) -> Key {
        Key::new(Table::Fate).with(inode)
    }
}

/// The folders on a path that not everyone could search, as they were then.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Way {
    pub gates: Vec<Inode>,
}

impl Way {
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
pub(crate) struct Audience {
    snapshots: BTreeSet<(Position, String)>,
    sweep: Sweep,
}

/// Whether a chore is looking for fates to forget. One at a time is enough, however many snapshots are deleted.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Sweep {
    #[default]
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
    /// Call this once the names have been changed. `lives_on` is whether the inode has any left.
    pub(crate) fn meet_fate(&mut self, inode: InodeId, fate: Fate, lives_on: bool) {
        let (old, loses_one) = (self.view().fate(inode), lives_on && matches!(fate, Fate::Removed(_)));
        let is_left_to_owner = loses_one || old.as_ref().is_some_and(|old| old.is_left_to_owner);
        let is_there = |(folder, name): &(InodeId, String)| {
            self.view().get::<Entry>(&Entry::key(*folder, name)).is_some_and(|entry| entry.inode == inode)
        };
        let fate = match (old.map(|old| old.fate), fate) {
            (Some(Fate::Named(mut names)), Fate::Named(given)) => {
                names.retain(|name| !given.contains(name) && is_there(name));
                names.extend(given);
                Fate::Named(names.split_off(names.len().saturating_sub(NAMES_MAX)))
            }
            // Removing a name that was open must not reopen a file that has been moved out of reach.
            (Some(Fate::Named(names)), _) if loses_one => Fate::Named(names.into_iter().filter(is_there).collect()),
            (_, fate) => fate,
        };
        self.set(Fate::key(inode), &FateRow { fate, is_left_to_owner });
    }

    /// A named snapshot is gone.
    pub(crate) fn dismiss(&mut self, pin: NamedSnapshot) {
        let was_listed = self.audience.snapshots.remove(&(pin.position, pin.name));
        if was_listed && self.view().rows(Key::new(Table::Fate).all()).next().is_some() {
            if self.audience.sweep == Sweep::Idle {
                self.queue_chore(&Chore::ForgetFates { after: None });
                self.audience.sweep = Sweep::Running;
            } else {
                self.audience.sweep = Sweep::MustRunAgain;
            }
        }
    }

    /// The fate of each name in a folder that is being taken apart.
    pub(crate) fn fate_of_contents(&self, folder: InodeId) -> Option<Fate> {
        let Fate::Removed(mut way) = self.view().fate(folder)?.fate else { return None };
        way.pass(self.view().get(&Inode::key(folder))?);
        Some(Fate::Removed(way))
    }

    /// Call this before an inode's row is removed.
    pub(crate) fn seal_fate(&mut self, id: InodeId) {
        match (self.view().fate(id), self.is_shown(id, self.position())) {
            (Some(FateRow { fate: Fate::Removed(way), is_left_to_owner }), true) => {
                let inode = self.view().get(&Inode::key(id)).expect("its row is still there");
                self.set(Fate::key(id), &FateRow { fate: Fate::Dismantled(way, inode), is_left_to_owner });
            }
            (Some(_), _) => self.remove(Fate::key(id)),
            (None, _) => {}
        }
    }

    pub(crate) fn forget_fates(&mut self, after: Option<InodeId>, budget: usize) -> (usize, Option<Chore>) {
        let fates: Vec<_> = self.view().rows(Key::new(Table::Fate).all_after(after)).take(budget).collect();
        for (key, row) in &fates {
            let id = key.parts().take();
            // What is in a removed folder gets its fate from the folder's.
            let is_folder = || self.view().get::<Inode>(&Inode::key(id)).is_some_and(|inode| inode.kind == Kind::Dir);
            let has_heirs = matches!(decode::<FateRow>(&row.value).fate, Fate::Removed(_)) && is_folder();
            if !has_heirs && !self.is_shown(id, row.written) {
                self.remove(key.clone());
            }
        }
        let after = fates.get(budget - 1).map(|(last, _)| last.parts().take());
        if after.is_none() {
            self.audience.sweep = if self.audience.sweep == Sweep::MustRunAgain { Sweep::Running } else { Sweep::Idle };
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
