//! Runs a range of seeds. Start it with `scripts/simulate`.

#![forbid(unsafe_code)]

use std::fmt;
use std::ops::ControlFlow;
use std::process::ExitCode;
use std::time::{Duration, Instant};

use clap::Parser;
use pactfs_sim::EventCounts;
use tracing_subscriber::fmt::format::Writer;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Simulates a pactfs cluster under faults, and checks its promises.
#[derive(Parser)]
struct Arguments {
    /// The first seed.
    first: u64,
    #[arg(long, default_value_t = 1)]
    seeds: u64,
    // Covers schedulers and workers; that gain has no figure. Off, so that the other seeds draw what they always drew.
    // Turn it on after a change to jobs. See journal/simulator.md.
    /// Run jobs, in place of clients' own transactions.
    #[arg(long)]
    jobs: bool,
    // Covers resuming and "up to date", which no other run reaches. Off, so that the other seeds draw what they always
    // drew. Turn it on after a change to what jobs record of their reads. See journal/rows-that-tasks-read.md.
    /// Run jobs that read what others change, and judge by a model whether they may be resumed and joined.
    #[arg(long, conflicts_with_all = ["jobs", "scattered"])]
    reads: bool,
    // Reaches code that otherwise takes files of thousands of pieces; that gain has no figure. Off, since real files
    // are seldom so. Turn it on after a change to truncating or copying. See journal/sparse-files.md.
    /// Begin an era at every truncation, and stage every copy, as if all files had very many pieces.
    #[arg(long, conflicts_with = "jobs")]
    scattered: bool,
    // Reaches patches and their folding, which few of the other seeds' small commits do. Off, so that those seeds run with the usual
    // thresholds. Turn it on after a change to writing, reading or compacting files. See journal/patch-rows.md.
    /// Store every overwrite as a patch, and make commits wait for folding after a few.
    #[arg(long, conflicts_with = "jobs")]
    patched: bool,
    // Reaches the waits and evictions that otherwise take gigabytes of open transactions. Off, so that the other seeds
    // run as they always did. Turn it on after a change to replay or to the budget. See journal/open-transactions.md.
    /// Give the coordinator memory for only a few transactions.
    #[arg(long, conflicts_with_all = ["jobs", "reads", "scattered"])]
    cramped: bool,
    // Covers blocks of several parts; that gain has no figure. Off, since their megabytes would slow every other seed.
    // Turn it on after a change to uploads or to the datanode's store. See journal/streamed-blocks.md.
    /// Write long streams, which must survive a fault at any point of a block.
    #[arg(long, conflicts_with_all = ["jobs", "reads", "scattered", "cramped"])]
    streams: bool,
    // These two cover erasure coding; that gain has no figure. Off, since they need four times the datanodes. Turn them on after
    // a change to the block manager or the datanode. See journal/erasure-coding.md.
    /// Have the usual workload's files coded.
    #[arg(long, conflicts_with_all = ["jobs", "reads", "scattered", "cramped", "streams"])]
    coding: bool,
    /// Destroy, corrupt and drain fragments, while they are made and rebuilt.
    #[arg(long, conflicts_with_all = ["jobs", "reads", "scattered", "cramped", "streams", "coding"])]
    fragments: bool,
    // Covers the log of batch scripts and their fence; that gain has no figure. Off, so that the other seeds draw what they
    // always drew. Turn it on after a change to either. See journal/batch-scripts.md.
    /// Run batch scripts, on workers that are models.
    #[arg(long, conflicts_with_all = ["jobs", "reads", "scattered", "cramped", "streams", "coding", "fragments"])]
    batch: bool,
    // Covers changes to the list of namenodes; that gain has no figure. Off, so that the other seeds draw what they always
    // drew. Turn it on after a change to the election or to finding the coordinator. See journal/changing-namenodes.md.
    /// Add and retire namenodes meanwhile.
    #[arg(long, conflicts_with_all = ["jobs", "reads", "scattered", "cramped", "streams", "coding", "fragments", "batch"])]
    members: bool,
    // Covers the caches of mounts; that gain has no figure. Off, since it needs clocks whose rates are close. Turn it on after a
    // change to leases on folders, or to the rows that commits write. See journal/folder-leases.md.
    /// Have clients answer from leased folders, while a writer changes those.
    #[arg(long, conflicts_with_all = ["jobs", "reads", "scattered", "cramped", "streams", "coding", "fragments", "batch", "members"])]
    leases: bool,
    // Covers file pins and their watches; that gain has no figure. Off, so that the other seeds draw what they always drew.
    // Turn it on after a change to pins, pruning or renewals. See journal/file-pins.md.
    /// Keep files open meanwhile, which must read the same whatever becomes of them.
    #[arg(long, conflicts_with_all = ["jobs", "reads", "scattered", "cramped", "streams", "coding", "fragments", "batch", "members", "leases"])]
    open_files: bool,
    // Covers routed reads; that gain has no figure. Off, since it needs dozens of datanodes. Turn it on after a change to the
    // datanode's routes or the client's fetching. See journal/routes.md.
    /// Have all machines read the same files, while the datanodes that pass them on fail.
    #[arg(long, conflicts_with_all = ["jobs", "reads", "scattered", "cramped", "streams", "coding", "fragments", "batch", "members", "leases", "open_files"])]
    routes: bool,
    // Covers relinking, which other seeds do not reach. Off, since it adds many rows to every run. Turn it on after a change to
    // compaction or folding. See journal/reviews/night-0.8.0.md.
    /// Also cut files into tiny pieces and clone them.
    #[arg(long, conflicts_with_all = ["jobs", "reads", "scattered", "patched", "cramped", "streams", "coding", "fragments", "batch", "members", "leases", "open_files", "routes"])]
    clones: bool,
    /// One for each core, unless this says otherwise.
    #[arg(long)]
    threads: Option<usize>,
    /// Stop after so many seeds have failed.
    #[arg(long, default_value_t = 10)]
    failures: u64,
    /// What to log, such as `info` or `pactfs_commit=debug`.
    #[arg(long)]
    log: Option<String>,
}

fn main() -> ExitCode {
    let arguments = Arguments::parse();
    if let Some(filter) = &arguments.log {
        let timer: fn(&mut Writer<'_>) -> fmt::Result = write_log_prefix;
        tracing_subscriber::fmt().with_env_filter(filter).with_timer(timer).with_ansi(false).init();
    }
    let threads = arguments.threads.unwrap_or_else(|| std::thread::available_parallelism().map_or(1, usize::from));
    let (started, mut tally) = (Instant::now(), EventCounts::new());
    let (mut runs, mut failures, mut steps, mut simulated) = (0, 0, 0, Duration::ZERO);
    let run = match arguments {
        Arguments { jobs: true, .. } => pactfs_sim::run_jobs,
        Arguments { members: true, .. } => pactfs_sim::run_members,
        Arguments { reads: true, .. } => pactfs_sim::run_reads,
        Arguments { scattered: true, .. } => pactfs_sim::run_scattered,
        Arguments { patched: true, .. } => pactfs_sim::run_patched,
        Arguments { cramped: true, .. } => pactfs_sim::run_cramped,
        Arguments { streams: true, .. } => pactfs_sim::run_streams,
        Arguments { coding: true, .. } => pactfs_sim::run_coding,
        Arguments { fragments: true, .. } => pactfs_sim::run_fragments,
        Arguments { batch: true, .. } => pactfs_sim::run_batch,
        Arguments { leases: true, .. } => pactfs_sim::run_leases,
        Arguments { open_files: true, .. } => pactfs_sim::run_open_files,
        Arguments { routes: true, .. } => pactfs_sim::run_routes,
        Arguments { clones: true, .. } => pactfs_sim::run_clones,
        _ => pactfs_sim::run,
    };
    pactfs_sim::run_all(run, arguments.first..arguments.first + arguments.seeds, threads, |run| {
        (runs, steps, simulated) = (runs + 1, steps + run.steps, simulated + run.simulated);
        run.tally.into_iter().for_each(|(what, count)| *tally.entry(what).or_default() += count);
        if let Err(why) = run.verdict {
            failures += 1;
            println!("seed {} failed at {:.3?}: {why}", run.seed, run.simulated);
        }
        if failures < arguments.failures { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
    });
    tally.iter().for_each(|(what, count)| println!("{count:>12}  {what}"));
    println!(
        "{failures} of {runs} seeds failed: {steps} steps and {simulated:.0?} simulated, in {:.1?}",
        started.elapsed()
    );
    if failures == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

fn write_log_prefix(out: &mut Writer<'_>) -> fmt::Result {
    pactfs_sim::running_task().map_or(Ok(()), |(time, name)| write!(out, "{:10.6} {name:<8}", time.as_secs_f64()))
}
