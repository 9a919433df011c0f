//! All that the store asks of an embedded engine: an ordered map of bytes, with atomic writes and snapshots.
//!
//! An engine checks what it reads from its disk, and reports rot as an error rather than as a wrong or absent value.

mod btree;
mod bundle;
mod checked_file;
mod disk_calls;
mod expected;
mod frozen_file;
mod image;
mod packs;
mod page;
mod patient_file;
mod plain;
mod trees;

use std::io;
use std::sync::Arc;

pub use btree::BtreeEngine;
pub(crate) use bundle::bundled_bytes;
use bytes::Bytes;
pub use image::ImageEngine;
use pactfs_types::batch::{RowKey, RowValue};
use serde::{Deserialize, Serialize};
pub(crate) use trees::are_well_formed;

use crate::damage::DiskFailure;
pub(crate) use crate::damage::{damage, is_damage};
pub use crate::span::KeyRange;

pub trait Engine: Send + 'static {
    /// The map as the last successful `write` left it.
    fn snapshot(&self) -> Arc<dyn EngineSnapshot>;
    /// Makes all of the edits durable. Their keys ascend strictly. A crash or an error leaves all of them or none.
    fn write(&mut self, edits: &[EngineWrite]) -> io::Result<()>;
    /// A new, empty map that may come to replace this one. Until then a restart discards it.
    fn successor(&mut self) -> io::Result<Box<dyn Engine>>;
    /// Atomically makes this successor the map that a restart opens. Snapshots of the old one stay readable.
    fn succeed(&mut self) -> io::Result<()>;
    /// The map as a restart would find it, for a reader that stays long. `None` if a snapshot does as well.
    fn freeze(&mut self) -> io::Result<Option<Arc<dyn EngineSnapshot>>> {
        Ok(None)
    }
    /// Moves about so many bytes of keys and values into packs, as atomically as `write`. The map stays the same.
    fn pack(&mut self, _bytes: usize) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }
    /// Adds well-formed packs to a successor that holds nothing but the packs before them.
    fn append_packs(&mut self, _packs: &[FencedPack]) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }
    /// The damaged maps that were set aside and are not kept for good. Reading them changes nothing.
    fn peek_damaged(&self) -> io::Result<Vec<io::Result<Arc<dyn EngineSnapshot>>>> {
        Ok(Vec::new())
    }
    /// Durably leaves those to the operator.
    fn keep_damaged(&mut self) -> io::Result<()> {
        Ok(())
    }
    /// Deletes those, and returns whether any others are kept.
    fn discard_damaged(&mut self) -> io::Result<bool> {
        Ok(false)
    }
}

pub trait EngineSnapshot: Send + Sync + 'static {
    fn get(&self, key: &[u8]) -> io::Result<Option<RowValue>>;
    /// The span is not empty.
    fn scan(&self, span: KeyRange) -> EngineEntries<'_>;
    /// Sees to it, as far as the disk allows, that the next open sets this map aside.
    fn condemn(&self);
    /// See [`crate::Store::scrub`].
    fn scrub(&self, _scrub: Scrub) -> io::Result<Option<Scrub>> {
        Ok(None)
    }
    /// See [`crate::Store::oldest_read`].
    fn oldest_read(&self) -> Option<u64> {
        None
    }
    /// See [`crate::Store::oldest_write`].
    fn oldest_write(&self) -> Option<u64> {
        None
    }
    /// Whether the next open would find this map, or a later state of it.
    fn is_in_place(&self) -> bool {
        true
    }
    /// Whether all but the header is in packs.
    fn is_packed(&self) -> bool {
        false
    }
    /// The packs after this fence, up to the one that takes them to `bytes`.
    fn packs(&self, _after: &[u8], _bytes: usize) -> io::Result<Vec<FencedPack>> {
        Err(io::ErrorKind::Unsupported.into())
    }
    /// About how much can be added before the map takes more of the disk.
    fn reusable_bytes(&self) -> u64 {
        0
    }
}

pub type EngineEntry = (RowKey, RowValue);
pub type EngineEntries<'a> = Box<dyn Iterator<Item = io::Result<EngineEntry>> + 'a>;

/// About a page of compressed entries, as they are stored. Since format 4.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FencedPack {
    /// No key in this pack is greater, and every key in the next is.
    pub(crate) fence: RowKey,
    pub(crate) bundles: Bytes,
}

/// How far a reading of the whole disk has got. The default is its start.
#[derive(Clone, Copy, Debug, Default)]
pub struct Scrub {
    run: u64,
    has_swept: bool,
}

pub struct EngineWrite {
    pub key: RowKey,
    /// `None` removes the key.
    pub value: Option<RowValue>,
}

pub struct Opened {
    pub engine: Box<dyn Engine>,
    /// A damaged map has been set aside, by this open or an earlier one, and an empty one was started in its place.
    pub was_damaged: bool,
}

/// A reader can do nothing about a failed read, and must not take it for an absent row. The other replicas carry on.
pub(crate) fn stop(snapshot: &dyn EngineSnapshot, error: &io::Error) -> ! {
    if is_damage(error) {
        snapshot.condemn();
        DiskFailure::raise(format!(
            "the database is damaged ({error}); restart this namenode, and it will catch up from the others"
        ));
    }
    DiskFailure::raise(format!("cannot use the database: {error}; check this namenode's disk, then restart it"))
}
