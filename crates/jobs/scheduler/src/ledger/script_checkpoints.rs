//! Checkpoints of the [log of scripts](super::script_log). One commit stores the table, moves the scripts that it leaves out into
//! the history, and removes all that is then no longer needed. So each script is in exactly one of the two.

use bytes::Bytes;
use pactfs_job_api::failpoint::failpoint;
use pactfs_job_api::record::decode;
use pactfs_types::Result;
use pactfs_types::op::{Op, Removal, WriteAt};
use serde::{Deserialize, Serialize};

use super::script_log::{LogEnd, ensure_folder, new_file, numbered, numbers_in, replay, scripts_path};
use super::{Ledger, absent_as_none, stat};
use crate::scripts::history::{HistoryIndex, HistorySegment, HistoryWrite};
use crate::scripts::table::{ScriptTable, TableCheckpoint};

/// Since format 4.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct ScriptCheckpoint {
    pub table: TableCheckpoint,
    pub history: HistoryIndex,
}

impl Ledger {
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
    ) -> Result<()> {
        let (path, bodies_needed) = (&numbered("checkpoints", segment), &checkpoint.table.segments_needed());
        let is_needed = &|folder, number| match folder {
            "history" => number >= checkpoint.history.first_number(),
            _ => number >= segment || (folder == "bodies" && bodies_needed.contains(&number)),
        };
        self.transact(&self.client, |txn| async move {
            if let [Some(_)] = self.look(&txn, [stat(path.clone())]).await? {
                return Ok(());
            }
            let mut change = txn.change().await?;
            for folder in ["log", "bodies", "checkpoints", "history"] {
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
            change.push(new_file(path.clone()));
            change.write(path, WriteAt::Offset(0), record.clone()).await?;
            failpoint("recording-script-checkpoint").await;
            change.commit().await?;
            failpoint("recorded-script-checkpoint").await;
            Ok(())
        })
        .await
    }

    /// Empty if it has just been pruned.
    pub async fn history_segment(&self, segment: &HistorySegment) -> Result<Bytes> {
        let read = self.client.read_range(&numbered("history", segment.number), 0, segment.bytes).await;
        Ok(absent_as_none(read)?.unwrap_or_default())
    }
}
