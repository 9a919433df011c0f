//! Slurm's commands, with the flags and formats of Slurm 22.05, over the scheduler's calls for batch scripts.
//!
//! Each command declares only the flags whose meaning it honours. Any other is refused by name, so none is ever ignored.
//!
//! | module | owns |
//! |---|---|
//! | `sbatch`, `srun`, `salloc`, `squeue`, `sacct`, `scancel`, `scontrol`, `sinfo` | one command each |
//! | `submission` | describing and submitting a job, for the first three |
//! | `terminal` | joining a user's streams to a command on a worker |
//! | `syntax` | how Slurm spells times, sizes, arrays, dependencies and signals |
//! | `report` | columns, and what goes in them |
//! | `flags`, `selection`, `environment`, `step` | what several commands' flags share |
//! | `login` | what the program provides |

#![deny(unsafe_code)]

mod environment;
mod flags;
mod login;
mod report;
mod sacct;
mod salloc;
mod sbatch;
mod scancel;
mod scontrol;
mod selection;
mod sinfo;
mod squeue;
mod srun;
mod step;
mod submission;
mod syntax;
mod terminal;

use std::ffi::OsString;

use anyhow::{Result, bail};

use crate::flags::{Answered, parse};
pub use crate::login::Login;
pub use crate::syntax::duration::parse_limit as parse_time_limit;
pub use crate::syntax::memory::parse as parse_memory;

pub const COMMANDS: [&str; 8] = ["sbatch", "srun", "salloc", "squeue", "sacct", "scancel", "scontrol", "sinfo"];

/// Runs one of [`COMMANDS`], and gives its exit code.
pub async fn run(command: &str, words: &[OsString], login: &dyn Login) -> Result<u8> {
    match dispatch(command, words, login).await.map_err(anyhow::Error::downcast) {
        Ok(code) => Ok(code),
        Err(Ok(Answered(text))) => login.print(&text).map(|()| 0),
        Err(Err(error)) => Err(error),
    }
}

async fn dispatch(command: &str, words: &[OsString], login: &dyn Login) -> Result<u8> {
    match command {
        "sbatch" => return sbatch::run(words, login).await,
        "srun" => return srun::run(words, login).await,
        "salloc" => return salloc::run(parse(words)?, login).await,
        "squeue" => squeue::run(parse(words)?, login).await?,
        "sacct" => sacct::run(parse(words)?, login).await?,
        "scancel" => scancel::run(parse(words)?, login).await?,
        "scontrol" => scontrol::run(parse(words)?, login).await?,
        "sinfo" => sinfo::run(parse(words)?, login).await?,
        _ => bail!("there is no command {command}"),
    }
    Ok(0)
}
