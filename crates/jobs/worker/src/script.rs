//! A test double for commands. The simulator gives a worker a [`Script`], which runs in place of a task's processes.

use std::sync::Arc;

use bytes::Bytes;
use futures::future::BoxFuture;
use pactfs_client::{Files, TrackedSnapshot};
use pactfs_job_api::Stage;

/// Runs in place of every command, and gives nothing if the command fails. Dropping the future kills it.
pub type Script = Arc<dyn Fn(ScriptInput) -> BoxFuture<'static, Option<ScriptOutput>> + Send + Sync>;

/// What a command would find in its environment and on its stdin.
pub struct ScriptInput {
    pub job: String,
    /// As in [`JobStatus`](pactfs_job_api::JobStatus).
    pub job_id: String,
    pub stage: Stage,
    pub task: u32,
    pub attempt: u32,
    /// A reduce's lines, or the line of an `each-line` map. Files are not fed to scripts.
    pub stdin: Bytes,
    pub txn: Files,
    /// The job's pinned snapshot, from which a map's input is read.
    pub pinned: Files,
    /// What `$PACTFS_DATA` would show.
    pub data: Option<Arc<TrackedSnapshot>>,
}

pub struct ScriptOutput {
    pub stdout: Bytes,
    /// Whether it read or changed anything in its transaction.
    pub used_txn: bool,
}
