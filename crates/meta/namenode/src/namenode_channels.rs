//! Connections to the namenodes' client ports, for the coordinator's own questions.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use pactfs_host::{Host, Network};
use pactfs_net::Channel;
use pactfs_types::config::NamenodeAddress;
use pactfs_types::coordinator::{CoordinatorProtocol, Request, Response};
use pactfs_types::{NodeName, Role};
use parking_lot::Mutex;

pub(crate) struct NamenodeChannels {
    host: Host,
    network: Arc<dyn Network>,
    channels: Mutex<BTreeMap<NodeName, Channel<CoordinatorProtocol>>>,
}

impl NamenodeChannels {
    pub fn new(host: &Host, network: &Arc<dyn Network>) -> Self {
        Self { host: host.clone(), network: network.clone(), channels: Mutex::default() }
    }

    /// `None` if it refuses, or does not answer in time.
    pub async fn ask(&self, namenode: &NamenodeAddress, request: &Request, timeout: Duration) -> Option<Response> {
        self.channel_to(namenode).call(request, timeout).await.ok()?.ok()
    }

    pub fn channel_to(&self, namenode: &NamenodeAddress) -> Channel<CoordinatorProtocol> {
        let new = || Channel::new(&self.host, &self.network, &namenode.addr, Role::Namenode);
        self.channels.lock().entry(namenode.name).or_insert_with(new).clone()
    }
}
