//! Scatter-gather over all nodes, to see how far an upgrade has got. Each node is asked directly, so the coordinator
//! keeps no table of programs, and the answer is never stale.

use futures::{StreamExt, stream};
use pactfs_client::Client;
use pactfs_job_api::JobClient;
use pactfs_net::TlsNetwork;
use pactfs_net::formats::{self, About};
use pactfs_types::config::Roster;
use pactfs_types::{Format, NodeName, Role};
use serde::Serialize;

const ASKED_AT_ONCE: usize = 128;

/// Which program every node runs.
pub struct Rollout {
    pub nodes: Vec<NodeRollout>,
    /// Why some nodes may be missing from `nodes`, a sentence each.
    pub gaps: Vec<String>,
}

#[derive(Serialize)]
pub struct NodeRollout {
    pub name: NodeName,
    pub role: Role,
    /// None if it did not answer.
    #[serde(flatten)]
    pub about: Option<About>,
    /// Why it did not.
    pub error: Option<String>,
}

impl Rollout {
    /// Asks the nodes of the roster, the datanodes that the coordinator knows, and the workers that the scheduler does.
    pub async fn survey(network: &TlsNetwork, roster: &Roster, client: &Client, jobs: &JobClient) -> Self {
        let workers = async {
            if roster.schedulers.is_empty() {
                Ok(Vec::new())
            } else {
                jobs.scheduler_status().await.map(|it| it.workers)
            }
        };
        let (datanodes, workers) = tokio::join!(client.datanodes(), workers);
        let gaps = [("datanodes", datanodes.as_ref().err()), ("workers", workers.as_ref().err())].into_iter();
        let gaps = gaps.filter_map(|(kind, error)| Some(format!("the {kind} cannot be listed: {}", error?))).collect();

        let mut targets = Vec::from_iter(roster.arbiters.iter().map(|it| (it.name, Role::Arbiter, it.addr.clone())));
        targets.extend(roster.namenodes.iter().map(|it| (it.name, Role::Namenode, it.addr.clone())));
        targets.extend(datanodes.into_iter().flatten().map(|it| (it.name, Role::Datanode, it.addr)));
        targets.extend(roster.schedulers.iter().map(|it| (it.name, Role::Scheduler, it.addr.clone())));
        targets.extend(workers.into_iter().flatten().map(|it| (it.name, Role::Worker, it.addr)));
        let ask = async |(name, role, addr): (_, _, String)| match network.about(&addr, role).await {
            Ok(about) => NodeRollout { name, role, about: Some(about), error: None },
            Err(error) => NodeRollout { name, role, about: None, error: Some(format!("{addr}: {error}")) },
        };
        Self { nodes: stream::iter(targets).map(ask).buffered(ASKED_AT_ONCE).collect().await, gaps }
    }

    /// None if no namenode answered.
    pub fn in_force(&self) -> Option<Format> {
        let namenodes = self.nodes.iter().filter(|node| node.role == Role::Namenode);
        namenodes.filter_map(|node| Some(node.about.as_ref()?.in_force)).max()
    }

    /// What the cluster is being upgraded to: the newest format that any node knows, or this program does.
    pub fn target(&self) -> Format {
        let answers = self.nodes.iter().flat_map(|node| &node.about);
        answers.map(|about| about.known.newest).fold(formats::known().newest, Format::max)
    }

    /// The nodes whose programs do not know the target.
    pub fn outdated(&self) -> Vec<NodeName> {
        let target = self.target();
        self.names(|about| about.is_some_and(|about| about.known.newest < target))
    }

    pub fn silent(&self) -> Vec<NodeName> {
        self.names(|about| about.is_none())
    }

    /// The nodes that have yet to hear that `format` is in force.
    pub fn unaware_of(&self, format: Format) -> Vec<NodeName> {
        self.names(|about| about.is_some_and(|about| about.in_force < format))
    }

    fn names(&self, is_wanted: impl Fn(Option<&About>) -> bool) -> Vec<NodeName> {
        self.nodes.iter().filter(|node| is_wanted(node.about.as_ref())).map(|node| node.name).collect()
    }
}
