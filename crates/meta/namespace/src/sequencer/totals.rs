//! Folders' totals and quotas, by incremental view maintenance: each change to a name or a size is added to the totals of
//! the folders above it, in the same batch. That is done against the newest rows, so it causes no conflicts.
//!
//! Only a folder that has been given a quota has totals, and so has each folder that comes to lie below one. It keeps them
//! until it is removed. The invariant is that a folder's sums are those of its *counted* names and of the trees below them.
//! So moving or removing a counted tree of any size changes one row for each folder above it.
//!
//! A folder's names become counted in order, behind a cursor. A commit counts what it brings, up to a bound, and deferred
//! work does the rest. The cursor is in the row of the sums, so a failover keeps both or neither. A commit that cannot be judged
//! without names that are not yet counted waits for that count.
//!
//! A change is first added to the folders that it touches, and then carried up from each once, however many names it has. So it
//! costs its names plus its depth. Renames can nest folders without limit, so that climb is bounded too. What is left is
//! stored as a *carry*, which deferred work takes further. Only a change that adds nothing may leave one, since no quota
//! above it has been checked.
//!
//! A file is written by handle, with no path. So each counted file has a row that leads back to its folder.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};

use pactfs_types::batch::RowValue;
use pactfs_types::op::Kind;
use pactfs_types::{Error, Format, InodeId, Result};

use crate::rows::key::Key;
use crate::rows::trees::{CountedNames, FolderQuota, Sums, TreeRow, carry_key, counted_key};
use crate::rows::view::{ReadView, decode};
use crate::rows::{DirEntry, Inode, add};
use crate::sequencer::Draft;

/// The most folders that are climbed to find where uncounted names came from. Past that a commit waits for the count.
const TRACED_FOLDERS_MAX: usize = 4096;

/// One change's effect on totals, which are written at its end.
#[derive(Default)]
pub(crate) struct Totalling {
    /// Each folder that was looked up: its row before the change, and now.
    trees: BTreeMap<InodeId, (Option<TreeRow>, Option<TreeRow>)>,
    /// By folder: what this change has added to its sums, and not yet to those above it.
    carries: BTreeMap<InodeId, Sums>,
    /// The counted names that a commit gives, each after its folder.
    arrivals: Vec<(InodeId, DirEntry)>,
    /// The names that it takes away before they were counted.
    uncounted_departures: Vec<(InodeId, DirEntry)>,
    /// The folders whose count this change must finish or defer.
    pub unfinished: Vec<InodeId>,
}

impl Totalling {
    fn row(&mut self, view: ReadView<'_>, folder: InodeId) -> &mut Option<TreeRow> {
        match self.trees.entry(folder) {
            Entry::Occupied(known) => &mut known.into_mut().1,
            Entry::Vacant(unknown) => {
                let row = view.tree(folder);
                &mut unknown.insert((row.clone(), row)).1
            }
        }
    }

    pub fn folders(&self) -> usize {
        self.trees.len()
    }

    pub fn counts(&mut self, view: ReadView<'_>, folder: InodeId, name: &str) -> bool {
        self.row(view, folder).as_ref().is_some_and(|tree| tree.counts(name))
    }

    /// Gives `folder` totals, unless it has them.
    pub fn begin(&mut self, view: ReadView<'_>, folder: InodeId) -> &mut TreeRow {
        if self.row(view, folder).is_none() {
            self.unfinished.push(folder);
        }
        let sums = Sums { unfinished: 1, ..Sums::default() };
        self.row(view, folder).get_or_insert(TreeRow { sums, counted: CountedNames::UpTo(String::new()), above: None })
    }

    fn add(&mut self, view: ReadView<'_>, folder: InodeId, more: Sums) {
        let tree = self.row(view, folder).as_mut().expect("a folder that counts a name has totals");
        tree.sums = tree.sums + more;
        self.add_carry(folder, more);
    }

    pub fn add_carry(&mut self, folder: InodeId, more: Sums) {
        let carry = self.carries.entry(folder).or_default();
        *carry = *carry + more;
    }

    fn above(&mut self, view: ReadView<'_>, folder: InodeId) -> Option<InodeId> {
        self.row(view, folder).as_ref()?.above
    }

    /// Adds the carries to up to `budget` further folders, in topological order: each after all of those below it.
    fn carry_up(&mut self, view: ReadView<'_>, mut budget: usize) {
        self.carries.retain(|_, carry| *carry != Sums::default());
        // Each folder to be visited, with how many of its subfolders come first.
        let mut waiting = BTreeMap::from_iter(self.carries.keys().map(|&folder| (folder, 0_usize)));
        let mut unclimbed = Vec::from_iter(self.carries.keys().copied());
        while let Some(folder) = unclimbed.pop() {
            match self.above(view, folder).map(|above| waiting.entry(above)) {
                Some(Entry::Occupied(mut known)) => *known.get_mut() += 1,
                Some(Entry::Vacant(new)) if budget > 0 => {
                    budget -= 1;
                    unclimbed.push(*new.insert_entry(1).key());
                }
                _ => {}
            }
        }
        let mut ready = Vec::from_iter(waiting.iter().filter(|(_, below)| **below == 0).map(|(&folder, _)| folder));
        while let Some(folder) = ready.pop() {
            let Some(above) = self.above(view, folder) else {
                self.carries.remove(&folder);
                continue;
            };
            let Some(below) = waiting.get_mut(&above) else { continue };
            let carry = self.carries.remove(&folder).unwrap_or_default();
            self.add(view, above, carry);
            *below -= 1;
            ready.extend((*below == 0).then_some(above));
        }
    }

    pub fn resize(&mut self, view: ReadView<'_>, file: InodeId, growth: i128) {
        for (folder, names) in view.counted_in(file) {
            self.add(view, folder, Sums { bytes: growth * i128::from(names), ..Sums::default() });
        }
    }

    /// Whether this change has given `folder` totals, and has not counted all below it.
    pub fn leaves_uncounted(&self, folder: InodeId) -> bool {
        matches!(self.trees.get(&folder), Some((None, Some(after))) if after.sums.unfinished > 0)
    }

    /// What lay below `top` until this change, though its totals did not show it.
    fn departed_uncounted(&self, view: ReadView<'_>, top: InodeId) -> Sums {
        let mut budget = 0..TRACED_FOLDERS_MAX;
        let from_below = self.uncounted_departures.iter().filter(|&&(folder, _)| {
            let above = std::iter::successors(Some(folder), |&folder| view.holder(folder));
            budget.by_ref().zip(above).any(|(_, folder)| folder == top)
        });
        from_below.fold(Sums::default(), |sums, &(_, DirEntry { inode, kind })| {
            let below = self.trees.get(&inode).and_then(|(_, after)| after.as_ref()).map(|tree| tree.sums);
            sums + below.unwrap_or_default()
                + Sums::of_name(kind, if kind == Kind::File { view.size(inode) } else { 0 })
        })
    }

    /// Only growth is refused, and a folder's first count is none. Fails with [`Error::uncounted`] if there is no telling yet.
    pub fn check_quotas(&self, view: ReadView<'_>) -> Result<()> {
        if self.carries.values().any(|carry| carry.bytes > 0 || carry.names > 0) {
            return Err(Error::no_space(
                "this would add to the totals of too many folders at once, as a file does that renames have nested very \
                 deep below a quota. Nothing was changed. Move it up, or split the work into several transactions.",
            ));
        }
        let mut is_undecided = false;
        for (&folder, rows) in &self.trees {
            let (Some(before), Some(after)) = rows else { continue };
            let Some(FolderQuota { quota, set_at }) = view.get(&FolderQuota::key(folder)) else { continue };
            if after.sums.bytes > before.sums.bytes && is_in_removed_tree(view, folder) {
                continue;
            }
            let which = || match view.inode_at(&set_at) == Some(folder) {
                true => format!("folder {set_at}"),
                false => format!("the folder that was {set_at}"),
            };
            let unseen = (before.sums.unfinished > 0).then(|| self.departed_uncounted(view, folder));
            let (old, new) = ((before.sums + unseen.unwrap_or_default()).usage(), after.sums.usage());
            let files = ("files", quota.files, old.files.into(), new.files.into());
            for (unit, limit, old, new) in [("bytes", quota.bytes, old.bytes, new.bytes), files] {
                if let Some(most) = limit.most().filter(|&most| new > old && new > most.into()) {
                    // What seems to be growth may have come from names that are not counted yet.
                    if before.sums.unfinished > 0 {
                        is_undecided = true;
                        continue;
                    }
                    return Err(Error::over_quota(format!(
                        "{} may hold {most} {unit}, has {old}, and would get {} more. Nothing was changed.",
                        which(),
                        new - old
                    )));
                }
                is_undecided |= limit.most().is_some() && after.sums.unfinished > before.sums.unfinished;
            }
        }
        if is_undecided { Err(Error::uncounted()) } else { Ok(()) }
    }
}

/// Until such a tree is taken apart it counts the files that have other names too, but its quotas have gone with it.
fn is_in_removed_tree(view: ReadView<'_>, folder: InodeId) -> bool {
    let mut above = std::iter::successors(Some(folder), |&folder| view.holder(folder)).take(TRACED_FOLDERS_MAX);
    view.removed_folders() > 0 && above.any(|folder| folder != InodeId::ROOT && view.activity(folder).links == 0)
}

impl Draft {
    /// The folders whose totals a change to these files and folders may change, each once.
    pub(crate) fn totals_above(&self, inodes: impl Iterator<Item = InodeId>) -> impl Iterator<Item = InodeId> {
        let (view, mut seen, mut above) = (self.view(), BTreeSet::new(), None);
        let with_homes = move |inode| view.counted_in(inode).map(|(folder, _)| folder).chain([inode]);
        let mut starts = inodes.take_while(|_| self.may_have_totals).flat_map(with_homes);
        std::iter::from_fn(move || {
            loop {
                let folder = above.take().or_else(|| starts.next())?;
                if seen.insert(folder)
                    && let Some(tree) = view.tree(folder)
                {
                    above = tree.above;
                    return Some(folder);
                }
            }
        })
    }

    /// Call this before `rows` are written. All names go before any arrives, so that folders never form a loop.
    pub(crate) fn count_departures(
        &mut self,
        totals: &mut Totalling,
        rows: impl Iterator<Item = (Key, Option<RowValue>)>,
    ) {
        for (key, value) in rows {
            let Some(folder) = DirEntry::folder(&key) else { continue };
            if totals.counts(self.view(), folder, DirEntry::name(&key)) {
                if let Some(old) = self.view().get(&key) {
                    self.count_name(totals, folder, old, -1);
                }
                totals.arrivals.extend(value.map(|value| (folder, decode(&value))));
            } else if value.is_none() {
                totals.uncounted_departures.extend(self.view().get(&key).map(|old| (folder, old)));
            }
        }
    }

    /// Call this once the rows are written, and the files resized.
    pub(crate) fn count_arrivals(&mut self, totals: &mut Totalling) {
        for (folder, entry) in std::mem::take(&mut totals.arrivals) {
            self.count_name(totals, folder, entry, 1);
        }
    }

    /// The folders that `rows` would have moved, and whose trees `abandoned` could not count at once.
    pub(crate) fn left_uncounted(
        &self,
        abandoned: &Totalling,
        rows: impl Iterator<Item = (Key, Option<RowValue>)>,
    ) -> Vec<InodeId> {
        let named = rows.filter(|(key, _)| DirEntry::folder(key).is_some()).filter_map(|(_, value)| value);
        let named = named.map(|value| decode::<DirEntry>(&value).inode);
        named.filter(|&it| abandoned.leaves_uncounted(it) && self.view().row(&Inode::key(it)).is_some()).collect()
    }

    /// Call this when a commit has failed with [`Error::uncounted`]. It begins to count the trees that the commit would
    /// have moved, where they are.
    pub fn count_awaited_trees(&mut self) {
        let mut totals = Totalling::default();
        for folder in std::mem::take(&mut self.awaited_trees) {
            totals.begin(self.view(), folder);
        }
        self.finish_totalling(totals);
    }

    /// `change` is 1 for a name that becomes counted, and -1 for one that goes.
    pub(super) fn count_name(&mut self, totals: &mut Totalling, folder: InodeId, entry: DirEntry, change: i64) {
        let DirEntry { inode, kind } = entry;
        let sums = match kind {
            Kind::Dir => {
                // What it has yet to carry will go to whichever folder holds it by then.
                let carry = totals.carries.get(&inode).copied().unwrap_or_default() + self.view().carry(inode);
                let below = totals.begin(self.view(), inode);
                below.above = (change > 0).then_some(folder);
                below.sums + -carry + Sums::of_name(kind, 0)
            }
            Kind::File => {
                let linked = self.index_name(totals, folder, inode, change).into();
                Sums { linked, ..Sums::of_name(kind, self.view().size(inode)) }
            }
            Kind::Symlink | Kind::Fifo | Kind::Socket => Sums::of_name(kind, 0),
        };
        totals.add(self.view(), folder, if change > 0 { sums } else { -sums });
    }

    /// Returns whether the file has other counted names.
    fn index_name(&mut self, totals: &mut Totalling, folder: InodeId, file: InodeId, change: i64) -> bool {
        let key = counted_key(file, folder);
        // Three rows are enough to tell one other name from several.
        let mut others = BTreeMap::from_iter(self.view().counted_in(file).take(3));
        let before = if others.is_empty() { 0 } else { self.view().get(&key).unwrap_or(0) };
        let after = add(before, change);
        others.insert(folder, before.min(after));
        others.retain(|_, names| *names > 0);
        if let Some((&other, _)) = others.first_key_value().filter(|_| others.values().sum::<u64>() == 1) {
            totals.add(self.view(), other, Sums { linked: change, ..Sums::default() });
        }
        self.write(key, (after > 0).then(|| RowValue::encoding(&after)));
        !others.is_empty()
    }

    /// Counts up to `budget` more names of the unfinished folders, and returns how many it did.
    pub(crate) fn count_on(&mut self, totals: &mut Totalling, budget: usize) -> usize {
        let mut spent = 0;
        while spent < budget
            && let Some(folder) = totals.unfinished.pop()
        {
            // It may have been taken apart since its count was deferred.
            let Some(TreeRow { counted: CountedNames::UpTo(last), .. }) = totals.row(self.view(), folder) else {
                continue;
            };
            let rest = self.view().scan(DirEntry::after(folder, Some(last)));
            let entries: Vec<(Key, DirEntry)> = rest.take(budget - spent).collect();
            entries.iter().for_each(|&(_, entry)| self.count_name(totals, folder, entry, 1));
            spent += entries.len();
            totals.begin(self.view(), folder).counted = match entries.last().filter(|_| spent == budget) {
                Some((key, _)) => {
                    totals.unfinished.push(folder);
                    CountedNames::UpTo(DirEntry::name(key).to_owned())
                }
                None => {
                    totals.add(self.view(), folder, Sums { unfinished: -1, ..Sums::default() });
                    CountedNames::All
                }
            };
        }
        spent
    }

    /// Call this once, when all of a change has been counted.
    pub(crate) fn carry_up(&self, totals: &mut Totalling, folders_max: usize) {
        // Earlier formats cannot store a carry.
        totals.carry_up(self.view(), if self.format >= Format(5) { folders_max } else { usize::MAX });
    }

    /// Returns the folders whose count or carry the caller must defer.
    #[must_use]
    pub(crate) fn write_totals(&mut self, mut totals: Totalling) -> Vec<InodeId> {
        for (folder, more) in totals.carries {
            let stored = self.view().get::<Sums>(&carry_key(folder));
            self.set(carry_key(folder), &(stored.unwrap_or_default() + more));
            totals.unfinished.extend(stored.is_none().then_some(folder));
        }
        for (folder, (_, after)) in totals.trees.into_iter().filter(|(_, (before, after))| before != after) {
            self.write(TreeRow::key(folder), after.map(|tree| RowValue::encoding(&tree)));
            self.may_have_totals = true;
        }
        totals.unfinished
    }
}
