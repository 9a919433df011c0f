//! Pushing orders: waking an idle datanode, so that it reports at once and gets them.
//!
//! A wake-up only saves time. If one is lost, the orders go with the answer to the datanode's next heartbeat.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use pactfs_types::NodeName;
use parking_lot::Mutex;
use tokio::sync::Notify;

#[derive(Default)]
pub struct Wakeups(Mutex<BTreeMap<NodeName, Arc<Wakeup>>>);

#[derive(Default)]
struct Wakeup {
    has_orders: AtomicBool,
    changed: Notify,
}

impl Wakeups {
    /// Call this after queueing an order for `datanode`.
    pub fn wake(&self, datanode: NodeName) {
        let wakeup = self.of(datanode);
        wakeup.has_orders.store(true, Ordering::SeqCst);
        wakeup.changed.notify_waiters();
    }

    /// Call this before taking the orders that are queued for `datanode`.
    pub fn clear(&self, datanode: NodeName) {
        self.of(datanode).has_orders.store(false, Ordering::SeqCst);
    }

    pub async fn woken(&self, datanode: NodeName) {
        let wakeup = self.of(datanode);
        let changed = wakeup.changed.notified();
        if !wakeup.has_orders.load(Ordering::SeqCst) {
            changed.await;
        }
    }

    fn of(&self, datanode: NodeName) -> Arc<Wakeup> {
        self.0.lock().entry(datanode).or_default().clone()
    }
}
