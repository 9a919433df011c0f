//! Least-loaded placement for large blocks: an estimate of the copies that each machine has yet to take in.
//!
//! With random placement some links get twice their share when all write at once, and those set the time. A report tells of the
//! copies that a datanode is taking, of which a slow machine has more, since each lasts longer. But reports are a heartbeat old,
//! and every writer would be sent to the same machine meanwhile. So the blocks that it has just been given count too, and fade.

use std::collections::BTreeMap;
use std::time::Duration;

use pactfs_host::Instant;

use crate::registry::{Datanode, DatanodeTable};

/// About the time that a copy takes on a busy link. Any longer, and a slow machine's reports would count for too little.
const HALF_LIFE: Duration = Duration::from_secs(3);

/// By machine, the blocks that it has been given, as that count stood at some time.
#[derive(Default)]
pub struct Backlogs(BTreeMap<u64, (f64, Instant)>);

impl Backlogs {
    /// That of this datanode's machine, in blocks.
    pub fn at(&self, registry: &DatanodeTable, datanode: &Datanode, now: Instant) -> f64 {
        let disks = registry.takers().on_hosts(datanode.site.host..=datanode.site.host);
        let reported: f64 = (0..disks.count()).map(|nth| f64::from(disks.nth(nth).gauges.load)).sum();
        reported + self.given(datanode, now)
    }

    pub fn note_given(&mut self, datanode: &Datanode, now: Instant) {
        self.0.insert(datanode.site.host, (self.given(datanode, now) + 1.0, now));
    }

    fn given(&self, datanode: &Datanode, now: Instant) -> f64 {
        let faded = |&(blocks, at): &(f64, Instant)| blocks * 0.5f64.powf((now - at).div_duration_f64(HALF_LIFE));
        self.0.get(&datanode.site.host).map_or(0.0, faded)
    }
}
