//! `bench`: handing over to `pactfs-bench`, which lies beside this program.

use std::ffi::OsString;
use std::os::unix::process::CommandExt;
use std::process::Command;

use anyhow::{Context, Result};
use clap::Args;

/// How `pactfs-bench` learns which program its nodes are to run.
const PROGRAM_VARIABLE: &str = "PACTFS_BENCH_PROGRAM";

#[derive(Args)]
#[command(disable_help_flag = true, after_help = "Example:\n  pactfs bench night --troubled --scale 0.1")]
pub struct BenchArgs {
    /// A benchmark and its flags. `pactfs bench --help` lists them
    #[arg(value_name = "BENCHMARK", trailing_var_arg = true, allow_hyphen_values = true)]
    _words: Vec<OsString>,
}

/// Becomes `pactfs-bench`, with the same arguments. It returns only if that fails.
pub fn hand_over() -> Result<()> {
    let ours = std::env::current_exe()?;
    let bench = ours.with_file_name("pactfs-bench");
    let error =
        Command::new(&bench).arg0("pactfs").args(std::env::args_os().skip(1)).env(PROGRAM_VARIABLE, ours).exec();
    Err(error).with_context(|| {
        format!("cannot start {}, which holds the benchmarks; it is built and packaged with pactfs", bench.display())
    })
}
