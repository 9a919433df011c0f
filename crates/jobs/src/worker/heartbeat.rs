//! Telling the schedulers that this process lives.
//!
//! Heartbeats have a thread and connections of their own, and share no lock with the rest of the worker. So they wait
//! neither behind its tasks' traffic nor for a disk or the filesystem.

use std::sync::Arc;
use std::time::Duration;

use pactfs_host::{Host, Network, Task};
use pactfs_net::Channel;
use pactfs_types::Role;

use super::WorkerConfig;
use crate::protocol::{GIVE_UP_AFTER, Request, Scheduling};

/// How often a standby, or a scheduler that is down, is tried. After a takeover, polls vouch for the worker meanwhile.
const RETRY_GAP: Duration = Duration::from_secs(1);

/// A host that runs nothing else, and a network whose sockets it serves. That network must keep its connections through
/// a cut, since the scheduler takes their closing for our death.
pub struct HeartbeatSide {
    pub host: Host,
    pub network: Arc<dyn Network>,
}

impl HeartbeatSide {
    pub(super) fn start(&self, config: &WorkerConfig) -> Vec<Task> {
        let beat = |addr: &str| {
            let channel = Channel::<Scheduling>::new(&self.host, &self.network, addr, Role::Scheduler);
            let (host, request) = (self.host.clone(), Request::Heartbeat(config.name));
            self.host.spawn(async move {
                loop {
                    // A call that times out hangs up, which the scheduler would take for our death.
                    if !matches!(channel.call(&request, GIVE_UP_AFTER).await, Ok(Ok(_))) {
                        host.sleep(RETRY_GAP).await;
                    }
                }
            })
        };
        config.roster.schedulers.iter().map(|scheduler| beat(&scheduler.addr)).collect()
    }
}
