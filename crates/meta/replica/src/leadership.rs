//! What a coordinator's service sees of the protocol: append, wait for the decision, confirm a read.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use pactfs_commit::{Epoch, Mark};
use pactfs_net::KnownNamenodes;
use pactfs_store::Store;
use pactfs_types::batch::Batch;
use pactfs_types::history::BatchId;
use pactfs_types::{NodeName, Position, Reign, wire};

use crate::lineage;
use crate::shared::ReplicaState;
use crate::tenure::{Deposed, Tenure};

/// One reign. It lasts through the view changes that this process leads.
#[derive(Clone)]
pub struct Leadership {
    pub(crate) shared: Arc<ReplicaState>,
    pub(crate) tenure: Arc<Tenure>,
}

fn batch_id(Mark { position, born, .. }: Mark) -> BatchId {
    BatchId { position, epoch: (born.counter, born.proposer) }
}

impl Leadership {
    pub(crate) fn new(shared: Arc<ReplicaState>, tenure: Arc<Tenure>) -> Self {
        Self { shared, tenure }
    }

    pub fn reign(&self) -> Reign {
        self.tenure.reign
    }

    /// Whether only the disks say that this reign has every earlier commit. They are wrong if several were rolled back.
    pub fn follows_a_break(&self) -> bool {
        self.tenure.follows_a_break
    }

    /// The store, which for these readers stays as it is when the reign ends. However long one is held up, it never
    /// meets a successor's batch. Drop it with the reign; see [`Store::stop_following`].
    pub fn store(&self) -> Result<Store, Deposed> {
        self.shared.with(|core| {
            core.is_in(&self.tenure).then_some(()).ok_or(Deposed)?;
            Ok(core.reigns_store.get_or_insert_with(|| self.shared.store.follower()).clone())
        })
    }

    /// The store's contents just now. Unless the reign is confirmed afterwards, they may have a successor's batches.
    pub fn checkpoint(&self) -> pactfs_store::Checkpoint {
        self.shared.store.checkpoint()
    }

    /// Gives `batch` the next position and starts to commit it. It must encode to at most [`crate::BATCH_BYTES_MAX`].
    /// The caller bounds how many are in flight: see [`crate::Config::unapplied_bytes_max`].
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

    /// Has the thread that applies each batch of this reign say so at once. Call it before the first is appended.
    pub fn on_decided(&self, tell: impl Fn(Position) + Send + Sync + 'static) {
        assert!(self.tenure.on_decided.set(Box::new(tell)).is_ok(), "a reign has one sequencer");
    }

    /// Resolves once it is known that no later coordinator had taken over when this was first polled.
    /// Concurrent callers share one round of questions.
    pub async fn confirm(&self) -> Result<(), Deposed> {
        *self.shared.with(|core| core.read(&self.tenure)).ok_or(Deposed)?.wait().await
    }

    /// The same, but sooner, for a caller on the threads of [`crate::Replica::open_shortcut`].
    pub async fn confirm_for_client(&self) -> Result<(), Deposed> {
        *self.shared.with_client(|core| core.read(&self.tenure)).ok_or(Deposed)?.wait().await
    }

    /// Lets the other members answer reads, for the rest of this reign. Their answers include all that is applied now.
    pub fn let_members_read(&self) {
        self.shared.with(|core| {
            if core.is_in(&self.tenure) {
                core.node.let_members_read(core.applied());
            }
        });
    }

    /// The last batch that this reign has applied. It reads no disk.
    pub fn last_batch(&self) -> Option<BatchId> {
        let mark = self.shared.log.mark_at(Position(self.tenure.applied.load(Ordering::Acquire)))?;
        (mark.born != Epoch::default()).then(|| batch_id(mark))
    }

    /// Whether our store has applied this very batch, however far the log has been trimmed.
    pub async fn holds(&self, batch: BatchId) -> bool {
        // An epoch has one log.
        self.last_batch().is_some_and(|last| last.epoch == batch.epoch && last.position >= batch.position)
            || self.shared.blocking(move |it| lineage::mark_at(&it.store, batch.position).map(batch_id)).await
                == Some(batch)
    }

    /// The members of the view that we coordinate.
    pub fn members(&self) -> Vec<NodeName> {
        self.shared.with(|core| core.node.status().members)
    }

    pub fn namenodes(&self) -> &KnownNamenodes {
        &self.shared.peers.namenodes
    }

    /// Whether its heartbeats arrive.
    pub fn hears(&self, name: NodeName) -> bool {
        self.shared.with(|core| core.node.hears(name))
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
