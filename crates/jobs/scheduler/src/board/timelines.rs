//! Upstream backup of timelines: a worker keeps its attempts' lines until the filesystem has them.
//!
//! The scheduler saves timelines in batches, and when the coordinator is slow it falls behind. So it sends each new line
//! back with the confirmation of the attempt's end, and later says that the line is saved. A worker hands in
//! whatever it still keeps whenever it enrols. A line is lost only if both die before it is saved.
//!
//! A job does not wait for a silent worker. So after a takeover a line may come *late*, when its job is over, and is added then.

use std::collections::BTreeMap;

use pactfs_job_api::job::{AttemptId, Job, JobId};
use pactfs_job_api::protocol::{Attempt, AttemptVerdict, Backup, Ending, KeptLine};
use pactfs_job_api::{AttemptOutcome, AttemptReport, Interruption};
use pactfs_types::NodeName;

use super::Board;
use super::attempts::line_for;
use super::live::AttemptFate;
use crate::ledger::timelines::Timeline;
use crate::progress::JobPhase;

/// Beyond this, further ones are dropped.
const LATE_BYTES_MAX: usize = 64 << 20;

impl Board {
    /// What this worker has yet to hear. If the message is lost, a line goes without a backup, or is kept for longer.
    pub(super) fn take_backup(&mut self, worker: NodeName) -> Backup {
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
                Some(progress) if progress.phase != JobPhase::Ending => progress.restore(id, report),
                progress => {
                    // It may only be falling back.
                    progress.into_iter().for_each(|progress| progress.restore(id, report.clone()));
                    self.add_late_line(job, id, report);
                    self.backups.entry(worker).or_default().drop.push(id);
                }
            }
        }
    }

    /// For an attempt that has ended, and that its job no longer takes in.
    pub(super) fn note_late_ending(&mut self, attempt: Attempt, worker: NodeName, ending: &Ending) {
        let fate = match &ending.verdict {
            AttemptVerdict::Committed(_) => AttemptFate::new(AttemptOutcome::Committed, ""),
            AttemptVerdict::Recomputed(_) => AttemptFate::new(AttemptOutcome::Recomputed, ""),
            AttemptVerdict::Stopped => AttemptFate::new(AttemptOutcome::Superseded, "its job had no more use for it"),
            verdict => AttemptFate::of_loser(verdict),
        };
        let line = line_for(attempt, worker, fate, Some(ending), (ending.duration, self.now.wall_ms));
        self.add_late_line(attempt.job, attempt.id, line);
    }

    /// This term's own attempts have all had their lines.
    fn add_late_line(&mut self, job: JobId, id: AttemptId, line: AttemptReport) {
        if id.0 < self.term && self.late_lines.bytes < LATE_BYTES_MAX {
            self.late_lines.bytes += line.about_bytes();
            self.late_lines.by_job.entry(job).or_default().push((id, line));
        }
    }

    /// Those of the jobs that have been retired.
    pub fn take_late_lines(&mut self) -> BTreeMap<JobId, Timeline> {
        let late = &mut self.late_lines;
        let due = BTreeMap::from_iter(late.by_job.extract_if(.., |job, _| !self.jobs.contains_key(job)));
        late.bytes -= due.values().flatten().map(|(_, line)| line.about_bytes()).sum::<usize>();
        due
    }
}
