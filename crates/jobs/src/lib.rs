//! Map/reduce on pactfs.

mod report;

use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use pactfs_host::{Host, Listener, Network};
use pactfs_types::config::Roster;
use pactfs_types::{NodeName, Result};

pub use report::*;

/// A checked spec, with the local files that it ships.
pub struct Submission;

impl Submission {
    /// Errors read `FILE:LINE: what is wrong`.
    pub fn load(_spec_file: &Path) -> Result<Self> {
        todo!()
    }
    /// `files` are relative to `folder`.
    pub fn parse(_text: &str, _folder: &Path) -> Result<Self> {
        todo!()
    }
    pub fn name(&self) -> &str {
        todo!()
    }
}

/// Finds the active scheduler, and rides out a change of scheduler for up to `timeout`.
#[derive(Clone)]
pub struct JobClient;

impl JobClient {
    pub fn new(_host: &Host, _network: &Arc<dyn Network>, _roster: &Roster, _timeout: Duration) -> Self {
        todo!()
    }
    /// Returns once the job is durable.
    pub async fn submit(&self, _job: &Submission) -> Result<JobStatus> {
        todo!()
    }
    /// Returns the final status, and tells `progress` of the others a few times a second.
    pub async fn wait(&self, _name: &str, _progress: impl FnMut(&JobStatus) + Send) -> Result<JobStatus> {
        todo!()
    }
    /// Submits and waits.
    pub async fn run(&self, _job: &Submission, _progress: impl FnMut(&JobStatus) + Send) -> Result<JobStatus> {
        todo!()
    }
    pub async fn status(&self, _name: &str) -> Result<JobStatus> {
        todo!()
    }
    /// Every job, by name.
    pub async fn list(&self) -> Result<Vec<JobStatus>> {
        todo!()
    }
    /// The timeline and the logs: every attempt, with the end of its stderr, in order of starting.
    pub async fn attempts(&self, _name: &str) -> Result<Vec<AttemptReport>> {
        todo!()
    }
    /// Returns the final status, which is not `Cancelled` if the job had ended otherwise.
    pub async fn cancel(&self, _name: &str) -> Result<JobStatus> {
        todo!()
    }
    pub async fn scheduler_status(&self) -> Result<SchedulerStatus> {
        todo!()
    }
}

pub struct SchedulerConfig {
    pub name: NodeName,
    pub roster: Roster,
}

impl SchedulerConfig {
    pub fn new(name: NodeName, roster: Roster) -> Self {
        Self { name, roster }
    }
}

/// Runs until dropped.
pub struct Scheduler;

impl Scheduler {
    pub fn start(
        _host: Host,
        _network: Arc<dyn Network>,
        _listener: Box<dyn Listener>,
        _config: SchedulerConfig,
    ) -> io::Result<Self> {
        todo!()
    }
}

pub struct WorkerConfig {
    pub name: NodeName,
    pub roster: Roster,
    /// Scratch space, emptied at start. Keep no keys in it.
    pub folder: PathBuf,
    pub slots: u32,
    /// The machine, as its datanodes name it.
    pub host: String,
    /// On a shared cluster: otherwise unused user ids, one of which each submitter's tasks run under. Needs root.
    pub task_accounts: Option<Range<u32>>,
}

impl WorkerConfig {
    pub fn new(name: NodeName, roster: Roster, folder: PathBuf, slots: u32, host: String) -> Self {
        Self { name, roster, folder, slots, host, task_accounts: None }
    }
}

/// Runs until dropped. It listens on no port.
pub struct Worker;

impl Worker {
    pub fn start(_host: Host, _network: Arc<dyn Network>, _config: WorkerConfig) -> io::Result<Self> {
        todo!()
    }
}

/// Call this first in `main`, before any thread starts. Workers start their own program again as the warden of each
/// slot's processes; in such a process this does not return.
pub fn become_warden_if_asked() {}
