//! Terminals: how `srun` on a login node talks to its command on a worker. The scheduler relays, so a login node need reach no
//! worker, and one place decides who may attach.
//!
//! Each end publishes its whole *state*, with a version that rises, and long-polls for the other's. The scheduler keeps only the
//! newest of each, as opaque bytes, and in memory. A new scheduler says that it has none, and is sent them again. So nothing is
//! lost or repeated in a failover.
//!
//! ```text
//! srun                          scheduler                       the end on the worker
//! Exchange { version: 7, state }   ->   keeps it          <-    Exchange { seen: 6 }, which it has been holding
//!                                                         ->    Open { news: 7 }
//! ```

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::spec::ScriptId;

/// A worker starts `srun` with this flag and a terminal's number, in the script's place or beside it.
pub const SERVE_TERMINAL_FLAG: &str = "--serve-terminal";
/// The only argument of an interactive script that runs no command, as `salloc` submits it. Its folder need not exist on its worker.
pub const ALLOCATION_ARGUMENT: &str = "allocation";
/// The longest that the scheduler holds an [`Exchange`]. So each end also shows this often that it is there.
pub const EXCHANGE_HOLD_TIME: Duration = Duration::from_secs(1);
pub const TERMINAL_STATE_BYTES_MAX: usize = 256 << 10;

/// Since format 8.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct TerminalId {
    pub script: ScriptId,
    /// 0 is an interactive script's own. Any other is drawn at random, and runs a step beside the script.
    pub number: u64,
}

/// Since format 8.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TerminalEnd {
    User,
    Worker,
}

/// Since format 8.
#[derive(Clone, Serialize, Deserialize)]
pub struct Exchange {
    pub terminal: TerminalId,
    pub end: TerminalEnd,
    /// The number of the only run in which a step may start, so that a script which is requeued does not repeat it.
    pub run: Option<u32>,
    /// Of this end's state. It counts from 1.
    pub version: u64,
    /// It is left out once the scheduler has said that it has this version.
    pub state: Option<Bytes>,
    /// The last version that this end has had of the other's.
    pub seen: u64,
    /// Whether to wait for a newer one.
    pub waits: bool,
}

/// Since format 8.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Exchanged {
    /// `stored` is the version that the scheduler has of the caller's state.
    Open { stored: u64, news: Option<(u64, Bytes)> },
    /// The other end has been silent for too long.
    Abandoned,
    /// The script has ended, or that run of it has.
    Ended,
}

/// A state has keystrokes and variables.
impl std::fmt::Debug for Exchange {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "Exchange({:?}, {:?}, {})", self.terminal, self.end, self.version)
    }
}
