//! The commit storm: thousands of tasks at once each write two files and rename their folder into a job.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use clap::Args;
use pactfs_client::Client;
use pactfs_types::FsPath;
use pactfs_types::op::{Detail, IfExists, Op, WriteAt};
use tokio::sync::Notify;

use crate::BenchReport;
use crate::parallel::{computing, cores, in_parallel};
use crate::report::Latencies;
use crate::synthetic::{noise, scaled};
use crate::testbed::{Testbed, await_start};

const TASKS: usize = 6000;
const JOBS: usize = 40;
const CLIENTS: usize = 8;
const FILE_BYTES: usize = 64 << 10;
const FILES: [&str; 2] = ["a", "b"];

#[derive(Args, Debug)]
pub(crate) struct StormArgs {
    // Shows what a failover costs: 1.95 s against 1.65. Off, since it kills a node and the quiet storm is the baseline.
    // Turn it on after a change to failover. See journal/runs/performance.md.
    /// Kills the coordinator halfway
    #[arg(long)]
    troubled: bool,
    /// Starts at this second since 1970, so that drivers on many machines make one storm
    #[arg(long, value_name = "SECOND")]
    start_at: Option<u64>,
}

struct Storm {
    root: FsPath,
    clients: Vec<Client>,
    /// Every file is a different window on this.
    noise: Bytes,
    commit_waits: Latencies,
    /// When each commit was acknowledged.
    acknowledged: parking_lot::Mutex<Vec<Instant>>,
    left_until_halfway: AtomicUsize,
    halfway: Notify,
}

pub async fn run(testbed: &Testbed, options: StormArgs, seed: u64, scale: f64) -> Result<BenchReport> {
    let (tasks, admin) = (scaled(TASKS, scale), testbed.admin()?);
    let storm = Arc::new(Storm {
        root: testbed.root.clone(),
        clients: (0..scaled(CLIENTS, scale).min(CLIENTS)).map(|_| testbed.admin()).collect::<Result<_>>()?,
        noise: noise(seed, FILE_BYTES + FILES.len() * tasks).into(),
        commit_waits: Latencies::default(),
        acknowledged: Default::default(),
        left_until_halfway: AtomicUsize::new(tasks.div_ceil(2)),
        halfway: Notify::new(),
    });
    for folder in (0..JOBS).map(|job| format!("jobs/{job}")).chain(["attempts".into(), "published".into()]) {
        admin.mkdir_all(&testbed.path(&folder)).await?;
    }
    let coordinator = admin.status().await?.coordinator.context("the cluster has no coordinator")?;

    await_start(options.start_at).await?;

    let start = Instant::now();
    let work = async {
        in_parallel(tasks, (0..tasks).map(|task| storm.clone().run_task(task))).await?;
        in_parallel(JOBS, (0..JOBS).map(|job| storm.clone().publish(job))).await?;
        anyhow::Ok(start.elapsed())
    };
    let fault = async {
        if options.troubled {
            let cluster = testbed.local()?.clone();
            storm.halfway.notified().await;
            computing(move || cluster.kill(&coordinator)).await??;
        }
        Ok(())
    };
    let (time, ()) = tokio::try_join!(work, fault)?;

    in_parallel(cores(), (0..JOBS).map(|job| storm.clone().check(job, tasks))).await?;
    for folder in ["attempts", "jobs"].map(|folder| testbed.path(folder)) {
        ensure!(admin.list(&folder, Detail::Names).await?.is_empty(), "{folder} still has names that were moved");
    }
    testbed.clean_up(&admin).await?;
    let mut moments = std::mem::take(&mut *storm.acknowledged.lock());
    moments.push(start);
    moments.sort_unstable();
    let stall = moments.windows(2).map(|pair| pair[1] - pair[0]).max().unwrap_or_default();
    Ok(BenchReport::new("seconds", time.as_secs_f64())
        .with("commit_p99_ms", storm.commit_waits.p99_s() * 1e3)
        .with("longest_stall_s", stall.as_secs_f64()))
}

impl Storm {
    fn client(&self, number: usize) -> &Client {
        &self.clients[number % self.clients.len()]
    }

    fn content(&self, task: usize, file: usize) -> Bytes {
        self.noise.slice(task * FILES.len() + file..).slice(..FILE_BYTES)
    }

    async fn run_task(self: Arc<Self>, task: usize) -> Result<()> {
        let attempt = self.root.join(&format!("attempts/{task}"))?;
        let txn = self.client(task).begin().await?;
        let mut change = txn.change().await?;
        change.push(Op::Mkdir { path: attempt.clone(), parents: false, mode: None });
        for (file, name) in FILES.into_iter().enumerate() {
            let path = attempt.join(name)?;
            change.push(Op::Create { path: path.clone(), if_exists: IfExists::Refuse, mode: None });
            change.write(&path, WriteAt::Offset(0), self.content(task, file)).await?;
        }
        change.apply().await?;
        txn.flush().await?;

        let (to, committing) = (self.root.join(&format!("jobs/{}/{task}", task % JOBS))?, Instant::now());
        txn.commit_with(vec![Op::Rename { from: attempt, to, replace: false }]).await?;
        self.commit_waits.record(committing.elapsed());
        self.acknowledged.lock().push(Instant::now());
        if self.left_until_halfway.fetch_sub(1, Ordering::Relaxed) == 1 {
            self.halfway.notify_one();
        }
        Ok(())
    }

    async fn publish(self: Arc<Self>, job: usize) -> Result<()> {
        let (from, to) = (self.root.join(&format!("jobs/{job}"))?, self.root.join(&format!("published/{job}"))?);
        Ok(self.client(job).rename(&from, &to).await?)
    }

    async fn check(self: Arc<Self>, job: usize, tasks: usize) -> Result<()> {
        let (client, folder) = (self.client(job), self.root.join(&format!("published/{job}"))?);
        let own_tasks = (job..tasks).step_by(JOBS);
        ensure!(client.list(&folder, Detail::Names).await?.len() == own_tasks.len(), "{folder} has the wrong names");
        for task in own_tasks {
            for (file, name) in FILES.into_iter().enumerate() {
                let path = folder.join(&format!("{task}/{name}"))?;
                ensure!(client.read(&path).await? == self.content(task, file), "{path} reads back wrong");
            }
        }
        Ok(())
    }
}
