//! What a lease on a folder covers: the rows on which its listing rests, and the rows that a commit writes.
//!
//! Both are given as [`RowHash`]es, and a commit recalls each lease that shares one with it. A collision costs only a needless recall.
//!
//! | a lease covers | by the hash of | which a commit gives if it |
//! |---|---|---|
//! | the path, and the permissions on it | each row that resolving the path has read | writes that row |
//! | the folder's names, and each stat | that inode's activity | writes any row of that inode, or a name in it |
//! | a file's count of links | the inode of each folder above its other names | moves or removes that folder |

use std::hash::BuildHasher;

use pactfs_types::folder_leases::{ListedEntry, ListedFolder, is_public};
use pactfs_types::op::{Detail, Fields, Kind, Listing, SYSTEM_FOLDER, Stat};
use pactfs_types::{FsPath, InodeId, Position};
use rustc_hash::{FxBuildHasher, FxHashSet};

use super::Transaction;
use super::census::Census;
use super::reads::ReadSet;
use super::resolve::{READ, Resolution, SEARCH};
use crate::rows::key::{Key, Table};
use crate::rows::latest::Latest;
use crate::rows::snapshot::Snapshot;
use crate::rows::view::ReadView;
use crate::rows::{DirEntry, Inode, InodeActivity, size_key};
use crate::sequencer::Draft;

/// A file that has names in more folders than this is left out of leases.
const HOMES_MAX: usize = 256;
/// So are further files with several names, once one folder's lease covers so many rows for them.
const ROWS_MAX: usize = 16_384;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct RowHash(u64);

impl RowHash {
    /// For something that is no row, such as a user's rights.
    pub fn of(subject: impl std::hash::Hash) -> Self {
        Self(FxBuildHasher.hash_one(subject))
    }

    fn of_row(key: &Key) -> Self {
        Self::of(&key[..])
    }

    fn of_inode(inode: InodeId) -> Self {
        Self::of_row(&InodeActivity::key(inode))
    }
}

/// The rows on which one [`ListedFolder`] rests.
pub struct Coverage {
    rows: FxHashSet<Key>,
    /// Those whose stats it has.
    inodes: Vec<InodeId>,
    /// The folders above other names of its files.
    homes: Vec<InodeId>,
}

impl Coverage {
    pub fn hashes(&self) -> impl Iterator<Item = RowHash> {
        self.rows.iter().map(RowHash::of_row).chain(self.inodes.iter().copied().map(RowHash::of_inode))
    }

    /// Whether `draft` has all of its rows as `snapshot` had them.
    pub fn is_unchanged(&self, snapshot: &Snapshot, draft: &Draft) -> bool {
        let written = |view: ReadView<'_>, key: &Key| -> Option<Position> { view.row(key).map(|row| row.written) };
        let is_same = |key: &Key| {
            !draft.may_have_changed(key, snapshot.position())
                || written(draft.view(), key) == written(snapshot.view(), key)
        };
        let rows_of = |&inode: &InodeId| [Inode::key(inode), size_key(inode), InodeActivity::key(inode)];
        let is_still_named = |&folder: &InodeId| {
            is_same(&InodeActivity::key(folder)) || draft.view().holder(folder) == snapshot.view().holder(folder)
        };
        self.rows.iter().all(is_same)
            && self.inodes.iter().flat_map(rows_of).all(|key| is_same(&key))
            && self.homes.iter().all(is_still_named)
    }

    /// A count of links leaves out the names in removed trees, and a tree's removal writes no row of the files in it. So the count
    /// rests on every folder above each name. Returns false if those are too many.
    fn add_links_of(&mut self, view: ReadView<'_>, file: InodeId) -> bool {
        let homes = Vec::from_iter(view.homes(file).take(HOMES_MAX + 1));
        if homes.len() > HOMES_MAX {
            return false;
        }
        for (home, _) in homes {
            if self.rows.len() > ROWS_MAX {
                return false;
            }
            let mut above = Some(home);
            // The rows of the folder's own path are there already, and so are all above any other that has been added.
            while let Some(folder) = above.filter(|&folder| self.rows.insert(Inode::key(folder))) {
                self.homes.push(folder);
                above = view.holder(folder);
            }
        }
        true
    }
}

impl Transaction {
    /// Lists a whole folder for a cache. Entries that are not `is_quiet` get no stat, and are not covered.
    ///
    /// Gives nothing if the folder itself is not `is_wanted`, has more than `names_max` names, is closed to the user, or is reached
    /// by a link. The caller then asks in the ordinary way, and is told why.
    pub fn list_for_cache(
        &mut self,
        path: &FsPath,
        names_max: u32,
        detail: Detail,
        is_wanted: impl Fn(&Stat) -> bool,
        is_quiet: impl Fn(&Stat) -> bool,
    ) -> Option<(ListedFolder, Coverage)> {
        // A walk skips the folders on its trail, whose rows it takes to be in the read set already.
        (self.reads, self.writes.trail) = (ReadSet::default(), Default::default());
        let folders = self.folders_along(path);
        let way_rows = std::mem::replace(&mut self.reads, ReadSet::forgetful());
        let mut way = Vec::new();
        for folder in folders? {
            let inode = self.read_folder(folder).ok()?;
            way.push(self.describe(folder, inode, Fields::All, &mut Census::default()).ok()?);
        }
        // A cache says which names a folder lacks, and listing mere names does not ask for the right to that.
        let stat = way.pop().filter(|it| is_wanted(it) && self.may_use(it, SEARCH))?;
        let snapshot = self.snapshot.clone();
        let view = snapshot.view();
        if view.rows(DirEntry::after(stat.inode, None)).nth(names_max as usize).is_some() {
            return None;
        }
        let Listing { entries, more: false } = self.list(path, None, names_max, detail).ok()? else {
            return None;
        };

        let rows = way_rows.keys().cloned().collect();
        let mut coverage = Coverage { rows, inodes: vec![stat.inode], homes: Vec::new() };
        // Bringing a kept tree back gives its files their links again, and notes that only here.
        coverage.rows.extend(view.keep().map(InodeActivity::key));
        let entries = entries.into_iter().map(|mut entry| {
            entry.stat.take_if(|it| !is_quiet(it) || (it.links > 1 && !coverage.add_links_of(view, it.inode)));
            coverage.inodes.extend(entry.stat.as_ref().map(|it| it.inode));
            let may = |access| entry.stat.as_ref().is_some_and(|it| self.may_use(it, access));
            ListedEntry { may_read: may(READ), may_execute: may(SEARCH), entry }
        });
        let entries = entries.collect();
        Some((ListedFolder { path: path.clone(), lease: None, way, stat, entries }, coverage))
    }

    /// Whether every user may read this file, by this very path.
    pub fn is_public(&mut self, file: &FsPath) -> bool {
        let Some(folders) = file.parent().and_then(|folder| self.folders_along(&folder)) else { return false };
        let Ok(stat) = self.stat(file, false, Fields::Basic) else { return false };
        let modes = folders.into_iter().map(|folder| self.read_folder(folder).map_or(0, |inode| inode.plain_mode()));
        stat.kind == Kind::File && is_public(stat.plain_mode(), modes)
    }

    /// From the root down to the folder at `path`, if that passes no link and lies outside the system folder.
    fn folders_along(&mut self, path: &FsPath) -> Option<Vec<InodeId>> {
        if path.names().next() == Some(SYSTEM_FOLDER) {
            return None;
        } else if path.is_root() {
            return Some(vec![InodeId::ROOT]);
        }
        let place = self.resolve(path, Resolution::ToName).ok().filter(|place| place.detour.is_none())?;
        let folder = place.entry.filter(|entry| entry.kind == Kind::Dir)?.inode;
        Some(place.ancestors.into_iter().chain([folder]).collect())
    }

    fn may_use(&self, stat: &Stat, access: u16) -> bool {
        // Not even a superuser may run what nobody may.
        let runs_data = access == SEARCH && stat.kind != Kind::Dir && stat.mode & 0o111 == 0;
        !runs_data && stat.permissions().allow(&self.user, access)
    }

    /// The hashes by which leases cover the rows that its commit has `written`.
    pub(crate) fn hashes_written<'k>(&self, written: impl Iterator<Item = &'k Key>) -> Vec<RowHash> {
        let mut hashes = Vec::new();
        for key in written {
            if key.is_in(Table::Activity) {
                hashes.push(RowHash::of_row(key));
            } else if [Table::Entry, Table::Inode, Table::Home].into_iter().any(|table| key.is_in(table)) {
                hashes.extend([RowHash::of_row(key), RowHash::of_inode(key.parts().take())]);
            }
        }
        // A folder that is removed keeps its inode's row until it is taken apart.
        let unnamed = self.writes.touches.iter().filter(|(_, touch)| touch.kind == Kind::Dir && touch.links < 0);
        hashes.extend(unnamed.map(|(&folder, _)| RowHash::of_row(&Inode::key(folder))));
        hashes
    }
}
