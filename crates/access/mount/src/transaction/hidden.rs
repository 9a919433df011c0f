//! Removing an open file by renaming it, as NFS's "silly rename" does.
//!
//! POSIX lets a program go on using a file that it has removed. An everyday mount keeps such a file in a transaction
//! that never commits, but a mounted transaction has no second one to keep it in. So it renames the file to a hidden
//! name, leaves that name out of listings, and removes it at the last close. That always comes before the commit.

use fuser::INodeNo;
use rustc_hash::FxHashMap;

use crate::common::names::EntryName;

const HIDDEN_PREFIX: &str = ".pactfs-removed-";

/// The names under which a transaction keeps the files that were removed while open.
#[derive(Default)]
pub struct HiddenFiles(FxHashMap<INodeNo, EntryName>);

impl HiddenFiles {
    pub fn add(&mut self, files: Vec<(INodeNo, EntryName)>) {
        self.0.extend(files);
    }

    pub fn remove(&mut self, file: INodeNo) {
        self.0.remove(&file);
    }

    pub fn name_of(&self, file: INodeNo) -> Option<&EntryName> {
        self.0.get(&file)
    }

    pub fn contains(&self, file: INodeNo) -> bool {
        self.0.contains_key(&file)
    }

    /// Those that must move out before `folder` can be removed.
    pub fn within(&self, folder: INodeNo) -> impl Iterator<Item = (INodeNo, &EntryName)> {
        self.0.iter().filter(move |(_, name)| name.folder == folder).map(|(&file, name)| (file, name))
    }
}

pub fn hidden_name(folder: INodeNo, file: INodeNo) -> EntryName {
    EntryName { folder, name: format!("{HIDDEN_PREFIX}{}", file.0) }
}

pub fn is_hidden(name: &str) -> bool {
    name.starts_with(HIDDEN_PREFIX)
}
