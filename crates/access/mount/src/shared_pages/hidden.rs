//! The hidden mount. It is attached to no folder, so only this process can look a name up in it, and it ends with the process.

use std::collections::hash_map::Entry;
use std::ffi::OsStr;
use std::fs::File;
use std::io::{self, IoSlice};
use std::os::fd::{AsRawFd, OwnedFd};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use fuser::*;
use pactfs_types::op::Stat;
use pactfs_types::{InodeId, TxnId};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use rustix::mount::{FsMountFlags, FsOpenFlags, MountAttrFlags, fsconfig_create, fsconfig_set_string, fsmount, fsopen};
use tokio::runtime::Handle;

use super::version::SharedVersion;
use crate::attributes::bare_folder;
use crate::read_ahead::ReadAheadBudget;

const FOREVER: Duration = Duration::from_secs(1 << 30);
/// In an outage a reader finds the end where it was, as any other does.
const LOOK_TIME_MAX: Duration = Duration::from_secs(3);
/// Reads that wait for a dead datanode must not hold up the rest.
const BACKGROUND_REQUESTS_MAX: u16 = 4096;

pub struct HiddenMount {
    pub top: OwnedFd,
    table: Arc<Mutex<Table>>,
}

#[derive(Default)]
struct Table {
    /// Users are kept apart, since a shared page tells that another has read it.
    numbers: FxHashMap<(String, InodeId, TxnId), INodeNo>,
    /// Each with how often the kernel has been told of it. It keeps a file's pages for as long as it remembers that.
    versions: FxHashMap<INodeNo, (Arc<SharedVersion>, u64)>,
    made: u64,
}

struct Requests {
    table: Arc<Mutex<Table>>,
    runtime: Handle,
    budget: Arc<ReadAheadBudget>,
}

impl HiddenMount {
    pub fn get() -> io::Result<&'static Self> {
        static MOUNT: OnceLock<io::Result<HiddenMount>> = OnceLock::new();
        MOUNT.get_or_init(Self::start).as_ref().map_err(|error| io::Error::other(error.to_string()))
    }

    fn start() -> io::Result<Self> {
        let device = File::options().read(true).write(true).open("/dev/fuse")?;
        let (context, number) = (fsopen("fuse", FsOpenFlags::FSOPEN_CLOEXEC)?, device.as_raw_fd().to_string());
        for (key, value) in [("fd", &*number), ("rootmode", "40000"), ("user_id", "0"), ("group_id", "0")] {
            fsconfig_set_string(&context, key, value)?;
        }
        fsconfig_create(&context)?;
        let top = fsmount(&context, FsMountFlags::FSMOUNT_CLOEXEC, MountAttrFlags::MOUNT_ATTR_RDONLY)?;
        let table = Arc::<Mutex<Table>>::default();
        let requests = Requests { table: table.clone(), runtime: Handle::current(), budget: Arc::default() };
        // The kernel's first request is waiting already, so this does not block.
        let session = Session::from_fd(requests, device.into(), SessionACL::All, Config::default())?;
        std::thread::Builder::new().spawn(move || {
            if let Err(error) = session.run() {
                tracing::warn!("the mount of shared pages has failed: {error}");
            }
        })?;
        Ok(Self { top, table })
    }

    /// Its name is its number.
    pub fn version(&self, user: &str, stat: &Stat) -> Arc<SharedVersion> {
        let Table { numbers, versions, made } = &mut *self.table.lock();
        versions.retain(|_, (version, lookups)| *lookups > 0 || Arc::strong_count(version) > 1);
        numbers.retain(|_, number| versions.contains_key(number));
        let number = match numbers.entry((user.to_owned(), stat.inode, stat.changed_by)) {
            Entry::Occupied(known) => *known.get(),
            Entry::Vacant(new) => {
                *made += 1;
                *new.insert(INodeNo(INodeNo::ROOT.0 + *made))
            }
        };
        versions.entry(number).or_insert_with(|| (Arc::new(SharedVersion::new(number, stat.size)), 0)).0.clone()
    }
}

impl Requests {
    fn version(&self, number: INodeNo) -> Option<Arc<SharedVersion>> {
        self.table.lock().versions.get(&number).map(|(version, _)| version.clone())
    }
}

fn attributes(version: &SharedVersion) -> FileAttr {
    FileAttr { kind: FileType::RegularFile, size: version.size, ..bare_folder(version.number, 0o500) }
}

impl Filesystem for Requests {
    fn init(&mut self, _: &Request, config: &mut KernelConfig) -> io::Result<()> {
        _ = config.set_max_background(BACKGROUND_REQUESTS_MAX);
        Ok(())
    }

    fn lookup(&self, _: &Request, _: INodeNo, name: &OsStr, reply: ReplyEntry) {
        let (mut table, number) = (self.table.lock(), name.to_str().and_then(|name| name.parse().ok()));
        let Some((version, lookups)) = number.and_then(|number| table.versions.get_mut(&INodeNo(number))) else {
            return reply.error(Errno::ENOENT);
        };
        *lookups += 1;
        reply.entry_with_ttls(&Duration::ZERO, &FOREVER, &attributes(version), Generation(0));
    }

    fn forget(&self, _: &Request, number: INodeNo, forgotten: u64) {
        self.table
            .lock()
            .versions
            .entry(number)
            .and_modify(|(_, lookups)| *lookups = lookups.saturating_sub(forgotten));
    }

    /// The kernel asks with a handle for a read that reaches the end, which a reader must not take for the end of a longer file.
    fn getattr(&self, _: &Request, number: INodeNo, handle: Option<FileHandle>, reply: ReplyAttr) {
        let Some(version) = self.version(number) else { return reply.attr(&FOREVER, &bare_folder(number, 0o500)) };
        self.runtime.spawn(async move {
            let look = || tokio::time::timeout(LOOK_TIME_MAX, tokio::spawn(version.clone().is_outgrown()));
            if handle.is_some() && matches!(look().await, Ok(Ok(true))) {
                reply.error(Errno::ESTALE);
            } else {
                reply.attr(&Duration::ZERO, &attributes(&version));
            }
        });
    }

    fn open(&self, _: &Request, number: INodeNo, _: OpenFlags, _: bool, reply: ReplyOpen) {
        let Some(version) = self.version(number) else { return reply.error(Errno::ESTALE) };
        version.open();
        reply.opened(FileHandle(0), FopenFlags::FOPEN_KEEP_CACHE | FopenFlags::FOPEN_NOFLUSH);
    }

    fn release(
        &self,
        _: &Request,
        number: INodeNo,
        _: FileHandle,
        _: OpenFlags,
        _: Option<LockOwner>,
        _: bool,
        reply: ReplyEmpty,
    ) {
        let _entered = self.runtime.enter();
        self.version(number).inspect(|version| version.release());
        reply.ok();
    }

    fn read(
        &self,
        _: &Request,
        number: INodeNo,
        _: FileHandle,
        offset: u64,
        size: u32,
        _: OpenFlags,
        _: Option<LockOwner>,
        reply: ReplyData,
    ) {
        let (Some(version), budget) = (self.version(number), self.budget.clone()) else {
            return reply.error(Errno::ESTALE);
        };
        self.runtime.spawn(async move {
            match version.read_for_kernel(offset..offset + u64::from(size), &budget).await {
                Ok(parts) => reply.data_vectored(&Vec::from_iter(parts.iter().map(|part| IoSlice::new(part)))),
                Err(fault) => reply.error(fault.into()),
            }
        });
    }
}
