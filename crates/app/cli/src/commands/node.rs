//! The commands that each run one node in the foreground.
//!
//! A node has no orderly way to stop: it must survive a crash anyway, so a signal simply ends the process. Only a
//! worker would lose anything by that, so its tasks run in [a process that outlives it](crate::executor).

use std::collections::BTreeMap;
use std::ops::Range;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context as _, Result, bail, ensure};
use clap::{Args, Subcommand};
use pactfs_cluster::{NodeConfig, Secrets};
use pactfs_datanode::Datanode;
use pactfs_disks::Disks;
use pactfs_host::{Host, Listener, LocalDisk, Network};
use pactfs_job_api::Counted;
use pactfs_monitor::{Dashboard, Site};
use pactfs_namenode::{Namenode, PeerSide, VitalSide};
use pactfs_net::{KnownNamenodes, RevocationList, TlsNetwork, Visitor};
use pactfs_replica::Arbiter;
use pactfs_scheduler::{Scheduler, SchedulerConfig};
use pactfs_store::Store;
use pactfs_types::ticket::Key;
use pactfs_types::{NodeName, Role};
use pactfs_upgrade::{DataFolder, Follower};
use pactfs_worker::{HeartbeatSide, Takeover, Worker, WorkerConfig};
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::mpsc;

use super::figures::Measured;
use crate::address::{default_port, split_addr, with_port};
use crate::context::{Context, cores, host_name};
use crate::revoked_keys::RevokedKeys;
use crate::{daemon, executor, output, seclusion, units};

const BALLAST_BYTES: u64 = 32 << 20;

const PORT_WAIT_MAX: Duration = Duration::from_secs(2);

/// Each takes about 32 KiB at both ends.
const KEPT_IDLE_CONNECTIONS: usize = 1024;
const STANDING_CONNECTIONS: usize = 1024;

const REPLICA_THREADS: usize = 2;
/// The sequencer may fill one.
const VITAL_THREADS: usize = 3;

#[derive(Subcommand)]
#[command(defer = true)]
pub enum ServeCommand {
    /// Run a namenode, which keeps a replica of all names and may become the coordinator
    #[command(after_help = "Example:\n  pactfs namenode --config nn1.toml --data /var/lib/pactfs/nn1")]
    Namenode {
        #[command(flatten)]
        flags: Flags,
        /// Its data folder
        #[arg(long, value_name = "DIR")]
        data: PathBuf,
        /// Where to listen for other namenodes and arbiters [default: the port after --listen's]
        #[arg(long, value_name = "ADDR")]
        peer_listen: Option<String>,
        /// The most that its audit log may take, and at most a 32nd of the disk. Then whoever has the most records loses their oldest [default: 1GiB]
        #[arg(long, value_name = "SIZE", env = "PACTFS_AUDIT_SIZE", value_parser = units::parse_size)]
        audit_size: Option<u64>,
        /// The memory for open transactions. Beyond it they wait for one another [default: a quarter of the machine's]
        #[arg(long, value_name = "SIZE", env = "PACTFS_TRANSACTION_MEMORY", value_parser = units::parse_size)]
        transaction_memory: Option<u64>,
        /// Mounts may cache a folder or a stat once it has not changed for this long. The next change waits for them [default: 1s]
        #[arg(long, value_name = "TIME", env = "PACTFS_LEASE_AFTER", value_parser = units::parse_duration_or_seconds)]
        lease_after: Option<std::time::Duration>,
        #[command(flatten)]
        founding: FoundingFlags,
    },
    /// Run an arbiter, which lets namenodes go on when one of them fails. It has no disk
    #[command(after_help = "Example:\n  pactfs arbiter --config arb1.toml")]
    Arbiter(Flags),
    /// Run a datanode, which stores blocks
    ///
    /// Given several disks, it serves each under a name of its own, and each fails by itself.
    #[command(
        after_help = "Example:\n  pactfs datanode --config dn1.toml --data /disk1/pactfs --advertise 10.0.0.7 --rack r2"
    )]
    Datanode(DatanodeFlags),
    /// Run a scheduler of jobs. One is active, and the others stand by
    #[command(after_help = "Example:\n  pactfs scheduler --config sched1.toml")]
    Scheduler(SchedulerFlags),
    /// Run a worker, which runs jobs' tasks. They last through its restart
    ///
    /// On SIGTERM it exits, and its tasks wait for it to be started again. On SIGINT it ends them. On SIGUSR1 it finishes them, and then exits.
    #[command(
        after_help = "Example:\n  pactfs worker --config worker1.toml --data /scratch/pactfs --task-accounts 60000-60999"
    )]
    Worker(WorkerFlags),
}

#[derive(Args)]
pub struct FoundingFlags {
    // Spares a trial cluster the making of folders for its users, so `cluster up` turns it on. Off, since a user could make
    // /home first, and own everyone's folders. See journal/top-folder.md.
    /// If it makes a new filesystem, let every user add names to the top folder, as in /tmp
    #[arg(long, env = pactfs_cluster::OPEN_TOP_FOLDER_VARIABLE)]
    open_top_folder: bool,
    // Lets a trial cluster free at once what is removed, so `cluster up` turns it on. Off, since a file that is removed by
    // mistake is then gone. See journal/snapshot-schedules.md.
    /// If it makes a new filesystem, give that no hourly snapshots
    #[arg(long, env = pactfs_cluster::NO_SCHEDULE_VARIABLE)]
    no_snapshot_schedule: bool,
}

#[derive(Args)]
#[command(next_help_heading = "Every node")]
pub struct Flags {
    /// Its file from `pactfs init`: nodes/NAME.toml
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// Where to listen [default: every interface, at the advertised port]
    #[arg(long, value_name = "ADDR")]
    listen: Option<String>,
    /// Where others reach it [default: as given to `init`, or else this machine's name]
    #[arg(long, value_name = "HOST[:PORT]")]
    advertise: Option<String>,
    /// Threads for the network and for computing
    #[arg(long, value_name = "N")]
    threads: Option<std::num::NonZeroUsize>,
    /// What to log on stderr, such as `debug` or `info,pactfs_replica=debug`
    #[arg(long, value_name = "FILTER", env = "PACTFS_LOG", default_value = "info")]
    log: String,
    /// `json` logs one object a line, as --json does
    #[arg(long, value_name = "FORMAT", env = "PACTFS_LOG_FORMAT", default_value = "text", value_parser = ["text", "json"])]
    log_format: String,
}

#[derive(Args)]
pub struct DatanodeFlags {
    /// Its data folder. Give one for each disk
    #[arg(long, value_name = "DIR", required_unless_present = "disks_in")]
    data: Vec<PathBuf>,
    /// Each folder in this one is a disk's, including those that are mounted later
    #[arg(long, value_name = "DIR")]
    disks_in: Option<PathBuf>,
    /// The machine, so that copies go to different ones [default: this machine's name]
    #[arg(long)]
    host: Option<String>,
    /// The machine's rack. The first that is named is recorded, and `admin set-rack` changes it
    #[arg(long, default_value = pactfs_types::config::DEFAULT_RACK)]
    rack: String,
    /// The most to store on each disk, if that is less than it holds
    #[arg(long, value_name = "SIZE", value_parser = units::parse_size)]
    capacity: Option<u64>,
    /// How much of each disk to read in a second, in search of corruption. 0 turns that off
    #[arg(long, value_name = "SIZE", default_value = "8MiB", value_parser = units::parse_size)]
    scrub_rate: u64,
    #[command(flatten)]
    flags: Flags,
}

#[derive(Args)]
pub struct SchedulerFlags {
    /// How long a job that has ended keeps its name, its status and its logs. They may stay a thirtieth longer
    #[arg(long, value_name = "TIME", env = "PACTFS_JOB_HISTORY", default_value = "30d", value_parser = units::parse_duration_or_seconds)]
    job_history: Duration,
    /// How long a failed job with `keep_going` keeps its work for `job resume`
    #[arg(long, value_name = "TIME", env = "PACTFS_RESUMABLE_FOR", default_value = "7d", value_parser = units::parse_duration_or_seconds)]
    resumable_for: Duration,
    #[command(flatten)]
    flags: Flags,
}

#[derive(Args)]
pub struct WorkerFlags {
    /// Scratch space for tasks, and for maps' output
    #[arg(long, value_name = "DIR")]
    data: PathBuf,
    /// Tasks at once [default: one for each core]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..))]
    slots: Option<u32>,
    /// The memory that tasks may reserve [default: all of the machine's]
    #[arg(long, value_name = "SIZE", value_parser = crate::units::parse_size)]
    memory: Option<u64>,
    /// The machine, as its datanodes name it [default: this machine's name]
    #[arg(long)]
    host: Option<String>,
    // Keeps tasks from the worker's key and from other users' tasks; its cost was not measured by itself. Off, since it
    // needs root and ids that only the operator knows to be unused. Turn it on wherever users share a cluster. See
    // journal/security.md.
    /// On a shared cluster: unused user ids, under which tasks run apart from the node and each other. Needs root
    #[arg(long, value_name = "FIRST-LAST", value_parser = parse_accounts)]
    task_accounts: Option<Range<u32>>,
    /// Things that no two tasks may share, and how many there are, such as gpu=4. May be repeated
    #[arg(long = "resource", value_name = "NAME=N", value_parser = parse_resource)]
    resources: Vec<Counted>,
    /// The most processes and threads that one task may have
    #[arg(long, value_name = "N", default_value_t = WorkerConfig::TASK_PROCESSES)]
    task_processes: u32,
    /// The most that one task may keep in its working folder [default: half of that disk]
    #[arg(long, value_name = "SIZE", value_parser = units::parse_size)]
    task_scratch: Option<u64>,
    /// How long running tasks wait for it to be started again, after SIGTERM or SIGKILL
    #[arg(long, value_name = "TIME", env = "PACTFS_RESTART_GRACE", default_value = "1m", value_parser = units::parse_duration_or_seconds)]
    restart_grace: Duration,
    /// How many connections to datanodes it opens in advance and keeps: 1024, or none if the namenodes listen on loopback
    #[arg(long, value_name = "N", env = "PACTFS_STANDING_CONNECTIONS")]
    standing_connections: Option<usize>,
    /// A link in a task's `data` that points into one of these leads to this machine's files, as a virtual environment needs
    #[arg(long, value_name = "FOLDERS", value_delimiter = ',', default_value = "/bin,/lib,/lib64,/sbin,/usr", value_parser = parse_machine_folder)]
    machine_folders: Vec<PathBuf>,
    // The kernel would enforce a task's limits, which otherwise are only watched. That is untested, and its gain was
    // not measured. Off, since a worker must not rearrange a cgroup that others share. Turn it on where one is
    // delegated to it. See journal/outputs-and-limits.md.
    /// The cgroup v2 that it starts in is its own, as with systemd's Delegate=, so the kernel can enforce tasks' limits
    #[arg(long)]
    own_cgroup: bool,
    #[command(flatten)]
    flags: Flags,
}

impl ServeCommand {
    pub fn run(self, context: &Context) -> Result<()> {
        // With its main thread and its disk threads, an idle datanode or worker stays within eight.
        let (role, flags, threads) = match &self {
            Self::Namenode { flags, .. } => (Role::Namenode, flags, cores().clamp(2, 12)),
            Self::Arbiter(flags) => (Role::Arbiter, flags, 1),
            Self::Datanode(datanode) => (Role::Datanode, &datanode.flags, cores().clamp(2, 4)),
            Self::Scheduler(scheduler) => (Role::Scheduler, &scheduler.flags, cores().clamp(2, 4)),
            Self::Worker(worker) => (Role::Worker, &worker.flags, cores().clamp(2, 4)),
        };
        daemon::start_logging(&flags.log, context.json || flags.log_format == "json")?;
        match &self {
            Self::Worker(_) if executor::is_this_process() => executor::detach()?,
            Self::Worker(flags) => return flags.claim_folder().and_then(|_claim| executor::start_and_watch()),
            _ => {}
        }
        daemon::raise_open_file_limit();
        let warn = |error: &std::io::Error| {
            tracing::warn!(%error, "cannot mount a /proc of our own, so only one user's tasks will run at a time");
        };
        let hides_processes = matches!(&self, Self::Worker(WorkerFlags { task_accounts: Some(_), .. }))
            && seclusion::hide_processes().inspect_err(warn).is_ok();
        let stays_small = matches!(role, Role::Datanode | Role::Worker);
        if stays_small {
            pactfs_allocator::share_one_c_heap();
        }
        let runtime = daemon::runtime(role.name(), flags.threads.map_or(threads, usize::from))?;
        let _entered = runtime.enter();
        let (node, visitors) = NodeBase::load(role, flags)?;
        let mut told_to_drain = signal(SignalKind::user_defined1())?;
        let (mut folder, mut namenode, mut arbiter, mut worker, mut disks) = (None, None, None, None, None);
        let running: RunningNode = match &self {
            Self::Namenode { data, peer_listen, audit_size, transaction_memory, lease_after, founding, .. } => {
                let (claimed, store) = node.claim(data, |disk| {
                    pactfs_replica::check_format(disk)?;
                    Store::open(data.join("store")).context("cannot open the store")
                })?;
                let disk = folder.insert(claimed).disk();
                namenode
                    .insert(node.start_namenode(
                        disk,
                        store,
                        peer_listen.as_deref(),
                        (*audit_size, *transaction_memory, *lease_after),
                        founding,
                    )?)
                    .clone()
            }
            Self::Arbiter(_) => arbiter.insert(node.start_arbiter()?).clone(),
            Self::Datanode(flags) if flags.data.len() > 1 || flags.disks_in.is_some() => {
                disks.insert(node.start_disks(flags)?).clone()
            }
            Self::Datanode(flags) => {
                let (claimed, ()) = node.claim(&flags.data[0], |disk| Ok(pactfs_datanode::check_format(disk)?))?;
                node.start_datanode(folder.insert(claimed).disk(), flags)?
            }
            Self::Scheduler(flags) => node.start_scheduler(flags)?,
            Self::Worker(flags) => worker.insert(node.start_worker(flags, hides_processes, context)?).clone(),
        };
        let dashboard = (role == Role::Scheduler)
            .then(|| Dashboard::start(Host::current(), node.network.clone(), node.config.roster.clone()));
        let among_peers = namenode.as_ref().map(|it| it.namenodes()).or(arbiter.as_ref().map(|it| it.namenodes()));
        let namenodes = among_peers.cloned().unwrap_or_else(|| KnownNamenodes::new(&node.config.roster));
        let _remembering = match &self {
            Self::Datanode(flags) => Some(runtime.block_on(node.remember_revocations(flags, disks.clone()))),
            _ => None,
        };
        let _following = node.revocations.follow(&Host::current(), &node.network, &namenodes);
        let (credentials, measured) = (node.config.credentials.clone(), running.clone());
        let site = Site {
            credentials,
            revocations: node.revocations.clone(),
            measure: Box::new(move |metrics| measured.measure(metrics)),
            dashboard,
        };
        let _site = site.serve(&Host::current(), visitors);
        tracing::info!(name = %node.config.name, role = role.name(), listen = node.listen_addr, "started");
        // `cluster up` waits for this line. Otherwise a node needs no stdout.
        _ = output::print(&format!("{} has started", node.config.name));

        let mark = async |format| {
            if let Some(disks) = &disks {
                disks.mark(format).await;
            }
            folder.as_ref().map_or(Ok(()), |folder| folder.mark(format))
        };
        let follower = Follower { role, network: node.tls.clone(), namenodes, mark };
        let drained = async {
            told_to_drain.recv().await;
            tracing::info!("draining, as asked");
            worker.as_ref()?.drain().await;
            Some(())
        };
        let retired = async {
            executor::worker_gone().await?;
            tracing::info!("the worker's main process has gone; taking no new tasks");
            worker.as_ref().expect("it is a worker").retire().await;
            Ok(())
        };
        runtime.block_on(async {
            tokio::select! {
                told = daemon::told_to_stop() => told,
                retired = retired, if role == Role::Worker => retired,
                _ = drained, if role == Role::Worker => Ok(()),
                why = follower.run(|| namenode.as_ref()?.format_in_force()) => Host::current().halt(&why.to_string()),
                never = pactfs_allocator::keep_spares(), if role == Role::Worker => match never {},
                never = pactfs_allocator::pool_buffers(), if role == Role::Worker => match never {},
                never = pactfs_allocator::pool_only_parts(), if role == Role::Datanode => match never {},
                never = pactfs_allocator::return_unused_memory(), if stays_small => match never {},
            }
        })?;
        tracing::info!("stopping, as asked");
        worker.iter().for_each(|worker| runtime.block_on(worker.leave()));
        std::process::exit(0)
    }
}

impl WorkerFlags {
    /// Nothing in it outlasts the worker's processes, so it has no format.
    fn claim_folder(&self) -> Result<LocalDisk> {
        let config = NodeConfig::load(&self.flags.config)?;
        check_role(&config, Role::Worker, &self.flags)?;
        let disk = LocalDisk::claim(&self.data, &owner(&config)).with_context(|| cannot_use(&self.data))?;
        if self.task_accounts.is_some() {
            std::fs::set_permissions(&self.data, PermissionsExt::from_mode(0o711))?;
        } else {
            tracing::warn!(
                "without --task-accounts any user's task can read this worker's key, and with it everybody's files; \
                 give that flag unless all who can submit a job may be administrators"
            );
        }
        Ok(disk)
    }
}

fn check_role(config: &NodeConfig, role: Role, flags: &Flags) -> Result<()> {
    let (name, actual_role, file) = (config.name, config.credentials.identity()?.role.name(), flags.config.display());
    ensure!(actual_role == role.name(), "{file} is {name}'s file; run `pactfs {actual_role}` with it");
    Ok(())
}

/// What every role starts from.
struct NodeBase {
    config: NodeConfig,
    revocations: RevocationList,
    tls: Arc<TlsNetwork>,
    /// `tls`, with no connections to or from revoked keys.
    network: Arc<dyn Network>,
    listen_addr: String,
    advertised_addr: String,
}

type RunningNode = Arc<dyn Measured>;

impl NodeBase {
    fn load(role: Role, flags: &Flags) -> Result<(NodeBase, mpsc::Receiver<Visitor>)> {
        let config = NodeConfig::load(&flags.config)?;
        let mut network = TlsNetwork::new(&config.credentials)?;
        let visitors = network.visitors();
        check_role(&config, role, flags)?;

        let name = config.name;
        let roster = &config.roster;
        let others = roster.arbiters.iter().chain(&roster.schedulers).map(|it| (it.name, &it.addr));
        let listed = roster.namenodes.iter().map(|it| (it.name, &it.addr)).chain(others).find(|it| it.0 == name);
        let listening = flags.listen.as_deref().and_then(split_addr);
        let port = listening.map_or(default_port(role), |(_, port)| port);
        let advertised_addr = match (listed, flags.advertise.as_ref().map(|host| with_port(host, port))) {
            (Some((_, listed)), Some(asked)) if asked != *listed => {
                bail!("everyone's file says that {name} is at {listed}; to move it, use `pactfs node remove` and `add`")
            }
            (Some((_, listed)), _) => listed.clone(),
            (None, Some(asked)) => asked,
            (None, None) => match listening {
                Some((host, _)) if !matches!(host, "0.0.0.0" | "[::]") => with_port(host, port),
                _ => with_port(&host_name(), port),
            },
        };
        let port = split_addr(&advertised_addr).map_or(port, |(_, port)| port);
        let listen_addr = with_port(flags.listen.as_deref().unwrap_or("0.0.0.0"), port);
        let (revocations, tls) = (RevocationList::new(&config.credentials), Arc::new(network));
        let network = revocations.guard(tls.clone());
        Ok((NodeBase { config, revocations, tls, network, listen_addr, advertised_addr }, visitors))
    }

    fn listen(&self) -> Result<Box<dyn Listener>> {
        listen(&*self.network, &self.listen_addr)
    }

    /// Nothing is written in a folder that `open` refuses.
    fn claim<T>(&self, data: &Path, open: impl FnOnce(&LocalDisk) -> Result<T>) -> Result<(DataFolder, T)> {
        DataFolder::claim(data, &owner(&self.config), open).with_context(|| cannot_use(data))
    }

    fn replica_config(&self) -> Result<pactfs_replica::Config> {
        let (mut config, timeouts) = (pactfs_replica::Config::default(), self.config.timeouts.check()?);
        config.roster.clone_from(&self.config.roster);
        config.may_pack = Some(|| pactfs_net::formats::in_force() >= pactfs_types::Format(4));
        config.settings.silence = config.settings.silence.max(timeouts.namenode_silence);
        (config.settings.calm_silence, config.settings.stall) =
            (Some(timeouts.namenode_silence), timeouts.namenode_stall);
        Ok(config)
    }

    fn start_arbiter(&self) -> Result<Arc<Arbiter>> {
        let listener = listen(&*self.tls, &self.listen_addr)?;
        let listener = self.revocations.guard_arbiters_listener(listener, self.tls.identity());
        Ok(Arc::new(Arbiter::start(Host::current(), self.network.clone(), listener, self.replica_config()?)?))
    }

    fn namenode_config(&self, master_key: Key) -> Result<pactfs_namenode::Config> {
        let mut config = pactfs_namenode::Config::new(self.config.roster.clone(), master_key, self.config.layout);
        let timeouts = self.config.timeouts.check()?;
        tracing::info!(?timeouts);
        (config.replica, config.lease) = (self.replica_config()?, timeouts.session_lease);
        (config.replica.ballast_bytes_max, config.replica.settings.datanodes) =
            (BALLAST_BYTES, Some(self.config.datanodes.clone()));
        (config.block_manager.silence_max, config.block_manager.grace) =
            (timeouts.datanode_silence, timeouts.repair_grace);
        config.block_manager.fetch_bytes_per_second = timeouts.repair_bytes_per_second;
        config.block_manager.rebalance_bytes_per_second = timeouts.rebalance_bytes_per_second;
        Ok(config)
    }

    fn start_namenode(
        &self,
        disk: Arc<LocalDisk>,
        store: Store,
        peer_listen: Option<&str>,
        (audit_size, transaction_memory, lease_after): (Option<u64>, Option<u64>, Option<std::time::Duration>),
        founding: &FoundingFlags,
    ) -> Result<Arc<Namenode>> {
        let Some(Secrets::Namenode { master_key, former_keys }) = self.config.secrets.clone() else { bail!(NO_KEYS) };
        // So that votes and heartbeats never queue behind clients.
        let peer_runtime = daemon::own_threads("replica", REPLICA_THREADS)?;
        let vital_runtime = daemon::own_threads("vital", VITAL_THREADS)?;
        let network = TlsNetwork::on_tokio(&self.config.credentials, peer_runtime.clone())?;
        let network = Arc::new(network.closing_first(daemon::high_descriptors()));
        let next_port = split_addr(&self.listen_addr).map(|(host, port)| format!("{host}:{}", u32::from(port) + 1));
        let listener = listen(&*network, peer_listen.or(next_port.as_deref()).unwrap_or_default())?;
        let revocations = self.revocations.clone();
        let peers = PeerSide {
            host: Host::on_tokio(peer_runtime.clone()),
            network,
            clients_network: self.tls.clone(),
            listener,
            revocations,
        };
        let mut config = self.namenode_config(master_key)?;
        config.former_keys = former_keys;
        config.lease_after = lease_after.unwrap_or(config.lease_after);
        config.audit_bytes = audit_size.unwrap_or(config.audit_bytes);
        config.transaction_memory_bytes = transaction_memory.unwrap_or(pactfs_host::memory_bytes() / 4) as usize;
        (config.opens_top_folder, config.founds_schedule) = (founding.open_top_folder, !founding.no_snapshot_schedule);
        config.site = self.config.site_path.clone().unwrap_or_default();
        let lanes = self.tls.listen_in_lanes(&self.listen_addr, &vital_runtime);
        let [listener, vital_listener] = lanes.with_context(|| cannot_listen(&self.listen_addr))?;
        let vital = VitalSide { host: Host::on_tokio(vital_runtime), listener: Some(vital_listener) };
        Ok(Arc::new(Namenode::start(Host::current(), listener, vital, peers, disk, store, config)?))
    }

    /// Also returns the keys of the receipts of the datanodes that it has gathered.
    fn datanode_config(
        &self,
        listener: &dyn Listener,
        flags: &DatanodeFlags,
    ) -> Result<(pactfs_datanode::Config, BTreeMap<NodeName, Key>)> {
        let Some(Secrets::Datanode { ticket_key, receipt_key, gathered }) = self.config.secrets.clone() else {
            bail!(NO_KEYS)
        };
        let addr = match (self.advertised_addr.strip_suffix(":0"), split_addr(&listener.addr())) {
            (Some(host), Some((_, chosen_port))) => with_port(host, chosen_port),
            _ => self.advertised_addr.clone(),
        };
        let config = pactfs_datanode::Config {
            name: self.config.name,
            addr,
            host: flags.host.clone().unwrap_or_else(host_name),
            rack: flags.rack.clone(),
            roster: self.config.roster.clone(),
            process: None,
            ticket_key,
            receipt_key,
            capacity_bytes: flags.capacity,
            tunables: pactfs_datanode::Tunables { scrub_bytes_per_s: flags.scrub_rate, ..Default::default() },
        };
        Ok((config, gathered))
    }

    fn start_datanode(&self, disk: Arc<LocalDisk>, flags: &DatanodeFlags) -> Result<RunningNode> {
        let listener = self.listen()?;
        let (config, _) = self.datanode_config(&*listener, flags)?;
        Ok(Arc::new(Datanode::start(Host::current(), self.network.clone(), listener, disk, config)?))
    }

    fn start_disks(&self, flags: &DatanodeFlags) -> Result<Arc<Disks>> {
        let listener = self.listen()?;
        let (template, gathered) = self.datanode_config(&*listener, flags)?;
        let folders = pactfs_disks::Folders { named: flags.data.clone(), parent: flags.disks_in.clone() };
        let cluster = self.config.credentials.cluster_id().to_string();
        let config = pactfs_disks::Config { template, gathered, cluster, folders };
        Ok(Arc::new(Disks::start(Host::current(), self.network.clone(), listener, config)?))
    }

    async fn remember_revocations(&self, flags: &DatanodeFlags, disks: Option<Arc<Disks>>) -> pactfs_host::Task {
        let keys =
            RevokedKeys { cluster: self.config.credentials.cluster_id().to_string(), list: self.revocations.clone() };
        let folders = pactfs_disks::Folders { named: flags.data.clone(), parent: flags.disks_in.clone() };
        keys.load(folders.list().unwrap_or_default()).await;
        Host::current().spawn(keys.save_forever(move || match &disks {
            Some(disks) => disks.folders().into_iter().filter_map(|it| it.datanode.map(|_| it.path)).collect(),
            None => folders.named.clone(),
        }))
    }

    fn start_scheduler(&self, flags: &SchedulerFlags) -> Result<RunningNode> {
        let config = SchedulerConfig {
            name: self.config.name,
            roster: self.config.roster.clone(),
            history: flags.job_history,
            resumable_for: flags.resumable_for,
            route_bytes_sent: pactfs_scheduler::ROUTE_BYTES_SENT,
            push_bytes_min: pactfs_scheduler::PUSH_BYTES_MIN,
            checkpoint_gap: Duration::from_secs(3600),
            timeouts: self.config.timeouts.check()?.scheduling,
        };
        tracing::info!(timeouts = ?config.timeouts);
        // Planning reads the start of each large input file, and would otherwise shake hands with its datanode first.
        pactfs_net::keep_idle_connections(KEPT_IDLE_CONNECTIONS);
        // It tells a revoked user why, and does not just hang up.
        let listener = listen(&*self.tls, &self.listen_addr)?;
        let listener = self.revocations.guard_listener(listener, self.tls.identity(), Role::serves);
        Ok(Arc::new(Scheduler::start(
            Host::current(),
            self.network.clone(),
            listener,
            self.revocations.clone(),
            config,
        )?))
    }

    fn start_worker(&self, flags: &WorkerFlags, hides_processes: bool, context: &Context) -> Result<Arc<Worker>> {
        let _starting_alone =
            pactfs_cluster::register_executor(&flags.data).with_context(|| cannot_use(&flags.data))?;
        // Or it could take over from the executor of a later start.
        ensure!(!executor::has_worker_gone(), "the worker was stopped while it started");
        let takeover = tokio::runtime::Handle::current().block_on(Takeover::begin(&Host::current(), &flags.data));
        let takeover = takeover.with_context(|| cannot_use(&flags.data))?;
        let (slots, host) = (flags.slots.unwrap_or(cores() as u32), flags.host.clone().unwrap_or_else(host_name));
        let folder = takeover.folder().to_owned();
        let (roster, addr) = (self.config.roster.clone(), self.advertised_addr.clone());
        let mut config = WorkerConfig::new(self.config.name, roster, folder, slots, host, addr);
        config.memory_bytes = flags.memory.unwrap_or(config.memory_bytes);
        (config.timeout, config.grace) = (context.timeout, self.config.timeouts.check()?.scheduling.worker_grace);
        config.task_accounts.clone_from(&flags.task_accounts);
        flags.resources.iter().for_each(|resource| config.counted += resource);
        config.hides_processes = hides_processes;
        config.cluster = self.config.credentials.cluster_id();
        (config.task_processes, config.task_scratch_bytes) = (flags.task_processes, flags.task_scratch);
        config.machine_folders.clone_from(&flags.machine_folders);
        config.slurm_commands = &pactfs_slurm::COMMANDS;
        (config.owns_cgroup, config.restart_grace) = (flags.own_cgroup, flags.restart_grace);
        // Nodes that share one machine have no round trips to save, and hundreds of them would use up its sockets.
        let is_loopback = |addr: &str| addr.parse::<std::net::SocketAddr>().is_ok_and(|addr| addr.ip().is_loopback());
        let is_one_machine = config.roster.namenodes.iter().all(|namenode| is_loopback(&namenode.addr));
        // Tasks' pipes, sockets and files need most of the descriptors.
        let descriptors = rustix::process::getrlimit(rustix::process::Resource::Nofile).current;
        let usual = descriptors.map_or(STANDING_CONNECTIONS, |limit| STANDING_CONNECTIONS.min(limit as usize / 4));
        config.standing_connections = flags.standing_connections.unwrap_or(if is_one_machine { 0 } else { usual });
        pactfs_net::keep_idle_connections(KEPT_IDLE_CONNECTIONS);
        let heart = pactfs_host::vital_runtime();
        let network = Arc::new(TlsNetwork::on_tokio(&self.config.credentials, heart.clone())?.outwaiting_cuts());
        let heartbeats =
            HeartbeatSide { host: Host::on_tokio(heart.clone()), network: self.revocations.guard(network) };
        Ok(Arc::new(Worker::start(
            Host::current(),
            self.network.clone(),
            self.listen_after_executor()?,
            &heartbeats,
            config,
            Arc::new(super::by_courier::run),
            takeover,
        )?))
    }

    /// An earlier executor may be just letting go of the port.
    fn listen_after_executor(&self) -> Result<Box<dyn Listener>> {
        let deadline = Instant::now() + PORT_WAIT_MAX;
        loop {
            match self.listen() {
                Err(_) if Instant::now() < deadline => std::thread::sleep(PORT_WAIT_MAX / 100),
                listening => return listening,
            }
        }
    }
}

const NO_KEYS: &str = "this node's file lacks its keys; copy it again from the folder that `pactfs init` wrote";

fn listen(network: &dyn Network, addr: &str) -> Result<Box<dyn Listener>> {
    network.listen(addr).with_context(|| cannot_listen(addr))
}

/// What a node's data folder is labelled with.
pub fn owner(config: &NodeConfig) -> String {
    DataFolder::owner(config.name, &config.credentials.cluster_id().to_string())
}

fn cannot_use(data: &Path) -> String {
    format!("cannot use {}", data.display())
}

pub(super) fn cannot_listen(addr: &str) -> String {
    format!("cannot listen on {addr}; stop what holds it, or give --listen")
}

pub fn parse_accounts(text: &str) -> Result<Range<u32>, &'static str> {
    let parse = |(first, last): (&str, &str)| Some(first.parse().ok()?..last.parse::<u32>().ok()?.checked_add(1)?);
    let accounts = text.split_once('-').and_then(parse).filter(|accounts| accounts.start > 0 && !accounts.is_empty());
    accounts.ok_or("write a range of user ids above 0, such as 60000-60999")
}

fn parse_machine_folder(text: &str) -> Result<PathBuf, &'static str> {
    let folder = PathBuf::from(text);
    (folder.is_absolute() && folder.file_name().is_some())
        .then_some(folder)
        .ok_or("name a folder below /, such as /usr")
}

fn parse_resource(text: &str) -> Result<Counted, String> {
    let parsed = text.split_once('=').and_then(|(name, count)| Some((name, count.parse().ok()?)));
    let ((name, count), mut counted) = (parsed.ok_or("write a name and a number, such as gpu=4")?, Counted::default());
    counted.set(name, count).map(|()| counted)
}
