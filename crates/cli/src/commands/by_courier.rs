//! The commands that a worker runs for its tasks, whose couriers bring them.
//!
//! They run in the worker, which may be root. So they must reach stdin, stdout and local files only through the
//! courier, and never block. Any other command, and any mistake in the arguments, is left to the whole program.

use std::io;

use anyhow::Result;
use clap::Parser;
use futures::FutureExt;
use futures::future::BoxFuture;
use pactfs_client::{Courier, Files};

use super::FileCommand;
use super::get::Sink;
use crate::{FileArguments, failure, output};

pub fn run(mut courier: Courier, files: Files) -> BoxFuture<'static, ()> {
    let running = async move {
        let (status, complaint) = match try_to_run(&mut courier, &files).await {
            None => return,
            Some(Ok(())) => (0, String::new()),
            Some(Err(error)) => failure(&error),
        };
        _ = courier.exit(status, &[&complaint, output::missing_newline(&complaint)].concat()).await;
    };
    running.boxed()
}

async fn try_to_run(courier: &mut Courier, files: &Files) -> Option<Result<()>> {
    let FileArguments { command, context } = FileArguments::try_parse_from(courier.arguments()).ok()?;
    Some(match command {
        FileCommand::Edit(edit) => edit.run(files).await,
        FileCommand::Put(put) => put.run_for(files, courier).await,
        FileCommand::Write(write) => write.run_for(files, courier).await,
        FileCommand::Cat(cat) => cat.run(files, courier).await,
        FileCommand::Stat(stat) => match stat.describe(&context, files).await {
            Ok(text) => Ok(courier.print([&text, output::missing_newline(&text)].concat().as_bytes()).await.ok()?),
            Err(error) => Err(error),
        },
        FileCommand::Ls(_) | FileCommand::Du(_) | FileCommand::Get(_) => return None,
    })
}

impl Sink for Courier {
    async fn print(&mut self, bytes: &[u8]) -> io::Result<()> {
        Courier::print(self, bytes).await
    }
}
