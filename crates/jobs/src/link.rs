//! Finding the active scheduler among those in the roster.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use bytes::Bytes;
use pactfs_host::{Host, Network};
use pactfs_net::Channel;
use pactfs_types::config::Roster;
use pactfs_types::{Error, Role};

use crate::protocol::{Refusal, Request, Response, SILENCE_MAX, Scheduling};

const RETRY_GAP_MIN: Duration = Duration::from_millis(10);
const RETRY_GAP_MAX: Duration = Duration::from_millis(100);

pub struct SchedulerLink {
    host: Host,
    channels: Vec<Channel<Scheduling>>,
    /// The one that last answered as the active scheduler, or else the next to try.
    favourite: AtomicUsize,
}

impl SchedulerLink {
    pub fn new(host: &Host, network: &Arc<dyn Network>, roster: &Roster) -> Self {
        let channels = roster.schedulers.iter().map(|at| Channel::new(host, network, &at.addr, Role::Scheduler));
        Self { host: host.clone(), channels: channels.collect(), favourite: AtomicUsize::new(0) }
    }

    /// Asks each scheduler in turn until the active one answers. It gives up with `Unavailable` if none can have begun
    /// the request, and otherwise with `Unknown`.
    pub async fn call(&self, request: &Request, body: Bytes, patience: Duration) -> Result<Response, Refusal> {
        if self.channels.is_empty() {
            return Err(Error::unavailable("this cluster has no scheduler, so it cannot run jobs").into());
        }
        let deadline = self.host.now() + patience;
        let (mut gap, mut maybe_begun) = (RETRY_GAP_MIN, false);
        let mut limits = vec![SILENCE_MAX; self.channels.len()];
        loop {
            let first = self.favourite.load(Ordering::Relaxed);
            for index in (first..self.channels.len()).chain(0..first) {
                let limit = limits[index].min(deadline - self.host.now());
                match self.channels[index].call_with_body(request, body.clone(), limit).await {
                    Ok((Err(Refusal::Standby), _)) | Err(pactfs_net::CallError::Unreachable(_)) => {}
                    Ok((response, _)) => {
                        self.favourite.store(index, Ordering::Relaxed);
                        return response;
                    }
                    // It may be paused, or at work on a large request. Try the others, and then give it longer.
                    Err(_) => (maybe_begun, limits[index]) = (true, (limits[index] * 3 / 2).min(patience)),
                }
            }
            if self.host.now() + gap >= deadline {
                let message = format!("no active scheduler answered within {patience:?}; see `pactfs status`");
                return Err(if maybe_begun { Error::unknown(message) } else { Error::unavailable(message) }.into());
            }
            self.host.sleep(gap).await;
            gap = (gap * 2).min(RETRY_GAP_MAX);
        }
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
