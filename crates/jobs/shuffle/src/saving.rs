//! Checkpointing runs to the filesystem, where they survive their worker. A saved run is the content of its map's "won"
//! record: its lines, and then a footer with its fingerprint and its index.

use std::io::{self, Write};
use std::sync::Arc;

use bytes::Bytes;
use pactfs_client::{Client, FileRange, Files, Staged, Stager};
use pactfs_host::Host;
use pactfs_job_api::failpoint::failpoint;
use pactfs_job_api::job::{Job, TaskId};
use pactfs_job_api::runs::RunId;
use pactfs_job_api::win::Win;
use pactfs_records::{Partitioning, RunIndex, Sorter};
use pactfs_types::config::COPIES_MIN;
use pactfs_types::op::{IfExists, Op, WriteAt};
use pactfs_types::{Error, FsPath, Result, wire};
use tokio::runtime::Handle;
use xxhash_rust::xxh3::Xxh3Default;

use crate::run::Run;

const PIECE_BYTES: u64 = 1 << 20;
/// Several times what the index of a job with the most reduces takes.
const FOOTER_BYTES_MAX: u64 = 4 << 20;

/// A run that is on datanodes, for a commit to put in a "won" record.
pub struct StoredRun {
    pub content: Staged,
    pub fingerprint: u64,
    pub index: RunIndex,
}

/// Sorts a map's output straight to the datanodes. It blocks.
pub fn sort_and_store(runtime: &Handle, txn: &Files, sorter: Sorter) -> pactfs_records::Result<StoredRun> {
    let mut writer = RunWriter { runtime, stager: txn.stager(Some(COPIES_MIN)), fingerprint: Xxh3Default::new() };
    let index = sorter.finish(&mut writer)?;
    let fingerprint = writer.fingerprint.digest();
    let content = runtime.block_on(writer.stager.finish_with(wire::encode(&(fingerprint, &index))));
    let content = content.map_err(|error| pactfs_records::Error::Write(io::Error::other(error)))?;
    Ok(StoredRun { content, fingerprint, index })
}

struct RunWriter<'a> {
    runtime: &'a Handle,
    stager: Stager,
    fingerprint: Xxh3Default,
}

impl Write for RunWriter<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.fingerprint.update(bytes);
        self.runtime.block_on(self.stager.write(Bytes::copy_from_slice(bytes))).map_err(io::Error::other)?;
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Copies a run from the worker to the datanodes. A failure to read it is an [`io::Error`] of its own, and one of the
/// filesystem's is wrapped in one.
pub async fn store(host: &Host, txn: &Files, run: &Arc<Run>) -> io::Result<Staged> {
    let mut stager = txn.stager(Some(COPIES_MIN));
    for start in (0..run.bytes()).step_by(PIECE_BYTES as usize) {
        let (piece, run) = (start..run.bytes().min(start + PIECE_BYTES), run.clone());
        let piece = if run.is_in_memory() { run.read(piece) } else { host.blocking(move || run.read(piece)).await };
        stager.write(piece?).await.map_err(io::Error::other)?;
    }
    stager.finish_with(wire::encode(&(run.fingerprint, &run.index))).await.map_err(io::Error::other)
}

/// Saves a run that the job's seal names, unless someone has. If the job has fallen back or ended since, the record's
/// folder is gone.
pub(crate) async fn save_run(
    host: &Host,
    client: &Client,
    job: &Job,
    id: RunId,
    win: &Win,
    run: &Arc<Run>,
) -> Result<()> {
    let record = &job.win(TaskId::map(id.map));
    let save = |txn: pactfs_client::Transaction| async move {
        if txn.exists(record).await? {
            return Ok(());
        }
        failpoint("saving-run").await;
        txn.commit_with(making_record(host, &txn, record, win, run).await?).await
    };
    client.transact(save).await
}

/// Before the seal, commits a map that had left its run with this worker, just as if it had saved the run at once.
/// Returns whether this run counts, which it does not if another attempt has committed first.
pub(crate) async fn commit_run(
    host: &Host,
    client: &Client,
    job: &Job,
    id: RunId,
    win: &Win,
    run: &Arc<Run>,
) -> Result<bool> {
    let record = &job.win(TaskId::map(id.map));
    let commit = |txn: pactfs_client::Transaction| async move {
        if txn.exists(record).await? {
            let recipe = |win: &Win| win.run.as_ref().map(|run| run.recipe);
            return Ok(recipe(&Win::from_note(&txn.read_note(record).await?)?) == recipe(win));
        }
        // Sealing takes this marker away, having chosen some attempt's run. Looking now may spare the upload.
        txn.lstat(&job.id.mapping()).await?;
        failpoint("saving-run").await;
        txn.commit_with(making_record(host, &txn, record, win, run).await?).await.map(|()| true)
    };
    client.transact(commit).await
}

/// Stores a run, and returns the operations that make its record.
async fn making_record(host: &Host, txn: &Files, record: &FsPath, win: &Win, run: &Arc<Run>) -> Result<Vec<Op>> {
    let unwrap = |why: io::Error| why.downcast().unwrap_or_else(|why| Error::corrupt(why.to_string()));
    let content = store(host, txn, run).await.map_err(unwrap)?;
    Ok(vec![
        Op::Create { path: record.clone(), if_exists: IfExists::Refuse, mode: None },
        content.write_op(record, WriteAt::Offset(0)),
        Op::WriteNote { path: record.clone(), note: win.clone().saved().to_note() },
    ])
}

pub(crate) async fn load_indexes(files: &Files, job: &Job, runs: &[RunId]) -> Result<Vec<RunIndex>> {
    let footer =
        |run: &RunId| FileRange { path: job.win(TaskId::map(run.map)), offset: run.bytes, length: FOOTER_BYTES_MAX };
    let partitioning = job.spec.reduce.as_ref().map_or(Partitioning::WHOLE, |reduce| reduce.partitioning());
    let footers = files.read_many(&Vec::from_iter(runs.iter().map(footer))).await?;
    let index_in = |(run, footer): (&RunId, Result<Bytes>)| {
        // The submitter can have changed it.
        match wire::decode_within::<(u64, RunIndex)>(&footer?, wire::USER_VALUES_MAX) {
            Ok(((fingerprint, index), _)) if fingerprint == run.fingerprint && index.suits(partitioning) => Ok(index),
            _ => Err(Error::corrupt(format!("the saved output of map {} is damaged", run.map))),
        }
    };
    runs.iter().zip(footers).map(index_in).collect()
}
