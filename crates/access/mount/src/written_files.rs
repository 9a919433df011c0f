//! The files that a transaction's mount has made or written, which it [restamps](crate::restamping) at its end.

use pactfs_types::InodeId;
use parking_lot::Mutex;
use rustc_hash::FxHashSet;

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

    /// `time_ns` is no later than the one that the edit gives it. A time that a program has chosen moves no others.
    pub fn note_edited(&self, file: InodeId, time_ns: Option<i64>) {
        let written = &mut *self.0.lock();
        if !written.made.contains(&file) {
            written.older.insert(file);
            written.since_ns = written.since_ns.or(time_ns);
        }
    }
}
