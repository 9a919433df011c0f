//! One job's runs on one worker: finding partitions in them, reading them, and saving them.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use pactfs_client::Client;
use pactfs_host::Host;
use pactfs_records::{Partition, RunIndex};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use super::Generation;
use super::cut::{Cut, Segment, Source, length};
use super::routes::RunId;
use super::run::Run;
use super::saving::{load_indexes, save_run};
use crate::job::{Job, Win};
use crate::waypoint::waypoint;

const SAVES_AT_ONCE: usize = 8;
/// Up to this much is copied from memory without going to another thread.
const BRIEF_BYTES_MAX: u64 = 256 << 10;

pub(super) struct Shelf {
    host: Host,
    /// Replaced when the job falls back, since its records then move.
    job: Mutex<Arc<Job>>,
    /// With the submitter's rights.
    client: Client,
    entries: Mutex<FxHashMap<RunId, Entry>>,
    /// The indexes of saved runs that are not on the shelf. Locked by whoever fetches more, since many reduces ask at once.
    saved_indexes: tokio::sync::Mutex<FxHashMap<RunId, Arc<RunIndex>>>,
}

#[derive(Clone)]
struct Entry {
    win: Arc<Win>,
    run: Arc<Run>,
    /// The generation in which it has been saved. Locked by whoever is saving it.
    saved_in: Arc<tokio::sync::Mutex<Option<Generation>>>,
}

enum Found {
    Shelved(Arc<Run>),
    Saved(Arc<RunIndex>),
}

impl Shelf {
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
        self.entries.lock().insert(id, Entry { win, run, saved_in: Arc::default() });
    }

    pub fn inventory(&self) -> Vec<(u32, Arc<Win>)> {
        self.entries.lock().iter().map(|(id, entry)| (id.map, entry.win.clone())).collect()
    }

    /// One cut for each of `partitions`, which are consecutive. They enclose their bytes if all together have no more than
    /// `enclosed_max`.
    pub async fn cut(&self, runs: &[RunId], partitions: Vec<Partition>, enclosed_max: u64) -> Result<Vec<Cut>, String> {
        let found = self.find(runs).await?;
        let shelved = || found.iter().filter_map(Found::shelved);
        let bytes: u64 = shelved().map(|run| length(&span(&run.index, &partitions))).sum();
        let is_brief = bytes <= BRIEF_BYTES_MAX && partitions.len() == 1 && shelved().all(|run| run.is_in_memory());
        let cut = move || cut(&found, &partitions, bytes <= enclosed_max);
        if is_brief { cut() } else { self.host.blocking(cut).await }.map_err(|error| error.to_string())
    }

    /// Where a partition lies in runs that are all saved.
    pub async fn cut_saved(&self, runs: &[RunId], partition: &Partition) -> pactfs_types::Result<Cut> {
        let found = Vec::from_iter(self.saved_indexes(runs).await?.into_iter().map(Found::Saved));
        Ok(cut(&found, std::slice::from_ref(partition), false).expect("nothing is read").remove(0))
    }

    pub async fn read(&self, ranges: Vec<(RunId, Range<u64>)>) -> Result<Vec<Bytes>, String> {
        let wanted = ranges.into_iter().map(|(id, bytes)| Ok((self.entry(id)?.run, bytes)));
        let wanted = wanted.collect::<Result<Vec<_>, String>>()?;
        let in_memory = wanted.iter().all(|(run, _)| run.is_in_memory());
        let read = move || wanted.into_iter().map(|(run, bytes)| run.read(bytes)).collect::<io::Result<_>>();
        if in_memory { read() } else { self.host.blocking(read).await }.map_err(|error| error.to_string())
    }

    /// Puts runs in the filesystem, as `job` lays it out. They stay on the shelf too.
    ///
    /// The scheduler repeats an order that takes long. A repeat waits for each run that is being saved, and sends nothing twice.
    pub async fn save(&self, job: &Job, runs: &[RunId]) -> Result<(), String> {
        waypoint("told-to-save").await;
        let save = async |id: RunId| {
            let Entry { win, run, saved_in } = self.entry(id)?;
            let mut saved_in = saved_in.lock().await;
            if *saved_in != Some(job.generation) {
                save_run(&self.host, &self.client, job, id, &win, &run).await.map_err(|error| error.to_string())?;
                *saved_in = Some(job.generation);
            }
            Ok(())
        };
        stream::iter(runs.to_vec()).map(save).buffer_unordered(SAVES_AT_ONCE).try_collect().await
    }

    fn entry(&self, id: RunId) -> Result<Entry, String> {
        self.entries.lock().get(&id).cloned().ok_or_else(|| format!("it lacks the run of map {}", id.map))
    }

    async fn find(&self, runs: &[RunId]) -> Result<Vec<Found>, String> {
        let shelved = {
            let entries = self.entries.lock();
            Vec::from_iter(runs.iter().map(|id| entries.get(id).map(|entry| entry.run.clone())))
        };
        let lacking = Vec::from_iter(runs.iter().zip(&shelved).filter(|(_, run)| run.is_none()).map(|(&id, _)| id));
        let saved = self.saved_indexes(&lacking).await.map_err(|error| format!("it lacks a run: {error}"))?;
        let mut saved = saved.into_iter().map(Found::Saved);
        Ok(shelved.into_iter().filter_map(|run| run.map(Found::Shelved).or_else(|| saved.next())).collect())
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

impl Found {
    fn shelved(&self) -> Option<&Run> {
        if let Self::Shelved(run) = self { Some(run) } else { None }
    }
}

/// The bytes of a run that hold all of these consecutive partitions.
fn span(index: &RunIndex, partitions: &[Partition]) -> Range<u64> {
    let mut located = partitions.iter().map(|partition| index.locate(partition)).filter(|bytes| !bytes.is_empty());
    let first = located.next().unwrap_or_default();
    first.start..located.next_back().map_or(first.end, |last| last.end)
}

/// It blocks, unless it encloses nothing or the runs are in memory.
fn cut(runs: &[Found], partitions: &[Partition], enclose: bool) -> io::Result<Vec<Cut>> {
    let mut cuts = vec![(Vec::new(), Vec::new()); partitions.len()];
    for (run, found) in (0..).zip(runs) {
        let (index, source) = match found {
            Found::Shelved(shelved) => (&shelved.index, if enclose { Source::Enclosed } else { Source::Shelf }),
            Found::Saved(index) => (&**index, Source::Filesystem),
        };
        let span = span(index, partitions);
        let content = found.shelved().filter(|_| enclose).map(|shelved| shelved.read(span.clone())).transpose()?;
        for (partition, (segments, enclosed)) in partitions.iter().zip(&mut cuts) {
            let mut bytes = index.locate(partition);
            if let Some(content) = content.as_ref().filter(|_| !bytes.is_empty()) {
                let within = bytes.start.wrapping_sub(span.start) as usize..bytes.end.wrapping_sub(span.start) as usize;
                let lines = content.get(within).ok_or_else(|| io::Error::other("the partitions are out of order"))?;
                let own = partition.trim(lines);
                bytes = bytes.start + own.start as u64..bytes.start + own.end as u64;
                enclosed.extend_from_slice(&lines[own]);
            }
            segments.extend((!bytes.is_empty()).then_some(Segment { run, bytes, source }));
        }
    }
    Ok(cuts.into_iter().map(|(segments, enclosed)| Cut { segments, enclosed: enclosed.into() }).collect())
}
