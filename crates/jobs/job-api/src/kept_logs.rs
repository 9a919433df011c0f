//! Reading what an attempt has kept: its whole stderr, and the files that its stage's `logs` match.
//!
//! They are ordinary files of the submitter's, which the attempt's worker has stored. An attempt that has no such file, and whose
//! stderr fits its line of the timeline, stores nothing. The submitter can put anything there, links too, so read them only
//! with the rights of whoever is to see them.

use pactfs_client::Files;
use pactfs_types::op::{Detail, Kind};
use pactfs_types::{ErrorKind, FsPath, Result, check_name};

use crate::job::{AttemptId, JobName, LOGS, TaskId};

/// Names within an attempt's folder.
pub const STDERR: &str = "stderr";
pub const FILES: &str = "files";
/// The most files that one attempt keeps.
pub const FILES_MAX: usize = 100;
const FOLDERS_MAX: usize = 10 * FILES_MAX;

pub struct KeptLog {
    /// A snapshot in which the paths hold. They change when the job ends or is resumed.
    pub snapshot: Files,
    pub stderr: Option<KeptFile>,
    /// In the order of their names.
    pub files: Vec<KeptFile>,
}

pub struct KeptFile {
    /// Its path below the working folder.
    pub name: String,
    pub path: FsPath,
    pub bytes: u64,
}

/// What an attempt's folder is called.
pub fn folder_name(TaskId { stage, index }: TaskId, attempt: AttemptId) -> String {
    format!("{stage}-{index:05}.{attempt}")
}

impl KeptLog {
    /// `folder` is an attempt's [`log`](crate::AttemptReport::log). What the submitter has removed is simply missing.
    pub async fn open(files: &Files, job: &JobName, folder: &str) -> Result<Self> {
        check_name(folder)?;
        let snapshot = files.consistent().await?;
        let mut found = walk(&snapshot, job.logs().join(folder)?).await?;
        if found.is_empty() {
            // By the folder's own path, since a scheduler's link leads an administrator to nothing of the submitter's.
            match snapshot.lstat(&job.work()).await {
                Err(error) if error.kind == ErrorKind::NotFound => {}
                link => {
                    let work: FsPath = link?.target.unwrap_or_default().parse()?;
                    found = walk(&snapshot, work.join(LOGS)?.join(folder)?).await?;
                }
            }
        }
        found.sort_by(|a, b| a.name.cmp(&b.name));
        let stderr = found.extract_if(.., |file| file.name == STDERR).next();
        let kept = |file: KeptFile| {
            Some(KeptFile { name: file.name.strip_prefix(FILES)?.strip_prefix('/')?.to_owned(), ..file })
        };
        Ok(Self { snapshot, stderr, files: found.into_iter().filter_map(kept).collect() })
    }
}

async fn walk(files: &Files, top: FsPath) -> Result<Vec<KeptFile>> {
    let (mut found, mut unlisted) = (Vec::new(), vec![(top, String::new())]);
    for _ in 0..FOLDERS_MAX {
        let Some((folder, prefix)) = unlisted.pop().filter(|_| found.len() <= FILES_MAX) else { break };
        let page = match files.list_page(&folder, None, Detail::Stats).await {
            Err(error) if error.kind == ErrorKind::NotFound => continue,
            page => page?,
        };
        for entry in page.entries {
            let (path, name) = (folder.join(&entry.name)?, format!("{prefix}{}", entry.name));
            match (entry.kind, entry.stat) {
                (Kind::Dir, _) if unlisted.len() < FOLDERS_MAX => unlisted.push((path, name + "/")),
                (Kind::File, Some(stat)) => found.push(KeptFile { name, path, bytes: stat.size }),
                _ => {}
            }
        }
    }
    Ok(found)
}
