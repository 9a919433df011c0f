//! Level-triggered status reporting: the attempts that a worker holds, and which of their states the scheduler has yet
//! to hear.
//!
//! Only each attempt's newest state is kept, so a worker that is cut off for hours piles nothing up. An attempt is
//! held until a scheduler has confirmed its end.
//!
//! News on which the scheduler would act is sent at once. The rest is piggybacked on the next report, which is a heartbeat at the
//! latest. So a short task usually costs one report, that of its end.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use pactfs_host::{Host, Instant};
use pactfs_job_api::job::{AttemptId, JobId};
use pactfs_job_api::protocol::{Attempt, AttemptProgress, Update};
use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};

/// The news that a slot is free waits this long for its attempt's end. A map that commits nothing takes less.
const FREE_SLOT_DELAY: Duration = Duration::from_millis(10);
/// An attempt that has run for this long is worth a report of its exit, so that it is not then duplicated or preempted.
const LONG_ATTEMPT_MIN: Duration = Duration::from_secs(5);

pub(crate) struct HeldAttempts {
    host: Host,
    table: Mutex<AttemptTable>,
    changed: Notify,
}

#[derive(Default)]
struct AttemptTable {
    held: BTreeMap<AttemptId, HeldAttempt>,
    unreported: BTreeSet<AttemptId>,
    /// When those must be reported, if any cannot wait for a heartbeat.
    due: Option<Instant>,
    /// Whether the scheduler had tasks waiting for a slot, when it last spoke.
    are_slots_wanted: bool,
}

struct HeldAttempt {
    update: Update,
    /// When it got its slot.
    started: Option<Instant>,
    /// Dropping this stops the attempt.
    go_on: Option<oneshot::Sender<()>>,
    /// An executor from before a restart runs it.
    is_adopted: bool,
}

impl HeldAttempts {
    pub fn new(host: &Host) -> Self {
        Self { host: host.clone(), table: Mutex::default(), changed: Notify::new() }
    }

    /// Returns what resolves when the attempt is to stop.
    pub fn hold(&self, attempt: Attempt) -> impl Future<Output = ()> + use<> {
        let (go_on, stop) = oneshot::channel();
        let update = Update { attempt, progress: AttemptProgress::Waiting };
        let held = HeldAttempt { update, started: None, go_on: Some(go_on), is_adopted: false };
        self.table.lock().held.insert(attempt.id, held);
        async { _ = stop.await }
    }

    pub fn adopt(&self, update: Update) {
        let held = HeldAttempt { update, started: None, go_on: None, is_adopted: true };
        self.table.lock().held.insert(held.update.attempt.id, held);
    }

    pub fn forget_adopted(&self) {
        self.table.lock().held.retain(|_, held| !held.is_adopted);
    }

    pub fn is_empty(&self) -> bool {
        self.table.lock().held.is_empty()
    }

    pub fn has_any_of(&self, job: JobId) -> bool {
        self.table.lock().held.values().any(|held| held.update.attempt.job == job)
    }

    pub fn note_slots_wanted(&self, are_slots_wanted: bool) {
        self.table.lock().are_slots_wanted = are_slots_wanted;
    }

    pub fn report(&self, id: AttemptId, progress: AttemptProgress) {
        let (now, mut table) = (self.host.now(), self.table.lock());
        let Some(held) = table.held.get(&id).filter(|held| held.update.progress != progress) else { return };
        let due = table.delay_for(held, &progress, now).map(|delay| now + delay);
        table.due = table.due.into_iter().chain(due).min();
        let held = table.held.get_mut(&id).expect("just found");
        if held.update.progress == AttemptProgress::Waiting && matches!(progress, AttemptProgress::Running { .. }) {
            held.started = Some(now);
        }
        held.update.progress = progress;
        table.unreported.insert(id);
        self.changed.notify_one();
    }

    pub fn stop(&self, id: AttemptId) {
        self.table.lock().held.entry(id).and_modify(|held| held.go_on = None);
    }

    /// Stops it only if it has yet to start.
    pub fn recall(&self, id: AttemptId) {
        if let Some(held) =
            self.table.lock().held.get_mut(&id).filter(|it| it.update.progress == AttemptProgress::Waiting)
        {
            held.go_on = None;
        }
    }

    pub fn stop_all(&self) {
        self.table.lock().held.clear();
    }

    pub fn all(&self) -> Vec<Update> {
        let mut table = self.table.lock();
        (table.unreported, table.due) = Default::default();
        table.held.values().map(|held| held.update.clone()).collect()
    }

    /// Waits until there is news that cannot wait for a heartbeat.
    pub async fn news_due(&self) {
        loop {
            let due = self.table.lock().due;
            match due.map(|due| due - self.host.now()) {
                Some(Duration::ZERO) => return,
                Some(wait) => _ = self.host.timeout(wait, self.changed.notified()).await,
                None => self.changed.notified().await,
            }
        }
    }

    /// Waits for any news, and takes it.
    pub async fn news(&self) -> Vec<Update> {
        while self.table.lock().unreported.is_empty() {
            self.changed.notified().await;
        }
        self.take_news().0
    }

    /// The news, and how long ago each of those attempts started. If it cannot be delivered, enrol again with [`all`](Self::all).
    pub fn take_news(&self) -> (Vec<Update>, Vec<(AttemptId, Duration)>) {
        let mut table = self.table.lock();
        let (unreported, now) = (std::mem::take(&mut table.unreported), self.host.now());
        table.due = None;
        let news = || unreported.iter().filter_map(|id| table.held.get(id));
        let starts = news().filter_map(|held| Some((held.update.attempt.id, now - held.started?)));
        (news().map(|held| held.update.clone()).collect(), starts.collect())
    }

    /// A scheduler has heard how these ended.
    pub fn forget(&self, ended: &[AttemptId]) {
        let mut table = self.table.lock();
        ended.iter().for_each(|id| _ = table.held.remove(id));
    }
}

impl AttemptTable {
    /// How long the scheduler can do without this news. Nothing means until the next heartbeat.
    fn delay_for(&self, held: &HeldAttempt, progress: &AttemptProgress, now: Instant) -> Option<Duration> {
        let is_asleep = |progress: &AttemptProgress| matches!(progress, AttemptProgress::Running { asleep: true, .. });
        if progress.is_final() || (is_asleep(progress) && !is_asleep(&held.update.progress)) {
            return Some(Duration::ZERO);
        }
        let has_woken = is_asleep(&held.update.progress) && !is_asleep(progress);
        let is_long = held.started.is_some_and(|started| now - started >= LONG_ATTEMPT_MIN);
        let leaves_slot_idle =
            || self.are_slots_wanted && self.held.values().all(|it| it.update.progress != AttemptProgress::Waiting);
        let is_lending = |progress: &AttemptProgress| matches!(progress, AttemptProgress::Lending { .. });
        let has_exited = *progress == AttemptProgress::Committing;
        let frees_slot = has_exited || (is_lending(progress) && !is_lending(&held.update.progress));
        (has_woken || (has_exited && is_long) || (frees_slot && leaves_slot_idle())).then_some(FREE_SLOT_DELAY)
    }
}
