//! Which attempts the timeline shows as committed when a job publishes, if a map's first win has not lasted.

use pactfs_job_api::AttemptOutcome::{self, Committed, Recomputed, Superseded};
use pactfs_job_api::win::Winner;

use super::lost_runs::{JOB, printed};
use super::*;

fn mapping() -> (Scenario, [Attempt; 2]) {
    let mut scenario = Scenario::new(&[1, 1]);
    scenario.admit_stages(JOB, "ann", "map.command = 'cat'\nreduce = { command = 'cat', tasks = 1 }");
    scenario.plan(JOB, 2, &[]);
    let maps = scenario.poll().try_into().unwrap();
    (scenario, maps)
}

impl Scenario {
    fn win_of(&self, Attempt { id, number, duplicate, local, allowance, .. }: Attempt, fingerprint: u64) -> Win {
        let worker = self.holders[&id];
        let winner = Winner { id, number, worker, duplicate, local, allowance, started_ms: 0, duration_ms: 0 };
        Win { winner: Some(Arc::new(winner)), ..printed(number, fingerprint) }
    }

    fn print(&mut self, map: Attempt, fingerprint: u64) {
        self.end(map, AttemptVerdict::Committed(self.win_of(map, fingerprint)));
    }

    /// Does the deferred work before publication. Gives how many tasks needed it, and the outcomes of this map's attempts.
    fn correct(&mut self, map: Attempt) -> (usize, Vec<AttemptOutcome>) {
        let job = self.board.jobs.get_mut(&JOB).unwrap();
        let tasks = job.misreported_tasks();
        let mut lines = job.unsaved.clone();
        lines.retain(|(_, line)| tasks.contains(&TaskId { stage: line.stage, index: line.task }));
        job.correct_lines(lines);
        let mut lines = self.final_timeline();
        lines.retain(|line| (line.stage, line.task) == (Stage::Map, map.task.index));
        (tasks.len(), lines.iter().map(|line| line.outcome).collect())
    }
}

#[test]
fn a_saved_run_takes_the_place_of_its_duplicates() {
    let (mut scenario, [first, other]) = mapping();
    let duplicate = Attempt { id: AttemptId(TERM, 100), number: 1, duplicate: true, ..first };
    scenario.holders.insert(duplicate.id, scenario.holders[&other.id]);
    scenario.print(duplicate, 1);
    scenario.end(first, AttemptVerdict::Committed(scenario.win_of(first, 2).saved()));
    scenario.print(other, 3);
    scenario.seal();
    assert_eq!(scenario.correct(first), (1, vec![Committed, Superseded]));
}

#[test]
fn a_run_that_is_made_again_before_the_seal_is_the_one_that_counts() {
    let (mut scenario, [first, second]) = mapping();
    scenario.print(second, 1);
    scenario.lose(1);
    scenario.print(first, 2);
    let again = scenario.only(Stage::Map);
    scenario.print(again, 3);
    scenario.seal();
    assert_eq!(scenario.correct(second), (1, vec![Superseded, Committed]));
    assert_eq!(scenario.board.jobs[&JOB].counters.recomputed_maps, 1);
}

#[test]
fn a_sealed_run_that_is_made_again_needs_no_correction() {
    let (mut scenario, [first, second]) = mapping();
    scenario.print(first, 1);
    scenario.print(second, 2);
    scenario.seal();
    let again = Attempt { id: AttemptId(TERM, 100), number: 1, ..second };
    scenario.holders.insert(again.id, scenario.holders[&first.id]);
    scenario.end(again, AttemptVerdict::Recomputed(printed(0, 2)));
    assert_eq!(scenario.correct(second), (0, vec![Committed, Recomputed]));
}
