//! Checkpoints of the [log of scripts](super::script_log). One commit stores the table, moves the scripts that it leaves out into
//! the history, and removes all that is then no longer needed. So each script is in exactly one of the two.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use pactfs_job_api::failpoint::failpoint;
use pactfs_job_api::record::{decode, encode};
use pactfs_types::Result;
use pactfs_types::op::{Detail, Op, Removal, WriteAt};
use serde::{Deserialize, Serialize};

use super::script_log::{LogEnd, ensure_folder, new_file, numbered, numbers_in, replay, scripts_path};
use super::{Ledger, absent_as_none, stat};
use crate::scripts::compaction::{BodyMoves, bodies_to_move};
use crate::scripts::events::BodyPlace;
use crate::scripts::history::{HistoryIndex, HistoryWrite};
use crate::scripts::history_pages::SegmentPages;
use crate::scripts::table::{ScriptTable, TableCheckpoint};

const BODIES_READ_AT_ONCE: usize = 32;

/// Since format 4.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct ScriptCheckpoint {
    pub table: TableCheckpoint,
    pub history: HistoryIndex,
}

/// Bodies that a checkpoint copies to a segment of their own, which has no batches.
#[derive(Default)]
pub(crate) struct MovedBodies {
    pub places: BodyMoves,
    segment: u64,
    data: Bytes,
}

impl Ledger {
    /// Reads the bodies that are worth moving to `segment`. A file that is damaged stays as it is.
    pub async fn gather_bodies(&self, table: &TableCheckpoint, segment: u64) -> Result<MovedBodies> {
        let files = absent_as_none(self.client.list(&scripts_path("private/bodies"), Detail::Stats).await)?;
        let sizes = files.into_iter().flatten().filter_map(|file| Some((file.name.parse().ok()?, file.stat?.size)));
        let (mut places, mut data) = (BodyMoves::default(), Vec::new());
        for old in bodies_to_move(table.bodies_needed(), &BTreeMap::from_iter(sizes)) {
            let reads = stream::iter(old.clone()).map(|place| self.script_body(place));
            let bodies: Vec<Bytes> = match reads.buffered(BODIES_READ_AT_ONCE).try_collect().await {
                Err(error) if !error.kind.ends_transaction() => continue,
                read => read?,
            };
            for (old, body) in old.into_iter().zip(bodies) {
                places.insert(old, BodyPlace { segment, offset: data.len() as u64, bytes: body.len() as u64 });
                data.extend(body);
            }
        }
        Ok(MovedBodies { places, segment, data: data.into() })
    }

    /// Call it once nobody is told of their old places any more. If it fails, the next checkpoint removes those.
    pub async fn remove_old_bodies(&self, moved: &MovedBodies) -> Result<()> {
        for segment in BTreeSet::from_iter(moved.places.keys().map(|old| old.segment)) {
            self.client.remove(&numbered("bodies", segment)).await?;
        }
        Ok(())
    }

    pub async fn load_scripts(&self) -> Result<(ScriptTable, HistoryIndex, LogEnd)> {
        let txn = self.client.begin().await?;
        let (segment, (mut table, history)) = match numbers_in(&txn, "checkpoints").await?.pop() {
            None => Default::default(),
            Some(segment) => {
                let record = txn.read(&numbered("checkpoints", segment)).await?;
                let restore = |ScriptCheckpoint { table, history }| (ScriptTable::restore(table), history);
                (segment, self.host.blocking(move || decode(&record).map(restore)).await?)
            }
        };
        let end = replay(&txn, &mut table, segment).await?;
        // One that is only dropped stays open until the next renewal.
        _ = txn.abort().await;
        Ok((table, history, end))
    }

    /// `record` is the encoding of `checkpoint`, which is of the time before `segment`.
    pub async fn save_checkpoint(
        &self,
        segment: u64,
        checkpoint: &ScriptCheckpoint,
        record: &Bytes,
        writes: &[HistoryWrite],
        moved: &MovedBodies,
    ) -> Result<()> {
        let bodies = checkpoint.table.bodies_needed().chain(moved.places.keys().copied());
        let (path, bodies_needed) =
            (&numbered("checkpoints", segment), &BTreeSet::from_iter(bodies.map(|it| it.segment)));
        let is_needed = &|folder, number| match folder {
            "history" | "pages" => number >= checkpoint.history.first_number(),
            _ => number >= segment || (folder == "bodies" && bodies_needed.contains(&number)),
        };
        self.transact(&self.client, |txn| async move {
            if let [Some(_)] = self.look(&txn, [stat(path.clone())]).await? {
                return Ok(());
            }
            let mut change = txn.change().await?;
            for folder in ["log", "bodies", "checkpoints", "history", "pages"] {
                change.push(ensure_folder(scripts_path(&format!("private/{folder}")), 0o700));
                // Outside the transaction, which would otherwise conflict with the start of the next segment.
                let unneeded = numbers_in(&self.client, folder).await?.into_iter().filter(|&it| !is_needed(folder, it));
                change.extend(unneeded.map(|it| Op::Remove { path: numbered(folder, it), what: Removal::Tree }));
            }
            for &HistoryWrite { segment, offset, ref data } in writes {
                let path = numbered("history", segment);
                change.extend((offset == 0).then(|| new_file(path.clone())));
                change.write(&path, WriteAt::Offset(offset), data.clone().into()).await?;
            }
            if !moved.places.is_empty() {
                let path = numbered("bodies", moved.segment);
                change.push(new_file(path.clone()));
                change.write(&path, WriteAt::Offset(0), moved.data.clone()).await?;
            }
            change.push(new_file(path.clone()));
            change.write(path, WriteAt::Offset(0), record.clone()).await?;
            failpoint("recording-script-checkpoint").await;
            change.commit().await?;
            failpoint("recorded-script-checkpoint").await;
            Ok(())
        })
        .await
    }

    /// Empty if the segment has just been pruned.
    pub async fn history_records(&self, segment: u64, range: Range<u64>) -> Result<Bytes> {
        let read = self.client.read_range(&numbered("history", segment), range.start, range.end - range.start).await;
        Ok(absent_as_none(read)?.unwrap_or_default())
    }

    /// In order.
    pub async fn indexed_segments(&self) -> Result<Vec<u64>> {
        numbers_in(&self.client, "pages").await
    }

    pub async fn history_pages(&self, segment: u64) -> Result<SegmentPages> {
        decode(&self.client.read(&numbered("pages", segment)).await?)
    }

    /// Does nothing if they are there already.
    pub async fn store_history_pages(&self, segment: u64, pages: &SegmentPages) -> Result<()> {
        let (path, record) = (&numbered("pages", segment), &encode(pages));
        self.transact(&self.client, |txn| async move {
            if let [Some(_)] = self.look(&txn, [stat(path.clone())]).await? {
                return Ok(());
            }
            let mut change = txn.change().await?;
            change.extend([ensure_folder(scripts_path("private/pages"), 0o700), new_file(path.clone())]);
            change.write(path, WriteAt::Offset(0), record.clone()).await?;
            change.commit().await.map(drop)
        })
        .await
    }
}
