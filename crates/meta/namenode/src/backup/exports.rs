//! The checkpoints that are being read into backups, each with a pin on the same position.
//!
//! Nothing is written until the last page has been read, so a backup that is abandoned leaves nothing behind. Until
//! then the pin is only in memory, and after a failover the backup starts again.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use pactfs_host::Instant;
use pactfs_store::{Checkpoint, PageCursor};
use pactfs_types::backup::{Manifest, Response};
use pactfs_types::{Error, Result, wire};
use parking_lot::Mutex;

use crate::pins::Pin;

const PAGE_BYTES: usize = 2 << 20;
const EXPORTS_MAX: usize = 4;
const IDLE_MAX: Duration = Duration::from_secs(60);

pub(crate) struct Export {
    pub manifest: Manifest,
    pub checkpoint: Checkpoint,
    pub _pin: Pin,
}

impl Export {
    /// Blocks.
    pub fn page(&self, cursor: Option<Bytes>) -> Result<Response> {
        let cursor: Option<PageCursor> = cursor.as_deref().map(wire::decode).transpose().map_err(bad_cursor)?;
        let page = self.checkpoint.page(&cursor.unwrap_or_default(), PAGE_BYTES);
        Ok(Response::Page { next: page.next().as_ref().map(wire::encode), page: wire::encode(&page) })
    }
}

pub(super) fn bad_cursor(_: wire::Malformed) -> Error {
    Error::invalid("that cursor was not given by a coordinator")
}

/// Each with the time when it was last asked for.
#[derive(Default)]
pub(crate) struct Exports(Mutex<BTreeMap<u64, (Arc<Export>, Instant)>>);

impl Exports {
    /// Returns the export that has this id now, which is an earlier one if the request was repeated.
    pub fn add(&self, id: u64, export: Export, now: Instant) -> Result<Arc<Export>> {
        let mut exports = self.0.lock();
        if exports.len() >= EXPORTS_MAX && !exports.contains_key(&id) {
            let why = format!("{EXPORTS_MAX} backups are being written, or were a moment ago; try again in a minute");
            return Err(Error::unavailable(why));
        }
        Ok(exports.entry(id).or_insert((Arc::new(export), now)).0.clone())
    }

    pub fn get(&self, id: u64, now: Instant) -> Result<Arc<Export>> {
        let mut exports = self.0.lock();
        let gone = || Error::expired("the backup was interrupted by a failover or a long pause; run it again");
        let (export, last_asked) = exports.get_mut(&id).ok_or_else(gone)?;
        *last_asked = now;
        Ok(export.clone())
    }

    pub fn remove(&self, id: u64) {
        self.0.lock().remove(&id);
    }

    pub fn remove_idle(&self, now: Instant) {
        self.0.lock().retain(|_, (_, last_asked)| now - *last_asked < IDLE_MAX);
    }
}
