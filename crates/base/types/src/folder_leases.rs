//! Read leases on folders: the requests by which a machine fills its cache of names and small files, and keeps it coherent.
//!
//! A *holder* is one machine's cache, as one coordinator knows it. It may answer from a leased folder only within [`TERM`] of
//! sending a renewal whose answer it has applied. A commit that would change a leased folder first *recalls* the lease. It
//! then waits until each holder has said that it has dropped the folder, or until that holder's term has run out.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::delegation::Delegation;
use crate::op::{Entry, Located, Stat};
use crate::ticket::{ReadTicket, Signed};
use crate::{FsPath, User};

/// A failover waits out one term, and must still end within two seconds.
pub const TERM: Duration = Duration::from_millis(750);
/// The coordinator counts a tenth more, for clocks that run at different rates.
pub const TERM_AT_COORDINATOR: Duration = Duration::from_millis(825);
/// The most files in one [`Fetch`].
pub const FETCHED_FILES_MAX: usize = 256;

/// It is random, and only the key that it was given to may use it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct HolderId(pub u64);

/// All who hold one state of a folder share one lease. Once it has been recalled it never stands again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct LeaseId(pub u64);

/// `heard` is how many of its recalls the holder has applied. Any request that names a holder may be answered by `Ended`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Request {
    /// Begins another term. Without a `holder` it makes one. Answered by `Recalls`.
    Renew { holder: Option<HolderId>, heard: u64 },
    /// A long poll, which gives no time. Answered by `Recalls` as soon as there are any, or after a few seconds.
    Listen { holder: HolderId, heard: u64 },
    /// The holder has dropped all its folders for good. Answered by `Ended`.
    Leave { holder: HolderId },
    /// Answered by `Folders`.
    List(List),
    /// Answered by `Files`.
    Fetch(Fetch),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Response {
    /// All that the holder has yet to acknowledge. `after` recalls came before them.
    Recalls { holder: HolderId, after: u64, leases: Vec<LeaseId> },
    /// The coordinator does not know this holder, or gives no leases just now. The holder must drop all that it has.
    Ended,
    /// It leaves out those that are busy, too large, or closed to the user.
    Folders(Vec<ListedFolder>),
    /// One for each name that was asked for, or `None` if it was refused.
    Files(Vec<Option<LocatedFile>>),
}

/// Asks for a whole folder, and for some of those below it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct List {
    pub as_user: Option<Delegation>,
    pub source: Source,
    /// It may pass no symbolic link.
    pub path: FsPath,
    /// A folder with more names is not wanted.
    pub names_max: u32,
    /// Without its entries' stats, the lease outlasts writes to its files.
    pub has_stats: bool,
    /// About how many names the folders below it may add. They come level by level.
    pub names_ahead: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Source {
    /// The filesystem as it is now, under leases for this holder.
    Leased(HolderId),
    /// A job's snapshot. That never changes, and so needs no lease. The answer is `Ended` if the user's rights are not these.
    Snapshot { name: String, rights: User },
}

/// A folder that the user may list and search.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListedFolder {
    pub path: FsPath,
    /// A snapshot's has none.
    pub lease: Option<LeaseId>,
    /// The folders above it, from the root down. The lease covers their names and permissions, but not their times.
    pub way: Vec<Stat>,
    pub stat: Stat,
    /// All of them, in order. The lease does not cover one that has no stat, but for its name.
    pub entries: Vec<ListedEntry>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListedEntry {
    pub entry: Entry,
    pub may_read: bool,
    /// To run a file, or to search a folder.
    pub may_execute: bool,
}

/// Opens files in or below one folder for reading, and locates all their bytes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Fetch {
    pub as_user: Option<Delegation>,
    pub at: Option<String>,
    pub folder: FsPath,
    /// Paths from `folder`. A program has opened the first. The others are prefetched: only [public](is_public) files are given
    /// so, and the audit log marks them.
    pub names: Vec<String>,
    /// Any read ticket that the caller holds. With one, a member can answer: the tickets that it gives expire with this one.
    pub ticket: Option<Signed<ReadTicket>>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LocatedFile {
    pub stat: Stat,
    /// What [`Op::Open`](crate::op::Op::Open) answers.
    pub handle: FsPath,
    pub located: Located,
}

/// Whether every user may read a file of this [plain mode](Stat::plain_mode), which lies below folders of these.
pub fn is_public(mode: u16, mut folder_modes: impl Iterator<Item = u16>) -> bool {
    mode & 0o444 == 0o444 && folder_modes.all(|mode| mode & 0o111 == 0o111)
}
