//! The periodic review of what open transactions have stored, and of what pins keep, against their users' [quotas](crate::quotas).

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use pactfs_namespace::{ReadView, hoarded_bytes};

use crate::coordinator::Coordinator;
use crate::quotas::Hoard;
use crate::sessions::OpenTxn;

const REVIEW_EVERY: Duration = Duration::from_secs(1);
/// By then a client that is still writing has asked for tickets, and been told why it gets none.
const REVIEWS_BEFORE_ABORT: u32 = 10;
const HOARDS_LOOK_GAP: Duration = Duration::from_millis(250);
/// Counting hoards takes no more than this fraction of one thread's time.
const PAUSE_PER_COUNT: u32 = 10;

impl Coordinator {
    pub(super) async fn review_hoards_forever(self: Arc<Self>) {
        let (mut counted, mut count_due) = (BTreeMap::new(), self.host.now());
        loop {
            let began = self.host.now();
            if began >= count_due && self.hoard_bounds().is_some() {
                let pin_of = |open: Arc<OpenTxn>| (open.user.name.clone(), open.snapshot.lock().pin.snapshot.clone());
                let (store, open) =
                    (self.store.clone(), self.sessions.transactions().into_iter().map(pin_of).collect());
                let files = self.file_pins.clone();
                counted = self.host.blocking(move || hoarded_bytes(&store, open, |it| files.keepers(it))).await;
                count_due = self.host.now() + (self.host.now() - began) * PAUSE_PER_COUNT;
            }
            let mut hoards = BTreeMap::new();
            if let Some([much_now, much_later]) = self.hoard_bounds() {
                let large = counted.iter().filter(|(_, bytes)| **bytes > much_now);
                hoards
                    .extend(large.map(|(user, &bytes)| (user.clone(), Hoard { bytes, may_fit: bytes <= much_later })));
            } else {
                counted.clear();
            }
            *self.hoards.write() = hoards;
            self.host.sleep(HOARDS_LOOK_GAP).await;
        }
    }

    /// Half of the datanodes' room, in bytes of files: as it is, and as it may be once those that are away have returned.
    /// `None` unless more than the first is pinned.
    fn hoard_bounds(&self) -> Option<[u64; 2]> {
        let (space, returning_bytes) = self.block_manager.space_and_room_to_return()?;
        let room_bytes = space.free_bytes.saturating_add(space.awaiting_reclaim_bytes);
        let half = |bytes: u64| bytes / 2 / u64::from(self.config.layout.copies);
        (space.pinned_bytes > half(room_bytes))
            .then(|| [room_bytes, room_bytes.saturating_add(returning_bytes)].map(half))
    }

    pub(super) async fn review_overdrafts_forever(self: Arc<Self>) {
        loop {
            self.host.sleep(REVIEW_EVERY).await;
            let stored = self.block_manager.uncommitted_bytes().into_iter();
            let stored: Vec<_> = stored
                .filter_map(|(txn, bytes)| Some((self.sessions.get(txn.session)?.owner_of(txn.seq), txn, bytes)))
                .collect();
            let lasting = {
                let mut overdrafts = self.overdrafts.write();
                let stored = stored.iter().map(|(user, txn, bytes)| (&**user, *txn, *bytes));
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
