//! Request coalescing: all who need the same thing wait for one request.

use futures::FutureExt;
use futures::future::Shared;
use pactfs_host::{BoxFuture, Host, Instant};
use pactfs_types::{Error, ErrorKind, Result};

use crate::link::cluster::ClusterLink;

/// It runs to its end even if nobody waits any more.
#[derive(Clone)]
pub struct Flight(Shared<BoxFuture<'static, Result<()>>>);

impl Flight {
    /// None of `work` runs before this returns, so the caller may hold a lock that it takes.
    pub fn start(host: &Host, work: impl Future<Output = Result<()>> + Send + 'static) -> Self {
        let shared = work.boxed().shared();
        host.detach(shared.clone().map(drop));
        Self(shared)
    }

    pub fn has_landed(&self) -> bool {
        self.0.peek().is_some()
    }
}

/// One call's wait for flights. They may have been started long before it, and so give up on an outage sooner than it should.
pub struct FlightWait<'a> {
    cluster: &'a ClusterLink,
    deadline: Option<Instant>,
    outage: Option<Error>,
}

impl<'a> FlightWait<'a> {
    pub fn new(cluster: &'a ClusterLink) -> Self {
        Self { cluster, deadline: None, outage: None }
    }

    /// Returns false if the flight was refused. That may be meant for whoever started it, such as a script that has ended.
    /// Fails only once the cluster has been out of reach for the call's own timeout.
    pub async fn await_landing(&mut self, flight: Flight) -> Result<bool> {
        let (host, deadline) = (&self.cluster.host, *self.deadline.get_or_insert_with(|| self.cluster.deadline()));
        let landed = match self.outage.take() {
            None => flight.0.await,
            Some(outage) => host.timeout(deadline - host.now(), flight.0).await.unwrap_or(Err(outage)),
        };
        match landed {
            Err(error) if error.kind == ErrorKind::Unavailable && self.cluster.is_past(deadline) => Err(error),
            Err(error) if error.kind == ErrorKind::Unavailable => {
                self.outage = Some(error);
                Ok(true)
            }
            landed => Ok(landed.is_ok()),
        }
    }
}
