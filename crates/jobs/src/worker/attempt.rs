//! One attempt at a task: one transaction, shared with the task's processes, that ends by making the "won" record.
//!
//! Only the commands need a slot. Before that the attempt fetches the start of its input, and afterwards it uploads and
//! commits, while the slot serves others. The transaction begins at no cost, and unless the task itself uses the
//! filesystem its only request is its commit.
//!
//! Dropping an attempt at any point kills its processes and aborts its transaction, unless the commit has been sent.

use std::ffi::OsString;
use std::io::PipeReader;
use std::os::unix::ffi::OsStringExt;
use std::os::unix::fs::chown;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::FutureExt;
use pactfs_client::{Sharing, Staged, TRANSACTION_VARIABLE, Transaction};
use pactfs_mount::DataView;
use pactfs_records::{Budget, Partitioning, RunIndex, Sorter};
use pactfs_types::coordinator::Watch;
use pactfs_types::op::{IfExists, Op, WriteAt};
use pactfs_types::{ErrorKind, FsPath, TaskLabel, Writer};
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, SemaphorePermit};

use super::launch::{Launch, withhold};
use super::meter::{Excess, Limits};
use super::outputs::Outputs;
use super::premises::AttemptFolder;
use super::setback::{Fallible, Setback};
use super::streams::{Feed, SplitSource, StderrTail, on_thread, store_all, wide_pipe};
use super::timeout::Timeout;
use super::warden::{Exit, Sighting};
use super::working_folder::WorkingFolder;
use super::{LocalJob, Shop, data, shell};
use crate::job::{DataRead, Win};
use crate::protocol::{Assignment, Ending, Input, Progress, Recomputation, Usage, Verdict};
use crate::shuffle::{Recipe, ReduceInput, Run};
use crate::spec::Program;
use crate::waypoint::waypoint;
use crate::{Rival, Stage, shuffle};

/// An attempt that has waited this long for a slot goes back to the scheduler, which may know of a free one. A duplicate
/// runs without one instead, or a cluster whose slots were all held by sleepers would wait for them.
const SLOT_WAIT_MAX: Duration = Duration::from_millis(400);

pub(super) struct Attempt {
    shop: Arc<Shop>,
    job: Arc<LocalJob>,
    assignment: Assignment,
    started: Mutex<Option<Instant>>,
    usage: Mutex<Usage>,
    stderr: Arc<StderrTail>,
    timeout: Timeout,
    /// From before it gives up its slot, if it has `outputs`.
    upload_permit: Mutex<Option<OwnedSemaphorePermit>>,
}

/// What an attempt's commands run in.
struct Setting<'a> {
    txn: &'a Transaction,
    sharing: &'a Sharing,
    folder: &'a AttemptFolder,
    account: Option<u32>,
    data: Option<&'a DataView>,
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
    data_read: DataRead,
    /// Of its `outputs`, once they are stored.
    output_bytes: u64,
    /// For the commit to include.
    last_ops: Vec<Op>,
    /// Lasts as long as the attempt.
    folder: AttemptFolder,
}

/// What an attempt's last command printed.
enum Printed {
    Nothing,
    Part(Staged),
    ForReduces(Sorter),
}

impl Attempt {
    pub fn new(shop: Arc<Shop>, job: Arc<LocalJob>, assignment: Assignment) -> Self {
        Self {
            stderr: shop.glimpses.open(&assignment.attempt),
            shop,
            job,
            assignment,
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
        let tried = match self.assignment.recomputation {
            Some(recomputation) => self.recompute(recomputation).await,
            None => self.try_to_win().await,
        };
        let verdict = match tried {
            Ok(verdict) => return Some(verdict),
            Err(Setback::NoSlot) => return None,
            Err(Setback::Starved(starved)) => return Some(Verdict::Starved(starved)),
            Err(Setback::CutShort(why)) => return Some(Verdict::CutShort(brief(why))),
            Err(Setback::Interrupted(why)) => return Some(Verdict::Interrupted(brief(why))),
            Err(Setback::Conflicted(why, _) | Setback::Failed(why) | Setback::OutOfMemory(why))
                if self.assignment.recomputation.is_some() =>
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

    async fn commit_with_outputs(&self, mut ran: Ran) -> Fallible<Win> {
        let (attempt, host) = (self.assignment.attempt, &self.shop.host);
        let mut outputs = Outputs::new(&self.job.client, attempt.job, self.task_name());
        if matches!(&ran.printed, Printed::Part(staged) if staged.bytes > 0) {
            outputs.include(attempt.job.part(attempt.task.index));
        }
        ran.last_ops.push(outputs.signature(&ran.txn));
        let wanted = self.job.job.spec.outputs(attempt.task.stage).to_vec();
        let committed = async {
            if !wanted.is_empty() {
                let (path, account) = (ran.folder.folder.path.clone(), ran.folder.account);
                let find = move || WorkingFolder::open(&path, account).and_then(|it| Ok((it.find(&wanted)?, it)));
                let ((entries, folder), bytes_max) =
                    (host.blocking(find).await?, self.shop.premises.limits.scratch_bytes);
                ran.output_bytes = outputs.store(host, &ran.txn, folder, entries, bytes_max).await?;
                ran.used_txn = true;
            }
            self.commit(ran).await
        };
        match committed.await {
            Err(setback) => Err(outputs.explain(setback).await),
            won => won,
        }
    }

    /// Whether it has no `outputs`, and made files in its working folder all the same.
    async fn has_left_files(&self, folder: &AttemptFolder) -> bool {
        let has_no_outputs = self.job.job.spec.outputs(self.assignment.attempt.task.stage).is_empty();
        let Some(job_folder) = self.job.folder.get().filter(|_| has_no_outputs).cloned() else { return false };
        let path = folder.folder.path.clone();
        self.shop.host.blocking(move || job_folder.has_made_files(&path)).await
    }

    fn task_name(&self) -> String {
        let task = self.assignment.attempt.task;
        let input = match &self.assignment.input {
            Input::File { path, .. } => format!(" ({:.200})", path.as_str()),
            Input::Line { line, .. } => format!(" ({:.200})", String::from_utf8_lossy(line)),
            Input::Nothing | Input::Shuffle(_) => String::new(),
        };
        format!("{} task {}{input}", task.stage, task.index)
    }

    async fn run_task(&self, number: u32) -> Fallible<Ran> {
        let (txn, folder, feed) = tokio::try_join!(self.begin(), self.prepare_folder(), self.start_feed())?;
        let (folder, account) = folder;
        let sharing = txn.share_with_couriers(&folder.socket, self.shop.commands.clone());
        let sharing = sharing.map_err(|error| Setback::from(std::io::Error::other(error.message)))?;
        if account.is_some() {
            chown(&folder.socket, account, account)?;
        }

        let mut data = None;
        if self.job.job.spec.reads_data() {
            data = Some(self.shop.data.view(&self.shop.host, &self.job, account).await?);
        }

        let slot = self.take_slot().await?;
        *self.started.lock() = Some(Instant::now());
        self.report(Progress::Running { asleep: false, moved_bytes: 0 });
        let setting = Setting { txn: &txn, sharing: &sharing, folder: &folder, account, data: data.as_ref(), number };
        // When a transaction ends under a command, the command fails too, and is not to blame.
        let ran = tokio::select! {
            biased;
            Err(error) = txn.ended() => Err(error.into()),
            ran = data::watch(setting.data, self.run_commands(&setting, feed)) => ran,
            timeout = self.time_out(&setting) => Err(timeout),
        };
        if ran.is_ok() && !self.job.job.spec.outputs(self.assignment.attempt.task.stage).is_empty() {
            let permit = self.shop.uploads.clone().acquire_owned().await;
            *self.upload_permit.lock() = permit.ok();
        }
        drop(slot);
        let (used_txn, ((input_bytes, printed), data_read)) = (sharing.close(), ran?);
        self.report(Progress::Committing);
        Ok(Ran { txn, used_txn, input_bytes, printed, data_read, output_bytes: 0, last_ops: Vec::new(), folder })
    }

    async fn begin(&self) -> Fallible<Transaction> {
        let txn = self.job.client.begin().await?;
        // Even a task that only reads commits its "won" record. A recomputation commits nothing.
        if self.assignment.recomputation.is_none() {
            txn.watch(Watch::WillWrite);
        }
        Ok(txn)
    }

    async fn prepare_folder(&self) -> Fallible<(AttemptFolder, Option<u32>)> {
        let (job_folder, id) = (self.job.folder(&self.shop).await?, self.assignment.attempt.id);
        let mounts = self.job.job.spec.mounts();
        Ok(self
            .shop
            .host
            .blocking(move || job_folder.attempt_folder(id, mounts).map(|made| (made, job_folder.account)))
            .await?)
    }

    /// Input is read outside the attempt's transaction: it cannot change, so it belongs in no read set.
    async fn start_feed(&self) -> Fallible<Feed> {
        let (job, budget, fetching) = (self.job.clone(), self.budget(), self.timeout.fetching.clone());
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
            (Input::Shuffle(input), _) => {
                let depot = self.shop.depot.clone();
                Feed::start(move |runtime, stdin| {
                    fetching.between_writes(stdin, |stdin| {
                        input.merge_into(runtime, &depot, &job.client, &job.job, &budget, stdin).map(drop)
                    })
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
            Err(_) if attempt.duplicate => Ok(None),
            Err(_) => Err(Setback::NoSlot),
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
        let sort = |partitioning| {
            let mut sorter = Sorter::new(partitioning, self.budget());
            move |mut stdout: PipeReader| on_thread(move |_| sorter.read_from(&mut stdout).map(|()| sorter))
        };
        match (self.assignment.attempt.task.stage, &spec.setup, &spec.reduce) {
            (Stage::Setup, Some(setup), _) => {
                let log = |stdout| self.stderr.follow(stdout).map(|logged| logged.map(|()| Printed::Nothing));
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
        let command = async { Ok(self.shop.wardens.run(self.launch(setting, program), streams, seen).await?) };
        // A feed that fails looks to the command like the end of its input, so the exit alone proves nothing.
        let ((exit, usage), fed, printed, ()) =
            tokio::try_join!(command, feed.feeding, take_stdout(stdout), self.stderr.follow(stderr))?;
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
        let (premises, attempt, folder) = (&self.shop.premises, self.assignment.attempt, &setting.folder.folder.path);
        premises.pactfs.note_use();
        let mut environment = premises.environment.clone();
        let mut set = |name: &str, value: OsString| environment.push((name.into(), value));
        set(TRANSACTION_VARIABLE, setting.folder.socket.clone().into());
        set("PACTFS_JOB", self.job.job.spec.name.clone().into());
        set("PACTFS_OUT", attempt.job.out().to_string().into());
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
        if setting.account.is_some() {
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
        let mut words: Vec<OsString> = Vec::new();
        if let Some(mount) = setting.folder.mount.as_ref().filter(|_| program.mount) {
            words.extend([premises.pactfs.path.clone().into(), "run".into(), "--mount".into()]);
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
        let may_bypass = !program.mount && setting.account.is_none();
        let plain_words = shell::plain_words(&program.command, &environment).filter(|_| may_bypass);
        Launch {
            plain_words,
            program: words.remove(0),
            arguments: words,
            is_wrapped: program.mount,
            environment,
            folder: folder.into(),
            account: setting.account.map(|id| premises.account(id)),
            limits: Limits {
                memory_bytes: Some(attempt.allowance.memory_bytes).filter(|&bytes| bytes > 0),
                ..premises.limits
            },
            cgroups: premises.cgroups.clone().map(Into::into),
        }
    }

    async fn commit(
        &self,
        Ran { txn, used_txn, input_bytes, printed, data_read, output_bytes, last_ops, folder }: Ran,
    ) -> Fallible<Win> {
        let create = |path| Op::Create { path, if_exists: IfExists::Refuse, mode: None };
        let write =
            |path: &FsPath, staged: Staged| (staged.bytes > 0).then(|| staged.write_op(path, WriteAt::Offset(0)));
        let (attempt, win_path) = (self.assignment.attempt, self.win_path());
        // Whichever attempt comes second finds this name taken, or conflicts on having seen it free.
        let mut step = vec![create(win_path.clone())];
        let (mut win, mut run_to_shelve) = (Win { input_bytes, data_read, ..Win::default() }, None);
        match printed {
            Printed::Part(staged) if staged.bytes > 0 => {
                let part = attempt.job.part(attempt.task.index);
                win.output_bytes = staged.bytes;
                step.push(create(part.clone()));
                step.extend(write(&part, staged));
            }
            Printed::Part(_) | Printed::Nothing => win.left_files = self.has_left_files(&folder).await,
            Printed::ForReduces(sorter) if !used_txn && attempt.shuffle.shelves(sorter.bytes(), self.elapsed()) => {
                let (run, index) = self.stow(sorter).await?;
                win.shelved = Some(Recipe { attempt: attempt.number, fingerprint: run.fingerprint });
                (win.output_bytes, win.run, run_to_shelve) = (index.run_bytes(), Some(index), Some(run));
            }
            Printed::ForReduces(sorter) => {
                let files = txn.files();
                let (staged, index) = on_thread(move |runtime| shuffle::store_run(runtime, &files, sorter)).await?;
                (win.output_bytes, win.run) = (staged.bytes, Some(index));
                step.extend(write(&win_path, staged));
            }
        }
        if let Input::Shuffle(ReduceInput { holders, .. }) = &self.assignment.input {
            if used_txn {
                // What it changed cannot be taken back, so neither may the runs that it read.
                self.shop.depot.have_saved(attempt.job, holders).await.map_err(Setback::Starved)?;
            }
            win.provisional = !used_txn && !holders.is_empty();
        }
        win.output_bytes += if win.run.is_none() { output_bytes } else { 0 };
        step.extend(last_ops);
        step.push(Op::WriteNote { path: win_path, note: win.to_note() });
        let (job_id, job) = (attempt.job.to_string(), self.job.job.spec.name.clone());
        step.push(Op::Label(TaskLabel { job_id, job, task: format!("{} {}", attempt.task.stage, attempt.task.index) }));
        waypoint("task-committing").await;
        txn.commit_with(step).await?;
        waypoint("task-committed").await;
        run_to_shelve.into_iter().for_each(|run| self.shelve(run));
        Ok(win)
    }

    /// Runs a map that has won, for its run alone. Whatever it does in its transaction is dropped.
    async fn recompute(&self, Recomputation { save }: Recomputation) -> Fallible<Verdict> {
        let (job, task) = (self.job.job.id, self.assignment.attempt.task);
        let gone = || Setback::Failed("found no record of the attempt that won".to_owned());
        let mut win = self.find_win().await?.ok_or_else(gone)?;
        let Some(recipe) = win.shelved else { return Ok(Verdict::Beaten(win)) };
        let run = match self.run_task(recipe.attempt).await?.printed {
            Printed::ForReduces(sorter) => Some(self.stow(sorter).await?.0),
            Printed::Nothing | Printed::Part(_) => None,
        };
        let differs = || Setback::Failed("printed something other than the attempt that won".to_owned());
        self.shelve(run.filter(|run| run.fingerprint == recipe.fingerprint).ok_or_else(differs)?);
        if save {
            let unsaved = |why| Setback::Failed(format!("could not save its output: {why}"));
            self.shop.depot.save(job, vec![task.index]).await.map_err(unsaved)?;
            win.shelved = None;
        }
        Ok(Verdict::Recomputed(win))
    }

    async fn stow(&self, sorter: Sorter) -> Fallible<(Run, RunIndex)> {
        let depot = self.shop.depot.clone();
        Ok(self.shop.host.blocking(move || depot.stow(sorter)).await?)
    }

    fn shelve(&self, run: Run) {
        self.shop.depot.shelve(&self.job.job, &self.job.client, self.assignment.attempt.task.index, run);
    }

    /// Since it got its slot.
    fn elapsed(&self) -> Duration {
        self.started.lock().map(|started| started.elapsed()).unwrap_or_default()
    }

    fn win_path(&self) -> FsPath {
        self.job.job.win(self.assignment.attempt.task)
    }

    fn budget(&self) -> Budget {
        Budget { memory_bytes: self.shop.sort_bytes, scratch: self.shop.premises.scratch() }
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
