//! The source of every node's revocation list: a namenode's own store.
//!
//! The store holds only decided batches. That matters because a list never shrinks, so it must not hear of a revocation
//! that a failover could still abort.
//!
//! A restored store lacks what was revoked after its backup. Until that restore is finished, the datanodes' lists count too.
//! In a rollback, what two datanodes agree on is revoked only when an administrator accepts it. Until then this namenode
//! turns those users away, but tells no other node.

use std::collections::{BTreeMap, BTreeSet};

use pactfs_namespace::ReadView;
use pactfs_net::RevocationList;
use pactfs_store::Store;
use pactfs_types::accounts::{Revocations, check_account_name};
use pactfs_types::{Error, Identity, KeyGeneration, NodeName, Role};
use parking_lot::{Mutex, RwLock};

use crate::registry;

pub(crate) struct StoredRevocations {
    pub list: RevocationList,
    store: Store,
    merged_up_to: Mutex<Option<KeyGeneration>>,
    /// By the datanode that has sent each.
    remembered: Mutex<BTreeMap<String, Revocations>>,
    recorded: Mutex<Revocations>,
    /// What each datanode knew beyond that when it first called. A history is left only with a restart, so later news is not taken.
    unrecorded: Mutex<BTreeMap<String, Revocations>>,
    /// The users whom accepting the pending rollback would revoke.
    suspended: RwLock<BTreeSet<String>>,
}

impl StoredRevocations {
    pub fn new(list: RevocationList, store: Store) -> Self {
        let (merged_up_to, remembered, recorded, unrecorded, suspended) = Default::default();
        Self { list, store, merged_up_to, remembered, recorded, unrecorded, suspended }
    }

    /// A suspended user's newer key is refused too, since the older rows would give it the groups of the one before.
    pub fn check(&self, holder: &Identity) -> Result<(), Error> {
        if holder.role == Role::User && self.suspended.read().contains(&holder.name) {
            return Err(Error::revoked(&holder.name));
        }
        self.list.check(holder)
    }

    pub fn hear_datanode(&self, name: &str, remembered: Revocations) {
        self.unrecorded.lock().entry(name.to_owned()).or_insert_with(|| self.less_recorded(remembered.clone()));
        if ReadView::newest(&self.store).filesystem().is_none() || self.is_restoring() {
            self.remembered.lock().entry(name.to_owned()).or_default().merge(remembered);
        }
    }

    fn less_recorded(&self, mut list: Revocations) -> Revocations {
        let recorded = self.recorded.lock();
        list.users.retain(|name, it| {
            check_account_name(name).is_ok() && *it > recorded.users.get(name).copied().unwrap_or_default()
        });
        list.nodes.retain(|name, _| name.parse::<NodeName>().is_ok() && !recorded.nodes.contains_key(name));
        list
    }

    /// What the rows have yet to revoke. It takes the word of two datanodes, since one's key may be a thief's.
    pub fn unrecorded(&self) -> Revocations {
        let in_both = |ours: &BTreeMap<String, KeyGeneration>, theirs: &BTreeMap<_, _>| {
            ours.iter().filter_map(|(name, it)| Some((name.clone(), *it.min(theirs.get(name)?)))).collect()
        };
        let (mut seen, mut agreed) = (Revocations::default(), Revocations::default());
        for (name, list) in &*self.unrecorded.lock() {
            if self.list.check(&Identity::new(Role::Datanode, name)).is_ok() {
                agreed.merge(Revocations {
                    users: in_both(&list.users, &seen.users),
                    nodes: in_both(&list.nodes, &seen.nodes),
                });
                seen.merge(list.clone());
            }
        }
        self.less_recorded(agreed)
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
        let is_rolled_back = pactfs_block_manager::is_rollback_pending(ReadView::newest(&self.store));
        let suspended = if is_rolled_back { self.unrecorded().users.into_keys().collect() } else { BTreeSet::new() };
        let mut merged_up_to = self.merged_up_to.lock();
        let last = Some(registry::last_generation(ReadView::newest(&self.store)));
        if *merged_up_to != last {
            // The batch that wrote that row may not be whole yet.
            self.store.finish_applying();
            let stored = registry::revocations(ReadView::newest(&self.store));
            self.recorded.lock().clone_from(&stored);
            self.list.merge(stored);
            *merged_up_to = last;
        }
        *self.suspended.write() = suspended;
    }
}
