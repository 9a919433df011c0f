//! Running an attempt in the simulator: a [`Script`] stands in for the task's processes, and the rest of the attempt is
//! the real one.

use std::sync::Arc;

use bytes::Bytes;
use pactfs_job_api::Stage;
use pactfs_job_api::protocol::Input;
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
        let data = if spec.reads_data() { Some(Arc::new(self.job.data().await?)) } else { None };
        let (stage, task_index, files) = (task.stage, task.index, txn.files());
        let input = ScriptInput {
            job,
            job_id,
            stage,
            task: task_index,
            attempt: number,
            stdin,
            txn: files,
            pinned: self.job.client.at(&self.job.job.pin),
            data: data.clone(),
        };

        let slot = self.take_slot().await?;
        self.note_start();
        // A script's waits are not measured, so some lend their slots by chance.
        let loan = self.set_lending(self.may_lend(&slot) && self.context.host.random().is_multiple_of(4));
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
        drop((loan, slot));
        self.note_exit();
        let (rows, _, commit_adds_rows) =
            self.collect_rows(used_txn.then_some(&txn), Vec::new(), data.as_deref()).await?;
        Ok(CommandResults {
            txn,
            used_txn,
            input_bytes,
            printed,
            rows,
            commit_adds_rows,
            output_bytes: 0,
            last_ops: Vec::new(),
            folder: None,
            machine_paths: Vec::new(),
            link_targets: Vec::new(),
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
            Input::Nothing | Input::File { .. } | Input::Files(_) => Bytes::new(),
        })
    }
}
