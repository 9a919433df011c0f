//! Merging missing parents, so that two transactions which both run `mkdir -p /a/b` can both commit.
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

use std::collections::{BTreeMap, BTreeSet};

use pactfs_types::InodeId;
use pactfs_types::batch::RowValue;
use pactfs_types::op::Kind;

use super::resolve::{SEARCH, WRITE};
use super::{Touch, Transaction};
use crate::homes::Shift;
use crate::key::{Key, Table};
use crate::latest::Latest;
use crate::removers::Removers;
use crate::rows::{Entry, Inode, NAMED_PINS};
use crate::view::decode;

/// The folders that `mkdir -p` has made, and that could as well have been there.
#[derive(Default)]
pub(super) struct Parents {
    /// With the keys of their names. A folder's id is lower than those of the folders that were made in it.
    mergeable: BTreeMap<InodeId, Key>,
    /// Those in which a name has been looked up.
    searched: BTreeSet<InodeId>,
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
    }

    /// Some operation other than `mkdir -p` has named it.
    pub fn observed(&mut self, folder: InodeId) {
        self.mergeable.remove(&folder);
    }
}

/// The folders of ours that give way to a rival's.
#[derive(Default)]
pub(crate) struct Merge {
    onto: BTreeMap<InodeId, InodeId>,
    /// The rows that name them and describe them, which are not written.
    dropped: BTreeSet<Key>,
    /// Those whose rival folder we may not add to.
    read_only: BTreeSet<InodeId>,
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
        let rival = self.onto.get(&Entry::folder(key).filter(|_| !self.is_empty())?)?;
        Some(Entry::key(*rival, Entry::name(key)))
    }

    /// What a row becomes, if it describes a folder in one of these.
    fn adopted(&self, key: &Key, value: &Option<RowValue>) -> Option<Inode> {
        let inode: Inode = decode(value.as_ref().filter(|_| !self.is_empty() && key.is_in(Table::Inode))?);
        Some(Inode { parent: Some(*self.onto.get(&inode.parent?)?), ..inode })
    }

    /// Whether a name is in one of these folders, and could not have been made in the rival's.
    pub(super) fn forbids(&self, key: &Key) -> bool {
        Entry::folder(key).is_some_and(|folder| self.read_only.contains(&folder))
    }
}

impl Transaction {
    pub(super) fn plan_merge(&self, latest: &impl Latest) -> Merge {
        let mut merge = Merge::default();
        for (&ours, name) in &self.parents.mergeable {
            let unchanged = !latest.may_have_changed(name, self.snapshot());
            let Some(rivals_name) = merge.moved(name).or_else(|| (!unchanged).then(|| name.clone())) else { continue };
            let Some(Entry { inode: theirs, kind: Kind::Dir }) = latest.view().get(&rivals_name) else { continue };
            // Ours is missing if its step failed.
            let Some(own) = self.view().get::<Inode>(&Inode::key(ours)) else { continue };
            let Some(rival) = latest.view().get::<Inode>(&Inode::key(theirs)) else { continue };
            if self.parents.searched.contains(&ours) && !(self.may(&rival, SEARCH) && rival.bequeaths_as(&own)) {
                continue;
            }
            merge.onto.insert(ours, theirs);
            merge.dropped.extend([name.clone(), Inode::key(ours)]);
            merge.read_only.extend((!self.may(&rival, WRITE)).then_some(ours));
        }
        merge
    }

    /// The rows that the commit writes.
    pub(crate) fn rows(&self, merge: &Merge) -> impl Iterator<Item = (Key, Option<RowValue>)> {
        let is_discarded = |key: &Key| key.is_in(Table::Inode) && self.discarded(key.parts().take());
        self.writes.rows.rows.iter().filter(move |(key, _)| !merge.drops(key) && !is_discarded(key)).map(
            |(key, value)| {
                let adopted = merge.adopted(key, value).map(|folder| RowValue::encoding(&folder));
                (merge.moved(key).unwrap_or_else(|| key.clone()), adopted.or_else(|| value.clone()))
            },
        )
    }

    /// The folders whose summaries may have to narrow. Those that end up in a rival's folder may be unlike it.
    pub(crate) fn regraded(&self, merge: &Merge) -> impl Iterator<Item = (InodeId, Option<&Removers>)> {
        let adopted = self.writes.rows.rows.iter().filter(|(key, value)| merge.adopted(key, value).is_some());
        let regraded = self.writes.regraded.iter().map(|(&folder, before)| (folder, before.as_ref()));
        regraded.chain(adopted.map(|(key, _)| (key.parts().take(), None)))
    }

    /// What the commit does to the homes of files. One that is new and ends with one name needs no row.
    pub(crate) fn shifts(&self, merge: &Merge) -> impl Iterator<Item = (InodeId, InodeId, Shift)> {
        let is_linked = |file| self.writes.touches.get(file).is_some_and(|touch| touch.links > 0);
        let shifts = self.writes.shifts.iter().filter(move |((file, _), _)| !self.made(*file) || is_linked(file));
        shifts.map(|(&(file, folder), &shift)| (file, merge.inode(folder), shift))
    }

    /// What the commit does to the hot fields of each inode.
    pub(crate) fn touches(&self, merge: &Merge) -> impl Iterator<Item = (InodeId, Touch)> {
        self.writes.touches.iter().filter(|(inode, _)| !self.discarded(**inode)).map(|(&inode, &touch)| {
            // A folder whose only new names were merged away has not changed, and must spoil nobody's listing.
            let names = || self.writes.rows.rows.range(Entry::after(inode, None));
            let unchanged = !merge.is_empty()
                && touch.kind == Kind::Dir
                && inode != NAMED_PINS
                && names().all(|(key, _)| merge.drops(key));
            (merge.inode(inode), Touch { changed: touch.changed && !unchanged, ..touch })
        })
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use pactfs_store::Store;
    use pactfs_types::op::Op;
    use pactfs_types::{FilesystemId, TxnId, User};

    use super::*;
    use crate::{Sequencer, Snapshot};

    #[test]
    fn the_folders_of_a_step_that_fails_are_not_remembered() {
        let store = Store::in_memory();
        let mut sequencer = Sequencer::new(store.clone());
        sequencer.draft(0).format(FilesystemId(1), 3);
        let (position, batch) = sequencer.seal().unwrap();
        store.apply(position, &batch);
        let user = Arc::new(User { name: "eve".into(), groups: vec![], superuser: false });
        let mut txn = Transaction::new(TxnId::default(), user, Snapshot::new(store, position), 0);
        let mkdir = |path: &str, parents| Op::Mkdir { path: path.parse().unwrap(), parents, mode: None };
        txn.run(&[mkdir("/kept/a", true)]).unwrap();
        txn.run(&[mkdir("/undone/a/a/a", true), mkdir("/missing/a", false)]).unwrap_err();
        assert_eq!((txn.parents.mergeable.len(), txn.parents.searched.len()), (2, 1));
    }
}
