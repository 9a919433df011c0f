//! An outbox with at-least-once delivery: what the coordinator has yet to hear about this datanode's copies.
//!
//! An item leaves only when a report that carried it was heard. Nothing here is durable, or touches the disk.
//! [`pactfs_types::block_manager`] describes the protocol.

use std::collections::BTreeSet;
use std::sync::Arc;

use pactfs_types::block_manager::{Check, Checked, ITEMS_MAX, News, Orders, Probe, StoredCopy, Verdict};
use pactfs_types::coding::CodingNews;
use pactfs_types::{BlockId, CopyId};

use crate::store::{BlockStore, Condition};

pub struct NewsOutbox {
    store: Arc<BlockStore>,
    /// Copies that need a verdict. Those in neither this nor `waiting` are kept.
    new: BTreeSet<CopyId>,
    /// Copies whose transaction was open at their last verdict.
    waiting: BTreeSet<CopyId>,
    /// Those of `new` that a check has found unlisted, as after this datanode was written off.
    strays: BTreeSet<CopyId>,
    /// Strays that were kept, and have yet to be read. Once a check has ended, good copies may be given up for ours.
    unread: BTreeSet<CopyId>,
    /// Ordered deleted. Each is news once the store no longer has it.
    deleting: BTreeSet<CopyId>,
    missing: BTreeSet<CopyId>,
    corrupt: BTreeSet<CopyId>,
    /// Reported as corrupt, and perhaps left in place for want of a better. Only that coordinator knows of them.
    corrupt_reported: BTreeSet<CopyId>,
    fetched: BTreeSet<CopyId>,
    unfetched: BTreeSet<BlockId>,
    checked: Option<Checked>,
    measured: Vec<(CopyId, u64)>,
    /// How orders about fragments have ended.
    pub coding: Vec<CodingNews>,
    pub probed: Option<Probe>,
}

/// What reading the listed copies of a check has found.
#[derive(Debug, Default)]
pub struct Findings {
    pub missing: Vec<CopyId>,
    pub corrupt: Vec<CopyId>,
}

/// The copies in the range of `check` that it does not list, such as those of open transactions.
pub fn unlisted(store: &BlockStore, check: &Check) -> Vec<StoredCopy> {
    let in_range = store.copies(check.after);
    in_range
        .take_while(|held| check.through.is_none_or(|last| held.stored.copy.block <= last))
        .filter(|held| held.condition != Condition::Doomed && check.listed.binary_search(&held.stored.copy).is_err())
        .map(|held| held.stored)
        .collect()
}

impl NewsOutbox {
    pub fn new(store: Arc<BlockStore>) -> Self {
        Self {
            store,
            new: BTreeSet::new(),
            waiting: BTreeSet::new(),
            strays: BTreeSet::new(),
            unread: BTreeSet::new(),
            deleting: BTreeSet::new(),
            missing: BTreeSet::new(),
            corrupt: BTreeSet::new(),
            corrupt_reported: BTreeSet::new(),
            fetched: BTreeSet::new(),
            unfetched: BTreeSet::new(),
            checked: None,
            measured: Vec::new(),
            coding: Vec::new(),
            probed: None,
        }
    }

    pub fn news(&mut self) -> News {
        // Before the events, so that a copy which is finished meanwhile is in one list or both.
        let unfinished = first_items(&self.store.kept_uploads());
        self.take_store_events();
        self.fetched.retain(|&copy| self.store.condition(copy) == Some(Condition::Good));
        let queued = [self.new.len(), self.missing.len(), self.corrupt.len(), self.fetched.len(), self.unfetched.len()];
        let has_more = queued.iter().any(|items| *items > ITEMS_MAX);
        let (mut stored, mut dropped) = (Vec::new(), Vec::new());
        for &copy in self.new.iter().take(ITEMS_MAX) {
            match self.store.held(copy.block).filter(|held| held.stored.copy == copy) {
                Some(held) if held.condition == Condition::Good => stored.push(held.stored),
                held => {
                    dropped.push(copy);
                    self.corrupt.extend(held.filter(|held| held.condition == Condition::Corrupt).map(|_| copy));
                }
            }
        }
        remove_all(&mut self.new, &dropped);
        remove_all(&mut self.strays, &dropped);
        let is_settled = self.strays.is_empty() && self.unread.is_empty();
        let deleted = self.deleting.iter().filter(|copy| self.store.condition(**copy).is_none());
        News {
            stored,
            deleted: first_items(deleted),
            missing: first_items(&self.missing),
            corrupt: first_items(&self.corrupt),
            fetched: first_items(&self.fetched),
            unfetched: first_items(&self.unfetched),
            checked: self.checked.filter(|_| is_settled && self.missing.len().max(self.corrupt.len()) <= ITEMS_MAX),
            fetching: Vec::new(),
            probed: self.probed,
            has_more,
            left_behind: first_items(self.store.uploads_left_behind().iter().map(|(block, _)| block)),
            unfinished,
            coding: self.coding.clone(),
            measured: self.measured.clone(),
        }
    }

    /// The report was out of sequence, perhaps because the coordinator is new.
    pub fn unheard(&mut self) {
        self.new.append(&mut self.waiting);
        self.coding.clear();
        self.corrupt.extend(
            self.corrupt_reported.iter().filter(|copy| self.store.condition(**copy) == Some(Condition::Corrupt)),
        );
    }

    /// Drops the news that was heard, and carries out the verdicts and deletions that answered it.
    pub fn heard(&mut self, news: &News, orders: &Orders) {
        remove_all(&mut self.deleting, &news.deleted);
        remove_all(&mut self.missing, &news.missing);
        remove_all(&mut self.corrupt, &news.corrupt);
        self.corrupt_reported.extend(&news.corrupt);
        remove_all(&mut self.corrupt_reported, &news.deleted);
        remove_all(&mut self.fetched, &news.fetched);
        remove_all(&mut self.unfetched, &news.unfetched);
        self.coding.retain(|ended| !news.coding.contains(ended));
        self.checked.take_if(|checked| news.checked == Some(*checked));
        self.measured = orders.measure.iter().map(|&copy| (copy, self.store.footprint(copy))).collect();

        for (stored, verdict) in news.stored.iter().zip(&orders.verdicts) {
            self.new.remove(&stored.copy);
            if self.strays.remove(&stored.copy) && *verdict == Verdict::Keep {
                self.unread.insert(stored.copy);
            }
            match verdict {
                Verdict::Keep => _ = self.waiting.remove(&stored.copy),
                Verdict::Open => _ = self.waiting.insert(stored.copy),
                Verdict::Delete => self.store.doom(stored.copy),
            }
        }
        for &txn in &orders.ended {
            let copy = |index, nonce| CopyId { block: BlockId { txn, index }, nonce };
            let ended: Vec<_> = self.waiting.range(copy(0, 0)..=copy(u32::MAX, u32::MAX)).copied().collect();
            remove_all(&mut self.waiting, &ended);
            self.new.extend(ended);
        }
        for &copy in &orders.delete {
            self.store.doom(copy);
            self.deleting.insert(copy);
        }
    }

    /// Makes new the kept copies in the range of `check` that it does not list, and returns their size.
    pub fn find_unlisted(&mut self, check: &Check) -> u64 {
        let unlisted = unlisted(&self.store, check);
        // Only now, so that a copy stored during the scan is known to be new.
        self.take_store_events();
        let kept =
            unlisted.iter().filter(|stored| !self.waiting.contains(&stored.copy) && self.new.insert(stored.copy));
        let kept = Vec::from_iter(kept);
        self.strays.extend(kept.iter().map(|stored| stored.copy));
        kept.iter().map(|stored| u64::from(stored.bytes)).sum()
    }

    pub fn some_unread(&self) -> Vec<CopyId> {
        first_items(&self.unread)
    }

    pub fn reading_ended(&mut self, read: &[CopyId], findings: Findings) {
        remove_all(&mut self.unread, read);
        self.corrupt.extend(findings.corrupt);
    }

    pub fn check_ended(&mut self, checked: Checked, findings: Findings) {
        self.missing.extend(findings.missing);
        self.corrupt.extend(findings.corrupt);
        self.checked = Some(checked);
    }

    pub fn fetch_ended(&mut self, block: BlockId, whole: Option<CopyId>) {
        // Also if it was here all along, intact or not.
        self.new.extend(self.store.held(block).map(|held| held.stored.copy));
        match whole {
            Some(copy) => self.fetched.insert(copy),
            None => self.unfetched.insert(block),
        };
    }

    fn take_store_events(&mut self) {
        let events = self.store.take_events();
        self.new.extend(events.stored);
        self.corrupt.extend(events.corrupt);
    }
}

fn first_items<'a, T: Copy + 'a>(items: impl IntoIterator<Item = &'a T>) -> Vec<T> {
    items.into_iter().take(ITEMS_MAX).copied().collect()
}

fn remove_all<T: Ord>(set: &mut BTreeSet<T>, items: &[T]) {
    items.iter().for_each(|item| _ = set.remove(item));
}
