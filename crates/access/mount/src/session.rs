//! Mounting and unmounting.
//!
//! This process must never use its own mount, other than as [`reopen`] does. Killed during such a call, it would wait for
//! its own answer for good.

use std::collections::BTreeSet;
use std::fs;
use std::io::{self, ErrorKind};
use std::os::fd::AsFd;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail};
use fuser::{Config, Filesystem, MountOption, Session, SessionUnmounter};
use nix::libc;
use nix::unistd::Uid;
use pactfs_client::Settler;
use rustix::fs::{AtFlags, CWD, Mode, OFlags, StatxFlags, statx};
use tokio::sync::watch;

use crate::Scope;
use crate::dispatch::Dispatch;
use crate::fault::FuseError;
use crate::janitor::Janitor;
use crate::kernel::KernelRequests;
use crate::page_cache::PageCache;
use crate::transfers::Transfers;
use crate::tree::MountedTree;

const DEVICE: &str = "/dev/fuse";
const KERNEL_READ_AHEAD_KIB: u32 = 2048;
/// How long a mapping may outlive a transaction's command, as it does while somebody reads that process's `/proc` entry.
const UNMAPPING_TIME_MAX: Duration = Duration::from_secs(30);
/// How long a mount that ends waits for its leases to be returned. The cluster copes if they are not.
const VACATING_TIME_MAX: Duration = Duration::from_millis(500);

/// Dropping it unmounts, and loses the writes that were not yet committed.
pub struct Mount {
    folder: PathBuf,
    tree: Arc<MountedTree>,
    transfers: Arc<Transfers>,
    unmounter: SessionUnmounter,
    /// Closes when the kernel has ended the session.
    serving: watch::Receiver<()>,
    _janitor: Janitor,
}

impl Mount {
    /// Serves `folder` on the caller's runtime, which must have several threads. Only this user can reach it.
    pub async fn start(scope: Scope, folder: &Path) -> Result<Self> {
        let folder = check_folder(folder).and_then(|()| Ok(folder.canonicalize()?))?;
        let (tree, page_cache) = (Arc::new(MountedTree::new(scope).await?), Arc::new(PageCache::default()));
        let device = page_cache.device.clone();
        let kernel = KernelRequests::new(tree.clone(), page_cache.clone());
        let (transfers, kernel) = (kernel.transfers.clone(), Dispatch::new(kernel, device.clone()));
        let (mut session, janitor) = tokio::task::block_in_place(|| mount(kernel, &folder, Config::default()))?;
        let connection = connection_number(&folder).ok().filter(|_| !tree.is_transaction());
        _ = connection.map(widen_read_ahead);
        _ = device.set(session.as_fd().try_clone_to_owned()?);
        _ = page_cache.notifier.set(session.notifier());
        if !tree.is_transaction() {
            tokio::spawn(Transfers::watch_sizes(Arc::downgrade(&transfers)));
        }
        let (unmounter, (serves, serving)) = (session.unmount_callable(), watch::channel(()));
        let may_hang = connection.map(|connection| (folder.clone(), connection));
        std::thread::spawn(move || {
            let _janitor = may_hang.map(|(folder, connection)| Janitor::to_abort(&folder, connection));
            if let Err(error) = session.run() {
                tracing::warn!("the mount has failed: {error}");
            }
            drop(serves);
        });
        let mount = Self { folder, tree, transfers, unmounter, serving, _janitor: janitor };
        if !Uid::effective().is_root() {
            tokio::task::block_in_place(|| introduce_top_folder(&mount.folder)).context("cannot start sh")?;
        }
        Ok(mount)
    }

    /// For a mounted transaction that is shared on `socket`: lets its other participants see what has been written to files
    /// that are still open.
    pub async fn settle_for_participants(&self, socket: &Path) -> Result<()> {
        let settler = Settler::enlist(socket).await.context("cannot reach the transaction")?;
        let (folder, tree, transfers) =
            (self.folder.clone(), Arc::downgrade(&self.tree), Arc::downgrade(&self.transfers));
        tokio::spawn(settler.serve(move || {
            let (folder, mounted) = (folder.clone(), tree.upgrade().zip(transfers.upgrade()));
            async move {
                let Some((tree, transfers)) = mounted else { return };
                transfers.note_participant();
                let names = transfers.mapped_files().into_iter().flat_map(|node| tree.nodes.lock().paths(node.number));
                reopen(names.map(|(_, path)| folder.join(path.as_str().trim_start_matches('/'))).collect()).await;
                transfers.settle_all().await;
            }
        }));
        Ok(())
    }

    /// Resolves when someone else has unmounted it.
    pub async fn unmounted(&mut self) {
        _ = self.serving.changed().await;
    }

    /// Closes the files that are still open, and unmounts. If this fails some write was lost, and a mounted
    /// transaction must not commit.
    pub async fn finish(self) -> Result<()> {
        if !self.tree.is_transaction() {
            self.tree.forget_failures();
            self.transfers.settle_all().await;
        } else if tokio::time::timeout(UNMAPPING_TIME_MAX, self.transfers.unmapped()).await.is_err()
            && let Some(node) = self.transfers.mapped_files().pop()
        {
            self.tree.note_failure("wait for the last writes to", &node, FuseError(fuser::Errno::ETXTBSY));
        }
        let failure = self.tree.end().await;
        _ = tokio::time::timeout(VACATING_TIME_MAX, self.transfers.vacated()).await;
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

/// Opens and closes files of our own mount, which has the kernel write back what was stored through their mappings.
///
/// The thread that does so first gives up its share in our descriptors. So if we are killed the connection closes, which
/// ends its wait. Before Linux 5.9 it cannot, and does nothing.
async fn reopen(files: BTreeSet<PathBuf>) {
    if files.is_empty() {
        return;
    }
    let open_all = move || {
        // SAFETY: other threads keep their descriptors, and this one uses none before it ends. It must not even wake a task.
        if unsafe { libc::syscall(libc::SYS_close_range, 0, u32::MAX, libc::CLOSE_RANGE_UNSHARE) } == 0 {
            let flags = OFlags::RDONLY | OFlags::NOFOLLOW | OFlags::NONBLOCK;
            files.iter().for_each(|file| _ = rustix::fs::open(file, flags, Mode::empty()));
        }
    };
    _ = tokio::task::spawn_blocking(|| std::thread::spawn(open_all).join()).await;
}

/// It blocks. The janitor unmounts if we are killed.
pub fn mount<F: Filesystem>(filesystem: F, folder: &Path, mut config: Config) -> Result<(Session<F>, Janitor)> {
    check_device()?;
    let janitor = Janitor::to_unmount(folder).context("cannot start sh")?;
    config.mount_options.extend([MountOption::FSName("pactfs".into()), MountOption::NoAtime]);
    config.mount_options.extend([MountOption::NoSuid, MountOption::NoDev]);
    let session = Session::new(filesystem, folder, &config).map_err(|error| {
        let advice = "mounting takes a folder of your own, and root or fusermount3 (the package is fuse3)";
        anyhow!("cannot mount {}: {}; {advice}", folder.display(), error.to_string().trim())
    })?;
    Ok((session, janitor))
}

/// For a folder on which only we ever mount, in case a janitor was killed along with its process.
pub fn clear_dead_mount(folder: &Path) {
    if rustix::fs::statfs(folder).err() == Some(rustix::io::Errno::NOTCONN) {
        let script = r#"fusermount3 -uz "$1" || umount -l "$1""#;
        _ = Command::new("sh").args(["-c", script, "sh"]).arg(folder).stdin(Stdio::null()).output();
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

fn check_device() -> Result<()> {
    let Err(error) = fs::File::options().read(true).write(true).open(DEVICE) else { return Ok(()) };
    let advice = match error.kind() {
        ErrorKind::PermissionDenied => "ask this machine's administrator to let you use it",
        _ => "load the kernel's module with `modprobe fuse`, or start the container with `--device /dev/fuse`",
    };
    bail!("a mount needs {DEVICE}: {error}; {advice}. `pactfs get` and `pactfs put` work without it")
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

/// For mappings and `sendfile` on an everyday mount. Only root may. Everyone else's reads arrive 128 KiB at a time, which is slower.
fn widen_read_ahead(connection: u32) -> io::Result<()> {
    fs::write(format!("/sys/class/bdi/0:{connection}/read_ahead_kb"), KERNEL_READ_AHEAD_KIB.to_string())
}
