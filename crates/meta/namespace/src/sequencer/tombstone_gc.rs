//! Garbage collection of tombstones: each is kept only for as long as a named snapshot shows its file.

use crate::rows::Inode;
use crate::rows::key::{Key, Table};
use crate::rows::tombstones::{HoldsInodes, Loss, Tombstone, TombstoneSweep};
use crate::rows::view::ReadView;
use crate::sequencer::Draft;
use crate::sequencer::deferred_work::DeferredWork;
use pactfs_types::op::{Kind, NamedSnapshot};
use pactfs_types::{InodeId, Position};

impl Draft {
    /// `folder` held the name, if it went with a tree. `has_others` is whether any entry still names the inode.
    pub(crate) fn meet_fate(&mut self, inode: InodeId, mut loss: Loss, folder: Option<InodeId>, has_others: bool) {
        let old = self.view().tombstone(inode);
        let is_left_to_owner = has_others || old.is_some();
        if let Some(Tombstone { loss: old, .. }) = old.filter(|old| old.loss.at >= loss.at) {
            let opens_more = old.at == loss.at && !old.way.is_as_open_as(&loss.way);
            if let Some(folder) = folder.filter(|_| opens_more && self.is_shown(inode, self.position())) {
                self.write(Key::new(Table::Tombstone).with((inode, folder)), Some(loss.encoded()));
            }
            loss = old;
        }
        self.write(Tombstone::key(inode), Some(Tombstone { loss, is_left_to_owner, remains: None }.encoded()));
    }

    /// A named snapshot is gone.
    pub(crate) fn note_snapshot_deleted(&mut self, pin: NamedSnapshot) {
        let was_listed = self.named_snapshots.remove(pin);
        if was_listed && self.view().rows(Key::new(Table::Tombstone).all()).next().is_some() {
            if matches!(self.named_snapshots.sweep, TombstoneSweep::Idle | TombstoneSweep::Unknown) {
                self.defer(&DeferredWork::ForgetTombstones { after: None });
                self.named_snapshots.sweep = TombstoneSweep::Running;
            } else {
                self.named_snapshots.sweep = TombstoneSweep::MustRunAgain;
            }
        }
    }

    /// That of each name in a folder that is being taken apart.
    pub(crate) fn loss_of_contents(&self, folder: InodeId) -> Option<Loss> {
        let mut loss = self.view().tombstone(folder)?.loss;
        loss.way.pass(self.view().get(&Inode::key(folder))?);
        Some(loss)
    }

    /// Call this before an inode's row is removed.
    pub(crate) fn seal_tombstone(&mut self, id: InodeId) {
        let Some(tombstone) = self.view().tombstone(id) else { return };
        if self.is_shown(id, self.position()) {
            let remains = self.view().get(&Inode::key(id)).map(|inode| Inode { target: None, ..inode });
            self.write(Tombstone::key(id), Some(Tombstone { remains, ..tombstone }.encoded()));
        } else {
            self.remove(Tombstone::key(id));
        }
    }

    pub(crate) fn forget_tombstones(
        &mut self,
        after: Option<(InodeId, InodeId)>,
        budget: usize,
    ) -> (usize, Option<DeferredWork>) {
        // Removing one takes room in proportion to its size, for as long as a later snapshot keeps its old version.
        let (mut tombstones, mut spent) = (Vec::new(), 0);
        for (key, row) in self.view().rows(Key::new(Table::Tombstone).all_after(after)) {
            spent += 1 + (row.value.len() >> 10);
            tombstones.push((key, row));
            if spent >= budget {
                break;
            }
        }
        for (key, row) in &tombstones {
            let id = key.parts().take();
            // What is in a removed folder gets its fate from the folder's.
            let has_heirs = self.view().get::<Inode>(&Inode::key(id)).is_some_and(|inode| inode.kind == Kind::Dir);
            if !has_heirs && !self.is_shown(id, row.written) {
                self.remove(key.clone());
            }
        }
        let after = tombstones.last().filter(|_| spent >= budget).map(|(last, _)| last.parts().take());
        if after.is_none() {
            self.named_snapshots.sweep = match self.named_snapshots.sweep {
                TombstoneSweep::MustRunAgain | TombstoneSweep::Unknown => TombstoneSweep::Running,
                TombstoneSweep::Running | TombstoneSweep::Idle => TombstoneSweep::Idle,
            };
        }
        let goes_on = after.is_some() || self.named_snapshots.sweep == TombstoneSweep::Running;
        (spent, goes_on.then_some(DeferredWork::ForgetTombstones { after }))
    }

    /// Whether a snapshot from before `until` shows an inode that lived that long. If any does, the last one does.
    fn is_shown(&self, id: InodeId, until: Position) -> bool {
        let last = self.named_snapshots.snapshots.range(..(until, String::new())).next_back();
        last.is_some_and(|&(position, _)| ReadView::at(&self.store, position).row(&Inode::key(id)).is_some())
    }
}
