//! A night with sick machines: chosen nodes are stopped for nine tenths of the time, and so are ten times slower.

use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread::JoinHandle;
use std::time::Duration;

use anyhow::{Context, Result};
use clap::ValueEnum;
use pactfs_client::Client;
use pactfs_cluster::LocalCluster;
use pactfs_types::{NodeName, Role};

const STOPPED: Duration = Duration::from_millis(90);
const RUNNING: Duration = Duration::from_millis(10);

#[derive(Clone, Copy, Debug, ValueEnum)]
pub enum Patient {
    Coordinator,
    /// A name-replica that is not the coordinator
    Namenode,
    Datanode,
    /// Only the worker's own process, and not its tasks
    Worker,
}

/// The nodes are well, or running, again once this is dropped.
pub struct Illness {
    cluster: LocalCluster,
    names: Vec<NodeName>,
    /// Dropping the sender ends the thread. `None` if the nodes are absent.
    throttle: Option<(mpsc::Sender<()>, JoinHandle<()>)>,
}

impl Illness {
    /// With `are_absent` the nodes are killed instead, for comparison.
    pub async fn begin(cluster: &LocalCluster, admin: &Client, patients: &[Patient], are_absent: bool) -> Result<Self> {
        let coordinator = admin.status().await?.coordinator;
        let first =
            |role| cluster.ps().iter().find(|it| it.role == role && Some(it.name) != coordinator).map(|it| it.name);
        let name = |patient: &Patient| match patient {
            Patient::Coordinator => coordinator,
            Patient::Namenode => first(Role::Namenode),
            Patient::Datanode => first(Role::Datanode),
            Patient::Worker => first(Role::Worker),
        };
        let names = patients.iter().map(name).collect::<Option<Vec<_>>>().context("the cluster has no such node")?;
        let mut illness = Self { cluster: cluster.clone(), names: names.clone(), throttle: None };
        if are_absent {
            eprintln!("{names:?} are absent");
            names.iter().try_for_each(|name| cluster.kill(name))?;
            return Ok(illness);
        }
        eprintln!("{names:?} are ten times slower");
        let (cluster, (stop, stopped)) = (cluster.clone(), mpsc::channel());
        let throttle = move || {
            while stopped.recv_timeout(RUNNING) == Err(RecvTimeoutError::Timeout) {
                names.iter().for_each(|name| _ = cluster.pause(name));
                std::thread::sleep(STOPPED);
                names.iter().for_each(|name| _ = cluster.resume(name));
            }
        };
        illness.throttle = Some((stop, std::thread::spawn(throttle)));
        Ok(illness)
    }
}

impl Drop for Illness {
    fn drop(&mut self) {
        match self.throttle.take() {
            Some((stop, thread)) => {
                drop(stop);
                _ = thread.join();
            }
            None => self.names.iter().for_each(|name| _ = self.cluster.start(name)),
        }
    }
}
