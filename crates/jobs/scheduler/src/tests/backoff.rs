//! Duplicates neither cut a task's waits short nor use up its tries.

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::*;

const ASLEEP: AttemptProgress = AttemptProgress::Running { asleep: true, moved_bytes: 0, cpu_ms: 0 };
const LONGEST_ATTEMPT_MS: u64 = 8000;

fn no_room() -> AttemptVerdict {
    AttemptVerdict::NoRoom("full".into())
}

fn cut_short() -> AttemptVerdict {
    AttemptVerdict::CutShort("expired".into())
}

/// A job of one task, whose first attempt is asleep.
fn with_sleeper() -> (Scenario, Attempt) {
    let mut script = Scenario::new(&[1; 3]);
    script.submit(0, "ann", 1);
    let sleeper = script.poll()[0];
    script.report(sleeper, ASLEEP);
    (script, sleeper)
}

impl Scenario {
    fn await_attempt(&mut self) -> Attempt {
        (0..100_000).find_map(|_| self.pass(50, true).pop()).expect("no attempt came")
    }
}

#[test]
fn duplicates_wait_out_the_backoff_and_a_short_outage_fails_no_job() {
    for (verdict, duplicates_max) in [(no_room as fn() -> AttemptVerdict, 4), (cut_short, 20)] {
        let (mut script, sleeper) = with_sleeper();
        let tick = |_| script.pass(50, true).into_iter().map(|attempt| script.end(attempt, verdict())).count();
        let duplicates = (0..200).map(tick).sum::<usize>();
        script.end(sleeper, verdict());
        assert_eq!(script.failure(), None);
        assert!((1..=duplicates_max).contains(&duplicates), "{duplicates}");
        let last = script.await_attempt();
        script.commit(last);
        assert!(matches!(script.actions[..], [DeferredAction::Publish]));
    }
}

#[test]
fn attempts_that_end_together_take_one_try() {
    let mixed = (no_room as fn() -> AttemptVerdict, cut_short as fn() -> AttemptVerdict, 9);
    for (first, second, tries) in [mixed, (no_room, no_room, 9), (cut_short, cut_short, 100)] {
        let (mut script, mut sleeper) = with_sleeper();
        let began = script.now.instant;
        for _ in 1..tries {
            let duplicate = script.await_attempt();
            script.end(sleeper, first());
            script.end(duplicate, second());
            assert_eq!(script.failure(), None);
            sleeper = script.await_attempt();
            script.report(sleeper, ASLEEP);
        }
        script.end(sleeper, first());
        assert!(script.failure().is_some());
        assert!(script.now.instant - began > Duration::from_secs(255));
    }
}

/// Each attempt lasts until the next has begun, so all but the first are duplicates.
#[test]
fn a_chain_of_duplicates_that_find_no_room_ends() {
    let (mut script, mut sleeper) = with_sleeper();
    let (began, mut since) = (script.now.instant, script.now.instant);
    for _ in 0..17 {
        let duplicate = script.await_attempt();
        script.report(duplicate, ASLEEP);
        script.end_after(script.now.instant - since, std::mem::replace(&mut sleeper, duplicate), no_room());
        since = script.now.instant;
    }
    assert_eq!(script.failure(), None);
    script.end(sleeper, no_room());
    assert!(script.failure().is_some());
    assert!((255..360).contains(&(since - began).as_secs()), "{:?}", since - began);
}

/// Attempts end at random moments, in any order, and up to three run at once.
#[test]
fn on_full_datanodes_a_task_waits_about_four_minutes_however_it_is_duplicated() {
    for seed in 0..100 {
        let mut random = SmallRng::seed_from_u64(seed);
        let mut script = Scenario::new(&[1; 4]);
        script.submit(0, "ann", 1 + seed as u32 % 2);
        let (mut live, began) = (script.poll(), script.now.instant);
        live.drain(1..).for_each(|peer| script.commit(peer));
        let mut ends = Vec::new();
        while script.failure().is_none() {
            for attempt in live.drain(..) {
                script.report(attempt, ASLEEP);
                let takes = Duration::from_millis(random.random_range(0..LONGEST_ATTEMPT_MS));
                ends.push((script.now.instant, takes, attempt));
            }
            let now = script.now.instant;
            for (since, _, attempt) in ends.extract_if(.., |(since, takes, _)| now - *since >= *takes) {
                script.end_after(now - since, attempt, no_room());
            }
            live = script.pass(100, true);
            assert!(now - began < Duration::from_millis(255_000 + 12 * LONGEST_ATTEMPT_MS), "seed {seed}");
        }
        assert!(script.now.instant - began > Duration::from_secs(255), "seed {seed}");
    }
}

#[test]
fn an_outage_that_only_duplicates_met_is_not_held_against_the_task_afterwards() {
    let (mut script, sleeper) = with_sleeper();
    for _ in 0..6000 {
        script.pass(100, true).into_iter().for_each(|duplicate| script.end(duplicate, no_room()));
    }
    script.end(sleeper, cut_short());
    assert_eq!(script.failure(), None);
    let last = script.await_attempt();
    script.commit(last);
}
