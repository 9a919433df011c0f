//! The reduce side of the shuffle: it fetches one partition of every run, and feeds them to a k-way merge in bounded
//! memory.
//!
//! A reduce first takes what has been pushed to it, and asks each holder for its [`Cut`] of the other runs. For a small partition
//! that brings the bytes too. If the rest fits in memory it is fetched whole, with one request to each holder for every few MiB.
//! Otherwise each run gets two buffers. When the merge has emptied both of one run's, the empty buffers of all runs are filled
//! together, so it waits for one round trip and not for one for each run. If the buffers would be too small, the runs are merged
//! in groups. Lines with equal keys always come in the order of their maps.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::io::{self, Read, Write};
use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use bytes::{Buf, Bytes};
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use pactfs_client::FileRange;
use pactfs_job_api::job::{Job, TaskId};
use pactfs_job_api::runs::{Grid, Holder, Routes, RunId, Starved, saving_time};
use pactfs_records::{Partition, SortBudget, merge};
use pactfs_types::{Error, NodeName};
use parking_lot::Mutex;
use rustc_hash::{FxHashMap, FxHashSet};
use tokio::runtime::Handle;
use tokio::sync::Semaphore;

use crate::cut::{Cut, SegmentSource, length};
use crate::inbox::PushedPieces;
use crate::job_runs::JobRuns;
use crate::store::{FETCH_BYTES_MAX, ShuffleStore};

const REQUESTS_AT_ONCE: usize = 32;
/// A range this long gets a request of its own, which its holder answers without copying it.
const LONE_BYTES_MIN: u64 = 256 << 10;
/// The most saved runs that are asked for in one request.
const SAVED_RUNS_AT_ONCE: usize = 128;

/// However little is wanted of a saved run, a whole chunk or two arrive.
const SAVED_READS_AT_ONCE: usize = 2;
/// A partition that is larger than memory is read in pieces of at least this size, which bounds how many runs are merged at a time.
const READ_BYTES_MIN: usize = 32 << 10;
const FAN_IN_MIN: usize = 256;
/// What `merge` reckons for each run that it has open.
const MERGE_BYTES_PER_RUN: usize = 32 << 10;

pub struct ReduceInput {
    pub job: Arc<Job>,
    pub routes: Arc<Routes>,
    pub reduce: u32,
}

/// The reduce's share of one run.
struct RunPiece<'a> {
    run: RunId,
    /// With none, what is unread comes from the filesystem.
    holder: Option<&'a Holder>,
    ready: Bytes,
    /// What follows `ready`.
    next: Bytes,
    unread: Range<u64>,
}

struct Sources<'a> {
    shuffle_store: &'a ShuffleStore,
    job_runs: Arc<JobRuns>,
    input: &'a ReduceInput,
    partition: &'a Partition,
    pushed: PushedPieces,
    /// The most that one holder may enclose in its cut.
    enclosed_max: u64,
    /// The holders whose runs are read from the filesystem after all.
    bypassed: Mutex<FxHashSet<NodeName>>,
    saved_reads: Semaphore,
}

impl ReduceInput {
    /// Writes the reduce's sorted lines to `out`, and returns how many bytes that was. It blocks.
    pub fn merge_into(
        &self,
        runtime: &Handle,
        shuffle_store: &ShuffleStore,
        budget: &SortBudget,
        out: &mut dyn Write,
    ) -> pactfs_records::Result<u64> {
        let sources = &self.sources(shuffle_store, budget)?;
        let mut pieces = runtime.block_on(sources.pieces()).map_err(pactfs_records::Error::Read)?;
        pieces.sort_unstable_by_key(|piece| piece.run.map);

        let fetched = pieces.iter().filter(|piece| !sources.pushed.lines.contains_key(&piece.run));
        let spare_bytes = budget.memory_bytes.saturating_sub(fetched.map(|piece| piece.ready.len()).sum());
        let unread_bytes = pieces.iter().fold(0, |sum: u64, piece| sum.saturating_add(length(&piece.unread)));
        let fits = unread_bytes <= spare_bytes as u64;
        let (read_bytes, merge_budget, batch) = if fits {
            (FETCH_BYTES_MAX, budget.clone(), pieces.len().max(1))
        } else {
            let fan_in = FAN_IN_MIN.max(spare_bytes / (2 * READ_BYTES_MIN));
            let read_bytes = READ_BYTES_MIN.max(spare_bytes / 2 / pieces.len().min(fan_in));
            let merge_budget = SortBudget { memory_bytes: fan_in * MERGE_BYTES_PER_RUN, ..budget.clone() };
            (FETCH_BYTES_MAX.min(read_bytes as u64), merge_budget, fan_in)
        };
        let open = |pieces: Vec<_>| {
            let (count, group) = (pieces.len(), Rc::new(RefCell::new(pieces)));
            (0..count).map(move |nth| PieceReader { runtime, sources, group: group.clone(), nth, read_bytes, fits })
        };
        let mut pieces = pieces.into_iter();
        let batches =
            std::iter::from_fn(|| Some(Vec::from_iter(pieces.by_ref().take(batch))).filter(|b| !b.is_empty()));
        merge(batches.flat_map(open), sources.partition, &merge_budget, out)
    }

    /// The same lines without blocking, for the simulator. They must fit in memory.
    pub async fn merge_in_memory(
        &self,
        shuffle_store: &ShuffleStore,
        budget: &SortBudget,
    ) -> pactfs_records::Result<Vec<u8>> {
        let sources = self.sources(shuffle_store, budget)?;
        let mut pieces = sources.pieces().await.map_err(pactfs_records::Error::Read)?;
        pieces.sort_unstable_by_key(|piece| piece.run.map);
        sources.refill(&mut pieces, u64::MAX, true).await.map_err(pactfs_records::Error::Read)?;
        let (runs, mut lines) = (pieces.into_iter().map(|piece| piece.ready.chain(piece.next).reader()), Vec::new());
        merge(runs, sources.partition, budget, &mut lines).map(|_| lines)
    }

    fn sources<'a>(
        &'a self,
        shuffle_store: &'a ShuffleStore,
        budget: &SortBudget,
    ) -> pactfs_records::Result<Sources<'a>> {
        let unreadable = |why: String| pactfs_records::Error::Read(io::Error::other(Error::unavailable(why)));
        let job_runs = shuffle_store.job_runs(self.job.id).map_err(unreadable)?;
        let partition = self.routes.partitions.get(self.reduce as usize);
        let partition = partition.ok_or_else(|| unreadable("its job has no such partition".to_owned()))?;
        let enclosed_max = FETCH_BYTES_MAX.min((budget.memory_bytes / 2 / self.routes.holders.len().max(1)) as u64);
        let (bypassed, saved_reads) = (Mutex::default(), Semaphore::new(SAVED_READS_AT_ONCE));
        let pushed = job_runs.inbox.take(partition);
        Ok(Sources { shuffle_store, job_runs, input: self, partition, pushed, enclosed_max, bypassed, saved_reads })
    }
}

/// Finding the pieces.
impl<'a> Sources<'a> {
    async fn pieces(&self) -> io::Result<Vec<RunPiece<'a>>> {
        let Routes { holders, grid, .. } = &*self.input.routes;
        let requests = grid.map_or(holders.len(), |grid| grid.rows().len());
        let first = self.shuffle_store.any_of(requests);
        let ask = async |nth| match grid {
            Some(grid) => self.pieces_of_row(*grid, nth).await,
            None => self.pieces_of(&holders[nth], false).await,
        };
        stream::iter((first..requests).chain(0..first)).map(ask).buffer_unordered(REQUESTS_AT_ONCE).try_concat().await
    }

    async fn pieces_of_row(&self, grid: Grid, row: usize) -> io::Result<Vec<RunPiece<'a>>> {
        let (Routes { holders, partitions, .. }, reduce) = (&*self.input.routes, self.input.reduce as usize);
        let (relay, slice) = (&holders[grid.relay(row, reduce)], grid.slice_of(reduce));
        let members = Vec::from_iter(grid.members(row).map(|member| holders[member].clone()));
        let wanted = (&partitions[slice.clone()], reduce - slice.start);
        let relayed = self.shuffle_store.cut_through(relay, self.input.job.id, &members, wanted, self.enclosed_max);
        // The relay may itself be waiting for a holder.
        let relayed = self.shuffle_store.detours.patiently(2, relayed).await;
        let was_relayed = relayed.is_ok();
        let cuts = relayed.unwrap_or_else(|_| vec![None; members.len()]);
        let pieces_of = async |(member, cut): (usize, Option<Cut>)| match (&holders[member], cut) {
            (holder, Some(cut)) => pieces_in(holder, &holder.runs, cut),
            (holder, None) => self.pieces_of(holder, was_relayed || holder.name == relay.name).await,
        };
        Ok(try_join_all(grid.members(row).zip(cuts).map(pieces_of)).await?.into_iter().flatten().collect())
    }

    async fn pieces_of(&self, holder: &'a Holder, has_been_silent: bool) -> io::Result<Vec<RunPiece<'a>>> {
        let (mut pieces, mut lacking) = (Vec::new(), Holder { runs: Vec::new(), addr: holder.addr.clone(), ..*holder });
        for &run in &holder.runs {
            match self.pushed.lines.get(&run).cloned() {
                Some(ready) if ready.is_empty() => {}
                Some(ready) => pieces.push(RunPiece { run, holder: None, ready, next: Bytes::new(), unread: 0..0 }),
                None => lacking.runs.push(run),
            }
        }
        if lacking.runs.is_empty() {
            return Ok(pieces);
        }
        let partitions = std::slice::from_ref(self.partition);
        let direct = self.shuffle_store.cut(&lacking, self.input.job.id, partitions, self.enclosed_max);
        let cut = match self.hedge(holder, has_been_silent, direct).await.map_err(io::Error::other)? {
            Some(mut cuts) => cuts.remove(0),
            None => self.job_runs.cut_saved(&lacking.runs, self.partition).await.map_err(io::Error::other)?,
        };
        pieces.extend(pieces_in(holder, &lacking.runs, cut)?);
        Ok(pieces)
    }

    /// Returns the answer of `direct`, or nothing if the holder's runs are now to be read from the filesystem.
    async fn hedge<T>(
        &self,
        holder: &Holder,
        has_been_silent: bool,
        direct: impl Future<Output = Result<T, String>>,
    ) -> Result<Option<T>, Starved> {
        let is_saved = self.input.routes.all_saved || self.job_runs.gone_round.lock().contains(&holder.name);
        let bytes = holder.runs.iter().fold(0, |sum: u64, run| sum.saturating_add(run.bytes));
        let cost = if is_saved { Duration::ZERO } else { saving_time(bytes) };
        let answer = self.shuffle_store.detours.hedge(&self.input.job, holder, has_been_silent, cost, direct).await?;
        self.job_runs.gone_round.lock().extend(answer.is_none().then_some(holder.name));
        Ok(answer)
    }
}

/// `runs` are those that the holder was asked for.
fn pieces_in<'a>(holder: &'a Holder, runs: &[RunId], cut: Cut) -> io::Result<Vec<RunPiece<'a>>> {
    let Cut { segments, mut enclosed } = cut;
    let mut pieces = Vec::with_capacity(segments.len());
    for segment in segments {
        let unknown = || Starved(format!("was given a run by {} that it had not asked for", holder.name));
        let run = *runs.get(segment.run as usize).ok_or_else(|| io::Error::other(unknown()))?;
        let holder = (segment.source != SegmentSource::Filesystem).then_some(holder);
        let mut piece = RunPiece { run, holder, ready: Bytes::new(), next: Bytes::new(), unread: segment.bytes };
        if segment.source == SegmentSource::Enclosed {
            piece.ready = enclosed.split_to(length(&piece.unread) as usize);
            piece.unread.start = piece.unread.end;
        }
        pieces.push(piece);
    }
    Ok(pieces)
}

/// One request: to a holder, or else to the filesystem.
struct RangeRequest<'a> {
    holder: Option<&'a Holder>,
    ranges: Vec<(RunId, Range<u64>)>,
    bytes: u64,
}

/// Reading the pieces.
impl<'a> Sources<'a> {
    /// Fetches from 1 to `read_bytes` for each piece that has room for more. Unless the whole partition `fits` in memory, pieces
    /// must not share a buffer, since one that is merged late would keep all of it.
    async fn refill(&self, pieces: &mut [RunPiece<'a>], read_bytes: u64, fits: bool) -> io::Result<()> {
        let requests = self.requests(pieces.iter().filter(|piece| piece.has_room()), read_bytes);
        let requests = Vec::from_iter(requests.into_iter().map(|request| self.run(request, fits)));
        let requests = stream::iter(requests).buffer_unordered(REQUESTS_AT_ONCE);
        let mut fetched = FxHashMap::from_iter(requests.try_concat().await?);
        for piece in pieces.iter_mut().filter(|piece| piece.has_room()) {
            let short = || Error::corrupt(format!("the run of map {} is shorter than its index", piece.run.map));
            let next = fetched.remove(&piece.run.map).filter(|next| !next.is_empty());
            piece.next = next.ok_or_else(|| io::Error::other(short()))?;
            piece.unread.start += piece.next.len() as u64;
        }
        Ok(())
    }

    fn requests<'p>(&self, pieces: impl Iterator<Item = &'p RunPiece<'a>>, read_bytes: u64) -> Vec<RangeRequest<'a>>
    where
        'a: 'p,
    {
        let (mut requests, mut newest) = (Vec::<RangeRequest>::new(), BTreeMap::new());
        for &RunPiece { run, holder, ref unread, .. } in pieces {
            let bytes = length(unread).min(read_bytes);
            let has_room = |request: &RangeRequest| match holder {
                Some(_) => {
                    bytes.max(length(&request.ranges[0].1)) < LONE_BYTES_MIN && request.bytes + bytes <= FETCH_BYTES_MAX
                }
                None => request.ranges.len() < SAVED_RUNS_AT_ONCE,
            };
            let index = newest.entry(holder.map(|holder| holder.name)).or_insert(requests.len());
            if !requests.get(*index).is_some_and(has_room) {
                *index = requests.len();
                requests.push(RangeRequest { holder, ranges: Vec::new(), bytes: 0 });
            }
            requests[*index].bytes += bytes;
            requests[*index].ranges.push((run, unread.start..unread.start + bytes));
        }
        let first = self.shuffle_store.any_of(requests.len());
        requests.rotate_left(first);
        requests
    }

    async fn run(&self, request: RangeRequest<'_>, may_share: bool) -> io::Result<Vec<(u32, Bytes)>> {
        let RangeRequest { holder, ranges, .. } = request;
        let fetched = match self.read_held(holder, &ranges).await.map_err(io::Error::other)? {
            Some(fetched) if may_share || fetched.len() == 1 => fetched,
            Some(fetched) => fetched.iter().map(|shared| Bytes::copy_from_slice(shared)).collect(),
            None => self.read_saved(&ranges).await.map_err(io::Error::other)?,
        };
        Ok(ranges.iter().map(|(run, _)| run.map).zip(fetched).collect())
    }

    async fn read_held(
        &self,
        holder: Option<&Holder>,
        ranges: &[(RunId, Range<u64>)],
    ) -> Result<Option<Vec<Bytes>>, Starved> {
        let Some(holder) = holder.filter(|holder| !self.bypassed.lock().contains(&holder.name)) else {
            return Ok(None);
        };
        let direct = self.shuffle_store.read(holder, self.input.job.id, ranges);
        let fetched = self.hedge(holder, false, direct).await?;
        self.bypassed.lock().extend(fetched.is_none().then_some(holder.name));
        Ok(fetched)
    }

    async fn read_saved(&self, ranges: &[(RunId, Range<u64>)]) -> Result<Vec<Bytes>, Error> {
        let in_file = |(run, bytes): &(RunId, Range<u64>)| FileRange {
            path: self.input.job.win(TaskId::map(run.map)),
            offset: bytes.start,
            length: length(bytes),
        };
        let mut read = Vec::with_capacity(ranges.len());
        for ranges in ranges.chunks(SAVED_RUNS_AT_ONCE) {
            let _turn = self.saved_reads.acquire().await;
            for piece in self.job_runs.client().read_many(&Vec::from_iter(ranges.iter().map(in_file))).await? {
                // Copied, or each piece would keep those chunks in memory until it has been merged.
                read.push(Bytes::copy_from_slice(&piece?));
            }
        }
        Ok(read)
    }
}

impl RunPiece<'_> {
    fn has_room(&self) -> bool {
        self.next.is_empty() && !self.unread.is_empty()
    }
}

struct PieceReader<'a> {
    runtime: &'a Handle,
    sources: &'a Sources<'a>,
    /// The pieces that are merged together, of which it reads the `nth`.
    group: Rc<RefCell<Vec<RunPiece<'a>>>>,
    nth: usize,
    read_bytes: u64,
    /// Whether the whole partition fits in memory.
    fits: bool,
}

impl Read for PieceReader<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let mut group = self.group.borrow_mut();
        if group[self.nth].ready.is_empty() && group[self.nth].has_room() {
            self.runtime.block_on(self.sources.refill(&mut group, self.read_bytes, self.fits))?;
        }
        let RunPiece { ready, next, .. } = &mut group[self.nth];
        if ready.is_empty() {
            *ready = std::mem::take(next);
        }
        ready.reader().read(buffer)
    }
}
