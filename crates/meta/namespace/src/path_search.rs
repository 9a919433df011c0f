//! Finding the paths of some files, for `fsck`. No index leads from an inode to its name, so it scans all entries, a page at a time.
//!
//! The first scan finds the files' own names. Each folder knows its parent, so one more finds the names of all folders above them.
//! The rows may change meanwhile, and a file that is renamed just then can be missed.

use std::collections::{BTreeMap, BTreeSet};

use pactfs_types::InodeId;

use crate::rows::key::{Key, Table};
use crate::rows::view::ReadView;
use crate::rows::{DirEntry, Inode};

/// A folder, and a name in it.
type Name = (InodeId, String);

pub struct PathSearch {
    /// The files in the first scan, and the folders in the second.
    sought: BTreeSet<InodeId>,
    after: Option<Key>,
    files: Vec<Name>,
    /// `None` in the first scan.
    folders: Option<BTreeMap<InodeId, Name>>,
}

impl PathSearch {
    pub fn of(files: BTreeSet<InodeId>) -> Self {
        Self { sought: files, after: None, files: Vec::new(), folders: None }
    }

    pub fn is_done(&self) -> bool {
        self.sought.is_empty()
    }

    /// Reads up to `limit` entries.
    pub fn step(&mut self, view: ReadView, limit: usize) {
        let all = Key::new(Table::Entry).all();
        let start = self.after.take().map_or(all.start, Key::successor);
        for (seen, (key, entry)) in (1..=limit).zip(view.scan::<DirEntry>(start..all.end)) {
            if self.sought.contains(&entry.inode) {
                let name = (key.parts().take(), DirEntry::name(&key).to_owned());
                match &mut self.folders {
                    None => self.files.push(name),
                    Some(folders) => _ = folders.insert(entry.inode, name),
                }
            }
            self.after = (seen == limit).then_some(key);
        }
        if self.after.is_none() {
            self.sought = if self.folders.is_none() { self.folders_above(view) } else { BTreeSet::new() };
            self.folders.get_or_insert_default();
        }
    }

    fn folders_above(&self, view: ReadView) -> BTreeSet<InodeId> {
        let mut above = BTreeSet::new();
        for &(home, _) in &self.files {
            let mut next = Some(home);
            while let Some(folder) = next.filter(|&folder| folder != InodeId::ROOT && above.insert(folder)) {
                next = view.get::<Inode>(&Inode::key(folder)).and_then(|inode| inode.parent);
            }
        }
        above
    }

    /// Each path of each file, but for those in removed trees.
    pub fn paths(&self) -> impl Iterator<Item = String> {
        self.files.iter().filter_map(|(home, name)| {
            let (folders, mut folder, mut names) = (self.folders.as_ref()?, *home, vec![name.as_str()]);
            while folder != InodeId::ROOT {
                // Moves during the scan can make a loop of what it saw.
                let (parent, name) = folders.get(&folder).filter(|_| names.len() <= folders.len())?;
                names.push(name);
                folder = *parent;
            }
            Some(names.iter().rev().flat_map(|name| ["/", name]).collect())
        })
    }
}
