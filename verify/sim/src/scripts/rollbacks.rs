//! More than one namenode loses commits, which is past what the protocol promises. The datanodes must notice.

use std::sync::Arc;

use pactfs_namespace::ReadView;
use pactfs_types::{ErrorKind, Role};

use super::{SECOND, path, play, until};
use crate::machine::Image;
use crate::rollback::{await_rollback, namenode_disks, replace_coordinator, restore};
use crate::world::{Machine, World};

/// The one that runs on is paused until it has been evicted, and has missed a commit. Then all others restart empty.
async fn outlive_the_others(world: Arc<World>, was_coordinator: bool) {
    let view = || world.wiretap.lock().view.clone();
    let (client, log) = (world.client(Role::User), path("/log"));
    client.put(&log, "a".into()).await.unwrap();
    until(&world, || view().unwrap().members.len() == world.all(Role::Namenode).count()).await;
    world.host.sleep(5 * SECOND).await;
    let is_chosen = |it: &&Machine| (it.name == view().unwrap().coordinator) == was_coordinator;
    let evicted = world.all(Role::Namenode).find(is_chosen).unwrap();
    let its_epoch = view().unwrap().epoch;
    evicted.process().unwrap().pause();
    until(&world, || !view().unwrap().member_names().contains(&evicted.name)).await;
    while client.append(&log, "b".into()).await.is_err() {}
    world.host.sleep(3 * SECOND).await;

    // The datanodes are slower to find the coordinator than the client is, though not by enough to count as silent.
    let datanodes = Vec::from_iter(world.all(Role::Datanode).map(|it| it.process().unwrap()));
    datanodes.iter().for_each(|it| it.pause());
    let others = || world.all(Role::Namenode).chain(world.all(Role::Arbiter)).filter(|it| it.name != evicted.name);
    others().for_each(Machine::kill);
    others().for_each(|it| it.disk().with_image(|image| *image = Image::default()));
    world.fabric.reset_connections(evicted.name);
    world.forget_history();
    evicted.process().unwrap().resume();
    world.host.sleep(3 * SECOND).await;
    others().for_each(|it| world.start(it.name));
    let resume = async {
        until(&world, || view().is_some_and(|it| it.epoch != its_epoch)).await;
        world.host.sleep(world.knobs.namenode.block_manager.silence_max / 3).await;
        datanodes.iter().for_each(|it| it.resume());
        await_rollback(&world).await.unwrap();
    };
    let append = async { while client.append(&log, "c".into()).await.is_err() {} };
    let mkdir = async { while client.mkdir(&path("/folder")).await.is_err() {} };
    tokio::select! {
        biased;
        () = append => panic!("an append was confirmed on older rows"),
        () = mkdir => panic!("a folder was confirmed on older rows"),
        () = resume => {}
    }
    assert_eq!(world.client(Role::User).stat(&path("/folder")).await.unwrap_err().kind, ErrorKind::NotFound);
}

#[test]
fn an_evicted_member_that_outlives_the_others_disks_confirms_no_commit() {
    play(12, |world| outlive_the_others(world, false));
}

#[test]
fn a_deposed_coordinator_that_outlives_the_others_disks_confirms_no_commit() {
    play(12, |world| outlive_the_others(world, true));
}

/// As if release 0.1.0 had run until the restore, or the power had failed before any mark was written.
#[test]
fn newer_blocks_tell_of_a_rollback_though_no_datanode_has_a_mark() {
    play(12, |world| async move {
        world.client(Role::User).put(&path("/old"), "old".into()).await.unwrap();
        until(&world, || world.check_blocks_at_rest().is_ok()).await;
        let older = namenode_disks(&world);
        // Each reign leaps, so the lost ids may be beyond the restored namenodes' own leap.
        for _ in 0..world.dice.pick(&[0, 4]) {
            replace_coordinator(&world).await.unwrap();
        }
        world.client(Role::User).put(&path("/new"), "new".into()).await.unwrap();
        let needed = Vec::from_iter(ReadView::newest(&world.decided_rows()).blocks(None).map(|(block, _)| block));
        let newer = namenode_disks(&world);
        for datanode in world.all(Role::Datanode) {
            datanode.kill();
            pactfs_host::replace_file(&datanode.disk(), "witness", &[]).unwrap();
        }
        restore(&world, older);
        world.all(Role::Datanode).for_each(|it| world.start(it.name));
        let _session = world.client(Role::User).begin_now().await;
        world.host.sleep(30 * SECOND).await;
        assert!(needed.iter().all(|block| world.good_copies(*block) >= 2));
        assert_eq!(await_rollback(&world).await.unwrap().blocks, 1);

        restore(&world, newer);
        world.host.sleep(10 * SECOND).await;
        assert_eq!(world.client(Role::User).read(&path("/new")).await.unwrap(), "new");
    });
}

/// Its session and its block are in the older rows' time, so only the commit itself is missing.
#[test]
fn a_commit_that_was_confirmed_just_as_the_power_failed_tells_of_a_rollback() {
    play(12, |world| async move {
        let client = world.client(Role::User);
        client.put(&path("/old"), "old".into()).await.unwrap();
        until(&world, || world.check_blocks_at_rest().is_ok()).await;
        let txn = client.begin_now().await.unwrap();
        txn.append(&path("/new"), "new".into()).await.unwrap();
        txn.flush().await.unwrap();
        world.host.sleep(SECOND).await;
        let older = namenode_disks(&world);
        txn.commit().await.unwrap();
        let newer = namenode_disks(&world);
        for datanode in world.all(Role::Datanode) {
            datanode.kill();
            datanode.disk().with_image(|image| image.lose_power(&world.dice));
        }
        restore(&world, older);
        world.all(Role::Datanode).for_each(|it| world.start(it.name));
        await_rollback(&world).await.unwrap();
        world.host.sleep(30 * SECOND).await;

        restore(&world, newer);
        world.host.sleep(10 * SECOND).await;
        assert_eq!(world.client(Role::User).read(&path("/new")).await.unwrap(), "new");
    });
}
