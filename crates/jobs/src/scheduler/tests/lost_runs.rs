//! What the board does when runs that workers hold are lost.

use pactfs_records::Partitioning;

use super::*;
use crate::shuffle::{Recipe, Routes, Starved};

const JOB: JobId = JobId(TERM, 0);

fn shelved() -> Win {
    Win { shelved: Some(Recipe { attempt: 0, fingerprint: 0 }), ..Win::default() }
}

fn starved_by(holder: &str) -> Verdict {
    Verdict::Starved(Starved { holder: holder.parse().unwrap(), why: String::new() })
}

/// `w0` holds map 0's run and `w1` map 1's. Returns the one reduce, which `w0` has been given.
fn reducing() -> (Script, Attempt) {
    let mut script = Script::new(&[1, 1]);
    script.admit_stages(JOB, "ann", "map.command = 'cat'\nreduce = { command = 'cat', tasks = 1 }");
    script.plan(JOB, 2, &[]);
    script.poll().into_iter().for_each(|map| script.end(map, Verdict::Committed(shelved())));
    let Some(Chore::Route(runs)) = script.chores.pop() else { panic!("the maps have not all won") };
    let routes = Routes::new(Partitioning::WHOLE, runs);
    script.step(|board| board.change_job(JOB, |job| job.install_routes(routes)));
    let reduce = script.only(Stage::Reduce);
    (script, reduce)
}

impl Script {
    #[track_caller]
    fn only(&mut self, stage: Stage) -> Attempt {
        let [attempt] = self.poll().try_into().expect("one attempt");
        assert_eq!(attempt.task.stage, stage);
        attempt
    }

    fn lose(&mut self, worker: usize) {
        let (enrolment, _) = self.workers.remove(worker);
        self.step(|board| board.lose_worker(enrolment));
    }
}

#[test]
fn a_reduce_that_waits_for_a_lost_holder_makes_way_for_the_recomputation() {
    let (mut script, reduce) = reducing();
    script.lose(1);
    script.poll();
    assert_eq!(script.stopped, [reduce.id]);
    script.end(reduce, Verdict::Stopped);
    let map = script.only(Stage::Map);
    assert_eq!((map.task.index, &script.recomputations[..]), (1, &[Recomputation { save: false }][..]));
    script.end(map, Verdict::Recomputed(shelved()));
    script.only(Stage::Reduce);
}

#[test]
fn a_reduce_that_has_its_input_may_finish_the_job_without_the_lost_runs() {
    let (mut script, reduce) = reducing();
    script.report(reduce, Progress::Running { asleep: false });
    script.lose(1);
    script.commit(reduce);
    assert!(matches!(script.chores[..], [Chore::Publish]));
}

#[test]
fn a_holder_that_comes_back_spares_the_recomputation() {
    let (mut script, reduce) = reducing();
    script.lose(1);
    let ended = JobId(Term(1), 7);
    script.enrol_with_shelves("w1", 1, vec![], vec![(JOB, vec![1]), (ended, vec![0])]);
    script.end(reduce, Verdict::Stopped);
    script.only(Stage::Reduce);
    assert_eq!(script.forgotten, [ended]);
}

#[test]
fn a_run_that_reduces_cannot_reach_ends_up_in_the_filesystem() {
    let (mut script, mut reduce) = reducing();
    for win in [shelved(), Win::default()] {
        script.end(reduce, starved_by("w1"));
        let map = script.only(Stage::Map);
        assert_eq!(script.holders[&map.id].to_string(), "w1");
        script.end(map, Verdict::Recomputed(win));
        reduce = script.only(Stage::Reduce);
    }
    assert_eq!(script.recomputations, [false, true].map(|save| Recomputation { save }));
}

#[test]
fn after_falling_back_no_earlier_win_is_believed() {
    let (mut script, reduce) = reducing();
    script.end(reduce, starved_by("w1"));
    for _ in 0..2 {
        let map = script.only(Stage::Map);
        script.end(map, Verdict::Mismatched(String::new()));
    }
    assert!(matches!(script.chores.pop(), Some(Chore::FallBack(1))));

    let job = Job { shuffle: Shuffle::Filesystem, ..Job::clone(&script.board.jobs[&JOB].job) };
    script.step(|board| board.readmit(Arc::new(job)));
    script.plan(JOB, 2, &[]);
    script.commit(reduce);
    assert_eq!(script.board.jobs[&JOB].status().tasks_done, 0);
}
