//! `copy_file_range`, by which `cp` shares blocks and moves no bytes.
//!
//! It commits at once, and only in the plain case: the source is the newest version with nothing to commit, and nobody here
//! reads the target. Otherwise we decline, and the kernel copies through its pages.

use std::sync::Arc;

use fuser::Errno;
use pactfs_types::coordinator::Outcome;
use pactfs_types::op::{FILE_BYTES_MAX, Op, PAGE_MAX};
use pactfs_types::{ErrorKind, FsPath};

use crate::fault::{FuseError, Result};
use crate::layer::Layer;
use crate::open_file::OpenFile;
use crate::tree::Tree;

const DECLINED: FuseError = FuseError(Errno::EOPNOTSUPP);
/// The most that one call shares. In blocks of 1 MiB, that leaves most of a page of extents for patches.
const SHARED_BYTES_MAX: u64 = (PAGE_MAX as u64 / 4) << 20;

impl Tree {
    /// Gives how many bytes it has copied. The kernel holds the target's lock, and has written back both files' pages.
    pub async fn copy(
        self: &Arc<Self>,
        source: &OpenFile,
        start: u64,
        target: &OpenFile,
        offset: u64,
        length: u64,
    ) -> Result<u64> {
        let node = &target.node;
        let (version, bytes) = {
            let state = source.node.state.lock();
            let is_plain =
                !state.has_layers() && !state.is_diverged && !state.is_private && state.shifting_to.is_none();
            (
                Some(state.version).filter(|_| is_plain),
                state.stat.size.saturating_sub(start).min(length).min(SHARED_BYTES_MAX),
            )
        };
        if bytes == 0 {
            return Ok(0);
        }
        let is_own = source.grip.tenant.number == target.grip.tenant.number;
        if version.is_none() || !is_own || offset > FILE_BYTES_MAX - bytes || node.state.lock().reader().is_some() {
            return Err(DECLINED);
        }
        let _order = node.order.lock().await;
        node.state.lock().seal();
        self.commit(node).await.map_err(|_| DECLINED)?;
        let _turn = node.shared.turn.lock().await;
        let layer = {
            let state = node.state.lock();
            if !state.is_secured || state.is_private || state.has_layers() || state.reader().is_some() {
                return Err(DECLINED);
            }
            Layer::new(self.tick(), target.grip.clone(), state.stat.size.max(offset + bytes), &self.buffers)
        };
        let clone = |to: &FsPath| {
            Some(Op::CloneRange {
                from: source.grip.path.clone(),
                version,
                range: start..start + bytes,
                to: to.clone(),
                offset,
            })
        };
        let (txn, sent) = self.send(node, &layer, clone).await;
        if let Err(error) = sent {
            let doubt = txn.zip(target.grip.tenant.client.as_ref()).filter(|_| error.kind == ErrorKind::Unknown);
            let Some((txn, client)) = doubt else { return Err(DECLINED) };
            match client.abort(txn).await {
                Ok(Outcome::Committed) => {}
                Ok(Outcome::Aborted) => return Err(DECLINED),
                // We no longer know the node's bytes.
                _ => return Err(self.lose_to(node, FuseError::IO)),
            }
        }
        let state = &mut *node.state.lock();
        state.note_committed(layer.size, txn, self.tick());
        state.note_written(layer.size, layer.times.mtime_ns.unwrap_or(state.stat.mtime_ns), false);
        (state.base, state.spill) = (None, None);
        Ok(bytes)
    }
}
