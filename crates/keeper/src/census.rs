//! How many datanodes are down, and how many blocks lack copies that can be read.
//!
//! The rows count a block as short only once its copy has left them, which for a datanode that is down is after the
//! grace. Until then the copy is *stranded*, and the blocks that need it are counted here, by going round the copies
//! of the datanodes that are down. Each census takes a step itself, so it is exact while those fit in one page. With
//! more, it rises from a page's worth as the first round goes on, and afterwards lags by a round.

use std::sync::Arc;

use pactfs_types::{BlockId, NodeName};

use crate::registry::Presence;
use crate::shared::Shared;

/// Datanodes that a new coordinator has not heard from yet count, for a moment, as neither live nor dead.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Census {
    pub live: u32,
    pub dead: u32,
    /// Blocks with fewer copies than wanted on datanodes that are not down.
    pub under_replicated_blocks: u64,
}

/// The count of blocks that are short only because of stranded copies.
#[derive(Default)]
pub struct Stranded {
    /// In order of name.
    down: Vec<NodeName>,
    /// How many of them this round has finished, and how far it is with the next.
    finished: usize,
    after: Option<BlockId>,
    this_round: u64,
    last_round: u64,
}

impl Stranded {
    /// So many stranded copies have left the rows, which now count their blocks.
    pub fn dropped(&mut self, copies: usize) {
        self.this_round = self.this_round.saturating_sub(copies as u64);
        self.last_round = self.last_round.saturating_sub(copies as u64);
    }
}

impl Shared {
    pub fn census(&self) -> Census {
        let (live, down) = (self.those_that_are(Presence::Reporting).len(), self.those_that_are(Presence::Down));
        // Stranded ones first: a block that becomes short meanwhile must not be missed by both.
        let stranded = self.count_stranded_page(&down);
        let under_replicated_blocks = stranded + self.view().counters().under_replicated_blocks;
        Census { live: live as u32, dead: down.len() as u32, under_replicated_blocks }
    }

    pub async fn count_stranded(self: Arc<Self>) {
        loop {
            self.tick().await;
            self.count_stranded_page(&self.those_that_are(Presence::Down));
        }
    }

    fn those_that_are(&self, presence: Presence) -> Vec<NodeName> {
        self.registry.read().all().filter(|it| it.presence == presence).map(|it| it.name).collect()
    }

    /// Takes one step of the round, and returns the best count that there is.
    fn count_stranded_page(&self, down: &[NodeName]) -> u64 {
        let (view, mut count) = (self.view(), self.stranded.lock());
        if count.down != down {
            *count = Stranded { down: down.to_vec(), ..Stranded::default() };
        }
        let mut rows_left = self.config.page;
        while let Some(&datanode) = down.get(count.finished) {
            for copy in view.copies_on(datanode, count.after).take(rows_left) {
                let is_stranded = view.block(copy.block).is_some_and(|block| {
                    let stranded =
                        || block.copies.iter().map(|copy| copy.0).filter(|it| down.binary_search(it).is_ok());
                    let lacks_copies = block.copies.len() - stranded().count() < block.wanted.into();
                    // A block with several stranded copies is counted at the first.
                    lacks_copies && !block.is_short() && stranded().min() == Some(datanode)
                });
                count.this_round += u64::from(is_stranded);
                count.after = Some(copy.block);
                rows_left -= 1;
            }
            if rows_left == 0 {
                return count.this_round.max(count.last_round);
            }
            (count.finished, count.after) = (count.finished + 1, None);
        }
        (count.last_round, count.this_round, count.finished) = (count.this_round, 0, 0);
        count.last_round
    }
}
