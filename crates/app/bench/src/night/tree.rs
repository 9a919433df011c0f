//! A tree of a million files, which someone removes or lists during the night. It must stall nobody.
//!
//! Half of the files are in one folder, and the rest in folders of a thousand. One in ten has a block, so that a
//! removal reaches the datanodes too.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use clap::ValueEnum;
use pactfs_client::Client;
use pactfs_types::FsPath;
use pactfs_types::op::{Detail, IfExists, Op, WriteAt};
use tokio::task::JoinHandle;

use crate::BenchReport;
use crate::parallel::in_parallel;
use crate::space::space;
use crate::synthetic::scaled;
use crate::testbed::Testbed;

const BATCHES: usize = 1000;
const FILES_PER_BATCH: usize = 1000;
const BLOCKS_PER_BATCH: usize = 100;
const CONTENT: &[u8] = b"ACGT\n";
const GROWERS: usize = 8;
const POLL_PAUSE: Duration = Duration::from_millis(100);
const REMOVAL_TIME_MAX: Duration = Duration::from_secs(300);

#[derive(Clone, Copy, Debug, ValueEnum)]
pub enum TreeAction {
    Remove,
    List,
}

pub struct LargeTree {
    client: Client,
    root: FsPath,
    batches: usize,
    action: TreeAction,
    night_is_over: AtomicBool,
}

pub struct RunningAction {
    tree: Arc<LargeTree>,
    /// Yields how long the removal took, or the slowest listing.
    task: JoinHandle<Result<Duration>>,
}

impl LargeTree {
    pub async fn grow(testbed: &Testbed, action: TreeAction, scale: f64) -> Result<Arc<Self>> {
        let (client, root, batches) = (testbed.admin()?, testbed.path("tree"), scaled(BATCHES, scale));
        eprintln!("making a tree of {} files", batches * FILES_PER_BATCH);
        client.mkdir_all(&root.join("wide")?).await?;
        let tree = Arc::new(Self { client, root, batches, action, night_is_over: AtomicBool::new(false) });
        in_parallel(GROWERS, (0..batches).map(|batch| tree.clone().make(batch))).await?;
        Ok(tree)
    }

    async fn make(self: Arc<Self>, batch: usize) -> Result<()> {
        let folder = self.root.join(&if batch.is_multiple_of(2) { "wide".into() } else { format!("run-{batch}") })?;
        let mut change = self.client.change().await?;
        change.push(Op::Mkdir { path: folder.clone(), parents: true, mode: None });
        for file in 0..FILES_PER_BATCH {
            let path = folder.join(&format!("sample-{batch}-{file}"))?;
            change.push(Op::Create { path: path.clone(), if_exists: IfExists::Refuse, mode: None });
            if file < BLOCKS_PER_BATCH {
                change.write(&path, WriteAt::Offset(0), CONTENT.into()).await?;
            }
        }
        Ok(change.apply().await?)
    }

    pub fn start(self: Arc<Self>) -> RunningAction {
        let task = match self.action {
            TreeAction::Remove => tokio::spawn(self.clone().remove()),
            TreeAction::List => tokio::spawn(self.clone().keep_listing()),
        };
        RunningAction { tree: self, task }
    }

    /// Lasts until the tree has been taken apart in the background. The night's own files count too, so this is
    /// when at most a tenth of the tree is left.
    async fn remove(self: Arc<Self>) -> Result<Duration> {
        let (files, start) = ((self.batches * FILES_PER_BATCH) as u64, Instant::now());
        let others = space(&self.client).await?.files - files;
        self.client.remove_tree(&self.root).await?;
        while space(&self.client).await?.files > others + files / 10 {
            ensure!(start.elapsed() < REMOVAL_TIME_MAX, "the removed tree's files are still counted");
            tokio::time::sleep(POLL_PAUSE).await;
        }
        Ok(start.elapsed())
    }

    async fn keep_listing(self: Arc<Self>) -> Result<Duration> {
        let mut slowest = Duration::ZERO;
        while slowest.is_zero() || !self.night_is_over.load(Ordering::Relaxed) {
            let start = Instant::now();
            self.list().await?;
            slowest = slowest.max(start.elapsed());
        }
        Ok(slowest)
    }

    async fn list(&self) -> Result<()> {
        let (mut files, mut bytes) = (0, 0);
        for folder in self.client.list(&self.root, Detail::Names).await? {
            let entries = self.client.list(&self.root.join(&folder.name)?, Detail::Stats).await?;
            files += entries.len();
            bytes += entries.into_iter().filter_map(|entry| entry.stat).map(|stat| stat.size as usize).sum::<usize>();
        }
        let expected = (self.batches * FILES_PER_BATCH, self.batches * BLOCKS_PER_BATCH * CONTENT.len());
        ensure!((files, bytes) == expected, "the tree was listed as {files} files of {bytes} bytes");
        Ok(())
    }
}

impl RunningAction {
    pub async fn finish(self, report: BenchReport) -> Result<BenchReport> {
        self.tree.night_is_over.store(true, Ordering::Relaxed);
        let time = self.task.await??;
        self.tree.client.close().await;
        Ok(report.with("tree_s", time.as_secs_f64()))
    }
}
