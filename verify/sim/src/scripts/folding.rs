//! Folding waits for no single datanode, and never fills the namenodes.

use std::sync::Arc;
use std::time::Duration;

use pactfs_client::Client;
use pactfs_namespace::ReadView;
use pactfs_types::Role;

use crate::coding::set_datanodes;
use crate::knobs::Knobs;
use crate::machine::Fate;
use crate::scripts::{SECOND, path, play_adjusted, until};
use crate::wiretap::{Censor, Moment};
use crate::world::World;

const GAP: Duration = Duration::from_secs(10);
const FILE_BYTES: usize = 40_000;

fn calm(knobs: &mut Knobs) {
    set_datanodes(knobs, 5, 5);
    knobs.namenode.replica.settings = Default::default();
    (knobs.clock_rates, knobs.calm.latency_micros, knobs.disk_micros) = ([1000; 5], 200, 200);
    (knobs.namenode.lease, knobs.namenode.layout.copies) = (10 * SECOND, 3);
    knobs.namenode.block_manager = pactfs_block_manager::Config { compaction_gap: GAP, ..Default::default() };
    knobs.datanodes.iter_mut().for_each(|datanode| (datanode.tunables, datanode.capacity_bytes) = Default::default());
}

fn patched_files(world: &World) -> usize {
    ReadView::newest(&world.decided_rows()).patched_files(None).count()
}

async fn write_bytes(client: &Client, file: &str, offsets: impl Iterator<Item = u64>) {
    let txn = client.begin().await.unwrap();
    for offset in offsets {
        txn.write(&path(file), offset, "x".into()).await.unwrap();
    }
    txn.commit().await.unwrap();
}

/// Leaves `/dense` with patches that are to be gathered from 400 blocks. Returns what it holds.
async fn patch_densely(client: &Client) -> Vec<u8> {
    let mut content = vec![0; FILE_BYTES];
    client.put(&path("/dense"), content.clone().into()).await.unwrap();
    for commit in 0..400 {
        let offsets = (commit * 10..FILE_BYTES as u64).step_by(4000);
        offsets.clone().for_each(|offset| content[offset as usize] = b'x');
        write_bytes(client, "/dense", offsets).await;
    }
    content
}

/// The datanode goes on reporting, and so stays in the orders.
fn delay_calls_to(world: &World, datanode: usize, time: Duration) -> Arc<Censor> {
    let (to, fate) = (Some(world.knobs.datanodes[datanode].name), Fate::HeldFor(time));
    world.wiretap.lock().appoint(Censor { moment: Moment::BlockCall, from: None, to, fate })
}

#[test]
fn a_datanode_that_stays_silent_does_not_keep_a_file_from_being_gathered() {
    play_adjusted(2, calm, |world| async move {
        let client = world.client(Role::User);
        let content = patch_densely(&client).await;
        let _silent = delay_calls_to(&world, 0, 1000 * SECOND);
        world.host.sleep(4 * GAP).await;
        assert_eq!(patched_files(&world), 0);
        assert!(client.read(&path("/dense")).await.unwrap() == content);
    });
}

#[test]
fn a_slow_gathering_holds_up_no_other_file_and_is_done_without_in_the_end() {
    let patient = |knobs: &mut Knobs| {
        calm(knobs);
        knobs.namenode.block_manager.fetch_timeout = 8 * GAP;
    };
    play_adjusted(2, patient, |world| async move {
        let client = world.client(Role::User);
        client.put(&path("/other"), vec![0; FILE_BYTES].into()).await.unwrap();
        let content = patch_densely(&client).await;
        let slow = [0, 1, 2, 3, 4].map(|datanode| delay_calls_to(&world, datanode, SECOND));
        world.host.sleep(3 * GAP).await;
        write_bytes(&client, "/other", (0..1000).step_by(100)).await;
        assert_eq!(patched_files(&world), 2);
        world.host.sleep(4 * GAP).await;
        assert_eq!(patched_files(&world), 1);
        world.host.sleep(6 * GAP).await;
        assert_eq!(patched_files(&world), 0);
        drop(slow);
        assert!(client.read(&path("/dense")).await.unwrap() == content);
    });
}

async fn fill_namenodes_beside_a_snapshot(world: &World, client: &Client) {
    client.create_snapshot("kept").await.unwrap();
    world.all(Role::Namenode).for_each(|machine| machine.disk().set_nearly_full(true));
}

#[test]
fn on_full_namenodes_a_truncation_is_folded_only_once_no_snapshot_sees_its_extents() {
    play_adjusted(2, calm, |world| async move {
        let client = world.client(Role::Admin);
        write_bytes(&client, "/sparse", (0..500).map(|nth| nth << 20)).await;
        until(&world, || patched_files(&world) == 0).await;
        write_bytes(&client, "/sparse", (0..8).map(|nth| nth << 20)).await;
        client.create_snapshot("earlier").await.unwrap();
        client.truncate(&path("/sparse"), 100).await.unwrap();
        fill_namenodes_beside_a_snapshot(&world, &client).await;
        world.host.sleep(5 * GAP).await;
        assert_eq!(patched_files(&world), 1);

        for name in ["earlier", "kept"] {
            client.delete_snapshot(name).await.unwrap();
        }
        until(&world, || patched_files(&world) == 0).await;
    });
}

#[test]
fn nor_is_a_file_compacted_before_that() {
    play_adjusted(2, calm, |world| async move {
        let client = world.client(Role::Admin);
        let fragmented_files = || ReadView::newest(&world.decided_rows()).fragmented_files(None).count();
        for _ in 0..300 {
            client.append(&path("/log"), "line\n".into()).await.unwrap();
        }
        fill_namenodes_beside_a_snapshot(&world, &client).await;
        world.host.sleep(5 * GAP).await;
        assert_eq!(fragmented_files(), 1);

        client.delete_snapshot("kept").await.unwrap();
        until(&world, || fragmented_files() == 0).await;
    });
}
