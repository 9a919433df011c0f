//! Storing an attempt's [log](pactfs_job_api::kept_logs): its whole stderr, and the files that its stage's `logs` match.
//!
//! That is a commit of its own, since the attempt's may never come. It is made before the attempt commits or is reported, for
//! either may end the job, and with it this worker's rights. A log that cannot be stored fails nothing.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use pactfs_client::Change;
use pactfs_job_api::kept_logs::{FILES, FILES_MAX, STDERR, folder_name};
use pactfs_job_api::protocol::AttemptProgress;
use pactfs_types::op::{IfExists, Op, WriteAt};
use pactfs_types::{Error, FsPath, Result};

use super::RunningAttempt;
use crate::streams::clipped::ClippedLog;
use crate::work_directory::AttemptFolder;
use crate::working_folder::WorkingFolder;

/// Once an attempt has kept this much, its further files are left out.
const KEPT_BYTES_MAX: usize = 64 << 20;
const STORING_TIME_MAX: Duration = Duration::from_secs(600);

impl RunningAttempt {
    /// Call it once the commands have ended, however they did.
    pub(super) async fn keep_log(&self, folder: &AttemptFolder) {
        if self.wanted_logs().is_empty() && !self.stderr.is_long() {
            return;
        }
        self.report(AttemptProgress::Committing);
        let keep = async {
            let files = self.read_logs(folder).await.unwrap_or_else(|error| {
                self.remark(&format!("the working folder cannot be searched for `logs`: {error}"));
                Vec::new()
            });
            if !files.is_empty() || self.stderr.is_long() {
                self.store_log(files).await?;
                *self.has_log.lock() = true;
            }
            Ok::<_, Error>(())
        };
        match self.context.host.timeout(STORING_TIME_MAX, keep).await {
            Ok(Ok(())) => {}
            Ok(Err(error)) => self.remark(&format!("the whole log could not be stored: {error}")),
            Err(_) => self.remark("the whole log could not be stored in time"),
        }
    }

    fn wanted_logs(&self) -> &[String] {
        self.job.job.spec.logs(self.assignment.attempt.task.stage)
    }

    fn remark(&self, text: &str) {
        self.stderr.add(format!("(pactfs: {text:.500})\n").as_bytes());
    }

    async fn read_logs(&self, folder: &AttemptFolder) -> io::Result<Vec<(String, Vec<u8>)>> {
        let (path, account, wanted) = (folder.folder.path.clone(), folder.account, self.wanted_logs().to_vec());
        let find = move || {
            let folder = WorkingFolder::open(&path, account)?;
            folder.find_logs(&wanted, FILES_MAX).map(|names| (Arc::new(folder), names))
        };
        let ((folder, names), mut files, mut bytes) = (self.context.host.blocking(find).await?, Vec::new(), 0);
        for name in names {
            if files.len() == FILES_MAX || bytes >= KEPT_BYTES_MAX {
                self.remark(&format!(
                    "`logs` match over {FILES_MAX} files or 64MiB; {name} and the rest were not kept"
                ));
                break;
            }
            let (folder, path) = (folder.clone(), name.clone());
            let read = move || folder.open_file(&path).and_then(|(file, found)| ClippedLog::read(&file, found.len()));
            match self.context.host.blocking(read).await {
                Ok(log) => {
                    bytes += log.kept_bytes();
                    files.push((name, log.whole()));
                }
                Err(error) => self.remark(&format!("{name} was not kept: {error}")),
            }
        }
        Ok(files)
    }

    async fn store_log(&self, files: Vec<(String, Vec<u8>)>) -> Result<()> {
        let attempt = self.assignment.attempt;
        let folder = attempt.job.logs().join(&folder_name(attempt.task, attempt.id))?;
        let mut change = self.job.client.change().await?;
        // Publication takes this away, and must be the last change to the names in the job's `work`.
        change.push(Op::Stat { path: attempt.job.out(), follow: false });
        change.push(Op::Mkdir { path: attempt.job.logs(), parents: true, mode: Some(0o700) });
        put(&mut change, folder.join(STDERR)?, self.stderr.whole()).await?;
        for (name, content) in files {
            put(&mut change, folder.join(FILES)?.join(&name)?, content).await?;
        }
        change.commit().await
    }
}

async fn put(change: &mut Change, path: FsPath, content: Vec<u8>) -> Result<()> {
    change.extend(path.parent().map(|path| Op::Mkdir { path, parents: true, mode: Some(0o700) }));
    change.push(Op::Create { path: path.clone(), if_exists: IfExists::Refuse, mode: Some(0o600) });
    change.write(&path, WriteAt::Offset(0), content.into()).await
}
