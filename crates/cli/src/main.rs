//! The `pactfs` program: every node, and every command that users type. It holds no protocol logic.
//!
//! Tasks start it thousands of times a night, so it does nothing before it knows that the command needs it.

mod address;
mod allocator;
mod batch;
mod commands;
mod context;
mod daemon;
mod local_tree;
mod math;
mod output;
mod panics;
mod replay;
mod seclusion;
mod streams;
mod units;
mod walk;

use std::io::Write;

use clap::{Parser, Subcommand};
use pactfs_types::{Error, ErrorKind};

use crate::commands::{Command, FileCommand};
use crate::context::Context;

/// A distributed filesystem in which every change is a transaction, and map/reduce on top of it.
#[derive(Parser)]
#[command(name = "pactfs", version, max_term_width = 120)]
#[command(after_help = "\
Example:
  pactfs cluster up --dir /tmp/demo && export PACTFS_CLUSTER=/tmp/demo/client.toml
  echo hello | pactfs put - /notes/first && pactfs cat /notes/first
  pactfs cluster down --dir /tmp/demo

Data is compressed as it is written, unless the writer has PACTFS_COMPRESSION=off.

Exit codes: 0 done, 1 failed and nothing changed, 2 bad usage, 3 outcome unknown.")]
struct Arguments {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    context: Context,
}

/// The same, for the file commands alone. Merely describing all the others would be a tenth of their running time.
#[derive(Parser)]
struct FileArguments {
    #[command(subcommand)]
    command: FileCommand,
    #[command(flatten)]
    context: Context,
}

fn arguments() -> Arguments {
    let is_file_command =
        std::env::args_os().nth(1).is_some_and(|word| word.to_str().is_some_and(FileCommand::has_subcommand));
    match is_file_command.then(FileArguments::try_parse) {
        Some(Ok(FileArguments { command, context })) => Arguments { command: Command::File(command), context },
        _ => Arguments::parse(),
    }
}

#[global_allocator]
static ALLOCATOR: allocator::Allocator = allocator::Allocator;

const FAILED: u8 = 1;
const OUTCOME_UNKNOWN: u8 = 3;

fn main() {
    panics::make_fatal();
    pactfs_jobs::become_warden_if_asked();
    let Arguments { command, context } = arguments();
    let status = command.run(&context).map_or_else(complain, |()| 0);
    _ = std::io::stdout().flush();
    // SAFETY: this only ends the process. An ordinary exit would first hand memory back, a system call for each piece.
    unsafe { libc::_exit(status.into()) }
}

fn complain(error: anyhow::Error) -> u8 {
    let (status, complaint) = failure(&error);
    output::note(complaint);
    status
}

fn failure(error: &anyhow::Error) -> (u8, String) {
    let is_unknown = matches!(error.downcast_ref(), Some(Error { kind: ErrorKind::Unknown, .. }));
    (if is_unknown { OUTCOME_UNKNOWN } else { FAILED }, format!("pactfs: {error:#}"))
}

#[cfg(test)]
mod tests {
    use clap::CommandFactory;

    #[test]
    fn every_command_has_an_example() {
        fn check(command: &clap::Command) {
            let help = command.get_after_help().map(ToString::to_string).unwrap_or_default();
            assert!(help.contains("pactfs "), "{} has no example", command.get_name());
            command
                .get_subcommands()
                .filter(|command| !command.is_hide_set() && command.get_name() != "help")
                .for_each(check);
        }
        let mut program = super::Arguments::command();
        program.build();
        check(&program);
    }
}
