//! Level-triggered status reporting: the attempts that a worker holds, and which of their states the scheduler has yet
//! to hear.
//!
//! Only each attempt's newest state is kept, so a worker that is cut off for hours piles nothing up. An attempt is
//! held until a scheduler has confirmed its end.

use std::collections::{BTreeMap, BTreeSet};

use pactfs_job_api::job::AttemptId;
use pactfs_job_api::protocol::{Attempt, AttemptProgress, Update};
use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};

#[derive(Default)]
pub(crate) struct HeldAttempts {
    table: Mutex<AttemptTable>,
    changed: Notify,
}

#[derive(Default)]
struct AttemptTable {
    held: BTreeMap<AttemptId, HeldAttempt>,
    unreported: BTreeSet<AttemptId>,
}

struct HeldAttempt {
    update: Update,
    /// Dropping this stops the attempt.
    go_on: Option<oneshot::Sender<()>>,
    /// An executor from before a restart runs it.
    is_adopted: bool,
}

impl HeldAttempts {
    /// Returns what resolves when the attempt is to stop.
    pub fn hold(&self, attempt: Attempt) -> impl Future<Output = ()> + use<> {
        let (go_on, stop) = oneshot::channel();
        let held = HeldAttempt {
            update: Update { attempt, progress: AttemptProgress::Waiting },
            go_on: Some(go_on),
            is_adopted: false,
        };
        self.table.lock().held.insert(attempt.id, held);
        async { _ = stop.await }
    }

    pub fn adopt(&self, update: Update) {
        self.table.lock().held.insert(update.attempt.id, HeldAttempt { update, go_on: None, is_adopted: true });
    }

    pub fn forget_adopted(&self) {
        self.table.lock().held.retain(|_, held| !held.is_adopted);
    }

    pub fn is_empty(&self) -> bool {
        self.table.lock().held.is_empty()
    }

    pub fn report(&self, id: AttemptId, progress: AttemptProgress) {
        let mut table = self.table.lock();
        if let Some(held) = table.held.get_mut(&id).filter(|held| held.update.progress != progress) {
            held.update.progress = progress;
            table.unreported.insert(id);
            self.changed.notify_one();
        }
    }

    pub fn stop(&self, id: AttemptId) {
        self.table.lock().held.entry(id).and_modify(|held| held.go_on = None);
    }

    pub fn stop_all(&self) {
        self.table.lock().held.clear();
    }

    pub fn all(&self) -> Vec<Update> {
        let mut table = self.table.lock();
        table.unreported.clear();
        table.held.values().map(|held| held.update.clone()).collect()
    }

    /// Waits for news. If it then cannot be delivered, enrol again with [`all`](Self::all).
    pub async fn news(&self) -> Vec<Update> {
        loop {
            self.changed.notified().await;
            let mut table = self.table.lock();
            let unreported = std::mem::take(&mut table.unreported);
            if !unreported.is_empty() {
                return unreported.iter().filter_map(|id| Some(table.held.get(id)?.update.clone())).collect();
            }
        }
    }

    /// A scheduler has heard how these ended.
    pub fn forget(&self, ended: &[AttemptId]) {
        let mut table = self.table.lock();
        ended.iter().for_each(|id| _ = table.held.remove(id));
    }
}
