//! The block store: write-once copies on one disk. It knows nothing of tickets or of the coordinator.
//!
//! - A copy is in the index, and so can be read or vouched for, only after its fsync.
//! - No byte leaves without having matched its sum.
//! - A copy goes only when it is doomed, or is corrupt and a whole one has taken its place, and its space is then given back to the disk.
//! - A failed fsync halts the process, since the kernel may have dropped the pages and would not say so again.

mod index;
mod lane;
mod pace;
mod part;
mod record;
mod segments;
mod slot;

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures::channel::oneshot;
use pactfs_host::{Disk, File, Host, Instant};
use pactfs_net::Caller;
use pactfs_types::checksum::{CHUNK_BYTES, Chunk};
use pactfs_types::datanode::Refusal;
use pactfs_types::keeper::StoredCopy;
use pactfs_types::{BlockId, CopyId};
use parking_lot::Mutex;
use tokio::sync::{Notify, Semaphore};

use self::index::Index;
pub use self::index::{Condition, Events, Held};
use self::lane::{LANES, Lane, lane_of};
pub use self::part::{Part, Whole};
use self::record::{Reach, Record};
use self::segments::Segments;
pub(crate) use self::segments::check_format;
pub use self::slot::TABLE_BYTES;
use crate::Tunables;
use crate::vitals::Meter;

/// Reads that wait for the disk at once. Each takes a thread.
const DISK_READS_MAX: usize = 16;
/// Further reads that the page cache cannot answer are refused while this much is wanted from the disk.
const UNREAD_BYTES_MAX: usize = 512 << 20;
/// How often idle uploads are looked for, and the disk's free space is measured.
const TIDY_EVERY: Duration = Duration::from_secs(1);

pub struct BlockStore {
    host: Host,
    disk: Arc<dyn Disk>,
    capacity_bytes: u64,
    tunables: Tunables,
    segments: Segments,
    /// Never held while waiting for the disk.
    index: Mutex<Index>,
    lanes: [Lane; LANES],
    disk_reads: Semaphore,
    unread_bytes: Semaphore,
    /// As last measured, so that a heartbeat need not ask the disk.
    disk_free_bytes: AtomicU64,
    doomed: Notify,
    found_corrupt: Notify,
    pub(crate) meter: Arc<Meter>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Usage {
    pub used_bytes: u64,
    /// The sizes of the blocks whose copies take `used_bytes`.
    pub uncompressed_bytes: u64,
    pub free_bytes: u64,
    /// Reads and writes that are waiting for the disk.
    pub load: u32,
}

/// For each range that was asked for, its chunks; and the stored bytes of those that succeeded, end to end.
pub type Ranges = (Vec<Result<Vec<Chunk>, Refusal>>, Bytes);

impl BlockStore {
    /// Recovers what the disk holds, which blocks the caller. [`BlockStore::tidy`] must then be kept running.
    pub fn open(
        host: Host,
        disk: Arc<dyn Disk>,
        capacity_bytes: Option<u64>,
        tunables: Tunables,
    ) -> io::Result<Arc<Self>> {
        let mut index = Index::default();
        let segments = Segments::recover(disk.clone(), tunables.segment_copies_max, |record| index.insert(record))?;
        let store = Self {
            host,
            disk,
            capacity_bytes: capacity_bytes.unwrap_or(u64::MAX),
            tunables,
            index: Mutex::new(index),
            lanes: Default::default(),
            segments,
            disk_reads: Semaphore::new(DISK_READS_MAX),
            unread_bytes: Semaphore::new(UNREAD_BYTES_MAX),
            disk_free_bytes: AtomicU64::new(0),
            doomed: Notify::new(),
            found_corrupt: Notify::new(),
            meter: Arc::default(),
        };
        store.disk_free_bytes();
        Ok(Arc::new(store))
    }

    /// Stores a part. Returns the copy if the block is now whole and durable, or was already.
    pub async fn put(self: &Arc<Self>, part: Part) -> Result<Option<StoredCopy>, Refusal> {
        // The lane would vouch for a copy that is here already.
        self.read_if_unseen(part.whole.block).await?;
        let lane = lane_of(&part.whole);
        let (answer, outcome) = oneshot::channel();
        let _waiting = self.lanes[lane].count_waiting(part.whole.block);
        if self.lanes[lane].submit(part, answer, self.tunables.queue_bytes_max)? {
            let store = self.clone();
            drop(self.host.blocking(move || store.lanes[lane].run(&store, lane)));
        }
        outcome.await.unwrap_or(Err(Refusal::Busy))
    }

    /// If a part of `block` awaits the disk, when its queue last moved.
    pub fn queue_moved_at(&self, block: BlockId) -> Option<Instant> {
        self.lanes.iter().find_map(|lane| lane.moved_at(block))
    }

    /// Reads whole chunks. The caller bounds their total size.
    pub async fn read(self: &Arc<Self>, ranges: Vec<Result<(BlockId, Range<u32>), Refusal>>) -> Ranges {
        self.read_for(ranges, Caller::default()).await
    }

    /// As [`Self::read`], but it spares the disk if `caller` has gone by its turn.
    pub async fn read_for(
        self: &Arc<Self>,
        ranges: Vec<Result<(BlockId, Range<u32>), Refusal>>,
        caller: Caller,
    ) -> Ranges {
        let mut body = Vec::with_capacity(ranges.iter().flatten().map(|(_, range)| range.len()).sum());
        let mut results = Vec::with_capacity(ranges.len());
        // What the page cache holds is copied right here, which saves waking two threads.
        results.extend(ranges.iter().map_while(|wanted| self.read_cached(wanted.as_ref().ok()?, &mut body).map(Ok)));
        if results.len() == ranges.len() {
            return (results, body.into());
        }
        let Ok(_queued) = self.unread_bytes.try_acquire_many(body.capacity() as u32) else {
            results.resize(ranges.len(), Err(Refusal::Busy));
            return (results, body.into());
        };
        self.wait_for_disk(move |store| {
            if caller.has_gone() {
                results.resize(ranges.len(), Err(Refusal::Busy));
            }
            let rest = ranges.into_iter().skip(results.len());
            results.extend(rest.map(|wanted| store.read_from_disk(wanted?, &mut body)));
            (results, body.into())
        })
        .await
    }

    /// The copy of `block`, if the datanode may give its word for it.
    pub async fn vouch(self: &Arc<Self>, block: BlockId) -> Result<StoredCopy, Refusal> {
        self.read_if_unseen(block).await?;
        self.held(block).ok_or(Refusal::NoCopy)?.vouch()
    }

    /// Anything may have happened to a copy while no process was running. Its condition then tells.
    async fn read_if_unseen(self: &Arc<Self>, block: BlockId) -> Result<(), Refusal> {
        let Some(copy) = self.index.lock().unseen(block) else { return Ok(()) };
        if self.verify(copy).await == Err(Refusal::Busy) { Err(Refusal::Busy) } else { Ok(()) }
    }

    /// Halts if the disk is dead or has been emptied. One that is only full passes. It blocks the caller.
    pub fn try_disk(&self) {
        if let Err(error) = self.segments.try_disk()
            && !(is_full(&error) || is_shortage(&error))
        {
            self.or_halt("answer a probe", Err(error))
        }
    }

    /// Mends every copy's slot, and finds corrupt those whose segment is gone or cut short. It blocks the caller.
    pub fn check_tables(&self) -> Result<(), Refusal> {
        let readable = |held: Held| self.index.lock().readable(held.stored.copy.block);
        let mut records = Vec::from_iter(self.copies(None).filter_map(readable));
        records.sort_unstable_by_key(|record| record.place);
        for of_segment in records.chunk_by(|a, b| a.place.segment == b.place.segment) {
            let file = self.mend(of_segment);
            for record in of_segment.iter().rev() {
                let refusal = match file.as_ref().map(|file| record.verify_end(&**file)) {
                    Ok(Ok(())) => break,
                    Ok(Err(ref error)) | Err(&ref error) => self.refuse_read(record.copy, error),
                };
                if refusal == Refusal::Busy {
                    return Err(refusal);
                }
            }
        }
        Ok(())
    }

    fn mend(&self, of_segment: &[Record]) -> io::Result<Arc<dyn File>> {
        self.segments.mend(of_segment, |record| self.index.lock().readable(record.copy.block) == Some(*record))
    }

    /// Reads all of a copy, as a restart would find it. One that was thought corrupt and now reads well is good again.
    pub async fn verify(self: &Arc<Self>, copy: CopyId) -> Result<(), Refusal> {
        self.wait_for_disk(move |store| {
            let record = store.index.lock().readable(copy.block).filter(|record| record.copy == copy);
            let record = record.ok_or(Refusal::NoCopy)?;
            let mut _step = store.meter.checking(&store.host);
            let next_step = || _step = store.meter.checking(&store.host);
            match store.mend(&[record]).and_then(|file| record.verify(&*file, next_step)) {
                Ok(()) => store.index.lock().judge(copy, true),
                Err(error) => Err(store.refuse_read(copy, &error)),
            }
        })
        .await
    }

    /// Whether it has some parts of the block, and awaits the rest.
    pub fn is_uploading(&self, block: BlockId) -> bool {
        self.index.lock().is_uploading(block)
    }

    /// Keeps the parts that it has of the block, as if another had just come.
    pub fn expect_more(&self, block: BlockId) {
        self.index.lock().touch_upload(block, self.host.now());
    }

    pub fn held(&self, block: BlockId) -> Option<Held> {
        self.index.lock().get(block)
    }

    /// The condition of this very copy, or nothing once it is durably gone.
    pub fn condition(&self, copy: CopyId) -> Option<Condition> {
        self.held(copy.block).filter(|held| held.stored.copy == copy).map(|held| held.condition)
    }

    /// All copies of blocks above `after`, in order. The index is locked for one step at a time.
    pub fn copies(&self, after: Option<BlockId>) -> impl Iterator<Item = Held> {
        let next = |after| self.index.lock().after(after).next();
        std::iter::successors(next(after), move |held| next(Some(held.stored.copy.block)))
    }

    /// The highest block held, if there is any.
    pub fn last_block(&self) -> Option<BlockId> {
        self.index.lock().last_block()
    }

    /// From now on the copy counts as gone, and soon it will be. One with another nonce is left alone.
    pub fn doom(&self, copy: CopyId) {
        self.index.lock().doom(copy);
        self.doomed.notify_one();
    }

    pub fn take_events(&self) -> Events {
        std::mem::take(&mut self.index.lock().events)
    }

    /// Resolves when the events have gained a corrupt copy.
    pub async fn found_corrupt(&self) {
        self.found_corrupt.notified().await;
    }

    pub fn usage(&self) -> Usage {
        let queued: usize = self.lanes.iter().map(Lane::queued).sum();
        let index = self.index.lock();
        Usage {
            used_bytes: index.copies_bytes,
            uncompressed_bytes: index.uncompressed_bytes,
            free_bytes: self.room(&index, self.disk_free_bytes.load(Ordering::Relaxed)),
            load: (queued + index.uploads() + DISK_READS_MAX - self.disk_reads.available_permits()) as u32,
        }
    }

    /// Gives back the space of doomed copies, of abandoned uploads, and of what the last crash left. Never returns.
    pub async fn tidy(self: Arc<Self>) {
        let store = self.clone();
        self.host.blocking(move || warn_if_unfreed(store.segments.sweep())).await;
        loop {
            let store = self.clone();
            self.host.blocking(move || store.tidy_once()).await;
            _ = self.host.timeout(TIDY_EVERY, self.doomed.notified()).await;
        }
    }

    fn tidy_once(&self) {
        let mut doomed = std::mem::take(&mut self.index.lock().doomed);
        doomed.sort_unstable_by_key(|record| record.place);
        for of_segment in doomed.chunk_by(|a, b| a.place.segment == b.place.segment) {
            let places: Vec<_> = of_segment.iter().map(|record| record.place).collect();
            match self.segments.forget(&places) {
                Err(error) if is_shortage(&error) => self.index.lock().doomed.extend(of_segment),
                forgotten => {
                    self.or_halt("record a deletion", forgotten);
                    of_segment.iter().for_each(|record| self.index.lock().remove(record));
                    warn_if_unfreed(self.segments.release(&places));
                }
            }
        }

        for (number, lane) in self.lanes.iter().enumerate() {
            lane.abandon_idle(self, number, self.tunables.upload_idle_max);
        }
        self.disk_free_bytes();
    }

    async fn wait_for_disk<T: Send + 'static>(self: &Arc<Self>, read: impl FnOnce(&Self) -> T + Send + 'static) -> T {
        let _turn = self.disk_reads.acquire().await;
        let store = self.clone();
        self.host.blocking(move || read(&store)).await
    }

    /// Any trouble is left for [`Self::read_from_disk`] to name.
    fn read_cached(&self, (block, range): &(BlockId, Range<u32>), out: &mut Vec<u8>) -> Option<Vec<Chunk>> {
        let record =
            self.index.lock().readable(*block).filter(|record| is_whole_chunks(range, record.place.size.bytes))?;
        record.read(&*self.segments.file_if_open(record.place.segment)?, range.clone(), Reach::Cache, out).ok()
    }

    fn read_from_disk(&self, (block, range): (BlockId, Range<u32>), out: &mut Vec<u8>) -> Result<Vec<Chunk>, Refusal> {
        let record = self.index.lock().readable(block).ok_or(Refusal::NoCopy)?;
        let bytes = record.place.size.bytes;
        if !is_whole_chunks(&range, bytes) {
            return Err(Refusal::Invalid(format!("{range:?} is not whole chunks of a block of {bytes} bytes")));
        }
        let read =
            self.segments.file(record.place.segment).and_then(|file| record.read(&*file, range, Reach::Disk, out));
        read.map_err(|error| self.refuse_read(record.copy, &error))
    }

    fn refuse_read(&self, copy: CopyId, error: &io::Error) -> Refusal {
        if is_shortage(error) {
            return Refusal::Busy;
        }
        let refusal = self.index.lock().judge(copy, false).expect_err("a failed read is refused");
        if refusal == Refusal::Corrupt {
            tracing::warn!(block = %copy.block, %error, "a copy is corrupt");
            self.found_corrupt.notify_one();
        }
        refusal
    }

    fn refuse_write(&self, error: io::Error) -> Refusal {
        match error {
            _ if is_full(&error) => Refusal::Full,
            _ if is_shortage(&error) => Refusal::Busy,
            _ => self.or_halt("write a copy", Err(error)),
        }
    }

    fn or_halt<T>(&self, doing: &str, result: io::Result<T>) -> T {
        result.unwrap_or_else(|error| self.host.halt(&format!("the disk failed to {doing}: {error}")))
    }

    /// Measures what the disk has free beyond the reserve, which on a small disk is a twentieth of it.
    /// A folder that a restart would not find has no room.
    fn disk_free_bytes(&self) -> u64 {
        let free_bytes = self.disk.space().ok().filter(|_| self.disk.is_in_place()).map_or(0, |space| {
            space.free_bytes.saturating_sub(self.tunables.reserved_bytes.min(space.total_bytes / 20))
        });
        self.disk_free_bytes.store(free_bytes, Ordering::Relaxed);
        free_bytes
    }

    /// How much more may be promised to uploads.
    fn room(&self, index: &Index, disk_free_bytes: u64) -> u64 {
        disk_free_bytes.min(self.capacity_bytes.saturating_sub(index.copies_bytes)).saturating_sub(index.uploads_bytes)
    }
}

fn warn_if_unfreed(freed: io::Result<()>) {
    if let Err(error) = freed {
        tracing::warn!(%error, "cannot give space back to the disk; the next restart tries again");
    }
}

fn is_whole_chunks(range: &Range<u32>, block_bytes: u32) -> bool {
    let ends_well = range.end == block_bytes || range.end < block_bytes && range.end.is_multiple_of(CHUNK_BYTES);
    range.start <= range.end && range.start.is_multiple_of(CHUNK_BYTES) && ends_well
}

fn is_full(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded)
}

/// Whether the machine is out of memory or descriptors, which says nothing against the disk.
fn is_shortage(error: &io::Error) -> bool {
    matches!(error.raw_os_error(), Some(libc::EMFILE | libc::ENFILE | libc::ENOMEM))
}
