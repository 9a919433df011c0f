//! Remote procedure calls between namenodes, outside the commit protocol: for catching up, and for comparing stores.
//!
//! A caller has a connection of its own, with one request in flight, so bulk never delays a vote. The other end keeps a
//! [`crate::source::Inbound`] for as long as that connection lasts.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use pactfs_commit::{Mark, Standing, Tail};
use pactfs_host::{Connection, Frame};
use pactfs_store::Digest;
use pactfs_types::{NodeName, Position, wire};
use serde::{Deserialize, Serialize};

use crate::shared::ReplicaState;

#[derive(Debug, Serialize, Deserialize)]
pub enum Request {
    /// Decided batches that follow this log's. Answered by `Batches` or `NeedCheckpoint`.
    Fetch(Standing),
    /// Freezes the store's file, for a namenode that has decided up to this position. Answered by `Frozen`.
    Export(Position),
    /// The next part of the exported file, which begins at this offset.
    Part(u64),
    /// Asks whether the parts were free of rot. Answered by `Vouched`.
    Vouch,
    /// Freezes the store's rows at exactly this position. Answered by `Frozen`.
    Freeze(Position),
    /// Of the frozen rows.
    Digest,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Response {
    Batches(Tail),
    NeedCheckpoint,
    Frozen(Mark),
    /// Its data is the body of the frame.
    Part {
        zeros: u32,
    },
    Vouched,
    Digest(Digest),
    Unable,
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

    /// Repeats `request` until it is answered. Gives up after `limit`, or sooner if the peer's heartbeats stop.
    pub async fn call(&mut self, request: &Request, limit: Duration) -> Option<Response> {
        Some(self.call_for_body(request, limit).await?.0)
    }

    pub async fn call_for_body(&mut self, request: &Request, limit: Duration) -> Option<(Response, Bytes)> {
        let Self { shared, peer, connection, call } = self;
        *call += 1;
        let frame = Frame { call: *call, head: wire::encode(request), ..Frame::default() };
        let repeating = async {
            for attempt in (1..).take_while(|_| shared.hears(*peer)) {
                if connection.sender.has_room() {
                    connection.sender.send(frame.clone());
                }
                shared.host.sleep(shared.config.settings.resend * attempt.min(5)).await;
            }
        };
        let answer = async {
            loop {
                let answer = connection.receiver.receive().await?;
                if answer.call == frame.call {
                    return Some((wire::decode(&answer.head).ok()?, answer.body));
                }
            }
        };
        tokio::select! {
            biased;
            answer = answer => answer,
            _ = shared.host.timeout(limit, repeating) => None,
        }
    }
}
