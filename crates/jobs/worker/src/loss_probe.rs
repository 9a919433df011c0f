//! Asking a disk whether it has lost a write, without flushing it.
//!
//! `syncfs` reports lost writes, but it first writes every dirty page of the disk, whoever that belongs to. A page that is
//! still dirty cannot have been lost, so only the report is wanted. An overlay that is mounted `volatile` gives just that:
//! its `fsync` writes nothing, and fails once the filesystem beneath it has failed any writeback. A *probe* is such an
//! overlay. It is empty, is attached nowhere, and leaves no folder behind.

use std::collections::HashMap;
use std::hash::{BuildHasher, RandomState};
use std::io;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustix::fs::{AtFlags, Mode, OFlags};
use rustix::io::Errno;
use rustix::mount::{
    FsMountFlags, FsOpenFlags, MountAttrFlags, fsconfig_create, fsconfig_set_flag, fsconfig_set_string,
};

const FOLDER: OFlags = OFlags::DIRECTORY.union(OFlags::NOFOLLOW).union(OFlags::CLOEXEC);
const LAYERS: [&str; 3] = ["lowerdir", "upperdir", "workdir"];
/// A disk that took no probe may only have been full.
const RETRY_GAP: Duration = Duration::from_secs(60);

pub(crate) struct LossProbe(pub OwnedFd);

/// This process's probes, by device. A disk that has none has the time of the last try.
#[derive(Default)]
pub(crate) struct LossProbes(Mutex<HashMap<u64, Result<Arc<LossProbe>, Instant>>>);

impl LossProbes {
    /// A probe of that folder's disk which has seen no loss so far. If a new one is needed, it is made in the folder.
    ///
    /// There is none without the right to mount, before Linux 5.11, or on a filesystem that cannot hold an overlay. It blocks.
    pub fn for_disk_of(&self, folder: BorrowedFd) -> Option<Arc<LossProbe>> {
        let (device, mut probes) = (rustix::fs::fstat(folder).ok()?.st_dev, self.0.lock());
        match probes.get(&device) {
            Some(Ok(probe)) if probe.check().is_ok() => return Some(probe.clone()),
            Some(Err(tried)) if tried.elapsed() < RETRY_GAP => return None,
            _ => {}
        }
        let made = LossProbe::open(folder).or_else(|error| match Errno::from_io_error(&error) {
            // The kernel makes no probe while the disk has an earlier loss of which nobody has been told.
            Some(Errno::IO) => {
                _ = rustix::fs::syncfs(folder);
                LossProbe::open(folder)
            }
            _ => Err(error),
        });
        let made =
            made.inspect_err(|error| tracing::debug!(%error, "a scratch disk will be flushed to find lost writes"));
        probes.entry(device).insert_entry(made.map(Arc::new).map_err(|_| Instant::now())).get().clone().ok()
    }
}

impl LossProbe {
    /// Fails if the disk has lost a write since this probe was made, and from then on. It does not block.
    pub fn check(&self) -> io::Result<()> {
        Ok(rustix::fs::fsync(&self.0)?)
    }

    /// We may be root, and `parent` a user's. So the layers are in a new folder that only we can change, and no path is used.
    fn open(parent: BorrowedFd) -> io::Result<Self> {
        let overlay = rustix::mount::fsopen("overlay", FsOpenFlags::FSOPEN_CLOEXEC)?;
        let name = format!(".pactfs-probe-{:x}", RandomState::new().hash_one(()));
        rustix::fs::mkdirat(parent, &name, Mode::RWXU)?;
        let made = rustix::fs::openat(parent, &name, FOLDER, Mode::empty()).map_err(Into::into).and_then(|top| {
            let stat = rustix::fs::fstat(&top)?;
            if stat.st_uid != rustix::process::geteuid().as_raw() || stat.st_mode & 0o077 != 0 {
                return Err(io::Error::other("its folder was replaced"));
            }
            let made = Self::mount(&overlay, &top);
            // The overlay goes on working without them.
            _ = rustix::fs::unlinkat(&top, "workdir/work/incompat/volatile/dirty", AtFlags::empty());
            let kernels_own = ["workdir/work/incompat/volatile", "workdir/work/incompat", "workdir/work"];
            kernels_own
                .iter()
                .chain(&LAYERS)
                .for_each(|name| _ = rustix::fs::unlinkat(&top, *name, AtFlags::REMOVEDIR));
            made
        });
        _ = rustix::fs::unlinkat(parent, &name, AtFlags::REMOVEDIR);
        made
    }

    fn mount(overlay: &OwnedFd, top: &OwnedFd) -> io::Result<Self> {
        for layer in LAYERS {
            rustix::fs::mkdirat(top, layer, Mode::RWXU)?;
            fsconfig_set_string(overlay, layer, format!("/proc/self/fd/{}/{layer}", top.as_raw_fd()))?;
        }
        // Linux 5.10 has `volatile`, but its `fsync` never fails. It lacks the other flag, and so refuses this mount.
        ["volatile", "userxattr"].into_iter().try_for_each(|flag| fsconfig_set_flag(overlay, flag))?;
        fsconfig_create(overlay)?;
        let mount = rustix::mount::fsmount(overlay, FsMountFlags::FSMOUNT_CLOEXEC, MountAttrFlags::empty())?;
        // The kernel mounts it read-only if it could not make its own folders, and then watches nothing.
        if rustix::fs::fstatvfs(&mount)?.f_flag.contains(rustix::fs::StatVfsMountFlags::RDONLY) {
            return Err(Errno::ROFS.into());
        }
        Ok(Self(rustix::fs::openat(mount.as_fd(), ".", FOLDER, Mode::empty())?))
    }
}
