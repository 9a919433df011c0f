//! A secondary index of the table's submissions: by user, by name, and by how far they have got. So `squeue --me` looks at
//! nobody else's scripts, and at none of the caller's that have ended.

use std::collections::BTreeSet;

use pactfs_job_api::scripts::{ScriptFilter, ScriptId, ScriptState};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::events::ScriptSubmission;

/// A filter with more users or names than this is treated as if it had none.
const KEYS_MAX: usize = 8;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Phase {
    /// All of its scripts are pending.
    Waiting,
    Begun,
    Ended,
}

/// A run of the index: the hash of a user and a name, of which either may stand for any, and a phase.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Heading(u64, Phase);

#[derive(Default)]
pub(super) struct Lookup(BTreeSet<(Heading, ScriptId)>);

impl Lookup {
    pub fn add(&mut self, submission: &ScriptSubmission, phase: Phase) {
        self.0.extend(keys_of(submission).map(|key| (Heading(key, phase), submission.id)));
    }

    pub fn remove(&mut self, submission: &ScriptSubmission, phase: Phase) {
        keys_of(submission).for_each(|key| _ = self.0.remove(&(Heading(key, phase), submission.id)));
    }

    /// The submissions under these headings, in order.
    pub fn submissions(&self, headings: Vec<Heading>, from: ScriptId) -> impl Iterator<Item = ScriptId> + use<'_> {
        let run = |heading| self.0.range((heading, from)..=(heading, ScriptId(u64::MAX))).map(|&(_, id)| id).peekable();
        let mut runs = Vec::from_iter(headings.into_iter().map(run));
        std::iter::from_fn(move || {
            let next = runs.iter_mut().filter_map(|run| run.peek().copied()).min()?;
            runs.iter_mut().for_each(|run| _ = run.next_if_eq(&next));
            Some(next)
        })
    }

    /// As [`submissions`](Self::submissions), but backwards from just before this one.
    pub fn before(&self, headings: Vec<Heading>, end: ScriptId) -> impl Iterator<Item = ScriptId> + use<'_> {
        let last_before = move |&end: &ScriptId| {
            let last = |&heading| self.0.range((heading, ScriptId(0))..(heading, end)).next_back().map(|&(_, id)| id);
            headings.iter().filter_map(last).max()
        };
        std::iter::successors(Some(end), last_before).skip(1)
    }
}

/// Those under which a script that passes the filter may be.
pub(super) fn headings(filter: &ScriptFilter) -> Vec<Heading> {
    fn each(list: &[String]) -> Vec<Option<&str>> {
        let is_usable = (1..=KEYS_MAX).contains(&list.len());
        if is_usable { list.iter().map(|it| Some(&it[..])).collect() } else { vec![None] }
    }
    let wants = |has: fn(&ScriptState) -> bool| filter.states.is_empty() || filter.states.iter().any(has);
    let phases = [
        wants(|state| *state == ScriptState::Pending).then_some(Phase::Waiting),
        Some(Phase::Begun),
        wants(|state| state.is_final()).then_some(Phase::Ended),
    ];
    let keys =
        each(&filter.users).into_iter().flat_map(|user| each(&filter.names).into_iter().map(move |it| key(user, it)));
    keys.flat_map(|key| phases.into_iter().flatten().map(move |phase| Heading(key, phase))).collect()
}

pub(super) fn unended(user: Option<&str>, name: Option<&str>) -> Vec<Heading> {
    [Phase::Waiting, Phase::Begun].map(|phase| Heading(key(user, name), phase)).into()
}

fn keys_of(submission: &ScriptSubmission) -> impl Iterator<Item = u64> {
    let (user, name) = (Some(&submission.submitter.name[..]), Some(&submission.spec.name[..]));
    [key(None, None), key(user, None), key(None, name), key(user, name)].into_iter()
}

fn key(user: Option<&str>, name: Option<&str>) -> u64 {
    let of_user = user.map_or(0, |user| xxh3_64(user.as_bytes()));
    name.map_or(of_user, |name| xxh3_64_with_seed(name.as_bytes(), !of_user))
}
