//! Progress reports: the CPU time and the bytes that an attempt has used, by which the scheduler expects its end.

use std::convert::Infallible;
use std::time::Duration;

use pactfs_job_api::protocol::AttemptProgress;

use super::RunningAttempt;

const LOOK_GAP: Duration = Duration::from_millis(250);

impl RunningAttempt {
    pub(super) fn report_running(&self, asleep: bool) {
        let (moved_bytes, cpu_ms) = self.work_done();
        self.report(match *self.is_lending.lock() {
            true => AttemptProgress::Lending { moved_bytes, cpu_ms },
            false => AttemptProgress::Running { asleep, moved_bytes, cpu_ms },
        });
    }

    /// For an identity stage, which has no processes to measure.
    pub(super) async fn report_copying(&self) -> Infallible {
        loop {
            self.context.host.sleep(LOOK_GAP).await;
            self.usage.lock().moved_bytes = 2 * self.timeout.fetching.written_bytes();
            self.report_running(false);
        }
    }

    /// On a slow link most of an attempt's time may come after its commands have exited.
    pub(super) async fn report_uploading(&self) -> Infallible {
        loop {
            self.context.host.sleep(LOOK_GAP).await;
            let (moved_bytes, cpu_ms) = self.work_done();
            if moved_bytes > 0 {
                self.report(AttemptProgress::Uploading { moved_bytes, cpu_ms });
            }
        }
    }

    /// Bytes that are on their way count half, since many are sent side by side.
    fn work_done(&self) -> (u64, u64) {
        let (usage, uploading_bytes) = (*self.usage.lock(), self.uploading_bytes.get().map_or(0, |gauge| gauge()));
        (roughly(usage.moved_bytes.saturating_sub(uploading_bytes / 2), 1 << 20), roughly(usage.cpu_ms, 64))
    }
}

/// Whole units, to five binary digits, so that a long task has news for the scheduler only now and then.
fn roughly(amount: u64, unit: u64) -> u64 {
    let dropped = amount.checked_ilog2().unwrap_or(0).saturating_sub(4).max(unit.ilog2());
    amount >> dropped << dropped
}
