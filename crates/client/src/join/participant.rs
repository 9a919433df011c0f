//! The side of a process that has joined.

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

use super::protocol::{Action, Connection, Description, Reply, Request, Response, ShortPath, take};
use super::sharing::Shared;
use crate::FileRange;
use crate::backend::Edit;
use crate::cluster::unexpected;
use crate::read::{Portion, ROUND_BYTES_MAX, concatenate};

const CONNECTIONS_MAX: usize = 16;
const CONNECT_PAUSE: Duration = Duration::from_millis(20);

#[derive(Clone)]
pub struct Participant {
    owner: Owner,
    at: Option<String>,
}

#[derive(Clone)]
enum Owner {
    Elsewhere(Arc<Line>),
    /// We run a courier's command for it.
    Here(Arc<Shared>),
}

struct Line {
    socket: PathBuf,
    /// A call takes a connection out, so one that is dropped halfway closes its connection and confuses no other.
    idle: Mutex<Vec<Connection>>,
    turns: Semaphore,
    description: OnceCell<Description>,
}

impl Participant {
    pub fn new(socket: &Path) -> Self {
        let turns = Semaphore::new(CONNECTIONS_MAX);
        let line = Line { socket: socket.to_owned(), idle: Mutex::default(), turns, description: OnceCell::new() };
        Self { owner: Owner::Elsewhere(Arc::new(line)), at: None }
    }

    pub(super) fn within(shared: Arc<Shared>) -> Self {
        Self { owner: Owner::Here(shared), at: None }
    }

    pub fn at(&self, snapshot: &str) -> Self {
        Self { owner: self.owner.clone(), at: Some(snapshot.to_owned()) }
    }

    /// Whether it sees the changes of other participants, as it does not at a named snapshot.
    pub fn sees_changes(&self) -> bool {
        self.at.is_none()
    }

    pub async fn describe(&self) -> Result<Description> {
        let asking = || async {
            match self.call(Action::Describe, &[]).await? {
                (Response::Description(description), _) => Ok(description),
                _ => Err(unexpected()),
            }
        };
        match &self.owner {
            Owner::Elsewhere(line) => line.description.get_or_try_init(asking).await.copied(),
            Owner::Here(shared) => Ok(shared.describe()),
        }
    }

    pub async fn run(&self, steps: Vec<Step>) -> Result<Vec<StepResult>> {
        match self.call(Action::Run(steps), &[]).await? {
            (Response::Results(results), _) => Ok(results),
            _ => Err(unexpected()),
        }
    }

    pub async fn apply(&self, Edit { ops, small_writes }: Edit) -> Result<()> {
        let (small_writes, body): (_, Vec<Bytes>) =
            small_writes.into_iter().map(|(place, data)| ((place, data.len()), data)).unzip();
        self.call(Action::Apply { ops, small_writes }, &body).await.map(drop)
    }

    pub async fn store(&self, block: Bytes, copies: Option<u8>) -> Result<Piece> {
        match self.call(Action::Store { copies }, &[block]).await? {
            (Response::Piece(piece), _) => Ok(piece),
            _ => Err(unexpected()),
        }
    }

    pub async fn flush(&self) -> Result<()> {
        self.call(Action::Flush, &[]).await.map(drop)
    }

    pub async fn owe(&self, name: &str) -> Result<()> {
        self.call(Action::Owe(name.to_owned()), &[]).await.map(drop)
    }

    pub async fn settle(&self, name: &str) -> Result<()> {
        self.call(Action::Settle(name.to_owned()), &[]).await.map(drop)
    }

    pub async fn read_round(&self, ranges: &[FileRange]) -> Result<Vec<Result<Portion>>> {
        let (portions, mut body) = match self.call(Action::Read(ranges.to_vec()), &[]).await? {
            (Response::Portions(portions), body) if portions.len() == ranges.len() => (portions, body),
            _ => return Err(unexpected()),
        };
        let portions = portions.into_iter().map(|portion| {
            let (bytes, finished) = portion?;
            let data = take(&mut body, bytes).ok_or_else(unexpected)?;
            Ok(Portion { parts: if data.is_empty() { Vec::new() } else { vec![data] }, finished })
        });
        Ok(portions.collect())
    }

    async fn call(&self, action: Action, body: &[Bytes]) -> Result<(Response, Bytes)> {
        let request = Request { at: self.at.clone(), action };
        let ended = "the transaction that this process was started under has ended";
        match &self.owner {
            Owner::Elsewhere(line) => {
                let answer = line.exchange(&request, body).await;
                let (response, body) =
                    answer.map_err(|error| Error::expired(format!("{ended} ({}: {error})", line.socket.display())))?;
                Ok((response?, body))
            }
            Owner::Here(shared) => {
                let may_write = request.action.may_write();
                let answer = shared.act(request, concatenate(body.to_vec())).await;
                if may_write {
                    shared.settlers.settle_for(None).await;
                }
                answer.ok_or_else(|| Error::expired(ended))?.map(|(response, parts)| (response, concatenate(parts)))
            }
        }
    }
}

impl Line {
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
        // The owner serves only so many connections, and we may make no further call until it has served another process.
        if self.turns.available_permits() == CONNECTIONS_MAX - 1 {
            idle.clear();
        }
        idle.extend(may_stay.then_some(connection));
        drop(turn);
        Ok((response, body))
    }

    async fn connect(&self) -> io::Result<Connection> {
        let short = ShortPath::of(&self.socket)?;
        loop {
            match UnixStream::connect(&short.path).await {
                // The owner's backlog is full.
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => tokio::time::sleep(CONNECT_PAUSE).await,
                stream => return Connection::new(stream?),
            }
        }
    }
}
