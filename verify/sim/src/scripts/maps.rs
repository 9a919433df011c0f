//! Reads by a file's map: how many calls to namenodes they take, and that they see their own snapshot.

use std::sync::Arc;

use pactfs_client::{Client, Transaction};
use pactfs_types::coordinator::{Refusal, Request, Response};
use pactfs_types::{ErrorKind, Formats, Role};
use parking_lot::Mutex;

use crate::knobs::{COORDINATOR_SERVICE, Knobs};
use crate::scripts::{SECOND, path, play_adjusted, replace_coordinator};
use crate::world::World;

const CELL_BYTES: u64 = 8 << 10;

fn calm(knobs: &mut Knobs) {
    knobs.namenode.replica.settings = Default::default();
    (knobs.clock_rates, knobs.calm.latency_micros, knobs.disk_micros) = ([1000; 5], 200, 200);
    knobs.namenode.lease = 60 * SECOND;
}

#[derive(Debug, Default, PartialEq, Eq)]
struct Calls {
    steps: usize,
    side_reads: usize,
    answer_bytes: usize,
}

/// Counts what is asked of namenodes during `work`.
async fn calls_during(world: &World, work: impl Future<Output = ()>) -> Calls {
    let calls = Arc::new(Mutex::new(Calls::default()));
    let counted = calls.clone();
    world.wiretap.lock().observer = Some(Box::new(move |passage, _| {
        let (mut calls, head, format) = (counted.lock(), &passage.frame.head, Formats::KNOWN.newest);
        if passage.service == COORDINATOR_SERVICE && passage.is_answer {
            let is_of_steps = matches!(format.decode::<Result<_, Refusal>>(head), Ok(Ok(Response::Executed(_))));
            calls.answer_bytes += if is_of_steps { head.len() } else { 0 };
        } else if passage.service == COORDINATOR_SERVICE {
            match format.decode(head) {
                Ok(Request::Execute(_)) => calls.steps += 1,
                Ok(Request::SideRead(_)) => calls.side_reads += 1,
                _ => {}
            }
        }
    }));
    work.await;
    world.wiretap.lock().observer = None;
    std::mem::take(&mut *calls.lock())
}

/// Makes `/f`, in which each cell is filled with its number.
async fn client_with_cells(world: &World, cells: u64) -> Client {
    let client = world.client(Role::User);
    let bytes = Vec::from_iter((0..cells * CELL_BYTES).map(|at| (at / CELL_BYTES) as u8));
    client.put(&path("/f"), bytes.into()).await.unwrap();
    world.host.sleep(3 * SECOND).await;
    client
}

async fn read(txn: &Transaction, cell: u64) -> u8 {
    txn.read_range(&path("/f"), cell * CELL_BYTES + 100, 50).await.unwrap()[0]
}

/// Adds one to a part of each cell.
async fn patch(client: &Client, cells: impl Iterator<Item = u64>) {
    let txn = client.begin().await.unwrap();
    for cell in cells {
        let sum = read(&txn, cell).await.wrapping_add(1);
        txn.write(&path("/f"), cell * CELL_BYTES + 100, vec![sum; 50].into()).await.unwrap();
    }
    txn.commit().await.unwrap();
}

#[test]
fn a_transaction_that_patches_32_ranges_makes_two_calls_and_the_layout_comes_once() {
    play_adjusted(3, calm, |world| async move {
        let client = client_with_cells(&world, 256).await;
        let first = calls_during(&world, patch(&client, (0..256).step_by(8))).await;
        let second = calls_during(&world, patch(&client, (1..256).step_by(8))).await;
        assert_eq!([(first.steps, first.side_reads), (second.steps, second.side_reads)], [(2, 0); 2]);
        assert!(second.answer_bytes < first.answer_bytes, "{first:?}, {second:?}");

        // Only a patched page takes a side read.
        let txn = client.begin().await.unwrap();
        let reading = async {
            for (cell, expected) in [(2, 2), (3, 3), (8, 9), (9, 10), (10, 10)] {
                assert_eq!(read(&txn, cell).await, expected);
            }
        };
        let calls = calls_during(&world, reading).await;
        assert_eq!((calls.steps, calls.side_reads), (1, 2));
    });
}

#[test]
fn a_large_layout_is_fetched_only_for_a_transaction_that_keeps_reading() {
    play_adjusted(2, calm, |world| async move {
        let client = client_with_cells(&world, 0).await;
        let txn = client.begin().await.unwrap();
        // Written backwards, so that no two cells make one extent.
        for cell in (0..200).rev() {
            txn.write(&path("/f"), cell * CELL_BYTES, vec![cell as u8; 1000].into()).await.unwrap();
        }
        txn.commit().await.unwrap();
        let once = calls_during(&world, async { _ = read(&client.begin().await.unwrap(), 7).await }).await;
        assert!(once.answer_bytes < 500, "{once:?}");
        let first = calls_during(&world, patch(&client, 0..32)).await;
        let second = calls_during(&world, patch(&client, 32..64)).await;
        assert_eq!([(first.steps, first.side_reads), (second.steps, second.side_reads)], [(2, 3), (2, 0)]);
    });
}

#[test]
fn mapped_reads_keep_their_snapshot_through_folding_and_a_failover_and_are_validated() {
    play_adjusted(3, calm, |world| async move {
        let client = client_with_cells(&world, 64).await;
        let txn = client.begin().await.unwrap();
        assert_eq!([read(&txn, 0).await, read(&txn, 10).await], [0, 10]);
        patch(&client, 8..24).await;
        assert_eq!(read(&txn, 11).await, 11);
        world.host.sleep(20 * SECOND).await;
        assert_eq!([read(&txn, 1).await, read(&txn, 12).await], [1, 12]);
        replace_coordinator(&world);
        let later = client.begin().await.unwrap();
        assert_eq!([read(&later, 2).await, read(&later, 13).await], [2, 14]);
        assert_eq!([read(&txn, 3).await, read(&txn, 14).await], [3, 14]);
        txn.write(&path("/f"), 0, vec![1].into()).await.unwrap();
        assert_eq!(txn.commit().await.unwrap_err().kind, ErrorKind::Conflict);
    });
}
