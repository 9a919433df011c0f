//! Zero-copy reads: whole parts that are in the page cache are *lent* to the connection, which sends them from there.
//!
//! Only the reader checks their sums. A segment holds other users' bytes too, but no descriptor leaves the process, and no place
//! in a segment is used twice. So a part that is deleted on its way can at worst turn to zeros, which fail its sums.

use std::ops::Range;

use pactfs_host::FileSpan;
use pactfs_types::BlockId;
use pactfs_types::checksum::Chunk;
use pactfs_types::datanode::SMALL_BLOCK_BYTES_MAX;

use super::{BlockStore, Condition};

impl BlockStore {
    /// `None` if the range must be [read](Self::read) instead, which also names any trouble.
    pub fn lend(&self, block: BlockId, range: &Range<u32>) -> Option<(Vec<Chunk>, FileSpan)> {
        // Less is copied sooner than it is found in the cache.
        (range.len() > SMALL_BLOCK_BYTES_MAX as usize && self.held(block)?.condition == Condition::Good)
            .then_some(())?;
        let record = self.volume.index.lock().readable(block)?;
        let _busy = self.meter.busy(&self.volume.host);
        record.lend(self.volume.segments.file_if_open(record.place.segment)?, record.find(range).ok()?)
    }
}
