//! Tests of gray failures: machines that are alive but unwell, with the default timeouts. Times are simulated, and so
//! exact.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use pactfs_client::{Client, Options};
use pactfs_types::{Identity, NodeName, Role};

use super::{SECOND, path, play_adjusted, replace_coordinator};
use crate::knobs::{BLOCK_SERVICE, Knobs};
use crate::machine::LinkCut;
use crate::scripts::until;
use crate::world::World;

fn with_default_timeouts(knobs: &mut Knobs) {
    knobs.namenode.replica.settings = Default::default();
    knobs.namenode.block_manager = Default::default();
}

/// Makes one folder after another for `time`, and returns the longest that one took.
async fn longest_write(world: &World, client: &Client, time: Duration) -> Duration {
    let (until, mut longest) = (world.host.now() + time, Duration::ZERO);
    while world.host.now() < until {
        let began = world.host.now();
        client.mkdir_all(&path(&format!("/{}", began.0.as_micros()))).await.unwrap();
        longest = longest.max(world.host.now() - began);
        world.host.sleep(SECOND / 20).await;
    }
    longest
}

#[test]
fn one_namenode_with_a_hung_disk_or_no_power_stalls_writes_for_under_a_second() {
    play_adjusted(24, with_default_timeouts, |world| async move {
        let client = world.client(Role::User);
        longest_write(&world, &client, 3 * SECOND).await;
        let coordinator = world.wiretap.lock().view.as_ref().unwrap().coordinator;
        let is_coordinator = world.dice.percent(50);
        let sick = world.all(Role::Namenode).find(|it| (it.name == coordinator) == is_coordinator).unwrap();
        let mut _no_reset = None;
        if world.dice.percent(70) {
            sick.environment.disk_micros.store(world.dice.pick(&[3_000_000, 1_000_000_000]), Relaxed);
        } else {
            let to = world.machines.iter().map(|it| it.name).chain([world.director.name]).collect();
            _no_reset = Some(world.fabric.sever(LinkCut { from: vec![sick.name], to, loses_frames: false }));
            sick.kill();
        }
        let longest = longest_write(&world, &client, 10 * SECOND).await;
        assert!(longest < SECOND, "{} stalled a write for {longest:?}", sick.name);
    });
}

#[test]
fn a_namenode_is_admitted_again_only_once_its_disk_is_quick() {
    play_adjusted(8, with_default_timeouts, |world| async move {
        let client = world.client(Role::User);
        longest_write(&world, &client, 3 * SECOND).await;
        let view = || world.wiretap.lock().view.clone().unwrap();
        let sick = world.all(Role::Namenode).find(|it| it.name != view().coordinator).unwrap();
        let is_member = || view().member_names().contains(&sick.name);
        // Each write takes anything up to this, so a run of quick ones is very rare.
        let usual_micros = sick.environment.disk_micros.swap(10_000_000, Relaxed);
        longest_write(&world, &client, 2 * SECOND).await;
        assert!(!is_member());
        let epoch = view().epoch;
        // While it fetches a checkpoint, and when all is quiet, it has nothing to log that would show its disk to be slow.
        longest_write(&world, &client, 10 * SECOND).await;
        drop(client);
        world.host.sleep(90 * SECOND).await;
        assert_eq!(view().epoch, epoch, "the view was changed for a slow disk");
        sick.environment.disk_micros.store(usual_micros, Relaxed);
        until(&world, is_member).await;
    });
}

/// Two to a rack.
fn with_six_datanodes(knobs: &mut Knobs) {
    with_default_timeouts(knobs);
    let datanode = |number: usize| {
        let name: NodeName = format!("dn{number}").parse().unwrap();
        pactfs_datanode::Config {
            name,
            addr: format!("{name}:{BLOCK_SERVICE}"),
            host: format!("host{number}"),
            rack: format!("rack{}", number / 2),
            receipt_key: knobs.namenode.key.for_receipts_of(name),
            tunables: Default::default(),
            ..knobs.datanodes[0].clone()
        }
    };
    knobs.datanodes = (0..6).map(datanode).collect();
}

fn coordinator(world: &World) -> NodeName {
    world.wiretap.lock().view.as_ref().unwrap().coordinator
}

/// Stores one small file after another for `time`, and returns the longest that one took.
async fn longest_put(world: &World, client: &Client, time: Duration) -> Duration {
    let (until, mut longest) = (world.host.now() + time, Duration::ZERO);
    while world.host.now() < until {
        let began = world.host.now();
        client.put(&path(&format!("/{}", began.0.as_micros())), "data".into()).await.unwrap();
        longest = longest.max(world.host.now() - began);
        world.host.sleep(SECOND / 20).await;
    }
    longest
}

#[test]
fn a_coordinator_that_is_cut_off_from_the_datanodes_hands_over_to_one_that_is_not() {
    play_adjusted(8, with_default_timeouts, |world| async move {
        let client = world.client(Role::User);
        longest_put(&world, &client, 3 * SECOND).await;
        let spared = world.all(Role::Namenode).last().unwrap().name;
        let others = world.all(Role::Namenode).map(|it| it.name).filter(|it| *it != spared);
        let from = if world.dice.percent(50) { vec![coordinator(&world)] } else { others.collect() };
        let to = Vec::from_iter(world.all(Role::Datanode).map(|it| it.name));
        let ways = [(&from, &to), (&to, &from)].map(|(from, to)| (from.clone(), to.clone()));
        let _cut = ways.map(|(from, to)| world.fabric.sever(LinkCut { from, to, loses_frames: false }));
        let longest = longest_put(&world, &client, 10 * SECOND).await;
        let reign = client.status().await.unwrap().reign;
        assert!(longest < 3 * SECOND && !from.contains(&coordinator(&world)), "a write waited {longest:?}");
        longest_put(&world, &client, 15 * SECOND).await;
        assert_eq!(client.status().await.unwrap().reign, reign);
    });
}

#[test]
fn the_coordinator_stays_when_the_datanodes_are_gone_and_when_they_return() {
    play_adjusted(4, with_default_timeouts, |world| async move {
        let client = world.client(Role::User);
        longest_put(&world, &client, 3 * SECOND).await;
        let reign = client.status().await.unwrap().reign;
        world.all(Role::Datanode).for_each(|machine| machine.kill());
        world.host.sleep(40 * SECOND).await;
        world.all(Role::Datanode).for_each(|machine| world.start(machine.name));
        longest_put(&world, &client, 5 * SECOND).await;
        assert_eq!(client.status().await.unwrap().reign, reign);
    });
}

#[test]
fn writes_go_on_with_a_rack_paused_another_disk_slow_and_two_failovers() {
    play_adjusted(8, with_six_datanodes, |world| async move {
        let (client, datanodes) = (world.client(Role::User), Vec::from_iter(world.all(Role::Datanode)));
        longest_put(&world, &client, 2 * SECOND).await;
        let faults = async {
            datanodes[..2].iter().for_each(|machine| machine.process().unwrap().pause());
            datanodes[2].environment.disk_micros.store(world.dice.pick(&[500_000, 2_000_000, 10_000_000]), Relaxed);
            for _ in 0..2 {
                world.host.sleep(world.dice.millis(1..=4000)).await;
                replace_coordinator(&world);
            }
        };
        let (longest, ()) = futures::future::join(longest_put(&world, &client, 12 * SECOND), faults).await;
        assert!(longest < 3 * SECOND, "a write waited {longest:?}");
    });
}

#[test]
fn one_full_namenode_beside_an_absent_one_makes_writes_wait_and_refuses_none() {
    play_adjusted(8, with_default_timeouts, |world| async move {
        let client = world.client(Role::User);
        longest_write(&world, &client, 3 * SECOND).await;
        let namenodes = Vec::from_iter(world.all(Role::Namenode));
        namenodes[..1].iter().chain(&namenodes[3..]).for_each(|full| full.disk().set_nearly_full(true));
        namenodes[1].kill();
        let away = async {
            world.host.sleep(8 * SECOND).await;
            world.start(namenodes[1].name);
        };
        let (longest, ()) = futures::future::join(longest_write(&world, &client, 12 * SECOND), away).await;
        assert!(longest > 4 * SECOND, "the reserve of one of only two members was used");
    });
}

#[test]
fn an_evicted_namenode_with_a_full_disk_lends_no_room() {
    play_adjusted(8, with_default_timeouts, |world| async move {
        let client = world.client(Role::User);
        client.mkdir(&path("/junk")).await.unwrap();
        let namenodes = Vec::from_iter(world.all(Role::Namenode));
        namenodes[2..].iter().for_each(|full| full.disk().set_nearly_full(true));
        // It is left out of the view, but still answers.
        namenodes[2].environment.disk_micros.store(700_000, Relaxed);
        longest_write(&world, &client, 5 * SECOND).await;
        namenodes[1].disk().set_nearly_full(true);
        world.host.sleep(4 * SECOND).await;
        assert!(client.mkdir(&path("/more")).await.unwrap_err().is_namenodes_full());
        client.remove(&path("/junk")).await.unwrap();
    });
}

#[test]
fn a_new_coordinator_lends_no_room_before_it_has_measured_any() {
    play_adjusted(24, with_default_timeouts, |world| async move {
        let client = world.client(Role::User);
        longest_write(&world, &client, 3 * SECOND).await;
        world.all(Role::Namenode).for_each(|it| it.disk().set_nearly_full(true));
        world.host.sleep(4 * SECOND).await;
        replace_coordinator(&world);
        assert!(client.mkdir(&path("/more")).await.unwrap_err().is_namenodes_full());
    });
}

#[test]
fn a_silent_namenode_delays_no_write_once_the_others_have_room_again() {
    play_adjusted(8, with_default_timeouts, |world| async move {
        let client = world.client(Role::User);
        longest_write(&world, &client, 3 * SECOND).await;
        let coordinator = world.wiretap.lock().view.as_ref().unwrap().coordinator;
        let silent = world.all(Role::Namenode).find(|it| it.name != coordinator).unwrap();
        let to = world.machines.iter().map(|it| it.name).chain([world.director.name]).collect();
        let _no_reset = world.fabric.sever(LinkCut { from: vec![silent.name], to, loses_frames: false });
        silent.kill();
        world.all(Role::Namenode).for_each(|it| it.disk().set_nearly_full(true));
        world.host.sleep(5 * SECOND).await;
        assert!(client.mkdir(&path("/more")).await.unwrap_err().is_namenodes_full());
        world.all(Role::Namenode).for_each(|it| it.disk().set_nearly_full(false));
        let longest = longest_write(&world, &client, SECOND).await;
        assert!(longest < SECOND / 2, "a write took {longest:?}");
    });
}

#[test]
fn fsck_waits_for_a_comparison_that_outlasts_its_timeout() {
    play_adjusted(4, with_default_timeouts, |world| async move {
        let network = world.fabric.attach(&world.director, Identity::new(Role::Admin, "admin"));
        let options = Options { timeout: SECOND, ..Options::default() };
        let hasty = Client::new(world.host.clone(), network, &world.knobs.roster, options);
        longest_write(&world, &world.client(Role::User), 3 * SECOND).await;
        let coordinator = world.wiretap.lock().view.as_ref().unwrap().coordinator;
        let slow = &world.all(Role::Namenode).find(|it| it.name != coordinator).unwrap().environment;
        // Its first reads take seconds. By the time that its store must be frozen, it is quick again.
        let (usual, began) = (slow.disk_micros.swap(10_000_000, Relaxed), world.host.now());
        let mend = async {
            world.host.sleep(2 * SECOND).await;
            slow.disk_micros.store(usual, Relaxed);
        };
        let compare = async { (hasty.compare_replicas().await, world.host.now() - began) };
        let ((), (found, took)) = futures::future::join(mend, compare).await;
        assert_eq!(found.unwrap(), Default::default());
        assert!(took > SECOND);
    });
}
