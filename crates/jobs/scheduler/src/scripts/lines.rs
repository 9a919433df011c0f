//! The ready queues: the scripts that could start now. It is soft state, and follows from the table.
//!
//! A *line* has one user's ready scripts of one queue and about one size, in the order of their ids. Lines compete for room as
//! jobs do, so the cost of placing a script does not grow with the number that wait, and a wide one holds up no narrow one.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::time::Duration;

use pactfs_host::Instant;
use pactfs_job_api::scripts::{PendingReason, ScriptId, ScriptState};
use rustc_hash::{FxHashMap, FxHashSet};

use super::dependencies::Awaited;
use super::events::ScriptSubmission;
use super::shape::Shape;
use super::table::ScriptTable;
use crate::clock::Now;

/// A script whose time has not come is looked at this often, since the wall clock may be set.
const DELAY_STEP: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct LineId(u64);

pub(crate) struct Line {
    pub user: String,
    pub shape: Shape,
    pub ready: BTreeSet<ScriptId>,
    /// Those of them that have a time limit.
    by_limit: BTreeSet<(Duration, Reverse<ScriptId>)>,
}

#[derive(Default)]
pub(crate) struct Lines {
    pub all: FxHashMap<LineId, Line>,
    /// Those that have been made or changed, for the board to take.
    pub changed: BTreeSet<LineId>,
    by_key: FxHashMap<(String, Shape), LineId>,
    made: u64,
    /// Each with the time limit under which it is filed.
    line_of_ready: FxHashMap<ScriptId, (LineId, Option<Duration>)>,
    throttles: FxHashMap<ScriptId, Throttle>,
    alarms: BTreeSet<(Instant, ScriptId)>,
    with_alarms: FxHashSet<ScriptId>,
}

/// The semaphore of an array that has a `%` limit.
#[derive(Default)]
struct Throttle {
    /// Each is ready or running.
    admitted: FxHashSet<ScriptId>,
    waiting: BTreeSet<ScriptId>,
}

impl Line {
    /// The oldest of the scripts whose limit is the longest that is within `time`.
    pub fn longest_within(&self, time: Duration) -> Option<ScriptId> {
        self.by_limit.range(..=(time, Reverse(ScriptId(0)))).next_back().map(|&(_, Reverse(id))| id)
    }
}

impl Lines {
    pub fn line_for(&mut self, ScriptSubmission { submitter, spec, .. }: &ScriptSubmission) -> LineId {
        let id = *self.by_key.entry((submitter.name.clone(), Shape::of(spec))).or_insert_with_key(|(user, shape)| {
            self.made += 1;
            let (ready, by_limit) = Default::default();
            self.all.insert(LineId(self.made), Line { user: user.clone(), shape: shape.clone(), ready, by_limit });
            LineId(self.made)
        });
        self.changed.insert(id);
        id
    }

    pub fn remove(&mut self, id: LineId) {
        self.all.remove(&id).and_then(|line| self.by_key.remove(&(line.user, line.shape)));
    }

    pub fn line_of_ready(&self, id: ScriptId) -> Option<LineId> {
        self.line_of_ready.get(&id).map(|&(line, _)| line)
    }

    /// Takes a script out of its line, if it is in one.
    pub fn take(&mut self, id: ScriptId) {
        if let Some((line, limit)) = self.line_of_ready.remove(&id) {
            let Line { ready, by_limit, .. } = self.all.get_mut(&line).expect("it is not empty");
            ready.remove(&id);
            limit.inspect(|&limit| _ = by_limit.remove(&(limit, Reverse(id))));
            self.changed.insert(line);
        }
    }

    /// Puts a script where it now belongs. One that `is_placed` on a worker belongs in no line.
    pub fn refile(&mut self, table: &ScriptTable, id: ScriptId, is_placed: bool, now: Now) {
        let (script, submission) = (table.script(id), table.submission(id));
        let is_pending = script.state == ScriptState::Pending;
        if let Some(delay) = delay(table, id, now.wall_ms).filter(|_| is_pending)
            && self.with_alarms.insert(id)
        {
            self.alarms.insert((now.instant + delay.min(DELAY_STEP), id));
        }
        let (mut is_ready, mut next) = (is_pending && obstacle(table, id, now.wall_ms).is_none(), None);
        if let Some(limit) = submission.spec.array.as_ref().and_then(|array| array.running_max) {
            let Throttle { admitted, waiting } = self.throttles.entry(submission.id).or_default();
            admitted.remove(&id);
            waiting.remove(&id);
            if is_placed || (is_ready && admitted.len() < limit as usize) {
                admitted.insert(id);
            } else if std::mem::take(&mut is_ready) {
                waiting.insert(id);
            } else if admitted.len() < limit as usize {
                next = waiting.first().copied();
            }
            if admitted.is_empty() && waiting.is_empty() {
                self.throttles.remove(&submission.id);
            }
        }
        if is_ready && !is_placed {
            self.add(table, id)
        } else {
            self.take(id)
        }
        if let Some(next) = next {
            let throttle = self.throttles.get_mut(&submission.id).expect("it has one waiting");
            throttle.waiting.remove(&next);
            throttle.admitted.insert(next);
            self.add(table, next);
        }
    }

    fn add(&mut self, table: &ScriptTable, id: ScriptId) {
        self.take(id);
        let (line, limit) = (self.line_for(table.submission(id)), table.time_limit(id));
        let Line { ready, by_limit, .. } = self.all.get_mut(&line).expect("just found");
        ready.insert(id);
        by_limit.extend(limit.map(|limit| (limit, Reverse(id))));
        self.line_of_ready.insert(id, (line, limit));
    }

    /// A script that is due to be refiled. It may have been archived meanwhile.
    pub fn next_alarm(&mut self, now: Instant) -> Option<ScriptId> {
        self.alarms.first().filter(|(due, _)| *due <= now)?;
        self.alarms.pop_first().map(|(_, id)| id).inspect(|id| _ = self.with_alarms.remove(id))
    }
}

/// What keeps a pending script from starting, apart from its array's limit and the lack of room.
pub(crate) fn obstacle(table: &ScriptTable, id: ScriptId, now_ms: u64) -> Option<PendingReason> {
    match table.awaited(id) {
        _ if table.script(id).is_held => Some(PendingReason::JobHeldUser),
        Awaited::All(_) | Awaited::Any(_) => Some(PendingReason::Dependency),
        Awaited::Impossible => Some(PendingReason::DependencyNeverSatisfied),
        Awaited::Nothing => delay(table, id, now_ms).map(|_| PendingReason::BeginTime),
    }
}

fn delay(table: &ScriptTable, id: ScriptId, now_ms: u64) -> Option<Duration> {
    let due_ms = table.submission(id).spec.begin_ms.max(table.script(id).pause_end_ms(now_ms))?;
    (due_ms > now_ms).then(|| Duration::from_millis(due_ms - now_ms))
}
