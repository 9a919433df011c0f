//! What a user submits: a small [`ScriptSpec`], by which a script is scheduled, and a [`ScriptBody`], which only its worker needs.

use std::collections::BTreeMap;
use std::fmt;
use std::str::FromStr;
use std::time::Duration;

use bytes::Bytes;
use pactfs_types::{Error, NodeName};
use serde::{Deserialize, Serialize};

use crate::resources::Resources;

/// Slurm's `MaxArraySize`: every index of an array is below it.
pub const ARRAY_SIZE_MAX: u32 = 100_001;
/// For a script with its arguments and environment.
pub const SCRIPT_BYTES_MAX: usize = 4 << 20;
/// As a submitted time limit, it asks for none. Without one a script gets its queue's default.
pub const UNLIMITED: Duration = Duration::MAX;

/// Counts from 1, and is never used again. Each task of an array has its own. Since format 4.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ScriptId(pub u64);

/// `ID` or `ID_INDEX`. An array's id with no index means all of its tasks. Since format 4.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ScriptRef {
    pub id: ScriptId,
    pub index: Option<u32>,
}

/// Since format 4.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ScriptSpec {
    pub name: String,
    /// Empty for the default queue, whose name the scheduler then fills in.
    pub queue: String,
    /// In all, whatever the number of Slurm's tasks.
    pub needs: Resources,
    /// Counted resources, such as `gpu`.
    pub counted: BTreeMap<String, u32>,
    /// The workers that it must avoid.
    pub excluded: Vec<NodeName>,
    /// Unless this is empty, it runs on one of these.
    pub only_on: Vec<NodeName>,
    /// It starts no sooner, in milliseconds since 1970.
    pub begin_ms: Option<u64>,
    pub time_limit: Option<Duration>,
    pub warning: Option<Warning>,
    /// Whether it runs again when its run is lost. Otherwise it is never preempted.
    pub requeue: bool,
    /// Whether each run is one transaction.
    pub atomic: bool,
    /// Whether it is submitted held, and waits to be released.
    pub hold: bool,
    pub array: Option<ArraySpec>,
    pub dependencies: Dependencies,
    /// Whether it is cancelled once they can never be satisfied.
    pub kill_on_invalid_dependency: bool,
    pub account: String,
    pub comment: String,
    /// Where it runs: an absolute path, as a machine sees it.
    pub folder: String,
    /// The script's path when it was submitted, if it had one. It is only shown.
    pub command: String,
    /// A pattern for [`ScriptStatus::stdout_path`](super::ScriptStatus::stdout_path). Empty for Slurm's default.
    pub stdout: String,
    /// Likewise. Empty for the same file as `stdout`.
    pub stderr: String,
    /// Whether those files are appended to. Otherwise each run empties them first.
    pub append: bool,
    /// A worker of this size will do as well as those of `only_on`, which then are those that were up when it was submitted.
    #[serde(with = "pactfs_types::format::Since::<7>")]
    pub or_on_size: Option<WorkerSize>,
    /// Its queue's limit, or 0, which the scheduler fills in. It binds a script that reserves no memory.
    #[serde(with = "pactfs_types::format::Since::<8>")]
    pub memory_max_bytes: u64,
    /// Whether it runs what its user's terminal says, in place of its body's script. It is cancelled if that user goes.
    #[serde(with = "pactfs_types::format::Since::<8>")]
    pub is_interactive: bool,
}

/// Since format 7.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct WorkerSize {
    pub cores: u32,
    /// Machines of one kind differ by a few pages.
    memory_gib: u64,
}

impl WorkerSize {
    pub fn of(capacity: Resources) -> Self {
        Self { cores: capacity.cores, memory_gib: capacity.memory_bytes >> 30 }
    }
}

/// It holds secrets, so only its owner, administrators and its worker are given it. Since format 4.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ScriptBody {
    /// It begins with `#!`.
    pub script: Bytes,
    pub arguments: Vec<Bytes>,
    /// Each is `NAME=VALUE`. The submitter adds those of Slurm's variables that only it knows, such as `SLURM_SUBMIT_DIR`.
    pub environment: Vec<Bytes>,
    pub umask: u32,
}

/// Since format 4.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ArraySpec {
    /// Rising, and not empty. The scheduler takes them out, so a status has none.
    pub indexes: Vec<u32>,
    /// The `%` limit.
    pub running_max: Option<u32>,
}

/// Since format 4.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Dependencies {
    pub list: Vec<Dependency>,
    /// Whether one is enough, as with `?` between them.
    pub any: bool,
    /// Whether it also waits for the end of its user's earlier scripts of the same name.
    pub singleton: bool,
}

/// Since format 4.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Dependency {
    pub condition: Condition,
    pub on: ScriptRef,
}

/// Since format 4.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Condition {
    /// It has started, or was cancelled.
    After,
    AfterAny,
    AfterOk,
    /// It has ended, and it or one of its tasks did not complete.
    AfterNotOk,
}

/// A signal that is sent some time before the time limit. Since format 4.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Warning {
    pub signal: ScriptSignal,
    pub before: Duration,
}

/// Since format 4.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ScriptSignal {
    /// As Linux numbers them.
    pub number: u8,
    pub target: SignalTarget,
}

/// Since format 4.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SignalTarget {
    /// What `srun` has started. That is Slurm's default.
    Steps,
    /// The script's own process alone: `B:`, or `scancel --batch`.
    Shell,
    /// `scancel --full`.
    All,
}

impl Default for ScriptSpec {
    fn default() -> Self {
        Self {
            name: "sbatch".into(),
            queue: String::new(),
            needs: Resources::ONE_CORE,
            counted: BTreeMap::new(),
            excluded: Vec::new(),
            only_on: Vec::new(),
            or_on_size: None,
            memory_max_bytes: 0,
            is_interactive: false,
            begin_ms: None,
            time_limit: None,
            warning: None,
            requeue: true,
            atomic: false,
            hold: false,
            array: None,
            dependencies: Dependencies::default(),
            kill_on_invalid_dependency: false,
            account: String::new(),
            comment: String::new(),
            folder: "/".into(),
            command: String::new(),
            stdout: String::new(),
            stderr: String::new(),
            append: false,
        }
    }
}

impl fmt::Debug for ScriptBody {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("ScriptBody(..)")
    }
}

impl fmt::Display for ScriptId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

impl From<ScriptId> for ScriptRef {
    fn from(id: ScriptId) -> Self {
        Self { id, index: None }
    }
}

impl fmt::Display for ScriptRef {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}", self.id)?;
        self.index.map_or(Ok(()), |index| write!(f, "_{index}"))
    }
}

impl FromStr for ScriptRef {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        let (id, index) = text.split_once('_').map_or((text, None), |(id, index)| (id, Some(index)));
        match (id.parse(), index.map(str::parse).transpose()) {
            (Ok(id), Ok(index)) => Ok(Self { id: ScriptId(id), index }),
            _ => Err(Error::invalid(format!("{text:.80} is not a job id, such as 17 or 17_3"))),
        }
    }
}

impl Condition {
    pub const ALL: [Self; 4] = [Self::After, Self::AfterAny, Self::AfterOk, Self::AfterNotOk];

    /// As `--dependency` has it.
    pub fn name(self) -> &'static str {
        match self {
            Self::After => "after",
            Self::AfterAny => "afterany",
            Self::AfterOk => "afterok",
            Self::AfterNotOk => "afternotok",
        }
    }
}
