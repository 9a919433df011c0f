//! Static cluster configuration, which every process must be given. It is not kept on a data disk, which could roll
//! back.

use serde::{Deserialize, Serialize};

use crate::{Error, NodeName, Result};

pub const BLOCK_BYTES_MIN: u32 = 64 << 10;
pub const BLOCK_BYTES_MAX: u32 = 64 << 20;
/// No block is committed with fewer copies.
pub const COPIES_MIN: u8 = 2;

/// The rack of a datanode that has been given none.
pub const DEFAULT_RACK: &str = "default";
pub const COPIES_MAX: u8 = 8;

/// The processes that others must be able to find unaided. Datanodes and workers announce themselves.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Roster {
    /// Where to begin. A [later list](crate::namenodes) takes their place.
    pub namenodes: Vec<NamenodeAddress>,
    pub arbiters: Vec<Address>,
    #[serde(default)]
    pub schedulers: Vec<Address>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NamenodeAddress {
    pub name: NodeName,
    /// For clients and datanodes.
    pub addr: String,
    /// For other namenodes and arbiters, so that votes and heartbeats never queue behind clients.
    pub peer_addr: String,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Address {
    pub name: NodeName,
    pub addr: String,
}

/// How files are stored unless they say otherwise.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Layout {
    pub block_bytes: u32,
    pub copies: u8,
}

impl Default for Layout {
    fn default() -> Self {
        Self { block_bytes: 1 << 20, copies: 3 }
    }
}

impl Layout {
    pub fn check(self) -> Result<Self> {
        if !(BLOCK_BYTES_MIN..=BLOCK_BYTES_MAX).contains(&self.block_bytes) {
            return Err(Error::invalid("the block size must be between 64KiB and 64MiB"));
        }
        check_copies(self.copies).map(|()| self)
    }
}

pub fn check_copies(copies: u8) -> Result<()> {
    if (COPIES_MIN..=COPIES_MAX).contains(&copies) {
        Ok(())
    } else {
        Err(Error::invalid(format!("copies must be between {COPIES_MIN} and {COPIES_MAX}, not {copies}")))
    }
}
