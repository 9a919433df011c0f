//! Resource limits for one command, and the ways in which it can exceed them.

use serde::{Deserialize, Serialize};

/// What one command may use.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Limits {
    pub memory_bytes: Option<u64>,
    /// Each thread counts as one.
    pub processes: u32,
    pub scratch_bytes: u64,
}

/// Why a command may neither go on nor commit. Each reason continues a sentence that begins "the attempt".
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Excess {
    Memory(String),
    /// It need not be the command that filled it.
    FullDisk(String),
    Other(String),
}
