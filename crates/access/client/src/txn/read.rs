//! One round of a transaction's read: locate some ranges, fetch them, and retry those whose blocks could not be had.
//!
//! Each retry locates the range again, because copies move and tickets expire.

use std::sync::Arc;

use pactfs_net::backoff;
use pactfs_types::{Error, Result};

use super::driver::Driver;
use super::short_read::try_short_read;
use crate::data::fetch::{BlockMiss, Kept};
use crate::data::range::{FileRange, Portion, ROUND_BYTES_MAX, cut_to};
use crate::data::read_plan::{RangeFailure, ReadPlan, out_of_reach};
use crate::link::retry::Retries;

/// Copies move, so a block is called corrupt only when it has been located this often to no avail.
const LOCATIONS_MAX: u32 = 3;

/// As much of each range as one round allows, and some of the first.
pub async fn read_round(driver: &Arc<Driver>, ranges: &[FileRange]) -> Result<Vec<Result<Portion>>> {
    if let [range] = ranges
        && let Some(portion) = try_short_read(driver, range).await.map_err(|error| driver.met_reading(error))?
    {
        return Ok(vec![Ok(portion)]);
    }
    let cluster = &driver.cluster;
    let mut results: Vec<Result<Portion>> = ranges.iter().map(|_| Ok(Portion::default())).collect();
    let mut pending: Vec<usize> = (0..ranges.len()).collect();
    let (mut retries, mut budget, mut tries) = (Retries::new(cluster), ROUND_BYTES_MAX, 0);
    let (mut kept, mut vain_locations, mut stranded) = (Kept::default(), 0, None);
    let absence = driver.blocks.absence_wait();
    loop {
        let located = driver.locate(pending.iter().map(|&index| cut_to(&ranges[index], budget)).collect()).await?;
        let mut plan = if tries > 0 { ReadPlan::for_retry(budget) } else { ReadPlan::new(budget) };
        for (&index, located) in pending.iter().zip(located) {
            plan.add(&ranges[index], located, Some(&driver.blocks)).await.map_err(|error| driver.met_reading(error))?;
        }
        plan.await_own_holders(&absence);
        let read = plan.carry_out(&driver.plane, &mut kept).await.map_err(|error| driver.met_reading(error))?;
        retries.deadline = retries.deadline + kept.time_well_spent();
        tries += 1;
        vain_locations +=
            u32::from(read.iter().any(|read| matches!(read, Err(RangeFailure::Missed(BlockMiss::NoGoodCopy)))));
        if let Some(warrant) = &driver.warrant
            && read.iter().any(|read| matches!(read, Err(RangeFailure::Missed(BlockMiss::Outage))))
        {
            stranded.get_or_insert_with(|| driver.plane.stranded.enter(warrant));
        }
        for (index, read) in std::mem::take(&mut pending).into_iter().zip(read) {
            let path = &ranges[index].path;
            match read {
                Ok(portion) => {
                    budget -= portion.parts.iter().map(|part| part.len() as u64).sum::<u64>();
                    results[index] = Ok(portion);
                }
                Err(RangeFailure::Refused(error)) => results[index] = Err(error),
                Err(RangeFailure::Missed(miss @ BlockMiss::NoGoodCopy)) if vain_locations >= LOCATIONS_MAX => {
                    let error = Error::corrupt(format!("{path} has a block of which {miss}; run `pactfs fsck`"));
                    crate::txn::run_fence::report(driver.warrant.as_ref(), &error);
                    results[index] = Err(error);
                }
                Err(RangeFailure::Missed(miss @ BlockMiss::NotNow(_))) if retries.has_run_out() => {
                    return Err(driver.met_reading(out_of_reach(&ranges[index], &miss)));
                }
                Err(RangeFailure::Missed(BlockMiss::Queued | BlockMiss::Outage)) => {
                    retries = Retries::new(cluster);
                    pending.push(index);
                }
                Err(RangeFailure::Missed(_)) => pending.push(index),
            }
        }
        if pending.is_empty() {
            if tries > 1 {
                retries.note_success();
            }
            return Ok(results);
        }
        driver.blocks.forget_tickets();
        retries.pause(backoff::pause(&cluster.host, tries * 2)).await;
        cluster.datanodes.refresh(cluster.deadline()).await.map_err(|error| driver.met_reading(error))?;
    }
}
