//! A worker's settings.

use std::ops::Range;
use std::path::PathBuf;
use std::time::Duration;

use pactfs_client::Options;
use pactfs_job_api::protocol::SchedulerTimeouts;
use pactfs_job_api::{Counted, Resources};
use pactfs_types::NodeName;
use pactfs_types::config::Roster;

const SORT_BYTES_MIN: usize = 64 << 20;
const RUN_BYTES_PER_SLOT_MIN: usize = 16 << 20;
/// Enough to sort what a map prints for a split of 256 MiB.
const SHUFFLE_BYTES_PER_SLOT_MAX: u64 = 512 << 20;

pub struct WorkerConfig {
    pub name: NodeName,
    pub roster: Roster,
    /// For tasks' working folders, sorts and runs. Keep no keys in it.
    pub folder: PathBuf,
    pub slots: u32,
    /// For tasks to reserve. By default, all of the machine's.
    pub memory_bytes: u64,
    pub counted: Counted,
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
    /// A link in `data` that points into one of these leads to this machine's own files.
    pub machine_folders: Vec<PathBuf>,
    /// Further names to which this program answers, for batch scripts to find on their `PATH`.
    pub slurm_commands: &'static [&'static str],
    /// Whether the cgroup that it starts in has been delegated to it.
    pub owns_cgroup: bool,
    /// How long an attempt waits for datanodes, or for a coordinator that others can reach, before it is cut short.
    pub timeout: Duration,
    /// As [`SchedulerTimeouts::worker_grace`].
    pub grace: Duration,
    /// How long attempts wait for a worker that has gone to be started again.
    pub restart_grace: Duration,
    /// How many connections to datanodes it opens before any task needs them, and keeps.
    pub standing_connections: usize,
}

impl WorkerConfig {
    pub const TASK_PROCESSES: u32 = 4096;

    pub fn new(name: NodeName, roster: Roster, folder: PathBuf, slots: u32, host: String, addr: String) -> Self {
        let memory_bytes = pactfs_host::memory_bytes();
        Self {
            name,
            roster,
            folder,
            slots,
            memory_bytes,
            counted: Counted::default(),
            host,
            addr,
            task_accounts: None,
            hides_processes: false,
            cluster: String::new(),
            timeout: Options::default().timeout,
            grace: SchedulerTimeouts::default().worker_grace,
            restart_grace: Duration::from_secs(60),
            standing_connections: 0,
            task_processes: Self::TASK_PROCESSES,
            task_scratch_bytes: None,
            machine_folders: Vec::new(),
            slurm_commands: &[],
            owns_cgroup: false,
        }
    }

    /// The memory that one sort or merge may use before it turns to the disk. It is taken only as needed.
    pub(crate) fn sort_bytes(&self) -> usize {
        self.shuffle_bytes_per_slot().max(SORT_BYTES_MIN)
    }

    /// The memory for maps' runs that wait for their reduces. Further ones go to the disk. As much again holds what
    /// other workers push here.
    pub(crate) fn run_memory_bytes(&self) -> usize {
        self.shuffle_bytes_per_slot().max(RUN_BYTES_PER_SLOT_MIN) * self.slots as usize
    }

    /// Sorts, runs and pushes each get an eighth of the memory. `memory_bytes` may promise tasks more than the machine has.
    fn shuffle_bytes_per_slot(&self) -> usize {
        let eighth = self.memory_bytes.min(pactfs_host::memory_bytes()) / 8;
        (eighth / u64::from(self.slots.max(1))).min(SHUFFLE_BYTES_PER_SLOT_MAX) as usize
    }

    /// The memory for the indexes of shelved runs. Further runs are saved, and as much again caches the indexes of those.
    pub(crate) fn index_bytes(&self) -> usize {
        (self.memory_bytes / 64).min(128 << 20) as usize
    }

    pub(crate) fn capacity(&self) -> Resources {
        Resources { cores: self.slots, memory_bytes: self.memory_bytes }
    }
}
