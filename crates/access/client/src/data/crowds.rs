//! Predicting which reads to route: those of blocks that many machines want at once.
//!
//! A holder refuses such a read as `Crowded`, and we then ask the datanode on our own machine to fetch it through other
//! datanodes. But the crowd soon moves on to other blocks, and would swamp their holders before those had noticed. So we keep a
//! saturating counter for each *family* of blocks, as a branch predictor does. It rises with each routed read that other machines
//! shared, and falls with each that they did not. While it is positive, the family's reads are routed at once.
//!
//! The blocks of a large file come from one transaction, so that is their family. Small blocks are grouped by the session that
//! wrote them, which is often a whole software environment.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use pactfs_host::Instant;
use pactfs_types::routes::{AHEAD_BYTES_MAX, PIECE_BYTES, RoutedBlock, SHORT_READ_BYTES_MAX, Sharing};
use pactfs_types::{BlockId, SessionId};
use parking_lot::Mutex;

/// A family is forgotten this long after the last sign of a crowd.
const CROWD_TIME: Duration = Duration::from_secs(10);
const FAMILIES_MAX: usize = 1024;
const SMALL_BLOCK_BYTES_MAX: u32 = 8 << 20;
/// What a holder's refusal raises the counter to.
const FIRST_CREDIT: u32 = 4;
/// The first of a crowd to reach a new block reads it alone for a moment. This carries it over several read-aheads.
const CREDIT_MAX: u32 = 64;
/// A short read that makes more hops by itself takes longer than a new connection to its holder would.
const LONE_HOPS_MAX: u8 = 4;
/// A route is many round trips long, so our relay fetches ahead by this many times what a stream has read of a block.
const AHEAD_PER_READ: u32 = 4;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Family(SessionId, Option<u64>);

impl Family {
    fn of(block: &RoutedBlock) -> Self {
        Self(block.id.txn.session, (block.bytes > SMALL_BLOCK_BYTES_MAX).then_some(block.id.txn.seq))
    }
}

#[derive(Default)]
pub struct Crowds(Mutex<BTreeMap<Family, Crowd>>);

#[derive(Default)]
struct Crowd {
    credit: u32,
    met_at: Instant,
    /// What the last routed reads have asked for without a gap.
    stream: (BlockId, Range<u32>),
}

impl Crowds {
    pub fn is_expected_at(&self, block: &RoutedBlock, now: Instant) -> bool {
        self.0.lock().get(&Family::of(block)).is_some_and(|crowd| crowd.credit > 0 && now - crowd.met_at < CROWD_TIME)
    }

    pub fn note_refusal(&self, block: &RoutedBlock, now: Instant) {
        let mut crowds = self.0.lock();
        crowds.retain(|_, crowd| now - crowd.met_at < CROWD_TIME);
        if crowds.len() >= FAMILIES_MAX {
            crowds.pop_first();
        }
        let crowd = crowds.entry(Family::of(block)).or_default();
        (crowd.credit, crowd.met_at) = (crowd.credit.max(FIRST_CREDIT), now);
    }

    /// Notes a read that is about to be routed, and says how many bytes beyond it are worth fetching.
    pub fn note_read(&self, block: &RoutedBlock, range: &Range<u32>) -> u32 {
        let mut crowds = self.0.lock();
        let Some(Crowd { stream: (id, read), .. }) = crowds.get_mut(&Family::of(block)) else { return 0 };
        // The reads of one stream overtake each other.
        let follows = *id == block.id && range.end >= read.start && range.start <= read.end + read.len() as u32;
        (*id, *read) = (block.id, if follows { read.start..read.end.max(range.end) } else { range.clone() });
        let streamed = if follows { range.end - read.start } else { 0 };
        AHEAD_BYTES_MAX.min(streamed.saturating_sub(PIECE_BYTES) * AHEAD_PER_READ)
    }

    pub fn note_answer(&self, block: &RoutedBlock, bytes: u32, sharing: Sharing, now: Instant) {
        let mut crowds = self.0.lock();
        let Some(crowd) = crowds.get_mut(&Family::of(block)) else { return };
        if sharing.is_crowded && (bytes > SHORT_READ_BYTES_MAX || sharing.lone_hops <= LONE_HOPS_MAX) {
            (crowd.credit, crowd.met_at) = (CREDIT_MAX.min(crowd.credit + 1), now);
        } else {
            crowd.credit = crowd.credit.saturating_sub(1);
        }
    }
}

#[cfg(test)]
mod tests {
    use pactfs_types::TxnId;

    use super::*;

    const MIB: u32 = 1 << 20;

    fn block(seq: u64, index: u32, bytes: u32) -> RoutedBlock {
        RoutedBlock { id: BlockId { txn: TxnId { seq, ..TxnId::default() }, index }, bytes, holders: Vec::new() }
    }

    #[test]
    fn a_crowd_is_expected_at_kindred_blocks_until_a_few_reads_have_been_alone() {
        let (crowds, now) = (Crowds::default(), Instant::default());
        let expected = |blocks: [RoutedBlock; 2]| blocks.map(|block| crowds.is_expected_at(&block, now));
        crowds.note_refusal(&block(1, 0, 64 * MIB), now);
        assert_eq!(expected([block(1, 1, 64 * MIB), block(2, 0, 64 * MIB)]), [true, false]);
        crowds.note_refusal(&block(3, 0, 1000), now);
        assert_eq!(expected([block(4, 0, 1000), block(4, 0, 64 * MIB)]), [true, false]);
        for _ in 0..FIRST_CREDIT {
            let far = Sharing { is_crowded: true, lone_hops: LONE_HOPS_MAX + 1 };
            crowds.note_answer(&block(4, 0, 1000), 1000, far, now);
            crowds.note_answer(&block(1, 1, 64 * MIB), MIB, far, now);
        }
        assert_eq!(expected([block(1, 2, 64 * MIB), block(5, 0, 1000)]), [true, false]);
    }

    #[test]
    fn only_a_stream_is_fetched_ahead() {
        let (crowds, block) = (Crowds::default(), block(1, 0, 64 * MIB));
        crowds.note_refusal(&block, Instant::default());
        let ahead = |start, bytes| crowds.note_read(&block, &(start..start + bytes)) / MIB;
        assert_eq!([9, 3, 40, 20].map(|start| ahead(start * MIB, PIECE_BYTES)), [0; 4]);
        assert_eq!([0, 1, 3, 2, 4, 5].map(|start| ahead(start * MIB, MIB)), [0, 7, 15, 11, 16, 16]);
    }
}
