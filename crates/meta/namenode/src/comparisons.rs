//! The comparisons of the name-replicas that `pactfs fsck` has asked for.
//!
//! One reads every row, so it may take any time. It therefore runs by itself and its caller polls it, and no request waits for long.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::FutureExt;
use futures::channel::oneshot;
use futures::future::Shared;
use pactfs_host::{Host, Instant, Task};
use pactfs_replica::Leadership;
use pactfs_types::Result;
use pactfs_types::block_manager::POLL_WAIT;
use pactfs_types::coordinator::Comparison;
use parking_lot::Mutex;

/// One that nobody has asked after for this long is dropped at the next request.
const ABANDONED_AFTER: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(crate) struct Comparisons {
    runs: Mutex<BTreeMap<u64, Run>>,
}

struct Run {
    last_asked: Instant,
    outcome: Shared<oneshot::Receiver<Result<Comparison>>>,
    _task: Task,
}

impl Comparisons {
    /// Begins the comparison `id` unless it is known. Returns `None` if it has yet to end.
    pub async fn poll(&self, host: &Host, leadership: &Leadership, id: u64) -> Result<Option<Comparison>> {
        let outcome = {
            let (now, mut runs) = (host.now(), self.runs.lock());
            runs.retain(|&other, run| other == id || now - run.last_asked < ABANDONED_AFTER);
            let run = runs.entry(id).or_insert_with(|| {
                let (leadership, (done, outcome)) = (leadership.clone(), oneshot::channel());
                let task = host.spawn(async move { _ = done.send(leadership.compare_replicas().await) });
                Run { last_asked: now, outcome: outcome.shared(), _task: task }
            });
            run.last_asked = now;
            run.outcome.clone()
        };
        host.timeout(POLL_WAIT, outcome).await.ok().and_then(|outcome| outcome.ok()).transpose()
    }
}
