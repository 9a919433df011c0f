//! What the scheduler and a worker tell each other about a run of a script.
//!
//! ```text
//! worker                                     scheduler
//!                                       <-   Run            its start has committed
//! Report [run, ending]                  ->                  frees its slots
//!                                       <-   Release        its end has committed
//! ```
//!
//! A worker *holds* a run from `Run` until `Release`, and lists it in every enrolment meanwhile, ended or not. That is what keeps
//! a run from starting twice: the scheduler sends `Run` again if the same process enrols without it, and counts it lost if
//! another does.

use std::sync::Arc;
use std::time::Duration;

use pactfs_types::FsPath;
use pactfs_types::delegation::Warrant;
use pactfs_types::format::Since;
use serde::{Deserialize, Serialize};

use super::spec::{ScriptBody, ScriptId, ScriptSignal};
use super::status::{ScriptExit, ScriptStatus};

/// Slurm's `KillWait`: the time between TERM and KILL.
pub const KILL_WAIT: Duration = Duration::from_secs(30);

/// Names a file of the run's own, to which each `srun` appends one byte. That byte's offset is the step's number.
pub const STEPS_VARIABLE: &str = "PACTFS_STEPS";
/// Marks the `cat` that `srun` leaves to copy what a step's last processes print.
pub const RELAY_VARIABLE: &str = "SLURM_STEP_RELAY";
/// Where pactfs was mounted as the script was submitted: paths as `mountinfo` escapes them, with spaces between.
pub const LOGIN_MOUNTS_VARIABLE: &str = "PACTFS_LOGIN_MOUNTS";

/// Since format 4.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ScriptRunId {
    pub script: ScriptId,
    /// How often the script had been requeued before.
    pub number: u32,
}

/// Since format 4.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ScriptOrder {
    Run(Arc<ScriptRun>),
    /// Send TERM, and KILL after [`KILL_WAIT`]. Commit what it wrote, unless it is atomic, and report its end. It may come twice.
    Stop(ScriptRunId),
    /// If it has an id, it may come twice, and counts once.
    Signal(ScriptRunId, ScriptSignal, #[serde(with = "pactfs_types::format::Since::<7>")] Option<u64>),
    /// Its warrant has ended. Kill whatever is left of it, and forget it.
    Release(ScriptRunId),
    /// Its time limit has been changed. It may come twice. Since format 8.
    Limit(ScriptRunId, Option<Duration>),
    /// Start the worker's end of the terminal of this number, beside the script. It may come twice, and counts once. Since format 8.
    Attach(ScriptRunId, u64),
}

/// So many of a run's last signals are kept for a worker that is out of touch.
pub const KEPT_SIGNALS_MAX: usize = 64;

/// All that a worker needs to run a script. The worker keeps its time limit, and sends its warning. Since format 4.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ScriptRun {
    pub status: ScriptStatus,
    pub body: ScriptBody,
    pub warrant: Warrant,
}

/// A run that a worker holds. Since format 4.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ScriptUpdate {
    pub run: ScriptRunId,
    /// Set once its processes have gone, and all that they wrote has committed.
    pub ending: Option<ScriptEnding>,
}

/// Since format 4.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ScriptEnding {
    pub verdict: ScriptVerdict,
    pub exit: ScriptExit,
    pub cpu_ms: u64,
    pub peak_memory_bytes: u64,
    /// What its submitter is to be told, if the verdict has no words of its own.
    #[serde(with = "Since::<6>")]
    pub note: String,
}

/// Why a run ended. An atomic run whose [record](ScriptRun::won_path) exists has completed, whatever this says. Since format 4.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum ScriptVerdict {
    /// By itself. It has completed or failed, as its `exit` says.
    #[default]
    Exited,
    /// After [`ScriptOrder::Stop`].
    Stopped,
    TimedOut,
    OutOfMemory,
    /// It could not start, as when its folder is missing, or what it wrote was refused. It is not run again.
    Failed(String),
    /// It is atomic, and lost a conflict. It is run again.
    Conflicted(String),
    /// By trouble on the worker. It is requeued, or else `NODE_FAIL`.
    Lost(String),
    /// Only a scheduler says this: no worker was ever told of it. It is requeued in any case.
    Undelivered,
}

impl ScriptRun {
    pub fn id(&self) -> ScriptRunId {
        ScriptRunId { script: self.status.id, number: self.status.restarts }
    }

    /// An atomic run's transaction also creates this empty file, by which the scheduler knows that it committed.
    pub fn won_path(&self) -> FsPath {
        Self::won_path_of(&self.warrant)
    }

    pub fn won_path_of(warrant: &Warrant) -> FsPath {
        let folder = warrant.run_folder().expect("it is a run's warrant");
        format!("{folder}/won").parse().expect("it is a path")
    }
}

impl ScriptStatus {
    /// Slurm's variables that the submitter could not know. They replace any of the same name in the body's environment.
    pub fn variables(&self) -> Vec<(&'static str, String)> {
        let ScriptStatus { id, task, user, spec, restarts, worker, .. } = self;
        let worker = worker.map(|name| name.to_string()).unwrap_or_default();
        let mut all = vec![
            ("SLURM_JOB_NAME", spec.name.clone()),
            ("SLURM_JOB_PARTITION", spec.queue.clone()),
            ("SLURM_JOB_USER", user.clone()),
        ];
        let mut set = |names: &[&'static str], value: &dyn ToString| {
            all.extend(names.iter().map(|&name| (name, value.to_string())));
        };
        set(&["SLURM_JOB_ID", "SLURM_JOBID"], id);
        set(&["SLURM_JOB_NODELIST", "SLURM_NODELIST", "SLURMD_NODENAME"], &worker);
        set(&["SLURM_JOB_NUM_NODES", "SLURM_NNODES"], &1);
        set(&["SLURM_NODEID", "SLURM_PROCID", "SLURM_LOCALID"], &0);
        set(&["SLURM_CPUS_ON_NODE", "SLURM_JOB_CPUS_PER_NODE"], &spec.needs.cores);
        if !spec.account.is_empty() {
            set(&["SLURM_JOB_ACCOUNT"], &spec.account);
        }
        if *restarts > 0 {
            set(&["SLURM_RESTART_COUNT"], restarts);
        }
        if let Some(task) = task {
            set(&["SLURM_ARRAY_JOB_ID"], &task.array);
            set(&["SLURM_ARRAY_TASK_ID"], &task.index);
            set(&["SLURM_ARRAY_TASK_COUNT"], &task.count);
            set(&["SLURM_ARRAY_TASK_MIN"], &task.index_min);
            set(&["SLURM_ARRAY_TASK_MAX"], &task.index_max);
        }
        all
    }
}

impl std::fmt::Display for ScriptRunId {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{}.{}", self.script, self.number)
    }
}
