//! Reading and storing fragments, on this datanode or another. Every request names its fragment's number, and every chunk's
//! checksum covers its place, so a fragment that is taken for another fails at once.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use pactfs_coding::{Cell, PART_ROWS};
use pactfs_host::Host;
use pactfs_net::backoff;
use pactfs_types::block_manager::StoredCopy;
use pactfs_types::checksum::{self, CHUNK_BYTES};
use pactfs_types::coding::{Fragment, FragmentSource, FragmentTarget, StoredFragment, rows_of};
use pactfs_types::datanode::{GetFragment, PART_BYTES, PutFragment, ReadPurpose, Refusal, Request, Response};
use pactfs_types::{BlockId, NodeName};

use crate::peers::Peers;
use crate::store::{BlockPart, BlockStore, WholeBlock};

pub struct FragmentTransfer {
    pub host: Host,
    pub name: NodeName,
    pub store: Arc<BlockStore>,
    pub peers: Arc<Peers>,
}

fn unexpected() -> Refusal {
    Refusal::Invalid("the answer was not about the fragment".to_owned())
}

impl FragmentTransfer {
    /// The chunks match their sums.
    pub async fn read(&self, source: &FragmentSource, get: GetFragment) -> Result<(StoredCopy, Vec<Cell>), Refusal> {
        if source.datanode == self.name {
            let (stored, chunks, body) = self.store.read_fragment(get).await?;
            return Ok((stored, Cell::split(&chunks, &body)));
        }
        let [start, end] = [get.rows.start, get.rows.end].map(|row| (get.fragment.first_place() + row) * CHUNK_BYTES);
        let (block, request) = (get.block, Request::GetFragment(get));
        let (Response::Fragment { stored, chunks }, body) =
            self.peers.call(&source.addr, &request, Bytes::new()).await?
        else {
            return Err(unexpected());
        };
        let is_intact = checksum::matches(block, start..end, &chunks, &body);
        is_intact.then(|| (stored, Cell::split(&chunks, &body))).ok_or(Refusal::Corrupt)
    }

    /// It outwaits a full queue, or the reading of eight fragments would be wasted.
    async fn send_part(
        &self,
        target: &FragmentTarget,
        put: PutFragment,
        body: Bytes,
    ) -> Result<Option<StoredCopy>, Refusal> {
        let (deadline, mut failed) = (self.host.now() + self.peers.timeout, 0);
        loop {
            let answer = match target.datanode == self.name {
                true => self.store_part(put.clone(), body.clone()).await,
                false => {
                    self.peers.call(&target.addr, &Request::PutFragment(put.clone()), body.clone()).await.map(|it| it.0)
                }
            };
            match answer {
                Ok(Response::PartTaken) => return Ok(None),
                Ok(Response::Fragment { stored, .. }) => return Ok(Some(stored)),
                Ok(_) => return Err(unexpected()),
                Err(Refusal::Busy) if self.host.now() < deadline => failed += 1,
                Err(refusal) => return Err(refusal),
            }
            self.host.sleep(backoff::pause(&self.host, failed)).await;
        }
    }

    pub async fn store_part(&self, put: PutFragment, body: Bytes) -> Result<Response, Refusal> {
        let PutFragment { block, fragment, checksum, offset, chunks } = put;
        if !fragment.is_valid() {
            return Err(Refusal::Invalid(format!("no block has {fragment:?}")));
        }
        let whole = WholeBlock { block, bytes: fragment.nominal_bytes(), checksum, fragment: Some(fragment) };
        let stored = self.store.put(BlockPart::new(whole, offset, chunks, body)?.copied()).await?;
        Ok(stored.map_or(Response::PartTaken, |stored| Response::Fragment { stored, chunks: Vec::new() }))
    }
}

/// Reads all of one fragment, a stripe at a time.
pub struct FragmentReader<'a> {
    pub transfer: &'a FragmentTransfer,
    pub block: BlockId,
    pub block_bytes: u32,
    pub source: &'a FragmentSource,
    pub purpose: ReadPurpose,
    /// What its datanode has called it. `None` at first.
    pub stored: Option<StoredFragment>,
}

impl FragmentReader<'_> {
    /// The label comes at the end of the last stripe.
    pub async fn read(&mut self, stripe: &Range<u32>) -> Result<Vec<Cell>, Refusal> {
        let Self { block, block_bytes, purpose, source: &FragmentSource { number, datanode, .. }, .. } = *self;
        let fragment = Fragment { number, block_bytes };
        let mut rows = fragment.rows_among(stripe);
        rows.end += u32::from(stripe.end == rows_of(block_bytes));
        if rows.is_empty() {
            return Ok(Vec::new());
        }
        let (stored, cells) = self.transfer.read(self.source, GetFragment { block, fragment, rows, purpose }).await?;
        let stored = StoredFragment { number, datanode, nonce: stored.copy.nonce, checksum: stored.checksum };
        // If it was replaced meanwhile, neither has been read whole.
        if *self.stored.get_or_insert(stored) == stored { Ok(cells) } else { Err(Refusal::Busy) }
    }
}

/// Stores one fragment, as its chunks come. After a failure it sends nothing more.
pub struct FragmentWriter<'a> {
    transfer: &'a FragmentTransfer,
    block: BlockId,
    fragment: Fragment,
    target: &'a FragmentTarget,
    unsent: Vec<Cell>,
    offset: u32,
    outcome: Result<Option<StoredCopy>, Refusal>,
}

impl<'a> FragmentWriter<'a> {
    pub fn new(transfer: &'a FragmentTransfer, block: BlockId, block_bytes: u32, target: &'a FragmentTarget) -> Self {
        let fragment = Fragment { number: target.number, block_bytes };
        Self { transfer, block, fragment, target, unsent: Vec::new(), offset: 0, outcome: Ok(None) }
    }

    pub fn number(&self) -> usize {
        self.fragment.number.into()
    }

    pub fn push(&mut self, cells: &[Cell]) {
        self.unsent.extend_from_slice(cells);
    }

    pub async fn send_whole_parts(&mut self) {
        self.send(self.unsent.len() - self.unsent.len() % PART_ROWS as usize).await;
    }

    /// The label has been pushed. Returns once the fragment is durable.
    pub async fn finish(mut self) -> Result<StoredFragment, Refusal> {
        self.send(self.unsent.len()).await;
        let StoredCopy { copy, checksum, .. } =
            self.outcome?.ok_or_else(|| Refusal::Invalid("the first parts were thrown away".to_owned()))?;
        Ok(StoredFragment { number: self.fragment.number, datanode: self.target.datanode, nonce: copy.nonce, checksum })
    }

    async fn send(&mut self, cells: usize) {
        let Self { block, fragment, target, .. } = *self;
        for part in Vec::from_iter(self.unsent.drain(..cells)).chunks(PART_ROWS as usize) {
            if self.outcome == Ok(None) {
                let (chunks, body) = Cell::join(part);
                let put = PutFragment { block, fragment, checksum: target.checksum, offset: self.offset, chunks };
                self.outcome = self.transfer.send_part(target, put, body).await;
                self.offset += PART_BYTES;
            }
        }
    }
}
