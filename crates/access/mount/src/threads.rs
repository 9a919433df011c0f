//! What we remember of a thread from one request of a system call to the next.
//!
//! The kernel looks a file up in one request and opens it in another, and others may change it in between. Told that it is
//! stale, the kernel starts again, but only once. So on that second try a lookup takes a snapshot, in which the open cannot
//! fail. Doing so for every lookup would cost a transaction for each.
//!
//! A folder can be moved or removed between two lookups too. So a second try also reserves each folder, and goes on from the one that
//! it has just found, as a disk does. The kernel is not let keep such a folder's name, so a later call looks it up again.

use std::time::{Duration, Instant};

use fuser::{FileHandle, INodeNo};
use pactfs_client::Files;
use pactfs_types::FsPath;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

/// The next request never comes if the name has gone altogether, or the thread has.
const NOTE_TIME_MAX: Duration = Duration::from_secs(30);

/// A path can end at a folder with no request to say so. This is well within the time for which its name is not kept.
const STEP_TIME_MAX: Duration = Duration::from_secs(3);

/// When an answer was asked for.
#[derive(Clone, Copy)]
pub struct Asked {
    pub tick: u64,
    pub time: Instant,
}

/// The snapshot at which a node was looked up.
#[derive(Clone)]
pub struct Reservation {
    pub node: INodeNo,
    pub tenant: usize,
    pub files: Files,
    pub path: FsPath,
    pub asked: Asked,
}

/// What a thread's lookups must do.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Try {
    First,
    /// Take a snapshot.
    Second,
    /// Also give a node of its own, which nobody can move on before it is opened.
    SecondAlone,
    /// Give the node that the file's writers share, even if it has yet to move on to the newest version.
    SecondToWrite,
}

enum Note {
    /// With what its last lookup found, after the folder in which it found that. The kernel may ask for a name twice.
    Retrying(Try, Vec<Reservation>),
    /// A second try has found this name missing. The kernel may ask for it once more, and any other is for a later call.
    Missed(Try, String),
    /// The truncation of `O_TRUNC` comes next, and names no handle.
    Opened(FileHandle),
}

/// By the kernel's numbers for them.
#[derive(Default)]
pub struct Threads(Mutex<FxHashMap<u32, (Note, Instant)>>);

impl Threads {
    pub fn note_stale(&self, thread: u32, next: Try) {
        self.0.lock().insert(thread, (Note::Retrying(next, Vec::new()), Instant::now()));
    }

    pub fn note_opened(&self, thread: u32, handle: FileHandle) {
        self.0.lock().insert(thread, (Note::Opened(handle), Instant::now()));
    }

    pub fn note_missing(&self, thread: u32, name: &str) {
        if let Some((note, _)) = self.0.lock().get_mut(&thread)
            && let Note::Retrying(next, _) = *note
        {
            *note = Note::Missed(next, name.to_owned());
        }
    }

    pub fn begin_lookup(&self, thread: u32, name: &str) -> Try {
        let mut notes = self.0.lock();
        if let Some((note, _)) = notes.get_mut(&thread) {
            match *note {
                Note::Retrying(next, _) => return next,
                Note::Missed(next, ref missed) if missed == name => {
                    *note = Note::Retrying(next, Vec::new());
                    return next;
                }
                Note::Missed(..) | Note::Opened(_) => {}
            }
        }
        notes.remove(&thread);
        Try::First
    }

    pub fn reserve(&self, thread: u32, folder: INodeNo, reservation: Reservation) {
        if let Some((Note::Retrying(_, reserved), _)) = self.0.lock().get_mut(&thread) {
            reserved.retain(|it| it.node == folder);
            reserved.push(reservation);
        }
    }

    /// Where a second try has just found this node.
    pub fn just_found(&self, thread: u32, tenant: usize, node: INodeNo) -> Option<Reservation> {
        let notes = self.0.lock();
        let (Note::Retrying(_, reserved), _) = notes.get(&thread).filter(|_| thread != 0)? else { return None };
        let is_meant = |it: &&Reservation| (it.tenant, it.node) == (tenant, node);
        reserved.iter().find(is_meant).filter(|it| it.asked.time.elapsed() < STEP_TIME_MAX).cloned()
    }

    /// For a request that comes at the end of a path. Gives what was reserved, if the thread was on its second try.
    pub fn end_path(&self, thread: u32) -> Option<Option<Reservation>> {
        if let (Note::Retrying(_, mut reserved), _) = self.0.lock().remove(&thread)? {
            Some(reserved.pop())
        } else {
            None
        }
    }

    /// What the thread has opened for writing, if it has looked nothing up since.
    pub fn just_opened(&self, thread: u32) -> Option<FileHandle> {
        if let (Note::Opened(handle), _) = self.0.lock().get(&thread)? { Some(*handle) } else { None }
    }

    pub fn forget_old(&self) {
        self.0.lock().retain(|_, (_, since)| since.elapsed() < NOTE_TIME_MAX);
    }
}
