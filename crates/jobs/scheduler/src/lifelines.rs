//! Lifelines: the connection that each worker keeps to every scheduler, standbys included, and that closes only when its process
//! ends.
//!
//! A worker hangs up its stream on a slow scheduler, so the stream's end proves nothing. The lifeline's does. It carries a long
//! poll, by which a standby tells all workers as soon as it has become the active scheduler. So they need not keep asking.

use pactfs_host::Host;
use pactfs_job_api::job::Term;
use pactfs_job_api::protocol::LIFELINE_HOLD_TIME;
use pactfs_net::Caller;
use pactfs_types::NodeName;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::Notify;

#[derive(Default)]
pub(crate) struct Lifelines {
    /// Each with the worker's process. During a restart there are several.
    by_worker: Mutex<FxHashMap<NodeName, Vec<(u64, Caller)>>>,
    /// The last term in which this scheduler was active.
    term: Mutex<Term>,
    term_began: Notify,
}

impl Lifelines {
    pub fn note(&self, worker: NodeName, process: u64, connection: Caller) {
        let mut by_worker = self.by_worker.lock();
        let lifelines = by_worker.entry(worker).or_default();
        lifelines.retain(|(other, connection)| *other != process && !connection.is_closed());
        lifelines.push((process, connection));
    }

    pub fn of(&self, worker: NodeName, process: u64) -> Option<Caller> {
        self.by_worker.lock().get(&worker)?.iter().find(|(it, _)| *it == process).map(|(_, line)| line.clone())
    }

    pub fn announce(&self, term: Term) {
        *self.term.lock() = term;
        self.term_began.notify_waiters();
    }

    /// Returns this scheduler's last term, once that is later than `after` or the poll has been held for long enough.
    pub async fn await_term(&self, host: &Host, after: Term, connection: &Caller) -> Term {
        let term_began = self.term_began.notified();
        if *self.term.lock() <= after {
            tokio::select! {
                biased;
                () = term_began => {}
                () = connection.closed() => {}
                () = host.sleep(LIFELINE_HOLD_TIME) => {}
            }
        }
        *self.term.lock()
    }
}
