//! The sending side of the push-based shuffle. A holder that has a job's [`PushPlan`] sends each partition of its runs to the home
//! of that reduce, as maps end. It stops at the first request of a reduce, which fetches whatever has not been pushed.
//!
//! Nothing depends on a push, so none is repeated, and a home that fails or refuses one gets no more.

use std::ops::Range;

use futures::{StreamExt, stream};
use pactfs_job_api::runs::{Home, PushPlan, RunId};
use rustc_hash::FxHashSet;

use crate::cut::Cut;
use crate::job_runs::JobRuns;

/// About the most that is under way at once, to all homes. If reduces begin meanwhile, those bytes are sent twice.
const UNDER_WAY_BYTES: u64 = 4 << 20;
const HOMES_AT_ONCE_MAX: u64 = 16;
/// One partition of one run is never divided, and is left to be fetched if it is larger than this.
const PIECE_BYTES_MAX: u64 = 16 << 20;

/// Consecutive partitions of some runs, on their way to a home.
pub(crate) struct Push<'a> {
    pub home: &'a Home,
    pub runs: &'a [RunId],
    pub reduces: Range<usize>,
    pub cuts: Vec<Cut>,
}

/// Pushes runs as they come, until it has pushed `inbox_bytes`. That is as much as a worker has room to receive, so that few pushes
/// are refused. `send` returns whether the home has taken one.
pub(crate) async fn push_runs<'a, F: Future<Output = bool> + 'a>(
    job_runs: &JobRuns,
    plan: &'a PushPlan,
    mut homes: Vec<&'a Home>,
    inbox_bytes: u64,
    send: impl Fn(Push<'_>) -> F,
) {
    let (mut pushed, mut bytes_max) = (FxHashSet::default(), inbox_bytes);
    let share_bytes = inbox_bytes / plan.pushers_max().max(1) as u64;
    while !homes.is_empty() && bytes_max > 0 {
        let (mut runs, mut bytes) = (job_runs.held(), 0);
        runs.retain(|run| {
            let is_taken = !pushed.contains(run) && bytes < bytes_max;
            bytes += if is_taken { run.bytes } else { 0 };
            is_taken
        });
        let bytes_per_home = bytes / plan.homes.len() as u64;
        if runs.is_empty() || bytes_per_home < plan.push_bytes_min {
            job_runs.has_grown.notified().await;
            continue;
        }
        let at_once = (UNDER_WAY_BYTES / bytes_per_home.max(1)).clamp(1, HOMES_AT_ONCE_MAX) as usize;
        let pushes = Vec::from_iter(homes.iter().map(|&home| push_to(job_runs, plan, home, &runs, share_bytes, &send)));
        homes =
            stream::iter(pushes).buffer_unordered(at_once).collect::<Vec<_>>().await.into_iter().flatten().collect();
        bytes_max = bytes_max.saturating_sub(bytes);
        pushed.extend(runs);
    }
}

/// Halves the runs, and then the partitions, until each push is small enough, and within `share_bytes`. Returns the home if it
/// has taken them all.
async fn push_to<'a, F: Future<Output = bool>>(
    job_runs: &JobRuns,
    plan: &PushPlan,
    home: &'a Home,
    runs: &[RunId],
    share_bytes: u64,
    send: impl Fn(Push<'_>) -> F,
) -> Option<&'a Home> {
    let mut unsent = vec![(runs, home.reduces.clone())];
    while let Some((runs, reduces)) = unsent.pop() {
        let bytes_max = if runs.len() == 1 && reduces.len() == 1 { PIECE_BYTES_MAX } else { UNDER_WAY_BYTES };
        let partitions = plan.partitions.get(reduces.clone())?.to_vec();
        let cuts = job_runs.cut(runs, partitions, bytes_max.min(share_bytes)).await.ok()?;
        let middle = reduces.start.midpoint(reduces.end);
        if cuts.iter().all(Cut::is_enclosed) {
            send(Push { home, runs, reduces, cuts }).await.then_some(())?;
        } else if runs.len() > 1 {
            unsent.extend(runs.chunks(runs.len().div_ceil(2)).map(|half| (half, reduces.clone())));
        } else if reduces.len() > 1 {
            unsent.extend([(runs, reduces.start..middle), (runs, middle..reduces.end)]);
        }
    }
    Some(home)
}
