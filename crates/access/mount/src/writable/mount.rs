//! Starting and ending an everyday mount or a mounted transaction.

use std::fs;
use std::io::{self, ErrorKind};
use std::os::fd::AsFd;
use std::path::Path;
use std::process::{Command, Stdio};
use std::sync::Arc;

use anyhow::{Context, Result, anyhow, bail, ensure};
use fuser::asynchronous::AsyncFilesystem;
use fuser::{Config, MountOption, SessionACL, SessionUnmounter};
use nix::unistd::Uid;
use pactfs_client::Client;
use pactfs_types::FsPath;
use rustix::fs::{AtFlags, CWD, StatxFlags, statx};
use tokio::sync::watch;

use super::all_users::AllUsers;
use super::dispatch::{Dispatch, TransfersOf};
use super::kernel::KernelRequests;
use super::nodes::Tenant;
use super::tenants::Tenants;
use super::tree::{Commons, MountedTree, Scope};
use crate::common::janitor::Janitor;
use crate::common::session::mount;
use crate::everyday::page_cache::{PageCache, ReadPath};

const KERNEL_READ_AHEAD_KIB: u32 = 2048;

enum Served {
    OneUser(Arc<MountedTree>),
    AllUsers(Arc<Tenants>),
}

/// Dropping it unmounts, and loses the writes that were not yet committed.
pub struct Mount {
    served: Served,
    unmounter: SessionUnmounter,
    /// Closes when the kernel has ended the session.
    serving: watch::Receiver<()>,
    _janitor: Janitor,
}

impl Mount {
    /// Serves `folder` on the caller's runtime, which must have several threads. Only this user can reach it.
    pub async fn start(scope: Scope, read_path: ReadPath, folder: &Path) -> Result<Self> {
        let commons = Commons::new(scope.files().stat(&FsPath::root()).await?, false);
        let (tree, page_cache) =
            (Arc::new(MountedTree::new(scope, Tenant::default(), commons)), PageCache::new(read_path));
        let requests = KernelRequests::new(tree.clone(), page_cache.clone());
        let transfers = requests.transfers.clone();
        Self::serve(requests, Box::new(move |_| transfers.clone()), Served::OneUser(tree), &page_cache, folder)
    }

    /// As an everyday mount, for every account of this machine. `connect` is called for each user, and its key must be
    /// able to act as any. The cluster need not be up yet.
    pub fn start_for_all_users(
        connect: impl Fn() -> pactfs_types::Result<Client> + Send + Sync + 'static,
        read_path: ReadPath,
        folder: &Path,
    ) -> Result<Self> {
        ensure!(
            Uid::effective().is_root(),
            "only root may mount for all users; leave out --all-users to mount for yourself"
        );
        let page_cache = PageCache::new(read_path);
        let tenants = Arc::new(Tenants::new(Box::new(connect), page_cache.clone())?);
        let (requests, served) = (AllUsers::new(tenants.clone()), Served::AllUsers(tenants.clone()));
        let transfers_of = Box::new(move |handle| tenants.of_handle(handle).transfers.clone());
        Self::serve(requests, transfers_of, served, &page_cache, folder)
    }

    fn serve(
        requests: impl AsyncFilesystem,
        transfers_of: TransfersOf,
        served: Served,
        page_cache: &PageCache,
        folder: &Path,
    ) -> Result<Self> {
        let folder = check_folder(folder).and_then(|()| Ok(folder.canonicalize()?))?;
        let device = page_cache.device.clone();
        let (kernel, mut config) = (Dispatch::new(requests, transfers_of, device.clone()), Config::default());
        if matches!(served, Served::AllUsers(_)) {
            config.acl = SessionACL::All;
            config.mount_options.push(MountOption::Subtype("pactfs".into()));
        }
        let (mut session, janitor) = tokio::task::block_in_place(|| mount(kernel, &folder, config))?;
        let is_transaction = matches!(&served, Served::OneUser(tree) if tree.is_transaction());
        let connection = connection_number(&folder).ok().filter(|_| !is_transaction);
        _ = connection.map(widen_read_ahead);
        _ = device.set(session.as_fd().try_clone_to_owned()?);
        _ = page_cache.notifier.set(session.notifier());
        let (unmounter, (serves, serving)) = (session.unmount_callable(), watch::channel(()));
        let may_hang = connection.map(|connection| (folder.clone(), connection));
        std::thread::spawn(move || {
            let _janitor = may_hang.map(|(folder, connection)| Janitor::to_abort(&folder, connection));
            if let Err(error) = session.run() {
                tracing::warn!("the mount has failed: {error}");
            }
            drop(serves);
        });
        let mount = Self { served, unmounter, serving, _janitor: janitor };
        if !Uid::effective().is_root() {
            tokio::task::block_in_place(|| introduce_top_folder(&folder)).context("cannot start sh")?;
        }
        Ok(mount)
    }

    /// Resolves when someone else has unmounted it.
    pub async fn unmounted(&mut self) {
        _ = self.serving.changed().await;
    }

    /// Closes the files that are still open, and unmounts. If this fails some write was lost, and a mounted
    /// transaction must not commit.
    pub async fn finish(self) -> Result<()> {
        let failure = match &self.served {
            Served::OneUser(tree) => tree.end().await,
            Served::AllUsers(tenants) => tenants.end().await,
        };
        failure.map_or(Ok(()), |failure| Err(anyhow!(failure)))
    }
}

impl Drop for Mount {
    fn drop(&mut self) {
        if let Err(error) = self.unmounter.unmount() {
            tracing::warn!("cannot unmount: {error}");
        }
    }
}

fn check_folder(folder: &Path) -> Result<()> {
    let name = folder.display();
    match fs::read_dir(folder).map(|mut entries| entries.next()) {
        Ok(None) => Ok(()),
        Ok(Some(_)) => bail!("{name} is not empty, or is mounted already; name an empty folder"),
        Err(error) if error.kind() == ErrorKind::NotConnected => {
            bail!("a dead mount is left on {name}; remove it with `fusermount3 -uz {name}`")
        }
        Err(error) => bail!("cannot mount on {name}: {error}; name an empty folder, or make one with mkdir"),
    }
}

/// Until someone asks, the kernel takes the top folder to be root's. In a user namespace that is nobody, and nothing
/// may be made in nobody's folder.
fn introduce_top_folder(folder: &Path) -> io::Result<()> {
    Command::new("sh").args(["-c", r#"test -d "$1""#, "sh"]).arg(folder).stdin(Stdio::null()).status().map(drop)
}

/// By which the kernel's settings know a mount. It is its minor device number.
fn connection_number(folder: &Path) -> io::Result<u32> {
    // With this flag the kernel does not ask us.
    Ok(statx(CWD, folder, AtFlags::STATX_DONT_SYNC, StatxFlags::empty())?.stx_dev_minor)
}

/// For mappings and `sendfile` on an everyday mount. Only root may. Everyone else's reads arrive 128 KiB at a time,
/// which is slower.
fn widen_read_ahead(connection: u32) -> io::Result<()> {
    fs::write(format!("/sys/class/bdi/0:{connection}/read_ahead_kb"), KERNEL_READ_AHEAD_KIB.to_string())
}
