//! What users, workers and standbys ask of the scheduler. Any request may be repeated.
//!
//! A worker always has one `Poll` waiting, so it hears of work at once, and reports the newest *state* of its attempts
//! rather than events. After any error it enrols again with all that it holds, and that one path also serves a change
//! of scheduler, a pause and a partition. No answer rests on these messages: the filesystem decides who won.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use pactfs_records::Split;
use pactfs_types::{Error, FsPath, NodeName, wire};
use serde::{Deserialize, Serialize};

use crate::job::{AttemptId, Job, JobId, TaskId, Term, Win};
use crate::shuffle::{Generation, Recipe, Routes, RunId, Saving, Starved};
use crate::spec::Mistake;
use crate::{AttemptReport, JobStatus, Resources, Rival, SchedulerStatus};

/// The longest that the scheduler holds a request for want of news, so that silence soon means trouble.
pub const HOLD_TIME: Duration = Duration::from_millis(300);
/// A scheduler or a worker that is silent for this long may be paused or cut off, and others look for a way round it.
pub const SILENCE_MAX: Duration = Duration::from_millis(1200);
/// A worker that is silent for this long is given up.
pub const GIVE_UP_AFTER: Duration = Duration::from_secs(30);

/// The runs that a worker has, each with its map and what that reported.
pub type Shelves = Vec<(JobId, Vec<(u32, Arc<Win>)>)>;

pub struct Scheduling;

impl wire::Protocol for Scheduling {
    type Request = Request;
    type Response = Result<Response, Refusal>;
}

/// A request may arrive when its sender has long had an answer, or given up. So one that would replace, resume or cancel a
/// job must name that as the `holder` of the name, which it learns from [`Refusal::HeldBy`].
#[derive(Debug, Serialize, Deserialize)]
pub enum Request {
    /// The body is the job's bundle, and `nonce` tells a repeat from a new submission. Answered by `Job`.
    Submit { spec: String, nonce: u64, again: bool, holder: Option<JobId> },
    /// Answered by `Job`.
    Resume { job: WhichJob, nonce: u64, holder: Option<JobId> },
    /// With an `id`, it is about that job even if the name has passed to another. Answered by `Job`; with `hold`, only
    /// once the job ends or [`HOLD_TIME`] has passed.
    Status { job: WhichJob, id: Option<String>, hold: bool },
    /// About a published job: in all respects, or only in what its tasks, and those of the jobs that it waited for, saw
    /// beside their input. Answered by `Staleness`.
    Check { job: WhichJob, id: String, only_reads: bool },
    /// Answered by `Job`, once it has ended.
    Cancel { job: WhichJob, holder: Option<JobId> },
    /// Answered by `Jobs`.
    List { after: Option<String> },
    /// Answered by `Attempts`: those not yet saved, and the saved pages that follow `after`.
    Attempts { job: WhichJob, after: Option<String> },
    /// Answered by `Logs` after [`HOLD_TIME`]: the attempts that have ended or written to stderr since `after`.
    Logs { job: WhichJob, after: Option<LogPosition> },
    /// Answered by `Overview`.
    Overview,

    /// From a standby. Answered by `Done` after [`HOLD_TIME`].
    Watch,

    /// On a connection that carries nothing else. Answered by `Done` when the next is due.
    /// `disk_wait` is how long its scratch disk has so far kept a small write waiting.
    Heartbeat { worker: NodeName, disk_wait: Duration },
    /// Answered by `Enrolled`.
    Enrol(Enrol),
    /// `received` counts this enrolment's orders so far. Answered by `Orders`, which follow those.
    Poll { enrolment: Enrolment, received: u64 },
    /// `sent` counts this enrolment's reports so far. Answered by `Noted`.
    Report { enrolment: Enrolment, sent: u64, updates: Vec<Update> },
    /// Answered by `Done`.
    Glimpses { enrolment: Enrolment, glimpses: Vec<Glimpse> },
    /// For a reduce that cannot get these maps' runs from their holder, or needs all runs saved. Answered by `Saving`.
    WantSaved { job: JobId, generation: Generation, maps: Option<Vec<u32>> },
    /// What came of an [`Order::Save`]: the runs that are saved, or why they are not. Answered by `Done`.
    Saved { job: JobId, generation: Generation, holder: NodeName, saved: Result<Vec<RunId>, String> },
}

#[derive(Debug, Serialize, Deserialize)]
pub struct WhichJob {
    /// The caller, if none. Only an administrator may name another.
    pub user: Option<String>,
    pub name: String,
}

#[derive(Debug, Serialize, Deserialize)]
#[allow(clippy::large_enum_variant, reason = "it is encoded as soon as it is made")]
pub enum Response {
    Done,
    Job(JobStatus),
    /// What has changed, if anything.
    Staleness(Option<String>),
    Jobs {
        jobs: Vec<JobStatus>,
        next_after: Option<String>,
    },
    Attempts {
        attempts: Vec<(AttemptId, AttemptReport)>,
        next_after: Option<String>,
    },
    /// There is no `next_after` once the job has ended.
    Logs {
        attempts: Vec<(AttemptId, AttemptReport)>,
        next_after: Option<LogPosition>,
    },
    Overview(SchedulerStatus),
    Enrolled(Enrolment),
    Orders(Vec<Order>),
    Noted(Backup),
    Saving(Saving),
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Refusal {
    /// Ask another scheduler.
    Standby,
    /// Likewise, but the request may have been carried out.
    Deposed,
    /// Enrol again.
    NotEnrolled,
    Mistake(Mistake),
    Failed(Error),
    /// Nothing was done. Ask again with this as the `holder`, if it is still wanted.
    HeldBy(JobId),
}

impl From<Error> for Refusal {
    fn from(error: Error) -> Self {
        Self::Failed(error)
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Enrol {
    pub worker: NodeName,
    pub application: Application,
    pub host: String,
    /// Where other workers reach it.
    pub addr: Arc<str>,
    pub capacity: Resources,
    /// The latest that this worker has served, so that a deposed scheduler cannot win it back.
    pub term_seen: Term,
    pub held: Vec<Update>,
    pub shelves: Shelves,
    pub lines: Vec<KeptLine>,
}

/// A line of a timeline, which the attempt's worker keeps in case the scheduler dies before it has saved it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct KeptLine {
    pub job: JobId,
    pub id: AttemptId,
    pub report: AttemptReport,
}

/// Changes to the lines that a worker keeps.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Backup {
    pub keep: Vec<KeptLine>,
    pub drop: Vec<AttemptId>,
}

/// Tells a worker that has restarted from one that has only dialed again, and a new [`Enrol`] from a repeat.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Application {
    /// Drawn at random when it starts.
    pub process: u64,
    pub number: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Enrolment {
    pub worker: NodeName,
    pub term: Term,
    pub number: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Order {
    /// Precedes an enrolment's first `Run` for this job, and comes again if the job falls back.
    Learn(Arc<Job>),
    /// For the job's reduces that follow.
    Route(JobId, Arc<Routes>),
    Run(Assignment),
    /// Another attempt has won, or the job has ended.
    Stop(AttemptId),
    /// Frees the job's runs too.
    Forget(JobId),
    /// Send glimpses of the job's attempts whose stderr has grown, or of `all` that have any.
    Show {
        job: JobId,
        all: bool,
    },
    /// Put these runs in the filesystem.
    Save {
        job: JobId,
        runs: Vec<RunId>,
    },
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Attempt {
    pub id: AttemptId,
    pub job: JobId,
    /// As it was when the attempt was made. If the job has fallen back since, nothing that the attempt did counts.
    pub generation: Generation,
    pub task: TaskId,
    /// `PACTFS_ATTEMPT`.
    pub number: u32,
    pub duplicate: bool,
    /// It runs beyond its worker's slots, and so waits for none.
    pub spare: bool,
    pub local: bool,
    /// Reserved for it on its worker, which enforces the memory.
    pub allowance: Resources,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Assignment {
    pub attempt: Attempt,
    pub input: Input,
    /// Whether an earlier attempt may have committed unheard, which is worth a look before running the command.
    pub maybe_won: bool,
    pub run: RunPolicy,
}

/// What a map whose output goes to reduces is to do with its run.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RunPolicy {
    /// How many maps the job has, which says how large a sample each reports.
    pub maps: u32,
    /// Even if the map changes nothing.
    pub save: bool,
    /// The job's seal names this run, and the attempt is only to make it again.
    pub recompute: Option<Recipe>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Input {
    Nothing,
    /// With no split, a file whose name alone is given.
    File {
        path: FsPath,
        split: Option<Split>,
    },
    /// One line of this file, without its newline.
    Line {
        path: FsPath,
        line: Bytes,
    },
    /// As the last [`Order::Route`] says.
    Shuffle,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Update {
    pub attempt: Attempt,
    pub progress: Progress,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Progress {
    /// For its input, or for a slot.
    Waiting,
    Running {
        asleep: bool,
        /// Read and written by its processes so far, roughly.
        moved_bytes: u64,
    },
    /// Its commands have exited and its slot is free.
    Committing,
    /// It waited too long for a slot, and never ran.
    Returned,
    Ended(Arc<Ending>),
}

impl Progress {
    pub fn is_final(&self) -> bool {
        matches!(self, Self::Returned | Self::Ended(_))
    }
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub struct Ending {
    pub verdict: Verdict,
    /// Since it got its slot.
    pub duration: Duration,
    pub usage: Usage,
    pub stderr: String,
    pub stderr_lines: u64,
}

/// Of a running attempt, for people to read.
#[derive(Debug, Serialize, Deserialize)]
pub struct Glimpse {
    pub attempt: AttemptId,
    pub stderr: String,
    pub stderr_lines: u64,
    /// If its command has exited: the descendants that have not.
    pub waiting_for: Option<String>,
}

/// In one scheduler's feed of a job's logs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogPosition(pub Term, pub u64);

/// What an attempt's commands used.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Usage {
    pub cpu_ms: u64,
    pub peak_memory_bytes: u64,
    /// Read and written.
    pub moved_bytes: u64,
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub enum Verdict {
    /// Or, of a map that changed nothing, it has shelved its run. This worker answers for a map's run in either case.
    Committed(Win),
    /// This worker holds the run, which may differ from the one that was wanted.
    Recomputed(Win),
    /// A recomputation failed.
    Mismatched(String),
    /// Of a reduce.
    Starved(Starved),
    /// Another attempt has committed this.
    Beaten(Win),
    Stopped,
    /// By the task's own fault.
    Failed(String),
    /// It passed its allowance, or one of its processes was killed for memory. That is its own fault too.
    OutOfMemory(String),
    /// Another task has left the same file in the output, so no attempt can succeed.
    Clashed(String),
    Conflicted(Rival, String),
    /// By the filesystem.
    CutShort(String),
    /// The datanodes were full.
    NoRoom(String),
    /// By trouble on the worker.
    Interrupted(String),
}
