//! How fast blocks are made again, and when they are not.

use pactfs_types::block_manager::{HostOrRack, Maintenance};
use pactfs_types::config::{BLOCK_BYTES_MIN, Layout};

use super::*;
use crate::operator::{replace_disk, start_maintenance, wait_safe};

/// One datanode, alone in its rack, holds a copy of every block and may fetch only two at a time.
#[test]
fn a_datanode_that_has_just_fetched_is_not_left_idle_for_a_heartbeat() {
    let adjust = |knobs: &mut Knobs| {
        knobs.namenode.layout = Layout { block_bytes: BLOCK_BYTES_MIN, copies: 2 };
        knobs.namenode.block_manager = pactfs_block_manager::Config {
            tick: Duration::from_millis(248),
            heartbeat: Duration::from_millis(548),
            page: 4,
            fetches_max: 2,
            ..Default::default()
        };
        (knobs.calm.latency_micros, knobs.disk_micros) = (109, 390);
        knobs.datanodes.truncate(3);
        for (number, datanode) in knobs.datanodes.iter_mut().enumerate() {
            (datanode.host, datanode.rack) = (format!("host{number}"), format!("rack{}", number % 2));
        }
    };
    play_adjusted(2, adjust, |world| async move {
        let (client, operator) = (world.client(Role::User), world.client(Role::Admin));
        wait_safe(&world, &operator, &Default::default()).await;
        for number in 0..530 {
            client.put(&path(&format!("/{number}")), "precious".into()).await.unwrap();
        }
        replace_disk(&world, world.machine("dn1".parse().unwrap())).await;
        let why = Default::default();
        let waiting = world.host.timeout(120 * SECOND, wait_safe(&world, &operator, &why)).await;
        assert!(waiting.is_ok(), "it never became safe to take a disk: {}", why.lock());
    });
}

#[test]
fn a_machine_in_maintenance_is_repaired_around_only_after_its_deadline() {
    let adjust = |knobs: &mut Knobs| {
        knobs.namenode.layout.copies = 3;
        for (number, datanode) in knobs.datanodes.iter_mut().enumerate() {
            (datanode.host, datanode.rack) = (format!("host{number}"), "rack".to_owned());
        }
    };
    play_adjusted(6, adjust, |world| async move {
        let (client, operator) = (world.client(Role::User), world.client(Role::Admin));
        for number in 0..20 {
            client.put(&path(&format!("/{number}")), "precious".into()).await.unwrap();
        }
        wait_safe(&world, &operator, &Default::default()).await;
        let wish = Maintenance { of: HostOrRack::Host("host1".into()), lasts: 100 * SECOND };
        let away = start_maintenance(&world, &operator, wish).await.unwrap()[0];
        let listed = || ReadView::newest(&world.decided_rows()).copies_on(away, None).count();
        let before = listed();
        world.machine(away).kill();
        world.host.sleep(30 * SECOND).await;
        let coordinator = world.wiretap.lock().view.as_ref().unwrap().coordinator;
        world.machine(coordinator).kill();
        world.host.sleep(10 * SECOND).await;
        // The deadline is by the new coordinator's clock, which may be fast or slow.
        let successor = world.wiretap.lock().view.as_ref().unwrap().coordinator;
        let its_second = SECOND * 1000 / world.machine(successor).environment.clock_rate;
        world.host.sleep(90 * its_second - 40 * SECOND).await;
        assert!(before > 0 && listed() == before);
        world.host.sleep(30 * its_second).await;
        assert_eq!(listed(), 0);
    });
}

#[test]
fn an_idle_datanode_gets_its_orders_without_waiting_for_its_heartbeat() {
    let adjust = |knobs: &mut Knobs| {
        let manager = &mut knobs.namenode.block_manager;
        (manager.tick, manager.heartbeat, manager.silence_max) = (SECOND / 10, 4 * SECOND, 20 * SECOND);
        (knobs.calm.latency_micros, knobs.disk_micros) = (100, 400);
    };
    play_adjusted(2, adjust, |world| async move {
        let operator = world.client(Role::Admin);
        wait_safe(&world, &operator, &Default::default()).await;
        for _ in 0..5 {
            world.host.sleep(21 * SECOND).await;
            let probes = || world.wiretap.lock().probes_ordered;
            let before = probes();
            let survey = pactfs_types::block_manager::Request::Survey { only: None, so_far: None };
            operator.request(&pactfs_types::coordinator::Request::BlockManager(survey)).await.unwrap();
            world.host.sleep(SECOND / 4).await;
            assert!(probes() >= before + world.knobs.datanodes.len());
        }
    });
}
