//! The client library against real processes, which are killed and paused under it.

use bytes::Bytes;
use futures::future::{join_all, try_join_all};
use pactfs_client::{Client, Files, Options, Reader, TO_THE_END};
use pactfs_types::coordinator::{Execute, Outcome, Request, Start};
use pactfs_types::op::{Detail, IfExists, Op, PAGE_MAX};
use pactfs_types::{ErrorKind, FsPath, NodeName};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::support::Cluster;

const BLOCK_BYTES: usize = 64 << 10;

fn start() -> (Cluster, Client) {
    let cluster = Cluster::new();
    let client = Client::connect(&cluster.client_config().unwrap(), Options::default()).unwrap();
    (cluster, client)
}

async fn coordinator(client: &Client) -> NodeName {
    client.status().await.unwrap().coordinator.unwrap()
}

fn path(text: &str) -> FsPath {
    text.parse().unwrap()
}

fn noise(rng: &mut SmallRng, bytes: usize) -> Bytes {
    (0..bytes).map(|_| rng.random::<u8>()).collect()
}

/// Writes, appends and truncates at random, and reads a random range back after each.
async fn scribble(files: &Files, file: &FsPath, model: &mut Vec<u8>, rng: &mut SmallRng) {
    for _ in 0..60 {
        let bytes = [1, 4096, BLOCK_BYTES + 1, 3 * BLOCK_BYTES][rng.random_range(0..4)];
        let (data, offset) = (noise(rng, bytes), rng.random_range(0..8 * BLOCK_BYTES));
        match rng.random_range(0..10) {
            0 => files.flush().await.unwrap(),
            1 => {
                files.truncate(file, offset as u64).await.unwrap();
                model.resize(offset, 0);
            }
            2 | 3 => {
                model.extend_from_slice(&data);
                files.append(file, data).await.unwrap();
            }
            _ => {
                model.resize(model.len().max(offset + bytes), 0);
                model[offset..offset + bytes].copy_from_slice(&data);
                files.write(file, offset as u64, data).await.unwrap();
            }
        }
        let (start, length) = (rng.random_range(0..9 * BLOCK_BYTES), rng.random_range(0..3 * BLOCK_BYTES));
        let read = files.read_range(file, start as u64, length as u64).await.unwrap();
        assert!(read == model[start.min(model.len())..(start + length).min(model.len())], "{length} from {start}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn clients_transactions_and_participants_all_match_a_model() {
    let (cluster, client) = &start();
    let rng = &mut SmallRng::seed_from_u64(1);
    let (file, model) = (&path("/file"), &mut Vec::new());
    client.create(file).await.unwrap();
    scribble(client, file, model, rng).await;

    let (txn, before) = (client.begin().await.unwrap(), model.clone());
    scribble(&txn, file, model, rng).await;
    let sharing = txn.share(cluster.scratch().join("txn")).unwrap();
    scribble(&Files::join(sharing.socket()), file, model, rng).await;
    assert!(client.read(file).await.unwrap() == before);
    txn.commit().await.unwrap();
    assert!(client.read(file).await.unwrap() == *model);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_resumed_transaction_keeps_its_snapshot_its_blocks_and_its_read_set() {
    let (cluster, client) = &start();
    let rng = &mut SmallRng::seed_from_u64(2);
    let data = noise(rng, 3 * BLOCK_BYTES);
    client.put(&path("/old"), data.clone()).await.unwrap();
    let (reader, writer) = (client.begin_now().await.unwrap(), client.begin().await.unwrap());
    writer.put(&path("/new"), data.clone()).await.unwrap();
    writer.flush().await.unwrap();
    // Each takes a lock of its own only if the other's is absent. A failed read is all that keeps them apart.
    let rivals = [client.begin().await.unwrap(), client.begin().await.unwrap()];
    for (rival, (own, other)) in rivals.iter().zip([("/a", "/b"), ("/b", "/a")]) {
        assert!(!rival.exists(&path(other)).await.unwrap());
        rival.create(&path(own)).await.unwrap();
    }
    client.remove(&path("/old")).await.unwrap();

    cluster.kill(&coordinator(client).await).unwrap();
    writer.append(&path("/new"), data.clone()).await.unwrap();
    writer.commit().await.unwrap();
    assert!(client.read(&path("/new")).await.unwrap() == data.repeat(2));
    assert!(reader.read(&path("/old")).await.unwrap() == data);
    rivals[0].commit().await.unwrap();
    assert_eq!(rivals[1].commit().await.unwrap_err().kind, ErrorKind::Conflict);
}

#[tokio::test(flavor = "multi_thread")]
async fn every_increment_counts_once_while_the_coordinator_is_paused() {
    let (cluster, client) = &start();
    let counter = &path("/counter");
    client.put(counter, vec![0].into()).await.unwrap();
    let increment = || {
        client.transact(|txn| async move {
            let count = txn.read(counter).await?[0];
            txn.write(counter, 0, vec![count + 1].into()).await.map(|()| count + 1)
        })
    };
    let coordinator = coordinator(client).await;
    let callers = (0..8).map(|_| async {
        for _ in 0..20 {
            match increment().await.unwrap() {
                40 => cluster.pause(&coordinator).unwrap(),
                100 => cluster.resume(&coordinator).unwrap(),
                _ => {}
            }
        }
    });
    join_all(callers).await;
    assert_eq!(client.read(counter).await.unwrap()[0], 160);
}

#[tokio::test(flavor = "multi_thread")]
async fn flushed_blocks_outlive_a_restart_of_every_datanode_and_a_pause_of_one() {
    let (cluster, client) = &start();
    let rng = &mut SmallRng::seed_from_u64(3);
    let data = noise(rng, 20 * BLOCK_BYTES);
    let txn = client.begin().await.unwrap();
    txn.put(&path("/a"), data.clone()).await.unwrap();
    txn.flush().await.unwrap();
    let datanodes = client.datanodes().await.unwrap();
    for datanode in &datanodes {
        cluster.kill(&datanode.name).unwrap();
        cluster.start(&datanode.name).unwrap();
    }
    cluster.wait_until_ready().unwrap();
    cluster.pause(&datanodes[0].name).unwrap();

    assert!(txn.read(&path("/a")).await.unwrap() == data);
    txn.append(&path("/a"), data.clone()).await.unwrap();
    txn.commit().await.unwrap();
    assert!(client.read(&path("/a")).await.unwrap() == data.repeat(2));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stream_reads_one_snapshot_whatever_happens_meanwhile() {
    let (cluster, client) = &start();
    let rng = &mut SmallRng::seed_from_u64(4);
    let data = noise(rng, 24 << 20);
    client.put(&path("/a"), data.clone()).await.unwrap();
    let mut reader = client.reader(&path("/a"), 0, TO_THE_END);
    let mut read = reader.next().await.unwrap().unwrap().to_vec();

    client.put(&path("/a"), "replaced".into()).await.unwrap();
    cluster.kill(&coordinator(client).await).unwrap();
    while let Some(part) = reader.next().await.unwrap() {
        read.extend_from_slice(&part);
    }
    assert!(read == data);
}

#[tokio::test(flavor = "multi_thread")]
async fn listings_and_files_that_take_several_pages_are_whole() {
    let (_cluster, client) = &start();
    let count = PAGE_MAX as usize + 100;
    let create = |nth| Op::Create { path: path(&format!("/many/{nth:05}")), if_exists: IfExists::Refuse, mode: None };
    client.mkdir(&path("/many")).await.unwrap();
    client.run((0..count).map(create).collect()).await.unwrap();
    assert_eq!(client.list(&path("/many"), Detail::Names).await.unwrap().len(), count);

    let (txn, sparse) = (client.begin().await.unwrap(), &path("/sparse"));
    try_join_all((0..count as u64).map(|nth| txn.write(sparse, 2 * nth + 1, "x".into()))).await.unwrap();
    txn.commit().await.unwrap();
    assert!(client.read(sparse).await.unwrap() == b"\0x".repeat(count));
}

#[tokio::test(flavor = "multi_thread")]
async fn the_owner_hears_that_someone_else_has_aborted_its_transaction() {
    let (_cluster, client) = &start();
    let txn = client.begin().await.unwrap();
    txn.put(&path("/a"), "never".into()).await.unwrap();
    assert_eq!(client.outcome(txn.id()).await.unwrap(), Outcome::Open);
    assert_eq!(client.abort(txn.id()).await.unwrap(), Outcome::Aborted);
    assert_eq!(txn.ended().await.unwrap_err().kind, ErrorKind::Expired);
    assert_eq!(txn.commit().await.unwrap_err().kind, ErrorKind::Expired);
    assert!(!client.exists(&path("/a")).await.unwrap());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_named_snapshot_is_read_alike_from_a_client_and_a_participant() {
    let (cluster, client) = &start();
    let file = &path("/a");
    client.put(file, "then".into()).await.unwrap();
    client.create_snapshot("monday").await.unwrap();
    client.put(file, "now".into()).await.unwrap();
    let sharing = client.begin().await.unwrap().share(cluster.scratch().join("txn")).unwrap();
    for files in [client.files(), Files::join(sharing.socket())] {
        assert_eq!(files.at("monday").read(file).await.unwrap(), "then");
        assert_eq!(files.at("sunday").read(file).await.unwrap_err().kind, ErrorKind::NotFound);
        let refusal = files.at("monday").remove(file).await.unwrap_err();
        assert!(refusal.kind == ErrorKind::Invalid && refusal.message.contains("cannot be changed"), "{refusal}");
        assert_eq!(files.read(file).await.unwrap(), "now");
    }
}

async fn rest_of(mut reader: Reader) -> pactfs_types::Result<Vec<u8>> {
    let mut read = Vec::new();
    while let Some(part) = reader.next().await? {
        read.extend_from_slice(&part);
    }
    Ok(read)
}

/// The file begins with a hole, so where its first byte lies tells nothing.
#[tokio::test(flavor = "multi_thread")]
async fn a_stream_never_mixes_two_versions_that_its_own_transaction_has_made() {
    const SIZE: u64 = 40 << 20;
    let (cluster, client) = &start();
    let (file, other) = (&path("/a"), &path("/b"));
    for name in [file, other] {
        client.write(name, SIZE - 3, "old".into()).await.unwrap();
    }
    for (number, change) in ["rewrite", "patch", "cut", "replace"].repeat(2).into_iter().enumerate() {
        let txn = client.begin().await.unwrap();
        let sharing = txn.share(cluster.scratch().join(number.to_string())).unwrap();
        let files = if number < 4 { txn.files() } else { Files::join(sharing.socket()) };
        let (opened, mut reader) = (files.version(file).await.unwrap(), files.reader(file, 0, TO_THE_END));
        reader.next().await.unwrap();
        match change {
            "rewrite" => txn.truncate(file, 0).await.and(txn.write(file, SIZE - 3, "new".into()).await),
            "patch" => txn.write(file, SIZE - 3, "new".into()).await,
            "cut" => txn.truncate(file, SIZE / 2).await,
            _ => txn.rename(other, file).await,
        }
        .unwrap();
        for reader in [reader, files.reader(file, SIZE - 3, 3).of_version(opened)] {
            let refusal = rest_of(reader).await.map(|read| read.len()).unwrap_err();
            assert!(
                refusal.kind == ErrorKind::Invalid && refusal.message.contains("while it was being read"),
                "{refusal}"
            );
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stream_has_what_came_before_it_and_goes_on_past_appends_and_writes_behind_it() {
    const SIZE: usize = 40 << 20;
    let (_cluster, client) = &start();
    let file = &path("/a");
    client.put(file, vec![1; SIZE].into()).await.unwrap();
    let txn = client.begin().await.unwrap();
    // This lets short reads pass the coordinator by, and the stream starts just short of a window's end.
    txn.read_range(file, 0, 1).await.unwrap();
    txn.write(file, SIZE as u64 - 1, vec![2].into()).await.unwrap();
    let start = (2 << 20) - 10;
    let mut reader = txn.reader(file, start as u64, TO_THE_END);
    let mut read = reader.next().await.unwrap().unwrap().to_vec();
    txn.write(file, start as u64, vec![3].into()).await.unwrap();
    txn.append(file, vec![4].into()).await.unwrap();
    txn.write(file, SIZE as u64 + 1, vec![5].into()).await.unwrap();
    read.extend(rest_of(reader).await.unwrap());
    assert!(read == [&vec![1; SIZE - 1 - start][..], &[2, 4, 5]].concat());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_reader_from_before_a_failover_does_not_hold_up_forgetting_a_datanode() {
    let cluster = Cluster::with(pactfs_cluster::ClusterShape { datanodes: 5, ..crate::support::small() });
    let client = &Client::connect(&cluster.client_config().unwrap(), Options::default()).unwrap();
    cluster.kill("dn1").unwrap();
    client.put(&path("/a"), "kept".into()).await.unwrap();
    let reader = client.consistent().await.unwrap();
    reader.stat(&path("/a")).await.unwrap();
    cluster.kill(&coordinator(client).await).unwrap();
    client.remove(&path("/a")).await.unwrap();
    tokio::task::block_in_place(|| cluster.sh("timeout 120 pactfs admin forget dn1"));
    assert_eq!(reader.read(&path("/a")).await.unwrap(), "kept");
}

#[tokio::test(flavor = "multi_thread")]
async fn the_coordinator_refuses_a_readers_commit() {
    let (_cluster, client) = &start();
    let unused = client.begin().await.unwrap();
    let commit = Execute {
        txn: unused.id(),
        start: Start::Reader,
        number: 0,
        steps: vec![vec![Op::Mkdir { path: path("/a"), parents: false, mode: None }]],
        receipts: Vec::new(),
        commit: true,
        warrant: None,
        waits_for_room: false,
        replayed: Vec::new(),
        token: None,
        built_on: None,
        tickets: None,
    };
    let refusal = client.request(&Request::Execute(commit)).await.unwrap_err();
    assert!(refusal.kind == ErrorKind::Invalid && refusal.message.contains("only to read"), "{refusal}");
    assert!(!client.exists(&path("/a")).await.unwrap());
}
