//! Comparing each datanode's disk with the rows, a slice at a time.
//!
//! The block manager sends what the rows list and the datanode answers with the differences, not the other way round. A list
//! from the datanode would be older than the rows that it met, and a copy committed in between would look lost. A list
//! from the rows names only copies that were stored before it was read, so one that is absent really is lost; and an
//! unlisted one is not condemned, only put forward for a verdict.
//!
//! A pass runs flat out after a datanode starts or comes back, and for fsck. Otherwise it creeps.
//!
//! A datanode reads the unlisted copies that it is told to keep before it ends a slice, but a restart forgets which they
//! were. So if it may have brought some back, and its first pass may have been cut short, the next reads every copy.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use pactfs_host::Instant;
use pactfs_types::block_manager::{Check, Checked, ITEMS_MAX};
use pactfs_types::coordinator::Refusal;
use pactfs_types::{BlockId, CopyId, NodeName};
use parking_lot::Mutex;
use tokio::sync::Semaphore;

use crate::bad_copies::BadCopies;
use crate::context::Context;
use crate::registry::Registry;

/// After a power cut every datanode wants slices flat out, from rows that are not in memory. They must leave the disk
/// and the threads to commits.
const SLICE_READERS: usize = 2;

#[derive(Default)]
struct Inventory {
    /// How far the pass has got.
    after: Option<BlockId>,
    /// The slice that the datanode is checking.
    slice: Option<CheckedRange>,
    /// When a creeping pass orders its next slice.
    due: Instant,
    /// Whether this pass reads every copy, as fsck asks.
    reading: bool,
    /// Copies that an fsck of some files wants read, ahead of any slice. Each stays until it has been.
    chosen: BTreeSet<CopyId>,
    /// What reading has found.
    totals: ReadTotals,
}

struct CheckedRange {
    id: u64,
    through: Option<BlockId>,
    copies: u64,
    /// If there are any, it is a check of just these, and no part of the pass.
    chosen: Vec<CopyId>,
    /// Known to be corrupt, and being read again. One that failed for a passing reason gets its good name back.
    on_trial: Vec<CopyId>,
}

#[derive(Clone, Copy, Default)]
pub struct ReadTotals {
    pub copies_read: u64,
    pub corrupt_copies: u64,
    pub unlisted_bytes: u64,
}

impl Inventory {
    fn start_over(&mut self) {
        (self.after, self.slice) = (None, None);
    }

    /// Returns the slice that this answers.
    fn advance(&mut self, checked: Checked) -> Option<CheckedRange> {
        let slice = self.slice.take_if(|slice| slice.id == checked.id)?;
        if self.reading || !slice.chosen.is_empty() {
            self.totals.copies_read += slice.copies;
            self.totals.corrupt_copies = self.totals.corrupt_copies.saturating_add(checked.corrupt_copies);
            self.totals.unlisted_bytes = self.totals.unlisted_bytes.saturating_add(checked.unlisted_bytes);
        }
        slice.chosen.iter().for_each(|copy| _ = self.chosen.remove(copy));
        if slice.chosen.is_empty() {
            self.after = slice.through;
            self.reading &= slice.through.is_some();
        }
        Some(slice)
    }
}

pub struct Inventories {
    context: Arc<Context>,
    registry: Arc<Registry>,
    bad_copies: Arc<BadCopies>,
    by_datanode: Mutex<BTreeMap<NodeName, Inventory>>,
    slice_readers: Semaphore,
}

impl Inventories {
    pub fn new(context: &Arc<Context>, registry: &Arc<Registry>, bad_copies: &Arc<BadCopies>) -> Arc<Self> {
        Arc::new(Self {
            context: context.clone(),
            registry: registry.clone(),
            bad_copies: bad_copies.clone(),
            by_datanode: Mutex::default(),
            slice_readers: Semaphore::new(SLICE_READERS),
        })
    }

    pub fn abandon_slice(&self, name: NodeName) {
        self.by_datanode.lock().entry(name).and_modify(|inventory| inventory.slice = None);
    }

    pub fn start_over(&self, name: NodeName) {
        self.by_datanode.lock().entry(name).and_modify(Inventory::start_over);
    }

    /// Begins a pass that reads every copy.
    pub fn start_reading(&self, name: NodeName) {
        let mut inventories = self.by_datanode.lock();
        let inventory = inventories.entry(name).or_default();
        inventory.start_over();
        (inventory.reading, inventory.totals) = (true, ReadTotals::default());
        self.context.wakeups.wake(name);
    }

    /// Has a copy read that the rows list.
    pub fn choose(&self, name: NodeName, copy: CopyId) {
        self.by_datanode.lock().entry(name).or_default().chosen.insert(copy);
        self.context.wakeups.wake(name);
    }

    /// Orders no more reading, and forgets what has been found.
    pub fn stop_reading(&self) {
        for inventory in self.by_datanode.lock().values_mut() {
            inventory.slice.take_if(|slice| inventory.reading || !slice.chosen.is_empty());
            (inventory.reading, inventory.chosen, inventory.totals) = Default::default();
        }
    }

    /// What reading has found, and whether it goes on.
    pub fn reading(&self, name: NodeName) -> (ReadTotals, bool) {
        self.by_datanode
            .lock()
            .get(&name)
            .map(|inventory| (inventory.totals, inventory.reading || !inventory.chosen.is_empty()))
            .unwrap_or_default()
    }

    pub fn note_corrupt(&self, name: NodeName, corrupt: &[CopyId]) {
        if let Some(slice) = self.by_datanode.lock().get_mut(&name).and_then(|inventory| inventory.slice.as_mut()) {
            slice.on_trial.retain(|copy| !corrupt.contains(copy));
        }
    }

    /// A datanode whose slice cannot be read soon is answered without one, and has another chance at its next report.
    pub async fn next_check(self: &Arc<Self>, name: NodeName, joined_settled: bool) -> Option<Check> {
        if let Some(check) = self.check_of_chosen(name) {
            return Some(check);
        }
        let after = self.due_slice(name)?;
        let _reading = self.context.host.timeout(self.context.config.tick, self.slice_readers.acquire()).await.ok()?;
        let (this, page) = (self.clone(), self.context.config.page.min(ITEMS_MAX));
        let listed: Vec<_> =
            self.context.host.blocking(move || this.context.view().copies_on(name, after).take(page).collect()).await;
        let through = listed.get(page - 1).map(|copy| copy.block);
        let is_rotten = |&copy: &CopyId| self.bad_copies.is_rotten((copy, name));
        let mut on_trial = Vec::from_iter(listed.iter().copied().filter(is_rotten));
        let may_have_unread =
            !joined_settled && self.registry.read().is(name, |it| it.row.has_unlisted && !it.row.inventoried);

        let mut inventories = self.by_datanode.lock();
        // Meanwhile fsck may have started the pass over.
        let inventory = inventories.get_mut(&name).filter(|inventory| inventory.after == after)?;
        // The answer to an earlier coordinator's check may still be on its way, and must not pass for this one's.
        let id = self.context.host.random();
        on_trial.retain(|_| inventory.reading);
        inventory.slice = Some(CheckedRange { id, through, copies: listed.len() as u64, chosen: Vec::new(), on_trial });
        inventory.due = self.context.host.now() + self.context.config.inventory_gap;
        Some(Check { id, after, through, listed, read: inventory.reading || may_have_unread })
    }

    /// Its range is empty, so that no other copy counts as unlisted.
    fn check_of_chosen(&self, name: NodeName) -> Option<Check> {
        let mut inventories = self.by_datanode.lock();
        let inventory = inventories.get_mut(&name).filter(|inventory| inventory.slice.is_none())?;
        let listed = Vec::from_iter(inventory.chosen.iter().copied().take(self.context.config.page.min(ITEMS_MAX)));
        let (through, id) = (Some(listed.first()?.block), self.context.host.random());
        let on_trial = listed.iter().copied().filter(|&copy| self.bad_copies.is_rotten((copy, name))).collect();
        inventory.slice =
            Some(CheckedRange { id, through, copies: listed.len() as u64, chosen: listed.clone(), on_trial });
        Some(Check { id, after: through, through, listed, read: true })
    }

    /// Where the datanode's next slice starts, if it is time for one.
    fn due_slice(&self, name: NodeName) -> Option<Option<BlockId>> {
        let (now, gap) = (self.context.host.now(), self.context.config.inventory_gap);
        let inventoried = self.registry.read().is(name, |datanode| datanode.row.inventoried);
        let mut inventories = self.by_datanode.lock();
        // Staggered, so that a new coordinator does not start on all datanodes at once.
        let stagger = || gap.mul_f64(f64::from(self.context.host.random() as u16) / f64::from(u16::MAX));
        let inventory = inventories.entry(name).or_insert_with(|| Inventory { due: now + stagger(), ..<_>::default() });
        let is_due = !inventoried || inventory.reading || now >= inventory.due;
        (is_due && inventory.slice.is_none()).then_some(inventory.after)
    }

    /// Called once what the check found missing is out of the rows.
    pub async fn note_checked(self: &Arc<Self>, name: NodeName, checked: Checked) -> Result<(), Refusal> {
        let slice = self.by_datanode.lock().get_mut(&name).and_then(|inventory| inventory.advance(checked));
        let Some(CheckedRange { through, on_trial, .. }) = slice else { return Ok(()) };
        on_trial.into_iter().for_each(|copy| _ = self.bad_copies.clear_rot((copy, name)));
        if through.is_some() || self.registry.read().is(name, |datanode| datanode.row.inventoried) {
            return Ok(());
        }
        self.context
            .sequence(self, move |this, draft| {
                this.registry.write().edit_row(draft, name, |row| row.inventoried = true)
            })
            .await
    }
}
