//! Atomic writes in two stages: the bytes go to datanodes first, and then one step names them.
//!
//! Bytes that no step names are garbage, which the cluster reclaims. So a writer that stops anywhere before that
//! step has changed nothing.

use bytes::{Bytes, BytesMut};
use pactfs_types::config::BLOCK_BYTES_MIN;
use pactfs_types::datanode::PART_BYTES;
use pactfs_types::op::{Op, Piece, WriteAt};
use pactfs_types::{Error, ErrorKind, FsPath, Result};

use super::backend::{Backend, Power};
use crate::data::own_blocks::StreamPlace;
use crate::data::pending_step::{HELD_BYTES_MAX, PendingStep};
use crate::join::protocol::BlockRules;

/// A write of up to this much shares a block with the transaction's other small writes to its file.
const SMALL_WRITE_BYTES_MAX: usize = 128 << 10;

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

    /// Its transaction, without the power to commit it.
    pub(super) fn transaction(&self) -> Backend {
        match &self.backend {
            Backend::Owned(owner, _) => Backend::Owned(owner.clone(), Power::Work),
            other => other.clone(),
        }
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
            staged = self.stager(None).finish_with(data).await?;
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
        let (Backend::Owned(owner, _), true) = (&self.backend, self.alone) else {
            return self.backend.apply(self.step).await;
        };
        let (session, committed) = (owner.session.clone(), self.commit().await);
        if committed.as_ref().is_err_and(|error| error.kind == ErrorKind::Expired) {
            // Or the next try would begin in the same session, whose end only its next renewal would show.
            session.has_expired().await;
        }
        committed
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

/// Cuts a stream of bytes into blocks, which go to datanodes in the background while they fill.
///
/// It holds one part of 1 MiB, and waits while 32 more are not yet on two disks, or the client's budget for all streams is
/// spent. A flush or commit waits for the blocks, and reports their failure. After an error, or a `write` that was
/// dropped halfway, drop the stager.
pub struct Stager {
    backend: Backend,
    copies: Option<u8>,
    /// The latest *unit*: a part, or a whole block where blocks cannot be streamed. It is handed over only once we know
    /// whether it is the last.
    held: HeldUnit,
    staged: Staged,
}

enum HeldUnit {
    /// As the writer gave it.
    Shared(Bytes),
    Gathered(BytesMut),
}

impl HeldUnit {
    fn len(&self) -> usize {
        match self {
            Self::Shared(data) => data.len(),
            Self::Gathered(buffer) => buffer.len(),
        }
    }

    /// A buffer that is begun has room for `expected_bytes`.
    fn gather(&mut self, data: &[u8], expected_bytes: usize) {
        match self {
            Self::Gathered(buffer) => buffer.extend_from_slice(data),
            Self::Shared(first) => {
                let mut buffer = BytesMut::with_capacity(expected_bytes.max(first.len() + data.len()));
                buffer.extend_from_slice(first);
                buffer.extend_from_slice(data);
                *self = Self::Gathered(buffer);
            }
        }
    }

    fn take(&mut self) -> Bytes {
        match std::mem::replace(self, Self::Shared(Bytes::new())) {
            Self::Shared(data) => data,
            Self::Gathered(buffer) => buffer.freeze(),
        }
    }
}

impl Stager {
    pub(crate) fn new(backend: Backend, copies: Option<u8>) -> Self {
        Self { backend, copies, held: HeldUnit::Shared(Bytes::new()), staged: Staged::default() }
    }

    /// Adds bytes. Whole parts of them are not copied.
    pub async fn write(&mut self, data: Bytes) -> Result<()> {
        self.add(data, false).await
    }

    /// Adds the last bytes, if there are any, without copying them where that is possible, and finishes.
    pub async fn finish_with(mut self, last: Bytes) -> Result<Staged> {
        self.add(last, true).await.map(|()| self.staged)
    }

    /// Starts to upload the last block, and gives the pieces for a write to name.
    pub async fn finish(self) -> Result<Staged> {
        self.finish_with(Bytes::new()).await
    }

    async fn add(&mut self, mut data: Bytes, is_last: bool) -> Result<()> {
        let rules = self.rules_for(&data).await?;
        let block_bytes = rules.block_bytes as usize;
        let unit_bytes_max = if rules.may_stream { PART_BYTES as usize } else { block_bytes };
        while !data.is_empty() {
            let offset = (self.staged.bytes % block_bytes as u64) as usize;
            let unit_bytes = unit_bytes_max.min(block_bytes - offset);
            match self.held.len() {
                held if held == unit_bytes => self.hand_over(rules, false).await?,
                // It is all in memory already, and in one piece it takes one fsync.
                0 if offset == 0 && (is_last || data.len() >= block_bytes) => {
                    let piece = self.backend.store(data.split_to(data.len().min(block_bytes)), self.copies).await?;
                    self.note(piece);
                }
                0 if is_last || data.len() >= unit_bytes => {
                    self.held = HeldUnit::Shared(data.split_to(data.len().min(unit_bytes)));
                }
                held => {
                    let expected_bytes = if self.staged.bytes > 0 { unit_bytes } else { 0 };
                    self.held.gather(&data.split_to(data.len().min(unit_bytes - held)), expected_bytes);
                }
            }
        }
        let ends_block = (self.staged.bytes + self.held.len() as u64).is_multiple_of(block_bytes as u64);
        if self.held.len() > 0 && (is_last || ends_block) { self.hand_over(rules, is_last).await } else { Ok(()) }
    }

    /// Learning the rules costs a participant a round trip, which bytes that fit in any block can spare.
    async fn rules_for(&self, data: &Bytes) -> Result<BlockRules> {
        if self.staged.bytes + ((self.held.len() + data.len()) as u64) < BLOCK_BYTES_MIN.into() {
            return Ok(BlockRules { block_bytes: BLOCK_BYTES_MIN, may_stream: false });
        }
        self.backend.block_rules().await
    }

    async fn hand_over(&mut self, rules: BlockRules, ends_stream: bool) -> Result<()> {
        let (after, copies, unit) = (self.staged.pieces.last().map(|it| it.block_index), self.copies, self.held.take());
        let piece = match rules.may_stream {
            true => self.backend.append(StreamPlace { after, copies, ends_stream }, unit).await?,
            false => self.backend.store(unit, copies).await?,
        };
        self.note(piece);
        Ok(())
    }

    /// `piece` is all that its block has so far.
    fn note(&mut self, piece: Piece) {
        let before = self.staged.pieces.pop_if(|last| last.block_index == piece.block_index);
        self.staged.bytes += u64::from(piece.bytes - before.map_or(0, |before| before.bytes));
        self.staged.pieces.push(piece);
    }
}
