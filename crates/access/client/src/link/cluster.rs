//! A client's connections to one cluster, and its requests to the namenodes. Requests to the coordinator follow it
//! through failovers.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{Either, select};
use pactfs_host::{Host, Instant, Network};
use pactfs_net::{CoordinatorLink, LinkError};
use pactfs_types::config::Roster;
use pactfs_types::coordinator::{Outcome, Request, Response, Status};
use pactfs_types::delegation::Delegation;
use pactfs_types::{BlockId, Error, NodeName, Result, block_manager};

use super::confirmed::ConfirmedCommits;
use super::datanodes::Datanodes;
use super::errors::{link_error, unexpected};
use super::members::{Members, Saving};
use crate::config::Options;

/// How long a question for every namenode waits for one that is silent.
const SILENT_NAMENODE_TIME: Duration = Duration::from_secs(1);
/// How long it goes on asking while all of them are.
const SILENT_CLUSTER_TIME: Duration = Duration::from_secs(20);
/// A request for a cache covers hundreds of names, so it takes longer than a query, and costs the coordinator more to repeat.
const FOLDERS_PATIENCE_FACTOR: u32 = 4;

/// Shared by all of a client's users.
pub struct ClusterLink {
    pub host: Host,
    pub options: Arc<Options>,
    pub coordinator: CoordinatorLink,
    pub members: Members,
    pub datanodes: Arc<Datanodes>,
    pub confirmed: ConfirmedCommits,
}

impl ClusterLink {
    pub fn new(host: Host, network: Arc<dyn Network>, roster: &Roster, options: Options) -> Arc<Self> {
        let options = Arc::new(options);
        let coordinator =
            CoordinatorLink::stretching(&host, &network, roster, options.overload_stretch, options.outages.clone());
        let datanodes = Datanodes::new(host.clone(), network, coordinator.clone(), options.clone());
        let members = Members::new(host.clone(), coordinator.clone());
        Arc::new(Self { host, options, coordinator, members, datanodes, confirmed: ConfirmedCommits::default() })
    }

    /// When to give up on something begun now.
    pub fn deadline(&self) -> Instant {
        self.host.now() + self.options.timeout
    }

    /// Whether to give up on something that has this [`deadline`](Self::deadline).
    pub fn is_past(&self, deadline: Instant) -> bool {
        let deadline = self.coordinator.outage_ended().map_or(deadline, |at| deadline.max(at + self.options.timeout));
        self.host.now() >= self.host.postponed(deadline, self.options.timeout)
    }

    pub async fn ask(&self, request: &Request) -> Result<Response> {
        self.ask_until(request, self.deadline()).await
    }

    /// For a request that only reads. If it suits members, it goes to the namenode that should answer soonest. That is a
    /// *hedged* request: if a member is slow, the coordinator is asked too, and the first answer counts.
    pub async fn read(&self, request: &Request, as_user: Option<&Delegation>) -> Result<Response> {
        let saving = if matches!(as_user, Some(Delegation::Job(_))) { Saving::CoordinatorLoad } else { Saving::Time };
        let mut at_coordinator = pin!(self.ask(request));
        let Some(visit) = request.suits_members().then(|| self.members.choose(saving)).flatten() else {
            return at_coordinator.await;
        };
        if visit.is_to_coordinator {
            let answer = at_coordinator.await;
            visit.note_answer();
            return answer;
        }
        let work = if matches!(request, Request::Folders(_)) { FOLDERS_PATIENCE_FACTOR } else { 1 };
        let hedging = self.host.sleep(visit.patience * work);
        let mut at_member = pin!(visit.call(request, std::future::pending()));
        let answer = match select(&mut at_member, hedging).await {
            Either::Left((answer, _)) => answer,
            Either::Right(_) => match select(at_member, &mut at_coordinator).await {
                Either::Left((answer, _)) => answer,
                Either::Right((answer, _)) => return answer,
            },
        };
        match answer {
            Some(response) => Ok(response),
            None => at_coordinator.await,
        }
    }

    /// For a request that changes something, and so may have been carried out although no answer came.
    pub async fn order(&self, request: &Request) -> Result<Response> {
        match self.coordinator.call(request, self.deadline()).await {
            Err(LinkError::GaveUp(why)) => Err(Error::unknown(format!("this may yet take effect; ask again ({why})"))),
            answer => answer.map(|(_, response)| response).map_err(link_error),
        }
    }

    pub async fn ask_until(&self, request: &Request, deadline: Instant) -> Result<Response> {
        self.coordinator.call(request, deadline).await.map(|(_, response)| response).map_err(link_error)
    }

    pub async fn ask_outcome(&self, request: &Request, deadline: Instant) -> Result<Outcome> {
        match self.ask_until(request, deadline).await? {
            Response::Outcome(outcome) => Ok(outcome),
            _ => Err(unexpected()),
        }
    }

    /// Adds to `known` the other datanodes that may have a block of an open transaction, after a drain or a repair.
    pub async fn add_holders(&self, block: BlockId, known: &mut Vec<NodeName>) -> Result<()> {
        let answer = self.ask(&Request::BlockManager(block_manager::Request::Holders(block))).await?;
        let Response::BlockManager(block_manager::Response::Holders(holders)) = answer else {
            return Err(unexpected());
        };
        known.extend(holders);
        known.sort_unstable();
        known.dedup();
        self.datanodes.learn(known, self.deadline()).await
    }

    pub async fn ask_each_namenode(&self, request: &Request, timeout: Duration) -> Vec<Result<Response>> {
        let answers = self.coordinator.call_each(request, timeout).await;
        answers.into_iter().map(|(_, answer)| answer.map_err(link_error)).collect()
    }

    /// Namenodes that all refuse are down. If they are silent instead, they or we may only be short of processor time.
    pub async fn status(&self) -> Result<Status> {
        let (deadline, mut patience) = (
            self.host.now() + SILENT_CLUSTER_TIME.min(self.options.timeout),
            SILENT_NAMENODE_TIME.min(self.options.timeout),
        );
        loop {
            let asked = self.host.now();
            let status = self.status_within(patience).await;
            let met_silence = self.host.now() >= asked + 2 * patience;
            patience *= 2;
            if status.is_ok() || !met_silence || self.host.now() + 2 * patience > deadline {
                return status;
            }
        }
    }

    /// Asks the coordinator, and failing that every namenode, and waits `patience` for each of the two.
    async fn status_within(&self, patience: Duration) -> Result<Status> {
        if let Ok(Ok(Response::Status(status))) = self.host.timeout(patience, self.ask(&Request::Status)).await {
            if status.is_confirmed {
                return Ok(status);
            }
            // Its successor may be a namenode that we have not heard of.
            _ = self.host.timeout(patience, self.coordinator.find_namenodes(patience)).await;
        }
        let (mut statuses, mut troubles) = (Vec::new(), Vec::new());
        for answer in self.ask_each_namenode(&Request::Status, patience).await {
            match answer {
                Ok(Response::Status(status)) => statuses.push(status),
                Ok(_) => return Err(unexpected()),
                Err(error) if error.is_revocation() => return Err(error),
                Err(error) => troubles.push(error.message),
            }
        }
        let best = statuses.into_iter().max_by_key(|it| (it.coordinator == Some(it.from), it.reign, it.position));
        best.ok_or_else(|| {
            Error::unavailable(format!("no namenode answers ({}); is the cluster running?", troubles.join("; ")))
        })
    }
}
