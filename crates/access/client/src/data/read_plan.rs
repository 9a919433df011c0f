//! Scatter-gather reads: turning the coordinator's list of extents into ranges of blocks to fetch, and laying the
//! fetched bytes end to end.
//!
//! Holes in a file become zeros. Bytes that the reading transaction has written and still holds come from its memory.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::sync::Arc;

use bytes::Bytes;
use pactfs_types::datanode::ReadPermit;
use pactfs_types::op::{Answer, Located, Piece, ReadVersion, StepResult};
use pactfs_types::{BlockId, Error, ErrorKind, Result};

use super::absence::AbsenceWait;
use super::fetch::{BlockMiss, BlockSource, Kept, WantedRange, fetch, spans_of};
use super::own_blocks::{OwnBlocks, OwnBytes};
use super::plane::DataPlane;
use super::range::{FileRange, Portion, ROUND_BYTES_MAX, within_limits};
use crate::link::errors::unexpected;

static ZEROS: [u8; 64 << 10] = [0; 64 << 10];

pub fn out_of_reach(FileRange { path, .. }: &FileRange, miss: &BlockMiss) -> Error {
    Error::unavailable(format!("no copy of a block of {path} can be reached ({miss}); see `pactfs status`"))
}

/// All of a range, if a copy is where `located` says.
pub async fn read_as_located(plane: &DataPlane, range: &FileRange, located: Located) -> Result<Option<Portion>> {
    read_as_permitted(plane, range, located, None).await
}

/// The same, with a `permit` that takes the place of the blocks' own tickets.
pub async fn read_as_permitted(
    plane: &DataPlane,
    range: &FileRange,
    located: Located,
    permit: Option<ReadPermit>,
) -> Result<Option<Portion>> {
    let mut plan = ReadPlan::new(ROUND_BYTES_MAX);
    plan.add(range, Ok(vec![Answer::Located(located)]), None).await?;
    if let Some(permit) = permit {
        plan.sources.values_mut().for_each(|source| source.permit = permit.clone());
    }
    Ok(plan.carry_out(plane, &mut Kept::default()).await?.pop().and_then(Result::ok))
}

/// Why one range was not read.
pub enum RangeFailure {
    /// The coordinator would not locate it.
    Refused(Error),
    /// One of its blocks could not be fetched.
    Missed(BlockMiss),
}

/// What to fetch for some ranges, and how to put it together.
pub struct ReadPlan {
    budget: u64,
    is_retry: bool,
    sources: BTreeMap<BlockId, BlockSource>,
    wants: Vec<WantedRange>,
    layouts: Vec<Result<RangeLayout>>,
}

struct RangeLayout {
    parts: Vec<RangePart>,
    finished: bool,
    version: Option<ReadVersion>,
}

enum RangePart {
    Known(Bytes),
    /// The next of the plan's wants.
    Wanted,
}

impl ReadPlan {
    /// It will fetch `budget` bytes at most.
    pub fn new(budget: u64) -> Self {
        Self { budget, is_retry: false, sources: BTreeMap::new(), wants: Vec::new(), layouts: Vec::new() }
    }

    /// For ranges that an earlier plan has missed. Our own blocks may have been moved, so it asks where they are.
    pub fn for_retry(budget: u64) -> Self {
        Self { is_retry: true, ..Self::new(budget) }
    }

    /// Whether it covers all of every range that could be located.
    pub fn is_complete(&self) -> bool {
        self.layouts.iter().flatten().all(|layout| layout.finished)
    }

    /// `own` are the blocks of the transaction that reads, if it is one.
    pub async fn add(&mut self, range: &FileRange, located: StepResult, own: Option<&OwnBlocks>) -> Result<()> {
        let layout = match located.map(|mut answers| answers.pop()) {
            Ok(Some(Answer::Located(located))) => Ok(self.lay_out(range, located, own).await?),
            Ok(_) => return Err(unexpected()),
            // The answers before it may have been all that fit. If it is invalid itself, that shows when it comes
            // first.
            Err(error) if error.kind == ErrorKind::Invalid && !self.layouts.is_empty() => {
                Ok(RangeLayout { parts: Vec::new(), finished: false, version: None })
            }
            Err(error) => Err(error),
        };
        self.layouts.push(layout);
        Ok(())
    }

    async fn lay_out(
        &mut self,
        range: &FileRange,
        mut located: Located,
        own: Option<&OwnBlocks>,
    ) -> Result<RangeLayout> {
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

            let own = own.filter(|blocks| blocks.txn == block.id.txn);
            let piece = Piece { block_index: block.id.index, offset: extent.block_offset, bytes };
            if let Some(OwnBytes::InMemory(data)) = own.map(|blocks| blocks.find(piece)).transpose()? {
                parts.push(RangePart::Known(data));
                continue;
            }
            let source = match (self.sources.entry(block.id), own) {
                (Entry::Occupied(known), _) => known.into_mut(),
                (Entry::Vacant(new), Some(blocks)) => new.insert(blocks.source(block.id.index, self.is_retry).await?),
                (Entry::Vacant(new), None) => {
                    let permit = ReadPermit::Reader(Vec::new());
                    let datanodes = [&block.datanodes[..], &block.unlisted].concat();
                    let unlikely = [&block.down[..], &block.unlisted].concat();
                    new.insert(BlockSource {
                        bytes: block.bytes,
                        datanodes,
                        unlikely,
                        fragments: block.fragments.clone(),
                        permit,
                        routed: block.routed().map(Arc::new),
                    })
                }
            };
            // Each answer brings tickets for its own extents, also in a block that an earlier one has named.
            if let ReadPermit::Reader(tickets) = &mut source.permit {
                tickets.append(&mut block.tickets);
            }
            let piece_end =
                piece.offset.checked_add(bytes).filter(|&end| end <= source.bytes).ok_or_else(unexpected)?;
            for range in spans_of(piece.offset..piece_end) {
                self.wants.push(WantedRange { block: block.id, range });
                parts.push(RangePart::Wanted);
            }
        }
        push_zeros(&mut parts, end - at);
        Ok(RangeLayout { parts, finished, version: Some(located.version) })
    }

    /// The coordinator says which holders of a committed block are down. This says so for our own, while they are waited for.
    pub fn await_own_holders(&mut self, absence: &AbsenceWait) {
        for source in self.sources.values_mut().filter(|source| matches!(source.permit, ReadPermit::Writer(_))) {
            source.unlikely = source.datanodes.iter().copied().filter(|&holder| absence.awaits(holder)).collect();
        }
    }

    pub async fn carry_out(self, plane: &DataPlane, kept: &mut Kept) -> Result<Vec<Result<Portion, RangeFailure>>> {
        let mut fetched = fetch(plane, &self.sources, &self.wants, kept).await?.into_iter();
        let read = self.layouts.into_iter().map(|layout| {
            let layout = layout.map_err(RangeFailure::Refused)?;
            let (mut parts, mut worst) = (Vec::new(), None);
            for part in layout.parts {
                match part {
                    RangePart::Known(data) => parts.push(data),
                    RangePart::Wanted => match fetched.next().expect("one result for each want") {
                        Ok(data) => parts.extend(data),
                        Err(BlockMiss::NotNow(_)) if worst.is_some() => {}
                        Err(miss) if !matches!(worst, Some(BlockMiss::NoGoodCopy)) => worst = Some(miss),
                        Err(_) => {}
                    },
                }
            }
            worst.map_or(Ok(Portion { parts, finished: layout.finished, version: layout.version }), |miss| {
                Err(RangeFailure::Missed(miss))
            })
        });
        Ok(read.collect())
    }
}

fn push_zeros(parts: &mut Vec<RangePart>, mut bytes: u64) {
    while bytes > 0 {
        let zeros = &ZEROS[..bytes.min(ZEROS.len() as u64) as usize];
        parts.push(RangePart::Known(Bytes::from_static(zeros)));
        bytes -= zeros.len() as u64;
    }
}
