//! The task that sends a transaction's queued steps, one request at a time, and then its commit.

use std::sync::Arc;

use pactfs_net::backoff;
use pactfs_types::coordinator::{Outcome, Request, Watch};
use pactfs_types::op::{Step, StepResult};
use pactfs_types::{Error, ErrorKind, Result};

use super::Driver;
use super::coalescing::coalesce;
use super::{LAST_ABORT_TIME, QueuedSteps, REQUEST_DEFERRED_MAX, SHARED_OPS_MAX, State, TxnPhase};
use crate::link::errors::unexpected;
use crate::txn::request_log::{ExecuteFailure, ExecuteReply, LoggedRequest, RequestLog};

const REQUEST_RECEIPTS_MAX: usize = 16_384;

/// Renewing many receipts can outlast the timeout though all is well. But the coordinator may never count the new ones.
const UNTIMED_RESTORES_MAX: u32 = 3;

enum NextRequest {
    Run(Vec<QueuedSteps>),
    Commit(Vec<Step>),
}

impl Driver {
    pub(super) fn wake(self: &Arc<Self>, state: &mut State) {
        let Some(log) = state.idle_log.take() else { return };
        state.first_sent_in.get_or_insert_with(|| self.cluster.coordinator.reign());
        let driver = self.clone();
        self.cluster.host.detach(async move {
            tokio::select! {
                biased;
                () = driver.send_all(log) => {}
                _ = driver.ended() => {}
            }
        });
    }

    async fn send_all(&self, mut log: RequestLog) {
        let ending = loop {
            let work = {
                let mut state = self.state.lock();
                match state.next_request() {
                    Some(work) => work,
                    None => return state.idle_log = Some(log),
                }
            };
            match work {
                NextRequest::Commit(steps) => break self.send_commit(&mut log, steps).await,
                NextRequest::Run(callers) => {
                    if let Err(failure) = self.send_steps(&mut log, callers).await {
                        break Err(failure);
                    }
                }
            }
        };
        let result = match ending {
            Ok(()) => Ok(()),
            // The coordinator has forgotten the transaction, but we know that it was never asked to commit it.
            Err(ExecuteFailure::Refused(error)) if error.kind == ErrorKind::Unknown && !log.commit_possibly_sent() => {
                Err(Error::expired(format!("transaction {} expired long ago; run it again", self.id)))
            }
            Err(ExecuteFailure::Refused(error)) => Err(error),
            Err(ExecuteFailure::GaveUp(why)) if log.commit_possibly_sent() => self.resolve_in_doubt(why).await,
            Err(ExecuteFailure::GaveUp(why)) => Err(why),
        };
        self.end(self.state.lock(), result);
    }

    async fn execute(
        &self,
        log: &mut RequestLog,
        entry: LoggedRequest,
        commit: bool,
    ) -> Result<ExecuteReply, ExecuteFailure> {
        let (asked_at, copies, tickets) = (self.cluster.host.now(), self.blocks.layout.copies, &self.blocks.tickets);
        let will_store = self.state.lock().watch == Some(Watch::WillWrite) || !self.blocks.is_empty();
        let wanted = (will_store && !commit).then(|| tickets.wanted_in_advance(copies)).flatten();
        let reply = log.execute(&self.cluster, self.warrant.as_ref(), entry, commit, wanted).await;
        if let Ok(ExecuteReply::Open(_, given)) = &reply {
            tickets.keep(asked_at, copies, given);
        }
        self.state.lock().grant = log.grant().cloned();
        reply
    }

    async fn send_steps(&self, log: &mut RequestLog, mut callers: Vec<QueuedSteps>) -> Result<(), ExecuteFailure> {
        let counts: Vec<usize> = callers.iter().map(|caller| caller.steps.len()).collect();
        let steps = callers.iter_mut().flat_map(|caller| caller.steps.drain(..)).collect();
        let failure = match self.execute(log, LoggedRequest { steps, receipts: Vec::new() }, false).await {
            Ok(ExecuteReply::Open(results, _)) => {
                let mut results = results.into_iter();
                let shares: Vec<Vec<_>> = counts.iter().map(|&count| results.by_ref().take(count).collect()).collect();
                match callers.iter().zip(&shares).find_map(|(caller, share)| caller.fatal_error(share)) {
                    Some(error) => ExecuteFailure::GaveUp(error),
                    None => {
                        let waiting =
                            callers.into_iter().zip(shares).filter_map(|(it, share)| Some((it.answer?, share)));
                        waiting.for_each(|(answer, share)| _ = answer.send(Ok(share)));
                        return Ok(());
                    }
                }
            }
            Ok(ExecuteReply::Unanswered(why)) => {
                callers.into_iter().filter_map(|it| it.answer).for_each(|answer| _ = answer.send(Err(why.clone())));
                return Ok(());
            }
            Ok(ExecuteReply::Committed(_) | ExecuteReply::NeedCopies(_)) => ExecuteFailure::GaveUp(unexpected()),
            Err(failure) => failure,
        };
        // These callers must find the transaction ended when they wake, and ending it is what empties the queue.
        self.state.lock().queue.extend(callers);
        Err(failure)
    }

    async fn send_commit(&self, log: &mut RequestLog, mut steps: Vec<Step>) -> Result<(), ExecuteFailure> {
        let cluster = &self.cluster;
        let storing = self.waits.begin(&cluster.host, |it| &mut it.store_us);
        self.blocks.flush_named().await.map_err(ExecuteFailure::GaveUp)?;
        drop(storing);
        // The timeout runs only while copies are being made, and not while the coordinator has the commit wait.
        let (mut patience, mut tries) = (cluster.deadline() - cluster.host.now(), 0);
        loop {
            let mut receipts = self.blocks.take_unsent_receipts();
            while receipts.len() > REQUEST_RECEIPTS_MAX {
                let receipts = receipts.split_off(receipts.len() - REQUEST_RECEIPTS_MAX);
                self.execute(log, LoggedRequest { steps: Vec::new(), receipts }, false).await?;
            }
            match self.execute(log, LoggedRequest { steps: std::mem::take(&mut steps), receipts }, true).await? {
                ExecuteReply::Committed(results) => {
                    self.state.lock().last_answers = results.and_then(|mut results| results.pop()?.ok());
                    return Ok(());
                }
                ExecuteReply::Open(..) | ExecuteReply::Unanswered(_) => {
                    return Err(ExecuteFailure::GaveUp(unexpected()));
                }
                ExecuteReply::NeedCopies(_) if patience.is_zero() => {
                    let why = "too few datanodes are in service to hold two copies; `pactfs status` says more";
                    return Err(ExecuteFailure::GaveUp(Error::unavailable(why)));
                }
                ExecuteReply::NeedCopies(indexes) => {
                    let began = cluster.host.now();
                    cluster.host.sleep(backoff::pause(&cluster.host, tries)).await;
                    tries += 1;
                    self.blocks.restore(indexes).await.map_err(ExecuteFailure::GaveUp)?;
                    if tries > UNTIMED_RESTORES_MAX {
                        patience = patience.saturating_sub(cluster.host.now() - began);
                    }
                }
            }
        }
    }

    /// Decides a commit that may be in flight, by racing it with an abort.
    async fn resolve_in_doubt(&self, why: Error) -> Result<()> {
        let (cluster, txn) = (&self.cluster, self.id);
        match cluster.ask_outcome(&Request::Abort { txn }, cluster.host.now() + LAST_ABORT_TIME).await {
            Ok(Outcome::Committed) => Ok(()),
            Ok(Outcome::Aborted) => Err(why),
            Ok(Outcome::Open) | Err(_) => Err(Error::unknown(format!(
                "transaction {txn} may have committed; ask `pactfs txn outcome {txn}` before running it again, \
                 or settle it at once with `pactfs txn abort {txn}` ({why})"
            ))),
        }
    }
}

impl State {
    fn next_request(&mut self) -> Option<NextRequest> {
        if matches!(self.phase, TxnPhase::Ended(_)) {
            return None;
        }
        // If a deferred step fails after all, so does the commit that it travels with.
        if self.queue.iter().all(|caller| caller.answer.is_none())
            && let Some(last) = self.last_step.take()
        {
            let unsent = coalesce(self.queue.drain(..)).into_iter().flat_map(|caller| caller.steps);
            return Some(NextRequest::Commit(unsent.chain((!last.is_empty()).then_some(last)).collect()));
        }
        if self.queue.is_empty() {
            return None;
        }
        let (mut ops, mut deferred) = (0, 0);
        let sharing = self.queue.iter().take_while(|caller| {
            ops += caller.answer.as_ref().map_or(0, |_| caller.steps.iter().map(Vec::len).sum());
            deferred += usize::from(caller.answer.is_none() && caller.movable_op().is_none());
            ops <= SHARED_OPS_MAX && deferred <= REQUEST_DEFERRED_MAX
        });
        let count = sharing.count().max(1);
        Some(NextRequest::Run(coalesce(self.queue.drain(..count))))
    }
}

impl QueuedSteps {
    /// An error that ends the transaction. Any error in a deferred step does, since its caller was told that it
    /// succeeded.
    fn fatal_error(&self, results: &[StepResult]) -> Option<Error> {
        let mut errors = results.iter().filter_map(|result| result.as_ref().err());
        errors.find_map(|error| match self.answer {
            _ if error.kind.ends_transaction() => Some(error.clone()),
            None => {
                // A limit that has been passed is no outage, and would be passed again.
                let is_limit = matches!(error.kind, ErrorKind::NoSpace | ErrorKind::Invalid);
                let why = format!("an earlier read or write failed after all: {error}");
                Some(Error {
                    kind: if is_limit { error.kind } else { ErrorKind::Unavailable },
                    ..Error::unavailable(why)
                })
            }
            Some(_) => None,
        })
    }
}
