//! A stage's `snapshot_isolation`, under which a task fails if it would undo what somebody did while it ran.
//!
//! A task that loses an ordinary conflict runs again. After a *clash* that would destroy the other's work at the second
//! try, so it fails instead. The exception is a file that both have left with the same bytes. They may have built the
//! same index, or have each appended the same line, and only running after the other can tell.

use pactfs_client::{Files, Transaction};
use pactfs_types::op::{Answer, Kind, Op, Stat};
use pactfs_types::{ErrorKind, FsPath, Result};

use super::RunningAttempt;
use crate::error::{AttemptError, AttemptResult};

const COMPARED_BYTES: u64 = 4 << 20;

impl RunningAttempt {
    fn is_snapshot_isolated(&self) -> bool {
        self.job.job.spec.program(self.assignment.attempt.task.stage).is_some_and(|it| it.snapshot_isolation)
    }

    pub(super) async fn choose_isolation(&self, txn: &Transaction) -> AttemptResult<()> {
        if self.is_snapshot_isolated() {
            txn.run(vec![Op::UseSnapshotIsolation]).await?;
        }
        Ok(())
    }

    /// If this succeeds the commit may still conflict, and then the task runs again.
    pub(super) async fn refuse_clashes(&self, txn: &Transaction) -> AttemptResult<()> {
        if !self.is_snapshot_isolated() {
            return Ok(());
        }
        let Some(Answer::Paths(clashes)) = txn.run(vec![Op::ListClashes]).await?.pop() else {
            return Err(pactfs_types::Error::unavailable("an answer is missing").into());
        };
        let mut differing = Vec::new();
        for path in clashes {
            if !is_same(&txn.files(), &self.job.client.consistent().await?, &path).await? {
                differing.push(path);
            }
        }
        let Some(first) = differing.first() else { return Ok(()) };
        let more = if differing.len() > 1 { format!(" and {} more", differing.len() - 1) } else { String::new() };
        Err(AttemptError::Failed(format!(
            "changed nothing, since somebody else changed {first}{more} while this task ran"
        )))
    }
}

async fn is_same(ours: &Files, theirs: &Files, path: &FsPath) -> Result<bool> {
    let shape = |stat: Result<Stat>| match stat {
        Ok(stat) => Ok(Some((stat.kind, stat.size, stat.target))),
        Err(error) if matches!(error.kind, ErrorKind::NotFound | ErrorKind::NotADirectory) => Ok(None),
        Err(error) => Err(error),
    };
    let (our_shape, their_shape) = (shape(ours.lstat(path).await)?, shape(theirs.lstat(path).await)?);
    let size = match our_shape {
        _ if our_shape != their_shape => return Ok(false),
        Some((Kind::File, size, _)) => size,
        // We have removed it and made another, and they have added to it.
        Some((Kind::Dir, ..)) => return Ok(false),
        _ => return Ok(true),
    };
    for offset in (0..size).step_by(COMPARED_BYTES as usize) {
        let (our_bytes, their_bytes) = tokio::try_join!(
            ours.read_range(path, offset, COMPARED_BYTES),
            theirs.read_range(path, offset, COMPARED_BYTES)
        )?;
        if our_bytes != their_bytes {
            return Ok(false);
        }
    }
    Ok(true)
}
