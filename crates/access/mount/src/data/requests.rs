//! FUSE's requests of a data mount. What can be answered without waiting is answered by the thread that received it.
//!
//! Nothing in a view ever changes, so the kernel may keep all that it is told, but for the names of files.

use std::ffi::OsStr;
use std::io::{self, IoSlice};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use fuser::*;
use futures::FutureExt;
use pactfs_types::op::Entry;
use pactfs_types::{Error, FsPath};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::runtime::Handle;

use super::shared_file::SharedFile;
use super::table::{NodeBody, ViewNodes};
use super::view::SnapshotView;
use crate::attributes::{TRANSFER_BYTES, file_type};
use crate::fault::{FuseError, Result};
use crate::nodes::{Name, join, usual_number};
use crate::read_ahead::{KERNEL_AHEAD_BYTES, ReadAheadBudget};

const FOREVER: Duration = Duration::from_secs(1 << 30);
/// Over all of a worker's tasks. Those that wait for a dead datanode must not hold up the rest.
const BACKGROUND_REQUESTS_MAX: u16 = 4096;
/// For each view. Each holds a page of names in the worker's memory.
const OPEN_FOLDERS_MAX: usize = 1024;

type Listing = Arc<tokio::sync::Mutex<ListingPage>>;

/// The part of an open folder that was read last. No more is kept, since a task could open a huge folder many times.
#[derive(Default)]
struct ListingPage {
    /// How many names come before it.
    start: usize,
    entries: Vec<Entry>,
    is_last: bool,
}

impl ListingPage {
    async fn entry(&mut self, view: &Arc<SnapshotView>, folder: &FsPath, index: usize) -> Result<Option<&Entry>> {
        if index < self.start {
            *self = Self::default();
        }
        while !self.is_last && index >= self.start + self.entries.len() {
            let (entries, more) = view.list(folder, self.entries.last().map(|last| last.name.clone())).await?;
            *self = Self { start: self.start + self.entries.len(), entries, is_last: !more };
        }
        Ok(self.entries.get(index - self.start))
    }
}

pub struct DataRequests {
    table: Arc<Mutex<ViewNodes>>,
    runtime: Handle,
    budget: ReadAheadBudget,
    /// Each with its view.
    listings: Mutex<FxHashMap<FileHandle, (Arc<SnapshotView>, Listing)>>,
    folders_opened: AtomicU64,
}

impl DataRequests {
    pub fn new(table: Arc<Mutex<ViewNodes>>, runtime: Handle) -> Self {
        Self {
            table,
            runtime,
            budget: ReadAheadBudget::default(),
            listings: Mutex::default(),
            folders_opened: 0.into(),
        }
    }

    fn answer(&self, work: impl Future<Output = ()> + Send + 'static) {
        let (_entered, mut work) = (self.runtime.enter(), Box::pin(work));
        if work.as_mut().now_or_never().is_none() {
            self.runtime.spawn(work);
        }
    }

    fn file(&self, number: INodeNo) -> Result<Arc<SharedFile>> {
        let NodeBody::File(file) = self.table.lock().body(number)? else { return Err(FuseError(Errno::EISDIR)) };
        Ok(file)
    }
}

fn reply_within(size: u32, text: &str, reply: ReplyXattr) {
    match size as usize {
        0 => reply.size(text.len() as u32),
        room if room < text.len() => reply.error(Errno::ERANGE),
        _ => reply.data(text.as_bytes()),
    }
}

async fn look_up(table: &Mutex<ViewNodes>, name: Name, thread: u32) -> Result<FileAttr> {
    if name.folder == INodeNo::ROOT {
        return table.lock().top(&name.name).ok_or(FuseError(Errno::ENOENT));
    }
    let NodeBody::Folder(view, folder) = table.lock().body(name.folder)? else { return Err(FuseError(Errno::ENOTDIR)) };
    let path = join(&folder, &name.name)?;
    let found = view.find(&path).await?;
    let (pin, is_logged) = (found.pin.clone(), found.is_logged);
    let (attributes, body) = table.lock().remember(&view, path.clone(), found)?;
    if let NodeBody::File(file) = body {
        file.note_lookup(&view, pin, &path, is_logged, thread);
    }
    Ok(attributes)
}

/// Adds names from `offset` on, until `reply` is full.
async fn list(
    body: Result<NodeBody>,
    number: INodeNo,
    listing: Option<Listing>,
    offset: u64,
    reply: &mut ReplyDirectory,
) -> Result<()> {
    let (NodeBody::Folder(view, folder), Some(listing)) = (body?, listing) else {
        return Err(FuseError(Errno::ENOTDIR));
    };
    let (mut page, dots) = (listing.lock().await, [".", ".."]);
    for place in offset as usize.. {
        let (name, number, kind) = match place.checked_sub(dots.len()) {
            None => (dots[place], number, FileType::Directory),
            Some(index) => match page.entry(&view, &folder, index).await? {
                Some(entry) => (entry.name.as_str(), usual_number(entry.inode), file_type(entry.kind)),
                None => break,
            },
        };
        if reply.add(number, place as u64 + 1, kind, name) {
            break;
        }
    }
    Ok(())
}

impl Filesystem for DataRequests {
    fn init(&mut self, _: &Request, config: &mut KernelConfig) -> io::Result<()> {
        _ = config.add_capabilities(InitFlags::FUSE_PARALLEL_DIROPS);
        _ = config.set_max_write(TRANSFER_BYTES);
        _ = config.set_max_readahead(KERNEL_AHEAD_BYTES);
        _ = config.set_max_background(BACKGROUND_REQUESTS_MAX);
        Ok(())
    }

    fn lookup(&self, request: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEntry) {
        let (table, name, thread) = (self.table.clone(), Name::new(parent, name), request.pid());
        self.answer(async move {
            match async { look_up(&table, name?, thread).await }.await {
                Ok(found) => {
                    let name_time = if found.kind == FileType::RegularFile { Duration::ZERO } else { FOREVER };
                    reply.entry_with_ttls(&FOREVER, &name_time, &found, Generation(0));
                }
                Err(fault) => reply.error(fault.into()),
            }
        });
    }

    fn forget(&self, _: &Request, number: INodeNo, lookups: u64) {
        self.table.lock().forget(number, lookups);
    }

    fn getattr(&self, _: &Request, number: INodeNo, _: Option<FileHandle>, reply: ReplyAttr) {
        match self.table.lock().attributes(number) {
            Ok(attributes) => reply.attr(&FOREVER, &attributes),
            Err(fault) => reply.error(fault.into()),
        }
    }

    fn getxattr(&self, _: &Request, number: INodeNo, name: &OsStr, size: u32, reply: ReplyXattr) {
        let attributes = self.table.lock().extended_attributes(number);
        match attributes.into_iter().find(|(its_name, _)| name == *its_name) {
            None => reply.error(Errno::ENODATA),
            Some((_, value)) => reply_within(size, &value, reply),
        }
    }

    fn listxattr(&self, _: &Request, number: INodeNo, size: u32, reply: ReplyXattr) {
        let attributes = self.table.lock().extended_attributes(number);
        reply_within(size, &String::from_iter(attributes.iter().map(|(name, _)| format!("{name}\0"))), reply);
    }

    fn readlink(&self, _: &Request, number: INodeNo, reply: ReplyData) {
        let Ok(NodeBody::Link(view, path, stat)) = self.table.lock().body(number) else {
            return reply.error(Errno::ESTALE);
        };
        let Some(target) = stat.target else { return reply.error(Errno::EACCES) };
        reply.data(&view.links.shown_target(&view.top, view.owns_all, &path, &target));
    }

    fn open(&self, request: &Request, number: INodeNo, _: OpenFlags, _: bool, reply: ReplyOpen) {
        let (file, account, thread) = (self.file(number), request.uid(), request.pid());
        self.answer(async move {
            match async { file?.open(account.ok_or(FuseError(Errno::EACCES))?, thread).await }.await {
                Ok(()) => reply.opened(FileHandle(0), FopenFlags::FOPEN_KEEP_CACHE | FopenFlags::FOPEN_NOFLUSH),
                Err(fault) => reply.error(fault.into()),
            }
        });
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
        let _entered = self.runtime.enter();
        let read = self.file(number).map(|file| file.read(offset..offset + u64::from(size), &self.budget));
        self.answer(async move {
            match async { read?.await }.await {
                Ok(parts) => reply.data_vectored(&Vec::from_iter(parts.iter().map(|part| IoSlice::new(part)))),
                Err(fault) => reply.error(fault.into()),
            }
        });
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
        self.file(number).iter().for_each(|file| file.release());
        reply.ok();
    }

    fn opendir(&self, _: &Request, number: INodeNo, _: OpenFlags, reply: ReplyOpen) {
        let handle = FileHandle(self.folders_opened.fetch_add(1, Ordering::Relaxed));
        let body = self.table.lock().body(number);
        if let Ok(NodeBody::Folder(view, _)) = body {
            let mut listings = self.listings.lock();
            if listings.values().filter(|(opener, _)| Arc::ptr_eq(opener, &view)).count() >= OPEN_FOLDERS_MAX {
                // A glob would take the error for an empty folder.
                view.fail(Error::invalid(format!("a task may have {OPEN_FOLDERS_MAX} folders of `data` open at once")));
                return reply.error(Errno::EMFILE);
            }
            listings.insert(handle, (view, Listing::default()));
        }
        reply.opened(handle, FopenFlags::FOPEN_CACHE_DIR | FopenFlags::FOPEN_KEEP_CACHE);
    }

    fn readdir(&self, _: &Request, number: INodeNo, handle: FileHandle, offset: u64, mut reply: ReplyDirectory) {
        if number == INodeNo::ROOT {
            // Whoever walks the worker's folder must not wander into the cluster.
            return reply.ok();
        }
        let (body, listing) =
            (self.table.lock().body(number), self.listings.lock().get(&handle).map(|(_, listing)| listing.clone()));
        self.answer(async move {
            match list(body, number, listing, offset, &mut reply).await {
                Ok(()) => reply.ok(),
                Err(fault) => reply.error(fault.into()),
            }
        });
    }

    fn releasedir(&self, _: &Request, _: INodeNo, handle: FileHandle, _: OpenFlags, reply: ReplyEmpty) {
        self.listings.lock().remove(&handle);
        reply.ok();
    }
}
