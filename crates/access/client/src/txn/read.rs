//! One round of a read under a pin: locate some ranges, fetch them, and retry those whose blocks could not be had.
//!
//! Each retry locates the range again, because copies move and tickets expire.

use std::sync::Arc;

use pactfs_net::backoff;
use pactfs_types::delegation::Warrant;
use pactfs_types::op::StepResult;
use pactfs_types::{Error, Result};

use super::driver::Driver;
use super::short_read::try_short_read;
use crate::data::fetch::{BlockMiss, Kept};
use crate::data::own_blocks::OwnBlocks;
use crate::data::plane::DataPlane;
use crate::data::range::{FileRange, Portion, ROUND_BYTES_MAX, cut_to};
use crate::data::read_plan::{RangeFailure, ReadPlan, out_of_reach};
use crate::link::retry::Retries;

/// Copies move, so a block is called corrupt only when it has been located this often to no avail.
const LOCATIONS_MAX: u32 = 3;

/// What keeps the bytes that are read, and can say where they are: a transaction, or a file pin.
pub trait Locator: Sync {
    fn plane(&self) -> &DataPlane;
    fn warrant(&self) -> Option<&Warrant>;
    fn own_blocks(&self) -> Option<&OwnBlocks>;
    fn locate(&self, ranges: Vec<FileRange>) -> impl Future<Output = Result<Vec<StepResult>>> + Send;
    /// For an error that the reader is about to be given.
    fn met(&self, error: Error) -> Error;
}

impl Locator for Arc<Driver> {
    fn plane(&self) -> &DataPlane {
        &self.plane
    }

    fn warrant(&self) -> Option<&Warrant> {
        self.warrant.as_ref()
    }

    fn own_blocks(&self) -> Option<&OwnBlocks> {
        Some(&self.blocks)
    }

    async fn locate(&self, ranges: Vec<FileRange>) -> Result<Vec<StepResult>> {
        Driver::locate(self, ranges).await
    }

    fn met(&self, error: Error) -> Error {
        self.met_reading(error)
    }
}

/// As [`locate_and_fetch`], but a short read may spare the coordinator.
pub async fn read_round(driver: &Arc<Driver>, ranges: &[FileRange]) -> Result<Vec<Result<Portion>>> {
    driver.waits.count(|it| &mut it.reads);
    let _waiting = driver.waits.begin(&driver.cluster.host, |it| &mut it.read_us);
    if let [range] = ranges
        && let Some(portion) = try_short_read(driver, range).await.map_err(|error| driver.met_reading(error))?
    {
        return Ok(vec![portion]);
    }
    locate_and_fetch(driver, ranges).await
}

/// As much of each range as one round allows, and some of the first.
pub async fn locate_and_fetch(reader: &impl Locator, ranges: &[FileRange]) -> Result<Vec<Result<Portion>>> {
    let (plane, own) = (reader.plane(), reader.own_blocks());
    let cluster = &plane.cluster;
    let mut results: Vec<Result<Portion>> = ranges.iter().map(|_| Ok(Portion::default())).collect();
    let mut pending: Vec<usize> = (0..ranges.len()).collect();
    let (mut retries, mut budget, mut tries) = (Retries::new(cluster), ROUND_BYTES_MAX, 0);
    let (mut kept, mut vain_locations, mut stranded) = (Kept::default(), 0, None);
    let absence = own.map(OwnBlocks::absence_wait);
    loop {
        let located = reader.locate(pending.iter().map(|&index| cut_to(&ranges[index], budget)).collect()).await?;
        let mut plan = if tries > 0 { ReadPlan::for_retry(budget) } else { ReadPlan::new(budget) };
        for (&index, located) in pending.iter().zip(located) {
            plan.add(&ranges[index], located, own).await.map_err(|error| reader.met(error))?;
        }
        absence.iter().for_each(|absence| plan.await_own_holders(absence));
        let read = plan.carry_out(plane, &mut kept).await.map_err(|error| reader.met(error))?;
        retries.deadline = retries.deadline + kept.time_well_spent();
        tries += 1;
        vain_locations +=
            u32::from(read.iter().any(|read| matches!(read, Err(RangeFailure::Missed(BlockMiss::NoGoodCopy)))));
        if let Some(warrant) = reader.warrant()
            && read.iter().any(|read| matches!(read, Err(RangeFailure::Missed(BlockMiss::Outage))))
        {
            stranded.get_or_insert_with(|| plane.stranded.enter(warrant));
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
                    crate::txn::run_fence::report(reader.warrant(), &error);
                    results[index] = Err(error);
                }
                Err(RangeFailure::Missed(miss @ BlockMiss::NotNow(_))) if retries.has_run_out() => {
                    return Err(reader.met(out_of_reach(&ranges[index], &miss)));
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
        own.into_iter().for_each(OwnBlocks::forget_tickets);
        retries.pause(backoff::pause(&cluster.host, tries * 2)).await;
        cluster.datanodes.refresh(cluster.deadline()).await.map_err(|error| reader.met(error))?;
    }
}
