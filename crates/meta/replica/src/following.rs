//! Follower reads: giving a member that is not the coordinator a position at which to answer a read.
//!
//! The rule is in `member_reads.rs` of `pactfs-commit`. This adds one thing. Only the coordinator knows which snapshots
//! are pinned, so a batch may forget versions that a read at a member is using. A readers-writer lock prevents that: each
//! read shares it, and the applier takes it alone for a batch that forgets. So reads must be brief.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use pactfs_commit::Epoch;
use pactfs_types::Position;
use tokio::sync::{Notify, OwnedRwLockReadGuard, RwLock};

/// Guards the versions in the store. It holds the last batch that has forgotten any.
pub type VersionsLock = Arc<RwLock<Position>>;

/// One unbroken time in which this member answers reads, within one view. It is changed only under the core's lock.
pub struct Following {
    pub epoch: Epoch,
    /// The last batch that both our store and the coordinator's have applied.
    readable: AtomicU64,
    has_ended: AtomicBool,
    progress: Notify,
    versions: VersionsLock,
}

impl Following {
    pub fn new(epoch: Epoch, versions: VersionsLock) -> Self {
        Self { epoch, readable: 0.into(), has_ended: false.into(), progress: Notify::new(), versions }
    }

    pub fn advance(&self, readable: Position) {
        if self.readable.load(Ordering::Relaxed) < readable.0 {
            self.readable.store(readable.0, Ordering::Release);
            self.progress.notify_waiters();
        }
    }

    pub fn end(&self) {
        self.has_ended.store(true, Ordering::SeqCst);
        self.progress.notify_waiters();
    }
}

/// A read whose view has been confirmed.
pub struct ConfirmedRead {
    pub(crate) following: Arc<Following>,
    /// Every commit that was acknowledged before the read arrived is at or before this.
    pub(crate) includes: Position,
}

/// A position whose versions all stay in the store until this is dropped. It holds up the applier, so drop it soon.
pub struct ReadPoint {
    pub epoch: Epoch,
    pub position: Position,
    _versions: OwnedRwLockReadGuard<Position>,
}

impl ConfirmedRead {
    /// Waits for a position at which the read may be answered, or gives `None` if this member has left its view. The
    /// caller must bound the wait, since a batch may stay in doubt for any time.
    pub async fn point(&self) -> Option<ReadPoint> {
        let following = &self.following;
        loop {
            let progress = following.progress.notified();
            let versions = following.versions.clone().read_owned().await;
            let position = Position(following.readable.load(Ordering::Acquire));
            if following.has_ended.load(Ordering::SeqCst) {
                return None;
            } else if position >= self.includes.max(*versions) {
                return Some(ReadPoint { epoch: following.epoch, position, _versions: versions });
            }
            drop(versions);
            progress.await;
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn a_read_waits_until_its_position_is_past_the_last_batch_that_forgot_versions() {
        let following = Arc::new(Following::new(Epoch::default(), Arc::new(RwLock::new(Position(7)))));
        let read = ConfirmedRead { following: following.clone(), includes: Position(5) };
        let position_at = |readable| {
            following.advance(Position(readable));
            Some(read.point().now_or_never()?.map(|point| point.position.0))
        };
        assert_eq!([4, 6, 7].map(position_at), [None, None, Some(Some(7))]);
        following.end();
        assert_eq!(position_at(8), Some(None));
    }
}
