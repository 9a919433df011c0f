//! Which thread answers a request.
//!
//! One thread receives them all, and most become tasks. But a lone program that streams a file waits for each read or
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
use parking_lot::Mutex;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use tokio::runtime::Handle;

use crate::kernel::KernelRequests;
use crate::transfers::Transfers;

/// How long the receiver stays awake, provided that the last transfer came within that time.
const LINGER_TIME_MAX: Duration = Duration::from_micros(500);

pub struct Dispatch {
    tasks: AsyncAdapter<KernelRequests>,
    transfers: Arc<Transfers>,
    runtime: Handle,
    /// Where requests arrive. It is known only once the session has begun.
    device: Arc<OnceLock<OwnedFd>>,
    /// Each transfer that is under way holds a clone.
    busy: Arc<()>,
    served_at: Mutex<Instant>,
}

impl Dispatch {
    pub fn new(kernel: KernelRequests, device: Arc<OnceLock<OwnedFd>>) -> Self {
        Self {
            transfers: kernel.transfers.clone(),
            tasks: AsyncAdapter::with_runtime(kernel, Handle::current()),
            runtime: Handle::current(),
            device,
            busy: Arc::default(),
            served_at: Mutex::new(Instant::now()),
        }
    }

    fn transfer(&self, work: impl Future<Output = ()> + Send + 'static) {
        let is_alone = Arc::strong_count(&self.busy) == 1 && !self.has_request();
        let is_streaming = self.served_at.lock().elapsed() < LINGER_TIME_MAX;
        let (_entered, mut work) = (self.runtime.enter(), Box::pin(work));
        if !is_alone || work.as_mut().now_or_never().is_none() {
            let busy = self.busy.clone();
            self.runtime.spawn(work.map(|()| drop(busy)));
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
        request: &Request,
        _: INodeNo,
        handle: FileHandle,
        offset: u64,
        size: u32,
        _: OpenFlags,
        owner: Option<LockOwner>,
        reply: ReplyData,
    ) {
        // A read that goes past the page cache is made for some process, and names it.
        let (transfers, reader) = (self.transfers.clone(), owner.map(|_| request.pid()));
        let work = async move {
            match transfers.read(handle, offset..offset + u64::from(size), reader).await {
                Ok((parts, _filling)) => {
                    reply.data_vectored(&Vec::from_iter(parts.iter().map(|part| IoSlice::new(part))))
                }
                Err(fault) => reply.error(fault.into()),
            }
        };
        // The cache is filled ahead of its reader, by several requests at once.
        if reader.is_none() { drop(self.runtime.spawn(work)) } else { self.transfer(work) }
    }

    fn write(
        &self,
        request: &Request,
        _: INodeNo,
        handle: FileHandle,
        offset: u64,
        data: &[u8],
        how: WriteFlags,
        flags: OpenFlags,
        _: Option<LockOwner>,
        reply: ReplyWrite,
    ) {
        let (transfers, bytes, data) = (self.transfers.clone(), data.len() as u32, Bytes::copy_from_slice(data));
        let (thread, heard) = (request.pid(), transfers.hear_of_write(handle, how));
        self.transfer(async move {
            let _heard = heard;
            match transfers.write(handle, offset, data, how, flags, thread).await {
                Ok(()) => reply.written(bytes),
                Err(fault) => reply.error(fault.into()),
            }
        });
    }

    fn release(
        &self,
        request: &Request,
        ino: INodeNo,
        handle: FileHandle,
        flags: OpenFlags,
        owner: Option<LockOwner>,
        flushes: bool,
        reply: ReplyEmpty,
    ) {
        self.transfers.note_closed(handle);
        self.tasks.release(request, ino, handle, flags, owner, flushes, reply);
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
        opendir(ino: INodeNo, flags: OpenFlags, reply: ReplyOpen);
        readdir(ino: INodeNo, handle: FileHandle, offset: u64, reply: ReplyDirectory);
        releasedir(ino: INodeNo, handle: FileHandle, flags: OpenFlags, reply: ReplyEmpty);
        statfs(ino: INodeNo, reply: ReplyStatfs);
    }
}
