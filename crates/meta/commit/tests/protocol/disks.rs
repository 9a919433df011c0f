//! Disks that are lost or hung while another namenode is away. `a` coordinates `abc` with arbiter `X`.

use pactfs_commit::{Damage, Settings};

use crate::node::Disk;
use crate::world::World;

fn cluster() -> World {
    let mut world = World::new("abc", Settings { recent_bytes: 64 << 10, ..Settings::default() }, 1);
    world.work(1.0);
    assert_eq!(world.view(), "a:abc+X");
    world
}

#[test]
fn a_declaration_does_not_outlive_the_restart_of_another_namenode() {
    let mut world = cluster();
    world.kill('c');
    assert!(world.serves());
    world.node('b').namenode().declare_lost(Some("c".parse().unwrap())).unwrap();

    // `b` misses the return of `c`, and the commits that follow it.
    world.catch(|packet| packet.to == 'b' || packet.from() == 'b');
    world.start('c');
    world.work(5.0);
    assert_eq!(world.view(), "a:ac+X");
    "acXY".chars().for_each(|letter| world.kill(letter));
    world.node('a').disk = Disk::default();
    "aXY".chars().for_each(|letter| world.start(letter));
    world.catch(|_| false);
    world.run(5.0);
    assert!(!world.serves(), "only c holds the last commits");
    world.start('c');
    world.run(2.0);
    assert!(world.serves());
}

#[test]
fn a_declaration_is_refused_beside_a_namenode_that_started_on_an_empty_folder() {
    let mut world = cluster();
    world.kill('c');
    world.work(1.0);
    "abXY".chars().for_each(|letter| world.kill(letter));
    let unmounted = std::mem::take(&mut world.node('a').disk);
    "acXY".chars().for_each(|letter| world.start(letter));
    world.run(2.0);
    for letter in ['a', 'c'] {
        let namenode = world.node(letter).namenode();
        let refusal = namenode.declare_lost(Some("b".parse().unwrap())).unwrap_err();
        assert!(refusal.message.starts_with("a has not been a member"), "{refusal}");
        assert_eq!(namenode.status().advice[0], format!("Writes wait: {}", refusal.message));
    }

    world.kill('a');
    world.node('a').disk = unmounted;
    world.start('a');
    world.run(2.0);
    world.node('a').namenode().declare_lost(Some("b".parse().unwrap())).unwrap();
    world.run(2.0);
    assert!(world.serves());
}

#[test]
fn a_failover_stops_waiting_for_a_hung_disk_once_another_namenode_is_here() {
    let mut world = cluster();
    world.node('c').ticks_per_sync = u64::MAX;
    world.append('a');
    world.run(5.0);
    assert_eq!(world.view(), "a:ab+X");
    world.run(1.0);
    world.kill('a');
    world.run(1.0);
    world.start('a');
    world.run(2.0);
    assert!(world.serves());
}

#[test]
fn a_namenode_does_not_catch_up_from_a_hung_disk() {
    let mut world = cluster();
    world.kill('c');
    world.work(2.0);
    world.node('b').ticks_per_sync = u64::MAX;
    world.work(4.0);
    world.start('c');
    // So slowly that it stays behind.
    world.node('c').learns = Some((1, u64::MAX));
    world.run(1.0);
    let (source, _) = world.node('c').namenode().catch_up_source().unwrap();
    assert_eq!(&*source, "a");
}

#[test]
fn a_namenode_that_knows_its_store_to_be_damaged_is_admitted_only_if_it_is_needed() {
    let mut world = cluster();
    world.kill('c');
    world.work(1.0);
    // Having yet to hear `b`, it cannot tell that the others can do without it.
    world.catch(|packet| packet.to == 'c' && packet.from() == 'b');
    world.start('c');
    world.node('c').namenode().set_damage(Some(Damage::Store));
    // Batches alone, since a checkpoint would mend it.
    world.node('c').learns = Some((100, 1));
    world.work(3.0);
    assert_eq!(world.view(), "a:ab+X");
    world.kill('b');
    world.run(3.0);
    assert_eq!(world.view(), "a:ac+X");
}
