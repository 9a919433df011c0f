//! Fault injection: a troubled night's failures of nodes, each at its share of the tasks done.

use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use pactfs_cluster::LocalCluster;
use pactfs_job_api::{JobClient, JobStatus};
use pactfs_types::{NodeName, Role};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use crate::parallel::computing;
use crate::testbed::Testbed;

const POLL_PAUSE: Duration = Duration::from_millis(20);

pub struct Progress {
    scheduler: JobClient,
    tasks: u64,
    /// By job.
    tasks_done: Mutex<FxHashMap<String, u64>>,
}

impl Progress {
    /// Follows the jobs with these names, which have `tasks` in all.
    pub fn new(jobs: impl Iterator<Item = String>, tasks: usize, testbed: &Testbed) -> Result<Self> {
        let tasks_done = Mutex::new(jobs.map(|job| (job, 0)).collect());
        Ok(Self { scheduler: testbed.jobs(None)?, tasks: tasks as u64, tasks_done })
    }

    pub fn note(&self, job: &JobStatus) {
        if let Some(done) = self.tasks_done.lock().get_mut(&job.name) {
            *done = job.tasks_done.max(*done);
        }
    }

    /// For whoever makes the nodes of other machines fail.
    pub async fn print_marks(&self, start: Instant) -> Result<()> {
        for percent in [15, 35, 50, 70, 85, 95] {
            self.reach(percent).await?;
            eprintln!("{:6.2} s  {percent}% of the tasks are done", start.elapsed().as_secs_f64());
        }
        Ok(())
    }

    async fn reach(&self, percent: u64) -> Result<()> {
        while self.tasks_done.lock().values().sum::<u64>() * 100 < self.tasks * percent {
            tokio::time::sleep(POLL_PAUSE).await;
            self.scheduler.scheduler_status().await?.jobs.iter().for_each(|job| self.note(job));
        }
        Ok(())
    }
}

pub async fn inject(testbed: &Testbed, progress: &Progress, start: Instant) -> Result<()> {
    let (cluster, admin) = (testbed.local()?, testbed.admin()?);
    let act = async |done: &str, name: NodeName, fault: fn(&LocalCluster, &str) -> Result<()>| {
        eprintln!("{:6.2} s  {name} is {done}", start.elapsed().as_secs_f64());
        let cluster = cluster.clone();
        computing(move || fault(&cluster, &name)).await?
    };
    let first = |role| cluster.ps().iter().find(|node| node.role == role).map(|node| node.name);
    let datanode = first(Role::Datanode).context("the cluster has no datanode")?;
    let worker = first(Role::Worker).context("the cluster has no worker")?;

    progress.reach(15).await?;
    let status = admin.status().await?;
    let replica = status.members.iter().copied().find(|&member| Some(member) != status.coordinator);
    let replica = replica.context("the cluster has no name-replica to pause")?;
    act("paused", replica, LocalCluster::pause).await?;
    progress.reach(35).await?;
    act("resumed", replica, LocalCluster::resume).await?;

    progress.reach(50).await?;
    let coordinator = admin.status().await?.coordinator.context("the cluster has no coordinator to kill")?;
    act("killed; it was the coordinator", coordinator, LocalCluster::kill).await?;

    progress.reach(70).await?;
    tokio::try_join!(act("killed", datanode, LocalCluster::kill), act("killed", worker, LocalCluster::kill))?;
    progress.reach(85).await?;
    tokio::try_join!(act("back", datanode, LocalCluster::start), act("back", worker, LocalCluster::start))?;
    Ok(())
}
