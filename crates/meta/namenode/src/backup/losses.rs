//! A paged search for what a restored filesystem has lost: from blocks with no copy, back to the snapshots and the paths
//! that use them.
//!
//! No index leads from a block to its files, so each later stage reads a whole table. It is passed over unless the first
//! has found a lost block of its kind, which is the usual case. The caller carries the cursor, so the coordinator holds
//! nothing, and a failover costs one step.

use std::collections::BTreeSet;

use bytes::Bytes;
use pactfs_namespace::{Block, ReadView, TreeWalk};
use pactfs_store::Store;
use pactfs_types::backup::{Losses, Response};
use pactfs_types::batch::RowKey;
use pactfs_types::{BlockId, NodeName, Position, Result, wire};
use serde::{Deserialize, Serialize};

use super::exports::bad_cursor;

const STEP_ROWS: usize = 32 << 10;

#[derive(Serialize, Deserialize)]
enum LossSearch {
    Blocks { after: Option<BlockId>, in_files: bool, in_snapshots: bool },
    Snapshots { after: Option<(Position, RowKey)>, in_files: bool },
    Files(TreeWalk),
}

/// Takes one step. Blocks.
pub(crate) fn find_losses(store: &Store, live: &BTreeSet<NodeName>, cursor: Option<Bytes>) -> Result<Response> {
    let start = LossSearch::Blocks { after: None, in_files: false, in_snapshots: false };
    let search = cursor.as_deref().map_or(Ok(start), wire::decode).map_err(bad_cursor)?;
    let (view, mut found) = (ReadView::newest(store), Losses::default());
    let is_lost = |block: &Block| !block.copies.iter().any(|(datanode, _)| live.contains(datanode));
    let then_files = |in_files: bool| in_files.then(|| LossSearch::Files(TreeWalk::default()));
    let next = match search {
        LossSearch::Blocks { after, mut in_files, mut in_snapshots } => {
            let blocks: Vec<_> = view.blocks(after).take(STEP_ROWS).collect();
            for (_, block) in blocks.iter().filter(|(_, block)| is_lost(block)) {
                *(if block.live_references() > 0 { &mut in_files } else { &mut in_snapshots }) = true;
            }
            match blocks.get(STEP_ROWS - 1) {
                Some(&(last, _)) => Some(LossSearch::Blocks { after: Some(last), in_files, in_snapshots }),
                None if in_snapshots => Some(LossSearch::Snapshots { after: None, in_files }),
                None => then_files(in_files),
            }
        }
        LossSearch::Snapshots { after, in_files } => {
            let after = after.as_ref().map(|(until, key)| (*until, &key[..]));
            let versions = store.superseded(after, Position::NEWEST, STEP_ROWS);
            let lost = versions.iter().filter(|version| {
                let block = ReadView::block_of(version).and_then(|id| view.block(id));
                block.is_some_and(|block| is_lost(&block) && block.live_references() == 0)
            });
            let lives: BTreeSet<_> = lost.map(|version| (version.from, version.until)).collect();
            let shows_any = |position| lives.iter().any(|&(from, until)| (from..until).contains(&position));
            found.snapshots.extend(view.named_pins().filter(|pin| shows_any(pin.position)).map(|pin| pin.name));
            match versions.get(STEP_ROWS - 1) {
                Some(last) => Some(LossSearch::Snapshots { after: Some((last.until, last.key.clone())), in_files }),
                None => then_files(in_files),
            }
        }
        LossSearch::Files(mut walk) => {
            found.files = walk.advance(view, STEP_ROWS, |id| view.block(id).is_some_and(|block| is_lost(&block)));
            (!walk.is_done()).then_some(LossSearch::Files(walk))
        }
    };
    Ok(Response::Losses { found, next: next.as_ref().map(wire::encode) })
}
