//! What a job, or a line of scripts, would do with the room that there is.

use pactfs_job_api::Resources;
use pactfs_job_api::job::{JobId, TaskId};
use pactfs_job_api::scripts::ScriptId;
use pactfs_types::NodeName;

use crate::policy::crew::CrewFit;
use crate::policy::shares::{Cap, Claimant};
use crate::progress::queue::Next;
use crate::scripts::lines::LineId;

#[derive(Clone, Copy)]
pub(super) enum Bid {
    Start { job: JobId, task: TaskId, worker: NodeName, fit: CrewFit },
    StartScript { line: LineId, script: ScriptId, worker: NodeName },
    Reserve { claimant: Claimant, next: Option<Next>, worker: NodeName, needs: Resources },
    ReserveForScript { line: LineId, closest: NodeName },
    HoldCap { claimant: Claimant, cap: Cap },
}

impl Bid {
    pub fn fit(&self) -> CrewFit {
        if let Self::Start { fit, .. } = self { *fit } else { CrewFit::Member }
    }
}
