//! A heartbeat failure detector, which tells which processes can be reached. Heartbeats go between every pair.
//!
//! We *hear* a peer from its first heartbeat, for as long as our connection to it is open and it does not fall silent.
//! Any message breaks a silence: a member that is voting is alive, whatever holds up its heartbeats. A peer is
//! *reachable* if it also hears us, so a one-way cut shows at both ends. Silence is in time awake ([`MachineContext::now`]).
//!
//! After a [shorter silence](crate::jitter) a peer is a *suspect*. It is given up at once if everyone else misses it too.

use std::collections::BTreeMap;
use std::time::Duration;

use pactfs_types::{NodeName, Position};

use crate::context::MachineContext;
use crate::jitter::{Jitter, PeerJitter};
use crate::message::{DiskReport, Fitness, PeerReport};
use crate::packet_loss::Pauses;
use crate::{Epoch, Message, Process};

pub struct Detector {
    peers: BTreeMap<NodeName, PeerLink>,
    jitter: Jitter,
    sequence: u64,
    next_beat: Duration,
}

#[derive(Default)]
struct PeerLink {
    is_connected: bool,
    /// Its last heartbeat, until it falls silent.
    heard: Option<Heard>,
    /// What it last said of its disk, however long ago.
    disk: Option<DiskReport>,
    /// What our last heartbeat said: whether we heard it, whether we led, and how many we doubted. A change is told at once.
    told: Option<(bool, bool, usize)>,
    pauses: Pauses,
    jitter: PeerJitter,
    /// Until then, others may still need our word that it is silent.
    missed_until: Duration,
}

pub struct Heard {
    pub process: Process,
    pub report: PeerReport,
    /// Since when it has been heard without a break.
    pub since: Duration,
    /// When its last message of any kind came.
    at: Duration,
    sequence: u64,
    hears_us: bool,
    is_suspect: bool,
}

impl Detector {
    pub fn new(cx: &MachineContext) -> Self {
        let peers = cx.names.all().filter(|name| *name != cx.me.name).map(|name| (name, PeerLink::default())).collect();
        Self { peers, jitter: Jitter::default(), sequence: 0, next_beat: Duration::ZERO }
    }

    /// The list of namenodes has changed.
    pub fn follow_names(&mut self, cx: &MachineContext) {
        let others = cx.names.all().filter(|name| *name != cx.me.name);
        self.peers = others.map(|name| (name, self.peers.remove(&name).unwrap_or_default())).collect();
    }

    pub fn set_connected(&mut self, name: NodeName, is_connected: bool) {
        if let Some(peer) = self.peers.get_mut(&name) {
            (peer.is_connected, peer.told, peer.pauses) = (is_connected, None, Pauses::default());
            if peer.heard.take_if(|_| !is_connected).is_some() {
                tracing::info!(peer = %name, "lost touch: our connection to it has closed");
            }
        }
    }

    pub fn hear(&mut self, process: Process, sequence: u64, hears_us: bool, report: PeerReport, cx: &MachineContext) {
        let Some(peer) = self.peers.get_mut(&process.name) else { return };
        let since = match &peer.heard {
            Some(last) if last.process == process && last.sequence >= sequence => return,
            // After a cut, the last words of a process that has died may come in among its successor's.
            Some(last) if last.process != process && cx.since(last.at) <= cx.settings.silence / 2 => return,
            Some(last) if last.process == process && last.hears_us => {
                if !hears_us {
                    tracing::info!(peer = %process.name, "lost touch: it no longer hears us");
                }
                last.since
            }
            _ => cx.now,
        };
        peer.disk = report.disk;
        peer.heard = Some(Heard { process, report, since, at: cx.now, sequence, hears_us, is_suspect: false });
        peer.missed_until = Duration::ZERO;
    }

    /// As if it had never spoken.
    pub fn forget(&mut self, name: NodeName) {
        if let Some(peer) = self.peers.get_mut(&name) {
            (peer.heard, peer.disk, peer.pauses) = (None, None, Pauses::default());
        }
    }

    pub fn note_message(&mut self, from: Process, message: &Message, cx: &MachineContext) {
        let Some(peer) = self.peers.get_mut(&from.name) else { return };
        if let Some(heard) = peer.heard.as_mut().filter(|heard| heard.process == from) {
            (heard.at, heard.is_suspect) = (cx.now, false);
        }
        if let Message::Heartbeat { is_express: true, .. } = message {
            self.jitter.note_heartbeat(&mut peer.jitter, peer.pauses.note_heartbeat(cx), cx);
        }
    }

    pub fn expire(&mut self, cx: &MachineContext) {
        self.jitter.note_tick(self.peers.values_mut().map(|peer| &mut peer.jitter), cx);
        for peer in self.peers.values_mut() {
            let limit = self.jitter.silence_limit(&peer.jitter, cx);
            peer.pauses.tick(cx);
            peer.heard.iter_mut().for_each(|heard| heard.is_suspect = cx.since(heard.at) > limit);
        }
        let is_lost = |heard: &&Heard| cx.since(heard.at) > cx.settings.silence || self.is_missed_by_all(heard);
        let suspects = self.peers.values().filter_map(|peer| peer.heard.as_ref()).filter(|heard| heard.is_suspect);
        let lost = Vec::from_iter(suspects.filter(is_lost).map(|heard| heard.process.name));
        for (name, peer) in &mut self.peers {
            if let Some(heard) = peer.heard.take_if(|_| lost.contains(name)) {
                tracing::info!(peer = %name, silence = ?cx.since(heard.at), "lost touch: it has fallen silent");
                peer.missed_until = heard.at + cx.settings.silence;
            }
        }
    }

    /// One bad link does not show that a peer is gone. Arbiters have no links to one another.
    fn is_missed_by_all(&self, suspect: &Heard) -> bool {
        let can_tell = |other: &&Heard| !other.is_suspect && other.report.disk.or(suspect.report.disk).is_some();
        let mut others = self.heard().filter(can_tell).peekable();
        others.peek().is_some() && others.all(|other| other.report.stuttering.contains(&suspect.process.name))
    }

    /// Sends the heartbeats that are due or would be news. Returns whether they were due.
    pub fn beat(&mut self, report: &PeerReport, cx: &mut MachineContext) -> bool {
        let is_due = cx.now >= self.next_beat;
        if is_due {
            self.next_beat = cx.now + cx.settings.heartbeat;
        }
        self.sequence += 1;
        for (name, peer) in self.peers.iter_mut().filter(|(_, peer)| peer.is_connected) {
            let hears_you = peer.heard.is_some();
            let telling = Some((hears_you, report.is_leading, report.stuttering.len()));
            if std::mem::replace(&mut peer.told, telling) != telling || is_due {
                let report = Box::new(report.clone());
                cx.send(*name, Message::Heartbeat { sequence: self.sequence, hears_you, is_express: false, report });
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

    /// Why `process` cannot be reached, if it cannot.
    pub fn absence_of(&self, process: Process) -> Option<&'static str> {
        match self.peers.get(&process.name).filter(|peer| peer.is_connected).map(|peer| &peer.heard) {
            None => Some("is not connected"),
            Some(None) => Some("is silent"),
            Some(Some(heard)) if heard.process != process => Some("has restarted"),
            Some(Some(heard)) => (!heard.hears_us).then_some("does not hear us"),
        }
    }

    pub fn stuttering(&self, cx: &MachineContext) -> Vec<NodeName> {
        self.peers.iter().filter(|(_, peer)| peer.pauses.stutters(cx)).map(|(name, _)| *name).collect()
    }

    /// For [`PeerReport::stuttering`].
    pub fn doubted(&self, cx: &MachineContext) -> Vec<NodeName> {
        let is_missed =
            |peer: &PeerLink| peer.heard.as_ref().map_or(cx.now < peer.missed_until, |heard| heard.is_suspect);
        self.peers
            .iter()
            .filter(|(_, peer)| peer.pauses.stutters(cx) || is_missed(peer))
            .map(|(name, _)| *name)
            .collect()
    }

    pub fn is_falling_silent(&self, name: NodeName, cx: &MachineContext) -> bool {
        let is_quiet = |heard: &Heard| cx.since(heard.at) > cx.settings.silence / 2;
        self.peers.get(&name).is_some_and(|peer| peer.heard.as_ref().is_none_or(is_quiet))
    }

    pub fn last_decided_by(&self, name: NodeName) -> Option<Position> {
        Some(self.peers.get(&name)?.disk?.standing.decided.position)
    }

    /// How many of the namenodes that we are connected to were fit when they last said.
    pub fn last_said_fit(&self) -> usize {
        let disks = self.peers.values().filter(|peer| peer.is_connected).filter_map(|peer| peer.disk);
        disks.filter(|disk| disk.fitness == Fitness::Fit).count()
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
