//! A transaction's requests so far, from which a new coordinator rebuilds it.
//!
//! Every request is kept, those that only read or that failed included: they make up the read set, and a replay
//! without them would admit write skew.

use pactfs_net::{LinkError, backoff};
use pactfs_types::coordinator::{Execute, Executed, Grant, Request, Response, Start};
use pactfs_types::op::{Step, StepResult};
use pactfs_types::ticket::{Receipt, Signed};
use pactfs_types::{Error, TxnId};

use crate::cluster::{Cluster, link_error, unexpected};

pub struct RequestLog {
    txn: TxnId,
    start: Start,
    /// The answered requests. Each one's number is its index.
    answered: Vec<Entry>,
    commit_possibly_sent: bool,
}

#[derive(Default)]
pub struct Entry {
    pub steps: Vec<Step>,
    pub receipts: Vec<Signed<Receipt>>,
}

pub enum Reply {
    Open(Vec<StepResult>),
    NeedCopies(Vec<u32>),
    Committed,
}

pub enum Failure {
    /// The coordinator has ended the transaction without committing it.
    Refused(Error),
    /// We cannot go on, and the coordinator does not know.
    GaveUp(Error),
}

impl RequestLog {
    pub fn new(txn: TxnId, start: Start) -> Self {
        Self { txn, start, answered: Vec::new(), commit_possibly_sent: false }
    }

    pub fn grant(&self) -> Option<&Signed<Grant>> {
        match &self.start {
            Start::Granted(grant) => Some(grant),
            Start::Fresh | Start::Named(_) | Start::Retry { .. } => None,
        }
    }

    /// Stays true after `NeedCopies`, since a late copy of that request could still reach a later coordinator.
    pub fn commit_possibly_sent(&self) -> bool {
        self.commit_possibly_sent
    }

    /// Sends the next request, and before it as much of the log as the coordinator lacks.
    pub async fn execute(&mut self, cluster: &Cluster, entry: Entry, commit: bool) -> Result<Reply, Failure> {
        let newest = self.answered.len();
        let (mut number, mut furthest, mut deadline) = (newest, 0, cluster.deadline());
        let (room_deadline, mut shortages) = (cluster.deadline(), 0);
        let mut reign = cluster.link.reign();
        loop {
            let sent = self.answered.get(number).unwrap_or(&entry);
            let commit = commit && number == newest;
            let request = Request::Execute(Execute {
                txn: self.txn,
                start: self.start.clone(),
                number: number as u32,
                steps: sent.steps.clone(),
                receipts: sent.receipts.clone(),
                commit,
                waits_for_room: cluster.options.waits_for_room && cluster.host.now() < room_deadline,
            });
            let answer = cluster.link.call(&request, deadline).await;
            self.commit_possibly_sent |= commit && !matches!(answer, Err(LinkError::NotSent(_)));
            let executed = match answer {
                Ok((answered_in, Response::Executed(executed))) => {
                    // A new coordinator needs the whole replay again, and each step of that is progress.
                    if answered_in > reign {
                        (reign, furthest) = (answered_in, 0);
                    }
                    executed
                }
                Ok(_) => return Err(Failure::GaveUp(unexpected())),
                Err(LinkError::Failed(error)) => return Err(Failure::Refused(error)),
                Err(gave_up) => return Err(Failure::GaveUp(link_error(gave_up))),
            };
            let (grant, reply) = match executed {
                Executed::Committed { .. } => return Ok(Reply::Committed),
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
                    (grant, Reply::Open(results))
                }
                Executed::NeedCopies { grant, block_indexes, .. } => (grant, Reply::NeedCopies(block_indexes)),
                Executed::Open { .. } | Executed::Replay { .. } | Executed::NoRoom => {
                    return Err(Failure::GaveUp(unexpected()));
                }
            };
            self.start = Start::Granted(grant);
            self.answered.push(entry);
            return Ok(reply);
        }
    }
}
