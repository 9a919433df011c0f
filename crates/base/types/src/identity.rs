//! Who is at the other end of a connection, as its certificate says.

use serde::{Deserialize, Serialize};

use crate::{Error, Reign, Result};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    User,
    Admin,
    Namenode,
    Arbiter,
    Datanode,
    Scheduler,
    Worker,
    /// A machine that mounts the filesystem for all of its accounts. Since format 2.
    Mount,
    /// It serves S3 and links, with the rights of the [tokens](crate::tokens) that it is shown. Since format 8.
    Gateway,
}

impl Role {
    pub const ALL: [Self; 9] = [
        Self::User,
        Self::Admin,
        Self::Namenode,
        Self::Arbiter,
        Self::Datanode,
        Self::Scheduler,
        Self::Worker,
        Self::Mount,
        Self::Gateway,
    ];

    pub fn name(self) -> &'static str {
        match self {
            Self::User => "user",
            Self::Admin => "admin",
            Self::Namenode => "namenode",
            Self::Arbiter => "arbiter",
            Self::Datanode => "datanode",
            Self::Scheduler => "scheduler",
            Self::Worker => "worker",
            Self::Mount => "mount",
            Self::Gateway => "gateway",
        }
    }

    /// Whether it takes calls. The keys of other roles cannot be used to serve.
    pub fn serves(self) -> bool {
        !matches!(self, Self::User | Self::Admin | Self::Mount | Self::Gateway)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Identity {
    pub role: Role,
    pub name: String,
    /// Those that a user's key states. They count unless the user is [registered](crate::accounts).
    pub groups: Vec<String>,
    pub generation: KeyGeneration,
    /// Its generation by the list of revoked keys in the nodes' files, if that is known.
    #[serde(with = "crate::format::Since::<7>")]
    pub list_generation: Option<u64>,
}

/// Orders the keys of one name, so that all before some point can be [revoked](crate::accounts). The reign comes first
/// because it grows even when the namenodes go back to older metadata.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct KeyGeneration {
    pub reign: Reign,
    pub number: u64,
}

impl Identity {
    pub fn new(role: Role, name: &str) -> Self {
        Self {
            role,
            name: name.to_owned(),
            groups: Vec::new(),
            generation: KeyGeneration::default(),
            list_generation: None,
        }
    }

    /// The rights that this identity has over files, if it has any. The registry may give a user other groups.
    pub fn user(&self) -> Option<User> {
        let (name, superuser) = match self.role {
            Role::User => (self.name.clone(), false),
            Role::Admin => (self.name.clone(), true),
            // Files are owned by name, and no user's can hold a colon.
            Role::Scheduler => (format!("{NODE_USER_PREFIX}{}", self.name), true),
            Role::Namenode | Role::Arbiter | Role::Datanode | Role::Worker | Role::Mount | Role::Gateway => {
                return None;
            }
        };
        Some(User { name, groups: self.groups.clone(), superuser })
    }
}

/// The rights with which a transaction runs.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct User {
    pub name: String,
    pub groups: Vec<String>,
    /// Passes every check of owner, group, mode and ACL.
    pub superuser: bool,
}

const NODE_USER_PREFIX: &str = "node:";

impl User {
    /// Whether this is a scheduler acting for itself.
    pub fn is_node(&self) -> bool {
        self.superuser && Self::names_a_node(&self.name)
    }

    /// Whether `name` is the one under which a scheduler owns files.
    pub fn names_a_node(name: &str) -> bool {
        name.starts_with(NODE_USER_PREFIX)
    }

    /// The group that this user's new files get.
    pub fn primary_group(&self) -> &str {
        self.groups.first().unwrap_or(&self.name)
    }

    pub fn is_in(&self, group: &str) -> bool {
        self.primary_group() == group || self.groups.iter().any(|own| own == group)
    }

    /// Whether it is in every group that `other` is in.
    pub fn covers(&self, other: &Self) -> bool {
        self.is_in(other.primary_group()) && other.groups.iter().all(|group| self.is_in(group))
    }
}

/// Checks a name that goes into a key or an account.
pub fn check_account_name(name: &str) -> Result<()> {
    let plain = name.bytes().all(|b| b.is_ascii_alphanumeric() || b"-_.@".contains(&b));
    if plain && (1..=64).contains(&name.len()) {
        Ok(())
    } else {
        Err(Error::invalid(format!("{name:.80?} cannot name a user or group; use 1 to 64 letters, digits and -_.@")))
    }
}
