//! Copies of undecided batches that leave the log, though no view is known to hold them.
//!
//! Nearly always they were aborted. But if the others were restored from backups, they may be the last copy of acknowledged
//! commits whose decision we had yet to write down. So we rejoin without them, and never delete the copy. An operator can have
//! it [appended](super::recovery) to the log of a backup.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use pactfs_commit::{Epoch, Mark, Splice, Tail};
use pactfs_host::{Disk, replace_file};
use parking_lot::Mutex;

use super::record::{self, FOLDER};

/// A copy is laid out as a segment. Its sums cover this, where a segment's cover its number.
const SUM_SEED: u64 = 100_000_000_000;

/// The copies on a disk, by name, with the [marks](Tail::marks) of each. The lock is never held through I/O.
#[derive(Default)]
pub struct Cuts(Mutex<BTreeMap<String, Arc<[Mark]>>>);

impl Cuts {
    pub fn all(&self) -> BTreeMap<String, Arc<[Mark]>> {
        self.0.lock().clone()
    }

    /// A crash leaves all of the copy or none. Doing it again gives the same file.
    pub fn keep(&self, disk: &dyn Disk, log_epoch: Epoch, tail: Tail) -> io::Result<()> {
        let Mark { position, born, .. } = tail.last();
        let name = format!("{FOLDER}/{}-{}-{:x}.cut", position.0, born.counter, born.proposer.0);
        let (count, marks) = (tail.entries.len(), tail.marks().collect());
        // Whoever puts it back wants these batches to count.
        let content = record::whole_segment(SUM_SEED, &Splice { log_epoch, tail, decided: position });
        replace_file(disk, &name, &content).inspect_err(|_| _ = disk.remove(&format!("{name}.new")))?;
        tracing::warn!(
            count,
            "keeping undecided batches as `{name}`; they were aborted, unless namenodes have been restored"
        );
        self.0.lock().insert(name, marks);
        Ok(())
    }

    /// Learns of the copies that an earlier process made, and of those that an operator has removed.
    pub fn look(&self, disk: &dyn Disk) -> io::Result<()> {
        let mut gone = self.all();
        for name in disk.list(FOLDER)?.iter().filter(|it| it.ends_with(".cut")).map(|it| format!("{FOLDER}/{it}")) {
            if gone.remove(&name).is_none() {
                let copy = read(&disk.open(&name)?.read_all()?);
                self.0.lock().insert(name, copy.iter().flat_map(|it| it.tail.marks()).collect());
            }
        }
        self.0.lock().retain(|name, _| !gone.contains_key(name));
        Ok(())
    }
}

/// What [`Cuts::keep`] wrote, or `None` if this is not all of that.
pub fn read(copy: &[u8]) -> Option<Splice> {
    let mut found = None;
    record::scan_records(SUM_SEED, copy, |_, splice| found = Some(splice));
    found
}
