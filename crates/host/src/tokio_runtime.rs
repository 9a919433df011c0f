//! The real machine's time, tasks and randomness.

use std::sync::{Arc, LazyLock};
use std::time::{Duration, SystemTime};

use futures::future::BoxFuture;
use tokio::runtime::Handle;

use crate::{Host, Instant, Runtime};

/// Shared by all runtimes of a process, so that their instants can be compared.
static START: LazyLock<std::time::Instant> = LazyLock::new(std::time::Instant::now);

struct Tokio(Handle);

impl Host {
    /// A host whose tasks run on `runtime`.
    pub fn on_tokio(runtime: Handle) -> Self {
        Self::new(Arc::new(Tokio(runtime)))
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

    fn cpu_time(&self) -> Duration {
        rustix::time::clock_gettime(rustix::time::ClockId::ProcessCPUTime).try_into().unwrap_or_default()
    }

    fn sleep_until(&self, deadline: Instant) -> BoxFuture<'static, ()> {
        let _entered = self.0.enter();
        match START.checked_add(deadline.0) {
            Some(deadline) => Box::pin(tokio::time::sleep_until(deadline.into())),
            None => Box::pin(std::future::pending()),
        }
    }

    fn spawn(&self, task: BoxFuture<'static, ()>) {
        self.0.spawn(task);
    }

    fn spawn_blocking(&self, work: Box<dyn FnOnce() + Send>) {
        self.0.spawn_blocking(work);
    }

    fn random(&self) -> u64 {
        rand::random()
    }

    fn halt(&self, why: &str) -> ! {
        eprintln!("pactfs: stopping: {why}");
        std::process::exit(1)
    }
}
