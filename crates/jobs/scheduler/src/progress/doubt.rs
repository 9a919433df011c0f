//! Which lines of a timeline were written without knowing whether their attempts had committed.

use pactfs_job_api::protocol::AttemptVerdict;
use pactfs_job_api::{AttemptReport, Interruption};

pub(crate) const WORKER_STOPPED: &str = "its worker was stopped";
pub(super) const JOB_ENDED_FIRST: &str = "its job ended before its worker reported";
pub(super) const DEDUCED: &str = "its worker could not say so, but no other attempt can have";

/// Whether a later line may replace it. The stored format has no field for that, so the reason tells.
pub(super) fn is_in_doubt(line: &AttemptReport) -> bool {
    line.cause == Some(Interruption::WorkerLost)
        || [WORKER_STOPPED, JOB_ENDED_FIRST, DEDUCED, AttemptVerdict::IN_DOUBT]
            .iter()
            .any(|it| line.reason.starts_with(it))
}
