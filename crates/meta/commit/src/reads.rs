//! Linearizable reads without leases: before it answers, a namenode confirms that its view has not been replaced.
//!
//! Any group that [covers](crate::cover) our view holds its arbiter and a member, or else every member. So if the arbiter, or
//! every member, still has our epoch as its promise after a read has arrived, and so do we, then no later view had
//! committed anything by the time of that read. No clock is involved.
//!
//! Confirmations are batched. One round of questions is in flight at a time, and all reads that arrive meanwhile share
//! the next. Only the arbiter is asked, unless it has been late.

use std::time::Duration;

use crate::context::MachineContext;
use crate::{Epoch, Message, Process, View};

#[derive(Default)]
pub struct ReadConfirmer {
    /// The last round that was begun.
    round: u64,
    asking: Option<Asking>,
    /// A read has arrived since `round` began.
    wants_another: bool,
    /// The last round that the arbiter let slip, until it answers that or a later one.
    arbiter_late_for: Option<u64>,
}

struct Asking {
    asked_at: Duration,
    has_asked_members: bool,
    agreed: Vec<Process>,
}

fn is_confirmed(view: &View, agreed: &[Process]) -> bool {
    view.arbiter.is_some_and(|arbiter| agreed.contains(&arbiter))
        || view.members.iter().all(|member| agreed.contains(member))
}

impl ReadConfirmer {
    /// Returns the round that will confirm a read that arrives now.
    pub fn arrive(&mut self, view: &View, promise: Epoch, cx: &mut MachineContext) -> u64 {
        let round = self.round + 1;
        self.wants_another = true;
        if self.asking.is_none() {
            self.begin_round(view, promise, cx);
        }
        round
    }

    fn begin_round(&mut self, view: &View, promise: Epoch, cx: &mut MachineContext) {
        self.round += 1;
        self.wants_another = false;
        self.asking = Some(Asking { asked_at: cx.now, has_asked_members: false, agreed: Vec::new() });
        self.ask(view, promise, cx);
    }

    fn ask(&mut self, view: &View, promise: Epoch, cx: &mut MachineContext) {
        // Once we have sealed, the arbiter's word is not enough: the members may have gone on without it.
        let Some(asking) = self.asking.as_mut().filter(|_| promise == view.epoch) else { return };
        asking.asked_at = cx.now;
        asking.has_asked_members = view.arbiter.is_none() || self.arbiter_late_for.is_some();
        for process in view.arbiter.iter().chain(view.members.iter().filter(|_| asking.has_asked_members)) {
            cx.send(process.name, Message::Confirm { epoch: view.epoch, round: self.round });
        }
    }

    /// `from` has answered a question asked in `view`. Returns whether that has confirmed `round`.
    pub fn hear(&mut self, from: Process, round: u64, view: &View, promise: Epoch, cx: &mut MachineContext) -> bool {
        self.arbiter_late_for.take_if(|late_for| view.arbiter == Some(from) && round >= *late_for);
        let Some(asking) = self.asking.as_mut().filter(|asking| round == self.round && !asking.agreed.contains(&from))
        else {
            return false;
        };
        asking.agreed.push(from);
        if !is_confirmed(view, &asking.agreed) {
            return false;
        }
        self.asking = None;
        if self.wants_another {
            self.begin_round(view, promise, cx);
        }
        true
    }

    pub fn tick(&mut self, view: &View, promise: Epoch, cx: &mut MachineContext) {
        let Some(asking) = &self.asking else { return };
        // `now` moves only at ticks, so a question asked a moment ago can look one tick old.
        let patience = if asking.has_asked_members { cx.settings.resend } else { 2 * cx.settings.tick };
        if cx.since(asking.asked_at) >= patience {
            self.arbiter_late_for = Some(self.round);
            self.ask(view, promise, cx);
        }
    }

    /// Answers given in the last view say nothing about this one.
    pub fn enter(&mut self, view: &View, cx: &mut MachineContext) {
        self.arbiter_late_for = None;
        if self.asking.is_some() {
            self.begin_round(view, view.epoch, cx);
        }
    }
}
