//! FUSE's requests but for reads, writes and releases.
//!
//! The kernel keeps no stat, no missing name and no file's name, so a call by path asks the cluster once, at its last name.
//! It keeps a folder's name for a moment, and each request in that folder checks that the name still leads there. It keeps
//! pages for good, since a node's bytes never change behind it.

use std::ffi::OsStr;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use fuser::asynchronous::{Result, StatfsResponse};
use fuser::{
    AccessFlags, Errno, FallocateFlags, FileAttr, FileHandle, FileType, FopenFlags, Generation, INodeNo, InitFlags,
    KernelConfig, LockOwner, LockType, Mode, OpenFlags, RenameFlags, ReplyDirectory, ReplyDirectoryPlus, SetAttr,
    XattrFlags,
};
use nix::libc::{O_ACCMODE, O_APPEND, O_EXCL, O_NONBLOCK, O_RDONLY, O_TRUNC, O_WRONLY};
use pactfs_types::coordinator::{Request, Response};
use pactfs_types::op::{IfExists, Kind, Op, Removal, Rights, Stat, Step, XattrChange, Xattrs};
use pactfs_types::open_files::{LockKind, OpenAccess};
use pactfs_types::{FsPath, NAME_BYTES_MAX, block_manager};

use crate::attributes::{OwnerIds, ShownOwners, TRANSFER_BYTES, bare_folder};
use crate::call::Call;
use crate::changes::{takes_owner, xattr_name};
use crate::door::{DOOR_FOLDER, DOOR_HANDLE, DOOR_TIME_MAX};
use crate::fault::{self, FuseError};
use crate::listings::Listings;
use crate::locks::{Locking, WHOLE_FILE};
use crate::names::TRIES_MAX;
use crate::nodes::{Link, Name, Node, usual_number};
use crate::open_file::OpenFile;
use crate::opener::Opening;
use crate::processes::process_of;
use crate::read_ahead::KERNEL_AHEAD_BYTES;
use crate::snapshots::{READ_ONLY, SNAPSHOTS_FOLDER, SNAPSHOTS_NAME, is_past};
use crate::tenants::{Tenant, Tenants};
use crate::threads::Try;
use crate::tree::{Tree, describe};

pub const OPENED: FopenFlags = FopenFlags::FOPEN_KEEP_CACHE;
const FOLDER_NAME_TIME: Duration = Duration::from_millis(100);
const DOOR_NAME_TIME: Duration = Duration::from_secs(1 << 30);
/// The kernel reads ahead only while fewer requests than this wait.
const CONGESTION_THRESHOLD: u16 = 48;
/// The kernel's `__FMODE_EXEC`.
const OPENED_TO_RUN: i32 = 0x20;
const STATFS_UNIT_BYTES: u64 = 4096;
/// A participant cannot ask how full the cluster is, and programs refuse to start on a disk that seems full.
const NOMINAL_BYTES: u64 = 1 << 50;

/// A name's node, and for how long the kernel may keep its stat and the name.
pub struct KernelEntry {
    pub stat_time: Duration,
    pub name_time: Duration,
    pub attributes: FileAttr,
}

pub struct KernelRequests {
    pub tree: Arc<Tree>,
    owner_ids: OwnerIds,
    /// If it is set, no other account is served but root.
    only_account: Option<u32>,
    folder_name_time: Duration,
    pub listings: Listings,
}

impl KernelRequests {
    pub fn new(tree: Arc<Tree>, max_age: Option<Duration>) -> Self {
        let usual_time = max_age.map_or(FOLDER_NAME_TIME, |age| age.min(FOLDER_NAME_TIME));
        let (shown, folder_name_time) = match tree.tenants {
            // One user's lookup must not let another past a folder.
            Tenants::All(_) => (ShownOwners::UnknownAsNobody, Duration::ZERO),
            Tenants::One(_) if tree.is_transaction => (ShownOwners::AllOurs, usual_time),
            Tenants::One(_) => (ShownOwners::UnknownAsOurs, usual_time),
        };
        Self {
            tree,
            owner_ids: OwnerIds::new(shown),
            only_account: None,
            folder_name_time,
            listings: Listings::default(),
        }
    }

    /// The mount's namespace has served other accounts before, and a process of theirs may have kept a way into it.
    pub fn hosted_for(self, account: Option<u32>) -> Self {
        Self { owner_ids: OwnerIds::all_of(account), only_account: account, ..self }
    }

    async fn caller(&self, request: &Call) -> fault::Result<Arc<Tenant>> {
        if self.only_account.is_some() && ![self.only_account, Some(0)].contains(&request.account) {
            return Err(FuseError(Errno::EACCES));
        }
        self.tree.tenants.of_account(request.account).await
    }

    /// The caller, for a change of names or attributes: within its [fence](crate::fences), if it has one.
    async fn changer(&self, request: &Call) -> fault::Result<Arc<Tenant>> {
        let tenant = self.caller(request).await?;
        self.tree.check_not_ended()?;
        let Some(holder) = self.tree.fence_of(tenant.number, request.thread).await else { return Ok(tenant) };
        Ok(Arc::new(Tenant { number: tenant.number, files: holder.files(), client: tenant.client.clone() }))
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

    fn link_at(&self, parent: INodeNo, name: &OsStr) -> fault::Result<Link> {
        let Name { folder, name } = Name::new(parent, name)?;
        Ok(Link { folder: self.tree.node(folder)?, name })
    }

    /// For the kernel's own use, which counts the links that are being removed until it has taken them off itself.
    fn kernels_stat(&self, node: &Node) -> Stat {
        let stat = self.tree.shown(node);
        Stat { links: stat.links + node.unlinking.receiver_count() as u32, ..stat }
    }

    /// For how long the kernel may keep what we know of a node.
    fn time_to_keep(&self, node: &Node) -> Duration {
        // SQLite takes an empty journal for none, and a lock cannot make the kernel forget a stat.
        if node.kind == Kind::File && node.state.lock().stat.size == 0 {
            return Duration::ZERO;
        }
        let is_for_all = matches!(self.tree.tenants, Tenants::All(_));
        let time = if is_for_all || !node.unlinking.is_closed() { Duration::ZERO } else { self.tree.trust_left(node) };
        // What this mount writes through another version must show at once.
        let is_written = |other: &Arc<Node>| {
            let state = other.state.lock();
            other.number != node.number && (state.has_writers() || state.is_dirty())
        };
        if time.is_zero() || self.tree.versions_of(node).iter().any(is_written) { Duration::ZERO } else { time }
    }

    fn entry(&self, node: &Node) -> KernelEntry {
        let (time, is_calm) = (self.time_to_keep(node), !self.tree.nodes.lock().is_restless(node));
        let name_time = match node.kind {
            Kind::Dir if is_calm => time.max(self.folder_name_time),
            Kind::Dir => Duration::ZERO,
            _ => time,
        };
        // This answer gives the node's own number for the inode's, which programs must not see unless they are the same.
        let stat_time = if node.number == usual_number(node.inode) { time } else { Duration::ZERO };
        let attributes = self.owner_ids.attributes(node.number, &self.kernels_stat(node));
        KernelEntry { stat_time, name_time, attributes }
    }

    fn attributes(&self, node: &Node, stat: &Stat) -> (Duration, FileAttr) {
        // Programs take this for the inode's number, which must be the same by each of its nodes.
        (self.time_to_keep(node), self.owner_ids.attributes(usual_number(stat.inode), stat))
    }

    /// If a result is stale, the kernel follows the caller's path again.
    fn answer<T>(&self, request: &Call, result: fault::Result<T>) -> Result<T> {
        self.answer_with_retry(request, result, Try::Second)
    }

    fn answer_with_retry<T>(&self, request: &Call, result: fault::Result<T>, next: Try) -> Result<T> {
        if matches!(result, Err(FuseError::STALE)) {
            self.tree.threads.note_stale(request.thread, next);
        }
        Ok(result?)
    }

    fn look_up_for_door(&self, number: INodeNo) -> Result<KernelEntry> {
        if number == DOOR_FOLDER {
            let attributes = bare_folder(number, 0o700);
            return Ok(KernelEntry { stat_time: Duration::ZERO, name_time: DOOR_NAME_TIME, attributes });
        }
        let mut nodes = self.tree.nodes.lock();
        let node = nodes.get(number).map_err(|_| Errno::ENOENT)?;
        nodes.keep(number);
        drop(nodes);
        Ok(self.entry(&node))
    }

    async fn look_up_past(&self, request: &Call, parent: INodeNo, name: &OsStr) -> Result<KernelEntry> {
        let (tenant, name) = (self.caller(request).await?, Name::new(parent, name)?.name);
        let (number, stat) = self.tree.snapshots.look_up(&tenant, parent, &name).await?;
        let name_time = if stat.kind == Kind::Dir { self.folder_name_time } else { Duration::ZERO };
        Ok(KernelEntry { stat_time: Duration::ZERO, name_time, attributes: self.owner_ids.attributes(number, &stat) })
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

    async fn xattrs(&self, request: &Call, ino: INodeNo) -> fault::Result<Xattrs> {
        let tenant = self.caller(request).await?;
        match is_past(ino.0) {
            true => self.tree.snapshots.xattrs(&tenant, ino).await,
            false => self.tree.xattrs(&tenant, &*self.tree.node(ino)?).await,
        }
    }

    async fn make(
        &self,
        request: &Call,
        link: fault::Result<Link>,
        what: (Kind, u16),
        make: impl FnOnce(FsPath) -> Op,
    ) -> Result<KernelEntry> {
        let made = self.tree.make(&*self.changer(request).await?, &link?, what, make, |_| Step::new()).await;
        Ok(self.entry(&self.answer(request, made)?.node))
    }

    /// The kernel has found the name missing, but another client may have taken it since.
    async fn create_or_open(
        &self,
        request: &Call,
        link: &Link,
        mode: u16,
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
            let is_unused = node.kind == Kind::File && node.state.lock().files.is_empty();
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

    async fn set_size(
        &self,
        request: &Call,
        node: &Arc<Node>,
        handle: Option<FileHandle>,
        size: u64,
    ) -> fault::Result<()> {
        let opened = self.tree.threads.just_opened(request.thread).and_then(|handle| self.tree.file(handle).ok());
        let is_callers = async |file: &OpenFile| {
            self.caller(request).await.is_ok_and(|caller| caller.number == file.grip.tenant.number)
        };
        match (handle, opened) {
            (Some(handle), _) => self.tree.truncate(&*self.tree.file(handle)?, size, false).await,
            (None, Some(file)) if size == 0 && file.node.number == node.number && is_callers(&file).await => {
                self.tree.truncate(&file, size, true).await
            }
            (None, _) => self.tree.truncate_by_path(&self.changer(request).await?, node, size).await,
        }
    }

    /// For a call whose error its program sees.
    fn tell(&self, file: &OpenFile, result: fault::Result<()>) -> Result<()> {
        Ok(result.inspect_err(|_| file.node.state.lock().is_told = true)?)
    }

    async fn set_lock(
        &self,
        request: &Call,
        asked: Locking<'_>,
        how: LockType,
        process: u32,
        waits: bool,
    ) -> Result<()> {
        match how {
            LockType::Unlock => self.tell(asked.file, self.tree.unlock(&asked).await),
            _ => Ok(self.tree.lock(request, &asked, how == LockType::Write, process, waits).await?),
        }
    }
}

fn opening(request: &Call, flags: OpenFlags) -> Opening {
    let mode = flags.0 & O_ACCMODE;
    let access = OpenAccess { read: mode != O_WRONLY, write: mode != O_RDONLY };
    Opening { access, appends: flags.0 & O_APPEND != 0, process: process_of(request.thread) }
}

/// The requests.
impl KernelRequests {
    pub fn init(&self, config: &mut KernelConfig) -> io::Result<()> {
        let needs = InitFlags::FUSE_EXPLICIT_INVAL_DATA | InitFlags::FUSE_POSIX_LOCKS | InitFlags::FUSE_FLOCK_LOCKS;
        config.add_capabilities(needs).map_err(|_| io::Error::other("a mount needs Linux 5.9 or later"))?;
        // A kernel that refuses these is only slower. Without the second it asks for an extended attribute at every write.
        for wish in [InitFlags::FUSE_PARALLEL_DIROPS, InitFlags::FUSE_HANDLE_KILLPRIV_V2] {
            _ = config.add_capabilities(wish);
        }
        if !self.tree.max_age.is_zero() && matches!(self.tree.tenants, Tenants::One(_)) {
            _ = config.add_capabilities(InitFlags::FUSE_DO_READDIRPLUS | InitFlags::FUSE_READDIRPLUS_AUTO);
        }
        // With these the kernel changes a size without holding the file's lock.
        config.remove_capabilities(InitFlags::FUSE_ASYNC_DIO | InitFlags::FUSE_ATOMIC_O_TRUNC);
        if self.tree.is_transaction {
            _ = config.set_max_readahead(KERNEL_AHEAD_BYTES);
        }
        _ = config.set_max_write(TRANSFER_BYTES);
        // Write-backs and releases that wait must not keep others out.
        _ = config.set_max_background(u16::MAX);
        _ = config.set_congestion_threshold(CONGESTION_THRESHOLD);
        Ok(())
    }

    pub async fn lookup(&self, request: &Call, parent: INodeNo, name: &OsStr) -> Result<KernelEntry> {
        if let Some(number) = self.tree.door.find(parent, name) {
            return if self.tree.door.is_visitor(request.thread) {
                self.look_up_for_door(number)
            } else {
                Err(Errno::ENOENT)
            };
        }
        if is_past(parent.0) {
            return self.look_up_past(request, parent, name).await;
        }
        let (tenant, link) = (self.caller(request).await?, self.link_at(parent, name)?);
        let mut node = match self.tree.look_up(&tenant, &link, request.thread).await {
            // It hides nothing that somebody has stored under that name.
            Err(FuseError(Errno::ENOENT))
                if parent == INodeNo::ROOT && name == SNAPSHOTS_NAME && !self.tree.is_transaction =>
            {
                let attributes = bare_folder(SNAPSHOTS_FOLDER, 0o555);
                return Ok(KernelEntry { stat_time: Duration::ZERO, name_time: self.folder_name_time, attributes });
            }
            Err(FuseError(Errno::ENOENT)) => {
                self.tree.threads.note_missing(request.thread, &link.name);
                return Err(Errno::ENOENT);
            }
            found => self.answer(request, found)?,
        };
        if node.kind.is_special() && matches!(self.tree.tenants, Tenants::All(_)) {
            node = self.answer(request, self.tree.guard_special(&tenant, &link, node, request.thread).await)?;
        }
        Ok(self.entry(&node))
    }

    pub async fn getattr(
        &self,
        request: &Call,
        ino: INodeNo,
        handle: Option<FileHandle>,
    ) -> Result<(Duration, FileAttr)> {
        if self.tree.door.note_probe(request.thread, ino) {
            return Err(Errno::ENODATA);
        } else if ino == SNAPSHOTS_FOLDER {
            return Ok((Duration::ZERO, bare_folder(ino, 0o555)));
        } else if is_past(ino.0) {
            let node = self.tree.snapshots.node(ino)?;
            return Ok((Duration::ZERO, self.owner_ids.attributes(node.shown_number(), &node.stat)));
        }
        let node = self.tree.node(ino)?;
        if node.kind == Kind::Dir {
            return match async { self.tree.stat_folder(&*self.caller(request).await?, &node, request.thread).await }
                .await
            {
                // Root seldom has a user, and its tools must still see that there is a mount.
                Err(FuseError(Errno::EACCES)) if ino == INodeNo::ROOT => Ok((Duration::ZERO, bare_folder(ino, 0))),
                stat => Ok(self.attributes(&node, &self.answer(request, stat)?)),
            };
        }
        if self.tree.door.is_visitor(request.thread) {
            return Ok(self.attributes(&node, &self.kernels_stat(&node)));
        }
        // With a handle it is for a read or a seek, which may hold the file's lock.
        let mut has_true_links = false;
        if handle.is_none() {
            self.tree.threads.end_path(request.thread);
            self.tree.refresh(self.caller(request), &node).await?;
            self.tree.drop_unleased_pages_for(&node, request.thread).await;
            has_true_links = tokio::time::timeout(DOOR_TIME_MAX, node.unlinking.closed()).await.is_ok();
        }
        node.check_may_be_followed(handle, request.thread)?;
        let size = node.size_when_grown().await;
        let stat = if has_true_links { self.tree.shown(&node) } else { self.kernels_stat(&node) };
        Ok(self.attributes(&node, &Stat { size, ..stat }))
    }

    pub async fn setattr(
        &self,
        request: &Call,
        ino: INodeNo,
        asked: SetAttr,
        handle: Option<FileHandle>,
    ) -> Result<(Duration, FileAttr)> {
        let node = self.tree.node(ino)?;
        let set = async {
            match asked.size {
                Some(size) if self.tree.door.is_visitor(request.thread) => {
                    node.state.lock().shift_size(size);
                    Ok(())
                }
                None if self.tree.door.is_visitor(request.thread) => Ok(()),
                // Whatever comes with it follows from the truncation.
                Some(size) => self.set_size(request, &node, handle, size).await,
                None => {
                    let Some(change) = self.owner_ids.change(&asked, &self.tree.shown(&node)) else { return Ok(()) };
                    let takes_owner = takes_owner(&asked) || change.owner.is_some() || change.group.is_some();
                    match self.tree.set_attributes(&*self.changer(request).await?, &node, change, takes_owner).await {
                        Err(FuseError(Errno::EACCES)) if takes_owner => Err(FuseError(Errno::EPERM)),
                        set => set,
                    }
                }
            }
        };
        self.answer(request, set.await)?;
        Ok(self.attributes(&node, &self.tree.shown(&node)))
    }

    pub async fn access(&self, request: &Call, ino: INodeNo, mask: AccessFlags) -> Result<()> {
        let wants = |flag| mask.contains(flag);
        let (read, write, execute) = (wants(AccessFlags::R_OK), wants(AccessFlags::W_OK), wants(AccessFlags::X_OK));
        let rights = Rights { read, write, execute, own: false };
        if is_past(ino.0) {
            return Ok(self.tree.snapshots.check_rights(&*self.caller(request).await?, ino, rights).await?);
        }
        let node = self.tree.node(ino)?;
        if node.kind == Kind::Symlink || (node.kind != Kind::Dir && rights == Rights::default()) {
            return Ok(());
        }
        self.answer(request, self.tree.check_rights(&*self.caller(request).await?, &node, request.thread, rights).await)
    }

    pub async fn readlink(&self, request: &Call, ino: INodeNo) -> Result<PathBuf> {
        if is_past(ino.0) {
            let tenant = self.caller(request).await?;
            let stored = self.tree.snapshots.read_link(&tenant, ino).await?;
            return Ok(self.tree.site_links.shown(&tenant.files, stored).await.map_err(FuseError::from)?.into());
        }
        let target = self.tree.read_link(&*self.caller(request).await?, &*self.tree.node(ino)?).await;
        Ok(self.answer(request, target)?.into())
    }

    pub async fn mkdir(&self, request: &Call, parent: INodeNo, name: &OsStr, mode: Mode) -> Result<KernelEntry> {
        let mkdir = |path| Op::Mkdir { path, parents: false, mode: Some(mode.bits()) };
        self.make(request, self.link_at(parent, name), (Kind::Dir, mode.bits()), mkdir).await
    }

    pub async fn mknod(
        &self,
        request: &Call,
        parent: INodeNo,
        name: &OsStr,
        kind: FileType,
        mode: Mode,
    ) -> Result<KernelEntry> {
        let (kind, mode) = match kind {
            FileType::RegularFile => (Kind::File, mode.bits()),
            FileType::NamedPipe => (Kind::Fifo, mode.bits()),
            FileType::Socket => (Kind::Socket, mode.bits()),
            _ => return Err(Errno::EPERM),
        };
        let mknod = |path| match kind {
            Kind::File => Op::Create { path, if_exists: IfExists::Refuse, mode: Some(mode) },
            _ => Op::Mknod { path, kind, mode },
        };
        self.make(request, self.link_at(parent, name), (kind, mode), mknod).await
    }

    pub async fn symlink(&self, request: &Call, parent: INodeNo, name: &OsStr, target: &Path) -> Result<KernelEntry> {
        let target = target.to_str().ok_or(Errno::EILSEQ)?.to_owned();
        let target =
            self.tree.site_links.stored(&self.caller(request).await?.files, target).await.map_err(FuseError::from)?;
        self.make(request, self.link_at(parent, name), (Kind::Symlink, 0o777), |path| Op::Symlink { target, path })
            .await
    }

    pub async fn link(&self, request: &Call, ino: INodeNo, parent: INodeNo, name: &OsStr) -> Result<KernelEntry> {
        let (node, link) = (self.tree.node(ino)?, self.link_at(parent, name)?);
        self.answer(request, self.tree.link(&*self.changer(request).await?, &node, &link, request.thread).await)?;
        Ok(self.entry(&node))
    }

    pub async fn create(
        &self,
        request: &Call,
        parent: INodeNo,
        name: &OsStr,
        mode: Mode,
        flags: OpenFlags,
    ) -> Result<(KernelEntry, FileHandle)> {
        self.tree.threads.end_path(request.thread);
        let file =
            self.answer(request, self.create_or_open(request, &self.link_at(parent, name)?, mode.bits(), flags).await)?;
        self.tree.note_if_log(&file.node, flags);
        Ok((self.entry(&file.node), file.handle))
    }

    pub async fn unlink(&self, request: &Call, parent: INodeNo, name: &OsStr) -> Result<()> {
        Ok(self.tree.remove(&*self.changer(request).await?, &self.link_at(parent, name)?, Removal::File).await?)
    }

    pub async fn rmdir(&self, request: &Call, parent: INodeNo, name: &OsStr) -> Result<()> {
        Ok(self.tree.remove(&*self.changer(request).await?, &self.link_at(parent, name)?, Removal::EmptyFolder).await?)
    }

    pub async fn rename(
        &self,
        request: &Call,
        parent: INodeNo,
        name: &OsStr,
        new_parent: INodeNo,
        new_name: &OsStr,
        flags: RenameFlags,
    ) -> Result<()> {
        if !RenameFlags::RENAME_NOREPLACE.contains(flags) {
            return Err(Errno::EINVAL);
        }
        let (old, new) = (self.link_at(parent, name)?, self.link_at(new_parent, new_name)?);
        let hides_snapshots = new_parent == INodeNo::ROOT && new_name == SNAPSHOTS_NAME && !self.tree.is_transaction;
        if hides_snapshots && self.tree.nodes.lock().at(&new).is_none() {
            return Err(READ_ONLY.into());
        }
        Ok(self.tree.rename(&*self.changer(request).await?, &old, &new, flags.is_empty(), request.thread).await?)
    }

    pub async fn open(&self, request: &Call, ino: INodeNo, flags: OpenFlags) -> Result<(FileHandle, FopenFlags)> {
        if is_past(ino.0) {
            return Ok((self.open_past(request, ino, flags).await?, OPENED | FopenFlags::FOPEN_NOFLUSH));
        }
        let (tree, thread) = (&self.tree, request.thread);
        if tree.door.is_visitor(thread) {
            let keeps = if tree.door.drops_pages(thread) { FopenFlags::empty() } else { FopenFlags::FOPEN_KEEP_CACHE };
            return Ok((DOOR_HANDLE, keeps | FopenFlags::FOPEN_NOFLUSH));
        }
        let (tenant, node) = (self.caller(request).await?, tree.node(ino)?);
        // The kernel only sees to it that somebody may run it.
        if flags.0 & OPENED_TO_RUN != 0 {
            let rights = Rights { execute: true, ..Rights::default() };
            self.answer(request, tree.check_rights(&tenant, &node, request.thread, rights).await)?;
        }
        let opening = opening(request, flags);
        let next = if opening.access.write && !opening.appends { Try::Second } else { Try::SecondAlone };
        let retry = tree.threads.end_path(thread);
        let is_as_tail = flags.0 & (O_ACCMODE | O_NONBLOCK) == O_RDONLY | O_NONBLOCK;
        if is_as_tail && opening.process.is_some_and(|process| tree.alerts_follower(&node, process)) {
            return Err(Errno::EAGAIN);
        }
        let file = tree.open(&tenant, &node, opening, retry).await;
        let file = self.answer_with_retry(request, file, next)?;
        self.check_fence(request, &file).await?;
        if file.access.write {
            tree.threads.note_opened(thread, file.handle);
        }
        tree.note_if_log(&file.node, flags);
        Ok((file.handle, OPENED))
    }

    pub async fn flush(&self, request: &Call, handle: FileHandle, owner: LockOwner) -> Result<()> {
        let Ok(file) = self.tree.file(handle) else { return Ok(()) };
        let flushed = match file.access.write {
            true if self.tree.awaits_first_write(&file).await => Ok(()),
            true if self.tree.is_written_behind(&file) => file.node.state.lock().check_no_loss(),
            true => self.tree.flush(&file.node, Some(request.thread)).await,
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

    pub async fn fsync(&self, ino: INodeNo, handle: FileHandle) -> Result<()> {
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
            return Ok(());
        }
        let file = self.tree.file(handle)?;
        if !file.access.write {
            return Ok(self.tree.commit(&node).await.and_then(|()| self.tree.losses.check_none_untold(&node))?);
        }
        self.tell(&file, self.tree.commit(&node).await)?;
        Ok(file.check_may_write()?)
    }

    pub async fn fallocate(&self, handle: FileHandle, offset: u64, length: u64, how: FallocateFlags) -> Result<()> {
        Ok(self.tree.allocate(&*self.tree.file(handle)?, offset, length, how).await?)
    }

    pub async fn copy_file_range(
        &self,
        source: FileHandle,
        start: u64,
        target: FileHandle,
        offset: u64,
        length: u64,
    ) -> Result<u64> {
        if is_past(source.0) {
            let (source, target) = (self.tree.snapshots.file(source)?, self.tree.file(target)?);
            return Ok(self.tree.copy_past(&source, start, &target, offset, length).await?);
        }
        let (source, target) = (self.tree.file(source)?, self.tree.file(target)?);
        Ok(self.tree.copy(&source, start, &target, offset, length).await?)
    }

    /// Gives the first and last byte, type and process of a lock that is in the way.
    pub async fn getlk(
        &self,
        handle: FileHandle,
        owner: LockOwner,
        start: u64,
        end: u64,
        how: LockType,
    ) -> Result<Option<(u64, u64, LockType, u32)>> {
        if is_past(handle.0) {
            return Ok(None);
        }
        let file = self.tree.file(handle)?;
        let asked = Locking { file: &file, owner, kind: LockKind::Fcntl, range: start..end.saturating_add(1) };
        Ok(self.tree.test_lock(&asked, how == LockType::Write).await?.map(|(lock, process)| {
            let how = if lock.is_exclusive { LockType::Write } else { LockType::Read };
            (lock.range.start, (lock.range.end - 1).min(i64::MAX as u64), how, process)
        }))
    }

    #[expect(clippy::too_many_arguments, reason = "they are those of the request")]
    pub async fn setlk(
        &self,
        request: &Call,
        handle: FileHandle,
        owner: LockOwner,
        start: u64,
        end: u64,
        how: LockType,
        process: u32,
        waits: bool,
    ) -> Result<()> {
        // Nobody can write a snapshot, so no lock is in the way. HDF5 and SQLite take one even to read.
        if is_past(handle.0) {
            return Ok(());
        }
        let file = self.tree.file(handle)?;
        let asked = Locking { file: &file, owner, kind: LockKind::Fcntl, range: start..end.saturating_add(1) };
        if how != LockType::Unlock {
            file.note_lock_owner(owner);
        }
        self.set_lock(request, asked, how, process, waits).await
    }

    pub async fn flock(
        &self,
        request: &Call,
        handle: FileHandle,
        owner: LockOwner,
        how: LockType,
        process: u32,
        waits: bool,
    ) -> Result<()> {
        if is_past(handle.0) {
            return Ok(());
        }
        let file = self.tree.file(handle)?;
        let asked = Locking { file: &file, owner, kind: LockKind::Flock, range: WHOLE_FILE };
        self.set_lock(request, asked, how, process, waits).await
    }

    pub async fn getxattr(&self, request: &Call, ino: INodeNo, name: &OsStr) -> Result<Vec<u8>> {
        let name = xattr_name(name)?;
        let xattrs = self.xattrs(request, ino).await?;
        xattrs.get(name).map(|value| value.to_vec()).ok_or(Errno::NO_XATTR)
    }

    pub async fn listxattr(&self, request: &Call, ino: INodeNo) -> Result<Vec<u8>> {
        match self.xattrs(request, ino).await {
            // `ls -l` asks this of every file.
            Err(FuseError(Errno::EACCES)) => Ok(Vec::new()),
            xattrs => Ok(xattrs?.into_keys().flat_map(|name| name.into_bytes().into_iter().chain([0])).collect()),
        }
    }

    pub async fn setxattr(
        &self,
        request: &Call,
        ino: INodeNo,
        name: &OsStr,
        value: &[u8],
        flags: XattrFlags,
    ) -> Result<()> {
        let (name, value) = (xattr_name(name)?, value.to_vec().into());
        let change = match flags {
            XattrFlags::XATTR_CREATE => XattrChange::Create(value),
            XattrFlags::XATTR_REPLACE => XattrChange::Replace(value),
            _ => XattrChange::Set(value),
        };
        Ok(self.tree.change_xattr(&*self.changer(request).await?, &*self.tree.node(ino)?, name, change).await?)
    }

    pub async fn removexattr(&self, request: &Call, ino: INodeNo, name: &OsStr) -> Result<()> {
        let (name, node) = (xattr_name(name)?, self.tree.node(ino)?);
        Ok(self.tree.change_xattr(&*self.changer(request).await?, &node, name, XattrChange::Remove).await?)
    }

    /// Programs open folders just to sync or enter them, so this must not read the listing.
    pub async fn opendir(&self, request: &Call, ino: INodeNo) -> Result<FileHandle> {
        if is_past(ino.0) {
            return Ok(self.tree.snapshots.open_folder(&*self.caller(request).await?, ino).await?);
        }
        let (tenant, node) = (self.caller(request).await?, self.tree.node(ino)?);
        // With a maximum age the listing is worth having anyway, and proves the right to it.
        let may_fetch = !self.tree.max_age.is_zero() && node.state.lock().stat.links > 0;
        if !may_fetch {
            let rights = Rights { read: true, ..Rights::default() };
            self.answer(request, self.tree.check_rights(&tenant, &node, request.thread, rights).await)?;
        } else if !self.tree.has_listed(&tenant, &node) {
            self.answer(request, self.tree.recall_or_list(&tenant, &node).await)?;
        }
        self.tree.threads.end_path(request.thread);
        let handle = FileHandle(self.tree.tick());
        self.listings.open(handle, tenant, node);
        Ok(handle)
    }

    pub async fn readdir(&self, handle: FileHandle, offset: u64, reply: &mut ReplyDirectory) -> Result<()> {
        if is_past(handle.0) {
            return Ok(self
                .tree
                .snapshots
                .list(handle, offset, |ino, next, kind, name| reply.add(ino, next, kind, name))?);
        }
        let listed = self.listings.read(&self.tree, handle, offset).await?;
        _ = listed.from(offset).any(|it| reply.add(it.number, it.next, it.kind, it.name));
        Ok(())
    }

    /// With a maximum age, this spares a lookup for each name.
    pub async fn readdirplus(&self, handle: FileHandle, offset: u64, reply: &mut ReplyDirectoryPlus) -> Result<()> {
        if is_past(handle.0) {
            let add = |ino, next, kind, name: &str| reply.add_without_attr(ino, next, kind, name);
            return Ok(self.tree.snapshots.list(handle, offset, add)?);
        }
        let listed = self.listings.read(&self.tree, handle, offset).await?;
        for it in listed.from(offset) {
            let link = Link { folder: listed.node.clone(), name: it.name.to_owned() };
            let is_full = match self.tree.recall_node(&listed.tenant, &link).await {
                Ok(Some(node)) => {
                    let KernelEntry { stat_time, name_time, attributes } = self.entry(&node);
                    let is_full =
                        reply.add_with_ttls(it.next, it.name, &stat_time, &name_time, &attributes, Generation(0));
                    if is_full {
                        self.tree.give_back(&node);
                    }
                    is_full
                }
                _ => reply.add_without_attr(it.number, it.next, it.kind, it.name),
            };
            if is_full {
                break;
            }
        }
        Ok(())
    }

    pub async fn statfs(&self, request: &Call) -> Result<StatfsResponse> {
        let (used_bytes, free_bytes, files) = match self.caller(request).await?.client.as_ref() {
            None => (0, NOMINAL_BYTES, 0),
            Some(client) => {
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
