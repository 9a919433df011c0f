//! Disk quotas: limits on what a user or a group may own or a folder may hold, and what each has now.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{FsPath, User};

/// Whom a quota is for. Every file counts for its owner and for its group.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum QuotaSubject {
    User(String),
    Group(String),
}

impl QuotaSubject {
    /// The groups that `user` can give to a file.
    pub fn groups_of(user: &User) -> impl Iterator<Item = Self> {
        let others = user.groups.iter().skip(1).map(String::as_str);
        [user.primary_group()].into_iter().chain(others).map(|group| Self::Group(group.to_owned()))
    }

    pub fn kind(&self) -> &'static str {
        match self {
            Self::User(_) => "user",
            Self::Group(_) => "group",
        }
    }

    pub fn name(&self) -> &str {
        let (Self::User(name) | Self::Group(name)) = self;
        name
    }
}

impl fmt::Display for QuotaSubject {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} {}", self.kind(), self.name())
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Limit {
    #[default]
    Unlimited,
    AtMost(u64),
}

impl Limit {
    pub fn most(self) -> Option<u64> {
        match self {
            Self::Unlimited => None,
            Self::AtMost(most) => Some(most),
        }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Quota {
    pub bytes: Limit,
    pub files: Limit,
}

/// What a subject owns. Each inode counts once, however many names it has.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct QuotaUsage {
    /// The sum of the files' sizes, holes included. Three sparse files can pass what 64 bits hold.
    pub bytes: u128,
    /// Folders and links count too, since they take as much of a namenode's disk.
    pub files: u64,
}

impl QuotaUsage {
    pub fn bytes_saturated(self) -> u64 {
        self.bytes.try_into().unwrap_or(u64::MAX)
    }
}

/// One line of `pactfs quota list`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct QuotaReport {
    pub subject: QuotaSubject,
    pub quota: Quota,
    pub usage: QuotaUsage,
}

/// A folder that has a quota. Since format 4.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FolderQuotaReport {
    pub path: FsPath,
    pub quota: Quota,
    /// What lies below it. Here a file counts once for each of its names.
    pub usage: QuotaUsage,
    /// Whether the usage still lacks part of the tree.
    pub is_counting: bool,
}

/// What `du` says of a tree. Since format 4.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TreeTotals {
    pub bytes: u64,
    /// Regular files, each once.
    pub files: u64,
    /// With the top one.
    pub folders: u64,
}
