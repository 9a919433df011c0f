//! A reduce's input: fetching its segments and merging them, in bounded memory.
//!
//! A partition that fits in memory is fetched whole, with one request to each holder for every few MiB. A larger one is
//! merged in groups, whose readers each fetch their next share of the memory as they run dry.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::io::{self, Read, Write};

use bytes::{Buf, Bytes};
use futures::{StreamExt, TryStreamExt, stream};
use pactfs_client::{FileRange, Files};
use pactfs_records::{Budget, merge};
use pactfs_types::{Error, NodeName};
use rustc_hash::{FxHashMap, FxHashSet};
use tokio::runtime::Handle;

use super::depot::{Depot, FETCH_BYTES_MAX, HOLDERS_AT_ONCE, total_bytes};
use super::detour::Starved;
use super::routes::{Holder, ReduceInput, Segment};
use crate::Stage;
use crate::job::{Job, TaskId};

/// The most saved runs that are asked for in one request.
const SAVED_RUNS_AT_ONCE: usize = 512;
/// How many runs of a partition larger than memory are merged at a time. More would make each read too small.
const FAN_IN: usize = 256;
/// What `merge` reckons for each run that it has open.
const MERGE_BYTES_PER_RUN: usize = 32 << 10;

impl ReduceInput {
    /// Writes a reduce's sorted lines to `out`, and returns how many bytes that was. It blocks.
    pub fn merge_into(
        &self,
        runtime: &Handle,
        depot: &Depot,
        files: &Files,
        job: &Job,
        budget: &Budget,
        out: &mut dyn Write,
    ) -> pactfs_records::Result<u64> {
        let (read_bytes, merge_budget, batch) = if total_bytes(&self.segments) <= budget.memory_bytes as u64 {
            (FETCH_BYTES_MAX, budget.clone(), self.segments.len().max(1))
        } else {
            let read_bytes = (budget.memory_bytes / self.segments.len().min(FAN_IN)).max(MERGE_BYTES_PER_RUN);
            let merge_budget = Budget { memory_bytes: FAN_IN * MERGE_BYTES_PER_RUN, ..budget.clone() };
            (FETCH_BYTES_MAX.min(read_bytes as u64), merge_budget, FAN_IN)
        };
        let holder_of = self.holders.iter().flat_map(|holder| holder.maps.iter().map(move |&map| (map, holder)));
        let (holder_of, bypassed) = (holder_of.collect(), RefCell::default());
        let sources = &Sources { runtime, depot, files, job, holder_of, bypassed, read_bytes };
        let open = |segments: &[Segment]| -> Vec<Box<dyn Read>> {
            let reader = |(segment, first): (&Segment, _)| -> Box<dyn Read> {
                let mut reader = RunReader { sources, unread: segment.clone(), ready: Bytes::new() };
                reader.accept(first);
                Box::new(reader)
            };
            match sources.read_starts(segments) {
                Ok(starts) => segments.iter().zip(starts).map(reader).collect(),
                Err(error) => vec![Box::new(Unreadable(Some(error)))],
            }
        };
        merge(self.segments.chunks(batch).flat_map(open), &self.partition, &merge_budget, out)
    }
}

struct Sources<'a> {
    runtime: &'a Handle,
    depot: &'a Depot,
    files: &'a Files,
    job: &'a Job,
    holder_of: FxHashMap<u32, &'a Holder>,
    /// The holders whose runs are read from the filesystem after all.
    bypassed: RefCell<FxHashSet<NodeName>>,
    /// The most of one run that is fetched at a time.
    read_bytes: u64,
}

/// One request: to a holder, or else to the filesystem.
struct Errand<'a> {
    holder: Option<&'a Holder>,
    segments: Vec<Segment>,
    bytes: u64,
}

impl Sources<'_> {
    /// At least a byte of each segment.
    fn read_starts(&self, segments: &[Segment]) -> io::Result<Vec<Bytes>> {
        let errands = stream::iter(self.errands(segments)).map(|errand| self.run(errand));
        let mut starts: FxHashMap<u32, Bytes> = FxHashMap::default();
        let keep = |fetched| {
            starts.extend(fetched);
            std::future::ready(Ok(()))
        };
        self.runtime.block_on(errands.buffer_unordered(HOLDERS_AT_ONCE).try_for_each(keep))?;
        let start_of = |segment: &Segment| {
            let short = || Error::corrupt(format!("the run of map {} is shorter than its index", segment.map));
            starts.remove(&segment.map).filter(|start| !start.is_empty()).ok_or_else(|| io::Error::other(short()))
        };
        segments.iter().map(start_of).collect()
    }

    fn errands(&self, segments: &[Segment]) -> Vec<Errand<'_>> {
        let (mut errands, mut newest) = (Vec::<Errand>::new(), BTreeMap::new());
        for segment in segments.iter().map(|segment| segment.first(self.read_bytes)) {
            let holder = self.holder_of.get(&segment.map).copied();
            let has_room = |errand: &Errand| match holder {
                Some(_) => errand.bytes + segment.length() <= FETCH_BYTES_MAX,
                None => errand.segments.len() < SAVED_RUNS_AT_ONCE,
            };
            let index = newest.entry(holder.map(|holder| holder.name)).or_insert(errands.len());
            if !errands.get(*index).is_some_and(has_room) {
                *index = errands.len();
                errands.push(Errand { holder, segments: Vec::new(), bytes: 0 });
            }
            errands[*index].bytes += segment.length();
            errands[*index].segments.push(segment);
        }
        let first = self.depot.any_of(errands.len());
        errands.rotate_left(first);
        errands
    }

    async fn run(&self, Errand { holder, segments, .. }: Errand<'_>) -> io::Result<Vec<(u32, Bytes)>> {
        let fetched = match self.fetch_shelved(holder, &segments).await.map_err(io::Error::other)? {
            Some(fetched) => fetched,
            None => self.read_saved(&segments).await.map_err(io::Error::other)?,
        };
        Ok(segments.iter().map(|segment| segment.map).zip(fetched).collect())
    }

    async fn fetch_shelved(
        &self,
        holder: Option<&Holder>,
        segments: &[Segment],
    ) -> Result<Option<Vec<Bytes>>, Starved> {
        let Some(holder) = holder.filter(|holder| !self.bypassed.borrow().contains(&holder.name)) else {
            return Ok(None);
        };
        let fetched = self.depot.fetch(holder, self.job.id, segments).await?;
        self.bypassed.borrow_mut().extend(fetched.is_none().then_some(holder.name));
        Ok(fetched)
    }

    async fn read_saved(&self, segments: &[Segment]) -> Result<Vec<Bytes>, Error> {
        let range = |segment: &Segment| {
            let path = self.job.win(TaskId { stage: Stage::Map, index: segment.map });
            FileRange { path, offset: segment.bytes.start, length: segment.length() }
        };
        let mut read = Vec::with_capacity(segments.len());
        for segments in segments.chunks(SAVED_RUNS_AT_ONCE) {
            read.extend(self.files.read_many(&Vec::from_iter(segments.iter().map(range))).await?);
        }
        read.into_iter().collect()
    }
}

struct RunReader<'a> {
    sources: &'a Sources<'a>,
    unread: Segment,
    ready: Bytes,
}

impl RunReader<'_> {
    fn accept(&mut self, bytes: Bytes) {
        self.unread.bytes.start += bytes.len() as u64;
        self.ready = bytes;
    }
}

impl Read for RunReader<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.ready.is_empty() && self.unread.length() > 0 {
            let next = self.sources.read_starts(std::slice::from_ref(&self.unread))?.remove(0);
            self.accept(next);
        }
        (&mut self.ready).reader().read(buffer)
    }
}

/// Stands for runs that could not be opened, and fails the merge.
struct Unreadable(Option<io::Error>);

impl Read for Unreadable {
    fn read(&mut self, _: &mut [u8]) -> io::Result<usize> {
        Err(self.0.take().unwrap_or_else(|| io::ErrorKind::Other.into()))
    }
}
