//! The runs of batch scripts that a worker holds, and which of their ends the scheduler has yet to hear.
//!
//! A run is held until the scheduler releases it, which it does once the run's end has committed.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use pactfs_host::Task;
use pactfs_job_api::scripts::{KEPT_SIGNALS_MAX, ScriptEnding, ScriptOrder, ScriptRunId, ScriptUpdate, ScriptVerdict};
use parking_lot::Mutex;
use tokio::sync::mpsc::{self, UnboundedReceiver, UnboundedSender};
use tokio::sync::{Notify, OwnedSemaphorePermit};

#[derive(Default)]
pub(crate) struct HeldScripts {
    table: Mutex<ScriptTable>,
    changed: Notify,
}

#[derive(Default)]
struct ScriptTable {
    held: BTreeMap<ScriptRunId, HeldScript>,
    unreported: BTreeSet<ScriptRunId>,
}

struct HeldScript {
    cores: u32,
    ending: Option<ScriptEnding>,
    executor: Executor,
    /// The ids of the last signals that it has been sent.
    signalled: VecDeque<u64>,
}

enum Executor {
    /// Dropping the task kills the run.
    This { orders: UnboundedSender<ScriptOrder>, _running: Task },
    /// One from before a restart. Its run occupies slots of ours.
    Predecessor { slots: Option<OwnedSemaphorePermit> },
}

impl HeldScripts {
    /// Calls `start`, unless it holds that run already.
    pub fn hold(&self, run: ScriptRunId, cores: u32, start: impl FnOnce(UnboundedReceiver<ScriptOrder>) -> Task) {
        self.table.lock().held.entry(run).or_insert_with(|| {
            let (orders, received) = mpsc::unbounded_channel();
            HeldScript {
                cores,
                ending: None,
                executor: Executor::This { orders, _running: start(received) },
                signalled: VecDeque::new(),
            }
        });
    }

    pub fn adopt(&self, ScriptUpdate { run, ending }: ScriptUpdate, cores: u32, slots: Option<OwnedSemaphorePermit>) {
        let executor = Executor::Predecessor { slots: slots.filter(|_| ending.is_none()) };
        self.table.lock().held.insert(run, HeldScript { cores, ending, executor, signalled: VecDeque::new() });
    }

    /// Holds a run that will never start, as lost.
    pub fn turn_down(&self, run: ScriptRunId, why: &str) {
        if !self.table.lock().held.contains_key(&run) {
            self.adopt(ScriptUpdate { run, ending: None }, 0, None);
            self.report(run, ScriptEnding { verdict: ScriptVerdict::Lost(why.to_owned()), ..ScriptEnding::default() });
        }
    }

    pub fn forget_adopted(&self) {
        self.table.lock().held.retain(|_, held| matches!(held.executor, Executor::This { .. }));
    }

    pub fn is_empty(&self) -> bool {
        self.table.lock().held.is_empty()
    }

    /// Whether it is a signal that has come before. It notes that it has now.
    pub fn is_repeat(&self, order: &ScriptOrder) -> bool {
        let ScriptOrder::Signal(run, _, Some(id)) = order else { return false };
        let mut table = self.table.lock();
        let Some(HeldScript { signalled, .. }) = table.held.get_mut(run) else { return false };
        let is_repeat = signalled.contains(id);
        if !is_repeat {
            signalled.truncate(KEPT_SIGNALS_MAX - 1);
            signalled.push_front(*id);
        }
        is_repeat
    }

    /// For the orders that are about a run which has begun.
    pub fn obey(&self, order: &ScriptOrder) {
        let run = match *order {
            ScriptOrder::Run(_) => return,
            ScriptOrder::Release(run) => return drop(self.table.lock().held.remove(&run)),
            ScriptOrder::Stop(run)
            | ScriptOrder::Signal(run, ..)
            | ScriptOrder::Limit(run, _)
            | ScriptOrder::Attach(run, _) => run,
        };
        if let Some(Executor::This { orders, .. }) = self.table.lock().held.get(&run).map(|it| &it.executor) {
            _ = orders.send(order.clone());
        }
    }

    /// Only a run's first ending counts.
    pub fn report(&self, run: ScriptRunId, ending: ScriptEnding) {
        let mut table = self.table.lock();
        if let Some(held) = table.held.get_mut(&run).filter(|held| held.ending.is_none()) {
            held.ending = Some(ending);
            if let Executor::Predecessor { slots } = &mut held.executor {
                *slots = None;
            }
            table.unreported.insert(run);
            self.changed.notify_one();
        }
    }

    pub fn stop_all(&self) {
        self.table.lock().held.clear();
    }

    /// Each comes with its cores.
    pub fn all(&self) -> Vec<(ScriptUpdate, u32)> {
        let mut table = self.table.lock();
        table.unreported.clear();
        table.held.iter().map(|(&run, held)| (ScriptUpdate { run, ending: held.ending.clone() }, held.cores)).collect()
    }

    /// Waits for runs to end. If that then cannot be delivered, enrol again with [`all`](Self::all).
    pub async fn news(&self) -> Vec<ScriptUpdate> {
        loop {
            self.changed.notified().await;
            let mut table = self.table.lock();
            let unreported = std::mem::take(&mut table.unreported);
            let update = |run| Some(ScriptUpdate { run, ending: table.held.get(&run)?.ending.clone() });
            if !unreported.is_empty() {
                return unreported.into_iter().filter_map(update).collect();
            }
        }
    }
}
