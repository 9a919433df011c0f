//! Request coalescing: all who need the same thing wait for one request.

use futures::FutureExt;
use futures::future::Shared;
use pactfs_host::{BoxFuture, Host};
use pactfs_types::{ErrorKind, Result};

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

    /// Returns whether it has succeeded. It fails only if the cluster is out of reach, which a request of the caller's own
    /// would take as long again to find. Any refusal may be meant for whoever started it, such as a script that has ended.
    pub async fn land(self) -> Result<bool> {
        match self.0.await {
            Err(error) if error.kind == ErrorKind::Unavailable => Err(error),
            landed => Ok(landed.is_ok()),
        }
    }
}
