//! Incidents, each told from a cluster in which `a` coordinates `abc` with arbiter `X`.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use pactfs_commit::{Event, Message, Names, Settings};

use crate::node::Disk;
use crate::world::{Packet, World};

fn cluster() -> World {
    cluster_with(Settings::default())
}

fn cluster_with(settings: Settings) -> World {
    let mut world = World::new("abc", settings, 1);
    world.work(1.0);
    world.run(0.2);
    assert_eq!(world.view(), "a:abc+X");
    world
}

fn decided(world: &World) -> usize {
    world.promises.decided.len()
}

#[test]
fn a_batch_in_doubt_rolls_forward_if_a_survivor_holds_it_and_is_aborted_if_none_does() {
    for (reaches_c, rolled_forward) in [(true, 1), (false, 0)] {
        let mut world = cluster();
        let before = decided(&world);
        world.catch(move |it| matches!(it.message, Message::Prepare { .. }) && (it.to == 'b' || !reaches_c));
        world.append('a');
        world.run(0.1);
        assert_eq!(decided(&world), before, "not without b's vote");
        world.kill('a');
        world.run(0.5);
        assert_eq!((world.view(), decided(&world)), ("b:bc+X".into(), before + rolled_forward));

        // Its log is the longer, but from an earlier view.
        world.catch(|_| false);
        "bc".chars().for_each(|letter| world.kill(letter));
        "abc".chars().for_each(|letter| world.start(letter));
        world.run(1.0);
        assert_eq!(decided(&world), before + rolled_forward);
        assert!(world.serves());
    }
}

#[test]
fn a_member_that_is_only_slow_is_not_sent_everything_again() {
    let mut world = cluster_with(Settings { stall: Duration::from_secs(5), ..Settings::default() });
    let (before, sent) = (decided(&world), Rc::new(Cell::new(0)));
    let counted = sent.clone();
    world.catch(move |it| {
        counted.set(counted.get() + usize::from(it.to == 'b' && matches!(it.message, Message::Prepare { .. })));
        it.from() == 'b' && matches!(it.message, Message::Yes { .. })
    });
    (0..16).for_each(|_| world.append('a'));
    world.run(1.0);
    assert_eq!((decided(&world), sent.get()), (before, 16 + 3), "the last is repeated after 0.2, 0.4 and 0.8 s");
    world.catch(|_| false);
    world.run(1.0);
    assert_eq!((world.view(), decided(&world)), ("a:abc+X".into(), before + 16));
}

#[test]
fn lost_batches_are_sent_again_whether_or_not_others_follow() {
    for followers in [0, 8] {
        let mut world = cluster();
        let before = decided(&world);
        world.catch(|it| it.to == 'b' && matches!(it.message, Message::Prepare { .. }));
        (0..8).for_each(|_| world.append('a'));
        world.run(0.05);
        world.catch(|_| false);
        (0..followers).for_each(|_| world.append('a'));
        world.run(0.3);
        assert_eq!((world.view(), decided(&world)), ("a:abc+X".into(), before + 8 + followers));
    }
}

#[test]
fn evicting_and_readmitting_is_only_a_delay_within_one_reign() {
    let mut world = cluster();
    world.node('c').is_paused = true;
    world.work(1.0);
    assert_eq!(world.view(), "a:ab+X");
    world.work(5.0);
    world.node('c').is_paused = false;
    world.work(1.0);
    assert_eq!((world.view(), world.promises.reigns.len()), ("a:abc+X".into(), 1));
}

#[test]
fn a_member_that_never_heard_of_its_eviction_catches_up() {
    let mut world = World::new("abc", Settings { recent_bytes: 30_000, ..Settings::default() }, 1);
    world.work(1.0);
    world.catch(|it| it.to == 'c');
    world.work(5.0);
    world.catch(|_| false);
    world.work(2.0);
    assert_eq!(world.view(), "a:abc+X");
}

#[test]
fn a_member_that_goes_on_voting_is_not_evicted_for_its_heartbeats() {
    for (from, to) in [('c', 'a'), ('a', 'c')] {
        let mut world = cluster();
        let sealed = world.highest_sealed;
        world.catch(move |it| it.message.is_heartbeat() && (it.from(), it.to) == (from, to));
        world.work(3.0);
        assert_eq!(world.highest_sealed, sealed);
    }
}

#[test]
fn a_namenode_that_missed_a_view_fetches_its_batches_before_it_proposes() {
    let mut world = World::new("abc", Settings { recent_bytes: 30_000, ..Settings::default() }, 1);
    world.work(1.0);
    world.catch(|it| it.to == 'b');
    world.work(10.0);
    let sealed = world.highest_sealed;
    world.kill('a');
    // Its first piece takes a while to reach its disk, as a long log or a checkpoint would.
    world.node('b').ticks_per_sync = u64::MAX;
    world.catch(|_| false);
    world.run(2.0);
    assert!(world.node('b').store.len() + 100 < decided(&world));
    assert_eq!(world.highest_sealed, sealed);
    world.node('b').ticks_per_sync = 1;
    world.work(2.0);
    assert!(world.serves());
}

#[test]
fn a_coordinator_that_is_cut_off_can_neither_commit_nor_read() {
    let mut world = cluster();
    world.catch(|it| it.to == 'a' || it.from() == 'a');
    world.run(1.5);
    assert_eq!(world.view(), "b:bc+X");
    world.append('b');
    world.run(0.1);
    let before = (decided(&world), world.promises.reads_confirmed);
    // It still hears nothing of the new view, but its own questions and batches get through.
    world.catch(|it| it.to == 'a' && it.message.is_heartbeat());
    world.append('a');
    world.read('a');
    world.run(1.0);
    assert_eq!((decided(&world), world.promises.reads_confirmed), before);
}

#[test]
fn an_arbiter_that_has_restarted_does_not_vouch_for_an_old_view() {
    let mut world = cluster();
    world.catch(|it| it.to == 'a' || it.from() == 'a');
    world.run(1.0);
    world.kill('X');
    world.start('X');
    world.catch(|it| (it.to == 'a' || it.from() == 'a') && it.to != 'X' && it.from() != 'X');
    world.work(2.0);
    assert_eq!(world.view(), "b:bc+X");
}

#[test]
fn nor_does_it_when_a_late_seal_gives_it_that_views_promise() {
    let mut world = cluster();
    let (from, epoch) = (world.node('a').process, world.highest_sealed);
    world.catch(|it| crosses("a", it));
    world.work(1.5);
    world.kill('X');
    world.catch(|it| crosses("aX", it));
    world.start('X');
    let message = Message::Seal { epoch, standing: Default::default() };
    world.act('X', |node| node.step(Event::Received { from, message }));
    world.work(2.0);
    assert_eq!(world.view(), "b:bc+Y");
}

#[test]
fn every_pending_view_is_remembered() {
    let mut world = cluster();
    world.catch(|it| match &it.message {
        Message::Accepted { .. } => it.from() == 'X',
        Message::Sealed { reply, .. } => reply.history.pending.len() == 2,
        _ => false,
    });
    world.kill('c');
    world.run(8.0);
    assert!(world.caught.iter().any(|it| matches!(it.message, Message::Sealed { .. })));
}

#[test]
fn a_repeated_install_does_not_cut_what_was_decided_since() {
    let mut world = cluster();
    world.catch(|it| matches!(it.message, Message::Install { .. }) && it.to == 'b');
    world.kill('c');
    world.run(0.1);
    let install = world.caught.pop().unwrap();
    world.catch(|it| matches!(it.message, Message::Commit { .. }));
    world.run(0.5);
    world.append('a');
    world.run(0.1);
    world.deliver(install);
    world.run(0.1);
    world.kill('a');
    world.node('a').disk = Disk::default();
    world.catch(|_| false);
    world.start('a');
    world.run(1.0);
    assert!(world.serves());
}

#[test]
fn a_node_that_cannot_hear_the_coordinator_does_not_unseat_it() {
    for deaf in ['b', 'X', 'Y'] {
        let mut world = cluster();
        world.catch(move |it| it.from() == 'a' && it.to == deaf);
        world.work(5.0);
        assert!(world.serves());
        assert_eq!(world.promises.reigns.len(), 1);
    }
}

#[test]
fn nobody_is_accused_after_the_whole_machine_was_paused() {
    let mut world = cluster();
    let before = world.highest_sealed;
    "abcXY".chars().for_each(|letter| world.node(letter).is_paused = true);
    world.run(10.0);
    for letter in "aXbYc".chars() {
        world.node(letter).is_paused = false;
        world.run(0.05);
    }
    assert!(world.serves());
    assert_eq!(world.highest_sealed, before);
}

#[test]
fn a_slow_member_is_evicted_even_if_it_coordinates() {
    for (slow, view) in [('c', "a:ab+X"), ('a', "b:bc+X")] {
        let mut world = cluster();
        world.node(slow).ticks_per_sync = 45;
        world.work(15.0);
        assert_eq!(world.view(), view);
    }
}

#[test]
fn disks_that_are_all_slow_evict_nobody() {
    let mut world = cluster();
    let before = world.highest_sealed;
    "abc".chars().zip([150, 170, 210]).for_each(|(letter, ticks)| world.node(letter).ticks_per_sync = ticks);
    world.work(120.0);
    assert_eq!(world.highest_sealed, before);
}

#[test]
fn a_takeover_on_busy_disks_is_not_started_again() {
    let mut world = cluster();
    let before = world.highest_sealed.counter;
    "bc".chars().for_each(|letter| world.node(letter).ticks_per_sync = 500);
    world.kill('a');
    world.run(11.0);
    assert_eq!((world.view(), world.highest_sealed.counter), ("b:bc+X".into(), before + 1));
}

#[test]
fn a_flapping_node_waits_longer_each_time_unless_it_is_needed() {
    let mut world = cluster();
    for _ in 0..40 {
        world.kill('c');
        world.work(0.3);
        world.start('c');
        world.work(1.0);
    }
    assert_eq!(world.view(), "a:ab+X");
    assert!(world.highest_sealed.counter < 20);
    world.kill('b');
    world.work(0.5);
    assert_eq!(world.view(), "a:ac+X");
}

#[test]
fn with_too_few_disks_the_view_stays_and_serves_reads() {
    let mut world = cluster();
    world.node('c').is_full = true;
    world.work(0.5);
    assert_eq!(world.view(), "a:ab+X");
    world.node('b').is_full = true;
    world.work(0.5);
    let before = (decided(&world), world.promises.reads_confirmed);
    world.work(1.0);
    assert!(decided(&world) == before.0 && world.promises.reads_confirmed > before.1);
    let status = world.node('a').namenode().status();
    assert!(!status.writable && status.advice.iter().any(|sentence| sentence.contains("b has a full disk")));

    world.node('c').is_full = false;
    world.act('c', |node| node.step(Event::DiskFreed));
    assert!(world.serves());
    assert_eq!((world.view(), world.promises.reigns.len()), ("a:ac+X".into(), 1));
}

#[test]
fn a_coordinator_whose_disk_fills_still_reads_what_it_decides() {
    let mut world = cluster();
    world.kill('c');
    world.run(0.5);
    let before = decided(&world);
    world.node('b').ticks_per_sync = 30;
    world.append('a');
    world.run(0.02);
    world.node('a').is_full = true;
    world.append('a');
    world.run(0.5);
    world.read('a');
    world.run(0.1);
    assert_eq!((decided(&world), world.node('a').store.len()), (before + 1, before + 1));
}

#[test]
fn a_coordinator_with_a_full_disk_hands_over() {
    let mut world = cluster();
    world.node('a').is_full = true;
    world.work(1.0);
    assert_eq!(world.view(), "b:bc+X");
}

#[test]
fn arbiters_are_replaced_and_none_is_needed_while_every_member_runs() {
    let mut world = cluster();
    world.kill('X');
    world.work(0.3);
    assert_eq!(world.view(), "a:abc+Y");
    world.kill('Y');
    assert!(world.serves());
    assert_eq!(world.view(), "a:abc+Y");
}

#[test]
fn the_members_replace_their_arbiter_while_a_namenode_is_down() {
    let mut world = cluster();
    for letter in "cX".chars() {
        world.kill(letter);
        world.work(0.3);
    }
    assert_eq!(world.view(), "a:ab+Y");
}

/// Whether a packet crosses between `side` and the rest.
fn crosses(side: &str, packet: &Packet) -> bool {
    side.contains(packet.from()) != side.contains(packet.to)
}

#[test]
fn a_view_that_may_have_become_active_must_be_covered_too() {
    let mut world = cluster();
    world.catch(|it| crosses("X", it) || (it.to == 'c' && matches!(it.message, Message::Active { .. })));
    world.work(1.5);
    assert_eq!(world.view(), "a:abc+Y");
    world.catch(|it| crosses("cX", it));
    world.work(1.5);
    assert_eq!(world.view(), "a:ab+Y");

    // c and X cover the only view that either knows was active, and b would make a second member.
    world.kill('b');
    world.node('b').disk = Disk::default();
    world.catch(|it| crosses("aY", it));
    world.start('b');
    world.work(3.0);
    assert_eq!(world.view(), "a:ab+Y");
}

#[test]
fn a_view_is_not_active_until_its_whole_group_has_accepted() {
    for late in ['b', 'X', 'Y'] {
        let mut world = cluster();
        // So that the spare arbiter replies in time to be in the group.
        world.node('b').ticks_per_sync = 10;
        world.catch(move |it| it.to == late && matches!(it.message, Message::Install { .. }));
        world.kill('c');
        world.run(1.0);
        assert_eq!(world.view(), "a:abc+X");
    }
}

#[test]
fn an_install_is_refused_after_a_restart_or_a_later_seal() {
    for has_restarted in [true, false] {
        let mut world = cluster();
        world.catch(|it| it.to == 'b' && matches!(it.message, Message::Install { .. }));
        world.kill('c');
        world.run(0.15);
        let install = world.caught.pop().unwrap();
        if has_restarted {
            world.kill('b');
            world.start('b');
        } else {
            world.kill('a');
            world.catch(|it| it.to == 'b' && matches!(it.message, Message::Sealed { .. }));
            world.start('c');
            world.run(0.5);
        }
        world.deliver(install);
        assert!(world.node('b').writes.is_empty());
    }
}

#[test]
fn a_coordinator_that_has_sealed_confirms_no_read_on_its_old_arbiters_word() {
    let mut world = cluster();
    let is_about_reads = |it: &Packet| matches!(it.message, Message::Confirm { .. } | Message::Confirmed { .. });
    world.catch(move |it| (crosses("X", it) && !is_about_reads(it)) || matches!(it.message, Message::Accepted { .. }));
    world.run(1.0);
    let before = world.promises.reads_confirmed;
    world.read('a');
    world.run(0.5);
    assert_eq!(world.promises.reads_confirmed, before);
}

#[test]
fn a_member_confirms_many_reads_in_two_rounds_and_none_once_it_is_evicted() {
    let mut world = cluster();
    let rounds = std::rc::Rc::new(std::cell::Cell::new(0));
    let last_round = rounds.clone();
    world.catch(move |it| {
        if let (Message::Confirm { round, .. }, 'c') = (&it.message, it.from()) {
            last_round.set(*round);
        }
        false
    });
    world.read('c');
    world.run(0.2);
    let before = (rounds.get(), world.promises.member_reads_confirmed);
    (0..100).for_each(|_| world.read('c'));
    world.run(0.2);
    let after = (before.0 + 2, before.1 + 100);
    assert_eq!((rounds.get(), world.promises.member_reads_confirmed), after);

    // This read is still unconfirmed when the others have gone on without it.
    world.catch(|it| crosses("c", it));
    world.read('c');
    world.run(2.0);
    world.append('a');
    world.catch(|it| crosses("c", it) && !matches!(it.message, Message::Confirm { .. } | Message::Confirmed { .. }));
    world.read('c');
    world.run(1.0);
    assert_eq!(world.promises.member_reads_confirmed, after.1);
}

#[test]
fn writes_wait_when_the_arbiter_and_a_member_go_together() {
    let mut world = cluster();
    "cX".chars().for_each(|letter| world.kill(letter));
    world.run(0.1);
    assert!(!world.serves());

    world.node('b').namenode().declare_lost(Some("c".parse().unwrap())).unwrap();
    assert!(!world.serves(), "c may be alive, and with X");
    world.start('X');
    assert!(world.serves());
    assert_eq!(world.view(), "b:ab+X");
}

#[test]
fn two_of_five_go_on_since_nobody_counts_a_majority() {
    let mut world = World::new("abcde", Settings::default(), 1);
    world.work(1.0);
    "abc".chars().for_each(|letter| world.kill(letter));
    assert!(world.serves());
    assert_eq!(world.view(), "d:de+X");
}

#[test]
fn a_namenode_with_a_later_list_lets_no_cold_start_go_by_the_earlier_one() {
    let mut world = cluster();
    let before = world.view.clone().map(|view| view.epoch);
    "abcXY".chars().for_each(|letter| world.kill(letter));
    "abcXY".chars().for_each(|letter| world.start(letter));
    world.act('c', |node| {
        // It is barred, so that it proposes nothing itself.
        let later = Names { version: 1, barred: vec![node.process.name], ..node.namenode().names().clone() };
        node.namenode().set_names(later);
    });
    world.work(10.0);
    assert_eq!(world.view.map(|view| view.epoch), before);
}
