//! Reading whole ranges into memory, at one snapshot.
//!
//! Outside a transaction we first try optimistically, with no session and no pin. That is correct whenever one answer
//! locates every byte, because blocks never change: each is either read as it was or found to be gone. In any other
//! case the read starts again in a transaction, whose snapshot keeps the blocks alive. There it goes in rounds, and
//! each round locates and fetches a bounded number of bytes.

use bytes::Bytes;
use pactfs_net::backoff;
use pactfs_types::op::ReadVersion;
use pactfs_types::{Error, Result};

use super::backend::{Autocommit, Backend};
use crate::data::fetch::{BlockMiss, Kept};
use crate::data::range::{FileRange, Portion, ROUND_BYTES_MAX, ROUND_RANGES_MAX, cut_to, locate_step};
use crate::data::read_plan::{RangeFailure, ReadPlan, out_of_reach, read_as_located};
use crate::link::retry::Retries;

/// The most that one call returns.
const READ_BYTES_MAX: u64 = 1 << 30;

/// All of each range, at one snapshot, in parts that are never empty.
pub async fn read_whole(backend: &Backend, ranges: &[FileRange]) -> Result<Vec<Result<Vec<Bytes>>>> {
    read_versions(backend, ranges, &mut vec![None; ranges.len()]).await
}

/// As [`read_whole`]. Within a transaction each range must continue its version in `opened`, and sets that if it is the
/// first.
pub async fn read_versions(
    backend: &Backend,
    ranges: &[FileRange],
    opened: &mut [Option<ReadVersion>],
) -> Result<Vec<Result<Vec<Bytes>>>> {
    let pinned;
    let mut backend = backend;
    if let Backend::Autocommit(autocommit) = backend {
        if let Some(read) = read_unpinned(autocommit, ranges, ROUND_BYTES_MAX).await? {
            return Ok(read);
        }
        pinned = autocommit.begin_reader().await?;
        backend = &pinned;
    }
    let mut results: Vec<Result<Vec<Bytes>>> = vec![Ok(Vec::new()); ranges.len()];
    let mut unfinished: Vec<(usize, FileRange)> = ranges.iter().cloned().enumerate().rev().collect();
    let mut total = 0;
    while !unfinished.is_empty() {
        let taken = unfinished.len().saturating_sub(ROUND_RANGES_MAX);
        let (indexes, rests): (Vec<usize>, Vec<FileRange>) = unfinished.drain(taken..).rev().unzip();
        let portions = backend.read_round(&rests).await?;
        for ((index, mut rest), portion) in indexes.into_iter().zip(rests).zip(portions).rev() {
            let portion = portion.and_then(|portion| match portion.version {
                Some(version) if !version.continues(*opened[index].get_or_insert(version)) => {
                    Err(Error::invalid(format!(
                        "{} was rewritten, renamed or replaced while it was being read; finish reading it first",
                        rest.path
                    )))
                }
                _ => Ok(portion),
            });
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
pub async fn read_unpinned(
    autocommit: &Autocommit,
    ranges: &[FileRange],
    bytes_max: u64,
) -> Result<Option<Vec<Result<Vec<Bytes>>>>> {
    if ranges.len() > ROUND_RANGES_MAX {
        return Ok(None);
    }
    if let [range] = ranges
        && range.length <= bytes_max
        && let Some(located) = autocommit.locate_at_member(range).await
        && let Some(Portion { parts, finished: true, .. }) =
            read_as_located(&autocommit.login.plane, range, located).await?
    {
        return Ok(Some(vec![Ok(parts)]));
    }
    let cluster = &autocommit.login.cluster;
    let (mut retries, mut tries, mut kept, mut stranded) = (Retries::new(cluster), 0, Kept::default(), None);
    loop {
        let located =
            autocommit.query(ranges.iter().map(|range| locate_step(cut_to(range, bytes_max))).collect()).await?;
        let mut plan = ReadPlan::new(bytes_max);
        for (range, located) in ranges.iter().zip(located) {
            plan.add(range, located, None).await?;
        }
        if !plan.is_complete() {
            return Ok(None);
        }
        let read = plan.carry_out(&autocommit.login.plane, &mut kept).await?;
        retries.deadline = retries.deadline + kept.time_well_spent();
        let read = read.into_iter().zip(ranges).map(|(read, range)| match read {
            Ok(portion) => Ok(Ok(portion.parts)),
            Err(RangeFailure::Refused(error)) => Ok(Err(error)),
            Err(RangeFailure::Missed(miss)) => Err((miss, range)),
        });
        match read.collect() {
            Ok(read) => {
                if tries > 0 {
                    retries.note_success();
                }
                return Ok(Some(read));
            }
            Err((BlockMiss::NoGoodCopy, _)) => return Ok(None),
            Err((BlockMiss::Queued, _)) if tries > 0 && !kept.got_further() => return Ok(None),
            Err((miss @ (BlockMiss::Queued | BlockMiss::Outage), _)) => {
                if let (BlockMiss::Outage, Some(warrant)) = (miss, autocommit.login.warrant()) {
                    stranded.get_or_insert_with(|| autocommit.login.plane.stranded.enter(warrant));
                }
                (retries, tries) = (Retries::new(cluster), tries + 1);
            }
            Err((miss, range)) if retries.has_run_out() => {
                return Err(autocommit.login.met(out_of_reach(range, &miss)));
            }
            // A pin would not help, and under overload a session for every reader would only add to it.
            Err(_) => tries += 1,
        }
        retries.pause(backoff::pause(&cluster.host, tries * 2)).await;
        if tries > 1 {
            cluster.datanodes.refresh(cluster.deadline()).await.map_err(|error| autocommit.login.met(error))?;
        }
    }
}
