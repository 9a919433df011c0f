//! Requests between namenodes that are no part of the protocol: catching up, and comparing stores.
//!
//! A caller has a connection of its own, with one request in flight, so bulk never delays a vote. The other end keeps a
//! [`crate::source::Inbound`] for as long as that connection lasts.

use std::sync::Arc;
use std::time::Duration;

use pactfs_commit::{Mark, Standing, Tail};
use pactfs_host::{Connection, Frame};
use pactfs_store::{Digest, PackPage, Page, PageCursor};
use pactfs_types::batch::RowKey;
use pactfs_types::{NodeName, Position, wire};
use serde::{Deserialize, Serialize};

use crate::findings::Condition;
use crate::lineage::Kinship;
use crate::shared::ReplicaState;

#[derive(Debug, Serialize, Deserialize)]
pub enum Request {
    /// Decided batches that follow this log's, unless there are too many and a checkpoint can be had instead. Answered by
    /// `Batches`, `NeedCheckpoint` or `Apart`.
    Fetch {
        standing: Standing,
        backlog_bytes_max: Option<u64>,
    },
    /// Freezes the store, now or at exactly this position. Answered by `Frozen`.
    Freeze(Option<Position>),
    /// Fetches a page of what was frozen.
    Page(PageCursor),
    Digest,
    /// Answered by `Condition`, after reading the whole disk or only looking at it.
    Scrub,
    Look,
    /// Freezes the store to replace one that ends with this batch. Answered by `Frozen`, if that loses nothing.
    FreezeToReplace(Mark),
    /// Whether the answerer has decided this batch. Answered by `Kinship`.
    Kinship(Mark),
    /// Fetches the packs after this key of what was frozen. `Unable` means that it must be fetched by `Page`. Since format 4.
    Packs(RowKey),
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Response {
    Batches(Tail),
    NeedCheckpoint,
    Frozen(Mark),
    Page(Page),
    Digest(Digest),
    Condition(Condition),
    Unable,
    /// The caller has decided batches that the answerer has not, and never will.
    Apart,
    Kinship(Kinship),
    /// Since format 4.
    Packs(PackPage),
}

pub struct PeerCaller {
    shared: Arc<ReplicaState>,
    pub peer: NodeName,
    connection: Connection,
    call: u64,
}

impl PeerCaller {
    pub async fn dial(shared: &Arc<ReplicaState>, peer: NodeName) -> Option<Self> {
        Some(Self { shared: shared.clone(), peer, connection: shared.peers.dial(peer).await?, call: 0 })
    }

    /// Repeats `request` until it is answered. Gives up after `limit`, or sooner if the peer's heartbeats stop, or if
    /// we are catching up and its disk hangs. But an answer that is arriving is never given up.
    pub async fn call(&mut self, request: &Request, limit: Duration) -> Option<Response> {
        let Self { shared, peer, connection: Connection { sender, receiver, .. }, call } = self;
        let (host, settings) = (&shared.host, &shared.config.settings);
        *call += 1;
        let frame = Frame { call: *call, head: wire::encode(request), ..Frame::default() };
        let repeating = async {
            let began = host.now();
            let is_worth_asking = || {
                let is_peer_well = shared.with(|core| core.node.hears(*peer) && !core.node.should_leave_source(*peer));
                sender.is_slow() || (is_peer_well && host.now() - began < limit)
            };
            for attempt in (1..).take_while(|_| is_worth_asking()) {
                if sender.has_room() {
                    sender.send(frame.clone());
                }
                host.sleep(settings.resend * attempt.min(5)).await;
            }
        };
        let answer = async {
            loop {
                let answer = receiver.receive().await?;
                if answer.call == frame.call {
                    return wire::decode(&answer.head).ok();
                }
            }
        };
        let answer = tokio::select! {
            biased;
            answer = answer => answer?,
            () = repeating => return None,
        };
        // It may have crowded the heartbeats out, and the state machine takes nothing from a peer that is out of reach.
        while sender.is_slow() && !shared.with(|core| core.node.reaches(*peer)) {
            host.sleep(settings.tick).await;
        }
        Some(answer)
    }
}
