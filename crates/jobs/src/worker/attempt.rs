//! One attempt at a task: one transaction, shared with the task's processes, that ends by making the "won" record.
//!
//! Only the commands need a slot. Before that the attempt fetches the start of its input, and afterwards it uploads and
//! commits, while the slot serves others. The transaction begins at no cost, and unless the task itself uses the
//! filesystem its only request is its commit, which a short map that feeds reduces does without.
//!
//! Dropping an attempt at any point kills its processes and aborts its transaction, unless the commit has been sent.

mod commit;
pub(super) mod script;

use std::ffi::OsString;
use std::io::PipeReader;
use std::os::unix::ffi::OsStringExt;
use std::os::unix::fs::chown;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::FutureExt;
use pactfs_client::{Sharing, Staged, TRANSACTION_CLUSTER_VARIABLE, TRANSACTION_VARIABLE, Transaction};
use pactfs_mount::DataView;
use pactfs_records::{Partitioning, Sorter};
use pactfs_types::coordinator::Watch;
use pactfs_types::op::Op;
use pactfs_types::{ErrorKind, FsPath, Writer};
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, SemaphorePermit};

use super::launch::{Launch, withhold};
use super::meter::{Excess, Limits};
use super::premises::AttemptFolder;
use super::setback::{Fallible, Setback};
use super::solitude::{self, Solitude};
use super::streams::{Feed, SplitSource, StderrTail, sort_all, store_all, wide_pipe};
use super::timeout::Timeout;
use super::warden::{Exit, Sighting};
use super::{LocalJob, Processes, Runner, Shop, data, shell};
use crate::job::{Job, Win};
use crate::protocol::{Assignment, Ending, Input, Progress, Usage, Verdict};
use crate::reads::Reads;
use crate::shuffle::{ReduceInput, Routes};
use crate::spec::Program;
use crate::{Rival, Stage};

/// An attempt that has waited this long for a slot goes back to the scheduler, which may know of a free one.
const SLOT_WAIT_MAX: Duration = Duration::from_millis(400);
/// How often one that waits for another account's tasks to end looks whether they have.
const SOLITUDE_GAP: Duration = Duration::from_millis(20);

pub(super) struct Attempt {
    shop: Arc<Shop>,
    job: Arc<LocalJob>,
    assignment: Assignment,
    /// Of a reduce.
    routes: Option<Arc<Routes>>,
    started: Mutex<Option<pactfs_host::Instant>>,
    usage: Mutex<Usage>,
    stderr: Arc<StderrTail>,
    timeout: Timeout,
    /// From before it gives up its slot, if it has `outputs`.
    upload_permit: Mutex<Option<OwnedSemaphorePermit>>,
}

/// What an attempt's commands run in.
struct Setting<'a> {
    processes: &'a Processes,
    txn: &'a Transaction,
    sharing: &'a Sharing,
    folder: &'a AttemptFolder,
    data: Option<&'a DataView>,
    solitude: Option<Arc<Solitude>>,
    /// `PACTFS_ATTEMPT`.
    number: u32,
}

impl Setting<'_> {
    fn data_unanswered_since(&self) -> Option<Instant> {
        self.data?.unanswered_since()
    }
}

/// What an attempt's commands have left, if all of them succeeded.
struct Ran {
    txn: Transaction,
    /// Whether they read or changed anything in it.
    used_txn: bool,
    input_bytes: u64,
    printed: Printed,
    reads: Reads,
    /// Of its `outputs`, once they are stored.
    output_bytes: u64,
    /// For the commit to include.
    last_ops: Vec<Op>,
    /// Lasts as long as the attempt. A script has none.
    folder: Option<AttemptFolder>,
    /// What `$PACTFS_DATA` was.
    data_folder: Option<PathBuf>,
}

/// What an attempt's last command printed.
enum Printed {
    Nothing,
    Part(Staged),
    ForReduces(Sorter),
}

impl Attempt {
    pub fn new(shop: Arc<Shop>, job: Arc<LocalJob>, assignment: Assignment, routes: Option<Arc<Routes>>) -> Self {
        Self {
            stderr: shop.glimpses.open(&assignment.attempt),
            shop,
            job,
            assignment,
            routes,
            started: Mutex::new(None),
            usage: Mutex::default(),
            timeout: Timeout::default(),
            upload_permit: Mutex::default(),
        }
    }

    /// Runs to an end, or until `stop` resolves, and reports that.
    pub async fn run(self, stop: impl Future<Output = ()>) {
        let verdict = tokio::select! {
            biased;
            verdict = self.reach_verdict() => verdict,
            () = stop => Some(Verdict::Stopped),
        };
        self.shop.glimpses.close(self.assignment.attempt.id);
        self.report(verdict.map_or(Progress::Returned, |verdict| {
            let (duration, usage, (stderr, stderr_lines)) = (self.elapsed(), *self.usage.lock(), self.stderr.text());
            Progress::Ended(Arc::new(Ending { verdict, duration, usage, stderr, stderr_lines }))
        }));
    }

    async fn reach_verdict(&self) -> Option<Verdict> {
        let tried = match self.assignment.run.recompute {
            Some(recipe) => self.recompute(recipe).await,
            None => self.try_to_win().await,
        };
        let verdict = match tried {
            Ok(verdict) => return Some(verdict),
            Err(Setback::NoSlot) => return None,
            Err(Setback::Starved(starved)) => return Some(Verdict::Starved(starved)),
            Err(Setback::CutShort(why)) => return Some(Verdict::CutShort(brief(why))),
            Err(Setback::NoRoom(why)) => return Some(Verdict::NoRoom(brief(why))),
            Err(Setback::Interrupted(why)) => return Some(Verdict::Interrupted(brief(why))),
            Err(Setback::Conflicted(why, _) | Setback::Failed(why) | Setback::OutOfMemory(why))
                if self.assignment.run.recompute.is_some() =>
            {
                return Some(Verdict::Mismatched(brief(why)));
            }
            Err(Setback::Conflicted(why, winner)) => Verdict::Conflicted(self.rival(winner), brief(why)),
            Err(Setback::Failed(why)) => Verdict::Failed(brief(why)),
            Err(Setback::Clashed(why)) => Verdict::Clashed(brief(why)),
            Err(Setback::OutOfMemory(why)) => Verdict::OutOfMemory(brief(why)),
        };
        // A loser may well fail, on finding the winner's files where it meant to put its own.
        self.report(Progress::Committing);
        Some(match self.find_win().await {
            Ok(Some(win)) => Verdict::Beaten(win),
            Err(error) if error.kind == ErrorKind::Corrupt => Verdict::Failed(format!("met an error: {error}")),
            Ok(None) if self.is_sealed_out().await => Verdict::Stopped,
            Ok(None) | Err(_) => verdict,
        })
    }

    fn rival(&self, winner: Option<Writer>) -> Rival {
        match winner.map(|winner| winner.task) {
            Some(Some(task)) if task.job_id == self.job.job.id.to_string() => Rival::OwnJob,
            Some(_) => Rival::Outsider,
            None => Rival::Unknown,
        }
    }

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

    async fn try_to_win(&self) -> Fallible<Verdict> {
        if self.assignment.maybe_won
            && let Ok(Some(win)) = self.find_win().await
        {
            return Ok(Verdict::Beaten(win));
        }
        let ran = self.run_task(self.assignment.attempt.number).await?;
        let has_outputs = Stage::ALL.into_iter().any(|stage| !self.job.job.spec.outputs(stage).is_empty());
        let won = if has_outputs { self.commit_with_outputs(ran).await } else { self.commit(ran).await };
        won.map(Verdict::Committed)
    }

    async fn run_task(&self, number: u32) -> Fallible<Ran> {
        match &self.shop.runner {
            Runner::Processes(processes) => self.run_processes(processes, number).await,
            Runner::Script(script) => self.run_script(script, number).await,
        }
    }

    async fn run_processes(&self, processes: &Arc<Processes>, number: u32) -> Fallible<Ran> {
        let (txn, folder, feed) = tokio::try_join!(self.begin(), self.prepare_folder(processes), self.start_feed())?;
        let account = folder.account;
        let sharing =
            txn.share_with_couriers(&folder.socket, processes.commands.clone(), processes.request_memory.clone());
        let sharing = sharing.map_err(|error| Setback::from(std::io::Error::other(error.message)))?;
        if account.is_some() {
            chown(&folder.socket, account, account)?;
        }

        let mut data = None;
        if self.job.job.spec.reads_data() {
            data = Some(data::Data::view(&self.shop.host, processes, &self.job, account).await?);
        }

        let solitude = match account.filter(|_| !processes.premises.hides_processes) {
            Some(account) => Some(Arc::new(self.take_solitude(account).await?)),
            None => None,
        };
        let slot = self.take_slot().await?;
        self.note_start();
        let setting =
            Setting { processes, txn: &txn, sharing: &sharing, folder: &folder, data: data.as_ref(), solitude, number };
        // When a transaction ends under a command, the command fails too, and is not to blame.
        let ran = tokio::select! {
            biased;
            Err(error) = txn.ended() => Err(error.into()),
            ran = data::watch(setting.data, self.run_commands(&setting, feed)) => ran,
            timeout = self.time_out(&setting) => Err(timeout),
        };
        drop(setting);
        if ran.is_ok() && !self.job.job.spec.outputs(self.assignment.attempt.task.stage).is_empty() {
            let permit = self.shop.uploads.clone().acquire_owned().await;
            *self.upload_permit.lock() = permit.ok();
        }
        drop(slot);
        let ran = ran.and_then(|ran| Ok(sharing.check_finished().map(|()| ran)?));
        let (input_bytes, printed) = ran?;
        let (footprint, used_txn) = (sharing.footprint().await, sharing.close());
        self.report(Progress::Committing);
        let (client, data_folder) = (&self.job.client, data.as_ref().map(|view| view.path().to_owned()));
        let through_data = data.map(|view| view.footprint()).unwrap_or_default();
        let Job { pin, pinned_at, .. } = &*self.job.job;
        let mut reads = Reads::of_transaction(&client.files(), &txn.files(), footprint).await?;
        reads.snapshot = txn.snapshot().filter(|_| !reads.left.is_empty()).unwrap_or_default();
        reads.add_pinned(&client.at(pin), pinned_at.unwrap_or_default(), through_data).await?;
        Ok(Ran {
            txn,
            used_txn,
            input_bytes,
            printed,
            reads,
            output_bytes: 0,
            last_ops: Vec::new(),
            folder: Some(folder),
            data_folder,
        })
    }

    async fn begin(&self) -> Fallible<Transaction> {
        let txn = self.job.client.begin().await?;
        // Even a task that only reads commits its "won" record. A recomputation commits nothing.
        if self.assignment.run.recompute.is_none() {
            txn.watch(Watch::WillWrite);
        }
        Ok(txn)
    }

    async fn prepare_folder(&self, processes: &Arc<Processes>) -> Fallible<AttemptFolder> {
        let (job_folder, id) = (self.job.folder(&self.shop.host, processes).await?, self.assignment.attempt.id);
        let mounts = self.job.job.spec.mounts();
        Ok(self.shop.host.blocking(move || job_folder.attempt_folder(id, mounts)).await?)
    }

    /// Input is read outside the attempt's transaction: it cannot change, so it belongs in no read set.
    async fn start_feed(&self) -> Fallible<Feed> {
        let (job, budget, fetching) = (self.job.clone(), self.shop.budget.clone(), self.timeout.fetching.clone());
        let feed = match (self.assignment.input.clone(), job.job.spec.format.records()) {
            (Input::File { path, split: Some(split) }, Some(format)) => {
                Feed::start(move |runtime, stdin| {
                    let pinned = job.client.at(&job.job.pin);
                    let mut source = SplitSource::new(runtime, &pinned, &path, split);
                    fetching.between_writes(stdin, |stdin| split.copy_records(format, &mut source, stdin).map(drop))
                })
                .await
            }
            (Input::Line { line, .. }, _) => {
                let line = [&line[..], b"\n"].concat();
                Feed::start(move |_, stdin| stdin.write_all(&line).map_err(pactfs_records::Error::Write)).await
            }
            (Input::Shuffle, _) => {
                let (depot, routes) = (self.shop.depot.clone(), self.routes()?.clone());
                let input = ReduceInput { job: job.job.clone(), routes, reduce: self.assignment.attempt.task.index };
                Feed::start(move |runtime, stdin| {
                    fetching.between_writes(stdin, |stdin| input.merge_into(runtime, &depot, &budget, stdin).map(drop))
                })
                .await
            }
            (Input::Nothing | Input::File { .. }, _) => Feed::nothing(),
        };
        Ok(feed?)
    }

    async fn take_slot(&self) -> Fallible<Option<SemaphorePermit<'_>>> {
        let attempt = self.assignment.attempt;
        if attempt.spare {
            return Ok(None);
        }
        match self.shop.host.timeout(SLOT_WAIT_MAX, self.shop.slots.acquire_many(attempt.allowance.cores)).await {
            Ok(slot) => Ok(slot.ok()),
            Err(_) => Err(Setback::NoSlot),
        }
    }

    async fn take_solitude(&self, account: u32) -> Fallible<Solitude> {
        let host = &self.shop.host;
        let deadline = host.now() + SLOT_WAIT_MAX;
        loop {
            match host.blocking(move || solitude::try_take(account)).await? {
                Some(solitude) => return Ok(solitude),
                None if host.now() >= deadline => {
                    tracing::debug!(account, "tasks wait for those of another account to end");
                    return Err(Setback::NoSlot);
                }
                None => host.sleep(SOLITUDE_GAP).await,
            }
        }
    }

    async fn time_out(&self, setting: &Setting<'_>) -> Setback {
        let Some(timeout) = self.job.job.spec.timeout else { return std::future::pending().await };
        let unanswered_since =
            || setting.sharing.unanswered_since().into_iter().chain(setting.data_unanswered_since()).min();
        self.timeout.run_out(&self.shop.host, timeout, unanswered_since).await;
        Setback::Failed(format!("timed out after {timeout:?}"))
    }

    /// Returns how many bytes the task was fed, and what it printed.
    async fn run_commands(&self, setting: &Setting<'_>, feed: Feed) -> Fallible<(u64, Printed)> {
        let spec = &self.job.job.spec;
        let store = |stdout| {
            store_all(stdout, setting.txn.stager(None), &self.timeout.storing).map(|staged| staged.map(Printed::Part))
        };
        let scratch_bytes = setting.processes.premises.limits.scratch_bytes;
        let sort = |partitioning| move |stdout| sort_all(stdout, partitioning, self.shop.budget.clone(), scratch_bytes);
        match (self.assignment.attempt.task.stage, &spec.setup, &spec.reduce) {
            (Stage::Setup, Some(setup), _) => {
                let log = |stdout| self.stderr.clone().follow(stdout).map(|logged| logged.map(|()| Printed::Nothing));
                self.run_command(setting, setup, feed, log).await
            }
            (Stage::Map, _, None) => self.run_command(setting, &spec.map, feed, store).await,
            (Stage::Map, _, Some(reduce)) => {
                let first_order = if spec.combine.is_some() { Partitioning::WHOLE } else { reduce.partitioning() };
                let (input_bytes, mut sorter) = self.run_command(setting, &spec.map, feed, sort(first_order)).await?;
                if let Some(combine) = spec.combine.as_ref().filter(|_| sorter.bytes() > 0) {
                    let sorted = Feed::start(|_, stdin| sorter.finish(stdin).map(drop)).await?;
                    (_, sorter) = self.run_command(setting, combine, sorted, sort(reduce.partitioning())).await?;
                }
                Ok((input_bytes, Printed::ForReduces(sorter)))
            }
            (Stage::Reduce, _, Some(reduce)) => self.run_command(setting, &reduce.program, feed, store).await,
            (stage, ..) => Err(Setback::Failed(format!("belongs to a {stage} stage, which its job lacks"))),
        }
    }

    async fn run_command<T, F: Future<Output = Fallible<T>>>(
        &self,
        setting: &Setting<'_>,
        program: &Program,
        feed: Feed,
        take_stdout: impl FnOnce(PipeReader) -> F,
    ) -> Fallible<(u64, T)> {
        let ((stdout, stdout_end), (stderr, stderr_end)) = (wide_pipe()?, std::io::pipe()?);
        let streams = [feed.stdin, stdout_end.into(), stderr_end.into()];
        let earlier = *self.usage.lock();
        let note_usage = |Usage { cpu_ms, peak_memory_bytes, moved_bytes }| {
            let peak_memory_bytes = peak_memory_bytes.max(earlier.peak_memory_bytes);
            *self.usage.lock() = Usage {
                cpu_ms: earlier.cpu_ms + cpu_ms,
                peak_memory_bytes,
                moved_bytes: earlier.moved_bytes + moved_bytes,
            };
        };
        let seen = |Sighting { asleep, usage, waiting_for }| {
            self.shop.glimpses.note_wait(self.assignment.attempt.id, waiting_for);
            note_usage(usage);
            // A command that waits for the filesystem is not at fault, and its duplicate would wait too.
            let asleep = asleep && !setting.sharing.is_busy() && !self.timeout.is_held_up();
            let asleep = asleep && setting.data_unanswered_since().is_none();
            let moved_bytes = roughly(self.usage.lock().moved_bytes);
            self.report(Progress::Running { asleep, moved_bytes });
        };
        let (launch, needed) =
            (self.launch(setting, program), (setting.folder.tenancy.clone(), setting.solitude.clone()));
        let command = async { Ok(setting.processes.wardens.run(launch, streams, needed, seen).await?) };
        // A feed that fails looks to the command like the end of its input, so the exit alone proves nothing.
        let ((exit, usage), fed, printed, ()) =
            tokio::try_join!(command, feed.feeding, take_stdout(stdout), self.stderr.clone().follow(stderr))?;
        note_usage(usage);
        self.shop.glimpses.note_wait(self.assignment.attempt.id, None);
        match exit {
            Exit::Code(0) => Ok((fed, printed)),
            Exit::Code(code) => Err(Setback::Failed(format!("exited with status {code}"))),
            Exit::Signal(signal) => Err(Setback::Failed(format!("was killed by signal {signal}"))),
            Exit::Excess(Excess::Memory(why)) => Err(Setback::OutOfMemory(why)),
            Exit::Excess(Excess::Other(why)) => Err(Setback::Failed(why)),
            Exit::NotStarted(why) => Err(std::io::Error::other(format!("cannot start bash: {why}")).into()),
        }
    }

    fn launch(&self, setting: &Setting, program: &Program) -> Launch {
        let (premises, attempt, folder) =
            (&setting.processes.premises, self.assignment.attempt, &setting.folder.folder.path);
        premises.pactfs.note_use();
        let mut environment = premises.environment.clone();
        let mut set = |name: &str, value: OsString| environment.push((name.into(), value));
        set(TRANSACTION_VARIABLE, setting.folder.socket.clone().into());
        set(TRANSACTION_CLUSTER_VARIABLE, OsString::new());
        set("PACTFS_JOB", self.job.job.spec.name.clone().into());
        set("PACTFS_OUT", self.job.job.out_for_tasks().into());
        set("PACTFS_TASK", attempt.task.index.to_string().into());
        set("PACTFS_CORES", attempt.allowance.cores.to_string().into());
        set("PACTFS_ATTEMPT", setting.number.to_string().into());
        if let Input::File { path, .. } | Input::Line { path, .. } = &self.assignment.input {
            set("PACTFS_INPUT", path.to_string().into());
        }
        if let Input::Line { line, .. } = &self.assignment.input {
            set("PACTFS_LINE", OsString::from_vec(line.to_vec()));
        }
        if let Some(data) = setting.data.filter(|_| program.data) {
            set("PACTFS_DATA", data.path().into());
        }
        if setting.folder.account.is_some() {
            // The account has no name that a program could look up.
            set("USER", self.job.job.user.name.clone().into());
            set("LOGNAME", self.job.job.user.name.clone().into());
            set("HOME", folder.into());
            set("TMPDIR", folder.into());
        }
        for (name, value) in &self.job.job.spec.env {
            let value = if name == "PATH" { premises.path_before(value) } else { value.into() };
            set(&if program.mount { withhold(name) } else { name.clone() }, value);
        }
        let outputs = self.job.job.spec.outputs(attempt.task.stage).to_vec();
        let mut words: Vec<OsString> = Vec::new();
        if let Some(mount) = setting.folder.mount.as_ref().filter(|_| program.mount) {
            words.extend([premises.pactfs.path.clone().into(), "run".into(), "--mount".into()]);
            words.extend(outputs.iter().map(|output| format!("--task-output={output}").into()));
            words.extend(["--mount-at".into(), mount.path.clone().into(), "--".into()]);
        }
        words.extend([
            premises.bash.clone().into(),
            "-o".into(),
            "pipefail".into(),
            "-c".into(),
            (&program.command).into(),
        ]);
        // Under another account it is for that account's shell to find the program.
        let may_bypass = !program.mount && setting.folder.account.is_none();
        let plain_words = shell::plain_words(&program.command, &environment).filter(|_| may_bypass);
        Launch {
            plain_words,
            program: words.remove(0),
            arguments: words,
            is_wrapped: program.mount,
            environment,
            folder: folder.into(),
            outputs,
            account: setting.folder.account.map(|id| premises.account(id)),
            limits: Limits {
                memory_bytes: Some(attempt.allowance.memory_bytes).filter(|&bytes| bytes > 0),
                ..premises.limits
            },
            cgroups: premises.cgroups.clone().map(Into::into),
        }
    }

    fn routes(&self) -> Fallible<&Arc<Routes>> {
        self.routes.as_ref().ok_or_else(|| Setback::Interrupted("was not told where its input is".to_owned()))
    }

    fn note_start(&self) {
        *self.started.lock() = Some(self.shop.host.now());
        self.report(Progress::Running { asleep: false, moved_bytes: 0 });
    }

    /// Since it got its slot.
    fn elapsed(&self) -> Duration {
        self.started.lock().map(|started| self.shop.host.now() - started).unwrap_or_default()
    }

    fn win_path(&self) -> FsPath {
        self.job.job.win(self.assignment.attempt.task)
    }

    fn report(&self, progress: Progress) {
        self.shop.holdings.report(self.assignment.attempt.id, progress);
    }
}

/// Whole mebibytes, to three binary digits, so that a long task has news for the scheduler only now and then.
fn roughly(bytes: u64) -> u64 {
    let dropped = bytes.checked_ilog2().unwrap_or(0).saturating_sub(2).max(20);
    bytes >> dropped << dropped
}

/// Reasons may quote paths and data, and end up in notes.
fn brief(reason: String) -> String {
    reason.chars().take(1000).collect()
}
