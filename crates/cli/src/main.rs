//! The `pactfs` program: every node, and every command that users type. It holds no protocol logic.
//!
//! Tasks start it thousands of times a night, so it does nothing before it knows that the command needs it.

mod batch;
mod commands;
mod context;
mod output;
mod units;
mod walk;

use std::process::ExitCode;

use clap::Parser;
use pactfs_types::{Error, ErrorKind};

use crate::commands::Command;
use crate::context::Context;

/// A distributed filesystem in which every change is a transaction, and map/reduce on top of it.
#[derive(Parser)]
#[command(name = "pactfs", version, max_term_width = 120)]
#[command(after_help = "\
Example:
  pactfs cluster up --dir /tmp/demo && export PACTFS_CLUSTER=/tmp/demo/client.toml
  echo hello | pactfs put - /notes/first && pactfs cat /notes/first
  pactfs cluster down --dir /tmp/demo

Exit codes: 0 done, 1 failed and nothing changed, 2 bad usage, 3 outcome unknown.")]
struct Arguments {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    context: Context,
}

/// Built without huge pages, which would cost each idle node 13 MiB or more, and each start half a millisecond.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const FAILED: u8 = 1;
const OUTCOME_UNKNOWN: u8 = 3;

fn main() -> ExitCode {
    pactfs_jobs::become_warden_if_asked();
    let Arguments { command, context } = Arguments::parse();
    let Err(error) = command.run(&context) else { return ExitCode::SUCCESS };
    output::note(format_args!("pactfs: {error:#}"));
    match error.downcast_ref() {
        Some(Error { kind: ErrorKind::Unknown, .. }) => OUTCOME_UNKNOWN.into(),
        _ => FAILED.into(),
    }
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
