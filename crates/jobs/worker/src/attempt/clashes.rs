//! A stage's `snapshot_isolation`, under which a task fails if it would undo what somebody did while it ran.
//!
//! A task that loses a conflict runs again only if nobody else has changed a path that it changed. After such a *clash* the
//! second try would destroy the other's work, so it fails instead. The exception is a file that both have left with
//! the same bytes. They may have built the same index, or have each appended the same line, and only running after the
//! other can tell.

use futures::{StreamExt, TryStreamExt, stream};
use pactfs_client::{Files, Transaction};
use pactfs_types::op::{Answer, Kind, Op, Stat};
use pactfs_types::{ErrorKind, FsPath, Result};

use super::RunningAttempt;
use crate::error::{AttemptError, AttemptResult};

const COMPARED_BYTES: u64 = 4 << 20;
/// These three bound what every task reads back before its commit, for the few that then lose it.
const REMEMBERED_PATHS_MAX: u32 = 4096;
const REMEMBERED_CONTENTS_MAX: usize = 128;
const REMEMBERED_BYTES_MAX: u64 = 256 << 10;
const ASKED_AT_ONCE: usize = 16;

/// What is needed to judge a rival that commits between the check for clashes and our own commit.
pub(super) struct Changes {
    /// A snapshot from just before that check.
    before: Files,
    /// What the task has left at each path that it changed, unless those are too many.
    left: Option<Vec<(FsPath, Option<Content>)>>,
}

#[derive(PartialEq)]
enum Content {
    Nothing,
    File(blake3::Hash),
    Folder { mode: u16, owner: String },
    Other(Kind, Option<String>),
}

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

    /// If this succeeds the commit may still conflict. Give its result, and what this returns, to [`Self::refuse_late_clashes`].
    pub(super) async fn refuse_clashes(&self, txn: &Transaction) -> AttemptResult<Option<Changes>> {
        if !self.is_snapshot_isolated() {
            return Ok(None);
        }
        // The clashes are listed after this moment, so each commit of a rival's is seen by one of the two checks.
        let before = self.job.client.consistent().await?;
        before.lstat(&FsPath::root()).await?;
        let asked = vec![Op::ListClashes, Op::ListChanges { count_max: REMEMBERED_PATHS_MAX + 1 }];
        let Ok([Answer::Paths(clashes), Answer::Paths(changed)]) = <[Answer; 2]>::try_from(txn.run(asked).await?)
        else {
            return Err(pactfs_types::Error::unavailable("an answer is missing").into());
        };
        let (ours, theirs, mut differing) = (txn.files(), self.job.client.consistent().await?, Vec::new());
        for path in clashes {
            if !is_same(&ours, &theirs, &path).await? {
                differing.push(path);
            }
        }
        refuse(&differing)?;
        if changed.len() > REMEMBERED_PATHS_MAX as usize {
            return Ok(Some(Changes { before, left: None }));
        }
        let ours = &ours;
        let remember = |(number, path)| async move {
            let content = if number < REMEMBERED_CONTENTS_MAX { Content::at(ours, &path).await? } else { None };
            Result::<_>::Ok((path, content))
        };
        let left = stream::iter(changed).enumerate().map(remember).buffered(ASKED_AT_ONCE).try_collect().await?;
        Ok(Some(Changes { before, left: Some(left) }))
    }

    /// A commit that has lost a conflict has ended its transaction, so this compares with what was remembered of that.
    pub(super) async fn refuse_late_clashes<T>(
        &self,
        won: AttemptResult<T>,
        changes: Option<Changes>,
    ) -> AttemptResult<T> {
        let (Err(AttemptError::Conflicted(why, _)), Some(Changes { before, left })) = (&won, changes) else {
            return won;
        };
        let unproven =
            || AttemptError::Failed(format!("changed nothing, and a second run might undo another's work: it {why}"));
        let left = left.ok_or_else(unproven)?;
        refuse(&late_clashes(&before, &self.job.client, left).await.map_err(|_| unproven())?)?;
        won
    }
}

async fn late_clashes(before: &Files, live: &Files, left: Vec<(FsPath, Option<Content>)>) -> Result<Vec<FsPath>> {
    let (now, mut differing) = (live.consistent().await?, Vec::new());
    let version = |stat: &Option<Stat>| stat.as_ref().map(|it| (it.inode, it.changed, it.changed_by));
    for (path, ours) in left {
        let (old, new) = tokio::try_join!(stat_at(before, &path), stat_at(&now, &path))?;
        // Two new folders can be one. But if we removed an older one, a second run would remove what they have added to it.
        let is_comparable = |ours: &Content| old.is_none() || !matches!(ours, Content::Folder { .. });
        if version(&old) != version(&new)
            && (!ours.as_ref().is_some_and(is_comparable) || ours != Content::at(&now, &path).await?)
        {
            differing.push(path);
        }
    }
    Ok(differing)
}

fn refuse(differing: &[FsPath]) -> AttemptResult<()> {
    let Some(first) = differing.first() else { return Ok(()) };
    let more = if differing.len() > 1 { format!(" and {} more", differing.len() - 1) } else { String::new() };
    Err(AttemptError::Failed(format!("changed nothing, since somebody else changed {first}{more} while this task ran")))
}

async fn stat_at(files: &Files, path: &FsPath) -> Result<Option<Stat>> {
    match files.lstat(path).await {
        Err(error) if matches!(error.kind, ErrorKind::NotFound | ErrorKind::NotADirectory) => Ok(None),
        stat => stat.map(Some),
    }
}

impl Content {
    /// Gives `None` for what is too large to remember, or may not be read.
    async fn at(files: &Files, path: &FsPath) -> Result<Option<Self>> {
        let content = async {
            let Some(Stat { kind, size, mode, owner, target, .. }) = stat_at(files, path).await? else {
                return Result::<_>::Ok(Some(Self::Nothing));
            };
            Ok(match kind {
                Kind::File if size > REMEMBERED_BYTES_MAX => None,
                Kind::File => Some(Self::File(blake3::hash(&files.read_range(path, 0, size).await?))),
                Kind::Dir => Some(Self::Folder { mode, owner }),
                _ => Some(Self::Other(kind, target)),
            })
        };
        match content.await {
            Err(error) if matches!(error.kind, ErrorKind::Denied | ErrorKind::Invalid) => Ok(None),
            content => content,
        }
    }
}

async fn is_same(ours: &Files, theirs: &Files, path: &FsPath) -> Result<bool> {
    let shape = |stat: Option<Stat>| stat.map(|stat| (stat.kind, stat.size, stat.target));
    let (our_shape, their_shape) = (shape(stat_at(ours, path).await?), shape(stat_at(theirs, path).await?));
    let size = match our_shape {
        _ if our_shape != their_shape => return Ok(false),
        Some((Kind::File, size, _)) => size,
        // They have added to one that we replaced, or have made one that ours cannot merge with.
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
