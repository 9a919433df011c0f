//! A randomized model test of exactly-once: the real board, among models of the workers and of the filesystem.
//!
//! Maps print something else each time, and some attempts change the filesystem. Workers die, freeze and enrol again,
//! schedulers take over, and each step of each of them comes in any order. When the faults stop the job must be published,
//! and all of its reduces must have read the same runs, among them that of every map which committed.

use std::collections::BTreeMap;

use pactfs_job_api::protocol::Assignment;
use pactfs_job_api::runs::{RunId, Saving, Starved};
use pactfs_job_api::win::Seal;
use rand::prelude::*;

use super::lost_runs::{JOB, printed};
use super::*;

const MAPS: u32 = 4;
const REDUCES: u32 = 3;
const WORKERS: usize = 4;
const STEPS_WITH_FAULTS: u32 = 1500;
const STEPS_MAX: u32 = 200_000;

/// As `pactfs_job_api::job` lays it out.
struct Filesystem {
    job: Arc<Job>,
    seal: Option<Seal>,
    records: BTreeMap<TaskId, Win>,
    /// The runs that each reduce read, as its part would show.
    parts: BTreeMap<u32, Vec<RunId>>,
}

#[derive(Default)]
struct ModelWorker {
    process: u64,
    enrolment: Option<Enrolment>,
    received: u64,
    frozen_until: u32,
    generation: Generation,
    routes: Option<Arc<Routes>>,
    held: BTreeMap<AttemptId, ModelAttempt>,
    job_runs: Vec<(u32, Arc<Win>)>,
    to_save: Vec<(Generation, Vec<RunId>)>,
}

struct ModelAttempt {
    assignment: Assignment,
    routes: Option<Arc<Routes>>,
    progress: AttemptProgress,
    is_reported: bool,
    is_stopped: bool,
    uses_txn: bool,
}

/// What the scheduler has yet to do, outside the board.
enum UnfinishedIo {
    DeferredAction(DeferredAction),
    InstallSeal(Seal),
    Readmit,
    ReadPast,
    InstallPlan(Vec<(TaskId, Win)>, Option<Seal>),
}

struct World {
    random: StdRng,
    board: Board,
    now: Now,
    term: Term,
    steps: u32,
    pending_steps: Vec<UnfinishedIo>,
    fs: Filesystem,
    workers: [ModelWorker; WORKERS],
    has_ended: bool,
}

fn name_of(worker: usize) -> NodeName {
    format!("w{worker}").parse().unwrap()
}

/// The scheduler.
impl World {
    fn step<T>(&mut self, change: impl FnOnce(&mut Board) -> T) -> T {
        let (result, actions) = self.board.step(self.now, change);
        self.pending_steps.extend(actions.into_iter().map(|(_, action)| UnfinishedIo::DeferredAction(action)));
        result
    }

    fn take_over(&mut self) {
        self.term.0 += 1;
        (self.board, self.pending_steps) =
            (Board::new(self.term, self.now, Default::default()), vec![UnfinishedIo::ReadPast]);
        self.board.admit(self.fs.job.clone());
    }

    fn run_pending_step(&mut self) {
        let Some(pending) = self.pending_steps.pop() else { return };
        let (job, fs) = (self.fs.job.clone(), &mut self.fs);
        match pending {
            UnfinishedIo::ReadPast => {
                fs.records.retain(|_, win| !win.is_revoked(job.generation));
                self.pending_steps.push(UnfinishedIo::InstallPlan(Vec::from_iter(fs.records.clone()), fs.seal.clone()));
            }
            UnfinishedIo::InstallPlan(wins, seal) => {
                let maps = (0..MAPS).map(|map| map_task(map, 0)).collect();
                self.step(|board| board.change_job(JOB, |job| job.install_plan(maps, wins, seal, Vec::new())));
            }
            UnfinishedIo::DeferredAction(DeferredAction::Seal(wins)) => {
                let counted = |(map, win)| fs.records.get(&TaskId::map(map)).cloned().map_or(win, Arc::new);
                let wins = Vec::from_iter((0..).zip(wins).map(counted));
                let seal = fs.seal.get_or_insert(Seal::new(job.spec.reduce.as_ref().unwrap().partitioning(), &wins));
                self.pending_steps.push(UnfinishedIo::InstallSeal(seal.clone()));
            }
            UnfinishedIo::InstallSeal(seal) => self.step(|board| board.change_job(JOB, |job| job.install_seal(seal))),
            UnfinishedIo::DeferredAction(DeferredAction::FallBack(map)) => {
                if !fs.records.contains_key(&TaskId::map(map)) {
                    let generation = Generation(job.generation.0 + 1);
                    fs.job = Arc::new(Job { shuffle: Shuffle::Filesystem, generation, ..Job::clone(&job) });
                    fs.seal = None;
                }
                self.step(|board| _ = board.halt(JOB));
                self.pending_steps.push(UnfinishedIo::Readmit);
            }
            UnfinishedIo::Readmit => {
                self.step(|board| board.readmit(job));
                self.pending_steps.push(UnfinishedIo::ReadPast);
            }
            UnfinishedIo::DeferredAction(DeferredAction::Publish) => {
                fs.check();
                self.has_ended = true;
            }
            UnfinishedIo::DeferredAction(DeferredAction::Fail(why)) => {
                assert!(why.contains("when that worker died or froze"), "{why}");
                self.has_ended = true;
            }
        }
    }
}

impl Filesystem {
    fn check(&self) {
        let sealed = (0..).zip(&self.seal.as_ref().expect("sealed").wins);
        let runs = Vec::from_iter(sealed.filter_map(|(map, win)| win.run_id(map)));
        for index in 0..REDUCES {
            assert!(!self.records[&TaskId { stage: Stage::Reduce, index }].is_revoked(self.job.generation));
            assert_eq!(self.parts[&index], runs, "reduce {index}");
        }
        for (task, win) in self.records.iter().filter(|(task, _)| task.stage == Stage::Map) {
            assert_eq!(win.run_id(task.index).as_ref(), runs.iter().find(|run| run.map == task.index));
        }
    }

    /// Returns false if the record's folder has moved.
    fn save(&mut self, generation: Generation, map: u32, win: &Win) -> bool {
        let is_there = generation == self.job.generation;
        if is_there {
            self.records.entry(TaskId::map(map)).or_insert(win.clone().saved());
        }
        is_there
    }

    fn has_saved(&self, run: RunId) -> bool {
        self.records.get(&TaskId::map(run.map)).is_some_and(|win| win.run_id(run.map) == Some(run))
    }
}

impl ModelWorker {
    fn held(&self, run: RunId) -> Option<Arc<Win>> {
        self.job_runs.iter().find(|(map, win)| win.run_id(*map) == Some(run)).map(|(_, win)| win.clone())
    }

    fn take_updates(&mut self, all: bool) -> Vec<Update> {
        let mut updates = Vec::new();
        for held in self.held.values_mut().filter(|held| all || !held.is_reported) {
            held.is_reported = true;
            updates.push(Update { attempt: held.assignment.attempt, progress: held.progress.clone() });
        }
        self.held.retain(|_, held| !held.progress.is_final());
        updates
    }
}

/// The workers.
impl World {
    fn enrol(&mut self, nth: usize) {
        let (worker, name) = (&mut self.workers[nth], name_of(nth));
        let enrol = Enrol {
            replaces: None,
            counted: Default::default(),
            worker: name,
            enrol_id: EnrolId { process: worker.process, number: self.steps.into() },
            host: name.to_string(),
            addr: name.to_string().into(),
            capacity: capacity(1),
            term_seen: self.term,
            held: worker.take_updates(true),
            held_runs: vec![(JOB, worker.job_runs.clone())],
            scripts: None,
            lines: Vec::new(),
        };
        self.workers[nth].enrolment = Some(self.step(|board| board.enrol(enrol)));
        self.workers[nth].received = 0;
    }

    fn poll(&mut self, nth: usize) {
        let ModelWorker { enrolment, mut received, .. } = self.workers[nth];
        let Some(orders) = self.step(|board| exchange(board, enrolment?, &mut received)) else {
            return self.enrol(nth);
        };
        let worker = &mut self.workers[nth];
        worker.received = received;
        for order in orders {
            match order {
                Order::Learn(job) => worker.generation = job.generation,
                Order::Route(_, routes) => worker.routes = Some(routes),
                Order::Run(assignment) => {
                    assert_eq!(assignment.attempt.generation, worker.generation);
                    let (routes, progress) = (worker.routes.clone(), AttemptProgress::Waiting);
                    let uses_txn = self.random.random_ratio(1, 8);
                    let held =
                        ModelAttempt { assignment, routes, progress, is_reported: true, is_stopped: false, uses_txn };
                    worker.held.insert(held.assignment.attempt.id, held);
                }
                Order::Stop(id) => _ = worker.held.entry(id).and_modify(|held| held.is_stopped = true),
                Order::Recall(id) => {
                    worker
                        .held
                        .entry(id)
                        .and_modify(|held| held.is_stopped |= held.progress == AttemptProgress::Waiting);
                }
                Order::Save { runs, .. } => worker.to_save.push((worker.generation, runs)),
                Order::FetchRoutes { .. } => unreachable!("these routes are small"),
                Order::Forget(_) | Order::Push(..) | Order::Show { .. } | Order::Script(_) => {}
            }
        }
    }

    fn report(&mut self, nth: usize) {
        let enrolment = self.workers[nth].enrolment;
        if self.step(|board| board.hear_from(enrolment?).map(drop)).is_some() {
            let updates = self.workers[nth].take_updates(false);
            self.step(|board| board.note_updates(name_of(nth), updates));
        }
    }

    fn save(&mut self, nth: usize) {
        let worker = &mut self.workers[nth];
        let Some((generation, runs)) = worker.to_save.pop() else { return };
        let save = |run: &RunId| worker.held(*run).is_some_and(|win| self.fs.save(generation, run.map, &win));
        let saved = runs.iter().all(save).then_some(runs).ok_or_else(|| "it lacks a run".to_owned());
        self.step(|board| board.note_saving(JOB, generation, name_of(nth), saved));
    }

    /// Takes one of its attempts a step further.
    fn work(&mut self, nth: usize) {
        let unfinished = self.workers[nth].held.iter().filter(|(_, held)| !held.progress.is_final());
        let Some((&id, _)) = unfinished.choose(&mut self.random) else { return };
        let mut held = self.workers[nth].held.remove(&id).unwrap();
        // One that is stopped may have sent its commit.
        let goes_on = !held.is_stopped || self.random.random_ratio(1, 4);
        let verdict = match (&held.progress, held.assignment.attempt.task.stage) {
            _ if !goes_on => None,
            (AttemptProgress::Waiting, stage) => {
                let fetched = if stage == Stage::Reduce { self.fetch(&held) } else { Saving::Done };
                if fetched == Saving::Done {
                    let asleep = self.random.random_ratio(1, 3);
                    (held.progress, held.is_reported) =
                        (AttemptProgress::Running { asleep, moved_bytes: 0, cpu_ms: 0 }, false);
                }
                (fetched == Saving::Lost).then(|| AttemptVerdict::Starved(Starved(String::new())))
            }
            (_, Stage::Reduce) => self.finish_reduce(&held),
            _ => Some(self.finish_map(nth, &held)),
        };
        if let Some(verdict) = if held.is_stopped { Some(AttemptVerdict::Stopped) } else { verdict } {
            let (duration, usage, stderr) = (Duration::from_millis(50), Default::default(), String::new());
            let ending = Ending {
                waits: Default::default(),
                verdict,
                committing: None,
                duration,
                usage,
                stderr,
                stderr_lines: 0,
                has_log: false,
            };
            (held.progress, held.is_reported) = (AttemptProgress::Ended(Arc::new(ending)), false);
        }
        self.workers[nth].held.insert(id, held);
    }

    fn fetch(&mut self, held: &ModelAttempt) -> Saving {
        let (generation, mut worst) = (held.assignment.attempt.generation, Saving::Done);
        for holder in &held.routes.as_ref().expect("sent first").holders {
            let worker = &self.workers[(0..WORKERS).find(|&nth| name_of(nth) == holder.name).unwrap()];
            let has = |run: &RunId| worker.held(*run).is_some() || self.fs.has_saved(*run);
            if worker.frozen_until > self.steps || !holder.runs.iter().all(has) {
                let maps = Vec::from_iter(holder.runs.iter().map(|run| run.map));
                let saving = self.step(|board| board.want_saved(JOB, generation, Some(&maps)));
                assert!(saving != Saving::Done || holder.runs.iter().all(|run| self.fs.has_saved(*run)));
                worst = worst.max(saving);
            }
        }
        worst
    }

    fn finish_reduce(&mut self, held: &ModelAttempt) -> Option<AttemptVerdict> {
        let (Attempt { task, generation, .. }, routes) = (held.assignment.attempt, held.routes.as_ref().unwrap());
        if held.uses_txn && !routes.all_saved {
            match self.step(|board| board.want_saved(JOB, generation, None)) {
                Saving::Done => {}
                Saving::UnderWay => return None,
                Saving::Lost => return Some(AttemptVerdict::Starved(Starved(String::new()))),
            }
        }
        if generation != self.fs.job.generation {
            return Some(AttemptVerdict::Failed("its folder has moved".to_owned()));
        }
        if let Some(win) = self.fs.records.get(&task) {
            return Some(AttemptVerdict::Beaten(win.clone()));
        }
        let win = Win { provisional: (!held.uses_txn && !routes.all_saved).then_some(generation), ..Win::default() };
        let mut runs = Vec::from_iter(routes.holders.iter().flat_map(|holder| holder.runs.clone()));
        runs.sort_by_key(|run| run.map);
        self.fs.parts.insert(task.index, runs);
        self.fs.records.insert(task, win.clone());
        Some(AttemptVerdict::Committed(win))
    }

    fn finish_map(&mut self, nth: usize, held: &ModelAttempt) -> AttemptVerdict {
        let Assignment { attempt: Attempt { task, generation, number, .. }, run: policy, maybe_won, .. } =
            held.assignment;
        let is_current = generation == self.fs.job.generation;
        let record = self.fs.records.get(&task).filter(|_| is_current).cloned();
        let must_save = held.uses_txn || policy.save;
        if let Some(win) = record.filter(|_| maybe_won || must_save || policy.recompute.is_some()) {
            return AttemptVerdict::Beaten(win);
        }
        let fingerprint = self.random.random_range(0..3);
        let mut win = printed(policy.recompute.map_or(number, |wanted| wanted.attempt), fingerprint);
        win.output_bytes = fingerprint.min(1);
        let is_wanted = policy.recompute.map(|wanted| wanted.fingerprint == fingerprint);
        match is_wanted {
            Some(false) if held.uses_txn => return AttemptVerdict::Mismatched(String::new()),
            None if must_save && (!is_current || self.fs.seal.is_some()) => return AttemptVerdict::Stopped,
            None if must_save => win = self.fs.records.entry(task).or_insert(win.saved()).clone(),
            _ => {}
        }
        self.workers[nth].job_runs.push((task.index, Arc::new(win.clone())));
        match is_wanted {
            None => AttemptVerdict::Committed(win),
            Some(true) if policy.save && self.fs.save(generation, task.index, &win) => {
                AttemptVerdict::Recomputed(win.saved())
            }
            Some(_) => AttemptVerdict::Recomputed(win),
        }
    }

    fn strike(&mut self, nth: usize) {
        match self.random.random_range(0..6) {
            0 => self.take_over(),
            1 => self.workers[nth].enrolment = None,
            2 => self.workers[nth].frozen_until = self.steps + self.random.random_range(0..3000),
            fault => {
                let restarted = ModelWorker { process: self.steps.into(), ..ModelWorker::default() };
                let enrolment = std::mem::replace(&mut self.workers[nth], restarted).enrolment;
                enrolment.filter(|_| fault > 3).into_iter().for_each(|it| self.step(|board| board.give_up(it)));
            }
        }
    }
}

/// Returns the generation in which the job ended.
fn play(seed: u64) -> Generation {
    let mut scenario = Scenario::new(&[]);
    scenario.admit_stages(
        JOB,
        "ann",
        &format!("map.command = 'cat'\nreduce = {{ command = 'cat', tasks = {REDUCES} }}"),
    );
    let job = scenario.board.jobs[&JOB].job.clone();
    let mut world = World {
        random: StdRng::seed_from_u64(seed),
        board: scenario.board,
        now: scenario.now,
        term: TERM,
        steps: 0,
        pending_steps: vec![UnfinishedIo::ReadPast],
        fs: Filesystem { job, seal: None, records: BTreeMap::new(), parts: BTreeMap::new() },
        workers: Default::default(),
        has_ended: false,
    };
    // Slow attempts get duplicates, and are still running when silent workers are suspected.
    let (fault_gap, work_gap) = (world.random.random_range(10..200), *[1, 3, 30].choose(&mut world.random).unwrap());
    while !world.has_ended {
        world.steps += 1;
        assert!(world.steps < STEPS_MAX, "the job never ends");
        let nth = world.random.random_range(0..WORKERS);
        match world.random.random_range(0..6) {
            _ if world.steps < STEPS_WITH_FAULTS * work_gap && world.random.random_ratio(1, fault_gap * work_gap) => {
                world.strike(nth)
            }
            0 => {
                world.now.instant = world.now.instant + TICK;
                world.step(|board| board.tick(true));
            }
            1 if world.random.random_ratio(1, 4) => world.run_pending_step(),
            _ if world.workers[nth].frozen_until > world.steps => {}
            2 => world.poll(nth),
            3 => world.report(nth),
            4 if world.random.random_ratio(1, work_gap) => world.save(nth),
            5 if world.random.random_ratio(1, work_gap) => world.work(nth),
            _ => {}
        }
    }
    world.fs.job.generation
}

/// `PACTFS_SEEDS` asks for more.
#[test]
fn any_order_of_steps_and_faults_publishes_one_answer() {
    let seeds = std::env::var("PACTFS_SEEDS").map_or(2000, |seeds| seeds.parse().unwrap());
    let play = |seed| std::panic::catch_unwind(|| play(seed)).unwrap_or_else(|_| panic!("with seed {seed}"));
    let fallen_back = (0..seeds).filter(|&seed| play(seed) > Generation(0)).count() as u64;
    assert!(fallen_back > seeds / 10, "only {fallen_back} jobs fell back");
}
