//! Idempotent submission. A job's name is its idempotency key, so what `submit`, `resume` and `cancel` do depends on
//! the job that already has the name. To *join* a job is to be given its status, with nothing new started.
//!
//! | the name's job | `submit` | `submit --again` | `resume` | `cancel` |
//! |---|---|---|---|---|
//! | has not ended | joins it, unless its input has changed | as `submit` | as `submit` | cancels it |
//! | is published | joins it, unless it is stale | makes a new one | as `submit` | is too late |
//! | failed, and keeps its work | is refused | makes a new one | resumes it | discards the work |
//! | failed only by waiting | makes a new one | makes a new one | resumes it | cancels it |
//! | failed, or was cancelled | makes a new one | makes a new one | is refused | changes nothing |

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use pactfs_job_api::failpoint::failpoint;
use pactfs_job_api::job::{AwaitedJob, InputRules, Job, JobId, JobName, SKIPPED_MAPS, Submitter};
use pactfs_job_api::protocol::{HOLD_TIME, Holder, Refusal};
use pactfs_job_api::spec::{Lines, Mistake, Spec};
use pactfs_job_api::submission::without_empty_folders;
use pactfs_job_api::{JobState, JobStatus, Stage, StageStatus};
use pactfs_types::{Error, Format, FsPath, Identity, KeyGeneration, Result, User};

use pactfs_net::formats;

use super::{Active, now};
use crate::board::queue_passes::QueuePass;
use crate::clock::TICK;
use crate::ledger::name_record::{NameRecord, Remains};
use crate::ledger::publication::{self, Inherited};
use crate::ledger::registry::JobContents;
use crate::planning::inputs::{Gathering, InputError, InputFiles};
use crate::planning::provenance::{self, compare_inputs};
use crate::progress::JobProgress;

const JOBS_PER_USER_MAX: usize = 1000;
/// Each has its spec in memory, and a pin.
const JOBS_MAX: usize = 20_000;
/// They are in the job's record, which is a note.
const ACCEPTED_BYTES_MAX: usize = 8 << 10;
const ACCEPTED_LISTED_MAX: usize = 16;
/// The files that a job's check has found are kept for its planning, outside the budget, if their paths are no longer than this in all.
const EXPECTED_PATHS_BYTES_MAX: usize = 64 << 10;
/// With ever longer gaps, they take half a minute.
const SETTLING_LOOKS_MAX: u64 = 250;
/// A scheduler that has just started may not have heard yet which format is in force.
const FORMAT_WAIT_MAX: Duration = Duration::from_secs(6);

pub(crate) struct Submitted<'a> {
    pub text: &'a str,
    pub bundle: Bytes,
    pub nonce: u64,
    pub again: bool,
    pub holder: Option<Holder>,
    pub run_folder: Option<FsPath>,
}

struct Checked {
    predecessors: Vec<AwaitedJob>,
    /// Those of them that have not published.
    awaited: Vec<AwaitedJob>,
    inherited: Inherited,
    /// Names the files that its input leaves out.
    left_out: Option<String>,
    /// Its files, unless they are too many to keep until it is planned, or have not been looked for.
    inputs: Option<InputFiles>,
    pass: QueuePass,
}

struct Place<'a> {
    active: &'a Active,
    user: &'a str,
}

impl Drop for Place<'_> {
    fn drop(&mut self) {
        *self.active.entering.lock().get_mut(self.user).expect("it was counted") -= 1;
    }
}

fn user_of(key: &Identity) -> Result<User> {
    key.user().ok_or_else(|| Error::denied(format!("a {} may not run jobs", key.role.name())))
}

fn check_meant(named: &NameRecord, holder: Option<Holder>) -> Result<(), Refusal> {
    if holder == Some(named.holder()) { Ok(()) } else { Err(Refusal::HeldBy(named.holder())) }
}

impl Active {
    pub async fn submit(self: &Arc<Self>, key: &Identity, it: Submitted<'_>) -> Result<JobStatus, Refusal> {
        let (mut spec, lines) = Spec::parse(it.text).map_err(Refusal::Mistake)?;
        let name = JobName { user: user_of(key)?.name, name: spec.name.clone() };
        let (submitter, holder) = tokio::join!(self.submitter_with(key), self.settled(&name));
        let (submitter, mut first_holder) = (submitter?, Some(holder));
        let user = &submitter.user;
        // In the oldest format that holds all of it, so that it is the same to every release.
        let format = spec.oldest_format();
        let hash = |bundle: &[u8]| -> [u8; 32] {
            blake3::Hasher::new().update(&format.encode(&spec)).update(bundle).finalize().into()
        };
        // Before format 7 a job ships no empty folder. A later one's digest is hashed twice, so that it never passes for such a job's.
        let older_bundle = without_empty_folders(&it.bundle);
        let digests = [hash(&older_bundle), blake3::hash(&hash(&it.bundle)).into()];
        let is_older = it.bundle.is_empty()
            || (formats::in_force() < Format(7) && self.ledger.client.status().await?.format < Format(7));
        let has_empty_folders = older_bundle != it.bundle;
        let (bundle, digest) = if is_older { (older_bundle, digests[0]) } else { (it.bundle, digests[1]) };
        let keys = match format {
            Format(8) => "`group_files`, `mount_at` or `snapshot_isolation`",
            Format(4) => "`queue`, `resources` or `logs`",
            _ => "`allow_missing_eof`, `own_data` or `keep_replaced`",
        };
        self.await_format(format, keys).await?;
        loop {
            let holder = match first_holder.take() {
                Some(holder) => holder?,
                None => self.settled(&name).await?,
            };
            if let Some(holder) = &holder {
                if let Some(repeated) = self.answer_again(holder, it.nonce) {
                    return Ok(repeated);
                }
                let taken = |advice: &str| {
                    let message = format!("a different job of yours is already called {:?}; {advice}", spec.name);
                    Err(Refusal::Mistake(Mistake { line: lines.name, message }))
                };
                match (holder.status.state, digests.contains(&holder.digest)) {
                    (JobState::Queued | JobState::Running, true) => {
                        match self.join_unfinished(&submitter, holder).await? {
                            Some(joined) => return Ok(joined),
                            None => continue,
                        }
                    }
                    (JobState::Queued | JobState::Running, false) => return taken("cancel it, or choose another name"),
                    _ if it.again => {}
                    (JobState::Published, true) if has_empty_folders && holder.digest == digests[0] => {
                        let why = "pactfs cannot tell whether it is up to date, since it shipped no empty folders before format 7";
                        return Err(not_up_to_date(&spec.name, why).into());
                    }
                    (JobState::Published, true) => return Ok(self.join_published(&submitter, holder).await?),
                    (JobState::Published, false) => return taken("add --again, or choose another name"),
                    _ if holder.remains == Remains::Work => return Err(keeps_work(&spec.name).into()),
                    (JobState::Failed | JobState::Cancelled, _) => {}
                }
                check_meant(holder, it.holder)?;
            }
            let holder_id = holder.as_ref().map(NameRecord::holder);
            let Checked { predecessors, awaited, inherited, left_out, inputs, pass: _pass } =
                match self.check(&submitter, &spec, &lines).await {
                    Ok(checked) => checked,
                    // The same job, submitted at the same moment, may have published the output that is in the way.
                    Err(_) if self.ledger.named(&name).await?.map(|now| now.holder()) != holder_id => continue,
                    Err(refusal) => return Err(refusal),
                };
            // Finished tasks are known by number, so every plan must cut alike, whatever the block size has become.
            if spec.split_bytes.is_none() {
                spec.split_bytes = Some(self.submitter(&submitter).layout().await?.block_bytes.into());
            }
            let rules = self.newest_storable_rules().await?;
            let (ships_files, submitted_ms) = (!bundle.is_empty(), now(&self.host).wall_ms);
            let job = Job::new(self.new_job_id(), spec.clone(), submitter.clone(), self.host.random());
            let (id, job) = (job.id, Job { rules, awaited, ships_files, submitted_ms, ..job });
            let status = JobProgress::new(Arc::new(job.clone()), false, self.host.now()).status();
            let named = NameRecord::new(id, digest, it.nonce, predecessors, status, holder);
            let contents = JobContents { bundle: bundle.clone(), inherited, run_folder: it.run_folder.clone() };
            let _place = self.take_place(&user.name)?;
            if let Some(job) = self.ledger.create(&job, &named, holder_id, &contents).await? {
                self.admit_expecting(job, inputs);
                return Ok(JobStatus { warning: left_out, ..self.newest_status(&named) });
            }
        }
    }

    /// `key` is the job's submitter's or an administrator's.
    pub async fn resume(
        self: &Arc<Self>,
        key: &Identity,
        name: &JobName,
        accept: Vec<FsPath>,
        skip_failed: bool,
        nonce: u64,
        holder: Option<Holder>,
    ) -> Result<JobStatus, Refusal> {
        let caller = &self.submitter_with(key).await?;
        if accept.iter().map(|path| path.as_str().len()).sum::<usize>() > ACCEPTED_BYTES_MAX {
            return Err(
                Error::invalid(format!("the paths to accept may have {ACCEPTED_BYTES_MAX} bytes in all")).into()
            );
        }
        if !accept.is_empty() {
            self.await_format(Format(2), "`--accept`").await?;
        }
        if skip_failed {
            self.await_format(Format(4), "`--skip-failed`").await?;
        }
        loop {
            let named = self.settled(name).await?.ok_or_else(|| name.not_found())?;
            if let Some(repeated) = self.answer_again(&named, nonce) {
                return Ok(repeated);
            }
            let refused = |why: &str| Err(Error::invalid(format!("job {} cannot be resumed: {why}", name.name)).into());
            match named.status.state {
                JobState::Queued | JobState::Running => match self.join_unfinished(caller, &named).await? {
                    Some(joined) => return Ok(joined),
                    None => continue,
                },
                JobState::Published => return Ok(self.join_published(caller, &named).await?),
                JobState::Cancelled => return refused("it was cancelled; submit it again"),
                JobState::Failed if !named.keeps_folder() => {
                    return refused(
                        "only a job with `keep_going = true` keeps its work, and only for a time; submit it again",
                    );
                }
                JobState::Failed => {}
            }
            let Some(mut job) = self.ledger.kept_job(name).await? else { continue };
            if let Some(why) = self.blocker(&job).await? {
                return refused(&format!("{why}; resume that one, or submit both again"));
            }
            if let Some(why) = self.compare_predecessors(&named).await? {
                return refused(&format!("{why}; submit it with --again"));
            }
            let has_skipped =
                job.skips_failed && self.ledger.client.exists(&name.kept_work().join(SKIPPED_MAPS)?).await?;
            if has_skipped && !skip_failed {
                return refused("it has skipped maps already; add --skip-failed, or submit it with --again");
            } else if skip_failed && !has_skipped && !lacks_only_failed_maps(&named.status) {
                return refused(
                    "--skip-failed skips only failed maps, and it failed in another way; resume it without that",
                );
            }
            job.skips_failed = skip_failed;
            let pass = self.step(|board| board.enter_queue(&caller.user, job.spec.queue()))?;
            check_meant(&named, holder)?;
            // Joining a group, or getting a new key, may be just what the submitter has done about the failure.
            if caller.user.name == job.user.name {
                (job.user, job.key_generation) = (caller.user.clone(), caller.generation);
                job.list_generation = caller.list_generation;
            }
            job.accepting = accept.iter().cloned().map(FsPath::without_final_slash).collect();
            job.accepted = self.accepted_paths(&job).await?;
            // The latest are enough to warn whoever reads the status.
            job.accepted.drain(..job.accepted.len().saturating_sub(ACCEPTED_LISTED_MAX));
            self.revive(&named, job, nonce, pass).await?;
        }
    }

    /// Does nothing if the job's folder is no longer kept.
    pub async fn revive(self: &Arc<Self>, failed: &NameRecord, job: Job, nonce: u64, _pass: QueuePass) -> Result<()> {
        let job = job.resumed(self.host.random(), self.read(|board| board.last_attempt_id()));
        let _place = self.take_place(&job.user.name)?;
        self.ledger.resume(failed, &job, nonce).await?.into_iter().for_each(|job| self.admit(job));
        Ok(())
    }

    /// Returns the final status, which is not `Cancelled` if it is too late.
    pub async fn cancel(self: &Arc<Self>, name: &JobName, holder: Option<Holder>) -> Result<JobStatus, Refusal> {
        let named = self.ledger.named(name).await?.ok_or_else(|| name.not_found())?;
        // This very request may have ended the job, whose name has then passed to another.
        if let Some(meant) = holder.map(|meant| meant.id).filter(|meant| *meant < named.origin) {
            let mut ids = named.jobs().map(|(_, status)| &status.id);
            let id = ids.find(|id| JobId::parse(id).is_some_and(|origin| origin <= meant));
            return Ok(self.status(name, Some(id.unwrap_or(&meant.to_string())), false).await?);
        }
        check_meant(&named, holder)?;
        let id = named.status.id;
        loop {
            let Some(named) = self.ledger.named(name).await?.filter(|named| named.status.id == id) else {
                return Ok(self.status(name, Some(&id), false).await?);
            };
            if named.keeps_folder() {
                self.ledger.discard_kept(&named, JobState::Cancelled).await?;
            } else if named.status.state.is_final() {
                return Ok(named.status);
            } else if let Some(job) = self.read(|board| Some(board.jobs.get(&named.id)?.job.clone())) {
                self.retire(&job, JobState::Cancelled, None).await?;
            } else {
                // It is just being submitted, or retired.
                self.host.sleep(HOLD_TIME).await;
            }
        }
    }

    /// The record of a name, once that tells of any ending that a user can have heard of.
    pub async fn settled(self: &Arc<Self>, name: &JobName) -> Result<Option<NameRecord>> {
        for gap_ms in 1..=SETTLING_LOOKS_MAX {
            let Some(named) = self.ledger.named(name).await? else { return Ok(None) };
            let admitted = self.read(|board| Some(board.jobs.get(&named.id)?.job.clone()));
            failpoint("settling").await;
            let ending = if let Some(job) = &admitted { self.ledger.marked_ending(job).await? } else { None };
            match (admitted, named.status.state.is_final(), ending) {
                (None, true, _) => return Ok(Some(named)),
                // Retiring takes the marks away with the folder.
                (Some(_), false, None) if self.ledger.active_job(named.id).await?.is_some() => return Ok(Some(named)),
                (Some(job), false, Some(JobState::Cancelled)) => self.retire(&job, JobState::Cancelled, None).await?,
                _ => self.host.sleep(Duration::from_millis(gap_ms)).await,
            }
        }
        Err(Error::unavailable(format!("the job {} is still being made or retired; try again", name.name)))
    }

    /// The holder of `key`, with the groups that the registry has now.
    pub async fn submitter_with(&self, key: &Identity) -> Result<Submitter> {
        if key.generation != KeyGeneration::default() {
            self.await_format(Format(2), "a registered user's new key").await?;
        }
        let user = match user_of(key)? {
            user if user.superuser => user,
            user => self.ledger.client.acting_for(user).whoami().await?,
        };
        Ok(Submitter { user, generation: key.generation, list_generation: key.list_generation })
    }

    async fn newest_storable_rules(&self) -> Result<InputRules> {
        self.has_format_2().await.map(|_| InputRules::newest_in(formats::in_force()))
    }

    pub(super) async fn has_format_2(&self) -> Result<bool> {
        if formats::in_force() < formats::known().newest {
            // We may have just started, and not have heard yet.
            formats::raise_in_force(self.ledger.client.status().await?.format.min(formats::known().newest));
        }
        Ok(formats::in_force() > Format::FIRST)
    }

    /// Refuses `what` unless `format` is in force, since a job's record would leave it out.
    pub(super) async fn await_format(&self, format: Format, what: &str) -> Result<()> {
        let deadline = self.host.now() + FORMAT_WAIT_MAX;
        while formats::in_force() < format {
            if self.host.now() >= deadline {
                return Err(Error::before_finalize(what));
            }
            self.host.sleep(TICK).await;
        }
        Ok(())
    }

    /// The answer to a request that has been carried out before, if this is one.
    fn answer_again(&self, named: &NameRecord, nonce: u64) -> Option<JobStatus> {
        let (_, status) = named.jobs().find(|&(known, _)| known == nonce)?;
        Some(if status.id == named.status.id { self.newest_status(named) } else { status.clone() })
    }

    fn joined(&self, named: &NameRecord) -> JobStatus {
        JobStatus { joined: true, ..self.newest_status(named) }
    }

    /// Gives nothing if the job has ended meanwhile.
    async fn join_unfinished(&self, caller: &Submitter, named: &NameRecord) -> Result<Option<JobStatus>> {
        let Some(job) = self.ledger.active_job(named.id).await? else { return Ok(None) };
        let mut difference = self.compare_predecessors(named).await?;
        if let Some(pinned_at) = job.pinned_at.filter(|_| difference.is_none()) {
            let (submitter, input) = (self.submitter(caller), &job.spec.input);
            let digest = |found| provenance::digest(&found);
            let pinned = self.with_inputs(caller, &submitter.at(&job.pin), input, job.rules, digest).await?;
            let compare = |found| compare_inputs(&found, pinned.clone().unwrap_or_default(), pinned_at);
            difference =
                match self.with_inputs(caller, &submitter.consistent().await?, input, job.rules, compare).await? {
                    Ok(difference) => difference,
                    // It is about to fail as a new job would.
                    Err(why) if pinned.as_ref().err() == Some(&why) => None,
                    Err(why) => Some(why),
                };
        }
        if difference.is_none() && self.ledger.load::<()>(&job.name().joined()).await?.is_none() {
            self.ledger.store(&job, &job.name().joined(), &()).await?;
        }
        // Its pin may have gone while it was being read, and then it has not been marked.
        if !self.ledger.active_job(named.id).await?.is_some_and(|now| now.is_same_round(&job)) {
            return Ok(None);
        }
        let (name, Some(difference)) = (&named.status.name, difference) else { return Ok(Some(self.joined(named))) };
        Err(Error::exists(format!(
            "job {name} has not ended, but since it was submitted {difference}; `pactfs job wait {name}` follows it as \
             it is, and after `pactfs job cancel {name}` it can be submitted afresh"
        )))
    }

    async fn join_published(&self, caller: &Submitter, named: &NameRecord) -> Result<JobStatus> {
        let Some(difference) = self.compare_with_chain(caller, named, false).await? else {
            return Ok(self.joined(named));
        };
        Err(not_up_to_date(&named.status.name, &difference))
    }

    /// Finds what can be known to be wrong with a job before it is made.
    async fn check(self: &Arc<Self>, submitter: &Submitter, spec: &Spec, lines: &Lines) -> Result<Checked, Refusal> {
        let user = &submitter.user;
        drop(self.take_place(&user.name)?);
        self.check_resources(spec, lines).await?;
        let blame = |line: u32| {
            move |error: Error| match error.kind.ends_transaction() {
                true => Refusal::Failed(Error::unavailable(error.message)),
                false => Refusal::Mistake(Mistake { line, message: error.message }),
            }
        };
        let pass = self.step(|board| board.enter_queue(user, spec.queue())).map_err(blame(lines.queue))?;
        let (mut predecessors, mut awaited) = (Vec::new(), Vec::new());
        for name in &spec.after {
            let name = JobName { user: user.name.clone(), name: name.clone() };
            let named = self.settled(&name).await?.ok_or_else(|| name.not_found()).map_err(blame(lines.after))?;
            let predecessor = AwaitedJob { name: name.name, id: named.status.id };
            if named.status.state != JobState::Published {
                awaited.push(predecessor.clone());
            } else if let Some(why) = self.compare_joined(submitter, &predecessor).await? {
                return Err(Error::exists(format!("nothing ran: {why}")).into());
            }
            predecessors.push(predecessor);
        }
        let submitter = self.submitter(submitter);
        let (mut gathering, mut room) = (Gathering::new(InputRules::Current), self.budget.reserve(&user.name).await);
        let inputs = if awaited.is_empty() { &spec.input[..] } else { &[] };
        let (expanded, inherited) =
            tokio::join!(gathering.add(&submitter, inputs, &mut room), publication::rehearse(&submitter, spec));
        // Without room, its mistakes will show when there is room to plan it.
        if let Some(InputError { input, error }) = expanded.err().filter(|_| !room.was_turned_down()) {
            return Err(blame(lines.input[input])(error));
        }
        let inherited = inherited.map_err(blame(lines.output))?;
        let (inputs, left_out) = gathering.finish();
        let is_kept = awaited.is_empty()
            && !room.was_turned_down()
            && inputs.keys().map(|path| path.as_str().len()).sum::<usize>() <= EXPECTED_PATHS_BYTES_MAX;
        Ok(Checked { predecessors, awaited, inherited, left_out, inputs: is_kept.then_some(inputs), pass })
    }

    /// Counts a job against the limits until it is on the board, so that those which arrive together cannot all pass.
    fn take_place<'a>(&'a self, user: &'a str) -> Result<Place<'a>> {
        let mut entering = self.entering.lock();
        let of_user = |job: &&JobProgress| job.job.user.name == user;
        let (own, all) = self.read(|board| (board.jobs.values().filter(of_user).count(), board.jobs.len()));
        match (own + entering.get(user).unwrap_or(&0), all + entering.values().sum::<usize>()) {
            (own @ JOBS_PER_USER_MAX.., _) => {
                Err(Error::denied(format!("you have {own} jobs running; wait for one, or cancel one")))
            }
            (1.., all @ JOBS_MAX..) => Err(Error::denied(format!("the cluster has {all} jobs; wait for one of yours"))),
            _ => {
                *entering.entry(user.to_owned()).or_default() += 1;
                Ok(Place { active: self, user })
            }
        }
    }
}

/// Whether some of its maps are unfinished, and each of those has used up its attempts.
fn lacks_only_failed_maps(job: &JobStatus) -> bool {
    let mut maps = job.stages.iter().filter(|stage| stage.stage == Stage::Map);
    let is_set_up = job.stages.iter().all(|stage| stage.stage != Stage::Setup || stage.tasks_done == stage.tasks);
    let have_failed = |maps: &StageStatus| {
        let unfinished = maps.tasks.saturating_sub(maps.tasks_done);
        // Before format 4 only the error had the count.
        let told = format!("{unfinished} of {} map tasks failed", maps.tasks);
        unfinished > 0 && (job.tasks_failed == unfinished || job.error.as_ref().is_some_and(|it| it.starts_with(&told)))
    };
    is_set_up && maps.any(have_failed)
}

fn not_up_to_date(name: &str, why: &str) -> Error {
    Error::exists(format!(
        "nothing ran: job {name} was published earlier, but {why}; to run it afresh, submit it with --again"
    ))
}

fn keeps_work(name: &str) -> Error {
    Error::exists(format!(
        "job {name} has failed, and keeps the work of its finished tasks; \
         `pactfs job resume {name}` runs the rest, and --again starts afresh"
    ))
}
