//! Listens to the network, so that faults can be aimed at a step of a protocol, and checks know what has happened.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use futures::channel::oneshot;
use pactfs_commit::{Epoch, Message, Process, View};
use pactfs_types::coordinator::{Execute, Grant, Held, Request, Start};
use pactfs_types::{NodeName, wire};

use crate::check::decisions::Decisions;
use crate::knobs::{COORDINATOR_SERVICE, PEER_SERVICE};
use crate::machine::{Fate, Passage};

/// A kind of message that has just been sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Moment {
    Heartbeat,
    Prepare,
    Vote,
    Commit,
    Confirm,
    Seal,
    Sealed,
    Install,
    Accepted,
    Active,
    CatchUp,
    ClientCommit,
    /// A datanode tells of copies that it has stored or deleted.
    News,
    /// Any answer of a coordinator's.
    Answer,
    BlockCall,
}

/// Picks out one kind of message, from or to one machine. Cuts alone would seldom leave, say, only ACTIVE unheard.
#[derive(Debug)]
pub struct Censor {
    pub moment: Moment,
    pub from: Option<NodeName>,
    pub to: Option<NodeName>,
    pub fate: Fate,
}

#[derive(Default)]
pub struct Wiretap {
    /// Each epoch that has been proposed, and how many were before it.
    proposals: BTreeMap<Epoch, usize>,
    /// The newest that a coordinator has announced.
    pub view: Option<View>,
    decisions: Decisions,
    trap: Option<Trap>,
    censors: Vec<Weak<Censor>>,
    /// The snapshots that clients have said their transactions hold, until someone takes them.
    pub grants: Vec<Grant>,
}

struct Trap {
    moment: Moment,
    to_skip: usize,
    sprung: oneshot::Sender<[NodeName; 2]>,
}

impl Wiretap {
    pub fn proposals(&self) -> usize {
        self.proposals.len()
    }

    /// Whether the newest active view was proposed after so many others.
    pub fn has_view_after(&self, proposals: usize) -> bool {
        self.view.as_ref().is_some_and(|view| self.proposals[&view.epoch] >= proposals)
    }

    /// Resolves, with sender and receiver, at the next such moment but `to_skip`.
    pub fn await_moment(&mut self, moment: Moment, to_skip: usize) -> oneshot::Receiver<[NodeName; 2]> {
        let (sprung, parties) = oneshot::channel();
        self.trap = Some(Trap { moment, to_skip, sprung });
        parties
    }

    /// It works until the result is dropped.
    pub fn appoint(&mut self, censor: Censor) -> Arc<Censor> {
        let censor = Arc::new(censor);
        self.censors.retain(|censor| censor.strong_count() > 0);
        self.censors.push(Arc::downgrade(&censor));
        censor
    }

    /// Fails if the protocol has.
    pub fn hear(&mut self, passage: &Passage<'_>) -> Result<Fate, String> {
        let moment = match passage.service {
            PEER_SERVICE if passage.frame.call == 0 => {
                let (incarnation, message) = wire::decode(&passage.frame.head).expect("peers send messages");
                self.decisions.hear(Process { name: passage.from, incarnation }, &message)?;
                self.hear_peer(message)
            }
            PEER_SERVICE => Some(Moment::CatchUp),
            COORDINATOR_SERVICE if passage.is_answer => Some(Moment::Answer),
            COORDINATOR_SERVICE => hear_request(&passage.frame.head, &mut self.grants),
            _ => Some(Moment::BlockCall),
        };
        match self.trap.take_if(|trap| Some(trap.moment) == moment) {
            Some(Trap { to_skip: 0, sprung, .. }) => _ = sprung.send([passage.from, passage.to]),
            Some(trap) => self.trap = Some(Trap { to_skip: trap.to_skip - 1, ..trap }),
            None => {}
        }
        let objects = |censor: &Arc<Censor>| {
            let is_party = |party: Option<NodeName>, name| party.is_none_or(|party| party == name);
            Some(censor.moment) == moment && is_party(censor.from, passage.from) && is_party(censor.to, passage.to)
        };
        Ok(self.censors.iter().filter_map(Weak::upgrade).find(objects).map_or(Fate::Unharmed, |censor| censor.fate))
    }

    fn hear_peer(&mut self, message: Message) -> Option<Moment> {
        Some(match message {
            Message::Heartbeat { .. } => Moment::Heartbeat,
            Message::Commit { .. } => Moment::Commit,
            Message::Prepare { .. } => Moment::Prepare,
            Message::Yes { .. } => Moment::Vote,
            Message::Confirm { .. } => Moment::Confirm,
            Message::Seal { epoch, .. } => {
                let before = self.proposals();
                self.proposals.entry(epoch).or_insert(before);
                Moment::Seal
            }
            Message::Sealed { .. } => Moment::Sealed,
            Message::Install { .. } => Moment::Install,
            Message::Accepted { .. } => Moment::Accepted,
            Message::Active { view } => {
                self.view = self.view.take().filter(|known| known.epoch > view.epoch).or(Some(*view));
                Moment::Active
            }
            _ => return None,
        })
    }
}

fn hear_request(head: &[u8], grants: &mut Vec<Grant>) -> Option<Moment> {
    match wire::decode(head).expect("clients send requests") {
        Request::Execute(Execute { start, commit, .. }) => {
            if let Start::Granted(grant) = start {
                grants.push(grant.claim);
            }
            commit.then_some(Moment::ClientCommit)
        }
        Request::Renew(renewal) => {
            for (_, held) in renewal.open {
                if let Held::Snapshot(grant) = held {
                    grants.push(grant.claim);
                }
            }
            None
        }
        Request::Report(report) if !(report.news.stored.is_empty() && report.news.deleted.is_empty()) => {
            Some(Moment::News)
        }
        _ => None,
    }
}
