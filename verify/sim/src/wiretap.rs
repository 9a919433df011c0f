//! A tap on the simulated network, so that faults can be aimed at one step of a protocol and checks can see every
//! message.

use std::collections::BTreeMap;
use std::hash::BuildHasher;
use std::sync::{Arc, Weak};

use futures::channel::oneshot;
use pactfs_commit::{Epoch, Message, Process, View};
use pactfs_job_api::protocol;
use pactfs_types::coordinator::{Execute, Grant, Held, Refusal, Request, Response, Start};
use pactfs_types::{Formats, NodeName};
use rustc_hash::FxBuildHasher;

use crate::check::decisions::Decisions;
use crate::dice::Dice;
use crate::knobs::{COORDINATOR_SERVICE, PEER_SERVICE, SCHEDULER_SERVICE, SHUFFLE_SERVICE};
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
    /// A worker tells of its attempts.
    Report,
    /// Any message of a scheduler's.
    Orders,
    /// A request or an answer between workers.
    Fetch,
    /// A reduce wants runs saved, or their holder has saved them.
    Saving,
}

/// Picks out one kind of message, from or to one machine. Cuts alone would seldom leave, say, only ACTIVE unheard.
#[derive(Debug)]
pub struct Censor {
    pub moment: Moment,
    pub from: Option<NodeName>,
    pub to: Option<NodeName>,
    pub fate: Fate,
}

type Observer = Box<dyn FnMut(&Passage<'_>, Option<Moment>) + Send>;

#[derive(Default)]
pub struct Wiretap {
    /// Each epoch that has been proposed, and how many were before it.
    proposals: BTreeMap<Epoch, usize>,
    /// The newest that a coordinator has announced.
    pub view: Option<View>,
    decisions: Decisions,
    trap: Option<Trap>,
    /// Is called as each message sets out. Unlike a task that awaits a moment, it acts before any other is sent.
    pub observer: Option<Observer>,
    censors: Vec<Weak<Censor>>,
    /// The chance that a step of a view change fails between two processes.
    pub sabotage_percent: usize,
    /// The snapshots that clients have said their transactions hold, until someone takes them.
    pub grants: Vec<Grant>,
    /// A datanode that has another disk, until the coordinator must know that its old receipts are void.
    pub replaced_disk: Option<NodeName>,
    /// Nobody need ever notice that.
    pub has_a_datanode_rotted: bool,
    /// How many answers have ordered a datanode to probe its disk.
    pub probes_ordered: usize,
    is_rolled_back: bool,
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

    pub fn forget_history(&mut self) {
        let decisions = std::mem::take(&mut self.decisions).after_rollback();
        *self = Self {
            decisions,
            is_rolled_back: true,
            has_a_datanode_rotted: self.has_a_datanode_rotted,
            ..Self::default()
        };
    }

    /// Whether the newest active view was proposed after so many others.
    pub fn has_view_after(&self, proposals: usize) -> bool {
        self.view.as_ref().is_some_and(|view| self.proposals[&view.epoch] >= proposals)
    }

    /// Whether the coordinator may rightly be counting on a copy that is gone.
    pub fn may_hide_a_loss(&self) -> bool {
        self.replaced_disk.is_some() || self.has_a_datanode_rotted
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
        let (moment, epoch) = match passage.service {
            // Someone asks an arbiter where the namenodes are.
            PEER_SERVICE if ![passage.from, passage.to].iter().any(|it| it.starts_with("nn")) => (None, None),
            PEER_SERVICE
                if passage.frame.call == 0 || [passage.from, passage.to].iter().any(|it| it.starts_with("arb")) =>
            {
                self.hear_peer(passage)?
            }
            PEER_SERVICE => (Some(Moment::CatchUp), None),
            _ if passage.frame.withdrawn().is_some() => (None, None),
            COORDINATOR_SERVICE if passage.is_answer => (Some(self.hear_answer(passage)?), None),
            COORDINATOR_SERVICE => (self.hear_request(passage), None),
            SCHEDULER_SERVICE if passage.is_answer => (Some(Moment::Orders), None),
            SCHEDULER_SERVICE => (hear_worker(passage), None),
            SHUFFLE_SERVICE => (Some(Moment::Fetch), None),
            _ => (Some(Moment::BlockCall), None),
        };
        self.observer.iter_mut().for_each(|observer| observer(passage, moment));
        let Some(moment) = moment else { return Ok(Fate::Unharmed) };
        match self.trap.take_if(|trap| trap.moment == moment) {
            Some(Trap { to_skip: 0, sprung, .. }) => _ = sprung.send([passage.from, passage.to]),
            Some(trap) => self.trap = Some(Trap { to_skip: trap.to_skip - 1, ..trap }),
            None => {}
        }
        let objects = |censor: &Arc<Censor>| {
            let is_party = |party: Option<NodeName>, name| party.is_none_or(|party| party == name);
            censor.moment == moment && is_party(censor.from, passage.from) && is_party(censor.to, passage.to)
        };
        Ok(match (self.censors.iter().filter_map(Weak::upgrade).find(objects), epoch) {
            (Some(censor), _) => censor.fate,
            (None, Some(epoch)) => self.sabotage(passage, moment, epoch),
            (None, None) => Fate::Unharmed,
        })
    }

    /// The same message meets the same fate each time, so repeating it does not help and the view change stays half done.
    fn sabotage(&self, passage: &Passage<'_>, moment: Moment, epoch: Epoch) -> Fate {
        let dice = Dice::new(FxBuildHasher.hash_one((passage.from, passage.to, moment as u8, epoch.counter)));
        let percent = self.sabotage_percent * if moment == Moment::Active { 4 } else { 1 };
        match (dice.percent(percent), dice.percent(50)) {
            (false, _) => Fate::Unharmed,
            (true, true) => Fate::Lost,
            (true, false) => Fate::HeldFor(dice.millis(200..=4000)),
        }
    }

    /// For a step of a view change, also the epoch.
    fn hear_peer(&mut self, passage: &Passage<'_>) -> Result<(Option<Moment>, Option<Epoch>), String> {
        let (incarnation, message) = Formats::KNOWN.newest.decode(&passage.frame.head).expect("peers send messages");
        self.decisions.hear(Process { name: passage.from, incarnation }, &message)?;
        let (moment, epoch) = match message {
            Message::Heartbeat { .. } => (Moment::Heartbeat, None),
            Message::Prepare { .. } => (Moment::Prepare, None),
            Message::Yes { .. } => (Moment::Vote, None),
            Message::Commit { .. } => (Moment::Commit, None),
            Message::Confirm { .. } => (Moment::Confirm, None),
            Message::Seal { epoch, .. } | Message::SealUnderList { epoch, .. } => {
                let before = self.proposals();
                self.proposals.entry(epoch).or_insert(before);
                (Moment::Seal, Some(epoch))
            }
            Message::Sealed { epoch, .. } => (Moment::Sealed, Some(epoch)),
            Message::Install { view, .. } => (Moment::Install, Some(view.epoch)),
            Message::Accepted { epoch } => (Moment::Accepted, Some(epoch)),
            Message::Active { view } => {
                let epoch = view.epoch;
                self.view = self.view.take().filter(|known| known.epoch > epoch).or(Some(*view));
                (Moment::Active, Some(epoch))
            }
            _ => return Ok((None, None)),
        };
        Ok((Some(moment), epoch))
    }

    fn hear_answer(&mut self, passage: &Passage<'_>) -> Result<Moment, String> {
        let answer: Result<Response, Refusal> =
            Formats::KNOWN.newest.decode(&passage.frame.head).expect("namenodes send answers");
        match answer {
            Ok(Response::Orders(orders)) if orders.is_rolled_back && !self.is_rolled_back => {
                Err(format!("a false alarm: {} tells {} of a rollback", passage.from, passage.to))
            }
            Ok(Response::Orders(orders)) => {
                self.probes_ordered += usize::from(orders.probe.is_some());
                Ok(Moment::Answer)
            }
            _ => Ok(Moment::Answer),
        }
    }

    fn hear_request(&mut self, passage: &Passage<'_>) -> Option<Moment> {
        match Formats::KNOWN.newest.decode(&passage.frame.head).expect("clients send requests") {
            Request::Execute(Execute { start, commit, .. }) => {
                if let Start::Granted(grant) = start {
                    self.grants.push(grant.claim);
                }
                commit.then_some(Moment::ClientCommit)
            }
            Request::Renew(renewal) => {
                for (_, held) in renewal.open {
                    if let Held::Snapshot(grant) = held {
                        self.grants.push(grant.claim);
                    }
                }
                None
            }
            Request::Report(report) => {
                // Only a datanode whose new incarnation is on record is asked to check its copies.
                self.replaced_disk.take_if(|datanode| *datanode == passage.from && report.news.checked.is_some());
                (!report.news.stored.is_empty() || !report.news.deleted.is_empty()).then_some(Moment::News)
            }
            _ => None,
        }
    }
}

fn hear_worker(passage: &Passage<'_>) -> Option<Moment> {
    if pactfs_net::is_of_stream(passage.frame) {
        let report: protocol::Report = Formats::KNOWN.newest.decode(&passage.frame.head).expect("workers send reports");
        return (!report.news.updates.is_empty()).then_some(Moment::Report);
    }
    match Formats::KNOWN.newest.decode(&passage.frame.head).expect("schedulers are sent requests") {
        protocol::Request::WantSaved { .. } | protocol::Request::Saved { .. } => Some(Moment::Saving),
        _ => None,
    }
}
