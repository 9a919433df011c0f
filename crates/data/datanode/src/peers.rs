//! Connections to other datanodes, and which of those have lately given no answer.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use pactfs_host::{Host, Instant, Network};
use pactfs_net::Channel;
use pactfs_types::Role;
use pactfs_types::datanode::{DatanodeProtocol, Refusal, Request, Response};
use parking_lot::Mutex;

const CHANNELS_MAX: usize = 64;
/// For so many timeouts, an address that has given no answer is tried last.
const SILENCE_TIMEOUTS: u32 = 12;

pub struct Peers {
    host: Host,
    network: Arc<dyn Network>,
    /// A call fails when nothing has crossed its connection for this long.
    pub timeout: Duration,
    channels: Mutex<BTreeMap<String, Channel<DatanodeProtocol>>>,
    /// Each with the time until which it counts as silent.
    silent: Mutex<BTreeMap<String, Instant>>,
}

impl Peers {
    pub fn new(host: Host, network: Arc<dyn Network>, timeout: Duration) -> Self {
        Self { host, network, timeout, channels: Mutex::default(), silent: Mutex::default() }
    }

    /// Or a fetch from thousands of blocks would wait out the timeout for each that a silent datanode holds.
    pub fn silent_last(&self, mut addrs: Vec<String>) -> Vec<String> {
        let (mut silent, now) = (self.silent.lock(), self.host.now());
        silent.retain(|_, until| *until > now);
        addrs.sort_by_key(|addr| silent.contains_key(addr));
        addrs
    }

    /// A call that gets no answer is refused as invalid, with the reason.
    pub async fn call(&self, addr: &str, request: &Request, body: Bytes) -> Result<(Response, Bytes), Refusal> {
        let channel = self.channel(addr);
        let answer = channel.call_until(request, body, channel.stands_still(self.timeout)).await;
        match answer {
            Ok(_) => self.silent.lock().remove(addr),
            Err(_) => self.silent.lock().insert(addr.to_owned(), self.host.now() + self.timeout * SILENCE_TIMEOUTS),
        };
        let (response, body) = answer.map_err(|error| Refusal::Invalid(error.to_string()))?;
        Ok((response?, body))
    }

    fn channel(&self, addr: &str) -> Channel<DatanodeProtocol> {
        let mut channels = self.channels.lock();
        if channels.len() >= CHANNELS_MAX && !channels.contains_key(addr) {
            channels.clear();
        }
        let dial = || Channel::new(&self.host, &self.network, addr, Role::Datanode);
        channels.entry(addr.to_owned()).or_insert_with(dial).clone()
    }
}
