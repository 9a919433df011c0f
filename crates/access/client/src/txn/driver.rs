//! The state machine of a transaction that this process owns. It goes from open, to committing, to ended.
//!
//! Callers only put steps in a queue. A [task](sending) takes them out in order and sends them, one request at a time.
//! So a caller that is cancelled cannot leave the request log half written, and concurrent callers share requests. The
//! task exists only while there is something to send, so an idle transaction costs no task, timer or connection.

mod coalescing;
mod sending;

use std::collections::VecDeque;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use futures::channel::oneshot;
use futures::future::BoxFuture;
use pactfs_types::coordinator::{Grant, Held, Outcome, Request, Start, Watch};
use pactfs_types::delegation::Warrant;
use pactfs_types::op::{Answer, Op, Piece, Step, StepResult};
use pactfs_types::ticket::Signed;
use pactfs_types::{Error, ErrorKind, Position, Reign, Result, TxnId, wire};
use parking_lot::Mutex;
use tokio::sync::Notify;

use super::deferred_writes::{DeferredWrites, Prediction};
use super::footprint::WriteFootprint;
use super::request_log::RequestLog;
use super::waits::WaitMeter;
use crate::data::locations::Locations;
use crate::data::maps::TxnMaps;
use crate::data::own_blocks::{BlockNeed, OwnBlocks, StreamPlace};
use crate::data::pending_step::PendingStep;
use crate::data::plane::DataPlane;
use crate::data::range::{FileRange, locate_step};
use crate::link::cluster::ClusterLink;
use crate::link::errors::unexpected;

/// See [`Client::check_before_commits`](crate::Client::check_before_commits).
pub type CommitCheck = Arc<dyn Fn() -> BoxFuture<'static, Result<()>> + Send + Sync>;

/// Callers that wait share a request only up to this many operations, which bounds both it and its answer.
const SHARED_OPS_MAX: usize = 64;
/// The most deferred steps, of a few operations each, that may wait for a request to travel with.
const UNSENT_STEPS_MAX: usize = 96;
/// The steps that a caller [vouches for](Driver::defer) are sent once so many wait, and it waits itself once so many more do.
const VOUCHED_STEPS: std::ops::Range<usize> = 32..2048;
/// The most deferred steps in one request, but for those that are coalesced.
const REQUEST_DEFERRED_MAX: usize = 256;
const REQUEST_BYTES_MAX: usize = 48 << 20;
/// The rest is for the grant, and for steps that were reported done.
const REQUEST_VALUES_MAX: usize = wire::USER_VALUES_MAX - (16 << 10);

/// The other half is for receipts.
const COMMIT_VALUES_MAX: usize = wire::USER_VALUES_MAX / 2;

/// The most that a small write gains when it is given the start of a block.
const PIECE_VALUES: usize = 7;
/// A reader that only looks at a file's header has no use for the rest of its region.
const MISSES_BEFORE_LOCATING: u32 = 2;
/// How long we try to learn the outcome of a commit that we have given up on.
const LAST_ABORT_TIME: Duration = Duration::from_secs(1);

/// One transaction. Background tasks hold it too, so it is [`OwnedTxn`](super::owned::OwnedTxn) that aborts when
/// dropped.
pub struct Driver {
    pub id: TxnId,
    pub cluster: Arc<ClusterLink>,
    pub plane: Arc<DataPlane>,
    pub blocks: Arc<OwnBlocks>,
    /// What a worker shows with its steps and its side reads.
    pub warrant: Option<Warrant>,
    pub maps: TxnMaps,
    pub waits: WaitMeter,
    /// Only a reader uses these, since all of a region counts as read.
    pub locations: Locations,
    /// That of its login, if that has one.
    pub commit_check: OnceLock<CommitCheck>,
    /// Called once, when it will send no more commits.
    on_end: Box<dyn Fn() + Send + Sync>,
    state: Mutex<State>,
    has_ended: Notify,
}

struct State {
    phase: TxnPhase,
    /// The earliest reign that the first request can have reached.
    first_sent_in: Option<Reign>,
    /// Whether it will never commit. It then needs no read set, and nobody waits to hear of its end.
    is_reader: bool,
    /// Set if the session's renewals are to ask whether it can still commit.
    watch: Option<Watch>,
    was_checked: bool,
    grant: Option<Signed<Grant>>,
    queue: VecDeque<QueuedSteps>,
    deferred: DeferredWrites,
    footprint: WriteFootprint,
    /// Whether it has been asked for anything but its commit.
    has_begun: bool,
    /// The commit's step, until nobody waits in the queue before it.
    last_step: Option<Step>,
    /// The answers to that step, if they came with the news of the commit.
    last_answers: Option<Vec<Answer>>,
    /// Here while no task is sending, and with that task otherwise.
    idle_log: Option<RequestLog>,
    before_failing: Option<Box<dyn FnOnce() + Send>>,
}

enum TxnPhase {
    Open,
    /// Only the sending task can end this phase, as only it knows whether the commit has left.
    Committing,
    Ended(Result<()>),
}

/// One caller's steps.
struct QueuedSteps {
    steps: Vec<Step>,
    /// Dropped unanswered if the transaction ends. Steps that were certain to succeed have been answered already.
    answer: Option<oneshot::Sender<Result<Vec<StepResult>>>>,
}

/// Steps that will run, whether or not anybody waits for their [results](Driver::results).
pub struct Queued(oneshot::Receiver<Result<Vec<StepResult>>>, Prediction);

impl Driver {
    pub fn new(
        plane: Arc<DataPlane>,
        blocks: Arc<OwnBlocks>,
        start: Start,
        warrant: Option<Warrant>,
        on_end: impl Fn() + Send + Sync + 'static,
    ) -> Arc<Self> {
        let (id, waits) = (blocks.txn, WaitMeter::default());
        let idle_log = Some(RequestLog::new(id, start, blocks.tickets.token, waits.clone()));
        let state = State {
            phase: TxnPhase::Open,
            first_sent_in: None,
            is_reader: false,
            watch: None,
            was_checked: false,
            grant: None,
            queue: VecDeque::new(),
            deferred: DeferredWrites::default(),
            footprint: WriteFootprint::default(),
            has_begun: false,
            before_failing: None,
            last_step: None,
            last_answers: None,
            idle_log,
        };
        Arc::new(Self {
            id,
            cluster: plane.cluster.clone(),
            plane,
            blocks,
            warrant,
            maps: TxnMaps::default(),
            waits,
            locations: Locations::new(MISSES_BEFORE_LOCATING),
            commit_check: OnceLock::new(),
            on_end: Box::new(on_end),
            state: Mutex::new(state),
            has_ended: Notify::new(),
        })
    }

    /// Call this before its first request, and only if nobody can ever commit it.
    pub fn mark_as_reader(&self) {
        let mut state = self.state.lock();
        state.is_reader = true;
        state.idle_log.iter_mut().for_each(|log| log.never_commits = true);
    }

    pub fn is_reader(&self) -> bool {
        self.state.lock().is_reader
    }

    pub fn watch(&self, watch: Watch) {
        self.state.lock().watch = Some(watch);
    }

    /// Whether it is watched, and may have read something.
    pub fn needs_check(&self) -> bool {
        let state = self.state.lock();
        state.watch.is_some() && state.grant.is_some() && matches!(state.phase, TxnPhase::Open)
    }

    /// What a renewal is to ask about it, if anything. The coordinator must hear of side reads to check them, so this
    /// sends those. But not the first time: most transactions end within a second, and their commit brings them.
    pub fn prepare_for_check(self: &Arc<Self>) -> Option<Watch> {
        self.needs_check().then_some(())?;
        let was_checked = std::mem::replace(&mut self.state.lock().was_checked, true);
        if was_checked {
            self.send_queued(false);
        }
        self.state.lock().watch
    }

    pub fn grant(&self) -> Option<Signed<Grant>> {
        self.state.lock().grant.clone()
    }

    pub fn snapshot(&self) -> Option<Position> {
        self.state.lock().grant.as_ref().map(|grant| grant.claim.snapshot)
    }

    /// What a renewal tells the coordinator of `reign` about our snapshot. It is "awaited" only if an earlier
    /// coordinator may have granted it. This one knows its own grants, and if those counted too, a busy client would
    /// never let it free the old versions that it inherited.
    pub fn held(&self, reign: Reign) -> Held {
        let state = self.state.lock();
        match (&state.grant, state.first_sent_in) {
            (Some(grant), _) => Held::Snapshot(grant.clone()),
            (None, Some(sent_in)) if sent_in < reign => Held::Awaited,
            (None, _) => Held::Nothing,
        }
    }

    pub async fn run(self: &Arc<Self>, steps: Vec<Step>) -> Result<Vec<StepResult>> {
        self.results(self.queue(steps.into_iter().map(PendingStep::from).collect()).await?).await
    }

    pub async fn apply(self: &Arc<Self>, step: PendingStep) -> Result<()> {
        self.results(self.queue(vec![step]).await?).await?.pop().ok_or_else(unexpected)?.map(drop)
    }

    /// A named snapshot is the one that its transaction reads. So it is right only if that does nothing else, and
    /// commits with its first request.
    fn check_snapshots(&self, pending_steps: &[PendingStep], is_only_request: bool) -> Result<()> {
        let ops = || pending_steps.iter().flat_map(|step| &step.ops);
        let is_alone =
            || is_only_request && ops().all(|op| matches!(op, Op::CreateSnapshot { .. } | Op::DeleteSnapshot { .. }));
        let makes_one = ops().any(|op| matches!(op, Op::CreateSnapshot { .. }));
        if makes_one && !is_alone() && !self.cluster.options.snapshots_in_transactions {
            return Err(Error::invalid(
                "a snapshot cannot be made inside a transaction, whose changes it would lack; make it after the commit",
            ));
        }
        Ok(())
    }

    /// The steps of all callers run in the order in which this returns to them.
    pub async fn queue(self: &Arc<Self>, pending_steps: Vec<PendingStep>) -> Result<Queued> {
        self.queue_as(pending_steps, false).await
    }

    /// For a step of a few operations that the caller knows to succeed. If it fails after all, so does the transaction.
    pub async fn defer(self: &Arc<Self>, step: Step) -> Result<()> {
        self.results(self.queue_as(vec![step.into()], true).await?).await?.pop().ok_or_else(unexpected)?.map(drop)
    }

    async fn queue_as(self: &Arc<Self>, pending_steps: Vec<PendingStep>, is_vouched_for: bool) -> Result<Queued> {
        check_size(&pending_steps, REQUEST_VALUES_MAX)?;
        self.check_snapshots(&pending_steps, false)?;
        let room = self.blocks.room_for(&pending_steps).await;
        let (answer, answered) = oneshot::channel();
        let prediction = {
            let mut state = self.state.lock();
            self.check_open(&state)?;
            let steps = self.blocks.complete(pending_steps, room)?;
            state.has_begun = true;
            state.footprint.note(&steps);
            let prediction = state.deferred.predict(&steps);
            let is_certain = matches!(prediction, Prediction::Certain);
            state.footprint.count(&steps, is_certain);
            let queued = state.queue.len();
            if (is_certain && queued < UNSENT_STEPS_MAX) || (is_vouched_for && queued < VOUCHED_STEPS.end) {
                _ = answer.send(Ok(steps.iter().map(|step| Ok(vec![Answer::Done; step.len()])).collect()));
                state.queue.push_back(QueuedSteps { steps, answer: None });
                if is_vouched_for && queued >= VOUCHED_STEPS.start {
                    self.wake(&mut state);
                }
            } else {
                state.queue.push_back(QueuedSteps { steps, answer: Some(answer) });
                self.wake(&mut state);
            }
            prediction
        };
        Ok(Queued(answered, prediction))
    }

    pub async fn results(&self, Queued(answered, prediction): Queued) -> Result<Vec<StepResult>> {
        let results = answered.await.map_err(|oneshot::Canceled| self.refusal())??;
        if let (Prediction::Trial(trial), [Ok(answers)]) = (prediction, &results[..]) {
            let mut state = self.state.lock();
            if state.grant.as_ref().is_some_and(|grant| !grant.claim.read_only) {
                state.deferred.confirm(trial, answers);
            }
        }
        Ok(results)
    }

    /// Runs a `Locate` for each range.
    pub async fn locate(self: &Arc<Self>, ranges: Vec<FileRange>) -> Result<Vec<StepResult>> {
        let length = ranges.first().map_or(0, |range| range.length);
        self.run_locating(ranges.into_iter().map(locate_step).collect(), length).await
    }

    /// Runs steps of which the first begins with a `Locate` of `length` bytes.
    pub async fn run_locating(self: &Arc<Self>, steps: Vec<Step>, length: u64) -> Result<Vec<StepResult>> {
        let asked_at = self.cluster.host.now();
        let results = self.run(steps).await?;
        let expects_side_reads = match results.first().map(Result::as_deref) {
            Some(Ok([Answer::Located(located), ..])) => {
                self.plane.side_reader.keep_ticket_of(asked_at, located);
                located.is_solid(length) && located.blocks.iter().all(|block| block.id.txn != self.id)
            }
            _ => false,
        };
        self.state.lock().footprint.expects_side_reads = expects_side_reads;
        Ok(results)
    }

    /// Whether a read of `range` would come out the same on the bare snapshot.
    pub fn is_untouched(&self, range: &FileRange) -> bool {
        self.state.lock().allows_side_read(range)
    }

    pub fn is_plain(&self) -> bool {
        self.state.lock().footprint.is_plain()
    }

    pub fn grant_for_side_read(&self, range: &FileRange) -> Option<Signed<Grant>> {
        let state = self.state.lock();
        state.grant.clone().filter(|_| state.footprint.expects_side_reads && state.allows_side_read(range))
    }

    /// Gives a read of the bare snapshot its place among the steps. False if it must not be used after all, as when
    /// another caller has written meanwhile. A reader is never validated, and needs no record.
    pub fn note_side_read(&self, range: &FileRange) -> bool {
        let (mut state, FileRange { path, offset, length }) = (self.state.lock(), range.clone());
        let is_allowed = state.allows_side_read(range);
        if is_allowed && !state.is_reader {
            state.footprint.op_count += 1;
            let has_read = Op::HasRead { path, ranges: std::iter::once(offset..offset + length).collect() };
            state.queue.push_back(QueuedSteps { steps: vec![vec![has_read]], answer: None });
        }
        is_allowed
    }

    pub async fn store(&self, block: Bytes, copies: Option<u8>, need: BlockNeed) -> Result<Piece> {
        let room = self.blocks.room_for_block(&block).await;
        let stored = {
            let state = self.state.lock();
            self.check_open(&state)?;
            self.blocks.store(block, copies, need, room)
        };
        stored.map_err(|error| self.note_error(error))
    }

    pub async fn append(&self, place: StreamPlace, part: Bytes) -> Result<Piece> {
        let room = self.blocks.room_for_part(place).await;
        let appended = {
            let state = self.state.lock();
            self.check_open(&state)?;
            self.blocks.append(place, part, room)
        };
        appended.map_err(|error| self.note_error(error))
    }

    pub async fn flush(&self) -> Result<()> {
        self.check_open(&self.state.lock())?;
        self.blocks.flush().await.map_err(|error| self.note_error(error))
    }

    pub async fn commit(self: &Arc<Self>, last: PendingStep) -> Result<()> {
        if let Some(check) = self.commit_check.get()
            && let Err(error) = check().await
        {
            // If an earlier call has sent the commit, the outcome is still that one's.
            self.give_up_if_open(error);
        }
        let pending_steps = vec![last];
        let has_ops = !pending_steps[0].ops.is_empty();
        let size = check_size(&pending_steps, COMMIT_VALUES_MAX);
        let room = self.blocks.room_for(&pending_steps).await;
        let accepted = {
            let mut state = self.state.lock();
            let is_sound = size.and_then(|()| self.check_snapshots(&pending_steps, !state.has_begun));
            match self.check_open(&state) {
                Ok(()) => is_sound.and_then(|()| self.blocks.complete(pending_steps, room)).map(|mut steps| {
                    (state.phase, state.last_step) = (TxnPhase::Committing, steps.pop());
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

    /// The answers to the step that came with the commit, unless they were lost on the way.
    pub fn take_last_answers(&self) -> Option<Vec<Answer>> {
        self.state.lock().last_answers.take()
    }

    pub async fn abort(&self) -> Result<Outcome> {
        self.end_if_open(self.aborted());
        let cluster = &self.cluster;
        cluster.ask_outcome(&Request::Abort { txn: self.id }, cluster.deadline()).await
    }

    pub fn is_open(&self) -> bool {
        matches!(self.state.lock().phase, TxnPhase::Open)
    }

    /// Sends the deferred steps. A request with none still makes a new coordinator ask for the log.
    pub fn send_queued(self: &Arc<Self>, even_if_none: bool) {
        let mut state = self.state.lock();
        if matches!(state.phase, TxnPhase::Open)
            && state.idle_log.is_some()
            && (even_if_none || !state.queue.is_empty())
        {
            state.queue.push_back(QueuedSteps { steps: Vec::new(), answer: None });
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
            if let TxnPhase::Ended(result) = &self.state.lock().phase {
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
            TxnPhase::Open => false,
            TxnPhase::Committing | TxnPhase::Ended(Ok(())) => true,
            TxnPhase::Ended(Err(error)) => error.kind == ErrorKind::Unknown,
        }
    }

    /// Passes on an error, and ends the transaction if the error's kind promises that.
    pub fn note_error(&self, error: Error) -> Error {
        if error.kind.ends_transaction() {
            self.give_up_if_open(error.clone());
        }
        error
    }

    /// As [`Self::note_error`], but one that will never commit outlasts an outage: its snapshot could not be had again.
    pub fn met_reading(&self, error: Error) -> Error {
        crate::txn::run_fence::report(self.warrant.as_ref(), &error);
        if error.kind == ErrorKind::Unavailable && self.is_reader() { error } else { self.note_error(error) }
    }

    /// For an end that the coordinator knows of, or will be told of by the caller. False if it was not open.
    pub fn end_if_open(&self, why: Error) -> bool {
        let state = self.state.lock();
        let open = matches!(state.phase, TxnPhase::Open);
        if open {
            self.end(state, Err(why));
        }
        open
    }

    /// The next renewal would tell the coordinator too, but snapshot and blocks are freed sooner this way. That
    /// takes a batch, which is too much for a reader: a mount has one for each file that is opened.
    fn give_up_if_open(&self, why: Error) {
        let State { first_sent_in, is_reader, .. } = *self.state.lock();
        let left_traces = (first_sent_in.is_some() && !is_reader) || !self.blocks.is_empty();
        if self.end_if_open(why) && left_traces {
            let (cluster, txn) = (self.cluster.clone(), self.id);
            self.cluster.host.detach(async move {
                _ = cluster.ask_until(&Request::Abort { txn }, cluster.host.now() + LAST_ABORT_TIME).await;
            });
        }
    }

    fn end(&self, mut state: parking_lot::MutexGuard<'_, State>, result: Result<()>) {
        if let Some(call) = state.before_failing.take().filter(|_| result.is_err()) {
            call();
        }
        // Also if it has ended: the sending task puts its callers back in the queue when their request fails.
        state.queue.clear();
        if matches!(state.phase, TxnPhase::Ended(_)) {
            return;
        }
        state.phase = TxnPhase::Ended(
            result.clone().inspect_err(|why| crate::txn::run_fence::report(self.warrant.as_ref(), why)),
        );
        state.idle_log = None;
        drop(state);
        if let Err(why) = result {
            self.blocks.discard(why);
        }
        (self.on_end)();
        self.has_ended.notify_waiters();
    }

    fn aborted(&self) -> Error {
        Error::expired(format!("transaction {} was aborted", self.id))
    }

    fn check_open(&self, state: &State) -> Result<()> {
        match &state.phase {
            TxnPhase::Open => Ok(()),
            TxnPhase::Ended(Err(why)) => Err(why.clone()),
            TxnPhase::Committing | TxnPhase::Ended(Ok(())) => {
                Err(Error::invalid(format!("transaction {} was asked to commit, and takes no more work", self.id)))
            }
        }
    }

    fn refusal(&self) -> Error {
        self.check_open(&self.state.lock()).err().unwrap_or_else(|| Error::unavailable("the process is ending"))
    }
}

impl State {
    fn allows_side_read(&self, range: &FileRange) -> bool {
        let has_room = matches!(self.phase, TxnPhase::Open) && self.queue.len() < UNSENT_STEPS_MAX;
        has_room && self.grant.as_ref().is_none_or(|grant| !grant.claim.rechecks_rights) && self.footprint.allows(range)
    }
}

/// A request too large to send would otherwise cost the whole transaction.
fn check_size(pending_steps: &[PendingStep], values_max: usize) -> Result<()> {
    if pending_steps.iter().map(|step| step.ops.len()).sum::<usize>() <= SHARED_OPS_MAX {
        return Ok(());
    }
    let steps = wire::encode(&Vec::from_iter(pending_steps.iter().map(|step| &step.ops)));
    let values_max =
        values_max.saturating_sub(pending_steps.iter().map(|step| step.small_writes.len() * PIECE_VALUES).sum());
    let has_too_many_values = || wire::decode_within::<Vec<Step>>(&steps, values_max).is_err();
    if steps.len() > REQUEST_BYTES_MAX || (steps.len() > values_max && has_too_many_values()) {
        return Err(Error::invalid("too many operations for one request; spread them over several in one transaction"));
    }
    Ok(())
}
