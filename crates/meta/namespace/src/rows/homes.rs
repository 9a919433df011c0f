//! The way from a file to its names: a reverse index of the folders that hold them, its *homes*.
//!
//! `rm -r` removes one name, whatever lies below it, so the names in a removed tree stay until upkeep has taken it apart.
//! Whoever must know which names a file really has, to count them or to judge who can reach it, climbs from each home until
//! the root or a removed folder, which is one with no links. The folder that keeps what tasks have removed counts as one too.
//!
//! A file that has never been linked or moved has no rows here, as most have not. Any other has one for each home, with the
//! number of its names there. Commits add their changes to the newest rows, so keeping them causes no conflicts.

use pactfs_types::InodeId;
use pactfs_types::op::{REMOVED_FOLDER, SYSTEM_FOLDER};

use crate::rows::key::{Key, Table};
use crate::rows::view::ReadView;
use crate::rows::{DirEntry, Inode};

/// What a transaction does to the names that one file has in one folder.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Shift {
    pub names: i64,
    /// Whether the transaction first found the file here. If the file has no rows, this is where its one name was.
    pub is_origin: bool,
}

impl Shift {
    /// How many names it leaves there, given the row. `None` if that is of a snapshot which has lost rows.
    pub fn applied_to(self, row: Option<u64>) -> Option<u64> {
        row.unwrap_or(self.is_origin.into()).checked_add_signed(self.names)
    }
}

pub(crate) fn home_key(file: InodeId, folder: InodeId) -> Key {
    Key::new(Table::Home).with((file, folder))
}

impl<'a> ReadView<'a> {
    /// Each with the number of the file's names in it.
    pub(crate) fn homes(self, file: InodeId) -> impl Iterator<Item = (InodeId, u64)> + 'a {
        self.scan(Key::new(Table::Home).with(file).all())
            .map(|(key, names)| (key.parts().skip::<InodeId>().take(), names))
    }

    /// The folder that holds `folder`, unless that is the root or has lost its name.
    pub(crate) fn holder(self, folder: InodeId) -> Option<InodeId> {
        self.get::<Inode>(&Inode::key(folder))?.parent.filter(|_| self.activity(folder).links > 0)
    }

    /// The folder below which tasks' removals are kept.
    pub(crate) fn keep(self) -> Option<InodeId> {
        let system: DirEntry = self.get(&DirEntry::key(InodeId::ROOT, SYSTEM_FOLDER))?;
        self.get::<DirEntry>(&DirEntry::key(system.inode, REMOVED_FOLDER)).map(|keep| keep.inode)
    }

    /// How many folders have lost their names, and are not yet taken apart.
    pub(crate) fn removed_folders(self) -> u64 {
        self.get(&Key::new(Table::Removed)).unwrap_or(0)
    }
}
