//! The leader's handle on the replicated log: append a batch, wait for it to be decided, or confirm that a read is
//! current.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use pactfs_types::batch::Batch;
use pactfs_types::{Position, Reign, wire};

use crate::shared::ReplicaState;
use crate::tenure::{Deposed, Tenure};

/// One reign. It lasts through the view changes that this process leads.
#[derive(Clone)]
pub struct Leadership {
    pub(crate) shared: Arc<ReplicaState>,
    pub(crate) tenure: Arc<Tenure>,
}

impl Leadership {
    pub(crate) fn new(shared: Arc<ReplicaState>, tenure: Arc<Tenure>) -> Self {
        Self { shared, tenure }
    }

    pub fn reign(&self) -> Reign {
        self.tenure.reign
    }

    /// Gives `batch` the next position and starts to commit it. It must encode to at most [`crate::BATCH_BYTES_MAX`].
    /// The caller bounds how many are undecided.
    pub fn append(&self, batch: Batch) -> Position {
        let batch = wire::encode(&batch);
        self.shared.with(|core| {
            if core.is_in(&self.tenure) {
                match &mut core.held_back {
                    Some(held_back) => held_back.push(batch),
                    None => core.node.append(batch),
                }
            }
            Position(self.tenure.appended.fetch_add(1, Ordering::Relaxed)).next()
        })
    }

    /// Resolves when `position` is on every member's disk, and applied to our store.
    pub async fn decided(&self, position: Position) -> Result<(), Deposed> {
        loop {
            let progress = self.tenure.progress.notified();
            if self.tenure.applied.load(Ordering::Acquire) >= position.0 {
                return Ok(());
            } else if self.is_deposed() {
                return Err(Deposed);
            }
            progress.await;
        }
    }

    /// Resolves once it is known that no later coordinator had taken over when this was first polled.
    /// Concurrent callers share one round of questions.
    pub async fn confirm(&self) -> Result<(), Deposed> {
        let verdict = self.shared.with(|core| if core.is_in(&self.tenure) { core.read() } else { None });
        *verdict.ok_or(Deposed)?.wait().await
    }

    /// Turns true before our store gets another coordinator's batch, or a checkpoint.
    pub fn is_deposed(&self) -> bool {
        self.tenure.ended.initialized()
    }

    pub async fn deposed(&self) {
        self.tenure.ended.wait().await;
    }

    /// False while the view cannot commit and an attempt to change it has failed. Appended batches then wait.
    pub fn is_writable(&self) -> bool {
        self.tenure.is_writable.load(Ordering::Relaxed)
    }
}
