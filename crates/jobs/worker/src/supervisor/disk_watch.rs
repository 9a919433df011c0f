//! Noticing that a disk was full while a command wrote to it.
//!
//! Nobody is told of another process's `ENOSPC`, and a shell drops the status of `>(sort)`. A program that meets a full disk
//! often removes its files, so a look at the end proves nothing either. So a disk counts as full once it is down to a margin, and
//! is looked at so often that no writer can cross that margin between two looks.
//!
//! One command that fills a disk should not stop all others. So a folder to which nothing is written has a far smaller margin,
//! which is only for making a first file there.

use std::fs::{self, File};
use std::os::fd::OwnedFd;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use rustix::fs::inotify::{self, CreateFlags, WatchFlags};
use rustix::fs::{Mode, OFlags};

use super::launch::Launch;
use super::limits::Excess;
use super::namespace::is_in_pactfs_mount;
use crate::units::mib;

const MARGIN_BYTES_MAX: u64 = 64 << 20;
/// A small disk's margin is this part of it.
const MARGINS_PER_DISK: u64 = 32;
const UNUSED_MARGIN_BYTES: u64 = 256 << 10;
const FILLED_BYTES_PER_MS_MAX: u64 = 8 << 20;
const LOOK_GAP_MIN: Duration = Duration::from_millis(2);
/// `fallocate` takes any amount at once.
const LOOK_GAP_MAX: Duration = Duration::from_millis(100);

pub(super) struct DiskWatch {
    folders: Vec<WatchedFolder>,
    /// The most time that may pass before the next look.
    pub gap: Duration,
}

struct WatchedFolder {
    path: PathBuf,
    /// Its time of modification, while the command is not known to write there. One that only fills a pipe needs no disk.
    unused_since: Option<SystemTime>,
    /// Tells of writes to files with no name, which change no folder's time. It is made once the disk is down to its margin.
    writes: Option<OwnedFd>,
}

impl DiskWatch {
    /// Call it before the command starts.
    pub fn new(launch: &Launch) -> Self {
        let mut folders = Vec::new();
        if launch.batch.is_some() {
            // Its own mount reports its failures itself.
            let temporary = Some(launch.scripts_tmp()).filter(|path| !is_in_pactfs_mount(path).unwrap_or(true));
            folders.extend(
                [(&launch.folder).into()]
                    .into_iter()
                    .chain(temporary)
                    .map(|it| WatchedFolder::new(PathBuf::clone(&it), !it.starts_with(&launch.folder))),
            );
        } else {
            let temporary = launch.variable("TMPDIR").unwrap_or("/tmp".as_ref());
            let has_files = fs::read_dir(&launch.folder).is_ok_and(|mut entries| entries.next().is_some());
            folders.push(WatchedFolder::new((&launch.folder).into(), has_files || !launch.outputs.is_empty()));
            folders.push(WatchedFolder::new(temporary.into(), temporary != launch.folder));
        }
        Self { folders, gap: LOOK_GAP_MIN }
    }

    /// A folder on the disk of its `TMPDIR`, unless that is the disk of its own folder. The command may have yet to make its `TMPDIR`.
    pub fn open_other(&self) -> Option<File> {
        let [own, temporary] = &self.folders[..] else { return None };
        let device = |path: &Path| fs::metadata(path).ok().map(|it| it.dev());
        let path = own.path.join(&temporary.path);
        let (path, its_device) = path.ancestors().find_map(|path| Some((path, device(path)?)))?;
        if Some(its_device) == device(&own.path) || is_in_pactfs_mount(path).unwrap_or(true) {
            return None;
        }
        rustix::fs::open(path, OFlags::DIRECTORY | OFlags::CLOEXEC, Mode::empty()).ok().map(File::from)
    }

    pub fn look(&mut self) -> Result<(), Excess> {
        self.gap = Duration::MAX;
        for folder in &mut self.folders {
            let Ok(disk) = rustix::fs::statvfs(&folder.path) else { continue };
            let margin = MARGIN_BYTES_MAX.min(disk.f_blocks.saturating_mul(disk.f_frsize) / MARGINS_PER_DISK);
            let free = disk.f_bavail.saturating_mul(disk.f_frsize);
            let lacks_inodes = disk.f_files > 0 && disk.f_favail == 0;
            if lacks_inodes || (free < margin && (free < UNUSED_MARGIN_BYTES || folder.may_be_used())) {
                let left = if lacks_inodes { "no inode".to_owned() } else { mib(free) };
                let path = folder.path.display();
                return Err(Excess::FullDisk(format!(
                    "met a full disk, so its files may be incomplete: {left} was left for {path}"
                )));
            }
            if folder.has_had_writes() {
                let path = folder.path.display();
                return Err(Excess::FullDisk(format!("met a full disk, so its files in {path} may be incomplete")));
            }
            if free >= margin {
                folder.writes = None;
            }
            let filling = Duration::from_millis(free / FILLED_BYTES_PER_MS_MAX);
            self.gap = self.gap.min(if margin == 0 { LOOK_GAP_MAX } else { filling.clamp(LOOK_GAP_MIN, LOOK_GAP_MAX) });
        }
        Ok(())
    }
}

impl WatchedFolder {
    fn new(path: PathBuf, is_used: bool) -> Self {
        let folder = Self { path, unused_since: None, writes: None };
        Self { unused_since: folder.modified().filter(|_| !is_used), ..folder }
    }

    fn modified(&self) -> Option<SystemTime> {
        fs::metadata(&self.path).and_then(|folder| folder.modified()).ok()
    }

    fn may_be_used(&mut self) -> bool {
        if self.unused_since.is_none() || self.unused_since != self.modified() {
            return true;
        }
        if self.writes.is_none() {
            let watch = inotify::init(CreateFlags::CLOEXEC | CreateFlags::NONBLOCK).ok();
            self.writes = watch.filter(|watch| inotify::add_watch(watch, &self.path, WatchFlags::MODIFY).is_ok());
        }
        self.writes.is_none()
    }

    /// Whether it has been written to since its disk was found to be full. There may be room again by now.
    fn has_had_writes(&self) -> bool {
        self.writes.as_ref().is_some_and(|writes| rustix::io::ioctl_fionread(writes) != Ok(0))
    }
}
