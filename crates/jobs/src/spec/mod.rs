//! A job's spec: the TOML that a user writes, checked into what the scheduler and workers act on.
//!
//! The submitter parses it to find the files to ship, and the scheduler parses the same text again, trusting nobody.

mod glob;
mod parse;

use std::collections::BTreeMap;
use std::time::Duration;

use pactfs_records::Partitioning;
use pactfs_types::FsPath;
use serde::{Deserialize, Serialize};

pub use self::glob::Glob;
use crate::{Resources, Stage};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Spec {
    pub name: String,
    /// Files, folders or globs.
    pub input: Vec<FsPath>,
    pub format: Format,
    /// The block size, if none.
    /// Submission fills it in.
    pub split_bytes: Option<u64>,
    pub output: FsPath,
    pub replace: bool,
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
    pub setup: Option<Program>,
    pub map: Program,
    /// Only with `reduce`.
    pub combine: Option<Program>,
    pub reduce: Option<Reduce>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Format {
    #[default]
    Lines,
    Fastq,
    FastqInterleaved,
    /// One task for each file, with nothing on stdin.
    Files,
    /// One task for each file, which gets all of it as it is stored.
    Bytes,
    /// One task for each line that is not empty.
    EachLine,
}

impl Format {
    /// What a map's stdin carries, if it is a split of its file.
    pub fn records(self) -> Option<pactfs_records::Format> {
        match self {
            Self::Lines => Some(pactfs_records::Format::Lines),
            Self::Fastq => Some(pactfs_records::Format::Fastq),
            Self::FastqInterleaved => Some(pactfs_records::Format::FastqInterleaved),
            Self::Bytes => Some(pactfs_records::Format::Bytes),
            Self::Files | Self::EachLine => None,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Program {
    pub command: String,
    pub mount: bool,
    pub data: bool,
    pub needs: Resources,
    /// Files, folders or globs below the working folder.
    pub outputs: Vec<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reduce {
    pub program: Program,
    pub tasks: u32,
    pub partition: Partition,
}

impl Reduce {
    pub fn partitioning(&self) -> Partitioning {
        match self.partition {
            Partition::Hash => Partitioning::Hash { parts: self.tasks },
            Partition::Range => Partitioning::Range { parts: self.tasks },
        }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Partition {
    #[default]
    Hash,
    Range,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mistake {
    pub line: u32,
    pub message: String,
}

/// The lines of whatever can be found wrong only later, by looking at a disk or at the filesystem.
#[derive(Debug)]
pub struct Lines {
    pub name: u32,
    /// One for each of `Spec::input`.
    pub input: Vec<u32>,
    pub output: u32,
    pub after: u32,
    /// The local files of all stages.
    pub files: Vec<(String, u32)>,
    /// The stages' `cores` and `memory`.
    pub resources: [u32; 3],
}

impl Spec {
    /// Whether any stage asks for a mount.
    pub fn mounts(&self) -> bool {
        self.programs().any(|program| program.mount)
    }

    /// Whether any stage asks for `$PACTFS_DATA`.
    pub fn reads_data(&self) -> bool {
        self.programs().any(|program| program.data)
    }

    fn programs(&self) -> impl Iterator<Item = &Program> {
        let reduce = self.reduce.as_ref().map(|reduce| &reduce.program);
        self.setup.iter().chain([&self.map]).chain(&self.combine).chain(reduce)
    }

    pub fn outputs(&self, stage: Stage) -> &[String] {
        let program = match stage {
            Stage::Setup => self.setup.as_ref(),
            Stage::Map => Some(&self.map),
            Stage::Reduce => self.reduce.as_ref().map(|reduce| &reduce.program),
        };
        program.map_or(&[], |program| &program.outputs)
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
