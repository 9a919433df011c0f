//! Compressing, hashing and decompressing blocks on a bounded pool of threads.
//!
//! A MiB takes a millisecond or two, and the few threads that run async tasks also carry every small call. So all but
//! the smallest work is done on other threads. Each takes one part of a block, which also lets a large block use
//! several cores.

use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, stream};
use pactfs_compression::{StoredChunks, looks_compressible};
use pactfs_host::Host;
use pactfs_types::BlockId;
use pactfs_types::checksum::{BlockSum, PartSum, SumKind};
use pactfs_types::datanode::PART_BYTES;
use tokio::sync::Semaphore;

/// Up to this much is done on the calling thread, since handing it to another would take as long.
const IN_PLACE_BYTES_MAX: usize = 64 << 10;
const THREADS_MAX: usize = 16;
/// Fewer, so that a large block does not keep all others waiting.
const THREADS_PER_CALL_MAX: usize = 8;

pub struct Codec {
    host: Host,
    compress: bool,
    threads: Arc<Semaphore>,
}

/// A block as every datanode will store it.
pub struct StoredBlock {
    pub parts: Vec<StoredChunks>,
    pub bytes: u32,
    pub checksum: BlockSum,
}

impl Codec {
    pub fn new(host: Host, compress: bool) -> Self {
        Self { host, compress, threads: Arc::new(Semaphore::new(THREADS_MAX)) }
    }

    pub async fn compress(&self, block: BlockId, kind: SumKind, data: Bytes) -> StoredBlock {
        let bytes = data.len() as u32;
        let compress_part = |offset: u32| {
            self.compress_part(
                block,
                kind,
                offset,
                data.slice(offset as usize..bytes.min(offset + PART_BYTES) as usize),
            )
        };
        let offsets = stream::iter((0..bytes).step_by(PART_BYTES as usize));
        let (sums, parts): (Vec<_>, Vec<_>) = offsets.map(compress_part).buffered(THREADS_PER_CALL_MAX).collect().await;
        StoredBlock { bytes, checksum: kind.block_sum(sums), parts }
    }

    pub async fn compress_part(
        &self,
        block: BlockId,
        kind: SumKind,
        offset: u32,
        part: Bytes,
    ) -> (PartSum, StoredChunks) {
        let compresses = self.compress && looks_compressible(&part);
        let store = if compresses { StoredChunks::compress } else { StoredChunks::uncompressed };
        let with_sum = move |stored: StoredChunks| (stored.part_sum(kind), stored);
        // CRCs alone take less time than handing the part to another thread.
        self.run(if compresses || kind == SumKind::Plain { part.len() } else { 0 }, move || {
            with_sum(store(block, offset, part))
        })
        .await
    }

    /// The bytes of each span, unless its writer stored nonsense. Small spans share a thread.
    pub async fn decompress(&self, spans: Vec<StoredChunks>) -> Vec<Option<Bytes>> {
        let mut batches: Vec<(usize, Vec<StoredChunks>)> = Vec::new();
        for span in spans {
            let bytes = if span.is_compressed() { span.range().len() } else { 0 };
            match batches.last_mut() {
                Some((total, batch)) if *total < PART_BYTES as usize => {
                    *total += bytes;
                    batch.push(span);
                }
                _ => batches.push((bytes, vec![span])),
            }
        }
        let decompress_batch = |(bytes, batch): (usize, Vec<StoredChunks>)| {
            self.run(bytes, move || Vec::from_iter(batch.iter().map(StoredChunks::decompress)))
        };
        stream::iter(batches).map(decompress_batch).buffered(THREADS_PER_CALL_MAX).concat().await
    }

    async fn run<T: Send + 'static>(&self, bytes: usize, work: impl FnOnce() -> T + Send + 'static) -> T {
        if bytes <= IN_PLACE_BYTES_MAX {
            return work();
        }
        // The permit goes with the work, which runs on if its caller is cancelled.
        let permit = self.threads.clone().acquire_owned().await;
        self.host.blocking(move || (work(), drop(permit)).0).await
    }
}
