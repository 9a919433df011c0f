//! FUSE's requests but for reads and writes, each a task of its own, so that one that waits for the cluster holds up no other.
//!
//! The kernel caches no name, so whatever is reached by a path is as the last commit left it. Where others can change
//! a file it caches no stat either, since of two in flight it keeps the one that is answered first, which may be the
//! older. And there reads and writes go past its pages, which would split an append and pad a growing file.
//!
//! In a transaction it caches a file's pages until the file is opened again or its stat changes. Locks are left to it,
//! and so reach as far as this mount.

use std::ffi::OsStr;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use fuser::asynchronous::{
    AsyncFilesystem, AttrResponse, DirEntList, DirEntListBuilder, EntryResponse, OpenResponse, RequestContext, Result,
    StatfsResponse,
};
use fuser::{
    AccessFlags, Errno, FileHandle, FopenFlags, Forget, Generation, INodeNo, InitFlags, KernelConfig, LockOwner, Mode,
    OpenFlags, Owner, RenameFlags, SecurityContext, SetAttr, TimeOrNow,
};
use nix::libc::{O_ACCMODE, O_EXCL, O_RDONLY, O_TRUNC, O_WRONLY};
use pactfs_types::coordinator::{Request, Response};
use pactfs_types::op::{AttributeChange, IfExists, Kind, Op, Removal, Stat};
use pactfs_types::{FsPath, NAME_BYTES_MAX, block_manager};

use crate::Scope;
use crate::attributes::{OwnerIds, TRANSFER_BYTES, now_ns};
use crate::fault::{self, FuseError};
use crate::file::{OpenAccess, OpenRequest, STAT_TIME};
use crate::listings::Listings;
use crate::nodes::{Name, Node, usual_number};
use crate::page_cache::PageCache;
use crate::read_ahead::KERNEL_AHEAD_BYTES;
use crate::reservations::OpenReservations;
use crate::transfers::Transfers;
use crate::tree::MountedTree;

const BACKGROUND_REQUESTS_MAX: u16 = 64;
/// How often a name may be taken and freed again by others, while we try to make or open it.
const CREATE_TRIES_MAX: usize = 1000;
const STATFS_UNIT_BYTES: u64 = 4096;
/// A participant cannot ask how full the cluster is, and programs refuse to start on a disk that seems full.
const NOMINAL_BYTES: u64 = 1 << 50;

pub struct KernelRequests {
    tree: Arc<MountedTree>,
    page_cache: Arc<PageCache>,
    owner_ids: OwnerIds,
    reservations: Arc<OpenReservations>,
    pub transfers: Arc<Transfers>,
    listings: Listings,
}

impl KernelRequests {
    pub fn new(tree: Arc<MountedTree>, page_cache: Arc<PageCache>) -> Self {
        let owner_ids = OwnerIds::new(!tree.is_transaction());
        Self {
            transfers: Arc::new(Transfers::new(tree.clone(), page_cache.clone())),
            tree,
            page_cache,
            owner_ids,
            reservations: Arc::default(),
            listings: Listings::default(),
        }
    }

    fn entry(&self, (node, stat): (Arc<Node>, Stat)) -> EntryResponse {
        self.entry_of(&node, &stat)
    }

    fn entry_of(&self, node: &Node, stat: &Stat) -> EntryResponse {
        EntryResponse::new(
            self.stat_time(),
            Duration::ZERO,
            self.owner_ids.attributes(node.number, stat),
            Generation(0),
        )
    }

    fn attributes(&self, stat: Stat) -> AttrResponse {
        // Programs take this for the inode's number, which must be the same by each of a folder's nodes.
        AttrResponse::new(self.stat_time(), self.owner_ids.attributes(usual_number(stat.inode), &stat))
    }

    fn stat_time(&self) -> Duration {
        if self.tree.is_transaction() { STAT_TIME } else { Duration::ZERO }
    }

    /// Call this before an answer that holds `stat`. In a transaction the kernel keeps that, so it must not grow old here.
    async fn before_stat(&self, node: &Node, stat: &Stat, thread: u32) {
        if self.tree.is_transaction() {
            return;
        }
        if stat.kind == Kind::File {
            node.pages.wait_for_unlinking(thread).await;
        }
        self.page_cache.before_stat(node, stat, thread).await;
    }

    async fn look_up(&self, name: &Name, thread: u32) -> fault::Result<(Arc<Node>, Stat)> {
        let (node, stat) = self.reservations.look_up(&self.tree, thread, name).await?;
        self.before_stat(&node, &stat, thread).await;
        Ok((node, stat))
    }

    /// For the result of a request that comes at the end of a path. If it is stale, the kernel follows that again.
    fn end_path<T>(&self, request: &RequestContext, result: fault::Result<T>) -> Result<T> {
        self.reservations.end(request.pid());
        Ok(self.reservations.note(&self.tree, request.pid(), result)?)
    }

    /// For `chmod`, `link` and the like.
    async fn change(
        &self,
        node: &Node,
        thread: u32,
        change: impl Future<Output = fault::Result<Stat>>,
    ) -> fault::Result<Stat> {
        if self.tree.is_transaction() { change.await } else { self.page_cache.change(node, thread, change).await }
    }

    /// Also gives the file's stat.
    async fn open_node(
        &self,
        node: &Arc<Node>,
        opening: OpenRequest,
        thread: u32,
    ) -> fault::Result<(OpenResponse, Stat)> {
        let (reservation, is_transaction) = (self.reservations.claim(thread, node), self.tree.is_transaction());
        let (truncates, mut flags) = (opening.truncates, FopenFlags::empty());
        flags.set(FopenFlags::FOPEN_NOFLUSH, !opening.access.write);
        flags.set(FopenFlags::FOPEN_DIRECT_IO, !is_transaction);
        let mut state = self.tree.lock_to_look(node).await?;
        let told = state.shown();
        let opened =
            self.tree.open(node, &mut state, OpenRequest { is_reserved: reservation.is_some(), ..opening }).await;
        let may_be_pinned = node.tenure.is_leased() && node.pages.has_updaters() && node.pages.may_have_pages();
        let (handle, stat) = (self.transfers.add(self.reservations.note(&self.tree, thread, opened)?), state.shown());
        drop(state);
        if is_transaction && told != stat {
            // Or the new bytes would be cut to the old size.
            self.page_cache.doubt_stat(node);
        }
        if truncates {
            node.pages.note_forcing(thread);
        } else if !is_transaction && !node.pages.has_shrunk() {
            self.page_cache.mend(node, thread).await;
            // What is left is up to date, and a read(2) may be about to put bytes in it.
            flags.set(FopenFlags::FOPEN_KEEP_CACHE, may_be_pinned);
        }
        Ok((OpenResponse::new(handle, flags), stat))
    }

    /// Opens what the kernel is yet to be told of. Fails as existing if that is no file.
    async fn open_entry(
        &self,
        (node, stat): (Arc<Node>, Stat),
        opening: OpenRequest,
        thread: u32,
    ) -> fault::Result<(EntryResponse, OpenResponse)> {
        let opened = match stat.kind {
            Kind::File => self.open_node(&node, opening, thread).await,
            Kind::Dir | Kind::Symlink | Kind::Fifo | Kind::Socket => Err(FuseError(Errno::EEXIST)),
        };
        let (opened, stat) = opened.inspect_err(|_| self.tree.give_back(&node))?;
        Ok((self.entry((node, stat)), opened))
    }
}

fn opening(flags: OpenFlags) -> OpenRequest {
    let (mode, truncates) = (flags.0 & O_ACCMODE, flags.0 & O_TRUNC != 0);
    let access = OpenAccess { read: mode != O_WRONLY, write: mode != O_RDONLY || truncates };
    OpenRequest { access, truncates, ..OpenRequest::default() }
}

impl AsyncFilesystem for KernelRequests {
    async fn init(&self, config: &mut KernelConfig) -> io::Result<()> {
        // A kernel that refuses any of these is only slower, or slower to notice changes to an open file.
        for wish in [InitFlags::FUSE_ATOMIC_O_TRUNC, InitFlags::FUSE_PARALLEL_DIROPS] {
            _ = config.add_capabilities(wish);
        }
        // Before Linux 6.6 this is refused, and so is a shared mapping of a file that is read past the page cache.
        _ = config.add_capabilities(InitFlags::FUSE_DIRECT_IO_ALLOW_MMAP);
        if self.tree.is_transaction() {
            // Elsewhere we drop outdated pages ourselves, and a new time may be only that of their own stores.
            _ = config.add_capabilities(InitFlags::FUSE_AUTO_INVAL_DATA);
            _ = config.set_max_readahead(KERNEL_AHEAD_BYTES);
        } else {
            // A thread must wait for its transfer, or `calls` could take its next call for that.
            config.remove_capabilities(InitFlags::FUSE_ASYNC_DIO);
        }
        _ = config.set_max_write(TRANSFER_BYTES);
        // Fills that wait for a lease must not keep write-backs out. Read-ahead stops at the same point either way.
        _ = config.set_max_background(if self.tree.is_transaction() { BACKGROUND_REQUESTS_MAX } else { u16::MAX });
        _ = config.set_congestion_threshold(BACKGROUND_REQUESTS_MAX / 4 * 3);
        Ok(())
    }

    async fn lookup(&self, request: &RequestContext, parent: INodeNo, name: &OsStr) -> Result<EntryResponse> {
        Ok(self.entry(self.look_up(&Name::new(parent, name)?, request.pid()).await?))
    }

    async fn forget(&self, forgets: &[Forget]) {
        let mut nodes = self.tree.nodes.lock();
        forgets.iter().for_each(|forget| nodes.forget(forget.ino(), forget.nlookup()));
    }

    async fn getattr(&self, request: &RequestContext, ino: INodeNo, _: Option<FileHandle>) -> Result<AttrResponse> {
        let node = self.end_path(request, self.tree.node(ino))?;
        let mut state = self.tree.lock_to_look(&node).await?;
        state.check_no_hidden_loss()?;
        let stat = self.tree.refresh(&node, &mut state).await.map(|()| state.shown())?;
        drop(state);
        self.before_stat(&node, &stat, request.pid()).await;
        Ok(self.attributes(stat))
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
        let file = handle.and_then(|handle| self.transfers.file(handle).ok());
        let set = self.tree.set_attributes(&node, &asked, file.as_deref(), &self.owner_ids);
        let set = match asked.size {
            Some(_) => set.await.inspect(|_| node.pages.note_forcing(request.pid())),
            None => self.change(&node, request.pid(), set).await,
        };
        match self.end_path(request, set) {
            Ok(stat) => Ok(self.attributes(stat)),
            // To truncate or to touch takes only the right to write, and all else takes ownership.
            Err(Errno::EACCES) if asked.size.is_none() && !matches!(asked.mtime, Some(TimeOrNow::Now)) => {
                Err(Errno::EPERM)
            }
            Err(errno) => Err(errno),
        }
    }

    async fn access(&self, request: &RequestContext, ino: INodeNo, mask: AccessFlags) -> Result<()> {
        let node = self.end_path(request, self.tree.node(ino))?;
        let state = self.tree.lock(&node).await?;
        let stat = state.shown();
        if stat.kind != Kind::File {
            return Ok(());
        }
        if mask.contains(AccessFlags::X_OK) && stat.mode & 0o111 == 0 {
            return Err(Errno::EACCES);
        }
        match (mask.contains(AccessFlags::R_OK), mask.contains(AccessFlags::W_OK)) {
            (false, false) => Ok(()),
            (read, write) => Ok(self.tree.check_rights(&node, &state, OpenAccess { read, write }).await?),
        }
    }

    async fn readlink(&self, _: &RequestContext, ino: INodeNo) -> Result<PathBuf> {
        Ok(self.tree.read_link(&*self.tree.node(ino)?).await?.into())
    }

    async fn mkdir(
        &self,
        request: &RequestContext,
        parent: INodeNo,
        name: &OsStr,
        mode: Mode,
        _: Mode,
        _: Owner,
        _: &[SecurityContext<'_>],
    ) -> Result<EntryResponse> {
        let mkdir = |path: &FsPath| Ok(vec![Op::Mkdir { path: path.clone(), parents: false, mode: Some(mode.bits()) }]);
        Ok(self.entry(self.end_path(request, self.tree.make(&Name::new(parent, name)?, mkdir).await)?))
    }

    async fn symlink(
        &self,
        request: &RequestContext,
        parent: INodeNo,
        name: &OsStr,
        target: &Path,
        _: Owner,
        _: &[SecurityContext<'_>],
    ) -> Result<EntryResponse> {
        let target = target.to_str().ok_or(Errno::EILSEQ)?.to_owned();
        let symlink = |path: &FsPath| Ok(vec![Op::Symlink { target, path: path.clone() }]);
        Ok(self.entry(self.end_path(request, self.tree.make(&Name::new(parent, name)?, symlink).await)?))
    }

    async fn link(
        &self,
        request: &RequestContext,
        ino: INodeNo,
        parent: INodeNo,
        name: &OsStr,
    ) -> Result<EntryResponse> {
        let node = self.tree.node(ino)?;
        if self.tree.lock(&node).await?.shown().kind != Kind::File {
            return Err(Errno::EPERM);
        }
        let link = self.tree.link(&node, Name::new(parent, name)?);
        Ok(self.entry_of(&node, &self.end_path(request, self.change(&node, request.pid(), link).await)?))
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
        let name = Name::new(parent, name)?;
        let create = |path: &FsPath| {
            let change = AttributeChange { mtime_ns: Some(now_ns()), ..AttributeChange::default() };
            let create = Op::Create { path: path.clone(), if_exists: IfExists::Refuse, mode: Some(mode.bits()) };
            Ok(vec![create, Op::SetAttributes { path: path.clone(), change }])
        };
        let thread = request.pid();
        for _ in 0..CREATE_TRIES_MAX {
            let opened = match self.tree.make(&name, create).await {
                Ok(made) => {
                    self.open_entry(made, OpenRequest { is_new: true, truncates: false, ..opening(flags) }, thread)
                        .await
                }
                // Another mount made it first.
                Err(FuseError(Errno::EEXIST)) if flags.0 & O_EXCL == 0 => match self.look_up(&name, thread).await {
                    Ok(found) => self.open_entry(found, opening(flags), thread).await,
                    Err(FuseError(Errno::ENOENT)) => continue,
                    Err(fault) => return self.end_path(request, Err(fault)),
                },
                Err(fault) => return self.end_path(request, Err(fault)),
            };
            match opened {
                Err(FuseError::STALE) => {}
                // It is no file. This has the kernel look again, and deal with what it finds.
                Err(FuseError(Errno::EEXIST)) => break,
                opened => return Ok(opened?),
            }
        }
        Err(Errno::ESTALE)
    }

    async fn unlink(&self, request: &RequestContext, parent: INodeNo, name: &OsStr) -> Result<()> {
        self.end_path(request, self.tree.remove(&Name::new(parent, name)?, Removal::File, request.pid()).await)
    }

    async fn rmdir(&self, request: &RequestContext, parent: INodeNo, name: &OsStr) -> Result<()> {
        self.end_path(request, self.tree.remove(&Name::new(parent, name)?, Removal::EmptyFolder, request.pid()).await)
    }

    async fn rename(
        &self,
        request: &RequestContext,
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
        let (old, new) = (Name::new(parent, name)?, Name::new(new_parent, new_name)?);
        self.end_path(request, self.tree.rename(&old, new, flags.is_empty(), request.pid()).await)
    }

    async fn open(&self, request: &RequestContext, ino: INodeNo, flags: OpenFlags, _: bool) -> Result<OpenResponse> {
        Ok(self.open_node(&self.tree.node(ino)?, opening(flags), request.pid()).await?.0)
    }

    async fn flush(&self, _: &RequestContext, _: INodeNo, handle: FileHandle, _: LockOwner) -> Result<()> {
        let file = self.transfers.file(handle)?;
        Ok(if file.access.write { self.transfers.sync(&file).await } else { Ok(()) }?)
    }

    async fn fsync(&self, _: &RequestContext, _: INodeNo, handle: FileHandle, _: bool) -> Result<()> {
        let file = self.transfers.file(handle)?;
        let synced = self.transfers.sync(&file).await;
        let state = self.tree.lock(&file.node).await?;
        Ok(file.tell_of_loss(&state).and(file.tell_of_doubt()).and(synced).and(state.check_no_hidden_loss())?)
    }

    async fn release(&self, _: INodeNo, handle: FileHandle, _: OpenFlags, _: Option<LockOwner>, _: bool) -> Result<()> {
        let file = self.transfers.remove(handle)?;
        self.tree.release(&file).await;
        Ok(())
    }

    /// Programs open folders just to sync or enter them, so this must not read the listing.
    async fn opendir(&self, request: &RequestContext, ino: INodeNo, _: OpenFlags) -> Result<OpenResponse> {
        self.reservations.end(request.pid());
        self.tree.check_may_list(ino).await?;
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

    async fn statfs(&self, request: &RequestContext, _: INodeNo) -> Result<StatfsResponse> {
        self.reservations.end(request.pid());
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
