//! `cluster`: a whole cluster on this machine.

use std::ops::Range;
use std::path::PathBuf;

use anyhow::Result;
use clap::{Args, Subcommand};
use pactfs_client::CLUSTER_VARIABLE;
use pactfs_cluster::{Blueprint, ClusterShape, LocalCluster};
use pactfs_types::Role;

use super::node::parse_accounts;
use super::setup::LayoutFlags;
use crate::context::Context;
use crate::output::{self, or_dash, row, table};

/// Run a whole cluster on this machine
#[derive(Subcommand)]
#[command(after_help = "Example:\n  pactfs cluster up --dir /tmp/demo")]
#[command(defer = true)]
pub enum ClusterCommand {
    /// Start every node, and return once a write can commit. A folder used before keeps its settings and ports
    #[command(after_help = "Example:\n  pactfs cluster up --dir /tmp/demo --datanodes 8")]
    Up(UpArgs),
    /// List the nodes. It needs no coordinator
    #[command(after_help = "Example:\n  pactfs cluster ps --dir /tmp/demo --json")]
    Ps(FolderArgs),
    /// Start one stopped node, on whatever its data folder holds now
    #[command(after_help = "Example:\n  pactfs cluster start --dir /tmp/demo nn1")]
    Start(Named),
    /// Kill one node, as a crash would
    #[command(after_help = "Example:\n  pactfs cluster kill --dir /tmp/demo nn1")]
    Kill(Named),
    /// Freeze one node, leaving its connections open
    #[command(after_help = "Example:\n  pactfs cluster pause --dir /tmp/demo nn1")]
    Pause(Named),
    /// Wake a paused node
    #[command(after_help = "Example:\n  pactfs cluster resume --dir /tmp/demo nn1")]
    Resume(Named),
    /// Stop every node, paused ones too, and keep the data
    #[command(after_help = "Example:\n  pactfs cluster down --dir /tmp/demo")]
    Down(FolderArgs),
}

#[derive(Args)]
pub struct FolderArgs {
    /// The folder that holds the cluster's keys, data and logs
    #[arg(long)]
    dir: PathBuf,
}

#[derive(Args)]
pub struct Named {
    #[command(flatten)]
    folder: FolderArgs,
    name: String,
}

#[derive(Args)]
pub struct UpArgs {
    #[command(flatten)]
    folder: FolderArgs,
    /// How many namenodes
    #[arg(long, value_name = "N", default_value_t = ClusterShape::default().namenodes)]
    namenodes: u32,
    /// How many arbiters
    #[arg(long, value_name = "N", default_value_t = ClusterShape::default().arbiters)]
    arbiters: u32,
    /// How many datanodes
    #[arg(long, value_name = "N", default_value_t = ClusterShape::default().datanodes)]
    datanodes: u32,
    /// Count each datanode as a machine of its own, and deal them out over so many racks
    #[arg(long, value_name = "N")]
    racks: Option<std::num::NonZeroU32>,
    /// How many schedulers, of which one is active
    #[arg(long, value_name = "N", default_value_t = ClusterShape::default().schedulers)]
    schedulers: u32,
    /// How many workers
    #[arg(long, value_name = "N", default_value_t = ClusterShape::default().workers)]
    workers: u32,
    /// Also run a gateway, for S3 clients and links. A cluster that has none gets one
    #[arg(long)]
    gateway: bool,
    /// Tasks at once for each worker [default: its share of the cores]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..))]
    slots: Option<u32>,
    /// The memory that tasks may reserve on each worker [default: its share of the machine's]
    #[arg(long, value_name = "SIZE", value_parser = crate::units::parse_size)]
    memory: Option<u64>,
    // Runs tasks as a deployed worker does; nothing was measured. Off, since it needs root and unused ids. Turn it on
    // to try a job before deploying it. See journal/security.md and journal/blind-spots.md.
    /// Unused user ids, under which tasks run as they do on a deployed cluster. The workers divide them. Needs root
    #[arg(long, value_name = "FIRST-LAST", value_parser = parse_accounts)]
    task_accounts: Option<Range<u32>>,
    #[command(flatten)]
    layout: LayoutFlags,
}

impl ClusterCommand {
    pub fn run(self, context: &Context) -> Result<()> {
        match self {
            Self::Up(up) => up.run(context),
            Self::Start(Named { folder, name }) => folder.open()?.start(&name),
            Self::Kill(Named { folder, name }) => folder.open()?.kill(&name),
            Self::Pause(Named { folder, name }) => folder.open()?.pause(&name),
            Self::Resume(Named { folder, name }) => folder.open()?.resume(&name),
            Self::Down(folder) => folder.open()?.down(),
            Self::Ps(folder) => {
                let nodes = folder.open()?.ps();
                let rows = nodes.iter().map(|node| {
                    let data = or_dash(node.data.as_ref().map(|data| data.display()));
                    row![node.name, node.role.name(), or_dash(node.pid), node.addr, data]
                });
                context
                    .report(&nodes, || table([row!["NAME", "ROLE", "PID", "ADDRESS", "DATA"]].into_iter().chain(rows)))
            }
        }
    }
}

impl FolderArgs {
    fn open(&self) -> Result<LocalCluster> {
        LocalCluster::open(&self.dir, &std::env::current_exe()?)
    }
}

impl UpArgs {
    fn run(self, context: &Context) -> Result<()> {
        let Self {
            folder: FolderArgs { dir },
            namenodes,
            arbiters,
            datanodes,
            racks,
            schedulers,
            workers,
            gateway,
            slots,
            memory,
            task_accounts,
            layout,
        } = self;
        let settings = ClusterShape {
            namenodes,
            arbiters,
            datanodes,
            racks,
            schedulers,
            workers,
            slots,
            memory_bytes: memory,
            task_accounts,
            layout: layout.layout(),
            site: layout.site_path,
        };
        if Blueprint::exists_in(&dir) && settings != ClusterShape::default() {
            output::note(format!(
                "{} already holds a cluster, which keeps the settings that it was made with",
                dir.display()
            ));
        }
        let mut cluster = LocalCluster::open_or_create(&dir, &std::env::current_exe()?, &settings)?;
        if gateway && cluster.blueprint().nodes_of(Role::Gateway).next().is_none() {
            cluster.add(Role::Gateway, None)?;
        }
        cluster.up()?;
        let (nodes, client_file) = (cluster.ps(), cluster.client_file());
        context.announce(&nodes, || {
            format!("{} nodes are up. To use them:\n  export {CLUSTER_VARIABLE}={}", nodes.len(), client_file.display())
        })
    }
}
