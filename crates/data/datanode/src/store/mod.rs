//! The block store: write-once copies on one disk. It knows nothing of tickets or of the coordinator.
//!
//! - A copy is in the index, and so can be read or vouched for, only after its fsync.
//! - No byte leaves without having matched its sum, unless its reader has agreed to `lending`.
//! - A copy goes only when it is doomed, or is corrupt and a whole one has taken its place, and its space is then given back to the disk.
//! - A segment whose table cannot be read stays until the coordinator says that no block needs it.
//! - A failed fsync halts the process, since the kernel may have dropped the pages and would not say so again.
//! - A store that is opened on a read-only disk only serves reads. It vouches for no copy, since it can sync none.
//!
//! For example, a block of 3 MiB arrives as three parts, in any order. They all queue in the same `lane`. The first
//! reserves room for the whole block in that lane's segment, and each is written at its own offset there. After the
//! last, the copy's `slot` is written to the segment's table, and one fsync covers it and the others of its group. Only
//! then does the copy enter the `index`, and its writer get an answer that names it.

mod group;
mod group_size;
mod index;
mod lane;
mod lending;
mod part;
mod partial;
mod record;
mod segments;
mod slot;
mod summary;
mod tags;
mod volume;

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures::channel::oneshot;
use pactfs_host::{Disk, File, Host, Instant};
use pactfs_net::Caller;
use pactfs_types::block_manager::StoredCopy;
use pactfs_types::checksum::{BlockSum, CHUNK_BYTES, Chunk};
use pactfs_types::datanode::{GET_BYTES_MAX, GetFragment, PART_BYTES, PartSet, ReadPurpose, Refusal};
use pactfs_types::ticket::Key;
use pactfs_types::{BlockId, CopyId, Format, TxnId};
use tokio::sync::{Notify, Semaphore, SetOnce};

use self::group::KeepRequest;
pub use self::index::{Condition, HeldCopy, StoreEvents};
use self::lane::{LaneRequest, WriteLane, lane_of, lane_of_large};
pub use self::part::{BlockPart, WholeBlock};
use self::record::{CopyRecord, ReadFrom};
use self::segments::LANES;
pub(crate) use self::segments::check_format;
pub use self::slot::TABLE_BYTES;
pub use self::tags::TagKey;
use self::volume::{Volume, is_full, is_shortage, warn_if_unfreed};
use crate::config::Tunables;
use crate::vitals::VitalsMeter;

/// Reads that wait for the disk at once. Each takes a thread.
const DISK_READS_MAX: usize = 16;
/// Further reads that the page cache cannot answer are refused while this much is wanted from the disk.
const UNREAD_BYTES_MAX: usize = 512 << 20;
/// How often idle uploads are looked for, and the disk's free space is measured.
const TIDY_EVERY: Duration = Duration::from_secs(1);
/// Several times the gap at which a writer asks after its unfinished copies, even if one of those calls times out.
const WANTED_FOR: Duration = Duration::from_secs(20);

pub struct BlockStore {
    volume: Volume,
    tunables: Tunables,
    lanes: [WriteLane; LANES],
    disk_reads: Semaphore,
    unread_bytes: Semaphore,
    doomed: Notify,
    found_corrupt: Notify,
    is_leaving: AtomicBool,
    tables_read: SetOnce<()>,
    pub(crate) meter: Arc<VitalsMeter>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StoreUsage {
    pub used_bytes: u64,
    /// The sizes of the blocks whose copies take `used_bytes`.
    pub uncompressed_bytes: u64,
    pub free_bytes: u64,
    /// Reads and writes that are waiting for the disk.
    pub load: u32,
}

/// Whole chunks of a block.
pub struct WantedChunks {
    pub block: BlockId,
    pub range: Range<u32>,
    /// Whether the rest of the run will be wanted too.
    pub reads_on: bool,
}

/// For each range that was asked for, its chunks; and the stored bytes of those that succeeded, end to end.
pub type Ranges = (Vec<Result<Vec<Chunk>, Refusal>>, Bytes);

impl BlockStore {
    /// Recovers what the disk holds, which blocks the caller. [`BlockStore::tidy`] must then be kept running.
    pub fn open(
        host: Host,
        disk: Arc<dyn Disk>,
        capacity_bytes: Option<u64>,
        ticket_key: &Key,
        tunables: Tunables,
    ) -> io::Result<Arc<Self>> {
        let (volume, unfinished) = Volume::recover(host, disk, capacity_bytes, TagKey::new(ticket_key), &tunables)?;
        let lanes: [WriteLane; LANES] = Default::default();
        // Of two for one block, the later is the one that its writer counts on.
        for record in unfinished.into_iter().rev().filter(|_| !volume.segments.is_read_only) {
            lanes[lane_of_large(record.copy.block)].adopt(&volume, record)?;
        }
        Ok(Arc::new(Self {
            volume,
            tunables,
            lanes,
            is_leaving: AtomicBool::new(false),
            tables_read: SetOnce::new(),
            disk_reads: Semaphore::new(DISK_READS_MAX),
            unread_bytes: Semaphore::new(UNREAD_BYTES_MAX),
            doomed: Notify::new(),
            found_corrupt: Notify::new(),
            meter: Arc::default(),
        }))
    }

    pub fn is_read_only(&self) -> bool {
        self.volume.segments.is_read_only
    }

    /// Stores a part. Returns the copy if the block is now whole and durable, or was already.
    pub async fn put(self: &Arc<Self>, part: BlockPart) -> Result<Option<StoredCopy>, Refusal> {
        // Here, while its bytes are still in this processor's cache.
        let part = part.tagged(&self.volume.tag_key);
        // The lane would vouch for a copy that is here already.
        self.prepare_to_vouch(part.whole.block).await?;
        self.ask_lane(lane_of(&part.whole), part.whole.block, |answer| LaneRequest::Put(part, answer)).await
    }

    /// Makes the first `parts` of a copy durable, or says which of them it lacks.
    pub async fn keep(self: &Arc<Self>, block: BlockId, parts: u32) -> Result<PartSet, Refusal> {
        if self.is_leaving.load(Ordering::Relaxed) {
            self.expect_more(block);
            return Err(Refusal::NotReady);
        }
        self.prepare_to_vouch(block).await?;
        let request = |answer| LaneRequest::Keep(KeepRequest { block, parts: PartSet::first(parts), answer });
        self.ask_lane(lane_of_large(block), block, request).await
    }

    /// While it is set, [`Self::keep`] refuses. What has been kept can still be read back.
    pub fn set_leaving(&self, is_leaving: bool) {
        self.is_leaving.store(is_leaving, Ordering::Relaxed);
    }

    /// The unfinished copies that were kept, each with the number of parts that this process has vouched for.
    pub fn kept_uploads(&self) -> Vec<(BlockId, u32)> {
        self.volume.index.lock().uploads_where(|upload| upload.is_kept)
    }

    /// Those of them that their writers have not lately asked after.
    pub fn uploads_left_behind(&self) -> Vec<(BlockId, u32)> {
        let (index, now) = (self.volume.index.lock(), self.volume.host.now());
        index.uploads_where(|upload| upload.is_kept && now - upload.touched_at >= WANTED_FOR)
    }

    /// The space of these transactions' uploads will soon be given back.
    pub fn abandon_uploads_of(&self, aborted: &[TxnId]) {
        let blocks_of = |txn| BlockId { txn, index: 0 }..=BlockId { txn, index: u32::MAX };
        aborted.iter().for_each(|&txn| self.volume.index.lock().revoke_uploads(blocks_of(txn)));
    }

    /// The same for single blocks.
    pub fn abandon_uploads(&self, blocks: &[BlockId]) {
        blocks.iter().for_each(|&block| self.volume.index.lock().revoke_uploads(block..=block));
    }

    /// Reads one whole part of a copy, or of an upload.
    pub async fn read_part(self: &Arc<Self>, block: BlockId, number: u32) -> Result<(Vec<Chunk>, Bytes), Refusal> {
        self.wait_for_disk(move |store| {
            let record = {
                let index = store.volume.index.lock();
                index.readable(block).or_else(|| Some(CopyRecord::unfinished(block, index.upload(block)?.place?)))
            };
            let record = record
                .filter(|it| it.fragment.is_none() && number < it.place.size.bytes / PART_BYTES)
                .ok_or(Refusal::NoCopy)?;
            let (range, mut body) = (number * PART_BYTES..(number + 1) * PART_BYTES, Vec::new());
            let file = store.volume.segments.file(record.place.segment);
            let table = file.and_then(|file| record.read(&*file, range, ReadFrom::Disk, &mut body));
            Ok((table.map_err(|error| store.refuse_read(record.copy, &error))?, body.into()))
        })
        .await
    }

    async fn ask_lane<T>(
        self: &Arc<Self>,
        lane: usize,
        block: BlockId,
        request: impl FnOnce(oneshot::Sender<Result<T, Refusal>>) -> LaneRequest,
    ) -> Result<T, Refusal> {
        let (answer, outcome) = oneshot::channel();
        let _waiting = self.lanes[lane].count_waiting(block);
        if self.lanes[lane].submit(request(answer), self.tunables.queue_bytes_max)? {
            let store = self.clone();
            drop(self.volume.host.blocking(move || store.lanes[lane].run(&store.volume, &store.meter, lane)));
        }
        outcome.await.unwrap_or(Err(Refusal::Busy))
    }

    /// If a part of `block` awaits the disk, when its queue last moved.
    pub fn queue_moved_at(&self, block: BlockId) -> Option<Instant> {
        self.lanes.iter().find_map(|lane| lane.moved_at(block))
    }

    /// Reads whole chunks. The caller bounds their total size.
    pub async fn read(self: &Arc<Self>, ranges: Vec<Result<(BlockId, Range<u32>), Refusal>>) -> Ranges {
        let only = |(block, range)| WantedChunks { block, range, reads_on: false };
        self.read_for(ranges.into_iter().map(|wanted| wanted.map(only)).collect(), Caller::default()).await.0
    }

    /// As [`Self::read`], but it spares the disk if `caller` has gone by its turn. It also tells whether the disk was needed.
    pub async fn read_for(
        self: &Arc<Self>,
        ranges: Vec<Result<WantedChunks, Refusal>>,
        caller: Caller,
    ) -> (Ranges, bool) {
        let mut body = Vec::with_capacity(ranges.iter().flatten().map(|wanted| wanted.range.len()).sum());
        let mut results = Vec::with_capacity(ranges.len());
        // What the page cache holds is copied right here, which saves waking two threads.
        results.extend(ranges.iter().map_while(|wanted| self.read_cached(wanted.as_ref().ok()?, &mut body).map(Ok)));
        if results.len() == ranges.len() {
            return ((results, body.into()), false);
        }
        self.meter.note_use();
        let Ok(_queued) = self.unread_bytes.try_acquire_many(body.capacity() as u32) else {
            results.resize(ranges.len(), Err(Refusal::Busy));
            return ((results, body.into()), true);
        };
        self.wait_for_disk(move |store| {
            if caller.has_gone() {
                results.resize(ranges.len(), Err(Refusal::Busy));
            }
            let rest = ranges.into_iter().skip(results.len());
            results.extend(rest.map(|wanted| store.read_from_disk(wanted?, &mut body)));
            ((results, body.into()), true)
        })
        .await
    }

    /// Reads some rows of a fragment as they are stored, whether data, parity or label.
    pub async fn read_fragment(self: &Arc<Self>, get: GetFragment) -> Result<(StoredCopy, Vec<Chunk>, Bytes), Refusal> {
        let GetFragment { block, fragment, rows, purpose } = get;
        let record = self.volume.index.lock().readable(block).filter(|record| record.fragment == Some(fragment));
        let record = record.ok_or(Refusal::NoCopy)?;
        if rows.is_empty() || rows.end > fragment.rows() + 1 || rows.len() as u32 > GET_BYTES_MAX / CHUNK_BYTES {
            return Err(Refusal::Invalid(format!("rows {rows:?} of {fragment:?} cannot be read in one request")));
        }
        let range = rows.start * CHUNK_BYTES..rows.end * CHUNK_BYTES;
        let (mut body, must_reread) =
            (Vec::with_capacity(range.len()), purpose == ReadPurpose::Proof && rows.start == 0);
        if let Some(file) = self.volume.segments.file_if_open(record.place.segment).filter(|_| !must_reread)
            && let _busy = self.meter.busy(&self.volume.host)
            && let Ok(table) = record.read(&*file, range.clone(), ReadFrom::Cache, &mut body)
        {
            return Ok((record.stored(), table, body.into()));
        }
        self.wait_for_disk(move |store| {
            let table = store.volume.segments.file(record.place.segment).and_then(|file| {
                if must_reread {
                    let span = record.place.span();
                    file.forget_cached(span.start, span.end - span.start);
                }
                if purpose != ReadPurpose::Range && rows.start == 0 {
                    record.read_ahead(&*file, 0);
                }
                record.read(&*file, range, ReadFrom::Disk, &mut body)
            });
            Ok((record.stored(), table.map_err(|error| store.refuse_read(record.copy, &error))?, body.into()))
        })
        .await
    }

    /// The copy of `block`, if the datanode may give its word for it.
    pub async fn vouch(self: &Arc<Self>, block: BlockId) -> Result<StoredCopy, Refusal> {
        self.prepare_to_vouch(block).await?;
        self.held(block).filter(|held| held.stored.fragment.is_none()).ok_or(Refusal::NoCopy)?.vouch()
    }

    /// Anything may have happened to a copy while no process was running. Its condition then tells.
    async fn prepare_to_vouch(self: &Arc<Self>, block: BlockId) -> Result<(), Refusal> {
        if self.is_read_only() {
            return Err(Refusal::Full);
        }
        let Some(copy) = self.volume.index.lock().unseen(block) else { return Ok(()) };
        if self.verify(copy).await == Err(Refusal::Busy) { Err(Refusal::Busy) } else { Ok(()) }
    }

    /// Halts if the disk is dead or has been emptied. One that is only full passes. It blocks the caller.
    pub fn try_disk(&self) {
        if let Err(error) = self.volume.segments.try_disk()
            && !(is_full(&error) || is_shortage(&error))
        {
            self.volume.or_halt("answer a probe", Err(error))
        }
    }

    /// Resolves once every table has been read since the store was opened, so that what happened to them meanwhile is known.
    pub async fn tables_read(&self) {
        self.tables_read.wait().await;
    }

    /// Reads the tables for which recovery used the summary, and all of each copy that one of them lacks.
    async fn read_skipped_tables(self: &Arc<Self>) {
        let store = self.clone();
        let find_suspects = move || {
            let (skipped, segments) = (&store.volume.segments.skipped, &store.volume.segments);
            let mut records = store.records_where(|_| !skipped.is_empty());
            records.retain(|record| skipped.binary_search(&record.place.segment).is_ok());
            let suspects = |of_segment: &[_]| {
                segments.with_damaged_slots(of_segment).map_or_else(|_| of_segment.to_vec(), |it| it.1)
            };
            Vec::from_iter(records.chunk_by(|a, b| a.place.segment == b.place.segment).flat_map(suspects))
        };
        for record in self.volume.host.blocking(find_suspects).await {
            while self.verify(record.copy).await == Err(Refusal::Busy) {
                self.volume.host.sleep(TIDY_EVERY).await;
            }
        }
        _ = self.tables_read.set(());
    }

    /// In order of place. None is doomed.
    fn records_where(&self, holds: impl Fn(&HeldCopy) -> bool) -> Vec<CopyRecord> {
        let readable = |held: HeldCopy| self.volume.index.lock().readable(held.stored.copy.block);
        let mut records = Vec::from_iter(self.copies(None).filter(holds).filter_map(readable));
        records.sort_unstable_by_key(|record| record.place);
        records
    }

    /// Writes the summary afresh, if it lacks too many segments. Returns whether it did. It blocks the caller.
    pub fn summarize(&self) -> bool {
        let segments = &self.volume.segments;
        let is_due = segments.count_unsummarized() > self.tunables.unsummarized_max
            && pactfs_net::formats::in_force() >= Format(4)
            // A segment that has been cut short must not be recorded at that size.
            && self.check_tables().is_ok();
        if is_due {
            let summarized = segments.summarize(|| self.records_where(|held| held.condition == Condition::Good));
            self.volume.or_halt("replace its summary", summarized);
        }
        is_due
    }

    /// Mends the slot of each copy that the summary lacks, and finds corrupt those whose segment is gone or cut short. It blocks the caller.
    pub fn check_tables(&self) -> Result<(), Refusal> {
        let (summarized, mut records) = (self.volume.segments.summarized_on_disk(), self.records_where(|_| true));
        records.retain(|record| summarized.binary_search(&record.place.segment).is_err());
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

    fn mend(&self, of_segment: &[CopyRecord]) -> io::Result<Arc<dyn File>> {
        self.volume
            .segments
            .mend(of_segment, |record| self.volume.index.lock().readable(record.copy.block) == Some(*record))
    }

    /// Reads all of a copy, as a restart would find it. One that was thought corrupt and now reads well is good again.
    pub async fn verify(self: &Arc<Self>, copy: CopyId) -> Result<(), Refusal> {
        self.wait_for_disk(move |store| {
            let record = store.volume.index.lock().readable(copy.block).filter(|record| record.copy == copy);
            let record = record.ok_or(Refusal::NoCopy)?;
            let mut _step = store.meter.checking(&store.volume.host);
            let next_step = || _step = store.meter.checking(&store.volume.host);
            match store.mend(&[record]).and_then(|file| record.verify(&*file, next_step)) {
                Ok(()) => store.volume.index.lock().judge(copy, true),
                Err(error) => Err(store.refuse_read(copy, &error)),
            }
        })
        .await
    }

    /// Whether it has some parts of the block, and awaits the rest.
    pub fn is_uploading(&self, block: BlockId) -> bool {
        self.volume.index.lock().is_uploading(block)
    }

    /// Keeps the parts that it has of the block, as if another had just come.
    pub fn expect_more(&self, block: BlockId) {
        self.volume.index.lock().touch_upload(block, self.volume.host.now());
    }

    pub fn held(&self, block: BlockId) -> Option<HeldCopy> {
        self.volume.index.lock().get(block)
    }

    /// The whole copy of `block`, if it has just this checksum. A writer may have stored other bytes under that id, and one copy
    /// may take another's place. So what is read counts only if this gives the same before and after.
    pub fn copy_with(&self, block: BlockId, checksum: BlockSum) -> Option<CopyId> {
        let stored = self.held(block)?.stored;
        (stored.fragment.is_none() && stored.checksum == checksum).then_some(stored.copy)
    }

    /// The condition of this very copy, or nothing once it is durably gone.
    pub fn condition(&self, copy: CopyId) -> Option<Condition> {
        self.held(copy.block).filter(|held| held.stored.copy == copy).map(|held| held.condition)
    }

    /// The disk that this very copy takes, or 0.
    pub fn footprint(&self, copy: CopyId) -> u64 {
        let record = self.volume.index.lock().readable(copy.block);
        record.filter(|record| record.copy == copy).map_or(0, |record| record.place.size.footprint())
    }

    /// All copies of blocks above `after`, in order. The index is locked for one step at a time.
    pub fn copies(&self, after: Option<BlockId>) -> impl Iterator<Item = HeldCopy> {
        let next = |after| self.volume.index.lock().after(after).next();
        std::iter::successors(next(after), move |held| next(Some(held.stored.copy.block)))
    }

    /// The highest block held, if there is any.
    pub fn last_block(&self) -> Option<BlockId> {
        self.volume.index.lock().last_block()
    }

    /// From now on the copy counts as gone, and soon it will be. One with another nonce is left alone.
    pub fn doom(&self, copy: CopyId) {
        self.volume.index.lock().doom(copy);
        self.doomed.notify_one();
    }

    pub fn has_unreadable_segments(&self) -> bool {
        self.volume.segments.has_unreadable()
    }

    /// They will soon be gone, with whatever copies are in them.
    pub fn discard_unreadable_segments(self: &Arc<Self>) {
        let store = self.clone();
        drop(self.volume.host.blocking(move || warn_if_unfreed(store.volume.segments.discard_unreadable())));
    }

    pub fn take_events(&self) -> StoreEvents {
        std::mem::take(&mut self.volume.index.lock().events)
    }

    /// Resolves when the events have gained a corrupt copy.
    pub async fn found_corrupt(&self) {
        self.found_corrupt.notified().await;
    }

    pub fn usage(&self) -> StoreUsage {
        let queued: usize = self.lanes.iter().map(WriteLane::queued).sum();
        let index = self.volume.index.lock();
        StoreUsage {
            used_bytes: index.copies_bytes,
            uncompressed_bytes: index.uncompressed_bytes,
            free_bytes: self.volume.last_known_room(&index),
            load: (queued + index.uploads() + DISK_READS_MAX - self.disk_reads.available_permits()) as u32,
        }
    }

    /// Gives back the space of doomed copies, of abandoned uploads, and of what the last crash left, for as long as it is run.
    pub async fn tidy(self: Arc<Self>) {
        self.read_skipped_tables().await;
        if self.is_read_only() {
            return;
        }
        let store = self.clone();
        self.volume.host.blocking(move || warn_if_unfreed(store.volume.segments.sweep())).await;
        let mut summary_due = self.volume.host.now();
        loop {
            let (store, may_summarize) = (self.clone(), self.volume.host.now() >= summary_due);
            let tidy = move || {
                store.tidy_once();
                may_summarize && store.summarize()
            };
            if self.volume.host.blocking(tidy).await {
                summary_due = self.volume.host.now() + self.tunables.summary_gap;
            }
            _ = self.volume.host.timeout(TIDY_EVERY, self.doomed.notified()).await;
        }
    }

    fn tidy_once(&self) {
        let mut doomed = std::mem::take(&mut self.volume.index.lock().doomed);
        doomed.sort_unstable_by_key(|record| record.place);
        for of_segment in doomed.chunk_by(|a, b| a.place.segment == b.place.segment) {
            let places: Vec<_> = of_segment.iter().map(|record| record.place).collect();
            match self.volume.segments.forget(&places) {
                Err(error) if is_shortage(&error) => self.volume.index.lock().doomed.extend(of_segment),
                forgotten => {
                    self.volume.or_halt("record a deletion", forgotten);
                    of_segment.iter().for_each(|record| self.volume.index.lock().remove(record));
                    warn_if_unfreed(self.volume.segments.release(&places));
                }
            }
        }

        for (number, lane) in self.lanes.iter().enumerate() {
            lane.abandon_idle(&self.volume, number, &self.tunables);
        }
        self.volume.measure_free_bytes();
    }

    async fn wait_for_disk<T: Send + 'static>(self: &Arc<Self>, read: impl FnOnce(&Self) -> T + Send + 'static) -> T {
        let _turn = self.disk_reads.acquire().await;
        let store = self.clone();
        self.volume.host.blocking(move || read(&store)).await
    }

    /// Any trouble is left for [`Self::read_from_disk`] to name.
    fn read_cached(&self, WantedChunks { block, range, .. }: &WantedChunks, out: &mut Vec<u8>) -> Option<Vec<Chunk>> {
        let record = self.volume.index.lock().readable(*block)?;
        let _busy = self.meter.busy(&self.volume.host);
        record
            .read(
                &*self.volume.segments.file_if_open(record.place.segment)?,
                record.find(range).ok()?,
                ReadFrom::Cache,
                out,
            )
            .ok()
    }

    fn read_from_disk(&self, wanted: WantedChunks, out: &mut Vec<u8>) -> Result<Vec<Chunk>, Refusal> {
        let WantedChunks { block, range, reads_on } = wanted;
        let record = self.volume.index.lock().readable(block).ok_or(Refusal::NoCopy)?;
        let range = record.find(&range)?;
        let read = self.volume.segments.file(record.place.segment).and_then(|file| {
            if reads_on {
                record.read_ahead(&*file, range.start);
            }
            record.read(&*file, range, ReadFrom::Disk, out)
        });
        read.map_err(|error| self.refuse_read(record.copy, &error))
    }

    fn refuse_read(&self, copy: CopyId, error: &io::Error) -> Refusal {
        if is_shortage(error) {
            return Refusal::Busy;
        }
        let refusal = self.volume.index.lock().judge(copy, false).expect_err("a failed read is refused");
        if refusal == Refusal::Corrupt {
            tracing::warn!(block = %copy.block, %error, "a copy is corrupt");
            self.found_corrupt.notify_one();
        }
        refusal
    }
}
