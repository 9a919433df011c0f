//! Latency-aware replica selection: noticing datanodes whose short reads take far longer than is usual.
//!
//! A machine that is short of processor time answers every call, but late. That is too mild for the failure detector, and yet a
//! task that makes dozens of reads in a row meets it again and again.

use std::collections::BTreeMap;
use std::time::Duration;

use pactfs_host::Instant;
use pactfs_types::NodeName;
use parking_lot::Mutex;

/// A read is late if it takes this many times as long as is usual. A new connection costs about as much.
const LATENESS_FACTOR: u32 = 4;
/// Anybody may wait this long for a processor.
const LATE_TIME_MIN: Duration = Duration::from_millis(10);
const LATE_READS_MAX: u32 = 2;
/// A datanode that is avoided cannot show that it has recovered, so it is tried again after this.
const EVIDENCE_LIFE: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct Latencies(Mutex<State>);

#[derive(Default)]
struct State {
    /// A running estimate of the median, which each read moves one step towards its own time.
    usual: Option<Duration>,
    /// How many of each datanode's last reads were late in a row, and when the last of them ended.
    late: BTreeMap<NodeName, (u32, Instant)>,
}

impl Latencies {
    /// For a short read that needed neither a new connection nor a disk.
    pub fn note(&self, datanode: NodeName, time: Duration, now: Instant) {
        let State { usual, late } = &mut *self.0.lock();
        let usual = usual.get_or_insert(time);
        if time > LATE_TIME_MIN.max(*usual * LATENESS_FACTOR) {
            late.insert(datanode, (late.get(&datanode).map_or(0, |&(reads, _)| reads).saturating_add(1), now));
        } else {
            late.remove(&datanode);
        }
        let step = *usual / 8 + Duration::from_micros(1);
        *usual = time.clamp(usual.saturating_sub(step), *usual + step);
    }

    pub fn is_sluggish(&self, datanode: NodeName, now: Instant) -> bool {
        self.0
            .lock()
            .late
            .get(&datanode)
            .is_some_and(|&(reads, at)| reads >= LATE_READS_MAX && now - at < EVIDENCE_LIFE)
    }
}
