//! The unfinished copies of blocks that are still being written, as the datanodes last reported them.
//!
//! Only its writer can replace such a copy, so nothing here orders any. A survey waits until the writer has.

use std::collections::BTreeMap;
use std::sync::Arc;

use pactfs_types::block_manager::ITEMS_MAX;
use pactfs_types::config::COPIES_MIN;
use pactfs_types::{BlockId, NodeName};
use parking_lot::Mutex;

use crate::registry::{Datanode, DatanodeTable, Registry, SurveyMark};
use crate::topology::{Breadth, Sites};
use crate::transactions::Transactions;
use crate::uncommitted::OpenBlocks;

/// An older survey than so many starts this stage over.
const SURVEYS_MAX: usize = 16;

/// Datanodes, and how many of a block's parts each has kept.
type Holders = BTreeMap<NodeName, u32>;

pub struct Streams {
    registry: Arc<Registry>,
    transactions: Arc<Transactions>,
    open_blocks: Arc<OpenBlocks>,
    reported: Mutex<BTreeMap<NodeName, Vec<(BlockId, u32)>>>,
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
    pub fn note(&self, name: NodeName, unfinished: &[(BlockId, u32)]) {
        self.reported.lock().insert(name, unfinished.to_vec());
    }

    /// Passes once all that had been streamed at this survey's first call is on two machines. Later parts are not waited for.
    pub fn survey(&self, began: SurveyMark) -> Result<(), String> {
        let mut holders = self.holders()?;
        let so_far = self.awaited.lock().remove(&began);
        let mut awaited = so_far.unwrap_or_else(|| holders.keys().map(|&id| (id, None)).collect());
        awaited.retain(|&id, parts| {
            let is_unsafe = |holders| !self.is_safe(&self.registry.read(), id, holders, parts);
            holders.remove(&id).is_some_and(is_unsafe) && !self.transactions.has_ended(id.txn)
        });
        let Some(txn) = awaited.keys().next().map(|id| id.txn) else { return Ok(()) };
        let mut surveys = self.awaited.lock();
        if surveys.len() >= SURVEYS_MAX {
            surveys.pop_first();
        }
        surveys.insert(began, awaited);
        Err(format!("open transaction {txn} is writing a block that is not on two machines yet"))
    }

    fn holders(&self) -> Result<BTreeMap<BlockId, Holders>, String> {
        let (registry, reported) = (self.registry.read(), self.reported.lock());
        let mut holders = BTreeMap::<_, Holders>::new();
        for &Datanode { name, gauges, .. } in registry.all().filter(|it| !it.row.written_off) {
            let unfinished = reported.get(&name).map_or(&[][..], Vec::as_slice);
            if unfinished.len() >= ITEMS_MAX {
                return Err(format!("{name} is being sent too many blocks to tell of"));
            }
            // Release 0.3.0 does not say which it has. Were they taken for missing, no rolling upgrade could go on beside a stream.
            if gauges.vitals.has_unfinished_copies && gauges.vitals.scrub_age.is_none() {
                return Ok(BTreeMap::new());
            }
            unfinished.iter().for_each(|&(id, parts)| _ = holders.entry(id).or_default().insert(name, parts));
        }
        Ok(holders)
    }

    fn is_safe(&self, registry: &DatanodeTable, id: BlockId, mut holders: Holders, parts: &mut Option<u32>) -> bool {
        // One that has restarted may have more than all the others, and knows only once the writer has asked.
        *parts = parts.or(holders.values().copied().max().filter(|_| holders.values().all(|&kept| kept > 0)));
        let Some(parts) = *parts else { return false };
        holders.extend(self.open_blocks.present_holders(registry, id).into_iter().map(|name| (name, u32::MAX)));
        let sound = holders.iter().filter(|&(_, &kept)| kept >= parts).filter_map(|(&name, _)| registry.get(name));
        let sites: Sites = sound.filter(|it| it.is_accounted_for() && it.stays()).map(|it| it.site).collect();
        let hosts_min = registry.staying_breadth().hosts.min(COPIES_MIN.into());
        sites.len() >= COPIES_MIN.into() && Breadth::of(&sites).hosts >= hosts_min
    }
}
