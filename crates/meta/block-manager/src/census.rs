//! How many datanodes are down, and how many blocks lack copies that can be read.
//!
//! The rows count a block as short only once its copy has left them, which for a datanode that is down is after the
//! grace. Until then the copy is *stranded*, and the blocks that need it are counted here, by going round the copies
//! of the datanodes that are down. While the count is small each census takes a step itself, so it is exact if those
//! copies fit in one page. With more, it rises from a page's worth as the first round goes on, and afterwards lags by a round.
//!
//! The same round counts the blocks that have one copy left to read, or none. For those it goes on through the blocks that list
//! fewer than two, and those with corrupt copies.
//!
//! So the count is a lower bound, and a zero is withheld until nothing could be hiding behind it.

use std::sync::Arc;

use pactfs_namespace::{Block, Counters, ReadView};
use pactfs_types::config::COPIES_MIN;
use pactfs_types::{BlockId, NodeName};
use parking_lot::Mutex;

use crate::bad_copies::BadCopies;
use crate::context::Context;
use crate::registry::{DatanodeTable, Presence, Registry};

/// Datanodes that a new coordinator has not heard from yet count, for a moment, as neither live nor dead.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct BlockCensus {
    pub live: u32,
    pub dead: u32,
    /// Blocks with fewer copies than wanted on datanodes that are not down. `None` if none is known, and some may be.
    pub under_replicated_blocks: Option<u64>,
    /// Those of them with no intact copy on such a datanode, and those with one. `None` likewise.
    pub lost_blocks: Option<u64>,
    pub blocks_one_loss_from_lost: Option<u64>,
    /// Datanodes that are not down, and have yet to tell what they hold.
    pub unchecked: u32,
    /// Every copy that some block lists is corrupt.
    pub is_damaged: bool,
    pub coded_blocks: u64,
    pub blocks_awaiting_coding: u64,
}

#[derive(Clone, Copy, Default, PartialEq)]
struct Tally {
    /// Blocks that are short only because of stranded copies.
    stranded: u64,
    /// Blocks with no intact copy on a datanode that is not down, and blocks with one.
    by_copies_left: [u64; 2],
}

/// Which blocks a round looks at next. One that it meets in several stages is counted in the first.
#[derive(Clone, Copy, PartialEq)]
enum Stage {
    /// Those on the nth datanode that is down.
    Down(usize, Option<BlockId>),
    Short(Option<(u8, BlockId)>),
    Rotten(Option<BlockId>),
}

impl Default for Stage {
    fn default() -> Self {
        Self::Down(0, None)
    }
}

/// The counts that take a round.
#[derive(Clone, Default, PartialEq)]
struct StrandedCount {
    /// In order of name.
    down: Vec<NodeName>,
    stage: Stage,
    this_round: Tally,
    last_round: Option<Tally>,
}

impl StrandedCount {
    fn most(&self, of: impl Fn(Tally) -> u64) -> u64 {
        of(self.this_round).max(self.last_round.map_or(0, of))
    }

    fn largest(&self) -> u64 {
        self.most(|tally| tally.stranded.max(tally.by_copies_left.iter().sum()))
    }

    fn count_page(&mut self, view: ReadView, bad_copies: &BadCopies, mut rows: usize) {
        while rows > 0 {
            let (page, next_stage): (Vec<(BlockId, Stage)>, _) = match self.stage {
                Stage::Down(nth, after) if nth < self.down.len() => {
                    let blocks = view.copies_on(self.down[nth], after).take(rows).map(|copy| copy.block);
                    (blocks.map(|id| (id, Stage::Down(nth, Some(id)))).collect(), Some(Stage::Down(nth + 1, None)))
                }
                Stage::Down(..) => (Vec::new(), Some(Stage::Short(None))),
                Stage::Short(after) => {
                    let keys = view.short_blocks(0..COPIES_MIN, after).take(rows).map(|(key, _)| key);
                    (keys.map(|key| (key.1, Stage::Short(Some(key)))).collect(), Some(Stage::Rotten(None)))
                }
                Stage::Rotten(after) => {
                    let blocks = bad_copies.rotten_blocks(after, rows);
                    (blocks.into_iter().map(|id| (id, Stage::Rotten(Some(id)))).collect(), None)
                }
            };
            rows -= page.len();
            for (id, stage) in page {
                self.stage = stage;
                if let Some(block) = view.block(id) {
                    self.count(id, &block, bad_copies);
                }
            }
            if rows > 0 {
                self.stage = next_stage.unwrap_or_default();
                if next_stage.is_none() {
                    self.last_round = Some(std::mem::take(&mut self.this_round));
                    return;
                }
            }
        }
    }

    fn count(&mut self, id: BlockId, block: &Block, bad_copies: &BadCopies) {
        let is_down = |name: &NodeName| self.down.binary_search(name).is_ok();
        let stranded = || block.holders().filter(is_down);
        let is_first_meeting = match self.stage {
            Stage::Down(nth, _) => stranded().min() == Some(self.down[nth]),
            Stage::Short(_) => stranded().count() == 0,
            Stage::Rotten(_) => stranded().count() == 0 && block.redundancy(|_, _| true) >= COPIES_MIN,
        };
        if is_first_meeting {
            let lacks_copies = block.is_short_with(|name, _| !is_down(&name));
            self.this_round.stranded += u64::from(lacks_copies && !block.is_short());
            let copies_left = usize::from(bad_copies.redundancy(id, block, |name| !is_down(&name)));
            self.this_round.by_copies_left.get_mut(copies_left).into_iter().for_each(|blocks| *blocks += 1);
        }
    }
}

fn those_that_are(registry: &DatanodeTable, presence: Presence) -> Vec<NodeName> {
    registry.all().filter(|it| it.presence == presence).map(|it| it.name).collect()
}

pub struct Census {
    context: Arc<Context>,
    registry: Arc<Registry>,
    bad_copies: Arc<BadCopies>,
    stranded: Mutex<StrandedCount>,
}

impl Census {
    pub fn new(context: &Arc<Context>, registry: &Arc<Registry>, bad_copies: &Arc<BadCopies>) -> Arc<Self> {
        Arc::new(Self {
            context: context.clone(),
            registry: registry.clone(),
            bad_copies: bad_copies.clone(),
            stranded: Mutex::default(),
        })
    }

    /// So many stranded copies have left the rows, which now count their blocks.
    pub fn dropped(&self, copies: usize) {
        let StrandedCount { this_round, last_round, .. } = &mut *self.stranded.lock();
        for tally in last_round.iter_mut().chain([this_round]) {
            tally.stranded = tally.stranded.saturating_sub(copies as u64);
        }
    }

    pub fn take(&self) -> BlockCensus {
        // Before the rows, which hold all that an inventory has found by the time that it ends.
        let registry = self.registry.read();
        let (live, down) = (those_that_are(&registry, Presence::Reporting), those_that_are(&registry, Presence::Down));
        let unchecked = registry.all().filter(|it| it.is_live() && !it.is_accounted_for()).count() as u32;
        drop(registry);
        let (live, dead) = (live.len() as u32, down.len() as u32);
        // Stranded ones first: a block that becomes short meanwhile must not be missed by both.
        let count = self.stranded_on(down);
        let count = if count.largest() < self.context.config.page as u64 { self.advance(count) } else { count };
        let short = count.most(|tally| tally.stranded) + self.context.view().counters().under_replicated_blocks;
        let is_counted = unchecked == 0 && count.last_round.is_some();
        let is_complete = is_counted && self.bad_copies.next_rotten(None).is_none();
        let (corrupt, is_damaged) = self.blocks_short_by_rot();
        // A long round may have yet to meet what is known already.
        let has_lost = is_damaged || self.context.view().short_blocks(0..1, None).next().is_some();
        let lost = count.most(|tally| tally.by_copies_left[0]).max(has_lost.into());
        let endangered = count.most(|tally| tally.by_copies_left[1]);
        let is_counted =
            is_counted && (lost + endangered > 0 || self.context.view().short_blocks(1..2, None).next().is_none());
        // They may be among the others.
        let short = short.max(corrupt).max(lost + endangered);
        let Counters { coded_blocks, blocks_awaiting_coding, .. } = self.context.view().counters();
        BlockCensus {
            live,
            dead,
            under_replicated_blocks: (short > 0 || is_complete).then_some(short),
            lost_blocks: (lost > 0 || is_counted).then_some(lost),
            blocks_one_loss_from_lost: (endangered > 0 || is_counted).then_some(endangered),
            unchecked,
            is_damaged,
            coded_blocks,
            blocks_awaiting_coding,
        }
    }

    /// The rows go on listing corrupt copies. Of a page of those: how many blocks they leave short, and whether they
    /// leave one with no intact copy.
    fn blocks_short_by_rot(&self) -> (u64, bool) {
        let ids = self.bad_copies.rotten_blocks(None, self.context.config.page);
        let (mut short, mut is_damaged) = (0, false);
        for (id, block) in ids.into_iter().filter_map(|id| Some((id, self.context.view().block(id)?))) {
            short += u64::from(self.bad_copies.is_short(id, &block, |_| true));
            is_damaged |= self.bad_copies.redundancy(id, &block, |_| true) == 0;
        }
        (short, is_damaged)
    }

    pub async fn run(self: Arc<Self>) {
        loop {
            self.context.tick().await;
            let down = those_that_are(&self.registry.read(), Presence::Down);
            let (this, count) = (self.clone(), self.stranded_on(down));
            if !count.down.is_empty() || count.largest() > 0 || count.stage != Stage::default() {
                self.context.host.blocking(move || this.advance(count)).await;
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
        after.count_page(self.context.view(), &self.bad_copies, self.context.config.page);
        let mut count = self.stranded.lock();
        if *count == before {
            *count = after.clone();
        }
        after
    }
}
