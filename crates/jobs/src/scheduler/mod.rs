//! The scheduler: a client of the filesystem that hands tasks to workers. One is active, and the others stand by.
//!
//! | file | owns |
//! |---|---|
//! | `lease` | who is active |
//! | `ledger`, with `registry`, `sealing` and `publication` | the transactions that make, seal, publish and retire a job |
//! | `admission`, with `provenance` | whether a submission makes a job, joins one or is refused |
//! | `lifecycle`, with `dependencies` | a job's steps, from waiting for others to its end |
//! | `inputs`, `plan`, `budget` | finding the input and cutting it into tasks, in bounded memory |
//! | `board`, with `progress`, `fleet` and `whereabouts` | all decisions, with no I/O. The next three rows are its policies |
//! | `shares`, `vacancies`, `crew`, `congestion` | whose turn it is, where there is room, and how much may start |
//! | `setbacks`, `standings`, `stragglers` | retries and duplicates |
//! | `pulse`, `health`, `grace` | workers that are silent, sick, or yet to enrol |
//! | `active`, `service` | one term: its timers, chores and answers |

mod active;
mod admission;
mod board;
mod budget;
mod congestion;
mod crew;
mod dependencies;
mod fleet;
mod followers;
mod grace;
mod health;
mod inputs;
mod lease;
mod ledger;
mod lifecycle;
mod plan;
mod progress;
mod provenance;
mod publication;
mod pulse;
mod registry;
mod sealing;
mod service;
mod setbacks;
mod shares;
mod standings;
mod stragglers;
#[cfg(test)]
mod tests;
mod vacancies;
mod whereabouts;
mod win_records;

use std::io;
use std::sync::Arc;
use std::time::Duration;

use pactfs_client::{Client, Options};
use pactfs_host::{Host, Listener, Network, Task};
use pactfs_net::{Reply, serve};
use pactfs_types::NodeName;
use pactfs_types::config::Roster;
use parking_lot::Mutex;

use crate::SchedulerStatus;
use crate::protocol::{Refusal, Scheduling};
use active::Active;
use lease::Candidate;
pub(crate) use ledger::decode;

pub struct SchedulerConfig {
    /// As in the roster.
    pub name: NodeName,
    pub roster: Roster,
    /// How long a job that has ended keeps its name, its status and its logs.
    pub history: Duration,
    /// How long a failed job can be resumed.
    pub resumable_for: Duration,
}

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
        config: SchedulerConfig,
    ) -> io::Result<Self> {
        if config.roster.schedulers.iter().all(|scheduler| scheduler.name != config.name) {
            return Err(io::Error::other(format!("no scheduler in the roster is called {}", config.name)));
        }
        let current: Arc<Mutex<Option<Arc<Active>>>> = Arc::default();
        let (served, watched) = (current.clone(), current.clone());
        let serving = serve::<Scheduling, _, _>(&host, listener, move |call| {
            let active = served.lock().clone();
            async move {
                let Some(active) = active else { return Reply::new(Err(Refusal::Standby)) };
                Reply::new(active.within_term(active.answer(call)).await.unwrap_or(Err(Refusal::Deposed)))
            }
        });
        let scheduling = host.clone().spawn(async move {
            // The lease has a client of its own, so that a look at it never waits behind other requests.
            let [client, lease_client] = [network.clone(), pactfs_net::vital(&network)]
                .map(|network| Client::new(host.clone(), network, &config.roster, Options::from_env()));
            loop {
                let (host, network, config, lateness) = (&host, &network, &config, Mutex::default());
                let term = Candidate { host, network, client: &lease_client, config, lateness }.acquire().await;
                match Active::begin(host, &client, config, term).await {
                    Ok((active, _term_guard)) => {
                        *current.lock() = Some(active.clone());
                        active.serve_term(&lease_client, config.history).await;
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
