//! A writer's record of a block that it is streaming: which datanodes have how much of it, and where to get a part again.
//!
//! A part leaves memory once two datanodes have synced it. A datanode that then takes another's place lacks it, so it is
//! read back from one that has it, as in HDFS's pipeline recovery.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use bytes::Bytes;
use futures::future::join_all;
use pactfs_compression::StoredChunks;
use pactfs_types::checksum::{BlockSum, PartSum, SumKind};
use pactfs_types::config::COPIES_MIN;
use pactfs_types::datanode::{PART_BYTES, PartSet, Refusal, Request, Response};
use pactfs_types::ticket::{Signed, WriteTicket};
use pactfs_types::{BlockId, NodeName};
use parking_lot::Mutex;

use crate::link::cluster::ClusterLink;
use crate::link::hedging::{CallProgress, HedgedCalls};
use crate::link::peer::{CallFailure, DataLane, DatanodePeer};

pub struct UnfinishedBlock {
    cluster: Arc<ClusterLink>,
    id: BlockId,
    pub bytes_max: u32,
    pub sum_kind: SumKind,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// Of every part so far.
    sums: Vec<PartSum>,
    /// The stretches that an upload may still hold.
    in_memory: Vec<Weak<Vec<StoredChunks>>>,
    holders: BTreeMap<NodeName, Holder>,
}

struct Holder {
    /// The newest that it has been shown.
    ticket: Signed<WriteTicket>,
    /// The most parts that it has ever said were on its disk.
    parts_kept: u32,
    /// How many it will have if the calls to it succeed. Zero after one has failed.
    parts_expected: u32,
    /// How many puts of parts it has answered, which tells its pace.
    parts_taken: u32,
    /// The block goes on without it, until it is enlisted again.
    is_left_behind: bool,
    turn: SendingTurn,
}

/// Held while parts go to one datanode, so that they reach its disk in order, and once each. It has
/// the number that went at once, for the next stretch to begin with.
pub type SendingTurn = Arc<tokio::sync::Mutex<usize>>;

impl UnfinishedBlock {
    pub fn new(cluster: Arc<ClusterLink>, id: BlockId, bytes_max: u32, sum_kind: SumKind) -> Arc<Self> {
        Arc::new(Self { cluster, id, bytes_max, sum_kind, state: Mutex::default() })
    }

    pub fn add_stretch(&self, sums: Vec<PartSum>, parts: &Arc<Vec<StoredChunks>>) {
        let mut state = self.state.lock();
        state.sums.extend(sums);
        state.in_memory.push(Arc::downgrade(parts));
    }

    pub fn parts(&self) -> u32 {
        self.state.lock().sums.len() as u32
    }

    pub fn checksum(&self) -> BlockSum {
        self.sum_kind.block_sum(self.state.lock().sums.iter().copied())
    }

    /// Notes that a datanode is being brought up to so many `parts`.
    pub fn enlist(&self, name: NodeName, ticket: &Signed<WriteTicket>, parts: u32) {
        let new = || Holder {
            ticket: ticket.clone(),
            parts_kept: 0,
            parts_expected: 0,
            parts_taken: 0,
            is_left_behind: false,
            turn: Arc::default(),
        };
        let mut state = self.state.lock();
        let holder = state.holders.entry(name).or_insert_with(new);
        (holder.ticket, holder.parts_expected) = (ticket.clone(), holder.parts_expected.max(parts));
        holder.is_left_behind = false;
    }

    pub fn note_part_taken(&self, name: NodeName) {
        self.state.lock().holders.entry(name).and_modify(|holder| holder.parts_taken += 1);
    }

    pub fn parts_taken(&self) -> BTreeMap<NodeName, u32> {
        self.state.lock().holders.iter().map(|(&name, holder)| (name, holder.parts_taken)).collect()
    }

    /// Ends the puts of all stretches to this datanode. What it has kept can still be read back.
    pub fn leave_behind(&self, name: NodeName) {
        self.state.lock().holders.entry(name).and_modify(|it| (it.parts_expected, it.is_left_behind) = (0, true));
    }

    pub fn is_left_behind(&self, name: NodeName) -> bool {
        self.state.lock().holders.get(&name).is_some_and(|holder| holder.is_left_behind)
    }

    pub fn turn_at(&self, name: NodeName) -> SendingTurn {
        self.state.lock().holders[&name].turn.clone()
    }

    pub fn note_failure(&self, name: NodeName) {
        self.state.lock().holders.entry(name).and_modify(|holder| holder.parts_expected = 0);
    }

    /// The datanodes that the next stretch should go to, those with most parts first.
    pub fn holders(&self) -> Vec<NodeName> {
        self.holders_where(|holder| holder.parts_expected > 0)
    }

    /// Those too that have failed since they kept some parts. No ticket may name them, and yet they may be all that are left.
    pub fn past_holders(&self) -> Vec<NodeName> {
        self.holders_where(|holder| holder.parts_kept > 0)
    }

    fn holders_where(&self, is_wanted: impl Fn(&Holder) -> bool) -> Vec<NodeName> {
        let state = self.state.lock();
        let mut holders = Vec::from_iter(state.holders.iter().filter(|(_, holder)| is_wanted(holder)));
        holders.sort_by_key(|(_, holder)| Reverse((holder.parts_expected, holder.parts_kept)));
        holders.into_iter().map(|(&name, _)| name).collect()
    }

    /// Has an enlisted datanode sync the first `parts`, unless it lacks some. Returns those.
    pub async fn keep(&self, peer: &DatanodePeer, parts: u32) -> Result<PartSet, CallFailure> {
        let request = Request::Keep { ticket: self.state.lock().holders[&peer.name].ticket.clone(), parts };
        let (Response::Kept { lacking }, _) = peer.call(DataLane::Write, &request, Bytes::new()).await? else {
            return Err(CallFailure::Lost(pactfs_net::CallError::Malformed));
        };
        if lacking.is_empty() {
            self.state.lock().holders.entry(peer.name).and_modify(|holder| {
                holder.parts_kept = holder.parts_kept.max(parts);
                if !holder.is_left_behind {
                    holder.parts_expected = holder.parts_expected.max(parts);
                }
            });
        }
        Ok(lacking)
    }

    /// Asks every datanode to go on keeping what it has, and counts those that have every part so far.
    pub async fn count_sound_copies(&self) -> usize {
        let ask = async |peer: Arc<DatanodePeer>| {
            let parts = self.state.lock().holders[&peer.name].parts_kept;
            (peer.name, parts, self.keep(&peer, parts).await)
        };
        let peers = self.past_holders().into_iter().filter_map(|name| self.cluster.datanodes.peer(name));
        let (mut sound, mut leaving) = (0, Vec::new());
        for (name, parts, answer) in join_all(peers.map(ask)).await {
            leaving.extend(matches!(answer, Err(CallFailure::Refused(Refusal::NotReady))).then_some(name));
            if answer.is_ok_and(PartSet::is_empty) {
                sound += usize::from(parts == self.parts());
            } else {
                self.note_failure(name);
            }
        }
        // A drain ends only when we have stopped asking.
        for name in leaving.into_iter().filter(|_| sound >= COPIES_MIN.into()) {
            self.state.lock().holders.entry(name).and_modify(|holder| holder.parts_kept = 0);
        }
        sound
    }

    pub fn part_in_memory(&self, number: u32) -> Option<StoredChunks> {
        let find =
            |parts: Arc<Vec<StoredChunks>>| parts.iter().find(|it| it.range().start == number * PART_BYTES).cloned();
        self.state.lock().in_memory.iter().filter_map(Weak::upgrade).find_map(find)
    }

    /// Reads a whole part from any datanode that has kept it.
    pub async fn read_back(&self, number: u32, ticket: &Signed<WriteTicket>) -> Result<StoredChunks, CallFailure> {
        let holders = self.holders_where(|holder| holder.parts_kept > number);
        let mut untried = Vec::from_iter(holders.into_iter().filter_map(|name| self.cluster.datanodes.peer(name)));
        untried.sort_by_cached_key(|peer| (peer.is_suspect(), !peer.is_near));
        let (mut untried, mut calls) = (untried.into_iter(), HedgedCalls::new());
        let mut failure = Refusal::Invalid(format!("no datanode gives back part {number} of block {}", self.id));
        loop {
            if let Some(peer) = untried.next() {
                let request = Request::GetPart { ticket: ticket.clone(), number };
                let (name, stalled) = (peer.name, peer.clone().stalled(DataLane::Read));
                calls.start(name, async move { peer.call(DataLane::Read, &request, Bytes::new()).await }, stalled);
            }
            match calls.next().await {
                None => return Err(CallFailure::Refused(failure)),
                Some((_, CallProgress::Ended(Ok((Response::Part(table), body))))) => {
                    let range = number * PART_BYTES..(number + 1) * PART_BYTES;
                    if let Some(part) = StoredChunks::verified(self.id, range, table, body)
                        && part.part_sum(self.sum_kind) == self.state.lock().sums[number as usize]
                    {
                        return Ok(part);
                    }
                }
                Some((_, CallProgress::Ended(Err(CallFailure::Refused(Refusal::OldTicket))))) => {
                    failure = Refusal::OldTicket
                }
                Some(_) => {}
            }
        }
    }
}
