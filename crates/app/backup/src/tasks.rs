//! Structured concurrency: tasks that end with whoever waits for them.

use anyhow::Result;
use tokio::task::JoinSet;

pub fn spawn<T, F>(work: F) -> impl Future<Output = Result<T>> + Send + use<T, F>
where
    T: Send + 'static,
    F: Future<Output = Result<T>> + Send + 'static,
{
    let mut task = JoinSet::from_iter([work]);
    async move { task.join_next().await.expect("there is one")? }
}

/// Gives the results in order, or the first error.
pub async fn run_all<T, F>(at_once: usize, work: impl IntoIterator<Item = F>) -> Result<Vec<T>>
where
    T: Send + 'static,
    F: Future<Output = Result<T>> + Send + 'static,
{
    let (mut work, mut running, mut done) = (work.into_iter().enumerate(), JoinSet::new(), Vec::new());
    loop {
        for (at, next) in work.by_ref().take(at_once - running.len()) {
            running.spawn(async move { next.await.map(|value| (at, value)) });
        }
        let Some(result) = running.join_next().await else { break };
        done.push(result??);
    }
    done.sort_unstable_by_key(|(at, _)| *at);
    Ok(done.into_iter().map(|(_, value)| value).collect())
}
