//! What the board does when runs that workers hold are lost.

use pactfs_host::FRAME_BYTES_MAX;
use pactfs_types::wire;

use super::*;
use crate::scheduler::progress::JobProgress;
use crate::shuffle::{Holder, Recipe, RunId, RunSummary, Saving, Seal, Starved};

pub const JOB: JobId = JobId(TERM, 0);

pub fn shelved() -> Win {
    printed(0, 0)
}

/// Of a map that changed nothing.
pub fn printed(attempt: u32, fingerprint: u64) -> Win {
    let run = RunSummary { recipe: Recipe { attempt, fingerprint }, ..Default::default() };
    Win { output_bytes: 1, run: Some(run), ..Win::default() }
}

/// `w0` holds map 0's run and `w1` map 1's. Returns the one reduce, which `w0` has been given.
pub fn reducing() -> (Script, Attempt) {
    let mut script = Script::new(&[1, 1]);
    script.admit_stages(JOB, "ann", "map.command = 'cat'\nreduce = { command = 'cat', tasks = 1 }");
    script.plan(JOB, 2, &[]);
    script.poll().into_iter().for_each(|map| script.end(map, Verdict::Committed(shelved())));
    script.seal();
    let reduce = script.only(Stage::Reduce);
    (script, reduce)
}

impl Script {
    #[track_caller]
    pub fn only(&mut self, stage: Stage) -> Attempt {
        let [attempt] = self.poll().try_into().expect("one attempt");
        assert_eq!(attempt.task.stage, stage);
        attempt
    }

    /// Does the chore, as if no map had a record.
    #[track_caller]
    pub fn seal(&mut self) -> Seal {
        let Some(Chore::Seal(wins)) = self.chores.pop() else { panic!("the maps have not all won") };
        let seal = Seal::new(self.board.jobs[&JOB].job.spec.reduce.as_ref().unwrap().partitioning(), &wins);
        self.step(|board| board.change_job(JOB, |job| job.install_seal(seal.clone())));
        seal
    }

    /// Does the chore, and plans the job's maps again.
    pub fn fall_back(&mut self, maps: u32) {
        let job = Job::clone(&self.board.jobs[&JOB].job);
        let job = Job { shuffle: Shuffle::Filesystem, generation: Generation(job.generation.0 + 1), ..job };
        self.step(|board| board.readmit(Arc::new(job)));
        self.plan(JOB, maps, &[]);
    }

    pub fn want_saved(&mut self, map: u32) -> Saving {
        self.step(|board| board.want_saved(JOB, Generation(0), Some(&[map])))
    }

    pub fn report_saving(&mut self, holder: &str, saved: Result<Vec<u32>, String>) {
        let saved = saved.map(|maps| maps.into_iter().filter_map(|map| shelved().run_id(map)).collect());
        self.step(|board| board.note_saving(JOB, Generation(0), holder.parse().unwrap(), saved));
    }

    /// `w1` turns out to lack map 1's run.
    fn starve(&mut self, reduce: Attempt) {
        assert_eq!(self.want_saved(1), Saving::UnderWay);
        self.report_saving("w1", Err("it lacks the run".into()));
        assert_eq!(self.want_saved(1), Saving::Lost);
        self.end(reduce, Verdict::Starved(Starved(String::new())));
    }

    pub fn lose(&mut self, worker: usize) {
        let (enrolment, _) = self.workers.remove(worker);
        self.step(|board| board.give_up(enrolment));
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
    assert!(map.task.index == 1 && matches!(script.recomputations[..], [RunPolicy { save: false, .. }]));
    script.end(map, Verdict::Recomputed(shelved()));
    script.only(Stage::Reduce);
}

#[test]
fn a_reduce_that_has_its_input_may_finish_the_job_without_the_lost_runs() {
    let (mut script, reduce) = reducing();
    script.report(reduce, Progress::Running { asleep: false, moved_bytes: 0 });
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
fn a_holder_that_a_reduce_cannot_reach_saves_its_runs_and_nobody_is_stopped() {
    let (mut script, reduce) = reducing();
    assert_eq!([script.want_saved(1), script.want_saved(1)], [Saving::UnderWay; 2]);
    assert!(script.poll().is_empty());
    assert_eq!(script.savings, [("w1".to_owned(), vec![1])]);
    script.report_saving("w1", Ok(vec![1]));
    assert_eq!(script.want_saved(1), Saving::Done);

    script.lose(1);
    assert!(script.poll().is_empty() && script.stopped.is_empty());
    script.commit(reduce);
    assert!(matches!(script.chores[..], [Chore::Publish]));
}

#[test]
fn a_holder_that_enrols_again_is_told_again_to_save() {
    let (mut script, _) = reducing();
    script.want_saved(1);
    script.enrol_with_shelves("w1", 1, vec![], vec![(JOB, vec![1])]);
    assert_eq!(script.want_saved(1), Saving::UnderWay);
    script.poll();
    assert_eq!(script.savings, [("w1".to_owned(), vec![1])]);
}

/// Its report may have gone to a scheduler that has been deposed, and does not know it yet.
#[test]
fn a_holder_whose_report_never_comes_is_told_again_to_save() {
    let (mut script, _) = reducing();
    for _ in 0..2 {
        assert_eq!(script.want_saved(1), Saving::UnderWay);
        script.now.instant = script.now.instant + Duration::from_secs(60);
    }
    script.poll();
    assert_eq!(script.savings, vec![("w1".to_owned(), vec![1]); 2]);
}

/// Such a scheduler may be asked by a reduce that its successor began. On its word that reduce would commit what it did
/// through its transaction, though the job could still fall back.
#[test]
fn a_scheduler_that_has_not_heard_of_a_win_never_says_that_its_run_is_saved() {
    let mut script = Script::new(&[1, 1]);
    script.admit_stages(JOB, "ann", "map.command = 'cat'\nreduce = { command = 'cat', tasks = 1 }");
    script.plan(JOB, 2, &[0]);
    assert_eq!([1, u32::MAX].map(|map| script.want_saved(map)), [Saving::Lost; 2]);
    assert_eq!(script.step(|board| board.want_saved(JOB, Generation(0), None)), Saving::Lost);

    let map = script.only(Stage::Map);
    script.end(map, Verdict::Committed(shelved()));
    script.seal();
    assert_eq!([0, 1, u32::MAX].map(|map| script.want_saved(map)), [Saving::Done, Saving::UnderWay, Saving::Lost]);
    assert_eq!(script.step(|board| board.want_saved(JOB, Generation(1), Some(&[0]))), Saving::Lost);
}

#[test]
fn a_run_that_no_holder_can_keep_ends_up_in_the_filesystem() {
    let (mut script, mut reduce) = reducing();
    for win in [shelved(), shelved().saved()] {
        script.starve(reduce);
        let map = script.only(Stage::Map);
        assert_eq!(script.holders[&map.id].to_string(), "w1");
        script.end(map, Verdict::Recomputed(win));
        reduce = script.only(Stage::Reduce);
    }
    assert_eq!(Vec::from_iter(script.recomputations.iter().map(|policy| policy.save)), [false, true]);
}

#[test]
fn a_job_whose_holder_keeps_coming_and_going_has_all_of_its_runs_saved() {
    let (mut script, mut reduce) = reducing();
    for _ in 0..3 {
        assert!(script.savings.is_empty());
        script.lose(1);
        script.enrol_with_shelves("w1", 1, vec![], vec![(JOB, vec![1])]);
        script.end(reduce, Verdict::Stopped);
        let (maps, reduces): (Vec<_>, _) = script.poll().into_iter().partition(|it| it.task.stage == Stage::Map);
        maps.into_iter().for_each(|needless| script.end(needless, Verdict::Stopped));
        reduce = reduces[0];
    }
    script.pass(50, true);
    assert_eq!(script.savings, [("w0".to_owned(), vec![0]), ("w1".to_owned(), vec![1])]);
}

#[test]
fn a_run_of_another_attempt_than_the_one_that_counts_is_never_fetched() {
    let mut script = Script::new(&[]);
    script.admit_stages(JOB, "ann", "map.command = 'cat'\nreduce = { command = 'cat', tasks = 1 }");
    script.enrol_with_shelves("w0", 1, vec![], vec![(JOB, vec![0])]);
    let recorded = vec![(TaskId::map(0), printed(1, 7).saved())];
    script.step(|board| board.change_job(JOB, |job| job.install_plan(vec![map_task(0, 0)], recorded, None, vec![])));
    script.seal();
    script.only(Stage::Reduce);
    assert_eq!(script.routes[0].holders[0].runs, [RunId { map: 0, bytes: 1, fingerprint: 7 }]);
}

#[test]
fn after_falling_back_no_earlier_win_is_believed() {
    let (mut script, reduce) = reducing();
    script.starve(reduce);
    for _ in 0..2 {
        let map = script.only(Stage::Map);
        script.end(map, Verdict::Mismatched(String::new()));
    }
    assert!(matches!(script.chores.pop(), Some(Chore::FallBack(1))));

    script.fall_back(2);
    script.commit(reduce);
    // The run of map 0 is still there, and is as good as any that could be made now.
    assert_eq!(Vec::from_iter(script.board.jobs[&JOB].status().stages.iter().map(|stage| stage.tasks_done)), [1, 0]);
}

#[test]
fn a_duplicate_that_failed_is_not_held_against_a_task_whose_win_is_revoked() {
    let mut script = Script::new(&[3]);
    script.submit(0, "ann", 1);
    let first = script.only(Stage::Map);
    for number in 1..=2 {
        let duplicate = Attempt { id: AttemptId(TERM, 100 + u64::from(number)), number, duplicate: true, ..first };
        script.holders.insert(duplicate.id, script.holders[&first.id]);
        script.end(duplicate, Verdict::Failed(String::new()));
    }
    script.commit(first);
    let JobProgress { job, unsaved, .. } = &script.board.jobs[&JOB];
    let (job, timeline) = (Job { shuffle: Shuffle::Filesystem, ..Job::clone(job) }, unsaved.clone());
    let map =
        MapTask { path: "/in".parse().unwrap(), part: crate::scheduler::plan::Part::Name, bytes: 0, hosts: vec![] };
    script.step(|board| board.readmit(Arc::new(job)));
    script.step(|board| board.change_job(JOB, |job| job.install_plan(vec![map], vec![], None, timeline)));

    let [again] = script.pass(1000, true).try_into().expect("one attempt");
    script.end(again, Verdict::Interrupted(String::new()));
    assert!(!script.chores.iter().any(|chore| matches!(chore, Chore::Fail(_))));
    assert_eq!(script.pass(1000, true).len(), 1);
}

#[test]
fn the_routes_of_huge_jobs_are_sent_a_few_at_a_time() {
    let runs = (0..400_000).map(|map| RunId { map, bytes: 1 << 20, fingerprint: u64::MAX }).collect();
    let holder = Holder { name: "w0".parse().unwrap(), addr: "w0".into(), runs };
    let routes = Arc::new(Routes::new(Arc::default(), vec![holder], false));
    let (mut script, _) = reducing();
    let (enrolment, mut received) = script.workers[0];
    let worker = script.board.hear_from(enrolment).unwrap();
    (0..64).for_each(|job| worker.route(JobId(TERM, job), routes.clone()));
    let mut orders_left = 64;
    while orders_left > 0 {
        let orders = worker.orders_after(received);
        assert!(!orders.is_empty() && wire::encode(&orders).len() < FRAME_BYTES_MAX);
        (received, orders_left) = (received + orders.len() as u64, orders_left - orders.len());
    }
}

/// The table of tasks once grew to hold whichever map a worker named.
#[test]
fn tasks_that_a_job_lacks_are_never_handed_out_whatever_a_worker_says() {
    let mut script = Script::new(&[]);
    script.admit(JOB, "ann");
    let (id, task) = (AttemptId(Term(1), 0), TaskId { stage: Stage::Map, index: 9 });
    let attempt = first_attempt(id, JOB, task);
    script.enrol("w0", 4, vec![Update { attempt, progress: Progress::Running { asleep: true, moved_bytes: 0 } }]);
    script.plan(JOB, 1, &[]);
    script.enrol_with_shelves("w1", 4, vec![], vec![(JOB, vec![7, u32::MAX])]);
    let mut given = script.pass(2000, true);
    script.end(attempt, Verdict::Interrupted(String::new()));
    given.extend(script.pass(2000, true));
    assert_eq!(tasks(&given), [(0, 0)]);
}
