//! Optimistic concurrency control: backward validation of a transaction's read set, at its commit.
//!
//! A transaction takes no locks. It reads one snapshot, and records in its [read set](super::reads) every row, listing
//! and byte range that its answers rest on. At commit the sequencer looks up when each of those was last written. If
//! nothing was written after the snapshot, the transaction would give the same answers if it ran now, so it commits as
//! if it had. Otherwise it loses a *conflict*, and changes nothing.
//!
//! # Example
//!
//! Three transactions begin on the snapshot at position 10, and then commit in this order.
//!
//! | transaction | has read | has written | at its commit |
//! |---|---|---|---|
//! | A | bytes 0..100 of `/x` | bytes 0..100 of `/y` | Those bytes of `/x` date from position 7. It commits, in batch 11. |
//! | B | bytes 0..100 of `/y` | bytes 0..100 of `/x` | Those bytes of `/y` now date from 11, which is after 10. It conflicts. |
//! | C | bytes 500..600 of `/y` | bytes 0..100 of `/y` | The bytes that it read date from 4. It commits, over A's bytes. |
//!
//! A and B are *write skew*, which snapshot isolation would allow. C shows that only reads are validated, and by range:
//! two writers of the same bytes do not conflict, and the later commit wins. Each has also read the names and the
//! permissions on its paths, so all three would have conflicted if `/y` had been renamed first.
//!
//! A transaction that writes nothing is not validated, since it is serialized at its snapshot. The one change that does
//! not count as a conflict is a parent folder that a rival has made too: see [`super::merge`].

use super::reads::CheckedPrefix;
use super::resolve::{STICKY, WRITE};
use crate::rows::key::Table;
use crate::rows::latest::DecidedRows;
use crate::rows::recent_writes::RecentWrites;
use crate::rows::{Inode, is_size_key};
use crate::sequencer::{Draft, Thresholds};
use pactfs_types::{Conflict, Error, InodeId, Position, Read, Result};

use super::Transaction;

use super::{Contested, Merge};
use crate::rows::extents::FileExtent;

/// How many stale reads are looked at, to choose the one that a conflict reports.
const STALE_COMPARED_MAX: usize = 64;
/// A snapshot that is so few batches old leaves too little to validate ahead of the sequencer.
const FRESH_BATCHES_MAX: u64 = 1;

impl Transaction {
    /// Checks that everything read is the same in the draft's rows, but for missing parents that can be merged.
    pub(crate) fn validate(&self, draft: &Draft) -> Result<Merge> {
        self.check_size()?;
        let merge = self.plan_merge(draft);
        self.first_conflict(draft, &merge).map_or(Ok(merge), Err)
    }

    pub(crate) fn extents_to_check(&self, draft: &Draft) -> impl Iterator<Item = FileExtent> {
        self.reads.extents_to_check(draft, &self.snapshot)
    }

    /// The conflict that it would lose if it wrote something and committed now.
    pub fn conflict(&self, draft: &Draft) -> Option<Error> {
        self.first_conflict(draft, &self.plan_merge(draft))
    }

    fn first_conflict(&self, draft: &Draft, merge: &Merge) -> Option<Error> {
        let rows_hold = self.prepared.as_ref().filter(|_| merge.is_empty()).is_some_and(|prepared| {
            let slots = prepared.read_slots.as_ref();
            slots.is_some_and(|(held, slots)| draft.shortcuts.recent.are_unwritten_since(slots, *held))
        });
        let rows = (!rows_hold).then(|| self.reads.stale_rows(draft, self.snapshot(), merge, self.checked));
        let stale = rows.into_iter().flatten().chain(self.reads.stale_contents(draft, &self.snapshot));
        let stale = stale.take(STALE_COMPARED_MAX);
        let blamed = stale.map(|stale| (draft.authors.of(&stale.what.authored_row(), &self.user), stale));
        // Taking a removed tree apart changes all its rows. The name that somebody removed tells what happened.
        let (by, stale) = blamed.min_by_key(|(by, stale)| (by.is_none(), stale.how != Read::Name))?;
        Some(Error::lost(self.id, Conflict { path: stale.subject.to_owned(), read: stale.how, by }))
    }

    /// Whether [`Self::conflict`] is worth asking. A row that held at one call is looked up again only if it may have
    /// changed since, so a transaction that is open for hours can be asked every second.
    pub fn looks_stale(&mut self, decided_rows: &DecidedRows) -> bool {
        // Its owner lists its clashes when it has done its work, and so must not be stopped before then.
        if self.is_snapshot_isolated {
            return false;
        }
        let (decided, merge) = (decided_rows.store.applied(), self.plan_merge(decided_rows));
        let is_stale = self.reads.stale(decided_rows, &self.snapshot, &merge, self.checked).next().is_some();
        // A name that merges has changed, and a later step may rule the merge out.
        if !is_stale && merge.is_empty() {
            self.checked = self.reads.checked_at(decided);
        }
        is_stale
    }

    /// Validates what is cheap to validate against the rows that are decided up to `at`, so that the commit need only look at
    /// later writes. Returns [`Prepared::read_slots`](crate::sequencer::prepared::Prepared::read_slots).
    pub(crate) fn validate_ahead(&mut self, decided: &DecidedRows, at: Position) -> Option<(Position, Vec<u32>)> {
        let mut held = self.snapshot();
        if at.0.saturating_sub(held.0) > FRESH_BATCHES_MAX {
            self.reads.pass_patches(decided, at, &self.snapshot);
            if self.reads.stale_rows(decided, held, &Merge::default(), self.checked).next().is_some() {
                return None;
            }
            (held, self.checked) = (at, self.reads.checked_at(at));
        }
        Some((held, self.reads.keys().map(RecentWrites::slot_of).collect::<Option<_>>()?))
    }

    /// Up to `limit` things that this has read, and others have changed since.
    pub fn contested(&self, draft: &Draft, limit: usize) -> Vec<Contested> {
        let merge = self.plan_merge(draft);
        self.reads
            .stale(draft, &self.snapshot, &merge, CheckedPrefix::default())
            .take(limit)
            .map(|stale| stale.what)
            .collect()
    }

    /// The owner of `contested`, if this user could change it too, whoever else has written there.
    pub fn owner_if_writable(&self, contested: &Contested, draft: &Draft) -> Option<String> {
        let (id, takes_owner) = match contested {
            Contested::Row(key)
                if [Table::NamedPin, Table::Quota, Table::Setting, Table::Tree].iter().any(|&it| key.is_in(it)) =>
            {
                return None;
            }
            Contested::Row(key) if key.is_in(Table::Entry) || is_size_key(key) => (key.parts().take(), false),
            Contested::Row(key) => (key.parts().take(), true),
            Contested::Inode(inode) => (*inode, false),
        };
        let inode: Inode = draft.view().get(&Inode::key(id))?;
        let is_shared = !takes_owner && inode.mode & STICKY == 0 && self.may(&inode, WRITE);
        (is_shared || self.owns(&inode)).then_some(inode.owner)
    }

    /// Whether committing this may change what a reader of `contested` saw.
    pub fn changes(&self, contested: &Contested) -> bool {
        match contested {
            Contested::Row(key) if is_size_key(key) => self.writes.contents.contains_key(&key.parts().take()),
            Contested::Row(key) => self.writes.rows.rows.contains_key(key),
            Contested::Inode(inode) => self.writes.touches.get(inode).is_some_and(|touch| touch.can_spoil_a_read()),
        }
    }

    /// The files whose bytes the commit changes, other than those that it makes.
    pub fn edited_files(&self) -> impl Iterator<Item = InodeId> {
        self.writes.contents.keys().copied().filter(|&file| !self.made(file))
    }

    /// How many files that have patches it changes without emptying them, and so gives more.
    pub fn patched_files_edited(&self) -> usize {
        let kept = self.contents().filter(|(file, content)| !self.made(*file) && content.patch().cut() != Some(0));
        kept.filter(|(file, _)| self.snapshot.newest().shape(*file).is_some_and(|shape| shape.has_patches())).count()
    }

    /// Whether it would add patches to a file that has too many already, and so should wait until some are folded.
    pub fn awaits_folding(&self, thresholds: &Thresholds) -> bool {
        let log_of = |file| self.snapshot.newest().shape(file)?.log;
        !self.only_frees()
            && self.edited_files().filter_map(log_of).any(|log| log.backlog() >= thresholds.unfolded_writes_max)
    }
}
