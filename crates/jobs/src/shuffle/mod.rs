//! How maps' output reaches reduces.
//!
//! A map's sorted *run* is in one of two places, and its index is always in the note of the map's "won" record.
//!
//! - *Saved*: it is the content of that record, a file with two copies. It cannot be lost.
//! - *Shelved*: the worker that made it holds it, never synced, and the note has its fingerprint. If that worker is
//!   lost the map is *recomputed*: run again in a transaction that is never committed.
//!
//! A map may print something else the second time. Then the job *falls back*: the wins that rest on shelved runs are
//! revoked, and those tasks are done again with every run saved. That is invisible, because of three rules:
//!
//! 1. Only a map that did not use its transaction shelves its run. So revoking it is removing its record.
//! 2. A reduce that used its transaction has all of the job's runs saved before it commits, and a job falls back only
//!    over a run that is not. So revoking a reduce is removing its record and its unpublished part.
//! 3. Falling back renames the folder of "won" records, so nothing that began before can commit after.
//!
//! A shelf takes a run only when its map has committed it, or when it has that run's fingerprint. So all copies of a
//! map's run are alike, and the reduces of a published job all read the same ones.
//!
//! | file | owns |
//! |---|---|
//! | `routes` | which bytes each reduce reads, and from whom |
//! | `reading` | fetching and merging them in bounded memory |
//! | `depot` | a worker's shelves, and the calls between workers |
//! | `detour` | going round a holder that cannot be reached |
//! | `run` | one shelved run, in memory or in a file |
//! | `saving` | putting runs in the filesystem |

mod depot;
mod detour;
mod reading;
mod routes;
mod run;
mod saving;

use std::time::Duration;

use serde::{Deserialize, Serialize};

pub use depot::Depot;
pub use detour::{Saving, Starved};
pub use routes::{Holder, ReduceInput, Routes};
pub use run::Run;
pub use saving::store_run;

/// A larger run is saved, since it is held whole until its map has committed.
const SHELVED_BYTES_MAX: u64 = 128 << 20;
/// A run that took longer to make is saved, since reduces would wait as long for its recomputation.
const SHELVED_WORK_MAX: Duration = Duration::from_secs(30);

/// Where a job's maps may put their runs. It changes at most once, when the job falls back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Shuffle {
    Workers,
    Filesystem,
}

impl Shuffle {
    /// Whether a map that did not use its transaction should shelve its run. An empty one costs nothing to save.
    pub fn shelves(self, run_bytes: u64, work: Duration) -> bool {
        self == Self::Workers && (1..=SHELVED_BYTES_MAX).contains(&run_bytes) && work <= SHELVED_WORK_MAX
    }
}

/// What it takes to recompute a run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Recipe {
    /// The winner's `PACTFS_ATTEMPT`, which a recomputation is given too.
    pub attempt: u32,
    pub fingerprint: u128,
}
