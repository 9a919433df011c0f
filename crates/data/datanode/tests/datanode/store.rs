//! The store's rules: write once, bounded, honest about rot, and quick to give space back.

use std::os::unix::fs::MetadataExt;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::join_all;
use pactfs_compression::StoredChunks;
use pactfs_datanode::Tunables;
use pactfs_datanode::store::{BlockPart, Condition, WantedChunks, WholeBlock};
use pactfs_host::{BoxFuture, Disk, DiskSpace, Host, Instant, LocalDisk, Runtime};
use pactfs_types::CopyId;
use pactfs_types::checksum::{CHUNK_BYTES, Chunk};
use pactfs_types::datanode::{PART_BYTES, Refusal};
use parking_lot::Mutex;

use crate::disk::TestDisk;
use crate::support::{Block, CHUNK, MIB, TestStore, eventually};

fn is_invalid<T>(result: Result<T, Refusal>) -> bool {
    matches!(result, Err(Refusal::Invalid(_)))
}

#[tokio::test]
async fn blocks_of_awkward_sizes_come_back_from_a_real_disk_before_and_after_a_restart() {
    let folder = tempfile::tempdir().unwrap();
    let sizes = [1, 4088, 4089, 4096, CHUNK, CHUNK + 1, 65536, MIB - 1, MIB, MIB + 1, 3 * MIB];
    let both_kinds = |(bytes, seq): (usize, u64)| [Block::new(2 * seq, bytes), Block::text(2 * seq + 1, bytes)];
    let blocks: Vec<_> = sizes.into_iter().zip(0..).flat_map(both_kinds).collect();
    let store = TestStore::open(LocalDisk::claim(folder.path(), "test").unwrap());
    let copies = join_all(blocks.iter().map(|block| store.save(block))).await;
    for block in &blocks {
        store.load(block).await.unwrap();
    }
    drop(store);

    let mut disk = None;
    eventually("the folder is free", || {
        disk = LocalDisk::claim(folder.path(), "test").ok();
        disk.is_some()
    })
    .await;
    let store = TestStore::open(disk.unwrap());
    for (block, copy) in blocks.iter().zip(copies) {
        store.load(block).await.unwrap();
        assert_eq!(store.verify(copy.unwrap()).await, Ok(()));
    }
}

#[tokio::test]
async fn deleting_copies_gives_real_disk_space_back_while_their_neighbour_stays() {
    let folder = tempfile::tempdir().unwrap();
    let disk_bytes = || -> u64 {
        let files = std::fs::read_dir(folder.path().join("segments")).unwrap();
        files.flatten().filter_map(|file| Some(file.metadata().ok()?.blocks() * 512)).sum()
    };
    let store = TestStore::open(LocalDisk::claim(folder.path(), "test").unwrap());
    let blocks: Vec<_> = (0..20).map(|seq| Block::new(seq, MIB)).collect();
    let mut copies = join_all(blocks.iter().map(|block| store.save(block))).await;
    assert!(disk_bytes() >= 20 << 20);

    copies.remove(5).unwrap();
    copies.into_iter().for_each(|copy| store.doom(copy.unwrap()));
    eventually("the space is back", || disk_bytes() < 3 << 19).await;
    store.load(&blocks[5]).await.unwrap();
    assert_eq!(store.load(&blocks[6]).await, Err(Refusal::NoCopy));
}

#[tokio::test]
async fn a_repeated_put_is_answered_alike_and_other_content_is_refused() {
    let store = TestStore::open(TestDisk::default());
    let block = Block::new(1, 20_000);
    let copies = join_all((0..8).map(|_| store.save(&block))).await;
    assert!(copies[0].is_ok() && copies.iter().all(|copy| *copy == copies[0]));
    assert_eq!(store.save(&block).await, copies[0]);
    assert_eq!(store.take_events().stored.len(), 1);

    for bytes in [20_000, 20_001, MIB] {
        assert!(is_invalid(store.save(&block.impostor(bytes)).await));
    }
    store.load(&block).await.unwrap();
}

#[tokio::test]
async fn parts_may_come_twice_and_in_any_order_but_may_not_change() {
    let store = TestStore::open(TestDisk::default());
    let block = Block::new(1, 2 * MIB + 5);
    for number in [2, 0, 2] {
        assert_eq!(store.put(block.part(number)).await, Ok(None));
    }
    assert_eq!(store.load(&block).await, Err(Refusal::NoCopy));

    let changed = block.changed_part(0, block.part_data(1));
    assert!(is_invalid(store.put(changed).await));
    assert!(is_invalid(store.put(block.impostor(2 * MIB).part(1)).await));
    assert!(is_invalid(store.save(&block.impostor(10)).await));

    let stored = store.put(block.part(1)).await.unwrap();
    assert!(stored.is_some());
    assert_eq!(store.put(block.part(0)).await, Ok(stored));
    store.load(&block).await.unwrap();
}

#[tokio::test]
async fn parts_that_do_not_add_up_to_their_checksum_are_thrown_away() {
    let store = TestStore::open(TestDisk::default());
    let block = Block::new(1, 2 * MIB);
    assert_eq!(store.put(block.part(0)).await, Ok(None));
    assert!(is_invalid(store.put(block.changed_part(PART_BYTES, block.part_data(0))).await));
    assert_eq!(store.usage().load, 0);
    store.save(&block).await.unwrap();
}

#[test]
fn a_part_must_fit_its_block() {
    let whole = |bytes| WholeBlock { bytes, checksum: None, ..Block::new(1, 1).whole() };
    let zeros = |offset, bytes| StoredChunks::uncompressed(whole(1).block, offset, Bytes::from(vec![0; bytes]));
    let (part, big) = (PART_BYTES, 64 << 20);
    let misfits = [
        (0, 0, 0),
        (big + 1, 0, MIB),
        (u32::MAX, 0, MIB),
        (10, 0, 9),
        (10, 0, 11),
        (big, CHUNK_BYTES, MIB),
        (part, part, 0),
    ];
    for (block_bytes, offset, bytes) in misfits {
        assert!(is_invalid(BlockPart::of(whole(block_bytes), &zeros(offset, bytes))));
    }
    assert!(is_invalid(BlockPart::of(Block::new(1, 10).whole(), &zeros(0, 10))));
    // A body that is shorter or longer than its table says, and a chunk of no bytes.
    for (described, sent) in [(10, 9), (9, 10), (0, 0)] {
        let table = vec![Chunk::of(whole(10).block, 0, &vec![0; described])];
        assert!(is_invalid(BlockPart::new(whole(10), 0, table, Bytes::from(vec![0; sent]))));
    }
}

/// Any chunk that is shorter than its place once passed for a compressed one, and earned a receipt.
#[test]
fn a_short_chunk_must_be_one_whole_frame_of_its_length() {
    let block = Block::text(1, 9000);
    let part = |bytes, stored: &[u8]| {
        let (whole, table) =
            (WholeBlock { bytes, checksum: None, ..block.whole() }, vec![Chunk::of(block.id, 0, stored)]);
        BlockPart::new(whole, 0, table, Bytes::copy_from_slice(stored))
    };
    let frame = block.stored(0).body().clone();
    assert!(frame.len() < 4500 && part(9000, &frame).is_ok());
    assert!(is_invalid(part(8999, &frame)) && is_invalid(part(9001, &frame)));
    assert!(is_invalid(part(9000, &frame.repeat(2))));
    assert!((1..frame.len()).all(|cut| is_invalid(part(9000, &frame[..cut]))));
    assert!((1..9000).all(|cut| is_invalid(part(9000, &block.data[..cut]))));
}

#[tokio::test]
async fn only_whole_chunks_within_the_block_are_read() {
    let store = TestStore::open(TestDisk::default());
    let block = Block::text(1, 80_000);
    store.save(&block).await.unwrap();
    assert_eq!(store.load_range(&block, 32_768..65_536).await, Ok(block.data.slice(32_768..65_536)));
    assert_eq!(store.load_range(&block, 65_536..80_000).await, Ok(block.data.slice(65_536..)));
    for range in [1..32_768, 0..100, 65_536..98_304, 98_304..131_072] {
        assert!(is_invalid(store.load_range(&block, range).await));
    }
}

#[tokio::test]
async fn compressed_copies_count_for_the_pages_that_they_take_also_after_a_restart() {
    let disk = TestDisk::default();
    let store = TestStore::open(disk.clone());
    for block in [Block::text(1, 4096), Block::text(2, MIB), Block::text(3, 2 * MIB + 9000)] {
        store.save(&block).await.unwrap();
    }
    let usage = store.usage();
    assert_eq!(usage.uncompressed_bytes as usize, 3 * MIB + 13_096);
    assert!(usage.used_bytes < usage.uncompressed_bytes * 2 / 3);
    // Each segment has one page of slots besides.
    assert_eq!(usage.used_bytes as usize / 4096, disk.pages_in_use() - disk.list("segments").unwrap().len());

    let restarted = TestStore::open(disk.state().after_kill());
    assert_eq!(restarted.usage().used_bytes, usage.used_bytes);
    store.copies(None).for_each(|held| store.doom(held.stored.copy));
    eventually("nothing is left", || disk.pages_in_use() == 0 && store.usage().uncompressed_bytes == 0).await;
}

#[tokio::test]
async fn a_block_is_said_to_be_queued_for_just_as_long_as_it_awaits_the_disk() {
    let disk = TestDisk::default();
    let (store, blocks) = (TestStore::open(disk.clone()), [Block::new(1, 100), Block::new(2, 100), Block::new(3, 100)]);
    let queued = || blocks.each_ref().map(|block| store.queue_moved_at(block.id).is_some());
    let mut puts = join_all([0, 1, 1].map(|nth| store.put(blocks[nth].part(0))));
    {
        let _stuck = disk.state();
        assert!((&mut puts).now_or_never().is_none());
        assert_eq!(queued(), [true, true, false]);
    }
    assert!(puts.await.iter().all(Result::is_ok));
    assert_eq!(queued(), [false; 3]);
}

/// A lane answers a put before it is done with its group, as when it has the group's parts still to sync.
#[tokio::test]
async fn a_part_that_has_been_answered_is_not_said_to_be_queued() {
    let store = TestStore::open(TestDisk::default());
    for number in 0..20 {
        let block = Block::new(number, 2 * MIB);
        assert_eq!(store.put(block.part(0)).await, Ok(None));
        assert_eq!(store.queue_moved_at(block.id), None);
    }
}

#[tokio::test]
async fn an_abandoned_upload_is_cleaned_up() {
    let disk = TestDisk::default();
    let tunables = Tunables { upload_idle_max: Duration::from_millis(1), ..Tunables::default() };
    let store = TestStore::open_with(Host::current(), disk.clone(), Some(4 << 20), tunables);
    assert_eq!(store.put(Block::new(1, 3 * MIB).part(1)).await, Ok(None));
    eventually("its space is back", || disk.pages_in_use() == 0 && store.usage().free_bytes == 4 << 20).await;
}

#[tokio::test]
async fn a_late_order_to_delete_cannot_hit_a_later_copy() {
    let store = TestStore::open(TestDisk::default());
    let block = Block::new(1, 100);
    let first = store.save(&block).await.unwrap();
    store.delete(first).await;
    let second = store.save(&block).await.unwrap();
    store.doom(first);
    store.doom(CopyId { nonce: !second.nonce, ..second });
    assert_eq!(store.condition(second), Some(Condition::Good));
}

#[tokio::test]
async fn rot_is_refused_and_told_once_while_the_other_chunks_are_still_served() {
    let disk = TestDisk::default();
    let (store, block) = (TestStore::open(disk.clone()), Block::new(1, 80_000));
    let copy = store.save(&block).await.unwrap();
    disk.rot(&block.data);
    assert_eq!(store.load(&block).await, Err(Refusal::Corrupt));
    assert_eq!(store.verify(copy).await, Err(Refusal::Corrupt));
    assert_eq!(store.save(&block).await, Err(Refusal::Corrupt));
    assert_eq!(store.take_events().corrupt, [copy]);
    assert_eq!(store.load_range(&block, CHUNK_BYTES..80_000).await, Ok(block.data.slice(CHUNK..)));
}

#[tokio::test]
async fn a_read_that_races_a_deletion_is_never_taken_for_rot() {
    let store = TestStore::open(TestDisk::default());
    for seq in 0..100 {
        let block = Block::new(seq, 50_000);
        let copy = store.save(&block).await.unwrap();
        let (reads, ()) = tokio::join!(join_all((0..20).map(|_| store.load(&block))), store.delete(copy));
        assert!(reads.into_iter().all(|read| matches!(read, Ok(()) | Err(Refusal::NoCopy))));
    }
    assert_eq!(store.take_events().corrupt, []);
}

#[tokio::test]
async fn a_store_is_full_at_its_capacity_until_something_is_deleted() {
    let store = TestStore::open_with(Host::current(), TestDisk::default(), Some(3 << 19), Tunables::default());
    let first = store.save(&Block::new(1, MIB)).await.unwrap();
    assert_eq!(store.save(&Block::new(2, MIB)).await, Err(Refusal::Full));
    store.delete(first).await;
    store.save(&Block::new(2, MIB)).await.unwrap();
}

#[tokio::test]
async fn a_store_is_full_before_its_disk_is_and_survives_when_the_disk_fills_anyway() {
    let disk = TestDisk::default();
    let (store, block) = (TestStore::open(disk.clone()), Block::new(1, 100));
    disk.state().space = Some(DiskSpace { total_bytes: 1 << 40, free_bytes: 100 << 20 });
    assert_eq!(store.save(&block).await, Err(Refusal::Full));
    assert_eq!(store.usage().free_bytes, 0);

    disk.state().space = None;
    // First with no segment to write to, then with one.
    for block in [block, Block::new(2, 100)] {
        disk.state().fail_writes = Some(std::io::ErrorKind::StorageFull);
        assert_eq!(store.save(&block).await, Err(Refusal::Full));
        disk.state().fail_writes = None;
        store.save(&block).await.unwrap();
    }
    assert_eq!(disk.list("segments").unwrap().len(), 1);
}

#[tokio::test]
async fn a_disk_that_fills_between_a_receipt_and_its_mark_stops_nothing() {
    let (disk, block) = (TestDisk::default(), Block::new(1, 100));
    let store = TestStore::open(disk.clone());
    disk.state().fail_one_byte_writes = true;
    store.save(&block).await.unwrap();
    store.save(&Block::new(2, 100)).await.unwrap();
    let wreck = disk.state().after_power_cut(1);
    assert_eq!(TestStore::open(wreck).load(&block).await, Ok(()));
}

/// Unwinds where the real one would end the process.
struct Halting(Host, Mutex<Option<String>>);

impl Runtime for Halting {
    fn now(&self) -> Instant {
        self.0.now()
    }

    fn wall_clock(&self) -> Duration {
        self.0.wall_clock()
    }

    fn sleep_until(&self, deadline: Instant) -> BoxFuture<'static, ()> {
        self.0.sleep_until(deadline)
    }

    fn spawn(&self, task: BoxFuture<'static, ()>) {
        self.0.detach(task);
    }

    fn spawn_blocking(&self, work: Box<dyn FnOnce() + Send>) {
        drop(self.0.blocking(work));
    }

    fn random(&self) -> u64 {
        self.0.random()
    }

    fn halt(&self, why: &str) -> ! {
        *self.1.lock() = Some(why.to_owned());
        std::panic::resume_unwind(Box::new(()))
    }
}

#[tokio::test]
async fn a_failed_fsync_halts_without_a_receipt() {
    let (runtime, disk) = (Arc::new(Halting(Host::current(), Mutex::default())), TestDisk::default());
    let store = TestStore::open_with(Host::new(runtime.clone()), disk.clone(), None, Tunables::default());
    disk.state().fail_syncs = true;
    assert_eq!(store.save(&Block::new(1, 100)).await, Err(Refusal::Busy));
    assert!(runtime.1.lock().as_ref().is_some_and(|why| why.contains("the disk is failing")));
    assert_eq!(store.last_block(), None);
}

#[tokio::test]
async fn an_idle_disk_that_is_dead_halts_the_store_and_a_full_one_does_not() {
    let (runtime, disk) = (Arc::new(Halting(Host::current(), Mutex::default())), TestDisk::default());
    let store = TestStore::open_with(Host::new(runtime.clone()), disk.clone(), None, Tunables::default());
    let halts_on = |failure| {
        disk.state().fail_writes = Some(failure);
        std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| store.try_disk())).is_err()
    };
    assert!(!halts_on(std::io::ErrorKind::StorageFull));
    assert!(halts_on(std::io::ErrorKind::Other) && runtime.1.lock().is_some());
}

#[tokio::test]
async fn the_disk_reads_on_only_if_asked_to_and_no_further_than_the_run_or_the_block() {
    let (disk, block) = (TestDisk::default(), Block::new(1, 11 * MIB));
    let store = TestStore::open(disk.clone());
    store.save(&block).await.unwrap();
    for (part, reads_on) in [(0, false), (2, true), (8, true)] {
        let wanted = WantedChunks { block: block.id, range: part * PART_BYTES..(part + 1) * PART_BYTES, reads_on };
        let ((_, body), used_disk) = store.read_for(vec![Ok(wanted)], Default::default()).await;
        assert!(used_disk && body == block.part_data(part as usize));
    }
    assert_eq!(Vec::from_iter(disk.state().read_ahead.iter().map(|bytes| bytes >> 20)), [6, 3]);
}
