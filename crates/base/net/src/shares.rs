//! A bound on the memory that users' connections hold, by dynamic thresholds, as a switch shares its buffers among its ports.
//!
//! Each connection has bounds of its own, but a user may open any number. So all users share one budget for the process, and
//! a user's share at a port may grow only to what is then left of that. So each that fills leaves half for the next.
//! The connection that would take its user past the bound is closed, which our clients ride out like any other broken
//! connection. Nodes and administrators are not counted.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use pactfs_types::{Identity, Role};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

const USER_BYTES_MAX: usize = 1 << 30;
/// The budget is one of so many parts of the memory that the process may take.
const MEMORY_PARTS: u64 = 4;
/// So that one user can send the largest request.
const BUDGET_BYTES_MIN: usize = 256 << 20;

static ALL_USERS_BYTES: AtomicUsize = AtomicUsize::new(0);

#[derive(Default)]
pub(crate) struct Shares(Mutex<FxHashMap<String, Arc<AtomicUsize>>>);

/// What one user holds. The default counts nothing.
#[derive(Clone, Default)]
pub(crate) struct ResourceShare {
    user_bytes: Option<Arc<AtomicUsize>>,
    budget_bytes: usize,
}

/// A part of a share, until it is dropped.
pub(crate) struct Held {
    user_bytes: Option<Arc<AtomicUsize>>,
    bytes: usize,
}

impl Shares {
    pub fn of(&self, peer: &Identity) -> ResourceShare {
        if peer.role != Role::User {
            return ResourceShare::default();
        }
        ResourceShare {
            user_bytes: Some(self.0.lock().entry(peer.name.clone()).or_default().clone()),
            budget_bytes: BUDGET_BYTES_MIN.max((pactfs_host::memory_limit_bytes() / MEMORY_PARTS) as usize),
        }
    }
}

impl ResourceShare {
    /// Gives nothing if the user holds too much already.
    pub fn hold(&self, bytes: usize) -> Option<Held> {
        let held = Held { user_bytes: self.user_bytes.clone(), bytes };
        let Some(user_bytes) = &self.user_bytes else { return Some(held) };
        let [user, all] = [user_bytes, &ALL_USERS_BYTES].map(|total| total.fetch_add(bytes, Ordering::Relaxed) + bytes);
        (user <= USER_BYTES_MAX.min(self.budget_bytes.saturating_sub(all))).then_some(held)
    }
}

impl Drop for Held {
    fn drop(&mut self) {
        if let Some(user_bytes) = &self.user_bytes {
            user_bytes.fetch_sub(self.bytes, Ordering::Relaxed);
            ALL_USERS_BYTES.fetch_sub(self.bytes, Ordering::Relaxed);
        }
    }
}
