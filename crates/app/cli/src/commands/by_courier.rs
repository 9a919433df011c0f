//! Remote execution: the commands that a worker runs for its tasks, whose couriers bring them.
//!
//! They run in the worker, which may be root. So they must reach stdin, stdout and local files only through the
//! courier, and never block. Any other command, and any mistake in the arguments, is left to the whole program.
//!
//! Nor may they panic, which would stop the worker. Parsing calls the most code that is not ours, and shares nothing, so
//! a panic there is contained, and left to the whole program like any other mistake.

use std::io;

use anyhow::Result;
use clap::Parser;
use futures::FutureExt;
use futures::future::BoxFuture;
use pactfs_client::{Courier, Files};

use super::file::{FileArguments, FileCommand};
use super::get::Sink;
use crate::{failure, output, panics};

pub fn run(mut courier: Courier, files: Files) -> BoxFuture<'static, ()> {
    let running = async move {
        let (status, complaint) = match try_to_run(&mut courier, &files).await {
            None => return,
            Some(Ok(())) => (0, String::new()),
            Some(Err(error)) => failure::describe(&error),
        };
        _ = courier.exit(status, &[&complaint, output::missing_newline(&complaint)].concat()).await;
    };
    running.boxed()
}

async fn try_to_run(courier: &mut Courier, files: &Files) -> Option<Result<()>> {
    let arguments = Vec::from_iter(courier.arguments());
    // Only the task can tell what its own file is.
    if arguments.iter().any(|word| word.as_encoded_bytes().starts_with(b"--cluster")) {
        return None;
    }
    let FileArguments { command, context } = panics::contain(|| FileArguments::try_parse_from(arguments))?.ok()?;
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
        FileCommand::Setfacl(_) | FileCommand::Getfacl(_) => return None,
    })
}

impl Sink for Courier {
    async fn print(&mut self, bytes: &[u8]) -> io::Result<()> {
        Courier::print(self, bytes).await
    }
}

#[cfg(test)]
mod tests {
    use std::ffi::OsString;
    use std::os::unix::ffi::OsStringExt;

    use clap::CommandFactory;
    use rand::rngs::SmallRng;
    use rand::seq::IndexedRandom;
    use rand::{Rng, SeedableRng};

    use super::*;

    const SCRAPS: &str = "/ /a . .. - -- = : + 0 1 7 777 1e308 inf NaN 4294967296 18446744073709551615 \
                          340282366920938463463374607431768211455 s 1000ms ns years K MiB TiB é 🧬";

    /// It finds the flags for itself, so that the parser of a new one is tried too.
    #[test]
    fn no_arguments_panic_the_parser() {
        let (mut program, mut random) = (FileArguments::command(), SmallRng::seed_from_u64(1));
        program.build();
        let scraps = Vec::from_iter(SCRAPS.split(' ').map(str::as_bytes).chain([&b" "[..], b"\xff"]));
        let word = |random: &mut SmallRng| {
            let scraps = (0..random.random_range(0..4)).flat_map(|_| *scraps.choose(random).unwrap());
            OsString::from_vec(scraps.copied().collect())
        };
        let mut accepted = 0;
        for command in program.get_subcommands() {
            let flags = Vec::from_iter(command.get_arguments().filter_map(|it| Some(format!("--{}", it.get_long()?))));
            for _ in 0..1000 {
                let mut line = vec!["pactfs".into(), command.get_name().into()];
                line.extend(flags.choose(&mut random).map(OsString::from));
                line.push(word(&mut random));
                for _ in 0..random.random_range(0..3) {
                    line.push(if random.random() { word(&mut random) } else { "/a".into() });
                }
                accepted += usize::from(FileArguments::try_parse_from(line).is_ok());
            }
        }
        assert!(accepted > 100, "only {accepted} got past the flags");
    }
}
