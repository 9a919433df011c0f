//! A job as the filesystem holds it. The scheduler keeps nothing on a disk of its own.
//!
//! ```text
//! /.pactfs/jobs/
//!     lease/TERM/               who schedules; a takeover renames it
//!     named/NAME/               note: the newest job of that name, running or ended; below it, pages of its timeline
//!     active/ID/                note: the `Job`, which only schedulers can read or change
//!         work/                 the submitter's, and closed to other users
//!             bundle            the files that the job ships
//!             out/              $PACTFS_OUT
//!             won/map-00017     made by the one attempt at that task that commits; note: its `Win`
//!                               (the folder is `won-so-far` while the job may yet fall back: see `shuffle`)
//!             published/        made by the transaction that renames `out`
//! ```
//!
//! A job runs for as long as `active/ID` exists. Every attempt writes below it, and so has read it: once the job has
//! ended no attempt can commit, and since an id is never used again, none ever will.

use std::fmt;

use bytes::Bytes;
use pactfs_records::RunIndex;
use pactfs_types::op::SYSTEM_FOLDER;
use pactfs_types::{Error, FsPath, InodeId, Result, User, wire};
use serde::{Deserialize, Serialize};

use crate::Stage;
use crate::shuffle::{Recipe, Shuffle};
use crate::spec::Spec;

/// Begins the note of a [`Win`]. A job may outlive the program that began it, and an index of another format may well
/// decode, to other offsets.
const WIN_FORMAT: &[u8] = b"win 2";

/// One scheduler's unbroken hold on the lease. Each takeover yields a larger one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Term(pub u64);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct JobId(pub Term, pub u64);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct AttemptId(pub Term, pub u64);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TaskId {
    pub stage: Stage,
    pub index: u32,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Job {
    pub id: JobId,
    pub spec: Spec,
    /// The submitter, with whose rights everything runs.
    pub user: User,
    /// The named snapshot that holds the input as it was at submission.
    pub pin: String,
    pub ships_files: bool,
    pub submitted_ms: u64,
    pub shuffle: Shuffle,
}

/// What a task's committed attempt did. The submitter could forge one, but would mislead only their own job.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Win {
    pub input_bytes: u64,
    pub output_bytes: u64,
    /// Of a map whose output goes to reduces.
    pub run: Option<RunIndex>,
    /// Of such a map, while its run is not in the filesystem.
    pub shelved: Option<Recipe>,
    /// Of a reduce that committed while some runs were not in the filesystem. It changed nothing but its part.
    pub provisional: bool,
    pub data_read: DataRead,
}

/// The files that a task opened through `data`, and the links that it read there.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum DataRead {
    Files(Vec<(FsPath, InodeId)>),
    /// Too many to record, so any change may have been to one of them.
    TooMany,
}

impl Default for DataRead {
    fn default() -> Self {
        Self::Files(Vec::new())
    }
}

impl Win {
    pub fn to_note(&self) -> Bytes {
        [WIN_FORMAT, &wire::encode(self)].concat().into()
    }

    pub fn from_note(note: &[u8]) -> Result<Self> {
        note.strip_prefix(WIN_FORMAT).and_then(|win| wire::decode(win).ok()).ok_or_else(|| {
            Error::corrupt(
                "a task's record is unreadable, as when another version of pactfs wrote it; run the job again",
            )
        })
    }

    pub fn is_revoked_by_falling_back(&self) -> bool {
        self.shelved.is_some() || self.provisional
    }
}

pub fn leases() -> FsPath {
    path(format_args!("lease"))
}

pub fn lease(term: Term) -> FsPath {
    path(format_args!("lease/{}", term.0))
}

/// Made by a standby that cannot reach the holder, who removes it to show that it lives.
pub fn challenge(term: Term) -> FsPath {
    path(format_args!("lease/{}/challenge", term.0))
}

pub fn names() -> FsPath {
    path(format_args!("named"))
}

pub fn active_jobs() -> FsPath {
    path(format_args!("active"))
}

impl JobId {
    pub fn folder(self) -> FsPath {
        path(format_args!("active/{self}"))
    }

    pub fn work(self) -> FsPath {
        path(format_args!("active/{self}/work"))
    }

    pub fn bundle(self) -> FsPath {
        path(format_args!("active/{self}/work/bundle"))
    }

    pub fn out(self) -> FsPath {
        path(format_args!("active/{self}/work/out"))
    }

    pub fn part(self, index: u32) -> FsPath {
        path(format_args!("active/{self}/work/out/part-{index:05}"))
    }

    pub fn published(self) -> FsPath {
        path(format_args!("active/{self}/work/published"))
    }
}

impl Job {
    pub fn wins(&self) -> FsPath {
        path(format_args!("active/{}/work/{}", self.id, self.wins_name()))
    }

    pub fn win(&self, task: TaskId) -> FsPath {
        path(format_args!("active/{}/work/{}/{}-{:05}", self.id, self.wins_name(), task.stage, task.index))
    }

    fn wins_name(&self) -> &'static str {
        match self.shuffle {
            Shuffle::Workers => "won-so-far",
            Shuffle::Filesystem => "won",
        }
    }
}

impl TaskId {
    /// The task whose [`Job::win`] has this name.
    pub fn of_win(name: &str) -> Option<Self> {
        let (stage, index) = name.split_once('-')?;
        let stage = Stage::ALL.into_iter().find(|known| known.to_string() == stage)?;
        Some(Self { stage, index: index.parse().ok()? })
    }
}

impl Stage {
    pub(crate) const ALL: [Self; 3] = [Self::Setup, Self::Map, Self::Reduce];
}

impl fmt::Display for JobId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}-{}", self.0.0, self.1)
    }
}

impl fmt::Display for AttemptId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}-{}", self.0.0, self.1)
    }
}

fn path(below_root: fmt::Arguments) -> FsPath {
    format!("/{SYSTEM_FOLDER}/jobs/{below_root}").parse().expect("made of plain words and numbers")
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Offsets were once stored whole. Read as differences, they would send each reduce to another's lines.
    #[test]
    fn a_win_of_an_older_format_is_refused() {
        let (section_ends, no_samples) = (vec![100u64, 200, 300], Vec::<u8>::new());
        let older = wire::encode(&(
            1000u64,
            300u64,
            Some((section_ends, no_samples)),
            None::<Recipe>,
            false,
            DataRead::TooMany,
        ));
        assert!(Win::from_note(&older).unwrap_err().message.contains("another version"));

        let win: Win = wire::decode(&older).unwrap();
        assert_eq!(Win::from_note(&win.to_note()).unwrap(), win);
    }
}
