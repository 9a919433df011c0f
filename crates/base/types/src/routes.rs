//! The messages of *routed* reads, which bring a block that many machines want at once through a tree of datanodes.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::checksum::{self, CHUNK_BYTES};
use crate::coding::{FRAGMENTS, Fragment};
use crate::config::{BLOCK_BYTES_MAX, COPIES_MAX};
use crate::{BlockId, NodeName};

/// Datanodes pass blocks to one another in pieces of at most this size.
pub const PIECE_BYTES: u32 = 256 << 10;
/// A longer read counts as part of a stream. This is two chunks, since a range of any length may straddle them.
pub const SHORT_READ_BYTES_MAX: u32 = 2 * CHUNK_BYTES;
/// The most that a datanode fetches beyond a routed read.
pub const AHEAD_BYTES_MAX: u32 = 16 << 20;
/// A block may have surplus copies and fragments for a while.
const HOLDERS_MAX: usize = 2 * (COPIES_MAX + FRAGMENTS) as usize;

/// A block and its holders, as a reader was told of them.
///
/// Nothing here is signed, and nothing need be. All of it is the key under which pieces are cached, and a holder serves only
/// the copy with the nonce that is named. So a reader who names other copies than the block's row does shares no piece with one
/// who names the true ones.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RoutedBlock {
    pub id: BlockId,
    pub bytes: u32,
    pub holders: Vec<Holder>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Holder {
    pub datanode: NodeName,
    /// See [`CopyId`](crate::CopyId).
    pub nonce: u32,
    /// The number of its fragment, unless it has a whole copy.
    pub fragment: Option<u8>,
}

impl RoutedBlock {
    /// Whether the block could exist, and `range` is some whole chunks of it. Check this of any that a peer has sent.
    pub fn has_chunks(&self, range: &Range<u32>) -> bool {
        self.bytes <= BLOCK_BYTES_MAX
            && (1..=HOLDERS_MAX).contains(&self.holders.len())
            && range.start < range.end
            && range.end <= self.bytes
            && checksum::whole_chunks(range.clone(), self.bytes) == *range
    }

    /// The piece that has this byte. No piece straddles two fragments.
    pub fn piece_at(&self, offset: u32) -> Range<u32> {
        let is_coded = self.holders.iter().any(|holder| holder.fragment.is_some());
        let bounds = if is_coded { Fragment::holding(offset, self.bytes).data_range() } else { 0..self.bytes };
        let start = offset - offset % PIECE_BYTES;
        start.max(bounds.start)..bounds.end.min(start + PIECE_BYTES)
    }

    /// The pieces that have some of `range`, in order.
    pub fn pieces_of(&self, range: Range<u32>) -> impl Iterator<Item = Range<u32>> {
        let piece_at = move |offset: u32| (offset < range.end.min(self.bytes)).then(|| self.piece_at(offset));
        std::iter::successors(piece_at(range.start), move |piece| piece_at(piece.end))
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetPiece {
    pub block: RoutedBlock,
    /// Where the piece begins.
    pub offset: u32,
    /// How many more datanodes may be asked in a row. At 0 the piece must come from the disk of the one that is asked.
    pub hops_left: u8,
    /// The asker has lately had several machines want one piece of the block. A holder then refuses those who would go round the routes.
    pub is_crowded: bool,
}

/// How far the route of a piece served other machines too.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sharing {
    /// Whether some datanode on the route has lately seen several machines want the same bytes of the block.
    pub is_crowded: bool,
    /// The hops that the piece made for nobody else.
    pub lone_hops: u8,
}

/// How fast pieces have just been crossing a datanode's link, as it has measured that itself. Each is `None` if too few have.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LinkSpeed {
    /// The median time for a piece to reach it from a peer that had it, with the wait behind others.
    pub delay: Option<std::time::Duration>,
    /// The time between two pieces that reached it, while they came fastest.
    pub receiving: Option<std::time::Duration>,
    /// The time between two pieces that it sent.
    pub sending: Option<std::time::Duration>,
}
