//! The worker's end of a run's socket. Its callers are other people's programs, so nothing that they send is trusted.

use std::convert::Infallible;
use std::ffi::OsStr;
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::chown;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use pactfs_client::{Client, JoinConnection, Sharing, ShortPath, Transaction, WaryListener};
use pactfs_host::{Host, Task};
use pactfs_job_api::ScriptClient;
use pactfs_job_api::scripts::{SCRIPT_BYTES_MAX, ScriptRequest, TERMINAL_STATE_BYTES_MAX};
use pactfs_types::coordinator::Watch;
use pactfs_types::site::Site;
use pactfs_types::{Error, Result, TxnId, wire};
use tokio::net::UnixListener;
use tokio::sync::{Semaphore, watch};
use tokio::task::JoinSet;

use super::link::{ENCODING, RunRequest, RunResponse};
use super::steps::Steps;
use super::trouble::CommandTrouble;
use crate::accounts::Tenancy;
use crate::context::Processes;

/// With the size of one, this bounds the memory that a run can make its worker hold.
const REQUESTS_AT_ONCE_MAX: usize = 8;
const REQUEST_BYTES_MAX: usize = 2 * SCRIPT_BYTES_MAX;
/// Accepting fails when descriptors run out, and then fails again at once.
const ACCEPT_PAUSE: Duration = Duration::from_millis(20);

/// What a run's commands may act with.
pub(super) struct RunRights {
    pub scheduler: ScriptClient,
    /// An atomic run has none, since it may write only in its own transaction.
    pub client: Option<Client>,
    pub processes: Arc<Processes>,
    /// For the sockets. The run cannot change it.
    pub folder: PathBuf,
    pub account: Option<u32>,
    pub trouble: Arc<CommandTrouble>,
    pub steps: Arc<Steps>,
    pub tenancy: Option<Arc<Tenancy>>,
    pub site: Site,
}

/// Dropping it cuts the commands off, and aborts their transactions.
pub(super) struct RunSocket {
    pub path: PathBuf,
    _serving: Task,
}

/// One connection.
struct Caller {
    rights: Arc<RunRights>,
    number: u64,
    process: Option<i32>,
    open: Option<(Transaction, Sharing)>,
    last_tried: Option<TxnId>,
    _connected: watch::Receiver<()>,
}

impl RunSocket {
    pub fn serve(host: &Host, rights: RunRights) -> io::Result<Self> {
        let path = rights.folder.join("worker");
        let listener = WaryListener(UnixListener::bind(&ShortPath::of(&path)?.path)?);
        chown(&path, rights.account, rights.account)?;
        Ok(Self { path, _serving: host.spawn(accept(listener, Arc::new(rights))) })
    }
}

async fn accept(listener: WaryListener, rights: Arc<RunRights>) {
    let (mut connections, turns) = (JoinSet::new(), Arc::new(Semaphore::new(REQUESTS_AT_ONCE_MAX)));
    // Commands may wait for each other, as the inputs of `paste` do, so every process that a run may have gets a connection.
    let connections_max = rights.processes.work_directory.limits.processes as usize;
    for number in 0.. {
        tokio::select! {
            biased;
            Some(_) = connections.join_next() => {}
            accepted = listener.0.accept(), if connections.len() < connections_max => {
                let process = accepted.as_ref().ok().and_then(|(stream, _)| stream.peer_cred().ok()?.pid());
                let caller = Caller { rights: rights.clone(), number, process, open: None, last_tried: None, _connected: rights.trouble.callers.subscribe() };
                match accepted.and_then(|(stream, _)| JoinConnection::with_participant(stream)) {
                    Ok(connection) => _ = connections.spawn(caller.serve(connection, turns.clone())),
                    Err(_) => tokio::time::sleep(ACCEPT_PAUSE).await,
                }
            }
        }
    }
}

impl Caller {
    async fn serve(mut self, mut connection: JoinConnection, turns: Arc<Semaphore>) -> io::Result<()> {
        loop {
            let size = tokio::select! {
                biased;
                never = self.watch_transaction() => match never {},
                size = connection.receive_prefix(REQUEST_BYTES_MAX) => size?,
            };
            if size.message_bytes > 0 {
                return Err(io::ErrorKind::InvalidData.into());
            }
            let mut turn = turns.acquire().await.ok();
            let body = connection.read(size.body_bytes).await?;
            let response = match ENCODING.apply(|| wire::decode_within(&body, wire::USER_VALUES_MAX)) {
                Ok((request, _)) => {
                    // Each terminal has one of these waiting at all times.
                    let is_held =
                        matches!(&request, RunRequest::Scheduler(it) if matches!(**it, ScriptRequest::Exchange(_)));
                    turn.take_if(|_| is_held && body.len() <= 2 * TERMINAL_STATE_BYTES_MAX);
                    self.answer(request).await
                }
                Err(why) => Err(Error::invalid(format!("this script's worker cannot read the request: {why}"))),
            };
            connection.send(&(), &[ENCODING.encode(&response)]).await?;
        }
    }

    fn note_failed_read(&self) {
        self.open
            .iter()
            .filter_map(|(_, sharing)| sharing.failed_read())
            .for_each(|error| self.rights.trouble.note(&error));
    }

    async fn watch_transaction(&self) -> Infallible {
        if let Some((txn, _)) = &self.open {
            _ = txn.ended().await.inspect_err(|error| self.rights.trouble.note(error));
        }
        std::future::pending().await
    }

    async fn answer(&mut self, request: RunRequest) -> Result<RunResponse> {
        match request {
            RunRequest::Scheduler(request) => self.ask_scheduler(*request).await,
            RunRequest::Begin => {
                self.begin().await.inspect_err(|error| self.rights.trouble.note(error)).map(RunResponse::Begun)
            }
            RunRequest::BeginStep { visited } => {
                if let Some((folder, tenancy)) = visited.as_ref().zip(self.rights.tenancy.as_ref())
                    && self.rights.site.within(folder).is_none()
                {
                    // As in the run's own folder, what it leaves there is results.
                    let (folder, tenancy) = (PathBuf::from(folder), tenancy.clone());
                    let spared = Host::current().blocking(move || tenancy.spare(&folder)).await;
                    spared.map_err(|error| Error::unavailable(error.to_string()))?;
                }
                Ok(RunResponse::StepBegun(self.rights.steps.begin(self.process.filter(|_| visited.is_some()))))
            }
            RunRequest::EndStep { mark, has_succeeded } => {
                self.rights.steps.end(self.process, mark, has_succeeded).await.map(|()| RunResponse::Committed)
            }
            RunRequest::Check => {
                let (txn, _) = self.open.as_ref().ok_or_else(|| Error::invalid("no transaction has begun"))?;
                txn.watch(Watch::OnceWritten);
                txn.ended().now_or_never().transpose().map(|_| RunResponse::Committed)
            }
            RunRequest::Commit => {
                self.note_failed_read();
                let (txn, sharing) = self.open.take().ok_or_else(|| Error::invalid("no transaction has begun"))?;
                sharing.check_finished()?;
                // A command may take a failed read for the end of its file.
                sharing.failed_read().map_or(Ok(()), Err)?;
                sharing.close();
                txn.commit().await.inspect_err(|error| self.rights.trouble.note(error)).map(|()| RunResponse::Committed)
            }
        }
    }

    async fn ask_scheduler(&self, mut request: ScriptRequest) -> Result<RunResponse> {
        if let ScriptRequest::Submit { body, .. } = &mut request {
            let ours = self.rights.processes.work_directory.folder();
            body.environment = body.environment.iter().filter_map(|entry| without(ours, entry)).collect();
        }
        self.rights.scheduler.call(request).await.map(RunResponse::Scheduler)
    }

    async fn begin(&mut self) -> Result<String> {
        let RunRights { client, processes, folder, account, .. } = &*self.rights;
        let client =
            client.as_ref().ok_or_else(|| Error::invalid("an atomic script can act only in its own transaction"))?;
        self.open = None;
        let txn = match self.last_tried {
            Some(lost) => client.begin_again(lost).await?,
            None => client.begin().await?,
        };
        let name = format!("{}.txn", self.number);
        let sharing = processes.share(&txn, &folder.join(&name), *account);
        let sharing = sharing.map_err(|error| Error::unavailable(error.to_string()))?;
        (self.last_tried, self.open) = (Some(txn.id()), Some((txn, sharing)));
        Ok(name)
    }
}

impl Drop for Caller {
    fn drop(&mut self) {
        self.note_failed_read();
    }
}

/// An entry of a run's environment, without the paths below `folder` that we put there. A script that it submits may run on
/// another machine, or outlast it.
fn without(folder: &Path, entry: &Bytes) -> Option<Bytes> {
    let Some(start) = ["HOME=", "PATH=", "TMPDIR="].map(str::as_bytes).into_iter().find(|it| entry.starts_with(it))
    else {
        return Some(entry.clone());
    };
    let paths = entry[start.len()..].split(|&byte| byte == b':');
    let kept = Vec::from_iter(paths.filter(|path| !Path::new(OsStr::from_bytes(path)).starts_with(folder)));
    (!kept.is_empty()).then(|| [start, &kept.join(&b':')].concat().into())
}
