//! A supervisor's own mount namespace, in which its commands find the filesystem at the site path.
//!
//! The namespace is made once and serves one command after another, so a command costs only one mount and one unmount. The
//! machine sees none of it.

use std::ffi::{CString, OsString};
use std::fs::{self, File};
use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};

use rustix::fs::{AtFlags, CWD, Mode, OFlags, StatxFlags};
use rustix::mount::{MountFlags, MountPropagationFlags, UnmountFlags, mount, mount_change, unmount};
use rustix::process::{getegid, geteuid};
use serde::{Deserialize, Serialize};

use super::covers::{self, Cover};
use super::launch::BatchStart;

const LOCKS: &str = "/run/lock";
const HARMLESS: MountFlags = MountFlags::NOSUID.union(MountFlags::NODEV);

/// What a supervisor's namespace is made for. A command is given only to a supervisor with the plan that it asks for.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct NamespacePlan {
    /// An empty folder, on which each supervisor mounts room for its own files.
    pub private: OsString,
    pub site: Option<OsString>,
    /// The worker's `data` mount.
    pub data: OsString,
    /// How often that has been mounted. A namespace may lack what was mounted after it was made.
    pub data_mountings: u64,
}

pub(super) struct Namespace {
    pub private: PathBuf,
    site: Option<PathBuf>,
    is_site_covered: bool,
    are_locks_read_only: bool,
    covers: Vec<Cover>,
}

impl Namespace {
    /// After an error this process must run no command.
    pub fn enter(plan: NamespacePlan) -> io::Result<Self> {
        // SAFETY: a supervisor has one thread.
        if !unsafe { pactfs_mount::isolate_mounts() } {
            return Err(io::Error::other("it may neither mount nor make a user namespace"));
        }
        release_login_mounts(plan.data.as_ref())?;
        let (private, site) = (PathBuf::from(plan.private), plan.site.map(PathBuf::from));
        mount("tmpfs", &private, "tmpfs", HARMLESS, c"mode=700")?;
        site.iter().try_for_each(|site| make_mount_point(site, &private))?;
        Ok(Self { private, site, is_site_covered: false, are_locks_read_only: false, covers: Vec::new() })
    }

    pub fn site(&self) -> io::Result<&Path> {
        self.site.as_deref().ok_or_else(|| io::Error::other("this supervisor has no site path"))
    }

    /// Shows `folder` at the site path.
    pub fn bind(&mut self, folder: &Path) -> io::Result<()> {
        pactfs_mount::bind_mount(folder, self.site()?)?;
        self.is_site_covered = true;
        Ok(())
    }

    /// Mounts a FUSE filesystem at the site path, for the worker to serve. Returns its device and its top folder.
    pub fn mount_fuse(&mut self, for_other_accounts: bool) -> io::Result<Vec<OwnedFd>> {
        let device = File::options().read(true).write(true).open("/dev/fuse");
        let device = device.map_err(|error| io::Error::other(format!("cannot open /dev/fuse: {error}")))?;
        let (number, user, group) = (device.as_raw_fd(), geteuid().as_raw(), getegid().as_raw());
        let others = if for_other_accounts { ",allow_other" } else { "" };
        let options = CString::new(format!("fd={number},rootmode=40000,user_id={user},group_id={group}{others}"))?;
        mount("pactfs", self.site()?, "fuse", HARMLESS | MountFlags::NOATIME, options.as_c_str())?;
        self.is_site_covered = true;
        // Opening it in this way sends no request.
        let top = rustix::fs::open(self.site()?, OFlags::PATH | OFlags::CLOEXEC, Mode::empty())?;
        Ok(vec![device.into(), top])
    }

    /// A script's account is not its submitter's, so it cannot use a folder that the submitter has made among this machine's
    /// locks. Toil's jobs would try, unless they find that they can write nothing there.
    pub fn make_locks_read_only(&mut self, is_wanted: bool) -> io::Result<()> {
        match (self.are_locks_read_only, is_wanted) {
            (false, true) if Path::new(LOCKS).is_dir() => {
                rustix::mount::mount_bind(LOCKS, LOCKS)?;
                rustix::mount::mount_remount(LOCKS, HARMLESS | MountFlags::BIND | MountFlags::RDONLY, "")?;
            }
            (true, false) => unmount(LOCKS, UnmountFlags::DETACH)?,
            _ => return Ok(()),
        }
        self.are_locks_read_only = is_wanted;
        Ok(())
    }

    /// Closes each folder on which a script's submitter had pactfs mounted, unless that leads to the run's own mount.
    pub fn cover_login_mounts(&mut self, batch: &BatchStart) -> io::Result<()> {
        let (site, work) = (batch.mount_point(), self.private.parent().unwrap_or(&self.private));
        // We need these to watch and end the script.
        let (trees, folders) = ([&site, work, "/proc".as_ref(), "/sys".as_ref()], ["/dev", "/etc", LOCKS]);
        let may_hide = |path: &Path| {
            !trees.iter().any(|tree| tree.starts_with(path) || path.starts_with(tree))
                && !folders.iter().any(|folder| Path::new(folder).starts_with(path))
        };
        for path in
            covers::paths_in(&batch.login_mounts).filter(|path| may_hide(path) && !path.starts_with(&batch.site))
        {
            self.covers.extend(Cover::over(&path, may_hide)?);
            if Path::new(&batch.folder).starts_with(&path) {
                return Err(io::Error::other(format!(
                    "its folder is in the mount on {}, but scripts find pactfs only at {}; submit it from there",
                    path.display(),
                    batch.site
                )));
            }
        }
        Ok(())
    }

    /// Takes away what the last command was shown.
    pub fn uncover(&mut self) -> io::Result<()> {
        self.covers.clear();
        if std::mem::take(&mut self.is_site_covered) {
            unmount(self.site()?, UnmountFlags::DETACH)?;
        }
        Ok(())
    }
}

/// Our copy of a mount that the machine does not share would keep its `pactfs mount` from ending when it is unmounted.
fn release_login_mounts(data: &Path) -> io::Result<()> {
    let data_device = device_of(data);
    for mount in pactfs_mounts()? {
        if !mount.follows_machine && Some(&mount.device) != data_device.as_ref() {
            _ = unmount(mount.path, UnmountFlags::DETACH | UnmountFlags::NOFOLLOW);
        }
    }
    Ok(())
}

pub(crate) fn is_in_pactfs_mount(path: &Path) -> io::Result<bool> {
    // A FUSE filesystem has no block device, and so the major number 0.
    let Some(device) = device_of(path).filter(|device| device.starts_with("0:")) else { return Ok(false) };
    Ok(pactfs_mounts()?.iter().any(|mount| mount.device == device))
}

/// From a line of `mountinfo`.
struct ListedMount {
    device: String,
    path: String,
    follows_machine: bool,
}

fn pactfs_mounts() -> io::Result<Vec<ListedMount>> {
    let parse = |line: &str| {
        let (place, _) =
            line.split_once(" - ").filter(|(_, filesystem)| filesystem.split(' ').nth(1) == Some("pactfs"))?;
        let field = |number| place.split(' ').nth(number).map(str::to_owned);
        Some(ListedMount { device: field(2)?, path: field(4)?, follows_machine: place.contains(" master:") })
    };
    Ok(String::from_utf8_lossy(&fs::read("/proc/self/mountinfo")?).lines().filter_map(parse).collect())
}

/// As `mountinfo` writes it. A mount that lies there is not asked, since it may be dead, or somebody else's.
fn device_of(path: &Path) -> Option<String> {
    let found = rustix::fs::statx(CWD, path, AtFlags::STATX_DONT_SYNC, StatxFlags::empty()).ok()?;
    Some(format!("{}:{}", found.stx_dev_major, found.stx_dev_minor))
}

/// It makes the folder on the machine if it may, but never adds a name to the machine's root folder.
fn make_mount_point(site: &Path, private: &Path) -> io::Result<()> {
    let nearest = site.ancestors().find(|path| device_of(path).is_some()).unwrap_or(Path::new("/"));
    if nearest == site || (nearest != "/" && fs::create_dir_all(site).is_ok()) {
        return Ok(());
    }
    add_privately(nearest, site.strip_prefix(nearest).expect("it is an ancestor"), &private.join("stand-in"))
}

/// Covers `folder` with a read-only stand-in, which has a bind mount of each of its entries, and the folder `added` too.
fn add_privately(folder: &Path, added: &Path, stand_in: &Path) -> io::Result<()> {
    fs::create_dir(stand_in)?;
    mount("tmpfs", stand_in, "tmpfs", HARMLESS, c"mode=755")?;
    // One of the entries may hold the stand-in itself.
    mount_change(stand_in, MountPropagationFlags::UNBINDABLE)?;
    for entry in fs::read_dir(folder)? {
        let entry = entry?;
        let (kind, original, copy) = (entry.file_type()?, entry.path(), stand_in.join(entry.file_name()));
        if kind.is_symlink() {
            symlink(fs::read_link(original)?, copy)?;
            continue;
        }
        if kind.is_dir() { fs::create_dir(&copy) } else { fs::write(&copy, "") }?;
        rustix::mount::mount_bind_recursive(original, copy)?;
    }
    fs::create_dir_all(stand_in.join(added))?;
    mount_change(stand_in, MountPropagationFlags::PRIVATE)?;
    rustix::mount::mount_remount(stand_in, HARMLESS | MountFlags::RDONLY, "")?;
    if folder != "/" {
        return Ok(rustix::mount::mount_move(stand_in, folder)?);
    }
    // Under `chroot` no command could make a user namespace, as containers do.
    rustix::process::chdir(stand_in)?;
    rustix::process::pivot_root(".", ".")?;
    Ok(unmount(".", UnmountFlags::DETACH)?)
}
