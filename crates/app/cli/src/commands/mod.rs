//! Every command, in the order of `--help`. Each module holds its commands' flags, help and work.

mod acl;
mod admin;
mod asking;
mod audit;
mod backup;
mod bench;
mod by_courier;
mod cluster;
mod coding;
mod damage;
mod dashboard;
mod edit;
mod figures;
mod file;
mod gateway;
mod get;
mod health;
mod inspect;
mod job;
mod job_logs;
mod keys_folder;
mod maintenance;
mod metadata_backup;
mod mount;
mod namenodes;
mod node;
mod put;
mod queue;
mod quota;
mod recover_cut;
mod registry;
mod restore;
mod rollback;
mod run;
mod schedules;
mod setup;
mod sharing;
mod site;
pub mod slurm;
mod snapshot_diff;
mod snapshots;
mod transactions;
mod transfer;
mod upgrade;
mod user_sync;
mod users;
mod why;

use std::path::PathBuf;

use anyhow::Result;
use clap::parser::ValueSource;
use clap::{CommandFactory, Parser, Subcommand};

use self::file::{FileArguments, FileCommand};
use crate::context::Context;
use crate::context::Threads::One;
use crate::{batch, output};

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
pub struct Arguments {
    #[command(subcommand)]
    pub command: Command,
    #[command(flatten)]
    pub context: Context,
}

impl Arguments {
    pub fn of_this_process() -> Self {
        let is_file_command =
            std::env::args_os().nth(1).is_some_and(|word| word.to_str().is_some_and(FileCommand::has_subcommand));
        match is_file_command.then(FileArguments::try_parse) {
            Some(Ok(FileArguments { command, context })) => Self { command: Command::File(command), context },
            _ => Self::parse(),
        }
    }

    /// A script's commands need no file, so they take one that they cannot read for their submitter's. That will not do for
    /// another name that `--cluster` gives.
    pub fn check_typed_cluster(&self) -> Result<()> {
        let submitted = std::env::var_os(pactfs_client::SCRIPT_CLUSTER_VARIABLE);
        let is_typed = |given: clap::ArgMatches| given.value_source("cluster") == Some(ValueSource::CommandLine);
        if let Some((named, submitted)) = self.context.cluster.as_ref().zip(submitted)
            && matches!(self.command, Command::File(_) | Command::Run(_))
            && self.context.run_link().is_some()
            && !submitted.to_string_lossy().lines().any(|file| named == std::path::Path::new(file))
            && !(named.is_file() && self.context.config().is_ok())
            && Self::command().try_get_matches().is_ok_and(is_typed)
        {
            anyhow::bail!(
                "cannot read {} as a client.toml; leave out --cluster to act on this script's",
                named.display()
            );
        }
        Ok(())
    }
}

// `defer` builds the flags of only the command that was typed, which shortens every start.
#[derive(Subcommand)]
#[command(defer = true)]
pub enum Command {
    #[command(flatten)]
    File(FileCommand),
    /// Copy a local tree of any size into pactfs. A new PATH appears whole. Run again, it copies only what differs
    Import(transfer::ImportArgs),
    /// Copy a tree of any size to this machine, from one snapshot. Run again, it copies only what differs
    Export(transfer::ExportArgs),
    /// Keep large files in erasure-coded fragments, at half the cost of three copies. What is made in a folder later takes its policy
    SetCoding(coding::SetCodingArgs),
    /// Run a command as one transaction: exit 0 commits, and anything else aborts
    Run(run::RunArgs),
    /// Show the filesystem as a folder, until interrupted. Closing a file commits it
    Mount(mount::MountArgs),
    /// Run transactions from any language: one JSON request a line on stdin, one reply a line on stdout
    Batch(batch::BatchArgs),
    #[command(subcommand)]
    Snapshot(snapshots::SnapshotCommand),
    #[command(subcommand)]
    Share(sharing::ShareCommand),
    #[command(subcommand)]
    S3Key(sharing::S3KeyCommand),
    #[command(subcommand)]
    Backup(backup::BackupCommand),
    #[command(subcommand)]
    Txn(transactions::TxnCommand),
    #[command(subcommand)]
    Job(job::JobCommand),
    #[command(subcommand)]
    Queue(queue::QueueCommand),
    /// Put sbatch, srun, salloc, squeue, sacct, scancel, scontrol and sinfo in a folder
    SlurmCommands(slurm::SlurmCommandsArgs),
    /// Show the job and task that made a file, with its command and inputs as far as you may see those
    Why(why::WhyArgs),
    #[command(flatten)]
    Health(health::HealthCommand),
    /// Print the link that opens the dashboard in a browser, with your rights
    Dashboard(dashboard::DashboardArgs),
    #[command(subcommand)]
    Quota(quota::QuotaCommand),
    /// Show who changed, read or was refused what, oldest first. For administrators
    Audit(audit::AuditArgs),
    #[command(subcommand)]
    Admin(admin::AdminCommand),
    #[command(subcommand)]
    Cluster(cluster::ClusterCommand),
    /// Write the configuration and keys of a cluster on many machines
    Init(setup::InitArgs),
    #[command(subcommand)]
    Node(setup::NodeCommand),
    #[command(subcommand)]
    User(users::UserCommand),
    #[command(flatten)]
    Serve(node::ServeCommand),
    /// Run a gateway, which serves the filesystem to S3 clients and through links
    Gateway(gateway::GatewayArgs),
    /// Measure, and check every answer; on a cluster of its own, unless --cluster is given
    Bench(bench::BenchArgs),
    /// Print the script that completes commands in a shell
    #[command(after_help = "Example:\n  source <(pactfs completions bash)")]
    Completions { shell: clap_complete::Shell },
    /// Write a manual page for each command into a folder. `scripts/package` uses this
    #[command(hide = true)]
    ManualPages { dir: PathBuf },
}

impl Command {
    pub fn run(self, context: &Context) -> Result<()> {
        match self {
            Self::File(command) => command.run(context),
            Self::Import(import) => import.run(context),
            Self::Export(export) => export.run(context),
            Self::SetCoding(coding) => context.with_client(One, async |client| coding.run(client).await),
            Self::Run(run) => run.run(context),
            Self::Mount(mount) => mount.run(context),
            Self::Batch(batch) => batch.run(context),
            Self::Snapshot(snapshot) => snapshot.run(context),
            Self::Share(share) => context.with_client(One, async |client| share.run(context, client).await),
            Self::S3Key(key) => context.with_client(One, async |client| key.run(context, client).await),
            Self::Backup(backup) => backup.run(context),
            Self::Txn(txn) => context.with_client(One, async |client| txn.run(context, client).await),
            Self::Job(job) => crate::context::block_on(One, job.run(context)),
            Self::Queue(queue) => crate::context::block_on(One, queue.run(context)),
            Self::SlurmCommands(links) => links.run(context),
            Self::Why(why) => crate::context::block_on(One, why.run(context)),
            Self::Health(health) => health.run(context),
            Self::Dashboard(dashboard) => crate::context::block_on(One, dashboard.run(context)),
            Self::Quota(quota) => context.with_client(One, async |client| quota.run(context, client).await),
            Self::Audit(audit) => context.with_client(One, async |client| audit.run(context, client).await),
            Self::Admin(admin::AdminCommand::RecoverCut(recovery)) => recovery.run(context),
            Self::Admin(admin::AdminCommand::Backup(backup)) => backup.run(context),
            Self::Admin(admin) => context.with_client(One, async |client| admin.run(context, client).await),
            Self::Cluster(cluster) => cluster.run(context),
            Self::Init(init) => init.run(context),
            Self::Node(node) => node.run(context),
            Self::User(user) => user.run(context),
            Self::Serve(serve) => serve.run(context),
            Self::Gateway(gateway) => gateway.run(context),
            Self::Bench(_) => bench::hand_over(),
            Self::Completions { shell } => {
                let mut script = Vec::new();
                clap_complete::generate(shell, &mut Arguments::command(), "pactfs", &mut script);
                output::print(&String::from_utf8(script)?)
            }
            Self::ManualPages { dir } => {
                let mut program = Arguments::command().disable_help_subcommand(true);
                program.build();
                Ok(clap_mangen::generate_to(program, dir)?)
            }
        }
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
