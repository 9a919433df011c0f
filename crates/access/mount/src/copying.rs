//! `copy_file_range`, by which `cp` shares blocks and moves no bytes.
//!
//! It commits at once, and only in the plain case: the source is the newest version with nothing to commit, and nobody here
//! reads the target. Otherwise we decline, and the kernel copies through its pages.
//!
//! It is checked and fenced as a write is. If it is refused we decline too, and the kernel's writes then report why.

use std::sync::Arc;

use fuser::Errno;
use pactfs_types::coordinator::Outcome;
use pactfs_types::op::{FILE_BYTES_MAX, Op, PAGE_MAX};
use pactfs_types::{ErrorKind, Format, FsPath};

use crate::fault::{FuseError, Result};
use crate::layer::Layer;
use crate::open_file::OpenFile;
use crate::snapshots::PastFile;
use crate::tree::Tree;

const DECLINED: FuseError = FuseError(Errno::EOPNOTSUPP);
/// The most that one call shares. In blocks of 1 MiB, that leaves most of a page of extents for patches.
const SHARED_BYTES_MAX: u64 = (PAGE_MAX as u64 / 4) << 20;

impl Tree {
    /// Gives how many bytes it has copied for `thread`. The kernel holds the target's lock, and has written back both files' pages.
    pub async fn copy(
        self: &Arc<Self>,
        source: &OpenFile,
        start: u64,
        (target, thread): (&OpenFile, u32),
        offset: u64,
        length: u64,
    ) -> Result<u64> {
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
        if version.is_none() || source.grip.tenant.number != target.grip.tenant.number {
            return Err(DECLINED);
        }
        let (from, range) = (&source.grip.path, start..start + bytes);
        let clone =
            |to: &FsPath| Op::CloneRange { from: from.clone(), version, range: range.clone(), to: to.clone(), offset };
        self.share(clone, bytes, (target, thread), offset, source.node.inode == target.node.inode).await
    }

    /// The same, from a file in `/.snapshots`.
    pub async fn copy_past(
        self: &Arc<Self>,
        source: &PastFile,
        start: u64,
        (target, thread): (&OpenFile, u32),
        offset: u64,
        length: u64,
    ) -> Result<u64> {
        let bytes = source.size().saturating_sub(start).min(length).min(SHARED_BYTES_MAX);
        if bytes == 0 {
            return Ok(0);
        }
        let client = source.tenant().client.as_ref().filter(|_| source.tenant().number == target.grip.tenant.number);
        // An older coordinator could not read the request.
        if !client.ok_or(DECLINED)?.status().await.is_ok_and(|status| status.format >= Format(4)) {
            return Err(DECLINED);
        }
        self.share(|to| source.clone_op(start..start + bytes, to, offset), bytes, (target, thread), offset, false).await
    }

    /// Commits the operation that `clone` makes of the target's path, which lays so many `bytes` at `offset`.
    async fn share(
        self: &Arc<Self>,
        clone: impl Fn(&FsPath) -> Op,
        bytes: u64,
        (target, thread): (&OpenFile, u32),
        offset: u64,
        is_from_itself: bool,
    ) -> Result<u64> {
        let node = &target.node;
        if offset > FILE_BYTES_MAX - bytes || node.state.lock().reader().is_some() {
            return Err(DECLINED);
        }
        let _order = node.order.lock().await;
        self.check_may_edit(target, offset..offset + bytes).await.map_err(|_| DECLINED)?;
        let fence = self.fence_of_writer(target, thread).await;
        // The truncation of `O_TRUNC` commits with the copy, so that nobody finds the file empty.
        if is_from_itself || self.is_transaction || !node.state.lock().is_only_emptied() {
            node.state.lock().seal();
            self.commit(node).await.map_err(|_| DECLINED)?;
        }
        let _turn = node.shared.turn.lock().await;
        let empties = node.state.lock().is_only_emptied();
        let layer = {
            let state = node.state.lock();
            if !state.is_secured || state.is_private || (state.has_layers() && !empties) || state.reader().is_some() {
                return Err(DECLINED);
            }
            let mut layer =
                Layer::new(self.tick(), target.grip.clone(), state.stat.size.max(offset + bytes), &self.buffers);
            layer.fence = state.layers().find_map(|it| it.fence.clone()).or(fence.filter(|_| !state.is_log));
            layer
        };
        let ops =
            |to: &FsPath| empties.then(|| Op::Truncate { path: to.clone(), size: 0 }).into_iter().chain([clone(to)]);
        let (txn, sent) = self.send(node, &layer, ops).await;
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
        if empties {
            self.losses.forget(node.inode);
        }
        self.note_rewrite(node);
        {
            let state = &mut *node.state.lock();
            state.note_committed(layer.size, txn, self.tick());
            state.note_written(
                layer.size,
                layer.times.mtime_ns.filter(|_| self.is_transaction).unwrap_or(state.stat.mtime_ns),
                false,
            );
            state.told_size = state.told_size.map(|told| told.max(offset + bytes));
            (state.base, state.spill, state.open, state.sealed) = Default::default();
        }
        Ok(bytes)
    }
}
