//! The path of a transaction, from its first request to its commit. This file reads in the order in which things
//! happen.
//!
//! 1. [`Coordinator::execute`] finds the session, checks a worker's warrant, waits for admission, and finds or begins
//!    the transaction.
//! 2. [`Coordinator::run_request`] runs the request's steps on the transaction's snapshot, if there is
//!    [memory](crate::memory) for them.
//! 3. [`Coordinator::commit`] calls [`Coordinator::sequence`], which has the [gate](crate::gate) clear it, [prepares](super::preparing)
//!    the transaction's new rows, queues it for the sequencer, and waits.
//! 4. [`Coordinator::decide`] runs in the sequencer. It checks a worker's warrant again, the receipts of new blocks and
//!    the disk reserve, has the reads validated and the quotas checked, and adds the writes and the outcome to the batch.
//! 5. Once that batch is on every member's disk, `commit` tells the auditor, and answers the client.
//!
//! Commits are idempotent. Only `decide` can commit a transaction, and it first looks in the [transaction
//! table](crate::txn_table) for an earlier end. So any request may come twice, late, or to a new coordinator. And no
//! client hears that its transaction will never commit until a decided batch says so.
//!
//! What a commit may have to wait for, and what happens after a conflict, is in [`super::retry`].

use std::sync::Arc;
use std::time::Duration;

use pactfs_namespace::{Draft, ReadView, Transaction};
use pactfs_types::audit::AuditOutcome;
use pactfs_types::coordinator::{Execute, Executed, Outcome, Refusal, Start};
use pactfs_types::op::{Step, StepResult};
use pactfs_types::{Error, ErrorKind, Identity};

use super::end::expired;
use super::retry::PendingCommit;
use super::steps::{StepsRun, answer_bytes, check_count};
use crate::acting::user_within;
use crate::admission::{Applicant, Permit};
use crate::auditor::Requester;
use crate::coordinator::Coordinator;
use crate::folder_leases::Recall;
use crate::progress::{Committing, TxnProgress};
use crate::rights::{check_keeps_rights, check_run_lasts};
use crate::sessions::OpenTxn;
use crate::txn_table;

/// After this long a replay goes to the back of the queue, so that thousands of them delay no other work.
const REPLAY_TIME_MAX: Duration = Duration::from_millis(2);

enum Decision {
    Committed,
    Aborted(Error),
    /// These blocks lack receipts. It is still open.
    NeedCopies(Vec<u32>),
    /// The namenodes have no room for it, and its client will wait. It is still open.
    NoRoom,
    /// The gate has not cleared it, or a folder's quota cannot be checked until a count has ended. It is still open.
    PutOff,
    /// It changes folders that are leased, and must try again once this is complete. It is still open.
    Recalls(Recall),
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
        mut request: Execute,
    ) -> Result<Executed, Refusal> {
        let Some(session) = self.sessions.get_own(request.txn.session, peer)? else {
            let outcome = self.outcome_without_session(peer, request.txn).await?;
            return self.answer_for(request.txn, Some(outcome), expired(request.txn));
        };
        self.check_shows_token(&session, request.token)?;
        if session.txn(request.txn.seq).is_none() {
            self.gate.check_ledger_room(&session.user, 1)?;
        }
        if let Some(error) = self.find_undone(peer, request.built_on).await? {
            return Box::pin(self.refuse(request.txn, error)).await;
        }
        let warrant = request.warrant.as_deref();
        let user = user_within(ReadView::newest(&self.store), peer, &session, warrant);
        let user = match user.and_then(|user| check_count(&request.steps).map(|()| user)) {
            Ok(user) => user,
            Err(error) => return Box::pin(self.refuse(request.txn, error)).await,
        };
        // Before the snapshot is taken, or that would grow stale in the queue: dearer to validate, and likelier to lose.
        let permit = self.admit(applicant, &user, request.commit).await?;
        let found = self.find_or_begin(&session, &user, request.txn, &request.start).and_then(|(open, unseen)| {
            if let Some(warrant) = warrant.filter(|_| session.is_shared()) {
                check_keeps_rights(ReadView::newest(&self.store), &warrant.submitter, &open.user)?;
            }
            Ok((open, unseen))
        });
        let (open, unseen) = match found {
            Ok(found) => found,
            Err(error) => return Box::pin(self.refuse(request.txn, error)).await,
        };
        session.note_warrant(request.txn.seq, warrant, &user);
        let wanted = request.tickets.take().map(|wanted| (open.clone(), wanted));
        let mut executed = self.run_request(peer, open, request, unseen, Some(permit)).await?;
        if let (Executed::Open { tickets, .. }, Some((open, wanted))) = (&mut executed, wanted)
            && session.txn(open.id.seq).is_some()
        {
            *tickets = self.tickets_in_advance(peer, &open, &wanted);
        }
        if let Executed::Open { results, .. }
        | Executed::NeedCopies { results, .. }
        | Executed::Committed { results: Some(results), .. } = &mut executed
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
        unseen: bool,
        mut permit: Option<Permit>,
    ) -> Result<Executed, Refusal> {
        let mut progress = open.lock_progress(&mut permit).await;
        if let Some(answer) = progress.answer_out_of_order(request.number) {
            return Ok(answer);
        }
        if let Some(refusal) = progress.refusal.clone() {
            return Err(refusal.into());
        }
        let waits_for_room = request.waits_for_room;
        if let Some(steps) = progress.waiting_commit.take() {
            return self.commit(peer, PendingCommit { open, progress, steps, waits_for_room }, permit).await;
        }
        let unseen = unseen || std::mem::take(&mut progress.is_unseen);
        if !open.charge.admit(request.commit && !progress.has_asked, self.host.now()) {
            progress.is_unseen = unseen;
            return Ok(Executed::PutOff);
        }
        if let Start::Retry { lost_seq } = request.start
            && unseen
        {
            drop(permit.take());
            self.begin_retry(&open, &mut progress, lost_seq).await?;
        }
        let grant = open.grant();
        if request.commit && grant.claim.never_commits && !grant.claim.is_narrow() {
            let why = format!("transaction {} was begun only to read, and cannot commit", open.id);
            return self.refuse(open.id, Error::invalid(why)).await;
        }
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
        let StepsRun { transaction, results, was_brief } =
            self.run_steps(transaction, steps.clone(), grant.claim.read_only, &mut permit).await;
        if !self.keep(peer, &open, &mut progress, transaction, &results) {
            progress.is_unseen = unseen;
            return Ok(Executed::PutOff);
        }
        // Even one that only read: were its commit acknowledged unrecorded, a successor would call it aborted.
        if request.commit {
            let run_folder = request.warrant.as_ref().and_then(|warrant| warrant.run_folder());
            let submitter = request.warrant.filter(|_| open.session.is_shared()).map(|it| Box::new(it.submitter));
            let steps = Committing { results, rerunnable: unseen.then_some(steps), was_brief, run_folder, submitter };
            return self.commit(peer, PendingCommit { open, progress, steps, waits_for_room }, permit).await;
        }

        // A large commit sends receipts ahead of its steps. That shows the client nothing of the snapshot.
        progress.is_unseen = unseen && steps.is_empty() && request.replayed.is_empty() && !request.receipts.is_empty();
        // Later requests read the same snapshot, which stays whole in our store for as long as we are not deposed.
        if !matches!(request.start, Start::Granted(_)) {
            self.leadership.confirm_for_client().await?;
        } else if self.leadership.is_deposed() {
            return Err(Refusal::NotCoordinator);
        }
        let answer = progress.answered(Executed::Open { grant, results, tickets: Vec::new() });
        if request.replayed.is_empty() {
            return Ok(answer);
        }
        Box::pin(self.replay(peer, &open, &mut progress, request.replayed, permit)).await;
        Ok(if progress.next == 0 { Executed::PutOff } else { Executed::Replay { from: progress.next } })
    }

    /// Runs the next requests of a replay, as if each had come by itself, for about as long as one may take.
    async fn replay(
        &self,
        peer: &Identity,
        open: &OpenTxn,
        progress: &mut TxnProgress,
        requests: Vec<Vec<Step>>,
        mut permit: Option<Permit>,
    ) {
        let (grant, until) = (open.grant(), self.host.now() + REPLAY_TIME_MAX);
        for steps in requests {
            let now = self.host.now();
            if now > until || check_count(&steps).is_err() || !open.charge.admit(false, now) {
                return;
            }
            let transaction = progress.transaction.take().expect("a request has just run");
            let StepsRun { transaction, results, .. } =
                self.run_steps(transaction, steps.into(), grant.claim.read_only, &mut permit).await;
            // What a deposed coordinator has read must not be kept as an answer.
            if self.leadership.is_deposed() {
                return open.evict(progress.next, progress);
            }
            if !self.keep(peer, open, progress, transaction, &results) {
                return;
            }
            progress.answered(Executed::Open { grant: grant.clone(), results, tickets: Vec::new() });
        }
    }

    /// Keeps a transaction whose steps have just run. If there is no memory for that, evicts it and returns false.
    fn keep(
        &self,
        peer: &Identity,
        open: &OpenTxn,
        progress: &mut TxnProgress,
        mut transaction: Transaction,
        results: &[StepResult],
    ) -> bool {
        self.auditor.note_steps(Requester::within(peer, open.id), &mut transaction);
        let held_bytes = transaction.memory_bytes() + progress.receipts_bytes() + answer_bytes(results);
        progress.transaction = Some(transaction);
        let fits = open.charge.settle(held_bytes, progress.next, self.host.now());
        if !fits {
            open.evict(progress.next.saturating_add(1), progress);
        }
        fits
    }

    async fn commit(
        self: &Arc<Self>,
        peer: &Identity,
        pending: PendingCommit,
        permit: Option<Permit>,
    ) -> Result<Executed, Refusal> {
        let (asked, open) = (self.host.now(), pending.open.clone());
        let requester = Requester::within(peer, open.id);
        let mut sequenced = self.sequence(pending, permit, Self::decide).await;
        // The recall is kept until the next try is over, so that its folders are not leased again meanwhile.
        while let Ok((Some(Decision::Recalls(recall)), pending)) = sequenced {
            let again = async {
                self.while_open(&open, recall.complete()).await?;
                self.sequence(pending, None, Self::decide).await
            };
            sequenced = Box::pin(again).await;
        }
        let Ok((decision, PendingCommit { mut progress, steps, .. })) = sequenced else {
            // Our successor may yet decide its batch, and will not know what is in it.
            self.audit(requester, &mut *open.progress.lock().await, Some(AuditOutcome::InDoubt));
            return Err(Refusal::NotCoordinator);
        };
        let decision = decision.unwrap_or(Decision::PutOff);
        self.audit(requester, &mut progress, decision.audit_outcome());
        progress.transaction.iter_mut().for_each(Transaction::unprepare);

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
                Ok(progress.answered(Executed::Committed { results: Some(steps.results), mark: None }))
            }
            Decision::Aborted(error) => {
                self.commits.lock().record_refusal(&error);
                ended(&mut progress, Outcome::Aborted);
                progress.refusal = Some(error.clone());
                Err(error.into())
            }
            Decision::NeedCopies(block_indexes) => Ok(progress.answered(Executed::NeedCopies {
                grant: open.grant(),
                results: steps.results,
                block_indexes,
            })),
            Decision::NoRoom => {
                progress.waiting_commit = Some(steps);
                Ok(Executed::NoRoom)
            }
            Decision::PutOff => {
                progress.waiting_commit = Some(steps);
                Ok(Executed::PutOff)
            }
            Decision::Recalls(_) => unreachable!("it has been tried again"),
            Decision::EndedBefore(outcome) => self.answer_for(open.id, outcome, expired(open.id)),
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

    /// Runs inside the sequencer. Returns `None`, and leaves the transaction open, if it conflicts and `may_lose`.
    fn decide(&self, draft: &mut Draft, pending: &PendingCommit, may_lose: bool) -> Option<Decision> {
        let PendingCommit { open, progress, steps: Committing { results, run_folder, submitter, .. }, waits_for_room } =
            pending;
        let txn = open.id;
        if !open.session.allows(txn.seq) || txn_table::recorded(draft.view(), txn).is_some() {
            open.session.release(txn.seq);
            return Some(Decision::EndedBefore(txn_table::outcome(draft.view(), txn)));
        }
        let transaction = progress.transaction.as_ref().expect("its steps have run");
        let fenced = run_folder.as_ref().and_then(|folder| check_run_lasts(draft.view(), folder).err());
        let fenced = fenced.or_else(|| check_keeps_rights(draft.view(), submitter.as_ref()?, &open.user).err());
        let failed = results.iter().find_map(|result| result.as_ref().err()).or(transaction.failed_copy());
        let committed = match fenced.as_ref().or(failed) {
            Some(failure) => Err(failure.clone()),
            None if !transaction.has_writes() => Ok(()),
            None => {
                let blocks = match self.judge_blocks(transaction, &progress.receipts) {
                    Ok(blocks) => blocks,
                    Err(lacking) => return Some(Decision::NeedCopies(lacking)),
                };
                let mut recall = None;
                let must_wait = self.folder_leases.may_be_out().then_some(|written| {
                    recall = self.folder_leases.recall(written);
                    recall.is_some()
                });
                let charged = if self.reserve.stops_folding() && transaction.awaits_folding(&self.config.thresholds) {
                    Err(Error::namenodes_full())
                } else {
                    self.reserve.charge(transaction, &self.pins)
                };
                let committed = charged.and_then(|()| draft.commit_unless(transaction, &blocks, must_wait));
                if let Some(recall) = recall {
                    return Some(Decision::Recalls(recall));
                }
                committed
            }
        };
        if *waits_for_room && committed.as_ref().is_err_and(Error::is_namenodes_full) {
            return Some(Decision::NoRoom);
        }
        if committed.as_ref().is_err_and(Error::is_uncounted) {
            draft.count_awaited_trees();
            return Some(Decision::PutOff);
        }
        if committed.as_ref().is_err_and(|error| error.kind == ErrorKind::Conflict) {
            if may_lose {
                return None;
            }
            self.turns.note_loss(txn, &progress.losses, transaction, draft);
        }
        if let Some(file) = transaction.file_to_lease().filter(|_| committed.is_ok() && !open.session.is_shared()) {
            self.lease_to_maker(draft, file, &open.session);
        }
        let added = match &committed {
            Ok(()) => txn_table::record(draft, txn, true, self.served_time()),
            Err(why) => txn_table::record_refusal(draft, txn, why, self.served_time()),
        };
        self.gate.charge_ledger(&open.session, added);
        open.session.release(txn.seq);
        Some(committed.map_or_else(Decision::Aborted, |()| Decision::Committed))
    }
}
