//! The shuffle: how maps' output reaches reduces, and why losing it cannot change an answer.
//!
//! A map's sorted output is its *run*. The worker that made it, its *holder*, keeps it on a *shelf*, never synced, and
//! reduces fetch it from there. A run may be *saved* as well, as the content of its map's "won" record in the filesystem,
//! where it cannot be lost. A map that changed anything, or that was long or large, saves its run when it commits.
//!
//! Any other map commits nothing. It only tells the scheduler of its run's fingerprint, and until all maps have ended a run
//! that is lost is simply made again, whatever the map prints the second time. Then one transaction of the scheduler's
//! *seals* the map stage. It writes the [`Seal`], which names by its fingerprint the run of each map that counts.
//!
//! 1. Sealing reads the "won" records, which take precedence, and removes a marker that every map's commit reads. So an
//!    attempt that changed something and one that did not can never both count.
//! 2. Reduces ask for runs by fingerprint, so all of them read the same ones.
//!
//! A run that is lost after that is *recomputed*, in a transaction that is never committed. If the map prints something
//! else, the job *falls back*: it drops its seal and its reduces' work, keeps the runs that it still has, and begins a
//! new [`Generation`]. That is invisible, because:
//!
//! 3. A reduce that changes more than its part has all of the job's runs saved before it commits, and a job falls back only
//!    over a run that is not. So revoking a reduce is removing its record and its unpublished part.
//! 4. Falling back renames the folder of "won" records, so nothing that began before can commit after.
//!
//! | file | owns |
//! |---|---|
//! | `routes`, `grid` | whom each reduce asks |
//! | `reading` | fetching and merging its input in bounded memory |
//! | `depot`, with `cut` and `relay` | the calls between workers |
//! | `detour` | going round a holder that cannot be reached |
//! | `shelf`, `run` | a worker's runs, in memory or in files |
//! | `saving` | runs in the filesystem |

mod cut;
mod depot;
mod detour;
mod grid;
mod reading;
mod relay;
mod routes;
mod run;
mod saving;
mod shelf;

use std::sync::Arc;
use std::time::Duration;

use pactfs_records::{KeySample, Partition};
use serde::{Deserialize, Serialize};

use crate::job::Win;
pub use depot::Depot;
pub use detour::{Saving, Starved};
pub use reading::ReduceInput;
pub use routes::{Holder, Routes, RunId};
pub use run::Run;
pub use saving::{StoredRun, sort_and_store, store};

/// Work that took longer is protected by saving runs: a map's own, or all of them once the reduces have run this long.
pub const UNSAVED_WORK_MAX: Duration = Duration::from_secs(30);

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

/// The outcome of a job's map stage. With it a new scheduler takes up the reduces without working anything out again.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Seal {
    /// By reduce.
    pub partitions: Arc<[Partition]>,
    /// By map, [abridged](Win::abridged) and without their samples.
    pub wins: Vec<Win>,
}

impl Seal {
    /// `wins` are in the order of their maps. It blocks.
    pub fn new(partitioning: pactfs_records::Partitioning, wins: &[Arc<Win>]) -> Self {
        let partitions = partitioning.partitions(wins.iter().filter_map(|win| Some(&win.run.as_ref()?.sample)));
        Self { partitions: partitions.into(), wins: wins.iter().map(|win| win.abridged().without_sample()).collect() }
    }
}
