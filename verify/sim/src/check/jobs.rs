//! Exactly once: a job's output and its effects must be those of one execution of each task.
//!
//! It judges only what users can read, against the record of what commands did. Reduces copy their input to their parts,
//! so the output shows which execution of each map they all read.

use std::collections::BTreeMap;

use pactfs_job_api::{AttemptOutcome, AttemptReport, JobState, JobStatus, Stage};

use crate::jobs::{Execution, JobPlan, JobRecord, MAX_ATTEMPTS, OutputParts};

type JobsVerdict<T = ()> = Result<T, String>;
type StageAndTask = (Stage, u32);

/// `effects` is the content of the file in which commands record themselves.
pub fn check(
    plan: &JobPlan,
    record: &JobRecord,
    parts: Option<&OutputParts>,
    effects: &[u8],
    timeline: &[AttemptReport],
) -> JobsVerdict {
    let jobs = Vec::from_iter(record.told.values().filter(|job| job.name == plan.name));
    jobs.iter().try_for_each(|job| check_end(plan, job, &record.executions))?;
    if jobs.len() != 1 && plan.doomed.is_none() && plan.cancelled_after.is_none() {
        return Err(format!("its submissions made {} jobs", jobs.len()));
    }

    let mut changed = BTreeMap::new();
    for line in lines(effects) {
        let found = line.parse().ok().and_then(|number: usize| Some((number, record.executions.get(number)?)));
        let (number, execution) =
            found.filter(|(_, it)| !it.fails).ok_or(format!("{line:?} is no success's effect"))?;
        if let Some(other) = changed.insert((&*execution.job_id, execution.task), number) {
            return Err(format!("executions {other} and {number} of {:?} both took effect", execution.task));
        }
    }
    match (&Vec::from_iter(jobs.iter().filter(|job| job.state == JobState::Published))[..], parts) {
        ([], None) => Ok(()),
        ([job], Some(parts)) => {
            Judge { plan, job_id: &job.id, executions: &record.executions, changed, timeline }.check_output(parts)
        }
        (published, _) => Err(format!("it is published {} times, with the output {parts:?}", published.len())),
    }
}

/// No fault may fail or cancel a job.
fn check_end(plan: &JobPlan, job: &JobStatus, executions: &[Execution]) -> JobsVerdict {
    let doomed_executions = executions.iter().filter(|it| it.job_id == job.id && Some(it.task) == plan.doomed).count();
    match job.state {
        JobState::Failed if doomed_executions < MAX_ATTEMPTS => Err(format!("it failed: {:?}", job.error)),
        JobState::Cancelled if plan.cancelled_after.is_none() => Err("it is cancelled".into()),
        _ => Ok(()),
    }
}

struct Judge<'a> {
    plan: &'a JobPlan,
    job_id: &'a str,
    executions: &'a [Execution],
    /// The execution of each task whose change is in the filesystem.
    changed: BTreeMap<(&'a str, StageAndTask), usize>,
    timeline: &'a [AttemptReport],
}

impl Judge<'_> {
    fn check_output(&self, parts: &OutputParts) -> JobsVerdict {
        let JobPlan { maps, reduces, has_setup, .. } = *self.plan;
        if has_setup {
            self.check_winner((Stage::Setup, 0), |_| true)?;
        }
        let (last_stage, tasks) = if reduces > 0 { (Stage::Reduce, reduces) } else { (Stage::Map, maps) };
        if !parts.keys().cloned().eq((0..tasks).map(|task| format!("part-{task:05}"))) {
            return Err(format!("{tasks} tasks left {:?}", parts.keys()));
        }
        for (task, part) in (0..).zip(parts.values()) {
            self.check_winner((last_stage, task), |stdout| stdout == part)?;
        }
        if reduces > 0 { self.check_shuffle(parts) } else { Ok(()) }
    }

    fn check_shuffle(&self, parts: &OutputParts) -> JobsVerdict {
        let (mut by_map, mut reduce_of_key) = (BTreeMap::<&str, Vec<&str>>::new(), BTreeMap::new());
        for (reduce, part) in parts.values().enumerate() {
            let fields = |line| {
                let (key, value) = str::split_once(line, '\t')?;
                Some((key, value.split_once(' ')?.0, line))
            };
            let fed = lines(part).skip(1).map(fields).collect::<Option<Vec<_>>>();
            let fed = fed.filter(|fed| fed.is_sorted_by_key(|(key, ..)| *key));
            for (key, map, line) in fed.ok_or_else(|| format!("reduce {reduce} was fed {part:?}"))? {
                by_map.entry(map).or_default().push(line);
                if *reduce_of_key.entry(key).or_insert(reduce) != reduce {
                    return Err(format!("key {key} went to two reduces"));
                }
            }
        }
        if self.plan.is_sorted && !reduce_of_key.values().is_sorted() {
            return Err(format!("its parts are not in order: {reduce_of_key:?}"));
        }
        for map in 0..self.plan.maps {
            let read = sorted(by_map.remove(&*map.to_string()).unwrap_or_default());
            let checked = self.check_winner((Stage::Map, map), |stdout| sorted(lines(stdout).collect()) == read);
            checked.map_err(|why| format!("{why}; the reduces read {read:?}"))?;
        }
        if by_map.is_empty() { Ok(()) } else { Err(format!("no map printed {by_map:?}")) }
    }

    /// One execution must have printed what counted, and have made the task's only change, or none if there is none.
    fn check_winner(&self, task: StageAndTask, counted: impl Fn(&[u8]) -> bool) -> JobsVerdict {
        let changed = self.changed.get(&(self.job_id, task)).copied();
        let is_winner = |&(number, it): &(usize, &Execution)| {
            let succeeded = it.job_id == self.job_id && it.task == task && !it.fails;
            succeeded && it.changes.then_some(number) == changed && counted(&it.stdout)
        };
        let winners = Vec::from_iter(self.executions.iter().enumerate().filter(is_winner).map(|(_, it)| it.attempt));
        if winners.is_empty() {
            return Err(format!("no one execution of {task:?} gave both its output and its effect, {changed:?}"));
        }
        // A map that feeds reduces may win with no transaction.
        if task.0 == Stage::Map && self.plan.reduces > 0 { Ok(()) } else { self.check_timeline(task, &winners) }
    }

    /// The timeline must call the winner committed, and no loser. The winner has one of the numbers in `winners`.
    fn check_timeline(&self, task: StageAndTask, winners: &[u32]) -> JobsVerdict {
        let lines = Vec::from_iter(self.timeline.iter().filter(|it| (it.stage, it.task) == task));
        let committed = Vec::from_iter(lines.iter().filter(|it| it.outcome == AttemptOutcome::Committed));
        // A job that falls back has reduces commit again.
        let is_right = (committed.len() == 1 || task.0 == Stage::Reduce)
            && committed.iter().any(|it| winners.contains(&it.attempt));
        let told = Vec::from_iter(lines.iter().map(|it| (it.attempt, it.outcome, &it.reason)));
        if is_right {
            Ok(())
        } else {
            Err(format!("one of attempts {winners:?} won {task:?}, but its timeline is {told:?}"))
        }
    }
}

fn lines(text: &[u8]) -> impl Iterator<Item = &str> {
    str::from_utf8(text).unwrap_or("not text").lines()
}

fn sorted(mut lines: Vec<&str>) -> Vec<&str> {
    lines.sort_unstable();
    lines
}
