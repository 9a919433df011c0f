//! A transaction's writes that wait on the local disk until they make large blocks.
//!
//! A program that deals its output to thousands of files fills the mount's buffers while each has a few kilobytes. Sent then,
//! each would be a block, and a transaction may have only so many. So all open layers' bytes are *parked* in one nameless file
//! instead. That is never synced, so each chunk has a checksum.

use std::fs::File;
use std::io::{self, BufWriter, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::task::spawn_blocking;
use xxhash_rust::xxh3::xxh3_64;

const CHUNK_BYTES: usize = 32 << 10;
const PARKED_BYTES_MAX: u64 = 16 << 30;
/// It takes at most one part in so many of the room that the disk would have without it.
const DISK_SHARE: u64 = 4;
/// How many may be in memory again, on their way to the datanodes.
const SENT_BYTES_MAX: usize = 128 << 20;

pub struct Parking {
    /// Held while layers are parked. It has the time at which that last failed.
    pub turn: tokio::sync::Mutex<Option<std::time::Instant>>,
    bytes: Arc<AtomicU64>,
    sending: Semaphore,
}

impl Default for Parking {
    fn default() -> Self {
        Self { turn: Default::default(), bytes: Arc::default(), sending: Semaphore::new(SENT_BYTES_MAX) }
    }
}

/// A nameless file, which lasts as long as any of its bytes is needed.
struct Segment {
    file: File,
    bytes: u64,
    total: Arc<AtomicU64>,
}

impl Drop for Segment {
    fn drop(&mut self) {
        self.total.fetch_sub(self.bytes, Ordering::Relaxed);
    }
}

/// Some of the bytes of one write.
#[derive(Clone)]
pub struct Parked {
    segment: Arc<Segment>,
    /// Where the whole write lies in that, and the checksums of its chunks.
    whole: Range<u64>,
    sums: Arc<[u64]>,
    /// Within the write.
    range: Range<usize>,
}

impl Parked {
    pub fn len(&self) -> usize {
        self.range.len()
    }

    pub fn slice(&self, part: Range<usize>) -> Self {
        Self { range: self.range.start + part.start..self.range.start + part.end, ..self.clone() }
    }

    /// It blocks.
    pub fn read(&self) -> io::Result<Bytes> {
        let (first, whole_bytes) = (self.range.start / CHUNK_BYTES, (self.whole.end - self.whole.start) as usize);
        let (start, end) = (first * CHUNK_BYTES, self.range.end.next_multiple_of(CHUNK_BYTES).min(whole_bytes));
        let mut chunks = vec![0; end - start];
        self.segment.file.read_exact_at(&mut chunks, self.whole.start + start as u64)?;
        if chunks.chunks(CHUNK_BYTES).zip(&self.sums[first..]).any(|(chunk, &sum)| xxh3_64(chunk) != sum) {
            return Err(io::Error::other("the disk has lost or changed what was written"));
        }
        Ok(Bytes::from(chunks).slice(self.range.start - start..self.range.end - start))
    }
}

impl Parking {
    /// `None` if there is no room, or the disk fails.
    pub async fn park(&self, writes: Vec<Bytes>) -> Option<Vec<Parked>> {
        let (total, bytes) = (self.bytes.clone(), writes.iter().map(|it| it.len() as u64).sum::<u64>());
        let parked = total.load(Ordering::Relaxed);
        (parked + bytes <= PARKED_BYTES_MAX).then_some(())?;
        let park = move || {
            let file = tempfile::tempfile().ok()?;
            let disk = rustix::fs::fstatvfs(&file).ok()?;
            (parked + bytes <= (disk.f_bavail * disk.f_frsize + parked) / DISK_SHARE).then_some(())?;
            write_segment(file, &writes, total).ok()
        };
        spawn_blocking(park).await.ok()?
    }

    /// Call this before so many parked bytes are read back to be sent.
    pub async fn admit_sending(&self, bytes: usize) -> Option<SemaphorePermit<'_>> {
        if bytes == 0 { None } else { self.sending.acquire_many(bytes.min(SENT_BYTES_MAX) as u32).await.ok() }
    }
}

fn write_segment(file: File, writes: &[Bytes], total: Arc<AtomicU64>) -> io::Result<Vec<Parked>> {
    let mut writer = BufWriter::with_capacity(1 << 20, file);
    writes.iter().try_for_each(|data| writer.write_all(data))?;
    let (file, bytes) = (writer.into_inner()?, writes.iter().map(|it| it.len() as u64).sum());
    total.fetch_add(bytes, Ordering::Relaxed);
    let (segment, mut end) = (Arc::new(Segment { file, bytes, total }), 0);
    let parked = |data: &Bytes| {
        let (start, sums) = (end, data.chunks(CHUNK_BYTES).map(xxh3_64).collect());
        end += data.len() as u64;
        Parked { segment: segment.clone(), whole: start..end, sums, range: 0..data.len() }
    };
    Ok(writes.iter().map(parked).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_part_reads_back_unless_the_disk_has_lost_its_chunk() {
        let (data, total) = (Bytes::from_iter((0..100_000_u32).map(|n| (n % 251) as u8)), Arc::new(AtomicU64::new(0)));
        let parked =
            write_segment(tempfile::tempfile().unwrap(), &["abc".into(), data.clone()], total.clone()).unwrap();
        for part in [0..1, 5..100_000, 32_767..32_769, 99_999..100_000] {
            assert_eq!(parked[1].slice(part.clone()).read().unwrap(), data.slice(part));
        }
        parked[1].segment.file.write_all_at(&[0; 9], 70_000).unwrap();
        assert!(parked[1].read().is_err() && parked[1].slice(0..65_536).read().is_ok());
        drop(parked);
        assert_eq!(total.load(Ordering::Relaxed), 0);
    }
}
