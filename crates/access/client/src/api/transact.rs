//! The retry loop of optimistic concurrency control: run the work, commit, and after a conflict back off and run it
//! again.
//!
//! Work runs again only when its transaction is known not to have committed, so it never takes effect twice.

use std::sync::Arc;

use pactfs_net::backoff;
use pactfs_types::{ErrorKind, Result};

use crate::data::pending_step::PendingStep;
use crate::txn::login::Login;
use crate::txn::owned::OwnedTxn;

/// Work that outlasts the timeout is still tried this often.
const TRIES_MIN: u32 = 8;

pub async fn transact<T, F>(
    login: &Arc<Login>,
    at: Option<String>,
    mut work: impl FnMut(Arc<OwnedTxn>) -> F,
) -> Result<T>
where
    F: Future<Output = Result<T>>,
{
    let (host, deadline, mut tries) = (&login.cluster.host, login.cluster.deadline(), 0);
    let mut lost = None;
    loop {
        let txn = OwnedTxn::begin(login, at.clone(), lost).await?;
        let error = match work(txn.clone()).await {
            Ok(value) => match txn.driver.commit(PendingStep::default()).await {
                Ok(()) => return Ok(value),
                Err(error) => error,
            },
            Err(error) => error,
        };
        txn.driver.abandon();
        (tries, lost) = (tries + 1, Some(txn.driver.id));
        let try_again = match error.kind {
            // The error may be from another transaction that `work` used, after it committed ours.
            _ if txn.driver.may_have_committed() => false,
            ErrorKind::Conflict => true,
            // A transaction that someone aborted on purpose stays aborted.
            ErrorKind::Expired => txn.session.has_expired().await,
            _ => false,
        };
        if !try_again || (tries >= TRIES_MIN && host.now() >= deadline) {
            return Err(error);
        }
        host.sleep(backoff::pause(host, tries)).await;
    }
}
