//! The periodic review of what open transactions have stored, against their users' [quotas](crate::quotas).

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use pactfs_namespace::ReadView;

use crate::coordinator::Coordinator;

const REVIEW_EVERY: Duration = Duration::from_secs(1);
/// By then a client that is still writing has asked for tickets, and been told why it gets none.
const REVIEWS_BEFORE_ABORT: u32 = 10;

impl Coordinator {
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
