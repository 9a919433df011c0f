//! The simulator's seam: a [`Script`] stands in for a task's processes, and the rest of the attempt is the real one.

use std::sync::Arc;

use bytes::Bytes;
use futures::future::BoxFuture;
use pactfs_client::Files;
use pactfs_records::Sorter;

use super::{Attempt, Printed, Ran};
use crate::Stage;
use crate::protocol::{Input, Progress};
use crate::reads::Reads;
use crate::shuffle::ReduceInput;
use crate::worker::setback::{Fallible, Setback};

/// Runs in place of every command, and gives nothing if the command fails. Dropping the future kills it.
pub type Script = Arc<dyn Fn(ScriptInput) -> BoxFuture<'static, Option<ScriptOutput>> + Send + Sync>;

/// What a command would find in its environment and on its stdin.
pub struct ScriptInput {
    pub job: String,
    /// As in [`JobStatus`](crate::JobStatus).
    pub job_id: String,
    pub stage: Stage,
    pub task: u32,
    pub attempt: u32,
    /// A reduce's lines, or the line of an `each-line` map. Files are not fed to scripts.
    pub stdin: Bytes,
    pub txn: Files,
}

pub struct ScriptOutput {
    pub stdout: Bytes,
    /// Whether it read or changed anything in its transaction.
    pub used_txn: bool,
}

impl Attempt {
    pub(super) async fn run_script(&self, script: &Script, number: u32) -> Fallible<Ran> {
        let (spec, task) = (&self.job.job.spec, self.assignment.attempt.task);
        let (txn, stdin) = tokio::try_join!(self.begin(), self.whole_input())?;
        let (job, job_id, input_bytes) = (spec.name.clone(), self.job.job.id.to_string(), stdin.len() as u64);
        let input =
            ScriptInput { job, job_id, stage: task.stage, task: task.index, attempt: number, stdin, txn: txn.files() };

        let slot = self.take_slot().await?;
        self.note_start();
        let ScriptOutput { stdout, used_txn } = tokio::select! {
            biased;
            Err(error) = txn.ended() => Err(error.into()),
            output = script(input) => output.ok_or_else(|| Setback::Failed("exited with status 1".to_owned())),
        }?;
        let printed = match (task.stage, &spec.reduce) {
            (Stage::Setup, _) => Printed::Nothing,
            (Stage::Map, Some(reduce)) => {
                let mut sorter = Sorter::new(reduce.partitioning(), self.shop.budget.clone());
                sorter.push(&stdout)?;
                Printed::ForReduces(sorter)
            }
            _ => Printed::Part(txn.stager(None).finish_with(stdout).await?),
        };
        drop(slot);
        self.report(Progress::Committing);
        let (reads, last_ops) = (Reads::default(), Vec::new());
        Ok(Ran {
            txn,
            used_txn,
            input_bytes,
            printed,
            reads,
            output_bytes: 0,
            last_ops,
            folder: None,
            data_folder: None,
        })
    }

    async fn whole_input(&self) -> Fallible<Bytes> {
        Ok(match &self.assignment.input {
            Input::Line { line, .. } => [&line[..], b"\n"].concat().into(),
            Input::Shuffle => {
                let (job, routes) = (self.job.job.clone(), self.routes()?.clone());
                let input = ReduceInput { job, routes, reduce: self.assignment.attempt.task.index };
                input.merge_in_memory(&self.shop.depot, &self.shop.budget).await?.into()
            }
            Input::Nothing | Input::File { .. } => Bytes::new(),
        })
    }
}
