//! Group commit of a job's map stage, and its rollback. *Sealing* records which run counts for every map in one
//! transaction, and *falling back* undoes that. The opening comment of `pactfs-shuffle` says why they keep every task
//! to exactly one win.

use std::sync::Arc;

use pactfs_client::{Client, Files};
use pactfs_job_api::Stage;
use pactfs_job_api::failpoint::{barrier, failpoint};
use pactfs_job_api::job::{self, Job, TaskId};
use pactfs_job_api::reads::History;
use pactfs_job_api::runs::{Generation, Shuffle};
use pactfs_job_api::win::{Seal, Win};
use pactfs_records::Partition;
use pactfs_types::op::{Answer, Detail, IfExists, Kind, NOTE_BYTES_MAX, Op, Removal, WriteAt};
use pactfs_types::{Error, ErrorKind, Result};

use super::win_records::{read_wins, require_none_missing};
use super::{Ledger, absent_as_none, encode, note_in, read_note, stat};
use crate::policy::pushing;

const REVOCATIONS_AT_ONCE: usize = 1024;
/// A seal up to this size is its file's note, which spares a job's first reduces the wait for a block.
const NOTE_SEAL_BYTES_MAX: usize = NOTE_BYTES_MAX / 4;

impl Ledger {
    /// Fixes which attempt's run counts for each map: that of its record if it has one, or else that of `wins`. Returns the
    /// seal that the job then has, if it still runs. It keeps the partitions that have been `pushed`, if they are even enough.
    pub async fn seal(&self, job: &Job, wins: &[Arc<Win>], pushed: Option<&Arc<[Partition]>>) -> Result<Option<Seal>> {
        let partitioning = job.spec.reduce.as_ref().expect("only then is a job sealed").partitioning();
        self.transact_patiently(&self.outside_reserve, |txn| async move {
            // A map that commits after our snapshot changes this listing, and so one of the two conflicts.
            let list = vec![Op::List { path: job.wins(), after: None, limit: 1, detail: Detail::Names }];
            let looks = [stat(job.id.mapping()), stat(job.id.seal()), stat(job.wins())];
            let (looked, listed) = tokio::join!(self.look(&txn, looks), txn.run(list));
            let [Some(_), None, folder] = looked? else { return load_seal(&txn, job).await };
            let is_empty = matches!(folder, Some(Answer::Stat(folder)) if folder.kind == Kind::Dir)
                && matches!(listed.as_deref(), Ok([Answer::Listing(listing)]) if listing.entries.is_empty());
            // The records are more than a transaction may read, and none is ever rewritten.
            let recorded = match is_empty {
                true => Some(Vec::new()),
                false => absent_as_none(read_wins(&self.client, job, wins.len() as u32, None).await)?,
            };
            listed?;
            // The next try will find out why.
            let recorded = recorded.ok_or_else(|| Error::unavailable("the job's records have just gone"))?;
            let mut wins = wins.to_vec();
            let mut missing = wins.iter().filter(|win| win.is_recorded()).count();
            for (task, win) in recorded.into_iter().filter(|(task, _)| task.stage == Stage::Map) {
                missing -= usize::from(wins[task.index as usize].is_recorded());
                wins[task.index as usize] = Arc::new(win);
            }
            require_none_missing(missing)?;
            let may_roll_back = pactfs_net::formats::in_force() < pactfs_types::Format(8);
            let pushed = pushed.cloned();
            let make = move || {
                let mut seal = match pushed.filter(|pushed| pushing::suit_all(pushed, &wins)) {
                    Some(partitions) => Seal::with_partitions(partitions, &wins),
                    None => Seal::new(partitioning, &wins),
                };
                if may_roll_back {
                    seal.partitions = seal.partitions.iter().map(Partition::with_short_keys).collect();
                }
                (seal.to_record(), seal)
            };
            let ((content, seal), path) = (self.host.blocking(make).await, job.id.seal());
            let mut change = txn.change().await?;
            change.push(Op::Rename { from: job.id.mapping(), to: path.clone(), replace: false });
            if content.len() <= NOTE_SEAL_BYTES_MAX {
                change.push(Op::WriteNote { path, note: content });
            } else {
                change.write(&path, WriteAt::Offset(0), content).await?;
            }
            barrier("sealing").await;
            change.commit().await?;
            failpoint("sealed").await;
            Ok(Some(seal))
        })
        .await
    }

    /// Gives up the seal, unless the run that was lost, of `map`, has been saved after all. Returns the job as it then is, if
    /// it still runs.
    pub async fn fall_back(&self, job: &Job, map: u32) -> Result<Option<Job>> {
        self.transact(&self.client, |txn| async move {
            let looks = [read_note(job.id.folder()), stat(job.win(TaskId::map(map))), stat(job.published())];
            let [Some(current), saved, published] = self.look(&txn, looks).await? else { return Ok(None) };
            let (mut current, mut step) = (note_in::<Job>(current)?, Vec::new());
            if current.generation == job.generation && saved.is_none() && published.is_none() {
                (current.shuffle, current.generation) = (Shuffle::Filesystem, Generation(job.generation.0 + 1));
                step.extend([
                    Op::Rename { from: job.wins(), to: current.wins(), replace: false },
                    Op::Remove { path: job.id.seal(), what: Removal::File },
                    open_for_maps(job),
                    Op::WriteNote { path: job.id.folder(), note: encode(&current) },
                ]);
            }
            failpoint("falling-back").await;
            txn.commit_with(step).await?;
            failpoint("fell-back").await;
            Ok(Some(current))
        })
        .await
    }

    /// A job's recorded wins, after removing with the submitter's rights those that it has revoked by falling back. Nothing
    /// is handed out until this returns, so no task can win again while its old record or part is there.
    pub async fn standing_wins(
        &self,
        submitter: &Client,
        job: &Job,
        maps: u32,
        history: Option<&mut History>,
    ) -> Result<Vec<(TaskId, Win)>> {
        let (revoked, standing): (Vec<_>, _) = read_wins(&self.client, job, maps, history)
            .await?
            .into_iter()
            .partition(|(_, win)| win.is_revoked(job.generation));
        for wins in revoked.chunks(REVOCATIONS_AT_ONCE) {
            let parts = wins.iter().filter(|(_, win)| win.output_bytes > 0).map(|(task, _)| job.part(task.index, 0));
            let paths = wins.iter().map(|(task, _)| job.win(*task)).chain(parts);
            let mut step = vec![stat(job::lease(self.term))];
            step.extend(paths.map(|path| Op::Remove { path, what: Removal::File }));
            submitter.run(step).await?;
        }
        Ok(standing)
    }

    pub async fn seal_of(&self, job: &Job) -> Result<Option<Seal>> {
        if job.spec.reduce.is_some() { load_seal(&self.client, job).await } else { Ok(None) }
    }
}

/// Makes the marker that a map's commit reads.
pub(crate) fn open_for_maps(job: &Job) -> Op {
    Op::Create { path: job.id.mapping(), if_exists: IfExists::Refuse, mode: Some(0o600) }
}

async fn load_seal(files: &Files, job: &Job) -> Result<Option<Seal>> {
    match files.read_note(&job.id.seal()).await {
        Err(error) if error.kind == ErrorKind::NotFound => Ok(None),
        Ok(note) if note.is_empty() => Seal::from_record(&files.read(&job.id.seal()).await?).map(Some),
        note => Seal::from_record(&note?).map(Some),
    }
}
