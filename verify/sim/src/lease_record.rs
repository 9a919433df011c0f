//! What each generation of the tree answers, against which [answers from leased folders](crate::leases) are judged.

use std::collections::BTreeMap;

use pactfs_types::op::Kind;
use pactfs_types::{ErrorKind, FsPath};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Question {
    Stat,
    List,
    MayRead,
}

/// An answer, without what differs between two tries at one transaction.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Seen {
    Stat { kind: Kind, size: u64, mode: u16, acls: pactfs_types::acl::Acls, links: u32 },
    Names(Vec<(String, Kind)>),
    Allowed,
    Refused(ErrorKind),
}

#[derive(Default)]
pub struct LeaseRecord {
    /// The last may have yet to commit.
    pub generations: Vec<BTreeMap<(FsPath, Question), Seen>>,
    /// The latest that has been acknowledged or seen.
    pub floor: usize,
    pub is_tree_made: bool,
}
