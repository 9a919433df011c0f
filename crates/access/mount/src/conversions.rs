//! Turning a shared lock into an exclusive one must not let its owner undo a write that it has never seen.
//!
//! A lock on a few bytes may stand for the whole file, or only for them. For the second kind the conversion must reload the rest.
//! An owner of the first kind relies on what it read before, since it has held its lock throughout. So until it locks other bytes,
//! or unlocks, it may not write over those that the reload has changed.

use std::ops::Range;
use std::sync::Arc;

use crate::base::Base;
use crate::fault::{FuseError, Result};
use crate::lock_table::Owner;
use crate::nodes::Node;
use crate::open_file::{Conversion, OpenFile};
use crate::read_ahead::ReadSource;

const COMPARED_BYTES: u64 = 4 << 20;

/// What a node showed, and its count of moves then.
pub struct Shown {
    base: Arc<Base>,
    moves: u64,
}

impl Node {
    pub fn shown(&self) -> Option<Shown> {
        let state = self.state.lock();
        Some(Shown { base: state.base.clone()?, moves: state.moves })
    }
}

impl OpenFile {
    /// For a lock that has been given. `converted` is what the node showed just before its reload, if the owner has had all those
    /// bytes locked throughout. A `flock` that waited has not.
    pub fn note_lock(&self, owner: Owner, converted: Option<Shown>) {
        let after = self.node.shown();
        let taking = self.node.shared.locks.table.lock().taking(owner);
        match converted.zip(after).zip(taking) {
            Some(((before, after), _)) if before.moves == after.moves => {}
            found => {
                *self.conversion.lock() = found.map(|((before, after), taking)| Conversion {
                    owner,
                    taken_at: taking.tick,
                    before: before.base,
                    after: after.base,
                });
            }
        }
    }

    pub async fn check_undoes_nothing(&self, range: Range<u64>) -> Result<()> {
        let Some(Conversion { owner, taken_at, before, after }) = self.conversion.lock().clone() else { return Ok(()) };
        if self.node.shared.locks.table.lock().taking(owner).is_none_or(|taking| taking.tick != taken_at) {
            return Ok(());
        }
        let end = range.end.min(before.size().max(after.size()));
        for start in (range.start..end).step_by(COMPARED_BYTES as usize) {
            let part = start..end.min(start + COMPARED_BYTES);
            if before.read(part.clone()).await? != after.read(part).await? {
                tracing::warn!("a write is refused, since another client has changed those bytes under its lock");
                return Err(FuseError::STALE);
            }
        }
        Ok(())
    }
}
