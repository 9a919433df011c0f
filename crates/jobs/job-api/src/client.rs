//! The job client: it submits, watches, resumes and cancels jobs by calling the active scheduler.
//!
//! Every request is idempotent, so the client repeats it freely when a scheduler dies or is replaced.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use pactfs_client::{Client, ClientConfig, Options, RUN_VARIABLE};
use pactfs_host::{Host, Network};
use pactfs_net::TlsNetwork;
use pactfs_types::config::Roster;
use pactfs_types::delegation::Warrant;
use pactfs_types::{Error, ErrorKind, FsPath, NodeName, Result};

use crate::job::{AttemptId, JobId};
use crate::link::SchedulerLink;
use crate::log_follower::{LogFollower, LogNews};
use crate::protocol::{Holder, Refusal, Request, Response, WhichJob};
use crate::queues::QueueChange;
use crate::report::{AttemptOutcome, AttemptReport, JobState, JobStatus, Origin, SchedulerStatus};
use crate::script_client::ScriptClient;
use crate::script_client::send;
use crate::scripts::ScriptRequest;
use crate::submission::Submission;

/// Finds the active scheduler, and rides out a change of scheduler for up to `timeout`. Clones share connections.
#[derive(Clone)]
pub struct JobClient {
    host: Host,
    link: Arc<SchedulerLink>,
    timeout: Duration,
    user: Option<String>,
    /// In a batch script, it knows whether that run has ended.
    fence: Option<Client>,
}

impl JobClient {
    pub fn new(host: &Host, network: &Arc<dyn Network>, roster: &Roster, timeout: Duration) -> Self {
        Self {
            host: host.clone(),
            link: Arc::new(SchedulerLink::new(host, network, roster)),
            timeout,
            user: None,
            fence: None,
        }
    }

    /// A client on the caller's tokio runtime. In a batch script of the same user's, it changes nothing once that run has ended.
    pub fn connect(config: &ClientConfig, timeout: Duration) -> Result<Self> {
        let network = TlsNetwork::new(&config.credentials)
            .map_err(|error| Error::invalid(format!("the credentials are unusable: {error}")))?;
        let network: Arc<dyn Network> = Arc::new(network);
        let fence =
            std::env::var_os(RUN_VARIABLE).map(|_| Client::connect(config, Options { timeout, ..Options::default() }));
        Ok(Self { fence: fence.transpose()?, ..Self::new(&Host::current(), &network, &config.roster, timeout) })
    }

    /// A client for which names are those of this user's jobs, and not the caller's. That is for administrators.
    pub fn of_user(&self, user: Option<&str>) -> Self {
        Self { user: user.map(str::to_owned), ..self.clone() }
    }

    /// A client for batch scripts, on the same connections.
    pub fn scripts(&self) -> ScriptClient {
        let jobs = self.clone();
        ScriptClient::over(&self.host, move |request| {
            let jobs = jobs.clone();
            async move {
                let is_change = matches!(request, ScriptRequest::Submit { .. } | ScriptRequest::Act { .. });
                if is_change {
                    jobs.check_run_lasts().await?;
                }
                let fence = jobs.warrant().filter(|_| is_change);
                send(&jobs.link, Request::Script { run: None, request, fence }, jobs.timeout).await
            }
        })
    }

    /// Returns once the job is durable. After `Unknown` it is safe to submit it again.
    pub async fn submit(&self, job: &Submission) -> Result<JobStatus> {
        let nonce = self.host.random();
        let request =
            |holder| Request::Submit { spec: job.text.clone(), nonce, again: job.again, holder, fence: self.warrant() };
        match self.call_for_holder(request, job.bundle.clone()).await {
            Err(Refusal::Mistake(mistake)) => Err(job.explain(mistake)),
            answer => status_in(answer.map_err(error_in)?),
        }
    }

    /// Has a failed job run its unfinished tasks, and returns once that is durable. If what its finished tasks read has
    /// changed, the job soon fails again, having run nothing.
    pub async fn resume(&self, name: &str) -> Result<JobStatus> {
        self.resume_with(name, &[], false).await
    }

    /// The same, but it goes on although the very paths in `accept` have changed, and with `skip_failed` does without its
    /// failed maps.
    pub async fn resume_with(&self, name: &str, accept: &[FsPath], skip_failed: bool) -> Result<JobStatus> {
        let nonce = self.host.random();
        let request = |holder| Request::Resume {
            job: self.which(name),
            accept: accept.to_vec(),
            nonce,
            holder,
            skip_failed,
            fence: self.warrant(),
        };
        status_in(self.call_for_holder(request, Bytes::new()).await.map_err(error_in)?)
    }

    /// Waits for the job that has this name now, as [`Self::follow`] does. If that was published earlier and is stale,
    /// its `warning` says so.
    pub async fn wait(&self, name: &str, progress: impl FnMut(&JobStatus) + Send) -> Result<JobStatus> {
        let found = self.call(Request::Status { job: self.which(name), id: None, hold: false }).await;
        let mut job = status_in(found.map_err(|error| may_go_on(name, error))?)?;
        if job.state == JobState::Published
            && let Ok(Some(why)) = self.staleness(&job, false).await
        {
            let rest = job.warning.map(|warning| format!("; {warning}")).unwrap_or_default();
            job.warning =
                Some(format!("job {name} was published earlier, and is stale: {why}; --again runs it afresh{rest}"));
        }
        self.follow(job, progress).await
    }

    /// Returns the final status of this very job, even if its name passes to another. It tells `progress` of the
    /// others a few times a second.
    ///
    /// What the tasks of an unfinished job read is known only at its end. So if that job was joined, and publishes a result
    /// of files that have changed, that is an error.
    pub async fn follow(&self, mut job: JobStatus, mut progress: impl FnMut(&JobStatus) + Send) -> Result<JobStatus> {
        let is_unchecked = job.joined && !job.state.is_final();
        while !job.state.is_final() {
            progress(&job);
            let which = WhichJob { user: Some(job.user), name: job.name.clone() };
            let answer = self.call(Request::Status { job: which, id: Some(job.id), hold: true }).await;
            job = status_in(answer.map_err(|error| may_go_on(&job.name, error))?)?;
        }
        if is_unchecked
            && job.state == JobState::Published
            && let Some(why) = self.staleness(&job, true).await.map_err(|error| may_go_on(&job.name, error))?
        {
            let name = &job.name;
            return Err(Error::exists(format!(
                "job {name} was running already, and has published, but {why}; to run it afresh, submit it with --again"
            )));
        }
        Ok(job)
    }

    async fn staleness(&self, job: &JobStatus, only_reads: bool) -> Result<Option<String>> {
        let which = WhichJob { user: Some(job.user.clone()), name: job.name.clone() };
        match self.ask(Request::Check { job: which, id: job.id.clone(), only_reads }).await? {
            Response::Staleness(why) => Ok(why),
            _ => Err(unexpected()),
        }
    }

    /// Submits and waits.
    pub async fn run(&self, job: &Submission, progress: impl FnMut(&JobStatus) + Send) -> Result<JobStatus> {
        self.follow(self.submit(job).await?, progress).await
    }

    pub async fn status(&self, name: &str) -> Result<JobStatus> {
        status_in(self.ask(Request::Status { job: self.which(name), id: None, hold: false }).await?)
    }

    /// Every user's jobs, by name, unless this client is [for one user](Self::of_user).
    pub async fn list(&self) -> Result<Vec<JobStatus>> {
        let (mut all, mut after) = (Vec::new(), None);
        loop {
            let Response::Jobs { jobs, next_after } = self.ask(Request::List { after }).await? else {
                return Err(unexpected());
            };
            all.extend(jobs.into_iter().filter(|job| self.user.as_ref().is_none_or(|user| *user == job.user)));
            after = next_after;
            if after.is_none() {
                all.sort_by(|a, b| (&a.name, &a.user).cmp(&(&b.name, &b.user)));
                return Ok(all);
            }
        }
    }

    /// The timeline and the logs: every attempt, with the end of its stderr, in order of starting.
    pub async fn attempts(&self, name: &str) -> Result<Vec<AttemptReport>> {
        Ok(self.timeline(name).await?.into_iter().map(|(_, report)| report).collect())
    }

    /// The same, but running attempts have the end of their stderr too. That takes a moment longer.
    pub async fn attempts_with_tails(&self, name: &str) -> Result<Vec<AttemptReport>> {
        let mut timeline = self.timeline(name).await?;
        let is_running = |report: &AttemptReport| report.outcome == AttemptOutcome::Running;
        if timeline.iter().any(|(_, report)| is_running(report))
            && let Response::Logs { attempts, .. } =
                self.ask(Request::Logs { job: self.which(name), after: None }).await?
        {
            let mut newest = BTreeMap::from_iter(attempts);
            for (id, report) in timeline.iter_mut().filter(|(_, report)| is_running(report)) {
                newest.remove(id).into_iter().for_each(|newer| *report = newer);
            }
        }
        Ok(timeline.into_iter().map(|(_, report)| report).collect())
    }

    /// The job and task that made a file, which the caller must be able to read.
    pub async fn why(&self, path: &FsPath) -> Result<Origin> {
        match self.ask(Request::Why { path: path.clone() }).await? {
            Response::Origin(origin) => Ok(origin),
            _ => Err(unexpected()),
        }
    }

    /// Tells of what attempts have written to stderr and how they ended, first so far and then as it happens. It returns
    /// once the job has ended, or when `tell` says false.
    pub async fn follow_logs(&self, name: &str, mut tell: impl FnMut(LogNews) -> bool + Send) -> Result<()> {
        let mut follower = LogFollower::default();
        let mut tell_all =
            |attempts: Vec<_>| attempts.into_iter().filter_map(|(id, report)| follower.news(id, report)).all(&mut tell);
        let mut after = None;
        loop {
            let Response::Logs { attempts, next_after } =
                self.ask(Request::Logs { job: self.which(name), after }).await?
            else {
                return Err(unexpected());
            };
            // A feed begins when it is first asked for, and it ends with its job or its scheduler.
            let is_unbroken = after.zip(next_after).is_some_and(|(after, next)| after.0 == next.0);
            let has_ended = next_after.is_none() && self.status(name).await?.state.is_final();
            if !(is_unbroken || tell_all(self.timeline(name).await?)) || !tell_all(attempts) || has_ended {
                return Ok(());
            }
            after = next_after;
        }
    }

    async fn timeline(&self, name: &str) -> Result<Vec<(AttemptId, AttemptReport)>> {
        let (mut all, mut after) = (BTreeMap::new(), None);
        loop {
            let request = Request::Attempts { job: self.which(name), after };
            let Response::Attempts { attempts, next_after } = self.ask(request).await? else {
                return Err(unexpected());
            };
            for (id, report) in attempts {
                if all.get(&id).is_none_or(|known| report.replaces(known)) {
                    all.insert(id, report);
                }
            }
            after = next_after;
            if after.is_none() {
                let mut timeline: Vec<_> = all.into_iter().collect();
                timeline.sort_by_key(|(_, attempt)| attempt.started_ms);
                return Ok(timeline);
            }
        }
    }

    /// Returns the final status, which is not `Cancelled` if the job had ended otherwise. A failed job that could
    /// have been resumed is cancelled too, and its work discarded.
    pub async fn cancel(&self, name: &str) -> Result<JobStatus> {
        self.cancel_and_note(name, &mut None).await
    }

    /// Makes the queue if there is none. For administrators.
    pub async fn set_queue(&self, name: &str, change: QueueChange) -> Result<()> {
        self.call(Request::SetQueue { name: name.to_owned(), change: Some(change), fence: self.warrant() })
            .await
            .map(drop)
    }

    /// It must have no work. For administrators.
    pub async fn remove_queue(&self, name: &str) -> Result<()> {
        self.call(Request::SetQueue { name: name.to_owned(), change: None, fence: self.warrant() }).await.map(drop)
    }

    /// Notes which job it has asked a scheduler to cancel, if it got so far. With no answer, that may have been done.
    pub async fn cancel_and_note(&self, name: &str, meant: &mut Option<JobId>) -> Result<JobStatus> {
        let request = |holder: Option<Holder>| {
            *meant = holder.map(|holder| holder.id);
            Request::Cancel { job: self.which(name), holder, fence: self.warrant() }
        };
        status_in(self.call_for_holder(request, Bytes::new()).await.map_err(error_in)?)
    }

    pub async fn scheduler_status(&self) -> Result<SchedulerStatus> {
        match self.ask(Request::Overview).await? {
            Response::Overview(status) => Ok(status),
            _ => Err(unexpected()),
        }
    }

    /// Takes a worker out of service, or back in. That lasts through restarts. For administrators.
    pub async fn set_drained(&self, worker: NodeName, is_drained: bool) -> Result<()> {
        self.call(Request::SetDrained { worker, is_drained, fence: self.warrant() }).await.map(drop)
    }

    /// Waits until a worker that is out of service runs nothing.
    pub async fn await_drained(&self, worker: NodeName) -> Result<()> {
        while !matches!(self.call(Request::DrainProgress { worker }).await?, Response::Draining(None)) {
            self.host.sleep(crate::protocol::HOLD_TIME).await;
        }
        Ok(())
    }

    fn which(&self, name: &str) -> WhichJob {
        WhichJob { user: self.user.clone(), name: name.to_owned() }
    }

    /// A call that changes nothing, and whose outcome is therefore never in doubt.
    async fn ask(&self, request: Request) -> Result<Response> {
        let answer = self.call(request).await;
        answer.map_err(|error| if error.kind == ErrorKind::Unknown { Error::unavailable(error.message) } else { error })
    }

    /// Puts a request about whichever job has the name now.
    async fn call_for_holder(
        &self,
        mut request: impl FnMut(Option<Holder>) -> Request,
        body: Bytes,
    ) -> Result<Response, Refusal> {
        let mut holder = None;
        loop {
            self.check_run_lasts().await?;
            match self.link.call(&request(holder), body.clone(), self.timeout).await {
                Err(Refusal::HeldBy(job)) => holder = Some(job),
                answer => return answer,
            }
        }
    }

    fn warrant(&self) -> Option<Box<Warrant>> {
        self.fence.as_ref()?.warrant().cloned().map(Box::new)
    }

    /// A scheduler of release 0.5.0 knows no [fence](Request::fence).
    async fn check_run_lasts(&self) -> Result<()> {
        if let Some(fence) = &self.fence { Box::pin(fence.check_run_lasts()).await } else { Ok(()) }
    }

    async fn call(&self, request: Request) -> Result<Response> {
        if matches!(request, Request::SetQueue { .. } | Request::SetDrained { .. }) {
            self.check_run_lasts().await?;
        }
        self.link.call(&request, Bytes::new(), self.timeout).await.map_err(error_in)
    }
}

fn may_go_on(name: &str, error: Error) -> Error {
    match error.kind.ends_transaction() {
        true => Error::unknown(format!("{error}; the job may go on: `pactfs job wait {name}`")),
        false => error,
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
