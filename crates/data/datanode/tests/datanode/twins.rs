//! Keyed block sums, against a writer who stores other bytes with the same CRCs under its block's id.

use bytes::Bytes;
use pactfs_compression::StoredChunks;
use pactfs_datanode::store::{BlockPart, WholeBlock};
use pactfs_types::block_manager::Fetch;
use pactfs_types::checksum::{BlockSum, Chunk, SumKind};
use pactfs_types::coding::Fragment;
use pactfs_types::config::BLOCK_BYTES_MAX;
use pactfs_types::datanode::{BlockRange, PART_BYTES, ReadPermit, Refusal, Request};
use pactfs_types::ticket::{Key, WriteTicket};

use crate::cluster::{Cluster, MASTER_KEY, NOW, alice, read_ticket};
use crate::disk::TestDisk;
use crate::orders::{repair, run_fetch};
use crate::support::{Block, CHUNK, MIB, TestStore};

/// They differ only in their first chunks. All texts of one length that end in their own CRC have the same CRC.
fn twins() -> [Block; 2] {
    let block = Block { kind: SumKind::Keyed, ..Block::new(1, 2 * MIB + 9000) };
    let twins = [1, 2].map(|mark| {
        let text = [&[mark], &block.data[1..CHUNK - 4]].concat();
        let data = [&text[..], &Chunk::of(block.id, 0, &text).sum.to_le_bytes(), &block.data[CHUNK..]].concat();
        Block { data: data.into(), ..block.clone() }
    });
    assert_eq!(twins[0].stored(0).table(), twins[1].stored(0).table());
    twins
}

fn sum_in(store: &TestStore, block: &Block) -> BlockSum {
    store.held(block.id).unwrap().stored.checksum
}

async fn true_sum(block: &Block) -> BlockSum {
    let store = TestStore::open(TestDisk::default());
    store.save(block).await.unwrap();
    sum_in(&store, block)
}

/// A part that claims this checksum.
fn part_of(block: &Block, checksum: BlockSum, number: usize) -> BlockPart {
    BlockPart::of(WholeBlock { checksum: Some(checksum), ..block.whole() }, &block.stored(number)).unwrap()
}

fn unfinished_first_part(block: &Block) -> BlockPart {
    let (table, body) = (block.stored(0).table().to_vec(), block.stored(0).body().clone());
    BlockPart::of_unfinished(block.id, BLOCK_BYTES_MAX, block.kind, 0, table, body).unwrap()
}

async fn keep_first_part(store: &TestStore, block: &Block) {
    store.put(unfinished_first_part(block)).await.unwrap();
    assert!(store.keep(block.id, 1).await.unwrap().is_empty());
}

#[tokio::test]
async fn the_tag_follows_the_bytes_whatever_the_writer_claims_and_also_through_a_restart() {
    let [block, twin] = twins();
    let (sum, disk) = (true_sum(&block).await, TestDisk::default());
    keep_first_part(&TestStore::open(disk.clone()), &twin).await;
    let store = TestStore::open(disk);
    for number in 1..3 {
        store.put(part_of(&twin, sum, number)).await.unwrap();
    }
    assert_eq!(sum_in(&store, &twin), true_sum(&twin).await);
    assert!(sum_in(&store, &twin) != sum && sum_in(&store, &twin).agrees_with(sum));
}

#[tokio::test]
async fn a_repair_finishes_a_writers_copy_only_if_that_has_the_true_bytes() {
    let [block, twin] = twins();
    let sum = true_sum(&block).await;
    for (begun, is_true) in [(&block, true), (&twin, false)] {
        let store = TestStore::open(TestDisk::default());
        keep_first_part(&store, begun).await;
        store.put(part_of(&block, sum, 1).copied()).await.unwrap();
        assert_eq!(store.put(part_of(&block, sum, 2).copied()).await.is_ok(), is_true);
        assert_eq!(store.held(block.id).map(|held| held.stored.checksum), is_true.then_some(sum));
    }
}

#[tokio::test]
async fn a_writer_cannot_slip_a_part_into_a_repair() {
    let [block, twin] = twins();
    let (sum, store) = (true_sum(&block).await, TestStore::open(TestDisk::default()));
    store.put(part_of(&block, sum, 1).copied()).await.unwrap();
    store.put(part_of(&twin, sum, 0)).await.unwrap();
    assert!(store.put(part_of(&block, sum, 2).copied()).await.is_err() && store.held(block.id).is_none());
}

/// A repair takes over a tag on the strength of fragments, so none may have a byte from a writer.
#[tokio::test]
async fn a_writer_cannot_slip_a_part_into_a_fragment() {
    let [block, twin] = twins().map(|block| Block { kind: SumKind::Plain, ..block });
    let fragment = Fragment { number: 0, block_bytes: 8 << 20 };
    let whole =
        WholeBlock { bytes: fragment.nominal_bytes(), checksum: None, fragment: Some(fragment), ..block.whole() };
    let label = StoredChunks::uncompressed(block.id, PART_BYTES, block.data.slice(..CHUNK));
    let last_part = || BlockPart::of(whole, &label).unwrap().copied();

    let store = TestStore::open(TestDisk::default());
    keep_first_part(&store, &twin).await;
    assert!(store.put(last_part()).await.is_err() && store.held(block.id).is_none());

    let store = TestStore::open(TestDisk::default());
    assert_eq!(store.put(last_part()).await, Ok(None));
    assert!(store.put(unfinished_first_part(&twin)).await.is_err() && store.held(block.id).is_none());
    assert!(store.put(BlockPart::of(whole, &block.stored(0)).unwrap().copied()).await.unwrap().is_some());
}

#[tokio::test]
async fn new_secrets_leave_a_block_readable_checked_and_repairable() {
    let [block, _] = twins();
    let (disk, new_key) = (TestDisk::default(), Key([1; _]));
    let copy = TestStore::open(disk.clone()).save(&block).await.unwrap();
    let (old, new) =
        (TestStore::open_with_key(disk, &new_key), TestStore::open_with_key(TestDisk::default(), &new_key));
    assert_eq!((old.verify(copy).await, old.load(&block).await), (Ok(()), Ok(())));
    for number in block.parts() {
        new.put(part_of(&block, sum_in(&old, &block), number).copied()).await.unwrap();
    }
    assert_eq!(sum_in(&new, &block), true_sum(&block).await);
}

#[tokio::test]
async fn a_repair_takes_nothing_from_a_twin() {
    let ([block, twin], cluster) = (twins(), Cluster::new());
    let nodes = [cluster.ready_node("dn1").await, cluster.ready_node("dn2").await, cluster.ready_node("dn3").await];
    let [with_twin, with_block, fetcher] = &nodes;
    with_twin.put(&twin).await.unwrap();
    let checksum = with_block.put(&block).await.unwrap().checksum;
    let from = |addrs: &[&str]| Fetch { checksum: Some(checksum), ..repair(&block, fetcher, addrs) };
    assert!(!run_fetch(fetcher, from(&[&with_twin.addr])).await);
    assert!(run_fetch(fetcher, from(&[&with_twin.addr, &with_block.addr])).await);
    assert_eq!(fetcher.get(&block).await, Ok(()));
    assert!(fetcher.datanode.store().copy_with(block.id, checksum).is_some());

    let permit = ReadPermit::Reader(vec![read_ticket(&block, &alice(), NOW)]);
    let asked = BlockRange {
        permit,
        offset: 0,
        bytes: 1 << 20,
        reads_on: false,
        relay: None,
        excerpt: None,
        may_be_unchecked: false,
    };
    assert_eq!(
        with_block.call(Request::GetOfCopy { asked, checksum }, Bytes::new()).await.err(),
        Some(Refusal::BadTicket)
    );
}

#[tokio::test]
async fn no_keyed_sum_is_stored_before_its_format_is_in_force() {
    let ([block, _], node) = (twins(), Cluster::new().ready_node("dn1").await);
    let ticket =
        MASTER_KEY.for_tickets().sign(WriteTicket { allows_keyed_sum: false, ..node.write_ticket(&block, NOW).claim });
    assert_eq!(node.put_with(&block, ticket.clone()).await, Err(Refusal::BadTicket));
    node.put_with(&Block { kind: SumKind::Plain, ..block }, ticket).await.unwrap();
}
