//! Waiting out an outage, for callers whose work is too dear to give up: their timeouts do not run while the whole
//! cluster is without a coordinator.
//!
//! A caller that hears nothing cannot tell an outage from being cut off, and in that case its work is better begun again
//! elsewhere. So it needs a second opinion. A worker has its scheduler's, which answers only while it reaches a
//! coordinator itself.

use std::sync::Arc;

use pactfs_host::Instant;
use parking_lot::Mutex;

/// Since when a coordinator is known to have been serving others. Clones share it, and it begins in an outage.
#[derive(Clone, Debug, Default)]
pub struct Outages(Arc<Mutex<Option<Instant>>>);

impl Outages {
    pub fn begin(&self) {
        *self.0.lock() = None;
    }

    pub fn end(&self, now: Instant) {
        self.0.lock().get_or_insert(now);
    }

    /// The last moment at which there may have been one.
    pub(crate) fn latest(&self, now: Instant) -> Instant {
        self.0.lock().unwrap_or(now)
    }
}
