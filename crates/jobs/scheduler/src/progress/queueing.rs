//! Longest-task-first ordering: which of the running stage's tasks need an attempt, and in which order they get one.
//!
//! Retries go first, so that a doomed job fails early. Then come the tasks that have not run, the largest first, so that
//! the stage does not end with one long task running alone.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::time::Duration;

use pactfs_host::Instant;
use pactfs_job_api::Stage;
use pactfs_job_api::job::TaskId;
use pactfs_types::NodeName;
use rustc_hash::FxHashMap;

use super::queue::{LargestFirst, Next, TaskQueue};
use super::{DeferredAction, JobPhase, JobProgress};
use crate::policy::retries::WORKERS_RISKED_MAX;
use crate::policy::{crew, slow_workers};

/// Each retry may want different workers, but only the first few are asked.
const LOOK_AHEAD_MAX: usize = 16;

impl JobProgress {
    pub(super) fn fill_queue(&mut self, stage: Stage) {
        self.queue = TaskQueue::default();
        let (mut fresh, mut by_place) = (Vec::new(), FxHashMap::<_, Vec<_>>::default());
        for id in (0..self.task_count(stage)).map(|index| TaskId { stage, index }) {
            if self.is_done(id) || !self.task(id).live.is_empty() {
                continue;
            }
            let task = self.task(id);
            if task.history.is_empty() && task.history.memory_bytes == 0 && task.doubted.is_empty() {
                fresh.push(self.place_in_line(id));
                for at in self.places(id) {
                    by_place.entry(at.clone()).or_default().push(self.place_in_line(id));
                }
            } else {
                self.queue_again(id);
            }
        }
        self.queue.fresh = BTreeSet::from_iter(fresh);
        self.queue.by_place = by_place.into_iter().map(|(at, near)| (at, BTreeSet::from_iter(near))).collect();
    }

    pub fn has_waiting_tasks(&self) -> bool {
        self.waiting_count() > 0
    }

    pub fn has_undoubted_tasks_waiting(&self) -> bool {
        !self.queue.fresh.is_empty() || !self.queue.retries.is_empty()
    }

    pub fn waiting_count(&self) -> u32 {
        let TaskQueue { fresh, retries, doubted, .. } = &self.queue;
        if matches!(self.phase, JobPhase::Running(_)) {
            (fresh.len() + retries.len() + doubted.len()) as u32
        } else {
            0
        }
    }

    /// The pace from which a worker is to get none of its waiting tasks, since they would end sooner elsewhere.
    pub fn pace_max(&self) -> f64 {
        let on_quick_workers = self.live_attempts.saturating_sub(self.live_on_slow_workers + self.doubted_attempts);
        slow_workers::pace_max(self.waiting_count(), on_quick_workers)
    }

    /// Whether it [leads](crate::policy::shares) its user's other jobs.
    pub fn is_leading(&self) -> bool {
        self.job.spec.reduce.is_some() || self.phase == JobPhase::Running(Stage::Setup)
    }

    /// How many waiting tasks `next` stands for.
    pub fn count_of(&self, next: Next) -> u32 {
        if matches!(next, Next::Fresh(_)) { self.queue.fresh.len() as u32 } else { 1 }
    }

    /// Whether another attempt may start beside the live ones, any of which might lose a conflict to it.
    ///
    /// A stage may lose one attempt for each of its tasks, and one more for each that commits. So N tasks take at most 3N
    /// attempts, and if they all conflict they soon run two at a time. A few conflicts change nothing.
    pub fn can_afford_conflicts(&self) -> bool {
        let JobPhase::Running(stage) = self.phase else { return false };
        let ((done, tasks), lost) = (self.tasks_done_of(stage), self.stages[stage as usize].inner_conflicts);
        lost == 0 || self.live_attempts == self.doubted_attempts || lost + self.live_attempts < tasks + done
    }

    /// What it could start now, in the order of preference.
    pub fn next_tasks(&self, now: Instant) -> impl Iterator<Item = Next> {
        let stage = if let JobPhase::Running(stage) = self.phase { Some(stage) } else { None };
        stage.into_iter().flat_map(move |stage| {
            let again = move |index| Next::Again(TaskId { stage, index });
            let retries = self.queue.retries.iter().take_while(move |(due, _)| *due <= now).map(|&(_, index)| index);
            let fresh = self.queue.fresh.first().map(|_| Next::Fresh(stage));
            let doubted = self.queue.doubted.iter().copied().take(LOOK_AHEAD_MAX).map(again);
            retries.take(LOOK_AHEAD_MAX).map(again).chain(fresh).chain(doubted)
        })
    }

    /// The task to run at `place`: one with its input there, unless that would put off a task of twice the size.
    pub fn pick(&self, next: Next, place: &str) -> Option<TaskId> {
        match next {
            Next::Again(task) => Some(task),
            Next::Fresh(stage) => {
                let largest = self.queue.fresh.first()?;
                let near = self.queue.by_place.get(place).and_then(BTreeSet::first);
                let (_, index) = *near.filter(|(bytes, _)| bytes.0 >= largest.0.0 / 2).unwrap_or(largest);
                Some(TaskId { stage, index })
            }
        }
    }

    pub fn keeps_to_crew(&self) -> bool {
        self.job.spec.reduce.is_some() && self.crew.members.len() >= crew::SIZE_GRANTED
    }

    /// Whether its stage would end much sooner with more workers. `at_once` is how many of its tasks run now.
    pub fn may_recruit(&self, at_once: u32, now: Instant) -> bool {
        let JobPhase::Running(stage) = self.phase else { return false };
        // The tasks that have ended may be the short ones.
        let task_time = self.pace(stage).mean_time().unwrap_or_default().max(now - self.last_ending);
        task_time.saturating_mul(self.waiting_count().div_ceil(at_once.max(1))) > crew::wait_max(stage)
    }

    /// Call it after any change, so that the queue knows when it was filled.
    pub fn note_time(&mut self, now: Instant) {
        self.queue.filled.get_or_insert(now);
    }

    pub fn queue_filled(&self) -> Instant {
        self.queue.filled.unwrap_or_default()
    }

    /// For how long the task could have started.
    pub fn time_queued(&mut self, task: TaskId, now: Instant) -> Duration {
        now - self.queue.filled.unwrap_or(now).max(self.task(task).due)
    }

    /// Whether it is a retry that has been due for this long, and has workers to avoid.
    pub fn failed_at_least(&self, next: Next, ago: Duration, now: Instant) -> bool {
        let Next::Again(task) = next else { return false };
        self.known_task(task).is_some_and(|task| task.history.shuns_any() && now - task.due >= ago)
    }

    pub fn stop_waiting(&mut self, task: TaskId) {
        if self.phase != JobPhase::Running(task.stage) || !self.may_have(task) {
            return;
        }
        let (place, due) = (self.place_in_line(task), self.task(task).due);
        if self.queue.fresh.remove(&place) {
            let mut by_place = std::mem::take(&mut self.queue.by_place);
            self.places(task).iter().for_each(|at| _ = by_place.get_mut(at).expect("filled together").remove(&place));
            self.queue.by_place = by_place;
        }
        self.queue.retries.remove(&(due, task.index));
        self.queue.doubted.remove(&task.index);
        self.queue.confined.remove(&task.index);
    }

    /// Sees to a task that may have been left with no attempt.
    pub fn retry(&mut self, id: TaskId) -> Option<DeferredAction> {
        let (running, failures_max) = (self.phase == JobPhase::Running(id.stage), self.job.spec.max_attempts);
        let awaits_runs = id.stage == Stage::Reduce && self.phase == JobPhase::Running(Stage::Map);
        if !(running || awaits_runs) || !self.may_have(id) || self.is_done(id) || !self.task(id).live.is_empty() {
            return None;
        }
        if self.given_up.contains_key(&id) {
            return None;
        }
        // A recomputation that keeps failing makes its job fall back, and only then counts against the map.
        let is_recomputation = id.stage == Stage::Map && self.runs.is_sealed();
        let verdict = self.task(id).history.final_verdict(if is_recomputation { u32::MAX } else { failures_max });
        self.stop_waiting(id);
        match verdict {
            Some(verdict) => return self.fail_task(id, &verdict),
            None if running => self.queue_again(id),
            None => {}
        }
        None
    }

    fn queue_again(&mut self, id: TaskId) {
        let task = self.task(id);
        let (due, is_confined) = (task.due, task.history.lost_workers().len() >= WORKERS_RISKED_MAX);
        if task.doubted.is_empty() {
            self.queue.retries.insert((due, id.index));
            self.queue.confined.extend(is_confined.then_some((id.index, Duration::ZERO)));
        } else {
            self.queue.doubted.insert(id.index);
        }
    }

    /// Counts `time` against each confined task whose workers are all away. Returns one that has waited `limit`.
    pub fn wait_for_lost_workers(
        &mut self,
        time: Duration,
        limit: Duration,
        is_enrolled: impl Fn(&NodeName) -> bool,
    ) -> Option<TaskId> {
        let JobPhase::Running(stage) = self.phase else { return None };
        for (&index, waited) in &mut self.queue.confined {
            let workers = self.stages[stage as usize].tasks[index as usize].history.lost_workers();
            *waited = if workers.iter().any(&is_enrolled) { Duration::ZERO } else { *waited + time };
        }
        self.queue.confined.iter().find(|(_, waited)| **waited >= limit).map(|(&index, _)| TaskId { stage, index })
    }

    pub(super) fn describe(&self, task: TaskId) -> String {
        let name = format!("{} task {}", task.stage, task.index);
        match self.maps.get(task.index as usize).filter(|_| task.stage == Stage::Map) {
            Some(map) => format!("{name} ({})", map.describe()),
            None => name,
        }
    }

    fn place_in_line(&self, task: TaskId) -> LargestFirst {
        (Reverse(self.size(task, 0, 0).planned_bytes), task.index)
    }
}
