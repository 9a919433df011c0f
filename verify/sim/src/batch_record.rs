//! What a run with `--batch` records of its batch scripts.

use std::collections::{BTreeMap, BTreeSet};

use pactfs_job_api::scripts::{ScriptId, ScriptRunId, ScriptStatus};
use pactfs_types::{FsPath, Result};

#[derive(Default)]
pub struct BatchRecord {
    /// By name, what its submitter was told.
    pub submitted: BTreeMap<String, Result<ScriptId>>,
    pub begun: BTreeSet<ScriptRunId>,
    /// How much each run had written just after it was first reported over.
    pub written: BTreeMap<ScriptRunId, u64>,
    /// As each was first seen to have ended.
    pub ended: BTreeMap<ScriptId, ScriptStatus>,
}

/// A run makes this file longer with each commit.
pub fn file_of(run: ScriptRunId) -> FsPath {
    format!("/run-{run}").parse().expect("it is a path")
}
