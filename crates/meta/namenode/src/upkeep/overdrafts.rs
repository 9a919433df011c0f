//! The periodic review of what open transactions have stored, and of what pins keep, against their users' [quotas](crate::quotas).

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use pactfs_namespace::{ReadView, hoarded_bytes};

use crate::coordinator::Coordinator;
use crate::sessions::OpenTxn;

const REVIEW_EVERY: Duration = Duration::from_secs(1);
/// By then a client that is still writing has asked for tickets, and been told why it gets none.
const REVIEWS_BEFORE_ABORT: u32 = 10;
const HOARDS_LOOK_GAP: Duration = Duration::from_millis(250);
/// Counting hoards takes no more than this fraction of one thread's time.
const PAUSE_PER_COUNT: u32 = 10;

impl Coordinator {
    pub(super) async fn review_hoards_forever(self: Arc<Self>) {
        loop {
            let (began, mut hoards) = (self.host.now(), Default::default());
            if let Some(much_bytes) = self.half_the_room_if_more_is_pinned() {
                let pin_of =
                    |open: Arc<OpenTxn>| (open.session.user.name.clone(), open.snapshot.lock().pin.snapshot.clone());
                let (store, open) =
                    (self.store.clone(), self.sessions.transactions().into_iter().map(pin_of).collect());
                hoards = self.host.blocking(move || hoarded_bytes(&store, open)).await;
                hoards.retain(|_, bytes| *bytes > much_bytes);
            }
            *self.hoards.write() = hoards;
            self.host.sleep(HOARDS_LOOK_GAP.max((self.host.now() - began) * PAUSE_PER_COUNT)).await;
        }
    }

    /// In bytes of files. A datanode that is away may bring its room back, so nobody is stopped while that is unknown.
    fn half_the_room_if_more_is_pinned(&self) -> Option<u64> {
        let (space, _) = self.block_manager.space_with_absent()?;
        let room_bytes = space.free_bytes.saturating_add(space.awaiting_reclaim_bytes);
        Some(room_bytes / 2 / u64::from(self.config.layout.copies)).filter(|&half| space.pinned_bytes > half)
    }

    pub(super) async fn review_overdrafts_forever(self: Arc<Self>) {
        loop {
            self.host.sleep(REVIEW_EVERY).await;
            let stored = self.block_manager.uncommitted_bytes().into_iter();
            let stored: Vec<_> =
                stored.filter_map(|(txn, bytes)| Some((self.sessions.get(txn.session)?, txn, bytes))).collect();
            let lasting = {
                let mut overdrafts = self.overdrafts.write();
                let stored = stored.iter().map(|(session, txn, bytes)| (&*session.user, *txn, *bytes));
                overdrafts.review(ReadView::newest(&self.store), stored);
                overdrafts.lasting(REVIEWS_BEFORE_ABORT)
            };
            join_all(lasting.into_iter().map(|txn| {
                tracing::warn!(%txn, "aborting a transaction that has stored far more than its user's quota");
                self.abort(txn)
            }))
            .await;
        }
    }
}
