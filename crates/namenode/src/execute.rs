//! A transaction's requests, from its first to its commit.
//!
//! Whether a transaction commits is settled in one place: [`Coordinator::decide`], inside the sequencer, which first
//! looks whether the ledger already has its end. So any request may come twice, late, or to a new coordinator.
//! And no client hears that its transaction will never commit until a decided batch says so.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use pactfs_keeper::Authentic;
use pactfs_namespace::{Draft, Transaction, View};
use pactfs_types::config::COPIES_MAX;
use pactfs_types::coordinator::{Execute, Executed, Grant, Outcome, Refusal, Start};
use pactfs_types::op::{Step, StepResult};
use pactfs_types::{BlockId, Error, ErrorKind, Identity, TxnId};
use tokio::sync::OwnedMutexGuard;

use crate::admission::{Applicant, Permit};
use crate::coordinator::{Coordinator, expired, forgotten};
use crate::file_leases::Claim;
use crate::ledger;
use crate::sessions::{Granted, OpenTxn, Session};
use crate::steps::{Ran, Reading, answer_bytes, check_count, run_briefly};
use crate::turns::{HeldBack, Losses, Turn};

/// For a namenode that may have room. It is less than a client's usual timeout, so that the client hears why.
const ROOM_WAIT_MAX: Duration = Duration::from_secs(20);
const ROOM_LOOK_GAP: Duration = Duration::from_millis(250);
/// How often a transaction that we may run again loses before it runs alone, where it cannot.
const LOSSES_BEFORE_ALONE: u32 = 3;
/// How often a transaction that is too large to run alone is run again, before its client is told of the conflict.
const LOSSES_MAX: u32 = 8;
/// 256 TiB in blocks of 64 MiB.
const BLOCKS_MAX: usize = 1 << 22;
/// Going through a transaction of this size takes the sequencer well under a millisecond.
const REPEATED_BRIEFLY_BYTES_MAX: usize = 256 << 10;
/// About what the receipts of one block take.
const BLOCK_RECEIPTS_BYTES: usize = 512;

/// What a transaction's requests have built at this coordinator.
#[derive(Default)]
pub(crate) struct Progress {
    /// The number of the next request.
    pub next: u32,
    last_answer: Option<Executed>,
    pub transaction: Option<Transaction>,
    /// The conflict that it has been told it would lose.
    pub doomed: Option<Error>,
    /// By block index; the last from each datanode.
    receipts: BTreeMap<u32, Vec<Authentic>>,
    /// Of the transactions that this one retries, and the turn that they have earned it.
    pub losses: Losses,
    _turn: Option<Turn>,
    /// The commit that was last told `NoRoom`. Its steps have run, so a repeat of its request goes on from here.
    awaiting_room: Option<Committing>,
    /// Whether it has asked to commit before.
    has_asked: bool,
}

/// A commit whose steps have run.
struct Committing {
    results: Vec<StepResult>,
    /// The transaction's only steps, if we may run them again on a newer snapshot after a conflict.
    again: Option<Arc<[Step]>>,
    was_brief: bool,
}

impl Progress {
    fn keep(&mut self, txn: TxnId, receipts: impl Iterator<Item = Authentic>) {
        for receipt in receipts.filter(|receipt| receipt.claim().copy.block.txn == txn) {
            if self.receipts.len() >= BLOCKS_MAX {
                return;
            }
            let kept = self.receipts.entry(receipt.claim().copy.block.index).or_default();
            kept.retain(|earlier| earlier.claim().datanode != receipt.claim().datanode);
            if kept.len() >= 2 * usize::from(COPIES_MAX) {
                kept.remove(0);
            }
            kept.push(receipt);
        }
    }

    fn answered(&mut self, answer: Executed) -> Executed {
        self.next += 1;
        self.last_answer.insert(answer).clone()
    }
}

enum Verdict {
    Committed,
    Aborted(Error),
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
    /// These blocks lack receipts. It is still open.
    NeedCopies(Vec<u32>),
    /// The namenodes have no room for it, and its client will wait. It is still open.
    NoRoom,
    /// An earlier request ended it, with this outcome if that is still known.
    EndedBefore(Option<Outcome>),
}

impl Coordinator {
    pub(crate) async fn execute(
        self: &Arc<Self>,
        peer: &Identity,
        applicant: Applicant<'_>,
        request: Execute,
    ) -> Result<Executed, Refusal> {
        let Some(session) = self.sessions.get_own(request.txn.session, peer)? else {
            return self.answer_for(
                request.txn,
                Some(self.outcome_without_session(peer, request.txn).await?),
                expired(request.txn),
            );
        };
        if session.txn(request.txn.seq).is_none() {
            self.check_ledger_room(&session.user, 1)?;
        }
        if let Err(error) = check_count(&request.steps) {
            return self.refuse(request.txn, error).await;
        }
        if request.commit {
            // Better refused now than after its steps have run, when a repeat could not be told from a new request.
            self.check_writable()?;
        }
        // Before the snapshot, which would otherwise be stale by its turn: dearer to validate, and likelier to lose.
        let admission = if request.commit { &self.commit_admission } else { &self.read_admission };
        let permit = admission.admit(applicant, &session.user.name).await?;
        let (open, unseen) = match self.find_or_begin(&session, request.txn, &request.start) {
            Ok(found) => found,
            Err(error) => return self.refuse(request.txn, error).await,
        };
        let mut executed = self.continue_with(open, request, unseen, Some(permit)).await?;
        if let Executed::Open { results, .. }
        | Executed::NeedCopies { results, .. }
        | Executed::Committed { results: Some(results) } = &mut executed
        {
            self.add_tickets(peer, results);
        }
        Ok(executed)
    }

    /// Returns the transaction, and whether it has just begun on the newest snapshot, so that nobody has seen that.
    fn find_or_begin(&self, session: &Arc<Session>, txn: TxnId, start: &Start) -> Result<(Arc<OpenTxn>, bool), Error> {
        let name = match start {
            Start::Granted(grant) => {
                let resumed = (grant.claim.txn == txn).then(|| session.resume(grant, self)).flatten();
                return resumed.map(|open| (open, false)).ok_or_else(|| expired(txn));
            }
            Start::Named(name) => Some(name.as_str()),
            Start::Fresh | Start::Retry { .. } => None,
        };
        if let Some(open) = session.txn(txn.seq) {
            return Ok((open, false));
        }
        if session.transactions_of_user() >= self.config.user_transactions_max {
            let (user, most) = (&session.user.name, self.config.user_transactions_max);
            return Err(Error::unavailable(format!("{user} has {most} transactions open, the most allowed; end some")));
        }
        let snapshot = self.grant(txn, self.pin(name, &session.user)?, name.is_some());
        let open = (!self.has_outcome(txn)).then(|| session.begin(snapshot, self.host.now())).flatten();
        open.map(|open| (open, name.is_none())).ok_or_else(|| expired(txn))
    }

    fn grant(&self, txn: TxnId, Reading { pin, hindsight }: Reading, read_only: bool) -> Granted {
        Granted { grant: self.config.key.sign(Grant { txn, snapshot: pin.position(), read_only, hindsight }), pin }
    }

    async fn continue_with(
        self: &Arc<Self>,
        open: Arc<OpenTxn>,
        request: Execute,
        unseen: bool,
        mut permit: Option<Permit>,
    ) -> Result<Executed, Refusal> {
        let mut progress = match open.progress.clone().try_lock_owned() {
            Ok(progress) => progress,
            // A repeat has to wait for the first copy.
            Err(_) => {
                drop(permit.take());
                open.progress.clone().lock_owned().await
            }
        };
        if request.number != progress.next {
            return match &progress.last_answer {
                Some(answer) if request.number == progress.next - 1 => Ok(answer.clone()),
                _ if request.number > progress.next => Ok(Executed::Replay { from: progress.next }),
                _ => Ok(Executed::Replay { from: progress.next - 1 }),
            };
        }
        if let Some(committing) = progress.awaiting_room.take() {
            return self.commit(open, progress, committing, request.waits_for_room, permit).await;
        }
        if let Start::Retry { lost_seq } = request.start
            && unseen
        {
            drop(permit.take());
            progress.losses = self.turns.take_losses(TxnId { seq: lost_seq, ..open.id });
            progress._turn = self.take_turn(&open, &mut progress.losses).await?;
            progress.transaction = Some(self.start_over(&open));
        }
        let grant = open.grant();
        let transaction = match progress.transaction.take() {
            Some(transaction) => transaction,
            None if progress.next == 0 => self.new_transaction(&open),
            // An earlier copy of this request took it to its end, or was cut off on the way.
            None => return self.refuse(open.id, expired(open.id)).await,
        };
        progress.keep(open.id, request.receipts.iter().filter_map(|signed| self.keeper.authenticate(signed)));
        let steps: Arc<[Step]> = request.steps.into();
        let Ran { transaction, results, was_brief } =
            self.run_steps(transaction, steps.clone(), grant.claim.read_only, &mut permit).await;
        let held_bytes = transaction.bytes() + progress.receipts.len() * BLOCK_RECEIPTS_BYTES + answer_bytes(&results);
        if !open.hold(held_bytes, self.config.user_bytes_max) {
            drop((transaction, results));
            let user = &open.session.user.name;
            let why = format!("{user}'s open transactions hold too much of the coordinator's memory; end some");
            return self.refuse(open.id, Error::unavailable(why)).await;
        }
        progress.transaction = Some(transaction);
        // Even one that only read: were its commit acknowledged unrecorded, a successor would call it aborted.
        if request.commit {
            let committing = Committing { results, again: unseen.then_some(steps), was_brief };
            return self.commit(open, progress, committing, request.waits_for_room, permit).await;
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
        open: Arc<OpenTxn>,
        mut progress: OwnedMutexGuard<Progress>,
        Committing { mut results, again, mut was_brief }: Committing,
        waits_for_room: bool,
        mut permit: Option<Permit>,
    ) -> Result<Executed, Refusal> {
        // Nobody is refused on an old measurement, since space may just have been freed.
        if progress.transaction.as_ref().is_some_and(|transaction| self.reserve.is_short_for(transaction, &self.pins)) {
            drop(permit.take());
            self.reserve.measure(&self.leadership).await;
        }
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
                        return (Verdict::Lost, progress, results);
                    }
                }
                if !is_long
                    && progress.transaction.as_ref().is_some_and(|it| it.has_writes() && draft.would_take_long(it))
                {
                    return (Verdict::Long, progress, results);
                }
                let awaits = |transaction| this.reserve.is_worth_waiting_for(transaction, &this.pins);
                if may_wait && progress.transaction.as_ref().is_some_and(awaits) {
                    return (Verdict::AwaitsNamenode, progress, results);
                }
                if is_long && results.iter().all(Result::is_ok) && this.stage(draft, &txn, &mut progress) {
                    return (Verdict::Staging, progress, results);
                }
                let transaction = progress.transaction.as_ref().filter(|_| results.iter().all(Result::is_ok));
                if let Some(claim) = transaction.and_then(|it| this.file_leases.claim_for(it, txn.session.holder())) {
                    return (Verdict::Leased(claim), progress, results);
                }
                let transaction = progress.transaction.as_ref().filter(|_| waited_before.is_none());
                let verdict = match transaction.and_then(|transaction| this.turns.hold_back(transaction)) {
                    Some(held_back) => Verdict::HeldBack(held_back),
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
                (Verdict::Long | Verdict::Staging, _) => is_long = true,
                (Verdict::HeldBack(held_back), _) => waited.insert(held_back).turn_is_over().await,
                (Verdict::Leased(claim), _) => {
                    self.unless_deposed(claim.files_are_free()).await?;
                    claims.push(claim);
                }
                (Verdict::AwaitsNamenode, _) => self.host.sleep(ROOM_LOOK_GAP).await,
                (Verdict::Lost, Some(steps)) => {
                    losses += 1;
                    let transaction;
                    Ran { transaction, results, was_brief } =
                        self.run_steps(self.start_over(&open), steps.clone(), false, &mut None).await;
                    progress.transaction = Some(transaction);
                }
                (verdict, _) => break verdict,
            }
        };

        let ended = |progress: &mut Progress, outcome| {
            progress.transaction = None;
            if !progress.receipts.is_empty() {
                self.announce_end(open.id, outcome);
            }
        };
        match verdict {
            Verdict::Committed => {
                let latency = self.host.now() - asked;
                self.commits.lock().record(latency);
                ended(&mut progress, Outcome::Committed);
                Ok(progress.answered(Executed::Committed { results: Some(results) }))
            }
            Verdict::Aborted(error) => {
                self.commits.lock().conflicts += u64::from(error.kind == ErrorKind::Conflict);
                ended(&mut progress, Outcome::Aborted);
                Err(error.into())
            }
            Verdict::NeedCopies(block_indexes) => {
                Ok(progress.answered(Executed::NeedCopies { grant: open.grant(), results, block_indexes }))
            }
            Verdict::NoRoom => {
                progress.awaiting_room = Some(Committing { results, again, was_brief });
                Ok(Executed::NoRoom)
            }
            Verdict::EndedBefore(outcome) => self.answer_for(open.id, outcome, expired(open.id)),
            Verdict::Lost
            | Verdict::HeldBack(_)
            | Verdict::Leased(_)
            | Verdict::Long
            | Verdict::Staging
            | Verdict::AwaitsNamenode => {
                unreachable!("these are tried again")
            }
        }
    }

    /// Moves a transaction whose client has seen nothing to the newest snapshot.
    fn start_over(&self, open: &OpenTxn) -> Transaction {
        *open.snapshot.lock() = self.grant(open.id, Reading { pin: self.pins.newest(), hindsight: false }, false);
        self.new_transaction(open)
    }

    /// Writes some more of its large copies ahead, unless there are none left or its commit would be refused anyway.
    fn stage(&self, draft: &mut Draft, open: &OpenTxn, progress: &mut Progress) -> bool {
        let Some(transaction) = &mut progress.transaction else { return false };
        let is_open = open.session.allows(open.id.seq) && ledger::recorded(draft.view(), open.id).is_none();
        let bytes_before = draft.bytes();
        let has_staged = is_open && !self.reserve.is_short_for(transaction, &self.pins) && draft.stage(transaction);
        self.reserve.charge_bytes(draft.bytes().saturating_sub(bytes_before));
        has_staged
    }

    fn decide(
        &self,
        draft: &mut Draft,
        open: &OpenTxn,
        progress: &Progress,
        results: &[StepResult],
        may_lose: bool,
        waits_for_room: bool,
    ) -> Verdict {
        let txn = open.id;
        if !open.session.allows(txn.seq) || ledger::recorded(draft.view(), txn).is_some() {
            open.session.release(txn.seq);
            return Verdict::EndedBefore(ledger::outcome(draft.view(), txn));
        }
        let transaction = progress.transaction.as_ref().expect("its steps have run");
        let committed = match results.iter().find_map(|result| result.as_ref().err()) {
            Some(failure) => Err(failure.clone()),
            None if !transaction.has_writes() => Ok(()),
            None => {
                let (mut blocks, mut lacking) = (Vec::new(), Vec::new());
                for index in transaction.blocks_named().into_iter().map(|named| named.index) {
                    let receipts = progress.receipts.get(&index).map_or(&[][..], Vec::as_slice);
                    match self.keeper.judge_receipts(BlockId { txn, index }, receipts) {
                        Some(block) => blocks.push(block),
                        None => lacking.push(index),
                    }
                }
                if !lacking.is_empty() {
                    return Verdict::NeedCopies(lacking);
                }
                self.reserve.charge(transaction, &self.pins).and_then(|()| draft.commit(transaction, &blocks))
            }
        };
        if waits_for_room && committed.as_ref().is_err_and(Error::is_namenodes_full) {
            return Verdict::NoRoom;
        }
        if committed.as_ref().is_err_and(|error| error.kind == ErrorKind::Conflict) {
            if may_lose {
                return Verdict::Lost;
            }
            self.turns.note_loss(txn, &progress.losses, transaction, draft);
        }
        let added = match committed {
            Ok(()) => ledger::record(draft, txn, true, self.served_time()),
            Err(_) => ledger::record_refusal(draft, txn, self.served_time()),
        };
        self.charge_ledger(&open.session, added);
        open.session.release(txn.seq);
        committed.map_or_else(Verdict::Aborted, |()| Verdict::Committed)
    }

    /// Aborts a transaction, unless it has ended. Returns its outcome, if that is known.
    fn end(&self, draft: &mut Draft, txn: TxnId) -> Option<Outcome> {
        if let Some(session) = self.sessions.get(txn.session) {
            session.release(txn.seq);
            if session.allows(txn.seq) && ledger::recorded(draft.view(), txn).is_none() {
                self.charge_ledger(&session, ledger::record(draft, txn, false, self.served_time()));
            }
        }
        ledger::outcome(draft.view(), txn)
    }

    pub(crate) async fn abort_for(self: &Arc<Self>, peer: &Identity, txn: TxnId) -> Result<Outcome, Refusal> {
        self.announced(txn, self.change_for(peer, move |this, draft| this.end(draft, txn)).await?)
    }

    fn announced(&self, txn: TxnId, outcome: Option<Outcome>) -> Result<Outcome, Refusal> {
        let outcome = outcome.ok_or_else(|| forgotten(txn))?;
        self.announce_end(txn, outcome);
        Ok(outcome)
    }

    /// For a session that was not open when we looked for its owner. It ends nothing: by the time this is sequenced, the
    /// id may have been given to another user.
    pub(crate) async fn outcome_without_session(
        self: &Arc<Self>,
        peer: &Identity,
        txn: TxnId,
    ) -> Result<Outcome, Refusal> {
        let outcome = self.change_for(peer, move |_, draft| ledger::outcome(draft.view(), txn)).await?;
        Ok(outcome.filter(|outcome| *outcome != Outcome::Open).ok_or_else(|| forgotten(txn))?)
    }

    /// Aborts a transaction that cannot go on, and says why; unless it turns out to have committed.
    async fn refuse(self: &Arc<Self>, txn: TxnId, why: Error) -> Result<Executed, Refusal> {
        let outcome = self.change(move |this, draft| this.end(draft, txn)).await?;
        self.answer_for(txn, Some(self.announced(txn, outcome)?), why)
    }

    /// The answer to a request for a transaction whose end has been decided.
    fn answer_for(&self, txn: TxnId, outcome: Option<Outcome>, why_aborted: Error) -> Result<Executed, Refusal> {
        match outcome {
            Some(Outcome::Committed) => Ok(Executed::Committed { results: None }),
            // The first answer was lost, as in a failover. "Expired" would tell the client not to try again.
            Some(Outcome::Aborted) if ledger::was_refused(View::newest(&self.store), txn) => {
                Err(Error::conflict(format!("transaction {txn} could not commit, and changed nothing; run it again"))
                    .into())
            }
            Some(Outcome::Aborted) => Err(why_aborted.into()),
            Some(Outcome::Open) | None => Err(forgotten(txn).into()),
        }
    }
}
