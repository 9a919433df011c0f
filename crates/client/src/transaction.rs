//! The handle of a transaction that this process owns.

use std::ops::Deref;
use std::path::Path;
use std::sync::Arc;

use pactfs_types::coordinator::{Outcome, Watch};
use pactfs_types::op::Step;
use pactfs_types::{Position, Result, TxnId};
use tokio::sync::Semaphore;

use crate::backend::{Backend, Edit, Power};
use crate::driver::Driver;
use crate::{Commands, Files, Sharing};

/// A transaction: one snapshot, and changes that nobody else sees before it commits.
///
/// It dereferences to [`Files`]. Clones share it, and many tasks may use it at once; their calls then share
/// requests. It aborts when the last clone, and everything made from one, is dropped.
#[derive(Clone)]
pub struct Transaction {
    driver: Arc<Driver>,
    files: Files,
}

/// Held by all that a user can reach, and by none of our background tasks.
pub(crate) struct Owner(pub Arc<Driver>);

impl Drop for Owner {
    fn drop(&mut self) {
        self.0.abandon();
    }
}

impl Transaction {
    pub(crate) fn new(driver: Arc<Driver>) -> Self {
        Self { files: Files(Backend::Owned(Arc::new(Owner(driver.clone())), Power::Commit)), driver }
    }

    pub(crate) fn driver(&self) -> &Arc<Driver> {
        &self.driver
    }

    pub fn id(&self) -> TxnId {
        self.driver.id
    }

    /// The position that it reads at, once a request has been answered.
    pub fn snapshot(&self) -> Option<Position> {
        self.driver.snapshot()
    }

    /// Has it take its snapshot now, if it has none.
    pub async fn with_snapshot(self) -> Result<Self> {
        self.run_steps(Vec::new()).await.map(|_| self)
    }

    /// Ends the transaction, whatever the result. Once begun, a commit goes on even if this future is dropped, and
    /// calling again gives the same result.
    pub async fn commit(&self) -> Result<()> {
        self.commit_with(Step::new()).await
    }

    /// Runs `last` and commits in one request, or aborts with the error of the operation that failed.
    ///
    /// If this is the transaction's first request, the coordinator itself runs it again after a conflict.
    /// [`Change::commit`](crate::Change::commit) does the same for operations that bring bytes.
    pub async fn commit_with(&self, last: Step) -> Result<()> {
        self.driver.commit(Edit::from(last)).await
    }

    /// Gives `Committed` if a commit came first, and `Aborted` once that is final.
    pub async fn abort(&self) -> Result<Outcome> {
        self.driver.abort().await
    }

    /// Has it end with its conflict within a second or two of a change to what it read, rather than at its commit.
    /// That is for long work, whose owner waits on [`Self::ended`] to stop it.
    pub fn watch(&self, watch: Watch) {
        self.driver.session.watcher.add(&self.driver, watch);
    }

    /// If it ends without committing, `call` is made before any of its operations fails for that. So its owner can stop
    /// those who would make them. It must not use the transaction.
    pub fn before_failing(&self, call: impl FnOnce() + Send + 'static) {
        self.driver.before_failing(Box::new(call));
    }

    /// Resolves when the transaction is over: with `Ok` if it committed, or else with the reason. A transaction that
    /// someone else aborted, or whose session expired, is noticed within seconds.
    pub async fn ended(&self) -> Result<()> {
        self.driver.ended().await
    }

    /// Lets other processes [join](Files::join) this transaction through a new Unix socket, until the result is
    /// dropped. Whoever can open the socket has the transaction's rights, so put it in a private folder. Children
    /// find it through [`TRANSACTION_VARIABLE`](crate::TRANSACTION_VARIABLE). Give them
    /// [`TRANSACTION_CLUSTER_VARIABLE`](crate::TRANSACTION_CLUSTER_VARIABLE) too, or the cluster that they inherit is taken
    /// for this one. It needs a tokio runtime.
    pub fn share(&self, socket: impl AsRef<Path>) -> Result<Sharing> {
        Sharing::start(self.clone(), socket.as_ref(), None, Arc::new(Semaphore::new(Semaphore::MAX_PERMITS)))
    }

    /// As [`Self::share`], and runs the commands that [couriers](crate::Courier) bring. `pool` has a permit for
    /// each byte that the participants of all transactions may make this process hold, beyond a little for each.
    pub fn share_with_couriers(
        &self,
        socket: impl AsRef<Path>,
        commands: Commands,
        pool: Arc<Semaphore>,
    ) -> Result<Sharing> {
        Sharing::start(self.clone(), socket.as_ref(), Some(commands), pool)
    }

    /// This transaction as a [`Files`], which can neither commit nor abort it.
    pub fn files(&self) -> Files {
        let Backend::Owned(owner, _) = &self.files.0 else { unreachable!("a transaction is its own") };
        Files(Backend::Owned(owner.clone(), Power::Work))
    }

    /// Gives up the only handle that could commit a new transaction.
    pub(crate) fn never_committed(self) -> Files {
        self.driver.never_commit();
        self.files()
    }
}

impl Deref for Transaction {
    type Target = Files;

    fn deref(&self) -> &Files {
        &self.files
    }
}
