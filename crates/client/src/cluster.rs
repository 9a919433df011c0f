//! What all users of one process's client share: connections and memory budgets.

use std::sync::Arc;
use std::time::Duration;

use pactfs_host::{Host, Instant, Network};
use pactfs_net::{CoordinatorLink, LinkError};
use pactfs_types::config::Roster;
use pactfs_types::coordinator::{Outcome, Request, Response, Status};
use pactfs_types::{BlockId, Error, NodeName, Result, keeper};

use crate::Options;
use crate::blocks::Budgets;
use crate::codec::Codec;
use crate::datanodes::Datanodes;
use crate::side_reads::SideReader;
use crate::window::Window;

/// How long a question for every namenode waits for one that is silent.
const SILENT_NAMENODE_TIME: Duration = Duration::from_secs(1);
/// How long it goes on asking while all of them are.
const SILENT_CLUSTER_TIME: Duration = Duration::from_secs(20);

pub struct Cluster {
    pub host: Host,
    pub options: Arc<Options>,
    pub link: CoordinatorLink,
    pub datanodes: Arc<Datanodes>,
    pub side_reader: SideReader,
    pub budgets: Budgets,
    pub large_uploads: Window,
    /// Small blocks have a lane of their own at the datanodes, and should not wait behind large ones here either.
    pub small_uploads: Window,
    pub codec: Codec,
}

impl Cluster {
    pub fn new(host: Host, network: Arc<dyn Network>, roster: &Roster, options: Options) -> Arc<Self> {
        let options = Arc::new(options);
        let link = CoordinatorLink::stretching(&host, &network, roster, options.overload_stretch);
        let datanodes = Datanodes::new(host.clone(), network, link.clone(), options.clone());
        let side_reader = SideReader::new(host.clone(), link.clone(), options.side_read_timeout);
        let codec = Codec::new(host.clone(), options.compress);
        let budgets = Budgets::new(&options);
        let (large_uploads, small_uploads) = (Window::new(), Window::new());
        Arc::new(Self { budgets, large_uploads, small_uploads, codec, host, options, link, datanodes, side_reader })
    }

    /// When to give up on something begun now.
    pub fn deadline(&self) -> Instant {
        self.host.now() + self.options.timeout
    }

    /// Whether to give up on something that has this [`deadline`](Self::deadline).
    pub fn is_past(&self, deadline: Instant) -> bool {
        self.host.now() >= self.host.postponed(deadline, self.options.timeout)
    }

    pub fn patience(&self) -> Patience<'_> {
        Patience { cluster: self, deadline: self.deadline() }
    }

    pub async fn ask(&self, request: &Request) -> Result<Response> {
        self.ask_until(request, self.deadline()).await
    }

    /// For a request that changes something, and so may have been carried out although no answer came.
    pub async fn order(&self, request: &Request) -> Result<Response> {
        match self.link.call(request, self.deadline()).await {
            Err(LinkError::GaveUp(why)) => Err(Error::unknown(format!("this may yet take effect; ask again ({why})"))),
            answer => answer.map(|(_, response)| response).map_err(link_error),
        }
    }

    pub async fn ask_until(&self, request: &Request, deadline: Instant) -> Result<Response> {
        self.link.call(request, deadline).await.map(|(_, response)| response).map_err(link_error)
    }

    pub async fn ask_outcome(&self, request: &Request, deadline: Instant) -> Result<Outcome> {
        match self.ask_until(request, deadline).await? {
            Response::Outcome(outcome) => Ok(outcome),
            _ => Err(unexpected()),
        }
    }

    /// Adds to `known` the other datanodes that may have a block of an open transaction, after a drain or a repair.
    pub async fn add_holders(&self, block: BlockId, known: &mut Vec<NodeName>) -> Result<()> {
        let answer = self.ask(&Request::Keeper(keeper::Request::Holders(block))).await?;
        let Response::Keeper(keeper::Response::Holders(holders)) = answer else { return Err(unexpected()) };
        known.extend(holders);
        known.sort_unstable();
        known.dedup();
        self.datanodes.learn(known, self.deadline()).await
    }

    pub async fn ask_each_namenode(&self, request: &Request, timeout: Duration) -> Vec<Result<Response>> {
        let answers = self.link.call_each(request, timeout).await;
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

    /// Asks the coordinator, and failing that every namenode, with so much patience each time.
    async fn status_within(&self, patience: Duration) -> Result<Status> {
        if let Ok(Response::Status(status)) = self.ask_until(&Request::Status, self.host.now() + patience).await
            && status.is_confirmed
        {
            return Ok(status);
        }
        let (mut statuses, mut troubles) = (Vec::new(), Vec::new());
        for answer in self.ask_each_namenode(&Request::Status, patience).await {
            match answer {
                Ok(Response::Status(status)) => statuses.push(status),
                Ok(_) => return Err(unexpected()),
                Err(error) => troubles.push(error.message),
            }
        }
        let best = statuses.into_iter().max_by_key(|it| (it.coordinator == Some(it.from), it.reign, it.position));
        best.ok_or_else(|| {
            Error::unavailable(format!("no namenode answers ({}); is the cluster running?", troubles.join("; ")))
        })
    }
}

/// The time that is left for something which is tried again and again.
pub struct Patience<'a> {
    cluster: &'a Cluster,
    pub deadline: Instant,
}

impl Patience<'_> {
    pub fn has_run_out(&self) -> bool {
        self.cluster.is_past(self.deadline)
    }

    /// Waits between two tries, and for the retry budget.
    pub async fn pause(&self, time: Duration) {
        self.cluster.host.sleep(time).await;
        self.cluster.link.budget().spend().await;
    }

    /// Call this when a try that followed a pause has succeeded. Otherwise, after thousands of tickets had expired
    /// together, their holders would try again only at the budget's trickle.
    pub fn note_success(&self) {
        self.cluster.link.budget().note_answered_resend();
    }
}

pub fn link_error(error: LinkError) -> Error {
    match error {
        LinkError::Failed(error) => error,
        gave_up => Error::unavailable(gave_up.to_string()),
    }
}

/// For an answer that does not fit its request.
pub fn unexpected() -> Error {
    Error::unavailable("the cluster gave an answer that makes no sense; check that it runs this version of pactfs")
}
