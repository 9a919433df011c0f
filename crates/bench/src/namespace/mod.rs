//! What changes as a namespace grows: rates, memory, disk, and the time that each recovery takes.
//!
//! The namenodes are real and so is every commit. The block records are synthetic: their datanodes are phantoms.

mod fill;
mod phantoms;

use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::Args;
use pactfs_client::Client;
use pactfs_cluster::LocalCluster;
use pactfs_types::coordinator::Status;
use pactfs_types::op::Detail;
use pactfs_types::{FsPath, NodeName};
use parking_lot::Mutex;

use self::fill::Tree;
use self::phantoms::PHANTOMS;
use crate::Report;
use crate::parallel::{computing, in_parallel};
use crate::testbed::{Testbed, peak_memory_mib};

const CALLERS: usize = 512;
const CLIENTS: usize = 32;
const WRITE_GAP: Duration = Duration::from_millis(5);
const STALL_WORTH_TELLING: Duration = Duration::from_millis(200);
const POLL_PAUSE: Duration = Duration::from_millis(20);
const PATIENCE: Duration = Duration::from_secs(3600);

#[derive(Args, Debug)]
pub(crate) struct Options {
    /// Grows the namespace to each of these sizes in turn, and measures there
    #[arg(long, value_name = "N", value_delimiter = ',', default_value = "1000000")]
    files: Vec<std::num::NonZeroU32>,
    /// How many files each folder has
    #[arg(long, value_name = "N", default_value = "1000")]
    folder_files: std::num::NonZeroU32,
    /// How long each rate is measured for
    #[arg(long, value_name = "SECONDS", default_value_t = 5)]
    rate_time: u64,
    /// Measures stats this many times over, to show the caches warming. The first is the one reported
    #[arg(long, value_name = "N", default_value_t = 1)]
    stat_rounds: u32,
    /// Measures again on the files that an earlier run left in this folder, which are as many as the first of --files
    #[arg(long, value_name = "FOLDER")]
    resume: Option<FsPath>,
    /// At the end, goes on writing and printing each stall, while you make namenodes on other machines fail
    #[arg(long, value_name = "SECONDS", default_value_t = 0)]
    hold: u64,
}

pub(crate) async fn run(testbed: &Testbed, options: Options) -> Result<Report> {
    let admin = testbed.admin()?;
    let is_unused = admin.datanodes().await?.iter().all(|datanode| datanode.addr.ends_with(phantoms::ADDR_SUFFIX));
    ensure!(is_unused, "this would spoil a cluster that has datanodes; give it a new one");
    let (notary, mut phantoms) = phantoms::start(&testbed.keys, &testbed.config)?;
    until(&admin, |status| status.datanodes_live as usize == PHANTOMS).await?;
    let (folder_files, block_bytes) = (options.folder_files.get() as usize, admin.layout().await?.block_bytes);
    let root = options.resume.clone().unwrap_or_else(|| testbed.root.clone());
    eprintln!("the files are in {root}");
    let tree = Arc::new(Tree { root, folder_files, block_bytes, notary });
    let clients = (0..CLIENTS).map(|_| testbed.admin()).collect::<Result<Vec<_>>>()?;
    let writer = Writer { client: testbed.admin()?, file: testbed.path("pulse"), longest_stall: Mutex::default() };
    admin.mkdir_all(&testbed.root).await?;

    let measure = async {
        let (mut files, mut last) = (0, None);
        for size in options.files.iter().map(|size| size.get() as usize) {
            ensure!(size > files, "--files must rise");
            let start = Instant::now();
            if files == 0 && options.resume.is_some() {
                files = size;
            }
            tree.fill(testbed, files..size).await?;
            let fill_per_s = (size - files) as f64 / start.elapsed().as_secs_f64();
            files = size;
            eprintln!("{files} files are made");

            let traffic = Traffic { tree: tree.clone(), files, time: Duration::from_secs(options.rate_time) };
            let (stall, list_s) = (writer.take_longest_stall_s(), traffic.list_s(&admin).await?);
            let stat_per_s = traffic.rate(&clients, Traffic::stat).await?;
            for round in 2..=options.stat_rounds {
                eprintln!("{:.0} stats a second in round {round}", traffic.rate(&clients, Traffic::stat).await?);
            }
            let commit_per_s = traffic.rate(&clients, Traffic::create).await?;
            eprintln!("{stat_per_s:.0} stats and {commit_per_s:.0} commits a second");
            let mut report = Report::new("stat_per_s", stat_per_s)
                .with("commit_per_s", commit_per_s)
                .with("files", files)
                .with("fill_per_s", fill_per_s)
                .with("fill_longest_stall_s", stall)
                .with("list_folder_s", list_s);
            if let Ok(cluster) = testbed.local() {
                report = fail_namenodes(cluster, &admin, &writer, files, report).await?;
            }

            drop(phantoms.pop());
            until(&admin, |status| status.under_replicated_blocks > 0).await?;
            writer.take_longest_stall_s();
            // This includes the grace.
            let repair_s = until(&admin, |status| status.under_replicated_blocks == 0).await?;
            report = report.with("dead_datanode_s", repair_s).with("repair_stall_s", writer.take_longest_stall_s());
            eprintln!("{}", report.to_json());
            last = Some(report);
        }
        tokio::time::sleep(Duration::from_secs(options.hold)).await;
        last.context("--files names no size")
    };
    tokio::select! {
        report = measure => report,
        failure = writer.write() => failure,
    }
}

/// Kills the coordinator and starts it again, and then does the same with its disk wiped.
async fn fail_namenodes(
    cluster: &LocalCluster,
    admin: &Client,
    writer: &Writer,
    files: usize,
    report: Report,
) -> Result<Report> {
    let name = admin.status().await?.coordinator.context("the cluster has no coordinator")?;
    let node = cluster.node(&name)?;
    let (data, pid) = (cluster.dir().join(&*name), node.pid.context("the coordinator is not running")?);
    let report = report
        .with("peak_memory_mib", peak_memory_mib(pid)?)
        .with("disk_bytes_per_file", disk_bytes(&data)? / files as u64);
    let act = async |fault: fn(&LocalCluster, &str) -> Result<()>, name: NodeName| {
        let cluster = cluster.clone();
        computing(move || fault(&cluster, &name)).await?
    };
    let evict = async || {
        writer.take_longest_stall_s();
        act(LocalCluster::kill, name).await?;
        until(admin, |status| status.writable && !status.members.contains(&name)).await?;
        tokio::time::sleep(Duration::from_secs(1)).await;
        anyhow::Ok(writer.take_longest_stall_s())
    };
    let readmit = async || {
        let start = Instant::now();
        act(LocalCluster::start, name).await?;
        until(admin, |status| status.members.contains(&name)).await?;
        anyhow::Ok(start.elapsed().as_secs_f64())
    };
    let report = report.with("failover_s", evict().await?).with("restart_s", readmit().await?);
    evict().await?;
    std::fs::remove_dir_all(&data).and_then(|()| std::fs::create_dir(&data))?;
    Ok(report.with("catch_up_s", readmit().await?).with("catch_up_stall_s", writer.take_longest_stall_s()))
}

/// Waits until the coordinator's account passes `test`, and returns the seconds that took.
async fn until(admin: &Client, test: impl Fn(&Status) -> bool) -> Result<f64> {
    let start = Instant::now();
    while !admin.status().await.is_ok_and(|status| status.coordinator == Some(status.from) && test(&status)) {
        ensure!(start.elapsed() < PATIENCE, "the cluster did not recover; see `pactfs status`");
        tokio::time::sleep(POLL_PAUSE).await;
    }
    Ok(start.elapsed().as_secs_f64())
}

fn disk_bytes(path: &Path) -> Result<u64> {
    use std::os::unix::fs::MetadataExt;
    match std::fs::read_dir(path) {
        Ok(entries) => entries.map(|entry| disk_bytes(&entry?.path())).sum(),
        // A file, or a piece of the log that has just been dropped.
        Err(_) => Ok(path.metadata().map_or(0, |file| file.blocks() * 512)),
    }
}

/// Commits all the time, and so sees every stall.
struct Writer {
    client: Client,
    file: FsPath,
    longest_stall: Mutex<Duration>,
}

impl Writer {
    async fn write<Never>(&self) -> Result<Never> {
        let began = Instant::now();
        self.client.create(&self.file).await?;
        for size in (1..=2).cycle() {
            let start = Instant::now();
            self.client.truncate(&self.file, size).await?;
            let stall = start.elapsed();
            if stall > STALL_WORTH_TELLING {
                eprintln!("{:7.1} s  a write took {:.2} s", (start - began).as_secs_f64(), stall.as_secs_f64());
            }
            tokio::time::sleep(WRITE_GAP).await;
            let mut longest = self.longest_stall.lock();
            *longest = stall.max(*longest);
        }
        unreachable!("a cycle has no end")
    }

    fn take_longest_stall_s(&self) -> f64 {
        std::mem::take(&mut *self.longest_stall.lock()).as_secs_f64()
    }
}

/// Calls on files drawn with a chance in inverse proportion to their rank. The ranks are scattered over the tree.
#[derive(Clone)]
struct Traffic {
    tree: Arc<Tree>,
    files: usize,
    time: Duration,
}

impl Traffic {
    async fn rate<F>(&self, clients: &[Client], call: fn(Arc<Tree>, Client, usize) -> F) -> Result<f64>
    where
        F: Future<Output = Result<()>> + Send + 'static,
    {
        let start = Instant::now();
        let callers = (0..CALLERS).map(|caller| {
            let (Self { tree, files, time }, client) = (self.clone(), clients[caller % CLIENTS].clone());
            async move {
                let mut calls = 0_u64;
                while start.elapsed() < time {
                    let rank = (files as f64).powf(rand::random()) as usize;
                    call(tree.clone(), client.clone(), rank * 1_000_000_007 % files).await?;
                    calls += 1;
                }
                Ok(calls)
            }
        });
        Ok(in_parallel(CALLERS, callers).await?.iter().sum::<u64>() as f64 / start.elapsed().as_secs_f64())
    }

    async fn stat(tree: Arc<Tree>, client: Client, file: usize) -> Result<()> {
        let path = tree.file(file)?;
        ensure!(client.stat(&path).await?.size == tree.size(file), "{path} has the wrong size");
        Ok(())
    }

    /// Makes a file whose name is next to that of `file`.
    async fn create(tree: Arc<Tree>, client: Client, file: usize) -> Result<()> {
        Ok(client.create(&format!("{}.{:x}", tree.file(file)?, rand::random::<u64>()).parse()?).await?)
    }

    /// The seconds to list the first folder.
    async fn list_s(&self, client: &Client) -> Result<f64> {
        let (folder, start) = (self.tree.folder(0)?, Instant::now());
        let entries = client.list(&folder, Detail::Names).await?;
        let made = entries.iter().filter(|entry| entry.name.ends_with(".bam")).count();
        ensure!(made == self.files.min(self.tree.folder_files), "{folder} has the wrong names");
        Ok(start.elapsed().as_secs_f64())
    }
}
