//! Selecting scripts by a user's filter.

use std::collections::BTreeSet;

use pactfs_job_api::scripts::{ScriptFilter, ScriptId, ScriptRef, ScriptStatus};

use super::lookup::headings;
use super::table::{ScriptTable, is_old};

/// A filter whose lists are sorted, since they may be long.
#[derive(Clone)]
pub(crate) struct Selection {
    pub filter: ScriptFilter,
    now_ms: u64,
}

impl Selection {
    pub fn new(mut filter: ScriptFilter, caller: &str, now_ms: u64) -> Self {
        filter.users.extend(filter.own.then(|| caller.to_owned()));
        [&mut filter.users, &mut filter.names, &mut filter.queues].into_iter().for_each(|list| list.sort_unstable());
        filter.ids.sort_unstable();
        filter.states.sort_unstable();
        Self { filter, now_ms }
    }

    pub fn admits(&self, script: &ScriptStatus) -> bool {
        let ScriptFilter { ids, names, users, own: _, states, queues, since_ms, until_ms, history } = &self.filter;
        let references: [ScriptRef; 3] = [script.id.into(), script.reference(), script.reference().id.into()];
        references.iter().any(|reference| allows(ids, reference))
            && allows(names, &script.spec.name)
            && allows(users, &script.user)
            && allows(states, &script.state)
            && allows(queues, &script.spec.queue)
            && until_ms.is_none_or(|until_ms| script.submitted_ms <= until_ms)
            && script.ended_ms.is_none_or(|at_ms| Some(at_ms) >= *since_ms && (*history || !is_old(at_ms, self.now_ms)))
    }

    /// The scripts in the table that it may admit, in order from `from`.
    pub fn candidates<'a>(
        &self,
        table: &'a ScriptTable,
        mut from: ScriptId,
    ) -> impl Iterator<Item = ScriptId> + use<'a> {
        let named = self.filter.ids.iter().filter_map(|&reference| table.resolve(reference));
        let named = BTreeSet::from_iter(named.map(|range| (range.start, range.end)));
        let found = self.filter.ids.is_empty().then(|| table.submissions_under(headings(&self.filter), from));
        let found = found.into_iter().flatten().map(|submission| (submission.id, submission.range().end));
        named.into_iter().chain(found).flat_map(move |(start, end)| {
            let unseen = start.max(from)..end.max(from);
            from = unseen.end;
            table.scripts.range(unseen).map(|(&id, _)| id)
        })
    }
}

fn allows<T: Ord>(sorted: &[T], value: &T) -> bool {
    sorted.is_empty() || sorted.binary_search(value).is_ok()
}
