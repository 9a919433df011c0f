//! The board's part of what is known about scripts: the committed table, and what is intended beyond it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use pactfs_host::Instant;
use pactfs_job_api::Resources;
use pactfs_job_api::protocol::Enrolment;
use pactfs_job_api::scripts::{ScriptEnding, ScriptId, ScriptRunId, ScriptState};
use pactfs_types::NodeName;
use tokio::sync::Notify;

use super::gaps::Backfill;
use crate::scripts::events::BodyPlace;
use crate::scripts::lines::{LineId, Lines};
use crate::scripts::switchboard::Switchboard;
use crate::scripts::table::ScriptTable;

const ENDS_SEARCHED_MAX: usize = 10_000;

#[derive(Default)]
pub(crate) struct Scripts {
    pub table: ScriptTable,
    /// Notified when there is something to commit.
    pub wake: Arc<Notify>,
    /// For the caller of a step to take.
    pub deliveries: Vec<Delivery>,
    pub switchboard: Switchboard,
    pub(super) is_loaded: bool,
    pub(super) lines: Lines,
    pub(super) backfill: Backfill,
    pub(super) placed: BTreeMap<ScriptId, PlacedRun>,
    pub(super) by_worker: BTreeSet<(NodeName, ScriptId)>,
    /// The placed runs whose start or end may be yet to commit.
    pub(super) unrecorded: BTreeSet<ScriptId>,
    /// The placed runs that [may wait for other scripts](super::capping).
    pub(super) drivers: BTreeSet<ScriptId>,
    /// Those that the scheduler itself is to cancel.
    pub(super) doomed: BTreeSet<ScriptId>,
    /// The runs that no enrolled worker holds, and how much longer one has to say that it does.
    pub(super) missing: BTreeMap<ScriptId, Duration>,
}

/// A run, from when its worker is chosen until its end has committed.
pub(super) struct PlacedRun {
    /// It counts in this line's share until it has an `ending`.
    pub line: LineId,
    pub worker: NodeName,
    pub process: u64,
    pub needs: Resources,
    pub since: Instant,
    /// Whether it counts in its worker's load.
    pub has_room: bool,
    /// Whether it counts among its worker's victims.
    pub is_preempted: bool,
    /// Whether any scheduler may have told the worker of it.
    pub may_be_known: bool,
    pub ending: Option<ScriptEnding>,
}

/// A run whose worker is to be told of it, once its body has been read.
#[derive(Clone, Copy)]
pub(crate) struct Delivery {
    pub run: ScriptRunId,
    pub to: Enrolment,
    pub body: BodyPlace,
}

impl Scripts {
    /// Up to `count` each that run, that wait, that have just ended, and that have lately failed.
    pub fn sample(&self, count: usize) -> BTreeSet<ScriptId> {
        let state = |id: &ScriptId| self.table.script(*id).state;
        let pending = self.table.unended().filter(|id| state(id) == ScriptState::Pending);
        let failed = self
            .table
            .latest_ended()
            .take(ENDS_SEARCHED_MAX)
            .filter(|id| !matches!(state(id), ScriptState::Completed | ScriptState::Cancelled));
        let unended =
            self.placed.keys().copied().take(count).chain(pending.take(count.min(self.table.counts.pending as usize)));
        unended.chain(failed.take(count)).chain(self.table.latest_ended().take(count)).collect()
    }

    pub(super) fn placed_on(&self, worker: NodeName) -> Vec<ScriptId> {
        self.by_worker.range((worker, ScriptId(0))..=(worker, ScriptId(u64::MAX))).map(|&(_, id)| id).collect()
    }

    /// Whether the table has this very run as running there.
    pub(super) fn is_current(&self, run: ScriptRunId, worker: NodeName) -> bool {
        self.by_worker.contains(&(worker, run.script))
            && self.table.run_id(run.script) == run
            && self.table.script(run.script).is_running()
    }

    pub(super) fn run(&mut self, id: ScriptId) -> &mut PlacedRun {
        self.placed.get_mut(&id).expect("it is placed")
    }
}
