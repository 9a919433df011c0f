//! The worker: the task executor of the map/reduce engine. It runs the attempts that the scheduler hands it, each with
//! the rights of the user who submitted the job.
//!
//! Attempts need the filesystem but not the scheduler. They run on and commit while there is no scheduler, and the next
//! one hears of them when the worker enrols.
//!
//! To follow one task, start at `OrderDispatcher::obey`, which takes the order. `RunningAttempt::run` then begins a
//! transaction, has a supervisor run the command, commits, and reports how it ended.
//!
//! Each module imports only from those below it:
//!
//! | module | owns |
//! |---|---|
//! | `restart` | keeping attempts through a restart of the worker |
//! | `dispatcher` | enrolling with the scheduler, and carrying out its orders |
//! | `attempt` | one attempt, from its input to its commit |
//! | `batch` | runs of batch scripts |
//! | `context` | what all attempts share |
//! | `reporting` | heartbeats, and what the scheduler has yet to hear |
//! | `streams` | a command's stdin, stdout and stderr, and its timeout |
//! | `outputs` | the files that a task leaves for its job's output |
//! | `slots` | lending the slots of tasks that wait for the filesystem |
//! | `placement` | whether a job's tasks see the site path |
//! | `data` | the read-only folder that shows a job's snapshot |
//! | `devices` | which of the worker's GPUs, or other counted resources, each task has |
//! | `work_directory`, with `accounts` and `program` | local folders, and the accounts that keep users apart |
//! | `shell` | which commands can start without bash |
//! | `leftovers`, `machine_lock` | removing what an account leaves behind, and running one at a time where processes cannot be hidden |
//! | `supervisor` | starting a command's processes, limiting them, and making sure that they end |
//! | `writeback`, `loss_probe` | noticing that a scratch disk has lost a write |
//! | `config`, `error`, `script`, `trees` | settings, an attempt's errors, the simulator's stand-in for commands, and tree walks |

#![deny(unsafe_code)]

mod accounts;
mod attempt;
mod batch;
mod config;
mod context;
mod data;
mod devices;
mod dispatcher;
mod error;
#[expect(unsafe_code, reason = "it removes System V objects with raw calls")]
mod leftovers;
mod loss_probe;
mod machine_lock;
mod outputs;
mod placement;
#[expect(unsafe_code, reason = "it reads this program's ELF headers")]
mod program;
mod reporting;
mod restart;
mod script;
mod shell;
mod slots;
mod streams;
#[expect(unsafe_code, reason = "it acts between fork and exec, and makes raw system calls on processes")]
mod supervisor;
mod trees;
mod units;
mod work_directory;
#[expect(unsafe_code, reason = "it takes on an account's rights with setfsuid")]
mod working_folder;
mod writeback;

use std::io;
use std::sync::Arc;
use std::time::Duration;

use pactfs_client::{Client, Commands, Options};
use pactfs_host::{Host, Listener, Network, Task};
use pactfs_job_api::link::SchedulerLink;
use pactfs_job_api::{Resources, WorkerStatus};
use pactfs_records::SortBudget;
use pactfs_shuffle::ShuffleStore;
use pactfs_types::NodeName;
use parking_lot::Mutex;
use tokio::sync::{Semaphore, SetOnce, oneshot};

use crate::batch::runner::ScriptRunner;
use crate::context::{Processes, Runner, WorkerContext};
use crate::data::Data;
use crate::devices::Devices;
use crate::dispatcher::OrderDispatcher;
use crate::reporting::heartbeat::Pulse;
use crate::reporting::held_attempts::HeldAttempts;
use crate::reporting::kept_lines::KeptLines;
use crate::reporting::log_tails::LogTails;
use crate::restart::adopting::Adoption;
use crate::restart::folders::CLEARING_TIME_MAX;
use crate::restart::retiring::Retirement;
use crate::supervisor::pool::SupervisorPool;
use crate::work_directory::WorkDirectory;

pub use crate::batch::link::{BegunStep, LentTransactions, RunLink};
pub use crate::config::WorkerConfig;
pub use crate::reporting::heartbeat::HeartbeatSide;
pub use crate::restart::adopting::Takeover;
pub use crate::script::{Script, ScriptInput, ScriptOutput};
pub use crate::supervisor::descendants::{Descendants, SessionMember};
pub use crate::supervisor::launch::{MOUNT_VARIABLE, mount_variables, restore_withheld};
pub use crate::supervisor::{WAITING_NAME, become_supervisor_if_asked};

const CACHE_BYTES_PER_SLOT: u64 = 32 << 20;
/// Enough for the longest log of requests that one task may have.
const REQUEST_MEMORY_MIN: u64 = 1 << 30;
/// How long a worker that is stopping tries to say so.
const FAREWELL_TIME_MAX: Duration = Duration::from_secs(2);

/// Runs until dropped. Its program must call [`become_supervisor_if_asked`], and start no processes of its own.
pub struct Worker {
    name: NodeName,
    addr: String,
    capacity: Resources,
    context: Arc<WorkerContext>,
    serving: Mutex<Option<Task>>,
    presence: Mutex<Option<Presence>>,
    adoptions: Mutex<Vec<Adoption>>,
    /// The simulator's workers have none.
    retirement: Option<Retirement>,
}

/// The worker's dealings with the scheduler, which takes it for dead when this is dropped.
struct Presence {
    /// With what resolves once it has stopped.
    dispatching: Option<(Task, oneshot::Receiver<()>)>,
    _link: Arc<SchedulerLink>,
    _beating: Vec<Task>,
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
        takeover: Takeover,
    ) -> io::Result<Self> {
        let work_directory = WorkDirectory::open(&host, &config)?;
        let data = Data::new(work_directory.folder().join("data"), &config.machine_folders);
        let request_memory = Arc::new(Semaphore::new((config.memory_bytes / 8).max(REQUEST_MEMORY_MIN) as usize));
        let runner = Runner::Processes(Arc::new(Processes {
            commands,
            request_memory,
            work_directory,
            data,
            supervisors: SupervisorPool::new()?,
        }));
        Self::start_with(host, network, listener, heartbeats, config, runner, Some(takeover))
    }

    /// For the simulator: a worker that starts no process and uses no folder. Its runs must fit in memory.
    pub fn start_scripted(
        host: Host,
        network: Arc<dyn Network>,
        listener: Box<dyn Listener>,
        heartbeats: &HeartbeatSide,
        config: WorkerConfig,
        script: Script,
    ) -> io::Result<Self> {
        Self::start_with(host, network, listener, heartbeats, config, Runner::Script(script), None)
    }

    fn start_with(
        host: Host,
        network: Arc<dyn Network>,
        listener: Box<dyn Listener>,
        heartbeats: &HeartbeatSide,
        config: WorkerConfig,
        runner: Runner,
        takeover: Option<Takeover>,
    ) -> io::Result<Self> {
        if config.slots == 0 {
            return Err(io::Error::other("a worker needs at least one slot"));
        }
        let link = || SchedulerLink::new(&host, &network, &config.roster);
        let work_directory = runner.processes().map(|processes| &processes.work_directory);
        let (runs, scratch) = work_directory.map(|it| (it.folder().join("runs"), it.scratch())).unwrap_or_default();
        let folder = work_directory.map(|work_directory| work_directory.folder().to_owned());
        let context = Arc::new(WorkerContext {
            name: config.name,
            host: host.clone(),
            slots: Arc::new(Semaphore::new(config.slots as usize)),
            loans: slots::Loans::new(),
            uploads: Arc::new(Semaphore::new(config.slots as usize)),
            budget: SortBudget { memory_bytes: config.sort_bytes(), scratch },
            devices: Arc::new(Devices {
                offered: config.counted.clone(),
                folder: config.folder.with_file_name("devices"),
            }),
            runner,
            held_attempts: HeldAttempts::new(&host),
            held_scripts: Default::default(),
            kept_lines: KeptLines::default(),
            log_tails: LogTails::default(),
            outages: Default::default(),
            draining: SetOnce::new(),
            forwarding: Default::default(),
            latest_term: Mutex::default(),
            drain_heard: SetOnce::new(),
            drained: SetOnce::new(),
            shuffle_store: Arc::new(ShuffleStore::open(
                &host,
                &network,
                link(),
                config.name,
                runs,
                (config.run_memory_bytes(), config.index_bytes()),
            )?),
        });
        // An attempt may hold hours of work, and nobody sits waiting for its requests.
        let options = Options {
            near: Some(config.host.clone()),
            timeout: config.timeout,
            outages: Some(context.outages.clone()),
            cache_bytes_max: (u64::from(config.slots) * CACHE_BYTES_PER_SLOT).min(config.memory_bytes / 16),
            ..Options::from_env()
        };
        let client = |options| Client::new(host.clone(), network.clone(), &config.roster, options);
        // A script was told that its writes had been taken, and cannot make them again.
        let scripts = ScriptRunner::new(&context, || client(Options { waits_for_room: true, ..options.clone() }), link);
        let pulse = Arc::new(Pulse::new(&host, &config));
        let dispatcher = OrderDispatcher::new(context.clone(), client(options), scripts, pulse.clone());
        let (own_folder, adoptions) = takeover.map(|takeover| takeover.adopt(&context)).unzip();
        let (name, addr, capacity, grace) = (config.name, config.addr.clone(), config.capacity(), config.restart_grace);
        let serving = context.shuffle_store.serve(listener);
        let (link, _beating) = (Arc::new(link()), heartbeats.start(&config, &pulse, folder.as_deref()));
        let ((running, stopped), working) = (oneshot::channel(), dispatcher.work(link.clone(), config));
        let dispatching = host.spawn(async move {
            let _running = running;
            working.await;
        });
        Ok(Self {
            name,
            addr,
            capacity,
            serving: Mutex::new(Some(serving)),
            presence: Mutex::new(Some(Presence { dispatching: Some((dispatching, stopped)), _link: link, _beating })),
            adoptions: Mutex::new(adoptions.unwrap_or_default()),
            retirement: own_folder.map(|it| Retirement { context: context.clone(), folder: Arc::new(it), grace }),
            context,
        })
    }

    /// Takes no more attempts, and returns once stopping would lose nothing. That takes as long as its tasks do.
    pub async fn drain(&self) {
        _ = self.context.draining.set(());
        self.context.drained.wait().await;
    }

    /// Call this when the worker's main process has gone. It returns once the attempts have ended, or have waited too long for
    /// the worker to be started again.
    pub async fn retire(&self) {
        let Some(retirement) = &self.retirement else { return };
        let context = &self.context;
        *self.serving.lock() = None;
        let is_idle = async {
            context.host.sleep(FAREWELL_TIME_MAX).await;
            context.holds_nothing() && !context.shuffle_store.has_unsaved()
        };
        let successor = tokio::select! {
            biased;
            () = self.drain() => None,
            true = is_idle => None,
            successor = retirement.await_successor() => successor,
        };
        let Some(successor) = successor else { return };
        retirement.let_runs_be_saved().await;
        let mut presence = self.presence.lock().take();
        // Or it might yet take an order, or news that the successor must hear.
        if let Some((dispatching, stopped)) = presence.as_mut().and_then(|it| it.dispatching.take()) {
            drop(dispatching);
            _ = stopped.await;
        }
        self.adoptions.lock().clear();
        context.held_attempts.forget_adopted();
        context.held_scripts.forget_adopted();
        tokio::select! {
            () = retirement.finish_under(successor, presence) => {}
            never = retirement.shed_runs() => match never {},
        }
    }

    /// Call this last. The scheduler hears that the worker stops on purpose, and so blames no task, and all attempts
    /// are ended and their files removed.
    pub async fn leave(&self) {
        _ = self.context.draining.set(());
        if self.presence.lock().is_some() {
            _ = self.context.host.timeout(FAREWELL_TIME_MAX, self.context.drain_heard.wait()).await;
        }
        // First, so that no task is said to have failed for being killed, and all can start elsewhere at once.
        self.context.held_attempts.stop_all();
        self.context.held_scripts.stop_all();
        (*self.presence.lock(), *self.serving.lock()) = (None, None);
        let adoptions = std::mem::take(&mut *self.adoptions.lock());
        futures::future::join_all(adoptions.into_iter().map(|it| it.end(&self.context.host))).await;
        if let Some(folder) = self.retirement.as_ref().map(|it| it.folder.clone()) {
            _ = self.context.host.timeout(CLEARING_TIME_MAX, self.context.host.blocking(move || folder.clear())).await;
        }
    }

    pub fn status(&self) -> WorkerStatus {
        let Resources { cores: slots, memory_bytes } = self.capacity;
        let busy_slots = slots.saturating_sub(self.context.slots.available_permits() as u32);
        WorkerStatus {
            name: self.name,
            addr: self.addr.clone(),
            slots,
            busy_slots,
            memory_bytes,
            sickness: None,
            counted: self.context.devices.offered.clone(),
            busy_counted: Default::default(),
            lagging_percent: None,
            draining: self.context.draining.initialized(),
        }
    }
}

impl Drop for Worker {
    fn drop(&mut self) {
        self.context.held_attempts.stop_all();
        self.context.held_scripts.stop_all();
    }
}
