//! The rows of the registry: each user's account, and the nodes that have been revoked.

use std::collections::BTreeMap;

use pactfs_namespace::{Draft, Key, ReadView, Table};
use pactfs_types::accounts::{Account, Revocations, check_account_name};
use pactfs_types::{KeyGeneration, NodeName, Reign};

/// The rows of [`Table::Account`].
#[derive(Clone, Copy)]
enum RegistryRow {
    /// The one row that tells whether anything has been revoked since the others were last read.
    LastGeneration = 0,
    User = 1,
    RevokedNode = 2,
}

impl RegistryRow {
    fn key(self) -> Key {
        Key::new(Table::Account).with(self as u8)
    }

    fn named<T: serde::de::DeserializeOwned>(self, view: ReadView) -> impl Iterator<Item = (String, T)> {
        view.scan(self.key().all()).map(|(key, row)| (key.parts().skip::<u8>().name().to_owned(), row))
    }
}

pub(crate) fn account(view: ReadView, name: &str) -> Option<Account> {
    view.get(&RegistryRow::User.key().with_name(name))
}

pub(crate) fn accounts(view: ReadView) -> BTreeMap<String, Account> {
    RegistryRow::User.named(view).collect()
}

pub(crate) fn put_account(draft: &mut Draft, name: &str, account: &Account) {
    draft.set(RegistryRow::User.key().with_name(name), account);
}

pub(crate) fn is_node_revoked(view: ReadView, name: &str) -> bool {
    view.row(&RegistryRow::RevokedNode.key().with_name(name)).is_some()
}

pub(crate) fn revoke_node(draft: &mut Draft, name: NodeName, reign: Reign) {
    let generation = next_generation(draft, reign);
    draft.set(RegistryRow::RevokedNode.key().with_name(&name), &generation);
}

pub(crate) fn last_generation(view: ReadView) -> KeyGeneration {
    view.get(&RegistryRow::LastGeneration.key()).unwrap_or_default()
}

pub(crate) fn next_generation(draft: &mut Draft, reign: Reign) -> KeyGeneration {
    let generation = KeyGeneration { reign, number: last_generation(draft.view()).number + 1 };
    draft.set(RegistryRow::LastGeneration.key(), &generation);
    generation
}

/// Revokes whatever `list` does, and the rows do not.
pub(crate) fn revoke_all(draft: &mut Draft, list: &Revocations, reign: Reign) {
    for (name, &generation) in list.users.iter().filter(|(name, _)| check_account_name(name).is_ok()) {
        let before = account(draft.view(), name).unwrap_or_default();
        if before.generation < generation {
            next_generation(draft, reign);
            put_account(draft, name, &Account { generation, is_revoked: true, version: before.version + 1, ..before });
        }
    }
    for name in list.nodes.keys().filter_map(|name| name.parse::<NodeName>().ok()) {
        if !is_node_revoked(draft.view(), &name) {
            revoke_node(draft, name, reign);
        }
    }
}

/// Revokes the keys that a lost history may have issued to users who count as revoked. Nodes' lists never shrink, so this
/// must wait until that history cannot return.
pub(crate) fn revoke_later_keys(draft: &mut Draft, reign: Reign) {
    for (name, before) in accounts(draft.view()).into_iter().filter(|(_, account)| account.is_revoked) {
        let generation = before.generation.max(next_generation(draft, reign));
        put_account(draft, &name, &Account { generation, version: before.version + 1, ..before });
    }
}

/// It costs in proportion to the users, so call it only when [`last_generation`] has changed.
pub(crate) fn revocations(view: ReadView) -> Revocations {
    let users = RegistryRow::User.named::<Account>(view).map(|(name, account)| (name, account.generation));
    Revocations {
        users: users.filter(|(_, generation)| *generation != KeyGeneration::default()).collect(),
        nodes: RegistryRow::RevokedNode.named(view).collect(),
        ..Revocations::default()
    }
}
