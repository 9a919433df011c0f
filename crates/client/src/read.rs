//! Reading ranges of files: ask the coordinator where the bytes are, fetch them, and lay them end to end.
//!
//! Outside a transaction we first try with no session and no pin. That is right whenever one answer locates
//! everything, because blocks never change: each is either read as it was or found gone. In any other case the read
//! starts again in a transaction, where it can be located in pages and as often as needed.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::sync::Arc;

use bytes::Bytes;
use pactfs_net::backoff;
use pactfs_types::datanode::ReadPermit;
use pactfs_types::op::{Answer, FILE_BYTES_MAX, Located, Op, Piece, Step, StepResult};
use pactfs_types::{BlockId, Error, ErrorKind, Result};

use crate::FileRange;
use crate::backend::{Backend, Outside};
use crate::blocks::OwnBytes;
use crate::cluster::{Cluster, unexpected};
use crate::driver::Driver;
use crate::fetch::{Kept, Miss, Source, Want, fetch, spans_of};

/// The most that one call returns.
const READ_BYTES_MAX: u64 = 1 << 30;
/// The most bytes and ranges that are located and fetched together.
pub const ROUND_BYTES_MAX: u64 = 64 << 20;
pub const ROUND_RANGES_MAX: usize = 1024;
/// Copies move, so a block is called corrupt only when it has been located this often to no avail.
const LOCATIONS_MAX: u32 = 3;

static ZEROS: [u8; 64 << 10] = [0; 64 << 10];

/// The start of a range, or all of it.
#[derive(Default)]
pub struct Portion {
    pub parts: Vec<Bytes>,
    pub finished: bool,
}

pub fn concatenate(mut parts: Vec<Bytes>) -> Bytes {
    if parts.len() == 1 { parts.swap_remove(0) } else { parts.concat().into() }
}

/// All of each range, at one snapshot, in parts that are never empty.
pub async fn whole(backend: &Backend, ranges: &[FileRange]) -> Result<Vec<Result<Vec<Bytes>>>> {
    let pinned;
    let mut backend = backend;
    if let Backend::Cluster(outside) = backend {
        if let Some(read) = unpinned(outside, ranges, ROUND_BYTES_MAX).await? {
            return Ok(read);
        }
        pinned = outside.begin().await?.files();
        backend = &pinned.0;
    }
    let mut results: Vec<Result<Vec<Bytes>>> = vec![Ok(Vec::new()); ranges.len()];
    let mut unfinished: Vec<(usize, FileRange)> = ranges.iter().cloned().enumerate().rev().collect();
    let mut total = 0;
    while !unfinished.is_empty() {
        let taken = unfinished.len().saturating_sub(ROUND_RANGES_MAX);
        let (indexes, rests): (Vec<usize>, Vec<FileRange>) = unfinished.drain(taken..).rev().unzip();
        let portions = backend.read_round(&rests).await?;
        for ((index, mut rest), portion) in indexes.into_iter().zip(rests).zip(portions).rev() {
            match (portion, &mut results[index]) {
                (Ok(portion), Ok(parts)) => {
                    let bytes: u64 = portion.parts.iter().map(|part| part.len() as u64).sum();
                    parts.extend(portion.parts);
                    total += bytes;
                    if !portion.finished {
                        (rest.offset, rest.length) = (rest.offset + bytes, rest.length - bytes);
                        unfinished.push((index, rest));
                    }
                }
                (portion, result) => *result = portion.map(|portion| portion.parts),
            }
        }
        if total > READ_BYTES_MAX {
            return Err(Error::invalid("that is more than 1GiB to hold in memory; read it in parts, or as a stream"));
        }
    }
    Ok(results)
}

/// All of each range, with no session; or `None` if they exceed `bytes_max`, a block seems to be gone, or they change
/// faster than they cross the link.
pub async fn unpinned(
    outside: &Outside,
    ranges: &[FileRange],
    bytes_max: u64,
) -> Result<Option<Vec<Result<Vec<Bytes>>>>> {
    if ranges.len() > ROUND_RANGES_MAX {
        return Ok(None);
    }
    let cluster = &outside.account.cluster;
    let (mut patience, mut tries, mut kept) = (cluster.patience(), 0, Kept::default());
    loop {
        let located = outside.query(ranges.iter().map(|range| locate(cut_to(range, bytes_max))).collect()).await?;
        let mut plan = Plan::new(bytes_max);
        for (range, located) in ranges.iter().zip(located) {
            plan.add(range, located, None).await?;
        }
        if plan.layouts.iter().flatten().any(|layout| !layout.finished) {
            return Ok(None);
        }
        let read = plan.carry_out(cluster, &mut kept).await?;
        patience.deadline = patience.deadline + kept.time_well_spent();
        let read = read.into_iter().zip(ranges).map(|(read, range)| match read {
            Ok(portion) => Ok(Ok(portion.parts)),
            Err(Unread::Refused(error)) => Ok(Err(error)),
            Err(Unread::Missed(miss)) => Err((miss, range)),
        });
        match read.collect() {
            Ok(read) => {
                if tries > 0 {
                    patience.note_success();
                }
                return Ok(Some(read));
            }
            Err((Miss::NoGoodCopy, _)) => return Ok(None),
            Err((Miss::Queued, _)) if tries > 0 && !kept.got_further() => return Ok(None),
            Err((Miss::Queued, _)) => (patience, tries) = (cluster.patience(), tries + 1),
            Err((miss, range)) if patience.has_run_out() => return Err(out_of_reach(range, &miss)),
            // A pin would not help, and under overload a session for every reader would only add to it.
            Err(_) => tries += 1,
        }
        patience.pause(backoff::pause(&cluster.host, tries * 2)).await;
        if tries > 1 {
            cluster.datanodes.refresh(cluster.deadline()).await?;
        }
    }
}

fn out_of_reach(FileRange { path, .. }: &FileRange, miss: &Miss) -> Error {
    Error::unavailable(format!("no copy of a block of {path} can be reached ({miss}); see `pactfs status`"))
}

/// As much of each range as one round allows, and some of the first.
pub async fn round(driver: &Arc<Driver>, ranges: &[FileRange]) -> Result<Vec<Result<Portion>>> {
    if let [range] = ranges
        && let Some(portion) = on_the_side(driver, range).await.map_err(|error| driver.met_reading(error))?
    {
        return Ok(vec![Ok(portion)]);
    }
    let cluster = &driver.account.cluster;
    let mut results: Vec<Result<Portion>> = ranges.iter().map(|_| Ok(Portion::default())).collect();
    let mut pending: Vec<usize> = (0..ranges.len()).collect();
    let (mut patience, mut budget, mut tries) = (cluster.patience(), ROUND_BYTES_MAX, 0);
    let (mut kept, mut vain_locations) = (Kept::default(), 0);
    loop {
        let located = driver.locate(pending.iter().map(|&index| cut_to(&ranges[index], budget)).collect()).await?;
        let mut plan = Plan { is_retry: tries > 0, ..Plan::new(budget) };
        for (&index, located) in pending.iter().zip(located) {
            plan.add(&ranges[index], located, Some(driver)).await.map_err(|error| driver.met_reading(error))?;
        }
        let read = plan.carry_out(cluster, &mut kept).await.map_err(|error| driver.met_reading(error))?;
        patience.deadline = patience.deadline + kept.time_well_spent();
        tries += 1;
        vain_locations += u32::from(read.iter().any(|read| matches!(read, Err(Unread::Missed(Miss::NoGoodCopy)))));
        for (index, read) in std::mem::take(&mut pending).into_iter().zip(read) {
            let path = &ranges[index].path;
            match read {
                Ok(portion) => {
                    budget -= portion.parts.iter().map(|part| part.len() as u64).sum::<u64>();
                    results[index] = Ok(portion);
                }
                Err(Unread::Refused(error)) => results[index] = Err(error),
                Err(Unread::Missed(miss @ Miss::NoGoodCopy)) if vain_locations >= LOCATIONS_MAX => {
                    results[index] =
                        Err(Error::corrupt(format!("{path} has a block of which {miss}; run `pactfs fsck`")));
                }
                Err(Unread::Missed(miss @ Miss::NotNow(_))) if patience.has_run_out() => {
                    return Err(driver.met_reading(out_of_reach(&ranges[index], &miss)));
                }
                Err(Unread::Missed(Miss::Queued)) => {
                    patience = cluster.patience();
                    pending.push(index);
                }
                Err(Unread::Missed(_)) => pending.push(index),
            }
        }
        if pending.is_empty() {
            if tries > 1 {
                patience.note_success();
            }
            return Ok(results);
        }
        driver.blocks.forget_tickets();
        patience.pause(backoff::pause(&cluster.host, tries * 2)).await;
        cluster.datanodes.refresh(cluster.deadline()).await.map_err(|error| driver.met_reading(error))?;
    }
}

/// All of a range, if a [side read](crate::side_reads) locates it and a copy is where that says.
async fn on_the_side(driver: &Driver, range: &FileRange) -> Result<Option<Portion>> {
    let Some(located) = driver.side_read(range).await else { return Ok(None) };
    as_located(&driver.account.cluster, range, located).await
}

/// All of a range, if a copy is where `located` says.
pub async fn as_located(cluster: &Cluster, range: &FileRange, located: Located) -> Result<Option<Portion>> {
    let mut plan = Plan::new(ROUND_BYTES_MAX);
    plan.add(range, Ok(vec![Answer::Located(located)]), None).await?;
    Ok(plan.carry_out(cluster, &mut Kept::default()).await?.pop().and_then(Result::ok))
}

pub fn locate(FileRange { path, offset, length }: FileRange) -> Step {
    vec![Op::Locate { path, offset, length }]
}

fn cut_to(range: &FileRange, bytes_max: u64) -> FileRange {
    FileRange { length: within_limits(range).min(bytes_max), ..range.clone() }
}

fn within_limits(range: &FileRange) -> u64 {
    range.length.min(FILE_BYTES_MAX.saturating_sub(range.offset))
}

enum Unread {
    Refused(Error),
    Missed(Miss),
}

/// What to fetch for some ranges, and how to put it together.
struct Plan {
    budget: u64,
    is_retry: bool,
    sources: BTreeMap<BlockId, Source>,
    wants: Vec<Want>,
    layouts: Vec<Result<Layout>>,
}

struct Layout {
    parts: Vec<Part>,
    finished: bool,
}

enum Part {
    Known(Bytes),
    /// The next of the plan's wants.
    Wanted,
}

impl Plan {
    fn new(budget: u64) -> Self {
        Self { budget, is_retry: false, sources: BTreeMap::new(), wants: Vec::new(), layouts: Vec::new() }
    }

    async fn add(&mut self, range: &FileRange, located: StepResult, reader: Option<&Driver>) -> Result<()> {
        let layout = match located.map(|mut answers| answers.pop()) {
            Ok(Some(Answer::Located(located))) => Ok(self.lay_out(range, located, reader).await?),
            Ok(_) => return Err(unexpected()),
            // The answers before it may have been all that fit. If it is invalid itself, that shows when it comes first.
            Err(error) if error.kind == ErrorKind::Invalid && !self.layouts.is_empty() => {
                Ok(Layout { parts: Vec::new(), finished: false })
            }
            Err(error) => Err(error),
        };
        self.layouts.push(layout);
        Ok(())
    }

    async fn lay_out(&mut self, range: &FileRange, mut located: Located, reader: Option<&Driver>) -> Result<Layout> {
        let found = located.end.saturating_sub(range.offset).min(within_limits(range));
        let taken = found.min(self.budget);
        self.budget -= taken;
        let finished = taken == found && (located.end_of_file || found == within_limits(range));
        let (mut parts, mut at, end) = (Vec::new(), range.offset, range.offset + taken);
        for extent in located.extents.iter().take_while(|extent| extent.file_offset < end) {
            let block = located.blocks.get_mut(extent.block as usize).ok_or_else(unexpected)?;
            push_zeros(&mut parts, extent.file_offset.checked_sub(at).ok_or_else(unexpected)?);
            let bytes = u64::from(extent.bytes).min(end - extent.file_offset) as u32;
            at = extent.file_offset + u64::from(bytes);

            let own = reader.filter(|driver| driver.id == block.id.txn).map(|driver| &driver.blocks);
            let piece = Piece { block_index: block.id.index, offset: extent.block_offset, bytes };
            if let Some(OwnBytes::InMemory(data)) = own.map(|blocks| blocks.find(piece)).transpose()? {
                parts.push(Part::Known(data));
                continue;
            }
            let source = match (self.sources.entry(block.id), own) {
                (Entry::Occupied(known), _) => known.into_mut(),
                (Entry::Vacant(new), Some(blocks)) => new.insert(blocks.source(block.id.index, self.is_retry).await?),
                (Entry::Vacant(new), None) => {
                    let permit = ReadPermit::Reader(Vec::new());
                    let datanodes = [&block.datanodes[..], &block.unlisted].concat();
                    new.insert(Source { bytes: block.bytes, datanodes, permit })
                }
            };
            // Each answer brings tickets for its own extents, also in a block that an earlier one has named.
            if let ReadPermit::Reader(tickets) = &mut source.permit {
                tickets.append(&mut block.tickets);
            }
            let piece_end =
                piece.offset.checked_add(bytes).filter(|&end| end <= source.bytes).ok_or_else(unexpected)?;
            for range in spans_of(piece.offset..piece_end) {
                self.wants.push(Want { block: block.id, range });
                parts.push(Part::Wanted);
            }
        }
        push_zeros(&mut parts, end - at);
        Ok(Layout { parts, finished })
    }

    async fn carry_out(self, cluster: &Cluster, kept: &mut Kept) -> Result<Vec<Result<Portion, Unread>>> {
        let mut fetched = fetch(cluster, &self.sources, &self.wants, kept).await?.into_iter();
        let read = self.layouts.into_iter().map(|layout| {
            let layout = layout.map_err(Unread::Refused)?;
            let (mut parts, mut worst) = (Vec::new(), None);
            for part in layout.parts {
                match part {
                    Part::Known(data) => parts.push(data),
                    Part::Wanted => match fetched.next().expect("one result for each want") {
                        Ok(data) => parts.extend(data),
                        Err(Miss::NotNow(_)) if worst.is_some() => {}
                        Err(miss) if !matches!(worst, Some(Miss::NoGoodCopy)) => worst = Some(miss),
                        Err(_) => {}
                    },
                }
            }
            worst.map_or(Ok(Portion { parts, finished: layout.finished }), |miss| Err(Unread::Missed(miss)))
        });
        Ok(read.collect())
    }
}

fn push_zeros(parts: &mut Vec<Part>, mut bytes: u64) {
    while bytes > 0 {
        let zeros = &ZEROS[..bytes.min(ZEROS.len() as u64) as usize];
        parts.push(Part::Known(Bytes::from_static(zeros)));
        bytes -= zeros.len() as u64;
    }
}
