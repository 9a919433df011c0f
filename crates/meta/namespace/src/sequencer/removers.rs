//! Who may remove a whole tree: a summary of its permissions, kept for each folder.
//!
//! POSIX lets a user remove a tree only if they may empty every folder in it, and looking at them all would cost as
//! much as the tree is large. So each folder has a summary that names users who certainly may. Whoever is not among
//! them looks inside, and again skips each subfolder whose summary names them. See `transaction/removal.rs`.
//!
//! The invariant is that a folder's summary names nobody whom a subfolder's leaves out. A folder whose subfolders are
//! all like itself has no row at all. A summary only ever narrows, so it is seldom written; the price is that a folder
//! which once held a stranger's is looked inside from then on. Commits narrow summaries against the newest rows, so
//! keeping them causes no conflicts.

use pactfs_types::{InodeId, User};
use serde::{Deserialize, Serialize};

use crate::rows::Inode;
use crate::rows::key::{Key, Table};
use crate::rows::view::ReadView;
use crate::sequencer::Draft;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Removers {
    owner: Option<String>,
    group: Option<String>,
    anyone: bool,
}

impl Removers {
    pub fn key(folder: InodeId) -> Key {
        Key::new(Table::Removers).with(folder)
    }

    /// Those who may remove any name from this one folder. If it is sticky, only its owner may. Those whom only
    /// an ACL lets in are left out, and so look inside.
    pub fn of(folder: &Inode) -> Self {
        let mode = folder.plain_mode();
        Self {
            owner: (mode & 0o700 == 0o700).then(|| folder.owner.clone()),
            group: (mode & 0o1770 == 0o770).then(|| folder.group.clone()),
            anyone: mode & 0o1777 == 0o777,
        }
    }

    /// A folder's summary, given its row in this table.
    pub fn of_tree(folder: &Inode, row: Option<&Self>) -> Self {
        row.into_iter().fold(Self::of(folder), Self::and)
    }

    pub fn and(self, other: &Self) -> Self {
        Self {
            owner: self.owner.filter(|owner| other.owner.as_ref() == Some(owner)),
            group: self.group.filter(|group| other.group.as_ref() == Some(group)),
            anyone: self.anyone && other.anyone,
        }
    }

    pub fn are_among(&self, others: &Self) -> bool {
        self.clone().and(others) == *self
    }

    pub fn include(&self, user: &User) -> bool {
        self.anyone
            || self.owner.as_ref() == Some(&user.name)
            || self.group.as_ref().is_some_and(|group| user.is_in(group))
    }
}

impl ReadView<'_> {
    /// A folder's summary, and the folder that holds it.
    pub(crate) fn removers(self, folder: InodeId) -> Option<(Removers, InodeId)> {
        let inode: Inode = self.get(&Inode::key(folder))?;
        // The root has no parent, and needs no summary as it is never removed.
        let parent = inode.parent?;
        Some((Removers::of_tree(&inode, self.get(&Removers::key(folder)).as_ref()), parent))
    }
}

impl Draft {
    /// Restores the invariant above a folder that has been made, moved, or given other permissions. `before` is who
    /// could empty it until then, which its subfolders may still be like.
    pub(crate) fn narrow_removers(&mut self, folder: InodeId, before: Option<&Removers>) {
        let Some((own, mut above)) = self.view().removers(folder) else { return };
        let mut below = before.into_iter().fold(own.clone(), Removers::and);
        if below != own {
            self.set(Removers::key(folder), &below);
        }
        while let Some((summary, parent)) = self.view().removers(above).filter(|(it, _)| !it.are_among(&below)) {
            below = summary.and(&below);
            self.set(Removers::key(above), &below);
            above = parent;
        }
    }
}
