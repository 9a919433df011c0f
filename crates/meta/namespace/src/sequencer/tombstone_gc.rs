//! Garbage collection of tombstones: each is kept only for as long as a named snapshot shows its file.

use crate::rows::key::{Key, Table};
use crate::rows::tombstones::TombstoneSweep;
use crate::rows::view::{ReadView, decode};
use crate::rows::{Inode, InodeActivity};
use crate::sequencer::Draft;
use crate::sequencer::deferred_work::DeferredWork;
use pactfs_types::op::{Kind, NamedSnapshot};
use pactfs_types::{InodeId, Position};

use crate::rows::tombstones::{Tombstone, past_activity_key};

impl Draft {
    /// A named snapshot is gone.
    pub(crate) fn note_snapshot_deleted(&mut self, pin: NamedSnapshot) {
        let was_listed = self.named_snapshots.snapshots.remove(&(pin.position, pin.name));
        if was_listed && self.view().rows(Key::new(Table::Tombstone).all()).next().is_some() {
            if self.named_snapshots.sweep == TombstoneSweep::Idle {
                self.defer(&DeferredWork::ForgetTombstones { after: None });
                self.named_snapshots.sweep = TombstoneSweep::Running;
            } else {
                self.named_snapshots.sweep = TombstoneSweep::MustRunAgain;
            }
        }
    }

    /// The tombstone of each name in a folder that is being taken apart.
    pub(crate) fn tombstone_of_contents(&self, folder: InodeId) -> Option<Tombstone> {
        let Tombstone::Removed(mut way) = self.view().get(&Tombstone::key(folder))? else { return None };
        way.pass(self.view().get(&Inode::key(folder))?);
        Some(Tombstone::Removed(way))
    }

    /// Call this before an inode's activity is changed or removed.
    pub(crate) fn keep_past_activity(&mut self, id: InodeId) {
        let Some(&(last_snapshot, _)) = self.named_snapshots.snapshots.last() else { return };
        let row = self.view().row(&InodeActivity::key(id));
        if row.is_none_or(|row| row.written <= last_snapshot) && self.is_shown(id, self.position()) {
            self.set(past_activity_key(id, self.position()), &self.view().activity(id));
        }
    }

    /// Call this before an inode's row is removed.
    pub(crate) fn seal_tombstone(&mut self, id: InodeId) {
        match (self.view().get(&Tombstone::key(id)), self.is_shown(id, self.position())) {
            (Some(Tombstone::Removed(way)), true) => {
                let inode = self.view().get(&Inode::key(id)).expect("its row is still there");
                self.set(Tombstone::key(id), &Tombstone::Dismantled(way, inode));
            }
            (Some(_), _) => self.remove(Tombstone::key(id)),
            (None, _) => {}
        }
    }

    pub(crate) fn forget_tombstones(&mut self, after: Option<InodeId>, budget: usize) -> (usize, Option<DeferredWork>) {
        let mut tombstones: Vec<_> =
            self.view().rows(Key::new(Table::Tombstone).all_after(after)).take(budget).collect();
        let last = tombstones.get(budget - 1).map(|(last, _)| last.clone());
        let after = last.as_ref().map(|last| last.parts().take());
        // The next page begins with the next inode.
        if let Some((last, id)) = last.zip(after) {
            tombstones.extend(self.view().rows(last.clone()..Tombstone::key(id).all().end).skip(1));
        }
        let mut last_kept = None;
        for (key, row) in &tombstones {
            let id = key.parts().take();
            if *key != Tombstone::key(id) {
                // It serves the snapshots that were made since the one before it was.
                let since = last_kept.filter(|&(of, _)| of == id).map_or(Position(0), |(_, until)| until);
                let mut served =
                    self.named_snapshots.snapshots.range((since, String::new())..(row.written, String::new()));
                match served.next().is_some() && self.is_shown(id, row.written) {
                    true => last_kept = Some((id, row.written)),
                    false => self.remove(key.clone()),
                }
                continue;
            }
            // What is in a removed folder gets its tombstone from the folder's.
            let is_folder = || self.view().get::<Inode>(&Inode::key(id)).is_some_and(|inode| inode.kind == Kind::Dir);
            let has_heirs = matches!(decode(&row.value), Tombstone::Removed(_)) && is_folder();
            if !has_heirs && !self.is_shown(id, row.written) {
                self.remove(key.clone());
            }
        }
        let sweep = &mut self.named_snapshots.sweep;
        if after.is_none() {
            *sweep =
                if *sweep == TombstoneSweep::MustRunAgain { TombstoneSweep::Running } else { TombstoneSweep::Idle };
        }
        let goes_on = after.is_some() || *sweep == TombstoneSweep::Running;
        (tombstones.len().min(budget), goes_on.then_some(DeferredWork::ForgetTombstones { after }))
    }

    /// Whether a snapshot from before `until` shows an inode that lived that long. If any does, the last one does.
    fn is_shown(&self, id: InodeId, until: Position) -> bool {
        let last = self.named_snapshots.snapshots.range(..(until, String::new())).next_back();
        last.is_some_and(|&(position, _)| ReadView::at(&self.store, position).row(&Inode::key(id)).is_some())
    }
}
