//! A simulated process: tasks that pause and die together, with clocks of their own.
//!
//! Blocking work waits for as long as the disk would take, and then runs in one piece. [`super::SimDisk`] is what
//! lets a process die in the middle of it.

use std::sync::atomic::{AtomicBool, AtomicI64, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::task::Waker;
use std::time::Duration;

use pactfs_host::{BoxFuture, Host, Instant, Runtime};
use pactfs_types::NodeName;
use parking_lot::Mutex;
use tokio::sync::SetOnce;

use super::executor::{Executor, Halted, TaskOwner};

/// A clock that runs at this rate keeps true time.
const TRUE_RATE: u32 = 1000;
/// What a true wall clock shows when a run begins.
const WALL_CLOCK_START_MS: i64 = 1_800_000_000_000;

/// What a machine's processes inherit from each other.
pub struct Environment {
    /// In thousandths.
    pub clock_rate: u32,
    pub wall_clock_error_ms: AtomicI64,
    /// The longest that blocking work waits.
    pub disk_micros: AtomicU64,
}

impl Default for Environment {
    fn default() -> Self {
        Self { clock_rate: TRUE_RATE, wall_clock_error_ms: 0.into(), disk_micros: 1000.into() }
    }
}

type Observer = Box<dyn FnMut() + Send>;

pub struct Process {
    pub name: NodeName,
    this: Weak<Self>,
    executor: Arc<Executor>,
    environment: Arc<Environment>,
    born: Duration,
    is_alive: AtomicBool,
    /// Why it stopped itself, if it did.
    ended: SetOnce<Option<String>>,
    /// While it is paused, the tasks that would have run.
    parked: Mutex<Option<Vec<Waker>>>,
    before_blocking: Mutex<Option<Observer>>,
}

impl Process {
    pub fn new(executor: &Arc<Executor>, name: NodeName, environment: Arc<Environment>) -> Arc<Self> {
        Arc::new_cyclic(|this| Self {
            name,
            this: this.clone(),
            executor: executor.clone(),
            environment,
            born: executor.now(),
            is_alive: true.into(),
            ended: SetOnce::new(),
            parked: Mutex::default(),
            before_blocking: Mutex::default(),
        })
    }

    pub fn host(self: &Arc<Self>) -> Host {
        Host::new(self.clone())
    }

    pub fn is_alive(&self) -> bool {
        self.is_alive.load(Relaxed)
    }

    /// From this moment it sends nothing and none of its tasks is polled. It may be called from any of them.
    pub fn kill(&self) {
        self.mark_dead();
        let executor = self.executor.clone();
        self.executor.run_at(self.executor.now(), Box::new(move || executor.reap()));
    }

    /// Resolves when it has died, with the reason if it stopped itself.
    pub async fn ended(&self) -> Option<String> {
        self.ended.wait().await.clone()
    }

    pub fn pause(&self) {
        self.parked.lock().get_or_insert_default();
    }

    pub fn resume(&self) {
        let parked = self.parked.lock().take();
        parked.into_iter().flatten().for_each(Waker::wake);
    }

    /// Has `observer` called before each piece of blocking work, and so before anything changes on the disk.
    pub fn observe_blocking(&self, observer: impl FnMut() + Send + 'static) {
        *self.before_blocking.lock() = Some(Box::new(observer));
    }

    /// As [`Runtime::halt`], for a caller that returns by itself.
    pub fn give_up(&self, why: String) {
        _ = self.ended.set(Some(why));
        self.kill();
    }
}

impl TaskOwner for Process {
    fn name(&self) -> NodeName {
        self.name
    }

    fn is_alive(&self) -> bool {
        Process::is_alive(self)
    }

    fn admits(&self, task: &Waker) -> bool {
        self.is_alive() && self.parked.lock().as_mut().map(|parked| parked.push(task.clone())).is_none()
    }

    fn mark_dead(&self) {
        self.is_alive.store(false, Relaxed);
        _ = self.ended.set(None);
    }
}

impl Runtime for Process {
    fn now(&self) -> Instant {
        let micros = (self.executor.now() - self.born).as_micros() as u64;
        Instant(Duration::from_micros(micros * u64::from(self.environment.clock_rate) / u64::from(TRUE_RATE)))
    }

    fn wall_clock(&self) -> Duration {
        let start_ms = WALL_CLOCK_START_MS + self.environment.wall_clock_error_ms.load(Relaxed);
        Duration::from_millis(start_ms.max(0) as u64) + self.executor.now()
    }

    fn sleep_until(&self, Instant(deadline): Instant) -> BoxFuture<'static, ()> {
        let own_micros = u64::try_from(deadline.as_nanos().div_ceil(1000)).unwrap_or(u64::MAX);
        let micros = own_micros.saturating_mul(TRUE_RATE.into()).div_ceil(self.environment.clock_rate.into());
        self.executor.sleep_until(self.born + Duration::from_micros(micros))
    }

    fn spawn(&self, task: BoxFuture<'static, ()>) {
        if let Some(this) = self.this.upgrade().filter(|_| self.is_alive()) {
            self.executor.spawn(this, task);
        }
    }

    fn spawn_blocking(&self, work: Box<dyn FnOnce() + Send>) {
        let Some(this) = self.this.upgrade() else { return };
        let micros = self.executor.dice.within(1..=self.environment.disk_micros.load(Relaxed));
        let waiting = self.executor.sleep_until(self.executor.now() + Duration::from_micros(micros));
        self.spawn(Box::pin(async move {
            waiting.await;
            if let Some(observer) = &mut *this.before_blocking.lock() {
                observer();
            }
            work();
        }));
    }

    fn random(&self) -> u64 {
        self.executor.dice.roll()
    }

    fn halt(&self, why: &str) -> ! {
        self.give_up(why.to_owned());
        std::panic::resume_unwind(Box::new(Halted))
    }
}
