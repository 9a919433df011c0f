//! The commit step of an attempt whose commands have succeeded. It commits its transaction together with its task's
//! "won" record, and the first attempt to do so wins. A map that changed nothing only leaves its run with this worker,
//! and [`pactfs_shuffle`] says why that is enough.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use pactfs_client::{Staged, TrackedSnapshot, Transaction};
use pactfs_job_api::Stage;
use pactfs_job_api::failpoint::failpoint;
use pactfs_job_api::job::Job;
use pactfs_job_api::protocol::{Attempt, AttemptVerdict, Input};
use pactfs_job_api::reads::TaskRows;
use pactfs_job_api::runs::{Recipe, RunSummary};
use pactfs_job_api::win::{Win, Winner};
use pactfs_records::{RunIndex, Sorter};
use pactfs_shuffle::{Run, StoredRun};
use pactfs_types::op::{Answer, IfExists, Op, WriteAt};
use pactfs_types::used_rows::ReadRow;
use pactfs_types::{FsPath, TaskLabel, wire};

use super::{CommandResults, Printed, RunningAttempt};
use crate::error::{AttemptError, AttemptResult};
use crate::outputs::{LocalPlaces, Outputs, missing_targets, older_targets, refuse_local_links};
use crate::streams::on_thread;
use crate::work_directory::AttemptFolder;
use crate::working_folder::{OutputEntry, WorkingFolder};

/// More go to a file. Notes pass through the coordinator, and are read back a page at a time when the job ends.
const NOTED_READS_BYTES_MAX: usize = 16 << 10;

/// A map that has read more names than this through `data` commits the list itself, so that a seal stays small.
const SEALED_READS_BYTES_MAX: usize = 1 << 10;

/// So does one that has read more than its share of this.
const ALL_SEALED_READS_BYTES_MAX: usize = 16 << 20;

impl RunningAttempt {
    /// As [`TaskRows::collect`], and says whether the transaction's rows are left for its commit to add. That saves a call,
    /// but they must be sure to fit in the record, and to have no link whose target this worker would have to look for.
    pub(super) async fn collect_rows(
        &self,
        txn: Option<&Transaction>,
        snapshots: Vec<ReadRow>,
        data: Option<&TrackedSnapshot>,
    ) -> AttemptResult<(TaskRows, Vec<String>, bool)> {
        let commits_next = self.assignment.run.recompute.is_none() && !self.has_outputs();
        if commits_next && snapshots.is_empty() && txn.is_some_and(Transaction::is_plain) {
            let (shown, _) = TaskRows::collect(None, Vec::new(), data).await?;
            if shown != TaskRows::TooMany && wire::encode(&shown).len() <= NOTED_READS_BYTES_MAX / 4 {
                return Ok((shown, Vec::new(), true));
            }
        }
        let (rows, link_targets) = TaskRows::collect(txn, snapshots, data).await?;
        Ok((rows, link_targets, false))
    }

    /// Commits what the commands did and printed, together with the task's "won" record.
    pub(super) async fn commit(&self, mut ran: CommandResults) -> AttemptResult<Win> {
        self.check_writeback().await?;
        let (machine_paths, adds_rows) = (self.machine_paths(&mut ran).await, ran.commit_adds_rows);
        let CommandResults { txn, used_txn, input_bytes, printed, rows, output_bytes, mut last_ops, folder, .. } = ran;
        let rows = self.file_if_many(rows, &txn, &mut last_ops).await?;
        let (attempt, mut win) = (
            self.assignment.attempt,
            Win { input_bytes, output_bytes, winner: Some(self.as_winner()), ..Win::default() }.with_rows(rows),
        );
        win.machine_paths = Some(machine_paths);
        match printed {
            Printed::ForReduces(sorter) => {
                return self.commit_run(txn, used_txn, adds_rows, win, sorter, last_ops).await;
            }
            Printed::Part(staged) if staged.bytes > 0 => {
                let part = self.job.job.part(attempt.task.index, self.assignment.run.maps);
                win.output_bytes += staged.bytes;
                last_ops.splice(..0, [create(part.clone()), staged.write_op(&part, WriteAt::Offset(0))]);
            }
            Printed::Part(_) | Printed::Nothing => win.left_files = self.has_left_files(folder.as_ref()).await,
        }
        if attempt.task.stage == Stage::Reduce && !self.routes()?.all_saved {
            if used_txn {
                // What it changed cannot be taken back, so neither may the runs that it read.
                self.context.shuffle_store.have_all_saved(&self.job.job).await.map_err(AttemptError::Starved)?;
            } else {
                win.provisional = Some(attempt.generation);
            }
        }
        self.commit_record(txn, win, adds_rows, last_ops).await
    }

    /// For [`Win::machine_paths`].
    async fn machine_paths(&self, ran: &mut CommandResults) -> Arc<[String]> {
        let plain = |path: &PathBuf| PathBuf::from_iter(path.components()).display().to_string();
        let mut paths = Vec::from_iter(ran.machine_paths.iter().filter(|_| ran.used_txn).map(plain));
        let mut targets = Vec::from_iter(ran.link_targets.drain(..).map(PathBuf::from));
        targets.retain(|target| !target.starts_with(self.job.job.spec.output.as_str()));
        targets.retain(|target| ran.machine_paths.iter().any(|path| target.starts_with(path)));
        if !targets.is_empty() {
            let missing = self.context.host.blocking(move || missing_targets(targets)).await;
            paths.extend(missing.iter().map(|target| Win::missing_path(&plain(target))));
        }
        paths.into()
    }

    fn as_winner(&self) -> Arc<Winner> {
        let Attempt { id, number, duplicate, local, allowance, .. } = self.assignment.attempt;
        let duration_ms = self.elapsed().as_millis() as u64;
        let started_ms = (self.context.host.wall_clock().as_millis() as u64).saturating_sub(duration_ms);
        Arc::new(Winner { id, number, worker: self.context.name, duplicate, local, allowance, started_ms, duration_ms })
    }

    async fn check_writeback(&self) -> AttemptResult<()> {
        let Some(writeback) = self.writeback.lock().take() else { return Ok(()) };
        Ok(writeback.after_success(&self.context.host).await?)
    }

    /// Gives what the task's note is to hold.
    async fn file_if_many(&self, rows: TaskRows, txn: &Transaction, ops: &mut Vec<Op>) -> AttemptResult<TaskRows> {
        let content = wire::encode(&rows);
        if content.len() <= NOTED_READS_BYTES_MAX {
            return Ok(rows);
        }
        let (path, hash) = (self.job.job.id.filed_reads(txn.id()), blake3::hash(&content).into());
        let staged = txn.stager(None).finish_with(content).await?;
        ops.extend([create(path.clone()), staged.write_op(&path, WriteAt::Offset(0))]);
        Ok(TaskRows::Filed(hash))
    }

    /// The commit of a map whose output goes to reduces. Its run stays on this worker if there is room, whether or not
    /// it is saved too.
    async fn commit_run(
        &self,
        txn: Transaction,
        used_txn: bool,
        adds_rows: bool,
        win: Win,
        sorter: Sorter,
        mut ops: Vec<Op>,
    ) -> AttemptResult<Win> {
        let share = ALL_SEALED_READS_BYTES_MAX / self.assignment.run.maps.max(1) as usize;
        let must_save = used_txn
            || matches!(win.rows, TaskRows::Filed(_))
            || self.assignment.run.save
            || self.context.draining.initialized()
            || wire::encode(&win.rows).len() > SEALED_READS_BYTES_MAX.min(share);
        let number = self.assignment.attempt.number;
        let (content, win, held): (Staged, _, _) = match self.sort_into_run(sorter).await? {
            Ok(run) => {
                let win = self.with_run(win, Recipe { attempt: number, fingerprint: run.fingerprint }, &run.index);
                if !must_save {
                    failpoint("task-committing").await;
                    self.hold_run(&win, run);
                    failpoint("task-committed").await;
                    return Ok(win);
                }
                (pactfs_shuffle::store(&self.context.host, &txn, &run).await?, win.saved(), Some(run))
            }
            Err(sorter) => {
                let files = txn.files();
                let stored = on_thread(move |runtime| pactfs_shuffle::sort_and_store(runtime, &files, *sorter)).await?;
                let StoredRun { content, fingerprint, index } = stored;
                (content, self.with_run(win, Recipe { attempt: number, fingerprint }, &index).saved(), None)
            }
        };
        // Sealing takes this marker away, having chosen another attempt's run.
        ops.push(Op::Stat { path: self.job.job.id.mapping(), follow: false });
        ops.push(content.write_op(&self.win_path(), WriteAt::Offset(0)));
        let win = self.commit_record(txn, win, adds_rows, ops).await?;
        held.into_iter().for_each(|run| self.hold_run(&win, run));
        Ok(win)
    }

    /// Returns what the record says. With `adds_rows` that is more than `win`.
    async fn commit_record(&self, txn: Transaction, win: Win, adds_rows: bool, ops: Vec<Op>) -> AttemptResult<Win> {
        let (attempt, record) = (self.assignment.attempt, self.win_path());
        // This comes first, so that it sees only what the task has done.
        let mut step = vec![self.expect_lasting()];
        // Whichever attempt comes second finds this name taken, or conflicts on having seen it free.
        if adds_rows {
            step.push(Op::CreateRecord { path: record, note: Box::new(win.to_note_of_rows()) });
        } else {
            step.extend([create(record.clone()), Op::WriteNote { path: record, note: win.to_note() }]);
        }
        step.extend(ops);
        step.push(Op::KeepRemoved { folder: self.job.job.removed_by(attempt.task)? });
        let (job_id, job) = (attempt.job.to_string(), self.job.job.spec.name.clone());
        step.push(Op::Label(TaskLabel { job_id, job, task: format!("{} {}", attempt.task.stage, attempt.task.index) }));
        failpoint("task-committing").await;
        let _unstoppable = self.commit_under_way.lock().await;
        let answers = txn.commit_with_answers(step).await?;
        failpoint("task-committed").await;
        if !adds_rows {
            return Ok(win);
        }
        // If the answer was lost, it is enough to report that the task has rows. The scheduler reads them in its record.
        let used = answers.into_iter().flatten().find_map(|it| if let Answer::Rows(rows) = it { rows } else { None });
        Ok(win.with_used_rows(used.map(|rows| *rows)))
    }

    /// Tasks see the filesystem below their worker's folder.
    fn expect_lasting(&self) -> Op {
        let Job { id, spec, .. } = &*self.job.job;
        let local = self.context.runner.processes().map(|it| it.work_directory.folder().to_string_lossy().into_owned());
        let own = [id.folder(), self.job.job.released_work()].map(|folder| folder.to_string());
        let transient = local.into_iter().chain(own).collect();
        Op::ExpectLasting { unpublished: id.out(), replaced: spec.replace.then(|| spec.output.clone()), transient }
    }

    /// Runs a map that the seal names, for its run alone. Whatever it does in its transaction is dropped.
    pub(super) async fn recompute(&self, wanted: Recipe) -> AttemptResult<AttemptVerdict> {
        // Its holder may have saved it at the last moment.
        if let Some(win) = self.find_win().await? {
            return Ok(AttemptVerdict::Beaten(win));
        }
        let failed = |why: &str| AttemptError::Failed(why.to_owned());
        let ran = self.run_task(wanted.attempt).await?;
        self.check_writeback().await?;
        let CommandResults { used_txn, input_bytes, printed, rows, .. } = ran;
        let Printed::ForReduces(sorter) = printed else { return Err(failed("has no reduces to print for")) };
        let run = self.sort_into_run(sorter).await?.map_err(|_| failed("found no room for its output"))?;
        let (recipe, id) =
            (Recipe { fingerprint: run.fingerprint, ..wanted }, run.id(self.assignment.attempt.task.index));
        // Another run may count once the job has fallen back, but not without the changes that came with it.
        if recipe != wanted && used_txn {
            return Err(failed("printed something other than the attempt that won"));
        }
        // The attempt that it repeats had read little, or would have saved its run.
        let rows = if wire::encode(&rows).len() > NOTED_READS_BYTES_MAX { TaskRows::TooMany } else { rows };
        // The same run is still that of the attempt which first made it.
        let winner = (recipe != wanted).then(|| self.as_winner());
        let win = self.with_run(Win { input_bytes, winner, ..Win::default() }.with_rows(rows), recipe, &run.index);
        self.hold_run(&win, run);
        if recipe != wanted || !self.assignment.run.save {
            return Ok(AttemptVerdict::Recomputed(win));
        }
        let saved = self.context.shuffle_store.save(&self.job.job, id).await;
        saved
            .map(|()| AttemptVerdict::Recomputed(win.saved()))
            .map_err(|why| failed(&format!("could not save its output: {why}")))
    }

    fn with_run(&self, win: Win, recipe: Recipe, index: &RunIndex) -> Win {
        let reduces = self.job.job.spec.reduce.as_ref().map_or(1, |reduce| reduce.tasks);
        let sample = index.sample(self.assignment.attempt.task.index, self.assignment.run.maps, reduces);
        Win { output_bytes: index.run_bytes(), run: Some(RunSummary { recipe, saved: false, sample }), ..win }
    }

    async fn sort_into_run(&self, sorter: Sorter) -> AttemptResult<Result<Arc<Run>, Box<Sorter>>> {
        let shuffle_store = self.context.shuffle_store.clone();
        Ok(self.context.host.blocking(move || shuffle_store.sort_into_run(sorter)).await?.map(Arc::new))
    }

    fn hold_run(&self, win: &Win, run: Arc<Run>) {
        self.context.shuffle_store.hold_run(self.job.job.id, self.assignment.attempt.task.index, win, run);
    }

    /// As [`commit`](Self::commit), for a job with `outputs`: it uploads those first.
    pub(super) async fn commit_with_outputs(&self, mut ran: CommandResults) -> AttemptResult<Win> {
        let (attempt, host) = (self.assignment.attempt, &self.context.host);
        let mut outputs = Outputs::new(&self.job.client, &self.job.job.user, attempt.job, self.task_name());
        if matches!(&ran.printed, Printed::Part(staged) if staged.bytes > 0) {
            outputs.include(self.job.job.part(attempt.task.index, self.assignment.run.maps));
        }
        ran.last_ops.push(outputs.signature(&ran.txn));
        let wanted = self.job.job.spec.outputs(attempt.task.stage).to_vec();
        let committed = async {
            if let Some((processes, folder)) = self.context.runner.processes().zip(ran.folder.as_ref())
                && !wanted.is_empty()
            {
                let mounts = folder.mount.iter().map(|mount| mount.path.clone());
                let site = self.job.placement.get().and_then(|it| Some(it.shown_at()?.path.as_str().into()));
                let places = LocalPlaces {
                    worker: processes.work_directory.folder().to_owned(),
                    working: folder.folder.path.clone(),
                    mounts: mounts.chain(ran.data_folder.clone()).chain(site).collect(),
                };
                let account = folder.account;
                // The first is by the scheduler's clock.
                let began = Duration::from_millis(self.job.job.submitted_ms)
                    .min(host.wall_clock().saturating_sub(self.elapsed()));
                let find = move || {
                    let folder = WorkingFolder::open(&places.working, account)?;
                    let entries = folder.find(&wanted)?;
                    refuse_local_links(&places, &folder, &entries)?;
                    AttemptResult::Ok((older_targets(&places, &folder, &entries, began), entries, folder))
                };
                let ((older, entries, folder), bytes_max) =
                    (host.blocking(find).await?, processes.work_directory.limits.scratch_bytes);

                ran.link_targets.extend(entries.values().filter_map(|entry| match entry {
                    OutputEntry::Link { target } => Some(target.clone()),
                    _ => None,
                }));
                ran.output_bytes =
                    outputs.store(host, &ran.txn, folder, entries, &mut ran.write_behind, bytes_max).await?;
                ran.used_txn = true;
                ran.machine_paths.extend(older);
            }
            self.commit(ran).await
        };
        match committed.await {
            Err(error) => Err(outputs.explain(error).await),
            won => won,
        }
    }

    /// Whether it has no `outputs`, and made files in its working folder all the same.
    async fn has_left_files(&self, folder: Option<&AttemptFolder>) -> bool {
        let has_no_outputs = self.job.job.spec.outputs(self.assignment.attempt.task.stage).is_empty();
        let Some(job_folder) = self.job.folder.get().filter(|_| has_no_outputs).cloned() else { return false };
        let Some(path) = folder.map(|folder| folder.folder.path.clone()) else { return false };
        self.context.host.blocking(move || job_folder.has_made_files(&path)).await
    }

    fn task_name(&self) -> String {
        let task = self.assignment.attempt.task;
        let input = match &self.assignment.input {
            Input::File { path, .. } => format!(" ({:.200})", path.as_str()),
            Input::Line { line, .. } => format!(" ({:.200})", String::from_utf8_lossy(line)),
            Input::Nothing | Input::Files(_) | Input::Shuffle => String::new(),
        };
        format!("{} task {}{input}", task.stage, task.index)
    }
}

fn create(path: FsPath) -> Op {
    Op::Create { path, if_exists: IfExists::Refuse, mode: None }
}
