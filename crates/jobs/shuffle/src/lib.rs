//! The map/reduce shuffle, with lineage-based recovery: it carries the output of maps to reduces, and runs a map again
//! if its output is lost.
//!
//! A map's sorted output is its *run*. The worker that made it, its *holder*, keeps it in memory or in a local file
//! that is never synced, and reduces fetch it from there. A run may be *saved* as well, as the content of its map's
//! "won" record in the filesystem, where it cannot be lost. A map that changed anything saves its run when it
//! commits. One that took long has it saved afterwards, in the background. When a task finds the scratch disk full, the runs on
//! it are saved and their files removed.
//!
//! # Why each map counts once
//!
//! Any other map commits nothing, and only tells the scheduler the fingerprint of its run. Until all maps have ended, a
//! run that is lost is simply made again, whatever the map prints the second time. Then one transaction of the
//! scheduler's *seals* the map stage. It writes the [`Seal`](pactfs_job_api::win::Seal), which names the run that
//! counts for each map by its fingerprint.
//!
//! 1. Sealing reads the "won" records, which take precedence, and removes a marker that every map's commit reads. So an
//!    attempt that changed something and one that did not can never both count.
//! 2. Reduces ask for runs by fingerprint, so all of them read the same ones. What was pushed to a reduce before the seal
//!    counts only if the seal names its fingerprint and its partition.
//!
//! # Why losing a run cannot change an answer
//!
//! A run that is lost after the seal is *recomputed*, in a transaction that is never committed. If the map prints
//! something else this time, the job *falls back*: it drops its seal and the work of its reduces, keeps the runs that
//! it still has, and begins a new [`Generation`](pactfs_job_api::runs::Generation). Nobody can see that, because:
//!
//! 3. A reduce that changes more than its own part of the output has all of the job's runs saved before it commits, and
//!    a job falls back only over a run that is not saved. So to revoke a reduce it is enough to remove its record and
//!    its unpublished part.
//! 4. Falling back renames the folder of "won" records, so nothing that began before can commit after.
//!
//! For example, map 3 prints random numbers, and the seal names its run `a1`. Reduce 0 reads `a1` and commits
//! `part-00000`. Then the holder dies before reduce 1 has read it. Map 3 runs again and makes `b7`, so the job falls
//! back. `part-00000` is removed, a new seal names `b7`, and both reduces run on that. The published output never mixes
//! the two.
//!
//! | module | owns |
//! |---|---|
//! | `reading` | fetching and merging a reduce's input in bounded memory |
//! | `store`, with `cut` and `relay` | the calls between workers |
//! | `pushing`, `inbox` | sending runs ahead while maps still run, and keeping what arrives |
//! | `detour` | reading through the filesystem when a holder cannot be reached |
//! | `job_runs`, `run` | the runs that a worker holds, in memory or in files |
//! | `saving` | runs in the filesystem |
//!
//! Which holder a reduce asks is decided by the scheduler, and described in [`pactfs_job_api::runs`].

#![forbid(unsafe_code)]

mod cut;
mod detour;
mod inbox;
mod job_runs;
mod pushing;
mod reading;
mod relay;
mod run;
mod saving;
mod store;

pub use reading::ReduceInput;
pub use run::Run;
pub use saving::{StoredRun, sort_and_store, store};
pub use store::ShuffleStore;
