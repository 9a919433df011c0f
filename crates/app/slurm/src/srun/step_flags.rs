//! The flags of `srun` that mean the same within a job and outside one, and the files that they name.

use std::fs::File;
use std::io;
use std::os::fd::AsFd;

use anyhow::{Context, Result};
use clap::Args;
use pactfs_job_api::scripts::{ScriptRef, ScriptStatus};
use rustix::fs::{Mode, OFlags};

#[derive(Args)]
pub struct StepFlags {
    /// Give the command a terminal, if stdin is one
    #[arg(long)]
    pub pty: bool,
    /// Run it in this job of yours, which is running
    #[arg(long, value_name = "ID")]
    pub jobid: Option<ScriptRef>,
    /// Share cores with other steps, as by default
    #[arg(long)]
    pub overlap: bool,
    /// The file for stdout, and for stderr too without --error
    #[arg(short, long, value_name = "PATTERN", env = "SLURM_STDOUTMODE")]
    output: Option<String>,
    /// The file for stderr
    #[arg(short, long, value_name = "PATTERN", env = "SLURM_STDERRMODE")]
    pub error: Option<String>,
    /// Whether to append to those files, or truncate them [default: as the job does]
    #[arg(long, value_name = "MODE", env = "SLURM_OPEN_MODE", value_parser = ["append", "truncate", "a", "t"], hide_possible_values = true)]
    open_mode: Option<String>,
    /// A step may use all of the job's cores
    #[arg(long, alias = "cpu_bind", value_name = "HOW", value_delimiter = ',', value_parser = ["q", "quiet", "no", "none", "cores", "threads"])]
    cpu_bind: Vec<String>,
    #[arg(long, hide = true, value_parser = ["none"])]
    mpi: Option<String>,
    #[arg(short, long, hide = true)]
    unbuffered: bool,
    #[arg(short = 'K', long, hide = true, num_args = 0..=1, require_equals = true)]
    kill_on_bad_exit: Option<Option<u8>>,
}

impl StepFlags {
    pub fn has_files(&self) -> bool {
        self.output.is_some() || self.error.is_some()
    }

    /// Where the step's stdout and stderr go.
    pub fn streams(&self, job: &ScriptStatus, step: u64) -> Result<[File; 2]> {
        let path = |pattern: &str| -> Result<Option<String>> {
            // A number names the task whose output is wanted.
            match (pattern.to_ascii_lowercase().as_str(), pattern.parse::<u32>()) {
                ("all" | "-", _) | (_, Ok(0)) => return Ok(None),
                ("none", _) => return Ok(Some("/dev/null".to_owned())),
                _ => {}
            }
            Ok(Some(job.path_from(pattern, Some(step))))
        };
        let open = |path: &str| {
            // A name such as `/dev/stdout` leads to the job's own log.
            let keeps = self.open_mode.as_ref().is_some_and(|mode| mode.starts_with('a'))
                || ["/dev/std", "/dev/fd/", "/proc/"].iter().any(|start| path.starts_with(start));
            let emptying = if keeps { OFlags::empty() } else { OFlags::TRUNC };
            let flags = OFlags::WRONLY | OFlags::APPEND | OFlags::CREATE | OFlags::CLOEXEC | emptying;
            rustix::fs::open(path, flags, Mode::from_bits_truncate(0o666))
                .with_context(|| format!("cannot write {path}"))
        };
        let output = self.output.as_deref().unwrap_or("all");
        let (output, error) = (path(output)?, path(self.error.as_deref().unwrap_or(output))?);
        let stdout = if let Some(path) = &output { open(path)? } else { io::stdout().as_fd().try_clone_to_owned()? };
        let stderr = match &error {
            None => io::stderr().as_fd().try_clone_to_owned()?,
            Some(_) if error == output => stdout.try_clone()?,
            Some(path) => open(path)?,
        };
        Ok([stdout.into(), stderr.into()])
    }
}
