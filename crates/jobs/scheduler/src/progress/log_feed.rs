//! A job's recent stderr, as a bounded feed that `job logs --follow` reads by long polling.
//!
//! It is filled only while somebody follows the job. A follower that falls behind misses entries, and finds those that
//! matter in the timeline afterwards.

use std::collections::VecDeque;
use std::time::Duration;

use pactfs_host::Instant;
use pactfs_job_api::AttemptReport;
use pactfs_job_api::job::AttemptId;
use pactfs_job_api::protocol::HOLD_TIME;

/// Each holds up to 8 KiB of stderr.
const ENTRIES_MAX: usize = 512;
const FOLLOWED_FOR: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(crate) struct LogFeed {
    entries: VecDeque<(AttemptId, AttemptReport)>,
    /// How many entries there have been.
    end: u64,
    workers_asked_at: Option<Instant>,
}

impl LogFeed {
    /// Notes a follower, and says whether it is time to ask the workers, however many followers there are.
    pub fn follow(&mut self, now: Instant, is_new: bool) -> bool {
        let is_time = is_new || self.workers_asked_at.is_none_or(|asked| now - asked >= HOLD_TIME);
        if is_time {
            self.workers_asked_at = Some(now);
        }
        is_time
    }

    pub fn add(&mut self, now: Instant, id: AttemptId, report: &AttemptReport) {
        if self.workers_asked_at.is_none_or(|asked| now - asked > FOLLOWED_FOR) {
            return self.entries.clear();
        }
        if self.entries.len() == ENTRIES_MAX {
            self.entries.pop_front();
        }
        self.entries.push_back((id, report.clone()));
        self.end += 1;
    }

    pub fn end(&self) -> u64 {
        self.end
    }

    /// Those that were added since [`end`](Self::end) gave `position`, as far as they are kept.
    pub fn since(&self, position: u64) -> Vec<(AttemptId, AttemptReport)> {
        let count = self.end.saturating_sub(position).min(self.entries.len() as u64) as usize;
        self.entries.range(self.entries.len() - count..).cloned().collect()
    }
}
