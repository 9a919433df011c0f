//! Power cuts at every step, and flipped bits in every field.

use futures::future::join_all;
use pactfs_host::Disk;
use pactfs_types::CopyId;
use pactfs_types::datanode::Refusal;

use crate::disk::TestDisk;
use crate::support::{Block, CHUNK, MIB, TestStore, eventually};

const SEGMENT: &str = "segments/00000000";
const TABLE_BYTES: usize = 64 << 10;

/// What a store had promised when its power went.
#[derive(Default)]
struct Promised {
    kept: Vec<CopyId>,
    deleted: Vec<CopyId>,
}

/// Stores, deletes and abandons blocks, and notes each answer that came before the power cut.
async fn work(disk: &TestDisk, blocks: &[Block]) -> Promised {
    let (store, mut promised) = (TestStore::open(disk.clone()), Promised::default());
    let in_time = || disk.state().wreck.is_none();
    store.put(Block::new(999, 2 * MIB).part(0)).await.unwrap();
    for group in blocks.chunks(3) {
        let copies: Vec<_> =
            join_all(group.iter().map(|block| store.save(block))).await.into_iter().flatten().collect();
        if in_time() {
            promised.kept.extend(&copies[1..]);
        }
        store.delete(copies[0]).await;
        if in_time() {
            promised.deleted.push(copies[0]);
        }
    }
    promised
}

async fn check(store: &TestStore, blocks: &[Block], promised: &Promised, step: u64) {
    for copy in &promised.kept {
        assert!(store.condition(*copy).is_some(), "a cut at step {step} lost {copy:?}");
    }
    for copy in &promised.deleted {
        assert!(store.condition(*copy).is_none(), "a cut at step {step} brought back {copy:?}");
    }
    for block in blocks.iter().filter(|block| store.held(block.id).is_some()) {
        assert_eq!(store.load(block).await, Ok(()), "after a cut at step {step}");
    }
}

#[tokio::test]
async fn a_power_cut_at_any_step_keeps_every_promise_and_leaks_no_space() {
    cut_power_at_each_step(Block::new).await;
}

#[tokio::test]
async fn a_power_cut_does_no_more_harm_to_compressed_copies() {
    cut_power_at_each_step(Block::text).await;
}

async fn cut_power_at_each_step(make: fn(u64, usize) -> Block) {
    let sizes = [100, 9000, 4096, 30_000, 1, MIB + 9000, 300_000, 5000, 70_000, 10, 20, 30];
    let blocks: Vec<_> = sizes.into_iter().zip(0..).map(|(bytes, seq)| make(seq, bytes)).collect();
    for step in 0.. {
        let disk = TestDisk::default();
        disk.state().cut_power_at = Some(step);
        let promised = work(&disk, &blocks).await;
        let Some(wreck) = disk.state().wreck.take() else {
            return assert!(step > 60, "the work took only {step} steps");
        };

        // Cut the power again, at some step of the recovery.
        wreck.state().cut_power_at = Some(step % 11);
        let store = TestStore::open(wreck.clone());
        check(&store, &blocks, &promised, step).await;
        let second_wreck = wreck.state().wreck.take();
        if let Some(second_wreck) = second_wreck {
            check(&TestStore::open(second_wreck), &blocks, &promised, step).await;
        }

        let table_pages = wreck.list("segments").unwrap().len() * TABLE_BYTES / 4096;
        let pages_max = store.usage().used_bytes as usize / 4096 + table_pages;
        eventually("what the crash left is swept up", || wreck.pages_in_use() <= pages_max).await;
        store.copies(None).for_each(|held| store.doom(held.stored.copy));
        eventually("nothing is left", || wreck.list("segments").unwrap().is_empty()).await;
    }
}

#[tokio::test]
async fn what_a_killed_process_left_unsynced_is_synced_before_the_next_vouches_for_it() {
    let (disk, block) = (TestDisk::default(), Block::new(1, 9000));
    TestStore::open(disk.clone()).save(&block).await.unwrap();
    let unsynced = TestDisk::default();
    unsynced.create(SEGMENT).unwrap().write_at(0, &disk.content(SEGMENT)).unwrap();

    let killed = unsynced.state().after_kill();
    assert!(TestStore::open(killed.clone()).held(block.id).is_some());
    for seed in 0..20 {
        let wreck = killed.state().after_power_cut(seed);
        assert_eq!(TestStore::open(wreck).load(&block).await, Ok(()));
    }
}

/// A disk with three copies in one segment, which has been restarted once and so is all marked.
async fn settled_disk(make: fn(u64, usize) -> Block, bytes: usize) -> (TestDisk, Vec<Block>) {
    let (disk, blocks) = (TestDisk::default(), Vec::from_iter((0..3).map(|seq| make(seq, bytes))));
    let store = TestStore::open(disk.clone());
    for block in &blocks {
        store.save(block).await.unwrap();
    }
    let restarted = disk.state().after_kill();
    drop(TestStore::open(restarted.clone()));
    (restarted, blocks)
}

#[tokio::test]
async fn a_restart_reads_tables_and_no_data() {
    let disk = settled_disk(Block::new, 200_000).await.0.state().after_kill();
    assert_eq!(TestStore::open(disk.clone()).copies(None).count(), 3);
    assert_eq!(disk.state().bytes_read, TABLE_BYTES as u64);
}

#[tokio::test]
async fn a_flipped_bit_anywhere_costs_one_copy_at_most_and_is_never_served() {
    flip_each_bit(Block::new, 9000).await;
    flip_each_bit(Block::text, 2 * CHUNK + 5000).await;
}

async fn flip_each_bit(make: fn(u64, usize) -> Block, bytes: usize) {
    let (disk, blocks) = settled_disk(make, bytes).await;
    let every_bit_of_four_slots = 0..4 * 64 * 8;
    let data = (TABLE_BYTES * 8..disk.content(SEGMENT).len() * 8).step_by(1009);
    let lengths_and_sums = TABLE_BYTES * 8..(TABLE_BYTES + 8 * bytes.div_ceil(CHUNK)) * 8;
    for bit in every_bit_of_four_slots.chain(data).chain(lengths_and_sums) {
        let rotten = disk.state().after_kill();
        rotten.flip_bit(SEGMENT, bit / 8, bit % 8);
        let store = TestStore::open(rotten);
        let reads = join_all(blocks.iter().map(|block| store.load(block))).await;
        let lost: Vec<_> = reads.into_iter().filter_map(Result::err).collect();
        assert!(matches!(lost[..], [] | [Refusal::NoCopy | Refusal::Corrupt]), "bit {bit} cost {lost:?}");
        assert!(store.copies(None).count() <= 3);
    }
}

#[tokio::test]
async fn a_segment_that_vanishes_is_corrupt_and_can_still_be_deleted() {
    let disk = TestDisk::default();
    let (store, blocks) = (TestStore::open(disk.clone()), Vec::from_iter((0..600).map(|seq| Block::new(seq, 10))));
    let mut copies = Vec::new();
    for block in &blocks {
        copies.push(store.save(block).await.unwrap());
    }
    // There are more segments than are kept open, so the first is closed by now.
    disk.remove(SEGMENT).unwrap();
    assert_eq!(store.load(&blocks[0]).await, Err(Refusal::Corrupt));
    store.delete(copies[0]).await;
    store.load(&blocks[4]).await.unwrap();
}

#[tokio::test]
async fn a_power_cut_while_a_corrupt_copy_is_replaced_leaves_it_or_the_good_one() {
    let block = Block::new(1, MIB + 9000);
    let disk = TestDisk::default();
    let old = TestStore::open(disk.clone()).save(&block).await.unwrap();
    let settled = disk.state().after_kill();
    drop(TestStore::open(settled.clone()));
    settled.rot(&block.part_data(1));
    for step in 0.. {
        let disk = settled.state().after_kill();
        let store = TestStore::open(disk.clone());
        assert_eq!(store.verify(old).await, Err(Refusal::Corrupt));
        let now = disk.state().steps;
        disk.state().cut_power_at = Some(now + step);
        assert_eq!(store.put(block.part(0).copied()).await, Ok(None));
        let new = store.put(block.part(1).copied()).await.unwrap().unwrap().copy;
        let was_promised = disk.state().wreck.is_none();
        eventually("the old copy is deleted", || disk.list("segments").unwrap().len() == 1).await;
        assert_eq!(store.load(&block).await, Ok(()));
        let Some(wreck) = disk.state().wreck.take() else { return assert!(step > 5) };

        let store = TestStore::open(wreck);
        let found = store.held(block.id).unwrap().stored.copy;
        assert!(found == new || (found == old && !was_promised), "after a cut at step {step}");
        assert!(store.load_range(&block, 0..MIB as u32).await.is_ok(), "after a cut at step {step}");
        assert_eq!(store.load(&block).await.is_ok(), found == new, "after a cut at step {step}");
    }
}
