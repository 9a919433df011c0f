//! The board's decisions, scripted with a clock that we turn by hand.

mod backoff;
mod crews;
mod interleavings;
mod lost_runs;
mod packing;
mod random;
mod retries;
mod sealing;
mod silence;
mod slowness;

use std::sync::Arc;
use std::time::Duration;

use pactfs_types::{NodeName, User};
use rustc_hash::FxHashMap;

use super::board::{Board, Now, TICK};
use super::plan::{MapTask, Part};
use super::progress::Chore;
use crate::job::{AttemptId, Job, JobId, TaskId, Term, Win};
use crate::protocol::{Application, Attempt, Ending, Enrol, Enrolment, Order, Progress, RunPolicy, Update, Verdict};
use crate::shuffle::{Generation, Routes, Shuffle};
use crate::spec::Spec;
use crate::{Resources, Rival, Stage};

const TERM: Term = Term(2);

struct Script {
    board: Board,
    now: Now,
    chores: Vec<Chore>,
    /// Those that still poll, and how many orders each has had.
    workers: Vec<(Enrolment, u64)>,
    holders: FxHashMap<AttemptId, NodeName>,
    applications: u64,
    stopped: Vec<AttemptId>,
    recomputations: Vec<RunPolicy>,
    routes: Vec<Arc<Routes>>,
    forgotten: Vec<JobId>,
    /// Who was told to save which runs.
    savings: Vec<(String, Vec<u32>)>,
}

impl Script {
    fn new(slots: &[u32]) -> Self {
        let (board, now) = (Board::new(TERM, Now::default()), Now::default());
        let mut script = Self {
            board,
            now,
            chores: vec![],
            workers: vec![],
            holders: Default::default(),
            applications: 0,
            stopped: vec![],
            recomputations: vec![],
            routes: vec![],
            forgotten: vec![],
            savings: vec![],
        };
        for (number, &slots) in slots.iter().enumerate() {
            script.enrol(&format!("w{number}"), slots, Vec::new());
        }
        script
    }

    fn step<T>(&mut self, change: impl FnOnce(&mut Board) -> T) -> T {
        let (result, chores) = self.board.step(self.now, change);
        self.chores.extend(chores.into_iter().map(|(_, chore)| chore));
        result
    }

    fn enrol(&mut self, name: &str, slots: u32, held: Vec<Update>) {
        self.enrol_with_shelves(name, slots, held, Vec::new());
    }

    fn enrol_with_shelves(&mut self, name: &str, slots: u32, held: Vec<Update>, shelves: Vec<(JobId, Vec<u32>)>) {
        let worker = name.parse().unwrap();
        let runs = |maps: Vec<u32>| maps.into_iter().map(|map| (map, Arc::new(lost_runs::shelved()))).collect();
        let shelves = shelves.into_iter().map(|(job, maps)| (job, runs(maps))).collect();
        self.holders.extend(held.iter().map(|update| (update.attempt.id, worker)));
        let (host, addr) = (name.into(), name.into());
        self.applications += 1;
        let application = Application { process: 0, number: self.applications };
        let enrol = Enrol {
            worker,
            application,
            host,
            addr,
            capacity: capacity(slots),
            term_seen: TERM,
            held,
            shelves,
            lines: Vec::new(),
        };
        let enrolment = self.step(|board| board.enrol(enrol));
        self.workers.push((enrolment, 0));
    }

    fn admit(&mut self, id: JobId, user: &str) {
        self.admit_stages(id, user, "map.command = 'cat'");
    }

    fn admit_stages(&mut self, id: JobId, user: &str, stages: &str) {
        let text = format!("name = '{id}'\ninput = ['/in']\noutput = '/out'\nmax_attempts = 2\n{stages}");
        let (spec, user) =
            (Spec::parse(&text).unwrap().0, User { name: user.into(), groups: vec![], superuser: false });
        let job = Job { shuffle: Shuffle::Workers, ..Job::new(id, spec, user) };
        self.step(|board| board.admit(Arc::new(job)));
    }

    fn plan(&mut self, id: JobId, maps: u32, won: &[u32]) {
        let map = |n| map_task(n, 0);
        let wins = won.iter().map(|&index| (TaskId { stage: Stage::Map, index }, Win::default())).collect();
        self.step(|board| {
            board.change_job(id, |job| job.install_plan((0..maps).map(map).collect(), wins, None, vec![]))
        });
    }

    fn submit(&mut self, number: u64, user: &str, maps: u32) {
        self.admit(JobId(TERM, number), user);
        self.plan(JobId(TERM, number), maps, &[]);
    }

    /// The attempts handed out since the last call.
    fn poll(&mut self) -> Vec<Attempt> {
        let mut attempts = Vec::new();
        for (enrolment, received) in &mut self.workers {
            let orders =
                self.board.step(self.now, |board| Some(board.hear_from(*enrolment)?.orders_after(*received))).0;
            for order in orders.into_iter().flatten() {
                *received += 1;
                match order {
                    Order::Run(assignment) => {
                        self.holders.insert(assignment.attempt.id, enrolment.worker);
                        attempts.push(assignment.attempt);
                        self.recomputations.extend(assignment.run.recompute.map(|_| assignment.run));
                    }
                    Order::Stop(id) => self.stopped.push(id),
                    Order::Forget(job) => self.forgotten.push(job),
                    Order::Route(_, routes) => self.routes.push(routes),
                    Order::Save { runs, .. } => {
                        self.savings.push((enrolment.worker.to_string(), runs.iter().map(|run| run.map).collect()))
                    }
                    Order::Learn(_) | Order::Show { .. } => {}
                }
            }
        }
        attempts
    }

    fn pass(&mut self, milliseconds: u32, flowing: bool) -> Vec<Attempt> {
        let tick = |_| {
            self.now.instant = self.now.instant + TICK;
            self.now.wall_ms += TICK.as_millis() as u64;
            self.step(|board| board.tick(flowing));
            self.poll()
        };
        (0..milliseconds / TICK.as_millis() as u32).flat_map(tick).collect()
    }

    fn report(&mut self, attempt: Attempt, progress: Progress) {
        let worker = self.holders[&attempt.id];
        self.step(|board| board.note_updates(worker, vec![Update { attempt, progress }]));
    }

    fn end(&mut self, attempt: Attempt, verdict: Verdict) {
        self.end_after(Duration::from_millis(50), attempt, verdict);
    }

    fn end_after(&mut self, duration: Duration, attempt: Attempt, verdict: Verdict) {
        let ending = Ending { stderr_lines: 0, verdict, duration, usage: Default::default(), stderr: "oh no\n".into() };
        self.report(attempt, Progress::Ended(Arc::new(ending)));
    }

    fn failure(&self) -> Option<&str> {
        self.chores.iter().find_map(|chore| if let Chore::Fail(why) = chore { Some(&why[..]) } else { None })
    }

    fn commit(&mut self, attempt: Attempt) {
        self.end(attempt, Verdict::Committed(Win::default()));
    }
}

/// Map `n` has its input on `w{n % 2}`.
fn map_task(n: u32, bytes: u64) -> MapTask {
    let hosts = vec![format!("w{}", n % 2).into()];
    MapTask { path: format!("/in/{n}").parse().unwrap(), part: Part::Name, bytes, hosts }
}

/// Workers have a gibibyte for each slot.
fn capacity(slots: u32) -> Resources {
    Resources { cores: slots, memory_bytes: u64::from(slots) << 30 }
}

fn tasks(attempts: &[Attempt]) -> Vec<(u32, u32)> {
    attempts.iter().map(|attempt| (attempt.task.index, attempt.number)).collect()
}

/// As a worker reports it to a new scheduler.
fn first_attempt(id: AttemptId, job: JobId, task: TaskId) -> Attempt {
    Attempt {
        id,
        job,
        generation: Generation::default(),
        task,
        number: 0,
        duplicate: false,
        spare: false,
        local: false,
        allowance: Resources::ONE_CORE,
    }
}

#[test]
fn slots_are_shared_between_users_and_then_between_their_jobs() {
    let mut script = Script::new(&[]);
    for (job, user) in ["ann", "ann", "ann", "bob"].into_iter().enumerate() {
        script.submit(job as u64, user, 100);
    }
    script.enrol("w0", 12, vec![]);
    let running = script.poll();
    assert_eq!([0, 1, 2, 3].map(|job| running.iter().filter(|attempt| attempt.job.1 == job).count()), [2, 2, 2, 6]);

    script.submit(4, "cat", 3);
    script.commit(running[0]);
    assert_eq!(script.poll()[0].job.1, 4, "the newcomer gets the next slot");
}

#[test]
fn with_more_jobs_than_slots_they_take_turns() {
    let mut script = Script::new(&[1]);
    (0..3).for_each(|job| script.submit(job, "ann", 100));
    let mut order = Vec::new();
    let mut running = script.poll();
    while order.len() < 6 {
        order.push(running[0].job.1);
        script.commit(running[0]);
        running = script.pass(1000, true);
    }
    assert_eq!(order, [0, 1, 2, 0, 1, 2]);
}

#[test]
fn maps_go_to_their_input() {
    let mut script = Script::new(&[4, 4]);
    script.submit(0, "ann", 8);
    assert_eq!(script.poll().iter().filter(|attempt| attempt.local).count(), 8);
}

#[test]
fn only_a_worker_whose_slots_turn_over_holds_more_than_it_can_run() {
    let mut script = Script::new(&[2]);
    script.submit(0, "ann", 100);
    let mut held = script.poll();
    assert_eq!(held.len(), 2);
    for _ in 0..10 {
        script.commit(held.remove(0));
        held.extend(script.poll());
    }
    assert_eq!(held.len(), 4);

    script.report(held[3], Progress::Returned);
    assert!(script.poll().is_empty());
    script.enrol("w1", 1, vec![]);
    assert_eq!(tasks(&script.poll()), tasks(&held[3..]), "an attempt that never ran keeps its number");
}

#[test]
fn quick_tasks_run_on_through_a_short_stall_of_commits_but_not_a_long_one() {
    let mut script = Script::new(&[4]);
    script.submit(0, "ann", 10_000);
    let tick = |_| script.pass(50, true).into_iter().map(|it| script.report(it, Progress::Committing)).count();
    let started = Vec::from_iter((0..60).map(tick));
    assert!(started[..15].iter().all(|&count| count >= 4), "{started:?}");
    assert!(started[40..].iter().all(|&count| count == 0), "{started:?}");
}

#[test]
fn only_a_tasks_own_failures_fail_the_job_and_each_counts_once() {
    let mut script = Script::new(&[1, 1]);
    script.submit(0, "ann", 1);
    for _ in 0..5 {
        let attempt = script.poll()[0];
        script.end(attempt, Verdict::Conflicted(Rival::Unknown, String::new()));
    }
    let first = script.poll()[0];
    script.end(first, Verdict::Failed("exited with status 1".into()));
    let worker = script.holders[&first.id];
    script.step(|board| board.note_updates(worker, vec![]));
    script.end(first, Verdict::Failed("exited with status 1".into()));
    assert!(script.chores.is_empty());

    let second = script.poll()[0];
    assert_ne!(script.holders[&first.id], script.holders[&second.id], "the worker may be to blame");
    script.end(second, Verdict::Failed("exited with status 7".into()));
    let [Chore::Fail(why)] = &script.chores[..] else { panic!("the job did not fail") };
    assert!(why.contains("/in/0") && why.contains("status 7") && why.ends_with("oh no"), "{why}");
}

#[test]
fn a_worker_that_keeps_being_interrupted_is_rested_ever_longer_until_it_commits() {
    let mut script = Script::new(&[4]);
    script.submit(0, "ann", 1000);
    let mut attempts_in_a_minute = |verdict: fn() -> Verdict| {
        let tick = |_| script.pass(50, true).into_iter().map(|attempt| script.end(attempt, verdict())).count();
        (0..1200).map(tick).sum::<usize>()
    };
    assert!(attempts_in_a_minute(|| Verdict::Interrupted(String::new())) <= 4 * 13);
    assert_eq!(attempts_in_a_minute(|| Verdict::Committed(Win::default())), 1000);
}

#[test]
fn a_sleeper_gets_a_duplicate_soon_and_the_loser_is_stopped() {
    let mut script = Script::new(&[1]);
    script.submit(0, "ann", 1);
    let sleeper = script.poll()[0];
    script.report(sleeper, Progress::Running { asleep: true, moved_bytes: 0 });
    assert!(script.pass(5000, false).is_empty(), "it may be waiting for the filesystem");
    let duplicates = script.pass(100, true);
    assert_eq!(tasks(&duplicates), [(0, 1)]);

    script.commit(duplicates[0]);
    script.poll();
    assert_eq!(script.stopped, [sleeper.id]);
    assert!(matches!(script.chores[..], [Chore::Publish]));
}

#[test]
fn long_tasks_are_not_all_duplicated() {
    for (asleep, duplicates) in [(false, 0), (true, 3)] {
        let mut script = Script::new(&[40, 40]);
        script.submit(0, "ann", 40);
        script
            .poll()
            .into_iter()
            .for_each(|attempt| script.report(attempt, Progress::Running { asleep, moved_bytes: 0 }));
        assert_eq!(script.pass(60_000, true).len(), duplicates);
    }
}

#[test]
fn a_new_scheduler_runs_only_what_is_neither_won_nor_running() {
    let (mut script, job) = (Script::new(&[]), JobId(Term(1), 0));
    let attempt = |index| {
        let (id, task) = (AttemptId(Term(1), u64::from(index)), TaskId { stage: Stage::Map, index });
        first_attempt(id, job, task)
    };
    let running =
        |index| vec![Update { attempt: attempt(index), progress: Progress::Running { asleep: false, moved_bytes: 0 } }];
    script.admit(job, "ann");
    script.enrol("w0", 4, running(1));
    script.commit(attempt(1));
    script.plan(job, 4, &[0]);
    assert!(script.pass(200, true).is_empty(), "other workers have yet to speak");
    script.enrol("w1", 4, running(2));
    let rest = script.pass(1000, true);
    assert_eq!(tasks(&rest), [(3, 0)]);

    script.commit(attempt(2));
    script.commit(rest[0]);
    assert!(matches!(script.chores[..], [Chore::Publish]));
}

#[test]
fn a_new_scheduler_waits_for_workers_that_enrol_slowly() {
    let (mut script, job) = (Script::new(&[]), JobId(Term(1), 0));
    script.admit(job, "ann");
    script.plan(job, 7, &[]);
    for (index, gap_ms) in (0..).zip([1000, 300, 300, 600, 900, 1500]) {
        assert!(script.pass(gap_ms, true).is_empty());
        let (id, task) = (AttemptId(Term(1), u64::from(index)), TaskId { stage: Stage::Map, index });
        let attempt = first_attempt(id, job, task);
        script.enrol(
            &format!("w{index}"),
            2,
            vec![Update { attempt, progress: Progress::Running { asleep: false, moved_bytes: 0 } }],
        );
    }
    assert_eq!(tasks(&script.pass(10_000, true)), [(6, 0)]);
}
