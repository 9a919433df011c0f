//! Status reports: what users are told about jobs, attempts and workers. The field names are those of `--json`.

use std::collections::BTreeMap;
use std::fmt;

use pactfs_types::format::Since;
use pactfs_types::{FsPath, NodeName};
use serde::{Deserialize, Serialize};

use crate::counted::Counted;
use crate::queues::{QueueStatus, Wait};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum JobState {
    Queued,
    Running,
    Published,
    Failed,
    Cancelled,
}

impl JobState {
    /// A final state is reported only once it is durable, and changes only if a failed job is resumed or cancelled.
    pub fn is_final(self) -> bool {
        !matches!(self, Self::Queued | Self::Running)
    }
}

/// A job's stages, in the order in which they run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Stage {
    Setup,
    Map,
    Reduce,
}

/// How far a job has got.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct JobStatus {
    /// Tells it from other jobs that have had the same name.
    pub id: String,
    pub name: String,
    pub user: String,
    pub state: JobState,
    /// Only its owner is told, and others see `/`.
    pub output: FsPath,
    /// The number of tasks in all stages.
    pub tasks: u64,
    pub tasks_done: u64,
    /// The attempts that have been handed to workers, whatever became of them.
    pub attempts: u64,
    pub attempts_running: u64,
    /// Attempts that lost a conflict.
    pub conflicts: u64,
    /// The most that any one task has lost.
    pub conflicts_of_worst_task: u32,
    /// The task, the path, how it was read and who changed it. Only the job's owner is told.
    pub last_conflict: Option<String>,
    /// Attempts started beside a slow one.
    pub duplicates: u64,
    /// The most that any one attempt has used.
    pub peak_memory_bytes: u64,
    pub stages: Vec<StageStatus>,
    pub counters: JobCounters,
    pub wasted_slot_ms: Waste,
    /// Milliseconds since 1970, and advisory, as are all times here.
    pub submitted_ms: u64,
    /// When its first attempt was handed to a worker.
    pub started_ms: Option<u64>,
    pub ended_ms: Option<u64>,
    /// Why a failed job failed: the task, its input and the end of its stderr. Only its owner is told.
    pub error: Option<String>,
    /// What the job, or those of its tasks that could start, wait for.
    pub queued_for: Option<String>,
    /// Datanodes that are down, or processes that keep an attempt from ending, though its command has exited.
    /// Only `status` tells of them.
    pub waiting_for: Option<String>,
    /// It says if a published job has probably not done what was meant. Once a job has ended it says where the files that its tasks,
    /// or those of earlier jobs of its name, removed are kept. It also names the files that were left out of the input.
    /// Only its owner is told.
    pub warning: Option<String>,
    /// Until when a failed job can be resumed.
    pub kept_until_ms: Option<u64>,
    /// In the answer to a submission: the job existed already, so nothing new was started.
    pub joined: bool,
    /// The paths that had changed when it was resumed with `--accept`. Only its owner is told.
    #[serde(default, with = "Since::<2>")]
    pub accepted: Vec<FsPath>,
    /// The queue that its spec names.
    #[serde(default, with = "Since::<4>")]
    pub queue: Option<String>,
    /// Set while it has tasks that could start. `queued_for` says the same in words.
    #[serde(default, with = "Since::<4>")]
    pub wait: Option<Wait>,
    /// With `keep_going`: the tasks that have used up their attempts since it was last resumed.
    #[serde(default, with = "Since::<4>")]
    pub tasks_failed: u64,
    /// The maps that `--skip-failed` has left out. They do not count as done.
    #[serde(default, with = "Since::<4>")]
    pub tasks_skipped: u64,
    /// The first few of those, with their inputs. Only its owner is told.
    #[serde(default, with = "Since::<4>")]
    pub skipped: Vec<String>,
}

impl JobStatus {
    /// As other users may see it: without its output's path, and the texts that quote its paths and its output.
    pub fn without_secrets(self) -> Self {
        Self {
            error: None,
            warning: None,
            last_conflict: None,
            accepted: Vec::new(),
            skipped: Vec::new(),
            output: FsPath::root(),
            ..self
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StageStatus {
    pub stage: Stage,
    pub tasks: u64,
    pub tasks_done: u64,
}

/// A job's totals. The byte counts include only attempts that committed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct JobCounters {
    /// Given to maps, after unpacking.
    pub input_bytes: u64,
    pub shuffle_bytes: u64,
    pub output_bytes: u64,
    /// Read and written by the processes of committed attempts, in files and pipes alike.
    pub moved_bytes: u64,
    /// Spent by the commands of all attempts.
    pub cpu_ms: u64,
    /// The part of that spent by attempts that did not commit.
    pub wasted_cpu_ms: u64,
    /// The time for which attempts held slots, times their cores.
    pub slot_ms: u64,
    /// The time for which tasks waited for a slot, added up.
    pub queued_ms: u64,
    /// Attempts at maps that ran on a machine with a copy of their input.
    pub local_attempts: u64,
    /// Attempts started beside a slow one.
    pub duplicate_attempts: u64,
    /// Attempts that count towards `max_attempts`.
    pub failed_attempts: u64,
    /// Attempts undone by a conflict, an expiry or a lost node. One stays counted if it proves to have ended otherwise.
    pub interrupted_attempts: u64,
    /// Maps that had committed, and were run again because their output was lost with a worker.
    pub recomputed_maps: u64,
    /// Attempts that were stopped to make room for a higher queue.
    #[serde(default, with = "Since::<4>")]
    pub preempted_attempts: u64,
}

/// The part of [`JobCounters::slot_ms`] that went to attempts that did not commit, by why they did not.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Waste {
    pub failures: u64,
    pub memory: u64,
    pub conflicts: u64,
    /// Another attempt won, the job ended, or a higher queue took the slot.
    pub superseded: u64,
    /// The worker was lost or in trouble. This includes the time spent in making its maps' output again.
    pub workers: u64,
    pub filesystem: u64,
}

impl Waste {
    /// The total to which the attempt's slot time belongs, if that was wasted.
    pub fn total_for(&mut self, attempt: &AttemptReport) -> Option<&mut u64> {
        Some(match (attempt.outcome, attempt.cause) {
            (AttemptOutcome::Running | AttemptOutcome::Committed, _) => return None,
            (_, Some(Interruption::Memory)) => &mut self.memory,
            (_, Some(Interruption::Conflict)) => &mut self.conflicts,
            (_, Some(Interruption::Filesystem)) => &mut self.filesystem,
            (AttemptOutcome::Failed, _) => &mut self.failures,
            (AttemptOutcome::Superseded, _) => &mut self.superseded,
            (AttemptOutcome::Interrupted | AttemptOutcome::Recomputed, _) => &mut self.workers,
        })
    }
}

/// One line of a job's timeline.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AttemptReport {
    pub stage: Stage,
    pub task: u32,
    pub attempt: u32,
    pub worker: NodeName,
    pub duplicate: bool,
    pub local: bool,
    pub started_ms: u64,
    pub duration_ms: u64,
    /// The part of that after its commands had exited, in which it stored its output and committed.
    #[serde(default, with = "Since::<2>")]
    pub commit_ms: Option<u64>,
    /// How long its task had waited for a slot.
    pub queued_ms: u64,
    pub cores: u32,
    /// What it was allowed, or 0 if there was no limit.
    pub memory_bytes: u64,
    pub cpu_ms: u64,
    pub peak_memory_bytes: u64,
    /// Read and written by its processes, in files and pipes alike.
    pub moved_bytes: u64,
    /// Both are 0 unless it committed.
    pub input_bytes: u64,
    pub output_bytes: u64,
    pub outcome: AttemptOutcome,
    /// Set if the attempt was interrupted, or failed for want of memory.
    pub cause: Option<Interruption>,
    /// Set if the attempt lost a conflict.
    pub rival: Option<Rival>,
    /// Why it did not commit. If it did, this is empty unless its worker could not say so.
    pub reason: String,
    /// The end of what its commands wrote there.
    pub stderr: String,
    /// How many whole lines they wrote there in all.
    pub stderr_lines: u64,
    /// It was stopped to make room for a higher queue.
    #[serde(default, with = "Since::<4>")]
    pub preempted: bool,
    /// Names the folder of its [whole stderr and kept files](crate::kept_logs), if it has one.
    #[serde(default, with = "Since::<4>")]
    pub log: Option<String>,
    /// What its transaction waited for.
    #[serde(default, with = "Since::<8>")]
    pub waits: pactfs_types::figures::TxnWaits,
}

impl AttemptReport {
    /// The reason of an attempt that had been shown as committed. The stored format has no field for that.
    pub const DISCARDED: &str = "its output was discarded for another attempt's";

    pub fn slot_ms(&self) -> u64 {
        self.duration_ms.saturating_mul(self.cores.into())
    }

    /// An attempt that was given up gets another line when more is known. Lines are saved in no order, so this tells the later.
    pub fn replaces(&self, other: &Self) -> bool {
        let certainty = |line: &Self| match line.outcome {
            _ if line.cause == Some(Interruption::WorkerLost) => 0,
            AttemptOutcome::Superseded if line.reason == Self::DISCARDED => 6,
            AttemptOutcome::Running => 1,
            AttemptOutcome::Interrupted => 2,
            AttemptOutcome::Recomputed | AttemptOutcome::Failed | AttemptOutcome::Superseded => 3,
            AttemptOutcome::Committed if !line.reason.is_empty() => 4,
            AttemptOutcome::Committed => 5,
        };
        certainty(self) > certainty(other)
    }

    /// An upper bound on its size when encoded.
    pub fn about_bytes(&self) -> usize {
        256 + self.log.as_ref().map_or(0, String::len) + self.reason.len() + self.stderr.len()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum AttemptOutcome {
    Running,
    Committed,
    /// It printed again what its map had committed, after that was lost with a worker. It changed nothing.
    Recomputed,
    /// By its own fault, which counts towards `max_attempts`.
    Failed,
    /// By a conflict, an expiry or a lost node.
    Interrupted,
    /// Another attempt won or was left to, the job ended, or it was preempted.
    Superseded,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Interruption {
    Conflict,
    /// Its transaction expired, or namenodes or datanodes were out of reach or full for too long.
    Filesystem,
    /// It met trouble on its worker, such as a full disk.
    Worker,
    /// Its worker died or fell silent while it ran.
    WorkerLost,
    Memory,
    /// A map's output was lost, which it was to read or failed to recompute.
    Shuffle,
    /// The datanodes were full.
    NoRoom,
}

/// To whom an attempt lost a conflict.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Rival {
    OwnJob,
    Outsider,
    Unknown,
}

/// Where a file came from. Since format 4.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Origin {
    pub job: String,
    pub id: String,
    pub user: String,
    pub state: JobState,
    pub submitted_ms: u64,
    /// Neither is set for a job's output folder itself.
    pub stage: Option<Stage>,
    pub task: Option<u32>,
    /// If not, the file existed already, and the task was the last to write to it.
    pub made: bool,
    /// Whether something else has written to the file since.
    pub changed_since: bool,
    /// Set only for the job's owner, and for those who may read all of the input.
    pub command: Option<String>,
    /// A map's own input, or else the job's, as far as the caller may read it.
    pub inputs: Vec<String>,
    pub inputs_hidden: u32,
    /// The maps that the job's output lacks.
    pub tasks_skipped: u64,
}

/// The active scheduler's view of the cluster.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SchedulerStatus {
    pub scheduler: NodeName,
    /// The processor time that it has used since it started.
    pub cpu_us: u64,
    #[serde(default)]
    pub messages: WorkerMessages,
    /// The enrolled workers, except those that have fallen silent.
    pub workers: Vec<WorkerStatus>,
    /// The jobs that have not ended.
    pub jobs: Vec<JobStatus>,
    /// The users who have such jobs.
    pub users: BTreeMap<String, UserStatus>,
    /// The highest first.
    #[serde(default, with = "Since::<4>")]
    pub queues: Vec<QueueStatus>,
    #[serde(default, with = "Since::<4>")]
    pub scripts: ScriptCounts,
}

/// The messages between the active scheduler and workers, in its present term.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WorkerMessages {
    /// Reports and calls, other than heartbeats.
    pub received: u64,
    pub heartbeats: u64,
    /// On workers' streams.
    pub sent: u64,
}

/// Batch scripts, by state. Those that have ended are counted since the cluster was made. Since format 4.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ScriptCounts {
    pub pending: u64,
    pub running: u64,
    pub completed: u64,
    /// In any way, as by a time limit or a lost worker.
    pub failed: u64,
    pub cancelled: u64,
    /// Runs after which the script was pending again.
    pub requeued: u64,
}

/// What one user's jobs hold now, and what they wait for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct UserStatus {
    pub slots: u32,
    pub memory_bytes: u64,
    pub tasks_waiting: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WorkerStatus {
    pub name: NodeName,
    pub addr: String,
    pub slots: u32,
    pub busy_slots: u32,
    /// For tasks to reserve.
    pub memory_bytes: u64,
    /// Only the scheduler can tell, since it compares workers.
    pub sickness: Option<WorkerSickness>,
    /// It gets no new tasks, because it is stopping or has been taken out of service.
    #[serde(with = "Since::<3>")]
    pub draining: bool,
    /// What it offers with `--resource`.
    #[serde(default, with = "Since::<4>")]
    pub counted: Counted,
    /// Only the scheduler counts these.
    #[serde(default, with = "Since::<4>")]
    pub busy_counted: Counted,
    /// If it lags: how long attempts take there, in percent of their time elsewhere. Only the scheduler can tell.
    #[serde(default, with = "Since::<8>")]
    pub lagging_percent: Option<u32>,
}

/// Why a worker that is alive gets little or no work. It is trusted again as soon as it recovers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum WorkerSickness {
    /// Tasks take several times as long there as elsewhere.
    Slow,
    /// Its scratch disk does not answer.
    DiskHangs,
    /// Several users' attempts keep meeting trouble there.
    Failing,
}

macro_rules! display_in_lower_case {
    ($($name:ty),*) => {$(
        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                f.pad(&format!("{self:?}").to_lowercase())
            }
        }
    )*};
}

display_in_lower_case!(JobState, Stage, AttemptOutcome);
