//! Running an attempt in the simulator: a [`Script`] stands in for the task's processes, and the rest of the attempt is
//! the real one.

use bytes::Bytes;
use pactfs_job_api::Stage;
use pactfs_job_api::protocol::Input;
use pactfs_job_api::reads::Reads;
use pactfs_records::Sorter;
use pactfs_shuffle::ReduceInput;

use super::{CommandResults, Printed, RunningAttempt};
use crate::error::{AttemptError, AttemptResult};
use crate::script::{Script, ScriptInput, ScriptOutput};

impl RunningAttempt {
    pub(super) async fn run_script(&self, script: &Script, number: u32) -> AttemptResult<CommandResults> {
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
            output = script(input) => output.ok_or_else(|| AttemptError::Failed("exited with status 1".to_owned())),
        }?;
        let printed = match (task.stage, &spec.reduce) {
            (Stage::Setup, _) => Printed::Nothing,
            (Stage::Map, Some(reduce)) => {
                let mut sorter = Sorter::new(reduce.partitioning(), self.context.budget.clone());
                sorter.push(&stdout)?;
                Printed::ForReduces(sorter)
            }
            _ => Printed::Part(txn.stager(None).finish_with(stdout).await?),
        };
        drop(slot);
        self.note_exit();
        let (reads, last_ops) = (Reads::default(), Vec::new());
        Ok(CommandResults {
            txn,
            used_txn,
            input_bytes,
            printed,
            reads,
            output_bytes: 0,
            last_ops,
            folder: None,
            data_folder: None,
            write_behind: Default::default(),
        })
    }

    async fn whole_input(&self) -> AttemptResult<Bytes> {
        Ok(match &self.assignment.input {
            Input::Line { line, .. } => [&line[..], b"\n"].concat().into(),
            Input::Shuffle => {
                let (job, routes) = (self.job.job.clone(), self.routes()?.clone());
                let input = ReduceInput { job, routes, reduce: self.assignment.attempt.task.index };
                input.merge_in_memory(&self.context.shuffle_store, &self.context.budget).await?.into()
            }
            Input::Nothing | Input::File { .. } => Bytes::new(),
        })
    }
}
