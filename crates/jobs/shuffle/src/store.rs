//! The shuffle store: a worker's runs for all of its jobs, and the RPC service by which workers fetch each other's.
//!
//! Only workers may call, and only about a job whose secret they show. Any request may be repeated.

use std::collections::VecDeque;
use std::io;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use pactfs_client::Client;
use pactfs_host::{Host, Instant, Listener, Network, Task};
use pactfs_job_api::job::{Job, JobId};
use pactfs_job_api::link::SchedulerLink;
use pactfs_job_api::protocol::{self, HeldRuns};
use pactfs_job_api::runs::{Holder, PushPlan, Routes, RoutesId, RunId, Starved};
use pactfs_job_api::win::Win;
use pactfs_net::{Call, CallError, Channel, Reply, serve};
use pactfs_records::{Partition, Sorter};
use pactfs_types::delegation::JobSecret;
use pactfs_types::{Backoff, Formats, NodeName, Role, wire};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use tokio::sync::Semaphore;

use crate::cut::{Cut, CutList, join, length};
use crate::detour::Detours;
use crate::job_runs::JobRuns;
use crate::pushing::{Push, push_runs};
use crate::relay::{SLICE_BYTES_MAX, SliceCache};
use crate::run::{Run, RunStorage};

/// The most bytes of one holder's that a request may ask for.
pub(crate) const FETCH_BYTES_MAX: u64 = 4 << 20;
/// Crews and relays keep a worker's peers few, and idle connections close. But a job with large pieces may fill the
/// cluster, and with fewer channels than it has holders each of its reduces would dial them all anew.
const CHANNELS_MAX: usize = 1024;
/// How long a call to a holder may take. By then the detour has been tried for at least half as long.
const CALL_TIME_MAX: Duration = Duration::from_secs(60);
const ROUTES_BACKOFF: Backoff = Backoff { first: Duration::from_millis(4), max: Duration::from_millis(100) };
/// An attempt that has met a full disk waits this long for runs to be saved. What is saved later goes at the next such attempt.
const GIVING_WAY_TIME_MAX: Duration = Duration::from_secs(60);
/// An inventory must fit one frame. Samples beyond this are left out, which can only make a sort's parts less even.
const INVENTORY_SAMPLE_BYTES_MAX: usize = 8 << 20;

/// Runs beyond this are left out too. The scheduler takes them for lost, and has them made again.
const INVENTORY_BYTES_MAX: usize = 40 << 20;

struct Shuffling;

impl wire::Protocol for Shuffling {
    type Request = (JobId, JobSecret, Request);
    type Response = Result<CutList, String>;
}

#[derive(Serialize, Deserialize)]
enum Request {
    /// Answered by a cut for each partition: see [`JobRuns::cut`].
    Cut { runs: Vec<RunId>, partitions: Vec<Partition>, enclosed_max: u64 },
    /// Answered by each holder's cut for the slice's `nth` partition.
    Relay { row: Vec<Holder>, slice: Vec<Partition>, nth: usize, enclosed_max: u64 },
    /// The answer's body is these ranges, one after another.
    Read(Vec<(RunId, Range<u64>)>),
    /// The answer's body is the job's routes.
    Routes(RoutesId),
    /// Brings a cut of these runs for each partition, whose bytes are the request's body.
    Push { runs: Arc<[RunId]>, partitions: Vec<Partition>, cuts: CutList },
}

/// Holds this worker's runs, serves them to reduces, and fetches other workers' runs.
pub struct ShuffleStore {
    host: Host,
    network: Arc<dyn Network>,
    name: NodeName,
    storage: RunStorage,
    /// For the indexes of saved runs, of all jobs. It has a permit for each byte.
    cache_memory: Arc<Semaphore>,
    /// The same for what other workers push here.
    inbox_memory: Arc<Semaphore>,
    inbox_bytes: u64,
    pub(super) detours: Detours,
    /// When runs last left the disk for the sake of tasks, or were still being saved for that.
    gave_way_at: Mutex<Option<Instant>>,
    held_runs: Mutex<FxHashMap<JobId, Arc<JobRuns>>>,
    slices: SliceCache,
    /// The longest unused first.
    channels: Mutex<VecDeque<Channel<Shuffling>>>,
}

fn fit(mut held_runs: HeldRuns) -> HeldRuns {
    let (mut sample_bytes, mut bytes) = (0, 0);
    for (_, runs) in &mut held_runs {
        runs.retain_mut(|run| {
            sample_bytes += run.1.run.as_ref().map_or(0, |run| run.sample.bytes());
            if sample_bytes > INVENTORY_SAMPLE_BYTES_MAX {
                run.1 = Arc::new(Win::clone(&run.1).without_sample());
            }
            bytes += Formats::KNOWN.newest.encode(run).len();
            bytes <= INVENTORY_BYTES_MAX
        });
    }
    held_runs
}

/// This worker's own runs.
impl ShuffleStore {
    pub fn open(
        host: &Host,
        network: &Arc<dyn Network>,
        scheduler: SchedulerLink,
        name: NodeName,
        folder: PathBuf,
        (memory_bytes, index_bytes): (usize, usize),
    ) -> io::Result<Self> {
        let (host, network, storage) =
            (host.clone(), network.clone(), RunStorage::clear(folder, memory_bytes, index_bytes)?);
        let cache_memory = Arc::new(Semaphore::new(index_bytes));
        let (detours, (held_runs, slices, channels)) = (Detours::new(&host, scheduler), Default::default());
        let (inbox_memory, inbox_bytes) = (Arc::new(Semaphore::new(memory_bytes)), memory_bytes as u64);
        Ok(Self {
            host,
            network,
            name,
            storage,
            cache_memory,
            inbox_memory,
            inbox_bytes,
            detours,
            gave_way_at: Mutex::default(),
            held_runs,
            slices,
            channels,
        })
    }

    /// Prepares to hold runs for a job that shuffles, or updates its record. `client` has the submitter's rights.
    pub fn learn(&self, job: &Arc<Job>, client: &Client) {
        if job.spec.reduce.is_some() {
            let new = || Arc::new(JobRuns::new(&self.host, job.clone(), client.clone(), self.cache_memory.clone()));
            self.held_runs.lock().entry(job.id).or_insert_with(new).renew(job.clone(), client.clone());
        }
    }

    /// Sorts a map's output into a run that nobody can fetch yet, or gives the sorter back if there is no room. It blocks.
    pub fn sort_into_run(&self, sorter: Sorter) -> pactfs_records::Result<Result<Run, Box<Sorter>>> {
        self.storage.sort_into_run(sorter)
    }

    /// Makes a run available to reduces. `win` must be that of the attempt which made it, and that attempt must have
    /// committed or have changed nothing.
    pub fn hold_run(&self, job: JobId, map: u32, win: &Win, run: Arc<Run>) {
        if let Ok(job_runs) = self.job_runs(job) {
            job_runs.put(run.id(map), Arc::new(win.abridged()), run);
        }
    }

    /// All the runs that it holds, for the worker's enrolment.
    pub fn inventory(&self) -> HeldRuns {
        fit(Vec::from_iter(self.held_runs.lock().iter().map(|(&job, job_runs)| (job, job_runs.inventory()))))
    }

    pub fn forget(&self, job: JobId) {
        self.slices.forget(job);
        let forgotten = self.held_runs.lock().remove(&job);
        if self.held_runs.lock().is_empty() {
            self.storage.is_wanted_by_tasks.store(false, Ordering::Relaxed);
        }
        if let Some(job_runs) = forgotten {
            job_runs.stop_pushing();
            drop(self.host.blocking(move || drop(job_runs)));
        }
    }

    /// The jobs that it has been told of.
    pub fn jobs(&self) -> Vec<JobId> {
        self.held_runs.lock().keys().copied().collect()
    }

    /// Moves the runs that lie on the scratch disk to the filesystem, since a task has found that disk full. Returns whether any
    /// has had to give way `since` the task began, which is then not to blame.
    pub async fn give_way_to_tasks(self: &Arc<Self>, since: Instant) -> bool {
        let give_way = async |job_runs: Arc<JobRuns>| {
            let (has_dropped, unsaved) = job_runs.drop_saved_files().await;
            if unsaved.is_empty() {
                return has_dropped;
            }
            let (store, job, runs) = (self.clone(), job_runs.job(), job_runs.clone());
            // It goes on even if the attempt is stopped, since the scheduler must hear of each map that commits.
            let (saving, saved) = futures::channel::oneshot::channel::<()>();
            self.host.detach(async move {
                let maps = Vec::from_iter(unsaved.iter().map(|run| run.map));
                // Only the scheduler knows which runs the seal names. It gives up those that are asked for too often in vain.
                let is_settled = tokio::select! {
                    biased;
                    _ = runs.was_refused_room.wait() => true,
                    are_saved = store.detours.await_saving(&job, Some(maps)) => are_saved,
                };
                if !is_settled {
                    store.save_and_report(job, unsaved, false).await;
                }
                drop(saving);
            });
            let is_under_way = self.host.timeout(GIVING_WAY_TIME_MAX, saved).await.is_err();
            job_runs.drop_saved_files().await.0 || has_dropped || is_under_way
        };
        let jobs = Vec::from_iter(self.held_runs.lock().values().cloned());
        if join_all(jobs.into_iter().map(give_way)).await.contains(&true) {
            self.storage.is_wanted_by_tasks.store(true, Ordering::Relaxed);
            *self.gave_way_at.lock() = Some(self.host.now());
        }
        *self.gave_way_at.lock() >= Some(since)
    }

    /// Begins to [push](crate::pushing) the job's runs, both those that it holds and those to come.
    pub fn start_pushing(self: &Arc<Self>, job: JobId, plan: Arc<PushPlan>) {
        let Ok(job_runs) = self.job_runs(job) else { return };
        let (store, held) = (self.clone(), job_runs.clone());
        let pushing = async move {
            let mut homes = Vec::from_iter(plan.homes.iter().filter(|home| home.name != store.name));
            let first = store.any_of(homes.len());
            homes.rotate_left(first);
            let send = |Push { home, runs, reduces, cuts }: Push| {
                let ((cuts, body), partitions) = (Cut::pack(cuts.into_iter().map(Some)), &plan.partitions[reduces]);
                let request = Request::Push { runs: runs.into(), partitions: partitions.to_vec(), cuts };
                let (store, addr) = (store.clone(), home.addr.clone());
                async move { store.detours.patiently(1, store.call_with_body(&addr, job, request, body)).await.is_ok() }
            };
            push_runs(&held, &plan, homes, store.inbox_bytes, send).await;
        };
        let _dropped_unlocked = job_runs.pusher.lock().replace(self.host.spawn(pushing));
    }

    /// Saves runs on the scheduler's order, and tells it how that went.
    pub async fn save_and_report(self: Arc<Self>, job: Arc<Job>, runs: Vec<RunId>, are_sealed: bool) {
        let saved = match self.job_runs(job.id) {
            Ok(job_runs) if are_sealed => job_runs.save(&job, &runs).await.map(|()| runs),
            Ok(job_runs) => job_runs.save_unsealed(&job, &runs).await,
            Err(why) => Err(why),
        };
        let report = protocol::Request::Saved { job: job.id, generation: job.generation, holder: self.name, saved };
        while !self.detours.report_saving(&report).await && self.job_runs(job.id).is_ok() {}
    }

    /// For a worker that is draining: commits the maps of jobs that are not sealed, whose runs would be lost with it.
    /// Returns whether the [inventory](Self::inventory) has changed.
    pub async fn commit_unsaved(&self) -> bool {
        let (jobs, mut has_changed) = (Vec::from_iter(self.held_runs.lock().values().cloned()), false);
        for job_runs in jobs {
            has_changed |= job_runs.commit_unsaved().await;
        }
        has_changed
    }

    /// Whether some run would be lost with this process.
    pub fn has_unsaved(&self) -> bool {
        self.held_runs.lock().values().any(|job_runs| job_runs.has_unsaved())
    }

    pub async fn save(&self, job: &Job, run: RunId) -> Result<(), String> {
        self.job_runs(job.id)?.save(job, &[run]).await
    }

    /// Returns once all of a job's runs, on whichever workers, are in the filesystem.
    pub async fn have_all_saved(&self, job: &Job) -> Result<(), Starved> {
        self.detours.have_all_saved(job).await
    }

    pub(crate) fn job_runs(&self, job: JobId) -> Result<Arc<JobRuns>, String> {
        self.held_runs.lock().get(&job).cloned().ok_or_else(|| "it has no runs of this job".to_owned())
    }
}

/// Answering.
impl ShuffleStore {
    pub fn serve(self: &Arc<Self>, listener: Box<dyn Listener>) -> Task {
        let shuffle_store = self.clone();
        serve::<Shuffling, _, _>(
            &self.host,
            listener,
            move |Call { peer, request: (job, secret, request), body, .. }| {
                let shuffle_store = shuffle_store.clone();
                async move {
                    let answer = match peer.role {
                        Role::Worker => shuffle_store.answer(job, secret, request, body).await,
                        role => Err(format!("a {} may not call a worker", role.name())),
                    };
                    answer.map_or_else(|why| Reply::new(Err(why)), |(cuts, body)| Reply::with_body(Ok(cuts), body))
                }
            },
        )
    }

    async fn answer(
        &self,
        job: JobId,
        secret: JobSecret,
        request: Request,
        body: Bytes,
    ) -> Result<(CutList, Bytes), String> {
        if secret != self.job_runs(job)?.job().warrant().secret {
            return Err("only a worker that has been handed this job may read its runs".to_owned());
        }
        match request {
            Request::Cut { runs, partitions, enclosed_max } => {
                let cuts = self.cut_for_reduces(job, &runs, partitions, enclosed_max.min(FETCH_BYTES_MAX)).await?;
                Ok(Cut::pack(cuts.into_iter().map(Some)))
            }
            Request::Relay { row, slice, nth, enclosed_max } => {
                Ok(Cut::pack(self.relay(job, &row, &slice, nth, enclosed_max).await?))
            }
            Request::Read(ranges) if total_bytes(&ranges) > FETCH_BYTES_MAX => {
                Err("that is too much for one request".to_owned())
            }
            Request::Read(ranges) => Ok((Vec::new(), join(self.job_runs(job)?.read(ranges).await?))),
            Request::Routes(id) => {
                let routes = self.job_runs(job)?.routes.lock().iter().flatten().find(|routes| routes.id == id).cloned();
                Ok((Vec::new(), wire::encode(&routes.ok_or("it has not got them")?)))
            }
            Request::Push { runs, partitions, cuts } => {
                self.job_runs(job)?.inbox.accept(&self.inbox_memory, runs, partitions, (cuts, body))?;
                Ok(Default::default())
            }
        }
    }

    async fn cut_for_reduces(
        &self,
        job: JobId,
        runs: &[RunId],
        partitions: Vec<Partition>,
        enclosed_max: u64,
    ) -> Result<Vec<Cut>, String> {
        let job_runs = self.job_runs(job)?;
        job_runs.stop_pushing();
        job_runs.cut(runs, partitions, enclosed_max).await
    }

    async fn relay(
        &self,
        job: JobId,
        row: &[Holder],
        slice: &[Partition],
        nth: usize,
        enclosed_max: u64,
    ) -> Result<Vec<Option<Cut>>, String> {
        // Or nothing would ever make it forget the slice.
        self.job_runs(job)?;
        let share = SLICE_BYTES_MAX / row.len().max(1) as u64;
        let ask = async |holder| self.detours.patiently(1, self.cut(holder, job, slice, share)).await.ok();
        let key = xxhash_rust::xxh3::xxh3_128(&wire::encode(&(row, slice)));
        let cuts =
            self.slices.cuts((job, key), (nth, slice.len()), async { join_all(row.iter().map(ask)).await }).await;
        Ok(cuts.into_iter().map(|cut| Some(cut?.within(enclosed_max.min(share / 2)))).collect())
    }
}

/// Asking. A worker asks itself without the network.
impl ShuffleStore {
    pub(crate) async fn cut(
        &self,
        holder: &Holder,
        job: JobId,
        partitions: &[Partition],
        enclosed_max: u64,
    ) -> Result<Vec<Cut>, String> {
        if holder.name == self.name {
            return self.cut_for_reduces(job, &holder.runs, partitions.to_vec(), enclosed_max).await;
        }
        let request = Request::Cut { runs: holder.runs.clone(), partitions: partitions.to_vec(), enclosed_max };
        let (list, body) = self.call(&holder.addr, job, request).await?;
        let cuts = Cut::unpack(list, body)?.into_iter().collect::<Option<Vec<_>>>();
        cuts.filter(|cuts| cuts.len() == partitions.len()).ok_or_else(|| "it left out a partition".to_owned())
    }

    /// A cut for each holder of `row` that `relay` could reach.
    pub(crate) async fn cut_through(
        &self,
        relay: &Holder,
        job: JobId,
        row: &[Holder],
        (slice, nth): (&[Partition], usize),
        enclosed_max: u64,
    ) -> Result<Vec<Option<Cut>>, String> {
        if relay.name == self.name {
            return self.relay(job, row, slice, nth, enclosed_max).await;
        }
        let request = Request::Relay { row: row.to_vec(), slice: slice.to_vec(), nth, enclosed_max };
        let (list, body) = self.call(&relay.addr, job, request).await?;
        Some(Cut::unpack(list, body)?).filter(|cuts| cuts.len() == row.len()).ok_or("it left out a holder".to_owned())
    }

    /// Together the ranges are at most [`FETCH_BYTES_MAX`].
    pub(crate) async fn read(
        &self,
        holder: &Holder,
        job: JobId,
        ranges: &[(RunId, Range<u64>)],
    ) -> Result<Vec<Bytes>, String> {
        if holder.name == self.name {
            return self.job_runs(job)?.read(ranges.to_vec()).await;
        }
        let (_, mut body) = self.call(&holder.addr, job, Request::Read(ranges.to_vec())).await?;
        if body.len() as u64 != total_bytes(ranges) {
            return Err("it sent the wrong number of bytes".to_owned());
        }
        Ok(ranges.iter().map(|(_, bytes)| body.split_to(length(bytes) as usize)).collect())
    }

    /// Keeps a job's routes, for other workers to fetch.
    pub fn keep_routes(&self, job: JobId, routes: &Arc<Routes>) {
        if let Ok(job_runs) = self.job_runs(job) {
            let mut kept = job_runs.routes.lock();
            *kept = [Some(routes.clone()), kept[0].take()];
        }
    }

    /// Fetches a job's routes from the worker at `addr`, and keeps them. That worker may still be fetching them itself.
    pub async fn fetch_routes(&self, job: JobId, id: RoutesId, addr: &str) -> Result<Arc<Routes>, Starved> {
        let fetch = async {
            let mut gap = ROUTES_BACKOFF.first;
            loop {
                self.job_runs(job)?;
                if let Ok((_, body)) = self.call(addr, job, Request::Routes(id)).await {
                    return wire::decode::<Arc<Routes>>(&body).map_err(|error| error.to_string());
                }
                self.host.sleep(gap).await;
                gap = ROUTES_BACKOFF.after(gap);
            }
        };
        let routes = self.detours.patiently(1, fetch).await;
        let routes = routes
            .map_err(|why| Starved(format!("could not learn from the worker at {addr} where its input is: {why}")))?;
        self.keep_routes(job, &routes);
        Ok(routes)
    }

    /// Where to begin among `count` requests, so that a job's reduces do not all queue at the same few holders.
    pub(crate) fn any_of(&self, count: usize) -> usize {
        self.host.random() as usize % count.max(1)
    }

    async fn call(&self, addr: &str, job: JobId, request: Request) -> Result<(CutList, Bytes), String> {
        self.call_with_body(addr, job, request, Bytes::new()).await
    }

    async fn call_with_body(
        &self,
        addr: &str,
        job: JobId,
        request: Request,
        body: Bytes,
    ) -> Result<(CutList, Bytes), String> {
        let request = (job, self.job_runs(job)?.job().warrant().secret, request);
        let (channel, asked) = (self.channel(addr), self.host.now());
        let mut answer = channel.call_with_body(&request, body.clone(), CALL_TIME_MAX).await;
        if matches!(answer, Err(CallError::Closed)) {
            answer = channel.call_with_body(&request, body, CALL_TIME_MAX).await;
        }
        let (response, body) = answer.map_err(|why| why.to_string())?;
        // A relay may have waited for a dead holder, which says nothing of how busy the others are.
        if response.as_ref().is_ok_and(|cuts| cuts.iter().all(Option::is_some)) {
            self.detours.note_answer(self.host.now() - asked);
        }
        Ok((response?, body))
    }

    fn channel(&self, addr: &str) -> Channel<Shuffling> {
        let mut channels = self.channels.lock();
        let known = channels.iter().position(|channel| channel.addr() == addr).and_then(|at| channels.remove(at));
        let channel = known.unwrap_or_else(|| Channel::new(&self.host, &self.network, addr, Role::Worker));
        if channels.len() == CHANNELS_MAX {
            channels.pop_front();
        }
        channels.push_back(channel.clone());
        channel
    }
}

fn total_bytes(ranges: &[(RunId, Range<u64>)]) -> u64 {
    ranges.iter().fold(0, |total, (_, bytes)| total.saturating_add(length(bytes)))
}

#[cfg(test)]
mod tests {
    use pactfs_host::FRAME_BYTES_MAX;
    use pactfs_job_api::job::Term;
    use pactfs_job_api::reads::TaskRows;
    use pactfs_types::Position;
    use pactfs_types::used_rows::ReadRow;

    use super::*;

    #[test]
    fn an_inventory_fits_a_frame_and_names_every_job() {
        let pinned = vec![(Position(1), ReadRow::Snapshots(Some("x".repeat(1000)), 0))];
        let win = Arc::new(Win::default().with_rows(TaskRows::Listed { used: Box::default(), pinned }));
        let job_runs = |job| (JobId(Term(1), job), Vec::from_iter((0..30_000).map(|map| (map, win.clone()))));
        let inventory = fit(Vec::from_iter((0..3).map(job_runs)));
        assert!(Formats::KNOWN.newest.encode(&inventory).len() < FRAME_BYTES_MAX);
        assert_eq!((inventory.len(), inventory[0].1.len()), (3, 30_000));
    }
}
