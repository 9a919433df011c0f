//! The source of every node's revocation list: a namenode's own store.
//!
//! The store holds only decided batches. That matters because a list never shrinks, so it must not hear of a revocation
//! that a failover could still abort.
//!
//! A restored store lacks what was revoked after its backup. Until that restore is finished, the datanodes' lists count too.

use std::collections::BTreeMap;

use pactfs_namespace::ReadView;
use pactfs_net::RevocationList;
use pactfs_store::Store;
use pactfs_types::KeyGeneration;
use pactfs_types::accounts::Revocations;
use parking_lot::Mutex;

use crate::registry;

pub(crate) struct StoredRevocations {
    pub list: RevocationList,
    store: Store,
    merged_up_to: Mutex<Option<KeyGeneration>>,
    /// By the datanode that has sent each.
    remembered: Mutex<BTreeMap<String, Revocations>>,
}

impl StoredRevocations {
    pub fn new(list: RevocationList, store: Store) -> Self {
        Self { list, store, merged_up_to: Mutex::default(), remembered: Mutex::default() }
    }

    pub fn hear_datanode(&self, name: &str, remembered: Revocations) {
        if ReadView::newest(&self.store).filesystem().is_none() || self.is_restoring() {
            self.remembered.lock().entry(name.to_owned()).or_default().merge(remembered);
        }
    }

    pub fn has_heard(&self, datanode: &str) -> bool {
        self.remembered.lock().contains_key(datanode)
    }

    /// What the datanodes remember. One that another has down as revoked may be a thief's, and has no say.
    pub fn remembered(&self) -> Revocations {
        let (lists, mut all) = (self.remembered.lock(), Revocations::default());
        let is_trusted = |name: &String| !lists.values().any(|list| list.nodes.contains_key(name));
        lists.iter().filter(|(name, _)| is_trusted(name)).for_each(|(_, list)| all.merge(list.clone()));
        all
    }

    fn is_restoring(&self) -> bool {
        pactfs_block_manager::unfinished_restore(ReadView::newest(&self.store)).is_some()
    }

    /// Adds to the list whatever has been revoked in the store. It reads two rows if that is nothing new.
    pub fn catch_up(&self) {
        if self.is_restoring() {
            self.list.merge(self.remembered());
        }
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
