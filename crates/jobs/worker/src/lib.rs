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
//! | `dispatcher` | enrolling with the scheduler, and carrying out its orders |
//! | `attempt` | one attempt, from its input to its commit |
//! | `context` | what all attempts share |
//! | `reporting` | heartbeats, and what the scheduler has yet to hear |
//! | `streams` | a command's stdin, stdout and stderr, and its timeout |
//! | `outputs` | the files that a task leaves for its job's output |
//! | `data` | the read-only folder that shows a job's snapshot |
//! | `work_directory`, with `accounts` and `program` | local folders, and the accounts that keep users apart |
//! | `leftovers`, `solitude` | removing what an account leaves behind, and running one at a time where processes cannot be hidden |
//! | `supervisor` | starting a command's processes, limiting them, and making sure that they end |
//! | `config`, `error`, `script`, `trees` | settings, an attempt's errors, the simulator's stand-in for commands, and tree walks |

#![deny(unsafe_code)]

mod accounts;
mod attempt;
mod config;
mod context;
mod data;
mod dispatcher;
mod error;
#[expect(unsafe_code, reason = "it removes System V objects with raw calls")]
mod leftovers;
mod outputs;
#[expect(unsafe_code, reason = "it reads this program's ELF headers")]
mod program;
mod reporting;
mod script;
mod solitude;
mod streams;
#[expect(unsafe_code, reason = "it acts between fork and exec, and makes raw system calls on processes")]
mod supervisor;
mod trees;
mod units;
mod work_directory;
#[expect(unsafe_code, reason = "it takes on an account's rights with setfsuid")]
mod working_folder;

use std::io;
use std::sync::Arc;

use pactfs_client::{Client, Commands, Options};
use pactfs_host::{Host, Listener, Network, Task};
use pactfs_job_api::link::SchedulerLink;
use pactfs_job_api::{Resources, WorkerStatus};
use pactfs_records::SortBudget;
use pactfs_shuffle::ShuffleStore;
use pactfs_types::NodeName;
use tokio::sync::{Semaphore, SetOnce};

use crate::context::{Processes, Runner, WorkerContext};
use crate::data::Data;
use crate::dispatcher::OrderDispatcher;
use crate::reporting::held_attempts::HeldAttempts;
use crate::reporting::kept_lines::KeptLines;
use crate::reporting::log_tails::LogTails;
use crate::supervisor::pool::SupervisorPool;
use crate::work_directory::WorkDirectory;

pub use crate::config::WorkerConfig;
pub use crate::reporting::heartbeat::HeartbeatSide;
pub use crate::script::{Script, ScriptInput, ScriptOutput};
pub use crate::supervisor::descendants::Descendants;
pub use crate::supervisor::launch::restore_withheld;
pub use crate::supervisor::{WAITING_NAME, become_supervisor_if_asked};

const CACHE_BYTES_PER_SLOT: u64 = 32 << 20;
/// Enough for the longest log of requests that one task may have.
const REQUEST_MEMORY_MIN: u64 = 1 << 30;

/// Runs until dropped. Its program must call [`become_supervisor_if_asked`], and start no processes of its own.
pub struct Worker {
    name: NodeName,
    addr: String,
    capacity: Resources,
    context: Arc<WorkerContext>,
    _serving: Task,
    _working: Task,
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
        Self::start_with(host, network, listener, heartbeats, config, runner)
    }

    /// For the simulator: a worker that starts no process and uses no folder. Its runs must fit in `run_memory_bytes`.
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
        let work_directory = runner.processes().map(|processes| &processes.work_directory);
        let (runs, scratch) = work_directory.map(|it| (it.folder().join("runs"), it.scratch())).unwrap_or_default();
        let folder = work_directory.map(|work_directory| work_directory.folder().to_owned());
        let context = Arc::new(WorkerContext {
            host: host.clone(),
            slots: Semaphore::new(config.slots as usize),
            uploads: Arc::new(Semaphore::new(config.slots as usize)),
            budget: SortBudget { memory_bytes: config.sort_bytes, scratch },
            runner,
            held_attempts: HeldAttempts::default(),
            kept_lines: KeptLines::default(),
            log_tails: LogTails::default(),
            outages: Default::default(),
            draining: SetOnce::new(),
            drained: SetOnce::new(),
            shuffle_store: Arc::new(ShuffleStore::open(
                &host,
                &network,
                link(),
                config.name,
                runs,
                (config.run_memory_bytes, config.index_bytes()),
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
        let client = Client::new(host.clone(), network.clone(), &config.roster, options);
        let dispatcher = OrderDispatcher::new(context.clone(), client);
        Ok(Self {
            name: config.name,
            addr: config.addr.clone(),
            capacity: config.capacity(),
            _serving: context.shuffle_store.serve(listener),
            context,
            _beating: heartbeats.start(&config, folder.as_deref()),
            _working: host.spawn(dispatcher.work(link(), config)),
        })
    }

    /// Takes no more attempts, and returns once stopping would lose nothing. That takes as long as its tasks do.
    pub async fn drain(&self) {
        _ = self.context.draining.set(());
        self.context.drained.wait().await;
    }

    pub fn status(&self) -> WorkerStatus {
        let Resources { cores: slots, memory_bytes } = self.capacity;
        let busy_slots = slots.saturating_sub(self.context.slots.available_permits() as u32);
        WorkerStatus { name: self.name, addr: self.addr.clone(), slots, busy_slots, memory_bytes, sickness: None, draining: self.context.draining.initialized() }
    }
}

impl Drop for Worker {
    fn drop(&mut self) {
        self.context.held_attempts.stop_all();
    }
}
