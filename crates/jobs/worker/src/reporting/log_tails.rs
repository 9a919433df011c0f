//! Log tailing on demand: the end of each running attempt's stderr, and the processes that it still waits for.
//!
//! Stderr is sent only when the scheduler asks, which it does only while somebody follows the job. So a night of chatty
//! tasks costs it nothing. No decision rests on any of this.

use std::collections::BTreeMap;
use std::sync::Arc;

use pactfs_job_api::job::{AttemptId, JobId};
use pactfs_job_api::protocol::{Attempt, LogTail};
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::streams::StderrTail;

const TAILS_PER_REPORT: usize = 64;

#[derive(Default)]
pub(crate) struct LogTails {
    table: Mutex<BTreeMap<AttemptId, Shown>>,
    /// From executors from before a restart.
    passed_on: Mutex<BTreeMap<AttemptId, LogTail>>,
    is_due: Notify,
}

struct Shown {
    job: JobId,
    stderr: Arc<StderrTail>,
    waiting_for: Option<String>,
    waits_for_datanodes: bool,
    lines_sent: u64,
    is_due: bool,
}

impl Shown {
    fn wait(&self) -> Option<String> {
        self.waits_for_datanodes.then(|| LogTail::DATANODES.to_owned()).or_else(|| self.waiting_for.clone())
    }
}

impl LogTails {
    /// Returns where the attempt is to keep its stderr.
    pub fn open(&self, attempt: &Attempt) -> Arc<StderrTail> {
        let stderr = Arc::<StderrTail>::default();
        let shown = Shown {
            job: attempt.job,
            stderr: stderr.clone(),
            waiting_for: None,
            waits_for_datanodes: false,
            lines_sent: 0,
            is_due: false,
        };
        self.table.lock().insert(attempt.id, shown);
        stderr
    }

    pub fn close(&self, attempt: AttemptId) {
        self.table.lock().remove(&attempt);
    }

    pub fn note_wait(&self, attempt: AttemptId, waiting_for: Option<String>) {
        if let Some(shown) = self.table.lock().get_mut(&attempt).filter(|shown| shown.waiting_for != waiting_for) {
            (shown.waiting_for, shown.is_due) = (waiting_for, true);
            self.is_due.notify_one();
        }
    }

    pub fn note_outage(&self, attempt: AttemptId, waits: bool) {
        if let Some(shown) = self.table.lock().get_mut(&attempt).filter(|shown| shown.waits_for_datanodes != waits) {
            (shown.waits_for_datanodes, shown.is_due) = (waits, true);
            self.is_due.notify_one();
        }
    }

    /// Has the job's attempts' stderr sent: that which has grown, or `all` of it.
    pub fn show(&self, job: JobId, all: bool) {
        for shown in self.table.lock().values_mut().filter(|shown| shown.job == job) {
            shown.is_due |= shown.stderr.lines() > if all { 0 } else { shown.lines_sent };
        }
        self.is_due.notify_one();
    }

    /// Call it after enrolling, since the scheduler may be a new one.
    pub fn repeat_waits(&self) {
        self.table.lock().values_mut().for_each(|shown| shown.is_due = shown.wait().is_some());
    }

    pub fn pass_on(&self, tails: Vec<LogTail>) {
        self.passed_on.lock().extend(tails.into_iter().map(|tail| (tail.attempt, tail)));
        self.is_due.notify_one();
    }

    /// Waits for tails that are to be sent.
    pub async fn due(&self) -> Vec<LogTail> {
        loop {
            let log_tails = self.take_due();
            if !log_tails.is_empty() {
                return log_tails;
            }
            self.is_due.notified().await;
        }
    }

    fn take_due(&self) -> Vec<LogTail> {
        let mut table = self.table.lock();
        let due = table.iter_mut().filter(|(_, shown)| shown.is_due).map(|(&attempt, shown)| {
            let (stderr, stderr_lines) = shown.stderr.text();
            (shown.is_due, shown.lines_sent) = (false, stderr_lines);
            LogTail { attempt, stderr, stderr_lines, waiting_for: shown.wait() }
        });
        let passed_on = std::iter::from_fn(|| Some(self.passed_on.lock().pop_first()?.1));
        due.chain(passed_on).take(TAILS_PER_REPORT).collect()
    }
}
