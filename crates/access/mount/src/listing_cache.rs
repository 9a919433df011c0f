//! The listings that a mount remembers. `recall` says when they may be used.

use std::collections::BTreeMap;
use std::time::Instant;

use pactfs_types::InodeId;
use pactfs_types::op::Stat;
use rustc_hash::FxHashMap;

#[derive(Default)]
pub struct ListingCache {
    /// By folder, and then by tenant.
    pub folders: FxHashMap<InodeId, FxHashMap<usize, Remembered>>,
    /// The tick at which all was last forgotten.
    pub cleared_at: u64,
}

pub struct Remembered {
    pub asked: Asked,
    pub listing: Listing,
}

/// When an answer was asked for.
#[derive(Clone, Copy)]
pub struct Asked {
    pub tick: u64,
    pub time: Instant,
}

pub enum Listing {
    /// One name has been looked up there. A second makes it worth listing.
    Visited,
    /// It is being fetched, or is too long, or may not be read.
    Lacking,
    /// It has been listed, and has too many names to hold.
    TooLong,
    /// A name that this mount has changed since has no stat.
    Known(BTreeMap<String, Option<Stat>>),
}
