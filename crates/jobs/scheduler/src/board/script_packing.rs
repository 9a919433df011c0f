//! Bin packing for scripts: best fit, with scripts that end at about the same time kept together.
//!
//! A worker comes free only when its last script ends. So four scripts of ten hours belong on one worker, and not on four.

use pactfs_job_api::scripts::ScriptId;
use pactfs_types::NodeName;

use super::Board;
use crate::scripts::lines::LineId;
use crate::scripts::timetable::{Timetable, end_ms};

/// So many of the fullest workers that have room are compared.
const COMPARED_MAX: usize = 32;
/// Times are compared in this many steps of the script's own limit.
const STEPS: u64 = 4;
/// No limit counts as this one.
const TIME_LEFT_MS_MAX: u64 = 365 * 86_400_000;

impl Board {
    /// The best of the workers that would start it at once, and that `suits` allows.
    pub(super) fn best_fit(&self, line: LineId, id: ScriptId, suits: impl Fn(NodeName) -> bool) -> Option<NodeName> {
        let (table, now_ms) = (&self.scripts.table, self.now.wall_ms);
        let (needs, counted) = (table.submission(id).spec.needs, &self.scripts.lines.all[&line].shape.counted);
        let time_left = |end_ms: u64| end_ms.saturating_sub(now_ms).min(TIME_LEFT_MS_MAX);
        let own_ms = time_left(end_ms(now_ms, table.time_limit(id))).max(1);
        let misfit = |name: &NodeName| {
            let busy_ms = time_left(self.scripts.backfill.timetables.get(name).map_or(0, Timetable::last_end_ms));
            // First by how much longer the worker would be in use, and then by how much of a longer script's company is lost.
            (own_ms.saturating_sub(busy_ms) * STEPS / own_ms, (busy_ms / own_ms).max(1).ilog2())
        };
        // It could keep a GPU idle for want of a core.
        let has_more = |name: &NodeName| self.fleet.workers[name].counted.iter().any(|(kind, _)| counted.of(kind) == 0);
        let free = || self.vacancies.holding(needs).filter(|&name| self.vacancies.has_free(name, counted));
        let best = |may_have_more: bool| {
            free().filter(|name| has_more(name) == may_have_more && suits(*name)).take(COMPARED_MAX).min_by_key(misfit)
        };
        best(false).or_else(|| best(true))
    }
}
