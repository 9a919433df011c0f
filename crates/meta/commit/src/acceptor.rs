//! Fencing by epoch: the part that every process plays in a view change.
//!
//! A process promises to take no part in any epoch below the highest that it has sealed for, and remembers the views
//! that were installed on it. That is all that an arbiter does. A namenode also has a log on disk, in
//! [`crate::member`].

use pactfs_types::{Incarnation, NodeName};

use crate::context::MachineContext;
use crate::view::ViewHistory;
use crate::{Epoch, Message, View};

pub struct Acceptor {
    promise: Epoch,
    /// The last view installed on this process.
    accepted: Option<Epoch>,
    history: ViewHistory,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Install {
    First,
    /// To be acknowledged, changing nothing: installing again would cut batches that we have since voted for.
    Repeated,
    Refused,
}

impl Acceptor {
    pub fn new(promise: Epoch) -> Self {
        Self { promise, accepted: None, history: ViewHistory::default() }
    }

    pub fn promise(&self) -> Epoch {
        self.promise
    }

    pub fn history(&self) -> &ViewHistory {
        &self.history
    }

    /// Raises the promise to `epoch`, or refuses and returns false.
    pub fn seal(&mut self, proposer: NodeName, epoch: Epoch, cx: &mut MachineContext) -> bool {
        if self.promise > epoch {
            cx.send(proposer, Message::Refused { promise: self.promise });
            return false;
        }
        self.promise = epoch;
        true
    }

    pub fn judge_install(&self, view: &View, to: Incarnation, cx: &mut MachineContext) -> Install {
        if to != cx.me.incarnation || self.promise != view.epoch {
            cx.send(view.coordinator, Message::Refused { promise: self.promise });
            Install::Refused
        } else if self.accepted == Some(view.epoch) {
            Install::Repeated
        } else {
            Install::First
        }
    }

    pub fn accept(&mut self, view: &View) {
        self.accepted = Some(view.epoch);
        if self.is_news(view) {
            self.history.pending.push(view.clone());
        }
    }

    pub fn hear_active(&mut self, view: View, cx: &mut MachineContext) {
        cx.send(view.coordinator, Message::HeardActive { epoch: view.epoch });
        if self.is_news(&view) {
            self.history.pending.retain(|pending| pending.epoch > view.epoch);
            self.history.active = Some(view);
        }
    }

    fn is_news(&self, view: &View) -> bool {
        self.history.active.as_ref().is_none_or(|active| view.epoch > active.epoch)
    }

    /// Silence is the refusal: the coordinator learns of a higher promise from our heartbeats.
    pub fn confirm(&self, coordinator: NodeName, epoch: Epoch, round: u64, cx: &mut MachineContext) {
        self.confirmation(epoch, round).into_iter().for_each(|answer| cx.send(coordinator, answer));
    }

    pub fn confirmation(&self, epoch: Epoch, round: u64) -> Option<Message> {
        (self.promise == epoch).then_some(Message::Confirmed { epoch, round })
    }
}
