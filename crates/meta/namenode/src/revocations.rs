//! The source of every node's revocation list: a namenode's own store.
//!
//! The store holds only decided batches. That matters because a list never shrinks, so it must not hear of a revocation
//! that a failover could still abort.

use pactfs_namespace::ReadView;
use pactfs_net::RevocationList;
use pactfs_store::Store;
use pactfs_types::KeyGeneration;
use parking_lot::Mutex;

use crate::registry;

pub(crate) struct StoredRevocations {
    pub list: RevocationList,
    store: Store,
    merged_up_to: Mutex<Option<KeyGeneration>>,
}

impl StoredRevocations {
    pub fn new(list: RevocationList, store: Store) -> Self {
        Self { list, store, merged_up_to: Mutex::default() }
    }

    /// Adds to the list whatever has been revoked in the store. It reads one row if that is nothing new.
    pub fn catch_up(&self) {
        let mut merged_up_to = self.merged_up_to.lock();
        let last = Some(registry::last_generation(ReadView::newest(&self.store)));
        if *merged_up_to != last {
            // The batch that wrote that row may not be whole yet.
            self.store.finish_applying();
            self.list.merge(registry::revocations(ReadView::newest(&self.store)));
            *merged_up_to = last;
        }
    }
}
