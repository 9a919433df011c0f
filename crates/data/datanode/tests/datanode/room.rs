//! What was deleted really leaves the disk.

use std::fs;
use std::os::unix::fs::{FileExt, MetadataExt};

use pactfs_datanode::store::{BlockPart, TABLE_BYTES};
use pactfs_host::LocalDisk;
use pactfs_types::config::BLOCK_BYTES_MAX;
use pactfs_types::datanode::PART_BYTES;

use crate::support::{Block, MIB, TestStore, eventually};

const SEGMENT: &str = "segments/00000000";

fn open(folder: &tempfile::TempDir) -> TestStore {
    TestStore::open(LocalDisk::claim(folder.path(), "dn1").unwrap())
}

fn holds_only_its_table(segment: &fs::File) -> bool {
    segment.metadata().unwrap().blocks() * 512 < (TABLE_BYTES + MIB / 2) as u64
}

#[tokio::test]
async fn a_reader_that_has_stopped_within_a_lent_part_keeps_no_room_of_a_removed_segment() {
    let (folder, block) = (tempfile::tempdir_in("/dev/shm").unwrap(), Block::new(1, 4 * MIB));
    let store = open(&folder);
    // A segment takes four copies, so the lane has let go of the first by the end.
    let mut copies = vec![store.save(&block).await.unwrap()];
    for seq in [3, 5, 7, 9] {
        copies.push(store.save(&Block::new(seq, MIB)).await.unwrap());
    }
    let _lent = store.lend(block.id, &(0..PART_BYTES)).unwrap();
    let segment = fs::File::open(folder.path().join(SEGMENT)).unwrap();
    for copy in copies.into_iter().rev() {
        store.delete(copy).await;
    }
    eventually("the segment is removed", || !folder.path().join(SEGMENT).exists()).await;
    assert!(holds_only_its_table(&segment));
}

#[tokio::test]
async fn a_streamed_copy_gives_back_what_the_filesystem_allocated_beyond_its_end() {
    let (folder, block) = (tempfile::tempdir_in("/dev/shm").unwrap(), Block::new(1, 2 * MIB + 9000));
    let store = open(&folder);
    let first = block.stored(0);
    let (table, body) = (first.table().to_vec(), first.body().clone());
    store.put(BlockPart::of_unfinished(block.id, BLOCK_BYTES_MAX, block.kind, 0, table, body).unwrap()).await.unwrap();
    // XFS allocates ahead of a file that grows.
    let segment = fs::File::options().write(true).open(folder.path().join(SEGMENT)).unwrap();
    segment.write_all_at(&vec![1; 2 * MIB], 4 * MIB as u64).unwrap();

    let copy = store.save(&block).await.unwrap();
    assert_eq!(store.load(&block).await, Ok(()));
    store.delete(copy).await;
    eventually("all its room is back", || holds_only_its_table(&segment)).await;
}
