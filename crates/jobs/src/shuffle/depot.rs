//! A worker's shuffle service: its shelves, one for each job, and the calls by which workers reach each other's.
//!
//! Only workers may call. Any request may be repeated.

use std::collections::VecDeque;
use std::io;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use pactfs_client::Client;
use pactfs_host::{Host, Listener, Network, Task};
use pactfs_net::{Call, CallError, Channel, Reply, serve};
use pactfs_records::{Partition, Sorter};
use pactfs_types::{NodeName, Role, wire};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use tokio::sync::Semaphore;

use super::cut::{Cut, CutList, length};
use super::detour::{Detours, Starved};
use super::relay::{SLICE_BYTES_MAX, SliceCache};
use super::routes::{Holder, RunId};
use super::run::{Room, Run};
use super::shelf::Shelf;
use crate::job::{Job, JobId, Win};
use crate::link::SchedulerLink;
use crate::protocol::{self, Shelves};

/// The most bytes of one holder's that a request may ask for.
pub(super) const FETCH_BYTES_MAX: u64 = 4 << 20;
/// Crews and relays keep a worker's peers few, and idle connections close. But a job with large pieces may fill the
/// cluster, and with fewer channels than it has holders each of its reduces would dial them all anew.
const CHANNELS_MAX: usize = 1024;
/// The detour has been tried for half of this time at least.
const CALL_TIME_MAX: Duration = Duration::from_secs(60);
/// An inventory must fit one frame. Samples beyond this are left out, which can only make a sort's parts less even.
const INVENTORY_SAMPLE_BYTES_MAX: usize = 8 << 20;
/// Runs beyond this are left out too. The scheduler takes them for lost, and has them made again.
const INVENTORY_BYTES_MAX: usize = 40 << 20;

struct Shuffling;

impl wire::Protocol for Shuffling {
    type Request = (JobId, Request);
    type Response = Result<CutList, String>;
}

#[derive(Serialize, Deserialize)]
enum Request {
    /// Answered by a cut for each partition: see [`Shelf::cut`].
    Cut { runs: Vec<RunId>, partitions: Vec<Partition>, enclosed_max: u64 },
    /// Answered by each holder's cut for the slice's `nth` partition.
    Relay { row: Vec<Holder>, slice: Vec<Partition>, nth: usize, enclosed_max: u64 },
    /// The answer's body is these ranges, one after another.
    Read(Vec<(RunId, Range<u64>)>),
}

pub struct Depot {
    host: Host,
    network: Arc<dyn Network>,
    name: NodeName,
    room: Room,
    /// For the indexes of saved runs, of all jobs. It has a permit for each byte.
    cache_memory: Arc<Semaphore>,
    pub(super) detours: Detours,
    shelves: Mutex<FxHashMap<JobId, Arc<Shelf>>>,
    slices: SliceCache,
    /// The longest unused first.
    channels: Mutex<VecDeque<Channel<Shuffling>>>,
}

/// This worker's own runs.
impl Depot {
    pub fn open(
        host: &Host,
        network: &Arc<dyn Network>,
        scheduler: SchedulerLink,
        name: NodeName,
        folder: PathBuf,
        (memory_bytes, index_bytes): (usize, usize),
    ) -> io::Result<Self> {
        let (host, network, room) = (host.clone(), network.clone(), Room::clear(folder, memory_bytes, index_bytes)?);
        let cache_memory = Arc::new(Semaphore::new(index_bytes));
        let (detours, (shelves, slices, channels)) = (Detours::new(&host, scheduler), Default::default());
        Ok(Self { host, network, name, room, cache_memory, detours, shelves, slices, channels })
    }

    /// Makes a shelf for a job that shuffles, or brings it up to date. `client` has the submitter's rights.
    pub fn learn(&self, job: &Arc<Job>, client: &Client) {
        if job.spec.reduce.is_some() {
            let new = || Arc::new(Shelf::new(&self.host, job.clone(), client.clone(), self.cache_memory.clone()));
            self.shelves.lock().entry(job.id).or_insert_with(new).renew(job.clone());
        }
    }

    /// Sorts a map's output into a run that nobody can fetch yet, or gives the sorter back if there is no room. It blocks.
    pub fn stow(&self, sorter: Sorter) -> pactfs_records::Result<Result<Run, Box<Sorter>>> {
        self.room.stow(sorter)
    }

    /// `win` must be that of the attempt which made `run`, and that attempt must have changed nothing, or have committed.
    pub fn shelve(&self, job: JobId, map: u32, win: &Win, run: Arc<Run>) {
        if let Ok(shelf) = self.shelf(job) {
            shelf.put(run.id(map), Arc::new(win.abridged()), run);
        }
    }

    pub fn inventory(&self) -> Shelves {
        fit(Vec::from_iter(self.shelves.lock().iter().map(|(&job, shelf)| (job, shelf.inventory()))))
    }

    pub fn forget(&self, job: JobId) {
        self.slices.forget(job);
        if let Some(shelf) = self.shelves.lock().remove(&job) {
            drop(self.host.blocking(move || drop(shelf)));
        }
    }

    /// Saves runs on the scheduler's order, and tells it how that went.
    pub async fn save_and_report(self: Arc<Self>, job: Arc<Job>, runs: Vec<RunId>) {
        let saved = async { self.shelf(job.id)?.save(&job, &runs).await }.await.map(|()| runs);
        let report = protocol::Request::Saved { job: job.id, generation: job.generation, holder: self.name, saved };
        while !self.detours.report_saving(&report).await && self.shelf(job.id).is_ok() {}
    }

    pub async fn save(&self, job: &Job, run: RunId) -> Result<(), String> {
        self.shelf(job.id)?.save(job, &[run]).await
    }

    /// Returns once all of a job's runs, on whichever workers, are in the filesystem.
    pub async fn have_all_saved(&self, job: &Job) -> Result<(), Starved> {
        self.detours.have_all_saved(job).await
    }

    pub(super) fn shelf(&self, job: JobId) -> Result<Arc<Shelf>, String> {
        self.shelves.lock().get(&job).cloned().ok_or_else(|| "it has no runs of this job".to_owned())
    }
}

/// Answering.
impl Depot {
    pub fn serve(self: &Arc<Self>, listener: Box<dyn Listener>) -> Task {
        let depot = self.clone();
        serve::<Shuffling, _, _>(&self.host, listener, move |Call { peer, request: (job, request), .. }| {
            let depot = depot.clone();
            async move {
                let answer = match peer.role {
                    Role::Worker => depot.answer(job, request).await,
                    role => Err(format!("a {} may not call a worker", role.name())),
                };
                answer.map_or_else(|why| Reply::new(Err(why)), |(cuts, body)| Reply::with_body(Ok(cuts), body))
            }
        })
    }

    async fn answer(&self, job: JobId, request: Request) -> Result<(CutList, Bytes), String> {
        match request {
            Request::Cut { runs, partitions, enclosed_max } => {
                let cuts = self.shelf(job)?.cut(&runs, partitions, enclosed_max.min(FETCH_BYTES_MAX)).await?;
                Ok(Cut::pack(cuts.into_iter().map(Some)))
            }
            Request::Relay { row, slice, nth, enclosed_max } => {
                Ok(Cut::pack(self.relay(job, &row, &slice, nth, enclosed_max).await?))
            }
            Request::Read(ranges) if total_bytes(&ranges) > FETCH_BYTES_MAX => {
                Err("that is too much for one request".to_owned())
            }
            Request::Read(ranges) => Ok((Vec::new(), self.shelf(job)?.read(ranges).await?.concat().into())),
        }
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
        self.shelf(job)?;
        let share = SLICE_BYTES_MAX / row.len().max(1) as u64;
        let ask = async |holder| self.detours.patiently(1, self.cut(holder, job, slice, share)).await.ok();
        let key = xxhash_rust::xxh3::xxh3_128(&wire::encode(&(row, slice)));
        let cuts =
            self.slices.cuts((job, key), (nth, slice.len()), async { join_all(row.iter().map(ask)).await }).await;
        Ok(cuts.into_iter().map(|cut| Some(cut?.within(enclosed_max.min(share / 2)))).collect())
    }
}

/// Asking. A worker asks itself without the network.
impl Depot {
    pub(super) async fn cut(
        &self,
        holder: &Holder,
        job: JobId,
        partitions: &[Partition],
        enclosed_max: u64,
    ) -> Result<Vec<Cut>, String> {
        if holder.name == self.name {
            return self.shelf(job)?.cut(&holder.runs, partitions.to_vec(), enclosed_max).await;
        }
        let request = Request::Cut { runs: holder.runs.clone(), partitions: partitions.to_vec(), enclosed_max };
        let (list, body) = self.call(holder, job, request).await?;
        let cuts = Cut::unpack(list, body)?.into_iter().collect::<Option<Vec<_>>>();
        cuts.filter(|cuts| cuts.len() == partitions.len()).ok_or_else(|| "it left out a partition".to_owned())
    }

    /// A cut for each holder of `row` that `relay` could reach.
    pub(super) async fn cut_through(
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
        let (list, body) = self.call(relay, job, request).await?;
        Some(Cut::unpack(list, body)?).filter(|cuts| cuts.len() == row.len()).ok_or("it left out a holder".to_owned())
    }

    /// Together the ranges are at most [`FETCH_BYTES_MAX`].
    pub(super) async fn read(
        &self,
        holder: &Holder,
        job: JobId,
        ranges: &[(RunId, Range<u64>)],
    ) -> Result<Vec<Bytes>, String> {
        if holder.name == self.name {
            return self.shelf(job)?.read(ranges.to_vec()).await;
        }
        let (_, mut body) = self.call(holder, job, Request::Read(ranges.to_vec())).await?;
        if body.len() as u64 != total_bytes(ranges) {
            return Err("it sent the wrong number of bytes".to_owned());
        }
        Ok(ranges.iter().map(|(_, bytes)| body.split_to(length(bytes) as usize)).collect())
    }

    /// Where to begin among `count` requests, so that a job's reduces do not all queue at the same few holders.
    pub(super) fn any_of(&self, count: usize) -> usize {
        self.host.random() as usize % count.max(1)
    }

    async fn call(&self, holder: &Holder, job: JobId, request: Request) -> Result<(CutList, Bytes), String> {
        let (channel, request, asked) = (self.channel(&holder.addr), (job, request), self.host.now());
        let mut answer = channel.call_with_body(&request, Bytes::new(), CALL_TIME_MAX).await;
        if matches!(answer, Err(CallError::Closed)) {
            answer = channel.call_with_body(&request, Bytes::new(), CALL_TIME_MAX).await;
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

fn fit(mut shelves: Shelves) -> Shelves {
    let (mut sample_bytes, mut bytes) = (0, 0);
    for (_, runs) in &mut shelves {
        runs.retain_mut(|run| {
            sample_bytes += run.1.run.as_ref().map_or(0, |run| run.sample.bytes());
            if sample_bytes > INVENTORY_SAMPLE_BYTES_MAX {
                run.1 = Arc::new(Win::clone(&run.1).without_sample());
            }
            bytes += wire::encode(run).len();
            bytes <= INVENTORY_BYTES_MAX
        });
    }
    shelves
}

fn total_bytes(ranges: &[(RunId, Range<u64>)]) -> u64 {
    ranges.iter().fold(0, |total, (_, bytes)| total.saturating_add(length(bytes)))
}

#[cfg(test)]
mod tests {
    use pactfs_host::FRAME_BYTES_MAX;

    use super::*;
    use crate::job::Term;

    #[test]
    fn an_inventory_fits_a_frame_and_names_every_job() {
        let mut win = Win::default();
        win.reads.left.insert("/xxx".repeat(250).parse().unwrap(), crate::reads::Left::Folder);
        let win = Arc::new(win);
        let shelf = |job| (JobId(Term(1), job), Vec::from_iter((0..30_000).map(|map| (map, win.clone()))));
        let inventory = fit(Vec::from_iter((0..3).map(shelf)));
        assert!(wire::encode(&inventory).len() < FRAME_BYTES_MAX);
        assert_eq!((inventory.len(), inventory[0].1.len()), (3, 30_000));
    }
}
