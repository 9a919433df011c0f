//! The path of a transaction, from its first request to its commit. This file reads in the order in which things
//! happen.
//!
//! 1. [`Coordinator::execute`] finds the session, checks a worker's warrant, waits for admission, and finds or begins
//!    the transaction.
//! 2. [`Coordinator::run_request`] runs the request's steps on the transaction's snapshot.
//! 3. [`Coordinator::commit`] queues the transaction for the sequencer, through [`Coordinator::sequence`], and waits.
//! 4. [`Coordinator::decide`] runs in the sequencer. It checks the receipts of new blocks and the disk reserve, has the
//!    reads validated and the quotas checked, and adds the writes and the outcome to the open batch.
//! 5. Once that batch is on every member's disk, `commit` tells the auditor, and answers the client.
//!
//! Commits are idempotent. Only `decide` can commit a transaction, and it first looks in the [transaction
//! table](crate::txn_table) for an earlier end. So any request may come twice, late, or to a new coordinator. And no
//! client hears that its transaction will never commit until a decided batch says so.
//!
//! What happens after a conflict is in [`super::retry`].

use std::sync::Arc;
use std::time::Duration;

use pactfs_namespace::{Draft, ReadView};
use pactfs_types::audit::AuditOutcome;
use pactfs_types::coordinator::{Execute, Executed, Outcome, Refusal, Start};
use pactfs_types::op::{Step, StepResult};
use pactfs_types::{BlockId, Error, ErrorKind, Identity};
use tokio::sync::OwnedMutexGuard;

use super::end::expired;
use super::retry::PendingCommit;
use super::steps::{StepsRun, answer_bytes, check_count};
use crate::admission::{Applicant, Permit};
use crate::auditor::Requester;
use crate::coordinator::Coordinator;
use crate::progress::{Postponed, TxnProgress};
use crate::rights::check_still_acts_for;
use crate::sessions::OpenTxn;
use crate::txn_table;
use crate::file_leases::Claim;
use crate::requests::steps::run_briefly;
use crate::turns::HeldBack;

/// For a namenode that may have room. It is less than a client's usual timeout, so that the client hears why.
const ROOM_WAIT_MAX: Duration = Duration::from_secs(20);
const ROOM_LOOK_GAP: Duration = Duration::from_millis(250);

enum Decision {
    Committed,
    Aborted(Error),
<<<<<<< aside
||||||| base
    /// It conflicted, and is still open.
    Lost,
    /// It must wait for somebody's turn to end.
    HeldBack(HeldBack),
=======
    /// It conflicted, and is still open.
    Lost,
    /// It must wait for somebody's turn to end.
    HeldBack(HeldBack),
    /// Another client has a lease on a file that it edits.
    Leased(Claim),
    /// It would keep the sequencer for long, and must wait for its user's others of that kind.
    Long,
    /// Some of its large copies' extents have been written ahead, and more may be left.
    Staging,
    /// The members have no room for it, but a namenode that is away may have.
    AwaitsNamenode,
>>>>>>> fixes
    /// These blocks lack receipts. It is still open.
    NeedCopies(Vec<u32>),
    /// It would use the namenodes' reserve. It is still open.
    NoRoom,
    /// An earlier request ended it, with this outcome if that is still known.
    EndedBefore(Option<Outcome>),
}

impl Decision {
    fn audit_outcome(&self) -> Option<AuditOutcome> {
        match self {
            Self::Committed => Some(AuditOutcome::Done),
            Self::Aborted(error) if error.is_over_quota() => Some(AuditOutcome::Refused(error.message.clone())),
            _ => None,
        }
    }
}

impl Coordinator {
    pub(crate) async fn execute(
        self: &Arc<Self>,
        peer: &Identity,
        applicant: Applicant<'_>,
        request: Execute,
    ) -> Result<Executed, Refusal> {
        let Some(session) = self.sessions.get_own(request.txn.session, peer)? else {
<<<<<<< aside
            let outcome = self.outcome_without_session(request.txn).await?;
            return self.answer_for(request.txn, Some(outcome), expired(request.txn));
||||||| base
            return self.answer_for(
                request.txn,
                Some(self.outcome_without_session(request.txn).await?),
                expired(request.txn),
            );
=======
            return self.answer_for(
                request.txn,
                Some(self.outcome_without_session(peer, request.txn).await?),
                expired(request.txn),
            );
>>>>>>> fixes
        };
<<<<<<< aside
        let warranted =
            check_still_acts_for(ReadView::newest(&self.store), peer, &session.user, request.warrant.as_deref());
        if let Err(error) = warranted.and_then(|()| check_count(&request.steps)) {
||||||| base
        if let Err(error) = check_count(&request.steps) {
=======
        if session.txn(request.txn.seq).is_none() {
            self.check_ledger_room(&session.user, 1)?;
        }
        if let Err(error) = check_count(&request.steps) {
>>>>>>> fixes
            return self.refuse(request.txn, error).await;
        }
        // Before the snapshot is taken, or that would grow stale in the queue: dearer to validate, and likelier to lose.
        let permit = self.admit(applicant, &session.user, request.commit).await?;
        let (open, unseen) = match self.find_or_begin(&session, request.txn, &request.start) {
            Ok(found) => found,
            Err(error) => return self.refuse(request.txn, error).await,
        };
        let mut executed = self.run_request(peer, open, request, unseen, Some(permit)).await?;
        if let Executed::Open { results, .. }
        | Executed::NeedCopies { results, .. }
        | Executed::Committed { results: Some(results) } = &mut executed
        {
            self.add_tickets(peer, results);
        }
        Ok(executed)
    }

    /// Runs the request's steps, and commits if it asks to. `unseen` says that nobody has seen the snapshot yet.
    async fn run_request(
        self: &Arc<Self>,
        peer: &Identity,
        open: Arc<OpenTxn>,
        request: Execute,
        mut unseen: bool,
        mut permit: Option<Permit>,
    ) -> Result<Executed, Refusal> {
        let mut progress = open.lock_progress(&mut permit).await;
        if let Some(answer) = progress.answer_out_of_order(request.number) {
            return Ok(answer);
        }
        if let Some(committing) = progress.awaiting_room.take() {
            return self.commit(open, progress, committing, request.waits_for_room, permit).await;
        }
        if let Start::Retry { lost_seq } = request.start
            && unseen
        {
            drop(permit.take());
            self.begin_retry(&open, &mut progress, lost_seq).await?;
        }
        let postponed = progress.postponed.take();
        if matches!((&postponed, &request.start), (Some(Postponed::Unseen), Start::Fresh | Start::Retry { .. })) {
            (progress.transaction, unseen) = (Some(self.start_over(&open)), true);
        }
        let grant = open.grant();
        let transaction = match progress.transaction.take() {
            Some(transaction) => transaction,
            None if progress.next == 0 => self.new_transaction(&open),
            // An earlier copy of this request took it to its end, or was cut off on the way.
            None => return self.refuse(open.id, expired(open.id)).await,
        };
        progress.keep_receipts(
            open.id,
            request.receipts.iter().filter_map(|signed| self.block_manager.authenticate(signed)),
        );
        let steps: Arc<[Step]> = request.steps.into();
        let StepsRun { mut transaction, results, was_brief } = match postponed {
            Some(Postponed::Ran(results)) => StepsRun { transaction, results, was_brief: false },
            _ => self.run_steps(transaction, steps.clone(), grant.claim.read_only, &mut permit).await,
        };
        self.auditor.note_steps(Requester::within(peer, open.id), &mut transaction);
        let held_bytes = transaction.bytes() + progress.receipts_bytes() + answer_bytes(&results);
        if !open.hold(held_bytes, self.config.user_bytes_max) {
            drop((transaction, results));
            let user = &open.session.user.name;
            let why = format!("{user}'s open transactions hold too much of the coordinator's memory; end some");
            return self.refuse(open.id, Error::unavailable(why)).await;
        }
        progress.transaction = Some(transaction);
        // Even one that only read: were its commit acknowledged unrecorded, a successor would call it aborted.
        if request.commit {
<<<<<<< aside
            let rerunnable = unseen.then_some(steps);
            return self.commit(peer, PendingCommit { open, progress, results, rerunnable, was_brief }, permit).await;
||||||| base
            return self.commit(open, progress, results, unseen.then_some(steps), was_brief, permit).await;
=======
            let committing = Committing { results, again: unseen.then_some(steps), was_brief };
            return self.commit(open, progress, committing, request.waits_for_room, permit).await;
>>>>>>> fixes
        }

        // Later requests read the same snapshot, which stays whole in our store for as long as we are not deposed.
        if !matches!(request.start, Start::Granted(_)) {
            self.leadership.confirm().await?;
        } else if self.leadership.is_deposed() {
            return Err(Refusal::NotCoordinator);
        }
        Ok(progress.answered(Executed::Open { grant, results }))
    }

    async fn commit(
        self: &Arc<Self>,
<<<<<<< aside
        peer: &Identity,
        pending: PendingCommit,
||||||| base
        open: Arc<OpenTxn>,
        mut progress: OwnedMutexGuard<TxnProgress>,
        mut results: Vec<StepResult>,
        again: Option<Arc<[Step]>>,
        mut was_brief: bool,
=======
        open: Arc<OpenTxn>,
        mut progress: OwnedMutexGuard<TxnProgress>,
        Committing { mut results, again, mut was_brief }: Committing,
        waits_for_room: bool,
>>>>>>> fixes
        mut permit: Option<Permit>,
    ) -> Result<Executed, Refusal> {
        // Nobody is refused on an old measurement, since space may just have been freed.
        if pending. progress.transaction.as_ref().is_some_and(|transaction| self.reserve.is_short_for(transaction, &self.pins)) {
            drop(permit.take());
            self.reserve.measure(&self.leadership).await;
        }
<<<<<<< aside
        let (asked, open) = (self.host.now(), pending.open.clone());
        let requester = Requester::within(peer, open.id);
        let Ok((decision, PendingCommit { mut progress, results, rerunnable, .. })) =
            self.sequence(pending, permit, Self::decide).await
        else {
            // Our successor may yet decide its batch, and will not know what is in it.
            self.audit(requester, &mut *open.progress.lock().await, Some(AuditOutcome::InDoubt));
            return Err(Refusal::NotCoordinator);
||||||| base
        let (asked, mut losses, mut waited) = (self.host.now(), 0, None);
        let verdict = loop {
            let (this, txn) = (self.clone(), open.clone());
            let steps_alone =
                again.clone().filter(|_| was_brief && (LOSSES_BEFORE_ALONE..LOSSES_MAX).contains(&losses));
            let may_lose = again.is_some() && losses < LOSSES_MAX;
            let (alone, waited_before) = (steps_alone.is_some(), waited.take());
            let decide = move |draft: &mut Draft| {
                if let Some(steps) = steps_alone {
                    results = run_briefly(progress.transaction.insert(this.start_over(&txn)), &steps, false);
                    if results.len() < steps.len() {
                        return (Decision::Lost, progress, results);
                    }
                }
                let transaction = progress.transaction.as_ref().filter(|_| waited_before.is_none());
                let verdict = match transaction.and_then(|transaction| this.turns.hold_back(transaction)) {
                    Some(held_back) => Decision::HeldBack(held_back),
                    None => this.decide(draft, &txn, &progress, &results, may_lose),
                };
                (verdict, progress, results)
            };
            let verdict;
            (verdict, progress, results) = if alone {
                let _alone = self.alone.lock().await;
                self.pipeline.submit_alone(decide).await?
            } else {
                self.pipeline.submit(decide).await?
            };
            drop(permit.take());
            match (verdict, &again) {
                (Decision::HeldBack(held_back), _) => waited.insert(held_back).turn_is_over().await,
                (Decision::Lost, Some(steps)) => {
                    losses += 1;
                    let transaction;
                    StepsRun { transaction, results, was_brief } =
                        self.run_steps(self.start_over(&open), steps.clone(), false, &mut None).await;
                    progress.transaction = Some(transaction);
                }
                (verdict, _) => break verdict,
            }
=======
        let (asked, mut losses, mut waited) = (self.host.now(), 0, None);
        // A repeat takes a few bytes to ask for, and costs the sequencer as much as all the transaction's requests did.
        let is_large = progress.transaction.as_ref().is_some_and(|it| it.bytes() > REPEATED_BRIEFLY_BYTES_MAX);
        // The first keeps its place, so that it waits again only for those who came before it.
        let mut claims = Vec::new();
        let mut is_long = std::mem::replace(&mut progress.has_asked, true) && is_large;
        let verdict = loop {
            let long_commit = if is_long { Some(self.admit_long_commit(&open.session.user).await) } else { None };
            let (this, txn) = (self.clone(), open.clone());
            let steps_alone =
                again.clone().filter(|_| was_brief && (LOSSES_BEFORE_ALONE..LOSSES_MAX).contains(&losses));
            let may_lose = again.is_some() && losses < LOSSES_MAX;
            let (alone, waited_before) = (steps_alone.is_some(), waited.take());
            let may_wait = self.host.now() - asked < ROOM_WAIT_MAX;
            let decide = move |draft: &mut Draft| {
                if let Some(steps) = steps_alone {
                    results = run_briefly(progress.transaction.insert(this.start_over(&txn)), &steps, false);
                    if results.len() < steps.len() {
                        return (Decision::Lost, progress, results);
                    }
                }
                if !is_long
                    && progress.transaction.as_ref().is_some_and(|it| it.has_writes() && draft.would_take_long(it))
                {
                    return (Decision::Long, progress, results);
                }
                let awaits = |transaction| this.reserve.is_worth_waiting_for(transaction, &this.pins);
                if may_wait && progress.transaction.as_ref().is_some_and(awaits) {
                    return (Decision::AwaitsNamenode, progress, results);
                }
                if is_long && results.iter().all(Result::is_ok) && this.stage(draft, &txn, &mut progress) {
                    return (Decision::Staging, progress, results);
                }
                let transaction = progress.transaction.as_ref().filter(|_| results.iter().all(Result::is_ok));
                if let Some(claim) = transaction.and_then(|it| this.file_leases.claim_for(it, txn.session.holder())) {
                    return (Decision::Leased(claim), progress, results);
                }
                let transaction = progress.transaction.as_ref().filter(|_| waited_before.is_none());
                let verdict = match transaction.and_then(|transaction| this.turns.hold_back(transaction)) {
                    Some(held_back) => Decision::HeldBack(held_back),
                    None => {
                        let verdict = this.decide(draft, &txn, &progress, &results, may_lose, waits_for_room);
                        progress.transaction.iter_mut().for_each(|transaction| draft.unstage(transaction));
                        verdict
                    }
                };
                (verdict, progress, results)
            };
            let verdict;
            (verdict, progress, results) = if alone {
                let _alone = self.alone.lock().await;
                self.pipeline.submit_alone(decide).await?
            } else {
                self.pipeline.submit(decide).await?
            };
            drop((permit.take(), long_commit));
            match (verdict, &again) {
                (Decision::Long | Decision::Staging, _) => is_long = true,
                (Decision::HeldBack(held_back), _) => waited.insert(held_back).turn_is_over().await,
                (Decision::Leased(claim), _) => {
                    self.unless_deposed(claim.files_are_free()).await?;
                    claims.push(claim);
                }
                (Decision::AwaitsNamenode, _) => self.host.sleep(ROOM_LOOK_GAP).await,
                (Decision::Lost, Some(steps)) => {
                    losses += 1;
                    let transaction;
                    StepsRun { transaction, results, was_brief } =
                        self.run_steps(self.start_over(&open), steps.clone(), false, &mut None).await;
                    progress.transaction = Some(transaction);
                }
                (verdict, _) => break verdict,
            }
>>>>>>> fixes
        };
        self.audit(requester, &mut progress, decision.audit_outcome());

        let ended = |progress: &mut TxnProgress, outcome| {
            progress.transaction = None;
            if !progress.receipts.is_empty() {
                self.announce_end(open.id, outcome);
            }
        };
        match decision {
            Decision::Committed => {
                let latency = self.host.now() - asked;
                self.commits.lock().record(latency);
                ended(&mut progress, Outcome::Committed);
                Ok(progress.answered(Executed::Committed { results: Some(results) }))
            }
            Decision::Aborted(error) => {
                self.commits.lock().record_refusal(&error);
                ended(&mut progress, Outcome::Aborted);
                Err(error.into())
            }
            Decision::NeedCopies(block_indexes) => {
                Ok(progress.answered(Executed::NeedCopies { grant: open.grant(), results, block_indexes }))
            }
<<<<<<< aside
            Decision::NoRoom => {
                progress.transaction.take_if(|_| rerunnable.is_some());
                progress.postponed =
                    Some(if rerunnable.is_some() { Postponed::Unseen } else { Postponed::Ran(results) });
                Err(Refusal::NoRoom(Error::namenodes_full()))
            }
||||||| base
=======
            Decision::NoRoom => {
                progress.awaiting_room = Some(Committing { results, again, was_brief });
                Ok(Executed::NoRoom)
            }
>>>>>>> fixes
            Decision::EndedBefore(outcome) => self.answer_for(open.id, outcome, expired(open.id)),
<<<<<<< aside
||||||| base
            Decision::Lost | Decision::HeldBack(_) => unreachable!("these are tried again"),
=======
            Decision::Lost
            | Decision::HeldBack(_)
            | Decision::Leased(_)
            | Decision::Long
            | Decision::Staging
            | Decision::AwaitsNamenode => {
                unreachable!("these are tried again")
            }
>>>>>>> fixes
        }
    }

    /// Records what a rerun has read, and the transaction's changes if they have an `outcome`.
    fn audit(&self, requester: Requester<'_>, progress: &mut TxnProgress, outcome: Option<AuditOutcome>) {
        let Some(transaction) = &mut progress.transaction else { return };
        self.auditor.note_steps(requester, transaction);
        if let Some(outcome) = outcome {
            self.auditor.note_commit(requester, transaction, outcome);
        }
    }

<<<<<<< aside
    /// Runs inside the sequencer. Returns `None`, and leaves the transaction open, if it conflicts and `may_lose`.
    fn decide(&self, draft: &mut Draft, pending: &PendingCommit, may_lose: bool) -> Option<Decision> {
        let PendingCommit { open, progress, results, .. } = pending;
||||||| base
    fn decide(
        &self,
        draft: &mut Draft,
        open: &OpenTxn,
        progress: &TxnProgress,
        results: &[StepResult],
        may_lose: bool,
    ) -> Decision {
=======
    fn decide(
        &self,
        draft: &mut Draft,
        open: &OpenTxn,
        progress: &TxnProgress,
        results: &[StepResult],
        may_lose: bool,
        waits_for_room: bool,
    ) -> Decision {
>>>>>>> fixes
        let txn = open.id;
        if !open.session.allows(txn.seq) || txn_table::recorded(draft.view(), txn).is_some() {
            open.session.release(txn.seq);
            return Some(Decision::EndedBefore(txn_table::outcome(draft.view(), txn)));
        }
        let transaction = progress.transaction.as_ref().expect("its steps have run");
        let committed = match results.iter().find_map(|result| result.as_ref().err()) {
            Some(failure) => Err(failure.clone()),
            None if !transaction.has_writes() => Ok(()),
            None => {
                let (mut blocks, mut lacking) = (Vec::new(), Vec::new());
                for index in transaction.blocks_named().into_iter().map(|named| named.index) {
                    let receipts = progress.receipts.get(&index).map_or(&[][..], Vec::as_slice);
                    match self.block_manager.judge_receipts(BlockId { txn, index }, receipts) {
                        Some(block) => blocks.push(block),
                        None => lacking.push(index),
                    }
                }
                if !lacking.is_empty() {
                    return Some(Decision::NeedCopies(lacking));
                }
                if !                self.reserve.try_charge(transaction, &self.pins) {
                    return Some(Decision::NoRoom);
                } draft.commit(transaction, &blocks)
            }
        };
        if waits_for_room && committed.as_ref().is_err_and(Error::is_namenodes_full) {
            return Decision::NoRoom;
        }
        if committed.as_ref().is_err_and(|error| error.kind == ErrorKind::Conflict) {
            if may_lose {
                return None;
            }
            self.turns.note_loss(txn, &progress.losses, transaction, draft);
        }
        let added = match committed {
            Ok(()) => txn_table::record(draft, txn, true, self.served_time()),
            Err(_) => txn_table::record_refusal(draft, txn, self.served_time()),
        };
        self.charge_ledger(&open.session, added);
        open.session.release(txn.seq);
        Some(committed.map_or_else(Decision::Aborted, |()| Decision::Committed))
    }
}
