//! A Zipfian workload: calls on files drawn with a chance in inverse proportion to their rank. The ranks are scattered
//! over the tree.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use futures::FutureExt;
use pactfs_client::Client;
use pactfs_types::FsPath;
use pactfs_types::op::Detail;

use super::fill::{NumberedFiles, SUFFIX};
use crate::parallel::in_parallel;

const CALLERS: usize = 512;
/// A caller that churns keeps this many files, so that each lives long enough to reach the store's disk.
const CHURNED_FILES: usize = 512;

#[derive(Clone, Copy)]
pub enum TrafficKind {
    Stat,
    Create,
    /// Of files that are drawn evenly, which defeats the caches.
    EvenStat,
    /// Moves each caller's own file from folder to folder.
    Rename,
    /// Creates files and removes the oldest, so that the namespace keeps its size however long this goes on.
    Churn,
}

pub struct Traffic {
    tree: Arc<NumberedFiles>,
    files: usize,
    calls: AtomicU64,
}

impl Traffic {
    pub fn new(tree: Arc<NumberedFiles>, files: usize) -> Arc<Self> {
        Arc::new(Self { tree, files, calls: AtomicU64::new(0) })
    }

    /// Has every caller do `work` flat out for as long as `event` takes.
    pub async fn during<T>(
        self: &Arc<Self>,
        clients: &[Client],
        work: TrafficKind,
        event: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let is_over = Arc::new(AtomicBool::new(false));
        let callers = clients.iter().cycle().take(CALLERS);
        let callers = callers.map(|client| self.clone().call(client.clone(), work, is_over.clone()));
        let event = async { event.await.inspect(|_| is_over.store(true, Ordering::Relaxed)) };
        Ok(tokio::try_join!(in_parallel(CALLERS, callers), event)?.1)
    }

    /// The seconds that `event` takes, and the calls a second meanwhile.
    pub async fn time(&self, event: impl Future<Output = Result<()>>) -> Result<(f64, f64)> {
        let (start, before) = (Instant::now(), self.calls.load(Ordering::Relaxed));
        event.await?;
        let seconds = start.elapsed().as_secs_f64();
        Ok((seconds, (self.calls.load(Ordering::Relaxed) - before) as f64 / seconds))
    }

    /// The calls a second over the next `time`.
    pub async fn rate(&self, time: Duration) -> Result<f64> {
        Ok(self.time(tokio::time::sleep(time).map(Ok)).await?.1)
    }

    async fn call(self: Arc<Self>, client: Client, work: TrafficKind, is_over: Arc<AtomicBool>) -> Result<()> {
        let mut churned = VecDeque::new();
        while !is_over.load(Ordering::Relaxed) {
            let rank = (self.files as f64).powf(rand::random()) as usize;
            let file = rank * 1_000_000_007 % self.files;
            match work {
                TrafficKind::Stat => self.stat(&client, file).await?,
                TrafficKind::Create => _ = self.create_beside(&client, file).await?,
                TrafficKind::EvenStat => self.stat(&client, rand::random_range(0..self.files)).await?,
                TrafficKind::Rename => match churned.pop_front() {
                    None => churned.push_back(self.create_beside(&client, file).await?),
                    Some(own) => {
                        churned.push_back(self.path_beside(file)?);
                        client.rename(&own, &churned[0]).await?;
                    }
                },
                TrafficKind::Churn if churned.len() < CHURNED_FILES => {
                    churned.push_back(self.create_beside(&client, file).await?);
                }
                TrafficKind::Churn => client.remove(&churned.pop_front().expect("it is full")).await?,
            }
            self.calls.fetch_add(1, Ordering::Relaxed);
        }
        Ok(())
    }

    async fn stat(&self, client: &Client, file: usize) -> Result<()> {
        let path = self.tree.file(file)?;
        ensure!(client.stat(&path).await?.size == self.tree.size(file), "{path} has the wrong size");
        Ok(())
    }

    /// A new name, next to that of `file`.
    fn path_beside(&self, file: usize) -> Result<FsPath> {
        Ok(format!("{}.{:x}", self.tree.file(file)?, rand::random::<u64>()).parse()?)
    }

    async fn create_beside(&self, client: &Client, file: usize) -> Result<FsPath> {
        let path = self.path_beside(file)?;
        client.create(&path).await?;
        Ok(path)
    }

    /// The seconds to list the first folder.
    pub async fn list_s(&self, client: &Client) -> Result<f64> {
        let (folder, start) = (self.tree.folder(0)?, Instant::now());
        let entries = client.list(&folder, Detail::Names).await?;
        let made = entries.iter().filter(|entry| entry.name.ends_with(SUFFIX)).count();
        ensure!(made == self.files.min(self.tree.folder_files), "{folder} has the wrong names");
        Ok(start.elapsed().as_secs_f64())
    }
}
