//! Describing a transaction's read set and write set, for the record that a task commits.
//!
//! The values are those of the snapshot. A commit succeeds only if the names and listings still have them then. A file's version
//! may have moved on by then, but it is the one that the transaction saw.

use std::collections::BTreeSet;
use std::num::Wrapping;

use pactfs_types::op::{JOB_SNAPSHOT_PREFIX, JOBS_FOLDER, Kind, SYSTEM_FOLDER};
use pactfs_types::used_rows::{
    InodeChange, NameRow, Occupant, ReadRow, USED_ROWS_BYTES_MAX, UsedRows, digest, listing_share,
};
use pactfs_types::{Error, Format, InodeId, Result};
use rustc_hash::{FxHashMap, FxHashSet};

use super::Transaction;
use super::resolve::{READ, is_system_folder};
use crate::rows::key::{Key, Table};
use crate::rows::view::{ReadView, decode};
use crate::rows::{DirEntry, Inode, NAMED_PINS};

/// Summing up so many names takes about a second.
const LISTED_NAMES_MAX: usize = 4 << 20;

/// Tells the folders in the jobs' own from all others, and remembers those that it has climbed through.
struct JobFolders(FxHashMap<InodeId, bool>);

impl JobFolders {
    fn has(&mut self, view: ReadView<'_>, mut folder: InodeId) -> bool {
        let mut climbed = Vec::new();
        let is_inside = loop {
            if let Some(&known) = self.0.get(&folder) {
                break known;
            }
            climbed.push(folder);
            let Some(parent) = view.get::<Inode>(&Inode::key(folder)).and_then(|it| it.parent) else { break false };
            folder = parent;
        };
        self.0.extend(climbed.into_iter().map(|folder| (folder, is_inside)));
        is_inside
    }
}

impl Transaction {
    pub(super) fn used_rows(&mut self) -> Result<Option<UsedRows>> {
        if self.is_snapshot_isolated {
            return Ok(None);
        } else if self.reads.overflowed() {
            return Err(Error::invalid("only a transaction that can commit keeps a record of what it reads"));
        }
        self.spend(2 * (self.reads.keys().count() + self.writes.rows.rows.len() + self.writes.touches.len()))?;
        // The answer says which file each new name leads to.
        self.parents.blind_files.clear();
        let mut jobs = JobFolders(self.jobs_folder().map(|jobs| (jobs, true)).into_iter().collect());
        let mut used = self.rows_written(&mut jobs);
        let mut names = FxHashMap::default();
        for (key, is_looked_at) in self.reads.looks() {
            if DirEntry::folder(key).is_some_and(|folder| !jobs.has(self.view(), folder)) {
                names.insert(key.clone(), is_looked_at);
            }
        }
        self.parents.mergeable.values().for_each(|name| _ = names.remove(name));
        if !self.add_listings(&mut used.read, &mut names, &mut jobs)? {
            return Ok(None);
        }
        self.add_names(&mut used.read, names);
        self.add_notes(&mut used.read);
        // The read set is in no order, and a replay must give the same answer.
        used.read.sort_unstable();
        let written = used.names_written.iter().chain(&used.parents_made).map(NameRow::bytes);
        let others = (used.notes_written.len() + used.inodes_written.len()) * size_of::<ReadRow>();
        let bytes = used.read.iter().map(ReadRow::bytes).chain(written).sum::<usize>() + others;
        if bytes > USED_ROWS_BYTES_MAX {
            return Ok(None);
        }
        self.add_link_targets(&mut used.read);
        Ok(Some(used))
    }

    fn add_link_targets(&self, read: &mut Vec<ReadRow>) {
        if self.view().format_in_force() >= Some(Format(7)) {
            let inodes = self.writes.rows.rows.iter().filter(|(key, _)| key.is_in(Table::Inode));
            let targets = inodes.filter_map(|(_, row)| decode::<Inode>(row.as_deref()?).target);
            read.extend(
                BTreeSet::from_iter(targets.filter(|it| it.starts_with('/'))).into_iter().map(ReadRow::LinkTarget),
            );
        }
    }

    fn rows_written(&self, jobs: &mut JobFolders) -> UsedRows {
        let (view, mut used) = (self.view(), UsedRows::default());
        for (key, value) in &self.writes.rows.rows {
            if key.is_in(Table::Note) {
                used.notes_written.push((key.parts().take(), digest(&value.as_deref().unwrap_or_default())));
            }
            let entry = DirEntry::folder(key).filter(|&folder| !jobs.has(view, folder));
            let Some(entry) = entry.map(|_| value.as_deref().map(decode::<DirEntry>)) else { continue };
            if entry.is_some_and(|entry| self.parents.mergeable.get(&entry.inode) == Some(key)) {
                used.parents_made.push(name_row(view, key));
            } else if entry != self.snapshot.view().get(key) {
                used.names_written.push(name_row(view, key));
            }
        }
        used.parents_made.sort_unstable_by_key(|row| row.occupant);
        // A file is reached by a name, and one in the job's own folder matters only if it has another.
        let reached = self.reads.keys().filter(|key| DirEntry::folder(key).is_some_and(|it| !jobs.has(view, it)));
        let outside =
            FxHashSet::from_iter(reached.filter_map(|key| Some(self.snapshot.view().get::<DirEntry>(key)?.inode)));
        for (&inode, touch) in self.writes.touches.iter().filter(|(inode, _)| !self.made(**inode)) {
            let is_outside = match touch.kind {
                Kind::Dir => inode != NAMED_PINS && !jobs.has(view, inode),
                _ => outside.contains(&inode) || self.activity(inode).links > 1,
            };
            let change = match () {
                () if touch.kind == Kind::File && touch.changed => InodeChange::Bytes,
                () if self.writes.rows.rows.contains_key(&Inode::key(inode)) => InodeChange::Permissions,
                () => InodeChange::Times,
            };
            used.inodes_written.extend(is_outside.then_some((inode, change)));
        }
        used
    }

    /// Returns false if they are too long. Whoever has read the inode of a listed name has looked at that name.
    fn add_listings(
        &mut self,
        read: &mut Vec<ReadRow>,
        names: &mut FxHashMap<Key, bool>,
        jobs: &mut JobFolders,
    ) -> Result<bool> {
        let (snapshot, mut listed) = (self.snapshot.clone(), 0);
        let own = self.reads.own_listings.iter().filter(|&&folder| !jobs.has(self.view(), folder));
        read.extend(own.map(|&folder| ReadRow::Listing(folder, 0)));
        for folder in Vec::from_iter(self.reads.listings()) {
            if folder == NAMED_PINS {
                let pins = snapshot.view().named_pins().filter(|pin| !pin.name.starts_with(JOB_SNAPSHOT_PREFIX));
                read.push(ReadRow::snapshots(None, pins.map(|pin| (pin.name, pin.position))));
                continue;
            }
            // Failing to remove a folder lists it too, and must tell no more than that it is not empty.
            let may_list = snapshot.view().get(&Inode::key(folder)).is_some_and(|inode| self.may(&inode, READ));
            if !may_list || jobs.has(self.view(), folder) {
                continue;
            }
            let mut sum = Wrapping(0);
            for (key, entry) in snapshot.view().scan::<DirEntry>(DirEntry::after(folder, None)) {
                self.spend(1)?;
                listed += 1;
                if listed > LISTED_NAMES_MAX {
                    return Ok(false);
                }
                if !is_system_folder(folder, DirEntry::name(&key)) {
                    sum += listing_share(DirEntry::name(&key), entry.kind);
                    let is_read = self.reads.is_looked_at(&Inode::key(entry.inode));
                    names.extend(is_read.then_some((key, true)));
                }
            }
            read.push(ReadRow::Listing(folder, sum.0));
        }
        Ok(true)
    }

    fn add_names(&self, read: &mut Vec<ReadRow>, names: FxHashMap<Key, bool>) {
        let snapshot = self.snapshot.view();
        let mut rows = Vec::from_iter(names.iter().map(|(key, &is_looked_at)| (name_row(snapshot, key), is_looked_at)));
        // Every task passes these two on the way to its job's folder.
        let system = snapshot.get::<DirEntry>(&DirEntry::key(InodeId::ROOT, SYSTEM_FOLDER)).map(|entry| entry.inode);
        rows.retain(|(row, _)| (Some(row.folder), &row.name[..]) != (system, JOBS_FOLDER));
        if !rows.iter().any(|(row, _)| Some(row.folder) == system) {
            rows.retain(|(row, _)| !is_system_folder(row.folder, &row.name));
        }
        // A write that fails has looked at its path, whose folders it may have skipped.
        let mut unmarked = FxHashMap::<_, Vec<_>>::default();
        for (index, (row, _)) in rows.iter().enumerate() {
            if let Occupant::Folder(folder) = row.occupant {
                unmarked.entry(folder).or_default().push(index);
            }
        }
        let listed =
            read.iter().filter_map(|row| if let ReadRow::Listing(folder, _) = row { Some(*folder) } else { None });
        let mut looked_into = Vec::from_iter(rows.iter().filter(|it| it.1).map(|(row, _)| row.folder).chain(listed));
        while let Some(folder) = looked_into.pop() {
            for index in unmarked.remove(&folder).unwrap_or_default() {
                rows[index].1 = true;
                looked_into.push(rows[index].0.folder);
            }
        }
        let mark = |(row, is_looked_at)| if is_looked_at { ReadRow::Name(row) } else { ReadRow::Passed(row) };
        read.extend(rows.into_iter().map(mark));
        let made = names.keys().filter(|key| self.reads.was_missed_only_to_make(key));
        read.extend(made.map(|key| ReadRow::Passed(name_row(snapshot, key))));
    }

    /// A copy reads the note of each original, and nearly all have none. Those are left out.
    fn add_notes(&self, read: &mut Vec<ReadRow>) {
        let named =
            read.iter().filter_map(|row| if let ReadRow::Name(row) = row { row.occupant.inode() } else { None });
        let named = FxHashSet::from_iter(named.chain([InodeId::ROOT]));
        for key in self.reads.keys().filter(|key| key.is_in(Table::Note) && named.contains(&key.parts().take())) {
            let note = self.snapshot.view().row(key).map(|row| row.value);
            if note.is_some() || self.reads.is_asked_note(key) {
                read.push(ReadRow::Note(key.parts().take(), digest(&note.as_deref().unwrap_or_default())));
            }
        }
    }
}

fn name_row(view: ReadView<'_>, key: &Key) -> NameRow {
    let occupant = view.get(key).map_or(Occupant::Nothing, |DirEntry { inode, kind }| {
        let target = (kind == Kind::Symlink).then(|| view.get::<Inode>(&Inode::key(inode))?.target).flatten();
        let activity = if kind == Kind::File { view.activity(inode) } else { Default::default() };
        Occupant::new(inode, kind, &target, activity.version(inode))
    });
    NameRow { folder: key.parts().take(), name: DirEntry::name(key).to_owned(), occupant }
}
