//! A script's own side of [shared pages](crate::shared_pages): which nodes pass through, and what it does for the other sharers.

use std::io;
use std::os::fd::{AsRawFd, BorrowedFd};
use std::sync::atomic::Ordering;
use std::sync::{Arc, OnceLock};

use fuser::BackingId;
use futures::future::BoxFuture;
use pactfs_types::Error;
use pactfs_types::op::Stat;
use rustix::fs::{Mode, OFlags, openat};

use crate::base::Base;
use crate::door::on_thread_apart;
use crate::fault::{FuseError, Result};
use crate::nodes::Node;
use crate::open_file::OpenFile;
use crate::read_ahead::ReadSource;
use crate::shared_pages::{Backing, HiddenMount, Sharer, SharersMount, Sharing};
use crate::state::State;
use crate::tenants::Grip;
use crate::tree::{Tree, describe};

/// A smaller file is not worth a thread and a read at each open.
const SHARED_BYTES_MIN: u64 = 16 << 20;

impl State {
    /// If so it never moves on or grows, and takes no writer.
    pub fn shares_pages(&self) -> bool {
        self.shared_pages.as_ref().is_some_and(|shared| !matches!(shared.get(), Some(None)))
    }
}

impl Tree {
    /// A file's maker may write it whatever its mode, and this mount's readers must then keep up.
    pub fn may_share(&self, node: &Node) -> bool {
        self.sharing.get().is_some() && !self.versions_of(node).iter().any(|it| it.state.lock().has_writers())
    }

    /// For the first open file of a node.
    pub fn choose_pages(&self, node: &Node, state: &mut State, may_share: bool) {
        state.shared_pages = None;
        let is_finished = state.stat.mode & 0o222 == 0 && state.stat.size >= SHARED_BYTES_MIN;
        // The door's descriptors have the node's own pages.
        let is_still = || state.is_at_rest() && node.unlinking.is_closed() && !state.is_promised();
        let shares = may_share && is_finished && is_still();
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
        let (mount, grip) = (Arc::<Self>::downgrade(self), file.grip.clone());
        backing.version.add(Sharer { mount, grip, base, backing: Arc::<Backing>::downgrade(&backing) });
        Ok(backing)
    }
}

impl SharersMount for Tree {
    fn is_serving(&self) -> bool {
        !self.has_ended.load(Ordering::SeqCst)
    }

    fn is_extending(&self, file: &Stat) -> bool {
        let versions = self.nodes.lock().of_inode(file.inode);
        versions.iter().any(|it| Some(it.state.lock()).is_some_and(|it| it.is_dirty() && it.stat.size > file.size))
    }

    fn pin_newest<'a>(&'a self, grip: &'a Grip) -> BoxFuture<'a, Result<Base>> {
        Box::pin(self.pin(grip))
    }

    fn note_failed_read(&self, error: Error) -> BoxFuture<'_, ()> {
        Box::pin(async { _ = self.watch("read", async { Err::<(), _>(FuseError::from(error)) }).await })
    }
}
