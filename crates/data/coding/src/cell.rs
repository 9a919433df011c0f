//! One chunk by itself, since coding takes chunks across fragments rather than along them.

use std::fmt;
use std::ops::Range;

use bytes::Bytes;
use pactfs_types::BlockId;
use pactfs_types::checksum::Chunk;

/// A chunk's entry in its table, and its stored bytes.
#[derive(Clone)]
pub struct Cell {
    chunk: Chunk,
    /// It may hold other chunks too.
    buffer: Bytes,
    start: usize,
}

impl Cell {
    pub fn new(block: BlockId, place: u32, bytes: Bytes) -> Self {
        Self::within(block, place, &bytes, 0..bytes.len())
    }

    pub(crate) fn within(block: BlockId, place: u32, buffer: &Bytes, range: Range<usize>) -> Self {
        Self { start: range.start, chunk: Chunk::of(block, place, &buffer[range]), buffer: buffer.clone() }
    }

    pub fn chunk(&self) -> Chunk {
        self.chunk
    }

    pub fn bytes(&self) -> &[u8] {
        &self.buffer[self.start..self.end()]
    }

    fn end(&self) -> usize {
        self.start + self.chunk.stored_bytes as usize
    }

    /// `body` has been checked against `table`. Nothing is copied.
    pub fn split(table: &[Chunk], body: &Bytes) -> Vec<Self> {
        let mut start = 0;
        let next = |&chunk| {
            let cell = Self { chunk, buffer: body.clone(), start };
            start = cell.end();
            cell
        };
        table.iter().map(next).collect()
    }

    /// Nothing is copied if they lie end to end in one buffer.
    pub fn join(cells: &[Self]) -> (Vec<Chunk>, Bytes) {
        let follows = |a: &Self, b: &Self| std::ptr::eq(&*a.buffer, &*b.buffer) && a.end() == b.start;
        let body = match cells.first().zip(cells.last()) {
            Some((first, last)) if cells.is_sorted_by(follows) => first.buffer.slice(first.start..last.end()),
            _ => Vec::from_iter(cells.iter().map(Self::bytes)).concat().into(),
        };
        (cells.iter().map(Self::chunk).collect(), body)
    }
}

impl PartialEq for Cell {
    fn eq(&self, other: &Self) -> bool {
        (self.chunk, self.bytes()) == (other.chunk, other.bytes())
    }
}

impl fmt::Debug for Cell {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.chunk.fmt(f)
    }
}
