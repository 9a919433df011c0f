//! An attempt's kept log, as much of it as a page can show.

use pactfs_client::Files;
use pactfs_job_api::job::JobName;
use pactfs_job_api::kept_logs::KeptLog;
use pactfs_types::Result;
use serde::Serialize;

/// It is divided equally among the files.
const SHOWN_BYTES_MAX: u64 = 1 << 20;

#[derive(Serialize)]
pub struct ShownFile {
    name: String,
    bytes: u64,
    /// What comes before `text`.
    left_out_bytes: u64,
    text: String,
}

/// The end of each file, stderr first. `files` must have the viewer's rights.
pub async fn read(files: &Files, job: &JobName, folder: &str) -> Result<Vec<ShownFile>> {
    let log = KeptLog::open(files, job, folder).await?;
    let (share, mut shown) = (SHOWN_BYTES_MAX / (log.files.len() as u64 + 1), Vec::new());
    for file in log.stderr.into_iter().chain(log.files) {
        let left_out_bytes = file.bytes.saturating_sub(share);
        let text =
            String::from_utf8_lossy(&log.snapshot.read_range(&file.path, left_out_bytes, share).await?).into_owned();
        shown.push(ShownFile { name: file.name, bytes: file.bytes, left_out_bytes, text });
    }
    Ok(shown)
}
