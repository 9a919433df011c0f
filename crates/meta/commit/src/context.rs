//! The interface of a state machine that does no I/O: the events that go in, and the effects that come out.
//!
//! [`MachineContext`] holds what all parts of one machine share: its name, its settings, the time and the effects so
//! far.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use pactfs_types::{NodeName, Position, Reign};

use crate::{Epoch, Message, Names, Process, Settings, Splice};

#[derive(Clone, Debug)]
pub enum Event {
    /// `now` is from a monotonic clock. `wall_clock` only keeps epochs high.
    Tick {
        now: Duration,
        wall_clock: Duration,
    },
    /// The connection that carries our heartbeats to this peer has opened.
    Connected(NodeName),
    Disconnected(NodeName),
    Received {
        from: Process,
        message: Message,
    },
    /// The oldest so many writes are durable.
    Written(usize),
    /// The disk is full. Every write not yet reported has been dropped.
    DiskFull,
    DiskFreed,
}

#[derive(Clone, Debug)]
pub enum Effect {
    Send {
        to: NodeName,
        message: Message,
    },
    /// To be made durable in order, and reported by [`Event::Written`].
    Write(LogWrite),
    /// The next decided batch, for the store. It is on our disk.
    Apply {
        position: Position,
        batch: Bytes,
    },
    /// We are the coordinator. All of the log, which ends at `position`, is decided.
    Lead {
        reign: Reign,
        position: Position,
        /// Unless so, living processes vouch that the log ends with a batch of the last view that there was.
        follows_a_break: bool,
    },
    /// Comes before any `Apply` of another reign's batch.
    Deposed,
    /// Reads that were told to wait for this round, or an earlier one, may be answered.
    Confirmed {
        round: u64,
    },
    /// The same for the reads of a member that is not the coordinator. Each view numbers its rounds afresh.
    ConfirmedAsMember {
        round: u64,
    },
}

#[derive(Clone, Debug)]
pub enum LogWrite {
    /// Must succeed on a full disk.
    Promise(Epoch),
    /// Must be atomic.
    Splice(Splice),
}

pub struct MachineContext {
    pub me: Process,
    pub names: Names,
    pub settings: Settings,
    /// How long this process has been awake. A pause hardly counts, so that on waking it accuses nobody.
    pub now: Duration,
    pub wall_clock: Duration,
    last_tick: Option<Duration>,
    /// When this process last missed a heartbeat's time altogether.
    pub held_up_at: Option<Duration>,
    /// By how much the last tick was late.
    pub tick_lateness: Duration,
    pub effects: Vec<Effect>,
    /// A coordinator is a member like any other, and a proposer seals like any other: they send to themselves.
    pub to_self: VecDeque<Message>,
}

impl MachineContext {
    pub fn new(me: Process, names: Names, settings: Settings) -> Self {
        let (now, wall_clock, last_tick, held_up_at, tick_lateness, effects, to_self) = Default::default();
        Self { me, names, settings, now, wall_clock, last_tick, held_up_at, tick_lateness, effects, to_self }
    }

    /// Returns how much time has passed.
    pub fn tick(&mut self, now: Duration, wall_clock: Duration) -> Duration {
        let passed = now.saturating_sub(self.last_tick.replace(now).unwrap_or(now));
        if passed > self.settings.silence / 2 {
            tracing::warn!(time = ?passed, "this process sent no heartbeats: it was paused, or short of processors");
        }
        self.tick_lateness = passed.saturating_sub(self.settings.tick);
        let longest = 2 * self.settings.heartbeat.max(self.settings.tick);
        if passed > longest {
            self.held_up_at = Some(self.now);
        }
        let passed = passed.min(longest);
        self.now += passed;
        self.wall_clock = wall_clock;
        passed
    }

    pub fn since(&self, then: Duration) -> Duration {
        self.now.saturating_sub(then)
    }

    pub fn send(&mut self, to: NodeName, message: Message) {
        if to == self.me.name {
            self.to_self.push_back(message);
        } else {
            self.effects.push(Effect::Send { to, message });
        }
    }
}
