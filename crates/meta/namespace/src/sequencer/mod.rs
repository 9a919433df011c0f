//! The sequencer: the single writer of all rows. It gathers changes into batches, and remembers each batch until the
//! store has applied it, so that later changes read their predecessors' results without waiting for replication.
//!
//! A change may rest on an earlier batch that is still in flight. That is safe because batches are decided in order:
//! if the earlier one is lost, so is this one. A sequencer serves one reign, and must not be used once the store has
//! applied a batch of another.

pub(crate) mod authors;
mod backfill;
pub(crate) mod balances;
pub(crate) mod blocks;
pub(crate) mod coding;
pub(crate) mod compaction;
pub(crate) mod deferred_work;
mod extent_edits;
pub(crate) mod folding;
pub(crate) mod garbage;
mod homes;
mod long_cuts;
pub(crate) mod patching;
pub(crate) mod prepared;
pub(crate) mod removers;
mod tombstone_gc;
pub(crate) mod totals;
mod usage;

use std::collections::BTreeSet;
use std::ops::Range;

use pactfs_store::{Row, Store};
use pactfs_types::batch::RowValue;
use pactfs_types::batch::{Batch, Mutation};
use pactfs_types::coding::Coding;
use pactfs_types::op::{Kind, PAGE_MAX};
use pactfs_types::{FilesystemId, Format, InodeId, Position};
use serde::Serialize;

use crate::limits::{COMMIT_BYTES_MAX, MUTATION_OVERHEAD_BYTES};
use crate::rows::changes::FirstChange;
use crate::rows::key::{Key, Table};
use crate::rows::latest::{DecidedRows, Latest};
use crate::rows::patch_index::PatchIndex;
use crate::rows::quotas::Tally;
use crate::rows::recent_writes::RecentWrites;
use crate::rows::row_cache::RowCache;
use crate::rows::tombstones::NamedSnapshots;
use crate::rows::view::{Overlay, ReadView, Shortcuts, Undo};
use crate::rows::{ChangeTime, Counters, Inode, InodeActivity, format_for};
use crate::sequencer::authors::Authors;
use crate::sequencer::balances::{Balances, Charges};

/// Owns the root folder, and is the name of a cluster's first administrator.
pub(crate) const ROOT_OWNER: &str = "admin";
/// The most rows that a usual commit writes.
const USUAL_WRITES_MAX: usize = 160;
/// Validation mostly looks at the latest patches, so the sequencer needs only a small index of its own.
const OWN_INDEX_BYTES_MAX: usize = 64 << 20;

/// Where a commit stops dealing with extents and names itself.
#[derive(Clone, Copy, Debug)]
pub struct Thresholds {
    /// The most extents that one commit's truncations go through. They leave any more to a chore.
    pub cut_extents_max: usize,
    /// A transaction that writes more than this has its large copies staged.
    pub unstaged_bytes_max: usize,
    /// Bounds one round of staging, for which other commits wait. A copy with more extents is large, and borrows them.
    pub round_extents_max: usize,
    /// The most names that a commit adds to folders' totals, besides its own. It leaves any more to deferred work,
    /// each step of which climbs through at most as many folders.
    pub counted_names_max: usize,
    /// The most folders whose totals a commit changes, besides those that hold its names and files.
    pub climbed_folders_max: usize,
    /// A commit that overwrites this many separate ranges of a file stores them as a [patch](crate::rows::patches).
    pub patched_ranges_min: usize,
    /// Once a file has this many writes in patches, its commits wait for folding.
    pub unfolded_writes_max: u64,
}

impl Thresholds {
    pub const USUAL: Self = Self {
        cut_extents_max: 8192,
        unstaged_bytes_max: COMMIT_BYTES_MAX,
        round_extents_max: PAGE_MAX as usize,
        counted_names_max: 16_384,
        climbed_folders_max: 100_000,
        patched_ranges_min: 4,
        unfolded_writes_max: 1 << 21,
    };

    /// Lets tests take the paths of huge files with small ones.
    pub const LEAST: Self =
        Self { cut_extents_max: 0, unstaged_bytes_max: 0, round_extents_max: 1, counted_names_max: 0, ..Self::USUAL };
}

pub struct Sequencer {
    draft: Draft,
    sealed_counters: Counters,
}

impl Sequencer {
    /// Continues from the last batch that the store has applied.
    pub fn new(store: Store) -> Self {
        let applied = store.applied();
        let counters = ReadView::newest(&store).counters();
        let named_snapshots = NamedSnapshots::of(ReadView::newest(&store));
        let format = ReadView::newest(&store).format_in_force().unwrap_or(Format::FIRST);
        let tally = ReadView::newest(&store).tally();
        let may_have_totals = ReadView::newest(&store).rows(Key::new(Table::Tree).all()).next().is_some();
        let draft = Draft {
            store,
            format,
            tally,
            may_have_totals,
            awaited_trees: Vec::new(),
            layers: vec![Overlay::new(applied.next())],
            forgotten: Vec::new(),
            last_forgot: applied,
            bytes: 0,
            undo: None,
            spare_undo: Undo::new(),
            shortcuts: Shortcuts {
                recent: RecentWrites::new(applied),
                rows: RowCache::default(),
                patches: PatchIndex::within(OWN_INDEX_BYTES_MAX),
            },
            authors: Authors::default(),
            named_snapshots,
            counters,
            balances: Balances::default(),
            now_ns: 0,
            thresholds: Thresholds::USUAL,
            coded_bytes_min: 0,
            changed_named_pins: BTreeSet::new(),
            is_spread: Box::new(|_, _| false),
        };
        Self { draft, sealed_counters: counters }
    }

    /// The open batch. `now_ns` only stamps what changes; nothing is decided by it.
    pub fn draft(&mut self, now_ns: i64) -> &mut Draft {
        self.draft.now_ns = now_ns;
        &mut self.draft
    }

    pub fn decided_rows(&self) -> DecidedRows {
        let Draft { store, shortcuts, coded_bytes_min, .. } = &self.draft;
        DecidedRows { store: store.clone(), recent: shortcuts.recent.clone(), coded_bytes_min: *coded_bytes_min }
    }

    /// See [`Draft::bytes`].
    pub fn open_bytes(&self) -> usize {
        self.draft.bytes
    }

    /// Closes the open batch, unless it is empty, and opens the next.
    pub fn seal(&mut self) -> Option<(Position, Batch)> {
        let draft = &mut self.draft;
        draft.write_usage();
        let counters = draft.counters;
        if counters != self.sealed_counters {
            let format = format_for(counters.coded_blocks + counters.blocks_awaiting_coding > 0);
            format.apply(|| draft.set(Key::new(Table::Counters), &counters));
            self.sealed_counters = counters;
        }
        if draft.is_empty() {
            return None;
        }
        let open = draft.layers.len() - 1;
        let forgets = draft.forgotten.drain(..).map(|(key, from)| Mutation::Forget { key: key.into(), from });
        let writes = draft.layers[open].rows.iter().map(|(key, value)| {
            let (versioned, key, value) = (key.is_versioned(), key.clone().into(), value.clone());
            if versioned { Mutation::Put { key, value } } else { Mutation::Set { key, value } }
        });
        let batch = Batch { mutations: forgets.chain(writes).collect() };
        let position = draft.position();
        draft.layers.push(Overlay::new(position.next()));
        draft.bytes = 0;
        Some((position, batch))
    }

    /// The inodes whose readers should hear of the batches up to `position`, of those that have not been [`Self::decided`].
    pub fn changed_inodes(&self, position: Position) -> impl Iterator<Item = InodeId> {
        self.draft.layers.iter().take_while(move |layer| layer.position <= position).flat_map(Overlay::changed_inodes)
    }

    /// The store has applied every batch up to `position`.
    pub fn decided(&mut self, position: Position) {
        assert!(position < self.draft.position(), "batch {position} was decided before it was sealed");
        let decided = self.draft.layers.partition_point(|layer| layer.position <= position);
        self.draft.layers.drain(..decided);
    }
}

type SpreadTest = Box<dyn Fn(pactfs_types::BlockId, &[(pactfs_types::NodeName, u32)]) -> bool + Send>;

/// The open batch, over the newest rows. Writing a row again replaces what this batch wrote before.
pub struct Draft {
    pub(crate) store: Store,
    /// The batches in flight, and last the open one.
    layers: Vec<Overlay>,
    /// The versions that the open batch drops.
    forgotten: Vec<(Key, Position)>,
    /// No later batch drops any.
    pub(crate) last_forgot: Position,
    bytes: usize,
    /// While a change may yet be taken back: what each of its writes replaced in the open batch.
    undo: Option<Undo>,
    /// Empty, and kept for its room.
    spare_undo: Undo,
    pub(crate) shortcuts: Shortcuts,
    pub(crate) authors: Authors,
    pub(crate) named_snapshots: NamedSnapshots,
    pub(crate) counters: Counters,
    /// The one in force.
    pub(crate) format: Format,
    pub(crate) tally: Tally,
    /// Until a folder has totals, no change looks for any.
    pub(crate) may_have_totals: bool,
    pub(crate) awaited_trees: Vec<InodeId>,
    balances: Balances,
    pub(crate) now_ns: i64,
    pub thresholds: Thresholds,
    /// Smaller blocks stay in copies, whatever their files' policy.
    pub coded_bytes_min: u32,
    pub(crate) changed_named_pins: BTreeSet<String>,
    /// It is shown the copies of a block that is not coded, whenever they change.
    /// Any "no" removes the row of [`Table::AllSpread`], in the same batch.
    pub is_spread: SpreadTest,
}

impl Draft {
    /// The newest rows, batches in flight and this one included.
    pub fn view(&self) -> ReadView<'_> {
        ReadView::newest(&self.store).under(&self.layers).guided_by(&self.shortcuts)
    }

    /// The position that this batch will have.
    pub fn position(&self) -> Position {
        self.layers.last().expect("a batch is always open").position
    }

    pub fn is_empty(&self) -> bool {
        self.bytes == 0
    }

    /// About the size of this batch so far, and never less.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn counters(&self) -> Counters {
        self.counters
    }

    /// The names of the pins that commits have made or deleted since the last call.
    pub fn take_changed_named_pins(&mut self) -> BTreeSet<String> {
        std::mem::take(&mut self.changed_named_pins)
    }

    pub fn set<T: Serialize + ?Sized>(&mut self, key: Key, value: &T) {
        self.write(key, Some(RowValue::encoding(value)));
    }

    /// As [`Self::set`], for a row with fields that the first format lacks.
    pub fn set_in_force<T: Serialize + ?Sized>(&mut self, key: Key, value: &T) {
        self.format.apply(|| self.set(key, value));
    }

    /// For an inode that an earlier commit made. Its first such row supersedes none, and so [leaves a mark](crate::rows::changes).
    pub(crate) fn set_activity(&mut self, inode: InodeId, activity: &InodeActivity) {
        if self.format >= Format(4) && self.view().row(&InodeActivity::key(inode)).is_none() {
            self.set(FirstChange { position: self.position(), inode }.key(), &());
        }
        self.write_activity(inode, activity);
    }

    pub(crate) fn write_activity(&mut self, inode: InodeId, activity: &InodeActivity) {
        // These are the hottest rows, and most have nothing to say that the shorter row of format 1 does not.
        let is_plain =
            activity.atime_ns.is_none() && activity.rewritten.is_none() && activity.ctime == ChangeTime::default();
        (if is_plain { Format::FIRST } else { self.format }).apply(|| self.set(InodeActivity::key(inode), activity));
    }

    pub fn remove(&mut self, key: Key) {
        self.write(key, None);
    }

    /// Puts `format` in force, unless a later one is.
    pub fn raise_format(&mut self, format: Format) {
        if format <= self.format {
            return;
        }
        self.set(Key::new(Table::Format), &format);
        if std::mem::replace(&mut self.format, format) == Format::FIRST {
            self.begin_tally();
            self.shut_out_first_release();
        }
    }

    /// Release 0.1.0 reads no format, and would commit without counting usage. A folder's label refuses it, but is written
    /// a moment after this commit. So we also empty a row that it must decode before it can serve.
    fn shut_out_first_release(&mut self) {
        if let Some(id) = self.view().filesystem() {
            self.set(crate::rows::moved_filesystem_key(), &id);
            self.set(Key::new(Table::Filesystem), &());
        }
    }

    /// Removes the first `limit` rows of a range, and returns how many there were.
    pub fn remove_some(&mut self, range: Range<Key>, limit: usize) -> usize {
        let keys: Vec<Key> = self.view().rows(range).take(limit).map(|(key, _)| key).collect();
        keys.iter().for_each(|key| self.remove(key.clone()));
        keys.len()
    }

    /// As [`Self::format_with_mode`], with a top folder that is open to all, as `/tmp` is.
    pub fn format(&mut self, id: FilesystemId, copies: u8) -> FilesystemId {
        self.format_with_mode(id, copies, 0o1777)
    }

    /// Makes an empty filesystem whose top folder has this mode, unless there is one. Returns the id of the one that there is now.
    pub fn format_with_mode(&mut self, id: FilesystemId, copies: u8, mode: u16) -> FilesystemId {
        if let Some(existing) = self.view().filesystem() {
            return existing;
        }
        let (owner, group) = (ROOT_OWNER.to_owned(), ROOT_OWNER.to_owned());
        let root = Inode {
            kind: Kind::Dir,
            mode,
            owner,
            group,
            copies,
            target: None,
            created_ns: self.now_ns,
            parent: None,
            born_in: None,
            coding: Coding::None,
            acls: Default::default(),
        };
        self.set(Inode::key(InodeId::ROOT), &root);
        if self.tally.counts(InodeId::ROOT) {
            let mut charges = Charges::default();
            charges.add(root, 1, 0);
            self.charge(&charges);
        }
        self.set(Key::new(Table::Filesystem), &id);
        id
    }

    /// For a filesystem that has just been made. An earlier format has no site path.
    pub fn found_site(&mut self, site: &pactfs_types::site::Site) {
        if self.format >= Format(4) {
            self.set(crate::rows::site_key(), &pactfs_types::site::SiteSetting { site: site.clone(), changes: 0 });
        }
    }

    pub(crate) fn write(&mut self, key: Key, value: Option<RowValue>) {
        let position = self.position();
        self.shortcuts.recent.note(&key, position);
        self.shortcuts.rows.note_write(&key, || value.clone().map(|value| Row { written: position, value }));
        let size = |value: &Option<RowValue>| value.as_ref().map_or(0, |value| value.len());
        let key_bytes = key.len() + MUTATION_OVERHEAD_BYTES;
        self.bytes += key_bytes + size(&value);
        let open = self.layers.last_mut().expect("a batch is always open");
        let replaced = open.rows.insert(key.clone(), value);
        self.bytes -= replaced.as_ref().map_or(0, |replaced| key_bytes + size(replaced));
        if let Some(undo) = &mut self.undo {
            undo.push((key, replaced));
        }
    }

    /// Makes a change, but takes it back if it fails.
    pub(crate) fn try_change<E>(&mut self, change: impl FnOnce(&mut Self) -> Result<(), E>) -> Result<(), E> {
        let (bytes, counters) = (self.bytes, self.counters);
        self.undo = Some(std::mem::take(&mut self.spare_undo));
        let outcome = change(self);
        let mut undo = self.undo.take().expect("such changes do not nest");
        if outcome.is_err() {
            undo.iter().for_each(|(key, _)| self.shortcuts.rows.forget(key));
            self.layers.last_mut().expect("a batch is always open").restore(undo);
            (self.bytes, self.counters) = (bytes, counters);
        } else {
            undo.clear();
            undo.shrink_to(USUAL_WRITES_MAX);
            self.spare_undo = undo;
        }
        outcome
    }

    /// The rows that the running [`Self::try_change`] has written so far.
    pub(crate) fn written_by_change(&self) -> impl Iterator<Item = &Key> {
        self.undo.iter().flatten().map(|(key, _)| key)
    }

    pub(crate) fn drop_version(&mut self, key: Key, from: Position) {
        self.bytes += key.len() + 2 * MUTATION_OVERHEAD_BYTES;
        self.forgotten.push((key, from));
    }
}

impl Latest for Draft {
    fn view(&self) -> ReadView<'_> {
        Draft::view(self)
    }

    fn may_have_changed(&self, key: &Key, since: Position) -> bool {
        self.shortcuts.recent.latest_possible(key) > since
    }
}
