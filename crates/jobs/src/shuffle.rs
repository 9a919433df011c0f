//! How maps' output reaches reduces. Nothing outside this file knows where it is kept.
//!
//! A map's sorted *run* is the content of its "won" record, a file with two copies, and the run's index is in that
//! record's note. So a run exists exactly if its map has won, never changes, and goes when the job ends. Range split
//! points are a function of all the indexes, so every scheduler, and so every attempt, uses the same ones.

use std::io::{self, Read, Write};
use std::ops::Range;

use bytes::{Buf, Bytes};
use pactfs_client::{FileRange, Files, Staged, Stager};
use pactfs_records::{Budget, Partition, Partitioning, RunIndex, Sorter, merge};
use pactfs_types::config::COPIES_MIN;
use serde::{Deserialize, Serialize};
use tokio::runtime::Handle;

use crate::Stage;
use crate::job::{JobId, TaskId};

/// The most runs that are asked for in one request.
const RUNS_AT_ONCE: usize = 512;
/// How many runs of a partition larger than memory are merged at a time. More would make each read too small.
const FAN_IN: usize = 256;
/// What `merge` reckons for each run that it has open.
const MERGE_BYTES_PER_RUN: usize = 32 << 10;

/// What the scheduler works out once all maps have won.
pub struct Routes {
    runs: Vec<RunIndex>,
    partitions: Vec<Partition>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReduceInput {
    partition: Partition,
    /// A map, and the bytes of its run to read. None is empty.
    segments: Vec<(u32, Range<u64>)>,
}

impl Routes {
    /// `runs` are in the order of their maps.
    pub fn new(partitioning: Partitioning, runs: Vec<RunIndex>) -> Self {
        Self { partitions: partitioning.partitions(&runs), runs }
    }

    pub fn input(&self, reduce: u32) -> ReduceInput {
        let partition = self.partitions[reduce as usize].clone();
        let segments = (0..).zip(&self.runs).map(|(map, run)| (map, run.locate(&partition)));
        ReduceInput { segments: segments.filter(|(_, bytes)| !bytes.is_empty()).collect(), partition }
    }
}

/// Sorts a map's output and stores it, for the attempt's commit to put in its "won" record. It blocks.
pub fn store_run(runtime: &Handle, txn: &Files, sorter: Sorter) -> pactfs_records::Result<(Staged, RunIndex)> {
    let mut writer = RunWriter { runtime, stager: txn.stager(Some(COPIES_MIN)) };
    let index = sorter.finish(&mut writer)?;
    let staged = runtime.block_on(writer.stager.finish());
    Ok((staged.map_err(|error| pactfs_records::Error::Write(io::Error::other(error)))?, index))
}

struct RunWriter<'a> {
    runtime: &'a Handle,
    stager: Stager,
}

impl Write for RunWriter<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.runtime.block_on(self.stager.write(Bytes::copy_from_slice(bytes))).map_err(io::Error::other)?;
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl ReduceInput {
    /// Writes a reduce's sorted lines to `out`, and returns how many bytes that was. It blocks.
    pub fn merge_into(
        &self,
        runtime: &Handle,
        files: &Files,
        job: JobId,
        budget: &Budget,
        out: &mut dyn Write,
    ) -> pactfs_records::Result<u64> {
        let total = self.segments.iter().fold(0u64, |total, (_, bytes)| total.saturating_add(bytes.end - bytes.start));
        let (read_bytes, merge_budget) = if total <= budget.memory_bytes as u64 {
            (total, budget.clone())
        } else {
            let read_bytes = (budget.memory_bytes / self.segments.len().min(FAN_IN)).max(MERGE_BYTES_PER_RUN);
            (read_bytes as u64, Budget { memory_bytes: FAN_IN * MERGE_BYTES_PER_RUN, ..budget.clone() })
        };
        let open = |batch: &[(u32, Range<u64>)]| {
            let reader = |(map, unread): &(u32, Range<u64>)| {
                let map = TaskId { stage: Stage::Map, index: *map };
                RunReader { runtime, files, job, map, read_bytes, unread: unread.clone(), ready: Bytes::new() }
            };
            let mut readers: Vec<_> = batch.iter().map(reader).collect();
            let ranges: Vec<_> = readers.iter().map(RunReader::next_range).collect();
            // Whatever fails here is asked for again, and reported, by its own reader.
            let first_reads = runtime.block_on(files.read_many(&ranges)).unwrap_or_default();
            for (reader, first) in readers.iter_mut().zip(first_reads) {
                reader.accept(first.unwrap_or_default());
            }
            readers
        };
        let batch = RUNS_AT_ONCE.min(merge_budget.memory_bytes / MERGE_BYTES_PER_RUN).max(1);
        merge(self.segments.chunks(batch).flat_map(open), &self.partition, &merge_budget, out)
    }
}

struct RunReader<'a> {
    runtime: &'a Handle,
    files: &'a Files,
    job: JobId,
    map: TaskId,
    read_bytes: u64,
    unread: Range<u64>,
    ready: Bytes,
}

impl RunReader<'_> {
    fn next_range(&self) -> FileRange {
        let length = self.read_bytes.min(self.unread.end - self.unread.start);
        FileRange { path: self.job.win(self.map), offset: self.unread.start, length }
    }

    fn accept(&mut self, bytes: Bytes) {
        self.unread.start += bytes.len() as u64;
        self.ready = bytes;
    }
}

impl Read for RunReader<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.ready.is_empty() && !self.unread.is_empty() {
            let FileRange { path, offset, length } = self.next_range();
            let bytes =
                self.runtime.block_on(self.files.read_range(&path, offset, length)).map_err(io::Error::other)?;
            if bytes.is_empty() {
                return Err(io::Error::other(pactfs_types::Error::corrupt(format!(
                    "{path} is shorter than its index"
                ))));
            }
            self.accept(bytes);
        }
        (&mut self.ready).reader().read(buffer)
    }
}
