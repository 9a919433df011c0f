//! Latency probes beside the overload: analysts who look at files, and an operator who watches `status`.
//!
//! They have threads of their own. Otherwise their waits would be those of the benchmark's many callers for this process.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use pactfs_client::Client;
use pactfs_types::FsPath;
use pactfs_types::op::Detail;
use parking_lot::Mutex;
use tokio::runtime::{Builder, Handle};
use tokio::task::JoinSet;

use crate::parallel::computing;
use crate::report::Latencies;
use crate::testbed::Testbed;

pub const LISTED_FILES: usize = 100;
pub const FILE_BYTES: usize = 4 << 10;
const ANALYSTS: usize = 16;
/// Between two requests of one analyst, whether or not the first has been answered.
const ANALYST_GAP: Duration = Duration::from_millis(50);
/// Less than the time for which a suspected datanode stays so.
const STATUS_GAP: Duration = Duration::from_millis(50);

pub struct Probes {
    threads: Handle,
    operator: Client,
    notes: Arc<Notes>,
    running: JoinSet<Result<()>>,
}

#[derive(Default)]
struct Notes {
    analysts_waits: Mutex<Latencies>,
    sightings: Mutex<Sightings>,
}

#[derive(Clone, Default)]
pub struct Sightings {
    /// The most at once of datanodes that were called dead, members that had left the view, and deposed coordinators.
    pub suspected: u64,
    /// Answers to `status` that did not come from a confirmed coordinator which can write.
    pub bad_statuses: u64,
}

impl Probes {
    /// The analysts look at the files in `listed`, and make files in `written`.
    pub fn start(testbed: &Testbed, listed: &FsPath, written: &FsPath) -> Result<Self> {
        // They are never stopped, which a runtime would insist on doing outside any other.
        let threads = Box::leak(Box::new(Builder::new_multi_thread().worker_threads(2).enable_all().build()?)).handle();
        let (notes, mut running) = (Arc::<Notes>::default(), JoinSet::new());
        let _entered = threads.enter();
        for number in 0..ANALYSTS {
            let analyst = testbed.user(&format!("analyst{number}"))?;
            running.spawn(keep_looking(analyst, number, [listed.clone(), written.clone()], notes.clone()));
        }
        let operator = testbed.admin()?;
        running.spawn(keep_watching(operator.clone(), notes.clone()));
        Ok(Self { threads: threads.clone(), operator, notes, running })
    }

    /// The waits for the requests that are due from now until the next call.
    pub fn time_analysts(&self) -> Latencies {
        let waits = Latencies::default();
        *self.notes.analysts_waits.lock() = waits.clone();
        waits
    }

    pub fn sightings(&self) -> Sightings {
        self.notes.sightings.lock().clone()
    }

    /// Kills the coordinator after a while, and returns the time from then until a write has been confirmed.
    pub async fn time_failover(&self, testbed: &Testbed, after: Duration) -> Result<Duration> {
        let (operator, cluster, path) = (self.operator.clone(), testbed.local()?.clone(), testbed.path("written"));
        let timing = self.threads.spawn(async move {
            operator.create(&path).await?;
            tokio::time::sleep(after).await;
            let coordinator = operator.status().await?.coordinator.context("the cluster has no coordinator to kill")?;
            let killed = Instant::now();
            computing(move || cluster.kill(&coordinator)).await??;
            operator.remove(&path).await?;
            Ok(killed.elapsed())
        });
        timing.await?
    }

    /// Fails if any of them has.
    pub fn stop(mut self) -> Result<()> {
        self.running.try_join_next().transpose()?.unwrap_or(Ok(()))
    }
}

/// A wait is counted from when the request was due, so a stall shows in all that it delayed.
async fn keep_looking(analyst: Client, first: usize, folders: [FsPath; 2], notes: Arc<Notes>) -> Result<()> {
    let begin = tokio::time::Instant::now() + ANALYST_GAP * first as u32 / ANALYSTS as u32;
    let (mut timetable, mut looks) = (tokio::time::interval_at(begin, ANALYST_GAP), JoinSet::new());
    for number in first.. {
        let (due, waits) = (timetable.tick().await, notes.analysts_waits.lock().clone());
        let (analyst, [listed, written]) = (analyst.clone(), folders.clone());
        looks.spawn(async move {
            let file = listed.join(&(number % LISTED_FILES).to_string())?;
            let right = match number % 4 {
                0 => analyst.stat(&file).await?.size == FILE_BYTES as u64,
                1 => analyst.list(&listed, Detail::Names).await?.len() == LISTED_FILES,
                2 => analyst.read(&file).await?.len() == FILE_BYTES,
                _ => analyst.create(&written.join(&format!("{first}-{number}"))?).await.map(|()| true)?,
            };
            waits.record(due.elapsed());
            ensure!(right, "an analyst got a wrong answer about {file}");
            Ok(())
        });
        while let Some(looked) = looks.try_join_next() {
            looked??;
        }
    }
    Ok(())
}

async fn keep_watching(operator: Client, notes: Arc<Notes>) -> Result<()> {
    let first = operator.status().await?;
    loop {
        tokio::time::sleep(STATUS_GAP).await;
        let Some(status) = operator.status().await.ok().filter(|status| status.is_confirmed && status.writable) else {
            notes.sightings.lock().bad_statuses += 1;
            continue;
        };
        let evicted = first.members.iter().filter(|member| !status.members.contains(member)).count() as u64;
        let dead = u64::from(status.datanodes_dead.saturating_sub(first.datanodes_dead));
        let mut sightings = notes.sightings.lock();
        sightings.suspected = sightings.suspected.max(evicted + dead + u64::from(status.reign != first.reign));
    }
}
