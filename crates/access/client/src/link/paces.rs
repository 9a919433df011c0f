//! Telling one datanode's slow link from our own, by how fast bytes have just been crossing to and from the others.
//!
//! If the link is ours, a second call would only get in the way of the first.

use std::collections::BTreeMap;

use pactfs_host::Instant;
use pactfs_types::NodeName;
use parking_lot::Mutex;

use super::intake::{EVIDENCE_AGE_MAX, Intake};
use super::latencies::Latencies;

pub const OUTLIER_FACTOR: f64 = 5.0;

#[derive(Default)]
pub struct Paces {
    /// For each datanode its bytes a second, and when that was measured.
    measured: Mutex<BTreeMap<NodeName, (f64, Instant)>>,
    pub intake: Intake,
    pub latencies: Latencies,
}

impl Paces {
    pub fn note(&self, datanode: NodeName, bytes: u64, since: Instant, now: Instant) {
        self.measured.lock().insert(datanode, (bytes as f64 / (now - since).as_secs_f64(), now));
    }

    /// Whether another datanode is far faster, or none has been tried.
    pub fn may_be_outrun(&self, datanode: NodeName, now: Instant) -> bool {
        let mut paces = self.measured.lock();
        paces.retain(|_, (_, at)| now - *at < EVIDENCE_AGE_MAX);
        let Some(&(ours, _)) = paces.get(&datanode) else { return false };
        paces.len() == 1 || paces.values().any(|&(theirs, _)| theirs > ours * OUTLIER_FACTOR)
    }
}
