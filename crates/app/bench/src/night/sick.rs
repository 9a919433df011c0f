//! Gray failures: chosen nodes are stopped for nine tenths of the night, and so are ten times slower.

use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread::JoinHandle;
use std::time::Duration;

use anyhow::{Context, Result};
use clap::ValueEnum;
use pactfs_client::Client;
use pactfs_cluster::LocalCluster;
use pactfs_types::{NodeName, Role};
use rustix::process::{Pid, Signal, kill_process};

const STOPPED: Duration = Duration::from_millis(90);
const RUNNING: Duration = Duration::from_millis(10);

#[derive(Clone, Copy, Debug, ValueEnum)]
pub enum Patient {
    Coordinator,
    /// A name-replica that is not the coordinator
    Namenode,
    Datanode,
    /// With its tasks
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
        let (pids, (stop, stopped)) = (names.iter().map(|name| pid_of(cluster, name)), mpsc::channel());
        let pids = pids.collect::<Result<Vec<_>>>()?;
        let throttle = move || {
            while stopped.recv_timeout(RUNNING) == Err(RecvTimeoutError::Timeout) {
                let paused = pause_with_descendants(pids.clone());
                std::thread::sleep(STOPPED);
                paused.into_iter().rev().for_each(|pid| _ = kill_process(pid, Signal::CONT));
            }
        };
        illness.throttle = Some((stop, std::thread::spawn(throttle)));
        Ok(illness)
    }
}

fn pid_of(cluster: &LocalCluster, name: &str) -> Result<Pid> {
    let pid = cluster.node(name)?.pid.and_then(|pid| Pid::from_raw(pid.cast_signed()));
    pid.with_context(|| format!("{name} is not running"))
}

/// Parents are stopped first, so that they start no more children. Returns all that it stopped.
fn pause_with_descendants(mut pids: Vec<Pid>) -> Vec<Pid> {
    let mut next = 0;
    while let Some(&pid) = pids.get(next) {
        _ = kill_process(pid, Signal::STOP);
        let threads = std::fs::read_dir(format!("/proc/{}/task", pid.as_raw_pid())).into_iter().flatten().flatten();
        let children = String::from_iter(threads.flat_map(|it| std::fs::read_to_string(it.path().join("children"))));
        pids.extend(children.split_whitespace().filter_map(|child| Pid::from_raw(child.parse().ok()?)));
        next += 1;
    }
    pids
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
