//! Passing on what the scheduler says to the executors from before a restart, whose attempts are reported as ours.

use pactfs_job_api::job::AttemptId;
use pactfs_job_api::protocol::Order;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::mpsc;

/// Since format 3.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum ToPredecessor {
    /// The successor is enrolled, and its scheduler has heard how these attempts ended.
    Confirmed(Vec<AttemptId>),
    /// No scheduler serves it, until it next confirms something.
    Unenrolled,
    /// Only `Stop`, `Recall`, `Show`, and those about a script that has begun.
    Order(Box<Order>),
}

/// A predecessor that is this far behind hangs, and its queue is closed.
const QUEUED_MAX: usize = 1 << 16;

#[derive(Default)]
pub(crate) struct Forwarding(Mutex<Vec<mpsc::Sender<ToPredecessor>>>);

impl Forwarding {
    pub fn subscribe(&self) -> mpsc::Receiver<ToPredecessor> {
        let (sender, receiver) = mpsc::channel(QUEUED_MAX);
        self.0.lock().push(sender);
        receiver
    }

    /// Each ignores what is not about its own attempts.
    pub fn send(&self, message: &ToPredecessor) {
        self.0.lock().retain(|predecessor| predecessor.try_send(message.clone()).is_ok());
    }
}
