//! Whole clusters on the scripted clock: stragglers among uneven tasks, sick workers, and a congested coordinator.

use std::collections::{BTreeMap, VecDeque};

use pactfs_job_api::WorkerSickness;
use pactfs_job_api::protocol::CommandUsage;

use super::lost_runs::JOB;
use super::*;

const TICK_MS: u64 = TICK.as_millis() as u64;

/// What an attempt does once it has started.
#[derive(Clone, Copy, Default)]
pub(super) struct Behaviour {
    pub ms: u64,
    pub asleep: bool,
    pub bytes_per_ms: u64,
    pub cpu_percent: u64,
}

pub(super) fn busy(ms: u64) -> Behaviour {
    Behaviour { ms, ..Behaviour::default() }
}

/// Plays the workers, and a coordinator that takes `commits_per_tick`.
pub(super) struct Model {
    pub scenario: Scenario,
    pub clock_ms: u64,
    commits_per_tick: usize,
    /// For a slot, each with when it came.
    waiting: Vec<(Attempt, u64)>,
    running: BTreeMap<AttemptId, (Attempt, u64, Behaviour)>,
    committing: VecDeque<(Attempt, u64, Behaviour)>,
    pub started: Vec<(u64, Attempt)>,
    commits: u64,
}

impl Model {
    pub fn new(slots: &[u32]) -> Self {
        let (scenario, running, committing) = (Scenario::new(slots), BTreeMap::new(), VecDeque::new());
        Self {
            scenario,
            clock_ms: 0,
            commits_per_tick: usize::MAX,
            waiting: vec![],
            running,
            committing,
            started: vec![],
            commits: 0,
        }
    }

    /// It stops early once a job may be published.
    pub fn run(&mut self, ms: u64, behave: impl Fn(Attempt, &str) -> Behaviour) {
        let end = self.clock_ms + ms;
        while self.clock_ms < end && self.scenario.actions.is_empty() {
            self.clock_ms += TICK_MS;
            self.advance_attempts();
            let arrivals = self.scenario.pass(TICK_MS as u32, true);
            self.waiting.extend(arrivals.into_iter().map(|attempt| (attempt, self.clock_ms)));
            self.start_attempts(&behave);
        }
    }

    fn start_attempts(&mut self, behave: impl Fn(Attempt, &str) -> Behaviour) {
        let mut taken = FxHashMap::<NodeName, u32>::default();
        for (attempt, ..) in self.running.values().filter(|(attempt, ..)| !attempt.spare) {
            *taken.entry(self.scenario.holders[&attempt.id]).or_default() += 1;
        }
        for (attempt, came_ms) in std::mem::take(&mut self.waiting) {
            let worker = self.scenario.holders[&attempt.id];
            let taken = taken.entry(worker).or_default();
            if attempt.spare || *taken < self.scenario.board.fleet.workers[&worker].capacity.cores {
                *taken += u32::from(!attempt.spare);
                let behaviour = behave(attempt, &worker);
                self.scenario
                    .report(attempt, AttemptProgress::Running { asleep: behaviour.asleep, moved_bytes: 0, cpu_ms: 0 });
                self.running.insert(attempt.id, (attempt, self.clock_ms, behaviour));
                self.started.push((self.clock_ms, attempt));
            } else if self.clock_ms - came_ms >= 400 {
                self.scenario.report(attempt, AttemptProgress::Returned);
            } else {
                self.waiting.push((attempt, came_ms));
            }
        }
    }

    fn advance_attempts(&mut self) {
        for id in std::mem::take(&mut self.scenario.stopped) {
            self.running.remove(&id).into_iter().for_each(|stopped| self.end(stopped, AttemptVerdict::Stopped));
        }
        self.running.retain(|_, &mut (attempt, since, behaviour)| {
            let elapsed = self.clock_ms - since;
            if elapsed >= behaviour.ms {
                self.scenario.report(attempt, AttemptProgress::Committing);
                self.committing.push_back((attempt, since, behaviour));
            } else if behaviour.bytes_per_ms + behaviour.cpu_percent > 0 && elapsed.is_multiple_of(1000) {
                self.scenario.report(
                    attempt,
                    AttemptProgress::Running {
                        asleep: false,
                        moved_bytes: elapsed * behaviour.bytes_per_ms,
                        cpu_ms: elapsed * behaviour.cpu_percent / 100,
                    },
                );
            }
            elapsed < behaviour.ms
        });
        for _ in 0..self.commits_per_tick.min(self.committing.len()) {
            let first = self.committing.pop_front().expect("counted");
            self.end(first, AttemptVerdict::Committed(Win::default()));
            self.commits += 1;
        }
    }

    fn end(&mut self, (attempt, since, behaviour): (Attempt, u64, Behaviour), verdict: AttemptVerdict) {
        let ms = self.clock_ms - since;
        let usage = CommandUsage {
            moved_bytes: ms * behaviour.bytes_per_ms,
            cpu_ms: ms * behaviour.cpu_percent / 100,
            ..CommandUsage::default()
        };
        let ending = Ending {
            waits: Default::default(),
            has_log: false,
            verdict,
            committing: None,
            duration: Duration::from_millis(ms),
            usage,
            stderr: String::new(),
            stderr_lines: 0,
        };
        self.scenario.report(attempt, AttemptProgress::Ended(Arc::new(ending)));
    }

    pub fn duplicated(&self) -> Vec<u32> {
        self.started.iter().filter(|(_, it)| it.duplicate).map(|(_, it)| it.task.index).collect()
    }

    fn sick(&self) -> Vec<(&str, WorkerSickness)> {
        let workers = self.scenario.board.fleet.workers.iter();
        workers.filter_map(|(name, worker)| Some((&**name, worker.health.sickness?))).collect()
    }
}

#[test]
fn a_large_task_is_no_straggler_but_a_stuck_one_is() {
    for size_is_planned in [true, false] {
        let (mut model, scale) = (Model::new(&[16, 16]), |task: u32| if task < 3 { 10 } else { 1 });
        let maps = Vec::from_iter((0..24).map(|n| map_task(n, if size_is_planned { scale(n) << 30 } else { 0 })));
        model.scenario.admit(JOB, "ann");
        model.scenario.step(|board| board.change_job(JOB, |job| job.install_plan(maps, vec![], None, vec![])));
        model.run(3_600_000, |attempt, _| match (attempt.task.index, attempt.number) {
            (7, 0) => busy(3_600_000),
            (task, _) => {
                Behaviour { bytes_per_ms: if size_is_planned { 0 } else { 50_000 }, ..busy(scale(task) * 10_000) }
            }
        });
        assert_eq!((model.duplicated(), model.clock_ms / 1000), (vec![7], 100));
    }
}

#[test]
fn equal_sleepers_that_fill_every_slot_all_start_at_once_and_few_are_duplicated() {
    let mut model = Model::new(&[12; 500]);
    model.scenario.submit(0, "ann", 6000);
    model.run(60_000, |_, _| Behaviour { asleep: true, ..busy(3000) });
    // Its crew takes a second to grow.
    assert!(model.started.iter().all(|(at_ms, attempt)| attempt.duplicate || *at_ms <= 1000 + TICK_MS));
    assert_eq!(model.duplicated().len(), 3);
}

#[test]
fn a_duplicate_takes_no_slot_from_a_first_attempt_of_its_job() {
    let mut model = Model::new(&[2, 2]);
    model.scenario.submit(0, "ann", 31);
    model.run(600_000, |attempt, _| match attempt.task.index {
        0 => Behaviour { asleep: true, ..busy(10_000) },
        _ => busy(1000),
    });
    let last_start_ms = model.started.iter().filter(|(_, it)| !it.duplicate).map(|(at_ms, _)| *at_ms).max();
    assert!(!model.duplicated().is_empty() && last_start_ms == Some(9000 + TICK_MS), "{last_start_ms:?}");
}

#[test]
fn a_worker_that_is_ten_times_slower_is_named_costs_no_more_than_its_absence_and_is_trusted_again() {
    let time_with = |workers: usize| {
        let mut model = Model::new(&vec![4; workers]);
        model.scenario.submit(0, "ann", 2000);
        model.run(600_000, |_, worker| busy(if worker == "w7" { 5000 } else { 500 }));
        model
    };
    let (absent, mut model) = (time_with(7), time_with(8));
    assert_eq!((absent.sick(), model.sick()), (vec![], vec![("w7", WorkerSickness::Slow)]));
    assert!(model.clock_ms * 10 <= absent.clock_ms * 11, "{} against {}", model.clock_ms, absent.clock_ms);

    model.scenario.actions.clear();
    model.scenario.submit(1, "ann", 2000);
    model.run(10_000, |_, _| busy(500));
    assert_eq!((model.sick(), model.running.len()), (vec![], 32));
}

#[test]
fn a_slow_worker_is_not_trusted_for_one_quick_task_and_its_last_long_ones_are_not_waited_for() {
    let mut model = Model::new(&[4; 8]);
    model.scenario.submit(0, "ann", 3000);
    let (began, slow) = (std::cell::Cell::new(0), |worker: &str| worker == "w7");
    let mut verdicts = Vec::new();
    while model.scenario.actions.is_empty() {
        model.run(TICK_MS, |_, worker| {
            began.set(began.get() + u32::from(slow(worker)));
            busy(if slow(worker) && began.get() % 9 != 0 { 5000 } else { 500 })
        });
        verdicts.push(model.sick().len());
    }
    verdicts.dedup();
    assert_eq!(verdicts, [0, 1]);

    model.scenario.actions.clear();
    model.scenario.submit(1, "ann", 30);
    let submitted_ms = model.clock_ms;
    model.run(600_000, |_, worker| busy(if slow(worker) { 100_000 } else { 10_000 }));
    assert!(model.clock_ms - submitted_ms < 21_000, "{}", model.clock_ms - submitted_ms);
}

#[test]
fn the_last_tasks_on_a_worker_of_less_than_half_the_usual_speed_are_duplicated_at_once() {
    let mut model = Model::new(&[2; 16]);
    let behave = |_, worker: &str| busy(if worker == "w7" { 2800 } else { 1000 });
    model.scenario.submit(0, "ann", 400);
    model.run(600_000, behave);
    assert_eq!(model.sick(), []);

    model.scenario.actions.clear();
    model.scenario.submit(1, "ann", 96);
    let submitted_ms = model.clock_ms;
    model.run(600_000, behave);
    assert!(model.clock_ms - submitted_ms < 4500, "{}", model.clock_ms - submitted_ms);
}

#[test]
fn slowness_that_all_workers_share_accuses_none_and_starts_no_duplicate() {
    let mut model = Model::new(&[4; 8]);
    model.scenario.submit(0, "ann", 700);
    model.run(10_000, |_, _| busy(500));
    while model.scenario.actions.is_empty() {
        model.run(TICK_MS, |attempt, _| busy(4000 + u64::from(attempt.task.index % 5) * 300));
        assert_eq!(model.sick(), []);
    }
    assert_eq!(model.duplicated(), []);
}

#[test]
fn a_disk_that_hangs_is_blamed_only_if_the_others_do_not() {
    let mut model = Model::new(&[1; 6]);
    let mut sick_with = |waits_ms: [u64; 6]| {
        for (&(enrolment, _), ms) in model.scenario.workers.iter().zip(waits_ms) {
            model.scenario.board.note_disk_wait(enrolment.worker, Duration::from_millis(ms));
        }
        model.run(200, |_, _| busy(0));
        (model.sick().len(), model.scenario.board.fleet.trusted().count())
    };
    assert_eq!(sick_with([9000, 0, 0, 0, 0, 0]), (1, 5));
    assert_eq!(sick_with([9000, 2000, 4000, 900, 0, 0]), (0, 6));
}

/// On 500 machines with 12 slots each, 27,000 attempts were once open at a time.
#[test]
fn tasks_that_outrun_the_coordinator_keep_it_busy_with_a_short_queue() {
    let mut model = Model::new(&[12; 500]);
    model.commits_per_tick = 150;
    (0..10).for_each(|job| model.scenario.submit(job, &format!("user{job}"), 10_000));
    model.run(4000, |_, _| busy(100));
    let (commits_before, mut longest_queue) = (model.commits, 0);
    for _ in 0..200 {
        model.run(TICK_MS, |_, _| busy(100));
        longest_queue = longest_queue.max(model.committing.len());
    }
    let commits = model.commits - commits_before;
    println!("{commits} commits of a possible 30000; the longest queue was {longest_queue}");
    assert!(commits >= 27_000 && longest_queue <= 1000, "{commits} commits, a queue of {longest_queue}");
    assert_eq!((model.duplicated(), model.sick()), (vec![], vec![]));
}

/// Run it with `cargo test --release -p pactfs-scheduler cost_of -- --ignored --nocapture`.
#[test]
#[ignore = "a measurement, which asserts nothing"]
fn cost_of_choosing_a_task() {
    for (workers, jobs, tasks, needs) in
        [(8, 8, 100_000, 1), (500, 1, 1_000_000, 1), (500, 1000, 1000, 1), (500, 1000, 1000, 8)]
    {
        let mut scenario = Scenario::new(&vec![12; workers]);
        for job in 0..jobs {
            let stages = format!("[map]\ncommand = 'cat'\ncores = {}", 1 + job % needs);
            scenario.admit_stages(JobId(TERM, job), &format!("user{}", job % 600), &stages);
            scenario.plan(JobId(TERM, job), tasks, &[]);
        }
        let (mut running, mut ticking, mut ending, mut ended) = (VecDeque::new(), Duration::ZERO, Duration::ZERO, 0);
        for _ in 0..1000 {
            running.extend(scenario.poll());
            let began = std::time::Instant::now();
            scenario.now.instant = scenario.now.instant + TICK;
            scenario.step(|board| board.tick(true));
            ticking += began.elapsed();
            let (batch, began) = (Vec::from_iter(running.drain(..running.len().min(150))), std::time::Instant::now());
            batch.iter().for_each(|&attempt| scenario.commit(attempt));
            (ending, ended) = (ending + began.elapsed(), ended + batch.len() as u32);
        }
        let (each, tick) = (ending / ended, ticking / 1000);
        println!("{workers} workers, {jobs} jobs of up to {needs} cores: {each:?} for each task, {tick:?} for a tick");
    }
}
