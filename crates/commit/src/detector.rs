//! Who can be reached, from heartbeats that go between every pair of processes.
//!
//! We *hear* a peer while our connection to it is open and its last heartbeat is fresh. It is *reachable* if it also
//! hears us, so a one-way cut shows at both ends. Freshness is in time awake ([`Context::now`]).

use std::collections::BTreeMap;
use std::time::Duration;

use pactfs_types::NodeName;

use crate::context::Context;
use crate::message::Report;
use crate::{Epoch, Message, Process};

pub struct Detector {
    peers: BTreeMap<NodeName, Peer>,
    sequence: u64,
    next_beat: Duration,
}

#[derive(Default)]
struct Peer {
    is_connected: bool,
    /// Its last heartbeat, while that is fresh.
    heard: Option<Heard>,
    /// What our last heartbeat said: whether we heard it, and whether we led. A change is told at once.
    told: Option<(bool, bool)>,
}

pub struct Heard {
    pub process: Process,
    pub report: Report,
    /// Since when it has been heard without a break.
    pub since: Duration,
    at: Duration,
    sequence: u64,
    hears_us: bool,
}

impl Detector {
    pub fn new(cx: &Context) -> Self {
        let peers = cx.names.all().filter(|name| *name != cx.me.name).map(|name| (name, Peer::default())).collect();
        Self { peers, sequence: 0, next_beat: Duration::ZERO }
    }

    pub fn set_connected(&mut self, name: NodeName, is_connected: bool) {
        if let Some(peer) = self.peers.get_mut(&name) {
            *peer = Peer { is_connected, heard: peer.heard.take().filter(|_| is_connected), told: None };
        }
    }

    pub fn hear(&mut self, process: Process, sequence: u64, hears_us: bool, report: Report, cx: &Context) {
        let Some(peer) = self.peers.get_mut(&process.name) else { return };
        let since = match &peer.heard {
            Some(last) if last.process == process && last.sequence >= sequence => return,
            Some(last) if last.process == process && last.hears_us => last.since,
            _ => cx.now,
        };
        peer.heard = Some(Heard { process, report, since, at: cx.now, sequence, hears_us });
    }

    pub fn expire(&mut self, cx: &Context) {
        for peer in self.peers.values_mut() {
            peer.heard.take_if(|heard| cx.since(heard.at) > cx.settings.silence);
        }
    }

    /// Sends the heartbeats that are due or would be news. Returns whether they were due.
    pub fn beat(&mut self, report: &Report, cx: &mut Context) -> bool {
        let is_due = cx.now >= self.next_beat;
        if is_due {
            self.next_beat = cx.now + cx.settings.heartbeat;
        }
        self.sequence += 1;
        for (name, peer) in self.peers.iter_mut().filter(|(_, peer)| peer.is_connected) {
            let hears_you = peer.heard.is_some();
            let telling = Some((hears_you, report.is_leading));
            if std::mem::replace(&mut peer.told, telling) != telling || is_due {
                let report = Box::new(report.clone());
                cx.send(*name, Message::Heartbeat { sequence: self.sequence, hears_you, report });
            }
        }
        is_due
    }

    pub fn heard(&self) -> impl Iterator<Item = &Heard> + Clone {
        self.peers.values().filter(|peer| peer.is_connected).filter_map(|peer| peer.heard.as_ref())
    }

    pub fn reachable(&self) -> impl Iterator<Item = &Heard> + Clone {
        self.heard().filter(|heard| heard.hears_us)
    }

    pub fn reach(&self, name: NodeName) -> Option<&Heard> {
        self.reachable().find(|heard| heard.process.name == name)
    }

    pub fn hears_a_leader(&self) -> bool {
        self.heard().any(|heard| heard.report.is_leading)
    }

    /// A process refuses a PROBE while it hears from a coordinator that is committing or changing the view, unless
    /// that coordinator is asking. So a node that is cut off or flapping cannot unseat a healthy view.
    pub fn refuses_probe(&self, asker: NodeName, we_lead: bool) -> bool {
        let asker_leads = self.heard().any(|heard| heard.process.name == asker && heard.report.is_leading);
        (we_lead || self.hears_a_leader()) && !asker_leads
    }

    pub fn highest_promise(&self) -> Epoch {
        self.heard().map(|heard| heard.report.promise).max().unwrap_or_default()
    }
}
