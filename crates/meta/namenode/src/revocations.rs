//! The source of every node's revocation list: a namenode's own store.
//!
//! The store holds only decided batches. That matters because a list never shrinks, so it must not hear of a revocation
//! that a failover could still abort.
//!
//! A restored store lacks what was revoked after its backup. Until that restore is finished, the datanodes' lists count too.
//!
//! A store that was rolled back lacks some too. But namenodes sign each revocation, so any datanode can prove it to them at any
//! time, and none can make one up. While the rollback is pending this namenode turns those users away, and tells no other node.
//! Otherwise the coordinator commits them again. During a rollback the word of two counts as well, since datanodes store no proofs
//! before format 7, and new secrets make those that they have worthless.

use std::collections::{BTreeMap, BTreeSet};

use pactfs_namespace::ReadView;
use pactfs_net::RevocationList;
use pactfs_store::Store;
use pactfs_types::accounts::{Revocations, check_account_name};
use pactfs_types::ticket::Key;
use pactfs_types::{Error, Identity, KeyGeneration, NodeName, Role, User};
use parking_lot::{Mutex, RwLock};

use crate::registry;

pub(crate) struct StoredRevocations {
    pub list: RevocationList,
    store: Store,
    key: Key,
    merged_up_to: Mutex<Option<KeyGeneration>>,
    /// By the datanode that has sent each.
    remembered: Mutex<BTreeMap<String, Revocations>>,
    recorded: Mutex<Revocations>,
    /// What datanodes have proved beyond that.
    proved: Mutex<Revocations>,
    /// What each knew beyond that when it first called. A history is left only with a restart, so later news is not taken.
    claimed: Mutex<BTreeMap<String, Revocations>>,
    /// The users whom accepting the pending rollback would revoke.
    suspended: RwLock<BTreeSet<String>>,
}

impl StoredRevocations {
    pub fn new(list: RevocationList, store: Store, key: Key) -> Self {
        let (merged_up_to, remembered, recorded, proved, claimed, suspended) = Default::default();
        Self { list, store, key, merged_up_to, remembered, recorded, proved, claimed, suspended }
    }

    /// A suspended user's newer key is refused too, since the older rows would give it the groups of the one before.
    pub fn check(&self, holder: &Identity) -> Result<(), Error> {
        if holder.role == Role::User && self.suspended.read().contains(&holder.name) {
            return Err(Error::revoked(&holder.name));
        }
        self.list.check(holder)
    }

    /// For whoever acts for `user` with a key of its own, as a mount for all users does.
    pub fn check_user(&self, user: &User) -> Result<(), Error> {
        if !user.superuser && self.suspended.read().contains(&user.name) {
            Err(Error::revoked(&user.name))
        } else {
            Ok(())
        }
    }

    /// It is signed afresh, since a peer's proofs may be by a key that has been replaced.
    pub async fn signed_other_than(&self, digest: Option<u64>) -> Revocations {
        self.list.other_than(digest).await.signed(&self.key)
    }

    pub fn hear_datanode(&self, name: &str, remembered: Revocations) {
        let proved = self.less_recorded(remembered.proved(&self.key));
        self.proved.lock().merge(proved);
        self.claimed.lock().entry(name.to_owned()).or_insert_with(|| self.less_recorded(remembered.clone()));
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

    /// What the rows have yet to revoke.
    pub fn unrecorded(&self) -> Revocations {
        let (view, mut known) = (ReadView::newest(&self.store), self.proved.lock().clone());
        if pactfs_block_manager::is_rollback_pending(view) {
            known.merge(self.claimed_twice());
        }
        self.less_recorded(known)
    }

    /// One datanode's key may be a thief's.
    fn claimed_twice(&self) -> Revocations {
        let in_both = |ours: &BTreeMap<String, KeyGeneration>, theirs: &BTreeMap<_, _>| {
            ours.iter().filter_map(|(name, it)| Some((name.clone(), *it.min(theirs.get(name)?)))).collect()
        };
        let (mut seen, mut agreed) = (Revocations::default(), Revocations::default());
        for (name, list) in &*self.claimed.lock() {
            if self.list.check(&Identity::new(Role::Datanode, name)).is_ok() {
                agreed.merge(Revocations {
                    users: in_both(&list.users, &seen.users),
                    nodes: in_both(&list.nodes, &seen.nodes),
                    ..Revocations::default()
                });
                seen.merge(list.clone());
            }
        }
        agreed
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
