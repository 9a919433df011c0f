//! Contention management: retrying a transaction that loses conflicts, and keeping it from starving.
//!
//! What can be done depends on whether the client has seen any of the transaction's reads.
//!
//! - If it has not, the whole transaction came in one request, and the coordinator itself runs it again on a newer
//!   snapshot. After a few losses a short one *runs alone*: inside the sequencer, once all earlier batches are decided,
//!   where nothing can change under it.
//! - If it has, only the client can run the work again. After a few losses its retry gets a [turn](crate::turns), and
//!   commits that would spoil that turn wait here.
//!
//! None of this bears on correctness, since every commit is validated in the same way in the end.

use pactfs_namespace::Draft;
use pactfs_types::TxnId;
use pactfs_types::op::{Step, StepResult};
use std::sync::Arc;
use tokio::sync::OwnedMutexGuard;

use pactfs_replica::Deposed;

use super::steps::{StepsRun, run_briefly};
use crate::admission::Permit;
use crate::coordinator::Coordinator;
use crate::progress::TxnProgress;
use crate::sessions::OpenTxn;
use crate::turns::{ConflictHistory, HeldBack, Turn};

/// How often a transaction that we may run again loses before it runs alone, where it cannot.
const LOSSES_BEFORE_ALONE: u32 = 3;
/// How often a transaction that is too large to run alone is run again, before its client is told of the conflict.
const LOSSES_MAX: u32 = 8;

/// A transaction whose steps have run, on its way through the sequencer.
pub(super) struct PendingCommit {
    pub open: Arc<OpenTxn>,
    pub progress: OwnedMutexGuard<TxnProgress>,
    pub results: Vec<StepResult>,
    /// The transaction's only steps, if we may run them again on a newer snapshot after a conflict.
    pub rerunnable: Option<Arc<[Step]>>,
    /// Whether its steps were short enough to be run where others wait.
    pub was_brief: bool,
}

/// Settles a commit inside the sequencer. If its last argument is true, it may return `None` for a lost conflict.
type Decide<T> = fn(&Coordinator, &mut Draft, &PendingCommit, bool) -> Option<T>;

/// What came of one pass through the sequencer.
enum PassResult<T> {
    Decided(T),
    /// It conflicted, and is still open.
    Lost,
    /// It must wait for somebody's turn to end.
    HeldBack(HeldBack),
}

impl Coordinator {
    /// Takes `pending` through the sequencer until `decide` settles it. Most commits need one pass.
    pub(super) async fn sequence<T: Send + 'static>(
        self: &Arc<Self>,
        mut pending: PendingCommit,
        mut permit: Option<Permit>,
        decide: Decide<T>,
    ) -> Result<(T, PendingCommit), Deposed> {
        let (mut losses, mut waited) = (0, None);
        loop {
            let may_lose = pending.rerunnable.is_some() && losses < LOSSES_MAX;
            let runs_alone = may_lose && pending.was_brief && losses >= LOSSES_BEFORE_ALONE;
            let (this, waited_before) = (self.clone(), waited.take());
            let run_pass = move |draft: &mut Draft| {
                let pass = if runs_alone && !this.rerun_alone(&mut pending) {
                    PassResult::Lost
                } else if let Some(held_back) = waited_before.is_none().then(|| this.hold_back(&pending)).flatten() {
                    PassResult::HeldBack(held_back)
                } else {
                    decide(&this, draft, &pending, may_lose).map_or(PassResult::Lost, PassResult::Decided)
                };
                (pass, pending)
            };
            let pass;
            (pass, pending) = if runs_alone {
                let _alone = self.alone.lock().await;
                self.pipeline.submit_alone(run_pass).await?
            } else {
                self.pipeline.submit(run_pass).await?
            };
            drop(permit.take());
            match pass {
                PassResult::Decided(decision) => return Ok((decision, pending)),
                PassResult::HeldBack(held_back) => waited.insert(held_back).turn_is_over().await,
                PassResult::Lost => {
                    losses += 1;
                    self.rerun(&mut pending).await;
                }
            }
        }
    }

    fn hold_back(&self, pending: &PendingCommit) -> Option<HeldBack> {
        self.turns.hold_back(pending.progress.transaction.as_ref()?)
    }

    async fn rerun(&self, pending: &mut PendingCommit) {
        let steps = pending.rerunnable.clone().expect("only what can be run again may lose");
        let StepsRun { transaction, results, was_brief } =
            self.run_steps(self.start_over(&pending.open), steps, false, &mut None).await;
        (pending.progress.transaction, pending.results, pending.was_brief) = (Some(transaction), results, was_brief);
    }

    /// Runs the steps again inside the sequencer. Returns false if they have become too long for that.
    fn rerun_alone(&self, pending: &mut PendingCommit) -> bool {
        let steps = pending.rerunnable.as_ref().expect("only what can be run again runs alone");
        let transaction = pending.progress.transaction.insert(self.start_over(&pending.open));
        pending.results = run_briefly(transaction, steps, false);
        pending.results.len() == steps.len()
    }

    /// Begins a client's retry of its transaction `lost_seq`, in a turn if the work has lost often enough.
    pub(super) async fn begin_retry(
        self: &Arc<Self>,
        open: &OpenTxn,
        progress: &mut TxnProgress,
        lost_seq: u64,
    ) -> Result<(), Deposed> {
        progress.losses = self.turns.take_losses(TxnId { seq: lost_seq, ..open.id });
        progress.turn = self.take_turn(open, &mut progress.losses).await?;
        progress.transaction = Some(self.start_over(open));
        Ok(())
    }

    /// Gives `holder` a turn, if its `losses` have earned one and the queue is not too slow. A snapshot taken after
    /// this returns has the last change that the reserved rows will get during it.
    async fn take_turn(
        self: &Arc<Self>,
        holder: &OpenTxn,
        losses: &mut ConflictHistory,
    ) -> Result<Option<Turn>, Deposed> {
        let client = holder.session.holder();        let ( user, turn_max) = ( holder.session.user.clone(), self.config.turn_max);
        let Some( queue) = self.turns.queue_for(losses, &user) else { return Ok(None) };
        // Or it could spend its turn waiting for a lease, whose holder's own commit it holds back.
        let claim = self.file_leases.claim(losses.files.iter().copied(), client);
        self.unless_deposed(claim.files_are_free()).await?;
        let Ok(head_of_queue) = self.host.timeout(turn_max, queue.lock_owned()).await else { return Ok(None) };
        let Some(gate) = self.turns.reserve(holder.id, user, losses) else { return Ok(None) };

        let (this, (turn, ended)) = (self.clone(), Turn::new());
        self.host.detach(async move {
            let ran_out = this.host.timeout(turn_max, ended).await.is_err();
<<<<<<< aside
            this.turns.release(gate).await;
||||||| base
            this.turns.reservations.lock().retain(|reserved| !Arc::ptr_eq(&reserved.barrier, &barrier));
            barrier.close();
            waiters.closed().await;
=======
            this.turns.reservations.lock().retain(|reserved| !Arc::ptr_eq(&reserved.barrier, &barrier));
            barrier.close();
            drop(claim);
            waiters.closed().await;
>>>>>>> fixes
            if ran_out {
                this.host.sleep(turn_max).await;
            }
            drop(head_of_queue);
        });
        self.pipeline.submit(|_| ()).await?;
        Ok(Some(turn))
    }
}
