//! A bulkhead: a part of a process that can [halt](Host::halt) while the rest goes on, such as one disk of many.
//!
//! To halt unwinds the caller's stack. From then on none of the part's tasks is polled, and no blocking work of its is begun.
//! Its tasks have threads of their own, so one that is stuck in a system call holds up no other part.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{BoxFuture, select};
use tokio::runtime::{Builder, Handle};
use tokio::sync::SetOnce;

use crate::{Host, Instant, Runtime};

/// To drop it ends the part's tasks too.
pub struct Bulkhead {
    walled: Walled,
    threads: Option<tokio::runtime::Runtime>,
}

#[derive(Clone)]
struct Walled {
    /// It keeps the time and does the blocking work, which the part's last tasks may ask for after their threads have gone.
    outer: Host,
    /// None on the vital thread, which all parts share.
    threads: Option<Handle>,
    why_halted: Arc<SetOnce<String>>,
}

impl Bulkhead {
    pub fn within(outer: Host, name: &str, threads: usize) -> io::Result<Self> {
        let threads = Builder::new_multi_thread().thread_name(name).worker_threads(threads).enable_all().build()?;
        let walled = Walled { outer, threads: Some(threads.handle().clone()), why_halted: Arc::default() };
        Ok(Self { walled, threads: Some(threads) })
    }

    /// Only its own tasks and blocking work may call its `halt`.
    pub fn host(&self) -> Host {
        Host::new(Arc::new(self.walled.clone()))
    }

    pub fn why_halted(&self) -> Option<&str> {
        self.walled.why_halted.get().map(String::as_str)
    }
}

impl Drop for Bulkhead {
    fn drop(&mut self) {
        _ = self.walled.why_halted.set(String::new());
        // A thread that is stuck must not be waited for.
        self.threads.take().into_iter().for_each(tokio::runtime::Runtime::shutdown_background);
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
        let task = async move { _ = select(std::pin::pin!(why_halted.wait()), task).await };
        match &self.threads {
            Some(threads) => _ = threads.spawn(task),
            None => self.outer.detach(task),
        }
    }

    fn spawn_blocking(&self, work: Box<dyn FnOnce() + Send>) {
        let why_halted = self.why_halted.clone();
        self.outer.0.spawn_blocking(Box::new(move || _ = (!why_halted.initialized()).then(work)));
    }

    fn vital(&self) -> Option<Host> {
        Some(Host::new(Arc::new(Self {
            outer: self.outer.vital(),
            threads: None,
            why_halted: self.why_halted.clone(),
        })))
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

    fn within(runtime: &tokio::runtime::Runtime) -> Bulkhead {
        Bulkhead::within(Host::on_tokio(runtime.handle().clone()), "part", 1).unwrap()
    }

    #[test]
    fn a_task_that_is_stuck_in_a_system_call_holds_up_no_other_part_and_not_the_end_of_its_own() {
        let runtime = Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
        let [stuck, other] = [(); 2].map(|()| within(&runtime));
        let ((tell, told), (_unstick, unstuck)) = (std::sync::mpsc::channel(), std::sync::mpsc::channel::<()>());
        let tell_too = tell.clone();
        stuck.host().detach(async move { _ = (tell.send("stuck"), unstuck.recv()) });
        assert_eq!(told.recv(), Ok("stuck"));
        other.host().detach(async move { _ = tell_too.send("other") });
        assert_eq!(told.recv_timeout(Duration::from_secs(60)), Ok("other"));
        drop(stuck);
    }

    #[test]
    fn a_halt_ends_its_own_tasks_on_every_thread_and_no_others() {
        let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
        let [failing, other] = [(); 2].map(|()| within(&runtime));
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
