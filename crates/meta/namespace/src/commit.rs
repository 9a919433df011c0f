//! The write phase of optimistic concurrency control: committing a transaction into the open batch.
//!
//! [`Draft::commit`] validates the transaction, works out what its edits do to the newest version of each file, checks
//! the quotas, and writes the resulting rows together with those that were [prepared](crate::preparation). If any of that fails,
//! the batch is left as it was.

use std::borrow::Cow;
use std::cell::LazyCell;
use std::collections::BTreeMap;
use std::ops::Range;

use pactfs_types::batch::RowValue;
use pactfs_types::objects::{HEADERS_XATTR, headers_stamp};
use pactfs_types::op::{FILE_BYTES_MAX, Kind, Xattrs};
use pactfs_types::{BlockId, Error, Format, InodeId, Result, TxnId};

use crate::limits::{COMMIT_BYTES_MAX, too_large};
use crate::rows::eras::{CHEAP_ERAS_MAX, ERAS_MAX, Shape};
use crate::rows::extents::{ExtentRow, FileExtent, StoredExtent};
use crate::rows::key::Table;
use crate::rows::quotas::subject_of;
use crate::rows::staged::{Staged, staged_key};
use crate::rows::tombstones::{Loss, Tombstone, Turn};
use crate::rows::trees::{FolderQuota, folder_of};
use crate::rows::{DirEntry, Inode, InodeActivity, add, xattrs_key};
use crate::sequencer::Draft;
use crate::sequencer::blocks::{Block, NewBlock, References};
use crate::sequencer::compaction::FILLED_HOLE_BYTES_MAX;
use crate::sequencer::compaction::FRAGMENTS_MAX;
use crate::sequencer::deferred_work::DeferredWork;
use crate::sequencer::prepared::BuiltRows;
use crate::sequencer::totals::Totalling;
use crate::transaction::census::Census;
use crate::transaction::{FileEdits, Merge, Patch, RowHash, Touch, Transaction};

/// The most extents that one commit may replace, and the most of its loans that it may go through. Every other commit waits
/// for that work. A commit that overwrites more stores a patch, if the format has them.
const EXTENTS_REPLACED_MAX: usize = 200_000;

/// Scanning this many takes about a millisecond.
const BRIEF_EXTENTS_MAX: usize = 2048;
/// So does changing the totals of this many.
const BRIEF_FOLDERS_MAX: usize = 256;

/// If a file's other names take more work than this to rule out, the count that its transaction made is relied on.
const CENSUS_WORK_MAX: usize = 512;

/// A file's edits, worked out against its newest rows.
struct FileChange<'t> {
    old: Shape,
    patch: Cow<'t, Patch>,
    /// Whether the edits are laid over the file as [patches](crate::rows::patches).
    is_laid_over: bool,
    /// If not: the ranges whose old bytes go, and the extents that meet them.
    holes: Vec<Range<u64>>,
    replaced: Vec<StoredExtent>,
    /// Where it is cut by a new era. The extents that start there or later are not among `replaced`.
    era_from: Option<u64>,
    staged: Option<Staged>,
    /// What shows of its loan, and has not been staged.
    borrowed: Vec<FileExtent>,
}

impl Draft {
    /// Commits a transaction, unless something that it read has changed. If this fails the batch is as it was.
    ///
    /// `blocks` must include those that [`Transaction::blocks_named`] lists; the copies of any that turn out unused
    /// are doomed. The caller has checked their receipts, and that the transaction is open and has never committed.
    pub fn commit(&mut self, transaction: &Transaction, blocks: &[NewBlock]) -> Result<()> {
        self.commit_unless(transaction, blocks, None::<fn(_) -> bool>)
    }

    /// As [`Self::commit`], but it fails as unavailable if `must_wait` says so of the rows that it would write.
    pub fn commit_unless(
        &mut self,
        transaction: &Transaction,
        blocks: &[NewBlock],
        must_wait: Option<impl FnOnce(Vec<RowHash>) -> bool>,
    ) -> Result<()> {
        let prepared = transaction.prepared.as_deref();
        prepared.into_iter().for_each(|prepared| self.take_prefetched(prepared));
        let merge = if transaction.has_writes() { transaction.validate(self)? } else { Merge::default() };
        self.check_last_links(transaction)?;
        self.check_unheard_of(transaction.id(), blocks)?;
        let fits =
            |built: &&BuiltRows| merge.is_empty() && built.settings == self.row_settings() && built.blocks == blocks;
        let built_here;
        let built = match prepared.and_then(|prepared| prepared.built.as_ref()).filter(fits) {
            Some(built) => built,
            None => {
                built_here = transaction.build_rows(&merge, blocks, self.row_settings(), self.now_ns)?;
                &built_here
            }
        };
        built.references.older_blocks().try_for_each(|block| self.check_is_kept(transaction, block))?;
        let by_index = LazyCell::new(|| BTreeMap::from_iter(blocks.iter().map(|block| (block.index, block))));
        let mut files = BTreeMap::new();
        let (mut allowance, mut cut_allowance) = (EXTENTS_REPLACED_MAX, self.thresholds.cut_extents_max);
        for (file, content) in transaction.contents().filter(|(file, _)| !built.files.contains_key(file)) {
            let file = merge.inode(file);
            let change = self.plan_file(transaction, file, content, allowance, cut_allowance)?;
            for extent in change.patch.extents() {
                transaction.check_is_stored(extent, &by_index)?;
                self.check_is_kept(transaction, extent.block)?;
            }
            let is_dear = change.era_from.is_some_and(|cut| change.old.eras_before(cut) >= CHEAP_ERAS_MAX);
            let scanned = change.replaced.len() + if is_dear { self.thresholds.cut_extents_max } else { 0 };
            allowance = allowance.saturating_sub(scanned);
            // Finding a cut too long has taken all of it.
            cut_allowance = change.era_from.map_or(cut_allowance.saturating_sub(change.replaced.len()), |_| 0);
            files.insert(file, change);
        }
        let sizes = |file| files.get(&file).map(|change| (change.old.size, change.patch.size_over(change.old.size)));
        let charges = self.charges_within_quotas(transaction, &merge, &built.charges, sizes)?;
        self.fetch_loans(transaction, &mut files)?;
        let pins = if built.changes_rules { self.pin_changes(transaction)? } else { Default::default() };
        let keeps_tombstones = !self.named_snapshots.is_empty() || !pins.made.is_empty();

        let bytes_max = self.bytes() + COMMIT_BYTES_MAX.saturating_sub(charges.bytes());
        let mut totals = Totalling::default();
        let applied = self.try_change(|draft| {
            if draft.may_have_totals {
                draft.count_departures(&mut totals, transaction.rows(&merge));
            }
            draft.turn_fates(transaction, keeps_tombstones);
            draft.apply(transaction, &merge, built, &files);
            if draft.may_have_totals || built.changes_rules {
                draft.total_within_quotas(&mut totals, transaction, &files)?;
            }
            if draft.bytes() > bytes_max {
                return Err(Error::no_space(too_large(transaction.id())));
            }
            match must_wait.is_some_and(|must_wait| must_wait(transaction.hashes_written(draft.written_by_change()))) {
                true => Err(Error::unavailable("a folder that this changes is leased")),
                false => Ok(()),
            }
        });
        if applied.as_ref().is_err_and(Error::is_uncounted) {
            self.awaited_trees = self.left_uncounted(&totals, transaction.rows(&merge));
        }
        applied?;
        self.charge(&charges);
        let quotas = built.rows.iter().filter(|(key, _)| built.changes_rules && key.is_in(Table::Quota));
        quotas.for_each(|(key, _)| self.note_quota_changed(&subject_of(key)));
        let writer = self.authors.writer(transaction.user(), transaction.label());
        built.authored.iter().for_each(|&row| self.authors.note(row, &writer));
        self.note_pin_changes(pins);
        Ok(())
    }

    /// Whether validating and committing this would scan many extents or folders, which a request of a few bytes can ask for.
    pub fn would_take_long(&self, transaction: &Transaction) -> bool {
        let edited = transaction.contents().filter(|&(file, _)| !transaction.made(file));
        let replaced = edited.filter_map(|(file, content)| {
            let old = self.view().shape(file)?;
            let holes = content.patch_over(old.size).ok().filter(|it| !self.is_laid_over(&old, it))?.hides(old.size);
            Some(self.view().extents_around(file, old, holes, 0).map(|stored| stored.row.extent))
        });
        let touched = transaction.writes.touches.keys().copied().filter(|&inode| !transaction.made(inode));
        transaction.loans().next().is_some()
            || self.totals_above(touched).nth(BRIEF_FOLDERS_MAX).is_some()
            || transaction.extents_to_check(self).chain(replaced.flatten()).nth(BRIEF_EXTENTS_MAX).is_some()
    }

    /// Emptying a file discards its patches. Any other edit of a file that has some must be laid over them.
    fn is_laid_over(&self, old: &Shape, patch: &Patch) -> bool {
        let is_scattered = || patch.overwrites_ranges(old.size, self.thresholds.patched_ranges_min);
        self.format >= Format(8) && patch.cut() != Some(0) && (old.has_patches() || is_scattered())
    }

    fn apply(
        &mut self,
        transaction: &Transaction,
        merge: &Merge,
        built: &BuiltRows,
        files: &BTreeMap<InodeId, FileChange<'_>>,
    ) {
        built.rows.iter().for_each(|(key, value)| self.write(key.clone(), value.clone()));
        built.finished_blocks.iter().for_each(|(id, block)| self.count_block(*id, None, Some(block)));
        transaction.regraded(merge).for_each(|(folder, before)| self.narrow_removers(folder, before));
        transaction.shifts(merge).for_each(|(file, folder, shift)| self.shift_home(file, folder, shift));
        let mut references = built.references.clone();
        for (&file, change) in files.iter().filter(|(file, _)| !transaction.made(**file)) {
            self.drop_outdated_headers(file, change.old.size);
        }
        for (inode, touch) in transaction.touches(merge) {
            let fragments = files.get(&inode).map(|change| self.apply_file(inode, change, &mut references));
            let fragments = fragments.or(built.files.get(&inode).copied()).unwrap_or(0);
            let appends = files.get(&inode).is_some_and(|change| change.patch.only_appends_to(change.old.size));
            self.merge_activity(transaction, inode, &touch, fragments, appends);
        }
        if let Some(keep) = transaction.writes.revives().then(|| self.view().keep()).flatten() {
            self.set_activity(keep, &InodeActivity { linked: self.position(), ..self.view().activity(keep) });
        }
        for file in self.settle(references) {
            self.queue_fragmented(file);
        }
    }

    /// Removes the S3 headers that describe a file's old bytes. Call it before the file's activity is merged.
    fn drop_outdated_headers(&mut self, file: InodeId, old_size: u64) {
        let Some(mut xattrs) = self.view().get::<Xattrs>(&xattrs_key(file)) else { return };
        let stamp = self.view().activity(file).mtime_ns.map(|mtime_ns| headers_stamp(old_size, mtime_ns));
        if xattrs.remove(HEADERS_XATTR).zip(stamp).is_some_and(|(headers, stamp)| headers.starts_with(stamp.as_bytes()))
        {
            self.write(xattrs_key(file), (!xattrs.is_empty()).then(|| RowValue::encoding(&xattrs)));
        }
    }

    /// Brings folders' totals up to date with a transaction that has just been applied.
    fn total_within_quotas(
        &mut self,
        totals: &mut Totalling,
        transaction: &Transaction,
        files: &BTreeMap<InodeId, FileChange<'_>>,
    ) -> Result<()> {
        let rows = &transaction.writes.rows.rows;
        for (key, _) in rows.range(FolderQuota::keys()) {
            totals.begin(self.view(), folder_of(key));
        }
        for (&file, change) in files.iter().filter(|(file, _)| self.may_have_totals && !transaction.made(**file)) {
            let growth = i128::from(change.patch.size_over(change.old.size)) - i128::from(change.old.size);
            if growth != 0 {
                totals.resize(self.view(), file, growth);
            }
        }
        self.count_arrivals(totals);
        self.count_on(totals, rows.len() + self.thresholds.counted_names_max);
        self.carry_up(totals, self.thresholds.climbed_folders_max);
        totals.check_quotas(self.view())?;
        self.finish_totalling(std::mem::take(totals));
        Ok(())
    }

    fn fetch_loans(&self, transaction: &Transaction, files: &mut BTreeMap<InodeId, FileChange<'_>>) -> Result<()> {
        let mut allowance = EXTENTS_REPLACED_MAX;
        for change in files.values_mut() {
            for extent in self.lent(change.patch.loans(), change.staged.map_or(0, |staged| staged.until)) {
                allowance = allowance.checked_sub(1).ok_or_else(|| Error::no_space(too_large(transaction.id())))?;
                change.borrowed.extend(change.patch.showing(extent));
            }
        }
        Ok(())
    }

    fn plan_file<'t>(
        &self,
        transaction: &Transaction,
        file: InodeId,
        content: &'t FileEdits,
        allowance: usize,
        cut_allowance: usize,
    ) -> Result<FileChange<'t>> {
        let id = transaction.id();
        // What has been abandoned is written again, if it fits.
        let staged = transaction.staging.get(&file).copied();
        let staged = staged.filter(|staged| self.view().row(&staged_key(file, staged.era)).is_some());
        let old = if transaction.made(file) { Shape::default() } else { self.view().shape(file).unwrap_or_default() };
        let patch = content.patch_over(old.size).map_err(|_| {
            Error::conflict(format!("a file grew too large for what transaction {id} appends; nothing was changed"))
        })?;
        let laid_over = |old: Shape, patch: Cow<'t, Patch>| {
            let (holes, replaced, borrowed) = Default::default();
            FileChange { old, patch, holes, is_laid_over: true, replaced, era_from: None, staged, borrowed }
        };
        if self.is_laid_over(&old, &patch) {
            return Ok(laid_over(old, patch));
        }
        // Beneath patches, extents may reach past the size.
        let old_size = if old.has_patches() { FILE_BYTES_MAX } else { old.size };
        let (holes, view) = (patch.hides(old_size), self.view());
        let mut replaced: Vec<StoredExtent> = Vec::new();
        let cuts_more = |cut, extents| view.stored_extents(file, cut..old_size).nth(extents).is_some();
        let most = self.thresholds.cut_extents_max;
        let era_from = patch.cut().filter(|&cut| match old.eras_before(cut) {
            ..CHEAP_ERAS_MAX => cuts_more(cut, cut_allowance),
            eras => eras < ERAS_MAX && most <= allowance && cuts_more(cut, most),
        });
        // Compaction dates a small hole by the row of the extent after it, so a punch rewrites that row too.
        let reach = if patch.punches() { FILLED_HOLE_BYTES_MAX } else { 0 };
        let met = view.extents_around(file, old.clone(), holes.clone(), reach);
        for stored in met.take_while(|stored| era_from.is_none_or(|cut| stored.row.extent.offset < cut)) {
            replaced.push(stored);
            if replaced.len() > allowance && self.format >= Format(8) {
                return Ok(laid_over(old, patch));
            } else if replaced.len() > allowance {
                return Err(Error::no_space(format!(
                    "transaction {id} overwrites or truncates more than {EXTENTS_REPLACED_MAX} extents; \
                     remove the file instead, or change it in several transactions"
                )));
            }
        }
        Ok(FileChange { old, patch, holes, is_laid_over: false, replaced, era_from, staged, borrowed: Vec::new() })
    }

    /// Call this before the rest of `transaction` is applied. Losses count only if `are_witnessed`.
    fn turn_fates(&mut self, transaction: &Transaction, are_witnessed: bool) {
        for (inode, turn) in transaction.writes.turns.iter().filter(|(inode, _)| !transaction.discarded(*inode)) {
            let (loss, folder) = match turn {
                Turn::Revived => {
                    if self.view().tombstone(*inode).is_some() {
                        self.remove(Tombstone::key(*inode));
                    }
                    continue;
                }
                _ if !are_witnessed => continue,
                Turn::Removed(way) => {
                    self.named_snapshots.removals += 1;
                    (Loss { at: (self.position(), self.named_snapshots.removals), way: way.clone() }, None)
                }
                Turn::WentWith { top, way, folder } => {
                    let Some(Tombstone { mut loss, .. }) = self.view().tombstone(*top) else { continue };
                    way.gates.iter().for_each(|gate| loss.way.pass(gate.clone()));
                    (loss, Some(*folder))
                }
            };
            self.meet_fate(*inode, loss, folder, self.keeps_a_name(transaction, *inode));
        }
    }

    /// Whether a file still has a name once `transaction` has been applied, which it has not been yet.
    fn keeps_a_name(&self, transaction: &Transaction, inode: InodeId) -> bool {
        let touch = transaction.writes.touches.get(&inode).filter(|touch| touch.kind != Kind::Dir);
        touch.is_some_and(|touch| add(self.view().activity(inode).links, touch.links) > touch.is_kept.into())
    }

    fn check_last_links(&self, transaction: &Transaction) -> Result<()> {
        let mut doomed = transaction.writes.touches.iter().filter(|(_, touch)| touch.expects_no_links);
        let (mut census, revives) = (Census::default(), LazyCell::new(|| transaction.writes.revives()));
        let lives_on = |(&file, touch): (_, &Touch)| match census.links(transaction, self.view(), file, CENSUS_WORK_MAX)
        {
            Some(links) => links > 0,
            None => {
                // A change to a folder's names replaces its `linked`.
                let keep = self.view().keep().map(|keep| self.view().activity(keep)).unwrap_or_default();
                let linked = self.view().activity(file).linked.max(keep.linked).max(keep.changed);
                let is_linking = transaction.writes.gives_name(file) || *revives;
                linked > transaction.snapshot() || is_linking || !touch.had_no_other_link || touch.links >= 0
            }
        };
        if doomed.any(lives_on) {
            let id = transaction.id();
            return Err(Error::exists(format!("a file that transaction {id} removes has another link")));
        }
        Ok(())
    }

    /// A second row would replace the first, and with it the count of the extents that refer to the block.
    fn check_unheard_of(&self, txn: TxnId, blocks: &[NewBlock]) -> Result<()> {
        match blocks
            .iter()
            .map(|new| BlockId { txn, index: new.index })
            .find(|&block| self.view().block(block).is_some())
        {
            Some(block) => Err(Error::invalid(format!("block {block} has been committed before"))),
            None => Ok(()),
        }
    }

    /// For a block that a clone refers to. The clone's pin has kept it, but data must not rest on that alone.
    fn check_is_kept(&self, transaction: &Transaction, block: BlockId) -> Result<()> {
        let is_kept = block.txn == transaction.id() || self.view().row(&Block::key(block)).is_some();
        if is_kept { Ok(()) } else { Err(transaction.snapshot_lost()) }
    }

    /// Returns how many fragments it made.
    fn apply_file(&mut self, file: InodeId, change: &FileChange<'_>, references: &mut References) -> u32 {
        let FileChange { old, patch, holes, is_laid_over, replaced, era_from, staged, borrowed } = change;
        let Inode { copies, coding, .. } =
            self.view().get(&Inode::key(file)).expect("validation found a path to the file");
        if *is_laid_over {
            let edits = (patch.extents().collect(), patch.holes_over(old.size));
            self.add_patches(file, old.clone(), patch.size_over(old.size), edits, (copies, coding), references);
            return 0;
        }
        let remnants = self.punch(file, old, replaced, holes, references);
        let mut shape = old.clone();
        self.discard_patches(file, &mut shape);
        if let Some(offset) = *era_from {
            self.begin_era(file, &mut shape, offset);
        } else if let Some(Staged { era, .. }) = *staged {
            self.remove(staged_key(file, era));
            shape = Shape::all_in(era);
        }
        shape.size = patch.size_over(old.size);
        let mut fragments = staged.map_or(remnants, |staged| staged.fragments);
        for extent in patch.extents().chain(borrowed.iter().copied()) {
            fragments = fragments.saturating_add(self.weight_of(&extent, coding));
            self.add_extent(file, &shape, ExtentRow { extent, copies, version: self.position(), coding }, references);
        }
        self.note_new_base(file, old, shape);
        fragments
    }

    fn merge_activity(
        &mut self,
        transaction: &Transaction,
        inode: InodeId,
        touch: &Touch,
        fragments: u32,
        appends: bool,
    ) {
        let is_new = transaction.made(inode);
        self.counters.files += u64::from(is_new && touch.kind == Kind::File);
        // A change to a folder's names replaces all that its row holds, even a set atime.
        let replaced = is_new || (touch.kind == Kind::Dir && touch.changed);
        let mut activity = if replaced { InodeActivity::default() } else { self.view().activity(inode) };
        activity.links = add(activity.links, touch.links);
        if activity.links == 0 {
            return self.discard(DirEntry { inode, kind: touch.kind });
        }
        if touch.kind == Kind::File && ((touch.changed && !is_new) || touch.noted) {
            let earlier = |job| activity.job.filter(|(last, _)| *last == job).unwrap_or((job, activity.changed));
            activity.job = transaction.job().map(earlier);
        }
        // Nobody can have read what this batch makes, so it needs no record of when it changed.
        if touch.changed && !is_new {
            activity.rewritten = appends.then(|| activity.rewritten.unwrap_or(activity.changed));
            (activity.changed, activity.mtime_ns) = (self.position(), Some(self.now_ns));
            activity.changed_by = Some(transaction.id());
        }
        // But a file with a note is a record, such as a task's, whose readers must know when it was committed.
        if touch.noted {
            activity.changed = self.position();
        }
        if transaction.writes.gives_name(inode) {
            activity.linked = self.position();
        }
        activity.mtime_ns = touch.mtime_ns.or(activity.mtime_ns);
        activity.atime_ns = touch.atime_ns.or(activity.atime_ns);
        if let Some(ctime_ns) = touch.ctime_ns.or((!is_new).then_some(self.now_ns)) {
            activity.set_ctime(ctime_ns);
        }
        activity.fragments += fragments;
        if activity.fragments >= FRAGMENTS_MAX {
            activity.fragments = 0;
            self.queue_fragmented(inode);
        }
        if touch.recopy && !is_new {
            self.defer(&DeferredWork::Recopy { file: inode, offset: 0 });
        }
        let has_times = activity.mtime_ns.or(activity.atime_ns).or(activity.ctime_ns()).is_some();
        if !is_new {
            self.set_activity(inode, &activity);
        } else if activity.links > 1 || has_times || touch.noted {
            self.write_activity(inode, &activity);
        }
    }
}
