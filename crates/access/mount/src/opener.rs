//! Who has a file open, and for what.

use std::time::{Duration, Instant};

use fuser::FileHandle;
use pactfs_types::open_files::{Guard, OpenAccess};
use parking_lot::Mutex;

use crate::fault::FuseError;
use crate::tenants::Grip;

/// A burst of opens is over after this long without one.
const PAUSE_TIME: Duration = Duration::from_millis(250);
const BURST_TIME_MAX: Duration = Duration::from_secs(2);

#[derive(Clone, Copy)]
pub struct Opening {
    pub access: OpenAccess,
    pub appends: bool,
    /// Whether the answer to the kernel can name a [backing file](crate::shared_pages).
    pub may_pass_through: bool,
    pub process: Option<u32>,
}

impl Opening {
    /// By no thread of a program's.
    pub fn of(access: OpenAccess, appends: bool) -> Self {
        Self { access, appends, may_pass_through: false, process: None }
    }

    /// How a transaction must guard a file that is opened so.
    pub fn guard(self) -> Option<Guard> {
        self.access.write.then_some(if self.appends && !self.access.read { Guard::Appending } else { Guard::InPlace })
    }
}

/// What a node knows of each of its open files.
#[derive(Clone)]
pub struct Opener {
    pub handle: FileHandle,
    pub grip: Grip,
    pub access: OpenAccess,
    pub appends: bool,
    /// Whether this call made the file, whose owner its user therefore is.
    pub is_maker: bool,
    /// The one that opened it.
    pub process: Option<u32>,
    /// Those that are known to have inherited it.
    pub heirs: Vec<u32>,
    /// Whether a lock has been asked for that covers it.
    pub takes_locks: bool,
    /// Whether its node has left the version that it was reading, for one that does not continue that.
    pub is_misled: bool,
    /// Why its writes have been lost, though those of its node's other writers have not.
    pub loss: Option<FuseError>,
    /// Whether its process has been [told](crate::tree::Tree::alerts_follower) that the file has been rewritten.
    pub is_alerted: bool,
    /// Whether its open has yet to find out if its node's appends will land where they are shown.
    pub is_waiting_to_read: bool,
    /// The end that the file had before another client made it longer, until its program [asks for the size](crate::overwrites).
    pub missed_end: Option<u64>,
    /// Whether it could read old pages after another client had changed the file, and nothing has been read since.
    pub has_missed_a_change: bool,
}

impl Opener {
    pub fn is_reader_in(&self, process: u32) -> bool {
        self.access.read && (self.process == Some(process) || self.heirs.contains(&process))
    }

    /// Whether it can be mapped for writing.
    pub fn may_store(&self) -> bool {
        self.access.read && self.access.write
    }

    pub fn writes_in_place(&self) -> bool {
        self.access.write && !self.appends
    }

    pub fn guard(&self) -> Option<Guard> {
        Opening::of(self.access, self.appends).guard()
    }
}

/// When the present burst of opens [from memory](crate::from_memory) began, and its last.
#[derive(Default)]
pub struct Openings(Mutex<Option<(Instant, Instant)>>);

impl Openings {
    pub fn note(&self) {
        let now = Instant::now();
        self.0.lock().get_or_insert((now, now)).1 = now;
    }

    /// Whether the files that are open from memory should be pinned now. If so the next open begins another burst.
    pub fn end_burst_if_due(&self) -> bool {
        let burst = &mut *self.0.lock();
        burst.take_if(|(first, last)| last.elapsed() >= PAUSE_TIME || first.elapsed() >= BURST_TIME_MAX);
        burst.is_none()
    }
}
