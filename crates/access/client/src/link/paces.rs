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
    measured: Mutex<BTreeMap<NodeName, Pace>>,
    pub intake: Intake,
    pub latencies: Latencies,
}

struct Pace {
    bytes_per_s: f64,
    is_near: bool,
    at: Instant,
}

impl Paces {
    pub fn note(&self, datanode: NodeName, is_near: bool, bytes: u64, since: Instant, now: Instant) {
        let bytes_per_s = bytes as f64 / (now - since).as_secs_f64();
        self.measured.lock().insert(datanode, Pace { bytes_per_s, is_near, at: now });
    }

    /// Whether another datanode is far faster, or none has been tried. One on our own machine says nothing of our link.
    pub fn may_be_outrun(&self, datanode: NodeName, now: Instant) -> bool {
        let mut paces = self.measured.lock();
        paces.retain(|_, pace| now - pace.at < EVIDENCE_AGE_MAX);
        let Some(ours) = paces.get(&datanode) else { return false };
        let comparable = || paces.values().filter(|theirs| ours.is_near || !theirs.is_near);
        comparable().count() == 1 || comparable().any(|theirs| theirs.bytes_per_s > ours.bytes_per_s * OUTLIER_FACTOR)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn our_own_slow_link_is_not_blamed_on_others_because_our_own_datanode_is_fast() {
        let (paces, now) = (Paces::default(), Instant(Duration::from_secs(1)));
        let [own, one, other] = ["dn1", "dn2", "dn3"].map(|name| name.parse().unwrap());
        for (name, bytes) in [(own, 1000), (one, 10), (other, 12)] {
            paces.note(name, name == own, bytes, Instant::default(), now);
        }
        assert!(!paces.may_be_outrun(one, now));
        paces.note(other, false, 100, Instant::default(), now);
        assert!(paces.may_be_outrun(one, now));
    }
}
