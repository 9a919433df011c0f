//! The table of scripts: all that the committed events say of those that have not been archived.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use pactfs_job_api::ScriptCounts;
use pactfs_job_api::scripts::{
    Condition, Dependency, MIN_JOB_AGE, ScriptId, ScriptRef, ScriptRunId, ScriptSpec, ScriptState, ScriptStatus,
};
use pactfs_types::Identity;
use pactfs_types::delegation::Warrant;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::answers::Answers;
use super::compaction::BodyMoves;
use super::dependencies::{Awaited, Milestones};
use super::events::{BodyPlace, RunGrant, ScriptBatch, ScriptEvent, ScriptSubmission};
use super::lookup::{self, Heading, Lookup, Phase};
use super::script::ScriptRecord;

/// Beyond this, ended scripts are archived before [`MIN_JOB_AGE`].
const ENDED_WEIGHT_MAX: u64 = 500_000;
/// In one checkpoint. Its history is built in memory, at about 1 KiB for each unit of weight at most.
const ARCHIVED_WEIGHT_MAX: u64 = 200_000;
/// While the table is crowded, a user with more than this of the ended scripts may add no others.
const USER_ENDED_WEIGHT_MAX: u64 = 50_000;

#[derive(Default)]
pub(crate) struct ScriptTable {
    pub(super) scripts: BTreeMap<ScriptId, ScriptRecord>,
    submissions: BTreeMap<ScriptId, SubmissionProgress>,
    lookup: Lookup,
    pub last_id: ScriptId,
    pub counts: ScriptCounts,
    answers: Answers,
    /// Each undecided dependency, with a submission that has it.
    dependents: BTreeSet<(Dependency, ScriptId)>,
    pub backlogs: FxHashMap<Identity, Backlog>,
    /// With the time of each end.
    ended: BTreeSet<(u64, ScriptId)>,
    ended_weight: u64,
    /// The same, by user.
    ended_weights: FxHashMap<String, u64>,
}

/// One key's scripts that have not ended.
#[derive(Default)]
pub(crate) struct Backlog {
    pub weight: u64,
    /// How many have each.
    pub shapes: FxHashMap<u64, u32>,
}

/// It counts archived tasks too. Since format 4.
#[derive(Clone, Serialize, Deserialize)]
struct SubmissionProgress {
    submission: Arc<ScriptSubmission>,
    awaited: Awaited,
    begun: u32,
    ended: u32,
    has_failed: bool,
}

/// A whole table, less its indexes. Since format 4.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct TableCheckpoint {
    scripts: Vec<(ScriptId, ScriptRecord)>,
    submissions: Vec<SubmissionProgress>,
    last_id: ScriptId,
    counts: ScriptCounts,
    answers: VecDeque<(u64, u64)>,
}

/// Reading. An id must be of a script that is in the table, unless the answer is an `Option`.
impl ScriptTable {
    pub fn len(&self) -> usize {
        self.scripts.len()
    }

    pub fn has(&self, id: ScriptId) -> bool {
        self.scripts.contains_key(&id)
    }

    /// Whether it can never start, and asked to be cancelled then.
    pub fn is_hopeless(&self, id: ScriptId) -> bool {
        self.submission(id).spec.kill_on_invalid_dependency
            && *self.awaited(id) == Awaited::Impossible
            && self.script(id).state == ScriptState::Pending
    }

    pub fn script(&self, id: ScriptId) -> &ScriptRecord {
        &self.scripts[&id]
    }

    pub fn submission(&self, id: ScriptId) -> &Arc<ScriptSubmission> {
        &self.submissions[&self.script(id).submission].submission
    }

    pub fn time_limit(&self, id: ScriptId) -> Option<Duration> {
        self.script(id).changed_limit.unwrap_or_else(|| self.submission(id).spec.time_limit)
    }

    pub(super) fn awaited(&self, id: ScriptId) -> &Awaited {
        &self.submissions[&self.script(id).submission].awaited
    }

    /// Its current run, or its next.
    pub fn run_id(&self, id: ScriptId) -> ScriptRunId {
        ScriptRunId { script: id, number: self.script(id).restarts }
    }

    pub fn warrant(&self, id: ScriptId, grant: RunGrant) -> Warrant {
        Warrant::for_run(self.run_id(id), self.submission(id).submitter.clone(), grant.secret)
    }

    /// The id or the count with which the request that had this nonce was answered.
    pub fn answer(&self, nonce: u64) -> Option<u64> {
        self.answers.get(nonce)
    }

    pub fn unended(&self) -> impl Iterator<Item = ScriptId> {
        self.scripts.iter().filter(|(_, script)| !script.state.is_final()).map(|(&id, _)| id)
    }

    /// It may give others too.
    pub(super) fn unended_submissions(
        &self,
        user: Option<&str>,
        name: Option<&str>,
    ) -> impl Iterator<Item = &Arc<ScriptSubmission>> + use<'_> {
        self.submissions_under(lookup::unended(user, name), ScriptId(0))
    }

    /// The unended submissions of one user and name that came before `end`, the latest first.
    pub(super) fn namesakes_before<'a>(
        &'a self,
        user: &'a str,
        name: &'a str,
        end: ScriptId,
    ) -> impl Iterator<Item = &'a Arc<ScriptSubmission>> {
        let earlier = self.lookup.before(lookup::unended(Some(user), Some(name)), end);
        earlier.map(|id| &self.submissions[&id].submission).filter(move |it| it.is_called(user, name))
    }

    /// In order, from the one that has the script `from`.
    pub(super) fn submissions_under(
        &self,
        headings: Vec<Heading>,
        from: ScriptId,
    ) -> impl Iterator<Item = &Arc<ScriptSubmission>> {
        let first = self.submissions.range(..=from).next_back().map_or(from, |(&id, _)| id);
        self.lookup.submissions(headings, first).map(|id| &self.submissions[&id].submission)
    }

    pub fn has_work_in(&self, queue: &str) -> bool {
        self.unended_submissions(None, None).any(|submission| submission.spec.queue == queue)
    }

    pub fn latest_ended(&self) -> impl Iterator<Item = ScriptId> {
        self.ended.iter().rev().map(|&(_, id)| id)
    }

    pub fn status(&self, id: ScriptId) -> ScriptStatus {
        let (script, submission) = (self.script(id), self.submission(id));
        let with_limit = |time_limit| Arc::new(ScriptSpec { time_limit, ..ScriptSpec::clone(&submission.spec) });
        ScriptStatus {
            id,
            task: submission.task(id),
            user: submission.submitter.name.clone(),
            spec: script.changed_limit.map_or_else(|| submission.spec.clone(), with_limit),
            state: script.state,
            reason: None,
            exit: script.ending.exit,
            message: script.message().to_owned(),
            restarts: script.restarts,
            worker: script.grant.map(|grant| grant.worker),
            submitted_ms: submission.submitted_ms,
            started_ms: script.started_ms,
            ended_ms: script.ended_ms,
            cpu_ms: script.ending.cpu_ms,
            peak_memory_bytes: script.ending.peak_memory_bytes,
        }
    }

    /// The ids that it means, of which some may not be in the table.
    pub(super) fn resolve(&self, ScriptRef { id, index }: ScriptRef) -> Option<Range<ScriptId>> {
        let only = |id: ScriptId| id..ScriptId(id.0.saturating_add(1));
        let submission = self.submissions.get(&id).map(|progress| &progress.submission);
        match index {
            Some(index) => submission?.id_at(index).map(only),
            None => Some(submission.map_or(only(id), |submission| submission.range())),
        }
    }

    pub(super) fn milestones(&self, of: ScriptRef) -> Option<Milestones> {
        match self.submissions.get(&of.id).filter(|_| of.index.is_none()) {
            Some(&SubmissionProgress { ref submission, begun, ended, has_failed, .. }) => {
                let count = submission.count();
                Some(Milestones { has_begun: begun == count, has_ended: ended == count, has_failed })
            }
            None => self.scripts.get(&self.resolve(of)?.start).map(ScriptRecord::milestones),
        }
    }
}

/// Applying events.
impl ScriptTable {
    /// Returns the scripts that it may have changed.
    pub fn apply(&mut self, batch: &ScriptBatch) -> Vec<ScriptId> {
        let (at_ms, mut changed) = (batch.at_ms, Vec::new());
        for event in &batch.events {
            match event {
                ScriptEvent::Submitted { nonce, submission, awaited } => {
                    self.answers.add(*nonce, submission.id.0);
                    self.submit(submission, awaited.clone());
                    changed.extend(submission.ids());
                }
                ScriptEvent::Acted { nonce, action, scripts } => {
                    self.answers.add(*nonce, scripts.len() as u64);
                    scripts.iter().for_each(|&id| self.change(id, at_ms, &mut changed, |it| it.act(*action, *nonce)));
                }
                &ScriptEvent::SkippedThrough(id) => self.last_id = self.last_id.max(id),
                &ScriptEvent::Started(id, grant) => self.change(id, at_ms, &mut changed, |it| it.start(grant, at_ms)),
                &ScriptEvent::Ended { script, ref ending, has_won } => {
                    let may_requeue = self.submission(script).spec.requeue;
                    self.change(script, at_ms, &mut changed, |it| {
                        it.end_run(ending.clone(), has_won, may_requeue, at_ms)
                    });
                }
            }
        }
        changed
    }

    fn submit(&mut self, submission: &Arc<ScriptSubmission>, awaited: Awaited) {
        assert!(submission.id > self.last_id, "an id is never used again");
        self.last_id = ScriptId(submission.range().end.0 - 1);
        self.counts.pending += u64::from(submission.count());
        let progress =
            SubmissionProgress { submission: submission.clone(), awaited, begun: 0, ended: 0, has_failed: false };
        let undecided = progress.awaited.undecided();
        self.add_submission(progress);
        let script = ScriptRecord::new(submission.id, submission.spec.hold);
        submission.ids().for_each(|id| self.add_script(id, script.clone()));
        // Its own batch may have decided some.
        undecided.into_iter().for_each(|dependency| self.review(dependency, &mut Vec::new()));
    }

    fn add_submission(&mut self, progress: SubmissionProgress) {
        let id = progress.submission.id;
        self.dependents.extend(progress.awaited.undecided().into_iter().map(|dependency| (dependency, id)));
        self.lookup.add(&progress.submission, progress.phase());
        self.submissions.insert(id, progress);
    }

    fn add_script(&mut self, id: ScriptId, script: ScriptRecord) {
        let submission = &self.submissions[&script.submission].submission;
        match script.ended_ms {
            Some(at_ms) => {
                self.ended.insert((at_ms, id));
                self.ended_weight += submission.weight;
                *self.ended_weights.entry(submission.submitter.name.clone()).or_default() += submission.weight;
            }
            None => {
                let backlog = self.backlogs.entry(submission.submitter.clone()).or_default();
                backlog.weight += submission.weight;
                *backlog.shapes.entry(submission.shape).or_default() += 1;
            }
        }
        self.scripts.insert(id, script);
    }

    /// A script that has ended never changes, so it makes no difference whether it has been archived.
    fn change(
        &mut self,
        id: ScriptId,
        at_ms: u64,
        changed: &mut Vec<ScriptId>,
        change: impl FnOnce(&mut ScriptRecord),
    ) {
        let Some(script) = self.scripts.get_mut(&id).filter(|script| !script.state.is_final()) else { return };
        let (former, had_begun, restarts) = (script.state, script.milestones().has_begun, script.restarts);
        change(script);
        changed.push(id);
        *count_of(&mut self.counts, former) -= 1;
        *count_of(&mut self.counts, script.state) += 1;
        self.counts.requeued += u64::from(script.restarts - restarts);

        let reached = script.milestones();
        let progress = self.submissions.get_mut(&script.submission).expect("it outlasts its scripts");
        let (submission, former_phase) = (progress.submission.clone(), progress.phase());
        progress.begun += u32::from(reached.has_begun && !had_begun);
        progress.has_failed |= reached.has_failed;
        if reached.has_ended {
            progress.ended += 1;
            script.ended_ms = Some(at_ms);
            self.ended.insert((at_ms, id));
            self.ended_weight += submission.weight;
            *self.ended_weights.entry(submission.submitter.name.clone()).or_default() += submission.weight;
            let backlog = self.backlogs.get_mut(&submission.submitter).expect("it was counted");
            backlog.weight -= submission.weight;
            let others = backlog.shapes.remove(&submission.shape).expect("it was counted") - 1;
            backlog.shapes.extend((others > 0).then_some((submission.shape, others)));
            if backlog.weight == 0 {
                self.backlogs.remove(&submission.submitter);
            }
        }
        if progress.phase() != former_phase {
            self.lookup.remove(&submission, former_phase);
            self.lookup.add(&submission, progress.phase());
        }
        let as_task = submission.task(id).map(|task| ScriptRef { id: task.array, index: Some(task.index) });
        for on in [id.into(), submission.id.into()].into_iter().chain(as_task) {
            Condition::ALL.into_iter().for_each(|condition| self.review(Dependency { condition, on }, changed));
        }
    }

    /// A singleton stands for the namesakes before it. One that is cancelled leaves those to the singleton that waited for it.
    fn hand_over(&mut self, ended: Dependency, dependent: ScriptId) {
        let Some(progress) = self.submissions.get(&dependent).filter(|it| it.phase() != Phase::Ended) else { return };
        let ScriptSubmission { submitter, spec, .. } = &*progress.submission;
        let stood_for_others =
            self.submissions.get(&ended.on.id).is_none_or(|it| it.submission.spec.dependencies.singleton);
        if !spec.dependencies.singleton || !stood_for_others || !matches!(progress.awaited, Awaited::All(_)) {
            return;
        }
        let earlier = back_to_singleton(self.namesakes_before(&submitter.name, &spec.name, dependent));
        self.dependents.extend(earlier.iter().map(|&dependency| (dependency, dependent)));
        let awaited = &mut self.submissions.get_mut(&dependent).expect("just found").awaited;
        *awaited = std::mem::replace(awaited, Awaited::Nothing).and(earlier);
    }

    /// If it is decided, strikes it off for all who have it.
    fn review(&mut self, dependency: Dependency, changed: &mut Vec<ScriptId>) {
        let all = (dependency, ScriptId(0))..=(dependency, ScriptId(u64::MAX));
        while let Some(&(_, dependent)) = self.dependents.range(all.clone()).next() {
            let Some(holds) = self.milestones(dependency.on).and_then(|it| it.decide(dependency.condition)) else {
                return;
            };
            self.dependents.remove(&(dependency, dependent));
            self.hand_over(dependency, dependent);
            if let Some(progress) = self.submissions.get_mut(&dependent)
                && progress.awaited.strike_off(dependency, holds)
            {
                changed.extend(self.scripts.range(progress.submission.range()).map(|(&id, _)| id));
            }
        }
    }
}

/// Checkpoints.
impl ScriptTable {
    pub fn restore(TableCheckpoint { scripts, submissions, last_id, counts, answers }: TableCheckpoint) -> Self {
        let mut table = Self { last_id, counts, ..Self::default() };
        submissions.into_iter().for_each(|progress| table.add_submission(progress));
        scripts.into_iter().for_each(|(id, script)| table.add_script(id, script));
        answers.into_iter().for_each(|(nonce, answer)| table.answers.add(nonce, answer));
        table
    }

    /// Whether so many have ended that some should be archived now.
    pub fn is_crowded(&self) -> bool {
        self.ended_weight > ENDED_WEIGHT_MAX + ENDED_WEIGHT_MAX / 4
    }

    /// Whether this user's scripts end faster than they are archived.
    pub fn is_crowded_by(&self, user: &str) -> bool {
        self.is_crowded() && self.ended_weights.get(user).is_some_and(|&weight| weight > USER_ENDED_WEIGHT_MAX)
    }

    /// Divides the table into a checkpoint, and the scripts that are to be archived. [Forget](Self::forget) those once they are.
    pub fn checkpoint(&self, now_ms: u64) -> (TableCheckpoint, Vec<ScriptStatus>) {
        let mut weight = self.ended_weight;
        let is_due = |&(at_ms, id): &(u64, ScriptId)| {
            let (is_excess, fits) = (weight > ENDED_WEIGHT_MAX, self.ended_weight - weight < ARCHIVED_WEIGHT_MAX);
            weight -= self.submission(id).weight;
            fits && (is_excess || is_old(at_ms, now_ms))
        };
        let archived = Vec::from_iter(self.ended.iter().copied().take_while(is_due));
        let stays = |(id, script): &(&ScriptId, &ScriptRecord)| {
            script.ended_ms.is_none_or(|at_ms| Some(&(at_ms, **id)) > archived.last())
        };
        let scripts = Vec::from_iter(self.scripts.iter().filter(stays).map(|(&id, script)| (id, script.clone())));
        let by_submission = scripts.chunk_by(|(_, a), (_, b)| a.submission == b.submission);
        let submissions = by_submission.map(|its| self.submissions[&its[0].1.submission].clone()).collect();
        let (last_id, counts, answers) = (self.last_id, self.counts, self.answers.in_order.clone());
        // An array's tasks are not weighed for the dependencies that they share, so those stay out of the history.
        let mut bare_specs = FxHashMap::default();
        let as_archived = |(_, id): (u64, ScriptId)| {
            let mut status = self.status(id);
            if let Some(task) = status.task.filter(|_| !status.spec.dependencies.list.is_empty()) {
                let bare =
                    || Arc::new(ScriptSpec { dependencies: Default::default(), ..ScriptSpec::clone(&status.spec) });
                status.spec = bare_specs.entry((task.array, status.spec.time_limit)).or_insert_with(bare).clone();
            }
            status
        };
        let archived = archived.into_iter().map(as_archived).collect();
        (TableCheckpoint { scripts, submissions, last_id, counts, answers }, archived)
    }

    pub fn move_bodies(&mut self, moves: &BodyMoves) {
        self.submissions.values_mut().for_each(|progress| progress.move_body(moves));
    }

    pub fn forget(&mut self, id: ScriptId) {
        let submission = self.submission(id).clone();
        let at_ms = self.scripts.remove(&id).and_then(|script| script.ended_ms).expect("it has ended");
        self.ended.remove(&(at_ms, id));
        self.ended_weight -= submission.weight;
        *self.ended_weights.get_mut(&submission.submitter.name).expect("it was counted") -= submission.weight;
        if self.scripts.range(submission.range()).next().is_none() {
            self.submissions.remove(&submission.id);
            self.lookup.remove(&submission, Phase::Ended);
            for &dependency in &submission.spec.dependencies.list {
                self.dependents.remove(&(dependency, submission.id));
            }
        }
    }
}

impl SubmissionProgress {
    fn phase(&self) -> Phase {
        match (self.begun, self.ended) {
            (_, ended) if ended == self.submission.count() => Phase::Ended,
            (0, _) => Phase::Waiting,
            _ => Phase::Begun,
        }
    }

    fn move_body(&mut self, moves: &BodyMoves) {
        if let Some(&place) = moves.get(&self.submission.body) {
            Arc::make_mut(&mut self.submission).body = place;
        }
    }
}

impl TableCheckpoint {
    /// Those of the scripts that may yet run.
    pub fn bodies_needed(&self) -> impl Iterator<Item = BodyPlace> {
        let unended = self.submissions.iter().filter(|progress| progress.ended < progress.submission.count());
        unended.map(|progress| progress.submission.body)
    }

    pub fn move_bodies(&mut self, moves: &BodyMoves) {
        self.submissions.iter_mut().for_each(|progress| progress.move_body(moves));
    }
}

/// What a singleton waits for, given its unended namesakes with the latest first. The latest singleton waits for all before it.
pub(super) fn back_to_singleton<'a>(namesakes: impl Iterator<Item = &'a Arc<ScriptSubmission>>) -> Vec<Dependency> {
    let mut awaited = Vec::new();
    for namesake in namesakes {
        awaited.push(Dependency { condition: Condition::AfterAny, on: namesake.id.into() });
        if namesake.spec.dependencies.singleton {
            break;
        }
    }
    awaited
}

/// Whether a script that ended then is now shown only as history.
pub(super) fn is_old(ended_ms: u64, now_ms: u64) -> bool {
    u128::from(now_ms.saturating_sub(ended_ms)) > MIN_JOB_AGE.as_millis()
}

fn count_of(counts: &mut ScriptCounts, state: ScriptState) -> &mut u64 {
    match state {
        ScriptState::Pending => &mut counts.pending,
        ScriptState::Running | ScriptState::Completing => &mut counts.running,
        ScriptState::Completed => &mut counts.completed,
        ScriptState::Cancelled => &mut counts.cancelled,
        ScriptState::Failed | ScriptState::Timeout | ScriptState::NodeFail | ScriptState::OutOfMemory => {
            &mut counts.failed
        }
    }
}
