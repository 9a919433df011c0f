//! The runs that one worker holds for one job, keyed by fingerprint: finding partitions in them, reading them, and
//! saving them. A worker can also answer for saved runs that it does not hold, by reading their indexes from the
//! filesystem.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use pactfs_client::Client;
use pactfs_host::{Host, Task};
use pactfs_job_api::failpoint::failpoint;
use pactfs_job_api::job::{Job, TaskId};
use pactfs_job_api::runs::{Generation, Routes, RunId, Saving};
use pactfs_job_api::win::Win;
use pactfs_records::{Partition, RunIndex};
use pactfs_types::{ErrorKind, NodeName};
use parking_lot::Mutex;
use rustc_hash::{FxHashMap, FxHashSet};
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore, SetOnce};

use crate::cut::{Cut, RunSegment, SegmentSource, join, length};
use crate::inbox::Inbox;
use crate::run::{ENTRY_BYTES, Run};
use crate::saving::{commit_run, load_indexes, save_run};

const SAVES_AT_ONCE: usize = 8;
const INDEXES_AT_ONCE: usize = 128;
/// Up to this much is copied from memory without going to another thread.
const BRIEF_BYTES_MAX: u64 = 256 << 10;

pub(crate) struct JobRuns {
    host: Host,
    /// Replaced when the job falls back, since its records then move.
    job: Mutex<Arc<Job>>,
    /// With the submitter's rights. It is replaced when the job is resumed, since its warrant then changes.
    client: Mutex<Client>,
    entries: Mutex<FxHashMap<RunId, HeldRun>>,
    /// The indexes of saved runs that this worker does not hold, as far as `cache_memory` goes. Every cut goes through all of its
    /// runs, so none would be gained by evicting. Locked by whoever fetches more, since many reduces ask at once.
    saved_indexes: tokio::sync::Mutex<FxHashMap<RunId, (RunIndex, OwnedSemaphorePermit)>>,
    cache_memory: Arc<Semaphore>,
    /// The last two versions that this worker was given, for the workers that are told to fetch them here.
    pub routes: Mutex<[Option<Arc<Routes>>; 2]>,
    /// The holders whose runs a reduce on this worker has had saved, since it could not reach them.
    pub gone_round: Mutex<FxHashSet<NodeName>>,
    pub inbox: Inbox,
    /// Pushes this worker's runs, until it is dropped. It waits on `has_grown` for more.
    pub pusher: Mutex<Option<Task>>,
    pub has_grown: Notify,
    /// Set once a quota or a full cluster has refused to take one of its runs.
    pub was_refused_room: SetOnce<()>,
}

#[derive(Clone)]
struct HeldRun {
    win: Arc<Win>,
    run: Arc<Run>,
    /// The generation in which it has been saved. Locked by whoever is saving it.
    saved_in: Arc<tokio::sync::Mutex<Option<Generation>>>,
}

impl HeldRun {
    fn is_saved(&self) -> bool {
        self.win.is_recorded() || self.saved_in.try_lock().is_ok_and(|it| it.is_some())
    }
}

enum LocatedRun {
    Held(Arc<Run>),
    Saved(Located),
}

/// The bytes of a run that each of some partitions has, by its place among them. Those with none are left out.
type Located = Vec<(usize, Range<u64>)>;

fn locate(index: &RunIndex, partitions: &[Partition]) -> Located {
    partitions
        .iter()
        .map(|partition| index.locate(partition))
        .enumerate()
        .filter(|(_, bytes)| !bytes.is_empty())
        .collect()
}

impl JobRuns {
    pub fn new(host: &Host, job: Arc<Job>, client: Client, cache_memory: Arc<Semaphore>) -> Self {
        let (entries, saved_indexes) = Default::default();
        Self {
            host: host.clone(),
            routes: Mutex::default(),
            gone_round: Mutex::default(),
            inbox: Inbox::default(),
            pusher: Mutex::default(),
            has_grown: Notify::new(),
            was_refused_room: SetOnce::new(),
            job: Mutex::new(job),
            client: Mutex::new(client),
            entries,
            saved_indexes,
            cache_memory,
        }
    }

    pub fn job(&self) -> Arc<Job> {
        self.job.lock().clone()
    }

    pub fn client(&self) -> Client {
        self.client.lock().clone()
    }

    pub fn renew(&self, job: Arc<Job>, client: Client) {
        *self.client.lock() = client;
        *self.job.lock() = job;
    }

    pub fn put(&self, id: RunId, win: Arc<Win>, run: Arc<Run>) {
        self.entries.lock().insert(id, HeldRun { win, run, saved_in: Arc::default() });
        self.has_grown.notify_one();
    }

    /// The runs that are not empty, in the order of their maps.
    pub fn held(&self) -> Vec<RunId> {
        let mut runs = Vec::from_iter(self.entries.lock().keys().copied().filter(|run| run.bytes > 0));
        runs.sort_unstable_by_key(|run| (run.map, run.fingerprint));
        runs
    }

    pub fn stop_pushing(&self) {
        let _dropped_unlocked = self.pusher.lock().take();
    }

    pub fn inventory(&self) -> Vec<(u32, Arc<Win>)> {
        self.entries.lock().iter().map(|(id, entry)| (id.map, entry.win.clone())).collect()
    }

    /// One cut for each of `partitions`, which are consecutive. They enclose their bytes if all together have no more than
    /// `enclosed_max`.
    pub async fn cut(&self, runs: &[RunId], partitions: Vec<Partition>, enclosed_max: u64) -> Result<Vec<Cut>, String> {
        let found = self.find(runs, &partitions).await?;
        let held = || found.iter().filter_map(LocatedRun::held);
        let bytes: u64 = held().map(|run| length(&span(&run.index, &partitions))).sum();
        let is_brief = bytes <= BRIEF_BYTES_MAX && partitions.len() == 1 && held().all(|run| run.is_in_memory());
        let cut = move || cut(&found, &partitions, enclosed_max);
        if is_brief { cut() } else { self.host.blocking(cut).await }.map_err(|error| error.to_string())
    }

    /// Where a partition lies in runs that are all saved.
    pub async fn cut_saved(&self, runs: &[RunId], partition: &Partition) -> pactfs_types::Result<Cut> {
        let partitions = std::slice::from_ref(partition);
        let found = Vec::from_iter(self.locate_in_saved(runs, partitions).await?.into_iter().map(LocatedRun::Saved));
        Ok(cut(&found, partitions, 0).expect("nothing is read").remove(0))
    }

    pub async fn read(&self, ranges: Vec<(RunId, Range<u64>)>) -> Result<Vec<Bytes>, String> {
        let wanted = ranges.into_iter().map(|(id, bytes)| Ok((self.entry(id)?.run, bytes)));
        let wanted = wanted.collect::<Result<Vec<_>, String>>()?;
        let in_memory = wanted.iter().all(|(run, _)| run.is_in_memory());
        let read = move || wanted.into_iter().map(|(run, bytes)| run.read(bytes)).collect::<io::Result<_>>();
        if in_memory { read() } else { self.host.blocking(read).await }.map_err(|error| error.to_string())
    }

    /// Puts runs in the filesystem, as `job` lays it out. This worker keeps them too.
    ///
    /// The scheduler repeats an order that takes long. A repeat waits for each run that is being saved, and sends nothing twice.
    pub async fn save(&self, job: &Job, runs: &[RunId]) -> Result<(), String> {
        failpoint("told-to-save").await;
        let save = async |id: RunId| {
            let HeldRun { win, run, saved_in } = match self.entry(id) {
                Ok(held) => held,
                // It has been saved, and has then given way to tasks.
                Err(_) if self.client().exists(&job.win(TaskId::map(id.map))).await == Ok(true) => return Ok(()),
                Err(why) => return Err(why),
            };
            let mut saved_in = saved_in.lock().await;
            if *saved_in != Some(job.generation) {
                save_run(&self.host, &self.client(), job, id, &win, &run).await.map_err(|error| match error.kind {
                    ErrorKind::NoSpace => {
                        _ = self.was_refused_room.set(());
                        format!("{}: {error}", Saving::NO_ROOM)
                    }
                    _ => error.to_string(),
                })?;
                *saved_in = Some(job.generation);
            }
            Ok(())
        };
        stream::iter(runs.to_vec()).map(save).buffer_unordered(SAVES_AT_ONCE).try_collect().await
    }

    /// Commits the maps whose runs only this worker has, unless the job is sealed. Returns whether any win has changed.
    pub async fn commit_unsaved(&self) -> bool {
        let (job, mut unsaved) = (self.job(), Vec::from_iter(self.entries.lock().clone()));
        unsaved.retain(|(_, held)| !held.win.is_recorded());
        if unsaved.is_empty() || !self.client().exists(&job.id.mapping()).await.is_ok_and(|is_unsealed| is_unsealed) {
            return false;
        }
        let commit = async |(id, _): (RunId, HeldRun)| {
            let note =
                |error: &_| tracing::info!(job = %job.id, map = id.map, %error, "cannot commit a map's output yet");
            self.commit(&job, id).await.inspect_err(note).is_ok()
        };
        let changes: Vec<bool> = stream::iter(unsaved).map(commit).buffer_unordered(SAVES_AT_ONCE).collect().await;
        changes.contains(&true)
    }

    /// Saves runs before the seal, which commits their maps. Returns those that now count. One whose commit meets the seal or an
    /// outage is left out, and the scheduler will order it saved again.
    pub async fn save_unsealed(&self, job: &Job, runs: &[RunId]) -> Result<Vec<RunId>, String> {
        failpoint("told-to-save").await;
        let commit = async |id: RunId| match self.commit(job, id).await {
            Ok(counts) => Ok(counts.then_some(id)),
            Err(error) if error.kind == ErrorKind::Corrupt => Err(error.to_string()),
            Err(error) => {
                tracing::info!(job = %job.id, map = id.map, %error, "cannot commit a map's output yet");
                Ok(None)
            }
        };
        let saved = stream::iter(runs.to_vec()).map(commit).buffer_unordered(SAVES_AT_ONCE).try_collect::<Vec<_>>();
        Ok(saved.await?.into_iter().flatten().collect())
    }

    /// Returns whether this run counts. If another attempt has committed first, it is dropped.
    async fn commit(&self, job: &Job, id: RunId) -> pactfs_types::Result<bool> {
        let Ok(HeldRun { win, run, saved_in }) = self.entry(id) else { return Ok(false) };
        let mut saved_generation = saved_in.lock().await;
        if !commit_run(&self.host, &self.client(), job, id, &win, &run).await? {
            self.entries.lock().remove(&id);
            return Ok(false);
        }
        *saved_generation = Some(job.generation);
        let win = Arc::new(Win::clone(&win).saved().abridged());
        self.entries.lock().insert(id, HeldRun { win, run, saved_in: saved_in.clone() });
        Ok(true)
    }

    pub fn has_unsaved(&self) -> bool {
        !self.entries.lock().values().all(HeldRun::is_saved)
    }

    /// Removes the files of the runs that are saved, which are read from the filesystem from now on. Returns whether there were
    /// any, and the runs that still have files.
    pub async fn drop_saved_files(&self) -> (bool, Vec<RunId>) {
        let (dropped, mut left) = {
            let mut entries = self.entries.lock();
            let dropped = Vec::from_iter(entries.extract_if(|_, held| !held.run.is_in_memory() && held.is_saved()));
            (dropped, Vec::from_iter(entries.iter().filter(|(_, held)| !held.run.is_in_memory()).map(|(&id, _)| id)))
        };
        left.sort_unstable_by_key(|run| (run.map, run.fingerprint));
        let has_dropped = !dropped.is_empty();
        if has_dropped {
            self.stop_pushing();
            self.host.blocking(move || drop(dropped)).await;
        }
        (has_dropped, left)
    }

    fn entry(&self, id: RunId) -> Result<HeldRun, String> {
        self.entries.lock().get(&id).cloned().ok_or_else(|| format!("it lacks the run of map {}", id.map))
    }

    async fn find(&self, runs: &[RunId], partitions: &[Partition]) -> Result<Vec<LocatedRun>, String> {
        let held = {
            let entries = self.entries.lock();
            Vec::from_iter(runs.iter().map(|id| entries.get(id).map(|entry| entry.run.clone())))
        };
        let lacking = Vec::from_iter(runs.iter().zip(&held).filter(|(_, run)| run.is_none()).map(|(&id, _)| id));
        let saved =
            self.locate_in_saved(&lacking, partitions).await.map_err(|error| format!("it lacks a run: {error}"))?;
        let mut saved = saved.into_iter().map(LocatedRun::Saved);
        Ok(held.into_iter().filter_map(|run| run.map(LocatedRun::Held).or_else(|| saved.next())).collect())
    }

    /// It holds only a few indexes at a time, beside those that are cached.
    async fn locate_in_saved(&self, runs: &[RunId], partitions: &[Partition]) -> pactfs_types::Result<Vec<Located>> {
        let mut located = Vec::with_capacity(runs.len());
        for runs in runs.chunks(INDEXES_AT_ONCE) {
            let mut known = self.saved_indexes.lock().await;
            let unknown = Vec::from_iter(runs.iter().copied().filter(|id| !known.contains_key(id)));
            let mut loaded = FxHashMap::default();
            if !unknown.is_empty() {
                loaded.extend(unknown.iter().copied().zip(load_indexes(&self.client(), &self.job(), &unknown).await?));
            }
            let index_of = |id| known.get(id).map_or_else(|| &loaded[id], |(index, _)| index);
            located.extend(runs.iter().map(|id| locate(index_of(id), partitions)));
            for (id, index) in loaded {
                let budget =
                    self.cache_memory.clone().try_acquire_many_owned((ENTRY_BYTES + index.memory_bytes()) as u32);
                known.extend(budget.ok().map(|budget| (id, (index, budget))));
            }
        }
        Ok(located)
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

/// The same without the lines of their neighbours. It blocks, unless the run is in memory.
fn exact_span(run: &Run, partitions: &[Partition]) -> io::Result<Range<u64>> {
    let (Some(Partition::Range { from, .. }), Some(Partition::Range { until, .. })) =
        (partitions.first(), partitions.last())
    else {
        return Ok(span(&run.index, partitions));
    };
    run.index.locate_exactly(&Partition::Range { from: from.clone(), until: until.clone() }, |bytes| run.read(bytes))
}

/// It blocks, unless the runs are in memory or saved.
fn cut(runs: &[LocatedRun], partitions: &[Partition], enclosed_max: u64) -> io::Result<Vec<Cut>> {
    let held = || runs.iter().filter_map(LocatedRun::held);
    let fit = |spans: &[Range<u64>]| spans.iter().map(length).sum::<u64>() <= enclosed_max;
    // What is enclosed is trimmed as it is read, which is cheaper than a search.
    let mut spans = Vec::from_iter(held().map(|run| span(&run.index, partitions)));
    if !fit(&spans) {
        spans = held().map(|run| exact_span(run, partitions)).collect::<io::Result<_>>()?;
    }
    let (enclose, mut spans) = (fit(&spans), spans.into_iter());
    let mut cuts = vec![(Vec::new(), Vec::new()); partitions.len()];
    for (run, found) in (0..).zip(runs) {
        let (located, span, source) = match found {
            LocatedRun::Held(held) => (
                &locate(&held.index, partitions),
                spans.next().expect("each held run has one"),
                if enclose { SegmentSource::Enclosed } else { SegmentSource::Holder },
            ),
            LocatedRun::Saved(located) => (located, 0..u64::MAX, SegmentSource::Filesystem),
        };
        let content = found.held().filter(|_| enclose).map(|held| held.read(span.clone())).transpose()?;
        for (nth, bytes) in located {
            let (partition, (segments, enclosed)) = (&partitions[*nth], &mut cuts[*nth]);
            let mut bytes = bytes.start.max(span.start)..bytes.end.min(span.end);
            if let Some(content) = content.as_ref().filter(|_| !bytes.is_empty()) {
                let lines = &content[(bytes.start - span.start) as usize..(bytes.end - span.start) as usize];
                let own = partition.trim(lines);
                bytes = bytes.start + own.start as u64..bytes.start + own.end as u64;
                enclosed.push(content.slice_ref(&lines[own]));
            }
            segments.extend((!bytes.is_empty()).then_some(RunSegment { run, bytes, source }));
        }
    }
    Ok(cuts.into_iter().map(|(segments, enclosed)| Cut { segments, enclosed: join(enclosed) }).collect())
}

#[cfg(test)]
mod tests {
    use pactfs_records::{Partitioning, SortBudget, Sorter};

    use super::*;
    use crate::run::RunStorage;

    /// With this many reduces, the index alone would have them fetch the run more than twice.
    #[test]
    fn reduces_that_fetch_by_range_are_told_of_each_byte_once() {
        let folder = tempfile::tempdir().unwrap();
        let storage = RunStorage::clear(folder.path().into(), 8 << 20, 1 << 20).unwrap();
        let budget = SortBudget { memory_bytes: 64 << 20, scratch: folder.path().into() };
        let mut sorter = Sorter::new(Partitioning::Range { parts: 1000 }, budget);
        (0..100_000).for_each(|line| sorter.push(format!("{line:09}\n").as_bytes()).unwrap());
        let run = Arc::new(storage.sort_into_run(sorter).unwrap().ok().unwrap());
        let (runs, key) = ([LocatedRun::Held(run)], |part: u64| format!("{:09}", part * 100).into_bytes());
        for part in 0..1000 {
            let cuts = cut(&runs, &[Partition::Range { from: key(part), until: Some(key(part + 1)) }], 0).unwrap();
            let own = RunSegment { run: 0, bytes: part * 1000..(part + 1) * 1000, source: SegmentSource::Holder };
            assert_eq!(cuts[0].segments, [own]);
        }
    }
}
