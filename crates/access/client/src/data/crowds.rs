//! Reading a block that many machines want at once, by taking its ranges from one another.
//!
//! One of the block's holders says whom to ask for each range, and for which hash. We then leave the range with a datanode of
//! our own machine, our *passer*, for the next reader. If anything goes wrong, the range is fetched in the ordinary way.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use pactfs_host::{Host, Instant};
use pactfs_net::CallError;
use pactfs_types::checksum::Chunk;
use pactfs_types::datanode::{BlockRange, CrowdRequest, PART_BYTES, Refusal, Request, Response, TurnEnd};
use pactfs_types::{BlockId, TxnId};
use parking_lot::Mutex;

use crate::link::cluster::ClusterLink;
use crate::link::peer::{CallFailure, DatanodePeer};

/// We go on taking turns for this long after the last sign of a crowd.
const CROWD_TIME: Duration = Duration::from_secs(2);
/// Half a span. The more pieces a stream has asked for, the likelier that somebody is free to send one.
const PIECE_BYTES: u32 = PART_BYTES / 2;
/// For one range, if passers fail.
const TURNS_MAX: u32 = 3;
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

    /// Answers a `Get` of `asked` as if the crowd were one more datanode. After any failure that has no copy, so the holders'
    /// own answers decide what becomes of the read.
    pub async fn read(self: Arc<Self>, holder: Arc<DatanodePeer>, block: BlockId, asked: BlockRange) -> GetResult {
        Ok(self
            .take_turns(holder, block, asked)
            .await
            .unwrap_or_else(|_| (one_range(Err(Refusal::NoCopy)), Bytes::new())))
    }

    async fn take_turns(&self, holder: Arc<DatanodePeer>, block: BlockId, asked: BlockRange) -> GetResult {
        let ClusterLink { host, datanodes, .. } = &*self.cluster;
        let passer = asked.passer.and_then(|name| datanodes.peer(name)).ok_or(MALFORMED)?;
        for _ in 0..TURNS_MAX {
            let request = Request::Crowd(CrowdRequest::AwaitTurn(asked.clone()));
            let Response::Turn { number, from } = holder.ask_while_alive(&request).await? else {
                return Err(MALFORMED);
            };
            let turn = Turn { host: host.clone(), holder: holder.clone(), block, number, end: TurnEnd::NotKept };
            let (response, body) = match from {
                None => {
                    let plain = BlockRange { passer: None, reads_on: asked.bytes >= PIECE_BYTES, ..asked.clone() };
                    holder.call_unless_stalled(&Request::Get(vec![plain]), Bytes::new()).await?
                }
                Some((from, sum)) => {
                    self.note_crowd(block);
                    let take = Request::Crowd(CrowdRequest::Take { asked: asked.clone(), sum });
                    let taken = match datanodes.peer(from).filter(|source| !source.is_suspect()) {
                        Some(source) => source.call_unless_stalled(&take, Bytes::new()).await.ok(),
                        None => None,
                    };
                    let Some((Response::Part(table), body)) = taken else {
                        turn.end(TurnEnd::SourceFailed);
                        continue;
                    };
                    (one_range(Ok(table)), body)
                }
            };
            if let Response::Ranges { tables, .. } = &response
                && let [Ok(table)] = &tables[..]
            {
                let (deposit, body) =
                    (Request::Crowd(CrowdRequest::Deposit { asked, chunks: table.clone() }), body.clone());
                host.detach(async move {
                    if passer.call_unless_stalled(&deposit, body).await.is_ok() {
                        turn.end(TurnEnd::Deposited);
                    }
                });
            }
            return Ok((response, body));
        }
        Err(CallFailure::Refused(Refusal::Busy))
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
