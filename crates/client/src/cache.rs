//! The parts of blocks in which small reads keep landing, kept in memory.
//!
//! A block never changes and its id is never reused, so nothing here can grow stale. Every read still asks the
//! coordinator which blocks it may see; only the trip to a datanode is saved.
//!
//! Blocks are cut into *cells*. Fetching a whole one costs about as much as a few small reads, so that is done once a
//! cell has had a few. Reads that never return to a cell then cost what they did, and no pattern costs much more.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use pactfs_host::Host;
use pactfs_types::BlockId;
use pactfs_types::checksum::CHUNK_BYTES;
use parking_lot::Mutex;
use quick_cache::UnitWeighter;
use quick_cache::unsync::{Cache, DefaultLifecycle};
use rustc_hash::FxBuildHasher;

use crate::fetch::Want;

pub const CELL_BYTES: u32 = 1 << 20;
const SMALL_READ_BYTES_MAX: usize = 2 * CHUNK_BYTES as usize;
const READS_BEFORE_KEEPING: u8 = 3;
/// An idle process gives the memory back after one or two of these.
const IDLE_TIME: Duration = Duration::from_secs(4);

pub struct BlockCache {
    host: Host,
    cells_max: usize,
    /// None while it is idle.
    contents: Arc<Mutex<Option<Contents>>>,
}

struct Contents {
    kept: Cells<Bytes>,
    /// Forgotten about as soon as bytes would be, so that reads spread over far more than fits keep little.
    reads: Cells<u8>,
    was_used: bool,
}

type Cells<T> = Cache<(BlockId, u32), T, UnitWeighter, FxBuildHasher>;

pub enum Advice {
    Kept(Bytes),
    Fetch,
    /// Fetch this in its place, and [keep](BlockCache::keep) it.
    FetchCell(Want),
}

impl BlockCache {
    pub fn new(host: Host, bytes_max: usize) -> Self {
        Self { host, cells_max: bytes_max / CELL_BYTES as usize, contents: Arc::default() }
    }

    /// `span` lies within one cell of a block of `block_bytes`.
    pub fn advise(&self, span: &Want, block_bytes: u32) -> Advice {
        let start = span.range.start - span.range.start % CELL_BYTES;
        let cell = start..block_bytes.min(start + CELL_BYTES);
        if self.cells_max == 0 || span.range.len() > SMALL_READ_BYTES_MAX || span.range == cell {
            return Advice::Fetch;
        }
        let (mut contents, key) = (self.contents.lock(), (span.block, start));
        let contents = contents.get_or_insert_with(|| self.wake());
        contents.was_used = true;
        if let Some(data) = contents.kept.get(&key) {
            return Advice::Kept(data.slice((span.range.start - start) as usize..(span.range.end - start) as usize));
        }
        let reads = contents.reads.get(&key).map_or(0, |reads| *reads);
        if reads < READS_BEFORE_KEEPING {
            contents.reads.insert(key, reads + 1);
            return Advice::Fetch;
        }
        // Should the rest of the cell be unreadable, the next try asks for no more than it needs.
        contents.reads.remove(&key);
        Advice::FetchCell(Want { block: span.block, range: cell })
    }

    pub fn keep(&self, cell: &Want, data: &[u8]) {
        // A slice could hold on to all the message that it came in.
        let data = Bytes::copy_from_slice(data);
        if let Some(contents) = &mut *self.contents.lock() {
            contents.kept.insert((cell.block, cell.range.start), data);
        }
    }

    fn wake(&self) -> Contents {
        let (host, contents) = (self.host.clone(), Arc::downgrade(&self.contents));
        self.host.detach(async move {
            loop {
                host.sleep(IDLE_TIME).await;
                let Some(contents) = contents.upgrade() else { return };
                if contents.lock().take_if(|contents| !std::mem::take(&mut contents.was_used)).is_some() {
                    return;
                }
            }
        });
        Contents { kept: cells(self.cells_max), reads: cells(2 * self.cells_max), was_used: true }
    }
}

fn cells<T>(most: usize) -> Cells<T> {
    Cache::with(most, most as u64, UnitWeighter, FxBuildHasher, DefaultLifecycle::default())
}
