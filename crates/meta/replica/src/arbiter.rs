//! The arbiter process. It has no disk, so after a restart it is simply another process.

use std::io;
use std::sync::Arc;

use pactfs_commit::{Effect, Event, Message, Names};
use pactfs_host::{Frame, Host, Listener, Network, Task};
use pactfs_types::{Incarnation, NodeName, Role, wire};
use parking_lot::Mutex;

use crate::Config;
use crate::peers::{Links, Node, Peers};

/// Runs until dropped.
pub struct Arbiter {
    linked: Arc<Linked>,
    namenodes: Vec<NodeName>,
    _tasks: Vec<Task>,
}

struct Linked {
    arbiter: Mutex<pactfs_commit::ArbiterMachine>,
    links: Links,
    incarnation: Incarnation,
}

impl Arbiter {
    pub fn start(
        host: Host,
        network: Arc<dyn Network>,
        listener: Box<dyn Listener>,
        config: Config,
    ) -> io::Result<Self> {
        let peers = Peers::new(&host, network, Role::Arbiter, &config)?;
        let arbiter =
            Mutex::new(pactfs_commit::ArbiterMachine::new(peers.me, Names::of(&config.roster), config.settings));
        let (links, dialers) = peers.links();
        let linked = Arc::new(Linked { arbiter, links, incarnation: peers.me.incarnation });
        let namenodes = config.roster.namenodes.iter().map(|namenode| namenode.name).collect();
        Ok(Self { _tasks: peers.run(listener, dialers, &linked), linked, namenodes })
    }

    pub fn namenodes_heard(&self) -> usize {
        self.namenodes.iter().filter(|&&namenode| self.linked.hears(namenode)).count()
    }
}

impl Node for Linked {
    type Inbound = ();

    fn step(&self, event: Event) {
        let mut arbiter = self.arbiter.lock();
        arbiter.step(event);
        for effect in arbiter.take_effects() {
            let Effect::Send { to, message } = effect else { unreachable!("an arbiter only sends") };
            self.links.send(to, message);
        }
    }

    fn hears(&self, peer: NodeName) -> bool {
        self.arbiter.lock().hears(peer)
    }

    /// The other end of a [shortcut](crate::shortcut).
    async fn answer(self: &Arc<Self>, _: &mut (), question: Frame) -> Option<Frame> {
        let (_, Message::Confirm { epoch, round }): (Incarnation, _) = wire::decode(&question.head).ok()? else {
            return None;
        };
        let answer = self.arbiter.lock().confirmation(epoch, round)?;
        Some(Frame { call: question.call, head: wire::encode(&(self.incarnation, answer)), ..Frame::default() })
    }
}
