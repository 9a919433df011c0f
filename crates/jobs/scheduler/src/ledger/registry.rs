//! The registry of job names, updated by compare-and-swap: the transactions that give a name to a job, pass it on, and
//! forget it.
//!
//! A name belongs to one user, and its record outlives the job. Whoever wants to change a record first reads it and
//! decides at leisure. The transaction is then a compare-and-swap, which does nothing if the record has another job.

use std::time::Duration;

use bytes::Bytes;
use pactfs_client::{Client, Transaction};
use pactfs_job_api::failpoint::{barrier, failpoint};
use pactfs_job_api::job::{self, InputRules, Job, JobName};
use pactfs_job_api::protocol::Holder;
use pactfs_job_api::{JobState, JobStatus};
use pactfs_net::formats;
use pactfs_types::acl::AclChange;
use pactfs_types::config::COPIES_MIN;
use pactfs_types::op::{Answer, AttributeChange, IfExists, Kind, Op, Removal, WriteAt};
use pactfs_types::{Error, FsPath, Result};
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::name_record::{NameRecord, Remains};
use super::publication::OutputGroup;
use super::sealing::open_for_maps;
use super::{Ledger, absent_as_none, decode, deleting_earlier_pins, encode, folder, note_in, note_of, read_note, stat};
use crate::ledger::publication::Inherited;

const NAMES_AT_ONCE: u32 = 512;
const PRUNINGS_PER_HISTORY: u64 = 30;
/// A stored value up to this size takes no block, which would outlast all of its user's files.
const NOTED_BYTES_MAX: usize = 16 << 10;
/// One up to this size may use the namenodes' reserve, since a job has only a few.
const MARK_BYTES_MAX: usize = 1 << 10;
/// Marks the folder of a job that release 0.1.0 began.
const RELEASED: &str = "released";
const LARGE_VALUE: &str = "value";

/// What a new job's folder is made of.
pub(crate) struct JobContents {
    pub bundle: Bytes,
    pub inherited: Inherited,
    /// That of the batch script's run which submits it.
    pub run_folder: Option<FsPath>,
}

/// In a transaction this conflicts with the run's end.
pub(crate) async fn check_run_lasts(files: &pactfs_client::Files, run_folder: Option<&FsPath>) -> Result<()> {
    match run_folder {
        Some(folder) if !files.exists(folder).await? => {
            Err(Error::denied("this run of a script has ended or was given up, and can do nothing more"))
        }
        _ => Ok(()),
    }
}

/// Writing.
impl Ledger {
    /// Makes the job, unless its name has passed from `holder` to another.
    pub async fn create(
        &self,
        job: &Job,
        named: &NameRecord,
        holder: Option<Holder>,
        with: &JobContents,
    ) -> Result<Option<Job>> {
        let name = &job.name();
        self.transact(&self.outside_reserve, |txn| async move {
            let looks = [read_note(name.record()), read_note(job.id.folder()), read_note(name.kept())];
            match self.look(&txn, looks).await? {
                [_, Some(made), _] => return note_in(made).map(Some),
                [record, None, _] if holder_in(record.as_ref())? != holder => return Ok(None),
                [.., kept] => delete_earlier_pins(&txn, kept).await?,
            }
            check_run_lasts(&txn, with.run_folder.as_ref()).await?;
            let (job, pinning) = pin_unless_waiting(&txn, job.clone())?;
            let mut change = txn.change().await?;
            change.extend(holder.map(|_| Op::Remove { path: name.record(), what: Removal::Tree }));
            change.extend(pinning);
            change.extend([
                folder(name.record(), 0o711),
                Op::WriteNote { path: name.record(), note: encode(named) },
                folder(name.timeline(), 0o700),
                Op::Symlink { target: job.id.work().to_string(), path: name.work() },
            ]);
            change.extend(make_folder(&job, &with.inherited)?);
            if job.ships_files {
                change.push(Op::Create { path: job.id.bundle(), if_exists: IfExists::Refuse, mode: Some(0o444) });
                change.write(&job.id.bundle(), WriteAt::Offset(0), with.bundle.clone()).await?;
            }
            barrier("submitting").await;
            change.commit().await?;
            failpoint("submitted").await;
            Ok(Some(job))
        })
        .await
    }

    /// The job whose folder a name keeps.
    pub async fn kept_job(&self, name: &JobName) -> Result<Option<Job>> {
        absent_as_none(self.client.read_note(&name.kept()).await)?.map(|note| decode(&note)).transpose()
    }

    /// Makes the kept folder of `failed` that of `job`, unless it is no longer kept. Attempts from before the failure
    /// know its records only by the old generation, so none of them can commit.
    pub async fn resume(&self, failed: &NameRecord, job: &Job, nonce: u64) -> Result<Option<Job>> {
        let name = &job.name();
        self.transact(&self.outside_reserve, |txn| async move {
            let [record, running, kept] = [name.record(), job.id.folder(), name.kept()].map(read_note);
            let (mut named, kept, mark) = match self
                .look(&txn, [record, running, kept, stat(name.kept().join(RELEASED)?)])
                .await?
            {
                [_, Some(resumed), ..] => return Ok(Some(note_in::<Job>(resumed)?).filter(|it| it.is_same_round(job))),
                [Some(named), None, Some(kept), mark] => (note_in::<NameRecord>(named)?, note_in::<Job>(kept)?, mark),
                _ => return Ok(None),
            };
            if named.holder() != failed.holder() || kept.generation.0 + 1 != job.generation.0 {
                return Ok(None);
            }
            (named.nonce, named.remains) = (nonce, Remains::Nothing);
            named.status =
                JobStatus { state: JobState::Queued, ended_ms: None, error: None, warning: None, ..named.status };
            let (job, pinning) = pin_unless_waiting(&txn, job.clone())?;
            // It may have none.
            let logs = Op::Rename { from: name.logs(), to: name.kept_work().join(job::LOGS)?, replace: false };
            _ = txn.run_steps(vec![vec![logs]]).await?;
            let mut step = vec![
                Op::Rename { from: name.kept(), to: job.id.folder(), replace: false },
                Op::WriteNote { path: job.id.folder(), note: encode(&job) },
                Op::WriteNote { path: name.record(), note: encode(&named) },
                Op::Rename { from: kept.wins(), to: job.wins(), replace: false },
            ];
            if job.spec.keep_going && (mark.is_some() || !kept.warrant().matches_pin()) {
                step.push(Op::Mkdir { path: job.id.folder().join(RELEASED)?, parents: true, mode: Some(0o700) });
                step.push(Op::Symlink { target: format!("{}/work", job.id), path: job.released_work() });
            }
            step.extend(pinning);
            barrier("resuming").await;
            txn.commit_with(step).await?;
            failpoint("resumed").await;
            Ok(Some(job))
        })
        .await
    }

    /// Records that the job need no longer wait for the one with the id `published`, and pins its input if that was the
    /// last. Its output, which is still empty, takes on what is `inherited`. Returns the job as it then is, if it has not ended.
    pub async fn stop_awaiting(
        &self,
        job: &Job,
        published: &str,
        inherited: Option<&Inherited>,
    ) -> Result<Option<Job>> {
        let id = job.id;
        self.transact(&self.outside_reserve, |txn| async move {
            let [Some(note), out] = self.look(&txn, [read_note(id.folder()), stat(id.out())]).await? else {
                return Ok(None);
            };
            let mut job = note_in::<Job>(note)?;
            if job.pinned_at.is_some() {
                return Ok(Some(job));
            }
            job.awaited.retain(|awaited| awaited.id != published);
            // It has no tasks yet, and the jobs before it may have used a newer format than it was submitted in.
            job.rules = InputRules::newest_in(formats::in_force());
            let (job, pinning) = pin_unless_waiting(&txn, job)?;
            // The submitter could have put something else in its place.
            let is_own = matches!(out, Some(Answer::Stat(out)) if out.kind == Kind::Dir && out.owner == job.user.name);
            let inheriting = inherited.filter(|_| is_own).map(|it| [inherit(&job, it), it.record(&job)]);
            let note = Op::WriteNote { path: id.folder(), note: encode(&job) };
            let step = pinning.into_iter().chain(inheriting.into_iter().flatten()).chain([note]);
            failpoint("starting").await;
            txn.commit_with(step.collect()).await.map(|()| Some(job))
        })
        .await
    }

    /// Removes the folder that is kept of `failed`, if it still is, and leaves the job in `state`.
    pub async fn discard_kept(&self, failed: &NameRecord, state: JobState) -> Result<()> {
        let name = &failed.name();
        self.transact(&self.client, |txn| async move {
            let [named, kept] = self.look(&txn, [name.record(), name.kept()].map(read_note)).await?;
            let named = named.map(note_in::<NameRecord>).transpose()?;
            let Some(mut named) = named.filter(|it| it.holder() == failed.holder() && it.keeps_folder()) else {
                return Ok(());
            };
            delete_earlier_pins(&txn, kept).await?;
            (named.remains, named.status.state, named.status.kept_until_ms) = (Remains::Nothing, state, None);
            let record = Op::WriteNote { path: name.record(), note: encode(&named) };
            txn.commit_with(vec![Op::Remove { path: name.kept(), what: Removal::Tree }, record]).await
        })
        .await
    }

    /// Discards the work whose time is up, and removes all trace of the jobs that ended `history_ms` ago.
    /// It reads every record, so it returns when that is next worth doing.
    pub async fn prune(&self, now_ms: u64, history_ms: u64) -> Result<u64> {
        // The work of a job that has yet to fail cannot be due sooner.
        let pause_ms = (history_ms / PRUNINGS_PER_HISTORY).min(self.resumable_for.as_millis() as u64);
        let (mut after, mut next_ms) = (None, now_ms.saturating_add(pause_ms));
        loop {
            let (names, next_after) = self.names(after).await?;
            for named in names {
                next_ms = next_ms.min(named.status.kept_until_ms.unwrap_or(u64::MAX));
                let Some(ended_ms) = named.status.ended_ms else { continue };
                match named.status.kept_until_ms {
                    Some(until_ms) if self.age_of_work(&named) >= self.resumable_for && until_ms < now_ms => {
                        self.discard_kept(&named, JobState::Failed).await?
                    }
                    None if ended_ms.saturating_add(history_ms) < now_ms => self.forget(&named).await?,
                    _ => {}
                }
            }
            after = next_after;
            if after.is_none() {
                return Ok(next_ms);
            }
        }
    }

    /// A job that is resumed and fails again has a new date, and so a new age.
    pub(super) fn age_of_work(&self, named: &NameRecord) -> Duration {
        self.age_of(&(named.id, named.status.kept_until_ms))
    }

    async fn forget(&self, ended: &NameRecord) -> Result<()> {
        let record = &ended.name().record();
        self.transact(&self.client, |txn| async move {
            let [named] = self.look(&txn, [read_note(record.clone())]).await?;
            if holder_in(named.as_ref())? == Some(ended.holder()) {
                txn.commit_with(vec![Op::Remove { path: record.clone(), what: Removal::Tree }]).await?;
            }
            Ok(())
        })
        .await
    }

    /// Forgets that a job which has ended was joined while it ran.
    pub async fn unmark_joined(&self, ended: &NameRecord) -> Result<()> {
        let name = &ended.name();
        self.transact(&self.client, |txn| async move {
            let [named, mark] = self.look(&txn, [read_note(name.record()), stat(name.joined())]).await?;
            if mark.is_some() && holder_in(named.as_ref())? == Some(ended.holder()) {
                txn.commit_with(vec![Op::Remove { path: name.joined(), what: Removal::Tree }]).await?;
            }
            Ok(())
        })
        .await
    }

    /// Keeps a value below the name of a job, if the job has not ended: as the note of a folder, or if it is large as a
    /// file in that folder.
    pub async fn store(&self, job: &Job, path: &FsPath, value: &impl Serialize) -> Result<()> {
        let content = &encode(value);
        let client = if content.len() <= MARK_BYTES_MAX { &self.client } else { &self.outside_reserve };
        self.store_as(client, job, path, content).await
    }

    pub(super) async fn store_as(&self, client: &Client, job: &Job, path: &FsPath, content: &Bytes) -> Result<()> {
        self.transact_patiently(client, |txn| async move {
            let [Some(stored), old] = self.look(&txn, [read_note(job.id.folder()), stat(path.clone())]).await? else {
                return Ok(());
            };
            if !note_in::<Job>(stored)?.is_same_round(job) {
                return Ok(());
            }
            let mut change = txn.change().await?;
            change.extend(old.map(|_| Op::Remove { path: path.clone(), what: Removal::Tree }));
            change.push(folder(path.clone(), 0o700));
            if content.len() <= NOTED_BYTES_MAX {
                change.push(Op::WriteNote { path: path.clone(), note: content.clone() });
            } else {
                let file = path.join(LARGE_VALUE)?;
                change.push(Op::Create { path: file.clone(), if_exists: IfExists::Refuse, mode: Some(0o600) });
                change.write(&file, WriteAt::Offset(0), content.clone()).await?;
            }
            change.commit().await
        })
        .await
    }
}

/// Reading.
impl Ledger {
    pub async fn named(&self, name: &JobName) -> Result<Option<NameRecord>> {
        absent_as_none(self.client.read_note(&name.record()).await)?.map(|note| decode(&note)).transpose()
    }

    /// Some of the records, each user's together, and where to go on from.
    pub async fn names(&self, after: Option<String>) -> Result<(Vec<NameRecord>, Option<String>)> {
        let (entries, next_after) = self.list(job::names(), after, NAMES_AT_ONCE).await?;
        // One that another version wrote must not hide the rest.
        Ok((entries.iter().filter_map(|entry| note_of(entry).ok()).collect(), next_after))
    }

    /// Those of a user's jobs that failed only by waiting for another, and can be resumed.
    pub async fn unstarted_jobs(&self, user: &str) -> Result<Vec<NameRecord>> {
        let (prefix, mut unstarted) = (JobName::key_prefix(user), Vec::new());
        let mut after = Some(prefix.clone());
        while after.as_ref().is_some_and(|key| key.starts_with(&prefix)) {
            let (names, next_after) = self.names(after).await?;
            unstarted.extend(names.into_iter().filter(|it| it.status.user == user && it.remains == Remains::Unstarted));
            after = next_after;
        }
        Ok(unstarted)
    }

    /// What [`Self::store`] wrote there, if anything.
    pub async fn load<T: DeserializeOwned>(&self, path: &FsPath) -> Result<Option<T>> {
        let files = self.client.consistent().await?;
        match absent_as_none(files.read_note(path).await)? {
            Some(note) if note.is_empty() => decode(&files.read(&path.join(LARGE_VALUE)?).await?).map(Some),
            note => note.map(|note| decode(&note)).transpose(),
        }
    }
}

/// The job, and what fixes its input as `txn` sees it, unless that must wait for other jobs.
fn pin_unless_waiting(txn: &Transaction, mut job: Job) -> Result<(Job, Option<Op>)> {
    if !job.awaited.is_empty() {
        return Ok((job, None));
    }
    job.pinned_at = Some(txn.snapshot().ok_or_else(|| Error::unavailable("a transaction has no snapshot"))?);
    let pinning = Op::PinInput { name: job.pin.clone(), user: job.user.name.clone() };
    Ok((job, Some(pinning)))
}

fn make_folder(job: &Job, inherited: &Inherited) -> Result<Vec<Op>> {
    let (owner, group) = (Some(job.user.name.clone()), Some(job.user.primary_group().to_owned()));
    let submitters = AttributeChange { owner, group, ..Default::default() };
    let mut step = vec![
        Op::Mkdir { path: job.users_removed()?, parents: true, mode: Some(0o700) },
        Op::SetAttributes { path: job.users_removed()?, change: AttributeChange { group: None, ..submitters.clone() } },
        folder(job.id.folder(), 0o711),
        Op::WriteNote { path: job.id.folder(), note: encode(job) },
        folder(job.id.work(), 0o700),
        Op::SetAttributes { path: job.id.work(), change: submitters.clone() },
        folder(job.id.out(), 0o755),
        inherit(job, inherited),
        folder(job.wins(), 0o700),
        Op::SetAttributes { path: job.wins(), change: AttributeChange { copies: Some(COPIES_MIN), ..submitters } },
    ];
    step.extend((!inherited.acls.is_none()).then(|| inherited.record(job)));
    step.extend(job.spec.reduce.as_ref().map(|_| open_for_maps(job)));
    Ok(step)
}

fn inherit(job: &Job, inherited: &Inherited) -> Op {
    let (group, mode) = match &inherited.group {
        // It passes its group on to what tasks make in it.
        Some(OutputGroup(group)) => (group.as_str(), inherited.mode | super::publication::SET_GROUP_ID),
        None => (job.user.primary_group(), inherited.mode),
    };
    let (owner, group, copies) = (Some(job.user.name.clone()), Some(group.to_owned()), Some(inherited.copies));
    let change = AttributeChange {
        owner,
        group,
        mode: Some(mode),
        copies,
        coding: Some(inherited.coding),
        acl: Some(Box::new(AclChange::Both(inherited.acls.clone()))),
        ..Default::default()
    };
    Op::SetAttributes { path: job.id.out(), change }
}

/// `kept` is the note of a kept folder, if there is one.
async fn delete_earlier_pins(txn: &Transaction, kept: Option<Answer>) -> Result<()> {
    let steps = kept.and_then(|kept| note_in(kept).ok()).map(|job| deleting_earlier_pins(&job)).unwrap_or_default();
    if steps.is_empty() { Ok(()) } else { txn.run_steps(steps).await.map(drop) }
}

fn holder_in(record: Option<&Answer>) -> Result<Option<Holder>> {
    record.map(|note| note_in::<NameRecord>(note.clone()).map(|named| named.holder())).transpose()
}
