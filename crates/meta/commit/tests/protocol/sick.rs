//! Namenodes that are alive but unwell. `a` coordinates `abc` with arbiter `X`, and time is the world's own.

use pactfs_commit::Settings;
use rand::Rng;

use crate::world::{TICKS_PER_SECOND, World};

const FROZEN: u64 = u64::MAX;

fn cluster(seed: u64) -> World {
    let mut world = World::new("abc", Settings::default(), seed);
    world.work(1.0);
    assert_eq!(world.view(), "a:abc+X");
    world
}

/// Has one caller write, each time waiting for its answer. Returns the longest wait, in seconds.
fn longest_stall(world: &mut World, seconds: u64) -> f64 {
    let (mut longest, mut decided, mut decided_at) = (0, world.promises.decided.len(), world.now);
    for _ in 0..seconds * TICKS_PER_SECOND {
        for letter in "abc".chars() {
            let node = world.node(letter);
            if node.is_awake() && node.reign.is_some_and(|(_, last)| last == node.store.len() as u64) {
                world.append(letter);
            }
        }
        world.tick();
        longest = longest.max(world.now - decided_at);
        if world.promises.decided.len() > decided {
            (decided, decided_at) = (world.promises.decided.len(), world.now);
        }
    }
    longest as f64 / TICKS_PER_SECOND as f64
}

fn members(world: &World) -> String {
    world.view()[2..].split('+').next().unwrap().into()
}

#[test]
fn a_paused_or_cut_off_namenode_stalls_writes_for_a_third_of_a_second() {
    for (gone, others) in [('a', "bc"), ('b', "ac"), ('c', "ab")] {
        for is_paused in [true, false] {
            let mut world = cluster(1);
            world.node(gone).is_paused = is_paused;
            world.catch(move |packet| !is_paused && (packet.from() == gone || packet.to == gone));
            let stall = longest_stall(&mut world, 3);
            assert!(stall < 0.35, "{gone} stalled writes for {stall} s");
            assert_eq!(members(&world), others);
        }
    }
}

#[test]
fn one_namenodes_pause_gives_no_other_more_time() {
    for paused in "bcX".chars() {
        let mut world = cluster(1);
        // Only then do heartbeats take their own connection too. Nobody loses any.
        world.lossy = Some(("", 0.0));
        world.work(1.0);
        world.node(paused).is_paused = true;
        world.run(0.3);
        world.node(paused).is_paused = false;
        world.work(0.2);
        world.node('a').is_paused = true;
        let stall = longest_stall(&mut world, 3);
        assert!(stall < 0.35, "after a pause of {paused}, writes stalled for {stall} s");
    }
}

#[test]
fn nobody_is_evicted_for_delays_that_grow_as_under_overload() {
    for held_up in "abcX".chars() {
        let mut world = cluster(1);
        let before = world.highest_sealed;
        // Only then do heartbeats take their own connection too. Nobody loses any.
        world.lossy = Some(("", 0.0));
        for seconds in [0.1, 0.15, 0.2, 0.3, 0.4, 0.1, 0.4] {
            world.node(held_up).is_paused = true;
            world.run(seconds);
            world.node(held_up).is_paused = false;
            world.work(4.0);
        }
        assert_eq!(world.highest_sealed, before, "{held_up} was held up");
    }
}

#[test]
fn nor_when_each_of_those_delays_strikes_another_process() {
    for first in 0..4 {
        let mut world = cluster(1);
        let before = world.highest_sealed;
        world.lossy = Some(("", 0.0));
        let in_turn = "abcX".chars().cycle().skip(first);
        for (seconds, held_up) in [0.1, 0.15, 0.2, 0.3, 0.4, 0.1, 0.4].into_iter().zip(in_turn) {
            world.node(held_up).is_paused = true;
            world.run(seconds);
            world.node(held_up).is_paused = false;
            world.work(4.0);
            assert_eq!(world.highest_sealed, before, "{held_up} was held up for {seconds} s");
        }
    }
}

#[test]
fn after_two_pauses_everyone_has_more_time() {
    for first in 0..4 {
        let mut world = cluster(1);
        world.lossy = Some(("", 0.0));
        world.work(1.0);
        let (mut before, in_turn) = (world.highest_sealed, "abcX".chars().cycle().skip(first));
        for (seconds, held_up) in [0.3, 0.3, 0.45].into_iter().zip(in_turn) {
            before = world.highest_sealed;
            world.node(held_up).is_paused = true;
            world.run(seconds);
            world.node(held_up).is_paused = false;
            world.work(3.0);
        }
        assert_eq!(world.highest_sealed, before, "the third was evicted, after a start with process {first}");
    }
}

#[test]
fn one_frozen_or_slow_disk_stalls_writes_for_under_a_second_and_rejoins_when_mended() {
    for (sick, others) in [('a', "bc"), ('b', "ac"), ('c', "ab")] {
        for ticks_per_sync in [FROZEN, 500, 100, 45] {
            let mut world = cluster(1);
            world.node(sick).ticks_per_sync = ticks_per_sync;
            let stall = longest_stall(&mut world, 60);
            assert!(stall < 0.8, "{sick}, syncing every {ticks_per_sync} ticks, stalled writes for {stall} s");
            assert_eq!(members(&world), others);
            assert!(world.highest_sealed.counter <= 3, "it is not tried again and again");

            world.node(sick).ticks_per_sync = 1;
            assert!(longest_stall(&mut world, 30) < 0.6);
            assert_eq!(members(&world), "abc");
        }
    }
}

#[test]
fn a_joiner_whose_disk_has_frozen_unnoticed_stalls_writes_for_under_a_second() {
    let mut world = cluster(1);
    world.run(0.1);
    world.kill('c');
    world.run(1.0);
    world.start('c');
    world.node('c').ticks_per_sync = FROZEN;
    assert!(longest_stall(&mut world, 60) < 0.8);
}

#[test]
fn a_stall_that_all_disks_share_evicts_nobody_even_if_it_catches_only_one_in_a_write() {
    for caught in ['a', 'c'] {
        let mut world = cluster(1);
        world.run(1.0);
        let before = world.highest_sealed;
        world.node(caught).ticks_per_sync = FROZEN;
        world.append('a');
        world.run(0.05);
        "abc".chars().for_each(|letter| world.node(letter).ticks_per_sync = FROZEN);
        world.run(4.0);
        "abc".chars().for_each(|letter| world.node(letter).ticks_per_sync = 1);
        assert!(world.serves());
        assert_eq!(world.highest_sealed, before);
    }
}

#[test]
fn disks_that_slow_down_together_at_random_evict_nobody() {
    for seed in 0..10 {
        let mut world = cluster(seed);
        let before = world.highest_sealed;
        for _ in 0..10 {
            let ticks = 1 << world.random.random_range(0..8);
            for letter in "abc".chars() {
                world.node(letter).ticks_per_sync = world.random.random_range(ticks..=ticks * 3 / 2);
            }
            longest_stall(&mut world, 4);
        }
        assert_eq!(world.highest_sealed, before, "from seed {seed}");
    }
}

/// As when TCP backs off on the connection that carries batches, and not on the one that carries only heartbeats.
#[test]
fn a_member_whose_heartbeats_alone_get_through_stalls_writes_for_under_a_second() {
    let mut world = cluster(1);
    world.catch(|it| !it.message.is_heartbeat() && (it.to == 'c' || it.from() == 'c'));
    assert!(longest_stall(&mut world, 60) < 0.8);
    assert_eq!(world.view(), "a:ab+X");
}

#[test]
fn a_member_that_was_paused_comes_straight_back() {
    let mut world = cluster(1);
    world.node('c').is_paused = true;
    assert!(longest_stall(&mut world, 3) < 0.8);
    world.node('c').is_paused = false;
    world.work(0.5);
    assert_eq!(world.view(), "a:abc+X");
}

#[test]
fn a_namenode_that_loses_packets_leaves_the_view_even_if_it_coordinates() {
    for (sick, others) in [("a", "bc"), ("c", "ab")] {
        for chance in [0.1, 0.3] {
            let stall = |seed| {
                let mut world = cluster(seed);
                world.lossy = Some((sick, chance));
                let stall = longest_stall(&mut world, 20);
                assert_eq!(members(&world), others, "from seed {seed}");
                stall
            };
            let mut stalls: Vec<_> = (0..20).map(stall).collect();
            stalls.sort_by(f64::total_cmp);
            // A few runs of bad luck come before there is evidence enough: see `journal/sick-namenodes.md`.
            assert!(stalls[17] < 1.0 && stalls[19] < 1.5, "{sick}, losing {chance}: {stalls:?}");
        }
    }
}

#[test]
fn a_network_that_loses_everyones_packets_does_not_pass_the_office_round() {
    let mut world = cluster(1);
    world.lossy = Some(("abcXY", 0.05));
    longest_stall(&mut world, 60);
    assert!(world.promises.reigns.len() <= 2, "{} reigns", world.promises.reigns.len());
}

#[test]
fn a_namenode_that_runs_a_tenth_of_the_time_stands_down_unless_all_do() {
    for (starved, view) in [("a", "b:bc+X"), ("c", "a:ab+X"), ("abcXY", "a:abc+X")] {
        let mut world = cluster(1);
        for round in 0..200 {
            for (is_paused, seconds) in [(true, 0.09), (false, 0.01)] {
                starved.chars().for_each(|letter| world.node(letter).is_paused = is_paused);
                world.work(seconds);
            }
            assert!(round < 20 || world.view() == view, "{} after {round} rounds", world.view());
        }
        world.work(6.0);
        assert_eq!(members(&world), "abc");
    }
}

#[test]
fn a_late_heartbeat_from_a_dead_process_does_not_evict_its_successor() {
    let mut world = cluster(1);
    world.catch(|it| it.from() == 'c' && it.message.is_heartbeat());
    world.run(0.1);
    world.kill('c');
    world.run(0.1);
    world.catch(|_| false);
    world.start('c');
    world.work(1.0);
    let before = world.highest_sealed;
    for _ in 0..10 {
        world.caught.clone().into_iter().for_each(|packet| world.deliver(packet));
        world.tick();
    }
    world.work(1.0);
    assert_eq!((world.view(), world.highest_sealed), ("a:abc+X".into(), before));
}

#[test]
fn a_namenode_that_stood_down_is_better_than_a_member_whose_disk_hangs() {
    let mut world = cluster(1);
    for round in 0..60 {
        if round == 30 {
            assert_eq!(world.view(), "a:ab+X");
            world.node('b').ticks_per_sync = FROZEN;
        }
        for (is_paused, seconds) in [(true, 0.09), (false, 0.01)] {
            world.node('c').is_paused = is_paused;
            world.work(seconds);
        }
    }
    assert_eq!(world.view(), "a:ac+X");
}

/// In a crowd on one machine three coordinators stood down within nine seconds.
#[test]
fn a_load_that_starves_whoever_coordinates_does_not_pass_the_office_round() {
    let (mut world, mut coordinators) = (cluster(1), vec!['a']);
    for _ in 0..400 {
        let coordinator = *coordinators.last().unwrap();
        for (is_paused, seconds) in [(true, 0.09), (false, 0.01)] {
            world.node(coordinator).is_paused = is_paused;
            world.work(seconds);
        }
        coordinators.extend(world.view().chars().next().filter(|&it| "abc".contains(it) && it != coordinator));
    }
    assert_eq!(coordinators, ['a', 'b']);
}
