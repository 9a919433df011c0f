//! The life of a transaction that this process owns.
//!
//! Callers only queue steps. A task of the transaction's own, which exists only while there is something to send,
//! takes them in order, one request at a time. So a caller that goes away cannot leave the log half written,
//! concurrent callers share requests, and an idle transaction costs no task, timer or connection.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::channel::oneshot;
use pactfs_net::backoff;
use pactfs_types::coordinator::{Grant, Held, Outcome, Request, Start};
use pactfs_types::op::{Answer, Located, Op, Piece, Step, StepResult};
use pactfs_types::ticket::Signed;
use pactfs_types::{Error, ErrorKind, Position, Reign, Result, TxnId, wire};
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::backend::Edit;
use crate::blocks::Blocks;
use crate::cluster::unexpected;
use crate::proven::{Prospect, Proven};
use crate::request_log::{Entry, Failure, Reply, RequestLog};
use crate::session::{Account, Session};
use crate::side_reads::Untouched;
use crate::{FileRange, read};

/// Callers that wait share a request only up to this many operations, which bounds both it and its answer.
const SHARED_OPS_MAX: usize = 64;
/// So many steps that were reported done, of two operations at most, wait for a request to travel with.
const UNSENT_STEPS_MAX: usize = 96;
const REQUEST_BYTES_MAX: usize = 48 << 20;
/// The rest is for the grant, and for steps that were reported done.
const REQUEST_VALUES_MAX: usize = wire::USER_VALUES_MAX - (16 << 10);
/// The other half is for receipts.
const COMMIT_VALUES_MAX: usize = wire::USER_VALUES_MAX / 2;
/// The most that a small write gains when it is given the start of a block.
const PIECE_VALUES: usize = 7;
const REQUEST_RECEIPTS_MAX: usize = 16_384;
/// Renewing many receipts can outlast the timeout though all is well. But the coordinator may never count the new ones.
const UNTIMED_RESTORES_MAX: u32 = 3;
/// How long we try to learn the outcome of a commit that we have given up on.
const LAST_WORD_TIME: Duration = Duration::from_secs(1);

pub struct Driver {
    pub id: TxnId,
    pub account: Arc<Account>,
    pub session: Arc<Session>,
    pub blocks: Arc<Blocks>,
    state: Mutex<State>,
    has_ended: Notify,
}

struct State {
    phase: Phase,
    /// The earliest reign that the first request can have reached.
    first_sent_in: Option<Reign>,
    grant: Option<Signed<Grant>>,
    queue: VecDeque<Waiting>,
    proven: Proven,
    untouched: Untouched,
    /// Whether it has been asked for anything but its commit.
    has_begun: bool,
    never_commits: bool,
    /// The commit's step, until nobody waits in the queue before it.
    last_step: Option<Step>,
    /// Here while no task is sending, and with that task otherwise.
    idle_log: Option<RequestLog>,
    before_failing: Option<Box<dyn FnOnce() + Send>>,
}

enum Phase {
    Open,
    /// Only the sending task can end this phase, as only it knows whether the commit has left.
    Committing,
    Ended(Result<()>),
}

struct Waiting {
    steps: Vec<Step>,
    /// Dropped unanswered if the transaction ends. Steps that were certain to succeed have been answered already.
    answer: Option<oneshot::Sender<Result<Vec<StepResult>>>>,
}

/// Steps that will run, whether or not anybody waits for their [results](Driver::results).
pub struct Queued(oneshot::Receiver<Result<Vec<StepResult>>>, Prospect);

enum Work {
    Run(Vec<Waiting>),
    Commit(Vec<Step>),
}

impl Driver {
    pub fn new(id: TxnId, account: Arc<Account>, session: Arc<Session>, start: Start) -> Arc<Self> {
        let blocks = Blocks::new(account.cluster.clone(), id, session.layout, session.uploads.clone());
        let idle_log = Some(RequestLog::new(id, start));
        let state = State {
            phase: Phase::Open,
            first_sent_in: None,
            grant: None,
            queue: VecDeque::new(),
            proven: Proven::default(),
            untouched: Untouched::default(),
            has_begun: false,
            never_commits: false,
            before_failing: None,
            last_step: None,
            idle_log,
        };
        Arc::new(Self { id, account, session, blocks, state: Mutex::new(state), has_ended: Notify::new() })
    }

    /// Lets it forget its reads. Call this before its first request, and only if nobody can ever commit it.
    pub fn never_commit(&self) {
        let mut state = self.state.lock();
        state.never_commits = true;
        state.idle_log.iter_mut().for_each(|log| log.never_commits = true);
    }

    pub fn snapshot(&self) -> Option<Position> {
        self.state.lock().grant.as_ref().map(|grant| grant.claim.snapshot)
    }

    /// What to tell the coordinator of `reign`. It knows the snapshots that it granted itself, and calling those
    /// awaited would keep a busy client from ever letting it drop what it inherited.
    pub fn held(&self, reign: Reign) -> Held {
        let state = self.state.lock();
        match (&state.grant, state.first_sent_in) {
            (Some(grant), _) => Held::Snapshot(grant.clone()),
            (None, Some(sent_in)) if sent_in < reign => Held::Awaited,
            (None, _) => Held::Nothing,
        }
    }

    pub async fn run(self: &Arc<Self>, steps: Vec<Step>) -> Result<Vec<StepResult>> {
        self.results(self.queue(steps.into_iter().map(Edit::from).collect(), || ()).await?).await
    }

    pub async fn apply(self: &Arc<Self>, edit: Edit) -> Result<()> {
        self.results(self.queue(vec![edit], || ()).await?).await?.pop().ok_or_else(unexpected)?.map(drop)
    }

    /// A named snapshot is the one that its transaction reads. So it is right only if that does nothing else, and
    /// commits with its first request.
    fn check_snapshots(&self, edits: &[Edit], is_only_request: bool) -> Result<()> {
        let ops = || edits.iter().flat_map(|edit| &edit.ops);
        let is_alone =
            || is_only_request && ops().all(|op| matches!(op, Op::CreateSnapshot { .. } | Op::DeleteSnapshot { .. }));
        let makes_one = ops().any(|op| matches!(op, Op::CreateSnapshot { .. }));
        if makes_one && !is_alone() && !self.account.cluster.options.snapshots_in_transactions {
            return Err(Error::invalid(
                "a snapshot cannot be made inside a transaction, whose changes it would lack; make it after the commit",
            ));
        }
        Ok(())
    }

    /// The steps of all callers run in the order in which their `queued` is called.
    pub async fn queue(self: &Arc<Self>, edits: Vec<Edit>, queued: impl FnOnce()) -> Result<Queued> {
        check_size(&edits, REQUEST_VALUES_MAX)?;
        self.check_snapshots(&edits, false)?;
        let room = self.blocks.room_for(&edits).await;
        let (answer, answered) = oneshot::channel();
        let prospect = {
            let mut state = self.state.lock();
            self.check_open(&state)?;
            let steps = self.blocks.complete(edits, room)?;
            queued();
            state.has_begun = true;
            state.untouched.note(&steps);
            let prospect = state.proven.judge(&steps);
            if matches!(prospect, Prospect::Certain) && state.queue.len() < UNSENT_STEPS_MAX {
                _ = answer.send(Ok(steps.iter().map(|step| Ok(vec![Answer::Done; step.len()])).collect()));
                state.queue.push_back(Waiting { steps, answer: None });
            } else {
                state.queue.push_back(Waiting { steps, answer: Some(answer) });
                self.wake(&mut state);
            }
            prospect
        };
        Ok(Queued(answered, prospect))
    }

    pub async fn results(&self, Queued(answered, prospect): Queued) -> Result<Vec<StepResult>> {
        let results = answered.await.map_err(|oneshot::Canceled| self.refusal())??;
        if let (Prospect::Trial(trial), [Ok(_)]) = (prospect, &results[..]) {
            self.state.lock().proven.confirm(trial);
        }
        Ok(results)
    }

    /// Runs a `Locate` for each range.
    pub async fn locate(self: &Arc<Self>, ranges: Vec<FileRange>) -> Result<Vec<StepResult>> {
        let cluster = &self.account.cluster;
        let (asked_at, length) = (cluster.host.now(), ranges.first().map_or(0, |range| range.length));
        let results = self.run(ranges.into_iter().map(read::locate).collect()).await?;
        let promising = match results.first().map(Result::as_deref) {
            Some(Ok([Answer::Located(located)])) => {
                cluster.side_reader.keep_ticket(asked_at, located);
                located.is_solid(length) && located.blocks.iter().all(|block| block.id.txn != self.id)
            }
            _ => false,
        };
        self.state.lock().untouched.set_promising(promising);
        Ok(results)
    }

    /// Locates a range without waiting for the coordinator, if that can be done.
    pub async fn side_read(&self, range: &FileRange) -> Option<Located> {
        let grant = self.state.lock().grant_for_side_read(range)?.clone();
        let located = self.account.cluster.side_reader.locate(grant, range).await?;
        // The read takes its place among the steps only now, and another caller may have written meanwhile.
        let mut state = self.state.lock();
        state.grant_for_side_read(range)?;
        let FileRange { path, offset, length } = range.clone();
        state.queue.push_back(Waiting { steps: vec![vec![Op::HasRead { path, offset, length }]], answer: None });
        Some(located)
    }

    pub async fn store(&self, block: Bytes, copies: Option<u8>) -> Result<Piece> {
        let room = self.blocks.room_for_block(&block).await;
        let stored = {
            let state = self.state.lock();
            self.check_open(&state)?;
            self.blocks.store(block, copies, room)
        };
        stored.map_err(|error| self.met(error))
    }

    pub async fn flush(&self) -> Result<()> {
        self.check_open(&self.state.lock())?;
        self.blocks.flush().await.map_err(|error| self.met(error))
    }

    pub async fn commit(self: &Arc<Self>, last: Edit) -> Result<()> {
        let edits = vec![last];
        let has_ops = !edits[0].ops.is_empty();
        let size = check_size(&edits, COMMIT_VALUES_MAX);
        let room = self.blocks.room_for(&edits).await;
        let accepted = {
            let mut state = self.state.lock();
            let is_sound = size.and_then(|()| self.check_snapshots(&edits, !state.has_begun));
            match self.check_open(&state) {
                Ok(()) => is_sound.and_then(|()| self.blocks.complete(edits, room)).map(|mut steps| {
                    (state.phase, state.last_step) = (Phase::Committing, steps.pop());
                    self.wake(&mut state);
                }),
                // The earlier commit's result says nothing of these operations.
                Err(error) if has_ops => return Err(error),
                Err(_) => Ok(()),
            }
        };
        if let Err(error) = accepted {
            self.give_up_if_open(error.clone());
            return Err(error);
        }
        self.ended().await
    }

    pub async fn abort(&self) -> Result<Outcome> {
        self.end_if_open(self.aborted());
        let cluster = &self.account.cluster;
        cluster.ask_outcome(&Request::Abort { txn: self.id }, cluster.deadline()).await
    }

    pub fn is_open(&self) -> bool {
        matches!(self.state.lock().phase, Phase::Open)
    }

    /// Sends the steps that were reported done. A request with none still makes a new coordinator ask for the log.
    pub fn send_queued(self: &Arc<Self>, even_if_none: bool) {
        let mut state = self.state.lock();
        if matches!(state.phase, Phase::Open) && state.idle_log.is_some() && (even_if_none || !state.queue.is_empty()) {
            state.queue.push_back(Waiting { steps: Vec::new(), answer: None });
            self.wake(&mut state);
        }
    }

    /// Aborts in the background, unless a commit has begun.
    pub fn abandon(&self) {
        if self.is_open() {
            self.give_up_if_open(self.aborted());
        }
    }

    pub async fn ended(&self) -> Result<()> {
        loop {
            let has_ended = self.has_ended.notified();
            if let Phase::Ended(result) = &self.state.lock().phase {
                return result.clone();
            }
            has_ended.await;
        }
    }

    pub fn before_failing(&self, call: Box<dyn FnOnce() + Send>) {
        self.state.lock().before_failing = Some(call);
    }

    pub fn may_have_committed(&self) -> bool {
        match &self.state.lock().phase {
            Phase::Open => false,
            Phase::Committing | Phase::Ended(Ok(())) => true,
            Phase::Ended(Err(error)) => error.kind == ErrorKind::Unknown,
        }
    }

    /// Passes on an error, and ends the transaction if the error's kind promises that.
    pub fn met(&self, error: Error) -> Error {
        if error.kind.ends_transaction() {
            self.give_up_if_open(error.clone());
        }
        error
    }

    /// As [`Self::met`], but one that will never commit outlasts an outage: its snapshot could not be had again.
    pub fn met_reading(&self, error: Error) -> Error {
        if error.kind == ErrorKind::Unavailable && self.state.lock().never_commits { error } else { self.met(error) }
    }

    /// For an end that the coordinator knows of, or will be told of by the caller. False if it was not open.
    pub fn end_if_open(&self, why: Error) -> bool {
        let state = self.state.lock();
        let open = matches!(state.phase, Phase::Open);
        if open {
            self.end(state, Err(why));
        }
        open
    }

    /// The next renewal would tell the coordinator too, but snapshot and blocks are freed sooner this way.
    fn give_up_if_open(&self, why: Error) {
        let left_traces = self.state.lock().first_sent_in.is_some() || !self.blocks.is_empty();
        if self.end_if_open(why) && left_traces {
            let (cluster, txn) = (self.account.cluster.clone(), self.id);
            self.account.cluster.host.detach(async move {
                _ = cluster.ask_until(&Request::Abort { txn }, cluster.host.now() + LAST_WORD_TIME).await;
            });
        }
    }

    fn end(&self, mut state: parking_lot::MutexGuard<'_, State>, result: Result<()>) {
        if let Some(call) = state.before_failing.take().filter(|_| result.is_err()) {
            call();
        }
        // Also if it has ended: the sending task puts its callers back in the queue when their request fails.
        state.queue.clear();
        if matches!(state.phase, Phase::Ended(_)) {
            return;
        }
        state.phase = Phase::Ended(result.clone());
        state.idle_log = None;
        drop(state);
        if let Err(why) = result {
            self.blocks.discard(why);
        }
        self.session.forget(self.id);
        self.has_ended.notify_waiters();
    }

    fn aborted(&self) -> Error {
        Error::expired(format!("transaction {} was aborted", self.id))
    }

    fn check_open(&self, state: &State) -> Result<()> {
        match &state.phase {
            Phase::Open => Ok(()),
            Phase::Ended(Err(why)) => Err(why.clone()),
            Phase::Committing | Phase::Ended(Ok(())) => {
                Err(Error::invalid(format!("transaction {} was asked to commit, and takes no more work", self.id)))
            }
        }
    }

    fn refusal(&self) -> Error {
        self.check_open(&self.state.lock()).err().unwrap_or_else(|| Error::unavailable("the process is ending"))
    }
}

/// The sending task.
impl Driver {
    fn wake(self: &Arc<Self>, state: &mut State) {
        let Some(log) = state.idle_log.take() else { return };
        state.first_sent_in.get_or_insert_with(|| self.account.cluster.link.reign());
        let driver = self.clone();
        self.account.cluster.host.detach(async move {
            tokio::select! {
                biased;
                () = driver.send_all(log) => {}
                _ = driver.ended() => {}
            }
        });
    }

    async fn send_all(&self, mut log: RequestLog) {
        let ending = loop {
            let work = {
                let mut state = self.state.lock();
                match state.next_work() {
                    Some(work) => work,
                    None => return state.idle_log = Some(log),
                }
            };
            match work {
                Work::Commit(steps) => break self.send_commit(&mut log, steps).await,
                Work::Run(callers) => {
                    if let Err(failure) = self.send_steps(&mut log, callers).await {
                        break Err(failure);
                    }
                }
            }
        };
        let result = match ending {
            Ok(()) => Ok(()),
            // The coordinator has forgotten the transaction, but we know that it was never asked to commit it.
            Err(Failure::Refused(error)) if error.kind == ErrorKind::Unknown && !log.commit_possibly_sent() => {
                Err(Error::expired(format!("transaction {} expired long ago; run it again", self.id)))
            }
            Err(Failure::Refused(error)) => Err(error),
            Err(Failure::GaveUp(why)) if log.commit_possibly_sent() => self.settle(why).await,
            Err(Failure::GaveUp(why)) => Err(why),
        };
        self.end(self.state.lock(), result);
    }

    async fn execute(&self, log: &mut RequestLog, entry: Entry, commit: bool) -> Result<Reply, Failure> {
        let reply = log.execute(&self.account.cluster, entry, commit).await;
        self.state.lock().grant = log.grant().cloned();
        reply
    }

    async fn send_steps(&self, log: &mut RequestLog, mut callers: Vec<Waiting>) -> Result<(), Failure> {
        let counts: Vec<usize> = callers.iter().map(|caller| caller.steps.len()).collect();
        let steps = callers.iter_mut().flat_map(|caller| caller.steps.drain(..)).collect();
        let failure = match self.execute(log, Entry { steps, receipts: Vec::new() }, false).await {
            Ok(Reply::Open(results)) => {
                let mut results = results.into_iter();
                let shares: Vec<Vec<_>> = counts.iter().map(|&count| results.by_ref().take(count).collect()).collect();
                match callers.iter().zip(&shares).find_map(|(caller, share)| caller.fatal_error(share)) {
                    Some(error) => Failure::GaveUp(error),
                    None => {
                        let waiting =
                            callers.into_iter().zip(shares).filter_map(|(it, share)| Some((it.answer?, share)));
                        waiting.for_each(|(answer, share)| _ = answer.send(Ok(share)));
                        return Ok(());
                    }
                }
            }
            Ok(Reply::Unanswered(why)) => {
                callers.into_iter().filter_map(|it| it.answer).for_each(|answer| _ = answer.send(Err(why.clone())));
                return Ok(());
            }
            Ok(Reply::Committed | Reply::NeedCopies(_)) => Failure::GaveUp(unexpected()),
            Err(failure) => failure,
        };
        // These callers must find the transaction ended when they wake, and ending it is what empties the queue.
        self.state.lock().queue.extend(callers);
        Err(failure)
    }

    async fn send_commit(&self, log: &mut RequestLog, mut steps: Vec<Step>) -> Result<(), Failure> {
        let cluster = &self.account.cluster;
        self.blocks.flush_named().await.map_err(Failure::GaveUp)?;
        let (mut deadline, mut tries) = (cluster.deadline(), 0);
        loop {
            let mut receipts = self.blocks.take_unsent_receipts();
            while receipts.len() > REQUEST_RECEIPTS_MAX {
                let receipts = receipts.split_off(receipts.len() - REQUEST_RECEIPTS_MAX);
                self.execute(log, Entry { steps: Vec::new(), receipts }, false).await?;
            }
            match self.execute(log, Entry { steps: std::mem::take(&mut steps), receipts }, true).await? {
                Reply::Committed => return Ok(()),
                Reply::Open(_) | Reply::Unanswered(_) => return Err(Failure::GaveUp(unexpected())),
                Reply::NeedCopies(_) if cluster.host.now() >= deadline => {
                    let why = "too few datanodes are in service to hold two copies; `pactfs status` says more";
                    return Err(Failure::GaveUp(Error::unavailable(why)));
                }
                Reply::NeedCopies(indexes) => {
                    cluster.host.sleep(backoff::pause(&cluster.host, tries)).await;
                    tries += 1;
                    self.blocks.restore(indexes).await.map_err(Failure::GaveUp)?;
                    if tries <= UNTIMED_RESTORES_MAX {
                        deadline = cluster.deadline();
                    }
                }
            }
        }
    }

    /// Decides a commit that may be in flight, by racing it with an abort.
    async fn settle(&self, why: Error) -> Result<()> {
        let (cluster, txn) = (&self.account.cluster, self.id);
        match cluster.ask_outcome(&Request::Abort { txn }, cluster.host.now() + LAST_WORD_TIME).await {
            Ok(Outcome::Committed) => Ok(()),
            Ok(Outcome::Aborted) => Err(why),
            Ok(Outcome::Open) | Err(_) => Err(Error::unknown(format!(
                "transaction {txn} may have committed; ask `pactfs txn outcome {txn}` before running it again, \
                 or settle it at once with `pactfs txn abort {txn}` ({why})"
            ))),
        }
    }
}

impl State {
    fn grant_for_side_read(&self, range: &FileRange) -> Option<&Signed<Grant>> {
        let has_room = matches!(self.phase, Phase::Open) && self.queue.len() < UNSENT_STEPS_MAX;
        self.grant.as_ref().filter(|grant| has_room && !grant.claim.hindsight && self.untouched.allows(range))
    }

    fn next_work(&mut self) -> Option<Work> {
        if matches!(self.phase, Phase::Ended(_)) {
            return None;
        }
        // If a step that was reported done fails after all, so does the commit that it travels with.
        if self.queue.iter().all(|caller| caller.answer.is_none())
            && let Some(last) = self.last_step.take()
        {
            let unsent = self.queue.drain(..).flat_map(|caller| caller.steps);
            return Some(Work::Commit(unsent.chain((!last.is_empty()).then_some(last)).collect()));
        }
        if self.queue.is_empty() {
            return None;
        }
        let mut ops = 0;
        let sharing = self.queue.iter().take_while(|caller| {
            ops += caller.answer.as_ref().map_or(0, |_| caller.steps.iter().map(Vec::len).sum());
            ops <= SHARED_OPS_MAX
        });
        let count = sharing.count().max(1);
        Some(Work::Run(self.queue.drain(..count).collect()))
    }
}

impl Waiting {
    /// An error after which the transaction must not commit, as it must not without a step that was reported done.
    fn fatal_error(&self, results: &[StepResult]) -> Option<Error> {
        let mut errors = results.iter().filter_map(|result| result.as_ref().err());
        errors.find_map(|error| match self.answer {
            _ if error.kind.ends_transaction() => Some(error.clone()),
            None => Some(Error::unavailable(format!("an earlier read or write failed after all: {error}"))),
            Some(_) => None,
        })
    }
}

/// A request too large to send would otherwise cost the whole transaction.
fn check_size(edits: &[Edit], values_max: usize) -> Result<()> {
    if edits.iter().map(|edit| edit.ops.len()).sum::<usize>() <= SHARED_OPS_MAX {
        return Ok(());
    }
    let steps = wire::encode(&Vec::from_iter(edits.iter().map(|edit| &edit.ops)));
    let values_max = values_max.saturating_sub(edits.iter().map(|edit| edit.small_writes.len() * PIECE_VALUES).sum());
    let has_too_many_values = || wire::decode_within::<Vec<Step>>(&steps, values_max).is_err();
    if steps.len() > REQUEST_BYTES_MAX || (steps.len() > values_max && has_too_many_values()) {
        return Err(Error::invalid("too many operations for one request; spread them over several in one transaction"));
    }
    Ok(())
}
