//! The shuffle's routing table: which keys each reduce gets, and which worker it must ask for each map's run.
//!
//! It grows with the maps plus the reduces, never with their product, and a worker gets it once for all of its reduces.
//! Where a partition lies within a run is known only to the run's holder.

use std::sync::Arc;

use pactfs_records::Partition;
use pactfs_types::{NodeName, wire};
use serde::{Deserialize, Serialize};

use super::grid::Grid;

#[derive(Debug, Serialize, Deserialize)]
pub struct Routes {
    /// The keys of each reduce, in the order of the reduces.
    pub partitions: Arc<[Partition]>,
    /// Each run that is not empty is listed under exactly one holder.
    pub holders: Vec<Holder>,
    /// Whether every run is in the filesystem too.
    pub all_saved: bool,
    /// The layout of relays. If there is none, reduces call the holders directly.
    pub grid: Option<Grid>,
    /// A hash of the rest, by which one worker asks another for them.
    pub id: RoutesId,
    pub about_bytes: usize,
}

pub type RoutesId = [u8; 32];

/// A worker, and the runs for which it answers. It holds each of them, or can find it in the filesystem.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Holder {
    pub name: NodeName,
    pub addr: Arc<str>,
    pub runs: Vec<RunId>,
}

/// Names a run by its content, so that no reduce can be given the output of another attempt at the same map.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RunId {
    pub map: u32,
    pub bytes: u64,
    pub fingerprint: u64,
}

impl Routes {
    pub fn new(partitions: Arc<[Partition]>, holders: Vec<Holder>, all_saved: bool) -> Self {
        let bytes =
            holders.iter().flat_map(|holder| &holder.runs).fold(0, |sum: u64, run| sum.saturating_add(run.bytes));
        let grid = Grid::for_shuffle(holders.len(), partitions.len(), bytes);
        let encoded = wire::encode(&(&partitions, &holders, all_saved));
        Self { partitions, holders, all_saved, grid, id: blake3::hash(&encoded).into(), about_bytes: encoded.len() }
    }
}
