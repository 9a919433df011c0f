//! `init`, `node` and `user`: making the files that hold keys. None of them talks to a cluster.

use std::path::{Path, PathBuf};

use anyhow::{Context as _, Result, ensure};
use clap::builder::{PossibleValuesParser, TypedValueParser};
use clap::{Args, Subcommand};
use pactfs_client::ClientConfig;
use pactfs_cluster::{Blueprint, LocalCluster, NodePlan, check_replaceable, lock, write_private, write_toml};
use pactfs_types::config::Layout;
use pactfs_types::{Identity, NodeName, Role};
use serde_json::json;

use crate::address::{default_port, with_port};
use crate::context::Context;
use crate::{output, units};

#[derive(Args)]
pub struct LayoutFlags {
    /// From 64KiB to 64MiB
    #[arg(long, value_name = "SIZE", default_value = "1MiB", value_parser = units::parse_size)]
    block_size: u64,
    /// Of each block; at least 2
    #[arg(long, value_name = "N", default_value_t = Layout::default().copies)]
    copies: u8,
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
pub struct Init {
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

impl Init {
    pub fn run(self, context: &Context) -> Result<()> {
        let dir = &self.dir;
        let mut blueprint = Blueprint::new(self.layout.layout())?;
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

fn start_command(dir: &Path, node: &NodePlan) -> String {
    let has_disk = matches!(node.role, Role::Namenode | Role::Datanode | Role::Worker);
    let data = if has_disk { format!(" --data /var/lib/pactfs/{}", node.name) } else { String::new() };
    let place = match &node.addr {
        _ if node.role == Role::Worker => " --task-accounts 60000-60999   # as root, with ids that are unused".into(),
        Some(addr) => format!("   # on {addr}"),
        None => String::new(),
    };
    format!("  pactfs {} --config {}{data}{place}\n", node.role.name(), Blueprint::node_file(dir, node.name).display())
}

/// Add a node to a cluster's configuration, or take one out
#[derive(Subcommand)]
#[command(after_help = "Example:\n  pactfs node add --dir keys datanode")]
#[command(defer = true)]
pub enum Node {
    /// Make a new node's file. For a namenode, arbiter or scheduler, everyone else's changes too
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
    /// Replace the key of a worker, scheduler or arbiter. Other nodes refuse the old one once they restart
    #[command(after_help = "Example:\n  pactfs node revoke --dir keys worker7")]
    Revoke {
        /// The folder that `init` or `cluster up` wrote
        #[arg(long)]
        dir: PathBuf,
        name: String,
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
    },
}

fn node_role() -> impl TypedValueParser<Value = Role> {
    const ROLES: [Role; 5] = [Role::Namenode, Role::Arbiter, Role::Datanode, Role::Scheduler, Role::Worker];
    PossibleValuesParser::new(ROLES.map(Role::name))
        .map(|name| ROLES.into_iter().find(|role| role.name() == name).expect("only these are possible"))
}

impl Node {
    pub fn run(self, context: &Context) -> Result<()> {
        let (Self::Add { dir, .. }
        | Self::Remove { dir, .. }
        | Self::Revoke { dir, .. }
        | Self::Rekey { dir }
        | Self::Rewrite { dir }) = &self;
        let local =
            Blueprint::load(dir)?.local.then(|| LocalCluster::open(dir, &std::env::current_exe()?)).transpose()?;
        // Adding to a local cluster takes the lock itself.
        let _lock = (local.is_none() || !matches!(self, Self::Add { .. })).then(|| lock(dir)).transpose()?;
        let mut blueprint = Blueprint::load(dir)?;
        let (node, mut advice) = match (&self, local) {
            (Self::Add { role, name, .. }, Some(mut cluster)) => {
                let name = cluster.add(*role, *name)?;
                let advice =
                    format!("Added {name}. It starts with:\n  pactfs cluster start --dir {} {name}\n", dir.display());
                (cluster.blueprint().node(&name)?.clone(), advice)
            }
            (Self::Add { role, name, addr, .. }, None) => {
                let node = blueprint
                    .add(*role, *name, addr.as_ref().map(|addr| with_port(addr, default_port(*role))))?
                    .clone();
                blueprint.save(dir)?;
                let advice = format!("Added {}. Give it its file, and run:\n{}", node.name, start_command(dir, &node));
                (node, advice)
            }
            (Self::Remove { name, .. }, local) => {
                let pid = local.map(|cluster| cluster.node(name)).transpose()?.and_then(|node| node.pid);
                ensure!(pid.is_none(), "{name} is running; stop it first with `pactfs cluster kill`");
                let node = blueprint.remove(name)?;
                blueprint.save(dir)?;
                std::fs::remove_file(Blueprint::node_file(dir, node.name))?;
                (node, format!("Removed {name}.\n"))
            }
            (Self::Revoke { name, .. }, _) => {
                blueprint.revoke_node(name)?;
                blueprint.save(dir)?;
                return context
                    .announce(&blueprint.node(name)?, || not_yet_obeyed(name, &format!("{name}, the namenodes")));
            }
            (Self::Rekey { .. }, local) => {
                let is_up = local.is_some_and(|cluster| cluster.ps().iter().any(|node| node.pid.is_some()));
                ensure!(!is_up, "this cluster is running; stop it first with `pactfs cluster down`");
                blueprint.rekey()?;
                blueprint.save(dir)?;
                let advice = "Every key is new. Stop all nodes, hand out their files, and start them. Then make each \
                    user a new file with `pactfs user add`.";
                return context.announce(&blueprint.nodes(), || advice.to_owned());
            }
            (Self::Rewrite { .. }, _) => {
                blueprint.save(dir)?;
                let advice = "Hand out the namenodes' and arbiters' files, and restart those nodes one at a time.";
                return context.announce(&blueprint.nodes(), || advice.to_owned());
            }
        };
        if !matches!(node.role, Role::Datanode | Role::Worker) {
            advice += "Every node's file has changed. Hand them out, and restart the other nodes one at a time before \
                starting a new one. Users need new files too.";
        }
        if node.role == Role::Datanode && !blueprint.local {
            advice += "The namenodes' files have changed. Hand them out too; nothing need be restarted.";
        }
        context.announce(&node, || advice)
    }
}

fn not_yet_obeyed(name: &str, first: &str) -> String {
    format!(
        "The keys that {name} has had are revoked in every node's file, but each node takes them until it restarts. \
         Hand out the files, and restart all nodes one at a time, beginning with {first} and the schedulers."
    )
}

/// Give people access, or take it away
#[derive(Subcommand)]
#[command(after_help = "Example:\n  pactfs user add ada --group genomics --out ada.toml")]
#[command(defer = true)]
pub enum User {
    /// Write the file with which someone reaches this cluster. It takes the administrator's own
    #[command(after_help = "Example:\n  pactfs user add ada --group genomics --out ada.toml")]
    Add {
        name: String,
        /// A group to be in. New files get the first
        #[arg(long = "group", value_name = "G", value_delimiter = ',')]
        groups: Vec<String>,
        /// A new file, or one that this command wrote for this cluster
        #[arg(long, value_name = "FILE")]
        out: PathBuf,
    },
    /// Shut out every key that someone has been given. Nodes refuse them once they restart
    #[command(after_help = "Example:\n  pactfs user revoke --dir keys ada")]
    Revoke {
        /// The folder that `init` or `cluster up` wrote
        #[arg(long)]
        dir: PathBuf,
        name: String,
    },
    /// Write your own credentials as the PEM files that Prometheus and curl take
    #[command(after_help = "Example:\n  pactfs user pem --cluster prometheus.toml --dir /etc/prometheus/pactfs")]
    Pem {
        #[arg(long)]
        dir: PathBuf,
    },
}

impl User {
    pub fn run(self, context: &Context) -> Result<()> {
        match self {
            Self::Add { name, groups, out } => Self::add(context, name, groups, out),
            Self::Revoke { dir, name } => {
                let _lock = lock(&dir)?;
                let mut blueprint = Blueprint::load(&dir)?;
                blueprint.revoke_user(&name)?;
                blueprint.save(&dir)?;
                context.announce(&json!({"name": name}), || not_yet_obeyed(&name, "the namenodes"))
            }
            Self::Pem { dir } => Self::write_pem(context, &dir),
        }
    }

    fn write_pem(context: &Context, dir: &Path) -> Result<()> {
        let files = ["authority.pem", "certificate.pem", "key.pem"].map(|name| dir.join(name));
        let texts = context.config()?.credentials.pem()?;
        files.iter().zip(&texts).try_for_each(|(file, text)| check_replaceable(file, |old| old == text))?;
        files.iter().zip(&texts).try_for_each(|(file, text)| write_private(file, text))?;
        context.announce(&files, || format!("Wrote {}", output::list(files.iter().map(|file| file.display()))))
    }

    fn add(context: &Context, name: String, groups: Vec<String>, out: PathBuf) -> Result<()> {
        let ClientConfig { roster, authority, credentials } = context.config()?;
        let authority = authority.context("only an administrator may add users; use the cluster's own client.toml")?;
        ensure!(
            name != credentials.identity()?.name,
            "{name} would own the administrator's files; choose another name"
        );
        let is_a_users = |old: ClientConfig| {
            old.authority.is_none()
                && old.credentials.cluster_id() == authority.cluster_id()
                && old.credentials.identity().is_ok_and(|identity| identity.role == Role::User)
        };
        check_replaceable(&out, |_| ClientConfig::load(&out).is_ok_and(is_a_users))?;
        let identity = Identity { role: Role::User, name, groups };
        write_toml(&out, &ClientConfig { roster, credentials: authority.issue(&identity)?, authority: None })?;
        let Identity { name, groups, .. } = &identity;
        context.announce(&json!({"name": name, "groups": groups, "file": out}), || {
            let groups = if groups.is_empty() { String::new() } else { format!(" (in {})", output::list(groups)) };
            format!("Give {} to {name}{groups}, who sets PACTFS_CLUSTER to it", out.display())
        })
    }
}
