//! Passing parts along a chain of datanodes, while they go to this one's disk too.
//!
//! Nothing comes back along the chain. The writer waits at each datanode for that one's receipt, so a slow last link
//! delays nobody, and it sends the block itself to any that the chain fails to reach.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use pactfs_host::{Host, Network};
use pactfs_net::Channel;
use pactfs_types::config::COPIES_MAX;
use pactfs_types::datanode::{Datanode, Put, Request};
use pactfs_types::{BlockId, Role};
use parking_lot::Mutex;
use tokio::sync::{Notify, Semaphore};

/// While this much is on its way to other datanodes, further parts are not passed on.
const UNANSWERED_BYTES_MAX: usize = 512 << 20;
const PART_COST_MIN: usize = 4 << 10;
const CHANNELS_MAX: usize = 1024;
const PATIENCE: Duration = Duration::from_secs(4);

pub struct Relay {
    host: Host,
    network: Arc<dyn Network>,
    channels: Mutex<BTreeMap<String, Channel<Datanode>>>,
    unanswered_bytes: Arc<Semaphore>,
    awaited: Mutex<BTreeMap<BlockId, Arc<Notify>>>,
}

impl Relay {
    pub fn new(host: Host, network: Arc<dyn Network>) -> Self {
        let unanswered_bytes = Arc::new(Semaphore::new(UNANSWERED_BYTES_MAX));
        Self { host, network, channels: Mutex::default(), unanswered_bytes, awaited: Mutex::default() }
    }

    pub fn pass_on(&self, mut put: Put, body: Bytes) {
        if !(1..COPIES_MAX.into()).contains(&put.onward.len()) {
            return;
        }
        let cost = body.len().max(PART_COST_MIN) as u32;
        let Ok(room) = self.unanswered_bytes.clone().try_acquire_many_owned(cost) else { return };
        let next = self.channel(put.onward.remove(0));
        self.host.detach(async move {
            _ = next.call_with_body(&Request::Put(put), body, PATIENCE).await;
            drop(room);
        });
    }

    /// Returns when `block` has been announced, unless it `is_here` already; or after some seconds.
    pub async fn await_arrival(&self, block: BlockId, is_here: impl Fn() -> bool) {
        let arrival = self.awaited.lock().entry(block).or_default().clone();
        let announced = arrival.notified();
        if !is_here() {
            _ = self.host.timeout(PATIENCE, announced).await;
        }
        self.announce(block);
    }

    pub fn announce(&self, block: BlockId) {
        if let Some(arrival) = self.awaited.lock().remove(&block) {
            arrival.notify_waiters();
        }
    }

    fn channel(&self, addr: String) -> Channel<Datanode> {
        let mut channels = self.channels.lock();
        if channels.len() >= CHANNELS_MAX && !channels.contains_key(&addr) {
            channels.clear();
        }
        let dial = |addr: &String| Channel::new(&self.host, &self.network, addr, Role::Datanode);
        channels.entry(addr).or_insert_with_key(dial).clone()
    }
}
