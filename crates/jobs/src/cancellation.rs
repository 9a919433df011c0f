//! Cancelling a job while no scheduler answers, by a transaction of the submitter's own.
//!
//! It leaves a mark in the job's folder, on which publication conflicts, and moves the records of wins out of every
//! attempt's reach. The next scheduler to see the mark retires the job without planning it.
//!
//! The submitter could undo that. So an administrator sets all of `work` aside, and leaves the mark in a new one.

use pactfs_client::Client;
use pactfs_types::op::{Detail, Op};
use pactfs_types::{Error, ErrorKind, FsPath, Result};

use crate::JobState;
use crate::job::{CANCELLED, JobName, PUBLISHED, WINS_PREFIX};

/// Returns `Cancelled`, or `Published` if that came first. `client` is the job's `user`, or an administrator.
pub async fn cancel_without_scheduler(client: &Client, user: &str, name: &str) -> Result<JobState> {
    let link = &JobName { user: user.to_owned(), name: name.to_owned() }.work();
    let explain = |error: Error| match error.kind {
        ErrorKind::NotFound => Error::not_found(format!("{user} has no job called {name:?} that has not ended")),
        _ => error,
    };
    let cancel = |txn: pactfs_client::Transaction| async move {
        // An administrator may not change a user's folder through the schedulers' link.
        let work: FsPath = txn.lstat(link).await.map_err(explain)?.target.unwrap_or_default().parse()?;
        let entries = txn.list(&work, Detail::Names).await.map_err(explain)?;
        let has = |mark| entries.iter().any(|entry| entry.name == mark);
        if has(PUBLISHED) {
            return Ok(JobState::Published);
        }
        let mark = work.join(CANCELLED)?;
        let takeover = vec![
            Op::Rename { from: work.clone(), to: format!("{work}-{CANCELLED}").parse()?, replace: false },
            // Publication looks for the mark with the submitter's rights.
            Op::Mkdir { path: work.clone(), parents: false, mode: Some(0o755) },
            Op::Mkdir { path: mark.clone(), parents: false, mode: Some(0o700) },
        ];
        match txn.run(takeover).await {
            Ok(_) => return txn.commit().await.map(|()| JobState::Cancelled),
            Err(error) if error.kind == ErrorKind::Denied && !has(CANCELLED) => {}
            Err(error) if matches!(error.kind, ErrorKind::Denied | ErrorKind::Exists) => {
                return Ok(JobState::Cancelled);
            }
            Err(error) => return Err(error),
        }
        let mut step = vec![Op::Mkdir { path: mark.clone(), parents: false, mode: Some(0o700) }];
        for wins in entries.iter().filter(|entry| entry.name.starts_with(WINS_PREFIX)) {
            step.push(Op::Rename { from: work.join(&wins.name)?, to: mark.join(&wins.name)?, replace: false });
        }
        txn.commit_with(step).await.map(|()| JobState::Cancelled)
    };
    client.transact(cancel).await
}
