//! Contention management: retrying a transaction that loses conflicts, and keeping it from starving.
//!
//! What can be done depends on whether the client has seen any of the transaction's reads.
//!
//! - If it has not, the whole transaction came in one request, and the coordinator itself runs it again on a newer
//!   snapshot. After a few losses a short one *runs alone*: inside the sequencer, once all earlier batches are decided,
//!   where nothing can change under it. A long one gets a turn, as below.
//! - If it has, only the client can run the work again. After a few losses its retry gets a [turn](crate::turns), and
//!   commits that would spoil that turn wait here.
//!
//! A commit may also need more passes through the sequencer without having lost: see [`Wait`]. Between two passes it holds
//! no permit, since the client that it waits for may need the same ones. It keeps only its place in that client's queue, and
//! [gives that up](Coordinator::while_open) when its transaction ends.
//!
//! None of this bears on correctness, since every commit is validated in the same way in the end.

use std::sync::Arc;
use std::time::Duration;

use pactfs_namespace::{Draft, Transaction};
use pactfs_replica::Deposed;
use pactfs_types::TxnId;
use tokio::sync::OwnedMutexGuard;

use super::steps::{StepsRun, run_briefly};
use crate::admission::Permit;
use crate::coordinator::Coordinator;
use crate::file_leases::Claim;
use crate::progress::{Committing, TxnProgress};
use crate::sessions::OpenTxn;
use crate::turns::{ConflictHistory, HeldBack, Turn};
use crate::txn_table;

/// For a namenode that may have room. It is less than a client's usual timeout, so that the client hears why.
const ROOM_WAIT_MAX: Duration = Duration::from_secs(20);
const ROOM_LOOK_GAP: Duration = Duration::from_millis(250);
/// A holder gives way within a second, unless it writes under a lock.
const LEASE_PATIENCE: Duration = Duration::from_secs(3);
/// Going through a transaction of this size takes the sequencer well under a millisecond.
const REPEATED_BRIEFLY_BYTES_MAX: usize = 256 << 10;
/// How often a transaction that we may run again loses before it runs alone, where it cannot.
const LOSSES_BEFORE_ALONE: u32 = 3;
/// How often a transaction that is too large to run alone is run again, before its client is told of the conflict.
const LOSSES_MAX: u32 = 8;

/// A transaction whose steps have run, on its way through the sequencer.
pub(super) struct PendingCommit {
    pub open: Arc<OpenTxn>,
    pub progress: OwnedMutexGuard<TxnProgress>,
    pub steps: Committing,
    /// Whether its client would rather ask again than be refused, if the namenodes have no room.
    pub waits_for_room: bool,
}

/// Settles a commit inside the sequencer. If its last argument is true, it may return `None` for a lost conflict.
type Decide<T> = fn(&Coordinator, &mut Draft, &PendingCommit, bool) -> Option<T>;

/// What came of one pass through the sequencer.
enum PassResult<T> {
    Decided(T),
    /// It conflicted, and is still open.
    Lost,
    Waits(Wait),
}

/// Why a commit needs another pass, though it has lost nothing.
enum Wait {
    /// It would keep the sequencer for long, and must wait for its user's others of that kind.
    Long,
    /// The members have no room for it, but a namenode that is away may have, or they may after a flush.
    Room,
    /// Some of its large copies' extents have been written ahead, and more may be left.
    Staging,
    /// Another client has a lease on a file that it edits.
    Lease(Claim),
    /// It would spoil somebody's turn.
    Turn(HeldBack),
}

/// What a commit has waited for already.
struct Waited {
    /// Its user's other long commits, so that it may take long itself.
    to_be_long: bool,
    enough_for_room: bool,
    /// It keeps its place behind that turn until this pass is over.
    for_turn: Option<HeldBack>,
}

impl Coordinator {
    /// Takes `pending` through the sequencer until `decide` settles it. Most commits need one pass.
    /// There is no decision if the gate puts it off.
    pub(super) async fn sequence<T: Send + 'static>(
        self: &Arc<Self>,
        mut pending: PendingCommit,
        mut permit: Option<Permit>,
        decide: Decide<T>,
    ) -> Result<(Option<T>, PendingCommit), Deposed> {
        let (asked, mut losses, mut held_back) = (self.host.now(), 0, None);
        // A repeat takes a few bytes to ask for, and costs the sequencer as much as all the transaction's requests did.
        let is_large = pending.progress.transaction.as_ref().is_some_and(|it| it.bytes() > REPEATED_BRIEFLY_BYTES_MAX);
        let (mut is_long, mut is_first_pass) = (pending.progress.has_asked && is_large, true);
        // The first keeps its place, so that it waits again only for those who came before it.
        let (mut claims, mut patience) = (Vec::new(), LEASE_PATIENCE);
        let mut turn = None;
        loop {
            let open = &pending.open;
            let may_lose = pending.steps.rerunnable.is_some() && losses < LOSSES_MAX;
            let place_alone = match may_lose && pending.steps.was_brief && losses >= LOSSES_BEFORE_ALONE {
                true => Box::pin(self.while_open(open, self.gate.admit_alone(&open.session, &open.user))).await?,
                false => None,
            };
            let transaction = pending.progress.transaction.as_ref().filter(|_| !open.ended.initialized());
            let Some(clearance) = self.gate.clear(&open.user, transaction, is_first_pass, &mut permit).await else {
                return Ok((None, pending));
            };
            let long_commit = if is_long { Some(self.gate.admit_long_commit(&open.user).await) } else { None };
            (pending.progress.has_asked, is_first_pass) = (true, false);
            pending = self.prepare(pending, &mut permit).await;
            let runs_alone = place_alone.is_some();
            let enough_for_room = self.host.now() - asked >= ROOM_WAIT_MAX;
            let (this, waited) =
                (self.clone(), Waited { to_be_long: is_long, enough_for_room, for_turn: held_back.take() });
            let run_pass = move |draft: &mut Draft| {
                let pass = if runs_alone && !this.rerun_alone(&mut pending) {
                    PassResult::Lost
                } else if let Some(wait) = this.next_wait(draft, &mut pending, &waited) {
                    PassResult::Waits(wait)
                } else {
                    let decision = decide(&this, draft, &pending, may_lose);
                    pending.progress.transaction.iter_mut().for_each(|transaction| draft.unstage(transaction));
                    decision.map_or(PassResult::Lost, PassResult::Decided)
                };
                if let (PassResult::Lost, false, Some(lost)) =
                    (&pass, pending.steps.was_brief, &pending.progress.transaction)
                {
                    this.turns.note_loss(pending.open.id, &pending.progress.losses, lost, draft);
                }
                (pass, pending)
            };
            let pass;
            (pass, pending) = if runs_alone {
                let _alone = self.turns.alone.lock().await;
                self.pipeline.submit_alone(run_pass).await?
            } else {
                self.pipeline.submit(run_pass).await?
            };
            drop((permit.take(), place_alone, clearance, long_commit));
            match pass {
                PassResult::Decided(decision) => return Ok((Some(decision), pending)),
                PassResult::Waits(Wait::Long | Wait::Staging) => is_long = true,
                PassResult::Waits(Wait::Room) => self.host.sleep(ROOM_LOOK_GAP).await,
                PassResult::Waits(Wait::Lease(claim)) => {
                    claims.push(claim);
                    Box::pin(self.while_open(&pending.open, self.await_leases(&mut claims, &mut patience))).await?;
                }
                PassResult::Waits(Wait::Turn(place)) => {
                    self.while_open(&pending.open, held_back.insert(place).turn_is_over()).await?;
                }
                PassResult::Lost => {
                    losses += 1;
                    if !pending.steps.was_brief {
                        let progress = &mut *pending.progress;
                        (progress.turn, progress.losses) = (None, self.turns.take_losses(pending.open.id));
                        drop(turn.take());
                        turn = self.take_turn(&pending.open, &mut progress.losses).await?;
                    }
                    self.rerun(&mut pending).await;
                }
            }
        }
    }

    /// Every wait of a transaction for another client goes through here. It gives nothing if the transaction ends first.
    pub(super) async fn while_open<T>(
        &self,
        open: &OpenTxn,
        waiting: impl Future<Output = T>,
    ) -> Result<Option<T>, Deposed> {
        tokio::select! {
            biased;
            _ = open.ended.wait() => Ok(None),
            waited = waiting => Ok(Some(waited)),
            _ = self.leadership.deposed() => Err(Deposed),
        }
    }

    /// Waits until the files of the last claim are free. A holder that keeps one under a lock may need another of them before it
    /// lets go, so after a while the claims are kept on that one only. The patience then doubles, lest the commit starve.
    async fn await_leases(&self, claims: &mut [Claim], patience: &mut Duration) {
        let last = claims.len() - 1;
        if self.host.timeout(*patience, claims[last].files_are_free()).await.is_err()
            && let Some(awaited) = claims[last].awaited_file()
        {
            *patience *= 2;
            claims.iter_mut().for_each(|claim| claim.keep_only(awaited));
            claims[last].files_are_free().await;
        }
    }

    /// Runs inside the sequencer. Returns nothing if the commit can be decided now.
    fn next_wait(&self, draft: &mut Draft, pending: &mut PendingCommit, waited: &Waited) -> Option<Wait> {
        let (open, transaction) = (&pending.open, pending.progress.transaction.as_mut()?);
        if open.ended.initialized() {
            return None;
        }
        if !waited.to_be_long && transaction.has_writes() && draft.would_take_long(transaction) {
            return Some(Wait::Long);
        }
        if !waited.enough_for_room && self.reserve.is_worth_waiting_for(transaction, &self.pins) {
            return Some(Wait::Room);
        }
        if pending.steps.results.iter().all(Result::is_ok) {
            if waited.to_be_long && self.stage(draft, open, transaction) {
                return Some(Wait::Staging);
            }
            let mount = transaction.is_a_mounts().then(|| open.session.holder());
            if let Some(claim) = self.file_leases.claim_for(transaction.files_edited_in(draft), mount) {
                return Some(Wait::Lease(claim));
            }
        }
        waited.for_turn.is_none().then(|| self.turns.hold_back(transaction)).flatten().map(Wait::Turn)
    }

    /// Writes some more of its large copies ahead, unless there are none left or its commit would be refused anyway.
    fn stage(&self, draft: &mut Draft, open: &OpenTxn, transaction: &mut Transaction) -> bool {
        let is_open = open.session.allows(open.id.seq) && txn_table::recorded(draft.view(), open.id).is_none();
        let bytes_before = draft.bytes();
        let has_staged = is_open && !self.reserve.is_short_for(transaction, &self.pins) && draft.stage(transaction);
        self.reserve.charge_growth(transaction.user(), draft.bytes().saturating_sub(bytes_before));
        has_staged
    }

    async fn rerun(&self, pending: &mut PendingCommit) {
        let steps = pending.steps.rerunnable.clone().expect("only what can be run again may lose");
        let StepsRun { transaction, results, was_brief } =
            self.run_steps(self.start_over(&pending.open), steps, false, &mut None).await;
        (pending.progress.transaction, pending.steps.results, pending.steps.was_brief) =
            (Some(transaction), results, was_brief);
    }

    /// Runs the steps again inside the sequencer. Returns false if they have become too long for that.
    fn rerun_alone(&self, pending: &mut PendingCommit) -> bool {
        let steps = pending.steps.rerunnable.as_ref().expect("only what can be run again runs alone");
        let transaction = pending.progress.transaction.insert(self.start_over(&pending.open));
        pending.steps.results = run_briefly(transaction, steps, false);
        pending.steps.results.len() == steps.len()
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
        let client = holder.session.holder();
        let (user, turn_max) = (holder.user.clone(), self.config.turn_max);
        let Some(queue) = self.turns.queue_for(losses, &user) else { return Ok(None) };
        // Or it could spend its turn waiting for a lease, whose holder's own commit it holds back.
        let mut claim = self.file_leases.claim(losses.files.iter().copied(), Some(client), None);
        let queueing = async {
            self.await_leases(std::slice::from_mut(&mut claim), &mut { LEASE_PATIENCE }).await;
            self.host.timeout(turn_max, queue.lock_owned()).await
        };
        let Some(Ok(head_of_queue)) = self.while_open(holder, queueing).await? else { return Ok(None) };
        let Some(gate) = self.turns.reserve(holder.id, user, losses) else { return Ok(None) };

        let (this, (turn, ended)) = (self.clone(), Turn::new());
        self.host.detach(async move {
            let ran_out = this.host.timeout(turn_max, ended).await.is_err();
            let held_back_are_sequenced = this.turns.release(gate);
            drop(claim);
            held_back_are_sequenced.await;
            if ran_out {
                this.host.sleep(turn_max).await;
            }
            drop(head_of_queue);
        });
        self.pipeline.submit(|_| ()).await?;
        Ok(Some(turn))
    }
}
