//! A durable queue of deferred work: what a commit leaves for later, so that its own cost does not depend on the size
//! of a tree or a file.
//!
//! Removing a tree, for example, commits by removing one name. The rows below it are deleted from this queue, a bounded
//! number at a time. Each item is a row that records how far it has got, so a new coordinator simply carries on.
//!
//! None of this work can conflict with a transaction. No path or handle leads to what is being deleted, and changing a file's
//! number of copies keeps the versions that validation looks at. Snapshots that still see a removed tree keep its old
//! versions.

use std::ops::Range;

use pactfs_types::InodeId;
use pactfs_types::batch::RowValue;
use pactfs_types::coding::Coding;
use pactfs_types::op::Kind;
use serde::{Deserialize, Serialize};

use crate::rows::extents::{ExtentRow, StoredExtent};
use crate::rows::homes::Shift;
use crate::rows::key::{Key, Table};
use crate::rows::tombstones::Tombstone;
use crate::rows::trees::{FolderQuota, TreeRow, carry_key};
use crate::rows::{DirEntry, Inode, InodeActivity, attachment_keys, moved_key, size_key};
use crate::sequencer::Draft;
use crate::sequencer::balances::Charges;
use crate::sequencer::blocks::References;
use crate::sequencer::compaction::FRAGMENTS_MAX;
use crate::sequencer::removers::Removers;
use crate::sequencer::totals::Totalling;

/// Each resumes where it stopped, rather than scan again past the rows that it has removed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum DeferredWork {
    DismantleFolder {
        folder: InodeId,
        after: Option<String>,
    },
    /// For everything but a folder.
    DismantleFile {
        file: InodeId,
        offset: u64,
    },
    /// Those of an [era](crate::rows::eras) that end beyond `after`, and count no more. The file may be gone.
    DropExtents {
        file: InodeId,
        era: u64,
        after: u64,
    },
    /// Makes a file's extents ask their blocks for the copies and the coding that the file now wants.
    Recopy {
        file: InodeId,
        offset: u64,
    },
    /// Drops the tombstones of what no named snapshot shows any more.
    ForgetTombstones {
        after: Option<(InodeId, InodeId)>,
    },
    /// Adds the inodes of format 1 to the usage. Since format 2.
    CountUsage,
    /// Adds more of a folder's names to its totals, and takes its carry further up. Since format 4.
    CountFolder {
        folder: InodeId,
    },
    /// Removes the patches from `first` up to `until`, which count no more. The file may be gone. Since format 8.
    DropPatches {
        file: InodeId,
        first: u64,
        until: u64,
    },
    /// The rest of a `Recopy`, for the file's patches from `first` on. Since format 8.
    RecopyPatches {
        file: InodeId,
        first: u64,
    },
}

impl DeferredWork {
    fn is_recopy(&self) -> bool {
        matches!(self, Self::Recopy { .. } | Self::RecopyPatches { .. })
    }
}

pub(crate) fn work_key(number: u64) -> Key {
    Key::new(Table::DeferredWork).with(number)
}

impl crate::Counters {
    pub fn has_deferred_work(&self) -> bool {
        self.work_done < self.work_queued
    }
}

impl Draft {
    pub fn has_deferred_work(&self) -> bool {
        self.counters.has_deferred_work()
    }

    /// The number that the next item will get.
    pub fn deferred_work_queued(&self) -> u64 {
        self.counters.work_queued
    }

    /// Drops from the front of `items` those that are done, and up to `limit` more that change no file's copies or coding.
    pub fn skip_to_recopy(&self, items: &mut Range<u64>, limit: usize) {
        items.start = items.start.max(self.counters.work_done);
        let is_other =
            |&number: &u64| !self.view().get(&work_key(number)).is_some_and(|it: DeferredWork| it.is_recopy());
        items.start += items.clone().take(limit).take_while(is_other).count() as u64;
    }

    /// Takes removed trees and files apart, and carries changes of copies to blocks. It deals with about `budget`
    /// inodes, names, extents and KiB of large rows, such as notes, extended attributes and links' targets.
    pub fn do_deferred_work(&mut self, mut budget: usize) {
        while budget > 0 && self.has_deferred_work() {
            let key = work_key(self.counters.work_done);
            let work = self.view().get(&key).expect("the queue has no gaps");
            self.remove(key);
            self.counters.work_done += 1;
            let (spent, rest) = match work {
                DeferredWork::DismantleFolder { folder, after } => {
                    self.dismantle_folder(folder, after.as_deref(), budget)
                }
                DeferredWork::DismantleFile { file, offset } => self.dismantle_file(file, offset, budget),
                DeferredWork::DropExtents { file, era, after } => self.drop_extents(file, era, after, budget),
                DeferredWork::Recopy { file, offset } => self.recopy(file, offset, budget),
                DeferredWork::ForgetTombstones { after } => self.forget_tombstones(after, budget),
                DeferredWork::CountUsage => self.count_usage(budget),
                DeferredWork::CountFolder { folder } => (self.count_folder(folder, budget), None),
                DeferredWork::DropPatches { file, first, until } => self.drop_patches(file, first..until, budget),
                DeferredWork::RecopyPatches { file, first } => self.recopy_patches(file, first, budget),
            };
            match rest {
                // It keeps its number, by which `wait-safe` waits for it.
                Some(rest) if rest.is_recopy() => {
                    self.counters.work_done -= 1;
                    self.set(work_key(self.counters.work_done), &rest);
                }
                // To the back, so that one huge tree does not hold up everyone else's space.
                Some(rest) => self.defer(&rest),
                None => {}
            }
            budget = budget.saturating_sub(spent + 1);
        }
    }

    pub(crate) fn defer(&mut self, work: &DeferredWork) {
        if let DeferredWork::DismantleFile { file, .. } = *work {
            self.hide_from_tally(file);
        }
        self.set(work_key(self.counters.work_queued), work);
        self.counters.work_queued += 1;
    }

    fn count_folder(&mut self, folder: InodeId, budget: usize) -> usize {
        let mut totals = Totalling::default();
        totals.unfinished.push(folder);
        if let Some(carry) = self.view().get(&carry_key(folder)) {
            self.remove(carry_key(folder));
            totals.add_carry(folder, carry);
        }
        self.count_on(&mut totals, budget) + self.finish_deferred_totalling(totals)
    }

    /// Returns how many folders it has looked at.
    fn finish_deferred_totalling(&mut self, mut totals: Totalling) -> usize {
        self.carry_up(&mut totals, self.thresholds.counted_names_max.max(1));
        let folders = totals.folders();
        self.finish_totalling(totals);
        folders
    }

    pub(crate) fn finish_totalling(&mut self, totals: Totalling) {
        self.write_totals(totals).into_iter().for_each(|folder| self.defer(&DeferredWork::CountFolder { folder }));
    }

    /// An inode has lost its last name.
    pub(crate) fn discard(&mut self, DirEntry { inode, kind }: DirEntry) {
        self.counters.files -= u64::from(kind == Kind::File);
        if kind == Kind::Dir {
            self.mark_removed(inode);
        } else if kind == Kind::File {
            // A handle still leads to its rows, and must find that it has gone.
            self.set_activity(inode, &InodeActivity { links: 0, ..self.view().activity(inode) });
        }
        self.defer(&match kind {
            Kind::Dir => DeferredWork::DismantleFolder { folder: inode, after: None },
            _ => DeferredWork::DismantleFile { file: inode, offset: 0 },
        });
    }

    fn dismantle_folder(
        &mut self,
        folder: InodeId,
        after: Option<&str>,
        budget: usize,
    ) -> (usize, Option<DeferredWork>) {
        let loss = self.loss_of_contents(folder);
        // Each name leaves a tombstone, which has all the closed folders above it.
        let cost = 1 + loss.as_ref().map_or(0, |loss| RowValue::encoding(loss).len() >> 10);
        let limit = budget.div_ceil(cost);
        let entries: Vec<(Key, DirEntry)> = self.view().scan(DirEntry::after(folder, after)).take(limit).collect();
        let (mut refunds, mut totals) = (Charges::default(), Totalling::default());
        for (key, entry) in &entries {
            if self.may_have_totals && totals.counts(self.view(), folder, DirEntry::name(key)) {
                self.count_name(&mut totals, folder, *entry, -1);
            }
            self.remove(key.clone());
            if entry.kind != Kind::Dir {
                self.shift_home(entry.inode, folder, Shift { names: -1, is_origin: true });
            }
            if let Some(loss) = &loss {
                self.meet_fate(entry.inode, loss.clone(), Some(folder), self.view().activity(entry.inode).links > 1);
            }
            self.authors.forget(key);
            match self.view().activity(entry.inode) {
                InodeActivity { links: 1, .. } => {
                    self.refund(entry.inode, &mut refunds);
                    self.discard(*entry);
                }
                linked => self.set_activity(entry.inode, &InodeActivity { links: linked.links - 1, ..linked }),
            }
        }
        self.charge(&refunds);
        let mut spent = entries.len() * cost + self.finish_deferred_totalling(totals);
        let after = entries.get(limit - 1).map(|(last, _)| DirEntry::name(last).to_owned());
        if after.is_none() {
            spent += self.remove_inode(folder);
            self.count_removed_folders(-1);
            let of_totals = self.may_have_totals.then(|| [TreeRow::key(folder), FolderQuota::key(folder)]);
            for key in of_totals.into_iter().flatten().chain([Removers::key(folder), moved_key(folder)]) {
                if self.view().row(&key).is_some() {
                    self.remove(key);
                }
            }
        }
        (spent, after.is_some().then_some(DeferredWork::DismantleFolder { folder, after }))
    }

    fn dismantle_file(&mut self, file: InodeId, offset: u64, budget: usize) -> (usize, Option<DeferredWork>) {
        let (extents, resume) = self.extents_from(file, offset, budget);
        let (shape, mut references) = (self.view().shape(file).unwrap_or_default(), References::default());
        if shape.has_patches() {
            let mut unpatched = shape.clone();
            self.discard_patches(file, &mut unpatched);
            self.note_new_base(file, &shape, unpatched);
        }
        extents.iter().for_each(|&stored| self.remove_extent(file, &shape, stored, &mut references));
        self.settle(references);
        let row_kib = if resume.is_none() { self.remove_inode(file) } else { 0 };
        (extents.len() + row_kib, resume.map(|offset| DeferredWork::DismantleFile { file, offset }))
    }

    /// Returns how many KiB its rows had.
    fn remove_inode(&mut self, inode: InodeId) -> usize {
        let mut kib = self.view().row(&Tombstone::key(inode)).map_or(0, |row| row.value.len() >> 10);
        self.seal_tombstone(inode);
        for key in
            [Inode::key(inode), size_key(inode), InodeActivity::key(inode)].into_iter().chain(attachment_keys(inode))
        {
            if let Some(row) = self.view().row(&key) {
                kib += row.value.len() >> 10;
                self.remove(key);
            }
        }
        kib
    }

    fn recopy(&mut self, file: InodeId, offset: u64, budget: usize) -> (usize, Option<DeferredWork>) {
        let Some(Inode { copies, coding, .. }) = self.view().get(&Inode::key(file)) else { return (0, None) };
        let (extents, resume) = self.extents_from(file, offset, budget);
        let (shape, mut references) = (self.view().shape(file).unwrap_or_default(), References::default());
        let newly_coded = extents.iter().filter(|stored| stored.row.coding == Coding::None && coding != Coding::None);
        if newly_coded.map(|stored| self.weight_of(&stored.row.extent, coding)).sum::<u32>() >= FRAGMENTS_MAX {
            self.queue_fragmented(file);
        }
        for &stored in extents.iter().filter(|stored| (stored.row.copies, stored.row.coding) != (copies, coding)) {
            self.remove_extent(file, &shape, stored, &mut references);
            self.add_extent(file, &shape, ExtentRow { copies, coding, ..stored.row }, &mut references);
        }
        self.settle(references);
        let patches = shape.has_patches().then_some(DeferredWork::RecopyPatches { file, first: 0 });
        if patches.is_some() {
            // A step of folding that was planned on the old rows must fail.
            self.note_new_base(file, &shape, shape.clone());
        }
        (extents.len(), resume.map(|offset| DeferredWork::Recopy { file, offset }).or(patches))
    }

    /// Up to `limit` extents, and where to go on if there may be more.
    fn extents_from(&self, file: InodeId, offset: u64, limit: usize) -> (Vec<StoredExtent>, Option<u64>) {
        let extents: Vec<_> = self.view().stored_extents(file, offset..u64::MAX).take(limit).collect();
        let resume = extents.get(limit - 1).map(|last| last.row.extent.end());
        (extents, resume)
    }
}
