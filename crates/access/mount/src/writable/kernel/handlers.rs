//! The handlers of all FUSE requests except reads and writes. Each runs as a task of its own, so a request that waits
//! for the cluster holds up no other.

use std::ffi::{OsStr, OsString};
use std::io;
use std::path::{Path, PathBuf};

use fuser::asynchronous::{
    AsyncFilesystem, AttrResponse, DirEntList, DirEntListBuilder, EntryResponse, LockResponse, OpenResponse,
    RequestContext, Result, StatfsResponse,
};
use fuser::{
    AccessFlags, Errno, FallocateFlags, FileHandle, FileType, FopenFlags, Forget, INodeNo, InitFlags, KernelConfig,
    LockOwner, LockType, Mode, OpenFlags, Owner, RenameFlags, SecurityContext, SetAttr, XattrFlags,
};
use nix::libc::O_EXCL;
use pactfs_types::coordinator::{Request, Response};
use pactfs_types::op::{AttributeChange, IfExists, Kind, Op, Removal, Rights, XattrChange};
use pactfs_types::{FsPath, NAME_BYTES_MAX, block_manager};

use super::{KernelRequests, opening};
use crate::common::attributes::{TRANSFER_BYTES, now_ns, takes_owner};
use crate::common::error::FuseError;
use crate::common::names::EntryName;
use crate::common::read_ahead::KERNEL_AHEAD_BYTES;
use crate::everyday::locks::{Family, Lock};
use crate::everyday::page_cache::ReadPath;
use crate::writable::file::OpenRequest;
use crate::writable::tree::Scope;
use crate::writable::xattrs::xattr_name;

const BACKGROUND_REQUESTS_MAX: u16 = 64;
const STATFS_UNIT_BYTES: u64 = 4096;
/// A participant cannot ask how full the cluster is, and programs refuse to start on a disk that seems full.
const NOMINAL_BYTES: u64 = 1 << 50;

pub fn negotiate(config: &mut KernelConfig, is_transaction: bool, read_path: ReadPath) {
    // A kernel that refuses any of these is only slower, or slower to notice changes to an open file.
    for wish in [InitFlags::FUSE_ATOMIC_O_TRUNC, InitFlags::FUSE_PARALLEL_DIROPS] {
        _ = config.add_capabilities(wish);
    }
    // With this the kernel wants a stat for each read of its cache, and on an everyday mount it may keep none.
    if is_transaction || read_path == ReadPath::Direct {
        _ = config.add_capabilities(InitFlags::FUSE_AUTO_INVAL_DATA);
    }
    // The cluster clears set-id bits. Otherwise the kernel would ask after a file's capabilities at every write.
    _ = config.add_capabilities(InitFlags::FUSE_HANDLE_KILLPRIV_V2);
    // Before Linux 6.6 this is refused, and so is a shared mapping of a file that is read past the page cache.
    _ = config.add_capabilities(InitFlags::FUSE_DIRECT_IO_ALLOW_MMAP);
    if !is_transaction {
        _ = config.add_capabilities(InitFlags::FUSE_POSIX_LOCKS | InitFlags::FUSE_FLOCK_LOCKS);
    } else {
        _ = config.set_max_readahead(KERNEL_AHEAD_BYTES);
    }
    _ = config.set_max_write(TRANSFER_BYTES);
    _ = config.set_max_background(BACKGROUND_REQUESTS_MAX);
}

impl AsyncFilesystem for KernelRequests {
    async fn init(&self, config: &mut KernelConfig) -> io::Result<()> {
        negotiate(config, self.tree.is_transaction(), self.page_cache.read_path);
        Ok(())
    }

    async fn lookup(&self, request: &RequestContext, parent: INodeNo, name: &OsStr) -> Result<EntryResponse> {
        Ok(self.entry(self.look_up(&EntryName::new(parent, name)?, request.pid()).await?))
    }

    async fn forget(&self, forgets: &[Forget]) {
        let mut nodes = self.tree.nodes.lock();
        forgets.iter().for_each(|forget| nodes.forget(forget.ino(), forget.nlookup()));
    }

    async fn getattr(&self, request: &RequestContext, ino: INodeNo, _: Option<FileHandle>) -> Result<AttrResponse> {
        let node = self.tree.node(ino)?;
        let mut state = self.tree.lock(&node).await?;
        let stat = self.tree.refresh(&node, &mut state).await.map(|()| state.shown())?;
        drop(state);
        Ok(self.attributes(ino, self.show(&node, stat, request.pid()).await))
    }

    async fn setattr(
        &self,
        request: &RequestContext,
        ino: INodeNo,
        asked: SetAttr,
        handle: Option<FileHandle>,
        _: bool,
    ) -> Result<AttrResponse> {
        let node = self.tree.node(ino)?;
        let set = self.tree.set_attributes(&node, &asked, handle.is_some(), &self.owner_ids);
        let set = match asked.size {
            Some(_) => set.await.inspect(|_| node.pages.note_forcing(request.pid())),
            None => self.change(&node, request.pid(), set).await,
        };
        match set {
            Ok(stat) => Ok(self.attributes(ino, stat)),
            Err(FuseError(Errno::EACCES)) if takes_owner(&asked) || asked.uid.or(asked.gid).is_some() => {
                Err(Errno::EPERM)
            }
            Err(error) => Err(error.into()),
        }
    }

    async fn access(&self, _: &RequestContext, ino: INodeNo, mask: AccessFlags) -> Result<()> {
        let node = self.tree.node(ino)?;
        let [read, write, execute] =
            [AccessFlags::R_OK, AccessFlags::W_OK, AccessFlags::X_OK].map(|it| mask.contains(it));
        let rights = Rights { read, write, execute, own: false };
        Ok(self.tree.check_rights(&node, &*self.tree.lock(&node).await?, rights).await?)
    }

    async fn getxattr(&self, _: &RequestContext, ino: INodeNo, name: &OsStr) -> Result<Vec<u8>> {
        let name = xattr_name(name)?;
        Ok(self.tree.xattrs(&*self.tree.node(ino)?).await?.remove(name).ok_or(Errno::NO_XATTR)?.into())
    }

    async fn listxattr(&self, _: &RequestContext, ino: INodeNo) -> Result<Vec<OsString>> {
        match self.tree.xattrs(&*self.tree.node(ino)?).await {
            // Programs do not expect this call to take the right to read.
            Err(FuseError(Errno::EACCES)) => Ok(Vec::new()),
            xattrs => Ok(xattrs?.into_keys().map(OsString::from).collect()),
        }
    }

    async fn setxattr(
        &self,
        _: &RequestContext,
        ino: INodeNo,
        name: &OsStr,
        value: &[u8],
        flags: XattrFlags,
        _: bool,
    ) -> Result<()> {
        let change = match flags {
            XattrFlags::XATTR_CREATE => XattrChange::Create,
            XattrFlags::XATTR_REPLACE => XattrChange::Replace,
            _ => XattrChange::Set,
        };
        Ok(self.tree.change_xattr(&*self.tree.node(ino)?, xattr_name(name)?, change(value.to_vec().into())).await?)
    }

    async fn removexattr(&self, _: &RequestContext, ino: INodeNo, name: &OsStr) -> Result<()> {
        Ok(self.tree.change_xattr(&*self.tree.node(ino)?, xattr_name(name)?, XattrChange::Remove).await?)
    }

    async fn readlink(&self, _: &RequestContext, ino: INodeNo) -> Result<PathBuf> {
        Ok(self.tree.read_link(&*self.tree.node(ino)?).await?.into())
    }

    async fn mkdir(
        &self,
        _: &RequestContext,
        parent: INodeNo,
        name: &OsStr,
        mode: Mode,
        _: Mode,
        _: Owner,
        _: &[SecurityContext<'_>],
    ) -> Result<EntryResponse> {
        let mkdir = |path: &FsPath| Ok(vec![Op::Mkdir { path: path.clone(), parents: false, mode: Some(mode.bits()) }]);
        Ok(self.entry(self.tree.make(&EntryName::new(parent, name)?, mkdir).await?))
    }

    /// The kernel itself carries what passes through a FIFO or a socket, among those who have its node.
    async fn mknod(
        &self,
        _: &RequestContext,
        parent: INodeNo,
        name: &OsStr,
        kind: FileType,
        mode: Mode,
        _: Mode,
        _: u32,
        _: Owner,
        _: &[SecurityContext<'_>],
    ) -> Result<EntryResponse> {
        let mknod = |path: &FsPath| {
            let (path, mode) = (path.clone(), mode.bits());
            Ok(vec![match kind {
                FileType::RegularFile => Op::Create { path, if_exists: IfExists::Refuse, mode: Some(mode) },
                FileType::NamedPipe => Op::Mknod { path, kind: Kind::Fifo, mode },
                FileType::Socket => Op::Mknod { path, kind: Kind::Socket, mode },
                _ => return Err(FuseError(Errno::EPERM)),
            }])
        };
        Ok(self.entry(self.tree.make(&EntryName::new(parent, name)?, mknod).await?))
    }

    async fn symlink(
        &self,
        _: &RequestContext,
        parent: INodeNo,
        name: &OsStr,
        target: &Path,
        _: Owner,
        _: &[SecurityContext<'_>],
    ) -> Result<EntryResponse> {
        let target = target.to_str().ok_or(Errno::EILSEQ)?.to_owned();
        let symlink = |path: &FsPath| Ok(vec![Op::Symlink { target, path: path.clone() }]);
        Ok(self.entry(self.tree.make(&EntryName::new(parent, name)?, symlink).await?))
    }

    async fn link(
        &self,
        request: &RequestContext,
        ino: INodeNo,
        parent: INodeNo,
        name: &OsStr,
    ) -> Result<EntryResponse> {
        let node = self.tree.node(ino)?;
        let link = self.tree.link(&node, EntryName::new(parent, name)?);
        Ok(self.entry_of(&node, &self.change(&node, request.pid(), link).await?))
    }

    async fn create(
        &self,
        request: &RequestContext,
        parent: INodeNo,
        name: &OsStr,
        mode: Mode,
        _: Mode,
        flags: OpenFlags,
        _: bool,
        _: Owner,
        _: &[SecurityContext<'_>],
    ) -> Result<(EntryResponse, OpenResponse)> {
        let name = EntryName::new(parent, name)?;
        let create = |path: &FsPath| {
            let change = AttributeChange::written_at(now_ns());
            let create = Op::Create { path: path.clone(), if_exists: IfExists::Refuse, mode: Some(mode.bits()) };
            Ok(vec![create, Op::SetAttributes { path: path.clone(), change }])
        };
        loop {
            match self.tree.make(&name, create).await {
                Ok((node, _)) => {
                    match self
                        .open_node(
                            &node,
                            OpenRequest { is_new: true, truncates: false, ..opening(flags) },
                            request.pid(),
                        )
                        .await
                    {
                        Ok((opened, stat)) => return Ok((self.entry((node, stat)), opened)),
                        Err(error) => self.tree.give_back(&node, error)?,
                    }
                }
                // Another mount made it first.
                Err(FuseError(Errno::EEXIST)) if flags.0 & O_EXCL == 0 => {
                    match self.open_name(&name, flags, request.pid()).await {
                        Err(FuseError(Errno::ENOENT)) => {}
                        // It is no file. This has the kernel look again, and deal with what it finds.
                        Err(FuseError(Errno::EEXIST)) => return Err(Errno::ESTALE),
                        opened => return Ok(opened?),
                    }
                }
                Err(error) => return Err(error.into()),
            }
        }
    }

    async fn unlink(&self, _: &RequestContext, parent: INodeNo, name: &OsStr) -> Result<()> {
        Ok(self.tree.remove(&EntryName::new(parent, name)?, Removal::File).await?)
    }

    async fn rmdir(&self, _: &RequestContext, parent: INodeNo, name: &OsStr) -> Result<()> {
        Ok(self.tree.remove(&EntryName::new(parent, name)?, Removal::EmptyFolder).await?)
    }

    async fn rename(
        &self,
        _: &RequestContext,
        parent: INodeNo,
        name: &OsStr,
        new_parent: INodeNo,
        new_name: &OsStr,
        flags: RenameFlags,
        _: Option<Owner>,
    ) -> Result<()> {
        if !RenameFlags::RENAME_NOREPLACE.contains(flags) {
            return Err(Errno::EINVAL);
        }
        Ok(self
            .tree
            .rename(&EntryName::new(parent, name)?, EntryName::new(new_parent, new_name)?, flags.is_empty())
            .await?)
    }

    async fn open(&self, request: &RequestContext, ino: INodeNo, flags: OpenFlags, _: bool) -> Result<OpenResponse> {
        let node = self.tree.node(ino)?;
        let (thread, is_first_try) = (request.pid(), !self.reservations.is_retrying(request.pid()));
        let reservation = self.reservations.claim(thread, &node);
        let opening = OpenRequest { is_reserved: reservation.is_some(), is_first_try, ..opening(flags) };
        let opened = self.open_node(&node, opening, thread).await;
        if matches!(opened, Err(FuseError::STALE)) && !self.reservations.is_retrying(thread) {
            self.reservations.expect_retry(&self.tree, thread, false);
        }
        Ok(opened?.0)
    }

    async fn flush(&self, _: &RequestContext, _: INodeNo, handle: FileHandle, owner: LockOwner) -> Result<()> {
        let file = self.transfers.file(handle)?;
        let synced = if file.access.write { self.tree.sync(&file).await } else { Ok(()) };
        let (tree, node) = (&self.tree, &file.node);
        // Closing any descriptor gives up the process's locks, and other accounts see only what has committed.
        if tree.is_shared && !file.access.write && tree.locks.is_held_by(node.inode, owner) {
            // Its writers hear of a failure.
            _ = async { tree.write_back(node, &mut *tree.lock(node).await?).await }.await;
        }
        tree.locks.release(node.inode, |lock| lock.owner == owner);
        Ok(synced?)
    }

    async fn getlk(
        &self,
        _: &RequestContext,
        _: INodeNo,
        handle: FileHandle,
        owner: LockOwner,
        start: u64,
        end: u64,
        kind: LockType,
    ) -> Result<Option<LockResponse>> {
        let asked = Lock { family: Family::Fcntl, owner, handle, process: 0, kind, bytes: start..=end };
        let obstacle = self.tree.locks.obstacle(self.transfers.file(handle)?.node.inode, &asked);
        Ok(obstacle.map(|lock| LockResponse::new(*lock.bytes.start(), *lock.bytes.end(), lock.kind, lock.process)))
    }

    async fn setlk(
        &self,
        request: &RequestContext,
        _: INodeNo,
        handle: FileHandle,
        owner: LockOwner,
        start: u64,
        end: u64,
        kind: LockType,
        process: u32,
        non_blocking: bool,
    ) -> Result<()> {
        let lock = Lock { family: Family::Fcntl, owner, handle, process, kind, bytes: start..=end };
        self.set_lock(request, lock, non_blocking).await
    }

    async fn flock(
        &self,
        request: &RequestContext,
        _: INodeNo,
        handle: FileHandle,
        owner: LockOwner,
        kind: LockType,
        process: u32,
        non_blocking: bool,
    ) -> Result<()> {
        let lock = Lock { family: Family::Flock, owner, handle, process, kind, bytes: 0..=u64::MAX };
        if self.tree.locks.obstacle(self.transfers.file(handle)?.node.inode, &lock).is_some() {
            // As on a disk, or two who both wanted more than their shared locks would wait for each other.
            self.set_lock(request, Lock { kind: LockType::Unlock, ..lock.clone() }, true).await?;
        }
        self.set_lock(request, lock, non_blocking).await
    }

    async fn fallocate(
        &self,
        _: &RequestContext,
        _: INodeNo,
        handle: FileHandle,
        offset: u64,
        length: u64,
        how: FallocateFlags,
    ) -> Result<()> {
        Ok(self.transfers.allocate(handle, offset..offset + length, how).await?)
    }

    async fn fsync(&self, _: &RequestContext, _: INodeNo, handle: FileHandle, _: bool) -> Result<()> {
        Ok(self.tree.sync(&*self.transfers.file(handle)?).await?)
    }

    async fn release(&self, _: INodeNo, handle: FileHandle, _: OpenFlags, _: Option<LockOwner>, _: bool) -> Result<()> {
        let file = self.transfers.remove(handle)?;
        self.tree.release(&file).await;
        Ok(())
    }

    /// Programs open folders just to sync or enter them, so this must not read the listing.
    async fn opendir(&self, _: &RequestContext, _: INodeNo, _: OpenFlags) -> Result<OpenResponse> {
        Ok(OpenResponse::new(FileHandle(self.tree.tick()), FopenFlags::empty()))
    }

    async fn readdir(
        &self,
        _: &RequestContext,
        ino: INodeNo,
        handle: FileHandle,
        offset: u64,
        mut reply: DirEntListBuilder,
    ) -> Result<DirEntList> {
        self.listings.read(&self.tree, ino, handle, offset, &mut reply).await?;
        Ok(reply.build())
    }

    async fn releasedir(&self, _: INodeNo, handle: FileHandle, _: OpenFlags) -> Result<()> {
        self.listings.close(handle);
        Ok(())
    }

    async fn statfs(&self, _: &RequestContext, _: INodeNo) -> Result<StatfsResponse> {
        let (used_bytes, free_bytes, files) = match &self.tree.scope {
            Scope::Transaction(_) => (0, NOMINAL_BYTES, 0),
            Scope::Everyday(client) => {
                let answers = tokio::try_join!(
                    client.request(&Request::BlockManager(block_manager::Request::Space)),
                    client.layout()
                );
                let (Response::BlockManager(block_manager::Response::Space(space)), layout) =
                    answers.map_err(FuseError::from)?
                else {
                    return Err(Errno::EIO);
                };
                let copies = u64::from(layout.copies);
                (space.used_bytes / copies, space.free_bytes / copies, space.files)
            }
        };
        let (used, free) = (used_bytes / STATFS_UNIT_BYTES, free_bytes / STATFS_UNIT_BYTES);
        let mut space = StatfsResponse::default();
        (space.blocks, space.bfree, space.bavail) = (used + free, free, free);
        (space.files, space.ffree) = (files + free, free);
        (space.bsize, space.frsize, space.namelen) = (TRANSFER_BYTES, STATFS_UNIT_BYTES as u32, NAME_BYTES_MAX as u32);
        Ok(space)
    }
}
