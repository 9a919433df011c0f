//! The job scheduler: it plans jobs, hands their tasks to workers, and publishes their output. It fails over between
//! active and standby: one scheduler holds a lease, and the others wait to take it.
//!
//! A scheduler is an ordinary client of the filesystem, and keeps all of its durable state there. The code keeps two
//! things apart. The `ledger` runs the transactions, and a job's correctness rests on it. The `board` makes the
//! decisions, in memory and with no I/O, and a wrong one only costs time.
//!
//! To follow one job, start at `Active::submit`, then read `active::lifecycle` and `board::placing`.
//!
//! Each module imports only from those below it:
//!
//! | module | owns |
//! |---|---|
//! | `active` | one term as the active scheduler: its requests, its timers, and each job's steps |
//! | `lifelines` | the connections by which a worker's death shows, and by which it hears of a takeover |
//! | `lease` | which scheduler is active |
//! | `ledger` | the transactions that make, seal, publish and retire a job |
//! | `board` | all decisions about what runs where |
//! | `progress` | one job's tasks: which are done, and which wait |
//! | `policy` | fair shares, retries, speculative execution and congestion control |
//! | `scripts` | batch scripts: their events, their table and their ready queues |
//! | `fleet` | the workers: their room, liveness and health |
//! | `map_output_tracker` | which worker holds each map's output |
//! | `planning` | finding a job's input and cutting it into tasks |
//! | `config`, `clock` | settings, and the board's time |

#![forbid(unsafe_code)]

mod active;
mod ages;
mod board;
mod clock;
mod config;
mod fleet;
mod lease;
mod ledger;
mod lifelines;
mod map_output_tracker;
mod planning;
mod policy;
mod progress;
mod reach;
mod scripts;
#[cfg(test)]
mod tests;

use std::io;
use std::sync::Arc;

use futures::FutureExt;
use pactfs_client::{Client, Options};
use pactfs_host::{Host, Listener, Network, Task};
use pactfs_job_api::SchedulerStatus;
use pactfs_job_api::protocol::{Refusal, Request, Response, Scheduling};
use pactfs_net::{Reply, RevocationList, divert_streams, serve};
use pactfs_types::{Error, Role};
use parking_lot::Mutex;

use crate::active::Active;
pub use crate::config::SchedulerConfig;
use crate::lease::Standby;
use crate::lifelines::Lifelines;
pub use crate::policy::pushing::PUSH_BYTES_MIN;
pub use crate::policy::route_tree::ROUTE_BYTES_SENT;
use crate::reach::Reach;

/// Runs until dropped.
pub struct Scheduler {
    active: Arc<Mutex<Option<Arc<Active>>>>,
    _serving: Task,
    _scheduling: Task,
}

impl Scheduler {
    pub fn start(
        host: Host,
        network: Arc<dyn Network>,
        listener: Box<dyn Listener>,
        revocations: RevocationList,
        config: SchedulerConfig,
    ) -> io::Result<Self> {
        if config.roster.schedulers.iter().all(|scheduler| scheduler.name != config.name) {
            return Err(io::Error::other(format!("no scheduler in the roster is called {}", config.name)));
        }
        let current: Arc<Mutex<Option<Arc<Active>>>> = Arc::default();
        let (served, watched) = (current.clone(), current.clone());
        let known_revocations = revocations.clone();
        let reach = Arc::<Reach>::default();
        let (known_reach, clock) = (reach.clone(), host.clone());
        let lifelines = Arc::<Lifelines>::default();
        let (known_lifelines, streamed) = (lifelines.clone(), current.clone());
        let listener = divert_streams(listener, Role::Worker, move |stream| {
            let active = streamed.lock().clone();
            if let Some(active) = active {
                active.spawn(|active| active.serve_stream(stream).map(drop));
            }
        });
        let serving = serve::<Scheduling, _, _>(&host, listener, move |call| {
            if call.peer.role == Role::Worker && matches!(call.request, Request::Enrol(_)) && served.lock().is_none() {
                known_reach.note_workers_call(clock.now());
            }
            let gives_way = matches!(call.request, Request::Watch) && known_reach.is_cut_off();
            let (active, key) = (served.lock().clone(), known_revocations.check(&call.peer));
            let (lifelines, host) = (known_lifelines.clone(), clock.clone());
            async move {
                if let Err(revoked) = key {
                    return Reply::new(Err(revoked.into()));
                }
                if let Request::AwaitTerm { worker, process, .. } | Request::Heartbeat { worker, process, .. } =
                    call.request
                    && call.peer.role == Role::Worker
                    && *worker == *call.peer.name
                {
                    lifelines.note(worker, process, call.connection.clone());
                    if let Request::AwaitTerm { after, .. } = call.request {
                        return Reply::new(Ok(Response::Term(
                            lifelines.await_term(&host, after, &call.connection).await,
                        )));
                    }
                }
                let Some(active) = active else { return Reply::new(Err(Refusal::Standby)) };
                if gives_way {
                    return Reply::new(Err(Error::unavailable("this scheduler reaches no datanode").into()));
                }
                Reply::new(active.within_term(active.answer(call)).await.unwrap_or(Err(Refusal::Deposed)))
            }
        });
        let scheduling = host.clone().spawn(async move {
            // The lease has a client of its own, so that a look at it never waits behind other requests.
            let [client, lease_client] = [network.clone(), pactfs_net::vital(&network)]
                .map(|network| Client::new(host.clone(), network, &config.roster, Options::from_env()));
            let _dialling = {
                let (reach, host, network, client) = (reach.clone(), host.clone(), network.clone(), client.clone());
                host.clone().spawn(async move { reach.dial_datanodes(&host, &*network, &client).await })
            };
            loop {
                let (host, network, config, lateness) = (&host, &network, &config, Mutex::default());
                let term =
                    Standby { host, network, client: &lease_client, config, reach: &reach, lateness }.acquire().await;
                match Active::begin(host, &client, config, term, &revocations, &lifelines).await {
                    Ok((active, _term_guard)) => {
                        *current.lock() = Some(active.clone());
                        lifelines.announce(term);
                        active.serve_term(&lease_client, config, &reach).await;
                        *current.lock() = None;
                        tracing::warn!(term = term.0, "deposed; standing by");
                    }
                    Err(error) => tracing::warn!(%error, "cannot read the running jobs"),
                }
            }
        });
        Ok(Self { active: watched, _serving: serving, _scheduling: scheduling })
    }

    /// None for a standby.
    pub fn status(&self) -> Option<SchedulerStatus> {
        let active = self.active.lock().clone();
        active.map(|active| active.overview())
    }
}
