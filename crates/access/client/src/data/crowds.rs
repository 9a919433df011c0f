//! Reading a block that many machines want at once, by taking its ranges from one another.
//!
//! One of the block's holders says whom to ask for each range, and for which hash. We then leave the range with a datanode of
//! our own machine, our *passer*, for the next reader.
//!
//! No delay makes a reader leave the crowd. Its plain reads would fill the holders' links, and so delay all others in turn.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::channel::oneshot;
use pactfs_host::{Host, Instant};
use pactfs_net::CallError;
use pactfs_types::checksum::{BlockSum, Chunk};
use pactfs_types::datanode::{BlockRange, CrowdRequest, PART_BYTES, Refusal, Request, Response, TurnEnd};
use pactfs_types::{BlockId, NodeName, TxnId};
use parking_lot::Mutex;

use crate::link::cluster::ClusterLink;
use crate::link::hedging::{CallProgress, HedgedCalls};
use crate::link::peer::{CallFailure, DataLane, DatanodePeer};

/// We go on taking turns for this long after the last sign of a crowd.
const CROWD_TIME: Duration = Duration::from_secs(2);
/// Half a span. The more pieces a stream has asked for, the likelier that somebody is free to send one.
const PIECE_BYTES: u32 = PART_BYTES / 2;
/// After so many for one range, we wait for a turn at the holder itself.
const PASSERS_TRIED_MAX: u32 = 3;
/// It bounds the memory that waits for a paused passer.
const DEPOSITS_MAX: usize = 128;
const MALFORMED: CallFailure = CallFailure::Lost(CallError::Malformed);

type GetResult = Result<(Response, Bytes), CallFailure>;

pub struct Crowds {
    cluster: Arc<ClusterLink>,
    /// When a crowd was last met at a block of each transaction. It will move on to the file's next block, and would swamp
    /// that one's holders before they had noticed.
    met_at: Mutex<BTreeMap<TxnId, Instant>>,
}

impl Crowds {
    pub fn new(cluster: Arc<ClusterLink>) -> Arc<Self> {
        Arc::new(Self { cluster, met_at: Mutex::default() })
    }

    pub fn note_crowd(&self, block: BlockId) {
        let (now, mut met_at) = (self.cluster.host.now(), self.met_at.lock());
        met_at.retain(|_, at| now - *at < CROWD_TIME);
        met_at.insert(block.txn, now);
    }

    pub fn is_expected_at(&self, block: BlockId) -> bool {
        self.met_at.lock().get(&block.txn).is_some_and(|&at| self.cluster.host.now() - at < CROWD_TIME)
    }

    /// A span, cut into the pieces that are passed on if a crowd is expected at it.
    pub fn pieces_of(
        &self,
        block: BlockId,
        Range { start, end }: Range<u32>,
    ) -> impl Iterator<Item = Range<u32>> + use<> {
        let middle =
            Some((start + 1).next_multiple_of(PIECE_BYTES)).filter(|&it| it < end && self.is_expected_at(block));
        std::iter::once(start..middle.unwrap_or(end)).chain(middle.map(|middle| middle..end))
    }

    /// Answers a `Get` of `asked` as if the crowd were one more datanode. It fails only if `holder` times out. After any other
    /// trouble it has no copy, so that the holders' own answers decide what becomes of the read.
    ///
    /// `stall` is dropped if `holder` stalls while it sends the range itself. That read goes on.
    pub async fn read(
        self: Arc<Self>,
        holder: Arc<DatanodePeer>,
        block: BlockId,
        asked: BlockRange,
        stall: oneshot::Sender<()>,
    ) -> GetResult {
        let refusal = match self.take_turns(holder, block, asked, Some(stall)).await {
            read @ (Ok(_) | Err(CallFailure::Lost(CallError::TimedOut))) => return read,
            Err(CallFailure::Refused(Refusal::OldTicket)) => Refusal::OldTicket,
            Err(_) => Refusal::NoCopy,
        };
        Ok((one_range(Err(refusal)), Bytes::new()))
    }

    /// A passer that stalls may only be slow to connect, so it is hedged by another turn, and not given up.
    async fn take_turns(
        &self,
        holder: Arc<DatanodePeer>,
        block: BlockId,
        asked: BlockRange,
        mut stall: Option<oneshot::Sender<()>>,
    ) -> GetResult {
        let (mut turns, mut calls, mut counted_on) = (BTreeMap::new(), HedgedCalls::new(), None);
        let mut turns_taken = 0;
        loop {
            let shuns_passers = turns_taken >= PASSERS_TRIED_MAX;
            let request = Request::Crowd(CrowdRequest::AwaitTurn { asked: asked.clone(), shuns_passers });
            let ((number, is_holders), progress) = tokio::select! {
                biased;
                Some(progress) = calls.next() => progress,
                answer = holder.ask_while_alive(&request), if counted_on.is_none() => {
                    let (number, from) = match answer {
                        Ok(Response::Turn { number, from }) => (number, from),
                        Err(CallFailure::Refused(Refusal::Crowded)) => continue,
                        other => return Err(other.err().unwrap_or(MALFORMED)),
                    };
                    let (host, holder) = (self.cluster.host.clone(), holder.clone());
                    let (source, request) = self.call_for(&holder, block, &asked, from)?;
                    turns.insert(number, Turn { host, holder, block, number, end: TurnEnd::NotKept });
                    let stalled = source.clone().stalled(DataLane::Read);
                    let call = async move { source.call(DataLane::Read, &request, Bytes::new()).await };
                    calls.start((number, from.is_none()), call, stalled);
                    (counted_on, turns_taken) = (Some(number), turns_taken + 1);
                    continue;
                }
            };
            counted_on.take_if(|it| *it == number);
            let answer = match progress {
                CallProgress::Stalled => {
                    stall.take_if(|_| is_holders);
                    counted_on = counted_on.or(is_holders.then_some(number));
                    continue;
                }
                CallProgress::Ended(answer) if is_holders => Some(answer?),
                CallProgress::Ended(Ok((Response::Part(table), body))) => Some((one_range(Ok(table)), body)),
                CallProgress::Ended(Err(failure @ CallFailure::Refused(Refusal::OldTicket))) => return Err(failure),
                CallProgress::Ended(_) => None,
            };
            let turn = turns.remove(&number).ok_or(MALFORMED)?;
            let Some(answer) = answer else {
                turn.end(TurnEnd::SourceFailed);
                continue;
            };
            self.deposit(asked, &answer, turn);
            return Ok(answer);
        }
    }

    fn call_for(
        &self,
        holder: &Arc<DatanodePeer>,
        block: BlockId,
        asked: &BlockRange,
        from: Option<(NodeName, BlockSum)>,
    ) -> Result<(Arc<DatanodePeer>, Request), CallFailure> {
        let Some((passer, sum)) = from else {
            let plain = BlockRange { passer: None, reads_on: asked.bytes >= PIECE_BYTES, ..asked.clone() };
            return Ok((holder.clone(), Request::Get(vec![plain])));
        };
        self.note_crowd(block);
        let passer = self.cluster.datanodes.peer(passer).ok_or(MALFORMED)?;
        Ok((passer, Request::Crowd(CrowdRequest::Take { asked: asked.clone(), sum })))
    }

    fn deposit(&self, asked: BlockRange, (response, body): &(Response, Bytes), turn: Turn) {
        if let Response::Ranges { tables, .. } = response
            && let [Ok(table)] = &tables[..]
            && let Some(passer) = asked.passer.and_then(|name| self.cluster.datanodes.peer(name))
            && passer.calls_in_flight() < DEPOSITS_MAX
        {
            let (deposit, body) =
                (Request::Crowd(CrowdRequest::Deposit { asked, chunks: table.clone() }), body.clone());
            self.cluster.host.detach(async move {
                if passer.call(DataLane::Read, &deposit, body).await.is_ok() {
                    turn.end(TurnEnd::Deposited);
                }
            });
        }
    }
}

fn one_range(table: Result<Vec<Chunk>, Refusal>) -> Response {
    Response::Ranges { tables: vec![table], is_sick: false, backlog_bytes: 0, used_disk: false }
}

/// Its holder is told how it has ended when it is dropped, even if the read is cancelled.
struct Turn {
    host: Host,
    holder: Arc<DatanodePeer>,
    block: BlockId,
    number: u64,
    end: TurnEnd,
}

impl Turn {
    fn end(mut self, end: TurnEnd) {
        self.end = end;
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        let (holder, &mut Self { block, number, end, .. }) = (self.holder.clone(), &mut *self);
        let request = Request::Crowd(CrowdRequest::EndTurn { block, number, end });
        self.host.detach(async move { _ = holder.ask_while_alive(&request).await });
    }
}
