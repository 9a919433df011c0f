//! Copies whose parts come before their block's end is known.

use pactfs_datanode::Tunables;
use pactfs_datanode::store::BlockPart;
use pactfs_host::{Disk, Host};
use pactfs_types::config::BLOCK_BYTES_MAX;
use pactfs_types::datanode::{PartSet, Refusal};

use crate::disk::TestDisk;
use crate::support::{Block, MIB, TestStore, eventually};

async fn put_early(store: &TestStore, block: &Block, number: usize) -> Result<(), Refusal> {
    let chunks = block.stored(number);
    let (offset, table, body) = (chunks.range().start, chunks.table().to_vec(), chunks.body().clone());
    store.put(BlockPart::of_unfinished(block.id, BLOCK_BYTES_MAX, block.kind, offset, table, body)?).await.map(drop)
}

fn is_other_content<T>(answer: Result<T, Refusal>) -> bool {
    matches!(answer, Err(Refusal::Invalid(why)) if why.contains("other content"))
}

#[tokio::test]
async fn a_power_cut_at_any_step_leaves_the_parts_that_were_kept_and_the_copy_can_be_finished() {
    let block = Block::text(1, 3 * MIB + 9000);
    for step in 0.. {
        let (disk, mut kept) = (TestDisk::default(), 0);
        disk.state().cut_power_at = Some(step);
        let store = TestStore::open(disk.clone());
        for parts in 1..=2 {
            put_early(&store, &block, parts as usize - 1).await.unwrap();
            assert_eq!(store.keep(block.id, parts).await, Ok(PartSet::default()));
            kept = if disk.state().wreck.is_none() { parts } else { kept };
        }
        store.put(block.part(2)).await.unwrap();
        assert!(store.put(block.part(3)).await.unwrap().is_some());
        let Some(wreck) = disk.state().wreck.take() else { return assert!(step > 15, "it took only {step} steps") };

        let store = TestStore::open(wreck.clone());
        assert_eq!(store.keep(block.id, kept).await, Ok(PartSet::default()), "after a cut at step {step}");
        for number in 0..kept {
            assert!(store.read_part(block.id, number).await.unwrap().1 == block.stored(number as usize).body());
        }
        for number in kept as usize..4 {
            store.put(block.part(number)).await.unwrap();
        }
        let later = wreck.state().after_power_cut(step);
        let store = TestStore::open(later.clone());
        assert_eq!(store.load(&block).await, Ok(()), "after a cut at step {step}");
        store.delete(store.held(block.id).unwrap().stored.copy).await;
        eventually("nothing is left", || later.list("segments").unwrap().is_empty()).await;
    }
}

#[tokio::test]
async fn an_unfinished_copy_takes_neither_other_bytes_nor_an_end_before_its_parts() {
    let (store, block) = (TestStore::open(TestDisk::default()), Block::new(1, 3 * MIB));
    put_early(&store, &block, 1).await.unwrap();
    assert_eq!(store.keep(block.id, 2).await, Ok(PartSet::first(1)));
    assert!(is_other_content(put_early(&store, &block.impostor(3 * MIB), 1).await));
    for bytes in [MIB, MIB + 1] {
        let shorter = Block { data: block.data.slice(..bytes), ..block.clone() };
        assert!(is_other_content(store.put(shorter.part(0)).await));
    }
    assert_eq!(store.load(&block).await, Err(Refusal::NoCopy));
    store.save(&block).await.unwrap();
    assert_eq!(store.load(&block).await, Ok(()));
}

#[tokio::test]
async fn a_full_disk_still_gives_back_what_it_kept_and_an_abort_frees_that() {
    let (disk, block) = (TestDisk::default(), Block::new(1, 3 * MIB));
    let store = TestStore::open_with(Host::current(), disk, Some(3 * MIB as u64 / 2), Tunables::default());
    let free_bytes = store.usage().free_bytes;
    put_early(&store, &block, 0).await.unwrap();
    store.keep(block.id, 1).await.unwrap();
    assert_eq!(put_early(&store, &block, 1).await, Err(Refusal::Full));
    assert!(store.read_part(block.id, 0).await.unwrap().1 == block.part_data(0));
    store.abandon_uploads_of(&[block.id.txn]);
    eventually("its room is free", || store.usage().free_bytes == free_bytes).await;
}

#[tokio::test]
async fn kept_parts_take_the_same_room_after_a_restart() {
    let (disk, block) = (TestDisk::default(), Block::new(1, 3 * MIB));
    let open = |disk| TestStore::open_with(Host::current(), disk, Some(3 * MIB as u64 / 2), Tunables::default());
    let store = open(disk.clone());
    let when_empty = store.usage().free_bytes;
    put_early(&store, &block, 0).await.unwrap();
    store.keep(block.id, 1).await.unwrap();

    let wreck = disk.state().after_power_cut(0);
    let restarted = open(wreck);
    restarted.keep(block.id, 1).await.unwrap();
    assert_eq!(restarted.usage().free_bytes, store.usage().free_bytes);
    restarted.abandon_uploads_of(&[block.id.txn]);
    eventually("its room is free", || restarted.usage().free_bytes == when_empty).await;
}

#[tokio::test]
async fn a_copy_takes_one_fsync_and_another_each_time_that_new_parts_are_kept() {
    let (disk, [whole, streamed]) = (TestDisk::default(), [1, 2].map(|seq| Block::new(seq, 12 * MIB)));
    let store = TestStore::open(disk.clone());
    store.save(&whole).await.unwrap();
    assert_eq!(disk.state().syncs, 1);
    for number in 0..6 {
        put_early(&store, &streamed, number).await.unwrap();
    }
    for _ in 0..3 {
        store.keep(streamed.id, 6).await.unwrap();
    }
    store.save(&streamed).await.unwrap();
    assert_eq!(disk.state().syncs, 3);
}
