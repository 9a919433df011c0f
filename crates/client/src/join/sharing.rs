//! The side of the process that owns the transaction. Participants are other people's programs, and not trusted.

use std::collections::BTreeMap;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use pactfs_host::{Host, Task};
use pactfs_types::op::{Answer, Op};
use pactfs_types::{Error, Result, wire};
use parking_lot::Mutex;
use tokio::net::UnixListener;
use tokio::sync::{RwLock, Semaphore, oneshot};
use tokio::task::JoinSet;

use super::budget::Budget;
use super::descriptors::Door;
use super::protocol::{Action, Connection, Description, Reply, Request, Response, ShortPath, take};
use super::settlers::Settlers;
use super::unfinished::Unfinished;
use super::{Commands, Courier, Participant};
use crate::backend::{Backend, Edit};
use crate::change::HELD_BYTES_MAX;
use crate::footprint::{Tracker, trace};
use crate::read::{self, ROUND_RANGES_MAX};
use crate::{Files, Footprint, Transaction};

/// Further participants wait in the socket's backlog.
const CONNECTIONS_MAX: usize = 1024;
/// Only so many may stay open between requests, so that participants which wait for each other keep nobody out.
const CONNECTIONS_KEPT_MAX: usize = CONNECTIONS_MAX / 2;
const BUSY_AFTERWARDS: Duration = Duration::from_millis(50);
const SNAPSHOTS_MAX: usize = 64;
/// Accepting fails when descriptors run out, and then fails again at once.
const ACCEPT_PAUSE: Duration = Duration::from_millis(20);

/// Serves the participants of a transaction. Dropping it cuts them off and removes the socket.
pub struct Sharing {
    socket: PathBuf,
    shared: Arc<Shared>,
    _serving: Task,
}

impl Sharing {
    pub(crate) fn start(
        txn: Transaction,
        socket: &Path,
        commands: Option<Commands>,
        pool: Arc<Semaphore>,
    ) -> Result<Self> {
        let listener = ShortPath::of(socket)
            .and_then(|short| UnixListener::bind(&short.path))
            .map_err(|error| Error::invalid(format!("cannot make the socket {}: {error}", socket.display())))?;
        let shared = Arc::new(Shared {
            txn,
            commands,
            settlers: Settlers::default(),
            unfinished: Unfinished::default(),
            budget: Budget::new(pool),
            places_to_stay: Semaphore::new(CONNECTIONS_KEPT_MAX),
            snapshots: Mutex::default(),
            activity: Mutex::default(),
            tracker: Arc::default(),
            noting: Arc::default(),
        });
        Ok(Self {
            socket: socket.to_owned(),
            _serving: Host::current().spawn(accept(Door(listener), shared.clone())),
            shared,
        })
    }

    pub fn socket(&self) -> &Path {
        &self.socket
    }

    /// Whether a participant is waiting for us, or was a moment ago. It tells a program that the cluster holds up
    /// from one that sleeps.
    pub fn is_busy(&self) -> bool {
        let activity = self.shared.activity.lock();
        activity.in_progress > 0 || activity.last_answer.is_some_and(|answered| answered.elapsed() < BUSY_AFTERWARDS)
    }

    /// If participants are waiting for us: since when none has had an answer.
    pub fn unanswered_since(&self) -> Option<Instant> {
        let activity = self.shared.activity.lock();
        activity.busy_since.max(activity.last_answer).filter(|_| activity.in_progress > 0)
    }

    /// Where the participants have looked and written so far. It waits to hear what has become of steps that are under way.
    pub async fn footprint(&self) -> Footprint {
        let _noted = self.shared.noting.write().await;
        self.shared.tracker.footprint()
    }

    /// Fails if a participant still [owes](Files::owe) a file. Call it when their work has ended, before the commit.
    pub fn check_finished(&self) -> Result<()> {
        self.shared.unfinished.check()
    }

    /// Cuts the participants off, and says whether any of them made a request. If none did, none will be acted on.
    pub fn close(self) -> bool {
        let mut activity = self.shared.activity.lock();
        activity.closed = true;
        activity.in_progress > 0 || activity.last_answer.is_some()
    }
}

impl Drop for Sharing {
    fn drop(&mut self) {
        _ = std::fs::remove_file(&self.socket);
    }
}

async fn accept(door: Door, shared: Arc<Shared>) {
    let mut connections = JoinSet::new();
    loop {
        tokio::select! {
            biased;
            Some(_) = connections.join_next() => {}
            accepted = door.0.accept(), if connections.len() < CONNECTIONS_MAX => match accepted {
                Ok((stream, _)) => {
                    if let (Ok(peer), Ok(connection)) = (stream.peer_cred(), Connection::with_participant(stream)) {
                        connections.spawn(shared.clone().serve(peer.pid(), connection));
                    }
                }
                Err(_) => tokio::time::sleep(ACCEPT_PAUSE).await,
            },
        }
    }
}

pub(super) struct Shared {
    txn: Transaction,
    commands: Option<Commands>,
    budget: Budget,
    places_to_stay: Semaphore,
    pub settlers: Settlers,
    unfinished: Unfinished,
    /// A transaction for each named snapshot being read, so that a name cannot change its meaning in mid-file.
    snapshots: Mutex<BTreeMap<String, Transaction>>,
    activity: Mutex<Activity>,
    tracker: Arc<Tracker>,
    /// Held for reading until the tracker has heard what became of some steps.
    noting: Arc<RwLock<()>>,
}

#[derive(Default)]
struct Activity {
    in_progress: usize,
    busy_since: Option<Instant>,
    last_answer: Option<Instant>,
    closed: bool,
}

/// A request being acted on. A courier's command may drop one halfway.
struct InProgress<'a>(&'a Mutex<Activity>);

impl<'a> InProgress<'a> {
    fn unless_closed(activity: &'a Mutex<Activity>) -> Option<Self> {
        match &mut *activity.lock() {
            Activity { closed: true, .. } => return None,
            idle @ Activity { in_progress: 0, .. } => (idle.in_progress, idle.busy_since) = (1, Some(Instant::now())),
            busy => busy.in_progress += 1,
        }
        Some(Self(activity))
    }
}

impl Drop for InProgress<'_> {
    fn drop(&mut self) {
        let mut activity = self.0.lock();
        (activity.in_progress, activity.last_answer) = (activity.in_progress - 1, Some(Instant::now()));
    }
}

impl Shared {
    /// A request is acted on only when all of it has come, so a participant that dies while sending changes nothing.
    async fn serve(self: Arc<Self>, process: Option<i32>, mut connection: Connection) -> io::Result<()> {
        if Courier::is_on(&mut connection).await? {
            let courier = Courier::greet(connection).await?;
            self.settlers.settle_for(process).await;
            // Without room, the command is left to the whole program, in the task's own memory.
            if let Some(commands) = &self.commands
                && let Some(_room) = self.budget.room_for_command(self.describe().block_bytes)
            {
                let files = Files(Backend::Joined(Participant::within(self.clone())));
                commands(courier, files).await;
            }
            return Ok(());
        }
        let body_bytes_max = HELD_BYTES_MAX.max(self.describe().block_bytes as usize);
        let place_to_stay = self.places_to_stay.try_acquire();
        loop {
            let size = connection.receive_prefix(body_bytes_max).await?;
            self.settlers.settle_for(process).await;
            let request_room = self.budget.room_for_request(size).await;
            let (request, body): (Request, _) = connection.receive_rest(size, wire::USER_VALUES_MAX).await?;
            if matches!(request.action, Action::Enlist) {
                drop(request_room);
                return self.settlers.serve(process, connection).await;
            }
            let rooms = (self.budget.room_for_answer(&request.action).await, request_room);
            let may_write = request.action.may_write();
            let (response, body) = match self.act(request, body).await {
                Some(Ok((response, body))) => (Ok(response), body),
                Some(Err(error)) => (Err(error), Vec::new()),
                None => return Ok(()),
            };
            if may_write {
                drop(rooms);
                self.settlers.settle_for(process).await;
            }
            connection.send(&Reply { response, may_stay: place_to_stay.is_ok() }, &body).await?;
            if place_to_stay.is_err() {
                return Ok(());
            }
        }
    }

    /// None once the participants have been cut off.
    pub async fn act(&self, request: Request, body: Bytes) -> Option<Result<(Response, Vec<Bytes>)>> {
        let _in_progress = InProgress::unless_closed(&self.activity)?;
        // An outage ends the transaction even if it was met in reading a named snapshot.
        Some(self.answer(request, body).await.map_err(|error| self.txn.driver().met(error)))
    }

    pub fn describe(&self) -> Description {
        Description { txn: self.txn.id(), block_bytes: self.txn.driver().session.layout.block_bytes }
    }

    async fn answer(&self, Request { at, action }: Request, mut body: Bytes) -> Result<(Response, Vec<Bytes>)> {
        match &action {
            Action::Run(steps) => steps.iter().flatten().try_for_each(Op::check_user_note)?,
            Action::Apply { ops, .. } => ops.iter().try_for_each(Op::check_user_note)?,
            _ => {}
        }
        at.as_deref().map(pactfs_types::check_name).transpose()?;
        self.budget.log(&action).await?;
        // What a snapshot shows depends only on which snapshot has that name.
        let tracker = at.is_none().then_some(&self.tracker);
        let txn = match &at {
            Some(snapshot) => {
                self.tracker.note_snapshot(snapshot);
                self.reading(snapshot.clone()).await?
            }
            None => self.txn.clone(),
        };
        let driver = txn.driver();
        let submit = async |edits: Vec<Edit>| {
            let (traces, mut turn) = (edits.iter().map(|edit| trace(&edit.ops)).collect(), None);
            let noting = self.noting.clone().read_owned().await;
            let queued = driver.queue(edits, || turn = tracker.map(|tracker| tracker.queue(traces))).await?;
            // The steps run though their participant is killed, so their outcome is noted apart from its request.
            let (driver, (answer, answered)) = (driver.clone(), oneshot::channel());
            Host::current().detach(async move {
                let results = driver.results(queued).await;
                if let (Some(turn), Ok(results)) = (turn, &results) {
                    turn.end(results.iter().map(Result::is_ok).collect());
                }
                drop(noting);
                _ = answer.send(results);
            });
            answered.await.map_err(|_| Error::unavailable("an answer is missing"))?
        };
        let mut parts = Vec::new();
        let response = match action {
            Action::Describe => Response::Description(self.describe()),
            Action::Enlist => return Err(Error::invalid("only a process with a connection of its own can enlist")),
            Action::Owe(name) => {
                self.unfinished.add(&name);
                Response::Done
            }
            Action::Settle(name) => {
                self.unfinished.remove(&name);
                Response::Done
            }
            Action::Run(steps) => {
                let mut results = submit(steps.into_iter().map(Edit::from).collect()).await?;
                results.iter_mut().flatten().flatten().for_each(remove_tickets);
                Response::Results(results)
            }
            Action::Apply { ops, small_writes } => {
                let small_writes =
                    small_writes.into_iter().map(|(place, bytes)| Some((place, take(&mut body, bytes)?)));
                let small_writes =
                    small_writes.collect::<Option<_>>().ok_or_else(|| Error::invalid("a write lacks its bytes"))?;
                let applied = submit(vec![Edit { ops, small_writes }]).await?.pop();
                applied.ok_or_else(|| Error::unavailable("an answer is missing"))?.map(|_| Response::Done)?
            }
            Action::Store { copies } => Response::Piece(driver.store(body, copies).await?),
            Action::Flush => driver.flush().await.map(|()| Response::Done)?,
            Action::Read(ranges) if ranges.len() > ROUND_RANGES_MAX => return Err(Error::invalid("too many ranges")),
            Action::Read(ranges) => {
                let _turn = tracker.map(|tracker| tracker.reading(ranges.iter().map(|range| &range.path)));
                let portions = read::round(driver, &ranges).await?.into_iter().map(|portion| {
                    let portion = portion?;
                    let bytes = portion.parts.iter().map(Bytes::len).sum();
                    parts.extend(portion.parts);
                    Ok((bytes, portion.finished))
                });
                Response::Portions(portions.collect())
            }
        };
        Ok((response, parts))
    }

    async fn reading(&self, snapshot: String) -> Result<Transaction> {
        if let Some(txn) = self.snapshots.lock().get(&snapshot) {
            return Ok(txn.clone());
        }
        let txn = self.txn.driver().account.begin(Some(snapshot.clone()), None).await?;
        txn.driver().run(Vec::new()).await?;
        let mut snapshots = self.snapshots.lock();
        if snapshots.len() >= SNAPSHOTS_MAX {
            return Err(Error::invalid(format!("one transaction's participants may read {SNAPSHOTS_MAX} snapshots")));
        }
        Ok(snapshots.entry(snapshot).or_insert(txn).clone())
    }
}

/// Tickets bear the owner's identity, and are no business of a participant's.
fn remove_tickets(answer: &mut Answer) {
    if let Answer::Located(located) = answer {
        located.blocks.iter_mut().for_each(|block| block.tickets.clear());
    }
}
