//! Resource vectors of cores and memory: what a task needs, what an attempt is allowed, and what a worker has.

use std::fmt;
use std::ops::{Add, Sub};

use serde::{Deserialize, Serialize};

use crate::counted::Counted;

/// Sums saturate, since workers report some of the terms.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Resources {
    /// A worker has one slot for each.
    pub cores: u32,
    /// For a task, 0 means that none is reserved and no limit is enforced.
    pub memory_bytes: u64,
}

impl Resources {
    /// What a task needs unless its spec says more.
    pub const ONE_CORE: Self = Self { cores: 1, memory_bytes: 0 };
    pub const CORES_MAX: u32 = 1 << 16;

    pub fn holds(self, other: Self) -> bool {
        self.cores >= other.cores && self.memory_bytes >= other.memory_bytes
    }

    pub fn describe_with(self, counted: &Counted) -> String {
        if counted.is_empty() { self.to_string() } else { format!("{self} and {counted}") }
    }

    /// The least that holds either.
    pub fn max(self, other: Self) -> Self {
        Self { cores: self.cores.max(other.cores), memory_bytes: self.memory_bytes.max(other.memory_bytes) }
    }
}

impl Add for Resources {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        let memory_bytes = self.memory_bytes.saturating_add(other.memory_bytes);
        Self { cores: self.cores.saturating_add(other.cores), memory_bytes }
    }
}

impl Sub for Resources {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        let memory_bytes = self.memory_bytes.saturating_sub(other.memory_bytes);
        Self { cores: self.cores.saturating_sub(other.cores), memory_bytes }
    }
}

impl fmt::Display for Resources {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} core{}", self.cores, if self.cores == 1 { "" } else { "s" })?;
        match self.memory_bytes {
            0 => Ok(()),
            bytes if bytes < 10 << 30 => write!(f, " and {}MiB of memory", bytes.div_ceil(1 << 20)),
            bytes => write!(f, " and {:.1}GiB of memory", bytes as f64 / f64::from(1 << 30)),
        }
    }
}
