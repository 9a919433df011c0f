//! A revocation list: which certificates are refused although the authority signed them.
//!
//! Nobody knows how many certificates a name has been given. So each states a generation, and the list has the first
//! generation that is still good for each name that has been revoked. It is part of everybody's credentials, so a node
//! obeys it from its next start, with no coordinator to ask and with none of its old connections left.

use std::collections::BTreeMap;

use pactfs_types::Identity;
use serde::{Deserialize, Serialize};

#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(transparent)]
pub(crate) struct Revoked(BTreeMap<String, u64>);

impl Revoked {
    /// The generation that a certificate for `identity` gets if it is issued now.
    pub fn generation_of(&self, identity: &Identity) -> u64 {
        self.0.get(&key(identity)).copied().unwrap_or(0)
    }

    /// A key whose generation is unknown is not among them.
    pub fn has(&self, key: &Identity) -> bool {
        key.list_generation.is_some_and(|generation| generation < self.generation_of(key))
    }

    /// Going by the time, a list that was restored from an old copy repeats no generation that was issued since.
    pub fn add(&mut self, identity: &Identity) {
        self.0.insert(key(identity), now_s().max(self.generation_of(identity) + 1));
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

/// A user may have a node's name.
fn key(identity: &Identity) -> String {
    format!("{} {}", identity.role.name(), identity.name)
}

pub(crate) fn now_s() -> u64 {
    std::time::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs()
}
