//! Congestion detection for a reader's own link, from all that it is reading from other machines.
//!
//! A read that is late is asked of a second copy. That gains nothing while our link is full, and takes room from the rest.
//! The link counts as full while reads from other datanodes are about as slow, and yet bytes come in about as fast as they
//! lately have at best. So on a fast link, or on one that has fallen idle, a late read is never excused.

use std::collections::BTreeMap;
use std::time::Duration;

use pactfs_host::Instant;
use pactfs_types::NodeName;
use parking_lot::{Mutex, MutexGuard};

pub const EVIDENCE_AGE_MAX: Duration = Duration::from_secs(5);
/// Connections that share a link differ by this much in how long their reads take.
pub const UNFAIRNESS_MAX: u32 = 4;
/// A link that answers sooner than this is too fast to make any read late.
const SLOW_READ_TIME_MIN: Duration = Duration::from_millis(200);
/// A quicker read may owe its pace to a handshake, a seek or a wait for a processor.
const TELLING_TIME_MIN: Duration = Duration::from_millis(50);

#[derive(Default)]
pub struct Intake(Mutex<Flows>);

#[derive(Default)]
struct Flows {
    /// How many reads each datanode has not yet answered, if any.
    waiting: BTreeMap<NodeName, usize>,
    measured: BTreeMap<NodeName, Flow>,
}

/// As the last long read from a datanode found it, which may not have ended.
struct Flow {
    bytes_per_s: f64,
    read_time: Duration,
    at: Instant,
}

/// Counts as an unanswered read until it is dropped.
pub struct Reading<'a>(&'a Intake, NodeName);

impl Drop for Reading<'_> {
    fn drop(&mut self) {
        let waiting = &mut self.0.0.lock().waiting;
        match waiting.get_mut(&self.1) {
            Some(reads @ 2..) => *reads -= 1,
            _ => _ = waiting.remove(&self.1),
        }
    }
}

impl Intake {
    pub fn reading_from(&self, datanode: NodeName) -> Reading<'_> {
        *self.0.lock().waiting.entry(datanode).or_default() += 1;
        Reading(self, datanode)
    }

    pub fn is_reading_from(&self, datanode: NodeName) -> bool {
        self.0.lock().waiting.contains_key(&datanode)
    }

    /// So many bytes have come from `datanode` during a read that was made at `since`.
    pub fn note_read(&self, datanode: NodeName, bytes: u64, since: Instant, now: Instant) {
        let read_time = now - since;
        let flow = Flow { bytes_per_s: bytes as f64 / read_time.as_secs_f64(), read_time, at: now };
        self.0.lock().measured.insert(datanode, flow);
    }

    /// The least that a long read has lately taken, or zero.
    pub fn quickest_read(&self, now: Instant) -> Duration {
        self.lately(now).measured.values().map(|flow| flow.read_time).min().unwrap_or_default()
    }

    /// Whether long reads from `datanode` have lately taken less time than a hard disk does for a run. If we have made none, that
    /// goes by the others.
    pub fn is_quick(&self, datanode: NodeName, now: Instant) -> bool {
        let own = self.lately(now).measured.get(&datanode).map(|flow| flow.read_time);
        own.unwrap_or_else(|| self.quickest_read(now)) < TELLING_TIME_MIN
    }

    /// Whether any read has lately been so slow that our link may be full.
    pub fn is_slow(&self, now: Instant) -> bool {
        self.lately(now).measured.values().any(|flow| flow.read_time >= SLOW_READ_TIME_MIN)
    }

    /// Whether another datanode has lately been more than `factor` times as fast.
    pub fn is_outrun(&self, datanode: NodeName, factor: f64, now: Instant) -> bool {
        let measured = &self.lately(now).measured;
        let Some(ours) = measured.get(&datanode).filter(|flow| flow.read_time >= TELLING_TIME_MIN) else {
            return false;
        };
        measured.values().any(|theirs| theirs.bytes_per_s > ours.bytes_per_s * factor)
    }

    /// Whether our own link explains why a read from `datanode`, made at `since`, has not ended.
    pub fn is_filled_by_others(&self, datanode: NodeName, since: Instant, now: Instant) -> bool {
        let flows = self.lately(now);
        let running = || flows.measured.iter().filter(|(name, _)| flows.waiting.contains_key(name));
        let best = flows.measured.values().map(|flow| flow.bytes_per_s).fold(0.0, f64::max);
        let is_as_slow =
            |flow: &Flow| flow.at > since && flow.read_time >= SLOW_READ_TIME_MIN.max((now - since) / UNFAIRNESS_MAX);
        running().any(|(&name, flow)| name != datanode && is_as_slow(flow))
            && running().map(|(_, flow)| flow.bytes_per_s).sum::<f64>() >= best / 2.0
    }

    fn lately(&self, now: Instant) -> MutexGuard<'_, Flows> {
        let mut flows = self.0.lock();
        flows.measured.retain(|_, flow| now - flow.at < EVIDENCE_AGE_MAX);
        flows
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(ms: u64) -> Instant {
        Instant(Duration::from_millis(ms))
    }

    #[test]
    fn a_late_read_is_excused_only_while_others_are_as_slow_and_fill_the_link() {
        let [late, other, fast] = ["dn1", "dn2", "dn3"].map(|name| name.parse().unwrap());
        let intake = Intake::default();
        let is_excused = || intake.is_filled_by_others(late, at(1000), at(2000));
        let (_late, reading) = (intake.reading_from(late), intake.reading_from(other));
        intake.note_read(late, 1000, at(1000), at(1900));
        assert!(!is_excused(), "nothing else is arriving");
        intake.note_read(other, 1 << 20, at(1890), at(1900));
        assert!(!is_excused(), "other reads are quick");
        intake.note_read(other, 1 << 20, at(1400), at(1900));
        assert!(is_excused());
        drop(reading);
        assert!(!is_excused(), "the link has fallen idle");

        let _reading = intake.reading_from(other);
        intake.note_read(fast, 1 << 20, at(0), at(100));
        assert!(!is_excused(), "the link has carried far more, so both datanodes are slow");
    }
}
