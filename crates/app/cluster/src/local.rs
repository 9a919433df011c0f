//! A cluster on one machine: each node its own process, on loopback ports.
//!
//! Nothing supervises the nodes, so one that dies stays down; all that is known of them is in the cluster's folder.
//! Nodes are stopped by SIGKILL. They have no other way to stop, so every restart exercises recovery.

use std::fs::{self, File};
use std::num::NonZeroU32;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};
use pactfs_client::{ClientConfig, TRANSACTION_VARIABLE};
use pactfs_types::config::{COPIES_MIN, DEFAULT_RACK, Layout};
use pactfs_types::site::Site;
use pactfs_types::{NodeName, Role};
use rustix::process::Signal;
use serde::Serialize;

use crate::own_folder::{check_own, make_own_folder};
use crate::ports::Ports;
use crate::process::{DetachedProcess, Starting};
use crate::{Blueprint, NodePlan, executors, lock, ready};

/// Stands for a namenode's `--open-top-folder`. An older program ignores it, where it would refuse the flag.
pub const OPEN_TOP_FOLDER_VARIABLE: &str = "PACTFS_OPEN_TOP_FOLDER";
/// The same for `--no-snapshot-schedule`.
pub const NO_SCHEDULE_VARIABLE: &str = "PACTFS_NO_SNAPSHOT_SCHEDULE";
/// Each role finds those that it calls already listening, and so never backs off.
const START_ORDER: [Role; 6] =
    [Role::Arbiter, Role::Namenode, Role::Datanode, Role::Scheduler, Role::Worker, Role::Gateway];
const STARTING_AT_ONCE: usize = 64;
const PATIENCE: Duration = Duration::from_secs(60);
const UNMOUNT_TIME_MAX: Duration = Duration::from_secs(2);
const LOG_LINES_QUOTED: usize = 6;

/// The shape of a new local cluster.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ClusterShape {
    pub namenodes: u32,
    pub arbiters: u32,
    pub datanodes: u32,
    /// If given, each datanode counts as a machine of its own, and they are dealt out over so many racks.
    pub racks: Option<NonZeroU32>,
    pub schedulers: u32,
    pub workers: u32,
    /// Tasks at once for each worker. By default the workers share the machine's cores.
    pub slots: Option<u32>,
    /// For tasks to reserve on each worker. By default the workers share the machine's.
    pub memory_bytes: Option<u64>,
    /// User ids for tasks to run under, as on a deployed cluster. Each worker gets an equal share. It needs root.
    pub task_accounts: Option<Range<u32>>,
    pub layout: Layout,
    pub site: Site,
}

impl Default for ClusterShape {
    fn default() -> Self {
        Self {
            namenodes: 3,
            arbiters: 2,
            datanodes: 4,
            racks: None,
            schedulers: 2,
            workers: 2,
            slots: None,
            memory_bytes: None,
            task_accounts: None,
            layout: Layout::default(),
            site: Site::default(),
        }
    }
}

/// One line of `pactfs cluster ps`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct NodeStatus {
    pub name: NodeName,
    pub role: Role,
    /// None for a stopped node.
    pub pid: Option<u32>,
    /// The processes in which a worker runs its tasks. They outlive it for a while.
    pub executors: Vec<u32>,
    pub addr: String,
    /// The machine that it says it is on.
    pub host: String,
    /// None for any but a datanode.
    pub rack: Option<String>,
    /// None for a node with no disk.
    pub data: Option<PathBuf>,
    pub log: PathBuf,
}

/// A handle on a local cluster's folder. Dropping it leaves the nodes running.
#[derive(Clone, Debug)]
pub struct LocalCluster {
    dir: PathBuf,
    program: PathBuf,
    blueprint: Blueprint,
}

impl LocalCluster {
    /// Opens the cluster in `dir`, first making it from `settings` if there is none. It starts nothing.
    /// `program` is the `pactfs` that its nodes will run.
    pub fn open_or_create(dir: &Path, program: &Path, settings: &ClusterShape) -> Result<Self> {
        make_own_folder(dir)?;
        let _lock = lock(dir)?;
        if !Blueprint::exists_in(dir) {
            plan(&dir.canonicalize()?, settings)?.save(dir)?;
        }
        Self::open(dir, program)
    }

    pub fn open(dir: &Path, program: &Path) -> Result<Self> {
        let blueprint = Blueprint::load(dir)?;
        ensure!(blueprint.local, "{} was made by `pactfs init`; start each node on its own machine", dir.display());
        check_own(dir)?;
        check_own(&Blueprint::file(dir))?;
        Ok(Self { dir: std::path::absolute(dir)?, program: std::path::absolute(program)?, blueprint })
    }

    pub fn dir(&self) -> &Path {
        &self.dir
    }

    pub fn blueprint(&self) -> &Blueprint {
        &self.blueprint
    }

    /// The administrator's `client.toml`.
    pub fn client_file(&self) -> PathBuf {
        Blueprint::client_file(&self.dir)
    }

    pub fn client_config(&self) -> Result<ClientConfig> {
        Ok(ClientConfig::load(self.client_file())?)
    }

    /// Starts every stopped node, and returns once a write can commit and all nodes have joined.
    /// If that fails, it stops those that it started.
    pub fn up(&self) -> Result<()> {
        let mut started = Vec::new();
        let result = self.start_stopped(self.blueprint.nodes(), &mut started).and_then(|()| self.wait_until_ready());
        if result.as_ref().is_err_and(|error| !error.is::<ready::AwaitsOperator>()) {
            _ = end(&started);
        }
        result
    }

    /// Returns once a write can commit and all nodes have joined. Fails if one is stopped.
    pub fn wait_until_ready(&self) -> Result<()> {
        let check_alive = || match self.blueprint.nodes().iter().find(|node| self.process(node.name).is_none()) {
            Some(node) => Err(self.explain_failure(node.name, "has stopped")),
            None => Ok(()),
        };
        ready::wait(&self.blueprint, &self.client_config()?, PATIENCE, check_alive)
    }

    /// Stops every node, paused ones included, and keeps the data.
    pub fn down(&self) -> Result<()> {
        let _lock = lock(&self.dir)?;
        end(&self.blueprint.nodes().iter().rev().flat_map(|node| self.processes(node.name)).collect::<Vec<_>>())?;
        // A helper unmounts each worker's `data` folder. Until then the cluster's folder cannot be removed.
        let (mount_point, deadline) =
            (format!(" {}/", self.dir.canonicalize()?.display()), Instant::now() + UNMOUNT_TIME_MAX);
        let is_ours = |line: &str| line.contains(&mount_point) && line.contains("/tasks/data ");
        let is_mounted = || fs::read_to_string("/proc/self/mounts").is_ok_and(|table| table.lines().any(is_ours));
        while is_mounted() && Instant::now() < deadline {
            std::thread::sleep(Duration::from_millis(5));
        }
        Ok(())
    }

    pub fn ps(&self) -> Vec<NodeStatus> {
        self.blueprint.nodes().iter().map(|node| self.status_of(node)).collect()
    }

    pub fn node(&self, name: &str) -> Result<NodeStatus> {
        Ok(self.status_of(self.blueprint.node(name)?))
    }

    /// Starts one node, unless it is running, on whatever its data folder holds now. Returns once it is listening.
    pub fn start(&self, name: &str) -> Result<()> {
        let mut started = Vec::new();
        let node = self.blueprint.node(name)?;
        self.start_stopped(std::slice::from_ref(node), &mut started).inspect_err(|_| _ = end(&started))
    }

    /// Starts a namenode that has its file, though its join may not have got as far as the blueprint.
    pub fn start_newcomer(mut self, name: NodeName, addr: String) -> Result<()> {
        if self.blueprint.node(&name).is_err() {
            self.blueprint.add(Role::Namenode, Some(name), Some(addr))?;
        }
        self.start(&name)
    }

    /// As the loss of its machine would, so a worker's tasks end too. Returns once the node can be started again.
    pub fn kill(&self, name: &str) -> Result<()> {
        end(&self.running(name)?)
    }

    pub fn pause(&self, name: &str) -> Result<()> {
        Ok(self.running(name)?.iter().try_for_each(|process| process.signal(Signal::STOP))?)
    }

    pub fn resume(&self, name: &str) -> Result<()> {
        Ok(self.running(name)?.iter().try_for_each(|process| process.signal(Signal::CONT))?)
    }

    /// Adds a node, still stopped. Running nodes learn of a namenode, arbiter or scheduler only when they restart.
    pub fn add(&mut self, role: Role, name: Option<NodeName>) -> Result<NodeName> {
        let _lock = lock(&self.dir)?;
        let mut blueprint = Blueprint::load(&self.dir)?;
        ensure!(
            blueprint.nodes_of(role).all(|node| node.task_accounts.is_none()),
            "this cluster's workers have all of its task accounts; make a new cluster with more workers"
        );
        let slots = blueprint.nodes_of(role).find_map(|node| node.slots);
        let memory_bytes = blueprint.nodes_of(role).find_map(|node| node.memory_bytes);
        let racks = Vec::from_iter(blueprint.nodes_of(role).filter_map(|node| node.rack.clone()));
        let smallest_rack = racks.iter().min_by_key(|&rack| racks.iter().filter(|&it| it == rack).count()).cloned();
        let node = blueprint.add(role, name, Some(self.spare_addr(role)?))?;
        (node.slots, node.memory_bytes, node.rack) = (slots, memory_bytes, smallest_rack);
        let name = node.name;
        blueprint.save(&self.dir)?;
        self.blueprint = blueprint;
        Ok(name)
    }

    /// Claims an address for a new node.
    pub fn spare_addr(&self, role: Role) -> Result<String> {
        Ports::for_cluster(&self.dir).take(ports_of(role))
    }

    fn status_of(&self, node: &NodePlan) -> NodeStatus {
        let has_disk = matches!(node.role, Role::Namenode | Role::Datanode | Role::Worker);
        NodeStatus {
            name: node.name,
            role: node.role,
            pid: self.process(node.name).map(|process| process.pid()),
            executors: self.executors(node.name).iter().map(DetachedProcess::pid).collect(),
            addr: node.addr.clone().unwrap_or_default(),
            host: match node.rack {
                Some(_) => node.name.to_string(),
                None => rustix::system::uname().nodename().to_string_lossy().into_owned(),
            },
            rack: (node.role == Role::Datanode).then(|| node.rack.as_deref().unwrap_or(DEFAULT_RACK).to_owned()),
            data: has_disk.then(|| self.dir.join(&*node.name)),
            log: self.log_file(node.name),
        }
    }

    fn log_file(&self, name: NodeName) -> PathBuf {
        self.dir.join(format!("logs/{name}.log"))
    }

    fn pid_file(&self, name: NodeName) -> PathBuf {
        self.dir.join(format!("run/{name}.pid"))
    }

    fn process(&self, name: NodeName) -> Option<DetachedProcess> {
        DetachedProcess::find(&self.pid_file(name))
    }

    fn executors(&self, name: NodeName) -> Vec<DetachedProcess> {
        executors::running(&self.dir.join(&*name))
    }

    /// Executors come first, so that they are killed before they can act on their worker's end.
    fn processes(&self, name: NodeName) -> Vec<DetachedProcess> {
        self.executors(name).into_iter().chain(self.process(name)).collect()
    }

    fn running(&self, name: &str) -> Result<Vec<DetachedProcess>> {
        let name = self.blueprint.node(name)?.name;
        Some(self.processes(name))
            .filter(|all| !all.is_empty())
            .ok_or_else(|| self.explain_failure(name, "is not running"))
    }

    fn start_stopped(&self, nodes: &[NodePlan], started: &mut Vec<DetachedProcess>) -> Result<()> {
        let _lock = lock(&self.dir)?;
        ["logs", "run"].iter().try_for_each(|folder| fs::create_dir_all(self.dir.join(folder)))?;
        let mut dying = nodes.iter().filter_map(|node| self.process(node.name)).filter(DetachedProcess::is_killed);
        dying.try_for_each(|process| process.wait_for_end(Instant::now() + PATIENCE))?;
        for role in START_ORDER {
            let stopped: Vec<_> =
                nodes.iter().filter(|node| node.role == role && self.process(node.name).is_none()).collect();
            for wave in stopped.chunks(STARTING_AT_ONCE) {
                let mut waiting = Vec::new();
                for node in wave {
                    let starting = self.spawn(node).with_context(|| format!("cannot start {}", node.name))?;
                    started.push(starting.process.clone());
                    waiting.push((node.name, starting));
                }
                if let Some((name, _)) = waiting.iter().find(|(_, starting)| !starting.has_started(PATIENCE)) {
                    return Err(self.explain_failure(*name, "did not start"));
                }
            }
        }
        Ok(())
    }

    fn spawn(&self, node: &NodePlan) -> Result<Starting> {
        let status = self.status_of(node);
        let mut command = Command::new(&self.program);
        command.arg(node.role.name()).arg("--config").arg(Blueprint::node_file(&self.dir, node.name));
        command.args(["--listen", &status.addr]).env_remove(TRANSACTION_VARIABLE);
        if node.role == Role::Namenode {
            command.env(OPEN_TOP_FOLDER_VARIABLE, "true").env(NO_SCHEDULE_VARIABLE, "true");
        }
        if let Some(data) = status.data {
            command.arg("--data").arg(data);
        }
        if let Some(rack) = &node.rack {
            command.args(["--host", &status.host, "--rack", rack]);
        }
        if let Some(slots) = node.slots {
            command.args(["--slots", &slots.to_string()]);
        }
        if let Some(ids) = &node.task_accounts {
            command.args(["--task-accounts", &format!("{}-{}", ids.start, ids.end - 1)]);
        }
        if let Some(bytes) = node.memory_bytes {
            command.args(["--memory", &bytes.to_string()]);
        }
        let log = File::options().create(true).append(true).open(status.log)?;
        Ok(DetachedProcess::spawn(command, log, &self.pid_file(node.name))?)
    }

    fn explain_failure(&self, name: NodeName, what: &str) -> anyhow::Error {
        let log_file = self.log_file(name);
        let log = fs::read(&log_file).unwrap_or_default();
        let log = String::from_utf8_lossy(&log);
        let lines: Vec<&str> = log.lines().collect();
        let last_lines = lines[lines.len().saturating_sub(LOG_LINES_QUOTED)..].join("\n  ");
        anyhow!("{name} {what}. The end of {}:\n  {last_lines}", log_file.display())
    }
}

fn plan(dir: &Path, settings: &ClusterShape) -> Result<Blueprint> {
    let ClusterShape { namenodes, arbiters, datanodes, schedulers, workers, slots, memory_bytes, layout, .. } =
        *settings;
    // With none, it holds only names until some are added.
    ensure!(
        datanodes == 0 || datanodes >= COPIES_MIN.into(),
        "each block needs {COPIES_MIN} datanodes; give at least that many"
    );
    let cores = std::thread::available_parallelism().map_or(1, |cores| cores.get() as u32);
    let slots = slots.unwrap_or(cores.div_ceil(workers.max(1)));
    let mut account_shares = share_accounts(settings.task_accounts.clone(), workers)?;
    let memory_bytes = memory_bytes.unwrap_or(pactfs_host::memory_bytes() / u64::from(workers.max(1)));
    let mut blueprint = Blueprint::new(layout)?.with_site(settings.site.clone());
    blueprint.local = true;
    let mut ports = Ports::for_cluster(dir);
    let counts = [
        (Role::Namenode, namenodes),
        (Role::Arbiter, arbiters),
        (Role::Datanode, datanodes),
        (Role::Scheduler, schedulers),
        (Role::Worker, workers),
    ];
    for (role, nth) in counts.into_iter().flat_map(|(role, count)| (0..count).map(move |nth| (role, nth))) {
        let node = blueprint.add(role, None, Some(ports.take(ports_of(role))?))?;
        node.rack = settings.racks.filter(|_| role == Role::Datanode).map(|racks| format!("rack{}", nth % racks + 1));
        node.slots = (role == Role::Worker).then_some(slots);
        node.memory_bytes = (role == Role::Worker).then_some(memory_bytes);
        node.task_accounts = if role == Role::Worker { account_shares.next() } else { None };
    }
    Ok(blueprint)
}

/// An account's bound on processes is reckoned from one worker's slots, so each worker gets its own.
fn share_accounts(ids: Option<Range<u32>>, workers: u32) -> Result<impl Iterator<Item = Range<u32>>> {
    let share = ids.as_ref().map_or(1, |ids| ids.len() / workers.max(1) as usize);
    ensure!(share > 0, "each worker needs task accounts of its own; give at least {workers}");
    ensure!(ids.is_none() || rustix::process::geteuid().is_root(), "only root can run tasks under other accounts");
    Ok(ids.unwrap_or_default().step_by(share).map(move |first| first..first + share as u32))
}

fn ports_of(role: Role) -> u16 {
    if role == Role::Namenode { 2 } else { 1 }
}

fn end(processes: &[DetachedProcess]) -> Result<()> {
    let running: Vec<_> = processes.iter().filter(|process| process.is_running()).collect();
    running.iter().try_for_each(|process| process.signal(Signal::KILL))?;
    let deadline = Instant::now() + PATIENCE;
    Ok(running.iter().try_for_each(|process| process.wait_for_end(deadline))?)
}
