//! A new executor's side of a restart: it finds its predecessors, and stands between them and the scheduler.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::io;
use std::os::fd::OwnedFd;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use pactfs_host::{Host, Task};
use pactfs_job_api::job::AttemptId;
use pactfs_job_api::protocol::{AttemptProgress, AttemptVerdict, Backup, Ending, Update};
use pactfs_job_api::scripts::{ScriptEnding, ScriptRunId, ScriptUpdate, ScriptVerdict};
use pactfs_net::formats::{self, OlderProgram};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::process::{Pid, PidfdFlags, Signal};
use tokio::sync::{SemaphorePermit, mpsc};

use super::folders::{self, OwnFolder};
use super::protocol::{self, Handover, Receiver, Sender, ToSuccessor};
use crate::context::WorkerContext;
use crate::reporting::forwarding::ToPredecessor;

/// A predecessor that takes longer to answer is killed, so a restart still cures an executor that hangs.
const HANDOVER_TIME_MAX: Duration = Duration::from_secs(20);
/// Our heartbeats vouch for a predecessor's attempts, so one that hangs is killed. Its transactions have expired by then.
const SILENCE_MAX: Duration = Duration::from_secs(60);
const DYING_TIME_MAX: Duration = Duration::from_secs(2);

/// What a new executor starts from: a folder of its own, and the attempts of the worker's earlier executors.
pub struct Takeover {
    folder: OwnFolder,
    predecessors: Vec<(Predecessor, Handover)>,
}

struct Predecessor {
    folder: PathBuf,
    process: Arc<Process>,
    sender: Sender,
    receiver: Receiver,
    /// Keeps an upgrade from being finalized under it.
    _program: OlderProgram,
}

/// A pidfd.
struct Process(OwnedFd);

/// A predecessor that is being served. Dropping this leaves it to the next successor.
pub(crate) struct Adoption {
    process: Arc<Process>,
    folder: PathBuf,
    relaying: Task,
}

impl Takeover {
    /// `data` is the worker's folder. The predecessors have left its port and its scheduler to us when this returns. Only one
    /// executor of a worker may be starting at a time.
    pub async fn begin(host: &Host, data: &Path) -> io::Result<Self> {
        let folder = OwnFolder::take(&data.canonicalize()?)?;
        let meet = async |other: PathBuf| {
            let met = Predecessor::meet(host, &other).await;
            if met.is_none() {
                drop(host.blocking(move || folders::clear(&other)));
            }
            met
        };
        let predecessors = join_all(folder.others()?.into_iter().map(meet)).await;
        Ok(Self { folder, predecessors: predecessors.into_iter().flatten().collect() })
    }

    pub fn folder(&self) -> &Path {
        &self.folder.path
    }

    /// Call it before the worker enrols.
    pub(crate) fn adopt(self, context: &Arc<WorkerContext>) -> (OwnFolder, Vec<Adoption>) {
        let adopt = |(predecessor, Handover { attempts, lines, term_seen, scripts }): (Predecessor, Handover)| {
            tracing::info!(attempts = attempts.len(), "taking over the attempts of an earlier executor");
            attempts.iter().for_each(|update| context.held_attempts.adopt(update.clone()));
            context.kept_lines.update(Backup { keep: lines, drop: Vec::new() });
            context.note_term(term_seen);
            let runs = Vec::from_iter(scripts.iter().map(|(update, _)| update.run));
            for (update, cores) in scripts {
                context.held_scripts.adopt(update, cores, context.slots.clone().try_acquire_many_owned(cores).ok());
            }
            let (process, folder) = (predecessor.process.clone(), predecessor.folder.clone());
            let relaying = predecessor.relay(context.clone(), attempts, runs, context.forwarding.subscribe());
            Adoption { process, folder, relaying: context.host.spawn(relaying) }
        };
        (self.folder, self.predecessors.into_iter().map(adopt).collect())
    }
}

impl Adoption {
    /// Ends the predecessor, and so its attempts, and clears its folder.
    pub async fn end(self, host: &Host) {
        drop(self.relaying);
        self.process.kill();
        let cleared = async {
            self.process.ended(host).await;
            host.blocking(move || folders::clear(&self.folder)).await;
        };
        _ = host.timeout(folders::CLEARING_TIME_MAX, cleared).await;
    }
}

impl Predecessor {
    async fn meet(host: &Host, folder: &Path) -> Option<(Self, Handover)> {
        let socket = folders::connect(folder).await.ok()?;
        let pid = Pid::from_raw(socket.peer_cred().ok()?.pid()?)?;
        let process = Arc::new(Process(rustix::process::pidfd_open(pid, PidfdFlags::empty()).ok()?));
        let handing_over = async {
            let (sender, mut receiver, known) = protocol::greet(socket).await?;
            let (handover, _program) = (receiver.receive().await?, formats::answer_for(known.newest));
            Ok((Self { folder: folder.to_owned(), process: process.clone(), sender, receiver, _program }, handover))
        };
        let error: io::Error = match host.timeout(HANDOVER_TIME_MAX, handing_over).await {
            Ok(Ok(met)) => return Some(met),
            Ok(Err(error)) => error,
            Err(_) => io::ErrorKind::TimedOut.into(),
        };
        tracing::info!(%error, "an earlier executor has handed nothing over, and is ended");
        process.kill();
        _ = host.timeout(DYING_TIME_MAX, process.ended(host)).await;
        None
    }

    /// Passes news up and orders down until the predecessor has exited, and then clears its folder.
    async fn relay(
        mut self,
        context: Arc<WorkerContext>,
        attempts: Vec<Update>,
        runs: Vec<ScriptRunId>,
        mut forwarded: mpsc::Receiver<ToPredecessor>,
    ) {
        let mut unfinished = Unfinished::new();
        attempts.iter().for_each(|update| note(&context, &mut unfinished, update));
        let passing_down = async {
            while let Some(message) = forwarded.recv().await {
                _ = self.sender.send(&message).await;
            }
            Err(io::Error::other("it takes no orders"))
        };
        let Err::<Infallible, _>(error) = tokio::select! {
            ended = pass_up(&context, &mut self.receiver, &mut unfinished) => ended,
            ended = passing_down => ended,
        };
        drop(forwarded);
        // One that has only hung up may have turned to our own successor.
        if error.kind() == io::ErrorKind::Other {
            tracing::warn!(%error, "an earlier executor does not work, and is ended");
            self.process.kill();
        }
        self.process.ended(&context.host).await;
        unfinished.into_keys().for_each(|id| context.held_attempts.report(id, lost()));
        let verdict = ScriptVerdict::Lost("lost its executor".to_owned());
        let ending = ScriptEnding { verdict, ..ScriptEnding::default() };
        runs.into_iter().for_each(|run| context.held_scripts.report(run, ending.clone()));
        context.host.blocking(move || folders::clear(&self.folder)).await;
        drop(self._program);
    }
}

/// A predecessor's attempts that have not ended, with the slots of ours that they occupy.
type Unfinished<'a> = BTreeMap<AttemptId, Option<SemaphorePermit<'a>>>;

async fn pass_up<'a>(
    context: &'a WorkerContext,
    receiver: &mut Receiver,
    unfinished: &mut Unfinished<'a>,
) -> io::Result<Infallible> {
    loop {
        let news = tokio::select! {
            biased;
            news = receiver.receive() => news?,
            () = context.host.sleep_awake(SILENCE_MAX) => return Err(io::Error::other("it has fallen silent")),
        };
        match news {
            ToSuccessor::LogTails(tails) => context.log_tails.pass_on(tails),
            ToSuccessor::ScriptsEnded(updates) => {
                for ScriptUpdate { run, ending } in updates {
                    ending.into_iter().for_each(|ending| context.held_scripts.report(run, ending));
                }
            }
            ToSuccessor::Updates(updates) => {
                for update in updates {
                    note(context, unfinished, &update);
                    context.held_attempts.report(update.attempt.id, update.progress);
                }
            }
        }
    }
}

fn note<'a>(context: &'a WorkerContext, unfinished: &mut Unfinished<'a>, Update { attempt, progress }: &Update) {
    match progress {
        AttemptProgress::Waiting | AttemptProgress::Running { .. } | AttemptProgress::Lending { .. } => {
            let cores = if attempt.spare { 0 } else { attempt.allowance.cores };
            unfinished.entry(attempt.id).or_insert_with(|| context.slots.try_acquire_many(cores).ok());
        }
        AttemptProgress::Committing | AttemptProgress::Uploading { .. } => _ = unfinished.insert(attempt.id, None),
        AttemptProgress::Returned | AttemptProgress::Ended(_) => _ = unfinished.remove(&attempt.id),
    }
}

fn lost() -> AttemptProgress {
    let why = format!("{} lost its executor", AttemptVerdict::IN_DOUBT);
    AttemptProgress::Ended(Arc::new(Ending::bare(AttemptVerdict::Interrupted(why))))
}

impl Process {
    fn kill(&self) {
        _ = rustix::process::pidfd_send_signal(&self.0, Signal::KILL);
    }

    async fn ended(&self, host: &Host) {
        while poll(&mut [PollFd::new(&self.0, PollFlags::IN)], Some(&Timespec::default())) != Ok(1) {
            host.sleep(DYING_TIME_MAX / 100).await;
        }
    }
}
