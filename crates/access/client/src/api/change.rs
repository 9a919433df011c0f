//! Atomic writes in two stages: the bytes go to datanodes first, and then one step names them.
//!
//! Bytes that no step names are garbage, which the cluster reclaims. So a writer that stops anywhere before that
//! step has changed nothing.

use bytes::{Bytes, BytesMut};
use pactfs_types::config::BLOCK_BYTES_MIN;
use pactfs_types::op::{Op, Piece, WriteAt};
use pactfs_types::{Error, FsPath, Result};

use super::backend::{Backend, Power};
use crate::data::pending_step::{HELD_BYTES_MAX, PendingStep};

/// A write of up to this much shares a block with the transaction's other small writes to its file.
const SMALL_WRITE_BYTES_MAX: usize = 128 << 10;
/// A stream this long gets a whole block's buffer at once, since the allocator is likely to have one to spare.
const LONG_STREAM_BYTES_MIN: usize = 2 << 20;

/// Operations and bytes that take effect together, in one request, or not at all. Dropping it changes nothing.
pub struct Change {
    backend: Backend,
    /// Whether the transaction was begun for this change alone.
    alone: bool,
    step: PendingStep,
    held_bytes: usize,
}

impl Change {
    pub(crate) async fn new(backend: &Backend) -> Result<Self> {
        let (backend, alone) = match backend {
            Backend::Autocommit(autocommit) => (Backend::Owned(autocommit.begin().await?, Power::Commit), true),
            _ => (backend.clone(), false),
        };
        Ok(Self { backend, alone, step: PendingStep::default(), held_bytes: 0 })
    }

    pub(super) fn alone_in(txn: std::sync::Arc<crate::txn::owned::OwnedTxn>) -> Self {
        Self { backend: Backend::Owned(txn, Power::Commit), alone: true, step: PendingStep::default(), held_bytes: 0 }
    }

    /// The transaction that was begun for this change alone, if one was.
    pub fn own_transaction(&self) -> Option<pactfs_types::TxnId> {
        if let (Backend::Owned(owner, _), true) = (&self.backend, self.alone) { Some(owner.driver.id) } else { None }
    }

    /// Adds an operation that brings no bytes.
    pub fn push(&mut self, op: Op) {
        self.step.ops.push(op);
    }

    /// Adds a write to a file that exists by then.
    pub async fn write(&mut self, path: &FsPath, at: WriteAt, data: Bytes) -> Result<()> {
        let mut staged = Staged::default();
        if data.len() <= SMALL_WRITE_BYTES_MAX && self.held_bytes + data.len() <= HELD_BYTES_MAX {
            self.held_bytes += data.len();
            self.step.small_writes.push((self.step.ops.len(), data));
        } else {
            let mut stager = self.stager(None);
            stager.write_last(data).await?;
            staged = stager.staged;
        }
        self.push(staged.write_op(path, at));
        Ok(())
    }

    /// Starts to store a stream of bytes for this change to name, with this many copies or the cluster's usual
    /// number. Several may run at once.
    pub fn stager(&self, copies: Option<u8>) -> Stager {
        Stager::new(self.backend.clone(), copies)
    }

    /// Says that bytes will follow shortly, so that a round trip to the coordinator can be made meanwhile.
    pub fn expect_bytes(&self) {
        if let (Backend::Owned(owner, _), true) = (&self.backend, self.alone) {
            owner.driver.blocks.prefetch_ticket();
        }
    }

    /// Makes the change: within the transaction that it came from, or else as a transaction of its own.
    pub async fn apply(self) -> Result<()> {
        if self.alone { self.commit().await } else { self.backend.apply(self.step).await }
    }

    /// Makes the change and commits its transaction in the same request, as
    /// [`Transaction::commit_with`](crate::Transaction::commit_with) does. A participant cannot, nor can
    /// [`Transaction::files`](crate::Transaction::files).
    pub async fn commit(self) -> Result<()> {
        match &self.backend {
            Backend::Owned(owner, Power::Commit) => owner.driver.commit(self.step).await,
            _ => Err(Error::denied("only the owner of a transaction can commit it")),
        }
    }
}

impl Extend<Op> for Change {
    fn extend<I: IntoIterator<Item = Op>>(&mut self, ops: I) {
        self.step.ops.extend(ops);
    }
}

/// Bytes that one transaction has stored, or is storing, for one file.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Staged {
    pub pieces: Vec<Piece>,
    pub bytes: u64,
}

impl Staged {
    /// The operation that puts these bytes in a file that exists by then.
    pub fn write_op(self, path: &FsPath, at: WriteAt) -> Op {
        Op::Write { path: path.clone(), at, pieces: self.pieces }
    }
}

/// Cuts a stream of bytes into blocks, which go to datanodes in parallel and in the background.
///
/// It holds at most one block, and waits while the client's upload budget is spent. A flush or commit waits for the
/// blocks, and reports their failure. After an error, or a `write` that was dropped halfway, drop the stager.
pub struct Stager {
    backend: Backend,
    copies: Option<u8>,
    unfinished_block: BytesMut,
    staged: Staged,
}

impl Stager {
    pub(crate) fn new(backend: Backend, copies: Option<u8>) -> Self {
        Self { backend, copies, unfinished_block: BytesMut::new(), staged: Staged::default() }
    }

    /// Adds bytes. Whole blocks of them are not copied.
    pub async fn write(&mut self, mut data: Bytes) -> Result<()> {
        let block_bytes = self.block_bytes_for(&data).await?;
        while !data.is_empty() {
            let taken = data.split_to(data.len().min(block_bytes - self.unfinished_block.len()));
            if taken.len() == block_bytes {
                self.store(taken).await?;
                continue;
            }
            if self.staged.bytes > 0 || self.unfinished_block.len() >= LONG_STREAM_BYTES_MIN {
                self.unfinished_block.reserve(block_bytes - self.unfinished_block.len());
            }
            self.unfinished_block.extend_from_slice(&taken);
            if self.unfinished_block.len() == block_bytes {
                self.store_unfinished().await?;
            }
        }
        Ok(())
    }

    /// Adds the last bytes, if there are any, without copying them where that is possible, and finishes.
    pub async fn finish_with(mut self, last: Bytes) -> Result<Staged> {
        self.write_last(last).await.map(|()| self.staged)
    }

    /// Starts to upload the last block, and gives the pieces for a write to name.
    pub async fn finish(self) -> Result<Staged> {
        self.finish_with(Bytes::new()).await
    }

    async fn write_last(&mut self, mut data: Bytes) -> Result<()> {
        if !self.unfinished_block.is_empty() {
            self.write(data).await?;
            return self.store_unfinished().await;
        }
        let block_bytes = self.block_bytes_for(&data).await?;
        while !data.is_empty() {
            self.store(data.split_to(data.len().min(block_bytes))).await?;
        }
        Ok(())
    }

    /// Learning the block size costs a participant a round trip, which bytes that fit in any block can spare.
    async fn block_bytes_for(&self, data: &Bytes) -> Result<usize> {
        let fits_any = self.unfinished_block.len() + data.len() < BLOCK_BYTES_MIN as usize;
        Ok(if fits_any { BLOCK_BYTES_MIN } else { self.backend.block_bytes().await? } as usize)
    }

    async fn store_unfinished(&mut self) -> Result<()> {
        let block = std::mem::take(&mut self.unfinished_block).freeze();
        if block.is_empty() { Ok(()) } else { self.store(block).await }
    }

    async fn store(&mut self, block: Bytes) -> Result<()> {
        let piece = self.backend.store(block, self.copies).await?;
        self.staged.bytes += u64::from(piece.bytes);
        self.staged.pieces.push(piece);
        Ok(())
    }
}
