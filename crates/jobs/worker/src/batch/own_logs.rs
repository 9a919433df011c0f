//! The logs that an atomic run has written within its transaction.

use std::io::Seek;
use std::path::Path;

use pactfs_client::Files;
use pactfs_mount::LogCopy;
use pactfs_types::{ErrorKind, FsPath, InodeId};
use tokio::io::AsyncReadExt;

use super::process::PreparedRun;
use crate::error::{AttemptError, AttemptResult};

const PIECE_BYTES: u64 = 8 << 20;

/// Whether the last run may have lost its conflict to the scribe of one of these `logs`.
///
/// A conflict names the path that the script gave. That may be a link, or a folder whose files' sizes it was told.
pub(super) async fn are_needed(run: &PreparedRun, logs: &[String]) -> AttemptResult<bool> {
    let conflict = run.run.status.message.split_once("lost a conflict on ");
    let Some((path, read)) = conflict.and_then(|(_, conflict)| conflict.rsplit_once(": it ")) else { return Ok(false) };
    // The script may have moved the log's folder.
    if logs.iter().any(|log| Path::new(log).file_name() == Path::new(path).file_name()) {
        return Ok(true);
    }
    let Some(named) = inode_at(&run.client, path.as_ref()).await? else { return Ok(false) };
    let levels = if read.starts_with("read that file's") { usize::MAX } else { 1 };
    for log in logs {
        let Some(log) = run.site.within(log) else { continue };
        for place in Path::new(log).ancestors().take(levels) {
            if inode_at(&run.client, place).await? == Some(named) {
                return Ok(true);
            }
        }
    }
    Ok(false)
}

async fn inode_at(files: &Files, path: &Path) -> AttemptResult<Option<InodeId>> {
    let Ok(path) = path.to_string_lossy().parse() else { return Ok(None) };
    match files.stat(&path).await {
        Err(error) if error.kind.ends_transaction() => Err(error.into()),
        stat => Ok(stat.ok().map(|stat| stat.inode)),
    }
}

/// Marks the logs that the run's commands have read, by their [`sources`](pactfs_client::Sharing::sources).
pub(super) async fn note_reads(txn: &Files, copies: &mut [LogCopy], sources: Option<Vec<FsPath>>) {
    for source in sources.unwrap_or_else(|| vec![FsPath::root()]) {
        let inode = txn.stat(&source).await.ok().map(|stat| stat.inode);
        for copy in &mut *copies {
            copy.is_read |= inode == Some(copy.inode) || Path::new(copy.path.as_str()).starts_with(source.as_str());
        }
    }
}

/// Call it before the commit. Such a run's streams are files where another's are pipes, so `> /dev/stderr` has emptied its log.
/// That is undone. It fails if the script may have made results from anything but what it printed.
pub(super) async fn make_whole(txn: &Files, copies: &[LogCopy], appends: bool) -> AttemptResult<()> {
    for copy @ LogCopy { path, .. } in copies.iter().filter(|copy| appends || copy.is_overwritten) {
        let is_in_place = match txn.stat(path).await {
            Err(error) if matches!(error.kind, ErrorKind::NotFound | ErrorKind::NotADirectory) => false,
            stat => stat?.inode == copy.inode,
        };
        let is_used = copy.is_read || !is_in_place;
        if appends && (is_used || copy.is_overwritten) {
            return Err(AttemptError::Failed(format!(
                "read, moved or overwrote its log {path}, which has what earlier runs printed too; leave out --open-mode=append"
            )));
        } else if copy.is_overwritten && (is_used || copy.bytes_left == 0) {
            return Err(AttemptError::Failed(format!(
                "overwrote its log {path}, as `> /dev/stderr` does; write `>&2` or `>> /dev/stderr` instead"
            )));
        } else if copy.is_overwritten {
            txn.truncate(path, 0).await?;
            store(txn, std::slice::from_ref(copy)).await?;
        }
    }
    Ok(())
}

/// Appends each copy to its log.
pub(super) async fn store(files: &Files, copies: &[LogCopy]) -> AttemptResult<()> {
    for copy in copies {
        (&copy.file).rewind()?;
        let (mut file, mut piece) = (tokio::fs::File::from_std(copy.file.try_clone()?), Vec::new());
        while (&mut file).take(PIECE_BYTES).read_to_end(&mut piece).await? > 0 {
            files.append(&copy.path, std::mem::take(&mut piece).into()).await?;
        }
    }
    Ok(())
}
