//! The board's decisions, scripted with a clock that we turn by hand.

pub(crate) mod backoff;
mod corrections;
mod crews;
mod interleavings;
mod lost_runs;
mod packing;
mod precautions;
mod pushing;
mod queues;
mod random;
mod retries;
mod scripts;
mod sealing;
mod silence;
mod slow_workers;
mod slowness;
mod winners;

use std::sync::Arc;
use std::time::Duration;

use pactfs_job_api::job::{AttemptId, Job, JobId, Submitter, TaskId, Term};
use pactfs_job_api::protocol::{
    Attempt, AttemptProgress, AttemptVerdict, Ending, Enrol, EnrolId, Enrolment, News, Order, RunPolicy,
    SchedulerTimeouts, Update,
};
use pactfs_job_api::runs::{Generation, PushPlan, Routes, Shuffle};
use pactfs_job_api::spec::Spec;
use pactfs_job_api::win::Win;
use pactfs_job_api::{Counted, Resources, Rival, Stage};
use pactfs_types::{Identity, NodeName, Role};
use rustc_hash::FxHashMap;

use crate::board::Board;
use crate::clock::{Now, TICK};
use crate::planning::splits::{InputPart, MapTask};
use crate::progress::DeferredAction;

const TERM: Term = Term(2);

struct Scenario {
    board: Board,
    now: Now,
    actions: Vec<DeferredAction>,
    /// Those that still speak, and how many messages each has had.
    workers: Vec<(Enrolment, u64)>,
    holders: FxHashMap<AttemptId, NodeName>,
    enrol_requests: u64,
    /// What the workers that enrol from now on offer.
    offered: Counted,
    stopped: Vec<AttemptId>,
    recomputations: Vec<RunPolicy>,
    routes: Vec<Arc<Routes>>,
    /// The workers that others were told to fetch routes from.
    route_sources: Vec<Arc<str>>,
    push_plans: Vec<Arc<PushPlan>>,
    forgotten: Vec<JobId>,
    /// Who was told to save which runs.
    savings: Vec<(String, Vec<u32>)>,
}

impl Scenario {
    fn new(slots: &[u32]) -> Self {
        Self::with_timeouts(slots, SchedulerTimeouts::default())
    }

    fn with_timeouts(slots: &[u32], timeouts: SchedulerTimeouts) -> Self {
        let (board, now) = (Board::new(TERM, Now::default(), timeouts), Now::default());
        let mut scenario = Self {
            board,
            now,
            actions: vec![],
            workers: vec![],
            holders: Default::default(),
            enrol_requests: 0,
            offered: Counted::default(),
            stopped: vec![],
            recomputations: vec![],
            routes: vec![],
            route_sources: vec![],
            push_plans: vec![],
            forgotten: vec![],
            savings: vec![],
        };
        for (number, &slots) in slots.iter().enumerate() {
            scenario.enrol(&format!("w{number}"), slots, Vec::new());
        }
        scenario
    }

    fn step<T>(&mut self, change: impl FnOnce(&mut Board) -> T) -> T {
        let (result, actions) = self.board.step(self.now, change);
        self.actions.extend(actions.into_iter().map(|(_, action)| action));
        result
    }

    fn enrol(&mut self, name: &str, slots: u32, held: Vec<Update>) {
        self.enrol_with_runs(name, slots, held, Vec::new());
    }

    fn enrol_with_runs(&mut self, name: &str, slots: u32, held: Vec<Update>, held_runs: Vec<(JobId, Vec<u32>)>) {
        let worker = name.parse().unwrap();
        let runs = |maps: Vec<u32>| maps.into_iter().map(|map| (map, Arc::new(lost_runs::held()))).collect();
        let held_runs = held_runs.into_iter().map(|(job, maps)| (job, runs(maps))).collect();
        self.holders.extend(held.iter().map(|update| (update.attempt.id, worker)));
        let (host, addr) = (name.into(), name.into());
        self.enrol_requests += 1;
        let enrol_id = EnrolId { process: 0, number: self.enrol_requests };
        let enrol = Enrol {
            replaces: None,
            counted: self.offered.clone(),
            worker,
            enrol_id,
            host,
            addr,
            capacity: capacity(slots),
            term_seen: TERM,
            held,
            held_runs,
            scripts: None,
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
        let (spec, key) = (Spec::parse(&text).unwrap().0, Identity::new(Role::User, user));
        let submitter = Submitter { user: key.user().unwrap(), generation: key.generation, list_generation: None };
        let job = Job { shuffle: Shuffle::Workers, ..Job::new(id, spec, submitter, 0) };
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
            for order in self.board.step(self.now, |board| exchange(board, *enrolment, received)).0.unwrap_or_default()
            {
                match order {
                    Order::Run(assignment) => {
                        self.holders.insert(assignment.attempt.id, enrolment.worker);
                        attempts.push(assignment.attempt);
                        self.recomputations.extend(assignment.run.recompute.map(|_| assignment.run));
                    }
                    Order::Stop(id) | Order::Recall(id) => self.stopped.push(id),
                    Order::Forget(job) => self.forgotten.push(job),
                    Order::Route(_, routes) => self.routes.push(routes),
                    Order::FetchRoutes { from, .. } => self.route_sources.push(from),
                    Order::Save { runs, .. } => {
                        self.savings.push((enrolment.worker.to_string(), runs.iter().map(|run| run.map).collect()))
                    }
                    Order::Push(_, plan) => self.push_plans.push(plan),
                    Order::Learn(_) | Order::Show { .. } | Order::Script(_) => {}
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

    fn report(&mut self, attempt: Attempt, progress: AttemptProgress) {
        let worker = self.holders[&attempt.id];
        self.step(|board| board.note_updates(worker, vec![Update { attempt, progress }]));
    }

    fn end(&mut self, attempt: Attempt, verdict: AttemptVerdict) {
        self.end_after(Duration::from_millis(50), attempt, verdict);
    }

    fn end_after(&mut self, duration: Duration, attempt: Attempt, verdict: AttemptVerdict) {
        let ending = Ending {
            waits: Default::default(),
            has_log: false,
            stderr_lines: 0,
            verdict,
            committing: None,
            duration,
            usage: Default::default(),
            stderr: "oh no\n".into(),
        };
        self.report(attempt, AttemptProgress::Ended(Arc::new(ending)));
    }

    fn failure(&self) -> Option<&str> {
        self.actions
            .iter()
            .find_map(|action| if let DeferredAction::Fail(why) = action { Some(&why[..]) } else { None })
    }

    fn commit(&mut self, attempt: Attempt) {
        self.end(attempt, AttemptVerdict::Committed(Win::default()));
    }
}

/// Sends a heartbeat, and returns the orders of the answer. Gives nothing if the enrolment has ended.
fn exchange(board: &mut Board, enrolment: Enrolment, received: &mut u64) -> Option<Vec<Order>> {
    let disk_wait = board.fleet.enrolled(enrolment)?.health.disk_wait;
    board.note_report(enrolment, *received, News { disk_wait, ..News::default() })?;
    *received += 1;
    board.take_orders(enrolment, true, true)?.map(|message| message.orders)
}

/// Map `n` has its input on `w{n % 2}`.
fn map_task(n: u32, bytes: u64) -> MapTask {
    let hosts = vec![format!("w{}", n % 2).into()];
    MapTask {
        path: format!("/in/{n}").parse().unwrap(),
        inode: pactfs_types::InodeId::ROOT,
        part: InputPart::Name,
        bytes,
        hosts,
    }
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
    let mut scenario = Scenario::new(&[]);
    for (job, user) in ["ann", "ann", "ann", "bob"].into_iter().enumerate() {
        scenario.submit(job as u64, user, 100);
    }
    scenario.enrol("w0", 12, vec![]);
    let running = scenario.poll();
    assert_eq!([0, 1, 2, 3].map(|job| running.iter().filter(|attempt| attempt.job.1 == job).count()), [2, 2, 2, 6]);

    scenario.submit(4, "cat", 3);
    scenario.commit(running[0]);
    assert_eq!(scenario.poll()[0].job.1, 4, "the newcomer gets the next slot");
}

#[test]
fn with_more_jobs_than_slots_they_take_turns() {
    let mut scenario = Scenario::new(&[1]);
    (0..3).for_each(|job| scenario.submit(job, "ann", 100));
    let mut order = Vec::new();
    let mut running = scenario.poll();
    while order.len() < 6 {
        order.push(running[0].job.1);
        scenario.commit(running[0]);
        running = scenario.pass(1000, true);
    }
    assert_eq!(order, [0, 1, 2, 0, 1, 2]);
}

#[test]
fn maps_go_to_their_input() {
    let mut scenario = Scenario::new(&[4, 4]);
    scenario.submit(0, "ann", 8);
    assert_eq!(scenario.poll().iter().filter(|attempt| attempt.local).count(), 8);
}

#[test]
fn only_a_worker_whose_slots_turn_over_holds_more_than_it_can_run() {
    let mut scenario = Scenario::new(&[2]);
    scenario.submit(0, "ann", 100);
    let mut held = scenario.poll();
    assert_eq!(held.len(), 2);
    for _ in 0..10 {
        scenario.commit(held.remove(0));
        held.extend(scenario.poll());
    }
    assert_eq!(held.len(), 4);

    scenario.report(held[3], AttemptProgress::Returned);
    assert!(scenario.poll().is_empty());
    scenario.enrol("w1", 1, vec![]);
    assert_eq!(tasks(&scenario.poll()), tasks(&held[3..]), "an attempt that never ran keeps its number");
}

#[test]
fn a_worker_holds_its_next_task_ahead_if_tasks_are_brief_but_slow_to_get_their_input() {
    let mut scenario = Scenario::new(&[2]);
    scenario.submit(0, "ann", 100);
    let first = scenario.poll()[0];
    scenario.pass(600, true);
    scenario.report(first, AttemptProgress::Running { asleep: false, moved_bytes: 0, cpu_ms: 0 });
    scenario.pass(100, true);
    scenario.commit(first);
    assert_eq!(scenario.poll().len(), 2);
}

#[test]
fn quick_tasks_run_on_through_a_short_stall_of_commits_but_not_a_long_one() {
    let mut scenario = Scenario::new(&[4]);
    scenario.submit(0, "ann", 10_000);
    let tick =
        |_| scenario.pass(50, true).into_iter().map(|it| scenario.report(it, AttemptProgress::Committing)).count();
    let started = Vec::from_iter((0..60).map(tick));
    assert!(started[..15].iter().all(|&count| count >= 4), "{started:?}");
    assert!(started[40..].iter().all(|&count| count == 0), "{started:?}");
}

#[test]
fn only_a_tasks_own_failures_fail_the_job_and_each_counts_once() {
    let mut scenario = Scenario::new(&[1, 1]);
    scenario.submit(0, "ann", 1);
    for _ in 0..5 {
        let attempt = scenario.poll()[0];
        scenario.end(attempt, AttemptVerdict::Conflicted(Rival::Unknown, String::new()));
    }
    let first = scenario.poll()[0];
    scenario.end(first, AttemptVerdict::Failed("exited with status 1".into()));
    let worker = scenario.holders[&first.id];
    scenario.step(|board| board.note_updates(worker, vec![]));
    scenario.end(first, AttemptVerdict::Failed("exited with status 1".into()));
    assert!(scenario.actions.is_empty());

    let second = scenario.poll()[0];
    assert_ne!(scenario.holders[&first.id], scenario.holders[&second.id], "the worker may be to blame");
    scenario.end(second, AttemptVerdict::Failed("exited with status 7".into()));
    let [DeferredAction::Fail(why)] = &scenario.actions[..] else { panic!("the job did not fail") };
    assert!(why.contains("/in/0") && why.contains("status 7") && why.ends_with("oh no"), "{why}");
}

#[test]
fn a_worker_that_keeps_being_interrupted_is_rested_ever_longer_until_it_commits() {
    let mut scenario = Scenario::new(&[4]);
    scenario.submit(0, "ann", 1000);
    let mut attempts_in_a_minute = |verdict: fn() -> AttemptVerdict| {
        let tick = |_| scenario.pass(50, true).into_iter().map(|attempt| scenario.end(attempt, verdict())).count();
        (0..1200).map(tick).sum::<usize>()
    };
    assert!(attempts_in_a_minute(|| AttemptVerdict::Interrupted(String::new())) <= 4 * 13);
    assert_eq!(attempts_in_a_minute(|| AttemptVerdict::Committed(Win::default())), 1000);
}

#[test]
fn a_sleeper_gets_a_duplicate_soon_and_the_loser_is_stopped() {
    let mut scenario = Scenario::new(&[1]);
    scenario.submit(0, "ann", 1);
    let sleeper = scenario.poll()[0];
    scenario.report(sleeper, AttemptProgress::Running { asleep: true, moved_bytes: 0, cpu_ms: 0 });
    assert!(scenario.pass(5000, false).is_empty(), "it may be waiting for the filesystem");
    let duplicates = scenario.pass(100, true);
    assert_eq!(tasks(&duplicates), [(0, 1)]);

    scenario.commit(duplicates[0]);
    scenario.poll();
    assert_eq!(scenario.stopped, [sleeper.id]);
    assert!(matches!(scenario.actions[..], [DeferredAction::Publish]));
}

#[test]
fn among_very_many_attempts_a_sleeper_is_found_a_few_ticks_later_at_most() {
    let mut scenario = Scenario::new(&[24; 1000]);
    scenario.submit(0, "ann", 24_000);
    let sleeper = scenario.poll()[23_999];
    scenario.report(sleeper, AttemptProgress::Running { asleep: true, moved_bytes: 0, cpu_ms: 0 });
    assert_eq!(tasks(&scenario.pass(1000, true)), [(sleeper.task.index, 1)]);
}

#[test]
fn long_tasks_are_not_all_duplicated() {
    for (asleep, duplicates) in [(false, 0), (true, 3)] {
        let mut scenario = Scenario::new(&[40, 40]);
        scenario.submit(0, "ann", 40);
        scenario.poll().into_iter().for_each(|attempt| {
            scenario.report(attempt, AttemptProgress::Running { asleep, moved_bytes: 0, cpu_ms: 0 })
        });
        assert_eq!(scenario.pass(60_000, true).len(), duplicates);
    }
}

#[test]
fn a_new_scheduler_runs_only_what_is_neither_won_nor_running() {
    let (mut scenario, job) = (Scenario::new(&[]), JobId(Term(1), 0));
    let attempt = |index| {
        let (id, task) = (AttemptId(Term(1), u64::from(index)), TaskId { stage: Stage::Map, index });
        first_attempt(id, job, task)
    };
    let running = |index| {
        vec![Update {
            attempt: attempt(index),
            progress: AttemptProgress::Running { asleep: false, moved_bytes: 0, cpu_ms: 0 },
        }]
    };
    scenario.admit(job, "ann");
    scenario.enrol("w0", 4, running(1));
    scenario.commit(attempt(1));
    scenario.plan(job, 4, &[0]);
    assert!(scenario.pass(200, true).is_empty(), "other workers have yet to speak");
    scenario.enrol("w1", 4, running(2));
    let rest = scenario.pass(1000, true);
    assert_eq!(tasks(&rest), [(3, 0)]);

    scenario.commit(attempt(2));
    scenario.commit(rest[0]);
    assert!(matches!(scenario.actions[..], [DeferredAction::Publish]));
}

#[test]
fn a_new_scheduler_waits_for_workers_that_enrol_slowly() {
    let (mut scenario, job) = (Scenario::new(&[]), JobId(Term(1), 0));
    scenario.admit(job, "ann");
    scenario.plan(job, 7, &[]);
    for (index, gap_ms) in (0..).zip([1000, 300, 300, 600, 900, 1500]) {
        assert!(scenario.pass(gap_ms, true).is_empty());
        let (id, task) = (AttemptId(Term(1), u64::from(index)), TaskId { stage: Stage::Map, index });
        let attempt = first_attempt(id, job, task);
        scenario.enrol(
            &format!("w{index}"),
            2,
            vec![Update { attempt, progress: AttemptProgress::Running { asleep: false, moved_bytes: 0, cpu_ms: 0 } }],
        );
    }
    assert_eq!(tasks(&scenario.pass(10_000, true)), [(6, 0)]);
}

#[test]
fn only_a_brief_task_borrows_the_slot_of_one_that_waits_for_the_filesystem() {
    for (peers_took_ms, borrowers) in [(900, 2), (1100, 0)] {
        let mut scenario = Scenario::new(&[2]);
        scenario.submit(0, "ann", 100);
        let mut running = scenario.poll();
        for _ in 0..3 {
            scenario.pass(1000, false);
            let committed = AttemptVerdict::Committed(Win::default());
            scenario.end_after(Duration::from_millis(peers_took_ms), running.remove(0), committed);
            running.extend(scenario.pass(1000, false));
        }
        assert_eq!(running.len(), 2);
        running.iter().for_each(|&it| scenario.report(it, AttemptProgress::Lending { moved_bytes: 0, cpu_ms: 0 }));
        let borrowing = scenario.pass(1000, false);
        assert_eq!(borrowing.len(), borrowers);

        // The loans are called in, so the slots of the borrowers are not filled again.
        running
            .iter()
            .for_each(|&it| scenario.report(it, AttemptProgress::Running { asleep: false, moved_bytes: 0, cpu_ms: 0 }));
        for borrower in borrowing {
            scenario.commit(borrower);
            assert!(scenario.pass(1000, false).is_empty());
        }
    }
}

/// The six last attempts are a quarter later than their peers.
#[test]
fn the_last_attempts_of_a_large_stage_of_short_tasks_get_backups_as_soon_as_they_are_late() {
    let mut scenario = Scenario::new(&[2; 100]);
    scenario.submit(0, "ann", 200);
    let attempts = scenario.poll();
    assert!(scenario.pass(600, true).is_empty());
    for &attempt in &attempts[6..] {
        scenario.end_after(Duration::from_millis(600), attempt, AttemptVerdict::Committed(Win::default()));
    }
    assert!(scenario.pass(100, true).is_empty());
    assert_eq!(scenario.pass(100, true).iter().filter(|attempt| attempt.duplicate).count(), 6);
}

#[test]
fn among_a_users_jobs_one_that_shuffles_has_four_times_the_weight() {
    let mut scenario = Scenario::new(&[]);
    scenario.admit_stages(JobId(TERM, 0), "ann", "map.command = 'cat'\nreduce = { command = 'cat', tasks = 2 }");
    scenario.plan(JobId(TERM, 0), 100, &[]);
    scenario.submit(1, "ann", 100);
    scenario.submit(2, "bob", 100);
    scenario.enrol("w0", 40, vec![]);
    let running = scenario.poll();
    assert_eq!([0, 1, 2].map(|job| running.iter().filter(|attempt| attempt.job.1 == job).count()), [15, 5, 20]);
}
