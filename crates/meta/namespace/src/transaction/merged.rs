//! Planning the [merge of missing parents](super::merge) at commit, and rewriting a transaction's changes by it.

use std::collections::BTreeSet;

use super::resolve::{SEARCH, WRITE};
use super::{Touch, Transaction};
use crate::rows::key::{Key, Table};
use crate::rows::latest::Latest;
use crate::rows::{DirEntry, Inode, NAMED_PINS};
use crate::sequencer::Draft;
use crate::sequencer::removers::Removers;
use pactfs_types::InodeId;
use pactfs_types::batch::RowValue;
use pactfs_types::op::Kind;

use super::merge::Merge;
use crate::rows::homes::Shift;

impl Transaction {
    pub(super) fn plan_merge(&self, latest: &impl Latest) -> Merge {
        let mut merge = Merge::default();
        for (&ours, name) in &self.parents.mergeable {
            let Some((own, theirs, rival)) = self.rival_of(ours, name, latest, &merge) else { continue };
            if self.parents.searched.contains(&ours) && !(self.may(&rival, SEARCH) && rival.bequeaths_as(&own)) {
                continue;
            }
            // Under snapshot isolation a plain `mkdir` merges too, and its caller may rely on the mode that it gave.
            if self.is_snapshot_isolated && (own.mode, &own.owner, &own.acls) != (rival.mode, &rival.owner, &rival.acls)
            {
                continue;
            }
            if self.parents.customised.contains(&ours) && !(own.group == rival.group && rival.bequeaths_as(&own)) {
                continue;
            }
            merge.onto.insert(ours, theirs);
            merge.dropped.extend([name.clone(), Inode::key(ours)]);
            merge.read_only.extend((!self.may(&rival, WRITE)).then_some(ours));
        }
        let mut taken = BTreeSet::new();
        for (&ours, name) in &self.parents.blind_files {
            let Some((_, theirs, rival)) = self.rival_of(ours, name, latest, &merge) else { continue };
            let needs_disarming = rival.mode != rival.mode_without_set_id() && !self.owns(&rival);
            // We may have reached an older file, or one with two names, by another name too.
            let is_new = self.snapshot.view().row(&Inode::key(theirs)).is_none();
            if self.may(&rival, WRITE) && !needs_disarming && is_new && taken.insert(theirs) {
                merge.onto.insert(ours, theirs);
                merge.dropped.extend([name.clone(), Inode::key(ours)]);
            }
        }
        merge
    }

    /// Our own row, and what a rival has made of the same kind under the same name.
    fn rival_of(
        &self,
        ours: InodeId,
        name: &Key,
        latest: &impl Latest,
        merge: &Merge,
    ) -> Option<(Inode, InodeId, Inode)> {
        let changed = || latest.may_have_changed(name, self.snapshot()).then(|| name.clone());
        let DirEntry { inode: theirs, kind } = latest.view().get(&merge.moved(name).or_else(changed)?)?;
        // Ours is missing if its step failed.
        let own = self.view().get::<Inode>(&Inode::key(ours)).filter(|own| own.kind == kind)?;
        Some((own, theirs, latest.view().get(&Inode::key(theirs))?))
    }

    /// The files of others' making whose bytes it would change if it committed now.
    pub fn files_edited_in(&self, draft: &Draft) -> Vec<InodeId> {
        let merge = if self.parents.blind_files.is_empty() { Merge::default() } else { self.plan_merge(draft) };
        self.writes.contents.keys().map(|&file| merge.inode(file)).filter(|&file| !self.made(file)).collect()
    }

    /// The rows that the commit writes.
    pub(crate) fn rows(&self, merge: &Merge) -> impl Iterator<Item = (Key, Option<RowValue>)> {
        let is_discarded = |key: &Key| key.is_in(Table::Inode) && self.discarded(key.parts().take());
        self.writes.rows.rows.iter().filter(move |(key, _)| !merge.drops(key) && !is_discarded(key)).map(
            |(key, value)| {
                let adopted = merge.adopted(key, value).map(|folder| folder.encoded());
                (merge.moved(key).unwrap_or_else(|| key.clone()), adopted.or_else(|| value.clone()))
            },
        )
    }

    /// The rows of the inodes that the commit makes or changes, as it leaves them but for their parents.
    pub(crate) fn inodes_written(&self, merge: &Merge) -> impl Iterator<Item = (InodeId, &RowValue)> {
        let rows = self.writes.rows.rows.range(Key::new(Table::Inode).all()).filter(|(key, _)| !merge.drops(key));
        rows.filter_map(|(key, value)| Some((key.parts().take(), value.as_ref()?)))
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
        let is_left_alone =
            |file, touch: &Touch| touch.kind == Kind::File && !touch.changed && merge.inode(file) != file;
        self.writes
            .touches
            .iter()
            .filter(move |(inode, touch)| !self.discarded(**inode) && !is_left_alone(**inode, touch))
            .map(|(&inode, &touch)| {
                // A folder whose only new names were merged away has not changed, and must spoil nobody's listing.
                let names = || self.writes.rows.rows.range(DirEntry::after(inode, None));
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
    use crate::rows::snapshot::Snapshot;
    use crate::sequencer::Sequencer;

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
