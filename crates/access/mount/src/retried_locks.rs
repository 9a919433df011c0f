//! SQLite's retries wait in the coordinator's queue.
//!
//! SQLite never waits for a lock. It gives up all that it has, sleeps, and starts again with a shared one. Each of those steps is a
//! commit here, so dozens of such connections keep the one writer from ever finding the database unshared. A connection that was
//! refused therefore waits, before it starts again, until the lock that it wanted is free for it. It holds none meanwhile.
//!
//! That only delays a try. SQLite does not count the wait toward its timeout, so it ends once the database stops changing.

use std::time::{Duration, Instant};

use pactfs_types::open_files::Lock;

use crate::call::Call;
use crate::locks::await_turn;
use crate::moving::SQLITE_LOCK_BYTES;
use crate::open_file::OpenFile;

/// A later try is taken for another statement. SQLite sleeps for a second at most.
const RETRY_TIME: Duration = Duration::from_secs(2);
/// A database that has not changed for this long has a holder that may keep it for any time.
const STALL_TIME: Duration = Duration::from_secs(3);

impl OpenFile {
    pub fn note_refusal(&self, lock: Lock) {
        if SQLITE_LOCK_BYTES.contains(&lock.range.start) {
            self.refusals.lock().last = Some((lock, Instant::now()));
        }
    }

    pub fn note_grant(&self, lock: &Lock) {
        self.refusals.lock().last.take_if(|(refused, _)| refused == lock);
    }

    /// Call this before a try by an owner that has no lock on the file.
    pub async fn queue_for_refused_lock(&self, request: &Call) {
        let refused = self.refusals.lock().last.take().filter(|(_, at)| at.elapsed() < RETRY_TIME);
        let Some((lock, _)) = refused else { return };
        let (mut seen, mut changed_at) = (None, Instant::now());
        while let Ok(stat) = self.grip.tenant.files.lstat(&self.grip.path).await {
            let version = Some(stat.file_version());
            if std::mem::replace(&mut seen, version) != version {
                changed_at = Instant::now();
            } else if changed_at.elapsed() >= STALL_TIME {
                self.refusals.lock().stalled_at = version;
            }
            let is_stalled = self.refusals.lock().stalled_at == version;
            // A try does not fail for a signal.
            if is_stalled || request.interruptible(await_turn(self, lock.clone())).await != Ok(Some(false)) {
                break;
            }
        }
    }
}
