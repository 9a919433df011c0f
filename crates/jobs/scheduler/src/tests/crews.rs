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
    scenario.submit_shuffling(0, 1000);
    let ticks = scenario.run_quick_tasks(20);
    assert_eq!((ticks.concat().len(), scenario.crew_sizes(&ticks)), (1000, vec![SIZE_GRANTED]));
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
