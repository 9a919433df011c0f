//! Seeded random histories: whatever happens, no worker is overfilled, every job ends, and nothing stays charged.

use std::collections::BTreeMap;

use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use super::*;
use crate::progress::JobPhase;

const SLOTS: [u32; 6] = [1, 2, 4, 4, 8, 8];

struct RandomHistory {
    scenario: Scenario,
    random: SmallRng,
    /// By the workers, each with whether it has given up its slot.
    held: BTreeMap<AttemptId, (Attempt, bool)>,
    silent: Vec<(Enrolment, u64)>,
    jobs_made: u64,
}

impl RandomHistory {
    fn submit(&mut self) {
        let (id, random) = (JobId(TERM, self.jobs_made), &mut self.random);
        let (cores, memory) =
            ([1, 1, 1, 2, 3, 8].choose(random).unwrap(), ["", "memory = '700MiB'", "memory = '5GiB'"]);
        let keep_going = random.random_bool(0.5);
        let stages = format!(
            "keep_going = {keep_going}\n[map]\ncommand = 'cat'\ncores = {cores}\n{}",
            memory.choose(random).unwrap()
        );
        self.scenario.admit_stages(id, ["ann", "bob", "cat"].choose(random).unwrap(), &stages);
        self.scenario.plan(id, random.random_range(1..30), &[]);
        self.jobs_made += 1;
    }

    fn disturb_an_attempt(&mut self) {
        let Some(&(attempt, _)) = Vec::from_iter(self.held.values()).choose(&mut self.random).copied() else { return };
        if self.silent.iter().any(|(enrolment, _)| enrolment.worker == self.scenario.holders[&attempt.id]) {
            return;
        }
        let verdict = match self.random.random_range(0..24) {
            0..8 => {
                return self.scenario.report(
                    attempt,
                    AttemptProgress::Running { asleep: self.random.random(), moved_bytes: 0, cpu_ms: 0 },
                );
            }
            8..10 => {
                self.held.insert(attempt.id, (attempt, true));
                return self.scenario.report(attempt, AttemptProgress::Committing);
            }
            10 => {
                self.held.remove(&attempt.id);
                return self.scenario.report(attempt, AttemptProgress::Returned);
            }
            11 => AttemptVerdict::Failed(String::new()),
            12 => AttemptVerdict::OutOfMemory(String::new()),
            13 => AttemptVerdict::Interrupted(String::new()),
            14 => AttemptVerdict::CutShort(String::new()),
            15 | 16 => AttemptVerdict::Conflicted(
                *[Rival::OwnJob, Rival::Outsider].choose(&mut self.random).unwrap(),
                String::new(),
            ),
            _ => AttemptVerdict::Committed(Win::default()),
        };
        self.held.remove(&attempt.id);
        self.scenario.end(attempt, verdict);
    }

    fn disturb_a_worker(&mut self) {
        let index = self.random.random_range(0..SLOTS.len());
        let name: NodeName = format!("w{index}").parse().unwrap();
        match self.random.random_range(0..5) {
            0 => self.silent.extend(self.scenario.workers.extract_if(.., |(enrolment, _)| enrolment.worker == name)),
            1 => self.scenario.board.note_disk_wait(name, Duration::from_secs(self.random.random_range(0..6))),
            2 => {
                let enrolment = self.scenario.board.fleet.workers.get(&name).map(|worker| worker.enrolment);
                enrolment.into_iter().for_each(|enrolment| self.scenario.step(|board| board.give_up(enrolment)));
                self.held.retain(|id, _| self.scenario.holders[id] != name);
                self.enrol_again(index);
            }
            _ => self.enrol_again(index),
        }
    }

    fn enrol_again(&mut self, index: usize) {
        let name: NodeName = format!("w{index}").parse().unwrap();
        self.scenario.workers.retain(|(enrolment, _)| enrolment.worker != name);
        self.silent.retain(|(enrolment, _)| enrolment.worker != name);
        let held = self.held.values().filter(|(attempt, _)| self.scenario.holders[&attempt.id] == name);
        let progress = |committing| if committing { AttemptProgress::Committing } else { AttemptProgress::Waiting };
        let held = held.map(|&(attempt, committing)| Update { attempt, progress: progress(committing) }).collect();
        self.scenario.enrol(&name, SLOTS[index], held);
    }

    fn pass(&mut self, ms: u32) {
        self.held.extend(self.scenario.pass(ms, true).into_iter().map(|attempt| (attempt.id, (attempt, false))));
        for id in std::mem::take(&mut self.scenario.stopped) {
            self.held
                .remove(&id)
                .into_iter()
                .for_each(|(attempt, _)| self.scenario.end(attempt, AttemptVerdict::Stopped));
        }
        for worker in self.scenario.board.fleet.workers.values() {
            assert!(worker.held.memory_bytes <= worker.capacity.memory_bytes);
            assert!(worker.held.cores <= 2 * worker.capacity.cores);
        }
        let ended = self.scenario.board.jobs.values().filter(|job| job.phase == JobPhase::Ending).map(|job| job.job.id);
        Vec::from_iter(ended).into_iter().for_each(|id| self.scenario.step(|board| board.remove(id)));
    }
}

#[test]
fn random_histories_overfill_no_worker_and_end_every_job() {
    for seed in 0..std::env::var("PACTFS_SEEDS").map_or(60, |seeds| seeds.parse().unwrap()) {
        println!("seed {seed}");
        let (scenario, random) = (Scenario::new(&SLOTS), SmallRng::seed_from_u64(seed));
        let mut history = RandomHistory { scenario, random, held: BTreeMap::new(), silent: vec![], jobs_made: 0 };
        for _ in 0..2000 {
            match history.random.random_range(0..200) {
                0..3 => history.submit(),
                3..8 => history.disturb_a_worker(),
                8 => {
                    let id = JobId(TERM, history.random.random_range(0..=history.jobs_made));
                    history.scenario.step(|board| board.remove(id));
                }
                9..40 => history.pass(150),
                _ => history.disturb_an_attempt(),
            }
        }
        for index in 0..SLOTS.len() {
            history.scenario.board.note_disk_wait(format!("w{index}").parse().unwrap(), Duration::ZERO);
            history.enrol_again(index);
        }
        for _ in 0..1000 {
            std::mem::take(&mut history.held).into_values().for_each(|(attempt, _)| history.scenario.commit(attempt));
            history.pass(100);
        }
        let board = &history.scenario.board;
        assert!(board.jobs.is_empty() && board.shares.claims().next().is_none());
        assert!(board.fleet.workers.values().all(|worker| (worker.held, worker.committing) == Default::default()));
    }
}
