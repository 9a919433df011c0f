//! How many datanodes are down, and how many blocks lack copies that can be read.
//!
//! The rows count a block as short only once its copy has left them, which for a datanode that is down is after the
//! grace. Until then the copy is *stranded*, and the blocks that need it are counted here, by going round the copies
//! of the datanodes that are down. While the count is small each census takes a step itself, so it is exact if those
//! copies fit in one page. With more, it rises from a page's worth as the first round goes on, and afterwards lags by a round.
//!
//! So the count is a lower bound, and a zero is withheld until nothing could be hiding behind it.

use std::collections::BTreeSet;
use std::sync::Arc;

use pactfs_namespace::{Block, ReadView};
use pactfs_types::config::COPIES_MIN;
use pactfs_types::{BlockId, NodeName};

use crate::registry::{DatanodeTable, Presence};
use crate::shared::Shared;

/// Datanodes that a new coordinator has not heard from yet count, for a moment, as neither live nor dead.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct BlockCensus {
    pub live: u32,
    pub dead: u32,
    /// Blocks with fewer copies than wanted on datanodes that are not down. `None` if none is known, and some may be.
    pub under_replicated_blocks: Option<u64>,
    /// Datanodes that are not down, and have yet to tell what they hold.
    pub unchecked: u32,
    /// Some block lists fewer than two copies.
    pub is_endangered: bool,
    /// Every copy that some block lists is corrupt.
    pub is_damaged: bool,
}

/// The count of blocks that are short only because of stranded copies.
#[derive(Clone, Default, PartialEq)]
pub struct StrandedCount {
    /// In order of name.
    down: Vec<NodeName>,
    /// How many of them this round has finished, and how far it is with the next.
    finished: usize,
    after: Option<BlockId>,
    this_round: u64,
    last_round: Option<u64>,
}

impl StrandedCount {
    /// So many stranded copies have left the rows, which now count their blocks.
    pub fn dropped(&mut self, copies: usize) {
        self.this_round = self.this_round.saturating_sub(copies as u64);
        self.last_round = self.last_round.map(|blocks| blocks.saturating_sub(copies as u64));
    }

    fn blocks(&self) -> u64 {
        self.this_round.max(self.last_round.unwrap_or(0))
    }

    fn count_page(&mut self, view: ReadView, mut rows: usize) {
        while let Some(&datanode) = self.down.get(self.finished) {
            for copy in view.copies_on(datanode, self.after).take(rows) {
                self.this_round +=
                    u64::from(view.block(copy.block).is_some_and(|block| self.counts_at(datanode, &block)));
                self.after = Some(copy.block);
                rows -= 1;
            }
            if rows == 0 {
                return;
            }
            (self.finished, self.after) = (self.finished + 1, None);
        }
        (self.last_round, self.this_round, self.finished) = (Some(self.this_round), 0, 0);
    }

    /// A block with several stranded copies is counted at the first.
    fn counts_at(&self, datanode: NodeName, block: &Block) -> bool {
        let stranded = || block.copies.iter().map(|copy| copy.0).filter(|it| self.down.binary_search(it).is_ok());
        let lacks_copies = block.copies.len() - stranded().count() < block.wanted.into();
        lacks_copies && !block.is_short() && stranded().min() == Some(datanode)
    }
}

fn those_that_are(registry: &DatanodeTable, presence: Presence) -> Vec<NodeName> {
    registry.all().filter(|it| it.presence == presence).map(|it| it.name).collect()
}

impl Shared {
    pub fn census(&self) -> BlockCensus {
        // Before the rows, which hold all that an inventory has found by the time that it ends.
        let registry = self.registry.read();
        let (live, down) = (those_that_are(&registry, Presence::Reporting), those_that_are(&registry, Presence::Down));
        let unchecked = registry.all().filter(|it| it.is_live() && !it.is_accounted_for()).count() as u32;
        drop(registry);
        let (live, dead) = (live.len() as u32, down.len() as u32);
        // Stranded ones first: a block that becomes short meanwhile must not be missed by both.
        let count = self.stranded_on(down);
        let stranded = if count.blocks() < self.config.page as u64 { self.advance(count) } else { count };
        let short = stranded.blocks() + self.view().counters().under_replicated_blocks;
        let is_complete = unchecked == 0 && stranded.last_round.is_some() && self.bad_copies.lock().rotten.is_empty();
        let is_endangered = short > 0 && self.view().short_blocks(0..COPIES_MIN, None).next().is_some();
        let (corrupt, is_damaged) = self.blocks_short_by_rot();
        // They may be among the others.
        let short = short.max(corrupt);
        BlockCensus {
            live,
            dead,
            under_replicated_blocks: (short > 0 || is_complete).then_some(short),
            unchecked,
            is_endangered,
            is_damaged,
        }
    }

    /// The rows go on listing corrupt copies. Of a page of those: how many blocks they leave short, and whether they
    /// leave one with no intact copy.
    fn blocks_short_by_rot(&self) -> (u64, bool) {
        let page = self.config.page;
        let ids = BTreeSet::from_iter(self.bad_copies.lock().rotten.iter().take(page).map(|(copy, _)| copy.block));
        let (mut short, mut is_damaged) = (0, false);
        for (id, block) in ids.into_iter().filter_map(|id| Some((id, self.view().block(id)?))) {
            let intact = self.bad_copies.lock().intact(id, &block.copies).len();
            short += u64::from(intact < block.wanted.into());
            is_damaged |= intact == 0;
        }
        (short, is_damaged)
    }

    pub async fn count_stranded(self: Arc<Self>) {
        loop {
            self.tick().await;
            let down = those_that_are(&self.registry.read(), Presence::Down);
            let (shared, count) = (self.clone(), self.stranded_on(down));
            if !count.down.is_empty() {
                self.host.blocking(move || shared.advance(count)).await;
            }
        }
    }

    /// The count so far, which starts afresh whenever a datanode goes down or comes back.
    fn stranded_on(&self, down: Vec<NodeName>) -> StrandedCount {
        let mut count = self.stranded.lock();
        if count.down != down {
            *count = StrandedCount { down, ..StrandedCount::default() };
        }
        count.clone()
    }

    /// Counts one more page, and returns the count. The disk is read under no lock, so the step is kept only if
    /// nobody else has changed the count meanwhile.
    fn advance(&self, before: StrandedCount) -> StrandedCount {
        let mut after = before.clone();
        after.count_page(self.view(), self.config.page);
        let mut count = self.stranded.lock();
        if *count == before {
            *count = after.clone();
        }
        after
    }
}
