//! The *ledger*: the scheduler's transactions, each of which is fenced and idempotent. [`pactfs_job_api::job`] shows
//! the folders that they act on.
//!
//! Each reads the lease, then looks at what has already been done, and only then writes. So each may be run again after
//! an unknown outcome, by this scheduler or the next, and a crash between any two leaves a state that the next completes:
//!
//! | after | the filesystem holds | the next scheduler |
//! |---|---|---|
//! | `create` | the job, its name, and its pin unless it waits for others | waits, plans it, reads its wins, runs the rest |
//! | `stop_awaiting` | the job with one less to wait for, and its pin after the last | likewise |
//! | `resume` | a kept job in a new generation, with a new pin | checks what has changed, resumes its dependents, runs the rest |
//! | `skip_failed` | `_SKIPPED`, the list of those maps, and empty wins for some of them | records the others, and goes on |
//! | `seal` | which run counts for each map, and each reduce's keys | learns from workers where the runs are, and runs the reduces |
//! | `fall_back` | the job in a new generation, unsealed, and wins that no longer count | revokes those, and runs the rest |
//! | `publish` | the output, its mark in `work`, and what it [replaced] | retires it as published |
//! | `retire` | the final status, and any work that is kept | never sees it |
//! | `prune` | nothing of it but its output | |

mod ages;
mod drained;
pub(crate) mod name_record;
pub(crate) mod origins;
pub(crate) mod publication;
mod queues;
pub(crate) mod registry;
mod replaced;
mod restored_scripts;
pub(crate) mod script_checkpoints;
pub(crate) mod script_log;
mod sealing;
mod skipping;
pub(crate) mod timelines;
pub(crate) mod win_records;

use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use pactfs_client::{Client, Transaction};
use pactfs_host::Host;
use pactfs_job_api::failpoint::failpoint;
use pactfs_job_api::job::{self, Job, JobId, TaskId, Term};
use pactfs_job_api::record::{decode, decode_with_format, encode};
use pactfs_job_api::{JobState, JobStatus};
use pactfs_net::formats;
use pactfs_types::op::{Answer, Detail, Entry, Kind, Listing, Op, Removal, Step};
use pactfs_types::{Error, ErrorKind, FsPath, Result, User};
use parking_lot::Mutex;
use rustc_hash::FxHashSet;
use serde::de::DeserializeOwned;

use self::name_record::{NameRecord, Remains, Sessions};
use crate::ages::Ages;
use crate::planning::inputs::both;
use crate::planning::provenance::Provenance;

const RETRY_GAP: Duration = Duration::from_millis(100);
const WINNER_SEARCHES_MAX: u32 = 16;
const ROOM_LOOK_GAP: Duration = Duration::from_secs(2);
const ROOM_WAIT_MAX: Duration = Duration::from_secs(4 * 60);
/// The user of [`Ledger::outside_reserve`]. It cannot clash with a person's name, since none of those holds a colon.
const JOBS_USER: &str = "pactfs:jobs";

/// Runs the scheduler's transactions for one term.
pub(crate) struct Ledger {
    pub host: Host,
    pub client: Client,
    /// The client for writes that grow at a user's will. It has an administrator's rights too, but is not a node, and
    /// so is held to quotas, and is refused when the namenodes' disks are down to their reserve.
    pub outside_reserve: Client,
    pub term: Term,
    pub resumable_for: Duration,
    pub ages: Mutex<Ages>,
}

fn tell_of_removed(path: &FsPath, may_resume: bool) -> String {
    let (until, proviso) = match may_resume {
        true => (", or the job is resumed and publishes", " if you will not resume"),
        false => ("", ""),
    };
    format!(
        "what the job's finished tasks removed or replaced is kept in {path} until you remove that{until}; \
         `pactfs ls -R` lists it, and `pactfs mv` brings it back{proviso}"
    )
}

fn absent_as_none<T>(result: Result<T>) -> Result<Option<T>> {
    match result {
        Err(error) if error.kind == ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}

/// Writing.
impl Ledger {
    pub fn new(host: &Host, client: &Client, term: Term, resumable_for: Duration) -> Self {
        let user = User { name: JOBS_USER.to_owned(), groups: Vec::new(), superuser: true };
        Self {
            host: host.clone(),
            client: client.clone(),
            outside_reserve: client.acting_for(user),
            term,
            resumable_for,
            ages: Mutex::default(),
        }
    }

    /// Ends a job as `status` says, unless it has been published, cancelled or retired, and returns how it did end.
    /// Its pin goes in the same commit, and so does its folder. If the job may be resumed that is set aside, and so is a pin that
    /// it will need. Either way its warrant ends. What its tasks
    /// removed goes only if it has been published.
    ///
    /// If attempts may have committed unheard, `known` has the tasks whose winners are in its timeline. The others' are added first.
    pub async fn retire(
        &self,
        job: &Job,
        status: &JobStatus,
        sessions: Sessions,
        known: Option<&FxHashSet<TaskId>>,
    ) -> Result<Option<JobStatus>> {
        let (id, name, searches) = (job.id, &job.name(), &AtomicU32::new(0));
        self.transact(&self.client, |txn| async move {
            let looks = [
                read_note(name.record()),
                read_note(id.folder()),
                stat(job.published()),
                stat(id.work()),
                stat(id.cancelled()),
                stat(name.manifest()),
                stat(job.removed()?),
                stat(job.needs_pin()),
            ];
            let [named, stored, published, work, cancelled, manifest, removed, needs_pin] =
                self.look(&txn, looks).await?;
            let named = named.map(note_in::<NameRecord>).transpose()?;
            let Some(mut named) = named.filter(|named| named.id == id) else { return Ok(None) };
            let Some(stored) = stored.map(note_in::<Job>).transpose()? else { return Ok(Some(named.status)) };
            let Some(job) = stored.is_same_round(job).then_some(stored) else { return Ok(None) };

            let (state, remains) = match (published, status.state) {
                (Some(Answer::Stat(mark)), _) if mark.kind == Kind::Dir => {
                    (JobState::Published, provenance(&job, &txn.read_note(&job.published()).await?, work))
                }
                // The submitter has replaced it, and it may be a link to anything.
                (Some(_), _) => (JobState::Published, Remains::Nothing),
                _ if cancelled.is_some() => (JobState::Cancelled, Remains::Nothing),
                (_, JobState::Failed) if !job.awaited.is_empty() => (JobState::Failed, Remains::Unstarted),
                (_, JobState::Failed) if manifest.is_some() => (JobState::Failed, Remains::Work),
                (_, state) => (state, Remains::Nothing),
            };
            // The submitter can add records without end, and must not keep the job from ending.
            if let Some(known) = known.filter(|_| searches.load(Ordering::Relaxed) < WINNER_SEARCHES_MAX) {
                self.save_unheard_winners(&txn, &job, known).await?;
                searches.fetch_add(1, Ordering::Relaxed);
            }
            named.end(JobStatus { state, ..status.clone() }, remains, self.resumable_for);
            named.sessions = sessions.or(named.sessions);
            let mut step = Vec::new();
            let mut warning = None;
            match removed.map(|_| job.removed()).transpose()? {
                Some(path) if state == JobState::Published => step.push(Op::Remove { path, what: Removal::Tree }),
                Some(path) => warning = Some(tell_of_removed(&path, named.keeps_folder())),
                None => {}
            }
            named.status.warning = both(warning, status.warning.clone());
            // It may have had no pin or link, or an administrator may have deleted the pin.
            let mut tidying = match (needs_pin, named.keeps_folder()) {
                (Some(_), true) => {
                    vec![vec![Op::RenameSnapshot { from: job.pin.clone(), to: job.earlier_pin(job.generation.0) }]]
                }
                (None, true) => Vec::new(),
                (_, false) => deleting_earlier_pins(&job),
            };
            tidying.push(vec![Op::DeleteSnapshot { name: job.pin.clone() }]);
            tidying.extend(
                job.spec.keep_going.then(|| vec![Op::Remove { path: job.released_work(), what: Removal::File }]),
            );
            tidying.push(vec![Op::Rename { from: id.logs(), to: name.logs(), replace: false }]);
            _ = txn.run_steps(tidying).await?;
            step.push(Op::WriteNote { path: name.record(), note: encode(&named) });
            step.push(match named.keeps_folder() {
                true => Op::Rename { from: id.folder(), to: name.kept(), replace: false },
                false => Op::Remove { path: id.folder(), what: Removal::Tree },
            });
            failpoint("retiring").await;
            txn.commit_with(step).await?;
            if named.keeps_folder() {
                self.age_of_work(&named);
            }
            failpoint("retired").await;
            Ok(Some(named.status))
        })
        .await
    }

    /// Makes the job's warrant good, if its pin does not prove it and the job has not ended.
    pub async fn vouch_for(&self, job: &Job) -> Result<()> {
        let warrant = job.warrant();
        let Some(voucher) = &warrant.voucher().filter(|_| !warrant.matches_pin()) else { return Ok(()) };
        // Never the clerk: a voucher counts only if a scheduler owns it.
        self.transact(&self.client, |txn| async move {
            let [Some(_), None] = self.look(&txn, [job.id.folder(), voucher.clone()].map(stat)).await? else {
                return Ok(());
            };
            txn.commit_with(vec![folder(voucher.clone(), 0o700)]).await
        })
        .await
    }

    /// Runs `work` until it commits or is refused for good.
    pub async fn transact<T, F>(&self, client: &Client, work: impl Fn(Transaction) -> F) -> Result<T>
    where
        F: Future<Output = Result<T>>,
    {
        persist(&self.host, || client.transact(&work)).await
    }

    /// For a job's own records, without which it fails. It also waits a few minutes for full datanodes.
    pub async fn transact_patiently<T, F>(&self, client: &Client, work: impl Fn(Transaction) -> F) -> Result<T>
    where
        F: Future<Output = Result<T>>,
    {
        let deadline = self.host.now() + ROOM_WAIT_MAX;
        loop {
            match self.transact(client, &work).await {
                Err(error) if error.is_datanodes_full() && self.host.now() < deadline => {
                    tracing::warn!("a job waits for room on the datanodes");
                }
                settled => return settled,
            }
            self.host.sleep(ROOM_LOOK_GAP).await;
        }
    }

    /// The first step of every transaction. It reads the lease, which fences this scheduler, and then answers each of
    /// `looks`, with nothing if its path is absent.
    pub async fn look<const N: usize>(&self, txn: &Transaction, looks: [Op; N]) -> Result<[Option<Answer>; N]> {
        let steps = std::iter::once(stat(job::lease(self.term))).chain(looks).map(|op| vec![op]);
        let mut answers = txn.run_steps(steps.collect()).await?.into_iter().map(|result| match result {
            Ok(mut answers) => Ok(answers.pop()),
            Err(error) if error.kind == ErrorKind::NotFound => Ok(None),
            Err(error) => Err(error),
        });
        if answers.next().transpose()?.flatten().is_none() {
            // Our callers try again until the end of the term, which is about to be noticed, drops them.
            return Err(Error::unavailable("this scheduler has been deposed"));
        }
        answers.collect::<Result<Vec<_>>>()?.try_into().map_err(|_| Error::unavailable("an answer is missing"))
    }
}

/// Reading.
impl Ledger {
    pub async fn active_jobs(&self) -> Result<Vec<Job>> {
        let entries = self.client.list(&job::active_jobs(), Detail::StatsAndNotes).await?;
        let readable = |entry: &Entry| {
            note_of(entry).inspect_err(|error| tracing::error!(job = entry.name, %error, "passing over a job")).ok()
        };
        Ok(entries.iter().filter(|entry| entry.kind != Kind::Symlink).filter_map(readable).collect())
    }

    /// Gives nothing once it has been retired.
    pub async fn active_job(&self, id: JobId) -> Result<Option<Job>> {
        absent_as_none(self.client.read_note(&id.folder()).await)?.map(|note| decode(&note)).transpose()
    }

    /// How the job has ended, if it has though it is not retired.
    pub async fn marked_ending(&self, job: &Job) -> Result<Option<JobState>> {
        let marks = self.client.run_steps(vec![vec![stat(job.published())], vec![stat(job.id.cancelled())]]).await?;
        let mut endings = [JobState::Published, JobState::Cancelled].into_iter().zip(marks);
        Ok(endings.find(|(_, mark)| mark.is_ok()).map(|(state, _)| state))
    }

    /// One page of a folder, and where to go on from.
    pub async fn list(&self, path: FsPath, after: Option<String>, limit: u32) -> Result<(Vec<Entry>, Option<String>)> {
        match self.client.run(vec![Op::List { path, after, limit, detail: Detail::StatsAndNotes }]).await?.pop() {
            Some(Answer::Listing(Listing { entries, more })) => {
                let next_after = entries.last().filter(|_| more).map(|last| last.name.clone());
                Ok((entries, next_after))
            }
            _ => Err(Error::unavailable("an answer is missing")),
        }
    }
}

/// A step for each snapshot that the job may have kept. Those for the others fail.
pub(crate) fn deleting_earlier_pins(job: &Job) -> Vec<Step> {
    let generations = (0..=job.generation.0).filter(|_| job.spec.keep_going && job.spec.reads_data());
    generations.map(|generation| vec![Op::DeleteSnapshot { name: job.earlier_pin(generation) }]).collect()
}

/// Publication is the last change to the names in `work`, so that folder's version is the position of its commit.
fn provenance(job: &Job, mark: &[u8], work: Option<Answer>) -> Remains {
    match (decode(mark), job.pinned_at, work) {
        (Ok(publication), Some(pinned_at), Some(Answer::Stat(work))) => {
            Remains::Published(Provenance { publication, pinned_at, published_at: work.changed })
        }
        _ => Remains::Nothing,
    }
}

/// Repeats `work` through outages, however long, so that no job fails from a fault.
pub(crate) async fn persist<T, F: Future<Output = Result<T>>>(host: &Host, work: impl Fn() -> F) -> Result<T> {
    loop {
        match work().await {
            Err(error) if error.kind.ends_transaction() && error.kind != ErrorKind::NoSpace => {
                tracing::debug!(%error, "trying again");
            }
            settled => return settled,
        }
        host.sleep(RETRY_GAP).await;
    }
}

/// Repeats `work` for as long as the namenodes have no room. It must end by itself once its job has.
pub(crate) async fn await_room<T, F: Future<Output = Result<T>>>(host: &Host, work: impl Fn() -> F) -> Result<T> {
    let mut has_waited = false;
    loop {
        match work().await {
            Err(error) if error.is_namenodes_full() => {}
            settled => return settled,
        }
        if !std::mem::replace(&mut has_waited, true) {
            tracing::warn!("a job waits for room on the namenodes");
        }
        host.sleep(ROOM_LOOK_GAP).await;
    }
}

pub(crate) fn stat(path: FsPath) -> Op {
    Op::Stat { path, follow: false }
}

pub(crate) fn read_note(path: FsPath) -> Op {
    Op::ReadNote { path }
}

pub(crate) fn folder(path: FsPath, mode: u16) -> Op {
    Op::Mkdir { path, parents: false, mode: Some(mode) }
}

/// For a record that only schedulers can write, and that may be written back.
pub(crate) fn note_in<T: DeserializeOwned>(answer: Answer) -> Result<T> {
    let (format, record) = decode_with_format(bytes_in(&answer))?;
    // Or a scheduler that had yet to hear of this format would drop the record's newer fields.
    formats::raise_in_force(format);
    Ok(record)
}

fn bytes_in(answer: &Answer) -> &[u8] {
    if let Answer::Note(note) = answer { note } else { &[] }
}

pub(crate) fn note_of<T: DeserializeOwned>(entry: &Entry) -> Result<T> {
    decode(entry.note.as_deref().unwrap_or_default())
}
