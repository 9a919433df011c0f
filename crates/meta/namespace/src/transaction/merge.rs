//! Semantic conflict resolution for `mkdir -p`, so that two transactions which both make `/a/b` can both commit; and for appends.
//!
//! `mkdir -p` gives the same answer whether or not the folder was there. So if a rival has made `/a` by the time that
//! we commit, we can act as if we had found it: our own `/a` is dropped, and what we put in it goes into the rival's.
//! That is serializable as long as nothing else that we were told would have been different:
//!
//! - We never asked about the name or the folder in any other way. [`Parents`] keeps track of that.
//! - Each name that we looked up in our folder is free in the rival's, or is merged in its turn.
//! - We have the rights that we used, and what we made there would have inherited the same.
//!
//! Otherwise the name counts as a free one that has been taken, which is a conflict.
//!
//! An append or a write that makes its file if need be is [blind](is_blind) in the same way. If nothing else has touched our
//! file, its edits go to the rival's.

use std::collections::{BTreeMap, BTreeSet};

use pactfs_types::InodeId;
use pactfs_types::batch::RowValue;
use pactfs_types::op::{IfExists, Op};

use crate::rows::key::{Key, Table};
use crate::rows::view::decode;
use crate::rows::{DirEntry, Inode};

/// Whether `op` gives the same answer for a file that we have made as for a rival's that we may write.
pub(super) fn is_blind(op: &Op) -> bool {
    matches!(
        op,
        Op::Create { if_exists: IfExists::Keep, mode: None, .. } | Op::Write { .. } | Op::WriteScattered { .. }
    )
}

/// The folders that `mkdir -p` has made, and that could as well have been there.
#[derive(Default)]
pub(super) struct Parents {
    /// With the keys of their names. A folder's id is lower than those of the folders that were made in it.
    pub mergeable: BTreeMap<InodeId, Key>,
    /// Those in which a name has been looked up.
    pub searched: BTreeSet<InodeId>,
    /// Under snapshot isolation: the new folders that have been given another group, copies or coding.
    pub customised: BTreeSet<InodeId>,
    /// The files that only blind operations have made and touched, with the keys of their names.
    pub blind_files: BTreeMap<InodeId, Key>,
    /// Whether the running operation is one.
    pub is_blind: bool,
}

impl Parents {
    /// The transaction must have learnt nothing about `name` before.
    pub fn made(&mut self, folder: InodeId, name: Key) {
        self.mergeable.insert(folder, name);
    }

    pub fn searched(&mut self, folder: InodeId) {
        if self.mergeable.contains_key(&folder) {
            self.searched.insert(folder);
        }
    }

    /// The step that made `first`, and all later ones, has failed.
    pub fn undo_from(&mut self, first: InodeId) {
        self.mergeable.split_off(&first);
        self.searched.split_off(&first);
        self.customised.split_off(&first);
        self.blind_files.split_off(&first);
    }

    /// The running operation has read a row that the transaction wrote.
    pub fn read_own(&mut self, key: &Key, value: &RowValue) {
        if self.is_blind || self.blind_files.is_empty() {
            return;
        }
        if key.is_in(Table::Entry) {
            self.blind_files.remove(&decode::<DirEntry>(value).inode);
        } else if key.is_in(Table::Inode) {
            self.blind_files.remove(&key.parts().take());
        }
    }

    /// Some operation other than `mkdir -p` has named it.
    pub fn observed(&mut self, folder: InodeId) {
        self.mergeable.remove(&folder);
    }
}

/// The folders and files of ours that give way to a rival's.
#[derive(Default)]
pub(crate) struct Merge {
    pub(super) onto: BTreeMap<InodeId, InodeId>,
    /// The rows that name them and describe them, which are not written.
    pub(super) dropped: BTreeSet<Key>,
    /// Those whose rival folder we may not add to.
    pub(super) read_only: BTreeSet<InodeId>,
}

impl Merge {
    pub fn is_empty(&self) -> bool {
        self.onto.is_empty()
    }

    /// The id that an inode of the transaction's has once it commits.
    pub fn inode(&self, inode: InodeId) -> InodeId {
        self.onto.get(&inode).copied().unwrap_or(inode)
    }

    pub fn drops(&self, key: &Key) -> bool {
        self.dropped.contains(key)
    }

    /// Where a name belongs, if it is in one of these folders.
    pub fn moved(&self, key: &Key) -> Option<Key> {
        (!self.is_empty()).then_some(())?;
        let rival = self.onto.get(&DirEntry::folder(key)?)?;
        Some(DirEntry::key(*rival, DirEntry::name(key)))
    }

    /// What a row becomes, if it describes a folder in one of these.
    pub(super) fn adopted(&self, key: &Key, value: &Option<RowValue>) -> Option<Inode> {
        let inode: Inode = decode(value.as_ref().filter(|_| !self.is_empty() && key.is_in(Table::Inode))?);
        Some(Inode { parent: Some(*self.onto.get(&inode.parent?)?), ..inode })
    }

    /// Whether a name is in one of these folders, and could not have been made in the rival's.
    pub(super) fn forbids(&self, key: &Key) -> bool {
        DirEntry::folder(key).is_some_and(|folder| self.read_only.contains(&folder))
    }
}
