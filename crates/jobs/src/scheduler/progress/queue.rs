//! The running stage's tasks that need an attempt, and the order in which they get one.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use pactfs_host::Instant;
use rustc_hash::FxHashMap;

use super::{Chore, JobProgress, Phase};
use crate::Stage;
use crate::job::TaskId;
use crate::scheduler::crew::Place;
use crate::scheduler::fleet::Worker;
use crate::shuffle::Shuffle;

#[derive(Default)]
pub(super) struct Queue {
    waiting: BTreeSet<u32>,
    /// These two only order `waiting`, and may name tasks that have left it.
    retries: VecDeque<u32>,
    by_host: FxHashMap<Arc<str>, VecDeque<u32>>,
    /// Tasks whose only attempts are on suspect workers. They go last, since those may yet speak.
    doubted: BTreeSet<u32>,
}

impl JobProgress {
    pub(super) fn fill_queue(&mut self, stage: Stage) {
        self.queue = Queue::default();
        for (index, task) in (0..self.task_count(stage)).zip(&self.stages[stage as usize].tasks) {
            let is_done = task.won && !(stage == Stage::Map && self.runs.is_lost(index));
            if is_done || !task.live.is_empty() {
                continue;
            }
            if !task.doubted.is_empty() {
                self.queue.doubted.insert(index);
                continue;
            }
            self.queue.waiting.insert(index);
            let map = self.maps.get(index as usize).filter(|_| stage == Stage::Map);
            for host in map.into_iter().flat_map(|map| &map.hosts) {
                self.queue.by_host.entry(host.clone()).or_default().push_back(index);
            }
        }
    }

    pub fn has_waiting_tasks(&self) -> bool {
        matches!(self.phase, Phase::Running(_)) && self.waiting_count() > 0
    }

    pub fn has_undoubted_tasks_waiting(&self) -> bool {
        !self.queue.waiting.is_empty()
    }

    fn waiting_count(&self) -> u32 {
        (self.queue.waiting.len() + self.queue.doubted.len()) as u32
    }

    /// Where its next task may go, given the workers that have room.
    pub fn place(&self, with_room: &[&Worker], now: Instant) -> Option<Place> {
        match self.phase {
            Phase::Running(stage) if self.job.shuffle == Shuffle::Workers => {
                // The tasks that have ended may be the short ones.
                let task_time = self.typical_time(stage).unwrap_or_default().max(now - self.last_ending);
                let rounds = self.waiting_count().div_ceil(self.share.slots.max(1));
                self.crew.place(with_room.iter().map(|worker| worker.name()), task_time.saturating_mul(rounds))
            }
            _ => Some(Place::Anywhere),
        }
    }

    /// A retry if there is one, so that a doomed job fails early; or else a task with input on `host`; or else any.
    pub fn next_task(&mut self, host: &str) -> Option<TaskId> {
        let Phase::Running(stage) = self.phase else { return None };
        let Queue { waiting, retries, by_host, doubted } = &mut self.queue;
        let next_of =
            |queue: &mut VecDeque<u32>| std::iter::from_fn(|| queue.pop_front()).find(|i| waiting.contains(i));
        let index = next_of(retries).or_else(|| next_of(by_host.get_mut(host)?));
        Some(TaskId { stage, index: index.or(waiting.first().copied()).or(doubted.first().copied())? })
    }

    pub fn stop_waiting(&mut self, task: TaskId) {
        if self.phase == Phase::Running(task.stage) {
            self.queue.waiting.remove(&task.index);
            self.queue.doubted.remove(&task.index);
        }
    }

    /// Sees to a task that may have been left with no attempt.
    pub fn retry(&mut self, id: TaskId) -> Option<Chore> {
        let (running, failures_max) = (self.phase == Phase::Running(id.stage), self.job.spec.max_attempts as usize);
        let awaits_runs = id.stage == Stage::Reduce && self.phase == Phase::Running(Stage::Map);
        if !(running || awaits_runs) || !self.may_have(id) || self.is_done(id) || !self.task(id).live.is_empty() {
            return None;
        }
        let task = self.task(id);
        if let Some((_, why)) = task.last_failure.clone().filter(|_| !task.won && task.failures.len() >= failures_max) {
            let times = if failures_max == 1 { "once".to_owned() } else { format!("{failures_max} times") };
            return self.fail_task(id, &format!("failed {times}; the last attempt {why}"));
        }
        let is_doubted = !task.doubted.is_empty();
        if running && is_doubted {
            self.queue.doubted.insert(id.index);
        } else if running && self.queue.waiting.insert(id.index) {
            self.queue.doubted.remove(&id.index);
            self.queue.retries.push_back(id.index);
        }
        None
    }

    pub(super) fn describe(&self, task: TaskId) -> String {
        let name = format!("{} task {}", task.stage, task.index);
        match self.maps.get(task.index as usize).filter(|_| task.stage == Stage::Map) {
            Some(map) => format!("{name} ({})", map.describe()),
            None => name,
        }
    }
}
