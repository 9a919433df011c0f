//! What nodes serve over HTTP, on the port that they already have: `/metrics` on all, and the dashboard on schedulers.
//!
//! It only reads. But for the page's own files, everything needs a certificate of the cluster or a pass made from one,
//! and nothing that needs either is sent across a network in plain text. The simulator never reaches this crate.

#![forbid(unsafe_code)]

mod backups;
mod dashboard;
mod http;
mod metrics;
mod tunnel;

use std::sync::Arc;
use std::time::Duration;

use pactfs_host::{Host, Task};
use pactfs_net::{Approach, Credentials, RevocationList, Visitor};
use pactfs_types::Identity;
use tokio::sync::{Semaphore, mpsc};

pub use crate::dashboard::Dashboard;
use crate::http::{Code, HttpRequest, HttpResponse};
pub use crate::metrics::Metrics;
pub use crate::tunnel::tunnel;

const VISITORS_MAX: usize = 256;
const ASKING_TIME_MAX: Duration = Duration::from_secs(5);
const VISIT_TIME_MAX: Duration = Duration::from_secs(30);

/// One node's pages.
pub struct Site {
    /// The node's own, which say whose passes are good.
    pub credentials: Credentials,
    pub revocations: RevocationList,
    /// Adds the role's figures to those that every process has. It runs only when someone asks.
    pub measure: Box<dyn Fn(&mut Metrics) + Send + Sync>,
    pub dashboard: Option<Dashboard>,
}

impl Site {
    /// Serves until the result is dropped.
    pub fn serve(self, host: &Host, mut visitors: mpsc::Receiver<Visitor>) -> Task {
        let (site, room) = (Arc::new(self), Arc::new(Semaphore::new(VISITORS_MAX)));
        host.spawn(async move {
            while let Some(visitor) = visitors.recv().await {
                let (site, place) = (site.clone(), room.clone().acquire_owned().await.expect("never closed"));
                tokio::spawn(async move {
                    _ = tokio::time::timeout(VISIT_TIME_MAX, site.receive(visitor)).await;
                    drop(place);
                });
            }
        })
    }

    async fn receive(&self, Visitor { mut stream, approach }: Visitor) {
        let Ok(Some(request)) = tokio::time::timeout(ASKING_TIME_MAX, HttpRequest::read(&mut stream)).await else {
            return;
        };
        let response = self.answer(&request, approach).await.unwrap_or_else(|refusal| refusal);
        _ = response.send(&mut stream).await;
    }

    async fn answer(&self, request: &HttpRequest, approach: Approach) -> Result<HttpResponse, HttpResponse> {
        if request.method != "GET" {
            return Err(HttpResponse::refusal(Code::MethodNotAllowed, "nothing here can be changed; use GET"));
        }
        if request.path == "/metrics" {
            self.identify(request, approach)?;
            let mut metrics = Metrics::of_this_process(&self.credentials);
            (self.measure)(&mut metrics);
            self.dashboard.iter().for_each(|dashboard| dashboard.backups.measure(&mut metrics));
            return Ok(metrics.into_response());
        }
        let elsewhere =
            || HttpResponse::refusal(Code::NotFound, "this node has /metrics; `pactfs dashboard` has the rest");
        let dashboard = self.dashboard.as_ref().ok_or_else(elsewhere)?;
        match dashboard::page_file(&request.path) {
            Some(file) => Ok(file),
            None => Ok(dashboard.answer(request, &self.identify(request, approach)?).await?),
        }
    }

    fn identify(&self, request: &HttpRequest, approach: Approach) -> Result<Identity, HttpResponse> {
        let identity = match (approach, &request.pass) {
            (Approach::Certified(identity), _) => Ok(identity),
            (Approach::Private, Some(pass)) => self.credentials.check_pass(pass).map_err(|bad| bad.to_string()),
            (Approach::Private, None) => Err("this needs a pass".to_owned()),
            (Approach::Exposed, _) => Err("from another machine this is served only encrypted".to_owned()),
        };
        let identity = identity
            .map_err(|why| HttpResponse::refusal(Code::Unauthorized, &format!("{why}; run `pactfs dashboard`")))?;
        self.revocations
            .check(&identity)
            .map_err(|revoked| HttpResponse::refusal(Code::Unauthorized, &revoked.message))?;
        Ok(identity)
    }
}

#[cfg(test)]
mod tests {
    use pactfs_net::Authority;
    use pactfs_types::Role;
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    use super::*;

    #[tokio::test]
    async fn a_pass_counts_only_where_nobody_could_overhear_it() {
        let credentials = Authority::generate().unwrap().issue(&Identity::new(Role::Arbiter, "arb1")).unwrap();
        let pass = credentials.make_pass(Duration::from_secs(3600)).unwrap();
        let site =
            Site { credentials, revocations: RevocationList::default(), measure: Box::new(|_| {}), dashboard: None };
        let with_pass = format!("GET /metrics HTTP/1.1\r\nauthorization: Bearer {pass}\r\n\r\n");
        for (approach, request, expected) in [
            (Approach::Private, with_pass.clone(), "HTTP/1.1 200"),
            (Approach::Exposed, with_pass.clone(), "HTTP/1.1 401"),
            (Approach::Private, "GET /metrics HTTP/1.1\r\n\r\n".to_owned(), "HTTP/1.1 401"),
            (Approach::Private, with_pass.replace("GET", "PUT"), "HTTP/1.1 405"),
            (Approach::Private, with_pass.replace("/metrics", &"/".repeat(100_000)), ""),
            (Approach::Private, "\0\0\0".to_owned(), ""),
        ] {
            let (mut ours, theirs) = tokio::io::duplex(1 << 20);
            ours.write_all(request.as_bytes()).await.unwrap();
            site.receive(Visitor { stream: Box::new(theirs), approach }).await;
            let mut response = String::new();
            ours.read_to_string(&mut response).await.unwrap();
            assert_eq!(response.get(..12).unwrap_or_default(), expected);
        }
    }
}
