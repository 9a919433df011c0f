//! The protocol of file pins, by which an open file keeps its version without a transaction.
//!
//! A *file pin* keeps one file's rows at one position, and nothing else. It belongs to a session, and lives only in the
//! coordinator's memory: the client holds a signed claim, which it shows to the next coordinator. Each pin is also a one-shot
//! watch, as in ZooKeeper. The client's long poll is answered when the file first changes.

use serde::{Deserialize, Serialize};

use crate::delegation::Warrant;
use crate::grant::Grant;
use crate::op::{Stat, Step, StepResult};
use crate::open_files::OpenAccess;
use crate::ticket::{Claim, Signed};
use crate::{FsPath, InodeId, Position, Result, SessionId};

/// The most pins that one request or answer lists for one purpose.
pub const PIN_PAGE_MAX: usize = 1024;
/// The most files that one request opens. If there are several, none is located.
pub const OPENS_MAX: usize = 128;
/// The longest that the coordinator holds a long poll.
pub const POLL_HOLD_MS_MAX: u32 = 60_000;

/// It is signed so that a client can read no version but one that it has opened.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PinClaim {
    pub session: SessionId,
    /// The client chooses it, and never uses it again in that session.
    pub number: u64,
    pub file: InodeId,
    pub position: Position,
}

impl Claim for PinClaim {
    const KIND: &'static str = "file pin";
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum PinRequest {
    /// Pins each target under its number. Answered by `Opened`. A repeat may pin a later version as well, and both last until
    /// the number is released.
    Open { targets: Vec<(u64, PinTarget)>, at: Option<Signed<Grant>>, warrant: Option<Warrant> },
    /// Runs steps on a pinned version. They may locate, read extended attributes, check rights and open, all by handles
    /// of that file. Answered by `Results`, or refused as expired.
    Read { pin: Signed<PinClaim>, steps: Vec<Step>, warrant: Option<Warrant> },
    /// Answered by `Done`.
    Update(PinUpdate),
    /// A long poll for the pins whose files have changed. Each is given until a poll says that it was `heard`. Answered by `Changed`.
    AwaitChanges { heard: Vec<u64>, wait_ms: u32 },
    /// A long poll for the file leases of the session's client that have been recalled, and not tended since. Answered by `Recalled`.
    AwaitRecalls { wait_ms: u32 },
}

/// What to pin: a file's newest version, or the one that the snapshot of a transaction of the same session has.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PinTarget {
    pub path: FsPath,
    /// If given, `path` must lead to this file, and it is opened with these rights. Otherwise `path` must be a handle.
    pub opens: Option<(InodeId, OpenAccess)>,
    /// How many of its first bytes to locate. That counts as a read in the audit log.
    pub located_bytes: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PinUpdate {
    /// It rises with each update of the session, so that a late copy undoes nothing.
    pub serial: u64,
    /// No `Open` with a lower number is awaited any more, so a late copy of one pins nothing.
    pub settled_below: u64,
    /// Pins that an earlier coordinator may have given.
    pub restored: Vec<Signed<PinClaim>>,
    pub released: Vec<u64>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum PinResponse {
    Opened(Vec<Result<OpenedFile>>),
    Results(Vec<StepResult>),
    Done,
    Changed(Vec<u64>),
    Recalled(Vec<InodeId>),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct OpenedFile {
    pub pin: Signed<PinClaim>,
    pub handle: FsPath,
    pub stat: Stat,
    /// The result of locating, unless there was nothing to locate.
    pub located: Option<StepResult>,
}
