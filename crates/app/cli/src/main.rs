//! The `pactfs` program: every node, and every command that users type. It holds no protocol logic.
//!
//! Tasks start it thousands of times a night, so it does nothing before it knows that the command needs it.

#![deny(unsafe_code)]

mod address;
mod backup_file;
mod batch;
mod commands;
mod context;
mod daemon;
mod description;
mod executor;
#[expect(unsafe_code, reason = "it sets a handler in the C library")]
mod exit;
mod failure;
mod local_tree;
mod output;
mod panics;
#[cfg(test)]
mod reference;
mod replay;
mod revoked_keys;
#[expect(unsafe_code, reason = "it enters a mount namespace")]
mod seclusion;
#[expect(unsafe_code, reason = "it runs before main")]
mod streams;
mod units;
mod walk;

use std::process::ExitCode;

use pactfs_allocator as allocator;

use crate::commands::Arguments;

#[global_allocator]
static ALLOCATOR: allocator::Allocator = allocator::Allocator;

fn main() -> ExitCode {
    panics::make_fatal();
    exit::skip_destructors();
    pactfs_worker::become_supervisor_if_asked();
    if let Some(code) = commands::slurm::run_if_called() {
        return code.into();
    }
    let arguments = Arguments::of_this_process();
    let done = arguments.check_typed_cluster().and_then(|()| arguments.command.run(&arguments.context));
    done.map_or_else(complain, |()| 0).into()
}

fn complain(error: anyhow::Error) -> u8 {
    error.downcast_ref().into_iter().for_each(pactfs_client::report_last_error);
    let (status, complaint) = failure::describe(&error);
    output::note(complaint);
    status
}
