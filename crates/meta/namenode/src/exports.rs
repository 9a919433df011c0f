//! The checkpoints that are being read into backups of the metadata, each with a pin on the same position.
//!
//! Nothing is written until the last row has been read, so a backup that is abandoned leaves nothing behind. Until
//! then the pin is only in memory, and after a failover the backup starts again.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use pactfs_host::Instant;
use pactfs_store::Checkpoint;
use pactfs_types::metadata_backup::BackupManifest;
use pactfs_types::{Error, Result};
use parking_lot::Mutex;

use crate::pins::Pin;

const EXPORTS_MAX: usize = 4;
const IDLE_MAX: Duration = Duration::from_secs(60);

pub(crate) struct Export {
    pub manifest: BackupManifest,
    pub checkpoint: Checkpoint,
    pub pin: Pin,
}

/// Each with the time when it was last asked for.
#[derive(Default)]
pub(crate) struct Exports(Mutex<BTreeMap<u64, (Arc<Export>, Instant)>>);

impl Exports {
    /// Returns the export that has this id now, which is an earlier one if the request was repeated. If there are too many,
    /// the one that has been idle longest goes, since its command has probably been killed.
    pub fn add(&self, id: u64, export: Export, now: Instant) -> Arc<Export> {
        let mut exports = self.0.lock();
        let idlest = exports.iter().min_by_key(|(_, (_, last_asked))| *last_asked).map(|(id, _)| *id);
        if let Some(idlest) = idlest.filter(|_| exports.len() >= EXPORTS_MAX && !exports.contains_key(&id)) {
            exports.remove(&idlest);
        }
        exports.entry(id).or_insert((Arc::new(export), now)).0.clone()
    }

    pub fn get(&self, id: u64, now: Instant) -> Result<Arc<Export>> {
        let mut exports = self.0.lock();
        let gone = || Error::expired("the backup was interrupted by a failover or a long pause");
        let (export, last_asked) = exports.get_mut(&id).ok_or_else(gone)?;
        *last_asked = now;
        Ok(export.clone())
    }

    pub fn remove(&self, id: u64) {
        self.0.lock().remove(&id);
    }

    pub fn remove_idle(&self, now: Instant) {
        self.0.lock().retain(|_, (_, last_asked)| now < *last_asked + IDLE_MAX);
    }
}
