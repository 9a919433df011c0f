//! Log tailing: what workers show of running attempts, for `job status` and `job logs --follow`. No decision rests on
//! it.

use std::collections::BTreeSet;

use pactfs_job_api::AttemptReport;
use pactfs_job_api::job::JobId;
use pactfs_job_api::protocol::{LogTail, Order};
use pactfs_types::NodeName;

use super::Board;

impl Board {
    pub fn note_log_tails(&mut self, worker: NodeName, log_tails: Vec<LogTail>) {
        for LogTail { attempt: id, stderr, stderr_lines, waiting_for } in log_tails {
            let Some(live) = self.live.get_mut(&id).filter(|live| live.worker == worker) else { continue };
            live.waiting_for = waiting_for;
            let (job, now) = (live.attempt.job, self.now.instant);
            let report = AttemptReport { stderr, stderr_lines, ..self.report_running(&self.live[&id]) };
            self.job(job).log_feed.add(now, id, &report);
        }
    }

    /// Has the job's workers send the stderr that is new, or for a new follower all of it.
    pub fn follow_logs(&mut self, id: JobId, is_new: bool) {
        if self.jobs.get_mut(&id).is_some_and(|job| job.log_feed.follow(self.now.instant, is_new)) {
            let workers =
                self.live.values().filter(|live| live.attempt.job == id && !live.doubted).map(|live| live.worker);
            for worker in BTreeSet::from_iter(workers) {
                self.worker(worker).order(Order::Show { job: id, all: is_new });
            }
        }
    }

    /// The datanodes that its attempts wait for, or the processes that keep them from ending though their commands have exited.
    pub fn waiting_for(&self, job: JobId) -> Option<String> {
        let of_job = self.live.values().filter(|live| live.attempt.job == job);
        let waits = Vec::from_iter(
            of_job.filter_map(|live| Some((live.attempt.task, live.worker, live.waiting_for.as_ref()?))),
        );
        if let Some((_, worker, datanodes)) = waits.iter().filter(|(.., what)| *what == LogTail::DATANODES).min() {
            return Some(format!("{datanodes}, and have a block that a task on {worker} reads; see `pactfs status`"));
        }
        let (task, worker, processes) = waits.iter().min()?;
        let others =
            if waits.len() > 1 { format!("; {} more attempts wait likewise", waits.len() - 1) } else { String::new() };
        Some(format!(
            "{processes} on {worker}, which {} task {} started and did not wait for{others}",
            task.stage, task.index
        ))
    }
}
