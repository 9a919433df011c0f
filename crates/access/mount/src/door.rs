//! The door: when we need something of the kernel, we make a system call on our own mount.
//!
//! Each visit is a thread that opens a node by a hidden name, which only such threads are shown. It first gives up its share
//! in our descriptors. So if we are killed the connection closes, which ends its wait.
//!
//! Most visits take the kernel's lock on the file. So a request may wait for one only if the kernel sends it without that
//! lock or a folder's, as it does `OPEN`, `FLUSH`, `RELEASE` and `SETLK`. Nobody may wait while holding a file's turn.

use std::cmp;
use std::ffi::OsStr;
use std::fs::File;
use std::io;
use std::os::fd::OwnedFd;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use fuser::{FileHandle, INodeNo};
use nix::libc;
use nix::sys::signal::SigSet;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use rustix::fs::{AtFlags, StatxFlags, statx};

/// The folder of the hidden names. The kernel keeps it, so that a visit needs no lock on the top folder.
pub const DOOR_FOLDER: INodeNo = INodeNo(u64::MAX - 1);
pub const DOOR_HANDLE: FileHandle = FileHandle(0);
/// How long a request waits for the door, if it may itself hold a lock that the door needs.
pub const DOOR_TIME_MAX: Duration = Duration::from_secs(1);

pub enum Errand {
    /// Has the kernel write back what was stored through mappings, and send an `FSYNC` between two writes. It also proves
    /// that an `unlink` which was under way has finished.
    Collect,
    /// Writes `rest` at the old `end`, and then the last byte of the new `size` if that lies further on. We discard both.
    ///
    /// A file must grow only so. Given a new size in any answer, the kernel clears or drops pages that a reader may be about to
    /// copy up to a later size.
    Move { end: u64, rest: Bytes, size: u64, drops_pages: bool },
    /// Only has it drop its pages. That takes their locks, but not the file's.
    Purge,
    /// Fails as too large if the size that the kernel knows is above this. It takes no lock.
    CheckSize(u64),
}

#[derive(Clone)]
pub struct Door {
    pub mounted_on: PathBuf,
    /// The descriptor that `mounted_on` names, if it is below `/proc/self/fd`.
    top: Option<Weak<OwnedFd>>,
    name: String,
    is_introduced: Arc<AtomicBool>,
    /// The threads that are visiting, and whether each has come to drop pages.
    visitors: Arc<Mutex<FxHashMap<u32, bool>>>,
}

impl Door {
    pub fn new(mounted_on: PathBuf) -> Self {
        let name = format!(".pactfs-door-{:032x}", rand::random::<u128>());
        Self { mounted_on, top: None, name, is_introduced: Arc::default(), visitors: Arc::default() }
    }

    pub fn through(self, top: Weak<OwnedFd>) -> Self {
        Self { top: Some(top), ..self }
    }

    /// Has the kernel look the hidden folder up, before a request that has locked the top folder comes to need it.
    pub fn introduce(&self) {
        if !self.is_introduced.swap(true, Ordering::Relaxed) {
            let door = self.clone();
            tokio::spawn(async move { door.visit(INodeNo(0), Errand::Purge).await });
        }
    }

    pub fn is_visitor(&self, thread: u32) -> bool {
        self.visitors.lock().contains_key(&thread)
    }

    pub fn drops_pages(&self, thread: u32) -> bool {
        self.visitors.lock().get(&thread) == Some(&true)
    }

    /// The node that a visitor means by a name.
    pub fn find(&self, folder: INodeNo, name: &OsStr) -> Option<INodeNo> {
        match folder {
            INodeNo::ROOT => (name == self.name.as_str()).then_some(DOOR_FOLDER),
            DOOR_FOLDER => name.to_str()?.parse().ok().map(INodeNo),
            _ => None,
        }
    }

    pub async fn visit(&self, node: INodeNo, errand: Errand) -> io::Result<()> {
        let (path, visitors) = (self.mounted_on.join(&self.name).join(node.0.to_string()), self.visitors.clone());
        // Its number must not pass to another file during the visit.
        let top = self.top.as_ref().map(|top| top.upgrade().ok_or(io::ErrorKind::NotConnected)).transpose()?;
        let visit = move || {
            // A handler would use a descriptor.
            SigSet::all().thread_block()?;
            // SAFETY: other threads keep their descriptors, and this one uses none of those. It must not even wake a task.
            if unsafe { libc::syscall(libc::SYS_close_range, 0, u32::MAX, libc::CLOSE_RANGE_UNSHARE) } != 0 {
                return Err(io::Error::last_os_error());
            }
            let thread = rustix::thread::gettid().as_raw_pid() as u32;
            visitors.lock().insert(thread, matches!(errand, Errand::Move { drops_pages: true, .. } | Errand::Purge));
            let writes = matches!(errand, Errand::Move { .. });
            let done = File::options().read(!writes).write(writes).open(path).and_then(|file| run(&file, errand));
            visitors.lock().remove(&thread);
            done
        };
        let joined = tokio::task::spawn_blocking(move || {
            let _top = top;
            std::thread::Builder::new().spawn(visit).map(|it| it.join())
        });
        joined.await??.map_err(|_| io::Error::other("the door's thread has panicked"))?
    }
}

fn run(file: &File, errand: Errand) -> io::Result<()> {
    match errand {
        Errand::Collect => file.sync_data(),
        Errand::Move { end, rest, size, .. } => {
            file.write_all_at(&rest, end)?;
            match size.cmp(&(end + rest.len() as u64)) {
                cmp::Ordering::Less => file.set_len(size),
                cmp::Ordering::Equal => Ok(()),
                cmp::Ordering::Greater => file.write_all_at(&[0], size - 1),
            }
        }
        Errand::Purge => Ok(()),
        Errand::CheckSize(most) => {
            let known = statx(file, "", AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC, StatxFlags::SIZE)?.stx_size;
            if known > most { Err(io::ErrorKind::FileTooLarge.into()) } else { Ok(()) }
        }
    }
}
