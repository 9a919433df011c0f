//! FUSE's requests but for reads, writes and releases. This file has what they share: whose a request is, and what the kernel may keep.
//!
//! The kernel keeps no stat, no missing name and no file's name, so a call by path asks us once, at its last name.
//! It keeps a folder's name for a moment, and each request in that folder checks that the name still leads there. It keeps
//! pages for good, since a node's bytes never change behind it.

mod attributes;
mod files;
mod folders;
mod locks;
mod names;

use std::ffi::OsStr;
use std::io;
use std::os::fd::OwnedFd;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use fuser::asynchronous::Result;
use fuser::{Errno, FileAttr, FopenFlags, INodeNo, InitFlags, KernelConfig};
use nix::unistd::Uid;
use pactfs_types::op::{Kind, Stat};

use crate::attributes::{OwnerIds, ShownOwners, TRANSFER_BYTES};
use crate::call::Call;
use crate::fault::{self, FuseError};
use crate::listings::Listings;
use crate::nodes::{Link, Name, Node, usual_number};
use crate::open_file::OpenFile;
use crate::read_ahead::KERNEL_AHEAD_BYTES;
use crate::shared_pages::{Backing, Sharing};
use crate::tenants::{Tenant, Tenants};
use crate::threads::Try;
use crate::tree::Tree;

pub const OPENED: FopenFlags = FopenFlags::FOPEN_KEEP_CACHE;
const FOLDER_NAME_TIME: Duration = Duration::from_millis(100);
/// The kernel reads ahead only while fewer requests than this wait.
const CONGESTION_THRESHOLD: u16 = 48;

/// A name's node, and for how long the kernel may keep its stat and the name.
pub struct KernelEntry {
    pub stat_time: Duration,
    pub name_time: Duration,
    pub attributes: FileAttr,
}

pub enum Opened {
    As(FopenFlags),
    Through(Arc<Backing>),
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
    pub fn new(tree: Arc<Tree>, keeps_folder_names: bool) -> Self {
        let usual_time = if keeps_folder_names { FOLDER_NAME_TIME } else { Duration::ZERO };
        let (shown, folder_name_time) = match tree.tenants {
            // One user's lookup must not let another past a folder.
            Tenants::All(_) => (ShownOwners::UnknownAsNobody, Duration::ZERO),
            Tenants::One(_) if tree.is_transaction => (ShownOwners::UserAsOurs, usual_time),
            Tenants::One(_) => (ShownOwners::UserByName, usual_time),
        };
        Self {
            owner_ids: OwnerIds::new(shown, tree.user.clone()),
            tree,
            only_account: None,
            folder_name_time,
            listings: Listings::default(),
        }
    }

    /// The mount's namespace has served other accounts before, and a process of theirs may have kept a way into it.
    pub fn hosted_for(self, account: Option<u32>) -> Self {
        Self { owner_ids: OwnerIds::hosted(account, self.tree.user.clone()), only_account: account, ..self }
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
        Ok(Arc::new(Tenant { files: holder.files(), client: tenant.client.clone(), headroom: None, ..*tenant }))
    }

    fn link_at(&self, parent: INodeNo, name: &OsStr) -> fault::Result<Link> {
        let Name { folder, name } = Name::new(parent, name)?;
        Ok(Link { folder: self.tree.node(folder)?, name })
    }

    /// For the kernel's own use, which counts the links that are being removed until it has taken them off itself.
    fn kernels_stat(&self, node: &Node) -> Stat {
        let stat = self.tree.shown(node);
        let size = node.state.lock().told_size.unwrap_or(stat.size);
        Stat { size, links: stat.links + node.unlinking.receiver_count() as u32, ..stat }
    }

    fn file_attr(&self, number: INodeNo, stat: &Stat) -> FileAttr {
        FileAttr { size: self.tree.site_links.size(stat), ..self.owner_ids.attributes(number, stat) }
    }

    fn entry(&self, node: &Node) -> KernelEntry {
        let is_kept = node.kind == Kind::Dir && !self.tree.nodes.lock().is_restless(node);
        let name_time = if is_kept { self.folder_name_time } else { Duration::ZERO };
        let attributes = self.file_attr(node.number, &self.kernels_stat(node));
        KernelEntry { stat_time: Duration::ZERO, name_time, attributes }
    }

    fn attributes(&self, stat: &Stat) -> (Duration, FileAttr) {
        // Programs take this for the inode's number, which must be the same by each of its nodes.
        (Duration::ZERO, self.file_attr(usual_number(stat.inode), stat))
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

    /// For a call whose error its program sees.
    fn tell(&self, file: &OpenFile, result: fault::Result<()>) -> Result<()> {
        Ok(result.inspect_err(|_| file.node.state.lock().is_told = true)?)
    }

    pub fn init(&self, config: &mut KernelConfig, device: &Arc<OnceLock<OwnedFd>>) -> io::Result<()> {
        if let Some(user) = self.tree.sharing_user.clone().filter(|_| Uid::effective().is_root())
            && config.add_capabilities(InitFlags::FUSE_PASSTHROUGH).is_ok()
            && config.set_max_stack_depth(1).is_ok()
        {
            _ = self.tree.sharing.set(Sharing { user, device: device.clone() });
        }
        let needs = InitFlags::FUSE_EXPLICIT_INVAL_DATA | InitFlags::FUSE_POSIX_LOCKS | InitFlags::FUSE_FLOCK_LOCKS;
        // A default ACL overrides the umask, so the coordinator applies that.
        let needs = needs | InitFlags::FUSE_DONT_MASK;
        config.add_capabilities(needs).map_err(|_| io::Error::other("a mount needs Linux 5.9 or later"))?;
        // A kernel that refuses these is only slower. Without the second it asks for an extended attribute at every write.
        for wish in [InitFlags::FUSE_PARALLEL_DIROPS, InitFlags::FUSE_HANDLE_KILLPRIV_V2] {
            _ = config.add_capabilities(wish);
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
}
