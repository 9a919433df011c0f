//! The arbiter: a witness with no disk and no data, whose consent lets one member of a view go on without the others.

use pactfs_types::NodeName;

use crate::acceptor::{Acceptor, Install};
use crate::context::MachineContext;
use crate::detector::Detector;
use crate::message::{PeerReport, ProbeReply, SealReply};
use crate::{Effect, Epoch, Event, Message, Names, Process, Settings};

pub struct ArbiterMachine {
    cx: MachineContext,
    acceptor: Acceptor,
    detector: Detector,
}

impl ArbiterMachine {
    pub fn new(me: Process, names: Names, settings: Settings) -> Self {
        let cx = MachineContext::new(me, names, settings);
        Self { acceptor: Acceptor::new(Epoch::default()), detector: Detector::new(&cx), cx }
    }

    pub fn step(&mut self, event: Event) {
        match event {
            Event::Tick { now, wall_clock } => {
                self.cx.tick(now, wall_clock);
                self.detector.expire(&self.cx);
            }
            Event::Connected(name) => self.detector.set_connected(name, true),
            Event::Disconnected(name) => self.detector.set_connected(name, false),
            Event::Received { from, message } => self.receive(from, message),
            Event::Written(_) | Event::DiskFull | Event::DiskFreed => {}
        }
        self.detector.beat(&self.report(), &mut self.cx);
    }

    pub fn names(&self) -> &Names {
        &self.cx.names
    }

    pub fn set_names(&mut self, names: Names) {
        self.cx.names = names;
        self.detector.follow_names(&self.cx);
    }

    /// All of them are [`Effect::Send`].
    pub fn take_effects(&mut self) -> Vec<Effect> {
        std::mem::take(&mut self.cx.effects)
    }

    /// The answer to a [`Message::Confirm`], for a caller that sends it itself.
    pub fn confirmation(&self, epoch: Epoch, round: u64) -> Option<Message> {
        self.acceptor.confirmation(epoch, round)
    }

    pub fn hears(&self, name: NodeName) -> bool {
        self.detector.heard().any(|heard| heard.process.name == name)
    }

    fn report(&self) -> PeerReport {
        PeerReport {
            promise: self.acceptor.promise(),
            stuttering: self.detector.doubted(&self.cx),
            ..PeerReport::default()
        }
    }

    fn receive(&mut self, from: Process, message: Message) {
        self.detector.note_message(from, &message, &self.cx);
        match message {
            Message::Heartbeat { sequence, hears_you, report, .. } => {
                self.detector.hear(from, sequence, hears_you, *report, &self.cx);
            }
            Message::Confirm { epoch, round } => self.acceptor.confirm(from.name, epoch, round, &mut self.cx),
            Message::Probe { attempt } => {
                let answer =
                    || Box::new(ProbeReply { history: self.acceptor.history().clone(), report: self.report() });
                let answer = (!self.detector.refuses_probe(from.name, false)).then(answer);
                self.cx.send(from.name, Message::Probed { attempt, answer });
            }
            // Under any list. Were we alone in knowing a later one, nobody could learn it from us.
            Message::Seal { epoch, .. } | Message::SealUnderList { epoch, .. } => {
                if self.acceptor.seal(from.name, epoch, &mut self.cx) {
                    let reply = SealReply { history: self.acceptor.history().clone(), disk: None, tail: None };
                    self.cx.send(from.name, Message::Sealed { epoch, reply: Box::new(reply) });
                }
            }
            Message::Install { view, to, .. } => {
                match self.acceptor.judge_install(&view, to, &mut self.cx) {
                    Install::Refused => return,
                    Install::First => self.acceptor.accept(&view),
                    Install::Repeated => {}
                }
                self.cx.send(from.name, Message::Accepted { epoch: view.epoch });
            }
            Message::Active { view } => self.acceptor.hear_active(*view, &mut self.cx),
            _ => tracing::debug!(from = %from.name, "ignoring a message that is not for an arbiter"),
        }
    }
}
