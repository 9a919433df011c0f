//! Requests that open, sync and close files, or change one by its handle.

use std::ffi::OsStr;
use std::sync::Arc;

use fuser::asynchronous::Result;
use fuser::{Errno, FallocateFlags, FileHandle, FopenFlags, INodeNo, LockOwner, OpenFlags};
use nix::libc::{O_ACCMODE, O_APPEND, O_EXCL, O_NONBLOCK, O_RDONLY, O_TRUNC, O_WRONLY};
use pactfs_types::op::{Kind, Rights};
use pactfs_types::open_files::{LockKind, OpenAccess};

use super::{KernelEntry, KernelRequests, OPENED, Opened};
use crate::attributes::NewMode;
use crate::call::Call;
use crate::door::DOOR_HANDLE;
use crate::fault::{self, FuseError};
use crate::locks::{Locking, WHOLE_FILE};
use crate::names::TRIES_MAX;
use crate::nodes::{Link, Node};
use crate::open_file::OpenFile;
use crate::opener::Opening;
use crate::processes::process_of;
use crate::snapshots::{READ_ONLY, is_past};
use crate::tenants::Tenant;
use crate::threads::Try;
use crate::tree::describe;

/// The kernel's `__FMODE_EXEC`.
const OPENED_TO_RUN: i32 = 0x20;

impl KernelRequests {
    pub async fn create(
        &self,
        request: &Call,
        parent: INodeNo,
        name: &OsStr,
        mode: NewMode,
        flags: OpenFlags,
    ) -> Result<(KernelEntry, FileHandle)> {
        self.tree.threads.end_path(request.thread);
        let file = self.create_or_open(request, &self.link_at(parent, name)?, mode, flags).await;
        let file = self.answer_with_retry(request, file, second_try(opening(request, flags)))?;
        self.tree.note_if_log(&file.node, flags);
        Ok((self.entry(&file.node), file.handle))
    }

    /// The kernel has found the name missing, but another client may have taken it since.
    async fn create_or_open(
        &self,
        request: &Call,
        link: &Link,
        mode: NewMode,
        flags: OpenFlags,
    ) -> fault::Result<Arc<OpenFile>> {
        let (tree, tenant, thread) = (&self.tree, self.caller(request).await?, request.thread);
        for _ in 0..TRIES_MAX {
            match tree.create(&tenant, &*self.changer(request).await?, link, mode, opening(request, flags)).await {
                Err(FuseError(Errno::EEXIST)) if flags.0 & O_EXCL == 0 => {}
                created => return created,
            }
            let node = match tree.look_up(&tenant, link, thread).await {
                Err(FuseError(Errno::ENOENT)) => continue,
                found => found?,
            };
            // The kernel takes the size in this answer unchecked, so a node that is in use must be opened in the usual way.
            let is_written = tree.nodes.lock().writers_node(node.inode).is_some();
            let is_unused = node.kind == Kind::File && node.state.lock().files.is_empty() && !is_written;
            let opened =
                if is_unused { self.open_found(request, &tenant, &node, flags).await } else { Err(FuseError::STALE) };
            match opened.inspect_err(|_| tree.give_back(&node)) {
                Err(FuseError::STALE) if is_unused => {}
                opened => return opened,
            }
        }
        Err(FuseError::STALE)
    }

    /// The kernel takes the file for new, and so does not truncate it.
    async fn open_found(
        &self,
        request: &Call,
        tenant: &Arc<Tenant>,
        node: &Arc<Node>,
        flags: OpenFlags,
    ) -> fault::Result<Arc<OpenFile>> {
        let file = self.tree.open_and_secure(tenant, node, opening(request, flags), None).await?;
        self.check_fence(request, &file).await?;
        if flags.0 & O_TRUNC != 0
            && file.access.write
            && let Err(fault) = self.tree.truncate(&file, 0, true).await
        {
            return self.tree.abandon(&file, fault).await;
        }
        Ok(file)
    }

    pub async fn open(&self, request: &Call, ino: INodeNo, flags: OpenFlags) -> Result<(FileHandle, Opened)> {
        self.tree.trouble.changes.note_open(flags.0, request.thread);
        if is_past(ino.0) {
            return Ok((self.open_past(request, ino, flags).await?, Opened::As(OPENED | FopenFlags::FOPEN_NOFLUSH)));
        }
        let (tree, thread) = (&self.tree, request.thread);
        if tree.door.is_visitor(thread) {
            let keeps = if tree.door.drops_pages(thread) { FopenFlags::empty() } else { FopenFlags::FOPEN_KEEP_CACHE };
            return Ok((DOOR_HANDLE, Opened::As(keeps | FopenFlags::FOPEN_NOFLUSH)));
        }
        let (tenant, node) = (self.caller(request).await?, tree.node(ino)?);
        // The kernel only sees to it that somebody may run it.
        if flags.0 & OPENED_TO_RUN != 0 {
            let rights = Rights { execute: true, ..Rights::default() };
            self.answer(request, tree.check_rights(&tenant, &node, request.thread, rights).await)?;
        }
        let opening = Opening { may_pass_through: true, ..opening(request, flags) };
        let retry = tree.threads.end_path(thread);
        let is_as_tail = flags.0 & (O_ACCMODE | O_NONBLOCK) == O_RDONLY | O_NONBLOCK;
        if is_as_tail && opening.process.is_some_and(|process| tree.alerts_follower(&node, process)) {
            return Err(Errno::EAGAIN);
        }
        let file = tree.open(&tenant, &node, opening, retry).await;
        let file = self.answer_with_retry(request, file, second_try(opening))?;
        self.check_fence(request, &file).await?;
        if file.access.write {
            tree.threads.note_opened(thread, file.handle);
        }
        tree.note_if_log(&file.node, flags);
        Ok((file.handle, tree.backing_of(&file).await.map_or(Opened::As(OPENED), Opened::Through)))
    }

    async fn open_past(&self, request: &Call, ino: INodeNo, flags: OpenFlags) -> fault::Result<FileHandle> {
        if flags.0 & (O_ACCMODE | O_TRUNC) != O_RDONLY {
            return Err(READ_ONLY);
        }
        let tenant = self.caller(request).await?;
        if flags.0 & OPENED_TO_RUN != 0 {
            self.tree.snapshots.check_rights(&tenant, ino, Rights { execute: true, ..Rights::default() }).await?;
        }
        self.tree.snapshots.open(tenant, ino).await
    }

    /// A file that is opened for writing after the lock has been lost could be its next holder's.
    async fn check_fence(&self, request: &Call, file: &OpenFile) -> fault::Result<()> {
        if !file.access.write {
            return Ok(());
        }
        match self.tree.fence_of(file.grip.tenant.number, request.thread).await {
            Some(holder) if holder.has_expired().await => {
                tracing::warn!("{} may not be written by a program that has lost its lock", describe(&file.node));
                self.tree.abandon(file, FuseError::IO).await
            }
            _ => Ok(()),
        }
    }

    pub async fn flush(&self, request: &Call, handle: FileHandle, owner: LockOwner) -> Result<()> {
        let Ok(file) = self.tree.file(handle) else { return Ok(()) };
        let flushed = match file.access.write {
            true if self.tree.awaits_first_write(&file).await => Ok(()),
            true if self.tree.is_written_behind(&file) => file.node.state.lock().check_no_loss(),
            true => {
                let is_dirty = file.node.state.lock().is_dirty();
                let flushed = self.tree.flush(&file.node, Some(request.thread)).await;
                if is_dirty && flushed.is_ok() {
                    self.tree.show_to_other_nodes(&file.node).await;
                }
                flushed
            }
            false => Ok(()),
        };
        let unlocked =
            self.tree.unlock(&Locking { file: &file, owner, kind: LockKind::Fcntl, range: WHOLE_FILE }).await;
        file.forget_lock_owner(owner);
        // Any child that has inherited the descriptor causes a flush, and ignores its result. So nobody counts as told.
        if flushed.is_err() {
            file.note_failed_close();
            file.node.state.lock().has_failed_a_close = true;
        }
        Ok(flushed.and(unlocked).and(file.check_may_write())?)
    }

    pub async fn fsync(&self, request: &Call, ino: INodeNo, handle: FileHandle) -> Result<()> {
        if is_past(ino.0) {
            return Ok(());
        }
        let node = self.tree.node(ino)?;
        {
            let state = &mut *node.state.lock();
            if state.is_private && handle != DOOR_HANDLE {
                return Ok(state.check_no_loss()?);
            }
            state.seal();
        }
        if handle == DOOR_HANDLE {
            self.tree.door.await_release(request.thread).await;
            return Ok(());
        }
        let file = self.tree.file(handle)?;
        if !file.access.write {
            self.tree.commit(&node).await?;
            self.tree.commit_all_nodes(&node, Some(request.thread)).await?;
            return Ok(self.tree.losses.check_none_untold(&node)?);
        }
        let is_dirty = node.state.lock().is_dirty();
        self.tell(&file, self.tree.commit(&node).await)?;
        self.tree.commit_all_nodes(&node, Some(request.thread)).await?;
        if is_dirty {
            self.tree.show_to_other_nodes(&node).await;
        }
        Ok(file.check_may_write()?)
    }

    pub async fn fallocate(&self, handle: FileHandle, offset: u64, length: u64, how: FallocateFlags) -> Result<()> {
        Ok(self.tree.allocate(&*self.tree.file(handle)?, offset, length, how).await?)
    }

    pub async fn copy_file_range(
        &self,
        request: &Call,
        source: FileHandle,
        start: u64,
        target: FileHandle,
        offset: u64,
        length: u64,
    ) -> Result<u64> {
        if is_past(source.0) {
            let (source, target) = (self.tree.snapshots.file(source)?, self.tree.file(target)?);
            return Ok(self.tree.copy_past(&source, start, (&target, request.thread), offset, length).await?);
        }
        let (source, target) = (self.tree.file(source)?, self.tree.file(target)?);
        Ok(self.tree.copy(&source, start, (&target, request.thread), offset, length).await?)
    }
}

fn second_try(opening: Opening) -> Try {
    if opening.access.write { Try::SecondToWrite } else { Try::SecondAlone }
}

fn opening(request: &Call, flags: OpenFlags) -> Opening {
    let (mode, appends, thread) = (flags.0 & O_ACCMODE, flags.0 & O_APPEND != 0, request.thread);
    let access = OpenAccess { read: mode != O_WRONLY, write: mode != O_RDONLY };
    Opening { process: process_of(thread), ..Opening::of(access, appends) }
}
