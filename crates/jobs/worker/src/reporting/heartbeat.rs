//! Heartbeats for the scheduler's failure detector: they say that this process is alive, and whether its scratch disk
//! answers.
//!
//! Heartbeats have a thread and connections of their own, and share no lock with the rest of the worker. So they wait
//! neither behind its tasks' traffic nor for a disk or the filesystem.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use pactfs_host::{Host, Network, Task};
use pactfs_job_api::protocol::{Request, Scheduling};
use pactfs_net::Channel;
use pactfs_types::Role;
use parking_lot::Mutex;

use crate::config::WorkerConfig;

/// How often a standby, or a scheduler that is down, is tried. After a takeover, polls vouch for the worker meanwhile.
const RETRY_GAP: Duration = Duration::from_secs(1);
const PROBE_GAP: Duration = Duration::from_secs(1);

/// When the write that the disk has yet to take was begun.
type DiskProbe = Arc<Mutex<Option<Instant>>>;

/// A host that runs no work, and a network whose sockets it serves. That network must keep its connections through
/// a cut, since the scheduler takes their closing for our death.
pub struct HeartbeatSide {
    pub host: Host,
    pub network: Arc<dyn Network>,
}

impl HeartbeatSide {
    pub(crate) fn start(&self, config: &WorkerConfig, scratch: Option<&Path>) -> Vec<Task> {
        let (probing, grace) = (DiskProbe::default(), config.grace);
        let beat = |addr: &str| {
            let channel = Channel::<Scheduling>::new(&self.host, &self.network, addr, Role::Scheduler);
            let (host, worker, probing) = (self.host.clone(), config.name, probing.clone());
            self.host.spawn(async move {
                loop {
                    let disk_wait = probing.lock().map(|since| since.elapsed()).unwrap_or_default();
                    let request = Request::Heartbeat { worker, disk_wait };
                    // A call that times out hangs up, which the scheduler would take for our death.
                    if !matches!(channel.call(&request, grace).await, Ok(Ok(_))) {
                        host.sleep(RETRY_GAP).await;
                    }
                }
            })
        };
        let probe = scratch.map(|folder| probe_disk(self.host.clone(), folder.join("probe"), probing.clone()));
        let probe = probe.map(|probe| self.host.spawn(probe));
        config.roster.schedulers.iter().map(|scheduler| beat(&scheduler.addr)).chain(probe).collect()
    }
}

/// It does not sync, which would wait behind all that tasks have written. A disk that refuses the write does not hang, and
/// attempts will find that out for themselves.
async fn probe_disk(host: Host, file: PathBuf, probing: DiskProbe) {
    loop {
        let file = file.clone();
        *probing.lock() = Some(Instant::now());
        _ = host.blocking(move || std::fs::write(file, b"\n")).await;
        *probing.lock() = None;
        host.sleep(PROBE_GAP).await;
    }
}
