//! The unfinished copies of blocks that are still being written, as the datanodes last reported them.
//!
//! Only its writer can replace such a copy, so nothing here orders any. Whoever would give a datanode up waits until the
//! writer has, or until its transaction has ended.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use pactfs_types::block_manager::{ITEMS_MAX, News};
use pactfs_types::config::COPIES_MIN;
use pactfs_types::{BlockId, NodeName};
use parking_lot::Mutex;

use crate::registry::{Datanode, Registry, SurveyMark};
use crate::topology::{Breadth, Sites};
use crate::transactions::Transactions;
use crate::uncommitted::OpenBlocks;

/// An older survey than so many starts this stage over.
const SURVEYS_MAX: usize = 16;

/// An unfinished copy.
#[derive(Clone, Copy, Default)]
struct Kept {
    /// Zero if its datanode does not know.
    parts: u32,
    /// Whether its writer has lately asked after it. If not, the writer may have replaced it, or may only be paused.
    is_wanted: bool,
}

type Holders = BTreeMap<NodeName, Kept>;

pub struct Streams {
    registry: Arc<Registry>,
    transactions: Arc<Transactions>,
    open_blocks: Arc<OpenBlocks>,
    reported: Mutex<BTreeMap<NodeName, BTreeMap<BlockId, Kept>>>,
    /// For each survey, the blocks that it still waits for, and how many parts each had when that was first known.
    awaited: Mutex<BTreeMap<SurveyMark, BTreeMap<BlockId, Option<u32>>>>,
}

impl Streams {
    pub fn new(registry: &Arc<Registry>, transactions: &Arc<Transactions>, open_blocks: &Arc<OpenBlocks>) -> Arc<Self> {
        Arc::new(Self {
            registry: registry.clone(),
            transactions: transactions.clone(),
            open_blocks: open_blocks.clone(),
            reported: Mutex::default(),
            awaited: Mutex::default(),
        })
    }

    /// Call it after the same report's finished copies have been noted, so that no copy is ever in neither place.
    pub fn note(&self, name: NodeName, news: &News) {
        let kept = news.unfinished.iter().map(|&(id, parts)| (id, Kept { parts, is_wanted: true }));
        let mut kept = BTreeMap::from_iter(kept);
        // Release 0.4.0 does not say how many parts these have.
        news.left_behind.iter().take(ITEMS_MAX).for_each(|&id| kept.entry(id).or_default().is_wanted = false);
        self.reported.lock().insert(name, kept);
    }

    /// Passes once all that had been streamed at this survey's first call is on two machines. Later parts are not waited for.
    pub fn survey(&self, began: SurveyMark) -> Result<(), String> {
        let mut holders = self.holders()?;
        let so_far = self.awaited.lock().remove(&began);
        let mut awaited = so_far.unwrap_or_else(|| holders.keys().map(|&id| (id, None)).collect());
        awaited.retain(|&id, parts| holders.remove(&id).is_some_and(|holders| self.is_at_risk(id, &holders, parts)));
        let Some(txn) = awaited.keys().next().map(|id| id.txn) else { return Ok(()) };
        let mut surveys = self.awaited.lock();
        if surveys.len() >= SURVEYS_MAX {
            surveys.pop_first();
        }
        surveys.insert(began, awaited);
        Err(format!("open transaction {txn} is writing a block that is not on two machines yet"))
    }

    /// Passes if no stream needs `name`, which is being drained, is written off or is to be in maintenance.
    pub fn check_spared(&self, name: NodeName) -> Result<(), String> {
        if self.reported.lock().get(&name).is_none_or(BTreeMap::is_empty) {
            return Ok(());
        }
        let needs_it = |(id, holders): &(BlockId, Holders)| {
            holders.get(&name).is_some_and(|kept| kept.is_wanted || self.is_at_risk(*id, holders, &mut None))
        };
        self.holders()?.into_iter().find(needs_it).map_or(Ok(()), |(BlockId { txn, .. }, _)| {
            Err(format!("{name} has part of a block that is still being written; only its writer, transaction {txn}, can move that"))
        })
    }

    fn holders(&self) -> Result<BTreeMap<BlockId, Holders>, String> {
        let (registry, reported) = (self.registry.read(), self.reported.lock());
        let mut holders = BTreeMap::<_, Holders>::new();
        for (datanode @ &Datanode { name, .. }, copies) in
            registry.all().filter_map(|it| Some((it, reported.get(&it.name)?)))
        {
            if copies.len() >= ITEMS_MAX && datanode.is_live() {
                return Err(format!("{name} is being sent too many blocks to tell of"));
            }
            for (&id, &Kept { parts, is_wanted }) in copies {
                holders
                    .entry(id)
                    .or_default()
                    .insert(name, Kept { parts, is_wanted: is_wanted && datanode.is_trusted() });
            }
        }
        Ok(holders)
    }

    /// Whether its transaction is open, and its first `parts` are not on two machines that stay. `parts` is filled in once it is
    /// known how many have been sent. Until then only whole copies are enough.
    fn is_at_risk(&self, id: BlockId, holders: &Holders, parts: &mut Option<u32>) -> bool {
        // One that has restarted may have more than all the others, and knows only once the writer has asked. A writer that asks
        // after others and not after that one has given it up.
        let writer_is_awake = holders.values().any(|kept| kept.is_wanted && kept.parts > 0);
        let is_known = holders.values().all(|kept| kept.parts > 0 || (writer_is_awake && !kept.is_wanted));
        *parts = parts.or(holders.values().map(|kept| kept.parts).max().filter(|_| is_known));

        let registry = self.registry.read();
        let with_all = holders.iter().filter(|(_, kept)| parts.is_some_and(|parts| kept.parts >= parts));
        let names =
            BTreeSet::from_iter(with_all.map(|(&name, _)| name).chain(self.open_blocks.present_holders(&registry, id)));
        let stays = |it: &&Datanode| it.is_accounted_for() && it.stays() && !it.is_in_maintenance();
        let sites: Sites =
            names.into_iter().filter_map(|name| registry.get(name)).filter(stays).map(|it| it.site).collect();
        let hosts_min = registry.staying_breadth().hosts.min(COPIES_MIN.into());
        drop(registry);
        (sites.len() < COPIES_MIN.into() || Breadth::of(&sites).hosts < hosts_min)
            && !self.transactions.has_ended(id.txn)
    }
}
