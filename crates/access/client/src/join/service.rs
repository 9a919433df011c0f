//! Carrying out a participant's request in the owner's transaction.
//!
//! Participants are other people's programs, so nothing that they send is trusted.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use pactfs_types::op::{Answer, Op};
use pactfs_types::used_rows::ReadRow;
use pactfs_types::{Error, Result};
use parking_lot::Mutex;
use tokio::sync::{Semaphore, SetOnce};

use super::budget::ParticipantBudget;
use super::protocol::{JoinAction, Request, Response, TxnDescription, take};
use super::settlers::Settlers;
use super::sources::Sources;
use super::unfinished::Unfinished;
use crate::data::own_blocks::BlockNeed;
use crate::data::pending_step::PendingStep;
use crate::data::range::ROUND_RANGES_MAX;
use crate::txn::owned::OwnedTxn;
use crate::txn::read::read_round;

const BUSY_AFTERWARDS: Duration = Duration::from_millis(50);
const SNAPSHOTS_MAX: usize = 64;

/// What all connections to one shared transaction use.
pub struct JoinService {
    txn: Arc<OwnedTxn>,
    pub budget: ParticipantBudget,
    pub places_to_stay: Semaphore,
    pub settlers: Settlers,
    pub unfinished: Unfinished,
    pub sources: Sources,
    /// Only an owner that keeps a record of reads asks for it.
    pub doom: SetOnce<Error>,
    /// The first read that met lost or damaged bytes.
    pub failed_read: SetOnce<Error>,
    /// It is told of each process that may be about to write.
    pub on_change: std::sync::OnceLock<Box<dyn Fn(u32) + Send + Sync>>,
    /// A transaction for each named snapshot being read, so that a name cannot change its meaning in mid-file.
    snapshots: Mutex<BTreeMap<String, Arc<OwnedTxn>>>,
    activity: Mutex<ParticipantActivity>,
    /// The names that were asked for in vain.
    missed_snapshots: Mutex<BTreeSet<String>>,
}

#[derive(Default)]
struct ParticipantActivity {
    in_progress: usize,
    busy_since: Option<Instant>,
    last_answer: Option<Instant>,
    /// For how long any request had been in progress, until the last answer.
    waited: Duration,
    answers: u64,
    closed: bool,
}

/// A request being acted on. A courier's command may drop one halfway.
struct InProgress<'a>(&'a Mutex<ParticipantActivity>);

impl<'a> InProgress<'a> {
    fn unless_closed(activity: &'a Mutex<ParticipantActivity>) -> Option<Self> {
        match &mut *activity.lock() {
            ParticipantActivity { closed: true, .. } => return None,
            idle @ ParticipantActivity { in_progress: 0, .. } => {
                (idle.in_progress, idle.busy_since) = (1, Some(Instant::now()))
            }
            busy => busy.in_progress += 1,
        }
        Some(Self(activity))
    }
}

impl Drop for InProgress<'_> {
    fn drop(&mut self) {
        let mut activity = self.0.lock();
        let (now, since) = (Instant::now(), activity.busy_since.max(activity.last_answer));
        activity.answers += 1;
        activity.waited += since.map_or(Duration::ZERO, |since| now - since);
        (activity.in_progress, activity.last_answer) = (activity.in_progress - 1, Some(now));
    }
}

impl JoinService {
    pub fn new(txn: Arc<OwnedTxn>, pool: Arc<Semaphore>, places_to_stay: usize) -> Self {
        Self {
            txn,
            budget: ParticipantBudget::new(pool),
            places_to_stay: Semaphore::new(places_to_stay),
            settlers: Settlers::default(),
            unfinished: Unfinished::default(),
            sources: Sources::default(),
            doom: SetOnce::new(),
            failed_read: SetOnce::new(),
            on_change: std::sync::OnceLock::new(),
            snapshots: Mutex::default(),
            activity: Mutex::default(),
            missed_snapshots: Mutex::default(),
        }
    }

    pub fn note_change_by(&self, process: Option<i32>) {
        if let Some((listener, process)) = self.on_change.get().zip(process) {
            listener(process as u32);
        }
    }

    pub fn is_busy(&self) -> bool {
        let activity = self.activity.lock();
        activity.in_progress > 0 || activity.last_answer.is_some_and(|answered| answered.elapsed() < BUSY_AFTERWARDS)
    }

    pub fn unanswered_since(&self) -> Option<Instant> {
        let activity = self.activity.lock();
        activity.busy_since.max(activity.last_answer).filter(|_| activity.in_progress > 0)
    }

    pub fn waits(&self) -> (Duration, u64) {
        let activity = self.activity.lock();
        (activity.waited, activity.answers)
    }

    /// Which snapshot had each name.
    pub fn snapshots_read(&self) -> Vec<ReadRow> {
        let row = |name: &String, position: Option<_>| {
            ReadRow::snapshots(Some(name.clone()), position.map(|position| (name.clone(), position)))
        };
        let mut rows = Vec::from_iter(self.snapshots.lock().iter().map(|(name, txn)| row(name, txn.driver.snapshot())));
        rows.extend(self.missed_snapshots.lock().iter().map(|name| row(name, None)));
        rows
    }

    pub fn close(&self) -> bool {
        let mut activity = self.activity.lock();
        activity.closed = true;
        activity.in_progress > 0 || activity.last_answer.is_some()
    }

    /// None once the participants have been cut off.
    pub async fn act(&self, request: Request, body: Bytes) -> Option<Result<(Response, Vec<Bytes>)>> {
        let _in_progress = InProgress::unless_closed(&self.activity)?;
        // An outage ends the transaction even if it was met in reading a named snapshot.
        Some(self.answer(request, body).await.map_err(|error| self.txn.driver.note_error(error)))
    }

    pub fn describe(&self) -> TxnDescription {
        TxnDescription { txn: self.txn.driver.id, block_bytes: self.txn.session.layout.block_bytes }
    }

    pub fn may_stream(&self) -> bool {
        self.txn.driver.blocks.may_stream
    }

    async fn answer(&self, Request { at, action }: Request, mut body: Bytes) -> Result<(Response, Vec<Bytes>)> {
        match &action {
            JoinAction::Run(steps) => steps.iter().flatten().try_for_each(check_allowed)?,
            JoinAction::Apply { ops, .. } => ops.iter().try_for_each(check_allowed)?,
            _ => {}
        }
        at.as_deref().map(pactfs_types::check_name).transpose()?;
        self.budget.log(&action).await?;
        self.sources.note(&action);
        let txn = match at {
            Some(snapshot) => self.reading(snapshot).await?,
            None => self.txn.clone(),
        };
        let driver = &txn.driver;
        let submit = async |pending_steps: Vec<PendingStep>| driver.results(driver.queue(pending_steps).await?).await;
        let mut parts = Vec::new();
        let response = match action {
            JoinAction::Describe => {
                parts.extend(self.may_stream().then(|| Bytes::from_static(&[1])));
                Response::Description(self.describe())
            }
            JoinAction::WhoAmI => Response::User(self.txn.login.user().await?),
            JoinAction::Enlist => return Err(Error::invalid("only a process with a connection of its own can enlist")),
            JoinAction::Doom(why) => {
                _ = self.doom.set(Error { kind: why.kind, message: format!("{:.1000}", why.message), conflict: None });
                Response::Done
            }
            JoinAction::Owe(name) => {
                self.unfinished.add(&name);
                Response::Done
            }
            JoinAction::Settle(name) => {
                self.unfinished.remove(&name);
                Response::Done
            }
            JoinAction::Run(steps) => {
                let mut results = submit(steps.into_iter().map(PendingStep::from).collect()).await?;
                results.iter_mut().flatten().flatten().for_each(remove_tickets);
                Response::Results(results)
            }
            JoinAction::Apply { ops, small_writes } => {
                let small_writes =
                    small_writes.into_iter().map(|(place, bytes)| Some((place, take(&mut body, bytes)?)));
                let small_writes =
                    small_writes.collect::<Option<_>>().ok_or_else(|| Error::invalid("a write lacks its bytes"))?;
                let applied = submit(vec![PendingStep { ops, small_writes }]).await?.pop();
                applied.ok_or_else(|| Error::unavailable("an answer is missing"))?.map(|_| Response::Done)?
            }
            JoinAction::Store { copies } => Response::Piece(driver.store(body, copies, BlockNeed::Required).await?),
            JoinAction::Append(place) => Response::Piece(driver.append(place, body).await?),
            JoinAction::Flush => driver.flush().await.map(|()| Response::Done)?,
            JoinAction::Read(ranges) if ranges.len() > ROUND_RANGES_MAX => {
                return Err(Error::invalid("too many ranges"));
            }
            JoinAction::Read(ranges) => {
                let note = |error: &Error| {
                    if error.kind == pactfs_types::ErrorKind::Corrupt {
                        _ = self.failed_read.set(error.clone());
                    }
                };
                let portions = read_round(driver, &ranges).await.inspect_err(note)?.into_iter().map(|portion| {
                    let portion = portion.inspect_err(note)?;
                    let bytes = portion.parts.iter().map(Bytes::len).sum();
                    parts.extend(portion.parts);
                    Ok((bytes, portion.finished, portion.version))
                });
                Response::Portions(portions.collect())
            }
        };
        Ok((response, parts))
    }

    async fn reading(&self, snapshot: String) -> Result<Arc<OwnedTxn>> {
        if let Some(txn) = self.snapshots.lock().get(&snapshot) {
            return Ok(txn.clone());
        }
        if self.snapshots.lock().len() + self.missed_snapshots.lock().len() >= SNAPSHOTS_MAX {
            return Err(Error::invalid(format!("one transaction's participants may read {SNAPSHOTS_MAX} snapshots")));
        }
        let opening = async {
            let txn = OwnedTxn::begin(&self.txn.login, Some(snapshot.clone()), None).await?;
            txn.driver.run(Vec::new()).await.map(|_| txn)
        };
        let txn = opening.await.inspect_err(|_| _ = self.missed_snapshots.lock().insert(snapshot.clone()))?;
        Ok(self.snapshots.lock().entry(snapshot).or_insert(txn).clone())
    }
}

fn check_allowed(op: &Op) -> Result<()> {
    if let Op::CloneAt { to, .. } | Op::CloneRangeAt { to, .. } = op {
        // It is sound only in the request that commits, which a participant never makes.
        return Err(Error::invalid(format!(
            "{to} cannot be copied from a snapshot inside another process's transaction"
        )));
    }
    if let Op::Map { path, .. } = op {
        // Its tickets would carry the owner's identity.
        return Err(Error::invalid(format!(
            "{path} can be read, but not mapped, inside another process's transaction"
        )));
    }
    if let Op::Open { path, .. } = op {
        // What is done through a handle would leave no trace of its path for a job to be judged by.
        return Err(Error::invalid(format!(
            "{path} can be held, but not opened, inside another process's transaction"
        )));
    }
    if let Op::UseSnapshotIsolation | Op::ListClashes | Op::ListChanges { .. } = op {
        return Err(Error::invalid("only the owner of a transaction decides what its commit validates"));
    }
    op.check_user_note()
}

/// Tickets carry the owner's identity, so a participant must not see them.
fn remove_tickets(answer: &mut Answer) {
    if let Answer::Located(located) = answer {
        located.blocks.iter_mut().for_each(|block| block.tickets.clear());
    }
}
