//! Batch scripts, as Slurm has them: a light kind of task, with no pinned snapshot and no output folder. All of it is new in
//! format 4.
//!
//! A `ScriptClient` submits a script, and the scheduler gives a worker a *run* of it. A script has a further run only if it is
//! requeued. A run is fenced by its warrant:
//!
//! 1. The commit that records a run's start makes [its folder](pactfs_types::delegation::Warrant::run_folder). Only then is a
//!    worker told of it.
//! 2. The coordinator takes the run's warrant only while that folder exists. It looks again as it sequences each commit.
//! 3. The commit that records the run's end removes the folder. Only then does anybody hear that it has ended.
//!
//! | module | owns |
//! |---|---|
//! | `spec` | what a user submits |
//! | `status` | what users are told, and how they select scripts |
//! | `protocol` | what users ask of the scheduler |
//! | `run` | what the scheduler and a worker tell each other |
//! | `terminal` | what `srun` and its command on a worker tell each other |

mod protocol;
mod run;
mod spec;
mod status;
mod terminal;

pub use protocol::{ScriptAction, ScriptPage, ScriptRequest, ScriptResponse};
pub use run::{
    KEPT_SIGNALS_MAX, KILL_WAIT, LOGIN_MOUNTS_VARIABLE, RELAY_VARIABLE, STEPS_VARIABLE, ScriptEnding, ScriptOrder,
    ScriptRun, ScriptRunId, ScriptUpdate, ScriptVerdict,
};
pub use spec::{
    ARRAY_SIZE_MAX, ArraySpec, Condition, Dependencies, Dependency, SCRIPT_BYTES_MAX, ScriptBody, ScriptId, ScriptRef,
    ScriptSignal, ScriptSpec, SignalTarget, UNLIMITED, Warning, WorkerSize,
};
pub use status::{ArrayTask, MIN_JOB_AGE, PendingReason, ScriptExit, ScriptFilter, ScriptState, ScriptStatus};
pub use terminal::{
    ALLOCATION_ARGUMENT, EXCHANGE_HOLD_TIME, Exchange, Exchanged, SERVE_TERMINAL_FLAG, TERMINAL_STATE_BYTES_MAX,
    TerminalEnd, TerminalId,
};
