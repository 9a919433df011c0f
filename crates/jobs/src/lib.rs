//! Map/reduce on pactfs, built on nothing but its transactions.
//!
//! A [`JobClient`] gives a [`Submission`] to the active [`Scheduler`], which records it in the filesystem and hands its
//! tasks to [`Worker`]s. Three facts make a job's output appear exactly once, whoever dies when:
//!
//! 1. An attempt is one transaction, which also creates its task's "won" record. So of a task's attempts one commits.
//! 2. Publication is one transaction, which renames the output and marks the job published.
//! 3. Both read the job's folder, which goes when the job ends and never comes back.
//!
//! A short map that only prints for reduces commits nothing, and its output stays on its worker. `shuffle` says how it
//! still counts once, and why losing that output cannot change an answer.
//!
//! Everything else here, such as who runs what and when a task is run twice, affects only how long a job takes.
//! Read `job.rs` first, then `scheduler/ledger.rs` and `worker/attempt.rs`.

mod cancellation;
mod job;
mod job_client;
mod link;
mod log_follower;
pub mod protocol;
mod reads;
mod report;
mod resources;
mod scheduler;
mod shuffle;
mod spec;
mod submission;
mod waypoint;
mod worker;

pub use cancellation::cancel_without_scheduler;
pub use job::JobId;
pub use job_client::JobClient;
pub use log_follower::LogNews;
pub use report::{
    AttemptOutcome, AttemptReport, Counters, Interruption, JobState, JobStatus, Rival, SchedulerStatus, Sickness,
    Stage, StageStatus, UserStatus, Waste, WorkerStatus,
};
pub use resources::Resources;
pub use scheduler::{Scheduler, SchedulerConfig};
pub use submission::Submission;
pub use worker::{
    Descendants, HeartbeatSide, Script, ScriptInput, ScriptOutput, WAITING_NAME, Worker, WorkerConfig,
    become_warden_if_asked, restore_withheld,
};
