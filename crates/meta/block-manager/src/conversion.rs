//! The background passes of erasure coding: beginning to convert the blocks that are due, spreading crowded fragments,
//! and making way for the copies of blocks that are being decoded.
//!
//! The first two go round an index, but not while the cluster has no better places to offer. A block that has been begun has
//! fragments in its row, and repair sees it through.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use pactfs_types::BlockId;
use parking_lot::Mutex;

use crate::coding::decoding::Impasse;
use crate::coding::listing::{FragmentLister, crowded_blocks};
use crate::coding::placement::{copy_to_move_aside, could_be_less_crowded, obstacle};
use crate::coding::planner::CodingPlanner;
use crate::context::Context;
use crate::copier::Copier;
use crate::pass::{PassCursor, REST_TICKS, TopUp};
use crate::registry::Registry;
use crate::relief::Relief;
use crate::rollback::RollbackGuard;

/// After a round in which no block could be placed, it rests for so many times as long as that took.
const BARREN_REST_FACTOR: u32 = 20;

pub struct Converter {
    pub context: Arc<Context>,
    pub registry: Arc<Registry>,
    pub planner: Arc<CodingPlanner>,
    pub lister: Arc<FragmentLister>,
    pub copier: Arc<Copier>,
    pub rollbacks: Arc<RollbackGuard>,
    /// The last round met a block whose own copies leave too few places.
    pub met_unplaceable: Arc<AtomicBool>,
    /// The last block that was found unable to finish changing its form.
    pub stuck: Arc<Mutex<Option<BlockId>>>,
}

impl Converter {
    pub async fn run(self: Arc<Self>) {
        futures::join!(self.keep_converting(), self.keep_spreading(), self.keep_making_way());
    }

    /// Why blocks are not being coded, or are less safe than they should be.
    pub fn advice(&self) -> Vec<String> {
        let (view, mut advice) = (self.context.view(), Vec::new());
        let unplaceable = "for some, the datanodes without one of their copies are too few in some rack";
        if let waiting @ 1.. = view.counters().blocks_awaiting_coding
            && let Some(why) =
                self.obstacle().or(self.met_unplaceable.load(Ordering::Relaxed).then(|| unplaceable.to_owned()))
        {
            advice.push(format!(
                "{waiting} blocks await coding, and stay in copies: {why}. Start or add datanodes, or run `pactfs set-coding none`."
            ));
        }
        if crowded_blocks(view, None).next().is_some() {
            let crowded = "Some coded blocks have two fragments on a machine or three in a rack, so they may not survive a rack \
                           and two more machines. They are spread once twelve machines in six racks are up and have room.";
            advice.push(crowded.to_owned());
        }
        let stuck = *self.stuck.lock();
        if let Some(Impasse::AwaitDatanodes) = stuck.and_then(|id| self.lister.impasse(view, id)) {
            let stuck = "Some blocks cannot finish changing between fragments and copies. Each datanode that could take their \
                         next piece holds one already, and they can spare none. Start or add datanodes.";
            advice.push(stuck.to_owned());
        }
        advice
    }

    async fn keep_making_way(&self) {
        loop {
            self.context.host.sleep(self.context.config.tick * REST_TICKS).await;
            let mut blocks = self.copier.take_placeless();
            blocks.retain(|&id| match self.lister.impasse(self.context.view(), id) {
                Some(Impasse::AwaitDatanodes) => {
                    *self.stuck.lock() = Some(id);
                    false
                }
                impasse => matches!(impasse, Some(Impasse::GiveUpOnceRead(_))),
            });
            if !blocks.is_empty() && !self.rollbacks.may_rows_be_old() {
                self.copier.read_to_make_way(blocks);
            }
        }
    }

    fn obstacle(&self) -> Option<String> {
        obstacle(&self.registry.read(), self.context.layout.copies)
    }

    async fn keep_converting(&self) {
        let host = &self.context.host;
        loop {
            host.sleep(self.context.config.tick * REST_TICKS).await;
            let (began, changes) = (host.now(), self.registry.read().changes());
            if !self.convert_round().await {
                let rested = host.now() + (host.now() - began) * BARREN_REST_FACTOR;
                while host.now() < rested && self.registry.read().changes() == changes {
                    self.context.tick().await;
                }
            }
        }
    }

    /// Returns whether any block could be placed.
    async fn convert_round(&self) -> bool {
        let (page, mut cursor) = (self.context.config.page, PassCursor::<(u64, BlockId)>::default());
        let (mut met_placeable, mut met_unplaceable) = (false, false);
        loop {
            let (queue, now_s) =
                (self.context.view().uncoded_blocks(cursor.after), self.context.host.wall_clock().as_secs());
            let mut due = Vec::from_iter(queue.take_while(|&(due_s, _)| due_s <= now_s).take(page));
            if !due.is_empty() && (self.obstacle().is_some() || self.rollbacks.may_rows_be_old()) {
                due.clear();
            }
            let round_ended = cursor.step(&due, page, |nth| {
                let id = due[nth].1;
                let step = if self.copier.is_being_fetched(id) {
                    Some(TopUp::Ordered(0))
                } else if let Some(relief) = self.copy_to_move_aside(id) {
                    Some(self.copier.top_up(id, Some(relief)))
                } else {
                    self.planner.advance(id, None)
                };
                met_placeable |= step.is_some();
                met_unplaceable |= step.is_none();
                step.unwrap_or(TopUp::Ordered(0))
            });
            if round_ended {
                self.met_unplaceable.store(met_unplaceable, Ordering::Relaxed);
                return met_placeable;
            }
            self.context.tick().await;
        }
    }

    fn copy_to_move_aside(&self, id: BlockId) -> Option<Relief> {
        let block = self.context.view().block(id).filter(|_| !self.planner.jobs().is_running(id))?;
        copy_to_move_aside(&self.registry.read(), &block, &mut self.context.rng())
    }

    async fn keep_spreading(&self) {
        let (host, mut settled) = (&self.context.host, None);
        loop {
            host.sleep(self.context.config.tick * REST_TICKS).await;
            let (began, changes) = (host.now(), self.registry.read().changes());
            if settled.is_none_or(|(at_changes, until)| at_changes != changes || until <= began) {
                let has_work = self.spread_round().await;
                settled = (!has_work).then(|| (changes, host.now() + (host.now() - began) * BARREN_REST_FACTOR));
            }
        }
    }

    /// Returns whether any block could be spread.
    async fn spread_round(&self) -> bool {
        let (page, mut cursor, mut has_work) = (self.context.config.page, PassCursor::default(), false);
        loop {
            let mut blocks = Vec::from_iter(crowded_blocks(self.context.view(), cursor.after).take(page));
            let round_ended = cursor.step(&blocks, page, |nth| {
                let block = self.context.view().block(blocks[nth]);
                if !block.is_some_and(|block| could_be_less_crowded(&self.registry.read(), &block)) {
                    return TopUp::Ordered(0);
                }
                has_work = true;
                self.copier.top_up(blocks[nth], None)
            });
            blocks.retain(|&id| !self.lister.is_crowded(self.context.view(), id));
            if !blocks.is_empty() {
                let strike = |lister: &FragmentLister, draft: &mut _| {
                    blocks.into_iter().for_each(|id| lister.note_crowding(draft, id))
                };
                _ = self.context.sequence(&self.lister, strike).await;
            }
            if round_ended {
                return has_work;
            }
            self.context.tick().await;
        }
    }
}
