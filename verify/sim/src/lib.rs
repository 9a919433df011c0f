//! A deterministic simulator: the production namenode, arbiter, datanode and client, in one thread, from a seed.
//! With `--jobs` it runs schedulers and workers too, and its clients submit jobs in place of their transactions.
//!
//! The seed decides the cluster's shape and settings, what clients do, every fault, and the order in which tasks run.
//! So a failure repeats exactly, with as much logging as is wanted, for as long as the code stays the same:
//!
//! ```text
//! scripts/simulate 0 --seeds 10000
//! scripts/simulate 0 --seeds 10000 --jobs
//! scripts/simulate 0 --seeds 10000 --reads
//! scripts/simulate 0 --seeds 10000 --scattered
//! scripts/simulate 0 --seeds 10000 --cramped
//! scripts/simulate 0 --seeds 10000 --streams
//! scripts/simulate 0 --seeds 10000 --coding
//! scripts/simulate 0 --seeds 10000 --fragments
//! scripts/simulate 0 --seeds 10000 --batch
//! scripts/simulate 0 --seeds 10000 --members
//! scripts/simulate 0 --seeds 10000 --leases
//! scripts/simulate 0 --seeds 10000 --open-files
//! scripts/simulate 0 --seeds 10000 --clones
//! scripts/simulate 0 --seeds 10000 --routes
//! scripts/simulate 4711 --log debug
//! ```
//!
//! | module | owns |
//! |---|---|
//! | `machine` | time, tasks, disks and the network, as `pactfs-host` asks for them |
//! | `knobs`, `world`, `boot` | one run's cluster, and the programs that start on it |
//! | `workload`, `history`, `model` | what clients do, what they saw, and what they should have |
//! | `jobs` | the jobs that they submit, and how their commands behave |
//! | `readers` | with `--reads`: jobs that read what others change, and are resumed and submitted again |
//! | `streams` | with `--streams`: long streams, which must survive a fault at any point of a block |
//! | `routes` | with `--routes`: crowds of readers, whose datanodes pass pieces to one another |
//! | `coding` | with `--coding` and `--fragments`: erasure coding, under the usual faults and under its own |
//! | `batch_record` | with `--batch`: which runs of batch scripts began, and what they wrote |
//! | `members` | with `--members`: adding and retiring namenodes, under the usual faults |
//! | `leases` | with `--leases`: machines that answer from leased folders, and must never be stale |
//! | `nemesis`, `wiretap` | faults, and aiming them |
//! | `story`, `rollback`, `check` | what must hold, and by when |
//!
//! It cannot see races between threads, since a task or a piece of blocking work runs until it waits. Nor does it run
//! TLS, the store's real engine, or a task's processes, pipes and folders.

#![forbid(unsafe_code)]

mod batch_record;
mod boot;
mod check;
mod coding;
mod dice;
mod history;
mod jobs;
mod knobs;
mod lease_record;
mod leases;
mod machine;
mod members;
mod model;
mod nemesis;
mod operator;
mod readers;
mod rollback;
mod routes;
#[cfg(test)]
mod scripts;
mod story;
mod streams;
mod wiretap;
mod workload;
mod world;

use std::ops::{ControlFlow, Range};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use pactfs_namespace::Thresholds;
use parking_lot::Mutex;

use crate::dice::Dice;
pub use crate::machine::running_task;
use crate::world::World;
pub use crate::world::{EventCounts, RunReport};

pub fn run(seed: u64) -> RunReport {
    let world = World::new(seed);
    tracing::debug!("{:?}", world.knobs);
    world.run(story::tell(world.clone()))
}

/// As [`run`], but its small files are truncated and copied in the ways that only huge ones otherwise are.
pub fn run_scattered(seed: u64) -> RunReport {
    let world = World::adjusted(seed, |knobs| knobs.namenode.thresholds = Thresholds::LEAST);
    tracing::debug!("{:?}", world.knobs);
    world.run(story::tell(world.clone()))
}

/// As [`run`], but every overwrite is a patch, and commits soon have to wait for folding. Some seeds keep files open too.
pub fn run_patched(seed: u64) -> RunReport {
    let world = World::adjusted(seed, |knobs| {
        knobs.has_open_files = seed.is_multiple_of(3);
        let others = if seed.is_multiple_of(2) { Thresholds::USUAL } else { Thresholds::LEAST };
        knobs.namenode.thresholds = Thresholds { patched_ranges_min: 1, unfolded_writes_max: 256, ..others };
    });
    tracing::debug!("{:?}", world.knobs);
    world.host.detach(story::count_patches(world.clone()));
    world.run(story::tell(world.clone()))
}

/// As [`run`], but files are also cut into tiny pieces and cloned, so that compaction relinks the clones.
pub fn run_clones(seed: u64) -> RunReport {
    let world = World::adjusted(seed, |knobs| {
        (knobs.has_tiny_clones, knobs.has_open_files) = (true, seed.is_multiple_of(3));
        knobs.namenode.block_manager.compaction_gap /= 4;
        // At two rows a batch, forgetting so many extents would outlast the run.
        knobs.namenode.upkeep_rows = knobs.namenode.upkeep_rows.max(32);
        knobs.namenode.thresholds = if seed.is_multiple_of(2) { Thresholds::USUAL } else { Thresholds::LEAST };
    });
    tracing::debug!("{:?}", world.knobs);
    world.run(story::tell(world.clone()))
}

/// As [`run`], but with memory for only a few transactions, so that they wait for it, and are evicted and replayed.
pub fn run_cramped(seed: u64) -> RunReport {
    let world = World::adjusted(seed, |knobs| {
        knobs.namenode.transaction_memory_bytes = 16 << 10 << (seed % 3);
        knobs.namenode.idle_before_eviction = knobs.namenode.upkeep_pause / 2;
    });
    tracing::debug!("{:?}", world.knobs);
    world.run(story::tell(world.clone()))
}

/// As [`run`], while namenodes are added and retired.
pub fn run_members(seed: u64) -> RunReport {
    let world = World::adjusted(seed, |knobs| knobs.add_spare_namenodes(&Dice::new(!seed)));
    tracing::debug!("{:?}", world.knobs);
    world.run(story::tell(world.clone()))
}

/// As [`run`], while clients keep files open under file pins.
pub fn run_open_files(seed: u64) -> RunReport {
    let world = World::adjusted(seed, |knobs| {
        knobs.has_open_files = true;
        if seed.is_multiple_of(3) {
            knobs.namenode.thresholds = Thresholds::LEAST;
        }
    });
    tracing::debug!("{:?}", world.knobs);
    world.run(story::tell(world.clone()))
}

pub fn run_jobs(seed: u64) -> RunReport {
    let world = World::adjusted(seed, |knobs| knobs.add_jobs(&Dice::new(!seed)));
    tracing::debug!("{:?}", world.knobs);
    world.run(story::tell_of_jobs(world.clone()))
}

/// Judges resuming and "up to date" by a plain model, beside one ordinary job.
pub fn run_reads(seed: u64) -> RunReport {
    let world = World::adjusted(seed, |knobs| {
        knobs.add_jobs(&Dice::new(!seed));
        knobs.jobs.truncate(1);
    });
    tracing::debug!("{:?}", world.knobs);
    world.run(story::tell_of_reads(world.clone()))
}

/// Judges that no run of a batch script starts twice, or writes once it is reported over.
pub fn run_batch(seed: u64) -> RunReport {
    let world = World::adjusted(seed, |knobs| {
        knobs.add_jobs(&Dice::new(!seed));
        knobs.workers.truncate(4);
        (knobs.jobs, knobs.has_batch_scripts) = (Vec::new(), true);
    });
    tracing::debug!("{:?}", world.knobs);
    world.run(story::tell_of_batch_scripts(world.clone()))
}

/// Judges that no answer from a leased folder is stale, or shows part of a transaction.
pub fn run_leases(seed: u64) -> RunReport {
    let world = World::adjusted(seed, |knobs| leases::adjust(knobs, &Dice::new(!seed)));
    tracing::debug!("{:?}", world.knobs);
    world.run(story::tell_of_leases(world.clone()))
}

/// Strikes at any point of blocks that are sent while they fill.
pub fn run_streams(seed: u64) -> RunReport {
    let world = World::adjusted(seed, |knobs| streams::adjust(knobs, &Dice::new(!seed)));
    tracing::debug!("{:?}", world.knobs);
    world.run(streams::tell(world.clone()))
}

/// Strikes at datanodes while all machines read the same files through them.
pub fn run_routes(seed: u64) -> RunReport {
    let world = World::adjusted(seed, |knobs| routes::adjust(knobs, &Dice::new(!seed)));
    tracing::debug!("{:?}", world.knobs);
    world.run(routes::tell(world.clone()))
}

/// As [`run`], in a larger cluster whose files are coded, and now and then decoded.
pub fn run_coding(seed: u64) -> RunReport {
    let world = World::adjusted(seed, |knobs| coding::add_datanodes(knobs, &Dice::new(!seed)));
    tracing::debug!("{:?}", world.knobs);
    world.host.detach(coding::change_policies(world.clone()));
    world.run(story::tell(world.clone()))
}

/// Takes as many fragments as a block can lose, and strikes while blocks are converted and rebuilt.
pub fn run_fragments(seed: u64) -> RunReport {
    let world = World::adjusted(seed, |knobs| coding::adjust(knobs, &Dice::new(!seed)));
    tracing::debug!("{:?}", world.knobs);
    world.run(coding::tell(world.clone()))
}

/// Runs `seeds` on so many threads, and hands each run to `each` until it has had enough.
pub fn run_all(
    run: fn(u64) -> RunReport,
    seeds: Range<u64>,
    threads: usize,
    each: impl FnMut(RunReport) -> ControlFlow<()> + Send,
) {
    let (next, each) = (AtomicU64::new(seeds.start), Mutex::new(each));
    let work = || {
        for seed in std::iter::repeat_with(|| next.fetch_add(1, Relaxed)).take_while(|seed| *seed < seeds.end) {
            let run = run(seed);
            if each.lock()(run).is_break() {
                next.store(seeds.end, Relaxed);
            }
        }
    };
    std::thread::scope(|scope| (0..threads).for_each(|_| _ = scope.spawn(work)));
}
