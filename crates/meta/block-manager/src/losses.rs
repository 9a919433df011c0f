//! A paged search for what a restored filesystem has lost: from blocks that cannot be had, back to the snapshots and the
//! paths that use them. Unlike `fsck` it reads no copy.
//!
//! No index leads from a block to its files, so each later stage reads a whole table. It is passed over unless the first
//! has found a lost block of its kind. The caller carries the cursor, so a failover costs one step.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use pactfs_namespace::{Block, FileScan, ReadView};
use pactfs_types::batch::RowKey;
use pactfs_types::coordinator::Refusal;
use pactfs_types::metadata_backup::{BackupResponse, RestoreLosses};
use pactfs_types::{BlockId, Error, InodeId, NodeName, Position, wire};
use serde::{Deserialize, Serialize};

use crate::bad_copies::BadCopies;
use crate::context::Context;
use crate::registry::Registry;

const STEP_PAGES: usize = 8;

#[derive(Serialize, Deserialize)]
enum LossSearch {
    Blocks {
        after: Option<BlockId>,
        in_files: bool,
        in_snapshots: bool,
    },
    Snapshots {
        after: Option<(Position, RowKey)>,
        in_files: bool,
    },
    Names(FileScan),
    /// Comes before `Snapshots`. A block that patches hide is in use, yet only snapshots show it. Since format 9.
    Patched {
        after: Option<InodeId>,
    },
}

pub struct LossFinder {
    pub context: Arc<Context>,
    pub registry: Arc<Registry>,
    pub bad_copies: Arc<BadCopies>,
}

impl LossFinder {
    pub async fn step(self: Arc<Self>, cursor: Option<Bytes>) -> Result<BackupResponse, Refusal> {
        let start = LossSearch::Blocks { after: None, in_files: false, in_snapshots: false };
        let search = cursor.as_deref().map_or(Ok(start), wire::decode);
        let search = search.map_err(|_| Error::invalid("that cursor was not given by a coordinator"))?;
        let (mut up, mut datanodes_down) = (BTreeSet::new(), Vec::new());
        for datanode in self.registry.read().all() {
            match datanode.doubt() {
                None => _ = up.insert(datanode.name),
                Some(doubt) if datanode.is_live() && !datanode.hangs() => return Ok(BackupResponse::Waiting(doubt)),
                Some(_) => datanodes_down.push(datanode.name),
            }
        }
        // Until it is taken apart, a removed tree passes for files that use the block, and yet has no path to report.
        if matches!(search, LossSearch::Snapshots { after: None, in_files: true })
            && self.context.view().counters().has_deferred_work()
        {
            return Ok(BackupResponse::Waiting("removed trees are still being taken apart".to_owned()));
        }
        // What the inventories have found may not be decided yet.
        self.context.sequence(&self, |_, _| ()).await?;
        let host = self.context.host.clone();
        let step = move || {
            let mut found = RestoreLosses { datanodes_down, ..RestoreLosses::default() };
            let next = self.advance(search, &up, &mut found);
            BackupResponse::Losses { found, next: next.as_ref().map(wire::encode) }
        };
        Ok(host.blocking(step).await)
    }

    fn advance(&self, search: LossSearch, up: &BTreeSet<NodeName>, found: &mut RestoreLosses) -> Option<LossSearch> {
        let (view, rows) = (self.context.view(), self.context.config.page * STEP_PAGES);
        let is_lost = |id, block: &Block| self.bad_copies.redundancy(id, block, |name| up.contains(&name)) == 0;
        let lost = |id| view.block(id).filter(|block| is_lost(id, block));
        // A job's goes with the job, which the scheduler ends.
        let pins = || view.named_pins().filter(|pin| pin.only_for.is_none());
        let shows_loss = |position, file| {
            ReadView::at(&self.context.store, position).extents(file, 0..u64::MAX).any(|it| lost(it.block).is_some())
        };
        let then_files = |in_files: bool| in_files.then(|| LossSearch::Names(FileScan::default()));
        match search {
            LossSearch::Blocks { after, mut in_files, mut in_snapshots } => {
                let blocks = Vec::from_iter(view.blocks(after).take(rows));
                for (_, block) in blocks.iter().filter(|(id, block)| is_lost(*id, block)) {
                    *(if block.live_references() > 0 { &mut in_files } else { &mut in_snapshots }) = true;
                }
                match blocks.get(rows - 1) {
                    Some(&(last, _)) => Some(LossSearch::Blocks { after: Some(last), in_files, in_snapshots }),
                    None if in_files => Some(LossSearch::Patched { after: None }),
                    None => in_snapshots.then_some(LossSearch::Snapshots { after: None, in_files }),
                }
            }
            LossSearch::Patched { after } => match view.patched_files(after).next() {
                Some(patched) => {
                    let damaged = pins().filter(|pin| shows_loss(pin.position, patched.file));
                    found.snapshots.extend(damaged.map(|pin| pin.name));
                    Some(LossSearch::Patched { after: Some(patched.file) })
                }
                None => Some(LossSearch::Snapshots { after: None, in_files: true }),
            },
            LossSearch::Snapshots { after, in_files } => {
                let after = after.as_ref().map(|(until, key)| (*until, &key[..]));
                let versions = self.context.store.superseded(after, Position::NEWEST, rows);
                let damaged = versions.iter().filter(|version| ReadView::block_of(version).and_then(lost).is_some());
                let lives = BTreeSet::from_iter(damaged.map(|version| (version.from, version.until)));
                let shows_any = |position| lives.iter().any(|&(from, until)| (from..until).contains(&position));
                found.snapshots.extend(pins().filter(|pin| shows_any(pin.position)).map(|pin| pin.name));
                match versions.get(rows - 1) {
                    Some(last) => Some(LossSearch::Snapshots { after: Some((last.until, last.key.clone())), in_files }),
                    None => then_files(in_files),
                }
            }
            LossSearch::Names(scan) => {
                let mut files = Vec::new();
                let next = scan.step(view, rows, |id| lost(id).is_some(), &mut files);
                let shows_any = |position| files.iter().any(|&(file, _)| shows_loss(position, file));
                found.snapshots.extend(pins().filter(|pin| shows_any(pin.position)).map(|pin| pin.name));
                found.files.extend(files.into_iter().map(|(_, path)| path));
                next.map(LossSearch::Names)
            }
        }
    }
}
