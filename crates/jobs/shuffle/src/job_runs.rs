//! The runs that one worker holds for one job, keyed by fingerprint: finding partitions in them, reading them, and
//! saving them. A worker can also answer for saved runs that it does not hold, by reading their indexes from the
//! filesystem.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use pactfs_client::Client;
use pactfs_host::Host;
use pactfs_job_api::job::Job;
use pactfs_job_api::runs::RunId;
use pactfs_job_api::win::Win;
use pactfs_records::{Partition, RunIndex};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use crate::cut::{Cut, RunSegment, SegmentSource, join, length};
use crate::run::Run;
use crate::saving::{commit_run, load_indexes, save_run};

const SAVES_AT_ONCE: usize = 8;
/// Up to this much is copied from memory without going to another thread.
const BRIEF_BYTES_MAX: u64 = 256 << 10;

pub(crate) struct JobRuns {
    host: Host,
    /// Replaced when the job falls back, since its records then move.
    job: Mutex<Arc<Job>>,
    /// With the submitter's rights.
    client: Client,
    entries: Mutex<FxHashMap<RunId, HeldRun>>,
    /// The indexes of saved runs that this worker does not hold. Whoever fetches more keeps the lock meanwhile, since
    /// many reduces ask at once.
    saved_indexes: tokio::sync::Mutex<FxHashMap<RunId, Arc<RunIndex>>>,
}

#[derive(Clone)]
struct HeldRun {
    win: Arc<Win>,
    run: Arc<Run>,
}

enum LocatedRun {
    Held(Arc<Run>),
    Saved(Arc<RunIndex>),
}

impl JobRuns {
    pub fn new(host: &Host, job: Arc<Job>, client: Client) -> Self {
        let (entries, saved_indexes) = Default::default();
        Self { host: host.clone(), job: Mutex::new(job), client, entries, saved_indexes }
    }

    pub fn job(&self) -> Arc<Job> {
        self.job.lock().clone()
    }

    pub fn client(&self) -> &Client {
        &self.client
    }

    pub fn renew(&self, job: Arc<Job>) {
        *self.job.lock() = job;
    }

    pub fn put(&self, id: RunId, win: Arc<Win>, run: Arc<Run>) {
        self.entries.lock().insert(id, HeldRun { win, run });
    }

    pub fn inventory(&self) -> Vec<(u32, Arc<Win>)> {
        self.entries.lock().iter().map(|(id, entry)| (id.map, entry.win.clone())).collect()
    }

    /// One cut for each of `partitions`, which are consecutive. They enclose their bytes if all together have no more than
    /// `enclosed_max`.
    pub async fn cut(&self, runs: &[RunId], partitions: Vec<Partition>, enclosed_max: u64) -> Result<Vec<Cut>, String> {
        let found = self.find(runs).await?;
        let held = || found.iter().filter_map(LocatedRun::held);
        let bytes: u64 = held().map(|run| length(&span(&run.index, &partitions))).sum();
        let is_brief = bytes <= BRIEF_BYTES_MAX && partitions.len() == 1 && held().all(|run| run.is_in_memory());
        let cut = move || cut(&found, &partitions, bytes <= enclosed_max);
        if is_brief { cut() } else { self.host.blocking(cut).await }.map_err(|error| error.to_string())
    }

    /// Where a partition lies in runs that are all saved.
    pub async fn cut_saved(&self, runs: &[RunId], partition: &Partition) -> pactfs_types::Result<Cut> {
        let found = Vec::from_iter(self.saved_indexes(runs).await?.into_iter().map(LocatedRun::Saved));
        Ok(cut(&found, std::slice::from_ref(partition), false).expect("nothing is read").remove(0))
    }

    pub async fn read(&self, ranges: Vec<(RunId, Range<u64>)>) -> Result<Vec<Bytes>, String> {
        let wanted = ranges.into_iter().map(|(id, bytes)| Ok((self.entry(id)?.run, bytes)));
        let wanted = wanted.collect::<Result<Vec<_>, String>>()?;
        let in_memory = wanted.iter().all(|(run, _)| run.is_in_memory());
        let read = move || wanted.into_iter().map(|(run, bytes)| run.read(bytes)).collect::<io::Result<_>>();
        if in_memory { read() } else { self.host.blocking(read).await }.map_err(|error| error.to_string())
    }

    /// Puts runs in the filesystem, as `job` lays it out. This worker goes on holding them too.
    pub async fn save(&self, job: &Job, runs: &[RunId]) -> Result<(), String> {
        let save = async |id: RunId| {
            let HeldRun { win, run } = self.entry(id)?;
            save_run(&self.host, &self.client, job, id, &win, &run).await.map_err(|error| error.to_string())
        };
        stream::iter(runs.to_vec()).map(save).buffer_unordered(SAVES_AT_ONCE).try_collect().await
    }

    /// Commits the maps whose runs only this worker has, unless the job is sealed. Returns whether any win has changed.
    pub async fn commit_unsaved(&self) -> bool {
        let (job, mut unsaved) = (self.job(), Vec::from_iter(self.entries.lock().clone()));
        unsaved.retain(|(_, held)| !held.win.is_recorded());
        if unsaved.is_empty() || !self.client.exists(&job.id.mapping()).await.is_ok_and(|is_unsealed| is_unsealed) {
            return false;
        }
        let commit = async |(id, HeldRun { win, run }): (RunId, HeldRun)| {
            match commit_run(&self.host, &self.client, &job, id, &win, &run).await {
                Ok(true) => self.put(id, Arc::new(Win::clone(&win).saved().abridged()), run),
                Ok(false) => _ = self.entries.lock().remove(&id),
                Err(error) => {
                    tracing::info!(job = %job.id, map = id.map, %error, "cannot commit a map's output yet");
                    return false;
                }
            }
            true
        };
        let changes: Vec<bool> = stream::iter(unsaved).map(commit).buffer_unordered(SAVES_AT_ONCE).collect().await;
        changes.contains(&true)
    }

    fn entry(&self, id: RunId) -> Result<HeldRun, String> {
        self.entries.lock().get(&id).cloned().ok_or_else(|| format!("it lacks the run of map {}", id.map))
    }

    async fn find(&self, runs: &[RunId]) -> Result<Vec<LocatedRun>, String> {
        let held = {
            let entries = self.entries.lock();
            Vec::from_iter(runs.iter().map(|id| entries.get(id).map(|entry| entry.run.clone())))
        };
        let lacking = Vec::from_iter(runs.iter().zip(&held).filter(|(_, run)| run.is_none()).map(|(&id, _)| id));
        let saved = self.saved_indexes(&lacking).await.map_err(|error| format!("it lacks a run: {error}"))?;
        let mut saved = saved.into_iter().map(LocatedRun::Saved);
        Ok(held.into_iter().filter_map(|run| run.map(LocatedRun::Held).or_else(|| saved.next())).collect())
    }

    async fn saved_indexes(&self, runs: &[RunId]) -> pactfs_types::Result<Vec<Arc<RunIndex>>> {
        if runs.is_empty() {
            return Ok(Vec::new());
        }
        let mut known = self.saved_indexes.lock().await;
        let unknown = Vec::from_iter(runs.iter().copied().filter(|id| !known.contains_key(id)));
        let loaded = load_indexes(&self.client, &self.job(), &unknown).await?;
        known.extend(unknown.into_iter().zip(loaded.into_iter().map(Arc::new)));
        Ok(runs.iter().map(|id| known[id].clone()).collect())
    }
}

impl LocatedRun {
    fn held(&self) -> Option<&Run> {
        if let Self::Held(run) = self { Some(run) } else { None }
    }
}

/// The bytes of a run that hold all of these consecutive partitions.
fn span(index: &RunIndex, partitions: &[Partition]) -> Range<u64> {
    let mut located = partitions.iter().map(|partition| index.locate(partition)).filter(|bytes| !bytes.is_empty());
    let first = located.next().unwrap_or_default();
    first.start..located.next_back().map_or(first.end, |last| last.end)
}

/// It blocks, unless it encloses nothing or the runs are in memory.
fn cut(runs: &[LocatedRun], partitions: &[Partition], enclose: bool) -> io::Result<Vec<Cut>> {
    let mut cuts = vec![(Vec::new(), Vec::new()); partitions.len()];
    for (run, found) in (0..).zip(runs) {
        let (index, source) = match found {
            LocatedRun::Held(held) => {
                (&held.index, if enclose { SegmentSource::Enclosed } else { SegmentSource::Holder })
            }
            LocatedRun::Saved(index) => (&**index, SegmentSource::Filesystem),
        };
        let span = span(index, partitions);
        let content = found.held().filter(|_| enclose).map(|held| held.read(span.clone())).transpose()?;
        for (partition, (segments, enclosed)) in partitions.iter().zip(&mut cuts) {
            let mut bytes = index.locate(partition);
            if let Some(content) = content.as_ref().filter(|_| !bytes.is_empty()) {
                let within = bytes.start.wrapping_sub(span.start) as usize..bytes.end.wrapping_sub(span.start) as usize;
                let lines = content.get(within).ok_or_else(|| io::Error::other("the partitions are out of order"))?;
                let own = partition.trim(lines);
                bytes = bytes.start + own.start as u64..bytes.start + own.end as u64;
                enclosed.push(content.slice_ref(&lines[own]));
            }
            segments.extend((!bytes.is_empty()).then_some(RunSegment { run, bytes, source }));
        }
    }
    Ok(cuts.into_iter().map(|(segments, enclosed)| Cut { segments, enclosed: join(enclosed) }).collect())
}
