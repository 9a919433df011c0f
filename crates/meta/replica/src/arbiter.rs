//! The arbiter process. It has no disk, so after a restart it is simply another process.

use std::io;
use std::sync::Arc;

use pactfs_commit::{Effect, Event, Message};
use pactfs_host::{Frame, Host, Listener, Network, Task};
use pactfs_net::KnownNamenodes;
use pactfs_types::{Incarnation, NodeName, Role, wire};
use parking_lot::Mutex;

use crate::Config;
use crate::peers::{Node, Peers};

/// Runs until dropped.
pub struct Arbiter {
    linked: Arc<Linked>,
    _tasks: Vec<Task>,
}

struct Linked {
    arbiter: Mutex<pactfs_commit::ArbiterMachine>,
    peers: Arc<Peers>,
}

impl Arbiter {
    pub fn start(
        host: Host,
        network: Arc<dyn Network>,
        listener: Box<dyn Listener>,
        config: Config,
    ) -> io::Result<Self> {
        let peers = Peers::new(&host, network, Role::Arbiter, &config)?;
        let arbiter = Mutex::new(pactfs_commit::ArbiterMachine::new(peers.me, peers.names(), config.settings));
        let linked = Arc::new(Linked { arbiter, peers: peers.clone() });
        Ok(Self { _tasks: peers.run(listener, &linked), linked })
    }

    pub fn namenodes(&self) -> &KnownNamenodes {
        &self.linked.peers.namenodes
    }

    pub fn namenodes_heard(&self) -> usize {
        self.namenodes().list().names().filter(|&namenode| self.linked.hears(namenode)).count()
    }
}

impl Node for Linked {
    type Inbound = ();

    fn step(&self, event: Event) {
        let mut arbiter = self.arbiter.lock();
        if arbiter.names().version != self.peers.namenodes.version() {
            arbiter.set_names(self.peers.names());
        }
        arbiter.step(event);
        for effect in arbiter.take_effects() {
            let Effect::Send { to, message } = effect else { unreachable!("an arbiter only sends") };
            self.peers.send(to, message);
        }
    }

    fn hears(&self, peer: NodeName) -> bool {
        self.arbiter.lock().hears(peer)
    }

    /// The other end of a [shortcut](crate::shortcut).
    async fn answer(self: &Arc<Self>, _: &mut (), question: Frame) -> Option<Frame> {
        if let Some(referral) = self.peers.referral(&question) {
            return Some(referral);
        }
        let (_, Message::Confirm { epoch, round }): (Incarnation, _) = wire::decode(&question.head).ok()? else {
            return None;
        };
        let answer = self.arbiter.lock().confirmation(epoch, round)?;
        Some(Frame {
            call: question.call,
            head: wire::encode(&(self.peers.me.incarnation, answer)),
            ..Frame::default()
        })
    }
}
