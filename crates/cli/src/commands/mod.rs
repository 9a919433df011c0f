//! Every command, in the order of `--help`. Each module holds its commands' flags, help and work.

mod admin;
mod by_courier;
mod cluster;
mod dashboard;
mod edit;
mod figures;
mod get;
mod health;
mod inspect;
mod job;
mod mount;
mod node;
mod put;
mod run;
mod setup;
mod transactions;

use anyhow::Result;
use clap::{CommandFactory, Subcommand};

pub use inspect::Description;

use crate::context::Context;
use crate::context::Threads::{Many, One};
use crate::{Arguments, batch, output};

// `defer` builds the flags of only the command that was typed, which shortens every start.
#[derive(Subcommand)]
#[command(defer = true)]
pub enum Command {
    #[command(flatten)]
    File(FileCommand),
    /// Run a command as one transaction: exit 0 commits, and anything else aborts
    Run(run::Run),
    /// Show the filesystem as a folder, until interrupted. Closing a file commits it
    Mount(mount::Mount),
    /// Run transactions from any language: one JSON request a line on stdin, one reply a line on stdout
    Batch(batch::Batch),
    #[command(subcommand)]
    Snapshot(transactions::Snapshot),
    #[command(subcommand)]
    Txn(transactions::Txn),
    #[command(subcommand)]
    Job(job::Job),
    #[command(flatten)]
    Health(health::Health),
    /// Print the link that opens the dashboard in a browser, with your rights
    Dashboard(dashboard::Dashboard),
    #[command(subcommand)]
    Admin(admin::Admin),
    #[command(subcommand)]
    Cluster(cluster::Cluster),
    /// Write the configuration and keys of a cluster on many machines
    Init(setup::Init),
    #[command(subcommand)]
    Node(setup::Node),
    #[command(subcommand)]
    User(setup::User),
    #[command(flatten)]
    Serve(node::Serve),
    /// Measure, and check every answer; on a cluster of its own, unless --cluster is given
    #[command(after_help = "Example:\n  pactfs bench night --troubled --scale 0.1")]
    Bench(pactfs_bench::Bench),
    /// The programs that the benchmarks' tasks run
    #[command(subcommand, hide = true)]
    BenchTask(pactfs_bench::Program),
    /// Print the script that completes commands in a shell
    #[command(after_help = "Example:\n  source <(pactfs completions bash)")]
    Completions { shell: clap_complete::Shell },
}

/// The commands that tasks call.
#[derive(Subcommand)]
#[command(defer = true)]
pub enum FileCommand {
    /// List a folder, one name a line, sorted bytewise
    Ls(inspect::Ls),
    /// Describe a file, folder or link
    Stat(inspect::Stat),
    /// Add up the sizes of the files in a tree. `df` says what the disks hold
    Du(inspect::Du),
    /// Print files
    Cat(get::Cat),
    /// Copy a file or a tree to this machine
    Get(get::Get),
    /// Store a local file, a tree or stdin, making missing parents. Replaces a file, never a folder
    Put(put::Put),
    /// Write stdin into a file, creating it if it is missing
    Write(put::Write),
    #[command(flatten)]
    Edit(edit::Edit),
}

impl FileCommand {
    pub fn run(self, context: &Context) -> Result<()> {
        match self {
            Self::Ls(ls) => context.with_files(One, async |files| ls.run(context, files).await),
            Self::Stat(stat) => {
                context.with_files(One, async |files| output::print(&stat.describe(context, files).await?))
            }
            Self::Du(du) => context.with_files(One, async |files| du.run(context, files).await),
            Self::Cat(cat) => context.with_files(Many, async |files| cat.run(files, &mut get::Stdout::new()?).await),
            Self::Get(get) => context.with_files(Many, async |files| get.run(files).await),
            Self::Put(put) => context.with_files(Many, async |files| put.run(files).await),
            Self::Write(write) => context.with_files(Many, async |files| write.run(files).await),
            Self::Edit(edit) => context.with_files(One, async |files| edit.run(files).await),
        }
    }
}

impl Command {
    pub fn run(self, context: &Context) -> Result<()> {
        match self {
            Self::File(command) => command.run(context),
            Self::Run(run) => run.run(context),
            Self::Mount(mount) => mount.run(context),
            Self::Batch(batch) => batch.run(context),
            Self::Snapshot(snapshot) => context.with_files(One, async |files| snapshot.run(context, files).await),
            Self::Txn(txn) => context.with_client(One, async |client| txn.run(context, client).await),
            Self::Job(job) => crate::context::block_on(One, job.run(context)),
            Self::Health(health) => context.with_client(One, async |client| health.run(context, client).await),
            Self::Dashboard(dashboard) => crate::context::block_on(One, dashboard.run(context)),
            Self::Admin(admin) => context.with_client(One, async |client| admin.run(context, client).await),
            Self::Cluster(cluster) => cluster.run(context),
            Self::Init(init) => init.run(context),
            Self::Node(node) => node.run(context),
            Self::User(user) => user.run(context),
            Self::Serve(serve) => serve.run(context),
            Self::Bench(bench) => {
                let report = bench.run(context.cluster_given_as_flag())?;
                output::print(&if context.json { format!("{}\n", report.to_json()) } else { report.to_string() })
            }
            Self::BenchTask(program) => program.run(),
            Self::Completions { shell } => {
                let mut script = Vec::new();
                clap_complete::generate(shell, &mut Arguments::command(), "pactfs", &mut script);
                output::print(&String::from_utf8(script)?)
            }
        }
    }
}
