//! A job's *origins*: which task committed each of its transactions, and what that task ran.
//!
//! A file's id names the transaction that made it, and so does the id of that task's "won" record. So tasks store nothing for
//! this. The records go with the job's folder, and the table that is made of them is kept as long as the job's name.

use pactfs_job_api::Stage;
use pactfs_job_api::job::{Job, TaskId};
use pactfs_job_api::record::encode;
use pactfs_types::{FsPath, InodeId, Position, Result, TxnId};
use serde::{Deserialize, Serialize};

use super::Ledger;
use super::name_record::Sessions;
use super::win_records::read_transactions;
use crate::planning::splits::MapTask;

/// Since format 4.
#[derive(Serialize, Deserialize)]
pub(crate) struct Origins {
    /// For each stage.
    commands: [Option<String>; 3],
    /// As in the spec.
    input: Vec<FsPath>,
    pub pinned_at: Position,
    files: Vec<MappedFile>,
    transactions: Vec<(TxnId, TaskId)>,
}

/// One file of the input. Since format 4.
#[derive(Serialize, Deserialize)]
pub(crate) struct MappedFile {
    pub path: FsPath,
    pub inode: InodeId,
    /// The words for each of its maps' parts.
    parts: Vec<String>,
}

impl Ledger {
    /// Of a job that has not been retired.
    pub async fn read_origins(&self, job: &Job, maps: &[MapTask]) -> Result<Origins> {
        let file = |maps: &[MapTask]| MappedFile {
            path: maps[0].path.clone(),
            inode: maps[0].inode,
            parts: maps.iter().map(MapTask::describe_part).collect(),
        };
        Ok(Origins {
            transactions: read_transactions(&self.client, job, maps.len() as u32).await?,
            commands: Stage::ALL.map(|stage| job.spec.program(stage).map(|program| program.command.clone())),
            input: job.spec.input.clone(),
            pinned_at: job.pinned_at.unwrap_or_default(),
            files: maps.chunk_by(|a, b| a.path == b.path).map(file).collect(),
        })
    }

    /// Like logs, they never use the namenodes' reserve.
    pub async fn store_origins(&self, job: &Job, maps: &[MapTask]) -> Result<Sessions> {
        let origins = self.read_origins(job, maps).await?;
        self.store_as(&self.outside_reserve, job, &job.name().origins(), &encode(&origins)).await?;
        let sessions = || origins.transactions.iter().map(|(txn, _)| txn.session);
        Ok(sessions().min().zip(sessions().max()))
    }
}

impl Origins {
    pub fn task_of(&self, txn: TxnId) -> Option<TaskId> {
        self.transactions.iter().find(|(known, _)| *known == txn).map(|&(_, task)| task)
    }

    /// With no stage, that of the last.
    pub fn command(&self, stage: Option<Stage>) -> Option<String> {
        stage.map_or(self.commands.iter().flatten().last(), |stage| self.commands[stage as usize].as_ref()).cloned()
    }

    /// A map's input, or else the job's. Each path comes with the words that go before it.
    pub fn inputs(&self, task: Option<TaskId>) -> Vec<(&str, &FsPath)> {
        match self.part_for(task) {
            Some((part, file)) => vec![(part, &file.path)],
            None => self.input.iter().map(|path| ("", path)).collect(),
        }
    }

    /// The files that those inputs stood for.
    pub fn files(&self, task: Option<TaskId>) -> &[MappedFile] {
        self.part_for(task).map_or(&self.files, |(_, file)| std::slice::from_ref(file))
    }

    fn part_for(&self, task: Option<TaskId>) -> Option<(&str, &MappedFile)> {
        let mut all = self.files.iter().flat_map(|file| file.parts.iter().map(move |part| (&part[..], file)));
        all.nth(task.filter(|task| task.stage == Stage::Map)?.index as usize)
    }
}
