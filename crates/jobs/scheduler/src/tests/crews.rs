//! How far jobs that shuffle spread over a large cluster.

use std::collections::{BTreeMap, BTreeSet};

use super::*;
use crate::policy::crew::SIZE_GRANTED;

const WORKERS: usize = 200;
const SLOTS: u32 = 4;

impl Scenario {
    fn large() -> Self {
        Self::new(&[SLOTS; WORKERS])
    }

    fn submit_shuffling(&mut self, number: u64, maps: u32) {
        let stages = "duplicates = false\nmap.command = 'cat'\nreduce.command = 'cat'";
        self.admit_stages(JobId(TERM, number), &format!("user{number}"), stages);
        self.plan(JobId(TERM, number), maps, &[]);
    }

    /// Every attempt takes one tick. Returns those of each tick.
    fn run_quick_tasks(&mut self, ticks: usize) -> Vec<Vec<Attempt>> {
        let tick = |_| {
            let attempts = self.pass(TICK.as_millis() as u32, true);
            attempts.iter().for_each(|&attempt| self.commit(attempt));
            attempts
        };
        (0..ticks).map(tick).collect()
    }

    fn crew_sizes(&self, ticks: &[Vec<Attempt>]) -> Vec<usize> {
        let mut crews = BTreeMap::<_, BTreeSet<_>>::new();
        for attempt in ticks.iter().flatten() {
            crews.entry(attempt.job).or_default().insert(self.holders[&attempt.id]);
        }
        crews.values().map(BTreeSet::len).collect()
    }
}

#[test]
fn jobs_that_share_a_large_cluster_keep_to_few_workers_and_still_share_all_slots() {
    let mut scenario = Scenario::large();
    (0..20).for_each(|job| scenario.submit_shuffling(job, 4000));
    let ticks = scenario.run_quick_tasks(20);
    let sizes = scenario.crew_sizes(&ticks);
    assert!(sizes.iter().all(|&size| size <= 2 * SIZE_GRANTED), "{sizes:?}");
    assert!(ticks[19].len() >= WORKERS * SLOTS as usize);
    let shares = Vec::from_iter((0..20).map(|job| ticks[19].iter().filter(|attempt| attempt.job.1 == job).count()));
    assert!(shares.iter().all(|&share| 4 * 20 * share >= 3 * ticks[19].len()), "{shares:?}");
}

#[test]
fn a_job_that_will_soon_end_does_not_spread() {
    let mut scenario = Scenario::large();
    scenario.submit_shuffling(0, 600);
    let ticks = scenario.run_quick_tasks(20);
    assert_eq!((ticks.concat().len(), scenario.crew_sizes(&ticks)), (600, vec![SIZE_GRANTED]));
}

#[test]
fn slots_do_not_stand_empty_for_long_while_a_crew_works_off_its_tasks() {
    let mut scenario = Scenario::large();
    scenario.submit_shuffling(0, 2400);
    // Its first 32 workers alone would take 19 ticks.
    assert_eq!(scenario.run_quick_tasks(7).concat().len(), 2400);
}

#[test]
fn the_scheduler_sends_large_routes_to_a_few_workers_and_the_others_fetch_them() {
    let mut scenario = Scenario::new(&[1; WORKERS]);
    scenario.admit_stages(lost_runs::JOB, "ann", "map.command = 'cat'\nreduce = { command = 'cat', tasks = 1000 }");
    scenario.plan(lost_runs::JOB, 2000, &[]);
    while scenario.actions.is_empty() {
        for map in scenario.pass(300, true) {
            scenario.end(map, AttemptVerdict::Committed(lost_runs::held()));
        }
    }
    scenario.board.route_bytes_sent = 50_000;
    scenario.seal();
    let reduces = scenario.pass(300, true);
    let sent_bytes: usize = scenario.routes.iter().map(|routes| routes.about_bytes).sum();
    assert!(sent_bytes <= 50_000 && scenario.routes.len() + scenario.route_sources.len() == WORKERS, "{sent_bytes}");
    let most_asked = scenario.route_sources.chunk_by(|a, b| a == b).map(<[_]>::len).max();
    assert!(most_asked <= Some(8) && BTreeSet::from_iter(&scenario.route_sources).len() >= WORKERS / 10);

    // A worker that could not fetch them is sent them.
    let (sent, last) = (scenario.routes.len(), *reduces.last().unwrap());
    scenario.end(last, AttemptVerdict::Starved(pactfs_job_api::runs::Starved(String::new())));
    scenario.poll();
    assert_eq!(scenario.routes.len(), sent + 1);
}

#[test]
fn reduces_do_not_wait_in_waves_for_their_crew_while_other_workers_are_idle() {
    const REDUCES: usize = 300;
    let mut scenario = Scenario::large();
    let stages = format!("duplicates = false\nmap.command = 'cat'\nreduce = {{ command = 'cat', tasks = {REDUCES} }}");
    scenario.admit_stages(lost_runs::JOB, "ann", &stages);
    scenario.plan(lost_runs::JOB, 100, &[]);
    while scenario.actions.is_empty() {
        for map in scenario.pass(TICK.as_millis() as u32, true) {
            scenario.end(map, AttemptVerdict::Committed(lost_runs::held()));
        }
    }
    scenario.seal();
    let waves = Vec::from_iter(scenario.run_quick_tasks(3).iter().map(Vec::len));
    assert_eq!(waves, [REDUCES, 0, 0]);
}

#[test]
fn long_tasks_do_not_wait_for_a_crew() {
    let mut scenario = Scenario::large();
    scenario.submit_shuffling(0, 700);
    assert_eq!(scenario.pass(1100, true).len(), 700);
}

#[test]
fn a_crew_grows_to_its_jobs_fair_share() {
    let mut scenario = Scenario::large();
    scenario.submit(0, "ann", 100_000);
    scenario.submit_shuffling(1, 100_000);
    let last = scenario.run_quick_tasks(20).pop().unwrap();
    let share = last.iter().filter(|attempt| attempt.job.1 == 1).count() as f64 / last.len() as f64;
    assert!(share > 0.44, "{share}");
}

#[test]
fn quick_maps_among_slow_tasks_do_not_pile_their_runs_on_few_workers() {
    const MAPS: u32 = 4000;
    let mut scenario = Scenario::large();
    (0..7).for_each(|job| scenario.submit(job, &format!("user{job}"), 100_000));
    scenario.submit_shuffling(7, MAPS);
    let (mut running, mut made_mib) = (Vec::new(), BTreeMap::<_, u32>::new());
    for tick in 0..100 {
        for attempt in scenario.pass(TICK.as_millis() as u32, true) {
            let shuffles = attempt.job.1 == 7 && attempt.task.stage == Stage::Map;
            *made_mib.entry(scenario.holders[&attempt.id]).or_default() += u32::from(shuffles);
            running.push((if shuffles { tick } else { tick + 1 + attempt.task.index % 13 }, attempt));
        }
        for (_, attempt) in Vec::from_iter(running.extract_if(.., |(end, _)| *end == tick)) {
            let run = lost_runs::held().run.filter(|_| attempt.job.1 == 7);
            scenario.end(attempt, AttemptVerdict::Committed(Win { output_bytes: 1 << 20, run, ..Win::default() }));
        }
    }
    assert_eq!(made_mib.values().sum::<u32>(), MAPS);
    let most = made_mib.into_values().max().unwrap();
    assert!(most <= 5 * MAPS / WORKERS as u32 / 2, "{most}");
}
