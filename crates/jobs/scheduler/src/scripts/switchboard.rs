//! The relay between the two ends of each [terminal](pactfs_job_api::scripts::Exchange), and their failure detector. It is soft state.
//!
//! Silence is counted in ticks. So neither a scheduler that is paused nor an outage makes an end seem to have gone.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use pactfs_job_api::scripts::{Exchange, Exchanged, ScriptId, TERMINAL_STATE_BYTES_MAX, TerminalEnd, TerminalId};
use pactfs_types::{Error, Result};
use tokio::sync::oneshot;

use crate::clock::TICK;

/// With the 30 s between TERM and KILL, the cores of a user who has gone are free within a minute.
pub(crate) const SILENCE_MAX: Duration = Duration::from_secs(20);
/// For the end of a step, which has yet to be started on its worker.
const FIRST_SILENCE_MAX: Duration = Duration::from_secs(60);
/// A terminal that has been quiet for this long, and holds no state, has most likely ended.
const QUIET_MIN: Duration = Duration::from_secs(3);
/// Bounds the memory that one user can make the scheduler hold.
const USER_TERMINALS_MAX: usize = 1024;

#[derive(Default)]
pub(crate) struct Switchboard(BTreeMap<TerminalId, Terminal>);

struct Terminal {
    owner: String,
    user: End,
    worker: End,
}

#[derive(Default)]
struct End {
    version: u64,
    /// Emptied once the other end has seen it.
    state: Bytes,
    has_called: bool,
    silence: Duration,
    /// Dropping it ends the call that is held for this end.
    held: Option<oneshot::Sender<()>>,
}

impl Switchboard {
    /// From now on the user's end of an interactive script must call.
    pub fn expect(&mut self, script: ScriptId, owner: &str) {
        self.0.entry(TerminalId { script, number: 0 }).or_insert_with(|| Terminal::new(owner));
    }

    pub fn close_all_of(&mut self, script: ScriptId) {
        let all = TerminalId { script, number: 0 }..=TerminalId { script, number: u64::MAX };
        self.0.extract_if(all, |_, _| true).for_each(drop);
    }

    /// Takes an end's state. What it returns resolves when that end should be answered.
    pub fn post(&mut self, exchange: &Exchange, owner: &str) -> Result<oneshot::Receiver<()>> {
        let is_idle = |end: &End| end.state.is_empty() && end.silence >= QUIET_MIN;
        let busy = self.0.values().filter(|it| it.owner == owner && !(is_idle(&it.user) && is_idle(&it.worker)));
        let is_new = self.0.get(&exchange.terminal).is_none_or(|it| !it.user.has_called && !it.worker.has_called);
        if is_new && busy.count() > USER_TERMINALS_MAX {
            return Err(Error::invalid(format!("a user may run srun {USER_TERMINALS_MAX} times at once; use sbatch")));
        } else if exchange.state.as_ref().is_some_and(|state| state.len() > TERMINAL_STATE_BYTES_MAX) {
            let most = TERMINAL_STATE_BYTES_MAX >> 10;
            return Err(Error::invalid(format!("a step's command and variables may take {most} KiB; see --export")));
        }
        let (own, other) = self.0.entry(exchange.terminal).or_insert_with(|| Terminal::new(owner)).ends(exchange.end);
        if let Some(state) = exchange.state.as_ref().filter(|_| exchange.version > own.version) {
            (own.version, own.state, other.held) = (exchange.version, Bytes::copy_from_slice(state), None);
        }
        if exchange.seen >= other.version {
            other.state = Bytes::new();
        }
        let (held, released) = oneshot::channel();
        own.held = (exchange.waits && own.version >= exchange.version && other.state.is_empty()).then_some(held);
        (own.has_called, own.silence) = (true, Duration::ZERO);
        Ok(released)
    }

    pub fn answer(&mut self, exchange: &Exchange) -> Exchanged {
        let Some(terminal) = self.0.get_mut(&exchange.terminal) else { return Exchanged::Ended };
        let (own, other) = terminal.ends(exchange.end);
        let is_news = other.version > exchange.seen && !other.state.is_empty();
        let patience = match (exchange.end, exchange.terminal.number, exchange.seen) {
            // The script may be waiting for room, and ends if its worker is lost.
            (TerminalEnd::User, 0, _) => Duration::MAX,
            (TerminalEnd::User, _, 0) => FIRST_SILENCE_MAX,
            _ => SILENCE_MAX,
        };
        match other.silence >= patience && !is_news {
            true => Exchanged::Abandoned,
            false => {
                Exchanged::Open { stored: own.version, news: is_news.then(|| (other.version, other.state.clone())) }
            }
        }
    }

    pub fn has_heard_from_worker(&self, id: TerminalId) -> bool {
        self.0.get(&id).is_some_and(|terminal| terminal.worker.has_called)
    }

    /// Returns the interactive scripts whose users have just been given up.
    pub fn tick(&mut self) -> Vec<ScriptId> {
        let mut abandoned = Vec::new();
        self.0.retain(|id, Terminal { user, worker, .. }| {
            let was_there = user.silence < SILENCE_MAX;
            (user.silence, worker.silence) = (user.silence + TICK, worker.silence + TICK);
            abandoned.extend((id.number == 0 && was_there && user.silence >= SILENCE_MAX).then_some(id.script));
            id.number == 0 || user.silence.min(worker.silence) < FIRST_SILENCE_MAX
        });
        abandoned
    }
}

impl Terminal {
    fn new(owner: &str) -> Self {
        Self { owner: owner.to_owned(), user: End::default(), worker: End::default() }
    }

    /// The caller's, and the other.
    fn ends(&mut self, caller: TerminalEnd) -> (&mut End, &mut End) {
        match caller {
            TerminalEnd::User => (&mut self.user, &mut self.worker),
            TerminalEnd::Worker => (&mut self.worker, &mut self.user),
        }
    }
}
