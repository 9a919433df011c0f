//! What a listing tells of each name.

use pactfs_types::InodeId;
use pactfs_types::acl::{Acls, Permissions};
use pactfs_types::coding::Coding;
use pactfs_types::op::Kind;
use serde::{Deserialize, Serialize};

/// What is known of a file, folder or link without reading it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Facts {
    pub kind: Kind,
    /// Zero for all but a file.
    pub size: u64,
    pub mode: u16,
    pub acls: Acls,
    pub mtime_ns: i64,
    /// When it was last changed in any way. Nobody can set that back.
    pub ctime_ns: i64,
    pub owner: String,
    pub group: String,
    pub target: Option<String>,
    /// The default on this machine.
    pub storage: Storage,
    pub id: FileId,
    pub may_have_other_names: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum FileId {
    Local { device: u64, inode: u64 },
    Stored(InodeId),
}

/// The default asks for nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Storage {
    pub copies: u8,
    pub coding: Coding,
}

impl Facts {
    pub fn permissions(&self) -> Permissions<'_> {
        Permissions { owner: &self.owner, group: &self.group, mode: self.mode, acls: &self.acls }
    }

    /// Whether another group in place of its own could change anybody's rights.
    pub fn has_groups_rights(&self) -> bool {
        self.acls.extend_mode() || self.mode >> 3 & 0o7 != self.mode & 0o7
    }

    /// For a file this goes by size and time, which do not prove that the bytes are the same.
    pub fn looks_like(&self, other: &Self) -> bool {
        let may_have_same_bytes = self.kind != Kind::File || (self.size, self.mtime_ns) == (other.size, other.mtime_ns);
        self.kind == other.kind && self.target == other.target && may_have_same_bytes
    }
}
