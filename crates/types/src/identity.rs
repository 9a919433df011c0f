//! Who is at the other end of a connection, as its certificate says.

use serde::{Deserialize, Serialize};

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
}

impl Role {
    pub const ALL: [Self; 7] =
        [Self::User, Self::Admin, Self::Namenode, Self::Arbiter, Self::Datanode, Self::Scheduler, Self::Worker];

    pub fn name(self) -> &'static str {
        match self {
            Self::User => "user",
            Self::Admin => "admin",
            Self::Namenode => "namenode",
            Self::Arbiter => "arbiter",
            Self::Datanode => "datanode",
            Self::Scheduler => "scheduler",
            Self::Worker => "worker",
        }
    }

    /// Whether this role may open a session with another user's rights, as a worker does for each job's submitter.
    pub fn may_act_for_users(self) -> bool {
        matches!(self, Self::Admin | Self::Scheduler | Self::Worker)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Identity {
    pub role: Role,
    pub name: String,
    pub groups: Vec<String>,
}

impl Identity {
    pub fn new(role: Role, name: &str) -> Self {
        Self { role, name: name.to_owned(), groups: Vec::new() }
    }

    /// The rights that this identity has over files, if it has any.
    pub fn user(&self) -> Option<User> {
        let (name, superuser) = match self.role {
            Role::User => (self.name.clone(), false),
            Role::Admin => (self.name.clone(), true),
            // Files are owned by name, and no user's can hold a colon.
            Role::Scheduler | Role::Worker => (format!("{NODE_USER_PREFIX}{}", self.name), true),
            Role::Namenode | Role::Arbiter | Role::Datanode => return None,
        };
        Some(User { name, groups: self.groups.clone(), superuser })
    }
}

/// The rights with which a transaction runs.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct User {
    pub name: String,
    pub groups: Vec<String>,
    /// Passes every check of owner, group and mode.
    pub superuser: bool,
}

const NODE_USER_PREFIX: &str = "node:";

impl User {
    /// Whether this is a scheduler or a worker acting for itself.
    pub fn is_node(&self) -> bool {
        self.superuser && self.name.starts_with(NODE_USER_PREFIX)
    }
}

impl User {
    /// The group that this user's new files get.
    pub fn primary_group(&self) -> &str {
        self.groups.first().unwrap_or(&self.name)
    }

    pub fn is_in(&self, group: &str) -> bool {
        self.primary_group() == group || self.groups.iter().any(|own| own == group)
    }
}
