//! The runtime interface: time, tasks and randomness.

use std::ops::{Add, Sub};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::channel::oneshot;
use futures::future::{AbortHandle, Abortable, BoxFuture, Either, select};

/// After a hold-up a process gets this long to read the answers that have come, before it gives up on any.
const CATCHING_UP_TIME: Duration = Duration::from_secs(10);

/// Or a process that is held up now and then would outstay the shortest of timeouts by minutes.
const POSTPONEMENT_FACTOR_MAX: u32 = 10;
const POSTPONEMENT_MAX: Duration = Duration::from_secs(300);

/// A reading of one process's monotonic clock.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Instant(pub Duration);

impl Add<Duration> for Instant {
    type Output = Self;

    fn add(self, later: Duration) -> Self {
        Self(self.0.saturating_add(later))
    }
}

impl Sub for Instant {
    type Output = Duration;

    fn sub(self, earlier: Self) -> Duration {
        self.0.saturating_sub(earlier.0)
    }
}

/// What [`Host`] is built on: tokio, or the simulator.
pub trait Runtime: Send + Sync + 'static {
    fn now(&self) -> Instant;
    /// Time since 1970. It may jump either way, so nothing but advisory times and retention may rest on it.
    fn wall_clock(&self) -> Duration;
    /// As `now`, but it also counts the time for which the machine was suspended. Leases on folders are timed by it.
    fn boot_clock(&self) -> Duration {
        self.now().0
    }
    /// The processor time that this process has used, for those who watch it. A simulated one uses none.
    fn cpu_time(&self) -> Duration {
        Duration::ZERO
    }
    fn sleep_until(&self, deadline: Instant) -> BoxFuture<'static, ()>;
    /// When a sleep of this process last ended far too late, because the process was paused or short of processor time.
    fn last_held_up(&self) -> Option<Instant> {
        None
    }
    fn spawn(&self, task: BoxFuture<'static, ()>);
    fn spawn_blocking(&self, work: Box<dyn FnOnce() + Send>);
    /// See [`Host::vital`]. None if there is no such thread.
    fn vital(&self) -> Option<Host> {
        None
    }
    fn random(&self) -> u64;
    /// Stops the process, or its [part](crate::Bulkhead), because it cannot safely go on; as after a failed fsync.
    fn halt(&self, why: &str) -> !;
}

#[derive(Clone)]
pub struct Host(pub(crate) Arc<dyn Runtime>);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TimedOut;

/// A running task, which is cancelled when this is dropped.
#[must_use = "dropping a task cancels it"]
pub struct Task(AbortHandle);

impl Drop for Task {
    fn drop(&mut self) {
        self.0.abort();
    }
}

impl Host {
    pub fn new(runtime: Arc<dyn Runtime>) -> Self {
        Self(runtime)
    }

    pub fn now(&self) -> Instant {
        self.0.now()
    }

    /// See [`Runtime::wall_clock`].
    pub fn wall_clock(&self) -> Duration {
        self.0.wall_clock()
    }

    /// See [`Runtime::boot_clock`].
    pub fn boot_clock(&self) -> Duration {
        self.0.boot_clock()
    }

    /// See [`Runtime::last_held_up`].
    pub fn last_held_up(&self) -> Option<Instant> {
        self.0.last_held_up()
    }

    /// See [`Runtime::cpu_time`].
    pub fn cpu_time(&self) -> Duration {
        self.0.cpu_time()
    }

    /// A host whose tasks run on a thread that the whole process keeps for showing that it is alive. They must be
    /// brief.
    pub fn vital(&self) -> Self {
        self.0.vital().unwrap_or_else(|| self.clone())
    }

    pub fn random(&self) -> u64 {
        self.0.random()
    }

    /// Where to go on from with a counter that was found at `last`, if no number may ever come twice.
    ///
    /// Its disk may have been restored from a backup, after the numbers that follow `last` were used. The wall clock is
    /// past those, since it counts two billion to the second. Where it stands or was set back too, chance keeps them apart.
    pub fn leap_from(&self, last: u64) -> u64 {
        const PER_SECOND: u64 = 1 << 31;
        let by_clock = self.wall_clock().as_secs().min(u32::MAX.into()) * PER_SECOND;
        last.max(by_clock) + 1 + self.random() % PER_SECOND
    }

    /// See [`Runtime::halt`].
    pub fn halt(&self, why: &str) -> ! {
        self.0.halt(why)
    }

    pub fn sleep(&self, time: Duration) -> BoxFuture<'static, ()> {
        self.0.sleep_until(self.now() + time)
    }

    pub fn sleep_until(&self, deadline: Instant) -> BoxFuture<'static, ()> {
        self.0.sleep_until(deadline)
    }

    /// When to really give up on something that was `allowed` so long, until `deadline`. That is later while this process
    /// keeps being held up, since the answer may only be waiting for us to read it.
    pub fn postponed(&self, deadline: Instant, allowed: Duration) -> Instant {
        let most = allowed.saturating_mul(POSTPONEMENT_FACTOR_MAX).clamp(CATCHING_UP_TIME, POSTPONEMENT_MAX);
        let caught_up = self.0.last_held_up().map(|held_up| held_up + CATCHING_UP_TIME);
        caught_up.map_or(deadline, |caught_up| caught_up.clamp(deadline, deadline + most))
    }

    /// Sleeps in steps, and does not count the time by which each ends late. So a process that is short of processor time
    /// waits the longer, and does not blame a peer whose answer it has merely not read yet. The end is [`postponed`](Self::postponed) too.
    pub async fn sleep_awake(&self, time: Duration) {
        const STEPS: u32 = 8;
        for _ in 0..STEPS {
            self.sleep(time / STEPS).await;
        }
        let end = self.now();
        while self.now() < self.postponed(end, time) {
            self.sleep_until(self.postponed(end, time)).await;
        }
    }

    /// If both are ready the result wins, so a process that was paused does not blame its peer.
    pub async fn timeout<T>(&self, limit: Duration, future: impl Future<Output = T>) -> Result<T, TimedOut> {
        match select(pin!(future), self.sleep(limit)).await {
            Either::Left((result, _)) => Ok(result),
            Either::Right(_) => Err(TimedOut),
        }
    }

    /// Runs `future` for as long as the returned handle is kept.
    pub fn spawn(&self, future: impl Future<Output = ()> + Send + 'static) -> Task {
        let (handle, registration) = AbortHandle::new_pair();
        self.detach(async move { _ = Abortable::new(future, registration).await });
        Task(handle)
    }

    /// Runs `future` to its end.
    pub fn detach(&self, future: impl Future<Output = ()> + Send + 'static) {
        self.0.spawn(Box::pin(future));
    }

    /// Starts work that waits for a disk, or computes for long, where it delays no task. It is never cancelled.
    pub fn blocking<T, F>(&self, work: F) -> impl Future<Output = T> + Send + use<T, F>
    where
        T: Send + 'static,
        F: FnOnce() -> T + Send + 'static,
    {
        let (done, result) = oneshot::channel();
        self.0.spawn_blocking(Box::new(move || _ = done.send(work())));
        async move {
            match result.await {
                Ok(result) => result,
                // The work was dropped unrun: the process is ending.
                Err(oneshot::Canceled) => std::future::pending().await,
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::AtomicU64;
    use std::sync::atomic::Ordering::Relaxed;

    use super::*;

    /// Its wall clock stands still, and its random numbers are the same in each run.
    struct Stopped(Duration, AtomicU64);

    impl Runtime for Stopped {
        fn now(&self) -> Instant {
            Instant::default()
        }

        fn wall_clock(&self) -> Duration {
            self.0
        }

        fn sleep_until(&self, _: Instant) -> BoxFuture<'static, ()> {
            Box::pin(std::future::pending())
        }

        fn spawn(&self, _: BoxFuture<'static, ()>) {}

        fn spawn_blocking(&self, _: Box<dyn FnOnce() + Send>) {}

        fn random(&self) -> u64 {
            self.1.fetch_add(1, Relaxed).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 7
        }

        fn halt(&self, why: &str) -> ! {
            panic!("{why}")
        }
    }

    fn host_at(seconds: u64) -> Host {
        Host::new(Arc::new(Stopped(Duration::from_secs(seconds), 1.into())))
    }

    /// As when a whole machine goes back to a snapshot, time after time.
    #[test]
    fn leaps_from_one_place_land_far_apart_though_the_clock_is_rolled_back_too() {
        for (seconds, last) in [(1_800_000_000, 1), (0, 1 << 62), (u64::MAX >> 24, 1)] {
            let host = host_at(seconds);
            let mut landings = [(); 10].map(|()| host.leap_from(last));
            landings.sort_unstable();
            assert!(last < landings[0] && landings.windows(2).all(|it| it[1] - it[0] > 1_000_000), "{landings:?}");
        }
    }

    #[test]
    fn a_right_clock_carries_a_leap_past_all_that_was_lost() {
        let (earlier, later) = (host_at(1_800_000_000), host_at(1_800_000_010));
        let lost = (0..3).fold(1, |last, _| earlier.leap_from(last) + 1_000_000);
        assert!(later.leap_from(1) > lost);
    }
}
