//! What a user can do with jobs.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use pactfs_host::{Host, Network};
use pactfs_types::config::Roster;
use pactfs_types::{Error, ErrorKind, Result};

use crate::link::SchedulerLink;
use crate::protocol::{Refusal, Request, Response};
use crate::{AttemptOutcome, AttemptReport, JobStatus, SchedulerStatus, Submission};

/// Finds the active scheduler, and rides out a change of scheduler for up to `timeout`. Clones share connections.
#[derive(Clone)]
pub struct JobClient {
    host: Host,
    link: Arc<SchedulerLink>,
    timeout: Duration,
}

impl JobClient {
    pub fn new(host: &Host, network: &Arc<dyn Network>, roster: &Roster, timeout: Duration) -> Self {
        Self { host: host.clone(), link: Arc::new(SchedulerLink::new(host, network, roster)), timeout }
    }

    /// Returns once the job is durable. After `Unknown` it is safe to submit it again.
    pub async fn submit(&self, job: &Submission) -> Result<JobStatus> {
        let request = Request::Submit { spec: job.text.clone(), nonce: self.host.random() };
        match self.link.call(&request, job.bundle.clone(), self.timeout).await {
            Err(Refusal::Mistake(mistake)) => Err(job.explain(mistake)),
            answer => status_in(answer.map_err(error_in)?),
        }
    }

    /// Returns the final status, and tells `progress` of the others a few times a second.
    pub async fn wait(&self, name: &str, mut progress: impl FnMut(&JobStatus) + Send) -> Result<JobStatus> {
        loop {
            let status = match self.call(Request::Status { name: name.to_owned(), hold: true }).await {
                Err(error) if error.kind.ends_transaction() => {
                    let advice = format!("the job may go on: `pactfs job wait {name}`");
                    return Err(Error::unknown(format!("{error}; {advice}")));
                }
                answer => status_in(answer?)?,
            };
            if status.state.is_final() {
                return Ok(status);
            }
            progress(&status);
        }
    }

    /// Submits and waits.
    pub async fn run(&self, job: &Submission, progress: impl FnMut(&JobStatus) + Send) -> Result<JobStatus> {
        let status = self.submit(job).await?;
        if status.state.is_final() { Ok(status) } else { self.wait(job.name(), progress).await }
    }

    pub async fn status(&self, name: &str) -> Result<JobStatus> {
        status_in(self.ask(Request::Status { name: name.to_owned(), hold: false }).await?)
    }

    /// Every job, by name.
    pub async fn list(&self) -> Result<Vec<JobStatus>> {
        let mut all: Vec<JobStatus> = Vec::new();
        loop {
            let after = all.last().map(|last| last.name.clone());
            let Response::Jobs { jobs, more } = self.ask(Request::List { after }).await? else {
                return Err(unexpected());
            };
            all.extend(jobs);
            if !more {
                return Ok(all);
            }
        }
    }

    /// The timeline and the logs: every attempt, with the end of its stderr, in order of starting.
    pub async fn attempts(&self, name: &str) -> Result<Vec<AttemptReport>> {
        let (mut all, mut after) = (BTreeMap::new(), None);
        loop {
            let request = Request::Attempts { name: name.to_owned(), after };
            let Response::Attempts { attempts, next_after } = self.ask(request).await? else {
                return Err(unexpected());
            };
            for (id, report) in attempts {
                // One given up for lost is reported again if its worker comes back.
                let known = all.get(&id).map(|known: &AttemptReport| known.outcome);
                if matches!(known, None | Some(AttemptOutcome::Running | AttemptOutcome::Interrupted)) {
                    all.insert(id, report);
                }
            }
            after = next_after;
            if after.is_none() {
                let mut timeline: Vec<_> = all.into_values().collect();
                timeline.sort_by_key(|attempt| attempt.started_ms);
                return Ok(timeline);
            }
        }
    }

    /// Returns the final status, which is not `Cancelled` if the job had ended otherwise.
    pub async fn cancel(&self, name: &str) -> Result<JobStatus> {
        status_in(self.call(Request::Cancel { name: name.to_owned() }).await?)
    }

    pub async fn scheduler_status(&self) -> Result<SchedulerStatus> {
        match self.ask(Request::Overview).await? {
            Response::Overview(status) => Ok(status),
            _ => Err(unexpected()),
        }
    }

    /// A call that changes nothing, and whose outcome is therefore never in doubt.
    async fn ask(&self, request: Request) -> Result<Response> {
        let answer = self.call(request).await;
        answer.map_err(|error| if error.kind == ErrorKind::Unknown { Error::unavailable(error.message) } else { error })
    }

    async fn call(&self, request: Request) -> Result<Response> {
        self.link.call(&request, Bytes::new(), self.timeout).await.map_err(error_in)
    }
}

fn status_in(response: Response) -> Result<JobStatus> {
    match response {
        Response::Job(status) => Ok(status),
        _ => Err(unexpected()),
    }
}

fn error_in(refusal: Refusal) -> Error {
    match refusal {
        Refusal::Failed(error) => error,
        _ => unexpected(),
    }
}

fn unexpected() -> Error {
    Error::unavailable("the scheduler's answer makes no sense; is it the same version of pactfs?")
}
