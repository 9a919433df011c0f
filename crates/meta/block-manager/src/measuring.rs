//! Scatter and gather: asking datanodes how much disk some blocks take. The rows know their sizes only before compression.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use pactfs_namespace::Block;
use pactfs_types::block_manager::ITEMS_MAX;
use pactfs_types::{BlockId, CopyId, NodeName};
use parking_lot::Mutex;

use crate::context::Context;

/// A measurement ends once nothing has been answered for so long.
const PATIENCE_HEARTBEATS: u32 = 6;

pub struct Measurer {
    context: Arc<Context>,
    measurement: Mutex<Measurement>,
    /// Held for the whole of one.
    turn: tokio::sync::Mutex<()>,
}

#[derive(Default)]
struct Measurement {
    awaited: BTreeMap<NodeName, BTreeSet<CopyId>>,
    disk_bytes: BTreeMap<BlockId, u64>,
}

impl Measurer {
    pub fn new(context: &Arc<Context>) -> Arc<Self> {
        Arc::new(Self { context: context.clone(), measurement: Mutex::default(), turn: Default::default() })
    }

    /// What all the pieces of each block take together. It is a lower bound, since a datanode may be silent, or too old to say.
    pub async fn measure(&self, blocks: Vec<BlockId>) -> BTreeMap<BlockId, u64> {
        let (_turn, context) = (self.turn.lock().await, self.context.clone());
        let list_pieces = move || {
            let mut measurement = Measurement::default();
            for block in blocks {
                for (name, nonce) in context.view().block(block).iter().flat_map(Block::pieces) {
                    measurement.awaited.entry(name).or_default().insert(CopyId { block, nonce });
                }
            }
            measurement
        };
        let Context { host, config, .. } = &*self.context;
        let begun = host.blocking(list_pieces).await;
        *self.measurement.lock() = begun;
        self.measurement.lock().awaited.keys().for_each(|&name| self.context.wakeups.wake(name));
        let (mut left, mut deadline) = (usize::MAX, host.now());
        loop {
            let awaited = self.measurement.lock().awaited.values().map(BTreeSet::len).sum();
            if awaited < left {
                (left, deadline) = (awaited, host.now() + config.heartbeat * PATIENCE_HEARTBEATS);
            }
            if left == 0 || host.now() >= deadline {
                return std::mem::take(&mut *self.measurement.lock()).disk_bytes;
            }
            self.context.tick().await;
        }
    }

    pub fn orders(&self, name: NodeName) -> Vec<CopyId> {
        self.measurement.lock().awaited.get(&name).into_iter().flatten().take(ITEMS_MAX).copied().collect()
    }

    pub fn note(&self, name: NodeName, measured: &[(CopyId, u64)]) {
        let Measurement { awaited, disk_bytes } = &mut *self.measurement.lock();
        let Some(awaited) = awaited.get_mut(&name) else { return };
        for (copy, bytes) in measured.iter().filter(|(copy, _)| awaited.remove(copy)) {
            let total = disk_bytes.entry(copy.block).or_default();
            *total = total.saturating_add(*bytes);
        }
    }
}
