//! What the kernel knows below `/.snapshots`.

use std::collections::hash_map::Entry;

use fuser::{Errno, INodeNo};
use pactfs_client::Files;
use pactfs_types::op::Stat;
use pactfs_types::{FsPath, InodeId, Position, TxnId, wire};
use rustc_hash::FxHashMap;

use crate::fault::{FuseError, Result};
use crate::tenants::Tenant;

#[derive(Clone, PartialEq, Eq, Hash)]
pub struct Place {
    pub snapshot: String,
    /// Which snapshot had that name.
    pub position: Position,
    pub path: FsPath,
}

impl Place {
    pub fn files(&self, tenant: &Tenant) -> Files {
        tenant.files.at(&self.snapshot)
    }

    /// Call this after a question, to know that no other snapshot has answered it.
    pub async fn check_not_replaced(&self, tenant: &Tenant) -> Result<()> {
        if position_of(tenant, &self.snapshot).await? == self.position { Ok(()) } else { Err(FuseError::STALE) }
    }
}

pub async fn position_of(tenant: &Tenant, snapshot: &str) -> Result<Position> {
    let found = tenant.files.snapshots().await?.into_iter().find(|it| it.name == snapshot);
    found.map(|it| it.position).ok_or(FuseError(Errno::ENOENT))
}

#[derive(Clone)]
pub struct PastNode {
    pub place: Place,
    /// As the last lookup found it.
    pub stat: Stat,
}

/// Files with the same one have the same bytes.
pub type SameBytes = (InodeId, TxnId);

pub fn version_of(stat: &Stat) -> SameBytes {
    (stat.inode, stat.changed_by)
}

impl PastNode {
    /// What programs take for its inode's number.
    pub fn shown_number(&self) -> INodeNo {
        shown_number(&self.place.snapshot, self.stat.inode)
    }

    fn key(&self) -> (Place, SameBytes) {
        (self.place.clone(), version_of(&self.stat))
    }
}

/// It differs from one snapshot to the next and from the live file's, or `cp` and `diff` would take them for one file.
pub fn shown_number(snapshot: &str, inode: InodeId) -> INodeNo {
    INodeNo((xxhash_rust::xxh3::xxh3_64(&wire::encode(&(snapshot, inode))) >> 1).max(2))
}

#[derive(Default)]
pub struct PastNodes {
    /// Each with how often the kernel has been told of it.
    known: FxHashMap<INodeNo, (PastNode, u64)>,
    numbers: FxHashMap<(Place, SameBytes), INodeNo>,
}

impl PastNodes {
    pub fn get(&self, number: INodeNo) -> Result<PastNode> {
        self.known.get(&number).map(|(node, _)| node.clone()).ok_or(FuseError::STALE)
    }

    pub fn remember(&mut self, node: PastNode, new_number: impl FnOnce() -> INodeNo) -> INodeNo {
        let number = *self.numbers.entry(node.key()).or_insert_with(new_number);
        let lookups = self.known.get(&number).map_or(0, |(_, lookups)| *lookups);
        self.known.insert(number, (node, lookups + 1));
        number
    }

    pub fn forget(&mut self, number: INodeNo, lookups: u64) {
        let Entry::Occupied(mut known) = self.known.entry(number) else { return };
        known.get_mut().1 = known.get().1.saturating_sub(lookups);
        if known.get().1 == 0 {
            self.numbers.remove(&known.remove().0.key());
        }
    }
}
