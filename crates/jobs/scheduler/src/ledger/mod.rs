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
//! | `seal` | which run counts for each map, and each reduce's keys | learns from workers where the runs are, and runs the reduces |
//! | `fall_back` | the job in a new generation, unsealed, and wins that no longer count | revokes those, and runs the rest |
//! | `publish` | the output, its mark in `work`, and what it [replaced] | retires it as published |
//! | `retire` | the final status, the timeline, and any work that is kept | never sees it |
//! | `prune` | nothing of it but its output | |

pub(crate) mod name_record;
pub(crate) mod publication;
pub(crate) mod registry;
mod replaced;
mod sealing;
pub(crate) mod win_records;

use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use pactfs_client::{Client, Transaction};
use pactfs_host::Host;
use pactfs_job_api::failpoint::failpoint;
use pactfs_job_api::job::{self, AttemptId, Job, JobId, JobName, Term};
use pactfs_job_api::record::{decode, decode_with_format, encode};
use pactfs_job_api::{AttemptOutcome, AttemptReport, JobState, JobStatus};
use pactfs_net::formats;
use pactfs_types::op::{Answer, Detail, Entry, Kind, Listing, NOTE_BYTES_MAX, Op, Removal, Step};
use pactfs_types::{Error, ErrorKind, FsPath, Result, User};
use serde::de::DeserializeOwned;

use self::name_record::{NameRecord, Remains};
use crate::planning::inputs::both;
use crate::planning::provenance::Provenance;

const RETRY_GAP: Duration = Duration::from_millis(100);
const ROOM_LOOK_GAP: Duration = Duration::from_secs(2);
const ROOM_WAIT_MAX: Duration = Duration::from_secs(4 * 60);
const PAGES_AT_ONCE: u32 = 16;
/// How many lines of a timeline are saved in one commit. With the longest stderr that each can have, they fill half of
/// it.
const LINES_AT_ONCE: usize = 400;
/// The most bytes of lines that are added to another commit, which may use the namenodes' reserve.
const RIDING_BYTES_MAX: usize = 128 << 10;

/// The most stderr that those lines may hold when a job ends.
const RIDING_TEXT_BYTES_MAX: usize = 8 << 10;

/// How much all jobs' records together may take from the namenodes' reserve. It is renewed whenever they have room.
const CREDIT_BYTES: usize = 1 << 20;

/// How much of a failed job's error is kept when there is neither credit nor room.
const BRIEF_ERROR_CHARS: usize = 300;

/// What a record takes besides its own bytes.
const RECORD_BYTES: usize = 1 << 10;

/// The most bytes of one job's lines that wait in memory while the namenodes have no room for them.
const KEPT_BYTES_MAX: usize = 1 << 20;
/// The most bytes of stderr and reasons that are kept of a timeline that is read back. They only serve a failed job's
/// message.
const RECALLED_TEXT_BYTES_MAX: usize = 4 << 20;
const RECALLED_REASON_CHARS_MIN: usize = 60;
/// The name of the [`Ledger::clerk`]. It cannot clash with a user's, since none of those holds a colon.
const CLERK: &str = "pactfs:jobs";

type TimelineEntry = (AttemptId, AttemptReport);
pub(crate) type Timeline = Vec<TimelineEntry>;

/// Runs the scheduler's transactions for one term.
pub(crate) struct Ledger {
    pub host: Host,
    pub client: Client,
    /// The client for writes that grow at a user's will. It has an administrator's rights too, but is not a node, and
    /// so is held to quotas, and is refused when the namenodes' disks are down to their reserve.
    pub clerk: Client,
    /// What is left of [`CREDIT_BYTES`].
    credit: AtomicUsize,
    pub term: Term,
    pub resumable_for: Duration,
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
        let clerk = client.acting_for(User { name: CLERK.to_owned(), groups: Vec::new(), superuser: true });
        Self { host: host.clone(), client: client.clone(), clerk, credit: CREDIT_BYTES.into(), term, resumable_for }
    }

    fn take_credit(&self, bytes: usize) -> bool {
        let take = |credit: usize| credit.checked_sub(RECORD_BYTES + bytes);
        self.credit.fetch_update(Ordering::Relaxed, Ordering::Relaxed, take).is_ok()
    }

    /// Who is to write a job's record of up to so many bytes. Users choose how many jobs there are.
    pub fn writer_of(&self, bytes: usize) -> &Client {
        if self.take_credit(bytes) { &self.client } else { &self.clerk }
    }

    /// Returns `lines` if they may go with a commit that can use the namenodes' reserve. Otherwise they are saved now, or
    /// left out if there is no room.
    pub async fn riding<'a>(&self, job: &Job, lines: &'a [TimelineEntry]) -> &'a [TimelineEntry] {
        if lines.is_empty() || self.take_credit(lines.iter().map(|(_, report)| report.about_bytes()).sum()) {
            return lines;
        }
        _ = persist(&self.host, || self.save(job, lines)).await;
        &[]
    }

    /// Returns `status`, with its error cut short if there is neither credit nor room for it. That quotes a task's stderr.
    async fn affordable(&self, job: &Job, mut status: JobStatus) -> Result<JobStatus> {
        let Some(error) = &mut status.error else { return Ok(status) };
        let Some((brief_bytes, _)) = error.char_indices().nth(BRIEF_ERROR_CHARS) else { return Ok(status) };
        if !self.take_credit(error.len()) {
            // Only an addition can tell. It goes with the job's folder.
            let trial = job.id.folder().join(&format!("room-{}", status.ended_ms.unwrap_or(0)))?;
            let adding = || self.clerk.run(vec![stat(job::lease(self.term)), folder(trial.clone(), 0o700)]);
            if persist(&self.host, adding).await.is_err_and(|refusal| refusal.is_namenodes_full()) {
                error.truncate(brief_bytes);
                error.push_str("... (the namenodes had no room for the rest)");
            }
        }
        Ok(status)
    }

    /// Ends a job as `status` says, unless it has been published, cancelled or retired, and returns how it did end.
    /// Its pin goes in the same commit, and so does its folder. If the job may be resumed that is set aside, and so is a pin that
    /// it will need. Either way its warrant ends. What its tasks
    /// removed goes only if it has been published.
    pub async fn retire(&self, job: &Job, status: &JobStatus, unsaved: &Timeline) -> Result<Option<JobStatus>> {
        let status = &self.affordable(job, status.clone()).await?;
        let unsaved = self.save_texts(job, self.save_excess(job, unsaved).await).await;
        let unsaved = self.riding(job, &unsaved).await;
        let (id, name) = (job.id, &job.name());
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
            named.end(JobStatus { state, ..status.clone() }, remains, self.resumable_for);
            let mut step = pages(&name.timeline(), unsaved)?;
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
            _ = txn.run_steps(tidying).await?;
            step.push(Op::WriteNote { path: name.record(), note: encode(&named) });
            step.push(match named.keeps_folder() {
                true => Op::Rename { from: id.folder(), to: name.kept(), replace: false },
                false => Op::Remove { path: id.folder(), what: Removal::Tree },
            });
            failpoint("retiring").await;
            txn.commit_with(step).await?;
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

    /// Adds to a running job's timeline. If the namenodes have no room it fails, so that the lines are kept and tried again,
    /// unless too many have piled up.
    pub async fn save(&self, job: &Job, unsaved: &[TimelineEntry]) -> Result<()> {
        let may_keep = count_within(KEPT_BYTES_MAX, unsaved.iter()) == unsaved.len();
        for lines in unsaved.chunks(LINES_AT_ONCE) {
            let mut step = vec![stat(job::lease(self.term)), stat(job.id.folder())];
            step.extend(pages(&job.name().timeline(), lines)?);
            match self.clerk.run(step).await {
                Err(error) if error.kind == ErrorKind::NoSpace && !may_keep => {
                    tracing::warn!(job = job.spec.name, %error, "leaving attempts out of a job's logs");
                    break;
                }
                Err(error) if error.kind == ErrorKind::NoSpace => {
                    tracing::warn!(job = job.spec.name, %error, "keeping a job's logs until there is room");
                    return Err(error);
                }
                Err(error) => return Err(error),
                Ok(_) => self.credit.store(CREDIT_BYTES, Ordering::Relaxed),
            }
        }
        Ok(())
    }

    /// Returns as much of `unsaved` as can ride with another commit, having saved the rest.
    pub async fn save_excess<'a>(&self, job: &Job, unsaved: &'a [TimelineEntry]) -> &'a [TimelineEntry] {
        let (excess, rest) = unsaved.split_at(unsaved.len() - count_within(RIDING_BYTES_MAX, unsaved.iter().rev()));
        // It fails if the job or the term has ended, which that other commit will find too; or if the namenodes stay full.
        _ = persist(&self.host, || self.save(job, excess)).await;
        rest
    }

    /// Returns what is left of `lines` for a commit that may use the namenodes' reserve. If they have much text they are
    /// saved first, or where there is no room for that, all but the last go without it.
    async fn save_texts(&self, job: &Job, lines: &[TimelineEntry]) -> Timeline {
        let (mut lines, mut text_bytes) = (lines.to_vec(), 0);
        let is_spared = |(_, report): &&TimelineEntry| {
            let is_first = text_bytes == 0;
            text_bytes += report.stderr.len();
            is_first || text_bytes <= RIDING_TEXT_BYTES_MAX
        };
        let wordy = lines.len() - lines.iter().rev().take_while(is_spared).count();
        if wordy > 0 && persist(&self.host, || self.save(job, &lines)).await.is_ok() {
            return Vec::new();
        }
        lines[..wordy].iter_mut().for_each(|(_, report)| report.stderr.clear());
        lines
    }

    /// Runs `work` until it commits or is refused for good.
    pub async fn transact<T, F>(&self, client: &Client, work: impl Fn(Transaction) -> F) -> Result<T>
    where
        F: Future<Output = Result<T>>,
    {
        persist(&self.host, || client.transact(&work)).await
    }

    /// For a job's own records, without which it fails. It also waits a few minutes for full disks.
    pub async fn transact_patiently<T, F>(&self, bytes: usize, work: impl Fn(Transaction) -> F) -> Result<T>
    where
        F: Future<Output = Result<T>>,
    {
        let deadline = self.host.now() + ROOM_WAIT_MAX;
        loop {
            match self.transact(self.writer_of(bytes), &work).await {
                Err(error)
                    if (error.is_datanodes_full() || error.is_namenodes_full()) && self.host.now() < deadline => {}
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

    /// Some of a job's saved timeline, and where to go on from.
    pub async fn timeline(&self, name: &JobName, after: Option<String>) -> Result<(Timeline, Option<String>)> {
        let (entries, next_after) = self.list(name.timeline(), after, PAGES_AT_ONCE).await?;
        let pages: Vec<Timeline> = entries.iter().map(note_of).collect::<Result<_>>()?;
        Ok((pages.concat(), next_after))
    }

    /// All of a job's saved timeline, but for most of what attempts printed, which could fill the memory.
    pub async fn whole_timeline(&self, name: &JobName) -> Result<Timeline> {
        let (mut timeline, mut after, mut text_bytes) = (Vec::new(), None, 0);
        loop {
            let (mut page, next_after) = self.timeline(name, after).await?;
            for (_, AttemptReport { outcome, stderr, reason, .. }) in &mut page {
                let is_full = text_bytes > RECALLED_TEXT_BYTES_MAX;
                if is_full {
                    *reason = reason.chars().take(RECALLED_REASON_CHARS_MIN).collect();
                }
                if is_full || *outcome != AttemptOutcome::Failed {
                    *stderr = String::new();
                }
                text_bytes += stderr.len() + reason.len();
            }
            timeline.extend(page);
            after = next_after;
            if after.is_none() {
                return Ok(timeline);
            }
        }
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
    loop {
        match work().await {
            Err(error) if error.is_namenodes_full() => host.sleep(ROOM_LOOK_GAP).await,
            settled => return settled,
        }
    }
}

/// The operations that save `timeline` below `name`. A page is named by what it holds, so saving it twice does no harm.
pub(crate) fn pages(name: &FsPath, mut timeline: &[TimelineEntry]) -> Result<Vec<Op>> {
    let mut step = Vec::new();
    while let Some((first, _)) = timeline.first() {
        let (page, rest) = timeline.split_at(count_within(NOTE_BYTES_MAX, timeline.iter()).max(1));
        let note = encode(page);
        let path = name.join(&format!("{first}-{:.16}", blake3::hash(&note).to_hex().as_str()))?;
        step.extend([Op::Mkdir { path: path.clone(), parents: true, mode: Some(0o700) }, Op::WriteNote { path, note }]);
        timeline = rest;
    }
    Ok(step)
}

/// How many of the first `lines` fit in so many bytes.
fn count_within<'a>(bytes_max: usize, lines: impl Iterator<Item = &'a TimelineEntry>) -> usize {
    let mut bytes = 0;
    let fits = |(_, report): &&TimelineEntry| {
        bytes += report.about_bytes();
        bytes < bytes_max
    };
    lines.take_while(fits).count()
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
