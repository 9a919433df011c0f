//! Upstream backup of timelines: a worker keeps its attempts' lines until the filesystem has them.
//!
//! The scheduler saves timelines in batches, and when the coordinator is slow it falls behind. So it sends each new line
//! back in its answer to the report that ended the attempt, and later says that the line is saved. A worker hands in
//! whatever it still keeps whenever it enrols. A line is lost only if both die before it is saved.

use pactfs_job_api::job::{AttemptId, Job};
use pactfs_job_api::protocol::{Backup, KeptLine};
use pactfs_job_api::{AttemptReport, Interruption};
use pactfs_types::NodeName;

use super::Board;

impl Board {
    /// What this worker has yet to hear. If the answer is lost, a line goes without a backup, or is kept for longer.
    pub fn take_backup(&mut self, worker: NodeName) -> Backup {
        self.backups.remove(&worker).unwrap_or_default()
    }

    /// The filesystem now holds these, the first of the job's unsaved lines.
    pub fn note_saved_lines(&mut self, job: &Job, lines: &[(AttemptId, AttemptReport)]) {
        // If it has fallen back meanwhile, it has another list.
        if let Some(progress) = self.jobs.get_mut(&job.id).filter(|now| std::ptr::eq(&*now.job, job)) {
            progress.unsaved.drain(..lines.len());
        }
        for (id, report) in lines.iter().filter(|(_, report)| report.cause != Some(Interruption::WorkerLost)) {
            self.backups.entry(report.worker).or_default().drop.push(*id);
        }
    }

    pub(super) fn back_up(&mut self, line: KeptLine) {
        self.backups.entry(line.report.worker).or_default().keep.push(line);
    }

    pub(super) fn restore_lines(&mut self, worker: NodeName, lines: Vec<KeptLine>) {
        for KeptLine { job, id, report } in lines {
            match self.jobs.get_mut(&job) {
                Some(job) => job.restore(id, report),
                None => self.backups.entry(worker).or_default().drop.push(id),
            }
        }
    }
}
