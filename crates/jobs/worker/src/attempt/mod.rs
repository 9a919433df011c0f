//! One attempt at a task, run as one transaction. The task's processes share the transaction, and it ends by creating
//! the task's "won" record, so all of the attempt's changes appear together or not at all.
//!
//! The steps are pipelined, and only the commands hold one of the worker's slots:
//!
//! | step | holds a slot | where |
//! |---|---|---|
//! | begin the transaction, make the working folder, fetch the start of the input | no | `processes` |
//! | run the command, and then `combine` if there is one | yes | `processes` |
//! | store its log, if it has a long one or kept files | no | `logs` |
//! | upload the `outputs`, and commit | no | `commit` |
//! | report the verdict | no | here |
//!
//! Beginning the transaction sends nothing, and members locate the input. So most attempts call the coordinator twice:
//! for tickets, which come with the answer to the task's first step if it has any, and to commit. A map that feeds
//! reduces and changes nothing does not call it at all.
//!
//! Dropping an attempt at any point kills its processes and aborts its transaction, unless the commit has been sent.

mod clashes;
mod commit;
mod logs;
mod processes;
mod progress;
mod scripted;
mod served_mount;

use std::path::PathBuf;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use pactfs_client::{Staged, Transaction, WaitMeter};
use pactfs_job_api::job::Job;
use pactfs_job_api::protocol::{Assignment, AttemptProgress, AttemptVerdict, CommandUsage, Ending};
use pactfs_job_api::reads::TaskRows;
use pactfs_job_api::runs::Routes;
use pactfs_job_api::win::Win;
use pactfs_job_api::{Rival, Stage};
use pactfs_records::Sorter;
use pactfs_types::coordinator::Watch;
use pactfs_types::op::Op;
use pactfs_types::{ErrorKind, FsPath, Writer};
use parking_lot::Mutex;
use tokio::sync::OwnedSemaphorePermit;

use crate::context::{LocalJob, Runner, WorkerContext};
use crate::error::{AttemptError, AttemptResult};
use crate::machine_lock;
use crate::machine_lock::MachineLock;
use crate::outputs::write_behind::WriteBehind;
use crate::slots::{Loan, Slot};
use crate::streams::StderrTail;
use crate::streams::timeout::Timeout;
use crate::work_directory::AttemptFolder;
use crate::writeback::WritebackCheck;

/// An attempt that has waited this long for a slot goes back to the scheduler, which may know of a free one.
const SLOT_WAIT_MAX: Duration = Duration::from_millis(400);

/// How often one that waits for another account's tasks to end looks whether they have.
pub(crate) const MACHINE_LOCK_GAP: Duration = Duration::from_millis(20);

/// An attempt that this worker has been ordered to run.
pub(crate) struct RunningAttempt {
    context: Arc<WorkerContext>,
    job: Arc<LocalJob>,
    assignment: Assignment,
    /// Where a reduce finds its input.
    routes: Option<Arc<Routes>>,
    started: Mutex<Option<pactfs_host::Instant>>,
    /// When its commands had all exited.
    exited: Mutex<Option<pactfs_host::Instant>>,
    usage: Mutex<CommandUsage>,
    waits: Mutex<WaitMeter>,
    stderr: Arc<StderrTail>,
    has_log: Mutex<bool>,
    is_lending: Mutex<bool>,
    uploading_bytes: OnceLock<Box<dyn Fn() -> u64 + Send + Sync>>,
    timeout: Timeout,
    /// From when its commands start until its disks have been asked.
    writeback: Mutex<Option<Arc<WritebackCheck>>>,
    /// If it has `outputs`, it takes this before it gives up its slot, and keeps it while it uploads them.
    upload_permit: Mutex<Option<OwnedSemaphorePermit>>,
    /// Held while its commit is under way. Stopping would not undo that, and would only hide how it ends.
    commit_under_way: tokio::sync::Mutex<()>,
}

/// What an attempt's commands have left, if all of them succeeded.
struct CommandResults {
    txn: Transaction,
    /// Whether they read or changed anything in it.
    used_txn: bool,
    input_bytes: u64,
    printed: Printed,
    rows: TaskRows,
    /// Whether `rows` lacks those of the transaction, which its commit is to add.
    commit_adds_rows: bool,
    /// The size of its `outputs`, once they are stored.
    output_bytes: u64,
    /// Operations that the commit must include.
    last_ops: Vec<Op>,
    /// Its working folder, which lasts as long as the attempt. A script has none.
    folder: Option<AttemptFolder>,
    /// What `$PACTFS_DATA` was.
    data_folder: Option<PathBuf>,
    write_behind: WriteBehind,
    /// For [`Win::machine_paths`].
    machine_paths: Vec<PathBuf>,
    /// Those of the links that it has made. Its machine may lack some.
    link_targets: Vec<String>,
}

/// What an attempt's last command printed.
enum Printed {
    Nothing,
    Part(Staged),
    ForReduces(Sorter),
}

impl RunningAttempt {
    pub fn new(
        context: Arc<WorkerContext>,
        job: Arc<LocalJob>,
        assignment: Assignment,
        routes: Option<Arc<Routes>>,
    ) -> Self {
        Self {
            stderr: context.log_tails.open(&assignment.attempt),
            context,
            job,
            assignment,
            routes,
            started: Mutex::new(None),
            exited: Mutex::new(None),
            usage: Mutex::default(),
            waits: Mutex::default(),
            has_log: Mutex::new(false),
            is_lending: Mutex::new(false),
            uploading_bytes: OnceLock::new(),
            timeout: Timeout::default(),
            writeback: Mutex::default(),
            upload_permit: Mutex::default(),
            commit_under_way: Default::default(),
        }
    }

    /// Runs to an end, or until `stop` resolves, and reports that.
    pub async fn run(self, stop: impl Future<Output = ()>) {
        let stop = async {
            stop.await;
            drop(self.commit_under_way.lock().await);
        };
        let verdict = tokio::select! {
            biased;
            verdict = self.reach_verdict() => verdict,
            () = stop => Some(AttemptVerdict::Stopped),
        };
        self.context.log_tails.close(self.assignment.attempt.id);
        self.report(verdict.map_or(AttemptProgress::Returned, |verdict| {
            let (duration, usage, (stderr, stderr_lines)) = (self.elapsed(), *self.usage.lock(), self.stderr.text());
            let committing = self.exited.lock().map(|exited| self.context.host.now() - exited);
            let (has_log, waits) = (*self.has_log.lock(), self.waits.lock().figures());
            let ending = Ending { verdict, duration, committing, usage, waits, stderr, stderr_lines, has_log };
            AttemptProgress::Ended(Arc::new(ending))
        }));
    }

    /// Runs the attempt and classifies its end. Returns nothing if it never got a slot, and so never ran.
    async fn reach_verdict(&self) -> Option<AttemptVerdict> {
        let began = self.context.host.now();
        let tried = match self.assignment.run.recompute {
            Some(recipe) => self.recompute(recipe).await,
            None => self.try_to_win().await,
        };
        let tried = match tried {
            Err(failed @ AttemptError::Failed(_)) => Err(self.blame_disks().await.unwrap_or(failed)),
            tried => tried,
        };
        let verdict = match tried {
            Ok(verdict) => return Some(verdict),
            Err(AttemptError::NoSlot) => return None,
            Err(AttemptError::Starved(starved)) => return Some(AttemptVerdict::Starved(starved)),
            Err(AttemptError::CutShort(why)) => return Some(AttemptVerdict::CutShort(brief(why))),
            Err(AttemptError::NoRoom(why)) => return Some(AttemptVerdict::NoRoom(brief(why))),
            Err(AttemptError::FullDisk(why)) if self.context.shuffle_store.give_way_to_tasks(began).await => {
                return Some(AttemptVerdict::CutShort(brief(format!("{why}; maps' output had taken the room"))));
            }
            Err(AttemptError::Interrupted(why) | AttemptError::FullDisk(why)) => {
                return Some(AttemptVerdict::Interrupted(brief(why)));
            }
            Err(AttemptError::Conflicted(why, _) | AttemptError::Failed(why) | AttemptError::OutOfMemory(why))
                if self.assignment.run.recompute.is_some() =>
            {
                return Some(AttemptVerdict::Mismatched(brief(why)));
            }
            Err(AttemptError::Conflicted(why, winner)) => AttemptVerdict::Conflicted(self.rival(winner), brief(why)),
            Err(AttemptError::Failed(why)) => AttemptVerdict::Failed(brief(why)),
            Err(AttemptError::Hopeless(why)) => AttemptVerdict::Hopeless(brief(why)),
            Err(AttemptError::OutOfMemory(why)) => AttemptVerdict::OutOfMemory(brief(why)),
        };
        // A loser may well fail, on finding the winner's files where it meant to put its own.
        self.report(AttemptProgress::Committing);
        Some(match self.find_win().await {
            Ok(Some(win)) => AttemptVerdict::Beaten(win),
            Err(error) if error.kind == ErrorKind::Corrupt => AttemptVerdict::Failed(format!("met an error: {error}")),
            Ok(None) if self.is_sealed_out().await => AttemptVerdict::Stopped,
            Ok(None) | Err(_) => verdict,
        })
    }

    /// A task that has read zeros in place of its own file may well fail, and is not at fault.
    async fn blame_disks(&self) -> Option<AttemptError> {
        let writeback = self.writeback.lock().take()?;
        writeback.after_failure(&self.context.host).await.err().map(Into::into)
    }

    fn rival(&self, winner: Option<Writer>) -> Rival {
        match winner.map(|winner| winner.task) {
            Some(Some(task)) if task.job_id == self.job.job.id.to_string() => Rival::OwnJob,
            Some(_) => Rival::Outsider,
            None => Rival::Unknown,
        }
    }

    /// Reads the task's "won" record, if any attempt has committed one.
    async fn find_win(&self) -> pactfs_types::Result<Option<Win>> {
        match self.job.client.read_note(&self.win_path()).await {
            Err(error) if error.kind == ErrorKind::NotFound => Ok(None),
            note => Win::from_note(&note?).map(Some),
        }
    }

    /// Whether it is a map whose job has gone on to its reduces, with the run of another attempt.
    async fn is_sealed_out(&self) -> bool {
        let Job { id, spec, .. } = &*self.job.job;
        let has_run = self.assignment.attempt.task.stage == Stage::Map && spec.reduce.is_some();
        has_run && self.job.client.exists(&id.seal()).await.is_ok_and(|is_sealed| is_sealed)
    }

    /// Runs the task and commits, unless an earlier attempt turns out to have done so.
    async fn try_to_win(&self) -> AttemptResult<AttemptVerdict> {
        if self.assignment.maybe_won
            && let Ok(Some(win)) = self.find_win().await
        {
            return Ok(AttemptVerdict::Beaten(win));
        }
        let ran = self.run_task(self.assignment.attempt.number).await?;
        let commit = async {
            let changes = self.refuse_clashes(&ran.txn).await?;
            let won = if self.has_outputs() { self.commit_with_outputs(ran).await } else { self.commit(ran).await };
            self.refuse_late_clashes(won, changes).await
        };
        tokio::select! {
            biased;
            won = commit => won.map(AttemptVerdict::Committed),
            never = self.report_uploading() => match never {},
        }
    }

    fn has_outputs(&self) -> bool {
        Stage::ALL.into_iter().any(|stage| !self.job.job.spec.outputs(stage).is_empty())
    }

    async fn run_task(&self, number: u32) -> AttemptResult<CommandResults> {
        match &self.context.runner {
            Runner::Processes(processes) => tokio::select! {
                biased;
                ran = self.run_processes(processes, number) => ran,
                never = self.report_outages() => match never {},
            },
            Runner::Script(script) => self.run_script(script, number).await,
        }
    }

    async fn begin(&self) -> AttemptResult<Transaction> {
        let txn = self.job.client.begin().await?;
        _ = self.uploading_bytes.set(Box::new(txn.uploading_bytes()));
        // Even a task that only reads commits its "won" record. A recomputation commits nothing.
        if self.assignment.run.recompute.is_none() {
            txn.watch(Watch::WillWrite);
        }
        // Nearly every reduce prints a part.
        if self.assignment.attempt.task.stage == Stage::Reduce {
            txn.expect_bytes();
        }
        *self.waits.lock() = txn.wait_meter();
        Ok(txn)
    }

    async fn take_slot(&self) -> AttemptResult<Slot<'_>> {
        let (Assignment { attempt, may_borrow, .. }, context) = (&self.assignment, &*self.context);
        if attempt.spare {
            return Ok(Slot::Spare);
        }
        tokio::select! {
            biased;
            Ok(_permit) = context.slots.acquire_many(attempt.allowance.cores) => Ok(Slot::Own { _permit }),
            _borrowing = context.loans.borrow(), if *may_borrow => Ok(Slot::Borrowed { _borrowing }),
            () = async { context.host.sleep(SLOT_WAIT_MAX).await } => Err(AttemptError::NoSlot),
        }
    }

    pub(crate) async fn lock_machine(&self, account: u32) -> AttemptResult<MachineLock> {
        let host = &self.context.host;
        let deadline = host.now() + SLOT_WAIT_MAX;
        loop {
            match host.blocking(move || machine_lock::try_take(account)).await? {
                Some(machine_lock) => return Ok(machine_lock),
                None if host.now() >= deadline => {
                    tracing::debug!(account, "tasks wait for those of another account to end");
                    return Err(AttemptError::NoSlot);
                }
                None => host.sleep(MACHINE_LOCK_GAP).await,
            }
        }
    }

    fn routes(&self) -> AttemptResult<&Arc<Routes>> {
        self.routes.as_ref().ok_or_else(|| AttemptError::Interrupted("was not told where its input is".to_owned()))
    }

    fn note_start(&self) {
        *self.started.lock() = Some(self.context.host.now());
        self.report(AttemptProgress::Running { asleep: false, moved_bytes: 0, cpu_ms: 0 });
    }

    fn may_lend(&self, slot: &Slot<'_>) -> bool {
        matches!(slot, Slot::Own { .. }) && self.assignment.attempt.allowance.cores == 1
    }

    /// Tells the scheduler whether the attempt lends its slot. If it does, that lasts until the result is dropped.
    fn set_lending(&self, is_lending: bool) -> Option<Loan<'_>> {
        *self.is_lending.lock() = is_lending;
        self.report_running(false);
        is_lending.then(|| self.context.loans.lend())
    }

    fn note_exit(&self) {
        *self.exited.lock() = Some(self.context.host.now());
        self.report(AttemptProgress::Committing);
    }

    /// The time since it got its slot.
    fn elapsed(&self) -> Duration {
        self.started.lock().map(|started| self.context.host.now() - started).unwrap_or_default()
    }

    fn win_path(&self) -> FsPath {
        self.job.job.win(self.assignment.attempt.task)
    }

    fn report(&self, progress: AttemptProgress) {
        self.context.held_attempts.report(self.assignment.attempt.id, progress);
    }
}

/// Reasons may quote paths and data, and end up in notes.
fn brief(reason: String) -> String {
    reason.chars().take(1000).collect()
}
