//! One copy of a reference in memory, for all of a user's batch scripts on a worker.
//!
//! Each script has a mount of its own, so that its writes and locks have its own fence. The kernel caches by mount. So a worker also
//! serves a hidden, read-only mount with one file for each version, and a script's descriptor reads and maps that by *FUSE
//! passthrough*. The script still opens, pins and locks the file on its own mount, with its own rights.
//!
//! Such a descriptor cannot follow an append, be reloaded by a lock, or share a writer's pages. So only a large file that nobody may
//! write is opened so. It takes Linux 6.9 and root, and otherwise each mount has its own pages.

mod hidden;
mod version;

use std::io;
use std::os::fd::{AsRawFd, BorrowedFd, OwnedFd};
use std::sync::{Arc, OnceLock};

use fuser::{BackingId, FileHandle, FopenFlags, ReplyOpen};
use rustix::fs::{Mode, OFlags, openat};
use tokio::sync::OnceCell;

use self::hidden::HiddenMount;
use self::version::{SharedVersion, Sharer};
use crate::base::Base;
use crate::door::on_thread_apart;
use crate::kernel::OPENED;
use crate::nodes::Node;
use crate::open_file::OpenFile;
use crate::read_ahead::ReadSource;
use crate::state::State;
use crate::tree::{Tree, describe};

/// A smaller file is not worth a thread and a read at each open.
const SHARED_BYTES_MIN: u64 = 16 << 20;

/// What a mount needs in order to share.
pub struct Sharing {
    pub user: String,
    pub device: Arc<OnceLock<OwnedFd>>,
}

/// The kernel lets a node's open files all have pages of its own, or all pass through to one backing file. So its first reader decides.
pub type SharedPages = Arc<OnceCell<Option<Arc<Backing>>>>;

/// The kernel's number for a file of the hidden mount.
pub struct Backing {
    id: u32,
    /// It gives the number up when it is dropped.
    owner: OnceLock<BackingId>,
    version: Arc<SharedVersion>,
}

impl Drop for Backing {
    fn drop(&mut self) {
        self.version.forget_idle_sharers();
    }
}

pub fn send_opened(reply: ReplyOpen, handle: FileHandle, backing: &Backing) {
    // SAFETY: the number is of this connection, and has no other owner.
    let owner = backing.owner.get_or_init(|| unsafe { reply.wrap_backing(backing.id) });
    reply.opened_passthrough(handle, OPENED - FopenFlags::FOPEN_KEEP_CACHE, owner);
}

impl State {
    /// If so it never moves on or grows, and takes no writer.
    pub fn shares_pages(&self) -> bool {
        self.shared_pages.as_ref().is_some_and(|shared| !matches!(shared.get(), Some(None)))
    }
}

impl Tree {
    /// For the first open file of a node.
    pub fn choose_pages(&self, node: &Node, state: &mut State, only_reads: bool) {
        state.shared_pages = None;
        let is_finished = state.stat.mode & 0o222 == 0 && state.stat.size >= SHARED_BYTES_MIN;
        // The door's descriptors have the node's own pages.
        let is_still = || state.is_at_rest() && node.unlinking.is_closed() && !state.is_promised();
        let shares = only_reads && is_finished && self.sharing.get().is_some() && is_still();
        state.shared_pages = shares.then(Arc::default);
    }

    /// What the file is to pass through to, if anything.
    pub async fn backing_of(self: &Arc<Self>, file: &OpenFile) -> Option<Arc<Backing>> {
        let (shared, base) =
            Some(file.node.state.lock()).and_then(|it| it.shared_pages.clone().zip(it.base.clone()))?;
        let make = async || {
            let made = self.make_backing(file, base).await;
            made.inspect_err(|error| tracing::debug!("cannot share the pages of {}: {error}", describe(&file.node)))
                .ok()
        };
        let backing = shared.get_or_init(make).await.clone();
        file.node.unlinking.closed().await;
        backing
    }

    async fn make_backing(self: &Arc<Self>, file: &OpenFile, base: Arc<Base>) -> io::Result<Arc<Backing>> {
        let Sharing { user, device } = self.sharing.get().ok_or(io::ErrorKind::Unsupported)?;
        let (device, hidden) = (device.clone(), HiddenMount::get()?);
        // So that the audit log has a read of this script's, even if others have fetched all the pages.
        base.read(0..1).await.map_err(io::Error::other)?;
        let (version, top) = (hidden.version(user, &base.stat), &hidden.top);
        let (name, raw_device) =
            (version.number.0.to_string(), device.get().ok_or(io::ErrorKind::NotConnected)?.as_raw_fd());
        let register = move || {
            let file = openat(top, name, OFlags::PATH | OFlags::CLOEXEC, Mode::empty())?;
            // SAFETY: this thread has kept that descriptor.
            BackingId::create_raw(unsafe { BorrowedFd::borrow_raw(raw_device) }, file)
        };
        let id = on_thread_apart(vec![raw_device, top.as_raw_fd()], device, register).await?;
        let backing = Arc::new(Backing { id, owner: OnceLock::new(), version });
        let (tree, grip) = (Arc::downgrade(self), file.grip.clone());
        backing.version.add(Sharer { tree, grip, base, backing: Arc::downgrade(&backing) });
        Ok(backing)
    }
}
