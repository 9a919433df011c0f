//! A connection to the arbiter that lives on the threads which serve clients, so that a lone query changes no thread.
//!
//! The replica's own links run on its own threads. Waking one to send a question, and being woken with the answer, takes as
//! long as the round trip itself. Only the route differs: the state machine asks and judges as always, and asks again by
//! its own links if the answer is late.

use std::sync::Arc;

use pactfs_commit::{Event, Message, Process};
use pactfs_host::{Frame, FrameSender, Network};
use pactfs_types::{NodeName, wire};
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::peers::{Node, Peers};

/// The `call` of a question and of its answer.
const CALL: u64 = 1;

#[derive(Default)]
pub struct Shortcut {
    route: Mutex<Route>,
    rerouted: Notify,
}

#[derive(Default)]
struct Route {
    arbiter: Option<NodeName>,
    sender: Option<Arc<dyn FrameSender>>,
    is_unanswered: bool,
}

impl Shortcut {
    /// Returns false if `question` must take the usual way. A connection is then made for the next.
    pub fn ask(&self, me: Process, arbiter: NodeName, question: &Message) -> bool {
        let mut route = self.route.lock();
        // One question is asked at a time. If the last has had no answer this way, the connection may be cut.
        if route.arbiter != Some(arbiter) || route.is_unanswered {
            *route = Route { arbiter: Some(arbiter), ..Route::default() };
            self.rerouted.notify_waiters();
        }
        let Some(sender) = route.sender.as_ref().filter(|sender| sender.has_room()) else { return false };
        sender.send(Frame { call: CALL, head: wire::encode(&(me.incarnation, question)), ..Frame::default() });
        route.is_unanswered = true;
        true
    }

    pub async fn keep_open(&self, peers: &Peers, network: &dyn Network, node: &impl Node) {
        loop {
            let rerouted = self.rerouted.notified();
            let carrying = async {
                let Some(arbiter) = self.route.lock().arbiter else { return std::future::pending().await };
                self.carry(arbiter, peers, network, node).await;
                self.route.lock().sender = None;
                peers.rest_before_dialing().await;
                *self.route.lock() = Route::default();
            };
            tokio::select! {
                biased;
                () = rerouted => {}
                () = carrying => {}
            }
        }
    }

    async fn carry(&self, name: NodeName, peers: &Peers, network: &dyn Network, node: &impl Node) -> Option<()> {
        let mut connection = peers.dial_on(network, name).await?;
        Some(self.route.lock()).filter(|route| route.arbiter == Some(name))?.sender = Some(connection.sender.clone());
        loop {
            let frame = connection.receiver.receive().await?;
            let (incarnation, message @ Message::Confirmed { .. }) = wire::decode(&frame.head).ok()? else {
                return None;
            };
            self.route.lock().is_unanswered = false;
            node.step(Event::Received { from: Process { name, incarnation }, message });
        }
    }
}
