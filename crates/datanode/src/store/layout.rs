//! Where on the disk copies lie, and how they become durable.
//!
//! Under any layout a copy is its bytes, followed by the sum of each chunk, in a stretch of one file.

use std::io;
use std::sync::Arc;

use pactfs_host::File;
use pactfs_types::BlockId;

use super::record::{Place, Record};

/// Every call but `file_if_open` may block.
pub trait Layout: Send + Sync + 'static {
    /// All durable copies. Called once, before anything else.
    fn recover(&self, found: &mut dyn FnMut(Record)) -> io::Result<()>;
    /// Gives back the space of whatever `recover` found half written or half deleted.
    fn sweep(&self) -> io::Result<()>;

    fn lanes(&self) -> usize;
    fn lane_of(&self, block: BlockId, bytes: u32) -> usize;

    /// A place to write a block of `bytes`, until it is released.
    fn reserve(&self, lane: usize, bytes: u32) -> io::Result<(Place, Arc<dyn File>)>;
    /// Makes copies durable, whose bytes and sums are written, and then calls `durable`.
    fn commit(&self, copies: &[(Record, Arc<dyn File>)], durable: &mut dyn FnMut()) -> io::Result<()>;
    /// Makes sure that `recover` never finds these again.
    fn forget(&self, copies: &[Record]) -> io::Result<()>;
    /// Gives back the space of forgotten copies and of abandoned places.
    fn release(&self, places: &[Place]) -> io::Result<()>;

    fn file(&self, copy: &Record) -> io::Result<Arc<dyn File>>;
    fn file_if_open(&self, copy: &Record) -> Option<Arc<dyn File>>;
}
