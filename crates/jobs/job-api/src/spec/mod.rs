//! A job's spec: the TOML that a user writes, checked into what the scheduler and workers act on.
//!
//! The submitter parses it to find the files to ship, and the scheduler parses the same text again, trusting nobody.

mod parse;

use std::collections::BTreeMap;
use std::time::Duration;

use pactfs_records::Partitioning;
use pactfs_types::FsPath;
use pactfs_types::format::{Format, Since};
use serde::{Deserialize, Serialize};

use crate::counted::Counted;
use crate::queues::DEFAULT_QUEUE;
use crate::report::Stage;

pub const KEEP_REPLACED: Duration = Duration::from_secs(24 * 3600);
const KEEP_REPLACED_MAX: Duration = Duration::from_secs(3650 * 24 * 3600);
use crate::resources::Resources;

pub use crate::glob::Glob;

/// A job's spec, after it has been checked.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Spec {
    pub name: String,
    /// Files, folders or globs.
    pub input: Vec<FsPath>,
    pub format: InputFormat,
    /// The size of a map's input. The default is the block size.
    pub split_bytes: Option<u64>,
    pub output: FsPath,
    pub replace: bool,
    /// How long the output that it replaces is kept, if the spec says.
    #[serde(with = "Since::<2>")]
    pub keep_replaced: Option<Duration>,
    /// Names of the submitter's jobs that must publish first.
    pub after: Vec<String>,
    /// Whether a task that has failed for good lets the others finish, and their work is kept.
    pub keep_going: bool,
    pub max_attempts: u32,
    pub timeout: Option<Duration>,
    /// Whether a slow task may get a duplicate attempt.
    pub duplicates: bool,
    /// Variables for the tasks' commands.
    pub env: BTreeMap<String, String>,
    pub setup: Option<StageProgram>,
    pub map: StageProgram,
    /// Allowed only together with `reduce`.
    pub combine: Option<StageProgram>,
    pub reduce: Option<Reduce>,
    /// Whether BGZF may lack its empty last block.
    #[serde(with = "Since::<2>")]
    pub allow_missing_eof: bool,
    #[serde(with = "Since::<4>")]
    pub queue: Option<String>,
    /// Whether small files share a map, up to `split_bytes`.
    #[serde(with = "Since::<8>")]
    pub group_files: bool,
}

/// How a job's input files are divided among its maps.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum InputFormat {
    #[default]
    Lines,
    Fastq,
    FastqInterleaved,
    /// One task for each file, with nothing on stdin.
    Files,
    /// One task for each file, which gets all of it as it is stored.
    Bytes,
    /// One task for each line that is not blank.
    EachLine,
}

impl InputFormat {
    /// What a map's stdin carries, if it is a split of its file.
    pub fn records(self) -> Option<pactfs_records::RecordFormat> {
        match self {
            Self::Lines => Some(pactfs_records::RecordFormat::Lines),
            Self::Fastq => Some(pactfs_records::RecordFormat::Fastq),
            Self::FastqInterleaved => Some(pactfs_records::RecordFormat::FastqInterleaved),
            Self::Bytes => Some(pactfs_records::RecordFormat::Bytes),
            Self::Files | Self::EachLine => None,
        }
    }
}

/// The command of one stage, and what it needs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StageProgram {
    pub command: String,
    pub mount: bool,
    pub data: bool,
    /// Whether every file in `$PACTFS_DATA` seems to be the task's own. It implies `data`.
    #[serde(with = "Since::<2>")]
    pub own_data: bool,
    pub needs: Resources,
    /// Files, folders or globs below the working folder.
    pub outputs: Vec<String>,
    #[serde(with = "Since::<4>")]
    pub counted: Counted,
    /// As `outputs`, but kept with the attempt's stderr, whether it fails or not.
    #[serde(with = "Since::<4>")]
    pub logs: Vec<String>,
    /// A local folder at which the worker shows the mount, besides the site path. It implies `mount`.
    #[serde(with = "Since::<8>")]
    pub mount_at: Option<String>,
    #[serde(with = "Since::<8>")]
    pub snapshot_isolation: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reduce {
    pub program: StageProgram,
    pub tasks: u32,
    pub partition: PartitionMethod,
}

impl Reduce {
    pub fn partitioning(&self) -> Partitioning {
        match self.partition {
            PartitionMethod::Hash => Partitioning::Hash { parts: self.tasks },
            PartitionMethod::Range => Partitioning::Range { parts: self.tasks },
        }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum PartitionMethod {
    #[default]
    Hash,
    Range,
}

/// An error in a spec, with the line on which it is.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mistake {
    pub line: u32,
    pub message: String,
}

/// Where each setting is in the spec's text, for mistakes that are found only later, on a disk or in the filesystem.
#[derive(Debug)]
pub struct Lines {
    pub name: u32,
    /// One for each of `Spec::input`.
    pub input: Vec<u32>,
    pub output: u32,
    pub after: u32,
    pub queue: u32,
    /// The local files of all stages.
    pub files: Vec<(String, u32)>,
    /// The stages' `resources`, `cores` and `memory`.
    pub resources: [u32; 3],
}

impl Spec {
    /// Whether the stage's tasks only print their input. The job's `env` could give `cat` another meaning.
    pub fn is_identity(&self, stage: Stage) -> bool {
        let program = match stage {
            Stage::Setup => None,
            Stage::Map => Some(&self.map).filter(|_| self.combine.is_none()),
            Stage::Reduce => self.reduce.as_ref().map(|reduce| &reduce.program),
        };
        self.env.is_empty() && program.is_some_and(|program| program.command.trim_ascii() == "cat" && !program.mount)
    }

    /// Whether any stage asks for a mount.
    pub fn mounts(&self) -> bool {
        self.programs().any(|program| program.mount)
    }

    /// Whether any stage asks for `$PACTFS_DATA`.
    pub fn reads_data(&self) -> bool {
        self.programs().any(|program| program.data)
    }

    /// Whether any stage asks to own all of `$PACTFS_DATA`.
    pub fn owns_data(&self) -> bool {
        self.programs().any(|program| program.own_data)
    }

    pub fn replaced_is_kept_for(&self) -> Duration {
        self.keep_replaced.unwrap_or(KEEP_REPLACED).min(KEEP_REPLACED_MAX)
    }

    /// The oldest format that can store it.
    pub fn oldest_format(&self) -> Format {
        if self.group_files || self.programs().any(|it| it.mount_at.is_some() || it.snapshot_isolation) {
            Format(8)
        } else if self.queue.is_some() || self.programs().any(|it| !it.counted.is_empty() || !it.logs.is_empty()) {
            Format(4)
        } else if self.owns_data() || self.keep_replaced.is_some() || self.allow_missing_eof {
            Format(2)
        } else {
            Format::FIRST
        }
    }

    fn programs(&self) -> impl Iterator<Item = &StageProgram> {
        let reduce = self.reduce.as_ref().map(|reduce| &reduce.program);
        self.setup.iter().chain([&self.map]).chain(&self.combine).chain(reduce)
    }

    pub fn program(&self, stage: Stage) -> Option<&StageProgram> {
        match stage {
            Stage::Setup => self.setup.as_ref(),
            Stage::Map => Some(&self.map),
            Stage::Reduce => self.reduce.as_ref().map(|reduce| &reduce.program),
        }
    }

    pub fn outputs(&self, stage: Stage) -> &[String] {
        self.program(stage).map_or(&[], |program| &program.outputs)
    }

    pub fn logs(&self, stage: Stage) -> &[String] {
        self.program(stage).map_or(&[], |program| &program.logs)
    }

    pub fn counted(&self, stage: Stage) -> &Counted {
        self.program(stage).map_or(Counted::NONE, |program| &program.counted)
    }

    pub fn queue(&self) -> &str {
        self.queue.as_deref().unwrap_or(DEFAULT_QUEUE)
    }

    /// What a task of this stage needs. A map's also runs `combine`.
    pub fn needs(&self, stage: Stage) -> Resources {
        let programs = match stage {
            Stage::Setup => [self.setup.as_ref(), None],
            Stage::Map => [Some(&self.map), self.combine.as_ref()],
            Stage::Reduce => [self.reduce.as_ref().map(|reduce| &reduce.program), None],
        };
        programs.into_iter().flatten().map(|program| program.needs).fold(Resources::ONE_CORE, Resources::max)
    }
}

/// The names or patterns that an entry of `outputs` is made of. `.` has none, and means the whole working folder.
pub fn glob_parts(output: &str) -> impl Iterator<Item = &str> {
    output.split('/').filter(|part| !matches!(*part, "" | "."))
}
