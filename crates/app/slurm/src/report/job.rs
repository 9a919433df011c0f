//! One line of a report on scripts, and the values that several commands show of it.

use std::collections::BTreeMap;
use std::ops::Deref;

use pactfs_job_api::scripts::{ScriptState, ScriptStatus};

use crate::syntax::{array, memory, moment};

/// A script, or several waiting tasks of one array.
#[derive(Clone)]
pub struct Job {
    status: ScriptStatus,
    indexes: Vec<u32>,
    now_ms: u64,
}

/// With `folds`, the tasks of an array that wait for the same reason share a line.
pub fn lines(scripts: Vec<ScriptStatus>, folds: bool) -> Vec<Job> {
    let (mut jobs, mut folded, now_ms) = (Vec::<Job>::new(), BTreeMap::new(), moment::now_ms());
    for status in scripts {
        let job = Job { indexes: Vec::from_iter(status.task.map(|task| task.index)), status, now_ms };
        let task = job.task.filter(|_| folds && job.state == ScriptState::Pending);
        match task.map(|task| *folded.entry((task.array, job.reason())).or_insert(jobs.len())) {
            Some(first) if first < jobs.len() => jobs[first].indexes.extend(job.indexes),
            _ => jobs.push(job),
        }
    }
    jobs
}

pub fn or_null(text: &str) -> String {
    if text.is_empty() { "(null)" } else { text }.to_owned()
}

impl Job {
    pub fn label(&self) -> String {
        match self.indexes.len() {
            0 | 1 => self.reference().to_string(),
            _ => format!("{}_[{}]", self.reference().id, self.indexes()),
        }
    }

    pub fn indexes(&self) -> String {
        match (self.indexes.len(), self.spec.array.as_ref().and_then(|array| array.running_max)) {
            (0, _) => "N/A".into(),
            (2.., Some(limit)) => format!("{}%{limit}", array::show(&self.indexes)),
            _ => array::show(&self.indexes),
        }
    }

    pub fn elapsed_seconds(&self) -> u64 {
        self.started_ms.map_or(0, |start| self.ended_ms.unwrap_or(self.now_ms).saturating_sub(start) / 1000)
    }

    pub fn limit(&self, show: fn(u64) -> String) -> String {
        self.limit_less(0, show)
    }

    pub fn limit_less(&self, seconds: u64, show: fn(u64) -> String) -> String {
        self.spec.time_limit.map_or("UNLIMITED".into(), |limit| show(limit.as_secs().saturating_sub(seconds)))
    }

    /// When it ended, or else when it must.
    pub fn end_ms(&self) -> Option<u64> {
        self.ended_ms.or_else(|| self.started_ms?.checked_add(self.spec.time_limit?.as_millis().try_into().ok()?))
    }

    pub fn reason(&self) -> String {
        let name = match (self.status.reason, self.state) {
            (Some(reason), _) => return format!("{reason:?}"),
            (_, ScriptState::Failed) if !self.message.is_empty() => "JobLaunchFailure",
            (_, ScriptState::Failed) => "NonZeroExitCode",
            (_, ScriptState::Timeout) => "TimeLimit",
            (_, ScriptState::NodeFail) => "NodeDown",
            (_, ScriptState::OutOfMemory) => "OutOfMemory",
            _ => "None",
        };
        name.to_owned()
    }

    /// Nothing for another user's, whose folder is hidden.
    pub fn log(&self, path: fn(&ScriptStatus) -> String) -> String {
        if self.spec.folder.is_empty() { String::new() } else { path(self) }
    }

    pub fn exit_code(&self) -> String {
        format!("{}:{}", self.exit.code, self.exit.signal)
    }

    pub fn node(&self, otherwise: &str) -> String {
        self.worker.as_deref().unwrap_or(otherwise).to_owned()
    }

    /// Slurm's "trackable resources".
    pub fn tres(&self) -> String {
        let needs = self.spec.needs;
        let memory = (needs.memory_bytes > 0).then(|| format!(",mem={}", memory::show(needs.memory_bytes)));
        let counted = self.spec.counted.iter().map(|(name, count)| format!(",gres/{name}={count}"));
        format!("cpu={}{},node=1{}", needs.cores, memory.unwrap_or_default(), String::from_iter(counted))
    }
}

impl Deref for Job {
    type Target = ScriptStatus;

    fn deref(&self) -> &ScriptStatus {
        &self.status
    }
}

#[cfg(test)]
mod tests {
    use pactfs_job_api::scripts::{ArrayTask, ScriptId};

    use super::*;

    #[test]
    fn only_the_waiting_tasks_of_an_array_share_a_line() {
        let task = |index| ScriptStatus {
            task: Some(ArrayTask { array: ScriptId(7), index, count: 4, index_min: 0, index_max: 3 }),
            state: if index == 1 { ScriptState::Running } else { ScriptState::Pending },
            ..ScriptStatus::default()
        };
        let labels = |folds| Vec::from_iter(lines((0..4).map(task).collect(), folds).iter().map(Job::label));
        assert_eq!(labels(true), ["7_[0,2-3]", "7_1"]);
        assert_eq!(labels(false), ["7_0", "7_1", "7_2", "7_3"]);
    }
}
