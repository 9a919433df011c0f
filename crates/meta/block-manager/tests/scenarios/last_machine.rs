//! In a cluster of three machines, no block is committed on one alone, whatever keeps the others from taking it.

use std::time::Duration;

use pactfs_types::block_manager::{HostOrRack, Maintenance, Request};
use pactfs_types::coordinator::Refusal;

use crate::rig::{Rig, name};

const TWO_DISKS_EACH: &str = "a@r/a a2@r/a b@r/b b2@r/b c@r/c c2@r/c";

#[tokio::test]
async fn writes_wait_while_one_machine_is_in_maintenance_and_another_is_down() {
    let mut rig = Rig::finalized(TWO_DISKS_EACH, |_| ()).await;
    let wish = Maintenance { of: HostOrRack::Host("b".into()), lasts: Duration::from_secs(3600) };
    rig.ask_until(Request::StartMaintenance(wish)).await;
    rig.stop("c").await;
    rig.stop("c2").await;
    let block = rig.store_block("a a2");
    assert!(!rig.commit(block, "a a2"));
    assert!(matches!(rig.block_manager.place(3, None, &[]), Err(Refusal::Busy(why)) if why.contains("maintenance")));
}

#[tokio::test]
async fn a_cluster_with_room_on_only_one_machine_is_full() {
    let mut rig = Rig::finalized(TWO_DISKS_EACH, |_| ()).await;
    ["b", "b2", "c", "c2"].into_iter().for_each(|datanode| rig.set_full(datanode, true));
    rig.rounds(2).await;
    let block = rig.store_block("a a2");
    assert!(!rig.commit(block, "a a2"));
    assert!(matches!(rig.block_manager.place(3, None, &[]), Err(Refusal::Failed(error)) if error.is_datanodes_full()));
}

#[tokio::test]
async fn a_drained_machine_counts_until_it_is_forgotten() {
    let mut rig = Rig::finalized("a@r/a a2@r/a b@r/b c@r/c", |_| ()).await;
    rig.ask(Request::Drain(name("b"))).await.unwrap();
    rig.stop("b").await;
    rig.stop("c").await;
    let block = rig.store_block("a a2");
    assert!(!rig.commit(block, "a a2"));
    rig.ask_until(Request::Forget { datanode: name("b"), force: false }).await;
    assert!(rig.commit(block, "a a2"));
}
