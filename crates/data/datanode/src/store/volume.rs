//! One disk as the store's readers and writers share it: its segment files, their index, and its free space.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use pactfs_host::{Disk, Host};
use pactfs_types::datanode::Refusal;
use parking_lot::Mutex;

use super::index::CopyIndex;
use super::record::CopyRecord;
use super::segments::Segments;
use super::tags::TagKey;
use crate::config::Tunables;

pub struct Volume {
    pub host: Host,
    pub segments: Segments,
    /// Never held while waiting for the disk.
    pub index: Mutex<CopyIndex>,
    pub uploads_max: usize,
    pub tag_key: TagKey,
    disk: Arc<dyn Disk>,
    capacity_bytes: u64,
    reserved_bytes: u64,
    /// As last measured, so that a heartbeat need not ask the disk.
    disk_free_bytes: AtomicU64,
}

impl Volume {
    /// Also gives the unfinished copies, whose places are still reserved.
    pub fn recover(
        host: Host,
        disk: Arc<dyn Disk>,
        capacity_bytes: Option<u64>,
        tag_key: TagKey,
        tunables: &Tunables,
    ) -> io::Result<(Self, Vec<CopyRecord>)> {
        let mut index = CopyIndex::default();
        let (mut unfinished, mut replaced) = (Vec::new(), Vec::new());
        let segments = Segments::recover(disk.clone(), tunables.segment_copies_max, |found| {
            replaced.extend(index.readable(found.record.copy.block).filter(|_| !found.is_unfinished));
            if found.is_unfinished { unfinished.push(found.record) } else { index.insert(found.record) }
        })?;
        // A crash came between the writing of a copy and the deletion of the corrupt one that it replaces.
        for old in replaced {
            let new = index.readable(old.copy.block).filter(|new| new.checksum == old.checksum);
            if new
                .is_some_and(|new| segments.file(new.place.segment).and_then(|file| new.verify(&*file, || ())).is_ok())
            {
                index.doomed.push(old);
            }
        }
        let volume = Self {
            host,
            segments,
            index: Mutex::new(index),
            uploads_max: tunables.uploads_max,
            tag_key,
            disk,
            capacity_bytes: capacity_bytes.unwrap_or(u64::MAX),
            reserved_bytes: tunables.reserved_bytes,
            disk_free_bytes: AtomicU64::new(0),
        };
        volume.measure_free_bytes();
        Ok((volume, unfinished))
    }

    pub fn refuse_write(&self, error: io::Error) -> Refusal {
        match error {
            _ if is_full(&error) => Refusal::Full,
            _ if is_shortage(&error) => Refusal::Busy,
            _ => self.or_halt("write a copy", Err(error)),
        }
    }

    pub fn or_halt<T>(&self, doing: &str, result: io::Result<T>) -> T {
        result.unwrap_or_else(|error| self.host.halt(&format!("the disk failed to {doing}: {error}")))
    }

    /// Measures what the disk has free beyond the reserve, which on a small disk is a twentieth of it.
    /// A folder that a restart would not find has no room, and nor has a read-only one.
    pub fn measure_free_bytes(&self) -> u64 {
        let free_bytes = self
            .disk
            .space()
            .ok()
            .filter(|_| self.disk.is_in_place() && !self.segments.is_read_only)
            .map_or(0, |space| space.free_bytes.saturating_sub(self.reserved_bytes.min(space.total_bytes / 20)));
        self.disk_free_bytes.store(free_bytes, Ordering::Relaxed);
        free_bytes
    }

    /// How much more may be promised to uploads.
    pub fn room(&self, index: &CopyIndex, disk_free_bytes: u64) -> u64 {
        disk_free_bytes.min(self.capacity_bytes.saturating_sub(index.copies_bytes)).saturating_sub(index.uploads_bytes)
    }

    /// As [`Self::room`], from the last measurement.
    pub fn last_known_room(&self, index: &CopyIndex) -> u64 {
        self.room(index, self.disk_free_bytes.load(Ordering::Relaxed))
    }
}

pub fn warn_if_unfreed(freed: io::Result<()>) {
    if let Err(error) = freed {
        tracing::warn!(%error, "cannot give space back to the disk; the next restart tries again");
    }
}

pub fn is_full(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded)
}

/// Whether the machine is out of memory or descriptors, which says nothing against the disk.
pub fn is_shortage(error: &io::Error) -> bool {
    matches!(error.raw_os_error(), Some(libc::EMFILE | libc::ENFILE | libc::ENOMEM))
}
