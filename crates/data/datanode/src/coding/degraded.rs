//! Degraded reads: the holder of any fragment serves any range of the block, by asking the other holders.
//!
//! Readers never decode, since a row has bytes that their tickets may not name. What is gathered here goes on to redaction
//! just as if the store had read it.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use pactfs_coding::Cell;
use pactfs_host::Instant;
use pactfs_net::{Caller, CoordinatorLink};
use pactfs_types::coding::FragmentSource;
use pactfs_types::datanode::Refusal;
use pactfs_types::{BlockId, block_manager, checksum, coordinator};
use parking_lot::Mutex;
use tokio::sync::Semaphore;

use super::gather::{Gathering, KnownLabel};
use super::transfer::FragmentTransfer;
use crate::redaction::Admitted;
use crate::store::Ranges;

/// Each has up to 8 MiB on its way.
const RUNNING_MAX: usize = 16;
/// Any more are refused as busy.
const WAITING_MAX: usize = 256;
const SOURCES_LIFE: Duration = Duration::from_secs(2);
const SOURCES_MAX: usize = 1024;

type Sources = Arc<[FragmentSource]>;

pub struct DegradedReader {
    transfer: Arc<FragmentTransfer>,
    link: CoordinatorLink,
    running: Semaphore,
    waiting: Semaphore,
    /// What the coordinator has said of each block, and when. Its label is kept as long.
    sources: Mutex<BTreeMap<BlockId, (Instant, Sources, KnownLabel)>>,
}

impl DegradedReader {
    pub fn new(transfer: Arc<FragmentTransfer>, link: CoordinatorLink) -> Self {
        let (running, waiting) = (Semaphore::new(RUNNING_MAX), Semaphore::new(WAITING_MAX));
        Self { transfer, link, running, waiting, sources: Mutex::default() }
    }

    /// Fills in those of the ranges that the store could not read, and that are of blocks of which it has a fragment.
    pub async fn complete(
        &self,
        asked: &[Result<Admitted, Refusal>],
        (mut tables, mut stored): Ranges,
        caller: &Caller,
    ) -> Ranges {
        let mut reads = Vec::new();
        for (admitted, table) in asked.iter().zip(&tables) {
            let is_lacking = matches!(table, Err(Refusal::NoCopy | Refusal::Corrupt));
            reads.push(async move {
                let Admitted { block, range, .. } = admitted.as_ref().ok().filter(|_| is_lacking)?;
                let fragment = self.transfer.store.held(*block)?.stored.fragment?;
                // The store does not check a range of a doomed fragment. For part of a chunk we would gather all of it, and
                // redaction hides nothing that lies outside the range.
                let bytes = fragment.block_bytes;
                if range.end > bytes || checksum::whole_chunks(range.clone(), bytes) != *range {
                    return None;
                }
                Some(self.read(*block, bytes, range.clone(), caller).await)
            });
        }
        let mut cells = Vec::new();
        for (gathered, table) in join_all(reads).await.into_iter().zip(&mut tables) {
            if let Some(gathered) = gathered {
                cells.extend(gathered.iter().flatten().cloned());
                *table = gathered.map(|cells| cells.iter().map(Cell::chunk).collect());
            } else if let Ok(table) = table {
                cells.extend(Cell::split(table, &stored.split_to(checksum::stored_bytes(table))));
            }
        }
        (tables, Cell::join(&cells).1)
    }

    async fn read(
        &self,
        block: BlockId,
        block_bytes: u32,
        range: Range<u32>,
        caller: &Caller,
    ) -> Result<Vec<Cell>, Refusal> {
        let _waiting = self.waiting.try_acquire().map_err(|_| Refusal::Busy)?;
        let _running = self.running.acquire().await;
        if caller.has_gone() {
            return Err(Refusal::Busy);
        }
        let now = self.transfer.host.now();
        let known = self.sources.lock().get(&block).filter(|(since, ..)| now - *since < SOURCES_LIFE).cloned();
        if let Some((_, sources, label)) = known
            && let Ok(cells) =
                Gathering::new(&self.transfer, block, block_bytes, &sources).sharing(&label).read(range.clone()).await
        {
            return Ok(cells);
        }
        let (sources, label) = self.locate(block).await?;
        Gathering::new(&self.transfer, block, block_bytes, &sources).sharing(&label).read(range).await
    }

    async fn locate(&self, block: BlockId) -> Result<(Sources, KnownLabel), Refusal> {
        let (request, now) = (block_manager::Request::Fragments(block), self.transfer.host.now());
        let answer =
            self.link.call(&coordinator::Request::BlockManager(request), now + self.transfer.peers.timeout).await;
        let Ok((_, coordinator::Response::BlockManager(block_manager::Response::Fragments(found)))) = answer else {
            return Err(Refusal::Busy);
        };
        let (found, mut sources) = (Sources::from(found), self.sources.lock());
        if sources.len() >= SOURCES_MAX {
            sources.clear();
        }
        let label = KnownLabel::default();
        sources.insert(block, (now, found.clone(), label.clone()));
        Ok((found, label))
    }
}
