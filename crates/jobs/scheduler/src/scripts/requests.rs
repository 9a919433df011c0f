//! Admission control for scripts: whether a user's request becomes an event.

use std::sync::Arc;

use pactfs_job_api::Resources;
use pactfs_job_api::scripts::{
    ARRAY_SIZE_MAX, Condition, Dependency, SCRIPT_BYTES_MAX, ScriptAction, ScriptId, ScriptSpec, ScriptStatus,
};
use pactfs_net::formats;
use pactfs_types::{Error, Format, Identity, Result, Role, wire};
use rustc_hash::FxHashMap;

use super::dependencies::Awaited;
use super::events::{BodyPlace, ScriptEvent, ScriptSubmission};
use super::selection::Selection;
use super::shape::Shape;
use super::table::{ScriptTable, back_to_singleton};

/// Limits on the scripts that have not ended, which bound the scheduler's memory and its log.
const USER_WEIGHT_MAX: u64 = 250_000;
const TOTAL_WEIGHT_MAX: u64 = 1_000_000;
/// Each is a line, and placing takes time for each line.
const USER_SHAPES_MAX: usize = 1000;
/// A script counts once more for each of these.
const SPEC_BYTES_PER_WEIGHT: u64 = 1 << 10;
const BODY_BYTES_PER_WEIGHT: u64 = 64 << 10;
const NAMESAKES_PER_WEIGHT: usize = 16;
const SPEC_BYTES_MAX: u64 = 128 << 10;
const LOOKS_MAX: u64 = 20_000;

/// A submission that has passed the checks which need no table.
#[derive(Clone)]
pub(crate) struct CheckedSpec {
    pub spec: Arc<ScriptSpec>,
    indexes: Vec<u32>,
    weight: u64,
}

/// Makes the events for one batch's requests.
pub(crate) struct Admission<'a> {
    table: &'a ScriptTable,
    /// The one in force.
    pub format: Format,
    next_id: ScriptId,
    /// What this batch adds.
    weights: FxHashMap<Identity, u64>,
    submitted: Vec<Arc<ScriptSubmission>>,
    /// How many scripts this batch has made or looked at.
    looks: u64,
}

impl CheckedSpec {
    pub fn new(mut spec: ScriptSpec, body_bytes: usize) -> Result<Self> {
        let indexes = spec.array.as_mut().map(|array| std::mem::take(&mut array.indexes)).unwrap_or_default();
        let are_sound = indexes.is_sorted_by(|a, b| a < b) && indexes.last().is_some_and(|&last| last < ARRAY_SIZE_MAX);
        let spec_bytes = wire::encode(&spec).len() as u64;
        let mistake = if spec.array.as_ref().is_some_and(|array| !are_sound || array.running_max == Some(0)) {
            format!("an array needs rising indexes below {ARRAY_SIZE_MAX}, and any limit after % must be 1 or more")
        } else if !(1..=Resources::CORES_MAX).contains(&spec.needs.cores) {
            format!("a script needs from 1 to {} cores", Resources::CORES_MAX)
        } else if spec.dependencies.singleton && spec.dependencies.any {
            "singleton cannot be joined to other dependencies by ?".to_owned()
        } else if spec.is_interactive && (spec.requeue || spec.array.is_some()) {
            "an interactive script runs once".to_owned()
        } else if !spec.folder.starts_with('/') {
            "a script's folder must be an absolute path".to_owned()
        } else if spec_bytes > SPEC_BYTES_MAX {
            format!("a script's names, paths and dependencies may take {} KiB", SPEC_BYTES_MAX >> 10)
        } else if body_bytes > SCRIPT_BYTES_MAX {
            format!("a script with its arguments and environment may take {} MiB", SCRIPT_BYTES_MAX >> 20)
        } else {
            let share_of_body = (body_bytes / indexes.len().max(1)) as u64;
            // The tasks of an array share one list of dependencies.
            let shared_bytes = wire::encode(&spec.dependencies).len() as u64;
            let own_bytes = spec_bytes - shared_bytes + shared_bytes / indexes.len().max(1) as u64;
            let weight = 1 + own_bytes / SPEC_BYTES_PER_WEIGHT + share_of_body / BODY_BYTES_PER_WEIGHT;
            return Ok(Self { spec: Arc::new(spec), indexes, weight });
        };
        Err(Error::invalid(mistake))
    }
}

impl<'a> Admission<'a> {
    pub fn new(table: &'a ScriptTable) -> Self {
        Self {
            table,
            format: formats::in_force(),
            next_id: ScriptId(table.last_id.0 + 1),
            weights: FxHashMap::default(),
            submitted: Vec::new(),
            looks: 0,
        }
    }

    /// Whether further requests should wait for the next batch, so that the board is not held for long.
    pub fn has_taken_long(&self) -> bool {
        self.looks > LOOKS_MAX
    }

    pub fn submit(
        &mut self,
        submitter: &Identity,
        CheckedSpec { spec, indexes, weight }: CheckedSpec,
        body: BodyPlace,
        nonce: u64,
        submitted_ms: u64,
    ) -> Result<ScriptEvent> {
        let namesakes = if spec.dependencies.singleton { self.namesakes(submitter, &spec.name) } else { Vec::new() };
        let weight = weight + (namesakes.len() / NAMESAKES_PER_WEIGHT / indexes.len().max(1)) as u64;
        let awaited = self.awaited(&spec)?.and(namesakes);
        let shape = self.check_shape(submitter, &spec)?;
        let submission = ScriptSubmission {
            shape,
            id: self.next_id,
            submitter: submitter.clone(),
            spec,
            indexes,
            body,
            submitted_ms,
            weight,
        };
        self.make_room(submitter, weight * u64::from(submission.count()))?;
        (self.next_id, self.looks) = (submission.range().end, self.looks + u64::from(submission.count()));
        let submission = Arc::new(submission);
        self.submitted.push(submission.clone());
        Ok(ScriptEvent::Submitted { nonce, submission, awaited })
    }

    /// What a singleton waits for.
    fn namesakes(&mut self, submitter: &Identity, name: &str) -> Vec<Dependency> {
        let of_batch = self.submitted.iter().rev().inspect(|_| self.looks += 1);
        let of_batch = of_batch.filter(|it| it.is_called(&submitter.name, name));
        let earlier = of_batch.chain(self.table.namesakes_before(&submitter.name, name, self.next_id));
        // An earlier release, to which the cluster may go back, hands nothing over when a singleton is cancelled.
        let namesakes = match self.format >= Format(9) {
            true => back_to_singleton(earlier),
            false => earlier.map(|it| Dependency { condition: Condition::AfterAny, on: it.id.into() }).collect(),
        };
        self.looks += namesakes.len() as u64;
        namesakes
    }

    pub fn act(
        &mut self,
        caller: &Identity,
        which: &Selection,
        action: ScriptAction,
        nonce: u64,
    ) -> Result<ScriptEvent> {
        let mut scripts = Vec::new();
        let candidates = which.candidates(self.table, ScriptId(0)).map(|id| self.table.status(id));
        for script in candidates.inspect(|_| self.looks += 1).filter(|script| which.admits(script)) {
            match check_owner(caller, &script) {
                Ok(()) if action == ScriptAction::Requeue && (!script.spec.requeue || script.state.is_final()) => {
                    return Err(Error::invalid(format!(
                        "job {} has ended, or may not be requeued",
                        script.reference()
                    )));
                }
                Ok(()) => scripts.push(script.id),
                Err(_) if which.filter.ids.is_empty() => {}
                Err(denied) => return Err(denied),
            }
        }
        let action = match action {
            ScriptAction::Signal(it) | ScriptAction::KeptSignal(it) => {
                if formats::in_force() >= Format(7) {
                    ScriptAction::KeptSignal(it)
                } else {
                    ScriptAction::Signal(it)
                }
            }
            other => other,
        };
        Ok(ScriptEvent::Acted { nonce, action, scripts })
    }

    fn awaited(&self, spec: &ScriptSpec) -> Result<Awaited> {
        let mut awaited = Awaited::new(&spec.dependencies);
        for dependency in awaited.undecided() {
            let (on, condition) = (dependency.on, dependency.condition);
            // An array that is still known says which indexes it has.
            let is_wrong_index = self.table.resolve(on).is_none() && self.table.milestones(on.id.into()).is_some();
            let is_archived = (1..=self.table.last_id.0).contains(&on.id.0) && !is_wrong_index;
            let decision = match (self.table.milestones(on), condition) {
                (Some(reached), _) => reached.decide(condition),
                (None, Condition::After | Condition::AfterAny) if is_archived => Some(true),
                (None, _) => {
                    let why = if is_archived { "ended too long ago; see sacct" } else { "does not exist" };
                    return Err(Error::invalid(format!("Job dependency problem: job {on} {why}")));
                }
            };
            decision.inspect(|&holds| _ = awaited.strike_off(dependency, holds));
        }
        Ok(awaited)
    }

    fn check_shape(&self, submitter: &Identity, spec: &ScriptSpec) -> Result<u64> {
        let shape = Shape::of(spec).digest();
        match self.table.backlogs.get(submitter).map(|backlog| &backlog.shapes) {
            Some(shapes) if shapes.len() >= USER_SHAPES_MAX && !shapes.contains_key(&shape) => {
                Err(Error::unavailable(format!(
                    "a user's scripts may differ in queue, cores, GPUs or nodes in {USER_SHAPES_MAX} ways; wait for some to end"
                )))
            }
            _ => Ok(shape),
        }
    }

    fn make_room(&mut self, submitter: &Identity, weight: u64) -> Result<()> {
        if self.table.is_crowded_by(&submitter.name) {
            return Err(Error::unavailable("too many of your ended scripts have yet to be archived; try again later"));
        }
        let all = || self.table.backlogs.iter().map(|(key, backlog)| (key, &backlog.weight)).chain(&self.weights);
        let own: u64 = all().filter(|(key, _)| key.name == submitter.name).map(|(_, weight)| weight).sum();
        let total: u64 = all().map(|(_, weight)| weight).sum();
        for (held, limit, whose) in [(own, USER_WEIGHT_MAX, "a user"), (total, TOTAL_WEIGHT_MAX, "the cluster")] {
            if held + weight > limit {
                return Err(Error::unavailable(format!(
                    "{whose} may have {limit} scripts queued, and a large one counts as several; wait for some to end"
                )));
            }
        }
        *self.weights.entry(submitter.clone()).or_default() += weight;
        Ok(())
    }
}

pub(crate) fn is_owner(caller: &Identity, script: &ScriptStatus) -> bool {
    matches!(caller.role, Role::Admin | Role::Scheduler) || caller.name == script.user
}

pub(crate) fn check_owner(caller: &Identity, script: &ScriptStatus) -> Result<()> {
    let refusal = || format!("only {} or an administrator may do that to job {}", script.user, script.reference());
    if is_owner(caller, script) { Ok(()) } else { Err(Error::denied(refusal())) }
}
