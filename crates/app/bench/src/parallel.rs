//! Bounded parallelism: spreading the driver's own work over this machine's cores.

use anyhow::Result;
use futures::{StreamExt, TryStreamExt};

pub(crate) fn cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

/// Runs each piece of work as a task of its own, `at_once` at a time, and returns the results in order.
pub(crate) async fn in_parallel<T, F>(at_once: usize, work: impl IntoIterator<Item = F>) -> Result<Vec<T>>
where
    T: Send + 'static,
    F: Future<Output = Result<T>> + Send + 'static,
{
    let tasks = futures::stream::iter(work.into_iter().enumerate())
        .map(|(index, work)| async move { anyhow::Ok((index, tokio::spawn(work).await??)) });
    let mut results: Vec<(usize, T)> = tasks.buffer_unordered(at_once).try_collect().await?;
    results.sort_unstable_by_key(|&(index, _)| index);
    Ok(results.into_iter().map(|(_, result)| result).collect())
}

/// Runs a long computation where it delays no task.
pub(crate) async fn computing<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> Result<T> {
    Ok(tokio::task::spawn_blocking(work).await?)
}
