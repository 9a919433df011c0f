//! A worker's shelves, one for each job, and the calls by which workers reach each other's.
//!
//! Only workers may call. Any request may be repeated.

use std::collections::VecDeque;
use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::channel::oneshot;
use futures::{StreamExt, TryStreamExt, stream};
use pactfs_client::Client;
use pactfs_host::{Host, Listener, Network, Task};
use pactfs_net::{Call, CallError, Channel, Reply, serve};
use pactfs_records::{RunIndex, Sorter};
use pactfs_types::{NodeName, Role, wire};
use parking_lot::Mutex;
use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};

use super::detour::{Detours, Starved};
use super::routes::{Holder, Segment};
use super::run::{Room, Run};
use super::saving::save_run;
use crate::job::{Job, JobId, TaskId};
use crate::link::SchedulerLink;
use crate::{Stage, protocol};

/// The most that one request may ask for.
pub(super) const FETCH_BYTES_MAX: u64 = 4 << 20;
pub(super) const HOLDERS_AT_ONCE: usize = 16;
/// Crews keep a worker's peers few, and idle connections close. But one job may fill the cluster, and with fewer channels
/// than it has holders each of its reduces would dial them all anew.
const CHANNELS_MAX: usize = 1024;
const SAVES_AT_ONCE: usize = 8;
/// A request to save is answered after this long in any case, so that silence means trouble with the holder.
const SAVE_HOLD_TIME: Duration = Duration::from_secs(1);
/// The detour has been tried for most of this time.
const CALL_TIME_MAX: Duration = Duration::from_secs(15);

struct Shelves;

impl wire::Protocol for Shelves {
    type Request = Request;
    type Response = Result<Response, String>;
}

#[derive(Serialize, Deserialize)]
enum Request {
    /// The answer's body is the segments, one after another.
    Fetch {
        job: JobId,
        segments: Vec<Segment>,
    },
    Save {
        job: JobId,
        maps: Vec<u32>,
    },
}

#[derive(PartialEq, Serialize, Deserialize)]
enum Response {
    Done,
    StillSaving,
}

pub struct Depot {
    host: Host,
    network: Arc<dyn Network>,
    name: NodeName,
    room: Room,
    detours: Detours,
    shelves: Mutex<FxHashMap<JobId, Arc<Shelf>>>,
    /// The longest unused first.
    channels: Mutex<VecDeque<Channel<Shelves>>>,
}

struct Shelf {
    job: Arc<Job>,
    /// With the submitter's rights.
    client: Client,
    runs: Mutex<FxHashMap<u32, Arc<Run>>>,
    /// Locked by whoever is saving, since many reduces ask for that at once. Saved runs stay on the shelf too.
    saved: Arc<tokio::sync::Mutex<FxHashSet<u32>>>,
}

/// This worker's own runs.
impl Depot {
    pub fn open(
        host: &Host,
        network: &Arc<dyn Network>,
        scheduler: SchedulerLink,
        name: NodeName,
        folder: PathBuf,
        memory_bytes: usize,
    ) -> io::Result<Self> {
        let (host, network, room) = (host.clone(), network.clone(), Room::clear(folder, memory_bytes)?);
        let detours = Detours::new(&host, scheduler);
        Ok(Self { host, network, name, room, detours, shelves: Mutex::default(), channels: Mutex::default() })
    }

    /// Sorts a map's output into a run that nobody can fetch yet. It blocks.
    pub fn stow(&self, sorter: Sorter) -> pactfs_records::Result<(Run, RunIndex)> {
        self.room.stow(sorter)
    }

    /// `run` must be the one that the map's "won" record describes.
    pub fn shelve(&self, job: &Arc<Job>, client: &Client, map: u32, run: Run) {
        let new = || Shelf { job: job.clone(), client: client.clone(), runs: Mutex::default(), saved: Arc::default() };
        let shelf = self.shelves.lock().entry(job.id).or_insert_with(|| Arc::new(new())).clone();
        shelf.runs.lock().insert(map, Arc::new(run));
    }

    pub fn inventory(&self) -> Vec<(JobId, Vec<u32>)> {
        self.shelves.lock().iter().map(|(&job, shelf)| (job, shelf.runs.lock().keys().copied().collect())).collect()
    }

    pub fn forget(&self, job: JobId) {
        if let Some(shelf) = self.shelves.lock().remove(&job) {
            drop(self.host.blocking(move || drop(shelf)));
        }
    }

    pub async fn save(&self, job: JobId, maps: Vec<u32>) -> Result<(), String> {
        let (host, shelf) = (self.host.clone(), self.shelf(job)?);
        let (mut saved, (done, result)) = (shelf.saved.clone().lock_owned().await, oneshot::channel());
        // The work goes on when its caller stops waiting, and the next caller finds it done.
        self.host.detach(async move {
            let unsaved: Vec<_> = maps.into_iter().filter(|map| !saved.contains(map)).collect();
            let save = async |index| {
                let (record, run) = (shelf.job.win(TaskId { stage: Stage::Map, index }), shelf.run(index)?);
                save_run(&host, &shelf.client, &record, &run).await.map(|()| index).map_err(|error| error.to_string())
            };
            let saves = stream::iter(unsaved).map(save).buffer_unordered(SAVES_AT_ONCE);
            _ = done.send(saves.try_collect::<Vec<_>>().await.map(|maps| saved.extend(maps)));
        });
        result.await.map_err(|_| "the worker is stopping".to_owned())?
    }

    /// Saves runs on the scheduler's order, and tells it how that went.
    pub async fn save_and_report(self: Arc<Self>, job: JobId, maps: Vec<u32>) {
        let saved = self.save(job, maps.clone()).await.map(|()| maps);
        let report = protocol::Request::Saved { job, holder: self.name, saved };
        while !self.detours.report_saving(&report).await && self.shelf(job).is_ok() {}
    }

    async fn read(&self, job: JobId, segments: Vec<Segment>) -> Result<Vec<Bytes>, String> {
        let shelf = self.shelf(job)?;
        let wanted = segments.into_iter().map(|segment| Ok((shelf.run(segment.map)?, segment.bytes)));
        let wanted = wanted.collect::<Result<Vec<_>, String>>()?;
        let in_memory = wanted.iter().all(|(run, _)| run.is_in_memory());
        let read = move || wanted.into_iter().map(|(run, bytes)| run.read(bytes)).collect::<io::Result<_>>();
        if in_memory { read() } else { self.host.blocking(read).await }.map_err(|error| error.to_string())
    }

    fn shelf(&self, job: JobId) -> Result<Arc<Shelf>, String> {
        self.shelves.lock().get(&job).cloned().ok_or_else(|| "it has no runs of this job".to_owned())
    }
}

impl Shelf {
    fn run(&self, map: u32) -> Result<Arc<Run>, String> {
        self.runs.lock().get(&map).cloned().ok_or_else(|| format!("it lacks the run of map {map}"))
    }
}

/// Answering other workers.
impl Depot {
    pub fn serve(self: &Arc<Self>, listener: Box<dyn Listener>) -> Task {
        let depot = self.clone();
        serve(&self.host, listener, move |call| {
            let depot = depot.clone();
            async move { depot.answer(call).await.unwrap_or_else(|why| Reply::new(Err(why))) }
        })
    }

    async fn answer(&self, Call { peer, request, .. }: Call<Shelves>) -> Result<Reply<Shelves>, String> {
        match request {
            _ if peer.role != Role::Worker => Err(format!("a {} may not call a worker", peer.role.name())),
            Request::Fetch { segments, .. } if total_bytes(&segments) > FETCH_BYTES_MAX => {
                Err("that is too much for one request".to_owned())
            }
            Request::Fetch { job, segments } => {
                Ok(Reply::with_body(Ok(Response::Done), self.read(job, segments).await?.concat().into()))
            }
            Request::Save { job, maps } => match self.host.timeout(SAVE_HOLD_TIME, self.save(job, maps)).await {
                Ok(saved) => saved.map(|()| Reply::new(Ok(Response::Done))),
                Err(_) => Ok(Reply::new(Ok(Response::StillSaving))),
            },
        }
    }
}

/// Asking holders.
impl Depot {
    /// Together the segments are at most [`FETCH_BYTES_MAX`]. Returns nothing if this holder's runs are to be read from
    /// the filesystem instead.
    pub(super) async fn fetch(
        &self,
        holder: &Holder,
        job: JobId,
        segments: &[Segment],
    ) -> Result<Option<Vec<Bytes>>, Starved> {
        let direct = async {
            if holder.name == self.name {
                return self.read(job, segments.to_vec()).await;
            }
            let (_, mut body) = self.call(holder, &Request::Fetch { job, segments: segments.to_vec() }).await?;
            if body.len() as u64 != total_bytes(segments) {
                return Err("it sent the wrong number of bytes".to_owned());
            }
            Ok(segments.iter().map(|segment| body.split_to(segment.length() as usize)).collect())
        };
        self.detours.race(job, holder, direct).await
    }

    /// Returns once all of the runs that `holders` have are in the filesystem.
    pub async fn have_saved(&self, job: JobId, holders: &[Holder]) -> Result<(), Starved> {
        let ask = async |index: usize| {
            let (holder, request) = (&holders[index], Request::Save { job, maps: holders[index].maps.clone() });
            let direct = async {
                while self.call(holder, &request).await?.0 == Response::StillSaving {}
                Ok(())
            };
            self.detours.race(job, holder, direct).await.map(drop)
        };
        stream::iter(0..holders.len()).map(ask).buffer_unordered(HOLDERS_AT_ONCE).try_collect().await
    }

    /// Where to begin among `count` requests, so that a job's reduces do not all queue at the same few holders.
    pub(super) fn any_of(&self, count: usize) -> usize {
        self.host.random() as usize % count.max(1)
    }

    async fn call(&self, holder: &Holder, request: &Request) -> Result<(Response, Bytes), String> {
        let channel = self.channel(&holder.addr);
        let mut answer = channel.call_with_body(request, Bytes::new(), CALL_TIME_MAX).await;
        if matches!(answer, Err(CallError::Closed)) {
            answer = channel.call_with_body(request, Bytes::new(), CALL_TIME_MAX).await;
        }
        let (response, body) = answer.map_err(|why| why.to_string())?;
        Ok((response?, body))
    }

    fn channel(&self, addr: &str) -> Channel<Shelves> {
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

pub(super) fn total_bytes(segments: &[Segment]) -> u64 {
    segments.iter().fold(0, |total, segment| total.saturating_add(segment.length()))
}
