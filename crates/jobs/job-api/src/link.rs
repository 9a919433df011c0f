//! Leader discovery: finding the active scheduler among those in the roster, with hedged requests.
//!
//! The scheduler that answered last is asked first. The others are asked too once it refuses or stays silent for a
//! moment, and the first answer from an active scheduler wins.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, AtomicUsize, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures::future::select_all;
use pactfs_host::{Host, Network};
use pactfs_net::{CallError, Channel, Stream};
use pactfs_types::config::Roster;
use pactfs_types::{Backoff, Error, Role};
use tokio::sync::Notify;

use crate::protocol::{Enrol, Refusal, Request, Response, SILENCE_MAX, Scheduling};
use crate::worker_stream::WorkerStream;

/// The others are left alone for this long, which is longer than a working scheduler holds a request.
const HEAD_START: Duration = Duration::from_millis(400);
const RETRY_BACKOFF: Backoff = Backoff { first: Duration::from_millis(10), max: Duration::from_millis(100) };

pub struct SchedulerLink {
    host: Host,
    network: Arc<dyn Network>,
    channels: Vec<Channel<Scheduling>>,
    /// The one that last answered as the active scheduler, or else the next to try.
    favourite: AtomicUsize,
}

impl SchedulerLink {
    pub fn new(host: &Host, network: &Arc<dyn Network>, roster: &Roster) -> Self {
        let channels = roster.schedulers.iter().map(|at| Channel::new(host, network, &at.addr, Role::Scheduler));
        Self {
            host: host.clone(),
            network: network.clone(),
            channels: channels.collect(),
            favourite: AtomicUsize::new(0),
        }
    }

    /// Asks until the active scheduler answers. It gives up with `Unavailable` if none can have begun the request, and
    /// otherwise with `Unknown`.
    ///
    /// Each scheduler is asked in a loop of its own, so that waiting for a paused one never delays finding its successor.
    pub async fn call(&self, request: &Request, body: Bytes, patience: Duration) -> Result<Response, Refusal> {
        if self.channels.is_empty() {
            return Err(Error::unavailable("this cluster has no scheduler, so it cannot run jobs").into());
        }
        let (favourite, turned_down, in_doubt) =
            (self.favourite.load(Ordering::Relaxed), Notify::new(), AtomicU32::new(0));
        let keep_asking = async |index: usize| {
            if index != favourite {
                _ = self.host.timeout(HEAD_START + request.extra_hold_time(), turned_down.notified()).await;
            }
            let (mut gap, mut limit) = (RETRY_BACKOFF.first, SILENCE_MAX + request.extra_hold_time());
            loop {
                in_doubt.fetch_add(1, Ordering::Relaxed);
                let give_up = async {
                    self.host.sleep(limit).await;
                    // Asking again would add to its load, and throw away an answer that may only be waiting for us to read it.
                    if self.channels[index].loses_no_calls() {
                        self.host.sleep_awake(patience).await;
                    }
                };
                match self.channels[index].call_until(request, body.clone(), give_up).await {
                    // The network may deliver it again once that scheduler is active. A job's name makes that harmless, but a
                    // script that its user then submits again would run twice.
                    Ok((Err(Refusal::Standby), _)) if matches!(request, Request::Script { .. }) => {}
                    Ok((Err(Refusal::Standby), _)) | Err(CallError::Unreachable(_)) => {
                        in_doubt.fetch_sub(1, Ordering::Relaxed);
                    }
                    Ok((Err(Refusal::Deposed), _)) => {}
                    Ok((response, _)) => {
                        self.favourite.store(index, Ordering::Relaxed);
                        return response;
                    }
                    // It may be at work on a large request.
                    Err(_) => limit = (limit * 2).min(patience),
                }
                turned_down.notify_one();
                self.host.sleep(gap).await;
                gap = RETRY_BACKOFF.after(gap);
            }
        };
        let asking = select_all((0..self.channels.len()).map(|index| Box::pin(keep_asking(index))));
        let answer = tokio::select! {
            biased;
            (response, ..) = asking => Some(response),
            () = self.host.sleep_awake(patience) => None,
        };
        answer.unwrap_or_else(|| {
            let message = format!("no active scheduler answered within {patience:?}; see `pactfs status`");
            Err(if in_doubt.load(Ordering::Relaxed) > 0 {
                Error::unknown(message)
            } else {
                Error::unavailable(message)
            }
            .into())
        })
    }

    /// Enrols a worker with the active scheduler, and opens its stream. After a failure, try again with a new [`Enrol`].
    pub async fn enrol(&self, enrol: Enrol) -> Option<WorkerStream> {
        let mut request = Request::Enrol(enrol);
        let mut answer = self.call(&request, Bytes::new(), 4 * SILENCE_MAX).await;
        if let (Ok(Response::NameTakenBy(process)), Request::Enrol(enrol)) = (&answer, &mut request) {
            enrol.replaces = Some(*process);
            answer = self.call(&request, Bytes::new(), 4 * SILENCE_MAX).await;
        }
        if let Ok(Response::Enrolled { enrolment, heartbeat_gap }) = answer {
            let addr = self.channels[self.favourite.load(Ordering::Relaxed)].addr();
            if let Ok(stream) = Stream::dial(&self.host, &*self.network, addr, Role::Scheduler).await {
                return Some(WorkerStream::new(&self.host, stream, enrolment, heartbeat_gap));
            }
        }
        self.host.sleep(RETRY_BACKOFF.max).await;
        None
    }

    /// Has the next call begin with the scheduler that has this place in the roster.
    pub fn prefer(&self, scheduler: usize) {
        self.favourite.store(scheduler, Ordering::Relaxed);
    }

    /// Asks only the scheduler that answered last. If that fails, the next [`call`](Self::call) begins with another.
    pub async fn call_same(&self, request: &Request) -> Option<Response> {
        let index = self.favourite.load(Ordering::Relaxed);
        let response = self.channels[index].call(request, SILENCE_MAX).await;
        if response.is_err() {
            self.favourite.store((index + 1) % self.channels.len(), Ordering::Relaxed);
        }
        response.ok()?.ok()
    }
}
