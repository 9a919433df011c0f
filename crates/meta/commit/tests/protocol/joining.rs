//! Namenode `c` comes back while `a` commits as fast as it can.

use pactfs_commit::Settings;

use crate::world::{TICKS_PER_SECOND, World};

/// In batches a tick.
const FLAT_OUT: u64 = 6;

/// `c` has missed ten seconds, and from now on learns `batches` once in `ticks`.
fn c_returns(batches: usize, ticks: u64) -> World {
    let mut world = World::new("abc", Settings { recent_bytes: 256 << 10, ..Settings::default() }, 1);
    world.run(1.0);
    world.kill('c');
    world.run(0.2);
    assert_eq!(flood(&mut world, 10).0, 100);
    world.start('c');
    world.node('c').learns = Some((batches, ticks));
    world
}

/// Returns what was decided, as a percentage of flat out, and the most ticks in a row in which nothing was.
fn flood(world: &mut World, seconds: u64) -> (u64, u64) {
    let (before, mut decided_at, mut longest_stall) = (world.promises.decided.len(), world.now, 0);
    for _ in 0..seconds * TICKS_PER_SECOND {
        let (decided, appended) = (world.promises.decided.len(), world.node('a').reign.unwrap().1);
        let room = (decided as u64 + 8 * FLAT_OUT).saturating_sub(appended);
        (0..room.min(FLAT_OUT)).for_each(|_| world.append('a'));
        world.tick();
        if world.promises.decided.len() > decided {
            decided_at = world.now;
        }
        longest_stall = longest_stall.max(world.now - decided_at);
    }
    let decided = (world.promises.decided.len() - before) as u64;
    ((100 * decided).div_ceil(seconds * TICKS_PER_SECOND * FLAT_OUT), longest_stall)
}

#[test]
fn a_joiner_that_is_no_faster_than_the_load_becomes_a_member() {
    for (batches, ticks) in [(18, 3), (12, 4), (200, 50)] {
        let mut world = c_returns(batches, ticks);
        let (percent, longest_stall) = flood(&mut world, 15);
        assert!((25..75).contains(&percent) && longest_stall < TICKS_PER_SECOND / 4, "{percent}%, {longest_stall}");
        flood(&mut world, 60);
        assert_eq!(world.view(), "a:abc+X");
        assert_eq!(flood(&mut world, 5).0, 100);
    }
}

/// Judged round by round it would seem hopeless half of the time, and would slow commits without ever catching up.
#[test]
fn a_slow_joiner_whose_pieces_come_less_than_once_a_round_becomes_a_member() {
    let mut world = c_returns(330, 130);
    flood(&mut world, 100);
    assert_eq!(world.view(), "a:abc+X");
}

#[test]
fn a_joiner_that_is_fast_or_hopeless_or_stuck_slows_nobody() {
    for (batches, ticks) in [(45, 3), (4, 4), (1, u64::MAX)] {
        assert_eq!(flood(&mut c_returns(batches, ticks), 20).0, 100);
    }
}

/// In the round in which a piece comes it looks fast.
#[test]
fn a_hopeless_joiner_whose_pieces_come_seconds_apart_soon_slows_nobody() {
    let mut world = c_returns(400, 350);
    flood(&mut world, 10);
    assert_eq!(flood(&mut world, 30).0, 100);
}

#[test]
fn commits_soon_speed_up_when_the_joiner_sticks_or_falls_silent() {
    for is_silent in [false, true] {
        let mut world = c_returns(18, 3);
        flood(&mut world, 5);
        world.node('c').learns = Some((1, u64::MAX));
        world.node('c').is_paused = is_silent;
        assert!(flood(&mut world, 3).1 < TICKS_PER_SECOND / 4);
        assert_eq!(flood(&mut world, 5).0, 100);
    }
}

#[test]
fn a_joiner_that_proves_hopeless_when_the_load_rises_is_given_up() {
    let mut world = c_returns(1, 50);
    world.run(5.0);
    assert!(flood(&mut world, 12).1 < TICKS_PER_SECOND);
    assert_eq!(flood(&mut world, 20).0, 100);
}

#[test]
fn a_namenode_that_has_caught_up_but_cannot_be_admitted_slows_nobody() {
    let mut world = c_returns(45, 3);
    "XY".chars().for_each(|arbiter| world.kill(arbiter));
    flood(&mut world, 15);
    assert_eq!((flood(&mut world, 10).0, world.view()), (100, "a:ab+X".into()));
}
