//! A transaction's own blocks, from the first byte in memory to the receipts that ride with its commit.
//!
//! A small write is laid at the end of an open block, and its operation goes to the coordinator at once, naming
//! bytes that no datanode has yet. The block is sealed and uploaded when it is full, at a flush or commit, or when
//! the client runs short of memory. Only writes to one file share a block, so that removing the file frees it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Weak};

use bytes::{Bytes, BytesMut};
use futures::{StreamExt, TryStreamExt, stream};
use pactfs_host::Task;
use pactfs_types::config::{Layout, check_copies};
use pactfs_types::datanode::ReadPermit;
use pactfs_types::op::{Op, Piece, Step};
use pactfs_types::ticket::{Receipt, Signed};
use pactfs_types::{BlockId, Error, FsPath, Result, TxnId};
use parking_lot::Mutex;
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore, watch};

use crate::Options;
use crate::backend::Edit;
use crate::cluster::{Cluster, unexpected};
use crate::fetch::Source;
use crate::tickets::Tickets;
use crate::upload::{self, Upload};

const RESTORES_AT_ONCE: usize = 4;

/// A share of a memory budget, given back when the bytes that it stands for are freed.
type Room = OwnedSemaphorePermit;

/// The client's memory for block bytes. Streams have a budget of their own, or one large `put` would keep every
/// other transaction from packing its small writes.
pub struct Budgets {
    buffer: Arc<Semaphore>,
    upload: Arc<Semaphore>,
    /// While anyone waits for `buffer` no block stays open, since only uploading one gives its room back.
    waiting_for_buffer: AtomicUsize,
    with_open_blocks: Mutex<BTreeMap<TxnId, Weak<Blocks>>>,
}

impl Budgets {
    pub fn new(options: &Options) -> Self {
        Self {
            buffer: Arc::new(Semaphore::new(options.buffer_bytes_max as usize)),
            upload: Arc::new(Semaphore::new(options.upload_bytes_max as usize)),
            waiting_for_buffer: AtomicUsize::new(0),
            with_open_blocks: Mutex::default(),
        }
    }

    async fn buffer_room(&self, bytes: u32) -> Room {
        struct Waiting<'a>(&'a AtomicUsize);
        impl Drop for Waiting<'_> {
            fn drop(&mut self) {
                self.0.fetch_sub(1, Ordering::SeqCst);
            }
        }

        if let Ok(room) = self.buffer.clone().try_acquire_many_owned(bytes) {
            return room;
        }
        self.waiting_for_buffer.fetch_add(1, Ordering::SeqCst);
        let _waiting = Waiting(&self.waiting_for_buffer);
        let holders = std::mem::take(&mut *self.with_open_blocks.lock());
        for blocks in holders.values().filter_map(Weak::upgrade) {
            blocks.seal_all(&mut blocks.state.lock());
        }
        self.buffer.clone().acquire_many_owned(bytes).await.expect("budgets are never closed")
    }
}

pub struct Blocks {
    cluster: Arc<Cluster>,
    txn: TxnId,
    layout: Layout,
    session_uploads: watch::Sender<()>,
    tickets: Arc<Tickets>,
    state: Mutex<State>,
    progress: Notify,
}

#[derive(Default)]
struct State {
    /// By index.
    blocks: Vec<Block>,
    /// The open block of each file, by the path under which it was written.
    open: BTreeMap<FsPath, u32>,
    /// The sealed blocks that a commit would have to wait for.
    unsettled: BTreeSet<u32>,
    /// Why the transaction cannot commit.
    failure: Option<Error>,
}

struct Block {
    bytes: u32,
    copies: u8,
    content: Content,
    /// Whether any operation names it.
    named: bool,
    receipts: Vec<Signed<Receipt>>,
    receipts_sent: usize,
}

enum Content {
    Open(BytesMut, Room),
    Uploading { data: Bytes, _upload: Task },
    Released,
}

/// Where a transaction finds bytes that it wrote itself.
pub enum OwnBytes {
    InMemory(Bytes),
    Stored,
}

impl Blocks {
    pub fn new(cluster: Arc<Cluster>, txn: TxnId, layout: Layout, session_uploads: watch::Sender<()>) -> Arc<Self> {
        let tickets = Arc::new(Tickets::new(cluster.clone(), txn));
        Arc::new(Self {
            cluster,
            txn,
            layout,
            session_uploads,
            tickets,
            state: Mutex::default(),
            progress: Notify::new(),
        })
    }

    pub fn is_empty(&self) -> bool {
        self.state.lock().blocks.is_empty()
    }

    pub async fn room_for(&self, edits: &[Edit]) -> Room {
        let bytes: usize = edits.iter().flat_map(|edit| &edit.small_writes).map(|(_, data)| data.len()).sum();
        self.cluster.budgets.buffer_room(bytes.min(self.cluster.options.buffer_bytes_max as usize) as u32).await
    }

    pub async fn room_for_block(&self, block: &Bytes) -> Room {
        let weight = block.len().min(self.cluster.options.upload_bytes_max as usize / 3) as u32;
        self.cluster.budgets.upload.clone().acquire_many_owned(weight).await.expect("budgets are never closed")
    }

    /// Starts to upload a whole block.
    pub fn store(self: &Arc<Self>, data: Bytes, copies: Option<u8>, room: Room) -> Result<Piece> {
        let copies = copies.unwrap_or(self.layout.copies);
        check_copies(copies)?;
        if !(1..=self.layout.block_bytes as usize).contains(&data.len()) {
            return Err(Error::invalid(format!("a block has from 1 to {} bytes", self.layout.block_bytes)));
        }
        let mut state = self.state.lock();
        state.check()?;
        let bytes = data.len() as u32;
        let block_index = state.add(bytes, copies, Content::Released);
        self.start_upload(&mut state, block_index, data, room);
        Ok(Piece { block_index, offset: 0, bytes })
    }

    /// Lays the small writes of `edits` in blocks, and gives the steps to send. Call it in the order in which the
    /// steps will run: that is how we know that a path still leads to the same file.
    pub fn complete(self: &Arc<Self>, edits: Vec<Edit>, mut room: Room) -> Result<Vec<Step>> {
        let mut state = self.state.lock();
        edits.iter().try_for_each(|edit| state.check_edit(edit))?;
        let mut steps = Vec::with_capacity(edits.len());
        for Edit { mut ops, small_writes } in edits {
            let mut small_writes = small_writes.into_iter().peekable();
            for (place, op) in ops.iter_mut().enumerate() {
                match op {
                    Op::Write { path, pieces, .. } => {
                        if let Some((_, data)) = small_writes.next_if(|(of, _)| *of == place) {
                            self.pack(&mut state, path, data, &mut room, pieces);
                        }
                        pieces.iter().for_each(|piece| state.blocks[piece.block_index as usize].named = true);
                    }
                    Op::Rename { .. } | Op::Remove { .. } | Op::Clone { .. } => self.seal_all(&mut state),
                    _ => {}
                }
            }
            steps.push(ops);
        }
        if !state.open.is_empty() {
            let budgets = &self.cluster.budgets;
            budgets.with_open_blocks.lock().insert(self.txn, Arc::downgrade(self));
            if budgets.waiting_for_buffer.load(Ordering::SeqCst) > 0 {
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
        room: &mut Room,
        pieces: &mut Vec<Piece>,
    ) {
        let full = self.layout.block_bytes.min(self.cluster.options.buffer_bytes_max / 4).max(1);
        while !data.is_empty() {
            let open = state.open.get(path).copied();
            let offset = open.map_or(0, |index| state.blocks[index as usize].bytes);
            let taken = data.split_to(data.len().min((full - offset) as usize));
            let bytes = taken.len() as u32;
            let share = room.split(taken.len().min(room.num_permits())).expect("no more than there is");
            let block_index = match open {
                Some(index) => {
                    let block = &mut state.blocks[index as usize];
                    let Content::Open(buffer, held) = &mut block.content else { unreachable!("it is listed as open") };
                    buffer.extend_from_slice(&taken);
                    held.merge(share);
                    block.bytes += bytes;
                    index
                }
                None => {
                    let index = state.add(bytes, self.layout.copies, Content::Open(BytesMut::from(&taken[..]), share));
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
            self.cluster.budgets.with_open_blocks.lock().remove(&self.txn);
        }
        for index in std::mem::take(&mut state.open).into_values() {
            self.seal(state, index);
        }
    }

    fn seal(self: &Arc<Self>, state: &mut State, index: u32) {
        match std::mem::replace(&mut state.blocks[index as usize].content, Content::Released) {
            Content::Open(buffer, room) => self.start_upload(state, index, buffer.freeze(), room),
            _ => unreachable!("it was listed as open"),
        }
    }

    /// The task keeps `self` alive, so the last copies are still made after a commit. `discard` cancels it.
    fn start_upload(self: &Arc<Self>, state: &mut State, index: u32, data: Bytes, room: Room) {
        let block = &mut state.blocks[index as usize];
        let (blocks, copies, sent, running) =
            (self.clone(), block.copies, data.clone(), self.session_uploads.subscribe());
        let task = self.cluster.host.spawn(async move {
            let _held = (room, running);
            let content = blocks.cluster.codec.compress(blocks.id(index), sent).await;
            let mut upload = Upload::new(blocks.tickets.clone(), blocks.id(index), content, copies, Vec::new());
            if let Err(error) = upload.until_settled().await {
                blocks.state.lock().failure.get_or_insert(error);
            } else if !upload.is_finished() {
                blocks.record(index, &upload, false);
                upload.finish().await;
            }
            blocks.record(index, &upload, true);
        });
        block.content = Content::Uploading { data, _upload: task };
        state.unsettled.insert(index);
    }

    fn record(&self, index: u32, upload: &Upload, finished: bool) {
        let mut state = self.state.lock();
        state.unsettled.remove(&index);
        // Otherwise it was discarded or restored meanwhile.
        if let Some(block @ Block { content: Content::Uploading { .. }, .. }) = state.blocks.get_mut(index as usize) {
            block.receipts = upload.receipts().to_vec();
            if finished {
                block.content = Content::Released;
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
        loop {
            let progress = self.progress.notified();
            {
                let state = self.state.lock();
                state.check()?;
                if state.unsettled.range(..begun).next().is_none() {
                    return Ok(());
                }
            }
            progress.await;
        }
    }

    /// As `flush`, but gives up the blocks that no operation names, such as those of a participant that was killed.
    pub async fn flush_named(self: &Arc<Self>) -> Result<()> {
        {
            let State { blocks, unsettled, .. } = &mut *self.state.lock();
            unsettled.retain(|&index| blocks[index as usize].named);
            blocks.iter_mut().filter(|block| !block.named).for_each(|block| block.content = Content::Released);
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
            let (copies, old, data) = {
                let mut state = self.state.lock();
                let block = state.blocks.get_mut(index as usize).ok_or_else(unexpected)?;
                let data = match std::mem::replace(&mut block.content, Content::Released) {
                    Content::Uploading { data, .. } => Some(data),
                    _ => None,
                };
                (block.copies, block.receipts.clone(), data)
            };
            let receipts = upload::restore(&self.tickets, self.id(index), copies, &old, data).await?;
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
            self.cluster.budgets.with_open_blocks.lock().remove(&self.txn);
        }
        self.progress.notify_waiters();
    }

    pub fn find(&self, piece: Piece) -> Result<OwnBytes> {
        let state = self.state.lock();
        state.check()?;
        let range = piece.offset as usize..piece.offset as usize + piece.bytes as usize;
        Ok(match &state.holder_of(piece)?.content {
            Content::Open(buffer, _) => OwnBytes::InMemory(Bytes::copy_from_slice(&buffer[range])),
            Content::Uploading { data, .. } => OwnBytes::InMemory(data.slice(range)),
            Content::Released => OwnBytes::Stored,
        })
    }

    /// How to read back a block that `find` says is stored. Only after a miss do we ask whether it has been moved.
    pub async fn source(&self, index: u32, has_missed: bool) -> Result<Source> {
        let (bytes, copies, mut datanodes) = {
            let state = self.state.lock();
            state.check()?;
            let block = &state.blocks[index as usize];
            (block.bytes, block.copies, block.receipts.iter().map(|receipt| receipt.claim.datanode).collect())
        };
        if has_missed {
            self.cluster.add_holders(self.id(index), &mut datanodes).await?;
        }
        let ticket = self.tickets.get(index, copies, self.cluster.deadline()).await?;
        Ok(Source { bytes, datanodes, permit: ReadPermit::Writer(ticket) })
    }

    /// For when a datanode may have found our tickets too old.
    pub fn forget_tickets(&self) {
        self.tickets.forget();
    }

    fn id(&self, index: u32) -> BlockId {
        BlockId { txn: self.txn, index }
    }
}

impl State {
    fn check(&self) -> Result<()> {
        self.failure.clone().map_or(Ok(()), Err)
    }

    fn add(&mut self, bytes: u32, copies: u8, content: Content) -> u32 {
        self.blocks.push(Block { bytes, copies, content, named: false, receipts: Vec::new(), receipts_sent: 0 });
        u32::try_from(self.blocks.len() - 1).expect("memory runs out long before block indexes do")
    }

    fn holder_of(&self, piece: Piece) -> Result<&Block> {
        let end = u64::from(piece.offset) + u64::from(piece.bytes);
        let block = self.blocks.get(piece.block_index as usize).filter(|block| end <= block.bytes.into());
        block.ok_or_else(|| Error::invalid("a write names bytes that this transaction has not staged"))
    }

    /// A bad piece is refused here, while that costs only its own step and not the commit.
    fn check_edit(&self, edit: &Edit) -> Result<()> {
        for op in &edit.ops {
            if let Op::Write { pieces, .. } = op {
                pieces.iter().try_for_each(|&piece| self.holder_of(piece).map(drop))?;
            }
        }
        Ok(())
    }
}
