//! Anti-entropy between the datanodes' disks and the rows: each disk is compared with what the rows list, a slice at a
//! time.
//!
//! The block manager sends what the rows list and the datanode answers with the differences, not the other way round. A
//! list from the datanode would be older than the rows that it met, and a copy committed in between would look lost. A
//! list from the rows names only copies that were stored before it was read, so one that is absent really is lost. An
//! unlisted copy is not deleted for that, only put forward for a verdict.
//!
//! A pass runs at full speed after a datanode starts or comes back, and for fsck. Otherwise it takes a slice now and
//! then.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use pactfs_host::Instant;
use pactfs_types::block_manager::{Check, Checked, ITEMS_MAX};
use pactfs_types::coordinator::Refusal;
use pactfs_types::{BlockId, NodeName};
use parking_lot::Mutex;
use tokio::sync::Semaphore;

use crate::context::ReignContext;
use crate::registry::{DatanodeState, Registry};

/// After a power cut every datanode wants slices at full speed, from rows that are not in memory. They must leave the
/// disk and the threads to commits.
const SLICE_READERS: usize = 2;

#[derive(Default)]
struct Inventory {
    /// How far the pass has got.
    after: Option<BlockId>,
    /// The slice that the datanode is checking.
    slice: Option<CheckedRange>,
    /// When a background pass orders its next slice.
    due: Instant,
    /// Whether this pass reads every copy, as fsck asks.
    reading: bool,
    /// What reading has found.
    totals: ReadTotals,
}

struct CheckedRange {
    id: u64,
    through: Option<BlockId>,
    copies: u64,
}

#[derive(Clone, Copy, Default)]
pub struct ReadTotals {
    pub copies_read: u64,
    pub corrupt_copies: u64,
    pub unlisted_bytes: u64,
}

impl Inventory {
    fn abandon_slice(&mut self) {
        self.slice = None;
    }

    fn start_over(&mut self) {
        (self.after, self.slice) = (None, None);
    }

    fn start_reading(&mut self) {
        self.start_over();
        (self.reading, self.totals) = (true, ReadTotals::default());
    }

    /// Returns whether that ended a pass.
    fn advance(&mut self, checked: Checked) -> bool {
        let Some(slice) = self.slice.take_if(|slice| slice.id == checked.id) else { return false };
        if self.reading {
            self.totals.copies_read += slice.copies;
            self.totals.corrupt_copies += checked.corrupt_copies.min(slice.copies);
            self.totals.unlisted_bytes = self.totals.unlisted_bytes.saturating_add(checked.unlisted_bytes);
        }
        self.after = slice.through;
        self.reading &= slice.through.is_some();
        slice.through.is_none()
    }
}

pub struct Inventories {
    context: Arc<ReignContext>,
    registry: Arc<Registry>,
    by_datanode: Mutex<BTreeMap<NodeName, Inventory>>,
    slice_readers: Semaphore,
}

impl Inventories {
    pub fn new(context: &Arc<ReignContext>, registry: &Arc<Registry>) -> Arc<Self> {
        Arc::new(Self {
            context: context.clone(),
            registry: registry.clone(),
            by_datanode: Mutex::default(),
            slice_readers: Semaphore::new(SLICE_READERS),
        })
    }

    /// A datanode whose slice cannot be read soon is answered without one, and has another chance at its next report.
    pub async fn next_check(self: &Arc<Self>, name: NodeName) -> Option<Check> {
        let after = self.due_slice(name)?;
        let _reading = self.context.host.timeout(self.context.config.tick, self.slice_readers.acquire()).await.ok()?;
        let (this, page) = (self.clone(), self.context.config.page.min(ITEMS_MAX));
        let listed: Vec<_> =
            self.context.host.blocking(move || this.context.view().copies_on(name, after).take(page).collect()).await;
        let through = listed.get(page - 1).map(|copy| copy.block);

        let mut inventories = self.by_datanode.lock();
        // Meanwhile fsck may have started the pass over.
        let inventory = inventories.get_mut(&name).filter(|inventory| inventory.after == after)?;
        // The answer to an earlier coordinator's check may still be on its way, and must not pass for this one's.
        let id = self.context.host.random();
        inventory.slice = Some(CheckedRange { id, through, copies: listed.len() as u64 });
        inventory.due = self.context.host.now() + self.context.config.inventory_gap;
        Some(Check { id, after, through, listed, read: inventory.reading })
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
    pub async fn note_checked(&self, name: NodeName, checked: Checked) -> Result<(), Refusal> {
        let pass_ended = self.by_datanode.lock().get_mut(&name).is_some_and(|inventory| inventory.advance(checked));
        if !pass_ended || self.registry.read().is(name, |datanode| datanode.row.inventoried) {
            return Ok(());
        }
        self.registry.set_inventoried(name).await
    }

    pub fn abandon_slice(&self, name: NodeName) {
        self.by_datanode.lock().entry(name).and_modify(Inventory::abandon_slice);
    }

    pub fn start_over(&self, name: NodeName) {
        self.by_datanode.lock().entry(name).and_modify(Inventory::start_over);
    }

    /// Has each of `live` read all its copies, unless it is among those that have `started` to. Returns what all those
    /// have found so far, and whether each of `live` has finished.
    pub fn read_all(&self, live: &[&DatanodeState], started: &mut BTreeSet<NodeName>) -> (ReadTotals, bool) {
        let mut inventories = self.by_datanode.lock();
        for datanode in live.iter().filter(|datanode| started.insert(datanode.name)) {
            inventories.entry(datanode.name).or_default().start_reading();
        }
        let total = |of: fn(ReadTotals) -> u64| {
            started.iter().fold(0, |sum: u64, name| sum.saturating_add(of(inventories[name].totals)))
        };
        let found = ReadTotals {
            copies_read: total(|it| it.copies_read),
            corrupt_copies: total(|it| it.corrupt_copies),
            unlisted_bytes: total(|it| it.unlisted_bytes),
        };
        (found, live.iter().all(|datanode| !inventories[&datanode.name].reading))
    }
}
