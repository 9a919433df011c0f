//! Doing without a job's failed maps. Each gets the "won" record of a task that did nothing, so sealing, the reduces and
//! publication need no special case.
//!
//! The output's `_SKIPPED` and the list of those maps are committed first, and together. So no record is ever made for a map
//! that the output does not name, and a new scheduler finishes the records from the list.

use std::collections::BTreeSet;

use pactfs_client::Client;
use pactfs_job_api::Stage;
use pactfs_job_api::failpoint::failpoint;
use pactfs_job_api::job::{Job, SKIPPED, SKIPPED_MAPS, TaskId};
use pactfs_job_api::record::{decode_within, encode};
use pactfs_job_api::win::Win;
use pactfs_types::op::{IfExists, Op, WriteAt};
use pactfs_types::{Error, Result};

use super::{Ledger, stat};
use crate::planning::splits::MapTask;

const RECORDS_AT_ONCE: usize = 512;
/// The most that the list takes for each map, or for its heading.
const ENTRY_BYTES_MAX: u64 = 16;

impl Ledger {
    /// Skips the maps that have no win, adds their records to `wins`, and returns all that the job has ever skipped. No attempt
    /// of this round may have started.
    pub async fn skip_failed(
        &self,
        submitter: &Client,
        job: &Job,
        maps: &[MapTask],
        wins: &mut Vec<(TaskId, Win)>,
    ) -> Result<Vec<u32>> {
        let mut unfinished = BTreeSet::from_iter(0..maps.len() as u32);
        wins.iter()
            .filter(|(task, _)| task.stage == Stage::Map)
            .for_each(|(task, _)| _ = unfinished.remove(&task.index));
        let mut skipped = self.list_skipped(submitter, job, maps, &unfinished).await?;
        skipped.retain(|&map| (map as usize) < maps.len());
        failpoint("skipping").await;
        let win = Win {
            run: job.spec.reduce.as_ref().map(|_| Default::default()),
            machine_paths: Some([].into()),
            ..Win::default()
        }
        .saved();
        let unrecorded = Vec::from_iter(skipped.iter().filter(|map| unfinished.remove(map)).copied().map(TaskId::map));
        let note = &win.to_note();
        for tasks in unrecorded.chunks(RECORDS_AT_ONCE) {
            let recording = self.transact(submitter, |txn| async move {
                let [None] = self.look(&txn, [stat(job.win(tasks[0]))]).await? else { return Ok(()) };
                let record = |&task: &TaskId| {
                    let create = Op::Create { path: job.win(task), if_exists: IfExists::Refuse, mode: None };
                    [create, Op::WriteNote { path: job.win(task), note: note.clone() }]
                };
                txn.commit_with(tasks.iter().flat_map(record).collect()).await
            });
            recording.await?;
        }
        wins.extend(unrecorded.into_iter().map(|task| (task, win.clone())));
        Ok(skipped)
    }

    async fn list_skipped(
        &self,
        submitter: &Client,
        job: &Job,
        maps: &[MapTask],
        unfinished: &BTreeSet<u32>,
    ) -> Result<Vec<u32>> {
        let (list, notice) = (&job.id.work().join(SKIPPED_MAPS)?, &job.id.out().join(SKIPPED)?);
        self.transact_patiently(submitter, |txn| async move {
            match self.look(&txn, [job.wins(), list.clone(), notice.clone()].map(stat)).await? {
                [None, ..] => return Err(Error::not_found("it has ended")),
                [_, Some(_), _] => {
                    // The submitter can have changed it.
                    let record = txn.read_range(list, 0, ENTRY_BYTES_MAX * (maps.len() as u64 + 1)).await?;
                    return decode_within(&record, 2 * maps.len() + 2);
                }
                [_, None, Some(_)] => return Err(Error::exists(format!("a task has left a {SKIPPED} of its own"))),
                [_, None, None] => {}
            }
            let skipped = Vec::from_iter(unfinished.iter().copied());
            let text = Vec::from_iter(skipped.iter().flat_map(|&map| maps[map as usize].line_in_skipped(map)));
            let mut change = txn.change().await?;
            for (path, content) in [(notice, text.into()), (list, encode(&skipped))] {
                change.push(Op::Create { path: path.clone(), if_exists: IfExists::Refuse, mode: None });
                change.write(path, WriteAt::Offset(0), content).await?;
            }
            change.commit().await.map(|()| skipped)
        })
        .await
    }
}
