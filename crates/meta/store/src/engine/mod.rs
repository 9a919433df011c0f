//! All that the store asks of an embedded engine: an ordered map of bytes, with atomic writes and snapshots.
//!
//! An engine checks what it reads from its disk, and reports rot as an error rather than as a wrong or absent value.

mod btree;
mod bundle;
mod checked_file;
mod frozen_file;
mod image;
mod packs;
mod patient_file;
mod trees;

use std::io;
use std::sync::Arc;

pub use btree::BtreeEngine;
pub use image::ImageEngine;
use pactfs_types::batch::{RowKey, RowValue};

pub use crate::key_range::KeyRange;

/// The key of the store's header, which sorts before every row.
pub(crate) const HEADER_KEY: &[u8] = &[0];

pub trait Engine: Send + 'static {
    /// The map as the last successful `write` left it.
    fn snapshot(&self) -> Arc<dyn EngineSnapshot>;
    /// Makes all of the edits durable. Their keys ascend strictly. A crash or an error leaves all of them or none.
    fn write(&mut self, edits: &[EngineWrite]) -> io::Result<()>;
    /// A new, empty map that may come to replace this one. Until then a restart discards it.
    fn successor(&mut self) -> io::Result<Box<dyn Engine>>;
    /// Atomically makes this successor the map that a restart opens. Snapshots of the old one stay readable.
    fn succeed(&mut self) -> io::Result<()>;
    /// The map's file as a crash would leave it now. Unlike a snapshot, it does not make that file grow if it is held.
    fn freeze(&mut self) -> io::Result<Box<dyn FrozenEngine>>;
    /// An empty file, to be filled from another replica's [`FrozenEngine`].
    fn successor_file(&mut self) -> io::Result<Box<dyn SuccessorFile>>;
}

pub trait FrozenEngine: Send + Sync + 'static {
    fn snapshot(&self) -> Arc<dyn EngineSnapshot>;
    /// About `bytes` of the file, from zero or from where another read ended. It is empty only at the end.
    fn read(&self, offset: u64, bytes: usize) -> io::Result<Vec<u8>>;
    /// Stops the process if what was read held a damaged entry.
    fn vouch(&self);
}

pub trait SuccessorFile: Send + 'static {
    fn write_at(&mut self, offset: u64, data: &[u8]) -> io::Result<()>;
    /// Opens the file, whose other bytes up to `size` are zeros, as a successor.
    fn open(self: Box<Self>, size: u64) -> io::Result<Box<dyn Engine>>;
}

pub trait EngineSnapshot: Send + Sync + 'static {
    fn get(&self, key: &[u8]) -> io::Result<Option<RowValue>>;
    /// The span is not empty.
    fn scan(&self, span: KeyRange) -> EngineEntries<'_>;
    /// Sees to it, as far as the disk allows, that the next open discards this map.
    fn condemn(&self);
    /// About how much can be added before the map takes more of the disk.
    fn reusable_bytes(&self) -> u64 {
        0
    }
}

pub type EngineEntry = (RowKey, RowValue);
pub type EngineEntries<'a> = Box<dyn Iterator<Item = io::Result<EngineEntry>> + 'a>;

pub struct EngineWrite {
    pub key: RowKey,
    /// `None` removes the key.
    pub value: Option<RowValue>,
}

pub struct Opened {
    pub engine: Box<dyn Engine>,
    /// What the disk held was damaged, and the map is empty instead.
    pub was_damaged: bool,
}

/// An error that says the disk no longer holds what was written to it.
pub(crate) fn damage(cause: impl ToString) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, cause.to_string())
}

/// Running out of space, memory or descriptors is not damage, and must not cost a replica its data.
pub(crate) fn is_damage(error: &io::Error) -> bool {
    error.kind() == io::ErrorKind::InvalidData
}

/// A reader can do nothing about a failed read, and must not take it for an absent row. The other replicas carry on.
pub(crate) fn stop(snapshot: &dyn EngineSnapshot, error: &io::Error) -> ! {
    if is_damage(error) {
        snapshot.condemn();
        panic!("the database is damaged ({error}); restart this namenode, and it will catch up from the others");
    }
    panic!("cannot use the database: {error}; check this namenode's disk, then restart it")
}
