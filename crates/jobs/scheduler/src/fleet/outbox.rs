//! What one enrolment of a worker has yet to be sent.
//!
//! An order goes at once. The confirmation that an attempt's end was heard is a delayed acknowledgement: it waits to travel with
//! an order, or for the worker's next heartbeat. Nothing is sent twice. A worker that misses a message enrols again.

use std::collections::VecDeque;
use std::sync::Arc;

use pactfs_job_api::job::AttemptId;
use pactfs_job_api::protocol::{Assignment, Input, Order};
use pactfs_job_api::scripts::ScriptOrder;
use pactfs_types::wire;
use rustc_hash::FxHashSet;
use tokio::sync::{Mutex, Notify, OwnedMutexGuard};

const ORDERS_AT_ONCE_MAX: usize = 64;
/// Routes, scripts and lists of files can be large, and a message must fit one frame.
const BYTES_AT_ONCE: usize = 4 << 20;

#[derive(Default)]
pub(crate) struct Outbox {
    /// Locked for as long as the worker's stream is served.
    pub stream: Arc<Mutex<()>>,
    has_had_stream: bool,
    /// Notified of each order, and of the enrolment's end.
    wake: Arc<Notify>,
    orders: VecDeque<Order>,
    messages_sent: u64,
    /// The attempts whose ends have been heard, and which the worker may list again when it next enrols.
    pub heard_ends: FxHashSet<AttemptId>,
    /// Those of them that have yet to be confirmed, and the others with the number of the message that confirms each.
    unconfirmed: Vec<AttemptId>,
    confirming: VecDeque<(u64, AttemptId)>,
}

impl Outbox {
    /// Returns what wakes the stream's task, and the lock that it must hold. A second stream would lack what the first was sent.
    pub fn attach(&mut self) -> Option<(Arc<Notify>, OwnedMutexGuard<()>)> {
        if std::mem::replace(&mut self.has_had_stream, true) {
            return None;
        }
        Some((self.wake.clone(), self.stream.clone().try_lock_owned().ok()?))
    }

    /// Call it when the enrolment has ended, so that its stream does.
    pub fn close(&self) {
        self.wake.notify_one();
    }

    pub fn push(&mut self, order: Order) {
        self.orders.push_back(order);
        self.wake.notify_one();
    }

    pub fn has_orders(&self) -> bool {
        !self.orders.is_empty()
    }

    pub fn owes_confirmation(&self) -> bool {
        !self.unconfirmed.is_empty()
    }

    /// Returns whether this is the first that has been heard of that end.
    pub fn note_end(&mut self, id: AttemptId) -> bool {
        self.unconfirmed.push(id);
        self.heard_ends.insert(id)
    }

    /// The worker has had this many messages, and so has forgotten the attempts that those confirmed.
    pub fn note_received(&mut self, messages: u64) {
        while let Some(&(_, id)) = self.confirming.front().filter(|(message, _)| *message < messages) {
            self.confirming.pop_front();
            self.heard_ends.remove(&id);
        }
    }

    /// The orders and the confirmations of the next message.
    pub fn take(&mut self) -> (Vec<Order>, Vec<AttemptId>) {
        let mut bytes = 0;
        let has_room = |order: &&Order| {
            let had_room = bytes < BYTES_AT_ONCE;
            bytes += match order {
                Order::Route(_, routes) => routes.about_bytes,
                Order::Push(_, plan) => plan.about_bytes,
                Order::Save { runs, .. } => size_of_val(&runs[..]),
                Order::Run(Assignment { input: Input::Files(files), .. }) => {
                    files.iter().map(|it| it.0.as_str().len()).sum()
                }
                Order::Script(order @ ScriptOrder::Run(_)) => wire::encode(order).len(),
                _ => 0,
            };
            had_room
        };
        let count = self.orders.iter().take(ORDERS_AT_ONCE_MAX).take_while(has_room).count();
        if count < self.orders.len() {
            self.wake.notify_one();
        }
        self.confirming.extend(self.unconfirmed.iter().map(|&id| (self.messages_sent, id)));
        self.messages_sent += 1;
        (self.orders.drain(..count).collect(), std::mem::take(&mut self.unconfirmed))
    }
}
