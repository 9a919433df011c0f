//! The client's cache of files that are read in small pieces: it must serve, and never give what a snapshot lacks.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use pactfs_client::{Client, Files, Options};
use pactfs_types::op::{AttributeChange, Kind, Op};
use pactfs_types::used_rows::{InodeChange, ReadRow};
use pactfs_types::{ErrorKind, FsPath, Result, User};

use crate::support::Cluster;

const FILE_BYTES: usize = 3 << 19;

fn path(text: &str) -> FsPath {
    text.parse().unwrap()
}

async fn byte_at(files: &Files, offset: u64) -> Result<Option<u8>> {
    Ok(files.read_range(&path("/f"), offset, 100).await?.first().copied())
}

/// Reads the start of `/f` in new transactions, until one does so without a datanode's help.
async fn warm(client: &Client, cluster: &Cluster, expected: u8) {
    let datanodes = client.datanodes().await.unwrap();
    loop {
        let txn = client.begin().await.unwrap();
        for offset in 0..10 {
            assert_eq!(byte_at(&txn, offset).await.unwrap(), Some(expected));
        }
        let txn = client.begin_now().await.unwrap();
        datanodes.iter().for_each(|it| cluster.pause(&it.name).unwrap());
        let read = tokio::time::timeout(Duration::from_millis(200), byte_at(&txn, 5000)).await;
        datanodes.iter().for_each(|it| cluster.resume(&it.name).unwrap());
        if let Ok(read) = read {
            return assert_eq!(read.unwrap(), Some(expected));
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn cached_bytes_serve_only_those_who_may_read_them_at_snapshots_that_have_them() {
    let cluster = &Cluster::new();
    let [client, other] =
        &[(); 2].map(|()| Client::connect(&cluster.client_config().unwrap(), Options::default()).unwrap());
    let (file, filled) = (&path("/f"), |byte, count| Bytes::from(vec![byte; count]));
    let warm = async |byte| tokio::time::timeout(Duration::from_secs(60), warm(client, cluster, byte)).await.unwrap();
    other.put(file, filled(9, FILE_BYTES)).await.unwrap();
    let oldest = client.begin_now().await.unwrap();
    other.write(file, 0, filled(1, FILE_BYTES)).await.unwrap();
    warm(1).await;
    assert_eq!(byte_at(&oldest, 7000).await.unwrap(), Some(9));

    // A cached read is validated, and the transaction's own bytes hide it.
    let loser = client.begin().await.unwrap();
    assert_eq!(byte_at(&loser, 7000).await.unwrap(), Some(1));
    loser.write(file, 9000, filled(5, 1)).await.unwrap();
    assert_eq!(byte_at(&loser, 9000).await.unwrap(), Some(5));
    other.write(file, 7000, filled(2, 1)).await.unwrap();
    assert_eq!(byte_at(&client.begin().await.unwrap(), 7000).await.unwrap(), Some(2));
    assert_eq!(loser.commit().await.unwrap_err().kind, ErrorKind::Conflict);

    // It is audited, even if its transaction never says what it has read.
    let reader = client.begin().await.unwrap();
    assert_eq!(byte_at(&reader, 5000).await.unwrap(), Some(1));
    assert!(crate::audit::audited(cluster, "", &["action", "txid"]).contains(&format!("read {}", reader.id())));

    other.truncate(file, 500_000).await.unwrap();
    assert_eq!(byte_at(&client.begin().await.unwrap(), 600_000).await.unwrap(), None);

    other.set_attributes(file, AttributeChange { mode: Some(0o600), ..AttributeChange::default() }).await.unwrap();
    let stranger = client.acting_for(User { name: "eve".into(), groups: Vec::new(), superuser: false });
    assert_eq!(byte_at(&stranger.begin().await.unwrap(), 0).await.unwrap_err().kind, ErrorKind::Denied);

    // A transaction that calls another file by this name neither reads the cache nor fills it.
    other.put(&path("/g"), filled(3, FILE_BYTES)).await.unwrap();
    let mover = client.begin().await.unwrap();
    mover.rename(&path("/g"), file).await.unwrap();
    assert_eq!(byte_at(&mover, 0).await.unwrap(), Some(3));
    mover.commit().await.unwrap();
    warm(3).await;

    // A new coordinator has not heard of this write.
    other.write(file, 7000, filled(4, 1)).await.unwrap();
    cluster.kill(&client.status().await.unwrap().coordinator.unwrap()).unwrap();
    assert_eq!(byte_at(&client.begin().await.unwrap(), 7000).await.unwrap(), Some(4));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_tasks_record_has_the_reads_that_the_cache_served_and_the_steps_that_were_deferred() {
    let cluster = &Cluster::new();
    let client = &Client::connect(&cluster.client_config().unwrap(), Options::default()).unwrap();
    client.put(&path("/f"), vec![1; FILE_BYTES].into()).await.unwrap();
    tokio::time::timeout(Duration::from_secs(60), warm(client, cluster, 1)).await.unwrap();
    let datanodes = client.datanodes().await.unwrap();
    let txn = client.begin_now().await.unwrap();
    let sharing = txn.share(cluster.scratch().join("txn")).unwrap();
    let task = Files::join(sharing.socket());
    datanodes.iter().for_each(|it| cluster.pause(&it.name).unwrap());
    assert_eq!(byte_at(&task, 5000).await.unwrap(), Some(1));
    datanodes.iter().for_each(|it| cluster.resume(&it.name).unwrap());

    let [folder, file, fifo] = ["/new", "/new/file", "/new/fifo"].map(path);
    task.mkdir(&folder).await.unwrap();
    task.create(&file).await.unwrap();
    // A step that will fail is not deferred, so the task hears why and the transaction goes on.
    assert_eq!(task.create(&path("/new/other/")).await.unwrap_err().kind, ErrorKind::NotADirectory);
    let copy = Op::CloneAt { snapshot: "monday".into(), from: path("/f"), to: path("/g"), recursive: false };
    assert!(task.run(vec![copy]).await.unwrap_err().message.contains("inside another process's transaction"));
    task.run(vec![Op::Mknod { path: fifo.clone(), kind: Kind::Fifo, mode: 0o600 }]).await.unwrap();
    task.run(vec![Op::PunchHole { path: path("/f"), range: 0..1 }]).await.unwrap();

    let used = txn.used_rows().await.unwrap().unwrap();
    let looked =
        used.read.iter().filter_map(|row| if let ReadRow::Name(row) = row { Some(&row.name[..]) } else { None });
    // The failed step has found `other` missing, and the cache has served `f`.
    assert_eq!(BTreeSet::from_iter(looked), ["f", "other"].into());
    assert_eq!(BTreeSet::from_iter(used.names_written.iter().map(|row| &row.name[..])), ["fifo", "file", "new"].into());
    let inode = txn.stat(&path("/f")).await.unwrap().inode;
    assert!(used.inodes_written.contains(&(inode, InodeChange::Bytes)), "{used:?}");
    txn.commit().await.unwrap();
}
