//! Recovery by replay: the client logs a transaction's requests, and a new coordinator rebuilds the transaction from
//! them.
//!
//! A coordinator keeps open transactions only in memory. For example, requests 0, 1 and 2 have been answered when it
//! dies. The client sends request 3 to its successor, which answers "replay from 0". The client sends 0, 1 and 2 again,
//! with the signed grant of its snapshot, and then 3. The caller notices only a delay.
//!
//! Every request is kept, including those that only read and those that failed. They make up the read set, and a replay
//! without them would allow write skew. But a transaction that will never commit needs no read set, and keeps only the
//! requests that change it.

use std::collections::BTreeMap;

use pactfs_net::{LinkError, backoff};
use pactfs_types::coordinator::{Execute, Executed, Grant, Request, Response, Start};
use pactfs_types::delegation::Warrant;
use pactfs_types::op::{Op, Step, StepResult};
use pactfs_types::ticket::{Receipt, Signed};
use pactfs_types::{Error, TxnId};

use crate::link::cluster::ClusterLink;
use crate::link::errors::{link_error, unexpected};

pub struct RequestLog {
    txn: TxnId,
    start: Start,
    /// How many requests have been answered.
    count: usize,
    /// Those requests, by number. One that is missing is replayed with no steps.
    answered: BTreeMap<usize, LoggedRequest>,
    pub never_commits: bool,
    commit_possibly_sent: bool,
}

#[derive(Default)]
pub struct LoggedRequest {
    pub steps: Vec<Step>,
    pub receipts: Vec<Signed<Receipt>>,
}

impl LoggedRequest {
    fn has_effect(&self) -> bool {
        let has_effect = |op: &Op| !op.only_reads() || matches!(op, Op::Hold { .. } | Op::HoldFolder { .. });
        !self.receipts.is_empty() || self.steps.iter().flatten().any(has_effect)
    }
}

pub enum ExecuteReply {
    Open(Vec<StepResult>),
    /// The commit must wait for new receipts for the blocks with these indexes.
    NeedCopies(Vec<u32>),
    /// The results are missing if an earlier copy of the request made the commit.
    Committed(Option<Vec<StepResult>>),
    /// It only read, in a transaction that will never commit, so whether it ran makes no difference to later requests.
    Unanswered(Error),
}

pub enum ExecuteFailure {
    /// The coordinator has ended the transaction without committing it.
    Refused(Error),
    /// We cannot go on, and the coordinator does not know.
    GaveUp(Error),
}

impl RequestLog {
    pub fn new(txn: TxnId, start: Start) -> Self {
        Self { txn, start, count: 0, answered: BTreeMap::new(), never_commits: false, commit_possibly_sent: false }
    }

    pub fn grant(&self) -> Option<&Signed<Grant>> {
        match &self.start {
            Start::Granted(grant) => Some(grant),
            Start::Fresh | Start::Named(_) | Start::Retry { .. } | Start::Reader => None,
        }
    }

    /// Stays true after `NeedCopies`, since a late copy of that request could still reach a later coordinator.
    pub fn commit_possibly_sent(&self) -> bool {
        self.commit_possibly_sent
    }

    /// Sends the next request, and before it as much of the log as the coordinator lacks.
    pub async fn execute(
        &mut self,
        cluster: &ClusterLink,
        warrant: Option<&Warrant>,
        entry: LoggedRequest,
        commit: bool,
    ) -> Result<ExecuteReply, ExecuteFailure> {
        let (newest, nothing) = (self.count, LoggedRequest::default());
        let (mut number, mut furthest, mut deadline) = (newest, 0, cluster.deadline());
        let (room_deadline, mut shortages) = (cluster.deadline(), 0);
        let mut reign = cluster.coordinator.reign();
        loop {
            let sent = if number == newest { &entry } else { self.answered.get(&number).unwrap_or(&nothing) };
            let commit = commit && number == newest;
            let request = Request::Execute(Execute {
                txn: self.txn,
                start: self.start.clone(),
                number: number as u32,
                steps: sent.steps.clone(),
                receipts: sent.receipts.clone(),
                commit,
                warrant: warrant.cloned().map(Box::new),
                waits_for_room: cluster.options.waits_for_room && cluster.host.now() < room_deadline,
            });
            let answer = cluster.coordinator.call(&request, deadline).await;
            self.commit_possibly_sent |= commit && !matches!(answer, Err(LinkError::NotSent(_)));
            let executed = match answer {
                Ok((answered_in, Response::Executed(executed))) => {
                    // A new coordinator needs the whole replay again, and each step of that is progress.
                    if answered_in > reign {
                        (reign, furthest) = (answered_in, 0);
                    }
                    executed
                }
                Ok(_) => return Err(ExecuteFailure::GaveUp(unexpected())),
                // A revoked key is not told whether an earlier copy of its commit got through.
                Err(LinkError::Failed(error)) if error.is_revocation() => return Err(ExecuteFailure::GaveUp(error)),
                Err(LinkError::Failed(error)) => return Err(ExecuteFailure::Refused(error)),
                Err(gave_up) if self.never_commits && self.grant().is_some() && !entry.has_effect() => {
                    self.count += 1;
                    return Ok(ExecuteReply::Unanswered(link_error(gave_up)));
                }
                Err(gave_up) => return Err(ExecuteFailure::GaveUp(link_error(gave_up))),
            };
            let (grant, reply) = match executed {
                Executed::Committed { results } => return Ok(ExecuteReply::Committed(results)),
                Executed::NoRoom if commit => {
                    cluster.host.sleep(backoff::pause(&cluster.host, shortages)).await;
                    (shortages, deadline) = (shortages + 1, cluster.deadline());
                    continue;
                }
                // It may lie ahead: a replay can go on to a deposed coordinator, and return to one that has more of it.
                Executed::Replay { from } if from as usize != number && from as usize <= newest => {
                    number = from as usize;
                    continue;
                }
                Executed::Open { .. } | Executed::NeedCopies { .. } if number < newest => {
                    number += 1;
                    // A long log may take longer than the timeout to replay, which is no reason to lose its work.
                    if number > furthest {
                        (furthest, deadline) = (number, cluster.deadline());
                    }
                    continue;
                }
                Executed::Open { grant, results } if results.len() == entry.steps.len() => {
                    (grant, ExecuteReply::Open(results))
                }
                Executed::NeedCopies { grant, block_indexes, .. } => (grant, ExecuteReply::NeedCopies(block_indexes)),
                Executed::Open { .. } | Executed::Replay { .. } | Executed::NoRoom => {
                    return Err(ExecuteFailure::GaveUp(unexpected()));
                }
            };
            self.start = Start::Granted(grant);
            if !self.never_commits || entry.has_effect() {
                self.answered.insert(newest, entry);
            }
            self.count += 1;
            return Ok(reply);
        }
    }
}
