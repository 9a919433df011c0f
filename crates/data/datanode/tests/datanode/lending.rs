//! Reads that the datanode does not check.

use std::fs;
use std::os::unix::fs::FileExt;

use pactfs_datanode::store::TABLE_BYTES;
use pactfs_host::LocalDisk;
use pactfs_types::datanode::PART_BYTES;

use crate::support::{Block, CHUNK, MIB, TestStore};

/// In memory, so that nothing leaves the page cache while the test runs.
fn store() -> (tempfile::TempDir, TestStore) {
    let folder = tempfile::tempdir_in("/dev/shm").unwrap();
    let store = TestStore::open(LocalDisk::claim(folder.path(), "dn1").unwrap());
    (folder, store)
}

#[tokio::test]
async fn only_whole_parts_are_lent() {
    let ((_folder, store), block) = (store(), Block::text(1, 2 * MIB + 500_000));
    store.save(&block).await.unwrap();
    for number in block.parts() {
        let (stored, mut body) = (block.stored(number), Vec::new());
        let (table, span) = store.lend(block.id, &stored.range()).unwrap();
        span.file.read_onto(span.offset, span.bytes, &mut body).unwrap();
        assert!(table == stored.table() && body == stored.body()[..]);
    }
    for range in [0..PART_BYTES / 2, PART_BYTES / 2..PART_BYTES, 0..2 * PART_BYTES] {
        assert!(store.lend(block.id, &range).is_none());
    }
}

#[tokio::test]
async fn a_rotten_table_lends_nothing_of_the_next_copy() {
    let ((folder, store), block) = (store(), Block::text(1, MIB));
    store.save(&block).await.unwrap();
    // It is of the same lane.
    store.save(&Block::new(3, MIB)).await.unwrap();
    assert!(store.lend(block.id, &(0..PART_BYTES)).is_some());
    let segment = fs::File::options().write(true).open(folder.path().join("segments/00000000")).unwrap();
    segment.write_all_at(&(CHUNK as u32).to_le_bytes(), TABLE_BYTES as u64).unwrap();
    assert!(store.lend(block.id, &(0..PART_BYTES)).is_none());
}
