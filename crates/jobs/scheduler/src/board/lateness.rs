//! What attempts' times show of their stages, of their workers' [speeds](crate::fleet::speed), and of the whole cluster.

use std::time::Duration;

use pactfs_job_api::job::AttemptId;
use pactfs_job_api::protocol::{AttemptVerdict, Ending};
use rustc_hash::FxHashSet;

use super::live::Live;
use super::{Board, REVIEW_GAP};
use crate::fleet::speed::{LAGGING_PACE_MIN, Lateness};
use crate::policy::stragglers::StragglerCandidate;

/// An attempt says nothing of its worker if the cluster was held up for more than this part of its time.
const HELD_UP_SHARE_MAX: u32 = 4;

impl Board {
    pub(super) fn candidate(&self, live: &Live) -> StragglerCandidate {
        let (now, speed) = (self.now.instant, &self.fleet.workers[&live.worker].speed);
        let (moved_bytes, cpu_ms) = live.work_by(now);
        StragglerCandidate {
            elapsed: live.fetching() + (now - live.since),
            asleep_for: live.asleep_since.map(|since| now - since),
            size: self.jobs[&live.attempt.job].size(live.attempt.task, moved_bytes, cpu_ms),
            workers_pace: if speed.lags() { speed.pace() } else { 1.0 },
        }
    }

    /// A late attempt counts before it has ended, since it may take hours, or lose to its duplicate.
    pub(super) fn review_speeds(&mut self) {
        let lateness_of = |live: &Live| {
            let (candidate, pace) = (self.candidate(live), self.jobs[&live.attempt.job].pace(live.attempt.task.stage));
            Some((live.attempt.id, pace.lateness_so_far(&candidate, self.slowdown.factor())?, candidate))
        };
        let busy = self.live.values().filter(|live| live.asleep_since.is_none() && !live.doubted && !live.told_to_stop);
        let overrunning = Vec::from_iter(busy.filter_map(lateness_of));
        let late = overrunning.iter().filter(|(_, lateness, _)| lateness.unexplained >= LAGGING_PACE_MIN);
        let workers_late = FxHashSet::from_iter(late.map(|(id, ..)| self.live[id].worker)).len();
        if workers_late > 1 && workers_late * 3 > self.fleet.workers.len() {
            self.held_up += REVIEW_GAP;
        } else {
            for (id, lateness, StragglerCandidate { elapsed, workers_pace, .. }) in overrunning {
                // What it has taken so far is only a lower bound, which must not speak for a worker that is known to be slower.
                if self.live[&id].is_sampled || lateness.unexplained >= LAGGING_PACE_MIN.max(workers_pace) {
                    self.note_sample(id, lateness, elapsed);
                }
            }
        }
        self.fleet.review_speeds(self.now.instant);
    }

    fn note_sample(&mut self, id: AttemptId, lateness: Lateness, time: Duration) {
        let live = self.live.get_mut(&id).expect("live");
        let job = &self.jobs[&live.attempt.job];
        let is_fair = lateness.unexplained <= 1.0
            || live.is_sampled
            || job.pace(live.attempt.task.stage).is_settled(job.live_attempts);
        if is_fair && (self.held_up - live.held_up_before) * HELD_UP_SHARE_MAX <= time {
            let speed = &mut self.fleet.workers.get_mut(&live.worker).expect("a worker outlasts its attempts").speed;
            speed.note(id, !std::mem::replace(&mut live.is_sampled, true), lateness, time, self.now.instant);
        }
    }

    pub(super) fn learn_from(&mut self, id: AttemptId, Ending { verdict, duration, usage, .. }: &Ending) {
        let (now, workers, live) = (self.now.instant, self.fleet.workers.len(), &self.live[&id]);
        let (task, name, time) = (live.attempt.task, live.worker, live.fetching() + *duration);
        let job = self.jobs.get_mut(&live.attempt.job).expect("a job outlasts its attempts");
        let health = &mut self.fleet.workers.get_mut(&name).expect("a worker outlasts its attempts").health;
        let size = job.size(task, usage.moved_bytes.max(live.work.moved_bytes), usage.cpu_ms);
        let ratio = job.pace(task.stage).ratio_to_expected(time, size);
        let is_slow = ratio.and_then(|ratio| self.slowdown.accuses(ratio, time));
        match verdict {
            AttemptVerdict::Committed(_) | AttemptVerdict::Recomputed(_) => {
                self.congestion.note_commit();
                job.exclusions.note_commit(name);
                job.last_commit = Some(now);
                health.note_commit();
                is_slow.into_iter().for_each(|is_slow| health.note_time(time, is_slow, now));
                let lateness = job.pace(task.stage).lateness(time, size, self.slowdown.factor());
                if health.sickness.is_none() {
                    job.note_pace(task.stage, time, size);
                }
                // One worker's many late attempts must not pass for everybody's.
                if let Some(ratio) = ratio.filter(|_| !health.has_slow_streak()) {
                    self.slowdown.note(ratio);
                }
                lateness.into_iter().for_each(|lateness| self.note_sample(id, lateness, time));
            }
            AttemptVerdict::Beaten(_) | AttemptVerdict::Stopped
                if is_slow == Some(true) && live.asleep_since.is_none() =>
            {
                health.note_time(time, true, now);
            }
            AttemptVerdict::Failed(_) => job.exclusions.note_failure(name, workers, now),
            AttemptVerdict::CutShort(_) | AttemptVerdict::Interrupted(_) => {
                job.exclusions.note_trouble(name, now);
                health.note_trouble(&job.job.user.name, now);
            }
            _ => {}
        }
    }
}
