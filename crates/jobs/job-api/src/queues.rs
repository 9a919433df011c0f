//! Queues: how an administrator divides the workers between kinds of work. Jobs and batch scripts share them.

use pactfs_types::format::Since;
use pactfs_types::{Error, NodeName, Result, User};
use serde::{Deserialize, Serialize};

use crate::glob::Glob;

/// For work that names no queue. It always exists, and can be set like any other.
pub const DEFAULT_QUEUE: &str = "default";
pub const WEIGHT_MAX: u32 = 10_000;
const NAME_BYTES_MAX: usize = 64;
const HOSTS_BYTES_MAX: usize = 16 << 10;

/// A queue's settings. Since format 4.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Queue {
    /// A larger one is served first.
    pub priority: i32,
    /// Queues of one priority share the workers in this proportion.
    pub weight: u32,
    /// The most that its work may hold at once.
    pub cores_max: Option<u32>,
    /// If set, only its members and administrators may submit.
    pub group: Option<String>,
    /// Whether its work stops that of lower priorities, rather than wait.
    pub preempts: bool,
    /// The time limit of a script that names none.
    #[serde(default, with = "Since::<8>")]
    pub time_default_s: Option<u64>,
    #[serde(default, with = "Since::<8>")]
    pub time_max_s: Option<u64>,
    /// For one script.
    #[serde(default, with = "Since::<8>")]
    pub memory_max_bytes: Option<u64>,
    /// The most that one user's work may hold at once.
    #[serde(default, with = "Since::<8>")]
    pub cores_each_user: Option<u32>,
    /// The workers that it may use, as [`Hosts`] reads it.
    #[serde(default, with = "Since::<8>")]
    pub hosts: Option<String>,
}

/// Shell patterns with commas between them, for the names of workers or of their machines. One that begins with `!` excludes.
pub struct Hosts {
    included: Vec<Glob>,
    excluded: Vec<Glob>,
}

/// The settings that are to change. Since format 4.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct QueueChange {
    pub priority: Option<i32>,
    pub weight: Option<u32>,
    pub cores_max: Option<Option<u32>>,
    pub group: Option<Option<String>>,
    pub preempts: Option<bool>,
    #[serde(with = "Since::<8>")]
    pub time_default_s: Option<Option<u64>>,
    #[serde(with = "Since::<8>")]
    pub time_max_s: Option<Option<u64>>,
    #[serde(with = "Since::<8>")]
    pub memory_max_bytes: Option<Option<u64>>,
    #[serde(with = "Since::<8>")]
    pub cores_each_user: Option<Option<u32>>,
    #[serde(with = "Since::<8>")]
    pub hosts: Option<Option<String>>,
}

/// A queue, with what its work holds now and waits for. Since format 4.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct QueueStatus {
    pub name: String,
    pub settings: Queue,
    pub slots: u32,
    /// What it has held on average in recent hours.
    pub recent_slots: u32,
    pub tasks_waiting: u64,
    /// If it has `hosts`: the known workers that those name.
    #[serde(default, with = "Since::<8>")]
    pub workers: Option<Vec<NodeName>>,
}

/// Why work that is ready has not started. Since format 4.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Wait {
    /// No worker that is in service could run it, even if idle.
    NoSuchWorker,
    /// It would take its queue past `cores_max`, or its user past `cores_each_user`.
    QueueFull,
    /// Work of a higher priority waits too.
    Priority,
    /// The workers that could run it are busy.
    Resources,
    /// It has been put off after a failure or a conflict.
    Retry,
}

impl Default for Queue {
    fn default() -> Self {
        let (priority, cores_max, group, preempts, hosts) = Default::default();
        let (time_default_s, time_max_s, memory_max_bytes, cores_each_user) = Default::default();
        Self {
            priority,
            weight: 1,
            cores_max,
            group,
            preempts,
            time_default_s,
            time_max_s,
            memory_max_bytes,
            cores_each_user,
            hosts,
        }
    }
}

impl Queue {
    pub fn check_name(name: &str) -> Result<()> {
        let is_plain = name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte));
        if is_plain && name.len() <= NAME_BYTES_MAX && name.starts_with(char::is_alphanumeric) {
            return Ok(());
        }
        Err(Error::invalid(format!(
            "a queue's name has 1 to {NAME_BYTES_MAX} letters and digits, and may have -, _ and . after the first"
        )))
    }

    pub fn admits(&self, user: &User) -> bool {
        user.superuser || self.group.as_ref().is_none_or(|group| user.groups.contains(group))
    }

    pub fn changed(self, change: QueueChange) -> Result<Self> {
        if change.weight.is_some_and(|weight| !(1..=WEIGHT_MAX).contains(&weight)) {
            return Err(Error::invalid(format!("a queue's weight must be between 1 and {WEIGHT_MAX}")));
        }
        change.group.iter().flatten().try_for_each(|group| pactfs_types::check_name(group))?;
        change.hosts.iter().flatten().try_for_each(|hosts| Hosts::new(hosts).map(drop))?;
        let changed = Self {
            priority: change.priority.unwrap_or(self.priority),
            weight: change.weight.unwrap_or(self.weight),
            cores_max: change.cores_max.unwrap_or(self.cores_max),
            group: change.group.unwrap_or(self.group),
            preempts: change.preempts.unwrap_or(self.preempts),
            time_default_s: change.time_default_s.unwrap_or(self.time_default_s),
            time_max_s: change.time_max_s.unwrap_or(self.time_max_s),
            memory_max_bytes: change.memory_max_bytes.unwrap_or(self.memory_max_bytes),
            cores_each_user: change.cores_each_user.unwrap_or(self.cores_each_user),
            hosts: change.hosts.unwrap_or(self.hosts),
        };
        if changed.time_max_s.is_some() && changed.time_default_s > changed.time_max_s {
            return Err(Error::invalid("a queue's --time-default may not be longer than its --time-max"));
        }
        if [changed.time_default_s, changed.time_max_s, changed.memory_max_bytes].contains(&Some(0)) {
            return Err(Error::invalid("a queue's limits of time and memory must be above 0, or `none`"));
        }
        Ok(changed)
    }

    /// Whether it has a setting that format 7 cannot store.
    pub fn has_limits(&self) -> bool {
        let numbers =
            [self.time_default_s, self.time_max_s, self.memory_max_bytes, self.cores_each_user.map(u64::from)];
        numbers.iter().any(Option::is_some) || self.hosts.is_some()
    }
}

impl QueueStatus {
    pub fn may_use(&self, worker: NodeName) -> bool {
        self.workers.as_ref().is_none_or(|workers| workers.contains(&worker))
    }
}

impl Hosts {
    pub fn new(list: &str) -> Result<Self> {
        let mistake = |why: &str| Error::invalid(format!("--hosts {list:.80}: {why}"));
        let mut sets = list.split('[').skip(1).map(|rest| rest.split(']').next().unwrap_or_default());
        let is_of_numbers =
            |set: &str| set.contains(',') || set.split('-').any(|it| it.len() > 1 && it.parse::<u32>().is_ok());
        if sets.any(is_of_numbers) {
            return Err(mistake("brackets stand for one character, as in a shell; write node0[1-9],node1[0-6]"));
        }
        if list.len() > HOSTS_BYTES_MAX {
            return Err(mistake("it is too long; use * for names that are alike"));
        }
        let mut hosts = Self { included: Vec::new(), excluded: Vec::new() };
        for item in list.split(',').map(str::trim) {
            let (globs, pattern) =
                item.strip_prefix('!').map_or((&mut hosts.included, item), |it| (&mut hosts.excluded, it));
            if pattern.is_empty() || pattern.contains(char::is_whitespace) {
                return Err(mistake("write patterns with commas between them, or `none`"));
            }
            globs.push(Glob::new(pattern).map_err(mistake)?);
        }
        Ok(hosts)
    }

    pub fn has(&self, worker: &str, machine: &str) -> bool {
        let any = |globs: &[Glob]| globs.iter().any(|glob| glob.matches(worker) || glob.matches(machine));
        (self.included.is_empty() || any(&self.included)) && !any(&self.excluded)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn hosts_name_workers_or_machines_and_slurms_ranges_are_not_misread() {
        let chosen = |list| {
            [("w1", "gpu01"), ("w2", "gpu02"), ("w3", "cpu01")].map(|(w, m)| Hosts::new(list).unwrap().has(w, m))
        };
        assert_eq!(chosen("gpu*"), [true, true, false]);
        assert_eq!(chosen("!gpu*"), [false, false, true]);
        assert_eq!(chosen("gpu0[1-9], w3,!w2"), [true, false, true]);
        assert!(["gpu[01-16]", "gpu[1,3]", "", "a b", "gpu["].into_iter().all(|list| Hosts::new(list).is_err()));
    }
}
