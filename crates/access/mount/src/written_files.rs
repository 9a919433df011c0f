//! The files that a transaction's mount has made or written, which it [restamps](crate::restamping) at its end.

use pactfs_types::InodeId;
use parking_lot::Mutex;
use rustc_hash::FxHashSet;

use crate::attributes::now_ns;

#[derive(Default)]
pub struct WrittenFiles(Mutex<Written>);

#[derive(Default)]
pub struct Written {
    pub made: FxHashSet<InodeId>,
    pub older: FxHashSet<InodeId>,
    /// When one of those was first written.
    pub since_ns: Option<i64>,
}

impl WrittenFiles {
    pub fn take(&self) -> Written {
        std::mem::take(&mut *self.0.lock())
    }

    pub fn note_made(&self, file: InodeId) {
        self.0.lock().made.insert(file);
    }

    pub fn has_made(&self, file: InodeId) -> bool {
        self.0.lock().made.contains(&file)
    }

    /// Call this before the edit takes its time.
    pub fn note_edited(&self, file: InodeId) {
        let written = &mut *self.0.lock();
        if !written.made.contains(&file) && written.older.insert(file) {
            written.since_ns.get_or_insert_with(now_ns);
        }
    }
}
