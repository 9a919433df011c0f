//! The owner's server: it accepts participants and couriers on a Unix socket, and serves each in a task of its own.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::BoxFuture;
use pactfs_host::{Host, Task};
use pactfs_types::used_rows::ReadRow;
use pactfs_types::{Error, Result, wire};
use tokio::net::UnixListener;
use tokio::sync::Semaphore;
use tokio::task::JoinSet;

use super::courier::Courier;
use super::descriptors::WaryListener;
use super::participant::Participant;
use super::protocol::{JoinAction, JoinConnection, Reply, Request, ShortPath};
use super::service::JoinService;
use crate::data::pending_step::HELD_BYTES_MAX;
use crate::txn::owned::OwnedTxn;

/// Further participants wait in the socket's backlog.
const CONNECTIONS_MAX: usize = 1024;

/// Only so many may stay open between requests, so that participants which wait for each other keep nobody out.
const CONNECTIONS_KEPT_MAX: usize = CONNECTIONS_MAX / 2;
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
    pub(crate) fn start(
        txn: Arc<OwnedTxn>,
        socket: &Path,
        commands: Option<CommandRunner>,
        pool: Arc<Semaphore>,
    ) -> Result<Self> {
        let listener = ShortPath::of(socket)
            .and_then(|short| UnixListener::bind(&short.path))
            .map_err(|error| Error::invalid(format!("cannot make the socket {}: {error}", socket.display())))?;
        let service = Arc::new(JoinService::new(txn, pool, CONNECTIONS_KEPT_MAX));
        Ok(Self {
            socket: socket.to_owned(),
            _serving: Host::current().spawn(accept(WaryListener(listener), service.clone(), Arc::new(commands))),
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

    /// For how long in all some participant has waited for us, until the last answer, and how many answers there were.
    pub fn waits(&self) -> (Duration, u64) {
        self.service.waits()
    }

    /// The named snapshots that participants have read, or asked for. The transaction itself knows of none.
    pub fn snapshots_read(&self) -> Vec<ReadRow> {
        self.service.snapshots_read()
    }

    /// Fails if a participant still [owes](crate::Files::owe) a file, or has [doomed](crate::Files::doom) the
    /// transaction. Call it when their work has ended, before the commit.
    pub fn check_finished(&self) -> Result<()> {
        self.service.doom.get().map_or_else(|| self.service.unfinished.check(), |why| Err(why.clone()))
    }

    /// Has `listener` called with each participant's process that may be about to write.
    pub fn on_change(&self, listener: impl Fn(u32) + Send + Sync + 'static) {
        _ = self.service.on_change.set(Box::new(listener));
    }

    /// Resolves once a participant has [doomed](crate::Files::doom) the transaction.
    pub async fn doomed(&self) -> Error {
        self.service.doom.wait().await.clone()
    }

    /// The first of the participants' reads that met lost or damaged bytes.
    pub fn failed_read(&self) -> Option<Error> {
        self.service.failed_read.get().cloned()
    }

    /// The files and trees that participants have read or copied. Nothing if there were too many to note.
    pub fn sources(&self) -> Option<Vec<pactfs_types::FsPath>> {
        self.service.sources.all()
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

async fn accept(listener: WaryListener, service: Arc<JoinService>, commands: Arc<Option<CommandRunner>>) {
    let mut connections = JoinSet::new();
    loop {
        tokio::select! {
            biased;
            Some(_) = connections.join_next() => {}
            accepted = listener.0.accept(), if connections.len() < CONNECTIONS_MAX => match accepted {
                Ok((stream, _)) => {
                    if let (Ok(peer), Ok(connection)) = (stream.peer_cred(), JoinConnection::with_participant(stream)) {
                        connections.spawn(serve(peer.pid(), connection, service.clone(), commands.clone()));
                    }
                }
                Err(_) => tokio::time::sleep(ACCEPT_PAUSE).await,
            },
        }
    }
}

/// A request is acted on only when all of it has come, so a participant that dies while sending changes nothing.
async fn serve(
    process: Option<i32>,
    mut connection: JoinConnection,
    service: Arc<JoinService>,
    commands: Arc<Option<CommandRunner>>,
) -> io::Result<()> {
    if Courier::is_on(&mut connection).await? {
        let courier = Courier::greet(connection).await?;
        service.settlers.settle_for(process).await;
        // Without room, the command is left to the whole program, in the task's own memory.
        if let Some(commands) = &*commands
            && let Some(_room) = service.budget.room_for_command(service.describe().block_bytes)
        {
            commands(courier, Participant::within(service.clone(), process)).await;
        }
        return Ok(());
    }
    let body_bytes_max = HELD_BYTES_MAX.max(service.describe().block_bytes as usize);
    let place_to_stay = service.places_to_stay.try_acquire();
    loop {
        let size = connection.receive_prefix(body_bytes_max).await?;
        service.settlers.settle_for(process).await;
        let request_room = service.budget.room_for_request(size).await;
        let (request, body): (Request, _) = connection.receive_rest(size, wire::USER_VALUES_MAX).await?;
        if matches!(request.action, JoinAction::Enlist) {
            drop(request_room);
            return service.settlers.serve(process, connection).await;
        }
        let rooms = (service.budget.room_for_answer(&request.action).await, request_room);
        let may_write = request.action.may_write();
        if may_write {
            service.note_change_by(process);
        }
        let (response, body) = match service.act(request, body).await {
            Some(Ok((response, body))) => (Ok(response), body),
            Some(Err(error)) => (Err(error), Vec::new()),
            None => return Ok(()),
        };
        if may_write {
            drop(rooms);
            service.settlers.settle_for(process).await;
        }
        connection.send(&Reply { response, may_stay: place_to_stay.is_ok() }, &body).await?;
        if place_to_stay.is_err() {
            return Ok(());
        }
    }
}
