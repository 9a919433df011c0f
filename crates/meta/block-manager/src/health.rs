//! Outlier detection for datanodes: one is sick if it is several times slower than the median of its peers.
//!
//! So slowness that most of them share accuses nobody. A verdict changes only when the evidence has lasted, and it takes
//! more to be found sick than to stay so. Verdicts only steer work, and are lost with the reign.

use std::time::Duration;

use pactfs_types::block_manager::Vitals;
use pactfs_types::datanode::Sickness;

const OUTLIER_FACTOR: u32 = 5;
/// Fewer could not outvote the one that is sick.
const PEERS_MIN: usize = 3;
/// Below these nobody would notice, whatever the peers do.
const WRITE_TIME_MIN: Duration = Duration::from_millis(10);
const LATENESS_MIN: Duration = Duration::from_millis(20);
const HANG_MIN: Duration = Duration::from_secs(1);
const TIME_TO_FALL_SICK: Duration = Duration::from_secs(2);
const TIME_TO_RECOVER: Duration = Duration::from_secs(3);

/// The medians of the cluster.
#[derive(Clone, Copy, Default)]
pub struct Medians {
    /// While few datanodes write, what it was when more did.
    write_time: Duration,
    is_write_time_fresh: bool,
    lateness: Option<Duration>,
}

impl Medians {
    /// From the vitals of every datanode that is reporting.
    pub fn update(&mut self, vitals: impl Iterator<Item = Vitals> + Clone) {
        let is_working = |it: &Vitals| it.write_time.is_some() || !it.busy_for.is_zero();
        let write_times =
            vitals.clone().filter(is_working).map(|it| it.busy_for.max(it.write_time.unwrap_or_default()));
        let write_time = median(write_times);
        *self = Self {
            write_time: write_time.unwrap_or(self.write_time),
            is_write_time_fresh: write_time.is_some(),
            lateness: median(vitals.map(|it| it.lateness)),
        };
    }

    fn diagnose(&self, vitals: Vitals, is_sick: bool) -> Option<Sickness> {
        let limit = |usual: Duration, least: Duration| {
            usual.saturating_mul(OUTLIER_FACTOR).max(least) / if is_sick { 2 } else { 1 }
        };
        // Reports differ in age, so a moment may pass before the others say that they are slow too.
        let can_compare = self.is_write_time_fresh || is_sick;
        let write_time = vitals.write_time.filter(|_| can_compare).unwrap_or_default();
        if vitals.busy_for > limit(self.write_time, HANG_MIN) && can_compare {
            Some(Sickness::DiskHangs)
        } else if self.lateness.is_some_and(|usual| vitals.lateness > limit(usual, LATENESS_MIN)) {
            Some(Sickness::Starved)
        } else {
            // That floor is not lowered for the sick, or a healthy disk might never pass its own trial.
            (write_time > limit(self.write_time, Duration::ZERO).max(WRITE_TIME_MIN)).then_some(Sickness::SlowDisk)
        }
    }
}

fn median(times: impl Iterator<Item = Duration>) -> Option<Duration> {
    let mut times = Vec::from_iter(times);
    let middle = times.len() / 2;
    (times.len() >= PEERS_MIN).then(|| *times.select_nth_unstable(middle).1)
}

#[derive(Clone, Copy, Debug, Default)]
pub struct HealthVerdict {
    pub sickness: Option<Sickness>,
    /// For how long the evidence has been against that verdict.
    doubted_for: Duration,
}

impl HealthVerdict {
    pub fn judge(&mut self, vitals: Vitals, medians: &Medians, passed: Duration) {
        let found = medians.diagnose(vitals, self.sickness.is_some());
        let patience = match (self.sickness, found) {
            (Some(_), Some(_)) | (None, None) => Duration::ZERO,
            (None, Some(Sickness::DiskHangs)) => HANG_MIN,
            (None, Some(_)) => TIME_TO_FALL_SICK,
            (Some(_), None) => TIME_TO_RECOVER,
        };
        self.doubted_for += passed;
        if self.doubted_for >= patience {
            *self = Self { sickness: found, doubted_for: Duration::ZERO };
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TICK: Duration = Duration::from_millis(100);

    fn writing(ms: u64) -> Vitals {
        Vitals { write_time: Some(Duration::from_millis(ms)), ..Vitals::default() }
    }

    fn hung(ms: u64) -> Vitals {
        Vitals { busy_for: Duration::from_millis(ms), ..Vitals::default() }
    }

    fn late(ms: u64) -> Vitals {
        Vitals { lateness: Duration::from_millis(ms), ..Vitals::default() }
    }

    /// The verdict on one datanode after each spell of so many seconds, with its vitals and those of three peers.
    fn verdicts(spells: &[(u32, Vitals, Vitals)]) -> Vec<Option<Sickness>> {
        let (mut medians, mut health) = (Medians::default(), HealthVerdict::default());
        let live_through = |&(seconds, ours, theirs): &(u32, Vitals, Vitals)| {
            for _ in 0..seconds * 10 {
                medians.update([ours, theirs, theirs, theirs].into_iter());
                health.judge(ours, &medians, TICK);
            }
            health.sickness
        };
        spells.iter().map(live_through).collect()
    }

    #[test]
    fn a_datanode_that_is_ten_times_slower_than_its_peers_is_sick() {
        assert_eq!(verdicts(&[(3, writing(20), writing(2))]), [Some(Sickness::SlowDisk)]);
        assert_eq!(verdicts(&[(2, hung(1500), writing(2))]), [Some(Sickness::DiskHangs)]);
        assert_eq!(verdicts(&[(3, late(40), late(1))]), [Some(Sickness::Starved)]);
    }

    #[test]
    fn slowness_that_is_shared_or_brief_or_harmless_accuses_nobody() {
        let idle = Vitals::default();
        assert_eq!(verdicts(&[(60, writing(900), writing(300)), (60, hung(9000), hung(5000))]), [None; 2]);
        assert_eq!(verdicts(&[(60, late(120), late(40)), (60, writing(4), writing(0))]), [None; 2]);
        let (bad, good) = ((1, writing(90), writing(2)), (1, writing(2), writing(2)));
        assert_eq!(verdicts(&[bad, good, bad, good, bad, (60, writing(90), idle)])[..5], [None; 5]);
        assert_eq!(verdicts(&[good, (60, writing(90), idle)]), [None; 2]);
    }

    #[test]
    fn a_sick_datanode_is_trusted_again_only_when_it_has_recovered_even_if_the_others_are_idle() {
        let (idle, sick) = (Vitals::default(), Some(Sickness::SlowDisk));
        let spells =
            [(3, writing(50), writing(5)), (60, writing(20), idle), (2, writing(5), idle), (2, writing(5), idle)];
        assert_eq!(verdicts(&spells), [sick, sick, sick, None]);
    }
}
