//! Randomly drawn jobs: what a run's users submit, what its scripted commands do, and the record of both.
//!
//! Schedulers and workers are the production ones, but for the [`pactfs_worker::Script`] that replaces tasks' processes.

use std::collections::BTreeMap;
use std::sync::Weak;
use std::time::Duration;

use bytes::Bytes;
use pactfs_job_api::{JobStatus, Stage};
use pactfs_types::FsPath;

use crate::dice::Dice;
use crate::readers::ReaderRecord;

/// Commands fail by chance once less than this, so a job fails if a single fault is counted against such a task.
pub const MAX_ATTEMPTS: usize = 3;

#[derive(Debug)]
pub struct JobPlan {
    pub name: String,
    pub submitted_after: Duration,
    pub cancelled_after: Option<Duration>,
    pub has_setup: bool,
    pub maps: u32,
    /// None, if this is 0.
    pub reduces: u32,
    pub is_sorted: bool,
    pub has_duplicates: bool,
    /// A task that always fails.
    pub doomed: Option<(Stage, u32)>,
    pub variety: Variety,
    /// If set, each map prints this many lines of 100 bytes, with keys that seldom repeat.
    pub bulk_lines: Option<u64>,
    pub map_habits: Habits,
    pub reduce_habits: Habits,
}

/// What a map's output depends on.
#[derive(Clone, Copy, Debug)]
pub enum Variety {
    Nothing,
    /// `PACTFS_ATTEMPT`, which a recomputation repeats.
    AttemptNumber,
    /// With this chance, it prints what no other execution does.
    Chance(usize),
}

/// How a stage's commands behave. The chances are in percent, for each execution.
#[derive(Debug)]
pub struct Habits {
    pub takes_ms_max: u64,
    pub straggles: usize,
    pub fails: usize,
    /// The chance that it records itself in the job's file of effects, in its transaction.
    pub changes: usize,
    /// Whether it reads that file first, and so conflicts with the others.
    pub contends: bool,
}

/// One run of one command. Its number is its place in [`JobRecord::executions`].
#[derive(Debug)]
pub struct Execution {
    pub job_id: String,
    pub task: (Stage, u32),
    pub attempt: u32,
    pub fails: bool,
    pub changes: bool,
    pub stdout: Bytes,
    /// Lives until the command ends or is stopped.
    #[cfg_attr(not(test), expect(dead_code, reason = "only a script asks"))]
    pub running: Weak<()>,
}

#[derive(Default)]
pub struct JobRecord {
    pub executions: Vec<Execution>,
    /// By id, what users were last told. A name that failed or was cancelled gets a new job when it is submitted again.
    pub told: BTreeMap<String, JobStatus>,
    /// By name, the parts that were first seen in its output.
    pub outputs: BTreeMap<String, OutputParts>,
    /// By name, the jobs that have no [`JobPlan`].
    pub readers: BTreeMap<String, ReaderRecord>,
}

pub type OutputParts = BTreeMap<String, Bytes>;

impl JobPlan {
    /// A wide job has enough maps and reduces for relays, if there are enough workers.
    pub fn draw(dice: &Dice, number: usize, trouble: Duration, is_wide: bool) -> Self {
        let (maps, reduces) = match is_wide {
            true => (dice.within(40..=60) as u32, dice.within(24..=30) as u32),
            false => (dice.spread(1..=12) as u32, dice.pick(&[0, 1, 2, 3, 3, 5, 8, 8])),
        };
        let last_task = if reduces > 0 { (Stage::Reduce, reduces - 1) } else { (Stage::Map, maps - 1) };
        Self {
            name: format!("job{number}"),
            submitted_after: trouble.mul_f64(dice.below(80) as f64 / 100.0),
            cancelled_after: dice.percent(8).then(|| dice.millis(10..=5000)),
            has_setup: dice.percent(15),
            maps,
            reduces,
            is_sorted: dice.percent(40),
            has_duplicates: dice.percent(85),
            doomed: dice.percent(6).then(|| dice.pick(&[(Stage::Map, 0), last_task])),
            variety: dice.pick(&[Variety::Nothing, Variety::AttemptNumber, Variety::Chance(30), Variety::Chance(100)]),
            bulk_lines: None,
            map_habits: Habits::draw(dice, maps),
            reduce_habits: Habits::draw(dice, reduces),
        }
    }

    pub fn path(&self, name: &str) -> FsPath {
        format!("/{}/{name}", self.name).parse().expect("it is a path")
    }

    pub fn spec(&self) -> String {
        let Self { name, reduces, has_duplicates, .. } = self;
        let mut spec =
            format!("name = '{name}'\ninput = ['/{name}/in']\nformat = 'each-line'\noutput = '/{name}/out'\n");
        spec += &format!("max_attempts = {MAX_ATTEMPTS}\nduplicates = {has_duplicates}\n[map]\ncommand = 'map'\n");
        if self.has_setup {
            spec += "[setup]\ncommand = 'setup'\n";
        }
        if *reduces > 0 {
            let partition = if self.is_sorted { "range" } else { "hash" };
            spec += &format!("[reduce]\ncommand = 'reduce'\ntasks = {reduces}\npartition = '{partition}'\n");
        }
        spec
    }
}

impl Habits {
    fn draw(dice: &Dice, tasks: u32) -> Self {
        Self {
            takes_ms_max: dice.pick(&[20, 300, 1500, 4000]),
            straggles: dice.pick(&[0, 0, 10, 30]),
            fails: dice.pick(&[0, 0, 10, 50]),
            changes: dice.pick(&[0, 0, 20, 50, 100]),
            contends: tasks <= 5 && dice.percent(30),
        }
    }
}
