//! Mounting and unmounting.
//!
//! This process must never use its own mount, other than through the [door](crate::door). Killed during such a call, it
//! would wait for its own answer for good.

use std::fs;
use std::io::{self, ErrorKind};
use std::os::fd::{AsFd, OwnedFd};
use std::path::Path;
use std::process::{Command, Stdio};
use std::sync::atomic::Ordering;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use fuser::{Config, Filesystem, MountOption, Session, SessionACL, SessionUnmounter};
use nix::unistd::Uid;
use pactfs_client::Settler;
use rustix::fs::{AtFlags, CWD, StatxFlags, statx};
use tokio::sync::watch;

use crate::dispatch::Dispatch;
use crate::door::Door;
use crate::fault::FuseError;
use crate::janitor::Janitor;
use crate::kernel::KernelRequests;
use crate::tree::Tree;
use crate::{Caching, Scope};

const DEVICE: &str = "/dev/fuse";
/// How long a mapping may outlive a transaction's command, as it does while somebody reads that process's `/proc` entry.
const UNMAPPING_TIME_MAX: Duration = Duration::from_secs(30);
/// How long a mount that ends waits for its leases to be returned. The cluster copes if they are not.
const VACATING_TIME_MAX: Duration = Duration::from_millis(500);

/// Dropping it unmounts, and loses the writes that were not yet committed.
pub struct Mount {
    served: Served,
    unmounter: SessionUnmounter,
    _janitor: Janitor,
}

/// A tree whose requests are being answered, whoever has mounted it.
pub struct Served {
    pub tree: Arc<Tree>,
    /// Closes when the kernel has ended the session.
    serving: watch::Receiver<()>,
}

impl Mount {
    /// Serves `folder` on the caller's runtime, which must have several threads.
    pub async fn start(scope: Scope, folder: &Path) -> Result<Self> {
        Self::start_with(scope, folder, Caching::default()).await
    }

    pub async fn start_with(scope: Scope, folder: &Path, caching: Caching) -> Result<Self> {
        let mut config = Config::default();
        if let Scope::AllUsers(_) = scope {
            let advice = "leave out --all-users to mount for yourself";
            ensure!(Uid::effective().is_root(), "only root may mount for all users; {advice}");
            config.acl = SessionACL::All;
        }
        let folder = check_folder(folder).and_then(|()| Ok(folder.canonicalize()?))?;
        let (tree, device) =
            (Arc::new(Tree::new(scope, Door::new(folder.clone()), caching).await?), Arc::new(OnceLock::new()));
        let kernel = Dispatch::new(KernelRequests::new(tree.clone(), caching.folder_names), device.clone());
        let (mut session, janitor) = tokio::task::block_in_place(|| mount(kernel, &folder, config))?;
        let unmounter = session.unmount_callable();
        let mount = Self { served: Served::start(tree, session, &device, &folder)?, unmounter, _janitor: janitor };
        if !Uid::effective().is_root() {
            tokio::task::block_in_place(|| introduce_top_folder(&folder)).context("cannot start sh")?;
        }
        Ok(mount)
    }

    /// For a mounted transaction that is shared on `socket`: lets its other participants see what has been written to files
    /// that are still open.
    pub async fn settle_for_participants(&self, socket: &Path) -> Result<()> {
        self.served.settle_for_participants(socket).await
    }

    /// Lets a small new file be closed before its writes are in the transaction. That must commit only if [`Self::finish`]
    /// succeeds, which only its owner can see to.
    pub fn write_behind(&self) {
        let tree = &self.served.tree;
        tree.writes_behind.store(tree.is_transaction, Ordering::Relaxed);
        if tree.is_transaction {
            tree.own_folders.begin();
        }
    }

    /// Says that its users see it at the site path too, so that links which begin with that can be shown as they are.
    pub fn also_at_site(&self) {
        self.served.tree.site_links.is_also_at_site.store(true, Ordering::Relaxed);
    }

    /// Resolves when someone else has unmounted it.
    pub async fn unmounted(&mut self) {
        _ = self.served.serving.changed().await;
    }

    /// Closes the files that are still open, and unmounts. If this fails some write was lost, and a mounted
    /// transaction must not commit.
    pub async fn finish(self) -> Result<()> {
        if !self.served.tree.is_transaction {
            self.served.tree.forget_told_failures();
            let finished = self.served.finish().await;
            self.served.tree.tenants.give_up_leases().await;
            return finished;
        }
        self.served.finish().await.and_then(|()| self.served.check_no_trouble())?;
        Ok(self.served.tree.restamp().await?)
    }
}

impl Served {
    pub fn start(
        tree: Arc<Tree>,
        session: Session<Dispatch>,
        device: &OnceLock<OwnedFd>,
        folder: &Path,
    ) -> io::Result<Self> {
        _ = device.set(session.as_fd().try_clone_to_owned()?);
        _ = connection_number(folder).map(|number| tree.door.device.set(number));
        tokio::spawn(Tree::keep_up(Arc::downgrade(&tree)));
        if !tree.is_transaction {
            tokio::spawn(Tree::follow_changes(Arc::downgrade(&tree)));
            tokio::spawn(Tree::tend_leases(Arc::downgrade(&tree)));
        }
        let (serves, serving) = watch::channel(());
        std::thread::Builder::new().spawn(move || {
            if let Err(error) = session.run() {
                tracing::warn!("the mount has failed: {error}");
            }
            drop(serves);
        })?;
        Ok(Self { tree, serving })
    }

    pub async fn settle_for_participants(&self, socket: &Path) -> Result<()> {
        let refusal = "the transaction has ended, or is mounted already where this command cannot see it";
        let (settler, tree) = (Settler::enlist(socket).await.context(refusal)?, Arc::downgrade(&self.tree));
        tokio::spawn(settler.serve(move || {
            let tree = tree.upgrade();
            async move {
                if let Some(tree) = tree {
                    tree.settle().await;
                }
            }
        }));
        Ok(())
    }

    pub fn check_no_trouble(&self) -> Result<()> {
        self.tree.trouble.first.get().map_or(Ok(()), |error| bail!("a call on the mount has failed: {error}"))
    }

    pub async fn finish(&self) -> Result<()> {
        let tree = &self.tree;
        if tree.is_transaction
            && tokio::time::timeout(UNMAPPING_TIME_MAX, tree.unmapped()).await.is_err()
            && let Some(node) = tree.mapped_files().pop()
        {
            tree.note_failure("wait for the last writes to", &node, FuseError(fuser::Errno::ETXTBSY));
        }
        tree.end(self.serving.has_changed().is_ok()).await;
        _ = tokio::time::timeout(VACATING_TIME_MAX, tree.tend_once(true)).await;
        tree.tenants.close().await;
        tree.take_failure().map_or(Ok(()), |failure| Err(anyhow!(failure)))
    }
}

impl Drop for Mount {
    fn drop(&mut self) {
        if let Err(error) = self.unmounter.unmount() {
            let door = &self.served.tree.door;
            match door.mount_point().filter(|folder| *folder != door.mounted_on) {
                Some(moved) => detach(&moved),
                None => tracing::warn!("cannot unmount: {error}"),
            }
        }
    }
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
        detach(folder);
    }
}

fn detach(folder: &Path) {
    let script = r#"fusermount3 -uz "$1" || umount -l "$1""#;
    _ = Command::new("sh").args(["-c", script, "sh"]).arg(folder).stdin(Stdio::null()).output();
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

/// A mount's minor device number.
fn connection_number(folder: &Path) -> io::Result<u32> {
    // With this flag the kernel does not ask us.
    Ok(statx(CWD, folder, AtFlags::STATX_DONT_SYNC, StatxFlags::empty())?.stx_dev_minor)
}
