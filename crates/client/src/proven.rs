//! The files to which a transaction can write without waiting to hear that it may.
//!
//! A write at an offset reads nothing of its file, so once one has succeeded the next must too, unless the
//! transaction itself has changed a name or a permission in between. Such a write is queued and reported done, and
//! travels with the next request. A task that patches a file thus saves a round trip on every range.

use pactfs_types::FsPath;
use pactfs_types::op::{FILE_BYTES_MAX, IfExists, Op, Step, WriteAt};

const FILES_MAX: usize = 16;

#[derive(Default)]
pub struct Proven {
    files: Vec<FsPath>,
    /// Counts the steps queued that might have changed what a path means.
    changes: u64,
}

pub enum Prospect {
    /// The steps cannot fail.
    Certain,
    /// If they succeed, give this to [`Proven::confirm`].
    Trial(Trial),
    Other,
}

pub struct Trial {
    file: FsPath,
    changes: u64,
}

impl Proven {
    /// Call this with all steps, in the order in which they are queued.
    pub fn judge(&mut self, steps: &[Step]) -> Prospect {
        if let [step] = steps
            && let Some(file) = file_patched_by(step)
        {
            if self.files.contains(file) {
                return Prospect::Certain;
            }
            return Prospect::Trial(Trial { file: file.clone(), changes: self.changes });
        }
        if !steps.iter().flatten().all(Op::only_reads) {
            self.changes += 1;
            self.files.clear();
        }
        Prospect::Other
    }

    pub fn confirm(&mut self, trial: Trial) {
        if trial.changes == self.changes && !self.files.contains(&trial.file) {
            self.files.insert(0, trial.file);
            self.files.truncate(FILES_MAX);
        }
    }
}

/// The file, if `step` does nothing but write some bytes to it at a possible offset, making it if need be.
fn file_patched_by(step: &Step) -> Option<&FsPath> {
    let (Op::Write { path, at: WriteAt::Offset(offset), pieces }, before) = step.split_last()? else { return None };
    let bytes: u64 = pieces.iter().map(|piece| u64::from(piece.bytes)).sum();
    let fits = bytes > 0 && offset.checked_add(bytes).is_some_and(|end| end <= FILE_BYTES_MAX);
    let only_makes_it =
        |op: &Op| matches!(op, Op::Create { path: made, if_exists: IfExists::Keep, mode: None } if made == path);
    (fits && before.iter().all(only_makes_it)).then_some(path)
}

#[cfg(test)]
mod tests {
    use pactfs_types::op::{Piece, Removal};

    use super::*;

    fn write(offset: u64) -> Vec<Step> {
        let pieces = vec![Piece { block_index: 0, offset: 0, bytes: 10 }];
        vec![vec![Op::Write { path: "/a".parse().unwrap(), at: WriteAt::Offset(offset), pieces }]]
    }

    fn trial(proven: &mut Proven) -> Trial {
        let Prospect::Trial(trial) = proven.judge(&write(0)) else { panic!("the write is taken on trust") };
        trial
    }

    #[test]
    fn a_proof_lasts_only_until_something_else_changes() {
        let remove = [vec![Op::Remove { path: "/a".parse().unwrap(), what: Removal::File }]];
        let mut proven = Proven::default();
        let overtaken = trial(&mut proven);
        proven.judge(&remove);
        proven.confirm(overtaken);

        let fresh = trial(&mut proven);
        proven.confirm(fresh);
        assert!(matches!(proven.judge(&write(5)), Prospect::Certain));
        assert!(matches!(proven.judge(&write(FILE_BYTES_MAX)), Prospect::Other));
        trial(&mut proven);
    }
}
