//! Interactive work: a command on a worker, whose streams are those of `srun` on a login node.
//!
//! The far end is `srun` again, which the worker starts in the job, under the job's account. So it has the job's mount, limits and
//! transaction, and no privileged process reads what a user types. The two ends publish a [`State`] each, which
//! [the scheduler relays](pactfs_job_api::scripts::Exchange).
//!
//! Each stream is stop-and-wait: a chunk stays in its sender's state until the receiver's says that it has been written. So a slow
//! reader slows the writer, but never holds up a signal or another stream.
//!
//! | module | owns |
//! |---|---|
//! | `session` | the user's end |
//! | `far_end` | the worker's end, which leaves the step itself to the `srun` that scripts use |
//! | `tty` | pseudo-terminals, raw mode and blocking files |

pub mod far_end;
pub mod session;
pub mod tty;

use std::cell::Cell;
use std::ffi::OsString;
use std::io;

use bytes::Bytes;
use pactfs_job_api::ScriptClient;
use pactfs_job_api::scripts::{Exchange, Exchanged, TerminalEnd, TerminalId};
use pactfs_types::format::Since;
use pactfs_types::{Error, Format, Formats, Result};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use self::tty::{Blocking, WindowSize};

const STDIN: usize = 0;
const STDOUT: usize = 1;
const STDERR: usize = 2;
/// The exit code of a command that was hung up.
const HUNG_UP: u8 = 128 + rustix::process::Signal::HUP.as_raw() as u8;

const ENCODING: Format = Formats::SPOKEN.newest;

/// All that one end has to tell the other. Since format 8.
#[derive(Clone, Default, Serialize, Deserialize)]
struct State {
    version: u64,
    /// For each stream that this end sends: the number of its last chunk, and that chunk until it is taken. An empty one ends it.
    sent: [(u64, Bytes); 3],
    /// For each stream that it receives, the number of the last chunk that it has written.
    taken: [u64; 3],
    /// From the user, until the command may start.
    start: Option<Start>,
    /// Whether that has had it.
    has_begun: bool,
    size: WindowSize,
    /// All that the user has sent.
    signals: Vec<u8>,
    has_hung_up: bool,
    /// The command's exit code, once all of its output has been taken. The user's end repeats it, to say that it has saved
    /// that output. For an allocation only the user's end gives one.
    exit: Option<u8>,
    /// The step's number, once it has begun.
    #[serde(with = "Since::<9>")]
    step: u64,
}

/// What the far end is to run. Since format 8.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Start {
    /// The words for its `srun`. An allocation has none.
    pub command: Vec<OsString>,
    /// A step has only these, and those that describe its job. A job's own command has them beside the job's.
    pub environment: Vec<(OsString, OsString)>,
    pub folder: Option<OsString>,
    pub has_pty: bool,
    /// Whether the user's stdout and stderr are one file. One stream then keeps their order.
    pub joins_stderr: bool,
    /// For a step.
    #[serde(with = "Since::<9>")]
    pub umask: u32,
}

/// One end's connection to the other.
struct Wire {
    client: ScriptClient,
    terminal: TerminalId,
    end: TerminalEnd,
    run: Option<u32>,
    mine: watch::Sender<State>,
    theirs: watch::Sender<State>,
    /// The version of `mine` that the scheduler has.
    stored: Cell<u64>,
}

impl Wire {
    fn new(client: ScriptClient, terminal: TerminalId, end: TerminalEnd, run: Option<u32>) -> Self {
        let (mine, theirs, stored) = Default::default();
        Self { client, terminal, end, run, mine, theirs, stored }
    }

    fn publish(&self, change: impl FnOnce(&mut State)) {
        self.mine.send_modify(|state| {
            change(state);
            state.version += 1;
        });
    }

    /// Waits until `find` gives something of the other end's state.
    async fn when<T>(&self, find: impl Fn(&State) -> Option<T>) -> T {
        let mut theirs = self.theirs.subscribe();
        let state = theirs.wait_for(|state| find(state).is_some()).await.expect("we hold the sender");
        find(&state).expect("just found")
    }

    /// Keeps the two ends in step, until the scheduler says that it is over.
    async fn carry(&self) -> Result<Exchanged> {
        let mut changes = self.mine.subscribe();
        loop {
            changes.mark_unchanged();
            tokio::select! {
                biased;
                closing = self.exchange(true) => if let Some(closing) = closing? { return Ok(closing) },
                _ = changes.changed() => {}
            }
        }
    }

    /// Gives nothing while the terminal is open. Safe to cancel.
    async fn exchange(&self, waits: bool) -> Result<Option<Exchanged>> {
        let (version, seen) = (self.mine.borrow().version, self.theirs.borrow().version);
        let state = (self.stored.get() < version).then(|| ENCODING.encode(&*self.mine.borrow()));
        let exchange = Exchange { terminal: self.terminal, end: self.end, run: self.run, version, state, seen, waits };
        let (stored, news) = match self.client.exchange(exchange).await? {
            Exchanged::Open { stored, news } => (stored, news),
            closing => return Ok(Some(closing)),
        };
        self.stored.set(stored);
        if let Some((_, state)) = news {
            let unreadable = |why| Error::invalid(format!("the other end of the terminal makes no sense: {why}"));
            self.theirs.send_replace(ENCODING.decode(&state).map_err(unreadable)?);
        }
        Ok(None)
    }

    /// Returns once the other end has written it.
    async fn send(&self, stream: usize, chunk: Bytes) {
        let number = self.mine.borrow().sent[stream].0 + 1;
        self.publish(|state| state.sent[stream] = (number, chunk));
        self.when(|state| (state.taken[stream] >= number).then_some(())).await;
        // That is no news, but it need not be sent again with the next.
        self.mine.send_if_modified(|state| {
            state.sent[stream].1.clear();
            false
        });
    }

    /// Sends all that `file` has. The stream stays open.
    async fn send_all(&self, stream: usize, file: &Blocking) -> io::Result<()> {
        loop {
            match file.read().await? {
                chunk if chunk.is_empty() => return Ok(()),
                chunk => self.send(stream, chunk).await,
            }
        }
    }

    /// Returns when the stream has ended.
    async fn receive_all(&self, stream: usize, file: &Blocking) -> io::Result<()> {
        loop {
            let number = self.mine.borrow().taken[stream] + 1;
            let chunk = self.when(|state| (state.sent[stream].0 == number).then(|| state.sent[stream].1.clone())).await;
            if chunk.is_empty() {
                return Ok(());
            }
            file.write(chunk).await?;
            self.publish(|state| state.taken[stream] = number);
        }
    }
}
