//! When a job's shuffle [is pushed](PushPlan) while its maps run, in which partitions, and to which homes.
//!
//! Pushing pays if the bytes take long to send, and come in pieces that are worth a message each. The split points of a sort must
//! then be chosen from the maps that have ended so far. That is tried only if the points from one half of those suit the other
//! half, which they do not if the input is sorted already. The seal keeps the points if they suit all maps, and otherwise what
//! was pushed is wasted.

use std::sync::Arc;

use pactfs_job_api::runs::{Grid, Home, PushPlan};
use pactfs_job_api::win::Win;
use pactfs_records::{Partition, Partitioning};
use pactfs_types::{NodeName, wire};
use rustc_hash::FxHashSet;

/// The default of the least that a holder pushes to a home at a time.
pub const PUSH_BYTES_MIN: u64 = 32 << 10;
/// A shuffle is pushed if each holder will have this many times that for each home, and this many times it in all.
const PUSHES_PER_HOME_MIN: u64 = 2;
const PUSHES_PER_HOLDER_MIN: u64 = 512;
/// How many times the mean the largest partition may seem to have. Chance alone gives up to 1.25 in the seal's check, and up to 2
/// in that of one half against the other.
const SEALED_IMBALANCE_MAX: f64 = 1.4;
const HALVES_IMBALANCE_MAX: f64 = 2.5;

#[derive(Default)]
pub(crate) struct Pushing {
    /// Whether its partitions have been asked for. That is done once.
    pub is_decided: bool,
    pub plan: Option<Arc<PushPlan>>,
    /// The workers that have been sent the plan.
    pub told: FxHashSet<NodeName>,
}

/// Whether enough maps have ended to tell the size of the shuffle, and its split points if it has any.
pub(crate) fn knows_enough(partitioning: Partitioning, maps_done: u32, maps: u32) -> bool {
    match partitioning {
        Partitioning::Hash { .. } => maps_done >= maps.div_ceil(8),
        Partitioning::Range { .. } => maps_done >= maps.div_ceil(2),
    }
}

/// `bytes` is what all maps are expected to print.
pub(crate) fn pays(workers: usize, reduces: usize, bytes: u64, push_bytes_min: u64) -> bool {
    let pushes = PUSHES_PER_HOLDER_MIN.max(workers.min(reduces) as u64 * PUSHES_PER_HOME_MIN);
    workers > 1
        && bytes / workers as u64 >= pushes * push_bytes_min
        && Grid::for_shuffle(workers, reduces, bytes).is_none()
}

/// The partitions that these maps suggest, unless the other maps are unlikely to be like them. It blocks.
pub(crate) fn guess_partitions(partitioning: Partitioning, wins: &[Arc<Win>]) -> Option<Vec<Partition>> {
    let (first, second) = wins.split_at(wins.len() / 2);
    let imbalance = Partition::imbalance(&partitioning.partitions(Win::samples(first)), Win::samples(second));
    (imbalance <= HALVES_IMBALANCE_MAX).then(|| partitioning.partitions(Win::samples(wins)))
}

/// Whether the seal may keep the partitions that were guessed. It blocks.
pub(crate) fn suit_all(guessed: &[Partition], wins: &[Arc<Win>]) -> bool {
    Partition::imbalance(guessed, Win::samples(wins)) <= SEALED_IMBALANCE_MAX
}

/// Gives each worker consecutive reduces, in proportion to its weight.
pub(crate) fn plan(
    partitions: Arc<[Partition]>,
    workers: &[(NodeName, Arc<str>, f64)],
    push_bytes_min: u64,
) -> PushPlan {
    let (all_weight, mut weight_so_far) = (workers.iter().map(|&(.., weight)| weight).sum::<f64>(), 0.0);
    let reduces_for = |weight: f64| (partitions.len() as f64 * weight / all_weight).round() as usize;
    let homes = workers.iter().map(|(name, addr, weight)| {
        let start = reduces_for(weight_so_far);
        weight_so_far += weight;
        Home { name: *name, addr: addr.clone(), reduces: start..reduces_for(weight_so_far) }
    });
    let homes = Vec::from_iter(homes.filter(|home| !home.reduces.is_empty()));
    PushPlan { about_bytes: wire::encode(&(&partitions, &homes)).len(), partitions, homes, push_bytes_min }
}
