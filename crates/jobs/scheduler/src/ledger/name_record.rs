//! The record of a job's name: which job has the name now, what is kept of it once it has ended, and which jobs had the
//! name before.

use std::time::Duration;

use pactfs_job_api::job::{AwaitedJob, JobId, JobName};
use pactfs_job_api::protocol::Holder;
use pactfs_job_api::{JobState, JobStatus};
use pactfs_types::SessionId;
use pactfs_types::format::Since;
use serde::{Deserialize, Serialize};

use crate::planning::provenance::Provenance;

/// So many of a name's former jobs are remembered, for those who still wait for them.
const FORMER_JOBS_MAX: usize = 8;

const FORMER_ERROR_CHARS_MAX: usize = 2000;

/// The first and the last session in which a job's tasks committed.
pub(crate) type Sessions = Option<(SessionId, SessionId)>;

/// The record of a name.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct NameRecord {
    pub id: JobId,
    pub origin: JobId,
    /// A hash of the spec and the shipped files, which tells whether a later submission is the same job.
    pub digest: [u8; 32],
    /// The idempotency token of the request that made or last resumed the job.
    pub nonce: u64,
    /// The jobs that its `after` meant when it was submitted.
    pub predecessors: Vec<AwaitedJob>,
    /// As at submission, until the job is retired.
    pub status: JobStatus,
    pub remains: Remains,
    /// The nonce and final status of the jobs that had the name before, the latest first.
    pub former: Vec<(u64, JobStatus)>,
    /// Set once its origins are stored, and tells whether a search need load them.
    #[serde(with = "Since::<4>")]
    pub sessions: Sessions,
}

/// What is kept of a job that has ended, beside its status and timeline.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Remains {
    Nothing,
    Published(Provenance),
    /// Its folder is kept, with the work of its finished tasks.
    Work,
    /// Its folder is kept. It never ran, because a job that it waited for did not publish.
    Unstarted,
}

impl NameRecord {
    pub fn new(
        id: JobId,
        digest: [u8; 32],
        nonce: u64,
        predecessors: Vec<AwaitedJob>,
        status: JobStatus,
        holder: Option<Self>,
    ) -> Self {
        let mut former = holder.map_or(Vec::new(), |holder| {
            let error = holder.status.error.as_ref().map(|error| error.chars().take(FORMER_ERROR_CHARS_MAX).collect());
            [vec![(holder.nonce, JobStatus { error, kept_until_ms: None, ..holder.status })], holder.former].concat()
        });
        former.truncate(FORMER_JOBS_MAX);
        Self { id, origin: id, digest, nonce, predecessors, status, remains: Remains::Nothing, former, sessions: None }
    }

    pub fn end(&mut self, status: JobStatus, remains: Remains, resumable_for: Duration) {
        let JobStatus { state, ended_ms, .. } = status;
        let error = status.error.clone().filter(|_| state == JobState::Failed);
        // A job that ends before it is planned, as when resuming it is refused, is as far as it was.
        let is_unplanned = status.tasks == 0 || (status.attempts == 0 && self.status.attempts > 0);
        let counts = if is_unplanned { self.status.clone() } else { status };
        self.remains = remains;
        let until_ms = ended_ms.map(|ended_ms| ended_ms.saturating_add(resumable_for.as_millis() as u64));
        // A refusal to resume it does not prolong its time. A job that only waited gets as long as the one before it.
        let kept_until_ms =
            counts.kept_until_ms.filter(|_| self.remains == Remains::Work).or(until_ms).filter(|_| self.keeps_folder());
        self.status = JobStatus { state, ended_ms, error, kept_until_ms, queued_for: None, wait: None, ..counts };
    }

    pub fn name(&self) -> JobName {
        JobName { user: self.status.user.clone(), name: self.status.name.clone() }
    }

    pub fn holder(&self) -> Holder {
        Holder { id: self.id, nonce: self.nonce }
    }

    pub fn keeps_folder(&self) -> bool {
        matches!(self.remains, Remains::Work | Remains::Unstarted)
    }

    /// Each job that has had the name, with its nonce.
    pub fn jobs(&self) -> impl Iterator<Item = (u64, &JobStatus)> {
        [(self.nonce, &self.status)].into_iter().chain(self.former.iter().map(|(nonce, status)| (*nonce, status)))
    }
}
