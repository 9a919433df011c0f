//! Idempotent submission: what `submit`, `resume` and `cancel` do, given the job that has the name.
//!
//! | the name's job | `submit` | `submit --again` | `resume` | `cancel` |
//! |---|---|---|---|---|
//! | has not ended | joins it | joins it | joins it | cancels it |
//! | is published | joins it, unless it is stale | makes a new one | as `submit` | is too late |
//! | failed, and keeps its work | is refused | makes a new one | resumes it | discards the work |
//! | failed only by waiting | makes a new one | makes a new one | resumes it | cancels it |
//! | failed, or was cancelled | makes a new one | makes a new one | is refused | changes nothing |

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use pactfs_types::{Error, Result, User, wire};

use super::active::{Active, now};
use super::inputs::{self, Found};
use super::progress::JobProgress;
use super::provenance::{Difference, Provenance, compare_data};
use super::publication::{self, OutputGroup};
use super::registry::{Contents, Named, Remains};
use crate::job::{Awaited, DataRead, Job, JobName};
use crate::protocol::{HOLD_TIME, Refusal};
use crate::spec::{Lines, Mistake, Spec};
use crate::{JobState, JobStatus};

const JOBS_PER_USER_MAX: usize = 1000;
/// Each has its spec in memory, and a pin.
const JOBS_MAX: usize = 20_000;
/// With ever longer gaps, they take half a minute.
const SETTLING_LOOKS_MAX: u64 = 250;

pub(super) struct Submitted<'a> {
    pub text: &'a str,
    pub bundle: Bytes,
    pub nonce: u64,
    pub again: bool,
}

impl Active {
    pub async fn submit(self: &Arc<Self>, user: User, it: Submitted<'_>) -> Result<JobStatus, Refusal> {
        let (spec, lines) = Spec::parse(it.text).map_err(Refusal::Mistake)?;
        let digest: [u8; 32] = blake3::Hasher::new().update(&wire::encode(&spec)).update(&it.bundle).finalize().into();
        let name = JobName { user: user.name.clone(), name: spec.name.clone() };
        loop {
            let holder = self.settled(&name).await?;
            if let Some(holder) = &holder {
                if let Some(repeated) = self.answer_again(holder, it.nonce) {
                    return Ok(repeated);
                }
                let taken = |advice: &str| {
                    let message = format!("a different job of yours is already called {:?}; {advice}", spec.name);
                    Err(Refusal::Mistake(Mistake { line: lines.name, message }))
                };
                match (holder.status.state, holder.digest == digest) {
                    (JobState::Queued | JobState::Running, true) => return Ok(self.joined(holder)),
                    (JobState::Queued | JobState::Running, false) => return taken("cancel it, or choose another name"),
                    _ if it.again => {}
                    (JobState::Published, true) => return Ok(self.join_published(&user, holder).await?),
                    (JobState::Published, false) => return taken("add --again, or choose another name"),
                    _ if holder.remains == Remains::Work => return Err(keeps_work(&spec.name).into()),
                    (JobState::Failed | JobState::Cancelled, _) => {}
                }
            }
            let holder_id = holder.as_ref().map(|holder| holder.id);
            let (awaited, output_group) = match self.check(&user, &spec, &lines).await {
                Ok(checked) => checked,
                // The same job, submitted at the same moment, may have published the output that is in the way.
                Err(_) if self.ledger.named(&name).await?.map(|now| now.id) != holder_id => continue,
                Err(refusal) => return Err(refusal),
            };
            let (id, pin) = self.new_job_id();
            let (ships_files, submitted_ms) = (!it.bundle.is_empty(), now(&self.host).wall_ms);
            let job = Job { pin, awaited, ships_files, submitted_ms, ..Job::new(id, spec.clone(), user.clone()) };
            let status = JobProgress::new(Arc::new(job.clone()), false, self.host.now()).status();
            let named = Named::new(id, digest, it.nonce, status, holder);
            let contents = Contents { bundle: it.bundle.clone(), output_group };
            if let Some(job) = self.ledger.create(&job, &named, holder_id, &contents).await? {
                self.admit(job);
                return Ok(self.newest_status(&named));
            }
        }
    }

    /// `caller` is the job's submitter or an administrator.
    pub async fn resume(self: &Arc<Self>, caller: &User, name: &JobName, nonce: u64) -> Result<JobStatus> {
        loop {
            let named = self.settled(name).await?.ok_or_else(|| name.not_found())?;
            if let Some(repeated) = self.answer_again(&named, nonce) {
                return Ok(repeated);
            }
            let refused = |why: &str| Err(Error::invalid(format!("job {} cannot be resumed: {why}", name.name)));
            match named.status.state {
                JobState::Queued | JobState::Running => return Ok(self.joined(&named)),
                JobState::Published => return self.join_published(caller, &named).await,
                JobState::Cancelled => return refused("it was cancelled; submit it again"),
                JobState::Failed if !named.keeps_folder() => {
                    return refused(
                        "only a job with `keep_going = true` keeps its work, and only for a time; submit it again",
                    );
                }
                JobState::Failed => {}
            }
            let Some(mut job) = self.ledger.kept_job(name).await? else { continue };
            if let Some(why) = self.hindrance(&job).await? {
                return refused(&format!("{why}; resume that one, or submit both again"));
            }
            self.check_job_count(&name.user)?;
            // Joining a group may be just what the submitter has done about the failure.
            if caller.name == job.user.name {
                job.user = caller.clone();
            }
            self.revive(&named, job, nonce).await?;
        }
    }

    /// Does nothing if the job's folder is no longer kept.
    pub async fn revive(self: &Arc<Self>, failed: &Named, job: Job, nonce: u64) -> Result<()> {
        let (id, pin) = self.new_job_id();
        let job = job.resumed_as(id, pin, self.read(|board| board.last_attempt_id()));
        self.ledger.resume(failed, &job, nonce).await?.into_iter().for_each(|job| self.admit(job));
        Ok(())
    }

    /// Returns the final status, which is not `Cancelled` if it is too late.
    pub async fn cancel(self: &Arc<Self>, name: &JobName) -> Result<JobStatus> {
        let id = self.ledger.named(name).await?.ok_or_else(|| name.not_found())?.status.id;
        loop {
            let Some(named) = self.ledger.named(name).await?.filter(|named| named.status.id == id) else {
                return self.status(name, Some(&id), false).await;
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
    pub async fn settled(self: &Arc<Self>, name: &JobName) -> Result<Option<Named>> {
        for gap_ms in 1..=SETTLING_LOOKS_MAX {
            let Some(named) = self.ledger.named(name).await? else { return Ok(None) };
            let admitted = self.read(|board| Some(board.jobs.get(&named.id)?.job.clone()));
            let ending = if admitted.is_some() { self.ledger.marked_ending(named.id).await? } else { None };
            match (admitted, named.status.state.is_final(), ending) {
                (None, true, _) | (Some(_), false, None) => return Ok(Some(named)),
                (Some(job), false, Some(JobState::Cancelled)) => self.retire(&job, JobState::Cancelled, None).await?,
                _ => self.host.sleep(Duration::from_millis(gap_ms)).await,
            }
        }
        Err(Error::unavailable(format!("the job {} is still being made or retired; try again", name.name)))
    }

    /// The answer to a request that has been carried out before, if this is one.
    fn answer_again(&self, named: &Named, nonce: u64) -> Option<JobStatus> {
        let (_, status) = named.jobs().find(|&(known, _)| known == nonce)?;
        Some(if status.id == named.status.id { self.newest_status(named) } else { status.clone() })
    }

    fn joined(&self, named: &Named) -> JobStatus {
        JobStatus { joined: true, ..self.newest_status(named) }
    }

    async fn join_published(&self, user: &User, named: &Named) -> Result<JobStatus> {
        let difference = match &named.remains {
            Remains::Published(provenance) => self.compare(user, named, provenance).await?,
            _ => Some("there is no record of what it read".to_owned()),
        };
        let Some(difference) = difference else { return Ok(self.joined(named)) };
        let name = &named.status.name;
        Err(Error::exists(format!(
            "nothing ran: job {name} was published earlier, but {difference}; \
             to run it afresh, submit it with --again"
        )))
    }

    async fn compare(&self, user: &User, named: &Named, provenance: &Provenance) -> Result<Difference> {
        let files = self.submitter(user).consistent().await?;
        if let Some(difference) = provenance.compare_output(&files, &named.status.output).await? {
            return Ok(Some(difference));
        }
        let (mut found, mut room) = (Found::new(), self.budget.reserve(&user.name).await);
        for input in &provenance.publication.input {
            match inputs::expand(&files, input, &mut found, &mut room).await {
                Err(error) if error.kind.ends_transaction() => return Err(Error::unavailable(error.message)),
                Err(error) => return Ok(Some(error.message)),
                Ok(()) => {}
            }
        }
        match provenance.compare_inputs(&found) {
            None if provenance.publication.read_data => {
                let read = self.ledger.load(&named.name().data_read()).await?.unwrap_or(DataRead::TooMany);
                compare_data(&files, &read, provenance.pinned_at).await
            }
            difference => Ok(difference),
        }
    }

    /// Finds what can be known to be wrong with a job before it is made. Returns the jobs that it must wait for, and
    /// the group of its output if that is not the submitter's.
    async fn check(
        self: &Arc<Self>,
        user: &User,
        spec: &Spec,
        lines: &Lines,
    ) -> Result<(Vec<Awaited>, Option<OutputGroup>), Refusal> {
        self.check_job_count(&user.name)?;
        self.check_resources(spec, lines).await?;
        let blame = |line: u32| {
            move |error: Error| match error.kind.ends_transaction() {
                true => Refusal::Failed(Error::unavailable(error.message)),
                false => Refusal::Mistake(Mistake { line, message: error.message }),
            }
        };
        let mut awaited = Vec::new();
        for name in &spec.after {
            let name = JobName { user: user.name.clone(), name: name.clone() };
            let named = self.settled(&name).await?.ok_or_else(|| name.not_found()).map_err(blame(lines.after))?;
            if named.status.state != JobState::Published {
                awaited.push(Awaited { name: name.name, id: named.status.id });
            }
        }
        let submitter = self.submitter(user);
        let (mut found, mut room) = (Found::new(), self.budget.reserve(&user.name).await);
        for (input, &line) in spec.input.iter().zip(&lines.input).filter(|_| awaited.is_empty()) {
            match inputs::expand(&submitter, input, &mut found, &mut room).await {
                // Its mistakes will show when there is room to plan it.
                Err(_) if room.was_turned_down() => break,
                expanded => expanded.map_err(blame(line))?,
            }
        }
        Ok((awaited, publication::rehearse(&submitter, spec).await.map_err(blame(lines.output))?))
    }

    fn check_job_count(&self, user: &str) -> Result<()> {
        let of_user = |job: &&JobProgress| job.job.user.name == user;
        match self.read(|board| (board.jobs.values().filter(of_user).count(), board.jobs.len())) {
            (own @ JOBS_PER_USER_MAX.., _) => {
                Err(Error::denied(format!("you have {own} jobs running; wait for one, or cancel one")))
            }
            (1.., all @ JOBS_MAX..) => Err(Error::denied(format!("the cluster has {all} jobs; wait for one of yours"))),
            _ => Ok(()),
        }
    }
}

fn keeps_work(name: &str) -> Error {
    Error::exists(format!(
        "job {name} has failed, and keeps the work of its finished tasks; \
         `pactfs job resume {name}` runs the rest, and --again starts afresh"
    ))
}
