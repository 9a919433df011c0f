//! Which lines of a timeline were written without knowing whether their attempts had committed.

use pactfs_job_api::job::{AttemptId, TaskId};
use pactfs_job_api::protocol::AttemptVerdict;
use pactfs_job_api::win::Win;
use pactfs_job_api::{AttemptOutcome, AttemptReport, Interruption};

pub(crate) const WORKER_STOPPED: &str = "its worker was stopped";
pub(super) const JOB_ENDED_FIRST: &str = "its job ended before its worker reported";
pub(super) const DEDUCED: &str = "its worker could not say so";

/// Whether a later line may replace it. The stored format has no field for that, so the reason tells.
pub(crate) fn is_in_doubt(line: &AttemptReport) -> bool {
    line.cause == Some(Interruption::WorkerLost)
        || [WORKER_STOPPED, JOB_ENDED_FIRST, DEDUCED, AttemptVerdict::IN_DOUBT]
            .iter()
            .any(|it| line.reason.starts_with(it))
}

/// The line of the attempt that `win` names. Its worker's report replaces it.
pub(crate) fn line_of(task: TaskId, win: &Win) -> Option<(AttemptId, AttemptReport)> {
    let winner = win.winner.as_ref()?;
    let line = AttemptReport {
        stage: task.stage,
        task: task.index,
        attempt: winner.number,
        worker: winner.worker,
        duplicate: winner.duplicate,
        local: winner.local,
        started_ms: winner.started_ms,
        duration_ms: winner.duration_ms,
        commit_ms: None,
        queued_ms: 0,
        cores: winner.allowance.cores,
        memory_bytes: winner.allowance.memory_bytes,
        cpu_ms: 0,
        peak_memory_bytes: 0,
        moved_bytes: 0,
        input_bytes: win.input_bytes,
        output_bytes: win.output_bytes,
        outcome: AttemptOutcome::Committed,
        cause: None,
        rival: None,
        reason: DEDUCED.to_owned(),
        stderr: String::new(),
        stderr_lines: 0,
        preempted: false,
        log: None,
        waits: Default::default(),
    };
    Some((winner.id, line))
}
