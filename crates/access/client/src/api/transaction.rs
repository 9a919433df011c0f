//! The handle of a transaction that this process owns.

use std::ops::Deref;
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::BoxFuture;
use pactfs_types::coordinator::{Outcome, Watch};
use pactfs_types::op::{Answer, Op, Step};
use pactfs_types::used_rows::UsedRows;
use pactfs_types::{Error, Position, Result, TxnId};
use tokio::sync::Semaphore;

use super::backend::{Backend, Power};
use super::change::Staged;
use super::files::Files;
use crate::data::own_blocks::BlockNeed;
use crate::data::pending_step::PendingStep;
use crate::join::courier::Courier;
use crate::join::sharing::Sharing;
use crate::txn::owned::OwnedTxn;
use crate::txn::waits::WaitMeter;

/// Runs a courier's command on these files. Dropping the courier unused leaves the command to the whole program.
pub type Commands = Arc<dyn Fn(Courier, Files) -> BoxFuture<'static, ()> + Send + Sync>;

/// A transaction: one snapshot, and changes that nobody else sees before it commits.
///
/// It dereferences to [`Files`]. Clones share it, and many tasks may use it at once; their calls then share
/// requests. It aborts when the last clone, and everything made from one, is dropped.
#[derive(Clone)]
pub struct Transaction {
    owned: Arc<OwnedTxn>,
    files: Files,
}

impl Transaction {
    pub(crate) fn new(owned: Arc<OwnedTxn>) -> Self {
        Self { files: Files(Backend::Owned(owned.clone(), Power::Commit)), owned }
    }

    /// The id to give [`Client::outcome`](crate::Client::outcome), if the outcome of its commit is unknown.
    pub fn id(&self) -> TxnId {
        self.owned.driver.id
    }

    /// The position that it reads at, once a request has been answered.
    pub fn snapshot(&self) -> Option<Position> {
        self.owned.driver.snapshot()
    }

    /// Tells what it has waited for, also after it has ended.
    pub fn wait_meter(&self) -> WaitMeter {
        self.owned.driver.waits.clone()
    }

    /// Says that it is about to store bytes, so that their tickets can be fetched meanwhile.
    pub fn expect_bytes(&self) {
        self.owned.driver.blocks.prefetch_ticket();
    }

    /// A gauge of the bytes that it has taken and that are not yet safe on datanodes. It does not keep the transaction alive.
    pub fn uploading_bytes(&self) -> impl Fn() -> u64 + Send + Sync + use<> {
        let blocks = Arc::downgrade(&self.owned.driver.blocks);
        move || blocks.upgrade().map_or(0, |blocks| blocks.uploading_bytes())
    }

    /// Takes its snapshot now, if it has none.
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
        self.owned.driver.commit(PendingStep::from(last)).await
    }

    /// As [`Self::commit_with`], and gives the answers to `last`, unless they were lost in a failover.
    pub async fn commit_with_answers(&self, last: Step) -> Result<Option<Vec<Answer>>> {
        self.commit_with(last).await.map(|()| self.owned.driver.take_last_answers())
    }

    /// Gives `Committed` if a commit came first, and `Aborted` once that is final.
    pub async fn abort(&self) -> Result<Outcome> {
        self.owned.driver.abort().await
    }

    /// Makes it fail with a conflict within a second or two of a change to what it read, rather than at its commit.
    /// That is for long work, whose owner waits on [`Self::ended`] to stop it.
    pub fn watch(&self, watch: Watch) {
        self.owned.driver.watch(watch);
    }

    /// If it ends without committing, `call` is made before any operation fails for that reason. So the owner can stop
    /// its participants before they see an error. `call` must not use the transaction.
    pub fn before_failing(&self, call: impl FnOnce() + Send + 'static) {
        self.owned.driver.before_failing(Box::new(call));
    }

    /// Resolves when the transaction is over: with `Ok` if it committed, or else with the reason. A transaction that
    /// someone else aborted, or whose session expired, is noticed within seconds.
    pub async fn ended(&self) -> Result<()> {
        self.owned.driver.ended().await
    }

    /// Lets other processes [join](Files::join) this transaction through a new Unix socket, until the result is
    /// dropped. Whoever can open the socket has the transaction's rights, so put it in a private folder. Children
    /// find it through [`TRANSACTION_VARIABLE`](crate::TRANSACTION_VARIABLE). Give them
    /// [`TRANSACTION_CLUSTER_VARIABLE`](crate::TRANSACTION_CLUSTER_VARIABLE) too, or the cluster that they inherit is
    /// taken for this one. It needs a tokio runtime.
    pub fn share(&self, socket: impl AsRef<Path>) -> Result<Sharing> {
        Sharing::start(self.owned.clone(), socket.as_ref(), None, Arc::new(Semaphore::new(Semaphore::MAX_PERMITS)))
    }

    /// As [`Self::share`], and runs the commands that [couriers](crate::Courier) bring. `pool` has a permit for
    /// each byte that the participants of all transactions may make this process hold, beyond a little for each.
    pub fn share_with_couriers(
        &self,
        socket: impl AsRef<Path>,
        commands: Commands,
        pool: Arc<Semaphore>,
    ) -> Result<Sharing> {
        let run = move |courier, participant| commands(courier, Files(Backend::Joined(participant)));
        Sharing::start(self.owned.clone(), socket.as_ref(), Some(Box::new(run)), pool)
    }

    /// Starts to upload bytes that may never be wanted, and that the caller can read again. If that fails the
    /// transaction goes on, so ask [`Self::is_stored`] before writing them to a file.
    pub async fn stage_tentatively(&self, data: Bytes) -> Result<Staged> {
        let mut pieces = Vec::new();
        for block in data.chunks(self.owned.session.layout.block_bytes as usize) {
            pieces.push(self.owned.driver.store(data.slice_ref(block), None, BlockNeed::Tentative).await?);
        }
        Ok(Staged { pieces, bytes: data.len() as u64 })
    }

    /// Waits until the upload of these bytes has succeeded or failed, and says which.
    pub async fn is_stored(&self, staged: &Staged) -> bool {
        for piece in &staged.pieces {
            if !self.owned.driver.blocks.is_stored(piece.block_index).await {
                return false;
            }
        }
        true
    }

    /// Whether it has so far only read and written a few files by their paths. It has then used few rows, and made no link.
    pub fn is_plain(&self) -> bool {
        self.owned.driver.is_plain()
    }

    /// The rows that it has read and written so far, unless they are too many to tell.
    pub async fn used_rows(&self) -> Result<Option<UsedRows>> {
        match self.run(vec![Op::DescribeRows]).await?.pop() {
            Some(Answer::Rows(rows)) => Ok(rows.map(|rows| *rows)),
            _ => Err(Error::unavailable("an answer is missing")),
        }
    }

    /// This transaction as a [`Files`], which can neither commit nor abort it.
    pub fn files(&self) -> Files {
        Files(Backend::Owned(self.owned.clone(), Power::Work))
    }
}

impl Deref for Transaction {
    type Target = Files;

    fn deref(&self) -> &Files {
        &self.files
    }
}
