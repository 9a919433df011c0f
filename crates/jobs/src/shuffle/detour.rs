//! The way round a holder that a reduce cannot get its input from: the scheduler has the holder save its runs.
//!
//! It needs only that both workers reach the scheduler and the filesystem, as they must to do any work. Nobody is
//! stopped, nothing is recomputed, and the reduce keeps what it has fetched. A reduce cannot tell a broken link from a
//! dead or a slow holder, and need not: only the scheduler says that a run is lost.

use std::fmt;
use std::time::Duration;

use bytes::Bytes;
use pactfs_host::{Host, Instant};
use pactfs_types::NodeName;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::routes::Holder;
use crate::job::JobId;
use crate::link::SchedulerLink;
use crate::protocol::{Request, Response};

/// How long a holder has to answer before the detour is tried as well.
const HEAD_START: Duration = Duration::from_secs(3);
/// The same for a while after a detour was needed, since a worker that has lost one link has often lost many.
const HASTY_HEAD_START: Duration = Duration::from_millis(300);
const HASTY_TIME: Duration = Duration::from_secs(30);
const ASKING_GAP_MIN: Duration = Duration::from_millis(20);
const ASKING_GAP_MAX: Duration = Duration::from_millis(500);
const SCHEDULER_PATIENCE: Duration = Duration::from_secs(30);

/// What the scheduler knows of some runs. Together they are as the worst of them, which is the greatest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Saving {
    Done,
    UnderWay,
    Lost,
}

/// Neither way led to a holder's runs.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Starved {
    pub holder: NodeName,
    pub why: String,
}

pub(super) struct Detours {
    host: Host,
    scheduler: SchedulerLink,
    hasty_until: Mutex<Instant>,
}

impl Detours {
    pub fn new(host: &Host, scheduler: SchedulerLink) -> Self {
        Self { host: host.clone(), scheduler, hasty_until: Mutex::new(host.now()) }
    }

    /// Returns what `direct`, a call to `holder`, gives; or else nothing, once all of its runs are in the filesystem.
    pub async fn race<T>(
        &self,
        job: JobId,
        holder: &Holder,
        direct: impl Future<Output = Result<T, String>>,
    ) -> Result<Option<T>, Starved> {
        let head_start = if self.host.now() < *self.hasty_until.lock() { HASTY_HEAD_START } else { HEAD_START };
        let late_detour = async {
            self.host.sleep(head_start).await;
            self.await_saving(job, holder).await
        };
        let (why, saved) = tokio::select! {
            biased;
            answer = direct => match answer {
                Ok(answer) => return Ok(Some(answer)),
                Err(why) => (why, self.await_saving(job, holder).await),
            },
            saved = late_detour => ("no answer in time".to_owned(), saved),
        };
        if !saved {
            return Err(Starved { holder: holder.name, why });
        }
        tracing::info!(%job, holder = %holder.name, why, "going round a holder, through the filesystem");
        *self.hasty_until.lock() = self.host.now() + HASTY_TIME;
        Ok(None)
    }

    async fn await_saving(&self, job: JobId, holder: &Holder) -> bool {
        let (request, mut gap) = (Request::WantSaved { job, maps: holder.maps.clone() }, ASKING_GAP_MIN);
        loop {
            match self.scheduler.call(&request, Bytes::new(), SCHEDULER_PATIENCE).await {
                Ok(Response::Saving(Saving::UnderWay)) => self.host.sleep(gap).await,
                answer => return matches!(answer, Ok(Response::Saving(Saving::Done))),
            }
            gap = (gap * 2).min(ASKING_GAP_MAX);
        }
    }

    /// A holder's side. Returns whether a scheduler has heard.
    pub async fn report_saving(&self, report: &Request) -> bool {
        self.scheduler.call(report, Bytes::new(), SCHEDULER_PATIENCE).await.is_ok()
    }
}

impl fmt::Display for Starved {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "could not get its input from {}: {}", self.holder, self.why)
    }
}

impl std::error::Error for Starved {}
