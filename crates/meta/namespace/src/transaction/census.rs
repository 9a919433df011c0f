//! Counting a file's links, without those in removed trees. [`crate::rows::homes`] has the rows.
//!
//! A count holds while the file gains no name, loses none, and every folder above its names stays where it is. Only a
//! transaction that writes needs those [facts](super::facts), so only that one pays for finding them.

use pactfs_types::{InodeId, Result};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::rows::view::ReadView;
use crate::rows::{DirEntry, Inode};
use crate::transaction::Transaction;
use crate::transaction::facts::Fact;

/// Counting so few takes no longer than finding out that there is no need.
const ALWAYS_COUNTED_MAX: u64 = 8;

/// What has been found out so far. It holds only until the transaction changes something.
#[derive(Default)]
pub(crate) struct Census {
    links: FxHashMap<InodeId, u64>,
    /// By folder.
    is_removed: FxHashMap<InodeId, bool>,
    is_tidy: Option<bool>,
    /// How many homes and folders have been looked at.
    pub work: usize,
}

impl Census {
    /// The names that `file` has with the changes of `transaction` over `view`, unless `work` would pass `work_max`.
    pub fn links(
        &mut self,
        transaction: &Transaction,
        view: ReadView<'_>,
        file: InodeId,
        work_max: usize,
    ) -> Option<u64> {
        let writes = &transaction.writes;
        let stored = if transaction.made(file) { 1 } else { view.activity(file).links };
        let entries = stored.saturating_add_signed(writes.touches.get(&file).map_or(0, |touch| touch.links));
        if entries == 0 || (stored == 1 && writes.shifts_of(file).next().is_none()) {
            return Some(entries);
        }
        if let Some(&links) = self.links.get(&file) {
            return Some(links);
        }
        if self.is_removed.is_empty() {
            self.is_removed.extend([(InodeId::ROOT, false)].into_iter().chain(view.keep().map(|keep| (keep, true))));
        }
        if entries > ALWAYS_COUNTED_MAX && !writes.strands_names && self.is_tidy(view, work_max)? {
            return Some(entries);
        }
        let mut links = 0;
        for (folder, names) in writes.homes(view, file) {
            self.spend(work_max)?;
            links += if self.is_removed(transaction, view, folder, work_max)? { 0 } else { names };
        }
        self.links.insert(file, links);
        Some(links)
    }

    /// Whether no name at all is in a removed tree, or is kept.
    fn is_tidy(&mut self, view: ReadView<'_>, work_max: usize) -> Option<bool> {
        if self.is_tidy.is_none() {
            let names = |folder| view.scan::<DirEntry>(DirEntry::after(folder, None)).map(|(_, entry)| entry.inode);
            let (mut users, mut is_tidy) = (view.keep().into_iter().flat_map(names), view.removed_folders() == 0);
            while is_tidy && let Some(user) = users.next() {
                self.spend(work_max)?;
                is_tidy = names(user).next().is_none();
            }
            self.is_tidy = Some(is_tidy);
        }
        self.is_tidy
    }

    fn is_removed(
        &mut self,
        txn: &Transaction,
        view: ReadView<'_>,
        mut folder: InodeId,
        work_max: usize,
    ) -> Option<bool> {
        let mut climbed = Vec::new();
        let is_removed = loop {
            if let Some(&known) = self.is_removed.get(&folder) {
                break known;
            }
            self.spend(work_max)?;
            climbed.push(folder);
            let loses_name = txn.writes.touches.get(&folder).is_some_and(|touch| touch.links < 0);
            if loses_name || view.activity(folder).links == 0 {
                break true;
            }
            let key = Inode::key(folder);
            let rows = if txn.writes.rows.rows.contains_key(&key) { txn.view() } else { view };
            let Some(parent) = rows.get::<Inode>(&key).and_then(|inode| inode.parent) else { break true };
            folder = parent;
        };
        self.is_removed.extend(climbed.into_iter().map(|folder| (folder, is_removed)));
        Some(is_removed)
    }

    fn spend(&mut self, work_max: usize) -> Option<()> {
        self.work += 1;
        (self.work <= work_max).then_some(())
    }
}

impl Transaction {
    /// Notes what the counts of links that it has been told rest on. Names in removed trees are left out, since nothing brings
    /// those back, and taking them apart must cause no conflict.
    pub(super) fn read_homes(&mut self) -> Result<()> {
        let (snapshot, mut removed) = (self.snapshot.clone(), FxHashSet::default());
        while let Some((file, subject)) = self.reads.counted.last().cloned() {
            self.reads.about(&subject);
            for (folder, _) in snapshot.view().homes(file) {
                self.spend(1)?;
                if self.read_way_to_root(folder, &mut removed)? {
                    self.reads.fact(Fact::Home { file, folder });
                }
            }
            self.reads.counted.pop();
        }
        Ok(())
    }

    /// Returns false, and notes nothing, if `folder` is in a removed tree. `removed` has the folders that are known to be.
    fn read_way_to_root(&mut self, mut folder: InodeId, removed: &mut FxHashSet<InodeId>) -> Result<bool> {
        let mut climbed = Vec::new();
        while folder != InodeId::ROOT && !self.reads.has_fact(Fact::Parent(folder)) && !self.reads.overflowed() {
            self.spend(1)?;
            climbed.push(folder);
            let Some(holder) = self.snapshot.view().holder(folder).filter(|_| !removed.contains(&folder)) else {
                removed.extend(climbed);
                return Ok(false);
            };
            folder = holder;
        }
        climbed.into_iter().for_each(|folder| _ = self.reads.fact(Fact::Parent(folder)));
        Ok(true)
    }
}
