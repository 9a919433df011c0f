//! The owner's server: it accepts participants and couriers on a Unix socket, and serves each in a task of its own.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::BoxFuture;
use pactfs_host::{Host, Task};
use pactfs_types::{Error, Result, wire};
use tokio::net::{UnixListener, UnixStream};
use tokio::task::JoinSet;
use parking_lot::Mutex;
use tokio::sync::Semaphore;

use super::courier::Courier;
use super::participant::Participant;
use super::protocol::{JoinConnection, Request, Response, ShortPath};
use super::service::JoinService;
use crate::data::pending_step::HELD_BYTES_MAX;
use crate::txn::owned::OwnedTxn;
use crate::join::budget::ParticipantBudget;
use super::descriptors::PortAcceptor;
use crate::join::protocol::{JoinAction, Reply};
use crate::join::settlers::Settlers;
use crate::join::unfinished::{Unfinished, Files};
use crate::api::backend::Backend;

/// Further participants wait in the socket's backlog.
const CONNECTIONS_MAX: usize = 1024;

/// Only so many may stay open between requests, so that participants which wait for each other keep nobody out.
pub(crate) const CONNECTIONS_KEPT_MAX: usize = CONNECTIONS_MAX / 2;
/// Accepting fails when descriptors run out, and then fails again at once.
const ACCEPT_PAUSE: Duration = Duration::from_millis(20);

/// Runs a courier's command, with the powers of this participant.
pub type CommandRunner = Box<dyn Fn(Courier, Participant) -> BoxFuture<'static, ()> + Send + Sync>;

/// Serves the participants of a transaction. Dropping it cuts them off and removes the socket.
pub struct Sharing {
    socket: PathBuf,
    service: Arc<JoinService>,
    _serving: Task,
}

impl Sharing {
    pub(crate) fn start(txn: Arc<OwnedTxn>, socket: &Path, commands: Option<CommandRunner>,
        pool: Arc<Semaphore>,) -> Result<Self> {
        let listener = ShortPath::of(socket)
            .and_then(|short| UnixListener::bind(&short.path))
            .map_err(|error| Error::invalid(format!("cannot make the socket {}: {error}", socket.display())))?;
<<<<<<< aside
        let service = Arc::new(JoinService::new(txn));
||||||| base
        let service = Arc::new(JoinService {
            txn,
            commands,
            budget: ParticipantBudget::new(),
            snapshots: Mutex::default(),
            activity: Mutex::default(),
        });
=======
        let service = Arc::new(JoinService {
            txn,
            commands,
            settlers: Settlers::default(),
            unfinished: Unfinished::default(),
            budget: ParticipantBudget::new(pool),
            places_to_stay: Semaphore::new(CONNECTIONS_KEPT_MAX),
            snapshots: Mutex::default(),
            activity: Mutex::default(),
            tracker: Arc::default(),
            noting: Arc::default(),
        });
>>>>>>> fixes
        Ok(Self {
            socket: socket.to_owned(),
            _serving: Host::current().spawn(accept(PortAcceptor(listener), service.clone(), Arc::new(commands))),
            service,
        })
    }

    pub fn socket(&self) -> &Path {
        &self.socket
    }

    /// Whether a participant is waiting for us, or was a moment ago. It tells a program that the cluster holds up
    /// from one that sleeps.
    pub fn is_busy(&self) -> bool {
        self.service.is_busy()
    }

    /// If participants are waiting for us: since when none has had an answer.
    pub fn unanswered_since(&self) -> Option<Instant> {
        self.service.unanswered_since()
    }

    /// Cuts the participants off, and says whether any of them made a request. If none did, none will be acted on.
    pub fn close(self) -> bool {
        self.service.close()
    }
}

impl Drop for Sharing {
    fn drop(&mut self) {
        _ = std::fs::remove_file(&self.socket);
    }
}

async fn accept(door: PortAcceptor, service: Arc<JoinService>, commands: Arc<Option<CommandRunner>>) {
    let mut connections = JoinSet::new();
    loop {
        tokio::select! {
            biased;
            Some(_) = connections.join_next() => {}
<<<<<<< aside
            accepted = listener.accept(), if connections.len() < CONNECTIONS_MAX => match accepted {
                Ok((stream, _)) => _ = connections.spawn(serve(stream, service.clone(), commands.clone())),
||||||| base
            accepted = listener.accept(), if connections.len() < CONNECTIONS_MAX => match accepted {
                Ok((stream, _)) => _ = connections.spawn(service.clone().serve(stream)),
=======
            accepted = door.0.accept(), if connections.len() < CONNECTIONS_MAX => match accepted {
                Ok((stream, _)) => {
                    if let (Ok(peer), Ok(connection)) = (stream.peer_cred(), JoinConnection::with_participant(stream)) {
                        connections.spawn(service.clone().serve(peer.pid(), connection));
                    }
                }
>>>>>>> fixes
                Err(_) => tokio::time::sleep(ACCEPT_PAUSE).await,
            },
        }
    }
}

<<<<<<< aside
/// A request is acted on only when all of it has come, so a participant that dies while sending changes nothing.
async fn serve(stream: UnixStream, service: Arc<JoinService>, commands: Arc<Option<CommandRunner>>) -> io::Result<()> {
    let mut connection = JoinConnection::new(stream)?;
    if Courier::is_on(&mut connection).await? {
        let courier = Courier::greet(connection).await?;
        // Without room, the command is left to the whole program, in the task's own memory.
        if let Some(commands) = &*commands
            && let Some(_room) = service.budget.room_for_command(service.describe().block_bytes)
        {
            commands(courier, Participant::within(service.clone())).await;
||||||| base
    /// A request is acted on only when all of it has come, so a participant that dies while sending changes nothing.
    async fn serve(self: Arc<Self>, stream: UnixStream) -> io::Result<()> {
        let mut connection = JoinConnection::new(stream)?;
        if Courier::is_on(&mut connection).await? {
            let courier = Courier::greet(connection).await?;
            // Without room, the command is left to the whole program, in the task's own memory.
            if let Some(commands) = &self.commands
                && let Some(_room) = self.budget.room_for_command(self.describe().block_bytes)
            {
                let files = Files(Backend::Joined(Participant::within(self.clone())));
                commands(courier, files).await;
            }
            return Ok(());
=======
    /// A request is acted on only when all of it has come, so a participant that dies while sending changes nothing.
    async fn serve(self: Arc<Self>, process: Option<i32>, mut connection: JoinConnection) -> io::Result<()> {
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
>>>>>>> fixes
        }
<<<<<<< aside
        return Ok(());
    }
    let body_bytes_max = HELD_BYTES_MAX.max(service.describe().block_bytes as usize);
    loop {
        let size = connection.receive_prefix(body_bytes_max).await?;
        let _request_room = service.budget.room_for_request(size).await;
        let (request, body): (Request, _) = connection.receive_rest(size, wire::USER_VALUES_MAX).await?;
        let _answer_room = service.budget.room_for_answer(&request.action).await;
        match service.act(request, body).await {
            Some(Ok((response, body))) => connection.send(&Ok::<_, Error>(response), &body).await?,
            Some(Err(error)) => connection.send(&Err::<Response, _>(error), &[]).await?,
            None => return Ok(()),
||||||| base
        let body_bytes_max = HELD_BYTES_MAX.max(self.describe().block_bytes as usize);
        loop {
            let size = connection.receive_prefix(body_bytes_max).await?;
            let _request_room = self.budget.room_for_request(size).await;
            let (request, body): (Request, _) = connection.receive_rest(size, wire::USER_VALUES_MAX).await?;
            let _answer_room = self.budget.room_for_answer(&request.action).await;
            match self.act(request, body).await {
                Some(Ok((response, body))) => connection.send(&Ok::<_, Error>(response), &body).await?,
                Some(Err(error)) => connection.send(&Err::<Response, _>(error), &[]).await?,
                None => return Ok(()),
            }
=======
        let body_bytes_max = HELD_BYTES_MAX.max(self.describe().block_bytes as usize);
        let place_to_stay = self.places_to_stay.try_acquire();
        loop {
            let size = connection.receive_prefix(body_bytes_max).await?;
            self.settlers.settle_for(process).await;
            let request_room = self.budget.room_for_request(size).await;
            let (request, body): (Request, _) = connection.receive_rest(size, wire::USER_VALUES_MAX).await?;
            if matches!(request.action, JoinAction::Enlist) {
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
>>>>>>> fixes
        }
    }
}
