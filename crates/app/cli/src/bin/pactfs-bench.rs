//! The program behind `pactfs bench`, which passes on all of its arguments. It is apart so that nodes carry no code
//! that makes up data or kills other nodes.

#![forbid(unsafe_code)]

use std::io::Write;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Result;
use clap::{Parser, Subcommand};
use pactfs_allocator::Allocator;

#[global_allocator]
static ALLOCATOR: Allocator = Allocator;

#[derive(Parser)]
#[command(name = "pactfs", version, max_term_width = 120)]
struct Arguments {
    #[command(subcommand)]
    command: Command,
    /// The administrator's client.toml of the cluster to measure. PACTFS_CLUSTER is never used
    #[arg(long, global = true, value_name = "FILE")]
    cluster: Option<PathBuf>,
    /// Report as JSON
    #[arg(long, global = true)]
    json: bool,
    /// Every command takes it, but benchmarks have their own
    #[arg(long = "timeout", global = true, hide = true)]
    _timeout: Option<String>,
}

#[derive(Subcommand)]
#[command(defer = true)]
enum Command {
    /// Measure, and check every answer; on a cluster of its own, unless --cluster is given
    #[command(after_help = "Example:\n  pactfs bench night --troubled --scale 0.1")]
    Bench(pactfs_bench::Bench),
    /// The programs that the benchmarks' tasks run
    #[command(subcommand, hide = true)]
    BenchTask(pactfs_bench::Program),
}

fn main() -> ExitCode {
    let Err(error) = run(Arguments::parse()) else { return ExitCode::SUCCESS };
    eprintln!("pactfs: {error:#}");
    ExitCode::FAILURE
}

fn run(Arguments { command, cluster, json, .. }: Arguments) -> Result<()> {
    match command {
        Command::Bench(bench) => {
            let report = bench.run(cluster)?;
            let text = if json { report.to_json().to_string() } else { report.to_string() };
            Ok(writeln!(std::io::stdout(), "{}", text.trim_end())?)
        }
        Command::BenchTask(program) => program.run(),
    }
}
