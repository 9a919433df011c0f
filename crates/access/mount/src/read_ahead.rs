//! Adaptive read-ahead: fetching ahead of a sequential reader, by no more than a share of what it has already read.
//!
//! The kernel's own read-ahead is far too little to cover a request to the coordinator and one to a datanode. But a program
//! that queries an indexed file reads short runs, and whatever is fetched beyond them is waste. In a transaction it also
//! counts as read, and can conflict.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{RemoteHandle, Shared};
use pactfs_types::checksum::CHUNK_BYTES;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// Datanodes send whole chunks anyway, and in most files those begin at multiples of this.
const UNIT_BYTES: u64 = CHUNK_BYTES as u64;
const PIECE_BYTES_MAX: u64 = 1 << 20;
/// Over all of a mount's readers.
const BUDGET_BYTES: usize = 256 << 20;
const AHEAD_BYTES_MAX: u64 = 16 << 20;
/// A stream is fetched ahead by this fraction of its length so far.
const READ_PER_AHEAD: u64 = 4;
/// Its first bytes do not count. Most runs of a query are shorter.
const STREAM_BYTES_MIN: u64 = 256 << 10;
/// The kernel fetches up to twice this beyond each run. Its usual 128 KiB is too much for queries.
pub const KERNEL_AHEAD_BYTES: u32 = 64 << 10;
const STREAMS_MAX: usize = 8;
/// The kernel's requests overtake each other, so a read within this many of its own lengths continues a stream.
const DISORDER_READS_MAX: u64 = 4;
/// The longest read that the client caches. A whole unit is too long for that.
const STRAY_BYTES_MAX: u64 = 16 << 10;

/// Bytes that do not change.
pub trait ReadSource: Send + Sync + 'static {
    fn size(&self) -> u64;
    fn read(&self, range: Range<u64>) -> impl Future<Output = pactfs_types::Result<Bytes>> + Send;
}

/// The memory for all that a mount has fetched and not yet handed over.
pub struct ReadAheadBudget(Arc<Semaphore>);

impl Default for ReadAheadBudget {
    fn default() -> Self {
        Self(Arc::new(Semaphore::new(BUDGET_BYTES)))
    }
}

/// For one source.
#[derive(Default)]
pub struct ReadAhead {
    /// The one that moved last comes first.
    streams: Vec<SequentialRun>,
    /// By offset. They do not overlap.
    pieces: BTreeMap<u64, Piece>,
}

/// A run of reads, each about where the last one ended.
#[derive(Clone, Copy)]
struct SequentialRun {
    bytes: u64,
    end: u64,
}

impl SequentialRun {
    fn is_continued_by(self, range: &Range<u64>) -> bool {
        range.start.abs_diff(self.end) <= DISORDER_READS_MAX * (range.end - range.start)
    }

    fn ahead_bytes(self) -> u64 {
        (self.bytes.saturating_sub(STREAM_BYTES_MIN) / READ_PER_AHEAD).min(AHEAD_BYTES_MAX)
    }
}

struct Piece {
    end: u64,
    /// Dropping its last clone cancels it.
    fetch: Shared<RemoteHandle<pactfs_types::Result<Bytes>>>,
    unread_bytes: u64,
    /// Without this it is dropped as soon as a read has taken it.
    room: Option<OwnedSemaphorePermit>,
}

impl ReadAhead {
    /// Notes a read, and fetches it and ahead of it. The result gives its bytes in parts, cut short at the source's end.
    pub fn read<S: ReadSource>(
        &mut self,
        source: &Arc<S>,
        range: Range<u64>,
        budget: &ReadAheadBudget,
    ) -> impl Future<Output = pactfs_types::Result<Vec<Bytes>>> + use<S> {
        let (size, stream) = (source.size(), self.follow(&range));
        let range = range.start.min(size)..range.end.min(size);
        if !range.is_empty() {
            // Whole pieces are fetched, of a size that keeps a few under way.
            let piece_bytes = (stream.ahead_bytes() / 4).next_power_of_two().clamp(UNIT_BYTES, PIECE_BYTES_MAX);
            let needed = range.start - range.start % UNIT_BYTES..range.end.next_multiple_of(UNIT_BYTES).min(size);
            let ahead_end = ((stream.end + stream.ahead_bytes()) / piece_bytes * piece_bytes).min(size);
            self.fetch(source, needed.clone(), PIECE_BYTES_MAX, budget, true);
            self.fetch(source, needed.end.max(stream.end)..ahead_end, piece_bytes, budget, false);
        }
        let mut parts = Vec::new();
        for (&start, piece) in self.pieces.range_mut(..range.end).filter(|(_, piece)| piece.end > range.start) {
            let part = range.start.max(start) - start..range.end.min(piece.end) - start;
            piece.unread_bytes = piece.unread_bytes.saturating_sub(part.end - part.start);
            parts.push((piece.fetch.clone(), part));
        }
        let streams = &self.streams;
        self.pieces.retain(|&start, piece| {
            let is_near = |stream: &SequentialRun| {
                let reach = stream.ahead_bytes() + UNIT_BYTES;
                start < stream.end + reach && stream.end < piece.end + reach
            };
            piece.unread_bytes > 0 && piece.room.is_some() && streams.iter().any(is_near)
        });
        async move {
            let mut read = Vec::with_capacity(parts.len());
            for (fetch, Range { start, end }) in parts {
                let piece = fetch.await?;
                read.push(piece.slice((start as usize).min(piece.len())..(end as usize).min(piece.len())));
            }
            Ok(read)
        }
    }

    /// Notes a read if it is short and continues no stream. It is then the caller's to fetch, just as it is.
    pub fn note_if_stray(&mut self, range: &Range<u64>) -> bool {
        let is_stray = range.end - range.start <= STRAY_BYTES_MAX
            && !self.streams.iter().any(|stream| stream.is_continued_by(range));
        if is_stray {
            self.follow(range);
        }
        is_stray
    }

    /// Adds a read to the stream that it continues, or begins one.
    fn follow(&mut self, range: &Range<u64>) -> SequentialRun {
        let bytes = range.end - range.start;
        let is_continued = |stream: &SequentialRun| stream.is_continued_by(range);
        let earlier = self.streams.iter().position(is_continued).map(|place| self.streams.remove(place));
        let SequentialRun { bytes: before, end } = earlier.unwrap_or(SequentialRun { bytes: 0, end: 0 });
        self.streams.truncate(STREAMS_MAX - 1);
        self.streams.insert(0, SequentialRun { bytes: before + bytes, end: end.max(range.end) });
        self.streams[0]
    }

    /// Starts to fetch whatever no piece has of `range`. What is not needed yet must fit the budget.
    fn fetch(
        &mut self,
        source: &Arc<impl ReadSource>,
        range: Range<u64>,
        piece_bytes: u64,
        budget: &ReadAheadBudget,
        is_needed: bool,
    ) {
        let mut start = range.start;
        while start < range.end {
            if let Some((_, piece)) = self.pieces.range(..=start).next_back().filter(|(_, piece)| piece.end > start) {
                start = piece.end;
                continue;
            }
            let next = self.pieces.range(start..).next().map_or(u64::MAX, |(&next, _)| next);
            let end = range.end.min(next).min((start + 1).next_multiple_of(piece_bytes));
            let room = budget.0.clone().try_acquire_many_owned((end - start) as u32).ok();
            if room.is_none() && !is_needed {
                return;
            }
            let source = source.clone();
            let (work, fetch) = async move { source.read(start..end).await }.remote_handle();
            tokio::spawn(work);
            self.pieces.insert(start, Piece { end, fetch: fetch.shared(), unread_bytes: end - start, room });
            start = end;
        }
    }
}

/// As much of `range` as a file has that is `whole` in memory.
pub fn cut_to(whole: &Bytes, range: &Range<u64>) -> Bytes {
    let within = |offset: u64| offset.min(whole.len() as u64) as usize;
    whole.slice(within(range.start)..within(range.end))
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicU64, Ordering};

    use super::*;

    const SIZE: u64 = (24 << 20) + 5;

    #[derive(Default)]
    struct Counted(AtomicU64);

    fn bytes_of(range: Range<u64>) -> Vec<u8> {
        range.map(|offset| (offset % 251) as u8).collect()
    }

    impl ReadSource for Counted {
        fn size(&self) -> u64 {
            SIZE
        }

        async fn read(&self, range: Range<u64>) -> pactfs_types::Result<Bytes> {
            self.0.fetch_add(range.end - range.start, Ordering::Relaxed);
            Ok(bytes_of(range).into())
        }
    }

    /// Checks each read, and gives the bytes fetched.
    async fn fetched_for(reads: impl Iterator<Item = Range<u64>>, budget: ReadAheadBudget) -> u64 {
        let (source, mut read_ahead) = (Arc::new(Counted::default()), ReadAhead::default());
        for range in reads {
            let read = read_ahead.read(&source, range.clone(), &budget).await.unwrap().concat();
            assert!(read == bytes_of(range.start..range.end.min(SIZE)), "{range:?}");
        }
        source.0.load(Ordering::Relaxed)
    }

    fn run(range: Range<u64>, step: u64) -> impl Iterator<Item = Range<u64>> {
        range.step_by(step as usize).map(move |start| start..start + step)
    }

    #[test]
    fn only_a_short_read_that_continues_no_stream_is_stray() {
        let mut read_ahead = ReadAhead::default();
        assert!(read_ahead.note_if_stray(&(0..4096)));
        assert!(!read_ahead.note_if_stray(&(4096..8192)));
        assert!(read_ahead.note_if_stray(&(SIZE - 4096..SIZE)));
        assert!(!read_ahead.note_if_stray(&(1 << 20..(1 << 20) + UNIT_BYTES)));
    }

    #[tokio::test]
    async fn two_streams_that_take_turns_fetch_each_byte_once() {
        let streams = run(0..8 << 20, 8192).zip(run(16 << 20..SIZE + 9000, 8192)).flat_map(<[_; 2]>::from);
        assert!(fetched_for(streams, ReadAheadBudget::default()).await <= (18 << 20) + 5);
    }

    #[tokio::test]
    async fn short_runs_fetch_little_more_than_they_read() {
        let runs = (0..20).flat_map(|run_number| run((run_number << 20) + 777..(run_number << 20) + 100_000, 32 << 10));
        assert!(fetched_for(runs, ReadAheadBudget::default()).await <= 20 * (192 << 10));
    }

    #[tokio::test]
    async fn with_no_memory_to_spare_reads_still_succeed() {
        fetched_for(run(SIZE - 3_000_000..SIZE + 500_000, 100_000), ReadAheadBudget(Arc::new(Semaphore::new(0)))).await;
    }
}
