//! Routing by identity: on a mount for all users, each request goes to the [tenant](super::tenants) whose rights it has.
//!
//! | request | has the rights of |
//! |---|---|
//! | one on a handle: reading, writing, locking, closing | whoever opened it, as POSIX has it |
//! | `stat` of a file | whoever looked the file up, which is the caller unless a descriptor was passed on |
//! | any other | the caller |
//!
//! The kernel checks no permissions here, because it would go by this machine's groups and not the cluster's. That is
//! safe only because it caches no name and no stat, so that every path which anybody follows is looked up afresh.

use std::ffi::{OsStr, OsString};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use fuser::asynchronous::{
    AsyncFilesystem, AttrResponse, DirEntList, DirEntListBuilder, EntryResponse, LockResponse, OpenResponse,
    RequestContext, Result, StatfsResponse,
};
use fuser::*;

use super::kernel::{KernelRequests, negotiate};
use super::tenants::Tenants;
use crate::common::attributes::{bare_folder, takes_owner};

pub struct AllUsers {
    tenants: Arc<Tenants>,
}

impl AllUsers {
    pub fn new(tenants: Arc<Tenants>) -> Self {
        Self { tenants }
    }

    async fn caller(&self, request: &RequestContext) -> Result<Arc<KernelRequests>> {
        Ok(self.tenants.of_account(request.uid()).await?)
    }
}

macro_rules! for_the_caller {
    ($($name:ident($($argument:ident: $type:ty),*) -> $answer:ty;)*) => {
        $(async fn $name(&self, request: &RequestContext, $($argument: $type),*) -> Result<$answer> {
            self.caller(request).await?.$name(request, $($argument),*).await
        })*
    };
}

/// Each also takes a node and a handle.
macro_rules! for_the_opener {
    ($($name:ident($($argument:ident: $type:ty),*) -> $answer:ty;)*) => {
        $(async fn $name(&self, request: &RequestContext, ino: INodeNo, handle: FileHandle, $($argument: $type),*)
            -> Result<$answer>
        {
            self.tenants.of_handle(handle).$name(request, ino, handle, $($argument),*).await
        })*
    };
}

impl AsyncFilesystem for AllUsers {
    async fn init(&self, config: &mut KernelConfig) -> io::Result<()> {
        negotiate(config, false, self.tenants.page_cache.read_path);
        Ok(())
    }

    async fn forget(&self, forgets: &[Forget]) {
        if let Some(tenant) = self.tenants.any() {
            tenant.forget(forgets).await;
        }
    }

    async fn getattr(
        &self,
        request: &RequestContext,
        ino: INodeNo,
        handle: Option<FileHandle>,
    ) -> Result<AttrResponse> {
        if let Some(tenant) = self.tenants.of_node(ino) {
            return tenant.getattr(request, ino, handle).await;
        }
        match async { self.caller(request).await?.getattr(request, ino, handle).await }.await {
            // Root seldom has a user, and its tools must still see that there is a mount.
            Err(Errno::EACCES) if ino == INodeNo::ROOT => Ok(AttrResponse::new(Duration::ZERO, bare_folder(ino, 0))),
            result => result,
        }
    }

    async fn setattr(
        &self,
        request: &RequestContext,
        ino: INodeNo,
        asked: SetAttr,
        handle: Option<FileHandle>,
        kills_set_id: bool,
    ) -> Result<AttrResponse> {
        // Only ftruncate(2) comes with a handle, but nothing else must ever pass for it.
        let only_truncates = asked.size.is_some() && asked.uid.or(asked.gid).is_none() && !takes_owner(&asked);
        let tenant = match handle.filter(|_| only_truncates) {
            Some(handle) => self.tenants.of_handle(handle),
            None => self.caller(request).await?,
        };
        tenant.setattr(request, ino, asked, handle, kills_set_id).await
    }

    /// Other mounts leave the check to the first `readdir`, which spares a request. Here no call may skip it.
    async fn opendir(&self, request: &RequestContext, ino: INodeNo, flags: OpenFlags) -> Result<OpenResponse> {
        let caller = self.caller(request).await?;
        caller.access(request, ino, AccessFlags::R_OK).await?;
        caller.opendir(request, ino, flags).await
    }

    async fn release(
        &self,
        ino: INodeNo,
        handle: FileHandle,
        flags: OpenFlags,
        owner: Option<LockOwner>,
        flushes: bool,
    ) -> Result<()> {
        self.tenants.of_handle(handle).release(ino, handle, flags, owner, flushes).await
    }

    async fn releasedir(&self, ino: INodeNo, handle: FileHandle, flags: OpenFlags) -> Result<()> {
        self.tenants.of_handle(handle).releasedir(ino, handle, flags).await
    }

    for_the_caller! {
        lookup(parent: INodeNo, name: &OsStr) -> EntryResponse;
        access(ino: INodeNo, mask: AccessFlags) -> ();
        readlink(ino: INodeNo) -> PathBuf;
        getxattr(ino: INodeNo, name: &OsStr) -> Vec<u8>;
        listxattr(ino: INodeNo) -> Vec<OsString>;
        setxattr(ino: INodeNo, name: &OsStr, value: &[u8], flags: XattrFlags, kills_set_id: bool) -> ();
        removexattr(ino: INodeNo, name: &OsStr) -> ();
        mkdir(parent: INodeNo, name: &OsStr, mode: Mode, umask: Mode, owner: Owner, labels: &[SecurityContext<'_>])
            -> EntryResponse;
        mknod(parent: INodeNo, name: &OsStr, kind: FileType, mode: Mode, umask: Mode, device: u32, owner: Owner,
            labels: &[SecurityContext<'_>]) -> EntryResponse;
        symlink(parent: INodeNo, name: &OsStr, target: &Path, owner: Owner, labels: &[SecurityContext<'_>])
            -> EntryResponse;
        link(ino: INodeNo, parent: INodeNo, name: &OsStr) -> EntryResponse;
        create(parent: INodeNo, name: &OsStr, mode: Mode, umask: Mode, flags: OpenFlags, kills_set_id: bool,
            owner: Owner, labels: &[SecurityContext<'_>]) -> (EntryResponse, OpenResponse);
        unlink(parent: INodeNo, name: &OsStr) -> ();
        rmdir(parent: INodeNo, name: &OsStr) -> ();
        rename(parent: INodeNo, name: &OsStr, new_parent: INodeNo, new_name: &OsStr, flags: RenameFlags,
            owner: Option<Owner>) -> ();
        open(ino: INodeNo, flags: OpenFlags, kills_set_id: bool) -> OpenResponse;
        statfs(ino: INodeNo) -> StatfsResponse;
    }

    for_the_opener! {
        flush(owner: LockOwner) -> ();
        fsync(data_only: bool) -> ();
        fallocate(offset: u64, length: u64, how: FallocateFlags) -> ();
        getlk(owner: LockOwner, start: u64, end: u64, kind: LockType) -> Option<LockResponse>;
        setlk(owner: LockOwner, start: u64, end: u64, kind: LockType, process: u32, non_blocking: bool) -> ();
        flock(owner: LockOwner, kind: LockType, process: u32, non_blocking: bool) -> ();
        readdir(offset: u64, reply: DirEntListBuilder) -> DirEntList;
    }
}
