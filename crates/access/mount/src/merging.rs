//! Stores to an outdated version, where nobody would hear of their refusal. They are merged, by comparing pages with their twins
//! as in distributed shared memory.
//!
//! The kernel asks nothing before a store, and ignores the result of a write-back at `munmap` and at exit. So if neither an `msync`
//! nor a lock is there to report it, a refusal would lose the stores in silence. Instead the bytes in which a page differs from its
//! node's version are laid over the newest version. That undoes nothing, since it fails if another client has changed one of them.
//!
//! A store of the value that a byte had already does not show. So a page that both have changed may yet lack one, and is reported
//! as a loss to whoever asks, though the rest of its stores commit.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, stream};
use pactfs_types::ErrorKind;
use pactfs_types::open_files::FileVersion;

use crate::fault::{FuseError, Result};
use crate::layer::{Layer, Patch, lay_over};
use crate::nodes::Node;
use crate::read_ahead::ReadSource;
use crate::state::Base;
use crate::tree::{Tree, describe};

const COMPARED_AT_ONCE_MAX: usize = 16;

impl Node {
    /// A range as the node has it beneath its layers, and as `newest` has it. Call this with the file's turn.
    pub async fn twins(&self, newest: &Base, range: Range<u64>) -> Result<(Vec<u8>, Bytes)> {
        let (base, spill) = {
            let state = self.state.lock();
            let is_in_place = state.sound_size.is_none_or(|size| range.end <= size);
            (state.base.clone().filter(|_| is_in_place).ok_or(FuseError::STALE)?, state.spill.clone())
        };
        let (own, theirs) = tokio::try_join!(read_part(&base, &range), read_part(newest, &range))?;
        let mut own = Vec::from(own);
        own.resize((range.end - range.start) as usize, 0);
        if let Some(spill) = spill {
            lay_over(&mut own, range.start, &spill.read().await.patches_in(&range).await?);
        }
        Ok((own, theirs))
    }
}

/// Stale if the version is kept no more.
async fn read_part(base: &Base, range: &Range<u64>) -> Result<Bytes> {
    if range.start >= base.size() {
        return Ok(Bytes::new());
    }
    let read = base.read(range.start..range.end.min(base.size())).await;
    read.map_err(|error| if error.kind == ErrorKind::Unavailable { FuseError::IO } else { FuseError::STALE })
}

impl Tree {
    /// What to commit in place of the node's first layer, and onto which version. Call this with the file's turn.
    pub async fn merge(&self, node: &Arc<Node>, layer: &Layer) -> Result<(Layer, FileVersion)> {
        let newest = &self.pin(&layer.author).await?;
        let mut merged = Layer::new(layer.number, layer.author.clone(), newest.size(), &self.buffers);
        (merged.only_appends, merged.times, merged.has_chosen_time) =
            (false, layer.times.clone(), layer.has_chosen_time);
        let compare = async |(start, patch): (u64, Patch)| {
            let Patch::Data(stored) = patch else { return Err(FuseError::STALE) };
            let (before, theirs) = node.twins(newest, start..start + stored.len() as u64).await?;
            Ok((start, merge_bytes(&before, &stored, &theirs).ok_or(FuseError::STALE)?, before != theirs))
        };
        let comparisons = Vec::from_iter(layer.patches_in(&(0..u64::MAX)).into_iter().map(compare));
        let (mut compared, mut is_in_doubt) = (stream::iter(comparisons).buffered(COMPARED_AT_ONCE_MAX), false);
        while let Some((start, bytes, have_both_changed)) = compared.next().await.transpose()? {
            is_in_doubt |= have_both_changed;
            if !bytes.is_empty() {
                merged.write(start, bytes.into());
            }
        }
        merged.close_tail();
        if is_in_doubt {
            tracing::warn!("another client has written to pages of {} that were stored to here", describe(node));
            node.state
                .lock()
                .files
                .iter_mut()
                .filter(|it| it.may_store())
                .for_each(|it| it.loss = Some(FuseError::STALE));
            self.losses.add(node.clone(), FuseError::STALE);
        }
        Ok((merged, newest.stat.file_version()))
    }
}

/// `theirs`, with what `ours` has changed of `before`. `None` if both have changed a byte, or they have cut it off.
fn merge_bytes(before: &[u8], ours: &[u8], theirs: &[u8]) -> Option<Vec<u8>> {
    let mut merged = theirs.to_vec();
    for (place, (&before, &ours)) in before.iter().zip(ours).enumerate().filter(|(_, (before, ours))| before != ours) {
        *merged.get_mut(place).filter(|theirs| **theirs == before)? = ours;
    }
    Some(merged)
}
