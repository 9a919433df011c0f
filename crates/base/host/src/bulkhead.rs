//! A bulkhead: a part of a process that can [halt](Host::halt) while the rest goes on, such as one disk of many.
//!
//! To halt unwinds the caller's stack. From then on none of the part's tasks is polled, and no blocking work of its is begun.

use std::sync::Arc;
use std::time::Duration;

use futures::future::{BoxFuture, select};
use tokio::sync::SetOnce;

use crate::{Host, Instant, Runtime};

/// To drop it ends the part's tasks too.
pub struct Bulkhead(Walled);

#[derive(Clone)]
struct Walled {
    outer: Host,
    why_halted: Arc<SetOnce<String>>,
}

impl Bulkhead {
    pub fn within(outer: Host) -> Self {
        Self(Walled { outer, why_halted: Arc::default() })
    }

    /// Only its own tasks and blocking work may call its `halt`.
    pub fn host(&self) -> Host {
        Host::new(Arc::new(self.0.clone()))
    }

    pub fn why_halted(&self) -> Option<&str> {
        self.0.why_halted.get().map(String::as_str)
    }
}

impl Drop for Bulkhead {
    fn drop(&mut self) {
        _ = self.0.why_halted.set(String::new());
    }
}

impl Runtime for Walled {
    fn now(&self) -> Instant {
        self.outer.now()
    }

    fn wall_clock(&self) -> Duration {
        self.outer.wall_clock()
    }

    fn boot_clock(&self) -> Duration {
        self.outer.boot_clock()
    }

    fn cpu_time(&self) -> Duration {
        self.outer.cpu_time()
    }

    fn sleep_until(&self, deadline: Instant) -> BoxFuture<'static, ()> {
        self.outer.sleep_until(deadline)
    }

    fn last_held_up(&self) -> Option<Instant> {
        self.outer.0.last_held_up()
    }

    fn spawn(&self, task: BoxFuture<'static, ()>) {
        let why_halted = self.why_halted.clone();
        self.outer.detach(async move { _ = select(std::pin::pin!(why_halted.wait()), task).await });
    }

    fn spawn_blocking(&self, work: Box<dyn FnOnce() + Send>) {
        let why_halted = self.why_halted.clone();
        self.outer.0.spawn_blocking(Box::new(move || _ = (!why_halted.initialized()).then(work)));
    }

    fn vital(&self) -> Option<Host> {
        Some(Host::new(Arc::new(Self { outer: self.outer.vital(), why_halted: self.why_halted.clone() })))
    }

    fn random(&self) -> u64 {
        self.outer.random()
    }

    fn halt(&self, why: &str) -> ! {
        _ = self.why_halted.set(why.to_owned());
        // Unlike a panic, this calls no hook, which would end the process.
        std::panic::resume_unwind(Box::new(()))
    }
}

#[cfg(test)]
mod tests {
    use futures::channel::oneshot;

    use super::*;

    #[test]
    fn a_halt_ends_its_own_tasks_on_every_thread_and_no_others() {
        let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
        let [failing, other] = [(); 2].map(|()| Bulkhead::within(Host::on_tokio(runtime.handle().clone())));
        let ends = [failing.host(), failing.host().vital()].map(|host| {
            let (held, ended) = oneshot::channel::<()>();
            host.detach(async move {
                let _held = held;
                std::future::pending().await
            });
            ended
        });
        let host = failing.host();
        drop(failing.host().blocking::<(), _>(move || host.halt("the disk failed")));
        runtime.block_on(futures::future::join_all(ends));
        assert_eq!((failing.why_halted(), other.why_halted()), (Some("the disk failed"), None));
        assert_eq!(runtime.block_on(other.host().blocking(|| 7)), 7);
    }
}
