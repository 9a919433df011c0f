//! Readers that are in a lock's way.
//!
//! All the descriptors of a node share its pages, and a cached read sends no request. So a reload cannot spare a reader that
//! has asked for no lock. Such a reader *holds* its version, and a lock that would change its bytes waits.
//!
//! Processes that open several files, and lock each only when they need it, would then deadlock. So within a cycle of waits a
//! holder that may write is *overtaken*: its writes, `fsync` and `close` fail until it has taken a lock.

use std::sync::Arc;

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::Notify;

use crate::nodes::Node;
use crate::opener::{Opener, Stance};
use crate::state::State;

#[derive(Default)]
pub struct Holding {
    /// By request: a process, and the node for whose holders it waits.
    waits: Mutex<FxHashMap<u64, (u32, Arc<Node>)>>,
    /// A holder has closed its file or has asked for a lock, or a wait has begun or ended.
    pub changed: Notify,
}

struct Wait<'a>(&'a Holding, u64);

impl Drop for Wait<'_> {
    fn drop(&mut self) {
        self.0.waits.lock().remove(&self.1);
        self.0.changed.notify_waiters();
    }
}

impl State {
    pub fn version_holder(&self) -> Option<&Opener> {
        self.files.iter().find(|file| file.holds_version())
    }

    /// Returns false, and overtakes none, unless every holder may write and belongs to one of these processes.
    fn overtake(&mut self, waiters: &[u32]) -> bool {
        let holders = Vec::from_iter(self.files.iter_mut().filter(|file| file.holds_version()));
        let may = holders.iter().all(|file| file.access.write && file.process.is_some_and(|it| waiters.contains(&it)));
        if may {
            holders.into_iter().for_each(|file| file.stance = Stance::Overtaken);
        }
        may
    }
}

impl Holding {
    /// The other processes that wait for this one, directly or not.
    pub fn waiters_for(&self, process: u32) -> Vec<u32> {
        let (mut waits, mut awaited) = (Vec::from_iter(self.waits.lock().values().cloned()), vec![process]);
        loop {
            waits.retain(|(waiter, _)| !awaited.contains(waiter));
            let is_awaited =
                |file: &Opener| file.holds_version() && file.process.is_some_and(|it| awaited.contains(&it));
            match waits.iter().find(|(_, node)| node.state.lock().files.iter().any(is_awaited)) {
                Some((waiter, _)) => awaited.push(*waiter),
                None => return awaited.split_off(1),
            }
        }
    }

    /// Resolves when no holder of the node is in the way of `process`. `number` must be unique.
    pub async fn freed(&self, node: &Arc<Node>, process: u32, number: u64) {
        self.waits.lock().insert(number, (process, node.clone()));
        let _wait = Wait(self, number);
        self.changed.notify_waiters();
        loop {
            let (changed, waiters) = (self.changed.notified(), self.waiters_for(process));
            if node.state.lock().overtake(&waiters) {
                return;
            }
            changed.await;
        }
    }
}
