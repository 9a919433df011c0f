//! Moving averages of a datanode's own latencies, which the coordinator compares with its peers' to find outliers.
//!
//! Time in a queue is left out, since it says only that a datanode is popular. A datanode that has been found sick gets
//! no writes to measure, so it probes its disk with writes of its own.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use pactfs_host::{Disk, Host, Instant};
use pactfs_types::block_manager::Vitals;
use parking_lot::Mutex;

const HALF_LIFE: Duration = Duration::from_secs(1);
/// A disk that has had nothing to write for this long is not reported on. It is less than the time for which evidence
/// must last, so that one bad moment, followed by idleness, makes nobody sick.
const EVIDENCE_AGE_MAX: Duration = Duration::from_millis(1250);
/// Writing this much counts as much as one fsync.
const UNIT_BYTES: usize = 1 << 20;
const WAKE_EVERY: Duration = Duration::from_millis(250);
const TRIAL_FILE: &str = "trial";

/// An exponentially weighted mean of the time taken for each unit of work.
#[derive(Default)]
struct MovingMean {
    seconds: f64,
    units: f64,
    at: Instant,
}

impl MovingMean {
    fn add(&mut self, time: Duration, units: f64, now: Instant) {
        let fade = 0.5f64.powf((now - self.at).div_duration_f64(HALF_LIFE));
        *self = Self { seconds: self.seconds * fade + time.as_secs_f64(), units: self.units * fade + units, at: now };
    }

    fn get(&self, now: Instant) -> Option<Duration> {
        let is_known = self.units > 0.0 && now - self.at < EVIDENCE_AGE_MAX;
        is_known.then(|| Duration::from_secs_f64(self.seconds / self.units))
    }
}

/// A [`MovingMean`] that leaves out its longest time. A healthy disk has a slow write now and then, and if that were
/// its last for a while, it would be judged by that one alone.
#[derive(Default)]
struct TrimmedMean {
    longest: MovingMean,
    others: MovingMean,
}

impl TrimmedMean {
    fn add(&mut self, time: Duration, units: f64, now: Instant) {
        let mut lesser = MovingMean { seconds: time.as_secs_f64(), units, at: now };
        self.longest.add(Duration::ZERO, 0.0, now);
        if lesser.seconds > self.longest.seconds {
            std::mem::swap(&mut lesser, &mut self.longest);
        }
        self.others.add(Duration::from_secs_f64(lesser.seconds), lesser.units, now);
    }

    /// What has faded to nearly nothing is no evidence.
    fn get(&self, now: Instant) -> Option<Duration> {
        self.others.get(now).filter(|_| self.others.units > 0.01)
    }
}

#[derive(Default)]
pub struct VitalsMeter {
    state: Mutex<MeterState>,
    is_sick: AtomicBool,
    uses: AtomicU64,
}

#[derive(Default)]
struct MeterState {
    writing: TrimmedMean,
    waking: MovingMean,
    /// When each write, or read from the cache, that the disk has in hand was begun.
    begun: Vec<Instant>,
    /// The same for checks.
    checks_begun: Vec<Instant>,
}

/// What a write has given the disk.
pub struct DiskWork {
    pub bytes: u64,
    pub is_synced: bool,
}

type Beginnings = fn(&mut MeterState) -> &mut Vec<Instant>;

/// Work that the disk has in hand until this is dropped.
pub struct InHand<'a>(&'a VitalsMeter, Beginnings, Instant);

impl Drop for InHand<'_> {
    fn drop(&mut self) {
        let mut state = self.0.state.lock();
        let begun = self.1(&mut state);
        begun.swap_remove(begun.iter().position(|at| *at == self.2).expect("it was added when it began"));
    }
}

impl VitalsMeter {
    pub fn time(&self, host: &Host, write: impl FnOnce() -> DiskWork) {
        let (began, writing) = (host.now(), self.busy(host));
        let DiskWork { bytes, is_synced } = write();
        drop(writing);
        let (mut state, now) = (self.state.lock(), host.now());
        // Idle writers keep asking after their copies, which says nothing of the disk.
        if is_synced || bytes > 0 {
            self.note_use();
            state.writing.add(now - began, f64::from(is_synced) + bytes as f64 / UNIT_BYTES as f64, now);
        }
    }

    pub fn note_use(&self) {
        self.uses.fetch_add(1, Ordering::Relaxed);
    }

    /// How often the disk has been needed for anything but checks.
    pub fn uses(&self) -> u64 {
        self.uses.load(Ordering::Relaxed)
    }

    /// For one step of a check.
    pub fn checking(&self, host: &Host) -> InHand<'_> {
        self.begin(host, |state| &mut state.checks_begun)
    }

    /// For a write, or a read from the page cache. Even that can sleep on a disk that hangs, and no write may then be begun.
    pub fn busy(&self, host: &Host) -> InHand<'_> {
        self.begin(host, |state| &mut state.begun)
    }

    fn begin(&self, host: &Host, beginnings: Beginnings) -> InHand<'_> {
        let began = host.now();
        beginnings(&mut self.state.lock()).push(began);
        InHand(self, beginnings, began)
    }

    pub fn vitals(&self, now: Instant, is_read_only: bool, has_unfinished_copies: bool, scrub_age: Duration) -> Vitals {
        let state = self.state.lock();
        let oldest = |begun: &[Instant]| begun.iter().min().map_or(Duration::ZERO, |began| now - *began);
        Vitals {
            write_time: state.writing.get(now),
            busy_for: oldest(&state.begun),
            checking_for: oldest(&state.checks_begun),
            lateness: state.waking.get(now).unwrap_or_default(),
            is_read_only,
            has_unfinished_copies,
            scrub_age: Some(scrub_age),
            ..Vitals::default()
        }
    }

    /// As the coordinator last said.
    pub fn is_sick(&self) -> bool {
        self.is_sick.load(Ordering::Relaxed)
    }

    pub fn set_sick(&self, is_sick: bool) {
        self.is_sick.store(is_sick, Ordering::Relaxed);
    }

    /// Measures how late this process wakes. One long pause counts for no more than a short one.
    pub async fn watch_waking(self: Arc<Self>, host: Host) {
        loop {
            // At random, or it could keep step with whatever holds the process up.
            let pause = WAKE_EVERY / 2 + WAKE_EVERY * (host.random() % 64) as u32 / 64;
            let due = host.now() + pause;
            host.sleep(pause).await;
            self.state.lock().waking.add((host.now() - due).min(WAKE_EVERY / 2), 1.0, host.now());
        }
    }

    pub async fn try_disk_while_sick(self: Arc<Self>, host: Host, disk: Arc<dyn Disk>) {
        loop {
            host.sleep(2 * WAKE_EVERY).await;
            if self.is_sick() {
                let (meter, clock, disk) = (self.clone(), host.clone(), disk.clone());
                host.blocking(move || {
                    meter.time(&clock, || {
                        try_disk(&*disk);
                        DiskWork { bytes: UNIT_BYTES as u64, is_synced: true }
                    })
                })
                .await;
            }
        }
    }
}

/// A full disk fails quickly, and is left to the store to report. A crash leaves a file for the next start to remove.
fn try_disk(disk: &dyn Disk) {
    _ = disk.create(TRIAL_FILE).and_then(|file| file.write_at(0, &vec![1; UNIT_BYTES]).and_then(|()| file.sync()));
    remove_trial(disk);
}

/// A power cut may undo this, long afterwards.
pub fn remove_trial(disk: &dyn Disk) {
    _ = disk.remove(TRIAL_FILE);
}

#[cfg(test)]
mod tests {
    use super::*;

    /// After writes of so many milliseconds, half a second apart.
    fn write_ms(writes_ms: &[u64]) -> Option<u128> {
        let (mut mean, mut now) = (MeterState::default().writing, Instant::default());
        for &ms in writes_ms {
            now = now + HALF_LIFE / 2;
            mean.add(Duration::from_millis(ms), 1.0, now);
        }
        mean.get(now).map(|time| (time.as_secs_f64() * 1e3).round() as u128)
    }

    #[test]
    fn one_slow_write_says_nothing_of_a_disk_but_several_do() {
        assert_eq!([write_ms(&[90]), write_ms(&[2, 2, 90]), write_ms(&[16_000, 2, 2])], [None, Some(2), Some(2)]);
        assert!(write_ms(&[2, 2, 90, 90, 90]).unwrap() > 50);
    }
}
