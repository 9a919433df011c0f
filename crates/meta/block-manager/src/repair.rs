//! Bringing every block to the number of copies that it wants.
//!
//! The rows index blocks with too few copies by how many they have left, so going round that index serves the most
//! endangered first. A copy on a datanode that is down still counts until the datanode is written off, which is why
//! a short restart causes no copying.

use std::collections::VecDeque;
use std::sync::Arc;

use pactfs_host::Instant;
use pactfs_types::config::COPIES_MIN;
use pactfs_types::{BlockId, Position};

use crate::context::Context;
use crate::copier::Copier;
use crate::pass::{PassCursor, REST_TICKS, TopUp};
use crate::uncommitted::OpenBlocks;
use crate::verdicts::Reclaimer;

/// Blocks of each redundancy have a round of their own, so that none waits behind millions that are safer.
const LESSER_DANGERS: [std::ops::Range<u8>; 4] = [2..3, 3..4, 4..5, 5..u8::MAX];

/// Tells which rows are older than a given time, from the position that the store had at each tick.
#[derive(Default)]
struct PositionHistory {
    recent: VecDeque<(Instant, Position)>,
    settled: Position,
}

pub struct Repairer {
    pub context: Arc<Context>,
    pub copier: Arc<Copier>,
    pub open_blocks: Arc<OpenBlocks>,
    pub reclaimer: Arc<Reclaimer>,
}

impl Repairer {
    pub async fn run(self: Arc<Self>) {
        let (mut endangered, mut surplus) = (PassCursor::default(), PassCursor::default());
        let mut short = LESSER_DANGERS.map(|redundancy| (redundancy, PassCursor::default()));
        let (mut uncommitted, mut history) = (PassCursor::default(), PositionHistory::default());
        for tick in (0..REST_TICKS).cycle() {
            self.context.tick().await;
            let now = self.context.host.now();
            if tick == 0 {
                self.copier.expire(now);
            }
            history.recent.push_back((now + self.context.config.straggler_wait, self.context.store.applied()));
            while let Some(&(_, position)) = history.recent.front().filter(|(settles, _)| *settles <= now) {
                history.settled = position;
                history.recent.pop_front();
            }

            // Blocks with one copy have a round of their own, which never rests and has first call on every datanode.
            // Those with none are passed over: only the return of a datanode can help them.
            self.top_up_short(&mut endangered, 1..COPIES_MIN, Position::NEWEST);
            let mut is_held_up = endangered.is_held_up;
            for (redundancy, cursor) in &mut short {
                if cursor.is_due() && !is_held_up {
                    self.top_up_short(cursor, redundancy.clone(), history.settled);
                }
                is_held_up |= cursor.is_held_up;
            }
            if uncommitted.is_due() && !endangered.is_held_up {
                self.open_blocks.repair_page(&mut uncommitted);
            }
            if surplus.is_due() {
                let blocks: Vec<_> =
                    self.context.view().surplus_blocks(surplus.after).take(self.context.config.page).collect();
                surplus.step(&blocks, self.context.config.page, |nth| {
                    let is_changing_form =
                        self.context.view().block(blocks[nth]).is_some_and(|it| !it.is_in_copies_alone());
                    if is_changing_form { self.copier.top_up(blocks[nth], None) } else { TopUp::Ordered(0) }
                });
                self.reclaimer.trim_all(blocks).await;
            }
        }
    }

    /// One step over the blocks that have so many `copies_left`, and have been short since `settled` or before.
    fn top_up_short(
        &self,
        cursor: &mut PassCursor<(u8, BlockId)>,
        copies_left: std::ops::Range<u8>,
        settled: Position,
    ) {
        let page = self.context.view().short_blocks(copies_left, cursor.after).take(self.context.config.page);
        let (blocks, since): (Vec<_>, Vec<_>) = page.unzip();
        cursor.step(&blocks, self.context.config.page, |nth| {
            if since[nth] <= settled { self.copier.top_up(blocks[nth].1, None) } else { TopUp::Ordered(0) }
        });
    }
}
