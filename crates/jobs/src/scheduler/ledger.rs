//! The scheduler's transactions. `job.rs` shows what they act on.
//!
//! Each reads the lease, then looks at what has already been done, and only then writes. So each may be run again after
//! an unknown outcome, by this scheduler or the next, and a crash between any two leaves a state that the next completes:
//!
//! | after | the filesystem holds | the next scheduler |
//! |---|---|---|
//! | `create` | the job, its name and its pin | plans it, reads its wins, runs the rest |
//! | `fall_back` | the job with another shuffle, and wins that no longer count | revokes those, and runs the rest |
//! | `publish` | the output, and `work/published` | retires it as published |
//! | `retire` | the final status and the timeline | never sees it |
//! | `forget_ended_before` | nothing of it but its output | |

use std::time::Duration;

use bytes::Bytes;
use pactfs_client::{Client, Transaction};
use pactfs_host::Host;
use pactfs_types::config::COPIES_MIN;
use pactfs_types::op::{Answer, AttributeChange, Detail, Entry, IfExists, NOTE_BYTES_MAX, Op, Removal, WriteAt};
use pactfs_types::{Error, ErrorKind, FsPath, Result, wire};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::job::{self, AttemptId, Job, JobId, TaskId, Term, Win};
use crate::shuffle::Shuffle;
use crate::spec::Spec;
use crate::waypoint::{barrier, waypoint};
use crate::{AttemptReport, JobState, JobStatus, Stage};

const RETRY_GAP: Duration = Duration::from_millis(100);
const NAMES_AT_ONCE: u32 = 512;
const PAGES_AT_ONCE: u32 = 16;
const REVOCATIONS_AT_ONCE: usize = 1024;
/// Of a timeline. With the longest stderr that each can have, they fill half of a commit.
const LINES_AT_ONCE: usize = 400;

type Line = (AttemptId, AttemptReport);
pub(super) type Timeline = Vec<Line>;

/// The note of `named/NAME`.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Named {
    pub id: JobId,
    /// Of the submitter, the spec and the shipped files.
    pub digest: [u8; 32],
    pub nonce: u64,
    /// As at submission, until the job is retired.
    pub status: JobStatus,
}

pub(super) struct Ledger {
    pub host: Host,
    pub client: Client,
    pub term: Term,
}

/// Writing.
impl Ledger {
    /// Makes the job, unless its name is taken or `checked` is an error. Returns whichever job then has the name.
    pub async fn create(&self, job: &Job, named: &Named, bundle: &Bytes, checked: &Result<()>) -> Result<Named> {
        let name = &job::names().join(&job.spec.name)?;
        self.transact(&self.client, |txn| async move {
            let [holder] = self.look(&txn, [Op::ReadNote { path: name.clone() }]).await?;
            let mut change = txn.change().await?;
            if let Some(holder) = holder.map(note_in::<Named>).transpose()? {
                let frees_name = matches!(holder.status.state, JobState::Failed | JobState::Cancelled);
                if !frees_name || holder.nonce == named.nonce {
                    return Ok(holder);
                }
                change.push(Op::Remove { path: name.clone(), what: Removal::Tree });
            }
            checked.clone()?;
            let give = |path, copies| {
                let (owner, group) = (Some(job.user.name.clone()), Some(job.user.primary_group().to_owned()));
                Op::SetAttributes { path, change: AttributeChange { owner, group, copies, ..Default::default() } }
            };
            change.extend([
                Op::CreateSnapshot { name: job.pin.clone() },
                folder(name.clone(), 0o700),
                Op::WriteNote { path: name.clone(), note: wire::encode(named) },
                folder(job.id.folder(), 0o711),
                Op::WriteNote { path: job.id.folder(), note: wire::encode(job) },
                folder(job.id.work(), 0o700),
                give(job.id.work(), None),
                folder(job.id.out(), 0o755),
                give(job.id.out(), None),
                folder(job.wins(), 0o700),
                give(job.wins(), Some(COPIES_MIN)),
            ]);
            if job.ships_files {
                change.push(Op::Create { path: job.id.bundle(), if_exists: IfExists::Refuse, mode: Some(0o444) });
                change.write(&job.id.bundle(), WriteAt::Offset(0), bundle.clone()).await?;
            }
            barrier("submitting").await;
            change.commit().await?;
            waypoint("submitted").await;
            Ok(named.clone())
        })
        .await
    }

    /// Gives up on the runs that workers hold, unless the one that was lost, of `map`, has been saved after all. Returns
    /// the job as it then is, if it still runs.
    pub async fn fall_back(&self, job: &Job, map: u32, unsaved: &Timeline) -> Result<Option<Job>> {
        let unsaved = self.save_excess(job, unsaved).await;
        let name = &job::names().join(&job.spec.name)?;
        self.transact(&self.client, |txn| async move {
            let notes = [job.id.folder(), job.win(TaskId { stage: Stage::Map, index: map })];
            let [job_note, win_note] = notes.map(|path| Op::ReadNote { path });
            let [Some(current), win, published] =
                self.look(&txn, [job_note, win_note, stat(job.id.published())]).await?
            else {
                return Ok(None);
            };
            let (mut current, mut step) = (note_in::<Job>(current)?, pages(name, unsaved)?);
            let win = win.map(|win| Win::from_note(bytes_in(&win))).transpose()?;
            let is_saved = win.is_some_and(|win| win.shelved.is_none());
            if current.shuffle == Shuffle::Workers && !is_saved && published.is_none() {
                current.shuffle = Shuffle::Filesystem;
                step.push(Op::Rename { from: job.wins(), to: current.wins(), replace: false });
                step.push(Op::WriteNote { path: job.id.folder(), note: wire::encode(&current) });
            }
            waypoint("falling-back").await;
            txn.commit_with(step).await?;
            waypoint("fell-back").await;
            Ok(Some(current))
        })
        .await
    }

    /// A job's wins, after removing with the submitter's rights those that it has revoked by falling back. Nothing is
    /// handed out until this returns, so no task can win again while its old record or part is there.
    pub async fn standing_wins(&self, submitter: &Client, job: &Job) -> Result<Vec<(TaskId, Win)>> {
        let entries = self.client.list(&job.wins(), Detail::StatsAndNotes).await?;
        let win_of = |entry: &Entry| Win::from_note(entry.note.as_deref()?).ok();
        let wins = entries.iter().filter_map(|entry| TaskId::of_win(&entry.name).zip(win_of(entry)));
        let (revoked, standing): (Vec<_>, _) =
            wins.partition(|(_, win)| job.shuffle == Shuffle::Filesystem && win.is_revoked_by_falling_back());
        for wins in revoked.chunks(REVOCATIONS_AT_ONCE) {
            let parts = wins.iter().filter(|(_, win)| win.provisional && win.output_bytes > 0);
            let paths =
                wins.iter().map(|(task, _)| job.win(*task)).chain(parts.map(|(task, _)| job.id.part(task.index)));
            let mut step = vec![stat(job::lease(self.term))];
            step.extend(paths.map(|path| Op::Remove { path, what: Removal::File }));
            submitter.run(step).await?;
        }
        Ok(standing)
    }

    /// Renames the output into place with the submitter's rights. Returns false if the job was cancelled first.
    pub async fn publish(&self, submitter: &Client, job: &Job) -> Result<bool> {
        self.transact(submitter, |txn| async move {
            let looks = [stat(job.id.work()), stat(job.id.published()), stat(job.spec.output.clone())];
            let [running, published, occupant] = self.look(&txn, looks).await?;
            if running.is_some() && published.is_none() {
                let mut step = make_way(&job.spec, occupant.is_some())?;
                step.push(Op::Rename { from: job.id.out(), to: job.spec.output.clone(), replace: false });
                step.push(folder(job.id.published(), 0o700));
                waypoint("publishing").await;
                txn.commit_with(step).await?;
                waypoint("published").await;
            }
            Ok(running.is_some())
        })
        .await
    }

    /// Ends a job as `status` says, unless it has been published or retired, and returns how it did end. Its temporary
    /// files and its pin go in the same commit.
    pub async fn retire(&self, job: &Job, status: &JobStatus, unsaved: &Timeline) -> Result<Option<JobStatus>> {
        let unsaved = self.save_excess(job, unsaved).await;
        let name = &job::names().join(&job.spec.name)?;
        self.transact(&self.client, |txn| async move {
            let looks = [stat(job.id.folder()), stat(job.id.published()), Op::ReadNote { path: name.clone() }];
            let [running, published, named] = self.look(&txn, looks).await?;
            let named = named.map(note_in::<Named>).transpose()?;
            let Some(mut named) = named.filter(|named| named.id == job.id) else { return Ok(None) };
            if running.is_some() {
                named.status = status.clone();
                if published.is_some() {
                    (named.status.state, named.status.error) = (JobState::Published, None);
                }
                // An administrator may have deleted the pin already.
                _ = txn.run_steps(vec![vec![Op::DeleteSnapshot { name: job.pin.clone() }]]).await?;
                let mut step = pages(name, unsaved)?;
                step.push(Op::WriteNote { path: name.clone(), note: wire::encode(&named) });
                step.push(Op::Remove { path: job.id.folder(), what: Removal::Tree });
                waypoint("retiring").await;
                txn.commit_with(step).await?;
                waypoint("retired").await;
            }
            Ok(Some(named.status))
        })
        .await
    }

    /// Removes all trace of the jobs that were retired by then, which frees their names.
    pub async fn forget_ended_before(&self, horizon_ms: u64) -> Result<()> {
        let is_old = |named: &Named| named.status.ended_ms.is_some_and(|ended_ms| ended_ms < horizon_ms);
        let mut after = None;
        loop {
            let (mut entries, more) = self.list(job::names(), after, NAMES_AT_ONCE).await?;
            for entry in entries.iter().filter(|entry| note_of(entry).is_ok_and(|named| is_old(&named))) {
                let name = &job::names().join(&entry.name)?;
                self.transact(&self.client, |txn| async move {
                    // The name may have passed to a new job since it was listed.
                    let [named] = self.look(&txn, [Op::ReadNote { path: name.clone() }]).await?;
                    if named.map(note_in).transpose()?.is_some_and(|named| is_old(&named)) {
                        txn.commit_with(vec![Op::Remove { path: name.clone(), what: Removal::Tree }]).await?;
                    }
                    Ok(())
                })
                .await?;
            }
            let Some(last) = entries.pop().filter(|_| more) else { return Ok(()) };
            after = Some(last.name);
        }
    }

    /// Adds to a running job's timeline.
    pub async fn save(&self, job: &Job, unsaved: &[Line]) -> Result<()> {
        for lines in unsaved.chunks(LINES_AT_ONCE) {
            let mut step = vec![stat(job::lease(self.term)), stat(job.id.folder())];
            step.extend(pages(&job::names().join(&job.spec.name)?, lines)?);
            self.client.run(step).await?;
        }
        Ok(())
    }

    /// Returns as much of `unsaved` as can ride with another commit, having saved the rest.
    async fn save_excess<'a>(&self, job: &Job, unsaved: &'a [Line]) -> &'a [Line] {
        let (excess, rest) = unsaved.split_at(unsaved.len().saturating_sub(LINES_AT_ONCE));
        // It fails if the job or the term has ended, which that other commit will find too.
        _ = persist(&self.host, || self.save(job, excess)).await;
        rest
    }

    /// Runs `work` until it commits or is refused for good.
    async fn transact<T, F>(&self, client: &Client, work: impl Fn(Transaction) -> F) -> Result<T>
    where
        F: Future<Output = Result<T>>,
    {
        persist(&self.host, || client.transact(&work)).await
    }

    /// Reads the lease, and answers each of `looks`: with nothing if its path is absent.
    async fn look<const N: usize>(&self, txn: &Transaction, looks: [Op; N]) -> Result<[Option<Answer>; N]> {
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
        Ok(entries.iter().filter_map(readable).collect())
    }

    pub async fn named(&self, name: &str) -> Result<Named> {
        let missing = || Error::not_found(format!("there is no job called {name:?}; see `pactfs job list`"));
        pactfs_types::check_name(name).map_err(|_| missing())?;
        match self.client.read_note(&job::names().join(name)?).await {
            Err(error) if error.kind == ErrorKind::NotFound => Err(missing()),
            note => decode(&note?),
        }
    }

    /// Some of the names after `after`, and whether more may follow.
    pub async fn names(&self, after: Option<String>) -> Result<(Vec<Named>, bool)> {
        let (entries, more) = self.list(job::names(), after, NAMES_AT_ONCE).await?;
        Ok((entries.iter().map(note_of).collect::<Result<_>>()?, more))
    }

    /// Some of a job's saved timeline, and where to go on from.
    pub async fn timeline(&self, name: &str, after: Option<String>) -> Result<(Timeline, Option<String>)> {
        let (mut entries, more) = self.list(job::names().join(name)?, after, PAGES_AT_ONCE).await?;
        let pages: Vec<Timeline> = entries.iter().map(note_of).collect::<Result<_>>()?;
        Ok((pages.concat(), entries.pop().filter(|_| more).map(|last| last.name)))
    }

    async fn list(&self, path: FsPath, after: Option<String>, limit: u32) -> Result<(Vec<Entry>, bool)> {
        match self.client.run(vec![Op::List { path, after, limit, detail: Detail::StatsAndNotes }]).await?.pop() {
            Some(Answer::Listing(listing)) => Ok((listing.entries, listing.more)),
            _ => Err(Error::unavailable("an answer is missing")),
        }
    }
}

/// Tries out, in a transaction that it never commits, whether `submitter` could publish the output now.
pub(super) async fn rehearse_publication(submitter: &Client, spec: &Spec) -> Result<()> {
    let txn = submitter.begin().await?;
    let mut step = make_way(spec, txn.exists(&spec.output).await?)?;
    step.push(folder(spec.output.clone(), 0o755));
    txn.run(step).await.map(drop)
}

fn make_way(spec: &Spec, occupied: bool) -> Result<Vec<Op>> {
    let path = spec.output.clone();
    match (occupied, spec.replace) {
        (true, true) => Ok(vec![Op::Remove { path, what: Removal::Tree }]),
        (true, false) => Err(Error::exists(format!("the output {path} exists; remove it, or set `replace = true`"))),
        (false, _) => Ok(vec![Op::Mkdir { path: path.parent().expect("never the root"), parents: true, mode: None }]),
    }
}

/// Repeats `work` through outages, however long, so that no job fails from a fault.
pub(super) async fn persist<T, F: Future<Output = Result<T>>>(host: &Host, work: impl Fn() -> F) -> Result<T> {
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

/// The operations that save `timeline` below `name`. A page is named by what it holds, so saving it twice does no harm.
fn pages(name: &FsPath, mut timeline: &[Line]) -> Result<Vec<Op>> {
    let mut step = Vec::new();
    while let Some((first, _)) = timeline.first() {
        let mut bytes = 0;
        let fits = |(_, report): &&Line| {
            bytes += 128 + report.reason.len() + report.stderr.len();
            bytes < NOTE_BYTES_MAX
        };
        let (page, rest) = timeline.split_at(timeline.iter().take_while(fits).count().max(1));
        let note = wire::encode(page);
        let path = name.join(&format!("{first}-{:.16}", blake3::hash(&note).to_hex().as_str()))?;
        step.extend([Op::Mkdir { path: path.clone(), parents: true, mode: Some(0o700) }, Op::WriteNote { path, note }]);
        timeline = rest;
    }
    Ok(step)
}

fn stat(path: FsPath) -> Op {
    Op::Stat { path, follow: false }
}

fn folder(path: FsPath, mode: u16) -> Op {
    Op::Mkdir { path, parents: false, mode: Some(mode) }
}

fn note_in<T: DeserializeOwned>(answer: Answer) -> Result<T> {
    decode(bytes_in(&answer))
}

fn bytes_in(answer: &Answer) -> &[u8] {
    if let Answer::Note(note) = answer { note } else { &[] }
}

fn note_of<T: DeserializeOwned>(entry: &Entry) -> Result<T> {
    decode(entry.note.as_deref().unwrap_or_default())
}

fn decode<T: DeserializeOwned>(note: &[u8]) -> Result<T> {
    wire::decode(note).map_err(|why| Error::corrupt(format!("a record of the job system is unreadable: {why}")))
}
