//! A bound on the memory that one user's connections to a port hold together.
//!
//! Each connection has bounds of its own, but a user may open any number. The one that would take its user past the
//! bound is closed, which our clients ride out like any other broken connection. Nodes and administrators are not counted.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use pactfs_types::{Identity, Role};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

const USER_BYTES_MAX: usize = 1 << 30;

#[derive(Default)]
pub(crate) struct Shares(Mutex<FxHashMap<String, ResourceShare>>);

/// What one user holds. The default counts nothing.
#[derive(Clone, Default)]
pub(crate) struct ResourceShare(Option<Arc<AtomicUsize>>);

/// A part of a share, until it is dropped.
pub(crate) struct Held {
    share: ResourceShare,
    bytes: usize,
}

impl Shares {
    pub fn of(&self, peer: &Identity) -> ResourceShare {
        match peer.role {
            Role::User => {
                self.0.lock().entry(peer.name.clone()).or_insert_with(|| ResourceShare(Some(Arc::default()))).clone()
            }
            _ => ResourceShare::default(),
        }
    }
}

impl ResourceShare {
    /// Gives nothing if the user holds too much already.
    pub fn hold(&self, bytes: usize) -> Option<Held> {
        let before = self.0.as_ref().map_or(0, |total| total.fetch_add(bytes, Ordering::Relaxed));
        let held = Held { share: self.clone(), bytes };
        (self.0.is_none() || before + bytes <= USER_BYTES_MAX).then_some(held)
    }
}

impl Drop for Held {
    fn drop(&mut self) {
        if let Some(total) = &self.share.0 {
            total.fetch_sub(self.bytes, Ordering::Relaxed);
        }
    }
}
