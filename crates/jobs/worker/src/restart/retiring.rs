//! An old executor's side of a restart: it takes no new attempts, and reports those that it has to whichever successor there is.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use pactfs_job_api::protocol::{AttemptProgress, AttemptVerdict, Ending, Update};
use tokio::net::UnixStream;

use super::folders::OwnFolder;
use super::protocol::{self, Handover, Sender, ToSuccessor};
use crate::context::WorkerContext;
use crate::reporting::forwarding::ToPredecessor;

const LOOK_GAP: Duration = Duration::from_millis(100);
const SHEDDING_GAP: Duration = Duration::from_millis(500);
const HEARTBEAT_GAP: Duration = Duration::from_secs(2);
/// How long a successor is kept waiting while runs are saved. The maps of any others are short, and are run again.
const SAVING_TIME_MAX: Duration = Duration::from_secs(3);

/// An executor whose parent has gone.
pub(crate) struct Retirement {
    pub context: Arc<WorkerContext>,
    pub folder: Arc<OwnFolder>,
    pub grace: Duration,
}

impl Retirement {
    /// Returns nothing once the grace is over, or no successor can come.
    pub async fn await_successor(&self) -> Option<UnixStream> {
        let host = &self.context.host;
        let removed = async {
            while let folder = self.folder.clone()
                && host.blocking(move || folder.exists()).await
            {
                host.sleep(LOOK_GAP).await;
            }
        };
        tokio::select! {
            biased;
            successor = self.accept() => return Some(successor),
            () = removed => tracing::warn!("the worker's folder has been removed, so its attempts are ended"),
            () = host.sleep(self.grace) => tracing::warn!("the worker has not come back, so its attempts are ended"),
        }
        None
    }

    /// A successor cannot serve our runs. Draining saves them, and this gives that a moment.
    pub async fn let_runs_be_saved(&self) {
        let WorkerContext { host, shuffle_store, .. } = &*self.context;
        let deadline = host.now() + SAVING_TIME_MAX;
        while shuffle_store.has_unsaved() && host.now() < deadline {
            host.sleep(LOOK_GAP).await;
        }
    }

    /// Only this executor's own attempts can still read its runs, and no order to forget a job reaches it any more.
    pub async fn shed_runs(&self) -> Infallible {
        let WorkerContext { host, shuffle_store, held_attempts, .. } = &*self.context;
        loop {
            let unused = shuffle_store.jobs().into_iter().filter(|&job| !held_attempts.has_any_of(job));
            unused.for_each(|job| shuffle_store.forget(job));
            host.sleep(SHEDDING_GAP).await;
        }
    }

    /// Reports to one successor after another, until the last attempt's end has been heard or there is no successor.
    /// `presence` is what keeps the scheduler from giving the worker up, and is kept until a successor has enrolled.
    pub async fn finish_under(&self, first: UnixStream, presence: impl Sized) {
        let (mut next, mut presence) = (Some(first), Some(presence));
        while let Some(successor) = next {
            self.context.note_unenrolled();
            next = tokio::select! {
                newer = self.accept() => Some(newer),
                finished = self.report_to(successor, &mut presence) => match finished {
                    Ok(()) => None,
                    Err(_) => { self.context.note_unenrolled(); self.await_successor().await }
                },
            };
        }
    }

    async fn accept(&self) -> UnixStream {
        loop {
            match self.folder.successors.accept().await {
                Ok((successor, _)) => return successor,
                Err(_) => self.context.host.sleep(LOOK_GAP).await,
            }
        }
    }

    async fn report_to(&self, successor: UnixStream, presence: &mut Option<impl Sized>) -> io::Result<()> {
        let context = &self.context;
        let (mut sender, mut receiver, _) = protocol::greet(successor).await?;
        let (attempts, lines) = (without_unsaved_runs(context.held_attempts.all()), context.kept_lines.take());
        tracing::info!(attempts = attempts.len(), "the worker is back; finishing the attempts from before");
        sender
            .send(&Handover { attempts, lines, term_seen: context.term_seen(), scripts: context.held_scripts.all() })
            .await?;
        let obeying = async {
            loop {
                match receiver.receive().await? {
                    ToPredecessor::Order(order) => context.apply_to_attempts(*order),
                    ToPredecessor::Unenrolled => context.note_unenrolled(),
                    ToPredecessor::Confirmed(ended) => {
                        *presence = None;
                        context.note_confirmed(ended);
                    }
                }
                if presence.is_none() && context.holds_nothing() {
                    return Ok(());
                }
            }
        };
        tokio::select! {
            finished = obeying => finished,
            Err(error) = self.send_news(&mut sender) => Err(error),
        }
    }

    async fn send_news(&self, sender: &mut Sender) -> io::Result<Infallible> {
        loop {
            let news = tokio::select! {
                updates = self.context.held_attempts.news() => ToSuccessor::Updates(without_unsaved_runs(updates)),
                updates = self.context.held_scripts.news() => ToSuccessor::ScriptsEnded(updates),
                tails = self.context.log_tails.due() => ToSuccessor::LogTails(tails),
                () = self.context.host.sleep(HEARTBEAT_GAP) => ToSuccessor::Updates(Vec::new()),
            };
            sender.send(&news).await?;
        }
    }
}

/// The successor must not claim a run that only this process has.
fn without_unsaved_runs(mut updates: Vec<Update>) -> Vec<Update> {
    for Update { progress, .. } in &mut updates {
        if let AttemptProgress::Ended(ending) = progress
            && let AttemptVerdict::Committed(win) | AttemptVerdict::Recomputed(win) = &ending.verdict
            && win.run.as_ref().is_some_and(|run| !run.saved)
        {
            *ending = Arc::new(Ending { duration: ending.duration, ..Ending::bare(AttemptVerdict::Stopped) });
        }
    }
    updates
}
