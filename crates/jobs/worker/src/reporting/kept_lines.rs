//! The worker's side of upstream backup. A job's *timeline* has one line for each attempt, and the scheduler saves
//! those in batches. Until a line is saved the attempt's worker keeps a copy, which it gives to the next scheduler if
//! this one dies.

use std::collections::BTreeMap;

use pactfs_job_api::job::{AttemptId, JobId};
use pactfs_job_api::protocol::{Backup, KeptLine};
use parking_lot::Mutex;

/// Beyond this the oldest are dropped. All of them travel in one enrolment.
const BYTES_MAX: usize = 2 << 20;

#[derive(Default)]
pub(crate) struct KeptLines(Mutex<LineTable>);

#[derive(Default)]
struct LineTable {
    lines: BTreeMap<AttemptId, KeptLine>,
    bytes: usize,
}

impl KeptLines {
    pub fn update(&self, backup: Backup) {
        let mut kept = self.0.lock();
        for line in backup.keep {
            kept.remove(line.id);
            kept.bytes += line.report.about_bytes();
            kept.lines.insert(line.id, line);
        }
        backup.drop.into_iter().for_each(|id| kept.remove(id));
        while let Some(&oldest) = kept.lines.keys().next().filter(|_| kept.bytes > BYTES_MAX) {
            kept.remove(oldest);
        }
    }

    /// A job's last lines are saved as it ends.
    pub fn forget(&self, job: JobId) {
        let mut kept = self.0.lock();
        let ended = Vec::from_iter(kept.lines.values().filter(|line| line.job == job).map(|line| line.id));
        ended.into_iter().for_each(|id| kept.remove(id));
    }

    pub fn take(&self) -> Vec<KeptLine> {
        std::mem::take(&mut *self.0.lock()).lines.into_values().collect()
    }

    pub fn all(&self) -> Vec<KeptLine> {
        self.0.lock().lines.values().cloned().collect()
    }
}

impl LineTable {
    fn remove(&mut self, id: AttemptId) {
        self.bytes -= self.lines.remove(&id).map_or(0, |line| line.report.about_bytes());
    }
}
