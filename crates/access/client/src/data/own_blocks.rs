//! A transaction's write buffer: its own blocks, from the first byte in memory to the receipts that go with its commit.
//!
//! Small writes are coalesced. Each is added to the end of an open block, and its operation goes to the coordinator
//! without waiting, although it names bytes that no datanode has yet. For example, three writes of 100 bytes to one
//! file become the pieces 0..100, 100..200 and 200..300 of one block.
//!
//! The block is sealed and uploaded when it is full, at a flush or commit, or when the client runs short of memory.
//! Only writes to the same file share a block, so that removing the file frees the block.
//!
//! A long stream is not gathered here. Its blocks go to the datanodes while they fill; see `streaming`.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use bytes::{Bytes, BytesMut};
use futures::channel::oneshot;
use futures::{StreamExt, TryStreamExt, stream};
use pactfs_host::Task;
use pactfs_types::checksum::SumKind;
use pactfs_types::config::{Layout, check_copies};
use pactfs_types::datanode::{PART_BYTES, ReadPermit};
use pactfs_types::delegation::Warrant;
use pactfs_types::op::{Op, Piece, Step};
use pactfs_types::ticket::{Receipt, Signed};
use pactfs_types::tokens::Token;
use pactfs_types::{BlockId, Error, Format, FsPath, Result, TxnId};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::{Notify, watch};

use super::absence::AbsenceWait;
use super::budgets::{HoldsOpenBlocks, MemoryPermit};
use super::fetch::BlockSource;
use super::gathering::{FillingBlock, GatheredPart, PartRoom, StreamWindow, StretchShare};
use super::pending_step::PendingStep;
use super::plane::DataPlane;
use super::restore::restore_block;
use super::streaming::BlockStream;
use super::tickets::Tickets;
use super::upload::BlockUpload;
use crate::link::errors::unexpected;

const RESTORES_AT_ONCE: usize = 4;

pub struct OwnBlocks {
    plane: Arc<DataPlane>,
    pub txn: TxnId,
    pub layout: Layout,
    /// Whether the datanodes take a block before its end is known.
    pub may_stream: bool,
    sum_kind: SumKind,
    session_uploads: watch::Sender<()>,
    pub tickets: Arc<Tickets>,
    state: Mutex<State>,
    progress: Notify,
}

#[derive(Default)]
struct State {
    /// By index.
    blocks: Vec<OwnBlock>,
    /// The open block of each file, by the path under which it was written.
    open: BTreeMap<FsPath, u32>,
    /// The sealed blocks that a commit would have to wait for.
    unsettled: BTreeSet<u32>,
    /// Why the transaction cannot commit.
    failure: Option<Error>,
}

struct OwnBlock {
    bytes: u32,
    copies: u8,
    content: BlockContent,
    /// Whether any operation names it.
    named: bool,
    need: BlockNeed,
    has_failed: bool,
    /// How much of it has been on two disks, if it is streamed.
    safe_bytes: Option<Arc<AtomicU32>>,
    receipts: Vec<Signed<Receipt>>,
    receipts_sent: usize,
    /// That of the stream which it belongs to, if any.
    window: Option<StreamWindow>,
}

/// Since format 3. Where the next part of a stream goes.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct StreamPlace {
    /// The block that has the stream's last part. If that takes no more, or there is none, a new one is begun.
    pub after: Option<u32>,
    pub copies: Option<u8>,
    pub ends_stream: bool,
}

/// What it means if a block cannot be stored.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum BlockNeed {
    /// The transaction fails.
    Required,
    /// Nothing, since its writer still has the bytes and asks [`OwnBlocks::is_stored`] before it names the block.
    Tentative,
}

enum BlockContent {
    Open(BytesMut, MemoryPermit),
    Filling {
        parts: FillingBlock,
        upload: Task,
    },
    /// A streamed block's `data` is never in memory all at once.
    Uploading {
        data: Option<Bytes>,
        _upload: Task,
    },
    Released,
}

/// Where a transaction finds bytes that it wrote itself.
pub enum OwnBytes {
    InMemory(Bytes),
    Stored,
}

impl OwnBlocks {
    pub fn new(
        plane: Arc<DataPlane>,
        txn: TxnId,
        warrant: Option<Warrant>,
        token: Option<Token>,
        layout: Layout,
        format: Format,
        session_uploads: watch::Sender<()>,
    ) -> Arc<Self> {
        let may_stream = format >= Format(3);
        let tickets = Arc::new(Tickets::new(plane.cluster.clone(), txn, warrant, token, may_stream));
        Arc::new(Self {
            plane,
            txn,
            layout,
            may_stream: may_stream && layout.block_bytes > PART_BYTES,
            sum_kind: if format >= Format(8) { SumKind::Keyed } else { SumKind::Plain },
            session_uploads,
            tickets,
            state: Mutex::default(),
            progress: Notify::new(),
        })
    }

    pub fn is_empty(&self) -> bool {
        self.state.lock().blocks.is_empty()
    }

    /// The bytes that are on their way, and not yet on two disks.
    pub fn uploading_bytes(&self) -> u64 {
        let state = self.state.lock();
        let is_uploading = |(index, block): &(u32, &OwnBlock)| {
            matches!(block.content, BlockContent::Filling { .. }) || state.unsettled.contains(index)
        };
        let left = |(_, block): (u32, &OwnBlock)| {
            u64::from(block.bytes.saturating_sub(block.safe_bytes.as_ref().map_or(0, |safe| safe.load(Relaxed))))
        };
        (0..).zip(&state.blocks).filter(is_uploading).map(left).sum()
    }

    pub async fn room_for(&self, pending_steps: &[PendingStep]) -> MemoryPermit {
        let bytes: usize = pending_steps.iter().flat_map(|step| &step.small_writes).map(|(_, data)| data.len()).sum();
        self.plane.budgets.buffer_room(bytes.min(self.plane.cluster.options.buffer_bytes_max as usize) as u32).await
    }

    pub async fn room_for_block(&self, block: &Bytes) -> MemoryPermit {
        self.plane.budgets.upload_room(block.len()).await
    }

    /// Asks for the first block's ticket in the background. If that fails, its upload asks again.
    pub fn prefetch_ticket(&self) {
        let (tickets, copies, cluster) = (self.tickets.clone(), self.layout.copies, &self.plane.cluster);
        let deadline = cluster.deadline();
        cluster.host.detach(async move { _ = tickets.get(0, copies, deadline).await });
    }

    /// Starts to upload a whole block.
    pub fn store(
        self: &Arc<Self>,
        data: Bytes,
        copies: Option<u8>,
        need: BlockNeed,
        room: MemoryPermit,
    ) -> Result<Piece> {
        let copies = copies.unwrap_or(self.layout.copies);
        check_copies(copies)?;
        if !(1..=self.layout.block_bytes as usize).contains(&data.len()) {
            return Err(Error::invalid(format!("a block has from 1 to {} bytes", self.layout.block_bytes)));
        }
        let mut state = self.state.lock();
        state.check()?;
        let bytes = data.len() as u32;
        let block_index = state.add(bytes, copies, BlockContent::Released);
        state.blocks[block_index as usize].need = need;
        self.start_upload(&mut state, block_index, data, room);
        Ok(Piece { block_index, offset: 0, bytes })
    }

    pub async fn room_for_part(&self, place: StreamPlace) -> PartRoom {
        let window = place.after.and_then(|index| self.state.lock().blocks.get(index as usize)?.window.clone());
        self.plane.streams.room(&window.unwrap_or_else(|| self.plane.streams.new_window())).await
    }

    /// Adds a part to a stream, and gives all that its block now has. Only a block's last part may be short.
    pub fn append(self: &Arc<Self>, place: StreamPlace, data: Bytes, room: PartRoom) -> Result<Piece> {
        let copies = place.copies.unwrap_or(self.layout.copies);
        check_copies(copies)?;
        let mut state = self.state.lock();
        state.check()?;
        let is_filling = |block: &&OwnBlock| matches!(block.content, BlockContent::Filling { .. });
        let filling =
            place.after.and_then(|index| Some((index, state.blocks.get(index as usize).filter(is_filling)?.bytes)));
        let offset = filling.map_or(0, |(_, bytes)| bytes);
        let full = PART_BYTES.min(self.layout.block_bytes - offset) as usize;
        if !self.may_stream || !(data.len() == full || place.ends_stream && (1..full).contains(&data.len())) {
            return Err(Error::invalid(format!("{} bytes are no part of a stream", data.len())));
        }
        let block_index = filling.map_or_else(|| self.begin_streamed(&mut state, copies), |(index, _)| index);
        let bytes = offset + data.len() as u32;
        let ends_block = place.ends_stream || bytes == self.layout.block_bytes;

        self.tickets.count(bytes - offset);
        let (plane, id, (done, compressed)) = (self.plane.clone(), self.id(block_index), oneshot::channel());
        let kind = self.sum_kind;
        self.plane
            .cluster
            .host
            .detach(async move { _ = done.send(plane.codec.compress_part(id, kind, offset, data).await) });
        let block = &mut state.blocks[block_index as usize];
        (block.bytes, block.window) = (bytes, Some(room.window.clone()));
        let BlockContent::Filling { parts, upload } = std::mem::replace(&mut block.content, BlockContent::Released)
        else {
            unreachable!("it was found or made so")
        };
        parts.add(GatheredPart { compressed, room }, ends_block);
        if ends_block {
            block.content = BlockContent::Uploading { data: None, _upload: upload };
            state.unsettled.insert(block_index);
        } else {
            block.content = BlockContent::Filling { parts, upload };
        }
        Ok(Piece { block_index, offset: 0, bytes })
    }

    fn begin_streamed(self: &Arc<Self>, state: &mut State, copies: u8) -> u32 {
        let index = state.add(0, copies, BlockContent::Released);
        let (parts, stretches) = self.plane.streams.begin_block(self.id(index));
        let (plane, tickets) = (self.plane.clone(), self.tickets.clone());
        let stream = BlockStream::new(plane, tickets, self.id(index), self.layout.block_bytes, self.sum_kind, copies);
        let (blocks, running) = (self.clone(), self.session_uploads.subscribe());
        state.blocks[index as usize].safe_bytes = Some(stream.safe_bytes.clone());
        let upload = self.plane.cluster.host.spawn(async move {
            let _held = running;
            if let Err(error) = stream.run(stretches, |last, room| blocks.conclude(index, last, room)).await {
                blocks.state.lock().fail(index, error);
                blocks.record(index, &[], true);
            }
        });
        state.blocks[index as usize].content = BlockContent::Filling { parts, upload };
        index
    }

    /// Lays the small writes of `pending_steps` in blocks, and gives the steps to send. Call it in the order in which
    /// the steps will run: that is how we know that a path still leads to the same file.
    pub fn complete(self: &Arc<Self>, pending_steps: Vec<PendingStep>, mut room: MemoryPermit) -> Result<Vec<Step>> {
        let mut state = self.state.lock();
        pending_steps.iter().try_for_each(|step| state.check_pieces(step))?;
        let mut steps = Vec::with_capacity(pending_steps.len());
        for PendingStep { mut ops, small_writes } in pending_steps {
            let mut small_writes = small_writes.into_iter().peekable();
            for (place, op) in ops.iter_mut().enumerate() {
                match op {
                    Op::Write { path, pieces, .. } => {
                        if let Some((_, data)) = small_writes.next_if(|(of, _)| *of == place) {
                            self.pack(&mut state, path, data, &mut room, pieces);
                        }
                        pieces.iter().for_each(|piece| state.blocks[piece.block_index as usize].named = true);
                    }
                    Op::Rename { .. }
                    | Op::Remove { .. }
                    | Op::Clone { .. }
                    | Op::CloneAt { .. }
                    | Op::CloneRangeAt { .. }
                    | Op::CloneRange { .. } => self.seal_all(&mut state),
                    _ => {}
                }
            }
            steps.push(ops);
        }
        if !state.open.is_empty() {
            self.plane.budgets.add_holder(self.txn, Arc::downgrade(self));
            if self.plane.budgets.is_buffer_awaited() {
                self.seal_all(&mut state);
            }
        }
        Ok(steps)
    }

    fn pack(
        self: &Arc<Self>,
        state: &mut State,
        path: &FsPath,
        mut data: Bytes,
        room: &mut MemoryPermit,
        pieces: &mut Vec<Piece>,
    ) {
        let full = self.layout.block_bytes.min(self.plane.cluster.options.buffer_bytes_max / 4).max(1);
        while !data.is_empty() {
            let open = state.open.get(path).copied();
            let offset = open.map_or(0, |index| state.blocks[index as usize].bytes);
            let taken = data.split_to(data.len().min((full - offset) as usize));
            let bytes = taken.len() as u32;
            let share = room.split(taken.len().min(room.num_permits())).expect("no more than there is");
            let block_index = match open {
                Some(index) => {
                    let block = &mut state.blocks[index as usize];
                    let BlockContent::Open(buffer, held) = &mut block.content else {
                        unreachable!("it is listed as open")
                    };
                    buffer.extend_from_slice(&taken);
                    held.merge(share);
                    block.bytes += bytes;
                    index
                }
                None => {
                    let index =
                        state.add(bytes, self.layout.copies, BlockContent::Open(BytesMut::from(&taken[..]), share));
                    state.open.insert(path.clone(), index);
                    index
                }
            };
            pieces.push(Piece { block_index, offset, bytes });
            if offset + bytes == full {
                state.open.remove(path);
                self.seal(state, block_index);
            }
        }
    }

    fn seal_all(self: &Arc<Self>, state: &mut State) {
        if !state.blocks.is_empty() {
            self.plane.budgets.remove_holder(self.txn);
        }
        for index in std::mem::take(&mut state.open).into_values() {
            self.seal(state, index);
        }
    }

    fn seal(self: &Arc<Self>, state: &mut State, index: u32) {
        match std::mem::replace(&mut state.blocks[index as usize].content, BlockContent::Released) {
            BlockContent::Open(buffer, room) => self.start_upload(state, index, buffer.freeze(), room),
            _ => unreachable!("it was listed as open"),
        }
    }

    /// The task keeps `self` alive, so the last copies are still made after a commit. `discard` cancels it.
    fn start_upload(self: &Arc<Self>, state: &mut State, index: u32, data: Bytes, room: MemoryPermit) {
        let block = &mut state.blocks[index as usize];
        self.tickets.count(block.bytes);
        let (blocks, copies, sent, running) =
            (self.clone(), block.copies, data.clone(), self.session_uploads.subscribe());
        let task = self.plane.cluster.host.spawn(async move {
            let _held = (room, running);
            let content = blocks.plane.codec.compress(blocks.id(index), blocks.sum_kind, sent).await;
            let (plane, tickets) = (blocks.plane.clone(), blocks.tickets.clone());
            let upload = BlockUpload::new(plane, tickets, blocks.id(index), content.into(), copies, Vec::new());
            blocks.conclude(index, upload, StretchShare::default()).await;
        });
        block.content = BlockContent::Uploading { data: Some(data), _upload: task };
        state.unsettled.insert(index);
    }

    /// Runs the upload that earns a block its receipts.
    async fn conclude(&self, index: u32, mut upload: BlockUpload, share: StretchShare) {
        let settled = upload.until_settled().await;
        if let Err(error) = settled {
            self.state.lock().fail(index, error);
        } else if !upload.is_finished() {
            self.record(index, upload.receipts(), false);
            upload.finish(share).await;
        }
        self.record(index, upload.receipts(), true);
    }

    fn record(&self, index: u32, receipts: &[Signed<Receipt>], finished: bool) {
        let mut state = self.state.lock();
        state.unsettled.remove(&index);
        // Otherwise it was discarded or restored meanwhile.
        if let Some(block @ OwnBlock { content: BlockContent::Uploading { .. }, .. }) =
            state.blocks.get_mut(index as usize)
        {
            block.receipts = receipts.to_vec();
            if finished {
                block.content = BlockContent::Released;
            }
        }
        drop(state);
        self.progress.notify_waiters();
    }

    /// Waits until every block begun so far has the receipts that a commit needs.
    pub async fn flush(self: &Arc<Self>) -> Result<()> {
        let begun = {
            let mut state = self.state.lock();
            self.seal_all(&mut state);
            state.blocks.len() as u32
        };
        self.wait_until(|state| state.failure.is_some() || state.unsettled.range(..begun).next().is_none()).await;
        self.state.lock().check()
    }

    /// Waits until a block's upload has succeeded or failed, and says which.
    pub async fn is_stored(&self, index: u32) -> bool {
        self.wait_until(|state| !state.unsettled.contains(&index)).await;
        self.state.lock().blocks.get(index as usize).is_some_and(|block| !block.has_failed)
    }

    async fn wait_until(&self, is_done: impl Fn(&State) -> bool) {
        loop {
            let progress = self.progress.notified();
            if is_done(&self.state.lock()) {
                return;
            }
            progress.await;
        }
    }

    /// As `flush`, but gives up the blocks that no operation names, such as those of a participant that was killed.
    pub async fn flush_named(self: &Arc<Self>) -> Result<()> {
        {
            let State { blocks, unsettled, .. } = &mut *self.state.lock();
            unsettled.retain(|&index| blocks[index as usize].named);
            blocks.iter_mut().filter(|block| !block.named).for_each(|block| block.content = BlockContent::Released);
        }
        self.progress.notify_waiters();
        self.flush().await
    }

    pub fn take_unsent_receipts(&self) -> Vec<Signed<Receipt>> {
        let mut unsent = Vec::new();
        for block in self.state.lock().blocks.iter_mut().filter(|block| block.named) {
            unsent.extend_from_slice(&block.receipts[block.receipts_sent..]);
            block.receipts_sent = block.receipts.len();
        }
        unsent
    }

    /// Gets new receipts for blocks whose old ones the coordinator no longer counts.
    pub async fn restore(&self, indexes: Vec<u32>) -> Result<()> {
        let restoring = stream::iter(indexes).map(|index| async move {
            // Its last copy, which is still on its way, may be the only one left.
            let is_streaming = |block: &OwnBlock| matches!(block.content, BlockContent::Uploading { data: None, .. });
            self.wait_until(|state| !state.blocks.get(index as usize).is_some_and(is_streaming)).await;
            let (copies, old, data) = {
                let mut state = self.state.lock();
                let block = state.blocks.get_mut(index as usize).ok_or_else(unexpected)?;
                let data = match std::mem::replace(&mut block.content, BlockContent::Released) {
                    BlockContent::Uploading { data, .. } => data,
                    _ => None,
                };
                (block.copies, block.receipts.clone(), data)
            };
            let receipts = restore_block(&self.plane, &self.tickets, self.id(index), copies, &old, data).await?;
            if let Some(block) = self.state.lock().blocks.get_mut(index as usize) {
                (block.receipts, block.receipts_sent) = (receipts, 0);
            }
            Ok(())
        });
        restoring.buffer_unordered(RESTORES_AT_ONCE).try_collect().await
    }

    /// Frees all memory and stops all uploads.
    pub fn discard(&self, why: Error) {
        let discarded = std::mem::replace(&mut *self.state.lock(), State { failure: Some(why), ..State::default() });
        if !discarded.open.is_empty() {
            self.plane.budgets.remove_holder(self.txn);
        }
        self.progress.notify_waiters();
    }

    pub fn find(&self, piece: Piece) -> Result<OwnBytes> {
        let state = self.state.lock();
        state.check()?;
        let range = piece.offset as usize..piece.offset as usize + piece.bytes as usize;
        Ok(match &state.holder_of(piece)?.content {
            BlockContent::Open(buffer, _) => OwnBytes::InMemory(Bytes::copy_from_slice(&buffer[range])),
            BlockContent::Uploading { data: Some(data), .. } => OwnBytes::InMemory(data.slice(range)),
            _ => OwnBytes::Stored,
        })
    }

    /// How to read back a block that `find` says is stored. Only after a miss do we ask whether it has been moved.
    pub async fn source(&self, index: u32, has_missed: bool) -> Result<BlockSource> {
        self.wait_until(|state| !state.unsettled.contains(&index)).await;
        let (bytes, copies, mut datanodes) = {
            let state = self.state.lock();
            state.check()?;
            let block = &state.blocks[index as usize];
            (block.bytes, block.copies, block.receipts.iter().map(|receipt| receipt.claim.datanode).collect())
        };
        if has_missed {
            self.plane.cluster.add_holders(self.id(index), &mut datanodes).await?;
        }
        let ticket = self.tickets.get(index, copies, self.plane.cluster.deadline()).await?;
        Ok(BlockSource {
            routed: None,
            bytes,
            datanodes,
            unlikely: Vec::new(),
            fragments: Vec::new(),
            permit: ReadPermit::Writer(ticket),
        })
    }

    /// For a read that begins now.
    pub fn absence_wait(&self) -> AbsenceWait {
        AbsenceWait::new(self.plane.cluster.clone(), self.tickets.began)
    }

    /// For when a datanode may have found our tickets too old.
    pub fn forget_tickets(&self) {
        self.tickets.forget();
    }

    fn id(&self, index: u32) -> BlockId {
        BlockId { txn: self.txn, index }
    }
}

impl HoldsOpenBlocks for OwnBlocks {
    fn seal_open_blocks(self: Arc<Self>) {
        self.seal_all(&mut self.state.lock());
    }
}

impl State {
    fn fail(&mut self, index: u32, error: Error) {
        if let Some(block) = self.blocks.get_mut(index as usize) {
            block.has_failed = true;
            if block.need == BlockNeed::Tentative {
                return;
            }
        }
        self.failure.get_or_insert(error);
    }

    fn check(&self) -> Result<()> {
        self.failure.clone().map_or(Ok(()), Err)
    }

    fn add(&mut self, bytes: u32, copies: u8, content: BlockContent) -> u32 {
        self.blocks.push(OwnBlock {
            bytes,
            copies,
            content,
            named: false,
            need: BlockNeed::Required,
            has_failed: false,
            safe_bytes: None,
            receipts: Vec::new(),
            receipts_sent: 0,
            window: None,
        });
        u32::try_from(self.blocks.len() - 1).expect("memory runs out long before block indexes do")
    }

    fn holder_of(&self, piece: Piece) -> Result<&OwnBlock> {
        let end = u64::from(piece.offset) + u64::from(piece.bytes);
        let block = self.blocks.get(piece.block_index as usize).filter(|block| end <= block.bytes.into());
        let block = block.filter(|block| !matches!(block.content, BlockContent::Filling { .. }));
        block.ok_or_else(|| Error::invalid("a write names bytes that this transaction has not staged"))
    }

    /// A bad piece is refused here, while that costs only its own step and not the commit.
    fn check_pieces(&self, step: &PendingStep) -> Result<()> {
        for op in &step.ops {
            if let Op::Write { pieces, .. } = op {
                pieces.iter().try_for_each(|&piece| self.holder_of(piece).map(drop))?;
            }
        }
        Ok(())
    }
}
