//! Replica affinity: each [run](RUN_BYTES) of a large block is read from one copy, so that a hard disk seeks once for it.
//!
//! Streams ask for a MiB or two at a time, each by itself. So the client remembers, for the runs that it has lately read
//! in, what it has asked for and how it ranked the copies. The ranking also says where all of the run goes if its
//! datanode fails. Different runs go to different copies, which keeps two or three at work for a stream.
//!
//! A client ranks copies only while its reads have been using disks. A new run is in the page cache of one holder, its
//! [`caching_holder`], and readers prefer that one for as long as it answers quickly.

use std::collections::BTreeMap;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::ops::Range;
use std::time::Duration;

use pactfs_host::Instant;
use pactfs_types::datanode::RUN_BYTES;
use pactfs_types::{BlockId, NodeName};
use parking_lot::Mutex;
use rangemap::RangeSet;

/// A run's copies are ranked once this much of it has been asked for in a row. Less is not worth asking how busy they are.
const RANKED_BYTES_MIN: u32 = 1 << 20;
/// Who has asked for more than this of a run in a row is expected to want the rest of it, and the next.
const STRAY_BYTES_MAX: u32 = RUN_BYTES / 4;
/// A run is forgotten when between one and two times this many others have been read in.
const GENERATION_RUNS: usize = 512;
/// Only the start of a run waits for the disk, and a slow program takes a while to reach the next.
const COLD_TIME: Duration = Duration::from_secs(30);

/// The one of `holders` that keeps this byte in memory as it is written, or `None` if all do. The others write it straight to
/// their disks, which costs far less, and so the cluster's memory holds three times as much.
///
/// It is rendezvous hashing, so writer and readers agree without a record, and mostly still do if one holder has been replaced.
pub fn caching_holder(
    block: BlockId,
    block_bytes: u32,
    offset: u32,
    holders: impl Iterator<Item = NodeName>,
) -> Option<NodeName> {
    let rank = |name: &NodeName| BuildHasherDefault::<DefaultHasher>::new().hash_one((block, offset / RUN_BYTES, name));
    (block_bytes > RUN_BYTES).then(|| holders.min_by_key(rank))?
}

/// A run of a block.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct RunId(BlockId, u32);

/// Where a span lies in a long read.
#[derive(Clone, Copy)]
pub struct InRun {
    pub run: RunId,
    pub is_ranked: bool,
    /// Whether the rest of the run is likely to be asked for.
    pub reads_on: bool,
}

#[derive(Default)]
pub struct Runs {
    /// The newer, and the older.
    generations: Mutex<[BTreeMap<RunId, Run>; 2]>,
    cold_until: Mutex<Instant>,
}

#[derive(Default)]
struct Run {
    asked: RangeSet<u32>,
    /// Best first.
    ranking: Vec<NodeName>,
}

impl Runs {
    pub fn note_disk_used(&self, now: Instant) {
        *self.cold_until.lock() = now + COLD_TIME;
    }

    /// Counts a span that is about to be fetched. `None` if any copy will do for it.
    pub fn note(&self, block: BlockId, block_bytes: u32, span: &Range<u32>, now: Instant) -> Option<InRun> {
        if block_bytes <= STRAY_BYTES_MAX {
            return None;
        }
        let (number, generations) = (span.start / RUN_BYTES, &mut *self.generations.lock());
        let before = generations.iter().find_map(|runs| runs.get(&RunId(block, number.checked_sub(1)?)));
        let is_long = |stretch: &Range<u32>| stretch.end - stretch.start > STRAY_BYTES_MAX;
        let follows_on = before.is_some_and(|run| run.asked.iter().any(is_long));
        let (id, start) = (RunId(block, number), number * RUN_BYTES);
        let run = touch(generations, id);
        // Neighbours may share a chunk, but not their middles.
        if run.asked.contains(&span.start.midpoint(span.end)) {
            // This is another reading of it. If the last has ended, other datanodes may be busy by now.
            if run.asked.contains(&(block_bytes.min(start.saturating_add(RUN_BYTES)) - 1)) {
                run.ranking.clear();
            }
            run.asked.clear();
        }
        run.asked.insert(span.clone());
        let stretch = run.asked.get(&span.start)?;
        let reads_on = is_long(stretch) || (follows_on && stretch.start == start);
        let in_run = InRun { run: id, is_ranked: !run.ranking.is_empty(), reads_on };
        let is_worth_ranking = reads_on || stretch.end - stretch.start >= RANKED_BYTES_MIN;
        (is_worth_ranking && now < *self.cold_until.lock()).then_some(in_run)
    }

    /// The run's copies, best first. Only the first caller's `rank` is used.
    pub fn ranking(&self, id: RunId, rank: impl FnOnce() -> Vec<NodeName>) -> Vec<NodeName> {
        let generations = &mut *self.generations.lock();
        let run = touch(generations, id);
        if run.ranking.is_empty() {
            run.ranking = rank();
        }
        run.ranking.clone()
    }
}

fn touch([newer, older]: &mut [BTreeMap<RunId, Run>; 2], id: RunId) -> &mut Run {
    if newer.len() >= GENERATION_RUNS {
        *older = std::mem::take(newer);
    }
    newer.entry(id).or_insert_with(|| older.remove(&id).unwrap_or_default())
}
