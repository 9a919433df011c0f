//! Reading and storing fragments, on this datanode or another. Every request names its fragment's number, and every chunk's
//! checksum covers its place, so a fragment that is taken for another fails at once.

use std::sync::Arc;

use bytes::Bytes;
use pactfs_coding::Cell;
use pactfs_host::Host;
use pactfs_net::backoff;
use pactfs_types::block_manager::StoredCopy;
use pactfs_types::checksum::{self, CHUNK_BYTES};
use pactfs_types::coding::{Fragment, FragmentSource, FragmentTarget, StoredFragment};
use pactfs_types::datanode::{GetFragment, PART_BYTES, PutFragment, ReadPurpose, Refusal, Request, Response};
use pactfs_types::{BlockId, NodeName};

use crate::peers::Peers;
use crate::store::{BlockPart, BlockStore, WholeBlock};

pub const PART_ROWS: u32 = PART_BYTES / CHUNK_BYTES;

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
            return Ok((stored, Cell::split(&chunks, body)));
        }
        let [start, end] = [get.rows.start, get.rows.end].map(|row| (get.fragment.first_place() + row) * CHUNK_BYTES);
        let (block, request) = (get.block, Request::GetFragment(get));
        let (Response::Fragment { stored, chunks }, body) =
            self.peers.call(&source.addr, &request, Bytes::new()).await?
        else {
            return Err(unexpected());
        };
        let is_intact = checksum::matches(block, start..end, &chunks, &body);
        is_intact.then(|| (stored, Cell::split(&chunks, body))).ok_or(Refusal::Corrupt)
    }

    /// All of one fragment, with its label.
    pub async fn read_whole(
        &self,
        block: BlockId,
        block_bytes: u32,
        source: &FragmentSource,
        purpose: ReadPurpose,
    ) -> Result<(StoredFragment, Vec<Cell>), Refusal> {
        let &FragmentSource { number, datanode, .. } = source;
        let fragment = Fragment { number, block_bytes };
        let (mut first, mut cells) = (None, Vec::new());
        loop {
            let start = cells.len() as u32;
            let is_last = start + PART_ROWS >= fragment.rows();
            let rows = start..if is_last { fragment.rows() + 1 } else { start + PART_ROWS };
            let (stored, more) = self.read(source, GetFragment { block, fragment, rows, purpose }).await?;
            // It was replaced meanwhile, and neither has been read whole.
            if *first.get_or_insert(stored) != stored {
                return Err(Refusal::Busy);
            }
            cells.extend(more);
            if is_last {
                return Ok((
                    StoredFragment { number, datanode, nonce: stored.copy.nonce, checksum: stored.checksum },
                    cells,
                ));
            }
        }
    }

    /// Returns once the fragment is durable at `target`.
    pub async fn send(
        &self,
        block: BlockId,
        block_bytes: u32,
        target: &FragmentTarget,
        cells: &[Cell],
    ) -> Result<StoredFragment, Refusal> {
        let &FragmentTarget { number, datanode, checksum, .. } = target;
        for (nth, part) in cells.chunks(PART_ROWS as usize).enumerate() {
            let ((chunks, body), offset) = (Cell::join(part), nth as u32 * PART_BYTES);
            let put = PutFragment { block, fragment: Fragment { number, block_bytes }, checksum, offset, chunks };
            if let Some(StoredCopy { copy, checksum, .. }) = self.send_part(target, put, body).await? {
                return Ok(StoredFragment { number, datanode, nonce: copy.nonce, checksum });
            }
        }
        Err(Refusal::Invalid("the first parts were thrown away".to_owned()))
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
        let stored = self.store.put(BlockPart::new(whole, offset, chunks, body)?.replacing_rot()).await?;
        Ok(stored.map_or(Response::PartTaken, |stored| Response::Fragment { stored, chunks: Vec::new() }))
    }
}
