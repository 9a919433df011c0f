//! Running an attempt's commands as real processes: their folder, their environment, and the pipes to and from them.
//!
//! The input is prefetched before the attempt takes a slot, so a command never holds one to wait for its first bytes.

use std::convert::Infallible;
use std::ffi::OsString;
use std::io::PipeReader;
use std::os::unix::ffi::OsStringExt;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::BoxFuture;
use futures::{FutureExt, TryFutureExt};
use pactfs_client::{Sharing, TRANSACTION_CLUSTER_VARIABLE, TRANSACTION_VARIABLE, Transaction};
use pactfs_job_api::Stage;
use pactfs_job_api::protocol::{CommandUsage, Input};
use pactfs_job_api::spec::StageProgram;
use pactfs_mount::DataView;
use pactfs_records::{Partitioning, Reading};
use pactfs_shuffle::ReduceInput;

use super::{CommandResults, Printed, RunningAttempt, served_mount};
use crate::context::Processes;
use crate::data;
use crate::devices::HeldDevices;
use crate::error::{AttemptError, AttemptResult};
use crate::machine_lock::MachineLock;
use crate::outputs::write_behind::WriteBehind;
use crate::placement::Placement;
use crate::shell::BASH_FLAGS;
use crate::slots::{self, Slot};
use crate::streams::grouped::copy_files;
use crate::streams::{Feed, Producer, SplitSource, sort_all, start_sorting, start_storing, store_all, wide_pipe};
use crate::supervisor::launch::{Launch, ServedMount, mount_variables, withhold};
use crate::supervisor::limits::Excess;
use crate::supervisor::{CommandEnd, CommandSample, Exit};
use crate::work_directory::AttemptFolder;
use crate::writeback::WritebackCheck;

const OUTAGE_LOOK_GAP: Duration = Duration::from_secs(1);

/// What an attempt's commands run in.
struct Setting<'a> {
    processes: &'a Processes,
    txn: &'a Transaction,
    sharing: &'a Sharing,
    folder: &'a AttemptFolder,
    writeback: &'a Arc<WritebackCheck>,
    data: Option<&'a DataView>,
    placement: &'a Placement,
    machine_lock: Option<Arc<MachineLock>>,
    devices: Arc<HeldDevices>,
    /// `PACTFS_ATTEMPT`.
    number: u32,
}

/// An attempt's input, whose first bytes have been fetched.
enum Prefetched<'a> {
    ForCommand(Feed),
    /// Awaiting it does the work of an [identity](crate::streams::identity) stage.
    Identity(BoxFuture<'a, AttemptResult<(u64, Printed)>>),
}

impl Setting<'_> {
    /// The site path, if this program finds the filesystem there.
    /// Where the task finds its mount, if we serve that. Under an account it could mount for itself only in a user namespace,
    /// which shows no true owners, groups or ACLs.
    fn served_at<'a>(&'a self, program: &'a StageProgram) -> Option<&'a Path> {
        let can_serve = program.mount && self.folder.account.is_some() && self.site_for(program).is_some();
        let own_choice = self.folder.mount.as_ref().filter(|_| can_serve).map(|mount| &*mount.path);
        program.mount_at.as_ref().map(Path::new).or(own_choice)
    }

    fn site_for(&self, program: &StageProgram) -> Option<&Path> {
        self.placement.shown_at().filter(|_| program.data || program.mount).map(|site| site.path.as_str().as_ref())
    }

    fn data_unanswered_since(&self) -> Option<Instant> {
        self.data?.unanswered_since()
    }
}

impl RunningAttempt {
    /// Prepares the attempt, waits for a slot, and runs its commands. The slot is free again when it returns.
    pub(super) async fn run_processes(&self, processes: &Arc<Processes>, number: u32) -> AttemptResult<CommandResults> {
        let txn = self.begin().await?;
        let ((folder, writeback), input) =
            tokio::try_join!(self.prepare_folder(processes), self.prefetch(processes, &txn))?;
        let account = folder.account;
        self.choose_isolation(&txn).await?;
        let sharing = processes.share(&txn, &folder.socket, account)?;
        let placement = self.job.placement(processes).await?;

        let mut data = None;
        if self.job.job.spec.reads_data() {
            data = Some(processes.data_view(&self.context.host, &self.job, account).await?);
        }

        let machine_lock = match account.filter(|_| !processes.work_directory.hides_processes) {
            Some(account) => Some(Arc::new(self.lock_machine(account).await?)),
            None => None,
        };
        let slot = self.take_slot().await?;
        let counted = self.job.job.spec.counted(self.assignment.attempt.task.stage);
        let devices = self.context.devices.take(&self.context.host, counted).await?.ok_or(AttemptError::NoSlot)?;
        self.note_start();
        *self.writeback.lock() = Some(writeback.clone());
        let setting = Setting {
            processes,
            txn: &txn,
            sharing: &sharing,
            folder: &folder,
            writeback: &writeback,
            data: data.as_ref(),
            devices: Arc::new(devices),
            placement,
            machine_lock,
            number,
        };
        let (outputs, mut write_behind) =
            (self.job.job.spec.outputs(self.assignment.attempt.task.stage), WriteBehind::default());
        let following = write_behind.follow(
            &self.context.host,
            &txn,
            &folder,
            outputs,
            processes.work_directory.limits.scratch_bytes,
        );
        // When a transaction ends under a command, the command fails too, and is not to blame.
        let ran = tokio::select! {
            biased;
            Err(error) = txn.ended() => Err(error.into()),
            error = sharing.doomed() => Err(error.into()),
            ran = data::watch(setting.data, placement.guard(self.run_commands(&setting, input))) => ran,
            timeout = self.time_out(&setting) => Err(timeout),
            never = following => match never {},
            never = self.lend_while_waiting(&slot, &sharing) => match never {},
        };
        drop(setting);
        if ran.is_ok() && !outputs.is_empty() {
            let permit = self.context.uploads.clone().acquire_owned().await;
            *self.upload_permit.lock() = permit.ok();
        }
        drop(slot);
        let ran = ran.and_then(|ran| Ok(sharing.check_finished().map(|()| ran)?));
        // A command may take a failed read for the end of its file.
        let ran = ran.and_then(|ran| sharing.failed_read().map_or(Ok(ran), |error| Err(error.into())));
        let (snapshots, used_txn) = (sharing.snapshots_read(), sharing.close());
        if ran.is_ok() {
            self.note_exit();
        }
        self.keep_log(&folder).await;
        let (input_bytes, printed) = ran?;
        let data_folder = data.as_ref().map(|view| view.path().to_owned());
        let data = data.map(|view| view.snapshot());
        let (rows, link_targets, commit_adds_rows) =
            self.collect_rows(used_txn.then_some(&txn), snapshots, data.as_deref()).await?;
        Ok(CommandResults {
            txn,
            used_txn,
            input_bytes,
            printed,
            rows,
            commit_adds_rows,
            output_bytes: 0,
            last_ops: Vec::new(),
            folder: Some(folder),
            write_behind,
            machine_paths: processes.data.machine_folders.to_vec(),
            link_targets,
            data_folder,
        })
    }

    /// [Lends](crate::slots) the attempt's slot for as long as its commands mostly wait for the filesystem.
    async fn lend_while_waiting(&self, slot: &Slot<'_>, sharing: &Sharing) -> Infallible {
        if !self.may_lend(slot) {
            return std::future::pending().await;
        }
        let (host, mut loan) = (&self.context.host, None);
        loop {
            let (began, (waited_before, answers_before)) = (host.now(), sharing.waits());
            host.sleep(slots::window(self.elapsed())).await;
            let ((waited, answers), unanswered_since) = (sharing.waits(), sharing.unanswered_since());
            let waits = slots::Waits {
                window: host.now() - began,
                waited: waited - waited_before,
                answers: answers - answers_before,
                unanswered_for: unanswered_since.map(|since| since.elapsed()),
            };
            let is_to_lend = waits.is_to_lend(loan.is_some());
            if is_to_lend != loan.is_some() {
                loan = self.set_lending(is_to_lend);
            }
        }
    }

    pub(super) async fn report_outages(&self) -> Infallible {
        loop {
            self.context.host.sleep(OUTAGE_LOOK_GAP).await;
            self.context.log_tails.note_outage(self.assignment.attempt.id, self.job.client.waits_for_datanodes());
        }
    }

    async fn prepare_folder(&self, processes: &Arc<Processes>) -> AttemptResult<(AttemptFolder, Arc<WritebackCheck>)> {
        let (job_folder, id) = (self.job.folder(&self.context.host, processes).await?, self.assignment.attempt.id);
        let mounts = self.job.job.spec.mounts();
        let bundle = if job_folder.is_damaged() { Some(self.job.bundle().await?) } else { None };
        let processes = processes.clone();
        let watch = move |folder: &Path| processes.work_directory.watch_writeback(folder);
        let prepare = move || job_folder.attempt_folder(id, mounts, bundle, watch);
        Ok(self.context.host.blocking(prepare).await?)
    }

    async fn prefetch(&self, processes: &Processes, txn: &Transaction) -> AttemptResult<Prefetched<'_>> {
        let Some(produce) = self.producer()? else { return Ok(Prefetched::ForCommand(Feed::nothing()?)) };
        let (spec, stage) = (&self.job.job.spec, self.assignment.attempt.task.stage);
        if !spec.is_identity(stage) {
            return Ok(Prefetched::ForCommand(Feed::start(produce).await?));
        }
        Ok(Prefetched::Identity(match spec.reduce.as_ref().filter(|_| stage == Stage::Map) {
            Some(reduce) => {
                let (budget, scratch_bytes) =
                    (self.context.budget.clone(), processes.work_directory.limits.scratch_bytes);
                let sorting = start_sorting(produce, reduce.partitioning(), budget, scratch_bytes).await;
                sorting.map_ok(|(bytes, sorter)| (bytes, Printed::ForReduces(sorter))).boxed()
            }
            None => {
                let storing = start_storing(produce, txn.stager(None), &self.timeout.storing).await;
                storing.map_ok(|staged| (staged.bytes, Printed::Part(staged))).boxed()
            }
        }))
    }

    /// Input is read outside the attempt's transaction: it cannot change, so it belongs in no read set.
    fn producer(&self) -> AttemptResult<Option<Producer>> {
        let (job, budget, fetching) = (self.job.clone(), self.context.budget.clone(), self.timeout.fetching.clone());
        Ok(Some(match (self.assignment.input.clone(), job.job.spec.format.records()) {
            (Input::File { path, split: Some(split) }, Some(format)) => Box::new(move |runtime, stdin| {
                let pinned = job.client.at(&job.job.pin);
                let mut source = SplitSource::new(runtime, &pinned, &path, split);
                let reading = Reading { format, allow_missing_eof: job.job.spec.allow_missing_eof };
                fetching.between_writes(stdin, |stdin| split.copy_records(reading, &mut source, stdin).map(drop))
            }),
            (Input::Files(files), Some(format)) => Box::new(move |runtime, stdin| {
                let pinned = job.client.at(&job.job.pin);
                let reading = Reading { format, allow_missing_eof: job.job.spec.allow_missing_eof };
                fetching.between_writes(stdin, |stdin| copy_files(runtime, &pinned, &files, reading, stdin))
            }),
            (Input::Line { line, .. }, _) => {
                let line = [&line[..], b"\n"].concat();
                Box::new(move |_, stdin| stdin.write_all(&line).map_err(pactfs_records::Error::Write))
            }
            (Input::Shuffle, _) => {
                let (shuffle_store, routes) = (self.context.shuffle_store.clone(), self.routes()?.clone());
                let input = ReduceInput { job: job.job.clone(), routes, reduce: self.assignment.attempt.task.index };
                Box::new(move |runtime, stdin| {
                    fetching.between_writes(stdin, |stdin| {
                        input.merge_into(runtime, &shuffle_store, &budget, stdin).map(drop)
                    })
                })
            }
            (Input::Nothing | Input::File { .. } | Input::Files(_), _) => return Ok(None),
        }))
    }

    async fn time_out(&self, setting: &Setting<'_>) -> AttemptError {
        let Some(timeout) = self.job.job.spec.timeout else { return std::future::pending().await };
        let unanswered_since =
            || setting.sharing.unanswered_since().into_iter().chain(setting.data_unanswered_since()).min();
        self.timeout.run_out(&self.context.host, timeout, unanswered_since).await;
        setting.writeback.note_writes();
        AttemptError::Failed(format!("timed out after {timeout:?}"))
    }

    /// Returns how many bytes the task was fed, and what it printed.
    async fn run_commands(&self, setting: &Setting<'_>, input: Prefetched<'_>) -> AttemptResult<(u64, Printed)> {
        let feed = match input {
            Prefetched::ForCommand(feed) => feed,
            Prefetched::Identity(copying) => {
                return tokio::select! {
                    biased;
                    copied = copying => copied.inspect(|(bytes, _)| self.usage.lock().moved_bytes = 2 * bytes),
                    never = self.report_copying() => match never {},
                };
            }
        };
        let spec = &self.job.job.spec;
        let store = |stdout| {
            store_all(stdout, setting.txn.stager(None), &self.timeout.storing).map(|staged| staged.map(Printed::Part))
        };
        let scratch_bytes = setting.processes.work_directory.limits.scratch_bytes;
        let sort =
            |partitioning| move |stdout| sort_all(stdout, partitioning, self.context.budget.clone(), scratch_bytes);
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
                    let sorted = Feed::start(Box::new(|_, stdin| sorter.finish(stdin).map(drop))).await?;
                    (_, sorter) = self.run_command(setting, combine, sorted, sort(reduce.partitioning())).await?;
                }
                Ok((input_bytes, Printed::ForReduces(sorter)))
            }
            (Stage::Reduce, _, Some(reduce)) => self.run_command(setting, &reduce.program, feed, store).await,
            (stage, ..) => Err(AttemptError::Failed(format!("belongs to a {stage} stage, which its job lacks"))),
        }
    }

    async fn run_command<T, F: Future<Output = AttemptResult<T>>>(
        &self,
        setting: &Setting<'_>,
        program: &StageProgram,
        feed: Feed,
        take_stdout: impl FnOnce(PipeReader) -> F,
    ) -> AttemptResult<(u64, T)> {
        let ((stdout, stdout_end), (stderr, stderr_end)) = (wide_pipe()?, std::io::pipe()?);
        let streams = [feed.stdin, stdout_end.into(), stderr_end.into()];
        let earlier = *self.usage.lock();
        let note_usage = |CommandUsage { cpu_ms, peak_memory_bytes, moved_bytes }| {
            let peak_memory_bytes = peak_memory_bytes.max(earlier.peak_memory_bytes);
            *self.usage.lock() = CommandUsage {
                cpu_ms: earlier.cpu_ms + cpu_ms,
                peak_memory_bytes,
                moved_bytes: earlier.moved_bytes + moved_bytes,
            };
        };
        let seen = |CommandSample { asleep, usage, waiting_for }| {
            self.context.log_tails.note_wait(self.assignment.attempt.id, waiting_for);
            note_usage(usage);
            // A command that waits for the filesystem is not at fault, and its duplicate would wait too.
            let asleep = asleep && !setting.sharing.is_busy() && !self.timeout.is_held_up();
            let asleep = asleep && setting.data_unanswered_since().is_none();
            self.report_running(asleep);
        };
        let (launch, needed) = (
            self.launch(setting, program),
            (setting.folder.tenancy.clone(), setting.machine_lock.clone(), setting.devices.clone()),
        );
        let command = async {
            let supervisor = setting.processes.supervisor_with(setting.site_for(program)).await?;
            let supervisor = supervisor.reporting_disks_to(setting.writeback.clone());
            let run = |supervisor| setting.processes.supervisors.run(supervisor, launch, streams, needed, seen, None);
            match setting.served_at(program) {
                Some(_) => served_mount::run_on(supervisor, setting.folder, setting.placement, run).await,
                None => Ok(run(supervisor).await?),
            }
        };
        // A feed that fails looks to the command like the end of its input, so the exit alone proves nothing.
        let (CommandEnd { exit, usage, has_dirtied_pages }, fed, printed, ()) =
            tokio::try_join!(command, feed.feeding, take_stdout(stdout), self.stderr.clone().follow(stderr))?;
        note_usage(usage);
        if has_dirtied_pages {
            setting.writeback.note_writes();
        }
        self.context.log_tails.note_wait(self.assignment.attempt.id, None);
        match exit {
            Exit::Code(0) => Ok((fed, printed)),
            Exit::Code(code) => Err(AttemptError::Failed(format!("exited with status {code}"))),
            Exit::Signal(signal) => Err(AttemptError::Failed(format!("was killed by signal {signal}"))),
            Exit::Excess(Excess::Memory(why)) => Err(AttemptError::OutOfMemory(why)),
            Exit::Excess(Excess::FullDisk(why)) => Err(AttemptError::FullDisk(why)),
            Exit::Excess(Excess::Other(why)) => Err(AttemptError::Failed(why)),
            Exit::NotStarted(why) => Err(std::io::Error::other(format!("cannot start bash: {why}")).into()),
        }
    }

    fn launch(&self, setting: &Setting, program: &StageProgram) -> Launch {
        let (work_directory, attempt, folder) =
            (&setting.processes.work_directory, self.assignment.attempt, &setting.folder.folder.path);
        let mut environment = work_directory.environment.clone();
        let mut set = |name: &str, value: OsString| environment.push((name.into(), value));
        set(TRANSACTION_VARIABLE, setting.folder.socket.clone().into());
        set(TRANSACTION_CLUSTER_VARIABLE, OsString::new());
        set("PACTFS_JOB", self.job.job.spec.name.clone().into());
        set("PACTFS_OUT", self.job.job.id.out().to_string().into());
        set("PACTFS_TASK", attempt.task.index.to_string().into());
        set("PACTFS_CORES", attempt.allowance.cores.to_string().into());
        set("PACTFS_ATTEMPT", setting.number.to_string().into());
        setting.devices.variables().iter().for_each(|(name, numbers)| set(name, numbers.into()));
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
            set("USER", self.job.job.user.name.clone().into());
            set("LOGNAME", self.job.job.user.name.clone().into());
            set("HOME", folder.into());
            set("TMPDIR", folder.into());
        }
        let served_at = setting.served_at(program).zip(setting.site_for(program));
        for (name, value) in served_at.iter().flat_map(|(at, _)| mount_variables(&setting.folder.socket, at)) {
            set(name, value);
        }
        let is_wrapped = program.mount && setting.served_at(program).is_none();
        for (name, value) in &self.job.job.spec.env {
            let value = if name == "PATH" { work_directory.path_before(value) } else { value.into() };
            set(&if is_wrapped { withhold(name) } else { name.clone() }, value);
        }
        let outputs = self.job.job.spec.outputs(attempt.task.stage).to_vec();
        let mut words: Vec<OsString> = Vec::new();
        if let Some(mount) = setting.folder.mount.as_ref().filter(|_| is_wrapped) {
            words.extend([work_directory.pactfs.clone().into(), "run".into(), "--mount".into()]);
            words.extend(outputs.iter().map(|output| format!("--task-output={output}").into()));
            words.extend(setting.site_for(program).into_iter().flat_map(|site| ["--task-site".into(), site.into()]));
            words.extend(["--mount-at".into(), mount.path.clone().into(), "--".into()]);
        }
        words.push(work_directory.bash.clone().into());
        words.extend(BASH_FLAGS.into_iter().chain([program.command.as_str()]).map(OsString::from));
        // A job's variables might mean something to bash. And a supervisor must not wait for us to serve a program's file.
        let is_plain = self.job.job.spec.env.is_empty() && setting.data.is_none() && !program.mount;
        let shell = work_directory.shell.as_ref().filter(|_| is_plain);
        Launch {
            program: words.remove(0),
            arguments: words,
            shortcut: shell.and_then(|shell| shell.shortcut(&program.command)),
            is_wrapped,
            served: served_at.map(|(at, site)| ServedMount { site: site.into(), also_at: at.into() }),
            environment,
            shown_at_site: setting
                .site_for(program)
                .and(setting.data)
                .filter(|_| !program.mount)
                .map(|data| data.path().into()),
            outputs,
            ..work_directory.launch(setting.folder, &self.job.job.user, attempt.allowance.memory_bytes)
        }
    }
}
