//! A discrete-event executor: it runs all tasks of all processes in one thread, on a virtual clock that jumps to the
//! next timer.
//!
//! Which ready task runs next is drawn from the seed. The ready set is kept in order of id, because some of tokio's
//! primitives wake their waiters in an order that the seed does not decide.

use std::any::Any;
use std::cell::Cell;
use std::collections::BTreeMap;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::task::{Context, Poll, Wake, Waker};
use std::time::Duration;

use pactfs_host::BoxFuture;
use pactfs_types::NodeName;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use crate::dice::{Dice, mix};

/// Tasks take time to run, so a timer this near may fire while some are still ready.
const OVERTAKING_MICROS: u64 = 200;
const OVERTAKING_PERCENT: usize = 10;
/// No run needs a tenth of this, unless something spins.
const STEPS_MAX: u64 = 20_000_000;

thread_local! {
    static RUNNING_TASK: Cell<Option<(u64, NodeName)>> = const { Cell::new(None) };
}

/// The time, and the process, of the task that this thread is running. For log lines.
pub fn running_task() -> Option<(Duration, NodeName)> {
    RUNNING_TASK.get().map(|(micros, name)| (Duration::from_micros(micros), name))
}

/// A process, as far as the executor needs to know it.
pub(super) trait TaskOwner: Send + Sync {
    fn name(&self) -> NodeName;
    fn is_alive(&self) -> bool;
    /// Whether a task may run now. If the process is paused, the task is woken when it resumes.
    fn admits(&self, task: &Waker) -> bool;
    fn mark_dead(&self);
}

/// Unwinds the task that called [`pactfs_host::Runtime::halt`].
pub(super) struct Halted;

pub struct Executor {
    pub dice: Dice,
    now_micros: AtomicU64,
    state: Mutex<State>,
}

/// Nothing that it holds may be dropped under its lock, since dropping a task wakes and spawns others.
#[derive(Default)]
struct State {
    last_id: u64,
    tasks: FxHashMap<u64, Slot>,
    ready: Vec<u64>,
    /// By time and id.
    timers: BTreeMap<(u64, u64), Timer>,
    steps: u64,
    trace: u64,
    verdict: Option<Result<(), String>>,
}

struct Slot {
    future: BoxFuture<'static, ()>,
    waker: Waker,
    process: Arc<dyn TaskOwner>,
}

enum Timer {
    Wake(Waker),
    Run(Box<dyn FnOnce() + Send>),
}

enum NextEvent {
    Poll(u64, Slot),
    Fire(Timer),
    Skip,
    End(Result<(), String>),
}

impl Executor {
    pub fn new(dice: Dice) -> Arc<Self> {
        Arc::new(Self { dice, now_micros: 0.into(), state: Mutex::default() })
    }

    /// True time, which no process can read.
    pub fn now(&self) -> Duration {
        Duration::from_micros(self.now_micros.load(Relaxed))
    }

    pub fn sleep_until(self: &Arc<Self>, time: Duration) -> BoxFuture<'static, ()> {
        Box::pin(Sleep { executor: self.clone(), until: micros(time), timer: None })
    }

    pub fn run_at(&self, time: Duration, action: Box<dyn FnOnce() + Send>) {
        self.state.lock().set_timer(micros(time), Timer::Run(action));
    }

    pub(super) fn spawn(self: &Arc<Self>, process: Arc<dyn TaskOwner>, future: BoxFuture<'static, ()>) {
        let mut state = self.state.lock();
        state.last_id += 1;
        let id = state.last_id;
        let waker = Arc::new(TaskWaker { executor: self.clone(), id }).into();
        state.tasks.insert(id, Slot { future, waker, process });
        state.ready.push(id);
    }

    /// Drops the tasks of processes that have died.
    pub(super) fn reap(&self) {
        let mut dead: Vec<_> = self.state.lock().tasks.extract_if(|_, slot| !slot.process.is_alive()).collect();
        dead.sort_unstable_by_key(|(id, _)| *id);
    }

    /// Ends the run, unless it has a verdict already.
    pub fn conclude(&self, verdict: Result<(), String>) {
        self.state.lock().verdict.get_or_insert(verdict);
    }

    /// How many steps have run, and a hash of which task ran when.
    pub fn trace(&self) -> (u64, u64) {
        let state = self.state.lock();
        (state.steps, state.trace)
    }

    /// Runs until [`Self::conclude`], or a panic.
    pub fn run(&self) -> Result<(), String> {
        loop {
            match self.next_step() {
                NextEvent::Poll(id, slot) => self.poll(id, slot),
                NextEvent::Fire(Timer::Wake(waker)) => waker.wake(),
                NextEvent::Fire(Timer::Run(action)) => action(),
                NextEvent::Skip => {}
                NextEvent::End(verdict) => return verdict,
            }
        }
    }

    /// Drops all that is left, which would otherwise keep itself alive.
    pub fn shut_down(&self) {
        loop {
            let State { tasks, timers, .. } = std::mem::take(&mut *self.state.lock());
            if tasks.is_empty() && timers.is_empty() {
                return;
            }
            tasks.values().for_each(|slot| slot.process.mark_dead());
        }
    }

    fn next_step(&self) -> NextEvent {
        let state = &mut *self.state.lock();
        state.steps += 1;
        if let Some(verdict) = state.verdict.take() {
            return NextEvent::End(verdict);
        } else if state.steps > STEPS_MAX {
            return NextEvent::End(Err("something is spinning".into()));
        }
        let now = self.now_micros.load(Relaxed);
        if let Some(timer) = state.timers.first_entry()
            && (state.ready.is_empty()
                || (timer.key().0 <= now + OVERTAKING_MICROS && self.dice.percent(OVERTAKING_PERCENT)))
        {
            self.now_micros.store(now.max(timer.key().0), Relaxed);
            return NextEvent::Fire(timer.remove());
        } else if state.ready.is_empty() {
            return NextEvent::End(Err("every task waits for another".into()));
        }
        let id = state.ready.remove(self.dice.below(state.ready.len()));
        state.trace = mix(state.trace ^ id ^ (now << 24));
        match state.tasks.get(&id) {
            Some(slot) if slot.process.admits(&slot.waker) => {
                RUNNING_TASK.set(Some((now, slot.process.name())));
                NextEvent::Poll(id, state.tasks.remove(&id).expect("it was just found"))
            }
            _ => NextEvent::Skip,
        }
    }

    fn poll(&self, id: u64, mut slot: Slot) {
        let polling = AssertUnwindSafe(|| slot.future.as_mut().poll(&mut Context::from_waker(&slot.waker)));
        match catch_unwind(polling) {
            Ok(Poll::Pending) if slot.process.is_alive() => _ = self.state.lock().tasks.insert(id, slot),
            Ok(_) => {}
            // A dead process's last closure runs on to its end, unseen.
            Err(panic) if panic.is::<Halted>() || !slot.process.is_alive() => {}
            Err(panic) => self.conclude(Err(format!("{} panicked: {}", slot.process.name(), describe(&*panic)))),
        }
    }
}

impl State {
    fn set_timer(&mut self, at_micros: u64, timer: Timer) -> u64 {
        self.last_id += 1;
        self.timers.insert((at_micros, self.last_id), timer);
        self.last_id
    }
}

fn micros(time: Duration) -> u64 {
    time.as_micros().try_into().unwrap_or(u64::MAX)
}

fn describe(panic: &dyn Any) -> &str {
    let of_store = panic.downcast_ref().map(|pactfs_store::DiskFailure(why)| why);
    panic.downcast_ref().or(of_store).map(String::as_str).or(panic.downcast_ref().copied()).unwrap_or("no message")
}

struct TaskWaker {
    executor: Arc<Executor>,
    id: u64,
}

impl Wake for TaskWaker {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        let ready = &mut self.executor.state.lock().ready;
        if let Err(place) = ready.binary_search(&self.id) {
            ready.insert(place, self.id);
        }
    }
}

struct Sleep {
    executor: Arc<Executor>,
    until: u64,
    /// Its id, and whom it will wake.
    timer: Option<(u64, Waker)>,
}

impl Sleep {
    fn cancel(&mut self) {
        if let Some((id, _)) = self.timer.take() {
            let _dropped_unlocked = self.executor.state.lock().timers.remove(&(self.until, id));
        }
    }
}

impl Future for Sleep {
    type Output = ();

    fn poll(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<()> {
        if self.executor.now_micros.load(Relaxed) >= self.until {
            return Poll::Ready(());
        }
        if self.timer.as_ref().is_none_or(|(_, waker)| !waker.will_wake(cx.waker())) {
            self.cancel();
            let id = self.executor.state.lock().set_timer(self.until, Timer::Wake(cx.waker().clone()));
            self.timer = Some((id, cx.waker().clone()));
        }
        Poll::Pending
    }
}

impl Drop for Sleep {
    fn drop(&mut self) {
        self.cancel();
    }
}
