//! A mount that a worker serves to one batch script. Another process has made it, in a mount namespace that is not ours.

use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::sync::atomic::Ordering;
use std::sync::{Arc, OnceLock};

use anyhow::Result;
use fuser::{Config, Session, SessionACL};
use tokio::runtime::Handle;

use crate::dispatch::Dispatch;
use crate::door::Door;
use crate::kernel::KernelRequests;
use crate::session::Served;
use crate::tree::Tree;
use crate::{Caching, Scope};

/// It is served until it has been both dropped and unmounted. Dropping it may lose the writes that were not yet committed.
pub struct HostedMount {
    served: Served,
    _top: TopFolder,
}

/// Whoever lets go of a mount last waits while the kernel takes it down, so this is closed on a thread that may block.
struct TopFolder(Option<Arc<OwnedFd>>, Handle);

impl HostedMount {
    /// Serves `device`, whose mount has the folder `top`. The user's files seem to be `account`'s, and only it and root are served.
    /// An error of the cluster's comes wrapped in one of I/O.
    pub async fn start(scope: Scope, [device, top]: [OwnedFd; 2], account: Option<u32>) -> io::Result<Self> {
        let (path, top) = (format!("/proc/self/fd/{}", top.as_raw_fd()), Arc::new(top));
        let door = Door::new(path.clone().into()).through(Arc::downgrade(&top));
        let _top = TopFolder(Some(top), Handle::current());
        let caching = Caching { shared_pieces: true, ..Caching::default() };
        let (tree, known_device) =
            (Arc::new(Tree::new(scope, door, caching).await.map_err(io::Error::other)?), Arc::new(OnceLock::new()));
        tree.site_links.is_also_at_site.store(true, Ordering::Relaxed);
        let kernel = Dispatch::new(
            KernelRequests::new(tree.clone(), caching.folder_names).hosted_for(account),
            known_device.clone(),
        );
        // The kernel's first request is waiting already, so this does not block.
        let session = Session::from_fd(kernel, device, SessionACL::All, Config::default())?;
        Ok(Self { served: Served::start(tree, session, &known_device, path.as_ref())?, _top })
    }

    /// As [`Mount::settle_for_participants`](crate::Mount::settle_for_participants).
    pub async fn settle_for_participants(&self, socket: &std::path::Path) -> Result<()> {
        self.served.settle_for_participants(socket).await
    }

    /// Has it keep a copy in `folder` of the first `bytes_max` that are written to each log.
    pub fn copy_logs(&self, folder: std::path::PathBuf, bytes_max: u64) {
        _ = self.served.tree.log_copies.room.set((folder, bytes_max));
    }

    pub fn oversight(&self) -> crate::Oversight {
        crate::Oversight(Arc::downgrade(&self.served.tree))
    }

    pub fn take_log_copies(&self) -> Vec<crate::log_copies::LogCopy> {
        self.served.tree.log_copies.take()
    }

    /// Resolves once a call has failed for a reason that may pass, such as an outage. That is known before the caller is told.
    pub async fn interruption(&self) -> pactfs_types::Error {
        self.served.tree.trouble.interruption.wait().await.clone()
    }

    /// Commits what is left. It fails if any write has been lost or refused since the mount began, or any call has met
    /// trouble, whether or not its program noticed.
    pub async fn finish(&self) -> Result<()> {
        self.served.finish().await.and_then(|()| self.served.check_no_trouble())?;
        Ok(self.served.tree.restamp().await?)
    }
}

impl Drop for TopFolder {
    fn drop(&mut self) {
        let top = self.0.take();
        self.1.spawn_blocking(move || drop(top));
    }
}
