//! The vocabulary of the shuffle, which the scheduler and workers share. `pactfs-shuffle` explains the design.
//!
//! A *run* is the sorted output of one map. Its *holder* is the worker that keeps it and serves it to the reduces. A
//! run is *saved* if it is in the filesystem too, and *lost* if it is not saved and has no holder.

mod grid;
mod push_plan;
mod routes;

use std::fmt;
use std::time::Duration;

use pactfs_records::KeySample;
use serde::{Deserialize, Serialize};

pub use self::grid::Grid;
pub use self::push_plan::{Home, PushPlan};
pub use self::routes::{Holder, Routes, RoutesId, RunId};

/// Work that took less is never worth saving a run for.
const UNSAVED_WORK: Duration = Duration::from_secs(30);
/// Nor is work that took less than this many times as long as the saving would.
const WORK_PER_SAVING_MIN: u32 = 4;
/// What a busy worker can be expected to save in a second, beside all else that it sends.
const SAVED_BYTES_PER_SECOND: f64 = 8e6;

/// About how long a worker takes to save runs of this size.
pub fn saving_time(bytes: u64) -> Duration {
    Duration::from_secs_f64(bytes as f64 / SAVED_BYTES_PER_SECOND)
}

/// Whether losing this much work would be dear, so that runs of this size on one worker are worth saving to protect it. The
/// work is a map's own, or that of the reduces which have read the runs.
pub fn is_worth_saving(work: Duration, bytes: u64) -> bool {
    work >= UNSAVED_WORK.max(saving_time(bytes) * WORK_PER_SAVING_MIN)
}

/// Where a job's maps may leave their runs. A job that has fallen back saves them all.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Shuffle {
    Workers,
    Filesystem,
}

/// How often a job has fallen back. Nothing that an attempt of an earlier generation has yet to commit counts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Generation(pub u32);

/// What a map reports of its run.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RunSummary {
    pub recipe: Recipe,
    /// Whether the map has a "won" record, with the run as its content.
    pub saved: bool,
    pub sample: KeySample,
}

/// What it takes to recompute a run.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Recipe {
    /// The `PACTFS_ATTEMPT` that made it, which a recomputation is given too.
    pub attempt: u32,
    pub fingerprint: u64,
}

/// Whether some runs are saved. The variants go from best to worst, and a set of runs is in the worst state that any of
/// them is in.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Saving {
    Done,
    UnderWay,
    Lost,
}

impl Saving {
    /// Begins a holder's error if its runs are well, and only the filesystem or a quota has no room for them.
    pub const NO_ROOM: &str = "there is no room for its runs";
}

/// The error of a reduce whose input is lost. Its text continues a sentence that begins "the attempt".
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Starved(pub String);

impl fmt::Display for Starved {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.0)
    }
}

impl std::error::Error for Starved {}
