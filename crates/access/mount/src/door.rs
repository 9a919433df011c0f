//! The door: when we need something of the kernel, we make a system call on our own mount.
//!
//! Each visit is a thread that opens a node by a hidden name, which only such threads are shown. It first gives up its share
//! in our descriptors. So if we are killed the connection closes, which ends its wait.
//!
//! The mount may have been moved, and is then looked for. If it has been detached, as by `umount -l`, only the descriptors of its
//! programs still lead there. One of our own would keep `umount` from succeeding. A visit can fail, and then proves nothing.
//!
//! Most visits take the kernel's lock on the file. So a request may wait for one only if the kernel sends it without that
//! lock or a folder's, as it does `OPEN`, `FLUSH`, `RELEASE` and `SETLK`. Nobody may wait while holding a file's turn.

use std::ffi::OsStr;
use std::fs::File;
use std::io::{self, IoSlice};
use std::ops::Range;
use std::os::fd::{AsRawFd, OwnedFd, RawFd};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use bytes::Bytes;
use fuser::{FileHandle, INodeNo};
use nix::libc;
use nix::sys::signal::SigSet;
use pactfs_types::InodeId;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use rustix::fs::{Advice, AtFlags, CWD, StatxFlags, fadvise, statx};
use rustix::io::{ReadWriteFlags, pwritev2};
use tokio::sync::{Semaphore, oneshot};

use crate::nodes::{Node, usual_number};
use crate::processes::{Descriptor, KernelFile, mount_point, with_heirs};

/// The folder of the hidden names. The kernel keeps it, so that a visit needs no lock on the top folder.
pub const DOOR_FOLDER: INodeNo = INodeNo(u64::MAX - 1);
pub const DOOR_HANDLE: FileHandle = FileHandle(0);
/// How long a request waits for the door, if it may itself hold a lock that the door needs.
pub const DOOR_TIME_MAX: Duration = Duration::from_secs(1);
/// How many visits of one kind a mount makes at once. Each kind has its own bound, since a hold lasts until a purge has ended, and
/// a purge may wait for a `READ` that waits for a size.
const VISITS_MAX: usize = 256;
const KINDS_OF_VISIT: usize = 6;

pub enum Errand {
    /// Has the kernel write back what was stored through mappings, and send an `FSYNC` between two writes. It also proves
    /// that an `unlink` which was under way has finished.
    Collect,
    /// Writes `rest` at the old `end`, and then the `last` byte of the new `size` if that lies further on. We discard both.
    ///
    /// A file that has pages must grow only so. Given a new size in any answer, the kernel clears or drops pages that a reader may be about to
    /// copy up to a later size.
    Grow { end: u64, rest: Bytes, size: u64, last: u8 },
    /// Only has it drop its pages. That takes their locks, but not the file's.
    Purge,
    /// Has it send a `READ` for each page in these ranges that it lacks, which we fail. It waits for nothing.
    ReadAhead(Vec<Range<u64>>),
    /// Has it ask for the size, and gives the one that it then knows. It does not take the file's lock.
    ///
    /// The kernel then clears what lies beyond that size, which waits for locked pages. The node's `sizing` is kept until it has.
    AskSize(Arc<AtomicU64>, Arc<()>),
}

/// While it lasts we have the kernel's lock on a node, so no `write` or truncation is under way. All that was stored before has
/// been written back. The kernel keeps that lock until it has the answer to an `FSYNC`, so this is a `Collect` that we leave unanswered.
pub struct Held(#[expect(dead_code, reason = "dropping it gives the answer")] oneshot::Sender<()>);

#[derive(Clone, Copy, PartialEq)]
enum Visitor {
    /// With its number in `holds`.
    Holds(u64),
    KeepsPages,
    /// With the number by which its thread can be found, if somebody watches that.
    DropsPages(Option<u64>),
    /// It asks for a descriptor's stat, so that we learn which node that has.
    Probes(Option<INodeNo>),
}

/// The node that a visit is for, and the processes that have it open.
struct Goal {
    node: INodeNo,
    inode: InodeId,
    openers: Vec<u32>,
    claim: Arc<()>,
}

impl Goal {
    fn of(node: &Node) -> Self {
        let openers = node.state.lock().files.iter().filter_map(|file| file.process).collect();
        Self { node: node.number, inode: node.inode, openers, claim: node.claim.clone() }
    }
}

#[derive(Clone)]
pub struct Door {
    /// The mount's minor device number, once it is mounted.
    pub device: Arc<OnceLock<u32>>,
    pub mounted_on: PathBuf,
    /// The descriptor that `mounted_on` names, if it is below `/proc/self/fd`.
    top: Option<Weak<OwnedFd>>,
    name: String,
    is_introduced: Arc<AtomicBool>,
    /// By thread.
    visitors: Arc<Mutex<FxHashMap<u32, Visitor>>>,
    room: Arc<[Semaphore; KINDS_OF_VISIT]>,
    /// Those who wait for a [`Held`].
    holds: Arc<Mutex<FxHashMap<u64, oneshot::Sender<Held>>>>,
}

impl Door {
    pub fn new(mounted_on: PathBuf) -> Self {
        let name = format!(".pactfs-door-{:032x}", rand::random::<u128>());
        Self {
            device: Arc::default(),
            holds: Arc::default(),
            room: Arc::new(std::array::from_fn(|_| Semaphore::new(VISITS_MAX))),
            mounted_on,
            top: None,
            name,
            is_introduced: Arc::default(),
            visitors: Arc::default(),
        }
    }

    pub fn through(self, top: Weak<OwnedFd>) -> Self {
        Self { top: Some(top), ..self }
    }

    /// Has the kernel look the hidden folder up, before a request that has locked the top folder comes to need it.
    pub fn introduce(&self) {
        if !self.is_introduced.swap(true, Ordering::Relaxed) {
            let nowhere = Goal { node: INodeNo(0), inode: InodeId::ROOT, openers: Vec::new(), claim: Arc::default() };
            let door = self.clone();
            tokio::spawn(async move { door.enter(nowhere, Errand::Purge, None).await });
        }
    }

    pub fn is_visitor(&self, thread: u32) -> bool {
        self.visitors.lock().contains_key(&thread)
    }

    pub fn drops_pages(&self, thread: u32) -> bool {
        matches!(self.visitors.lock().get(&thread), Some(Visitor::DropsPages(_)))
    }

    /// For a request for a stat. Returns whether it was only a probe, which needs no answer.
    pub fn note_probe(&self, thread: u32, node: INodeNo) -> bool {
        let mut visitors = self.visitors.lock();
        let Some(Visitor::Probes(found)) = visitors.get_mut(&thread) else { return false };
        *found = Some(node);
        true
    }

    pub fn kernel_file(&self, inode: InodeId) -> KernelFile {
        KernelFile { device: self.device.get().copied().unwrap_or(0), first_number: usual_number(inode).0 }
    }

    /// Where it is mounted now.
    pub fn mount_point(&self) -> Option<PathBuf> {
        mount_point(*self.device.get()?)
    }

    /// The node that a visitor means by a name.
    pub fn find(&self, folder: INodeNo, name: &OsStr) -> Option<INodeNo> {
        match folder {
            INodeNo::ROOT => (name == self.name.as_str()).then_some(DOOR_FOLDER),
            DOOR_FOLDER => name.to_str()?.parse().ok().map(INodeNo),
            _ => None,
        }
    }

    pub async fn visit(&self, node: &Node, errand: Errand) -> io::Result<()> {
        self.enter(Goal::of(node), errand, None).await
    }

    /// A purge whose thread [`Self::purger`] finds by that number.
    pub async fn purge_as(&self, node: &Node, number: u64) -> io::Result<()> {
        self.enter(Goal::of(node), Errand::Purge, Some(number)).await
    }

    pub fn purger(&self, number: u64) -> Option<u32> {
        self.visitors.lock().iter().find(|(_, it)| **it == Visitor::DropsPages(Some(number))).map(|(&thread, _)| thread)
    }

    /// Takes the kernel's lock on a node, if that comes free in `time`. It may be dropped at any time.
    pub async fn hold(&self, node: &Node, time: Duration) -> io::Result<Held> {
        let (door, number, (sender, held)) = (self.clone(), rand::random(), oneshot::channel());
        let goal = Goal::of(node);
        self.holds.lock().insert(number, sender);
        let visit = tokio::spawn(async move {
            let visited = door.enter(goal, Errand::Collect, Some(number)).await;
            door.holds.lock().remove(&number);
            visited
        });
        match tokio::time::timeout(time, held).await? {
            Ok(held) => Ok(held),
            Err(_) => visit.await?.and(Err(io::Error::other("the kernel has sent no FSYNC"))),
        }
    }

    /// For a visitor's `FSYNC`. Resolves when that may be answered.
    pub async fn await_release(&self, thread: u32) {
        let Some(Visitor::Holds(number)) = self.visitors.lock().get(&thread).copied() else { return };
        let (waiter, (held, released)) = (self.holds.lock().remove(&number), oneshot::channel());
        _ = waiter.map(|waiter| waiter.send(Held(held)).is_ok());
        _ = released.await;
    }

    /// A process's descriptors of a file, with their nodes.
    pub async fn descriptors_in(&self, process: u32, inode: InodeId) -> io::Result<Vec<(Descriptor, INodeNo)>> {
        self.on_own_thread(move |door, thread| Ok(door.probe(thread, process, inode))).await
    }

    async fn enter(&self, goal: Goal, errand: Errand, number: Option<u64>) -> io::Result<()> {
        let Goal { node, inode, openers, claim } = goal;
        let visitor = match errand {
            Errand::Purge => Visitor::DropsPages(number),
            _ => number.map_or(Visitor::KeepsPages, Visitor::Holds),
        };
        let kind = match errand {
            Errand::Collect => usize::from(number.is_some()),
            Errand::Grow { .. } => 2,
            Errand::Purge => 3,
            Errand::ReadAhead(_) => 4,
            Errand::AskSize(..) => 5,
        };
        let _room = self.room[kind].acquire().await;
        let writes = matches!(errand, Errand::Grow { .. });
        let visit = move |door: &Self, thread| {
            let _claim = claim;
            let open = |path: &Path| {
                door.visitors.lock().insert(thread, visitor);
                File::options().read(!writes).write(writes).open(path)
            };
            let open_below = |top: &Path| open(&top.join(&door.name).join(node.0.to_string()));
            // Its number may pass to another file at any time, so we take hold of it before we ask what it is.
            let reopen = |theirs: Descriptor| {
                let held = File::options().read(true).custom_flags(libc::O_PATH).open(theirs.path()).ok()?;
                let path = PathBuf::from(format!("/proc/thread-self/fd/{}", held.as_raw_fd()));
                (door.node_at(thread, &path)? == node).then(|| open(&path))
            };
            let file = open_below(&door.mounted_on).or_else(|error| open_below(&door.mount_point().ok_or(error)?));
            let file = file.or_else(|error| {
                let mut users = openers.into_iter().flat_map(with_heirs);
                let reopen_in = |user| door.kernel_file(inode).descriptors_in(user).into_iter().find_map(reopen);
                users.find_map(reopen_in).ok_or(error)?
            });
            run(&file?, errand)
        };
        self.on_own_thread(visit).await
    }

    fn probe(&self, thread: u32, process: u32, inode: InodeId) -> Vec<(Descriptor, INodeNo)> {
        let descriptors = self.kernel_file(inode).descriptors_in(process).into_iter();
        descriptors.filter_map(|it| Some((it, self.node_at(thread, &it.path())?))).collect()
    }

    fn node_at(&self, thread: u32, path: &Path) -> Option<INodeNo> {
        self.visitors.lock().insert(thread, Visitor::Probes(None));
        _ = statx(CWD, path, AtFlags::STATX_FORCE_SYNC, StatxFlags::SIZE);
        if let Visitor::Probes(found) = self.visitors.lock().get(&thread)? { *found } else { None }
    }

    /// `work` is given its thread's number.
    async fn on_own_thread<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Self, u32) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let door = self.clone();
        // Its number must not pass to another file during the visit.
        let top = self.top.as_ref().map(|top| top.upgrade().ok_or(io::ErrorKind::NotConnected)).transpose()?;
        let visit = move || {
            let thread = rustix::thread::gettid().as_raw_pid() as u32;
            let done = work(&door, thread);
            door.visitors.lock().remove(&thread);
            done
        };
        on_thread_apart(Vec::new(), top, visit).await
    }
}

/// Runs `work` on a thread that has none of our descriptors but the `kept` ones. `needed` is dropped when that has ended.
pub async fn on_thread_apart<T: Send + 'static>(
    mut kept: Vec<RawFd>,
    needed: impl Send + 'static,
    work: impl FnOnce() -> io::Result<T> + Send + 'static,
) -> io::Result<T> {
    kept.sort_unstable();
    let apart = move || {
        // A handler would use a descriptor.
        SigSet::all().thread_block()?;
        let starts = std::iter::once(0).chain(kept.iter().map(|&it| it as u32 + 1));
        let ends = kept.iter().map(|&it| it as u32).chain([u32::MAX]);
        for (start, end) in Vec::from_iter(starts.zip(ends)).into_iter().rev().filter(|(start, end)| start < end) {
            // SAFETY: other threads keep their descriptors, and this one uses none of those. It must not even wake a task.
            if unsafe { libc::syscall(libc::SYS_close_range, start, end - 1, libc::CLOSE_RANGE_UNSHARE) } != 0 {
                return Err(io::Error::last_os_error());
            }
        }
        work()
    };
    // Not on the runtime's pool, which a worker's mounts share with all its other work, and which visits that wait for others would fill.
    let (sender, joined) = oneshot::channel();
    std::thread::Builder::new().spawn(move || {
        let joined = std::thread::Builder::new().spawn(apart).map(|it| it.join());
        drop(needed);
        _ = sender.send(joined);
    })?;
    joined.await.map_err(io::Error::other)??.map_err(|_| io::Error::other("the door's thread has panicked"))?
}

fn run(file: &File, errand: Errand) -> io::Result<()> {
    match errand {
        Errand::Collect => file.sync_data(),
        Errand::Grow { end, rest, size, last } => {
            // The kernel copies a write into its pages before it asks us. If a program's append has come first, this must land
            // beyond the end, where we refuse it and no reader looks, and not on that program's bytes.
            if !rest.is_empty() && pwritev2(file, &[IoSlice::new(&rest)], end, ReadWriteFlags::APPEND)? < rest.len() {
                return Err(io::ErrorKind::WriteZero.into());
            }
            if size > end + rest.len() as u64 { file.write_all_at(&[last], size - 1) } else { Ok(()) }
        }
        Errand::ReadAhead(ranges) => Ok(ranges
            .iter()
            .try_for_each(|it| fadvise(file, it.start, (it.end - it.start).try_into().ok(), Advice::WillNeed))?),
        Errand::Purge => Ok(()),
        Errand::AskSize(size, _sizing) => {
            statx(file, "", AtFlags::EMPTY_PATH | AtFlags::STATX_FORCE_SYNC, StatxFlags::SIZE)?;
            let known = statx(file, "", AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC, StatxFlags::SIZE)?.stx_size;
            size.store(known, Ordering::SeqCst);
            Ok(())
        }
    }
}
