//! The client stub of a process that has joined a transaction. It forwards each call to the owner, over a pool of
//! connections.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use pactfs_types::op::{Piece, Step, StepResult};
use pactfs_types::{Error, Result};
use parking_lot::Mutex;
use tokio::net::UnixStream;
use tokio::sync::{OnceCell, Semaphore};

use super::protocol::{
    BlockRules, JoinAction, JoinConnection, Reply, Request, Response, ShortPath, TxnDescription, take,
};
use super::service::JoinService;
use crate::data::own_blocks::StreamPlace;
use crate::data::pending_step::PendingStep;
use crate::data::range::{FileRange, Portion, ROUND_BYTES_MAX, concatenate};
use crate::link::errors::unexpected;

const CONNECTIONS_MAX: usize = 16;
const CONNECT_PAUSE: Duration = Duration::from_millis(20);

#[derive(Clone)]
pub struct Participant {
    owner: OwnerLocation,
    at: Option<String>,
}

#[derive(Clone)]
enum OwnerLocation {
    Elsewhere(Arc<SocketPool>),
    /// We run a courier's command for it.
    Here(Arc<JoinService>, Option<i32>),
}

struct SocketPool {
    socket: PathBuf,
    /// A call takes a connection out, so one that is dropped halfway closes its connection and confuses no other.
    idle: Mutex<Vec<JoinConnection>>,
    turns: Semaphore,
    description: OnceCell<(TxnDescription, bool)>,
}

impl Participant {
    pub fn new(socket: &Path) -> Self {
        let turns = Semaphore::new(CONNECTIONS_MAX);
        let pool =
            SocketPool { socket: socket.to_owned(), idle: Mutex::default(), turns, description: OnceCell::new() };
        Self { owner: OwnerLocation::Elsewhere(Arc::new(pool)), at: None }
    }

    pub(super) fn within(service: Arc<JoinService>, courier: Option<i32>) -> Self {
        Self { owner: OwnerLocation::Here(service, courier), at: None }
    }

    pub fn at(&self, snapshot: &str) -> Self {
        Self { owner: self.owner.clone(), at: Some(snapshot.to_owned()) }
    }

    pub async fn describe(&self) -> Result<TxnDescription> {
        Ok(self.ask_about_owner().await?.0)
    }

    pub async fn block_rules(&self) -> Result<BlockRules> {
        let (TxnDescription { block_bytes, .. }, may_stream) = self.ask_about_owner().await?;
        Ok(BlockRules { block_bytes, may_stream })
    }

    pub async fn user(&self) -> Result<pactfs_types::User> {
        match self.call(JoinAction::WhoAmI, &[]).await? {
            (Response::User(user), _) => Ok(user),
            _ => Err(unexpected()),
        }
    }

    /// Also says whether it takes streams.
    async fn ask_about_owner(&self) -> Result<(TxnDescription, bool)> {
        let asking = || async {
            match self.call(JoinAction::Describe, &[]).await? {
                (Response::Description(description), body) => Ok((description, !body.is_empty())),
                _ => Err(unexpected()),
            }
        };
        match &self.owner {
            OwnerLocation::Elsewhere(pool) => pool.description.get_or_try_init(asking).await.copied(),
            OwnerLocation::Here(service, _) => Ok((service.describe(), service.may_stream())),
        }
    }

    pub async fn run(&self, steps: Vec<Step>) -> Result<Vec<StepResult>> {
        match self.call(JoinAction::Run(steps), &[]).await? {
            (Response::Results(results), _) => Ok(results),
            _ => Err(unexpected()),
        }
    }

    pub async fn apply(&self, PendingStep { ops, small_writes }: PendingStep) -> Result<()> {
        let (small_writes, body): (_, Vec<Bytes>) =
            small_writes.into_iter().map(|(place, data)| ((place, data.len()), data)).unzip();
        self.call(JoinAction::Apply { ops, small_writes }, &body).await.map(drop)
    }

    pub async fn store(&self, block: Bytes, copies: Option<u8>) -> Result<Piece> {
        match self.call(JoinAction::Store { copies }, &[block]).await? {
            (Response::Piece(piece), _) => Ok(piece),
            _ => Err(unexpected()),
        }
    }

    pub async fn append(&self, place: StreamPlace, part: Bytes) -> Result<Piece> {
        match self.call(JoinAction::Append(place), &[part]).await? {
            (Response::Piece(piece), _) => Ok(piece),
            _ => Err(unexpected()),
        }
    }

    pub async fn flush(&self) -> Result<()> {
        self.call(JoinAction::Flush, &[]).await.map(drop)
    }

    pub async fn doom(&self, why: Error) -> Result<()> {
        self.call(JoinAction::Doom(why), &[]).await.map(drop)
    }

    pub async fn owe(&self, name: &str) -> Result<()> {
        self.call(JoinAction::Owe(name.to_owned()), &[]).await.map(drop)
    }

    pub async fn settle(&self, name: &str) -> Result<()> {
        self.call(JoinAction::Settle(name.to_owned()), &[]).await.map(drop)
    }

    pub async fn read_round(&self, ranges: &[FileRange]) -> Result<Vec<Result<Portion>>> {
        let (portions, mut body) = match self.call(JoinAction::Read(ranges.to_vec()), &[]).await? {
            (Response::Portions(portions), body) if portions.len() == ranges.len() => (portions, body),
            _ => return Err(unexpected()),
        };
        let portions = portions.into_iter().map(|portion| {
            let (bytes, finished, version) = portion?;
            let data = take(&mut body, bytes).ok_or_else(unexpected)?;
            Ok(Portion { parts: if data.is_empty() { Vec::new() } else { vec![data] }, finished, version })
        });
        Ok(portions.collect())
    }

    async fn call(&self, action: JoinAction, body: &[Bytes]) -> Result<(Response, Bytes)> {
        let request = Request { at: self.at.clone(), action };
        let ended = "the transaction that this process was started under has ended";
        match &self.owner {
            OwnerLocation::Elsewhere(pool) => {
                let answer = pool.exchange(&request, body).await;
                let (response, body) =
                    answer.map_err(|error| Error::expired(format!("{ended} ({}: {error})", pool.socket.display())))?;
                Ok((response?, body))
            }
            OwnerLocation::Here(service, courier) => {
                let may_write = request.action.may_write();
                if may_write {
                    service.note_change_by(*courier);
                }
                let answer = service.act(request, concatenate(body.to_vec())).await;
                if may_write {
                    service.settlers.settle_for(None).await;
                }
                answer.ok_or_else(|| Error::expired(ended))?.map(|(response, parts)| (response, concatenate(parts)))
            }
        }
    }
}

impl SocketPool {
    async fn exchange(&self, request: &Request, body: &[Bytes]) -> io::Result<(Result<Response>, Bytes)> {
        let turn = self.turns.acquire().await.expect("it is never closed");
        let idle = self.idle.lock().pop();
        let mut connection = match idle {
            Some(connection) => connection,
            None => self.connect().await?,
        };
        connection.send(request, body).await?;
        let size = connection.receive_prefix(ROUND_BYTES_MAX as usize).await?;
        let (Reply { response, may_stay }, body) = connection.receive_rest(size, usize::MAX).await?;
        let mut idle = self.idle.lock();
        // The owner serves only so many connections, and we may make no further call until it has served another
        // process.
        if self.turns.available_permits() == CONNECTIONS_MAX - 1 {
            idle.clear();
        }
        idle.extend(may_stay.then_some(connection));
        drop(turn);
        Ok((response, body))
    }

    async fn connect(&self) -> io::Result<JoinConnection> {
        let short = ShortPath::of(&self.socket)?;
        loop {
            match UnixStream::connect(&short.path).await {
                // The owner's backlog is full.
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => tokio::time::sleep(CONNECT_PAUSE).await,
                stream => return JoinConnection::new(stream?),
            }
        }
    }
}
