//! Cache coherence with the kernel: what we tell it about a file, and how long it may keep that. The [`handlers`] of
//! all FUSE requests except reads and writes build on this.
//!
//! The kernel caches no name, so whatever is reached by a path is as the last commit left it. On an everyday mount,
//! where others can change a file, it caches no stat either: of two stats in flight it keeps the one that is answered
//! first, which may be the older. Reads and writes there also bypass its pages, which would split an append and pad a
//! growing file, unless the mount was asked for [cached reads](ReadPath::Cached).
//!
//! In a transaction the kernel caches a file's pages until the file is opened again or its stat changes, and it keeps
//! the locks too. On both kinds of mount, a lock holds only among the processes that use that mount.

mod handlers;

use std::sync::Arc;
use std::time::Duration;

use fuser::asynchronous::{AttrResponse, EntryResponse, OpenResponse, RequestContext, Result};
use fuser::{Errno, FileAttr, FileType, FopenFlags, Generation, INodeNo, LockType, OpenFlags};
use nix::libc::{O_ACCMODE, O_RDONLY, O_TRUNC, O_WRONLY};
use pactfs_types::op::{Kind, Stat};

pub use self::handlers::negotiate;
use super::file::{OpenRequest, STAT_TIME};
use super::listings::Listings;
use super::nodes::KernelNode;
use super::reservations::OpenReservations;
use super::transfers::Transfers;
use super::tree::{MountedTree, Scope};
use crate::common::access::OpenAccess;
use crate::common::attributes::{OwnerIds, ShownOwners};
use crate::common::error::{self, FuseError};
use crate::common::names::{EntryName, usual_number};
use crate::everyday::locks::Lock;
use crate::everyday::page_cache::{PageCache, ReadPath};

pub struct KernelRequests {
    pub tree: Arc<MountedTree>,
    page_cache: Arc<PageCache>,
    owner_ids: OwnerIds,
    reservations: Arc<OpenReservations>,
    pub transfers: Arc<Transfers>,
    listings: Listings,
}

impl KernelRequests {
    pub fn new(tree: Arc<MountedTree>, page_cache: Arc<PageCache>) -> Self {
        let owner_ids = OwnerIds::new(match tree.scope {
            Scope::Transaction(_) => ShownOwners::AllOurs,
            Scope::Everyday(_) if tree.is_shared => ShownOwners::UnknownAsNobody,
            Scope::Everyday(_) => ShownOwners::UnknownAsOurs,
        });
        Self {
            transfers: Arc::new(Transfers::new(tree.clone(), page_cache.clone())),
            tree,
            page_cache,
            owner_ids,
            reservations: Arc::default(),
            listings: Listings::default(),
        }
    }

    fn entry(&self, (node, stat): (Arc<KernelNode>, Stat)) -> EntryResponse {
        self.entry_of(&node, &stat)
    }

    fn entry_of(&self, node: &KernelNode, stat: &Stat) -> EntryResponse {
        let attributes = FileAttr { ino: node.number, ..self.attributes_of(node.number, stat) };
        EntryResponse::new(self.stat_time(), Duration::ZERO, attributes, Generation(0))
    }

    fn attributes_of(&self, number: INodeNo, stat: &Stat) -> FileAttr {
        // Programs take this for the inode's number, which must be the same by each of its nodes.
        let attributes = self.owner_ids.attributes(usual_number(stat.inode), stat);
        let is_masked = stat.kind.is_special() && self.tree.nodes.lock().is_masked(number);
        if is_masked { FileAttr { kind: FileType::RegularFile, ..attributes } } else { attributes }
    }

    fn attributes(&self, ino: INodeNo, mut stat: Stat) -> AttrResponse {
        stat.links = stat.links.saturating_sub(self.tree.nodes.lock().hidden.contains(ino).into());
        AttrResponse::new(self.stat_time(), self.attributes_of(ino, &stat))
    }

    fn stat_time(&self) -> Duration {
        if self.tree.is_transaction() { STAT_TIME } else { Duration::ZERO }
    }

    /// The stat to show `thread`, which has the node's old size if that may not grow.
    async fn show(&self, node: &KernelNode, stat: Stat, thread: u32) -> Stat {
        if self.tree.is_transaction() {
            return stat;
        }
        Stat { size: self.page_cache.grow(&node.pages, &stat, thread).await, ..stat }
    }

    /// Finds a node that can show all of the file.
    async fn look_up(&self, name: &EntryName, thread: u32) -> error::Result<(Arc<KernelNode>, Stat)> {
        loop {
            let (node, stat) = self.reservations.look_up(&self.tree, thread, name).await?;
            if !node.pages.is_best_left(stat.size) && self.show(&node, stat.clone(), thread).await == stat {
                return Ok((node, stat));
            }
            self.tree.nodes.lock().retire(node.number);
            self.tree.give_back(&node, FuseError::STALE)?;
        }
    }

    /// For `chmod`, `link` and the like.
    async fn change(
        &self,
        node: &KernelNode,
        thread: u32,
        change: impl Future<Output = error::Result<Stat>>,
    ) -> error::Result<Stat> {
        if self.tree.is_transaction() {
            change.await
        } else {
            self.page_cache.change(&node.pages, thread, change).await
        }
    }

    /// Also gives the file's stat.
    async fn open_node(
        &self,
        node: &Arc<KernelNode>,
        opening: OpenRequest,
        thread: u32,
    ) -> error::Result<(OpenResponse, Stat)> {
        let (OpenRequest { access, truncates, is_first_try, .. }, is_transaction) =
            (&opening, self.tree.is_transaction());
        let (access, truncates, mut flags) = (*access, *truncates, FopenFlags::empty());
        // A flush also tells us to release a process's locks.
        flags.set(FopenFlags::FOPEN_NOFLUSH, !access.write && is_transaction);
        let is_cached = is_transaction || (!access.write && self.page_cache.read_path == ReadPath::Cached);
        flags.set(FopenFlags::FOPEN_DIRECT_IO, !is_cached);
        let seen = self.tree.lock(node).await?.shown();
        if seen.kind.is_special() {
            return Err(FuseError(Errno::EACCES));
        }
        if !is_transaction && let Err(error) = node.pages.add_handle(access, &seen, *is_first_try) {
            self.reservations.expect_retry(&self.tree, thread, true);
            return Err(error);
        }
        let opened = async {
            let state = &mut *self.tree.lock(node).await?;
            Ok::<_, FuseError>((state.shown(), self.tree.open(node, state, opening).await?, state.shown()))
        };
        let (told, file, stat) = opened.await.inspect_err(|_| {
            if !is_transaction {
                node.pages.remove_handle(access);
            }
        })?;
        if is_transaction && told != stat {
            // Or the new bytes would be cut to the old size.
            self.page_cache.doubt_stat(&node.pages);
        }
        if truncates {
            node.pages.note_forcing(thread);
        }
        Ok((OpenResponse::new(self.transfers.add(file), flags), self.show(node, stat, thread).await))
    }

    /// Opens what has a name. Fails as existing if that is no file.
    async fn open_name(
        &self,
        name: &EntryName,
        flags: OpenFlags,
        thread: u32,
    ) -> error::Result<(EntryResponse, OpenResponse)> {
        loop {
            let (node, stat) = self.look_up(name, thread).await?;
            let opened = match stat.kind {
                Kind::File => self.open_node(&node, opening(flags), thread).await,
                _ => Err(FuseError(Errno::EEXIST)),
            };
            match opened {
                Ok((opened, stat)) => return Ok((self.entry((node, stat)), opened)),
                Err(error) => self.tree.give_back(&node, error)?,
            }
        }
    }

    async fn set_lock(&self, request: &RequestContext, lock: Lock, non_blocking: bool) -> Result<()> {
        let (tree, node) = (&self.tree, &self.transfers.file(lock.handle)?.node);
        // Other accounts see only what has committed. So, as in NFS, writes are flushed before a lock is given up, and
        // the file is revalidated once one is held.
        if tree.is_shared && lock.kind != LockType::Write {
            // Its writers hear of a failure.
            _ = tree.write_back(node, &mut *tree.lock(node).await?).await;
        }
        match tree.locks.try_set(node.inode, &lock) {
            Err(Errno::EAGAIN) if !non_blocking => request.interruptible(tree.locks.set(node.inode, &lock)).await??,
            result => result?,
        }
        if tree.is_shared && lock.kind != LockType::Unlock {
            let revalidated = async { tree.refresh(node, &mut *tree.lock(node).await?).await }.await;
            revalidated
                .inspect_err(|_| _ = tree.locks.try_set(node.inode, &Lock { kind: LockType::Unlock, ..lock }))?;
        }
        Ok(())
    }
}

fn opening(flags: OpenFlags) -> OpenRequest {
    let (mode, truncates) = (flags.0 & O_ACCMODE, flags.0 & O_TRUNC != 0);
    let access = OpenAccess { read: mode != O_WRONLY, write: mode != O_RDONLY || truncates };
    OpenRequest { access, truncates, ..OpenRequest::default() }
}
