//! Consistency checks, as in `fsck`: a paged one for a live cluster, and an exhaustive one for tests.

use std::collections::BTreeMap;
use std::fmt::Debug;

use pactfs_store::Store;
use pactfs_types::op::Kind;
use pactfs_types::quota::{QuotaSubject, QuotaUsage};
use pactfs_types::{BlockId, InodeId, Position};

use crate::rows::eras::Shape;
use crate::rows::extents::{BlockUse, FileExtent};
use crate::rows::key::{Key, Table};
use crate::rows::patches::{PATCH_ERA, PatchRow, block_use};
use crate::rows::trees::{CountedNames, FolderQuota, Sums, TreeRow, folder_of};
use crate::rows::view::{ReadView, decode};
use crate::rows::{Counters, DirEntry, Inode, NAMED_PINS, is_size_key};
use crate::sequencer::blocks::{held_key, sums_key};
use crate::sequencer::deferred_work::DeferredWork;
use crate::sequencer::patching::patched_key;

/// A file, and the era and end of one of its extents, or the era and number of one of its patches.
pub type ExtentCursor = (InodeId, (u64, u64));

/// One page of a walk over every file's extents.
#[derive(Clone, Debug, Default)]
pub struct ExtentCheck {
    /// Extents whose block has no row, is too short for them, or does not count them.
    pub dangling: Vec<(InodeId, FileExtent)>,
    /// Files that use a block which is lost, or have such an extent. One may come several times.
    pub damaged: Vec<InodeId>,
    /// Where to go on, unless the walk is done.
    pub next: Option<ExtentCursor>,
}

impl<'a> ReadView<'a> {
    /// The block of every extent and patch that this view can see, with its file.
    pub fn blocks_in_use(self) -> impl Iterator<Item = (BlockId, InodeId)> + 'a {
        let rows = self.rows(Key::new(Table::Extent).all());
        rows.filter_map(|(key, row)| Some((block_use(&key, &row.value)?.furthest.block, key.parts().take())))
    }

    /// Checks up to `limit` extents and patches against their blocks. Commits may go on meanwhile.
    pub fn check_extents(
        self,
        after: Option<ExtentCursor>,
        limit: usize,
        is_lost: impl Fn(BlockId, &crate::Block) -> bool,
    ) -> ExtentCheck {
        let mut check = ExtentCheck::default();
        for (seen, (key, row)) in (1..=limit).zip(self.rows(Key::new(Table::Extent).all_after(after))) {
            let cursor = key.parts().take::<ExtentCursor>();
            check.next = (seen == limit).then_some(cursor);
            let Some(BlockUse { furthest: extent, .. }) = block_use(&key, &row.value) else { continue };
            let is_sound =
                |block: &crate::Block| block.live_references() > 0 && extent.block_offset + extent.bytes <= block.bytes;
            let (block, (file, (era, end))) = (self.block(extent.block).filter(is_sound), cursor);
            // An extent that was removed since the scan fetched it has rightly let go of its block.
            let is_dangling = block.is_none() && self.row(&key).is_some_and(|now| now.written == row.written);
            check.dangling.extend(is_dangling.then_some((file, extent)));
            if (is_dangling || block.is_some_and(|block| is_lost(extent.block, &block)))
                && self.shape(file).is_some_and(|shape| counts(&shape, era, end))
                && (is_dangling || self.shows(file, extent, (era == PATCH_ERA).then(|| decode(&row.value))))
            {
                check.damaged.push(file);
            }
        }
        check
    }

    /// Whether later patches have left anything of an extent, or of the `patch` whose block that is in.
    fn shows(self, file: InodeId, extent: FileExtent, patch: Option<PatchRow>) -> bool {
        let writes = patch.map(|patch| Vec::from_iter(patch.writes().map(|write| write.start..write.end)));
        let ranges = writes.unwrap_or_else(|| Vec::from_iter(Some(extent.offset..extent.end())));
        self.extents_in(file, u64::MAX, ranges.into_iter()).any(|shown| shown.extent.block == extent.block)
    }
}

/// Whether the extent or the patch with this end of its key is part of the file.
fn counts(shape: &Shape, era: u64, end: u64) -> bool {
    if era == PATCH_ERA { shape.patches().contains(&end) } else { shape.era_of(end) == era }
}

/// Works out every count, index and total afresh, and says where the store's differ. It holds them all in memory, and
/// no batch may be applied meanwhile.
pub fn recount(store: &Store) -> Result<(), String> {
    let view = ReadView::newest(store);
    let mut totals = Counters { named_pins: view.named_pins().count() as u64, ..Counters::default() };
    recount_inodes(view, &mut totals)?;
    check_folders(view)?;
    check_homes(view)?;
    recount_trees(view)?;
    recount_patches(view)?;
    recount_blocks(store, &mut totals)?;
    let Counters { work_done, work_queued, .. } = view.counters();
    agree("deferred work", rows_in(view, Table::DeferredWork).count() as u64, work_queued - work_done)?;
    agree("counters", Counters { work_done, work_queued, ..totals }, view.counters())
}

fn agree<T: PartialEq + Debug>(what: &str, counted: T, stored: T) -> Result<(), String> {
    if counted == stored { Ok(()) } else { Err(format!("{what}: counted {counted:?}, but the rows say {stored:?}")) }
}

fn rows_in(view: ReadView<'_>, table: Table) -> impl Iterator<Item = Key> {
    view.rows(Key::new(table).all()).map(|(key, _)| key)
}

fn recount_inodes(view: ReadView<'_>, totals: &mut Counters) -> Result<(), String> {
    let mut links: BTreeMap<InodeId, u64> = BTreeMap::from([(InodeId::ROOT, 1)]);
    for (_, entry) in view.scan::<DirEntry>(Key::new(Table::Entry).all()) {
        let count = links.entry(entry.inode).or_default();
        totals.files += u64::from(*count == 0 && entry.kind == Kind::File);
        *count += 1;
    }
    for (&inode, &count) in &links {
        agree(&format!("links of {inode}"), count, view.activity(inode).links)?;
    }
    if view.filesystem().is_some() {
        recount_usage(view, links.keys().copied().filter(|&inode| view.tally().counts(inode)))?;
    }
    let mut removed_folders = 0;
    for (_, work) in view.scan(Key::new(Table::DeferredWork).all()) {
        if let DeferredWork::DismantleFolder { folder, .. } = work {
            agree(&format!("links of removed {folder}"), 0, view.activity(folder).links)?;
            removed_folders += 1;
        }
        if let DeferredWork::DismantleFolder { folder: inode, .. } | DeferredWork::DismantleFile { file: inode, .. } =
            work
        {
            agree(&format!("links of discarded {inode}"), links.insert(inode, 0), None)?;
        }
    }
    agree("removed folders", removed_folders, view.removed_folders())?;
    if view.filesystem().is_some() {
        let inodes = rows_in(view, Table::Inode).filter(|key| !is_size_key(key)).map(|key| key.parts().take());
        agree("inodes", links.keys().copied().collect::<Vec<InodeId>>(), inodes.collect())?;
    }
    for table in [Table::Entry, Table::Inode, Table::Note, Table::Xattrs, Table::Activity, Table::Removers, Table::Home]
    {
        for inode in rows_in(view, table).map(|key| key.parts().take()).filter(|&inode| inode != NAMED_PINS) {
            agree(&format!("{table:?} row's inode {inode} exists"), true, view.row(&Inode::key(inode)).is_some())?;
        }
    }
    Ok(())
}

fn recount_usage(view: ReadView<'_>, named: impl Iterator<Item = InodeId>) -> Result<(), String> {
    let mut counted = BTreeMap::<QuotaSubject, QuotaUsage>::new();
    for id in named {
        let inode: Inode = view.get(&Inode::key(id)).ok_or_else(|| format!("inode {id} has a name but no row"))?;
        for subject in [QuotaSubject::User(inode.owner), QuotaSubject::Group(inode.group)] {
            let usage = counted.entry(subject).or_default();
            (usage.files, usage.bytes) = (usage.files + 1, usage.bytes + u128::from(view.size(id)));
        }
    }
    let stored = view.quota_reports().into_iter().filter(|report| report.usage != QuotaUsage::default());
    agree("usage", counted, stored.map(|report| (report.subject, report.usage)).collect())
}

/// Each folder is checked against its own names and its subfolders' rows, which by induction checks whole trees.
fn recount_trees(view: ReadView<'_>) -> Result<(), String> {
    let trees = BTreeMap::from_iter(view.scan::<TreeRow>(TreeRow::keys()).map(|(key, tree)| (folder_of(&key), tree)));
    let (mut index, mut above) = (BTreeMap::<(InodeId, InodeId), u64>::new(), BTreeMap::new());
    for (&folder, tree) in &trees {
        agree(&format!("{folder}, which has totals, exists"), true, view.row(&Inode::key(folder)).is_some())?;
        let mut sums = Sums { unfinished: (tree.counted != CountedNames::All).into(), ..Sums::default() };
        let entries = view.scan(DirEntry::after(folder, None)).filter(|(key, _)| tree.counts(DirEntry::name(key)));
        for (_, DirEntry { inode, kind }) in entries {
            sums = sums + Sums::of_name(kind, view.size(inode));
            if kind == Kind::Dir {
                sums = sums + trees.get(&inode).ok_or_else(|| format!("counted folder {inode} has no totals"))?.sums;
                sums = sums + -view.carry(inode);
                above.insert(inode, folder);
            } else if kind == Kind::File {
                sums.linked += i64::from(view.counted_in(inode).take(2).map(|(_, names)| names).sum::<u64>() > 1);
                *index.entry((inode, folder)).or_default() += 1;
            }
        }
        agree(&format!("totals of {folder}"), sums, tree.sums)?;
    }
    agree("folders above", above, trees.iter().filter_map(|(&id, tree)| Some((id, tree.above?))).collect())?;
    let stored = view.scan(Key::new(Table::Counted).all()).map(|(key, names)| (key.parts().take(), names));
    agree("counted names", index, stored.collect())?;
    let mut limited = view.rows(FolderQuota::keys()).map(|(key, _)| folder_of(&key));
    agree("a folder with a quota but no totals", limited.find(|folder| !trees.contains_key(folder)), None)?;
    let mut stalled = trees;
    for (_, work) in view.scan(Key::new(Table::DeferredWork).all()) {
        if let DeferredWork::CountFolder { folder } = work {
            stalled.remove(&folder);
        }
    }
    agree(
        "a count that is not queued",
        stalled
            .iter()
            .find(|(folder, tree)| tree.counted != CountedNames::All || view.carry(**folder) != Sums::default()),
        None,
    )
}

fn check_folders(view: ReadView<'_>) -> Result<(), String> {
    for (key, entry) in view.scan::<DirEntry>(Key::new(Table::Entry).all()).filter(|(_, entry)| entry.kind == Kind::Dir)
    {
        let (id, holder) = (entry.inode, key.parts().take());
        let (removers, parent) = view.removers(id).ok_or_else(|| format!("folder {id} has no parent"))?;
        agree(&format!("parent of {id}"), holder, parent)?;
        let are_covered = view.removers(parent).is_none_or(|(above, _)| above.are_among(&removers));
        agree(&format!("whoever may remove {parent} may remove {id}"), true, are_covered)?;
    }
    Ok(())
}

fn check_homes(view: ReadView<'_>) -> Result<(), String> {
    let mut homes: BTreeMap<InodeId, BTreeMap<InodeId, u64>> =
        rows_in(view, Table::Home).map(|key| (key.parts().take(), BTreeMap::new())).collect();
    for (key, entry) in view.scan::<DirEntry>(Key::new(Table::Entry).all()) {
        if homes.contains_key(&entry.inode) || view.activity(entry.inode).links > 1 {
            *homes.entry(entry.inode).or_default().entry(key.parts().take()).or_default() += 1;
        }
    }
    homes
        .into_iter()
        .try_for_each(|(file, homes)| agree(&format!("homes of {file}"), homes, view.homes(file).collect()))
}

/// Each patch is either in its file's log or about to be dropped, and each file that has some is queued for folding.
fn recount_patches(view: ReadView<'_>) -> Result<(), String> {
    let (mut expected, mut queued) = (Vec::new(), Vec::new());
    for (key, row) in view.rows(Key::new(Table::Inode).all()).filter(|(key, _)| is_size_key(key)) {
        let (file, shape): (InodeId, Shape) = (key.parts().take(), decode(&row.value));
        let patches = shape.patches().filter_map(|number| view.get::<PatchRow>(&PatchRow::key(file, number)));
        let add = |(writes, bytes), patch: PatchRow| {
            (writes + patch.writes().len() as u64, bytes + patch.block_use().map_or(0, |used| used.bytes))
        };
        let logged = shape.log.map_or((0, 0), |log| (log.writes, log.bytes));
        agree(&format!("writes and bytes in the patches of {file}"), patches.fold((0, 0), add), logged)?;
        if shape.has_patches() {
            agree(
                &format!("what shows past the end of {file}"),
                view.extents(file, shape.size..u64::MAX).next(),
                None,
            )?;
            expected.extend(shape.patches().map(|number| PatchRow::key(file, number)));
            queued.push(patched_key(file));
        }
    }
    for (_, work) in view.scan(Key::new(Table::DeferredWork).all()) {
        if let DeferredWork::DropPatches { file, first, until } = work {
            expected.extend((first..until).map(|number| PatchRow::key(file, number)));
        }
    }
    expected.sort_unstable();
    let stored = rows_in(view, Table::Extent).filter(|key| key.parts().skip::<InodeId>().take::<u64>() == PATCH_ERA);
    agree("patches", expected, stored.collect())?;
    agree("files to fold", queued, rows_in(view, Table::Patched).collect())
}

fn recount_blocks(store: &Store, totals: &mut Counters) -> Result<(), String> {
    let view = ReadView::newest(store);
    // Live references, their bytes, the most copies that they want, and superseded references.
    let mut counts: BTreeMap<BlockId, (u64, u64, u8, u64)> = BTreeMap::new();
    let mut asking_for_coding = BTreeMap::<BlockId, u64>::new();
    let mut previous = (InodeId::ROOT, 0);
    // For each file and era, beyond where its extents are somebody's to commit or drop.
    let mut loose = BTreeMap::from_iter(view.staged().map(|staged| (staged, 0)));
    for (_, work) in view.scan(Key::new(Table::DeferredWork).all()) {
        if let DeferredWork::DropExtents { file, era, after } = work {
            loose.entry((file, era)).and_modify(|least| *least = after.min(*least)).or_insert(after);
        }
    }
    for (key, row) in view.rows(Key::new(Table::Extent).all()) {
        let Some(BlockUse { furthest: extent, bytes: used_bytes, copies, coding }) = block_use(&key, &row.value) else {
            continue;
        };
        let (file, (era, end)) = key.parts().take::<ExtentCursor>();
        let shape = view.shape(file).filter(|shape| shape.era_of(end) == era);
        let is_loose = era == PATCH_ERA || loose.get(&(file, era)).is_some_and(|&after| after < end);
        agree(&format!("{extent:?} counts in {file}"), !is_loose, shape.is_some())?;
        if let Some(shape) = shape {
            // A file that is being taken apart has lost the patches that cut its extents off.
            let is_inside = end <= shape.size || shape.has_patches() || view.activity(file).links == 0;
            let fits = previous <= (file, extent.offset) && extent.bytes > 0 && end == extent.end() && is_inside;
            agree(&format!("{extent:?} fits in {file}"), true, fits)?;
            previous = (file, end);
        }
        let (live, bytes, wanted, _) = counts.entry(extent.block).or_default();
        (*live, *bytes, *wanted) = (*live + 1, *bytes + used_bytes, copies.max(*wanted));
        *asking_for_coding.entry(extent.block).or_default() += u64::from(coding.after_s().is_some());
    }
    for version in store.superseded(None, Position::NEWEST, usize::MAX) {
        if let Some(block) = ReadView::block_of(&version) {
            counts.entry(block).or_default().3 += 1;
        }
    }
    let mut index = Vec::new();
    for (id, block) in view.blocks(None) {
        let live = block.live_references();
        let stored = (live, block.live_bytes(), if live > 0 { block.wanted } else { 0 }, block.superseded_references());
        agree(&format!("references to {id}"), counts.remove(&id), Some(stored))?;
        totals.blocks += 1;
        totals.under_replicated_blocks += u64::from(block.is_short());
        *(if live > 0 { &mut totals.live_bytes } else { &mut totals.pinned_bytes }) += u64::from(block.bytes);
        index.extend(block.uneven_key(id));
        let asking = asking_for_coding.remove(&id).unwrap_or(0);
        agree(&format!("extents that want {id} coded"), asking, block.coding.extents_asking())?;
        totals.coded_blocks += u64::from(block.is_coded());
        totals.blocks_awaiting_coding += u64::from(block.coding_due_s().is_some());
        index.extend(block.uncoded_key(id).into_iter().chain(block.is_coded().then(|| sums_key(id))));
        for (datanode, nonce) in block.pieces() {
            agree(&format!("copy of {id} on {datanode}"), Some(nonce), view.get(&held_key(datanode, id)))?;
            let doomed = view.is_doomed(datanode, pactfs_types::CopyId { block: id, nonce });
            agree(&format!("listed copy of {id} on {datanode} is doomed"), false, doomed)?;
            index.push(held_key(datanode, id));
        }
    }
    agree("a block that is referred to but has no row", counts.keys().next(), None)?;
    totals.doomed_bytes = view.scan::<u32>(Key::new(Table::Doomed).all()).map(|(_, bytes)| u64::from(bytes)).sum();
    index.sort_unstable();
    let stored = [Table::Held, Table::Short, Table::Surplus, Table::FragmentSums, Table::Uncoded]
        .into_iter()
        .flat_map(|table| rows_in(view, table));
    agree("indexes of blocks", index, stored.collect())
}
