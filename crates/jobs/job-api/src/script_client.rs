//! The client for scripts: it submits, lists and cancels them by calling the active scheduler.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;
use pactfs_host::Host;
use pactfs_types::delegation::Warrant;
use pactfs_types::{Error, ErrorKind, Result};

use crate::link::SchedulerLink;
use crate::protocol::{Refusal, Request, Response};
use crate::report::SchedulerStatus;
use crate::scripts::{
    Exchange, Exchanged, ScriptAction, ScriptBody, ScriptFilter, ScriptId, ScriptRef, ScriptRequest, ScriptResponse,
    ScriptSpec, ScriptStatus,
};

const OUTAGE_RETRY_GAP: Duration = Duration::from_secs(1);

/// Clones share connections.
#[derive(Clone)]
pub struct ScriptClient {
    host: Host,
    send: Arc<dyn Fn(ScriptRequest) -> BoxFuture<'static, Result<ScriptResponse>> + Send + Sync>,
}

impl ScriptClient {
    /// How long Slurm's commands wait for a scheduler, within a script or not. An engine gives up a whole workflow when one fails.
    pub const TIMEOUT: Duration = Duration::from_secs(60);

    /// For the commands of a run, whose submitter it acts as. It waits out any outage, since the script would be blamed for one.
    pub fn for_run(host: &Host, link: Arc<SchedulerLink>, run: Warrant) -> Self {
        let (once, clock) = (Self::new(host, link, Self::TIMEOUT, Some(run)), host.clone());
        Self::over(host, move |request: ScriptRequest| {
            let (once, clock) = (once.clone(), clock.clone());
            async move {
                loop {
                    let (until, answer) = (clock.now() + Self::TIMEOUT, once.call(request.clone()).await);
                    match answer.as_ref().map_err(|error| error.kind) {
                        Err(ErrorKind::Unknown) => {}
                        // If it comes sooner, it is a scheduler's refusal.
                        Err(ErrorKind::Unavailable) if clock.now() >= until => {}
                        _ => return answer,
                    }
                    clock.sleep(OUTAGE_RETRY_GAP).await;
                }
            }
        })
    }

    /// It rides out a change of scheduler for up to `timeout`. A worker gives the warrant of a `run`, and acts as its submitter.
    pub fn new(host: &Host, link: Arc<SchedulerLink>, timeout: Duration, run: Option<Warrant>) -> Self {
        Self::over(host, move |request| {
            let (link, run) = (link.clone(), run.clone().map(Box::new));
            async move { send(&link, Request::Script { run, request, fence: None }, timeout).await }
        })
    }

    /// A client whose requests `send` carries to another's [`call`](Self::call), as from a script to its worker.
    pub fn over<F>(host: &Host, send: impl Fn(ScriptRequest) -> F + Send + Sync + 'static) -> Self
    where
        F: Future<Output = Result<ScriptResponse>> + Send + 'static,
    {
        Self { host: host.clone(), send: Arc::new(move |request| send(request).boxed()) }
    }

    pub async fn call(&self, request: ScriptRequest) -> Result<ScriptResponse> {
        (self.send)(request).await
    }

    /// Returns the id of the script or the array, once it is durable. After `Unknown` it may have been submitted.
    pub async fn submit(&self, spec: ScriptSpec, body: ScriptBody) -> Result<ScriptId> {
        match self.call(ScriptRequest::Submit { spec: Box::new(spec), body, nonce: self.host.random() }).await? {
            ScriptResponse::Submitted(id) => Ok(id),
            _ => Err(unexpected()),
        }
    }

    /// Every user's scripts that pass the filter, by id.
    pub async fn list(&self, filter: &ScriptFilter) -> Result<Vec<ScriptStatus>> {
        let (mut all, mut page) = (BTreeMap::new(), None);
        loop {
            let request = ScriptRequest::List { filter: filter.clone(), page };
            let ScriptResponse::Listed { scripts, next } = self.ask(request).await? else { return Err(unexpected()) };
            all.extend(scripts.into_iter().map(|script| (script.id, script)));
            page = next;
            if page.is_none() {
                return Ok(all.into_values().collect());
            }
        }
    }

    /// Acts on the caller's scripts that pass the filter, or on anybody's for an administrator, and says how many there were.
    /// If the filter names another user's script by its id, it is denied and does nothing. It does not wait for runs to stop.
    pub async fn act(&self, filter: &ScriptFilter, action: ScriptAction) -> Result<u64> {
        match self.call(ScriptRequest::Act { filter: filter.clone(), action, nonce: self.host.random() }).await? {
            ScriptResponse::Acted(count) => Ok(count),
            _ => Err(unexpected()),
        }
    }

    /// For its owner or an administrator, until it has ended.
    pub async fn body(&self, script: ScriptRef) -> Result<ScriptBody> {
        match self.ask(ScriptRequest::Body(script)).await? {
            ScriptResponse::Body(body) => Ok(body),
            _ => Err(unexpected()),
        }
    }

    /// A few that run, that wait, that have just ended, and that have lately failed.
    pub async fn sample(&self) -> Result<Vec<ScriptStatus>> {
        match self.ask(ScriptRequest::Sample).await? {
            ScriptResponse::Listed { scripts, .. } => Ok(scripts),
            _ => Err(unexpected()),
        }
    }

    pub async fn exchange(&self, exchange: Exchange) -> Result<Exchanged> {
        match self.ask(ScriptRequest::Exchange(exchange)).await? {
            ScriptResponse::Exchanged(answer) => Ok(answer),
            _ => Err(unexpected()),
        }
    }

    /// The queues and workers.
    pub async fn overview(&self) -> Result<SchedulerStatus> {
        match self.ask(ScriptRequest::Overview).await? {
            ScriptResponse::Overview(status) => Ok(*status),
            _ => Err(unexpected()),
        }
    }

    /// A call that changes nothing, and whose outcome is therefore never in doubt.
    async fn ask(&self, request: ScriptRequest) -> Result<ScriptResponse> {
        let answer = self.call(request).await;
        answer.map_err(|error| if error.kind == ErrorKind::Unknown { Error::unavailable(error.message) } else { error })
    }
}

pub(crate) async fn send(link: &SchedulerLink, request: Request, timeout: Duration) -> Result<ScriptResponse> {
    match link.call(&request, Bytes::new(), timeout).await {
        Ok(Response::Script(response)) => Ok(response),
        Err(Refusal::Failed(error)) => Err(error),
        _ => Err(unexpected()),
    }
}

fn unexpected() -> Error {
    Error::unavailable("the scheduler's answer makes no sense; is it the same version of pactfs?")
}
