//! The interface of the map/reduce engine: job specs, the job client, the scheduler's protocol, and the records that a
//! job keeps in the filesystem. Programs that only submit or watch jobs need this crate alone.
//!
//! A [`JobClient`] gives a [`Submission`] to the active scheduler (`pactfs-scheduler`), which records it in the
//! filesystem and hands its tasks to workers (`pactfs-worker`). The engine is built on nothing but the filesystem's
//! transactions. Three facts make a job's output appear exactly once, whichever node dies and whenever it does:
//!
//! 1. An *attempt* at a task is one transaction, which also creates that task's ["won" record](win). Only one
//!    transaction can create that file, so only one of a task's attempts commits.
//! 2. *Publication* is one transaction, which renames the output into place and marks the job published.
//! 3. Both read the job's folder, which is removed when the job ends and never comes back. So neither can commit late.
//!
//! There is one exception to the first. A short map that only prints lines for the reduces commits nothing, and its
//! output stays on its worker. `pactfs-shuffle` explains how it still counts once.
//!
//! Everything else, such as who runs what and when a task is run twice, affects only how long a job takes. Read [`job`]
//! first, then the scheduler's `ledger` and the worker's `attempt`.
//!
//! | module | owns |
//! |---|---|
//! | [`spec`] with `glob`, [`submission`] | what a user writes and ships |
//! | `client`, with `log_follower`, [`kept_logs`] and `cancellation` | what a user can do with jobs |
//! | `report`, `resources` | what users are told about jobs and workers |
//! | [`queues`], `counted` | how workers are divided between kinds of work, and GPUs and their like |
//! | [`job`], [`win`], [`runs`] | what the scheduler and workers agree on: a job's folders, and its tasks' results |
//! | [`record`] | the format of the scheduler's records |
//! | [`reads`] | what tasks saw, and whether that has changed since |
//! | [`protocol`], [`link`], [`worker_stream`] | the messages that a scheduler takes, finding the active one, and a worker's stream to it |
//! | [`scripts`], `script_client` | batch scripts, which are a light kind of task |
//! | [`failpoint`] | holding a node at a chosen step, for tests |

#![forbid(unsafe_code)]

pub mod cancellation;
mod client;
mod counted;
pub mod failpoint;
mod glob;
pub mod job;
pub mod kept_logs;
pub mod link;
mod log_follower;
pub mod protocol;
pub mod queues;
pub mod reads;
pub mod record;
mod report;
mod resources;
pub mod restore;
pub mod runs;
mod script_client;
pub mod scripts;
pub mod spec;
pub mod submission;
pub mod win;
pub mod worker_stream;

pub use cancellation::cancel_without_scheduler;
pub use client::JobClient;
pub use counted::Counted;
pub use log_follower::LogNews;
pub use protocol::SchedulerTimeouts;
pub use queues::Wait;
pub use report::{
    AttemptOutcome, AttemptReport, Interruption, JobCounters, JobState, JobStatus, Origin, Rival, SchedulerStatus,
    ScriptCounts, Stage, StageStatus, UserStatus, Waste, WorkerMessages, WorkerSickness, WorkerStatus,
};
pub use resources::Resources;
pub use script_client::ScriptClient;
pub use submission::Submission;

pub use crate::job::JobId;
