//! Recovery times: namenodes fail one at a time and come back, while the callers commit flat out.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result};
use pactfs_client::Client;
use pactfs_cluster::LocalCluster;
use pactfs_types::{NodeName, Role};

use super::canary::Canary;
use super::polling::until;
use super::traffic::Traffic;
use crate::BenchReport;
use crate::parallel::computing;
use crate::testbed::peak_memory_mib;

/// A stall that follows a change of view this closely is counted with it.
const AFTERMATH: Duration = Duration::from_secs(2);

type Recovery = fn(&LocalCluster, &str) -> Result<()>;

pub struct Recoveries<'a> {
    pub cluster: &'a LocalCluster,
    pub admin: &'a Client,
    pub canary: &'a Canary,
    pub traffic: &'a Traffic,
}

impl Recoveries<'_> {
    /// The coordinator is killed and started again. Then, as a member, it is paused for `pause`; and then it is wiped.
    pub async fn run(&self, pause: Duration, report: BenchReport) -> Result<BenchReport> {
        let name = self.admin.status().await?.coordinator.context("the cluster has no coordinator")?;
        let memory_mib = self.peak_memory_mib()?;
        let report = report.with("failover_s", self.evict(LocalCluster::kill, name, Duration::ZERO).await?);
        let figures = ["restart_s", "restart_load_per_s", "restart_stall_s"];
        let report = self.readmit(LocalCluster::start, name, figures, report).await?;

        let report = report.with("pause_stall_s", self.evict(LocalCluster::pause, name, pause).await?);
        let figures = ["resume_s", "resume_load_per_s", "resume_stall_s"];
        let report = self.readmit(LocalCluster::resume, name, figures, report).await?;

        let memory_mib = memory_mib.max(self.peak_memory_mib()?);
        self.evict(LocalCluster::kill, name, Duration::ZERO).await?;
        let data = self.cluster.dir().join(&*name);
        computing(move || std::fs::remove_dir_all(&data).and_then(|()| std::fs::create_dir(&data))).await??;
        let figures = ["catch_up_s", "catch_up_load_per_s", "catch_up_stall_s"];
        let report = self.readmit(LocalCluster::start, name, figures, report).await?;
        Ok(report.with("peak_memory_mib", memory_mib.max(self.peak_memory_mib()?)))
    }

    /// Keeps `name` out for `absence` at least, and returns the longest stall.
    async fn evict(&self, fault: Recovery, name: NodeName, absence: Duration) -> Result<f64> {
        self.canary.take_longest_stall_s();
        self.act(fault, name).await?;
        let absence = tokio::time::sleep(absence);
        until(self.admin, |status| status.writable && !status.members.contains(&name)).await?;
        tokio::join!(absence, tokio::time::sleep(AFTERMATH));
        Ok(self.canary.take_longest_stall_s())
    }

    /// Reports the seconds until `name` is a member, the commits a second meanwhile, and the longest stall.
    async fn readmit(
        &self,
        cure: Recovery,
        name: NodeName,
        figures: [&'static str; 3],
        report: BenchReport,
    ) -> Result<BenchReport> {
        eprintln!("{name} is coming back");
        let rejoin = async {
            self.act(cure, name).await?;
            until(self.admin, |status| status.members.contains(&name)).await
        };
        let (seconds, rate) = self.traffic.time(rejoin).await?;
        eprintln!("{name} is a member after {seconds:.1} s, beside {rate:.0} commits a second");
        tokio::time::sleep(AFTERMATH).await;
        Ok(report.with(figures[0], seconds).with(figures[1], rate).with(figures[2], self.canary.take_longest_stall_s()))
    }

    async fn act(&self, action: Recovery, name: NodeName) -> Result<()> {
        let cluster = self.cluster.clone();
        computing(move || action(&cluster, &name)).await?
    }

    /// The highest peak of memory among the namenodes.
    fn peak_memory_mib(&self) -> Result<u64> {
        self.namenodes().try_fold(0, |most, name| {
            let pid = self.cluster.node(&name)?.pid.with_context(|| format!("{name} is not running"))?;
            Ok(most.max(peak_memory_mib(pid)?))
        })
    }

    /// The most disk space that any namenode takes. The audit log is left out, since it does not grow with the files.
    pub fn disk_bytes(&self) -> Result<u64> {
        self.namenodes().try_fold(0, |most, name| {
            let data = self.cluster.dir().join(&*name);
            Ok(most.max(disk_bytes(&data.join("store"))? + disk_bytes(&data.join("log"))?))
        })
    }

    fn namenodes(&self) -> impl Iterator<Item = NodeName> {
        self.cluster.blueprint().nodes_of(Role::Namenode).map(|node| node.name)
    }
}

/// The most disk space that any namenode's store takes.
pub fn store_bytes(cluster: &LocalCluster) -> Result<u64> {
    let mut stores =
        cluster.blueprint().nodes_of(Role::Namenode).map(|node| cluster.dir().join(&*node.name).join("store"));
    stores.try_fold(0, |most, store| Ok(most.max(disk_bytes(&store)?)))
}

fn disk_bytes(path: &Path) -> Result<u64> {
    use std::os::unix::fs::MetadataExt;
    match std::fs::read_dir(path) {
        Ok(entries) => entries.map(|entry| disk_bytes(&entry?.path())).sum(),
        // A file, or a piece of the log that has just been dropped.
        Err(_) => Ok(path.metadata().map_or(0, |file| file.blocks() * 512)),
    }
}
