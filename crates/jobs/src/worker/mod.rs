//! The worker: runs the attempts that the scheduler hands it, each with its submitter's rights.
//!
//! Attempts need the filesystem but not the scheduler. They run on and commit while there is none, and the next one
//! hears of them when the worker enrols.
//!
//! | file | owns |
//! |---|---|
//! | `attempt`, with `streams`, `timeout` and `setback` | one attempt, from its input to its commit |
//! | `outputs`, with `working_folder` | the files that a task leaves for its job's output |
//! | `data` | the read-only folder that shows a job's snapshot |
//! | `heartbeat` | showing that it lives, however busy it is |
//! | `holdings`, `glimpses` | what the scheduler must be told, and what it is shown for people to read |
//! | `premises`, with `accounts`, `program` and `trees` | local folders, and the accounts that keep users apart |
//! | `leftovers`, `solitude` | removing what an account leaves behind, and running one at a time where processes cannot be hidden |
//! | `warden`, with `process`, `launch` and `shell` | starting a command's processes |
//! | `descendants`, `strays` | when they have ended, and making sure that they do |
//! | `meter`, with `cgroup` and `procfs` | what they use, and their limits |

mod accounts;
mod attempt;
mod cgroup;
mod data;
mod descendants;
mod glimpses;
mod heartbeat;
mod holdings;
mod kept_lines;
mod launch;
mod leftovers;
mod meter;
mod outputs;
mod premises;
mod process;
mod procfs;
mod program;
mod setback;
mod shell;
mod solitude;
mod strays;
mod streams;
mod timeout;
mod trees;
mod warden;
mod working_folder;

use std::io;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use pactfs_client::{Client, Commands, Options};
use pactfs_host::{FRAME_BYTES_MAX, Host, Listener, Network, Task};
use pactfs_records::Budget;
use pactfs_types::config::Roster;
use pactfs_types::{Error, NodeName, User, wire};
use rustc_hash::FxHashMap;
use tokio::sync::{OnceCell, Semaphore};

use crate::job::{Job, JobId, Term};
use crate::link::SchedulerLink;
use crate::protocol::{Application, Enrol, Enrolment, Order, Request, Response, SILENCE_MAX};
use crate::shuffle::{Depot, Routes};
use crate::{Resources, WorkerStatus};
use attempt::Attempt;
pub use attempt::script::{Script, ScriptInput, ScriptOutput};
use data::Data;
pub use descendants::Descendants;
use glimpses::Glimpses;
pub use heartbeat::HeartbeatSide;
use holdings::Holdings;
use kept_lines::KeptLines;
pub use launch::restore_withheld;
use premises::{JobFolder, Premises};
use process::Wardens;
use setback::Fallible;
pub use warden::{WAITING_NAME, become_warden_if_asked};

/// A submitter's session is kept for this long after their last job here, since opening one costs a commit.
const SESSION_KEPT: Duration = Duration::from_secs(30);
/// Enough for the longest log of requests that one task may have.
const REQUEST_MEMORY_MIN: u64 = 1 << 30;

pub struct WorkerConfig {
    pub name: NodeName,
    pub roster: Roster,
    /// For tasks' working folders, sorts and runs. Keep no keys in it.
    pub folder: PathBuf,
    pub slots: u32,
    /// For tasks to reserve. By default, all of the machine's.
    pub memory_bytes: u64,
    /// The machine, as its datanodes name it.
    pub host: String,
    /// Where other workers reach its listener.
    pub addr: String,
    /// On a shared cluster: user and group ids that nothing on this machine uses but workers. Each
    /// submitter's tasks run under one of their own. The worker must then run as root.
    pub task_accounts: Option<Range<u32>>,
    /// Whether a task under one of those can see no other account's processes. If it can, accounts take turns.
    pub hides_processes: bool,
    /// The cluster's id, by which workers that share those ids tell their submitters from another cluster's.
    pub cluster: String,
    /// The most processes and threads that one task may have.
    pub task_processes: u32,
    /// The most that one task may keep in its working folder. By default, half of that disk.
    pub task_scratch_bytes: Option<u64>,
    /// Whether the cgroup that it starts in has been delegated to it.
    pub owns_cgroup: bool,
    /// How long its client rides out a failure of the filesystem, after which an attempt is cut short.
    pub timeout: Duration,
    /// The memory that one sort or merge may use before it turns to the disk.
    pub sort_bytes: usize,
    /// The memory for maps' runs that wait for their reduces. Further ones go to the disk.
    pub shelf_bytes: usize,
}

impl WorkerConfig {
    pub const TASK_PROCESSES: u32 = 4096;

    pub fn new(name: NodeName, roster: Roster, folder: PathBuf, slots: u32, host: String, addr: String) -> Self {
        let shelf_bytes = slots.min(16) as usize * (32 << 20);
        let memory_bytes = pactfs_host::memory_bytes();
        Self {
            name,
            roster,
            folder,
            slots,
            memory_bytes,
            host,
            addr,
            task_accounts: None,
            hides_processes: false,
            cluster: String::new(),
            timeout: Options::default().timeout,
            task_processes: Self::TASK_PROCESSES,
            task_scratch_bytes: None,
            owns_cgroup: false,
            sort_bytes: 64 << 20,
            shelf_bytes,
        }
    }

    /// The memory for the indexes of shelved runs. Further runs are saved, and as much again caches the indexes of those.
    fn index_bytes(&self) -> usize {
        (self.memory_bytes / 64).min(128 << 20) as usize
    }

    fn capacity(&self) -> Resources {
        Resources { cores: self.slots, memory_bytes: self.memory_bytes }
    }
}

/// Runs until dropped. Its program must call [`become_warden_if_asked`], and start no processes of its own.
pub struct Worker {
    name: NodeName,
    capacity: Resources,
    shop: Arc<Shop>,
    _serving: Task,
    _working: Task,
    _beating: Vec<Task>,
}

/// What all of a worker's attempts share.
struct Shop {
    host: Host,
    slots: Semaphore,
    /// For attempts that store their `outputs`. Tasks that outrun the network would otherwise fill the scratch disk.
    uploads: Arc<Semaphore>,
    /// Of one sort or merge.
    budget: Budget,
    runner: Runner,
    holdings: Holdings,
    kept_lines: KeptLines,
    glimpses: Glimpses,
    depot: Arc<Depot>,
}

/// How tasks' commands are run.
enum Runner {
    Processes(Arc<Processes>),
    /// In the simulator.
    Script(Script),
}

/// All that real commands need of the machine.
struct Processes {
    commands: Commands,
    /// A permit for each byte that all tasks together may make the worker hold for their requests.
    request_memory: Arc<Semaphore>,
    premises: Premises,
    data: Data,
    wardens: Wardens,
}

/// A job that has attempts on this worker.
struct LocalJob {
    job: Arc<Job>,
    /// With the submitter's rights.
    client: Client,
    folder: OnceCell<Arc<JobFolder>>,
}

/// Takes the scheduler's orders.
struct Foreman {
    shop: Arc<Shop>,
    client: Client,
    jobs: FxHashMap<JobId, Arc<LocalJob>>,
    routes: FxHashMap<JobId, Arc<Routes>>,
    /// Each with the last time at which it had a job.
    submitters: FxHashMap<User, (Client, pactfs_host::Instant)>,
}

impl Worker {
    /// `commands` runs those of this program's commands that tasks send by [courier](pactfs_courier).
    pub fn start(
        host: Host,
        network: Arc<dyn Network>,
        listener: Box<dyn Listener>,
        heartbeats: &HeartbeatSide,
        config: WorkerConfig,
        commands: Commands,
    ) -> io::Result<Self> {
        let premises = Premises::open(&host, &config)?;
        let data = Data::new(premises.folder().join("data"));
        let request_memory = Arc::new(Semaphore::new((config.memory_bytes / 8).max(REQUEST_MEMORY_MIN) as usize));
        let runner = Runner::Processes(Arc::new(Processes {
            commands,
            request_memory,
            premises,
            data,
            wardens: Wardens::new()?,
        }));
        Self::start_with(host, network, listener, heartbeats, config, runner)
    }

    /// For the simulator: a worker that starts no process and uses no folder. Its runs must fit in `shelf_bytes`.
    pub fn start_scripted(
        host: Host,
        network: Arc<dyn Network>,
        listener: Box<dyn Listener>,
        heartbeats: &HeartbeatSide,
        config: WorkerConfig,
        script: Script,
    ) -> io::Result<Self> {
        Self::start_with(host, network, listener, heartbeats, config, Runner::Script(script))
    }

    fn start_with(
        host: Host,
        network: Arc<dyn Network>,
        listener: Box<dyn Listener>,
        heartbeats: &HeartbeatSide,
        config: WorkerConfig,
        runner: Runner,
    ) -> io::Result<Self> {
        if config.slots == 0 {
            return Err(io::Error::other("a worker needs at least one slot"));
        }
        let link = || SchedulerLink::new(&host, &network, &config.roster);
        let premises = runner.processes().map(|processes| &processes.premises);
        let (runs, scratch) = premises.map(|it| (it.folder().join("runs"), it.scratch())).unwrap_or_default();
        let folder = premises.map(|premises| premises.folder().to_owned());
        let shop = Arc::new(Shop {
            host: host.clone(),
            slots: Semaphore::new(config.slots as usize),
            uploads: Arc::new(Semaphore::new(config.slots as usize)),
            budget: Budget { memory_bytes: config.sort_bytes, scratch },
            runner,
            holdings: Holdings::default(),
            kept_lines: KeptLines::default(),
            glimpses: Glimpses::default(),
            depot: Arc::new(Depot::open(
                &host,
                &network,
                link(),
                config.name,
                runs,
                (config.shelf_bytes, config.index_bytes()),
            )?),
        });
        // An attempt may hold hours of work, and nobody sits waiting for its requests.
        let options = Options {
            near: Some(config.host.clone()),
            timeout: config.timeout,
            overload_stretch: 10,
            ..Options::from_env()
        };
        let client = Client::new(host.clone(), network.clone(), &config.roster, options);
        let foreman = Foreman {
            shop: shop.clone(),
            client,
            jobs: FxHashMap::default(),
            routes: FxHashMap::default(),
            submitters: FxHashMap::default(),
        };
        Ok(Self {
            name: config.name,
            capacity: config.capacity(),
            _serving: shop.depot.serve(listener),
            shop,
            _beating: heartbeats.start(&config, folder.as_deref()),
            _working: host.spawn(foreman.work(link(), config)),
        })
    }

    pub fn status(&self) -> WorkerStatus {
        let Resources { cores: slots, memory_bytes } = self.capacity;
        let busy_slots = slots.saturating_sub(self.shop.slots.available_permits() as u32);
        WorkerStatus { name: self.name, slots, busy_slots, memory_bytes, sickness: None }
    }
}

impl Drop for Worker {
    fn drop(&mut self) {
        self.shop.holdings.stop_all();
    }
}

impl Runner {
    fn processes(&self) -> Option<&Arc<Processes>> {
        if let Self::Processes(processes) = self { Some(processes) } else { None }
    }
}

impl Foreman {
    async fn work(mut self, link: SchedulerLink, config: WorkerConfig) {
        let (shop, mut term_seen) = (self.shop.clone(), Term::default());
        let process = shop.host.random();
        for number in 0.. {
            let (application, held) = (Application { process, number }, shop.holdings.all());
            let (worker, host, capacity) = (config.name, config.host.clone(), config.capacity());
            let (addr, shelves) = (config.addr.as_str().into(), shop.depot.inventory());
            let request = Request::Enrol(Enrol {
                worker,
                application,
                host,
                addr,
                capacity,
                term_seen,
                held: held.clone(),
                shelves,
                lines: shop.kept_lines.all(),
            });
            let Ok(Response::Enrolled(enrolment)) = link.call(&request, Bytes::new(), 4 * SILENCE_MAX).await else {
                tracing::warn!("no scheduler will enrol this worker; trying on");
                shop.host.sleep(SILENCE_MAX / 10).await;
                continue;
            };
            tracing::info!(term = enrolment.term.0, "enrolled");
            shop.holdings.confirm(&held);
            term_seen = enrolment.term;
            // Some may have ended unheard, and the others will be taught again.
            self.jobs.clear();
            self.routes.clear();
            tokio::select! {
                biased;
                () = self.take_orders(&link, enrolment) => {}
                () = shop.glimpses.send(&link, enrolment) => {}
                () = send_reports(&shop, &link, enrolment) => {}
            }
        }
    }

    async fn take_orders(&mut self, link: &SchedulerLink, enrolment: Enrolment) {
        let mut received = 0;
        while let Some(Response::Orders(orders)) = link.call_same(&Request::Poll { enrolment, received }).await {
            received += orders.len() as u64;
            if orders.is_empty() {
                self.tidy();
            }
            orders.into_iter().for_each(|order| self.obey(order));
        }
    }

    fn obey(&mut self, order: Order) {
        match order {
            Order::Learn(job) => {
                self.tidy();
                let acting = || (self.client.acting_for(job.user.clone()), self.shop.host.now());
                let client = self.submitters.entry(job.user.clone()).or_insert_with(acting).0.clone();
                self.shop.depot.learn(&job, &client);
                self.jobs.insert(job.id, Arc::new(LocalJob { job, client, folder: OnceCell::new() }));
            }
            Order::Route(job, routes) => _ = self.routes.insert(job, routes),
            Order::Run(assignment) => {
                let Some(job) = self.jobs.get(&assignment.attempt.job) else {
                    return tracing::error!(job = %assignment.attempt.job, "told to run a task of an unknown job");
                };
                let stop = self.shop.holdings.hold(assignment.attempt);
                let routes = self.routes.get(&job.job.id).cloned();
                self.shop.host.detach(Attempt::new(self.shop.clone(), job.clone(), assignment, routes).run(stop));
            }
            Order::Stop(attempt) => self.shop.holdings.stop(attempt),
            Order::Show { job, all } => self.shop.glimpses.show(job, all),
            Order::Forget(job) => {
                self.jobs.remove(&job);
                self.routes.remove(&job);
                self.shop.depot.forget(job);
                self.shop.kept_lines.forget(job);
            }
            Order::Save { job, runs } => {
                if let Some(job) = self.jobs.get(&job) {
                    self.shop.host.detach(self.shop.depot.clone().save_and_report(job.job.clone(), runs));
                }
            }
        }
    }

    fn tidy(&mut self) {
        let now = self.shop.host.now();
        for job in self.jobs.values() {
            self.submitters.get_mut(&job.job.user).expect("added with the job").1 = now;
        }
        self.submitters.retain(|_, (_, last_used)| now - *last_used < SESSION_KEPT);
        self.shop.runner.processes().inspect(|processes| processes.wardens.dismiss_unused());
    }
}

async fn send_reports(Shop { holdings, kept_lines, .. }: &Shop, link: &SchedulerLink, enrolment: Enrolment) {
    for sent in 0.. {
        let updates = holdings.news().await;
        let report = Request::Report { enrolment, sent, updates: updates.clone() };
        let Some(Response::Noted(backup)) = link.call_same(&report).await else { return };
        kept_lines.update(backup);
        holdings.confirm(&updates);
    }
}

impl LocalJob {
    /// Fetches and unpacks the job's files, the first time.
    async fn folder(&self, host: &Host, processes: &Arc<Processes>) -> Fallible<Arc<JobFolder>> {
        let unpack = || async {
            let mut bundle = Default::default();
            if self.job.ships_files {
                // It came in one frame, but the submitter can have changed it since.
                let packed = self.client.read_range(&self.job.id.bundle(), 0, FRAME_BYTES_MAX as u64).await?;
                (bundle, _) = wire::decode_within(&packed, wire::USER_VALUES_MAX)
                    .map_err(|why| Error::invalid(format!("the job's files: {why}")))?;
            }
            let (processes, user) = (processes.clone(), self.job.user.name.clone());
            Fallible::Ok(Arc::new(host.blocking(move || processes.premises.job_folder(&user, bundle)).await?))
        };
        self.folder.get_or_try_init(unpack).await.cloned()
    }
}
