//! `init` and `node`: making the nodes' files, which needs no running cluster, and revoking their keys, which does.

use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use clap::builder::{PossibleValuesParser, TypedValueParser};
use clap::{Args, Subcommand};
use pactfs_cluster::{Blueprint, NodePlan, lock};
use pactfs_types::config::Layout;
use pactfs_types::site::{DEFAULT_SITE, Site};
use pactfs_types::{NodeName, Role};
use serde_json::json;

use super::keys_folder::{load_locked, local_cluster, not_yet_obeyed, start_advice, start_command};
use super::{namenodes, users};
use crate::address::{default_port, with_port};
use crate::context::Threads::One;
use crate::context::{Context, refuse_under_transaction};
use crate::units;

#[derive(Args)]
pub struct LayoutFlags {
    /// From 64KiB to 64MiB
    #[arg(long, value_name = "SIZE", default_value = "1MiB", value_parser = units::parse_size)]
    block_size: u64,
    /// How many copies each block has; at least 2
    #[arg(long, value_name = "N", default_value_t = Layout::default().copies)]
    copies: u8,
    /// Where login nodes mount the filesystem, and where tasks and batch scripts see it
    #[arg(long, value_name = "DIR", default_value = DEFAULT_SITE)]
    pub site_path: Site,
}

impl LayoutFlags {
    /// Unchecked.
    pub fn layout(&self) -> Layout {
        Layout { block_bytes: self.block_size.try_into().unwrap_or(u32::MAX), copies: self.copies }
    }
}

#[derive(Args)]
#[command(after_help = "\
Example:
  pactfs init --dir keys --namenode a,b,c --arbiter d,e --scheduler a,b --datanodes 20 --workers 20

Then copy keys/nodes/NAME.toml, and nothing else, to each node's machine.
Default ports: namenode 7000 and 7001, arbiter 7002, datanode 7003, scheduler 7004, worker 7005.")]
pub struct InitArgs {
    /// Where to write them. Keep this folder private, and keep a copy
    #[arg(long)]
    dir: PathBuf,
    /// Where each namenode will be reached. It also takes the next port
    #[arg(long, required = true, value_name = "HOST[:PORT]", value_delimiter = ',')]
    namenode: Vec<String>,
    /// Where each arbiter will be reached: on a machine that has no namenode
    #[arg(long, value_name = "HOST[:PORT]", value_delimiter = ',')]
    arbiter: Vec<String>,
    /// Where each scheduler will be reached
    #[arg(long, value_name = "HOST[:PORT]", value_delimiter = ',')]
    scheduler: Vec<String>,
    /// How many datanodes to make keys for. The first start waits for them all. They announce their own addresses
    #[arg(long, value_name = "N", default_value_t = 4)]
    datanodes: u32,
    /// How many workers to make keys for
    #[arg(long, value_name = "N", default_value_t = 2)]
    workers: u32,
    #[command(flatten)]
    layout: LayoutFlags,
}

impl InitArgs {
    pub fn run(self, context: &Context) -> Result<()> {
        let dir = &self.dir;
        let mut blueprint = Blueprint::new(self.layout.layout())?.with_site(self.layout.site_path);
        for (role, hosts) in
            [(Role::Namenode, self.namenode), (Role::Arbiter, self.arbiter), (Role::Scheduler, self.scheduler)]
        {
            for host in hosts {
                blueprint.add(role, None, Some(with_port(&host, default_port(role))))?;
            }
        }
        for (role, count) in [(Role::Datanode, self.datanodes), (Role::Worker, self.workers)] {
            (0..count).try_for_each(|_| blueprint.add(role, None, None).map(drop))?;
        }
        blueprint.check(dir)?;
        pactfs_cluster::make_own_folder(dir)?;
        let _lock = lock(dir)?;
        ensure!(!Blueprint::exists_in(dir), "{} already holds a cluster; `pactfs node add` adds to it", dir.display());
        blueprint.save(dir)?;
        context.announce(&blueprint.nodes(), || {
            let commands: String = blueprint.nodes().iter().map(|node| start_command(dir, node)).collect();
            let client_file = Blueprint::client_file(dir);
            format!(
                "Give each node its own file, and run:\n{commands}The first start waits for every namenode and datanode. \
                 The administrator's file is {}",
                client_file.display()
            )
        })
    }
}

/// Add a node to a cluster's configuration, take one out, or revoke its key
#[derive(Subcommand)]
#[command(after_help = "Example:\n  pactfs node add --dir keys datanode")]
#[command(defer = true)]
pub enum NodeCommand {
    /// Make a new node's file. For a namenode, arbiter or scheduler, everyone else's changes too. A `mount` is a key that
    /// may act for any user
    #[command(after_help = "Example:\n  pactfs node add --dir keys scheduler --addr f.example.org")]
    Add {
        /// The folder that `init` or `cluster up` wrote
        #[arg(long)]
        dir: PathBuf,
        #[arg(value_parser = node_role())]
        role: Role,
        /// [default: the next of dn1, dn2 and so on]
        name: Option<NodeName>,
        /// Where a namenode, arbiter or scheduler will be reached
        #[arg(long, value_name = "HOST[:PORT]")]
        addr: Option<String>,
    },
    /// Take a stopped node out. Its key stays good unless you `revoke` it first, so destroy its file
    #[command(after_help = "Example:\n  pactfs node remove --dir keys sched3")]
    Remove {
        /// The folder that `init` or `cluster up` wrote
        #[arg(long)]
        dir: PathBuf,
        name: String,
    },
    /// Add a namenode to a running cluster. Nothing is restarted, and nobody else needs a new file
    #[command(after_help = "Example:\n  pactfs node join --dir keys --addr f.example.org")]
    Join {
        /// The folder that `init` or `cluster up` wrote
        #[arg(long)]
        dir: PathBuf,
        /// [default: the next of nn1, nn2 and so on]
        name: Option<NodeName>,
        /// Where it will be reached. It also takes the next port
        #[arg(long, value_name = "HOST[:PORT]")]
        addr: Option<String>,
    },
    /// Take namenodes out of a running cluster for good, whether they are running or dead. Nothing is restarted
    #[command(after_help = "Example:\n  pactfs node retire --dir keys nn2")]
    Retire {
        /// The folder that `init` or `cluster up` wrote
        #[arg(long)]
        dir: PathBuf,
        #[arg(required = true)]
        names: Vec<NodeName>,
    },
    /// Let one datanode's process serve the folders of others on its machine. They keep their names, and nothing is copied
    #[command(after_help = "Example:\n  pactfs node gather --dir keys dn1 dn2 dn3 dn4")]
    Gather {
        /// The folder that `init` or `cluster up` wrote
        #[arg(long)]
        dir: PathBuf,
        /// The one whose file is kept
        name: NodeName,
        /// Those whose files are removed
        #[arg(required = true)]
        others: Vec<NodeName>,
    },
    /// Replace every key of a stopped cluster, and keep its data. All nodes and users need new files
    #[command(after_help = "Example:\n  pactfs node rekey --dir keys")]
    Rekey {
        /// The folder that `init` or `cluster up` wrote
        #[arg(long)]
        dir: PathBuf,
    },
    /// Check cluster.toml after you have edited its timeouts, and write every node's file again
    #[command(after_help = "Example:\n  pactfs node rewrite --dir keys")]
    Rewrite {
        /// The folder that `init` or `cluster up` wrote
        #[arg(long)]
        dir: PathBuf,
        /// Also replace the secrets that namenodes and datanodes share, as after one of them was stolen
        #[arg(long)]
        new_secrets: bool,
    },
    /// Refuse a node's key for good, at once. With --dir, give the node a new key instead, which needs no cluster
    #[command(after_help = "\
Example:
  pactfs node revoke worker7              # its replacement needs another name
  pactfs node revoke --dir keys worker7   # it keeps its name")]
    Revoke {
        name: NodeName,
        /// The folder that `init` or `cluster up` wrote. For a worker, scheduler or arbiter; other nodes refuse the old
        /// key once they restart with their new files
        #[arg(long)]
        dir: Option<PathBuf>,
    },
    /// List the nodes whose keys are revoked
    #[command(after_help = "Example:\n  pactfs node revoked")]
    Revoked,
}

fn node_role() -> impl TypedValueParser<Value = Role> {
    const ROLES: [Role; 7] =
        [Role::Namenode, Role::Arbiter, Role::Datanode, Role::Scheduler, Role::Worker, Role::Gateway, Role::Mount];
    PossibleValuesParser::new(ROLES.map(Role::name))
        .map(|name| ROLES.into_iter().find(|role| role.name() == name).expect("only these are possible"))
}

impl NodeCommand {
    pub fn run(self, context: &Context) -> Result<()> {
        match self {
            Self::Add { dir, role: Role::Mount, name, .. } => add_mount(context, &dir, name),
            Self::Add { dir, role, name, addr } => add(context, &dir, role, name, addr),
            Self::Remove { dir, name } => remove(context, &dir, &name),
            Self::Join { dir, name, addr } => namenodes::join(context, &dir, name, addr),
            Self::Retire { dir, names } => namenodes::retire(context, &dir, &names),
            Self::Gather { dir, name, others } => gather(context, &dir, name, &others),
            Self::Rewrite { dir, new_secrets } => rewrite(context, &dir, new_secrets),
            Self::Revoke { name, dir: Some(dir) } => replace_key(context, &dir, &name),
            Self::Revoke { name, dir: None } => revoke(context, name),
            Self::Rekey { dir } => rekey(context, &dir),
            Self::Revoked => context.with_client(One, async |client| {
                let names = users::revoked_nodes(client).await?;
                context.report(&names, || names.iter().map(|name| format!("{name}\n")).collect())
            }),
        }
    }
}

fn add(context: &Context, dir: &Path, role: Role, name: Option<NodeName>, addr: Option<String>) -> Result<()> {
    Blueprint::load(dir)?.check_files_decide(role)?;
    // A local cluster takes the lock itself.
    if let Some(mut cluster) = local_cluster(&Blueprint::load(dir)?, dir)? {
        let name = cluster.add(role, name)?;
        let advice = start_advice(cluster.blueprint(), dir, cluster.blueprint().node(&name)?);
        return announce_change(context, cluster.blueprint(), cluster.blueprint().node(&name)?, advice);
    }
    let (mut blueprint, _lock) = load_locked(dir)?;
    let node = blueprint.add(role, name, addr.map(|addr| with_port(&addr, default_port(role))))?.clone();
    blueprint.save(dir)?;
    let advice = start_advice(&blueprint, dir, &node);
    announce_change(context, &blueprint, &node, advice)
}

fn add_mount(context: &Context, dir: &Path, name: Option<NodeName>) -> Result<()> {
    let (mut blueprint, _lock) = load_locked(dir)?;
    let name = blueprint.add_mount(name)?;
    blueprint.save(dir)?;
    let file = Blueprint::node_file(dir, name);
    context.announce(&json!({"name": name, "role": Role::Mount, "file": file}), || {
        format!("Added {name}. Its file, {}, may act for any user, so give it only to root", file.display())
    })
}

fn remove(context: &Context, dir: &Path, name: &str) -> Result<()> {
    let (mut blueprint, _lock) = load_locked(dir)?;
    if let Some(name) = blueprint.remove_mount(name) {
        blueprint.save(dir)?;
        std::fs::remove_file(Blueprint::node_file(dir, name))?;
        return context.announce(&json!({"name": name, "role": Role::Mount}), || format!("Removed {name}."));
    }
    blueprint.check_files_decide(blueprint.node(name)?.role)?;
    let pid = local_cluster(&blueprint, dir)?.map(|cluster| cluster.node(name)).transpose()?.and_then(|node| node.pid);
    ensure!(pid.is_none(), "{name} is running; stop it first with `pactfs cluster kill`");
    let node = blueprint.remove(name)?;
    blueprint.save(dir)?;
    std::fs::remove_file(Blueprint::node_file(dir, node.name))?;
    announce_change(context, &blueprint, &node, format!("Removed {name}.\n"))
}

fn gather(context: &Context, dir: &Path, name: NodeName, others: &[NodeName]) -> Result<()> {
    let (mut blueprint, _lock) = load_locked(dir)?;
    others.iter().try_for_each(|&other| blueprint.gather(name, other))?;
    blueprint.save(dir)?;
    let files = others.iter().map(|&other| Blueprint::node_file(dir, other));
    files.filter(|file| file.exists()).try_for_each(std::fs::remove_file)?;
    context.announce(&blueprint.node(&name)?, || {
        format!(
            "Give {name} its new file. Stop it and the others, and start it with a --data for each of their folders."
        )
    })
}

fn rewrite(context: &Context, dir: &Path, new_secrets: bool) -> Result<()> {
    let (mut blueprint, _lock) = load_locked(dir)?;
    let mut advice = "Hand out the namenodes' and arbiters' files, and restart those nodes one at a time.";
    if new_secrets {
        blueprint.renew_master_key();
        advice = "Hand out the namenodes' and datanodes' files, stop all of those nodes, and then start them. \
            Old and new secrets do not work together.";
    }
    blueprint.save(dir)?;
    context.announce(&blueprint.nodes(), || advice.to_owned())
}

fn replace_key(context: &Context, dir: &Path, name: &str) -> Result<()> {
    let (mut blueprint, _lock) = load_locked(dir)?;
    blueprint.revoke_node(name)?;
    blueprint.save(dir)?;
    context.announce(&blueprint.node(name)?, || not_yet_obeyed(name, &format!("{name}, the namenodes")))
}

fn rekey(context: &Context, dir: &Path) -> Result<()> {
    let (mut blueprint, _lock) = load_locked(dir)?;
    let is_up = local_cluster(&blueprint, dir)?.is_some_and(|it| it.ps().iter().any(|node| node.pid.is_some()));
    ensure!(!is_up, "this cluster is running; stop it first with `pactfs cluster down`");
    blueprint.rekey()?;
    blueprint.save(dir)?;
    let advice = "Every key is new. Stop all nodes, hand out their files, and start them. Then make each user a new \
        file with `pactfs user add`.";
    context.announce(&blueprint.nodes(), || advice.to_owned())
}

/// The cluster has no list of all keys, so only the folder that holds `--cluster` can show that the name is mistyped.
fn revoke(context: &Context, name: NodeName) -> Result<()> {
    refuse_under_transaction("revoking a key")?;
    let dir = context.cluster.as_deref().and_then(Path::parent).filter(|dir| Blueprint::exists_in(dir));
    let is_known = dir.map(Blueprint::load).transpose()?.map(|blueprint| blueprint.has_issued(name));
    ensure!(is_known != Some(false), "this cluster has never had a node called {name}; check the name");
    context.with_client(One, async |client| users::revoke_node(client, name).await)?;
    context.announce(&json!({"name": name, "revoked": true}), || {
        let unchecked = ". No cluster.toml is beside --cluster, so nothing has checked that it is spelled right";
        let caution = if is_known.is_none() { unchecked } else { "" };
        format!("The key of {name} is revoked, and the name cannot be used again{caution}")
    })
}

fn announce_change(context: &Context, blueprint: &Blueprint, node: &NodePlan, mut advice: String) -> Result<()> {
    if !matches!(node.role, Role::Datanode | Role::Worker | Role::Gateway) {
        advice += "Every node's file has changed. Hand them out, and restart the other nodes one at a time before \
            starting a new one. Users need new files too.";
    }
    if node.role == Role::Datanode && !blueprint.local {
        advice += "The namenodes' files have changed. Hand them out too; nothing need be restarted.";
    }
    context.announce(node, || advice)
}
