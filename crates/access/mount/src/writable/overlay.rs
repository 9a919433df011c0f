//! Read-your-writes: an interval map of the small writes that a file has in memory, which reads lay over its version.
//!
//! A database keeps rewriting and rereading its pages. Here a page that is written twice is stored once, and reading it
//! back takes no commit.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use bytes::{Bytes, BytesMut};
use rangemap::RangeSet;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// Over all of a mount's files.
const BUDGET_BYTES: usize = 256 << 20;
/// Larger writes are a stream, which is best sent on at once.
const WRITE_BYTES_MAX: usize = 64 << 10;
/// About what a piece costs besides its bytes.
const PIECE_OVERHEAD_BYTES: usize = 128;

#[derive(Clone)]
pub struct OverlayBudget(Arc<Semaphore>);

impl Default for OverlayBudget {
    fn default() -> Self {
        Self(Arc::new(Semaphore::new(BUDGET_BYTES)))
    }
}

#[derive(Default)]
pub struct WriteOverlay {
    /// By offset. They do not overlap.
    pieces: BTreeMap<u64, Bytes>,
    /// The same bytes, with neighbours joined.
    runs: RangeSet<u64>,
    room: Option<OwnedSemaphorePermit>,
}

impl WriteOverlay {
    pub fn runs(&self) -> usize {
        self.runs.len()
    }

    pub fn memory_bytes(&self) -> usize {
        self.room.as_ref().map_or(0, OwnedSemaphorePermit::num_permits)
    }

    pub fn end(&self) -> u64 {
        self.runs.last().map_or(0, |run| run.end)
    }

    /// Returns false, and changes nothing, if the write is too large or there is no room.
    pub fn try_write(&mut self, offset: u64, data: &Bytes, budget: &OverlayBudget) -> bool {
        if !(1..=WRITE_BYTES_MAX).contains(&data.len()) {
            return false;
        }
        // It may also cut an older piece in two.
        let most = data.len() + 2 * PIECE_OVERHEAD_BYTES;
        let Ok(mut room) = budget.0.clone().try_acquire_many_owned(most as u32) else { return false };
        let (range, mut needed) = (offset..offset + data.len() as u64, self.memory_bytes());
        let mut added = vec![(offset, data.clone())];
        for start in Vec::from_iter(self.meeting(&range).map(|(start, _)| start)) {
            let old = self.pieces.remove(&start).expect("it was just found");
            needed -= old.len() + PIECE_OVERHEAD_BYTES;
            // Copies, since a slice would keep all of the old piece.
            let (before, after) = (range.start.saturating_sub(start) as usize, (range.end - start) as usize);
            added.push((start, Bytes::copy_from_slice(&old[..before])));
            added.push((range.end, Bytes::copy_from_slice(old.get(after..).unwrap_or_default())));
        }
        for (start, piece) in added.into_iter().filter(|(_, piece)| !piece.is_empty()) {
            needed += piece.len() + PIECE_OVERHEAD_BYTES;
            self.pieces.insert(start, piece);
        }
        self.runs.insert(range);
        self.room.take().into_iter().for_each(|held| room.merge(held));
        self.room = room.split(needed);
        true
    }

    /// Gives the pieces in order, and frees their room.
    pub fn take(&mut self) -> BTreeMap<u64, Bytes> {
        std::mem::take(self).pieces
    }

    /// What it has of `range`, if it changes anything there in a file of `size` bytes.
    pub fn patch(&self, range: &Range<u64>, size: u64) -> Option<OverlayPatch> {
        let range = range.start..range.end.min(size.max(self.end()));
        let cut = |(start, piece): (u64, &Bytes)| {
            let part = range.start.max(start)..range.end.min(start + piece.len() as u64);
            (
                (part.start - range.start) as usize,
                piece.slice((part.start - start) as usize..(part.end - start) as usize),
            )
        };
        if range.is_empty() || (range.end <= size && !self.runs.overlaps(&range)) {
            return None;
        }
        Some(OverlayPatch {
            pieces: self.meeting(&range).map(cut).collect(),
            length: (range.end - range.start) as usize,
            needs_base: self.runs.gaps(&range).next().is_some_and(|gap| gap.start < size),
        })
    }

    fn meeting(&self, range: &Range<u64>) -> impl Iterator<Item = (u64, &Bytes)> {
        let pieces = self.pieces.range(..range.end).rev().map(|(&start, piece)| (start, piece));
        pieces.take_while(|(start, piece)| start + piece.len() as u64 > range.start)
    }
}

/// An overlay's part in one read.
pub struct OverlayPatch {
    /// By their places in the read.
    pieces: Vec<(usize, Bytes)>,
    length: usize,
    /// Whether any of the version's bytes show through.
    pub needs_base: bool,
}

impl OverlayPatch {
    /// What lies beyond the end of `base`, and has not been written, is a hole.
    pub fn over(self, base: &[Bytes]) -> Bytes {
        let mut read = BytesMut::with_capacity(self.length);
        base.iter().for_each(|part| read.extend_from_slice(part));
        read.resize(self.length, 0);
        self.pieces.iter().for_each(|(place, piece)| read[*place..][..piece.len()].copy_from_slice(piece));
        read.freeze()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_three_writes_read_back_as_from_a_plain_file() {
        const BASE: &[u8] = b"abc";
        let ranges = || (0..6).flat_map(|start| (start + 1..7).map(move |end| start..end));
        let threes = ranges().flat_map(|a| ranges().map(move |b| [a.clone(), b]));
        for writes in threes.flat_map(|[a, b]| ranges().map(move |c| [a.clone(), b.clone(), c])) {
            let (mut overlay, mut file, budget) = (WriteOverlay::default(), BASE.to_vec(), OverlayBudget::default());
            for (byte, write) in (b'1'..).zip(writes.clone()) {
                assert!(overlay.try_write(write.start as u64, &vec![byte; write.len()].into(), &budget));
                file.resize(file.len().max(write.end), 0);
                file[write].fill(byte);
            }
            for read in ranges() {
                let within = |all: &[u8]| all[read.start.min(all.len())..read.end.min(all.len())].to_vec();
                let found = match overlay.patch(&(read.start as u64..read.end as u64), BASE.len() as u64) {
                    Some(patch) if patch.needs_base => patch.over(&[within(BASE).into()]).to_vec(),
                    Some(patch) => patch.over(&[]).to_vec(),
                    None => within(BASE),
                };
                assert_eq!(found, within(&file), "{read:?} after {writes:?}");
            }
            let held: usize = overlay.pieces.values().map(|piece| piece.len() + PIECE_OVERHEAD_BYTES).sum();
            assert_eq!(budget.0.available_permits() + held, BUDGET_BYTES);
        }
    }
}
