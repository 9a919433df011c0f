//! Copies of undecided batches that leave the log, though no view is known to hold them.
//!
//! Nearly always they were aborted. But if the others were restored from backups, they may be the last copy of acknowledged
//! commits whose decision we had yet to write down, and nothing on any disk tells the two apart. So we rejoin without them,
//! and never delete the copy. An operator can have it [appended](super::recovery) to the log of a backup.

use std::io;

use pactfs_commit::{Epoch, Mark, Splice, Tail};
use pactfs_host::{Disk, replace_file};

use super::record::{self, FOLDER};

/// A copy is laid out as a segment. Its sums cover this, where a segment's cover its number.
const SUM_SEED: u64 = 100_000_000_000;

/// A crash leaves all of the copy or none. Doing it again gives the same file.
pub fn keep(disk: &dyn Disk, log_epoch: Epoch, tail: Tail) -> io::Result<()> {
    let Mark { position, born, .. } = tail.last();
    let (name, count) =
        (format!("{FOLDER}/{}-{}-{:x}.cut", position.0, born.counter, born.proposer.0), tail.entries.len());
    // Whoever puts it back wants these batches to count.
    let content = record::whole_segment(SUM_SEED, &Splice { log_epoch, tail, decided: position });
    replace_file(disk, &name, &content).inspect_err(|_| _ = disk.remove(&format!("{name}.new")))?;
    tracing::warn!(
        count,
        "keeping undecided batches as `{name}`; they were aborted, unless namenodes have been restored"
    );
    Ok(())
}

/// What [`keep`] wrote, or `None` if this is not all of that.
pub fn read(copy: &[u8]) -> Option<Splice> {
    let mut found = None;
    record::scan_records(SUM_SEED, copy, |_, splice| found = Some(splice));
    found
}
