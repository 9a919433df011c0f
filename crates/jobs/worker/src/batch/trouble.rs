//! The first errors that a run's commands have met, and that the script may have ignored.

use std::fs::File;
use std::io::Read;
use std::path::PathBuf;
use std::time::Duration;

use pactfs_client::reported_trouble;
use pactfs_host::Host;
use pactfs_types::{Error, ErrorKind};
use tokio::sync::{SetOnce, watch};

use crate::error::{AttemptError, AttemptResult};

/// A process outside the run may hold a connection.
const HANGING_UP_TIME_MAX: Duration = Duration::from_secs(5);
const REPORTS_BYTES_MAX: u64 = 1 << 20;

#[derive(Default)]
pub(super) struct CommandTrouble {
    /// Another run might not meet it.
    pub interruption: SetOnce<Error>,
    /// A lack of room, or damage.
    refusal: SetOnce<Error>,
    /// Each connection to the run's socket holds a receiver.
    pub callers: watch::Sender<()>,
    /// The file in which clients with a key of their own report theirs.
    pub reports: PathBuf,
}

impl CommandTrouble {
    pub fn new(reports: PathBuf) -> Self {
        Self { reports, ..Self::default() }
    }

    pub fn note(&self, error: &Error) {
        match error.kind {
            ErrorKind::Unavailable | ErrorKind::Expired | ErrorKind::Unknown => {
                _ = self.interruption.set(error.clone())
            }
            ErrorKind::NoSpace | ErrorKind::Corrupt => _ = self.refusal.set(error.clone()),
            _ => {}
        }
    }

    /// Call it when the script's processes have gone.
    pub async fn check_none(&self, host: &Host) -> AttemptResult<()> {
        _ = host.timeout(HANGING_UP_TIME_MAX, self.callers.closed()).await;
        let (path, mut reports) = (self.reports.clone(), Vec::new());
        let read = move || File::open(path)?.take(REPORTS_BYTES_MAX).read_to_end(&mut reports).map(|_| reports);
        reported_trouble(&host.blocking(read).await?).for_each(|error| self.note(&error));
        match (self.interruption.get(), self.refusal.get()) {
            (Some(error), _) => Err(AttemptError::CutShort(format!("was cut short: {error}"))),
            (None, Some(error)) => Err(AttemptError::Failed(format!("a command has failed: {error}"))),
            (None, None) => Ok(()),
        }
    }
}
