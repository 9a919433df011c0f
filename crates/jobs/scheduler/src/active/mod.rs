//! The active scheduler during one term. It is the I/O shell around the board: it feeds the board requests and ticks,
//! and has the ledger carry out what the board decides.
//!
//! | module | owns |
//! |---|---|
//! | `service` | answering requests |
//! | `workers` | enrolling workers, and serving their streams |
//! | `admission` | whether a submission makes a job, joins one or is refused |
//! | `lifecycle` | a job's steps, from its planning to its end |
//! | `dependencies` | jobs that wait for other jobs |
//! | `draining` | taking workers out of service |
//! | `queues` | setting and removing queues |
//! | `script_service`, `script_listing` | answering requests about batch scripts |
//! | `script_writer`, with `script_desk` | committing their events in batches |
//! | `why` | which job and task made a file |
//! | `narrowing` | pinning no more than a job's input |

mod admission;
mod dependencies;
mod draining;
mod lifecycle;
mod narrowing;
mod queues;
mod reads;
mod script_desk;
mod script_listing;
mod script_service;
mod script_writer;
mod service;
mod staleness;
mod why;
mod workers;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use futures::future::join_all;
use pactfs_client::Client;
use pactfs_host::{Host, Instant};
use pactfs_job_api::failpoint::failpoint;
use pactfs_job_api::job::{JobId, Submitter, Term};
use pactfs_job_api::protocol::SchedulerTimeouts;
use pactfs_job_api::{AttemptOutcome, AttemptReport, JobState, WorkerMessages};
use pactfs_net::RevocationList;
use pactfs_types::{Error, NodeName, Result};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::{SetOnce, oneshot};

use self::script_desk::ScriptDesk;
use crate::board::Board;
use crate::clock::{Now, TICK};
use crate::config::SchedulerConfig;
use crate::lease;
use crate::ledger::{Ledger, persist};
use crate::lifelines::Lifelines;
use crate::planning::budget::{TaskBudget, TaskReservation};
use crate::planning::provenance::InputDigest;
use crate::progress::{JobPhase, JobProgress};
use crate::reach::Reach;

/// How often timelines are saved. Failures count against a task's attempts, so a successor must soon know of them.
const SAVE_GAP: Duration = Duration::from_millis(500);
/// The lines of attempts that committed decide nothing, and wait for up to this many such gaps.
const ROUNDS_FOR_COMMITS: u32 = 10;
/// A look at the lease that takes this long shows the filesystem stalled; tasks then get as long again to catch up.
const STALL_MIN: Duration = Duration::from_millis(200);
/// A scheduler that has not seen its lease for this long turns everybody away. The standby then challenges it, and
/// workers look for a successor of which it cannot hear.
const OUT_OF_TOUCH_MIN: Duration = Duration::from_secs(3);
const REVOKED_JOBS_LOOK_GAP: Duration = Duration::from_millis(500);
const PRUNING_GAP_MIN: Duration = Duration::from_secs(1);
const PRUNING_GAP_MAX: Duration = Duration::from_secs(600);

/// The state of one term as the active scheduler.
pub(crate) struct Active {
    pub name: NodeName,
    pub host: Host,
    pub timeouts: SchedulerTimeouts,
    pub ledger: Ledger,
    lifelines: Arc<Lifelines>,
    messages: Mutex<WorkerMessages>,
    pub budget: Arc<TaskBudget>,
    pub planned: Mutex<FxHashMap<JobId, Planned>>,
    /// Held while a job fails for another's failure, and while such jobs are resumed.
    pub dependents: tokio::sync::Mutex<()>,
    /// Held while an administrator's setting is changed, first in the ledger and then on the board.
    changing_setting: tokio::sync::Mutex<()>,
    /// How many jobs of each user are being recorded, and are not on the board yet. Locked before that.
    pub entering: Mutex<FxHashMap<String, usize>>,
    board: Mutex<Board>,
    desk: ScriptDesk,
    revocations: RevocationList,
    /// A client with each submitter's rights. They are kept because opening a session costs a commit.
    submitters: Mutex<FxHashMap<Submitter, Client>>,
    jobs_made: AtomicU64,
    contact: Mutex<Contact>,
    term_ended: Arc<SetOnce<()>>,
}

/// What is held for a job from its planning to its end.
pub(crate) struct Planned {
    pub inputs: InputDigest,
    pub maps: u32,
    pub _room: TaskReservation,
}

/// Dropping it ends the term.
pub(crate) struct TermGuard(Arc<SetOnce<()>>);

impl Drop for TermGuard {
    fn drop(&mut self) {
        _ = self.0.set(());
    }
}

/// When this scheduler was last in touch with the filesystem.
struct Contact {
    lease_seen: Instant,
    stall_ended: Instant,
    worker_called: Instant,
}

impl Active {
    /// Takes up the jobs that earlier schedulers left. The term lasts until the returned guard is dropped.
    pub async fn begin(
        host: &Host,
        client: &Client,
        config: &SchedulerConfig,
        term: Term,
        revocations: &RevocationList,
        lifelines: &Arc<Lifelines>,
    ) -> Result<(Arc<Self>, TermGuard)> {
        let ledger = Ledger::new(host, client, term, config.resumable_for);
        let (mut inherited, drained, queues) =
            tokio::try_join!(ledger.active_jobs(), ledger.drained_workers(), ledger.queues())?;
        // The oldest ask for room in the budget first.
        inherited.sort_by_key(|job| job.id);
        tracing::info!(term = term.0, jobs = inherited.len(), "now the active scheduler");
        let term_guard = TermGuard(Arc::default());
        let active = Arc::new(Self {
            name: config.name,
            host: host.clone(),
            timeouts: config.timeouts,
            ledger,
            lifelines: lifelines.clone(),
            messages: Mutex::default(),
            board: Mutex::new(Board::new(term, now(host), config.timeouts)),
            desk: ScriptDesk::new(),
            revocations: revocations.clone(),
            submitters: Mutex::default(),
            jobs_made: AtomicU64::new(0),
            budget: Arc::default(),
            planned: Mutex::default(),
            dependents: Default::default(),
            changing_setting: Default::default(),
            entering: Default::default(),
            contact: Mutex::new(Contact { lease_seen: host.now(), stall_ended: host.now(), worker_called: host.now() }),
            term_ended: term_guard.0.clone(),
        });
        active.step(|board| board.route_bytes_sent = config.route_bytes_sent);
        active.step(|board| board.push_bytes_min = config.push_bytes_min);
        active.step(|board| drained.into_iter().for_each(|worker| board.set_drained(worker, true)));
        active.step(|board| queues.into_iter().for_each(|(name, queue)| board.shares.set_queue(&name, queue)));
        inherited.into_iter().for_each(|job| active.admit(job));
        Ok((active, term_guard))
    }

    /// Returns once another scheduler has the lease.
    pub async fn serve_term(self: &Arc<Self>, lease_client: &Client, config: &SchedulerConfig, reach: &Reach) {
        tokio::select! {
            biased;
            () = self.hold_lease(lease_client, reach) => {}
            () = self.tick() => {}
            () = self.save_timelines() => {}
            () = self.save_late_lines() => {}
            () = self.prune_history(config.history) => {}
            () = self.fail_revoked_jobs(&self.revocations) => {}
            () = self.record_scripts(config) => {}
        }
    }

    /// Gives nothing if the term ends first.
    pub async fn within_term<T>(&self, work: impl Future<Output = T>) -> Option<T> {
        tokio::select! {
            biased;
            _ = self.term_ended.wait() => None,
            result = work => Some(result),
        }
    }

    pub fn spawn<F: Future<Output = ()> + Send + 'static>(self: &Arc<Self>, work: impl FnOnce(Arc<Self>) -> F) {
        let (active, work) = (self.clone(), work(self.clone()));
        self.host.detach(async move { _ = active.within_term(work).await });
    }

    /// Runs one such change at a time, in a task of its own, so that the board follows the ledger even if the caller hangs up.
    async fn change_setting<F>(self: &Arc<Self>, change: impl FnOnce(Arc<Self>) -> F) -> Result<()>
    where
        F: Future<Output = Result<()>> + Send + 'static,
    {
        let ((tell, told), change) = (oneshot::channel(), change(self.clone()));
        self.spawn(|active| async move {
            let _in_order = active.changing_setting.lock().await;
            _ = tell.send(change.await);
        });
        told.await.unwrap_or_else(|_| Err(Error::unknown("the scheduler has changed; ask again")))
    }

    pub fn read<T>(&self, look: impl FnOnce(&Board) -> T) -> T {
        look(&self.board.lock())
    }

    /// Changes the board, and starts whatever work the board defers.
    pub fn step<T>(self: &Arc<Self>, change: impl FnOnce(&mut Board) -> T) -> T {
        let mut board = self.board.lock();
        let (result, actions) = board.step(now(&self.host), change);
        let actions: Vec<_> =
            actions.into_iter().filter_map(|(id, c)| Some((board.jobs.get(&id)?.job.clone(), c))).collect();
        let deliveries = std::mem::take(&mut board.scripts.deliveries);
        drop(board);
        deliveries.into_iter().for_each(|delivery| self.spawn(|active| active.deliver_script(delivery)));
        for (job, action) in actions {
            self.spawn(|active| active.do_action(job, action));
        }
        result
    }

    pub fn note_workers_call(&self, is_heartbeat: bool) {
        let mut messages = self.messages.lock();
        messages.heartbeats += u64::from(is_heartbeat);
        messages.received += u64::from(!is_heartbeat);
        self.contact.lock().worker_called = self.host.now();
    }

    pub fn is_in_touch(&self) -> bool {
        self.host.now() - self.contact.lock().lease_seen < OUT_OF_TOUCH_MIN
    }

    async fn hold_lease(&self, client: &Client, reach: &Reach) {
        loop {
            failpoint("checking-lease").await;
            let asked = self.host.now();
            let since_workers_call = asked - self.contact.lock().worker_called.min(asked);
            // Its workers are of no use to it without datanodes.
            let since_workers_call = if reach.is_cut_off() { Duration::MAX } else { since_workers_call };
            match lease::check(client, self.ledger.term, since_workers_call).await {
                Ok(true) => {
                    let (mut contact, now) = (self.contact.lock(), self.host.now());
                    if now - contact.lease_seen >= OUT_OF_TOUCH_MIN {
                        tracing::warn!(after = ?(now - contact.lease_seen), "in touch with the filesystem again");
                    }
                    contact.lease_seen = now;
                    if now - asked > STALL_MIN {
                        contact.stall_ended = now;
                    }
                }
                Ok(false) => return,
                Err(error) => tracing::warn!(%error, "cannot read the lease"),
            }
            self.host.sleep(lease::CHECK_GAP).await;
        }
    }

    async fn tick(self: &Arc<Self>) {
        loop {
            self.host.sleep(TICK).await;
            let flowing = {
                let (contact, now) = (self.contact.lock(), self.host.now());
                now - contact.lease_seen < lease::CHECK_GAP + STALL_MIN && now - contact.stall_ended > STALL_MIN
            };
            // Workers that are turned away are not lost; after an outage they enrol again with all their attempts.
            if self.is_in_touch() {
                let to_push = self.step(|board| {
                    board.tick(flowing);
                    board.take_jobs_to_push()
                });
                to_push.into_iter().for_each(|(job, wins)| self.spawn(|active| active.begin_pushing(job, wins)));
            }
        }
    }

    async fn save_timelines(self: &Arc<Self>) {
        for round in (0..ROUNDS_FOR_COMMITS).rev().cycle() {
            self.host.sleep(SAVE_GAP).await;
            failpoint("saving-timelines").await;
            let unsaved = self.read(|board| {
                let is_urgent = |(_, report): &(_, AttemptReport)| report.outcome != AttemptOutcome::Committed;
                // While a job is planned, its saved timeline is being read and added up.
                let due = |job: &&JobProgress| {
                    job.unsaved.iter().any(|line| round == 0 || is_urgent(line))
                        && !matches!(job.phase, JobPhase::Planning | JobPhase::Ending)
                };
                Vec::from_iter(board.jobs.values().filter(due).map(|job| (job.job.clone(), job.unsaved.clone())))
            });
            let saves = unsaved.iter().map(|(job, unsaved)| async move {
                if self.ledger.save(job, unsaved).await.is_ok() {
                    self.step(|board| board.note_saved_lines(job, unsaved));
                }
            });
            join_all(saves).await;
        }
    }

    async fn save_late_lines(self: &Arc<Self>) {
        loop {
            self.host.sleep(SAVE_GAP).await;
            let late = self.board.lock().take_late_lines();
            if !late.is_empty()
                && let Err(error) = persist(&self.host, || self.ledger.save_late(&late)).await
            {
                tracing::warn!(%error, "dropping some of ended jobs' logs");
            }
        }
    }

    /// Their warrants are void already. This stops their tasks' processes, and the jobs that have yet to start.
    async fn fail_revoked_jobs(self: &Arc<Self>, revocations: &RevocationList) {
        loop {
            self.host.sleep(REVOKED_JOBS_LOOK_GAP).await;
            self.step(|board| board.cancel_revoked_scripts(|key| revocations.check(key).is_err()));
            let revoked =
                |it: &JobProgress| Some((revocations.check(&it.job.warrant().submitter).err()?, it.job.clone()));
            let jobs = self.read(|board| Vec::from_iter(board.jobs.values().filter_map(revoked)));
            join_all(jobs.iter().map(|(why, job)| self.retire(job, JobState::Failed, Some(why.to_string())))).await;
        }
    }

    async fn prune_history(&self, history: Duration) {
        let mut nothing_due_ms = 0..0;
        loop {
            // Read on both sides of the gap, so that a clock which leaps ahead cannot take a job that has just ended.
            let before = self.host.wall_clock();
            self.host.sleep(history.min(self.ledger.resumable_for).clamp(PRUNING_GAP_MIN, PRUNING_GAP_MAX)).await;
            let now_ms = before.min(self.host.wall_clock()).as_millis() as u64;
            if let Err(error) = self.ledger.load_ages().await {
                tracing::warn!(%error, "cannot read the ages of what jobs keep");
            }
            let (began, mut has_seen_all_work) = (self.host.now(), false);
            if !nothing_due_ms.contains(&now_ms) {
                match self.ledger.prune(now_ms, history.as_millis() as u64).await {
                    Ok(next_ms) => (nothing_due_ms, has_seen_all_work) = (now_ms..next_ms, true),
                    Err(error) => tracing::warn!(%error, "cannot prune the history of jobs"),
                }
            }
            match self.ledger.prune_replaced(Duration::from_millis(now_ms)).await {
                Ok(()) if has_seen_all_work => self.ledger.ages.lock().forget_unseen(began),
                Ok(()) => {}
                Err(error) => tracing::warn!(%error, "cannot remove the outputs that jobs have replaced"),
            }
            if let Err(error) = self.ledger.save_ages().await {
                tracing::warn!(%error, "cannot save the ages of what jobs keep");
            }
        }
    }

    /// An id that no job has had.
    pub fn new_job_id(&self) -> JobId {
        JobId(self.ledger.term, self.jobs_made.fetch_add(1, Ordering::Relaxed))
    }

    pub fn submitter(&self, submitter: &Submitter) -> Client {
        self.submitters
            .lock()
            .entry(submitter.clone())
            .or_insert_with(|| self.ledger.client.acting_for(submitter.user.clone()))
            .clone()
    }
}

pub(crate) fn now(host: &Host) -> Now {
    Now { instant: host.now(), wall_ms: host.wall_clock().as_millis() as u64 }
}
