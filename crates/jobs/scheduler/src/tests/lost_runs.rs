//! What the board does when runs that workers hold are lost.

use pactfs_host::FRAME_BYTES_MAX;
use pactfs_job_api::runs::{Holder, Recipe, RunId, RunSummary, Saving, Starved};
use pactfs_job_api::win::Seal;
use pactfs_types::wire;

use super::*;
use crate::progress::JobProgress;

pub const JOB: JobId = JobId(TERM, 0);

pub fn held() -> Win {
    printed(0, 0)
}

/// The win of a map that only printed, and changed no file.
pub fn printed(attempt: u32, fingerprint: u64) -> Win {
    let run = RunSummary { recipe: Recipe { attempt, fingerprint }, ..Default::default() };
    Win { output_bytes: 1, run: Some(run), ..Win::default() }
}

/// `w0` holds map 0's run and `w1` map 1's. Returns the one reduce, which `w0` has been given.
pub fn reducing() -> (Scenario, Attempt) {
    let mut scenario = Scenario::new(&[1, 1]);
    scenario.admit_stages(JOB, "ann", "map.command = 'cat'\nreduce = { command = 'cat', tasks = 1 }");
    scenario.plan(JOB, 2, &[]);
    scenario.poll().into_iter().for_each(|map| scenario.end(map, AttemptVerdict::Committed(held())));
    scenario.seal();
    let reduce = scenario.only(Stage::Reduce);
    (scenario, reduce)
}

impl Scenario {
    #[track_caller]
    pub fn only(&mut self, stage: Stage) -> Attempt {
        let [attempt] = self.poll().try_into().expect("one attempt");
        assert_eq!(attempt.task.stage, stage);
        attempt
    }

    /// Does the deferred work, as if no map had a record.
    #[track_caller]
    pub fn seal(&mut self) -> Seal {
        let Some(DeferredAction::Seal(wins)) = self.actions.pop() else { panic!("the maps have not all won") };
        let seal = Seal::new(self.board.jobs[&JOB].job.spec.reduce.as_ref().unwrap().partitioning(), &wins);
        self.step(|board| board.change_job(JOB, |job| job.install_seal(seal.clone())));
        seal
    }

    /// Does the deferred work, and plans the job's maps again.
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
        let saved = saved.map(|maps| maps.into_iter().filter_map(|map| held().run_id(map)).collect());
        self.step(|board| board.note_saving(JOB, Generation(0), holder.parse().unwrap(), saved));
    }

    /// `w1` turns out to lack map 1's run.
    fn starve(&mut self, reduce: Attempt) {
        assert_eq!(self.want_saved(1), Saving::UnderWay);
        self.report_saving("w1", Err("it lacks the run".into()));
        assert_eq!(self.want_saved(1), Saving::Lost);
        self.end(reduce, AttemptVerdict::Starved(Starved(String::new())));
    }

    pub fn lose(&mut self, worker: usize) {
        let (enrolment, _) = self.workers.remove(worker);
        self.step(|board| board.give_up(enrolment));
    }
}

#[test]
fn a_reduce_that_waits_for_a_lost_holder_makes_way_for_the_recomputation() {
    let (mut scenario, reduce) = reducing();
    scenario.lose(1);
    scenario.poll();
    assert_eq!(scenario.stopped, [reduce.id]);
    scenario.end(reduce, AttemptVerdict::Stopped);
    let map = scenario.only(Stage::Map);
    assert!(map.task.index == 1 && matches!(scenario.recomputations[..], [RunPolicy { save: false, .. }]));
    scenario.end(map, AttemptVerdict::Recomputed(held()));
    scenario.only(Stage::Reduce);
}

#[test]
fn a_reduce_that_has_its_input_may_finish_the_job_without_the_lost_runs() {
    let (mut scenario, reduce) = reducing();
    scenario.report(reduce, AttemptProgress::Running { asleep: false, moved_bytes: 0, cpu_ms: 0 });
    scenario.lose(1);
    scenario.commit(reduce);
    assert!(matches!(scenario.actions[..], [DeferredAction::Publish]));
}

#[test]
fn a_holder_that_comes_back_spares_the_recomputation() {
    let (mut scenario, reduce) = reducing();
    scenario.lose(1);
    let ended = JobId(Term(1), 7);
    scenario.enrol_with_runs("w1", 1, vec![], vec![(JOB, vec![1]), (ended, vec![0])]);
    scenario.end(reduce, AttemptVerdict::Stopped);
    scenario.only(Stage::Reduce);
    assert_eq!(scenario.forgotten, [ended]);
}

#[test]
fn a_holder_that_a_reduce_cannot_reach_saves_its_runs_and_nobody_is_stopped() {
    let (mut scenario, reduce) = reducing();
    assert_eq!([scenario.want_saved(1), scenario.want_saved(1)], [Saving::UnderWay; 2]);
    assert!(scenario.poll().is_empty());
    assert_eq!(scenario.savings, [("w1".to_owned(), vec![1])]);
    scenario.report_saving("w1", Ok(vec![1]));
    assert_eq!(scenario.want_saved(1), Saving::Done);

    scenario.lose(1);
    assert!(scenario.poll().is_empty() && scenario.stopped.is_empty());
    scenario.commit(reduce);
    assert!(matches!(scenario.actions[..], [DeferredAction::Publish]));
}

#[test]
fn a_holder_that_enrols_again_is_told_again_to_save() {
    let (mut scenario, _) = reducing();
    scenario.want_saved(1);
    scenario.enrol_with_runs("w1", 1, vec![], vec![(JOB, vec![1])]);
    assert_eq!(scenario.want_saved(1), Saving::UnderWay);
    scenario.poll();
    assert_eq!(scenario.savings, [("w1".to_owned(), vec![1])]);
}

/// Its report may have gone to a scheduler that has been deposed, and does not know it yet.
#[test]
fn a_holder_whose_report_never_comes_is_told_again_to_save() {
    let (mut scenario, _) = reducing();
    for _ in 0..2 {
        assert_eq!(scenario.want_saved(1), Saving::UnderWay);
        scenario.now.instant = scenario.now.instant + Duration::from_secs(60);
    }
    scenario.poll();
    assert_eq!(scenario.savings, vec![("w1".to_owned(), vec![1]); 2]);
}

/// Such a scheduler may be asked by a reduce that its successor began. On its word that reduce would commit what it did
/// through its transaction, though the job could still fall back.
#[test]
fn a_scheduler_that_has_not_heard_of_a_win_never_says_that_its_run_is_saved() {
    let mut scenario = Scenario::new(&[1, 1]);
    scenario.admit_stages(JOB, "ann", "map.command = 'cat'\nreduce = { command = 'cat', tasks = 1 }");
    scenario.plan(JOB, 2, &[0]);
    assert_eq!([1, u32::MAX].map(|map| scenario.want_saved(map)), [Saving::Lost; 2]);
    assert_eq!(scenario.step(|board| board.want_saved(JOB, Generation(0), None)), Saving::Lost);

    let map = scenario.only(Stage::Map);
    scenario.end(map, AttemptVerdict::Committed(held()));
    scenario.seal();
    assert_eq!([0, 1, u32::MAX].map(|map| scenario.want_saved(map)), [Saving::Done, Saving::UnderWay, Saving::Lost]);
    assert_eq!(scenario.step(|board| board.want_saved(JOB, Generation(1), Some(&[0]))), Saving::Lost);
}

#[test]
fn a_run_that_no_holder_can_keep_ends_up_in_the_filesystem() {
    let (mut scenario, mut reduce) = reducing();
    for win in [held(), held().saved()] {
        scenario.starve(reduce);
        let map = scenario.only(Stage::Map);
        assert_eq!(scenario.holders[&map.id].to_string(), "w1");
        scenario.end(map, AttemptVerdict::Recomputed(win));
        reduce = scenario.only(Stage::Reduce);
    }
    assert_eq!(Vec::from_iter(scenario.recomputations.iter().map(|policy| policy.save)), [false, true]);
}

#[test]
fn a_job_whose_holder_keeps_coming_and_going_has_all_of_its_runs_saved() {
    let (mut scenario, mut reduce) = reducing();
    for _ in 0..3 {
        assert!(scenario.savings.is_empty());
        scenario.lose(1);
        scenario.enrol_with_runs("w1", 1, vec![], vec![(JOB, vec![1])]);
        scenario.end(reduce, AttemptVerdict::Stopped);
        let (maps, reduces): (Vec<_>, _) = scenario.poll().into_iter().partition(|it| it.task.stage == Stage::Map);
        maps.into_iter().for_each(|needless| scenario.end(needless, AttemptVerdict::Stopped));
        reduce = reduces[0];
    }
    scenario.pass(50, true);
    assert_eq!(scenario.savings, [("w0".to_owned(), vec![0]), ("w1".to_owned(), vec![1])]);
}

#[test]
fn a_run_of_another_attempt_than_the_one_that_counts_is_never_fetched() {
    let mut scenario = Scenario::new(&[]);
    scenario.admit_stages(JOB, "ann", "map.command = 'cat'\nreduce = { command = 'cat', tasks = 1 }");
    scenario.enrol_with_runs("w0", 1, vec![], vec![(JOB, vec![0])]);
    let recorded = vec![(TaskId::map(0), printed(1, 7).saved())];
    scenario.step(|board| board.change_job(JOB, |job| job.install_plan(vec![map_task(0, 0)], recorded, None, vec![])));
    scenario.seal();
    scenario.only(Stage::Reduce);
    assert_eq!(scenario.routes[0].holders[0].runs, [RunId { map: 0, bytes: 1, fingerprint: 7 }]);
}

#[test]
fn after_falling_back_no_earlier_win_is_believed() {
    let (mut scenario, reduce) = reducing();
    scenario.starve(reduce);
    for _ in 0..2 {
        let map = scenario.only(Stage::Map);
        scenario.end(map, AttemptVerdict::Mismatched(String::new()));
    }
    assert!(matches!(scenario.actions.pop(), Some(DeferredAction::FallBack(1))));

    scenario.fall_back(2);
    scenario.commit(reduce);
    // The run of map 0 is still there, and is as good as any that could be made now.
    assert_eq!(Vec::from_iter(scenario.board.jobs[&JOB].status().stages.iter().map(|stage| stage.tasks_done)), [1, 0]);
}

#[test]
fn a_duplicate_that_failed_is_not_held_against_a_task_whose_win_is_revoked() {
    let mut scenario = Scenario::new(&[3]);
    scenario.submit(0, "ann", 1);
    let first = scenario.only(Stage::Map);
    for number in 1..=2 {
        let duplicate = Attempt { id: AttemptId(TERM, 100 + u64::from(number)), number, duplicate: true, ..first };
        scenario.holders.insert(duplicate.id, scenario.holders[&first.id]);
        scenario.end(duplicate, AttemptVerdict::Failed(String::new()));
    }
    scenario.commit(first);
    let JobProgress { job, unsaved, .. } = &scenario.board.jobs[&JOB];
    let (job, timeline) = (Job { shuffle: Shuffle::Filesystem, ..Job::clone(job) }, unsaved.clone());
    let map = MapTask { path: "/in".parse().unwrap(), hosts: vec![], ..map_task(0, 0) };
    scenario.step(|board| board.readmit(Arc::new(job)));
    scenario.step(|board| board.change_job(JOB, |job| job.install_plan(vec![map], vec![], None, timeline)));

    let [again] = scenario.pass(1000, true).try_into().expect("one attempt");
    scenario.end(again, AttemptVerdict::Interrupted(String::new()));
    assert!(!scenario.actions.iter().any(|action| matches!(action, DeferredAction::Fail(_))));
    assert_eq!(scenario.pass(1000, true).len(), 1);
}

#[test]
fn the_routes_of_huge_jobs_are_sent_a_few_at_a_time() {
    let runs = (0..400_000).map(|map| RunId { map, bytes: 1 << 20, fingerprint: u64::MAX }).collect();
    let holder = Holder { name: "w0".parse().unwrap(), addr: "w0".into(), runs };
    let routes = Arc::new(Routes::new(Arc::default(), vec![holder], false));
    let (mut scenario, _) = reducing();
    let worker = scenario.board.hear_from(scenario.workers[0].0).unwrap();
    (0..64).for_each(|job| worker.order(Order::Route(JobId(TERM, job), routes.clone())));
    let mut orders_left = 64;
    while orders_left > 0 {
        let (orders, _) = worker.outbox.take();
        assert!(!orders.is_empty() && wire::encode(&orders).len() < FRAME_BYTES_MAX);
        orders_left -= orders.len();
    }
}

/// The table of tasks once grew to hold whichever map a worker named.
#[test]
fn tasks_that_a_job_lacks_are_never_handed_out_whatever_a_worker_says() {
    let mut scenario = Scenario::new(&[]);
    scenario.admit(JOB, "ann");
    let (id, task) = (AttemptId(Term(1), 0), TaskId { stage: Stage::Map, index: 9 });
    let attempt = first_attempt(id, JOB, task);
    scenario.enrol(
        "w0",
        4,
        vec![Update { attempt, progress: AttemptProgress::Running { asleep: true, moved_bytes: 0, cpu_ms: 0 } }],
    );
    scenario.plan(JOB, 1, &[]);
    scenario.enrol_with_runs("w1", 4, vec![], vec![(JOB, vec![7, u32::MAX])]);
    let mut given = scenario.pass(2000, true);
    scenario.end(attempt, AttemptVerdict::Interrupted(String::new()));
    given.extend(scenario.pass(2000, true));
    assert_eq!(tasks(&given), [(0, 0)]);
}
