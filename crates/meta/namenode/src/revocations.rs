//! The source of every node's revocation list: a namenode's own store.
//!
//! The store holds only decided batches. That matters because a list never shrinks, so it must not hear of a revocation
//! that a failover could still abort.
//!
//! A store that was restored or rolled back lacks what was revoked since. But namenodes sign each revocation, so any datanode
//! can prove it to them at any time, and none can make one up. While a rollback is pending this namenode turns those users away,
//! and tells no other node. Otherwise the coordinator commits them again.
//!
//! A proof may be older than the namenodes' secrets. The former secrets may have been stolen, so their proofs count only in a
//! cluster whose rows have gone back. A datanode's bare word revokes nobody, and is shown to the administrator. The exception
//! is a cluster whose format is older than 7, where datanodes store no proofs.

use std::collections::{BTreeMap, BTreeSet};

use pactfs_namespace::ReadView;
use pactfs_net::RevocationList;
use pactfs_store::Store;
use pactfs_types::accounts::{Revocations, check_account_name};
use pactfs_types::ticket::Key;
use pactfs_types::{Error, Format, Identity, KeyGeneration, NodeName, Role, User};
use parking_lot::{Mutex, RwLock};

use crate::registry;

/// The most names that advice gives.
const ADVISED_NAMES_MAX: usize = 10;

pub(crate) struct StoredRevocations {
    pub list: RevocationList,
    store: Store,
    key: Key,
    former_keys: Vec<Key>,
    merged_up_to: Mutex<Option<KeyGeneration>>,
    /// By the datanode that has sent each.
    remembered: Mutex<BTreeMap<String, Revocations>>,
    recorded: Mutex<Revocations>,
    /// What datanodes have proved beyond that.
    proved: Mutex<Revocations>,
    /// The same, by any of the former keys.
    proved_formerly: Mutex<Revocations>,
    /// What each datanode last said beyond that, with no proof by any key.
    unproved: Mutex<BTreeMap<String, Revocations>>,
    /// What each knew beyond that when it first called. A history is left only with a restart, so later news is not taken.
    claimed: Mutex<BTreeMap<String, Revocations>>,
    /// The users whom accepting the pending rollback would revoke.
    suspended: RwLock<BTreeSet<String>>,
}

impl StoredRevocations {
    pub fn new(list: RevocationList, store: Store, key: Key, former_keys: Vec<Key>) -> Self {
        let (merged_up_to, remembered, recorded, proved, proved_formerly, unproved, claimed, suspended) =
            Default::default();
        Self {
            list,
            store,
            key,
            former_keys,
            merged_up_to,
            remembered,
            recorded,
            proved,
            proved_formerly,
            unproved,
            claimed,
            suspended,
        }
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
        let (proved, formerly) = (remembered.proved([&self.key]), remembered.proved(&self.former_keys));
        let news = self.less_recorded(remembered.clone());
        self.unproved.lock().insert(name.to_owned(), news.clone().less(&proved).less(&formerly));
        self.claimed.lock().entry(name.to_owned()).or_insert(news);
        let (proved, formerly) = (self.less_recorded(proved), self.less_recorded(formerly));
        self.proved.lock().merge(proved);
        self.proved_formerly.lock().merge(formerly);
        if ReadView::newest(&self.store).filesystem().is_none() || self.is_restoring() {
            self.remembered.lock().entry(name.to_owned()).or_default().merge(remembered);
        }
    }

    fn less_recorded(&self, list: Revocations) -> Revocations {
        let mut list = list.less(&self.recorded.lock());
        list.users.retain(|name, _| check_account_name(name).is_ok());
        list.nodes.retain(|name, _| name.parse::<NodeName>().is_ok());
        list
    }

    /// What the rows have yet to revoke.
    pub fn unrecorded(&self) -> Revocations {
        let (view, mut known) = (ReadView::newest(&self.store), self.proved.lock().clone());
        if self.has_gone_back() {
            known.merge(self.proved_formerly.lock().clone());
        }
        if pactfs_block_manager::is_rollback_pending(view) && !self.are_proofs_stored() {
            known.merge(self.claimed_twice());
        }
        self.less_recorded(known)
    }

    /// Whether a rollback or a restore is under way, or has ever been.
    fn has_gone_back(&self) -> bool {
        pactfs_block_manager::settled_generation(ReadView::newest(&self.store)) != Some(0) || self.is_restoring()
    }

    fn are_proofs_stored(&self) -> bool {
        ReadView::newest(&self.store).format_in_force() >= Some(Format(7))
    }

    /// Such a list is a thief's, or was signed with secrets that the namenodes' files have never held.
    pub fn advice_on_unproved(&self) -> Option<String> {
        if !self.has_gone_back() {
            return None;
        }
        let (mut datanodes, mut names) = (BTreeSet::new(), BTreeSet::new());
        let (lists, pending) = (self.unproved.lock().clone(), self.unrecorded());
        for (datanode, list) in lists {
            let list = self.less_recorded(list).less(&pending);
            if !list.is_empty() && self.list.check(&Identity::new(Role::Datanode, &datanode)).is_ok() {
                names.extend(list.users.into_keys().chain(list.nodes.into_keys()));
                datanodes.insert(datanode);
            }
        }
        let some = |names: BTreeSet<String>| {
            let rest = (names.len() > ADVISED_NAMES_MAX).then(|| format!("{} more", names.len() - ADVISED_NAMES_MAX));
            Vec::from_iter(names.into_iter().take(ADVISED_NAMES_MAX).chain(rest)).join(", ")
        };
        (!names.is_empty()).then(|| {
            format!(
                "A key of {} is revoked according to {}, but with no proof, so it still works. If that is true, revoke it \
                again. Otherwise a datanode's file may have been stolen: use `pactfs node revoke`.",
                some(names),
                some(datanodes)
            )
        })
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

    /// What a restore takes from the datanodes. Without proofs, one that another has down as revoked has no say.
    pub fn remembered(&self) -> Revocations {
        let (lists, mut all) = (self.remembered.lock(), Revocations::default());
        if self.are_proofs_stored() {
            lists.values().for_each(|list| all.merge(list.proved(self.former_keys.iter().chain([&self.key]))));
            return all;
        }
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
