//! The runtime interface, implemented on the real machine with Tokio.

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, LazyLock, Mutex};
use std::time::{Duration, SystemTime};

use futures::future::BoxFuture;
use tokio::runtime::{Builder, Handle};

use crate::{Host, Instant, Runtime};

/// Shared by all runtimes of a process, so that their instants can be compared.
static START: LazyLock<std::time::Instant> = LazyLock::new(std::time::Instant::now);

/// A sleep that ends this much too late shows that the process is being held up.
const HOLD_UP_MIN: Duration = Duration::from_millis(500);
/// In milliseconds since [`START`], or 0 for never.
static LAST_HELD_UP: AtomicU64 = AtomicU64::new(0);

/// The one thread behind [`Host::vital`]. It starts when it is first wanted, and anew in the child of a fork.
pub fn vital_runtime() -> Handle {
    static STARTED: Mutex<Option<(u32, Handle)>> = Mutex::new(None);
    let (process, lock) = (std::process::id(), || STARTED.lock().expect("nothing panics under it"));
    if let Some((_, runtime)) = lock().as_ref().filter(|(started_in, _)| *started_in == process) {
        return runtime.clone();
    }
    // Not under the lock, which a fork would copy as held.
    let mut builder = Builder::new_multi_thread();
    builder.thread_name("vital").worker_threads(1).thread_keep_alive(Duration::from_secs(1)).enable_all();
    let runtime = builder.build().expect("cannot start a thread");
    let mut started = lock();
    match started.as_ref().filter(|(started_in, _)| *started_in == process) {
        Some((_, rival)) => {
            // Dropping it joins its thread, which an asynchronous caller may not do.
            rival.spawn_blocking(move || drop(runtime));
            rival.clone()
        }
        None => started.insert((process, Box::leak(Box::new(runtime)).handle().clone())).1.clone(),
    }
}

struct Tokio(LazyLock<Handle, Box<dyn FnOnce() -> Handle + Send>>);

impl Host {
    /// A host whose tasks run on `runtime`.
    pub fn on_tokio(runtime: Handle) -> Self {
        Self::new(Arc::new(Tokio(LazyLock::new(Box::new(|| runtime)))))
    }

    /// A host whose tasks run on the caller's tokio runtime.
    pub fn current() -> Self {
        Self::on_tokio(Handle::current())
    }
}

impl Runtime for Tokio {
    fn now(&self) -> Instant {
        Instant(START.elapsed())
    }

    fn wall_clock(&self) -> Duration {
        SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
    }

    fn boot_clock(&self) -> Duration {
        rustix::time::clock_gettime(rustix::time::ClockId::Boottime).try_into().expect("it is not negative")
    }

    fn cpu_time(&self) -> Duration {
        rustix::time::clock_gettime(rustix::time::ClockId::ProcessCPUTime).try_into().unwrap_or_default()
    }

    fn sleep_until(&self, deadline: Instant) -> BoxFuture<'static, ()> {
        let _entered = self.0.enter();
        let Some(deadline) = START.checked_add(deadline.0) else { return Box::pin(std::future::pending()) };
        let sleep = tokio::time::sleep_until(deadline.into());
        Box::pin(async move {
            // One that nobody awaited in time is not late.
            let due = deadline.max(std::time::Instant::now());
            sleep.await;
            if due.elapsed() > HOLD_UP_MIN {
                LAST_HELD_UP.store(START.elapsed().as_millis() as u64, Ordering::Relaxed);
            }
        })
    }

    fn last_held_up(&self) -> Option<Instant> {
        Some(LAST_HELD_UP.load(Ordering::Relaxed)).filter(|&ms| ms > 0).map(|ms| Instant(Duration::from_millis(ms)))
    }

    fn spawn(&self, task: BoxFuture<'static, ()>) {
        self.0.spawn(task);
    }

    fn spawn_blocking(&self, work: Box<dyn FnOnce() + Send>) {
        self.0.spawn_blocking(work);
    }

    fn vital(&self) -> Option<Host> {
        Some(Host::new(Arc::new(Self(LazyLock::new(Box::new(vital_runtime))))))
    }

    fn random(&self) -> u64 {
        rand::random()
    }

    fn halt(&self, why: &str) -> ! {
        // The log may lie on the disk that has failed.
        _ = std::io::Write::write_all(&mut std::io::stderr(), format!("pactfs: stopping: {why}\n").as_bytes());
        std::process::exit(1)
    }
}
