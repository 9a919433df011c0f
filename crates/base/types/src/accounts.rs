//! The registry of users, and the certificate revocation list that follows from it.
//!
//! A key is revoked by its holder's name and not by a serial number, so nobody has to know which files were handed out.
//! Each key states a [generation](KeyGeneration). Revoking a name moves it on to a new generation, and every key of an
//! earlier one is refused from then on. A node's keys are all of the first generation, so its name is revoked for good.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::delegation::Delegation;
use crate::format::Since;
pub use crate::identity::check_account_name;
use crate::ticket::{Claim, Key, Signed};
use crate::{Error, Identity, KeyGeneration, NodeName, Result, Role, User, wire};

/// The most groups that one user can be in.
pub const GROUPS_MAX: usize = 1024;

/// A registered user.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Account {
    /// New files get the first.
    pub groups: Vec<String>,
    /// The generation of the keys that are good, or of the next to be issued.
    pub generation: KeyGeneration,
    /// Whether it has had no key since it was last revoked.
    pub is_revoked: bool,
    /// Counts the changes to it.
    pub version: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum AccountChange {
    /// Registers the user with these groups, or lets a revoked one in again with a new key.
    Admit(Vec<String>),
    Revoke,
}

/// Requests for the coordinator. All but `WhoAmI` are for administrators.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Request {
    /// Answered by `User`, with the rights that a query would have now.
    WhoAmI(Option<Delegation>),
    /// Answered by `Users`.
    Users,
    /// A compare-and-swap, so that a late copy cannot undo a later change. `version` is zero for a name that has no
    /// account. Answered by `Changed`.
    ChangeUser { name: String, version: u64, change: AccountChange },
    /// Answered by `NodeRevoked`.
    RevokeNode(NodeName),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Response {
    User(User),
    Users(BTreeMap<String, Account>),
    /// `None` if the account had another version.
    Changed(Option<Account>),
    NodeRevoked,
}

/// For each name that was ever revoked, the oldest generation of its keys that is good.
///
/// It is a grow-only map (a CRDT), so lists may be [merged](Self::merge) in any order and however stale they are.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Revocations {
    pub users: BTreeMap<String, KeyGeneration>,
    pub nodes: BTreeMap<String, KeyGeneration>,
    /// The namenodes' signature for each, with a key that no other node has. So they can believe whoever hands it back.
    #[serde(with = "Since::<7>")]
    pub proofs: BTreeMap<KeyHolder, Signed<Revocation>>,
}

/// Since format 7.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum KeyHolder {
    User(String),
    Node(String),
}

/// Since format 7.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Revocation {
    pub holder: KeyHolder,
    pub oldest_good: KeyGeneration,
}

/// Since format 7.
impl Claim for Revocation {
    const KIND: &'static str = "revocation";
}

impl Revocations {
    pub fn check(&self, holder: &Identity) -> Result<()> {
        let oldest_good = match holder.role {
            // Its file holds the authority, which could issue any other key.
            Role::Admin => None,
            Role::User => self.users.get(&holder.name),
            _ => self.nodes.get(&holder.name),
        };
        match oldest_good {
            Some(oldest_good) if holder.generation < *oldest_good => Err(Error::revoked(&holder.name)),
            _ => Ok(()),
        }
    }

    pub fn merge(&mut self, other: Self) {
        for (ours, theirs) in [(&mut self.users, other.users), (&mut self.nodes, other.nodes)] {
            for (name, generation) in theirs {
                let oldest_good = ours.entry(name).or_default();
                *oldest_good = generation.max(*oldest_good);
            }
        }
        // The later of two equal ones counts, since the namenodes' key may have been replaced.
        for (holder, proof) in other.proofs {
            if self.proofs.get(&holder).is_none_or(|ours| ours.claim.oldest_good <= proof.claim.oldest_good) {
                self.proofs.insert(holder, proof);
            }
        }
    }

    pub fn signed(self, key: &Key) -> Self {
        let users = self.users.iter().map(|(name, it)| (KeyHolder::User(name.clone()), *it));
        let nodes = self.nodes.iter().map(|(name, it)| (KeyHolder::Node(name.clone()), *it));
        let sign =
            |(holder, oldest_good): (KeyHolder, _)| (holder.clone(), key.sign(Revocation { holder, oldest_good }));
        Self { proofs: users.chain(nodes).map(sign).collect(), ..self }
    }

    /// Without those that `known` has too.
    #[must_use]
    pub fn less(mut self, known: &Self) -> Self {
        self.users.retain(|name, it| *it > known.users.get(name).copied().unwrap_or_default());
        self.nodes.retain(|name, _| !known.nodes.contains_key(name));
        self
    }

    /// Those that any of `keys` has signed, without their proofs.
    pub fn proved<'a>(&self, keys: impl IntoIterator<Item = &'a Key>) -> Self {
        let mut proved = Self::default();
        let verified = keys.into_iter().flat_map(|key| self.proofs.values().filter_map(|proof| key.verify(proof)));
        for Revocation { holder, oldest_good } in verified {
            match holder {
                KeyHolder::User(name) => proved.users.insert(name.clone(), *oldest_good),
                KeyHolder::Node(name) => proved.nodes.insert(name.clone(), *oldest_good),
            };
        }
        proved
    }

    pub fn is_empty(&self) -> bool {
        self.users.is_empty() && self.nodes.is_empty()
    }

    /// Tells two lists apart, but for their proofs.
    pub fn digest(&self) -> u64 {
        u64::from_le_bytes(*blake3::hash(&wire::encode(self)).as_bytes().first_chunk().expect("a hash has 32 bytes"))
    }
}
