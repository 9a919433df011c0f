//! Stores to an outdated version, where nobody would hear of their refusal. They are merged, if that undoes nothing.
//!
//! The kernel asks nothing before a store, and ignores the result of a write-back at `munmap` and at exit. So if neither an `msync`
//! nor a lock is there to report it, a refusal would lose the stores in silence. Instead their pages are laid over the newest version,
//! but only where nobody has written since. Blocks never change, so that is where both versions have the same extents.
//!
//! If a byte has been stored to elsewhere, they are refused after all. A store of the value that a byte had already does not show.
//! So a page that both have written is reported as a loss to whoever asks, though the rest of it commits.

use std::ops::Range;
use std::sync::Arc;

use pactfs_types::op::{Answer, Op};
use pactfs_types::open_files::FileVersion;
use pactfs_types::{BlockId, Error, ErrorKind};
use rangemap::{RangeMap, RangeSet};

use crate::fault::{FuseError, Result};
use crate::layer::{Layer, Patch, lay_over};
use crate::nodes::Node;
use crate::read_ahead::ReadSource;
use crate::state::Base;
use crate::tree::{Tree, describe};

impl Tree {
    /// What to commit in place of the node's first layer, and onto which version. Call this with the file's turn.
    pub async fn merge(&self, node: &Arc<Node>, layer: &Layer) -> Result<(Layer, FileVersion)> {
        let newest = self.pin(&layer.author).await?;
        let (base, own) = {
            let state = node.state.lock();
            let is_last_writer = state.merged_by == Some(newest.stat.changed_by);
            let base = state.base.clone().filter(|_| state.sound_size.is_none()).ok_or(FuseError::STALE)?;
            (base, if is_last_writer { state.merged.clone() } else { RangeSet::new() })
        };
        let mut merged = Layer::new(layer.number, layer.author.clone(), newest.size(), &self.buffers);
        (merged.only_appends, merged.fence) = (false, layer.fence.clone());
        (merged.times, merged.has_chosen_time) = (layer.times.clone(), layer.has_chosen_time);
        let (mut written, mut is_in_doubt) = (own.clone(), false);
        for (start, patch) in layer.patches_in(&(0..u64::MAX)) {
            let (range, Patch::Data(stored)) = (start..start + patch.len(), patch) else {
                return Err(FuseError::STALE);
            };
            let stored_in =
                |part: &Range<u64>| stored.slice((part.start - start) as usize..(part.end - start) as usize);
            let mut free = untouched(&base, &newest, &range).await?;
            free.extend(own.overlapping(&range).map(|part| overlap(part, &range)));
            for theirs in Vec::from_iter(free.gaps(&range)) {
                if stored_in(&theirs) != beneath_layers(node, &base, theirs).await? {
                    return Err(FuseError::STALE);
                }
                is_in_doubt = true;
            }
            for part in free {
                merged.write(part.start, stored_in(&part));
                written.insert(part);
            }
        }
        merged.close_tail();
        node.state.lock().merged = written;
        if is_in_doubt {
            tracing::warn!("another client has written to pages of {} that were stored to here", describe(node));
            for file in node.state.lock().files.iter_mut().filter(|it| it.may_store()) {
                file.loss = Some(FuseError::STALE);
            }
            self.losses.add(node.clone(), FuseError::STALE);
        }
        Ok((merged, newest.stat.file_version()))
    }
}

/// The parts of `range` that nobody has written since `base`. A hole may have been cut off and made again, and is not among them.
async fn untouched(base: &Base, newest: &Base, range: &Range<u64>) -> Result<RangeSet<u64>> {
    let range = overlap(range, &(0..base.size().min(newest.size())));
    if range.is_empty() {
        return Ok(RangeSet::new());
    } else if newest.stat.continues(&base.stat) {
        return Ok(RangeSet::from_iter([range]));
    }
    let (before, after) = tokio::try_join!(extents(base, range.clone()), extents(newest, range))?;
    let alike = before.iter().flat_map(|(part, source)| {
        after.overlapping(part).filter(move |(_, other)| *other == source).map(move |(other, _)| overlap(part, other))
    });
    Ok(alike.collect())
}

/// For each byte its block, and how far its offset there is from that in the file.
async fn extents(base: &Base, mut range: Range<u64>) -> Result<RangeMap<u64, (BlockId, u64)>> {
    let mut extents = RangeMap::new();
    while !range.is_empty() {
        let locate = Op::Locate { path: base.path.clone(), offset: range.start, length: range.end - range.start };
        let Some(Answer::Located(located)) = base.files.run(vec![locate]).await.map_err(of_version)?.pop() else {
            return Err(FuseError::STALE);
        };
        for it in located.extents.iter().filter(|it| it.bytes > 0) {
            let source = (located.blocks[it.block as usize].id, it.file_offset.wrapping_sub(it.block_offset.into()));
            extents.insert(it.file_offset..it.file_offset + u64::from(it.bytes), source);
        }
        range.start = if located.end > range.start { located.end } else { range.end };
    }
    Ok(extents)
}

async fn beneath_layers(node: &Node, base: &Base, range: Range<u64>) -> Result<Vec<u8>> {
    let (spill, in_base) = (node.state.lock().spill.clone(), overlap(&range, &(0..base.size())));
    let mut bytes = if in_base.is_empty() { Vec::new() } else { base.read(in_base).await.map_err(of_version)?.into() };
    bytes.resize((range.end - range.start) as usize, 0);
    if let Some(spill) = spill {
        lay_over(&mut bytes, range.start, &spill.read().await.patches_in(&range).await?);
    }
    Ok(bytes)
}

fn overlap(one: &Range<u64>, other: &Range<u64>) -> Range<u64> {
    one.start.max(other.start)..one.end.min(other.end)
}

/// Stale if the version is kept no more.
fn of_version(error: Error) -> FuseError {
    if error.kind == ErrorKind::Unavailable { FuseError::IO } else { FuseError::STALE }
}
