//! Reports and orders.

use std::time::Duration;

use bytes::Bytes;
use pactfs_datanode::Tunables;
use pactfs_datanode::store::{BlockPart, WholeBlock};
use pactfs_host::Disk;
use pactfs_types::block_manager::{Check, Checked, Fetch, News, Orders, Source, SourceRange, Verdict};
use pactfs_types::checksum::Chunk;
use pactfs_types::datanode::Refusal;
use pactfs_types::{CopyId, Identity, Role};

use crate::cluster::{Cluster, NOW, Node, orders, read_ticket};
use crate::disk::TestDisk;
use crate::support::{Block, MIB, eventually};

fn tells_of(block: &Block) -> impl Fn(&News) -> bool {
    |news| news.stored.iter().any(|stored| stored.copy.block == block.id)
}

fn verdict(verdict: Verdict) -> Orders {
    Orders { verdicts: vec![verdict], ..orders() }
}

async fn put_judged(node: &Node, block: &Block, given: Verdict) -> CopyId {
    node.obey(orders()).await;
    let copy = node.put(block).await.unwrap().copy;
    node.hear(tells_of(block), verdict(given)).await;
    copy
}

async fn run_check(node: &Node, check: Check) -> News {
    node.answer(|_| Orders { check: Some(check), ..orders() }).await;
    node.hear(|news| news.checked.is_some(), orders()).await
}

fn source(block: &Block, fetcher: &Node, addrs: &[&str]) -> Source {
    Source {
        fragments: Vec::new(),
        ticket: read_ticket(block, &Identity::new(Role::Datanode, &fetcher.name), NOW),
        block_bytes: block.data.len() as u32,
        addrs: addrs.iter().map(|addr| (*addr).to_owned()).collect(),
    }
}

pub fn repair(block: &Block, fetcher: &Node, addrs: &[&str]) -> Fetch {
    let ranges = vec![SourceRange { source: 0, offset: 0, bytes: block.data.len() as u32, zeros_after: 0 }];
    Fetch { block: block.id, checksum: block.whole().checksum, sources: vec![source(block, fetcher, addrs)], ranges }
}

/// Orders a fetch, and says whether it succeeded.
pub async fn run_fetch(node: &Node, fetch: Fetch) -> bool {
    let block = fetch.block;
    node.answer(|_| Orders { fetch: vec![fetch], ..orders() }).await;
    let ended = |news: &News| news.unfetched == [block] || news.stored.iter().any(|stored| stored.copy.block == block);
    node.hear(ended, verdict(Verdict::Keep)).await.unfetched.is_empty()
}

#[tokio::test]
async fn a_copy_waits_for_its_transaction_through_a_failover_and_is_then_reclaimed() {
    let (node, block) = (Cluster::new().ready_node("dn1").await, Block::new(1, 9000));
    let copy = put_judged(&node, &block, Verdict::Open).await;
    let news = node.answer(|_| Orders { heard: false, ..orders() }).await.news;
    assert!(news.stored.is_empty());

    node.hear(tells_of(&block), verdict(Verdict::Open)).await;
    let news = node.answer(|_| Orders { ended: vec![block.id.txn], ..orders() }).await.news;
    assert!(news.stored.is_empty());
    node.hear(tells_of(&block), verdict(Verdict::Delete)).await;
    eventually("the copy is gone", || node.datanode.store().condition(copy).is_none()).await;
    eventually("only the label is left", || node.disk.pages_in_use() == 1).await;
}

#[tokio::test]
async fn news_is_repeated_until_it_is_heard() {
    let (node, block) = (Cluster::new().ready_node("dn1").await, Block::new(1, 100));
    node.put(&block).await.unwrap();
    node.hear(tells_of(&block), Orders { heard: false, ..orders() }).await;
    assert!(tells_of(&block)(&node.answer(|_| verdict(Verdict::Keep)).await.news));
    assert!(node.answer(|_| orders()).await.news.stored.is_empty());
}

#[tokio::test]
async fn a_deletion_is_reported_only_once_it_would_survive_a_power_cut() {
    let (cluster, block) = (Cluster::new(), Block::new(1, 100));
    let node = cluster.ready_node("dn1").await;
    let copy = put_judged(&node, &block, Verdict::Keep).await;
    let never_there = CopyId { nonce: !copy.nonce, ..copy };
    node.answer(|_| Orders { delete: vec![never_there], ..orders() }).await;
    node.hear(|news| news.deleted == [never_there], orders()).await;
    assert_eq!(node.get(&block).await, Ok(()));

    node.answer(|_| Orders { delete: vec![copy], ..orders() }).await;
    node.hear(|news| news.deleted == [copy], orders()).await;
    for seed in 0..5 {
        let restarted = cluster.start("dn1", node.disk.state().after_power_cut(seed), Tunables::default()).unwrap();
        assert_eq!(restarted.datanode.store().last_block(), None);
    }
}

#[tokio::test]
async fn a_check_finds_missing_unlisted_and_corrupt_copies_in_its_range_alone() {
    let node = Cluster::new().ready_node("dn1").await;
    let [below, listed, rotten, unlisted, open, above] = [1, 2, 3, 4, 5, 7].map(|seq| Block::new(seq, 1000));
    let mut copies = Vec::new();
    for block in [&listed, &rotten, &unlisted, &below, &above] {
        copies.push(put_judged(&node, block, Verdict::Keep).await);
    }
    put_judged(&node, &open, Verdict::Open).await;
    node.disk.rot(&rotten.data);
    let lost = CopyId { block: Block::new(6, 1).id, nonce: 1 };
    let check = Check {
        id: 1,
        after: Some(below.id),
        through: Some(lost.block),
        listed: vec![copies[0], copies[1], lost],
        read: false,
    };

    // It has not ended while an unlisted copy awaits its verdict.
    node.answer(|_| Orders { check: Some(check.clone()), ..orders() }).await;
    let news = node.hear(|news| !news.missing.is_empty(), verdict(Verdict::Keep)).await;
    assert_eq!((news.missing, news.checked), (vec![lost], None));
    assert_eq!(Vec::from_iter(news.stored.iter().map(|stored| stored.copy)), [copies[2]]);
    let news = node.hear(|news| news.checked.is_some(), orders()).await;
    assert_eq!(news.checked, Some(Checked { id: 1, corrupt_copies: 0, unlisted_bytes: 1000 }));
    assert!(news.missing.is_empty() && news.stored.is_empty());

    let check = Check { listed: vec![copies[0], copies[1], copies[2], lost], ..check };
    for id in [2, 3] {
        let news = run_check(&node, Check { id, read: true, ..check.clone() }).await;
        assert_eq!((news.checked.unwrap().corrupt_copies, news.corrupt), (1, vec![copies[1]]));
    }
}

#[tokio::test]
async fn rot_that_a_reader_meets_is_reported_at_once_and_earns_no_receipt() {
    let (node, block) = (Cluster::new().ready_node("dn1").await, Block::new(1, 9000));
    let copy = put_judged(&node, &block, Verdict::Keep).await;
    node.answer(|_| Orders { pause_ms: u32::MAX, ..orders() }).await;
    node.disk.rot(&block.data);
    assert_eq!(node.get(&block).await, Err(Refusal::Corrupt));
    node.hear(|news| news.corrupt == [copy], orders()).await;
    assert_eq!(node.sign_again(node.write_ticket(&block, NOW)).await, Err(Refusal::Corrupt));
}

#[tokio::test]
async fn scrubbing_finds_rot_that_nobody_reads() {
    let tunables = Tunables { scrub_pause: Duration::from_millis(10), ..Tunables::default() };
    let (node, block) = (Cluster::new().start("dn1", TestDisk::default(), tunables).unwrap(), Block::new(1, 9000));
    let copy = put_judged(&node, &block, Verdict::Keep).await;
    node.disk.rot(&block.data);
    node.hear(|news| news.corrupt == [copy], orders()).await;
}

#[tokio::test]
async fn a_repair_passes_a_dead_holder_and_mends_from_two_rotten_ones() {
    let (cluster, block) = (Cluster::new(), Block::new(1, 2 * MIB + 77));
    let (first, second) = (cluster.ready_node("dn1").await, cluster.ready_node("dn2").await);
    for (holder, part) in [(&first, 0), (&second, 1)] {
        holder.obey(orders()).await;
        holder.put(&block).await.unwrap();
        holder.disk.rot(&block.part_data(part));
    }
    let node = cluster.ready_node("dn3").await;
    assert!(!run_fetch(&node, repair(&block, &node, &[&first.addr])).await);
    assert!(run_fetch(&node, repair(&block, &node, &["127.0.0.1:1", &first.addr, &second.addr])).await);
    assert_eq!(node.get(&block).await, Ok(()));
    assert!(run_fetch(&node, repair(&block, &node, &[])).await, "it has the block already");
}

#[tokio::test]
async fn a_fetch_with_the_wrong_checksum_or_impossible_ranges_stores_nothing() {
    let (cluster, block) = (Cluster::new(), Block::new(1, 9000));
    let (holder, node) = (cluster.ready_node("dn1").await, cluster.ready_node("dn2").await);
    holder.put(&block).await.unwrap();
    let good = repair(&block, &node, &[&holder.addr]);
    assert!(!run_fetch(&node, Fetch { checksum: Some(Default::default()), ..good.clone() }).await);
    for (source, offset, bytes) in [(1, 0, 9000), (0, 1, 9000), (0, u32::MAX, 2), (0, 0, 0)] {
        assert!(
            !run_fetch(
                &node,
                Fetch { ranges: vec![SourceRange { source, offset, bytes, zeros_after: 0 }], ..good.clone() }
            )
            .await
        );
    }
    assert_eq!(node.datanode.store().last_block(), None);
}

#[tokio::test]
async fn a_repair_keeps_chunks_as_they_are_stored_even_if_compaction_can_make_nothing_of_them() {
    let (cluster, block) = (Cluster::new(), Block::new(1, 9000));
    let (holder, node) = (cluster.ready_node("dn1").await, cluster.ready_node("dn2").await);
    // The headers of a true frame of that length, and then noise.
    let frame = Block::text(1, 9000).stored(0).body().clone();
    let nonsense = Bytes::from([&frame[..10], &block.data[10..frame.len()]].concat());
    let whole = WholeBlock { checksum: None, ..block.whole() };
    let forged = BlockPart::new(whole, 0, vec![Chunk::of(block.id, 0, &nonsense)], nonsense).unwrap();
    let checksum = holder.datanode.store().put(forged).await.unwrap().map(|stored| stored.checksum);

    let repair = Fetch { checksum, ..repair(&block, &node, &[&holder.addr]) };
    assert!(!run_fetch(&node, Fetch { block: Block::new(2, 0).id, checksum: None, ..repair.clone() }).await);
    assert!(run_fetch(&node, repair).await);
}

#[tokio::test]
async fn compaction_gathers_unaligned_ranges_from_here_and_elsewhere() {
    let (cluster, far, near) = (Cluster::new(), Block::text(1, 2 * MIB), Block::new(2, 5000));
    let (holder, node) = (cluster.ready_node("dn1").await, cluster.ready_node("dn2").await);
    holder.put(&far).await.unwrap();
    put_judged(&node, &near, Verdict::Keep).await;

    let data = [&far.data[3..10_000], &near.data[1..4097], &far.data[14_096..]].concat();
    let gathered = Block { data: data.into(), ..Block::new(3, 0) };
    let ranges = [(0, 3, 9997), (1, 1, 4096), (0, 14_096, 2 * MIB as u32 - 14_096)];
    let fetch = Fetch {
        block: gathered.id,
        checksum: None,
        sources: vec![source(&far, &node, &[&holder.addr]), source(&near, &node, &[&node.addr])],
        ranges: ranges.map(|(source, offset, bytes)| SourceRange { source, offset, bytes, zeros_after: 0 }).into(),
    };
    assert!(run_fetch(&node, fetch).await);
    assert_eq!(node.get(&gathered).await, Ok(()));
    assert!(node.datanode.store().usage().used_bytes < 3 * MIB as u64 / 2);
}

/// In the simulator such a datanode gave up nearly every repair, and blocks were left with one copy for minutes.
#[tokio::test]
async fn repairs_outwait_a_full_queue() {
    let (cluster, blocks) = (Cluster::new(), Vec::from_iter((1..=32).map(|seq| Block::new(seq, 9000))));
    let holder = cluster.ready_node("dn1").await;
    for block in &blocks {
        holder.put(block).await.unwrap();
    }
    let tunables = Tunables { queue_bytes_max: 1, fetch_timeout: Duration::from_secs(60), ..Tunables::default() };
    let node = cluster.start("dn2", TestDisk::default(), tunables).unwrap();
    node.obey(orders()).await;
    let fetch = blocks.iter().map(|block| repair(block, &node, &[&holder.addr])).collect();
    node.answer(|_| Orders { fetch, ..orders() }).await;
    eventually("all are copied", || node.datanode.store().copies(None).count() == blocks.len()).await;
}

#[tokio::test]
async fn scrubbing_comes_back_to_old_copies_while_new_ones_keep_coming() {
    let (scrub_pause, scrub_bytes_per_s) = (Duration::from_millis(1), 1 << 20);
    let tunables = Tunables { scrub_pause, scrub_bytes_per_s, segment_copies_max: 16, ..Tunables::default() };
    let (node, old) = (Cluster::new().start("dn1", TestDisk::default(), tunables).unwrap(), Block::new(1, 9000));
    let (store, mut recent) = (node.datanode.store(), std::collections::VecDeque::new());
    let copy = store.put(old.part(0)).await.unwrap().unwrap().copy;
    for seq in 2..6000 {
        recent.push_back(store.put(Block::new(seq, 100).part(0)).await.unwrap().unwrap().copy);
        if recent.len() > 4 {
            store.doom(recent.pop_front().unwrap());
        }
        if seq == 100 {
            node.disk.rot(&old.data);
        }
        if store.condition(copy) == Some(pactfs_datanode::store::Condition::Corrupt) {
            return;
        }
        tokio::time::sleep(Duration::from_millis(5)).await;
    }
    panic!("the rot was never found");
}

#[tokio::test]
async fn a_disk_that_hangs_in_a_check_is_reported_though_nobody_writes() {
    let (node, block) = (Cluster::new().ready_node("dn1").await, Block::new(1, 9000));
    let copy = put_judged(&node, &block, Verdict::Keep).await;
    let (disk, (release, released), (hold, held)) =
        (node.disk.clone(), std::sync::mpsc::channel::<()>(), tokio::sync::oneshot::channel());
    std::thread::spawn(move || {
        let _hanging = disk.state();
        _ = hold.send(());
        _ = released.recv();
    });
    held.await.unwrap();
    let check = Check { id: 1, after: None, through: None, listed: vec![copy], read: true };
    node.answer(|_| Orders { check: Some(check), ..orders() }).await;
    let hearing = async { while node.answer(|_| orders()).await.vitals.checking_for.is_zero() {} };
    tokio::time::timeout(Duration::from_secs(60), hearing).await.expect("it is never reported");
    drop(release);
    assert_eq!(node.hear(|news| news.checked.is_some(), orders()).await.corrupt, []);
}

#[tokio::test]
async fn a_segment_whose_table_cannot_be_read_is_reported_and_goes_when_that_is_ordered() {
    let (cluster, lost, later) = (Cluster::new(), Block::new(1, 100), Block::new(2, 100));
    let node = cluster.ready_node("dn1").await;
    put_judged(&node, &lost, Verdict::Keep).await;
    let (disk, segment) = (node.disk.state().after_kill(), "segments/00000000");
    disk.state().bad_sector_in = Some(segment.to_owned());
    let node = cluster.start("dn1", disk, Tunables::default()).unwrap();
    node.obey(orders()).await;
    put_judged(&node, &later, Verdict::Keep).await;
    assert!(node.answer(|_| orders()).await.vitals.has_unreadable_segments && node.disk.open(segment).is_ok());

    node.obey(Orders { discard_unreadable: true, ..orders() }).await;
    eventually("it is gone", || node.disk.open(segment).is_err()).await;
    node.obey(orders()).await;
    assert!(!node.answer(|_| orders()).await.vitals.has_unreadable_segments);
    assert_eq!(node.get(&later).await, Ok(()));
}
