//! A coordinator that some of the datanodes cannot reach gives way, but only to a namenode that more can, and not to a flapping link.

use std::sync::Arc;

use pactfs_client::Client;
use pactfs_host::Task;
use pactfs_net::{KnownNamenodes, RevocationList};
use pactfs_types::{Identity, NodeName, Role};

use super::{SECOND, path, play_adjusted};
use crate::coding::set_datanodes;
use crate::knobs::Knobs;
use crate::machine::LinkCut;
use crate::world::World;

fn twelve_machines(knobs: &mut Knobs) {
    set_datanodes(knobs, 12, 12);
    knobs.namenode.replica.settings = Default::default();
    knobs.namenode.block_manager = Default::default();
    (knobs.clock_rates, knobs.calm.latency_micros, knobs.disk_micros) = ([1000; 5], 200, 200);
}

/// A real datanode's process polls every namenode for revocations, which shows whom it can reach.
async fn start_polling(world: &World) -> (Client, Vec<Task>) {
    let client = world.client(Role::User);
    client.put(&path("/file"), "data".into()).await.unwrap();
    let polls = Vec::from_iter(world.all(Role::Datanode).map(|machine| {
        let process = machine.process().unwrap();
        let network = world.fabric.attach(&process, Identity::new(Role::Datanode, &machine.name));
        RevocationList::default().follow(&process.host(), &network, &KnownNamenodes::new(&world.knobs.roster))
    }));
    world.host.sleep(20 * SECOND).await;
    (client, polls)
}

fn coordinator(world: &World) -> NodeName {
    world.wiretap.lock().view.as_ref().unwrap().coordinator
}

fn cut(world: &Arc<World>, namenodes: Vec<NodeName>, datanodes: std::ops::Range<usize>) -> impl Sized + use<> {
    let datanodes = Vec::from_iter(world.knobs.datanodes[datanodes].iter().map(|it| it.name));
    let ways = [(namenodes.clone(), datanodes.clone()), (datanodes, namenodes)];
    ways.map(|(from, to)| world.fabric.sever(LinkCut { from, to, loses_frames: false }))
}

#[test]
fn a_coordinator_that_a_quarter_of_the_datanodes_cannot_reach_gives_way_once() {
    play_adjusted(3, twelve_machines, |world| async move {
        let (client, _polls) = start_polling(&world).await;
        let _cut = cut(&world, vec![coordinator(&world)], 0..3);
        world.host.sleep(25 * SECOND).await;
        let status = client.status().await.unwrap();
        assert_eq!(status.datanodes_live, 12);
        world.host.sleep(60 * SECOND).await;
        assert_eq!(client.status().await.unwrap().reign, status.reign);
    });
}

#[test]
fn it_stays_while_a_link_flaps_or_datanodes_reach_nobody_or_are_dead() {
    play_adjusted(2, twelve_machines, |world| async move {
        let (client, _polls) = start_polling(&world).await;
        let reign = client.status().await.unwrap().reign;
        for _ in 0..8 {
            let flap = cut(&world, vec![coordinator(&world)], 0..3);
            world.host.sleep(4 * SECOND).await;
            drop(flap);
            world.host.sleep(3 * SECOND).await;
        }
        let _cut = cut(&world, world.all(Role::Namenode).map(|it| it.name).collect(), 0..2);
        world.all(Role::Datanode).skip(10).for_each(|machine| machine.kill());
        world.host.sleep(40 * SECOND).await;
        assert_eq!(client.status().await.unwrap().reign, reign);
    });
}

#[test]
fn the_office_does_not_go_round_when_no_namenode_is_reached_by_all() {
    play_adjusted(2, twelve_machines, |world| async move {
        let (client, _polls) = start_polling(&world).await;
        let (first, all) = (coordinator(&world), world.all(Role::Namenode).map(|it| it.name));
        let _cuts = (cut(&world, vec![first], 0..3), cut(&world, all.filter(|&it| it != first).collect(), 3..8));
        world.host.sleep(60 * SECOND).await;
        let status = client.status().await.unwrap();
        world.host.sleep(100 * SECOND).await;
        assert_eq!((client.status().await.unwrap().reign, status.datanodes_live), (status.reign, 9));
    });
}
