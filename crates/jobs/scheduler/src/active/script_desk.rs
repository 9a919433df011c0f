//! What the requests about scripts share with the task that writes their log.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use bytes::Bytes;
use pactfs_job_api::scripts::ScriptAction;
use pactfs_types::{Error, Identity, Result};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::{Semaphore, SetOnce, oneshot};

use crate::board::queue_passes::QueuePass;
use crate::scripts::events::BodyPlace;
use crate::scripts::history::HistoryIndex;
use crate::scripts::history_pages::SegmentPages;
use crate::scripts::requests::CheckedSpec;
use crate::scripts::selection::Selection;

const CHANGES_WAITING_MAX: usize = 4096;
const BODIES_WAITING_BYTES_MAX: usize = 256 << 20;
const BODIES_CACHED_BYTES_MAX: usize = 64 << 20;
const SEGMENTS_READ_AT_ONCE: usize = 2;

pub(crate) struct ScriptDesk {
    /// Set once the board has the table.
    pub loaded: SetOnce<()>,
    pub changes: Mutex<VecDeque<WaitingChange>>,
    /// Why the log cannot be read or written, if waiting is unlikely to help.
    pub trouble: Mutex<Option<Error>>,
    pub bodies: Mutex<BodyCache>,
    pub history: Mutex<HistoryIndex>,
    /// By segment of the history.
    pub history_pages: Mutex<BTreeMap<u64, Arc<SegmentPages>>>,
    /// Held while one of those is loaded or extended.
    pub indexing: tokio::sync::Mutex<()>,
    pub history_readers: Semaphore,
}

/// A request that waits for the next batch.
pub(crate) struct WaitingChange {
    pub caller: Identity,
    pub nonce: u64,
    pub change: ScriptChange,
    /// It gets the new id, or the number of scripts that were acted on.
    pub answer: oneshot::Sender<Result<u64>>,
}

pub(crate) enum ScriptChange {
    Submit(CheckedSpec, Bytes, QueuePass),
    Act(Selection, ScriptAction),
}

/// The bodies that were submitted or read last.
#[derive(Default)]
pub(crate) struct BodyCache {
    bodies: FxHashMap<BodyPlace, Bytes>,
    oldest_first: VecDeque<BodyPlace>,
    bytes: usize,
}

impl ScriptDesk {
    pub fn new() -> Self {
        let (loaded, changes, trouble, bodies, history, history_pages, indexing) = Default::default();
        let history_readers = Semaphore::new(SEGMENTS_READ_AT_ONCE);
        Self { loaded, changes, trouble, bodies, history, history_pages, indexing, history_readers }
    }

    /// Its refusals leave the outcome unknown, since an earlier copy of the request may be in the log.
    pub fn check_no_trouble(&self) -> Result<()> {
        let refusal = |why| Error::unknown(format!("the scheduler cannot use its log of scripts: {why}"));
        self.trouble.lock().clone().map(refusal).map_or(Ok(()), Err)
    }

    pub fn add(&self, change: WaitingChange) -> Result<()> {
        self.check_no_trouble()?;
        let mut changes = self.changes.lock();
        changes.retain(|waiting| !waiting.answer.is_closed());
        let bytes = |it: &WaitingChange| if let ScriptChange::Submit(_, body, _) = &it.change { body.len() } else { 0 };
        if changes.len() >= CHANGES_WAITING_MAX || changes.iter().map(bytes).sum::<usize>() > BODIES_WAITING_BYTES_MAX {
            return Err(Error::unknown("the scheduler has too many requests about scripts waiting"));
        }
        changes.push_back(change);
        Ok(())
    }
}

impl BodyCache {
    pub fn get(&self, place: BodyPlace) -> Option<Bytes> {
        self.bodies.get(&place).cloned()
    }

    pub fn add(&mut self, place: BodyPlace, body: Bytes) {
        if self.bodies.contains_key(&place) {
            return;
        }
        self.bytes += body.len();
        self.bodies.insert(place, body);
        self.oldest_first.push_back(place);
        while self.bytes > BODIES_CACHED_BYTES_MAX
            && let Some(oldest) = self.oldest_first.pop_front()
        {
            self.bytes -= self.bodies.remove(&oldest).map_or(0, |body| body.len());
        }
    }
}
