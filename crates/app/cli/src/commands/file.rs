//! The parser and dispatch of the file commands alone, which tasks call thousands of times a night.

use anyhow::Result;
use clap::{Parser, Subcommand};

use super::run::RunArgs;
use super::{acl, edit, get, inspect, put, transfer};
use crate::context::Threads::{Many, One};
use crate::context::{Context, joined_socket};
use crate::output;
use crate::replay::Input;

/// The arguments of a file command. Merely describing all the others would be a tenth of their running time.
#[derive(Parser)]
pub struct FileArguments {
    #[command(subcommand)]
    pub command: FileCommand,
    #[command(flatten)]
    pub context: Context,
}

/// The commands that tasks call.
#[derive(Subcommand)]
#[command(defer = true)]
pub enum FileCommand {
    /// List a folder, one name a line, sorted bytewise
    Ls(inspect::LsArgs),
    /// Describe a file, folder or link
    Stat(inspect::StatArgs),
    /// Add up the sizes of the files in a tree. `df` says what the disks hold
    Du(inspect::DuArgs),
    /// Print files
    Cat(get::CatArgs),
    /// Copy a file or a tree to this machine
    Get(get::GetArgs),
    /// Store a local file, a tree or stdin, making missing parents. Replaces a file, never a folder
    Put(put::PutArgs),
    /// Write stdin into a file, creating it if it is missing
    Write(put::WriteArgs),
    #[command(flatten)]
    Edit(edit::EditCommand),
    /// Give further users and groups rights, or take them away, as setfacl(1) does
    Setfacl(acl::SetfaclArgs),
    /// Print who has which rights, as getfacl(1) does
    Getfacl(acl::GetfaclArgs),
}

impl FileCommand {
    pub fn run(self, context: &Context) -> Result<()> {
        if let Some(link) = context.run_link().filter(|_| joined_socket().is_none()) {
            let input = match &self {
                Self::Put(put) => put.input(),
                Self::Write(_) => Input::Stdin,
                _ => Input::Repeatable,
            };
            return RunArgs::repeat_in_script(link, input);
        }
        match self {
            Self::Ls(ls) => context.with_files(One, async |files| ls.run(context, files).await),
            Self::Stat(stat) => {
                context.with_files(One, async |files| output::print(&stat.describe(context, files).await?))
            }
            Self::Du(du) => context.with_files(One, async |files| du.run(context, files).await),
            Self::Setfacl(set) => context.with_files(One, async |files| set.run(context, files).await),
            Self::Getfacl(get) => context.with_files(One, async |files| get.run(context, files).await),
            Self::Cat(cat) => context.with_files(Many, async |files| cat.print(files).await),
            Self::Get(get) => context.with_files(Many, async |files| get.run(files).await),
            Self::Put(put) => context.with_files(Many, async |files| put.run(files).await),
            Self::Write(write) => context.with_files(Many, async |files| write.run(files).await),
            Self::Edit(edit::EditCommand::Cp { recursive, at: Some(snapshot), from, to })
                if joined_socket().is_none() =>
            {
                context.with_client(One, async |client| transfer::revive(client, snapshot, from, to, recursive).await)
            }
            Self::Edit(edit) => context.with_files(One, async |files| edit.run(files).await),
        }
    }
}
