//! Work that a commit leaves for later, so that its own cost does not depend on the size of a tree or a file.
//!
//! Chores wait in a queue of rows, each with how far it has got, so a new coordinator simply carries on. None can
//! conflict with a transaction: what is taken apart has no path to it, and changing copies keeps logical versions.
//! Snapshots that still see a removed tree keep the versions that taking it apart supersedes.

use pactfs_types::InodeId;
use pactfs_types::op::Kind;
use serde::{Deserialize, Serialize};

use crate::blocks::References;
use crate::extents::{ExtentRow, StoredExtent};
use crate::homes::Shift;
use crate::key::{Key, Table};
use crate::removers::Removers;
use crate::rows::{Activity, Entry, Inode, note_key, size_key};
use crate::sequencer::Draft;

/// Each resumes where it stopped, rather than scan again past the rows that it has removed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Chore {
    DismantleFolder {
        folder: InodeId,
        after: Option<String>,
    },
    /// For symbolic links too.
    DismantleFile {
        file: InodeId,
        offset: u64,
    },
    /// Those of an [era](crate::eras) that end beyond `after`, and count no more. The file may be gone.
    DropExtents {
        file: InodeId,
        era: u64,
        after: u64,
    },
    /// Makes a file's extents ask their blocks for the copies that the file now wants.
    Recopy {
        file: InodeId,
        offset: u64,
    },
    /// Drops the fates of what no named snapshot shows any more.
    ForgetFates {
        after: Option<(InodeId, InodeId)>,
    },
}

pub(crate) fn chore_key(number: u64) -> Key {
    Key::new(Table::Chore).with(number)
}

impl crate::Counters {
    pub fn has_chores(&self) -> bool {
        self.chores_done < self.chores_queued
    }
}

impl Draft {
    pub fn has_chores(&self) -> bool {
        self.counters.has_chores()
    }

    /// Takes removed trees and files apart, and carries changes of copies to blocks. It deals with about `budget`
    /// inodes, names, extents and KiB of notes.
    pub fn do_chores(&mut self, mut budget: usize) {
        while budget > 0 && self.has_chores() {
            let key = chore_key(self.counters.chores_done);
            let chore = self.view().get(&key).expect("the queue has no gaps");
            self.remove(key);
            self.counters.chores_done += 1;
            let (spent, rest) = match chore {
                Chore::DismantleFolder { folder, after } => self.dismantle_folder(folder, after.as_deref(), budget),
                Chore::DismantleFile { file, offset } => self.dismantle_file(file, offset, budget),
                Chore::DropExtents { file, era, after } => self.drop_extents(file, era, after, budget),
                Chore::Recopy { file, offset } => self.recopy(file, offset, budget),
                Chore::ForgetFates { after } => self.forget_fates(after, budget),
            };
            // What is left goes to the back, so that one huge tree does not hold up everyone else's space.
            rest.into_iter().for_each(|rest| self.queue_chore(&rest));
            budget = budget.saturating_sub(spent + 1);
        }
    }

    pub(crate) fn queue_chore(&mut self, chore: &Chore) {
        self.set(chore_key(self.counters.chores_queued), chore);
        self.counters.chores_queued += 1;
    }

    /// An inode has lost its last name.
    pub(crate) fn discard(&mut self, Entry { inode, kind }: Entry) {
        self.counters.files -= u64::from(kind == Kind::File);
        if kind == Kind::Dir {
            self.mark_removed(inode);
        }
        self.queue_chore(&match kind {
            Kind::Dir => Chore::DismantleFolder { folder: inode, after: None },
            Kind::File | Kind::Symlink => Chore::DismantleFile { file: inode, offset: 0 },
        });
    }

    fn dismantle_folder(&mut self, folder: InodeId, after: Option<&str>, budget: usize) -> (usize, Option<Chore>) {
        let entries: Vec<(Key, Entry)> = self.view().scan(Entry::after(folder, after)).take(budget).collect();
        let loss = self.loss_of_contents(folder);
        for (key, entry) in &entries {
            self.remove(key.clone());
            if entry.kind != Kind::Dir {
                self.shift_home(entry.inode, folder, Shift { names: -1, is_origin: true });
            }
            if let Some(loss) = &loss {
                self.meet_fate(entry.inode, loss.clone(), Some(folder), self.view().activity(entry.inode).links > 1);
            }
            self.authors.forget(key);
            match self.view().activity(entry.inode) {
                Activity { links: 1, .. } => self.discard(*entry),
                linked => self.set(Activity::key(entry.inode), &Activity { links: linked.links - 1, ..linked }),
            }
        }
        let after = entries.get(budget - 1).map(|(last, _)| Entry::name(last).to_owned());
        let mut spent = entries.len();
        if after.is_none() {
            spent += self.remove_inode(folder);
            self.count_removed_folders(-1);
            if self.view().row(&Removers::key(folder)).is_some() {
                self.remove(Removers::key(folder));
            }
        }
        (spent, after.is_some().then_some(Chore::DismantleFolder { folder, after }))
    }

    fn dismantle_file(&mut self, file: InodeId, offset: u64, budget: usize) -> (usize, Option<Chore>) {
        let (extents, resume) = self.extents_from(file, offset, budget);
        let (shape, mut references) = (self.view().shape(file).unwrap_or_default(), References::default());
        extents.iter().for_each(|&stored| self.remove_extent(file, &shape, stored, &mut references));
        self.settle(references);
        let note_kib = if resume.is_none() { self.remove_inode(file) } else { 0 };
        (extents.len() + note_kib, resume.map(|offset| Chore::DismantleFile { file, offset }))
    }

    /// Returns how many KiB its note had.
    fn remove_inode(&mut self, inode: InodeId) -> usize {
        let note_kib = self.view().row(&note_key(inode)).map_or(0, |note| note.value.len() >> 10);
        self.seal_fate(inode);
        self.remove(Inode::key(inode));
        for key in [size_key(inode), note_key(inode), Activity::key(inode)] {
            if self.view().row(&key).is_some() {
                self.remove(key);
            }
        }
        note_kib
    }

    fn recopy(&mut self, file: InodeId, offset: u64, budget: usize) -> (usize, Option<Chore>) {
        let Some(Inode { copies, .. }) = self.view().get(&Inode::key(file)) else { return (0, None) };
        let (extents, resume) = self.extents_from(file, offset, budget);
        let (shape, mut references) = (self.view().shape(file).unwrap_or_default(), References::default());
        for &stored in extents.iter().filter(|stored| stored.row.copies != copies) {
            self.remove_extent(file, &shape, stored, &mut references);
            self.add_extent(file, &shape, ExtentRow { copies, ..stored.row }, &mut references);
        }
        self.settle(references);
        (extents.len(), resume.map(|offset| Chore::Recopy { file, offset }))
    }

    /// Up to `limit` extents, and where to go on if there may be more.
    fn extents_from(&self, file: InodeId, offset: u64, limit: usize) -> (Vec<StoredExtent>, Option<u64>) {
        let extents: Vec<_> = self.view().stored_extents(file, offset..self.view().size(file)).take(limit).collect();
        let resume = extents.get(limit - 1).map(|last| last.row.extent.end());
        (extents, resume)
    }
}
