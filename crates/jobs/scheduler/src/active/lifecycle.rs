//! A job's life cycle as a series of idempotent steps: it waits for other jobs, is planned, runs, is sealed and
//! published, and is retired. This is also where the work that the board defers is carried out.
//!
//! A scheduler that inherits a job takes it through the same steps, and each step finds what was done before.

use std::sync::Arc;
use std::time::Duration;

use pactfs_job_api::failpoint::failpoint;
use pactfs_job_api::job::{InputRules, Job, JobId, TaskId};
use pactfs_job_api::win::{Seal, Win};
use pactfs_job_api::{AttemptReport, JobState, JobStatus, restore};
use pactfs_types::op::Detail;
use pactfs_types::{Error, Result};
use parking_lot::Mutex;
use tokio::sync::{OnceCell, SetOnce};

use super::{Active, Planned, now};
use crate::board::Board;
use crate::clock::TICK;
use crate::ledger::publication::check_no_link_dangles;
use crate::ledger::{await_room, persist};
use crate::planning::budget::TaskReservation;
use crate::planning::inputs::{InputFiles, both};
use crate::planning::provenance::{self, Manifest};
use crate::planning::splits::{JobPlan, MapTask, SplitPlanner};
use crate::policy::pushing;
use crate::progress::{DeferredAction, JobProgress};

const WAIT_FOR_LINES_MAX: Duration = Duration::from_secs(2);

/// The most folders that a message names, among those that keep what earlier jobs removed.
const FOLDERS_NAMED_MAX: usize = 5;

impl Active {
    /// Puts a job on the board, and starts to plan it.
    pub fn admit(self: &Arc<Self>, job: Job) {
        self.admit_expecting(job, None);
    }

    /// The same, for a job whose input was found to have these files just before it was pinned.
    pub fn admit_expecting(self: &Arc<Self>, job: Job, expected: Option<InputFiles>) {
        let job = Arc::new(job);
        self.step(|board| board.admit(job.clone()));
        let has_past = job.id.0 != self.ledger.term || job.resumed_after.is_some();
        self.start_preparing(job, has_past, expected);
    }

    /// Gives nothing if the job ends first.
    pub async fn unless_ended<T>(&self, id: JobId, wait: impl Future<Output = T>) -> Option<T> {
        let mut verdict = self.read(|board| Some(board.jobs.get(&id)?.verdict.subscribe()))?;
        tokio::select! {
            biased;
            _ = verdict.wait_for(Option::is_some) => None,
            result = wait => Some(result),
        }
    }

    fn start_preparing(self: &Arc<Self>, job: Arc<Job>, has_past: bool, expected: Option<InputFiles>) {
        self.spawn(|active| async move {
            let prepared = async {
                let ending = async || if has_past { active.ledger.marked_ending(&job).await } else { Ok(None) };
                if persist(&active.host, ending).await? == Some(JobState::Cancelled) {
                    return active.retire(&job, JobState::Cancelled, None).await;
                }
                let restored = || restore::restored_term(&active.ledger.client);
                if has_past && job.id.0 < persist(&active.host, restored).await? {
                    let why =
                        "the filesystem was restored from a backup, since which it may have run; run it with --again";
                    return active.retire(&job, JobState::Failed, Some(why.to_owned())).await;
                }
                let Some(job) = active.await_predecessors(job.clone()).await? else { return Ok(()) };
                let expected = Mutex::new(expected);
                let prepare = || active.prepare(&job, has_past, expected.lock().take());
                await_room(&active.host, || persist(&active.host, prepare)).await
            };
            if let Err(error) = prepared.await {
                let verb = if job.resumed_after.is_some() && job.awaited.is_empty() { "resume" } else { "plan" };
                _ = active.retire(&job, JobState::Failed, Some(format!("cannot {verb} the job: {error}"))).await;
            }
        });
    }

    async fn prepare(self: &Arc<Self>, job: &Job, has_past: bool, expected: Option<InputFiles>) -> Result<()> {
        self.planned.lock().remove(&job.id);
        self.ledger.vouch_for(job).await?;
        let Some((inputs, maps, room)) = self.plan(job, has_past, expected).await? else { return Ok(()) };
        let (mut wins, mut seal, mut timeline) = (Vec::new(), None, Vec::new());
        // A job's past is not in its reservation, so only a few of one user's are in memory at once.
        let _turn = if has_past { Some(self.budget.reserve(&job.user.name).await) } else { None };
        if has_past {
            wins = self.ledger.standing_wins(&self.submitter(&job.submitter()), job, maps.len() as u32, None).await?;
            seal = self.ledger.seal_of(job).await?;
            timeline = self.ledger.whole_timeline(&job.name()).await?;
        }
        if job.spec.keep_going {
            self.renew_manifest(job, &inputs, &maps, &wins).await?;
        }
        if job.resumed_after.is_some() && job.spec.reads_data() {
            self.store_earlier_rounds(job, maps.len() as u32).await?;
        }
        let mut skipped = Vec::new();
        if job.skips_failed {
            skipped = self.ledger.skip_failed(&self.submitter(&job.submitter()), job, &maps, &mut wins).await?;
        }
        if seal.as_ref().is_some_and(|seal| seal.wins.len() != maps.len()) {
            return Err(Error::corrupt("its input makes other maps than those that have run"));
        }
        if job.resumed_after.is_some() {
            failpoint("resuming-dependents").await;
            self.resume_dependents(&job.user.name).await?;
        }
        self.narrow_pin_later(job, &inputs);
        let planned = Planned { inputs: provenance::digest(&inputs), maps: maps.len() as u32, _room: room };
        self.step(|board| {
            if board.jobs.contains_key(&job.id) {
                self.planned.lock().insert(job.id, planned);
            }
            board.change_job(job.id, |job| {
                job.skipped = skipped;
                job.install_plan(maps, wins, seal, timeline)
            });
        });
        Ok(())
    }

    /// Waits for room in the budget, however long, and gives nothing if the job ends meanwhile.
    async fn plan(
        self: &Arc<Self>,
        job: &Job,
        has_past: bool,
        mut expected: Option<InputFiles>,
    ) -> Result<Option<(InputFiles, Vec<MapTask>, TaskReservation)>> {
        let submitter = &self.submitter(&job.submitter());
        loop {
            let mut room = self.budget.reserve(&job.user.name).await;
            // A new job that cannot store the current rules runs only if they make no difference to it.
            let must_suit_both = job.rules == InputRules::FirstRelease && !has_past;
            let rules = if must_suit_both { InputRules::Current } else { job.rules };
            let mut planner = SplitPlanner {
                host: &self.host,
                files: submitter.at(&job.pin),
                spec: &job.spec,
                rules,
                must_suit_both,
                room: &mut room,
            };
            let note_left_out =
                |left_out| self.step(|board| board.jobs.get_mut(&job.id).map(|job| job.left_out = left_out));
            let planned = if let Some(expected) = expected.take() {
                let Some(JobPlan { inputs, left_out, maps }) = planner.plan_as_expected(submitter, expected).await
                else {
                    continue;
                };
                note_left_out(left_out);
                Ok((inputs, maps))
            } else {
                let planning = async {
                    let (inputs, left_out) = planner.find_inputs().await?;
                    note_left_out(left_out);
                    planner.plan_maps(submitter, &inputs).await.map(|maps| (inputs, maps))
                };
                planning.await
            };
            room.end_planning();
            let lacks_room = room.was_turned_down();
            self.step(|board| board.jobs.get_mut(&job.id).map(|job| job.lacks_room = lacks_room));
            if !lacks_room {
                return planned.map(|(inputs, maps)| Some((inputs, maps, room)));
            }
            if self.unless_ended(job.id, room.wait_for_room()).await.is_none() {
                return Ok(None);
            }
        }
    }

    /// Stores the list of tasks before any of them runs. If the job has been resumed, it first checks that what the
    /// finished tasks did on the old snapshot is what they would do on the new one.
    async fn renew_manifest(
        &self,
        job: &Job,
        inputs: &InputFiles,
        maps: &[MapTask],
        wins: &[(TaskId, Win)],
    ) -> Result<()> {
        let path = job.name().manifest();
        let new = Manifest::new(job.id, job.pinned_at.expect("planned at its pin"), inputs, maps);
        match self.ledger.load::<Manifest>(&path).await? {
            Some(old) if old.pinned_at == new.pinned_at => return Ok(()),
            Some(old) => {
                let difference = match old.compare_tasks(&new) {
                    None => self.compare_finished(job, &old, inputs, wins).await?,
                    difference => difference,
                };
                difference.map_or(Ok(()), |difference| Err(Error::invalid(difference)))?;
                await_room(&self.host, || self.store_accepted(job, old.maps())).await?;
            }
            None => {}
        }
        failpoint("storing-manifest").await;
        await_room(&self.host, || self.ledger.store(job, &path, &new)).await
    }

    /// Carries out work that the board has deferred, and retires the job if that ends it.
    pub async fn do_action(self: Arc<Self>, job: Arc<Job>, action: DeferredAction) {
        let earlier_removals = OnceCell::new();
        let (state, error) = match action {
            DeferredAction::Seal(wins) => match await_room(&self.host, || self.seal(&job, &wins)).await {
                Ok(Some(seal)) => return self.step(|board| board.change_job(job.id, |job| job.install_seal(seal))),
                Ok(None) => (JobState::Cancelled, None),
                Err(error) => (JobState::Failed, Some(format!("cannot record the maps' output: {error}"))),
            },
            DeferredAction::FallBack(map) => match self.fall_back(&job, map).await {
                Ok(()) => return,
                Err(error) => (JobState::Failed, Some(format!("cannot make good the output of map {map}: {error}"))),
            },
            DeferredAction::Fail(why) => (JobState::Failed, Some(why)),
            DeferredAction::Publish => {
                let publishing = async {
                    self.await_workers_lines(&job).await;
                    self.correct_timeline(&job).await;
                    self.publish(&job).await
                };
                match tokio::join!(publishing, earlier_removals.get_or_init(|| self.warn_of_earlier_removals(&job))).0 {
                    Ok(state) => (state, None),
                    Err(error) => (JobState::Failed, Some(format!("cannot publish: {error}"))),
                }
            }
        };
        if state == JobState::Failed && job.spec.keep_going {
            // Without it, resuming works the record out later, and has no snapshot to hide the job's own changes by.
            _ = persist(&self.host, || self.store_reads(&job, false)).await;
        }
        if let Err(error) = self.retire_knowing(&job, state, error, &earlier_removals).await {
            tracing::error!(job = job.spec.name, %error, "cannot retire a job");
        }
    }

    /// It reads the maps' records, which are not in the job's reservation either.
    async fn seal(&self, job: &Job, wins: &[Arc<Win>]) -> Result<Option<Seal>> {
        let _turn = self.budget.reserve(&job.user.name).await;
        let pushed = self.read(|board| Some(board.jobs.get(&job.id)?.pushing.plan.as_ref()?.partitions.clone()));
        self.ledger.seal(job, wins, pushed.as_ref()).await
    }

    /// Guesses a job's partitions from the wins of its first maps, and has its runs pushed.
    pub async fn begin_pushing(self: Arc<Self>, job: Arc<Job>, wins: Vec<Arc<Win>>) {
        let partitioning = job.spec.reduce.as_ref().expect("only then is a job pushed").partitioning();
        if let Some(partitions) = self.host.blocking(move || pushing::guess_partitions(partitioning, &wins)).await {
            self.step(|board| board.begin_pushing(&job, partitions.into()));
        }
    }

    /// A job that is found finished at a takeover would otherwise end before workers could hand in its timeline. So would
    /// one whose last win was reported by a loser.
    async fn await_workers_lines(&self, job: &Job) {
        let deadline = self.host.now() + WAIT_FOR_LINES_MAX;
        let is_inherited = job.id.0 != self.ledger.term;
        let lacks_lines = |board: &Board| (is_inherited && board.awaits_workers()) || board.awaits_winner(job.id);
        while self.host.now() < deadline && self.read(lacks_lines) {
            self.host.sleep(TICK).await;
        }
    }

    /// Sees that it shows as committed the attempts that count at the job's end, and no others.
    async fn correct_timeline(self: &Arc<Self>, job: &Job) {
        let tasks = self.read(|board| board.jobs.get(&job.id).map(JobProgress::misreported_tasks));
        let Some(tasks) = tasks.filter(|tasks| !tasks.is_empty()) else { return };
        let wanted = |line: &AttemptReport| tasks.contains(&TaskId { stage: line.stage, index: line.task });
        // Memory is read first, since lines move from there to the filesystem.
        let mut lines = self.read(|board| board.jobs.get(&job.id).map(|job| job.unsaved.clone())).unwrap_or_default();
        lines.retain(|(_, line)| wanted(line));
        let name = job.name();
        match persist(&self.host, || self.ledger.saved_lines(&name, wanted)).await {
            Ok(saved) => lines.extend(saved),
            Err(error) => return tracing::warn!(job = job.spec.name, %error, "cannot correct a job's logs"),
        }
        self.step(|board| {
            if let Some(job) = board.jobs.get_mut(&job.id).filter(|now| now.job.is_same_round(job)) {
                job.correct_lines(lines);
            }
        });
    }

    /// Returns how the job ends.
    async fn publish(self: &Arc<Self>, job: &Job) -> Result<JobState> {
        let read_data = self.read(|board| board.jobs.get(&job.id).is_some_and(|job| job.has_read_data));
        let Some((maps, inputs)) = self.planned.lock().get(&job.id).map(|planned| (planned.maps, planned.inputs))
        else {
            return Ok(JobState::Cancelled);
        };
        // By its warrant, so that a job whose key is revoked cannot publish even if the user has a new one.
        let submitter = self.submitter(&job.submitter()).with_warrant(job.warrant());
        if job.resumed_after.is_some() && job.spec.reads_data() {
            persist(&self.host, || self.check_no_own_change_shown(job)).await?;
        }
        let check_links = || persist(&self.host, || check_no_link_dangles(&submitter, job));
        // Without the reads, nobody can join the job later. That is no reason to fail it.
        let store_reads = persist(&self.host, || self.store_reads(job, true));
        // The transaction reads all that it needs meanwhile, and only its commit waits for those two.
        let prepared = SetOnce::new();
        let prepare = async {
            tokio::join!(await_room(&self.host, check_links), store_reads).0?;
            _ = prepared.set(());
            Ok(())
        };
        // All of its work would be thrown away. If it is cancelled meanwhile, the next try finds that out.
        let publish =
            await_room(&self.host, || self.ledger.publish(&submitter, job, maps, (inputs, read_data), &prepared));
        tokio::try_join!(prepare, publish).map(|((), state)| state)
    }

    /// The commonest mistake in a first job is to write results to the working folder, which is thrown away.
    async fn warn_of_lost_files(self: &Arc<Self>, job: &Job) -> Option<String> {
        self.read(|board| board.jobs.get(&job.id).filter(|job| job.has_left_files).map(drop))?;
        let listing = self.submitter(&job.submitter()).list_page(&job.spec.output, None, Detail::Names).await.ok()?;
        let warning = "the output is empty, and the files that tasks left in their working folders were thrown away; \
                       to publish them, name them in the stage's `outputs`, as in outputs = [\"*.bam\"]";
        listing.entries.is_empty().then(|| warning.to_owned())
    }

    /// This job has taken the place of the status that told of them, and may have run without the files that they hold.
    async fn warn_of_earlier_removals(&self, job: &Job) -> Option<String> {
        let (folder, prefix, own) = (job.users_removed().ok()?, job.removed_prefix(), job.removed().ok()?);
        let listing =
            self.submitter(&job.submitter()).list_page(&folder, Some(prefix.clone()), Detail::Names).await.ok()?;
        let entries = listing.entries.iter().take_while(|entry| entry.name.starts_with(&prefix));
        let paths = entries.filter_map(|entry| folder.join(&entry.name).ok()).filter(|path| *path != own);
        let mut paths = Vec::from_iter(paths.map(|path| path.to_string()));
        if paths.len() > FOLDERS_NAMED_MAX {
            paths.splice(FOLDERS_NAMED_MAX.., ["and more beside them".to_owned()]);
        }
        let warning = "earlier jobs of this name did not publish, and what they removed or replaced was left in";
        (!paths.is_empty()).then(|| format!("{warning} {}", paths.join(", ")))
    }

    async fn fall_back(self: &Arc<Self>, job: &Job, map: u32) -> Result<()> {
        tracing::warn!(job = job.spec.name, map, "a lost run cannot be recomputed; redoing the reduces that read it");
        let Some(unsaved) = self.step(|board| board.halt(job.id).map(|job| job.unsaved.clone())) else { return Ok(()) };
        self.ledger.save_or_drop(job, &unsaved).await;
        if let Some(job) = self.ledger.fall_back(job, map).await?.map(Arc::new)
            && self.step(|board| board.readmit(job.clone()))
        {
            self.start_preparing(job, true, None);
        }
        Ok(())
    }

    /// Ends a job in `state`, unless it has ended otherwise, and tells those who wait for it.
    pub async fn retire(self: &Arc<Self>, job: &Job, state: JobState, error: Option<String>) -> Result<()> {
        self.retire_knowing(job, state, error, &OnceCell::new()).await
    }

    /// The same, with the [warning of earlier removals](Self::warn_of_earlier_removals) if that has been worked out already.
    async fn retire_knowing(
        self: &Arc<Self>,
        job: &Job,
        state: JobState,
        error: Option<String>,
        earlier_removals: &OnceCell<Option<String>>,
    ) -> Result<()> {
        // Two may retire it at once, and it may have been resumed by the time that the second has done.
        let is_on = |board: &Board| board.jobs.get(&job.id).is_some_and(|now| now.job.is_same_round(job));
        let halt = |board: &mut Board| {
            board.halt(job.id).map(|job| (job.status(), job.unsaved.clone(), job.tasks_accounted_for()))
        };
        if state != JobState::Published && self.step(|board| is_on(board) && board.halt(job.id).is_some()) {
            self.correct_timeline(job).await;
        }
        let halted = self.step(|board| if is_on(board) { halt(board) } else { None });
        let Some((status, unsaved, known)) = halted else { return Ok(()) };
        let status =
            JobStatus { state, error, ended_ms: Some(now(&self.host).wall_ms), queued_for: None, wait: None, ..status };
        let warning = if state == JobState::Published { self.warn_of_lost_files(job).await } else { None };
        let warning = both(warning, status.warning.clone());
        let earlier_removals = earlier_removals.get_or_init(|| self.warn_of_earlier_removals(job)).await.clone();
        let status = JobStatus { warning: both(warning, earlier_removals), ..status };
        let announce = |board: &Board, status: JobStatus| board.jobs.get(&job.id)?.verdict.send_replace(Some(status));
        if state == JobState::Published {
            // That is durable already, and the rest is tidying up.
            self.read(|board| announce(board, status.clone()));
        }
        let ((), sessions) = tokio::join!(self.ledger.save_or_drop(job, &unsaved), self.store_origins(job, &status));
        let verdict = self.ledger.retire(job, &status, sessions, known.as_ref()).await?;
        self.step(|board| {
            if !is_on(board) {
                return;
            }
            if let Some(verdict) = verdict {
                tracing::info!(job = job.spec.name, state = %verdict.state, "a job has ended");
                announce(board, verdict);
            }
            board.remove(job.id);
            self.planned.lock().remove(&job.id);
        });
        Ok(())
    }
}
