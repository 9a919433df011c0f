//! Linearizable follower reads: how a member that is not the coordinator answers a read, without asking the coordinator.
//!
//! A batch is decided only with every member's vote. So when a read arrives, this member's log already holds every commit
//! that its view has acknowledged. It notes where the log ends, [confirms](crate::reads) that the view has not been
//! replaced, and waits until that much is *readable*.
//!
//! A batch is readable once the coordinator's store has applied it. Were a member to show it as soon as it is decided, a
//! client could see a commit here and then miss it at the coordinator.
//!
//! # Example
//!
//! Member `b` has voted for batch 42, and has heard that 41 is readable. A read arrives. `b` cannot tell whether 42 has been
//! acknowledged, so the read waits for the COMMIT that says that 42 is readable. It does not wait for any later batch.

use pactfs_types::Position;

use crate::context::MachineContext;
use crate::reads::ReadConfirmer;
use crate::{Effect, Epoch, Process, View};

/// It lasts for one view, which was installed on this process.
pub struct MemberReads {
    view: View,
    readable: Option<Position>,
    confirmer: ReadConfirmer,
}

impl MemberReads {
    pub fn new(view: View) -> Self {
        Self { view, readable: None, confirmer: ReadConfirmer::default() }
    }

    pub fn view(&self) -> &View {
        &self.view
    }

    /// `None` until the coordinator serves clients, which also shows that the view is active.
    pub fn readable(&self) -> Option<Position> {
        self.readable
    }

    pub fn hear_readable(&mut self, epoch: Epoch, readable: Option<Position>) {
        if epoch == self.view.epoch {
            self.readable = self.readable.max(readable);
        }
    }

    /// Returns the round that will confirm a read that arrives now.
    pub fn arrive(&mut self, promise: Epoch, cx: &mut MachineContext) -> u64 {
        self.confirmer.arrive(&self.view, promise, cx)
    }

    pub fn hear_confirmed(&mut self, from: Process, epoch: Epoch, round: u64, promise: Epoch, cx: &mut MachineContext) {
        if epoch == self.view.epoch && self.confirmer.hear(from, round, &self.view, promise, cx) {
            cx.effects.push(Effect::ConfirmedAsMember { round });
        }
    }

    pub fn tick(&mut self, promise: Epoch, cx: &mut MachineContext) {
        self.confirmer.tick(&self.view, promise, cx);
    }
}
