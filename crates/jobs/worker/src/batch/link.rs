//! A command's end of the socket to its script's worker, and the messages that cross it.
//!
//! The worker acts for the command with the run's warrant, so the command needs no credentials and is fenced as the run is.

use std::io;
use std::path::PathBuf;

use pactfs_client::{JoinConnection, SCRIPT_VARIABLE, ShortPath};
use pactfs_host::Host;
use pactfs_job_api::ScriptClient;
use pactfs_job_api::scripts::{ScriptRequest, ScriptResponse};
use pactfs_types::{Error, Format, Formats, Result};
use serde::{Deserialize, Serialize};
use tokio::net::UnixStream;

/// Each message is the body of a frame, in this encoding. The frame's own version refuses another release.
pub(super) const ENCODING: Format = Formats::SPOKEN.newest;

#[derive(Serialize, Deserialize)]
pub(super) enum RunRequest {
    Scheduler(Box<ScriptRequest>),
    /// Begins this connection's transaction, which aborts if the connection closes. Answered by `Begun`.
    Begin,
    /// Answered by `Committed`.
    Commit,
    /// Answered by `StepBegun`. If it has `visited` a folder, the sender and its descendants are a visitor. Since format 9.
    BeginStep {
        visited: Option<String>,
    },
    /// From the same process, with the `mark` that it was given. Answered by `Committed`. Since format 9.
    EndStep {
        mark: u64,
        has_succeeded: bool,
    },
    /// Fails if this connection's transaction can no longer commit, and has that watched. Answered by `Committed`. Since format 9.
    Check,
}

#[derive(Serialize, Deserialize)]
pub(super) enum RunResponse {
    Scheduler(ScriptResponse),
    /// With the name of the socket on which the transaction is shared, beside the run's own.
    Begun(String),
    /// Or whatever else was asked for is so.
    Committed,
    /// Since format 9.
    StepBegun(u64),
}

/// The way from a command in a batch script to that script's worker.
#[derive(Clone)]
pub struct RunLink {
    socket: PathBuf,
}

/// Transactions that the worker owns for a command, one after another.
pub struct LentTransactions {
    link: RunLink,
    connection: JoinConnection,
}

/// A step of which its worker knows.
pub struct BegunStep {
    link: RunLink,
    mark: u64,
}

impl RunLink {
    /// That of the script which this process was started under, if there is one.
    pub fn from_env() -> Option<Self> {
        let socket = std::env::var_os(SCRIPT_VARIABLE).filter(|socket| !socket.is_empty())?;
        Some(Self { socket: socket.into() })
    }

    /// A client with the rights of the script's submitter.
    pub fn scripts(self, host: &Host) -> ScriptClient {
        ScriptClient::over(host, move |request| {
            let link = self.clone();
            async move {
                match call(&mut link.connect().await?, RunRequest::Scheduler(Box::new(request))).await? {
                    RunResponse::Scheduler(response) => Ok(response),
                    _ => Err(unexpected()),
                }
            }
        })
    }

    pub async fn transactions(self) -> Result<LentTransactions> {
        Ok(LentTransactions { connection: self.connect().await?, link: self })
    }

    /// Call it before a step's command starts. A step from a login node gives the folder that it runs in.
    pub async fn begin_step(self, visited: Option<String>) -> Result<BegunStep> {
        match call(&mut self.connect().await?, RunRequest::BeginStep { visited }).await? {
            RunResponse::StepBegun(mark) => Ok(BegunStep { link: self, mark }),
            _ => Err(unexpected()),
        }
    }

    async fn connect(&self) -> Result<JoinConnection> {
        let connecting = async { JoinConnection::new(UnixStream::connect(&ShortPath::of(&self.socket)?.path).await?) };
        connecting.await.map_err(|error| {
            Error::unavailable(format!(
                "cannot reach this script's worker: {error}; outside a script, unset {SCRIPT_VARIABLE}"
            ))
        })
    }
}

impl BegunStep {
    /// Fails if its command has succeeded though its work is not saved, or if its job must fail with it.
    pub async fn end(self, has_succeeded: bool) -> Result<()> {
        let mut connection = self.link.connect().await.map_err(|error| Error::unknown(error.message))?;
        call(&mut connection, RunRequest::EndStep { mark: self.mark, has_succeeded }).await.map(drop)
    }
}

impl LentTransactions {
    /// Returns the socket through which to join it. After a conflict, the next one has priority.
    pub async fn begin(&mut self) -> Result<PathBuf> {
        match call(&mut self.connection, RunRequest::Begin).await? {
            RunResponse::Begun(name) => Ok(self.link.socket.with_file_name(name)),
            _ => Err(unexpected()),
        }
    }

    /// Fails if the transaction is known to have lost. From the first call on, the coordinator watches for that.
    pub async fn check(&mut self) -> Result<()> {
        call(&mut self.connection, RunRequest::Check).await.map(drop)
    }

    pub async fn commit(&mut self) -> Result<()> {
        call(&mut self.connection, RunRequest::Commit).await.map(drop)
    }
}

async fn call(connection: &mut JoinConnection, request: RunRequest) -> Result<RunResponse> {
    let exchange = async {
        connection.send(&(), &[ENCODING.encode(&request)]).await?;
        let size = connection.receive_prefix(usize::MAX).await?;
        let ((), body) = connection.receive_rest(size, 1).await?;
        ENCODING.decode(&body).map_err(io::Error::other)
    };
    exchange.await.map_err(|error| Error::unknown(format!("lost touch with this script's worker: {error}")))?
}

fn unexpected() -> Error {
    Error::unknown("this script's worker gave an answer of the wrong kind")
}
