//! A scalability benchmark of rates, memory, disk and the time that each recovery takes, as a namespace grows.
//!
//! The namenodes are real and so is every commit. The block records are synthetic: their datanodes are phantoms.

mod canary;
mod fill;
mod phantoms;
mod polling;
mod recoveries;
mod traffic;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::Args;
use pactfs_types::FsPath;

use self::canary::Canary;
use self::fill::NumberedFiles;
use self::phantoms::PHANTOMS;
use self::polling::until;
use self::recoveries::Recoveries;
use self::traffic::{Traffic, TrafficKind};
use crate::BenchReport;
use crate::testbed::Testbed;

const CLIENTS: usize = 32;

#[derive(Args, Debug)]
pub(crate) struct NamespaceArgs {
    /// Grows the namespace to each of these sizes in turn, and measures there
    #[arg(long, value_name = "N", value_delimiter = ',', default_value = "1000000")]
    files: Vec<std::num::NonZeroU32>,
    /// How many files each folder has
    #[arg(long, value_name = "N", default_value = "1000")]
    folder_files: std::num::NonZeroU32,
    /// Gives each file one block, and not one and a half on average
    #[arg(long)]
    one_block: bool,
    /// How long each rate is measured for
    #[arg(long, value_name = "SECONDS", default_value_t = 5)]
    rate_time: u64,
    /// Measures stats this many times over, to show the caches warming. The first is the one reported
    #[arg(long, value_name = "N", default_value_t = 1)]
    stat_rounds: u32,
    /// How long a name-replica is paused for, under load
    #[arg(long, value_name = "SECONDS", default_value_t = 10)]
    pause: u64,
    /// Measures again on the files that an earlier run left in this folder, which are as many as the first of --files
    #[arg(long, value_name = "FOLDER")]
    resume: Option<FsPath>,
    /// At each size, goes on committing flat out and printing each stall, while you make namenodes on other machines fail
    #[arg(long, value_name = "SECONDS", default_value_t = 0)]
    hold: u64,
    /// At the end, keeps the synthetic datanodes up but without room, while you add real ones and run other benchmarks
    #[arg(long, value_name = "SECONDS", default_value_t = 0)]
    stay: u64,
}

pub(crate) async fn run(testbed: &Testbed, options: NamespaceArgs) -> Result<BenchReport> {
    let admin = testbed.admin()?;
    let is_unused = admin.datanodes().await?.iter().all(|datanode| datanode.addr.ends_with(phantoms::ADDR_SUFFIX));
    ensure!(is_unused, "this would spoil a cluster that has datanodes; give it a new one");
    let are_closed = Arc::<AtomicBool>::default();
    let (notary, mut phantoms) = phantoms::start(&testbed.keys, &testbed.config, &are_closed)?;
    until(&admin, |status| status.datanodes_live as usize == PHANTOMS).await?;
    let (folder_files, block_bytes) = (options.folder_files.get() as usize, admin.layout().await?.block_bytes);
    let root = options.resume.clone().unwrap_or_else(|| testbed.root.clone());
    eprintln!("the files are in {root}");
    let tree = Arc::new(NumberedFiles { root, folder_files, block_bytes, has_one_block: options.one_block, notary });
    let clients = (0..CLIENTS).map(|_| testbed.admin()).collect::<Result<Vec<_>>>()?;
    let canary = Canary::new(testbed.admin()?, testbed.path("canary"));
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

            let (traffic, rate_time) = (Traffic::new(tree.clone(), files), Duration::from_secs(options.rate_time));
            let rate_of = async |work| traffic.during(&clients, work, traffic.rate(rate_time)).await;
            let (stall, list_s) = (canary.take_longest_stall_s(), traffic.list_s(&admin).await?);
            let stat_per_s = rate_of(TrafficKind::Stat).await?;
            for round in 2..=options.stat_rounds {
                eprintln!("{:.0} stats a second in round {round}", rate_of(TrafficKind::Stat).await?);
            }
            let even_stat_per_s = rate_of(TrafficKind::EvenStat).await?;
            let filled_bytes = testbed.local().ok().map(recoveries::store_bytes).transpose()?;
            let commit_per_s = rate_of(TrafficKind::Create).await?;
            let rename_per_s = rate_of(TrafficKind::Rename).await?;
            eprintln!("{stat_per_s:.0} stats and {commit_per_s:.0} commits a second");
            eprintln!("{even_stat_per_s:.0} evenly drawn stats, {rename_per_s:.0} renames");
            let report = BenchReport::new("stat_per_s", stat_per_s)
                .with("commit_per_s", commit_per_s)
                .with("even_stat_per_s", even_stat_per_s)
                .with("rename_per_s", rename_per_s)
                .with("files", files)
                .with("fill_per_s", fill_per_s)
                .with("fill_longest_stall_s", stall)
                .with("list_folder_s", list_s);
            let failures = async {
                let mut report = report;
                if let Ok(cluster) = testbed.local() {
                    let recoveries = Recoveries { cluster, admin: &admin, canary: &canary, traffic: &traffic };
                    report = report.with("disk_bytes_per_file", recoveries.disk_bytes()? / files as u64);
                    report = report.with("filled_store_bytes_per_file", filled_bytes.unwrap_or(0) / files as u64);
                    // At first the callers only create.
                    tokio::time::sleep(2 * rate_time).await;
                    report = report.with("load_per_s", traffic.rate(rate_time).await?);
                    report = recoveries.run(Duration::from_secs(options.pause), report).await?;
                    report = report.with("disk_bytes_per_file_after", recoveries.disk_bytes()? / files as u64);
                }
                eprintln!("{}", report.to_json());
                let held_until = Instant::now() + Duration::from_secs(options.hold);
                while Instant::now() < held_until {
                    eprintln!("{:.0} commits a second", traffic.rate(rate_time).await?);
                }
                let victim = tree.needed_datanode(&admin, files).await?;
                drop(phantoms.remove(&victim).with_context(|| format!("{victim} has copies, though it was lost"))?);
                until(&admin, |status| status.under_replicated_blocks > Some(0)).await?;
                canary.take_longest_stall_s();
                // This includes the grace.
                let repair = until(&admin, |status| status.under_replicated_blocks == Some(0));
                let (repair_s, load_per_s) = traffic.time(repair).await?;
                let report = report.with("dead_datanode_s", repair_s).with("repair_load_per_s", load_per_s);
                Ok(report.with("repair_stall_s", canary.take_longest_stall_s()))
            };
            let report = traffic.during(&clients, TrafficKind::Churn, failures).await?;
            eprintln!("{}", report.to_json());
            last = Some(report);
        }
        last.context("--files names no size")
    };
    let report = tokio::select! {
        report = measure => report,
        failure = canary.write() => failure,
    }?;
    if options.stay > 0 {
        are_closed.store(true, Ordering::Relaxed);
        eprintln!("staying for {} s", options.stay);
        tokio::time::sleep(Duration::from_secs(options.stay)).await;
    }
    Ok(report)
}
