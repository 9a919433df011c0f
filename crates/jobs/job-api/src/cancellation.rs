//! Cancellation without a scheduler: the submitter cancels a job by running a transaction of their own.
//!
//! It leaves a mark in the job's folder, on which publication conflicts, and moves the records of wins out of every
//! attempt's reach. The next scheduler to see the mark retires the job without planning it.
//!
//! The submitter could undo that. So an administrator sets all of `work` aside, and leaves the mark in a new one.

use pactfs_client::{Client, Transaction};
use pactfs_types::op::{AttributeChange, Detail, Op};
use pactfs_types::{Error, ErrorKind, FsPath, Result};

use crate::job::{CANCELLED, Job, JobId, JobName, PUBLISHED_PREFIX, WINS_PREFIX};
use crate::record::decode;
use crate::report::JobState;

/// Returns `Cancelled`, or `Published` if that came first. `client` is the job's `user`, or an administrator.
///
/// If a scheduler has been asked to cancel the job `meant`, it cancels no other, since the name may have passed on.
pub async fn cancel_without_scheduler(
    client: &Client,
    user: &str,
    name: &str,
    meant: Option<JobId>,
) -> Result<JobState> {
    let link = &JobName { user: user.to_owned(), name: name.to_owned() }.work();
    let explain = |error: Error| match error.kind {
        ErrorKind::NotFound => Error::not_found(format!("{user} has no job called {name:?} that has not ended")),
        _ => error,
    };
    let cancel = |txn: Transaction| async move {
        // An administrator may not change a user's folder through the schedulers' link.
        let work: FsPath = txn.lstat(link).await.map_err(explain)?.target.unwrap_or_default().parse()?;
        if meant.is_some_and(|meant| meant.work() != work) {
            return Err(Error::not_found(format!("the job {name} has ended, and has been submitted again since")));
        }
        match txn.read_note(&work.parent().ok_or_else(|| Error::corrupt(format!("{link} leads to no job")))?).await {
            Ok(note) => return take_over(txn, &decode(&note)?).await,
            Err(error) if error.kind == ErrorKind::Denied => {}
            Err(error) => return Err(explain(error)),
        }
        let entries = txn.list(&work, Detail::Names).await.map_err(explain)?;
        // A submitter who forges a mark misleads nobody else.
        if entries.iter().any(|entry| entry.name.starts_with(PUBLISHED_PREFIX)) {
            return Ok(JobState::Published);
        }
        if entries.iter().any(|entry| entry.name == CANCELLED) {
            return Ok(JobState::Cancelled);
        }
        let mark = work.join(CANCELLED)?;
        let mut step = vec![Op::Mkdir { path: mark.clone(), parents: false, mode: Some(0o700) }];
        for wins in entries.iter().filter(|entry| entry.name.starts_with(WINS_PREFIX)) {
            step.push(Op::Rename { from: work.join(&wins.name)?, to: mark.join(&wins.name)?, replace: false });
        }
        txn.commit_with(step).await.map(|()| JobState::Cancelled)
    };
    client.transact(cancel).await
}

/// Where a job's folder of wins is, or else where either way of cancelling has put it.
pub fn places_of_wins(job: &Job) -> Result<[FsPath; 3]> {
    let wins = job.wins();
    let name = wins.name().unwrap_or_default();
    Ok([wins.clone(), job.id.cancelled().join(name)?, work_set_aside(job)?.join(name)?])
}

fn work_set_aside(job: &Job) -> Result<FsPath> {
    format!("{}-{CANCELLED}", job.id.work()).parse()
}

/// For an administrator, who alone can read the job. It looks at nothing else that the submitter could make.
async fn take_over(txn: Transaction, job: &Job) -> Result<JobState> {
    let aside = work_set_aside(job)?;
    if txn.exists(&job.published()).await? {
        return Ok(JobState::Published);
    }
    if txn.exists(&aside).await? {
        return Ok(JobState::Cancelled);
    }
    let owner = Some(job.user.name.clone());
    let step = vec![
        Op::Rename { from: job.id.work(), to: aside, replace: false },
        // The submitter must be able to see the mark, and may not change the mode of this folder.
        Op::Mkdir { path: job.id.work(), parents: false, mode: Some(0o500) },
        Op::SetAttributes { path: job.id.work(), change: AttributeChange { owner, ..Default::default() } },
        Op::Mkdir { path: job.id.cancelled(), parents: false, mode: Some(0o700) },
    ];
    txn.commit_with(step).await.map(|()| JobState::Cancelled)
}
