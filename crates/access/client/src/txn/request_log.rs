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
//!
//! The log is kept encoded, which takes a tenth of the memory, and a replay sends many of its requests in one message.
//! A coordinator that is short of memory may also drop a transaction, and ask for it again in the same way.

use pactfs_net::{LinkError, backoff};
use pactfs_types::coordinator::{Execute, Executed, Grant, Request, Response, Start, TicketsWanted};
use pactfs_types::delegation::Warrant;
use pactfs_types::op::{Op, Step, StepResult};
use pactfs_types::ticket::{Receipt, Signed, WriteTicket};
use pactfs_types::tokens::Token;
use pactfs_types::{Error, Format, Formats, TxnId};

use super::waits::WaitMeter;
use crate::link::cluster::ClusterLink;
use crate::link::errors::{link_error, unexpected};
use crate::link::witnesses::leave_mark;

/// The log never leaves this process.
const LOG_ENCODING: Format = Formats::KNOWN.newest;
/// Thousands may be put off, and for long. So they pause this many times longer than is usual.
const PUT_OFF_PAUSE_FACTOR: u32 = 10;

pub struct RequestLog {
    txn: TxnId,
    start: Start,
    token: Option<Token>,
    /// How many requests have been answered.
    count: usize,
    /// The number of each, and where it starts in `encoded`. One that is missing is replayed with no steps.
    answered: Vec<(usize, usize)>,
    encoded: Vec<u8>,
    pub never_commits: bool,
    has_effect: bool,
    commit_possibly_sent: bool,
    waits: WaitMeter,
}

#[derive(Clone, Default)]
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
    /// With the tickets that were wanted, or none.
    Open(Vec<StepResult>, Vec<Signed<WriteTicket>>),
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
    pub fn new(txn: TxnId, start: Start, token: Option<Token>, waits: WaitMeter) -> Self {
        Self {
            txn,
            start,
            token,
            count: 0,
            answered: Vec::new(),
            encoded: Vec::new(),
            never_commits: false,
            has_effect: false,
            commit_possibly_sent: false,
            waits,
        }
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

    fn logged(&self, number: usize) -> LoggedRequest {
        let Ok(found) = self.answered.binary_search_by_key(&number, |it| it.0) else { return LoggedRequest::default() };
        let (steps, receipts) = LOG_ENCODING.decode(&self.encoded[self.answered[found].1..]).expect("we encoded it");
        LoggedRequest { steps, receipts }
    }

    /// The steps of the requests after `number` that may travel with it.
    fn following(&self, number: usize, bytes_max: usize) -> Vec<Vec<Step>> {
        // A request that is not kept counts as a byte.
        let end_of = |number| {
            let next = self.answered.get(self.answered.partition_point(|it| it.0 <= number));
            number + next.map_or(self.encoded.len(), |it| it.1)
        };
        let near = (number + 1..self.count).take_while(|&later| end_of(later) - end_of(number) <= bytes_max);
        near.map(|later| self.logged(later)).take_while(|it| it.receipts.is_empty()).map(|it| it.steps).collect()
    }

    /// Sends the next request, and before it as much of the log as the coordinator lacks.
    pub async fn execute(
        &mut self,
        cluster: &ClusterLink,
        warrant: Option<&Warrant>,
        entry: LoggedRequest,
        commit: bool,
        tickets: Option<TicketsWanted>,
    ) -> Result<ExecuteReply, ExecuteFailure> {
        let newest = self.count;
        let (mut number, mut previous, mut furthest, mut deadline) = (newest, newest, 0, cluster.deadline());
        let (room_deadline, mut shortages) = (cluster.deadline(), 0);
        let mut reign = cluster.coordinator.reign();
        self.has_effect = self.has_effect || entry.has_effect();
        let built_on = (commit && self.has_effect).then(|| cluster.confirmed.mark()).flatten();
        loop {
            // A long log may take longer than the timeout to replay, which is no reason to lose its work.
            if number > std::mem::replace(&mut previous, number).max(furthest) {
                (furthest, deadline) = (number, cluster.deadline());
            }
            let LoggedRequest { steps, receipts } = if number == newest { entry.clone() } else { self.logged(number) };
            let commit = commit && number == newest;
            let request = Request::Execute(Execute {
                txn: self.txn,
                start: self.start.clone(),
                number: number as u32,
                steps,
                receipts,
                commit,
                warrant: warrant.cloned().map(Box::new),
                waits_for_room: cluster.options.waits_for_room && cluster.host.now() < room_deadline,
                replayed: self.following(number, cluster.options.replay_bytes_max),
                tickets: tickets.clone().filter(|_| number == newest).map(Box::new),
                token: self.token,
                built_on: built_on.filter(|_| commit).map(|mark| mark.batch),
            });
            if !commit {
                self.waits.count(|it| &mut it.steps);
            }
            let waiting =
                self.waits.begin(&cluster.host, if commit { |it| &mut it.decision_us } else { |it| &mut it.step_us });
            let answer = cluster.coordinator.call(&request, deadline).await;
            drop(waiting);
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
                Executed::Committed { results, mark } => {
                    if let Some(mark) = mark.as_ref().filter(|_| self.has_effect) {
                        cluster.confirmed.note(built_on, mark.claim.mark);
                    }
                    if let Some(mark) = mark.filter(|_| !entry.receipts.is_empty()) {
                        let _waiting = self.waits.begin(&cluster.host, |it| &mut it.witness_us);
                        leave_mark(cluster, *mark, &entry.receipts).await;
                    }
                    return Ok(ExecuteReply::Committed(results));
                }
                Executed::NoRoom if commit => {
                    cluster.host.sleep(backoff::pause(&cluster.host, shortages)).await;
                    (shortages, deadline) = (shortages + 1, cluster.deadline());
                    continue;
                }
                // The wait has no limit, since the coordinator is well, and those that it serves meanwhile get on.
                Executed::PutOff => {
                    cluster.host.sleep(backoff::pause(&cluster.host, shortages) * PUT_OFF_PAUSE_FACTOR).await;
                    (shortages, furthest, deadline) = (shortages.saturating_add(1), 0, cluster.deadline());
                    continue;
                }
                // It may lie ahead: a replay can go on to a deposed coordinator, and return to one that has more of it.
                Executed::Replay { from } if from as usize != number && from as usize <= newest => {
                    number = from as usize;
                    continue;
                }
                Executed::Open { .. } | Executed::NeedCopies { .. } if number < newest => {
                    number += 1;
                    continue;
                }
                Executed::Open { grant, results, tickets } if results.len() == entry.steps.len() => {
                    (grant, ExecuteReply::Open(results, tickets))
                }
                Executed::NeedCopies { grant, block_indexes, .. } => (grant, ExecuteReply::NeedCopies(block_indexes)),
                Executed::Open { .. } | Executed::Replay { .. } | Executed::NoRoom => {
                    return Err(ExecuteFailure::GaveUp(unexpected()));
                }
            };
            self.start = Start::Granted(grant);
            if !self.never_commits || entry.has_effect() {
                self.answered.push((newest, self.encoded.len()));
                self.encoded.extend_from_slice(&LOG_ENCODING.encode(&(entry.steps, entry.receipts)));
            }
            self.count += 1;
            return Ok(reply);
        }
    }
}
