//! The scheduler's RPC protocol: what users, workers and standby schedulers ask of it. Every request is idempotent.
//!
//! A worker enrols with a call, and then opens a stream, on which it sends [`Report`]s and the scheduler pushes [`Orders`].
//! Reporting is level-triggered: a worker sends the newest *state* of each attempt rather than a list of events. After any error
//! it enrols again and sends all that it holds, and that one path also recovers from a change of scheduler, a pause or
//! a partition. A short task costs one message each way:
//!
//! ```text
//! worker                                    scheduler
//! Enrol { capacity, held: [] }         ->
//!                                      <-   Enrolled
//! Report []                            ->   a heartbeat, which opens the stream
//!                                      <-   Orders [Learn(job), Run(map 17)]
//! Report [map 17 Ended(Committed)]     ->   counts map 17 as done
//!                                      <-   Orders [Run(map 18)], which confirms the end of map 17
//! ```
//!
//! Losing these messages can waste work, but cannot change a job's output: the filesystem decides which attempt won.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use pactfs_records::Split;
use pactfs_types::delegation::Warrant;
use pactfs_types::format::Since;
use pactfs_types::{Error, FsPath, NAME_BYTES_MAX, NodeName, User, wire};
use serde::{Deserialize, Serialize};

use crate::counted::Counted;
use crate::job::{AttemptId, Job, JobId, JobName, TaskId, Term};
use crate::queues::QueueChange;
use crate::report::{AttemptReport, JobStatus, Origin, Rival, SchedulerStatus};
use crate::resources::Resources;
use crate::runs::{Generation, Recipe, Saving, Starved};
use crate::runs::{PushPlan, Routes, RoutesId, RunId};
use crate::scripts::{EXCHANGE_HOLD_TIME, ScriptOrder, ScriptRequest, ScriptResponse, ScriptUpdate};
use crate::spec::Mistake;
use crate::win::Win;

/// The longest that the scheduler holds a request for want of news, so that silence soon means trouble.
pub const HOLD_TIME: Duration = Duration::from_millis(300);
/// A scheduler that is silent for this long may be paused or cut off, and its callers try the others too.
pub const SILENCE_MAX: Duration = Duration::from_millis(1200);

/// A scheduler that has had nothing to tell a worker for this long answers its next report anyway, to show that it is there.
pub const ANSWER_GAP: Duration = Duration::from_millis(1200);
/// The longest that a scheduler holds [`Request::AwaitTerm`].
pub const LIFELINE_HOLD_TIME: Duration = Duration::from_secs(20);
/// Heartbeats carry the news that is not urgent, which should not grow much older than this.
const HEARTBEAT_GAP_MAX: Duration = Duration::from_secs(1);

/// The timeouts that a site may change. The first two are stretched while answers have lately come late.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SchedulerTimeouts {
    /// After this a standby challenges the active scheduler for its lease.
    pub scheduler_silence: Duration,
    /// After this a worker is suspected, which can be undone.
    pub worker_silence: Duration,
    /// After this a worker is given up, and its attempts are interrupted.
    pub worker_grace: Duration,
}

impl Default for SchedulerTimeouts {
    fn default() -> Self {
        Self { scheduler_silence: SILENCE_MAX, worker_silence: SILENCE_MAX, worker_grace: Duration::from_secs(30) }
    }
}

impl SchedulerTimeouts {
    /// The longest that a healthy worker sends nothing. Two heartbeats fit in `worker_silence`, with time to spare.
    pub fn heartbeat_gap(&self) -> Duration {
        (self.worker_silence * 2 / 5).min(HEARTBEAT_GAP_MAX)
    }
}

/// The runs that a worker holds, by job. Each comes with its map's number and what that map reported.
pub type HeldRuns = Vec<(JobId, Vec<(u32, Arc<Win>)>)>;

/// The protocol that schedulers serve.
pub struct Scheduling;

impl wire::Protocol for Scheduling {
    type Request = Request;
    type Response = Result<Response, Refusal>;
}

/// The job that has a name, from when it is submitted or resumed until it is resumed again. Since format 2.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Holder {
    pub id: JobId,
    /// That of the request which made or last resumed it.
    pub nonce: u64,
}

/// A request may arrive when its sender has long had an answer, or given up. So one that would replace, resume or cancel a
/// job must name that as the `holder` of the name, which it learns from [`Refusal::HeldBy`].
#[derive(Debug, Serialize, Deserialize)]
pub enum Request {
    /// The body is the job's bundle, and `nonce` tells a repeat from a new submission. Answered by `Job`.
    Submit {
        spec: String,
        nonce: u64,
        again: bool,
        holder: Option<Holder>,
        #[serde(with = "Since::<6>")]
        fence: Option<Box<Warrant>>,
    },
    /// Answered by `Job`.
    Resume {
        job: WhichJob,
        accept: Vec<FsPath>,
        nonce: u64,
        holder: Option<Holder>,
        #[serde(with = "Since::<4>")]
        skip_failed: bool,
        #[serde(with = "Since::<6>")]
        fence: Option<Box<Warrant>>,
    },
    /// With an `id`, it is about that job even if the name has passed to another. Answered by `Job`; with `hold`, only
    /// once the job ends or [`HOLD_TIME`] has passed.
    Status { job: WhichJob, id: Option<String>, hold: bool },
    /// About a published job: in all respects, or only in what its tasks, and those of the jobs that it waited for, saw
    /// beside their input. Answered by `Staleness`.
    Check { job: WhichJob, id: String, only_reads: bool },
    /// Answered by `Job`, once it has ended.
    Cancel {
        job: WhichJob,
        holder: Option<Holder>,
        #[serde(with = "Since::<6>")]
        fence: Option<Box<Warrant>>,
    },
    /// Answered by `Jobs`.
    List { after: Option<String> },
    /// Answered by `Attempts`: those not yet saved, and the saved pages that follow `after`.
    Attempts { job: WhichJob, after: Option<String> },
    /// Answered by `Logs` after [`HOLD_TIME`]: the attempts that have ended or written to stderr since `after`.
    Logs { job: WhichJob, after: Option<LogPosition> },
    /// Answered by `Overview`.
    Overview,

    /// A standby's long poll on the active scheduler. Answered by `Done` after [`HOLD_TIME`].
    Watch,

    /// A worker's long poll on every scheduler, over a connection that closes only when its `process` ends. Answered by `Term`,
    /// once that scheduler has become active in a term after this one or [`LIFELINE_HOLD_TIME`] has passed.
    AwaitTerm { worker: NodeName, process: u64, after: Term },
    /// Sent on that same connection, by a worker that is too busy to send reports. Answered by `Done`.
    Heartbeat { worker: NodeName, process: u64, disk_wait: Duration },
    /// Answered by `Enrolled`.
    Enrol(Enrol),
    /// For a reduce that cannot get these maps' runs from their holder, or needs all runs saved. Answered by `Saving`.
    WantSaved { job: JobId, generation: Generation, maps: Option<Vec<u32>> },
    /// What came of an [`Order::Save`]: the runs that are saved, or why they are not. Answered by `Done`.
    Saved { job: JobId, generation: Generation, holder: NodeName, saved: Result<Vec<RunId>, String> },
    /// The worker wants to stop, and is to get no new attempts in this enrolment. Answered by `Draining`.
    Drain { enrolment: Enrolment },

    /// An administrator takes a worker out of service, or back in. Answered by `Done`. Since format 3.
    SetDrained {
        worker: NodeName,
        is_drained: bool,
        #[serde(with = "Since::<6>")]
        fence: Option<Box<Warrant>>,
    },
    /// What a worker that is out of service still runs. Answered by `Draining`. Since format 3.
    DrainProgress { worker: NodeName },

    /// From a user, or from a worker with the warrant of the `run` that asks. Answered by `Script`. Since format 4.
    Script {
        run: Option<Box<Warrant>>,
        request: ScriptRequest,
        #[serde(with = "Since::<6>")]
        fence: Option<Box<Warrant>>,
    },
    /// An administrator makes or changes a queue, or with no `change` removes it. Answered by `Done`. Since format 4.
    SetQueue {
        name: String,
        change: Option<QueueChange>,
        #[serde(with = "Since::<6>")]
        fence: Option<Box<Warrant>>,
    },
    /// Answered by `Origin`. Since format 4.
    Why { path: FsPath },
}

impl Request {
    /// The warrant of the batch script that has sent it with its submitter's key. It is refused once that run has ended.
    pub fn fence(&self) -> Option<&Warrant> {
        match self {
            Self::Submit { fence, .. }
            | Self::Resume { fence, .. }
            | Self::Cancel { fence, .. }
            | Self::SetDrained { fence, .. }
            | Self::Script { fence, .. }
            | Self::SetQueue { fence, .. } => fence.as_deref(),
            _ => None,
        }
    }

    /// How much longer than others a working scheduler may take to answer it.
    pub fn extra_hold_time(&self) -> Duration {
        match self {
            Self::Script { request: ScriptRequest::Exchange(_), .. } => EXCHANGE_HOLD_TIME,
            _ => Duration::ZERO,
        }
    }

    /// The worker that it claims to come from, if any.
    pub fn worker(&self) -> Option<NodeName> {
        match self {
            Self::AwaitTerm { worker, .. }
            | Self::Heartbeat { worker, .. }
            | Self::Enrol(Enrol { worker, .. })
            | Self::Saved { holder: worker, .. } => Some(*worker),
            Self::Drain { enrolment } => Some(enrolment.worker),
            _ => None,
        }
    }
}

/// A job, as a request names it.
#[derive(Debug, Serialize, Deserialize)]
pub struct WhichJob {
    /// The job's owner, which by default is the caller. Only an administrator may name another user.
    pub user: Option<String>,
    pub name: String,
}

impl WhichJob {
    /// Every request about one job passes through here, so this is all that keeps users from each other's.
    pub fn resolve(self, caller: &User) -> Result<JobName, Error> {
        if self.user.iter().chain([&self.name]).any(|name| name.len() > NAME_BYTES_MAX) {
            return Err(Error::invalid(format!("no job or user has a name of more than {NAME_BYTES_MAX} bytes")));
        }
        match self.user {
            Some(user) if user != caller.name && !caller.superuser => {
                Err(Error::denied(format!("only {user} or an administrator may ask about {user}'s jobs")))
            }
            user => Ok(JobName { user: user.unwrap_or_else(|| caller.name.clone()), name: self.name }),
        }
    }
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
    /// The last term in which this scheduler was active.
    Term(Term),
    Enrolled {
        enrolment: Enrolment,
        heartbeat_gap: Duration,
    },
    Saving(Saving),
    /// What the worker must still wait for. With nothing, it may stop.
    Draining(Option<String>),
    /// Since format 4.
    Script(ScriptResponse),
    /// Since format 4.
    Origin(Origin),
    /// Another process is enrolled under that name. Enrol again, and say that this one [replaces](Enrol::replaces) it.
    /// Since format 9.
    NameTakenBy(u64),
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Refusal {
    /// This scheduler is not the active one, and did nothing. Ask another.
    Standby,
    /// This scheduler lost its lease meanwhile. Ask another, but the request may have been carried out.
    Deposed,
    /// The scheduler does not know this enrolment. Enrol again.
    NotEnrolled,
    Mistake(Mistake),
    Failed(Error),
    /// Nothing was done. Ask again with this as the `holder`, if it is still wanted.
    HeldBy(Holder),
}

impl From<Error> for Refusal {
    fn from(error: Error) -> Self {
        Self::Failed(error)
    }
}

/// A worker's registration, with everything that it holds. A new scheduler rebuilds its picture from these.
#[derive(Debug, Serialize, Deserialize)]
pub struct Enrol {
    pub worker: NodeName,
    pub enrol_id: EnrolId,
    pub host: String,
    /// Where other workers reach it.
    pub addr: Arc<str>,
    pub capacity: Resources,
    /// The latest term that this worker has served, so that a deposed scheduler cannot win it back.
    pub term_seen: Term,
    pub held: Vec<Update>,
    pub held_runs: HeldRuns,
    pub lines: Vec<KeptLine>,
    /// The runs of scripts that it holds, or `None` if it cannot run scripts.
    #[serde(with = "Since::<4>")]
    pub scripts: Option<Vec<ScriptUpdate>>,
    #[serde(with = "Since::<4>")]
    pub counted: Counted,
    /// The [process](EnrolId::process) whose place it takes, as in a compare-and-swap. The network may deliver a request long
    /// after its process has died, but that cannot have known its successor.
    #[serde(with = "Since::<9>")]
    pub replaces: Option<u64>,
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
pub struct EnrolId {
    /// Drawn at random when the worker starts.
    pub process: u64,
    pub number: u64,
}

/// One worker's session with one scheduler. It has one stream.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Enrolment {
    pub worker: NodeName,
    pub term: Term,
    pub number: u64,
}

/// A worker's message on its stream. Each counts as a heartbeat.
#[derive(Debug, Serialize, Deserialize)]
pub struct Report {
    pub enrolment: Enrolment,
    /// How many of the scheduler's messages it has had.
    pub received: u64,
    /// Whether it is sent because the worker has been quiet for a heartbeat's gap.
    pub is_heartbeat: bool,
    pub news: News,
}

/// What has happened on a worker since its last report.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct News {
    pub updates: Vec<Update>,
    /// How long ago some of those attempts got their slots.
    pub starts: Vec<(AttemptId, Duration)>,
    /// The runs of scripts that have ended. The worker holds each until it is released.
    pub scripts: Vec<ScriptUpdate>,
    pub log_tails: Vec<LogTail>,
    /// How long the worker's scratch disk has so far kept a small write waiting.
    pub disk_wait: Duration,
}

/// A scheduler's message on a worker's stream.
#[derive(Debug, Serialize, Deserialize)]
pub struct Orders {
    pub backup: Backup,
    /// The attempts whose ends it has heard, which the worker need no longer hold.
    pub confirmed: Vec<AttemptId>,
    /// Whether any task waits for a slot. If none does, the news that a slot is free is not urgent.
    pub wants_slots: bool,
    pub orders: Vec<Order>,
}

/// What a scheduler tells a worker to do.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Order {
    /// Describes a job. It comes before an enrolment's first `Run` for that job, and again if the job falls back.
    Learn(Arc<Job>),
    /// Says where the job's reduces, which follow, will find their input.
    Route(JobId, Arc<Routes>),
    /// The same, but the routes are to be fetched from the worker at the address `from`, which has them or soon will.
    FetchRoutes {
        job: JobId,
        id: RoutesId,
        from: Arc<str>,
    },
    /// Push the job's runs to the homes of its reduces, until those begin.
    Push(JobId, Arc<PushPlan>),
    Run(Assignment),
    /// Stop this attempt, because another has won or the job has ended.
    Stop(AttemptId),
    /// Stop this attempt unless it has started, because it is a reduce that may be waiting for input which is lost.
    Recall(AttemptId),
    /// The job has ended, so free its folder and its runs.
    Forget(JobId),
    /// Send the log tails of the job's attempts whose stderr has grown, or of `all` that have any.
    Show {
        job: JobId,
        all: bool,
    },
    /// Put these runs in the filesystem. Unless the seal names them, that commits their maps, and is not done once there is one.
    Save {
        job: JobId,
        runs: Vec<RunId>,
        are_sealed: bool,
    },
    /// Since format 4.
    Script(ScriptOrder),
}

/// One try at running a task.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Attempt {
    pub id: AttemptId,
    pub job: JobId,
    /// The job's generation when the attempt was made. If the job has fallen back since, nothing that the attempt did
    /// counts.
    pub generation: Generation,
    pub task: TaskId,
    /// Counts the task's attempts from 0. The command sees it as `PACTFS_ATTEMPT`.
    pub number: u32,
    /// Whether it is speculative: it was started beside a slow attempt at the same task.
    pub duplicate: bool,
    /// Whether it oversubscribes its worker: it runs beyond the worker's slots, and so waits for none.
    pub spare: bool,
    /// Whether it is a map whose worker's machine has a copy of its input.
    pub local: bool,
    /// The cores and memory that are reserved for it. Its worker enforces the memory.
    pub allowance: Resources,
}

/// All that a worker needs to run an attempt, beside the job itself.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Assignment {
    pub attempt: Attempt,
    pub input: Input,
    /// Whether an earlier attempt may have committed unheard, which is worth a look before running the command.
    pub maybe_won: bool,
    /// Whether its stage's tasks are so brief that it may run in a slot which another attempt has lent.
    pub may_borrow: bool,
    pub run: RunPolicy,
}

/// What a map whose output goes to reduces is to do with its run.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RunPolicy {
    /// How many maps the job has, which says how large a sample each reports.
    pub maps: u32,
    /// Save the run even if the map changes nothing.
    pub save: bool,
    /// The job's seal names this run, and the attempt is only to make it again.
    pub recompute: Option<Recipe>,
}

/// What a task is given to work on.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Input {
    Nothing,
    /// A split of a file, on stdin. With no split, the task gets only the file's name.
    File {
        path: FsPath,
        split: Option<Split>,
    },
    /// The records of these whole files, one file after another, on stdin. Each comes with its size.
    Files(Arc<[(FsPath, u64)]>),
    /// One line of this file, without its newline.
    Line {
        path: FsPath,
        line: Bytes,
    },
    /// A reduce's partition of all runs, which are where the last [`Order::Route`] said.
    Shuffle,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Update {
    pub attempt: Attempt,
    pub progress: AttemptProgress,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum AttemptProgress {
    /// It waits for its input, or for a slot.
    Waiting,
    Running {
        asleep: bool,
        /// Read and written by its processes so far, roughly. Those that are still being uploaded count half.
        moved_bytes: u64,
        #[serde(with = "Since::<8>")]
        cpu_ms: u64,
    },
    /// Its commands have exited and its slot is free.
    Committing,
    /// It waited too long for a slot, and never ran.
    Returned,
    Ended(Arc<Ending>),
    /// It runs, but mostly waits for the filesystem, and has lent its slot meanwhile.
    Lending {
        moved_bytes: u64,
        #[serde(with = "Since::<8>")]
        cpu_ms: u64,
    },
    /// It is `Committing`, and some of its output is still on its way to datanodes. Since format 8.
    Uploading {
        moved_bytes: u64,
        cpu_ms: u64,
    },
}

impl AttemptProgress {
    pub fn is_final(&self) -> bool {
        matches!(self, Self::Returned | Self::Ended(_))
    }
}

/// How an attempt ended.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub struct Ending {
    pub verdict: AttemptVerdict,
    /// The time since it got its slot.
    pub duration: Duration,
    /// The part of that since its commands exited, if they did.
    #[serde(with = "Since::<2>")]
    pub committing: Option<Duration>,
    pub usage: CommandUsage,
    pub waits: pactfs_types::figures::TxnWaits,
    pub stderr: String,
    pub stderr_lines: u64,
    /// Whether it has stored [a log](crate::kept_logs).
    #[serde(with = "Since::<4>")]
    pub has_log: bool,
}

impl Ending {
    /// Of an attempt of which no more is known.
    pub fn bare(verdict: AttemptVerdict) -> Self {
        let (duration, committing, usage, waits, stderr, stderr_lines, has_log) = Default::default();
        Self { verdict, duration, committing, usage, waits, stderr, stderr_lines, has_log }
    }
}

/// The end of a running attempt's stderr, for people to read.
#[derive(Debug, Serialize, Deserialize)]
pub struct LogTail {
    pub attempt: AttemptId,
    pub stderr: String,
    pub stderr_lines: u64,
    /// If its command has exited, the names of the descendants that have not. Or else [`Self::DATANODES`].
    pub waiting_for: Option<String>,
}

impl LogTail {
    /// One of the job's reads on this worker waits for them.
    pub const DATANODES: &str = "datanodes that are down";
}

/// A position in one scheduler's feed of a job's logs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogPosition(pub Term, pub u64);

/// What an attempt's commands used.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CommandUsage {
    pub cpu_ms: u64,
    pub peak_memory_bytes: u64,
    /// Read and written.
    pub moved_bytes: u64,
}

/// Why an attempt ended, as its worker reports it. Each reason continues a sentence that begins "the attempt".
#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub enum AttemptVerdict {
    /// It committed, or it is a map that changed nothing and has left its run on this worker. In either case this
    /// worker answers for a map's run.
    Committed(Win),
    /// It made a lost run again. This worker holds the new run, which may differ from the one that was wanted.
    Recomputed(Win),
    /// A recomputation failed.
    Mismatched(String),
    /// It is a reduce, and some of its input is lost.
    Starved(Starved),
    /// Another attempt at its task has committed, with this result.
    Beaten(Win),
    /// The scheduler told it to stop, or its job has gone on without it.
    Stopped,
    /// It failed by the task's own fault.
    Failed(String),
    /// It passed its allowance, or one of its processes was killed for memory. That is its own fault too.
    OutOfMemory(String),
    /// No attempt can succeed: another task has left the same file in the output, or it changes too much for one transaction.
    Hopeless(String),
    /// Its transaction lost a conflict.
    Conflicted(Rival, String),
    /// Its transaction expired, or the filesystem was out of reach for too long.
    CutShort(String),
    /// The datanodes were full.
    NoRoom(String),
    /// By trouble on the worker.
    Interrupted(String),
}

impl AttemptVerdict {
    /// Begins the reason of an attempt whose worker cannot tell whether it committed.
    pub const IN_DOUBT: &str = "may have committed, but";
}
