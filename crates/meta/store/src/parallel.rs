//! Sharing a large flush, or thousands of seeks, among a few threads. Less work, and so any in the simulator, starts none.

use std::num::NonZero;
use std::sync::LazyLock;
use std::thread;

use parking_lot::Mutex;

/// Fewer take little longer than starting a thread.
const ROWS_PER_THREAD_MIN: usize = 4096;
/// Half of the cores are left to the commits.
static THREADS_MAX: LazyLock<usize> =
    LazyLock::new(|| (thread::available_parallelism().map_or(1, NonZero::get) / 2).clamp(2, 4));

/// For as much work as flushing so many rows.
pub fn threads_for(rows: usize) -> usize {
    (rows / ROWS_PER_THREAD_MIN).clamp(1, *THREADS_MAX)
}

/// Begins the jobs in their order, on this thread and others, and returns their results in any order.
pub fn map<J, R: Send>(threads: usize, jobs: impl Iterator<Item = J> + Send, work: impl Fn(J) -> R + Sync) -> Vec<R> {
    let jobs = Mutex::new(jobs);
    let take_jobs = || Vec::from_iter(std::iter::from_fn(|| jobs.lock().next()).map(&work));
    thread::scope(|scope| {
        // If the machine refuses a thread, the others do its share.
        let start = |_| thread::Builder::new().name("store".into()).spawn_scoped(scope, take_jobs).ok();
        let helpers: Vec<_> = (1..threads).filter_map(start).collect();
        let mut results = take_jobs();
        for helper in helpers {
            results.extend(helper.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic)));
        }
        results
    })
}
