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
    OpenFlags, Owner, RenameFlags, SecurityContext, SetAttr,
};
use nix::libc::{O_ACCMODE, O_EXCL, O_RDONLY, O_TRUNC, O_WRONLY};
use pactfs_types::coordinator::{Request, Response};
use pactfs_types::op::{AttributeChange, IfExists, Kind, Op, Removal, Stat};
use pactfs_types::{FsPath, NAME_BYTES_MAX, keeper};

use crate::Scope;
use crate::attributes::{Accounts, TRANSFER_BYTES, now_ns};
use crate::fault::Fault;
use crate::file::{Access, Opening, STAT_TIME};
use crate::listings::Listings;
use crate::nodes::{Name, Node, usual_number};
use crate::page_cache::{PageCache, Shown};
use crate::reservations::Reservations;
use crate::transfers::Transfers;
use crate::tree::Tree;

const BACKGROUND_REQUESTS_MAX: u16 = 64;
const STATFS_UNIT_BYTES: u64 = 4096;
/// A participant cannot ask how full the cluster is, and programs refuse to start on a disk that seems full.
const NOMINAL_BYTES: u64 = 1 << 50;

pub struct Kernel {
    tree: Arc<Tree>,
    page_cache: Arc<PageCache>,
    accounts: Accounts,
    reservations: Arc<Reservations>,
    pub transfers: Arc<Transfers>,
    listings: Listings,
}

impl Kernel {
    pub fn new(tree: Arc<Tree>, page_cache: Arc<PageCache>) -> Self {
        let accounts = Accounts::new(!tree.is_transaction());
        Self {
            transfers: Arc::new(Transfers::new(tree.clone(), page_cache.clone())),
            tree,
            page_cache,
            accounts,
            reservations: Arc::default(),
            listings: Listings::default(),
        }
    }

    fn entry(&self, (node, stat): (Arc<Node>, Stat)) -> EntryResponse {
        self.entry_of(&node, &stat)
    }

    fn entry_of(&self, node: &Node, stat: &Stat) -> EntryResponse {
        EntryResponse::new(self.stat_time(), Duration::ZERO, self.accounts.attributes(node.number, stat), Generation(0))
    }

    fn attributes(&self, ino: INodeNo, mut stat: Stat) -> AttrResponse {
        stat.links = stat.links.saturating_sub(self.tree.nodes.lock().hidden.contains_key(&ino).into());
        // Programs take this for the inode's number, which must be the same by each of its nodes.
        AttrResponse::new(self.stat_time(), self.accounts.attributes(usual_number(stat.inode), &stat))
    }

    fn stat_time(&self) -> Duration {
        if self.tree.is_transaction() { STAT_TIME } else { Duration::ZERO }
    }

    /// Also gives the file's stat.
    async fn open_node(&self, node: &Arc<Node>, opening: Opening) -> crate::fault::Result<(OpenResponse, Stat)> {
        let mut flags = FopenFlags::empty();
        flags.set(FopenFlags::FOPEN_NOFLUSH, !opening.access.write);
        flags.set(FopenFlags::FOPEN_DIRECT_IO, !self.tree.is_transaction());
        let (may_read, is_last_try) = (opening.access.read, opening.is_new || opening.is_reserved);
        if may_read {
            node.pages.add_reader().await;
        }
        let opened = async {
            let state = &mut *self.tree.lock(node).await?;
            Ok::<_, Fault>((state.shown(), self.tree.open(node, state, opening).await?, state.shown()))
        };
        let (told, file, stat) = opened.await.inspect_err(|_| {
            if may_read {
                node.pages.remove_reader();
            }
        })?;
        if self.tree.is_transaction() && told != stat {
            // Or the new bytes would be cut to the old size.
            self.page_cache.doubt_stat(node);
        }
        let stat = self.page_cache.show(&self.tree, node, stat).await.stat;
        if node.pages.is_barred() && may_read && !is_last_try {
            // The next lookup finds a node that can be mapped.
            self.tree.release(&file).await;
            return Err(Fault::STALE);
        }
        Ok((OpenResponse::new(self.transfers.add(file), flags), stat))
    }

    /// Opens what has a name. Fails as existing if that is no file.
    async fn open_name(&self, name: &Name, flags: OpenFlags) -> crate::fault::Result<(EntryResponse, OpenResponse)> {
        loop {
            let (node, stat) = self.tree.look_up(name).await?;
            let opened = match stat.kind {
                Kind::File => self.open_node(&node, opening(flags)).await,
                Kind::Dir | Kind::Symlink => Err(Fault(Errno::EEXIST)),
            };
            match opened {
                Ok((opened, stat)) => return Ok((self.entry((node, stat)), opened)),
                Err(fault) => self.tree.give_back(&node, fault)?,
            }
        }
    }
}

fn opening(flags: OpenFlags) -> Opening {
    let (mode, truncates) = (flags.0 & O_ACCMODE, flags.0 & O_TRUNC != 0);
    let access = Access { read: mode != O_WRONLY, write: mode != O_RDONLY || truncates };
    Opening { access, truncates, ..Opening::default() }
}

impl AsyncFilesystem for Kernel {
    async fn init(&self, config: &mut KernelConfig) -> io::Result<()> {
        // A kernel that refuses any of these is only slower, or slower to notice changes to an open file.
        for wish in [InitFlags::FUSE_ATOMIC_O_TRUNC, InitFlags::FUSE_AUTO_INVAL_DATA, InitFlags::FUSE_PARALLEL_DIROPS] {
            _ = config.add_capabilities(wish);
        }
        // Before Linux 6.6 this is refused, and so is a shared mapping of a file that is read past the page cache.
        _ = config.add_capabilities(InitFlags::FUSE_DIRECT_IO_ALLOW_MMAP);
        _ = config.set_max_write(TRANSFER_BYTES);
        _ = config.set_max_background(BACKGROUND_REQUESTS_MAX);
        Ok(())
    }

    async fn lookup(&self, request: &RequestContext, parent: INodeNo, name: &OsStr) -> Result<EntryResponse> {
        let name = Name::new(parent, name)?;
        loop {
            let (node, stat) = self.reservations.look_up(&self.tree, request.pid(), &name).await?;
            match self.page_cache.show(&self.tree, &node, stat).await {
                Shown { stat, is_retired: false } => return Ok(self.entry((node, stat))),
                Shown { is_retired: true, .. } => self.tree.give_back(&node, Fault::STALE)?,
            }
        }
    }

    async fn forget(&self, forgets: &[Forget]) {
        let mut nodes = self.tree.nodes.lock();
        forgets.iter().for_each(|forget| nodes.forget(forget.ino(), forget.nlookup()));
    }

    async fn getattr(&self, _: &RequestContext, ino: INodeNo, _: Option<FileHandle>) -> Result<AttrResponse> {
        let node = self.tree.node(ino)?;
        let mut state = self.tree.lock(&node).await?;
        let stat = self.tree.refresh(&node, &mut state).await.map(|()| state.shown())?;
        drop(state);
        Ok(self.attributes(ino, self.page_cache.show(&self.tree, &node, stat).await.stat))
    }

    async fn setattr(
        &self,
        _: &RequestContext,
        ino: INodeNo,
        asked: SetAttr,
        handle: Option<FileHandle>,
        _: bool,
    ) -> Result<AttrResponse> {
        let node = self.tree.node(ino)?;
        let set = self.tree.set_attributes(&node, &asked, handle.is_some(), &self.accounts);
        match if asked.size.is_some() { set.await } else { self.page_cache.change(&self.tree, &node, set).await } {
            Ok(stat) => Ok(self.attributes(ino, stat)),
            Err(Fault(Errno::EACCES)) if asked.size.is_none() => Err(Errno::EPERM),
            Err(fault) => Err(fault.into()),
        }
    }

    async fn access(&self, _: &RequestContext, ino: INodeNo, mask: AccessFlags) -> Result<()> {
        let node = self.tree.node(ino)?;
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
            (read, write) => Ok(self.tree.check_access(&node, &state, Access { read, write }).await?),
        }
    }

    async fn readlink(&self, _: &RequestContext, ino: INodeNo) -> Result<PathBuf> {
        Ok(self.tree.lock(&*self.tree.node(ino)?).await?.shown().target.ok_or(Errno::EINVAL)?.into())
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
        Ok(self.entry(self.tree.make(&Name::new(parent, name)?, mkdir).await?))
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
        Ok(self.entry(self.tree.make(&Name::new(parent, name)?, symlink).await?))
    }

    async fn link(&self, _: &RequestContext, ino: INodeNo, parent: INodeNo, name: &OsStr) -> Result<EntryResponse> {
        let node = self.tree.node(ino)?;
        if self.tree.lock(&node).await?.shown().kind != Kind::File {
            return Err(Errno::EPERM);
        }
        let link = self.tree.link(&node, Name::new(parent, name)?);
        Ok(self.entry_of(&node, &self.page_cache.change(&self.tree, &node, link).await?))
    }

    async fn create(
        &self,
        _: &RequestContext,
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
        loop {
            match self.tree.make(&name, create).await {
                Ok((node, _)) => {
                    match self.open_node(&node, Opening { is_new: true, truncates: false, ..opening(flags) }).await {
                        Ok((opened, stat)) => return Ok((self.entry((node, stat)), opened)),
                        Err(fault) => self.tree.give_back(&node, fault)?,
                    }
                }
                // Another mount made it first.
                Err(Fault(Errno::EEXIST)) if flags.0 & O_EXCL == 0 => match self.open_name(&name, flags).await {
                    Err(Fault(Errno::ENOENT)) => {}
                    // It is no file. This has the kernel look again, and deal with what it finds.
                    Err(Fault(Errno::EEXIST)) => return Err(Errno::ESTALE),
                    opened => return Ok(opened?),
                },
                Err(fault) => return Err(fault.into()),
            }
        }
    }

    async fn unlink(&self, _: &RequestContext, parent: INodeNo, name: &OsStr) -> Result<()> {
        Ok(self.tree.remove(&Name::new(parent, name)?, Removal::File).await?)
    }

    async fn rmdir(&self, _: &RequestContext, parent: INodeNo, name: &OsStr) -> Result<()> {
        Ok(self.tree.remove(&Name::new(parent, name)?, Removal::EmptyFolder).await?)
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
        Ok(self.tree.rename(&Name::new(parent, name)?, Name::new(new_parent, new_name)?, flags.is_empty()).await?)
    }

    async fn open(&self, request: &RequestContext, ino: INodeNo, flags: OpenFlags, _: bool) -> Result<OpenResponse> {
        let node = self.tree.node(ino)?;
        let reservation = self.reservations.claim(request.pid(), &node);
        let opened = self.open_node(&node, Opening { is_reserved: reservation.is_some(), ..opening(flags) }).await;
        if matches!(opened, Err(Fault::STALE)) {
            self.reservations.expect_retry(&self.tree, request.pid());
        }
        Ok(opened?.0)
    }

    async fn flush(&self, _: &RequestContext, _: INodeNo, handle: FileHandle, _: LockOwner) -> Result<()> {
        Ok(self.tree.sync(&*self.transfers.file(handle)?).await?)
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
            Scope::Everyday(client, _) => {
                let answers =
                    tokio::try_join!(client.request(&Request::Keeper(keeper::Request::Space)), client.layout());
                let (Response::Keeper(keeper::Response::Space(space)), layout) = answers.map_err(Fault::from)? else {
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
