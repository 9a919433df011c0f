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
    /// The words for each of its maps' parts. There are none if it shares the map of the file before it.
    parts: Vec<String>,
}

impl Ledger {
    /// Of a job that has not been retired.
    pub async fn read_origins(&self, job: &Job, maps: &[MapTask]) -> Result<Origins> {
        let mut files = Vec::new();
        for maps in maps.chunk_by(|a, b| a.path == b.path) {
            let parts = maps.iter().map(MapTask::describe_part).collect();
            files.push(MappedFile { path: maps[0].path.clone(), inode: maps[0].inode, parts });
            let further = maps[0].further_files().iter();
            files.extend(further.map(|it| MappedFile { path: it.path.clone(), inode: it.inode, parts: Vec::new() }));
        }
        Ok(Origins {
            transactions: read_transactions(&self.client, job, maps.len() as u32).await?,
            commands: Stage::ALL.map(|stage| job.spec.program(stage).map(|program| program.command.clone())),
            input: job.spec.input.clone(),
            pinned_at: job.pinned_at.unwrap_or_default(),
            files,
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
            Some((part, files)) => files.iter().map(|file| (part, &file.path)).collect(),
            None => self.input.iter().map(|path| ("", path)).collect(),
        }
    }

    /// The files that those inputs stood for.
    pub fn files(&self, task: Option<TaskId>) -> &[MappedFile] {
        self.part_for(task).map_or(&self.files, |(_, files)| files)
    }

    fn part_for(&self, task: Option<TaskId>) -> Option<(&str, &[MappedFile])> {
        let groups = self.files.chunk_by(|_, next| next.parts.is_empty());
        let mut all = groups.flat_map(|files| files[0].parts.iter().map(move |part| (&part[..], files)));
        all.nth(task.filter(|task| task.stage == Stage::Map)?.index as usize)
    }
}
