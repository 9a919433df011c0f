//! One chunk by itself, since coding takes chunks across fragments rather than along them.

use bytes::Bytes;
use pactfs_types::BlockId;
use pactfs_types::checksum::Chunk;

/// A chunk's entry in its table, and its stored bytes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Cell {
    pub chunk: Chunk,
    pub bytes: Bytes,
}

impl Cell {
    pub fn new(block: BlockId, place: u32, bytes: Bytes) -> Self {
        Self { chunk: Chunk::of(block, place, &bytes), bytes }
    }

    /// `body` has been checked against `table`. Nothing is copied.
    pub fn split(table: &[Chunk], mut body: Bytes) -> Vec<Self> {
        table.iter().map(|&chunk| Self { chunk, bytes: body.split_to(chunk.stored_bytes as usize) }).collect()
    }

    pub fn join(cells: &[Self]) -> (Vec<Chunk>, Bytes) {
        let (table, bodies): (Vec<_>, Vec<_>) = cells.iter().map(|cell| (cell.chunk, &cell.bytes[..])).unzip();
        (table, bodies.concat().into())
    }
}
