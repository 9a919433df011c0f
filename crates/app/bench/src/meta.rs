//! Metadata rates: one transaction a call, in one hot folder and spread over many. The worse layout counts.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Instant;

use anyhow::{Result, ensure};
use pactfs_client::Client;
use pactfs_types::FsPath;
use pactfs_types::op::{Detail, Kind};

use crate::BenchReport;
use crate::parallel::in_parallel;
use crate::synthetic::scaled;
use crate::testbed::Testbed;

const CALLERS: usize = 512;
const CLIENTS: usize = 32;
const FILES: usize = 200_000;
const STATS_PER_FILE: usize = 5;
const LONE_CALLS: usize = 2000;

#[derive(Clone, Copy)]
enum MetaCall {
    Create,
    Stat,
    Rename,
}

struct MetaFolders {
    root: FsPath,
    folders: usize,
    files: usize,
}

pub async fn run(testbed: &Testbed, scale: f64) -> Result<BenchReport> {
    let clients = (0..CLIENTS).map(|_| testbed.admin()).collect::<Result<Vec<_>>>()?;
    let lone = MetaFolders { root: testbed.path("lone"), folders: 1, files: scaled(LONE_CALLS, scale) };
    clients[0].mkdir_all(&lone.folder(0)?).await?;
    let (lone_create_us, lone_stat_us) = tokio::spawn(lone.latencies_us(clients[0].clone())).await??;
    eprintln!("one caller: {lone_create_us:.0} µs for a create, {lone_stat_us:.0} µs for a stat");
    let mut rates = Vec::new();
    for folders in [1, CALLERS] {
        let tree =
            Arc::new(MetaFolders { root: testbed.path(&format!("{folders}")), folders, files: scaled(FILES, scale) });
        for folder in 0..folders {
            clients[folder % CLIENTS].mkdir_all(&tree.folder(folder)?).await?;
        }
        let create = tree.rate(&clients, MetaCall::Create, tree.files).await?;
        let stat = tree.rate(&clients, MetaCall::Stat, tree.files * STATS_PER_FILE).await?;
        let rename = tree.rate(&clients, MetaCall::Rename, tree.files).await?;
        tree.check(&clients[0]).await?;
        eprintln!("{folders:3} folders: {create:.0} creates, {stat:.0} stats, {rename:.0} renames a second");
        rates.push([create, stat, rename]);
    }
    testbed.clean_up(&clients[0]).await?;
    let worse = |call: MetaCall| rates.iter().map(|rates| rates[call as usize]).fold(f64::INFINITY, f64::min);
    Ok(BenchReport::new("create_per_s", worse(MetaCall::Create))
        .with("stat_per_s", worse(MetaCall::Stat))
        .with("rename_per_s", worse(MetaCall::Rename))
        .with("lone_create_us", lone_create_us)
        .with("lone_stat_us", lone_stat_us))
}

impl MetaFolders {
    fn folder(&self, file: usize) -> Result<FsPath> {
        Ok(self.root.join(&format!("d{}", file % self.folders))?)
    }

    fn file(&self, prefix: char, file: usize) -> Result<FsPath> {
        Ok(format!("{}/d{}/{prefix}{file}", self.root, file % self.folders).parse()?)
    }

    async fn call(&self, client: &Client, call: MetaCall, number: usize) -> Result<()> {
        let path = self.file('a', number % self.files)?;
        match call {
            MetaCall::Create => client.create(&path).await?,
            MetaCall::Stat => ensure!(client.stat(&path).await?.kind == Kind::File, "{path} is no file"),
            MetaCall::Rename => client.rename(&path, &self.file('b', number)?).await?,
        }
        Ok(())
    }

    /// The medians of a create and of a stat, when nobody else calls.
    async fn latencies_us(self, client: Client) -> Result<(f64, f64)> {
        Ok((self.median_us(&client, MetaCall::Create).await?, self.median_us(&client, MetaCall::Stat).await?))
    }

    async fn median_us(&self, client: &Client, call: MetaCall) -> Result<f64> {
        let mut times = Vec::new();
        for number in 0..self.files {
            let start = Instant::now();
            self.call(client, call, number).await?;
            times.push(start.elapsed());
        }
        Ok(times.select_nth_unstable(self.files / 2).1.as_secs_f64() * 1e6)
    }

    async fn rate(self: &Arc<Self>, clients: &[Client], call: MetaCall, calls: usize) -> Result<f64> {
        let (next, start) = (Arc::new(AtomicUsize::new(0)), Instant::now());
        let callers = (0..CALLERS).map(|caller| {
            let (tree, client, next) = (self.clone(), clients[caller % CLIENTS].clone(), next.clone());
            async move {
                while let Some(number) = Some(next.fetch_add(1, Ordering::Relaxed)).filter(|&number| number < calls) {
                    tree.call(&client, call, number).await?;
                }
                Ok(())
            }
        });
        in_parallel(CALLERS, callers).await?;
        Ok(calls as f64 / start.elapsed().as_secs_f64())
    }

    async fn check(&self, client: &Client) -> Result<()> {
        for folder in 0..self.folders {
            let mut expected: Vec<String> =
                (folder..self.files).step_by(self.folders).map(|file| format!("b{file}")).collect();
            expected.sort_unstable();
            let found = client.list(&self.folder(folder)?, Detail::Names).await?;
            ensure!(found.iter().map(|entry| &entry.name).eq(&expected), "folder {folder} has the wrong names");
        }
        Ok(())
    }
}
