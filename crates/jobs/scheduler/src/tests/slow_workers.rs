//! Clusters in which a few workers have a third of the others' speed or less, on the scripted clock.

use super::lost_runs::JOB;
use super::slowness::{Behaviour, Model, busy};
use super::*;
use crate::fleet::speed::Lateness;

/// One worker in forty is slow, by two to four times.
fn slowness_of(worker: &str) -> Option<u64> {
    let number: u64 = worker[1..].parse().unwrap();
    (number % 40 == 39).then_some(20 + number / 40 % 5 * 5)
}

/// From 7 to 13 s, evenly, on a quick worker. It writes 200 MB if it `shows_progress`.
fn writer(attempt: Attempt, worker: &str, shows_progress: bool) -> Behaviour {
    let ms = match slowness_of(worker) {
        Some(tenths) => tenths * 1000,
        // As measured on 500 nodes, where the links are idle by then.
        None if attempt.duplicate => 3700,
        None => 7000 + (attempt.id.1 * 7919) % 6000,
    };
    Behaviour { bytes_per_ms: if shows_progress { 200_000_000 / ms } else { 0 }, ..busy(ms) }
}

fn lagging(model: &Model) -> Vec<&str> {
    let workers = model.scenario.board.fleet.workers.iter();
    workers.filter(|(_, worker)| worker.lags()).map(|(name, _)| &**name).collect()
}

/// Runs a job to its end, and returns how long that took.
fn run_job(
    model: &mut Model,
    number: u64,
    (head, tasks): (&str, u32),
    behave: impl Fn(Attempt, &str) -> Behaviour,
) -> u64 {
    model.scenario.actions.clear();
    model.started.clear();
    model.scenario.admit_stages(JobId(TERM, number), "ann", &format!("{head}\nmap.command = 'cat'"));
    model.scenario.plan(JobId(TERM, number), tasks, &[]);
    let began_ms = model.clock_ms;
    model.run(3_600_000, &behave);
    let took_ms = model.clock_ms - began_ms;
    model.scenario.actions.clear();
    model.run(200, &behave);
    took_ms
}

/// A cluster whose slow workers have run two tasks each.
fn acquainted(workers: usize) -> Model {
    let mut model = Model::new(&vec![1; workers]);
    (10..12).for_each(|job| _ = run_job(&mut model, job, ("", workers as u32), |it, worker| writer(it, worker, true)));
    model
}

#[test]
fn a_first_job_does_not_wait_for_slow_workers_and_makes_few_duplicates() {
    for (shows_progress, ms_max) in [(true, 14_500), (false, 17_000)] {
        let mut model = Model::new(&[1; 500]);
        let took_ms = run_job(&mut model, 0, ("", 500), |attempt, worker| writer(attempt, worker, shows_progress));
        let duplicates = model.duplicated().len();
        println!("{took_ms} ms, {duplicates} duplicates");
        assert!(took_ms <= ms_max && duplicates <= 75, "{took_ms} ms, {duplicates} duplicates");
    }
}

#[test]
fn a_job_without_duplicates_waits_for_quick_workers_unless_it_is_long_enough_to_gain_from_slow_ones() {
    let mut model = acquainted(200);
    assert_eq!(lagging(&model), ["w119", "w159", "w199", "w39", "w79"]);
    let behave = |_, worker: &str| busy(slowness_of(worker).unwrap_or(10) * 100);
    let mut on_slow_workers = |job, tasks| {
        let took_ms = run_job(&mut model, job, ("duplicates = false", tasks), behave);
        let is_slow = |attempt: &Attempt| slowness_of(&model.scenario.holders[&attempt.id]).is_some();
        (model.started.iter().filter(|(_, attempt)| is_slow(attempt)).count(), took_ms / 1000)
    };
    assert_eq!(on_slow_workers(0, 200), (0, 2));
    let (tasks, seconds) = on_slow_workers(1, 2000);
    assert!(tasks >= 10 && seconds <= 12, "{tasks} tasks, {seconds} s");
}

#[test]
fn a_worker_that_has_recovered_is_trusted_after_its_trials_or_when_the_evidence_has_expired() {
    for (head, idle_ms, jobs) in [("", 100_000, 3), ("duplicates = false", 900_000, 0)] {
        let mut model = acquainted(80);
        model.run(60_000, |_, _| busy(0));
        assert_eq!(lagging(&model), ["w39", "w79"]);
        model.run(idle_ms, |_, _| busy(0));
        (0..jobs).for_each(|job| _ = run_job(&mut model, job, (head, 80), |_, _| busy(12_000)));
        assert!(lagging(&model).is_empty(), "{:?}", lagging(&model));
    }
}

/// Nothing tells their size beforehand, and the same workers get them twice.
#[test]
fn tasks_that_compute_or_write_more_accuse_no_worker_and_get_no_backups() {
    for (cpu_percent, bytes_per_ms) in [(100, 0), (0, 20_000)] {
        let mut model = Model::new(&[1; 100]);
        for job in 0..2 {
            run_job(&mut model, job, ("", 100), |_, worker| {
                let ms = if worker.ends_with('7') { 25_000 } else { 10_000 };
                Behaviour { cpu_percent, bytes_per_ms, ..busy(ms) }
            });
            assert_eq!((lagging(&model), model.duplicated()), (vec![], vec![]));
        }
    }
}

#[test]
fn a_slow_processor_shows_in_five_tasks() {
    let mut model = Model::new(&[1; 20]);
    run_job(&mut model, 0, ("", 400), |_, worker| Behaviour {
        cpu_percent: 100,
        ..busy(if worker == "w7" { 2500 } else { 1000 })
    });
    assert_eq!(lagging(&model), ["w7"]);
}

/// Says that these workers' last attempts took this many times as long as others'.
pub(super) fn slow_down(board: &mut Board, now: Now, workers: &[&str], pace: f64) {
    let lateness = Lateness { whole: pace, unexplained: pace, usual_seconds: 10.0 };
    for (worker, nth) in workers.iter().flat_map(|worker| [(worker, 0), (worker, 1)]) {
        let speed = &mut board.fleet.workers.get_mut(&worker.parse().unwrap()).unwrap().speed;
        speed.note(AttemptId(Term(0), nth), true, lateness, Duration::from_secs(30), now.instant);
    }
    board.fleet.review_speeds(now.instant);
}

#[test]
fn a_worker_that_lags_is_the_last_choice_and_gets_none_of_the_tasks_that_would_end_sooner_elsewhere() {
    for (tasks, started, on_the_slow_one) in [(10, 10, 0), (41, 38, 0), (60, 38, 0), (100, 40, 2)] {
        let mut scenario = Scenario::new(&[2; 20]);
        slow_down(&mut scenario.board, scenario.now, &["w0"], 3.0);
        scenario.submit(0, "ann", tasks);
        let attempts = scenario.poll();
        let there = attempts.iter().filter(|attempt| &*scenario.holders[&attempt.id] == "w0").count();
        assert_eq!((attempts.len(), there), (started, on_the_slow_one));
    }
}

#[test]
fn a_lag_that_many_workers_share_keeps_none_idle() {
    let mut scenario = Scenario::new(&[2; 12]);
    slow_down(&mut scenario.board, scenario.now, &["w0", "w1", "w2", "w3", "w4"], 3.0);
    scenario.pass(500, true);
    scenario.submit(0, "ann", 24);
    assert_eq!(scenario.poll().len(), 24);
}

#[test]
fn a_slow_worker_is_home_to_fewer_reduces_or_none() {
    for (reduces, homed_there) in [(24, 0), (96, 2)] {
        let mut scenario = super::sealing::shuffling(&[2; 12], 480, reduces);
        slow_down(&mut scenario.board, scenario.now, &["w3"], 3.0);
        super::pushing::run_maps(&mut scenario, 64 << 20);
        assert!(scenario.board.jobs[&JOB].crew.members.contains(&"w3".parse().unwrap()));
        let homes = &scenario.push_plans[0].homes;
        assert_eq!(homes.last().unwrap().reduces.end, reduces as usize);
        let there = homes.iter().filter(|home| &*home.name == "w3");
        assert_eq!(there.map(|home| home.reduces.len()).sum::<usize>(), homed_there);
    }
}

#[test]
fn tasks_that_wait_for_each_other_all_start_in_the_end() {
    let mut scenario = Scenario::new(&[1; 20]);
    slow_down(&mut scenario.board, scenario.now, &["w0"], 3.0);
    scenario.admit_stages(JOB, "ann", "duplicates = false\nmap.command = 'cat'");
    scenario.plan(JOB, 20, &[]);
    assert_eq!(scenario.pass(80_000, true).len(), 19);
    assert_eq!(scenario.pass(20_000, true).len(), 1);
}
