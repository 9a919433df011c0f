//! The guard of a transaction that this process owns. Making one begins the transaction, and dropping it aborts.

use std::sync::Arc;

use pactfs_types::coordinator::Start;
use pactfs_types::{Result, TxnId};

use super::driver::Driver;
use super::login::Login;
use super::session::ClientSession;

/// Held by all that a user can reach, and by none of our background tasks. Dropping it aborts the transaction.
pub struct OwnedTxn {
    pub driver: Arc<Driver>,
    pub session: Arc<ClientSession>,
    pub login: Arc<Login>,
}

impl OwnedTxn {
    /// `at` names a snapshot to read. `lost` is an earlier try at the same work.
    pub async fn begin(login: &Arc<Login>, at: Option<String>, lost: Option<TxnId>) -> Result<Arc<Self>> {
        let session = login.session().await?;
        let start = match (at, lost) {
            (Some(snapshot), _) => Start::Named(snapshot),
            (None, Some(lost)) if lost.session == session.id => Start::Retry { lost_seq: lost.seq },
            (None, _) => Start::Fresh,
        };
        Ok(Self::new(login, session, start))
    }

    /// Begins a transaction that will never commit. The coordinator knows that, and does not wait for it as for a
    /// writer.
    pub async fn begin_reader(login: &Arc<Login>, at: Option<String>) -> Result<Arc<Self>> {
        let reader = Self::new(login, login.session().await?, at.map_or(Start::Reader, Start::Named));
        reader.session.add_reader(&reader.driver);
        Ok(reader)
    }

    fn new(login: &Arc<Login>, session: Arc<ClientSession>, start: Start) -> Arc<Self> {
        let driver = login.begin(&session, start);
        Arc::new(Self { driver, session, login: login.clone() })
    }
}

impl Drop for OwnedTxn {
    fn drop(&mut self) {
        self.driver.abandon();
    }
}
