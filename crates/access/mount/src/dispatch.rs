//! Which thread answers a request.
//!
//! One thread receives them all, and most become tasks. But a lone program that streams a file waits for each
//! write, and waking a thread takes about as long as serving one. So the receiver serves those itself if it can do so
//! without waiting, and stays awake for the next.

use std::ffi::OsStr;
use std::io::{self, IoSlice};
use std::os::fd::OwnedFd;
use std::path::Path;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use bytes::Bytes;
use fuser::asynchronous::AsyncAdapter;
use fuser::*;
use futures::FutureExt;
use nix::libc::O_APPEND;
use pactfs_types::open_files::LockKind;
use parking_lot::Mutex;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use tokio::runtime::Handle;

use crate::door::DOOR_HANDLE;
use crate::kernel::KernelRequests;
use crate::locks::{Locking, WHOLE_FILE};
use crate::tree::Tree;
use crate::writing::Edit;

/// How long the receiver stays awake, provided that the last transfer came within that time.
const LINGER_TIME_MAX: Duration = Duration::from_micros(500);

pub struct Dispatch {
    tasks: AsyncAdapter<KernelRequests>,
    tree: Arc<Tree>,
    runtime: Handle,
    /// Where requests arrive. It is known only once the session has begun.
    device: Arc<OnceLock<OwnedFd>>,
    served_at: Mutex<Instant>,
}

impl Dispatch {
    pub fn new(kernel: KernelRequests, device: Arc<OnceLock<OwnedFd>>) -> Self {
        Self {
            tree: kernel.tree.clone(),
            tasks: AsyncAdapter::with_runtime(kernel, Handle::current()),
            runtime: Handle::current(),
            device,
            served_at: Mutex::new(Instant::now()),
        }
    }

    /// It is polled here first, so that edits are taken in the order of their requests.
    fn transfer(&self, work: impl Future<Output = ()> + Send + 'static) {
        let is_streaming = self.served_at.lock().elapsed() < LINGER_TIME_MAX;
        let (_entered, mut work) = (self.runtime.enter(), Box::pin(work));
        if work.as_mut().now_or_never().is_none() {
            self.runtime.spawn(work);
            return;
        }
        let served_at = Instant::now();
        *self.served_at.lock() = served_at;
        while is_streaming && served_at.elapsed() < LINGER_TIME_MAX && !self.has_request() {}
    }

    fn has_request(&self) -> bool {
        let is_ready = |device| poll(&mut [PollFd::new(device, PollFlags::IN)], Some(&Timespec::default())) != Ok(0);
        self.device.get().is_none_or(is_ready)
    }
}

/// Every request that [`KernelRequests`] answers must be listed.
macro_rules! as_tasks {
    ($($request:ident($($argument:ident: $type:ty),*);)*) => {
        $(fn $request(&self, request: &Request, $($argument: $type),*) {
            self.tasks.$request(request, $($argument),*)
        })*
    };
}

impl Filesystem for Dispatch {
    fn init(&mut self, request: &Request, config: &mut KernelConfig) -> io::Result<()> {
        self.tasks.init(request, config)
    }

    fn destroy(&self) {
        self.tasks.destroy();
    }

    fn interrupt(&self, request: &Request, interrupted: RequestId) -> Result<(), Errno> {
        self.tasks.interrupt(request, interrupted)
    }

    fn read(
        &self,
        _: &Request,
        _: INodeNo,
        handle: FileHandle,
        offset: u64,
        size: u32,
        _: OpenFlags,
        _: Option<LockOwner>,
        reply: ReplyData,
    ) {
        let (tree, file) = (self.tree.clone(), self.tree.file(handle));
        self.runtime.spawn(async move {
            match async { tree.read(&*file?, offset..offset + u64::from(size)).await }.await {
                Ok(parts) => reply.data_vectored(&Vec::from_iter(parts.iter().map(|part| IoSlice::new(part)))),
                Err(fault) => reply.error(fault.into()),
            }
        });
    }

    fn write(
        &self,
        request: &Request,
        ino: INodeNo,
        handle: FileHandle,
        offset: u64,
        data: &[u8],
        how: WriteFlags,
        flags: OpenFlags,
        _: Option<LockOwner>,
        reply: ReplyWrite,
    ) {
        let (tree, bytes, thread) = (self.tree.clone(), data.len() as u32, request.pid());
        if handle == DOOR_HANDLE {
            let is_moving = tree.node(ino).is_ok_and(|node| node.state.lock().shift_size(offset + u64::from(bytes)));
            return if is_moving { reply.written(bytes) } else { reply.error(Errno::ESTALE) };
        }
        let (file, data) = (tree.file(handle), Bytes::copy_from_slice(data));
        let edit = match how.contains(WriteFlags::FUSE_WRITE_CACHE) {
            true => Edit::WriteBack { offset, data },
            false => Edit::Write { offset, data, appends: flags.0 & O_APPEND != 0, thread },
        };
        self.transfer(async move {
            match async { tree.edit(&*file?, edit).await }.await {
                Ok(()) => reply.written(bytes),
                Err(fault) => reply.error(fault.into()),
            }
        });
    }

    /// `close` has returned already, so whatever request comes next must find the file closed.
    fn release(
        &self,
        _: &Request,
        _: INodeNo,
        handle: FileHandle,
        _: OpenFlags,
        owner: Option<LockOwner>,
        _: bool,
        reply: ReplyEmpty,
    ) {
        let (tree, Ok(file)) = (self.tree.clone(), self.tree.detach(handle)) else { return reply.ok() };
        let of_fcntl = file.lock_owners().into_iter().map(|owner| (LockKind::Fcntl, owner));
        let owners = Vec::from_iter(of_fcntl.chain(owner.map(|owner| (LockKind::Flock, owner))));
        let releasing = (!owners.is_empty()).then(|| file.node.shared.locks.releasing.subscribe());
        // The kernel may forget the node now, and its locks must not go with it.
        tree.nodes.lock().keep(file.node.number);
        reply.ok();
        self.runtime.spawn(async move {
            tree.release(&file).await;
            for (kind, owner) in owners {
                _ = tree.unlock(&Locking { file: &file, owner, kind, range: WHOLE_FILE }).await;
            }
            drop(releasing);
            tree.give_back(&file.node);
        });
    }

    as_tasks! {
        lookup(parent: INodeNo, name: &OsStr, reply: ReplyEntry);
        forget(ino: INodeNo, lookups: u64);
        batch_forget(forgets: &[Forget]);
        getattr(ino: INodeNo, handle: Option<FileHandle>, reply: ReplyAttr);
        setattr(ino: INodeNo, asked: SetAttr, handle: Option<FileHandle>, kills_set_id: bool, reply: ReplyAttr);
        access(ino: INodeNo, mask: AccessFlags, reply: ReplyEmpty);
        readlink(ino: INodeNo, reply: ReplyData);
        mkdir(parent: INodeNo, name: &OsStr, mode: Mode, umask: Mode, owner: Owner, labels: &[SecurityContext<'_>],
            reply: ReplyEntry);
        mknod(parent: INodeNo, name: &OsStr, kind: FileType, mode: Mode, umask: Mode, device: u32, owner: Owner,
            labels: &[SecurityContext<'_>], reply: ReplyEntry);
        symlink(parent: INodeNo, name: &OsStr, target: &Path, owner: Owner, labels: &[SecurityContext<'_>],
            reply: ReplyEntry);
        link(ino: INodeNo, parent: INodeNo, name: &OsStr, reply: ReplyEntry);
        create(parent: INodeNo, name: &OsStr, mode: Mode, umask: Mode, flags: OpenFlags, kills_set_id: bool,
            owner: Owner, labels: &[SecurityContext<'_>], reply: ReplyCreate);
        unlink(parent: INodeNo, name: &OsStr, reply: ReplyEmpty);
        rmdir(parent: INodeNo, name: &OsStr, reply: ReplyEmpty);
        rename(parent: INodeNo, name: &OsStr, new_parent: INodeNo, new_name: &OsStr, flags: RenameFlags,
            owner: Option<Owner>, reply: ReplyEmpty);
        open(ino: INodeNo, flags: OpenFlags, kills_set_id: bool, reply: ReplyOpen);
        flush(ino: INodeNo, handle: FileHandle, owner: LockOwner, reply: ReplyEmpty);
        fsync(ino: INodeNo, handle: FileHandle, data_only: bool, reply: ReplyEmpty);
        fallocate(ino: INodeNo, handle: FileHandle, offset: u64, length: u64, how: FallocateFlags, reply: ReplyEmpty);
        copy_file_range(from: INodeNo, source: FileHandle, start: u64, to: INodeNo, target: FileHandle, offset: u64,
            length: u64, flags: CopyFileRangeFlags, reply: ReplyCopyFileRange);
        getlk(ino: INodeNo, handle: FileHandle, owner: LockOwner, start: u64, end: u64, how: LockType, reply: ReplyLock);
        setlk(ino: INodeNo, handle: FileHandle, owner: LockOwner, start: u64, end: u64, how: LockType, process: u32,
            waits: bool, reply: ReplyEmpty);
        flock(ino: INodeNo, handle: FileHandle, owner: LockOwner, how: LockType, process: u32, waits: bool,
            reply: ReplyEmpty);
        getxattr(ino: INodeNo, name: &OsStr, size: u32, reply: ReplyXattr);
        listxattr(ino: INodeNo, size: u32, reply: ReplyXattr);
        setxattr(ino: INodeNo, name: &OsStr, value: &[u8], flags: XattrFlags, position: u32, kills_set_id: bool,
            reply: ReplyEmpty);
        removexattr(ino: INodeNo, name: &OsStr, reply: ReplyEmpty);
        opendir(ino: INodeNo, flags: OpenFlags, reply: ReplyOpen);
        readdir(ino: INodeNo, handle: FileHandle, offset: u64, reply: ReplyDirectory);
        releasedir(ino: INodeNo, handle: FileHandle, flags: OpenFlags, reply: ReplyEmpty);
        statfs(ino: INodeNo, reply: ReplyStatfs);
    }
}
