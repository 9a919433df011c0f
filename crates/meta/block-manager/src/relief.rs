//! A wish to move a copy or a fragment for the sake of room.

use pactfs_types::NodeName;

use crate::registry::{Datanode, DatanodeTable};

/// Takes a block's copy off a datanode that is too full, or whose place a fragment needs.
#[derive(Clone, Copy)]
pub struct Relief {
    pub of: NodeName,
    pub to: ReliefTarget,
}

/// Which datanodes take such a copy.
#[derive(Clone, Copy)]
pub enum ReliefTarget {
    LessFullThan(f64),
    /// Those with twice their reserve free. That is more than making room leaves, so no copy is passed back.
    Roomy,
    Only(NodeName),
}

impl ReliefTarget {
    pub fn includes(self, registry: &DatanodeTable, datanode: &Datanode) -> bool {
        match self {
            Self::LessFullThan(fullness) => datanode.gauges.fullness() < fullness,
            Self::Only(name) => datanode.name == name,
            Self::Roomy => datanode.gauges.free_bytes / 2 >= registry.reserve_bytes(datanode),
        }
    }
}
