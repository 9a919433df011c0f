//! Which thread answers a request.
//!
//! One thread receives them all. A program waits for each answer, and waking a thread takes longer than giving most. So the
//! receiver begins each request itself, and makes it a task only when it has to wait. If it has answered one, it stays awake a
//! little for the next. Whatever would keep it busy for long must yield first.

use std::ffi::OsStr;
use std::io::{self, IoSlice};
use std::ops::RangeInclusive;
use std::os::fd::OwnedFd;
use std::path::Path;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use bytes::Bytes;
use fuser::*;
use futures::FutureExt;
use nix::libc::{O_APPEND, O_DIRECT};
use pactfs_types::open_files::LockKind;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use tokio::runtime::Handle;
use tokio::sync::Notify;

use crate::attributes::NewMode;
use crate::call::{Call, QUICK_COPY_BYTES_MAX, yield_before_copying};
use crate::door::DOOR_HANDLE;
use crate::kernel::{KernelEntry, KernelRequests, OPENED, Opened};
use crate::locks::{Locking, WHOLE_FILE};
use crate::shared_pages::send_opened;
use crate::snapshots::is_past;
use crate::tree::Tree;
use crate::writing::Edit;

/// How long the receiver stays awake after an answer, which is about what it would cost to wake it.
const LINGER_TIME: Duration = Duration::from_micros(60);
/// The same after a write, provided that the one before came within that time.
const STREAM_LINGER_TIME: Duration = Duration::from_micros(500);
/// Reads that the receiver copies itself only while no other request waits. A stream comes in such pieces, since the kernel
/// reads 128 KiB ahead, or twice that after `POSIX_FADV_SEQUENTIAL`. To hand each to another thread slows it by a third.
const LONE_READ_BYTES: RangeInclusive<usize> = QUICK_COPY_BYTES_MAX + 1..=256 << 10;

/// Adaptive spinning. On a machine with no idle core the program cannot run while we spin, so its request never comes.
#[derive(Default)]
struct Lingering {
    /// How many more times it has been in vain than not, within bounds.
    misses: u32,
    skipped: u32,
}

impl Lingering {
    const MISSES_MAX: u32 = 8;
    const SKIPPED_MAX: u32 = 64;

    fn is_worth_trying(&mut self) -> bool {
        self.skipped = if self.misses < Self::MISSES_MAX { 0 } else { (self.skipped + 1) % Self::SKIPPED_MAX };
        self.skipped == 0
    }

    fn note(&mut self, has_paid: bool) {
        self.misses = if has_paid { self.misses.saturating_sub(2) } else { Self::MISSES_MAX.min(self.misses + 1) };
    }
}

pub struct Dispatch {
    kernel: Arc<KernelRequests>,
    tree: Arc<Tree>,
    runtime: Handle,
    /// Where requests arrive. It is known only once the session has begun.
    device: Arc<OnceLock<OwnedFd>>,
    written_at: Mutex<Instant>,
    lingering: Mutex<Lingering>,
    /// Of the requests that are under way.
    interrupts: Arc<Mutex<FxHashMap<RequestId, Arc<Notify>>>>,
}

impl Dispatch {
    pub fn new(kernel: KernelRequests, device: Arc<OnceLock<OwnedFd>>) -> Self {
        Self {
            tree: kernel.tree.clone(),
            kernel: Arc::new(kernel),
            runtime: Handle::current(),
            device,
            written_at: Mutex::new(Instant::now()),
            lingering: Mutex::default(),
            interrupts: Arc::default(),
        }
    }

    /// Requests begin in their order, which edits rely on. Returns whether it has ended too.
    fn begin(&self, work: impl Future<Output = ()> + Send + 'static) -> bool {
        let (_entered, mut work) = (self.runtime.enter(), Box::pin(work));
        let has_ended = work.as_mut().now_or_never().is_some();
        if !has_ended {
            self.runtime.spawn(work);
        }
        has_ended
    }

    fn serve(&self, work: impl Future<Output = ()> + Send + 'static) {
        if self.begin(work) {
            self.linger(LINGER_TIME);
        }
    }

    fn linger(&self, time: Duration) {
        if !self.lingering.lock().is_worth_trying() || self.has_request() {
            return;
        }
        let (began, mut has_come) = (Instant::now(), false);
        while !has_come && began.elapsed() < time {
            has_come = self.has_request();
        }
        // If it took longer we have been preempted, and would have been woken as soon.
        self.lingering.lock().note(has_come && began.elapsed() < time);
    }

    fn has_request(&self) -> bool {
        let is_ready = |device| poll(&mut [PollFd::new(device, PollFlags::IN)], Some(&Timespec::default())) != Ok(0);
        self.device.get().is_none_or(is_ready)
    }
}

/// Each line has a request's parameters, those of them that must be copied, the arguments for [`KernelRequests`]' method of
/// the same name, and the reply to its success.
macro_rules! requests {
    ($call:ident, $reply:ident; $(
        $name:ident($($parameter:tt: $type:ty),*) [$($copied:ident),*] ($($argument:expr),*)
            -> $reply_type:ty, $answer:pat => $send:expr;
    )*) => {$(
        #[allow(unused_mut)]
        fn $name(&self, request: &Request, $($parameter: $type,)* mut $reply: $reply_type) {
            let (kernel, interrupts) = (self.kernel.clone(), self.interrupts.clone());
            let ($call, id) = (Call::of(request), request.request_id());
            self.tree.trouble.changes.note_request(stringify!($name), $call.thread);
            $(let $copied = $copied.to_owned();)*
            self.serve(async move {
                interrupts.lock().insert(id, $call.interrupt.clone());
                match kernel.tree.watch(stringify!($name), kernel.$name($($argument),*)).await {
                    Ok($answer) => $send,
                    Err(errno) => $reply.error(errno),
                }
                interrupts.lock().remove(&id);
            });
        }
    )*};
}

fn send_entry(reply: ReplyEntry, entry: &KernelEntry) {
    reply.entry_with_ttls(&entry.stat_time, &entry.name_time, &entry.attributes, Generation(0));
}

/// A `room` of 0 asks only for the size.
fn send_xattrs(reply: ReplyXattr, room: u32, data: &[u8]) {
    match room {
        0 => reply.size(data.len() as u32),
        _ if data.len() <= room as usize => reply.data(data),
        _ => reply.error(Errno::ERANGE),
    }
}

type Labels<'a> = [SecurityContext<'a>];

impl Filesystem for Dispatch {
    fn init(&mut self, _: &Request, config: &mut KernelConfig) -> io::Result<()> {
        self.kernel.init(config, &self.device)
    }

    fn interrupt(&self, _: &Request, interrupted: RequestId) -> Result<(), Errno> {
        self.interrupts.lock().get(&interrupted).inspect(|interrupt| interrupt.notify_one());
        Ok(())
    }

    fn forget(&self, _: &Request, ino: INodeNo, lookups: u64) {
        let _entered = self.runtime.enter();
        if is_past(ino.0) {
            return self.tree.snapshots.forget(ino, lookups);
        }
        self.tree.nodes.lock().forget(ino, lookups);
    }

    fn releasedir(&self, _: &Request, _: INodeNo, handle: FileHandle, _: OpenFlags, reply: ReplyEmpty) {
        let kernel = self.kernel.clone();
        reply.ok();
        if is_past(handle.0) {
            return self.serve(async move { kernel.tree.snapshots.close(handle) });
        }
        self.serve(async move { kernel.listings.close(handle) });
    }

    fn read(
        &self,
        _: &Request,
        ino: INodeNo,
        handle: FileHandle,
        offset: u64,
        size: u32,
        flags: OpenFlags,
        _: Option<LockOwner>,
        reply: ReplyData,
    ) {
        let (tree, file, range) = (self.tree.clone(), self.tree.file(handle), offset..offset + u64::from(size));
        if handle == DOOR_HANDLE {
            _ = tree.node(ino).map(|node| node.state.lock().pages.note_missing(range));
            return reply.error(Errno::EAGAIN);
        }
        let paging = file.as_ref().ok().map(|file| tree.begin_paging(&file.node));
        let keeps_nobody_waiting = LONE_READ_BYTES.contains(&(size as usize)) && !self.has_request();
        self.serve(async move {
            let _paging = paging;
            if !keeps_nobody_waiting {
                yield_before_copying(size as usize).await;
            }
            let read = async {
                match file {
                    Err(_) if is_past(handle.0) => {
                        tree.snapshots.file(handle)?.read(range, &tree.read_ahead_budget).await
                    }
                    file => {
                        let file = file?;
                        tree.await_right_to_read(&file, range.clone(), flags.0 & O_DIRECT != 0).await?;
                        tree.read(&file, range).await
                    }
                }
            };
            match tree.watch("read", read).await {
                Ok(parts) => reply.data_vectored(&Vec::from_iter(parts.iter().map(|part| IoSlice::new(part)))),
                Err(errno) => reply.error(errno),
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
        file.iter().for_each(|file| tree.log_copies.add(file.node.inode, &data));
        let edit = match how.contains(WriteFlags::FUSE_WRITE_CACHE) {
            true => Edit::WriteBack { offset, data },
            false => Edit::Write { offset, data, appends: flags.0 & O_APPEND != 0, thread },
        };
        let is_streaming = self.written_at.lock().elapsed() < STREAM_LINGER_TIME;
        let written_back = file.as_ref().ok().filter(|_| matches!(edit, Edit::WriteBack { .. }));
        let paging = written_back.map(|file| tree.begin_paging(&file.node));
        let has_ended = self.begin(async move {
            let _paging = paging;
            match tree.watch("write", async { tree.edit(&*file?, edit).await }).await {
                Ok(()) => reply.written(bytes),
                Err(errno) => reply.error(errno),
            }
        });
        if has_ended {
            *self.written_at.lock() = Instant::now();
            self.linger(if is_streaming { STREAM_LINGER_TIME } else { LINGER_TIME });
        }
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
        if is_past(handle.0) {
            let _entered = self.runtime.enter();
            self.tree.snapshots.close(handle);
            return reply.ok();
        }
        let (tree, Ok(file)) = (self.tree.clone(), self.tree.detach(handle)) else { return reply.ok() };
        let of_fcntl = file.lock_owners().into_iter().map(|owner| (LockKind::Fcntl, owner));
        let owners = Vec::from_iter(of_fcntl.chain(owner.map(|owner| (LockKind::Flock, owner))));
        let releasing = (!owners.is_empty()).then(|| file.node.shared.locks.releasing.subscribe());
        // The kernel may forget the node now, and its locks must not go with it.
        tree.nodes.lock().keep(file.node.number);
        reply.ok();
        self.serve(async move {
            tree.release(&file).await;
            for (kind, owner) in owners {
                _ = tree.unlock(&Locking { file: &file, owner, kind, range: WHOLE_FILE }).await;
            }
            drop(releasing);
            tree.give_back(&file.node);
        });
    }

    requests! {
        call, reply;
        lookup(parent: INodeNo, name: &OsStr) [name] (&call, parent, &name) -> ReplyEntry, it => send_entry(reply, &it);
        getattr(ino: INodeNo, handle: Option<FileHandle>) [] (&call, ino, handle)
            -> ReplyAttr, (time, stat) => reply.attr(&time, &stat);
        setattr(ino: INodeNo, asked: SetAttr, handle: Option<FileHandle>, _: bool) [] (&call, ino, asked, handle)
            -> ReplyAttr, (time, stat) => reply.attr(&time, &stat);
        access(ino: INodeNo, mask: AccessFlags) [] (&call, ino, mask) -> ReplyEmpty, () => reply.ok();
        readlink(ino: INodeNo) [] (&call, ino) -> ReplyData, it => reply.data(it.as_os_str().as_encoded_bytes());
        mkdir(parent: INodeNo, name: &OsStr, mode: Mode, umask: Mode, _: Owner, _: &Labels<'_>)
            [name] (&call, parent, &name, NewMode::new(mode, umask)) -> ReplyEntry, it => send_entry(reply, &it);
        mknod(parent: INodeNo, name: &OsStr, kind: FileType, mode: Mode, umask: Mode, _: u32, _: Owner, _: &Labels<'_>)
            [name] (&call, parent, &name, kind, NewMode::new(mode, umask)) -> ReplyEntry, it => send_entry(reply, &it);
        symlink(parent: INodeNo, name: &OsStr, target: &Path, _: Owner, _: &Labels<'_>)
            [name, target] (&call, parent, &name, &target) -> ReplyEntry, it => send_entry(reply, &it);
        link(ino: INodeNo, parent: INodeNo, name: &OsStr) [name] (&call, ino, parent, &name)
            -> ReplyEntry, it => send_entry(reply, &it);
        create(parent: INodeNo, name: &OsStr, mode: Mode, umask: Mode, flags: OpenFlags, _: bool, _: Owner, _: &Labels<'_>)
            [name] (&call, parent, &name, NewMode::new(mode, umask), flags) -> ReplyCreate,
            (it, handle) =>
                reply.created_with_ttls(&it.stat_time, &it.name_time, &it.attributes, Generation(0), handle, OPENED);
        unlink(parent: INodeNo, name: &OsStr) [name] (&call, parent, &name) -> ReplyEmpty, () => reply.ok();
        rmdir(parent: INodeNo, name: &OsStr) [name] (&call, parent, &name) -> ReplyEmpty, () => reply.ok();
        rename(parent: INodeNo, name: &OsStr, new_parent: INodeNo, new_name: &OsStr, flags: RenameFlags, _: Option<Owner>)
            [name, new_name] (&call, parent, &name, new_parent, &new_name, flags) -> ReplyEmpty, () => reply.ok();
        open(ino: INodeNo, flags: OpenFlags, _: bool) [] (&call, ino, flags)
            -> ReplyOpen, (handle, how) => match how {
                Opened::As(flags) => reply.opened(handle, flags),
                Opened::Through(backing) => send_opened(reply, handle, &backing),
            };
        flush(_: INodeNo, handle: FileHandle, owner: LockOwner) [] (&call, handle, owner) -> ReplyEmpty, () => reply.ok();
        fsync(ino: INodeNo, handle: FileHandle, _: bool) [] (&call, ino, handle) -> ReplyEmpty, () => reply.ok();
        fallocate(_: INodeNo, handle: FileHandle, offset: u64, length: u64, how: FallocateFlags)
            [] (handle, offset, length, how) -> ReplyEmpty, () => reply.ok();
        copy_file_range(_: INodeNo, source: FileHandle, start: u64, _: INodeNo, target: FileHandle, offset: u64,
            length: u64, _: CopyFileRangeFlags)
            [] (&call, source, start, target, offset, length) -> ReplyCopyFileRange, bytes => reply.copied(bytes);
        getlk(_: INodeNo, handle: FileHandle, owner: LockOwner, start: u64, end: u64, how: LockType)
            [] (handle, owner, start, end, how) -> ReplyLock, held => match held {
                Some((start, end, how, process)) => reply.locked(start, end, how, process),
                None => reply.locked(start, end, LockType::Unlock, 0),
            };
        setlk(_: INodeNo, handle: FileHandle, owner: LockOwner, start: u64, end: u64, how: LockType, process: u32,
            waits: bool)
            [] (&call, handle, owner, start, end, how, process, waits) -> ReplyEmpty, () => reply.ok();
        flock(_: INodeNo, handle: FileHandle, owner: LockOwner, how: LockType, process: u32, waits: bool)
            [] (&call, handle, owner, how, process, waits) -> ReplyEmpty, () => reply.ok();
        getxattr(ino: INodeNo, name: &OsStr, room: u32) [name] (&call, ino, &name)
            -> ReplyXattr, value => send_xattrs(reply, room, &value);
        listxattr(ino: INodeNo, room: u32) [] (&call, ino) -> ReplyXattr, names => send_xattrs(reply, room, &names);
        setxattr(ino: INodeNo, name: &OsStr, value: &[u8], flags: XattrFlags, _: u32, _: bool)
            [name, value] (&call, ino, &name, &value, flags) -> ReplyEmpty, () => reply.ok();
        removexattr(ino: INodeNo, name: &OsStr) [name] (&call, ino, &name) -> ReplyEmpty, () => reply.ok();
        opendir(ino: INodeNo, _: OpenFlags) [] (&call, ino) -> ReplyOpen, handle => reply.opened(handle, FopenFlags::empty());
        readdir(_: INodeNo, handle: FileHandle, offset: u64) [] (handle, offset, &mut reply)
            -> ReplyDirectory, () => reply.ok();
        statfs(_: INodeNo) [] (&call) -> ReplyStatfs,
            it => reply.statfs(it.blocks, it.bfree, it.bavail, it.files, it.ffree, it.bsize, it.namelen, it.frsize);
    }
}
