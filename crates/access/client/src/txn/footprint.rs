//! A conservative summary of a transaction's write set, so that it always reads its own writes.
//!
//! [Maps](crate::data::maps) and [side reads](crate::data::side_reads) know only the snapshot, and none of the transaction's changes.
//! So they may serve only a read that those changes cannot have affected.

use pactfs_types::FsPath;
use pactfs_types::coordinator::SIDE_READ_BYTES_MAX;
use pactfs_types::op::{IfExists, Op, Step, WriteAt, is_held_path};
use rangemap::RangeSet;

use crate::data::range::FileRange;

/// The rows of so many plain operations fit in a note, unless their paths are very long.
const PLAIN_OPS_MAX: usize = 256;

/// Which reads of one transaction would come out the same on its snapshot alone, without its own changes.
#[derive(Default)]
pub struct WriteFootprint {
    /// The byte ranges written, of all files together, since two paths may lead to one file.
    written: RangeSet<u64>,
    /// Whether it may have changed what a path means, or who may read there, or cut a file short.
    has_changed_paths: bool,
    /// Whether the coordinator's last answer was one that any member could have given.
    pub expects_side_reads: bool,
    /// Its operations, side reads included.
    pub op_count: usize,
    /// Whether any of them may have read a whole folder, or made or changed a symbolic link.
    is_intricate: bool,
}

impl WriteFootprint {
    /// Call this with all steps, as they are queued.
    pub fn note(&mut self, steps: &[Step]) {
        for op in steps.iter().flatten() {
            match op {
                Op::Write { at: WriteAt::Offset(offset), pieces, .. } => {
                    let end = offset.saturating_add(pieces.iter().map(|piece| u64::from(piece.bytes)).sum());
                    if *offset < end {
                        self.written.insert(*offset..end);
                    }
                }
                // These add only names and bytes that the snapshot lacks, and no side read tells of those.
                Op::Write { at: WriteAt::End, .. }
                | Op::Mkdir { .. }
                | Op::Create { if_exists: IfExists::Keep | IfExists::Refuse, .. } => {}
                _ => self.has_changed_paths |= !op.only_reads(),
            }
        }
    }

    /// Call this with all steps too. Those that `are_certain` to succeed touch only plain files and folders.
    pub fn count(&mut self, steps: &[Step], are_certain: bool) {
        for step in steps {
            let is_made = |file: &FsPath| step.iter().any(|op| matches!(op, Op::Create { path, .. } if path == file));
            let is_plain = |op: &Op| match op {
                Op::SetAttributes { path, .. } => is_made(path),
                Op::Stat { .. } | Op::StatFields { .. } | Op::Locate { .. } | Op::Map { .. } => true,
                Op::Mkdir { .. } | Op::Create { .. } | Op::Write { .. } | Op::Truncate { .. } => true,
                _ => false,
            };
            self.op_count += step.len();
            self.is_intricate |= self.op_count > PLAIN_OPS_MAX || !(are_certain || step.iter().all(is_plain));
        }
    }

    pub fn is_plain(&self) -> bool {
        !self.is_intricate && self.op_count <= PLAIN_OPS_MAX
    }

    pub fn allows(&self, range: &FileRange) -> bool {
        let is_small = (1..=SIDE_READ_BYTES_MAX).contains(&range.length);
        let end = range.offset.checked_add(range.length).filter(|_| is_small);
        // Only the coordinator knows what a transaction holds.
        let is_plain = !self.has_changed_paths && !is_held_path(&range.path);
        is_plain && end.is_some_and(|end| !self.written.overlaps(&(range.offset..end)))
    }
}
