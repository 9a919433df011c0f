//! Self-checking benchmarks: each makes new data, speaks only the public protocols, and checks every answer.

#![forbid(unsafe_code)]

mod cpu;
mod digest;
mod faults;
mod folder;
mod meta;
mod mount;
mod namespace;
mod night;
mod overload;
mod parallel;
mod pipelines;
mod reads;
mod report;
mod small_jobs;
mod sort;
mod space;
mod storm;
mod stream;
mod swarm;
mod synthetic;
mod testbed;
mod writes;

use std::path::PathBuf;

use anyhow::Result;
use clap::{Args, Subcommand};
use pactfs_cluster::ClusterShape;
use pactfs_types::config::Layout;

pub use crate::night::Program;
pub use crate::report::BenchReport;
use crate::testbed::Testbed;

#[derive(Args, Debug)]
pub struct Bench {
    #[command(subcommand)]
    name: Name,
    /// Makes the data, and picks the faults [default: a new one]
    #[arg(long, global = true)]
    seed: Option<u64>,
    /// Multiplies the amount of work
    #[arg(long, global = true, default_value_t = 1.0)]
    scale: f64,
    /// Where to put the benchmark's own cluster, which is then stopped but not removed [default: a temporary folder]
    #[arg(long, global = true)]
    dir: Option<PathBuf>,
    /// The block size of the benchmark's own cluster, in KiB [default: 1024, and for pipelines, reads and writes 65536]
    #[arg(long, global = true)]
    block_kib: Option<u32>,
}

#[derive(Subcommand, Debug)]
enum Name {
    /// The main job: 40 jobs run 6,000 tasks over 5 GiB, while analysts work
    #[command(after_help = "Example:\n  pactfs bench night --troubled --seed 7 --json")]
    Night(night::NightArgs),
    /// A night of real programs: minimap2, samtools and bcftools take gzipped reads to variants, in 64 MiB blocks
    #[command(after_help = "Example:\n  pactfs bench pipelines --troubled --seed 7 --json")]
    Pipelines(pipelines::PipelinesArgs),
    /// 6,000 tasks at once each write two files and rename their folder, and 40 jobs publish
    #[command(after_help = "Example:\n  pactfs bench storm --troubled")]
    Storm(storm::StormArgs),
    /// 256 clients make the calls of 24,576 of the night's tasks, with no processes: what does one cost the sequencer?
    #[command(after_help = "Example:\n  pactfs bench swarm --mix patch --linger 20")]
    Swarm(swarm::SwarmArgs),
    /// Grows a namespace of synthetic block records, and measures rates, memory, disk and recoveries at each size
    #[command(after_help = "Example:\n  pactfs bench namespace --files 1000000,10000000")]
    Namespace(namespace::NamespaceArgs),
    /// Creates, stats and renames by 512 callers, in one hot folder and spread over 512
    #[command(after_help = "Example:\n  pactfs bench meta")]
    Meta,
    /// Ever more callers create files, or write blocks: does the rate hold, and the nodes' memory?
    #[command(after_help = "Example:\n  pactfs bench overload blocks")]
    Overload(overload::OverloadArgs),
    /// 8 clients write 2 GiB and read it back; then 4 KiB random writes
    #[command(after_help = "Example:\n  pactfs bench stream --block-kib 65536")]
    Stream,
    /// Writes and reads 256 MiB through `pactfs mount`, and through the client library
    #[command(after_help = "Example:\n  pactfs bench mount")]
    Mount {
        /// How many files share those bytes, all in use at once
        #[arg(long, default_value = "1")]
        files: std::num::NonZeroU8,
    },
    /// Tasks read 2 GiB by stdin, `data` and `mount`: the CPU that each adds to a local read, in 64 MiB blocks
    #[command(after_help = "Example:\n  pactfs bench reads --json")]
    Reads,
    /// Tasks write 2 GiB by stdout and by `mount`: the CPU for each GB with its copies, in 64 MiB blocks
    #[command(after_help = "Example:\n  pactfs bench writes --json")]
    Writes,
    /// Sorts 2 GB of 100-byte records
    #[command(after_help = "Example:\n  pactfs bench sort --scale 0.5")]
    Sort {
        /// Draws the records from nearly all byte values, not from 64 printable ones
        #[arg(long)]
        incompressible: bool,
    },
}

impl Bench {
    /// Runs on the cluster of the client file `cluster`, or else on one of its own. A wrong answer is an error.
    pub fn run(self, cluster: Option<PathBuf>) -> Result<BenchReport> {
        anyhow::ensure!(self.scale > 0.0 && self.scale <= 1000.0, "--scale must be above 0, and at most 1000");
        let seed = self.seed.unwrap_or_else(|| rand::random::<u32>().into());
        eprintln!("seed {seed}");
        let block_kib = self
            .block_kib
            .unwrap_or(if matches!(self.name, Name::Pipelines(_) | Name::Reads | Name::Writes) { 65536 } else { 1024 });
        let layout = Layout { block_bytes: block_kib.saturating_mul(1024), ..Layout::default() }.check()?;
        let settings = match self.name {
            Name::Namespace(_) => {
                ClusterShape { datanodes: 0, schedulers: 0, workers: 0, layout, ..ClusterShape::default() }
            }
            _ => ClusterShape { datanodes: 8, workers: 4, layout, ..ClusterShape::default() },
        };
        let testbed = || Testbed::open(cluster, self.dir.clone(), &settings);
        let work = async {
            match self.name {
                Name::Night(options) => night::run(testbed, options, seed, self.scale).await,
                Name::Pipelines(options) => pipelines::run(testbed, options, seed, self.scale).await,
                Name::Storm(options) => storm::run(&testbed()?, options, seed, self.scale).await,
                Name::Swarm(options) => swarm::run(&testbed()?, options, seed, self.scale).await,
                Name::Namespace(options) => namespace::run(&testbed()?, options).await,
                Name::Meta => meta::run(&testbed()?, self.scale).await,
                Name::Overload(options) => overload::run(&testbed()?, options, seed, self.scale).await,
                Name::Stream => stream::run(&testbed()?, seed, self.scale).await,
                Name::Mount { files } => mount::run(&testbed()?, files.get().into(), seed, self.scale).await,
                Name::Reads => reads::run(&testbed()?, seed, self.scale).await,
                Name::Writes => writes::run(&testbed()?, seed, self.scale).await,
                Name::Sort { incompressible } => sort::run(&testbed()?, incompressible, seed, self.scale).await,
            }
        };
        let runtime = tokio::runtime::Runtime::new()?;
        let report = runtime.block_on(testbed::until_interrupted(work));
        // The process is about to exit, and need not wait for work that was interrupted.
        std::mem::forget(runtime);
        Ok(report?.with("seed", seed))
    }
}
