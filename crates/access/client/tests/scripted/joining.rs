use std::time::Duration;

use futures::future::join_all;
use pactfs_client::{Files, JOIN_VERSION, Sharing, Transaction};
use pactfs_types::ErrorKind;
use pactfs_types::op::{Answer, Op, Piece, WriteAt};
use tempfile::TempDir;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::UnixStream;

use crate::stage::{BLOCK_BYTES, Stage, patient};
use crate::{noise, path};

async fn shared(stage: &Stage) -> (Transaction, Sharing, TempDir) {
    let (txn, folder) = (stage.client.begin().await.unwrap(), TempDir::new().unwrap());
    let sharing = txn.share(folder.path().join("txn")).unwrap();
    (txn, sharing, folder)
}

#[tokio::test]
async fn participants_see_each_others_writes_until_the_owner_cuts_them_off() {
    let stage = Stage::new("aaa", patient());
    let (txn, sharing, _folder) = shared(&stage).await;
    let [one, other] = [(); 2].map(|()| Files::join(sharing.socket()));
    for (name, bytes) in [("/small", 10), ("/large", 7 * BLOCK_BYTES / 2)] {
        one.put(&path(name), noise(bytes)).await.unwrap();
        assert_eq!(other.read(&path(name)).await.unwrap(), noise(bytes));
    }
    assert_eq!(one.transaction_id().await.unwrap(), Some(txn.id()));
    assert_eq!(one.change().await.unwrap().commit().await.unwrap_err().kind, ErrorKind::Denied);

    txn.commit().await.unwrap();
    assert_eq!(one.mkdir(&path("/late")).await.unwrap_err().kind, ErrorKind::Invalid);
    let late = Files::join(sharing.socket());
    drop(sharing);
    assert_eq!(late.mkdir(&path("/later")).await.unwrap_err().kind, ErrorKind::Expired);
}

#[tokio::test]
async fn a_participant_that_stops_halfway_leaves_nothing_to_commit() {
    let stage = Stage::new("aaa", patient());
    let (txn, sharing, _folder) = shared(&stage).await;
    let mut change = Files::join(sharing.socket()).change().await.unwrap();
    change.write(&path("/a"), WriteAt::End, noise(3 * BLOCK_BYTES)).await.unwrap();
    drop(change);
    txn.commit().await.unwrap();
    assert!(matches!(&stage.world().executed[..], [only] if only.steps.is_empty() && only.receipts.is_empty()));
}

#[tokio::test]
async fn a_hostile_participant_gets_no_ticket_and_cannot_spoil_the_commit() {
    let stage = Stage::new("aaa", patient());
    stage.client.put(&path("/old"), noise(10)).await.unwrap();
    let (txn, sharing, _folder) = shared(&stage).await;
    for [message, body] in [[u32::MAX, 0], [0, u32::MAX], [0, 0]] {
        let mut socket = UnixStream::connect(sharing.socket()).await.unwrap();
        socket.write_all([JOIN_VERSION, message, body].map(u32::to_le_bytes).as_flattened()).await.unwrap();
        assert_eq!(socket.read_u8().await.unwrap_err().kind(), std::io::ErrorKind::UnexpectedEof);
    }

    let hostile = Files::join(sharing.socket());
    hostile.append(&path("/a"), noise(10)).await.unwrap();
    for (block_index, offset, bytes) in [(1, 0, 1), (0, 5, 6), (0, u32::MAX, 2)] {
        let write =
            Op::Write { path: path("/a"), at: WriteAt::End, pieces: vec![Piece { block_index, offset, bytes }] };
        assert_eq!(hostile.run(vec![write]).await.unwrap_err().kind, ErrorKind::Invalid);
    }
    let located = hostile.run(vec![Op::Locate { path: path("/old"), offset: 0, length: 10 }]).await.unwrap();
    assert!(matches!(&located[..], [Answer::Located(located)] if located.blocks[0].tickets.is_empty()));
    txn.commit().await.unwrap();
}

#[tokio::test]
async fn a_participant_of_another_version_is_told_so_and_changes_nothing() {
    let stage = Stage::new("aaa", patient());
    let (txn, sharing, _folder) = shared(&stage).await;
    let (no_snapshot, run) = (None::<String>, 1_u8);
    let mkdir = Op::Mkdir { path: path("/a"), parents: false, mode: None };
    let request = pactfs_types::wire::encode(&(no_snapshot, run, vec![vec![mkdir]]));
    for version in [1, 2, 9] {
        let mut socket = UnixStream::connect(sharing.socket()).await.unwrap();
        let prefix = [version, request.len() as u32, 0].map(u32::to_le_bytes);
        socket.write_all(&[prefix.as_flattened(), &request].concat()).await.unwrap();
        for word in [JOIN_VERSION, 0, 0] {
            assert_eq!(socket.read_u32_le().await.unwrap(), word);
        }
        assert_eq!(socket.read_u8().await.unwrap_err().kind(), std::io::ErrorKind::UnexpectedEof);
    }
    txn.commit().await.unwrap();
    assert!(matches!(&stage.world().executed[..], [only] if only.steps.is_empty()));
}

#[tokio::test]
async fn a_participants_huge_name_of_a_snapshot_gets_no_further_than_the_owner() {
    let stage = Stage::new("aaa", patient());
    let (_txn, sharing, _folder) = shared(&stage).await;
    let snapshot = Files::join(sharing.socket()).at(&"\u{1}".repeat(14 << 20));
    let error = snapshot.stat(&path("/")).await.unwrap_err();
    assert!(error.kind == ErrorKind::Invalid && error.message.len() < 100, "{:.100}", error.message);
    assert!(stage.world().executed.is_empty());
}

#[tokio::test]
async fn all_of_a_transactions_participants_share_one_budget_of_memory() {
    let stage = Stage::new("aaa", patient());
    let (txn, sharing, _folder) = shared(&stage).await;
    let send_part_of_a_huge_frame = async |_| {
        let mut socket = UnixStream::connect(sharing.socket()).await.unwrap();
        socket.write_all([JOIN_VERSION, 64 << 20, 0].map(u32::to_le_bytes).as_flattened()).await.unwrap();
        let is_read = tokio::time::timeout(Duration::from_secs(1), socket.write_all(&vec![0; 4 << 20])).await.is_ok();
        (socket, is_read)
    };
    let hoarders = join_all((0..24).map(send_part_of_a_huge_frame)).await;
    assert!(hoarders.iter().filter(|(_, is_read)| *is_read).count() <= 2);

    drop(hoarders);
    Files::join(sharing.socket()).put(&path("/a"), noise(10)).await.unwrap();
    txn.commit().await.unwrap();
}
